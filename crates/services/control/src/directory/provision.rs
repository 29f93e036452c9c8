//! Creating, resizing, moving and dropping tenants.
//!
//! P1. A partition is created inside the transaction that records its tenant, which holds the
//!     lock on its id meanwhile. So a tenant that is recorded has a working partition.
//! P2. A replica is erased only on a record of its partition's end (`fates`). What a failed creation
//!     leaves is found under that same lock, and holds nothing.
//! P3. Format 4 has no such records. There a row that is missing counts, unless the directory knows that
//!     it may have lost it, or does not remember drawing the id (`ids`).
//! P4. A partition is bound to its tenant's nonce as it is created, and then refuses any other's. So
//!     even an id that was drawn twice opens no other tenant's rows.
//!
//! Nothing is written ahead of a creation or after a drop, and no crash leaves work to finish.

use std::time::Duration;

use futures::future::OptionFuture;
use rookery_cluster::{Members, ReshapeError};
use rookery_layout::{PartitionId, Quota, TenantId, TenantNonce};
use rookery_packer::Demand;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use super::DirectoryLeader;
use super::reservation::Reservation;
use super::room::Arrival;
use super::rows::{Rows, SHARED};
use crate::api::ResizeDatabase;
use crate::calls::QuotaCheck;
use crate::credentials::Verifier;
use crate::placement::{Fleet, Node};
use crate::record::{BackupJob, Change, Move, PartitionRecord, Subject, TenantRecord};
use crate::{Error, Result};

const CREATE_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Debug, Serialize, Deserialize)]
pub struct NewTenant {
    pub name: String,
    pub customer: Option<String>,
    pub quota: Quota,
    pub verifier: Verifier,
    pub restore: Option<Restore>,
    pub check: Option<QuotaCheck>,
}

/// What a new tenant is to be filled with.
#[derive(Debug, Serialize, Deserialize)]
pub struct Restore {
    pub backup_job: Box<BackupJob>,
    /// So much of its rate is granted however busy the fleet is. It is the backup's, since a load that
    /// passes must not keep anyone from their data.
    pub granted_tps: u32,
    /// Compressed, as the stores will have it.
    pub stored_bytes: u64,
    pub partitions: usize,
}

impl DirectoryLeader {
    pub(super) async fn create(
        &self,
        tenant: NewTenant,
        former_verifiers: Vec<Verifier>,
    ) -> Result<TenantRecord> {
        let NewTenant { name, customer, quota, verifier, restore, check } = tenant;
        let granted_tps = restore.as_ref().map_or(0, |it| it.granted_tps);
        let arrival =
            OptionFuture::from(restore.as_ref().map(|it| self.room_for_restore(it))).await;
        let crowded = match restore {
            None => self.crowded_by_dropped(customer.as_deref(), quota.size_bytes).await?,
            Some(_) => Ok(Default::default()),
        };
        let name = name.as_str();
        let mut rows = Rows::locking(&self.leader).await?;
        if let Some(existing) = rows.tenant(name).await? {
            let duplicate =
                || Error::Refused(format!("database {name:?} already exists; choose another name"));
            let is_ours = existing.verifier == verifier;
            return rows.conclude(is_ours.then_some(existing).ok_or_else(duplicate)).await;
        }
        if let Some(restore) = &restore {
            super::rewind::check_replaces(&mut rows, name, &restore.backup_job).await?;
        }
        let asked = Quota { tps: quota.tps.saturating_sub(granted_tps), ..quota };
        let fits = arrival.as_ref().map_or(Ok(()), Arrival::admit);
        let has_room = crowded
            .clone()
            .and(self.autopilot().admit(None, asked))
            .and(fits)
            .map_err(|it| Error::Full(it.to_string()));
        if let Err(refusal) = self.check_quota(&mut rows, check, name, quota).await?.and(has_room) {
            // An earlier attempt may have left a deed, which would keep the name from other cells.
            rows.confirm().await?;
            let release = self.release(&mut rows, name).await?;
            rows.commit().await?;
            release.await;
            return Err(refusal);
        }
        self.claim(&mut rows, name).await?;
        let mut fleet = self.fleet(self.shared_members(&mut rows).await?);
        self.autopilot().weigh(&mut fleet, &Demand::expected(quota.size_bytes, quota.tps));
        arrival.inspect(|it| it.mark_full(&mut fleet));
        let crowded = crowded?;
        fleet.nodes_mut().for_each(|node| node.is_full |= crowded.contains(&node.id()));
        fleet.shun_spares();
        self.autopilot().packing().choose_start(&mut fleet, quota.tps);
        let (mut home, reservation) = self.conceive(&mut rows, &fleet).await?;
        self.autopilot().packing().choose_leader(&fleet, &mut home.replicas, quota.tps);
        self.found(&home, verifier.nonce(), &fleet).await?;
        let record = TenantRecord {
            name: name.into(),
            id: TenantId(home.id.0),
            quota,
            customer: customer.map(Into::into),
            verifier,
            former_verifiers,
            partitions: vec![home],
            splitting: false,
            schemes_ordered: 0,
            moves_done: 0,
            ordered_at: Default::default(),
            migration: None,
            backup_job: restore.map(|it| it.backup_job),
        };
        self.monitoring().book(&mut rows, &record).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        reservation.hand_to_mirror();
        Ok(record)
    }

