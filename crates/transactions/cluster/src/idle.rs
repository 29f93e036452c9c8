//! Leaders that are in memory though nobody uses them, and waking one ahead of its first request.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_multiraft::{Event, IDLE_AFTER};
use rookery_transaction::Leader;

use crate::Cluster;

/// In one call.
const IDLE_HANDOVERS_MAX: u32 = 256;
/// Nobody waits for them, so they are spread over the autopilot's round, and busy tenants notice none.
const IDLE_HANDOVER_INTERVAL: Duration = Duration::from_millis(7);

impl Cluster {
    /// Whether this node has restarted and is still busy catching up, so that others had better lead.
    pub fn is_cold(&self) -> bool {
        !self.is_warm.load(Relaxed)
    }

    /// Starts the election that a request from this node would start here. It sends no request.
    pub fn wake(&self, partition: PartitionId) {
        if self.asks_itself_first(partition) && self.leader(partition).is_none() {
            self.tell(Event::Want { partition });
        }
    }

    /// For a slow node. The autopilot moves only the leaders that are in use, and the names of the
    /// others would go on leading here.
    pub async fn hand_over_idle(self: Arc<Self>) {
        let idle = self.leaders().into_iter().filter(|it| self.is_unused(it));
        let hand_over = async |(turn, leader): (u32, Arc<Leader>)| {
            self.env.sleep(IDLE_HANDOVER_INTERVAL * turn).await;
            if self.is_unused(&leader) && leader.reprieve().is_zero() {
                let _draining = leader.drain();
                self.hand_over(&leader, Vec::new()).await;
            }
        };
        let turns = Vec::from_iter((0..IDLE_HANDOVERS_MAX).zip(idle));
        join_all(turns.into_iter().map(&hand_over)).await;
    }

    pub(crate) fn is_unused(&self, leader: &Leader) -> bool {
        leader.unused_for(self.env.now()) >= IDLE_AFTER
    }
}
