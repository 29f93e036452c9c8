//! The orders that are given to the tenant, and the kills that strike in the middle of them.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Options;
use super::bank::Bank;
use crate::local::Status;

const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const KILLS_PER_ORDER_MAX: usize = 3;
/// How long a killed node stays down, and how long a move then gets before the next kill.
const OUTAGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Order {
    /// To four partitions, by hash.
    Hash,
    /// To eight partitions, by family.
    Family,
    /// Every replica leaves the node that leads the home.
    Drain,
    /// To one partition.
    Merge,
    /// The home goes to a node that has no replica of it.
    Move,
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// A stretch of the run.
pub struct Span {
    pub when: Range<Instant>,
    /// The most that any one node held.
    pub resident_bytes_max: u64,
}

pub struct Act {
    pub order: Order,
    pub before: Span,
    pub during: Span,
    pub kills: usize,
}

#[derive(Deserialize)]
struct Shown {
    moves_running: u64,
    partitions: Vec<Partition>,
}

#[derive(Deserialize)]
struct Partition {
    id: u64,
    leader: Option<usize>,
    replicas: Vec<usize>,
}

pub struct Operator<'a> {
    pub options: &'a Options,
    pub status: Status,
}

impl Operator<'_> {
    pub async fn act(&mut self, order: Order) -> Result<Act> {
        self.status = self.options.cluster.all_up().await?;
        let rest = async {
            sleep(Duration::from_secs(self.options.rest_seconds)).await;
            self.show().await
        };
        let (before, shown) = self.watch(rest).await?;
        let home = &shown.partitions[0];
        let leader = home.leader.context("the tenant has no leader")?;
        let mut nodes = 0..self.status.nodes.len();
        let spare = nodes.find(|node| !home.replicas.contains(node)).context("too few nodes")?;
        let (done, ended) = tokio::sync::watch::channel(false);
        let give = async {
            let given = self.watch(self.give(order, home.id, leader, spare)).await;
            done.send_replace(true);
            given
        };
        let ((during, ()), kills) =
            tokio::try_join!(give, self.strike([leader, spare], || *ended.borrow()))?;
        eprintln!("{order} took {:.1?}", during.when.end - during.when.start);
        Ok(Act { order, before, during, kills })
    }

    async fn give(&self, order: Order, home: u64, leader: usize, spare: usize) -> Result<()> {
        let Options { cluster, name, .. } = self.options;
        let run = async |words: String| cluster.operate(&self.status, &words).await.map(drop);
        let split = |count| run(format!("db split {name} --partitions {count} --by hash --wait"));
        match order {
            Order::Hash => split(4).await?,
            Order::Family => drop(cluster.split(&self.status, name, 8, &Bank::layout()).await?),
            Order::Merge => split(1).await?,
            Order::Move => {
                run(format!("db move {name} --partition {home} --to {spare} --wait")).await?;
            }
            Order::Drain => {
                run(format!("fleet drain {leader}")).await?;
                run(format!("fleet drain {leader} --undo")).await?;
            }
        }
        let partitions = self.show().await?.partitions;
        let arrived = match order {
            Order::Hash => partitions.len() == 4,
            Order::Family => partitions.len() == 8,
            Order::Merge => partitions.len() == 1,
            Order::Move => partitions[0].replicas.contains(&spare),
            Order::Drain => partitions.iter().all(|it| !it.replicas.contains(&leader)),
        };
        ensure!(arrived, "an order was reported as done, and `db show` disagrees");
        Ok(())
    }

    /// Kills the suspects and then others, each only while the move is seen to be running.
    async fn strike(&self, suspects: [usize; 2], has_ended: impl Fn() -> bool) -> Result<usize> {
        let (cluster, mut kills) = (&self.options.cluster, 0);
        while self.options.kill && kills < KILLS_PER_ORDER_MAX && !has_ended() {
            let nodes = cluster.all_up().await?.nodes;
            let other = (0..).find(|node| !suspects.contains(node)).expect("there is no last");
            let victim = suspects.get(kills).copied().unwrap_or(other);
            if self.show().await?.moves_running > 0 {
                cluster.kill(&nodes[victim..=victim]).await?;
                kills += 1;
                sleep(OUTAGE).await;
                cluster.start(victim).await?;
                cluster.all_up().await?;
                sleep(OUTAGE).await;
            }
        }
        Ok(kills)
    }

    async fn show(&self) -> Result<Shown> {
        let words = format!("db show {}", self.options.name);
        Ok(serde_json::from_value(self.options.cluster.operate(&self.status, &words).await?)?)
    }

    async fn watch<T>(&self, work: impl Future<Output = Result<T>>) -> Result<(Span, T)> {
        let (began, nodes, mut resident_bytes_max) = (Instant::now(), self.status.processes()?, 0);
        let sample = async {
            loop {
                // There is nothing to read of a node that was killed.
                let each = nodes.resident_bytes_of_each().unwrap_or_default();
                resident_bytes_max = each.into_iter().fold(resident_bytes_max, u64::max);
                sleep(MEMORY_SAMPLE_INTERVAL).await;
            }
        };
        let result = tokio::select! { biased; never = sample => never, result = work => result? };
        Ok((Span { when: began..Instant::now(), resident_bytes_max }, result))
    }
}
