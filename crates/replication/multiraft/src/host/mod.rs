//! All the replicas of one node, and the events and effects that connect them to the world.

mod aside;
mod eviction;
mod held_log;
mod inbox;
mod lacking;
#[cfg(test)]
mod model;
mod quarantine;
mod salvage;
mod shortage;
mod slots;
mod succession;
#[cfg(test)]
mod trio;
mod warmup;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rookery_budget::prefetch::Lines;
use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::shortage::Shortage;
use crate::checkpoint::Checkpoints;
use crate::job::{Application, Outcome, Work};
use crate::messaging::message::{Message, ReplicaMessage};
use crate::messaging::peers::PULSE_INTERVAL;
use crate::outside::ReplicaContext;
use crate::record::{Record, Standing};
use crate::recovery::quarantines::{Digest, Quarantine, Returns};
use crate::recovery::rejoin::{DiskOrigin, PeerReports, Rejoin, Trust};
use crate::replica::{DOZE, Replica};
use crate::{
    CopiedFiles, Done, Envelope, FilesWanted, Goal, Job, Members, Position, StartupScan, State,
    UnprovedStarts, View,
};
use aside::Aside;
pub use aside::Disposal;
pub use held_log::HeldLog;
pub(crate) use held_log::SPARE_BYTES_PER_HELD_BYTE;
use inbox::Question;
pub use salvage::{Candidate, Claim};
use slots::{Bootstrap, Input, Slot};
use warmup::Warmup;

/// How often the shell sends [`Event::Tick`].
pub const TICK: Duration = Duration::from_millis(100);

const EVICTION_INTERVAL: Duration = Duration::from_secs(10);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(30);
const RECALL_INTERVAL: Duration = Duration::from_millis(500);
const RECALL_AGAIN_INTERVAL: Duration = Duration::from_secs(3);
/// A node whose log takes this long over one write gives up leading.
const LOG_STALL_MAX: Duration = Duration::from_secs(4);
/// A host that has had no event for this long was paused, and may have missed much.
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PREFETCHED_REPLICAS_MAX: usize = 64;
/// Chunks of snapshots that this node has asked for and not yet written.
const CHUNKS_IN_FLIGHT_MAX: usize = 16;
/// Routine work on all replicas is done so many at a time, since every commit waits behind it.
pub const SLICE_REPLICAS_MAX: usize = 128;
/// An application with an entry this large runs alone, so that it holds up no other tenant.
const SHARED_ENTRY_BYTES_MAX: usize = 64 << 10;

pub enum Event {
    /// `linked` is the nodes that the network has a link to.
    Tick {
        linked: Vec<NodeId>,
    },
    Received {
        from: NodeId,
        envelope: Envelope,
    },
    Done(Done),
    /// The [`Host::deadline`] may have come.
    Alarm,
    /// Somebody needs the partition's leader. The answer is `Leading`, `Elsewhere`, `Gone`, or none.
    Want {
        partition: PartitionId,
    },
    Propose {
        partition: PartitionId,
        term: u64,
        command: Bytes,
    },
    /// Rounds are numbered upward within a term.
    Confirm {
        partition: PartitionId,
        term: u64,
        round: u64,
    },
    /// Founds a partition with this node as its first leader. Once per id, on one node, ever.
    Create {
        partition: PartitionId,
        voters: Vec<NodeId>,
    },
    /// Whether this node serves many tenants, from now on.
    Crowded(bool),
    /// Works toward the goal, unless that is refused. A leader does not remove itself.
    Reshape {
        partition: PartitionId,
        term: u64,
        goal: Box<Goal>,
    },
    HandOver {
        partition: PartitionId,
        transferees: Vec<NodeId>,
    },
    /// In place of `Received`, while the disk is short of room.
    ReceivedShortOfRoom {
        from: NodeId,
        envelope: Box<Envelope>,
        shortage: Box<Shortage>,
    },
    /// Ends this node's term as the partition's leader, and every transaction of that term.
    StepDown {
        partition: PartitionId,
    },
    /// The directory says that no database has the partition.
    Dispose {
        partition: PartitionId,
        disposal: Disposal,
    },
    /// The directory says that a database has it, though it was dropped here.
    ClearTombstone {
        partition: PartitionId,
    },
    /// The list that some replica of the partition has, however old.
    Members {
        partition: PartitionId,
        members: Box<Members>,
    },
    /// An operator says, now, that this disk is gone for good.
    Forget {
        node: NodeId,
    },
    /// An operator said so to an earlier run on this disk.
    ForgottenEarlier {
        node: NodeId,
    },
    /// An operator says, now, that this node has no better disk than the old one that it runs on.
    Accept {
        node: NodeId,
    },
    /// Another disk answers to the name of this one's node.
    Replaced {
        node: NodeId,
    },
    /// Makes this node the only member of partitions whose majorities were forgotten.
    Salvage {
        partitions: Vec<PartitionId>,
    },
    /// The node has all that it should, so its disk is current, whatever it began as.
    CaughtUp,
    /// Those of earlier runs. It comes before any link is made.
    UnprovedStarts(UnprovedStarts),
    /// Whether tenants' logs are to be kept until they have been archived.
    HoldLogs(bool),
    /// How far each of these has been.
    Archived(Vec<(PartitionId, u64)>),
    /// See [`Effect::CopyFiles`].
    Files {
        partition: PartitionId,
        files: Box<CopiedFiles>,
    },
    ShortOfRoomForFiles {
        partition: PartitionId,
    },
    /// The nodes whose replicas a comparison has found to differ from the majority's, as far as the one here knows.
    Accused {
        partition: PartitionId,
        nodes: Vec<NodeId>,
    },
    /// While this move lasts, the log is to be kept after this index.
    HoldForMove(PartitionId, crate::Shadowing, u64),
    /// The node is about to stop, and seeks no more leaderships.
    Retire,
}

