//! How the values of a table's columns are distributed, from a small sample.
//!
//! A table is sampled when a statement is run whose plan is in doubt (`crate::variants`), and again
//! once it has doubled or halved, or its statistics have been used much. Nothing is stored or
//! locked. In a split tenant the first sample is of the anchor's rows alone, which costs no round trip.
//!
//! The sample is *runs* of neighbours, and neighbours are alike, which defeats the usual estimates
//! of distinct values. So what is measured is how often two rows agree: within a run, that shows
//! values that lie together, and between runs, values that lie everywhere.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rookery_kv::sample::{SAMPLED_CELL_BYTES_MAX, Sample, SampledRun, log_distance};
use rookery_kv::{ColumnId, cells};
use rookery_value::key::{self, Order};
use rookery_value::{Value, cell};
use rustc_hash::FxHashMap;

use crate::Context;
use crate::catalog::{Column, Table};

const STALE_FACTOR: i64 = 2;
/// Any plan will do for a smaller table.
const ROWS_MIN: i64 = 16;
/// After so many uses a sample is taken again, since rows change without their number changing.
const USES_MAX: u64 = 20_000;
/// And after so many, one of the anchor alone gives way to one of all partitions.
const PARTIAL_USES_MAX: u64 = 64;
/// A value is common if so many runs have it.
const COMMON_RUNS_MIN: usize = 3;
const COMMON_VALUES_MAX: usize = 32;
/// Fewer pairs of neighbours may all agree by chance.
const NEIGHBOURS_MIN: usize = 24;
const BUCKETS: usize = 16;

pub struct Statistics {
    rows: i64,
    pub is_partial: bool,
    uses: AtomicU64,
    /// Empty if the table is small, or none of its rows were found.
    columns: FxHashMap<ColumnId, Distribution>,
}

/// All its numbers are shares of the table's rows.
pub struct Distribution {
    pub nulls: f64,
    /// That of a value which is not known.
    pub typical: f64,
    common: Vec<(Value, f64)>,
    /// That of each other value, and of them all.
    rare: f64,
    rest: f64,
    /// They cut the rest into buckets of equally many rows.
    bounds: Vec<Value>,
}

impl Context<'_> {
    /// A table's statistics, sampled now if need be. `may_travel` allows a round trip for the first.
    pub(crate) async fn statistics(&mut self, table: &Table, may_travel: bool) -> Arc<Statistics> {
        let (cache, rows) = (self.cache, self.kv.size(table.rows).rows);
        let is_fresh = |known: &Statistics| known.fits(rows) && !(known.is_partial && may_travel);
        let known = cache.statistics(table.rows);
        known.iter().for_each(|known| known.count_uses(1));
        let _turn = match &known {
            Some(known) if is_fresh(known) => return known.clone(),
            Some(known) => match cache.sampling.try_lock() {
                Some(turn) => turn,
                None => return known.clone(),
            },
            None => cache.sampling.lock().await,
        };
        if let Some(known) = cache.statistics(table.rows).filter(|known| is_fresh(known)) {
            return known;
        }
        let everywhere = may_travel || known.is_some_and(|it| !it.is_partial || it.is_worn());
        let sample = match rows < ROWS_MIN && self.kv.spread().is_none() {
            true => Sample::default(),
            false => self.kv.sample(table.rows, everywhere).await,
        };
        let statistics = Arc::new(Statistics::new(table, self.kv.size(table.rows).rows, &sample));
        cache.learn(table.rows, statistics.clone());
        statistics
    }
}

impl Statistics {
    fn new(table: &Table, rows: i64, sample: &Sample) -> Statistics {
        let mut columns = FxHashMap::default();
        if rows >= ROWS_MIN && !sample.runs.is_empty() {
            let stored = sample.runs.iter().flat_map(|run| &run.rows);
            let mut stored = Vec::from_iter(stored.map(|row| cells::iter(row).peekable()));
            for column in &table.columns {
                let values = stored.iter_mut().map(|cells| {
                    while cells.next_if(|cell| cell.0 < column.id).is_some() {}
                    sampled_value(column, cells.next_if(|cell| cell.0 == column.id))
                });
                let values = Vec::from_iter(values);
                columns.insert(column.id, Distribution::new(&sample.runs, &values, rows as f64));
            }
        }
        Statistics { rows, is_partial: sample.is_partial, uses: AtomicU64::new(0), columns }
    }

