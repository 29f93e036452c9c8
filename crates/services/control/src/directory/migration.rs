//! A tenant's *passage* from one cell to another.
//!
//! The record goes first, and the replicas follow by ordinary moves: to its new steward, the old
//! cell's nodes are *visitors* that are being drained. Transactions notice no more than of any move.
//!
//! C1. The old directory gives the tenant up in one commit, which cannot be undone. From then on it
//!     changes nothing of the record, and whoever leads it keeps offering it to the new one. Only the
//!     loss of a whole cell ends a passage in another way (`root/losses.rs`).
//! C2. The new directory takes it in one commit, and remembers the offer's stamp for good. So an
//!     offer that is repeated or was held up never brings back a tenant that has since gone.
//! C3. The old cell hands on the name's deed. Only after that may the tenant move again, or the
//!     next cell would give away a deed that it does not have yet.
//! C4. The old directory never records the end of the partitions. Its nodes ask the new one about them.
//! C5. The new directory remembers for good that it took them. So it can tell a node of an earlier
//!     cell, which missed its replica's removal, that it has since dropped them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::IndexId;
use rookery_layout::{PartitionId, TenantId};
use rookery_packer::{Amounts, Demand, Profile, Resource};
use rookery_runtime::{CellId, NodeId, NodeInfo, UnixMicros};
use serde::{Deserialize, Serialize};

use super::root::OwnershipChange;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use super::watching::Ledger;
use super::{DirectoryLeader, NameOwnership, Request, RootRequest};
use crate::node::node_sync::PATIENCE;
use crate::placement::REPLICAS;
use crate::record::{Author, CellMigration, Change, Provenance, Subject, TenantRecord};
use crate::{Error, Result};

/// From a tenant that has ever come from another cell to its [`Arrivals`].
const ARRIVALS: IndexId = IndexId(SUBJECTS.0 + 12);
/// The partitions that have ever come from another cell.
const ADOPTED: IndexId = IndexId(SUBJECTS.0 + 16);

/// The pause between enquiries doubles between these.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The autopilot sends no tenant on that has come this lately.
const SOJOURN_MIN: Duration = Duration::from_secs(3600);

/// Where a tenant is to go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    pub cell: CellId,
    /// A partition, and the node there that is to lead it.
    pub lead: Option<(PartitionId, String)>,
}

