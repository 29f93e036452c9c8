//! Types by name, and what describes a tenant's enums.
//!
//! Stored SQL and the messages of lower crates speak of an enum by its oid, as [`Type`] displays it.
//! Its name is put in only on the way to a client.

use rookery_function::quote_identifier;
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::class::Names;
use super::relation::default_oid;
use super::{PG_CATALOG, Sheet, SystemTable, fixed, values, whole};
use crate::Context;
use crate::catalog::{Enumeration, Oid};
use crate::expr::Effect;

const FIRST_CAST: u32 = 11000;

pub fn tables() -> Vec<SystemTable> {
    let columns = "oid oid, enumtypid oid, enumsortorder float4, enumlabel name";
    let of_casts = "oid oid, castsource oid, casttarget oid, castfunc oid = 0, castcontext char, castmethod char";
    vec![whole(3501, "pg_enum", columns, pg_enum), fixed(2605, "pg_cast", of_casts, pg_cast)]
}

/// As in PostgreSQL, it leaves out the casts of arrays, and those that any type has through its text.
fn pg_cast(_: &Context<'_>, sheet: &mut Sheet) {
    use Type::*;
    let types = || {
        Type::all()
            .filter(|&ty| ty.element().is_none() && ty != Unknown && ty.extension().is_none())
    };
    let pairs = types().flat_map(|from| types().map(move |to| (from, to)));
    let is_listed = |&(from, to): &(Type, Type)| match (from, to) {
        (Char, _) | (Text | Varchar | Bpchar, Char) if to != Name => true,
        (Bool | Inet | Cidr, Text | Varchar | Bpchar) | (Text | Varchar, Regclass) => true,
        _ => from.is_string() == to.is_string(),
    };
    let casts = pairs.filter(|(from, to)| from != to).filter(is_listed);
    let casts = casts.filter_map(|(from, to)| Some((from, to, cast::context(from, to)?)));
    for ((from, to, context), oid) in casts.zip(FIRST_CAST..) {
        let context = match context {
            CastContext::Implicit => "i",
            CastContext::Assignment => "a",
            CastContext::Explicit => "e",
        };
        let is_binary = cast::is_relabel(from, to) && from.length() == to.length();
        sheet.push(values![oid, from.oid(), to.oid(), context, if is_binary { "b" } else { "f" }]);
    }
}

fn pg_enum(context: &Context<'_>, sheet: &mut Sheet) {
    for Enumeration { oid, labels, .. } in context.catalog().enumerations() {
        for ((_, label), number) in labels.iter().zip(1_u16..) {
            let own = default_oid(*oid, number.cast_signed());
            sheet.push(values![own, *oid, f32::from(number), label.clone()]);
        }
    }
}

/// The binder gives each the oid of its first argument's type as one more, last argument.
pub fn functions() -> Vec<Effect> {
    let functions = [
        Effect::of_catalog("enum_first(anyenum) -> anyenum", |a, c| {
            Ok(of(a, c)?.values().next().into())
        }),
        Effect::of_catalog("enum_last(anyenum) -> anyenum", |a, c| {
            Ok(of(a, c)?.values().next_back().into())
        }),
        Effect::of_catalog("enum_range(anyenum) -> anyarray", |a, c| {
            Ok(range(of(a, c)?, &Value::Null, &Value::Null))
        }),
        Effect::of_catalog("enum_range(anyenum, anyenum) -> anyarray", |a, c| {
            Ok(range(of(a, c)?, &a[0], &a[1]))
        }),
    ];
    functions.map(Effect::taking_nulls).into()
}

fn of<'a>(arguments: &[Value], context: &'a Context<'_>) -> Result<&'a Enumeration> {
    let oid = arguments.last().and_then(Value::as_int).unwrap_or_default();
    context.catalog().require_enumeration(Type::Enum(oid as u32))
}

fn range(enumeration: &Enumeration, first: &Value, last: &Value) -> Value {
    // NULL is greater than any value.
    let within =
        enumeration.values().filter(|value| (first.is_null() || value >= first) && value <= last);
    Value::array(enumeration.ty(), within.collect())
}

