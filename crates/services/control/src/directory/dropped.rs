//! Keeping a dropped tenant for a day, and bringing it back.
//!
//! DROP-1. A drop only renames the tenant, to a name that nobody can ask for ([`dropped_name`]). So its
//!     name is free, no login or call finds it, and its replicas are repaired and moved like any others.
//! DROP-2. The day is counted on steady clocks, in short steps, since a wall clock may jump (R1). A steady
//!     one may run fast, so the cell's wall clocks must agree, or else two days must have been counted.
//!     Time in which no directory leads does not count, so a tenant may be kept for longer.
//! DROP-3. Within that day only a caller's own order purges one. Where a customer's dropped tenants take too
//!     much of its quota or of the disks, what it would add is refused instead.
//! DROP-4. A tenant that is being restored has nothing but what its backup has, and is not kept.
//! DROP-5. Nothing is refused for a node's lack of room unless those tenants are a real part of what fills its
//!     disk. Purging them would not end a lack that has another cause.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_kv::{Access, IndexId};
use rookery_layout::{PartitionId, Quota, TenantId};
use rookery_runtime::{CellId, Moment, NodeId, UnixMicros};
use serde::{Deserialize, Serialize};

use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use super::{DirectoryLeader, Request, reply};
use crate::api::Database;
use crate::calls::{QuotaCheck, summary};
use crate::credentials::Inheritance;
use crate::node::node_sync::PATIENCE;
use crate::placement::REPLICAS;
use crate::record::{BackupJob, TenantRecord, dropped_name};
use crate::{Error, Result, Scope};

/// From a dropped tenant to its [`Retention`].
const RETENTIONS: IndexId = IndexId(SUBJECTS.0 + 75);
/// By tenant, when a build of formats 5 to 8 created it. This build only removes them.
const CREATIONS: IndexId = IndexId(SUBJECTS.0 + 76);

const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// No step counts for more, however far a steady clock has jumped (DROP-2).
const COUNT_INTERVAL: Duration = Duration::from_secs(300);
const LOOK_INTERVAL: Duration = Duration::from_secs(10);
/// How long a creation waits for the nodes to say what is free.
const ROOM_PATIENCE: Duration = Duration::from_millis(500);
const PASSING_COPIES: u64 = 3;
const PASSING_BYTES_MAX: u64 = 1 << 30;

/// The latest rows are in the log too, and room is set aside to flush and to compact them.
fn room_to_write(bytes: u64) -> u64 {
    bytes + PASSING_BYTES_MAX.min(PASSING_COPIES * bytes)
}
const COUNTED_PER_COMMIT_MAX: usize = 256;

/// Each is answered with the type that its comment names. A `name` is the one that the customer gave.
#[derive(Debug, Serialize, Deserialize)]
pub enum DropRequest {
    /// `()`. `held_bytes` is `None` if its partitions could not be asked.
    Drop { name: String, id: TenantId, held_bytes: Option<u64> },
    /// `TenantRecord`
    Undrop { name: String, id: TenantId, check: Option<QuotaCheck> },
    /// `Vec<DroppedTenant>`: those within the scope, and of that name if one is given, the latest last.
    List(Scope, Option<String>),
    /// `()`, once this cell, which must have no tenant of that name, has given the name up.
    ReleaseName(String),
    /// `Option<String>`: what purged tenants wait for, to be erased. From format 10 on.
    ExplainCondemned,
    /// `bool`: whether this cell may ever have purged a tenant. From format 10 on.
    HasPurged,
    /// `Vec<NodeId>`: those of these empty nodes that may stop (REMNANT-3). From format 15 on.
    Release(Vec<rookery_runtime::NodeInfo>),
}

