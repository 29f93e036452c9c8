//! What a change to the fields of a row type, or to the labels of an enum, means for all that uses the type.
//!
//! A stored row has its fields' names and types, and a stored label its text. Stored SQL has their names too.
//! They are written again, or a large table gets the new labels as it is read, or the change is refused.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_value::{Error, Result, SqlState, Type};

use super::editor::Editor;
use super::formula::{dotted_name_at, with_column_renamed};
use super::job::Fill;
use super::respell::{Edits, is_name};
use crate::bind::{Survey, Usage};
use crate::catalog::{Catalog, Entry, Form, Index, Object, Oid, StoredSql, Table};
use crate::system::Field;

/// Stands in for the name of a field.
const PROBE: &str = "rookery_asks_which_row_has_this_field";

impl Editor<'_, '_> {
    /// Writes again every stored value that holds one of these types, with their present labels and fields.
    pub(super) fn conform_values(&mut self, types: &[Oid]) -> Result<()> {
        for table in Vec::from_iter(self.catalog.tables().cloned()) {
            let holds_any =
                |&at: &usize| types.iter().any(|&ty| self.catalog.holds(table.columns[at].ty, ty));
            let conformed = Vec::from_iter((0..table.columns.len()).filter(holds_any));
            if conformed.is_empty() {
                continue;
            }
            self.permitted.insert(table.oid);
            if self.can_relabel(&table, types, &conformed) {
                self.change_table(table.oid, |table| {
                    conformed.iter().for_each(|&at| table.columns[at].has_former_labels = true);
                });
                continue;
            }
            let mut binder = self.binder();
            let row = binder.add_table(&table, None);
            let fill = Fill { values: Vec::new(), conformed, row, shape: binder.finish()?.shape };
            self.rewrite(table.oid, Some(Box::new(fill)))?;
        }
        self.conformed.extend(types);
        Ok(())
    }

    /// Whether the table is better left as it is, to get the present labels as it is read.
    fn can_relabel(&self, table: &Arc<Table>, types: &[Oid], positions: &[usize]) -> bool {
        let columns = BTreeSet::from_iter(positions.iter().map(|&at| table.columns[at].id));
        let mut formulas = table.indexes.iter().flat_map(Index::formulas);
        self.is_large(table)
            && types.iter().all(|it| self.catalog.enumeration(Type::Enum(it.0)).is_some())
            && formulas.all(|formula| self.only_compares(table, formula, &columns))
    }

    /// Has stored SQL call a field of `row` by the `new` name that it has just been given.
    pub(super) fn follow_field(
        &mut self,
        before: &Catalog,
        row: Oid,
        old: &str,
        new: &str,
    ) -> Result<()> {
        let after = self.catalog.clone();
        self.respell_all(|_, stored| {
            let mut text = stored.text.to_owned();
            if let Some(was) =
                counterpart(before, &after, stored).filter(|it| may_use_type(before, it, row))
                && !reads_the_same((before, &was), (&after, stored), row)
            {
                text = with_field_renamed(before, &was, row, old, new);
            }
            match &stored.form {
                Form::Expression(Some(table), _) if table.oid == row => {
                    with_column_renamed(&text, old, new)
                }
                _ => Ok(text),
            }
        })
    }

    pub(super) fn admit_reshaped(&self, before: &Catalog, changed: &BTreeSet<Oid>) -> Result<()> {
        let after = &self.catalog;
        for &row in changed {
            let fields = [before, after].map(|it| it.fields(Type::Row(row.0)));
            if !matches!(&fields, [Some(old), Some(new)] if old != new) {
                continue;
            }
            let name = self.relation(row).name();
            if fields[1].iter().flatten().any(|field| after.holds(field.ty, row)) {
                let message = format!("composite type {name} cannot be made a member of itself");
                return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
            let has_values = |(part, ty): &(Object, Type)| {
                matches!(part, Object::Column(..) | Object::Table(_) | Object::View(_))
                    && !self.conformed.contains(&row)
                    && after.holds(*ty, row)
            };
            let is_affected = |stored: &StoredSql<'_>| {
                may_use_type(after, stored, row)
                    && counterpart(before, after, stored)
                        .is_some_and(|was| !reads_the_same((before, &was), (after, stored), row))
            };
            let holder =
                after.entries().flat_map(Entry::typed_parts).find(has_values).map(|it| it.0);
            if let Some(user) =
                holder.or_else(|| after.stored_sql().find(is_affected).map(|it| it.holder))
            {
                let user = self.describe(user);
                return Err(Error::unsupported(format!(
                    "changing the columns of \"{name}\", whose row type {user} uses,"
                )));
            }
        }
        Ok(())
    }
}

