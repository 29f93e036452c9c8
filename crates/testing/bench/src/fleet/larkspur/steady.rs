//! The steady part: TPC-C's transactions for minutes on end, on a real disk, with far more data than memory.

use std::fmt;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use serde::Serialize;

use super::page_cache::{Evictor, data_files};
use super::search::{RateSearch, rate_at, step_near};
use super::site::{Cluster, Site};
use super::summary::Finding;
use super::{COPIES, Run, Side, or_all, postgres};
use crate::database::Database;
use crate::driver::{self, Figures, Load};
use crate::fleet::roll::Roll;
use crate::process::Processes;
use crate::tpcc::{self, Isolation, Ledger, Manner, Scale, Terminal};

const LIMIT_MS: f64 = driver::LIMIT.as_millis() as f64;
const TERMINALS_PER_WAREHOUSE: u32 = 4;
const LOADERS: usize = 3;
const WARMUP_SECONDS: u64 = 3;
const FIRST_WARMUP_SECONDS: u64 = 20;
const EVICTION_PAUSE: Duration = Duration::from_millis(250);
/// A rate that does not hold is followed by one so many steps lower, so many times.
const RETREAT: (u32, usize) = (2, 3);

#[derive(clap::Args)]
#[group(id = "steady")]
pub struct Options {
    /// The memory to which the nodes of --part steady are held.
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(512..))]
    pub steady_node_mib: u32,
    /// Of each of its three tenants. PostgreSQL takes about 100 MiB for one.
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..))]
    warehouses: u32,
    /// How its clients send their orders [default: both ways]
    #[arg(long, value_delimiter = ',')]
    orders: Vec<Orders>,
    /// The highest rate that it finds must then hold for so long.
    #[arg(long, default_value_t = 300)]
    hold_seconds: u64,
    /// Its data goes here, which must be on a disk.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    pub data_dir: std::path::PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Orders {
    /// A statement for each table: about ten exchanges.
    Batched,
    /// Three statements for each of two to seven lines: 12 to 27 exchanges.
    Interactive,
}

#[derive(Serialize)]
pub struct Steady {
    warehouses: u32,
    /// Of one copy, with indexes and without logs.
    stored_bytes_per_row: f64,
    /// The trial that held for `--hold-seconds`, if one did.
    highest: Vec<(Orders, Option<Outcome>)>,
}

/// Costs are of all the nodes together, for one transaction.
#[derive(Serialize)]
pub struct Outcome {
    tps: u32,
    seconds: u64,
    tenants: Vec<Figures>,
    cpu_micros: f64,
    busy_percent: f64,
    read_bytes: f64,
    written_bytes: f64,
}

struct Shops<'a> {
    site: &'a Site<'a>,
    tenants: Vec<(Database, Arc<Ledger>)>,
    isolation: Isolation,
    node_cores: u8,
    seed: u64,
    trials: u64,
}

impl Run<'_> {
    pub(super) async fn steady(&mut self, side: Side) -> Result<Finding> {
        let (options, warehouses) = (self.options, self.options.steady.warehouses);
        let flags = format!("--mix orders={COPIES}@1000 --warehouses-min {warehouses}");
        let tenants = Roll::from_flags(&flags)?.call().tenants;
        let (site, databases) = Site::empty(self.rig, side, COPIES, &tenants).await?;
        // It would take the load for the tenants' usual work, and split them for that.
        set_autopilot(&site, "off")?;
        let databases = databases.into_iter().map(|it| it.secured_by(self.rig.tls.clone()));
        let databases = Vec::from_iter(databases);
        let loads =
            databases.iter().map(|it| tpcc::load(it, warehouses as i32, Scale::FULL, LOADERS));
        let rows: u64 = try_join_all(loads).await?.iter().map(|it| it.rows).sum();
        let ledgers = databases.into_iter().map(async |database| {
            let ledger = Arc::new(Ledger::open(&database).await?);
            anyhow::Ok((database, ledger))
        });
        let tenants = try_join_all(ledgers).await?;
        site.settle().await?;
        set_autopilot(&site, "on")?;
        let stored_bytes: u64 = data_files(site.dir()).iter().map(|it| it.1).sum();
        let stored_bytes_per_row = stored_bytes as f64 / COPIES as f64 / rows as f64;
        eprintln!("{side}: {rows} rows, {} MiB a node", (stored_bytes / COPIES as u64) >> 20);

        let isolation = match side {
            Side::Rookery => Isolation::Serializable,
            Side::Postgres => Isolation::ReadCommitted,
        };
        let (node_cores, seed) = (self.rig.shape.node_cores, options.seed.into());
        let mut shops = Shops { site: &site, tenants, isolation, node_cores, seed, trials: 0 };
        let (stop, evicting) = enforce_memory(&site, self.rig.shape.node_mib);
        let mut highest = Vec::new();
        for &orders in or_all(&options.steady.orders) {
            highest.push((orders, shops.highest_rate(orders, options).await?));
        }
        drop(stop);
        evicting.join().expect("it does not panic")?;
        if let Cluster::Rookery(cluster) = &site.cluster {
            eprintln!("{}", cluster.decisions()?.trim_end());
        }
        for (database, ledger) in &shops.tenants {
            ledger.audit(database, &mut self.summary.wrong).await?;
        }
        Ok(Finding::Steady(Steady { warehouses, stored_bytes_per_row, highest }))
    }
}

