//! Collations other than that of bytes. They exist only here: wherever order matters, the binder puts a text's
//! sort key in its place, so `a < b` becomes `_pg_sort_key(a, 'sv') < _pg_sort_key(b, 'sv')`.
//! Equality is that of bytes under every collation, so grouping, joins and uniqueness need no key.

use rookery_function::{Call, Comparison, resolve_named};
use rookery_runtime::format::Format;
use rookery_syntax::ast::{self, Node};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type};

use super::{Binder, require_collatable};
use crate::catalog::{Column, Oid, UNRECORDED};
use crate::expr::{Collation, Expr, Op};
use crate::plan::SortKey;
use crate::tree;

impl<'a> Binder<'a> {
    pub fn collation_at(&mut self, path: &[Node]) -> Result<Oid> {
        let oid = self
            .catalog
            .require_collation(tree::names(path).pop().unwrap_or_default(), self.lookups)?;
        if self.catalog.locale(oid).is_some() {
            self.all_names().require_format(Format::SEVEN, "an ICU collation")?;
        }
        Ok(oid)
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
            None => Err(Error::new(
                SqlState::INDETERMINATE_COLLATION,
                "could not determine which collation to use for string comparison",
            )
            .with_hint("Use the COLLATE clause to set the collation explicitly.")),
        }
    }

    pub(super) fn collated_order(&self, order: &[SortKey]) -> Result<Vec<SortKey>> {
        let collated = |key: &SortKey| match self.locale_of(std::slice::from_ref(&key.expr))? {
            Some(locale) => {
                Ok(SortKey { expr: localized("_pg_sort_key", key.expr.clone(), locale)?, ..*key })
            }
            None => Ok(key.clone()),
        };
        order.iter().map(collated).collect()
    }

    /// The operands of an operator, as it must take them.
    pub(super) fn collated_operands(&self, call: &Call, operands: Vec<Expr>) -> Result<Vec<Expr>> {
        let orders =
            !matches!(call.comparison(), None | Some(Comparison::Equal | Comparison::NotEqual))
                && !call.name().contains(['~', '*']);
        // These are held as text, whose order is not PostgreSQL's.
        if orders
            && matches!(call.arguments[0], Type::Tsquery | Type::Tsvector | Type::Hstore)
            && self.view.is_none()
            && !self.names().is_of_stored_text()
        {
            return Err(Error::unsupported(format!(
                "{} of {}",
                call.name(),
                call.arguments[0].name()
            )));
        }
        match orders.then(|| self.locale_of(&operands)).transpose()?.flatten() {
            Some(locale) => {
                operands.into_iter().map(|it| localized("_pg_sort_key", it, locale)).collect()
            }
            None => Ok(operands),
        }
    }

    /// For picking the least or the greatest. If it has replaced them by keys, it gives what [`Binder::untagged`] needs.
    pub(super) fn tag(&self, exprs: &mut [Expr]) -> Result<Option<Expr>> {
        let Some(locale) = self.locale_of(exprs)? else { return Ok(None) };
        let like = Expr::null_like(exprs);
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
    let call = resolve_named(function, &[expr.ty, Type::Text], &[])?;
    let (ty, location) = (call.result, expr.location);
    Ok(Expr::apply(Op::Call(call), vec![expr, Expr::constant(locale.into(), Type::Text)], ty)
        .at(location))
}

pub(super) fn of_column(catalog: &crate::catalog::Catalog, column: &Column) -> Collation {
    let named =
        column.collation.as_deref().and_then(|name| catalog.collation_named(name, &UNRECORDED));
    named.map_or(Collation::of_type(column.ty), Collation::new)
}
