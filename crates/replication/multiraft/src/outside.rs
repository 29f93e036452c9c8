//! All that a replica can see of the node around it, and all that it can ask of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};

use crate::group_commit::GroupCommit;
use crate::job::{Application, Work};
use crate::messaging::message::{Envelope, Message};
use crate::messaging::outbox::Outbox;
use crate::messaging::peers::{Incarnation, Peers};
use crate::recovery::quarantines::{Digest, Quarantines};
use crate::tail::NodeCacheBytes;
use crate::{Effect, Job, Members};

pub(crate) struct ReplicaContext {
    pub me: NodeId,
    pub incarnation: Incarnation,
    pub now: Moment,
    pub peers: Peers,
    pub quarantines: Quarantines,
    pub bars_digest: Digest,
    /// Whether this node is able and willing to lead.
    pub fit: bool,
    /// See [`crate::Event::Accused`].
    pub accused: BTreeMap<PartitionId, Vec<NodeId>>,
    pub log: GroupCommit,
    pub cache_bytes: NodeCacheBytes,
    pub applications: Vec<Application>,
    /// Replicas waiting for their turn to fetch a chunk of a snapshot.
    pub fetch_queue: VecDeque<PartitionId>,
    /// Replicas that have found their own removal in their log.
    pub removals: Vec<(PartitionId, Members)>,
    pub flush_wanted: bool,
    pub effects: Vec<Effect>,
    pub logger: slog::Logger,
    pub outbox: Outbox,
    /// When each leader's round of confirmation will be late.
    pub rounds_late_at: BTreeSet<(Moment, PartitionId)>,
    random: u64,
}

impl ReplicaContext {
    pub fn new(me: NodeId, quarantines: Quarantines, seed: u64, now: Moment) -> ReplicaContext {
        ReplicaContext {
            me,
            incarnation: Incarnation(seed | 1),
            now,
            peers: Peers::default(),
            bars_digest: quarantines.digest(),
            quarantines,
            fit: true,
            accused: BTreeMap::new(),
            log: GroupCommit::default(),
            cache_bytes: NodeCacheBytes::default(),
            applications: Vec::new(),
            fetch_queue: VecDeque::new(),
            removals: Vec::new(),
            flush_wanted: false,
            effects: Vec::new(),
            logger: slog::Logger::root(slog::Discard, slog::o!()),
            outbox: Outbox::default(),
            rounds_late_at: BTreeSet::new(),
            random: seed | 1,
        }
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        node == self.me || self.peers.is_alive(node)
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_sized(to, message, 0);
    }

    pub fn send_sized(&mut self, to: NodeId, message: Message, size_bytes: usize) {
        let due = self.now + self.outbox.wait_max(self.peers.round_trip(to));
        if self.outbox.push(to, message, size_bytes, due) {
            self.post(to);
        }
    }

    /// Drops what was meant for a run of `node` that has ended.
    pub fn unsend(&mut self, node: NodeId) {
        self.outbox.take(node);
    }

    pub fn post_due(&mut self) {
        while let Some(to) = self.outbox.next_to_leave(self.now) {
            self.post(to);
        }
    }

    fn post(&mut self, to: NodeId) {
        let (messages, timestamps) = (self.outbox.take(to), self.peers.stamp(to, self.now));
        if !self.log.has_run() {
            return;
        }
        let quarantines =
            (self.peers.quarantines(to) != self.bars_digest).then(|| self.quarantines.clone());
        let (from, receiver) = (self.log.stamp.run, self.peers.incarnation(to));
        let envelope = Envelope { from, to: receiver, quarantines, timestamps, messages };
        self.effects.push(Effect::Send { to, envelope });
    }

    /// Tells a run of `node` that it has been succeeded. The outbox holds what is for its successor.
    pub fn refuse(&mut self, node: NodeId, run: Incarnation, by: u64) {
        let (from, messages) = (self.log.stamp.run, vec![Message::Succeeded { by }]);
        let envelope =
            Envelope { from, to: run, quarantines: None, timestamps: Default::default(), messages };
        self.effects.push(Effect::Send { to: node, envelope });
    }

    /// Becomes a run that has yet to meet any peer.
    pub fn reincarnate(&mut self) {
        self.incarnation = Incarnation(self.draw() | 1);
        self.peers.start_over();
        self.outbox = Outbox::default();
    }

    pub fn run(&mut self, work: Work) {
        self.effects.push(Effect::Run(Job(work)));
    }

    fn draw(&mut self) -> u64 {
        self.random ^= self.random << 13;
        self.random ^= self.random >> 7;
        self.random ^= self.random << 17;
        self.random
    }

    /// Between `duration` and twice that.
    pub fn jitter(&mut self, duration: Duration) -> Duration {
        duration + duration * (self.draw() % 1024) as u32 / 1024
    }
}
