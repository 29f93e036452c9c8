//! Applying a domain's rules to a value.

use std::sync::Arc;

use rookery_syntax::Class;
use rookery_syntax::ast::TypeName;
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::{Binder, Clause};
use crate::catalog::{Domain, Oid};
use crate::expr::{Expr, Kind, Op, Slot};
use crate::plan::Output;
use crate::system::Names;
use crate::tree;

impl<'a> Binder<'a> {
    pub fn domain_at(&mut self, name: &TypeName) -> Option<&'a Arc<Domain>> {
        let path = tree::names(&name.names);
        let is_built_in = self.all_names().built_in_type(&path).is_some();
        if is_built_in || !name.array_bounds.is_empty() || !name.typmods.is_empty() {
            return None;
        }
        let domain =
            self.catalog.domain_of(self.all_names().type_at(&path).filter(|it| !it.is_array())?)?;
        self.own_type(&path, name.location).map(|_| domain)
    }

    /// `expr`, which fails unless its value is of the domain.
    pub fn in_domain(&mut self, expr: Expr, domain: Option<Oid>) -> Result<Expr> {
        let domain = domain.filter(|_| expr.declared != domain);
        let Some(domain) = domain.and_then(|it| self.catalog.domain(it)) else { return Ok(expr) };
        let mut inner = Binder::new(Names::of_stored_text(self.catalog, &[]), &[]);
        // A check may cast to a domain, even to its own.
        (inner.depth, inner.work) = (self.depth + 20, self.work + 100);
        let (row, name, mut rules) =
            (inner.add_table(&domain.as_table(), None), &domain.name, Vec::new());
        if domain.value.not_null {
            let is_present =
                Expr::apply(Op::IsNotNull, vec![Expr::slot(row.slot(0), expr.ty)], Type::Bool);
            rules.push((
                is_present,
                Error::new(
                    SqlState::NOT_NULL_VIOLATION,
                    format!("domain {name} does not allow null values"),
                ),
            ));
        }
        for check in &domain.checks {
            let message =
                format!("value for domain {name} violates check constraint \"{}\"", check.name);
            let error = Error::new(SqlState::CHECK_VIOLATION, message).with_constraint(&check.name);
            let rule = inner.guarded(|it| it.formula(&check.condition.sql, &row, Clause::Check))?;
            rules.push((rule, error));
        }
        self.work = inner.work;
        let (ty, typmod, collation) =
            (expr.ty, expr.typmod, self.catalog.collation_of(&domain.value));
        let checked = Expr::apply(Op::Domain(rules.into()), vec![expr], ty)
            .with_typmod(typmod)
            .declared_as(Some(domain.oid));
        Ok(if domain.value.collation.is_some() { checked.collated(collation) } else { checked })
    }

    pub(super) fn domain_of_field(&mut self, row: Type, position: usize) -> Option<Oid> {
        let domain = self.catalog.fields(row)?.get(position)?.domain;
        self.rely_on(domain);
        domain
    }

    /// Casts. If that makes a row of a table's type, it fails unless the fields are of their columns' domains.
    pub(super) fn checked_cast(&mut self, expr: Expr, to: Type) -> Result<Expr> {
        let makes_no_row = expr.ty == to
            || to.relation().is_none()
            || match &expr.kind {
                Kind::Constant(Value::Text(text)) => text == "{}",
                kind => matches!(kind, Kind::Constant(Value::Null)),
            };
        let cast = self.coerce(expr, to, CastContext::Explicit)?;
        Ok(if makes_no_row { cast } else { self.checked_row(&cast)?.unwrap_or(cast) })
    }

    /// `None` if it has nothing to check.
    fn checked_row(&mut self, row: &Expr) -> Result<Option<Expr>> {
        let ty = row.ty.element().unwrap_or(row.ty);
        let (whole, mut checks) = (Expr::slot(Slot(0), ty), Vec::new());
        let fields = self.catalog.fields(ty).unwrap_or_default();
        for (at, field) in fields.iter().enumerate() {
            let value = field.of(&whole, (at, fields.len()));
            self.rely_on(field.domain);
            checks.extend(match field.domain {
                None if field.ty.relation().is_none() => None,
                None => self.nested(1, 1, |binder| binder.checked_row(&value))?,
                domain => Some(self.in_domain(value, domain)?),
            });
        }
        // Earlier releases knew fewer of a view's domains, and stored such casts.
        let is_of_view = matches!(ty, Type::Row(oid) if matches!(self.catalog.entry(Oid(oid)), Some(crate::catalog::Entry::View(_))));
        if checks.is_empty() || row.ty.is_array() && is_of_view {
            return Ok(None);
        }
        if row.ty.is_array() {
            return Err(Error::unsupported("a cast to an array of rows with a field of a domain")
                .with_hint("Cast each row, and make an array of those."));
        }
        // The rule is never false: each field's check raises its own error.
        let rule = (Expr::row(checks).unless_null(whole), Error::internal("a row is false"));
        Ok(Some(Expr::apply(Op::Domain(vec![rule].into()), vec![row.clone()], ty).at(row.location)))
    }
}

/// PREPARE keeps only the type beneath a domain, so EXECUTE could not check an argument.
pub fn refuse_domain_parameters(outputs: &[Output]) -> Result<()> {
    if outputs.iter().any(|it| it.name == Class::PARAMETER_COLUMN && it.expr.domain().is_some()) {
        return Err(Error::unsupported("a domain as the type of a parameter of PREPARE")
            .with_hint("Declare the type beneath it, and cast the parameter to the domain in the statement."));
    }
    Ok(())
}
