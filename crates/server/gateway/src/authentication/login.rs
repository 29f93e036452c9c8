//! Ending a session whose password is retired, or database suspended, while one of its statements runs.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::poll_fn;
use rookery_backend::protocol::{explain_withdrawal, withdrawal_in};
use rookery_budget::uncharged;
use rookery_runtime::SharedEnv;
use rookery_runtime::panic::Mutex;
use rookery_transaction::Revocation;
use rookery_value::Error;

use crate::Gateway;
use crate::watch::Signal;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// One timer for all the steps that wait. Nearly every step does, and few for long enough to need their own.
/// A session is listed once for each firing, however many steps it takes meanwhile.
#[derive(Default)]
pub struct CheckTimer {
    /// It is set while there are any.
    listed: Mutex<Vec<Weak<Signal>>>,
}

/// One session's standing with the [`CheckTimer`].
#[derive(Default)]
pub struct CheckState(AtomicU8);

const LISTED: u8 = 1;
const WAITING: u8 = 2;

impl CheckTimer {
    /// Resolves within [`CHECK_INTERVAL`].
    async fn fired(self: &Arc<Self>, env: &SharedEnv, signal: &Arc<Signal>) {
        struct Waiting<'a>(&'a AtomicU8);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_and(!WAITING, SeqCst);
            }
        }
        let waiting = Waiting(&signal.login_check.0);
        if waiting.0.fetch_or(LISTED | WAITING, SeqCst) & LISTED == 0 {
            uncharged(|| self.list(env, signal));
        }
        poll_fn(|context| {
            signal.register(context);
            if waiting.0.load(SeqCst) & LISTED == 0 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    fn list(self: &Arc<Self>, env: &SharedEnv, signal: &Arc<Signal>) {
        let mut listed = self.listed.lock();
        listed.push(Arc::downgrade(signal));
        if listed.len() == 1 {
            let (timer, interval) = (self.clone(), env.sleep(CHECK_INTERVAL));
            env.spawn(interval.map(move |()| timer.fire()));
        }
    }

    fn fire(&self) {
        let listed = std::mem::take(&mut *self.listed.lock());
        for signal in listed.iter().filter_map(Weak::upgrade) {
            if signal.login_check.0.fetch_and(!LISTED, SeqCst) & WAITING != 0 {
                signal.wake();
            }
        }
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
    pub async fn enforce(&self, gateway: &Gateway, signal: &Arc<Signal>) -> Infallible {
        loop {
            gateway.login_timer.fired(&gateway.env, signal).await;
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
