//! The directory of a local cluster, and the ports that go with it.
//!
//! ```text
//! cluster.json   the options of `up`          port         SQL, on every node at once
//! secret                                      port + 1     the API, on every node at once
//! node-I/        node I's data, and no more   port + 5 + 3I   node I's peers,
//! node-I.log                                     + 1          its own API,
//! node-I.pid                                     + 2          and its own SQL
//! ```
//!
//! With a DNS zone, `port + 2` is DNS on every node at once, and each node has a loopback address of its
//! own, with its own SQL at `port` and its own DNS at `port + 2`.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rookery_auth::Secret;
use rookery_control::CELL_NODES_DEFAULT;
use serde::{Deserialize, Serialize};

use crate::secret::operator_token;

const SHAPE_FILE: &str = "cluster.json";
const SECRET_FILE: &str = "secret";
const FIRST_NODE_PORT: u16 = 5;
const PORTS_PER_NODE: u16 = 3;
const DNS_PORT: u16 = 2;
const NODES_PER_SUBNET: u16 = 250;
const LATER_SEEDS: usize = 3;
const NODES_MAX: u16 = 1000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Shape {
    pub nodes: u16,
    pub port: u16,
    pub zones: Option<NonZeroU16>,
    pub cell_nodes: Option<usize>,
    pub dns_zone: Option<String>,
    pub backup_key_file: Option<PathBuf>,
    pub disk: Option<String>,
    pub round_trip: Option<Duration>,
    pub zone_round_trip: Option<Duration>,
    pub node_cores: Option<NonZeroUsize>,
    pub node_memory_bytes: Option<u64>,
    pub fair_shares: Option<String>,
    pub tracing: Option<String>,
}

impl Default for Shape {
    fn default() -> Shape {
        let (zones, disk, node_cores, node_memory_bytes, fair_shares, tracing) = Default::default();
        Shape {
            nodes: 3,
            port: 6543,
            cell_nodes: None,
            dns_zone: None,
            backup_key_file: None,
            round_trip: None,
            zone_round_trip: None,
            zones,
            disk,
            node_cores,
            node_memory_bytes,
            fair_shares,
            tracing,
        }
    }
}

impl Shape {
    pub fn check(&self) -> Result<()> {
        ensure!(
            (1..=NODES_MAX).contains(&self.nodes),
            "a local cluster has 1 to {NODES_MAX} nodes"
        );
        let port_max = u16::MAX - FIRST_NODE_PORT - PORTS_PER_NODE * self.nodes;
        ensure!((1..=port_max).contains(&self.port), "--port must be from 1 to {port_max}");
        Ok(())
    }

    pub fn indexes(&self) -> Range<u16> {
        0..self.nodes
    }

    /// The nodes that found the cluster, and that fill its first cell.
    pub fn founders(&self) -> Range<u16> {
        0..self.cell_nodes.unwrap_or(CELL_NODES_DEFAULT).min(self.nodes.into()) as u16
    }

    /// A node of a later cell needs only a few of the first, and only once.
    pub fn seeds(&self, index: u16) -> Vec<u16> {
        let founders = self.founders();
        match founders.contains(&index) {
            true => founders.collect(),
            false => founders.cycle().skip(index.into()).take(LATER_SEEDS).collect(),
        }
    }

    pub fn zone(&self, index: u16) -> Option<String> {
        self.zones.map(|zones| format!("zone-{}", index % zones))
    }

    pub fn shared_sql(&self) -> SocketAddr {
        self.address(0)
    }

    pub fn shared_api(&self) -> SocketAddr {
        self.address(1)
    }

    pub fn shared_dns(&self) -> Option<SocketAddr> {
        self.dns_zone.as_ref().map(|_| self.address(DNS_PORT))
    }

    pub fn node(&self, index: u16) -> NodeAddresses {
        let [peers, api, sql] =
            [0, 1, 2].map(|port| self.address(FIRST_NODE_PORT + PORTS_PER_NODE * index + port));
        let Some(shared_dns) = self.shared_dns() else {
            return NodeAddresses { peers, api, sql, dns: None };
        };
        let [subnet, host] = [index / NODES_PER_SUBNET, index % NODES_PER_SUBNET];
        let own = Ipv4Addr::new(127, 0, 1 + subnet as u8, 1 + host as u8);
        let (sql, dns) = ((own, self.port).into(), Some((own, shared_dns.port()).into()));
        NodeAddresses { peers, api, sql, dns }
    }

    fn address(&self, above_port: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.port + above_port).into()
    }
}

pub struct NodeAddresses {
    pub peers: SocketAddr,
    pub api: SocketAddr,
    pub sql: SocketAddr,
    pub dns: Option<SocketAddr>,
}

pub struct Home {
    dir: PathBuf,
    pub shape: Shape,
    pub token: String,
}

impl Home {
    pub fn exists(dir: &Path) -> bool {
        dir.join(SHAPE_FILE).exists()
    }

    pub fn open(dir: &Path) -> Result<Home> {
        let path = dir.join(SHAPE_FILE);
        let shape = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("{} holds no cluster; `rookery local up` makes one", dir.display())
            }
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let shape: Shape = serde_json::from_slice(&shape)
            .with_context(|| format!("{} is damaged", path.display()))?;
        shape.check()?;
        let token = operator_token(&dir.join(SECRET_FILE))?;
        Ok(Home { dir: std::path::absolute(dir)?, shape, token })
    }

    pub fn create(dir: &Path, shape: Shape) -> Result<Home> {
        let secret = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
        let token = Secret::stretch(secret.as_bytes()).operator_token();
        let home = Home { dir: std::path::absolute(dir)?, shape, token };
        let mut ours = home.shape.indexes().map(|index| home.data_dir(index));
        // An empty one may be where a disk was mounted for the node.
        let is_empty = |path: &Path| path.read_dir().is_ok_and(|mut it| it.next().is_none());
        if let Some(taken) = ours.find(|path| path.exists() && !is_empty(path)) {
            bail!("{} belongs to another cluster; choose another --dir", taken.display());
        }
        home.replace(SECRET_FILE, format!("{secret}\n").as_bytes())?;
        home.save()?;
        Ok(home)
    }

    pub fn save(&self) -> Result<()> {
        self.replace(SHAPE_FILE, &serde_json::to_vec_pretty(&self.shape)?)
    }

    /// Removes a cluster that never served, as far as it can.
    pub fn remove(self) {
        self.shape.indexes().for_each(|index| self.remove_node(index));
        _ = fs::remove_file(self.dir.join(SHAPE_FILE));
        _ = fs::remove_file(self.secret_file());
    }

    fn remove_node(&self, index: u16) {
        _ = fs::remove_dir_all(self.data_dir(index));
        _ = fs::remove_file(self.log_file(index));
        _ = fs::remove_file(self.pid_file(index));
    }

    pub fn secret_file(&self) -> PathBuf {
        self.dir.join(SECRET_FILE)
    }

    pub fn data_dir(&self, index: u16) -> PathBuf {
        self.dir.join(format!("node-{index}"))
    }

    pub fn log_file(&self, index: u16) -> PathBuf {
        self.data_dir(index).with_extension("log")
    }

    pub fn pid_file(&self, index: u16) -> PathBuf {
        self.data_dir(index).with_extension("pid")
    }

    /// Durably and whole, since no node starts without these files.
    fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let (path, draft) = (self.dir.join(name), self.dir.join(format!("{name}.new")));
        let write = || {
            let mut options = File::options();
            let mut file =
                options.write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
