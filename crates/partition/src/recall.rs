//! How a restarted node learns what it once promised (R6).
//!
//! Raft is safe only if a replica never forgets a vote or an entry that it acknowledged. A node
//! that restarts cannot tell whether its disk is the one that it had or an older copy, so it
//! assumes the worst. Every promise was made *to* another replica, which remembers it:
//!
//! P1. Until it has heard from every other member, a replica takes no part at all. Less will not
//!     do: the one that is missing may be the only other holder of a commit (hazard H1).
//! P2. The members are those of the latest list that any of them reports.
//! P3. It then takes the highest term reported, and does not vote in that term.
//! P4. It *owes* the longest log reported. Until its own is as long, it does not campaign, and
//!     votes only for a candidate whose log is.
//! P5. A report lapses when its reporter restarts, since that may be on an old disk too, and a log
//!     that nobody holds would be owed for ever. The replica asks again.
//! P6. While it waits for one member it keeps asking the others, since that one may have been
//!     replaced by now.
//! P7. It asks the rest of its peers too, a few at a time. It may have missed its own removal, and
//!     all whom it knew may since have been replaced.
//!
//! The questions for all partitions go to each peer in one message, and are answered from records
//! without loading a replica. One that turns out to be up to date is never woken.
//!
//! Three kinds of replica have provably promised nothing, and skip all this: those of a node whose
//! identity was born in this process; those created in this process together with their partition;
//! and a learner whose leader vouches that it was added, by a majority without it, since it started.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::record::{Record, Standing};
use crate::{Members, Position};

/// What one replica remembers. The default is the answer of a node that never had one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub dropped: bool,
    pub term: u64,
    pub last: Position,
    pub members: Members,
    pub vouches: bool,
}

impl From<&Record> for Promise {
    fn from(record: &Record) -> Promise {
        Promise {
            dropped: record.standing == Standing::Dropped,
            term: record.term,
            last: record.last(),
            members: record.members.clone(),
            vouches: false,
        }
    }
}

/// What has been learned about one partition.
#[derive(Debug, Default)]
pub(crate) struct Recollection {
    pub members: Members,
    pub term: u64,
    /// The end of each log that was reported.
    pub logs: Vec<(NodeId, Position)>,
    vouched: bool,
}

impl Recollection {
    pub fn has_heard(&self, node: NodeId) -> bool {
        self.logs.iter().any(|&(reporter, _)| reporter == node)
    }

    fn awaited(&self, me: NodeId, forgotten: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        // A learner was promised nothing, but it may have been promoted without our knowing.
        self.members.all().filter(move |node| {
            *node != me && !self.has_heard(*node) && !self.vouched && !forgotten.contains(node)
        })
    }
}

#[derive(Debug)]
pub(crate) struct Recall {
    me: NodeId,
    open: BTreeMap<PartitionId, Recollection>,
    /// Nodes that an operator has declared gone for good.
    pub forgotten: BTreeSet<NodeId>,
    /// Peers that have yet to list the partitions that they share with us. That finds replicas
    /// which an old disk never held, and those that fell behind while we were cut off.
    pub inventories: BTreeSet<NodeId>,
    /// The last peer to be asked about all that is open (P7).
    pub last_canvassed: NodeId,
}

impl Recall {
    pub fn new(me: NodeId) -> Recall {
        let (forgotten, inventories) = Default::default();
        Recall { me, open: BTreeMap::new(), forgotten, inventories, last_canvassed: me }
    }

    pub fn begin(&mut self, partition: PartitionId, members: Members) {
        self.open.entry(partition).or_insert(Recollection { members, ..Recollection::default() });
    }

    /// Asks a leader that takes us for a member, anew if it was asked before: it may vouch by now.
    pub fn consult(&mut self, partition: PartitionId, leader: NodeId) {
        let recollection = self.open.entry(partition).or_default();
        recollection.logs.retain(|&(reporter, _)| reporter != leader);
        if !recollection.members.contains(leader) {
            recollection.members.voters.push(leader);
        }
    }

    /// Stops consulting nodes that fell silent before anybody had listed the members. We hold no such
    /// replica, and if we should, whoever leads or campaigns next will speak to us.
    pub fn give_up_consulting(&mut self, is_alive: impl Fn(NodeId) -> bool) {
        self.open.retain(|_, it| it.members.since > 0 || it.members.all().any(&is_alive));
    }

    pub fn cancel(&mut self, partition: PartitionId) {
        self.open.remove(&partition);
    }

    pub fn is_open(&self, partition: PartitionId) -> bool {
        self.open.contains_key(&partition)
    }

    pub fn is_done(&self) -> bool {
        self.open.is_empty() && self.inventories.is_empty()
    }

    pub fn hear(&mut self, partition: PartitionId, from: NodeId, promise: Promise) {
        let Some(recollection) = self.open.get_mut(&partition) else { return };
        if promise.members.since == 0 && !recollection.members.contains(from) {
            return;
        }
        if promise.members.since > recollection.members.since {
            recollection.members = promise.members;
        }
        recollection.term = recollection.term.max(promise.term);
        recollection.vouched |= promise.vouches;
        // A later list may excuse a member, and the reporter's later log stands in for that one's.
        recollection.logs.retain(|&(reporter, log)| reporter != from || log > promise.last);
        if !recollection.has_heard(from) {
            recollection.logs.push((from, promise.last));
        }
    }

    /// Forgets how long the logs of `node` were (P5).
    pub fn void_reports_of(&mut self, node: NodeId) {
        for recollection in self.open.values_mut() {
            recollection.logs.retain(|&(reporter, _)| reporter != node);
        }
    }

    /// Takes the partitions that wait for nobody.
    pub fn take_finished(&mut self) -> Vec<(PartitionId, Recollection)> {
        let finished = |_: &PartitionId, recollection: &mut Recollection| {
            recollection.awaited(self.me, &self.forgotten).next().is_none()
        };
        self.open.extract_if(.., finished).collect()
    }

    pub fn open(&self) -> impl Iterator<Item = PartitionId> {
        self.open.keys().copied()
    }

    /// Who has reported on which of the partitions that still wait for somebody.
    pub fn reporters(&self) -> impl Iterator<Item = (NodeId, PartitionId)> {
        self.open.iter().flat_map(|(&partition, recollection)| {
            recollection.logs.iter().map(move |&(reporter, _)| (reporter, partition))
        })
    }

    /// What is still to be asked of each node.
    pub fn questions(&self) -> BTreeMap<NodeId, Vec<PartitionId>> {
        let mut questions: BTreeMap<_, _> =
            self.inventories.iter().map(|&node| (node, Vec::new())).collect();
        for (&partition, recollection) in &self.open {
            for node in recollection.awaited(self.me, &self.forgotten) {
                questions.entry(node).or_default().push(partition);
            }
        }
        questions
    }
}
