//! The service at a partition's leader that runs statements for gateways.
//!
//! A gateway sends a transaction as a series of steps (`protocol`). One on this node calls
//! [`Backend::step_here`], and any other's is decoded and takes the same way. Each step takes its
//! transaction off the `open_txns`, runs on it (`step`, `work`), and puts it back or ends it. A step may hold a
//! `pipeline` of statements. Rows leave
//! as the bytes that the client will read (`rows`, `wire`), a bounded batch at a time. Some
//! transactions leave a `trace` of the rows they touched, from which a layout is made (`cutting`).
//! What transactions are seen to read and then write keeps later ones from aborting each other (`contention`).
//!
//! B1. Nothing that depends on data leaves until the leader is confirmed or the commit is durable.
//! B2. A commit that writes leaves a receipt that holds the step's whole reply.
//! B3. A transaction ends when its gateway's link breaks or its leader fails.
//! B4. A panic anywhere in a step ends that transaction and nothing else, unless it may have broken
//!     what others share ([`rookery_runtime::panic`]). The step is not sent again.
//! B5. A step runs on its transaction's budget, and can be interrupted wherever it waits, until
//!     it commits writes (R14).
//! B6. A step neither begins, answers nor commits if the partition has recorded the end of its session's login.
//!     Nor is anything else done for such a session, but to free what it holds (`rights`).
//! B7. A step whose gateway may take it to need its `consent` does not commit without that.
//! B8. A procedure's ROLLBACK ends the whole transaction, before the step is answered with what is to follow.
//!
//! This crate knows nothing of connections, and between transactions keeps nothing of a session but
//! its `advisory` locks and the `channels` that it listens to.

pub mod adoption;
mod advisory;
pub mod channels;
mod chores;
mod consent;
mod contention;
mod crashes;
mod cutting;
mod declared;
pub mod hint;
mod leftovers;
mod local_views;
pub mod logins;
mod open_txns;
mod owners;
pub mod pipeline;
pub mod protocol;
pub mod replay_log;
pub mod resend;
pub mod rights;
mod roles;
mod rows;
mod scans;
mod session;
pub mod settings;
mod sizes;
mod step;
pub mod stream;
mod supervision;
pub mod survey;
mod trace;
mod waking;
pub mod wire;
mod work;

use std::pin::{Pin, pin};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_admission::Shares;
use rookery_budget::Budget;
use rookery_cluster::{Cluster, CopyThrottle, Delays, LeaderService};
use rookery_coordinator::Coordinator;
use rookery_layout::Account;
use rookery_runtime::{Caller, ServiceId, SharedEnv, SharedNetwork, Waiter, format};
use rookery_transaction::{LatencyCounter, Leader, Resolution};

pub use crashes::Crashes;
pub use cutting::{Cutter, cut_by_workload};
pub use declared::resolve_layout;
pub use leftovers::discard_leftovers;
use open_txns::OpenTransactions;
pub use owners::Owners;
use protocol::{Action, Reply, Request, Step, Verdict};
pub use scans::Scans;
use trace::Traces;

pub struct Backend {
    me: std::sync::Weak<Backend>,
    env: SharedEnv,
    cluster: Arc<Cluster>,
    coordinator: Arc<Coordinator>,
    shares: Arc<Shares>,
    open_txns: Arc<OpenTransactions>,
    pace: Arc<CopyThrottle>,
    latencies: Arc<LatencyCounter>,
    delays: Arc<Delays>,
    waiters: advisory::Waiters,
    hubs: channels::Hubs,
    owners: Arc<Owners>,
    scans: Arc<Scans>,
    crashes: Arc<Crashes>,
    network: SharedNetwork,
    /// This node's own gateway, whose link never breaks.
    own_gateway: Caller,
    traces: Arc<Traces>,
    /// Locked while it runs, so that a node makes one cut at a time.
    cutter: tokio::sync::Mutex<Cutter>,
}

