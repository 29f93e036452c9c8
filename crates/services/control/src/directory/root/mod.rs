//! The root: what one cell's directory knows of the whole fleet.
//!
//! That is the cell of each name (`name_ownership`) and of each machine (`admission`), and the records that
//! every cell copies. It knows no tenant's partitions and no node's load. Each cell's controller
//! reports to it every few seconds, and hears back only if those records have changed. A cell
//! that stops reporting is sent them unasked, since it may know none of the root's present nodes. If the
//! root knows none of that cell's either, it tries whichever nodes now have the contacts' addresses.
//!
//! It is the first cell's, until that is lost for good (`succession`).

mod admission;
mod losses;
mod name_ownership;
mod succession;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rookery_runtime::{CellId, Moment, NodeInfo, format};
use serde::{Deserialize, Serialize};

pub use name_ownership::{NameOwnership, OwnershipChange};

use super::roles::RootLeader;
use super::root_sync::{Edition, News};
use super::rows::{EXCLUSIVE, Rows};
use super::{Request, reply};
use crate::cells::CellRequest;
use crate::node::node_sync::PATIENCE;
use crate::record::{CellRecord, Change, Subject};
use crate::{Error, Result};

/// A cell that has not reported for this long is the last to be given a tenant.
const SILENCE_MAX: Duration = Duration::from_secs(6);

/// Each is answered with an encoded [`Result`] of the type that its comment names.
#[derive(Debug, Serialize, Deserialize)]
pub enum RootRequest {
    /// `Option<Berth>`: where a node belongs, unless it has to wait for others.
    Admit(NodeInfo),
    /// `()`. The machine of this name has left that cell.
    Dismiss(String, CellId),
    /// `Option<Deed>`
    NameOwnership(String),
    /// `Option<Deed>`, as it is afterwards.
    Convey(OwnershipChange),
    /// `Vec<CellId>`: the cells in which to try to create this name, the best first.
    Assign(String),
    /// `Vec<CellId>`: the cells that have room, the emptiest first.
    Vacancies,
    /// `Option<News>`, unless the records are those of `copied`.
    /// It is refused if the cell has been given up.
    Report { cell: CellRecord, standing: Standing, copied: Edition },
    /// Only format 4 sends it, and it is refused (LOSS-2).
    Return { cell: CellId, has_renamed: bool },
    /// `bool`: whether that cell has been given up.
    IsGivenUp(CellId),
}

/// How a cell is doing, in a few bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub tenants: usize,
    pub nodes: usize,
    /// It has no room for a tenant, or too few nodes.
    pub is_full: bool,
}

/// What the root's leader keeps in memory. Its successor hears it all again within seconds.
#[derive(Default)]
pub struct Root {
    standings: BTreeMap<CellId, (Moment, Standing)>,
    queue: admission::Queue,
}

impl Root {
    /// `own` is how the `root` cell stands now. Its last report may be from before its nodes had all
    /// registered, and every tenant of a new fleet would then go elsewhere.
    fn vacancies(&mut self, now: Moment, root: CellId, own: Standing) -> Vec<CellId> {
        if let Some((_, reported)) = self.standings.get_mut(&root) {
            // The count of tenants includes those that have just been assigned.
            *reported = Standing { tenants: reported.tenants, ..own };
        }
        let has_room =
            |(at, standing): &(Moment, Standing)| now - *at < SILENCE_MAX && !standing.is_full;
        let mut cells = Vec::from_iter(self.standings.iter().filter(|(_, it)| has_room(it)));
        cells.sort_by_key(|(_, (_, standing))| (standing.tenants << 10) / standing.nodes.max(1));
        cells.into_iter().map(|(&cell, _)| cell).collect()
    }
}

impl RootLeader {
    pub(super) async fn answer_as_root(&self, request: RootRequest) -> Bytes {
        match request {
            RootRequest::Admit(node) => reply(self.admit_node(node).await),
            RootRequest::Dismiss(name, cell) => reply(self.dismiss(&name, cell).await),
            RootRequest::NameOwnership(name) => reply(self.deed(&name).await),
            RootRequest::Convey(conveyance) => reply(self.convey(&conveyance).await),
            RootRequest::Assign(name) => reply(self.assign(&name).await),
            RootRequest::Return { cell, .. } => reply::<()>(Err(Error::given_up(cell))),
            RootRequest::IsGivenUp(cell) => reply(self.has_given_up(cell).await),
            RootRequest::Vacancies => reply(Ok(self.vacancies())),
            RootRequest::Report { cell, standing, copied } => {
                reply(self.hear_report(cell, standing, copied).await)
            }
        }
    }

