//! Whether the nodes have room for what an order would bring them, judged before anything changes.
//!
//! It is an estimate: rows are counted before compression, and a new layout is taken to be even. A
//! node that does not answer is not held against the order, since its replica is only filled later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, NodeInfo};

use super::{DirectoryLeader, Restore};
use crate::node::agent;
use crate::placement::{Fleet, REPLICAS};
use crate::record::{PartitionRecord, TenantRecord};
use crate::{Error, Result};

const SURVEY_PATIENCE: Duration = Duration::from_secs(2);
const SHORTAGE_INTERVAL: Duration = Duration::from_millis(250);
/// What arrives is first in the log, and in files that are yet to be compacted.
const SLACK_PERCENT: u64 = 25;
/// A split leaves each node this much, or the slack of its whole tenant if that is less.
const RESERVE_BYTES_MAX: u64 = 2 << 30;

/// How large some partitions are, and how much more each node can hold.
pub struct Room {
    sizes: BTreeMap<PartitionId, u64>,
    nodes: Vec<(NodeInfo, u64)>,
}

/// A backup that is to be restored, and the room that the nodes have for it.
pub struct Arrival {
    /// What one replica of one of its partitions needs.
    share_bytes: u64,
    partitions: u64,
    nodes: Vec<(NodeInfo, u64)>,
}

impl DirectoryLeader {
    /// It asks other nodes, so call it before taking locks.
    pub(super) async fn room_for_restore(&self, restore: &Restore) -> Arrival {
        let (partitions, nodes) =
            (restore.partitions as u64, self.room(BTreeMap::new()).await.nodes);
        Arrival { share_bytes: with_slack(restore.stored_bytes / partitions), partitions, nodes }
    }

    /// It asks other nodes, so call it before taking locks.
    pub(super) async fn room_for_tenant(&self, name: &str) -> Room {
        let Some(record) = self.agent().mirror.tenant(name) else {
            return self.room(BTreeMap::new()).await;
        };
        let (home, hints) = (record.home().id, Vec::from_iter(record.home().holders()));
        let report = self.directory.coordinator.report(home, &hints, SURVEY_PATIENCE).await;
        let reports = report.into_iter().flat_map(|report| report.partitions);
        self.room(reports.filter_map(|(id, seen)| Some((id, seen?.1.used_bytes))).collect()).await
    }

    /// Resolves, with the reason, once a node that a split is filling is short of room. One whose disk
    /// is full would refuse its tenants' writes.
    pub(super) async fn await_shortage(
        &self,
        record: &TenantRecord,
        targets: &[PartitionId],
    ) -> String {
        let filling = record.serving().filter(|it| targets.contains(&it.id));
        let (nodes, mut reserve_bytes) =
            (BTreeSet::from_iter(filling.flat_map(PartitionRecord::holders)), 0);
        loop {
            self.cluster().env().sleep(SHORTAGE_INTERVAL).await;
            if reserve_bytes == 0 {
                reserve_bytes = self.room_for_tenant(&record.name).await.reserve_bytes();
            }
            let ask = async |node: NodeInfo| {
                let room =
                    agent::ask(self.cluster(), &node, &agent::Request::Room, SHORTAGE_INTERVAL);
                room.await.ok().filter(|&free: &u64| free < reserve_bytes).zip(Some(node))
            };
            let asks =
                self.agent().mates().into_iter().filter(|it| nodes.contains(&it.id)).map(ask);
            if let Some((free_bytes, node)) =
                join_all(Vec::from_iter(asks)).await.into_iter().flatten().next()
            {
                let (node, free) = (node.name, ByteSize(free_bytes).display().si());
                return format!(
                    "there was no room on node {node}, where only {free} was left; add a node, or free \
                     some of the disk"
                );
            }
        }
    }

    /// Sizes are as they were last measured, so that no partition is woken.
    pub(super) async fn room_for_all(&self) -> Room {
        let tenants = self.agent().mirror.tenants();
        let ids = tenants.iter().flat_map(|record| record.serving()).map(|it| it.id);
        let sizes = {
            let census = self.directory.census.lock();
            ids.filter_map(|id| Some((id, census.profile(id)?.stored_bytes))).collect()
        };
        self.room(sizes).await
    }

    /// Of the nodes that answer.
    pub(super) async fn free_bytes(&self) -> BTreeMap<NodeId, u64> {
        let nodes = self.room(BTreeMap::new()).await.nodes;
        nodes.into_iter().map(|(node, bytes)| (node.id, bytes)).collect()
    }

    async fn room(&self, sizes: BTreeMap<PartitionId, u64>) -> Room {
        let answers = self.agent().ask_all(&agent::Request::Room, SURVEY_PATIENCE).await;
        let nodes = answers.into_iter().filter_map(|(node, room)| Some((node, room.ok()?)));
        Room { sizes, nodes: nodes.collect() }
    }
}