    fn fits(&self, rows: i64) -> bool {
        let (then, now) = (self.rows.max(ROWS_MIN / 2), rows.max(ROWS_MIN / 2));
        then.max(now) / STALE_FACTOR < then.min(now) && !self.is_worn()
    }

    fn is_worn(&self) -> bool {
        let uses_max = if self.is_partial { PARTIAL_USES_MAX } else { USES_MAX };
        self.uses.load(Ordering::Relaxed) >= uses_max
    }

    pub fn count_uses(&self, uses: u64) {
        self.uses.fetch_add(uses, Ordering::Relaxed);
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    pub fn column(&self, column: ColumnId) -> Option<&Distribution> {
        self.columns.get(&column)
    }
}

/// `None` for one that is too long to have been sampled, which is taken to be like no other.
fn sampled_value(column: &Column, own: Option<cells::Cell<'_>>) -> Option<Value> {
    match own.map_or(column.missing.as_deref(), |cell| cell.1) {
        None => Some(Value::Null),
        Some(bytes) if bytes.len() > SAMPLED_CELL_BYTES_MAX => None,
        Some(bytes) => cell::decode(bytes, column.ty).ok(),
    }
}

/// One sampled row's value.
struct Seen<'a> {
    value: &'a Value,
    run: usize,
    /// A run is read outwards from its middle, which mostly lies where keys leave a hole, and so where values change.
    is_past_middle: bool,
    share: f64,
}

impl Distribution {
    /// `values` has those of all the rows of `runs`, in order.
    fn new(runs: &[SampledRun], values: &[Option<Value>], rows: f64) -> Distribution {
        let total = runs.iter().map(|run| run.weight).sum::<f64>().max(1.0);
        let places = runs.iter().enumerate().flat_map(|(at, run)| {
            let rows = run.rows.len();
            (0..rows).map(move |row| (at, row >= rows / 2, run.weight / rows as f64 / total))
        });
        let seen = places.zip(values).filter_map(|((run, is_past_middle, share), value)| {
            value.as_ref().map(|value| Seen { value, run, is_past_middle, share })
        });
        let (nulls, seen): (Vec<_>, Vec<_>) = seen.partition(|seen| seen.value.is_null());
        let share_of = |seen: &[&Seen]| seen.iter().map(|seen| seen.share).sum::<f64>();
        let nulls = share_of(&Vec::from_iter(&nulls));

        let mut sorted = Vec::from_iter(&seen);
        sorted.sort_by_key(|seen| seen.value);
        let groups = sorted.chunk_by(|a, b| a.value == b.value);
        let common =
            groups.filter(|it| it.chunk_by(|a, b| a.run == b.run).count() >= COMMON_RUNS_MIN);
        let mut common = Vec::from_iter(common.map(|it| (it[0].value.clone(), share_of(it))));
        common.sort_by(|a, b| b.1.total_cmp(&a.1));
        common.truncate(COMMON_VALUES_MAX);
        common.sort_by(|a, b| a.0.cmp(&b.0));
        let is_rare = |seen: &Seen| common.binary_search_by(|it| it.0.cmp(seen.value)).is_err();
        sorted.retain(|seen| is_rare(seen));
        let rest = (1.0 - nulls - common.iter().map(|it| it.1).sum::<f64>()).max(0.0);

        let pairs_apart = |seen: &[&Seen]| {
            let within = seen.chunk_by(|a, b| a.run == b.run).map(|run| run.len().pow(2));
            (seen.len().pow(2) - within.sum::<usize>()) as f64
        };
        let in_order = Vec::from_iter(seen.iter().filter(|seen| is_rare(seen)));
        // One run may begin where the last has ended, amid a few rows that lie together.
        let is_scattered = |seen: &&[&Seen]| {
            seen[seen.len() - 1].run > seen[0].run + 1 || seen.len() >= runs[seen[0].run].rows.len()
        };
        let agreeing: f64 =
            sorted.chunk_by(|a, b| a.value == b.value).filter(is_scattered).map(pairs_apart).sum();
        let everywhere = rest * agreeing / pairs_apart(&in_order).max(1.0);
        let half = |seen: &Seen| (seen.run, seen.is_past_middle);
        let neighbours = || in_order.windows(2).filter(|pair| half(pair[0]) == half(pair[1]));
        let changes = neighbours().filter(|pair| pair[0].value != pair[1].value).count();
        let together = match rest * values.len() as f64 {
            // A value that was not seen has one row, or as many as a sampled row stands for.
            ..0.5 => (rows / values.len() as f64).sqrt(),
            // None was seen to end. So each has more rows than were sampled, and up to all that its runs stand for.
            _ if changes == 0 && neighbours().count() >= NEIGHBOURS_MIN => {
                let distinct = sorted.chunk_by(|a, b| a.value == b.value).count().max(1);
                ((neighbours().count() as f64 + 1.0) * rows * rest / distinct as f64).sqrt()
            }
            _ => (neighbours().count() as f64 + 1.0) / (changes as f64 + 1.0),
        };
        let rare = everywhere.max(together.max(1.0) / rows).min(1.0);

        // A join may meet every value alike, or each as often as it occurs here.
        let present = (1.0 - nulls).max(rare);
        let alike = present / (common.len() as f64 + rest / rare).max(1.0);
        let as_here = (common.iter().map(|it| it.1 * it.1).sum::<f64>() + rest * rare) / present;
        let typical = (alike * as_here).sqrt().max(rare.min(alike));
        Distribution { nulls, typical, common, rare, rest, bounds: bounds(&sorted) }
    }

