//! Traces, decoded against the schema and put in order of time.
//!
//! All that any transaction showed of a row is gathered in one place, so that an index entry, or a
//! child that names its parent, leads to the row's other columns.

use std::hash::BuildHasher;
use std::ops::Range;

use rookery_kv::{IndexId, KeyRange, cells};
use rookery_value::key::{self, Order};
use rookery_value::{Value, cell};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde_bytes::ByteBuf;

use crate::RowKey;
use crate::schema::{Index, Schema, Site};
use crate::trace::{self, Act, Sample, Trace};

/// A kind of write has stopped when so many transactions have passed without it, and so many times
/// as many as used to.
const SILENCE_MIN: usize = 200;
const SILENCE_PER_USUAL_GAP: usize = 20;
/// A column that has changed on more of a table's sightings would keep moving its rows.
const CHANGES_SHARE_MAX: f64 = 0.02;

/// Equal values have equal ids, whatever their columns.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct ValueId(u32);

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct RowId(pub u32);

pub(crate) struct Evidence<'a> {
    pub schema: &'a Schema,
    pub transactions: Vec<Transaction<'a>>,
    /// For each table.
    pub usage: Vec<Usage>,
    pub index_usage: FxHashMap<IndexId, IndexUsage>,
    touches: Vec<Touch<'a>>,
    rows: Vec<Row<'a>>,
    by_key: FxHashMap<(usize, &'a [u8]), RowId>,
    /// For each row, one for each column of its table.
    cells: Vec<Option<ValueId>>,
    /// In ascending key encoding.
    values: Vec<Box<[u8]>>,
    value_ids: FxHashMap<Box<[u8]>, ValueId>,
    null: Option<ValueId>,
    changes: FxHashMap<Site, usize>,
}

pub(crate) struct Transaction<'a> {
    pub weight: f64,
    pub at_ms: i64,
    pub trace: &'a Trace,
    touches: Range<usize>,
}

pub(crate) struct Touch<'a> {
    pub traced: trace::Touch<'a>,
    pub row: RowId,
    /// It is the miss that shows a key to be free, in the statement that inserts it.
    pub claims_key: bool,
}

/// A scan, or a miss in a secondary index, stands as a row that has some values and no key.
pub(crate) struct Row<'a> {
    pub table: usize,
    pub key: Option<&'a [u8]>,
    cells: usize,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub touches: usize,
    /// Those that were touched, and those that were asked for.
    pub rows: usize,
    /// Counts of transactions.
    pub users: usize,
    pub writers: usize,
    /// Of rows.
    pub inserts: usize,
}

/// Counts of touches.
#[derive(Clone, Copy, Default)]
pub(crate) struct IndexUsage {
    /// Scans and misses, which must lock wherever an entry could be.
    pub searches: usize,
    pub writes: usize,
}

