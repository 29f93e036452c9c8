//! How a restarted node learns what it once promised (R6).
//!
//! Raft is safe only if a replica never forgets a vote or an entry that it acknowledged. A node
//! that restarts may be on the disk that it had or on an older copy, and it
//! assumes the worst. Every promise was made *to* another replica, which remembers it:
//!
//! P1. Until it has heard from every other member, a replica takes no part at all. Less will not
//!     do: the one that is missing may be the only other holder of a commit (hazard H1). Nor will its
//!     disk's proof: its machine may have been put back with its memory, or the disk been given up.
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
//! It need not hear from a member whose disk is barred (see `quarantines`), in just these cases. A bar on its
//! own disk is never enough, since it may have been lifted after that disk was copied.
//!
//! P8. An operator has told this very run to forget the member.
//! P9. The member was forgotten earlier, another member has reported with the same bar, and one of
//!     the two had that from the operator. Any node passes bars on, even to two replicas whose list
//!     was left long ago, and the barred disk may have been their only link to the later ones.
//! P10. Another disk has taken the member's name, or it was forgotten. A majority of the voters remain
//!     and have reported with the same bar, and each of them is known to be current (see `runs`).
//!
//! A forgotten disk may hold commits that the others have lost, and may turn up again:
//!
//! P11. A voter that goes on without proof, on an operator's word, leaps beyond any term that the lost
//!     disks can have reached. So its new entries are not mistaken for the lost ones, and beat them in elections.
//! P12. A replica whose commits a leader contradicts is set aside, and then rebuilt like a new one.
//! P13. A disk that is known to be old is as good as lost. Where it makes a majority together with voters
//!     that are old or unproved, each waits until that is no longer so, or an operator has accepted it.
//! P14. The first commit after a leap renews the list of members, and lists are ordered by term first.
//!     So a list that only the lost disks had is the earlier, and its holders give way.
//!
//! P15. A node that holds none of its partitions may be the only one to know that a disk is old, and is not
//!     waited for. If it speaks when a replica has gone on that P13 would have held, an alert is raised.
//! P16. A replica takes a term from after a leap only once it has a report of that term, whose list has not ended it (P14).
//!     Or a forgotten majority would elect a leader in the next term, and that one's log would beat the survivor's.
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
use crate::recovery::quarantines::{Quarantine, Quarantines};
use crate::recovery::runs::{KnownRun, KnownRuns, Mark};
use crate::recovery::unproved::{LastMarks, UnprovedStarts};
use crate::{Members, Position};

/// P11. Terms have 25 bits, and about one leap is taken for each word of an operator.
pub(crate) const TERM_JUMP: u64 = 1 << 10;

/// What a node can tell about its disk when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskOrigin {
    /// This very process made the node's identity, so it has no earlier promises to recall.
    New,
    /// It is the one that the node last ran on, by the word of something that is not on its volume.
    Proved,
    /// It seems to be the one that the node last ran on. It may be old all the same.
    LastUsed,
    /// Its files are copies or were put back, and the node has not caught up since.
    Copy,
}

/// What a run has found on its disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Disk {
    pub origin: DiskOrigin,
    pub began: Mark,
}

/// Whether a disk, or one replica on it, holds all that it has promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Current,
    Unproved,
    Old,
}

/// The nodes that an operator has told this disk to forget, each with the highest term that it then
/// shared with them (P9, P11).
pub(crate) type ForgottenByOperator = BTreeMap<NodeId, u64>;

/// What one replica remembers. The default is the answer of a node that never had one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    pub dropped: bool,
    pub term: u64,
    pub last: Position,
    pub members: Members,
    pub vouches: bool,
    /// The replica has recalled and owes nothing, whatever the rest of its disk is.
    pub is_current: bool,
    /// Of those members.
    pub told: ForgottenByOperator,
}

