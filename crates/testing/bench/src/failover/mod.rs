//! kill -9 under load: how long commits stop, and whether any is lost or doubled.
//!
//! Writers connect through every node's own address and record what they are told of each commit.
//! The tenant's leader is killed and later restarted, as many times as asked, and then all nodes at
//! once. At the end the records are compared with the rows.
//!
//! Commits have resumed when one that was *sent* after the kill is acknowledged. One that was
//! already under way proves nothing.

pub mod outage;
mod writer;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use self::writer::{Outcome, Record, Writer};
use crate::local::{Api, LocalCluster};
use crate::report;
use crate::round_trip::RoundTrip;

const TENANT_SIZE_BYTES: u64 = 10 << 30;
const TENANT_TPS: u32 = 100_000;
const LAST_ANSWER_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    /// The tenant to create.
    #[arg(long, default_value = "failover")]
    name: String,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    clients_per_node: u32,
    /// How many times to kill the leader, before killing all nodes.
    #[arg(long, default_value_t = 3)]
    leader_kills: u32,
    /// How long a killed leader stays down, and how long the load runs between kills.
    #[arg(long, default_value_t = 5)]
    pause_seconds: u64,
}

pub async fn run(options: Options) -> Result<Report> {
    let status = options.round_trip.impose_on(&options.cluster).await?;
    let api = status.api();
    let database = api.create(&options.name, TENANT_SIZE_BYTES, TENANT_TPS)?;
    let writer_count = status.nodes.len() * options.clients_per_node as usize;
    writer::create_tables(&database.connect().await?, writer_count).await?;

    let stop = Arc::new(AtomicBool::new(false));
    let mut writers = Vec::new();
    for (id, node) in (0..).zip(status.nodes.iter().cycle().take(writer_count)) {
        let writer = Writer::new(id, node.index, database.at(&node.sql)?);
        writers.push(tokio::spawn(writer.write_until(stop.clone())));
    }
    let started = Instant::now();
    let kills = kill_nodes(&options, &api).await?;
    stop.store(true, Ordering::Relaxed);
    let seconds = started.elapsed().as_secs_f64();

    let mut records = Vec::new();
    for writer in writers {
        let ended = timeout(LAST_ANSWER_PATIENCE, writer).await;
        records.push(ended.context("a writer is still waiting for an answer")???);
    }
    let client = database.connect().await?;
    let mut wrong = Vec::new();
    for record in &records {
        wrong.extend(record.audit(&client).await?);
        wrong.extend(undue_disconnection(record, &kills));
    }
    let kills = kills.iter().map(|kill| kill.judge(&records, &mut wrong)).collect();
    let count = |outcome| records.iter().flat_map(|record| record.with(outcome)).count();
    Ok(Report {
        writers: writer_count,
        seconds,
        acknowledged: count(Outcome::Acknowledged),
        refused: count(Outcome::Refused),
        unknown: count(Outcome::Unknown),
        kills,
        wrong,
    })
}

async fn kill_nodes(options: &Options, api: &Api) -> Result<Vec<Kill>> {
    let (cluster, pause) = (&options.cluster, Duration::from_secs(options.pause_seconds));
    let mut kills = Vec::new();
    sleep(pause).await;
    for round in 0..=options.leader_kills {
        let of_leader = round < options.leader_kills;
        let mut victims = cluster.all_up().await?.nodes;
        if of_leader {
            let leader = api.leader(&options.name)?;
            victims.retain(|node| node.index == leader);
        }
        let began = Instant::now();
        let killed = cluster.kill(&victims).await?;
        if of_leader {
            sleep(pause).await;
        }
        let restarted = Instant::now();
        for node in &victims {
            cluster.start(node.index).await?;
        }
        cluster.all_up().await?;
        let caught_up = Instant::now();
        sleep(pause).await;
        let nodes = victims.iter().map(|node| node.index).collect();
        let ended = Instant::now();
        kills.push(Kill { nodes, of_leader, began, killed, restarted, caught_up, ended });
    }
    Ok(kills)
}

