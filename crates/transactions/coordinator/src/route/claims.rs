//! SKIP LOCKED across partitions: claiming rows where they lie.
//!
//! The search has seen its rows without locks, and so knows where each was. One round locks those that
//! are free. A partition that refuses one also lists all that others hold there, so those need no trip.
//!
//! CLAIM-1. A row may be skipped if another transaction had claimed it at any moment of the statement
//!          (`sql::execute::search`). One that has left its place since it was seen is such a row.
//! CLAIM-2. A client is told that its transaction has ended before all of its parts have. So a holder
//!          counts only if its anchor still has it, or it has prepared since the search looked there.
//! CLAIM-3. If that is so of all holders that were offered, then so it is of any who holds an offered row later.
//! CLAIM-4. A row that a commit has freed since the partition's watch began is skipped without being locked. Its lock
//!          would put this worker after that commit, and so after the producers that it means to come before.
//! CLAIM-5. Workers that search at the same time see the same rows, and only one would win each round. So one that has
//!          rivals first has the table's *arbiter* reserve some for it, and then claims all of those. A reservation counts
//!          only for the statements that were under way when it was made, and is no claim. In the same round they lock such a
//!          row for its owner, if that has yet to, and skip it only once it is locked.
//!
//! Whatever this leaves open is tried row by row, with all the rules of [`kv::Transaction::lock`]. `model` checks these.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use rookery_kv::{self as kv, Access, IndexId, KeyRange, Sees, cells};
use rookery_layout::{Destination, PartitionId, Placement};
use rookery_runtime::format::{self, Format};
use rookery_transaction::{GlobalTxnId, LocalTransaction};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::route::fresh::Ceilings;
use crate::route::offers::{Held, Offers, Wanted};
use crate::route::prefetch::{self, Sighting};
use crate::route::router::{Key, Router, lookup};
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Lookup, Op};
use crate::two_phase::participant::Request;

const ROWS_MAX: usize = if cfg!(test) { 8 } else { 1 << 16 };
/// The partitions may offer far more at once than a search has yet come to.
const TAKEN_MAX: usize = 16 * ROWS_MAX;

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
    has_rivals: bool,
    /// CLAIM-3.
    has_met_an_ended_holder: bool,
    /// The rows that such a one held. They may well be free, so no later row is claimed in their place (CLAIM-5).
    doubtful: FxHashSet<(IndexId, Key)>,
    /// Those that it has scanned, and so has waited at for the commits from before it.
    pub scanned: BTreeSet<PartitionId>,
    /// See [`kv::Spread::set_validating`].
    pub is_validating: bool,
    pub offers: Offers,
}

impl Claims {
    pub fn likely_holder(&self, index: IndexId, key: &[u8]) -> Option<PartitionId> {
        let row = (index, key.into());
        self.seen.get(&row).or_else(|| self.likely.get(&row)).copied()
    }

    pub fn is_taken(&self, index: IndexId, key: &[u8], access: Access) -> bool {
        self.taken.get(&(index, key.into())) == Some(&access)
    }

    /// [`Claims::is_taken`], for a row that the search then leaves behind. Of very many, those are forgotten.
    pub fn pass_if_taken(&mut self, index: IndexId, key: &[u8], access: Access) -> bool {
        let is_taken = self.is_taken(index, key, access);
        if self.taken.len() >= ROWS_MAX {
            self.taken.remove(&(index, key.into()));
        }
        is_taken
    }

    fn note_taken(&mut self, index: IndexId, key: &[u8], access: Access) {
        if self.taken.len() < TAKEN_MAX {
            self.taken.insert((index, key.into()), access);
        }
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
        let Some(arbiter) = self.arbiter(branches, (index, access), keys) else {
            let keys = &keys[..keys.len().min(wanted)];
            return self
                .claim_each(branches, (index, access), keys, None)
                .await
                .map(|()| keys.len());
        };
        let rows = keys.iter().map(|key| digest(index, key, access)).collect();
        let answer = branches.call(arbiter, Op::ReserveOrName(rows, wanted as u32)).await?;
        let Answer::Reservers(reservers) = answer else { unreachable!("it was asked for") };
        let keys = &keys[..reservers.len()];
        self.claim_each(branches, (index, access), keys, Some(&reservers))
            .await
            .map(|()| keys.len())
    }

