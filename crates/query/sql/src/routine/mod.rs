//! Running a tenant's own functions, procedures, triggers and DO blocks.
//!
//! A body is a [`Program`], which a tree-walking interpreter runs at the transaction's anchor
//! (`interpreter`). Each piece of SQL in it is a statement like any other, with the variables as its
//! parameters, and is planned, locked and charged as a client's would be (`query`). What the statement
//! around it must be spared is in `nesting`.
//!
//! A procedure that commits is several statements (`suspension`). Left out: cursors that outlive a call.

pub mod built_in;
mod interpreter;
mod iteration;
mod nesting;
mod query;
mod raise;
mod reach;
mod renamed_fields;
mod suspension;
mod variable;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use rookery_function::Volatility;
use rookery_syntax::plpgsql::{Given, Program};
use rookery_value::{Error, Result, Type, Value};

pub use nesting::Nesting;
pub use query::admit_nested;
pub(crate) use reach::TYPES_WITH_CORRECTED_ORDER;
pub use reach::may_reach_effects;
pub use renamed_fields::Naming;
pub use suspension::Suspension;
pub use variable::{Collations, Datum};

use crate::Context;
use crate::catalog::{DeclaredType, Language, Routine, Table, Trigger, TriggerEvent};
use crate::execute::Snapshot;
use crate::expr::Collation;
use crate::system::Field;
use interpreter::Interpreter;

/// What the function of a trigger is given, in the order of [`Firing::variables`].
pub const TRIGGER_VARIABLES: [(&str, Type); 12] = [
    ("new", Type::Record),
    ("old", Type::Record),
    ("tg_name", Type::Name),
    ("tg_when", Type::Text),
    ("tg_level", Type::Text),
    ("tg_op", Type::Text),
    ("tg_relid", Type::Oid),
    ("tg_relname", Type::Name),
    ("tg_table_name", Type::Name),
    ("tg_table_schema", Type::Name),
    ("tg_nargs", Type::Int4),
    ("tg_argv", Type::Text.array().unwrap()),
];

/// A routine, with the types that one call gives it.
#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Invocation {
    pub routine: Arc<Routine>,
    /// Of all its parameters.
    pub types: Vec<Type>,
    /// Of its value, or of each item of the array that stands for its set.
    pub result: Type,
    /// Those of a `record`, if its outputs or the caller say what they are.
    pub fields: Option<Vec<Field>>,
    /// That of its arguments, which its parameters and variables take.
    pub collation: Option<Collation>,
}

/// One firing of a trigger. `old` and `new` are rows, or NULL.
pub struct Firing<'a> {
    pub table: &'a Table,
    pub trigger: &'a Trigger,
    pub event: TriggerEvent,
    /// The columns that an update sets. Only a BEFORE trigger of a row is told.
    pub set: &'a [rookery_kv::ColumnId],
    pub old: Value,
    pub new: Value,
    /// Arrays of all the statement's old and new rows, if the trigger has asked for them.
    pub transition_tables: [Value; 2],
}

/// Whether `$0` follows its parameters.
pub fn has_result_variable(routine: &Routine) -> bool {
    routine.language == Language::Plpgsql
        && routine.result.is_polymorphic()
        && routine.outputs().next().is_none()
}

pub fn compile(routine: &Routine) -> Result<Program> {
    let mut number = 0;
    let mut variables = Vec::from_iter(routine.parameters.iter().map(|parameter| {
        if routine.language == Language::Sql && !parameter.mode.is_input() {
            return Vec::new();
        }
        number += 1;
        let name = Some(parameter.name.clone()).filter(|name| !name.is_empty());
        [format!("${number}")].into_iter().chain(name).collect()
    }));
    variables.extend(has_result_variable(routine).then(|| vec!["$0".to_owned()]));
    if routine.result == DeclaredType::TRIGGER {
        variables.extend(TRIGGER_VARIABLES.map(|(name, _)| vec![name.to_owned()]));
    }
    if let Some(body) = &routine.bound_body {
        let label = body.statements.first().map_or("", |it| &it.name);
        let text = Vec::from_iter(body.statements.iter().map(|it| &*it.sql)).join(";");
        return Program::of_sql(&text, Given { label, variables: &variables });
    }
    let given = Given { label: &routine.name, variables: &variables };
    match routine.language {
        Language::Sql => Program::of_sql(&routine.body, given),
        Language::Plpgsql => Program::of_plpgsql(&routine.body, given),
    }
}

