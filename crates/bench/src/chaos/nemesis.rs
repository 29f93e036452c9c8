//! Seeded faults on a local cluster, one after another.
//!
//! After each, every node must come up and every tenant must commit. The next fault waits for no
//! more than that, since `up` is the operator's only sign that another node may safely go. Faults
//! are dealt from a shuffled deck, so that even a short run meets many kinds.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::sleep;

use super::logbook::Logbook;
use super::session::RECOVERY_MAX;
use super::tenant::Tenant;
use crate::local::{LocalCluster, Node};

const POLL_PAUSE: Duration = Duration::from_millis(50);
const CALM_MILLIS: Range<u64> = 300..2_500;
/// From too short for anyone to notice, to long enough for every leader to be replaced.
const OUTAGE_MILLIS: Range<u64> = 0..4_000;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Fault {
    Kill,
    /// The second dies while the first is catching up.
    KillTwo,
    KillAll,
    Pause,
    /// Node after node, each waking as the next stops, so that deposed leaders abound.
    PauseInTurn,
    Terminate,
    EmptyDisk,
    /// A copy from one instant of the running node, as a volume's snapshot is.
    OldDisk,
    /// A copy made file by file while the node wrote to them.
    SmearedDisk,
    /// All restart, and the old disk first meets a node that missed what it has forgotten.
    OldDiskMeetsLaggard,
}

