//! When a purge may erase.
//!
//! Nodes that were forgotten while they were only cut off cannot tell that from the loss of the others. If they
//! have most of the directory's replicas, they go on as a directory, beside a *rival* that still lists all its tenants.
//!
//! PURGE-1. Only a node with a replica of the directory can have begun a rival. A *bystander* has said that it has
//!     none, and has been no member since. Every other node on the roster is a *suspect*, unless it is given up.
//! PURGE-2. A tenant is erased only once each suspect has said that it knows of no rival. One with a replica of
//!     each of the tenant's partitions need not, since its rival would serve from those.
//! PURGE-3. Until then the tenant is *condemned*: it is kept like a dropped one, but no call finds it. A rival
//!     undoes that, like any drop.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::TenantId;
use rookery_runtime::{NodeId, NodeInfo};

use super::DirectoryLeader;
use super::rows::{Rows, Single};
use crate::Result;
use crate::node::agent;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, TenantRecord, dropped_name};
use crate::recovery::lost_disks::advice;
use crate::recovery::strays::Lists;

const SUSPECT_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

impl Rows {
    async fn bystanders(&mut self) -> Result<BTreeSet<NodeId>> {
        Ok(self.single(Single::Bystanders).await?.unwrap_or_default())
    }
}

impl TenantRecord {
    /// PURGE-3. No call can give a tenant that size. It is in the record, so that it outlasts a salvage.
    pub(super) fn is_condemned(&self) -> bool {
        self.is_dropped() && self.quota.size_bytes == 0
    }
}

/// PURGE-2.
fn must_answer(suspect: &NodeInfo, tenant: &TenantRecord) -> bool {
    !tenant.serving().all(|it| it.replicas.contains(&suspect.id) && it.moving.is_none())
}

impl DirectoryLeader {
    /// PURGE-1.
    async fn suspects(&self) -> Result<Vec<NodeInfo>> {
        let bystanders = Rows::snapshot(&self.leader)?.bystanders().await?;
        let (state, fleet) = (self.leader.state(), self.fleet_with(self.mirrored_members(), &[]));
        let nodes = fleet.nodes().filter(|it| !it.is_gone()).map(|it| it.member.info.clone());
        Ok(nodes
            .filter(|it| state.members.contains(it.id) || !bystanders.contains(&it.id))
            .collect())
    }

    /// Those of `suspects` that are silent, or know of a rival.
    async fn uncleared(&self, suspects: Vec<NodeInfo>) -> Vec<NodeInfo> {
        let request = agent::Request::LastMembers(vec![self.leader.partition()]);
        let asks = suspects.into_iter().map(|node| async {
            let lists =
                agent::ask::<Lists>(self.cluster(), &node, &request, SUSPECT_PATIENCE).await;
            let is_ours =
                |lists: Lists| lists.iter().all(|it| it.1.since_term <= self.leader.term());
            (!lists.is_ok_and(is_ours)).then_some(node)
        });
        join_all(asks).await.into_iter().flatten().collect()
    }

    /// PURGE-2, for the tenant with this id, which has or had that name. It asks other nodes, so call it
    /// before taking locks.
    pub(super) async fn may_erase(&self, name: &str, id: TenantId) -> Result<bool> {
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        let live = mirror.record(name).filter(|it| it.id == id);
        let tenant = live.or_else(|| mirror.record(&dropped_name(name, id)));
        let mut suspects = self.suspects().await?;
        suspects.retain(|node| tenant.as_ref().is_none_or(|it| must_answer(node, it)));
        Ok(self.uncleared(suspects).await.is_empty())
    }

    /// PURGE-3. `rows` must have the tenant locked.
    pub(super) async fn condemn(&self, rows: Rows, mut record: TenantRecord) -> Result<()> {
        record.quota.size_bytes = 0;
        match record.is_dropped() {
            true => rows.publish(&self.directory.feed, Change::Tenant(record)).await,
            false => self.publish_dropped(rows, record, None).await,
        }
    }

    fn condemned(&self) -> Vec<Arc<TenantRecord>> {
        self.agent().mirror.dropped().into_iter().filter(|it| it.is_condemned()).collect()
    }

