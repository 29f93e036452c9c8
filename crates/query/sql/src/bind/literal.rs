//! Literals whose value depends on the time or on a setting, such as `'today'` or a time without a zone.
//!
//! PostgreSQL reads them when it analyses a statement. Here sessions share a plan, so it takes each as a
//! parameter after the client's own, which is read as a run begins: see [`crate::Session::literal_settings`].

use rookery_value::{Result, Settings, Text, Type, Typmod, Value, text};

use super::Binder;
use crate::expr::{Expr, Kind};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Literal {
    text: Text,
    ty: Type,
    typmod: Typmod,
}

impl Literal {
    pub fn read(&self, settings: &Settings) -> Result<Value> {
        text::parse_modified(&self.text, self.ty, self.typmod, settings)
    }
}

impl Binder<'_> {
    /// For a statement with `count` parameters, whose runs will be given [`super::Bound::literals`] after those.
    pub fn with_literals_after(self, count: usize) -> Self {
        Binder { first_literal: Some(count), ..self }
    }

    /// False for text that the catalog has kept or is about to.
    pub(super) fn is_transient(&self) -> bool {
        self.first_literal.is_some() && self.view.is_none()
    }

    /// False for text that the catalog has kept, which must go on binding whatever has since come to be refused.
    pub(super) fn is_fresh(&self) -> bool {
        self.view.is_none() && (self.first_literal.is_some() || self.mentions.is_some())
    }

    /// `None` in text that the catalog has kept or is about to, where such a literal is respelled.
    pub(super) fn as_parameter(&mut self, text: &str, ty: Type, typmod: Typmod) -> Option<Expr> {
        let first = self.first_literal.filter(|_| self.is_transient())?;
        // Those that are alike must be one, for GROUP BY to know them again.
        let count = self.literals.len();
        let place = self.literals.entry(Literal { text: text.into(), ty, typmod }).or_insert(count);
        Some(Expr::new(Kind::Parameter(first + *place), ty))
    }
}
