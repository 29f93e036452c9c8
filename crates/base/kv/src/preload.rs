//! Having the disk read for many lookups at once.

use crate::{Direction, IndexId, Stretch};

/// Finds the key of a row in an entry of a secondary index.
pub type Pointer = fn(&[u8]) -> &[u8];

/// What a statement is likely to read soon: see [`crate::Transaction::preload`].
pub struct Preload {
    pub index: IndexId,
    pub stretch: Stretch,
    pub direction: Direction,
    /// Of a range, if it is known that no more are wanted.
    pub limit: Option<usize>,
    /// Where the rows are that its entries point to, if those are wanted too.
    pub rows: Option<(IndexId, Pointer)>,
}

impl Preload {
    pub fn key(index: IndexId, key: Vec<u8>) -> Preload {
        let (stretch, direction) = (Stretch::Point(key), Direction::Forward);
        Preload { index, stretch, direction, limit: None, rows: None }
    }
}
