//! What `fleet forget` does for a partition that has lost its majority.
//!
//! One survivor goes on alone (`multiraft/src/host/salvage.rs`), tells the directory so, and is then
//! repaired like any partition with too few replicas. The danger is a replica that only seems to be the
//! last, because it missed its own removal. So every node of the cell that is not forgotten must first
//! say what list of members it knows, and likewise of the other cell if the tenant is changing
//! cells. The rest are asked too, since a mirror that is behind may not know that a tenant has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use rookery_cluster::{Candidate, Claim};
use rookery_layout::PartitionId;
use rookery_runtime::CellId;

use crate::cells::{CellRequest, Sighting, directory_of};
use crate::directory;
use crate::node::agent::{self, Agent, Request};
use crate::node::node_sync::{PARTITIONS_PER_REQUEST_MAX, PATIENCE};
use crate::record::{CellMigration, PartitionRecord};
use crate::{Error, Result};

/// Longer than the requests that the other cell makes meanwhile.
const CELL_PATIENCE: Duration = Duration::from_secs(3);
const POLL_PAUSE: Duration = Duration::from_millis(50);

impl Agent {
    pub async fn salvage(&self) -> Result<()> {
        let mut candidates = self.cluster.salvageable().await;
        if !candidates.is_empty() {
            let listed = self.listed_partitions();
            candidates.retain(|it| listed.contains(&it.partition));
        }
        self.go_on_alone(candidates).await
    }

    /// For partitions that are in use, though the directory has lost their records.
    pub async fn salvage_unlisted(&self, in_use: &[PartitionId]) -> Result<()> {
        if in_use.is_empty() {
            return Ok(());
        }
        let mut candidates = self.cluster.salvageable().await;
        candidates.retain(|it| in_use.contains(&it.partition));
        self.go_on_alone(candidates).await
    }

    async fn go_on_alone(&self, candidates: Vec<Candidate>) -> Result<()> {
        if candidates.is_empty() {
            return Ok(());
        }
        let mut partitions = self.without_better_claims(candidates).await?;
        if partitions.is_empty() {
            return Ok(());
        }
        let details = format!(
            "{} partitions have lost all their other replicas, or too many for a majority, and go on \
             from this node's alone. Commits that it lacked are lost",
            partitions.len()
        );
        self.note_in_audit_log("SALVAGE", &self.me().name, details).await;
        let has_directory = partitions.iter().any(|it| it.is_directory());
        while !partitions.is_empty() {
            self.cluster.salvage(partitions.iter().copied().collect());
            self.cluster.env().sleep(POLL_PAUSE).await;
            let left = self.cluster.salvageable().await.into_iter().map(|it| it.partition);
            partitions = &partitions & &left.collect();
        }
        self.may_hold_alone.store(true, Ordering::Relaxed);
        // It recovers at its first request. Until then it would take over what forgotten nodes do from now on.
        if has_directory {
            _ = self.mirror.catch_up(PATIENCE).await;
        }
        Ok(())
    }

    /// This cell's directory, and the partitions of its tenants, with those that are leaving.
    pub fn listed_partitions(&self) -> BTreeSet<PartitionId> {
        let tenants = [self.mirror.tenants(), self.mirror.departures()].concat();
        let partitions = tenants.iter().flat_map(|record| &record.partitions).map(|it| it.id);
        partitions.chain(self.cell().map(directory_of)).collect()
    }

    /// For each partition that is changing cells, the other cell.
    fn passages(&self) -> BTreeMap<PartitionId, CellId> {
        let mut cells = BTreeMap::new();
        for record in self.mirror.read().passages.values() {
            let cell = record.migration.as_deref().map(|migration| match migration {
                CellMigration::Leaving { to, .. } => to.cell,
                CellMigration::Arriving { offer, .. } => offer.cell,
            });
            cells.extend(record.partitions.iter().filter_map(|it| Some((it.id, cell?))));
        }
        cells
    }

    /// What each node of this cell has of the partitions. All that are not forgotten must answer.
    pub async fn claims_here(&self, partitions: Vec<PartitionId>) -> Result<Vec<Vec<Claim>>> {
        let (mut silent, mut claims) = (self.unforgotten(), Vec::new());
        for (node, answer) in self.ask_all(&Request::Claims(partitions), PATIENCE).await {
            silent.retain(|member| member.name != node.name);
            claims.push(answer?);
        }
        silent.first().map_or(Ok(claims), |node| Err(Error::silent(node)))
    }

