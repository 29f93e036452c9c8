//! Going on without a cell that is lost for good.
//!
//! LOSS-1. A cell is given up once an operator has forgotten all its contacts, while it was silent. It is
//!     then no longer listed, so nothing waits for it, and the deeds that it holds are void.
//! LOSS-2. If it reports after all, those that nobody has taken count again. It renames the tenants whose
//!     names are taken, and only then is it listed. So names stay unique, and no row is erased.
//! LOSS-3. A passage to or from it ends in the other cell, which takes the tenant back or keeps it.
//! LOSS-4. A cell that is back first has the others do that, and lets go of each tenant that one of them has.
//!     So none has two cells. The replicas that it holds are strays, and are moved to their tenant's cell.
//! LOSS-5. It may have split such a tenant since the other cell last saw it. So that cell first lists those
//!     partitions too, and then keeps the ones that the tenant's home names, as after a recovery.
//! LOSS-6. An offer that was held up may come after its passage was called off. So a cell that has ever
//!     been back takes no tenant without asking whether the offer stands.
//! LOSS-7. It has the root revoke the tokens that it has lately seen revoked, since it may have been the root.
//! LOSS-8. No cell takes a tenant from one that is given up, since the name or the tenant may be another's by now.
//!     The one that is back takes such a tenant back. The others then do as in LOSS-6, for its former offers.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use rookery_kv::IndexId;
use rookery_layout::TenantId;
use rookery_runtime::CellId;
use serde::{Deserialize, Serialize};

use super::RootRequest;
use crate::calls::NAME_BYTES_MAX;
use crate::cells::{Errand, Sighting};
use crate::directory::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS, Single};
use crate::directory::{Office, Request};
use crate::record::{Change, PartitionRecord, Subject, TenantRecord};
use crate::upkeep::PATIENCE;
use crate::{Error, Result};

/// From a cell that is not listed to its [`Loss`].
const LOSSES: IndexId = IndexId(SUBJECTS.0 + 64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    GivenUp,
    Returning,
}

impl Rows {
    pub(super) async fn loss(&mut self, cell: CellId) -> Result<Option<Loss>> {
        self.get(LOSSES, &cell.0.to_be_bytes(), SHARED).await
    }

    pub(super) async fn set_loss(&mut self, cell: CellId, loss: Option<Loss>) -> Result<()> {
        self.set(LOSSES, &cell.0.to_be_bytes(), loss.as_ref()).await
    }
}

/// The root's part.
impl Office {
    /// LOSS-1.
    pub(in crate::directory) async fn give_up_cell(&self, cell: CellId) -> Result<()> {
        // Another cell repeats the order sooner than the silent one is waited for.
        let mut rows = Rows::snapshot(&self.leader)?;
        if rows.loss(cell).await? == Some(Loss::GivenUp) {
            return rows.conclude(Ok(())).await;
        }
        drop(rows);
        // A tenant that was on its way from there or to there may lack its deed.
        let (mut holders, mirror) = (self.names_abroad().await, &self.agent().mirror);
        for record in [mirror.tenants(), mirror.departures()].concat() {
            holders.entry(record.name.to_string()).or_default().push(self.cell());
        }
        let mut rows = Rows::locking(&self.leader).await?;
        // Several of its nodes may have been forgotten at once.
        if rows.get(LOSSES, &cell.0.to_be_bytes(), EXCLUSIVE).await? == Some(Loss::GivenUp) {
            return rows.conclude(Ok(())).await;
        }
        for (name, cells) in holders {
            if rows.deed(&name, SHARED).await?.is_some_and(|deed| deed.cell == cell) {
                rows.ensure_deed(&name, &cells).await?;
            }
        }
        rows.dismiss_all_of(cell).await?;
        rows.set_loss(cell, Some(Loss::GivenUp)).await?;
        let (subject, at) = (Subject::Cell(cell), self.cluster().env().wall_clock());
        rows.publish(&self.directory.feed, Change::Removed { subject, at }).await?;
        self.note_given_up(cell).await;
        Ok(())
    }

