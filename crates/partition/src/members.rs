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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<NodeId>,
    /// Replicas that are still being filled. They count for nothing.
    pub learners: Vec<NodeId>,
    /// Both of its nodes are among the voters.
    pub swap: Option<Swap>,
    /// The log index that made this list. Lists are committed, so a higher one is a later one.
    pub since: u64,
    /// The term of that entry.
    pub since_term: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swap {
    pub leaving: NodeId,
    pub joining: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    Invite(NodeId),
    Promote(NodeId),
    Remove(NodeId),
    BeginSwap(Swap),
    EndSwap,
}

impl Change {
    pub fn to_raft(self) -> ConfChangeV2 {
        let changes = match self {
            Change::Invite(node) => vec![(AddLearnerNode, node)],
            Change::Promote(node) => vec![(AddNode, node)],
            Change::Remove(node) => vec![(RemoveNode, node)],
            Change::BeginSwap(swap) => vec![(AddNode, swap.joining), (RemoveNode, swap.leaving)],
            Change::EndSwap => Vec::new(),
        };
        let single = |(kind, node): (_, NodeId)| raft_proto::new_conf_change_single(node.0, kind);
        let transition = match self {
            Change::BeginSwap(_) => ConfChangeTransition::Explicit,
            _ => ConfChangeTransition::Auto,
        };
        let changes = changes.into_iter().map(single).collect();
        ConfChangeV2 { transition, changes, ..ConfChangeV2::default() }
    }

    fn from_raft(change: &ConfChangeV2) -> Change {
        let changes = change.changes.iter().map(|it| (it.change_type, NodeId(it.node_id)));
        match changes.collect::<Vec<_>>()[..] {
            [(AddLearnerNode, node)] => Change::Invite(node),
            [(AddNode, node)] => Change::Promote(node),
            [(RemoveNode, node)] => Change::Remove(node),
            [(AddNode, joining), (RemoveNode, leaving)] => {
                Change::BeginSwap(Swap { leaving, joining })
            }
            _ => Change::EndSwap,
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

    pub(crate) fn made_at(&self) -> Position {
        Position { term: self.since_term, index: self.since }
    }

    /// Whether the voters that pass `test` are a majority.
    pub(crate) fn majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        let holds_without = |absent: Option<NodeId>| {
            let voters = self.voters_without(absent);
            voters.clone().filter(|&voter| test(voter)).count() > voters.count() / 2
        };
        holds_without(self.swap.map(|swap| swap.leaving))
            && self.swap.is_none_or(|swap| holds_without(Some(swap.joining)))
    }

    fn voters_without(&self, absent: Option<NodeId>) -> impl Iterator<Item = NodeId> + Clone {
        self.voters.iter().copied().filter(move |&voter| Some(voter) != absent)
    }

    /// Follows a committed entry, and returns its change if it holds one that is new to this list.
    pub(crate) fn follow(&mut self, entry: &Entry) -> Option<Change> {
        if entry.get_entry_type() != EntryType::EntryConfChangeV2 || entry.index <= self.since {
            return None;
        }
        let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a leader encoded it");
        let change = Change::from_raft(&change);
        let node = match change {
            Change::Invite(node) | Change::Promote(node) | Change::Remove(node) => node,
            Change::BeginSwap(swap) => self.swap.insert(swap).joining,
            Change::EndSwap => self.swap.take().expect("Raft ends only a swap that began").leaving,
        };
        self.voters.retain(|&voter| voter != node);
        self.learners.retain(|&learner| learner != node);
        match change {
            Change::Invite(_) => self.learners.push(node),
            Change::Promote(_) | Change::BeginSwap(_) => self.voters.push(node),
            Change::Remove(_) | Change::EndSwap => {}
        }
        (self.since, self.since_term) = (entry.index, entry.term);
        Some(change)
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