    /// The same, of the other cell of a passage.
    async fn claims_in(
        &self,
        cell: CellId,
        partitions: Vec<PartitionId>,
    ) -> Result<Vec<Vec<Claim>>> {
        self.ask_cell(cell, &CellRequest::Claims(partitions), CELL_PATIENCE).await
    }

    /// SALVAGE-2.
    async fn without_better_claims(
        &self,
        candidates: Vec<Candidate>,
    ) -> Result<BTreeSet<PartitionId>> {
        let all = Vec::from_iter(candidates.iter().map(|it| it.partition));
        let mut claims: BTreeMap<PartitionId, Vec<Claim>> = BTreeMap::new();
        let mut note = |asked: &[PartitionId], answers: Vec<Vec<Claim>>| {
            for (&partition, claim) in answers.into_iter().flat_map(|it| asked.iter().zip(it)) {
                claims.entry(partition).or_default().push(claim);
            }
        };
        note(&all, self.claims_here(all.clone()).await?);
        // A late order may have left a member in another cell, though the tenant is not changing cells.
        let (mates, mut strangers) = (self.mates(), self.cluster.network().linked());
        strangers.retain(|node| {
            !mates.contains(node) && candidates.iter().any(|it| it.has_member(node.id))
        });
        for node in strangers {
            let request = Request::Claims(all.clone());
            note(&all, vec![agent::ask(&self.cluster, &node, &request, PATIENCE).await?]);
        }
        let (mut partitions, passages) = (BTreeSet::from_iter(all.clone()), self.passages());
        for &cell in BTreeSet::from_iter(all.iter().filter_map(|it| passages.get(it))) {
            if self.is_given_up(cell).await == Ok(true) {
                continue;
            }
            let mut asked = all.clone();
            asked.retain(|it| passages.get(it) == Some(&cell));
            match self.claims_in(cell, asked.clone()).await {
                Ok(answers) => note(&asked, answers),
                Err(error) => {
                    tracing::warn!(%error, %cell, "partitions that are changing cells cannot go on yet");
                    partitions.retain(|it| !asked.contains(it));
                }
            }
        }
        let judge = |it: &Candidate| Some((it.partition, it.judge(claims.get(&it.partition)?)?));
        let own = BTreeMap::from_iter(candidates.iter().filter_map(judge));
        partitions.retain(|it| own.contains_key(it));
        let asked = Vec::from_iter(partitions.clone());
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
        let alone = BTreeSet::from_iter(self.cluster.held_alone().await);
        if alone.is_empty() {
            return Ok(());
        }
        // The records are read first, so that a repair which ends meanwhile is not taken back.
        self.mirror.catch_up(PATIENCE).await?;
        let here = self.cell().unwrap_or(CellId::FIRST);
        let mut tenants = Vec::from_iter(self.mirror.tenants().into_iter().map(|it| (here, it)));
        let mut outcome = Ok(());
        for left in self.mirror.departures() {
            let is_concerned = left.partitions.iter().any(|it| alone.contains(&it.id));
            let Some(cell) = left.leaving_for().filter(|_| is_concerned) else { continue };
            let find = CellRequest::Find { name: left.name.to_string(), id: None };
            match self.ask_cell::<Option<Sighting>>(cell, &find, CELL_PATIENCE).await {
                Ok(Some(seen)) if seen.record.id == left.id => {
                    tenants.push((cell, seen.record.into()))
                }
                // It has yet to be taken in there.
                _ => outcome = Err(Error::silent_cell(cell)),
            }
        }
        let alone = BTreeSet::from_iter(self.cluster.held_alone().await);
        for (cell, record) in tenants {
            let is_wrong = |it: &&PartitionRecord| it.replicas.len() > 1 && alone.contains(&it.id);
            for partition in record.partitions.iter().filter(is_wrong) {
                let (name, survivor) = (record.name.to_string(), self.cluster.network().me());
                let request =
                    directory::Request::Salvaged { name, partition: partition.id, survivor };
                self.ask_directory::<()>(cell, &request, PATIENCE).await?;
            }
        }
        outcome
    }
}
