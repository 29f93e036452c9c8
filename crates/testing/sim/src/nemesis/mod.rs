//! Faults. Each begins, lasts a while and is undone, and any number may overlap.
//!
//! The nemesis keeps one promise, without which no system could be right: between two full
//! recoveries, only a minority of any partition's disks go back in time or are lost.

mod interruption;

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all, select};
use parking_lot::Mutex;
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use tracing::{info, trace};

use crate::client::{Crowd, Mood};
use crate::fleet::{Disk, Fleet};
use crate::stack::{Cut, Place};
use crate::world::{Dice, Process, Weather};

const SPELL: Range<Duration> = Duration::from_millis(20)..Duration::from_secs(12);
/// About as long as a few commits take, or a move of a few rows.
const MOMENT: Range<Duration> = Duration::from_millis(2)..Duration::from_millis(300);
/// A replica leaves memory after a minute idle.
const LULL: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(120);
/// A silent peer's log is kept for five minutes.
const LONG_OUTAGE: Duration = Duration::from_secs(320);
const SLOW_JOB: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(10);
const ADVICE_PAUSE: Duration = Duration::from_secs(2);
const UNEVEN_JOB: Duration = Duration::from_millis(30);
const BACKUPS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Messages are lost, repeated and delayed.
    Storm,
    ConnectionReset,
    Split,
    OneWayCut,
    /// Two machines lose each other, and both still reach the rest.
    Bridge,
    Pause,
    SlowDisk,
    /// Nothing is in the cache.
    ColdStore,
    Crash,
    CrashMany,
    /// What SIGTERM does.
    Retire,
    OldDisk,
    /// H1: a replica returns on an old disk and finds only one that lags.
    OldDiskMeetsLaggard,
    EmptyDisk,
    /// All are killed or lose power, and one loses its disk. Nobody runs `fleet forget` unless a node says
    /// that it has no proof without. Often the disk turns up.
    PowerCutTakesDisk,
    Move,
    Handover,
    ClockJump,
    /// Clients rest, so that replicas sleep, are truncated and leave memory.
    Lull,
    LongOutage,
    /// A leader is cut off and stops, steady clock and all. It wakes up believing that it leads.
    FrozenLeader,
    /// Clients crowd one row, and a leader is lost or slowed in their midst.
    Stampede,
    /// A leader is lost between two reads of one transaction.
    Ambush,
    /// Only whole nodes have these three.
    SchemaChange,
    Drain,
    /// The autopilot finds a node overloaded.
    Squeeze,
    /// Rows move to another layout. Only runs with split tenants have it.
    Relayout,
    /// A tenant is sent to another cell, and often something fails in the midst of that.
    Passage,
    /// Names are created, moved and dropped from several cells at once.
    Namesakes,
    /// A move is ordered, and something fails just as the members change. Only `churn` has it.
    InterruptedMove,
}

impl Fault {
    pub const ALL: [Fault; 23] = {
        use Fault::*;
        [
            Storm,
            ConnectionReset,
            Split,
            OneWayCut,
            Bridge,
            Pause,
            SlowDisk,
            ColdStore,
            Crash,
            CrashMany,
            Retire,
            OldDisk,
            OldDiskMeetsLaggard,
            EmptyDisk,
            PowerCutTakesDisk,
            Move,
            Handover,
            ClockJump,
            Lull,
            LongOutage,
            FrozenLeader,
            Stampede,
            Ambush,
        ]
    };
}

pub struct Nemesis {
    crowd: Arc<Crowd>,
    fleet: Arc<Fleet>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The disks that have lost promises since the last full recovery. One machine can lose two.
    damaged: BTreeSet<NodeId>,
    /// Identities that are gone, of which the fleet has yet to be told.
    unforgotten: Vec<NodeId>,
    backups: Vec<Disk>,
    moving: BTreeSet<PartitionId>,
    /// The machines that were told to drain since the last full recovery.
    drained: BTreeSet<usize>,
}

