//! Calls of a tenant's own aggregates. A built-in one gathers each group's arguments, and so serves DISTINCT,
//! ORDER BY, FILTER and windows. Its result is then folded by the next stage, where a function can be called.

use std::sync::Arc;

use rookery_function::{Choice, choose, instantiate, resolve_function};
use rookery_syntax::ast::FuncCall;
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::Binder;
use crate::catalog::{Aggregation, DeclaredType, Oid};
use crate::expr::{Collation, Expr, Fold, Op};
use crate::{ddl, system, tree};

/// The built-in aggregate that gathers the arguments.
pub(super) const GATHERER: &str = "_pg_rows";

impl Binder<'_> {
    pub(super) fn own_aggregate<T>(
        &mut self,
        node: &FuncCall,
        aggregation: &Aggregation,
        choice: &Choice<'_, T>,
        arguments: Vec<Expr>,
    ) -> Result<Expr> {
        if node.agg_within_group || !choice.positions.is_sorted() {
            let message = "this aggregate takes neither WITHIN GROUP nor named arguments";
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let arguments = self.convert_all(arguments, &choice.arguments)?;
        let collation = Collation::of(&arguments);
        let ty = instantiate(aggregation.state.pattern(), Type::Unknown, choice.element)?;
        let initial =
            Expr::constant(aggregation.initial.as_ref().map(Value::text).into(), Type::Text);
        let initial = self.coerce(initial, ty, CastContext::Explicit)?;
        let all = [&[Expr::null(ty).collated(collation)], &arguments[..]].concat();
        let (step, is_strict) = self.aggregate_part(aggregation.step, &all)?;
        // The step may have become strict since the aggregate was made.
        if is_strict && aggregation.initial.is_none() {
            let first = arguments.first().map(|it| DeclaredType::Type(it.ty));
            ddl::aggregate::require_first_state(first, DeclaredType::Type(ty))?;
        }
        let extra = if aggregation.has_extra { arguments.len() } else { 0 };
        let finish =
            aggregation.finish.map(|it| self.aggregate_part(it, &all[..=extra])).transpose()?;
        let rows = match &node.over {
            Some(window) => self.window_call(GATHERER, node, window, Some(arguments))?,
            None => self.aggregate(node, Some(arguments))?,
        };
        let fold = Fold { step, is_strict, finish: finish.map(|it| it.0), extra };
        let level = self.level_of(&rows.slots());
        let folded = Expr::apply(Op::Fold(Arc::new(fold)), vec![rows, initial], choice.result);
        // However often it is mentioned, it is computed once.
        let new = self.new_slot();
        let folds = match node.over {
            Some(_) => &mut self.scope_mut().window_folds,
            None => &mut self.scopes[level].folds,
        };
        let same = folds.iter().find(|it| it.1 == folded).map(|it| it.0);
        folds.extend(same.is_none().then_some((new, folded)));
        Ok(Expr::slot(same.unwrap_or(new), choice.result).collated(collation))
    }

    /// What calls a function with values like `arguments`, and whether that is strict.
    fn aggregate_part(&mut self, function: Oid, arguments: &[Expr]) -> Result<(Op, bool)> {
        let types = Vec::from_iter(arguments.iter().map(|it| it.ty));
        let Some(own) = self.catalog.routine(function).cloned() else {
            let call = resolve_function(&tree::given(system::procedure(function))?.name, &types)?;
            let call = self.under_collation(call, arguments)?;
            let is_strict = call.is_strict();
            return Ok((call.into(), is_strict));
        };
        let signature = own.signature(false);
        let choice = choose(&own.name, [&signature], &types)?;
        let call = self.invocation(&own, &choice, arguments.to_vec(), false)?;
        self.rely_on(own.uses());
        self.note_running(&own);
        Ok((tree::given(call.as_apply())?.0.clone(), own.is_strict))
    }
}
