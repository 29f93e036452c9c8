//! Checking a plan's guesses against what its scans read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use rookery_kv::IndexId;

use super::{Path, Question, Scan, TableSource};
use crate::Cache;
use crate::expr::{Expr, Slot};

/// A scan has overrun once it has read this many times the rows that were expected, and some more.
const OVERRUN_FACTOR: f64 = 4.0;
const OVERRUN_ROWS_MIN: f64 = 128.0;
const ROWS_BETWEEN_REPORTS: u64 = 64;
/// Such a row ages the statistics, so that a new sample comes once about as much was wasted as it costs.
const USES_PER_ROW: u64 = 16;
/// An overrun may have been for one odd value. So it is forgotten once the plan that heeds it has
/// read this many times as much, and enough to pay for planning again.
const PATIENCE_FACTOR: u64 = 4;
const PATIENCE_ROWS_MIN: u64 = 20_000;
/// A range that is expected to have this many rows is dived into, for a part of them and no more than this many.
const DIVE_ROWS: usize = 1000;
const EXPECTED_ROWS_PER_DIVED: usize = 4;

/// One way to read one mention of a table: its first slot, the index, and the parts that are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathId(Slot, Option<usize>, usize);

/// The rows that a path was seen to read, where that was far more than expected.
pub type Overruns = BTreeMap<PathId, u64>;

/// What is known of the runs that a plan is made for.
#[derive(Clone, Default)]
pub struct Evidence {
    pub truths: Vec<(Expr, Option<bool>)>,
    pub answers: Vec<(Question, f64)>,
    pub overruns: Overruns,
    /// The rows that dives have found, where those were far fewer than expected.
    pub counts: BTreeMap<PathId, u64>,
}

/// A range that a plan takes to be long, and that is known before its run.
pub struct Dive {
    pub path: PathId,
    pub scan: Scan,
    pub rows_max: usize,
}

/// What the runs of one plan have shown.
#[derive(Default)]
pub struct Feedback {
    has_overrun: AtomicBool,
    /// With those that the plan was made from.
    overruns: Mutex<Overruns>,
    /// The rows after which those are forgotten, if there are any, and the rows read so far.
    patience: Option<u64>,
    rows_read: AtomicU64,
}

/// A scan has one if its path was in doubt, or was presumed to be short.
#[derive(Clone)]
pub struct Watch {
    feedback: Arc<Feedback>,
    path: PathId,
    table: IndexId,
    expected_rows: usize,
    rows_max: u64,
}

impl Dive {
    pub(super) fn of(scan: &Scan) -> Option<Dive> {
        let watch = scan.watch.as_ref().filter(|it| it.expected_rows > DIVE_ROWS)?;
        let is_range = matches!(&scan.path.spans[..], [span] if !span.is_everything());
        (is_range && scan.path.is_known_ahead()).then(|| Dive {
            path: watch.path,
            scan: Scan { watch: None, ..scan.clone() },
            rows_max: DIVE_ROWS.min(watch.expected_rows / EXPECTED_ROWS_PER_DIVED),
        })
    }
}

impl Path {
    /// Whether a statement's parameters say which keys it has.
    pub(super) fn is_known_ahead(&self) -> bool {
        let is_known = |it: &Expr| it.is_pure() && !it.is_volatile() && it.slots().is_empty();
        !self.skips() && self.terms.is_empty() && self.keys().all(is_known)
    }
}

impl PathId {
    pub(super) fn of(source: &TableSource, path: &Path) -> PathId {
        PathId(source.row.first, path.index, path.spans.first().map_or(0, |span| span.equal.len()))
    }

    /// Whether it is of the same mention, and asks for equality in all that `path` restricts. That then has no fewer rows.
    pub(super) fn is_within(&self, source: &TableSource, path: &Path) -> bool {
        let shape = |index| source.indexes.iter().find(|shape| Some(shape.position) == index);
        let (Some(own), Some(other), [span]) = (shape(self.1), shape(path.index), &path.spans[..])
        else {
            return false;
        };
        self.0 == source.row.first
            && other.predicate.is_empty()
            && !span.has_range()
            && other.parts[..span.equal.len()]
                .iter()
                .all(|part| own.parts.iter().take(self.2).any(|it| it == part))
    }
}

impl Feedback {
    pub(super) fn after(overruns: &Overruns) -> Feedback {
        let rows = overruns.values().max();
        let patience = rows.map(|rows| rows * PATIENCE_FACTOR + PATIENCE_ROWS_MIN);
        Feedback { overruns: Mutex::new(overruns.clone()), patience, ..Feedback::default() }
    }

    pub fn has_overrun(&self) -> bool {
        self.has_overrun.load(Ordering::Relaxed)
    }

    /// What to make the plan again from, if it is time for that.
    pub fn revision(&self) -> Option<Overruns> {
        if self.has_overrun() {
            return Some(self.overruns.lock().clone());
        }
        let is_due = self.patience.is_some_and(|it| self.rows_read.load(Ordering::Relaxed) > it);
        is_due.then(Overruns::new)
    }
}

impl Watch {
    pub(super) fn new(
        feedback: &Arc<Feedback>,
        source: &TableSource,
        path: &Path,
        expected_rows: f64,
    ) -> Watch {
        let rows_max = (expected_rows * OVERRUN_FACTOR + OVERRUN_ROWS_MIN) as u64;
        let (path, table) = (PathId::of(source, path), source.row.table.rows);
        let expected_rows = expected_rows as usize;
        Watch { feedback: feedback.clone(), path, table, expected_rows, rows_max }
    }

    /// Call it for each `count` rows, with how many this run of the scan has then read.
    #[inline]
    pub fn note(&self, count: u64, rows: u64, cache: &Cache) {
        let feedback = &*self.feedback;
        if feedback.patience.is_some() {
            feedback.rows_read.fetch_add(count, Ordering::Relaxed);
        }
        if rows > self.rows_max && rows % ROWS_BETWEEN_REPORTS < count {
            let mut overruns = feedback.overruns.lock();
            let most = overruns.entry(self.path).or_default();
            *most = rows.max(*most);
            feedback.has_overrun.store(true, Ordering::Relaxed);
            cache
                .statistics(self.table)
                .inspect(|it| it.count_uses(count.max(ROWS_BETWEEN_REPORTS) * USES_PER_ROW));
        }
    }
}