    /// Chooses an id and nodes for a new partition.
    pub(super) async fn conceive(
        &self,
        rows: &mut Rows,
        fleet: &Fleet,
    ) -> Result<(PartitionRecord, Reservation)> {
        let id = self.draw_partition_id().await?;
        rows.add_partition(id).await?;
        let replicas = self.autopilot().packing().place(fleet, id)?;
        let reservation = Reservation::new(self.clone(), replicas.clone());
        Ok((
            PartitionRecord { id, replicas, moving: None, abandoned: Vec::new(), retired_at: None },
            reservation,
        ))
    }

    pub(super) async fn found(
        &self,
        partition: &PartitionRecord,
        tenant: TenantNonce,
        fleet: &Fleet,
    ) -> Result<()> {
        let (PartitionRecord { id, replicas, .. }, open) = (partition, fleet.zones(Node::is_open));
        let reason = "the nodes chosen for the database did not answer; see `rookery fleet status`";
        match self.cluster().create(*id, replicas, &open, CREATE_PATIENCE).await {
            Err(ReshapeError::Route(_)) => return Err(Error::Unavailable(reason.into())),
            created => created?,
        }
        match self.cluster().bind(*id, replicas, tenant, CREATE_PATIENCE).await {
            Ok(true) => Ok(()),
            Ok(false) => {
                tracing::error!(partition = %id, "an id was drawn that another tenant has");
                Err(Error::Unavailable(format!("partition {} is in use; try again", id.0)))
            }
            Err(_) => Err(Error::Unavailable(reason.into())),
        }
    }

    pub(super) async fn resize(
        &self,
        name: &str,
        id: TenantId,
        resize: ResizeDatabase,
        check: Option<QuotaCheck>,
    ) -> Result<TenantRecord> {
        let (mut rows, mut record) = self.lock_tenant(name, |it| it.id == id).await?;
        let quota = Quota {
            size_bytes: resize.size_bytes.unwrap_or(record.quota.size_bytes),
            tps: resize.tps.unwrap_or(record.quota.tps),
        };
        let has_room = self.autopilot().admit(Some(record.quota), quota);
        if let Err(refusal) = self.check_quota(&mut rows, check, name, quota).await?.and(has_room) {
            return rows.conclude(Err(refusal)).await;
        }
        if resize.size_bytes.is_some() {
            rows.forget_shrinking(id).await?;
        }
        record.quota = quota;
        self.monitoring().book(&mut rows, &record).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        Ok(record)
    }

    /// The purge: it erases the tenant as soon as it may (PURGE-2), whether or not it has been dropped.
    pub(super) async fn drop_tenant(&self, name: &str, id: TenantId) -> Result<()> {
        self.await_last_commits(name, id).await;
        self.on_own_authority().erase_rewind(name, id).await?;
        let may_erase = self.may_erase(name, id).await?;
        let mut rows = Rows::locking(&self.leader).await?;
        let record = rows.record_even_if_dropped(name, id).await?;
        let Some(record) = record.filter(|it| it.leaving_for().is_none()) else {
            let has_left = rows.has_partition(PartitionId(id.0)).await?;
            return rows
                .conclude(if has_left { Err(Error::changing_cells(name)) } else { Ok(()) })
                .await;
        };
        match may_erase || record.is_restoring() {
            true => self.erase(rows, record).await,
            false => Box::pin(self.condemn(rows, record)).await,
        }
    }