pub struct Nemesis<'a> {
    cluster: &'a LocalCluster,
    tenants: &'a [Arc<Tenant>],
    logbook: &'a Logbook,
    dice: StdRng,
    copies: TempDir,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        cluster: &'a LocalCluster,
        tenants: &'a [Arc<Tenant>],
        logbook: &'a Logbook,
        seed: u64,
    ) -> Result<Nemesis<'a>> {
        let copies = TempDir::with_prefix_in("old-disks-", &cluster.dir)?;
        Ok(Nemesis { cluster, tenants, logbook, dice: StdRng::seed_from_u64(seed), copies })
    }

    pub async fn run(mut self, faults: &[Fault], deadline: Instant) -> Result<()> {
        let mut deck = Vec::new();
        while Instant::now() < deadline {
            if deck.is_empty() {
                deck = faults.to_vec();
                deck.shuffle(&mut self.dice);
            }
            self.wait(CALM_MILLIS).await;
            let Some(fault) = deck.pop() else { continue };
            let name = fault.to_possible_value().expect("every fault has a name");
            let mut nodes = self.cluster.status().await?.nodes;
            nodes.shuffle(&mut self.dice);
            let order: Vec<usize> = nodes.iter().map(|node| node.index).collect();
            self.logbook.note(format_args!("{} strikes, from {order:?}", name.get_name()));
            self.logbook.count_fault(name.get_name());
            let struck = self.strike(fault, &nodes).await;
            struck.with_context(|| format!("during {}", name.get_name()))?;
            self.recover().await.with_context(|| format!("after {}", name.get_name()))?;
        }
        Ok(())
    }

    async fn strike(&mut self, fault: Fault, nodes: &[Node]) -> Result<()> {
        let [victim, second, ..] = nodes else { bail!("faults need a cluster of several nodes") };
        match fault {
            Fault::Kill => self.kill(&nodes[..1]).await?,
            Fault::KillAll => self.kill(nodes).await?,
            Fault::KillTwo => {
                self.kill(&nodes[..1]).await?;
                self.cluster.start(victim.index).await?;
                self.wait(0..300).await;
                self.kill(&nodes[1..2]).await?;
            }
            Fault::Pause => self.pause(victim, OUTAGE_MILLIS).await?,
            Fault::PauseInTurn => {
                for node in nodes {
                    self.pause(node, 1_000..2_500).await?;
                }
            }
            Fault::Terminate => self.terminate(victim).await?,
            Fault::EmptyDisk => {
                self.kill(&nodes[..1]).await?;
                std::fs::remove_dir_all(&victim.data_dir)?;
            }
            Fault::OldDisk | Fault::SmearedDisk => {
                let copy = self.copy_disk(victim, matches!(fault, Fault::OldDisk)).await?;
                self.wait(CALM_MILLIS).await;
                self.kill(&nodes[..1]).await?;
                restore_disk(victim, &copy)?;
            }
            Fault::OldDiskMeetsLaggard => {
                let copy = self.copy_disk(victim, true).await?;
                self.cluster.kill(&nodes[1..2]).await?;
                self.wait(2_000..3_500).await;
                self.cluster.kill(&[&nodes[..1], &nodes[2..]].concat()).await?;
                restore_disk(victim, &copy)?;
                self.cluster.start(victim.index).await?;
                self.cluster.start(second.index).await?;
                self.wait(2_000..3_500).await;
            }
        }
        let stopped = match fault {
            Fault::Pause | Fault::PauseInTurn => &[],
            Fault::KillAll => nodes,
            Fault::KillTwo => &nodes[1..2],
            Fault::OldDiskMeetsLaggard => &nodes[2..],
            _ => &nodes[..1],
        };
        for node in stopped {
            self.cluster.start(node.index).await?;
        }
        Ok(())
    }

    async fn recover(&self) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_MAX;
        loop {
            let nodes = self.cluster.status().await?.nodes;
            for node in &nodes {
                node.pid().context("it stopped of its own accord")?;
            }
            let Some(late) = nodes.iter().find(|node| !node.up) else { break };
            ensure!(Instant::now() < deadline, "node {} did not catch up", late.index);
            sleep(POLL_PAUSE).await;
        }
        let healed = Instant::now();
        while let Some(stuck) = self.tenants.iter().find(|it| !it.has_written_since(healed)) {
            ensure!(healed.elapsed() < RECOVERY_MAX, "{} commits nothing", stuck.name);
            sleep(POLL_PAUSE).await;
        }
        self.logbook.note("all nodes are up, and all tenants commit");
        Ok(())
    }

    async fn wait(&mut self, millis: Range<u64>) {
        sleep(Duration::from_millis(self.dice.random_range(millis))).await;
    }

    async fn kill(&mut self, nodes: &[Node]) -> Result<()> {
        self.cluster.kill(nodes).await?;
        let status = self.cluster.status().await?;
        for Node { index, .. } in nodes {
            ensure!(!status.nodes[*index].up, "node {index} is dead, and is said to be up");
        }
        self.wait(OUTAGE_MILLIS).await;
        Ok(())
    }

    async fn pause(&mut self, node: &Node, millis: Range<u64>) -> Result<()> {
        node.signal(Signal::STOP)?;
        self.wait(millis).await;
        node.signal(Signal::CONT)
    }

    async fn terminate(&self, node: &Node) -> Result<()> {
        node.signal(Signal::TERM)?;
        let deadline = Instant::now() + RECOVERY_MAX;
        while node.has_threads() {
            ensure!(Instant::now() < deadline, "node {} does not stop", node.index);
            sleep(POLL_PAUSE).await;
        }
        Ok(())
    }

    async fn copy_disk(&self, node: &Node, at_one_instant: bool) -> Result<PathBuf> {
        let copy = self.copies.path().join(node.index.to_string());
        if at_one_instant {
            node.signal(Signal::STOP)?;
        }
        // It complains of files that vanish under it, and a careless backup would go on too.
        let copied = Command::new("cp").arg("-a").arg(&node.data_dir).arg(&copy).output().await;
        node.signal(Signal::CONT)?;
        copied.context("run cp")?;
        Ok(copy)
    }
}

fn restore_disk(node: &Node, copy: &Path) -> Result<()> {
    std::fs::remove_dir_all(&node.data_dir)?;
    Ok(std::fs::rename(copy, &node.data_dir)?)
}
