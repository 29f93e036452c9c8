//! Finding peers, and finding them again.
//!
//! Addresses come from the operator (the seeds), from the data directory, and from each new peer
//! of the same cell, which names the others there. Every address has a task that dials it whenever
//! there is no link to the node last seen there, until that turns out to be of another cell.
//!
//! A node whose files are copies, or that has a new address, may be part of a copy of the whole cluster,
//! with the same id. So it *shuns* every address that its disk tells of, until it has seen that it is
//! still in their company: it is linked to one of them, or to a node that is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{CellId, Network, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::TcpNetwork;
use super::failure_detector::TICK;
use super::handshake::Refusal;

const ADDRESSES_MAX: usize = 4096;
const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(20);
/// A node that restarts dials us at once, so this delays only the healing of a cut.
pub const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(400);
/// An address that refuses connections is tried by a detour this often, which costs a peer a handshake.
const DOUBT_PAUSE: Duration = Duration::from_secs(2);
/// An address that has failed for this long is *absent*. Beside a dead zone many are, so they share one rate
/// of dialling and one of detours. When any of them is back, all are tried at once.
const ABSENT_AFTER: Duration = Duration::from_secs(5);
const REDIAL_PAUSE_PER_ABSENT: Duration = Duration::from_millis(100);
const DOUBT_PAUSE_PER_ABSENT: Duration = Duration::from_secs(1);
/// A peer that is back within this time was probably only late.
const FALSE_ALARM_MAX: Duration = Duration::from_secs(20);
/// An address that has been dead this long is forgotten, unless it is a seed.
const ABSENCE_MAX: Duration = Duration::from_secs(24 * 3600);

/// What a node keeps of its address book between runs.
#[derive(Default, Serialize, Deserialize)]
pub struct Addresses {
    /// `None` if it is not known.
    own: Option<String>,
    peers: Vec<String>,
    shunned: BTreeSet<String>,
}

impl Addresses {
    /// As format 1 kept them.
    pub fn of_peers(peers: Vec<String>) -> Addresses {
        Addresses { peers, ..Addresses::default() }
    }

    pub fn into_peers(self) -> Vec<String> {
        self.peers
    }

    /// `false` if the former address is not known.
    pub fn were_not_at(&self, own: &str) -> bool {
        self.own.as_ref().is_some_and(|former| former != own)
    }

    /// What a run at `own` may make of them. `recorded` are those that the rest of its disk tells of.
    pub fn for_run(mut self, own: &str, is_copy: bool, recorded: Vec<String>) -> Addresses {
        let mut known = BTreeSet::from_iter(self.peers.iter().cloned().chain(recorded));
        let was_known = known.remove(own);
        let has_moved = self.own.as_ref().map_or(!was_known, |former| former != own);
        if has_moved || is_copy {
            self.peers.clear();
            // Otherwise it has moved before, and a link to its new company proves nothing of the old.
            if self.shunned.is_empty() {
                self.shunned = known;
            }
        }
        self.shunned.remove(own);
        self
    }
}

pub struct AddressBook {
    pub seeds: Vec<String>,
    /// `None` until it is known, when nothing is dialled but seeds.
    shunned: Mutex<Option<BTreeSet<String>>>,
    /// Who was last seen at each address.
    seen: Mutex<BTreeMap<String, Option<NodeId>>>,
    changed: Notify,
    /// The task of each absent address has a copy.
    absences: Arc<()>,
    returned: Notify,
    /// Nothing is dialled before this is set.
    is_open: AtomicBool,
}

impl AddressBook {
    pub fn new(seeds: Vec<String>) -> AddressBook {
        let (shunned, seen, changed, absences, returned, is_open) = Default::default();
        AddressBook { seeds, shunned, seen, changed, absences, returned, is_open }
    }

    /// How many are absent beside the two that may have each rate to themselves.
    fn many_absent(&self) -> u32 {
        Arc::strong_count(&self.absences).saturating_sub(3) as u32
    }

    pub fn check_dialling(&self, address: &str) -> io::Result<()> {
        let is_shunned = self.shunned.lock().as_ref().is_none_or(|it| it.contains(address));
        if is_shunned && self.seeds.iter().all(|seed| seed != address) {
            return Err(io::Error::other(
                "this node has moved or was copied, and knows that address only from before; \
                 name it in --join if it is meant",
            ));
        }
        Ok(())
    }
}

