//! How a node comes by its cell.
//!
//! A new node links only to its seeds, and to whoever knew its machine before. It asks any of them
//! that has a cell. A machine that is on that one's roster has only changed its disk, and goes back
//! without the root, which may be waiting for this very repair. Any other is for the root to place.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_cluster::Cluster;
use rookery_runtime::{CellId, NodeInfo};
use serde::{Deserialize, Serialize};

use super::CellRequest;
use super::expulsion::Expulsion;
use crate::directory::RootRequest;
use crate::node::agent::Agent;
use crate::node::local_state::{Keyspace, LocalState};
use crate::node::node_sync::PATIENCE;
use crate::record::{CellRecord, Succession};
use crate::{Error, Result};

/// The pause between requests for a cell doubles between these.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// The root may found a cell before it answers.
const ADMISSION_PATIENCE: Duration = Duration::from_secs(8);

/// A node's cell, and whom to ask there and at the root until its mirror knows better.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellAssignment {
    pub cell: CellRecord,
    pub root: Vec<NodeInfo>,
}

impl CellAssignment {
    pub fn in_first_cell(contacts: Vec<NodeInfo>) -> CellAssignment {
        CellAssignment { cell: CellRecord { id: CellId::FIRST, contacts }, root: Vec::new() }
    }
}

pub struct Joining {
    /// How many nodes make a cell. Only the root's counts.
    pub cell_nodes: usize,
    berth: Mutex<Option<CellAssignment>>,
    settling: tokio::sync::Mutex<()>,
    /// The root has said that it must wait.
    is_queued: AtomicBool,
    pub(super) expulsion: Expulsion,
}

impl Joining {
    pub fn new(
        cluster: &Cluster,
        local_state: &LocalState,
        cell_nodes: usize,
    ) -> rookery_storage::Result<Joining> {
        let berth: Option<CellAssignment> = local_state.load(Keyspace::CellAssignment)?.pop();
        if let Some(CellAssignment { cell, .. }) = &berth {
            // By now the node has heard of others. These may be long gone, and would be dialled for a day.
            let is_new = local_state.load::<crate::record::Version>(Keyspace::Cursor)?.is_empty();
            cluster.network().settle(cell.id, if is_new { &cell.contacts } else { &[] });
        }
        let (settling, is_queued) = Default::default();
        let expulsion = Expulsion::new(local_state)?;
        Ok(Joining { cell_nodes, berth: Mutex::new(berth), settling, is_queued, expulsion })
    }

    /// A new node takes the root for the first cell's until its mirror has a `succession`.
    pub fn first_contacts(&self, cell: CellId, succession: Succession) -> Vec<NodeInfo> {
        match &*self.berth.lock() {
            Some(berth) if berth.cell.id == cell => berth.cell.contacts.clone(),
            Some(berth) if cell == CellId::FIRST && succession.count == 0 => berth.root.clone(),
            _ => Vec::new(),
        }
    }

    pub fn is_queued(&self) -> bool {
        self.is_queued.load(Ordering::Relaxed)
    }
}

impl Agent {
    pub(super) async fn join(self: Arc<Self>) {
        let (env, network) = (self.cluster.env(), self.cluster.network());
        let (mut pause, mut turn) = (PAUSE_MIN, network.me().0 as usize % 1024);
        while self.cell().is_none() {
            let mut sponsors = network.linked();
            sponsors.retain(|node| node.cell.is_some());
            if let Some(sponsor) = sponsors.iter().cycle().nth(turn) {
                if let Err(error) = self.apply_through(sponsor).await {
                    tracing::debug!("node {} could not name a cell: {error}", sponsor.name);
                    turn += 1;
                }
                pause = PAUSE_MAX.min(pause * 2);
            }
            env.sleep(pause).await;
        }
    }

    async fn apply_through(&self, sponsor: &NodeInfo) -> Result<()> {
        let cell_rpc = CellRequest::Admit(self.me());
        let berth: Option<CellAssignment> =
            self.send_errand(sponsor, &cell_rpc, ADMISSION_PATIENCE).await?;
        self.joining.is_queued.store(berth.is_none(), Ordering::Relaxed);
        match berth {
            Some(berth) => self.settle(berth).await,
            None => Ok(()),
        }
    }

    pub(super) async fn sponsor(&self, node: NodeInfo) -> Result<Option<CellAssignment>> {
        // The node may be one that has just left this cell, since that was given up.
        self.ask_if_expelled().await?;
        self.refuse_if_expelled()?;
        let Some(id) = self.cell().filter(|_| self.recognizes(&node.name)) else {
            return self.ask_root(RootRequest::Admit(node), PATIENCE).await;
        };
        let cell = CellRecord { id, contacts: vec![self.me()] };
        Ok(Some(CellAssignment { cell, root: self.contacts(self.root()) }))
    }

    pub fn recognizes(&self, name: &str) -> bool {
        self.mirror.read().members.values().any(|member| member.info.name == name)
    }

    /// Does nothing if the node has a cell.
    pub async fn settle(&self, berth: CellAssignment) -> Result<()> {
        let _alone = self.joining.settling.lock().await;
        if self.cell().is_none() {
            self.local_state.keep(Keyspace::CellAssignment, &berth).await?;
            tracing::info!(cell = %berth.cell.id, "this node has a cell");
            let CellRecord { id, contacts } = berth.cell.clone();
            *self.joining.berth.lock() = Some(berth);
            self.cluster.network().settle(id, &contacts);
        }
        Ok(())
    }

    pub(super) async fn convene(&self, nodes: &[NodeInfo]) -> Result<()> {
        if self.cell().is_some() {
            return Err(Error::Refused(format!("node {} has a cell already", self.me().name)));
        }
        self.cluster.network().keep(nodes);
        self.await_contact(&Vec::from_iter(nodes.iter().map(|node| node.id))).await
    }
}
