//! Where the time goes: in each kind of transaction, stage by stage, and on each node's cores.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use procfs::{CpuTime, CurrentSI, KernelStats};
use serde::Serialize;
use tokio::time::sleep_until;

use super::judge::Verdict;
use super::site::Site;
use super::summary::Finding;
use super::{Run, Side};
use crate::fleet::roll::Class;
use crate::fleet::traffic::Sample;
use crate::fleet::verdict::{LIMIT_MICROS, millis, percentile};
use crate::laps::Stage;

/// Of `--rate`. The first is only to warm the caches. After `--rate` itself, a failure ends them.
const PERCENTS: [u32; 6] = [100, 25, 100, 125, 150, 200];

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
enum Kind {
    Read,
    Payment,
    /// Either of those, by a tenant that wakes and has yet to log in.
    Waking,
}

impl Kind {
    fn of(class: Class, sample: &Sample) -> Kind {
        let had = |stage| sample.laps.micros(stage) > 0;
        match () {
            () if class == Class::Waking && had(Stage::Login) => Kind::Waking,
            () if had(Stage::Begin) => Kind::Payment,
            () => Kind::Read,
        }
    }

    /// The least time, if work took none and nothing queued. Without leases, an answer needs a
    /// follower's word. A payment's first answer does too, and its commit a follower's flush.
    fn floor(self, (round_trip, flush): (Duration, Duration)) -> Option<Duration> {
        match self {
            Kind::Read => Some(2 * round_trip),
            Kind::Payment => Some(6 * round_trip + flush),
            Kind::Waking => None,
        }
    }
}

#[derive(Serialize)]
struct Requests {
    kind: Kind,
    count: usize,
    floor_ms: Option<f64>,
    /// The 50th, 90th, 99th and 100th.
    percentiles_ms: [f64; 4],
    /// The mean of each stage, in the middle tenth of the requests and in the slowest hundredth.
    typical_ms: [f64; Stage::ALL.len()],
    slowest_ms: [f64; Stage::ALL.len()],
}

impl Requests {
    fn of(kind: Kind, mut samples: Vec<&Sample>, delays: (Duration, Duration)) -> Requests {
        samples.sort_unstable_by_key(|it| it.micros);
        let (count, micros) = (samples.len(), Vec::from_iter(samples.iter().map(|it| it.micros)));
        let means = |from: usize, to: usize| {
            let some = &samples[count * from / 100..(count * to).div_ceil(100)];
            let sum = |stage| some.iter().map(|it| millis(it.laps.micros(stage))).sum::<f64>();
            Stage::ALL.map(|stage| sum(stage) / some.len().max(1) as f64)
        };
        Requests {
            kind,
            count,
            floor_ms: kind.floor(delays).map(|it| it.as_secs_f64() * 1e3),
            percentiles_ms: [50, 90, 99, 100].map(|it| millis(percentile(&micros, it))),
            typical_ms: means(45, 55),
            slowest_ms: means(99, 100),
        }
    }
}

#[derive(Default, Serialize)]
struct Node {
    /// Of its cores' time: in programs, in the kernel, stolen by the host, and idle.
    percents: [f64; 4],
    flushes_per_second: f64,
    /// These three are of the lasting tenants whose names led to it at the end.
    tps: usize,
    p99_ms: f64,
    late: usize,
}

#[derive(Serialize)]
pub struct Breakdown {
    tps: u32,
    verdict: Verdict,
    /// Of all the nodes' cores together, for one transaction.
    cpu_micros: f64,
    requests: Vec<Requests>,
    nodes: Vec<Node>,
}

fn ticks(core: &CpuTime) -> [u64; 4] {
    let kernel = core.system + core.irq.unwrap_or(0) + core.softirq.unwrap_or(0);
    [core.user + core.nice, kernel, core.steal.unwrap_or(0), core.idle + core.iowait.unwrap_or(0)]
}

