//! The nodes of other cells that this one must be near.
//!
//! Those are the old nodes of a tenant that is arriving, if this node is to hold some of it or to
//! steer it, and any node that one of its replicas lists. The second rule needs no record, so it
//! also serves a node that comes back on an old disk, and must hear from members that the tenant
//! left behind long ago (R6). If such a member's disk has been replaced, only its own cell knows, and
//! says so when it is asked where that member is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Quarantine;
use rookery_runtime::{NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

use super::CellRequest;
use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;

const ROUND_PAUSE: Duration = Duration::from_millis(250);
/// While nothing is going on, replicas are looked at once in so many rounds.
const ROUNDS_PER_LOOK: u32 = 20;

type Nodes = BTreeMap<NodeId, NodeInfo>;

/// What a cell knows of the nodes that it is asked about.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Whereabouts {
    on_roster: Vec<NodeInfo>,
    replaced: Vec<NodeId>,
}

impl Agent {
    pub(super) async fn keep_visitors(self: Arc<Self>) {
        let (mut kept, mut rounds_left) = (Nodes::new(), 0_u32);
        loop {
            self.cluster.env().next_tick(ROUND_PAUSE).await;
            self.look_for_expulsion();
            if self.is_alone() || self.cell().is_none() || self.mirror.read().members.is_empty() {
                continue;
            }
            let is_due = rounds_left == 0;
            rounds_left = rounds_left.checked_sub(1).unwrap_or(ROUNDS_PER_LOOK);
            if is_due {
                self.look_for_returners().await;
            }
            let mut wanted = self.hosted_visitors();
            if !is_due && wanted.is_empty() && kept.is_empty() {
                continue;
            }
            let (listed, linked) = (self.listed_strangers().await, self.cluster.network().linked());
            // One that was located and does not answer may have been replaced since.
            let unknown = &listed - &linked.iter().map(|node| node.id).collect();
            let known = kept.into_values().chain(linked).filter(|node| listed.contains(&node.id));
            wanted.extend(known.map(|node| (node.id, node)));
            self.keep(&wanted);
            if is_due && !unknown.is_empty() {
                wanted.extend(self.locate_abroad(unknown).await.map(|node| (node.id, node)));
                self.keep(&wanted);
            }
            kept = wanted;
        }
    }

    fn keep(&self, nodes: &Nodes) {
        self.cluster.network().keep(&Vec::from_iter(nodes.values().cloned()));
    }

    fn hosted_visitors(&self) -> Nodes {
        let (me, mirror) = (self.cluster.network().me(), self.mirror.read());
        let steers = self.leads_directory();
        let ours = mirror.passages.values().filter(|it| steers || it.holders().any(|it| it == me));
        ours.flat_map(|record| record.visitors()).map(|node| (node.id, node.clone())).collect()
    }

    async fn listed_strangers(&self) -> BTreeSet<NodeId> {
        let (mut listed, me) = (self.cluster.associates().await, self.cluster.network().me());
        let (mirror, steers) = (self.mirror.read(), self.leads_directory());
        // A partition that is being moved back may have strayed into another cell.
        let partitions = mirror.restless.values().flat_map(|record| &record.partitions);
        let ours = partitions.filter(|it| steers || it.destined().contains(&me));
        listed.extend(ours.flat_map(|partition| &partition.abandoned));
        listed.retain(|node| *node != me && !mirror.members.contains_key(node));
        listed
    }

    async fn locate_abroad(&self, nodes: BTreeSet<NodeId>) -> impl Iterator<Item = NodeInfo> {
        let cell_rpc = CellRequest::Locate(nodes.into_iter().collect());
        let answers = self.ask_cells::<Whereabouts>(self.other_cells(), &cell_rpc, PATIENCE).await;
        let mut found = Vec::new();
        for Whereabouts { on_roster, replaced } in answers.into_iter().flat_map(|(_, it)| it) {
            replaced.into_iter().for_each(|node| self.cluster.note_replaced(node));
            found.extend(on_roster);
        }
        found.into_iter()
    }

    pub(super) async fn locate(&self, ids: &[NodeId]) -> Whereabouts {
        let mut whereabouts = Whereabouts { on_roster: self.on_roster(ids), replaced: Vec::new() };
        for &id in ids {
            if self.cluster.durable_bar(id).await == Some(Quarantine::Replaced) {
                whereabouts.replaced.push(id);
            }
        }
        whereabouts
    }

    pub(super) fn on_roster(&self, ids: &[NodeId]) -> Vec<NodeInfo> {
        let mirror = self.mirror.read();
        ids.iter().filter_map(|id| Some(mirror.members.get(id)?.info.clone())).collect()
    }
}
