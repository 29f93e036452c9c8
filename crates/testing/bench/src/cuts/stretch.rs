//! The figures of one stretch of traffic, from a tenant's and its nodes' counters before and after.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::driver::{self, Client, Load};
use crate::local::{LocalCluster, Status};
use crate::report::MIB;

pub const HEADING: &str = "tenant     parts     tps  p99 ms retried  cross   best busiest fanned requests  waits wait ms CPU us busiest    MiB moves  after";

#[derive(Clone, Copy)]
pub struct Gauge<'a> {
    pub cluster: &'a LocalCluster,
    pub status: &'a Status,
    pub tenant: &'a str,
}

struct Counters {
    shown: Shown,
    requests: BTreeMap<String, f64>,
    node_cpu: Vec<Duration>,
}

#[derive(Deserialize)]
struct Shown {
    used_bytes: u64,
    committed: u64,
    committed_cross_partition: u64,
    lookups_fanned_out: u64,
    lock_waits: u64,
    lock_wait_micros: u64,
    moves_running: u64,
    moves_done: u64,
    partitions: Vec<ShownPartition>,
}

#[derive(Deserialize)]
struct ShownPartition {
    id: u64,
    committed: u64,
}

#[derive(Serialize)]
pub struct Stretch {
    tenant: String,
    /// The steps since the last traffic.
    pub after: String,
    pub partitions: usize,
    clients: u32,
    pub per_second: f64,
    p99_ms: f64,
    retried_percent: f64,
    cross_partition_percent: f64,
    pub best_percent: f64,
    /// The transactions that were anchored at the busiest partition, over the mean.
    busiest_load: f64,
    lookups_fanned_out_each: f64,
    /// Between partitions, by kind.
    requests_each: BTreeMap<String, f64>,
    lock_waits_each: f64,
    lock_wait_ms_each: f64,
    server_cpu_micros_each: f64,
    /// The busiest node's part of that. A second over it is the most that its one core could commit.
    busiest_node_micros_each: f64,
    used_bytes: u64,
    moves_running: u64,
    moves_done: u64,
}

impl Gauge<'_> {
    async fn read(self) -> Result<Counters> {
        let Gauge { cluster, status, tenant } = self;
        let shown = cluster.operate(status, &format!("db show {tenant}")).await?;
        Ok(Counters {
            shown: serde_json::from_value(shown)?,
            node_cpu: status.processes()?.cpu_of_each()?,
            requests: status.partition_requests()?,
        })
    }

    pub async fn drive(self, clients: Vec<impl Client>, load: Load) -> Result<Stretch> {
        let servers = self.status.processes()?;
        // On a task of its own, since reading the counters blocks.
        let driving = tokio::spawn(async move { driver::drive(clients, load, &servers).await });
        tokio::time::sleep(Duration::from_secs(load.warmup_seconds)).await;
        let (before, figures, after) = (self.read().await?, driving.await??, self.read().await?);
        let used = after.node_cpu.iter().zip(&before.node_cpu).map(|it| it.0.saturating_sub(*it.1));
        let busiest_share = used.clone().max().unwrap_or_default().div_duration_f64(used.sum());
        let (requests_before, mut requests_each) = (before.requests, after.requests);
        let (before, after) = (before.shown, after.shown);
        let committed = (after.committed - before.committed) as f64;
        for (kind, count) in &mut requests_each {
            *count = (*count - requests_before.get(kind).unwrap_or(&0.0)) / committed;
        }
        let each =
            |counter: fn(&Shown) -> u64| (counter(&after) - counter(&before)) as f64 / committed;
        let anchored = |now: &ShownPartition| {
            let then = before.partitions.iter().find(|it| it.id == now.id);
            now.committed - then.map_or(0, |it| it.committed)
        };
        let (busiest, partitions) =
            (after.partitions.iter().map(anchored).max(), after.partitions.len());
        let server_cpu_micros_each = figures.server_cpu_micros_each.unwrap_or_default();
        Ok(Stretch {
            tenant: self.tenant.to_owned(),
            after: String::new(),
            partitions,
            clients: load.clients,
            per_second: figures.total.per_second,
            p99_ms: figures.total.latency.p99_ms,
            retried_percent: figures.total.retried_percent,
            cross_partition_percent: 100.0 * each(|it| it.committed_cross_partition),
            best_percent: 0.0,
            busiest_load: busiest.unwrap_or_default() as f64 * partitions as f64 / committed,
            lookups_fanned_out_each: each(|it| it.lookups_fanned_out),
            requests_each,
            lock_waits_each: each(|it| it.lock_waits),
            lock_wait_ms_each: each(|it| it.lock_wait_micros) / 1000.0,
            server_cpu_micros_each,
            busiest_node_micros_each: server_cpu_micros_each * busiest_share,
            used_bytes: after.used_bytes,
            moves_running: after.moves_running,
            moves_done: after.moves_done,
        })
    }
}

impl Stretch {
    /// Of whole tenants that ran at the same time, and each of which saw all the nodes' processor time.
    pub fn together(all: Vec<Stretch>) -> Option<Stretch> {
        let per_second: f64 = all.iter().map(|it| it.per_second).sum();
        let mean = |of: fn(&Stretch) -> f64| {
            all.iter().map(|it| of(it) * it.per_second).sum::<f64>() / per_second
        };
        Some(Stretch {
            tenant: "reference".into(),
            after: String::new(),
            partitions: all.len(),
            clients: all.iter().map(|it| it.clients).sum(),
            per_second,
            p99_ms: all.iter().map(|it| it.p99_ms).reduce(f64::max)?,
            retried_percent: mean(|it| it.retried_percent),
            cross_partition_percent: 0.0,
            best_percent: 0.0,
            busiest_load: all.iter().map(|it| it.per_second).reduce(f64::max)? * all.len() as f64
                / per_second,
            lookups_fanned_out_each: 0.0,
            requests_each: BTreeMap::new(),
            lock_waits_each: mean(|it| it.lock_waits_each),
            lock_wait_ms_each: mean(|it| it.lock_wait_ms_each),
            server_cpu_micros_each: mean(|it| it.server_cpu_micros_each) / all.len() as f64,
            busiest_node_micros_each: mean(|it| it.busiest_node_micros_each) / all.len() as f64,
            used_bytes: all.iter().map(|it| it.used_bytes).sum(),
            moves_running: 0,
            moves_done: 0,
        })
    }
}

impl fmt::Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stretch { partitions, per_second, p99_ms, retried_percent, busiest_load, .. } = self;
        write!(f, "{:<11}", self.tenant)?;
        write!(f, "{partitions:>5}{per_second:>8.0}{p99_ms:>8.1}{retried_percent:>7.1}%")?;
        write!(f, "{:>6.1}%{:>6.1}%", self.cross_partition_percent, self.best_percent)?;
        write!(f, "{busiest_load:>8.2}{:>7.3}", self.lookups_fanned_out_each)?;
        write!(f, "{:>9.2}", self.requests_each.values().sum::<f64>())?;
        write!(f, "{:>7.3}{:>8.2}", self.lock_waits_each, self.lock_wait_ms_each)?;
        write!(f, "{:>7.0}{:>8.0}", self.server_cpu_micros_each, self.busiest_node_micros_each)?;
        write!(f, "{:>7.1}", self.used_bytes as f64 / MIB)?;
        writeln!(f, "{:>4}+{}  {}", self.moves_done, self.moves_running, self.after)
    }
}
