//! Dropping a database, bringing it back, and purging it.
//!
//! A dropped database has no name at the root, so it is looked for in every cell.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use rookery_layout::TenantId;
use rookery_runtime::format::Format;
use rookery_runtime::{CellId, UnixMicros};

use super::{CHANGE_PATIENCE, REPORT_PATIENCE, summary};
use crate::api::{Database, Dropped, DroppedDatabase, RetirePolicy};
use crate::cells::CellRequest;
use crate::directory::{DropRequest, DroppedTenant, NameOwnership, Request, RootRequest};
use crate::node::agent::{self, Agent};
use crate::node::node_sync::PATIENCE;
use crate::orders::MEANT;
use crate::record::TenantRecord;
use crate::{Control, Error, Result, Scope};

/// A customer may keep this many, or as many as its quota has databases.
const KEPT_COUNT_MIN: u64 = 1000;
const ROOM_PATIENCE: Duration = Duration::from_secs(10);
const ROOM_POLL: Duration = Duration::from_millis(200);

impl Control {
    /// DROP-3. Refuses a customer whose dropped databases, but for one that is `returning`, come to more than
    /// its quota. Drops can take that to two quotas, and must not keep any of them from being brought back.
    pub(super) async fn check_dropped(
        &self,
        scope: &Scope,
        returning: Option<TenantId>,
    ) -> Result<()> {
        let Some(customer) = scope.customer() else { return Ok(()) };
        let mut kept = self.dropped(scope, None).await?;
        kept.retain(|it| Some(it.1.record.id) != returning);
        let held_bytes = kept.iter().map(|it| it.1.held_bytes).sum::<u64>();
        let limit = self.mirror.read().quota_of(Some(customer));
        let quotas = if returning.is_some() { 2 } else { 1 };
        if kept.len() as u64 <= limit.databases.max(KEPT_COUNT_MIN).saturating_mul(quotas)
            && held_bytes <= limit.size_bytes.saturating_mul(quotas)
        {
            return Ok(());
        }
        let (count, held) = (kept.len(), ByteSize(held_bytes).display().si());
        Err(Error::crowded_by_dropped(&format!(
            "exceed the quota of customer {customer:?}, who has {count} with {held}"
        )))
    }

    /// Ends its sessions and frees its name. Its rows are kept for a day, unless it is being restored.
    pub async fn drop_database(&self, scope: &Scope, name: &str) -> Result<Database> {
        let record = self.current_in(scope, name).await?;
        let held_bytes = self.report(&record).await.and_then(|report| {
            report.partitions.into_iter().map(|(_, seen)| Some(seen?.1.counted_bytes)).sum()
        });
        let request = DropRequest::Drop { name: name.to_owned(), id: record.id, held_bytes };
        self.order::<()>(&Request::Drops(request)).await?;
        match record.is_restoring() {
            true => self.tidy_after_purge(&record).await,
            false => self.tell_all(agent::Request::CatchUp).await,
        }
        // WITHDRAW-3. Its leaders may be in another cell, which hears of the drop later.
        if record.migration.is_some() {
            let withdrawer = self.withdrawer();
            let fence =
                async { withdrawer.fence(&record, withdrawer.ask_root(&record).await?).await };
            fence.await.map_err(|error| {
                Error::Unavailable(format!(
                    "database {name:?} has been dropped, but its sessions may commit until the cell that it is leaving has heard: {error}"
                ))
            })?;
        }
        Ok(summary(&record))
    }

    /// Erases the database of this name, or the dropped one whose id is meant. Nodes that do not answer
    /// erase their replicas when they are back.
    pub async fn purge_database(&self, scope: &Scope, name: &str) -> Result<Database> {
        Ok(summary(&self.purge(scope, name).await?))
    }

    /// The same, and it then looks at what is left.
    pub async fn purge_and_look(&self, scope: &Scope, name: &str) -> Result<Dropped> {
        let record = self.purge(scope, name).await?;
        let (pending, remains) =
            tokio::join!(biased; self.await_erasure(&record), self.remains_of_purges());
        Ok(Dropped { database: summary(&record), remains, pending })
    }

