//! All that a replica can see of the node around it, and all that it can ask of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};

use crate::bars::{Bars, Digest};
use crate::group_commit::GroupCommit;
use crate::job::{Application, Work};
use crate::message::{Envelope, Message};
use crate::peers::{Incarnation, Peers};
use crate::{Effect, Job, Members};

/// An envelope is closed at about this size, so that none nears the network's limit.
const ENVELOPE_BYTES: usize = 1 << 20;

pub(crate) struct Outside {
    pub me: NodeId,
    pub incarnation: Incarnation,
    pub now: Moment,
    pub peers: Peers,
    pub bars: Bars,
    pub bars_digest: Digest,
    /// Whether this node is able and willing to lead.
    pub fit: bool,
    pub log: GroupCommit,
    pub applications: Vec<Application>,
    /// Replicas waiting for their turn to fetch a chunk of a snapshot.
    pub fetch_queue: VecDeque<PartitionId>,
    /// Replicas that have found their own removal in their log.
    pub removals: Vec<(PartitionId, Members)>,
    pub flush_wanted: bool,
    pub effects: Vec<Effect>,
    pub logger: slog::Logger,
    outbox: BTreeMap<NodeId, (Vec<Message>, usize)>,
    random: u64,
}

impl Outside {
    pub fn new(me: NodeId, bars: Bars, seed: u64, now: Moment) -> Outside {
        Outside {
            me,
            incarnation: Incarnation(seed | 1),
            now,
            peers: Peers::default(),
            bars_digest: bars.digest(),
            bars,
            fit: true,
            log: GroupCommit::default(),
            applications: Vec::new(),
            fetch_queue: VecDeque::new(),
            removals: Vec::new(),
            flush_wanted: false,
            effects: Vec::new(),
            logger: slog::Logger::root(slog::Discard, slog::o!()),
            outbox: BTreeMap::new(),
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
        let (messages, bytes) = self.outbox.entry(to).or_default();
        messages.push(message);
        *bytes += size_bytes;
        if *bytes >= ENVELOPE_BYTES {
            self.post(to);
        }
    }

    /// Drops what was meant for a run of `node` that has ended.
    pub fn unsend(&mut self, node: NodeId) {
        self.outbox.remove(&node);
    }

    pub fn post_all(&mut self) {
        while let Some((&to, _)) = self.outbox.first_key_value() {
            self.post(to);
        }
    }

    fn post(&mut self, to: NodeId) {
        let (messages, _) = self.outbox.remove(&to).unwrap_or_default();
        let bars = (self.peers.bars(to) != self.bars_digest).then(|| self.bars.clone());
        let envelope =
            Envelope { from: self.incarnation, to: self.peers.incarnation(to), bars, messages };
        self.effects.push(Effect::Send { to, envelope });
    }

    pub fn run(&mut self, work: Work) {
        self.effects.push(Effect::Run(Job(work)));
    }

    /// Between `duration` and twice that.
    pub fn jitter(&mut self, duration: Duration) -> Duration {
        self.random ^= self.random << 13;
        self.random ^= self.random >> 7;
        self.random ^= self.random << 17;
        duration + duration * (self.random % 1024) as u32 / 1024
    }
}
