//! Letting a cursor read on after its own transaction has written.
//!
//! A cursor shows the database as it was when it opened. Others' writes are kept out by its locks.
//! Each later write of its own transaction leaves a *before-image*, which the cursor lays over what it reads.
//! A statement whose functions or triggers write does the same.
//!
//! An image outlasts a rollback to a savepoint. To tell whether its write has, it names that write's *era*.
//! A new one begins at each savepoint and each rollback.
//!
//! Images that outgrow memory go to disk, as one sorted *run* for each index. An image says how a row
//! was before the writes of its own run, so those of one row are laid over it from the latest back.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rookery_kv::{
    self as kv, Access, ColumnId, Direction, IndexId, KeyRange, Pair, Sees, Transaction, cells,
};
use rookery_value::{Error, ErrorKind, Result, SqlState};

use super::SpillQueue;
use crate::catalog::Oid;
use crate::context::Context;
use crate::error::KvResult;

/// More than this go to disk. If there is no room, the cursor is read to its end before the next write.
const BYTES_WANTED_MAX: usize = 16 << 20;
/// A statement that leaves more than this in memory goes on, and the cursor fails.
const BYTES_MAX: usize = 8 * BYTES_WANTED_MAX;
/// A cursor is also read to its end rather than take more of its tenant's temporary files than this.
const SPILLED_BYTES_WANTED_MAX: usize = 1 << 30;
/// A block ends with the image that takes it past this. One of each run is kept in memory.
const BLOCK_BYTES: usize = 64 << 10;
const IMAGE_OVERHEAD_BYTES: usize = 96;

/// Of the indexes that one cursor reads.
pub(crate) struct Snapshot(Mutex<Images>);

/// What a statement uses.
#[derive(Clone, Default)]
pub(crate) struct Footprint {
    /// Those that must not be altered while it runs.
    pub tables: Arc<[Oid]>,
    /// Those that it needs images of.
    pub indexes: Vec<IndexId>,
    /// It needs them of any other too.
    pub has_all_indexes: bool,
    /// It only reads, and could go on whatever became of its tables.
    pub is_cursor: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Era(u64);

/// With the era of the first write that had not been undone when the last was made.
type ByKey = BTreeMap<Vec<u8>, (Image, Era)>;

#[derive(Default)]
struct Images {
    /// Those in memory, which are the latest.
    by_index: BTreeMap<IndexId, ByKey>,
    bytes: usize,
    /// The earliest first.
    runs: Vec<Arc<Run>>,
    spilled_bytes: usize,
    cannot_spill: bool,
    has_all_indexes: bool,
    tables: Arc<[Oid]>,
    is_cursor: bool,
    /// They were built from rows that it does not show.
    unreadable: Vec<IndexId>,
}

struct Run {
    index: IndexId,
    /// In ascending order.
    blocks: Vec<Block>,
    /// With its place among them.
    last_read: Mutex<Option<(usize, Arc<ByKey>)>>,
}

struct Block {
    /// From its first key through its last.
    keys: KeyRange,
    images: SpillQueue,
}

/// An image on disk: its key, the columns if it is an update's, the cells unless there was no row, and its era.
type Record = (Vec<u8>, Option<Vec<ColumnId>>, Option<Vec<u8>>, u64);

enum Image {
    Absent,
    Deleted(Vec<u8>),
    /// The columns that were set, and the cells that they had. Others may have changed the rest.
    Updated(Vec<ColumnId>, Vec<u8>),
}

/// Those of a transaction's open cursors.
#[derive(Default)]
pub(crate) struct Snapshots {
    all: Vec<Weak<Snapshot>>,
    era: Era,
    /// That of the latest write which left an image.
    last_written: Option<Era>,
    /// In ascending order.
    undone: Vec<Range<Era>>,
}

/// The rows as they were before a statement's arguments were computed.
pub struct EarlierRows(pub(crate) Arc<Snapshot>);

impl Snapshot {
    /// Whether any query can read through it, whatever is written meanwhile.
    pub fn is_whole(&self) -> bool {
        self.0.lock().has_all_indexes
    }
}

impl Snapshots {
    pub fn begin_era(&mut self) -> Era {
        self.era.0 += 1;
        self.era
    }

