//! Making good the changes that a directory lost when it went on without some of its replicas.
//!
//! Every mirror is the whole directory as of its cursor, and a cursor beyond the last version here proves
//! a loss. The mirror that has come furthest then has the latest state that anything can tell of.
//!
//! RECOVER-1. A leader answers nothing until it has looked, so no cursor is from after the loss.
//! RECOVER-2. After a salvage it waits for every node that is not forgotten, as the salvage did.
//! RECOVER-3. It takes over that state in one commit, after which every mirror reads the feed afresh.
//! RECOVER-4. It disowns no partition. A tenant that the mirror lacks is only no longer listed.
//! RECOVER-5. After a salvage they read it afresh even if none knew more, since a forgotten node may return.
//! RECOVER-6. A tenant that another cell has taken stays there, even if no mirror here knows that it left.
//!     The other cells may be silent, so they are asked again until all have answered.
//! RECOVER-7. Without a salvage, only a forgotten node may have the proof. So the *gap* in which lost versions
//!     would lie is recorded, and every mirror reads the feed afresh once one shows a cursor in it.
//!
//! What does not go down the feed stays lost: usage, profiles, and the scheme of a split, which is called off.

use std::collections::BTreeMap;

use rookery_layout::Scheme;
use rookery_runtime::{CellId, NodeInfo};

use super::rows::{Rows, SHARED, Single};
use super::{Destination, DirectoryLeader};
use crate::api::Database;
use crate::cells::{CellRequest, Sighting};
use crate::node::agent;
use crate::node::node_sync::{PARTITIONS_PER_REQUEST_MAX, PATIENCE};
use crate::placement::Health;
use crate::record::{
    CellMigration, Change, Subject, Succession, TenantRecord, Version, dropped_name,
};
use crate::recovery::lost_disks::advice;
use crate::{Error, Result, Scope};

const CANCELLATION: &str = "the directory lost the order, with the nodes that were forgotten";

/// The latest first, each without its ends.
type Gaps = Vec<(Version, Version)>;
const GAPS_MAX: usize = 64;

/// From a name to the cells that list it.
type Holders = BTreeMap<String, Vec<CellId>>;

impl DirectoryLeader {
    /// RECOVER-1. Those that arrive during an attempt share its outcome.
    pub(super) async fn ensure_recovered(&self) -> Result<()> {
        let (recovered_in, term) = (&self.directory.recovered_in, self.leader.term());
        let (mut recovered_in, is_first) = match recovered_in.try_lock() {
            Ok(guard) => (guard, true),
            Err(_) => (recovered_in.lock().await, false),
        };
        // One that is being founded has lost nothing, and its terms may be another directory's.
        if *recovered_in >= term || self.agent().cell() != Some(self.cell()) {
            return Ok(());
        } else if !is_first {
            return Err(Error::no_directory());
        }
        Box::pin(self.note_inheritance()).await?;
        Box::pin(self.recover()).await.map(|()| *recovered_in = term)
    }

    async fn recover(&self) -> Result<()> {
        let state = self.leader.state();
        let is_salvaged = state.applied.salvages() > 0 && state.members.voters.len() == 1;
        // Old disks that an operator has accepted are not barred.
        let mut may_have_lost = is_salvaged || state.members.may_follow_leap(self.leader.term());
        for &voter in &state.members.voters {
            may_have_lost |= self.cluster().is_barred(voter).await;
        }
        if !may_have_lost {
            return Ok(());
        }
        let mut rows = Rows::snapshot(&self.leader)?;
        let (feed, reached) = (rows.all_changes().await?, rows.reached().await?);
        let roster = rows.members(SHARED).await?.into_iter().map(|member| member.info);
        drop(rows);
        let (latest, silent) = self.latest_mirror(reached, roster.collect()).await;
        self.await_mirrors(if is_salvaged { &silent } else { &[] })?;
        if !is_salvaged && latest.is_none() {
            // A node that is only away may serve a tenant by its mirror, and must keep that.
            return if silent.is_empty() { self.note_gap(reached).await } else { Ok(()) };
        }
        let mut own = Vec::from_iter(feed.into_iter().map(|(_, change)| change));
        own.retain(|change| !matches!(change, Change::Removed { .. }));
        let (abroad, mut state) = (self.names_abroad().await, Vec::new());
        for change in latest.unwrap_or_else(|| own.clone()) {
            state.extend(match change {
                Change::Tenant(record) => {
                    self.allow_for_departure(record, &abroad).await.map(Change::Tenant)
                }
                other => Some(other),
            });
        }
        if Succession::among(&state).root == self.cell() {
            self.recover_deeds(&state, abroad).await?;
        }
        self.take_over(own, state).await
    }

