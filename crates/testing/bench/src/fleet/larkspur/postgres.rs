//! PostgreSQL's side. Each node has a primary, whose standbys are on the next two nodes. A tenant is
//! a role with a schema, on a primary that was chosen with every tenant's true peak in hand.
//!
//! Clients connect straight to their primary and look no name up. A failover is ordered at once.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::Client;
use tokio_postgres::types::PgLsn;

use super::network::address_of;
use super::rig::{Rig, ZONE};
use crate::database::Database;
use crate::disk::Disk;
use crate::fleet::roll::Tenant;
use crate::fleet::side::place;
use crate::postgres::{self, STANDBYS, Servers};
use crate::resolver::Resolver;

const FIRST_PORT: u16 = 5432;
const PASSWORD: &str = "larkspur";
const ROLES_IN_A_TRANSACTION: usize = 200;
/// For what a dead primary had sent to arrive.
const FAILOVER_PAUSE: Duration = Duration::from_millis(100);
/// A node's three logs would saturate a disk whose flushes are capped, so a primary gathers
/// commits for as long as the disk needs for two and a half.
const COMMIT_DELAY_MICRO_FLUSHES: u32 = 2_500_000;
/// The most that PostgreSQL accepts.
const COMMIT_DELAY_MICROS_MAX: u32 = 100_000;
/// A server has one part in so many of its node's memory as buffers.
const PRIMARY_SHARE: u32 = 4;
const STANDBY_SHARE: u32 = 12;

const SETTINGS: &str = "
max_connections = 2500
max_pred_locks_per_transaction = 10
max_files_per_process = 4000
maintenance_work_mem = 64MB
wal_buffers = 16MB
max_wal_size = 8GB
# A new segment would otherwise hold every commit up while it is filled with zeros.
wal_init_zero = off
wal_retrieve_retry_interval = 100ms
dynamic_shared_memory_type = sysv
";

pub struct Cluster {
    nodes: Vec<Servers>,
    resolver: Arc<Resolver>,
}

/// Of a node's three servers.
pub fn buffer_bytes(node_mib: u32) -> u64 {
    u64::from(node_mib / PRIMARY_SHARE + 2 * (node_mib / STANDBY_SHARE)) << 20
}

/// A primary and its standbys share a port.
fn port_of(primary: usize) -> u16 {
    FIRST_PORT + primary as u16
}

fn server(primary: usize, node: usize) -> String {
    format!("{}:{}", address_of(node), port_of(primary))
}

fn host_of(primary: usize) -> String {
    format!("primary{primary}.{ZONE}")
}

async fn administer(primary: usize, node: usize) -> Result<Client> {
    postgres::url(&server(primary, node), "postgres").parse::<Database>()?.connect().await
}

/// Does it for all at once.
fn for_each_node<T: Send, R: Send>(
    nodes: impl Iterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(nodes.map(|node| scope.spawn(|| work(node))));
        threads.into_iter().map(|it| it.join().expect("a thread does not panic")).collect()
    })
}

impl Cluster {
    pub fn start(rig: &Rig, dir: &Path, count: usize) -> Result<Cluster> {
        let mut nodes = for_each_node(0..count, |node| {
            let (home, cores) = (dir.join(node.to_string()), Some(rig.core_list_of(node)));
            let mut servers = Servers::new(home, cores, rig.shape.disk, SETTINGS)?;
            servers.listen_at(address_of(node).to_string());
            servers.offer_tls(&rig.certificate, &rig.key)?;
            servers.set(&format!("shared_buffers = {}MB", rig.shape.node_mib / PRIMARY_SHARE));
            let delay = COMMIT_DELAY_MICRO_FLUSHES.checked_div(rig.shape.disk.iops).unwrap_or(0);
            servers.set(&format!("commit_delay = {}", delay.min(COMMIT_DELAY_MICROS_MAX)));
            rig.shape.postgres_settings.iter().for_each(|it| servers.set(it));
            servers.start_primary(port_of(node))?;
            Ok(servers)
        })?;
        for_each_node(nodes.iter_mut().enumerate(), |(node, servers)| {
            servers.set(&format!("shared_buffers = {}MB", rig.shape.node_mib / STANDBY_SHARE));
            rig.shape.postgres_settings.iter().for_each(|it| servers.set(it));
            for (name, behind) in STANDBYS.into_iter().zip(1..) {
                let primary = (node + count - behind) % count;
                servers.start_standby(name, &server(primary, primary), port_of(primary))?;
            }
            Ok(())
        })?;
        let resolver = Arc::new(Resolver::new(Vec::new()));
        (0..count).for_each(|node| resolver.fix(&host_of(node), address_of(node)));
        Ok(Cluster { nodes, resolver })
    }