impl Nemesis {
    pub fn new(crowd: &Arc<Crowd>) -> Nemesis {
        Nemesis { crowd: crowd.clone(), fleet: crowd.fleet.clone(), state: Mutex::default() }
    }

    fn dice(&self) -> &Dice {
        self.fleet.dice()
    }

    async fn wait(&self, range: Range<Duration>) {
        self.fleet.outside.sleep(self.dice().spread(range)).await;
    }

    /// Returns when every fault has been undone.
    pub async fn round(&self) {
        let scenario = &self.crowd.scenario;
        let mut start = Duration::ZERO;
        let faults = (0..scenario.faults_per_round).map(|_| {
            start += self.dice().spread(scenario.fault_gap_max / 100..scenario.fault_gap_max);
            async move {
                self.fleet.outside.sleep(start).await;
                self.back_up(self.fleet.any_machine());
                self.inflict(self.dice().pick(&scenario.faults), self.fleet.any_machine()).await;
            }
        });
        join_all(faults.collect::<Vec<_>>()).await;
    }

    /// Does what an operator would, and waits until every node has caught up.
    pub async fn recover(&self) {
        info!("the faults are over");
        select(pin!(self.await_recovery()), pin!(self.forget_when_told())).await;
    }

    /// An operator steps in only where a node says that it lacks proof, and a power cut explains that.
    async fn forget_when_told(&self) {
        let fleet = &*self.fleet;
        loop {
            fleet.outside.sleep(ADVICE_PAUSE).await;
            for machine in fleet.machines() {
                let status = fleet.on(machine, |node| async move { node.cluster.status().await });
                let Some(status) = status.await else { continue };
                if status.unproved.iter().chain(&status.copies).any(|&it| fleet.may_lack_proof(it))
                {
                    for &disk in status.awaited.iter().filter(|&&it| fleet.machine_of(it).is_none())
                    {
                        fleet.stack.forget(fleet, disk).await;
                    }
                }
                for old in status.doubted {
                    let mut others =
                        fleet.machines().map(|it| fleet.id(it)).filter(|&it| it != old);
                    if fleet.may_lack_proof(old) && others.any(|it| fleet.may_lack_proof(it)) {
                        fleet.accept(old);
                    }
                }
            }
        }
    }

    async fn await_recovery(&self) {
        let fleet = &*self.fleet;
        let unforgotten = std::mem::take(&mut self.state.lock().unforgotten);
        for node in unforgotten {
            fleet.insist("forget a node", || fleet.stack.forget(fleet, node)).await;
        }
        self.end_drains().await;
        for tenant in 0..self.crowd.scenario.tenants {
            fleet
                .insist(&format!("repair tenant {tenant}"), || fleet.stack.repair(fleet, tenant))
                .await;
            fleet
                .insist(&format!("split tenant {tenant}"), || {
                    fleet.stack.pursue_split(fleet, tenant)
                })
                .await;
        }
        for machine in fleet.machines() {
            let ready = || async move {
                let status =
                    fleet.on(machine, |node| async move { node.cluster.status().await }).await?;
                trace!(machine, ?status, "a node is asked whether it has caught up");
                (status.caught_up && fleet.has_mates(machine, status.alive)).then_some(())?;
                fleet.node(machine)?.cluster.note_caught_up();
                status.is_current.then(|| fleet.note_current(machine))
            };
            fleet.insist(&format!("catch up on machine {machine}"), ready).await;
        }
        if let Some(operator) = fleet.stack.operator().filter(|_| self.crowd.scenario.awaits_up) {
            fleet.insist("have every node up", || operator.check_all_up(fleet)).await;
        }
        fleet.machines().for_each(|it| fleet.redundancy.set_forgotten(fleet.id(it), false));
        self.state.lock().damaged.clear();
    }

