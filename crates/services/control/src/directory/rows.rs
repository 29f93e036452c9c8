//! The directory's rows, as one transaction sees them.
//!
//! Each tenant and member has one row in `FEED`, at the version of its last change, and one in
//! `SUBJECTS` that points there and stands for it in the lock table. A removal leaves only a row
//! in `FEED`, until that is trimmed. No row is written by every change, so changes to different
//! subjects share their flushes.

use std::sync::Arc;

use rookery_kv::{Access, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees, Transaction, cells};
use rookery_layout::{PartitionId, Scheme, TenantId};
use rookery_packer::Profile;
use rookery_runtime::{UnixMicros, format};
use rookery_transaction::{Leader, LocalTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::authority::{Authority, PendingOrder};
use super::feed::{Feed, Stamp};
use super::ids::IdRange;
use super::watching::Ledger;
use crate::record::{Change, Member, Provenance, Subject, TenantRecord, TokenRecord, Version};
use crate::{Error, Result};

/// From a subject's key to its version.
pub const SUBJECTS: IndexId = IndexId::FIRST_USER;
/// From a version to itself and its change.
const FEED: IndexId = IndexId(SUBJECTS.0 + 1);
/// The partitions that belong to a tenant, here or in a cell that it has left for.
const PARTITIONS: IndexId = IndexId(SUBJECTS.0 + 2);
/// One row: the version of the newest removal that was trimmed from the feed.
const FLOOR: IndexId = IndexId(SUBJECTS.0 + 3);

/// From a tenant that is splitting to the number of the order and the scheme that it asks for.
const TARGETS: IndexId = IndexId(SUBJECTS.0 + 4);
/// From a tenant that has ever been split to its [`Provenance`].
const PROVENANCES: IndexId = IndexId(SUBJECTS.0 + 5);
/// From a partition to itself and its profile.
const PROFILES: IndexId = IndexId(SUBJECTS.0 + 6);
const SINGLES: IndexId = IndexId(SUBJECTS.0 + 7);
/// From a tenant, which may have been dropped, to its [`Ledger`].
const LEDGERS: IndexId = IndexId(SUBJECTS.0 + 20);
/// The partitions that were removed, of those whose absence from `PARTITIONS` proves nothing (P3).
const REMOVED: IndexId = IndexId(SUBJECTS.0 + 21);

/// What the directory has one of, and only its leader needs.
#[derive(Clone, Copy)]
pub enum Single {
    /// `bool`: whether the autopilot is on.
    Switch,
    /// `Vec<Decision>`, oldest first.
    Decisions,
    /// `BTreeSet<NodeId>`: the nodes that the autopilot keeps empty.
    Spare,
    /// `Vec<Eviction>`: those of the last day. From format 12 on.
    Evictions = 9,
    /// `Version`: of the latest change to a fleet-wide record, or more, so that it grows after old disks too.
    FleetWide = 16,
    /// `Version`: the root's `FleetWide`, when its records were last copied.
    Copied,
    /// `u16`: the id that the root last drew for a cell.
    LastCell,
    /// `u64`: how often a mirror has shown that the directory had lost commits.
    Losses = 32,
    /// `Gaps`: where the versions of commits would lie that were lost unnoticed.
    Gaps,
    /// `BTreeSet<u64>`: the fingerprints of the sites at which the cell's nodes were last seen.
    Sites = 48,
    /// `bool`: whether some cell has yet to say, since a recovery, which tenants have gone there.
    IsUnreviewed = 40,
    /// `BTreeSet<NodeId>`: the nodes that are known to have no replica of the directory. From format 10 on.
    Bystanders = 64,
    /// `u64`: the last that was drawn for a list (BEHIND-1).
    Serial = 72,
    /// `Inherited`, until the next serial is drawn (BEHIND-5).
    Inherited,
    /// `()`: its lists are signed (SIGN-2).
    Signs,
    /// `Vec<[u8; 32]>`: by which keys, the latest last (SIGN-4).
    ListKeys,
    // A directory of format 4 may have a row at 56, and one of format 11 at 8, which nothing reads.
}

pub const SHARED: Access = Access::read(ColumnSet::ALL);
pub const EXCLUSIVE: Access = Access::EXCLUSIVE;

pub struct Rows(LocalTransaction, IdRange, Option<Arc<PendingOrder>>, u64);

impl Rows {
    /// Reads one committed state, and waits for no writer.
    pub fn snapshot(leader: &Arc<Leader>) -> Result<Rows> {
        let mut transaction = leader.begin(None)?;
        transaction.declare_read_only();
        Ok(Rows(transaction, IdRange::of(leader), None, leader.term()))
    }

    /// Reads under locks that it keeps, and so waits for writers.
    pub async fn locking(leader: &Authority) -> Result<Rows> {
        let mut transaction = leader.begin(None)?;
        transaction.begin_statement();
        transaction.intend_to_write().await?;
        Ok(Rows(transaction, IdRange::of(leader), leader.order.clone(), leader.term()))
    }

    pub fn term(&self) -> u64 {
        self.3
    }

    /// Ends a transaction that changes nothing, and vouches for what it concluded (R1).
    pub async fn conclude<T>(mut self, answer: Result<T>) -> Result<T> {
        self.0.confirm().await?;
        answer
    }

    pub async fn confirm(&mut self) -> Result<()> {
        Ok(self.0.confirm().await?)
    }

    /// Commits, with `change` as the newest entry of the feed.
    pub async fn publish(mut self, feed: &Feed, change: Change) -> Result<()> {
        let key = change.subject().key();
        self.get::<Version>(SUBJECTS, &key, EXCLUSIVE).await?;
        if !self.admit(&key).await? {
            return self.conclude(Ok(())).await;
        }
        let _until_committed = self.append(feed, change).await?;
        Ok(self.0.commit(None).await?)
    }

    /// Commits a drop or an undrop. Both names must be locked. To an order, the subject is the given one.
    pub async fn publish_renamed(
        mut self,
        feed: &Feed,
        former: Arc<str>,
        record: TenantRecord,
        at: UnixMicros,
    ) -> Result<()> {
        if !self.admit(&Subject::Tenant(record.given_name().into()).key()).await? {
            return self.conclude(Ok(())).await;
        }
        // The removal comes first, so that no mirror ever gives a partition to two tenants.
        let removal = Change::Removed { subject: Subject::Tenant(former), at };
        let _until_committed = self.append(feed, removal).await?;
        self.publish(feed, Change::Tenant(record)).await
    }

    /// Readers of the feed wait for the commit only as long as the result is kept.
    pub async fn append<'a>(&mut self, feed: &'a Feed, change: Change) -> Result<Stamp<'a>> {
        let key = change.subject().key();
        if change.subject().is_listed() && feed.is_in_doubt(self.term()) {
            Box::pin(self.leave_undo(change.subject(), feed.wall_clock())).await?;
        }
        if let Some(former) = self.take::<Version>(SUBJECTS, &key).await? {
            self.take::<Version>(FEED, &former.key()).await?;
        }
        let (is_fleet_wide, mut reached) = (change.subject().is_fleet_wide(), Version::default());
        if is_fleet_wide {
            reached = self.take(SINGLES, &[Single::FleetWide as u8]).await?.unwrap_or_default();
        }
        // Readers of the feed wait for this stamp, so every contended lock is taken before it.
        let stamp = feed.stamp(self)?;
        if is_fleet_wide {
            let next = stamp.version.max(Version(reached.0 + 1));
            self.put(SINGLES, &[Single::FleetWide as u8], &next).await?;
        }
        if !matches!(change, Change::Removed { .. }) {
            self.put(SUBJECTS, &key, &stamp.version).await?;
        }
        self.put(FEED, &stamp.version.key(), &(stamp.version, change)).await?;
        Ok(stamp)
    }

    /// Commits, with the removals at these versions gone from the feed.
    pub async fn trim(mut self, removals: &[Version]) -> Result<()> {
        let mut floor = self.take(FLOOR, &[]).await?.unwrap_or_default();
        for &version in removals {
            self.take::<Version>(FEED, &version.key()).await?;
            floor = version.max(floor);
        }
        self.put(FLOOR, &[], &floor).await?;
        Ok(self.0.commit(None).await?)
    }

    /// Commits changes that no mirror needs to hear of.
    pub async fn commit(self) -> Result<()> {
        self.commit_to(&[]).await
    }

    /// The same, for a change that a later order may replace. No [`Subject`] has `subject` for its key.
    pub async fn commit_to(mut self, subject: &[u8]) -> Result<()> {
        if !self.admit(subject).await? {
            return self.conclude(Ok(())).await;
        }
        Ok(self.0.commit(None).await?)
    }

    async fn admit(&mut self, subject: &[u8]) -> Result<bool> {
        match self.2.take() {
            Some(order) => order.admit(self, subject).await,
            None => Ok(true),
        }
    }

    pub async fn single<T: DeserializeOwned>(&mut self, single: Single) -> Result<Option<T>> {
        self.get(SINGLES, &[single as u8], SHARED).await
    }

    pub async fn replace_single<T: Serialize + DeserializeOwned>(
        &mut self,
        single: Single,
        change: impl FnOnce(Option<T>) -> T,
    ) -> Result<()> {
        let value = change(self.take(SINGLES, &[single as u8]).await?);
        self.put(SINGLES, &[single as u8], &value).await
    }

    pub async fn take_single<T: DeserializeOwned>(&mut self, single: Single) -> Result<Option<T>> {
        self.take(SINGLES, &[single as u8]).await
    }

    pub async fn profiles(&mut self) -> Result<Vec<(PartitionId, Profile)>> {
        self.scan(PROFILES, KeyRange::ALL, SHARED, None).await
    }

    pub async fn profile(&mut self, partition: PartitionId) -> Result<Option<Profile>> {
        let row =
            self.get::<(PartitionId, _)>(PROFILES, &partition.0.to_be_bytes(), SHARED).await?;
        Ok(row.map(|(_, profile)| profile))
    }

    pub async fn remove_profile(&mut self, partition: PartitionId) -> Result<()> {
        self.take::<PartitionId>(PROFILES, &partition.0.to_be_bytes()).await.map(drop)
    }

    /// Does nothing if the partition has been removed.
    pub async fn set_profile(&mut self, partition: PartitionId, profile: &Profile) -> Result<()> {
        if self.has_partition(partition).await? {
            self.take::<PartitionId>(PROFILES, &partition.0.to_be_bytes()).await?;
            self.put(PROFILES, &partition.0.to_be_bytes(), &(partition, profile)).await?;
        }
        Ok(())
    }

    pub async fn ledgers(&mut self) -> Result<Vec<Ledger>> {
        self.scan(LEDGERS, KeyRange::ALL, SHARED, None).await
    }

    /// All of them together would take a kilobyte for each tenant.
    pub async fn ledgers_that(
        &mut self,
        is_wanted: impl Fn(&Ledger) -> bool,
    ) -> Result<Vec<Ledger>> {
        self.scan_for(LEDGERS, KeyRange::ALL, SHARED, None, is_wanted).await
    }

    pub async fn ledger(&mut self, tenant: TenantId) -> Result<Option<Ledger>> {
        self.get(LEDGERS, &tenant.0.to_be_bytes(), SHARED).await
    }

    pub async fn take_ledger(&mut self, tenant: TenantId) -> Result<Option<Ledger>> {
        self.take(LEDGERS, &tenant.0.to_be_bytes()).await
    }

    pub async fn put_ledger(&mut self, ledger: &Ledger) -> Result<()> {
        self.put(LEDGERS, &ledger.tenant.0.to_be_bytes(), ledger).await
    }

    pub async fn floor(&mut self) -> Result<Version> {
        Ok(self.get(FLOOR, &[], SHARED).await?.unwrap_or_default())
    }

    pub async fn all_changes(&mut self) -> Result<Vec<(Version, Change)>> {
        self.scan(FEED, KeyRange::ALL, SHARED, None).await
    }

    /// The version of the latest change. It reads them all.
    pub async fn reached(&mut self) -> Result<Version> {
        let (feed, floor) = (self.all_changes().await?, self.floor().await?);
        Ok(feed.last().map_or(floor, |(version, _)| floor.max(*version)))
    }

    /// The first changes after `after` and before `before`. None means that there are none.
    pub async fn changes(
        &mut self,
        after: Version,
        before: Option<Version>,
        limit: usize,
    ) -> Result<Vec<(Version, Change)>> {
        let end = before.map(|before| before.max(after).key().to_vec());
        let range = KeyRange { start: KeyRange::successor(&after.key()), end };
        if range.is_empty() {
            return Ok(Vec::new());
        }
        self.scan(FEED, range, SHARED, Some(limit)).await
    }

    /// Locks the name. It fails for a tenant that has been given up, so nothing can change one (C1).
    pub async fn tenant(&mut self, name: &str) -> Result<Option<TenantRecord>> {
        match self.record(name).await? {
            Some(record) if record.leaving_for().is_some() => Err(Error::changing_cells(name)),
            record => Ok(record),
        }
    }

    /// The same, even if the tenant is leaving.
    pub async fn record(&mut self, name: &str) -> Result<Option<TenantRecord>> {
        match self.latest(&Subject::Tenant(name.into()), EXCLUSIVE).await? {
            Some(Change::Tenant(record)) => Ok(Some(record)),
            None => Ok(None),
            other => unreachable!("the tenant {name:?} points at {other:?}"),
        }
    }

    pub async fn latest(&mut self, subject: &Subject, access: Access) -> Result<Option<Change>> {
        let Some(version) = self.get(SUBJECTS, &subject.key(), access).await? else {
            return Ok(None);
        };
        self.change_at(version, access).await.map(Some)
    }

    pub async fn fleet_wide(&mut self) -> Result<Vec<Change>> {
        let mut records = Vec::new();
        for prefix in Subject::FLEET_WIDE_PREFIXES {
            for version in self.scan(SUBJECTS, KeyRange::prefixed(prefix), SHARED, None).await? {
                records.push(self.change_at(version, SHARED).await?);
            }
        }
        Ok(records)
    }

    /// The roster. Whoever gives a node a replica shares it, and whoever changes it owns it.
    pub async fn members(&mut self, access: Access) -> Result<Vec<Member>> {
        let versions = self.member_versions(access).await?;
        self.members_at(&versions, access).await
    }

    /// Every change of a member writes one of these rows, so this locks the roster.
    pub async fn member_versions(&mut self, access: Access) -> Result<Vec<Version>> {
        self.scan(SUBJECTS, KeyRange::prefixed(Subject::MEMBER_PREFIX), access, None).await
    }

    pub async fn members_at(
        &mut self,
        versions: &[Version],
        access: Access,
    ) -> Result<Vec<Member>> {
        let mut members = Vec::new();
        for &version in versions {
            match self.change_at(version, access).await? {
                Change::Member(member) => members.push(member),
                other => unreachable!("a member points at {other:?}"),
            }
        }
        Ok(members)
    }

    /// One customer's tokens, or the operators', which nobody else can add to meanwhile.
    pub async fn tokens(&mut self, customer: Option<&str>) -> Result<Vec<TokenRecord>> {
        let range = KeyRange::prefixed(&Subject::token_prefix(customer));
        let mut tokens = Vec::new();
        for version in self.scan(SUBJECTS, range, EXCLUSIVE, None).await? {
            match self.change_at(version, SHARED).await? {
                Change::Token(record) => tokens.push(record),
                other => unreachable!("a token points at {other:?}"),
            }
        }
        Ok(tokens)
    }

    pub(super) fn id_range(&self) -> IdRange {
        self.1
    }

    /// Owns an id that has just been drawn, until this transaction ends.
    pub async fn add_partition(&mut self, partition: PartitionId) -> Result<()> {
        self.put(PARTITIONS, &partition.0.to_be_bytes(), &()).await
    }

    pub async fn remove_partition(&mut self, partition: PartitionId) -> Result<()> {
        self.take::<()>(PARTITIONS, &partition.0.to_be_bytes()).await?;
        if self.may_have_lost(partition).await? {
            self.set(REMOVED, &partition.0.to_be_bytes(), Some(&())).await?;
        }
        self.set_retired_for(partition, None).await?;
        self.remove_profile(partition).await
    }

    pub async fn adopt_partition(&mut self, partition: PartitionId) -> Result<()> {
        self.set(PARTITIONS, &partition.0.to_be_bytes(), Some(&())).await
    }

    pub async fn has_partition(&mut self, partition: PartitionId) -> Result<bool> {
        Ok(self.get::<()>(PARTITIONS, &partition.0.to_be_bytes(), SHARED).await?.is_some())
    }

    pub async fn target(&mut self, tenant: TenantId) -> Result<Option<(u64, Scheme)>> {
        self.get(TARGETS, &tenant.0.to_be_bytes(), SHARED).await
    }

    pub async fn set_target(
        &mut self,
        tenant: TenantId,
        order: u64,
        scheme: &Scheme,
    ) -> Result<()> {
        self.take_target(tenant).await?;
        self.put(TARGETS, &tenant.0.to_be_bytes(), &(order, scheme)).await
    }

    pub async fn take_target(&mut self, tenant: TenantId) -> Result<Option<(u64, Scheme)>> {
        self.take(TARGETS, &tenant.0.to_be_bytes()).await
    }

    pub async fn provenance(&mut self, tenant: TenantId) -> Result<Option<Provenance>> {
        self.get(PROVENANCES, &tenant.0.to_be_bytes(), SHARED).await
    }

    pub async fn set_provenance(&mut self, tenant: TenantId, new: &Provenance) -> Result<()> {
        self.take_provenance(tenant).await?;
        self.put(PROVENANCES, &tenant.0.to_be_bytes(), new).await
    }

    pub async fn take_provenance(&mut self, tenant: TenantId) -> Result<Option<Provenance>> {
        self.take(PROVENANCES, &tenant.0.to_be_bytes()).await
    }

    /// A number larger than any that was drawn before, under any leader.
    pub fn draw(&mut self) -> Result<u64> {
        Ok(self.0.unique_id()?)
    }

    async fn change_at(&mut self, version: Version, access: Access) -> Result<Change> {
        let entry: Option<(Version, Change)> = self.get(FEED, &version.key(), access).await?;
        Ok(entry.expect("every subject has its row in the feed").1)
    }

    pub async fn get<T: DeserializeOwned>(
        &mut self,
        index: IndexId,
        key: &[u8],
        access: Access,
    ) -> Result<Option<T>> {
        let row = self.0.get(index, key, access, Sees::Everything).await?;
        row.as_deref().map(decode).transpose()
    }

    pub async fn take<T: DeserializeOwned>(
        &mut self,
        index: IndexId,
        key: &[u8],
    ) -> Result<Option<T>> {
        let row = self.0.get(index, key, EXCLUSIVE, Sees::Everything).await?;
        let Some(row) = row else { return Ok(None) };
        self.0.delete(index, key, &row).await?;
        decode(&row).map(Some)
    }

    async fn put(&mut self, index: IndexId, key: &[u8], value: &impl Serialize) -> Result<()> {
        Ok(self.0.insert(index, key, cells::single(&format::encode(value))).await?)
    }

    /// Whatever was there before.
    pub async fn set<T: Serialize>(
        &mut self,
        index: IndexId,
        key: &[u8],
        value: Option<&T>,
    ) -> Result<()> {
        self.take::<()>(index, key).await?;
        match value {
            Some(value) => self.put(index, key, value).await,
            None => Ok(()),
        }
    }

    pub async fn scan<T: DeserializeOwned>(
        &mut self,
        index: IndexId,
        range: KeyRange,
        access: Access,
        limit: Option<usize>,
    ) -> Result<Vec<T>> {
        self.scan_for(index, range, access, limit, |_| true).await
    }

    async fn scan_for<T: DeserializeOwned>(
        &mut self,
        index: IndexId,
        range: KeyRange,
        access: Access,
        limit: Option<usize>,
        is_wanted: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>> {
        let (direction, sees) = (Direction::Forward, Sees::Everything);
        let mut scan = Scan { index, range, direction, access, sees, limit };
        let mut values = Vec::new();
        while scan.limit != Some(0) {
            let rows = self.0.scan(&mut scan).await?;
            if rows.is_empty() {
                break;
            }
            for (_, row) in rows {
                values.extend(Some(decode(&row)?).filter(&is_wanted));
            }
            scan.limit = limit.map(|limit| limit - values.len());
        }
        Ok(values)
    }
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    Ok(format::decode(cells::first(row))?)
}
