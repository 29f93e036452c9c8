//! Which nodes fail together, and which of those failures a set of voters survives (R13).

use std::collections::{BTreeMap, BTreeSet};

use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

/// The zones of some nodes. A node that is down is in its zone like any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Zones {
    /// A node that was started without a zone fails alone.
    pub of: BTreeMap<NodeId, Option<String>>,
    /// The nodes that an operator has declared gone for good.
    pub forgotten: BTreeSet<NodeId>,
}

/// What a partition may be able to rely on. No change of members takes one of these away.
#[derive(Clone, Copy)]
enum Guarantee {
    SurvivesAnyNode,
    /// All that a fleet of two zones can offer.
    SpansZones,
    SurvivesAnyZone,
}

/// Why a partition cannot be given the voters that were asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it would no longer survive the loss of any one node")]
    TooFewVoters,
    #[error("all its replicas would be in one zone")]
    OneZone,
    #[error("one zone would hold so many of its replicas that it could not survive losing that")]
    CrowdedZone,
    #[error("the zone of node {0} is not known")]
    UnknownZone(NodeId),
}

impl Guarantee {
    const ALL: [Guarantee; 3] =
        [Guarantee::SurvivesAnyNode, Guarantee::SurvivesAnyZone, Guarantee::SpansZones];

    fn refusal(self) -> Refusal {
        match self {
            Guarantee::SurvivesAnyNode => Refusal::TooFewVoters,
            Guarantee::SpansZones => Refusal::OneZone,
            Guarantee::SurvivesAnyZone => Refusal::CrowdedZone,
        }
    }
}

impl Zones {
    /// Refuses first voters that lie in fewer zones than they could among all these nodes.
    pub fn check_first_voters(&self, voters: &[NodeId]) -> Result<(), Refusal> {
        self.check_known(voters)?;
        let candidates = self.of.keys().filter(|node| !self.forgotten.contains(node));
        let possible = self.count_zones(&Vec::from_iter(candidates.copied())).min(voters.len());
        match self.count_zones(voters) {
            used if used >= possible => Ok(()),
            1 => Err(Refusal::OneZone),
            _ => Err(Refusal::CrowdedZone),
        }
    }

    /// Refuses one change of voters, if it takes a guarantee away.
    ///
    /// The zone of a voter that leaves need not be known. It is then taken to have been alone
    /// there, which asks most of its successor.
    pub(crate) fn check_change(&self, before: &[NodeId], after: &[NodeId]) -> Result<(), Refusal> {
        // It holds nothing any more, so a replica anywhere is better.
        if before.iter().any(|node| self.forgotten.contains(node) && !after.contains(node)) {
            return Ok(());
        }
        self.check_known(after)?;
        let is_lost = |it: &Guarantee| self.gives(before, *it) && !self.gives(after, *it);
        Guarantee::ALL.into_iter().find(is_lost).map_or(Ok(()), |lost| Err(lost.refusal()))
    }

    /// How many of `nodes` would be lost with the zone that has most of them.
    pub(crate) fn largest_loss(&self, nodes: &[NodeId]) -> usize {
        let lost_with = |&node| nodes.iter().filter(|&&it| self.fail_together(node, it)).count();
        nodes.iter().map(lost_with).max().unwrap_or(0)
    }

    fn gives(&self, voters: &[NodeId], guarantee: Guarantee) -> bool {
        let keeps_majority = |lost: usize| voters.len().saturating_sub(lost) > voters.len() / 2;
        match guarantee {
            Guarantee::SurvivesAnyNode => keeps_majority(1),
            Guarantee::SurvivesAnyZone => keeps_majority(self.largest_loss(voters)),
            Guarantee::SpansZones => {
                let copies = voters.iter().filter(|node| !self.forgotten.contains(node));
                self.count_zones(&Vec::from_iter(copies.copied())) > 1
            }
        }
    }

    fn check_known(&self, nodes: &[NodeId]) -> Result<(), Refusal> {
        let unknown = nodes.iter().find(|node| !self.of.contains_key(node));
        unknown.map_or(Ok(()), |&node| Err(Refusal::UnknownZone(node)))
    }

    fn count_zones(&self, nodes: &[NodeId]) -> usize {
        let named = BTreeSet::from_iter(nodes.iter().filter_map(|&node| self.zone(node)));
        named.len() + nodes.iter().filter(|&&node| self.zone(node).is_none()).count()
    }

    fn fail_together(&self, one: NodeId, other: NodeId) -> bool {
        one == other || self.zone(one).is_some_and(|zone| Some(zone) == self.zone(other))
    }

    fn zone(&self, node: NodeId) -> Option<&str> {
        self.of.get(&node)?.as_deref()
    }
}
