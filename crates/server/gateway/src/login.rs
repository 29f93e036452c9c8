//! Ending a session whose password is retired, or database suspended, while one of its statements runs.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use rookery_backend::protocol::{explain_withdrawal, withdrawal_in};
use rookery_runtime::SharedEnv;
use rookery_transaction::Revocation;
use rookery_value::Error;
use tokio::sync::Notify;

use crate::Gateway;
use crate::watch::Signal;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// One timer for all the steps that wait. Nearly every step does, and few for long enough to need their own.
#[derive(Default)]
pub struct CheckTimer {
    is_set: AtomicBool,
    firing: Notify,
}

impl CheckTimer {
    /// Resolves within [`CHECK_INTERVAL`].
    async fn fired(self: &Arc<Self>, env: &SharedEnv) {
        let firing = self.firing.notified();
        if !self.is_set.load(SeqCst) && !self.is_set.swap(true, SeqCst) {
            let (timer, interval) = (self.clone(), env.sleep(CHECK_INTERVAL));
            env.spawn(async move {
                interval.await;
                timer.is_set.store(false, SeqCst);
                timer.firing.notify_waiters();
            });
        }
        firing.await;
    }
}

pub struct Login<'a> {
    pub database: &'a str,
    pub user: &'a str,
    pub verifier: Option<&'a str>,
}

impl Login<'_> {
    /// A leader may know of the login's end, though this node's mirror does not.
    pub fn heed(&self, gateway: &Gateway, signal: &Signal, error: &Error) {
        let Some(withdrawal) = withdrawal_in(error) else { return };
        signal.terminate(explain_withdrawal(withdrawal));
        if withdrawal == Revocation::Suspension {
            gateway.tenants.review_suspension(self.database);
        }
    }

    /// Runs beside a step, since a statement can wait for as long as its client likes.
    pub async fn enforce(&self, gateway: &Gateway, signal: &Signal) -> Infallible {
        loop {
            gateway.login_timer.fired(&gateway.env).await;
            let known = gateway.tenants.get(self.database).filter(|it| it.user == self.user);
            // For a tenant of another cell, this also asks for news.
            let Some((tenant, _)) = known.and_then(|known| gateway.tenants.follow(&known)) else {
                continue;
            };
            if tenant.is_suspended {
                signal.terminate(crate::SUSPENDED);
            } else if self.verifier.is_some_and(|own| !tenant.verifiers.iter().any(|it| it == own))
            {
                signal.terminate(explain_withdrawal(Revocation::Retirement));
            }
        }
    }
}
