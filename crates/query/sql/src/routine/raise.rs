//! Raising errors, catching them, and saying where they were.

use rookery_syntax::plpgsql::{self, Action, Block, Diagnostic, Raise, Source, Sql, Target};
use rookery_value::{Error, ErrorKind, Notice, Report, Result, Severity, SqlState, Type, Value};

use super::Datum;
use super::interpreter::{Flow, Interpreter};
use super::suspension::Place;
use crate::catalog::{Language, Oid};

/// The routine of an error that RAISE gave, as in PostgreSQL.
const RAISED: &str = "exec_stmt_raise";
/// A context names no more callers once it is this long.
const CONTEXT_BYTES_MAX: usize = 8 << 10;
/// The arguments and options of one RAISE, as text. They must fit in an answer.
const RAISED_BYTES_MAX: usize = 120 << 20;

impl<'a> Interpreter<'a, '_> {
    /// Runs a block that has handlers, under a savepoint unless it can have nothing to undo.
    pub async fn attempt(&mut self, block: &'a Block) -> Result<Flow> {
        // Its handlers must get the errors of its own writes, and of no others.
        self.context.await_writes().await?;
        let settings = self.context.session.save_settings();
        let count = usize::from(self.context.state.nesting.admits_writes());
        let savepoint = self.context.savepoints(count, None).pop();
        let began = self.context.state.routine_work;
        let had_handler = std::mem::replace(&mut self.context.state.nesting.has_handler, true);
        let mut outcome = self.steps(&block.body).await;
        self.context.state.nesting.has_handler = had_handler;
        if outcome.is_ok() {
            outcome = self.context.await_writes().await.and(outcome);
        }
        let masked = match outcome {
            Ok(flow) => {
                savepoint.inspect(|savepoint| self.context.release(savepoint));
                return Ok(flow);
            }
            Err(error) => error,
        };
        let error = masked.clone().unmasked();
        let catches = |condition: &Option<SqlState>| match *condition {
            None => ![SqlState::ASSERT_FAILURE, SqlState::QUERY_CANCELED].contains(&error.state),
            Some(state) if state.as_str().ends_with("000") => state.class() == error.state.class(),
            Some(state) => state == error.state,
        };
        let handler =
            block.handlers.iter().position(|handler| handler.conditions.iter().any(catches));
        let Some(handler) = handler.filter(|_| self.can_go_on_after(&masked)) else {
            return Err(masked);
        };
        // The handler learns of the error, and so of what that has read.
        self.context.lock_lookups(None).await?;
        if let Some(savepoint) = &savepoint {
            self.context.rollback_to(savepoint);
            self.context.release(savepoint);
        }
        self.context.change_settings(|it| it.restore_settings(settings));
        self.context.follow_search_path();
        self.cursors.retain(|_, cursor| cursor.opened <= began);
        let error = self.placed(error);
        self.variables[block.state] = Datum::new(error.state.as_str(), Type::Text);
        self.variables[block.state + 1] = Datum::new(&*error.message, Type::Text);
        self.handle(block, handler, error).await
    }

    pub async fn handle(&mut self, block: &'a Block, handler: usize, error: Error) -> Result<Flow> {
        let outer = self.caught.replace(error);
        let flow = self.steps(&block.handlers[handler].body).await;
        match (flow, std::mem::replace(&mut self.caught, outer)) {
            (Ok(Flow::Suspend), Some(error)) => Ok(self.suspend(Place::Handler(handler, error))),
            (flow, _) => flow,
        }
    }

    /// A conflict, a fault, a cancellation or the end of a budget ends the whole statement.
    fn can_go_on_after(&self, error: &Error) -> bool {
        let is_fatal = error.abort_cause().is_some()
            || error.is(ErrorKind::Uncatchable)
            || matches!(error.state.class(), "08" | "40" | "53" | "57" | "58" | "RK" | "XX")
            || error.state == SqlState::LOCK_NOT_AVAILABLE
                && self.context.state.nesting.is_read_only;
        (error.state == SqlState::MASKED || !is_fatal) && !self.context.is_out_of_work()
    }

    pub fn caught(&self) -> Result<&Error> {
        self.caught.as_ref().ok_or_else(|| {
            Error::new(
                SqlState::STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
                "this statement cannot be used outside an exception handler",
            )
        })
    }

    /// Adds this call to the error's context.
    pub fn placed(&self, error: Error) -> Error {
        let mut error = self.context.polish(error, "");
        error.position = None;
        error.context = Some(match error.context.take() {
            None => self.place(),
            Some(inner) if inner.len() > CONTEXT_BYTES_MAX => inner,
            Some(inner) if matches!(self.step, Some(step) if matches!(step.action, Action::Reraise)) => {
                inner
            }
            Some(inner) => format!("{inner}\n{}", self.place()),
        });
        error
    }

    fn place(&self) -> String {
        let routine = &self.call.routine;
        let name = match routine.oid {
            Oid::HEAD => routine.name.clone(),
            _ => self.context.names().routine_signature(routine),
        };
        match (routine.language, self.step) {
            (Language::Sql, step) => format!(
                "SQL function \"{}\" statement {}",
                routine.name,
                step.map_or(1, |it| it.line)
            ),
            (Language::Plpgsql, None) => format!("PL/pgSQL function {name}"),
            (Language::Plpgsql, Some(step)) => {
                format!("PL/pgSQL function {name} line {} at {}", step.line, title(&step.action))
            }
        }
    }

    async fn text(&mut self, sql: &Sql) -> Result<Option<String>> {
        let Datum { value, ty, .. } = self.evaluate(sql).await?;
        Ok((!value.is_null()).then(|| self.context.text_of(&value, ty)))
    }

    pub async fn raise(&mut self, raise: &Raise) -> Result<()> {
        let (mut condition, mut message) = (raise.condition.clone(), raise.format.first().cloned());
        let mut bytes = 0;
        let mut admit = |text: Option<String>| {
            bytes += text.as_ref().map_or(0, String::len);
            if bytes > RAISED_BYTES_MAX {
                let message = format!("RAISE can report at most {} MiB", RAISED_BYTES_MAX >> 20);
                return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            Ok(text)
        };
        for (argument, piece) in raise.arguments.iter().zip(raise.format.iter().skip(1)) {
            let text = admit(self.text(argument).await?)?;
            message.get_or_insert_default().extend([text.as_deref().unwrap_or("<NULL>"), piece]);
        }
        let mut error = Error::new(SqlState::RAISE_EXCEPTION, "").with_routine(RAISED);
        for (part, sql) in &raise.options {
            let text = admit(self.text(sql).await?)?.ok_or_else(|| {
                Error::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "RAISE statement option cannot be null",
                )
            })?;
            let is_repeated = match part {
                Diagnostic::State => {
                    let named = || plpgsql::conditions_named(&text).map(|states| states[0]);
                    condition
                        .replace((SqlState::parse(&text).map_or_else(named, Ok)?, text))
                        .is_some()
                }
                Diagnostic::Message => message.replace(text).is_some(),
                _ => optional_part(&mut error, *part)
                    .is_some_and(|part| part.replace(text).is_some()),
            };
            if is_repeated {
                return Err(Error::new(SqlState::SYNTAX_ERROR, "RAISE option already specified"));
            }
        }
        let (state, name) = condition.unzip();
        error.state = state.filter(|&it| it != SqlState::SUCCESSFUL_COMPLETION).unwrap_or(
            match raise.severity {
                None => SqlState::RAISE_EXCEPTION,
                Some(Severity::Warning) => SqlState::WARNING,
                Some(_) => SqlState::SUCCESSFUL_COMPLETION,
            },
        );
        error.message = message.or(name).unwrap_or_else(|| error.state.to_string());
        let Some(severity) = raise.severity else { return Err(error.masked()) };
        let report = Report { context: Some(self.place()), ..Report::clone(&error) };
        self.context.session.notify(Notice { severity, report });
        Ok(())
    }

    pub async fn assert(&mut self, condition: &Sql, message: Option<&Sql>) -> Result<()> {
        let setting = self.context.session.setting("plpgsql.check_asserts");
        if setting.and_then(|it| rookery_value::text::parse_bool(&it)) == Some(false)
            || self.holds(condition).await?
        {
            return Ok(());
        }
        let message = match message {
            Some(message) => self.text(message).await?,
            None => None,
        };
        Err(Error::new(SqlState::ASSERT_FAILURE, message.as_deref().unwrap_or("assertion failed")))
    }

    pub async fn diagnose(&mut self, items: &[(Target, Diagnostic)]) -> Result<()> {
        for (target, item) in items {
            let text = match item {
                Diagnostic::RowCount => self.row_count.to_string(),
                Diagnostic::CallStack => self.place(),
                Diagnostic::State => self.caught()?.state.to_string(),
                Diagnostic::Message => self.caught()?.message.clone(),
                _ => optional_part(&mut self.caught()?.clone(), *item)
                    .and_then(Option::take)
                    .unwrap_or_default(),
            };
            self.assign(target, Datum::new(Value::text(text), Type::Text)).await?;
        }
        Ok(())
    }
}

