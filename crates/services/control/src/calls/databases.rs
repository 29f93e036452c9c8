//! The calls of customers, on any node.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use bytesize::ByteSize;
use futures::stream::{FuturesUnordered, StreamExt};
use rookery_coordinator::{PartitionReport, Report};
use rookery_layout::{PartitionId, Quota};
use rookery_runtime::{CellId, NodeId};
use rookery_transaction::{Counters, Tally};

use super::{CHANGE_PATIENCE, REPORT_PATIENCE};
use crate::api::{
    CreateDatabase, CreatedDatabase, Database, DatabaseDetail, NodeName, PartitionDetail,
    ResizeDatabase,
};
use crate::cells::CellRequest;
use crate::credentials::Password;
use crate::directory::{NewTenant, Request, Restore};
use crate::node::agent;
use crate::orders::check_meant;
use crate::record::{BackupJob, TenantRecord};
use crate::{Control, Error, Result, Scope};

/// PostgreSQL's own limit, past which clients cut a name short.
pub const NAME_BYTES_MAX: usize = 63;
/// A smaller one is most likely meant in another unit.
pub(super) const SIZE_BYTES_MIN: u64 = 64_000;
const SIZE_BYTES_MAX: u64 = 100_000_000_000_000;
const TPS_MAX: u32 = 1_000_000;

impl Control {
    /// Repeating a call with the same `request_key` returns the database that it made.
    pub async fn create_database(
        &self,
        scope: &Scope,
        order: CreateDatabase,
        request_key: Option<&[u8]>,
    ) -> Result<CreatedDatabase> {
        self.create(scope, order, request_key, None).await
    }

    pub(crate) async fn create(
        &self,
        scope: &Scope,
        order: CreateDatabase,
        request_key: Option<&[u8]>,
        restore: Option<Restore>,
    ) -> Result<CreatedDatabase> {
        let CreateDatabase { name, size_bytes, tps, customer } = order;
        let customer = scope.owner(customer)?;
        check_name("database", &name)?;
        customer.iter().try_for_each(|customer| check_name("customer", customer))?;
        check_quota(Some(size_bytes), Some(tps))?;
        let env = self.cluster.env();
        let mut random_key = [0; 32];
        env.fill_random(&mut random_key);
        let password = Password::derive(
            &self.keyring.current(),
            customer.as_deref(),
            &name,
            request_key.unwrap_or(&random_key),
        );
        let (text, verifier) =
            env.offload(move || (password.text.clone(), password.verifier())).await;
        if let Err(refusal) = self.check_dropped(scope, None).await {
            let seen = self.tenants.search(&name, None, CHANGE_PATIENCE).await?;
            let is_repeat = seen.is_some_and(|it| it.record.verifier == verifier);
            is_repeat.then_some(()).ok_or(refusal)?;
        }
        let request = Request::Create(NewTenant {
            name: name.clone(),
            customer,
            quota: Quota { size_bytes, tps },
            verifier,
            restore,
            check: self.quota_check(scope).await?,
        });
        let (cell, record) = self.create_somewhere(&name, &request).await?;
        let introduce = CellRequest::Introduce(record.home().replicas.clone());
        _ = self.agent.ask_cell::<usize>(cell, &introduce, REPORT_PATIENCE).await;
        Ok(self.with_url(&record, &text))
    }

    pub async fn list_databases(&self, scope: &Scope) -> Result<Vec<Database>> {
        let mut all = self.list_here(scope).await?;
        let mut others = self.all_cells().await?;
        others.retain(|&cell| Some(cell) != self.cell());
        for (_, theirs) in self
            .agent
            .ask_cells::<Vec<_>>(others, &CellRequest::List(scope.clone()), CHANGE_PATIENCE)
            .await
        {
            all.extend(theirs?);
        }
        // One that is changing cells is in both, and has come further in the new one.
        all.sort_by(|a, b| a.name.cmp(&b.name).then(b.moves_done.cmp(&a.moves_done)));
        all.dedup_by(|a, b| a.name == b.name);
        Ok(all)
    }