    /// One drain is seen through, if there is room for what the machine holds.
    async fn end_drains(&self) -> Option<()> {
        let (fleet, operator) = (&*self.fleet, self.fleet.stack.operator()?);
        let set =
            |machine, on| fleet.insist("drain", move || operator.set_draining(fleet, machine, on));
        let drained = std::mem::take(&mut self.state.lock().drained);
        join_all(drained.iter().map(|&machine| set(machine, false))).await;
        let has_room = |&&machine: &&usize| {
            let (mates, zone) = (fleet.mates(machine), fleet.stack.zone(machine));
            let alike = mates.iter().filter(|&&mate| fleet.stack.zone(mate) == zone);
            mates.len() > self.crowd.scenario.replicas && alike.count() > 1
        };
        let &machine = drained.first().filter(has_room)?;
        set(machine, true).await;
        let empty = || async move { fleet.hosted(machine).await?.is_empty().then_some(()) };
        fleet.insist(&format!("empty machine {machine}"), empty).await;
        set(machine, false).await;
        Some(())
    }

    pub fn back_up(&self, machine: usize) -> Disk {
        let backup = self.fleet.back_up(machine);
        let backups = &mut self.state.lock().backups;
        if backups.len() == BACKUPS_MAX {
            backups.swap_remove(self.dice().below(BACKUPS_MAX));
        }
        backups.push(backup.clone());
        backup
    }

    async fn inflict(&self, fault: Fault, machine: usize) {
        info!(?fault, machine, "a fault begins");
        let (fleet, dice) = (&self.fleet, self.dice());
        let other = (machine + 1 + dice.below(fleet.machines().len() - 1)) % fleet.machines().len();
        let some = dice.several(1 + dice.below(fleet.machines().len()), fleet.machines());
        let tenant = dice.below(self.crowd.scenario.tenants);
        let partition = dice.pick(&fleet.stack.partitions(tenant));
        match fault {
            Fault::Storm => self.storm().await,
            Fault::ConnectionReset => fleet.wires.reset(machine, other),
            Fault::Split => self.cut(self.around(&some[..some.len().div_ceil(2)])).await,
            Fault::OneWayCut => {
                let outward = dice.one_in(2);
                let mut cuts = self.around(&[machine]);
                cuts.retain(|&(from, _)| (from == machine) == outward && !dice.one_in(4));
                self.cut(cuts).await;
            }
            Fault::Bridge => self.cut(vec![(machine, other), (other, machine)]).await,
            Fault::Pause | Fault::SlowDisk | Fault::ColdStore => self.hinder(machine, fault).await,
            Fault::Crash => self.crash_at_a_bad_time(machine).await,
            Fault::CrashMany => {
                self.cut_power(if dice.one_in(2) { some } else { fleet.machines().collect() })
                    .await;
            }
            Fault::Retire => {
                fleet.stack.retire(fleet, machine).await;
                fleet.crash(machine);
                self.restart_later(machine).await;
            }
            Fault::OldDisk => self.old_disk(machine).await,
            Fault::OldDiskMeetsLaggard => drop(self.old_disk_meets_laggard(partition).await),
            Fault::EmptyDisk => self.empty_disk(machine).await,
            Fault::PowerCutTakesDisk => self.power_cut_takes_disk(machine).await,
            Fault::Move | Fault::Handover => self.reshape(partition, fault == Fault::Move).await,
            Fault::ClockJump => {
                let limit = self.crowd.scenario.clock_error_max.as_micros() as i64;
                fleet.set_clock_error(machine, dice.below(2 * limit as usize) as i64 - limit);
            }
            Fault::FrozenLeader => drop(self.freeze_leader(partition).await),
            Fault::Relayout => self.relayout(tenant).await,
            Fault::Stampede => {
                join(self.crowd.stampede(tenant), self.strike_leader(partition)).await.0
            }
            Fault::Ambush => {
                let ambush = self.crowd.ambush(tenant, self.strike_leader(partition).map(drop));
                join(ambush, self.pass_unique_key(tenant)).await.0
            }
            Fault::SchemaChange => drop(self.change_schema(tenant).await),
            Fault::Drain => drop(self.drain(machine).await),
            Fault::Squeeze => drop(self.squeeze(machine).await),
            Fault::Passage => drop(self.change_cell(tenant).await),
            Fault::Namesakes => drop(self.contest_names(tenant).await),
            Fault::InterruptedMove => self.interrupt_move(tenant, partition).await,
            Fault::Lull => self.lull(dice.spread(LULL)).await,
            Fault::LongOutage => {
                fleet.crash(machine);
                self.wait(SPELL).await;
                self.lull(LONG_OUTAGE).await;
                self.restart_later(machine).await;
            }
        }
        info!(?fault, machine, "a fault ends");
    }

