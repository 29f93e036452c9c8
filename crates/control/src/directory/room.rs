//! Whether the nodes have room for what an order would bring them, judged before anything changes.
//!
//! It is an estimate: rows are counted before compression, and a new layout is taken to be even. A
//! node that does not answer is not held against the order, since its replica is only filled later.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, NodeInfo};

use super::Office;
use crate::placement::Fleet;
use crate::record::{PartitionRecord, TenantRecord};
use crate::{Error, Result, agent};

const SURVEY_PATIENCE: Duration = Duration::from_secs(2);
/// What leaves a node frees its room only once it is compacted. Until then this much of what arrives
/// needs room of its own.
const SLACK_PERCENT: u64 = 25;

/// How large some partitions are, and how much more each node can hold.
pub struct Room {
    sizes: BTreeMap<PartitionId, u64>,
    nodes: Vec<(NodeInfo, u64)>,
}

#[derive(Default)]
struct Traffic {
    arriving_bytes: u64,
    leaving_bytes: u64,
}

impl Office {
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

    async fn room(&self, sizes: BTreeMap<PartitionId, u64>) -> Room {
        let answers = self.agent().ask_all(&agent::Request::Room, SURVEY_PATIENCE).await;
        let nodes = answers.into_iter().filter_map(|(node, room)| Some((node, room.ok()?)));
        Room { sizes, nodes: nodes.collect() }
    }
}

impl Room {
    /// `record` has the partitions of both the old scheme and the new, whose ids are `kept`.
    pub fn admit_split(&self, record: &TenantRecord, kept: &[PartitionId]) -> Result<()> {
        let share_bytes = self.sizes.values().sum::<u64>() / kept.len() as u64;
        let mut traffic = BTreeMap::<NodeId, Traffic>::new();
        for partition in record.serving() {
            let after = if kept.contains(&partition.id) { share_bytes } else { 0 };
            for &node in &partition.replicas {
                let traffic = traffic.entry(node).or_default();
                traffic.arriving_bytes += after.saturating_sub(self.size(partition));
                traffic.leaving_bytes += self.size(partition).saturating_sub(after);
            }
        }
        self.admit(&traffic)
    }

    pub fn admit_move(&self, partition: &PartitionRecord, voters: &[NodeId]) -> Result<()> {
        let newcomers = voters.iter().filter(|node| !partition.replicas.contains(node));
        let traffic = || Traffic { arriving_bytes: self.size(partition), leaving_bytes: 0 };
        self.admit(&newcomers.map(|&node| (node, traffic())).collect())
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
        let traffic = Traffic { arriving_bytes, leaving_bytes: 0 };
        traffic.fit_into("the nodes that could take its replicas", room_bytes)
    }

    fn size(&self, partition: &PartitionRecord) -> u64 {
        self.sizes.get(&partition.id).copied().unwrap_or_default()
    }

    fn admit(&self, traffic: &BTreeMap<NodeId, Traffic>) -> Result<()> {
        self.nodes.iter().try_for_each(|(node, room_bytes)| match traffic.get(&node.id) {
            Some(traffic) => traffic.fit_into(&format!("node {}", node.name), *room_bytes),
            None => Ok(()),
        })
    }
}

impl Traffic {
    fn fit_into(&self, place: &str, room_bytes: u64) -> Result<()> {
        let needed_bytes = self.arriving_bytes.saturating_sub(self.leaving_bytes)
            + self.arriving_bytes * SLACK_PERCENT / 100;
        if needed_bytes <= room_bytes {
            return Ok(());
        }
        let [needed, free] = [needed_bytes, room_bytes].map(|it| ByteSize(it).display().si());
        Err(Error::Refused(format!(
            "there is no room on {place}: {needed} is needed, and {free} is free; add a node, or \
             free some of the disk"
        )))
    }
}
