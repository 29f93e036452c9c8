//! Where floating rows were last seen, so that a transaction can begin at its first row.
//!
//! It is a direct-mapped cache of hints (R5), with a byte of each key's hash as its tag. A miss costs one
//! small request, to the key's registrar. Failing that, the statement is sent anywhere, and is sent on from there.
//!
//! Whoever finds a row also has its neighbours fetched in the background, so a table is learned long before
//! each row is met. Either request backs off exponentially for an index where it brings too little.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_budget::uncharged;
use rookery_kv::IndexId;
use rookery_layout::{KeyHash, Layout, PartitionId, TenantId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::Gateway;

const SLOT_BITS: u32 = 22;
const REGISTRAR_WAIT_MAX: Duration = Duration::from_millis(200);
/// Fetching neighbours has paid if so many of them were news.
const NEW_NEIGHBOURS_MIN: usize = 64;
const SKIPS_MAX: u32 = 63;
const BACKOFFS_MAX: usize = 4096;

#[derive(Default)]
pub struct Sightings {
    /// Each has a tag, and the place of the row's partition in the scheme, from one.
    slots: OnceLock<Box<[AtomicU16]>>,
    backoffs: Mutex<FxHashMap<(TenantId, IndexId, Request), Backoff>>,
}

pub struct FloatingRow {
    pub tenant: TenantId,
    pub layout: Arc<Layout>,
    pub index: IndexId,
    pub key: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Request {
    Registrar,
    Neighbours,
}

#[derive(Default)]
struct Backoff {
    skips: u32,
    skipped: u32,
}

impl Sightings {
    pub fn recall(&self, row: &FloatingRow) -> Option<PartitionId> {
        let (slot, tag) = self.slot(row, KeyHash::of(&row.key));
        let [stored_tag, place] = slot.load(Relaxed).to_le_bytes();
        let place = place.checked_sub(1).filter(|_| stored_tag == tag)?;
        row.layout.scheme.partitions.get(usize::from(place)).copied()
    }

    /// For a key of `row`'s index. Says whether that was news.
    fn note(&self, row: &FloatingRow, key: KeyHash, partition: PartitionId) -> bool {
        let place = row.layout.scheme.partitions.iter().position(|&it| it == partition);
        let (slot, tag) = self.slot(row, key);
        let sighting = u16::from_le_bytes([tag, place.map_or(0, |place| place as u8 + 1)]);
        slot.swap(sighting, Relaxed) != sighting
    }

    fn slot(&self, row: &FloatingRow, key: KeyHash) -> (&AtomicU16, u8) {
        let empty = || uncharged(|| (0..1 << SLOT_BITS).map(|_| AtomicU16::new(0)).collect());
        let hash = FxBuildHasher.hash_one((key, row.index, row.tenant));
        (
            &self.slots.get_or_init(empty)[hash as usize % (1 << SLOT_BITS)],
            (hash >> SLOT_BITS) as u8,
        )
    }

    fn is_due(&self, row: &FloatingRow, request: Request) -> bool {
        self.backoffs.lock().get_mut(&(row.tenant, row.index, request)).is_none_or(|it| {
            it.skipped = if it.skipped < it.skips { it.skipped + 1 } else { 0 };
            it.skipped == 0
        })
    }

    fn note_outcome(&self, row: &FloatingRow, request: Request, has_paid: bool) {
        let (mut all, key) = (self.backoffs.lock(), (row.tenant, row.index, request));
        if all.len() >= BACKOFFS_MAX {
            all.clear();
        }
        let Backoff { skips, .. } = uncharged(|| all.entry(key).or_default());
        *skips = if has_paid { *skips / 4 } else { (2 * *skips + 1).min(SKIPS_MAX) };
    }
}

impl Gateway {
    /// Where to look for a row that was never seen. Unless a detour corrects that, it is taken to be there.
    pub(crate) async fn find_row(
        self: &Arc<Self>,
        row: FloatingRow,
        otherwise: PartitionId,
    ) -> PartitionId {
        let sightings = &self.route_cache.sightings;
        if sightings.is_due(&row, Request::Registrar) {
            let asking =
                self.backend.coordinator().ask_registrar(&row.layout.scheme, row.index, &row.key);
            let answer = self.env.timeout(REGISTRAR_WAIT_MAX, asking).await.ok().flatten();
            sightings.note_outcome(&row, Request::Registrar, answer.is_some());
            if let Some(partition) = answer.flatten() {
                self.note_row(row, partition);
                return partition;
            }
        }
        sightings.note(&row, KeyHash::of(&row.key), otherwise);
        otherwise
    }

    pub(crate) fn note_row(self: &Arc<Self>, row: FloatingRow, partition: PartitionId) {
        self.route_cache.sightings.note(&row, KeyHash::of(&row.key), partition);
        if self.route_cache.sightings.is_due(&row, Request::Neighbours) {
            self.env.spawn(self.clone().note_neighbours(row, partition));
        }
    }

    async fn note_neighbours(self: Arc<Self>, row: FloatingRow, partition: PartitionId) {
        let sightings = &self.route_cache.sightings;
        let keys =
            self.backend.coordinator().neighbours(partition, row.index, row.key.clone()).await;
        let news = keys.into_iter().filter(|&key| sightings.note(&row, key, partition)).count();
        sightings.note_outcome(&row, Request::Neighbours, news >= NEW_NEIGHBOURS_MIN);
    }
}
