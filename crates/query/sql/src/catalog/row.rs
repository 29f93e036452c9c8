//! How rows and index entries become bytes.
//!
//! A row has a cell for every column, those of its key too, so keys are never decoded. A cell
//! that is absent means the column's `missing` value, which is how ADD COLUMN costs nothing and
//! a NULL takes no room. Cells of dropped columns are skipped.
//!
//! An index entry's key is its parts, then the row's key unless the parts are unique by
//! themselves. Its one cell is the row's key.

use rookery_kv::{ColumnId, ColumnSet, cells};
use rookery_value::key::{self, Order};
use rookery_value::{Result, Value, cell};

use super::{Column, IndexPart, Table};

/// Buffers start with this much room, so that most statements never grow them.
const USUAL_ROW_BYTES: usize = 256;
/// A buffer that is larger is one copy too many of a large value.
const KEPT_BYTES_MAX: usize = 1 << 20;

/// Decodes the `wanted` columns of a stored row into their places in `values`.
pub fn decode(table: &Table, stored: &[u8], wanted: ColumnSet, values: &mut [Value]) -> Result<()> {
    let mut cells = Cells::of(stored);
    for (column, value) in table.columns.iter().zip(values) {
        if !wanted.overlaps(ColumnSet::of(column.id)) {
            continue;
        }
        *value = match cells.find(column.id).unwrap_or(column.missing.as_deref()) {
            Some(bytes) => cell::decode(bytes, column.ty)?,
            None => Value::Null,
        };
        if !column.inner_enums.is_empty() {
            *value = column.inner_enums.relabel(value, column.ty);
        }
    }
    Ok(())
}

/// Finds a row's cells. That is quickest in ascending order, which a [reordered](Table::ordered_like) table does not keep to.
pub struct Cells<'a> {
    row: &'a [u8],
    finder: cells::Finder<'a>,
    last: ColumnId,
}

impl<'a> Cells<'a> {
    #[inline]
    pub fn of(row: &'a [u8]) -> Cells<'a> {
        Cells { row, finder: cells::Finder::new(row), last: ColumnId(0) }
    }

    #[inline]
    pub fn find(&mut self, column: ColumnId) -> Option<Option<&'a [u8]>> {
        if column < std::mem::replace(&mut self.last, column) {
            self.finder = cells::Finder::new(self.row);
        }
        self.finder.find(column)
    }
}

/// Builds rows, and keeps its buffers from one to the next.
#[derive(Default)]
pub struct Encoder {
    row: Vec<u8>,
    cell: Vec<u8>,
}

impl Encoder {
    pub fn row(&mut self, table: &Table, values: &[Value]) -> &[u8] {
        let all = table.columns.iter().zip(values);
        self.cells(all.filter(|(column, value)| !value.is_null() || column.missing.is_some()))
    }

    pub fn owned_row(&mut self, table: &Table, values: &[Value]) -> Vec<u8> {
        match self.row(table, values) {
            row if row.len() <= KEPT_BYTES_MAX => row.to_vec(),
            _ => std::mem::take(&mut self.row),
        }
    }

    /// The cells of some columns, which must come in the table's order.
    pub fn cells<'a>(&mut self, cells: impl Iterator<Item = (&'a Column, &'a Value)>) -> &[u8] {
        self.row.clear();
        self.row.reserve(USUAL_ROW_BYTES);
        self.cell.reserve(USUAL_ROW_BYTES);
        let (mut last, mut is_sorted) = (ColumnId(0), true);
        for (column, value) in cells {
            is_sorted &= std::mem::replace(&mut last, column.id) < column.id;
            self.cell.clear();
            if !value.is_null() {
                cell::encode(value, &mut self.cell);
            }
            if self.cell.len() > KEPT_BYTES_MAX.max(self.row.len()) {
                self.row.reserve_exact(self.cell.len() + KEPT_BYTES_MAX);
            }
            cells::push(&mut self.row, (column.id, (!value.is_null()).then_some(&self.cell)));
        }
        if !is_sorted {
            let unsorted = std::mem::take(&mut self.row);
            let mut all = Vec::from_iter(cells::iter(&unsorted));
            all.sort_unstable_by_key(|cell| cell.0);
            all.into_iter().for_each(|cell| cells::push(&mut self.row, cell));
        }
        self.cell.clear();
        self.cell.shrink_to(KEPT_BYTES_MAX);
        &self.row
    }
}

pub fn order(part: &IndexPart) -> Order {
    Order { descending: part.descending, nulls_first: part.nulls_first }
}

/// Appends one part of an index's key.
pub fn push_part(key: &mut Vec<u8>, part: &IndexPart, value: &Value) {
    key::encode(value, order(part), key);
}

/// The one cell of a secondary index's entry. Whoever follows it must name it in the entry's lock, or
/// after giving way would not notice that a unique key has passed to another row.
pub const POINTER: ColumnSet = ColumnSet::of(ColumnId(0));

/// The key of the row that a secondary index's entry points to.
pub fn pointer(entry: &[u8]) -> &[u8] {
    cells::first(entry)
}
