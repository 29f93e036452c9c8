//! One call: its blocks, its branches and its result.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_syntax::plpgsql::{Action, Block, Depth, Mention, Program, Sql, Step, VariableId};
use rookery_value::{Error, Result, SqlState, Type, Typmod, Value};

use super::iteration::Cursor;
use super::query::Rows;
use super::suspension::{Place, lost};
use super::{Collations, Datum, Invocation};
use crate::Context;
use crate::catalog::{DeclaredType, Language, Oid};
use crate::system::Field;

pub(super) struct Interpreter<'a, 'c> {
    pub context: &'a mut Context<'c>,
    pub call: &'a Invocation,
    pub program: &'a Program,
    pub variables: Vec<Datum>,
    pub found: VariableId,
    /// A trigger's transition tables.
    pub tables: Vec<Mention>,
    pub cursors: BTreeMap<VariableId, Cursor>,
    /// Of the variables that have one.
    pub domains: BTreeMap<VariableId, Oid>,
    /// Those of the fields of the last `record` that it has returned.
    returned: Collations,
    pub row_count: u64,
    /// How many of the transaction's its variables have been brought up to.
    pub namings_heeded: usize,
    /// The error that a handler is running for.
    pub caught: Option<Error>,
    /// The last to begin, which is where an error is said to be.
    pub step: Option<&'a Step>,
    /// What RETURN NEXT and RETURN QUERY have given.
    set: Vec<Value>,
    pub may_commit: bool,
    /// The places of the statements around a COMMIT, with the outermost last. It fills on the way out, and empties on the way back.
    pub path: Vec<Place>,
}

/// How a statement ended.
pub(super) enum Flow {
    Next,
    Exit(Depth),
    Continue(Depth),
    Return(Option<Value>),
    /// For a COMMIT or a ROLLBACK.
    Suspend,
}

impl<'a, 'c> Interpreter<'a, 'c> {
    pub fn new(
        context: &'a mut Context<'c>,
        call: &'a Invocation,
        program: &'a Program,
        mut variables: Vec<Datum>,
    ) -> Self {
        let found = variables.len();
        variables.push(Datum::new(false, Type::Bool));
        variables.resize(program.variables.len(), Datum::new(Value::Null, Type::Record));
        let (tables, cursors, row_count, caught, step, set) = Default::default();
        Interpreter {
            namings_heeded: context.state.namings.len(),
            context,
            call,
            program,
            variables,
            found,
            tables,
            cursors,
            domains: BTreeMap::new(),
            returned: Collations::default(),
            row_count,
            caught,
            step,
            set,
            may_commit: false,
            path: Vec::new(),
        }
    }

    pub fn set_found(&mut self, found: bool) {
        self.variables[self.found].value = found.into();
    }

