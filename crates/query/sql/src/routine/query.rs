//! The SQL within a function.

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_runtime::format::Format;
use rookery_syntax::ast::NodeEnum;
use rookery_syntax::plpgsql::{Mention, Precedence, Source, Sql, Target};
use rookery_syntax::{Class, Setting, Statement};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, FieldNames, Result, SqlState, Type, Typmod, Value};
use smallvec::SmallVec;

use super::interpreter::{Flow, Interpreter};
use super::suspension::{self, Place};
use super::{Collations, Datum, Firing, Invocation};
use crate::bind::{Provenance, Variable, Variables};
use crate::catalog::{Catalog, Language};
use crate::domain::Checked;
use crate::expr::{Collation, Expr, Kind};
use crate::{Context, Outcome, OutputColumn, Portal, Prepared, ddl};

/// What a statement of SQL counts for, against one of PL/pgSQL.
const QUERY_WORK: u64 = 8;

/// The variables that a statement may mean, as they are now.
type Arguments<'a> = SmallVec<[(&'a Mention, &'a Datum); 8]>;

/// What a nested statement gives.
#[derive(Default)]
pub(super) struct Rows {
    portal: Option<Box<Portal>>,
    /// Those read so far, or those that it wrote if it gives none.
    count: Option<u64>,
    names: Option<FieldNames>,
    typmods: Option<Arc<[Typmod]>>,
    collations: Collations,
    /// Its plan, if computing a row before it is wanted could be noticed.
    volatile: Option<Arc<Prepared>>,
    /// They are of a statement that writes, or of a command.
    pub is_no_query: bool,
    /// In place of the portal, for a cursor that has outlived a COMMIT: one of its rows.
    sample: Option<Datum>,
}

/// Refuses what only a client can send.
pub fn admit_nested(statement: &Statement) -> Result<()> {
    match &statement.class {
        Class::Run | Class::CreateTemporary => Ok(()),
        Class::Set {
            setting: Setting::Values { .. } | Setting::Default(_) | Setting::Reset(Some(_)),
            ..
        } => Ok(()),
        Class::Show(Some(_)) => Ok(()),
        _ => Err(Error::unsupported(format!(
            "{} within a function",
            ddl::leading_words(&statement.text)
        ))),
    }
}

impl Rows {
    /// None, but [`Rows::as_record`] gives records like this one.
    pub fn like(sample: Option<Datum>) -> Rows {
        Rows { sample, ..Rows::default() }
    }

    pub fn columns(&self) -> Option<&[OutputColumn]> {
        self.portal.as_ref().map(|portal| portal.columns())
    }

    pub async fn next(&mut self, context: &mut Context<'_>) -> Result<Option<Vec<Value>>> {
        let Some(portal) = &mut self.portal else { return Ok(None) };
        let row = Box::pin(portal.next(context)).await?;
        if context.state.nesting.returned.is_some() {
            let all = portal.columns().iter().enumerate().map(|(at, column)| match column.ty {
                Type::Record => Some(Collation::UNKNOWN),
                _ => self.collations.at(at),
            });
            self.collations = Collations::new(all);
        }
        *self.count.get_or_insert(0) += u64::from(row.is_some());
        Ok(row)
    }

    /// If it must not be read ahead, lets other statements come between its rows, and says so.
    pub fn make_cursor(&mut self, context: &mut Context<'_>) -> bool {
        let both = self.portal.as_mut().zip(self.volatile.as_ref());
        both.map(|(portal, plan)| portal.make_cursor(plan, context)).is_some()
    }

    pub fn expect(&mut self, count: usize) {
        self.portal.iter_mut().for_each(|portal| portal.expect(count));
    }

    /// Reads on to the end, and gives the number of rows.
    pub async fn finish(mut self, context: &mut Context<'_>) -> Result<u64> {
        while self.next(context).await?.is_some() {}
        Ok(self.count.unwrap_or(0))
    }

