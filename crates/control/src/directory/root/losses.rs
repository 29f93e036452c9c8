//! Going on without a cell that is lost for good.
//!
//! LOSS-1. A cell is given up once an operator has forgotten all its contacts, while it was silent. It is
//!     then no longer listed, so nothing waits for it, and the deeds that it holds are void.
//! LOSS-2. If it reports after all, those that nobody has taken count again. It renames the tenants whose
//!     names are taken, and only then is it listed. So names stay unique, and no row is erased.

use rookery_kv::IndexId;
use rookery_runtime::CellId;
use serde::{Deserialize, Serialize};

use super::RootRequest;
use crate::calls::NAME_BYTES_MAX;
use crate::directory::Office;
use crate::directory::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::record::{Change, Subject, TenantRecord};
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
}

/// The root's part.
impl Office {
    /// LOSS-1.
    pub(in crate::directory) async fn give_up_cell(&self, cell: CellId) -> Result<()> {
        // A tenant that was arriving from there may not have been handed its deed.
        let mut holders = self.names_abroad().await;
        for record in self.agent().mirror.tenants() {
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
        rows.set(LOSSES, &cell.0.to_be_bytes(), Some(&Loss::GivenUp)).await?;
        let (subject, at) = (Subject::Cell(cell), self.cluster().env().wall_clock());
        rows.publish(&self.directory.feed, Change::Removed { subject, at }).await?;
        let details = format!("cell {cell} is given up, and the names of its databases are free");
        tracing::warn!("{details}");
        self.agent().note_in_audit_log("GIVE-UP", &format!("cells/{cell}"), details).await;
        Ok(())
    }

    pub(super) async fn hear_return(&self, cell: CellId, has_renamed: bool) -> Result<()> {
        let (mut rows, key) = (Rows::locking(&self.leader).await?, cell.0.to_be_bytes());
        let next = match (rows.get(LOSSES, &key, EXCLUSIVE).await?, has_renamed) {
            (Some(Loss::GivenUp), false) => Some(Loss::Returning),
            (Some(Loss::Returning), true) => None,
            (present, _) => present,
        };
        rows.set(LOSSES, &key, next.as_ref()).await?;
        rows.commit().await
    }
}

/// The part of the cell that is back.
impl Office {
    /// LOSS-2.
    pub(in crate::directory) async fn rejoin(&self) -> Result<()> {
        let (agent, cell) = (self.agent(), self.cell());
        agent.ask_root::<()>(RootRequest::Return { cell, has_renamed: false }, PATIENCE).await?;
        agent.mirror.catch_up(PATIENCE).await?;
        for listed in agent.mirror.tenants().iter().filter(|it| it.passage.is_none()) {
            let (mut rows, record) =
                self.lock_tenant(&listed.name, |it| it.id == listed.id).await?;
            match self.claim(&mut rows, &listed.name).await {
                Err(Error::Moved(_)) => self.rename(rows, record).await?,
                claimed => claimed?,
            }
        }
        agent.ask_root(RootRequest::Return { cell, has_renamed: true }, PATIENCE).await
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