/// All that a directory knows of a tenant.
#[derive(Debug, Serialize, Deserialize)]
pub struct TenantRows {
    record: TenantRecord,
    nodes: Vec<NodeInfo>,
    provenance: Option<Provenance>,
    ledger: Option<Ledger>,
    profiles: Vec<(PartitionId, Profile)>,
    retired_for: Vec<(PartitionId, Duration)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Arrivals {
    /// Of the latest offer from each cell.
    stamps: BTreeMap<CellId, u64>,
    latest_at: UnixMicros,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Enquiry {
    name: String,
    id: TenantId,
    offer: NameOwnership,
    /// The deed has been handed on.
    is_deeded: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Progress {
    /// With the deed that the new cell is to have.
    Underway(NameOwnership),
    Arrived,
    Dropped,
    /// It has been dropped and is kept, so the passage goes on under another name (DROP-1).
    Kept,
}

/// The old cell's part.
impl DirectoryLeader {
    pub(super) async fn order_passage(
        &self,
        name: &str,
        id: TenantId,
        to: Destination,
        by: Author,
    ) -> Result<TenantRecord> {
        let (mut rows, seen) = self.lock_tenant(name, |it| it.id == id).await?;
        if to.cell == self.cell() {
            return rows.conclude(Ok(seen)).await;
        } else if !self.may_leave(&mut rows, &seen, by).await? {
            return rows.conclude(Err(Error::busy(name))).await;
        }
        drop(rows);
        let luggage = Box::new(self.pack_luggage(&seen).await?);
        let welcome = Request::Welcome { luggage, by };
        self.agent().ask_directory::<()>(to.cell, &welcome, PATIENCE).await?;

        let (mut rows, mut record) = self.lock_tenant(name, |it| it.id == id).await?;
        if !self.may_leave(&mut rows, &record, by).await? {
            return rows.conclude(Err(Error::busy(name))).await;
        }
        if by == Author::Operator {
            record.ordered_at = self.cluster().env().wall_clock();
        }
        self.monitoring().book(&mut rows, &record).await?;
        tracing::info!(name, to = %to.cell, "a tenant leaves its cell");
        record.migration =
            Some(Box::new(CellMigration::Leaving { to, offer: self.stamp(&mut rows)? }));
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        self.nudge_steward();
        Ok(record)
    }

    async fn may_leave(&self, rows: &mut Rows, record: &TenantRecord, by: Author) -> Result<bool> {
        let arrivals: Option<Arrivals> =
            rows.get(ARRIVALS, &record.id.0.to_be_bytes(), SHARED).await?;
        let lately = self.cluster().env().wall_clock() - SOJOURN_MIN;
        let is_new = arrivals.is_some_and(|it| it.latest_at > lately);
        let is_at_rest =
            !record.is_moving() && record.partitions.iter().all(|it| it.moving.is_none());
        Ok(is_at_rest
            && !record.is_restoring()
            && (by == Author::Operator || !is_new && self.may_order(rows, record, by).await?))
    }

    async fn pack_luggage(&self, record: &TenantRecord) -> Result<TenantRows> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let mut nodes = Vec::from_iter(rows.members(SHARED).await?.into_iter().map(|it| it.info));
        nodes.retain(|node| record.holders().any(|holder| holder == node.id));
        let (provenance, ledger) =
            (rows.provenance(record.id).await?, rows.ledger(record.id).await?);
        let mut profiles = Vec::new();
        for id in record.serving().map(|partition| partition.id) {
            let measured = self.directory.census.lock().profile(id).cloned();
            profiles.extend(measured.or(rows.profile(id).await?).map(|profile| (id, profile)));
        }
        let mut retired_for = Vec::new();
        for id in record.retired() {
            retired_for.push((id, rows.retired_for(id).await?));
        }
        Ok(TenantRows { record: record.clone(), nodes, provenance, ledger, profiles, retired_for })
    }

    /// The record may be from a mirror that is behind, since no step of it can do harm twice.
    pub(super) async fn see_off(self, record: Arc<TenantRecord>) -> Result<()> {
        let Some(CellMigration::Leaving { to, offer }) = record.migration.as_deref() else {
            return Ok(());
        };
        let (agent, name) = (self.agent(), record.name.to_string());
        if agent.is_given_up(to.cell).await? {
            return self.call_off_passage(&record).await;
        }
        let adopt = Request::Adopt(Box::new(self.pack_luggage(&record).await?));
        agent.ask_directory::<()>(to.cell, &adopt, PATIENCE).await?;
        let (mut is_deeded, mut pause) = (false, PAUSE_MIN);
        loop {
            let enquiry = Enquiry { name: name.clone(), id: record.id, offer: *offer, is_deeded };
            match agent.ask_directory(to.cell, &Request::Enquire(enquiry), PATIENCE).await? {
                Progress::Underway(deed) if !is_deeded => {
                    let handover =
                        OwnershipChange { name: name.clone(), by: *offer, to: Some(deed) };
                    agent
                        .ask_root::<Option<NameOwnership>>(RootRequest::Convey(handover), PATIENCE)
                        .await?;
                    is_deeded = true;
                }
                Progress::Underway(_) => self.cluster().env().sleep(pause).await,
                Progress::Arrived => return self.close_file(&record, false).await,
                Progress::Kept => return self.note_dropped_on_arrival(&record).await,
                Progress::Dropped => return self.close_file(&record, true).await,
            }
            pause = PAUSE_MAX.min(pause * 2);
        }
    }

    pub(super) async fn close_file(&self, left: &TenantRecord, was_dropped: bool) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let is_same = |now: &TenantRecord| now.id == left.id && now.migration == left.migration;
        if rows.record(&left.name).await?.filter(is_same).is_none() {
            return Ok(());
        }
        rows.take_ledger(left.id).await?;
        if was_dropped {
            return self.delete_rows(rows, left.clone()).await;
        }
        for partition in &left.partitions {
            rows.remove_profile(partition.id).await?;
            rows.set_retired_for(partition.id, None).await?;
        }
        rows.take_provenance(left.id).await?;
        rows.set_cancellation(left.id, None).await?;
        let (subject, at) = (Subject::Tenant(left.name.clone()), self.cluster().env().wall_clock());
        rows.publish(&self.directory.feed, Change::Removed { subject, at }).await
    }
}

/// The new cell's part.
impl DirectoryLeader {
    /// Whether there is room, before anything is decided. An operator is refused only for space.
    pub(super) fn welcome(&self, luggage: &TenantRows, by: Author) -> Result<()> {
        let refuse = |what| {
            Err(Error::Refused(format!(
                "cell {} is short of {what}; add nodes, or choose another",
                self.cell()
            )))
        };
        // Else a replica would have nowhere to go, and a passage cannot be called off.
        let fleet = self.fleet_with(self.mirrored_members(), &luggage.nodes);
        let is_visitor = |id: &NodeId| luggage.nodes.iter().any(|node| node.id == *id);
        if fleet.nodes().filter(|it| it.is_open() && it.is_alive()).count() < REPLICAS
            || luggage.record.serving().any(|it| fleet.mend(&it.replicas).iter().any(is_visitor))
        {
            return refuse("nodes that are up, in as many zones".to_owned());
        }
        let (now, tps) = (self.directory.census.lock().now(), luggage.record.quota.tps);
        let demands = luggage.profiles.iter().filter_map(|(_, it)| Demand::measured(it, now, tps));
        let demands: Vec<Demand> = demands.collect();
        let add = |one: Amounts, other| one.zip(other, |one, other| one + other);
        let replicas = demands.iter().flat_map(|it| (0..REPLICAS).map(|seat| it.peak(seat == 0)));
        let needed = replicas.fold(Amounts::default(), add);
        let spare = self
            .autopilot()
            .packing()
            .outlooks
            .values()
            .map(|(capacity, it)| capacity.spare(it.lasting_use))
            .reduce(add);
        let is_short = |resource: &Resource| {
            (by != Author::Operator || *resource == Resource::Storage)
                && spare.is_some_and(|spare| needed.of(*resource) > spare.of(*resource))
        };
        match Resource::ALL.into_iter().find(is_short) {
            Some(resource) => refuse(resource.to_string()),
            None if by == Author::Operator || demands.iter().all(|it| self.has_room_for(it)) => {
                Ok(())
            }
            None => refuse("nodes with room".to_owned()),
        }
    }

