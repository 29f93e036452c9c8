//! `has_table_privilege` and its kin. Every role may use what is built in, and none may change it.

use rookery_kv::ColumnId;
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::class::Class;
use super::function::{oid, text};
use crate::Context;
use crate::catalog::privilege::{self, EXECUTE, OF_COLUMNS, SELECT, USAGE};
use crate::catalog::{Oid, Privileges, Roles, Securable};
use crate::expr::{Effect, LookUp};

pub fn functions() -> Vec<Effect> {
    let kinds: [(&str, LookUp); 8] = [
        ("has_table_privilege", |a, c| ask(a, c, Securable::Relation, relation)),
        ("has_any_column_privilege", of_any_column),
        ("has_sequence_privilege", |a, c| ask(a, c, Securable::Sequence, sequence)),
        ("has_schema_privilege", |a, c| ask(a, c, Securable::Schema, schema)),
        ("has_database_privilege", |a, c| ask(a, c, Securable::Database, database)),
        ("has_function_privilege", |a, c| ask(a, c, Securable::Routine, routine)),
        ("has_type_privilege", |a, c| ask(a, c, Securable::Type, data_type)),
        ("pg_has_role", has_role),
    ];
    let mut functions = Vec::new();
    for role in ["", "name, ", "oid, "] {
        for object in ["text", "oid"] {
            let line =
                |name, column| &*format!("{name}({role}{object}, {column}text) -> bool").leak();
            functions.extend(kinds.map(|(name, body)| Effect::of_catalog(line(name, ""), body)));
            for column in ["text, ", "int2, "] {
                functions.push(Effect::of_catalog(line("has_column_privilege", column), of_column));
            }
        }
    }
    let lines = ["row_security_active(text) -> bool", "row_security_active(oid) -> bool"];
    functions.extend(lines.map(|line| {
        Effect::of_catalog(line, |a, c| {
            Ok(class(&a[0], c)?
                .and_then(Class::as_table)
                .is_some_and(|it| c.catalog().row_security_binds(c.role(), it))
                .into())
        })
    }));
    functions
}

