//! Results in which earlier releases differed from PostgreSQL, and which an index or a generated column may hold.
//!
//! CORRECTED-1. Such a formula gives only what both meanings agree on, and otherwise 0A000. So what is stored never has to be
//!              computed again. A table that has none in which they differ can be marked, and its formulas are then PostgreSQL's.
//! CORRECTED-2. A function that any such formula may call also gives only what both agree on.
//!              So it does not matter whether it was bound before that formula was made, or after.
//! CORRECTED-3. All else gets PostgreSQL's result. It does so by another internal function, so no index on the former serves it.

use rookery_function::{Call, resolve_named};
use rookery_value::{Error, Result, Type};

use super::collation::{has_own_order, internal_call, localized};
use super::{Binder, Clause};
use crate::catalog::Oid;
use crate::expr::{Collation, Expr};

/// What is computed in both ways takes twice the work at each level.
const COMPUTED_TWICE_SIZE_MAX: u32 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Meaning {
    Agreed,
    Present,
}

impl Binder<'_> {
    /// Of what a function's text asks for by one of these words.
    fn meaning(&self, words: &[&str]) -> Meaning {
        let may_be_stored = self.is_earlier_formula()
            || self.variables.is_some() && self.catalog.formulas_may_reach(words);
        if may_be_stored { Meaning::Agreed } else { Meaning::Present }
    }

    /// CORRECTED-1.
    fn is_earlier_formula(&self) -> bool {
        matches!(self.scope().clause, Clause::Generated | Clause::Index)
            && !self.scope().has_present_formulas
    }

    /// A table's must be bound whatever it has, or no statement could use the table.
    fn is_stored_formula(&self) -> bool {
        let is_new = self.mentions.is_some() && self.variables.is_none() && self.view.is_none();
        matches!(self.scope().clause, Clause::Check | Clause::Generated | Clause::Index) && !is_new
    }

    /// Whether NULLIF of two kinds of moment has the type of the first. An earlier formula keeps the type that it was given.
    pub(super) fn nullif_keeps_its_type(&self) -> Result<bool> {
        match self.meaning(&["nullif"]) {
            Meaning::Present => Ok(true),
            Meaning::Agreed if self.is_earlier_formula() => Ok(false),
            Meaning::Agreed => Err(rookery_function::disagreement("NULLIF")),
        }
    }

    /// Takes a call as earlier releases made it.
    pub(super) fn corrected_call(&self, name: &str, former: Expr) -> Result<Expr> {
        let Some((_, arguments)) = former.as_apply() else { return Ok(former) };
        let present = match name {
            "initcap" if let Some(locale) = self.locale_of(arguments)? => {
                localized("_pg_icu_initcap", arguments[0].clone(), locale)?
            }
            "ts_headline" => internal_call("_pg_headline", arguments.to_vec())?,
            _ => return Ok(former),
        };
        let feature = Expr::constant(name.into(), Type::Text);
        match self.meaning(&[name]) {
            Meaning::Present => Ok(present),
            Meaning::Agreed
                if !former.is_volatile() && former.size() <= COMPUTED_TWICE_SIZE_MAX =>
            {
                internal_call("_pg_agreed", vec![present, former, feature])
            }
            // Only an empty text is sure to be the same.
            Meaning::Agreed => internal_call(
                "_pg_agreed",
                vec![former, Expr::constant("".into(), Type::Text), feature],
            ),
        }
    }

    /// ILIKE folds case as `lower` does, which under an ICU collation is not letter by letter.
    pub(super) fn corrected_ilike(&self, call: Call, operands: &[Expr]) -> Result<Call> {
        let locale = Collation::of(operands).oid().and_then(|it| self.catalog.locale(it));
        // A condition may be sent to another node, which must know the function.
        let locale = locale.filter(|_| self.format >= rookery_runtime::format::Format::TWELVE);
        let (Some(locale), "~~*" | "!~~*") = (locale, call.name()) else { return Ok(call) };
        let must_agree = self.meaning(&["ilike", "citext"]) == Meaning::Agreed;
        resolve_named(
            &rookery_function::ilike_under(call.name(), locale, must_agree),
            &call.arguments,
            &[],
        )
    }

    /// Whether it has parts that are not ordered as they are held. `None` for a row whose fields are not known.
    fn has_parts_to_key(&self, expr: &Expr) -> Option<bool> {
        let ty = expr.ty.element().unwrap_or(expr.ty);
        if !ty.is_row() {
            return Some(
                has_own_order(ty) || ty == Type::Jsonb && self.database_locale().is_some(),
            );
        }
        let fields = self.parts(expr).or_else(|| self.parts(&Expr::null(ty)))?;
        fields
            .iter()
            .map(|it| self.has_parts_to_key(it))
            .find(|&it| it != Some(false))
            .unwrap_or(Some(false))
    }

    fn database_locale(&self) -> Option<&str> {
        self.catalog.locale(Oid::DEFAULT_COLLATION)
    }

    fn meaning_of_order(&self) -> Meaning {
        self.meaning(&crate::routine::TYPES_WITH_CORRECTED_ORDER)
    }

    /// Whether [`Binder::with_order_keys`] could change its order.
    pub(super) fn may_need_order_keys(&self, expr: &Expr) -> bool {
        self.has_parts_to_key(expr) != Some(false)
    }

    /// Puts keys in place of the strings of `jsonb`, which have the database's locale, and of the types with an order of their own.
    pub(super) fn with_order_keys(&self, expr: Expr) -> Result<Expr> {
        self.order_keys(expr, self.meaning_of_order() == Meaning::Agreed)
    }

    /// If they `must_agree`, it fails in place of making one.
    fn order_keys(&self, expr: Expr, must_agree: bool) -> Result<Expr> {
        let locale = Expr::constant(self.database_locale().unwrap_or_default().into(), Type::Text);
        internal_call(
            "_pg_order_keys",
            vec![expr, locale, Expr::constant(must_agree.into(), Type::Bool)],
        )
    }

    /// For picking the least or the greatest.
    pub(super) fn refuse_pick_by_order_keys(&self, exprs: &mut [Expr]) -> Result<()> {
        let Some(keyed) = exprs.iter().find(|it| self.has_parts_to_key(it) == Some(true)) else {
            return Ok(());
        };
        if !self.is_stored_formula() {
            return Err(Error::unsupported(format!("the least or the greatest {}", keyed.ty))
                .with_hint("Use ORDER BY and LIMIT 1."));
        }
        exprs.iter_mut().try_for_each(|it| self.order_keys(it.clone(), true).map(|own| *it = own))
    }

    /// Whether GREATEST and LEAST may choose among equal texts as PostgreSQL does. Earlier releases went by the spelling.
    pub(super) fn ranks_ties(&self) -> bool {
        self.meaning(&["greatest", "least"]) == Meaning::Present
    }
}
