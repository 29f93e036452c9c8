//! Whether this node is on the small side of a network partition.
//!
//! That alone stops nothing, since it may be among the survivors of a large failure. It is *cut off*
//! from a partition if it also reaches too few of its replicas. Another node may then do better.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rookery_runtime::NodeId;

use crate::agent::Agent;
use crate::placement::Health;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Links that were given up are made again sooner than this if the peers are there. It is counted in
/// reviews and not read off a clock, so that a node which was paused gets the same chance.
const REVIEWS_IN_MINORITY_MIN: u32 = 4;

#[derive(Default)]
pub struct Isolation {
    is_lasting: AtomicBool,
}

/// A node that has just started has yet to dial its peers, so it counts only once it has had a majority.
pub async fn watch(agent: Arc<Agent>) {
    let mut reviews_in_minority = None;
    loop {
        agent.cluster.env().sleep(REVIEW_INTERVAL).await;
        agent.calls.look(agent.cluster.env().now());
        reviews_in_minority = match agent.is_in_minority() {
            true => reviews_in_minority.map(|reviews: u32| reviews.saturating_add(1)),
            false => (!agent.mirror.read().members.is_empty()).then_some(0),
        };
        let is_lasting = reviews_in_minority >= Some(REVIEWS_IN_MINORITY_MIN);
        if agent.isolation.is_lasting.swap(is_lasting, Ordering::Relaxed) != is_lasting {
            match is_lasting {
                true => tracing::warn!("this node reaches no majority of its cell"),
                false => {
                    agent.calls.doubt_open_calls();
                    tracing::info!("this node reaches a majority of its cell again");
                }
            }
        }
    }
}

impl Agent {
    /// At this moment.
    pub fn is_in_minority(&self) -> bool {
        let members = Vec::from_iter(self.mirror.read().members.keys().copied());
        let (reached, missed) = self.count_reached(&members);
        missed > 0 && reached <= missed
    }

    /// For longer than a hiccup. While the node is well it costs one atomic load.
    pub fn is_cut_off_from(&self, replicas: impl FnOnce() -> Vec<NodeId>) -> bool {
        self.isolation.is_lasting.load(Ordering::Relaxed) && self.misses_most_of(&replicas())
    }

    pub fn misses_most_of(&self, nodes: &[NodeId]) -> bool {
        let (reached, missed) = self.count_reached(nodes);
        reached < missed
    }

    /// And those that are missed. Nobody waits for a forgotten node, and a far one is dialled on demand.
    fn count_reached(&self, nodes: &[NodeId]) -> (usize, usize) {
        let (health, network) = (self.health(Default::default()), self.cluster.network());
        let near = || nodes.iter().copied().filter(|&node| !network.is_foreign(node));
        let count = |wanted| near().filter(|&node| health(node) == wanted).count();
        (count(Health::Alive), count(Health::Silent))
    }
}