impl<'a> Evidence<'a> {
    pub fn new(
        schema: &'a Schema,
        traces: &'a [Trace],
        read: &'a [(RowKey, ByteBuf)],
    ) -> Evidence<'a> {
        let mut evidence = Evidence {
            schema,
            transactions: Vec::new(),
            usage: vec![Usage::default(); schema.tables.len()],
            index_usage: FxHashMap::default(),
            touches: Vec::new(),
            rows: Vec::new(),
            by_key: FxHashMap::default(),
            cells: Vec::new(),
            values: Vec::new(),
            value_ids: FxHashMap::default(),
            null: None,
            changes: FxHashMap::default(),
        };
        let mut indexes = FxHashMap::default();
        for (at, table) in schema.tables.iter().enumerate() {
            indexes.extend(table.indexes.iter().map(|index| (index.id, (at, index))));
        }
        for ((index, key), stored) in read {
            let Some(&(table, _)) = indexes.get(index) else { continue };
            let row = evidence.new_row(table, Some(key));
            evidence.learn_cells(row, stored);
        }
        for (sample, trace) in ongoing_samples(traces) {
            evidence.add(&sample, trace, &indexes);
        }
        evidence
    }

    pub fn touches(&self, transaction: &Transaction<'_>) -> &[Touch<'a>] {
        &self.touches[transaction.touches.clone()]
    }

    pub fn row(&self, id: RowId) -> &Row<'a> {
        &self.rows[id.0 as usize]
    }

    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    pub fn value(&self, row: RowId, column: usize) -> Option<ValueId> {
        self.cells[self.row(row).cells + column]
    }

    /// NULL is equal to nothing.
    pub fn known_value(&self, row: RowId, column: usize) -> Option<ValueId> {
        self.value(row, column).filter(|&it| Some(it) != self.null)
    }

    fn bytes(&self, value: ValueId) -> &[u8] {
        &self.values[value.0 as usize]
    }

    /// The key that some columns of a row make, if all of them were seen.
    pub fn key(&self, row: RowId, columns: impl Iterator<Item = usize>) -> Option<Vec<u8>> {
        let mut key = Vec::new();
        for column in columns {
            key.extend_from_slice(self.bytes(self.value(row, column)?));
        }
        Some(key)
    }

    pub fn find(&self, table: usize, key: &[u8]) -> Option<RowId> {
        self.by_key.get(&(table, key)).copied()
    }

    pub fn is_stable(&self, site: Site) -> bool {
        let changes = self.changes.get(&site).copied().unwrap_or_default();
        changes as f64 <= CHANGES_SHARE_MAX * self.usage[site.table].touches as f64
    }

    /// Some of `transactions`, spread evenly, with about `touches` in all.
    pub fn thinned<'t>(
        transactions: &'t [Transaction<'a>],
        touches: usize,
    ) -> impl Iterator<Item = &'t Transaction<'a>> {
        let ends = transactions.first().zip(transactions.last());
        let all = ends.map_or(0, |(first, last)| last.touches.end - first.touches.start);
        // A fixed stride could fall into step with a workload that takes turns.
        let kept = move |at: usize| scrambled(&at.to_le_bytes()) % all.max(1) < touches;
        transactions.iter().enumerate().filter(move |it| kept(it.0)).map(|it| it.1)
    }

    fn add(
        &mut self,
        sample: &Sample<'a>,
        trace: &'a Trace,
        indexes: &FxHashMap<IndexId, (usize, &Index)>,
    ) {
        let (start, mut tables) = (self.touches.len(), Vec::new());
        for traced in sample.touches() {
            let Some(&(table, index)) = indexes.get(&traced.index) else { continue };
            let row = self.identify(table, index, &traced);
            if traced.act == Act::Insert {
                self.usage[table].inserts +=
                    usize::from(index.id == self.schema.tables[table].rows().id);
                let miss = (Act::Miss, traced.index, traced.statement, traced.key);
                for Touch { traced: it, claims_key, .. } in &mut self.touches[start..] {
                    *claims_key |= (it.act, it.index, it.statement, it.key) == miss;
                }
            }
            self.touches.push(Touch { traced, row, claims_key: false });
            self.usage[table].touches += 1;
            let usage = self.index_usage.entry(index.id).or_default();
            usage.searches += usize::from(matches!(traced.act, Act::Scan | Act::Miss));
            usage.writes += usize::from(traced.act.writes());
            tables.push((table, !traced.act.writes()));
        }
        tables.sort_unstable();
        tables.dedup_by_key(|it| it.0);
        for &(table, only_read) in &tables {
            self.usage[table].users += 1;
            self.usage[table].writers += usize::from(!only_read);
        }
        if !tables.is_empty() {
            let (weight, touches) = (sample.weight.max(1).into(), start..self.touches.len());
            self.transactions.push(Transaction { weight, at_ms: sample.at_ms, trace, touches });
        }
    }

    fn identify(&mut self, table: usize, index: &Index, touch: &trace::Touch<'a>) -> RowId {
        let holds_rows = index.id == self.schema.tables[table].rows().id;
        let (key, rest): (&'a [u8], &'a [u8]) = (touch.key, touch.rest);
        if touch.act == Act::Scan {
            let row = self.new_row(table, None);
            self.learn_key(row, index, key, Some(&touch.range()));
            return row;
        }
        let row_key = if holds_rows { key } else { cells::first(rest) };
        let row = match self.find(table, row_key) {
            Some(row) => row,
            None => self.new_row(table, Some(row_key).filter(|key| !key.is_empty())),
        };
        if !holds_rows {
            self.learn_key(row, index, key, None);
        } else if touch.act != Act::Miss {
            self.learn_cells(row, rest);
        }
        row
    }

    fn new_row(&mut self, table: usize, key: Option<&'a [u8]>) -> RowId {
        let (id, of) = (RowId(self.rows.len() as u32), &self.schema.tables[table]);
        self.rows.push(Row { table, key, cells: self.cells.len() });
        self.usage[table].rows += 1;
        self.cells.resize(self.cells.len() + of.columns.len(), None);
        if let Some(key) = key {
            self.by_key.insert((table, key), id);
            self.learn_key(id, of.rows(), key, None);
        }
        id
    }

    /// Of a scan's first key, only the values that hold throughout its `range` are learnt.
    fn learn_key(&mut self, row: RowId, index: &Index, key: &[u8], range: Option<&KeyRange>) {
        let (table, mut rest) = (&self.schema.tables[self.row(row).table], key);
        for &(column, order) in &index.parts {
            let Ok(value) = key::decode(&mut rest, table.columns[column].ty, order) else { break };
            let prefix = &key[..key.len() - rest.len()];
            if range.is_some_and(|range| !KeyRange::prefixed(prefix).covers(range)) {
                break;
            }
            self.learn(row, column, &value);
        }
    }

    fn learn_cells(&mut self, row: RowId, stored: &[u8]) {
        let table = &self.schema.tables[self.row(row).table];
        for (at, column) in table.columns.iter().enumerate() {
            if table.rows().position(at).is_none() {
                let bytes = cells::iter(stored).find(|cell| cell.0 == column.id);
                let value = bytes.and_then(|cell| cell::decode(cell.1?, column.ty).ok());
                self.learn(row, at, &value.unwrap_or(Value::Null));
            }
        }
    }

    fn learn(&mut self, row: RowId, column: usize, value: &Value) {
        let mut bytes = Vec::new();
        key::encode(value, Order::ASCENDING, &mut bytes);
        let id = self.value_ids.get(&bytes[..]).copied().unwrap_or_else(|| {
            let id = ValueId(self.values.len() as u32);
            self.values.push(bytes[..].into());
            self.value_ids.insert(bytes.into(), id);
            id
        });
        if value.is_null() {
            self.null = Some(id);
        }
        let Row { table, cells, .. } = *self.row(row);
        if self.cells[cells + column].replace(id).is_some_and(|old| old != id) {
            *self.changes.entry(Site { table, column }).or_default() += 1;
        }
    }
}