pub enum Effect {
    Send {
        to: NodeId,
        envelope: Envelope,
    },
    /// Run the job, and pass its result back as [`Event::Done`].
    Run(Job),
    /// Copy files for as long as there are [`Host::files_wanted`], and pass them back as [`Event::Files`]. It is repeated.
    CopyFiles {
        partition: PartitionId,
    },
    /// This node now serves the partition, whose store is at `state` until it proposes something.
    Leading {
        partition: PartitionId,
        term: u64,
        state: Arc<State>,
    },
    /// The next `commands` that this leader proposed are durable on a majority, and in `view`.
    Applied {
        view: View,
        commands: usize,
    },
    /// A replica here has applied the [`crate::Command::Checksum`] with this id, and had this view then.
    Checksum {
        id: u64,
        view: View,
    },
    Confirmed {
        partition: PartitionId,
        round: u64,
    },
    /// Any one of these nodes makes a majority together with this leader, if it gives that word.
    Partners {
        partition: PartitionId,
        nodes: Vec<(NodeId, u64)>,
    },
    /// Until further notice, this replica would confirm its leader. The word names its term and its run.
    Witness {
        partition: PartitionId,
        word: Option<u64>,
    },
    /// This node serves the partition no longer. What it had proposed may or may not commit.
    Deposed {
        partition: PartitionId,
    },
    Elsewhere {
        partition: PartitionId,
        leader: Option<NodeId>,
    },
    Gone {
        partition: PartitionId,
    },
}

#[derive(Clone, Debug)]
pub struct Status {
    /// Whether every replica here knows what it promised and every voter holds what it owed (R6).
    pub caught_up: bool,
    pub replicas: usize,
    pub leaders: usize,
    pub holds_directory: bool,
    /// This node and the peers that it is in touch with, in order.
    pub alive: Vec<NodeId>,
    /// The nodes that it must hear from before it can catch up.
    pub awaited: Vec<NodeId>,
    /// The nodes that are away, and without which some partition here has no majority.
    pub missed: Vec<NodeId>,
    /// See [`Host::is_current`].
    pub is_current: bool,
    /// The nodes on old disks that keep a partition here from going on without a lost one (P10).
    pub copies: Vec<NodeId>,
    /// The same, of those whose disks may or may not be old.
    pub unproved: Vec<NodeId>,
    /// The nodes on old disks that, with others that may be, are a majority of some partition here (P13).
    pub doubted: Vec<NodeId>,
    /// Replicas here went on before a peer could say that this disk was old (P15).
    pub served_from_old_disk: bool,
    /// The replicas that must be set aside, and for which the disk has had no room (ASIDE-2).
    pub waiting_for_room: usize,
    /// The voters here that have yet to catch up, in order.
    pub lags: Vec<Lag>,
    /// The same, of those that have the log and wait for a restore's rows.
    pub lacking: Vec<PartitionId>,
}

#[derive(Clone, Debug)]
pub struct Lag {
    pub partition: PartitionId,
    /// Where the log ends here.
    pub last: Position,
    /// The node whose log it must reach, and where that ended.
    pub holder: NodeId,
    pub owed: Position,
}

