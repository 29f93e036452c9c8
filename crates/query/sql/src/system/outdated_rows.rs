//! A row in a variable can outlast a change of its type. It has its fields' names and types, and is read by those.
//!
//! OUTDATED-1. No field of a row is taken for one of another name or type. Where the change cannot be followed, its use fails.

use rookery_value::{Array, Error, FieldNames, Result, SqlState, Type, Value};

use super::Field;
use crate::catalog::{Catalog, Oid, Relation};

/// Whether the field at `position` has this name and this type.
#[inline]
pub fn has_in_place(
    (fields, names): (&[(Type, Value)], Option<&FieldNames>),
    position: usize,
    (name, ty): (&str, Type),
) -> bool {
    fields.get(position).is_some_and(|it| it.0 == ty)
        && names.is_none_or(|all| all.get(position).is_some_and(|it| it == name))
}

pub fn altered_type() -> Error {
    let message = "row type of datum tuple was altered after the datum's creation";
    Error::new(SqlState::ROW_TYPE_WAS_ALTERED, message)
}

impl Catalog {
    /// `value`, with the fields that each row within it would be given today, and the present ranks of its enums.
    pub(crate) fn up_to_date(&self, value: &Value, ty: Type) -> Result<Value> {
        match (value, ty.element()) {
            (Value::Array(array), Some(element)) if element.relation().is_some() => {
                let items = array.items.iter().map(|item| self.up_to_date(item, element));
                Array::gather(array.lower_bound, element, items)
            }
            (Value::Record(..), _) if let Some(fields) = self.fields(ty) => {
                let values = (0..fields.len()).map(|at| {
                    self.up_to_date(&self.followed_field(value, ty, &fields, at)?, fields[at].ty)
                });
                Field::row(&fields, values.collect::<Result<Vec<_>>>()?)
            }
            _ => self.ranked(value.clone(), ty),
        }
    }

    /// False only of a row that has other fields than its type has now.
    pub(crate) fn has_present_fields(&self, value: &Value, ty: Type) -> bool {
        let Value::Record(own, names) = value else { return true };
        let Some(present) = self.fields(ty) else { return true };
        let is_there =
            |(at, it): (usize, &Field)| has_in_place((own, names.as_ref()), at, (&it.name, it.ty));
        own.len() == present.len() && present.iter().enumerate().all(is_there)
    }

    /// What `row` has for one of the `present` fields of its type. Fields are only ever added at the end.
    pub(crate) fn followed_field(
        &self,
        row: &Value,
        ty: Type,
        present: &[Field],
        position: usize,
    ) -> Result<Value> {
        let (Value::Record(own, names), wanted) = (row, &present[position]) else {
            return Ok(Value::Null);
        };
        if own.len() == present.len()
            && has_in_place((own, names.as_ref()), position, (&wanted.name, wanted.ty))
        {
            return Ok(own[position].1.clone());
        }
        let Some(names) = names else { return Err(altered_type()) };
        let is_added = position >= own.len()
            || present[..position].iter().any(|it| Some(&it.name) == names.last());
        match names.iter().position(|it| *it == wanted.name) {
            Some(at)
                if at >= position && self.may_have_preceded(ty, position, own.len() - 1 - at) =>
            {
                if own[at].0 == wanted.ty {
                    Ok(own[at].1.clone())
                } else {
                    Err(altered_type())
                }
            }
            None if is_added && !self.has_default(ty, position) => Ok(Value::Null),
            _ => Err(Error::unsupported(format!(
                "reading \"{}\" in a row that was made before its type had that field",
                wanted.name
            ))
            .with_hint("Select the row again.")),
        }
    }

    /// Whether a column can have had so many others after it. If not, it has taken the name of one that was dropped.
    fn may_have_preceded(&self, ty: Type, position: usize, others: usize) -> bool {
        match ty.relation().and_then(|oid| self.relation(Oid(oid))) {
            Some(Relation::Table(it)) => {
                usize::from(it.next_column.0 - it.columns[position].id.0) > others
            }
            _ => true,
        }
    }

    /// A `record` with each row in it brought up to date, unless that fails. It then fails where it is used.
    pub(crate) fn update_within(&self, record: &mut Value) {
        let Value::Record(fields, _) = record else { return };
        if fields.iter().all(|(ty, value)| self.has_present_fields(value, *ty)) {
            return;
        }
        for (ty, value) in std::sync::Arc::make_mut(fields) {
            if let Ok(present) = self.up_to_date(value, *ty) {
                *value = present;
            }
        }
    }

    fn has_default(&self, ty: Type, position: usize) -> bool {
        let relation = ty.relation().and_then(|oid| self.relation(Oid(oid)));
        matches!(relation, Some(Relation::Table(it))
            if it.columns[position].default.is_some() || it.columns[position].domain.is_some())
    }
}
