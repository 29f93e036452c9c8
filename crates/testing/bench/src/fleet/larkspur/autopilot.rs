//! The autopilot at work, with a host that switches machines on and off as it asks, and gives no other order.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::judge::Verdict;
use super::rig::Rig;
use super::rookery::{self, Power};
use super::site::{Cluster, Site, Trial};
use super::summary::Finding;
use super::{COPIES, Options, Run, Side};
use crate::fleet::roll::{Class, Roll, Tenant};
use crate::fleet::traffic::{Clock, PATIENCE, Sample};
use crate::fleet::verdict::LIMIT_MICROS;
use crate::laps::Stage;

const WINDOW_SECONDS: u16 = 30;
const SURGE_WINDOW_SECONDS: u16 = 5;
const BOOT: Duration = Duration::from_secs(30);
/// The day is preceded by so much of its trough, in which the nodes that start empty are switched off.
const NIGHT_SECONDS: u16 = 60;
/// The shops' share of their peak at each share of the day: a trough, a surge, a ramp, the peak and an evening.
const SHOPS: [(f64, f64); 9] = [
    (0.15, 0.125),
    (0.15, 0.5),
    (0.25, 0.5),
    (0.25, 0.125),
    (0.3, 0.125),
    (0.5, 1.0),
    (0.65, 1.0),
    (0.7, 0.25),
    (1.0, 0.25),
];
const GROWING: [(f64, f64); 2] = [(0.8, 0.0), (0.95, 1.0)];
const LOGGING: Range<f64> = 0.725..0.825;
const LOSS: f64 = 0.575;
/// Of what a node carries. Followers do part of that work, so a leader alone could carry half as much again.
const GROWN_NODES: f64 = 1.6;

#[derive(Serialize)]
pub struct Flight {
    tps: u32,
    /// How many machines were on, from each second at which that changed. Those of the warm-up are negative.
    changes: Vec<(i64, usize)>,
    /// From the end of the warm-up.
    node_seconds: usize,
    oracle_node_seconds: Option<usize>,
    windows: usize,
    /// The first seconds of those that fail as a trial would.
    windows_over: Vec<u16>,
    /// One for each tenant and window in which it sent anything.
    tenant_windows: usize,
    tenant_windows_over: usize,
    /// The same two, for each class of tenants.
    classes: BTreeMap<Class, (usize, usize)>,
}

impl fmt::Display for Flight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Flight { tps, node_seconds, windows, windows_over, tenant_windows, .. } = self;
        let changes = self.changes.iter().map(|(second, nodes)| format!("{nodes} from {second} s"));
        writeln!(
            f,
            "at up to {tps} tps the nodes that ran were {}",
            Vec::from_iter(changes).join(", ")
        )?;
        write!(f, "{:12}that is {node_seconds} node-seconds", "")?;
        if let Some(oracle) = self.oracle_node_seconds {
            write!(
                f,
                ", or {:.2} times an oracle's {oracle}",
                *node_seconds as f64 / oracle as f64
            )?;
        }
        let kept = 100.0 - 100.0 * self.tenant_windows_over as f64 / *tenant_windows as f64;
        write!(
            f,
            "\n{:12}{kept:.2}% of {tenant_windows} windows of single tenants kept the limit",
            ""
        )?;
        f.write_str(if kept < 99.0 { ", which is TOO FEW" } else { "" })?;
        write!(f, "; {} of the fleet's {windows} did not {windows_over:?}", windows_over.len())?;
        let classes =
            self.classes.iter().map(|(class, (all, over))| format!("{class} {over} of {all}"));
        write!(f, "\n{:12}over the limit: {}", "", Vec::from_iter(classes).join(", "))
    }
}

fn along(curve: &[(f64, f64)], at: f64) -> f64 {
    let next = curve.partition_point(|it| it.0 <= at);
    let (from, to) = (curve[next.saturating_sub(1)], curve[next.min(curve.len() - 1)]);
    if to.0 > from.0 { from.1 + (to.1 - from.1) * (at - from.0) / (to.0 - from.0) } else { from.1 }
}

/// The share of its peak that a tenant sends at that share of the day.
fn day(class: Class, at: f64) -> f64 {
    match class {
        Class::LogHeavy => f64::from(LOGGING.contains(&at)),
        Class::Growing => along(&GROWING, at),
        _ => along(&SHOPS, at),
    }
}

/// In each window, the fewest nodes that carry its highest rate if work divided perfectly, and a spare.
fn oracle(tps: u32, node_tps: f64, seconds: u16) -> usize {
    let nodes = |second: u16| {
        let at = (f64::from(second) + 0.5) / f64::from(seconds);
        day(Class::Steady, at) * f64::from(tps) / node_tps + day(Class::Growing, at) * GROWN_NODES
    };
    let each = Vec::from_iter((0..seconds).map(|it| (nodes(it).ceil() as usize).max(COPIES) + 1));
    each.chunks(WINDOW_SECONDS.into()).map(|it| it.len() * it.iter().max().unwrap_or(&0)).sum()
}

