//! `citext`, trigrams and text search fold the case of all of Unicode. Under the locale C, PostgreSQL's keep to ASCII.
//!
//! So a database of that locale cannot begin to use them. One that an earlier release let begin goes on, since its keys,
//! index entries and vectors are folded already.

use rookery_value::{Error, Result, Type};

use super::{Catalog, Entry, UNRECORDED};
use crate::expr::Collation;

const TEXT_SEARCH: &str = "text search";

impl Catalog {
    /// For a change of the schema.
    pub(crate) fn admit_folding(&self, before: &Catalog) -> Result<()> {
        let is_new = |it: &&str| self.folds_under_c(it) && !before.folds_under_c(it);
        ["citext", "pg_trgm", TEXT_SEARCH].into_iter().find(is_new).map_or(Ok(()), refuse)
    }

    /// For a call that cuts prose into lexemes.
    pub(crate) fn admit_lexemes(&self) -> Result<()> {
        if self.has_locale_c() && !self.folds_under_c(TEXT_SEARCH) {
            return refuse(TEXT_SEARCH);
        }
        Ok(())
    }

    fn has_locale_c(&self) -> bool {
        self.is_ascii_only(Collation::default())
    }

    fn folds_under_c(&self, feature: &str) -> bool {
        self.has_locale_c()
            && match feature {
                TEXT_SEARCH => self.entries().any(holds_lexemes),
                extension => self.extension_named(extension, &UNRECORDED).is_some(),
            }
    }
}

fn holds_lexemes(entry: &Entry) -> bool {
    let is_of_search =
        |ty: Type| matches!(ty.element().unwrap_or(ty), Type::Tsvector | Type::Tsquery);
    let Entry::Table(table) = entry else { return false };
    table.columns.iter().any(|it| is_of_search(it.ty))
        || table
            .indexes
            .iter()
            .flat_map(|it| it.formulas())
            .any(|it| it.sql.contains("to_tsvector("))
}

fn refuse(feature: &str) -> Result<()> {
    Err(Error::unsupported(format!("{feature} in a database with the locale \"C\""))
        .with_hint("Use the locale C.UTF-8, which also orders text by its bytes."))
}
