//! Collations other than that of bytes. They exist only here: wherever order matters, the binder puts a text's
//! sort key in its place, so `a < b` becomes `_pg_sort_key(a, 'sv') < _pg_sort_key(b, 'sv')`.
//! Equality is that of bytes under every collation, so grouping, joins and uniqueness need no key.

use rookery_function::{Call, Comparison, resolve_named};
use rookery_syntax::ast::{self, Node};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type};

use super::{Binder, Clause, require_collatable};
use crate::catalog::Oid;
use crate::expr::{Collation, Expr, Op};
use crate::plan::SortKey;
use crate::tree;

impl<'a> Binder<'a> {
    pub fn collation_at(&mut self, path: &[Node]) -> Result<Oid> {
        self.catalog.require_collation(tree::names(path).pop().unwrap_or_default(), self.lookups)
    }

    pub(super) fn collate(&mut self, collate: &ast::CollateClause) -> Result<Expr> {
        let collation = Collation::new(self.collation_at(&collate.collname)?);
        let expr = self.child(&collate.arg)?;
        if expr.ty != Type::Unknown {
            require_collatable(expr.ty)?;
        }
        Ok(expr.collated(collation.explicit()))
    }

    /// The one that these are ordered by, unless that is by bytes.
    pub fn locale_of(&self, exprs: &[Expr]) -> Result<Option<&'a str>> {
        let has_text = |ty: Type| ty.is_string() || ty.is_row();
        let collation = Collation::of(exprs);
        match collation.oid() {
            _ if !exprs.iter().any(|it| has_text(it.ty.element().unwrap_or(it.ty))) => Ok(None),
            Some(oid) => Ok(self.catalog.locale(oid)),
            None if collation.is_explicit => Err(Error::new(
                SqlState::COLLATION_MISMATCH,
                "collation mismatch between explicit collations",
            )),
            None => Err(rookery_function::indeterminate_collation()),
        }
    }

    /// Whether these are texts whose collations conflict. As in PostgreSQL, that is an error only once some are compared.
    pub(super) fn lacks_collation(&self, exprs: &[Expr]) -> bool {
        Collation::of(exprs) == Collation::UNKNOWN && exprs.iter().all(|it| it.ty.is_string())
    }

    /// What the parameters and variables of a tenant's own function take.
    pub(super) fn collation_of_call(&self, arguments: &[Expr]) -> Result<Option<Collation>> {
        let collation = Collation::of(arguments).for_text();
        // Stored indexes hold what such a call computes under the database's collation.
        let is_dropped = collation.is_c()
            && self.scope().clause == Clause::Index
            && self.catalog.locale(Oid::DEFAULT_COLLATION).is_none();
        if is_dropped && !self.names().is_of_stored_text() {
            return Err(Error::unsupported(
                "in an index, passing text of the collation \"C\" to a function of one's own",
            )
            .with_hint("Give the argument COLLATE \"default\", in queries too."));
        }
        Ok(collation.carried().filter(|_| !is_dropped))
    }

    pub(super) fn collated_order(&self, order: &[SortKey]) -> Result<Vec<SortKey>> {
        let collated = |key: &SortKey| {
            let exprs = vec![key.expr.clone()];
            // It may never run, as under LIMIT 0.
            let expr = match self.lacks_collation(&exprs) {
                true => uncollated(exprs)?,
                false => self.sort_keys(exprs)?.remove(0),
            };
            Ok(SortKey { expr, ..*key })
        };
        order.iter().map(collated).collect()
    }

    /// What stands for these when they are ordered against each other.
    fn sort_keys(&self, mut exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        if exprs.iter().any(|it| self.has_collated_fields(it)) {
            return self.rows_of_keys(exprs, Self::sort_keys);
        }
        if exprs.iter().any(|it| has_own_order(it.ty)) {
            return exprs.into_iter().map(|it| internal_call("_pg_order_key", vec![it])).collect();
        }
        let locale = self.locale_of(&exprs)?;
        if exprs.iter().all(|it| self.may_need_order_keys(it)) {
            exprs = exprs.into_iter().map(|it| self.with_order_keys(it)).collect::<Result<_>>()?;
        }
        match locale {
            Some(locale) => {
                exprs.into_iter().map(|it| localized("_pg_sort_key", it, locale)).collect()
            }
            None => Ok(exprs),
        }
    }

    /// The same, but that texts whose collations conflict stay as they are, and no others do.
    fn keys_around_conflict(&self, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        match self.sort_keys(exprs.clone()) {
            Ok(keys) => {
                keys.into_iter().map(|it| internal_call("_pg_order_key", vec![it])).collect()
            }
            Err(error) if error.state != SqlState::INDETERMINATE_COLLATION => Err(error),
            Err(_) if exprs[0].ty.is_row() => self.rows_of_keys(exprs, Self::keys_around_conflict),
            Err(_) => Ok(exprs),
        }
    }

    fn rows_of_keys(
        &self,
        rows: Vec<Expr>,
        keys_of: fn(&Self, Vec<Expr>) -> Result<Vec<Expr>>,
    ) -> Result<Vec<Expr>> {
        let is_written = |row: &Expr| matches!(row.as_apply(), Some((Op::Row { .. }, _)));
        // Any other row is computed once for each field.
        let parts = |row| self.parts(row).filter(|_| is_written(row) || !row.is_volatile());
        let mut fields = rows
            .iter()
            .map(parts)
            .collect::<Option<Vec<_>>>()
            .filter(|all| all.iter().all(|it| it.len() == all[0].len()))
            .ok_or_else(unordered_rows)?;
        for at in 0..fields[0].len() {
            let keys = keys_of(self, fields.iter().map(|it| it[at].clone()).collect())?;
            fields.iter_mut().zip(keys).for_each(|(row, key)| row[at] = key);
        }
        let keyed = |(row, keys)| match is_written(&row) {
            true => Expr::row(keys),
            false => Expr::row(keys).unless_null(row),
        };
        Ok(rows.into_iter().zip(fields).map(keyed).collect())
    }

    /// The fields of a row that is written out, or whose type has a name.
    pub(super) fn parts(&self, row: &Expr) -> Option<Vec<Expr>> {
        if let Some((Op::Row { .. }, fields)) =
            row.as_nullable_row().map_or(row, |it| it.0).as_apply()
        {
            return Some(fields.to_vec());
        }
        let fields = self.catalog.fields(row.ty)?;
        Some(fields.iter().enumerate().map(|(at, it)| it.of(row, (at, fields.len()))).collect())
    }

    /// Whether it is a row, or an array of rows, with a field that is not ordered as the database is.
    pub(super) fn has_collated_fields(&self, expr: &Expr) -> bool {
        let ty = expr.ty.element().unwrap_or(expr.ty);
        if !ty.is_row() {
            return false;
        }
        let usual = self.catalog.locale(Oid::DEFAULT_COLLATION);
        let differs = |field: &Expr| {
            field.collation.oid().is_none_or(|it| self.catalog.locale(it) != usual)
                || self.has_collated_fields(field)
        };
        match self.parts(expr).or_else(|| self.parts(&Expr::null(ty))) {
            Some(fields) => fields.iter().any(differs),
            None => expr.collation.within.icu || expr.collation.within.bytes && usual.is_some(),
        }
    }

    /// An operator, with its operands as it must take them.
    pub(super) fn collated_operation(&self, call: Call, mut operands: Vec<Expr>) -> Result<Expr> {
        let orders =
            !matches!(call.comparison(), None | Some(Comparison::Equal | Comparison::NotEqual))
                && !call.name().contains(['~', '*']);
        // What earlier builds stored compares their text.
        if orders && has_own_order(call.arguments[0]) {
            if self.view.is_none() && !self.names().is_of_stored_text() {
                return Err(Error::unsupported(format!(
                    "{} of {}",
                    call.name(),
                    call.arguments[0].name()
                )));
            }
        } else if orders && self.lacks_collation(&operands) {
            return uncollated(operands);
        } else if orders {
            operands = match self.sort_keys(operands.clone()) {
                Err(error) if error.state == SqlState::INDETERMINATE_COLLATION => {
                    let keys = self.keys_around_conflict(operands)?;
                    return internal_call(&format!("_pg_uncollated_{}", call.name()), keys);
                }
                keys => keys?,
            };
        }
        let ty = call.result;
        Ok(Expr::apply(self.under_collation(call, &operands)?.into(), operands, ty))
    }

    /// For picking the least or the greatest. If it has replaced them by keys, it gives what [`Binder::untagged`] needs.
    pub(super) fn tag(&self, exprs: &mut [Expr]) -> Result<Option<Expr>> {
        if exprs.iter().any(|it| self.has_collated_fields(it)) {
            return Err(unordered_rows());
        }
        self.refuse_pick_by_order_keys(exprs)?;
        let like = Expr::null_like(exprs);
        let Some(locale) = self.locale_of(exprs)? else { return Ok(None) };
        let function = match like.ty {
            Type::Bpchar | Type::Citext => "_pg_tagged",
            ty if ty.is_string() => "_pg_sort_key",
            _ => {
                return Err(Error::unsupported(
                    "the least or the greatest array or row under an ICU collation",
                ));
            }
        };
        for expr in exprs {
            *expr = localized(function, expr.clone(), locale)?;
        }
        Ok(Some(like))
    }

    /// Has GREATEST or LEAST pick the first of equal ones among these, which are tagged.
    pub(super) fn rank_ties(&self, op: &Op, exprs: &mut [Expr]) -> Result<()> {
        if !self.ranks_ties() {
            return Ok(());
        }
        let count = exprs.len();
        for (at, expr) in exprs.iter_mut().enumerate() {
            if let Some((_, operands)) = expr.as_apply().filter(|_| is_call_of("_pg_tagged", expr))
            {
                let rank = if *op == Op::Greatest { count - at } else { at } as i64;
                let rank = Expr::constant(rank.into(), Type::Int4);
                *expr = internal_call("_pg_tagged", [operands, &[rank]].concat())?;
            }
        }
        Ok(())
    }

    pub(super) fn untagged(&mut self, expr: Expr, like: Option<Expr>) -> Result<Expr> {
        let Some(like) = like else { return Ok(expr) };
        let text = self.function("_pg_untagged", vec![expr], &[])?;
        Ok(self.coerce(text, like.ty, CastContext::Explicit)?.collated(like.collation))
    }

    /// Binds a call that may be of `min` or `max`.
    pub(super) fn untagging(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Expr>,
    ) -> Result<Expr> {
        let outer = self.tagged.take();
        let expr = bind(self)?;
        let like = std::mem::replace(&mut self.tagged, outer);
        self.untagged(expr, like)
    }
}

pub(super) fn localized(function: &str, expr: Expr, locale: &str) -> Result<Expr> {
    internal_call(function, vec![expr, Expr::constant(locale.into(), Type::Text)])
}

/// What fails for want of a collation, unless an operand is NULL.
pub(super) fn uncollated(operands: Vec<Expr>) -> Result<Expr> {
    internal_call("_pg_uncollated", operands)
}

pub(super) fn is_call_of(prefix: &str, expr: &Expr) -> bool {
    matches!(expr.as_apply(), Some((Op::Call(call), _)) if call.name().starts_with(prefix))
}

pub(super) fn internal_call(function: &str, operands: Vec<Expr>) -> Result<Expr> {
    let call = resolve_named(function, &Vec::from_iter(operands.iter().map(|it| it.ty)), &[])?;
    let (ty, location) = (call.result, operands[0].location);
    Ok(Expr::apply(Op::Call(call), operands, ty).at(location))
}

/// Whether it is held as text, whose order is not the type's.
pub(super) fn has_own_order(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Tsquery | Type::Tsvector | Type::Hstore)
}

pub(super) fn unordered_rows() -> Error {
    Error::unsupported("this ordering of rows whose fields have collations of their own")
        .with_hint("Order by the fields, or compare them, one by one.")
}
