//! SKIP LOCKED across partitions: claiming rows where they lie.
//!
//! The search has seen its rows without locks, and so knows where each was. One round locks those that
//! are free. A partition that refuses one also lists all that others hold there, so those need no trip.
//!
//! CLAIM-1. A row may be skipped if another transaction had claimed it at any moment of the statement
//!          (`sql::execute::search`). One that has left its place since it was seen is such a row.
//! CLAIM-2. A client is told that its transaction has ended before all of its parts have. So a holder
//!          counts only if its anchor still has it, or it has prepared since the search looked there.
//! CLAIM-3. If that is so of all holders that were offered, any claim on an offered row that its partition's watch has seen counts.
//!
//! Whatever this leaves open is tried row by row, with all the rules of [`kv::Transaction::lock`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use rookery_kv::{self as kv, Access, IndexId, Sees, cells};
use rookery_layout::{Destination, PartitionId, Placement};
use rookery_transaction::{GlobalTxnId, LocalTransaction};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::route::fresh::Ceilings;
use crate::route::offers::{Held, Offers, Wanted};
use crate::route::prefetch::{self, Sighting};
use crate::route::router::{Key, Router, lookup};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::participant::Request;

const ROWS_MAX: usize = 8192;
/// After that, a row that was reserved for another is claimed after all, and one more than is wanted stays locked.
const RESERVED_WAIT_MAX: Duration = Duration::from_millis(100);

/// What one statement has learned without locks.
#[derive(Default)]
pub(crate) struct Claims {
    seen: FxHashMap<(IndexId, Key), PartitionId>,
    /// Rows whose index entries were seen there.
    likely: FxHashMap<(IndexId, Key), PartitionId>,
    /// With the lock that cannot be had.
    taken: FxHashMap<(IndexId, Key), Access>,
    is_open: BTreeMap<GlobalTxnId, bool>,
    /// A row that it asked for was not to be had.
    has_lost_a_race: bool,
    has_met_an_ended_holder: bool,
    /// Those that it has scanned, and so has waited at for the commits from before it.
    pub scanned: BTreeSet<PartitionId>,
    /// See [`kv::Spread::set_validating`].
    pub is_validating: bool,
    pub offers: Offers,
}

/// For each partition, the rows to claim, and those that were reserved for others.
type Asked = BTreeMap<PartitionId, (Vec<ByteBuf>, Vec<ByteBuf>)>;

impl Claims {
    /// CLAIM-3.
    fn may_go_by_watch(&self) -> bool {
        self.offers.is_watched && !self.has_met_an_ended_holder
    }

    pub fn likely_holder(&self, index: IndexId, key: &[u8]) -> Option<PartitionId> {
        let row = (index, key.into());
        self.seen.get(&row).or_else(|| self.likely.get(&row)).copied()
    }

    pub fn is_taken(&self, index: IndexId, key: &[u8], access: Access) -> bool {
        self.taken.get(&(index, key.into())) == Some(&access)
    }

    fn note_taken(&mut self, index: IndexId, key: &[u8], access: Access) {
        if self.taken.len() >= ROWS_MAX {
            self.taken.clear();
        }
        self.taken.insert((index, key.into()), access);
    }
}

impl Router {
    /// For a row that a search has seen without a lock.
    pub fn note_seen(&mut self, index: IndexId, (key, row): (&[u8], &[u8]), at: PartitionId) {
        let Claims { seen, likely, scanned, .. } = &mut self.claims;
        // The first are those that a search wants most.
        if seen.len() < ROWS_MAX && scanned.contains(&at) {
            seen.insert((index, key.into()), at);
            if let Placement::WithRow { table } = *self.layout.scheme.placement(index) {
                likely.insert((table, cells::first(row).into()), at);
            }
        }
    }

    /// See [`kv::Spread::claim_rows`].
    pub async fn claim_rows(
        &mut self,
        branches: &mut Branches,
        (index, access): (IndexId, Access),
        keys: &[&[u8]],
        wanted: usize,
    ) -> kv::Result<usize> {
        let mut are_own = None;
        if keys.len() > wanted && access.conflicts_with(access) && self.claims.may_go_by_watch() {
            are_own = Box::pin(branches.reserve(index, keys, wanted)).await;
        }
        let are_own = are_own.unwrap_or_else(|| vec![true; keys.len().min(wanted)]);
        let mut asked = Asked::new();
        for (&key, &is_own) in keys.iter().zip(&are_own) {
            let claim = lookup(index, key, access, Sees::EarlierStatements);
            if let Some(&at) = self.claims.seen.get(&(index, key.into()))
                && self.prefetch.get(&claim).is_none()
                && !self.claims.is_taken(index, key, access)
            {
                let (own, reserved) = asked.entry(at).or_default();
                if is_own { own } else { reserved }.push(claim.key);
            }
        }
        if !asked.is_empty() {
            self.claim_at_each(branches, (index, access), asked).await?;
        }
        Ok(are_own.len())
    }