#[derive(Default)]
struct Host {
    keeps_spares: bool,
    /// Until when each machine boots. It is paid for meanwhile.
    booting: BTreeMap<usize, Instant>,
    loss: Option<Instant>,
    changes: Vec<(i64, usize)>,
    node_seconds: usize,
}

impl Host {
    async fn attend(
        &mut self,
        cluster: &mut rookery::Cluster,
        rig: &Rig,
        clock: Clock,
    ) -> Result<()> {
        let mut now = clock.begun;
        let start = SystemTime::now() + (clock.start - Instant::now());
        eprintln!("  second 0 is at {:.1?} of Unix time", start.duration_since(UNIX_EPOCH)?);
        while now < clock.end {
            sleep_until(now).await;
            cluster.check_running()?;
            for (node, _) in self.booting.extract_if(.., |_, until| *until <= now) {
                cluster.switch_on(rig, node)?;
            }
            let second =
                (now - clock.start).as_secs() as i64 - (clock.start - now).as_secs() as i64;
            let on = cluster.running().len() + self.booting.len();
            self.node_seconds += if now >= clock.start { on } else { 0 };
            if self.changes.last().is_none_or(|it| it.1 != on) {
                self.changes.push((second, on));
            }
            // An overloaded cluster may not answer.
            if let Some(Ok(fleet)) =
                (now.elapsed() < Duration::from_secs(1)).then(|| cluster.fleet())
            {
                if second % 5 == 0 {
                    eprintln!("  {second:>4} s: {fleet}");
                }
                self.obey(cluster, &fleet, now)?;
            }
            now += Duration::from_secs(1);
        }
        Ok(())
    }

    fn obey(
        &mut self,
        cluster: &mut rookery::Cluster,
        fleet: &rookery::Status,
        now: Instant,
    ) -> Result<()> {
        for node in fleet.nodes_that_are(Power::MayStop) {
            if !self.keeps_spares && cluster.running().contains(&node) {
                cluster.stop(node)?;
            }
        }
        if self.loss.take_if(|at| *at <= now).is_some() {
            let node = fleet.busiest().context("no node runs")?;
            eprintln!("  killing node {node}");
            cluster.kill(node);
        }
        let running = cluster.running();
        for node in fleet.nodes_that_are(Power::Off).filter(|it| !running.contains(it)) {
            if running.len() + self.booting.len() < fleet.nodes_wanted {
                self.booting.entry(node).or_insert(now + BOOT);
            }
        }
        Ok(())
    }
}

/// How many windows of single tenants there are, and for each that is over the limit the transaction that took it there.
fn tenant_windows(samples: &[Vec<Sample>]) -> (usize, Vec<Sample>) {
    let mut windows = BTreeMap::<_, (usize, Vec<Sample>)>::new();
    for (tenant, samples) in samples.iter().enumerate() {
        for it in samples {
            let (due, late) = windows.entry((tenant, it.second / WINDOW_SECONDS)).or_default();
            *due += 1;
            late.extend((it.micros > LIMIT_MICROS).then_some(*it));
        }
    }
    let last_straws = windows.values_mut().filter_map(|(due, late)| {
        late.sort_by_key(|it| it.second);
        late.get(*due / 100).copied()
    });
    let last_straws = Vec::from_iter(last_straws);
    (windows.len(), last_straws)
}

/// How many there were in each second, by the stage that took longest.
fn blame<'a>(late: impl Iterator<Item = &'a Sample>) -> String {
    let mut seconds = BTreeMap::<u16, BTreeMap<String, usize>>::new();
    for it in late {
        let longest = Stage::ALL.into_iter().max_by_key(|&stage| it.laps.micros(stage));
        let cause = longest.filter(|_| it.micros < PATIENCE.as_micros() as u32);
        let cause = cause.map_or("failed".into(), |it| format!("{it:?}").to_lowercase());
        *seconds.entry(it.second).or_default().entry(cause).or_default() += 1;
    }
    let each = seconds.into_iter().map(|(second, causes)| {
        let causes = causes.into_iter().map(|(cause, count)| format!(" {count} {cause}"));
        format!("{second} s:{}", String::from_iter(causes))
    });
    Vec::from_iter(each).join("; ")
}

