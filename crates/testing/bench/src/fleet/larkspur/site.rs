//! One side's cluster with all the tenants in it, and the trials that are run there.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use procfs::{CurrentSI, KernelStats};
use serde::Serialize;
use tempfile::TempDir;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep_until};

use super::judge::Verdict;
use super::rig::{Retirable, Rig};
use super::{Side, network, postgres, rookery};
use crate::database::Database;
use crate::disk::{Caps, Counts, Disk};
use crate::fleet::roll::{Class, Tenant};
use crate::fleet::shop::{self, Books, Teller};
use crate::fleet::traffic::{Clock, Sample, Script, Traffic};
use crate::fleet::verdict::{millis, percentile};
use crate::fleet::{RETRIES, is_transient};
use crate::process::Processes;
use crate::report::MIB;

/// How many tenants are filled, connected or audited at once, for each node.
const AT_ONCE: usize = 24;
const LARGE_FILLED_AT_ONCE: usize = 3;
/// While loading. It is no limit, but bytes are counted only under a cap.
const LOADING_MIB: u32 = 100_000;
/// The load's compactions are over once the nodes write less in a second, or after so many seconds.
const QUIET_BYTES: u64 = 2 << 20;
const QUIET_SECONDS_MAX: u32 = 30;
/// Neither side has a node write a third of this for a transaction.
const TRANSACTION_BYTES_MAX: f64 = 1024.0;
const CONNECT_PATIENCE: Duration = Duration::from_secs(60);
/// Short, so that an overloaded trial leaves little behind for the next.
const PATIENCE: Duration = Duration::from_secs(1);
/// PostgreSQL accepts it too, and ignores it.
const NOT_RETIRABLE: &str = "-c rookery.retire_connection=off";

pub enum Cluster {
    Rookery(rookery::Cluster),
    Postgres(postgres::Cluster),
}

pub struct Site<'a> {
    rig: &'a Rig,
    pub cluster: Cluster,
    tenants: Vec<Tenant>,
    shops: Vec<(Database, Arc<Books>)>,
    killed: Vec<usize>,
    dir: TempDir,
}

/// Traffic that is under way.
pub struct Running {
    pub clock: Clock,
    tenants: Vec<Tenant>,
    samples: Vec<JoinHandle<Result<Vec<Sample>>>>,
}

impl Running {
    /// Waits for its end, and returns the tenants with what each was given.
    pub async fn samples(self) -> Result<(Vec<Tenant>, Vec<Vec<Sample>>)> {
        let mut samples = Vec::new();
        for (tenant, sent) in self.tenants.iter().zip(self.samples) {
            samples.push(sent.await?.with_context(|| tenant.name.clone())?);
        }
        Ok((self.tenants, samples))
    }

    /// Waits for its end, and judges each of the stretches.
    pub async fn judge(self, stretches: &[Range<u16>]) -> Result<Vec<Verdict>> {
        let (tenants, samples) = self.samples().await?;
        Ok(stretches.iter().map(|it| Verdict::of(&tenants, &samples, it.clone())).collect())
    }
}

#[derive(Clone, Copy)]
pub struct Trial {
    pub tps: u32,
    /// How many trials of this rate came before. With the rate and the seed, it decides the traffic.
    pub round: u32,
    pub warmup_seconds: u16,
    pub seconds: u16,
    /// The node that is killed after the warm-up, and for how many seconds nothing is then judged.
    pub loss: Option<(usize, u16)>,
    /// Before it, only a sixth of the rate is sent.
    pub surge_second: Option<u16>,
    pub script: Option<Script>,
}

#[derive(Clone, Serialize)]
pub struct Outcome {
    pub tps: u32,
    pub verdict: Verdict,
    pub void: Option<String>,
    /// Of all the nodes together, for one transaction.
    pub cpu_micros: f64,
    /// Of each node's cores, by its own processes.
    pub busy_percent: Vec<f64>,
    /// These two are means over the nodes.
    flushes_per_second: f64,
    mib_per_second: f64,
    round_trip_ms: (f64, f64),
    /// Of the clients' cores and of the network's.
    spare_busy_percent: [f64; 2],
    /// The most that a node of Rookery's has used so far.
    pub memory_mib: Option<u64>,
}