    /// `rows` must have the tenant locked.
    pub(super) async fn erase(&self, mut rows: Rows, record: TenantRecord) -> Result<()> {
        self.monitoring().close_ledger(&mut rows, &record).await?;
        self.record_purge(&mut rows, &record).await?;
        self.note_purged_login(&mut rows, &record).await?;
        self.note_purged_archive(&mut rows, &record).await?;
        self.note_purged_arrival(&mut rows, record.id).await?;
        self.delete_rows(rows, record).await
    }

    /// The same, but no replica is erased for it.
    pub(super) async fn delete_rows(&self, mut rows: Rows, record: TenantRecord) -> Result<()> {
        let (id, release) = (record.id, self.release(&mut rows, &record.name).await?);
        for partition in &record.partitions {
            rows.remove_partition(partition.id).await?;
        }
        rows.take_target(id).await?;
        rows.take_provenance(id).await?;
        rows.take_saved_provenance(id).await?;
        rows.set_cancellation(id, None).await?;
        rows.remove_retention(id).await?;
        rows.remove_creation(id).await?;
        let at = self.cluster().env().wall_clock();
        let removal = Change::Removed { subject: Subject::Tenant(record.name), at };
        rows.publish(&self.directory.feed, removal).await?;
        release.await;
        Ok(())
    }

    /// Records a move for the steward to carry out.
    pub(super) async fn order_move(
        &self,
        name: &str,
        partition: PartitionId,
        leader: NodeId,
        to: &str,
    ) -> Result<TenantRecord> {
        let room = self.room_for_tenant(name).await;
        let (mut rows, mut record) = self.lock_tenant(name, |_| true).await?;
        let (fleet, is_busy) = (
            self.fleet(rows.members(SHARED).await?),
            record.splitting || record.migration.is_some(),
        );
        let Some(partition) =
            record.partition_mut(partition).filter(|it| !is_busy && it.retired_at.is_none())
        else {
            return rows.conclude(Err(Error::busy(name))).await;
        };
        let wanted = fleet.named(to).and_then(|to| fleet.move_to(&partition.replicas, leader, to));
        match (wanted, &partition.moving) {
            (Err(refusal), _) => rows.conclude(Err(refusal)).await,
            (Ok(wanted), Some(running)) if running.lead == wanted.lead => {
                rows.conclude(Ok(record)).await
            }
            (Ok(_), Some(_)) => {
                let reason =
                    format!("partition {} is already moving; wait for that", partition.id.0);
                rows.conclude(Err(Error::Refused(reason))).await
            }
            (Ok(wanted), None) if let Err(refusal) = room.admit_move(partition, &wanted.voters) => {
                rows.conclude(Err(refusal)).await
            }
            (Ok(wanted), None) => {
                partition.steer(wanted);
                record.ordered_at = self.cluster().env().wall_clock();
                rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
                self.nudge_steward();
                Ok(record)
            }
        }
    }

    /// The steward then gives the partition more replicas. A move that was under way starts afresh.
    pub(super) async fn note_survivor(
        &self,
        name: &str,
        id: PartitionId,
        survivor: NodeId,
    ) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.tenant(name).await?.filter(|it| it.partition(id).is_some())
        else {
            // A drop or an undrop may just have renamed it.
            let tenants = self.agent().mirror.tenants();
            let is_listed = tenants.iter().any(|it| it.partition(id).is_some());
            return if is_listed { Err(Error::busy(name)) } else { Ok(()) };
        };
        let partition = record.partition_mut(id).expect("it was just found");
        (partition.replicas, partition.moving) = (vec![survivor], None);
        partition.abandoned.clear();
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// STRAY-3. Does nothing if a move has ended since the members were seen. One that is under way
    /// keeps its goal, and learns where to look.
    pub(super) async fn move_back(
        &self,
        name: &str,
        moves_done: u64,
        id: PartitionId,
        members: &Members,
    ) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let record = rows.tenant(name).await?.filter(|it| it.moves_done == moves_done);
        let Some(mut record) = record else { return Ok(()) };
        let Some(partition) = record.partition_mut(id).filter(|it| it.disagrees(members)) else {
            return Ok(());
        };
        tracing::warn!(partition = %id, "a partition is not where it is recorded, and is moved back");
        let unrecorded = members.all().filter(|&it| partition.holders().all(|known| known != it));
        partition.abandoned.extend(Vec::from_iter(unrecorded));
        let voters = partition.replicas.clone();
        partition.moving.get_or_insert(Box::new(Move { voters, lead: None }));
        rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
        self.nudge_steward();
        Ok(())
    }
}