    /// Values that `row` lacks are NULL.
    pub fn as_record(&mut self, row: Vec<Value>) -> Result<Datum> {
        if let Some(sample @ Datum { value: Value::Record(fields, names), .. }) = &self.sample {
            let values = row.into_iter().chain(std::iter::repeat(Value::Null));
            let value =
                Value::named_record(fields.iter().map(|it| it.0).zip(values), names.clone())?;
            return Ok(Datum { value, ..sample.clone() });
        }
        let columns = self.portal.as_ref().map_or(&[][..], |portal| portal.columns());
        let name_all = || Arc::new(columns.iter().map(|column| (&*column.name).into()).collect());
        let names = self.names.get_or_insert_with(name_all).clone();
        let checked = match &self.portal {
            Some(portal) if !row.is_empty() => Checked::Columns(portal.shared_columns()),
            _ => Checked::All,
        };
        let values = row.into_iter().chain(std::iter::repeat(Value::Null));
        let record = Value::named_record(columns.iter().map(|it| it.ty).zip(values), Some(names))?;
        let typmods =
            self.typmods.get_or_insert_with(|| columns.iter().map(|it| it.typmod).collect());
        Ok(Datum {
            fields: self.collations.clone(),
            field_typmods: Some(typmods.clone()),
            checked,
            ..Datum::new(record, Type::Record)
        })
    }
}

impl Invocation {
    /// Checks the columns of a query that gives the result. Says whether its one column is the whole of that.
    pub fn admit_columns(
        &self,
        catalog: &Catalog,
        columns: Option<&[OutputColumn]>,
    ) -> Result<bool> {
        let is_sql = self.routine.language == Language::Sql;
        let given = Vec::from_iter(columns.into_iter().flatten().map(|column| column.ty));
        let fits = |from: Type, to: Type| match is_sql {
            true => cast::allowed(from, to, CastContext::Assignment),
            false => from == to || from.is_row() && to.is_row(),
        };
        let wanted = match self.fields.clone().or_else(|| catalog.fields(self.result)) {
            Some(fields)
                if is_sql
                    && matches!(given[..], [only] if only.is_row())
                    && !matches!(&fields[..], [only] if only.ty.is_row()) =>
            {
                return Ok(true);
            }
            Some(fields) => Vec::from_iter(fields.iter().map(|field| field.ty)),
            None if self.result == Type::Record && columns.is_some() => {
                return Ok(matches!(given[..], [only] if only.is_row()));
            }
            None => vec![self.result],
        };
        let detail = match given.iter().zip(&wanted).position(|(&from, &to)| !fits(from, to)) {
            _ if columns.is_none() => {
                "The statement must be a query, or have RETURNING.".to_owned()
            }
            Some(at) => format!(
                "Returned type {} does not match expected type {} in column {}.",
                given[at],
                wanted[at],
                at + 1
            ),
            None if given.len() == wanted.len() => return Ok(!self.result.is_row()),
            None => format!(
                "Number of returned columns ({}) does not match expected column count ({}).",
                given.len(),
                wanted.len()
            ),
        };
        let error = match is_sql {
            true => Error::new(
                SqlState::INVALID_FUNCTION_DEFINITION,
                format!("return type mismatch in function declared to return {}", self.result),
            ),
            false => Error::new(
                SqlState::DATATYPE_MISMATCH,
                "structure of query does not match function result type",
            ),
        };
        Err(error.with_detail(detail))
    }
}

