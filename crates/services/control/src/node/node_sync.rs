//! Keeps one node in step with the directory: on the roster, and rid of replicas of no tenant.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rookery_layout::PartitionId;

use crate::Result;
use crate::directory::{self, Request};
use crate::node::agent::Agent;
use crate::record::TenantRecord;

const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// A creation that failed changes nothing in the directory, so only this finds what it left.
const AUDIT_PAUSE_MAX: Duration = Duration::from_secs(30);
/// How long work in the background waits for the directory. It is all tried again later.
pub const PATIENCE: Duration = Duration::from_secs(2);
pub const PARTITIONS_PER_REQUEST_MAX: usize = 256;

/// How a node's replicas differ from what its mirror says.
pub struct Audit {
    /// Held or recalled, and not this node's by the mirror. They may be dropped, moved away, or brand new.
    pub strangers: Vec<PartitionId>,
    /// This node's by the mirror, and not held.
    pub absent: Vec<PartitionId>,
    /// How many of those are counted on. Replication brings those by itself.
    pub missing: usize,
}

pub async fn run(agent: Arc<Agent>) {
    let env = agent.cluster.env();
    let mut last_clean = None;
    loop {
        env.next_tick(ROUND_PAUSE).await;
        if let Err(error) = agent.remember_returners().await {
            tracing::warn!(%error, "could not record that a forgotten node is back");
        }
        let format = agent.mirror.read().fleet_settings.format;
        agent.mirror.follow_format(format).await;
        if agent.is_expelled() {
            return;
        }
        if agent.may_hold_alone.swap(false, Ordering::Relaxed)
            && agent.report_salvaged().await.is_err()
        {
            agent.may_hold_alone.store(true, Ordering::Relaxed);
        }
        let generation = (agent.mirror.generation(), agent.cluster.tombstones_heard().await);
        let now = env.now();
        let is_recent = |(then, at)| then == generation && now - at < AUDIT_PAUSE_MAX;
        if agent.mirror.has_caught_up() && !last_clean.is_some_and(is_recent) {
            // `forget` passed over the tenants that the mirror lacked then, as it may after a restart.
            if let Err(error) = agent.salvage().await {
                tracing::warn!(%error, "partitions with one replica left cannot go on yet");
            }
            last_clean = agent.tidy().await.ok().map(|()| (generation, now));
        }
    }
}

impl Agent {
    pub async fn audit(&self) -> Audit {
        // The mirror is read first: a tenant in it had its partition before the list was made.
        let me = self.cluster.network().me();
        let is_needed = |(&id, tenant): (_, &Arc<TenantRecord>)| (id, tenant.relies_on(id, me));
        let mut own = BTreeMap::from_iter(self.mirror.read().own.iter().map(is_needed));
        let hosted = BTreeSet::from_iter(self.cluster.hosted().await);
        let mut strangers = &hosted | &BTreeSet::from_iter(self.cluster.recalling().await);
        // No record lists a directory, be it this cell's or another's.
        strangers.retain(|id| !id.is_directory() && !own.contains_key(id));
        own.retain(|id, _| !hosted.contains(id));
        let missing = own.values().filter(|is_needed| **is_needed).count();
        Audit { strangers: Vec::from_iter(strangers), absent: own.into_keys().collect(), missing }
    }

    pub async fn sweep(&self) -> Result<()> {
        self.mirror.catch_up(PATIENCE).await?;
        self.dispose_of_strangers().await.map(drop)
    }

    async fn tidy(&self) -> Result<()> {
        let me = self.me();
        if !self.roster().contains(&me) {
            directory::ask::<()>(&self.cluster, &Request::Register(me), PATIENCE).await?;
        }
        let in_use = self.dispose_of_strangers().await?;
        self.salvage_unlisted(&in_use).await
    }
}
