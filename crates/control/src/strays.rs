//! Finding out what became of a partition whose replica here has missed its own removal.
//!
//! Such a replica asks the members that it knows. They may be gone, or have been removed before it
//! was, and its directory disowns nothing that still lives or that has left the cell. So a node that
//! keeps a replica which its mirror does not give it asks every cell. One of them has dropped the
//! partition, or can ask those who hold it now for their list of members. That list is judged like
//! any that a peer sends, so a mirror that is behind can cost no replica that is needed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use rookery_cluster::Members;
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::agent::{self, Agent};
use crate::cells::Errand;
use crate::directory;
use crate::upkeep::PATIENCE;

/// Longer than the requests that the other cell makes meanwhile.
const CELL_PATIENCE: Duration = Duration::from_secs(5);

/// What one cell knows of some partitions.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fates {
    dropped: Vec<PartitionId>,
    members: Vec<(PartitionId, Members)>,
}

impl Agent {
    pub async fn trace(&self, strays: &[PartitionId]) {
        let errand = Errand::Trace(strays.to_vec());
        let answers = self.ask_cells::<Fates>(self.cells(), &errand, CELL_PATIENCE).await;
        for Fates { dropped, members } in answers.into_iter().flat_map(|(_, fates)| fates) {
            dropped.into_iter().for_each(|partition| self.cluster.destroy(partition));
            for (partition, members) in members {
                self.cluster.hear_members(partition, members);
            }
        }
    }

    /// Whoever does not answer is left out, since the question will be asked again.
    pub async fn trace_here(&self, partitions: Vec<PartitionId>) -> Fates {
        let (holders, mut mates) = (self.holders_of(&partitions), self.mates());
        mates.retain(|node| holders.contains(&node.id));
        let (ask_members, ask_dropped) =
            (agent::Request::Members(partitions.clone()), directory::Request::Dropped(partitions));
        let lists = mates
            .iter()
            .map(|node| agent::ask::<Vec<_>>(&self.cluster, node, &ask_members, PATIENCE));
        let (lists, dropped) =
            join(join_all(lists), directory::ask(&self.cluster, &ask_dropped, PATIENCE)).await;
        let members = lists.into_iter().flatten().flatten().collect();
        Fates { dropped: dropped.unwrap_or_default(), members }
    }

    fn holders_of(&self, partitions: &[PartitionId]) -> BTreeSet<NodeId> {
        let (wanted, mirror) = (BTreeSet::from_iter(partitions), self.mirror.read());
        let all = mirror.tenants.values().flat_map(|record| &record.partitions);
        all.filter(|it| wanted.contains(&it.id)).flat_map(|it| it.holders()).collect()
    }
}
