//! Counts new replicas as load until the mirror does, so that a burst of placements spreads out.

use rookery_runtime::NodeId;

use super::DirectoryLeader;
use crate::node::node_sync::PATIENCE;

pub struct Reservation {
    controller: DirectoryLeader,
    nodes: Vec<NodeId>,
}

impl Reservation {
    pub fn new(controller: DirectoryLeader, nodes: Vec<NodeId>) -> Reservation {
        for &node in &nodes {
            *controller.directory.reserved.lock().entry(node).or_default() += 1;
        }
        Reservation { controller, nodes }
    }

    /// For once the placement is committed.
    pub fn hand_to_mirror(self) {
        self.controller.cluster().env().clone().spawn(async move {
            // If this fails, the load is too low until the mirror next catches up, and no more.
            _ = self.controller.agent().mirror.catch_up(PATIENCE).await;
            drop(self);
        });
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut reserved = self.controller.directory.reserved.lock();
        for &node in &self.nodes {
            reserved.entry(node).and_modify(|count| *count -= 1);
        }
        reserved.retain(|_, count| *count > 0);
    }
}