    /// Runs until the term ends.
    pub(super) async fn erase_when_cleared(&self) {
        let controller = self.on_own_authority();
        loop {
            let noted = Box::pin(controller.note_bystanders()).await;
            if let Err(error) = Box::pin(controller.erase_condemned()).await.and(noted) {
                tracing::info!(%error, "purged databases will be looked at again");
            }
            self.cluster().env().sleep(LOOK_INTERVAL).await;
        }
    }

    async fn erase_condemned(&self) -> Result<()> {
        let mut condemned = self.condemned();
        if condemned.is_empty() {
            return Ok(());
        }
        let uncleared = self.uncleared(self.suspects().await?).await;
        condemned.retain(|it| !uncleared.iter().any(|node| must_answer(node, it)));
        for seen in condemned {
            let mut rows = Rows::locking(&self.leader).await?;
            if let Some(record) = rows.tenant(&seen.name).await?.filter(|it| *it == *seen) {
                self.erase(rows, record).await?;
                self.agent().clear_settings(&seen).await;
            }
        }
        Ok(())
    }

    /// A sentence for `fleet status`, if condemned tenants wait for nodes that are away.
    pub(super) async fn explain_condemned(&self) -> Result<Option<String>> {
        let tenants = self.condemned();
        let (mut away, linked) = (self.suspects().await?, self.agent().linked());
        away.retain(|node| {
            !linked.contains(&node.id) && tenants.iter().any(|it| must_answer(node, it))
        });
        let names = Vec::from_iter(away.iter().map(|node| node.name.as_str()));
        Ok((!names.is_empty()).then(|| {
            format!(
                "The rows of {} purged databases are not erased yet, since node {} is silent, and may \
                 have been told to forget the others. {}",
                tenants.len(),
                names.join(" and node "),
                advice(&names)
            )
        }))
    }

    /// REMNANT-3.
    pub(super) async fn release_nodes(&self, nodes: Vec<NodeInfo>) -> Result<Vec<NodeId>> {
        let ask =
            |it| agent::ask(self.cluster(), it, &agent::Request::EmptyFiles, SUSPECT_PATIENCE / 2);
        let answers = join_all(Vec::from_iter(nodes.iter().map(ask))).await;
        self.note_bystanders().await?;
        let suspects = BTreeSet::from_iter(self.suspects().await?.into_iter().map(|it| it.id));
        let empty = nodes.iter().zip(answers).filter(|it| it.1 == Ok(true)).map(|it| it.0.id);
        Ok(empty.filter(|it| !suspects.contains(it)).collect())
    }

    /// PURGE-1.
    async fn note_bystanders(&self) -> Result<()> {
        let (mut asked, linked) = (self.suspects().await?, self.agent().linked());
        asked.retain(|it| linked.contains(&it.id) && !self.leader.state().members.contains(it.id));
        let request = agent::Request::Members(vec![self.leader.partition()]);
        let asks = asked.iter().map(|node| async {
            let held = agent::ask::<Lists>(self.cluster(), node, &request, SUSPECT_PATIENCE).await;
            held.is_ok_and(|it| it.is_empty()).then_some(node.id)
        });
        let found = BTreeSet::from_iter(join_all(asks).await.into_iter().flatten());
        if found.is_empty() { Ok(()) } else { self.revise_bystanders(found).await }
    }

    /// Adds those that were `found`, and takes the members out. That must come before any member is removed,
    /// since it may not hear of its removal.
    pub(super) async fn revise_bystanders(&self, found: BTreeSet<NodeId>) -> Result<()> {
        let revise = |known: &BTreeSet<NodeId>| {
            let (mut all, state) = (known | &found, self.leader.state());
            let roster = &self.agent().mirror.read().members;
            all.retain(|&it| roster.contains_key(&it) && !state.members.contains(it));
            all
        };
        let known = Rows::snapshot(&self.leader)?.bystanders().await?;
        if revise(&known) == known {
            return Ok(());
        }
        let mut rows = Rows::locking(&self.on_own_authority().leader).await?;
        rows.replace_single(Single::Bystanders, |known| revise(&known.unwrap_or_default())).await?;
        rows.commit().await
    }
}
