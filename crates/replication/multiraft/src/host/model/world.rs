//! The machines of the model, the network between them, a client, and what each step does to them.

use std::collections::VecDeque;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rookery_kv::IndexId;
use rookery_runtime::{ClusterId, Moment, NodeId, format};
use rookery_storage::Reach;

use super::machine::{Disk, Machine, Output, PARTITION};
use super::{Bounds, Budget, MachineId, Step};
use crate::{
    Change, Command, Commit, DiskOrigin, Disposal, Envelope, Event, Goal, Position, Space, View,
    Write, Zones,
};

/// Longer than a real tick, to save work, and short enough that no peer seems silent.
const TICK: Duration = Duration::from_millis(450);
/// A run ends after this many ticks without a log write. A partition that
/// stands still for so long, though it could go on, counts as unavailable.
const QUIET_TICKS: u32 = 8;
/// A run that has not ended by then never will.
const TICKS_MAX: u32 = 200;
/// Nor will an exchange of this many envelopes within one tick.
const DELIVERIES_MAX: u32 = 10_000;
/// The ids of the disks of the n-th cluster begin at n times this.
const DISKS_PER_CLUSTER: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    LostWrite,
    ErasedForeignReplica,
    ObeyedTombstone,
    UnavailableWithAllMachines,
    UnavailableWithoutZone,
    Livelock,
    Panic,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Machines(u8);

impl Machines {
    pub const fn parse(digits: &str) -> Machines {
        let (mut bits, mut digits) = (0, digits.as_bytes());
        while let [digit, rest @ ..] = digits {
            (bits, digits) = (bits | 1 << (*digit - b'0'), rest);
        }
        Machines(bits)
    }

    fn contains(self, machine: MachineId) -> bool {
        self.0 & 1 << machine.0 != 0
    }

    fn iter(self) -> impl Iterator<Item = MachineId> + Clone {
        (0..8).map(MachineId).filter(move |&machine| self.contains(machine))
    }

    fn subsets(self) -> impl Iterator<Item = Machines> {
        (1..=self.0).filter(move |bits| bits & !self.0 == 0).map(Machines)
    }

    fn len(self) -> usize {
        self.iter().count()
    }
}

impl FromIterator<MachineId> for Machines {
    fn from_iter<I: IntoIterator<Item = MachineId>>(machines: I) -> Machines {
        Machines(machines.into_iter().fold(0, |bits, machine| bits | 1 << machine.0))
    }
}

impl fmt::Debug for Machines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|machine| machine.0)).finish()
    }
}

pub struct World {
    bounds: Bounds,
    cluster: ClusterId,
    machines: Vec<Machine>,
    copies: Vec<(MachineId, Disk)>,
    /// A process that stands still, while another runs as its node.
    frozen: Option<(MachineId, Machine)>,
    former_disk: Option<(MachineId, Disk)>,
    goal: Option<Machines>,
    /// Every disk that has ever run.
    roster: Vec<NodeId>,
    /// The machines that have lost data, until the loss is repaired.
    faulty: Machines,
    /// The machine that has obeyed a purge.
    purged: Option<MachineId>,
    zone_is_lost: bool,
    /// A bit for each write that a leader has applied, and so may have acknowledged.
    committed: u8,
    now: Moment,
    starts: u64,
    pub budget: Budget,
    pub violation: Option<Violation>,
    /// Of the last run.
    pub log_writes: u8,
}

/// A [`Step::Run`] under way.
struct Run {
    among: Machines,
    log_writes_max: Option<u8>,
    in_flight: VecDeque<(NodeId, NodeId, Envelope)>,
    has_read: bool,
}

impl World {
    /// The first three machines hold the partition, and the first leads it.
    pub fn new(bounds: Bounds) -> World {
        World::of_cluster(bounds, 0)
    }

