//! Applying a domain's rules to a value.

use std::sync::Arc;

use rookery_syntax::ast::TypeName;
use rookery_value::{Error, Result, SqlState, Type};

use super::{Binder, Clause};
use crate::catalog::{Domain, Oid};
use crate::expr::{Expr, Op};
use crate::system::Names;
use crate::tree;

impl<'a> Binder<'a> {
    pub fn domain_at(&mut self, name: &TypeName) -> Option<&'a Arc<Domain>> {
        let path = tree::names(&name.names);
        let is_built_in = matches!(path[..], [own] if Type::from_name(own).is_some())
            || path.first() == Some(&"pg_catalog");
        if is_built_in || !name.array_bounds.is_empty() || !name.typmods.is_empty() {
            return None;
        }
        let domain =
            self.catalog.domain_of(self.all_names().type_at(&path).filter(|it| !it.is_array())?)?;
        self.own_type(&path, name.location).map(|_| domain)
    }

    /// `expr`, which fails unless its value is of the domain.
    pub fn in_domain(&mut self, expr: Expr, domain: Option<Oid>) -> Result<Expr> {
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
            rules.push((inner.formula(&check.condition.sql, &row, Clause::Check)?, error));
        }
        self.work = inner.work;
        let (ty, typmod, collation) =
            (expr.ty, expr.typmod, super::collation::of_column(self.catalog, &domain.value));
        let checked = Expr::apply(Op::Domain(rules.into()), vec![expr], ty).with_typmod(typmod);
        Ok(if domain.value.collation.is_some() { checked.collated(collation) } else { checked })
    }
}

pub(super) fn is_of_domain(expr: &Expr) -> bool {
    match expr.as_apply() {
        Some((Op::Domain(_), _)) => true,
        Some((Op::Coalesce, all)) => all.iter().all(is_of_domain),
        _ => false,
    }
}
