//! What a run found, in a few lines.

use std::fmt;

use serde::Serialize;

use super::Side;
use super::autopilot::Flight;
use super::breakdown::Breakdown;
use super::failures::Episode;
use super::judge::Verdict;
use super::search::{NodeSearch, RateSearch, rate_at};
use super::site::Outcome;
use super::steady::Steady;
use crate::report::Report;

#[derive(Default, Serialize)]
pub struct Summary {
    pub setting: String,
    pub findings: Vec<(Side, Finding)>,
    /// Why trials that had to be counted cannot be believed.
    pub void: Vec<String>,
    pub wrong: Vec<String>,
    pub seconds: u64,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    Rate {
        all: Highest,
        /// The waking tenants send as ever, but are not judged.
        lasting: Highest,
        /// Failures that were not counted: the void, and those while the load was being rewritten.
        void: u32,
        settling: u32,
    },
    Nodes {
        tps: u32,
        whole: NodeSearch,
        after_loss: NodeSearch,
    },
    Autopilot(Flight),
    NoAutopilot,
    Time {
        nodes: usize,
        breakdowns: Vec<Breakdown>,
    },
    Steady(Steady),
    Failures {
        tps: u32,
        nodes: usize,
        episodes: Vec<Episode>,
    },
}

#[derive(Serialize)]
pub struct Highest {
    /// The last pass at the highest rate, and the last failure at the next.
    passing: Option<Box<Outcome>>,
    failing: Option<Box<Outcome>>,
    is_confirmed: bool,
}

impl Highest {
    pub fn found(search: &RateSearch, outcomes: &[Outcome], test: fn(&Verdict) -> bool) -> Highest {
        let last = |step: Option<u32>, passes| {
            let is_wanted =
                |it: &&Outcome| Some(it.tps) == step.map(rate_at) && test(&it.verdict) == passes;
            outcomes.iter().rfind(is_wanted).cloned().map(Box::new)
        };
        let ((low, high), is_confirmed) = (search.bounds(), search.next().is_none());
        Highest { passing: last(low, true), failing: last(high, false), is_confirmed }
    }
}

impl fmt::Display for Highest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.passing {
            Some(it) => write!(f, "{} tps, at {:.0} us of CPU each", it.tps, it.cpu_micros)?,
            None => write!(f, "below all that were tried")?,
        }
        if let Some(mib) = self.passing.as_ref().and_then(|it| it.memory_mib) {
            write!(f, ", in {mib} MiB a node")?;
        }
        f.write_str(if self.is_confirmed { "" } else { " (the search was cut short)" })
    }
}

impl Finding {
    pub fn highest_tps(&self) -> Option<u32> {
        let Finding::Rate { lasting, .. } = self else { return None };
        lasting.passing.as_ref().map(|it| it.tps)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Finding::Rate { all, lasting, void, settling } => {
                write!(f, "the highest rate on three nodes is {all}")?;
                if let Some(Outcome { tps, cpu_micros, verdict, .. }) = all.failing.as_deref() {
                    write!(f, "\n{:12}at {tps} tps ({cpu_micros:.0} us): {verdict}", "")?;
                }
                write!(f, "\n{:12}for the lasting tenants alone it is {lasting}", "")?;
                write!(
                    f,
                    "\n{:12}failures not counted: {void} void, {settling} just after the load",
                    ""
                )
            }
            Finding::Nodes { tps, whole, after_loss } => {
                write!(f, "the fewest nodes for {tps} tps are {whole}, ")?;
                write!(f, "and {after_loss} if the busiest is lost")
            }
            Finding::Autopilot(flight) => flight.fmt(f),
            Finding::Failures { tps, nodes, episodes } => {
                write!(f, "at {tps} tps on {nodes} nodes")?;
                episodes.iter().try_for_each(|episode| write!(f, "\n{:12}{episode}", ""))
            }
            Finding::Time { nodes, breakdowns } => {
                write!(f, "on {nodes} nodes")?;
                breakdowns.iter().try_for_each(|breakdown| write!(f, "\n  {breakdown}"))
            }
            Finding::Steady(steady) => steady.fmt(f),
            Finding::NoAutopilot => write!(f, "it has no autopilot, and stays on what it is given"),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}", self.setting)?;
        for (side, finding) in &self.findings {
            writeln!(f, "{:<12}{finding}", format!("{side}:"))?;
        }
        if let Some(why) = self.void.first() {
            writeln!(
                f,
                "VOID: {} trials cannot be believed. In the first, {why}.",
                self.void.len()
            )?;
        }
        let answers =
            if self.wrong.is_empty() { "Every answer was right" } else { "WRONG ANSWERS" };
        writeln!(f, "{answers}. It took {} s.", self.seconds)
    }
}

impl Report for Summary {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
