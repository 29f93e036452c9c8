//! Results in which earlier releases differed from PostgreSQL, and which an index or a generated column may hold.
//!
//! CORRECTED-1. A table's formula keeps its meaning, so that what is stored never has to be computed again.
//! CORRECTED-2. A function that such a formula may call gives only what both meanings agree on, and otherwise 0A000.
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
    Former,
    Agreed,
    Present,
}

impl Binder<'_> {
    /// Of what a function's text asks for by one of these words.
    fn meaning(&self, words: &[&str]) -> Meaning {
        match self.scope().clause {
            Clause::Check | Clause::Generated | Clause::Index => Meaning::Former,
            _ if self.variables.is_some() && self.catalog.formulas_may_reach(words) => {
                Meaning::Agreed
            }
            _ => Meaning::Present,
        }
    }

    /// Whether the text is a formula that is about to be stored.
    fn is_new_formula(&self) -> bool {
        self.meaning(&[]) == Meaning::Former
            && self.mentions.is_some()
            && self.variables.is_none()
            && self.view.is_none()
    }

    fn refuse_in_new_formula(&self, feature: &str) -> Result<()> {
        if self.is_new_formula() {
            return Err(Error::unsupported(format!(
                "in a check, an index or a generated column, {feature}"
            )));
        }
        Ok(())
    }

    /// Takes a call as earlier releases made it.
    pub(super) fn corrected_call(&self, name: &str, former: Expr) -> Result<Expr> {
        let Some((_, arguments)) = former.as_apply() else { return Ok(former) };
        let present = match name {
            "initcap" if let Some(locale) = self.locale_of(arguments)? => {
                self.refuse_in_new_formula("initcap under an ICU collation").map_err(|error| {
                    error.with_hint("Give its argument COLLATE \"C.UTF-8\", under which any character but a letter or a digit ends a word.")
                })?;
                localized("_pg_icu_initcap", arguments[0].clone(), locale)?
            }
            "ts_headline" => {
                self.refuse_in_new_formula(name)?;
                internal_call("_pg_headline", arguments.to_vec())?
            }
            _ => return Ok(former),
        };
        match self.meaning(&[name]) {
            Meaning::Former => Ok(former),
            Meaning::Present => Ok(present),
            Meaning::Agreed if former.is_volatile() || former.size() > COMPUTED_TWICE_SIZE_MAX => {
                Err(rookery_function::disagreement(name))
            }
            Meaning::Agreed => internal_call(
                "_pg_agreed",
                vec![present, former, Expr::constant(name.into(), Type::Text)],
            ),
        }
    }

    /// ILIKE folds case as `lower` does, which under an ICU collation is not letter by letter.
    pub(super) fn corrected_ilike(&self, call: Call, operands: &[Expr]) -> Result<Call> {
        let locale = Collation::of(operands).oid().and_then(|it| self.catalog.locale(it));
        // A condition may be sent to another node, which must know the function.
        let locale = locale.filter(|_| self.format >= rookery_runtime::format::Format::TWELVE);
        let (Some(locale), "~~*" | "!~~*") = (locale, call.name()) else { return Ok(call) };
        let must_agree = match self.meaning(&["ilike", "citext"]) {
            Meaning::Former => return Ok(call),
            meaning => meaning == Meaning::Agreed,
        };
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
        self.has_parts_to_key(expr) != Some(false) && self.meaning_of_order() != Meaning::Former
    }

    /// Puts keys in place of the strings of `jsonb`, which have the database's locale, and of the types with an order of their own.
    pub(super) fn with_order_keys(&self, expr: Expr) -> Result<Expr> {
        let locale = Expr::constant(self.database_locale().unwrap_or_default().into(), Type::Text);
        let must_agree =
            Expr::constant((self.meaning_of_order() == Meaning::Agreed).into(), Type::Bool);
        internal_call("_pg_order_keys", vec![expr, locale, must_agree])
    }

    /// For picking the least or the greatest.
    pub(super) fn refuse_pick_by_order_keys(&self, exprs: &[Expr]) -> Result<()> {
        let keyed = exprs.iter().find(|it| self.has_parts_to_key(it) == Some(true));
        match keyed.filter(|_| self.meaning(&[]) != Meaning::Former || self.is_new_formula()) {
            Some(it) => Err(Error::unsupported(format!("the least or the greatest {}", it.ty))
                .with_hint("Use ORDER BY and LIMIT 1.")),
            None => Ok(()),
        }
    }

    /// Whether GREATEST and LEAST may choose among equal texts as PostgreSQL does. Earlier releases went by the spelling.
    pub(super) fn ranks_ties(&self) -> bool {
        self.meaning(&["greatest", "least"]) == Meaning::Present
    }
}
