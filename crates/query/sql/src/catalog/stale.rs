//! Indexes that an earlier build may have left wrong.
//!
//! No query reads a *stale* index, and the first write builds it again (`crate::ddl::rebuild_stale`). One is stale if it was filled before
//! some expressions got PostgreSQL's meaning. A table's row in the catalog is written in format 1 for as long as it has such an index, or
//! else lists it (`super::record`), so a backup keeps that too.
//!
//! Any index from before format 8 is *in doubt*, and so is one that may have been filled with a time zone's former history.
//! It may lack entries. So it is not read, and if it is to refuse rows, the first write builds it again. Meanwhile it is compared
//! with its table (`crate::ddl::Verification`), and becomes stale if it differs. A clustered key is the table, and lacks nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_runtime::format::Format;
use rookery_value::{TimeZone, Type};

use super::{
    Action, Catalog, DeclaredType, Entry, ForeignKey, Formula, Index, Language, Oid, Routine,
    Table, Timing,
};

/// Since this one, every formula means what it does now. Format 1 had other regular expressions, IN,
/// intervals and collations, and format 2 gave the type `name` no collation.
const CORRECTED: Format = Format(3);
/// What is known to mean the same as before is a formula with no other calls than these,
const UNCHANGED_CALLS: [&str; 3] = ["lower", "upper", "coalesce"];
/// and with none of these. To find one in a literal or a name costs only a needless build.
const SUSPECT_SYNTAX: [&str; 6] = ["~", "::", "||", " in ", "similar", "collate"];
/// Once quotes and the schema are left out.
const NAME_CASTS: [&str; 3] = ["::name", "::_name", "name("];
/// These have a word of [`ZONE_SYNTAX`], and reach no zone's history.
const ZONELESS_SYNTAX: [&str; 3] = ["at time zone 'utc'", "timezone('utc'", "without time zone"];
/// What takes a zone's name, as the input of a `timestamptz` does, or can hide something that does.
const ZONE_SYNTAX: [&str; 4] = ["zone", "timestamptz", "set_config", "execute"];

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
    let is_intricate = SUSPECT_SYNTAX.iter().any(|syntax| sql.contains(syntax))
        || calls(&sql).any(|name| !UNCHANGED_CALLS.contains(&name));
    let columns = || formula.columns.iter().map(|&id| table.column(id));
    let has = |ty| columns().any(|column| column.ty.element().unwrap_or(column.ty) == ty);
    // Format 1 let a column become `timestamptz` under an index that then depended on the session's zone.
    let may_need_zone = has(Type::Timestamptz) && (is_intricate || sql.contains(['\'', '+', '-']));
    let bare = sql.replace('"', "").replace("pg_catalog.", "");
    let may_have_name = has(Type::Name) || NAME_CASTS.iter().any(|cast| bare.contains(cast));
    let is_collated = columns().any(|column| column.collation.is_some());
    may_need_zone || may_have_name || format == Format::FIRST && (is_intricate || is_collated)
}

/// The words that stand right before a parenthesis.
fn calls(sql: &str) -> impl Iterator<Item = &str> {
    let is_between_words = |c: char| !c.is_alphanumeric() && !"_\"".contains(c);
    let words = sql.rsplit('(').skip(1).filter_map(move |it| it.rsplit(is_between_words).next());
    words.filter(|name| !name.is_empty())
}

/// Whether the text of a routine may name a time zone other than UTC.
fn may_name_zone(text: &str) -> bool {
    let text = text.to_ascii_lowercase().replace('"', "");
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    let text = ZONELESS_SYNTAX.iter().fold(text, |text, syntax| text.replace(syntax, " "));
    // The third argument of `date_trunc` is a zone.
    let has_two_arguments = |rest: &str| {
        let list = rest.trim_start().strip_prefix('(').and_then(|it| it.split_once(')'));
        list.is_some_and(|(list, _)| !list.contains('(') && list.matches(',').count() == 1)
    };
    let mut words = text.split(|c: char| !c.is_ascii_alphabetic() && !"/_-".contains(c));
    ZONE_SYNTAX.iter().any(|syntax| text.contains(syntax))
        || !text.split("date_trunc").skip(1).all(has_two_arguments)
        || words.any(|word| word.len() > "utc".len() && TimeZone::named(word).is_ok())
}

