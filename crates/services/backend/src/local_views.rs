//! Which lone queries of a split tenant are worth trying without locks.
//!
//! One that meets a writer across partitions, or has many rows to send, must begin again, which it does within its step. Each time that it comes
//! to need locks, its statement is not tried for twice as many runs. Statements share their counts by a hash, and no answer depends on them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use rookery_kv::QueryId;
use rookery_transaction::{GlobalTxnId, ViewVerdict};
use rookery_value::Result;

use crate::Backend;
use crate::protocol::{Progress, Step, StepId};
use crate::step::Open;

const PLACES: usize = 128;
const VIEWS_MAX: u8 = 4;

pub(crate) enum Rerun {
    /// LOCAL-4.
    InViewAfter(BTreeSet<GlobalTxnId>),
    WithLocks,
}

/// None if the step must not be run twice.
pub(crate) fn views_allowed(step: &Step<'_>) -> u8 {
    if step.is_sent_once || step.session.holds_locks { 0 } else { VIEWS_MAX }
}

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
        // One that has begun again was found to be worth it before.
        let is_worth_trying = || match self.views_left {
            0 => false,
            VIEWS_MAX => self.attachment.local_views.is_worth_trying(statement),
            _ => true,
        };
        if self.kv.is_split() && is_worth_trying() {
            self.kv.read_local_view();
            self.viewing = Some(statement);
        }
    }

    /// `Some` if it must begin again. Call it before the transaction's anchor is pinned.
    pub fn judge_local_view(&mut self, result: &Result<Progress>) -> Option<Rerun> {
        let statement = self.viewing.take()?;
        let is_done = matches!(result, Ok(Progress::Done { .. }) | Err(_));
        match self.kv.judge_local_view(is_done)? {
            ViewVerdict::IsEarly(commits) if self.views_left > 1 => {
                Some(Rerun::InViewAfter(commits))
            }
            verdict => {
                let has_stood = verdict == ViewVerdict::Stands;
                self.attachment.local_views.note(statement, has_stood);
                (!has_stood).then_some(Rerun::WithLocks)
            }
        }
    }
}

impl Backend {
    /// Ends the transaction of a lone query that must begin again, takes back its messages, and says how many views it may still try.
    pub(crate) async fn await_rerun(
        &self,
        step: StepId,
        open: Box<Open>,
        rerun: Rerun,
        wire: &mut Vec<u8>,
    ) -> Result<u8> {
        wire.clear();
        let Rerun::InViewAfter(commits) = rerun else { return Ok(0) };
        let (leader, budget, views_left) =
            (open.leader.clone(), open.budget.clone(), open.views_left);
        drop(open);
        let waiting =
            self.unless_stopped(step, &budget, Duration::ZERO, leader.await_commits(commits));
        Ok(if waiting.await? { views_left - 1 } else { 0 })
    }
}
