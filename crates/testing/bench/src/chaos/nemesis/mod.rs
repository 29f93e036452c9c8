//! Seeded faults on a local cluster, one after another.
//!
//! After each, every node must come up and every tenant must commit. The next fault waits for no
//! more than that, since `up` is the operator's only sign that another node may safely go. Faults
//! are dealt from a shuffled deck, so that even a short run meets many kinds. One that spares a
//! majority is now and then kept up until every tenant has been served in spite of it.

mod disks;
mod flood;
mod links;
mod planned_moves;
mod relay;
mod rig;
mod zones;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::time::sleep;

pub use self::relay::ClientRelay;
pub use self::rig::Rig;
use super::laws;
use super::logbook::Logbook;
use super::operator::Operator;
use super::session::{RECOVERY_MAX, Session};
use crate::database::Database;
use crate::local::{LocalCluster, Node};

const POLL_PAUSE: Duration = Duration::from_millis(50);
const CALM_MILLIS: Range<u64> = 300..2_500;
/// From too short for anyone to notice, to long enough for every leader to be replaced.
const OUTAGE_MILLIS: Range<u64> = 0..4_000;
const CLOCK_JUMPS_SECONDS: [i64; 5] = [2, 90, 2 * 3600, 3 * 86_400, 20 * 365 * 86_400];
/// The directory's three, and a majority for a tenant beside them.
const NODES_BESIDE_DIRECTORY_MIN: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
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
    /// All are killed, and one comes back with an empty disk. Nobody runs `fleet forget`.
    KillAllAndEmptyDisk,
    /// The same, and a while later its former disk takes the place of the new one.
    FormerDiskReturns,
    /// A copy from one instant of the running node, as a volume's snapshot is.
    OldDisk,
    /// A copy made file by file while the node wrote to them.
    SmearedDisk,
    /// All restart, and the old disk first meets a node that missed what it has forgotten.
    OldDiskMeetsLaggard,
    /// Needs three zones, as do the next three.
    KillZone,
    /// While it is down, the other nodes are killed or stopped, and started, one at a time.
    KillZoneAndRestartOthers,
    /// Its nodes come back with empty disks.
    LoseZone,
    /// The same, while a node of each zone is drained and tenants change cells.
    LoseZoneMidMove,
    /// Every node that holds a directory. Needs five nodes in each cell.
    KillControlPlane,
    /// No fault at all: leaders are moved under paused sessions, which must not notice.
    MoveLeaders,
    Flood,
    RottenLog,
    RottenStore,
    // The rest need a `Rig`.
    /// One node from all the others.
    Cut,
    /// One node hears the others or is heard by them, and not both.
    CutOneWay,
    /// Two nodes from each other, and from nobody else.
    CutOneLink,
    CutInHalf,
    CutAtRandom,
    LossAndDelay,
    /// Connections between nodes are reset again and again, and their links must resume.
    ResetConnections,
    /// Every node's wall clock, each its own way, by seconds or by decades.
    ClockJumps,
    PowerLoss,
    PowerLossEverywhere,
    /// On one node or on all, as with the next.
    FullDisk,
    FailingFlush,
    SlowDisk,
    /// Every disk ignores flushes and then loses power. This must fail, and is never dealt unasked.
    LyingDisks,
}

impl Fault {
    /// All that a cluster with these nodes should survive.
    pub fn deck(nodes: &[Node]) -> Vec<Fault> {
        let zones: BTreeSet<_> = nodes.iter().map(|node| &node.zone).collect();
        let mates = |node: &Node| nodes.iter().filter(|it| it.cell == node.cell).count();
        let fits = |fault: &Fault| match fault {
            Fault::KillZone
            | Fault::KillZoneAndRestartOthers
            | Fault::LoseZone
            | Fault::LoseZoneMidMove => zones.len() >= 3,
            Fault::KillControlPlane => {
                nodes.iter().all(|node| mates(node) >= NODES_BESIDE_DIRECTORY_MIN)
            }
            _ => *fault != Fault::LyingDisks,
        };
        Fault::value_variants().iter().copied().filter(fits).collect()
    }

    pub fn needs_rig(self) -> bool {
        self >= Fault::Cut
    }
}

pub struct Plan {
    pub faults: Vec<Fault>,
    pub deadline: Instant,
    pub strikes_max: usize,
}