    async fn purge(&self, scope: &Scope, name: &str) -> Result<TenantRecord> {
        let (cell, record) = match self.current_in(scope, name).await {
            Ok(record) => (self.cell().unwrap_or(CellId::FIRST), (*record).clone()),
            Err(error @ (Error::NotFound(_) | Error::Mismatch(_) | Error::Moved(_)))
                if MEANT.try_with(|_| ()).is_ok() =>
            {
                self.dropped_meant(scope, name).await?.ok_or(error)?
            }
            Err(error) => return Err(error),
        };
        Box::pin(self.bequeath_url(&record)).await?;
        let request = Request::Drop { name: name.to_owned(), id: record.id };
        self.agent.ask_directory::<()>(cell, &request, CHANGE_PATIENCE).await?;
        self.tidy_after_purge(&record).await;
        if record.is_dropped() {
            _ = self.cluster.env().timeout(ROOM_PATIENCE, self.await_room(&record)).await;
        }
        Ok(record)
    }

    /// DROP-3. A dropped database is purged to make room, and the next is admitted as soon as it has gone.
    async fn await_room(&self, purged: &TenantRecord) {
        let mut nodes = self.agent.mates();
        nodes.retain(|node| purged.serving().any(|it| it.replicas.contains(&node.id)));
        for node in &nodes {
            while agent::ask(&self.cluster, node, &agent::Request::AwaitsRoom, ROOM_POLL * 5).await
                == Ok(true)
            {
                self.cluster.env().sleep(ROOM_POLL).await;
            }
        }
    }

    async fn tidy_after_purge(&self, record: &TenantRecord) {
        self.tell_all(agent::Request::Sweep).await;
        if let Some((source, hold)) = record.held() {
            self.backups.release_order(source, hold).await;
        }
        self.agent.clear_settings(record).await;
    }

    /// Brings back the database of this name that was dropped last, or the one whose id is meant.
    pub async fn undrop_database(&self, scope: &Scope, name: &str) -> Result<Database> {
        let Some((cell, record)) = self.dropped_meant(scope, name).await? else {
            return match self.current_in(scope, name).await {
                // An earlier attempt has brought it back.
                Ok(record) if MEANT.try_with(|_| ()).is_ok() => Ok(summary(&record)),
                Ok(_) | Err(Error::NotFound(_) | Error::Mismatch(_)) => {
                    Err(Error::not_dropped(name))
                }
                Err(error) => Err(error),
            };
        };
        self.check_dropped(scope, Some(record.id)).await?;
        Box::pin(self.take_url_back(cell, &record)).await?;
        // WITHDRAW-3. A dropped database is not being rewound.
        let present = self.withdrawer().ask_root(&record).await?;
        let check = self.quota_check(scope).await?;
        let undrop = DropRequest::Undrop { name: name.to_owned(), id: record.id, check };
        let undrop = Request::Drops(undrop);
        let attempt = || self.agent.ask_directory::<TenantRecord>(cell, &undrop, CHANGE_PATIENCE);
        let record = match attempt().await {
            Err(Error::Moved(_)) => {
                self.free_name(name).await?;
                attempt().await?
            }
            outcome => outcome?,
        };
        // If a rewind has fenced it and this fails, its first session has the fence lifted.
        let withdrawer = self.withdrawer();
        _ = self.cluster.env().timeout(REPORT_PATIENCE, withdrawer.spread(&record, present)).await;
        // Until its nodes have heard, they tell its sessions that it has been dropped.
        _ = self.agent.ask_cell::<()>(cell, &CellRequest::Spread, REPORT_PATIENCE).await;
        Ok(summary(&record))
    }

    /// A cell may own a name for which it has no database, as after a creation that failed.
    async fn free_name(&self, name: &str) -> Result<()> {
        let question = RootRequest::NameOwnership(name.to_owned());
        let owner: Option<NameOwnership> = self.agent.ask_root(question, CHANGE_PATIENCE).await?;
        let Some(NameOwnership { cell, .. }) = owner else { return Ok(()) };
        let release = Request::Drops(DropRequest::ReleaseName(name.to_owned()));
        self.agent.ask_directory(cell, &release, CHANGE_PATIENCE).await
    }

