//! Links to the nodes of other cells.
//!
//! A call to one dials it first, and waits for that unless the last attempt has just failed: a dead
//! machine may take a second to say nothing, and the caller has other replicas to try. The attempts
//! that nobody waits for go on to try a detour. A node that is *kept* is dialled whenever its link is
//! down, like one of this cell.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rookery_runtime::{CellId, Network, NodeId, NodeInfo};
use tokio::time::{Instant, sleep, timeout};

use super::TcpNetwork;
use super::discovery::REDIAL_PAUSE_MAX;
use super::handshake::HANDSHAKE_TIMEOUT;
use super::peer::Peer;

const CONTACTS_MAX: usize = 4096;
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
/// Enough for the direct way to time out, and for a detour after it. It is less than `DISTRUST`.
const DETOUR_PATIENCE: Duration = HANDSHAKE_TIMEOUT.saturating_mul(3);
/// For so long after a failure, calls do not wait for the next attempt.
const DISTRUST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Far {
    contacts: Mutex<BTreeMap<NodeId, Arc<Contact>>>,
    kept: Mutex<BTreeMap<NodeId, Arc<NodeInfo>>>,
}

struct Contact {
    info: NodeInfo,
    dialling: Arc<tokio::sync::Mutex<()>>,
    failed_at: Mutex<Option<Instant>>,
}

impl Contact {
    fn has_failed_within(&self, time: Duration) -> bool {
        self.failed_at.lock().is_some_and(|at| at.elapsed() < time)
    }
}

impl Far {
    pub fn note(&self, node: &NodeInfo) {
        let mut contacts = self.contacts.lock();
        if contacts.get(&node.id).is_some_and(|known| known.info == *node) {
            return;
        }
        // Ids are random, so this one is as good as any. Whoever needs it introduces it again.
        if contacts.len() >= CONTACTS_MAX {
            contacts.pop_first();
        }
        let (dialling, failed_at) = Default::default();
        contacts.insert(node.id, Arc::new(Contact { info: node.clone(), dialling, failed_at }));
    }

    /// The cell that `node` was introduced with.
    pub fn cell_of(&self, node: NodeId) -> Option<CellId> {
        self.contacts.lock().get(&node)?.info.cell
    }

    pub fn keeps(&self, node: NodeId) -> bool {
        self.kept.lock().contains_key(&node)
    }
}

impl TcpNetwork {
    /// A link to a node that has none, if it has been introduced and answers.
    pub(super) async fn reach(self: Arc<Self>, node: NodeId) -> Option<Arc<Peer>> {
        let contact = self.far.contacts.lock().get(&node).cloned()?;
        if !contact.has_failed_within(DISTRUST) {
            let _alone = contact.dialling.lock().await;
            self.try_contact(&contact, DIAL_PATIENCE).await;
        } else if let Ok(alone) = contact.dialling.clone().try_lock_owned() {
            let network = self.clone();
            self.env.spawn(async move {
                network.try_contact(&contact, DETOUR_PATIENCE).await;
                drop(alone);
            });
        }
        self.peer(node)
    }

    pub(super) async fn find_successor(self: Arc<Self>, node: &NodeInfo) -> Option<NodeInfo> {
        if self.peer(node.id).is_some() {
            return None;
        }
        let found = timeout(DIAL_PATIENCE, self.dial(&node.address)).await.ok()?.ok()?;
        self.peer(found).filter(|_| found != node.id).map(|peer| peer.info())
    }

    pub(super) async fn find_far_seeds(self: Arc<Self>) -> Vec<NodeInfo> {
        let find = async |seed: &String| {
            let found = timeout(DIAL_PATIENCE, self.dial(seed)).await.ok()?.ok()?;
            Some(self.peer(found)?.info()).filter(|it| !CellId::are_near(self.cell(), it.cell))
        };
        join_all(self.absent_seeds().iter().map(&find)).await.into_iter().flatten().collect()
    }

    async fn try_contact(self: &Arc<Self>, contact: &Contact, patience: Duration) {
        let NodeInfo { id, address, .. } = &contact.info;
        if self.peer(*id).is_none() && !contact.has_failed_within(REDIAL_PAUSE_MAX) {
            // So that no call begins to wait for a long attempt.
            if contact.has_failed_within(DISTRUST) {
                *contact.failed_at.lock() = Some(Instant::now());
            }
            let found = timeout(patience, self.dial(address)).await;
            let is_there = matches!(found, Ok(Ok(node)) if node == *id);
            *contact.failed_at.lock() = (!is_there).then(Instant::now);
        }
    }

    /// Returns whether they differ from those that were kept before.
    pub(super) fn replace_kept(self: Arc<Self>, nodes: &[NodeInfo]) -> bool {
        let mut kept = self.far.kept.lock();
        let count_before = kept.len();
        kept.retain(|_, node| nodes.contains(node));
        let count_staying = kept.len();
        for node in nodes.iter().filter(|node| node.id != self.id) {
            kept.entry(node.id).or_insert_with(|| {
                let node = Arc::new(node.clone());
                self.env.spawn(self.clone().court(node.clone()));
                node
            });
        }
        count_staying < count_before || count_staying < kept.len()
    }

    /// Ends when the list of kept nodes has let go of `node`.
    async fn court(self: Arc<Self>, node: Arc<NodeInfo>) {
        while Arc::strong_count(&node) > 1 {
            if self.peer(node.id).is_none() {
                _ = self.dial(&node.address).await;
            }
            sleep(REDIAL_PAUSE_MAX).await;
        }
    }
}
