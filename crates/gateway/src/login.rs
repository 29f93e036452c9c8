//! Ending a session whose password is retired, or database suspended, while one of its statements runs.

use std::convert::Infallible;
use std::time::Duration;

use crate::Gateway;
use crate::watch::Signal;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Completes "terminating connection".
const RETIRED: &str = "because its password has been retired";

pub struct Login<'a> {
    pub database: &'a str,
    pub user: &'a str,
    pub verifier: &'a str,
}

impl Login<'_> {
    /// Runs beside a step, since a statement can wait for as long as its client likes.
    pub async fn enforce(&self, gateway: &Gateway, signal: &Signal) -> Infallible {
        loop {
            gateway.env.sleep(CHECK_INTERVAL).await;
            let known = gateway.tenants.get(self.database).filter(|it| it.user == self.user);
            // For a tenant of another cell, this also asks for news.
            let Some((tenant, _)) = known.and_then(|known| gateway.tenants.follow(&known)) else {
                continue;
            };
            if tenant.is_suspended {
                signal.terminate(crate::SUSPENDED);
            } else if !tenant.verifiers.iter().any(|it| it == self.verifier) {
                signal.terminate(RETIRED);
            }
        }
    }
}
