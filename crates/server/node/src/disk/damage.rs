//! What a node does about a damaged disk. Its peers say when it may start over (`control/src/recovery/damage.rs`).
//!
//! One that can run on its files does so until then. One that cannot is *halted*: it leaves them where
//! they are, asks its peers as an outsider, and tries the files again every few seconds.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rookery_auth::Keyring;
use rookery_control::Prospect;
use rookery_runtime::{CellId, NodeId, NodeInfo};
use tokio::time::{sleep, timeout};

use crate::disk::cluster_identity::ClusterIdentity;
use crate::disk::data_dir::{DataDir, Fate, Halted};
use crate::env::ServerEnv;
use crate::latency::Latency;
use crate::machine::stored_bytes;
use crate::network::TcpNetwork;
use crate::sockets::port;
use crate::{Config, process};

const ROUND_PAUSE: Duration = Duration::from_millis(200);
const PEER_PATIENCE: Duration = Duration::from_secs(5);
const OPINIONS_MAX: usize = 3;
/// After its peers have refused for so long, a halted node tries its files again.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A rebuild takes about as much room as the old files do, and more until it is compacted.
const ROOM_PER_STORED_BYTE: u64 = 2;
/// No node is of this cell, so all take one that says so for a far node, and count on it for nothing.
const NO_CELL: CellId = CellId(u16::MAX);

/// Starts afresh as a new node. `disk_bytes` is the size of a simulated disk.
pub fn start_over(
    directory: &DataDir,
    damage: &str,
    prospect: Prospect,
    disk_bytes: Option<u64>,
) -> io::Result<Infallible> {
    let (path, stored) = (directory.path(), directory.stored_bytes());
    let free = rustix::fs::statvfs(path).map(|it| it.f_bavail * it.f_frsize)?;
    let room = disk_bytes.map_or(free, |size| size.saturating_sub(stored_bytes(path)).min(free));
    let is_in_the_way = prospect == Prospect::Redundant && room < ROOM_PER_STORED_BYTE * stored;
    directory.condemn(damage, if is_in_the_way { Fate::Erased } else { Fate::Kept })?;
    process::start_over()
}

/// For a node that has stopped at damage. Returns if it cannot record that.
pub fn halt(directory: &DataDir, damage: &str) {
    match directory.halt(damage) {
        Ok(()) => process::start_over(),
        Err(error) => tracing::error!(%error, "cannot mark the data directory as damaged"),
    }
}

/// Runs the process afresh: as a new node once the peers allow that, or else on the same files.
pub async fn consult_peers(
    config: &Config,
    directory: &Arc<DataDir>,
    keyring: Keyring,
    (name, address): (String, String),
    Halted { damage, node }: Halted,
) -> Result<Infallible> {
    let own_port = port::split(&address).1.unwrap_or_default();
    let mut addresses = directory.peers().for_run(&address, false, Vec::new()).into_peers();
    addresses.extend(config.join.iter().map(|seed| port::complete(seed, own_port)));
    let outsider = NodeInfo {
        id: NodeId(rand::random_range(1..=u64::MAX)),
        name: name.clone(),
        zone: None,
        address: String::new(),
        cell: Some(NO_CELL),
    };
    let network = TcpNetwork::new(
        Arc::new(ServerEnv::start(1).context("cannot start threads")?),
        outsider,
        directory.formats.clone(),
        ClusterIdentity::load(directory.clone())?.without_directory(),
        keyring,
        addresses.clone(),
        Latency::default(),
    );
    let (found_at, mut hoped_at) = (Instant::now(), Instant::now());
    let ask = async |address: &str| {
        let peer = network.dial(address).await.ok()?;
        Prospect::ask(&*network, peer, (&name, node), found_at.elapsed()).await
    };
    loop {
        let mut opinions = Vec::new();
        for address in &addresses {
            let opinion = timeout(PEER_PATIENCE, ask(address)).await.ok().flatten();
            opinions.extend(opinion.filter(|&it| it != Prospect::Unknown));
            if opinions.len() == OPINIONS_MAX || opinion > Some(Prospect::Needed) {
                break;
            }
        }
        let prospect = opinions.into_iter().max().unwrap_or(Prospect::Unknown);
        match prospect.obstacle() {
            None => return Ok(start_over(directory, &damage, prospect, config.disk.size_bytes)?),
            Some(_) if prospect == Prospect::Verifying => hoped_at = Instant::now(),
            Some(obstacle) if hoped_at.elapsed() > RETRY_AFTER => {
                tracing::error!(
                    "the disk is damaged, and this node waits for {obstacle}. Its files stay as \
                     they are; to give them up, empty the data directory. The damage: {damage}"
                );
                directory.resume()?;
                process::start_over()
            }
            Some(_) => {}
        }
        sleep(ROUND_PAUSE).await;
    }
}
