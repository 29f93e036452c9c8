//! Which cluster a node belongs to. Nodes are linked only if they belong to the same.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterId {
    /// At random, by `rookery init`.
    Drawn(u128),
    /// A cluster that was founded in format 1 drew none. But the ids of its disks are as random, so it
    /// goes by those that the disk knew of when it left that format. Nodes that join later inherit them.
    Kin(BTreeSet<NodeId>),
}

impl ClusterId {
    pub fn is_same(&self, other: &ClusterId) -> bool {
        match (self, other) {
            (ClusterId::Kin(ours), ClusterId::Kin(theirs)) => !ours.is_disjoint(theirs),
            _ => self == other,
        }
    }
}