    pub(crate) async fn list_here(&self, scope: &Scope) -> Result<Vec<Database>> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        let (departures, tenants) = (self.mirror.departures(), self.mirror.tenants());
        let is_covered = |it: &&Arc<TenantRecord>| scope.reaches(it) && !it.is_dropped();
        Ok(tenants
            .iter()
            .chain(&departures)
            .filter(is_covered)
            .map(|record| summary(record))
            .collect())
    }

    /// It needs every partition, since a count that left one out would fall, and not the directory.
    pub async fn show_database(&self, scope: &Scope, name: &str) -> Result<DatabaseDetail> {
        let caught_up = self.mirror.catch_up(REPORT_PATIENCE).await;
        let record = match (caught_up, self.mirrored(scope, name)) {
            (_, Some(record)) => record,
            (Ok(()), None) => return Err(self.absence_of(scope, name)),
            (Err(error), None) => return Err(error),
        };
        let (home, leaderless) = (record.home().id, |id| self.leaderless(&record, id));
        let report = self.report(&record).await.ok_or_else(|| leaderless(home))?;
        let (mut reports, mut tally) = (BTreeMap::new(), Tally::default());
        for (id, seen) in report.partitions {
            let (leader, report) = seen.ok_or_else(|| leaderless(id))?;
            tally += report.tally;
            reports.insert(id, (leader, report));
        }
        let known = Counters { moves_done: record.moves_done, tally };
        let raised = self.coordinator.raise_counters(home, known, REPORT_PATIENCE).await;
        let Counters { moves_done, tally } = raised.ok_or_else(|| leaderless(home))?;
        let progress =
            if record.splitting { reports[&home].1.progress.clone() } else { Default::default() };
        let describe =
            |(id, (leader, report)): (&PartitionId, &(NodeId, PartitionReport))| PartitionDetail {
                id: id.0,
                leader: self.agent.name_of(*leader).as_str().into(),
                replicas: self.names_of(&report.voters),
                bytes: report.used_bytes,
                copied_bytes: report.copied_bytes,
                committed: report.tally.committed,
                entered_at_leader: report.entered.0,
                entered_elsewhere: report.entered.1,
            };
        let mut partitions = Vec::from_iter(reports.iter().map(describe));
        // The home first, and the others by age, which ids do not tell.
        partitions.sort_by_key(|shown| {
            record.partitions.iter().position(|it| it.id.0 == shown.id).unwrap_or(usize::MAX)
        });
        let waits = self.waits_of(&record).await;
        let suspended = self.mirror.read().suspended.contains(&record.id);
        Ok(DatabaseDetail {
            database: Database { moves_done, ..summary(&record) },
            suspended,
            retire_connections: self.mirror.retire_policy(record.id),
            cell: self.cell().unwrap_or(CellId::FIRST).0,
            used_bytes: reports.values().map(|it| it.1.counted_bytes).sum(),
            partitions,
            committed: tally.committed,
            committed_cross_partition: tally.cross_partition,
            committed_cross_node: tally.cross_node,
            lookups_fanned_out: tally.lookups_fanned_out,
            lock_waits: tally.lock_waits,
            lock_wait_micros: tally.lock_wait_micros,
            waits,
            split_rows_done: progress.rows_seen,
            split_rows: progress.rows,
        })
    }

    fn names_of(&self, nodes: &[NodeId]) -> Vec<NodeName> {
        let names = nodes.iter().map(|&node| self.agent.name_of(node).as_str().into());
        names.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub(super) fn leaderless(&self, record: &TenantRecord, id: PartitionId) -> Error {
        let recorded = record.partitions.iter().filter(|it| it.id == id);
        let names = recorded.flat_map(|it| self.names_of(&it.replicas)).map(|it| it.to_string());
        Error::Unavailable(format!(
            "partition {} of database {:?}, on nodes {}, has no leader at the moment; try again, or \
             see `rookery fleet status`",
            id.0,
            record.name,
            names.collect::<Vec<_>>().join(", ")
        ))
    }

    /// It is one write, and is never taken back. Commits that are under way may leave the database
    /// larger than its new size, and it then cannot grow. When this returns, sessions on every node that
    /// answers have the new quota.
    pub async fn resize_database(
        &self,
        scope: &Scope,
        name: &str,
        resize: ResizeDatabase,
    ) -> Result<Database> {
        if resize.size_bytes.is_none() && resize.tps.is_none() {
            return Err(Error::Invalid("give a new size, a new rate, or both".into()));
        }
        check_quota(resize.size_bytes, resize.tps)?;
        let record = self.current_in(scope, name).await?;
        let smaller = resize.size_bytes.filter(|&it| it < record.quota.size_bytes);
        if let Some(size_bytes) = smaller.filter(|_| *scope != Scope::Operator) {
            self.check_shrinking(&record, size_bytes).await?;
        }
        if resize.size_bytes > Some(record.quota.size_bytes) {
            self.check_dropped(scope, None).await?;
        }
        let check = self.quota_check(scope).await?;
        let request = Request::Resize { name: name.to_owned(), id: record.id, resize, check };
        let resized = self.order(&request).await?;
        self.tell_all(agent::Request::CatchUp).await;
        Ok(summary(&resized))
    }

    /// A size below what the database holds would free none of its customer's quota, and stop its inserts.
    async fn check_shrinking(&self, record: &TenantRecord, size_bytes: u64) -> Result<()> {
        if record.is_restoring() {
            return Err(Error::restoring(&record.name));
        }
        let leaderless = |id| self.leaderless(record, id);
        let report = self.report(record).await.ok_or_else(|| leaderless(record.home().id))?;
        let used_bytes = report.counted_bytes().map_err(leaderless)?;
        if size_bytes < used_bytes {
            let used = ByteSize(used_bytes).display().si();
            return Err(Error::Refused(format!(
                "the database holds {used}; delete rows first, or give a larger size"
            )));
        }
        Ok(())
    }

    fn absence_of(&self, scope: &Scope, name: &str) -> Error {
        let leaving = self.mirror.record(name).filter(|it| scope.reaches(it) && !it.is_dropped());
        leaving.map_or(Error::no_database(name), |_| Error::changing_cells(name))
    }

    pub(crate) async fn current(&self, name: &str) -> Result<Arc<TenantRecord>> {
        self.current_in(&Scope::Operator, name).await
    }

    /// A change that follows must name the record's id, or it could hit a successor of that name.
    pub(crate) async fn current_in(&self, scope: &Scope, name: &str) -> Result<Arc<TenantRecord>> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        let record = self.mirrored(scope, name).ok_or_else(|| self.absence_of(scope, name))?;
        check_meant(name, Some(record.id)).map(|()| record)
    }

    pub(super) fn mirrored(&self, scope: &Scope, name: &str) -> Option<Arc<TenantRecord>> {
        self.mirror.tenant(name).filter(|record| scope.reaches(record))
    }

    pub(crate) async fn report(&self, record: &TenantRecord) -> Option<Report> {
        record.visitors().iter().for_each(|node| self.cluster.network().introduce(node));
        let hints: Vec<NodeId> = record.home().holders().collect();
        self.coordinator.report(record.home().id, &hints, REPORT_PATIENCE).await
    }

    /// Waits until each of a new tenant's own nodes that answers knows of it. So wherever it can be served,
    /// it can also be found, even if the directory goes down the very next moment (R12). Most would
    /// not do: after `fleet forget` it may be served from any one of them.
    pub(crate) async fn introduce(&self, replicas: &[NodeId]) -> usize {
        let mut nodes = self.cluster.network().linked();
        nodes.retain(|node| replicas.contains(&node.id));
        let request = agent::Request::CatchUp;
        let tell = |node| agent::ask::<()>(&self.cluster, node, &request, REPORT_PATIENCE);
        let answers: FuturesUnordered<_> = nodes.iter().map(tell).collect();
        answers.filter(|answer| ready(answer.is_ok())).count().await
    }

    /// Only hurries what the feed would do anyway, so failures do not matter.
    pub(crate) async fn tell_all(&self, request: agent::Request) {
        self.agent.ask_all::<()>(&request, REPORT_PATIENCE).await;
    }
}

