//! How long tenants wait when the node that leads them is killed, paused, cut off or told to stop.
//!
//! A few busy tenants take all the load that the cluster will bear, in closed loops. Any number of
//! quiet ones commit now and then, and every one that the victim led wants to at the moment of the
//! fault. The victim is the node that leads the most, and writers connect through the others.
//!
//! A tenant has resumed when a commit that was sent after the fault is acknowledged.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::Signal;
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::writer::{self, Outcome, Record, Writer};
use super::{LAST_ANSWER_PATIENCE, TENANT_SIZE_BYTES, TENANT_TPS};
use crate::chaos::Rig;
use crate::database::Database;
use crate::latency::{Latencies, Percentiles};
use crate::local::{LocalCluster, Node, Status};
use crate::report;

const CALLS_AT_ONCE: usize = 32;
const QUIET_TPS: u32 = 10;
const QUIET_REST: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    Kill,
    Pause,
    Cut,
    /// No writer may see an error. Nodes take turns at this, as in a rolling restart.
    Terminate,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// In this order.
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,cut,terminate")]
    faults: Vec<Fault>,
    #[arg(long, default_value_t = 6)]
    busy_tenants: usize,
    /// For each busy tenant.
    #[arg(long, default_value_t = 16)]
    clients: usize,
    /// Every second busy tenant is split into this many, by hash.
    #[arg(long, default_value_t = 3)]
    partitions: usize,
    #[arg(long, default_value_t = 0)]
    quiet_tenants: usize,
    /// How long the load runs before each fault, and how long the fault lasts.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

struct Tenant {
    name: String,
    database: Database,
    is_busy: bool,
    writers: usize,
}

pub async fn run(mut options: Options) -> Result<Report> {
    let rig = match options.faults.contains(&Fault::Cut) {
        true => Some(Rig::install(&mut options.cluster).await?),
        false => None,
    };
    let (options, status) = (&options, &options.cluster.all_up().await?);
    let tenants = stream::iter(0..options.busy_tenants + options.quiet_tenants);
    let tenants = tenants.map(|number| create(options, status, number)).buffered(CALLS_AT_ONCE);
    let tenants: Vec<Tenant> = tenants.try_collect().await?;
    let mut report = Report { outages: Vec::new(), wrong: Vec::new() };
    for number in 0..options.faults.len() {
        let round = Round { options, rig: rig.as_ref(), tenants: &tenants, number };
        report.outages.push(round.play(&mut report.wrong).await?);
    }
    Ok(report)
}

async fn create(options: &Options, status: &Status, number: usize) -> Result<Tenant> {
    let (name, is_busy) = (format!("outage_{number}"), number < options.busy_tenants);
    let (tps, writers) = if is_busy { (TENANT_TPS, options.clients) } else { (QUIET_TPS, 1) };
    let (api, wanted) = (status.api(), name.clone());
    let database = spawn_blocking(move || api.create(&wanted, TENANT_SIZE_BYTES, tps)).await??;
    writer::create_tables(&database.connect().await?, writers * options.faults.len()).await?;
    if is_busy && number % 2 == 1 && options.partitions > 1 {
        let split = format!("db split {name} --partitions {} --by hash --wait", options.partitions);
        options.cluster.operate(status, &split).await?;
    }
    Ok(Tenant { name, database, is_busy, writers })
}

struct Round<'a> {
    options: &'a Options,
    rig: Option<&'a Rig>,
    tenants: &'a [Tenant],
    number: usize,
}

