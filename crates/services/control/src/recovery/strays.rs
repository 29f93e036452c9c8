//! Reconciling what a node believes about partitions with what the directories record.
//!
//! A replica learns of changes only from the members that it knows, and those may all be gone, or out
//! of reach in another cell. And a directory's record says what was ordered, while the members follow
//! whichever order came last, even one from a steward that had been replaced. So every few seconds a
//! node looks for *strays*: partitions that it holds or is recalling though its mirror does not give
//! them to it, and those whose members are not the ones on record. It asks every cell about them.
//!
//! STRAY-1. One that no database has is ended here (`disposal.rs`), and is no longer waited for.
//! STRAY-2. Its recorded holders say who the members are. That list is judged like any that a peer
//!     sends, so a mirror that is behind can cost no replica that is needed.
//! STRAY-3. If the record cannot account for the latest list, the directory notes who holds the
//!     partition, and moves it back. That is an ordinary move, and keeps R13 like any other.
//!
//! No record lists a directory's own replicas, so their nodes ask its leader for the members.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::Members;
use rookery_layout::PartitionId;
use rookery_runtime::CellId;
use serde::{Deserialize, Serialize};

use crate::cells::{CellRequest, directory_of};
use crate::directory;
use crate::node::agent::{self, Agent};
use crate::node::node_sync::{PARTITIONS_PER_REQUEST_MAX, PATIENCE};
use crate::record::TenantRecord;

/// A stray is traced once it has been seen twice. A move usually explains it much sooner.
const LOOK_INTERVAL: Duration = Duration::from_secs(8);
/// Longer than the requests that the other cell makes meanwhile.
const CELL_PATIENCE: Duration = Duration::from_secs(5);

/// Partitions, each with the latest members that some node knows.
pub type Lists = Vec<(PartitionId, Members)>;

/// What one cell knows of some partitions.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fates {
    /// Always empty. Only a directory's own answer ends a replica.
    dropped: Vec<PartitionId>,
    members: Lists,
}

pub async fn watch(agent: Arc<Agent>) {
    let mut seen_before = BTreeSet::new();
    loop {
        agent.cluster.env().sleep(LOOK_INTERVAL).await;
        if !agent.mirror.has_caught_up() {
            continue;
        }
        let (mut strays, directory) =
            (agent.cluster.known_members().await, agent.cell().map(directory_of));
        if let Some((directory, _)) = strays.iter().find(|(id, _)| Some(*id) == directory) {
            agent.trace_directory(*directory).await;
        }
        strays.retain(|(id, members)| Some(*id) != directory && agent.is_stray(*id, members));
        let seen = strays.iter().map(|&(id, _)| id).collect();
        strays.retain(|(id, _)| seen_before.contains(id));
        seen_before = seen;
        for strays in strays.chunks(PARTITIONS_PER_REQUEST_MAX) {
            agent.trace(strays).await;
        }
        if !strays.is_empty() {
            _ = agent.dispose_of_strangers().await;
        }
    }
}

impl Agent {
    fn is_stray(&self, partition: PartitionId, members: &Members) -> bool {
        self.mirror.read().own.get(&partition).is_none_or(|it| it.disagrees(partition, members))
    }

    async fn trace_directory(&self, directory: PartitionId) {
        let asked = directory::ask(&self.cluster, &directory::Request::Members, PATIENCE);
        if let Ok(members) = asked.await {
            self.cluster.hear_members(directory, members);
        }
    }

    async fn ask_fates(&self, cells: Vec<CellId>, strays: Lists) -> impl Iterator<Item = Fates> {
        let answers = self.ask_cells(cells, &CellRequest::Trace(strays), CELL_PATIENCE).await;
        answers.into_iter().flat_map(|(_, fates)| fates)
    }

    /// The members of those of `partitions` whose holders answer, in whichever cell.
    pub async fn find_members(&self, partitions: &[PartitionId]) -> Lists {
        self.find_members_in(self.cells(), partitions).await
    }

    pub async fn find_members_in(&self, cells: Vec<CellId>, partitions: &[PartitionId]) -> Lists {
        let unknown = partitions.iter().map(|&partition| (partition, Members::default())).collect();
        latest(self.ask_fates(cells, unknown).await.flat_map(|fates| fates.members))
    }

    async fn trace(&self, strays: &[(PartitionId, Members)]) {
        for Fates { members, .. } in self.ask_fates(self.cells(), strays.to_vec()).await {
            for (partition, members) in members {
                self.cluster.hear_members(partition, members);
            }
        }
    }

    /// Whoever does not answer is left out, since the question will be asked again.
    pub async fn trace_here(&self, strays: Lists) -> Fates {
        let partitions = Vec::from_iter(strays.iter().map(|&(id, _)| id));
        // Read before the members, so that a move which ends meanwhile shows in the record.
        let (tenants, mut mates) = (self.tenants_of(&partitions), self.mates());
        let recorded = tenants.iter().filter_map(|(&id, tenant)| tenant.partition(id));
        let holders = BTreeSet::from_iter(recorded.flat_map(|partition| partition.holders()));
        mates.retain(|node| holders.contains(&node.id));
        let ask_members = agent::Request::Members(partitions);
        let lists = mates
            .iter()
            .map(|node| agent::ask::<Lists>(&self.cluster, node, &ask_members, PATIENCE));
        let lists = join_all(lists).await.into_iter().flatten().flatten().chain(strays);
        let members = latest(lists.filter(|(_, members)| members.since > 0));
        let reports = members.iter().filter_map(|(partition, members)| {
            let tenant = tenants.get(partition).filter(|it| it.disagrees(*partition, members))?;
            Some(self.report_disagreement(tenant, *partition, members))
        });
        join_all(reports).await;
        Fates { dropped: Vec::new(), members }
    }

    fn tenants_of(&self, partitions: &[PartitionId]) -> BTreeMap<PartitionId, Arc<TenantRecord>> {
        let (wanted, mirror) = (BTreeSet::from_iter(partitions), self.mirror.read());
        let all = mirror.tenants.values().flat_map(|it| it.partitions.iter().zip(repeat(it)));
        all.filter(|(it, _)| wanted.contains(&it.id)).map(|(it, of)| (it.id, of.clone())).collect()
    }

    /// STRAY-3.
    async fn report_disagreement(&self, tenant: &TenantRecord, id: PartitionId, members: &Members) {
        let (name, moves_done) = (tenant.name.to_string(), tenant.moves_done);
        let members = members.clone();
        let request = directory::Request::MoveBack { name, moves_done, partition: id, members };
        _ = directory::ask::<()>(&self.cluster, &request, PATIENCE).await;
    }
}

/// The latest list of each partition.
pub fn latest(lists: impl Iterator<Item = (PartitionId, Members)>) -> Lists {
    let mut lists = Vec::from_iter(lists);
    lists.sort_by_key(|(partition, members)| (*partition, std::cmp::Reverse(members.made_at())));
    lists.dedup_by_key(|(partition, _)| *partition);
    lists
}
