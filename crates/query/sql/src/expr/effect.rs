//! The functions that need more than their arguments and the session: the catalog, or the
//! transaction. A new one is an entry in [`table`], or in `crate::system` if it describes the
//! schema. Unless it says otherwise, it gives NULL if an argument is NULL.

use std::time::Duration;

use futures::future::BoxFuture;
use rookery_budget::Lazy;
use rookery_function::Signature;
use rookery_kv::{TransactionId, TransactionStatus};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::{Expr, Op, Volatility};
use crate::catalog::{Oid, privilege};
use crate::context::Context;
use crate::error::KvResult;
use crate::{advisory, system};

/// Timers cannot be set arbitrarily far ahead, and nobody will be there to tell the difference.
const SLEEP_SECONDS_MAX: f64 = 1e7;

static TABLE: Lazy<Vec<Effect>> = Lazy::new(|| {
    [
        table(),
        advisory::functions(),
        crate::notification::functions(),
        crate::tid::functions(),
        system::functions(),
        system::monitoring::functions(),
        system::replication::functions(),
    ]
    .into_iter()
    .flatten()
    .collect()
});

/// No SQL can name it.
static REQUIRE_EXECUTE: Lazy<Effect> = Lazy::new(|| {
    Effect::lookup("require_execute(oid) -> bool", |a, c| {
        c.catalog().require(c.role(), oid(&a[0]), privilege::EXECUTE).map(|()| true.into())
    })
});

pub struct Effect {
    signature: Signature,
    pub volatility: Volatility,
    /// Whether a change of the schema can change its answer.
    pub depends_on_catalog: bool,
    /// Its caller must not give way: a snapshot may name a counter that has since been replaced.
    pub moves_sequence: bool,
    /// It moves a sequence or says where one stands, so the order of such calls matters.
    pub uses_sequence: bool,
    is_strict: bool,
    body: Body,
}

pub type LookUp = fn(&[Value], &Context<'_>) -> Result<Value>;

pub type Act = for<'a> fn(&'a [Value], &'a mut Context<'_>) -> BoxFuture<'a, Result<Value>>;

enum Body {
    Lookup(LookUp),
    Action(Act),
}

/// [`Effect::action`], from an expression that may await.
macro_rules! action {
    ($line:literal, |$arguments:pat_param, $context:ident| $body:expr) => {
        Effect::action($line, |$arguments, $context| Box::pin(async move { Ok($body.into()) }))
    };
}

fn table() -> Vec<Effect> {
    vec![
        action!("nextval(regclass) -> int8", |a, c| c.nextval(oid(&a[0]), a.len() > 1).await?)
            .moving_sequence(),
        action!("currval(regclass) -> int8", |a, c| c.currval(oid(&a[0])).await?).using_sequence(),
        action!("lastval() -> int8", |_, c| c.lastval().await?).using_sequence(),
        action!("setval(regclass, int8) -> int8", |a, c| {
            c.setval(oid(&a[0]), int(&a[1]), true).await?
        })
        .moving_sequence(),
        action!("setval(regclass, int8, bool) -> int8", |a, c| {
            c.setval(oid(&a[0]), int(&a[1]), a[2] == Value::Bool(true)).await?
        })
        .moving_sequence(),
        action!("pg_current_xact_id() -> xid8", |_, c| Value::Xid8(c.kv.id().await.sql()?.0)),
        action!("txid_current() -> int8", |_, c| c.kv.id().await.sql()?.0 as i64),
        action!("pg_current_xact_id_if_assigned() -> xid8", |_, c| {
            id_if_written(c).await?.map(|id| Value::Xid8(id.0))
        }),
        action!("txid_current_if_assigned() -> int8", |_, c| {
            id_if_written(c).await?.map(|id| id.0 as i64)
        }),
        action!("pg_xact_status(xid8) -> text", |a, c| status(&a[0], c).await?),
        action!("txid_status(int8) -> text", |a, c| status(&a[0], c).await?),
        Effect::lookup("pg_trigger_depth() -> int4", |_, c| {
            Ok(c.state.nesting.trigger_depth.into())
        }),
        action!("pg_export_snapshot() -> text", |_, c| export_snapshot(c).await?),
        action!("pg_sleep(float8) -> void", |a, c| sleep(&a[0], c).await),
        action!("pg_sequence_last_value(regclass) -> int8", |a, c| last_value(oid(&a[0]), c)
            .await?)
        .using_sequence(),
    ]
}

