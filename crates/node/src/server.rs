//! A node's process, from its start to its end.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::pending;
use rookery_control::{Settings, http};
use rookery_runtime::{Network, NodeInfo, SharedEnv};
use rookery_storage::{Error, Storage, StorageOptions, Store};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::data_dir::{DataDir, Opened};
use crate::env::{TokioEnv, runtime};
use crate::machine::RealMachine;
use crate::network::TcpNetwork;
use crate::port::{self, Port};
use crate::secret::Credentials;
use crate::{Config, Node, Parts, certificate, process};

/// How long a node that finds no peers keeps off the shared ports. After that, an error that says
/// what is wrong serves a client better than a refused connection.
const SHARING_DELAY_MAX: Duration = Duration::from_secs(3);
const SHARING_POLL: Duration = Duration::from_millis(10);
/// The layers bound their own retirement. This is for when they are stuck on a disk.
const RETIREMENT_MAX: Duration = Duration::from_secs(30);
/// A parsed statement that nobody uses leaves memory within twice this (R8).
const SWEEP_INTERVAL: Duration = Duration::from_secs(3);

/// Runs a node until SIGTERM or SIGINT, or until its disk fails, and then ends the process.
/// It returns only if the node cannot start. Call it outside any tokio runtime.
pub fn run(config: Config) -> Result<()> {
    process::raise_open_file_limit();
    let cores = config.cores.or(std::thread::available_parallelism().ok());
    let cores = cores.map_or(1, NonZeroUsize::get);
    let runtime = runtime(cores).context("cannot start the node's threads")?;
    let outcome = runtime.block_on(async { Server::start(config, cores)?.serve().await });
    runtime.shutdown_background();
    outcome
}

/// The ports on which a node meets customers.
struct Doors {
    sql: Port,
    api: Port,
}

struct Server {
    node: Arc<Node>,
    network: Arc<TcpNetwork>,
    store: Arc<dyn Store>,
    directory: Arc<DataDir>,
    own: Doors,
    shared: Option<Doors>,
    seeds: usize,
}

impl Server {
    /// Whatever the operator may have got wrong is tried before anything is written or announced.
    fn start(config: Config, cores: usize) -> Result<Server> {
        let directory = Arc::new(DataDir::lock(&config.data_dir)?);
        let node_port = Port::claim("node", config.listen)?;
        let sql = Port::claim("SQL", config.sql_listen)?;
        let own = Doors { sql, api: Port::claim("API", config.api_listen)? };
        let shared = config.shared.map(|ports| {
            anyhow::Ok(Doors {
                sql: Port::share("SQL", ports.sql)?,
                api: Port::share("API", ports.api)?,
            })
        });
        let shared = shared.transpose()?;
        let given_tls = config.certificate.as_ref().map(certificate::given).transpose()?;
        let credentials = Credentials::derive(&config.secret)?;
        let Opened { node: id, newborn, storage: Storage { log, store } } =
            open(&directory, &config, &credentials, cores)?;
        let (host, _) = port::split(&config.advertise);
        let tls = given_tls.map_or_else(|| certificate::self_signed(&directory, host), Ok)?;

        let listening = node_port.address();
        let complete = |address: &String| port::complete(address, listening.port());
        let address = complete(&config.advertise);
        let name = config.name.unwrap_or_else(|| address.clone());
        let (sql, api) = (own.sql.address(), own.api.address());
        tracing::info!(
            "node {name} ({id}): nodes at {listening}, SQL at {sql}, API at http://{api}"
        );

        let env: SharedEnv = Arc::new(TokioEnv::current());
        let info = NodeInfo { id, name, zone: config.zone };
        let seeds = config.join.iter().map(complete).collect();
        let network = TcpNetwork::new(env.clone(), info, address, credentials, seeds);
        let public_address = config.public_address.unwrap_or_else(|| match &shared {
            Some(shared) => shared.sql.address().to_string(),
            None => port::complete(host, sql.port()),
        });
        let asked = network.clone();
        let absent_seeds = Box::new(move || asked.absent_seeds());
        let settings = Settings {
            secret: config.secret,
            public_address,
            absent_seeds,
            machine: Arc::new(RealMachine {
                data_dir: config.data_dir,
                disk_bytes: config.disk.size_bytes,
            }),
        };
        let parts = Parts {
            cutter: crate::cutter::in_child,
            env,
            network: network.clone(),
            log,
            store: store.clone(),
            newborn,
            settings,
            tls: Some(tls),
        };
        let node = Node::assemble(parts).inspect_err(|error| record_damage(&directory, error))?;
        network.connect(node_port.open()?, directory.peers());
        Ok(Server {
            node: Arc::new(node),
            network,
            store,
            directory,
            own,
            shared,
            seeds: config.join.len(),
        })
    }

