//! NULLIF of two kinds of moment has its first operand's type. Before 0.3.0 it had the wider one, and stored SQL does not say when it was made.
//!
//! So that shows by its fit: a text that does not bind, or that does not give the types of its view's columns, has the other meaning.

use rookery_value::Result;

use super::select::Select;
use super::{Binder, Survey};
use crate::catalog::{Catalog, Form, View};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Typing {
    #[default]
    Narrow,
    Wide,
    /// Also in the views beneath, as 0.3.0 read them all.
    NarrowThroughout,
}

/// Of the text that is being bound.
#[derive(Clone, Copy, Default)]
pub(super) struct Nullifs {
    typing: Typing,
    has_own: bool,
    /// That of the last stored text which it came to.
    inner: Typing,
    has_wide_beneath: bool,
}

impl Binder<'_> {
    /// Call it for each such NULLIF.
    pub(super) fn widens_nullif(&mut self) -> bool {
        self.nullifs.has_own = true;
        self.nullifs.typing == Typing::Wide
    }

    /// Binds a stored text with the meaning that it was made for.
    pub(super) fn as_it_was_made<T>(
        &mut self,
        bind: impl Fn(&mut Self) -> Result<T>,
        fits: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let outer = self.nullifs;
        let mut attempt = |typing| {
            self.nullifs = Nullifs { typing, ..Nullifs::default() };
            (bind(self), self.nullifs)
        };
        let is_decided = outer.typing == Typing::NarrowThroughout;
        let (mut bound, mut met) = attempt(if is_decided { outer.typing } else { Typing::Narrow });
        for (typing, may_help) in
            [(Typing::Wide, met.has_own), (Typing::NarrowThroughout, met.has_wide_beneath)]
        {
            if may_help && !is_decided && !bound.as_ref().is_ok_and(&fits) {
                let again = attempt(typing);
                if again.0.as_ref().is_ok_and(&fits) {
                    (bound, met) = again;
                }
            }
        }
        let has_wide_beneath =
            outer.has_wide_beneath || met.has_wide_beneath || met.typing == Typing::Wide;
        self.nullifs = Nullifs { inner: met.typing, has_wide_beneath, ..outer };
        bound
    }
}

impl Select {
    pub(super) fn has_types_of(&self, view: &View) -> bool {
        let mut pairs = self.outputs.iter().zip(&view.columns);
        pairs.all(|(it, column)| [column.ty, rookery_value::Type::Unknown].contains(&it.expr.ty))
    }
}

impl Survey {
    /// That of a view whose own NULLIFs have the wider type, which notes each as a [`super::Usage::WideNullif`].
    pub fn of_wide_nullifs(catalog: &Catalog, view: &View) -> Option<Survey> {
        let form = &Form::Query(view);
        let mut binder = view.sql.contains("NULLIF(").then(|| Binder::of_stored(catalog, form))?;
        binder.view(view).ok().filter(|_| binder.nullifs.inner == Typing::Wide)?;
        let mut binder = Binder::of_stored(catalog, form);
        binder.nullifs.typing = Typing::Wide;
        Some(binder.surveying(|binder| binder.statement(form, &view.sql)))
    }
}