    async fn storm(&self) {
        let odds = || self.dice().pick(&[0, 3, 10, 50]);
        self.fleet.wires.set_weather(Weather { loss: odds(), repeat: odds(), long_delay: odds() });
        self.wait(SPELL.end / 8..SPELL.end).await;
        self.fleet.wires.set_weather(Weather::default());
    }

    /// Every wire between `side` and the other machines.
    fn around(&self, side: &[usize]) -> Vec<(usize, usize)> {
        let others = self.fleet.machines().filter(|machine| !side.contains(machine));
        others
            .flat_map(|other| side.iter().flat_map(move |&one| [(one, other), (other, one)]))
            .collect()
    }

    async fn cut(&self, wires: Vec<(usize, usize)>) {
        info!(?wires, "wires are cut");
        wires.iter().for_each(|&(from, to)| self.fleet.wires.cut(from, to));
        self.wait(SPELL.end / 32..SPELL.end).await;
        wires.iter().for_each(|&(from, to)| self.fleet.wires.mend(from, to));
    }

    async fn hinder(&self, machine: usize, fault: Fault) {
        let Some(node) = self.fleet.node(machine) else { return };
        let set = |hindered: bool| match fault {
            Fault::Pause => node.process.set_paused(hindered),
            Fault::ColdStore => node.store.set_cold(hindered),
            _ if hindered => node.process.set_job_time_max(self.dice().spread(SLOW_JOB)),
            _ => node.process.set_job_time_max(Process::JOB_TIME_USUAL),
        };
        set(true);
        self.wait(SPELL.end / 32..SPELL.end).await;
        set(false);
    }

    async fn freeze_leader(&self, partition: PartitionId) -> Option<()> {
        let fleet = &self.fleet;
        let (machine, _) = fleet.leader_of(partition)?;
        let node = fleet.node(machine)?;
        let wires = self.around(&[machine]);
        wires.iter().for_each(|&(from, to)| fleet.wires.cut(from, to));
        node.process.freeze(self.dice().spread(SPELL.end / 8..SPELL.end / 2)).await;
        if self.dice().one_in(2) {
            join(self.crowd.glance(machine), self.cut(wires)).await;
            return Some(());
        }
        // The gateways of its followers find it again, and bring their word on who leads.
        wires.iter().for_each(|&(from, to)| fleet.wires.mend(from, to));
        let glances = fleet.machines().map(async |machine| {
            self.wait(MOMENT.end / 4..MOMENT.end).await;
            self.crowd.glance(machine).await;
        });
        join_all(glances).await;
        Some(())
    }

    async fn strike_leader(&self, partition: PartitionId) -> Option<()> {
        self.wait(MOMENT).await;
        let (machine, _) = self.fleet.leader_of(partition)?;
        match self.dice().below(5) {
            0 => self.cut_power(vec![machine]).await,
            1 => self.cut(self.around(&[machine])).await,
            2 => self.cut_power(self.fleet.machines().collect()).await,
            3 => self.outlive_leader(machine).await,
            _ => self.reshape(partition, false).await,
        }
        Some(())
    }