    fn set_locally(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        match self.context.change_setting(name, value, true) {
            Err(_) if value.is_some_and(|it| self.context.session.is_out_of_range(name, it)) => {
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }

    pub async fn run(&mut self) -> Result<Value> {
        let (call, mut former) = (self.call, Vec::new());
        if call.routine.is_security_definer {
            self.context.assume_role(self.context.catalog().owner(call.routine.oid), false);
        }
        let is_of_identity = |name: &str| matches!(name, "role" | "session_authorization");
        let sets_identity = call.routine.settings.iter().any(|it| is_of_identity(&it.0));
        let identity = sets_identity.then(|| self.context.session.save_identity());
        for (name, value) in &call.routine.settings {
            former.push((
                name,
                self.context.session.setting(name),
                self.context.session.lasting_change(name),
            ));
            self.set_locally(name, Some(value))?;
        }
        let flow = self.steps(&self.program.body).await;
        let result = flow.and_then(|flow| self.conclude(flow));
        for (name, value, lasting) in former {
            // A SET without LOCAL in the body outlasts the call.
            if result.is_err() || self.context.session.lasting_change(name) == lasting {
                match identity.as_ref().filter(|_| is_of_identity(name)) {
                    Some(identity) => self.context.session.restore_identity(identity)?,
                    None => self.set_locally(name, value.as_deref())?,
                }
                self.context.follow_role_name();
            }
        }
        self.context.state.nesting.returned = Some(std::mem::take(&mut self.returned));
        result.map_err(|error| self.placed(error))
    }

    fn conclude(&mut self, flow: Flow) -> Result<Value> {
        let routine = &self.call.routine;
        self.step = None;
        match flow {
            Flow::Suspend => self.note_call(),
            _ if routine.returns_set => {
                Ok(Value::array(self.call.result, std::mem::take(&mut self.set)))
            }
            Flow::Return(Some(value)) => Ok(value),
            _ if routine.language == Language::Sql => Ok(Value::Null),
            _ if routine.outputs().next().is_some() => self.outputs(),
            _ if routine.result == DeclaredType::VOID => Ok(Value::Void),
            _ => Err(Error::new(
                SqlState::FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                "control reached end of function without RETURN",
            )),
        }
    }

    /// The result that the output parameters make.
    fn outputs(&self) -> Result<Value> {
        let all = self.call.routine.parameters.iter().zip(&self.variables);
        let mut outputs = all.filter(|it| it.0.mode.is_output()).map(|it| it.1.value.clone());
        match &self.call.fields {
            Some(fields) => Field::row(fields, outputs),
            None => Ok(outputs.next().into()),
        }
    }

    /// As the function's value, or as an item of its set.
    fn result(&mut self, datum: Datum) -> Result<Value> {
        let Invocation { result, fields, .. } = self.call;
        if *result == Type::Record
            && fields.is_none()
            && self.call.routine.result != DeclaredType::TRIGGER
        {
            self.returned = self.context.collations_of(&datum);
        }
        let mismatch = |message| Error::new(SqlState::DATATYPE_MISMATCH, message);
        let converted = match (&datum.value, fields) {
            (Value::Null, _) => return Ok(Value::Null),
            (Value::Record(..), Some(fields)) => {
                self.context.catalog().fit_row(datum.value, fields, self.context.session.settings())
            }
            _ if result.is_row() && !datum.ty.is_row() => Err(mismatch(
                "cannot return non-composite value from function returning composite type",
            )),
            _ => self.context.admitted(datum, *result, Typmod::NONE),
        };
        converted.map_err(|error| match error.state {
            SqlState::CANNOT_COERCE => {
                mismatch("returned record type does not match expected record type")
            }
            _ => error,
        })
    }

    pub fn steps(&mut self, steps: &'a [Step]) -> BoxFuture<'_, Result<Flow>> {
        Box::pin(async move {
            self.context.count_work(1 + steps.len() as u64).await?;
            let first = match self.path.pop() {
                None => 0,
                Some(Place::Step(at)) => at,
                Some(_) => return Err(lost()),
            };
            for (at, step) in steps.iter().enumerate().skip(first) {
                self.step = Some(step);
                self.heed_namings();
                let flow = self.act(&step.action).await;
                self.heed_namings();
                match flow? {
                    Flow::Next => {}
                    Flow::Suspend => return Ok(self.suspend(Place::Step(at))),
                    flow => return Ok(flow),
                }
            }
            Ok(Flow::Next)
        })
    }

    async fn act(&mut self, action: &'a Action) -> Result<Flow> {
        match action {
            Action::Block(block) => return self.block(block).await,
            Action::Loop { depth, over, body } => {
                return Box::pin(self.repeat(*depth, over, body)).await;
            }
            Action::Choose { subject, arms, otherwise } => {
                if let Some((variable, sql)) = subject
                    && self.path.is_empty()
                {
                    self.variables[*variable] = self.evaluate(sql).await?;
                }
                return self.choose(arms, otherwise.as_deref()).await;
            }
            Action::Leave { depth, continues, condition } => {
                if let Some(condition) = condition
                    && !self.holds(condition).await?
                {
                    return Ok(Flow::Next);
                }
                return Ok(if *continues { Flow::Continue(*depth) } else { Flow::Exit(*depth) });
            }
            Action::Return(None) => return Ok(Flow::Return(None)),
            Action::Return(Some(sql)) => {
                let datum = self.evaluate(sql).await?;
                return Ok(Flow::Return(Some(self.result(datum)?)));
            }
            Action::ReturnNext(sql) => Box::pin(self.return_next(sql.as_ref())).await?,
            Action::ReturnQuery(source) => {
                let rows = Box::pin(self.start(source)).await?;
                Box::pin(self.give(rows)).await?;
            }
            Action::Result(sql) if self.call.result != Type::Void => {
                let rows = self.query(sql).await?;
                Box::pin(self.give(rows)).await?;
                let is_single = !self.call.routine.returns_set;
                return Ok(Flow::Return(self.set.pop_if(|_| is_single)));
            }
            Action::Result(sql) | Action::Perform(sql) => {
                let rows = self.query(sql).await?;
                self.row_count = rows.finish(self.context).await?;
                self.set_found(self.row_count > 0);
            }
            Action::Assign(target, sql) => {
                let datum = self.evaluate(sql).await?;
                self.assign(target, datum).await?;
            }
            Action::Run { source, into, is_strict } => {
                Box::pin(self.run_into(source, into, *is_strict)).await?
            }
            Action::Call(sql, arguments) => {
                return Box::pin(self.call_procedure(sql, arguments)).await;
            }
            Action::EndTransaction { commits } => return self.end_transaction(*commits),
            Action::Raise(raise) => Box::pin(self.raise(raise)).await?,
            Action::Reraise => return Err(self.caught()?.clone().masked()),
            Action::Assert { condition, message } => {
                Box::pin(self.assert(condition, message.as_ref())).await?
            }
            Action::Diagnose(items) => Box::pin(self.diagnose(items)).await?,
            Action::Open(opening) => Box::pin(self.open(opening)).await?,
            Action::Fetch { cursor, motion, count, into } => {
                Box::pin(self.fetch(*cursor, *motion, count, into)).await?;
            }
            Action::Close(cursor) => drop(self.close(*cursor)?),
        }
        Ok(Flow::Next)
    }

    async fn return_next(&mut self, sql: Option<&Sql>) -> Result<()> {
        let item = match sql {
            None => self.outputs()?,
            Some(sql) => {
                let datum = self.evaluate(sql).await?;
                self.result(datum)?
            }
        };
        self.set.push(item);
        Ok(())
    }

    async fn choose(
        &mut self,
        arms: &'a [(Sql, Vec<Step>)],
        otherwise: Option<&'a [Step]>,
    ) -> Result<Flow> {
        let mut at = 0;
        match self.path.pop() {
            Some(Place::Arm(own)) => at = own,
            Some(_) => return Err(lost()),
            None => {
                while at < arms.len() && !self.holds(&arms[at].0).await? {
                    at += 1;
                }
            }
        }
        let missing = || {
            Error::new(SqlState::CASE_NOT_FOUND, "case not found")
                .with_hint("CASE statement is missing ELSE part.")
        };
        let body = arms.get(at).map(|it| &it.1[..]).or(otherwise).ok_or_else(missing)?;
        Ok(match self.steps(body).await? {
            Flow::Suspend => self.suspend(Place::Arm(at)),
            flow => flow,
        })
    }

    async fn block(&mut self, block: &'a Block) -> Result<Flow> {
        let place = self.path.pop();
        for &variable in block.declared.iter().filter(|_| place.is_none()) {
            self.declare(variable).await?;
        }
        let flow = match place {
            Some(Place::Handler(at, error)) => Box::pin(self.handle(block, at, error)).await?,
            _ if !block.handlers.is_empty() => Box::pin(self.attempt(block)).await?,
            _ => match self.steps(&block.body).await? {
                Flow::Suspend => self.suspend(Place::Here),
                flow => flow,
            },
        };
        Ok(if matches!(flow, Flow::Exit(depth) if depth == block.depth) {
            Flow::Next
        } else {
            flow
        })
    }

    /// A function in SQL gives a subtable's row for its table's by the names of the columns.
    fn in_order_of_result(&self, mut row: Datum, is_whole: bool) -> Result<Datum> {
        let (catalog, result) = (self.context.catalog(), self.call.result);
        let wanted = match (&row.value, is_whole) {
            (Value::Record(own, _), false) if own.iter().any(|it| it.0.is_row()) => {
                self.call.fields.clone().or_else(|| catalog.fields(result)).unwrap_or_default()
            }
            (Value::Record(..), true) if row.ty != result => {
                let value = catalog.in_order_of(&row.value, result)?;
                let is_beneath = catalog.is_row_type_beneath(row.ty, result);
                return Ok(Datum {
                    value,
                    ty: if is_beneath { Type::Record } else { row.ty },
                    ..row
                });
            }
            _ => return Ok(row),
        };
        if let Value::Record(own, _) = &mut row.value {
            for (given, field) in Arc::make_mut(own).iter_mut().zip(&wanted) {
                if given.0 == Type::Record {
                    given.1 = catalog.in_order_of(&given.1, field.ty)?;
                }
            }
        }
        Ok(row)
    }

    /// Adds a query's rows to the set, or only its first if the function gives no set.
    async fn give(&mut self, mut rows: Rows) -> Result<()> {
        let (call, before) = (self.call, self.set.len());
        let is_whole = call.admit_columns(self.context.catalog(), rows.columns())?;
        while let Some(row) = rows.next(self.context).await? {
            let row = rows.as_record(row)?;
            let mut row = if is_whole { row.field(0) } else { row };
            if call.routine.language == Language::Sql {
                row = self.in_order_of_result(row, is_whole)?;
            }
            let item = self.result(row)?;
            self.set.push(item);
            if !call.routine.returns_set {
                break;
            }
        }
        self.row_count = (self.set.len() - before) as u64;
        self.set_found(self.row_count > 0);
        Ok(())
    }
}
