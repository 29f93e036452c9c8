//! Which cell decides about each name.
//!
//! N1. A directory has a tenant only while it holds the name's deed, or is about to be given it by
//!     a cell that has already given the tenant up. So names are unique.
//! N2. Only the holder can give a deed away or back, and anyone can take one that nobody holds.
//! N3. Each such request bears a *stamp*, which the holder drew while it had the name locked. One
//!     with a lower stamp than the deed's was held up on its way, and is ignored.
//!
//! A deed without a tenant does no harm: whoever next wants that name is sent to its cell.

use rookery_kv::{Access, IndexId};
use rookery_runtime::CellId;
use serde::{Deserialize, Serialize};

use super::RootRequest;
use crate::directory::DirectoryLeader;
use crate::directory::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::node::node_sync::PATIENCE;
use crate::{Error, Result};

/// From a name to its [`NameOwnership`].
const DEEDS: IndexId = IndexId(SUBJECTS.0 + 10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameOwnership {
    pub cell: CellId,
    pub stamp: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnershipChange {
    pub name: String,
    pub by: NameOwnership,
    pub to: Option<NameOwnership>,
}

impl OwnershipChange {
    fn apply(&self, present: Option<NameOwnership>) -> Option<NameOwnership> {
        let is_entitled = match present {
            Some(deed) => deed.cell == self.by.cell && deed.stamp <= self.by.stamp,
            None => self.to == Some(self.by),
        };
        if is_entitled { self.to } else { present }
    }

    async fn record(&self, rows: &mut Rows) -> Result<Option<NameOwnership>> {
        let key = self.name.as_bytes();
        let present = rows.deed(&self.name, EXCLUSIVE).await?;
        let deed = self.apply(present);
        if deed != present {
            rows.set(DEEDS, key, deed.as_ref()).await?;
        }
        Ok(deed)
    }
}

impl Rows {
    /// That of a cell which has been given up is void (LOSS-1).
    pub(super) async fn deed(
        &mut self,
        name: &str,
        access: Access,
    ) -> Result<Option<NameOwnership>> {
        let Some(deed) = self.get::<NameOwnership>(DEEDS, name.as_bytes(), access).await? else {
            return Ok(None);
        };
        let is_void = self.is_given_up(deed.cell).await?;
        Ok((!is_void).then_some(deed))
    }

    /// Gives a name to the first of the cells that have it, unless one of them has its deed.
    pub(in crate::directory) async fn ensure_deed(
        &mut self,
        name: &str,
        cells: &[CellId],
    ) -> Result<()> {
        let present: Option<NameOwnership> = self.get(DEEDS, name.as_bytes(), EXCLUSIVE).await?;
        if present.is_some_and(|deed| cells.contains(&deed.cell)) {
            return Ok(());
        }
        self.set(DEEDS, name.as_bytes(), Some(&NameOwnership { cell: cells[0], stamp: 0 })).await
    }
}

impl DirectoryLeader {
    pub(super) async fn deed(&self, name: &str) -> Result<Option<NameOwnership>> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let deed = rows.deed(name, SHARED).await;
        rows.conclude(deed).await
    }

    pub(super) async fn convey(
        &self,
        conveyance: &OwnershipChange,
    ) -> Result<Option<NameOwnership>> {
        let mut rows = Rows::locking(&self.leader).await?;
        if rows.is_given_up(conveyance.by.cell).await? {
            return rows.conclude(Err(Error::given_up(conveyance.by.cell))).await;
        }
        let deed = conveyance.record(&mut rows).await?;
        rows.confirm().await?;
        rows.commit().await.map(|()| deed)
    }

    /// `rows` must have the name locked.
    pub(in crate::directory) fn stamp(&self, rows: &mut Rows) -> Result<NameOwnership> {
        Ok(NameOwnership { cell: self.cell(), stamp: rows.draw()? })
    }

    /// Takes the deed of a name that `rows` has locked. The root does it in the same commit.
    pub(in crate::directory) async fn claim(&self, rows: &mut Rows, name: &str) -> Result<()> {
        let by = self.stamp(rows)?;
        let claim = OwnershipChange { name: name.to_owned(), by, to: Some(by) };
        let deed = match self.is_root() {
            true => claim.record(rows).await?,
            false => self.agent().ask_root(RootRequest::Convey(claim), PATIENCE).await?,
        };
        let is_ours = deed.is_some_and(|deed| deed.cell == by.cell);
        is_ours.then_some(()).ok_or_else(|| Error::changing_cells(name))
    }

    /// Gives up a name that `rows` has locked, and that has no tenant here once it has committed.
    /// Await the result only after that commit.
    pub(in crate::directory) async fn release(
        &self,
        rows: &mut Rows,
        name: &str,
    ) -> Result<impl Future<Output = ()> + use<>> {
        let release = OwnershipChange { name: name.to_owned(), by: self.stamp(rows)?, to: None };
        let (controller, is_root) = (self.clone(), self.is_root());
        if is_root {
            release.record(rows).await?;
        }
        Ok(async move {
            if !is_root {
                let request = RootRequest::Convey(release);
                _ = controller.agent().ask_root::<Option<NameOwnership>>(request, PATIENCE).await;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deed(cell: u16, stamp: u64) -> NameOwnership {
        NameOwnership { cell: CellId(cell), stamp }
    }

    fn convey(
        present: Option<NameOwnership>,
        by: NameOwnership,
        to: Option<NameOwnership>,
    ) -> Option<NameOwnership> {
        OwnershipChange { name: "shop".into(), by, to }.apply(present)
    }

    #[test]
    fn a_name_goes_to_the_first_cell_that_claims_it() {
        let first = convey(None, deed(1, 5), Some(deed(1, 5)));
        assert_eq!(convey(first, deed(2, 9), Some(deed(2, 9))), Some(deed(1, 5)));
    }

    #[test]
    fn a_release_that_was_held_up_does_not_undo_a_later_claim() {
        assert_eq!(convey(Some(deed(1, 7)), deed(1, 6), None), Some(deed(1, 7)));
    }

    #[test]
    fn a_handover_that_was_held_up_moves_no_name_that_has_come_back_or_been_dropped() {
        for present in [Some(deed(1, 8)), None] {
            assert_eq!(convey(present, deed(1, 6), Some(deed(2, 3))), present);
        }
    }
}