    pub(super) async fn adopt(&self, luggage: TenantRows) -> Result<()> {
        let TenantRows { mut record, nodes: visitors, provenance, ledger, profiles, retired_for } =
            luggage;
        let Some(CellMigration::Leaving { to, offer }) = record.migration.take().map(|it| *it)
        else {
            return Err(Error::Invalid("the tenant has not been given up".into()));
        };
        let (mut rows, key) = (Rows::locking(&self.leader).await?, record.id.0.to_be_bytes());
        let namesake = rows.record(&record.name).await?;
        let mut arrivals: Arrivals = rows.get(ARRIVALS, &key, EXCLUSIVE).await?.unwrap_or_default();
        if arrivals.stamps.get(&offer.cell).is_some_and(|&stamp| stamp >= offer.stamp) {
            return rows.conclude(Ok(())).await;
        }
        // LOSS-2. The name or the tenant may be another cell's by now.
        if self.agent().is_given_up(offer.cell).await? {
            return Err(Error::given_up(offer.cell));
        } else if namesake.is_some_and(|it| it.id != record.id) {
            // That one has left and been dropped, which this directory is about to hear.
            return Err(Error::Unavailable(
                "an earlier tenant of that name is still leaving".into(),
            ));
        }
        arrivals.stamps.insert(offer.cell, offer.stamp);
        arrivals.latest_at = self.cluster().env().wall_clock();
        rows.set(ARRIVALS, &key, Some(&arrivals)).await?;
        for partition in &record.partitions {
            rows.adopt_partition(partition.id).await?;
            rows.set(ADOPTED, &partition.id.0.to_be_bytes(), Some(&())).await?;
        }
        for (partition, waited) in retired_for {
            rows.set_retired_for(partition, Some(waited)).await?;
        }
        for (partition, profile) in profiles {
            rows.set_profile(partition, &profile).await?;
            self.directory.census.lock().adopt(partition, profile);
        }
        if let Some(ledger) = ledger {
            rows.take_ledger(record.id).await?;
            rows.put_ledger(&ledger).await?;
        }
        if let Some(provenance) = provenance {
            rows.set_provenance(record.id, &provenance).await?;
        }
        if let Some((id, node)) = to.lead
            && let Some(partition) = record.partition_mut(id)
        {
            let fleet = self.fleet_with(rows.members(SHARED).await?, &visitors);
            let voters = fleet.mend(&partition.replicas);
            if let Ok(wanted) =
                fleet.named(&node).and_then(|to| fleet.move_to(&voters, voters[0], to))
            {
                partition.steer(wanted);
            }
        }
        record.migration = Some(Box::new(CellMigration::Arriving { offer, visitors }));
        rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
        self.nudge_steward();
        Ok(())
    }

