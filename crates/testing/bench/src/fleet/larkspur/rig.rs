//! What both sides run on: namespaces of the run's own, cores, a network and a certificate.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustls::client::Resumption;
use tokio::signal::unix::{SignalKind, signal};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::network;
use crate::disk::Caps;
use crate::local::Program;
use crate::process::printed;

pub const ZONE: &str = "db.larkspur.test";
/// Tells the run inside the namespaces its directory and, after a colon, all its cores.
const INSIDE: &str = "LARKSPUR_INSIDE";
/// The most cores that the clients and the network get together, and the fewest.
const SPARE_CORES: (usize, usize) = (14, 2);

#[derive(Clone, clap::Args)]
pub struct Shape {
    /// The cores to which each node is pinned.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    pub node_cores: u8,
    /// The memory that each node is configured for.
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u32).range(512..))]
    pub node_mib: u32,
    /// The size of each of Rookery's disks [default: for the day, 2 GiB and twice --products-mib; otherwise no limit]
    #[arg(long, value_parser = clap::value_parser!(u32).range(256..))]
    pub node_disk_mib: Option<u32>,
    /// The time that any packet takes there and back.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(200..=100_000))]
    pub round_trip_micros: u32,
    #[command(flatten)]
    pub disk: Caps,
    #[command(flatten)]
    pub rookery: Program,
    /// A line of postgresql.conf, which overrides the measure's own. It may be repeated.
    #[arg(long = "postgres-setting", value_name = "NAME=VALUE")]
    pub postgres_settings: Vec<String>,
    /// Keep the logs of Rookery's nodes in this directory.
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    /// The tenants whose connections Rookery may retire. The others never reconnect by themselves.
    #[arg(long, default_value = "half")]
    pub retirable: Retirable,
    /// Nodes first run this earlier `rookery`, for the rolling upgrade of --part failures.
    #[arg(long, value_name = "PROGRAM")]
    pub upgrade_from: Option<PathBuf>,
    #[arg(skip)]
    pub has_zones: bool,
    /// If they keep them at all beyond an answer's lifetime, pools use the URL that their driver is given.
    #[arg(skip)]
    pub addresses_kept: Duration,
    /// Where the nodes' files are, if not in memory.
    #[arg(skip)]
    pub disk_dir: Option<PathBuf>,
}

impl Shape {
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_micros.into())
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Retirable {
    All,
    Half,
    None,
}

pub struct Rig {
    pub shape: Shape,
    /// Gone when the run ends.
    pub dir: PathBuf,
    cores: Cores,
    /// In PEM, as is the key.
    pub certificate: String,
    pub key: String,
    pub tls: MakeRustlsConnect,
}

struct Cores {
    nodes: Vec<usize>,
    clients: Vec<usize>,
    network: Vec<usize>,
}

impl Cores {
    fn deal(mut all: Vec<usize>, shape: &Shape, nodes: usize) -> Result<Cores> {
        let needed = nodes * usize::from(shape.node_cores);
        let (count, least) = (all.len(), needed + SPARE_CORES.1);
        ensure!(count >= least, "{nodes} nodes take {least} cores, and there are {count}");
        let spare = (count - needed).min(SPARE_CORES.0);
        let network = all.split_off(count - (spare * 3 / 8).max(1));
        let clients = all.split_off(count - spare);
        Ok(Cores { nodes: all, clients, network })
    }
}

fn list(cores: &[usize]) -> String {
    Vec::from_iter(cores.iter().map(usize::to_string)).join(",")
}

/// Pins the calling thread.
pub fn confine(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

impl Rig {
    /// Runs this same command again on the clients' cores, in namespaces of its own, so that its
    /// servers, addresses and data all end with it. Only there is a rig returned.
    pub async fn enter(shape: Shape, nodes: usize) -> Result<Option<Rig>> {
        let Ok(inside) = std::env::var(INSIDE) else {
            return run_inside(&shape, nodes).await.map(|()| None);
        };
        let (dir, cores) = inside.rsplit_once(':').context(INSIDE)?;
        let cores = cores.split(',').map(str::parse).collect::<Result<_, _>>()?;
        let cores = Cores::deal(cores, &shape, nodes)?;
        if shape.disk_dir.is_none() {
            printed(
                Command::new("mount").args(["-t", "tmpfs", "-o", "size=90%", "larkspur", dir]),
            )?;
        }
        std::fs::set_permissions(dir, std::fs::Permissions::from_mode(0o755))?;
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        network::start(nodes, &cores.network, shape.round_trip())?;

        let made = rcgen::generate_simple_self_signed([format!("*.{ZONE}")])?;
        let mut roots = rustls::RootCertStore::empty();
        roots.add(made.cert.der().clone())?;
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, as the servers do")]
        let cryptography = rustls::crypto::ring::default_provider().into();
        let mut config = rustls::ClientConfig::builder_with_provider(cryptography)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        // PostgreSQL resumes no sessions, and neither does libpq.
        config.resumption = Resumption::disabled();
        let (certificate, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let (dir, tls) = (Path::new(dir).to_owned(), MakeRustlsConnect::new(config));
        Ok(Some(Rig { shape, dir, cores, certificate, key, tls }))
    }

    pub fn cores_of(&self, node: usize) -> &[usize] {
        let each = usize::from(self.shape.node_cores);
        &self.cores.nodes[node * each..][..each]
    }

    /// The clients' cores and the network's.
    pub fn spare_cores(&self) -> [&[usize]; 2] {
        [&self.cores.clients, &self.cores.network]
    }

    /// As `taskset` takes them.
    pub fn core_list_of(&self, node: usize) -> String {
        list(self.cores_of(node))
    }
}

async fn run_inside(shape: &Shape, nodes: usize) -> Result<()> {
    ensure!(geteuid().is_root(), "it makes namespaces and a network device, so run it as root");
    let allowed = sched_getaffinity(None)?;
    let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let cores = Cores::deal(all.clone(), shape, nodes)?;
    let dir = tempfile::tempdir_in(shape.disk_dir.clone().unwrap_or_else(std::env::temp_dir))?;
    let mut command = tokio::process::Command::new("taskset");
    command.args(["--cpu-list", &list(&cores.clients), "unshare"]);
    command.args(["--net", "--ipc", "--pid", "--mount-proc", "--kill-child"]);
    command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    command.env(INSIDE, format!("{}:{}", dir.path().display(), list(&all)));
    let (mut terminated, mut interrupted) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut run = command.kill_on_drop(true).spawn().context("run taskset")?;
    let status = tokio::select! {
        status = run.wait() => status?,
        _ = terminated.recv() => anyhow::bail!("it was stopped"),
        _ = interrupted.recv() => anyhow::bail!("it was stopped"),
    };
    if !status.success() {
        // It has said why.
        drop(dir);
        std::process::exit(status.code().unwrap_or(1));
    }
    Ok(())
}