impl Backend {
    /// Serves [`ServiceId::Backend`] for every partition that this node leads.
    pub fn start(
        cluster: &Arc<Cluster>,
        coordinator: Arc<Coordinator>,
        shares: Arc<Shares>,
        cutter: Cutter,
        is_tracing: bool,
    ) -> Arc<Backend> {
        coordinator.evaluate_with(rookery_sql::evaluate_fragment);
        coordinator.pace_with(shares.clone());
        let env = cluster.env().clone();
        let (open_txns, traces) =
            (OpenTransactions::new(env.clone()), Traces::new(env.clone(), is_tracing));
        let (network, pace) = (cluster.network().clone(), cluster.pace().clone());
        network.serve(ServiceId::Trace, traces.clone());
        let (waiters, cutter) = (Default::default(), cutter.into());
        let hubs = channels::Hubs::new(cluster.clone(), shares.resources().memory_bytes);
        let backend = Arc::new_cyclic(|me| Backend {
            me: me.clone(),
            env,
            cluster: cluster.clone(),
            coordinator,
            shares,
            open_txns,
            pace,
            latencies: cluster.latencies().clone(),
            delays: cluster.delays().clone(),
            waiters,
            hubs,
            owners: Arc::default(),
            scans: Arc::default(),
            crashes: Arc::new(Crashes::new(cluster.env().clone())),
            own_gateway: Caller { node: network.me(), link: Default::default() },
            network,
            traces,
            cutter,
        });
        cluster.serve(ServiceId::Backend, backend.clone());
        backend
    }

    pub fn crashes(&self) -> &Arc<Crashes> {
        &self.crashes
    }

    /// Who its transactions belong to, for a [`survey`].
    pub fn owners(&self) -> &Arc<Owners> {
        &self.owners
    }

    pub fn scans(&self) -> &Arc<Scans> {
        &self.scans
    }

    pub fn coordinator(&self) -> &Arc<Coordinator> {
        &self.coordinator
    }

    /// Takes a step for this node's gateway, on its session's task. Dropping it is like a panic in it (B4).
    pub fn step_here<'a>(
        &'a self,
        leader: &'a Arc<Leader>,
        account: &'a Account,
        step: &'a Step<'_>,
    ) -> impl Future<Output = Reply> {
        leader.meter().time(&*self.env, self.step(leader, &self.own_gateway, account, step))
    }

    async fn remote_step(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        step: Step<'_>,
        request: &[u8],
    ) -> Reply {
        match self.charge_request(caller, account, &step, request) {
            Ok(_reservation) => {
                let waiter = Waiter::Step { tenant: account.tenant.0, pid: step.session.pid };
                let reply = pin!(self.step(leader, caller, &account, &step));
                self.env.log_if_stalled(waiter, reply).await
            }
            Err(error) => Reply::failure(error),
        }
    }

    async fn end(&self, transaction: protocol::StepId) {
        if let Some(open) = self.withdraw(transaction) {
            _ = self.env.contain(Box::pin(self.roll_back(open)).as_mut()).await;
        }
    }

    fn stop(&self, account: Account, step: protocol::StepId, how: fn(&Budget)) {
        self.open_txns.running(step, &self.shares.memory().tenant(account.tenant.0)).inspect(how);
    }

    /// Runs the control plane's work on a tenant's catalog. The error is for the operator.
    async fn examine<F: Future>(
        &self,
        account: Account,
        work: Pin<&mut F>,
    ) -> Result<F::Output, String> {
        let budget = self.shares.budget(account.tenant);
        let outcome = self.env.contain(pin!(budget.charge_polls(work))).await;
        outcome.map_err(|_| "it met a bug in Rookery, and nothing has changed".to_owned())
    }
}