    /// R2 at its limit. The other disks fall behind, the power fails, and the leader's disk is lost.
    async fn outlive_leader(&self, leader: usize) {
        let (fleet, slowness) = (&self.fleet, self.dice().spread(SLOW_JOB));
        let others = || fleet.machines().filter(move |&machine| machine != leader);
        let nodes = others().filter_map(|machine| fleet.node(machine));
        nodes.for_each(|node| node.process.set_job_time_max(slowness));
        self.wait(MOMENT).await;
        others().for_each(|machine| fleet.cut_power(machine));
        let restarts = join_all(others().map(|machine| self.restart_later(machine)));
        join(self.empty_disk(leader), restarts).await;
    }

    /// In a run that splits, it often meets a move, whose steps take only moments.
    async fn change_schema(&self, tenant: usize) -> Option<()> {
        let operator = self.fleet.stack.operator()?;
        let change = async {
            self.wait(MOMENT).await;
            self.fleet.outside.timeout(SPELL.end, operator.change_schema(&self.fleet, tenant)).await
        };
        let splits = self.crowd.scenario.partitions > 1 && self.dice().one_in(2);
        join(change, OptionFuture::from(splits.then(|| self.relayout(tenant)))).await.0.ok()?
    }

    async fn pass_unique_key(&self, tenant: usize) -> Option<()> {
        let passing = self.fleet.stack.operator()?.pass_unique_key(&self.fleet, tenant);
        self.fleet.outside.timeout(SPELL.end, passing).await.ok()?
    }

    async fn change_cell(&self, tenant: usize) -> Option<()> {
        let (fleet, dice) = (&self.fleet, self.dice());
        let operator = fleet.stack.operator()?;
        let mishap = async {
            self.wait(MOMENT.start..MOMENT.end * 8).await;
            match dice.below(5) {
                0 => {
                    self.strike_leader(rookery_control::directory_of(dice.pick(&fleet.cells())))
                        .await
                }
                1 => self.strike_leader(dice.pick(&fleet.stack.partitions(tenant))).await,
                2 => self.contest_names(tenant).await,
                _ => None,
            }
        };
        join(operator.change_cell(fleet, tenant), mishap).await.1
    }

    async fn contest_names(&self, tenant: usize) -> Option<()> {
        self.fleet.stack.operator()?.contest_names(&self.fleet, tenant).await;
        Some(())
    }

    async fn squeeze(&self, machine: usize) -> Option<()> {
        let operator = self.fleet.stack.operator()?;
        operator.squeeze(machine, true);
        self.wait(SPELL.end / 4..SPELL.end * 2).await;
        operator.squeeze(machine, false);
        Some(())
    }

    async fn drain(&self, machine: usize) -> Option<()> {
        let operator = self.fleet.stack.operator()?;
        self.state.lock().drained.insert(machine);
        operator.set_draining(&self.fleet, machine, true).await?;
        self.wait(SPELL).await;
        operator.set_draining(&self.fleet, machine, false).await
    }

    /// Drops every tenant in the middle of a move and of some fault, which must leave nothing behind.
    pub async fn drop_tenants(&self) -> Option<()> {
        let (fleet, operator) = (&*self.fleet, self.fleet.stack.operator()?);
        info!("the tenants are dropped");
        let drops = (0..self.crowd.scenario.tenants).map(async |tenant| {
            let moving = async {
                if fleet.cells().len() > 1 && self.dice().one_in(2) {
                    return operator.change_cell(fleet, tenant).await;
                }
                match self.dice().one_in(3) {
                    true => {
                        self.reshape(self.dice().pick(&fleet.stack.partitions(tenant)), true).await
                    }
                    false => {
                        fleet.stack.order_split(tenant, Cut::draw(self.dice()));
                        fleet.stack.pursue_split(fleet, tenant).await;
                    }
                }
            };
            let dropping = async {
                self.wait(MOMENT).await;
                fleet.insist("drop a tenant", || operator.drop_tenant(fleet, tenant)).await;
            };
            join(moving, dropping).await
        });
        let fault = async {
            self.wait(MOMENT).await;
            let fault =
                self.dice().pick(&[Fault::Crash, Fault::CrashMany, Fault::Split, Fault::Pause]);
            self.inflict(fault, fleet.any_machine()).await;
        };
        join(join_all(drops.collect::<Vec<_>>()), fault).await;
        for machine in fleet.machines() {
            let clean = || async move {
                let hosted = fleet.hosted(machine).await?;
                (hosted.iter().all(|&it| it.is_directory()) && fleet.stored(machine).is_empty())
                    .then_some(())
            };
            fleet.insist(&format!("erase the tenants from machine {machine}"), clean).await;
        }
        Some(())
    }