impl Context<'_> {
    /// The plan of a statement for variables like these. Most are found in the tenant's cache.
    async fn plan_nested(
        &mut self,
        text: &str,
        arguments: &[(&Mention, &Datum)],
        (precedence, provenance): (Precedence, Provenance),
    ) -> Result<Arc<Prepared>> {
        let suits = |known: &Variables| {
            known.precedence == precedence
                && known.provenance == provenance
                && known.all.len() == arguments.len()
                && known.all.iter().zip(arguments).all(|(it, given)| it.describes(given.0, given.1))
        };
        if let Some(plan) = self.recall_nested(text, suits) {
            return Ok(plan);
        }
        let statement = rookery_syntax::parse(text)?;
        admit_nested(&statement)?;
        let all = arguments.iter().map(|(mention, datum)| Variable::new(mention, datum)).collect();
        Box::pin(
            self.prepare_nested(&statement, Arc::new(Variables { all, precedence, provenance })),
        )
        .await
    }

    fn run_nested<'a>(
        &'a mut self,
        plan: &'a Arc<Prepared>,
        values: Vec<Value>,
    ) -> BoxFuture<'a, Result<Rows>> {
        Box::pin(async move {
            self.count_work(QUERY_WORK).await?;
            if let Class::Set { setting, local } = &plan.statement().class {
                return self.set_nested(setting, *local).map(|()| Rows::default());
            }
            self.state.nesting.returned = None;
            let outcome = self.execute(plan, values).await?;
            if self.state.nesting.has_handler {
                self.await_writes().await?;
            }
            Ok(match outcome {
                Outcome::Done(tag) => Rows { count: tag.rows, ..Rows::default() },
                Outcome::Rows(portal) => Rows {
                    portal: Some(portal),
                    collations: plan.collations.clone(),
                    volatile: plan.minds_reading_ahead().then(|| plan.clone()),
                    is_no_query: !plan.is_lazy()
                        || matches!(plan.statement().class, Class::Show(_)),
                    ..Rows::default()
                },
                _ => Rows::default(),
            })
        })
    }

    fn set_nested(&mut self, setting: &Setting, local: bool) -> Result<()> {
        let (name, value) = match setting {
            Setting::Values { name, values } => {
                (name, Some(self.session.setting_value(name, values)?))
            }
            Setting::Default(name) | Setting::Reset(Some(name)) => (name, None),
            _ => return Ok(()),
        };
        self.functions().set_setting(name, value.as_deref(), local).map(drop)
    }

    /// The value of `SELECT expression`. One that needs no transaction is computed without a statement.
    async fn evaluate_nested(
        &mut self,
        text: &str,
        arguments: &[(&Mention, &Datum)],
        (precedence, provenance): (Precedence, Provenance),
    ) -> Result<Datum> {
        let mut plan = self.plan_nested(text, arguments, (precedence, provenance)).await?;
        if plan.reads_relations() {
            plan = Box::pin(self.secure(&plan)).await?.unwrap_or(plan);
        }
        let &[OutputColumn { ty, typmod, .. }] = plan.columns().unwrap_or_default() else {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "query must return exactly one column"));
        };
        let mut values =
            SmallVec::<[Value; 4]>::from_iter(arguments.iter().map(|it| it.1.value.clone()));
        for (value, _) in values.iter_mut().zip(arguments).filter(|it| it.1.1.ty == Type::Record) {
            self.catalog().update_within(value);
        }
        self.state.nesting.returned = None;
        let value = match plan.as_expression() {
            Some(expr) => expr.eval_given(self, &values)?,
            None => {
                let mut rows = self.run_nested(&plan, values.into_vec()).await?;
                let first = rows.next(self).await?;
                if rows.next(self).await?.is_some() {
                    return Err(Error::new(
                        SqlState::CARDINALITY_VIOLATION,
                        "query returned more than one row",
                    ));
                }
                first.and_then(|mut row| row.pop()).into()
            }
        };
        self.take_turns(0).await;
        let row = plan.first_output().filter(|_| ty.element().unwrap_or(ty) == Type::Record);
        let fields = match (row, self.state.nesting.returned.take()) {
            (Some(&Expr { kind: Kind::Parameter(at), .. }), _) => arguments[at].1.fields.clone(),
            (Some(row), _) if let Some(known) = Collations::of_row(row) => known,
            (Some(row), Some(returned)) if row.as_invocation().is_some() => returned,
            (Some(row), None)
                if row.as_invocation().is_some() || row.collation.carried().is_none() =>
            {
                Collations::default()
            }
            (Some(_), _) => Collations::unknown(&value),
            (None, _) => Collations::default(),
        };
        let (field_typmods, is_literal) = match plan.first_output().map(|it| &it.kind) {
            Some(&Kind::Parameter(at)) => {
                (arguments.get(at).and_then(|it| it.1.field_typmods.clone()), false)
            }
            kind => (None, matches!(kind, Some(Kind::Constant(Value::Text(_))))),
        };
        Ok(Datum { typmod, fields, field_typmods, is_literal, ..Datum::new(value, ty) })
    }
}