    pub fn undo_since(&mut self, first: Era) {
        let next = self.begin_era();
        if self.last_written >= Some(first) {
            self.undone.truncate(self.undone.partition_point(|it| it.start < first));
            self.undone.push(first..next);
        }
    }

    fn is_undone(&self, era: Era) -> bool {
        let place = self.undone.partition_point(|it| it.end <= era);
        self.undone.get(place).is_some_and(|it| it.contains(&era))
    }

    pub fn any_uses(&self, table: Oid, counts_cursors: bool) -> bool {
        let uses = |it: &Images| it.tables.contains(&table) && (counts_cursors || !it.is_cursor);
        self.all.iter().filter_map(Weak::upgrade).any(|it| uses(&it.0.lock()))
    }

    /// The `entries` have just been made from the present `rows`, and so are no newer than those.
    pub fn note_build(&self, rows: IndexId, entries: IndexId) {
        for snapshot in self.all.iter().filter_map(Weak::upgrade) {
            let Images { by_index, runs, bytes, unreadable, .. } = &mut *snapshot.0.lock();
            let built = by_index.remove(&entries).into_iter().flatten();
            *bytes -= built.map(|(key, (image, _))| image.bytes(&key)).sum::<usize>();
            runs.retain(|it| it.index != entries);
            if by_index.get(&rows).is_some_and(|it| !it.is_empty())
                || runs.iter().any(|it| it.index == rows)
            {
                unreadable.push(entries);
            }
        }
    }

    pub fn take(&mut self, footprint: &Footprint) -> Arc<Snapshot> {
        let by_index = footprint.indexes.iter().map(|&index| (index, BTreeMap::new())).collect();
        let (tables, has_all_indexes) = (footprint.tables.clone(), footprint.has_all_indexes);
        let images = Images {
            by_index,
            tables,
            has_all_indexes,
            is_cursor: footprint.is_cursor,
            ..Images::default()
        };
        let snapshot = Arc::new(Snapshot(Mutex::new(images)));
        self.all.retain(|it| it.strong_count() > 0);
        if self.all.is_empty() {
            self.undone.clear();
        }
        self.all.push(Arc::downgrade(&snapshot));
        snapshot
    }

    pub fn note_insert(&mut self, index: IndexId, key: &[u8]) {
        self.note(index, key, |earlier| earlier.unwrap_or(Image::Absent));
    }

    pub fn note_update(&mut self, index: IndexId, key: &[u8], old: &[u8], patch: &[u8]) {
        self.note(index, key, |earlier| {
            let (mut columns, former) = match earlier {
                None => Default::default(),
                Some(Image::Updated(columns, former)) => (columns, former),
                Some(whole) => return whole,
            };
            let set = cells::iter(patch).map(|(column, _)| column);
            let first_set = Vec::from_iter(set.filter(|it| !columns.contains(it)));
            let former = cells::merge(&former, &cells_where(old, |it| first_set.contains(&it)));
            columns.extend(first_set);
            Image::Updated(columns, former)
        });
    }

    pub fn note_delete(&mut self, index: IndexId, key: &[u8], old: &[u8]) {
        self.note(index, key, |earlier| {
            let old = Some(old.to_vec());
            let former = earlier.map_or(old.clone(), |it| it.restore(old));
            former.map_or(Image::Absent, Image::Deleted)
        });
    }

