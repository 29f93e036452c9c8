//! PostgreSQL connections: any node serves any tenant.
//!
//! A connection is admitted (`startup`, `scram`) and becomes a `session`, which is one task. The
//! session reads simple and `extended` queries, and answers by itself whatever is about the session
//! (`command`): transaction `block`s, `settings`, `prepared` statements and `portal`s. Everything
//! else goes to a partition's leader in one round trip (`route_cache` says which), and `outcome` sees to
//! it that the client is told the truth about it, whatever fails meanwhile.
//!
//! A connection whose tenant has moved away meets its `retirement`, if its pool can absorb that.
//!
//! Each session shows its `status` and adds to its tenant's `statistics`, which a `survey` gathers.
//!
//! All of a session's state is here, so it survives the death of any other node. This crate knows
//! nothing of how rows are stored, nor of sockets: it is handed a stream.

mod authentication;
mod blockers;
mod lanes;
mod limits;
mod listening;
mod monitoring;
mod outcome;
mod registry;
mod replication;
mod retirement;
mod route_cache;
mod session;
mod settings;
mod sightings;
mod statements;
mod temporary;
mod watch;
mod wire;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::poll_fn;
use rookery_admission::Shares;
use rookery_auth::{Certificates, Origin, PreAuthLimiter};
use rookery_backend::Backend;
use rookery_budget::prefetch::PrefetchList;
use rookery_cluster::Cluster;
use rookery_control::{Connections, Control, Strikes, Tenants};
use rookery_runtime::panic::Panicked;
use rookery_runtime::{ServiceId, SharedEnv};
use rookery_value::{Error, SqlState};
use tokio::io::{AsyncRead, AsyncWrite};

use lanes::Lanes;
use monitoring::statistics::Statistics;
use monitoring::survey::Surveys;
use registry::SessionRegistry;
use retirement::Pools;
use route_cache::RouteCache;
use session::Session;
use wire::client::Client;
pub use wire::tcp::TcpSettings;
use wire::tcp::TcpTuner;

/// For a whole node. One with little memory has fewer.
const SESSIONS_MAX: u64 = 20_000;
/// A node has this much memory for each session, which takes about a tenth of it.
const MEMORY_BYTES_PER_SESSION: u64 = 300 << 10;
/// A node has this much memory for each byte of its tenants' `pg_stat_statements`.
const MEMORY_PER_STATISTICS: u64 = 128;
/// The lobby holds one stranger for so many sessions.
const SESSIONS_PER_STRANGER: usize = 2;
/// From a connection's first byte until it is authenticated.
const STARTUP_LIMIT: Duration = Duration::from_secs(30);
/// A shutdown ends sessions by turns, since each of their clients logs in again elsewhere.
const CLOSING_INTERVAL: Duration = Duration::from_millis(4);
const CLOSING_TURNS_MAX: usize = 500;
/// How long a shutdown waits for open transactions.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(5);

/// Says whether a connection has been reset on this node's behalf, while it stood still.
pub type WasReset = Arc<dyn Fn() -> bool + Send + Sync>;

pub struct Gateway {
    env: SharedEnv,
    cluster: Arc<Cluster>,
    /// This node's.
    backend: Arc<Backend>,
    tenants: Arc<Tenants>,
    tls: Option<Certificates>,
    shares: Arc<Shares>,
    strikes: Arc<Strikes>,
    connections: Arc<Connections>,
    /// Only where databases have names.
    pools: Option<Arc<Pools>>,
    preauth: Arc<PreAuthLimiter>,
    registry: Arc<SessionRegistry>,
    statistics: Arc<Statistics>,
    lanes: Arc<Lanes>,
    login_timer: Arc<authentication::login::CheckTimer>,
    route_cache: RouteCache,
    /// Tells this run of the node from the others.
    boot: u64,
}

