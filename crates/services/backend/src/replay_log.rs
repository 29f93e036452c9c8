//! Taking a transaction to the partition of its rows after it has begun.
//!
//! Many begin by reading a price or a setting, from a table that every partition has a copy of. That
//! says nothing of where the rest will be. While a transaction has only read copies it is *adrift*,
//! and its gateway keeps its steps as a *prelude*. If the next statement's rows are elsewhere, the
//! gateway begins a second transaction there, which takes the prelude's steps again.
//!
//! P1. Each must answer with the same bytes. All that the client has seen is then an answer of the
//!     second transaction, under its own locks, and the first can be rolled back.
//! P2. The first stays open until then. If the second fails in a way that applied nothing, the
//!     first goes on, so the client sees no error that it would not have seen anyway.
//!
//! Others begin by inserting a header that names no owner, and so goes where it is made. Such a transaction is
//! still adrift, and the second makes the row again at its own anchor.
//!
//! P3. The second gets the first's values from its sequences, all of them and no others.
//! P4. The first now has write locks, and never gives way. The second could be waiting for those, directly or
//!     not, and no search for deadlocks would know. So it soon gives up any wait, and the first goes on.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use rookery_budget::interruptible_polls;
use rookery_kv as kv;
use rookery_runtime::{Env, format};
use rookery_sql::kv_error;
use rookery_value::{Result, SqlState};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Backend;
use crate::advisory::AdvisoryLocks;
use crate::protocol::{Progress, Reply, Step, Then, Work};
use crate::session::Session;
use crate::step::Open;
use crate::work::Worker;

/// P4.
pub(crate) const SUCCESSOR_LOCK_WAIT_MAX: Duration = Duration::from_millis(100);

impl Open {
    /// P4: makes the end of a wait in its first step an error after which the first transaction goes on.
    pub fn yield_to_predecessor(&mut self, result: Result<Progress>) -> Result<Progress> {
        let has_given_up =
            result.as_ref().is_err_and(|it| it.state == SqlState::LOCK_NOT_AVAILABLE);
        match std::mem::take(&mut self.has_writing_predecessor) && has_given_up {
            true => Err(kv_error(kv::Error::StaleRead(None))),
            false => result,
        }
    }
}

impl Reply {
    /// P3: has the draws of a transaction that is adrift go along to its gateway.
    pub(crate) fn pack_draws(&mut self, open: &Open) {
        if self.effects.is_relocatable
            && open.kv.has_writes()
            && let (Ok(progress), Some(draws)) = (&mut self.result, open.kv.draws())
        {
            *progress = Progress::Adrift(Box::new((progress.clone(), draws.clone())));
        }
    }

    /// Call it before looking at the result.
    pub fn unpack_draws(&mut self) {
        if let Ok(Progress::Adrift(adrift)) = &self.result {
            let (progress, draws) = (**adrift).clone();
            (self.result, self.effects.draws) = (Ok(progress), Some(Box::new(draws)));
        }
    }
}

/// A step that was taken, and the messages that its client was sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplayedStep {
    step: ByteBuf,
    wire: ByteBuf,
}

impl ReplayedStep {
    /// A step that leaves its transaction adrift has done only its first work.
    pub fn new(step: &mut Step<'_>, reply: &Reply) -> ReplayedStep {
        let draws = Vec::from_iter(reply.effects.draws.clone().map(Work::Inherit));
        let following = std::mem::replace(&mut step.following, draws);
        let encoded = format::encode(&*step);
        step.following = following;
        ReplayedStep { step: encoded.into(), wire: reply.wire.to_vec().into() }
    }

    pub fn size_bytes(&self) -> usize {
        self.step.len() + self.wire.len()
    }
}

impl Backend {
    /// P1. Its error is one that may be retried.
    pub(crate) async fn replay(
        &self,
        step: &Step<'_>,
        open: &mut Open,
        advisory_locks: &mut AdvisoryLocks<'_>,
    ) -> Result<()> {
        let mut permit = open.permit.take().expect("the transaction has just begun");
        let agrees = {
            let budget = open.budget.clone();
            let work = pin!(agrees(&step.replay_log, open, &*self.env, advisory_locks));
            let work = pin!(interruptible_polls(work).map(|agrees| agrees.unwrap_or(None)));
            let work = pin!(budget.charge_polls(work));
            tokio::select! {
                biased;
                _ = self.open_txns.stopped(step.id, &budget) => None,
                agrees = permit.pace(work) => agrees,
            }
        };
        open.permit = Some(permit);
        agrees.ok_or_else(|| kv_error(kv::Error::StaleRead(None)))
    }
}

async fn agrees(
    replay_log: &[ReplayedStep],
    open: &mut Open,
    env: &dyn Env,
    advisory_locks: &mut AdvisoryLocks<'_>,
) -> Option<()> {
    let last: Step<'_> = format::decode(&replay_log.last()?.step).ok()?;
    let draws = if let [Work::Inherit(draws)] = &last.following[..] { Some(draws) } else { None };
    draws.inspect(|&draws| open.kv.inherit((**draws).clone()));
    open.has_writing_predecessor = draws.is_some();
    for (earlier, number) in replay_log.iter().zip(0..) {
        let step: Step<'_> = format::decode(&earlier.step).ok()?;
        let (mut session, mut wire) =
            (Session::new(env, &step.session, advisory_locks).ok()?, Vec::new());
        let mut worker = Worker {
            open,
            session: &mut session,
            wire: &mut wire,
            begins: number == 0,
            witness: None,
            known_layout: step.layout,
        };
        worker.catch_up(&step.backlog).ok()?;
        let progress = worker.work(&step.work, Some(Then::Stay)).await;
        (matches!(progress, Ok(Progress::Done { .. })) && wire == *earlier.wire).then_some(())?;
    }
    draws.is_none_or(|draws| open.kv.has_drawn(draws)).then_some(())
}
