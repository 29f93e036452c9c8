//! Who takes over the leaderships of a node that is about to stop.
//!
//! The tenant with the most sessions goes first, to the follower that has fewest (longest processing time first).
//! Those without any go to the one that leads fewest. So in a rolling restart they fill the node that was
//! restarted last, and none ends up with twice its share.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rookery_runtime::NodeInfo;

use crate::Control;
use crate::node::agent::{self, Report, Request};

const REPORT_PATIENCE: Duration = Duration::from_millis(500);

impl Control {
    /// Open transactions are carried, so the node must go on running for a while.
    pub async fn give_up_leading(&self) {
        self.agent.is_stopping.store(true, Relaxed);
        let (cluster, env, mut peers) = (&self.cluster, self.cluster.env(), self.agent.mates());
        let associates = cluster.associates().await;
        peers.retain(|it| {
            it.id != cluster.network().me()
                && associates.contains(&it.id)
                && !self.agent.is_slow(it.id)
        });
        let count = async |peer: NodeInfo| {
            let report =
                agent::ask::<Report>(cluster, &peer, &Request::Report, REPORT_PATIENCE).await;
            report.ok().map(|it| (peer.id, (it.connections.sessions, it.leaders)))
        };
        let mut led = BTreeMap::from_iter(
            join_all(peers.into_iter().map(&count)).await.into_iter().flatten(),
        );
        let (mut leaders, mut heirs) = (cluster.leaders(), BTreeMap::new());
        let sessions_of = |home| u64::from(self.agent.connections.sessions_by_name(home));
        // Tenants of one age are often of one size.
        leaders.sort_by_cached_key(|it| (Reverse(sessions_of(it.partition())), env.random_u64()));
        for leader in leaders {
            let (voters, own) = (leader.voters(), sessions_of(leader.partition()));
            let followers = led.iter_mut().filter(|(node, _)| voters.contains(node));
            let rank = |(sessions, leaders)| ((own > 0).then_some(sessions), leaders);
            if let Some((&heir, counts)) = followers.min_by_key(|(_, counts)| rank(**counts)) {
                *counts = (counts.0 + own, counts.1 + 1);
                heirs.insert(leader.partition(), heir);
            }
        }
        cluster.give_up_leading(&heirs, true).await;
    }
}
