//! Index-only scans: columns that are read from an entry's key and pointer, and not from its row.
//!
//! The entry's lock covers them, since changing one takes the entry away.

use rookery_value::key::{self, Order};
use rookery_value::{Result, Type, Value};
use serde::{Deserialize, Serialize};

use super::{Path, TableSource};
use crate::catalog::{Index, Table, row};
use crate::expr::SlotSet;

/// A part of a key, and the position of its column.
type Field = (Type, Order, usize);

/// The first parts of the entry's key and of the row's, as far as any is needed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Covered([Vec<Field>; 2]);

impl Covered {
    /// If the path's secondary index has all the table's columns that are among `slots`.
    pub(super) fn of(source: &TableSource, path: &Path, slots: &SlotSet) -> Option<Covered> {
        let table = &*source.row.table;
        let index = Some(&table.indexes[path.index?]).filter(|it| it.entries != table.rows)?;
        let mut missing = Vec::from_iter(source.row.columns_in(slots));
        let fields = [Some(index), table.clustered()].map(|index| {
            let mut fields = index.map_or_else(Vec::new, |index| fields(table, index));
            while fields.pop_if(|field| !missing.contains(&field.2)).is_some() {}
            missing.retain(|&position| fields.iter().all(|field| field.2 != position));
            fields
        });
        missing.is_empty().then_some(Covered(fields))
    }

    /// The same for a row that has only the columns at `positions`, which ascend and include its own.
    pub fn among(&self, positions: &[usize]) -> Covered {
        let mut dense = self.clone();
        dense
            .0
            .iter_mut()
            .flatten()
            .for_each(|it| it.2 = positions.partition_point(|&at| at < it.2));
        dense
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    pub fn has(&self, position: usize) -> bool {
        self.0.iter().flatten().any(|field| field.2 == position)
    }

    pub fn decode(&self, entry_key: &[u8], row_key: &[u8], values: &mut [Value]) -> Result<()> {
        for (fields, mut bytes) in self.0.iter().zip([entry_key, row_key]) {
            for &(ty, order, position) in fields {
                values[position] = key::decode(&mut bytes, ty, order)?;
            }
        }
        Ok(())
    }
}

fn fields(table: &Table, index: &Index) -> Vec<Field> {
    Vec::from_iter(index.key_parts().iter().map_while(|part| {
        let position = table.position(part.column()?);
        let ty = table.columns[position].ty;
        key::is_lossless(ty).then_some((ty, row::order(part), position))
    }))
}