#[derive(Default)]
struct Reading {
    cpu: Vec<Duration>,
    disks: Counts,
    stolen_seconds: f64,
    /// Of the mean core of the clients, and of the network.
    spare_idle_seconds: [f64; 2],
}

/// Runs so many at once, each as a task, and returns their results in order.
async fn at_once<T: Send + 'static>(
    count: usize,
    jobs: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let tasks = jobs.enumerate().map(async |(at, job)| anyhow::Ok((at, tokio::spawn(job).await??)));
    let mut done: Vec<_> = stream::iter(tasks).buffer_unordered(count).try_collect().await?;
    done.sort_by_key(|it| it.0);
    Ok(done.into_iter().map(|it| it.1).collect())
}

async fn fill(tenant: Tenant, database: Database) -> Result<(Database, Arc<Books>)> {
    let mut attempts = 0;
    loop {
        let client = database.connect_within(CONNECT_PATIENCE).await?;
        let filled = shop::fill(&client, &tenant).and_then(|()| Books::open(&client, &tenant));
        match filled.await.with_context(|| format!("fill {}", tenant.name)) {
            Err(error) if is_transient(&error) && attempts < RETRIES => attempts += 1,
            books => return Ok((database, Arc::new(books?))),
        }
    }
}

async fn audit(name: String, database: Database, books: Arc<Books>) -> Result<Vec<String>> {
    let (mut attempts, mut wrong) = (0, Vec::new());
    loop {
        let client = database.connect_within(CONNECT_PATIENCE).await?;
        match books.audit(&client, &mut wrong).await.with_context(|| format!("audit {name}")) {
            Err(error) if is_transient(&error) && attempts < RETRIES => attempts += 1,
            ended => {
                return ended.map(|()| wrong.iter().map(|it| format!("{name}: {it}")).collect());
            }
        }
    }
}

impl<'a> Site<'a> {
    /// With a database for each tenant. Disks are not capped until it is told to [settle](Site::settle).
    pub async fn empty(
        rig: &'a Rig,
        side: Side,
        nodes: usize,
        tenants: &[Tenant],
    ) -> Result<(Self, Vec<Database>)> {
        let dir = tempfile::tempdir_in(&rig.dir)?;
        let cluster = match side {
            Side::Rookery => Cluster::Rookery(rookery::Cluster::start(rig, dir.path(), nodes)?),
            Side::Postgres => Cluster::Postgres(postgres::Cluster::start(rig, dir.path(), nodes)?),
        };
        let (shops, killed) = (Vec::new(), Vec::new());
        let site = Site { rig, cluster, tenants: tenants.to_vec(), shops, killed, dir };
        // Rookery learns its disk from how long flushes take, so that stays.
        site.cap_disks(Caps { iops: 0, mib: LOADING_MIB, ..rig.shape.disk })?;
        let databases = match &site.cluster {
            Cluster::Rookery(cluster) => cluster.create(tenants)?,
            Cluster::Postgres(cluster) => cluster.create(tenants).await?,
        };
        Ok((site, databases))
    }

    /// The `tenants` are at their peaks, the large ones first.
    pub async fn open(rig: &'a Rig, side: Side, nodes: usize, tenants: &[Tenant]) -> Result<Self> {
        let began = Instant::now();
        let (mut site, databases) = Site::empty(rig, side, nodes, tenants).await?;
        let created = began.elapsed();
        let mut jobs = tenants.iter().zip(databases).enumerate().map(|(at, (tenant, database))| {
            let database = database.secured_by(rig.tls.clone());
            let is_retirable = match rig.shape.retirable {
                Retirable::All => true,
                Retirable::Half => at.is_multiple_of(2),
                Retirable::None => false,
            };
            // The others have a driver that is not known. In failures they also refuse to be ended.
            let refuses = !is_retirable && rig.shape.has_zones;
            let database = if refuses { database.with_options(NOT_RETIRABLE) } else { database };
            let mut tenant = tenant.clone();
            tenant.habits.hides_driver = !is_retirable && !refuses;
            fill(tenant, database)
        });
        let large = tenants.partition_point(|it| it.class == Class::Large);
        let filled = at_once(LARGE_FILLED_AT_ONCE * nodes, jobs.by_ref().take(large)).await;
        site.shops = site.unless_a_node_ended(filled)?;
        let large_filled = began.elapsed();
        let filled = at_once(AT_ONCE * nodes, jobs).await;
        let filled = site.unless_a_node_ended(filled)?;
        site.shops.extend(filled);
        site.settle().await?;
        let [created, large, all] = [created, large_filled, began.elapsed()].map(|it| it.as_secs());
        eprintln!(
            "{side} on {nodes} nodes: tenants created after {created} s, the large ones filled after {large} s, all after {all} s"
        );
        Ok(site)
    }

