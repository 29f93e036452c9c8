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
//! P3. Only a statement that has done nothing but send rows is taken again. No bytes show what
//!     else one did, so a write, a notice or any change of the session ends the prelude.
//!     One that has only inserted a header can still be adopted ([`crate::adoption`]).

use std::pin::pin;

use futures::FutureExt;
use rookery_budget::interruptible_polls;
use rookery_kv as kv;
use rookery_runtime::{Env, format};
use rookery_sql::kv_error;
use rookery_value::Result;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Backend;
use crate::advisory::AdvisoryLocks;
use crate::protocol::{Progress, Reply, Step, Then};
use crate::session::Session;
use crate::step::Open;
use crate::work::Worker;

impl Worker<'_, '_, '_> {
    /// P3, for a query. Its functions may have done what its plan does not show.
    pub fn has_only_sent_rows(&self) -> bool {
        !self.open.kv.has_writes()
            && !self.open.state.has_set_out_to_write()
            && !self.open.state.asked_for_lock
            && self.open.state.notifications.is_empty()
            && self.session.is_untouched()
    }
}

impl Reply {
    /// P3, which a leader of 0.3.0 does not keep. Call it before looking at the result.
    pub fn tie_writes_to_anchor(&mut self) {
        if let Ok(Progress::Made(made)) = &self.result {
            (self.result, self.effects.is_relocatable) = (Ok(made.0.clone()), false);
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
        let following = std::mem::take(&mut step.following);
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
    for (earlier, number) in replay_log.iter().zip(0..) {
        // What follows is a `Work::Inherit`, which marks a write.
        let step =
            format::decode(&earlier.step).ok().filter(|it: &Step| it.following.is_empty())?;
        let (mut session, mut wire) =
            (Session::new(env, &step.session, advisory_locks).ok()?, Vec::new());
        let mut worker = Worker {
            is_leader_confirmed: true,
            open,
            session: &mut session,
            wire: &mut wire,
            begins: number == 0,
            witness: None,
            known_layout: step.layout,
        };
        worker.catch_up(&step.backlog).ok()?;
        let progress = worker.work(&step.work, Some(Then::Stay)).await;
        let is_done = matches!(progress, Ok(Progress::Done { .. }));
        (is_done && session.effects.is_relocatable && wire == *earlier.wire).then_some(())?;
    }
    Some(())
}