impl From<&Record> for ReplicaReport {
    fn from(record: &Record) -> ReplicaReport {
        ReplicaReport {
            dropped: record.standing == Standing::Dropped,
            term: record.term,
            last: record.last(),
            members: record.members.clone(),
            ..ReplicaReport::default()
        }
    }
}

/// What has been learned about one partition.
#[derive(Debug, Default)]
pub(crate) struct PeerReports {
    pub members: Members,
    pub term: u64,
    /// The end of each log that was reported.
    pub logs: Vec<(NodeId, Position)>,
    vouched: bool,
    /// The reporters whose replicas are current.
    current: BTreeSet<NodeId>,
    told: ForgottenByOperator,
}

impl PeerReports {
    pub fn is_current(&self, node: NodeId) -> bool {
        self.current.contains(&node)
    }

    pub fn has_heard(&self, node: NodeId) -> bool {
        self.logs.iter().any(|&(reporter, _)| reporter == node)
    }
}

#[derive(Debug)]
pub(crate) struct Rejoin {
    me: NodeId,
    open: BTreeMap<PartitionId, PeerReports>,
    /// Nodes that an operator has told this run to forget (P8).
    pub forgotten: BTreeSet<NodeId>,
    /// Nodes whose present runs an operator has told this one to go on with, on old disks (P13).
    pub accepted: BTreeSet<NodeId>,
    pub told: ForgottenByOperator,
    /// Of this node, and of each other as it last reported.
    disks: BTreeMap<NodeId, Disk>,
    pub sightings: KnownRuns,
    pub last_marks: LastMarks,
    /// Where the disk began in the first of `unproved_starts` that this process made.
    own_unproved_start: Option<Mark>,
    /// Those in which a replica has gone on that would have waited had the disk been known for old (P15).
    pub unproved_starts: UnprovedStarts,
    /// Peers that have yet to list the partitions that they share with us. That finds replicas
    /// which an old disk never held, and those that fell behind while we were cut off.
    pub inventories: BTreeSet<NodeId>,
    /// Nodes to ask once about a partition, because a former member named them.
    pub referrals: BTreeSet<(NodeId, PartitionId)>,
    /// The last peer to be asked about all that is open (P7).
    pub last_canvassed: NodeId,
}

impl Rejoin {
    pub fn new(me: NodeId, sightings: KnownRuns, told: ForgottenByOperator) -> Rejoin {
        let (open, forgotten, accepted, disks, inventories, referrals) = Default::default();
        let last_canvassed = me;
        Rejoin {
            me,
            open,
            forgotten,
            accepted,
            told,
            disks,
            sightings,
            last_marks: LastMarks::default(),
            own_unproved_start: None,
            unproved_starts: UnprovedStarts::default(),
            inventories,
            referrals,
            last_canvassed,
        }
    }

    pub fn note_disk(&mut self, node: NodeId, disk: Disk) {
        self.disks.insert(node, disk);
    }

    /// This node's own.
    pub fn disk(&self) -> Disk {
        self.disks[&self.me]
    }

    /// RUN-6.
    pub fn trust(&self, node: NodeId) -> Trust {
        let Some(&Disk { origin, began }) = self.disks.get(&node) else { return Trust::Unproved };
        match origin {
            _ if self.sightings.get(node).is_some_and(|it| began < it.earlier) => Trust::Old,
            DiskOrigin::New | DiskOrigin::Proved => Trust::Current,
            DiskOrigin::LastUsed => Trust::Unproved,
            DiskOrigin::Copy => Trust::Old,
        }
    }

    /// In the replica of a member, unless that has yet to report.
    fn trust_in(&self, node: NodeId, peer_reports: &PeerReports) -> Option<Trust> {
        let has_spoken = node == self.me || peer_reports.has_heard(node);
        let is_current = peer_reports.current.contains(&node);
        has_spoken.then(|| if is_current { Trust::Current } else { self.trust(node) })
    }

