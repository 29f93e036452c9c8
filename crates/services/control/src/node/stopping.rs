//! Who takes over the leaderships of a node that is about to stop.
//!
//! The busiest tenant goes first, to the follower that is least busy (longest processing time first).
//! Those without work or sessions go to the one that leads fewest. So in a rolling restart they fill the node that was
//! restarted last, and none ends up with twice its share.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_runtime::NodeInfo;
use rookery_runtime::format::Format;

use crate::Control;
use crate::node::agent::{self, Agent, Report, Request};

const REPORT_PATIENCE: Duration = Duration::from_millis(500);
const WATCHING: Duration = Duration::from_millis(250);
/// A session that is idle just now counts for this much, since it may not stay so.
const CORES_PER_SESSION: f32 = 0.0002;

impl Agent {
    /// Of each partition that this node leads.
    pub(super) async fn busy_cores(&self) -> BTreeMap<PartitionId, f32> {
        let before = self.cluster.leaders().into_iter().map(|it| (it.meter().usage().busy, it));
        let before = Vec::from_iter(before);
        self.cluster.env().sleep(WATCHING).await;
        let cores = |since: Duration, now: Duration| (now - since).div_duration_f32(WATCHING);
        before
            .iter()
            .map(|(since, it)| (it.partition(), cores(*since, it.meter().usage().busy)))
            .collect()
    }
}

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
        let can_compare = cluster.format() >= Format::TWELVE;
        let weigh = async |peer: NodeInfo| {
            let report = agent::ask::<Report>(cluster, &peer, &Request::Report, REPORT_PATIENCE);
            let busy = agent::ask(cluster, &peer, &Request::Busyness, WATCHING + REPORT_PATIENCE);
            let (report, busy) =
                futures::join!(report, async { if can_compare { busy.await } else { Ok(0.0) } });
            let Report { connections, leaders, .. } = report.ok()?;
            Some((peer.id, (weight(busy.ok()?, connections.sessions), leaders)))
        };
        let (led, busy) =
            futures::join!(join_all(peers.into_iter().map(&weigh)), self.agent.busy_cores());
        let (mut led, mut heirs) =
            (BTreeMap::from_iter(led.into_iter().flatten()), BTreeMap::new());
        let weight_of = |partition| {
            let cores = busy.get(&partition).copied().filter(|_| can_compare).unwrap_or_default();
            weight(cores, self.agent.connections.sessions_by_name(partition).into())
        };
        let mut leaders =
            Vec::from_iter(cluster.leaders().into_iter().map(|it| (weight_of(it.partition()), it)));
        // Tenants of one age are often of one size.
        leaders.sort_by_cached_key(|it| (Reverse(it.0), env.random_u64()));
        for (own, leader) in leaders {
            let voters = leader.voters();
            let followers = led.iter_mut().filter(|(node, _)| voters.contains(node));
            let rank = |(weight, leaders)| ((own > 0).then_some(weight), leaders);
            if let Some((&heir, counts)) = followers.min_by_key(|(_, counts)| rank(**counts)) {
                *counts = (counts.0 + own, counts.1 + 1);
                heirs.insert(leader.partition(), heir);
            }
        }
        cluster.give_up_leading(&heirs, true).await;
    }
}

/// In sessions.
fn weight(cores: f32, sessions: u64) -> u64 {
    (cores / CORES_PER_SESSION) as u64 + sessions
}
