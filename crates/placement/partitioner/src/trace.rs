//! What sampled transactions touched, packed into bytes.
//!
//! A trace holds a tenant's keys, so nothing here can be printed: no type has `Debug`.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rookery_kv::{ColumnId, ColumnSet, IndexId, KeyRange, cells};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::schema::Schema;

/// More of one act on one index, or of one transaction, would say little that is new. The first
/// of each act on each index is always kept: a table that is written must not seem to be only read.
const TOUCHES_PER_KIND_MAX: usize = 48;
const TOUCHES_MAX: usize = 384;
/// A transaction that makes more calls is a bulk job, which no layout should be bent for.
const CALLS_MAX: usize = 2048;
/// Longer keys are cut short, and longer cells left out.
const KEY_BYTES_MAX: usize = 128;
const CELL_BYTES_MAX: usize = 48;

/// What one node has seen of one tenant.
#[derive(Default, Serialize, Deserialize)]
pub struct Trace {
    /// The texts of some of the statements that touches name.
    pub statements: BTreeMap<StatementId, String>,
    /// Each is whole samples, as [`Recording::append_to`] writes them.
    pub chunks: Vec<ByteBuf>,
    /// Earlier samples were dropped for want of room.
    pub is_cut_short: bool,
}

/// As much of a hash of its text as packs into three bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StatementId(u32);

#[derive(Serialize, Deserialize)]
pub(crate) struct Sample<'a> {
    pub at_ms: i64,
    /// How many transactions it stands for.
    pub weight: u32,
    #[serde(borrow)]
    touches: &'a Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Touch<'a> {
    pub index: IndexId,
    pub statement: StatementId,
    pub act: Act,
    #[serde(borrow)]
    pub key: &'a Bytes,
    /// Some cells of the row. For a scan, the end of its range, or nothing if it has none.
    #[serde(borrow)]
    pub rest: &'a Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Act {
    Read,
    /// Looked for a key that is not there, and that it had not just made up.
    Miss,
    Scan,
    Insert,
    /// Read a row with the lock to change it.
    Update,
    Delete,
}

/// For each index, the cells of its entries that a cut can use and that its keys do not show.
#[derive(Default)]
pub struct Lens(FxHashMap<IndexId, ColumnSet>);

/// One transaction, so far.
#[derive(Default)]
pub struct Recording {
    /// The one that is running.
    pub statement: StatementId,
    calls: usize,
    /// A hash of each touch, so that it is recorded once.
    seen: Vec<((IndexId, Act), u32)>,
    touches: Vec<u8>,
    cells: Vec<u8>,
    /// Hashes of the keys that it has drawn from sequences or by chance.
    fresh: Vec<u64>,
}

impl StatementId {
    pub fn of(text: &str) -> StatementId {
        StatementId((FxBuildHasher.hash_one(text) % (1 << 21)) as u32)
    }
}

impl Act {
    pub(crate) fn writes(self) -> bool {
        matches!(self, Act::Insert | Act::Update | Act::Delete)
    }
}

impl Lens {
    pub fn new(schema: &Schema) -> Lens {
        let mut lens = Lens::default();
        for table in &schema.tables {
            let columns = table.columns.iter().enumerate();
            let unkeyed = columns.filter(|(at, _)| table.rows().position(*at).is_none());
            lens.0.insert(table.rows().id, unkeyed.map(|(_, column)| column.id).collect());
            let pointer = ColumnSet::of(ColumnId(0));
            lens.0.extend(table.indexes[1..].iter().map(|index| (index.id, pointer)));
        }
        lens
    }
}

impl Recording {
    /// With room for a short transaction, so that its buffers are allocated once.
    pub fn with_room() -> Recording {
        let (touches, cells) = (Vec::with_capacity(248), Vec::with_capacity(120));
        Recording { touches, cells, ..Recording::default() }
    }

