//! Reading the store, through its caches.

use std::ops::{ControlFlow, Range};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rocksdb::{DBRawIterator, ReadOptions, ReadTier};
use smallvec::SmallVec;

use super::passing::InPassing;
use super::trees::{Routes, Tree};
use super::{STAMP_KEY, Shared};
use crate::durable::absent::Endings;
use crate::durable::gaps::successor;
use crate::durable::rows::WriteNumber;
use crate::{Order, Owner, Reach, Result, Snapshot, Visit};

/// Of a scan.
const PASSING_ROWS_MAX: usize = 32;
/// Scans may add this much to the cache in each period. What is scanned often gets in soon, and
/// one pass over a large table neither fills the cache nor empties it.
const SCAN_ADMISSION_BYTES: usize = 256 << 10;
const SCAN_ADMISSION_PERIOD: Duration = Duration::from_millis(100);
/// A scan of one stem gives up after so many rows, or so many dead ones.
const STEM_ROWS_MAX: u64 = 512;
/// A jump costs about as much as crossing a tenth of this.
const GAP_ROWS_MIN: u64 = 256;

pub(super) struct Admission {
    since: Instant,
    bytes: usize,
}

impl Admission {
    pub fn new() -> Admission {
        Admission { since: Instant::now(), bytes: 0 }
    }

    fn has_room(&mut self) -> bool {
        if self.since.elapsed() >= SCAN_ADMISSION_PERIOD {
            *self = Admission::new();
        }
        self.bytes < SCAN_ADMISSION_BYTES
    }
}

self_cell::self_cell! {
    pub(super) struct DurableSnapshot {
        owner: Arc<Shared>,
        #[covariant]
        dependent: View,
    }
}

struct View<'a> {
    /// By reach, each made on first use.
    gets: [OnceLock<ReadOptions>; 5],
    holds: WriteNumber,
    snapshot: rocksdb::Snapshot<'a>,
    routes: Arc<Routes>,
}

impl View<'_> {
    fn options(&self, reach: Reach) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(&self.snapshot);
        if reach == Reach::Memory {
            options.set_read_tier(ReadTier::BlockCache);
        }
        options.fill_cache(!matches!(reach, Reach::DiskInPassing | Reach::DiskForRow));
        options
    }
}

impl DurableSnapshot {
    pub fn take(shared: Arc<Shared>) -> DurableSnapshot {
        DurableSnapshot::new(shared, |shared| {
            let holds = shared.rows.finished();
            let (routes, snapshot) = shared.trees.snapshot();
            View { gets: Default::default(), holds, snapshot, routes }
        })
    }

    /// The last bytes of the keys that are one byte longer than `stem`, if they are quickly found.
    fn endings(&self, stem: &[u8], reach: Reach) -> Option<Endings> {
        let mut options = self.borrow_dependent().options(reach);
        options.set_iterate_upper_bound([stem, &[u8::MAX, 0]].concat());
        options.set_max_skippable_internal_keys(STEM_ROWS_MAX);
        let (routes, owner) = (&self.borrow_dependent().routes, Owner::of(stem));
        // A stem that is shorter than an owner's name has keys of several.
        let tree = (owner.is_some() || routes.own.is_empty()).then(|| routes.of(owner))?;
        let mut rows = self.borrow_owner().trees.db.raw_iterator_cf_opt(tree, options);
        let mut endings = Endings::default();
        rows.seek(stem);
        for _ in 0..STEM_ROWS_MAX {
            let Some(key) = rows.key() else { return rows.status().ok().map(|()| endings) }; // S3
            if let Some(&[ending]) = key.strip_prefix(stem) {
                endings.add(ending);
            }
            rows.next();
        }
        None
    }
}

