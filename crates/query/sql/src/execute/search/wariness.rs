//! Whether a table's producers should wait for its workers.
//!
//! They need not while its workers touch nothing that others have just touched. That is learned from the workers
//! themselves, and until then they are taken to. Those that find no job are judged apart: they mostly just end, but one
//! that goes on to read or write needs the queue to stay as it was. No answer depends on any of this.

use parking_lot::Mutex;
use rookery_kv::IndexId;
use rustc_hash::FxHashMap;

/// For how many searches inserts wait: at first, and after one that would have needed it. One whose client has not been
/// answered is mostly run again unnoticed, and counts for less.
const FIRST_SEARCHES: u16 = 16;
const SEARCHES_AFTER_ALARM: u16 = 1024;
const SEARCHES_AFTER_RERUN: u16 = 2;
const TABLES_MAX: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Worker {
    Any,
    /// Its search is no batch.
    Idle,
    /// It has failed before its client was answered, so inserts must wait from its beginning. None is taken to at first.
    Unanswered,
}

/// By the index that has each table's rows.
#[derive(Default)]
pub struct Wariness(Mutex<FxHashMap<(IndexId, Worker), u16>>);

impl Wariness {
    /// Ask once for each search. It has inserts wait at all of a tenant's `partitions`, each of which keeps its own count,
    /// and so stands for one search at each.
    pub(super) fn is_called_for(&self, rows: IndexId, worker: Worker, partitions: usize) -> bool {
        let mut tables = self.0.lock();
        if tables.len() >= TABLES_MAX {
            tables.clear();
        }
        let at_first = if worker == Worker::Unanswered { 0 } else { FIRST_SEARCHES };
        let left = rookery_budget::uncharged(|| *tables.entry((rows, worker)).or_insert(at_first));
        tables.insert((rows, worker), left.saturating_sub(partitions as u16));
        left > 0
    }

    pub(super) fn raise(&self, rows: IndexId, worker: Worker, was_answered: bool) {
        let searches = if was_answered { SEARCHES_AFTER_ALARM } else { SEARCHES_AFTER_RERUN };
        self.0.lock().entry((rows, worker)).and_modify(|it| *it = searches.max(*it));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_leaders_together_are_wary_for_as_many_searches_as_one() {
        for partitions in [1, 2, 8] {
            let wary = |it: &Wariness| {
                let is_wary =
                    |_: &u16| it.is_called_for(IndexId::FIRST_USER, Worker::Any, partitions);
                partitions * (0..).take_while(is_wary).count()
            };
            let wariness = Wariness::default();
            assert_eq!(wary(&wariness), usize::from(FIRST_SEARCHES));
            wariness.raise(IndexId::FIRST_USER, Worker::Any, true);
            assert_eq!(wary(&wariness), usize::from(SEARCHES_AFTER_ALARM));
        }
    }
}
