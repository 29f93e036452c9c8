//! Keeps one node in step with the directory: on the roster, and rid of replicas of no tenant.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rookery_cluster::Members;
use rookery_layout::PartitionId;

use crate::Result;
use crate::agent::{self, Agent};
use crate::cells::directory_of;
use crate::directory::{self, Request};
use crate::record::TenantRecord;
use crate::strays::Lists;

const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// A creation that failed changes nothing in the directory, so only this finds what it left.
const AUDIT_PAUSE_MAX: Duration = Duration::from_secs(30);
/// How long work in the background waits for the directory. It is all tried again later.
pub const PATIENCE: Duration = Duration::from_secs(2);
pub const PARTITIONS_PER_REQUEST_MAX: usize = 256;

/// How a node's replicas differ from what its mirror says.
pub struct Audit {
    /// Held, and not this node's by the mirror. They may be dropped, moved away, or brand new.
    strangers: Vec<PartitionId>,
    /// How many it should hold and does not. Replication brings those by itself.
    pub missing: usize,
}

pub async fn run(agent: Arc<Agent>) {
    let env = agent.cluster.env();
    let mut last_clean = None;
    agent.follow_format().await;
    loop {
        env.sleep(ROUND_PAUSE).await;
        if let Err(error) = agent.remember_returners().await {
            tracing::warn!(%error, "could not record that a forgotten node is back");
        }
        agent.follow_format().await;
        if agent.may_hold_alone.swap(false, Ordering::Relaxed)
            && agent.report_salvaged().await.is_err()
        {
            agent.may_hold_alone.store(true, Ordering::Relaxed);
        }
        let (generation, now) = (agent.mirror.generation(), env.now());
        let is_recent = |(then, at)| then == generation && now - at < AUDIT_PAUSE_MAX;
        if agent.mirror.has_caught_up() && !last_clean.is_some_and(is_recent) {
            // `forget` passed over the tenants that the mirror lacked then, as it may after a restart.
            if let Err(error) = agent.salvage().await {
                tracing::warn!(%error, "partitions with one replica left cannot go on yet");
            }
            let strangers = agent.audit().await.strangers;
            last_clean = agent.tidy(&strangers).await.ok().map(|()| (generation, now));
        }
    }
}

impl Agent {
    pub async fn audit(&self) -> Audit {
        // The mirror is read first: a tenant in it had its partition before the list was made.
        let me = self.cluster.network().me();
        let is_needed = |(&id, tenant): (_, &Arc<TenantRecord>)| (id, tenant.relies_on(id, me));
        let own = Vec::from_iter(self.mirror.read().own.iter().map(is_needed));
        let mut hosted: BTreeSet<PartitionId> = self.cluster.hosted().await.into_iter().collect();
        self.cell().inspect(|&cell| _ = hosted.remove(&directory_of(cell)));
        let missing = own.iter().filter(|(id, is_needed)| !hosted.remove(id) && *is_needed).count();
        Audit { strangers: hosted.into_iter().collect(), missing }
    }

    pub async fn sweep(&self) -> Result<()> {
        self.mirror.catch_up(PATIENCE).await?;
        self.destroy_orphans(&self.audit().await.strangers).await
    }

    async fn tidy(&self, strangers: &[PartitionId]) -> Result<()> {
        let me = self.me();
        if !self.roster().contains(&me) {
            directory::ask::<()>(&self.cluster, &Request::Register(me), PATIENCE).await?;
        }
        self.destroy_orphans(strangers).await?;
        self.salvage_unlisted().await
    }

    /// A replica that the others went on without is set aside first. A directory does not know of that,
    /// but the nodes that held the partition last do (ASIDE-4). One that has to wait for them is looked at again later.
    pub async fn destroy(&self, partitions: Vec<PartitionId>) {
        if partitions.is_empty() {
            return;
        }
        let doubtful = self.cluster.maybe_given_up(partitions.clone()).await;
        let (mut lists, mut silent) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        if !doubtful.is_empty() {
            let (me, request) = (self.me(), agent::Request::LastMembers(doubtful.clone()));
            silent = self.unforgotten();
            for (node, answer) in self.ask_all::<Lists>(&request, PATIENCE).await {
                let Ok(answer) = answer else { continue };
                silent.retain(|member| member.name != node.name);
                for (partition, list) in answer.into_iter().filter(|_| node.id != me.id) {
                    lists.entry(partition).or_default().push((node.id, list));
                }
            }
        }
        for partition in partitions {
            let others = lists.remove(&partition).unwrap_or_default();
            let last = match doubtful.contains(&partition) {
                true => self.cluster.judge_drop(partition, others, !silent.is_empty()).await,
                false => Some(Members::default()),
            };
            if let Some(last) = last {
                self.cluster.destroy(partition, last);
            }
        }
    }

    pub async fn destroy_orphans(&self, strangers: &[PartitionId]) -> Result<()> {
        for strangers in strangers.chunks(PARTITIONS_PER_REQUEST_MAX) {
            let request = Request::Orphans(strangers.to_vec());
            let orphans: Vec<PartitionId> =
                directory::ask(&self.cluster, &request, PATIENCE).await?;
            self.destroy(orphans).await;
        }
        Ok(())
    }
}
