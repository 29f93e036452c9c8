//! Having each partition fold in what a move of formats 6 to 11 has handed over to it (OVERLAY-3).
//!
//! A leader does that by itself whenever it is in use and finds an overlay, so nothing has to be resumed.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rookery_kv as kv;
use rookery_transaction::Leader;

use crate::Coordinator;
use crate::two_phase::site::CoordinatorState;

impl Coordinator {
    pub(crate) fn start_folding(self: &Arc<Self>, site: &Arc<CoordinatorState>) {
        if is_due(&site.leader) && !site.is_folding.swap(true, Ordering::Relaxed) {
            let (coordinator, site) = (self.clone(), site.clone());
            self.env.spawn(async move {
                _ = coordinator.fold(&site.leader).await;
                site.is_folding.store(false, Ordering::Relaxed);
            });
        }
    }

    async fn fold(&self, leader: &Leader) -> kv::Result<()> {
        let mut rows_max = self.batch_rows_max();
        while is_due(leader) {
            let began = self.env.now();
            let cost_bytes = leader.fold((rows_max, self.cluster.pace().burst_bytes())).await?;
            self.cluster.rest_after_copying(began, cost_bytes).await;
            rows_max = rows_max.saturating_add(1);
        }
        Ok(())
    }
}

/// A leader that is handing over needs a lull.
fn is_due(leader: &Leader) -> bool {
    !leader.is_deposed() && !leader.is_draining() && leader.state().is_folding()
}