    fn of_cluster(bounds: Bounds, number: u8) -> World {
        let mut world = World {
            bounds,
            cluster: ClusterId::Drawn(number.into()),
            machines: Vec::new(),
            copies: Vec::new(),
            frozen: None,
            former_disk: None,
            goal: None,
            roster: Vec::new(),
            faulty: Machines(0),
            purged: None,
            zone_is_lost: false,
            committed: 0,
            now: Moment::default(),
            starts: 0,
            budget: bounds.budget,
            violation: None,
            log_writes: 0,
        };
        for machine in world.all().iter() {
            let node = NodeId(u64::from(number) * DISKS_PER_CLUSTER + u64::from(machine.0) + 10);
            let started = world.start(Disk::empty(node, world.cluster.clone()));
            world.machines.push(started);
        }
        let mut run = Run::among(world.all(), None);
        world.tick(&mut run);
        let voters = world.nodes(Machines::parse("012"));
        world.tell(MachineId(0), Event::Create { partition: PARTITION, voters }, &mut run);
        world.run(run, Machines(0));
        world
    }

    fn all(&self) -> Machines {
        Machines((1 << self.bounds.zones.len()) - 1)
    }

    fn zone(&self, machine: MachineId) -> char {
        char::from(self.bounds.zones.as_bytes()[usize::from(machine.0)])
    }

    fn zones(&self) -> Zones {
        let zone = |&node| (node, Some(self.zone(MachineId::of(node)).into()));
        Zones { of: self.roster.iter().map(zone).collect(), ..Zones::default() }
    }

    fn machine(&self, machine: MachineId) -> &Machine {
        &self.machines[usize::from(machine.0)]
    }

    fn nodes(&self, machines: Machines) -> Vec<NodeId> {
        machines.iter().map(|machine| self.machine(machine).node()).collect()
    }

    fn linked(&self, machine: MachineId, among: Machines) -> Vec<NodeId> {
        let is_linked = |&it: &MachineId| self.machine(machine).links_to(self.machine(it));
        self.nodes(among.iter().filter(is_linked).collect())
    }

