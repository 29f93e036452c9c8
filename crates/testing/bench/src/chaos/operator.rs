//! An operator who never stops moving replicas, within cells and between them, and splitting and merging tenants.
//!
//! A command may fail because of a fault. Whatever it began must then finish or be given up.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::sleep;

use super::session::RECOVERY_MAX;
use super::tenant::Tenant;
use crate::local::{LocalCluster, Node, Status};

const REST_MILLIS: std::ops::Range<u64> = 200..3_000;
const POLL_PAUSE: Duration = Duration::from_millis(200);
const PARTITIONS_MAX: usize = 5;
const PARTITIONS_HANDED: usize = 6;
/// These are numbers that only grow.
const COUNTERS: [&str; 5] = [
    "committed",
    "committed_cross_partition",
    "committed_cross_node",
    "lookups_fanned_out",
    "moves_done",
];

/// What is done to a tenant, besides moving its replicas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Treatment {
    SplitAgainAndAgain,
    SplitOnce,
    KeptWhole,
    /// Not even its replicas are moved, since that would have the autopilot leave it alone.
    LeftToAutopilot,
    /// Hashed over more partitions than it needs, for the autopilot to cut again and to merge.
    HandedToAutopilot,
}

pub struct Operator<'a> {
    cluster: &'a LocalCluster,
    status: &'a Status,
    pub tenant: &'a Arc<Tenant>,
    /// Held during each change.
    hands: Mutex<()>,
    /// The highest of each of [`COUNTERS`] that was shown.
    counts: parking_lot::Mutex<[u64; COUNTERS.len()]>,
}

