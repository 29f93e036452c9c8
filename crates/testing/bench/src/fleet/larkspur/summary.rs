//! What a run found, in a few lines.

use std::fmt;

use serde::Serialize;

use super::Side;
use super::search::NodeSearch;
use super::site::Outcome;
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
        /// The last pass at the highest rate, and the last failure at the next.
        passing: Option<Box<Outcome>>,
        failing: Option<Box<Outcome>>,
        is_confirmed: bool,
    },
    Nodes {
        tps: u32,
        whole: NodeSearch,
        after_loss: NodeSearch,
    },
    Autopilot {
        tps: u32,
        from: usize,
        nodes: usize,
        since_second: u64,
        windows: usize,
        windows_over: usize,
        /// With the other nodes switched off.
        holds: bool,
    },
    NoAutopilot,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Finding::Rate { passing, failing, is_confirmed } => {
                write!(f, "the highest rate on three nodes is ")?;
                match passing {
                    Some(it) => {
                        write!(f, "{} tps, at {:.0} us of CPU each", it.tps, it.cpu_micros)?
                    }
                    None => write!(f, "below all that were tried")?,
                }
                if let Some(mib) = passing.as_ref().and_then(|it| it.memory_mib) {
                    write!(f, ", in {mib} MiB a node")?;
                }
                if !is_confirmed {
                    write!(f, " (the search was cut short)")?;
                }
                failing.iter().try_for_each(|it| {
                    write!(
                        f,
                        "\n{:12}at {} tps ({:.0} us): {}",
                        "", it.tps, it.cpu_micros, it.verdict
                    )
                })
            }
            Finding::Nodes { tps, whole, after_loss } => {
                write!(f, "the fewest nodes for {tps} tps are {whole}, ")?;
                write!(f, "and {after_loss} if the busiest is lost")
            }
            Finding::Autopilot { tps, from, nodes, since_second, windows, windows_over, holds } => {
                write!(f, "at {tps} tps the autopilot goes from {from} nodes to {nodes}, ")?;
                write!(f, "unchanged since second {since_second}; ")?;
                write!(f, "{windows_over} of {windows} windows were over the limit; ")?;
                write!(f, "those nodes alone {} it", if *holds { "keep" } else { "MISS" })
            }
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