impl TcpNetwork {
    pub(super) fn open_book(self: &Arc<Self>, remembered: Addresses) {
        let Addresses { peers, shunned, .. } = remembered;
        *self.book.shunned.lock() = Some(shunned);
        self.book.changed.notify_one();
        let early = std::mem::take(&mut *self.book.seen.lock()).into_keys().collect();
        self.book.is_open.store(true, Ordering::Relaxed);
        // Even in a later cell: the first may have moved, and then it shuns this node until they meet.
        self.learn([self.book.seeds.clone(), peers, early].concat());
    }

    /// Takes the addresses of a peer's peers.
    pub(super) fn hear_of(self: &Arc<Self>, addresses: Vec<String>) {
        self.note_company(&addresses);
        self.learn(addresses);
    }

    /// Nodes at these addresses are linked to this one, or to its peers.
    pub(super) fn note_company(self: &Arc<Self>, addresses: &[String]) {
        let is_former =
            |shunned: &&mut BTreeSet<_>| addresses.iter().any(|it| shunned.contains(it));
        let former = self.book.shunned.lock().as_mut().filter(is_former).map(std::mem::take);
        if let Some(former) = former {
            self.book.changed.notify_one();
            self.learn(former.into_iter().collect());
        }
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
    pub async fn changed_addresses(&self) -> Addresses {
        self.book.changed.notified().await;
        let own = Some(self.info.read().address.clone());
        let shunned = self.book.shunned.lock().clone().unwrap_or_default();
        Addresses { own, peers: self.book.seen.lock().keys().cloned().collect(), shunned }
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
        let (mut last_doubted, mut was_given_up, mut absence) = (last_seen, false, None);
        while last_seen.elapsed() < ABSENCE_MAX || self.book.seeds.contains(&address) {
            let others = absence.as_ref().map_or(0, |_| self.book.many_absent());
            let doubt_pause = DOUBT_PAUSE + DOUBT_PAUSE_PER_ABSENT * others;
            let is_doubted = last_seen.max(last_doubted).elapsed() >= doubt_pause;
            let refusal = match others {
                _ if is_doubted => Refusal::AsCut,
                0 => Refusal::AsAbsence,
                _ => Refusal::Final,
            };
            // The other end may have been quicker.
            let linked = self.book.seen.lock().get(&address).copied().flatten();
            let dialled =
                match linked.filter(|&it| self.peer(it).is_some_and(|it| !it.link.is_broken())) {
                    Some(node) => Ok(node),
                    None => self.dial_taking(&address, refusal).await,
                };
            if is_doubted {
                last_doubted = Instant::now();
            }
            match dialled {
                Ok(node) => {
                    absence.take().inspect(|_| self.book.returned.notify_waiters());
                    self.book.seen.lock().insert(address.clone(), Some(node));
                    if node == self.me() {
                        return;
                    }
                    if let Some(peer) = self.peer(node) {
                        if was_given_up && last_seen.elapsed() < FALSE_ALARM_MAX {
                            self.false_alarms.note();
                        }
                        peer.link.broken().await;
                        was_given_up = peer.was_given_up();
                        if !CellId::are_near(self.cell(), peer.info().cell) {
                            break;
                        }
                        (pause, last_seen, last_error) = (REDIAL_PAUSE_MIN, Instant::now(), None);
                    }
                }
                Err(error) => {
                    absence =
                        (last_seen.elapsed() >= ABSENT_AFTER).then(|| self.book.absences.clone());
                    if last_error.replace(error.kind()) != Some(error.kind()) {
                        tracing::info!(%address, %error, "cannot reach a node, and will keep trying");
                    }
                }
            }
            let returned = self.book.returned.notified();
            sleep(pause + TICK * rand::random_range(0..=self.false_alarms.extra_ticks())).await;
            let longer = (REDIAL_PAUSE_PER_ABSENT * others).mul_f32(rand::random_range(0.0..2.0));
            if absence.is_some() && others > 0 && timeout(longer, returned).await.is_ok() {
                // It is no longer taken for absent, until it has failed again.
                absence = None;
            }
            pause = REDIAL_PAUSE_MAX.min(pause * 2);
        }
        self.book.seen.lock().remove(&address);
        self.book.changed.notify_one();
    }
}
