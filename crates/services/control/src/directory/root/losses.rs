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
//! LOSS-9. Cells return one at a time, since each consults only those that are listed. A cell's *turn* begins in a
//!     commit that gives up again any other that is returning, and ends in the commit that lists it. Both are
//!     orders, so neither comes late, and only the node that began a turn ends it. How long a turn may last decides
//!     only who has to begin again.
//! LOSS-10. In its turn a cell takes back what was leaving for one that is not listed. Until it is listed
//!     itself, its steward ends no passage as in LOSS-3, since the other end may be returning without consulting it.
//! LOSS-11. A cell that was away may have closed its file while the other still counts the tenant as arriving.
//!     So after a return that one ends the passage alone, once it has the replicas and the deed (C3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_kv::IndexId;
use rookery_layout::TenantId;
use rookery_runtime::{CellId, Moment, NodeId};
use serde::{Deserialize, Serialize};

use super::RootRequest;
use crate::calls::NAME_BYTES_MAX;
use crate::cells::{CellRequest, Sighting};
use crate::directory::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS, Single};
use crate::directory::{DirectoryLeader, Request};
use crate::node_sync::PATIENCE;
use crate::record::{CellRecord, Change, PartitionRecord, Subject, TenantRecord};
use crate::{Error, Result};

/// From a cell that is not listed to its [`Loss`].
const LOSSES: IndexId = IndexId(SUBJECTS.0 + 64);

/// How long a cell that returns keeps others waiting, since it may have been lost again. That doubles
/// between these with each turn that is cut short, so that cells with many tenants do not undo each other's work for good.
const TURN_MIN: Duration = Duration::from_secs(10);
const TURN_MAX: Duration = Duration::from_secs(640);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    GivenUp,
    Returning,
}

/// LOSS-9. What the root's leader keeps in memory. If that is lost, a cell only has to begin again.
#[derive(Default)]
pub struct Returns {
    /// What each cell that is given up last said of itself.
    pub(super) refused: BTreeMap<CellId, CellRecord>,
    turn: Option<Turn>,
    begun_by: BTreeMap<CellId, Sender>,
}

/// Who has sent an order, and when.
#[derive(PartialEq, Eq)]
struct Sender {
    /// An earlier build does not say.
    node: Option<NodeId>,
    /// The root's. Another leader may have let a turn begin between two terms of this one.
    term: u64,
}

struct Turn {
    cell: CellId,
    began_at: Moment,
    length: Duration,
}

impl Returns {
    /// A cell that tries again gains no time by it, or one that always fails would keep the others out.
    fn take_turn(&mut self, now: Moment, cell: CellId) -> Result<()> {
        let length = match &self.turn {
            Some(turn) if turn.cell == cell => return Ok(()),
            Some(turn) if now - turn.began_at < turn.length => {
                return Err(Error::Unavailable(format!("cell {} returns first", turn.cell)));
            }
            Some(turn) => TURN_MAX.min(turn.length * 2),
            None => TURN_MIN,
        };
        self.turn = Some(Turn { cell, began_at: now, length });
        Ok(())
    }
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
impl DirectoryLeader {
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

    /// LOSS-9.
    pub(super) async fn begin_return(&self, cell: CellId) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        if rows.get::<Loss>(LOSSES, &cell.0.to_be_bytes(), EXCLUSIVE).await?.is_none() {
            return rows.conclude(Err(Error::Refused(format!("cell {cell} is listed")))).await;
        }
        self.directory.root.lock().returns.take_turn(self.cluster().env().now(), cell)?;
        // The commit would let a late copy pass as a repeat, and its sender could then end another's turn.
        if let Some(order) = &self.leader.order {
            order.confirm(&mut rows, &Subject::Cell(cell).key()).await?;
        }
        self.directory.root.lock().returns.begun_by.insert(cell, self.sender());
        let last: u16 = rows.single(Single::LastCell).await?.unwrap_or_default();
        for other in (0..=last).map(CellId) {
            if rows.loss(other).await? == Some(Loss::Returning) {
                rows.set_loss(other, Some(Loss::GivenUp)).await?;
            }
        }
        rows.set_loss(cell, Some(Loss::Returning)).await?;
        rows.commit().await
    }

    /// LOSS-9. A cell that has lost its turn learns that from its next report.
    pub(super) async fn end_return(&self, cell: CellId) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let loss = rows.get(LOSSES, &cell.0.to_be_bytes(), EXCLUSIVE).await?;
        let reported = self.directory.root.lock().returns.refused.get(&cell).cloned();
        // A leader that has stood still may not know that its successor has begun a later turn.
        let is_its_turn =
            self.directory.root.lock().returns.begun_by.get(&cell) == Some(&self.sender());
        let Some(record) = reported.filter(|_| is_its_turn && loss == Some(Loss::Returning)) else {
            return rows.conclude(Ok(())).await;
        };
        rows.set_loss(cell, None).await?;
        rows.publish(&self.directory.feed, Change::Cell(record)).await?;
        let returns = &mut self.directory.root.lock().returns;
        returns.refused.remove(&cell);
        returns.begun_by.remove(&cell);
        returns.turn.take_if(|turn| turn.cell == cell);
        Ok(())
    }

    fn sender(&self) -> Sender {
        Sender { node: self.leader.order.as_ref().map(|it| it.node()), term: self.leader.term() }
    }
}