impl Firing<'_> {
    /// Whether its WHEN holds.
    pub async fn is_due(&self, context: &mut Context<'_>) -> Result<bool> {
        let Some(condition) = &self.trigger.condition else { return Ok(true) };
        let mentions = Variables::OF_CONDITION.map(|name| Mention {
            label: None,
            name: name.into(),
            variable: 0,
        });
        let rows =
            [&self.old, &self.new].map(|row| Datum::new(row.clone(), Type::Row(self.table.oid.0)));
        let (text, arguments) =
            (format!("SELECT {}", condition.sql), Arguments::from_iter(mentions.iter().zip(&rows)));
        let outer = context.enter()?;
        context.state.nesting.see_as_statement();
        let truth = context
            .evaluate_nested(&text, &arguments, (Precedence::Variable, Provenance::Condition))
            .await;
        context.leave(outer);
        Ok(truth?.value == Value::Bool(true))
    }
}

fn arguments<'a>(sql: &'a Sql, tables: &'a [Mention], variables: &'a [Datum]) -> Arguments<'a> {
    let tables =
        tables.iter().filter(|it| sql.text.to_lowercase().contains(&it.name.to_lowercase()));
    sql.mentions.iter().chain(tables).map(|it| (it, &variables[it.variable])).collect()
}

impl Interpreter<'_, '_> {
    fn naming(&self, sql: &Sql) -> (Precedence, Provenance) {
        (self.program.precedence, self.call.routine.provenance_of(&sql.text))
    }

    pub async fn plan(&mut self, sql: &Sql) -> Result<Arc<Prepared>> {
        let arguments = arguments(sql, &self.tables, &self.variables);
        self.context.plan_nested(&sql.text, &arguments, self.naming(sql)).await
    }

    pub async fn evaluate(&mut self, sql: &Sql) -> Result<Datum> {
        let arguments = arguments(sql, &self.tables, &self.variables);
        self.context.evaluate_nested(&sql.text, &arguments, self.naming(sql)).await
    }

    pub async fn evaluate_as(&mut self, sql: &Sql, ty: Type) -> Result<Value> {
        let datum = self.evaluate(sql).await?;
        self.context.assigned(datum, ty, Typmod::NONE)
    }

    pub async fn holds(&mut self, condition: &Sql) -> Result<bool> {
        Ok(self.evaluate_as(condition, Type::Bool).await? == Value::Bool(true))
    }

    pub async fn query(&mut self, sql: &Sql) -> Result<Rows> {
        let plan = self.plan(sql).await?;
        let values = arguments(sql, &self.tables, &self.variables)
            .iter()
            .map(|it| it.1.value.clone())
            .collect();
        self.context.run_nested(&plan, values).await
    }

    /// Of a computed text that has several statements, it gives the rows of the last.
    pub async fn start(&mut self, source: &Source) -> Result<Rows> {
        let (script, using) = match source {
            Source::Written(sql) => return self.query(sql).await,
            Source::Computed { text, using } => (self.evaluate_as(text, Type::Text).await?, using),
        };
        let script = script.as_str().ok_or_else(|| {
            Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null")
        })?;
        let mut given = Vec::from_iter(
            self.tables.iter().map(|it| (it.clone(), self.variables[it.variable].clone())),
        );
        for (sql, number) in using.iter().zip(1..) {
            let mention = Mention { label: None, name: format!("${number}"), variable: 0 };
            given.push((mention, self.evaluate(sql).await?));
        }
        let (arguments, mut rows) =
            (Arguments::from_iter(given.iter().map(|it| (&it.0, &it.1))), Rows::default());
        for text in Vec::from_iter(rookery_syntax::split(script)) {
            rows.finish(self.context).await?;
            let plan = self
                .context
                .plan_nested(text, &arguments, (Precedence::Column, Provenance::Written))
                .await?;
            if matches!(&plan.statement().tree, Some(NodeEnum::SelectStmt(it)) if ddl::destination(it).is_some())
            {
                return Err(Error::unsupported("EXECUTE of SELECT ... INTO"));
            }
            let values = given.iter().map(|it| it.1.value.clone()).collect();
            rows = self.context.run_nested(&plan, values).await?;
        }
        Ok(rows)
    }