    /// Leaves the load behind.
    pub async fn settle(&self) -> Result<()> {
        if let Cluster::Postgres(cluster) = &self.cluster {
            self.cap_disks(Caps { mib: LOADING_MIB, ..Caps::default() })?;
            cluster.tidy().await?;
        }
        self.await_quiet().await?;
        self.cap_disks(self.rig.shape.disk)
    }

    /// It has a directory for each node, named by its number.
    pub fn dir(&self) -> &std::path::Path {
        self.dir.path()
    }

    async fn await_quiet(&self) -> Result<()> {
        for _ in 0..QUIET_SECONDS_MAX {
            let before = self.read()?.disks.bytes;
            tokio::time::sleep(Duration::from_secs(1)).await;
            if self.read()?.disks.bytes - before < QUIET_BYTES {
                break;
            }
        }
        Ok(())
    }

    fn unless_a_node_ended<T>(&mut self, result: Result<T>) -> Result<T> {
        if let Cluster::Rookery(cluster) = &mut self.cluster {
            cluster.check_running()?;
        }
        result
    }

    /// Each node's processes, and its disk.
    pub fn machines(&self) -> Vec<(Vec<i32>, &Disk)> {
        match &self.cluster {
            Cluster::Rookery(cluster) => cluster.machines(),
            Cluster::Postgres(cluster) => cluster.machines(),
        }
    }

    /// Of each node, so far.
    pub fn flushes(&self) -> Result<Vec<u64>> {
        self.machines().iter().map(|(_, disk)| Ok(disk.counts()?.flushes)).collect()
    }

    /// The node that a new connection of that tenant would reach.
    pub async fn node_of(&self, tenant: usize) -> Result<usize> {
        let address = self.shops[tenant].0.resolved().await?.address();
        let is_there =
            |&node: &usize| address.starts_with(&format!("{}:", network::address_of(node)));
        (0..self.machines().len()).find(is_there).with_context(|| format!("{address} is no node"))
    }

    fn cap_disks(&self, caps: Caps) -> Result<()> {
        self.machines().iter().try_for_each(|(_, disk)| disk.cap(caps))
    }

    pub async fn kill(&mut self, node: usize) -> Result<()> {
        self.killed.push(node);
        match &mut self.cluster {
            Cluster::Rookery(cluster) => cluster.kill(node),
            Cluster::Postgres(cluster) => cluster.kill(node).await?,
        }
        Ok(())
    }

    /// How many transactions have ever failed after their BEGIN was answered.
    pub fn interrupted(&self) -> usize {
        self.shops.iter().map(|(_, books)| books.interrupted()).sum()
    }

    fn for_pools(&self, database: &Database) -> Database {
        let keeps_addresses = !self.rig.shape.addresses_kept.is_zero();
        if keeps_addresses { database.as_pools_reach_it() } else { database.clone() }
    }

    /// The tenants with traffic whose names lead to `node` just now, by their places.
    pub async fn named_at(&self, node: usize) -> Vec<(usize, Database)> {
        let awake = (0..self.shops.len()).filter(|&at| self.tenants[at].peak_tps > 0.0);
        let lookups = awake.map(async |at| {
            let is_there =
                self.shops[at].0.present_address().await == Some(network::address_of(node));
            is_there.then(|| (at, self.for_pools(&self.shops[at].0)))
        });
        stream::iter(lookups).buffered(AT_ONCE).filter_map(std::future::ready).collect().await
    }