/// The part of the cell at the other end of a passage.
impl DirectoryLeader {
    /// LOSS-3, LOSS-10. Whether it is for this cell to end a passage with the `other`. Hold `rejoining` until it has.
    pub(in crate::directory) async fn outlives(&self, other: CellId) -> Result<bool> {
        Ok(self.agent().is_given_up(other).await? && self.is_listed())
    }

    /// LOSS-3. The tenant may have arrived, and gone on to a third cell, before this one heard of that.
    pub(in crate::directory) async fn call_off_passage(&self, left: &TenantRecord) -> Result<()> {
        let agent = self.agent();
        let find = CellRequest::Find { name: left.given_name().to_owned(), id: Some(left.id) };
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
        let Some(record) =
            rows.record(&left.name).await?.filter(|it| it.migration == left.migration)
        else {
            return Ok(());
        };
        tracing::warn!(
            name = &*left.name,
            "a tenant is taken back, since a cell was given up in its passage"
        );
        self.resettle(rows, TenantRecord { migration: None, ..record }).await
    }

    /// LOSS-3. Does nothing while the old cell may yet end the passage, or a visitor holds a replica.
    pub(in crate::directory) async fn end_arrival(self, seen: Arc<TenantRecord>) -> Result<()> {
        let _no_turn = self.directory.rejoining.read().await;
        let from = seen.arriving_from().expect("it is arriving");
        if seen.is_on_visitors() || !self.outlives(from).await? {
            return Err(Error::busy(&seen.name));
        }
        let (rows, record) = self.lock_tenant(&seen.name, |it| *it == *seen).await?;
        let moves_done = record.moves_done + 1;
        self.resettle(rows, TenantRecord { migration: None, moves_done, ..record }).await
    }

    /// LOSS-11.
    pub(in crate::directory) async fn end_arrivals_after_return(&self) -> Result<()> {
        let mut arrived = Vec::from_iter(self.agent().mirror.read().passages.values().cloned());
        arrived.retain(|it| it.arriving_from().is_some() && !it.is_on_visitors());
        if arrived.is_empty()
            || Rows::snapshot(&self.leader)?.single::<()>(Single::HasReturned).await?.is_none()
        {
            return Ok(());
        }
        for seen in arrived {
            let (mut rows, record) = self.lock_tenant(&seen.name, |it| *it == *seen).await?;
            match self.claim(&mut rows, &record.name).await {
                Err(Error::Moved(_)) => continue,
                claimed => claimed?,
            }
            let moves_done = record.moves_done + 1;
            let settled = TenantRecord { migration: None, moves_done, ..record };
            rows.publish(&self.directory.feed, Change::Tenant(settled)).await?;
        }
        Ok(())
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
            || theirs.migration.is_none() && theirs.serving().any(is_unknown);
        if !is_later {
            return rows.conclude(Ok(())).await;
        } else if record.migration.is_some() {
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
impl DirectoryLeader {
    /// LOSS-2.
    pub(in crate::directory) async fn rejoin(&self) -> Result<()> {
        let (agent, cell) = (self.agent(), self.cell());
        // Revocations, the root's and this cell's, do not wait for a turn.
        self.seek_news(vec![agent.root()]).await.into_iter().collect::<Result<()>>()?;
        self.repeat_revocations().await?;
        let _no_steward = self.directory.rejoining.write().await;
        agent.ask_root::<()>(RootRequest::Return { cell, has_renamed: false }, PATIENCE).await?;
        // LOSS-9. No cell comes back from now on, unless this one loses its turn.
        self.seek_news(vec![agent.root()]).await.into_iter().collect::<Result<()>>()?;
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
                self.resettle(rows, TenantRecord { migration: None, ..record }).await?;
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
        !self.silent_cells().is_empty() || !self.agent().is_alone() && !self.is_listed()
    }

    fn is_listed(&self) -> bool {
        self.agent().mirror.read().cells.contains_key(&self.cell())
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
            // LOSS-10.
            if !agent.cells().contains(&to) {
                self.call_off_passage(&left).await?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_that_never_ends_its_turn_loses_it_and_the_next_is_given_longer() {
        let mut returns = Returns::default();
        let mut has_turn = |cell, seconds| {
            returns.take_turn(Moment(Duration::from_secs(seconds)), CellId(cell)).is_ok()
        };
        assert!(has_turn(1, 0) && !has_turn(2, 0));
        assert!(has_turn(1, 9) && !has_turn(2, 9));
        assert!(has_turn(2, 10) && !has_turn(1, 29));
        assert!(has_turn(1, 30));
    }
}