    /// The disks are slow just before, so that there are writes for the power cut to catch.
    async fn cut_power(&self, victims: Vec<usize>) {
        let slowness = self.dice().spread(Process::JOB_TIME_USUAL..SPELL.end / 12);
        let nodes = victims.iter().filter_map(|&victim| self.fleet.node(victim));
        nodes.for_each(|node| node.process.set_job_time_max(slowness));
        self.fleet.outside.sleep(slowness).await;
        self.crash_at_once(victims).await;
    }

    async fn crash_at_once(&self, victims: Vec<usize>) {
        victims.iter().for_each(|&victim| self.fleet.cut_power(victim));
        join_all(victims.iter().map(|&victim| self.restart_later(victim))).await;
    }

    async fn crash_at_a_bad_time(&self, machine: usize) {
        if let Some(node) = self.fleet.node(machine) {
            let _ = self.fleet.outside.timeout(SPELL.end, node.process.next_job_finished()).await;
        }
        self.fleet.crash(machine);
        self.restart_later(machine).await;
    }

    async fn restart_later(&self, machine: usize) {
        self.wait(SPELL).await;
        self.fleet.start(machine);
    }

    /// Whether the machine's disk may lose what it has promised.
    fn may_damage(&self, machine: usize) -> bool {
        let (disk, damaged) = (self.fleet.id(machine), &mut self.state.lock().damaged);
        if damaged.len() < self.crowd.scenario.replicas / 2 {
            damaged.insert(disk);
        }
        damaged.contains(&disk)
    }

    /// A copy made under a running node may catch its log and its store at different times.
    async fn old_disk(&self, machine: usize) {
        self.back_up(machine);
        self.wait(SPELL).await;
        let mut backups = self.state.lock().backups.clone();
        backups.retain(|backup| backup.id == self.fleet.id(machine));
        if backups.is_empty() || !self.may_damage(machine) {
            return;
        }
        let mut backup = self.dice().pick(&backups);
        if self.dice().one_in(3) {
            backup.store = self.dice().pick(&backups).store;
        }
        self.fleet.restore(machine, &backup);
        self.restart_later(machine).await;
    }

    async fn old_disk_meets_laggard(&self, partition: PartitionId) -> Option<()> {
        let fleet = &self.fleet;
        let voters = fleet.stack.voters(fleet, partition).await?;
        let voters = voters.into_iter().filter_map(|voter| fleet.machine_of(voter));
        let [holder, forgetter, laggard] = self.dice().several(3, voters).try_into().ok()?;
        let backup = self.back_up(forgetter);
        self.cut(self.around(&[laggard])).await;
        (backup.id == fleet.id(forgetter) && self.may_damage(forgetter)).then_some(())?;
        fleet.restore(forgetter, &backup);
        fleet.start(forgetter);
        self.cut(self.around(&[holder])).await;
        Some(())
    }

    async fn empty_disk(&self, machine: usize) {
        if !self.may_damage(machine) {
            return;
        }
        let (fleet, gone) = (&self.fleet, self.fleet.wipe(machine));
        self.restart_later(machine).await;
        if self.dice().one_in(2) || fleet.stack.forget(fleet, gone).await.is_none() {
            self.state.lock().unforgotten.push(gone);
        }
    }

