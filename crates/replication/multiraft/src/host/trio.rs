//! Three hosts, for tests that hold back the writes to a log or of a snapshot, or choose its batches of events.

mod files;

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId, format};
use rookery_storage::{MemoryLog, MemoryStore, Room, Store};

use super::slots::Slot;
use crate::group_commit::INTAKE_BYTES_MAX;
use crate::job::Work;
use crate::messaging::message::ReplicaMessage;
use crate::tail::NODE_CACHE_BYTES_MAX;
use crate::{
    Change, Command, Commit, DiskOrigin, Effect, Event, Goal, Host, Job, StartupScan, TICK, Write,
    Zones, state_at_rest,
};

const PARTITION: PartitionId = PartitionId(7);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const LEADER: usize = 0;

struct Trio {
    nodes: [(Host, MemoryLog, MemoryStore); 3],
    now: Moment,
    term: u64,
    /// The node whose log is held.
    slow: usize,
    /// `Some` while that log writes nothing.
    held: Option<Vec<Job>>,
    /// `Some` while the chunks that the last node is sent wait to be written.
    chunks: Option<VecDeque<Job>>,
    /// `Some` while the second node's entries wait to be applied.
    applications: Option<VecDeque<Job>>,
    /// How many snapshots it has begun to write.
    snapshots_begun: usize,
    /// Nothing reaches these.
    deaf: Vec<NodeId>,
    committed: usize,
    confirmed: u64,
}

impl Trio {
    fn with_held_log() -> Trio {
        let now = Moment(TICK);
        let nodes = NODES.map(|me| {
            let host = Host::new(me, DiskOrigin::New, StartupScan::default(), me.0 << 1, now);
            (host, MemoryLog::default(), MemoryStore::new(rookery_kv::cells::merge))
        });
        let mut trio = Trio {
            nodes,
            now,
            term: 0,
            slow: LEADER,
            held: None,
            chunks: None,
            applications: None,
            snapshots_begun: 0,
            deaf: Vec::new(),
            committed: 0,
            confirmed: 0,
        };
        (0..3).for_each(|node| trio.tell(node, Event::Tick { linked: NODES.into() }));
        trio.tell(LEADER, Event::Create { partition: PARTITION, voters: NODES.into() });
        Trio { held: Some(Vec::new()), ..trio }
    }

    fn tell(&mut self, node: usize, event: Event) {
        let mut events = VecDeque::from([(node, event)]);
        while let Some((node, event)) = events.pop_front() {
            let (host, log, store) = &mut self.nodes[node];
            host.step(self.now, event);
            for effect in host.flush() {
                match (effect, self.held.as_mut().filter(|_| node == self.slow)) {
                    (Effect::Run(job @ Job(Work::WriteLog(_))), Some(held)) => held.push(job),
                    (Effect::Run(Job(Work::Install(it))), _) if self.chunks.is_some() => {
                        self.snapshots_begun += usize::from(it.chunk.start.is_empty());
                        self.chunks.as_mut().unwrap().push_back(Job(Work::Install(it)));
                    }
                    (Effect::Run(job @ Job(Work::Apply(_))), _)
                        if node == 1 && self.applications.is_some() =>
                    {
                        self.applications.as_mut().unwrap().push_back(job);
                    }
                    (Effect::Run(job), _) => {
                        events.push_back((node, Event::Done(job.run(log, store).unwrap())));
                    }
                    (Effect::Send { to, envelope }, _) if !self.deaf.contains(&to) => {
                        let received = Event::Received { from: NODES[node], envelope };
                        events.push_back((to.0 as usize - 1, received));
                    }
                    (Effect::Leading { term, .. }, _) => self.term = term,
                    (Effect::Applied { commands, .. }, _) => self.committed += commands,
                    (Effect::Confirmed { round, .. }, _) => self.confirmed = round,
                    _ => {}
                }
            }
        }
    }

    fn propose(&mut self, row: &[u8]) {
        self.propose_to(PARTITION, row);
    }

    fn propose_to(&mut self, partition: PartitionId, row: &[u8]) {
        self.put(partition, b"key", row);
    }

    fn put(&mut self, partition: PartitionId, key: &[u8], row: &[u8]) {
        let write = Write { index: IndexId::FIRST_USER, key, change: Change::Put(row) };
        let commit = Command::Commit(Commit { writes: vec![write], ..Commit::default() });
        let (term, command) = (self.term, format::encode(&commit).into());
        self.tell(LEADER, Event::Propose { partition, term, command });
    }