impl LeaderService for Backend {
    fn answer(&self, leader: Arc<Leader>, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(decoded) = format::decode::<Request<Action<Step>>>(&request) else {
                self.network.sever(caller.node);
                return Bytes::new();
            };
            let account = decoded.account;
            let act = |action| self.act(&leader, &caller, account, action, &request);
            self.answer_if_entitled(&leader, decoded, act).await
        })
    }
}

impl Backend {
    #[allow(clippy::too_many_lines, reason = "one arm for each action")]
    async fn act(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        action: Action<Step<'_>>,
        request: &[u8],
    ) -> Bytes {
        let take = |step| self.remote_step(leader, caller, account, step, request);
        let mut reply = Vec::new();
        match action {
            Action::Step(step) => return take(step).await.encode(),
            Action::StepAfter(clock, step) => {
                leader.hear_clock(clock);
                return take(step).await.encode_at(leader.clock());
            }
            Action::Adopt(adoption, clock, mut step) => {
                leader.hear_clock(clock);
                step.adoption = Some(adoption);
                return take(step).await.encode_at(leader.clock());
            }
            Action::GiveUp(first, witness) => {
                let witness = witness.map(|term| (caller.node, term));
                reply = format::encode(&Box::pin(self.give_up(leader, first, witness)).await);
            }
            Action::StepApart(waiter, step) => {
                return self.answer_apart(leader, caller, account, &step, waiter).await;
            }
            Action::Cancel(step) => self.stop(account, step, Budget::cancel),
            Action::TimeOut(step) => self.stop(account, step, Budget::time_out),
            Action::Unlock { session } => Box::pin(self.unlock(session)).await,
            Action::ListMovedLocks { session } => {
                reply = format::encode(&self.open_txns.moved_locks(session))
            }
            Action::AdoptLocks { session, pid, locks } => {
                let adopt = self.adopt_locks(leader, caller, account, (session, pid), locks);
                reply = format::encode(&Box::pin(adopt).await.is_some());
            }
            Action::Rollback(transaction) => self.end(transaction).await,
            Action::Undo { transaction, last_step, depth } => {
                let mut undo = Box::pin(self.undo(transaction, last_step, depth));
                _ = self.env.contain(undo.as_mut()).await;
            }
            Action::ResolveLayout(declaration, partitions) => {
                let scheme = declared::answer(leader, account, &declaration, partitions);
                let scheme = self.examine(account, Box::pin(scheme).as_mut()).await;
                reply = format::encode(&scheme.unwrap_or_else(|error| Some(Err(error))));
            }
            Action::Cut(goal) => {
                let mut cut = Box::pin(self.cut(leader, account, goal));
                reply = format::encode(&self.examine(account, cut.as_mut()).await.flatten());
            }
            Action::DiscardLeftovers => {
                let discard = Box::pin(self.discard_leftovers(leader, caller, account));
                reply = format::encode(&discard.await);
            }
            Action::Channels(action) => {
                reply = Box::pin(self.hubs.answer(leader, caller.link.clone(), action)).await;
            }
            Action::FindLogin { role, owner } => {
                let now = self.env.wall_clock();
                let mut found = Box::pin(logins::answer(leader, account, &role, &owner, now));
                reply = format::encode(&self.examine(account, found.as_mut()).await.ok().flatten());
            }
            Action::Stream(ask) => {
                reply = Box::pin(self.answer_for_stream(leader, account, ask)).await;
            }
            Action::Review(logins) => {
                reply =
                    format::encode(&Box::pin(self.review_logins(leader, account, logins)).await);
            }
            Action::Wake | Action::For(..) => {}
            Action::Resolve(ticket) => {
                self.coordinator.attend(leader);
                reply = format::encode(&leader.resolve(ticket).await.map(verdict));
            }
        }
        reply.into()
    }
}

fn verdict(resolution: Resolution) -> Verdict {
    match resolution {
        Resolution::Committed(note) => Verdict::Committed(note.into()),
        Resolution::Aborted => Verdict::Aborted,
        Resolution::Expired => Verdict::Expired,
    }
}
