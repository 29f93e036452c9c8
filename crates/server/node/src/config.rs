//! What an operator decides about a node.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use rookery_auth::AddressScope;
use rookery_storage::DiskSpec;

pub struct Config {
    pub data_dir: PathBuf,
    pub are_all_stopped: bool,
    /// What operators call this machine. By default, its advertised address.
    pub name: Option<String>,
    /// What fails together with this node. This and the other fields that are off by default are
    /// explained at the options that set them, in `cli/src/node.rs`.
    pub zone: Option<String>,
    /// Holds the same on every node of a cluster. Whoever knows that is a node.
    pub secret_file: PathBuf,
    /// Where other nodes connect.
    pub listen: SocketAddr,
    /// `HOST` or `HOST:PORT`, as other nodes reach `listen`.
    pub advertise: String,
    /// Some nodes of the cluster, each `HOST` or `HOST:PORT`. The port defaults to `listen`'s.
    pub join: Vec<String>,
    /// About how many nodes make a cell. It counts at whichever node leads the root.
    pub cell_nodes: usize,
    /// It runs on a copy of another cluster's disk, and is not held against that cluster's archive.
    pub is_test_bed: bool,
    pub sql_listen: SocketAddr,
    pub api_listen: SocketAddr,
    /// The `HOST:PORT` in customers' URLs. By default, the shared SQL port, or else this node's own.
    pub public_address: Option<String>,
    /// Saves most statements a hop, and needs a delegated zone: see `--dns-zone`.
    pub dns: Option<Dns>,
    /// In a local cluster, the ports that every node listens on at once.
    pub shared: Option<SharedPorts>,
    /// Without one, clients are shown a self-signed certificate kept in `data_dir`.
    pub certificate: Option<CertificateFiles>,
    pub plaintext: Plaintext,
    /// The load balancers that are believed when they say whose connection they pass on.
    pub proxies: Vec<rookery_control::api::AddressRange>,
    /// Without one, backups and the archive are not encrypted.
    pub backup_key_file: Option<PathBuf>,
    /// The default simulates nothing.
    pub disk: DiskSpec,
    /// Simulated, on every connection. Give all nodes the same.
    pub round_trip: Duration,
    /// In its place, between the nodes of one zone.
    pub zone_round_trip: Option<Duration>,
    /// By default, all that the process may use.
    pub cores: Option<NonZeroUsize>,
    /// By default, all that the process may use, divided among the nodes of a local cluster.
    pub memory_bytes: Option<u64>,
    /// Off only to show what happens without them.
    pub fair_shares: bool,
    /// Without a trace, a layout can only be guessed from the schema.
    pub tracing: bool,
}

/// Makes the node a name server, and gives each database a host of its own.
pub struct Dns {
    /// In lower case, with no dot at its end.
    pub zone: String,
    pub listen: SocketAddr,
    /// Where clients reach this node. By default, the address of `advertise`.
    pub sql_advertise: Option<IpAddr>,
}

#[derive(Clone, Copy, Debug)]
pub struct SharedPorts {
    pub sql: SocketAddr,
    pub api: SocketAddr,
    pub dns: Option<SocketAddr>,
    /// How many nodes listen on them.
    pub nodes: usize,
}

/// Who may do without TLS. Other nodes never may.
#[derive(Clone, Copy, Debug)]
pub struct Plaintext {
    pub sql: AddressScope,
    pub api: AddressScope,
}

/// Both in PEM.
#[derive(Clone, Debug)]
pub struct CertificateFiles {
    pub chain: PathBuf,
    pub key: PathBuf,
}
