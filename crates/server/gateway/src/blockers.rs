//! `lock_timeout`, for a statement that tries for its locks again and again instead of waiting in their queues.
//!
//! PostgreSQL counts the wait for each transaction apart, so any number of short ones must not add up
//! to a timeout. An attempt that fails does not say who was in its way, so a survey looks while it
//! waits. One that comes too early or too late finds nobody, which only puts the timeout off.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_backend::survey::{Survey, Surveyor};
use rookery_runtime::Moment;
use rookery_transaction::GlobalTxnId;
use rookery_value::{Error, Result, SqlState};

use crate::session::Session;

/// What one survey found of a wait.
pub struct Sighting {
    /// When the survey was asked for, and when it was answered.
    span: (Moment, Moment),
    /// Whether each open transaction is in the way. Its start would not tell it from the others
    /// that came in the same query, so it goes by its locks' owner.
    open: BTreeMap<GlobalTxnId, bool>,
}

/// Since when each open transaction is known to have been in the way.
#[derive(Default)]
pub struct Blockers(BTreeMap<GlobalTxnId, Moment>);

impl Blockers {
    /// Fails if one that is in the way now was so `lock_timeout` ago.
    pub fn note(&mut self, sighting: Sighting, lock_timeout: Duration) -> Result<()> {
        let Sighting { span: (asked, answered), open } = sighting;
        self.0.retain(|blocker, _| open.contains_key(blocker));
        for (blocker, _) in open.into_iter().filter(|&(_, blocks)| blocks) {
            if asked >= *self.0.entry(blocker).or_insert(answered) + lock_timeout {
                let message = "canceling statement due to lock timeout";
                return Err(Error::new(SqlState::LOCK_NOT_AVAILABLE, message));
            }
        }
        Ok(())
    }
}

impl Session {
    /// Looks for whom this session waits, once `delay` has passed.
    pub fn survey_blockers(
        &self,
        delay: Duration,
    ) -> impl Future<Output = Option<Sighting>> + use<> {
        let (gateway, pid, tenant) =
            (self.gateway.clone(), self.seat.pid, self.remote.last_tenant());
        let partitions = Vec::from_iter(tenant.replicas.keys().copied());
        let tenant = tenant.account.tenant;
        async move {
            gateway.env.sleep(delay).await;
            let (network, asked) = (&**gateway.cluster.network(), gateway.env.now());
            let survey = Survey { network, tenant, surveyor: Surveyor::Sql };
            let open = survey.blockers(pid, partitions).await.ok()?;
            let has_found_wait = open.values().any(|&blocks| blocks);
            has_found_wait.then(|| Sighting { span: (asked, gateway.env.now()), open })
        }
    }
}
