//! Work on a tenant's schema that no client waits for: giving entries to GIN indexes from before format 6, and verifying
//! older tables with their indexes, foreign keys and generated columns, and removing a change log that is left over.
//!
//! Planning a statement comes across it, so an idle tenant costs nothing (R8), and a new leader takes it up again.
//! But not soon after a crash, or one that had ended the last leader would end each in turn.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_kv as kv;
use rookery_layout::Account;
use rookery_runtime::format::{self, Format};
use rookery_runtime::{Caller, ServiceId};
use rookery_sql::kv_error;
use rookery_transaction::{GlobalTxnId, Leader};
use rookery_value::Result;
use tokio::sync::oneshot;

use crate::Backend;
use crate::leftovers::is_passing;
use crate::protocol::{Action, DdlContinuation, Reply, Request, Step, TxnOutcome, Work};
use crate::step::Attachment;

const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const SEARCH_MAX: Duration = Duration::from_secs(2);
const FAILURES_MAX: u32 = 20;

impl Backend {
    pub(crate) fn start_chore(
        &self,
        leader: &Arc<Leader>,
        mut account: Account,
        attachment: &Arc<Attachment>,
        first: DdlContinuation,
    ) {
        if self.crashes.is_one_recent() {
            return;
        }
        let Some(backend) = self.me.upgrade().filter(|_| !attachment.has_chore.swap(true, Relaxed))
        else {
            return;
        };
        match first {
            // It adds nothing, and must end however full the tenant is.
            DdlContinuation::Verify(_)
            | DdlContinuation::Audit(_)
            | DdlContinuation::Log(_)
            | DdlContinuation::FindOrphans(_)
            | DdlContinuation::CompareColumns(_) => account.quota.size_bytes = u64::MAX / 4,
            // It must leave the tenant room for its own writes.
            _ => account.quota.size_bytes -= account.quota.size_bytes / 4,
        }
        let (leader, attachment) = (leader.clone(), attachment.clone());
        self.env.spawn(async move {
            let has_failed = Box::pin(backend.do_chore(&leader, account, first)).await;
            attachment.has_chore.store(has_failed, Relaxed);
        });
    }

    /// See [`rookery_sql::Session::run_apart`]. It goes on if its statement is cancelled, as a commit must.
    pub(crate) fn run_apart(
        &self,
        leader: &Arc<Leader>,
        account: Account,
        part: DdlContinuation,
        failures: u32,
        awaited_by: Option<GlobalTxnId>,
    ) -> BoxFuture<'static, Result<()>> {
        let ((sender, outcome), leader) = (oneshot::channel(), leader.clone());
        if let Some(backend) = self.me.upgrade() {
            self.env.spawn(async move {
                let step = backend.own_step(None, Work::DdlContinuation(Box::new(part), failures));
                let own = &backend.own_gateway;
                let reply = match leader.has_moved() {
                    true => backend.send_to_successor(&leader, account, &step, awaited_by).await,
                    false => backend.take_own_step(&leader, own, account, &step, awaited_by).await,
                };
                drop(sender.send(reply.result.map(drop)));
            });
        }
        Box::pin(async { outcome.await.unwrap_or_else(|_| Err(kv_error(kv::Error::LeaderLost))) })
    }

    /// A transaction that was carried stays with its former leader, where no other can begin.
    async fn send_to_successor(
        &self,
        former: &Leader,
        account: Account,
        step: &Step<'_>,
        awaited_by: Option<GlobalTxnId>,
    ) -> Reply {
        let action = match awaited_by.filter(|_| self.cluster.format() >= Format::FIFTEEN) {
            Some(waiter) => Action::StepApart(waiter, step),
            None => Action::Step(step),
        };
        let (request, hints) = (format::encode(&Request { account, action }), former.voters());
        let (partition, service) = (former.partition(), ServiceId::Backend);
        let answer =
            self.cluster.call(partition, &hints, service, request.into(), SEARCH_MAX).await;
        match answer.ok().and_then(|it| Reply::decode(it.1).ok()) {
            Some(reply) if reply.result.is_err() || reply.fate == TxnOutcome::Committed => reply,
            _ => kv_error(kv::Error::LeaderLost).into(),
        }
    }

    /// [`Action::StepApart`].
    pub(crate) async fn answer_apart(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        step: &Step<'_>,
        waiter: GlobalTxnId,
    ) -> Bytes {
        self.take_own_step(leader, caller, account, step, Some(waiter)).await.encode()
    }

    /// Says whether it has failed for good.
    async fn do_chore(
        &self,
        leader: &Arc<Leader>,
        account: Account,
        first: DdlContinuation,
    ) -> bool {
        let (mut next, mut failures, mut has_failed) = (Some(Box::new(first)), 0, false);
        while let Some(part) = next.take().filter(|_| failures < FAILURES_MAX) {
            self.env.sleep(if failures == 0 { PAUSE } else { RETRY_PAUSE }).await;
            let step = self.own_step(None, Work::DdlContinuation(part.clone(), failures));
            let Reply { result, effects, .. } =
                self.take_own_step(leader, &self.own_gateway, account, &step, None).await;
            (next, failures) = match result {
                Ok(_) => (effects.sequel, 0),
                Err(error)
                    if !is_passing(error.state) && !error.state.as_str().starts_with("55") =>
                {
                    has_failed = true;
                    (part.after_failure(&error).map(Box::new), 0)
                }
                Err(_) => (Some(part), failures + 1),
            };
        }
        has_failed
    }
}
