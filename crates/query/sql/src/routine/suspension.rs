//! COMMIT and ROLLBACK in a procedure or a DO block.
//!
//! The calls return, each noting where it stood, and the statement ends as any other does. The whole transaction is then
//! committed or rolled back as a client's is, and the gateway sends the notes back as the first step of a new one.
//! So a leader keeps nothing, and may be another by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_runtime::format::{self, Format};
use rookery_syntax::plpgsql::VariableId;
use rookery_value::{Error, Result, SqlState, Value};
use serde::{Deserialize, Serialize};

use super::interpreter::{Flow, Interpreter};
use super::{Datum, Invocation};
use crate::catalog::{Language, Oid, Routine};
use crate::{Context, DdlContinuation};

/// It goes to the gateway and back at each COMMIT.
pub(super) const BYTES_MAX: usize = 8 << 20;

/// Where a statement is to go on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Suspension {
    /// The outermost is last.
    calls: Vec<SuspendedCall>,
    /// For the leader, which does that before it answers.
    #[serde(skip)]
    pub rolls_back: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct SuspendedCall {
    call: Invocation,
    variables: Vec<Datum>,
    found: VariableId,
    domains: BTreeMap<VariableId, Oid>,
    row_count: u64,
    path: Vec<Place>,
}

/// How far one of the statements around a COMMIT has come.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Place {
    /// The COMMIT itself, the CALL that leads to it, the body of a block, or that of a loop which counts nothing.
    Here,
    Step(usize),
    /// One past the last is ELSE.
    Arm(usize),
    Handler(usize, Error),
    Range {
        next: i64,
        last: i64,
        by: i64,
    },
    /// The rows or items that a loop has yet to go through.
    Rest(Vec<Datum>),
}

impl std::fmt::Debug for Suspension {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Suspension")
    }
}

pub(super) fn too_large() -> Error {
    let message = format!(
        "at a COMMIT, a procedure's variables and the rows that its loops have left may take {} MB",
        BYTES_MAX >> 20
    );
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Have the loop's query fetch one batch at a time.")
}

pub(super) fn lost() -> Error {
    Error::internal("a procedure has lost its place")
}

impl Suspension {
    pub(super) fn next_procedure(&self) -> Option<Arc<Routine>> {
        self.calls.last().map(|it| it.call.routine.clone())
    }

    pub(crate) async fn resume(self, context: &mut Context<'_>) -> Result<()> {
        context.refresh().await?;
        context.state.suspension = Some(Box::new(self));
        resume_call(context).await.map(drop)
    }
}

/// Goes on with the outermost of the calls that have yet to.
pub(super) async fn resume_call(context: &mut Context<'_>) -> Result<Value> {
    let suspension = context.state.suspension.as_mut().and_then(|it| it.calls.pop());
    let SuspendedCall { call, variables, found, domains, row_count, path } =
        suspension.ok_or_else(lost)?;
    let program = super::compile(&call.routine)?;
    let (is_outermost, outer) = (!context.state.nesting.is_nested(), context.enter()?);
    let mut interpreter = Interpreter::new(context, &call, &program, Vec::new());
    (interpreter.variables, interpreter.found, interpreter.domains) = (variables, found, domains);
    (interpreter.row_count, interpreter.path, interpreter.may_commit) = (row_count, path, true);
    let result = Box::pin(interpreter.run_as(is_outermost)).await;
    context.leave(outer);
    result
}

impl Invocation {
    /// Call it before entering.
    pub(super) fn may_commit(&self, context: &Context<'_>) -> bool {
        let (routine, nesting) = (&self.routine, &context.state.nesting);
        (routine.is_procedure || routine.oid == Oid::HEAD)
            && routine.language == Language::Plpgsql
            && !routine.is_security_definer
            && routine.settings.is_empty()
            && if nesting.is_nested() {
                nesting.callee_may_commit
            } else {
                !context.session.in_block()
            }
    }
}

impl Interpreter<'_, '_> {
    /// The outermost call carries out what those within it have asked for.
    pub async fn run_as(mut self, is_outermost: bool) -> Result<Value> {
        if !(is_outermost && self.may_commit && self.program.may_end_transaction) {
            return self.run().await;
        }
        let settings = self.context.session.save_settings();
        let (result, context) = (self.run().await?, self.context);
        let Some(suspension) = context.state.suspension.take() else { return Ok(result) };
        context.names().require_format(Format::THIRTEEN, "COMMIT or ROLLBACK in PL/pgSQL")?;
        if self.call.fields.is_some() {
            return Err(Error::unsupported(
                "COMMIT or ROLLBACK beneath a client's CALL that has outputs",
            ));
        } else if format::encode(&suspension).len() > BYTES_MAX {
            return Err(too_large());
        } else if suspension.rolls_back {
            // Their errors come before the ROLLBACK.
            context.await_writes().await?;
            // A gateway of 0.3.0 would keep them.
            context.change_settings(|it| it.restore_settings(settings));
        }
        context.state.stands_alone = Some("a procedure that ends its transaction");
        context.session.leave(DdlContinuation::Resume(suspension));
        Ok(result)
    }

    pub fn end_transaction(&mut self, commits: bool) -> Result<Flow> {
        if self.path.pop().is_some() {
            self.context.state.suspension = None;
            return Ok(Flow::Next);
        }
        let message = match (self.may_commit, self.context.state.nesting.has_handler) {
            (false, _) => "invalid transaction termination",
            (_, true) if commits => "cannot commit while a subtransaction is active",
            (_, true) => "cannot roll back while a subtransaction is active",
            _ => {
                self.context.state.suspension =
                    Some(Box::new(Suspension { calls: Vec::new(), rolls_back: !commits }));
                return Ok(self.suspend(Place::Here));
            }
        };
        Err(Error::new(SqlState::INVALID_TRANSACTION_TERMINATION, message))
    }

    pub fn suspend(&mut self, place: Place) -> Flow {
        self.path.push(place);
        Flow::Suspend
    }

    /// Once all its statements have noted their places.
    pub fn note_call(&mut self) -> Result<Value> {
        let call = SuspendedCall {
            call: self.call.clone(),
            variables: std::mem::take(&mut self.variables),
            domains: std::mem::take(&mut self.domains),
            found: self.found,
            row_count: self.row_count,
            path: std::mem::take(&mut self.path),
        };
        self.context.state.suspension.as_mut().ok_or_else(lost)?.calls.push(call);
        Ok(Value::Null)
    }
}
