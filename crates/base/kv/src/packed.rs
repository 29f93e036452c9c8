//! Many new rows of one index in one buffer, so that a bulk load allocates nothing for each.

use serde::{Deserialize, Serialize};

/// Few enough that locking each by itself holds nobody up for long.
const ROWS_MAX: usize = 2048;
const BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedRows {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Where each key starts, where its row does, and where that ends.
    places: Vec<[usize; 3]>,
}

impl PackedRows {
    #[inline]
    pub fn push(&mut self, key: &[u8], row: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(row);
        self.places.push([start, start + key.len(), self.bytes.len()]);
    }

    pub fn append(&mut self, other: &PackedRows) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&other.bytes);
        self.places.extend(other.places.iter().map(|place| place.map(|it| start + it)));
    }

    /// Keys and rows, in the order in which they came.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.places.iter().map(|&[key, row, end]| (&self.bytes[key..row], &self.bytes[row..end]))
    }

    /// The first from `key` on. They must have come in the order of their keys.
    pub fn seek(&self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        let at = self.places.partition_point(|it| self.bytes[it[0]..it[1]] < *key);
        self.places.get(at).map(|&[key, row, end]| (&self.bytes[key..row], &self.bytes[row..end]))
    }

    /// The key of the row that came after `count` others.
    pub fn key(&self, count: usize) -> Option<&[u8]> {
        self.places.get(count).map(|&[key, row, _]| &self.bytes[key..row])
    }

    /// That key, with its row.
    #[inline]
    pub fn get(&self, count: usize) -> Option<(&[u8], &[u8])> {
        let &[key, row, end] = self.places.get(count)?;
        Some((&self.bytes[key..row], &self.bytes[row..end]))
    }

    /// In the order of their keys, unless two have the same.
    pub fn sorted(&self) -> Option<Vec<(&[u8], &[u8])>> {
        let mut rows: Vec<_> = self.iter().collect();
        let ascend = |rows: &[(&[u8], _)]| rows.is_sorted_by(|one, next| one.0 < next.0);
        if ascend(&rows) {
            return Some(rows);
        }
        rows.sort_unstable_by_key(|&(key, _)| key);
        ascend(&rows).then_some(rows)
    }

    #[inline]
    pub fn size(&self) -> crate::IndexSize {
        crate::IndexSize { rows: self.places.len() as i64, bytes: self.bytes.len() as i64 }
    }

    pub fn is_full(&self) -> bool {
        self.fills(1)
    }

    /// Whether each of so many equal shares would be full.
    pub fn fills(&self, shares: usize) -> bool {
        self.places.len() >= shares * ROWS_MAX || self.bytes.len() >= shares * BYTES_MAX
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.places.clear();
    }
}
