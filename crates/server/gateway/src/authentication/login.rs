//! Ending a session whose login has ended, whatever it is doing. Leaders refuse it too ([`rookery_backend::rights`]).

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::poll_fn;
use rookery_backend::rights::{self, Login, Roles, explain_withdrawal, withdrawal_in};
use rookery_budget::uncharged;
use rookery_cluster::Cluster;
use rookery_control::{Tenant, Tenants, password_id};
use rookery_layout::TenantId;
use rookery_runtime::SharedEnv;
use rookery_runtime::panic::Mutex;
use rookery_transaction::Revocation;
use rookery_value::Error;

use crate::Gateway;
use crate::registry::SessionRegistry;
use crate::watch::Signal;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const REVIEW_ATTEMPTS_MAX: usize = 20;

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

/// A session's login, and what it is to.
pub struct Credentials {
    pub database: String,
    pub tenant: TenantId,
    pub login: Login,
}

impl Credentials {
    /// By what this node has heard of the tenant.
    pub fn withdrawal(&self, tenant: &Tenant) -> Option<Revocation> {
        let Login { password, role, address, .. } = self.login;
        if tenant.is_suspended {
            Some(Revocation::Suspension)
        } else if role == Roles::OWNER
            && !tenant.verifiers.iter().any(|it| password_id(it) == password)
        {
            Some(Revocation::Retirement)
        } else {
            (!tenant.admits(address)).then_some(Revocation::Address)
        }
    }

    fn tenant(&self, tenants: &Tenants) -> Option<Tenant> {
        tenants.get(&self.database).filter(|it| it.account.tenant == self.tenant)
    }

    /// A leader may know of the login's end, though this node's mirror does not.
    pub fn heed(&self, gateway: &Gateway, signal: &Signal, error: &Error) {
        let Some(withdrawal) = withdrawal_in(error) else { return };
        signal.terminate(explain_withdrawal(withdrawal));
        if matches!(withdrawal, Revocation::Suspension | Revocation::Address) {
            gateway.tenants.review_revocations(&self.database);
        }
    }

    /// Runs beside a step, since a statement can wait for as long as its client likes.
    pub async fn enforce(&self, gateway: &Gateway, signal: &Arc<Signal>) -> Infallible {
        loop {
            gateway.login_timer.fired(&gateway.env, signal).await;
            // For a tenant of another cell, this also asks for news.
            let followed = self.tenant(&gateway.tenants).and_then(|it| gateway.tenants.follow(&it));
            if let Some(withdrawal) = followed.and_then(|it| self.withdrawal(&it.0)) {
                signal.terminate(explain_withdrawal(withdrawal));
            }
        }
    }
}

/// What the tenant's home says of these.
pub async fn ask_home(
    cluster: &Cluster,
    tenant: &Tenant,
    logins: Vec<Login>,
) -> Option<Vec<Option<Revocation>>> {
    let hints = tenant.replicas.get(&tenant.home).map_or(&[][..], Vec::as_slice);
    rights::review(cluster, tenant.account, (tenant.home, hints), logins).await
}

/// Ends sessions, idle ones too, as this node's mirror hears of the end of their logins.
pub async fn follow_mirror(tenants: Arc<Tenants>, registry: Arc<SessionRegistry>) {
    loop {
        let (suspended, mut known) = (tenants.await_loss_of_logins().await, BTreeMap::new());
        for (credentials, signal) in registry.logins(None) {
            let id = credentials.tenant;
            let tenant = known.entry(id).or_insert_with(|| credentials.tenant(&tenants));
            let withdrawal = suspended.contains(&id).then_some(Revocation::Suspension);
            if let Some(withdrawal) =
                withdrawal.or_else(|| credentials.withdrawal(tenant.as_ref()?))
            {
                signal.terminate(explain_withdrawal(withdrawal));
            }
        }
    }
}

/// The same by the word of the tenant's home, which knows of roles, and of what a mirror in another cell does not.
pub async fn follow_home(
    cluster: Arc<Cluster>,
    tenants: Arc<Tenants>,
    sessions: Vec<(Arc<Credentials>, Arc<Signal>)>,
) {
    for _ in 0..REVIEW_ATTEMPTS_MAX {
        let Some(tenant) = sessions.first().and_then(|it| it.0.tenant(&tenants)) else { return };
        let tenant = tenants.follow(&tenant).map_or(tenant, |it| it.0);
        let logins = sessions.iter().map(|it| it.0.login).collect();
        let Some(verdicts) = ask_home(&cluster, &tenant, logins).await else {
            cluster.env().sleep(CHECK_INTERVAL).await;
            continue;
        };
        for ((_, signal), verdict) in sessions.iter().zip(verdicts) {
            verdict.inspect(|&it| signal.terminate(explain_withdrawal(it)));
        }
        return;
    }
}
