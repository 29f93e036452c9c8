//! One machine of the model: a real host, and the least shell that drives it. Jobs run at once.

use std::hash::{Hash, Hasher};

use rookery_layout::PartitionId;
use rookery_runtime::{ClusterId, Moment, NodeId};
use rookery_storage::{GroupId, Log, MemoryLog, MemoryStore, Store};

use super::MachineId;
use crate::host::slots::Slot;
use crate::job::Work;
use crate::recovery::runs::next_epoch;
use crate::recovery::survey::{BARS, TOLD};
use crate::{DiskOrigin, Effect, Envelope, Event, Host, Stamp, StartupScan, View};

pub const PARTITION: PartitionId = PartitionId(7);

pub struct Disk {
    pub node: NodeId,
    pub cluster: ClusterId,
    /// What its files show.
    pub origin: DiskOrigin,
    /// Whether its machine has kept the stamp of its last write.
    pub has_proof: bool,
    log: MemoryLog,
    store: MemoryStore,
}

impl Disk {
    pub fn empty(node: NodeId, cluster: ClusterId) -> Disk {
        let (log, store) = (MemoryLog::default(), MemoryStore::new(rookery_kv::cells::merge));
        Disk { node, cluster, origin: DiskOrigin::New, has_proof: false, log, store }
    }

    pub fn after_kill(&self) -> Disk {
        Disk { has_proof: true, ..self.after_power_loss() }
    }

    pub fn stamp(&self) -> Stamp {
        Stamp::read(&self.log)
    }

    pub fn files_set_aside(&self) -> usize {
        self.store.files_set_aside().len()
    }

    pub fn after_power_loss(&self) -> Disk {
        let origin =
            if self.origin == DiskOrigin::New { DiskOrigin::LastUsed } else { self.origin };
        Disk {
            node: self.node,
            cluster: self.cluster.clone(),
            origin,
            has_proof: false,
            log: self.log.copy(),
            store: self.store.after_power_loss(0),
        }
    }
}

/// Entries are left out: in Raft, a position names one.
impl Hash for Disk {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let records = [PARTITION, BARS, TOLD].map(|it| self.log.record(GroupId(it.0)));
        (self.node, self.origin, self.stamp().is_current, records).hash(hasher);
    }
}

/// What a machine does that others can see.
pub enum Output {
    Sent { to: NodeId, envelope: Envelope },
    LogWritten,
    Committed(View),
    Confirmed(View),
}

pub struct Leader {
    pub term: u64,
    pub view: View,
    pub rounds: u64,
}

pub struct Machine {
    pub disk: Disk,
    pub host: Host,
    pub leader: Option<Leader>,
}

impl Machine {
    pub fn start(disk: Disk, seed: u64, now: Moment) -> Machine {
        let survey = StartupScan::take(&disk.log, &disk.store).unwrap();
        let kept = if disk.has_proof { disk.stamp() } else { Stamp::default() };
        let origin = disk.stamp().judge(kept).unwrap_or(disk.origin);
        let host = Host::new(disk.node, origin, survey, seed, now);
        let mut machine = Machine { host, disk, leader: None };
        machine.handle(now, Event::Alarm);
        machine
    }

    pub fn node(&self) -> NodeId {
        self.disk.node
    }

    /// What the handshake decides.
    pub fn links_to(&self, other: &Machine) -> bool {
        self.disk.cluster.is_same(&other.disk.cluster)
    }

    pub fn term(&self) -> u64 {
        self.host.slots.get(&PARTITION).map_or(0, |slot| slot.record().term)
    }

    pub fn handle(&mut self, now: Moment, event: Event) -> Vec<Output> {
        // Putting every checkpoint off spares the states that differ only in what was truncated.
        self.host.checkpoints.start(now);
        let (mut events, mut outputs) = (vec![event], Vec::new());
        while !events.is_empty() {
            events.drain(..).for_each(|event| self.host.step(now, event));
            for effect in self.host.flush() {
                events.extend(self.carry_out(effect, &mut outputs));
            }
        }
        outputs
    }

    /// Makes every link anew, so that a run does not depend on which machines the last one had.
    pub fn reconnect(&mut self, now: Moment, peers: &[NodeId]) {
        self.host.out.peers.expire(&[], now);
        self.host.rejoin.inventories.clear();
        peers.iter().filter(|&&it| it != self.disk.node).for_each(|&peer| self.host.pulse(peer));
    }

    /// What the layer above would tell the host of disks, given these other machines.
    pub fn news_of_disks(&mut self, peers: &[NodeId], roster: &[NodeId]) -> Vec<Event> {
        let is_former = |node: NodeId| {
            !peers.contains(&node)
                && peers
                    .iter()
                    .any(|&it| it != self.node() && MachineId::of(it) == MachineId::of(node))
                && self.host.durable_bar(node).is_none()
        };
        let former = roster.iter().copied().filter(|&node| is_former(node));
        let mut news = Vec::from_iter(former.map(|node| Event::Replaced { node }));
        if !self.host.is_current() && self.host.status().caught_up {
            self.disk.origin = DiskOrigin::LastUsed;
            news.push(Event::CaughtUp);
        }
        news
    }

    fn carry_out(&mut self, effect: Effect, outputs: &mut Vec<Output>) -> Option<Event> {
        match effect {
            Effect::Send { to, envelope } => outputs.push(Output::Sent { to, envelope }),
            Effect::Run(job) => {
                outputs.extend(matches!(job.0, Work::WriteLog(_)).then_some(Output::LogWritten));
                return Some(Event::Done(job.run(&self.disk.log, &self.disk.store).unwrap()));
            }
            Effect::Leading { partition, term, state } => {
                let snapshot = self.disk.store.snapshot();
                let view = View::new(partition, state, snapshot);
                self.leader = Some(Leader { term, view, rounds: 0 });
            }
            Effect::Applied { view, .. } => {
                outputs.push(Output::Committed(view.clone()));
                self.leader.as_mut()?.view = view;
            }
            Effect::Confirmed { .. } => {
                outputs.push(Output::Confirmed(self.leader.as_ref()?.view.clone()));
            }
            Effect::Deposed { .. } => self.leader = None,
            _ => {}
        }
        None
    }

    /// Whether it would refuse the next run on `disk`, with proof and without, and whether it would know
    /// that disk for old.
    pub fn knows_more_than(&self, disk: &Disk) -> ([bool; 2], bool) {
        let (seen, stamp) =
            (self.host.rejoin.sightings.get(disk.node).unwrap_or_default(), disk.stamp());
        let next = [stamp.run.number + 1, next_epoch(stamp.run.number)];
        (next.map(|number| seen.run.number >= number), seen.mark() > stamp.mark)
    }

    /// All that the machine knows, but for its timers. Of each peer it matters only whether its
    /// present run is known, and not which that is.
    pub fn fingerprint(&self, peers: &[Machine], hasher: &mut impl Hasher) {
        let Host { out, slots, rejoin, returns, heeded_leaps, .. } = &self.host;
        (&self.disk, returns, rejoin.describe()).hash(hasher);
        format!("{:?}", (out.seal, &self.host.seals)).hash(hasher);
        heeded_leaps
            .get(&PARTITION)
            .filter(|&&it| it > slots[&PARTITION].record().term)
            .hash(hasher);
        for peer in peers {
            let knows_run = out.peers.incarnation(peer.node()) == peer.host.out.incarnation;
            knows_run.hash(hasher);
            self.knows_more_than(&peer.disk).hash(hasher);
        }
        if let Some(Slot::Loaded(replica)) = slots.get(&PARTITION) {
            replica.describe(out).hash(hasher);
        }
    }
}
