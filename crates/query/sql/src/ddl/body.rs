//! Checking the body of a function as it is created, so that what Rookery lacks is refused then.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_syntax::Class;
use rookery_syntax::ast::NodeEnum;
use rookery_syntax::plpgsql::{Action, Program, Sql};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::editor::Editor;
use super::routine::invalid;
use crate::bind::{Bound, Variable, Variables};
use crate::catalog::{BoundBody, DeclaredType, Form, Language, Oid, Routine, View};
use crate::expr::Expr;
use crate::prepared::describe;
use crate::routine::{self, Datum, Invocation, TRIGGER_VARIABLES};
use crate::system::Field;
use crate::{OutputColumn, tree, write};

/// What binding a statement has shown. A utility statement is not bound.
type Trial = Option<(Bound, Option<Arc<[OutputColumn]>>)>;

impl Editor<'_, '_> {
    /// Makes stored SQL of a body that was not in quotes.
    pub(super) fn bind_body(&mut self, routine: &Routine, is_return: bool) -> Result<BoundBody> {
        if routine.inputs().any(|it| it.ty.is_polymorphic()) {
            return invalid(
                "SQL function with unquoted function body cannot have polymorphic arguments",
            );
        }
        let statements = rookery_syntax::split(&routine.body).map(|text| {
            self.body_statement(routine, text).map(Arc::new).map_err(|mut error| {
                error.position = None;
                error
            })
        });
        Ok(BoundBody { statements: statements.collect::<Result<_>>()?, is_return })
    }

    fn body_statement(&mut self, routine: &Routine, text: &str) -> Result<View> {
        let statement = rookery_syntax::parse(text)?;
        let tree = tree::given(statement.tree.as_ref())?;
        match tree {
            NodeEnum::SelectStmt(select) if super::destination(select).is_none() => {}
            NodeEnum::InsertStmt(_)
            | NodeEnum::UpdateStmt(_)
            | NodeEnum::DeleteStmt(_)
            | NodeEnum::MergeStmt(_) => {}
            _ => {
                let command = super::leading_words(text);
                return Err(Error::unsupported(format!(
                    "{command} in an unquoted SQL function body"
                )));
            }
        }
        let view = View {
            oid: Oid::HEAD,
            schema: routine.schema,
            name: routine.name.clone(),
            sql: super::formula::statement_text(tree)?,
            search_path: self.context.search_path().to_vec(),
            columns: Vec::new(),
            sources: Vec::new(),
            comment: None,
        };
        let form = Form::Statement(routine, &view);
        let mut binder = self.binder().for_form(&form);
        binder.statement(&form, &view.sql)?;
        let sources = self.sources_of(tree, &binder.finish()?)?;
        Ok(View { sql: self.stored_statement(&view.sql, &form)?, sources, ..view })
    }

    /// A dump turns `check_function_bodies` off, since its functions come before their tables. Even then,
    /// what is not supported is refused.
    pub(super) fn check_body(&self, routine: &Arc<Routine>) -> Result<()> {
        if (routine.language, routine.result) == (Language::Sql, DeclaredType::TRIGGER) {
            return invalid("SQL functions cannot return type trigger");
        }
        let is_strict =
            self.context.session.setting("check_function_bodies").is_none_or(|it| it == "on");
        let judge = |outcome: Result<()>, is_binding: bool| match outcome {
            Err(mut error)
                if is_strict && is_binding || error.state == SqlState::FEATURE_NOT_SUPPORTED =>
            {
                error.position = None;
                Err(error.with_context(format!(
                    "compilation of {} \"{}\"",
                    routine.noun(),
                    routine.name
                )))
            }
            _ => Ok(()),
        };
        let program = match routine::compile(routine) {
            Ok(program) => program,
            Err(error) => return judge(Err(error), true),
        };
        judge(admit_returns(routine, &program), true)?;
        let (variables, declared) = self.variables_of(routine, &program);
        judge(declared, true)?;
        let is_sql =
            routine.language == Language::Sql && !routine.inputs().any(|it| it.ty.is_polymorphic());
        let mut columns = None;
        for sql in &program.queries {
            let trial = self.try_binding(routine, sql, &program, &variables);
            judge(trial.map(|trial| columns = trial.and_then(|it| it.1)), is_sql)?;
        }
        match routine.result {
            DeclaredType::Type(result) if is_sql && result != Type::Void => {
                let fields = Vec::from_iter(
                    routine
                        .outputs()
                        .filter_map(|it| Some(Field::new(&it.name, it.ty.concrete()?))),
                );
                let fields =
                    Some(fields).filter(|it| it.len() > usize::from(!routine.is_procedure));
                let call = Invocation {
                    routine: routine.clone(),
                    types: Vec::new(),
                    result,
                    fields,
                    collation: None,
                };
                judge(call.admit_columns(&self.catalog, columns.as_deref()).map(drop), true)
            }
            _ => Ok(()),
        }
    }

