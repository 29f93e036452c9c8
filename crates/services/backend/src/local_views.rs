//! Which lone queries of a split tenant are worth trying without locks.
//!
//! One that meets a commit across partitions, or has many rows to send, must begin again. So each time that happens, its statement is not tried for twice
//! as many runs. Statements share their counts by a hash, and no answer depends on them.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use rookery_kv::QueryId;

use crate::step::Open;

const PLACES: usize = 128;

pub(crate) struct LocalViews([Backoff; PLACES]);

#[derive(Default)]
struct Backoff {
    runs: AtomicU8,
    runs_left: AtomicU8,
}

impl Default for LocalViews {
    fn default() -> LocalViews {
        LocalViews(std::array::from_fn(|_| Backoff::default()))
    }
}

impl LocalViews {
    fn of(&self, statement: QueryId) -> &Backoff {
        &self.0[statement.0 as usize % PLACES]
    }

    fn is_worth_trying(&self, statement: QueryId) -> bool {
        self.of(statement).runs_left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_err()
    }

    fn note(&self, statement: QueryId, has_stood: bool) {
        let Backoff { runs, runs_left } = self.of(statement);
        match (has_stood, runs.load(Relaxed)) {
            (false, before) => {
                let after = before.saturating_mul(2).saturating_add(1);
                runs.store(after, Relaxed);
                runs_left.store(after, Relaxed);
            }
            (true, before @ 1..) => runs.store(before / 2, Relaxed),
            _ => {}
        }
    }
}

impl Open {
    pub fn begin_lone_query(&mut self, statement: QueryId) {
        self.kv.declare_read_only();
        if self.kv.is_split() && self.attachment.local_views.is_worth_trying(statement) {
            self.kv.read_local_view();
            self.viewing = Some(statement);
        }
    }

    /// Call it before the transaction's anchor is pinned.
    pub fn judge_local_view(&mut self, is_done: bool) {
        if let Some(statement) = self.viewing.take()
            && let Some(has_stood) = self.kv.judge_local_view(is_done)
        {
            self.attachment.local_views.note(statement, has_stood);
        }
    }
}