    async fn claim_at_each(
        &mut self,
        branches: &mut Branches,
        (index, access): (IndexId, Access),
        mut asked: Asked,
    ) -> kv::Result<()> {
        let is_watched = self.claims.may_go_by_watch();
        // It has rivals, and the next rows that they hold may be anywhere.
        if self.claims.has_lost_a_race && !is_watched {
            self.claims.scanned.iter().for_each(|&it| _ = asked.entry(it).or_default());
        }
        self.route(&[self.anchor])?;
        self.prefetch.make_room();
        branches.intend_to_write().await?;
        let ops = asked.iter().map(|(&it, (keys, reserved))| {
            let claims = RowClaims { index, keys: keys.clone(), access };
            (
                it,
                if is_watched {
                    Op::ClaimWatched(claims, reserved.clone())
                } else {
                    Op::ClaimRows(claims)
                },
            )
        });
        let (answers, mut held) = (branches.call_each(ops.collect()).await?, Vec::new());
        for ((partition, (keys, _)), answer) in asked.into_iter().zip(answers) {
            let Answer::Claimed(sightings, mut others) = answer else {
                unreachable!("it was asked for")
            };
            // One that is anchored there has just been seen by its anchor.
            others.iter_mut().for_each(|it| it.1.retain(|holder| holder.anchor != partition));
            // Most rows that it has not seen are still being inserted, and are not worth a round.
            others.retain(|(key, holders)| {
                holders.is_empty() && !is_watched
                    || self.claims.seen.contains_key(&(index, key[..].into()))
            });
            held.extend(others);
            for (key, sighting) in keys.into_iter().zip(sightings) {
                self.claims.has_lost_a_race |= !matches!(sighting, Sighting::Locked(Some(_)));
                match sighting {
                    Sighting::Locked(Some(row)) => {
                        let claim = lookup(index, &key, access, Sees::EarlierStatements);
                        self.place(&claim, Some(partition));
                        if let Destination::Beside(parent, key) =
                            self.layout.scheme.destination(index, &key, &row)
                        {
                            self.parents.note_likely((parent, &key), partition);
                        }
                        self.prefetch.note(claim, Some((partition, row.into_vec())));
                    }
                    Sighting::Locked(None) | Sighting::Missed => {
                        self.claims.note_taken(index, &key, access)
                    }
                    Sighting::Unknown => {}
                }
            }
        }
        self.note_held(branches, (index, access), held).await;
        Ok(())
    }

    /// For the rows that partitions have offered as held.
    pub async fn note_offers(&mut self, branches: &mut Branches) {
        let Offers { wanted, held, .. } = &mut self.claims.offers;
        if let Some((_, Wanted { table, access: Some(access), .. })) = *wanted
            && !held.is_empty()
        {
            let held = std::mem::take(held);
            self.note_held(branches, (table, access), held).await;
        }
    }

    async fn note_held(
        &mut self,
        branches: &mut Branches,
        (index, access): (IndexId, Access),
        held: Held,
    ) {
        self.ask_after(branches, held.iter().flat_map(|it| it.1.clone()).collect()).await;
        for (key, holders) in held {
            if holders.iter().all(|it| self.claims.is_open[it]) {
                self.claims.note_taken(index, &key, access);
            } else {
                self.claims.has_met_an_ended_holder = true;
            }
        }
    }

    /// CLAIM-2.
    async fn ask_after(&mut self, branches: &mut Branches, holders: BTreeSet<GlobalTxnId>) {
        let (coordinator, is_open) = (&branches.terms.coordinator, &mut self.claims.is_open);
        if is_open.len() >= ROWS_MAX {
            is_open.clear();
        }
        let mut by_anchor = BTreeMap::<_, Vec<_>>::new();
        for holder in holders.into_iter().filter(|it| !is_open.contains_key(it)) {
            by_anchor.entry(holder.anchor).or_default().push(holder);
        }
        let ask = |(anchor, holders): (PartitionId, Vec<GlobalTxnId>)| async move {
            let answers =
                coordinator.ask::<Vec<bool>>(anchor, &Request::AreOpen(holders.clone())).await;
            holders
                .into_iter()
                .zip(answers.unwrap_or_default().into_iter().chain(std::iter::repeat(false)))
        };
        is_open.extend(join_all(by_anchor.into_iter().map(ask)).await.into_iter().flatten());
    }
}

/// What one partition is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowClaims {
    index: IndexId,
    keys: Vec<ByteBuf>,
    access: Access,
}

impl RowClaims {
    pub async fn answer(
        self,
        at: &mut LocalTransaction,
        ceilings: &Ceilings,
        reserved: Option<Vec<ByteBuf>>,
    ) -> kv::Result<Answer> {
        let RowClaims { index, keys, access } = self;
        let claims = keys.iter().map(|key| lookup(index, key, access, Sees::EarlierStatements));
        let sightings = prefetch::look(at, claims.collect(), true, ceilings).await?;
        let is_contested =
            keys.is_empty() || sightings.iter().any(|it| matches!(it, Sighting::Unknown));
        if let Some(reserved) = reserved {
            let has_rivals = !reserved.is_empty()
                || !sightings.iter().all(|it| matches!(it, Sighting::Locked(Some(_))));
            let mut taken = Vec::new();
            if has_rivals {
                taken =
                    at.claimed_since_watch((index, access), &reserved, RESERVED_WAIT_MAX).await?;
                taken.retain(|it| {
                    !keys
                        .iter()
                        .zip(&sightings)
                        .any(|own| own.0 == it && matches!(own.1, Sighting::Locked(Some(_))))
                });
            }
            return Ok(Answer::Claimed(
                sightings,
                taken.into_iter().map(|key| (key, Vec::new())).collect(),
            ));
        }
        let held = if is_contested { at.claimants(index, access)? } else { Vec::new() };
        Ok(Answer::Claimed(sightings, held))
    }
}
