//! A row knows its fields by their names (OUTDATED-1), and another field may come to have one of those while a variable holds it.
//!
//! So each such naming is noted while a call runs. Before its next step, every call takes that name from the rows in its
//! variables. They can still be read by their other fields.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_syntax::plpgsql::VariableId;
use rookery_value::{Text, Type, Value};

use super::interpreter::Interpreter;
use crate::Context;
use crate::catalog::{Catalog, Entry, Oid};

/// A row type, and the name that one of its fields has been given.
pub type Naming = (Type, Text);

impl Context<'_> {
    pub(crate) fn note_naming(&mut self, relation: Oid, name: &str) {
        if self.state.nesting.is_nested() {
            self.state.namings.push((Type::Row(relation.0), name.into()));
        }
    }

    /// Notes those that a change of the schema shows.
    pub(crate) fn note_namings(&mut self, [before, after]: [&Catalog; 2], changed: &BTreeSet<Oid>) {
        for &oid in changed {
            let (Some(old), Some(new)) = (columns(before, oid), columns(after, oid)) else {
                continue;
            };
            new.difference(&old).for_each(|it| self.note_naming(oid, it.1));
        }
    }
}

/// Each with its id, if it has one.
fn columns(catalog: &Catalog, relation: Oid) -> Option<BTreeSet<(u16, &str)>> {
    Some(match catalog.entry(relation)? {
        Entry::Table(it) => it.columns.iter().map(|it| (it.id.0, &*it.name)).collect(),
        Entry::View(it) => it.columns.iter().map(|it| (0, &*it.name)).collect(),
        Entry::Composite(it) => it.columns.iter().map(|it| (0, &*it.name)).collect(),
        _ => return None,
    })
}

impl Interpreter<'_, '_> {
    /// For all variables.
    #[inline]
    pub(super) fn heed_namings(&mut self) {
        let heeded = std::mem::replace(&mut self.namings_heeded, self.context.state.namings.len());
        if heeded < self.namings_heeded {
            (0..self.variables.len()).for_each(|it| self.heed_namings_since(heeded, it));
        }
    }

    /// For one whose value was made when only so many had been noted.
    pub(super) fn heed_namings_since(&mut self, count: usize, id: VariableId) {
        let variable = &mut self.variables[id];
        for naming in self.context.state.namings.iter().skip(count) {
            unname(&mut variable.value, variable.ty, naming);
        }
    }
}

fn unname(value: &mut Value, ty: Type, naming: &Naming) {
    rookery_budget::checkpoint();
    match value {
        Value::Array(array) if array.element.is_row() => {
            let array = Arc::make_mut(array);
            array.items.iter_mut().for_each(|it| unname(it, array.element, naming));
        }
        Value::Record(fields, names) => {
            Arc::make_mut(fields).iter_mut().for_each(|(ty, field)| unname(field, *ty, naming));
            if let Some(names) =
                names.as_mut().filter(|it| ty == naming.0 && it.contains(&naming.1))
            {
                // No field can have an empty name.
                let former = Arc::make_mut(names).iter_mut().filter(|it| **it == naming.1);
                former.for_each(|it| *it = Text::default());
            }
        }
        _ => {}
    }
}
