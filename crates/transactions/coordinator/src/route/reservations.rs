//! Keeping workers that search at the same time from all going for the same rows.
//!
//! Only one of them would win each round. So one that has lost a race sends its next candidates to the table's *arbiter*,
//! which reserves for it the first that it has not just reserved for others. Nobody waits there.
//!
//! No answer depends on that. A row that was reserved for another is skipped only once its own partition has seen it claimed.

use std::collections::VecDeque;
use std::time::Duration;

use rookery_budget::uncharged;
use rookery_kv::IndexId;
use rookery_runtime::Moment;
use rookery_runtime::panic::Mutex;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::two_phase::branches::Branches;
use crate::two_phase::participant::Request;

/// By then a row has been claimed, and offers say so.
const LIFE: Duration = Duration::from_millis(100);
const RESERVED_MAX: usize = 1 << 14;

/// Digests of an index and a key.
#[derive(Default)]
pub(crate) struct Reservations(Mutex<Reserved>);

#[derive(Default)]
struct Reserved {
    all: FxHashSet<u64>,
    oldest_first: VecDeque<(Moment, u64)>,
}

impl Reservations {
    /// Says of each row, up to the last that it has reserved, whether it has.
    pub fn reserve(&self, rows: Vec<u64>, mut wanted: u32, now: Moment) -> Vec<bool> {
        let Reserved { all, oldest_first } = &mut *self.0.lock();
        let excess = (oldest_first.len() + rows.len()).saturating_sub(RESERVED_MAX);
        let ended = oldest_first.partition_point(|it| now - it.0 >= LIFE).max(excess);
        oldest_first.drain(..ended.min(oldest_first.len())).for_each(|it| _ = all.remove(&it.1));
        let mut answers = Vec::new();
        for row in rows {
            if wanted == 0 {
                break;
            }
            let is_free = uncharged(|| all.insert(row));
            uncharged(|| oldest_first.extend(is_free.then_some((now, row))));
            wanted -= u32::from(is_free);
            answers.push(is_free);
        }
        answers
    }
}

impl Branches {
    /// See [`Reservations::reserve`]. `None` if the arbiter does not say.
    pub async fn reserve(
        &mut self,
        index: IndexId,
        keys: &[&[u8]],
        wanted: usize,
    ) -> Option<Vec<bool>> {
        let (partitions, coordinator) = (&self.layout.scheme.partitions, &self.terms.coordinator);
        let arbiter = partitions[index.0 as usize % partitions.len()];
        let rows = keys.iter().map(|key| xxh3_64_with_seed(key, index.0.into())).collect();
        let request = Request::Reserve(rows, wanted as u32);
        coordinator.env.timeout(LIFE, coordinator.ask(arbiter, &request)).await.ok()?.ok()
    }
}