impl DropRequest {
    pub(super) fn is_order(&self) -> bool {
        use DropRequest::*;
        match self {
            Drop { .. } | Undrop { .. } => true,
            List(..) | ReleaseName(_) | ExplainCondemned | HasPurged | Release(_) => false,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DroppedTenant {
    pub record: TenantRecord,
    pub dropped_at: UnixMicros,
    /// At the earliest.
    pub expires_at: UnixMicros,
    pub held_bytes: u64,
    /// Only a directory that an earlier build leads sets it, for one that it would purge early.
    pub is_surplus: bool,
}

/// It does not go down the feed. If a recovery has lost it, the tenant gets the default, and a new day.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Retention {
    /// Larger for a later drop.
    serial: u64,
    /// By the cell's time.
    dropped_at: UnixMicros,
    /// At least.
    kept_for: Duration,
    /// Earlier builds purged a tenant early if this was short. This one leaves it out.
    lifetime: Option<Duration>,
    held_bytes: u64,
}

type Kept = (Arc<TenantRecord>, Retention);

/// What this node remembers from one of its terms to the next.
#[derive(Default)]
pub struct Retentions {
    /// When it last counted, and what the rows said then.
    counted: Mutex<(Moment, BTreeMap<TenantId, Retention>)>,
}

impl Rows {
    async fn retention(&mut self, id: TenantId, access: Access) -> Result<Retention> {
        Ok(self.get(RETENTIONS, &id.0.to_be_bytes(), access).await?.unwrap_or_default())
    }

    pub(super) async fn dropped_at(&mut self, id: TenantId) -> Result<UnixMicros> {
        Ok(self.retention(id, SHARED).await?.dropped_at)
    }

    async fn set_retention(&mut self, id: TenantId, retention: &Retention) -> Result<()> {
        self.set(RETENTIONS, &id.0.to_be_bytes(), Some(retention)).await
    }

    pub(super) async fn remove_retention(&mut self, id: TenantId) -> Result<()> {
        self.set::<Retention>(RETENTIONS, &id.0.to_be_bytes(), None).await
    }

    pub(super) async fn remove_creation(&mut self, id: TenantId) -> Result<()> {
        let key = id.0.to_be_bytes();
        match self.get::<UnixMicros>(CREATIONS, &key, EXCLUSIVE).await? {
            Some(_) => self.set::<UnixMicros>(CREATIONS, &key, None).await,
            None => Ok(()),
        }
    }

    /// Locks the tenant with this id, which has that name or had it until it was dropped. It may be leaving.
    pub(super) async fn record_even_if_dropped(
        &mut self,
        name: &str,
        id: TenantId,
    ) -> Result<Option<TenantRecord>> {
        match self.record(name).await?.filter(|it| it.id == id) {
            None => self.record(&dropped_name(name, id)).await,
            found => Ok(found),
        }
    }
}

impl DirectoryLeader {
    pub(super) async fn answer_about_drops(&self, request: DropRequest) -> bytes::Bytes {
        match request {
            DropRequest::Drop { name, id, held_bytes } => {
                reply(self.drop_and_keep(&name, id, held_bytes).await)
            }
            DropRequest::Undrop { name, id, check } => reply(self.undrop(&name, id, check).await),
            DropRequest::List(scope, name) => reply(self.list_dropped(&scope, name).await),
            DropRequest::ReleaseName(name) => reply(self.release_unused(&name).await),
            DropRequest::Release(nodes) => reply(Box::pin(self.release_nodes(nodes)).await),
            DropRequest::HasPurged => reply(self.has_purged().await),
            DropRequest::ExplainCondemned => reply(self.explain_condemned().await),
        }
    }

    async fn drop_and_keep(&self, name: &str, id: TenantId, held_bytes: Option<u64>) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let record = match rows.record_even_if_dropped(name, id).await? {
            Some(record) if record.is_dropped() => return rows.conclude(Ok(())).await,
            Some(record) if record.leaving_for().is_none() => record,
            _ if rows.has_partition(PartitionId(id.0)).await? => {
                return rows.conclude(Err(Error::changing_cells(name))).await;
            }
            _ => return rows.conclude(Ok(())).await,
        };
        if record.is_restoring() {
            return self.erase(rows, record).await; // DROP-4
        }
        self.publish_dropped(rows, record, held_bytes).await
    }

    /// `rows` must have the tenant locked.
    pub(super) async fn publish_dropped(
        &self,
        mut rows: Rows,
        mut record: TenantRecord,
        held_bytes: Option<u64>,
    ) -> Result<()> {
        let former = record.name.clone();
        self.mark_dropped(&mut rows, &mut record, held_bytes).await?;
        let release = self.release(&mut rows, &former).await?;
        self.publish_renamed(rows, former, record).await?;
        release.await;
        Ok(())
    }

    /// All of a drop but publishing the record, and giving its name up.
    pub(super) async fn mark_dropped(
        &self,
        rows: &mut Rows,
        record: &mut TenantRecord,
        held_bytes: Option<u64>,
    ) -> Result<()> {
        let id = record.id;
        if record.splitting {
            rows.set_cancellation(id, Some("the database was dropped")).await?;
        }
        record.name = dropped_name(&record.name, id).into();
        record.backup_job.take_if(|it| **it != BackupJob::LacksArchivedCommits);
        self.monitoring().book(rows, record).await?;
        let measured = |id| Some(self.directory.census.lock().profile(id)?.stored_bytes);
        let dropped_at = self.agent().cell_time().await;
        let retention = Retention {
            serial: rows.draw()?,
            dropped_at,
            kept_for: Duration::ZERO,
            lifetime: None,
            held_bytes: held_bytes
                .unwrap_or_else(|| record.serving().filter_map(|it| measured(it.id)).sum()),
        };
        rows.set_retention(id, &retention).await?;
        self.conclude_archive(record);
        Ok(())
    }

    async fn undrop(
        &self,
        name: &str,
        id: TenantId,
        check: Option<QuotaCheck>,
    ) -> Result<TenantRecord> {
        let mut rows = Rows::locking(&self.leader).await?;
        let mut record = match rows.record_even_if_dropped(name, id).await? {
            Some(record) if record.is_dropped() => record,
            record => return rows.conclude(record.ok_or_else(|| Error::not_dropped(name))).await,
        };
        let verdict = if record.is_condemned() {
            Err(Error::not_dropped(name))
        } else if rows.record(name).await?.is_some() {
            Err(Error::name_taken(name))
        } else if record.migration.is_some() {
            // The cell that it is leaving knows it by the other name.
            Err(Error::busy(name))
        } else {
            let held_bytes = rows.retention(id, SHARED).await?.held_bytes;
            let size_bytes = record.quota.size_bytes.max(held_bytes);
            self.check_quota(&mut rows, check, name, Quota { size_bytes, ..record.quota }).await?
        };
        if let Err(refusal) = verdict {
            return rows.conclude(Err(refusal)).await;
        }
        self.claim(&mut rows, name).await?;
        let former = std::mem::replace(&mut record.name, name.into());
        rows.remove_retention(id).await?;
        // Among the backups, only a new one shows that this state is the database again.
        self.directory.calendar.make_due(id);
        if record.inherited(Inheritance::History).next().is_some() && record.backup_job.is_none() {
            record.backup_job =
                Some(Box::new(BackupJob::Backup { order: rows.draw()?, is_fresh: true }));
        }
        self.monitoring().book(&mut rows, &record).await?;
        self.publish_renamed(rows, former, record.clone()).await.map(|()| record)
    }

    /// For a tenant that was dropped in the cell that it is leaving for, and so has no use for its name here.
    pub(super) async fn note_dropped_on_arrival(&self, left: &TenantRecord) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.record(&left.name).await?.filter(|it| it == left) else {
            return Ok(());
        };
        record.name = dropped_name(&left.name, left.id).into();
        let release = self.release(&mut rows, &left.name).await?;
        self.publish_renamed(rows, left.name.clone(), record).await?;
        release.await;
        self.agent().mirror.catch_up(PATIENCE).await
    }

