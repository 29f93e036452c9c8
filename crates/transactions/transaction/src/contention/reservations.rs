//! The rows that workers of SKIP LOCKED are about to claim, at a table's arbiter (CLAIM-5 in `coordinator::route::claims`).
//!
//! A reservation is never given back. It counts only for those whose watch had begun before it was made, and to forget
//! one only lets two workers go for the same row. It is no lock, so whoever would skip such a row first locks it for its owner.

use rookery_kv::{Access, IndexId};
use rustc_hash::FxHashMap;

use crate::locks::LockRequest;
use crate::{GlobalTxnId, LocalTransaction};

const ROWS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Reservations {
    /// By a digest of the row: its latest one's number and owner.
    rows: FxHashMap<u64, (u64, GlobalTxnId)>,
    /// The reserved rows of this partition that were claimed when their owners had come for them, and when that was.
    tried: FxHashMap<(u64, GlobalTxnId), u64>,
    /// How many calls have made or tried some.
    pub count: u64,
}

impl Reservations {
    pub fn forget(&mut self) {
        (self.rows, self.tried) = Default::default();
    }

    fn reserve(
        &mut self,
        (owner, since): (GlobalTxnId, u64),
        rows: &[u64],
        mut wanted: usize,
    ) -> Vec<Option<GlobalTxnId>> {
        if self.rows.len() >= ROWS_MAX {
            self.rows.clear();
        }
        self.count += 1;
        let reserve = |row: &u64| {
            let other =
                self.rows.get(row).filter(|it| it.0 > since && it.1 != owner).map(|it| it.1);
            wanted = wanted.checked_sub(1)? + usize::from(other.is_some());
            if other.is_none() {
                self.rows.insert(*row, (self.count, owner));
            }
            Some(other)
        };
        rows.iter().map_while(reserve).collect()
    }
}

impl LocalTransaction {
    /// Says of each row, up to the last that is `wanted`, whose it is to claim, unless it is now this one's.
    pub fn reserve(&self, rows: &[u64], wanted: usize) -> Vec<Option<GlobalTxnId>> {
        match self.reservations_at_watch.zip(self.leader.lock().ok()) {
            Some((since, mut shared)) => {
                shared.reservations.reserve((self.owner(), since), rows, wanted)
            }
            None => vec![None; rows.len().min(wanted)],
        }
    }

    /// It has come for these, and has them now, or has found that another does.
    pub fn note_tried(&self, rows: &[u64]) {
        let Reservations { tried, count, .. } = &mut self.leader.shared().reservations;
        if tried.len() >= ROWS_MAX {
            tried.clear();
        }
        *count += 1;
        tried.extend(rows.iter().map(|&it| ((it, self.owner()), *count)));
    }

    /// Locks a row that is free for the `worker` who has reserved it, and is still on its way here.
    /// Says whether it has been claimed since this one's watch began, as far as that shows.
    pub fn claim_for(
        &self,
        worker: GlobalTxnId,
        (index, key, digest): (IndexId, &[u8], u64),
        access: Access,
    ) -> bool {
        let Ok(mut shared) = self.leader.lock() else { return false };
        if let Some(&tried) = shared.reservations.tried.get(&(digest, worker)) {
            return self.reservations_at_watch.is_some_and(|since| tried > since);
        }
        shared.transactions.open.get(&worker).is_some_and(|it| !it.is_logged)
            && shared.check_unwounded(worker).is_ok()
            && shared.locks.is_writer(worker)
            && !shared.waiting.contains_key(&worker)
            && shared.locks.try_acquire(worker, LockRequest::key(index, key, access)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    #[test]
    fn a_reservation_counts_only_for_others_who_were_searching_when_it_was_made() {
        let [one, rival, later] = [1, 2, 3].map(|id| GlobalTxnId { id, anchor: PartitionId(1) });
        let (mut all, rows) = (Reservations::default(), [10, 11, 12, 13, 14]);
        assert_eq!(all.reserve((one, 0), &rows, 2), [None, None]);
        assert_eq!(all.reserve((rival, 0), &rows, 2), [Some(one), Some(one), None, None]);
        assert_eq!(all.reserve((one, 0), &rows, 9), [None, None, Some(rival), Some(rival), None]);
        assert_eq!(all.reserve((later, all.count), &rows, 3), [None; 3]);
    }
}
