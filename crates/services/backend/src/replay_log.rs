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
use crate::protocol::{Progress, Step, Then};
use crate::session::Session;
use crate::step::Open;
use crate::work::Worker;

/// A step that was taken, and the messages that its client was sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplayedStep {
    step: ByteBuf,
    wire: ByteBuf,
}

impl ReplayedStep {
    pub fn new(step: &Step<'_>, wire: &[u8]) -> ReplayedStep {
        ReplayedStep { step: format::encode(step).into(), wire: wire.to_vec().into() }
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
    Some(())
}
