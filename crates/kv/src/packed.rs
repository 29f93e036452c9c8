//! Many new rows of one index in one buffer, so that a bulk load allocates nothing for each.

use crate::KeyRange;

/// Few enough that locking each by itself holds nobody up for long.
const ROWS_MAX: usize = 2048;
const BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub struct PackedRows {
    bytes: Vec<u8>,
    /// Where each key starts, where its row does, and where that ends.
    places: Vec<[usize; 3]>,
    is_shuffled: bool,
}

impl PackedRows {
    pub fn push(&mut self, key: &[u8], row: &[u8]) {
        let falls = self.iter().next_back().is_some_and(|(last, _)| key <= last);
        self.is_shuffled |= falls;
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(row);
        self.places.push([start, start + key.len(), self.bytes.len()]);
    }

    /// Keys and rows, in the order in which they came.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> {
        self.places.iter().map(|&[key, row, end]| (&self.bytes[key..row], &self.bytes[row..end]))
    }

    /// From the first key through the last, if there are keys and each is greater than the one before.
    pub fn ascending_range(&self) -> Option<KeyRange> {
        let ((first, _), (last, _)) = self.iter().next().zip(self.iter().next_back())?;
        let range = || KeyRange { start: first.to_vec(), end: Some(KeyRange::successor(last)) };
        (!self.is_shuffled).then(range)
    }

    pub fn size(&self) -> crate::IndexSize {
        crate::IndexSize { rows: self.places.len() as i64, bytes: self.bytes.len() as i64 }
    }

    pub fn is_full(&self) -> bool {
        self.places.len() >= ROWS_MAX || self.bytes.len() >= BYTES_MAX
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.places.clear();
        self.is_shuffled = false;
    }
}
