//! A node's process, from its start to its end.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::pending;
use rookery_admission::Resources;
use rookery_auth::{AddressScope, Keyring};
use rookery_backup::Site;
use rookery_cluster::{DiskOrigin, RecordSummary, is_partition};
use rookery_control::{Machine, NameSettings, Settings};
use rookery_runtime::format::Format;
use rookery_runtime::panic::FATAL_PANIC;
use rookery_runtime::{Network, NodeId, NodeInfo, ServiceId, SharedEnv};
use rookery_storage::{Error, Log, Reserve, Scrubber, Storage, StorageOptions, Store};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::backups::{Encrypted, ObjectVault};
use crate::credentials::Credentials;
use crate::database_logs::DatabaseLogs;
use crate::disk::cluster_identity::ClusterIdentity;
use crate::disk::damage;
use crate::disk::data_dir::{DataDir, Fate, Opened};
use crate::env::ServerEnv;
use crate::latency::Latency;
use crate::machine::RealMachine;
use crate::memory::huge_pages;
use crate::memory::memory_limit;
use crate::network::{Addresses, TcpNetwork};
use crate::sockets::api::Api;
use crate::sockets::dns::{self, NameServer, Readers};
use crate::sockets::listeners::{Acceptor, Door, Listeners};
use crate::sockets::port::{self, Port};
use crate::sockets::shared_ports::Sharing;
use crate::{Config, Node, Parts, SharedPorts, gauges, process};

/// A node has this much memory for each idle replica that it keeps loaded, which takes about a twelfth of it.
const MEMORY_BYTES_PER_LOADED_REPLICA: u64 = 192 << 10;
/// Some of a node's housekeeping, and its stop, take time for each.
const LOADED_REPLICAS_MAX: u64 = 20_000;

/// The layers bound their own retirement. This is for when they are stuck on a disk.
const RETIREMENT_MAX: Duration = Duration::from_secs(25);
/// Before that it serves on, while clients still come by its name.
const LEAVING_MAX: Duration = Duration::from_secs(15);
/// A parsed statement that nobody uses leaves memory within twice this (R8).
const SWEEP_INTERVAL: Duration = Duration::from_secs(3);

/// Runs a node until SIGTERM or SIGINT, or until its disk fails, and then ends the process. If it
/// finds its data damaged, it starts over as a new node as soon as its peers can rebuild it.
/// It returns only if the node cannot start. Call it outside any tokio runtime.
pub fn run(config: Config) -> Result<()> {
    process::raise_open_file_limit();
    process::keep_files_private();
    Reserve::make_room_to_start(&config.data_dir);
    let cores = config.cores.or(std::thread::available_parallelism().ok());
    let cores = cores.map_or(1, NonZeroUsize::get);
    // This thread keeps the signals and the API, where no tenant's work can hold them up.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async { Server::start(config, cores).await?.serve().await });
    runtime.shutdown_background();
    outcome
}

struct Server {
    reception: Arc<Acceptor>,
    network: Arc<TcpNetwork>,
    store: Arc<dyn Store>,
    directory: Arc<DataDir>,
    own: Listeners,
    name_server: Option<NameServer>,
    shared: Option<SharedPorts>,
    scrubber: Arc<Scrubber>,
    database_logs: Arc<DatabaseLogs>,
    /// Of a simulated disk.
    disk_bytes: Option<u64>,
    seeds: usize,
}

