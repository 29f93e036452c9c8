//! Telling when the replicas of a node's former disk have been rebuilt, so that the node is `up`.
//!
//! Usually the former disk then leaves the roster. But a record names the old holders until its whole
//! move has ended, and a move replaces the lost replica first. The rest of it, such as a large tenant's
//! change of cells, is paced and can take minutes. So the node asks those partitions for their members.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Members;
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;

use crate::directory::{self, Request};
use crate::node::agent::Agent;
use crate::node::node_sync::{PARTITIONS_PER_REQUEST_MAX, PATIENCE};

const ROUND_PAUSE: Duration = Duration::from_secs(1);

pub async fn watch(agent: Arc<Agent>) {
    loop {
        agent.cluster.env().next_tick(ROUND_PAUSE).await;
        for former in agent.unrebuilt_disks() {
            if agent.is_rebuilt(former).await {
                agent.rebuilt.lock().insert(former);
            }
        }
    }
}

impl Agent {
    /// This machine's former disks on which some partition may still count.
    pub fn unrebuilt_disks(&self) -> Vec<NodeId> {
        let (me, mirror) = (self.me(), self.mirror.read());
        let disks = mirror.members.values().map(|it| &it.info).filter(|it| it.name == me.name);
        let rebuilt = self.rebuilt.lock();
        disks.map(|it| it.id).filter(|id| *id != me.id && !rebuilt.contains(id)).collect()
    }

    async fn is_rebuilt(&self, former: NodeId) -> bool {
        if self.mirror.catch_up(PATIENCE).await.is_err() {
            return false;
        }
        let Some(partitions) = self.moving_off(former) else { return false };
        let lists = self.find_members(&partitions).await;
        let directory = directory::ask::<Members>(&self.cluster, &Request::Members, PATIENCE).await;
        lists.len() == partitions.len()
            && lists.iter().all(|(_, members)| !members.contains(former))
            && directory.is_ok_and(|members| !members.contains(former))
    }

    /// The partitions whose records name `disk`, if there are a few, and all are on their way elsewhere.
    fn moving_off(&self, disk: NodeId) -> Option<Vec<PartitionId>> {
        let mut partitions = Vec::new();
        for tenant in [self.mirror.tenants(), self.mirror.departures()].concat() {
            for partition in tenant.partitions.iter().filter(|it| it.holders().any(|it| it == disk))
            {
                (tenant.leaving_for().is_some() || !partition.destined().contains(&disk))
                    .then_some(())?;
                partitions.push(partition.id);
            }
        }
        (1..=PARTITIONS_PER_REQUEST_MAX).contains(&partitions.len()).then_some(partitions)
    }
}