    /// Opens pools of the size that the rate calls for, and starts the traffic.
    pub async fn start(&self, trial: Trial) -> Result<Running> {
        let is_lasting = |tenant: &Tenant| matches!(tenant.class, Class::Large | Class::Steady);
        let peak: f64 = self.tenants.iter().filter(|it| is_lasting(it)).map(|it| it.peak_tps).sum();
        let draw = u64::from(trial.tps) << 8 | u64::from(trial.round);
        let tenants = Vec::from_iter(self.tenants.iter().map(|tenant| {
            let share = if is_lasting(tenant) { f64::from(trial.tps) / peak } else { 1.0 };
            Tenant {
                peak_tps: tenant.peak_tps * share,
                seed: tenant.seed ^ draw << 32,
                ..tenant.clone()
            }
        }));
        let pools = tenants
            .iter()
            .cloned()
            .zip(self.shops.iter().map(|it| (self.for_pools(&it.0), it.1.clone())));
        let pools = pools.map(async |(tenant, (database, books))| {
            let (mut tellers, deadline) = (Vec::new(), Instant::now() + CONNECT_PATIENCE);
            while tellers.len() < tenant.connections() as usize {
                match Teller::open(&database, &tenant, tellers.len() as u32, books.clone()).await {
                    Err(_) if Instant::now() < deadline => tokio::time::sleep(PATIENCE).await,
                    teller => tellers.push(teller.with_context(|| tenant.name.clone())?),
                }
            }
            Ok(tellers)
        });
        let pools = at_once(AT_ONCE * self.machines().len(), pools).await?;

        let begun = Instant::now();
        let start = begun + Duration::from_secs(trial.warmup_seconds.into());
        let seconds = trial.seconds + trial.loss.map_or(0, |loss| loss.1);
        let end = start + Duration::from_secs(seconds.into());
        let (begun_unix, day) = (Duration::ZERO, Duration::from_hours(24));
        let surge = trial.surge_second.map(|it| start + Duration::from_secs(it.into()));
        let Trial { script, .. } = trial;
        let clock = Clock { begun, start, end, begun_unix, day, surge, script, patience: PATIENCE };
        let send = |(tenant, pool)| tokio::spawn(Traffic::new(tenant, clock).send(pool));
        Ok(Running { clock, samples: tenants.iter().zip(pools).map(send).collect(), tenants })
    }

    pub async fn run(&mut self, trial: Trial) -> Result<Outcome> {
        let outcome = self.measure(trial).await;
        self.unless_a_node_ended(outcome)
    }

    async fn measure(&mut self, trial: Trial) -> Result<Outcome> {
        let running = self.start(trial).await?;
        let (clock, unjudged) = (running.clock, trial.loss.map_or(0, |loss| loss.1));
        if let Some((node, _)) = trial.loss {
            sleep_until(clock.start).await;
            self.kill(node).await?;
        }
        sleep_until(clock.start + Duration::from_secs(unjudged.into())).await;
        let (began, before) = (Instant::now(), self.read()?);
        let trips = spawn_blocking(move || network::probe(clock.end.into_std())).await??;
        let (seconds, after) = (began.elapsed().as_secs_f64(), self.read()?);
        let judged = unjudged..unjudged + trial.seconds;
        let verdict = running.judge(&[judged]).await?.remove(0);

        let cpu =
            after.cpu.iter().zip(before.cpu).map(|(after, before)| after.saturating_sub(before));
        let cores = Vec::from_iter(cpu.map(|cpu| cpu.as_secs_f64() / seconds));
        let (nodes, each) = ((cores.len() - self.killed.len()) as f64, self.rig.shape.node_cores);
        let flushes = after.disks.flushes - before.disks.flushes;
        ensure!(
            flushes > 0 || verdict.done == 0,
            "no flush was seen, so the disks' caps are evaded"
        );
        let is_pinned = cores.iter().all(|&cores| cores < 1.2 * f64::from(each));
        ensure!(is_pinned, "a node used more cores than it has");
        let spare_idle =
            [0, 1].map(|it| after.spare_idle_seconds[it] - before.spare_idle_seconds[it]);
        let stolen_cores = (after.stolen_seconds - before.stolen_seconds) / seconds;
        let done_tps = verdict.done.max(1) as f64 / f64::from(trial.seconds);
        // The judge's limit is for a round trip of a millisecond.
        let added = self.rig.shape.round_trip().saturating_sub(Duration::from_millis(1));
        let usual =
            Vec::from_iter(trips.iter().map(|it| it.saturating_sub(added.as_micros() as u32)));
        Ok(Outcome {
            tps: trial.tps,
            void: verdict.void(&usual, 100.0 * stolen_cores / nodes / f64::from(each)),
            verdict,
            cpu_micros: 1e6 * cores.iter().sum::<f64>() / done_tps,
            busy_percent: cores.iter().map(|cores| 100.0 * cores / f64::from(each)).collect(),
            flushes_per_second: flushes as f64 / seconds / nodes,
            mib_per_second: (after.disks.bytes - before.disks.bytes) as f64 / MIB / seconds / nodes,
            spare_busy_percent: spare_idle.map(|idle| 100.0 - 100.0 * idle / seconds),
            memory_mib: match &self.cluster {
                Cluster::Rookery(cluster) => Some(cluster.memory_bytes()? >> 20),
                Cluster::Postgres(_) => None,
            },
            round_trip_ms: (millis(percentile(&trips, 50)), millis(percentile(&trips, 99))),
        })
    }