impl Snapshot for DurableSnapshot {
    fn get(&self, key: &[u8], reach: Reach) -> Result<Option<Vec<u8>>> {
        let (view, shared) = (self.borrow_dependent(), self.borrow_owner());
        if let Some(value) = shared.rows.get(key, view.holds) {
            return Ok(Some(value));
        }
        if shared.rows.is_absent(key, view.holds) {
            return Ok(None);
        }
        let is_free = reach == Reach::DiskForRow && shared.has_room_for_blocks();
        let reach = if is_free { Reach::Disk } else { reach };
        let began = (reach != Reach::Memory).then(Instant::now);
        let options = view.gets[reach as usize].get_or_init(|| view.options(reach));
        let tree = view.routes.of(Owner::of(key));
        let value = shared.check(shared.trees.db.get_pinned_cf_opt(tree, key, options))?;
        let Some(value) = value else {
            let reach = if shared.reads_quickly() { Reach::DiskInPassing } else { reach };
            shared.rows.absent.note_miss(key, view.holds, |stem| self.endings(stem, reach));
            return Ok(None);
        };
        began.inspect(|began| shared.note_read(began.elapsed()));
        match reach {
            Reach::DiskInPassing => shared.rows.let_pass(key, &value, view.holds),
            _ => shared.rows.fill(key, &value, view.holds),
        }
        Ok(Some(value.to_vec()))
    }

    fn scan(
        &self,
        keys: Range<&[u8]>,
        order: Order,
        reach: Reach,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        let (view, shared) = (self.borrow_dependent(), &**self.borrow_owner());
        // A statement that changes them reads each again, and their blocks may not be kept.
        let mut passing = if reach == Reach::DiskInPassing { PASSING_ROWS_MAX } else { 0 };
        let visit: &mut Visit<'_> = &mut |key, value| {
            if let Some(left) = passing.checked_sub(1) {
                passing = left;
                shared.rows.let_pass(key, value, view.holds);
            }
            visit(key, value)
        };
        let in_passing = (reach == Reach::DiskInPassing).then(InPassing::begin);
        let is_free =
            in_passing.is_some() || reach == Reach::DiskEagerly && shared.has_room_for_blocks();
        let is_admitted = matches!(reach, Reach::Disk | Reach::DiskEagerly)
            && !is_free
            && shared.admission.lock().has_room();
        let mut scan = Scan {
            shared,
            view,
            tree: &view.routes.default,
            order,
            reach,
            visit,
            is_free,
            is_admitted,
            admitted_bytes: 0,
        };
        let outcome = scan.by_trees(keys.start..keys.end.min(STAMP_KEY));
        if scan.admitted_bytes > 0 {
            shared.admission.lock().bytes += scan.admitted_bytes;
        }
        outcome.map(drop)
    }

    fn key_beyond(&self, keys: Range<&[u8]>, start: &[u8], share: f64) -> Option<Vec<u8>> {
        let tree = self.borrow_dependent().routes.of(Some(Owner::of_range(keys.clone())?));
        let bytes = tree.bytes_within(keys.clone()) as f64 * share;
        super::bisection::key_beyond(start..keys.end, bytes as u64, |it| {
            tree.bytes_within(start..it)
        })
    }
}

type Key = SmallVec<[u8; 64]>;

struct Scan<'a, 'v> {
    shared: &'a Shared,
    view: &'a View<'a>,
    tree: &'a Tree,
    order: Order,
    reach: Reach,
    visit: &'a mut Visit<'v>,
    /// Whether it offers the cache all its blocks, or up to a limit.
    is_free: bool,
    is_admitted: bool,
    admitted_bytes: usize,
}

/// How a range without gaps was left.
#[derive(PartialEq)]
enum Crossing {
    Broken,
    Empty,
    Whole,
}