    pub fn equal(&self, value: &Value) -> f64 {
        let found = self.common.binary_search_by(|it| it.0.cmp(value));
        found.map_or(self.rare, |at| self.common[at].1)
    }

    pub fn between(&self, range: (Bound<&Value>, Bound<&Value>)) -> f64 {
        let common = self.common.iter().filter(|it| std::ops::RangeBounds::contains(&range, &it.0));
        let place = |edge, unbounded| match edge {
            Bound::Included(value) | Bound::Excluded(value) => self.place(value),
            Bound::Unbounded => unbounded,
        };
        let rest = self.rest * (place(range.1, 1.0) - place(range.0, 0.0));
        (common.map(|it| it.1).sum::<f64>() + rest.max(self.rare)).min(1.0)
    }

    /// The share of the rest that lies below `value`.
    fn place(&self, value: &Value) -> f64 {
        match self.bounds.partition_point(|bound| bound < value) {
            0 => 0.0,
            passed if passed == self.bounds.len() => 1.0,
            passed => {
                let within = interpolated(&self.bounds[passed - 1], value, &self.bounds[passed]);
                (passed as f64 - 1.0 + within) / BUCKETS as f64
            }
        }
    }
}

fn bounds(sorted: &[&Seen]) -> Vec<Value> {
    let (Some(first), Some(last)) = (sorted.first(), sorted.last()) else { return Vec::new() };
    let bucket = sorted.iter().map(|seen| seen.share).sum::<f64>() / BUCKETS as f64;
    let (mut bounds, mut passed) = (vec![first.value.clone()], 0.0);
    for seen in sorted {
        passed += seen.share;
        while bounds.len() < BUCKETS && passed >= bucket * bounds.len() as f64 {
            bounds.push(seen.value.clone());
        }
    }
    bounds.resize(BUCKETS + 1, last.value.clone());
    bounds
}

/// How far `value` is on the way from `low` to `high`.
fn interpolated(low: &Value, value: &Value, high: &Value) -> f64 {
    let number = |value: &Value| match value {
        Value::Int(int) => Some(*int as f64),
        Value::Timestamp(at) => Some(at.0 as f64),
        Value::Date(date) => Some(date.0.into()),
        Value::Float(float) => Some(*float),
        _ => None,
    };
    let share = match [low, value, high].map(number) {
        [Some(low), Some(value), Some(high)] => (value - low) / (high - low),
        _ => {
            let [low, value, high] = [low, value, high].map(|value| {
                let mut key = Vec::new();
                key::encode(value, Order::ASCENDING, &mut key);
                key
            });
            (log_distance(&low, &value) - log_distance(&low, &high)).exp2()
        }
    };
    if share.is_nan() { 0.5 } else { share.clamp(0.0, 1.0) }
}