pub struct Host {
    out: ReplicaContext,
    slots: FxHashMap<PartitionId, Slot>,
    /// How many of them were in memory when that was last counted, and how many may stay there idle.
    loaded: usize,
    loaded_max: usize,
    rejoin: Rejoin,
    warmup: Warmup,
    /// This process made the node's identity, so it remembers all that the node ever promised.
    newborn: bool,
    /// The number of the log write that holds the latest bars.
    bars_write: u64,
    /// The same, of the runs of peers.
    sightings_write: u64,
    are_sightings_changed: bool,
    /// From peers whose runs are not yet on the disk (RUN-2).
    questions: BTreeMap<NodeId, Question>,
    /// Voters here that were found to be behind, though they have lost nothing, and behind whom.
    lags: BTreeMap<PartitionId, (NodeId, Position)>,
    /// Those that the survey found, until their replicas are in memory (FILES-4).
    doubted_loads: BTreeMap<PartitionId, Position>,
    asides: BTreeMap<PartitionId, Aside>,
    tombstones_heard: u64,
    /// The partitions whose tombstones this run has cleared. Not even a newborn node remembers what it promised in those.
    cleared: BTreeSet<PartitionId>,
    /// For replicas here that are behind, the latest list that has them. No log may be left to take it from.
    later_lists: BTreeMap<PartitionId, Members>,
    /// P16. The terms after a leap whose reporters' lists have left the replicas here in place.
    heeded_leaps: BTreeMap<PartitionId, u64>,
    /// The replicas that a job is making the only members of their partitions.
    salvaging: BTreeSet<PartitionId>,
    returns: Returns,
    retiring: bool,
    taken_while_short: shortage::Taken,
    /// What its last pulses said: whether it is fit and quick, and its bars.
    pulsed: Option<(bool, bool, Option<Digest>)>,
    /// The replicas that an event has touched since the last [`Host::flush`].
    touched: Vec<PartitionId>,
    /// The same, where only their rounds of confirmation were.
    confirming: Vec<PartitionId>,
    /// The replicas that are ticked. The rest are asleep, or not in memory at all.
    awake: FxHashSet<PartitionId>,
    /// Busy replicas that need no tick for now, and when to look at each again.
    dozing: VecDeque<(Moment, PartitionId)>,
    /// The replicas with applied entries still in the log.
    untruncated: FxHashSet<PartitionId>,
    foundings: Vec<Bootstrap>,
    fetching: Vec<PartitionId>,
    /// Replicas whose rows wait for the log write with this number.
    erasing: VecDeque<(u64, PartitionId)>,
    flushing_store: bool,
    /// Those that have yet to hear that the last flush has ended. The next waits for that (REPLICA-3).
    truncating: Vec<PartitionId>,
    /// Those that this round of comparing notes has yet to ask about.
    uncompared: Vec<PartitionId>,
    holds_logs: bool,
    /// What each of `truncating` may keep for the archive.
    held_bytes_each: u64,
    checkpoints: Checkpoints,
    due: Deadlines,
}

#[derive(Default)]
struct Deadlines {
    pulse: Moment,
    pulse_to_all: Moment,
    news_until: Moment,
    rejoin: Moment,
    recall_again: Moment,
    eviction: Moment,
    comparison: Moment,
    marks: Moment,
    /// After a pause of its own, a peer's silence says nothing until then.
    peers_heard: Moment,
}

impl Host {
    /// `seed` must differ between any two runs of a node.
    pub fn new(
        me: NodeId,
        origin: DiskOrigin,
        survey: StartupScan,
        seed: u64,
        now: Moment,
    ) -> Host {
        let mut host = Host {
            out: ReplicaContext::new(me, survey.quarantines, seed, now),
            slots: FxHashMap::default(),
            loaded: 0,
            loaded_max: 0,
            rejoin: Rejoin::new(me, survey.sightings, survey.told),
            warmup: Warmup::new(!survey.records.is_empty(), now),
            newborn: origin == DiskOrigin::New,
            bars_write: 0,
            sightings_write: 0,
            are_sightings_changed: false,
            questions: BTreeMap::new(),
            lags: BTreeMap::new(),
            doubted_loads: survey.doubted_loads,
            asides: BTreeMap::new(),
            tombstones_heard: 0,
            cleared: BTreeSet::new(),
            later_lists: BTreeMap::new(),
            heeded_leaps: BTreeMap::new(),
            salvaging: BTreeSet::new(),
            returns: Returns::default(),
            retiring: false,
            taken_while_short: Default::default(),
            pulsed: None,
            touched: Vec::new(),
            confirming: Vec::new(),
            awake: FxHashSet::default(),
            dozing: VecDeque::new(),
            untruncated: FxHashSet::default(),
            foundings: Vec::new(),
            fetching: Vec::new(),
            erasing: VecDeque::new(),
            flushing_store: false,
            truncating: Vec::new(),
            uncompared: Vec::new(),
            holds_logs: false,
            held_bytes_each: 0,
            checkpoints: Checkpoints::default(),
            due: Deadlines::default(),
        };
        host.out.log.stamp = survey.stamp;
        host.begin_run(survey.stamp.run.number, origin);
        for (partition, mut record) in survey.records {
            if record.standing == Standing::Member && record.is_blank() {
                // It may not know whom to ask, so it waits to be invited again.
                record.standing = Standing::Removed;
            } else if record.standing == Standing::Member {
                host.rejoin.begin(partition, record.members.clone());
            }
            host.slots.insert(partition, Slot::Dormant(Box::new(record)));
        }
        host.finish_recalls();
        host
    }