impl<'a> Scan<'a, '_> {
    fn by_trees(&mut self, keys: Range<&[u8]>) -> Result<ControlFlow<()>> {
        let (routes, owner) = (&self.view.routes, Owner::of_range(keys.clone()));
        if owner.is_some() || routes.own.is_empty() {
            self.tree = routes.of(owner);
            return self.between_gaps(keys);
        }
        let mut parts = routes.divide(keys);
        if self.order == Order::Descending {
            parts.reverse();
        }
        for (owner, keys) in parts {
            self.tree = routes.of(owner);
            if self.between_gaps(&keys.start..&keys.end)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn between_gaps(&mut self, keys: Range<&[u8]>) -> Result<ControlFlow<()>> {
        let (gaps, held) = (&self.shared.gaps, self.view.holds);
        let mut jumped: Option<Range<Vec<u8>>> = None;
        loop {
            let rest = match (&jumped, self.order) {
                (None, _) => keys.clone(),
                (Some(gap), Order::Ascending) => &gap.end[..]..keys.end,
                (Some(gap), Order::Descending) => keys.start..&gap.start[..],
            };
            if rest.is_empty() {
                return Ok(ControlFlow::Continue(()));
            }
            let next = gaps.first(rest.clone(), self.order, held);
            let stretch = match (&next, self.order) {
                (None, _) => rest,
                (Some(gap), Order::Ascending) => rest.start..&gap.start[..],
                (Some(gap), Order::Descending) => &gap.end[..]..rest.end,
            };
            match self.cross(stretch.clone())? {
                Crossing::Broken => return Ok(ControlFlow::Break(())),
                _ if next.is_none() => return Ok(ControlFlow::Continue(())),
                Crossing::Empty if jumped.is_some() => gaps.offer(stretch, held, None),
                _ => {}
            }
            jumped = next;
        }
    }

    /// At the first row of `keys`. With `dead_rows_max`, it fails where it would cross more in one step.
    fn open(&self, keys: Range<&[u8]>, dead_rows_max: Option<u64>) -> DBRawIterator<'a> {
        let mut options = self.view.options(self.reach);
        options.set_iterate_range(keys.clone());
        options.fill_cache(self.is_free || self.is_admitted);
        dead_rows_max.inspect(|&rows| options.set_max_skippable_internal_keys(rows));
        let mut rows = self.shared.trees.db.raw_iterator_cf_opt(self.tree, options);
        match self.order {
            Order::Ascending => rows.seek(keys.start),
            Order::Descending => rows.seek_to_last(),
        }
        rows
    }

    /// What is left of `keys` after `last`.
    fn beyond(&self, keys: &Range<&[u8]>, last: Option<&Key>) -> Range<Vec<u8>> {
        match (last, self.order) {
            (None, _) => keys.start.to_vec()..keys.end.to_vec(),
            (Some(last), Order::Ascending) => successor(last)..keys.end.to_vec(),
            (Some(last), Order::Descending) => keys.start.to_vec()..last.to_vec(),
        }
    }

    /// It offers the first long run of deleted rows as a gap.
    fn cross(&mut self, keys: Range<&[u8]>) -> Result<Crossing> {
        if keys.is_empty() {
            return Ok(Crossing::Empty);
        }
        let (mut last, mut dead_rows_max) = (None::<Key>, Some(GAP_ROWS_MIN));
        let mut rows = self.open(keys.clone(), dead_rows_max);
        loop {
            let mut has_used_admission = false;
            while let Some((key, value)) = rows.item() {
                if (self.visit)(key, value).is_break() {
                    return Ok(Crossing::Broken);
                }
                let last = last.get_or_insert_default();
                last.clear();
                last.extend_from_slice(key);
                if self.is_admitted {
                    self.admitted_bytes += key.len() + value.len();
                    if self.admitted_bytes >= SCAN_ADMISSION_BYTES {
                        (self.is_admitted, has_used_admission) = (false, true);
                        break;
                    }
                }
                match self.order {
                    Order::Ascending => rows.next(),
                    Order::Descending => rows.prev(),
                }
            }
            let ended = if last.is_some() { Crossing::Whole } else { Crossing::Empty };
            let status = rows.status();
            let is_in_dead_rows = dead_rows_max.is_some()
                && status.as_ref().is_err_and(|it| it.as_ref().contains("Too many internal keys"));
            if !is_in_dead_rows && !has_used_admission {
                return self.shared.check(status).map(|()| ended); // S3
            }
            let rest = self.beyond(&keys, last.as_ref());
            if rest.is_empty() {
                return Ok(ended);
            }
            dead_rows_max = dead_rows_max.filter(|_| !is_in_dead_rows);
            rows = self.open(&rest.start..&rest.end, dead_rows_max);
            if is_in_dead_rows {
                self.shared.check(rows.status())?; // S3
                self.offer_gap(rest, rows.key());
            }
        }
    }

    fn offer_gap(&self, mut keys: Range<Vec<u8>>, first_row: Option<&[u8]>) {
        match (first_row, self.order) {
            (None, _) => {}
            (Some(key), Order::Ascending) => keys.end = key.to_vec(),
            (Some(key), Order::Descending) => keys.start = successor(key),
        }
        let open = first_row.is_none().then_some(self.order);
        self.shared.gaps.offer(&keys.start..&keys.end, self.view.holds, open);
    }
}
