//! Collations. Columns and stored SQL name them, so a database has at most one of each name, and none is renamed.

use std::sync::Arc;

use rookery_budget::Lazy;
use rookery_value::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Catalog, Column, Entry, Lookups, Oid, UNRECORDED};
use crate::expr::Collation;

/// They differ only in whether letters beyond ASCII have a case. The first follows the database's locale, if it has one.
pub const BYTE_COLLATIONS: [(Oid, &str); 6] = [
    (Oid::DEFAULT_COLLATION, "default"),
    (Oid(12342), "C.UTF-8"),
    (Oid(12341), "C.utf8"),
    (Oid(12340), "ucs_basic"),
    (Oid(951), "POSIX"),
    (Oid::C_COLLATION, "C"),
];
const FIRST_ICU: u32 = 14000;

/// One that CREATE COLLATION has made, or that stands in for the default. From format 7 on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefinedCollation {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// A language tag. `None` orders by bytes, and so does `C`, which the default may have from format 9 on.
    pub locale: Option<String>,
    pub comment: Option<String>,
}

static BUILT_IN: Lazy<Vec<Arc<DefinedCollation>>> = Lazy::new(|| {
    let tags = include_str!("locales.txt").split_whitespace().zip(FIRST_ICU..);
    let all = BYTE_COLLATIONS.into_iter().map(|(oid, name)| (oid, name.to_owned(), None));
    let all =
        all.chain(tags.map(|(tag, oid)| (Oid(oid), format!("{tag}-x-icu"), Some(tag.to_owned()))));
    let schema = crate::system::PG_CATALOG;
    all.map(|(oid, name, locale)| {
        Arc::new(DefinedCollation { oid, schema, name, locale, comment: None })
    })
    .collect()
});

impl Catalog {
    pub fn collations(&self) -> impl Iterator<Item = &Arc<DefinedCollation>> {
        let own = self.collations.values().filter(|&&oid| oid >= Oid::FIRST_USER);
        BUILT_IN.iter().chain(own.filter_map(|&oid| self.collation(oid)))
    }

    pub fn collation(&self, oid: Oid) -> Option<&Arc<DefinedCollation>> {
        match self.entry(oid) {
            Some(Entry::Collation(own)) => Some(own),
            _ => BUILT_IN.iter().find(|it| it.oid == oid),
        }
    }

    /// `None` for one that orders by bytes.
    pub fn locale(&self, collation: Oid) -> Option<&str> {
        self.collation(collation)?.locale.as_deref().filter(|&it| it != "C")
    }

    /// Whether only the letters of ASCII are letters under it.
    pub(crate) fn is_ascii_only(&self, collation: Collation) -> bool {
        let defined = collation.oid().and_then(|it| self.collation(it));
        collation.is_c() || defined.is_some_and(|it| it.locale.as_deref() == Some("C"))
    }

    pub(crate) fn collation_of(&self, column: &Column) -> Collation {
        let named =
            column.collation.as_deref().and_then(|name| self.collation_named(name, &UNRECORDED));
        named.map_or(Collation::of_type(column.ty), Collation::new)
    }

    /// `citext` folds case in one way everywhere, which is not that of these languages.
    pub(crate) fn admit_citext(&self) -> Result<()> {
        let locale = self.locale(Oid::DEFAULT_COLLATION).unwrap_or_default();
        match locale.to_ascii_lowercase().split(['-', '_']).next() {
            Some("tr" | "az" | "lt") => Err(Error::unsupported(format!(
                "citext in a database with the locale \"{locale}\""
            ))
            .with_hint("Use text, and compare and index lower() of it.")),
            _ => Ok(()),
        }
    }

    pub fn collation_named(&self, name: &str, lookups: &Lookups) -> Option<Oid> {
        BUILT_IN.iter().find(|it| it.name == name).map(|it| it.oid).or_else(|| {
            let found = self.collations.get(name).copied();
            lookups.note(self, (Oid::HEAD, name), found);
            found
        })
    }

    pub fn require_collation(&self, name: &str, lookups: &Lookups) -> Result<Oid> {
        self.collation_named(name, lookups).ok_or_else(|| {
            let tag = format!("{}-x-icu", name.split('.').next().unwrap_or(name).replace('_', "-"));
            match self.collation_named(&tag, lookups) {
                Some(_) => Error::unsupported(format!("the collation \"{name}\" of libc"))
                    .with_hint(format!("Use \"{tag}\".")),
                None => Error::new(
                    SqlState::UNDEFINED_OBJECT,
                    format!("collation \"{name}\" for encoding \"UTF8\" does not exist"),
                ),
            }
        })
    }
}