impl Invocation {
    /// `snapshot` is that of the calling statement.
    pub(crate) fn run<'a>(
        &'a self,
        arguments: Vec<Value>,
        context: &'a mut Context<'_>,
        snapshot: Option<Arc<Snapshot>>,
    ) -> BoxFuture<'a, Result<Value>> {
        Box::pin(async move {
            let routine = &self.routine;
            // A DO block has no entry, and nor has a function that was dropped while its caller runs.
            match context.catalog().entry(routine.oid) {
                Some(_) => context.catalog().require(
                    context.role(),
                    routine.oid,
                    crate::catalog::privilege::EXECUTE,
                )?,
                None if routine.is_security_definer => {
                    return Err(crate::role::denied(format!(
                        "function {} has been dropped",
                        routine.name
                    )));
                }
                None => {}
            }
            if routine.is_strict && arguments.iter().any(Value::is_null) {
                return Ok(Value::Null);
            }
            let mut arguments = arguments.into_iter();
            let given = routine.parameters.iter().zip(&self.types).map(|(parameter, &ty)| {
                let argument =
                    routine.takes_argument(parameter).then(|| arguments.next()).flatten();
                let value = argument.filter(|_| parameter.mode.is_input());
                Datum {
                    collation: self.collation.filter(|_| !ty.is_row()),
                    ..Datum::new(value, ty)
                }
            });
            let given = given
                .chain(has_result_variable(routine).then(|| Datum::new(Value::Null, self.result)));
            let (given, program) = (given.collect(), context.generation().program(routine)?);
            let (may_commit, is_outermost) =
                (self.may_commit(context), !context.state.nesting.is_nested());
            let outer = context.enter()?;
            if routine.volatility != Volatility::Volatile {
                context.state.nesting.read_only_from(snapshot);
            } else if context.state.nesting.admits_writes() {
                context.state.nesting.is_read_only = false;
            }
            let mut interpreter = Interpreter::new(context, self, &program, given);
            interpreter.may_commit = may_commit;
            let result = match may_commit {
                true => Box::pin(interpreter.run_as(is_outermost)).await,
                false => interpreter.run().await,
            };
            let returned = context.state.nesting.returned.take();
            context.leave(outer);
            let earlier = &mut context.state.nesting.returned;
            *earlier = returned.filter(|it| earlier.is_some() || !it.is_empty());
            result
        })
    }

    /// For a check, an index or a generated column, which are computed without waiting.
    pub fn run_at_once(&self, arguments: &[Value], context: &mut Context<'_>) -> Result<Value> {
        let outer = context.enter()?;
        context.state.nesting.never_wait();
        let result = self.run(arguments.to_vec(), context, None).now_or_never();
        context.leave(outer);
        result.unwrap_or_else(|| Err(cannot_wait()))
    }
}

pub fn cannot_wait() -> Error {
    Error::unsupported(
        "in a check, an index or a generated column, a function that uses the database",
    )
}

impl Firing<'_> {
    /// Gives the row that the function returns, or NULL.
    pub async fn run(self, context: &mut Context<'_>) -> Result<Value> {
        let Firing { table, trigger, .. } = self;
        if let Some(name) = built_in::built_in_trigger(trigger.function) {
            return self.run_built_in(name, context);
        }
        context.rely_on(&[trigger.function]).await?;
        let routine = context.catalog().routine(trigger.function).cloned();
        let routine = routine.ok_or_else(|| Error::internal("a trigger has lost its function"))?;
        let program = context.generation().program(&routine)?;
        let is_heeded = trigger.is_before && trigger.is_for_rows;
        let result = if is_heeded { Type::Row(table.oid.0) } else { Type::Record };
        let invocation =
            Invocation { routine, types: Vec::new(), result, fields: None, collation: None };
        let (given, outer) = (self.variables(context), context.enter()?);
        context.state.nesting.trigger_depth += 1;
        if invocation.routine.volatility != Volatility::Volatile {
            context.state.nesting.see_as_statement();
        }
        let mut interpreter = Interpreter::new(context, &invocation, &program, given);
        for (name, rows) in trigger.transition_tables.iter().zip(self.transition_tables) {
            if let Some((name, ty)) = name.as_ref().zip(Type::Row(table.oid.0).array()) {
                interpreter.add_table(name, Datum::new(rows, ty));
            }
        }
        let row = interpreter.run().await;
        context.leave(outer);
        row
    }

    fn variables(&self, context: &Context<'_>) -> Vec<Datum> {
        let Firing { table, trigger, event, .. } = self;
        let arguments = Vec::from_iter(trigger.arguments.iter().map(Value::text));
        let values = [
            self.new.clone(),
            self.old.clone(),
            Value::text(&trigger.name),
            if trigger.is_before { "BEFORE" } else { "AFTER" }.into(),
            if trigger.is_for_rows { "ROW" } else { "STATEMENT" }.into(),
            event.name().into(),
            table.oid.into(),
            Value::text(&table.name),
            Value::text(&table.name),
            Value::text(&context.catalog().schema(table.schema).name),
            Value::Int(arguments.len() as i64),
            (!arguments.is_empty()).then(|| Value::array_from(0, Type::Text, arguments)).into(),
        ];
        let types =
            TRIGGER_VARIABLES.map(|(_, ty)| if ty.is_row() { Type::Row(table.oid.0) } else { ty });
        values.into_iter().zip(types).map(|(value, ty)| Datum::new(value, ty)).collect()
    }
}
