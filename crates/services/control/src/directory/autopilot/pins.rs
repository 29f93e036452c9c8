//! Where tenants' connections are, as far as they would not follow a leader (R15).
//!
//! A tenant is *pinned* at a node if most of its transactions enter there, by connections that cannot
//! be retired and that their pool does not renew. To take its leader away would cost each statement a
//! round trip for good, and free no node, since that one would go on forwarding.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;

use crate::machine::Readings;

/// What each round keeps of the earlier ones' sums, so they are of about ten rounds.
const MEMORY: f32 = 0.9;
/// About one a second. Fewer are not worth keeping a node for.
const TRANSACTIONS_MIN: f32 = 20.0;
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
}

impl Pins {
    pub(super) fn observe(&mut self, nodes: &[(NodeId, Readings)]) {
        let decay = |sum: &mut f32| {
            *sum *= MEMORY;
            *sum >= FORGOTTEN_BELOW
        };
        self.with_sessions = nodes.iter().filter(|it| it.1.sessions > 0).map(|it| it.0).collect();
        // It has restarted, and its pools are elsewhere. A node that is swamped may not answer at all.
        let has_none = |node: &NodeId| {
            !self.with_sessions.contains(node) && nodes.iter().any(|it| it.0 == *node)
        };
        self.tenants.retain(|_, Entries { all, pinned }| {
            pinned.retain(|node, sum| decay(sum) && !has_none(node));
            decay(all)
        });
        for (node, readings) in nodes {
            for (home, entered) in &readings.entered {
                let entries = self.tenants.entry(*home).or_default();
                entries.all += entered.transactions as f32;
                *entries.pinned.entry(*node).or_default() += entered.pinned as f32;
            }
        }
    }

    pub fn node_of(&self, home: PartitionId) -> Option<NodeId> {
        let Entries { all, pinned } = self.tenants.get(&home)?;
        pinned
            .iter()
            .find(|&(_, &sum)| sum > TRANSACTIONS_MIN.max(all / 2.0))
            .map(|(&node, _)| node)
    }

    pub fn has_sessions(&self, node: NodeId) -> bool {
        self.with_sessions.contains(&node)
    }
}