    /// Those that can still be brought back, and have that name if one is given. The latest comes last.
    pub async fn list_dropped(
        &self,
        scope: &Scope,
        name: Option<&str>,
    ) -> Result<Vec<DroppedDatabase>> {
        let seconds = |time: UnixMicros| time.0.div_euclid(1_000_000);
        let describe = |(_, it): (CellId, DroppedTenant)| DroppedDatabase {
            database: summary(&it.record),
            held_bytes: it.held_bytes,
            dropped_unix_seconds: seconds(it.dropped_at),
            expires_unix_seconds: seconds(it.expires_at),
            surplus: it.is_surplus,
        };
        Ok(self.dropped(scope, name).await?.into_iter().map(describe).collect())
    }

    async fn dropped_meant(
        &self,
        scope: &Scope,
        name: &str,
    ) -> Result<Option<(CellId, TenantRecord)>> {
        let is_meant = |id: TenantId| MEANT.try_with(|it| *it == id.to_string()).unwrap_or(true);
        let mut dropped = self.dropped(scope, Some(name)).await?.into_iter();
        Ok(dropped.rfind(|(_, it)| is_meant(it.record.id)).map(|(cell, it)| (cell, it.record)))
    }

    /// The latest comes last. Clocks decide that only between cells.
    pub(super) async fn dropped(
        &self,
        scope: &Scope,
        name: Option<&str>,
    ) -> Result<Vec<(CellId, DroppedTenant)>> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        let list = Request::Drops(DropRequest::List(scope.clone(), name.map(str::to_owned)));
        let ask =
            |cell| self.agent.ask_directory::<Vec<DroppedTenant>>(cell, &list, CHANGE_PATIENCE);
        let (cells, mut all) = (self.all_cells().await?, Vec::new());
        for (&cell, theirs) in cells.iter().zip(join_all(cells.iter().copied().map(ask)).await) {
            let mut latest = UnixMicros::default();
            for dropped in theirs? {
                latest = latest.max(dropped.dropped_at);
                all.push((latest, (cell, dropped)));
            }
        }
        all.sort_by_key(|&(at, _)| at);
        Ok(all.into_iter().map(|(_, it)| it).collect())
    }
}

impl Agent {
    /// Removes a purged tenant's allowed addresses and its log, once every cell has said that no other state has its login.
    async fn clear_login(&self, purged: &TenantRecord) -> Result<()> {
        // A restore that has failed may be ordered again, and brings its addresses only once.
        if purged.is_restoring() || self.cluster.format() < Format::THIRTEEN {
            return Ok(());
        }
        let (login, question) = (purged.login_key(), Request::HasLogin(purged.login_key()));
        let ask = |cell| self.ask_directory::<bool>(cell, &question, PATIENCE);
        if try_join_all(self.cells().into_iter().map(ask)).await?.contains(&true) {
            return Ok(());
        }
        self.ask_all::<()>(&agent::Request::EraseDatabaseLog(login), REPORT_PATIENCE).await;
        if !self.mirror.read().allowed_addresses.contains_key(&login) {
            return Ok(());
        }
        self.ask_directory(self.root(), &Request::AllowAddresses(login, None), PATIENCE).await
    }

    /// Removes what the root records of a tenant that has been purged. Its id is never used again, so a
    /// record that stays behind only takes room.
    pub(crate) async fn clear_settings(&self, purged: &TenantRecord) {
        _ = self.clear_login(purged).await;
        let tenant = purged.id;
        let is_suspended = self.mirror.read().suspended.contains(&tenant);
        let resume = is_suspended.then_some(Request::Suspend { tenant, is_suspended: false });
        let reset = (self.mirror.retire_policy(tenant) != RetirePolicy::Auto)
            .then_some(Request::SetRetirePolicy { tenant, policy: RetirePolicy::Auto });
        for request in resume.into_iter().chain(reset) {
            _ = self.ask_directory::<()>(self.root(), &request, PATIENCE).await;
        }
    }
}