    /// Whether those that have spoken are sure to hold every commit between them (P10).
    fn has_proof(&self, peer_reports: &PeerReports) -> bool {
        let (members, trust) = (&peer_reports.members, |it| self.trust_in(it, peer_reports));
        members.majority(|voter| trust(voter).is_some())
            && members.all().filter_map(trust).all(|it| it == Trust::Current)
    }

    fn is_old(&self, node: NodeId, peer_reports: &PeerReports) -> bool {
        self.trust_in(node, peer_reports) == Some(Trust::Old)
    }

    fn may_be_old(&self, node: NodeId, peer_reports: &PeerReports) -> bool {
        self.trust_in(node, peer_reports).is_some_and(|it| it != Trust::Current)
    }

    /// The voters whose old disks keep a replica waiting (P13).
    fn doubted(&self, peer_reports: &PeerReports) -> impl Iterator<Item = NodeId> {
        let waits = self.may_lack_commits(peer_reports);
        let is_doubted = move |it| self.is_old(it, peer_reports) && !self.accepted.contains(&it);
        peer_reports.members.voters.iter().copied().filter(move |&voter| waits && is_doubted(voter))
    }

    /// Whether the disks that may be old, and that no operator has accepted, could have committed by themselves.
    fn may_lack_commits(&self, peer_reports: &PeerReports) -> bool {
        let is_unsure = |it| self.may_be_old(it, peer_reports) && !self.accepted.contains(&it);
        !peer_reports.vouched
            && peer_reports.members.contains(self.me)
            && peer_reports.members.may_have_sufficed(is_unsure)
    }

    /// Returns whether the sighting is of a higher run than was known.
    pub fn merge_sighting(&mut self, node: NodeId, seen: KnownRun) -> bool {
        let known = self.sightings.get(node);
        let is_higher = self.sightings.merge(node, seen);
        if node == self.me {
            self.unproved_starts.compare(seen.earlier);
            self.unproved_starts.compare(seen.mark());
            // No run has followed this process on its disk, so one with any number counts.
            let latest = self.sightings.get(node).unwrap_or_default().earlier;
            self.unproved_starts.is_refuted |=
                self.own_unproved_start.is_some_and(|it| it < latest);
        } else if let Some(known) = known.filter(|_| is_higher) {
            self.last_marks.add(node, known.mark());
        }
        is_higher
    }

    pub fn all_doubted(&self) -> BTreeSet<NodeId> {
        self.open.values().flat_map(|it| self.doubted(it)).collect()
    }