impl Server {
    /// Whatever the operator may have got wrong is tried before anything is written or announced.
    async fn start(config: Config, cores: usize) -> Result<Server> {
        let directory = Arc::new(DataDir::lock(&config.data_dir)?);
        let node_port = Port::claim("node", config.listen)?;
        let sql = port::bind_patiently(|| Port::claim("SQL", config.sql_listen))?;
        let own = Listeners { sql, api: Port::claim("API", config.api_listen)? };
        let dns_sockets =
            config.dns.as_ref().map(|it| dns::Sockets::open(it.listen)).transpose()?;
        let names = name_settings(&config, own.sql.address())?;
        let memory_bytes = memory_bytes(&config)?;
        let credentials = Credentials::load(&config, directory.clone())?;
        let listening = node_port.address();
        let Opened { node: id, origin: files, storage } =
            open(&directory, &config, &credentials, listening, cores, memory_bytes).await?;
        let Storage { log, store, scrubber, reserve, gauge, cache_bytes } = storage;
        let scrubber = Arc::new(scrubber);
        let (log, origin) = crate::disk::proof::check(&directory, id, log, files)?;
        let resources = Resources { cores, memory_bytes, cache_bytes, is_fair: config.fair_shares };
        let (keyring, tls) = (credentials.keyring.clone(), credentials.certificates.clone());

        let info = announce(&config, id, listening, &own);

        let env: SharedEnv = Arc::new(ServerEnv::start(cores).context("cannot start threads")?);
        let latency = Latency::start(config.round_trip, cores).context("cannot start threads")?;
        let latency = latency.within_zones(config.zone_round_trip);
        let network =
            start_network(&config, &directory, &env, &info, &keyring, &latency, listening)?;
        // From here on, a panic on any thread ends the process.
        std::thread::spawn(move || reserve.keep());
        std::thread::spawn(|| credentials.follow_files());
        let disk_bytes = config.disk.size_bytes;
        let machine =
            RealMachine::start(cores, cache_bytes, &directory, disk_bytes, gauge, &scrubber);
        let (site, gauged) = (site(&directory, files, &info.address)?, machine.clone());
        let settings = settings(&config, &own, names, keyring, network.clone(), machine, site);
        let parts = Parts {
            cutter: crate::cutter::in_child,
            is_tracing: config.tracing,
            env,
            network: network.clone(),
            log: log.clone(),
            store: store.clone(),
            origin,
            settings,
            loaded_replicas_max: (resources.memory_bytes / MEMORY_BYTES_PER_LOADED_REPLICA)
                .min(LOADED_REPLICAS_MAX) as usize,
            resources,
            tls: Some(tls.clone()),
        };
        let node = Node::assemble(parts)
            .inspect_err(|error| halt_if_damaged(&directory, &scrubber, error))?;
        gauges::add(&node, gauged.clone());
        memory_limit::start(&node.shares, store.clone()).context("cannot start threads")?;
        huge_pages::start(node.cluster.latencies().clone(), memory_bytes)
            .context("cannot start threads")?;
        let addresses = recall_company(&network, &node, &directory, &*log, files, &info.address)?;
        network.connect(node_port.open()?, addresses);
        let name_server = start_name_server(&config, &node, dns_sockets)?;
        let (api, plaintext, proxies) = (Api::new(&node, tls), config.plaintext, config.proxies);
        let reception = Acceptor { node: Arc::new(node), api, plaintext, proxies, latency };
        Ok(Server {
            reception: Arc::new(reception),
            network,
            store,
            directory,
            own,
            name_server,
            shared: config.shared,
            scrubber,
            database_logs: gauged.database_logs.clone(),
            disk_bytes,
            seeds: config.join.len(),
        })
    }

    async fn serve(self) -> Result<()> {
        let Server {
            reception,
            network,
            store,
            directory,
            own,
            name_server,
            shared,
            scrubber,
            database_logs,
            disk_bytes,
            seeds,
        } = self;
        let node = &reception.node;
        // Every login waits for this thread to accept it.
        crate::threads::priority::wake_promptly();
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let remembering = tokio::spawn(remember_peers(network.clone(), directory.clone()));
        let expulsion = await_expulsion(node, network.clone(), &directory, remembering);
        tokio::spawn(sweep_caches(node.cluster.env().clone()));
        let (damage, store_failure) = watch_store(scrubber.clone());
        let failure = async {
            tokio::select! {
                error = node.cluster.failed() => error,
                Ok(error) = store_failure => error,
            }
        };
        let relief = await_relief(damage, node, &directory, disk_bytes);
        let leaving = async {
            futures::future::select(pin!(terminate.recv()), pin!(interrupt.recv())).await;
            _ = timeout(LEAVING_MAX, node.send_clients_away()).await;
        };
        let mut sharing = None;
        let serve_shared = async {
            let Some(ports) = shared else { return pending().await };
            let is_cut_off = move || network.linked_ids().len() * 2 <= seeds;
            let (joined, [sql, api], dns_sockets) =
                spawn_blocking(move || Sharing::join(ports, is_cut_off)).await??;
            sharing = Some(joined);
            if let Some((server, sockets)) = name_server.as_ref().zip(dns_sockets) {
                server.serve(sockets, Readers::AllNodes);
            }
            tokio::spawn(reception.clone().serve(sql, api, Door::Shared));
            pending::<Result<Infallible>>().await
        };
        tokio::select! {
            biased;
            error = failure => {
                tracing::error!(%error, "stopping at once");
                halt_if_damaged(&directory, &scrubber, &error);
                process::exit_at_once(1)
            }
            Err(error) = relief => return Err(error),
            Err(error) = expulsion => return Err(error),
            () = leaving => {}
            Err(error) = own.serve(reception.clone()) => return Err(error),
            Err(error) = serve_shared => return Err(error),
        }
        spawn_blocking(|| sharing.map(Sharing::leave)).await?;

        tracing::info!("finishing transactions and handing over, in order to stop");
        let retirement = async {
            node.retire().await;
            _ = spawn_blocking(move || database_logs.write()).await;
            // Only so that the next start has less of the log to apply.
            node.cluster.env().offload(move || store.flush()).await
        };
        let clean = matches!(timeout(RETIREMENT_MAX, retirement).await, Ok(Ok(())));
        tracing::info!("stopped");
        process::exit_at_once(i32::from(!clean))
    }
}