    /// Runs until the term ends.
    pub(super) async fn remind_silent_cells(&self) {
        loop {
            // HEIR-4. They may have another root by now.
            self.seek_news(self.silent_cells()).await;
            self.cluster().env().sleep(SILENCE_MAX).await;
            let silent = self.silent_cells();
            if !silent.is_empty()
                && let Ok(Some(news)) = self.news_since(Edition::default()).await
            {
                let copy = Request::Copy(news);
                join_all(silent.into_iter().map(|cell| self.remind(cell, &copy))).await;
            }
        }
    }

    /// Those that should report to this one, and do not.
    fn silent_cells(&self) -> Vec<CellId> {
        let (now, mut silent) = (self.cluster().env().now(), self.agent().other_cells());
        silent.retain(|cell| {
            let heard_at = self.directory.root.lock().standings.get(cell).map(|it| it.0);
            self.is_root() && heard_at.is_none_or(|at| now - at >= SILENCE_MAX)
        });
        silent
    }

    async fn remind(&self, cell: CellId, copy: &Request) {
        let (agent, network) = (self.agent(), self.cluster().network());
        if agent.ask_directory::<()>(cell, copy, PATIENCE).await.is_ok() {
            return;
        }
        let cell_rpc = CellRequest::Directory(format::encode(copy));
        let try_successor = async |contact: &NodeInfo| {
            let successor =
                network.successor_of(contact).await.filter(|it| it.cell == Some(cell))?;
            agent.send_errand::<()>(&successor, &cell_rpc, PATIENCE).await.ok()
        };
        join_all(agent.contacts(cell).iter().map(&try_successor)).await;
    }

    fn vacancies(&self) -> Vec<CellId> {
        let (now, own) = (self.cluster().env().now(), self.standing());
        self.directory.root.lock().vacancies(now, self.cell(), own)
    }

    async fn assign(&self, name: &str) -> Result<Vec<CellId>> {
        let holder = self.deed(name).await?.map(|deed| deed.cell);
        let mut cells = Vec::from_iter(holder.into_iter().chain(self.vacancies()));
        // It is up, or this would not be, and it can say for itself why it refuses.
        cells.extend((!cells.contains(&self.cell())).then_some(self.cell()));
        if let Some((_, standing)) = self.directory.root.lock().standings.get_mut(&cells[0]) {
            standing.tenants += 1;
        }
        Ok(cells)
    }

    async fn hear_report(
        &self,
        cell: CellRecord,
        standing: Standing,
        copied: Edition,
    ) -> Result<Option<News>> {
        let (id, is_root) = (cell.id, cell.id == self.cell());
        if self.agent().mirror.read().cells.get(&cell.id) != Some(&cell) {
            // HEIR-4. The cell may be missing because an heir's records are being copied. It must not be put back.
            let _no_copying = self.directory.copying.lock().await;
            let mut rows = Rows::locking(&self.leader).await?;
            if rows.succession().await?.root != self.cell() {
                return rows.conclude(Err(Error::former_root())).await;
            } else if rows.is_given_up(id).await? {
                return rows.conclude(Err(Error::given_up(id))).await;
            }
            let (subject, change) = (Subject::Cell(cell.id), Change::Cell(cell));
            if rows.latest(&subject, EXCLUSIVE).await?.as_ref() != Some(&change) {
                rows.publish(&self.directory.feed, change).await?;
            }
        }
        let now = self.cluster().env().now();
        self.directory.root.lock().standings.insert(id, (now, standing));
        if is_root { Ok(None) } else { self.news_since(copied).await }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_cell_is_given_tenants_though_it_last_reported_before_its_nodes_had_registered() {
        let standing = |tenants, nodes| Standing { tenants, nodes, is_full: nodes < 3 };
        let (now, other, mut root) = (Moment::default(), CellId(1), Root::default());
        root.standings.insert(CellId::FIRST, (now, standing(0, 2)));
        root.standings.insert(other, (now, standing(1, 3)));
        assert_eq!(root.vacancies(now, CellId::FIRST, standing(0, 2)), [other]);
        assert_eq!(root.vacancies(now, CellId::FIRST, standing(0, 3)), [CellId::FIRST, other]);
    }
}