    pub fn step(&mut self, now: Moment, event: Event) {
        if now - self.out.now >= PAUSE_MIN {
            self.rejoin.inventories.extend(self.out.peers.alive());
            self.due.peers_heard = now + PAUSE_MIN;
        }
        self.out.now = now;
        match event {
            Event::Tick { linked } => self.tick(&linked),
            Event::Received { from, envelope } => {
                self.taken_while_short = Default::default();
                self.receive(from, envelope);
            }
            Event::Done(Done(outcome)) => self.done(outcome),
            Event::Alarm => {}
            Event::Want { partition } => self.deliver(partition, Input::Want),
            Event::Propose { partition, term, command } => {
                self.with(partition, |replica, _| replica.propose(term, command));
            }
            Event::Confirm { partition, term, round } => {
                self.with_rounds(partition, |replica, _| replica.confirm(term, round));
            }
            Event::Crowded(is_crowded) => self.checkpoints.is_crowded = is_crowded,
            Event::Create { partition, voters } => self.found(partition, voters),
            Event::Reshape { partition, term, goal } => {
                self.with(partition, |replica, _| replica.reshape(term, goal));
            }
            Event::HandOver { partition, transferees } => {
                self.with(partition, |replica, out| replica.hand_over(&transferees, out));
            }
            Event::ReceivedShortOfRoom { from, mut envelope, shortage } => {
                self.shed(from, &mut envelope, &shortage);
                self.receive(from, *envelope);
            }
            Event::StepDown { partition } => self.with(partition, Replica::step_down),
            Event::Members { partition, members } => {
                self.deliver(partition, Input::Members(*members))
            }
            Event::Dispose { partition, disposal } => {
                self.deliver(partition, Input::Drop(disposal))
            }
            Event::ClearTombstone { partition } => self.clear_tombstone(partition),
            Event::Forget { node } => self.forget(node),
            Event::ForgottenEarlier { node } => self.recollect_forget(node),
            Event::Accept { node } => {
                self.rejoin.accepted.insert(node);
                self.finish_recalls();
            }
            Event::Replaced { node } => self.bar(node, Quarantine::Replaced),
            Event::Salvage { partitions } => self.salvage(partitions),
            Event::CaughtUp => self.note_caught_up(),
            Event::UnprovedStarts(starts) => self.rejoin.unproved_starts.take_over(starts),
            Event::HoldLogs(holds) => self.holds_logs = holds,
            Event::Archived(indexes) => self.note_archived(indexes),
            Event::Files { partition, files } => {
                self.with(partition, |it, _| it.receive_files(files))
            }
            Event::ShortOfRoomForFiles { partition } => self.make_room_for_snapshot(partition),
            Event::Accused { partition, nodes } if nodes.is_empty() => {
                drop(self.out.accused.remove(&partition))
            }
            Event::Accused { partition, nodes } => {
                self.out.accused.insert(partition, nodes);
                self.with(partition, |_, _| {});
            }
            Event::HoldForMove(partition, at, after) => self.hold_for_move(partition, at, after),
            Event::Retire => self.retiring = true,
        }
    }

    /// See `Env::batching_percent`.
    pub fn batch_by(&mut self, percent: u32) {
        self.out.outbox.batching_percent = percent;
    }