    /// Partitions of two chunks each, which the first two nodes hold and the last is to join.
    fn with_newcomer(partitions: impl Iterator<Item = PartitionId>) -> Trio {
        let mut trio = Trio { held: None, chunks: Some(VecDeque::new()), ..Trio::with_held_log() };
        let zones = Zones { of: NODES.map(|node| (node, None)).into(), ..Zones::default() };
        for partition in partitions {
            trio.tell(LEADER, Event::Create { partition, voters: NODES[..2].into() });
            trio.put(partition, b"large", &rookery_kv::cells::single(&[0; 300 << 10]));
            let goal = Box::new(Goal { voters: NODES.into(), zones: zones.clone() });
            trio.tell(LEADER, Event::Reshape { partition, term: trio.term, goal });
        }
        trio
    }

    /// Lets a tick pass, in which the last node writes so many chunks.
    fn tick(&mut self, chunks: usize) {
        self.now = self.now + TICK;
        (0..3).for_each(|node| self.tell(node, Event::Tick { linked: NODES.into() }));
        for _ in 0..chunks {
            let Some(job) = self.chunks.as_mut().and_then(VecDeque::pop_front) else { return };
            let (_, log, store) = &self.nodes[2];
            self.tell(2, Event::Done(job.run(log, store).unwrap()));
        }
    }

    fn has_joined(&self, partition: PartitionId) -> bool {
        self.nodes[2].0.members(partition).is_some_and(|it| it.voters.contains(&NODES[2]))
    }

    fn is_sending_snapshot(&self, partition: PartitionId) -> bool {
        let slot = &self.nodes[LEADER].0.slots[&partition];
        matches!(slot, Slot::Loaded(replica) if replica.is_sending_snapshot())
    }

    fn release_log(&mut self) {
        for job in self.held.take().unwrap() {
            let (_, log, store) = &self.nodes[self.slow];
            self.tell(self.slow, Event::Done(job.run(log, store).unwrap()));
        }
    }
}

#[test]
fn a_leader_commits_on_its_followers_while_its_own_log_is_being_written() {
    let mut trio = Trio::with_held_log();
    (0..2).for_each(|_| trio.propose(b""));
    assert_eq!(trio.committed, 2);

    // The power fails just after a checkpoint. The log is then made to continue from the store.
    let (host, log, store) = &trio.nodes[LEADER];
    store.flush().unwrap();
    let survey = StartupScan::take(&log.copy(), &store.after_power_loss(0)).unwrap();
    assert_eq!(Some(survey.records[0].1.last_index), host.applied(PARTITION));
}

#[test]
fn a_leader_and_one_follower_are_no_majority_until_both_have_written() {
    let mut trio = Trio { deaf: vec![NODES[2]], ..Trio::with_held_log() };
    trio.propose(b"");
    assert_eq!(trio.committed, 0);
    trio.release_log();
    assert_eq!(trio.committed, 1);
}

#[test]
fn a_replica_at_rest_tells_no_state_while_its_log_has_a_commit_that_its_store_lacks() {
    let mut trio = Trio { held: None, ..Trio::with_held_log() };
    trio.propose(b"");
    trio.nodes[LEADER].2.flush().unwrap();
    trio.propose(b"");
    let (host, log, store) = &trio.nodes[LEADER];
    let applied =
        |store: &MemoryStore| Some(state_at_rest(PARTITION, log, store).unwrap()?.applied.index);
    assert_eq!(applied(store), Some(host.applied(PARTITION).unwrap()));
    assert_eq!(applied(&store.after_power_loss(0)), None);
}

#[test]
fn a_leader_that_hears_of_its_transferees_term_before_its_campaign_does_not_run_against_it() {
    let mut trio = Trio { held: None, ..Trio::with_held_log() };
    // Past the pause after its own campaign.
    (0..5).for_each(|_| trio.tick(0));
    trio.deaf = vec![NODES[LEADER], NODES[2]];
    let former_term = trio.term;
    trio.tell(LEADER, Event::HandOver { partition: PARTITION, transferees: vec![NODES[1]] });
    trio.deaf.remove(0);
    // It sends a heartbeat, which the candidate refuses.
    let host = &mut trio.nodes[LEADER].0;
    host.with(PARTITION, |replica, out| replica.receive(NODES[1], ReplicaMessage::Wake, out));
    trio.tell(LEADER, Event::Want { partition: PARTITION });
    assert_eq!(trio.term, former_term);
    trio.tell(1, Event::Want { partition: PARTITION });
    assert!(matches!(&trio.nodes[1].0.slots[&PARTITION], Slot::Loaded(it) if it.is_serving()));
}