fn set_autopilot(site: &Site<'_>, state: &str) -> Result<()> {
    let Cluster::Rookery(cluster) = &site.cluster else { return Ok(()) };
    cluster.operate(&format!("fleet autopilot {state}")).map(drop)
}

/// Until the sender is dropped. PostgreSQL's backends take their memory on top.
fn enforce_memory(
    site: &Site<'_>,
    node_mib: u32,
) -> (mpsc::Sender<()>, thread::JoinHandle<Result<()>>) {
    let buffers =
        matches!(site.cluster, Cluster::Postgres(_)).then(|| postgres::buffer_bytes(node_mib));
    let nodes = site.machines().into_iter().enumerate().map(|(node, (pids, _))| {
        (Processes::new(pids), Evictor::new(site.dir().join(node.to_string())))
    });
    let (mut nodes, (stop, stopped)) = (Vec::from_iter(nodes), mpsc::channel());
    let evicting = thread::spawn(move || {
        while stopped.recv_timeout(EVICTION_PAUSE) == Err(mpsc::RecvTimeoutError::Timeout) {
            for (processes, evictor) in &mut nodes {
                let held = buffers.map_or_else(|| processes.anonymous_bytes(), Ok)?;
                evictor.keep_within((u64::from(node_mib) << 20).saturating_sub(held))?;
            }
        }
        Ok(())
    });
    (stop, evicting)
}