/// The samples in order of time, less those of work that has stopped. Otherwise the loading of a
/// table would pass for a habit of writing it.
fn ongoing_samples(traces: &[Trace]) -> Vec<(Sample<'_>, &Trace)> {
    let mut samples: Vec<_> =
        traces.iter().flat_map(|trace| trace.samples().map(move |it| (it, trace))).collect();
    // Before this, some nodes' work would be missing.
    let starts = traces.iter().filter(|it| it.is_cut_short).filter_map(|it| it.samples().next());
    let start_ms = starts.map(|sample| sample.at_ms).max().unwrap_or(i64::MIN);
    samples.retain(|(sample, _)| sample.at_ms >= start_ms);
    samples.sort_by_key(|(sample, _)| sample.at_ms);
    let shapes: Vec<_> = samples.iter().map(|(sample, _)| shape(sample)).collect();
    let mut sightings = FxHashMap::<u64, (usize, usize, usize)>::default();
    for (at, shape) in shapes.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))) {
        let (_, last, count) = sightings.entry(shape).or_insert((at, at, 0));
        (*last, *count) = (at, *count + 1);
    }
    sightings.retain(|_, &mut (first, last, count)| {
        count == 1
            || shapes.len() - last
                < SILENCE_MIN + SILENCE_PER_USUAL_GAP * (last - first) / (count - 1)
    });
    let mut shapes = shapes.iter();
    samples.retain(|_| {
        shapes.next().and_then(Option::as_ref).is_none_or(|it| sightings.contains_key(it))
    });
    samples
}

/// A hash of which indexes a transaction wrote and how, if it wrote any.
fn shape(sample: &Sample<'_>) -> Option<u64> {
    let writes = sample.touches().filter(|touch| touch.act.writes());
    let mut writes: Vec<_> = writes.map(|touch| (touch.index, touch.act as u8)).collect();
    writes.sort_unstable();
    writes.dedup();
    (!writes.is_empty()).then(|| FxBuildHasher.hash_one(writes))
}

pub(crate) fn scrambled(bytes: &[u8]) -> usize {
    (FxBuildHasher.hash_one(bytes) >> 8) as usize
}