fn start_network(
    config: &Config,
    directory: &Arc<DataDir>,
    env: &SharedEnv,
    info: &NodeInfo,
    keyring: &Keyring,
    latency: &Latency,
    listening: SocketAddr,
) -> Result<Arc<TcpNetwork>> {
    let network = TcpNetwork::new(
        env.clone(),
        info.clone(),
        directory.formats.clone(),
        ClusterIdentity::load(directory.clone())?,
        keyring.clone(),
        config.join.iter().map(|it| port::complete(it, listening.port())).collect(),
        latency.clone(),
    );
    let links = network.clone();
    let warn = move || links.broadcast_and_wait(ServiceId::Gateway, &FATAL_PANIC);
    process::exit_at_fatal_panic(warn.clone());
    crate::crash::warn_of_crash(warn)?;
    Ok(network)
}

/// Tells the network which cluster the disk belongs to, and returns the addresses to start from.
fn recall_company(
    network: &TcpNetwork,
    node: &Node,
    directory: &DataDir,
    log: &dyn Log,
    files: DiskOrigin,
    own_address: &str,
) -> Result<Addresses> {
    let known = node.control.known_nodes();
    let ids = known.iter().map(|node| node.id).chain(fellow_members(log));
    network.cluster_identity.infer(network.me(), directory.born_in()?, ids)?;
    let recorded = known.into_iter().map(|node| node.address).collect();
    Ok(directory.peers().for_run(own_address, files == DiskOrigin::Copy, recorded))
}

/// Those of every replica in the log.
fn fellow_members(log: &dyn Log) -> impl Iterator<Item = NodeId> {
    let partitions = log.groups().into_iter().filter(|&group| is_partition(group));
    let records = partitions.filter_map(|it| RecordSummary::decode(&log.record(it)?));
    records.flat_map(|record| Vec::from_iter(record.members.all()))
}

fn name_and_address(config: &Config, listening: SocketAddr) -> (String, String) {
    let address = port::complete(&config.advertise, listening.port());
    (config.name.clone().unwrap_or_else(|| address.clone()), address)
}

/// Logs who this node is, and returns what it tells its peers.
fn announce(config: &Config, id: NodeId, listening: SocketAddr, own: &Listeners) -> NodeInfo {
    let (name, address) = name_and_address(config, listening);
    let (sql, api) = (own.sql.address(), own.api.address());
    tracing::info!(node = %id, name, peers = %listening, %sql, %api, "starting");
    NodeInfo { id, name, zone: config.zone.clone(), address, cell: None }
}

fn settings(
    config: &Config,
    own: &Listeners,
    names: Option<NameSettings>,
    keyring: Keyring,
    network: Arc<TcpNetwork>,
    machine: Arc<dyn Machine>,
    site: Site,
) -> Settings {
    let own_address = || match config.shared {
        Some(shared) => shared.sql.to_string(),
        None => port::complete(port::split(&config.advertise).0, own.sql.address().port()),
    };
    let public_address = config.public_address.clone().unwrap_or_else(own_address);
    Settings {
        keyring,
        urls_require_tls: urls_require_tls(config, &public_address, names.as_ref()),
        public_address,
        names,
        absent_seeds: Box::new(move || network.absent_seeds()),
        backup_store: Arc::new(Encrypted {
            store: ObjectVault::default(),
            key_file: config.backup_key_file.clone(),
            machine: machine.clone(),
        }),
        machine,
        site,
        is_test_bed: config.is_test_bed,
        cell_nodes: config.cell_nodes,
    }
}

const FIRST_FORMAT_WITH_SITES: Format = Format(3);

/// Only the id of its boot is sure to differ between a machine and its clone.
fn site(directory: &DataDir, files: DiskOrigin, address: &str) -> Result<Site> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let is_new = files == DiskOrigin::Copy || directory.peers().were_not_at(address);
    let site =
        Site::described_by(&format!("{boot} {address} {}", directory.whereabouts()?), is_new);
    Ok(Site { predates_records: directory.born_in()? < FIRST_FORMAT_WITH_SITES, ..site })
}

