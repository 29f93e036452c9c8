//! Which nodes hold a partition.
//!
//! One voter takes another's place by a *swap*, which is Raft's joint consensus: for a moment a
//! majority is needed both with the one and with the other. A plain fourth voter would make those
//! two half of the group, and they usually share a zone, or even a machine.

use protobuf::Message as _;
use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{ConfChangeTransition, ConfChangeV2, ConfState, Entry, EntryType};
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::recovery::rejoin::TERM_JUMP;

/// One of this many leaders in a row lasts long enough to look for what was lost in a leap.
const FIRST_LEADERS_MAX: u64 = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<NodeId>,
    /// Replicas that are still being filled. They count for nothing.
    pub learners: Vec<NodeId>,
    /// Both of its nodes are among the voters.
    pub swap: Option<Swap>,
    /// The index of the committed entry that made this list, or that renewed it after a leap.
    pub since: u64,
    /// The term of that entry.
    pub since_term: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Swap {
    pub leaving: NodeId,
    pub joining: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MemberChange {
    Invite(NodeId),
    Promote(NodeId),
    Remove(NodeId),
    BeginSwap(Swap),
    EndSwap,
}

impl MemberChange {
    pub(crate) fn to_raft(self) -> ConfChangeV2 {
        let changes = match self {
            MemberChange::Invite(node) => vec![(AddLearnerNode, node)],
            MemberChange::Promote(node) => vec![(AddNode, node)],
            MemberChange::Remove(node) => vec![(RemoveNode, node)],
            MemberChange::BeginSwap(swap) => {
                vec![(AddNode, swap.joining), (RemoveNode, swap.leaving)]
            }
            MemberChange::EndSwap => Vec::new(),
        };
        let single = |(kind, node): (_, NodeId)| raft_proto::new_conf_change_single(node.0, kind);
        let transition = match self {
            MemberChange::BeginSwap(_) => ConfChangeTransition::Explicit,
            _ => ConfChangeTransition::Auto,
        };
        let changes = changes.into_iter().map(single).collect();
        ConfChangeV2 { transition, changes, ..ConfChangeV2::default() }
    }

    fn from_raft(change: &ConfChangeV2) -> MemberChange {
        let changes = change.changes.iter().map(|it| (it.change_type, NodeId(it.node_id)));
        match changes.collect::<Vec<_>>()[..] {
            [(AddLearnerNode, node)] => MemberChange::Invite(node),
            [(AddNode, node)] => MemberChange::Promote(node),
            [(RemoveNode, node)] => MemberChange::Remove(node),
            [(AddNode, joining), (RemoveNode, leaving)] => {
                MemberChange::BeginSwap(Swap { leaving, joining })
            }
            _ => MemberChange::EndSwap,
        }
    }
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    /// The voters, as they will be once any swap has ended.
    pub fn lasting_voters(&self) -> Vec<NodeId> {
        self.voters_without(self.swap.map(|swap| swap.leaving)).collect()
    }

    /// Of two lists, the later is the one for which this is greater, even if their logs have parted (P14).
    pub fn made_at(&self) -> Position {
        Position { term: self.since_term, index: self.since }
    }

    /// Whether the leader of `term` may be among the first since the partition went on without proof (P14).
    pub fn may_follow_leap(&self, term: u64) -> bool {
        self.since_term >= TERM_JUMP && term < self.since_term + FIRST_LEADERS_MAX
    }

    /// Whether the voters that pass `test` are a majority.
    pub fn majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        let holds_without = |absent: Option<NodeId>| {
            let voters = self.voters_without(absent);
            voters.clone().filter(|&voter| test(voter)).count() > voters.count() / 2
        };
        holds_without(self.swap.map(|swap| swap.leaving))
            && self.swap.is_none_or(|swap| holds_without(Some(swap.joining)))
    }

    /// Whether the voters that pass `test` may have committed something without any of the others.
    pub(crate) fn may_have_sufficed(&self, test: impl Fn(NodeId) -> bool) -> bool {
        let absentees = [self.swap.map(|it| it.leaving), self.swap.map(|it| it.joining)];
        absentees.into_iter().any(|absent| {
            let voters = self.voters_without(absent);
            voters.clone().filter(|&voter| test(voter)).count() > voters.count() / 2
        })
    }

    fn voters_without(&self, absent: Option<NodeId>) -> impl Iterator<Item = NodeId> + Clone {
        self.voters.iter().copied().filter(move |&voter| Some(voter) != absent)
    }

    /// Follows a committed entry, and returns its change if it holds one that is new to this list.
    pub(crate) fn follow(&mut self, entry: &Entry) -> Option<MemberChange> {
        if entry.index <= self.since {
            return None;
        }
        if entry.get_entry_type() != EntryType::EntryConfChangeV2 {
            if entry.term >= self.since_term + TERM_JUMP {
                (self.since, self.since_term) = (entry.index, entry.term); // P14
            }
            return None;
        }
        let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a leader encoded it");
        let change = MemberChange::from_raft(&change);
        self.apply(change);
        (self.since, self.since_term) = (entry.index, entry.term);
        Some(change)
    }

    /// Leaves `since` as it is.
    pub fn apply(&mut self, change: MemberChange) {
        let node = match change {
            MemberChange::Invite(node)
            | MemberChange::Promote(node)
            | MemberChange::Remove(node) => node,
            MemberChange::BeginSwap(swap) => self.swap.insert(swap).joining,
            MemberChange::EndSwap => {
                self.swap.take().expect("Raft ends only a swap that began").leaving
            }
        };
        self.voters.retain(|&voter| voter != node);
        self.learners.retain(|&learner| learner != node);
        match change {
            MemberChange::Invite(_) => self.learners.push(node),
            MemberChange::Promote(_) | MemberChange::BeginSwap(_) => self.voters.push(node),
            MemberChange::Remove(_) | MemberChange::EndSwap => {}
        }
    }

    pub(crate) fn to_raft(&self) -> ConfState {
        let ids_without = |absent| self.voters_without(absent).map(|node| node.0).collect();
        ConfState {
            voters: ids_without(self.swap.map(|swap| swap.leaving)),
            voters_outgoing: self.swap.map_or(Vec::new(), |swap| ids_without(Some(swap.joining))),
            learners: self.learners.iter().map(|node| node.0).collect(),
            ..ConfState::default()
        }
    }
}
