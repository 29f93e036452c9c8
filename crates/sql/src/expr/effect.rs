//! The functions that need more than their arguments and the session: the catalog, or the
//! transaction. A new one is an entry in [`table`]. All give NULL if an argument is NULL.

use std::sync::LazyLock;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_function::{Signature, quote_identifier};
use rookery_kv::{TransactionId, TransactionStatus};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::{Expr, Op, Volatility};
use crate::catalog::{Catalog, Oid, Relation};
use crate::context::Context;
use crate::error::KvResult;

/// Timers cannot be set arbitrarily far ahead, and nobody will be there to tell the difference.
const SLEEP_SECONDS_MAX: f64 = 1e7;

static TABLE: LazyLock<Vec<Effect>> = LazyLock::new(table);

pub struct Effect {
    signature: Signature,
    pub(super) volatility: Volatility,
    body: Body,
}

enum Body {
    Lookup(fn(&[Value], &mut Context<'_>) -> Result<Value>),
    Action(for<'a> fn(&'a [Value], &'a mut Context<'_>) -> BoxFuture<'a, Result<Value>>),
}

/// A function that looks something up without waiting, and gives one answer in a statement.
fn lookup(line: &'static str, body: fn(&[Value], &mut Context<'_>) -> Result<Value>) -> Effect {
    let (signature, body) = (Signature::parse(line), Body::Lookup(body));
    Effect { signature, volatility: Volatility::Stable, body }
}

/// A function that may wait, and may change something.
macro_rules! action {
    ($line:literal, |$arguments:pat_param, $context:ident| $body:expr) => {
        Effect {
            signature: Signature::parse($line),
            volatility: Volatility::Volatile,
            body: Body::Action(|$arguments, $context| Box::pin(async move { Ok($body.into()) })),
        }
    };
}

fn table() -> Vec<Effect> {
    vec![
        action!("nextval(regclass) -> int8", |a, c| c.nextval(oid(&a[0])).await?),
        action!("currval(regclass) -> int8", |a, c| c.currval(oid(&a[0])).await?),
        action!("lastval() -> int8", |_, c| c.lastval()?),
        action!("setval(regclass, int8) -> int8", |a, c| {
            c.setval(oid(&a[0]), int(&a[1]), true).await?
        }),
        action!("setval(regclass, int8, bool) -> int8", |a, c| {
            c.setval(oid(&a[0]), int(&a[1]), a[2] == Value::Bool(true)).await?
        }),
        action!("pg_current_xact_id() -> xid8", |_, c| Value::Xid8(c.kv.id().await.sql()?.0)),
        action!("txid_current() -> int8", |_, c| c.kv.id().await.sql()?.0 as i64),
        action!("pg_current_xact_id_if_assigned() -> xid8", |_, c| {
            c.kv.id_if_assigned().map(|id| Value::Xid8(id.0))
        }),
        action!("txid_current_if_assigned() -> int8", |_, c| {
            c.kv.id_if_assigned().map(|id| id.0 as i64)
        }),
        action!("pg_xact_status(xid8) -> text", |a, c| status(&a[0], c).await?),
        action!("txid_status(int8) -> text", |a, c| status(&a[0], c).await?),
        action!("pg_sleep(float8) -> void", |a, c| sleep(&a[0], c).await),
        lookup("current_schema() -> name", |_, c| Ok(schemas(c).next().into())),
        lookup("current_schemas(bool) -> _name", |a, c| {
            let implicit = (a[0] == Value::Bool(true)).then(|| Value::text("pg_catalog"));
            Ok(Value::array(Type::Name, implicit.into_iter().chain(schemas(c)).collect()))
        }),
        lookup("regclassin(text) -> regclass", |a, c| {
            Ok(relation_oid(c.catalog(), c.search_path(), text(&a[0]))?.0.into())
        }),
        lookup("to_regclass(text) -> regclass", |a, c| {
            let found = relation_named(c.catalog(), c.search_path(), text(&a[0]));
            Ok(found.ok().map(|relation| relation.oid().0).into())
        }),
        lookup("regclassout(regclass) -> text", |a, c| Ok(relation_name(oid(&a[0]), c).into())),
        lookup("pg_get_serial_sequence(text, text) -> text", serial_sequence),
    ]
}

impl Effect {
    /// The overloads of a name.
    pub fn named(name: &str) -> impl Iterator<Item = &'static Effect> {
        TABLE.iter().filter(move |effect| effect.signature.name == name)
    }

    /// A call of one that has no other overload.
    pub fn call(name: &'static str, argument: Expr, ty: Type) -> Expr {
        let effect = Effect::named(name).next().expect("it is in the table");
        Expr::apply(Op::Effect(effect), vec![argument], ty)
    }

    pub fn is_pure(&self) -> bool {
        matches!(self.body, Body::Lookup(_))
    }

    pub(super) fn look_up(&self, arguments: &[Value], context: &mut Context<'_>) -> Result<Value> {
        match self.body {
            _ if arguments.iter().any(Value::is_null) => Ok(Value::Null),
            Body::Lookup(body) => body(arguments, context),
            Body::Action(_) => {
                Err(Error::unsupported(format!("calling {} here", self.signature.name)))
            }
        }
    }

