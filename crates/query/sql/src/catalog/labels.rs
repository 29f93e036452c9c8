//! Stored values whose enum labels may have been renamed since. Their ranks are still right, so they get the present labels as they are read.
//!
//! A large table is not written again for a rename. And releases before format 8 left out the labels within composite values.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_value::{Type, Value};

use super::{Catalog, Column, Entry, Enumeration, Oid, Table};

/// The enums of such a column. They are derived from the catalog, so no two tables differ by them.
#[derive(Clone, Debug, Default, Eq)]
pub struct InnerEnums(Vec<Arc<Enumeration>>);

impl PartialEq for InnerEnums {
    fn eq(&self, _: &InnerEnums) -> bool {
        true
    }
}

impl InnerEnums {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn relabel(&self, value: &Value, ty: Type) -> Value {
        rookery_budget::checkpoint();
        match value {
            Value::Enum(rank, stored) => {
                let labels = self.0.iter().filter(|it| it.ty() == ty).flat_map(|it| &it.labels);
                let mut present = labels.filter(|it| it.0 == *rank).map(|it| &it.1);
                Value::Enum(*rank, present.next().unwrap_or(stored).clone())
            }
            Value::Array(array) => {
                let items = array.items.iter().map(|item| self.relabel(item, array.element));
                Value::array_from(array.lower_bound, array.element, items.collect())
            }
            Value::Record(fields, names) => {
                let fields = fields.iter().map(|(ty, field)| (*ty, self.relabel(field, *ty)));
                Value::Record(fields.collect(), names.clone())
            }
            _ => value.clone(),
        }
    }
}

impl Catalog {
    /// The tenant's own types of which a value of `ty` can be one, or hold one.
    pub(crate) fn types_within(&self, ty: Type) -> BTreeSet<Oid> {
        let (mut unseen, mut seen) = (Vec::from_iter(ty.definition()), BTreeSet::new());
        while let Some(oid) = unseen.pop().map(Oid) {
            if seen.insert(oid) {
                let parts = self.entry(oid).map(Entry::typed_parts).unwrap_or_default();
                unseen.extend(parts.iter().filter_map(|(_, ty)| ty.definition()));
            }
        }
        seen
    }

    /// Call it before rows are read by this catalog.
    pub(crate) fn derive_inner_enums(&mut self) {
        let inner_enums = |&Column { ty, has_former_labels, .. }: &Column| {
            let may_differ = has_former_labels || ty.relation().is_some();
            let types = may_differ.then(|| self.types_within(ty)).into_iter().flatten();
            Vec::from_iter(types.filter_map(|oid| match self.entry(oid)? {
                Entry::Enumeration(own) => Some(own.clone()),
                _ => None,
            }))
        };
        let outdated = self
            .tables()
            .filter(|table| table.columns.iter().any(|it| it.inner_enums.0 != inner_enums(it)));
        let mut tables = Vec::from_iter(outdated.map(|table| Table::clone(table)));
        for column in tables.iter_mut().flat_map(|table| &mut table.columns) {
            column.inner_enums = InnerEnums(inner_enums(column));
        }
        tables.into_iter().for_each(|table| self.put(Entry::Table(Arc::new(table))));
    }
}