    fn read(&self) -> Result<Reading> {
        let (machines, kernel) = (self.machines(), KernelStats::current()?);
        let pids = machines.iter().flat_map(|it| it.0.clone()).collect();
        let mut each = Processes::new(pids).cpu_of_each()?.into_iter();
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let spare_idle_seconds = self.rig.spare_cores().map(|cores| {
            seconds(cores.iter().map(|&core| kernel.cpu_time[core].idle).sum()) / cores.len() as f64
        });
        let mut reading = Reading { spare_idle_seconds, ..Reading::default() };
        for (node, (pids, disk)) in machines.iter().enumerate() {
            reading.cpu.push(each.by_ref().take(pids.len()).sum());
            let Counts { flushes, bytes } = disk.counts()?;
            reading.disks.flushes += flushes;
            reading.disks.bytes += bytes;
            let stolen =
                self.rig.cores_of(node).iter().flat_map(|&core| kernel.cpu_time[core].steal);
            reading.stolen_seconds += seconds(stolen.sum());
        }
        Ok(reading)
    }

    /// Compares every tenant's data with what it was told, and returns a sentence for each difference.
    pub async fn audit(mut self) -> Result<Vec<String>> {
        let names = self.tenants.iter().map(|it| it.name.clone());
        let audits =
            names.zip(self.shops.iter().cloned()).map(|(name, it)| audit(name, it.0, it.1));
        let began = Instant::now();
        let wrong = at_once(AT_ONCE * self.machines().len(), audits).await;
        eprintln!("  audited in {} s", began.elapsed().as_secs());
        Ok(self.unless_a_node_ended(wrong)?.concat())
    }
}

impl Outcome {
    /// Whether the nodes wrote far more than the transactions account for.
    pub fn is_rewriting(&self) -> bool {
        self.mib_per_second * MIB > TRANSACTION_BYTES_MAX * f64::from(self.tps)
    }

    pub fn busiest(&self) -> usize {
        let busy = self.busy_percent.iter().enumerate();
        busy.max_by(|a, b| a.1.total_cmp(b.1)).map_or(0, |it| it.0)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { tps, verdict, cpu_micros, round_trip_ms: (p50, p99), .. } = self;
        writeln!(f, "{tps} tps {}: {verdict}", if verdict.passes() { "passes" } else { "FAILS" })?;
        let busy = Vec::from_iter(self.busy_percent.iter().map(|it| format!("{it:.0}"))).join(" ");
        write!(f, "      p50 {:.1} ms, waking {:.1}; ", verdict.all.p50_ms, verdict.waking.p50_ms)?;
        write!(f, "{cpu_micros:.0} us each; nodes {busy}% busy, ")?;
        write!(
            f,
            "{:.0} flushes and {:.1} MiB a second",
            self.flushes_per_second, self.mib_per_second
        )?;
        self.memory_mib.iter().try_for_each(|mib| write!(f, "; {mib} MiB of memory"))?;
        let ([clients, network], lag) = (self.spare_busy_percent, millis(verdict.lag_p99_micros));
        write!(f, "\n      network {network:.0}% busy, round trip {p50:.2} ms, p99 {p99:.2}; ")?;
        write!(f, "clients {clients:.0}% busy, lag p99 {lag:.1} ms")?;
        if !verdict.passes() {
            write!(f, "\n      late in each second: {:?}", verdict.late_by_second)?;
        }
        self.void.iter().try_for_each(|why| write!(f, "\n      VOID: {why}"))
    }
}
