//! Going on without a cell that is lost for good.
//!
//! LOSS-1. A cell is given up once an operator has forgotten all its contacts, while it was silent. It is
//!     then no longer listed, so nothing waits for it, and the deeds that it holds are void.
//! LOSS-2. That is final. The root refuses its reports and its claims to names, no cell takes a tenant from it,
//!     and its id is never drawn again. Its nodes leave it once they hear of that (`cells/expulsion.rs`).
//! LOSS-3. A passage to or from it ends in the other cell, which takes the tenant back or keeps it.
//! LOSS-4. A cell may have been given up and not know. So before it takes a replica from the cell that a tenant
//!     is arriving from, it asks whether that has taken the tenant back.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use rookery_kv::IndexId;
use rookery_runtime::CellId;
use serde::{Deserialize, Serialize};

use super::succession::Holdings;
use crate::calls::NAME_BYTES_MAX;
use crate::cells::{CellRequest, Sighting};
use crate::directory::roles::RootLeader;
use crate::directory::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::directory::{DirectoryLeader, Request};
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, PartitionRecord, Subject, TenantRecord};
use crate::{Error, Result};

/// From a cell that has been given up to its [`Loss`].
const LOSSES: IndexId = IndexId(SUBJECTS.0 + 64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    GivenUp,
    /// Only format 4 has it, and it counts as the other.
    Returning,
}

impl Rows {
    pub(super) async fn is_given_up(&mut self, cell: CellId) -> Result<bool> {
        Ok(self.get::<Loss>(LOSSES, &cell.0.to_be_bytes(), SHARED).await?.is_some())
    }

    pub(super) async fn set_given_up(&mut self, cell: CellId, is_given_up: bool) -> Result<()> {
        self.set(LOSSES, &cell.0.to_be_bytes(), is_given_up.then_some(&Loss::GivenUp)).await
    }
}

/// The root's part.
impl RootLeader {
    /// LOSS-1.
    pub(in crate::directory) async fn give_up_cell(&self, cell: CellId) -> Result<()> {
        // Another cell repeats the order sooner than the silent one is waited for.
        let mut rows = Rows::snapshot(&self.leader)?;
        if rows.is_given_up(cell).await? {
            return rows.conclude(Ok(())).await;
        }
        drop(rows);
        // A tenant that was on its way from there or to there may lack its deed.
        let ask = async |other| {
            let theirs = self.agent().ask_directory(other, &Request::Holdings, PATIENCE).await;
            Some((other, theirs.ok()?))
        };
        let others = self.agent().cells().into_iter().filter(|&other| other != cell);
        let holdings = BTreeMap::from_iter(join_all(others.map(&ask)).await.into_iter().flatten());
        let mut rows = Rows::locking(&self.leader).await?;
        // Several of its nodes may have been forgotten at once.
        if rows.get::<Loss>(LOSSES, &cell.0.to_be_bytes(), EXCLUSIVE).await?.is_some() {
            return rows.conclude(Ok(())).await;
        }
        for (name, holder) in Holdings::holders(&holdings) {
            if rows.deed(name, SHARED).await?.is_some_and(|deed| deed.cell == cell) {
                rows.ensure_deed(name, &[holder]).await?;
            }
        }
        rows.dismiss_all_of(cell).await?;
        rows.set_given_up(cell, true).await?;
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
        let is_given_up = rows.is_given_up(cell).await;
        rows.conclude(is_given_up).await
    }
}

/// The part of the cell at the other end of a passage.
impl DirectoryLeader {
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

    /// LOSS-4.
    pub(in crate::directory) async fn confirm_arrival(
        &self,
        name: &str,
        partition: &PartitionRecord,
    ) -> Result<()> {
        let agent = self.agent();
        let Some(ours) = Rows::locking(&self.leader).await?.tenant(name).await? else {
            return Ok(());
        };
        let from = ours.arriving_from().filter(|from| agent.cells().contains(from));
        let is_visitor = |node| ours.visitors().iter().any(|visitor| visitor.id == node);
        let Some(from) = from.filter(|_| partition.holders().any(is_visitor)) else {
            return Ok(());
        };
        let find = CellRequest::Find { name: ours.given_name().to_string(), id: Some(ours.id) };
        match agent.ask_cell::<Option<Sighting>>(from, &find, PATIENCE).await? {
            Some(seen)
                if seen.record.id == ours.id && seen.record.leaving_for() != Some(self.cell()) =>
            {
                Err(Error::changing_cells(name))
            }
            _ => Ok(()),
        }
    }

    /// LOSS-3. Does nothing while the old cell may yet end the passage, or a visitor holds a replica.
    pub(in crate::directory) async fn end_arrival(self, seen: Arc<TenantRecord>) -> Result<()> {
        let from = seen.arriving_from().expect("it is arriving");
        if seen.is_on_visitors() || !self.agent().is_given_up(from).await? {
            return Err(Error::busy(&seen.name));
        }
        let (rows, record) = self.lock_tenant(&seen.name, |it| *it == *seen).await?;
        let moves_done = record.moves_done + 1;
        self.resettle(rows, TenantRecord { migration: None, moves_done, ..record }).await
    }

    /// Commits `record`. Its name may have been taken, if this cell was silent when the other was given up.
    async fn resettle(&self, mut rows: Rows, record: TenantRecord) -> Result<()> {
        match self.claim(&mut rows, &record.name).await {
            Err(Error::Moved(_)) => self.rename(rows, record).await,
            Err(error) => Err(error),
            Ok(()) => rows.publish(&self.directory.feed, Change::Tenant(record)).await,
        }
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
        let details = format!(
            "its name was taken as the other cell of its passage was given up, so it is now {name}"
        );
        tracing::warn!(name = &*former, "{details}");
        self.agent().note_in_audit_log("RENAME", &former, details).await;
        Ok(())
    }
}
