//! Comparing, once and at once, the replicas that an earlier build may have left wrong
//! (`storage/src/durable/uncompared.rs`). Each node orders a pass for its own, as an operator would.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rookery_layout::PartitionId;

use crate::Cluster;

const RETRY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

impl Cluster {
    /// Returns once none is left.
    pub(crate) async fn verify_uncompared(self: Arc<Self>) {
        let mut begun = BTreeSet::new();
        while let owners @ [_, ..] = &self.disk.store.uncompared()[..] {
            self.env.sleep(RETRY).await;
            for &owner in owners {
                if self.verify_own(PartitionId(owner.0), &mut begun).await {
                    let store = self.disk.store.clone();
                    self.env.offload(move || store.note_compared(owner)).await;
                }
            }
        }
    }

    /// Goes as far as it can, and returns whether this node's replica has been compared, or is gone.
    async fn verify_own(&self, partition: PartitionId, begun: &mut BTreeSet<PartitionId>) -> bool {
        let Some((_, members)) = self.members(vec![partition]).await.pop() else { return true };
        while members.voters.contains(&self.network.me())
            && let Ok(pass) =
                self.verify(partition, &members.voters, !begun.contains(&partition), PATIENCE).await
        {
            begun.insert(partition);
            if pass.is_done || !pass.silent.is_empty() {
                return pass.is_done;
            }
        }
        false
    }
}