fn optional_part(report: &mut Report, part: Diagnostic) -> Option<&mut Option<String>> {
    Some(match part {
        Diagnostic::Detail => &mut report.detail,
        Diagnostic::Hint => &mut report.hint,
        Diagnostic::Context => &mut report.context,
        Diagnostic::Schema => &mut report.schema,
        Diagnostic::Table => &mut report.table,
        Diagnostic::Column => &mut report.column,
        Diagnostic::Constraint => &mut report.constraint,
        _ => return None,
    })
}

/// What a context calls a statement.
fn title(action: &Action) -> &'static str {
    match action {
        Action::Block(_) => "statement block",
        Action::Assign(..) => "assignment",
        Action::Choose { subject: None, otherwise: Some(_), .. } => "IF",
        Action::Choose { .. } => "CASE",
        Action::Loop { .. } => "LOOP",
        Action::Leave { continues: true, .. } => "CONTINUE",
        Action::Leave { .. } => "EXIT",
        Action::Return(_) => "RETURN",
        Action::ReturnNext(_) => "RETURN NEXT",
        Action::ReturnQuery(_) => "RETURN QUERY",
        Action::Raise(_) | Action::Reraise => "RAISE",
        Action::Assert { .. } => "ASSERT",
        Action::Run { source: Source::Computed { .. }, .. } => "EXECUTE",
        Action::Run { .. } | Action::Result(_) => "SQL statement",
        Action::Perform(_) => "PERFORM",
        Action::Call(..) => "CALL",
        Action::Diagnose(_) => "GET DIAGNOSTICS",
        Action::Open(_) => "OPEN",
        Action::Fetch { .. } => "FETCH",
        Action::Close(_) => "CLOSE",
        Action::EndTransaction { commits: true } => "COMMIT",
        Action::EndTransaction { .. } => "ROLLBACK",
    }
}