/// PostgreSQL gives an id at the first write, so a client may take NULL to mean that there was none.
async fn id_if_written(context: &mut Context<'_>) -> Result<Option<rookery_kv::TransactionId>> {
    if context.kv.has_writes() { context.kv.id().await.sql().map(Some) } else { Ok(None) }
}

impl Effect {
    /// A function that may wait, and may change something.
    pub fn action(line: &'static str, body: Act) -> Effect {
        let (signature, body) = (Signature::parse(line), Body::Action(body));
        let volatility = Volatility::Volatile;
        Effect {
            signature,
            volatility,
            depends_on_catalog: false,
            moves_sequence: false,
            uses_sequence: false,
            is_strict: true,
            body,
        }
    }

    /// One that may wait for other nodes, and changes nothing.
    pub fn survey(line: &'static str, body: Act) -> Effect {
        Effect { volatility: Volatility::Stable, ..Effect::action(line, body) }
    }

    /// A function that looks something up without waiting, and gives one answer in a statement.
    pub fn lookup(line: &'static str, body: LookUp) -> Effect {
        let (signature, body) = (Signature::parse(line), Body::Lookup(body));
        let volatility = Volatility::Stable;
        Effect {
            signature,
            volatility,
            depends_on_catalog: false,
            moves_sequence: false,
            uses_sequence: false,
            is_strict: true,
            body,
        }
    }

    /// A lookup in the tenant's own catalog.
    pub fn of_catalog(line: &'static str, body: LookUp) -> Effect {
        Effect { depends_on_catalog: true, ..Effect::lookup(line, body) }
    }

    fn moving_sequence(self) -> Effect {
        Effect { moves_sequence: true, ..self.using_sequence() }
    }

    fn using_sequence(self) -> Effect {
        Effect { uses_sequence: true, ..self }
    }

    pub fn taking_nulls(self) -> Effect {
        Effect { is_strict: false, ..self }
    }

    pub fn all() -> impl Iterator<Item = &'static Effect> {
        TABLE.iter()
    }

    /// The overloads of a name.
    pub fn named(name: &str) -> impl Iterator<Item = &'static Effect> {
        Effect::all().filter(move |effect| effect.signature.name == name)
    }

    /// A call of one that has no other overload.
    pub fn call(name: &'static str, arguments: Vec<Expr>, ty: Type) -> Expr {
        let effect = Effect::named(name).next().expect("it is in the table");
        Expr::apply(Op::Effect(effect), arguments, ty)
    }

    /// It is true, or fails if whoever computes it may not call `function`.
    pub fn require_execute(function: Oid) -> Expr {
        let function = Expr::constant(function.0.into(), Type::Oid);
        Expr::apply(Op::Effect(&REQUIRE_EXECUTE), vec![function], Type::Bool)
    }

    pub fn is_pure(&self) -> bool {
        matches!(self.body, Body::Lookup(_))
    }

    pub(super) fn look_up(&self, arguments: &[Value], context: &mut Context<'_>) -> Result<Value> {
        match self.body {
            _ if self.is_strict && arguments.iter().any(Value::is_null) => Ok(Value::Null),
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
            Body::Action(body) if !self.is_strict || !arguments.iter().any(Value::is_null) => {
                if self.uses_sequence {
                    context.session.refuse_if_reading_ahead()?;
                }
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

async fn last_value(sequence: Oid, context: &mut Context<'_>) -> Result<Option<i64>> {
    let counter =
        context.open_sequence(sequence, Some(privilege::SELECT | privilege::USAGE)).await?.counter;
    let state = context.kv.sequence_state(counter).await.sql()?;
    Ok(state.filter(|state| state.is_called).map(|state| state.last_value))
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

async fn export_snapshot(context: &mut Context<'_>) -> Result<String> {
    let what = "exporting a snapshot after a write";
    let id = context.kv.export_snapshot().await.sql()?.ok_or_else(|| Error::unsupported(what))?;
    Ok(format!("{id:X}"))
}

async fn sleep(seconds: &Value, context: &mut Context<'_>) -> Value {
    if let Value::Float(seconds @ 0.0..) = *seconds {
        context.session.sleep(Duration::from_secs_f64(seconds.min(SLEEP_SECONDS_MAX))).await;
    }
    Value::Void
}
