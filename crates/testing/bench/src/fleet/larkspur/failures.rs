//! What tenants notice of ordinary failures at one rate, each beside its goal: a rolling upgrade and restart,
//! a kill, a zone's loss and return, and a node that is frozen or starved.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use procfs::{CurrentSI, KernelStats};
use rustix::process::Signal;
use serde::Serialize;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::judge::Verdict;
use super::site::{Cluster, Site, Trial};
use super::summary::Finding;
use super::{COPIES, Run, Side, rookery};
use crate::database::Database;
use crate::fleet::session::Session;
use crate::fleet::traffic::PATIENCE;

/// A rolling restart begins with the next node this often, or as soon as the last is up.
const TURN: Duration = Duration::from_secs(14);
/// The node that is killed. The one that is frozen or starved has most sessions, since this may by then have none.
const VICTIM: usize = 1;
/// A starved node is stopped for this long, and then runs for as long.
const STARVING: Duration = Duration::from_millis(40);
/// So many of a frozen node's tenants get a new client, one in each such time from the moment that it freezes.
const NEWCOMERS: usize = 20;
const NEWCOMER_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Nothing,
    RollingUpgrade,
    RollingRestart,
    Kill,
    NodeReturn,
    ZoneLoss,
    ZoneReturn,
    Freeze,
    Starvation,
}

#[derive(Serialize)]
pub struct Episode {
    event: Event,
    /// From the event's start until a trial's length after its end.
    verdict: Verdict,
    /// Those in which over 1% of the transactions were late.
    bad_seconds: Vec<usize>,
    /// The transactions that were refused, given up, or of unknown outcome.
    failed: usize,
    /// Those of them whose BEGIN had been answered.
    interrupted: usize,
    /// For a node that is frozen or starved.
    parties: Option<Parties>,
    /// Of each node, near the end.
    sessions: Vec<u64>,
    /// Of each node's cores, in each second.
    busy_percent: Vec<Vec<u64>>,
}

#[derive(Serialize)]
struct Parties {
    /// The end of the last second in which over 1% were late of the tenants whose names led to the node.
    own_late_until_second: usize,
    others: Verdict,
    /// The longest that a new client of one of the former took to be answered.
    newcomer_millis: Option<u128>,
}

impl Episode {
    /// And whether it was met.
    fn goal(&self) -> (&'static str, bool) {
        let bad_seconds = self.bad_seconds.len();
        match (self.event, &self.parties) {
            (Event::Freeze, Some(it)) => (
                "its clients served within 5 s, new ones within 1 s, and the others within the limit",
                it.own_late_until_second <= 5
                    && it.newcomer_millis <= Some(1000)
                    && it.others.passes(),
            ),
            (_, Some(it)) => {
                ("its tenants within the limit after 3 s", it.own_late_until_second <= 3)
            }
            (Event::Kill | Event::ZoneLoss, _) => ("one bad second", bad_seconds <= 1),
            (Event::NodeReturn | Event::ZoneReturn, _) => ("no bad second", bad_seconds == 0),
            _ => ("no bad second, and no failure", bad_seconds + self.failed == 0),
        }
    }
}