impl Round<'_> {
    async fn play(&self, wrong: &mut Vec<String>) -> Result<Outage> {
        let (cluster, fault) = (&self.options.cluster, self.options.faults[self.number]);
        let status = cluster.all_up().await?;
        let leaders = self.leaders(&status).await?;
        let led_by = |node: usize| leaders.iter().filter(|&&leader| leader == node).count();
        let (count, mut others) = (status.nodes.len(), status.nodes);
        match fault {
            Fault::Terminate => others.rotate_right(self.number % count),
            _ => others.sort_by_key(|node| led_by(node.index)),
        }
        let victim = others.pop().context("the cluster has no node")?;

        let (stop, bell) = (Arc::new(AtomicBool::new(false)), watch::Sender::new(()));
        let (mut writers, mut doors) = (Vec::new(), others.iter().cycle());
        let tenants = self.tenants.iter().zip(&leaders);
        for (tenant, &leader) in tenants.filter(|&(it, &at)| it.is_busy || at == victim.index) {
            let ids = self.number * tenant.writers..(self.number + 1) * tenant.writers;
            for (id, door) in ids.zip(&mut doors) {
                let mut writer = Writer::new(id as i32, door.index, tenant.database.at(&door.sql)?);
                writer.rest = (!tenant.is_busy).then(|| (QUIET_REST, bell.subscribe()));
                let writing = tokio::spawn(writer.write_until(stop.clone()));
                writers.push(async move {
                    let record = timeout(LAST_ANSWER_PATIENCE, writing).await;
                    anyhow::Ok((tenant, leader, record.context("a writer gets no answer")???))
                });
            }
        }
        let period = Duration::from_secs(self.options.seconds);
        sleep(period + QUIET_REST * u32::from(self.options.quiet_tenants > 0)).await;
        let struck = self.strike(fault, &victim, &others, &bell).await?;
        cluster.all_up().await?;
        stop.store(true, Ordering::Relaxed);
        bell.send_replace(());
        let records = try_join_all(writers).await?;

        let audits = stream::iter(&records).map(|(tenant, _, record)| async {
            record.audit(&tenant.database.connect().await?).await
        });
        wrong.extend(audits.buffered(CALLS_AT_ONCE).try_concat().await?);
        let outage = Outage::judge(fault, victim.index, struck, &records);
        if fault == Fault::Terminate && outage.errors > 0 {
            let error = records.iter().find_map(|(.., record)| record.first_error.as_ref());
            wrong.push(format!("stopping node {} caused errors: {error:?}", victim.index));
        }
        wrong.extend(
            records.iter().find_map(|(.., record)| super::undue_disconnection(record, &[])),
        );
        Ok(outage)
    }

    async fn leaders(&self, status: &Status) -> Result<Vec<usize>> {
        let leaders = stream::iter(self.tenants).map(async |tenant| {
            let (api, name) = (status.api(), tenant.name.clone());
            spawn_blocking(move || api.leader(&name)).await?
        });
        leaders.buffered(CALLS_AT_ONCE).try_collect().await
    }

    /// Returns when the fault is over, and says when it began.
    async fn strike(
        &self,
        fault: Fault,
        victim: &Node,
        others: &[Node],
        bell: &watch::Sender<()>,
    ) -> Result<Instant> {
        let rig = || self.rig.expect("it was installed for the cuts");
        match fault {
            Fault::Kill => victim.signal(Signal::KILL)?,
            Fault::Pause => victim.signal(Signal::STOP)?,
            Fault::Cut => rig().isolate(victim, others),
            Fault::Terminate => victim.signal(Signal::TERM)?,
        }
        let struck = Instant::now();
        bell.send_replace(());
        sleep(Duration::from_secs(self.options.seconds)).await;
        match fault {
            Fault::Pause => victim.signal(Signal::CONT)?,
            Fault::Cut => rig().heal(),
            Fault::Kill | Fault::Terminate => self.options.cluster.start(victim.index).await?,
        }
        Ok(struck)
    }
}

#[derive(Serialize)]
struct Outage {
    fault: Fault,
    node: usize,
    /// Of all tenants together, in the second before.
    commits_per_second: usize,
    /// From the fault until a tenant resumed, over the tenants that the node led.
    resumed: Percentiles,
    /// The same for the unluckiest writer of any tenant.
    last_writer_ms: f64,
    errors: usize,
}

impl Outage {
    /// Each record comes with its tenant, and the node that led that.
    fn judge(
        fault: Fault,
        node: usize,
        struck: Instant,
        records: &[(&Tenant, usize, Record)],
    ) -> Outage {
        let wait = |(.., record): &(_, _, Record)| {
            let first = record.with(Outcome::Acknowledged).find(|write| write.sent > struck);
            first.map_or(LAST_ANSWER_PATIENCE, |write| write.answered - struck)
        };
        let tenants = records.chunk_by(|one, other| one.0.name == other.0.name);
        let led = tenants.filter(|writers| writers[0].1 == node);
        let resumed: Latencies = led.flat_map(|writers| writers.iter().map(wait).min()).collect();
        let writes = || records.iter().flat_map(|(.., record)| &record.writes);
        let before = struck - Duration::from_secs(1)..struck;
        Outage {
            fault,
            node,
            commits_per_second: writes().filter(|write| before.contains(&write.answered)).count(),
            resumed: resumed.percentiles(),
            last_writer_ms: records.iter().map(wait).max().unwrap_or_default().as_secs_f64() * 1e3,
            errors: writes().filter(|write| write.outcome != Outcome::Acknowledged).count(),
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    outages: Vec<Outage>,
    wrong: Vec<String>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Until the tenants that the node led had committed again:")?;
        writeln!(f, "fault     node  load tps{}  last writer   errors", Percentiles::HEADING)?;
        self.outages.iter().try_for_each(|it| {
            let fault = format!("{:?}", it.fault).to_lowercase();
            write!(f, "{fault:<10}{:>4}{:>10}{}", it.node, it.commits_per_second, it.resumed)?;
            writeln!(f, "{:>10.0} ms{:>9}", it.last_writer_ms, it.errors)
        })
    }
}