#[test]
fn a_leader_gets_only_so_far_ahead_of_its_log() {
    let mut trio = Trio::with_held_log();
    (0..100).for_each(|_| trio.propose(&rookery_kv::cells::single(&[0; 100 << 10])));
    assert!((50..100).contains(&trio.committed), "{}", trio.committed);
    trio.release_log();
    assert_eq!(trio.committed, 100);
}

#[test]
fn a_follower_whose_log_stalls_takes_bounded_memory_of_every_node_and_then_catches_up() {
    const ROW_BYTES: usize = 200 << 10;
    let mut trio = Trio { slow: 2, held: None, ..Trio::with_held_log() };
    let partitions = (10..16).map(PartitionId);
    for partition in partitions.clone() {
        trio.tell(LEADER, Event::Create { partition, voters: NODES.into() });
    }
    trio.held = Some(Vec::new());
    let row = rookery_kv::cells::single(&[0; ROW_BYTES]);
    for partition in partitions.clone() {
        (0..80).for_each(|_| trio.propose_to(partition, &row));
    }
    assert_eq!(trio.committed, 6 * 80);
    let held = |node: usize| trio.nodes[node].0.out.cache_bytes.load(Relaxed);
    assert!(held(LEADER) <= NODE_CACHE_BYTES_MAX + 2 * ROW_BYTES, "{}", held(LEADER));
    assert!(held(trio.slow) <= INTAKE_BYTES_MAX + 2 * ROW_BYTES, "{}", held(trio.slow));

    trio.release_log();
    for _ in 0..100 {
        trio.now = trio.now + TICK;
        (0..3).for_each(|node| trio.tell(node, Event::Tick { linked: NODES.into() }));
    }
    for partition in partitions {
        assert_eq!(trio.nodes[2].0.applied(partition), trio.nodes[LEADER].0.applied(partition));
    }
}

#[test]
fn a_round_that_is_asked_for_along_with_a_tick_is_sent_again_if_it_is_lost() {
    let (mut trio, tick) = (Trio::with_held_log(), || Event::Tick { linked: NODES.into() });
    trio.release_log();
    // Long enough after the last entry for the leader to have nothing left to tick for.
    for _ in 0..30 {
        trio.now = trio.now + TICK;
        (0..3).for_each(|node| trio.tell(node, tick()));
    }
    trio.deaf = NODES.into();
    let confirm = Event::Confirm { partition: PARTITION, term: trio.term, round: 1 };
    trio.nodes[LEADER].0.step(trio.now, confirm);
    trio.tell(LEADER, tick());
    trio.deaf.clear();
    trio.tell(LEADER, tick());
    assert_eq!(trio.confirmed, 1);
}

#[test]
fn snapshots_of_busy_partitions_that_wait_long_for_their_turns_are_each_taken_once() {
    let partitions = (10..130).map(PartitionId);
    let mut trio = Trio::with_newcomer(partitions.clone());
    // A turn takes twelve seconds, and there are two.
    for tick in 0..300 {
        partitions
            .clone()
            .filter(|it| it.0 % 10 == tick % 10)
            .for_each(|it| trio.propose_to(it, b""));
        trio.tick(1);
    }
    let joined = partitions.clone().filter(|&it| trio.has_joined(it)).count();
    assert_eq!((joined, trio.snapshots_begun), (120, 120));
}

#[test]
fn a_snapshot_that_has_been_withdrawn_gives_up_its_place_at_once() {
    let partitions = (10..130).map(PartitionId);
    let mut trio = Trio::with_newcomer(partitions.clone());
    (0..20).for_each(|_| trio.tick(0));
    // The leader hears nothing for so long that it withdraws its offers, and its next are lost.
    for node in [LEADER, 1].repeat(60) {
        (trio.now, trio.deaf) = (trio.now + TICK / 2, vec![NODES[2]]);
        trio.tell(node, Event::Tick { linked: NODES.into() });
    }
    partitions.clone().for_each(|it| trio.propose_to(it, b""));
    trio.deaf.clear();
    (0..150).for_each(|_| trio.tick(usize::MAX));
    assert!(partitions.into_iter().all(|it| trio.has_joined(it)));
}