    pub(super) async fn note_given_up(&self, cell: CellId) {
        let details = format!("cell {cell} is given up, and the names of its databases are free");
        tracing::warn!("{details}");
        self.agent().note_in_audit_log("GIVE-UP", &format!("cells/{cell}"), details).await;
    }

    pub(super) async fn has_given_up(&self, cell: CellId) -> Result<bool> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let loss = rows.loss(cell).await?;
        rows.conclude(Ok(loss.is_some())).await
    }

    pub(super) async fn hear_return(&self, cell: CellId, has_renamed: bool) -> Result<()> {
        let (mut rows, key) = (Rows::locking(&self.leader).await?, cell.0.to_be_bytes());
        let next = match (rows.get(LOSSES, &key, EXCLUSIVE).await?, has_renamed) {
            (Some(Loss::GivenUp), false) => Some(Loss::Returning),
            (Some(Loss::Returning), true) => None,
            (present, _) => present,
        };
        rows.set_loss(cell, next).await?;
        rows.commit().await
    }
}

/// The part of the cell at the other end of a passage.
impl Office {
    /// LOSS-3. The tenant may have arrived, and gone on to a third cell, before this one heard of that.
    pub(in crate::directory) async fn call_off_passage(&self, left: &TenantRecord) -> Result<()> {
        let agent = self.agent();
        let find = Errand::Find { name: left.name.to_string(), id: Some(left.id) };
        let answers =
            agent.ask_cells::<Option<Sighting>>(agent.other_cells(), &find, PATIENCE).await;
        if let Some(cell) = agent.first_awaited(&answers).await {
            return Err(Error::silent_cell(cell));
        }
        let mut seen = answers.into_iter().filter_map(|(_, seen)| Some(seen.ok()??.record));
        if seen.any(|theirs| theirs.id == left.id && theirs.moves_done > left.moves_done) {
            return self.close_file(left, false).await;
        } else if !agent.dropped_abroad(&[left.home().id]).await?.is_empty() {
            return self.close_file(left, true).await;
        }
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(record) = rows.record(&left.name).await?.filter(|it| it.passage == left.passage)
        else {
            return Ok(());
        };
        tracing::warn!(
            name = &*left.name,
            "a tenant is taken back, since a cell was given up in its passage"
        );
        self.resettle(rows, TenantRecord { passage: None, ..record }).await
    }

    /// LOSS-3. Does nothing while the old cell may yet end the passage, or a visitor holds a replica.
    pub(in crate::directory) async fn end_arrival(self, seen: Arc<TenantRecord>) -> Result<()> {
        let from = seen.arriving_from().expect("it is arriving");
        if seen.is_on_visitors() || !self.agent().is_given_up(from).await? {
            return Err(Error::busy(&seen.name));
        }
        let (rows, record) = self.lock_tenant(&seen.name, |it| *it == *seen).await?;
        let moves_done = record.moves_done + 1;
        self.resettle(rows, TenantRecord { passage: None, moves_done, ..record }).await
    }

    /// LOSS-4. Returns those of `tenants` that this cell has, once none is on its way to the `returner`.
    pub(in crate::directory) async fn reclaim(
        &self,
        returner: CellId,
        mut tenants: BTreeSet<TenantId>,
    ) -> Result<BTreeSet<TenantId>> {
        let mirror = &self.agent().mirror;
        // LOSS-8. This cell may have missed that the other was given up.
        self.seek_news(vec![self.agent().root()]).await.into_iter().collect::<Result<()>>()?;
        self.note_return().await?;
        mirror.catch_up(PATIENCE).await?;
        for left in mirror.departures().iter().filter(|it| it.leaving_for() == Some(returner)) {
            self.call_off_passage(left).await?;
        }
        mirror.catch_up(PATIENCE).await?;
        let _unchanged = mirror.read();
        // Such a record may be from before the returner had the tenant, or from after.
        if let Some(left) = mirror.departures().iter().find(|it| tenants.contains(&it.id)) {
            return Err(Error::Unavailable(Error::changing_cells(&left.name).to_string()));
        }
        tenants = &tenants & &mirror.tenants().iter().map(|it| it.id).collect();
        Ok(tenants)
    }

