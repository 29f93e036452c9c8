//! Which nodes hold a partition.

use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, ConfState, Entry, EntryType};
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::Position;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<NodeId>,
    /// Replicas that are still being filled. They count for nothing.
    pub learners: Vec<NodeId>,
    /// The log index that made this list. Lists are committed, so a higher one is a later one.
    pub since: u64,
    /// The term of that entry.
    pub since_term: u64,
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
        self.voters.iter().filter(|&&voter| test(voter)).count() > self.voters.len() / 2
    }

    /// Follows a committed entry, and returns its change if it holds one that is new to this list.
    pub(crate) fn follow(&mut self, entry: &Entry) -> Option<ConfChange> {
        if entry.get_entry_type() != EntryType::EntryConfChange || entry.index <= self.since {
            return None;
        }
        let change = ConfChange::parse_from_bytes(&entry.data).expect("a leader encoded it");
        let node = NodeId(change.node_id);
        self.voters.retain(|&voter| voter != node);
        self.learners.retain(|&learner| learner != node);
        match change.get_change_type() {
            ConfChangeType::AddNode => self.voters.push(node),
            ConfChangeType::AddLearnerNode => self.learners.push(node),
            ConfChangeType::RemoveNode => {}
        }
        (self.since, self.since_term) = (entry.index, entry.term);
        Some(change)
    }

    pub(crate) fn to_raft(&self) -> ConfState {
        let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect::<Vec<_>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }
}
