//! The nodes of other cells that this one must be near.
//!
//! Those are the old nodes of a tenant that is arriving, if this node is to hold some of it or to
//! steer it, and any node that one of its replicas lists. The second rule needs no record, so it
//! also serves a node that comes back on an old disk, and must hear from members that the tenant
//! left behind long ago (R6).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rookery_runtime::{NodeId, NodeInfo};

use super::Errand;
use crate::agent::Agent;
use crate::upkeep::PATIENCE;

const ROUND_PAUSE: Duration = Duration::from_millis(250);
/// While nothing is going on, replicas are looked at once in so many rounds.
const ROUNDS_PER_LOOK: u32 = 20;

type Nodes = BTreeMap<NodeId, NodeInfo>;

impl Agent {
    pub(super) async fn keep_visitors(self: Arc<Self>) {
        let (mut kept, mut rounds_left) = (Nodes::new(), 0_u32);
        loop {
            self.cluster.env().sleep(ROUND_PAUSE).await;
            if self.is_alone() || self.cell().is_none() || self.mirror.read().members.is_empty() {
                continue;
            }
            let is_due = rounds_left == 0;
            rounds_left = rounds_left.checked_sub(1).unwrap_or(ROUNDS_PER_LOOK);
            let mut wanted = self.hosted_visitors();
            if !is_due && wanted.is_empty() && kept.is_empty() {
                continue;
            }
            let mut unknown = self.listed_strangers().await;
            let linked = self.cluster.network().linked();
            let known = kept.into_values().chain(linked).filter(|node| unknown.remove(&node.id));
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
        let errand = Errand::Locate(nodes.into_iter().collect());
        let answers = self.ask_cells::<Vec<NodeInfo>>(self.other_cells(), &errand, PATIENCE).await;
        answers.into_iter().flat_map(|(_, found)| found.unwrap_or_default())
    }
}
