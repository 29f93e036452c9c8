//! Indexes that were filled before some expressions got PostgreSQL's meaning.
//!
//! A table's row in the catalog is written in format 1 for as long as it has such an index, or else lists it
//! (`super::record`), so a backup keeps that too. No query reads a stale index, and the first write builds it again (`crate::ddl::rebuild_stale`).

use std::collections::BTreeSet;

use rookery_runtime::format::Format;
use rookery_value::Type;

use super::{Action, Catalog, Entry, ForeignKey, Formula, Oid, Table};

/// Since this one, every formula means what it does now. Format 1 had other regular expressions, IN,
/// intervals and collations, and format 2 gave the type `name` no collation.
const CORRECTED: Format = Format(3);
/// What is known to mean the same as before is a formula with no other calls than these,
const UNCHANGED_CALLS: [&str; 3] = ["lower", "upper", "coalesce"];
/// and with none of these. To find one in a literal or a name costs only a needless build.
const SUSPECT_SYNTAX: [&str; 6] = ["~", "::", "||", " in ", "similar", "collate"];
/// Once quotes and the schema are left out.
const NAME_CASTS: [&str; 3] = ["::name", "::_name", "name("];

/// For a table that was just read in `format`.
pub(super) fn mark(table: &mut Table, format: Format) {
    if format < CORRECTED {
        // One that is not valid is never read, and may be in the middle of being filled.
        let filled = table.secondary().filter(|index| index.is_valid);
        let stale = filled.filter(|index| index.formulas().any(|it| is_suspect(it, table, format)));
        for oid in Vec::from_iter(stale.map(|index| index.oid)) {
            table.index_mut(oid).is_stale = true;
        }
    }
}

/// The format that makes [`mark`] find a table's stale indexes again.
pub(super) fn format_of(table: &Table) -> Format {
    if table.has_stale_index() { Format::FIRST } else { CORRECTED }
}

fn is_suspect(formula: &Formula, table: &Table, format: Format) -> bool {
    let sql = formula.sql.to_ascii_lowercase();
    let is_call = |before: &str| {
        let mut words = before.rsplit(|c: char| !c.is_alphanumeric() && !"_\"".contains(c));
        words.next().is_some_and(|name| !name.is_empty() && !UNCHANGED_CALLS.contains(&name))
    };
    let is_intricate = SUSPECT_SYNTAX.iter().any(|syntax| sql.contains(syntax))
        || sql.rsplit('(').skip(1).any(is_call);
    let columns = || formula.columns.iter().map(|&id| table.column(id));
    let has = |ty| columns().any(|column| column.ty.element().unwrap_or(column.ty) == ty);
    // Format 1 let a column become `timestamptz` under an index that then depended on the session's zone.
    let may_need_zone = has(Type::Timestamptz) && (is_intricate || sql.contains(['\'', '+', '-']));
    let bare = sql.replace('"', "").replace("pg_catalog.", "");
    let may_have_name = has(Type::Name) || NAME_CASTS.iter().any(|cast| bare.contains(cast));
    let is_collated = columns().any(|column| column.collation.is_some());
    may_need_zone || may_have_name || format == Format::FIRST && (is_intricate || is_collated)
}

impl Table {
    pub fn has_stale_index(&self) -> bool {
        self.indexes.iter().any(|index| index.is_stale)
    }
}

impl Catalog {
    /// The tables with a stale index, among `relations` and those that a write to them may cascade to.
    pub(crate) fn stale_tables(&self, relations: &[Oid]) -> Vec<Oid> {
        if !self.may_have_stale_index {
            return Vec::new();
        }
        let writes = |action| !matches!(action, Action::Refuse | Action::Restrict);
        let cascades = |key: &ForeignKey| writes(key.on_update) || writes(key.on_delete);
        let (mut reached, mut unseen) = (BTreeSet::new(), relations.to_vec());
        while let Some(oid) = unseen.pop() {
            if reached.insert(oid) {
                let children = self.references_to(oid).filter(|(_, key)| cascades(key));
                unseen.extend(children.map(|(child, _)| child.oid));
            }
        }
        let is_stale =
            |&oid: &Oid| matches!(self.entry(oid), Some(Entry::Table(it)) if it.has_stale_index());
        reached.into_iter().filter(is_stale).collect()
    }
}