impl Gateway {
    /// Serves [`ServiceId::Gateway`], [`ServiceId::Survey`] and [`ServiceId::Consent`].
    /// Without `tls`, a client that asks for it is told no.
    pub fn start(
        cluster: Arc<Cluster>,
        control: &Control,
        shares: Arc<Shares>,
        backend: Arc<Backend>,
        tls: Option<Certificates>,
    ) -> Arc<Gateway> {
        let (env, tenants) = (cluster.env().clone(), control.tenants());
        let connections = control.connections();
        let sessions_max = shares.resources().memory_bytes / MEMORY_BYTES_PER_SESSION;
        let sessions_max = sessions_max.min(SESSIONS_MAX) as usize;
        let boot = env.random_u64();
        let registry = SessionRegistry::new(
            cluster.network().clone(),
            connections.clone(),
            backend.crashes().clone(),
            sessions_max,
            boot,
        );
        let registry = Arc::new(registry);
        cluster.network().serve(ServiceId::Gateway, registry.clone());
        env.spawn(authentication::login::follow_mirror(tenants.clone(), registry.clone()));
        let statistics_bytes_max = shares.resources().memory_bytes / MEMORY_PER_STATISTICS;
        let statistics = Statistics::new(env.clone(), statistics_bytes_max as usize);
        let surveys = Surveys {
            cluster: cluster.clone(),
            tenants: tenants.clone(),
            registry: registry.clone(),
            statistics: statistics.clone(),
            owners: backend.owners().clone(),
            scans: backend.scans().clone(),
            queues: Default::default(),
        };
        cluster.network().serve(ServiceId::Survey, Arc::new(surveys));
        let lanes = Arc::new(Lanes::new(boot));
        cluster.network().serve(ServiceId::Consent, lanes.clone());
        Arc::new(Gateway {
            tls,
            preauth: PreAuthLimiter::new(env.clone(), sessions_max / SESSIONS_PER_STRANGER, boot),
            shares,
            strikes: control.strikes.clone(),
            pools: control
                .names
                .clone()
                .map(|it| Pools::start(env.clone(), it, connections.clone())),
            connections,
            statistics,
            lanes,
            login_timer: Arc::default(),
            boot,
            route_cache: RouteCache::default(),
            env,
            cluster,
            backend,
            tenants,
            registry,
        })
    }

    /// Serves one connection to its end. `tune` is called only while the stream is open.
    pub async fn serve(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        origin: Origin,
        tune: impl Fn(TcpSettings) + Send + Sync + 'static,
        was_reset: Option<WasReset>,
    ) {
        let client = Client::new(Box::new(stream));
        let admission = Box::pin(authentication::startup::host(&self, client, origin));
        let Ok(Some((client, admission))) = self.env.timeout(STARTUP_LIMIT, admission).await else {
            return;
        };
        let mut session = Session::new(self.clone(), client, TcpTuner::new(tune), admission);
        session.remote.was_reset = was_reset;
        let (share, blocks) = (session.share.clone(), PrefetchList::default());
        let ending = {
            let conversation = pin!(session.converse(&blocks));
            let mut conversation = pin!(share.run(conversation));
            let conversation = pin!(poll_fn(|context| {
                blocks.prefetch_to_write();
                conversation.as_mut().poll(context)
            }));
            self.env.contain(conversation).await
        };
        let reason = match ending {
            Ok(ending) => ending.err(),
            Err(Panicked) => {
                // Its last message may be half written.
                session.client.output.clear();
                Some(Box::pin(session.remote.abandon()).await)
            }
        };
        session.end(reason).await;
    }

    pub fn sessions(&self) -> usize {
        self.registry.sessions()
    }

    /// For a node that no name leads to any more. It goes on for as long as clients still come by one.
    pub async fn await_pools_gone(&self) {
        if let Some(pools) = &self.pools {
            pools.await_gone().await;
        }
    }

    /// Refuses new sessions, ends each of the others with 57P01 as soon as it is between
    /// transactions, and returns when none is left or a few seconds have passed.
    pub async fn shut_down(&self) {
        let signals = self.registry.close();
        for some in signals.chunks(1 + signals.len() / CLOSING_TURNS_MAX) {
            some.iter().for_each(|signal| signal.close());
            self.env.sleep(CLOSING_INTERVAL).await;
        }
        let _ = self
            .env
            .timeout(SHUTDOWN_LIMIT.max(self.cluster.grace_left()), self.registry.emptied())
            .await;
    }
}

fn shutting_down() -> Error {
    let message = "terminating connection because this node is shutting down";
    Error::new(SqlState::ADMIN_SHUTDOWN, message)
}