    /// Acts on the events since the last call. The more there were, the more they share.
    pub fn flush(&mut self) -> Vec<Effect> {
        self.advance_touched();
        self.advance_confirming();
        // Only now, when the answers that came with the last events have been counted.
        while let Some(&(late_at, partition)) = self.out.rounds_late_at.first()
            && late_at <= self.out.now
        {
            self.out.rounds_late_at.pop_first();
            if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
                replica.ask_the_rest(&mut self.out);
                self.awake.insert(partition);
            }
        }
        self.start_fetches();
        self.out.post_due();
        self.write_sightings();
        self.out.effects.extend(self.out.log.start(self.out.now));
        self.start_applications();
        std::mem::take(&mut self.out.effects)
    }

    fn advance_touched(&mut self) {
        self.touched.sort_unstable_by_key(|&it| Reverse(it));
        self.touched.dedup();
        while let Some(partition) = self.touched.pop() {
            let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) else { continue };
            replica.advance(&mut self.out);
            if replica.is_closed() {
                self.erase(partition);
            } else if replica.may_doze(&self.out) {
                self.awake.remove(&partition);
                if !std::mem::replace(&mut replica.is_dozing, true) {
                    self.dozing.push_back((self.out.now + DOZE, partition));
                }
            }
            while let Some((partition, members)) = self.out.removals.pop() {
                self.deliver(partition, Input::Members(members));
            }
        }
    }

    fn advance_confirming(&mut self) {
        for partition in self.confirming.drain(..) {
            if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
                replica.advance_rounds(&mut self.out);
                self.awake.extend(replica.repeats_round_by_ticks(&self.out).then_some(partition));
            }
        }
    }

    /// When there will be more to do, if no other event comes first.
    pub fn deadline(&self) -> Option<Moment> {
        let late_at = self.out.rounds_late_at.first().map(|&(at, _)| at);
        [self.out.log.deadline(), self.out.outbox.deadline(), late_at].into_iter().flatten().min()
    }

    pub fn status(&self) -> Status {
        let serving = |slot: &&Slot| matches!(slot, Slot::Loaded(replica) if replica.is_serving());
        let alive: BTreeSet<NodeId> = self.out.peers.alive().chain([self.out.me]).collect();
        let beside_barred =
            |trust| Vec::from_iter(self.rejoin.beside_barred(trust, &self.out.quarantines));
        Status {
            caught_up: self.is_caught_up(),
            replicas: self.hosted().count(),
            leaders: self.slots.values().filter(serving).count(),
            holds_directory: self.hosted().any(PartitionId::is_directory),
            alive: alive.into_iter().collect(),
            awaited: self.rejoin.questions(&self.out.quarantines).into_keys().collect(),
            missed: self.missed().into_iter().collect(),
            is_current: self.is_current(),
            copies: beside_barred(Trust::Old),
            unproved: beside_barred(Trust::Unproved),
            doubted: self.rejoin.all_doubted().into_iter().collect(),
            served_from_old_disk: self.rejoin.unproved_starts.is_refuted,
            waiting_for_room: self.count_waiting_for_room(),
            lags: self.lagging(),
            lacking: self.lacking(),
        }
    }

    /// Whether its disk is known to be current, and could prove that after a restart.
    pub fn is_current(&self) -> bool {
        self.newborn || self.out.log.marked_write() > 0
    }

    /// Whether it has restarted, and is still busy catching up.
    pub fn is_cold(&self) -> bool {
        self.warmup.is_cold()
    }

    /// No majority counts on a learner, and it is filled at the pace of a move.
    fn debt_as_voter<'a>(&self, slot: &'a Slot) -> Option<&'a PeerReports> {
        slot.debt().filter(|it| !it.members.learners.contains(&self.out.me))
    }

    fn is_caught_up(&self) -> bool {
        self.rejoin.is_done()
            && !self.asides.keys().any(|&partition| self.is_being_set_aside(partition))
            && !self.slots.values().any(|slot| self.debt_as_voter(slot).is_some())
            && !self.lags.iter().any(|(&partition, &(_, log))| self.lags_behind(partition, log))
            && self.lacking().is_empty()
    }

    fn lagging(&self) -> Vec<Lag> {
        let lag = |(&partition, slot): (&PartitionId, &Slot)| {
            let debt = self.debt_as_voter(slot);
            let known = self.lags.get(&partition).filter(|it| self.lags_behind(partition, it.1));
            let logs = debt.into_iter().flat_map(|it| &it.logs).chain(known);
            let &(holder, owed) = logs.max_by_key(|it| it.1)?;
            Some(Lag { partition, last: slot.record().last(), holder, owed })
        };
        let mut lags = Vec::from_iter(self.slots.iter().filter_map(lag));
        lags.sort_by_key(|it| it.partition);
        lags
    }

    fn lags_behind(&self, partition: PartitionId, log: Position) -> bool {
        let record = self.slots[&partition].record();
        record.standing == Standing::Member && record.last() < log
    }

    /// The partitions here that may lose commits, if an operator gives up the disks of these nodes.
    /// A voter that is away may come back on an old disk, or never.
    pub fn at_risk_without(&self, nodes: &[NodeId]) -> Vec<PartitionId> {
        let is_lost =
            |voter| nodes.contains(&voter) || self.is_barred(voter) || !self.is_alive(voter);
        let latest =
            |(partition, known)| (partition, self.last_members(partition).unwrap_or(known));
        let lists = self.known_members(self.known_partitions()).into_iter().map(latest).filter(
            |(partition, members)| {
                members.voters.iter().any(|voter| nodes.contains(voter))
                    && (self.rejoin.is_unsure_of(*partition)
                        || self.owes_only(*partition, is_lost)
                        || members.may_have_sufficed(is_lost))
            },
        );
        lists.map(|(partition, _)| partition).collect()
    }

    /// Whether a disk that may be old has yet to get a log which only lost disks have. It may have committed that with them.
    fn owes_only(&self, partition: PartitionId, is_lost: impl Fn(NodeId) -> bool) -> bool {
        let Some(slot) = self.slots.get(&partition) else { return false };
        let longest = |among_lost| {
            let logs = self.debt_as_voter(slot).into_iter().flat_map(|it| &it.logs);
            let logs = logs.filter(|(holder, _)| is_lost(*holder) == among_lost);
            logs.map(|&(_, log)| log).fold(slot.record().last(), Ord::max)
        };
        self.rejoin.trust(self.out.me) != Trust::Current && longest(true) > longest(false)
    }

    fn missed(&self) -> BTreeSet<NodeId> {
        let mut missed = BTreeSet::new();
        for (&partition, slot) in &self.slots {
            let Record { standing, members, .. } = slot.record();
            let counts = |node| self.out.is_alive(node) && self.is_readmitted(node, partition);
            if *standing == Standing::Member && !members.majority(counts) {
                missed.extend(members.all().filter(|&node| !self.out.is_alive(node)));
            }
        }
        missed
    }

    /// How far a replica has applied its log, if it is in memory. One that is not has nothing to apply.
    pub fn applied(&self, partition: PartitionId) -> Option<u64> {
        let Slot::Loaded(replica) = self.slots.get(&partition)? else { return None };
        Some(replica.applied_index())
    }

    /// Whether it has a replica of the partition, with a log.
    pub fn is_whole(&self, partition: PartitionId) -> bool {
        self.slots.get(&partition).is_some_and(|it| it.record().is_whole())
    }

    /// Whether its replica is the partition's leader, though it may not serve yet.
    pub fn leads(&self, partition: PartitionId) -> bool {
        matches!(self.slots.get(&partition), Some(Slot::Loaded(it)) if it.is_leader())
    }

    pub fn files_wanted(&self, partition: PartitionId) -> Option<FilesWanted> {
        let Slot::Loaded(replica) = self.slots.get(&partition)? else { return None };
        replica.files_wanted(&self.out)
    }

    /// Whether `node` could take over at once a partition that this node leads, and waste no copy.
    pub fn is_ready_heir(&self, partition: PartitionId, node: NodeId) -> bool {
        let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
        self.out.peers.is_fit(node)
            && replica.keeps_up(node, &self.out)
            && !replica.is_accused(node, &self.out)
            && !replica.is_sending_snapshot()
    }

    /// The node that now leads a partition which this one has led, as far as its replica here knows.
    pub fn successor(&self, partition: PartitionId) -> Option<NodeId> {
        let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return None };
        replica.successor(&self.out)
    }

    /// An index that no committed change of members is after, of a partition that this node leads.
    pub fn members_changed_by(&self, partition: PartitionId) -> u64 {
        let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return 0 };
        replica.members_changed_by()
    }

    /// Whether every follower of a partition that this node leads has the log up to `index`.
    pub fn is_on_every_follower(&self, partition: PartitionId, index: u64) -> bool {
        let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
        replica.is_on_every_follower(index)
    }

    pub fn hosted(&self) -> impl Iterator<Item = PartitionId> {
        let members = self.slots.iter().filter(|(_, it)| it.record().standing == Standing::Member);
        members.map(|(&partition, _)| partition)
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.out.is_alive(node)
    }

    /// The partitions whose replicas have left this node, and have been erased.
    pub fn departed(&self) -> impl Iterator<Item = PartitionId> {
        let has_left =
            |slot: &Slot| matches!(slot, Slot::Dormant(it) if it.standing == Standing::Removed);
        self.slots.iter().filter(move |(_, slot)| has_left(slot)).map(|(&partition, _)| partition)
    }

    /// The partitions that it is recalling, with or without a replica.
    pub fn recalling(&self) -> impl Iterator<Item = PartitionId> {
        self.rejoin.open()
    }

    /// The partitions that it holds, and that would have no majority without `nodes`.
    pub fn stopped_without(&self, nodes: &BTreeSet<NodeId>) -> Vec<PartitionId> {
        let is_stopped = |partition: &PartitionId| {
            let record = self.slots[partition].record();
            !record.is_blank() && !record.members.majority(|voter| !nodes.contains(&voter))
        };
        self.hosted().filter(is_stopped).collect()
    }

    pub fn members(&self, partition: PartitionId) -> Option<&Members> {
        let record = self.slots.get(&partition)?.record();
        (record.standing == Standing::Member).then_some(&record.members)
    }

    /// Those that it has any record of, or is recalling. No replica is looked at, so this is quick.
    pub fn known_partitions(&self) -> impl Iterator<Item = PartitionId> {
        let unrecorded = self.rejoin.open().filter(|it| !self.slots.contains_key(it));
        self.slots.keys().copied().chain(unrecorded)
    }

    /// The latest members that it knows of each of these partitions that it holds or is recalling.
    pub fn known_members(
        &self,
        partitions: impl IntoIterator<Item = PartitionId>,
    ) -> Vec<(PartitionId, Members)> {
        let known = |partition| self.rejoin.list(partition).or_else(|| self.members(partition));
        partitions.into_iter().filter_map(|it| Some((it, known(it)?.clone()))).collect()
    }

    /// The members of its replicas, and whoever else it must hear from.
    pub fn associates(&self) -> BTreeSet<NodeId> {
        let members = self.hosted().flat_map(|it| self.slots[&it].record().members.all());
        // Those that have reported are asked again (P6).
        let members = members.chain(self.rejoin.reporters().map(|(node, _)| node));
        let mut associates =
            BTreeSet::from_iter(self.rejoin.questions(&self.out.quarantines).into_keys());
        associates.extend(members);
        associates
    }

    /// For replicas that are about to be acted on one by one, so that their cache misses overlap.
    pub fn prefetch(&self, partitions: impl Iterator<Item = PartitionId>) {
        for partition in partitions.take(PREFETCHED_REPLICAS_MAX) {
            if let Some(Slot::Loaded(replica)) = self.slots.get(&partition) {
                Lines::of(&**replica).prefetch_to_write();
            }
        }
    }

    /// Acts on a replica, if it is in memory, and wakes it.
    fn with(
        &mut self,
        partition: PartitionId,
        act: impl FnOnce(&mut Replica, &mut ReplicaContext),
    ) {
        if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
            replica.used_at = self.out.now;
            act(replica, &mut self.out);
            self.touched.push(partition);
            self.awake.insert(partition);
        }
    }

    /// Like [`Host::with`], for confirming a leader. That leaves Raft as it was, so the replica may sleep on.
    fn with_rounds(
        &mut self,
        partition: PartitionId,
        act: impl FnOnce(&mut Replica, &mut ReplicaContext),
    ) {
        if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
            replica.used_at = self.out.now;
            act(replica, &mut self.out);
            if replica.is_serving() && self.confirming.last() != Some(&partition) {
                self.confirming.push(partition);
            }
        }
    }

    fn replicas(&mut self) -> impl Iterator<Item = (PartitionId, &mut Replica, &ReplicaContext)> {
        self.slots.iter_mut().filter_map(|(&partition, slot)| match slot {
            Slot::Loaded(replica) => Some((partition, &mut **replica, &self.out)),
            _ => None,
        })
    }

    fn done(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::LogWritten => {
                let written = self.out.log.finish(self.out.now);
                self.prefetch(written.iter().copied());
                for partition in written {
                    self.with(partition, Replica::log_written);
                }
                let durable = self.out.log.durable;
                while let Some((_, partition)) = self.erasing.pop_front_if(|it| it.0 <= durable) {
                    self.out.run(Work::Erase(partition));
                }
                self.answer_questions();
                self.truncate_some();
            }
            Outcome::StoreFlushed { spare_bytes, is_behind } => {
                self.flushing_store = false;
                self.checkpoints.finish(self.out.now, is_behind);
                self.checkpoints.spare_bytes = Some(spare_bytes);
                self.held_bytes_each = self.held_bytes_max(spare_bytes);
                self.truncating = Vec::from_iter(self.untruncated.iter().copied());
                self.truncate_some();
            }
            Outcome::Applied { views, to_checksum, lacking } => {
                for (partition, entry) in lacking {
                    self.with(partition, |replica, _| replica.note_lack(entry));
                }
                let effects =
                    to_checksum.into_iter().map(|(id, view)| Effect::Checksum { id, view });
                self.out.effects.extend(effects);
                for (view, commands) in views {
                    self.untruncated.insert(view.partition);
                    self.with(view.partition, |replica, out| replica.applied(view, commands, out));
                }
            }
            Outcome::Loaded(partition, loaded) => self.loaded(partition, loaded.0, loaded.1),
            Outcome::Salvaged(lists) => {
                lists.into_iter().for_each(|(partition, members)| self.salvaged(partition, members))
            }
            Outcome::SetAside(partition, term) => self.was_set_aside(partition, term),
            Outcome::NotSetAside(partition, error) => self.was_not_set_aside(partition, &error),
            Outcome::Erased(partition) => self.erased(partition),
            Outcome::EntriesRead(partition, entries) => {
                self.with(partition, |replica, _| replica.entries_read(entries));
            }
            Outcome::ChunkRead { partition, chunk, to } => {
                let bytes = chunk.size_bytes();
                let message = Message::Replica(partition, ReplicaMessage::Chunk(chunk));
                self.out.send_sized(to, message, bytes);
            }
            Outcome::InFiles { partition, index, to } => {
                self.out.send(to, Message::Replica(partition, ReplicaMessage::InFiles { index }));
            }
            Outcome::Installed(partition, state, intake) => {
                self.untruncated.insert(partition);
                self.with(partition, |replica, out| replica.installed(state, intake, out));
            }
        }
    }

    fn tick(&mut self, linked: &[NodeId]) {
        let now = self.out.now;
        let stalled = self.out.log.writing_since.is_some_and(|since| now - since >= LOG_STALL_MAX);
        self.out.fit = !stalled && !self.retiring;
        if self.out.peers.expire(linked, now) || stalled {
            self.rejoin.inventories.retain(|&node| self.out.peers.is_alive(node));
            self.rejoin.give_up_consulting(|node| self.out.peers.is_alive(node));
            let unable = self.replicas().filter(|(_, it, out)| stalled || it.is_stranded(out));
            for partition in unable.map(|(partition, ..)| partition).collect::<Vec<_>>() {
                self.with(partition, Replica::step_down);
            }
        }
        if self.out.log.crawls() {
            let in_use = self.replicas().filter(|(_, it, _)| !it.is_idle(now));
            let transferees = in_use.map(|(partition, it, out)| (partition, it.quicker_heirs(out)));
            for (partition, transferees) in
                transferees.filter(|it| !it.1.is_empty()).collect::<Vec<_>>()
            {
                self.with(partition, |replica, out| replica.hand_over(&transferees, out));
            }
        }
        if is_due(&mut self.due.pulse, now, PULSE_INTERVAL - TICK / 2) {
            self.send_pulses(linked);
        }
        let has_caught_up = self.is_cold() && self.is_caught_up();
        if self.warmup.tick(now, has_caught_up, self.rejoin.open().len()) || now >= self.due.rejoin
        {
            self.finish_recalls();
        }
        if now >= self.due.rejoin {
            self.ask_recall();
        }
        if self.uncompared.is_empty() && is_due(&mut self.due.comparison, now, COMPARISON_INTERVAL)
        {
            self.uncompared = self.hosted().collect();
        }
        self.compare_notes();
        self.tick_foundings();
        self.retry_asides();
        self.load_lacking();
        self.rouse_dozers();
        self.awake.retain(|partition| {
            let Some(Slot::Loaded(replica)) = self.slots.get_mut(partition) else { return false };
            self.touched.push(*partition);
            replica.tick(&mut self.out)
        });
        self.checkpoint();
        if is_due(&mut self.due.eviction, now, EVICTION_INTERVAL) {
            self.evict();
        }
    }

    fn rouse_dozers(&mut self) {
        while let Some((_, partition)) = self.dozing.pop_front_if(|it| it.0 <= self.out.now) {
            let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) else { continue };
            replica.is_dozing = replica.may_doze(&self.out);
            if replica.is_dozing {
                replica.end_deferral();
                self.touched.push(partition);
                self.dozing.push_back((self.out.now + DOZE, partition));
            } else {
                self.awake.insert(partition);
            }
        }
    }

    fn truncate_some(&mut self) {
        let Some(spare_bytes) = self.checkpoints.spare_bytes else { return };
        let held_bytes_max = self.held_bytes_each;
        for partition in take_slice(&mut self.truncating) {
            let mut truncated = true;
            self.with(partition, |it, out| {
                truncated = it.flush_finished(spare_bytes, held_bytes_max, out)
            });
            if truncated {
                self.untruncated.remove(&partition);
            }
        }
    }

    fn checkpoint(&mut self) {
        self.truncate_some();
        let is_under_way = self.flushing_store || !self.truncating.is_empty();
        let is_wanted = self.out.flush_wanted && self.checkpoints.may_hurry(self.out.now);
        if is_under_way || !(is_wanted || self.is_checkpoint_due()) {
            return;
        }
        self.checkpoints.start(self.out.now);
        self.flushing_store = true;
        let is_awaited = std::mem::take(&mut self.out.flush_wanted);
        self.out.log.bytes_since_checkpoint = 0;
        for partition in &self.untruncated {
            if let Some(Slot::Loaded(replica)) = self.slots.get_mut(partition) {
                replica.flush_started();
            }
        }
        self.out.run(Work::FlushStore { is_awaited });
    }

    fn is_checkpoint_due(&mut self) -> bool {
        let stored_bytes = |partition| match self.slots.get(partition) {
            Some(Slot::Loaded(replica)) => replica.stored_bytes(),
            _ => 0,
        };
        let stored_bytes = || self.untruncated.iter().map(stored_bytes).sum();
        let (now, logged_bytes) = (self.out.now, self.out.log.bytes_since_checkpoint);
        !self.untruncated.is_empty() && self.checkpoints.is_due(now, logged_bytes, stored_bytes)
    }

    fn start_fetches(&mut self) {
        self.fetching.retain(|partition| {
            matches!(self.slots.get(partition), Some(Slot::Loaded(replica)) if replica.holds_chunk())
        });
        while self.fetching.len() < CHUNKS_IN_FLIGHT_MAX
            && let Some(partition) = self.out.fetch_queue.pop_front()
        {
            self.with(partition, Replica::fetch);
            self.fetching.push(partition);
        }
    }

    fn start_applications(&mut self) {
        let is_small = |application: &Application| {
            application.entries.as_ref().is_some_and(|entries| {
                let small = |data: &Bytes| {
                    data.len() <= SHARED_ENTRY_BYTES_MAX && !crate::Command::publishes(data)
                };
                entries.iter().all(|entry| small(&entry.data))
            })
        };
        let applications = std::mem::take(&mut self.out.applications);
        let (small, large): (Vec<_>, Vec<_>) = applications.into_iter().partition(is_small);
        if !small.is_empty() {
            self.out.run(Work::Apply(small));
        }
        for application in large {
            self.out.run(Work::Apply(vec![application]));
        }
    }
}

fn take_slice(partitions: &mut Vec<PartitionId>) -> Vec<PartitionId> {
    partitions.split_off(partitions.len().saturating_sub(SLICE_REPLICAS_MAX))
}

fn is_due(deadline: &mut Moment, now: Moment, interval: Duration) -> bool {
    let due = now >= *deadline;
    if due {
        *deadline = now + interval;
    }
    due
}
