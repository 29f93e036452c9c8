//! Asking a gateway before a step commits.
//!
//! A write that commits by itself is sent along with its commit. If its reply is then lost, its
//! gateway must wait for a leader to learn the outcome, though the step may only have been waiting
//! for a lock. But a gateway whose consent is needed, and has not been asked for, knows that nothing
//! has committed, and by refusing it from then on makes sure that nothing will.
//!
//! Consent costs a round trip. So it is needed only by a step that has a time limit to keep, by the
//! COMMIT of a transaction that seemed only to read, by a step that was lost and is sent again, and by a
//! step that has taken long already, whose gateway is then told. Both that notice and the request hold
//! only the ticket.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use rookery_kv as kv;
use rookery_runtime::{NodeId, ServiceId, format};
use rookery_sql::kv_error;
use rookery_transaction::CommitToken;
use rookery_value::Result;

use crate::Backend;
use crate::protocol::{Need, Step, Then};

const LONG_STEP: Duration = Duration::from_millis(250);

pub(crate) struct Consent {
    gateway: NodeId,
    ticket: Option<CommitToken>,
    need: Need,
}

impl Consent {
    pub fn to(step: &Step<'_>, gateway: NodeId) -> Consent {
        let ticket = if let Then::Commit(ticket) = step.then { ticket } else { None };
        Consent { gateway, ticket, need: step.needs_consent }
    }

    /// Runs beside the step's work.
    pub async fn require_if_long(&mut self, backend: &Backend) -> Infallible {
        if let Some(ticket) = self.ticket.filter(|_| self.need == Need::IfLong) {
            backend.env.sleep(LONG_STEP).await;
            self.need = Need::Always;
            backend.network.send(self.gateway, ServiceId::Consent, format::encode(&ticket).into());
        }
        pending().await
    }

    /// For a step that `took` so long. If this node has stood still, its work can end before its timer is heard.
    pub fn is_needed(&self, took: Duration) -> bool {
        self.need == Need::Always || self.need == Need::IfLong && took >= LONG_STEP
    }

    pub async fn obtain(&self, backend: &Backend) -> Result<()> {
        let Some(ticket) = self.ticket else { return Ok(()) };
        let request = format::encode(&ticket).into();
        let answer = backend.network.call(self.gateway, ServiceId::Consent, request).await;
        let is_given = answer.is_ok_and(|answer| format::decode(&answer) == Ok(true));
        if is_given { Ok(()) } else { Err(kv_error(kv::Error::LeaderLost)) }
    }
}