pub struct Nemesis<'a> {
    cluster: &'a LocalCluster,
    rig: Option<&'a Rig>,
    /// One for each tenant.
    operators: &'a [Operator<'a>],
    logbook: &'a Logbook,
    dice: StdRng,
    copies: TempDir,
    /// By the present fault.
    killed: Vec<usize>,
    flooder: Option<Database>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        cluster: &'a LocalCluster,
        rig: Option<&'a Rig>,
        operators: &'a [Operator<'a>],
        logbook: &'a Logbook,
        seed: u64,
    ) -> Result<Nemesis<'a>> {
        let copies = TempDir::with_prefix_in("old-disks-", &cluster.dir)?;
        let (dice, (killed, flooder)) = (StdRng::seed_from_u64(seed), Default::default());
        Ok(Nemesis { cluster, rig, operators, logbook, dice, copies, killed, flooder })
    }

    pub async fn run(mut self, plan: &Plan) -> Result<()> {
        if plan.faults.contains(&Fault::Flood) {
            self.create_flooder().await?;
        }
        let mut deck = Vec::new();
        for _ in (0..plan.strikes_max).take_while(|_| Instant::now() < plan.deadline) {
            if deck.is_empty() {
                deck = plan.faults.clone();
                deck.shuffle(&mut self.dice);
            }
            self.wait(CALM_MILLIS).await;
            let Some(fault) = deck.pop() else { continue };
            let name = fault.to_possible_value().expect("every fault has a name");
            let mut nodes = self.cluster.status().await?.nodes;
            ensure!(nodes.len() >= 3, "faults need a cluster of three nodes or more");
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

    /// The first of `nodes` is the victim, if there is one. Whichever are left stopped are started.
    async fn strike(&mut self, fault: Fault, nodes: &[Node]) -> Result<()> {
        let ((one, others), victim) = (nodes.split_at(1), &nodes[0]);
        let (zone, other_zones): (Vec<_>, Vec<_>) =
            nodes.iter().cloned().partition(|node| node.zone == victim.zone);
        let (some, spared) = if victim.index % 3 == 0 { (nodes, &[][..]) } else { (one, others) };
        let halves = nodes.split_at(nodes.len() / 2);
        match fault {
            Fault::Kill => self.crash(one, others).await?,
            Fault::KillTwo => self.kill_two(nodes).await?,
            Fault::KillAll => self.crash(nodes, &[]).await?,
            Fault::KillZone => self.crash(&zone, &other_zones).await?,
            Fault::KillZoneAndRestartOthers => self.restart_beside(&zone, &other_zones).await?,
            Fault::MoveLeaders => self.move_leaders().await?,
            Fault::KillControlPlane => self.kill_control_plane(nodes).await?,
            Fault::Pause => self.pause(victim, others).await?,
            Fault::PauseInTurn => self.pause_in_turn(nodes).await?,
            Fault::Terminate => victim.terminate().await?,
            Fault::EmptyDisk => self.empty_disks(one, others).await?,
            Fault::KillAllAndEmptyDisk => self.kill_all_and_empty_disk(nodes).await?,
            Fault::FormerDiskReturns => self.former_disk_returns(nodes).await?,
            Fault::LoseZone => self.empty_disks(&zone, &other_zones).await?,
            Fault::LoseZoneMidMove => self.lose_zone_mid_move(&zone, &other_zones).await?,
            Fault::OldDisk => self.old_disk(victim, true).await?,
            Fault::SmearedDisk => self.old_disk(victim, false).await?,
            Fault::OldDiskMeetsLaggard => self.old_disk_meets_laggard(nodes).await?,
            Fault::Flood => self.flood(nodes).await?,
            Fault::RottenLog => self.rot(victim, "log").await?,
            Fault::RottenStore => self.rot(victim, "store").await?,
            Fault::Cut => self.cut([one, others], others).await?,
            Fault::CutOneWay if self.dice.random() => {
                self.cut_one_way([one, others], others).await?
            }
            Fault::CutOneWay => self.cut_one_way([others, one], others).await?,
            Fault::CutOneLink => self.cut_one_link(one, &nodes[1..2]).await?,
            Fault::CutInHalf => self.cut(halves.into(), &[]).await?,
            Fault::CutAtRandom => self.cut_at_random(nodes).await,
            Fault::LossAndDelay => self.lose_and_delay(nodes).await,
            Fault::ResetConnections => self.reset_connections(nodes).await?,
            Fault::ClockJumps => self.jump_clocks(nodes).await?,
            Fault::PowerLoss => self.cut_power(one).await?,
            Fault::PowerLossEverywhere => self.cut_power(nodes).await?,
            Fault::FullDisk => self.fill_disks(some, spared).await?,
            Fault::FailingFlush => self.fail_flushes(some, spared).await?,
            Fault::SlowDisk => self.slow_disk(one, others).await?,
            Fault::LyingDisks => self.lie_and_cut_power(nodes).await?,
        }
        let may_stop_alone =
            matches!(fault, Fault::FullDisk | Fault::FailingFlush | Fault::Terminate);
        let mut stopped = self.stopped().await?;
        stopped.sort_by_key(|node| nodes.iter().position(|it| it.index == node.index));
        let killed = std::mem::take(&mut self.killed);
        for Node { index, .. } in stopped {
            ensure!(
                killed.contains(&index) || may_stop_alone,
                "node {index} stopped of its own accord"
            );
            self.cluster.start(index).await?;
        }
        Ok(())
    }

    async fn recover(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            let nodes = self.cluster.status().await?.nodes;
            for node in &nodes {
                node.pid().context("it stopped of its own accord")?;
            }
            let Some(late) = nodes.iter().find(|node| !node.up) else { break };
            let awaited = late.waiting_for.as_deref().unwrap_or("nothing that it says");
            ensure!(
                began.elapsed() < RECOVERY_MAX,
                "node {} still waits for {awaited}",
                late.index
            );
            sleep(POLL_PAUSE).await;
        }
        self.logbook.record_wait("for every node to be up", began.elapsed());
        let (healed, tenants) = (Instant::now(), || self.operators.iter().map(|it| it.tenant));
        while let Some(stuck) = tenants().find(|it| !it.has_written_since(healed)) {
            ensure!(healed.elapsed() < RECOVERY_MAX, "{} commits nothing", stuck.name);
            sleep(POLL_PAUSE).await;
        }
        self.logbook.record_wait("for every tenant to commit after that", healed.elapsed());
        self.logbook.note("all nodes are up, and all tenants commit");
        Ok(())
    }

    fn rig(&self) -> &'a Rig {
        self.rig.expect("a rig was installed for the faults that need one")
    }

    async fn wait(&mut self, millis: Range<u64>) {
        sleep(Duration::from_millis(self.dice.random_range(millis))).await;
    }

    /// Lets a fault last. Every tenant can be served meanwhile through any of `spared`.
    async fn outage(&mut self, spared: &[Node]) -> Result<()> {
        let (began, millis) = (Instant::now(), self.dice.random_range(OUTAGE_MILLIS));
        if let Some(door) = spared.first().filter(|_| millis > OUTAGE_MILLIS.end / 2) {
            self.serve_all(door).await?;
        }
        sleep(Duration::from_millis(millis).saturating_sub(began.elapsed())).await;
        Ok(())
    }

    async fn serve_all(&self, door: &Node) -> Result<()> {
        let began = Instant::now();
        try_join_all(self.operators.iter().map(|operator| serve(operator, door))).await?;
        self.logbook.note(format_args!("all tenants were served in {:.1?}", began.elapsed()));
        self.logbook.record_wait("to be served during a fault", began.elapsed());
        self.logbook.count_effect("all tenants were served during a fault");
        Ok(())
    }

    async fn stopped(&self) -> Result<Vec<Node>> {
        let nodes = self.cluster.status().await?.nodes;
        Ok(nodes.into_iter().filter(|node| node.pid().is_err()).collect())
    }

    async fn kill(&mut self, nodes: &[Node]) -> Result<()> {
        self.cluster.kill(nodes).await?;
        self.killed.extend(nodes.iter().map(|node| node.index));
        let status = self.cluster.status().await?;
        for Node { index, .. } in nodes {
            ensure!(!status.nodes[*index].up, "node {index} is dead, and is said to be up");
        }
        Ok(())
    }

    async fn crash(&mut self, nodes: &[Node], spared: &[Node]) -> Result<()> {
        self.kill(nodes).await?;
        self.outage(spared).await
    }

    async fn kill_two(&mut self, nodes: &[Node]) -> Result<()> {
        self.crash(&nodes[..1], &nodes[1..]).await?;
        self.cluster.start(nodes[0].index).await?;
        self.wait(0..300).await;
        self.crash(&nodes[1..2], &[]).await
    }

    /// One tenant is moved out of the way first, and must go on.
    async fn kill_control_plane(&mut self, nodes: &[Node]) -> Result<()> {
        let moved = &self.operators[..self.operators.len().min(super::KINDS_OPERATED)];
        let operator = moved.choose(&mut self.dice).context("there is no tenant")?;
        let (_hands_off, holders) = operator.move_off_directory().await?;
        let (doomed, spared): (Vec<_>, Vec<_>) =
            nodes.iter().cloned().partition(|node| holders.contains(&node.index));
        self.kill(&doomed).await?;
        try_join_all(spared.iter().map(|door| serve(operator, door))).await?;
        self.outage(&[]).await
    }

    async fn pause(&mut self, node: &Node, spared: &[Node]) -> Result<()> {
        node.signal(Signal::STOP)?;
        let served = self.outage(spared).await;
        node.signal(Signal::CONT).and(served)
    }

    async fn pause_in_turn(&mut self, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            node.signal(Signal::STOP)?;
            self.wait(1_000..2_500).await;
            node.signal(Signal::CONT)?;
        }
        Ok(())
    }

    /// The last jumps are left in force, so that later faults meet clocks that disagree.
    async fn jump_clocks(&mut self, nodes: &[Node]) -> Result<()> {
        for _ in 0..4 {
            for panel in self.rig().panels(nodes) {
                let seconds =
                    CLOCK_JUMPS_SECONDS.choose(&mut self.dice).expect("there is a choice");
                panel.clock_offset_seconds.store(seconds * self.dice.random_range(-1..=1), SeqCst);
            }
            self.wait(0..500).await;
        }
        self.outage(nodes).await
    }
}

/// Insists on a read of all the tenant's partitions, and a commit, on a new connection to `door`.
async fn serve(operator: &Operator<'_>, door: &Node) -> Result<()> {
    let mut session = Session::steady(operator.tenant, door.index, rand::random());
    let served = session.insist("be served during the fault", laws::read_and_write).await;
    served.context(operator.tenant.name.clone())
}
