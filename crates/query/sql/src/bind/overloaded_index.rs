//! Indexes in which one of the tenant's functions stands in for the built-in one of that name.
//!
//! Releases before format 8 looked for an index's bare calls in its table's schema too, against STORED-1. Their entries, and
//! perhaps their nodes, are there until that format is in force. So until then writers do the same, no query reads such an
//! index, and no change may give it other functions. After that it fails its verification (`crate::catalog::stale`).

use std::sync::Arc;

use rookery_runtime::format::Format;
use rookery_value::{Type, Typmod};

use super::{Binder, Usage};
use crate::catalog::{Catalog, Entry, Form, Index, Oid, Routine, Table};

impl Binder<'_> {
    /// Has it bind calls as those that filled `index` were bound.
    pub fn resolve_for(&mut self, table: &Table, index: &Index, in_force: Format) {
        self.overloading_schema =
            (in_force < Format::EIGHT && !index.is_verified).then_some(table.schema);
        self.has_former_zones = in_force < Format::NINE && index.keeps_former_zones();
    }
}

impl Index {
    /// The functions that stand in for built-in ones in its entries.
    pub(crate) fn overloads(&self, catalog: &Catalog, table: &Arc<Table>) -> Vec<Oid> {
        let mut found = Vec::new();
        for formula in self.formulas().filter(|_| !self.is_verified) {
            if !formula.may_call_into(catalog, table.schema) {
                continue;
            }
            let form = Form::Expression(Some(table.clone()), (Type::Unknown, Typmod::NONE));
            let text = [form.prefix(), &formula.sql].concat();
            let mut binder = Binder::of_stored(catalog, &form);
            binder.overloading_schema = Some(table.schema);
            let survey = binder.surveying(|binder| binder.statement(&form, &text));
            found.extend(survey.located().filter_map(|(start, usage)| match usage {
                Usage::Call(oid, _) if !text[start..].starts_with(Routine::PINNED_SCHEMA) => {
                    Some(*oid)
                }
                _ => None,
            }));
        }
        found
    }
}

impl Catalog {
    /// An index that keeps the entries that it had `before`, and not the functions that made them.
    pub(crate) fn index_with_other_overloads(&self, before: &Catalog) -> Option<&Index> {
        before.tables().find_map(|old| {
            let Entry::Table(new) = self.entry(old.oid)? else { return None };
            new.indexes.iter().find(|index| {
                let was = old
                    .indexes
                    .iter()
                    .find(|it| (it.oid, it.entries) == (index.oid, index.entries));
                was.is_some_and(|was| was.overloads(before, old) != index.overloads(self, new))
            })
        })
    }
}
