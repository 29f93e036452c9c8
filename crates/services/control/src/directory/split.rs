//! Splitting, cutting again and merging: all are a tenant taking a new scheme.
//!
//! S1. The new partitions are created, and the scheme recorded, in one transaction. So whoever leads
//!     the directory can finish the job, and a failure before the commit leaves only orphans.
//! S2. The tenant's home moves the rows. The steward only keeps asking it to, with a number that
//!     tells this order from an earlier one, which a deposed steward might still be giving.
//! S3. A partition is retired only once the home has said that its layout does without it, and is
//!     destroyed some time after, since gateways may yet ask it what became of a commit.
//! S4. A salvage may lose an order that the home has heard of. Each makes the step between numbers
//!     longer, so that none is given to two schemes, and one that is too low is raised.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use rookery_cluster::RouteError;
use rookery_coordinator::{NEEDS_UPGRADE, Progress};
use rookery_kv::IndexId;
use rookery_layout::{PartitionId, Placement, Scheme, Slot, TenantId};
use rookery_transaction::MovePriority;

use super::DirectoryLeader;
use super::reservation::Reservation;
use super::rows::{Rows, SHARED, Single};
use crate::node::node_sync::PATIENCE;
use crate::placement::Fleet;
use crate::record::{Author, Change, PartitionRecord, Provenance, TenantRecord};
use crate::revocations::Withdrawer;
use crate::{Error, Result};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// More than a tenant ever has (S4).
const ORDERS_PER_SALVAGE: u64 = 1 << 32;
const TRANSFER_PATIENCE: Duration = Duration::from_secs(4);

impl DirectoryLeader {
    /// Of `scheme.partitions` only the number counts. The tenant's own are used first, in order, so
    /// that indexes which need not move do not.
    pub(super) async fn order_split(
        &self,
        name: &str,
        id: TenantId,
        mut scheme: Scheme,
        provenance: &Provenance,
    ) -> Result<TenantRecord> {
        let room = self.room_for_tenant(name).await;
        let (mut rows, mut record) = match provenance.author {
            Author::Operator => self.lock_between_transfers(name, id).await?,
            Author::Autopilot { .. } => self.lock_tenant(name, |it| it.id == id).await?,
        };
        if record.is_restoring() {
            return rows.conclude(Err(Error::restoring(name))).await;
        }
        if !self.directory.coordinator.can_move_rows() {
            return rows.conclude(Err(Error::Refused(NEEDS_UPGRADE.into()))).await;
        }
        let count = scheme.partitions.len();
        // No change of layout moves them from there, so a session keeps those that it holds.
        scheme
            .placements
            .extend((count > 1).then_some((IndexId::ADVISORY_LOCKS, Placement::Whole(Slot(0)))));
        scheme.partitions = record.serving().map(|partition| partition.id).take(count).collect();
        if !self.may_order(&mut rows, &record, provenance.author).await? {
            let is_repeat = rows
                .target(id)
                .await?
                .is_some_and(|(_, running)| running.partitions.len() == count && running == scheme);
            return rows
                .conclude(is_repeat.then_some(record).ok_or_else(|| Error::busy(name)))
                .await;
        }
        let members = rows.members(SHARED).await?;
        let (first_born, mut reservations) = (record.partitions.len(), Vec::new());
        let mut division = self.autopilot().divide(&record, count);
        if !record.is_split()
            && let Some(leader) = self.directory.census.lock().leader(record.home().id)
        {
            record.partitions[0].put_first(leader);
        }
        while scheme.partitions.len() < count {
            let mut fleet = self.fleet(members.clone());
            self.autopilot().weigh_for(&division, &mut fleet);
            let (born, reservation) =
                self.conceive_beside(&mut rows, &fleet, &record.partitions).await?;
            division.newborn.push(born.clone());
            scheme.partitions.push(born.id);
            record.partitions.push(born);
            reservations.push(reservation);
        }
        let born = &record.partitions[first_born..];
        room.admit_split(&record, &scheme.partitions)?;
        let fleet = self.fleet(members);
        let nonce = record.account().nonce;
        try_join_all(born.iter().map(|partition| self.found(partition, nonce, &fleet))).await?;
        if !std::mem::replace(&mut record.splitting, true) {
            rows.save_provenance(id).await?;
        }
        rows.set_cancellation(id, None).await?;
        if provenance.author == Author::Operator {
            record.ordered_at = self.cluster().env().wall_clock();
        }
        record.schemes_ordered += 1;
        record.schemes_ordered += self.orders_skipped();
        rows.set_target(id, record.schemes_ordered, &scheme).await?;
        rows.set_provenance(id, provenance).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        self.autopilot().begin_division(&record, division);
        reservations.into_iter().for_each(|reservation| reservation.hand_to_mirror());
        self.nudge_steward();
        Ok(record)
    }

