//! How a workload's findings reach the reader and the exit code.

use std::fmt::Display;

use anyhow::{Result, ensure};
use serde::Serialize;

pub const KIB: f64 = 1024.0;
pub const MIB: f64 = 1024.0 * KIB;

pub trait Report: Display + Serialize {
    /// One sentence for each wrong answer or broken promise.
    fn wrong(&self) -> &[String];
}

#[derive(Clone, Copy)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    /// Prints the report, and then fails if it holds anything wrong.
    pub fn publish(self, report: &impl Report) -> Result<()> {
        match self {
            Format::Text => print!("{report}"),
            Format::Json => println!("{}", serde_json::to_string_pretty(report)?),
        }
        ensure!(report.wrong().is_empty(), "wrong answers:\n  {}", report.wrong().join("\n  "));
        Ok(())
    }
}