    /// LOSS-5. The new partitions are recorded where the home is, and so are moved there like any strays.
    pub(in crate::directory) async fn take_partitions(&self, theirs: &TenantRecord) -> Result<()> {
        self.agent().mirror.catch_up(PATIENCE).await?;
        // It may have been renamed here.
        let listed = self.agent().mirror.tenants().into_iter().find(|it| it.id == theirs.id);
        let listed = listed.ok_or_else(|| Error::changing_cells(&theirs.name))?;
        let (mut rows, mut record) =
            self.lock_tenant(&listed.name, |it| it.id == theirs.id).await?;
        let is_unknown = |it: &PartitionRecord| record.partition(it.id).is_none();
        let is_later = theirs.schemes_ordered > record.schemes_ordered
            || theirs.passage.is_none() && theirs.serving().any(is_unknown);
        if !is_later {
            return rows.conclude(Ok(())).await;
        } else if record.passage.is_some() {
            return Err(Error::changing_cells(&record.name));
        }
        let unknown = Vec::from_iter(theirs.partitions.iter().filter(|it| is_unknown(it)));
        for &PartitionRecord { id, retired_at, .. } in unknown {
            let (replicas, moving, abandoned) = (record.home().replicas.clone(), None, Vec::new());
            record.partitions.push(PartitionRecord { id, replicas, moving, abandoned, retired_at });
        }
        record.schemes_ordered = record.schemes_ordered.max(theirs.schemes_ordered) + 1;
        record.splitting = true;
        self.relist(&mut rows, &record).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// Commits `record`, under another name if its own has been taken.
    async fn resettle(&self, mut rows: Rows, record: TenantRecord) -> Result<()> {
        match self.claim(&mut rows, &record.name).await {
            Err(Error::Moved(_)) => self.rename(rows, record).await,
            Err(error) => Err(error),
            Ok(()) => rows.publish(&self.directory.feed, Change::Tenant(record)).await,
        }
    }
}

/// The part of the cell that is back.
impl Office {
    /// LOSS-2.
    pub(in crate::directory) async fn rejoin(&self) -> Result<()> {
        let (agent, cell) = (self.agent(), self.cell());
        agent.ask_root::<()>(RootRequest::Return { cell, has_renamed: false }, PATIENCE).await?;
        self.seek_news(vec![agent.root()]).await.into_iter().collect::<Result<()>>()?;
        self.repeat_revocations().await?;
        self.let_go().await?;
        // LOSS-6. No former offer stands now. Any that is being taken is then let go.
        self.note_return().await?;
        self.let_go().await?;
        self.withdraw_offers().await?;
        for listed in agent.mirror.tenants() {
            let (mut rows, record) =
                self.lock_tenant(&listed.name, |it| it.id == listed.id).await?;
            // That cell no longer offers it, so it has taken it back and dropped it.
            if record.arriving_from().is_some_and(|from| agent.cells().contains(&from)) {
                self.resettle(rows, TenantRecord { passage: None, ..record }).await?;
                continue;
            }
            match self.claim(&mut rows, &listed.name).await {
                Err(Error::Moved(_)) => self.rename(rows, record).await?,
                claimed => claimed?,
            }
        }
        agent.ask_root(RootRequest::Return { cell, has_renamed: true }, PATIENCE).await
    }

    /// LOSS-7. A former root hears no report from its heir, and is not listed once it has copied the heir's records.
    pub(in crate::directory) fn may_have_to_rejoin(&self) -> bool {
        let is_listed = || self.agent().mirror.read().cells.contains_key(&self.cell());
        !self.silent_cells().is_empty() || !self.agent().is_alone() && !is_listed()
    }

