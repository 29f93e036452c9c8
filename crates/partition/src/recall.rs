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
//!     all whom it knew may since have been replaced. If no peer knows, the layer above finds out.
//!
//! It need not hear from a member whose disk is barred (see `bars`), in just these cases. A bar on its
//! own disk is never enough, since it may have been lifted after that disk was copied.
//!
//! P8. An operator has told this very run to forget the member.
//! P9. The member was forgotten earlier, and another member has reported with the same bar.
//! P10. Another disk has taken the member's name, a majority of the voters remain and have reported
//!     with the same bar, and none of them runs on files that are known to be copies. An old disk
//!     that shows no sign of it, beside an empty one, makes two losses.
//!
//! A forgotten disk may hold commits that the others have lost, and may turn up again:
//!
//! P11. A voter that goes on without word from a forgotten voter leaps beyond any term that the other
//!     can have reached. So its new entries are not mistaken for the lost ones, and beat them in elections.
//! P12. A replica whose commits a leader contradicts is erased, and then rebuilt like a new one.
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

use crate::bars::{Bar, Bars};
use crate::record::{Record, Standing};
use crate::{Members, Position};

/// P11. Terms have 25 bits, and one leap is taken at each restart until the voter is back or replaced.
pub(crate) const TERM_LEAP: u64 = 1 << 10;

/// What a node can tell about its disk when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskOrigin {
    /// This very process made the node's identity, so it has no earlier promises to recall.
    New,
    /// It seems to be the one that the node last ran on. It may be old all the same.
    LastUsed,
    /// Its files are copies, and the node has not caught up since they were made.
    Copy,
}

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

    /// P11.
    pub fn passes_over_forgotten(&self, me: NodeId, bars: &Bars) -> bool {
        let is_passed_over =
            |&it: &NodeId| bars.on(it) == Some(Bar::Forgotten) && !self.has_heard(it);
        let voters = &self.members.voters;
        !self.vouched && voters.contains(&me) && voters.iter().any(is_passed_over)
    }
}

#[derive(Debug)]
pub(crate) struct Recall {
    me: NodeId,
    open: BTreeMap<PartitionId, Recollection>,
    /// Nodes that an operator has told this run to forget (P8).
    pub forgotten: BTreeSet<NodeId>,
    /// The nodes, this one too, whose origin was [`DiskOrigin::Copy`] when they last reported (P10).
    pub copies: BTreeSet<NodeId>,
    /// Peers that have yet to list the partitions that they share with us. That finds replicas
    /// which an old disk never held, and those that fell behind while we were cut off.
    pub inventories: BTreeSet<NodeId>,
    /// Nodes to ask once about a partition, because a former member named them.
    pub referrals: BTreeSet<(NodeId, PartitionId)>,
    /// The last peer to be asked about all that is open (P7).
    pub last_canvassed: NodeId,
}

impl Recall {
    pub fn new(me: NodeId) -> Recall {
        let (open, forgotten, copies, inventories, referrals) = Default::default();
        Recall { me, open, forgotten, copies, inventories, referrals, last_canvassed: me }
    }

    pub fn note_origin(&mut self, node: NodeId, is_copy: bool) {
        _ = if is_copy { self.copies.insert(node) } else { self.copies.remove(&node) };
    }

    /// The members that a replica must still hear from (P1).
    fn awaited(&self, recollection: &Recollection, bars: &Bars) -> impl Iterator<Item = NodeId> {
        // A learner was promised nothing, but it may have been promoted without our knowing.
        recollection.members.all().filter(move |&node| {
            node != self.me
                && !recollection.has_heard(node)
                && !recollection.vouched
                && !self.is_excused(node, recollection, bars)
        })
    }

    /// P8 to P10. Every report in `recollection` came with the same bar on `node` (BAR-3).
    fn is_excused(&self, node: NodeId, recollection: &Recollection, bars: &Bars) -> bool {
        let members = &recollection.members;
        let has_spoken = |member| member == self.me || recollection.has_heard(member);
        match bars.on(node) {
            _ if self.forgotten.contains(&node) => true,
            Some(Bar::Forgotten) => members.all().any(|member| recollection.has_heard(member)),
            Some(Bar::Replaced) => {
                members.majority(has_spoken)
                    && !members.all().any(|it| has_spoken(it) && self.copies.contains(&it))
            }
            Some(Bar::Lifted) | None => false,
        }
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

    /// A member that has left knows only the list that it left by. Those on it may know a later one.
    pub fn refer(&mut self, partition: PartitionId, members: &Members) {
        self.referrals.extend(members.all().filter(|&it| it != self.me).map(|it| (it, partition)));
    }

    /// P2, for a list that comes without a report. Earlier reports may be from before a member left,
    /// and lack what only that one held, so they are asked for again.
    pub fn adopt(&mut self, partition: PartitionId, members: Members) {
        let recollection = self.open.get_mut(&partition);
        if let Some(recollection) = recollection.filter(|it| it.members.since < members.since) {
            *recollection =
                Recollection { members, term: recollection.term, ..Recollection::default() };
        }
    }

    /// Returns whether it was open.
    pub fn cancel(&mut self, partition: PartitionId) -> bool {
        self.open.remove(&partition).is_some()
    }

    pub fn is_open(&self, partition: PartitionId) -> bool {
        self.open.contains_key(&partition)
    }

    /// The index that made the latest list of members that has been reported, or zero.
    pub fn members_since(&self, partition: PartitionId) -> u64 {
        self.open.get(&partition).map_or(0, |recollection| recollection.members.since)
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

    /// Forgets the reports on the partitions of `node`, which were made before it was barred (BAR-3).
    pub fn void_reports_about(&mut self, node: NodeId) {
        let shared = self.open.values_mut().filter(|it| it.members.contains(node));
        shared.for_each(|recollection| recollection.logs.clear());
    }

    /// Takes the partitions that wait for nobody.
    pub fn take_finished(&mut self, bars: &Bars) -> Vec<(PartitionId, Recollection)> {
        let mut open = std::mem::take(&mut self.open);
        let finished = open.extract_if(.., |_, it| self.awaited(it, bars).next().is_none());
        let finished = finished.collect();
        self.open = open;
        finished
    }

    pub fn open(&self) -> impl Iterator<Item = PartitionId> {
        self.open.keys().copied()
    }

    /// The latest list of each partition that is open.
    pub fn lists(&self) -> impl Iterator<Item = (PartitionId, &Members)> {
        self.open.iter().map(|(&partition, recollection)| (partition, &recollection.members))
    }

    /// Who has reported on which of the partitions that still wait for somebody.
    pub fn reporters(&self) -> impl Iterator<Item = (NodeId, PartitionId)> {
        self.open.iter().flat_map(|(&partition, recollection)| {
            recollection.logs.iter().map(move |&(reporter, _)| (reporter, partition))
        })
    }

    /// What the model tells nodes apart by.
    #[cfg(test)]
    pub fn describe(&self) -> String {
        format!("{:?}", (&self.open, &self.forgotten, &self.copies))
    }

    /// What is still to be asked of each node.
    pub fn questions(&self, bars: &Bars) -> BTreeMap<NodeId, Vec<PartitionId>> {
        let mut questions: BTreeMap<_, _> =
            self.inventories.iter().map(|&node| (node, Vec::new())).collect();
        for (&partition, recollection) in &self.open {
            for node in self.awaited(recollection, bars) {
                questions.entry(node).or_default().push(partition);
            }
        }
        questions
    }
}
