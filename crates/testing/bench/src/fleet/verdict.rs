//! Each tenant held against the limit: a p99 of 50 ms, if it keeps to its target.
//!
//! A tenant belongs to one part of a run, so its percentiles are exact, and everything else is a sum
//! or a maximum over tenants. That is what lets reports be merged. With fewer than a hundred
//! transactions, a tenant's p99 is its slowest.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::abuse::Abuse;
use super::machines::Machine;
use super::roll::{Class, Tenant};
use super::traffic::{PATIENCE, Sample};
use crate::report;

pub const LIMIT_MICROS: u32 = 50_000;
const MISS_MICROS: u32 = PATIENCE.as_micros() as u32;
const LATE_SECONDS_SHOWN: usize = 12;

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    /// Drawn from the rest by [`Report::concluded`].
    #[serde(flatten)]
    summary: Summary,
    server_cpu_seconds: Option<f64>,
    machines: Vec<Machine>,
    pub abuses: Vec<Abuse>,
    pub wrong: Vec<String>,
    /// Of the tenants that keep to their targets, by the second in which a transaction was due.
    timeline: Vec<Second>,
    tenants: Vec<Standing>,
}

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    within_limit: bool,
    /// Of those that keep to their targets.
    tenants_over_limit: usize,
    worst: Option<Standing>,
    /// The first second from which to the end every tenant is within the limit.
    within_limit_from_second: Option<usize>,
    done_tps: f64,
    server_cpu_micros_each: Option<f64>,
    classes: Vec<ClassFigures>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Second {
    due: u64,
    /// Over 50 ms, or missed.
    late: u64,
    /// Refused, given up, or of unknown outcome.
    missed: u64,
    slowest_ms: f64,
    /// The late ones, by the node that led their tenant at the start.
    late_by_leader: BTreeMap<String, u64>,
    /// The tenants that are over the limit, counting from this second to the end.
    tenants_over_from_here: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Standing {
    name: String,
    class: Class,
    /// As the measuring started.
    leader: Option<String>,
    declared_tps: u32,
    due: usize,
    done: usize,
    /// Refused, given up, or of unknown outcome.
    missed: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// The first second from which to the end it is within the limit.
    within_limit_from_second: Option<usize>,
}

impl Standing {
    fn is_over_limit(&self) -> bool {
        self.class.keeps_to_target() && self.p99_ms > millis(LIMIT_MICROS)
    }
}

#[derive(Serialize, Deserialize)]
struct ClassFigures {
    class: Class,
    tenants: usize,
    /// Those that sent anything.
    active: usize,
    declared_tps: u64,
    due_tps: f64,
    done_tps: f64,
    missed: usize,
    /// The middle one of the active tenants' medians.
    median_p50_ms: f64,
    median_p99_ms: f64,
    worst_p99_ms: f64,
    tenants_over_limit: usize,
}

/// Some of the tenants with lasting traffic, judged from a given second to the end.
#[derive(Serialize)]
pub struct Group {
    pub tenants: usize,
    pub over_limit: usize,
    /// `None` if one is over the limit to the end.
    pub last_within_limit_from_second: Option<usize>,
}

pub fn millis(micros: u32) -> f64 {
    f64::from(micros) / 1000.0
}

/// By nearest rank. Zero if there is nothing.
pub fn percentile<T: Copy + Default>(sorted: &[T], percent: usize) -> T {
    let rank = (sorted.len() * percent).div_ceil(100);
    rank.checked_sub(1).map_or_else(T::default, |index| sorted[index])
}

impl Report {
    pub fn new(seconds: u16, server_cpu: Option<Duration>, machines: Vec<Machine>) -> Report {
        Report {
            machines,
            timeline: vec![Second::default(); seconds.into()],
            server_cpu_seconds: server_cpu.map(|cpu| cpu.as_secs_f64()),
            ..Report::default()
        }
    }

    pub fn add(&mut self, tenant: &Tenant, leader: Option<String>, samples: Vec<Sample>) {
        let own = timeline_of(&samples, self.timeline.len(), leader.as_deref());
        if tenant.class.keeps_to_target() {
            self.timeline.iter_mut().zip(&own).for_each(|(all, own)| all.merge(own));
        }
        let mut micros: Vec<u32> = samples.iter().map(|sample| sample.micros).collect();
        micros.sort_unstable();
        self.tenants.push(Standing {
            name: tenant.name.clone(),
            class: tenant.class,
            leader,
            declared_tps: tenant.tps,
            due: samples.len(),
            done: samples.iter().filter(|sample| sample.is_done).count(),
            missed: micros.iter().filter(|&&micros| micros == MISS_MICROS).count(),
            p50_ms: millis(percentile(&micros, 50)),
            p99_ms: millis(percentile(&micros, 99)),
            max_ms: millis(percentile(&micros, 100)),
            within_limit_from_second: within_limit_from(&own),
        });
    }

    pub fn merge(&mut self, part: Report) -> Result<()> {
        if self.timeline.is_empty() {
            self.timeline.resize(part.timeline.len(), Second::default());
        }
        ensure!(self.timeline.len() == part.timeline.len(), "the parts ran for different times");
        self.timeline.iter_mut().zip(&part.timeline).for_each(|(all, part)| all.merge(part));
        // Parts that measured the servers all measured the same ones.
        self.server_cpu_seconds = self.server_cpu_seconds.or(part.server_cpu_seconds);
        self.machines.extend(part.machines);
        self.abuses.extend(part.abuses);
        self.wrong.extend(part.wrong);
        self.tenants.extend(part.tenants);
        Ok(())
    }

    /// Those whose leader was wanted as the measuring started.
    pub fn group(&self, is_wanted: impl Fn(&str) -> bool, from_second: usize) -> Group {
        let led = self.tenants.iter().filter(|it| it.leader.as_deref().is_some_and(&is_wanted));
        let seconds = led.map(|it| it.within_limit_from_second.unwrap_or(usize::MAX));
        Group {
            tenants: seconds.clone().count(),
            over_limit: seconds.clone().filter(|&second| second > from_second).count(),
            last_within_limit_from_second: seconds.max().filter(|&it| it < usize::MAX),
        }
    }

    pub fn concluded(mut self) -> Report {
        self.tenants.sort_by(|a, b| a.class.cmp(&b.class).then(a.p99_ms.total_cmp(&b.p99_ms)));
        let seconds = self.timeline.len() as f64;
        let judged = self.tenants.iter().filter(|it| it.class.keeps_to_target());
        let tenants_over_limit = judged.clone().filter(|it| it.is_over_limit()).count();
        let done = self.tenants.iter().map(|it| it.done).sum::<usize>() as f64;
        let classes = self.tenants.chunk_by(|a, b| a.class == b.class);
        self.summary = Summary {
            within_limit: tenants_over_limit == 0,
            tenants_over_limit,
            worst: judged.max_by(|a, b| a.p99_ms.total_cmp(&b.p99_ms)).cloned(),
            within_limit_from_second: within_limit_from(&self.timeline),
            done_tps: done / seconds,
            server_cpu_micros_each: self.server_cpu_seconds.map(|cpu| cpu * 1e6 / done.max(1.0)),
            classes: classes.map(|tenants| ClassFigures::of(tenants, seconds)).collect(),
        };
        self
    }
}

fn timeline_of(samples: &[Sample], seconds: usize, leader: Option<&str>) -> Vec<Second> {
    let mut timeline = vec![Second::default(); seconds];
    for sample in samples {
        let (late, slowest_ms) = ((sample.micros > LIMIT_MICROS).into(), millis(sample.micros));
        let missed = (sample.micros == MISS_MICROS).into();
        let one = Second { due: 1, late, missed, slowest_ms, ..Second::default() };
        timeline[usize::from(sample.second)].merge(&one);
    }
    let (mut due, mut late) = (0, 0);
    for second in timeline.iter_mut().rev() {
        (due, late) = (due + second.due, late + second.late);
        second.tenants_over_from_here = (late * 100 > due).into();
        let leader = leader.filter(|_| second.late > 0);
        second.late_by_leader.extend(leader.map(|leader| (leader.to_owned(), second.late)));
    }
    timeline
}

fn within_limit_from(timeline: &[Second]) -> Option<usize> {
    timeline.iter().position(|second| second.tenants_over_from_here == 0)
}

impl Second {
    fn merge(&mut self, other: &Second) {
        self.due += other.due;
        self.late += other.late;
        self.missed += other.missed;
        for (leader, late) in &other.late_by_leader {
            *self.late_by_leader.entry(leader.clone()).or_default() += late;
        }
        self.slowest_ms = self.slowest_ms.max(other.slowest_ms);
        self.tenants_over_from_here += other.tenants_over_from_here;
    }
}

impl ClassFigures {
    fn of(tenants: &[Standing], seconds: f64) -> ClassFigures {
        let sum = |of: fn(&Standing) -> usize| tenants.iter().map(of).sum::<usize>();
        let across = |of: fn(&Standing) -> f64, percent| {
            let mut figures: Vec<f64> = tenants.iter().filter(|it| it.due > 0).map(of).collect();
            figures.sort_by(f64::total_cmp);
            percentile(&figures, percent)
        };
        ClassFigures {
            class: tenants[0].class,
            tenants: tenants.len(),
            active: sum(|it| (it.due > 0).into()),
            declared_tps: tenants.iter().map(|it| u64::from(it.declared_tps)).sum(),
            due_tps: sum(|it| it.due) as f64 / seconds,
            done_tps: sum(|it| it.done) as f64 / seconds,
            missed: sum(|it| it.missed),
            median_p50_ms: across(|it| it.p50_ms, 50),
            median_p99_ms: across(|it| it.p99_ms, 50),
            worst_p99_ms: across(|it| it.p99_ms, 100),
            tenants_over_limit: sum(|it| it.is_over_limit().into()),
        }
    }
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for ClassFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ClassFigures { class, tenants, active, declared_tps, due_tps, done_tps, .. } = self;
        write!(f, "{class:<10}{tenants:>8}{active:>7}{declared_tps:>9}{due_tps:>9.1}")?;
        write!(f, "{done_tps:>9.1}{:>8}{:>9.1}", self.missed, self.median_p50_ms)?;
        write!(f, "{:>9.1}{:>9.1}", self.median_p99_ms, self.worst_p99_ms)?;
        match class.keeps_to_target() {
            true => write!(f, "{:>6}", self.tenants_over_limit),
            false => write!(f, "{:>6}", "-"),
        }
    }
}