impl Room {
    /// `record` has the partitions of both the old scheme and the new, whose ids are `kept`. Each is
    /// taken to get an even share. Its former rows go only after the handover, and so make no room.
    pub fn admit_split(&self, record: &TenantRecord, kept: &[PartitionId]) -> Result<()> {
        let share_bytes = self.sizes.values().sum::<u64>() / kept.len() as u64;
        // Only the move can tell. If it is not small and does not fit, it is called off.
        let may_be_small = self.sizes.keys().copied().eq(BTreeSet::from_iter(kept.iter().copied()));
        let mut arriving = BTreeMap::<NodeId, u64>::new();
        for partition in record.serving().filter(|it| kept.contains(&it.id)) {
            let bytes =
                share_bytes.saturating_sub(if may_be_small { self.size(partition) } else { 0 });
            partition.replicas.iter().for_each(|&it| *arriving.entry(it).or_default() += bytes);
        }
        let needed = |bytes| with_slack(bytes).max(bytes + self.reserve_bytes());
        self.admit(&arriving.into_iter().map(|(node, bytes)| (node, needed(bytes))).collect())
    }

    pub fn admit_move(&self, partition: &PartitionRecord, voters: &[NodeId]) -> Result<()> {
        let newcomers = voters.iter().filter(|node| !partition.replicas.contains(node));
        self.admit(&newcomers.map(|&node| (node, with_slack(self.size(partition)))).collect())
    }

    /// The replicas of a drained node may go to any node that is open, so their room is pooled.
    pub fn admit_drain<'a>(
        &self,
        fleet: &Fleet,
        node: NodeId,
        partitions: impl Iterator<Item = &'a PartitionRecord>,
    ) -> Result<()> {
        let (mut arriving_bytes, mut heirs) = (0, Vec::new());
        for partition in partitions.filter(|it| it.destined().contains(&node)) {
            arriving_bytes += self.size(partition);
            let is_free = |id: &NodeId| !partition.destined().contains(id) && !heirs.contains(id);
            let open = fleet.nodes().filter(|it| it.is_open()).map(|it| it.id());
            heirs.extend(Vec::from_iter(open.filter(is_free)));
        }
        let rooms = self.nodes.iter().filter(|(node, _)| heirs.contains(&node.id));
        let room_bytes = rooms.fold(0, |sum: u64, (_, bytes)| sum.saturating_add(*bytes));
        fit(with_slack(arriving_bytes), "the nodes that could take its replicas", room_bytes)
    }

    fn reserve_bytes(&self) -> u64 {
        RESERVE_BYTES_MAX.min(self.sizes.values().sum::<u64>() * SLACK_PERCENT / 100)
    }

    fn size(&self, partition: &PartitionRecord) -> u64 {
        self.sizes.get(&partition.id).copied().unwrap_or_default()
    }

    fn admit(&self, needs: &BTreeMap<NodeId, u64>) -> Result<()> {
        self.nodes.iter().try_for_each(|(node, room_bytes)| match needs.get(&node.id) {
            Some(&needed_bytes) => fit(needed_bytes, &format!("node {}", node.name), *room_bytes),
            None => Ok(()),
        })
    }
}

impl Arrival {
    /// A node can take one replica of each partition, and as many as it has room for.
    pub fn admit(&self) -> Result<()> {
        let places = |room_bytes: u64| (room_bytes / self.share_bytes.max(1)).min(self.partitions);
        let wanted = self.partitions * REPLICAS.min(self.nodes.len()) as u64;
        if self.nodes.iter().map(|node| places(node.1)).sum::<u64>() >= wanted {
            return Ok(());
        }
        let needed = ByteSize(self.share_bytes * self.partitions).display().si();
        Err(Error::Refused(format!(
            "the fleet has no room for the backup, of which each replica needs {needed}; add nodes, or \
             free some of their disks"
        )))
    }

    pub fn mark_full(&self, fleet: &mut Fleet) {
        let is_short = |id| self.nodes.iter().any(|it| it.0.id == id && it.1 < self.share_bytes);
        fleet.nodes_mut().for_each(|node| node.is_full |= is_short(node.id()));
    }
}

fn with_slack(arriving_bytes: u64) -> u64 {
    arriving_bytes + arriving_bytes * SLACK_PERCENT / 100
}

fn fit(needed_bytes: u64, place: &str, room_bytes: u64) -> Result<()> {
    if needed_bytes <= room_bytes {
        return Ok(());
    }
    let [needed, free] = [needed_bytes, room_bytes].map(|it| ByteSize(it).display().si());
    Err(Error::Refused(format!(
        "there is no room on {place}: {needed} is needed, and {free} is free; add a node, or free \
         some of the disk"
    )))
}