    pub async fn run_into(
        &mut self,
        source: &Source,
        into: &[Target],
        is_strict: bool,
    ) -> Result<()> {
        let (mut rows, is_written) =
            (self.start(source).await?, matches!(source, Source::Written(_)));
        let is_query = rows.portal.as_ref().is_some_and(|portal| portal.tag(0).command == "SELECT");
        match (into.is_empty(), rows.portal.is_some()) {
            (true, false) => {}
            (true, true) if is_written => {
                return Err(Error::new(
                    SqlState::SYNTAX_ERROR,
                    "query has no destination for result data",
                )
                .with_hint(
                    "If you want to discard the results of a SELECT, use PERFORM instead.",
                ));
            }
            (true, true) => while rows.next(self.context).await?.is_some() {},
            (false, false) => {
                let message = "INTO used with a command that cannot return data";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            (false, true) => {
                let first = rows.next(self.context).await?;
                let has_more = (is_strict || is_written && !is_query)
                    && first.is_some()
                    && rows.next(self.context).await?.is_some();
                self.note_count(&rows, is_written);
                if is_strict && first.is_none() {
                    return Err(Error::new(SqlState::NO_DATA_FOUND, "query returned no rows"));
                }
                if has_more {
                    return Err(Error::new(
                        SqlState::TOO_MANY_ROWS,
                        "query returned more than one row",
                    )
                    .with_hint("Make sure the query returns a single row, or use LIMIT 1."));
                }
                while !is_written && rows.next(self.context).await?.is_some() {}
                self.assign_row(into, rows.as_record(first.unwrap_or_default())?).await?;
            }
        }
        self.note_count(&rows, is_written);
        Ok(())
    }

    fn note_count(&mut self, rows: &Rows, sets_found: bool) {
        self.row_count = rows.count.unwrap_or(0);
        if sets_found && rows.count.is_some() {
            self.set_found(self.row_count > 0);
        }
    }

    /// A CALL or a DO. The outputs of the procedure go back into the variables that were given for them.
    pub async fn call_procedure(
        &mut self,
        sql: &Sql,
        given: &[(Option<String>, Option<Target>)],
    ) -> Result<Flow> {
        let is_resumed = self.path.pop().is_some();
        let procedure = match self.context.state.suspension.as_ref().filter(|_| is_resumed) {
            Some(suspension) => suspension.next_procedure(),
            None => self.plan(sql).await?.procedure().cloned(),
        };
        let (parameters, mut targets) =
            (procedure.iter().flat_map(|it| &it.parameters), Vec::new());
        for (at, output) in parameters.enumerate().filter(|it| it.1.mode.is_output()) {
            let named = given.iter().find(|it| it.0.as_ref() == Some(&output.name));
            let argument = named.or(given.get(at).filter(|it| it.0.is_none()));
            targets.push(argument.and_then(|it| it.1.as_ref()).ok_or_else(|| {
                let message = format!(
                    "procedure parameter \"{}\" is an output parameter but corresponding argument is not writable",
                    output.name
                );
                Error::new(SqlState::SYNTAX_ERROR, message)
            })?);
        }
        let outputs = match is_resumed {
            true => Datum::new(suspension::resume_call(self.context).await?, Type::Record),
            false => {
                // An earlier build could not go on from within a nested DO.
                self.context.state.nesting.callee_may_commit = self.may_commit
                    && (procedure.is_some() || self.context.session.format() >= Format::FIFTEEN);
                let rows = self.query(sql).await;
                self.context.state.nesting.callee_may_commit = false;
                let mut rows = rows?;
                let outputs = rows.next(self.context).await?.unwrap_or_default();
                rows.as_record(outputs)?
            }
        };
        if self.context.state.suspension.is_some() {
            return Ok(self.suspend(Place::Here));
        }
        for (position, target) in targets.into_iter().enumerate() {
            self.assign(target, outputs.field(position)).await?;
        }
        Ok(Flow::Next)
    }
}