impl Report {
    fn write_machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", Machine::HEADING)?;
        self.machines.iter().try_for_each(|machine| writeln!(f, "{machine}"))?;
        let servers = self.machines.iter().filter(|it| it.round_trip_ms.is_some());
        let cores: f64 = servers.clone().map(|it| it.busy_cores).sum();
        let segments: f64 = servers.map(|it| it.segments_per_second).sum();
        if cores > 0.0 {
            let each = segments / self.summary.done_tps;
            writeln!(
                f,
                "The servers used {cores:.1} cores, and {each:.1} segments a transaction."
            )?;
        }
        Ok(())
    }

    fn write_leaders(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut led: BTreeMap<&str, Vec<&Standing>> = BTreeMap::new();
        for tenant in &self.tenants {
            tenant.leader.iter().for_each(|leader| led.entry(leader).or_default().push(tenant));
        }
        write!(f, "By leader at the start (over the limit of tenants, tps):")?;
        for (leader, tenants) in led {
            let over = tenants.iter().filter(|it| it.is_over_limit()).count();
            let tps = tenants.iter().map(|it| it.due).sum::<usize>() / self.timeline.len();
            write!(f, " {leader}: {over} of {}, {tps};", tenants.len())?;
        }
        writeln!(f)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { summary, timeline, .. } = self;
        write!(f, "{} tenants for {} s, open loop; ", self.tenants.len(), timeline.len())?;
        writeln!(f, "a miss counts as {} ms", PATIENCE.as_millis())?;
        writeln!(
            f,
            "{:>52}{:>26}{:>9}",
            "---------- tps ----------", "median tenant, ms", "worst"
        )?;
        write!(f, "class      tenants active declared      due     done  missed")?;
        writeln!(f, "      p50      p99      p99  over")?;
        summary.classes.iter().try_for_each(|class| writeln!(f, "{class}"))?;
        self.write_machines(f)?;
        self.write_leaders(f)?;
        for Abuse { tenant, endings } in &self.abuses {
            writeln!(f, "The offences of {tenant}: {endings:?}")?;
        }
        let late = timeline.iter().enumerate().filter(|(_, it)| it.late > 0);
        if late.clone().count() > 0 {
            write!(f, "Late in {} seconds (second: late of due, slowest):", late.clone().count())?;
            for (second, Second { late, due, slowest_ms, .. }) in late.take(LATE_SECONDS_SHOWN) {
                write!(f, " {second}: {late} of {due}, {slowest_ms:.0} ms;")?;
            }
            writeln!(f)?;
        }
        if let Some(Standing { name, due, missed, p99_ms, max_ms, .. }) = &summary.worst {
            write!(f, "The worst tenant is {name}: p99 {p99_ms:.1} ms, slowest {max_ms:.1} ms, ")?;
            writeln!(f, "{missed} of {due} missed.")?;
        }
        if let Some(micros) = summary.server_cpu_micros_each {
            writeln!(
                f,
                "{:.0} tps, at {micros:.0} us of the servers' CPU each.",
                summary.done_tps
            )?;
        }
        match (summary.tenants_over_limit, summary.within_limit_from_second) {
            (0, _) => writeln!(f, "Every tenant that keeps to its target is within the limit.")?,
            (over, None) => writeln!(f, "{over} tenants are over the limit, to the end.")?,
            (over, Some(second)) => {
                writeln!(
                    f,
                    "{over} tenants are over the limit; from second {second} on, none is."
                )?;
            }
        }
        if self.wrong.is_empty() {
            writeln!(f, "Every answer was right, and every tenant's data is as it was told.")?;
        }
        Ok(())
    }
}
