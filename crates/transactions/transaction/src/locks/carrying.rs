//! One transaction's locks, as they go from a leader to its successor (`succession`).

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_kv::{Access, IndexId, KeyRange, QueryId, Savepoint};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{
    Claimed, Class, GlobalTxnId, Holdings, LockRequest, LockTable, Overtaking, Replaced, Role,
    Serial, Span, Standing, span_of,
};

/// Fewer neighbours are not worth a range, which takes far longer to search than a key.
const MERGED_MIN: usize = 64;

/// A [`LockRequest`] as it is stored and sent.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CarriedLock {
    index: IndexId,
    keys: CarriedKeys,
    access: Access,
    statement: Option<QueryId>,
    is_plain_read: bool,
    is_query: bool,
    standing: Standing,
}

#[derive(Clone, Serialize, Deserialize)]
enum CarriedKeys {
    One(ByteBuf),
    Range(KeyRange),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CarriedLocks {
    /// Those from before the first savepoint, and then those since each. With a [`LockHistory`], the first has them all.
    by_savepoint: Vec<Vec<CarriedLock>>,
    pub is_writer: bool,
    patience: Duration,
    overtaking: Overtaking,
    overtaken: Vec<GlobalTxnId>,
    has_undone: bool,
}

/// From format 8: how the locks came about, which decides what a rollback frees and what SKIP LOCKED skips.
#[derive(Serialize, Deserialize)]
pub(crate) struct LockHistory {
    /// Of each lock.
    serials: Vec<Serial>,
    /// Of the table.
    latest: Serial,
    savepoints: Vec<Serial>,
    spanned: Vec<Class>,
    replaced: Vec<CarriedReplaced>,
    unused_table_locks: Vec<(IndexId, Serial)>,
    claimed: Option<Claimed>,
}

#[derive(Serialize, Deserialize)]
struct CarriedReplaced {
    claim: CarriedLock,
    serial: Serial,
    until: Serial,
    is_span: bool,
}

/// All that a lock table knows of one transaction.
pub(crate) struct ExportedLocks {
    holdings: Holdings,
    latest: Serial,
    unused_table_locks: Vec<(IndexId, Serial)>,
    claimed: Option<Claimed>,
}

impl ExportedLocks {
    /// Takes what its history needs out of `room`, which counts locks. If that is too little, no rollback
    /// will undo its spans, and SKIP LOCKED will be refused at each of their rows.
    pub fn fit_history(&mut self, room: &mut usize) {
        let Holdings { claims, spanned, replaced, .. } = &mut self.holdings;
        let weights =
            replaced.values().map(Vec::len).chain(self.claimed.iter().map(Claimed::weight));
        match room.checked_sub(weights.sum()) {
            Some(left) => *room = left,
            None => {
                replaced.clear();
                claims[..spanned.len()].iter_mut().for_each(|span| span.serial = Serial::default());
                self.claimed.iter_mut().for_each(Claimed::forget);
            }
        }
    }

    pub fn into_carried(self, has_history: bool) -> (CarriedLocks, Option<LockHistory>) {
        let ExportedLocks { holdings, latest, unused_table_locks, claimed } = self;
        let Holdings {
            claims,
            weights: _,
            spanned,
            savepoints,
            replaced,
            role,
            patience,
            overtaking,
            overtaken,
            has_undone,
        } = holdings;
        let dividers = if has_history { &[][..] } else { &savepoints };
        let mut by_savepoint = vec![Vec::new(); dividers.len() + 1];
        for (place, lock) in claims.iter().enumerate() {
            let earlier = dividers.partition_point(|it| *it < lock.serial);
            // A span may stand for locks from before any savepoint.
            let depth = if place < spanned.len() { 0 } else { earlier };
            by_savepoint[depth].push(CarriedLock::new(lock));
        }
        let carry = |Replaced { claim, until, is_span }| CarriedReplaced {
            claim: CarriedLock::new(&claim),
            serial: claim.serial,
            until,
            is_span,
        };
        let history = has_history.then(|| LockHistory {
            serials: claims.iter().map(|it| it.serial).collect(),
            latest,
            savepoints,
            spanned,
            replaced: replaced.into_values().flatten().map(carry).collect(),
            unused_table_locks,
            claimed,
        });
        let is_writer = matches!(role, Role::Writer | Role::EarlyReleaser);
        (
            CarriedLocks { by_savepoint, is_writer, patience, overtaking, overtaken, has_undone },
            history,
        )
    }
}

impl CarriedLocks {
    pub fn count(&self) -> usize {
        self.by_savepoint.iter().map(Vec::len).sum()
    }
}

impl CarriedLock {
    pub fn new(lock: &LockRequest) -> CarriedLock {
        // Only a request that waits needs to know whether it `passes` or `is_for_update`.
        let LockRequest {
            index,
            ref span,
            access,
            statement,
            is_plain_read,
            is_query,
            standing,
            passes: _,
            is_for_update: _,
            serial: _,
        } = *lock;
        let keys = match span {
            Span::Key(key) => CarriedKeys::One(key.to_vec().into()),
            Span::Range(range) => CarriedKeys::Range(range.clone()),
        };
        CarriedLock { index, keys, access, statement, is_plain_read, is_query, standing }
    }

