//! The fields of a row type, and making values of one.

use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_value::cast::{self, CastContext};
use rookery_value::{
    Array, Error, FieldNames, Result, Settings, SqlState, Text, Type, Typmod, Value, binary, text,
};

use super::{Class, Names};
use crate::catalog::{Catalog, Column, Oid, Relation, ViewColumn};
use crate::expr::{Collation, Expr, Op};

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Field {
    pub name: Text,
    pub ty: Type,
    pub typmod: Typmod,
    /// See [`Collation::carried`].
    pub collation: Option<Collation>,
    pub domain: Option<Oid>,
}

impl Field {
    pub fn new(name: impl AsRef<str>, ty: Type) -> Field {
        Field { name: Text::new(name), ty, typmod: Typmod::NONE, collation: None, domain: None }
    }

    /// Its value in `row`, where it is at `position` of `width`. It is not declared as its domain, since not every way to make a row checks that.
    pub(crate) fn of(&self, row: &Expr, (position, width): (usize, usize)) -> Expr {
        let op = match row.ty {
            Type::Row(_) => {
                let field = Arc::new((self.name.clone(), self.ty));
                Op::DeclaredField { row: row.ty, position, field, width }
            }
            _ => Op::Field(position),
        };
        let row = match row.as_apply() {
            // Another field that cannot be followed does not matter.
            Some((Op::UpToDate(_), [outdated])) => outdated,
            _ => row,
        };
        let value = Expr::apply(op, vec![row.clone()], self.ty);
        value.with_typmod(self.typmod).carrying(self.collation)
    }

    /// The fields of `ROW(...)` are called `f1`, `f2` and so on.
    pub fn name_at(names: Option<&FieldNames>, position: usize) -> Text {
        let own = names.and_then(|names| names.get(position).cloned());
        own.unwrap_or_else(|| format!("f{}", position + 1).into())
    }

    /// A row of values that are of these fields' types.
    pub fn row(fields: &[Field], values: impl IntoIterator<Item = Value>) -> Result<Value> {
        let names = Arc::new(fields.iter().map(|field| field.name.clone()).collect());
        Value::named_record(fields.iter().map(|field| field.ty).zip(values), Some(names))
    }
}

impl Catalog {
    /// `None` unless it is a row type that exists.
    pub(crate) fn fields(&self, ty: Type) -> Option<Vec<Field>> {
        let Type::Row(oid) = ty else { return None };
        let field = |name: &str, ty, typmod| Field { typmod, ..Field::new(name, ty) };
        let of_view = |columns: &[ViewColumn]| {
            columns.iter().map(|it| field(&it.name, it.ty, it.typmod)).collect()
        };
        Some(match Names::of_stored_text(self, &[]).class(Oid(oid))? {
            Class::Own(Relation::Table(table)) => {
                let collated = |it: &Column| Field {
                    collation: self.collation_of(it).carried(),
                    domain: it.domain,
                    ..field(&it.name, it.ty, it.typmod)
                };
                table.columns.iter().map(collated).collect()
            }
            Class::Own(Relation::View(view)) => self.view_fields(view, of_view(&view.columns)),
            Class::Own(Relation::Composite(composite)) => of_view(&composite.columns),
            Class::System(table) => {
                table.columns.iter().map(|it| Field::new(it.name, it.ty)).collect()
            }
            Class::Own(_) => return None,
        })
    }

    /// Whether a value of `ty` can have one of the tenant's type `inner` in it, or be one.
    pub(crate) fn holds(&self, ty: Type, inner: Oid) -> bool {
        self.types_within(ty).contains(&inner)
    }

