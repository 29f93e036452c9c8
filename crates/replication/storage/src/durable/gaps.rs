//! Ranges that are known to hold only deleted rows, so that scans jump over them.
//!
//! RocksDB steps over each deletion until a compaction has carried it to the last level, and the head of a
//! queue leaves thousands a minute. Compacting them at once rewrites a hundred megabytes each time. So
//! they stay, and the scan that has crossed them leaves a note. See `journal/data-beyond-memory.md`.
//!
//! GAP-1. Before a write reaches RocksDB it leaves its number on each owner, and then takes its keys out of all gaps.
//! GAP-2. So a gap has heard of all writes after the one that its owner had when it was listed. It is only
//!        *watched* until a snapshot that holds that write has found it empty.
//! GAP-3. A snapshot may have more than it is known to hold. So a gap serves only those that hold all that its
//!        owner had been written when it was found empty.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::RwLock;

use super::rows::WriteNumber;
use crate::{Order, Owner, StoreWrite};

const GAPS_MAX: usize = 4096;
const KEY_BYTES_MAX: usize = 512;
/// Owners whose numbers differ by a multiple of this delay each other's gaps.
const OWNER_SLOTS: u64 = 4093;
/// A gap that is being filled again would otherwise end as many that are not worth a jump.
const SPLITS_MAX: u8 = 3;

type Keys = Range<Vec<u8>>;

pub struct Gaps {
    /// By their starts. They are disjoint.
    gaps: RwLock<BTreeMap<Vec<u8>, Gap>>,
    written_by: Box<[AtomicU64]>,
}

#[derive(Clone)]
struct Gap {
    end: Vec<u8>,
    since: WriteNumber,
    is_watched_only: bool,
    /// The order of a scan that found no row beyond it. New rows are expected on that side.
    open: Option<Order>,
    splits: u8,
}

impl Gap {
    fn serves(&self, held: WriteNumber) -> bool {
        !self.is_watched_only && self.since <= held
    }
}

fn overlapping<'a>(
    gaps: &'a BTreeMap<Vec<u8>, Gap>,
    keys: Range<&'a [u8]>,
) -> impl DoubleEndedIterator<Item = (&'a Vec<u8>, &'a Gap)> {
    let around = gaps.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(keys.start))).next_back();
    let within = gaps.range::<[u8], _>((Bound::Included(keys.start), Bound::Excluded(keys.end)));
    around.filter(|(_, gap)| *gap.end > *keys.start).into_iter().chain(within)
}

fn holding<'a>(gaps: &'a BTreeMap<Vec<u8>, Gap>, key: &[u8]) -> Option<&'a Vec<u8>> {
    let (start, gap) =
        gaps.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()?;
    (*key < *gap.end).then_some(start)
}

