//! As much of a tenant's schema as a cut depends on. Tables and columns go by their positions here.

use rookery_kv::{ColumnId, IndexId, IndexSize};
use rookery_layout::{Field, KeyColumn};
use rookery_value::Type;
use rookery_value::key::Order;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Schema {
    pub tables: Vec<Table>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    /// Names are for the explanation alone.
    pub name: String,
    /// Only those that could name a family or are part of a key.
    pub columns: Vec<Column>,
    /// The first holds the rows. It has no parts if the table has no primary key.
    pub indexes: Vec<Index>,
    /// The foreign keys that point at primary keys.
    pub links: Vec<Link>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub ty: Type,
    /// Its default is the next value of a sequence.
    pub is_serial: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub id: IndexId,
    /// The columns that its keys start with, up to the first expression.
    pub parts: Vec<(usize, Order)>,
    pub size: IndexSize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    /// In the order of the parent's primary key.
    pub columns: Vec<usize>,
    pub parent: usize,
}

/// A column, among those of all tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Site {
    pub table: usize,
    pub column: usize,
}

impl Table {
    pub fn rows(&self) -> &Index {
        &self.indexes[0]
    }

    /// The one column of its primary key, if that has just one.
    pub(crate) fn sole_key(&self) -> Option<usize> {
        if let [(column, _)] = self.rows().parts[..] { Some(column) } else { None }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.indexes.iter().map(|index| index.size.bytes.max(0) as u64).sum()
    }

    pub(crate) fn field(&self, (column, order): (usize, Order)) -> Field {
        Field { ty: self.columns[column].ty, order }
    }

    pub(crate) fn key_column(&self, column: usize, order: Order) -> KeyColumn {
        KeyColumn { column: self.columns[column].id, field: self.field((column, order)) }
    }
}

impl Index {
    /// Where `column` stands in its keys.
    pub fn position(&self, column: usize) -> Option<usize> {
        self.parts.iter().position(|part| part.0 == column)
    }
}