impl Run<'_> {
    pub(super) async fn failures(&mut self) -> Result<Finding> {
        let (tps, nodes) = (self.options.rate, usize::from(self.options.nodes_min));
        let mut site = Site::open(self.rig, Side::Rookery, nodes, &self.tenants).await?;
        let mut episodes = Vec::new();
        for &event in super::or_all(&self.options.event) {
            if event == Event::RollingUpgrade && self.rig.shape.upgrade_from.is_none() {
                continue;
            }
            let trial = self.options.trial(tps, episodes.len() as u32, episodes.is_empty());
            let episode = self.undergo(&mut site, event, trial).await?;
            let Episode { verdict, sessions, busy_percent, .. } = &episode;
            eprintln!("  {episode}\n      late in each second: {:?}", verdict.late_by_second);
            eprintln!("      sessions at each node: {sessions:?}");
            for (node, percent) in busy_percent.iter().enumerate() {
                eprintln!("      node {node}, percent busy in each second: {percent:?}");
            }
            self.summary.void.extend(verdict.void(&[], 0.0));
            episodes.push(episode);
        }
        cluster_of(&mut site).decisions().iter().for_each(|decisions| eprintln!("{decisions}"));
        self.summary.wrong.extend(site.audit().await?);
        Ok(Finding::Failures { tps, nodes, episodes })
    }

    /// `own` are the tenants of the `busiest` node. Returns their new clients, if it is frozen.
    async fn strike(
        &self,
        cluster: &mut rookery::Cluster,
        event: Event,
        (busiest, own): (usize, &[(usize, Database)]),
        Range { start, end }: Range<Instant>,
    ) -> Result<JoinSet<Duration>> {
        let (rig, nodes) = (self.rig, usize::from(self.options.nodes_min));
        let mut newcomers = JoinSet::new();
        match event {
            Event::Nothing => {}
            Event::RollingUpgrade | Event::RollingRestart => {
                cluster.program = rig.shape.rookery.path()?.canonicalize()?;
                for node in 0..nodes {
                    sleep_until(start + TURN * node as u32).await;
                    cluster.stop(node)?;
                    cluster.restart_dead(rig)?;
                }
                if event == Event::RollingUpgrade {
                    cluster.operate("fleet upgrade")?;
                }
            }
            Event::Kill => cluster.kill(VICTIM),
            Event::ZoneLoss => (0..nodes).step_by(COPIES).for_each(|node| cluster.kill(node)),
            Event::NodeReturn | Event::ZoneReturn => cluster.restart_dead(rig)?,
            Event::Freeze => {
                cluster.signal(busiest, Signal::STOP)?;
                for (turn, (_, database)) in (0..).zip(own.iter().take(NEWCOMERS)) {
                    newcomers
                        .spawn(time_newcomer(database.clone(), start + NEWCOMER_INTERVAL * turn));
                }
            }
            Event::Starvation => {
                while Instant::now() + Duration::from_secs(1) < end {
                    for signal in [Signal::STOP, Signal::CONT] {
                        cluster.signal(busiest, signal)?;
                        sleep(STARVING).await;
                    }
                }
            }
        }
        Ok(newcomers)
    }

    async fn undergo(&self, site: &mut Site<'_>, event: Event, trial: Trial) -> Result<Episode> {
        let (rig, nodes) = (self.rig, usize::from(self.options.nodes_min));
        let is_rolling = matches!(event, Event::RollingUpgrade | Event::RollingRestart);
        let seconds = trial.seconds + u16::from(is_rolling) * nodes as u16 * TURN.as_secs() as u16;
        let interrupted_before = site.interrupted();
        let running = site.start(Trial { seconds, ..trial }).await?;
        let (start, end) = (running.clock.start, running.clock.end);
        let has_parties = matches!(event, Event::Freeze | Event::Starvation);
        let busiest = cluster_of(site).fleet()?.busiest().unwrap_or(VICTIM);
        let own = if has_parties { site.named_at(busiest).await } else { Vec::new() };
        let cores = Vec::from_iter((0..nodes).map(|node| rig.cores_of(node).to_vec()));
        let busy_percent = spawn_blocking(move || watch_cores(&cores, start, seconds));
        sleep_until(start).await;
        let cluster = cluster_of(site);
        let newcomers = self.strike(cluster, event, (busiest, &own), start..end).await?;
        ensure!(Instant::now() < end, "the traffic ended first; give more --seconds");
        sleep_until(end - Duration::from_millis(500)).await;
        if event == Event::Freeze {
            sleep_until(end).await;
            cluster.signal(busiest, Signal::CONT)?;
        }
        let sessions = cluster.sessions().unwrap_or_default();
        let (tenants, samples) = running.samples().await?;
        let judge = |is_judged: &dyn Fn(usize) -> bool| {
            let of =
                |(at, samples): (_, &Vec<_>)| if is_judged(at) { samples.clone() } else { vec![] };
            Verdict::of(&tenants, &Vec::from_iter(samples.iter().enumerate().map(of)), 0..seconds)
        };
        let is_own = |at| own.iter().any(|it| it.0 == at);
        let newcomer_millis = newcomers.join_all().await.iter().map(Duration::as_millis).max();
        let parties = has_parties.then(|| Parties {
            own_late_until_second: judge(&is_own).bad_seconds().last().map_or(0, |it| it + 1),
            others: judge(&|at| !is_own(at)),
            newcomer_millis,
        });
        let verdict = judge(&|_| true);
        let failed =
            samples.iter().flatten().filter(|it| u128::from(it.micros) == PATIENCE.as_micros());
        let (failed, interrupted) = (failed.count(), site.interrupted() - interrupted_before);
        let bad_seconds = verdict.bad_seconds();
        let busy_percent = busy_percent.await??;
        Ok(Episode {
            event,
            verdict,
            bad_seconds,
            failed,
            interrupted,
            parties,
            sessions,
            busy_percent,
        })
    }
}

/// How busy each set of cores is in each second, in percent.
fn watch_cores(sets: &[Vec<usize>], start: Instant, seconds: u16) -> Result<Vec<Vec<u64>>> {
    let idle_at = |second: u16| {
        let due = start + Duration::from_secs(second.into());
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        Ok(Vec::from_iter(KernelStats::current()?.cpu_time.iter().map(|core| core.idle)))
    };
    let ticks = (0..=seconds).map(idle_at).collect::<Result<Vec<_>>>()?;
    let busy = |cores: &[usize], pair: &[Vec<u64>]| {
        let idle: u64 = cores.iter().map(|&core| pair[1][core] - pair[0][core]).sum();
        100_u64.saturating_sub(100 * idle / procfs::ticks_per_second() / cores.len() as u64)
    };
    Ok(sets.iter().map(|cores| ticks.windows(2).map(|pair| busy(cores, pair)).collect()).collect())
}

async fn time_newcomer(database: Database, due: Instant) -> Duration {
    sleep_until(due).await;
    let ask =
        async || Session::open(&database).await?.command("SELECT FROM accounts WHERE id = 0").await;
    while ask().await.is_err() && due.elapsed() < PATIENCE {
        sleep(NEWCOMER_INTERVAL).await;
    }
    due.elapsed()
}

fn cluster_of<'a>(site: &'a mut Site<'_>) -> &'a mut rookery::Cluster {
    let Cluster::Rookery(cluster) = &mut site.cluster else { unreachable!() };
    cluster
}

impl fmt::Display for Episode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Episode { event, verdict, bad_seconds, failed, interrupted, parties, .. } = self;
        let name = clap::ValueEnum::to_possible_value(event).expect("none is hidden");
        let (goal, is_met) = self.goal();
        writeln!(
            f,
            "{} {} its goal of {goal}",
            name.get_name(),
            if is_met { "meets" } else { "MISSES" }
        )?;
        write!(
            f,
            "      bad seconds: {bad_seconds:?}; {failed} failed, {interrupted} after BEGIN; {verdict}"
        )?;
        if let Some(Parties { own_late_until_second, others, newcomer_millis }) = parties {
            write!(f, "\n      its own tenants were late until second {own_late_until_second}")?;
            newcomer_millis
                .iter()
                .try_for_each(|it| write!(f, ", and a new client took {it} ms"))?;
            write!(f, "; the others: {others}")?;
        }
        Ok(())
    }
}