    /// The names that the other cells list, as far as they answer.
    async fn names_abroad(&self) -> Holders {
        holders(self.lists_abroad().await)
    }

    async fn lists_abroad(&self) -> Vec<(CellId, Result<Vec<Database>>)> {
        let (agent, list) = (self.agent(), CellRequest::List(Scope::Operator));
        let mut lists = agent.ask_cells(agent.other_cells(), &list, PATIENCE).await;
        self.add_dropped_abroad(&mut lists).await;
        lists
    }

    /// RECOVER-6. Does nothing unless a recovery has asked for it.
    pub(super) async fn review_departures(&self) -> Result<()> {
        if Rows::snapshot(&self.leader)?.single(Single::IsUnreviewed).await? != Some(true) {
            return Ok(());
        }
        self.agent().mirror.catch_up(PATIENCE).await?;
        let (tenants, lists) = (self.agent().mirror.tenants(), self.lists_abroad().await);
        let mut silent = self.agent().first_awaited(&lists).await.map(Error::silent_cell);
        let abroad = holders(lists);
        for tenants in tenants.chunks(PARTITIONS_PER_REQUEST_MAX) {
            let homes = Vec::from_iter(tenants.iter().map(|it| it.home().id));
            let dropped = self.agent().dropped_abroad(&homes).await;
            let dropped = dropped.map_err(|error| silent = Some(error)).unwrap_or_default();
            for seen in tenants {
                let found = match dropped.contains(&seen.home().id) {
                    true => None,
                    false => self.allow_for_departure((**seen).clone(), &abroad).await,
                };
                if found.as_ref() != Some(seen) {
                    self.note_departure(seen, found).await?;
                }
            }
        }
        silent.map_or(Ok(()), Err)?;
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::IsUnreviewed, |_| false).await?;
        rows.commit().await
    }

    /// Like a recovery, it disowns no partition (RECOVER-4).
    async fn note_departure(&self, seen: &TenantRecord, found: Option<TenantRecord>) -> Result<()> {
        let (mut rows, record) = self.lock_tenant(&seen.name, |it| it == seen).await?;
        if let Some(leaving) = found {
            return rows.publish(&self.directory.feed, Change::Tenant(leaving)).await;
        }
        self.monitoring().close_ledger(&mut rows, &record).await?;
        let (subject, at) = (Subject::Tenant(record.name), self.cluster().env().wall_clock());
        rows.publish(&self.directory.feed, Change::Removed { subject, at }).await
    }

    /// RECOVER-6. Returns `None` if the tenant has arrived elsewhere.
    async fn allow_for_departure(
        &self,
        mut record: TenantRecord,
        abroad: &Holders,
    ) -> Option<TenantRecord> {
        let name = record.given_name();
        let find = CellRequest::Find { name: name.to_owned(), id: Some(record.id) };
        let cells = abroad.get(&dropped_name(name, record.id)).or(abroad.get(name));
        let cells = cells.filter(|_| record.migration.is_none());
        for &cell in cells.into_iter().flatten() {
            let seen = self.agent().ask_cell::<Option<Sighting>>(cell, &find, PATIENCE).await;
            let Some(Sighting { record: theirs, .. }) = seen.ok().flatten() else { continue };
            if theirs.id != record.id {
                continue;
            }
            if let Some(&CellMigration::Arriving { offer, .. }) = theirs.migration.as_deref()
                && offer.cell == self.cell()
            {
                let to = Destination { cell, lead: None };
                record.migration = Some(Box::new(CellMigration::Leaving { to, offer }));
                break;
            }
            // Each arrival counts as a move, so a cell that it has left for this one has fewer.
            let has_gone_on = theirs.moves_done > record.moves_done;
            if has_gone_on {
                return None;
            }
        }
        Some(record)
    }

    /// That which has come furthest, if any is `beyond`. And those of `awaited` that are silent, and not forgotten.
    async fn latest_mirror(
        &self,
        mut beyond: Version,
        mut awaited: Vec<NodeInfo>,
    ) -> (Option<Vec<Change>>, Vec<NodeInfo>) {
        let (health, mut latest) = (self.agent().health(Default::default()), None);
        awaited.retain(|node| health(node.id) != Health::Forgotten);
        // One that had no cell when it was linked may mirror another directory by now.
        for node in self.agent().mates().into_iter().filter(|node| node.cell == Some(self.cell())) {
            let request = agent::Request::Mirror { beyond };
            let Ok(copy) = agent::ask(self.cluster(), &node, &request, PATIENCE).await else {
                continue;
            };
            awaited.retain(|member| member.name != node.name);
            if let Some((changes, cursor)) = copy {
                (latest, beyond) = (Some(changes), cursor);
            }
        }
        (latest, awaited)
    }

    /// RECOVER-2.
    fn await_mirrors(&self, awaited: &[NodeInfo]) -> Result<()> {
        *self.agent().awaited_mirrors.lock() = awaited.iter().map(|node| node.id).collect();
        if awaited.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(awaited.iter().map(|node| node.name.as_str()));
        Err(Error::Unavailable(format!(
            "the directory goes on from one replica, and waits for node {}, which may know of \
             databases that it missed. {}",
            names.join(" and node "),
            advice(&names)
        )))
    }

    /// RECOVER-7.
    async fn note_gap(&self, reached: Version) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let gap = (reached, Version(rows.draw()?));
        let add = |gaps: Option<Gaps>| with_gap(gaps.unwrap_or_default(), gap);
        rows.replace_single(Single::Gaps, add).await?;
        rows.commit().await
    }

    /// RECOVER-7. To be called before a mirror is told anything.
    pub(super) async fn check_cursor(&self, cursor: Version) -> Result<()> {
        let gaps: Option<Gaps> = Rows::snapshot(&self.leader)?.single(Single::Gaps).await?;
        if gaps.iter().flatten().all(|&(from, to)| cursor <= from || to <= cursor) {
            return Ok(());
        }
        tracing::warn!("a mirror has changes that the directory lost, and starts afresh");
        let mut rows = Rows::locking(&self.leader).await?;
        rows.count_loss().await?;
        rows.replace_single(Single::Gaps, |_| Gaps::new()).await?;
        rows.outdate_mirrors().await
    }

    /// RECOVER-3, RECOVER-4.
    async fn take_over(&self, own: Vec<Change>, latest: Vec<Change>) -> Result<()> {
        let mut own =
            BTreeMap::from_iter(own.into_iter().map(|change| (change.subject().key(), change)));
        let (mut rows, feed) = (Rows::locking(&self.leader).await?, &self.directory.feed);
        // A node that did not answer may hold a tenant that even the latest mirror lacks.
        rows.count_loss().await?;
        rows.replace_single(Single::IsUnreviewed, |_| true).await?;
        let mut changes = Vec::new();
        for change in latest {
            let former = own.remove(&change.subject().key());
            if former.as_ref() == Some(&change) {
                continue;
            }
            if let Change::Tenant(record) = &change {
                if let Some(Change::Tenant(former)) = former
                    && former.id != record.id
                {
                    self.monitoring().close_ledger(&mut rows, &former).await?;
                }
                self.relist(&mut rows, record).await?;
            } else if let Change::Cell(cell) = &change {
                let highest = |last: Option<u16>| last.unwrap_or_default().max(cell.id.0);
                rows.replace_single(Single::LastCell, highest).await?;
            }
            changes.push(change);
        }
        let at = self.cluster().env().wall_clock();
        for gone in own.into_values() {
            if let Change::Tenant(record) = &gone {
                self.monitoring().close_ledger(&mut rows, record).await?;
            }
            // Only the roster shows that a disk was replaced, so the steward strikes it off again.
            if !matches!(
                gone.subject(),
                Subject::Member(_)
                    | Subject::FleetSettings
                    | Subject::Branches
                    | Subject::Signing
                    | Subject::Succession
            ) {
                changes.push(Change::Removed { subject: gone.subject(), at });
            }
        }
        let count = changes.len();
        for change in changes {
            rows.append(feed, change).await?;
        }
        rows.outdate_mirrors().await?;
        if count > 0 {
            let details =
                format!("the directory had lost {count} changes, and has them from a mirror");
            tracing::warn!("{details}");
            self.agent().note_in_audit_log("RECOVER", &self.agent().me().name, details).await;
        }
        Ok(())
    }

    /// Writes the rows that go with a record.
    async fn relist(&self, rows: &mut Rows, record: &TenantRecord) -> Result<()> {
        for partition in &record.partitions {
            rows.adopt_partition(partition.id).await?;
        }
        rows.recall_arrival(record).await?;
        let target = rows.target(record.id).await?;
        if !record.splitting {
            rows.take_target(record.id).await?;
        } else if target.is_none_or(|(order, _)| order != record.schemes_ordered) {
            // The steward never asks for this scheme, and keeps whichever the home has (CANCEL-1).
            let any = Scheme::hashed(vec![record.home().id]);
            rows.set_target(record.id, record.schemes_ordered, &any).await?;
            rows.set_cancellation(record.id, Some(CANCELLATION)).await?;
        }
        self.monitoring().book(rows, record).await
    }

    /// Deeds are in no mirror, so the root asks each cell for its names. One that two cells list is on
    /// its way between them, and they hand its deed on themselves.
    async fn recover_deeds(&self, own: &[Change], mut holders: Holders) -> Result<()> {
        for change in own {
            if let Change::Tenant(record) = change {
                holders.entry(record.name.to_string()).or_default().insert(0, self.cell());
            }
        }
        let mut rows = Rows::locking(&self.leader).await?;
        for (name, cells) in holders {
            rows.ensure_deed(&name, &cells).await?;
        }
        rows.commit().await
    }
}