    /// A stored value with the present labels of its enums, and without the fields that its rows have lost.
    pub(crate) fn conform(&self, value: &Value, ty: Type) -> Result<Value> {
        match (value, ty.element()) {
            (Value::Array(array), Some(element)) => {
                let items = array.items.iter().map(|item| self.conform(item, element));
                Array::gather(array.lower_bound, element, items)
            }
            (Value::Record(stored, names), _) if let Some(fields) = self.fields(ty) => {
                let conform = |field: &Field| {
                    let at = (0..stored.len())
                        .find(|&at| Field::name_at(names.as_ref(), at) == field.name);
                    let at = at
                        .ok_or_else(|| Error::internal("a stored row lacks a field of its type"))?;
                    self.conform(&stored[at].1, field.ty)
                };
                Field::row(&fields, fields.iter().map(conform).collect::<Result<Vec<_>>>()?)
            }
            _ => self.ranked(value.clone(), ty),
        }
    }

    /// That of the column, of a table or a view, that a query's output shows.
    pub(crate) fn domain_of_column(&self, (relation, id): (Oid, ColumnId)) -> Option<Oid> {
        match self.relation(relation)? {
            Relation::Table(table) => table.columns.iter().find(|it| it.id == id)?.domain,
            _ => self.fields(Type::Row(relation.0))?.get(usize::from(id.0).checked_sub(1)?)?.domain,
        }
    }

    /// Finishes reading or casting a value, which for an enum or a row takes the catalog.
    pub(crate) fn complete(&self, value: Value, ty: Type, settings: &Settings) -> Result<Value> {
        match (&value, ty.element()) {
            _ if ty.relation().is_none() => self.ranked(value, ty),
            (Value::Null, _) => Ok(value),
            (Value::Array(array), Some(element)) => {
                let items =
                    array.items.iter().map(|item| self.complete(item.clone(), element, settings));
                Array::gather(array.lower_bound, element, items)
            }
            _ => {
                let missing = || {
                    Error::new(
                        SqlState::UNDEFINED_OBJECT,
                        format!("type with OID {} does not exist", ty.oid()),
                    )
                };
                self.fit_row(value, &self.fields(ty).ok_or_else(missing)?, settings)
            }
        }
    }

    /// Makes a row with these fields from another row, from its text or from its binary form.
    pub(crate) fn fit_row(
        &self,
        row: Value,
        fields: &[Field],
        settings: &Settings,
    ) -> Result<Value> {
        let types = Vec::from_iter(fields.iter().map(|field| field.ty));
        let given: Vec<(Type, Value)> = match &row {
            Value::Text(text) => text::split_record(text, fields.len())?
                .into_iter()
                .map(|it| (Type::Text, it.into()))
                .collect(),
            Value::Bytea(bytes) => {
                types.iter().copied().zip(binary::parse_fields(bytes, &types)?).collect()
            }
            Value::Record(own, _) if own.len() == fields.len() => own.to_vec(),
            _ => return Err(cannot_cast().with_detail("Input has too few or too many columns.")),
        };
        let fit = |((from, value), field): ((Type, Value), &Field)| {
            let value = match (&value, field.ty.relation()) {
                (Value::Text(_), _) if from == Type::Text && super::is_named(field.ty) => {
                    self.read_qualified(&value, field.ty, settings)?
                }
                (Value::Text(text), _) if from == Type::Text => {
                    text::parse_modified(text, field.ty, field.typmod, settings)?
                }
                _ if !cast::allowed(from, field.ty, CastContext::Explicit) => {
                    return Err(cannot_cast()
                        .with_detail(format!("Cannot cast type {from} to {}.", field.ty)));
                }
                (Value::Record(..) | Value::Array(_), Some(_)) => value,
                _ => cast::cast(value, from, field.ty, settings)?,
            };
            let value = self.complete(value, field.ty, settings)?;
            cast::apply_typmod(value, field.ty, field.typmod, CastContext::Assignment)
        };
        Field::row(fields, given.into_iter().zip(fields).map(fit).collect::<Result<Vec<_>>>()?)
    }
}

fn cannot_cast() -> Error {
    Error::new(SqlState::CANNOT_COERCE, "cannot cast this record to that row type")
}