#[test]
fn the_log_after_a_snapshot_is_kept_while_that_is_copied_if_the_disk_has_room() {
    let (partition, row) = (PartitionId(10), rookery_kv::cells::single(&[0; 50 << 10]));
    for (spare_bytes, snapshots) in [(1 << 30, 1), (1 << 20, 2)] {
        let mut trio = Trio::with_newcomer([partition].into_iter());
        trio.nodes[LEADER].2.set_room(Room {
            spare_bytes,
            reserve_bytes: 0,
            is_exhausted: false,
            compaction_bytes: 0,
        });
        // Many times the partition's size is logged, over two checkpoints.
        for _ in 0..120 {
            trio.propose_to(partition, &row);
            trio.tick(0);
        }
        (0..100).for_each(|_| trio.tick(1));
        assert_eq!((trio.has_joined(partition), trio.snapshots_begun), (true, snapshots));
    }
}

/// The offer is a view of the whole store, which keeps deleted rows on the leader's disk.
#[test]
fn a_follower_that_is_stuck_loses_its_snapshot_once_the_log_after_that_is_gone() {
    let (partition, row) = (PartitionId(10), rookery_kv::cells::single(&[0; 50 << 10]));
    let mut trio = Trio::with_newcomer([partition].into_iter());
    let room =
        Room { spare_bytes: 1 << 20, reserve_bytes: 0, is_exhausted: false, compaction_bytes: 0 };
    trio.nodes[LEADER].2.set_room(room);
    let mut was_sending = false;
    for _ in 0..240 {
        trio.propose_to(partition, &row);
        trio.tick(0);
        was_sending |= trio.is_sending_snapshot(partition);
    }
    assert!(was_sending && !trio.is_sending_snapshot(partition));
    (0..200).for_each(|_| trio.tick(1));
    assert!(trio.has_joined(partition));
}

#[test]
fn a_node_that_is_overrun_evicts_followers_within_seconds_and_leaders_in_half_a_minute() {
    let loaded_of = |partitions: u64| {
        let mut trio = Trio { held: None, ..Trio::with_held_log() };
        trio.nodes.iter_mut().for_each(|(host, ..)| host.keep_loaded(600));
        for partition in (1..partitions).map(|it| PartitionId(100 + it)) {
            trio.tell(LEADER, Event::Create { partition, voters: NODES.into() });
        }
        [12, 35, 45].map(|second| {
            while trio.now.0.as_secs() < second {
                trio.tick(0);
            }
            [LEADER, 1].map(|node| trio.nodes[node].0.replicas().count())
        })
    };
    assert_eq!(loaded_of(1100), [[1100, 1100]; 3]);
    assert_eq!(loaded_of(1300), [[1300, 1300], [1300, 600], [600, 600]]);
}

#[test]
fn followers_that_were_evicted_learn_their_leader_from_a_round() {
    let mut trio = Trio { held: None, ..Trio::with_held_log() };
    trio.nodes[LEADER].0.keep_loaded(10);
    while trio.nodes[1..].iter_mut().any(|(host, ..)| host.replicas().count() > 0) {
        trio.tick(0);
    }
    let term = trio.term;
    trio.tell(LEADER, Event::Confirm { partition: PARTITION, term, round: 1 });
    // The leader's objection would come too late.
    trio.deaf = vec![NODES[LEADER]];
    trio.tell(1, Event::Want { partition: PARTITION });
    trio.tick(0);
    assert_eq!(trio.term, term);
}

#[test]
fn a_late_order_invites_no_disk_that_has_been_replaced() {
    let (mut trio, partition) = (Trio { held: None, ..Trio::with_held_log() }, PartitionId(10));
    trio.tell(LEADER, Event::Create { partition, voters: NODES[..2].into() });
    trio.deaf = vec![NODES[2]];
    trio.tell(LEADER, Event::Replaced { node: NODES[2] });
    let zones = Zones { of: NODES.map(|node| (node, None)).into(), ..Zones::default() };
    let goal = Box::new(Goal { voters: NODES.into(), zones });
    trio.tell(LEADER, Event::Reshape { partition, term: trio.term, goal });
    assert!(!trio.nodes[LEADER].0.members(partition).unwrap().contains(NODES[2]));
}