    async fn serve(self) -> Result<()> {
        let Server { node, network, store, directory, own, shared, seeds } = self;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        tokio::spawn(remember_peers(network.clone(), directory.clone()));
        tokio::spawn(sweep_caches(node.cluster.env().clone()));
        let serve_shared = async {
            let Some(shared) = shared else { return pending().await };
            let _ = timeout(SHARING_DELAY_MAX, link_to_most(&network, seeds)).await;
            shared.serve(&node).await
        };
        tokio::select! {
            biased;
            error = node.cluster.failed() => {
                tracing::error!("stopping at once: {error}");
                record_damage(&directory, &error);
                process::exit_at_once(1)
            }
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            Err(error) = own.serve(&node) => return Err(error),
            Err(error) = serve_shared => return Err(error),
        }

        tracing::info!("finishing transactions and handing over, in order to stop");
        let retirement = async {
            node.retire().await;
            // Only so that the next start has less of the log to apply.
            node.cluster.env().offload(move || store.flush()).await
        };
        let clean = matches!(timeout(RETIREMENT_MAX, retirement).await, Ok(Ok(())));
        tracing::info!("stopped");
        process::exit_at_once(i32::from(!clean))
    }
}

impl Doors {
    /// Dropping this closes the ports, and leaves the connections that they accepted.
    async fn serve(self, node: &Node) -> Result<Infallible> {
        let (sql, api) = (self.sql.open()?, self.api.open()?);
        let serve_sql = async {
            loop {
                // Not through the `Env`: a panic here ends one connection, not the process.
                tokio::spawn(node.gateway.clone().serve(port::accept(&sql).await));
            }
        };
        let serve_api = axum::serve(api, http::router(node.control.clone())).into_future();
        let (never, _): (Infallible, _) = tokio::join!(serve_sql, serve_api);
        Ok(never)
    }
}

fn open(
    directory: &DataDir,
    config: &Config,
    credentials: &Credentials,
    cores: usize,
) -> Result<Opened> {
    let nodes_on_machine = if config.shared.is_some() { config.join.len().max(1) } else { 1 };
    let memory_bytes = match config.memory_bytes {
        Some(bytes) => bytes,
        None => process::memory_bytes()? / nodes_on_machine as u64,
    };
    let (merge, disk) = (rookery_kv::cells::merge, config.disk);
    directory.open(credentials.fingerprint, |salt| StorageOptions {
        merge,
        salt,
        disk,
        memory_bytes,
        cores,
    })
}

fn record_damage(directory: &DataDir, error: &Error) {
    if let Error::Damaged(damage) = error
        && let Err(error) = directory.condemn(damage)
    {
        tracing::error!("cannot mark the data directory as damaged: {error}");
    }
}

/// A node that is alone would attract clients that it cannot serve.
async fn link_to_most(network: &TcpNetwork, seeds: usize) {
    while network.linked().len() * 2 <= seeds {
        sleep(SHARING_POLL).await;
    }
}

async fn sweep_caches(env: SharedEnv) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        env.offload(rookery_syntax::sweep_caches).await;
    }
}

async fn remember_peers(network: Arc<TcpNetwork>, directory: Arc<DataDir>) {
    loop {
        let (addresses, directory) = (network.changed_addresses().await, directory.clone());
        let writing = tokio::task::spawn_blocking(move || directory.remember_peers(&addresses));
        if let Ok(Err(error)) = writing.await {
            tracing::warn!("cannot remember the addresses of peers: {error}");
        }
    }
}