pub fn summary(record: &TenantRecord) -> Database {
    Database {
        name: record.given_name().to_owned(),
        id: record.id.to_string(),
        customer: record.customer.as_deref().map(str::to_owned),
        size_bytes: record.quota.size_bytes,
        tps: record.quota.tps,
        moves_running: record.moves_running() as u64,
        moves_done: record.moves_done,
        backing_up: matches!(record.backup_job.as_deref(), Some(BackupJob::Backup { .. })),
        restoring: record.is_restoring(),
        failure: record.failure().map(String::from),
    }
}

/// A name must need no escaping in a URL or on a command line.
pub(crate) fn check_name(whose: &str, name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    if is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.starts_with('-') {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a {whose}'s name is 1 to {NAME_BYTES_MAX} letters, digits, '_' or '-', not starting with '-'"
    )))
}

pub(super) fn check_least_size(size_bytes: u64) -> Result<()> {
    if size_bytes < SIZE_BYTES_MIN {
        let kilobytes = SIZE_BYTES_MIN / 1000;
        return Err(Error::Invalid(format!(
            "a size of {size_bytes} bytes is too small; the least is {kilobytes}kB"
        )));
    }
    Ok(())
}

fn check_quota(size_bytes: Option<u64>, tps: Option<u32>) -> Result<()> {
    size_bytes.map_or(Ok(()), check_least_size)?;
    if size_bytes.is_some_and(|size| size > SIZE_BYTES_MAX) {
        let terabytes = SIZE_BYTES_MAX / 1_000_000_000_000;
        return Err(Error::Invalid(format!("the size must be at most {terabytes}TB")));
    }
    if tps.is_some_and(|tps| !(1..=TPS_MAX).contains(&tps)) {
        return Err(Error::Invalid(format!("the rate must be from 1 to {TPS_MAX} tps")));
    }
    Ok(())
}