/// What `stored`, which is of the catalog `after`, was `before`.
fn counterpart<'a>(
    before: &'a Catalog,
    after: &Catalog,
    stored: &StoredSql<'_>,
) -> Option<StoredSql<'a>> {
    let entry = stored.holder.entry();
    let is_alike = |it: &StoredSql<'_>| it.holder == stored.holder;
    let mut alike = after.entry(entry)?.stored_sql().into_iter().filter(is_alike);
    let position = alike.position(|it| std::ptr::eq(it.text, stored.text))?;
    before.entry(entry)?.stored_sql().into_iter().filter(is_alike).nth(position)
}

/// Whether a value of the tenant's type `own` can come about in it. This spares binding nearly all stored SQL.
pub(super) fn may_use_type(catalog: &Catalog, stored: &StoredSql<'_>, own: Oid) -> bool {
    let sources = stored.sources().iter().map(|source| source.oid);
    let entries = stored.pinned().chain(sources).chain([stored.holder.entry()]);
    let mut parts = entries.filter_map(|oid| catalog.entry(oid)).flat_map(Entry::typed_parts);
    matches!(stored.form, Form::Condition(table) if table.oid == own)
        || stored.pinned().any(|oid| oid == own)
        || parts.any(|(_, ty)| catalog.holds(ty, own))
}

/// Whether a text still makes sense, and takes the same fields of `row` as it did.
fn reads_the_same(
    was: (&Catalog, &StoredSql<'_>),
    is: (&Catalog, &StoredSql<'_>),
    row: Oid,
) -> bool {
    let [old, new] = [was.0, is.0].map(|it| it.fields(Type::Row(row.0)).unwrap_or_default());
    let [then, now] = [was, is].map(|(catalog, stored)| stored.survey(catalog));
    if then.outcome.is_err() || now.outcome.is_err() {
        return then.outcome.is_err();
    }
    // What an index has computed from a whole row, or a view shows of one, may depend on any field.
    let needs_all = matches!(is.1.holder, Object::Index(..) | Object::View(_) | Object::Table(_));
    if needs_all
        && is.1.pinned().any(|oid| is.0.routine(oid).is_none() && is.0.holds(Type::Row(oid.0), row))
    {
        return false;
    }
    if then.usages.iter().any(|it| it.1 == Usage::AllFields(row)) {
        let words = Edits::to(is.1.text).tokens();
        let is_named = |field: &Field| words.iter().any(|it| is_name(it.1, &field.name));
        if needs_all || !new.starts_with(&old) || new[old.len()..].iter().any(is_named) {
            return false;
        }
    }
    let is_renamed = old.len() == new.len();
    let taken = |survey: &Survey, fields: &[Field]| {
        let named = survey.usages.iter().filter_map(|(_, usage)| match usage {
            Usage::Field(of, name) if *of == row => fields.iter().position(|it| it.name == **name),
            _ => None,
        });
        let as_it_was = |at: usize| Field {
            name: if is_renamed { &old[at] } else { &fields[at] }.name.clone(),
            ..fields[at].clone()
        };
        Vec::from_iter(named.map(as_it_was))
    };
    taken(&then, &old) == taken(&now, &new)
}

/// `catalog` is from before the change.
fn with_field_renamed(
    catalog: &Catalog,
    stored: &StoredSql<'_>,
    row: Oid,
    old: &str,
    new: &str,
) -> String {
    let (text, survey) = (stored.statement(), stored.survey(catalog));
    let references = survey.located().filter(|it| *it.1 == Usage::Field(row, old.to_owned()));
    let ends = BTreeSet::from_iter(references.map(|it| dotted_name_at(&text, it.0).end));
    let mut edits = Edits::to(&text);
    for (place, _) in edits.tokens().into_iter().filter(|it| is_name(it.1, old)) {
        // The parse tree does not say where the name of a field is. So another is put there, to see which row is asked for it.
        let is_selected = || {
            let probed = [&text[..place.start], PROBE, &text[place.end..]].concat();
            let asked = Usage::Field(row, PROBE.to_owned());
            Survey::of(catalog, &stored.form, &probed).usages.iter().any(|it| it.1 == asked)
        };
        if ends.contains(&place.end) || is_selected() {
            edits.replace(place, quote_identifier(new));
        }
    }
    edits.name_outputs(&survey, |name, _| name == old);
    edits.apply().split_off(stored.form.prefix().len())
}