    pub fn to_request(&self) -> LockRequest {
        let CarriedLock { index, access, statement, is_plain_read, is_query, standing, .. } = *self;
        let plain = match &self.keys {
            CarriedKeys::One(key) => LockRequest::key(index, key, access),
            CarriedKeys::Range(range) => LockRequest::range(index, range.clone(), access),
        };
        LockRequest { statement, is_plain_read, is_query, standing, ..plain }
    }

    pub fn key(&self) -> Option<(IndexId, &[u8], Access)> {
        let CarriedKeys::One(key) = &self.keys else { return None };
        Some((self.index, key, self.access))
    }

    pub fn range(&self) -> Option<(IndexId, Access)> {
        matches!(self.keys, CarriedKeys::Range(_)).then_some((self.index, self.access))
    }
}

impl LockRequest {
    /// Whether it is a range whose holder has the key that `other` locks.
    pub fn spans(&self, other: &LockRequest) -> bool {
        let (Span::Range(range), Span::Key(key)) = (&self.span, &other.span) else { return false };
        self.index == other.index && self.access.covers(other.access) && range.contains(key)
    }

    fn start(&self) -> &[u8] {
        match &self.span {
            Span::Key(key) => key,
            Span::Range(range) => &range.start,
        }
    }
}

impl LockTable {
    pub fn count(&self, owner: GlobalTxnId) -> usize {
        self.holdings.get(&owner).map_or(0, |holdings| holdings.claims.len())
    }

    pub fn export(&self, owner: GlobalTxnId) -> ExportedLocks {
        // Its waits are made again, its watch is exported apart, and the rest follows from its holdings.
        let LockTable {
            holdings,
            claimed,
            serial,
            unused_table_locks,
            indexes: _,
            waiters: _,
            stale: _,
            verdicts: _,
            freed: _,
            freed_by_commits: _,
            freed_by_crossers: _,
            onlookers: _,
        } = self;
        let unused = unused_table_locks.iter().filter(|it| it.0 == owner);
        ExportedLocks {
            holdings: holdings.get(&owner).cloned().unwrap_or_default(),
            latest: *serial,
            unused_table_locks: unused.map(|it| (it.1, it.2)).collect(),
            claimed: claimed.get(&owner).cloned(),
        }
    }

    /// Lock escalation: neighbouring locks of one savepoint become one range, wherever nobody else is in between.
    /// The ranges are taken here too, so that those of the next owner keep clear of them.
    pub fn export_merged(&mut self, owner: GlobalTxnId) -> ExportedLocks {
        let mut exported = self.export(owner);
        let Holdings { claims, spanned, savepoints, .. } = &mut exported.holdings;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for lock in claims.extract_if(spanned.len().., |it| it.is_on_rows()) {
            let depth = savepoints.partition_point(|it| *it < lock.serial);
            groups.entry((lock.class(), depth)).or_default().push(lock);
        }
        for mut locks in groups.into_values() {
            locks.sort_unstable_by(|one, other| one.start().cmp(other.start()));
            let mut runs = self.split_at_others_keys(owner, &locks);
            while let Some(run) = runs.pop() {
                if run.len() < MERGED_MIN {
                    claims.extend_from_slice(run);
                    continue;
                }
                let span =
                    LockRequest { serial: run[0].serial, ..span_of(&run[0], run.iter().rev()) };
                if self.conflicting(owner, &span).next().is_some() {
                    runs.extend(<[_; 2]>::from(run.split_at(run.len() / 2)));
                    continue;
                }
                exported.claimed.get_or_insert_default().note_merged(&span, run);
                claims.push(span.clone());
                self.record(owner, span);
            }
        }
        claims[spanned.len()..].sort_by_cached_key(|it| it.serial);
        exported
    }