    pub async fn create(&self, tenants: &[Tenant]) -> Result<Vec<Database>> {
        let primaries = place(self.nodes.len(), tenants);
        let secret = &postgres_protocol::password::scram_sha_256(PASSWORD.as_bytes());
        let placed = || tenants.iter().map(|it| &it.name).zip(primaries.iter().copied());
        try_join_all((0..self.nodes.len()).map(async |primary| {
            let client = administer(primary, primary).await?;
            let scripts = placed().filter(|it| it.1 == primary).map(|(name, _)| {
                format!(
                    "CREATE USER {name} PASSWORD '{secret}'; CREATE SCHEMA AUTHORIZATION {name};"
                )
            });
            for scripts in Vec::from_iter(scripts).chunks(ROLES_IN_A_TRANSACTION) {
                client.batch_execute(&scripts.concat()).await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        let database = |(name, primary)| {
            let (host, port) = (host_of(primary), port_of(primary));
            let url = format!("postgres://{name}:{PASSWORD}@{host}:{port}/postgres");
            Ok(url.parse::<Database>()?.resolved_by(Some(self.resolver.clone())))
        };
        placed().map(database).collect()
    }

    /// Leaves the load's vacuuming, replaying and checkpoints behind.
    pub async fn tidy(&self) -> Result<()> {
        let count = self.nodes.len();
        try_join_all((0..count).map(async |primary| {
            let client = administer(primary, primary).await?;
            client.batch_execute("VACUUM (FREEZE, ANALYZE)").await?;
            client.batch_execute("CHECKPOINT").await?;
            let end: PgLsn = client.query_one("SELECT pg_current_wal_lsn()", &[]).await?.get(0);
            for ahead in [1, 2] {
                let standby = administer(primary, (primary + ahead) % count).await?;
                let query = "SELECT pg_last_wal_replay_lsn() < $1";
                while standby.query_one(query, &[&end]).await?.get(0) {
                    tokio::time::sleep(FAILOVER_PAUSE).await;
                }
                standby.batch_execute("CHECKPOINT").await?;
            }
            anyhow::Ok(())
        }))
        .await
        .map(drop)
    }

    pub fn machines(&self) -> Vec<(Vec<i32>, &Disk)> {
        self.nodes.iter().map(|servers| (servers.pids().collect(), servers.disk())).collect()
    }

    /// Kills all its processes, and promotes the standby that has more of its primary's log.
    pub async fn kill(&self, node: usize) -> Result<()> {
        let signal = |pid, signal| Pid::from_raw(pid).map(|pid| kill_process(pid, signal));
        let servers = Vec::from_iter(self.nodes[node].pids());
        servers.iter().for_each(|&pid| _ = signal(pid, Signal::STOP));
        for stat in procfs::process::all_processes()?.flatten().flat_map(|it| it.stat()) {
            if servers.contains(&stat.ppid) {
                signal(stat.pid, Signal::KILL);
            }
        }
        servers.iter().for_each(|&pid| _ = signal(pid, Signal::KILL));
        tokio::time::sleep(FAILOVER_PAUSE).await;

        let mut standbys = Vec::new();
        for (name, ahead) in STANDBYS.into_iter().zip(1..) {
            let at = (node + ahead) % self.nodes.len();
            let client = administer(node, at).await?;
            let row = client.query_one("SELECT pg_last_wal_receive_lsn()", &[]).await?;
            standbys.push((row.get::<_, PgLsn>(0), at, name, client));
        }
        standbys.sort_by_key(|it| it.0);
        let [(_, _, name, follower), (_, at, _, heir)] = &standbys[..] else { unreachable!() };
        let source = postgres::url(&server(node, *at), "postgres");
        for (client, statement) in [
            (
                heir,
                format!("ALTER SYSTEM SET synchronous_standby_names = '{}'", postgres::quorum()),
            ),
            (heir, "SELECT pg_reload_conf(), pg_promote()".to_owned()),
            (follower, "ALTER SYSTEM RESET primary_slot_name".to_owned()),
            (
                follower,
                format!("ALTER SYSTEM SET primary_conninfo = '{source}?application_name={name}'"),
            ),
            (follower, "SELECT pg_reload_conf()".to_owned()),
        ] {
            client.batch_execute(&statement).await.context(statement)?;
        }
        self.resolver.fix(&host_of(node), address_of(*at));
        Ok(())
    }
}