impl Shops<'_> {
    async fn highest_rate(
        &mut self,
        orders: Orders,
        options: &super::Options,
    ) -> Result<Option<Outcome>> {
        let seconds = options.seconds.into();
        if let Some(listed) = options.listed_rates()? {
            for tps in listed {
                self.try_out(orders, rate_at(step_near(tps?)), seconds).await?;
            }
            return Ok(None);
        }
        let known = if orders == Orders::Batched { 1_200 } else { 700 };
        let mut search = RateSearch::from_rate(options.first_rate.unwrap_or(known));
        for _ in 0..options.trials {
            let Some(step) = search.next() else { break };
            search.record(step, self.try_out(orders, rate_at(step), seconds).await?.passes());
        }
        let steps = std::iter::successors(search.bounds().0, |it| it.checked_sub(RETREAT.0));
        for step in steps.take(RETREAT.1) {
            let outcome = self.try_out(orders, rate_at(step), options.steady.hold_seconds).await?;
            if outcome.passes() {
                return Ok(Some(outcome));
            }
        }
        Ok(None)
    }

    async fn try_out(&mut self, orders: Orders, tps: u32, seconds: u64) -> Result<Outcome> {
        let warmup_seconds = if self.trials == 0 { FIRST_WARMUP_SECONDS } else { WARMUP_SECONDS };
        self.trials += 1;
        let manner = Manner {
            isolation: self.isolation,
            is_batched: true,
            has_interactive_orders: orders == Orders::Interactive,
            ..Manner::USUAL
        };
        let pools = self.tenants.iter().zip(0..).map(async |((database, ledger), tenant)| {
            let seed = self.seed << 32 | self.trials << 8 | tenant;
            let clients = TERMINALS_PER_WAREHOUSE * ledger.warehouses() as u32;
            let open = |number| Terminal::open(database, number, seed, manner, ledger.clone());
            let rate = Some(tps / self.tenants.len() as u32);
            let load = Load { clients, seconds, warmup_seconds, rate, seed };
            anyhow::Ok((try_join_all((0..clients).map(open)).await?, load))
        });
        let (pools, nobody) = (try_join_all(pools).await?, Processes::new(Vec::new()));
        let traffic = pools.into_iter().map(|(pool, load)| driver::drive(pool, load, &nobody));
        let costs = async {
            tokio::time::sleep(Duration::from_secs(warmup_seconds)).await;
            let before = self.costs()?;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            let after = self.costs()?;
            anyhow::Ok([0, 1, 2].map(|it| after[it].saturating_sub(before[it]) as f64))
        };
        let (tenants, costs) = tokio::try_join!(try_join_all(traffic), costs)?;
        let done = seconds as f64 * tenants.iter().map(|it| it.total.per_second).sum::<f64>();
        let core_micros = 1e6 * seconds as f64 * COPIES as f64 * f64::from(self.node_cores);
        let ([cpu_micros, read_bytes, written_bytes], busy_percent) =
            (costs.map(|it| it / done), 100.0 * costs[0] / core_micros);
        let outcome =
            Outcome { tps, seconds, tenants, cpu_micros, busy_percent, read_bytes, written_bytes };
        eprintln!(
            "  {orders:?}, {outcome}\n      {}\n      {}",
            outcome.kinds(),
            outcome.lateness()
        );
        Ok(outcome)
    }

    /// So far: microseconds of the processors, bytes read from the disks, and bytes written.
    fn costs(&self) -> Result<[u64; 3]> {
        let machines = self.site.machines();
        let servers = Processes::new(machines.iter().flat_map(|it| it.0.clone()).collect());
        let written = machines.iter().map(|it| Ok(it.1.counts()?.bytes)).sum::<Result<_>>()?;
        Ok([servers.cpu()?.as_micros() as u64, servers.bytes_from_disk()?, written])
    }
}

impl Outcome {
    fn passes(&self) -> bool {
        self.tenants.iter().all(|it| it.total.latency.p99_ms <= LIMIT_MS && it.total.missed == 0)
    }

    /// It tells a stall from a load that is too high.
    fn lateness(&self) -> String {
        let of_all = |second| self.tenants.iter().map(|it| it.late_by_second[second]).sum::<u32>();
        let late = (0..self.seconds as usize).map(|second| of_all(second).to_string());
        format!("late in each second: {}", Vec::from_iter(late).join(" "))
    }

    /// Each at the tenant where it is slowest.
    fn kinds(&self) -> String {
        let kinds = self.tenants[0].kinds.keys().map(|kind| {
            let all = || self.tenants.iter().filter_map(|it| it.kinds.get(kind));
            let p50 = all().map(|it| it.latency.p50_ms).fold(0.0, f64::max);
            let p99 = all().map(|it| it.latency.p99_ms).fold(0.0, f64::max);
            format!("{kind} {p50:.0} and {p99:.0}")
        });
        format!("p50 and p99, ms: {}", Vec::from_iter(kinds).join(", "))
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { tps, seconds, cpu_micros, busy_percent, .. } = self;
        let p99s = self.tenants.iter().map(|it| format!("{:.0}", it.total.latency.p99_ms));
        let (p99s, verdict) =
            (Vec::from_iter(p99s).join(", "), if self.passes() { "passes" } else { "FAILS" });
        write!(f, "{tps} tps {verdict} for {seconds} s: p99 {p99s} ms; {busy_percent:.0}% busy; ")?;
        let [read, written] = [self.read_bytes, self.written_bytes].map(|it| it / 1000.0);
        write!(f, "each takes {cpu_micros:.0} us, reads {read:.0} KB and writes {written:.0}")
    }
}

impl fmt::Display for Steady {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Steady { warehouses, stored_bytes_per_row, highest } = self;
        write!(f, "{COPIES} tenants of {warehouses} warehouses take ")?;
        write!(f, "{stored_bytes_per_row:.0} bytes for a row")?;
        highest.iter().try_for_each(|(orders, outcome)| match outcome {
            Some(outcome) => write!(f, "\n{:12}{orders:?}, {outcome}", ""),
            None => write!(f, "\n{:12}{orders:?}, no rate was shown to hold", ""),
        })
    }
}
