//! Taking a transaction to another anchor after it has inserted rows that go [where they are made](rookery_layout::Placement::WhereMade).
//!
//! An order often begins with a header, which says nothing of where the rest will be. Nobody else can see that row yet,
//! so it can as well be anywhere. A second transaction *adopts* it at the partition of the next statement's rows, and
//! the first is rolled back. No statement is run again: what is adopted are the rows themselves, and the locks.
//!
//! MADE-1. All that the first has done is to read copies and to insert such rows, at its anchor. Its locks show that.
//! MADE-2. The second takes the same locks on its own copies, and must find the same rows under them. A name has
//!         no row, so the first must still have its lock on that.
//! MADE-3. It proves each key new at its own anchor, by the first one's vouchers. Only for a key of random bits must
//!         the first still have its lock by then, since a client may have passed that on.
//! MADE-4. It waits for no lock meanwhile, and if it fails, the first is as it was.
//! MADE-5. Afterwards the first must not hold it up. That one is *superseded* before the second comes to its
//!         partition, and after a moment in any case.

use std::time::Duration;

use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Scan, Sees, Transaction};
use rookery_layout::LayoutVersion;
use rookery_runtime::format;
use rookery_transaction::GlobalTxnId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_128;

use crate::route::fresh::Origin;
use crate::route::router::Router;
use crate::two_phase::branches::Branches;
use crate::two_phase::participant::Request;

/// A transaction that has done more stays where it is.
const BYTES_MAX: usize = 6 << 10;
const LOCKS_MAX: usize = 64;
const ROWS_READ_MAX: usize = 256;
/// MADE-4. A holder that is about to commit is worth that much.
pub(crate) const LOCK_WAIT_MAX: Duration = Duration::from_millis(10);
/// MADE-5. Mostly its gateway has rolled the first back by then.
const SUPERSEDE_AFTER: Duration = Duration::from_millis(25);

