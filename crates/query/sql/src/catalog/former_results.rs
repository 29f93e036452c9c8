//! Tables that hold what a function gave before format 10 corrected it.
//!
//! Those are `initcap`, and the choice among equal texts, under an ICU collation, and the order of `tsvector`, `tsquery` and `hstore` in rows, `greatest` and its kin.
//! All nodes compute the former results until that format is in force. From then on no query reads the computed indexes of
//! such a table, and its first write computes those and its generated columns again (`crate::ddl::rebuild_stale`).

use std::sync::Arc;

use rookery_function::has_own_order;
use rookery_runtime::format::Format;
use rookery_value::Type;

use super::{Catalog, Entry, Formula, Index, Oid, Table};
use crate::routine::Mentions;

/// All but the first may order values.
const CORRECTED: [&str; 6] = ["initcap", "greatest", "least", "min", "max", "order"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StoredResults {
    #[default]
    Unaffected,
    Former,
    /// Only this is stored. The others are told apart when the catalog is read.
    Present,
}

impl Table {
    /// Those whose results are stored.
    pub(crate) fn stored_formulas(&self) -> impl Iterator<Item = &Formula> {
        let generated = self.columns.iter().filter_map(|it| it.generation());
        generated.chain(self.indexes.iter().flat_map(Index::formulas))
    }

    pub(crate) fn has_former_results(&self, in_force: Format) -> bool {
        self.results == StoredResults::Former && in_force >= Format::TEN
    }
}

impl Catalog {
    pub(super) fn mark_former_results(&mut self) {
        // Most catalogs need no search through their functions.
        let calls_matter = self.routines().any(|it| {
            let is_corrected =
                |word| it.parameters.iter().flat_map(|it| &it.default).any(|it| it.contains(word));
            CORRECTED.into_iter().any(it.may_name()) || CORRECTED.into_iter().any(is_corrected)
        });
        let empty = Catalog::empty();
        let searched = if calls_matter { &*self } else { &empty };
        let affected = self
            .tables()
            .filter(|it| it.results != StoredResults::Present && self.is_affected(it, searched));
        for table in Vec::from_iter(affected.map(|it| Table::clone(it))) {
            self.put(Entry::Table(Arc::new(Table { results: StoredResults::Former, ..table })));
        }
    }

    /// It goes by words, and errs towards yes.
    fn is_affected(&self, table: &Table, searched: &Catalog) -> bool {
        table.stored_formulas().any(|formula| {
            let mentions = Mentions::reached_from(searched, &formula.sql);
            let says = |words: &[&str]| words.iter().any(|it| mentions.has_name(it));
            let inputs = || formula.columns.iter().map(|&id| table.column(id));
            let has_row = inputs().any(|it| it.ty.element().unwrap_or(it.ty).is_row());
            let may_have_locale = || {
                self.locale(Oid::DEFAULT_COLLATION).is_some()
                    || inputs().any(|it| it.collation.is_some())
                    || self.domains().any(|it| it.value.collation.is_some())
                    || says(&["collate"])
            };
            let compares_rows = (has_row || says(&["row"]))
                && [" < ", " > ", " <= ", " >= "].iter().any(|it| formula.sql.contains(it));
            let has_such_type = inputs().any(|it| has_own_order(it.ty))
                || says(&["hstore", "tsvector", "tsquery", "to_tsvector", "to_tsquery"]);
            let may_tie = inputs().any(|it| matches!(it.ty, Type::Bpchar | Type::Citext))
                && says(&["greatest", "least"]);
            (says(&["initcap"]) || may_tie) && (has_row || may_have_locale())
                || (compares_rows || says(&CORRECTED[1..])) && (has_row || has_such_type)
        })
    }
}