    /// C5.
    pub(super) async fn dropped(&self, partitions: Vec<PartitionId>) -> Result<Vec<PartitionId>> {
        let (mut rows, mut dropped) = (Rows::snapshot(&self.leader)?, Vec::new());
        for partition in partitions {
            let adopted: Option<()> = rows.get(ADOPTED, &partition.0.to_be_bytes(), SHARED).await?;
            if adopted.is_some() && !rows.has_partition(partition).await? {
                dropped.push(partition);
            }
        }
        rows.conclude(Ok(dropped)).await
    }

    pub(super) async fn enquire(&self, enquiry: Enquiry) -> Result<Progress> {
        let Enquiry { name, id, offer: asked, is_deeded } = enquiry;
        let mut rows = Rows::locking(&self.leader).await?;
        let is_this_passage = |record: &TenantRecord| matches!(record.migration.as_deref(), Some(CellMigration::Arriving { offer, .. }) if *offer == asked);
        let record = rows.record_even_if_dropped(&name, id).await?;
        let Some(mut record) = record.filter(is_this_passage) else {
            let lives = rows.has_partition(PartitionId(id.0)).await?;
            return rows
                .conclude(Ok(if lives { Progress::Arrived } else { Progress::Dropped }))
                .await;
        };
        if *record.name != name {
            return rows.conclude(Ok(Progress::Kept)).await;
        } else if !is_deeded || record.is_on_visitors() {
            let deed = self.stamp(&mut rows)?;
            return rows.conclude(Ok(Progress::Underway(deed))).await;
        }
        tracing::info!(name, from = %asked.cell, "a tenant has arrived in another cell");
        (record.migration, record.moves_done) = (None, record.moves_done + 1);
        rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
        Ok(Progress::Arrived)
    }
}

impl Rows {
    /// Whether the tenant has ever come from another cell.
    pub(super) async fn has_arrived(&mut self, tenant: TenantId) -> Result<bool> {
        Ok(self.get::<()>(ADOPTED, &tenant.0.to_be_bytes(), SHARED).await?.is_some())
    }

    /// C2, C5. For a tenant that a recovery lists, and whose arrival may be among the commits that were lost.
    pub(super) async fn recall_arrival(&mut self, record: &TenantRecord) -> Result<()> {
        if let Some(CellMigration::Arriving { offer, .. }) = record.migration.as_deref() {
            let key = record.id.0.to_be_bytes();
            let mut arrivals: Arrivals =
                self.get(ARRIVALS, &key, EXCLUSIVE).await?.unwrap_or_default();
            arrivals.stamps.insert(offer.cell, offer.stamp);
            self.set(ARRIVALS, &key, Some(&arrivals)).await?;
        }
        for partition in &record.partitions {
            self.set(ADOPTED, &partition.id.0.to_be_bytes(), Some(&())).await?;
        }
        Ok(())
    }
}
