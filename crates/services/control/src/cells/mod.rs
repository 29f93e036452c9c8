//! One node's part in a fleet of several cells.
//!
//! A cell is a cluster of about a hundred nodes, with a directory of its own. The first cell's
//! directory is also the *root*, which knows the cell of each machine and of each tenant's name, and
//! a few *contacts* in every cell. A node mirrors its own cell and those contacts, and nothing else.
//! If the root's cell is lost for good, another's directory succeeds it. The nodes of a cell that was
//! given up can only leave it (`expulsion`).
//!
//! A new node asks for a cell (`joining`). Whatever one cell wants of another is an `cell_rpc`, which
//! any of the other's contacts runs. That is how a tenant is found (`search`), and how the calls of
//! operators reach `everywhere`. While a tenant changes cells, its old and new nodes keep links to
//! each other (`visitors`).
//!
//! While there is only one cell, none of this sends a message.

mod cell_rpc;
mod everywhere;
mod expulsion;
mod joining;
mod search;
mod visitors;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_runtime::{CellId, NodeInfo};

pub use cell_rpc::CellRequest;
pub use joining::{CellAssignment, Joining};
pub use search::Sighting;

use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;
use crate::{Error, Result, directory};

pub const CELL_NODES_DEFAULT: usize = 100;

/// Every cell draws the ids of its partitions from a range that begins with its directory's.
pub fn directory_of(cell: CellId) -> PartitionId {
    PartitionId(u64::from(cell.0) << PartitionId::SERIAL_BITS)
}

/// The cell that made a partition. It may have moved since.
pub fn birthplace(partition: PartitionId) -> CellId {
    CellId((partition.0 >> PartitionId::SERIAL_BITS) as u16)
}

pub fn start(agent: &Arc<Agent>) {
    let env = agent.cluster.env();
    env.spawn(agent.clone().join());
    env.spawn(agent.clone().keep_visitors());
}

impl Agent {
    pub fn cell(&self) -> Option<CellId> {
        self.cluster.network().cell()
    }

    /// The cell whose directory is the root, as far as the mirror knows.
    pub fn root(&self) -> CellId {
        self.mirror.read().succession.root
    }

    /// Those that this node has heard of, in order.
    pub fn cells(&self) -> Vec<CellId> {
        let mut cells = BTreeSet::from([self.root()]);
        cells.extend(self.mirror.read().cells.keys().copied().chain(self.cell()));
        cells.into_iter().collect()
    }

    pub fn other_cells(&self) -> Vec<CellId> {
        let own = self.cell().unwrap_or(CellId::FIRST);
        self.cells().into_iter().filter(|&cell| cell != own).collect()
    }

    /// Whether an operator has forgotten every node through which this one could reach `cell`.
    pub async fn is_forgotten(&self, cell: CellId) -> bool {
        let contacts = self.contacts(cell);
        for contact in &contacts {
            if !self.is_contact_forgotten(contact.id).await {
                return false;
            }
        }
        !contacts.is_empty()
    }

    /// For a cell that is back before all its contacts were forgotten. It must not be given up for the rest alone.
    async fn look_for_returners(self: &Arc<Self>) {
        for contact in self.other_cells().into_iter().flat_map(|cell| self.contacts(cell)) {
            if self.is_contact_forgotten(contact.id).await {
                self.cluster.env().spawn(self.clone().note_if_back(contact));
            }
        }
    }

    async fn note_if_back(self: Arc<Self>, contact: NodeInfo) {
        if self.send_errand::<Vec<u64>>(&contact, &CellRequest::OpenCalls, PATIENCE).await.is_ok()
            && let Err(error) = self.change_returners(|all| _ = all.insert(contact.id)).await
        {
            tracing::warn!(%error, "could not record that a forgotten contact is back");
        }
    }

    /// A cell that has only just come back may still be forgotten here.
    pub async fn is_lost(&self, cell: CellId) -> bool {
        self.is_forgotten(cell).await
            && self.ask_cell::<Vec<u64>>(cell, &CellRequest::OpenCalls, PATIENCE).await.is_err()
    }

    /// The root is asked, since a cell may also be missing from a mirror that is behind.
    pub async fn is_given_up(&self, cell: CellId) -> Result<bool> {
        if self.cells().contains(&cell) {
            return Ok(false);
        }
        self.ask_root(directory::RootRequest::IsGivenUp(cell), PATIENCE).await
    }

    /// The first cell among `answers` that has given none, and is not forgotten.
    pub async fn first_awaited<T>(&self, answers: &[(CellId, Result<T>)]) -> Option<CellId> {
        for (cell, answer) in answers {
            if answer.is_err() && !self.is_forgotten(*cell).await {
                return Some(*cell);
            }
        }
        None
    }

    /// Those of `partitions` that have gone to another cell, and were dropped there.
    pub async fn dropped_abroad(&self, partitions: &[PartitionId]) -> Result<Vec<PartitionId>> {
        let request = directory::Request::Dropped(partitions.to_vec());
        let ask = async |cell| (cell, self.ask_directory::<Vec<_>>(cell, &request, PATIENCE).await);
        let answers = join_all(self.other_cells().into_iter().map(&ask)).await;
        match self.first_awaited(&answers).await {
            Some(cell) => Err(Error::silent_cell(cell)),
            None => Ok(answers.into_iter().flat_map(|(_, dropped)| dropped).flatten().collect()),
        }
    }

    /// Whether the fleet is this one cell, as far as the mirror knows.
    pub fn is_alone(&self) -> bool {
        self.cell().is_none_or(|cell| cell == CellId::FIRST) && self.mirror.read().cells.is_empty()
    }

    pub fn leads_directory(&self) -> bool {
        self.cell().and_then(|cell| self.cluster.leader(directory_of(cell))).is_some()
    }

    pub fn contacts(&self, cell: CellId) -> Vec<NodeInfo> {
        let mirrored = self.mirror.read().cells.get(&cell).map(|record| record.contacts.clone());
        mirrored.unwrap_or_else(|| self.joining.first_contacts(cell, self.mirror.read().succession))
    }
}
