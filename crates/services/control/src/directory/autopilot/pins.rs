//! Where tenants' connections are, as far as they would not follow a leader (R15).
//!
//! A tenant is *pinned* at a node if most of its transactions enter there, by connections that cannot
//! be retired and that their pool does not renew. To take its leader away would cost each statement a
//! round trip for good, and free no node, since that one would go on forwarding.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;

use crate::node::machine::Readings;

/// What each round keeps of the earlier ones' sums, so they are of about ten rounds.
const MEMORY: f32 = 0.9;
/// Beside new transactions they count for no more than this, so a busy pool that is opened elsewhere is seen at once.
const REMEMBERED_TRANSACTIONS_MAX: f32 = 3.0 * TRANSACTIONS_MIN;
/// About one a second. Fewer are not worth keeping a node for.
const TRANSACTIONS_MIN: f32 = 20.0;
const MAIN_GATEWAY_SHARE_MIN: f32 = 0.7;
const FORGOTTEN_BELOW: f32 = 0.5;

#[derive(Default)]
pub struct Pins {
    /// By home, for the tenants that have lately been reached by their names.
    tenants: BTreeMap<PartitionId, Entries>,
    with_sessions: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Entries {
    all: f32,
    pinned: BTreeMap<NodeId, f32>,
    /// In the last round, pinned or not.
    latest: Vec<(NodeId, u32)>,
}

impl Pins {
    pub(super) fn observe(&mut self, nodes: &[(NodeId, Readings)]) {
        self.with_sessions = nodes.iter().filter(|it| it.1.sessions > 0).map(|it| it.0).collect();
        // It has restarted, and its pools are elsewhere. A node that is swamped may not answer at all.
        let has_none = |node: &NodeId| {
            !self.with_sessions.contains(node) && nodes.iter().any(|it| it.0 == *node)
        };
        self.tenants.retain(|home, Entries { all, pinned, latest }| {
            let is_in_use = nodes.iter().any(|it| it.1.entered.contains_key(home));
            let kept = MEMORY.min(if is_in_use { REMEMBERED_TRANSACTIONS_MAX / *all } else { 1.0 });
            let decay = |sum: &mut f32| {
                *sum *= kept;
                *sum >= FORGOTTEN_BELOW
            };
            latest.clear();
            pinned.retain(|node, sum| decay(sum) && !has_none(node));
            decay(all)
        });
        for (node, readings) in nodes {
            for (home, entered) in &readings.entered {
                let entries = self.tenants.entry(*home).or_default();
                entries.all += entered.transactions as f32;
                entries.latest.push((*node, entered.transactions));
                if entered.pinned > 0 {
                    *entries.pinned.entry(*node).or_default() += entered.pinned as f32;
                }
            }
        }
    }

    pub fn node_of(&self, home: PartitionId) -> Option<NodeId> {
        let Entries { all, pinned, .. } = self.tenants.get(&home)?;
        pinned
            .iter()
            .find(|&(_, &sum)| sum > TRANSACTIONS_MIN.max(all / 2.0))
            .map(|(&node, _)| node)
    }

    /// The share of a tenant's transactions that entered at each node in the last round.
    pub fn latest_shares(&self, home: PartitionId) -> impl Iterator<Item = (NodeId, f32)> {
        let latest = self.tenants.get(&home).map_or(&[][..], |it| &it.latest);
        let all: f32 = latest.iter().map(|it| it.1 as f32).sum();
        latest.iter().map(move |&(node, count)| (node, count as f32 / all))
    }

    /// The node at which most of a split tenant's transactions enter. Few pools leave one that leads any part of it.
    pub fn main_gateway(&self, home: PartitionId) -> Option<NodeId> {
        self.latest_shares(home).find(|it| it.1 >= MAIN_GATEWAY_SHARE_MIN).map(|it| it.0)
    }

    pub fn has_sessions(&self, node: NodeId) -> bool {
        self.with_sessions.contains(&node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connections::Entered;

    const HOME: PartitionId = PartitionId(7);

    /// In which the tenant's pinned connections bring so many transactions to each node.
    fn round(counts: [u32; 2]) -> Vec<(NodeId, Readings)> {
        let readings = |transactions| {
            let entered = (transactions > 0)
                .then_some((HOME, Entered { transactions, pinned: transactions }));
            Readings { sessions: 1, entered: entered.into_iter().collect(), ..Readings::default() }
        };
        (0..).map(NodeId).zip(counts.map(readings)).collect()
    }

    #[test]
    fn a_busy_pool_that_is_opened_at_another_node_is_pinned_there_after_one_round() {
        let mut pins = Pins::default();
        (0..20).for_each(|_| pins.observe(&round([2000, 0])));
        pins.observe(&round([0, 2000]));
        assert_eq!(pins.node_of(HOME), Some(NodeId(1)));
    }

    #[test]
    fn a_pool_stays_pinned_through_a_pause() {
        let mut pins = Pins::default();
        pins.observe(&round([2000, 0]));
        (0..30).for_each(|_| pins.observe(&round([0, 0])));
        assert_eq!(pins.node_of(HOME), Some(NodeId(0)));
    }
}