/// A writer may lose its connection only while its own node is down.
fn undue_disconnection(record: &Record, kills: &[Kill]) -> Option<String> {
    let excused = |moment: &Instant| {
        let down = |kill: &Kill| (kill.began..kill.caught_up).contains(moment);
        kills.iter().any(|kill| kill.nodes.contains(&record.node) && down(kill))
    };
    let (_, error) = record.disconnections.iter().find(|(moment, _)| !excused(moment))?;
    Some(format!("writer {} lost its connection to live node {}: {error}", record.id, record.node))
}

struct Kill {
    nodes: Vec<usize>,
    of_leader: bool,
    /// Just before the signals were sent.
    began: Instant,
    /// Just after.
    killed: Instant,
    restarted: Instant,
    caught_up: Instant,
    ended: Instant,
}

impl Kill {
    fn judge(&self, records: &[Record], wrong: &mut Vec<String>) -> KillFigures {
        // After a leader's death the other nodes' writers must resume without its help.
        let deadline = if self.of_leader { self.restarted } else { self.ended };
        let watched = || {
            records.iter().filter(|record| !(self.of_leader && self.nodes.contains(&record.node)))
        };
        let resumed = watched().map(|record| {
            let first = record.with(Outcome::Acknowledged).find(|write| write.sent > self.killed);
            first.map(|write| write.answered).filter(|answered| *answered < deadline)
        });
        let resumed: Option<Vec<Instant>> = resumed.collect();
        if resumed.is_none() {
            wrong.push(format!("not every writer resumed after nodes {:?} died", self.nodes));
        }
        let resumed = resumed.unwrap_or_default();
        let since_kill = |moment: &Instant| (*moment - self.began).as_secs_f64();
        let during = |moment: &Instant| (self.began..self.ended).contains(moment);
        let errors = watched().flat_map(|record| &record.writes);
        let errors = errors.filter(|write| write.outcome != Outcome::Acknowledged);
        let disconnections = watched().flat_map(|record| &record.disconnections);
        KillFigures {
            nodes: self.nodes.clone(),
            first_commit_seconds: resumed.iter().min().map(since_kill),
            last_writer_seconds: resumed.iter().max().map(since_kill),
            catch_up_seconds: (self.caught_up - self.restarted).as_secs_f64(),
            writers: watched().count(),
            errors: errors.filter(|write| during(&write.answered)).count(),
            disconnections: disconnections.filter(|(moment, _)| during(moment)).count(),
        }
    }
}

/// Of the writers on the surviving nodes, or of all when none survived.
#[derive(Serialize)]
struct KillFigures {
    nodes: Vec<usize>,
    /// From the kill until commits resumed.
    first_commit_seconds: Option<f64>,
    /// From the kill until they had resumed for every writer.
    last_writer_seconds: Option<f64>,
    /// From the restart until every node was up.
    catch_up_seconds: f64,
    writers: usize,
    errors: usize,
    disconnections: usize,
}

#[derive(Serialize)]
pub struct Report {
    writers: usize,
    seconds: f64,
    acknowledged: usize,
    refused: usize,
    unknown: usize,
    kills: Vec<KillFigures>,
    wrong: Vec<String>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { writers, seconds, acknowledged, refused, unknown, .. } = self;
        write!(f, "{writers} writers for {seconds:.0} s: {acknowledged} commits acknowledged, ")?;
        writeln!(f, "{refused} refused, {unknown} unknown")?;
        writeln!(f, "killed      first commit  all writers  caught up  writers  errors  cut off")?;
        let show = |seconds: Option<f64>| seconds.map_or("never".into(), |s| format!("{s:.2} s"));
        for kill in &self.kills {
            write!(
                f,
                "{:<12}{:>12}",
                format!("{:?}", kill.nodes),
                show(kill.first_commit_seconds)
            )?;
            write!(f, "{:>13}{:>9.2} s", show(kill.last_writer_seconds), kill.catch_up_seconds)?;
            writeln!(f, "{:>9}{:>8}{:>9}", kill.writers, kill.errors, kill.disconnections)?;
        }
        if self.wrong.is_empty() {
            writeln!(f, "Nothing was lost or doubled, and live nodes kept their connections.")?;
        }
        Ok(())
    }
}
