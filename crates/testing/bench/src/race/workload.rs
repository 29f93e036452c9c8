//! The workloads that are compared. Each is another subcommand of this program, run as a child so
//! that it can be kept off the servers' cores.

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::Value;

use super::Side;
use super::peer::POOLED_BY_TRANSACTION;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    SelectOnly,
    SimpleUpdate,
    TpcbLike,
    /// tpcb-like at scale 1, where every transaction updates the same row.
    HotRow,
    Tpcc,
}

#[derive(Clone, Copy, Serialize)]
pub struct Run {
    pub tps: f64,
    pub cpu_micros_each: f64,
    pub retried_percent: f64,
    /// The 99th and the 99.9th percentile, which pgbench does not tell.
    pub tail_ms: Option<[f64; 2]>,
}

impl Workload {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }

    /// The database that it runs on, and the subcommand that fills that.
    pub fn data(self) -> (&'static str, &'static str) {
        match self {
            Workload::Tpcc => ("shop", "tpcc load --warehouses 16"),
            Workload::HotRow => ("till", "pgbench --scale 1 --seconds 0"),
            _ => ("bank", "pgbench --scale 100 --seconds 0"),
        }
    }

    pub fn client_counts(self) -> &'static [u32] {
        match self {
            Workload::HotRow => &[4, 16, 64],
            Workload::Tpcc => &[16, 32, 64, 128, 256],
            _ => &[64, 128, 256, 512],
        }
    }

    pub(super) fn subcommand(self, side: Side, clients: u32, seconds: u32) -> String {
        let pace = format!("--clients {clients} --seconds {seconds}");
        let script = match self {
            // New requests for each run: the same again would find their rows in the cache.
            Workload::Tpcc => {
                let seed = rand::random::<u32>();
                return format!(
                    "tpcc run {pace} --seed {seed} --warmup-seconds 1 --skip-conditions"
                );
            }
            Workload::HotRow => Workload::TpcbLike.name(),
            _ => self.name(),
        };
        let is_shared = side == Side::Pooled && POOLED_BY_TRANSACTION.contains(&self.data().0);
        let mode = if is_shared { "extended" } else { "prepared" };
        format!("pgbench {pace} --skip-load --skewed --modes {mode} --scripts {script}")
    }

    pub fn read(self, report: &Value) -> Result<Run> {
        let number = |path: &str| report.pointer(path).and_then(Value::as_f64);
        let run = || match self {
            Workload::Tpcc => Some(Run {
                tps: number("/run/total/per_second")?,
                cpu_micros_each: number("/run/server_cpu_micros_each")?,
                retried_percent: number("/run/total/retried_percent")?,
                tail_ms: Some([
                    number("/run/total/latency/p99_ms")?,
                    number("/run/total/latency/p999_ms")?,
                ]),
            }),
            _ => Some(Run {
                tps: number("/runs/0/tps")?,
                cpu_micros_each: number("/runs/0/server_cpu_micros_each")?,
                retried_percent: 0.0,
                tail_ms: None,
            }),
        };
        run().context("a workload's report lacks a figure")
    }
}