    /// The machines that run on disks of another cluster.
    fn strangers(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|it| it.disk.cluster != self.cluster)
    }

    fn is_caught_up(&self) -> bool {
        self.machines.iter().all(|machine| machine.host.status().caught_up)
    }

    pub fn is_within_bounds(&self) -> bool {
        let term_max = Position::BIRTH.term + 1 + self.bounds.terms;
        let elections = |machine: &Machine| machine.term() % crate::recovery::rejoin::TERM_JUMP;
        let mut own = self.machines.iter().filter(|it| it.disk.cluster == self.cluster);
        !self.zone_is_lost && own.all(|machine| elections(machine) <= term_max)
    }

    pub fn fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.machines.iter().for_each(|machine| machine.fingerprint(&self.machines, &mut hasher));
        self.frozen.iter().for_each(|(_, frozen)| frozen.fingerprint(&self.machines, &mut hasher));
        for (_, copy) in &self.copies {
            copy.has_proof.hash(&mut hasher);
            self.machines.iter().for_each(|it| it.knows_more_than(copy).hash(&mut hasher));
        }
        (&self.copies, &self.former_disk, self.goal, self.faulty, self.purged).hash(&mut hasher);
        (self.committed, self.budget).hash(&mut hasher);
        hasher.finish()
    }

    pub fn possible_steps(&self) -> Vec<Step> {
        let (all, mut steps) = (self.all(), Vec::new());
        for among in all.subsets().filter(|it| all.len() - it.len() <= self.bounds.paused_at_once) {
            let clients = among.iter().map(Some).chain([None]);
            steps.extend(clients.map(|client| Step::Run {
                among,
                client,
                interrupted_after: None,
            }));
        }
        for machine in all.iter() {
            steps.extend(self.possible_faults(machine));
        }
        if self.budget.orders > 0 {
            steps.extend(self.bounds.goals.iter().map(|goal| Step::Order(Machines::parse(goal))));
        }
        let bears_price = std::env::var_os("SEAL_PRICE").is_none()
            && self.machines.iter().any(|it| it.host.out.seal.is_some());
        if self.faulty.len() == 0 && self.is_caught_up() && !bears_price {
            steps.extend(['a', 'b', 'c'].map(Step::LoseZone));
        }
        steps
    }

    fn possible_faults(&self, machine: MachineId) -> Vec<Step> {
        let Budget {
            restarts, old_disks, empty_disks, former_disks, forgets, twins, thaws, ..
        } = self.budget;
        let has_copy = self.copies.iter().any(|it| it.0 == machine);
        let may_lose = self.bounds.has_losses_at_once || self.faulty.iter().all(|it| it == machine);
        let may_be_foreign = may_lose && self.budget.foreign_disks > 0;
        let is_own =
            |disk: &Option<(MachineId, Disk)>| disk.as_ref().is_some_and(|it| it.0 == machine);
        let is_barred =
            self.machines.iter().any(|it| it.host.is_barred(self.machine(machine).node()));
        let faults = [
            (restarts > 0, Step::Restart(machine)),
            (self.budget.power_cuts > 0, Step::CutPower(machine)),
            (self.budget.purges > 0 && is_barred, Step::PurgeAtForgotten(machine)),
            (self.has_tombstone(machine), Step::ClearTombstone(machine)),
            (old_disks > 0 && !has_copy, Step::CopyDisk(machine)),
            (self.budget.relocations > 0 && !has_copy, Step::Relocate(machine)),
            (may_lose && has_copy, Step::RestartOnCopy(machine)),
            (may_lose && twins > 0, Step::StartBesideFrozen(machine)),
            (
                may_lose && thaws > 0 && self.frozen.as_ref().is_some_and(|it| it.0 == machine),
                Step::Thaw,
            ),
            (may_lose && empty_disks > 0, Step::RestartOnEmptyDisk(machine)),
            (may_be_foreign, Step::RestartOnForeignDisk { machine, has_moved: false }),
            (may_be_foreign, Step::RestartOnForeignDisk { machine, has_moved: true }),
            (
                may_lose && former_disks > 0 && is_own(&self.former_disk),
                Step::RestartOnFormerDisk(machine),
            ),
        ];
        let others: Machines = self.all().iter().filter(|&other| other != machine).collect();
        let forgets = others.subsets().filter(|_| may_lose && forgets > 0);
        let forgets = forgets.map(|told| Step::Forget { gone: machine, told });
        faults.into_iter().filter(|it| it.0).map(|it| it.1).chain(forgets).collect()
    }

    pub fn take(&mut self, step: Step) {
        match step {
            Step::Run { among, client, interrupted_after } => {
                self.budget.interruptions -= u8::from(interrupted_after.is_some());
                let asked = client.into_iter().collect();
                let has_read = self.run(Run::among(among, interrupted_after), asked);
                if among == self.all() && interrupted_after.is_none() {
                    self.all_have_met(client.is_some() && !has_read);
                }
            }
            Step::Restart(machine) => {
                self.budget.restarts -= 1;
                self.restart(machine, self.machine(machine).disk.after_kill());
            }
            Step::CutPower(machine) => {
                self.budget.power_cuts -= 1;
                if self.faulty.len() > 0 {
                    // Beside a loss, an unproved disk counts as a second one.
                    self.faulty = self.faulty.iter().chain([machine]).collect();
                }
                self.restart(machine, self.machine(machine).disk.after_power_loss());
            }
            Step::StartBesideFrozen(machine) => {
                self.budget.twins -= 1;
                let twin = self.start(self.machine(machine).disk.after_power_loss());
                self.frozen = Some((machine, twin));
                self.thaw();
            }
            Step::Thaw => {
                self.budget.thaws -= 1;
                self.thaw();
            }
            Step::CopyDisk(machine) => {
                self.budget.old_disks -= 1;
                let mut copy = self.machine(machine).disk.after_power_loss();
                if self.bounds.copies_are_detected {
                    copy.origin = DiskOrigin::Copy;
                }
                self.keep_copy(machine, copy);
            }
            Step::Relocate(machine) => self.relocate(machine),
            Step::RestartOnCopy(machine) => {
                let (_, copy) = self.copies.extract_if(.., |it| it.0 == machine).next().unwrap();
                self.change_disk(machine, copy);
            }
            Step::RestartOnEmptyDisk(machine) => {
                self.budget.empty_disks -= 1;
                let node = NodeId(self.machine(machine).node().0 + 10);
                let empty = Disk::empty(node, self.cluster.clone());
                self.former_disk = Some((machine, self.change_disk(machine, empty)));
            }
            Step::RestartOnForeignDisk { machine, has_moved } => {
                self.budget.foreign_disks -= 1;
                let foreign = World::foreign_disk(machine, has_moved);
                self.roster.push(foreign.node);
                self.former_disk = Some((machine, self.change_disk(machine, foreign)));
            }
            Step::RestartOnFormerDisk(machine) => {
                self.budget.former_disks -= 1;
                let (_, former) = self.former_disk.take().unwrap();
                self.former_disk = Some((machine, self.change_disk(machine, former)));
            }
            Step::Forget { gone, told } => self.forget(gone, told),
            Step::PurgeAtForgotten(machine) => self.purge(machine),
            Step::ClearTombstone(machine) => self.clear_tombstone(machine),
            Step::Order(goal) => {
                self.budget.orders -= 1;
                self.goal = Some(goal);
            }
            Step::LoseZone(zone) => self.lose_zone(zone),
        }
        self.check_erasures();
    }

    /// Puts a machine back to what it is in `earlier`, with its memory and its running node.
    pub fn put_back(&mut self, MachineId(machine): MachineId, mut earlier: World) {
        self.machines[usize::from(machine)] = earlier.machines.remove(machine.into());
    }

    fn relocate(&mut self, machine: MachineId) {
        self.budget.relocations -= 1;
        let left = self.restart(machine, self.machine(machine).disk.after_power_loss());
        self.keep_copy(machine, left);
    }

    fn keep_copy(&mut self, machine: MachineId, copy: Disk) {
        self.copies.push((machine, copy));
        self.copies.sort_by_key(|it| it.0.0);
    }

    /// MODEL-5, MODEL-6.
    fn check_erasures(&mut self) {
        if self.strangers().any(|it| it.host.members(PARTITION).is_none()) {
            self.violation.get_or_insert(Violation::ErasedForeignReplica);
        }
        if self.all().iter().any(|it| self.has_tombstone(it) && self.purged != Some(it)) {
            self.violation.get_or_insert(Violation::ObeyedTombstone);
        }
    }

    fn purge(&mut self, machine: MachineId) {
        (self.budget.purges, self.purged) = (self.budget.purges - 1, Some(machine));
        let purge = Event::Dispose { partition: PARTITION, disposal: Disposal::Erase };
        self.tell(machine, purge, &mut Run::among(Machines(0), None));
    }

    fn clear_tombstone(&mut self, machine: MachineId) {
        let clear = Event::ClearTombstone { partition: PARTITION };
        self.tell(machine, clear, &mut Run::among(Machines(0), None));
    }

    fn has_tombstone(&self, machine: MachineId) -> bool {
        self.machine(machine).host.is_dropped(PARTITION)
    }

    /// That of `machine` in another cluster, whose partition has the same id. After a move its list is the later.
    fn foreign_disk(machine: MachineId, has_moved: bool) -> Disk {
        let mut other = World::of_cluster(Bounds { zones: "abcabc", ..super::THREE }, 1);
        if has_moved {
            let next = (machine.0 + 1) % 3;
            let moved = |it| MachineId(if it == next { it + 3 } else { it });
            other.goal = Some((0..3).map(moved).collect());
            other.run(Run::among(other.all(), None), other.all());
        }
        other.machine(machine).disk.after_power_loss()
    }

    fn start(&mut self, disk: Disk) -> Machine {
        if disk.origin == DiskOrigin::New {
            self.roster.push(disk.node);
        }
        self.starts += 1;
        Machine::start(disk, self.starts.wrapping_mul(0x9e37_79b9_7f4a_7c15), self.now)
    }

    /// Returns the disk that the machine had.
    fn restart(&mut self, machine: MachineId, disk: Disk) -> Disk {
        let started = self.start(disk);
        let ended = std::mem::replace(&mut self.machines[usize::from(machine.0)], started);
        ended.disk.after_kill()
    }

    fn thaw(&mut self) {
        let (machine, frozen) = self.frozen.as_mut().unwrap();
        std::mem::swap(&mut self.machines[usize::from(machine.0)], frozen);
        self.faulty = self.faulty.iter().chain([*machine]).collect();
    }

    pub fn term(&self) -> u64 {
        self.machines.iter().map(Machine::term).max().unwrap_or(0)
    }

    pub fn files_set_aside(&self) -> Vec<usize> {
        self.machines.iter().map(|machine| machine.disk.files_set_aside()).collect()
    }

    fn change_disk(&mut self, machine: MachineId, disk: Disk) -> Disk {
        // A disk that a power cut has left unproved counts as a second loss in this order too.
        let is_unproved = |&it: &MachineId| {
            self.bounds.budget.power_cuts > 0 && !self.machine(it).host.out.log.stamp.is_current
        };
        let unproved = self.all().iter().filter(is_unproved);
        self.faulty = self.faulty.iter().chain(unproved).chain([machine]).collect();
        self.restart(machine, disk)
    }

    fn forget(&mut self, gone: MachineId, told: Machines) {
        self.budget.forgets -= 1;
        if self.faulty.iter().any(|machine| machine != gone) {
            // Beside another loss, the operator gives up what has been committed so far.
            self.committed = 0;
        }
        self.faulty = self.faulty.iter().chain([gone]).collect();
        let (node, mut run) = (self.machine(gone).node(), Run::among(told, None));
        told.iter().for_each(|machine| self.tell(machine, Event::Forget { node }, &mut run));
    }

    fn lose_zone(&mut self, zone: char) {
        self.zone_is_lost = true;
        let rest = self.all().iter().filter(|&machine| self.zone(machine) != zone).collect();
        if !self.run(Run::among(rest, None), rest) {
            self.violation.get_or_insert(Violation::UnavailableWithoutZone);
        }
    }

    fn all_have_met(&mut self, client_is_waiting: bool) {
        let all = self.all();
        if all.iter().any(|machine| self.has_tombstone(machine)) {
            return;
        }
        // It asked one machine, and now tries them all, as a gateway would.
        let must_serve = self.faulty.len() <= 1 && self.strangers().next().is_none();
        if client_is_waiting && must_serve && !self.run(Run::among(all, None), all) {
            self.violation.get_or_insert(Violation::UnavailableWithAllMachines);
        }
        let nodes = self.nodes(all);
        let mut members = self.machines.iter().flat_map(|machine| machine.host.associates());
        let is_rebuilt =
            self.purged.is_none_or(|it| self.machine(it).host.members(PARTITION).is_some());
        if members.all(|member| nodes.contains(&member)) && self.is_caught_up() && is_rebuilt {
            self.faulty = Machines(0);
        }
    }

    /// Returns whether a client that asked these machines for a leader could read.
    fn run(&mut self, mut run: Run, asked: Machines) -> bool {
        self.log_writes = 0;
        self.reconnect(&mut run);
        let (mut quiet_ticks, mut has_written) = (0, false);
        for _ in 0..TICKS_MAX {
            let log_writes = self.log_writes;
            self.tick(&mut run);
            if !run.has_read && asked.len() > 0 {
                self.read(asked, &mut run);
            }
            if run.has_read && !std::mem::replace(&mut has_written, true) {
                self.write(&mut run);
            }
            self.pursue_goal(&mut run);
            quiet_ticks = if self.log_writes == log_writes { quiet_ticks + 1 } else { 0 };
            if quiet_ticks == QUIET_TICKS || self.is_interrupted(&run) {
                return run.has_read;
            }
        }
        self.violation.get_or_insert(Violation::Livelock);
        run.has_read
    }

    fn reconnect(&mut self, run: &mut Run) {
        for machine in run.among.iter() {
            let nodes = self.linked(machine, run.among);
            self.machines[usize::from(machine.0)].reconnect(self.now, &nodes);
            self.tell(machine, Event::Alarm, run);
        }
        self.deliver(run);
    }

    fn tick(&mut self, run: &mut Run) {
        self.now = self.now + TICK;
        for machine in run.among.iter() {
            let linked = self.linked(machine, run.among);
            self.tell(machine, Event::Tick { linked: linked.clone() }, run);
            for event in self.machines[usize::from(machine.0)].news_of_disks(&linked, &self.roster)
            {
                self.tell(machine, event, run);
            }
        }
        self.deliver(run);
    }

    fn read(&mut self, asked: Machines, run: &mut Run) {
        let partition = PARTITION;
        for machine in run.among.iter() {
            if let Some(leader) = &mut self.machines[usize::from(machine.0)].leader {
                leader.rounds += 1;
                let confirm = Event::Confirm { partition, term: leader.term, round: leader.rounds };
                self.tell(machine, confirm, run);
            } else if asked.contains(machine) {
                self.tell(machine, Event::Want { partition }, run);
            }
        }
        self.deliver(run);
    }

    /// The leader of the latest term.
    fn leader(&self, among: Machines) -> Option<(MachineId, u64)> {
        let term = |machine| Some((machine, self.machine(machine).leader.as_ref()?.term));
        among.iter().filter_map(term).max_by_key(|&(_, term)| term)
    }

    fn write(&mut self, run: &mut Run) {
        let Some((leader, term)) = self.leader(run.among) else { return };
        let Some(number) = self.budget.writes.checked_sub(1) else { return };
        self.budget.writes = number;
        let write = Write { index: IndexId::FIRST_USER, key: &[number], change: Change::Put(&[]) };
        let commit = Command::Commit(Commit { writes: vec![write], ..Commit::default() });
        let command = format::encode(&commit).into();
        self.tell(leader, Event::Propose { partition: PARTITION, term, command }, run);
        self.deliver(run);
    }

    /// Does what `rookery-cluster` does with an order.
    fn pursue_goal(&mut self, run: &mut Run) {
        let (Some(goal), Some((leader, term))) = (self.goal, self.leader(run.among)) else {
            return;
        };
        // A directory knows only of nodes that can be linked to it.
        if self.linked(leader, goal).len() < goal.len() {
            return;
        }
        let (partition, goal, me) = (PARTITION, self.nodes(goal), self.machine(leader).node());
        let members = &self.machine(leader).leader.as_ref().unwrap().view.state.members;
        let is_last_to_go = !goal.contains(&me)
            && goal.iter().all(|node| members.voters.contains(node))
            && members.all().all(|node| node == me || goal.contains(&node));
        let is_swapped_out = members.swap.is_some_and(|swap| swap.leaving == me);
        let event = match is_last_to_go || is_swapped_out {
            true => Event::HandOver { partition, transferees: goal },
            false => Event::Reshape {
                partition,
                term,
                goal: Box::new(Goal { voters: goal, zones: self.zones() }),
            },
        };
        self.tell(leader, event, run);
        self.deliver(run);
    }

    fn is_interrupted(&self, run: &Run) -> bool {
        run.log_writes_max.is_some_and(|most| self.log_writes >= most)
    }

    fn deliver(&mut self, run: &mut Run) {
        for _ in 0..DELIVERIES_MAX {
            let Some((from, to, envelope)) = run.in_flight.pop_front() else { return };
            let sender = self.machine(MachineId::of(from));
            let is_meant = |it: &Machine| it.node() == to && sender.links_to(it);
            if let Some(machine) = run.among.iter().find(|&it| is_meant(self.machine(it))) {
                self.tell(machine, Event::Received { from, envelope }, run);
            }
        }
        run.in_flight.clear();
        self.violation.get_or_insert(Violation::Livelock);
    }

    fn tell(&mut self, machine: MachineId, event: Event, run: &mut Run) {
        if self.is_interrupted(run) {
            return;
        }
        let machine = &mut self.machines[usize::from(machine.0)];
        let from = machine.node();
        for output in machine.handle(self.now, event) {
            match output {
                Output::Sent { to, envelope } => run.in_flight.push_back((from, to, envelope)),
                Output::LogWritten => self.log_writes = self.log_writes.saturating_add(1),
                Output::Committed(view) => self.committed |= self.writes_in(&view),
                Output::Confirmed(view) => {
                    let writes = self.writes_in(&view);
                    if self.committed & !writes != 0 {
                        self.violation = Some(Violation::LostWrite);
                    }
                    self.committed |= writes;
                    run.has_read = true;
                }
            }
        }
    }

    fn writes_in(&self, view: &View) -> u8 {
        let space = Space::Committed(IndexId::FIRST_USER);
        let is_there = |&number: &u8| view.get(space, &[number], Reach::Disk).unwrap().is_some();
        (0..self.bounds.budget.writes).filter(is_there).fold(0, |bits, number| bits | 1 << number)
    }
}

impl Run {
    fn among(among: Machines, log_writes_max: Option<u8>) -> Run {
        Run { among, log_writes_max, in_flight: VecDeque::new(), has_read: false }
    }
}