/// All of a transaction, for another to adopt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MadeRows {
    maker: GlobalTxnId,
    layout: LayoutVersion,
    reads: Vec<CopyRead>,
    rows: Vec<MadeRow>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CopyRead {
    index: IndexId,
    keys: KeyRange,
    access: Access,
    digest: u128,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MadeRow {
    index: IndexId,
    key: ByteBuf,
    row: ByteBuf,
    /// What proved its key new, if anything had to.
    origins: Vec<Origin>,
}

/// What a transaction has inserted while it could still go elsewhere.
#[derive(Default)]
pub(crate) struct Made {
    rows: Vec<MadeRow>,
    bytes: usize,
    /// Of any kind. MADE-1 holds only if each of them is among `rows`.
    pub writes: usize,
    /// MADE-4.
    pub is_adopting: bool,
}

/// MADE-5. Dropping it leaves the first transaction to its gateway.
pub struct Superseding {
    _cancel: oneshot::Sender<()>,
}

impl Made {
    pub fn note(&mut self, index: IndexId, (key, row): (&[u8], &[u8]), origins: Vec<Origin>) {
        self.bytes += size_of::<MadeRow>() + key.len() + row.len();
        if self.bytes <= BYTES_MAX {
            self.rows.push(MadeRow {
                index,
                key: key.to_vec().into(),
                row: row.to_vec().into(),
                origins,
            });
        }
    }

    fn has(&self, index: IndexId, keys: &KeyRange) -> bool {
        self.rows.iter().any(|it| it.index == index && *keys == KeyRange::only(&it.key))
    }
}

/// Locks and reads some copies. `None` if they are too many.
async fn digest(
    kv: &mut dyn Transaction,
    (index, keys, access): (IndexId, &KeyRange, Access),
) -> kv::Result<Option<u128>> {
    let (sees, mut rows) = (Sees::Everything, Vec::new());
    if *keys == KeyRange::only(&keys.start) {
        rows.extend(kv.get(index, &keys.start, access, sees).await?);
    } else {
        kv.lock_range(index, keys, access).await?;
        let (range, direction) = (keys.clone(), Direction::Forward);
        let mut scan = Scan { index, range, direction, access, sees, limit: Some(ROWS_READ_MAX) };
        while !scan.range.is_empty() {
            rows.extend(kv.scan(&mut scan).await?.into_iter().flat_map(|it| [it.0, it.1]));
            if rows.len() >= 2 * ROWS_READ_MAX {
                return Ok(None);
            }
        }
    }
    let rows = Vec::from_iter(rows.into_iter().map(ByteBuf::from));
    Ok(Some(xxh3_128(&format::encode(&rows))))
}

impl Router {
    /// MADE-1.
    pub async fn made_rows(&self, branches: &mut Branches) -> kv::Result<Option<MadeRows>> {
        let (maker, is_alone) = (branches.terms.owner, branches.members.len() == 1);
        let here = branches.here()?;
        let is_all = self.mooring.is_open() && is_alone && self.made.writes == self.made.rows.len();
        let Some(locks) = here.locks(LOCKS_MAX).filter(|_| is_all) else { return Ok(None) };
        let mut reads = Vec::new();
        for (index, keys, access) in locks.into_iter().filter(|it| !self.made.has(it.0, &it.1)) {
            if !self.reads_copy(index, access) {
                return Ok(None);
            }
            let Some(digest) = digest(here, (index, &keys, access)).await? else { return Ok(None) };
            reads.push(CopyRead { index, keys, access, digest });
        }
        let (layout, rows) = (self.layout.version, self.made.rows.clone());
        Ok(Some(MadeRows { maker, layout, reads, rows }))
    }

    /// Says whether it may go on to [`MadeRows::make_again`].
    pub fn begin_adoption(&mut self, made: &MadeRows) -> bool {
        for MadeRow { key, origins, .. } in &made.rows {
            origins.iter().rev().for_each(|&it| self.vouchers.add(key.to_vec(), it));
        }
        self.made.is_adopting = true;
        made.layout == self.layout.version && made.maker.anchor != self.anchor
    }
}

impl MadeRows {
    /// Those that no client chose.
    pub fn made_up_keys(&self) -> impl Iterator<Item = &[u8]> {
        let is_made_up = |it: &Origin| !matches!(it, Origin::Registered(_));
        self.rows.iter().filter(move |it| it.origins.iter().any(is_made_up)).map(|it| &it.key[..])
    }

    /// MADE-2 and MADE-3. Says whether all is as it was for the first transaction.
    pub async fn make_again(&self, kv: &mut dyn Transaction) -> kv::Result<bool> {
        kv.intend_to_write().await?;
        for CopyRead { index, keys, access, digest: then } in &self.reads {
            if digest(kv, (*index, keys, *access)).await? != Some(*then) {
                return Ok(false);
            }
        }
        for MadeRow { index, key, row, origins } in &self.rows {
            if *index == IndexId::STREAM {
                kv.record_change(row.to_vec()).await?;
                continue;
            }
            if !origins.is_empty() && kv.claim_new(*index, key, Access::EXCLUSIVE).await?.is_some()
            {
                return Ok(false);
            }
            kv.insert(*index, key, row.to_vec()).await?;
        }
        Ok(true)
    }
}

impl Branches {
    /// MADE-2, MADE-3 and MADE-5.
    pub async fn end_adoption(&mut self, made: &MadeRows) -> kv::Result<Option<Superseding>> {
        let (coordinator, maker) = (self.terms.coordinator.clone(), made.maker);
        let is_random = made.rows.iter().any(|it| it.origins.contains(&Origin::Chance));
        let has_names = made.reads.iter().any(|it| it.index == IndexId::NAMES);
        if self.members.len() > 1
            || (is_random || has_names)
                && !coordinator.ask::<bool>(maker.anchor, &Request::HasLocks(maker)).await?
        {
            return Ok(None);
        }
        self.superseded = Some(maker);
        let (env, (cancel, cancelled)) = (&self.terms.coordinator.env, oneshot::channel());
        env.spawn(async move {
            if coordinator.env.timeout(SUPERSEDE_AFTER, cancelled).await.is_err() {
                _ = coordinator.ask::<()>(maker.anchor, &Request::Supersede(maker)).await;
            }
        });
        Ok(Some(Superseding { _cancel: cancel }))
    }
}