impl Routine {
    /// Whether format 8 may have got other results from it: by a zone's former times, or by giving a polymorphic default
    /// the type of the other arguments. To follow the session's zone is not that, but a false promise of IMMUTABLE.
    fn may_have_changed(&self) -> bool {
        let sets_zone = |(name, value): &(String, String)| {
            name.eq_ignore_ascii_case("timezone") && !value.eq_ignore_ascii_case("utc")
        };
        let defaults =
            || self.parameters.iter().filter_map(|it| Some((it.ty, it.default.as_ref()?)));
        let bound = self.bound_body.iter().flat_map(|body| &body.statements).map(|it| &it.sql);
        let mut texts = bound.chain([&self.body]).chain(defaults().map(|(_, text)| text));
        // Its RETURN converts a text without a cast.
        let may_parse_zone = self.language == Language::Plpgsql
            && self.result == DeclaredType::Type(Type::Timestamptz);
        may_parse_zone
            || self.settings.iter().any(sets_zone)
            || defaults().any(|(ty, _)| matches!(ty, DeclaredType::Pseudo(_)))
            || texts.any(|text| may_name_zone(text))
    }
}

impl Index {
    /// Whether it computes a part, or its predicate may call a function, convert a value or use a zone.
    pub fn is_intricate(&self) -> bool {
        let converts = |sql: &str| ["::", "||", "."].iter().any(|syntax| sql.contains(syntax));
        self.parts.iter().any(|part| part.column().is_none())
            || self.may_use_zone()
            || self.predicate.iter().any(|it| converts(&it.sql) || calls(&it.sql).next().is_some())
    }

    fn is_in_doubt(&self) -> bool {
        !self.is_verified && self.is_complete() && self.has_entries()
    }

    /// Before format 9, many a time zone had another's times before 1970. A tenant's function may reach any.
    pub(crate) fn may_use_zone(&self) -> bool {
        self.names_zone() || self.calls_routine()
    }

    pub(crate) fn calls_routine(&self) -> bool {
        self.formulas().any(Formula::calls_routine)
    }

    pub(super) fn names_zone(&self) -> bool {
        let has_zone = |formula: &Formula| {
            let sql = formula.sql.to_ascii_lowercase().replace('"', "");
            let mut zones =
                ["at time zone ", "timezone("].into_iter().flat_map(|it| sql.split(it).skip(1));
            zones.any(|it| !it.starts_with("'utc'"))
        };
        self.formulas().any(has_zone)
    }

    /// Nothing but a build shows that no two of its rows conflict.
    fn defers_exclusion(&self) -> bool {
        self.exclusion.is_some() && self.timing() != Timing::NotDeferrable
    }

    pub(crate) fn awaits_verification(&self) -> bool {
        self.is_in_doubt() && !self.is_stale && !self.defers_exclusion()
    }

    pub(crate) fn is_readable(&self) -> bool {
        let may_lack_entries = self.is_stale || self.is_in_doubt() && !self.clusters();
        self.is_complete() && self.has_entries() && !may_lack_entries
    }

    /// Whether a write must first build it again.
    pub(crate) fn needs_building(&self) -> bool {
        let refuses_rows = self.unique || self.exclusion.is_some();
        self.is_stale || self.is_in_doubt() && refuses_rows && !self.clusters()
    }
}

impl Table {
    /// First those that no query can read meanwhile.
    pub(crate) fn next_to_verify(&self) -> Option<&Index> {
        let waiting = self.indexes.iter().filter(|index| index.awaits_verification());
        waiting.min_by_key(|index| index.is_readable())
    }

