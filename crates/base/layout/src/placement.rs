//! How one index is spread over partitions, and how a family is read out of a key or a row.

use rookery_budget::uninterruptible;
use rookery_kv::{ColumnId, IndexId, KeyRange, cells};
use rookery_value::key::{self, Order};
use rookery_value::{Type, Value, cell};
use serde::{Deserialize, Serialize};

use crate::{Family, Slot};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    Whole(Slot),
    Copied,
    /// By a hash of the whole key: the naive split, and that of an index newer than the layout.
    Hashed,
    /// By some of the key's leading `fields`, taken in the order of `family`.
    ByKey {
        fields: Vec<Field>,
        family: Vec<usize>,
        map: usize,
    },
    /// Floating, by columns that are not all in the key.
    ByColumns {
        columns: Vec<KeyColumn>,
        map: usize,
    },
    /// Floating, beside the entry of `parent` whose key these columns make.
    WithParent {
        parent: IndexId,
        columns: Vec<KeyColumn>,
    },
    /// Floating: an entry of a secondary index, beside the row of `table` that it points to.
    WithRow {
        table: IndexId,
    },
    /// Floating, beside the entry of `parent` whose key its own starts with. This one is a promise:
    /// all that is under a parent is in the parent's partition.
    UnderParent {
        parent: IndexId,
        fields: Vec<Field>,
        /// An entry that starts with a NULL is under no parent, and goes with its row here.
        table: IndexId,
    },
    /// Floating, from format 6: a new row stays with the transaction that makes it. This is for rows
    /// that name no owner, such as the header of a transfer.
    WhereMade,
}

/// One value within a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub ty: Type,
    pub order: Order,
}

/// A column of a row, and how it is encoded as part of a family or of a parent's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyColumn {
    pub column: ColumnId,
    pub field: Field,
}

impl Placement {
    /// The index whose rows must be in place before this one's can follow.
    pub fn follows(&self) -> Option<IndexId> {
        match self {
            Placement::WithParent { parent: index, .. }
            | Placement::UnderParent { parent: index, .. }
            | Placement::WithRow { table: index } => Some(*index),
            _ => None,
        }
    }

    pub fn floats(&self) -> bool {
        matches!(self, Placement::ByColumns { .. } | Placement::WhereMade)
            || self.follows().is_some()
    }

    /// The index that its entries are under.
    pub fn parent(&self) -> Option<IndexId> {
        if let Placement::UnderParent { parent, .. } = self { Some(*parent) } else { None }
    }

    /// Whether others may be under its entries.
    pub fn can_be_parent(&self) -> bool {
        self.floats() && self.parent().is_none()
    }

    /// The entry that a key is under.
    pub fn parent_of_key<'k>(&self, key: &'k [u8]) -> Option<(IndexId, &'k [u8])> {
        let Placement::UnderParent { parent, fields, .. } = self else { return None };
        let mut rest = key;
        for field in fields {
            key::decode(&mut rest, field.ty, field.order).ok().filter(|it| !it.is_null())?;
        }
        Some((*parent, &key[..key.len() - rest.len()]))
    }

    /// The entry that all keys of a range are under.
    pub fn parent_of_range<'k>(&self, range: &'k KeyRange) -> Option<(IndexId, &'k [u8])> {
        self.parent_of_key(&range.start).filter(|it| KeyRange::prefixed(it.1).covers(range))
    }

    /// Whether a row has a NULL in place of its parent's key.
    pub fn lacks_parent(&self, row: &[u8]) -> bool {
        let Placement::WithParent { columns, .. } = self else { return false };
        let is_given =
            |it: &KeyColumn| cells::iter(row).any(|cell| cell.0 == it.column && cell.1.is_some());
        !columns.iter().all(is_given)
    }

    /// Whether a patch may give a row another family.
    pub fn is_moved_by(&self, patch: &[u8]) -> bool {
        let (Placement::ByColumns { columns, .. } | Placement::WithParent { columns, .. }) = self
        else {
            return false;
        };
        cells::iter(patch).any(|(changed, _)| columns.iter().any(|it| it.column == changed))
    }
}

/// The family that `key` starts with, and how many of its bytes say so.
pub(crate) fn family_of_key(
    fields: &[Field],
    family: &[usize],
    key: &[u8],
) -> Option<(Family, usize)> {
    // A transaction calls this, and must not be unwound (BUDGET-2).
    let mut rest = key;
    let values = fields.iter().map(|field| key::decode(&mut rest, field.ty, field.order).ok());
    let values: smallvec::SmallVec<[Value; 4]> = uninterruptible(|| values.collect::<Option<_>>())?;
    let mut bytes = Family::new();
    for &position in family {
        key::encode(values.get(position)?, Order::ASCENDING, &mut bytes);
    }
    Some((bytes, key.len() - rest.len()))
}

/// The one family that all keys of `range` have, if they do.
pub(crate) fn family_of_range(
    fields: &[Field],
    family: &[usize],
    range: &KeyRange,
) -> Option<Family> {
    let (family, length) = family_of_key(fields, family, &range.start)?;
    KeyRange::prefixed(&range.start[..length]).covers(range).then_some(family)
}

/// A cell that is missing counts as NULL. That can only put a floating row in a worse place.
pub(crate) fn key_of_row(columns: &[KeyColumn], row: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for KeyColumn { column, field } in columns {
        let stored = cells::iter(row).find(|cell| cell.0 == *column).and_then(|cell| cell.1);
        let value =
            stored.and_then(|stored| uninterruptible(|| cell::decode(stored, field.ty)).ok());
        key::encode(&value.unwrap_or(Value::Null), field.order, &mut bytes);
    }
    bytes
}