    async fn publish_renamed(&self, rows: Rows, from: Arc<str>, to: TenantRecord) -> Result<()> {
        let now = self.cluster().env().wall_clock();
        rows.publish_renamed(&self.directory.feed, from, to, now).await
    }

    async fn release_unused(&self, name: &str) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        if rows.record(name).await?.is_some() {
            return rows.conclude(Err(Error::name_taken(name))).await;
        }
        rows.confirm().await?;
        let release = self.release(&mut rows, name).await?;
        rows.commit().await?;
        release.await;
        Ok(())
    }

    async fn list_dropped(
        &self,
        scope: &Scope,
        name: Option<String>,
    ) -> Result<Vec<DroppedTenant>> {
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        let is_meant = |it: &TenantRecord| {
            scope.reaches(it) && name.as_ref().is_none_or(|name| name == it.given_name())
        };
        let mut records = mirror.dropped();
        records.retain(|it| is_meant(it));
        if records.is_empty() {
            return Ok(Vec::new());
        }
        let mut kept = self.with_retentions(records).await?;
        kept.sort_by_key(|(_, retention)| retention.serial);
        let now = self.agent().cell_time().await;
        let describe = |(record, it): Kept| DroppedTenant {
            dropped_at: it.dropped_at,
            expires_at: UnixMicros(
                now.0.saturating_add(RETENTION.saturating_sub(it.kept_for).as_micros() as i64),
            ),
            held_bytes: it.held_bytes,
            is_surplus: false,
            record: Arc::unwrap_or_clone(record),
        };
        Ok(kept.into_iter().map(describe).collect())
    }

    /// Adds to each cell's list what it has dropped, under the names that those have now.
    pub(super) async fn add_dropped_abroad(&self, lists: &mut [(CellId, Result<Vec<Database>>)]) {
        let request = Request::Drops(DropRequest::List(Scope::Operator, None));
        for (cell, list) in lists.iter_mut().filter(|it| it.1.is_ok()) {
            let dropped =
                self.agent().ask_directory::<Vec<DroppedTenant>>(*cell, &request, PATIENCE);
            let describe = |DroppedTenant { record, .. }| Database {
                name: record.name.to_string(),
                ..summary(&record)
            };
            match (dropped.await, &mut *list) {
                (Ok(dropped), Ok(list)) => list.extend(dropped.into_iter().map(describe)),
                (dropped, _) => *list = dropped.map(|_| Vec::new()),
            }
        }
    }

    /// Those that are condemned are left out (PURGE-3).
    async fn with_retentions(&self, records: Vec<Arc<TenantRecord>>) -> Result<Vec<Kept>> {
        let (mut rows, mut kept) = (Rows::snapshot(&self.leader)?, Vec::new());
        for record in records.into_iter().filter(|it| !it.is_condemned()) {
            let retention = rows.retention(record.id, SHARED).await?;
            kept.push((record, retention));
        }
        rows.conclude(Ok(kept)).await
    }

    /// DROP-3 and DROP-5. The nodes on which a new tenant of this size might not fit, and where its customer's
    /// dropped tenants hold more than fits again. The inner result refuses it if too few others are left.
    /// It asks other nodes, so call it before taking locks.
    pub(super) async fn crowded_by_dropped(
        &self,
        customer: Option<&str>,
        size_bytes: u64,
    ) -> Result<Result<BTreeSet<NodeId>>> {
        let (mut records, mut held) = (self.agent().mirror.dropped(), BTreeMap::<_, u64>::new());
        records.retain(|it| it.customer.as_deref() == customer);
        if !records.is_empty() {
            for (record, retention) in self.with_retentions(records).await? {
                let share = retention.held_bytes / record.serving().count().max(1) as u64;
                let nodes = record.serving().flat_map(|it| it.destined());
                nodes.for_each(|&node| *held.entry(node).or_default() += share);
            }
        }
        // A sixteenth of a disk, from 8 to 512 MiB. This node's disk stands for the cell's.
        let negligible_bytes = self.cluster().room().map_or(0, |it| it.reserve_bytes / 2);
        held.retain(|_, bytes| *bytes > negligible_bytes);
        if held.is_empty() {
            return Ok(Ok(BTreeSet::new()));
        }
        let rooms = self.cluster().env().timeout(ROOM_PATIENCE, self.free_bytes()).await;
        let rooms = rooms.unwrap_or_default();
        held.retain(|node, bytes| {
            rooms.get(node).is_some_and(|&it| it < room_to_write(size_bytes.min(*bytes)))
        });
        if rooms.len() - held.len() < REPLICAS.min(rooms.len()) {
            return Ok(Err(Error::crowded_by_dropped("take the room that this one needs")));
        }
        Ok(Ok(held.into_keys().collect()))
    }

    /// Runs until the term ends.
    pub(super) async fn purge_when_due(&self) {
        let controller = self.on_own_authority();
        loop {
            if let Err(error) = controller.count_time().await {
                tracing::info!(%error, "dropped databases will be looked at again");
            }
            self.cluster().env().sleep(LOOK_INTERVAL).await;
        }
    }

    /// DROP-2. A step is added to what this node read before it, so no two leaders count the same time.
    async fn count_time(&self) -> Result<()> {
        let (env, counted) = (self.cluster().env(), &self.directory.retentions.counted);
        if env.now() - counted.lock().0 < COUNT_INTERVAL {
            return Ok(());
        }
        let (before, mut kept) = (std::mem::take(&mut counted.lock().1), Vec::new());
        for records in self.agent().mirror.dropped().chunks(COUNTED_PER_COMMIT_MAX) {
            let mut rows = Rows::locking(&self.leader).await?;
            for record in records {
                if rows.record(&record.name).await?.is_none() {
                    continue;
                }
                let mut retention = rows.retention(record.id, EXCLUSIVE).await?;
                if retention.serial == 0 {
                    retention.serial = rows.draw()?;
                    retention.dropped_at = self.agent().cell_time().await;
                }
                if let Some(then) =
                    before.get(&record.id).filter(|it| it.serial == retention.serial)
                {
                    retention.kept_for = retention.kept_for.max(then.kept_for + COUNT_INTERVAL);
                }
                rows.set_retention(record.id, &retention).await?;
                kept.push((record.clone(), retention));
            }
            rows.commit().await?;
        }
        *counted.lock() = (env.now(), kept.iter().map(|(it, row)| (it.id, *row)).collect());
        let yesterday = self.agent().cell_time().await - RETENTION;
        let is_due = |it: &Retention| {
            it.kept_for >= if it.dropped_at <= yesterday { RETENTION } else { RETENTION * 2 }
        };
        for kept in kept.iter().filter(|(_, it)| is_due(it)) {
            self.purge(kept).await?;
        }
        Ok(())
    }

    /// Does nothing if the tenant has been brought back since it was seen, even if it was dropped again.
    async fn purge(&self, (seen, retention): &Kept) -> Result<()> {
        if !self.may_erase(seen.given_name(), seen.id).await? {
            return Ok(());
        }
        self.await_last_commits(seen.given_name(), seen.id).await;
        self.erase_rewind(seen.given_name(), seen.id).await?;
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(record) = rows.tenant(&seen.name).await? else { return Ok(()) };
        if rows.retention(seen.id, EXCLUSIVE).await?.serial != retention.serial {
            return Ok(());
        }
        self.erase(rows, record).await?;
        let (name, id) = (seen.given_name(), seen.id);
        let details =
            format!("database {name:?}, with the id {id}, is purged a day after it was dropped");
        tracing::warn!("{details}");
        self.agent().note_in_audit_log("PURGE", &format!("dropped/{name}"), details).await;
        self.agent().clear_settings(seen).await;
        Ok(())
    }
}
