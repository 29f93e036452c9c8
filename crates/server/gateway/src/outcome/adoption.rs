//! The gateway's part in taking a header to its transaction's other rows: see [`rookery_backend::adoption`].

use rookery_backend::adoption::Adoption;
use rookery_backend::protocol::{Backlog, Reply, Step, TxnOutcome};
use rookery_layout::PartitionId;
use rookery_value::{AbortCause, Error, Result};

use super::{Ending, RemoteTransaction, State, is_retryable};
use crate::watch::Watch;
use crate::wire::client::Client;

impl RemoteTransaction {
    /// Has a second transaction at `anchor` adopt this one, and take the step. `None` if the first must take it.
    pub(super) async fn adopt(
        &mut self,
        anchor: PartitionId,
        adoption: Box<Adoption>,
        step: &mut Step<'_>,
        ending: Ending,
        watch: Watch<'_>,
        client: Option<&mut Client>,
    ) -> Result<Option<Reply>> {
        let former @ (State::Open { node, transaction }, former_anchor) = (self.state, self.anchor)
        else {
            return Ok(None);
        };
        // A client could go back to a savepoint after a cancel that has ended both.
        if anchor == former_anchor || self.holds_locks() || self.backlog != Backlog::default() {
            return Ok(None);
        }
        self.follow_tenant()?;
        let fatal_panics = self.gateway.registry.fatal_panics();
        (self.state, self.anchor) = (State::Unbegun, anchor);
        self.last_step.number += 1;
        (step.transaction, step.adoption, step.loose) =
            (Some(self.last_step), Some(adoption), false);
        let mut reply = self.attempt(step, ending, watch, client).await;
        step.adoption = None;
        // ADOPT-4. If the second has done any of the step, the first is no longer there to do it again.
        let may_be_untaken = |error: &Error| {
            let is_sent_back = matches!(reply.fate, TxnOutcome::Elsewhere(_));
            is_retryable(error)
                && (is_sent_back || error.abort_cause() == Some(AbortCause::Failover))
        };
        if reply.result.as_ref().is_err_and(may_be_untaken)
            && fatal_panics == self.gateway.registry.fatal_panics()
        {
            ((self.state, self.anchor), step.transaction) = (former, Some(transaction));
            return Ok(None);
        }
        if !matches!(reply.fate, TxnOutcome::Open | TxnOutcome::Committed) {
            self.state = State::Lost;
            self.roll_back_later(node, former_anchor, transaction);
        }
        if reply.result.is_ok() {
            self.learn(step, &mut reply);
        }
        Ok(Some(reply))
    }
}