    /// CLAIM-5, if one is worth asking about these rows.
    fn arbiter(
        &self,
        branches: &Branches,
        (index, access): (IndexId, Access),
        keys: &[&[u8]],
    ) -> Option<PartitionId> {
        let Claims { offers, has_rivals, has_lost_a_race, doubtful, .. } = &self.claims;
        let is_open = |key: &&[u8]| {
            self.prefetch.get(&lookup(index, key, access, Sees::EarlierStatements)).is_none()
                && !self.claims.is_taken(index, key, access)
                && doubtful.len() < ROWS_MAX
                && !doubtful.contains(&(index, (*key).into()))
        };
        let is_contested = offers.is_watched && (*has_rivals || *has_lost_a_race);
        if !(is_contested
            && branches.terms.coordinator.format() >= Format::FIFTEEN
            && access.conflicts_with(access)
            && !keys.is_empty()
            && keys.iter().all(is_open))
        {
            return None;
        }
        let owners = self.layout.owners_of_range(index, &KeyRange::ALL);
        Some(owners[index.0 as usize % owners.len()]).filter(|it| branches.members.contains_key(it))
    }

    async fn claim_each(
        &mut self,
        branches: &mut Branches,
        (index, access): (IndexId, Access),
        keys: &[&[u8]],
        reservers: Option<&[Option<GlobalTxnId>]>,
    ) -> kv::Result<()> {
        let mut asked = BTreeMap::<PartitionId, Vec<ByteBuf>>::new();
        let mut reserved = BTreeMap::<PartitionId, Vec<_>>::new();
        for (place, &key) in keys.iter().enumerate() {
            let claim = lookup(index, key, access, Sees::EarlierStatements);
            if let Some(&at) = self.claims.seen.get(&(index, key.into()))
                && self.prefetch.get(&claim).is_none()
                && !self.claims.is_taken(index, key, access)
            {
                let own = asked.entry(at).or_default();
                match reservers.and_then(|it| it[place]) {
                    Some(worker) => reserved.entry(at).or_default().push((claim.key, worker)),
                    None => own.push(claim.key),
                }
            }
        }
        if asked.is_empty() {
            return Ok(());
        }
        // The next rows that its rivals hold may be anywhere, and no arbiter says which.
        if self.claims.has_lost_a_race && !self.claims.offers.is_watched {
            self.claims.scanned.iter().for_each(|&it| _ = asked.entry(it).or_default());
        }
        self.route(&[self.anchor])?;
        self.prefetch.make_room();
        branches.intend_to_write().await?;
        let mut op = |at, claims| match (reservers, self.claims.offers.is_watched) {
            (Some(_), _) => Op::ClaimReserved(claims, reserved.remove(&at).unwrap_or_default()),
            (None, true) => Op::ClaimWatched(claims),
            (None, false) => Op::ClaimRows(claims),
        };
        let ops = asked
            .iter()
            .map(|(&it, keys)| (it, op(it, RowClaims { index, keys: keys.clone(), access })));
        let are_all_open = self.claims.offers.is_watched && !self.claims.has_met_an_ended_holder;
        let (answers, mut held) = (branches.call_each(ops.collect()).await?, Vec::new());
        for ((partition, keys), answer) in asked.into_iter().zip(answers) {
            let Answer::Claimed(sightings, mut others) = answer else {
                unreachable!("it was asked for")
            };
            // Most rows that it has not seen are still being inserted, and are not worth a round.
            others.retain(|(key, holders)| {
                holders.iter().all(|it| it.anchor == partition)
                    || self.claims.seen.contains_key(&(index, key[..].into()))
            });
            // One that is anchored there has just been seen by its anchor.
            let is_in_doubt = |holder: &GlobalTxnId| !are_all_open && holder.anchor != partition;
            others.iter_mut().for_each(|it| it.1.retain(is_in_doubt));
            held.extend(others);
            for (key, sighting) in keys.into_iter().zip(sightings) {
                self.claims.has_lost_a_race |= !matches!(sighting, Sighting::Locked(Some(_)));
                match sighting {
                    Sighting::Locked(Some(row)) => {
                        let claim = lookup(index, &key, access, Sees::EarlierStatements);
                        self.note_won(claim, partition, row.into_vec());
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

    fn note_won(&mut self, claim: Lookup, partition: PartitionId, row: Vec<u8>) {
        self.place(&claim, Some(partition));
        if let Destination::Beside(parent, key) =
            self.layout.scheme.destination(claim.index, &claim.key, &row)
        {
            self.parents.note_likely((parent, &key), partition);
        }
        if !self.wrote && partition != self.anchor {
            self.prefetch.keep(&claim, partition, &row);
        }
        self.prefetch.note(claim, Some((partition, row)));
    }

    /// For the rows that partitions have offered as held.
    pub async fn note_offers(&mut self, branches: &mut Branches) {
        let Offers { wanted, held, .. } = &mut self.claims.offers;
        if let Some((_, Wanted { table, access: Some(access), .. })) = *wanted
            && !held.is_empty()
        {
            let held = std::mem::take(held);
            self.claims.has_rivals = true;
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
                if self.claims.doubtful.len() < ROWS_MAX {
                    self.claims.doubtful.insert((index, key[..].into()));
                }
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

/// Those who want a row in different ways reserve it apart.
fn digest(index: IndexId, key: &[u8], access: Access) -> u64 {
    xxh3_64_with_seed(&[&format::encode(&access), key].concat(), index.0.into())
}

impl RowClaims {
    /// CLAIM-5. The answer also says which of the rows that `others` have reserved are claimed, or have been since the watch began.
    pub async fn answer_beside(
        self,
        at: &mut LocalTransaction,
        ceilings: &Ceilings,
        others: Vec<(ByteBuf, GlobalTxnId)>,
    ) -> kv::Result<Answer> {
        let RowClaims { index, access, .. } = self;
        let (keys, done, mut held) =
            (self.keys.clone(), at.claimed_by_commits(index, access), Held::new());
        let is_held = |at: &LocalTransaction, key: &[u8]| {
            at.claimants_of(index, [key].into_iter(), access).map(|it| !it.is_empty())
        };
        for (key, worker) in others {
            // It was free when it was offered, so no holder need be asked after.
            if done.contains(&key)
                || at.claim_for(worker, (index, &key, digest(index, &key, access)), access)
                || is_held(at, &key)?
            {
                held.push((key, Vec::new()));
            }
        }
        let Answer::Claimed(sightings, more) = self.answer(at, ceilings, true).await? else {
            unreachable!("it was asked for")
        };
        let is_claimed = |&(key, sighting): &(&ByteBuf, &Sighting)| {
            matches!(sighting, Sighting::Locked(Some(_))) || more.iter().any(|it| it.0 == *key)
        };
        let claimed = keys.iter().zip(&sightings).filter(is_claimed);
        at.note_tried(&Vec::from_iter(claimed.map(|it| digest(index, it.0, access))));
        Ok(Answer::Claimed(sightings, [held, more].concat()))
    }

    pub async fn answer(
        self,
        at: &mut LocalTransaction,
        ceilings: &Ceilings,
        is_watched: bool,
    ) -> kv::Result<Answer> {
        let RowClaims { index, keys, access } = self;
        // CLAIM-4.
        let done = if is_watched { at.claimed_by_commits(index, access) } else { BTreeSet::new() };
        let open = keys.iter().filter(|key| !done.contains(*key));
        let claims = open.map(|key| lookup(index, key, access, Sees::EarlierStatements));
        let mut looked = prefetch::look(at, claims.collect(), true, ceilings).await?.into_iter();
        let sightings = Vec::from_iter(keys.iter().map(|key| match done.contains(key) {
            true => Sighting::Missed,
            false => looked.next().unwrap_or(Sighting::Unknown),
        }));
        let is_won = |it: &Sighting| matches!(it, Sighting::Locked(Some(_)));
        if !keys.is_empty() && sightings.iter().all(is_won) {
            return Ok(Answer::Claimed(sightings, Held::new()));
        }
        let refused = keys.iter().zip(&sightings).filter(|it| matches!(it.1, Sighting::Unknown));
        let mut held = at.claimants_of(index, refused.map(|it| &it.0[..]), access)?;
        held.extend(at.claimants(index, access)?);
        held.extend(done.into_iter().map(|key| (key, Vec::new())));
        Ok(Answer::Claimed(sightings, held))
    }
}

#[test]
fn no_held_row_is_forgotten_before_the_search_has_come_to_it() {
    let (mut claims, index, access) = (Claims::default(), IndexId::FIRST_USER, Access::EXCLUSIVE);
    let keys = Vec::from_iter((0..4 * TAKEN_MAX).map(usize::to_be_bytes));
    for offered in keys.chunks(3 * ROWS_MAX) {
        offered.iter().for_each(|key| claims.note_taken(index, key, access));
        assert!(offered.iter().all(|key| claims.pass_if_taken(index, key, access)));
    }
}
