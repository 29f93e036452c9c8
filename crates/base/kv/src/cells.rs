//! The format of a row: for each column in ascending order, its id, its length and its bytes.
//!
//! Both numbers are varints, and the length is stored plus one, so that zero can mean NULL. A row
//! need not have a cell for every column. An update is logged as a *patch*, a row of the changed
//! cells alone, so two transactions can change different columns of one row at once.

use crate::ColumnId;

/// One column's bytes, or `None` for NULL.
pub type Cell<'a> = (ColumnId, Option<&'a [u8]>);

/// Appends a cell, whose column must come after those already in `row`.
pub fn push(row: &mut Vec<u8>, (column, bytes): Cell<'_>) {
    push_header(row, column, bytes.map(<[u8]>::len));
    row.extend_from_slice(bytes.unwrap_or_default());
}

/// Begins a cell, whose bytes must follow.
#[inline]
pub fn push_header(row: &mut Vec<u8>, column: ColumnId, length: Option<usize>) {
    push_varint(row, usize::from(column.0));
    push_varint(row, length.map_or(0, |length| length + 1));
}

/// The cells of a row that [`push`] built. The store's checksums vouch for the bytes.
pub fn iter(mut row: &[u8]) -> impl Iterator<Item = Cell<'_>> + Clone {
    std::iter::from_fn(move || take_cell(&mut row))
}

#[inline(always)]
fn take_cell<'a>(row: &mut &'a [u8]) -> Option<Cell<'a>> {
    let (column, length) = match **row {
        [column @ ..0x80, length @ ..0x80, ref rest @ ..] => {
            *row = rest;
            (column.into(), length.into())
        }
        _ => (take_varint(row)?, take_varint(row)?),
    };
    match length.checked_sub(1) {
        None => Some((ColumnId(column as u16), None)),
        Some(length) => Some((ColumnId(column as u16), Some(row.split_off(..length)?))),
    }
}

/// Finds some of a row's cells, in ascending order, and reads no further than it must.
pub struct Finder<'a>(&'a [u8]);

impl<'a> Finder<'a> {
    #[inline]
    pub fn new(row: &'a [u8]) -> Finder<'a> {
        Finder(row)
    }

    /// `None` if the row has no such cell.
    #[inline]
    pub fn find(&mut self, column: ColumnId) -> Option<Option<&'a [u8]>> {
        loop {
            let mut rest = self.0;
            let cell = take_cell(&mut rest).filter(|cell| cell.0 <= column)?;
            self.0 = rest;
            if cell.0 == column {
                return Some(cell.1);
            }
        }
    }
}

/// Lays `patch` over `base`, which may itself be a patch.
pub fn merge(base: &[u8], patch: &[u8]) -> Vec<u8> {
    let mut merged = Vec::with_capacity(base.len() + patch.len());
    let mut base = iter(base).peekable();
    for new in iter(patch) {
        while let Some(old) = base.next_if(|old| old.0 <= new.0) {
            if old.0 < new.0 {
                push(&mut merged, old);
            }
        }
        push(&mut merged, new);
    }
    base.for_each(|old| push(&mut merged, old));
    merged
}

/// A row of one cell, for records that have no columns.
pub fn single(bytes: &[u8]) -> Vec<u8> {
    let mut row = Vec::with_capacity(bytes.len() + 4);
    push(&mut row, (ColumnId(0), Some(bytes)));
    row
}

/// The bytes that [`single`] was given.
pub fn first(row: &[u8]) -> &[u8] {
    iter(row).next().and_then(|(_, bytes)| bytes).unwrap_or_default()
}

fn push_varint(bytes: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(cells: &[(u16, Option<&str>)]) -> Vec<u8> {
        let mut row = Vec::new();
        for &(column, text) in cells {
            push(&mut row, (ColumnId(column), text.map(str::as_bytes)));
        }
        row
    }

    #[test]
    fn a_patch_replaces_adds_and_nulls_cells() {
        let long = "x".repeat(300);
        let base = row(&[(1, Some("a")), (2, Some("")), (4, Some("d")), (900, Some(&long))]);
        let patch = row(&[(1, None), (3, Some("c")), (4, Some("e"))]);
        let merged =
            [(1, None), (2, Some("")), (3, Some("c")), (4, Some("e")), (900, Some(&*long))];
        assert_eq!(merge(&base, &patch), row(&merged));
    }
}