/// `None` if an oid stands for nothing.
type Finder = fn(&Value, &Context<'_>) -> Result<Option<Oid>>;

/// The arguments are a role perhaps, an object, and a list of privileges.
fn ask(arguments: &[Value], context: &Context<'_>, kind: Securable, find: Finder) -> Result<Value> {
    let [asker @ .., object, wanted] = arguments else { return Ok(Value::Null) };
    let (asker, object) = (role(asker, context)?, find(object, context)?);
    answer(context, object, wanted, kind.privileges(), |it| {
        context.catalog().privileges(asker, it, None)
    })
}

fn of_any_column(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let [asker @ .., object, wanted] = arguments else { return Ok(Value::Null) };
    let (asker, object) = (role(asker, context)?, relation(object, context)?);
    answer(context, object, wanted, OF_COLUMNS, |it| {
        context.catalog().privileges_anywhere(asker, it)
    })
}

fn of_column(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let [asker @ .., table, column, wanted] = arguments else { return Ok(Value::Null) };
    let asker = role(asker, context)?;
    let Some(class) = class(table, context)? else { return Ok(Value::Null) };
    let attributes = class.attributes(context);
    if let Some(found) = attributes
        .iter()
        .find(|one| column.as_str() == Some(&one.name) || *column == one.number.into())
    {
        let held =
            |it| context.catalog().privileges(asker, it, Some(ColumnId(found.number as u16)));
        return answer(context, Some(class.oid()), wanted, OF_COLUMNS, held);
    }
    let Some(name) = column.as_str() else { return Ok(Value::Null) };
    let message = format!("column \"{name}\" of relation \"{}\" does not exist", class.name());
    Err(Error::new(SqlState::UNDEFINED_COLUMN, message))
}

/// Any of the privileges that are `wanted` will do.
fn answer(
    context: &Context<'_>,
    object: Option<Oid>,
    wanted: &Value,
    known: Privileges,
    held: impl Fn(Oid) -> [Privileges; 2],
) -> Result<Value> {
    let catalog = context.catalog();
    let is_own = |it: Oid| {
        it == Oid::DATABASE
            || catalog.entry(it).is_some()
            || catalog.extension_function(it).is_some()
    };
    let held = object.map(|it| match it {
        super::access::PG_AUTHID => [0, 0],
        _ if is_own(it) => held(it),
        _ => [SELECT | USAGE | EXECUTE, 0],
    });
    let mut is_held = false;
    for wanted in text(wanted).split(',').map(str::trim) {
        let upper = wanted.to_ascii_uppercase();
        let bare = upper.strip_suffix(" WITH GRANT OPTION");
        let bit = privilege::named(bare.unwrap_or(&upper))
            .filter(|it| it & known != 0)
            .ok_or_else(|| unrecognized(wanted))?;
        is_held |= held.unwrap_or_default()[usize::from(bare.is_some())] & bit != 0;
    }
    Ok(held.map(|_| is_held).into())
}

fn unrecognized(privilege: &str) -> Error {
    Error::new(
        SqlState::INVALID_PARAMETER_VALUE,
        format!("unrecognized privilege type: \"{privilege}\""),
    )
}

/// The current one, unless one is given.
fn role(given: &[Value], context: &Context<'_>) -> Result<Oid> {
    match given.first().map(Value::as_str) {
        None => Ok(context.role()),
        Some(Some("public")) => Ok(Roles::PUBLIC),
        Some(Some(name)) => context.role_named(name),
        Some(None) => Ok(oid(&given[0])),
    }
}

fn has_role(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let [asker @ .., group, wanted] = arguments else { return Ok(Value::Null) };
    let (asker, group) = (role(asker, context)?, role(std::slice::from_ref(group), context)?);
    let (roles, mut is_held) = (context.catalog().roles(), false);
    for wanted in text(wanted).split(',').map(str::trim) {
        let upper = wanted.to_ascii_uppercase();
        is_held |= match upper.split_once(' ').unwrap_or((&upper, "")) {
            ("MEMBER", "") => true,
            ("USAGE", "") => roles.has_privileges_of(asker, group),
            ("MEMBER" | "USAGE", "WITH ADMIN OPTION" | "WITH GRANT OPTION") => {
                let administers = |role| {
                    role == Roles::OWNER
                        || roles.has(role, |it| it.member_of.get(&group) == Some(&true))
                };
                roles.memberships(asker).into_iter().any(administers)
            }
            _ => return Err(unrecognized(wanted)),
        };
    }
    Ok((is_held && (asker == group || roles.may_become(asker, group))).into())
}

fn class<'a>(value: &Value, context: &'a Context<'_>) -> Result<Option<Class<'a>>> {
    match value.as_str() {
        Some(name) => context.names().written(name).map(Some),
        None => Ok(context.names().class(oid(value))),
    }
}

fn relation(value: &Value, context: &Context<'_>) -> Result<Option<Oid>> {
    Ok(class(value, context)?
        .map(|it| if let Class::Own(own) = it { own.entry() } else { it.oid() }))
}

fn sequence(value: &Value, context: &Context<'_>) -> Result<Option<Oid>> {
    match class(value, context)? {
        Some(other) if other.kind() != "S" => Err(Error::new(
            SqlState::WRONG_OBJECT_TYPE,
            format!("\"{}\" is not a sequence", other.name()),
        )),
        found => Ok(found.map(Class::oid)),
    }
}

fn schema(value: &Value, context: &Context<'_>) -> Result<Option<Oid>> {
    let schema =
        value.as_str().map_or(Ok(oid(value)), |name| context.names().require_schema(name))?;
    Ok(context.names().schema_name(schema).map(|_| schema))
}

pub fn database(value: &Value, context: &Context<'_>) -> Result<Option<Oid>> {
    match value.as_str() {
        Some(name) if name == context.session.database() => Ok(Some(Oid::DATABASE)),
        Some(name) => Err(Error::new(
            SqlState::INVALID_CATALOG_NAME,
            format!("database \"{name}\" does not exist"),
        )),
        None => Ok((oid(value) == super::SHOWN_DATABASE).then_some(Oid::DATABASE)),
    }
}

fn routine(value: &Value, context: &Context<'_>) -> Result<Option<Oid>> {
    let found = value
        .as_str()
        .map_or(Ok(oid(value)), |name| context.oid_named(name, Type::Regprocedure))?;
    let is_built_in = found < Oid::FIRST_USER || super::builtin::procedure(found).is_some();
    Ok(Some(found).filter(|&it| is_built_in || context.catalog().routine(it).is_some()))
}

fn data_type(value: &Value, context: &Context<'_>) -> Result<Option<Oid>> {
    let found =
        value.as_str().map_or(Ok(oid(value)), |name| context.oid_named(name, Type::Regtype))?;
    let is_type = |it: &Oid| context.catalog().security(*it).kind == Securable::Type;
    Ok(context
        .names()
        .type_of(found)
        .map(|ty| ty.definition().map(Oid).filter(is_type).unwrap_or(Oid::HEAD)))
}