fn holders(lists: Vec<(CellId, Result<Vec<Database>>)>) -> Holders {
    let mut holders = Holders::new();
    for (cell, listed) in lists {
        for database in listed.unwrap_or_default() {
            holders.entry(database.name).or_default().push(cell);
        }
    }
    holders
}

impl Rows {
    /// Commits, and has every mirror start afresh, and every cell that copies from this directory.
    async fn outdate_mirrors(mut self) -> Result<()> {
        let floor = Version(self.draw()?);
        self.replace_single(Single::FleetWide, |latest| floor.max(latest.unwrap_or_default()))
            .await?;
        self.trim(&[floor]).await
    }
}

/// Each term adds one while a forgotten node is a voter, and the loss lies in the oldest. So old gaps are
/// joined and never dropped, at the price of a needless fresh start for a mirror that lies between them.
fn with_gap(mut gaps: Gaps, gap: (Version, Version)) -> Gaps {
    gaps.insert(0, gap);
    if let Some(&(oldest_from, _)) = gaps.get(GAPS_MAX) {
        gaps.truncate(GAPS_MAX);
        gaps[GAPS_MAX - 1].0 = oldest_from;
    }
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_remembered_however_many_terms_follow() {
        let terms = 3 * GAPS_MAX as u64;
        let all = (0..terms).map(|term| (Version(10 * term), Version(10 * term + 5)));
        let gaps = all.fold(Gaps::new(), with_gap);
        let is_in_gap =
            |cursor| gaps.iter().any(|it| it.0 < Version(cursor) && Version(cursor) < it.1);
        assert_eq!(gaps.len(), GAPS_MAX);
        assert!((0..terms).all(|term| is_in_gap(10 * term + 1)));
        assert!(!is_in_gap(10 * terms - 12));
    }
}