    /// An image outlasts a rollback to a savepoint, and stays true, since its row stays locked.
    fn note(&mut self, index: IndexId, key: &[u8], image: impl Fn(Option<Image>) -> Image) {
        for snapshot in self.all.iter().filter_map(Weak::upgrade) {
            let Images { by_index, bytes, has_all_indexes, .. } = &mut *snapshot.0.lock();
            if *has_all_indexes && *bytes <= BYTES_MAX {
                by_index.entry(index).or_default();
            }
            let Some(images) = by_index.get_mut(&index) else { continue };
            let size = |image: &Image| image.bytes(key);
            let (earlier, era) = images.remove(key).unzip();
            let era = era.filter(|&it| !self.is_undone(it)).unwrap_or(self.era);
            self.last_written = Some(self.era);
            *bytes -= earlier.as_ref().map_or(0, size);
            let image = image(earlier);
            *bytes += size(&image);
            images.insert(key.to_vec(), (image, era));
            if *bytes > BYTES_MAX {
                by_index.clear();
            }
        }
    }
}

impl Image {
    fn bytes(&self, key: &[u8]) -> usize {
        let cells = match self {
            Image::Absent => 0,
            Image::Deleted(cells) | Image::Updated(_, cells) => cells.len(),
        };
        IMAGE_OVERHEAD_BYTES + key.len() + cells
    }

    fn to_record(&self, key: &[u8], Era(era): Era) -> Record {
        match self {
            Image::Absent => (key.to_vec(), None, None, era),
            Image::Deleted(row) => (key.to_vec(), None, Some(row.clone()), era),
            Image::Updated(columns, former) => {
                (key.to_vec(), Some(columns.clone()), Some(former.clone()), era)
            }
        }
    }

    fn from_record((key, columns, cells, era): Record) -> (Vec<u8>, (Image, Era)) {
        let image = match (columns, cells) {
            (_, None) => Image::Absent,
            (None, Some(row)) => Image::Deleted(row),
            (Some(columns), Some(former)) => Image::Updated(columns, former),
        };
        (key, (image, Era(era)))
    }

    fn restore(&self, present: Option<Vec<u8>>) -> Option<Vec<u8>> {
        match self {
            Image::Absent => None,
            Image::Deleted(row) => Some(row.clone()),
            Image::Updated(columns, former) => {
                Some(cells::merge(&cells_where(&present?, |it| !columns.contains(&it)), former))
            }
        }
    }
}

impl Images {
    fn wants_to_spill(&self) -> bool {
        self.bytes > BYTES_WANTED_MAX && !self.cannot_spill && !self.by_index.is_empty()
    }

    /// Those of `index` in memory that make up the next block.
    fn records_after(&self, index: IndexId, last: Option<&[u8]>) -> Vec<Record> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        let rest = (last.map_or(Unbounded, Excluded), Unbounded);
        for (key, (image, era)) in self.by_index[&index].range::<[u8], _>(rest) {
            records.push(image.to_record(key, *era));
            bytes += image.bytes(key);
            if bytes > BLOCK_BYTES {
                break;
            }
        }
        records
    }
}

impl Run {
    /// The place of the first block that a scan of `range` comes to.
    fn first_block(&self, range: &KeyRange, direction: Direction) -> Option<usize> {
        let is_before = |it: &Block| it.keys.end.as_ref().is_some_and(|end| *end <= range.start);
        let is_after = |it: &Block| range.end.as_ref().is_some_and(|end| *end <= it.keys.start);
        let mut places =
            self.blocks.partition_point(is_before)..self.blocks.partition_point(|it| !is_after(it));
        match direction {
            Direction::Forward => places.next(),
            Direction::Backward => places.next_back(),
        }
    }

    async fn read(&self, place: usize) -> Result<Arc<ByKey>> {
        let last_read = self.last_read.lock().clone();
        if let Some((_, images)) = last_read.filter(|it| it.0 == place) {
            return Ok(images);
        }
        let (mut records, mut images) = (self.blocks[place].images.clone(), ByKey::new());
        while let Some(record) = records.pop().await? {
            images.extend([Image::from_record(record)]);
        }
        Ok(self.last_read.lock().insert((place, Arc::new(images))).1.clone())
    }
}

impl Snapshot {
    pub fn covers(&self, index: IndexId) -> bool {
        self.0.lock().by_index.contains_key(&index)
    }