    /// Those whose types are known before it runs, and the first error in a declaration.
    fn variables_of(
        &self,
        routine: &Routine,
        program: &Program,
    ) -> (Vec<Option<Type>>, Result<()>) {
        let mut types = Vec::from_iter(routine.parameters.iter().map(|it| it.ty.concrete()));
        types.extend(routine::has_result_variable(routine).then_some(None));
        if routine.result == DeclaredType::TRIGGER {
            types.extend(TRIGGER_VARIABLES.map(|it| Some(it.1)));
        }
        types.push(Some(Type::Bool));
        let mut outcome = Ok(());
        for variable in &program.variables[types.len()..] {
            let trial = variable
                .ty
                .as_ref()
                .map_or(Ok(None), |sql| self.try_binding(routine, sql, program, &types));
            let columns = trial.as_ref().ok().and_then(|it| it.as_ref()?.1.as_ref());
            types.push(columns.and_then(|it| Some(it.first()?.ty)));
            outcome = outcome.and(trial.map(drop));
        }
        (types, outcome)
    }

    /// Nothing is learnt of a statement that has a variable of unknown type.
    fn try_binding(
        &self,
        routine: &Routine,
        sql: &Sql,
        program: &Program,
        types: &[Option<Type>],
    ) -> Result<Trial> {
        let statement = rookery_syntax::parse(&sql.text)?;
        routine::admit_nested(&statement)?;
        let known = sql.mentions.iter().filter_map(|it| {
            Some(Variable::new(it, &Datum::new(Value::Null, types[it.variable]?)))
        });
        let variables = Arc::new(Variables {
            all: known.collect(),
            precedence: program.precedence,
            provenance: routine.provenance_of(&sql.text),
        });
        let mut binder = self.binder().with_variables(Some(variables.clone()));
        let outputs = match tree::given(statement.tree.as_ref())? {
            _ if variables.all.len() < sql.mentions.len() => return Ok(None),
            NodeEnum::SelectStmt(select) if super::destination(select).is_none() => {
                binder.query(select, &[])?.outputs
            }
            tree @ (NodeEnum::InsertStmt(_)
            | NodeEnum::UpdateStmt(_)
            | NodeEnum::DeleteStmt(_)
            | NodeEnum::MergeStmt(_)) => write::bind(&mut binder, tree)?.outputs().to_vec(),
            NodeEnum::CallStmt(_) | NodeEnum::ExplainStmt(_) => return Ok(None),
            tree if statement.class == Class::Run && super::command(tree).is_none() => {
                return Err(Error::unsupported(super::leading_words(&sql.text)));
            }
            _ => return Ok(None),
        };
        Ok(Some((binder.finish()?, outputs.first().map(|_| describe(&outputs)))))
    }

    /// For a check, an index or a generated column: no function that it comes to may name a table.
    pub fn admit_immediate(&self, expr: &Expr) -> Result<()> {
        let (mut unseen, mut seen) = (expr.routines(), BTreeSet::<Oid>::new());
        while let Some(routine) = unseen.pop() {
            if !seen.insert(routine.oid) {
                continue;
            }
            let program = routine::compile(routine)?;
            let (variables, _) = self.variables_of(routine, &program);
            let declarations = Vec::from_iter(
                program.variables.iter().filter_map(|it| Some(&it.ty.as_ref()?.text)),
            );
            for sql in program.queries.iter().filter(|sql| !declarations.contains(&&sql.text)) {
                let Ok(Some((bound, _))) = self.try_binding(routine, sql, &program, &variables)
                else {
                    continue;
                };
                if bound.uses_tables || bound.moves_sequences {
                    return Err(routine::cannot_wait());
                }
                unseen.extend(bound.relations.iter().filter_map(|&oid| self.catalog.routine(oid)));
            }
        }
        Ok(())
    }
}

/// Each RETURN must suit what the function gives.
pub(super) fn admit_returns(routine: &Routine, program: &Program) -> Result<()> {
    let has_outputs = routine.outputs().next().is_some();
    let takes_no_value = has_outputs || routine.returns_set || routine.result == DeclaredType::VOID;
    for step in program.steps() {
        let (state, message) = match step.action {
            Action::Return(Some(_)) if routine.is_procedure => {
                (SqlState::SYNTAX_ERROR, "RETURN cannot have a parameter in a procedure")
            }
            Action::Return(Some(_)) if takes_no_value => (
                SqlState::DATATYPE_MISMATCH,
                "RETURN cannot have a parameter in a function that returns void or a set, or has OUT parameters",
            ),
            Action::Return(None) if !takes_no_value => {
                (SqlState::SYNTAX_ERROR, "missing expression at or near \";\"")
            }
            Action::ReturnNext(_) | Action::ReturnQuery(_) if !routine.returns_set => (
                SqlState::DATATYPE_MISMATCH,
                "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function",
            ),
            Action::ReturnNext(Some(_)) if has_outputs => (
                SqlState::DATATYPE_MISMATCH,
                "RETURN NEXT cannot have a parameter in function with OUT parameters",
            ),
            Action::ReturnNext(None) if !has_outputs => {
                (SqlState::SYNTAX_ERROR, "RETURN NEXT must have a parameter")
            }
            _ => continue,
        };
        return Err(Error::new(state, message));
    }
    Ok(())
}