/// A URL that leads to loopback has no clients but those of this machine.
fn urls_require_tls(config: &Config, public_address: &str, names: Option<&NameSettings>) -> bool {
    let is_loopback = match (names, port::split(public_address).0) {
        (Some(names), _) => names.sql.ip().is_loopback(),
        (None, host) => {
            host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
    };
    match config.plaintext.sql {
        AddressScope::Nobody => true,
        AddressScope::Machine => config.certificate.is_some() || !is_loopback,
        AddressScope::Private | AddressScope::Anyone => false,
    }
}

fn name_settings(config: &Config, sql: SocketAddr) -> Result<Option<NameSettings>> {
    let Some(dns) = &config.dns else { return Ok(None) };
    let advertised = || {
        let host = port::split(&config.advertise).0;
        let addresses = (host, 0).to_socket_addrs().into_iter().flatten();
        let best = addresses.min_by_key(|address| address.is_ipv4() != sql.is_ipv4());
        best.map(|it| it.ip())
            .with_context(|| format!("{host} has no address; give --sql-advertise"))
    };
    let address = dns.sql_advertise.map_or_else(advertised, Ok)?;
    Ok(Some(NameSettings { zone: dns.zone.clone(), sql: (address, sql.port()).into() }))
}

fn start_name_server(
    config: &Config,
    node: &Node,
    sockets: Option<dns::Sockets>,
) -> Result<Option<NameServer>> {
    let (Some(dns), Some(names), Some(sockets)) = (&config.dns, &node.control.names, sockets)
    else {
        return Ok(None);
    };
    let server = NameServer::start(&dns.zone, names.clone())?;
    server.serve(sockets, Readers::ThisNode);
    Ok(Some(server))
}

fn memory_bytes(config: &Config) -> Result<u64> {
    let nodes_on_machine = config.shared.map_or(1, |shared| shared.nodes.max(1));
    Ok(match config.memory_bytes {
        Some(bytes) => bytes,
        None => process::memory_bytes()? / nodes_on_machine as u64,
    })
}

/// If the node cannot run on its files, this does not return.
async fn open(
    directory: &Arc<DataDir>,
    config: &Config,
    credentials: &Credentials,
    listening: SocketAddr,
    cores: usize,
    memory_bytes: u64,
) -> Result<Opened> {
    let (merge, disk) = (rookery_kv::cells::merge, config.disk);
    let options = |salt| StorageOptions { merge, salt, disk, memory_bytes, cores };
    match directory.open(&credentials.fingerprints(), config.are_all_stopped, options)? {
        Ok(opened) => Ok(opened),
        Err(halted) => {
            let (keyring, who) = (credentials.keyring.clone(), name_and_address(config, listening));
            match damage::consult_peers(config, directory, keyring, who, halted).await? {}
        }
    }
}

fn halt_if_damaged(directory: &DataDir, scrubber: &Scrubber, error: &Error) {
    if let Error::Damaged(found) = error {
        scrubber.note_damage(found);
        damage::halt(directory, found);
    }
}

/// Starts over as a new node, if the store is found damaged, once the peers can rebuild it.
async fn await_relief(
    damage: oneshot::Receiver<String>,
    node: &Node,
    directory: &DataDir,
    disk_bytes: Option<u64>,
) -> Result<Infallible> {
    let Ok(damage) = damage.await else { return pending().await };
    tracing::error!(damage, "the store is damaged; serving on until peers can rebuild it");
    let prospect = node.control.await_relief().await;
    damage::start_over(directory, &damage, prospect, disk_bytes)
        .context("cannot mark the data directory as damaged")
}

/// Starts over as a new node, if this one's cell was given up. Its seeds may all be of that cell.
async fn await_expulsion(
    node: &Node,
    network: Arc<TcpNetwork>,
    directory: &DataDir,
    remembering: JoinHandle<()>,
) -> Result<Infallible> {
    let contacts = node.control.await_expulsion().await;
    remembering.abort();
    _ = remembering.await;
    let own = network.linked().into_iter().filter(|it| it.id == network.me());
    let addresses = Addresses::of_peers(own.chain(contacts).map(|it| it.address).collect());
    directory.remember_peers(&addresses).context("cannot remember the addresses of the fleet")?;
    directory.condemn("its cell was given up", Fate::Kept).context("cannot give its files up")?;
    process::start_over()
}

/// The first resolves if the store turns out to be damaged, and the second if it fails otherwise.
fn watch_store(scrubber: Arc<Scrubber>) -> (oneshot::Receiver<String>, oneshot::Receiver<Error>) {
    let ((damaged, damage), (failed, failure)) = (oneshot::channel(), oneshot::channel());
    std::thread::spawn(move || match scrubber.await_damage() {
        Error::Damaged(found) => {
            _ = damaged.send(found);
            failed.send(scrubber.await_failure())
        }
        error => failed.send(error),
    });
    (damage, failure)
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
        let writing = spawn_blocking(move || directory.remember_peers(&addresses));
        if let Ok(Err(error)) = writing.await {
            tracing::warn!(%error, "cannot remember the addresses of peers");
        }
    }
}