    /// NEST-5, in `crate::routine`.
    pub fn use_tables(&self, footprint: &Footprint) {
        self.0.lock().tables = footprint.tables.clone();
    }

    pub fn has_images(&self) -> bool {
        let images = self.0.lock();
        images.bytes + images.spilled_bytes > 0
    }

    /// Whether it should be given no more images, with `rows` of `row_bytes` each about to come.
    pub fn is_full(&self, (rows, row_bytes): (usize, usize)) -> bool {
        let (images, coming) =
            (self.0.lock(), rows.saturating_mul(IMAGE_OVERHEAD_BYTES + row_bytes));
        images.cannot_spill
            || images.spilled_bytes.saturating_add(coming) > SPILLED_BYTES_WANTED_MAX
    }

    pub fn close(&self) {
        let mut images = self.0.lock();
        images.by_index.clear();
        images.runs.clear();
        images.has_all_indexes = false;
    }

    /// Call it before each row.
    pub fn check(&self) -> Result<()> {
        if self.0.lock().bytes > BYTES_MAX {
            let message = "too many of the cursor's rows have been written since it was declared";
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    /// The images stay in memory until all are on disk, so this may fail or be dropped at any point.
    async fn spill(&self, context: &mut Context<'_>) -> Result<()> {
        let (indexes, mut runs) =
            (Vec::from_iter(self.0.lock().by_index.keys().copied()), Vec::new());
        for index in indexes {
            let mut blocks = Vec::new();
            let mut records = self.0.lock().records_after(index, None);
            while let Some(((first, ..), (last, ..))) = records.first().zip(records.last()) {
                let keys = KeyRange { start: first.clone(), end: Some(KeyRange::successor(last)) };
                let mut images = SpillQueue::default();
                for record in &records {
                    images.push(record, context).await?;
                }
                images.flush(context).await?;
                blocks.push(Block { keys, images });
                records = self.0.lock().records_after(index, Some(last));
            }
            if !blocks.is_empty() {
                runs.push(Arc::new(Run { index, blocks, last_read: Mutex::default() }));
            }
        }
        let images = &mut *self.0.lock();
        images.runs.extend(runs);
        images.by_index.values_mut().for_each(BTreeMap::clear);
        images.spilled_bytes += std::mem::take(&mut images.bytes);
        Ok(())
    }

    /// The latest first.
    fn runs(&self, index: IndexId) -> Vec<Arc<Run>> {
        self.0.lock().runs.iter().rev().filter(|it| it.index == index).cloned().collect()
    }

    /// Like [`Transaction::scan`].
    pub async fn scan(&self, kv: &mut dyn Transaction, scan: &mut kv::Scan) -> Result<Vec<Pair>> {
        while !scan.range.is_empty() {
            // Any number of rows may have been deleted, so it stays within one block of each run.
            let mut part = scan.clone();
            for run in self.runs(scan.index) {
                let Some(place) = run.first_block(&part.range, scan.direction) else { continue };
                let (block, KeyRange { start, end }) = (&run.blocks[place].keys, &mut part.range);
                match scan.direction {
                    Direction::Forward => {
                        *end = end.take().into_iter().chain(block.end.clone()).min()
                    }
                    Direction::Backward => *start = block.start.clone().max(std::mem::take(start)),
                }
            }
            let mut passed = part.range.clone();
            let present = kv.scan(&mut part).await.sql()?;
            match scan.direction {
                _ if present.is_empty() || part.range.is_empty() => {}
                Direction::Forward => passed.end = Some(part.range.start),
                Direction::Backward => passed.start = part.range.end.unwrap_or_default(),
            }
            match scan.direction {
                _ if passed == scan.range => scan.range = KeyRange::EMPTY,
                Direction::Forward => scan.range.start = passed.end.clone().unwrap_or_default(),
                Direction::Backward => scan.range.end = Some(passed.start.clone()),
            }
            let mut rows = self.restore_all(scan.index, &passed, present).await?;
            if scan.direction == Direction::Backward {
                rows.reverse();
            }
            if !rows.is_empty() {
                return Ok(rows);
            }
        }
        Ok(Vec::new())
    }

    /// The row that a key had, given the one that it has.
    pub async fn restore(
        &self,
        (index, key): (IndexId, &[u8]),
        present: Option<Vec<u8>>,
    ) -> Result<Option<Vec<u8>>> {
        let present = Vec::from_iter(present.map(|row| (key.to_vec(), row)));
        let mut former = self.restore_all(index, &KeyRange::only(key), present).await?;
        Ok(former.pop().map(|(_, row)| row))
    }

    /// In ascending order. `range` meets at most one block of each run.
    async fn restore_all(
        &self,
        index: IndexId,
        range: &KeyRange,
        present: Vec<Pair>,
    ) -> Result<Vec<Pair>> {
        self.check()?;
        if self.0.lock().unreadable.contains(&index) {
            let message =
                "an active query cannot use an index that was built after its table had changed";
            return Err(
                Error::new(SqlState::OBJECT_IN_USE, message).with_kind(ErrorKind::Uncatchable)
            );
        }
        let mut rows = BTreeMap::from_iter(present);
        let mut restore = |images: &ByKey| {
            for (key, (image, _)) in images.range::<[u8], _>(range.bounds()) {
                let former = image.restore(rows.remove(key));
                rows.extend(former.map(|row| (key.clone(), row)));
            }
        };
        self.0.lock().by_index.get(&index).into_iter().for_each(&mut restore);
        for run in self.runs(index) {
            if let Some(place) = run.first_block(range, Direction::Forward) {
                restore(&*run.read(place).await?);
            }
        }
        Ok(rows.into_iter().collect())
    }
}

impl Context<'_> {
    /// Call it after noting a write. The write does not fail for want of room for its image.
    pub(crate) async fn spill_images(&mut self) {
        let open = self.state.snapshots.all.iter().filter_map(Weak::upgrade);
        for snapshot in Vec::from_iter(open.filter(|it| it.0.lock().wants_to_spill())) {
            let is_spilled = Box::pin(snapshot.spill(self)).await.is_ok();
            snapshot.0.lock().cannot_spill = !is_spilled;
        }
    }

    /// For [`Context::execute_on`].
    pub fn keep_rows(&mut self) -> EarlierRows {
        let footprint = Footprint { has_all_indexes: true, ..Footprint::default() };
        EarlierRows(self.state.snapshots.take(&footprint))
    }

    /// Whether the transaction has not written a row since `snapshot`, or has undone that.
    pub(crate) async fn is_unchanged(
        &mut self,
        snapshot: Option<&Snapshot>,
        (index, key): (IndexId, &[u8]),
    ) -> Result<bool> {
        let Some(snapshot) = snapshot else { return Ok(true) };
        snapshot.check()?;
        let snapshots = &self.state.snapshots;
        let is_written = |all: &ByKey| all.get(key).is_some_and(|it| !snapshots.is_undone(it.1));
        if snapshot.0.lock().by_index.get(&index).is_some_and(is_written) {
            return Ok(false);
        }
        for run in snapshot.runs(index) {
            if let Some(place) = run.first_block(&KeyRange::only(key), Direction::Forward)
                && is_written(&*run.read(place).await?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A query's read of one key.
    pub(crate) async fn get_in(
        &mut self,
        snapshot: Option<&Snapshot>,
        (index, key): (IndexId, &[u8]),
        access: Access,
    ) -> Result<Option<Vec<u8>>> {
        let present = self.kv.get(index, key, access, Sees::EarlierStatements).await.sql()?;
        let Some(snapshot) = snapshot else { return Ok(present) };
        Box::pin(snapshot.restore((index, key), present)).await
    }
}

fn cells_where(row: &[u8], is_wanted: impl Fn(ColumnId) -> bool) -> Vec<u8> {
    let mut wanted = Vec::new();
    cells::iter(row).filter(|it| is_wanted(it.0)).for_each(|it| cells::push(&mut wanted, it));
    wanted
}