    /// The members with this `trust` of the partitions that wait for a barred disk.
    pub fn beside_barred(&self, trust: Trust, quarantines: &Quarantines) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::new();
        for it in self.open.values() {
            if self.awaited(it, quarantines).any(|node| quarantines.on(node).is_some()) {
                nodes.extend(
                    it.members.all().filter(|&node| self.trust_in(node, it) == Some(trust)),
                );
            }
        }
        nodes
    }

    /// Whether the replica here may have lost something, and has yet to find out.
    pub fn is_unsure_of(&self, partition: PartitionId) -> bool {
        self.is_open(partition) && self.trust(self.me) != Trust::Current
    }

    /// The term that a replica which is at `term` must leap to, or zero (P11).
    pub fn leap(&self, peer_reports: &PeerReports, term: u64, quarantines: &Quarantines) -> u64 {
        let (members, beyond) = (&peer_reports.members, term.max(peer_reports.term) + TERM_JUMP);
        if peer_reports.vouched
            || !members.voters.contains(&self.me)
            || self.has_proof(peer_reports)
        {
            return 0;
        }
        if members.voters.iter().any(|&voter| self.is_old(voter, peer_reports))
            && members.may_have_sufficed(|voter| self.may_be_old(voter, peer_reports))
        {
            return beyond;
        }
        let is_passed_over = |&it: &NodeId| {
            quarantines.on(it) == Some(Quarantine::Forgotten) && !peer_reports.has_heard(it)
        };
        // An earlier word fixes where the leap ends, so that no number of restarts uses up the terms.
        let end = |node| match self.told_term(node, peer_reports) {
            Some(told) if !self.forgotten.contains(&node) => told + TERM_JUMP,
            _ => beyond,
        };
        members.voters.iter().copied().filter(is_passed_over).map(end).max().unwrap_or(0)
    }

    fn told_term(&self, node: NodeId, peer_reports: &PeerReports) -> Option<u64> {
        self.told.get(&node).max(peer_reports.told.get(&node)).copied()
    }

    /// The highest term that was reported of the partitions of `node`.
    pub fn term_shared_with(&self, node: NodeId) -> u64 {
        let shared = self.open.values().filter(|it| it.members.contains(node));
        shared.map(|it| it.term).max().unwrap_or(0)
    }

    /// The members that a replica must still hear from (P1).
    fn awaited(
        &self,
        peer_reports: &PeerReports,
        quarantines: &Quarantines,
    ) -> impl Iterator<Item = NodeId> {
        // A learner was promised nothing, but it may have been promoted without our knowing.
        peer_reports.members.all().filter(move |&node| {
            node != self.me
                && !peer_reports.has_heard(node)
                && !peer_reports.vouched
                && !self.is_excused(node, peer_reports, quarantines)
        })
    }

    /// P8 to P10. Every report in `peer_reports` came with the same bar on `node` (BAR-3).
    fn is_excused(
        &self,
        node: NodeId,
        peer_reports: &PeerReports,
        quarantines: &Quarantines,
    ) -> bool {
        let members = &peer_reports.members;
        let is_told = self.told_term(node, peer_reports).is_some();
        match quarantines.on(node) {
            _ if self.forgotten.contains(&node) => true,
            Some(Quarantine::Forgotten) if is_told => {
                members.all().any(|it| peer_reports.has_heard(it))
            }
            Some(Quarantine::Forgotten | Quarantine::Replaced) => self.has_proof(peer_reports),
            Some(Quarantine::Lifted) | None => false,
        }
    }

    pub fn begin(&mut self, partition: PartitionId, members: Members) {
        self.open.entry(partition).or_insert(PeerReports { members, ..PeerReports::default() });
    }

    /// Asks a leader that takes us for a member, anew if it was asked before: it may vouch by now.
    pub fn consult(&mut self, partition: PartitionId, leader: NodeId) {
        let peer_reports = self.open.entry(partition).or_default();
        peer_reports.logs.retain(|&(reporter, _)| reporter != leader);
        if !peer_reports.members.contains(leader) {
            peer_reports.members.voters.push(leader);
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
        let peer_reports = self.open.get_mut(&partition);
        if let Some(peer_reports) =
            peer_reports.filter(|it| it.members.made_at() < members.made_at())
        {
            *peer_reports =
                PeerReports { members, term: peer_reports.term, ..PeerReports::default() };
        }
    }

    /// Returns whether it was open.
    pub fn cancel(&mut self, partition: PartitionId) -> bool {
        self.open.remove(&partition).is_some()
    }

    pub fn is_open(&self, partition: PartitionId) -> bool {
        self.open.contains_key(&partition)
    }

    /// Where the latest list of members that has been reported was made, or zero.
    pub fn members_since(&self, partition: PartitionId) -> Position {
        self.open.get(&partition).map(|it| it.members.made_at()).unwrap_or_default()
    }

    /// That list.
    pub fn list(&self, partition: PartitionId) -> Option<&Members> {
        self.open.get(&partition).map(|it| &it.members)
    }

    pub fn is_done(&self) -> bool {
        self.open.is_empty() && self.inventories.is_empty()
    }

    pub fn hear(&mut self, partition: PartitionId, from: NodeId, promise: ReplicaReport) {
        let Some(peer_reports) = self.open.get_mut(&partition) else { return };
        if promise.members.since == 0 && !peer_reports.members.contains(from) {
            return;
        }
        if promise.members.made_at() > peer_reports.members.made_at() {
            peer_reports.members = promise.members;
        }
        peer_reports.term = peer_reports.term.max(promise.term);
        peer_reports.vouched |= promise.vouches;
        let current = &mut peer_reports.current;
        _ = if promise.is_current { current.insert(from) } else { current.remove(&from) };
        for (node, term) in promise.told {
            let known = peer_reports.told.entry(node).or_default();
            *known = term.max(*known);
        }
        // A later list may excuse a member, and the reporter's later log stands in for that one's.
        peer_reports.logs.retain(|&(reporter, log)| reporter != from || log > promise.last);
        if !peer_reports.has_heard(from) {
            peer_reports.logs.push((from, promise.last));
        }
    }

    /// Forgets how long the logs of `node` were (P5).
    pub fn void_reports_of(&mut self, node: NodeId) {
        for peer_reports in self.open.values_mut() {
            peer_reports.logs.retain(|&(reporter, _)| reporter != node);
        }
    }

    /// Forgets the reports on the partitions of `node`, which were made before it was barred (BAR-3).
    pub fn void_reports_about(&mut self, node: NodeId) {
        let shared = self.open.values_mut().filter(|it| it.members.contains(node));
        for peer_reports in shared {
            peer_reports.logs.clear();
            peer_reports.told.remove(&node);
        }
    }

    /// Forgets the reports that were made to a run which has been succeeded (RUN-3).
    pub fn void_all_reports(&mut self) {
        for peer_reports in self.open.values_mut() {
            peer_reports.logs.clear();
            peer_reports.vouched = false;
        }
    }

    /// Takes the partitions that wait for nobody, each in its turn.
    pub fn take_finished(
        &mut self,
        quarantines: &Quarantines,
        mut has_turn: impl FnMut(PartitionId, &PeerReports) -> bool,
    ) -> Vec<(PartitionId, PeerReports)> {
        let mut open = std::mem::take(&mut self.open);
        let finished = open.extract_if(.., |&partition, it| {
            self.awaited(it, quarantines).next().is_none()
                && self.doubted(it).next().is_none()
                && has_turn(partition, it)
        });
        let finished = Vec::from_iter(finished);
        self.open = open;
        if self.trust(self.me) == Trust::Unproved
            && finished.iter().any(|(_, it)| self.may_lack_commits(it))
        {
            self.own_unproved_start = self.own_unproved_start.or(Some(self.disk().began));
            let run = self.sightings.get(self.me).unwrap_or_default().run;
            self.unproved_starts.add(run, self.disk().began);
        }
        finished
    }

    pub fn open(&self) -> impl ExactSizeIterator<Item = PartitionId> {
        self.open.keys().copied()
    }

    /// Who has reported on which of the partitions that still wait for somebody.
    pub fn reporters(&self) -> impl Iterator<Item = (NodeId, PartitionId)> {
        self.open.iter().flat_map(|(&partition, peer_reports)| {
            peer_reports.logs.iter().map(move |&(reporter, _)| (reporter, partition))
        })
    }

    /// What the model tells nodes apart by.
    #[cfg(test)]
    pub fn describe(&self) -> String {
        let trust = Vec::from_iter(self.disks.keys().map(|&node| (node, self.trust(node))));
        let trust = if self.open.is_empty() { vec![(self.me, self.trust(self.me))] } else { trust };
        format!("{:?}", (&self.open, &self.forgotten, &self.accepted, &self.told, trust))
    }

    /// What is still to be asked of each node.
    pub fn questions(&self, quarantines: &Quarantines) -> BTreeMap<NodeId, Vec<PartitionId>> {
        let mut questions: BTreeMap<_, _> =
            self.inventories.iter().map(|&node| (node, Vec::new())).collect();
        for (&partition, peer_reports) in &self.open {
            for node in self.awaited(peer_reports, quarantines) {
                questions.entry(node).or_default().push(partition);
            }
        }
        questions
    }
}