    pub fn touch(&mut self, lens: &Lens, act: Act, index: IndexId, key: &[u8], row: &[u8]) {
        if act == Act::Miss && self.fresh.contains(&FxBuildHasher.hash_one(key)) {
            return;
        }
        let Some(wanted) = self.admit(lens, act, index, key) else { return };
        let mut kept = std::mem::take(&mut self.cells);
        kept.clear();
        for cell in cells::iter(row).take_while(|_| !wanted.is_empty()) {
            let short = cell.1.is_some_and(|bytes| bytes.len() <= CELL_BYTES_MAX);
            if short && wanted.overlaps(ColumnSet::of(cell.0)) {
                cells::push(&mut kept, cell);
            }
        }
        self.push(act, index, key, &kept);
        self.cells = kept;
    }

    pub fn scan(&mut self, lens: &Lens, index: IndexId, range: &KeyRange) {
        if self.admit(lens, Act::Scan, index, &range.start).is_some() {
            let end = range.end.as_deref().unwrap_or_default();
            self.push(Act::Scan, index, &range.start, shortened(end));
        }
    }

    pub fn make_up(&mut self, key: &[u8]) {
        if self.fresh.len() < TOUCHES_MAX {
            self.fresh.push(FxBuildHasher.hash_one(key));
        }
    }

    /// What recording has cost.
    pub fn calls(&self) -> usize {
        self.calls
    }

    pub fn is_bulk(&self) -> bool {
        self.calls > CALLS_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.seen.is_empty()
    }

    pub fn append_to(&self, chunk: &mut Vec<u8>, at_ms: i64, weight: u32) {
        pack(&Sample { at_ms, weight, touches: Bytes::new(&self.touches) }, chunk);
    }

    fn admit(&mut self, lens: &Lens, act: Act, index: IndexId, key: &[u8]) -> Option<ColumnSet> {
        let wanted = *lens.0.get(&index)?;
        self.calls += 1;
        if self.is_bulk() {
            return None;
        }
        let mark = ((index, act), FxBuildHasher.hash_one(key) as u32);
        let alike = self.seen.iter().filter(|seen| seen.0 == mark.0).count();
        let alike_max = if self.seen.len() < TOUCHES_MAX { TOUCHES_PER_KIND_MAX } else { 1 };
        if alike >= alike_max || self.seen.contains(&mark) {
            return None;
        }
        self.seen.push(mark);
        Some(wanted)
    }

    fn push(&mut self, act: Act, index: IndexId, key: &[u8], rest: &[u8]) {
        let (key, rest) = (Bytes::new(shortened(key)), Bytes::new(rest));
        pack(&Touch { index, statement: self.statement, act, key, rest }, &mut self.touches);
    }
}

impl Trace {
    /// With the index and the cells that `rewrite` gives for those of each touch. A scan has no cells.
    pub(crate) fn rewritten(
        self,
        rewrite: impl Fn(IndexId, Option<&[u8]>) -> (IndexId, Option<Vec<u8>>),
    ) -> Trace {
        let chunks = self.chunks.iter().map(|old| {
            let mut chunk = Vec::new();
            for sample in unpack::<Sample<'_>>(old) {
                let mut touches = Vec::new();
                for touch in sample.touches() {
                    let (index, cells) =
                        rewrite(touch.index, (touch.act != Act::Scan).then_some(touch.rest));
                    pack(
                        &Touch {
                            index,
                            rest: cells.as_deref().map_or(touch.rest, Bytes::new),
                            ..touch
                        },
                        &mut touches,
                    );
                }
                pack(&Sample { touches: Bytes::new(&touches), ..sample }, &mut chunk);
            }
            ByteBuf::from(chunk)
        });
        Trace { chunks: chunks.collect(), ..self }
    }

    pub(crate) fn samples(&self) -> impl Iterator<Item = Sample<'_>> {
        self.chunks.iter().flat_map(|chunk| unpack(chunk))
    }
}

impl<'a> Sample<'a> {
    pub fn touches(&self) -> impl Iterator<Item = Touch<'a>> + use<'a> {
        unpack(self.touches)
    }
}

impl Touch<'_> {
    pub fn range(&self) -> KeyRange {
        let end = Some(self.rest.to_vec()).filter(|end| !end.is_empty());
        KeyRange { start: self.key.to_vec(), end }
    }
}

fn shortened(key: &[u8]) -> &[u8] {
    &key[..key.len().min(KEY_BYTES_MAX)]
}

fn pack(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("a vector takes any bytes");
}

fn unpack<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(value)
    })
}