    async fn power_cut_takes_disk(&self, machine: usize) {
        let was_sound = !self.state.lock().damaged.contains(&self.fleet.id(machine));
        if !self.may_damage(machine) {
            return;
        }
        let fleet = &self.fleet;
        let end = if self.dice().one_in(2) { Fleet::crash } else { Fleet::cut_power };
        fleet.machines().for_each(|machine| end(fleet, machine));
        let former = fleet.back_up(machine);
        fleet.wipe(machine);
        let successor = fleet.id(machine);
        join_all(fleet.machines().map(|machine| self.restart_later(machine))).await;
        self.wait(SPELL).await;
        if self.dice().one_in(2) && was_sound && fleet.id(machine) == successor {
            info!(machine, "a former disk turns up");
            // It has lost nothing, and now it is the successor's promises that are gone.
            self.state.lock().damaged.remove(&former.id);
            self.state.lock().damaged.insert(successor);
            fleet.restore(machine, &former);
            self.restart_later(machine).await;
        }
    }

    async fn reshape(&self, partition: PartitionId, moves: bool) {
        if !self.state.lock().moving.insert(partition) {
            return;
        }
        let (fleet, dice) = (&self.fleet, self.dice());
        let voters = match moves {
            true => Some(
                dice.several(self.crowd.scenario.replicas, fleet.machines().map(|it| fleet.id(it))),
            ),
            false => fleet.stack.voters(fleet, partition).await,
        };
        if let Some(voters) = voters {
            let lead = (!moves || dice.one_in(2)).then(|| dice.pick(&voters));
            info!(%partition, ?voters, ?lead, "a partition is asked to change shape");
            if fleet.stack.reshape(fleet, partition, voters, lead).await.is_some() {
                info!(%partition, "a partition has changed shape under faults");
            }
        }
        self.state.lock().moving.remove(&partition);
    }

    /// Often some clients aim at its handover. What is left undone, the next recovery finishes.
    pub async fn relayout(&self, tenant: usize) {
        let fleet = &self.fleet;
        let cut = Cut::draw(self.dice());
        let has_fresh_keys =
            matches!(cut.witnesses, Place::WithParent { .. }) && cut.partitions > 1;
        fleet.stack.order_split(tenant, cut);
        let pursuit = async {
            while fleet.stack.pursue_split(fleet, tenant).await.is_none() {
                self.wait(SPELL.start..SPELL.start * 10).await;
            }
        };
        let cancellation = async {
            if self.dice().one_in(4) {
                self.wait(MOMENT).await;
                fleet.stack.cancel_split(fleet, tenant).await;
            }
        };
        let moving = fleet.outside.timeout(SPELL.end, join(pursuit, cancellation)).shared();
        let is_over = || moving.peek().is_some();
        let company = async {
            if has_fresh_keys {
                self.on_uneven_disks(self.crowd.insert_until(tenant, is_over)).await;
            } else if self.dice().one_in(4) {
                self.crowd.contend_at_the_fence(tenant).await;
            }
        };
        let _ = join(moving.clone(), company).await;
    }

    /// So that partitions apply one commit some round trips apart. Slower disks are left as they are.
    async fn on_uneven_disks(&self, work: impl Future<Output = ()>) {
        let change = |from, to| {
            let nodes = self.fleet.machines().filter_map(|machine| self.fleet.node(machine));
            let nodes = nodes.filter(|node| node.process.job_time_max() == from);
            nodes.for_each(|node| node.process.set_job_time_max(to));
        };
        change(Process::JOB_TIME_USUAL, UNEVEN_JOB);
        work.await;
        change(UNEVEN_JOB, Process::JOB_TIME_USUAL);
    }

    pub async fn lull(&self, duration: Duration) {
        let resting = Mood::Resting(self.fleet.world.now() + duration);
        self.crowd.ledger().mood = resting;
        self.fleet.outside.sleep(duration).await;
        let mood = &mut self.crowd.ledger().mood;
        if *mood == resting {
            *mood = Mood::Busy;
        }
    }
}
