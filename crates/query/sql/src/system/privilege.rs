//! `has_table_privilege` and its kin. There are no grants: a tenant may do anything with what is
//! its own, and use but not change what is built in.

use rookery_value::{Error, Result, SqlState, Type, Value};

use super::builtin::{self, DATABASE, DATABASE_OWNER, TENANT};
use super::class::{Class, is_system_schema};
use super::function::{oid, text};
use crate::Context;
use crate::catalog::Oid;
use crate::expr::{Effect, LookUp};

pub const OF_TABLES: &str = "INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER";
const OF_COLUMNS: &str = "INSERT SELECT UPDATE REFERENCES";
const GIVEN_TO_ALL: [&str; 4] = ["SELECT", "USAGE", "EXECUTE", "CONNECT"];

pub fn functions() -> Vec<Effect> {
    let kinds: [(&str, LookUp); 8] = [
        ("has_table_privilege", |a, c| ask(a, c, OF_TABLES, relation)),
        ("has_any_column_privilege", |a, c| ask(a, c, OF_COLUMNS, relation)),
        ("has_sequence_privilege", |a, c| ask(a, c, "USAGE SELECT UPDATE", relation)),
        ("has_schema_privilege", |a, c| ask(a, c, "CREATE USAGE", schema)),
        ("has_database_privilege", |a, c| ask(a, c, "CREATE CONNECT TEMPORARY TEMP", database)),
        ("has_function_privilege", |a, c| {
            ask(a, c, "EXECUTE", |a, c| built_in(a, c, Type::Regprocedure))
        }),
        ("has_type_privilege", |a, c| ask(a, c, "USAGE", |a, c| built_in(a, c, Type::Regtype))),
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
    functions
}

/// Whether an object is the tenant's own, or `None` if an oid stands for none.
type Finder = fn(&Value, &Context<'_>) -> Result<Option<bool>>;

/// The arguments are a role perhaps, an object, and a list of privileges of which any will do.
fn ask(arguments: &[Value], context: &Context<'_>, known: &str, find: Finder) -> Result<Value> {
    let [asker @ .., object, wanted] = arguments else { return Ok(Value::Null) };
    let asker = asker.first().map_or(Ok(TENANT), |asker| role(asker, context))?;
    let Some(is_own) = find(object, context)? else { return Ok(Value::Null) };
    let mut is_held = false;
    for wanted in text(wanted).split(',').map(str::trim) {
        let upper = wanted.to_ascii_uppercase();
        if !known.split(' ').any(|one| one == upper.trim_end_matches(" WITH GRANT OPTION")) {
            let message = format!("unrecognized privilege type: \"{wanted}\"");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        is_held |= if is_own { asker == TENANT } else { GIVEN_TO_ALL.contains(&&*upper) };
    }
    Ok(is_held.into())
}

fn role(value: &Value, context: &Context<'_>) -> Result<Oid> {
    match value.as_str() {
        Some("public") => Ok(Oid(0)),
        Some(name) => builtin::role_named(context, name),
        None => Ok(oid(value)),
    }
}

fn has_role(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let [asker @ .., wanted, _] = arguments else { return Ok(Value::Null) };
    let asker = asker.first().map_or(Ok(TENANT), |asker| role(asker, context))?;
    let wanted = role(wanted, context)?;
    Ok((asker == wanted || (asker, wanted) == (TENANT, DATABASE_OWNER)).into())
}

fn class<'a>(value: &Value, context: &'a Context<'_>) -> Result<Option<Class<'a>>> {
    match value.as_str() {
        Some(name) => context.names().written(name).map(Some),
        None => Ok(context.names().class(oid(value))),
    }
}

fn relation(value: &Value, context: &Context<'_>) -> Result<Option<bool>> {
    Ok(class(value, context)?.map(|class| class.owner() == TENANT))
}

fn of_column(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let [asker @ .., table, column, wanted] = arguments else { return Ok(Value::Null) };
    let Some(class) = class(table, context)? else { return Ok(Value::Null) };
    let attributes = class.attributes(context);
    if attributes
        .iter()
        .any(|one| column.as_str() == Some(&one.name) || *column == one.number.into())
    {
        return ask(
            &[asker, &[table.clone(), wanted.clone()]].concat(),
            context,
            OF_COLUMNS,
            relation,
        );
    }
    let Some(name) = column.as_str() else { return Ok(Value::Null) };
    let message = format!("column \"{name}\" of relation \"{}\" does not exist", class.name());
    Err(Error::new(SqlState::UNDEFINED_COLUMN, message))
}

fn schema(value: &Value, context: &Context<'_>) -> Result<Option<bool>> {
    let schema =
        value.as_str().map_or(Ok(oid(value)), |name| context.names().require_schema(name))?;
    Ok(context.names().schema_name(schema).map(|_| !is_system_schema(schema)))
}

pub fn database(value: &Value, context: &Context<'_>) -> Result<Option<bool>> {
    match value.as_str() {
        Some(name) if name == context.session.database() => Ok(Some(true)),
        Some(name) => Err(Error::new(
            SqlState::INVALID_CATALOG_NAME,
            format!("database \"{name}\" does not exist"),
        )),
        None => Ok((oid(value) == DATABASE).then_some(true)),
    }
}

fn built_in(value: &Value, context: &Context<'_>, ty: Type) -> Result<Option<bool>> {
    value.as_str().map(|name| context.oid_named(name, ty)).transpose().map(|_| Some(false))
}