    pub(super) async fn perform(
        &self,
        arguments: &[Value],
        context: &mut Context<'_>,
    ) -> Result<Value> {
        match self.body {
            Body::Action(body) if !arguments.iter().any(Value::is_null) => {
                body(arguments, context).await
            }
            _ => self.look_up(arguments, context),
        }
    }
}

impl AsRef<Signature> for Effect {
    fn as_ref(&self) -> &Signature {
        &self.signature
    }
}

impl PartialEq for Effect {
    fn eq(&self, other: &Effect) -> bool {
        std::ptr::eq(self, other)
    }
}

fn int(value: &Value) -> i64 {
    value.as_int().unwrap_or_default()
}

fn oid(value: &Value) -> Oid {
    Oid(int(value) as u32)
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

async fn status(id: &Value, context: &mut Context<'_>) -> Result<Option<&'static str>> {
    let id = if let Value::Xid8(id) = id { *id } else { int(id) as u64 };
    match context.kv.status_of(TransactionId(id)).await.sql()? {
        TransactionStatus::InProgress => Ok(Some("in progress")),
        TransactionStatus::Committed => Ok(Some("committed")),
        TransactionStatus::Aborted => Ok(Some("aborted")),
        TransactionStatus::Expired => Ok(None),
        TransactionStatus::InTheFuture => {
            let message = format!("transaction ID {id} is in the future");
            Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}

async fn sleep(seconds: &Value, context: &mut Context<'_>) -> Value {
    if let Value::Float(seconds @ 0.0..) = *seconds {
        context.session.sleep(Duration::from_secs_f64(seconds.min(SLEEP_SECONDS_MAX))).await;
    }
    Value::Void
}

/// The schemas of the search path that exist.
fn schemas<'a>(context: &'a Context<'_>) -> impl Iterator<Item = Value> + 'a {
    let catalog = context.catalog();
    context
        .search_path()
        .iter()
        .filter(|name| catalog.schema_named(name).is_some())
        .map(Value::text)
}

/// Reads a `regclass`: a number, or a name as it would be written in SQL.
pub fn relation_oid(catalog: &Catalog, search_path: &[String], text: &str) -> Result<Oid> {
    match text.parse() {
        Ok(number) => Ok(Oid(number)),
        Err(_) => relation_named(catalog, search_path, text).map(Relation::oid),
    }
}

fn relation_named<'a>(catalog: &'a Catalog, path: &[String], text: &str) -> Result<Relation<'a>> {
    match &split_name(text).unwrap_or_default()[..] {
        [name] => catalog.resolve(path, "", name),
        [schema, name] | [_, schema, name] => catalog.resolve(path, schema, name),
        _ => Err(Error::new(SqlState::INVALID_NAME, "invalid name syntax")),
    }
}

/// The parts of a dotted name, unquoted or folded to lower case.
fn split_name(text: &str) -> Option<Vec<String>> {
    let mut parts = vec![String::new()];
    let mut characters = text.trim().chars().peekable();
    let mut quoted = false;
    while let Some(character) = characters.next() {
        match character {
            '"' if quoted && characters.next_if_eq(&'"').is_some() => parts.last_mut()?.push('"'),
            '"' => quoted = !quoted,
            _ if quoted => parts.last_mut()?.push(character),
            '.' => parts.push(String::new()),
            _ if character.is_whitespace() => return None,
            _ => parts.last_mut()?.push(character.to_ascii_lowercase()),
        }
    }
    (!quoted && !parts.iter().any(String::is_empty)).then_some(parts)
}

fn qualified_name(catalog: &Catalog, schema: Oid, name: &str) -> String {
    format!("{}.{}", quote_identifier(&catalog.schema(schema).name), quote_identifier(name))
}

/// The shortest name that finds the relation, or its number if there is no such relation.
fn relation_name(oid: Oid, context: &Context<'_>) -> String {
    let catalog = context.catalog();
    let Some(relation) = catalog.relation(oid) else { return oid.0.to_string() };
    match catalog.find(context.search_path(), "", relation.name()) {
        Some(found) if found.oid() == oid => quote_identifier(relation.name()).to_string(),
        _ => qualified_name(catalog, relation.schema(), relation.name()),
    }
}

fn serial_sequence(arguments: &[Value], context: &mut Context<'_>) -> Result<Value> {
    let (catalog, name) = (context.catalog(), text(&arguments[1]));
    let relation = relation_named(catalog, context.search_path(), text(&arguments[0]))?;
    let Relation::Table(table) = relation else { return Ok(Value::Null) };
    let Some(column) = table.columns.iter().find(|column| column.name == name) else {
        let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
    };
    let owned = catalog.sequences().find(|sequence| sequence.owner == Some((table.oid, column.id)));
    Ok(owned.map(|sequence| qualified_name(catalog, sequence.schema, &sequence.name)).into())
}
