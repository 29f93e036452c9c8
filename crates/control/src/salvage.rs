//! What `fleet forget` does for a partition that has lost every replica but one.
//!
//! The survivor goes on alone (`partition/src/host/salvage.rs`), tells the directory so, and is then
//! repaired like any partition with too few replicas. The danger is a replica that only seems to be the
//! last, because it missed its own removal. So every node of the cell that is not forgotten must first
//! say that it knows no later list of members, and a tenant that is changing cells is left alone. The
//! other cells are asked too, since a mirror that is behind may not know that a tenant has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use rookery_cluster::Position;
use rookery_layout::PartitionId;

use crate::agent::{Agent, Request};
use crate::cells::directory_of;
use crate::directory;
use crate::placement::Health;
use crate::record::PartitionRecord;
use crate::upkeep::{PARTITIONS_PER_REQUEST_MAX, PATIENCE};
use crate::{Error, Result};

const POLL_PAUSE: Duration = Duration::from_millis(50);

impl Agent {
    pub async fn salvage(&self) -> Result<()> {
        let mut candidates = self.cluster.salvageable().await;
        if !candidates.is_empty() {
            let settled = self.settled_partitions();
            candidates.retain(|(partition, _)| settled.contains(partition));
        }
        if candidates.is_empty() {
            return Ok(());
        }
        let mut partitions = self.without_later_members(candidates).await?;
        if partitions.is_empty() {
            return Ok(());
        }
        let details = format!(
            "{} partitions have lost all their other replicas, and go on from this node's alone. \
             Commits that it lacked are lost",
            partitions.len()
        );
        self.note_in_audit_log("SALVAGE", &self.me().name, details).await;
        while !partitions.is_empty() {
            self.cluster.salvage(partitions.iter().copied().collect());
            self.cluster.env().sleep(POLL_PAUSE).await;
            let left = self.cluster.salvageable().await.into_iter().map(|(id, _)| id);
            partitions = &partitions & &left.collect();
        }
        self.may_hold_alone.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// This cell's directory, and the partitions of its tenants that are not changing cells.
    fn settled_partitions(&self) -> BTreeSet<PartitionId> {
        let tenants = self.mirror.tenants();
        let settled = tenants.iter().filter(|record| record.passage.is_none());
        let partitions = settled.flat_map(|record| &record.partitions).map(|it| it.id);
        partitions.chain(self.cell().map(directory_of)).collect()
    }

    /// SALVAGE-2.
    async fn without_later_members(
        &self,
        candidates: Vec<(PartitionId, Position)>,
    ) -> Result<BTreeSet<PartitionId>> {
        let mut partitions = BTreeSet::from_iter(candidates.iter().map(|&(id, _)| id));
        let request = Request::MembersSince(candidates.iter().map(|&(id, _)| id).collect());
        let (mut silent, health) = (self.roster(), self.health(BTreeSet::new()));
        silent.retain(|node| health(node.id) != Health::Forgotten);
        for (node, answer) in self.ask_all::<Vec<Position>>(&request, PATIENCE).await {
            silent.retain(|member| member.name != node.name);
            for (&(partition, ours), theirs) in candidates.iter().zip(answer?) {
                if theirs > ours {
                    partitions.remove(&partition);
                }
            }
        }
        if let Some(node) = silent.first() {
            return Err(Error::silent(node));
        }
        let (asked, own) = (Vec::from_iter(partitions.clone()), BTreeMap::from_iter(candidates));
        for asked in asked.chunks(PARTITIONS_PER_REQUEST_MAX) {
            let gone = self.dropped_abroad(asked).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "partitions that may have left this cell cannot go on yet");
                asked.to_vec()
            });
            // A directory never leaves, and two that have lost their majorities must not wait for each other.
            partitions.retain(|it| it.is_directory() || !gone.contains(it));
            for (partition, theirs) in self.find_members_in(self.other_cells(), asked).await {
                if own.get(&partition).is_some_and(|&ours| theirs.made_at() > ours) {
                    partitions.remove(&partition);
                }
            }
        }
        Ok(partitions)
    }

    /// Corrects the records that still name replicas which this node has gone on without.
    pub async fn report_salvaged(&self) -> Result<()> {
        if self.cluster.held_alone().await.is_empty() {
            return Ok(());
        }
        // The mirror is read first, so that a repair which ends meanwhile is not taken back.
        self.mirror.catch_up(PATIENCE).await?;
        let tenants = self.mirror.tenants();
        let alone = BTreeSet::from_iter(self.cluster.held_alone().await);
        for record in tenants {
            let is_wrong = |it: &&PartitionRecord| it.replicas.len() > 1 && alone.contains(&it.id);
            for partition in record.partitions.iter().filter(is_wrong) {
                let (name, survivor) = (record.name.to_string(), self.cluster.network().me());
                let request =
                    directory::Request::Salvaged { name, partition: partition.id, survivor };
                directory::ask::<()>(&self.cluster, &self.issue(&request).request, PATIENCE)
                    .await?;
            }
        }
        Ok(())
    }
}
