//! Finding peers, and finding them again.
//!
//! Addresses come from the operator (the seeds), from the data directory, and from each new peer
//! of the same cell, which names the others there. Every address has a task that dials it whenever
//! there is no link to the node last seen there, until that turns out to be of another cell.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{CellId, Network, NodeId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::TcpNetwork;

const ADDRESSES_MAX: usize = 4096;
const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(20);
/// A node that restarts dials us at once, so this delays only the healing of a cut.
pub const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(400);
/// An address that has been dead this long is forgotten, unless it is a seed.
const ABSENCE_MAX: Duration = Duration::from_secs(24 * 3600);

pub struct AddressBook {
    pub seeds: Vec<String>,
    /// Who was last seen at each address.
    seen: Mutex<BTreeMap<String, Option<NodeId>>>,
    changed: Notify,
    /// Nothing is dialled before this is set.
    is_open: AtomicBool,
}

impl AddressBook {
    pub fn new(seeds: Vec<String>) -> AddressBook {
        AddressBook { seeds, seen: Mutex::default(), changed: Notify::new(), is_open: false.into() }
    }
}

impl TcpNetwork {
    pub(super) fn open_book(self: &Arc<Self>, remembered: Vec<String>) {
        let early = std::mem::take(&mut *self.book.seen.lock()).into_keys().collect();
        self.book.is_open.store(true, Ordering::Relaxed);
        self.learn([self.seeds().to_vec(), remembered, early].concat());
    }

    /// A node of a later cell has no more need of them. They would be dialled by the whole fleet.
    fn seeds(&self) -> &[String] {
        if CellId::are_near(self.cell(), Some(CellId::FIRST)) { &self.book.seeds } else { &[] }
    }

    pub(super) fn learn(self: &Arc<Self>, addresses: Vec<String>) {
        let mut seen = self.book.seen.lock();
        for address in addresses {
            if seen.len() < ADDRESSES_MAX && !seen.contains_key(&address) {
                seen.insert(address.clone(), None);
                self.book.changed.notify_one();
                if self.book.is_open.load(Ordering::Relaxed) {
                    self.env.spawn(self.clone().pursue(address));
                }
            }
        }
    }

    /// All known addresses, as soon as they differ from the last answer.
    pub async fn changed_addresses(&self) -> Vec<String> {
        self.book.changed.notified().await;
        self.book.seen.lock().keys().cloned().collect()
    }

    /// The seeds that are neither this node nor one that it is linked to.
    pub fn absent_seeds(&self) -> Vec<String> {
        let present = |seed: &String| {
            let node = self.book.seen.lock().get(seed).copied().flatten();
            node.is_some_and(|node| node == self.me() || self.peer(node).is_some())
        };
        self.book.seeds.iter().filter(|seed| !present(seed)).cloned().collect()
    }

    async fn pursue(self: Arc<Self>, address: String) {
        let (mut pause, mut last_seen, mut last_error) = (REDIAL_PAUSE_MIN, Instant::now(), None);
        while last_seen.elapsed() < ABSENCE_MAX || self.seeds().contains(&address) {
            match self.dial(&address).await {
                Ok(node) => {
                    self.book.seen.lock().insert(address.clone(), Some(node));
                    if node == self.me() {
                        return;
                    }
                    if let Some(peer) = self.peer(node) {
                        peer.link.broken().await;
                        if !CellId::are_near(self.cell(), peer.info().cell) {
                            break;
                        }
                        (pause, last_seen, last_error) = (REDIAL_PAUSE_MIN, Instant::now(), None);
                    }
                }
                Err(error) => {
                    if last_error.replace(error.kind()) != Some(error.kind()) {
                        tracing::info!(%address, %error, "cannot reach a node, and will keep trying");
                    }
                }
            }
            sleep(pause).await;
            pause = REDIAL_PAUSE_MAX.min(pause * 2);
        }
        self.book.seen.lock().remove(&address);
        self.book.changed.notify_one();
    }
}
