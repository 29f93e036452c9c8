//! The row types of tables and views, and their arrays.
//!
//! A row type has its relation's oid, which no enum can have.

use rookery_function::quote_identifier;
use rookery_kv::IndexId;
use rookery_value::{Type, text};

use super::class::{Class, Names};
use crate::catalog::{Oid, UNRECORDED};

const ARRAY_BIT: u32 = Type::ROW_ARRAY_BIT;
const _: () = assert!(ARRAY_BIT == IndexId::FIRST_SHADOW.0);

#[derive(Clone, Copy)]
pub(super) struct RowType<'a> {
    pub class: Class<'a>,
    pub is_array: bool,
}

/// The relation that a type's oid is derived from, if it is a row type or an array of one.
pub fn relation_of(ty: Oid) -> Oid {
    Oid(ty.0 & !ARRAY_BIT)
}

impl Class<'_> {
    pub fn has_row_type(self) -> bool {
        matches!(self.kind(), "r" | "p" | "v" | "m" | "c")
    }
}

impl RowType<'_> {
    pub fn ty(self) -> Type {
        let row = Type::Row(self.class.oid().0);
        row.array().filter(|_| self.is_array).unwrap_or(row)
    }

    pub fn oid(self) -> Oid {
        Oid(self.class.oid().0 | if self.is_array { ARRAY_BIT } else { 0 })
    }
}

impl<'a> Names<'a, '_> {
    pub(super) fn row_type(self, oid: Oid) -> Option<RowType<'a>> {
        let class = self.class(relation_of(oid)).filter(|class| class.has_row_type())?;
        Some(RowType { class, is_array: oid != class.oid() })
    }

    /// For a dotted name that is no other type's. Gives the array if it says `_name`, or `is_array`.
    pub(super) fn row_type_at(self, path: &[&str], is_array: bool) -> Option<RowType<'a>> {
        let (schema, name) = match *path {
            [name] => ("", name),
            [.., schema, name] => (schema, name),
            [] => return None,
        };
        let find = |name, is_array| {
            let class = self.resolve(schema, name).ok().filter(|class| class.has_row_type())?;
            Some(RowType { class, is_array })
        };
        find(name, is_array).or_else(|| find(name.strip_prefix('_')?, true))
    }

    pub fn rows_at(self, path: &[&str]) -> Option<Type> {
        self.row_type_at(path, false).map(RowType::ty)
    }

    /// `pg_type.typname`. An array's has as many more underscores as make it unlike the others.
    pub(super) fn row_type_name(self, RowType { class, is_array }: RowType<'_>) -> String {
        let (schema, name) = (class.schema(), class.name());
        if !is_array {
            return name.to_owned();
        }
        let is_taken = |name: &str| {
            let relation = self.catalog.relation_in(schema, name, &UNRECORDED);
            relation.is_some_and(|it| Class::Own(it).has_row_type())
                || self.catalog.type_in(schema, name, &UNRECORDED).is_some()
        };
        let longer = (1..).take_while(|&more| is_taken(&("_".repeat(more) + name))).count();
        let shorter =
            (1..).zip(name.bytes()).take_while(|it| it.1 == b'_' && is_taken(&name[it.0..]));
        text::as_name(&("_".repeat(1 + longer + shorter.count()) + name)).to_owned()
    }

    pub(super) fn is_row_type_visible(self, RowType { class, .. }: RowType<'_>) -> bool {
        self.built_in_type(&[class.name()]).is_none()
            && self.extension_type_at(&[class.name()]).is_none()
            && self.type_at(&[class.name()]).is_none()
            && self.is_visible(class)
    }

    /// As `format_type` and `regtype` show it.
    pub(super) fn spell_row_type(self, oid: Oid) -> Option<String> {
        let ty = self.row_type(oid)?;
        let name = match self.is_row_type_visible(ty) {
            true => quote_identifier(ty.class.name()).into_owned(),
            false => self.qualified(ty.class),
        };
        Some(name + if ty.is_array { "[]" } else { "" })
    }
}
