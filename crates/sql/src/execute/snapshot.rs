//! Letting a cursor read on after its own transaction has written.
//!
//! A cursor shows the database as it was when it opened. Others' writes are kept out by its locks.
//! Most cursors keep out their own transaction's by being read to their end first, but one that locks
//! rows or has effects would then do so for rows that nobody has fetched. So for such a one, each
//! later write leaves a *before-image*, which the cursor lays over what it reads.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rookery_kv::{
    self as kv, Access, ColumnId, Direction, IndexId, KeyRange, Pair, Sees, Transaction, cells,
};
use rookery_value::{Error, Result, SqlState};

use crate::context::Context;
use crate::error::KvResult;

/// A cursor with more images than this is read to its end before the next write, since that can spill.
const BYTES_WANTED_MAX: usize = 16 << 20;
/// A statement that leaves more than this goes on, and the cursor fails.
const BYTES_MAX: usize = 8 * BYTES_WANTED_MAX;
const IMAGE_OVERHEAD_BYTES: usize = 96;

/// Of the indexes that one cursor reads.
pub(crate) struct Snapshot(Mutex<Images>);

struct Images {
    by_index: BTreeMap<IndexId, BTreeMap<Vec<u8>, Image>>,
    bytes: usize,
}

enum Image {
    Absent,
    Deleted(Vec<u8>),
    /// The columns that were set, and the cells that they had. Others may have changed the rest.
    Updated(Vec<ColumnId>, Vec<u8>),
}

/// Those of a transaction's open cursors.
#[derive(Default)]
pub(crate) struct Snapshots(Vec<Weak<Snapshot>>);

impl Snapshots {
    pub fn take(&mut self, indexes: impl Iterator<Item = IndexId>) -> Arc<Snapshot> {
        let by_index = indexes.map(|index| (index, BTreeMap::new())).collect();
        let snapshot = Arc::new(Snapshot(Mutex::new(Images { by_index, bytes: 0 })));
        self.0.retain(|it| it.strong_count() > 0);
        self.0.push(Arc::downgrade(&snapshot));
        snapshot
    }

    pub fn note_insert(&self, index: IndexId, key: &[u8]) {
        self.note(index, key, |earlier| earlier.unwrap_or(Image::Absent));
    }

    pub fn note_update(&self, index: IndexId, key: &[u8], old: &[u8], patch: &[u8]) {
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

    pub fn note_delete(&self, index: IndexId, key: &[u8], old: &[u8]) {
        self.note(index, key, |earlier| {
            let old = Some(old.to_vec());
            let former = earlier.map_or(old.clone(), |it| it.restore(old));
            former.map_or(Image::Absent, Image::Deleted)
        });
    }

    /// An image outlasts a rollback to a savepoint, and stays true, since its row stays locked.
    fn note(&self, index: IndexId, key: &[u8], image: impl Fn(Option<Image>) -> Image) {
        for snapshot in self.0.iter().filter_map(Weak::upgrade) {
            let Images { by_index, bytes } = &mut *snapshot.0.lock();
            let Some(images) = by_index.get_mut(&index) else { continue };
            let size = |image: &Image| IMAGE_OVERHEAD_BYTES + key.len() + image.bytes();
            let earlier = images.remove(key);
            *bytes -= earlier.as_ref().map_or(0, size);
            let image = image(earlier);
            *bytes += size(&image);
            images.insert(key.to_vec(), image);
            if *bytes > BYTES_MAX {
                by_index.clear();
            }
        }
    }
}

impl Image {
    fn bytes(&self) -> usize {
        match self {
            Image::Absent => 0,
            Image::Deleted(cells) | Image::Updated(_, cells) => cells.len(),
        }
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

impl Snapshot {
    pub fn covers(&self, index: IndexId) -> bool {
        self.0.lock().by_index.contains_key(&index)
    }

    pub fn is_large(&self) -> bool {
        self.0.lock().bytes > BYTES_WANTED_MAX
    }

    pub fn close(&self) {
        self.0.lock().by_index.clear();
    }

    /// Call it before each row.
    pub fn check(&self) -> Result<()> {
        if self.0.lock().bytes > BYTES_MAX {
            let message = "too many of the cursor's rows have been written since it was declared";
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    /// Like [`Transaction::scan`].
    pub async fn scan(
        &self,
        kv: &mut dyn Transaction,
        scan: &mut kv::Scan,
    ) -> kv::Result<Vec<Pair>> {
        while !scan.range.is_empty() {
            let mut passed = scan.range.clone();
            let present = kv.scan(scan).await?;
            match scan.direction {
                _ if present.is_empty() || scan.range.is_empty() => scan.range = KeyRange::EMPTY,
                Direction::Forward => passed.end = Some(scan.range.start.clone()),
                Direction::Backward => passed.start = scan.range.end.clone().unwrap_or_default(),
            }
            let mut rows = self.restore_all(scan.index, &passed, present);
            if scan.direction == Direction::Backward {
                rows.reverse();
            }
            if !rows.is_empty() {
                return Ok(rows);
            }
        }
        Ok(Vec::new())
    }

    /// In ascending order.
    fn restore_all(&self, index: IndexId, range: &KeyRange, present: Vec<Pair>) -> Vec<Pair> {
        let (mut rows, images) = (BTreeMap::from_iter(present), self.0.lock());
        let images = images.by_index.get(&index).into_iter();
        for (key, image) in images.flat_map(|it| it.range::<[u8], _>(range.bounds())) {
            let former = image.restore(rows.remove(key));
            rows.extend(former.map(|row| (key.clone(), row)));
        }
        rows.into_iter().collect()
    }
}

impl Context<'_> {
    /// A query's read of one key.
    pub(super) async fn get_in(
        &mut self,
        snapshot: Option<&Snapshot>,
        (index, key): (IndexId, &[u8]),
        access: Access,
    ) -> Result<Option<Vec<u8>>> {
        let present = self.kv.get(index, key, access, Sees::EarlierStatements).await.sql()?;
        let Some(images) = snapshot.map(|it| it.0.lock()) else { return Ok(present) };
        Ok(match images.by_index.get(&index).and_then(|it| it.get(key)) {
            Some(image) => image.restore(present),
            None => present,
        })
    }
}

fn cells_where(row: &[u8], is_wanted: impl Fn(ColumnId) -> bool) -> Vec<u8> {
    let mut wanted = Vec::new();
    cells::iter(row).filter(|it| is_wanted(it.0)).for_each(|it| cells::push(&mut wanted, it));
    wanted
}