impl<'a> Names<'a, '_> {
    /// The enum, or the array of one, that a dotted name stands for.
    pub fn type_at(self, path: &[&str]) -> Option<Type> {
        let find_in = |schema: &str, name: &str| {
            let schema = self.usable_schema(schema)?;
            let array =
                || self.catalog.type_in(schema, name.strip_prefix('_')?, self.lookups)?.array();
            self.catalog.type_in(schema, name, self.lookups).or_else(array)
        };
        match *path {
            [Type::ENUM_SCHEMA, oid] => self.type_of(Oid(oid.parse().ok()?)),
            [name] => self.search_path.iter().find_map(|schema| find_in(schema, name)),
            [schema, name] | [_, schema, name] => find_in(schema, name),
            _ => None,
        }
    }

    /// The type that a dotted name stands for, if that is one of `pg_catalog` which the search path finds first.
    pub fn built_in_type(self, path: &[&str]) -> Option<Type> {
        let ([name] | [.., "pg_catalog", name]) = *path else { return None };
        let hides = |schema: &String| {
            self.type_at(&[schema, name]).or_else(|| self.rows_at(&[schema, name])).is_some()
        };
        let ty = Type::from_name(name).filter(|it| it.extension().is_none())?;
        let temporary = self.implied_temporary().iter().filter(|_| !self.has_catalog_first);
        (path.len() > 1 || !temporary.chain(self.schemas_before_catalog()).any(hides)).then_some(ty)
    }

    /// Those whose names hide built-in ones.
    pub fn schemas_before_catalog(&self) -> &[String] {
        let place = self.search_path.iter().position(|it| it == "pg_catalog");
        &self.search_path[..place.filter(|_| !self.has_catalog_first).unwrap_or(0)]
    }

    pub fn extension_type_at(self, path: &[&str]) -> Option<Type> {
        let (name, qualifier) = path.split_last()?;
        let ty = Type::from_name(name)?;
        self.extension_at(ty.extension()?, qualifier).map(|_| ty)
    }

    /// That of the extension which a type belongs to, if it is switched on.
    pub(super) fn extension_schema(self, ty: Type) -> Option<Oid> {
        Some(self.catalog.extension_named(ty.extension()?, self.lookups)?.schema)
    }

    /// [`Names::type_at`], for a statement that alters or drops it.
    pub fn require_enumeration(self, path: &[&str]) -> Result<&'a Enumeration> {
        self.refuse_other_database(path)?;
        let found = self.type_at(path).filter(|ty| !ty.is_array());
        found.and_then(|ty| self.catalog.enumeration(ty)).ok_or_else(|| match path {
            _ if let Some(ty) =
                self.built_in_type(path).or_else(|| self.extension_type_at(path)) =>
            {
                Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("must be owner of type {ty}"))
            }
            _ => Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{}\" does not exist", path.join(".")),
            ),
        })
    }

    /// Any type that exists.
    pub fn type_of(self, oid: Oid) -> Option<Type> {
        let exists = |ty: &Type| {
            ty.enumeration().is_none()
                || self.catalog.enumeration(*ty).is_some()
                || self.catalog.domain_of(*ty).is_some()
        };
        Type::from_oid(oid.0).filter(exists).or_else(|| Some(self.row_type(oid)?.ty()))
    }

    pub fn type_name(self, oid: Oid) -> Option<String> {
        self.type_of(oid).map(|ty| self.type_path(ty).1)
    }

    /// A type's schema and `typname`.
    pub fn type_path(self, ty: Type) -> (Oid, String) {
        match self.catalog.enumeration(ty) {
            Some(own) if ty.is_array() => (own.schema, format!("_{}", own.name)),
            Some(own) => (own.schema, own.name.clone()),
            None if let Some(own) = self.catalog.domain_of(ty) => (own.schema, own.name.clone()),
            None if let Some(rows) = ty.relation().and_then(|_| self.row_type(Oid(ty.oid()))) => {
                (rows.class.schema(), self.row_type_name(rows))
            }
            None => (self.extension_schema(ty).unwrap_or(PG_CATALOG), ty.name().to_owned()),
        }
    }

    pub(super) fn is_type_visible(self, ty: Type) -> bool {
        let name = self.type_path(ty).1;
        if ty.extension().is_some() {
            return self.extension_type_at(&[&name]).is_some();
        }
        self.built_in_type(&[&name])
            .or_else(|| self.type_at(&[&name]))
            .or_else(|| self.rows_at(&[&name]))
            == Some(ty)
    }

    /// `text`, with the shortest name that finds each of the tenant's own types and functions in place of its oid.
    pub fn with_type_names(self, text: &str) -> String {
        let text = self.with_function_names(text);
        let opening = format!("{}.\"", Type::ENUM_SCHEMA);
        let mut pieces = text.split(&opening);
        let mut named = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            let found = piece.split_once('"').and_then(|(oid, rest)| {
                Some((
                    self.type_of(Oid(oid.parse().ok()?))
                        .filter(|it| it.definition().is_some() || it.extension().is_some())?,
                    rest,
                ))
            });
            let Some((own, rest)) = found else {
                named.extend([&*opening, piece]);
                continue;
            };
            let (schema, name) = self.type_path(own);
            if !self.is_type_visible(own) {
                named.extend([
                    &*quote_identifier(self.schema_name(schema).unwrap_or_default()),
                    ".",
                ]);
            }
            named.extend([&*quote_identifier(&name), rest]);
        }
        named
    }
}