    /// LOSS-6. The commit waits for any offer that is being taken.
    async fn note_return(&self) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::HasReturned, |_| ()).await?;
        rows.commit().await
    }

    /// LOSS-8. An offer that is refused now has never been taken, and will not be before this cell is listed.
    async fn withdraw_offers(&self) -> Result<()> {
        let agent = self.agent();
        for left in agent.mirror.departures() {
            let to = left.leaving_for().expect("it is leaving");
            // The passage ends as in LOSS-3.
            if !agent.cells().contains(&to) {
                continue;
            }
            match self.make_offer(&left, to).await {
                Err(Error::Refused(_)) => self.call_off_passage(&left).await?,
                taken => taken?,
            }
        }
        agent.mirror.catch_up(PATIENCE).await
    }

    /// LOSS-7. A removal stays in the feed though the root's records have been copied over it.
    async fn repeat_revocations(&self) -> Result<()> {
        let agent = self.agent();
        agent.mirror.catch_up(PATIENCE).await?;
        let feed = Rows::snapshot(&self.leader)?.all_changes().await?;
        for (_, change) in feed {
            let Change::Removed { subject: Subject::Token { id, .. }, .. } = change else {
                continue;
            };
            let Some(token) = agent.mirror.read().tokens.get(&id).cloned() else { continue };
            agent.ask_directory::<()>(agent.root(), &Request::RevokeToken(token), PATIENCE).await?;
        }
        Ok(())
    }

    /// LOSS-4. It disowns no partition.
    async fn let_go(&self) -> Result<()> {
        let (agent, mirror) = (self.agent(), &self.agent().mirror);
        mirror.catch_up(PATIENCE).await?;
        let own = [mirror.tenants(), mirror.departures()].concat();
        let tenants = own.iter().map(|it| it.id).collect();
        let request = Request::Reclaim { returner: self.cell(), tenants };
        let ask = async |cell| (cell, agent.ask_directory(cell, &request, PATIENCE).await);
        let answers: Vec<(CellId, Result<BTreeSet<TenantId>>)> =
            join_all(agent.other_cells().into_iter().map(&ask)).await;
        // One that was forgotten here may have come back meanwhile. If not, the root would not list it.
        if let Some((cell, _)) = answers.iter().find(|(_, theirs)| theirs.is_err()) {
            return Err(Error::silent_cell(*cell));
        }
        for (cell, theirs) in answers {
            let theirs = theirs.unwrap_or_default();
            for record in own.iter().filter(|it| theirs.contains(&it.id)) {
                // A passage to that very cell ends as ever.
                if record.leaving_for() != Some(cell) {
                    let surrender = Request::Surrender(Box::new((**record).clone()));
                    agent.ask_directory::<()>(cell, &surrender, PATIENCE).await?;
                    self.close_file(record, false).await?;
                }
            }
        }
        mirror.catch_up(PATIENCE).await
    }

    async fn rename(&self, mut rows: Rows, record: TenantRecord) -> Result<()> {
        let (former, suffix) = (record.name.clone(), format!("-{}", record.id));
        let name = former[..former.len().min(NAME_BYTES_MAX - suffix.len())].to_owned() + &suffix;
        if rows.record(&name).await?.is_some() {
            return Err(Error::Refused(format!("database {name:?} is in the way of {former:?}")));
        }
        self.claim(&mut rows, &name).await?;
        let renamed = Change::Tenant(TenantRecord { name: name.as_str().into(), ..record });
        let (subject, at) = (Subject::Tenant(former.clone()), self.cluster().env().wall_clock());
        let feed = &self.directory.feed;
        let _until_committed = rows.append(feed, Change::Removed { subject, at }).await?;
        rows.publish(feed, renamed).await?;
        let details =
            format!("its name was taken while its cell was given up, so it is now {name}");
        tracing::warn!(name = &*former, "{details}");
        self.agent().note_in_audit_log("RENAME", &former, details).await;
        Ok(())
    }
}