impl Run<'_> {
    pub(super) async fn breakdowns(&mut self, side: Side) -> Result<Finding> {
        let nodes = usize::from(self.options.nodes_min);
        let site = Site::open(self.rig, side, nodes, &self.tenants).await?;
        let mut breakdowns = Vec::new();
        let (rate, listed) = (self.options.rate, self.options.listed_rates()?);
        let stops_at_failure = listed.is_none();
        let rates =
            listed.unwrap_or(Box::new(PERCENTS.into_iter().map(move |it| Ok(rate * it / 100))));
        for (round, tps) in (0..).zip(rates) {
            let breakdown = self.break_down(&site, tps?, round).await?;
            eprintln!("  {breakdown}");
            let is_beyond = !breakdown.verdict.passes() && breakdown.tps >= rate;
            if round > 0 {
                breakdowns.push(breakdown);
                if is_beyond && stops_at_failure {
                    break;
                }
            }
        }
        self.summary.wrong.extend(site.audit().await?);
        Ok(Finding::Time { nodes, breakdowns })
    }

    async fn break_down(&self, site: &Site<'_>, tps: u32, round: u32) -> Result<Breakdown> {
        let trial = self.options.trial(tps, round, false);
        let running = site.start(trial).await?;
        let read = async |at| {
            sleep_until(at).await;
            anyhow::Ok((KernelStats::current()?.cpu_time, site.flushes()?))
        };
        let (before, after) = (read(running.clock.start).await?, read(running.clock.end).await?);
        let (tenants, samples) = running.samples().await?;

        let mut led = vec![Vec::new(); after.1.len()];
        for (at, (tenant, samples)) in tenants.iter().zip(&samples).enumerate() {
            if matches!(tenant.class, Class::Large | Class::Steady) {
                led[site.node_of(at).await?].extend(samples.iter().map(|it| it.micros));
            }
        }
        let nodes = led.into_iter().enumerate().map(|(node, mut micros)| {
            let spent = |state: usize| -> u64 {
                let on = |&core: &usize| {
                    ticks(&after.0[core])[state].saturating_sub(ticks(&before.0[core])[state])
                };
                self.rig.cores_of(node).iter().map(on).sum()
            };
            let spent = [0, 1, 2, 3].map(spent);
            micros.sort_unstable();
            Node {
                percents: spent.map(|it| 100.0 * it as f64 / spent.iter().sum::<u64>() as f64),
                flushes_per_second: (after.1[node] - before.1[node]) as f64
                    / f64::from(trial.seconds),
                tps: micros.len() / usize::from(trial.seconds),
                p99_ms: millis(percentile(&micros, 99)),
                late: micros.iter().filter(|&&it| it > LIMIT_MICROS).count(),
            }
        });
        let flush = Duration::from_micros(self.rig.shape.disk.flush_micros.into());
        let requests = [Kind::Read, Kind::Payment, Kind::Waking].map(|kind| {
            let all = tenants.iter().zip(&samples);
            let some = all.flat_map(|(tenant, samples)| {
                samples.iter().filter(move |it| Kind::of(tenant.class, it) == kind)
            });
            Requests::of(kind, some.collect(), (self.rig.shape.round_trip(), flush))
        });
        let (verdict, nodes) =
            (Verdict::of(&tenants, &samples, 0..trial.seconds), Vec::from_iter(nodes));
        let busy: f64 = nodes.iter().map(|it| (it.percents[0] + it.percents[1]) / 100.0).sum();
        let core_seconds = busy * f64::from(self.rig.shape.node_cores) * f64::from(trial.seconds);
        let cpu_micros = 1e6 * core_seconds / verdict.done.max(1) as f64;
        Ok(Breakdown { tps, verdict, cpu_micros, requests: requests.into(), nodes })
    }
}

impl fmt::Display for Requests {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Requests { kind, count, percentiles_ms: [p50, p90, p99, max], .. } = self;
        write!(f, "{kind:?} x{count}: ")?;
        self.floor_ms.iter().try_for_each(|floor| write!(f, "floor {floor:.0}, "))?;
        write!(
            f,
            "p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}, max {max:.0} ms; typical/slowest 1%:"
        )?;
        let stages = Stage::ALL.iter().zip(self.typical_ms).zip(self.slowest_ms);
        let mut stages = stages.filter(|&((_, typical), slowest)| typical.max(slowest) >= 0.05);
        stages.try_for_each(|((stage, typical), slowest)| {
            write!(f, " {stage:?} {typical:.1}/{slowest:.1}")
        })
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Breakdown { tps, verdict, cpu_micros, requests, nodes } = self;
        write!(f, "{tps} tps {}: {verdict}", if verdict.passes() { "passes" } else { "FAILS" })?;
        write!(f, "; {cpu_micros:.0} us each")?;
        write!(f, "; the clients' lag has a p99 of {:.1} ms", millis(verdict.lag_p99_micros))?;
        requests.iter().try_for_each(|it| write!(f, "\n      {it}"))?;
        let mut row = |name: &str, of: fn(&Node) -> f64| {
            write!(f, "\n      {name:<10}")?;
            nodes.iter().try_for_each(|node| write!(f, "{:>7.0}", of(node)))
        };
        row("tps led", |it| it.tps as f64)?;
        row("p99, ms", |it| it.p99_ms)?;
        row("late", |it| it.late as f64)?;
        row("program %", |it| it.percents[0])?;
        row("kernel %", |it| it.percents[1])?;
        row("stolen %", |it| it.percents[2])?;
        row("idle %", |it| it.percents[3])?;
        row("flushes/s", |it| it.flushes_per_second)?;
        write!(f, "\n      late in each second: {:?}", verdict.late_by_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_hundredth_shows_a_stage_that_typical_requests_do_not_wait_for() {
        let sample = |queue_ms: u32, read_ms: u32| {
            let mut sample = Sample { micros: (queue_ms + read_ms) * 1000, ..Sample::default() };
            sample.laps.add(Stage::Queue, Duration::from_millis(queue_ms.into()));
            sample.laps.add(Stage::Read, Duration::from_millis(read_ms.into()));
            sample
        };
        let samples = [vec![sample(40, 3); 2], vec![sample(0, 2); 198]].concat();
        let requests = Requests::of(Kind::Read, samples.iter().collect(), Default::default());
        assert_eq!(requests.percentiles_ms, [2.0, 2.0, 2.0, 43.0]);
        assert_eq!(requests.typical_ms[..3], [0.0, 0.0, 2.0]);
        assert_eq!(requests.slowest_ms[..3], [40.0, 0.0, 3.0]);
    }
}