    /// `locks` are of one class, and in order. It takes one pass, since the node's consensus waits.
    fn split_at_others_keys<'a>(
        &self,
        owner: GlobalTxnId,
        locks: &'a [LockRequest],
    ) -> Vec<&'a [LockRequest]> {
        if locks.len() < MERGED_MIN {
            return vec![locks];
        }
        let all = span_of(&locks[0], locks.iter().rev());
        let keys = self.indexes[&all.index].keys.range::<[u8], _>(all.to_range().bounds());
        let clashes =
            |(holder, access): (_, Access)| holder != owner && access.conflicts_with(all.access);
        let mut others =
            keys.filter(|(_, holders)| holders.against(all.access).any(clashes)).peekable();
        let are_neighbours = |_: &LockRequest, next: &LockRequest| {
            std::iter::from_fn(|| others.next_if(|(key, _)| key[..] < *next.start())).count() == 0
        };
        locks.chunk_by(are_neighbours).collect()
    }

    /// They were all held at once, so none need wait.
    pub fn import(
        &mut self,
        owner: GlobalTxnId,
        locks: CarriedLocks,
        history: Option<LockHistory>,
    ) {
        let holdings = self.holdings.entry(owner).or_default();
        holdings.role = if locks.is_writer { Role::Writer } else { holdings.role };
        (holdings.patience, holdings.has_undone) = (locks.patience, locks.has_undone);
        (holdings.overtaking, holdings.overtaken) = (locks.overtaking, locks.overtaken);
        for (depth, locks) in locks.by_savepoint.iter().enumerate() {
            if depth > 0 {
                self.set_savepoint(owner, Savepoint(depth));
            }
            locks.iter().for_each(|lock| self.record(owner, lock.to_request()));
        }
        history.into_iter().for_each(|history| self.import_history(owner, history));
    }

    fn import_history(&mut self, owner: GlobalTxnId, history: LockHistory) {
        let LockHistory {
            serials,
            latest,
            savepoints,
            spanned,
            replaced,
            unused_table_locks,
            claimed,
        } = history;
        let holdings = self.holdings.entry(owner).or_default();
        assert_eq!(
            holdings.claims.len(),
            serials.len(),
            "CARRY-1: a history is not of these locks"
        );
        holdings.claims.iter_mut().zip(serials).for_each(|(claim, serial)| claim.serial = serial);
        (holdings.savepoints, holdings.spanned) = (savepoints, spanned);
        for CarriedReplaced { claim, serial, until, is_span } in replaced {
            let claim = LockRequest { serial, ..claim.to_request() };
            holdings.replaced.entry(claim.class()).or_default().push(Replaced {
                claim,
                until,
                is_span,
            });
        }
        self.serial = self.serial.max(latest);
        self.unused_table_locks
            .extend(unused_table_locks.into_iter().map(|it| (owner, it.0, it.1)));
        self.claimed.extend(claimed.map(|it| (owner, it)));
    }

    /// Takes the place of the table that the next leader would have, once all who wait have asked again.
    #[cfg(test)]
    pub(super) fn hand_over(&mut self) {
        let former = std::mem::take(self);
        for (&owner, holdings) in BTreeMap::from_iter(&former.holdings) {
            let (locks, history) = former.export(owner).into_carried(true);
            self.set_role(owner, holdings.role);
            self.import(owner, locks, history);
        }
        former.waiters.iter().for_each(|it| self.wait(it.owner, it.claim.clone()));
    }

    /// Has `owner` hold what `former` holds of an index, beside it. Returns false if that is nothing.
    pub fn share(&mut self, owner: GlobalTxnId, former: GlobalTxnId, index: IndexId) -> bool {
        let held = self.holdings.get(&former).into_iter().flat_map(|it| &it.claims);
        let held = Vec::from_iter(held.filter(|it| it.index == index).cloned());
        held.iter().for_each(|lock| self.record(owner, lock.clone()));
        !held.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    #[test]
    fn merged_locks_are_few_cover_their_own_keys_and_none_of_anothers() {
        let owners = [1, 2].map(|id| GlobalTxnId { id, anchor: PartitionId(1) });
        let lock =
            |key: u32| LockRequest::key(IndexId(1000), &key.to_be_bytes(), Access::EXCLUSIVE);
        let owner_of = |key: u32| owners[usize::from(key == 700 || (4000..6000).contains(&key))];
        let [mut former, mut successor] = [(); 2].map(|()| LockTable::default());
        for key in (0..10_000).step_by(2) {
            assert!(former.try_acquire(owner_of(key), lock(key)).is_ok());
        }
        for owner in owners {
            let (carried, history) = former.export_merged(owner).into_carried(true);
            assert!(carried.count() < 30);
            successor.import(owner, carried, history);
        }
        for key in 0..10_000 {
            let holders =
                Vec::from_iter(owners.into_iter().filter(|&it| successor.holds(it, &lock(key))));
            assert!(if key % 2 == 0 { holders == [owner_of(key)] } else { holders.len() < 2 });
        }
    }

    const OWNER: GlobalTxnId = GlobalTxnId { id: 1, anchor: PartitionId(1) };
    const ROWS: IndexId = IndexId(1000);

    fn row(id: u32) -> LockRequest {
        LockRequest::key(ROWS, &id.to_be_bytes(), Access::EXCLUSIVE)
    }

    #[test]
    fn keys_that_are_mingled_with_anothers_are_not_made_into_many_ranges() {
        let (mut locks, other) = (LockTable::default(), GlobalTxnId { id: 2, ..OWNER });
        (0..3000).for_each(|id| {
            locks.try_acquire([OWNER, other][id as usize / 3 % 2], row(id)).unwrap()
        });
        let exported = locks.export_merged(OWNER).holdings.claims;
        assert!(
            exported.len() == 1500 && exported.iter().all(|it| matches!(it.span, Span::Key(_)))
        );
    }

    /// The even rows below `ends[0]` are claimed before a savepoint, and those below `ends[1]` after it.
    #[test]
    fn no_way_of_carrying_frees_a_row_that_stays_claimed_or_has_a_free_one_skipped() {
        let ways = [(false, usize::MAX), (true, usize::MAX), (false, 0), (true, 0)];
        let sizes = [[100, 400], [2000, 140_000], [140_000, 280_000]];
        for ((merges, mut room), ends) in ways.into_iter().flat_map(|way| sizes.map(|it| (way, it)))
        {
            let (has_room, [mut former, mut locks]) =
                (room > 0, [(); 2].map(|()| LockTable::default()));
            for id in (0..ends[1]).step_by(2) {
                if id == ends[0] {
                    former.set_savepoint(OWNER, Savepoint(1));
                }
                former.try_acquire(OWNER, row(id)).unwrap();
            }
            let mut exported =
                if merges { former.export_merged(OWNER) } else { former.export(OWNER) };
            exported.fit_history(&mut room);
            let (carried, history) = exported.into_carried(true);
            locks.import(OWNER, carried, history);
            for id in 0..ends[1] {
                let is_refused = locks.is_only_spanned(ROWS, &id.to_be_bytes(), |_| true);
                match id % 2 {
                    0 => assert!(locks.holds(OWNER, &row(id)) && !(has_room && is_refused)),
                    _ => assert_eq!(locks.holds(OWNER, &row(id)), is_refused),
                }
            }
            let mut left = Some(usize::MAX);
            while let Some(count) = left {
                left = locks.undo_some(OWNER, Savepoint(1), count);
            }
            assert!((0..ends[0]).step_by(2).all(|id| locks.holds(OWNER, &row(id))));
            assert!(!has_room || !(ends[0]..ends[1]).any(|id| locks.holds(OWNER, &row(id))));
        }
    }
}
