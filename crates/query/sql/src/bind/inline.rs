//! Putting the body of a function in place of its call, as PostgreSQL does, so that a condition can use an index.
//!
//! That is done only in conditions, and only for a function in SQL that selects one expression of its arguments.

use std::sync::Arc;

use rookery_syntax::ast::NodeEnum;
use rookery_value::{Type, Typmod};

use super::{Binder, Clause, Variables};
use crate::catalog::privilege::EXECUTE;
use crate::catalog::{Index, Language, ParameterMode, Routine};
use crate::expr::{Expr, Kind, SlotSet};
use crate::plan::is_null;
use crate::system::Names;

/// For one statement, with those within bodies.
pub(super) const INLINED_MAX: usize = 64;
const BODY_BYTES_MAX: usize = 4 << 10;
const INLINED_SIZE_MAX: u32 = 500;
/// What a body counts for in the depth of the statement.
const BODY_DEPTH: usize = 100;

impl Binder<'_> {
    /// What `call` computes, if that can stand in its place.
    pub(super) fn inlined(&mut self, call: &Expr) -> Option<Expr> {
        let (routine, arguments) = (&call.as_invocation()?.routine, call.as_apply()?.1);
        let is_plain = |it: &Expr| it.own_collation(self.catalog).is_none();
        let is_condition = matches!(self.scope().clause, Clause::Where | Clause::JoinOn);
        if !(self.is_for_a_run() && (is_condition || self.is_inlining))
            || !arguments.iter().all(|it| it.is_pure() && !it.is_volatile() && is_plain(it))
            || !self.can_inline(routine)
        {
            return None;
        }
        self.inlines_left = self.inlines_left.checked_sub(1)?;
        let body = self.inlined_body(routine, call.ty)?;
        let with = |value: &dyn Fn(usize) -> Option<Expr>| {
            let places = 0..arguments.len() * Variables::PER_PARAMETER;
            body.replacing(&Vec::from_iter(places.filter_map(|at| {
                let parameter = Expr::new(Kind::Parameter(at), Type::Unknown);
                Some((parameter, value(at / Variables::PER_PARAMETER)?))
            })))
        };
        let is_strict_in = |number: usize| {
            is_null(&with(&|at| (at == number).then(|| Expr::null(Type::Unknown))), &SlotSet::new())
        };
        let inlined = with(&|at| Some(arguments[at].clone()));
        (inlined.size() <= INLINED_SIZE_MAX
            && inlined.own_collation(self.catalog).is_none()
            && (!routine.is_strict || (0..arguments.len()).all(is_strict_in)))
        .then(|| inlined.with_typmod(Typmod::NONE).declared_as(None))
    }

    fn can_inline(&self, routine: &Routine) -> bool {
        let is_simple = |ty: Option<Type>| {
            ty.is_some_and(|ty| !ty.is_row() && self.catalog.domain_of(ty).is_none())
        };
        let formulas = self.catalog.tables().flat_map(|it| &it.indexes).flat_map(Index::formulas);
        routine.language == Language::Sql
            && !(routine.returns_set || routine.is_procedure || routine.is_security_definer)
            && routine.settings.is_empty()
            && is_simple(routine.result.concrete())
            && (routine.parameters.iter())
                .all(|it| it.mode == ParameterMode::In && is_simple(it.ty.concrete()))
            && self.catalog.allows(self.authority.current_user, routine.oid, None, EXECUTE)
            // An index has the call itself.
            && formulas.flat_map(|it| it.enumerations()).all(|oid| oid != routine.oid)
    }

    /// It is bound as it would be when it runs, with parameters for its arguments. An error is left for a run to meet.
    fn inlined_body(&mut self, routine: &Routine, result: Type) -> Option<Expr> {
        let (text, label) = match routine.bound_body.as_ref().map(|it| &it.statements[..]) {
            None => (&routine.body, &routine.name),
            Some([only]) => (&only.sql, &only.name),
            Some(_) => return None,
        };
        let statement = rookery_syntax::parse(Some(text).filter(|it| it.len() <= BODY_BYTES_MAX)?);
        let statement = statement.ok()?;
        let Some(NodeEnum::SelectStmt(select)) = &statement.tree else { return None };
        if !select.from_clause.is_empty() || select.into_clause.is_some() {
            return None;
        }
        let mut variables = Arc::into_inner(Variables::of_parameters(routine, label))?;
        variables.provenance = routine.provenance_of(text);
        let Binder { catalog, search_path, lookups, database, format, .. } = *self;
        let role = self.authority.current_user;
        let has_catalog_first = self.has_catalog_first;
        let names =
            Names { catalog, search_path, lookups, database, format, role, has_catalog_first };
        let mut binder =
            Binder::new(names, &[]).with_literals_after(0).with_variables(Some(variables.into()));
        (binder.authority.is_enforced, binder.is_inlining) = (true, true);
        (binder.depth, binder.inlines_left) = (self.depth + BODY_DEPTH, self.inlines_left);
        let query = binder.query(select, &[result]);
        self.inlines_left = binder.inlines_left;
        let (query, bound) = (query.ok()?, binder.finish().ok()?);
        let body = query.as_expression(&bound)?;
        let is_harmless = !(bound.effects || bound.is_volatile || bound.denial.is_some());
        (is_harmless && body.ty == result && body.volatility() <= routine.volatility).then(|| {
            self.rely_on(bound.relations.iter().copied());
            body.clone()
        })
    }
}

impl crate::plan::Query {
    /// If it only selects one value, which is computed from its parameters without waiting.
    pub(crate) fn as_expression(&self, bound: &super::Bound) -> Option<&Expr> {
        let is_bare = matches!(&self.plan.step, crate::plan::Step::Values(it) if it.rows.len() == 1)
            && bound.shape.slots == 0
            && bound.literals.is_empty();
        match &self.outputs[..] {
            [only] if is_bare && only.expr.is_pure() => Some(&only.expr),
            _ => None,
        }
    }
}