impl Run<'_> {
    /// At a level rate, or through one surge.
    pub(super) async fn autopilot(&mut self) -> Result<Finding> {
        let Options { rate, nodes_max, from, autopilot_seconds: seconds, surge, .. } =
            *self.options;
        let trial = Trial { seconds, surge_second: surge, ..self.options.trial(rate, 0, true) };
        let tenants = self.tenants.clone();
        Ok(Finding::Autopilot(self.fly(&tenants, from.unwrap_or(nodes_max), trial).await?))
    }

    pub(super) async fn day(&mut self) -> Result<Finding> {
        let Options { rate, from, autopilot_seconds: seconds, seed, .. } = *self.options;
        let node_tps = match self.options.node_tps {
            Some(tps) => f64::from(tps),
            None => {
                let found = self.highest_rate(Side::Rookery).await?;
                f64::from(found.highest_tps().context("no rate was found")?) / COPIES as f64
            }
        };
        let flags =
            format!("--mix log-heavy=20@28,growing=1@{} --seed {seed}", GROWN_NODES * node_tps);
        let tenants = [self.tenants.clone(), Roll::from_flags(&flags)?.call().tenants].concat();
        let trial = self.options.trial(rate, 0, true);
        let trial = Trial { seconds, warmup_seconds: NIGHT_SECONDS, script: Some(day), ..trial };
        let flight = self.fly(&tenants, from.unwrap_or(COPIES as u8 + 1), trial).await?;
        let oracle_node_seconds = Some(oracle(rate, node_tps, seconds));
        Ok(Finding::Autopilot(Flight { oracle_node_seconds, ..flight }))
    }

    async fn fly(&mut self, tenants: &[Tenant], from: u8, trial: Trial) -> Result<Flight> {
        let mut site = Site::open(self.rig, Side::Rookery, from.into(), tenants).await?;
        let Cluster::Rookery(cluster) = &mut site.cluster else { unreachable!() };
        cluster.grow(self.rig, self.options.nodes_max.into())?;
        let running = site.start(trial).await?;
        let Cluster::Rookery(cluster) = &mut site.cluster else { unreachable!() };
        let clock = running.clock;
        let loss = trial.script.map(|_| clock.start + (clock.end - clock.start).mul_f64(LOSS));
        let mut host = Host { keeps_spares: self.options.keep_spares, loss, ..Host::default() };
        host.attend(cluster, self.rig, clock).await?;
        let (tenants, samples) = running.samples().await?;
        let (tenant_windows, last_straws) = tenant_windows(&samples);
        let mut classes = BTreeMap::<_, (usize, usize)>::new();
        for (tenant, samples) in tenants.iter().zip(&samples).filter(|it| !it.1.is_empty()) {
            let (all, over) = self::tenant_windows(std::slice::from_ref(samples));
            let sums = classes.entry(tenant.class).or_default();
            *sums = (sums.0 + all, sums.1 + over.len());
        }
        let length = trial.surge_second.map_or(WINDOW_SECONDS, |_| SURGE_WINDOW_SECONDS);
        let (windows, mut windows_over) = (trial.seconds / length, Vec::new());
        for window in (0..windows).map(|it| it * length..(it + 1) * length) {
            let verdict = Verdict::of(&tenants, &samples, window.clone());
            eprintln!("  seconds {window:?}: {verdict}");
            if !verdict.passes() {
                eprintln!("      late in each second: {:?}", verdict.late_by_second);
                windows_over.push(window.start);
            }
            let spoilt = blame(last_straws.iter().filter(|it| window.contains(&it.second)));
            if !spoilt.is_empty() {
                eprintln!("      single tenants went over at {spoilt}");
            }
            self.summary.void.extend(verdict.void(&[], 0.0));
        }
        cluster.decisions().iter().for_each(|decisions| eprintln!("{decisions}"));
        self.summary.wrong.extend(site.audit().await?);
        Ok(Flight {
            tps: trial.tps,
            changes: host.changes,
            node_seconds: host.node_seconds,
            oracle_node_seconds: None,
            windows: windows.into(),
            windows_over,
            tenant_windows,
            tenant_windows_over: last_straws.len(),
            classes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_day_has_a_fourfold_surge_and_a_peak() {
        let shares = [0.0, 0.149, 0.15, 0.26, 0.4, 0.6, 0.9].map(|at| day(Class::Steady, at));
        assert_eq!(
            shares.map(|it| (it * 1e4).round()),
            [1250., 1250., 5000., 1250., 5625., 1e4, 2500.]
        );
    }

    #[test]
    fn the_oracle_has_four_nodes_until_three_would_not_do() {
        assert_eq!(oracle(3_000, 1_000.0, 600), 4 * 600);
        // The surge needs three. The ramp's last three windows need 4, 5 and 6, and the peak and its end 6.
        // The growing tenant takes the last two windows to 4.
        assert_eq!(oracle(6_000, 1_000.0, 600), 4 * 600 + 30 * (1 + 2 + 3 + 4 * 3 + 2));
    }

    #[test]
    fn one_late_transaction_of_few_spoils_a_window() {
        let sample = |second, micros| Sample { second, micros, ..Sample::default() };
        let busy = [vec![sample(0, 1); 99], vec![sample(29, LIMIT_MICROS + 1)]].concat();
        let quiet = vec![sample(0, 1), sample(30, 1), sample(31, LIMIT_MICROS + 1)];
        let (windows, last_straws) = tenant_windows(&[busy, quiet, Vec::new()]);
        assert_eq!(
            (windows, Vec::from_iter(last_straws.iter().map(|it| it.second))),
            (3, vec![31])
        );
    }
}