    /// The autopilot transfers leaders all day, each in a moment, and no order should be refused for that.
    async fn lock_between_transfers(
        &self,
        name: &str,
        id: TenantId,
    ) -> Result<(Rows, TenantRecord)> {
        let is_transferring = |it: &PartitionRecord| {
            it.moving
                .as_ref()
                .is_some_and(|to| to.voters.iter().all(|node| it.replicas.contains(node)))
        };
        let env = self.cluster().env();
        let deadline = env.now() + TRANSFER_PATIENCE;
        loop {
            let (rows, record) = self.lock_tenant(name, |it| it.id == id).await?;
            if !record.partitions.iter().any(is_transferring) || env.now() >= deadline {
                return Ok((rows, record));
            }
            drop(rows);
            env.sleep(super::RETRY_PAUSE).await;
        }
    }

    /// Another partition for a tenant. The point of that is to be led from another node.
    pub(super) async fn conceive_beside(
        &self,
        rows: &mut Rows,
        fleet: &Fleet,
        siblings: &[PartitionRecord],
    ) -> Result<(PartitionRecord, Reservation)> {
        let leader = |it: &PartitionRecord| {
            self.directory.census.lock().leader(it.id).unwrap_or(it.replicas[0])
        };
        let serving = siblings.iter().filter(|it| it.retired_at.is_none());
        let (leaders, linked) = (Vec::from_iter(serving.map(leader)), self.agent().linked());
        let leads = |node| leaders.iter().filter(|&&it| it == node).count();
        // The tenant's own nodes look busy with the very load that is being divided.
        let is_relieved = |node| {
            siblings.iter().any(|it| it.replicas.contains(&node))
                && self.autopilot().has_room_but_for_processor(node)
        };
        let home = leaders.first().copied().unwrap_or(self.cluster().network().me());
        let mut birth =
            self.conceive(rows, &fleet.starting_with_fewest(home, leads, is_relieved)).await?;
        let strain = |node| fleet.nodes().find(|it| it.id() == node).map(|it| it.strain);
        birth.0.replicas.sort_by_key(|&node| {
            (!linked.contains(&node), leads(node), fleet.are_apart(node, home), strain(node))
        });
        Ok(birth)
    }

    /// An operator's order takes the place of one by the autopilot. Nothing else interrupts a move.
    pub(super) async fn may_order(
        &self,
        rows: &mut Rows,
        record: &TenantRecord,
        by: Author,
    ) -> Result<bool> {
        if let Author::Autopilot { ordered_at } = by {
            let is_on = rows.single(Single::Switch).await?.unwrap_or(true);
            return Ok(is_on && !record.is_moving() && record.ordered_at == ordered_at);
        }
        let yields = record.splitting
            && rows.provenance(record.id).await?.is_some_and(|it| it.author != Author::Operator);
        Ok(record.moves_running() == usize::from(yields))
    }

    pub(super) async fn carry_out_split(self, record: Arc<TenantRecord>) -> Result<()> {
        let Some((order, scheme)) = Rows::snapshot(&self.leader)?.target(record.id).await? else {
            return Ok(());
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.pursue_split(&record, order, &scheme) => outcome?,
            reason = self.await_shortage(&record, &scheme.partitions) => {
                return self.cancel_split(&record.name, record.id, Some(order), &reason).await.map(drop);
            }
        };
        let Some((kept, was_handed_over)) = outcome else { return Ok(()) };
        self.conclude_split(&record, order, &kept, was_handed_over).await
    }

