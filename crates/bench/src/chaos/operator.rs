//! An operator who never stops moving replicas, and splitting and merging tenants.
//!
//! A command may fail because of a fault. Whatever it began must then finish or be given up.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tokio::time::sleep;

use super::session::RECOVERY_MAX;
use super::tenant::Tenant;
use crate::local::{LocalCluster, Status};

const REST_MILLIS: std::ops::Range<u64> = 200..3_000;
const POLL_PAUSE: Duration = Duration::from_millis(200);
const PARTITIONS_MAX: usize = 5;

/// What is done to a tenant, besides moving its replicas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Treatment {
    SplitAgainAndAgain,
    SplitOnce,
    KeptWhole,
}

pub struct Operator<'a> {
    pub cluster: &'a LocalCluster,
    pub status: &'a Status,
    pub tenant: &'a Tenant,
}

impl Operator<'_> {
    /// Until it is dropped.
    pub async fn meddle(&self, treatment: Treatment, seed: u64) {
        let mut dice = StdRng::seed_from_u64(seed);
        loop {
            if let Err(error) = self.meddle_once(treatment, &mut dice).await {
                self.tenant.logbook.note(format_args!("{}: {error:#}", self.tenant.name));
            }
            sleep(Duration::from_millis(dice.random_range(REST_MILLIS))).await;
        }
    }

    async fn meddle_once(&self, treatment: Treatment, dice: &mut StdRng) -> Result<()> {
        let shown = self.show().await?;
        if shown["moves_running"] != 0 {
            return Ok(());
        }
        let partitions = shown["partitions"].as_array().context("no partitions are shown")?;
        let parts = match treatment {
            Treatment::SplitAgainAndAgain if dice.random_ratio(3, 4) => {
                dice.random_range(1..=PARTITIONS_MAX)
            }
            Treatment::SplitOnce if partitions.len() == 1 => 3,
            _ => partitions.len(),
        };
        let (change, order) = if parts == partitions.len() {
            let partition = &partitions.choose(dice).context("no partitions are shown")?["id"];
            let node = dice.random_range(0..self.status.nodes.len());
            ("move", format!("move {} --partition {partition} --to {node}", self.tenant.name))
        } else {
            let change = if parts < partitions.len() { "merge" } else { "split" };
            (change, format!("split {} --partitions {parts} --by hash", self.tenant.name))
        };
        self.tenant.logbook.note(&order);
        self.cluster.operate(self.status, &format!("db {order} --wait")).await?;
        self.tenant.logbook.count_change(change);
        Ok(())
    }

    /// Once the faults are over.
    pub async fn await_moves(&self) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_MAX;
        loop {
            let shown = self.show().await;
            if shown.as_ref().is_ok_and(|shown| shown["moves_running"] == 0) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "a move does not end: {}", shown?);
            sleep(POLL_PAUSE).await;
        }
    }

    async fn show(&self) -> Result<Value> {
        self.cluster.operate(self.status, &format!("db show {}", self.tenant.name)).await
    }
}