pub fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl Gaps {
    pub fn new() -> Gaps {
        let written_by = (0..OWNER_SLOTS).map(|_| AtomicU64::new(0)).collect();
        Gaps { gaps: RwLock::default(), written_by }
    }

    fn written_by(&self, owner: Owner) -> &AtomicU64 {
        &self.written_by[(owner.0 % OWNER_SLOTS) as usize]
    }

    /// The first that a scan of `keys` would meet, and may jump over.
    pub fn first(&self, keys: Range<&[u8]>, order: Order, held: WriteNumber) -> Option<Keys> {
        let gaps = self.gaps.read();
        let mut usable = overlapping(&gaps, keys).filter(|(_, gap)| gap.serves(held));
        let (start, gap) = match order {
            Order::Ascending => usable.next()?,
            Order::Descending => usable.next_back()?,
        };
        Some(start.clone()..gap.end.clone())
    }

    /// GAP-1.
    pub fn note(&self, writes: &[StoreWrite<'_>], number: WriteNumber) {
        let mut last = None;
        for write in writes {
            match write.owner() {
                owner @ Some(_) if owner == last => {}
                Some(owner) => self.written_by(*last.insert(owner)).store(number.0, SeqCst),
                None if write.key().is_some() => {}
                None => self.written_by.iter().for_each(|it| it.store(number.0, SeqCst)),
            }
        }
        let added = writes.iter().filter(|it| !matches!(it, StoreWrite::Delete { .. }));
        let gaps = self.gaps.read();
        let inside = |key: &&[u8]| holding(&gaps, key).is_some();
        let inside = Vec::from_iter(added.filter_map(StoreWrite::key).filter(inside));
        drop(gaps);
        if !inside.is_empty() {
            let mut gaps = self.gaps.write();
            inside.into_iter().for_each(|key| _ = take_out(&mut gaps, key));
        }
    }

    /// The same, for a write that may add any of its owner's keys.
    pub fn note_replacement(&self, owner: Owner, number: WriteNumber) {
        self.written_by(owner).store(number.0, SeqCst);
        self.gaps.write().retain(|start, _| Owner::of(start) != Some(owner));
    }

    /// Offers a range in which a snapshot has found no row.
    pub fn offer(&self, keys: Range<&[u8]>, held: WriteNumber, open: Option<Order>) {
        let is_short = keys.start.len().max(keys.end.len()) <= KEY_BYTES_MAX;
        let owner = Owner::of_range(keys.clone()).filter(|_| is_short && !keys.is_empty());
        let (Some(owner), Some(mut gaps)) = (owner, self.gaps.try_write()) else { return };
        // They have a bound of their own.
        rookery_budget::uncharged(|| {
            let since = WriteNumber(self.written_by(owner).load(SeqCst)); // GAP-3
            let known = overlapping(&gaps, keys.clone()).next();
            let known = known.map(|(start, gap)| (start.clone(), gap.clone()));
            let (keys, is_watched_only) = match &known {
                None => (keys, held < since), // GAP-2
                Some((start, gap)) if gap.is_watched_only && gap.since <= held => {
                    gaps.remove(start);
                    (keys.start.max(start)..keys.end.min(&gap.end), false)
                }
                Some(_) => return,
            };
            if gaps.len() >= GAPS_MAX {
                let own = gaps.range(owner.keys().start.to_vec()..owner.keys().end.to_vec()).next();
                let victim = own.or(gaps.first_key_value()).map(|(start, _)| start.clone());
                gaps.remove(&victim.expect("it is full"));
            }
            join_neighbours(&mut gaps, keys.clone(), held);
            let gap = Gap { end: keys.end.to_vec(), since, is_watched_only, open, splits: 0 };
            gaps.insert(keys.start.to_vec(), gap);
        });
    }
}

fn take_out(gaps: &mut BTreeMap<Vec<u8>, Gap>, key: &[u8]) -> Option<()> {
    let (start, mut gap) = gaps.remove_entry(&holding(gaps, key)?.clone())?;
    gap.splits += u8::from(gap.open.is_none());
    if gap.splits > SPLITS_MAX || key.len() >= KEY_BYTES_MAX {
        return None;
    }
    let after = successor(key);
    if gap.open != Some(Order::Ascending) && after < gap.end {
        gaps.insert(after, Gap { open: None, ..gap.clone() });
    }
    if gap.open != Some(Order::Descending) && *start < *key {
        gaps.insert(start, Gap { end: key.to_vec(), open: None, ..gap });
    }
    Some(())
}

/// Joins the gaps that touch each other on either side of `keys`. A new gap is not joined at once, or the
/// snapshots that are too old for it would lose its neighbour too.
fn join_neighbours(gaps: &mut BTreeMap<Vec<u8>, Gap>, keys: Range<&[u8]>, held: WriteNumber) {
    let start_of = |(start, _): (&Vec<u8>, _)| start.clone();
    let before = gaps.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(keys.start)));
    let after = gaps.range::<[u8], _>((Bound::Included(keys.end), Bound::Unbounded));
    for start in [before.rev().nth(1).map(start_of), after.map(start_of).next()] {
        let Some(start) = start else { continue };
        while let end = &gaps[&start].end
            && gaps[&start].serves(held)
            && Owner::of(end) == Owner::of(&start)
            && gaps.get(end).is_some_and(|next| next.serves(held))
        {
            let next = gaps.remove(&end.clone()).expect("it was just found");
            let first = gaps.get_mut(&start).expect("it was just found");
            *first = Gap { since: first.since.max(next.since), open: None, splits: 0, ..next };
        }
    }
}