    /// Returns the partitions that the tenant keeps, and whether that is by this order. `None` means
    /// that the tenant is gone or the order replaced.
    async fn pursue_split(
        &self,
        record: &TenantRecord,
        order: u64,
        scheme: &Scheme,
    ) -> Result<Option<(Vec<PartitionId>, bool)>> {
        let (coordinator, hints) =
            (&self.directory.coordinator, Vec::from_iter(record.home().holders()));
        let provenance = Rows::snapshot(&self.leader)?.provenance(record.id).await?;
        let is_ordered = provenance.is_none_or(|it| it.author == Author::Operator);
        let insistence = if is_ordered { MovePriority::Firm } else { MovePriority::Sparing };
        let (withdrawer, mut has_spread) = (Withdrawer { agent: self.agent(), coordinator }, false);
        let outcome = loop {
            let mut rows = Rows::snapshot(&self.leader)?;
            // An order that has replaced this one must not wait behind it.
            if rows.target(record.id).await?.is_none_or(|(latest, _)| latest != order) {
                return Ok(None);
            }
            let is_cancelled = rows.cancellation(record.id).await?.is_some();
            drop(rows);
            if is_cancelled {
                let layout = coordinator.abandon_relayout(record.home().id, order, &hints).await;
                break layout.map(|it| (it.scheme.partitions.clone(), it.order == order));
            }
            // An earlier build has given the order, which starts again after the upgrade.
            if !coordinator.can_move_rows() {
                self.cluster().env().sleep(POLL_PAUSE).await;
                continue;
            }
            if !std::mem::replace(&mut has_spread, true) {
                // WITHDRAW-2. The mirror that `record` is from may know only an earlier order's partitions.
                let (rows, record) =
                    self.lock_tenant(&record.name, |it| it.id == record.id).await?;
                drop(rows);
                withdrawer.spread(&record, Default::default()).await?;
            }
            match coordinator.relayout(scheme, order, insistence, &hints).await {
                Ok(Progress { overtaken_by: Some(latest), .. }) => {
                    return self.renumber(record, order, latest).await.map(|()| None);
                }
                Ok(Progress { obstacle: Some(reason), .. }) => {
                    self.cancel_split(&record.name, record.id, Some(order), &reason).await?;
                }
                Ok(progress) if !progress.done => self.cluster().env().sleep(POLL_PAUSE).await,
                ended => break ended.map(|_| (scheme.partitions.clone(), true)),
            }
        };
        match outcome {
            Ok(outcome) => Ok(Some(outcome)),
            Err(RouteError::Gone) => Ok(None),
            Err(error) => Err(Error::Unavailable(error.to_string())),
        }
    }

    fn orders_skipped(&self) -> u64 {
        self.leader.state().applied.salvages() * ORDERS_PER_SALVAGE
    }

    /// S4. It does nothing if it is this directory that has replaced the order.
    async fn renumber(&self, seen: &TenantRecord, order: u64, latest: u64) -> Result<()> {
        let (mut rows, mut record) = self.lock_tenant(&seen.name, |it| it.id == seen.id).await?;
        let Some((_, scheme)) = rows.target(record.id).await?.filter(|it| it.0 == order) else {
            return Ok(());
        };
        record.schemes_ordered = latest + 1 + self.orders_skipped();
        rows.set_target(record.id, record.schemes_ordered, &scheme).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    async fn conclude_split(
        &self,
        record: &TenantRecord,
        order: u64,
        kept: &[PartitionId],
        was_handed_over: bool,
    ) -> Result<()> {
        let hints: Vec<_> = record.home().holders().collect();
        let report = self.directory.coordinator.report(record.home().id, &hints, PATIENCE).await;
        let baseline = report.and_then(|report| report.tally());
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.tenant(&record.name).await?.filter(|now| now.id == record.id)
        else {
            return Ok(());
        };
        if rows.take_target(record.id).await?.is_none_or(|(running, _)| running != order) {
            return Ok(());
        }
        let ordered =
            rows.take_provenance(record.id).await?.map(|it| Provenance { baseline, ..it });
        let former = rows.take_saved_provenance(record.id).await?;
        if let Some(provenance) = if was_handed_over { ordered } else { former } {
            rows.set_provenance(record.id, &provenance).await?;
        }
        if was_handed_over {
            rows.set_cancellation(record.id, None).await?;
            record.moves_done += 1;
        }
        let now = self.cluster().env().wall_clock();
        for partition in record.partitions.iter_mut().filter(|it| !kept.contains(&it.id)) {
            partition.retired_at.get_or_insert(now);
        }
        self.autopilot().end_division(&record, kept);
        record.splitting = false;
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    pub(super) async fn provenance(&self, id: TenantId) -> Result<Option<Provenance>> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let provenance = rows.provenance(id).await;
        rows.conclude(provenance).await
    }
}
