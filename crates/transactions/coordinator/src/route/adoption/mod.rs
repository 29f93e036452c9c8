//! Taking a transaction to another anchor after it has inserted rows that go [where they are made](Placement::WhereMade).
//!
//! An order often begins with a header, which says nothing of where its lines will be. Nobody else can see that row yet,
//! so a second transaction *adopts* it at the partition of the next statement's rows. No statement is run again.
//!
//! ADOPT-1. The first has only read copies and inserted such rows, and has undone nothing. Its write buffer and its
//!          locks show that, and they are what is adopted.
//! ADOPT-2. The second takes the same locks and inserts the same rows, at its own anchor alone. It proves each key new as
//!          any transaction there would, by the first one's vouchers. It waits for no lock and no fence, which might
//!          be waiting for the first.
//! ADOPT-3. Then one request ends the first, if that has taken no step since, and still has its locks at a leader that is
//!          confirmed. Whoever changes a copy locks all of them, so the second has locked what the first had read.
//! ADOPT-4. The second does nothing else until it hears that the first has ended so. So only one of the two ever goes
//!          on, and a gateway that is in doubt may always try the first.
//! ADOPT-5. From then on the second is a transaction that has been answered. It is neither begun again nor adopted.
//!
//! The last three are kept in the backend's `adoption`. `model` checks all five.

#[cfg(test)]
mod model;

use rookery_kv::{self as kv, Access, IndexId, Sees};
use rookery_layout::{LayoutVersion, Placement};
use rookery_transaction::ReadLocks;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::route::fresh::Origin;
use crate::route::router::{Key, Router, lookup};
use crate::two_phase::branches::Branches;

const PROOFS_MAX: usize = 64;

/// All of a transaction, for another to adopt.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel {
    layout: LayoutVersion,
    reads: ReadLocks,
    /// The rows of tables come before their indexes' entries.
    pub rows: Vec<NewRow>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NewRow {
    pub index: IndexId,
    pub key: ByteBuf,
    pub row: ByteBuf,
    /// What proved its key new. None if that need not be unique, or is Rookery's own.
    origins: Vec<Origin>,
}

/// The keys that a transaction has proved new at its anchor.
pub(crate) type Proofs = Vec<(IndexId, Key, Vec<Origin>)>;

impl NewRow {
    /// Whether no client chose its key.
    pub fn is_made_up(&self) -> bool {
        self.origins.iter().any(|it| !matches!(it, Origin::Registered(_)))
    }
}

impl Router {
    pub fn note_proof(&mut self, index: IndexId, key: &[u8]) {
        self.proofs.take_if(|it| it.len() >= PROOFS_MAX || !self.mooring.is_open());
        if let Some(proofs) = &mut self.proofs {
            proofs.push((index, key.into(), self.vouchers.origins(key).to_vec()));
        }
    }

    /// ADOPT-1.
    pub fn pack(&self, branches: &mut Branches) -> Option<Parcel> {
        let is_alone = self.mooring.is_open() && branches.members.len() == 1;
        let proofs = self.proofs.as_ref().filter(|_| is_alone)?;
        let (layout, scheme) = (&self.layout, &self.layout.scheme);
        let contents = branches.here().ok()?.contents(|index| layout.is_copied(index))?;
        let mut rows = Vec::with_capacity(contents.new_rows.len());
        for ((index, key), row) in contents.new_rows {
            let table = match *scheme.placement(index) {
                Placement::WithRow { table } => table,
                _ => index,
            };
            let proof = proofs.iter().find(|it| (it.0, &it.1[..]) == (index, &key));
            // PARENT-3. Without a proof, it would have to gather its orphans.
            let may_go = *scheme.placement(table) == Placement::WhereMade
                && (proof.is_some() || !self.is_parent(index));
            let origins = proof.map_or(Vec::new(), |it| it.2.clone());
            rows.push(may_go.then(|| NewRow {
                index,
                key: key.into(),
                row: row.into(),
                origins,
            })?);
        }
        rows.sort_by_key(|it| scheme.depth(it.index));
        Some(Parcel { layout: layout.version, reads: contents.reads, rows })
    }

    /// ADOPT-2, for one that has done nothing.
    pub async fn adopt_reads(
        &mut self,
        branches: &mut Branches,
        parcel: &Parcel,
    ) -> kv::Result<bool> {
        self.proofs = None; // ADOPT-5
        Ok(parcel.layout == self.layout.version
            && branches.here()?.try_lock_all(&parcel.reads).await?)
    }

    /// ADOPT-2. If it says so, the row can be inserted next, with no wait for a lock and no other partition.
    pub async fn adopt_key(&mut self, branches: &mut Branches, new: &NewRow) -> kv::Result<bool> {
        let NewRow { index, ref key, ref origins, .. } = *new;
        if !branches.here()?.try_lock(index, key, Access::EXCLUSIVE).await? {
            return Ok(false);
        }
        if origins.is_empty() {
            return Ok(true);
        }
        for &origin in origins.iter().rev() {
            if !matches!(origin, Origin::Registered(_))
                || branches.are_unclaimed(index, &[key]).await == [true]
            {
                self.vouchers.add(key.to_vec(), origin);
            }
        }
        let claim = lookup(index, key, Access::EXCLUSIVE, Sees::Everything);
        let is_fresh = branches.claim_fresh(&claim, &self.vouchers).await?;
        self.fresh = is_fresh.then(|| (index, key.to_vec()));
        Ok(is_fresh)
    }
}