impl<'a> Operator<'a> {
    pub fn new(cluster: &'a LocalCluster, status: &'a Status, tenant: &'a Arc<Tenant>) -> Self {
        Operator { cluster, status, tenant, hands: Mutex::new(()), counts: Default::default() }
    }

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
        let _hands = self.hands.lock().await;
        let shown = self.show().await?;
        if shown["moves_running"] != 0 || treatment == Treatment::LeftToAutopilot {
            return Ok(());
        }
        let partitions = shown["partitions"].as_array().context("no partitions are shown")?;
        let parts = match treatment {
            Treatment::HandedToAutopilot if partitions.len() >= PARTITIONS_HANDED => return Ok(()),
            Treatment::HandedToAutopilot => return self.hand_over().await,
            Treatment::SplitAgainAndAgain if dice.random_ratio(3, 4) => {
                dice.random_range(1..=PARTITIONS_MAX)
            }
            Treatment::SplitOnce if partitions.len() == 1 => 3,
            _ => partitions.len(),
        };
        let (change, order) = if parts == partitions.len() {
            let partition = &partitions.choose(dice).context("no partitions are shown")?["id"];
            let node = dice.random_range(0..self.status.nodes.len());
            let (name, cell) = (&self.tenant.name, self.status.nodes[node].cell);
            match cell.filter(|&cell| shown["cell"] != cell) {
                None => ("move", format!("move {name} --partition {partition} --to {node}")),
                Some(cell) if dice.random() => ("passage", format!("move {name} --cell {cell}")),
                Some(_) => ("passage", format!("move {name} --partition {partition} --to {node}")),
            }
        } else {
            let change = if parts < partitions.len() { "merge" } else { "split" };
            let by = match dice.random_range(0..3) {
                0 => "--by hash".into(),
                1 => "--by workload".into(),
                _ => format!("--layout {}", self.declare_layout(dice)?.display()),
            };
            (change, format!("split {} --partitions {parts} {by}", self.tenant.name))
        };
        self.order(change, &order).await
    }

    /// Switching the autopilot on ends the hold that an operator's order puts on a tenant.
    async fn hand_over(&self) -> Result<()> {
        let name = &self.tenant.name;
        let split = format!("split {name} --partitions {PARTITIONS_HANDED} --by hash");
        let ordered = self.order("split", &split).await;
        while self.cluster.operate(self.status, "fleet autopilot on").await.is_err() {
            sleep(POLL_PAUSE).await;
        }
        ordered
    }

    /// Rows float, follow their parents or are copied, none of which a hash would have them do.
    fn declare_layout(&self, dice: &mut StdRng) -> Result<PathBuf> {
        let by = |column| json!({ "by": { "columns": [column] } });
        let placements = [
            ("chaos_chicks", json!({ "with_parent": "chaos_flocks" })),
            ("chaos_birds", by("ring")),
            ("chaos_nests", json!("copied")),
            ("chaos_eggs", by("nest")),
            ("chaos_items", by("birth")),
            ("chaos_witnesses", by("attempt")),
        ];
        let chosen = placements.into_iter().filter(|_| dice.random_ratio(2, 3));
        let tables: BTreeMap<_, _> = chosen.chain([("chaos_flocks", by("cliff"))]).collect();
        let file = self.cluster.dir.join(format!("{}.json", self.tenant.name));
        std::fs::write(&file, json!({ "tables": tables }).to_string())?;
        Ok(file)
    }

    async fn order(&self, change: &str, order: &str) -> Result<()> {
        self.tenant.logbook.note(order);
        self.cluster.operate(self.status, &format!("db {order} --wait")).await?;
        self.tenant.logbook.count_change(change);
        Ok(())
    }

    /// Waits for the move that is under way. Nothing more is moved unasked while the guard is held.
    pub async fn settle(&self) -> Result<MutexGuard<'_, ()>> {
        let hands = self.hands.lock().await;
        self.await_moves().await.map(|()| hands)
    }

    /// Each to another of its partition's replicas.
    pub async fn move_every_leader(&self) -> Result<()> {
        let shown = self.show().await?;
        for partition in shown["partitions"].as_array().context("no partitions are shown")? {
            let mut replicas = partition["replicas"].as_array().into_iter().flatten();
            let node = replicas.find(|it| **it != partition["leader"]).context("no follower")?;
            let (name, id) = (&self.tenant.name, &partition["id"]);
            self.order("move", &format!("move {name} --partition {id} --to {node}")).await?;
        }
        Ok(())
    }

    /// Leaves each partition a majority on nodes that do not hold the directory, and says which do.
    /// Nothing more is moved while the guard is held.
    pub async fn move_off_directory(&self) -> Result<(MutexGuard<'_, ()>, Vec<usize>)> {
        let (hands, deadline) = (self.hands.lock().await, Instant::now() + RECOVERY_MAX);
        loop {
            self.await_moves().await?;
            let fleet = self.cluster.operate(self.status, "fleet status").await?;
            let nodes = fleet["nodes"].as_array().context("no nodes are shown")?.iter();
            let holders = nodes.filter(|node| node["holds_directory"] == true);
            let holders: Vec<usize> = holders.flat_map(|node| index(&node["id"])).collect();
            let shown = self.show().await?;
            let partitions = shown["partitions"].as_array().context("no partitions are shown")?;
            let exposed = partitions.iter().find_map(|partition| {
                let replicas = partition["replicas"].as_array()?.iter().flat_map(index);
                let replicas: Vec<usize> = replicas.collect();
                let mut doomed = replicas.iter().copied().filter(|node| holders.contains(node));
                let is_mate = |node: &&Node| node.cell.is_some_and(|cell| shown["cell"] == cell);
                let free = self.status.nodes.iter().filter(is_mate).map(|node| node.index);
                let mut free =
                    free.filter(|node| !holders.contains(node) && !replicas.contains(node));
                Some((&partition["id"], [doomed.nth(1)?, free.next()?]))
            });
            let Some((partition, route)) = exposed else { return Ok((hands, holders)) };
            ensure!(Instant::now() < deadline, "it cannot be moved off {holders:?}: {shown}");
            // A move takes the place of the leader.
            for node in route {
                let order =
                    format!("move {} --partition {partition} --to {node}", self.tenant.name);
                self.order("move", &order).await?;
            }
        }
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
        let (name, before) = (&self.tenant.name, *self.counts.lock());
        let shown = self.cluster.operate(self.status, &format!("db show {name}")).await?;
        for ((counter, before), highest) in
            COUNTERS.iter().zip(before).zip(&mut *self.counts.lock())
        {
            let Some(count) = shown[counter].as_u64() else {
                self.tenant.wrong(format_args!("{counter} is {}", shown[counter]));
                continue;
            };
            if count < before {
                self.tenant.wrong(format_args!("{counter} fell from {before} to {count}"));
            }
            *highest = count.max(*highest);
        }
        Ok(shown)
    }
}

fn index(node: &Value) -> Option<usize> {
    node.as_u64()?.try_into().ok()
}
