//! The rows that workers of SKIP LOCKED are about to claim, at a table's arbiter (CLAIM-5 in `coordinator::route::claims`).
//!
//! A reservation is never given back. It counts only for those whose watch had begun before it was made, and to forget
//! one only lets two workers go for the same row.

use rustc_hash::FxHashMap;

use crate::{GlobalTxnId, LocalTransaction};

const ROWS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Reservations {
    /// By a digest of the row: its latest one's number and owner.
    rows: FxHashMap<u64, (u64, GlobalTxnId)>,
    /// How many calls have made some.
    pub count: u64,
}

impl Reservations {
    pub fn forget(&mut self) {
        self.rows = FxHashMap::default();
    }

    fn reserve(
        &mut self,
        (owner, since): (GlobalTxnId, u64),
        rows: &[u64],
        mut wanted: usize,
    ) -> Vec<bool> {
        if self.rows.len() >= ROWS_MAX {
            self.rows.clear();
        }
        self.count += 1;
        let reserve = |row: &u64| {
            let is_free = self.rows.get(row).is_none_or(|it| it.0 <= since || it.1 == owner);
            wanted = wanted.checked_sub(1)? + usize::from(!is_free);
            if is_free {
                self.rows.insert(*row, (self.count, owner));
            }
            Some(is_free)
        };
        rows.iter().map_while(reserve).collect()
    }
}

impl LocalTransaction {
    /// Says of each row, up to the last that is `wanted`, whether it is now this one's to claim.
    pub fn reserve(&self, rows: &[u64], wanted: usize) -> Vec<bool> {
        match self.reservations_at_watch.zip(self.leader.lock().ok()) {
            Some((since, mut shared)) => {
                shared.reservations.reserve((self.owner(), since), rows, wanted)
            }
            None => vec![true; rows.len().min(wanted)],
        }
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
        assert_eq!(all.reserve((one, 0), &rows, 2), [true, true]);
        assert_eq!(all.reserve((rival, 0), &rows, 2), [false, false, true, true]);
        assert_eq!(all.reserve((one, 0), &rows, 9), [true, true, false, false, true]);
        assert_eq!(all.reserve((later, all.count), &rows, 3), [true; 3]);
    }
}