    /// Whether each key is one row's, and deleting that updates no other row here.
    pub(crate) fn can_lose_rows_unbuilt(&self) -> bool {
        let updates =
            |key: &ForeignKey| matches!(key.on_delete, Action::SetNull | Action::SetDefault);
        !self.clustered().is_some_and(|key| key.is_stale)
            && !self.foreign_keys.iter().any(|key| key.parent == self.oid && updates(key))
    }

    pub(crate) fn needs_building(&self) -> bool {
        self.indexes.iter().any(|index| index.needs_building())
    }

    fn has_stale_index(&self) -> bool {
        self.indexes.iter().any(|index| index.is_stale)
    }
}

impl Catalog {
    /// For `indexes` that call a routine, and have format 8's mark. Any routine may call any other.
    pub(super) fn doubt_by_routines(&mut self, indexes: &[Oid]) {
        let has_changed = |it: &Entry| matches!(it, Entry::Routine(it) if it.may_have_changed());
        if indexes.is_empty() || !self.entries().any(has_changed) {
            return;
        }
        for &oid in indexes {
            let mut table = Table::clone(self.table(self.holders[&oid]));
            table.index_mut(oid).is_verified = false;
            self.put(Entry::Table(Arc::new(table)));
        }
    }

    /// The tables in which the foreign keys of `relations` would look up an index that needs building.
    pub(crate) fn stale_parents(&self, relations: &[Oid]) -> Vec<Oid> {
        let children = relations.iter().filter_map(|&oid| match self.entry(oid)? {
            Entry::Table(table) if self.may_have_stale_index => Some(table),
            _ => None,
        });
        let is_stale = |key: &&ForeignKey| {
            let mut indexes = self.table(key.parent).secondary();
            indexes.any(|index| index.oid == key.parent_index && index.needs_building())
        };
        children.flat_map(|it| &it.foreign_keys).filter(is_stale).map(|key| key.parent).collect()
    }

    /// The tables with an index that needs building, among `relations` and those that a write to them may cascade to.
    pub(crate) fn stale_tables(&self, relations: &[Oid]) -> Vec<Oid> {
        if !self.may_have_stale_index {
            return Vec::new();
        }
        let (mut reached, mut unseen) = (BTreeSet::new(), relations.to_vec());
        while let Some(oid) = unseen.pop() {
            if reached.insert(oid) {
                let children = self.references_to(oid).filter(|(_, key)| key.cascades());
                unseen.extend(children.map(|(child, _)| child.oid));
            }
        }
        let is_stale = |&oid: &Oid| match self.entry(oid) {
            Some(Entry::Table(table)) => table.needs_building(),
            _ => false,
        };
        reached.into_iter().filter(is_stale).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::may_name_zone;

    #[test]
    fn a_text_is_trusted_only_if_it_can_name_no_zone_but_utc() {
        for text in [
            "SELECT at::date",
            "SELECT date_trunc('day', $1)",
            "SELECT at AT TIME ZONE 'UTC', timezone('UTC', at)::timestamp without time zone",
            "BEGIN RETURN lower(t1.name) || a/b; END",
        ] {
            assert!(!may_name_zone(text), "{text}");
        }
        for text in [
            "SELECT at AT TIME\n ZONE $2",
            "SELECT at AT TIME ZONE 'UTC' AT TIME ZONE $2",
            "SELECT \"timezone\" ($2, at)",
            "SELECT date_trunc('day', least(a, b), $2)",
            "SELECT date_trunc('day', at, $2)",
            "SELECT make_timestamptz(1960, 7, 1, 0, 0, 0, $1)",
            "SELECT $1::timestamptz",
            "SELECT at < '1960-07-01 Europe/Oslo'",
            "SELECT at < '1960-07-01 Iceland'",
            "BEGIN EXECUTE $1; END",
        ] {
            assert!(may_name_zone(text), "{text}");
        }
    }
}
