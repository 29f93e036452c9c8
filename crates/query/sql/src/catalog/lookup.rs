//! Looking names up. Each lookup is a read of the catalog, whether it finds something or not.
//!
//! These functions are the only way from a name to an entry, and each records what it read in the
//! [`Lookups`] that it is given. A hit reads the entry that has the name, and a miss reads the name
//! itself. `crate::context` locks them.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_value::{Error, Result, SqlState, Type};

use super::{Catalog, InstalledExtension, Oid, Relation, Routine, unaliased};

/// Past this many missed names, the whole catalog counts as read instead.
pub(crate) const MISSED_NAMES_MAX: usize = 1024;
/// No object has so long a name, so the rest of one need not be kept.
const NAME_BYTES_MAX: usize = 128;

/// A name in a schema. The names of schemas themselves are in [`Oid::HEAD`].
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) struct Name(Oid, String);

/// Where lookups are recorded.
pub struct Lookups(Option<Mutex<Reads>>);

/// For lookups in what the transaction has locked already, such as the sources of a view.
pub static UNRECORDED: Lookups = Lookups(None);

#[derive(Default)]
pub(crate) struct Reads {
    /// With [`Oid::HEAD`] for the whole catalog.
    pub entries: BTreeSet<Oid>,
    pub missed: BTreeSet<Name>,
    /// How often the schema had been changed when the first of them was made.
    changes: Option<u64>,
}

impl Name {
    pub fn new(schema: Oid, name: &str) -> Name {
        Name(schema, name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned())
    }

    /// No schema has this oid.
    pub fn in_any_schema(name: &str) -> Name {
        Name::new(Oid(u32::MAX), name)
    }

    /// What the catalog shows of the relations with this name: see `crate::system::by_name`.
    pub fn description(name: &str) -> Name {
        Name::new(Oid(u32::MAX - 1), name)
    }

    pub fn description_by_oid(oid: Oid) -> Name {
        Name::new(Oid(u32::MAX - 2), &oid.0.to_string())
    }

    pub fn all_descriptions() -> Name {
        Name::new(Oid(u32::MAX - 2), "")
    }

    /// Its key in [`rookery_kv::IndexId::NAMES`].
    pub fn key(&self) -> Vec<u8> {
        [&self.0.key(), self.1.as_bytes()].concat()
    }
}

impl Default for Lookups {
    fn default() -> Lookups {
        Lookups(Some(Mutex::default()))
    }
}

impl Lookups {
    pub(crate) fn take(&mut self) -> Reads {
        self.0.as_mut().map(|reads| std::mem::take(reads.get_mut())).unwrap_or_default()
    }

    pub(crate) fn is_empty(&mut self) -> bool {
        self.0.as_mut().is_none_or(|reads| reads.get_mut().changes.is_none())
    }

    /// For an answer that comes from going through all the entries.
    pub(crate) fn note_whole(&self, catalog: &Catalog) {
        self.note_entry(catalog, Oid::HEAD);
    }

    pub(crate) fn note_entry(&self, catalog: &Catalog, entry: Oid) {
        self.note(catalog, (Oid::HEAD, ""), Some(entry));
    }

    pub(super) fn note(&self, catalog: &Catalog, (schema, name): (Oid, &str), found: Option<Oid>) {
        let Some(mut reads) = self.0.as_ref().map(Mutex::lock) else { return };
        reads.changes.get_or_insert(catalog.changes);
        match found {
            Some(entry) => reads.entries.insert(entry),
            None if reads.missed.len() == MISSED_NAMES_MAX => reads.entries.insert(Oid::HEAD),
            None => reads.missed.insert(Name::new(schema, name)),
        };
    }
}

impl Reads {
    /// Whether they were all made since the last change of the schema that `catalog` has.
    pub fn are_of(&self, catalog: &Catalog) -> bool {
        self.changes.is_none_or(|changes| changes == catalog.changes)
    }

    /// Whether they would find the same in both.
    pub fn agree(&self, one: &Catalog, other: &Catalog) -> bool {
        let is_same = |&oid: &Oid| match oid {
            Oid::HEAD => one.changes == other.changes,
            _ => one.entry(oid) == other.entry(oid),
        };
        self.entries.iter().all(is_same)
            && self.missed.iter().all(|name| one.holders_of(name) == other.holders_of(name))
    }
}

impl Catalog {
    pub fn schema_named(&self, name: &str, lookups: &Lookups) -> Option<Oid> {
        let found = self.schemas.get(name).copied();
        lookups.note(self, (Oid::HEAD, name), found);
        found
    }

    pub fn require_schema(&self, name: &str, lookups: &Lookups) -> Result<Oid> {
        self.schema_named(name, lookups).ok_or_else(|| {
            Error::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
        })
    }

    pub fn relation_in(&self, schema: Oid, name: &str, lookups: &Lookups) -> Option<Relation<'_>> {
        let found = self.names.get(&schema).and_then(|names| names.get(name)).copied();
        lookups.note(self, (schema, name), found);
        self.entries.get(&found?)?.relations().find(|relation| relation.name() == name)
    }

    /// Those that have a relation of this name, in any schema. The caller sees to the lock.
    pub fn entries_named(&self, name: &str) -> BTreeSet<Oid> {
        self.names.values().filter_map(|names| names.get(name).copied()).collect()
    }

    pub fn type_in(&self, schema: Oid, name: &str, lookups: &Lookups) -> Option<Type> {
        let found = self.types.get(&(schema, name.to_owned())).copied();
        lookups.note(self, (schema, name), found);
        found.map(|oid| Type::Enum(oid.0))
    }

    /// It reads the name even if it finds some, since the name may come to have one more.
    pub fn routines_in(&self, schema: Oid, name: &str, lookups: &Lookups) -> Vec<&Arc<Routine>> {
        lookups.note(self, (schema, name), None);
        let found = self.routines.get(&(schema, name.to_owned())).into_iter().flatten();
        found
            .inspect(|&&oid| lookups.note_entry(self, oid))
            .filter_map(|&oid| self.routine(oid))
            .collect()
    }

    pub fn extension_named(
        &self,
        name: &str,
        lookups: &Lookups,
    ) -> Option<&Arc<InstalledExtension>> {
        let found = self.extensions.get(name).copied();
        lookups.note(self, (Oid::HEAD, name), found);
        self.extension(found?)
    }

    /// Looks a name up in `schema`, or along the search path if `schema` is empty.
    pub fn resolve(
        &self,
        search_path: &[String],
        schema: &str,
        name: &str,
        lookups: &Lookups,
    ) -> Result<Relation<'_>> {
        let find_in =
            |schema: &str| self.relation_in(self.schema_named(schema, lookups)?, name, lookups);
        let found = match schema {
            "" => search_path.iter().find_map(|schema| find_in(schema)),
            _ => find_in(unaliased(search_path, schema)),
        };
        found.ok_or_else(|| {
            let dot = if schema.is_empty() { "" } else { "." };
            let message = format!("relation \"{schema}{dot}{name}\" does not exist");
            Error::new(SqlState::UNDEFINED_TABLE, message)
        })
    }

    /// The entries that have this name, of whatever kind.
    fn holders_of(&self, Name(schema, name): &Name) -> Vec<&Oid> {
        let routines = self.routines.get(&(*schema, name.clone())).into_iter().flatten();
        let others = [
            self.collations.get(name).filter(|_| *schema == Oid::HEAD),
            self.extensions.get(name).filter(|_| *schema == Oid::HEAD),
            self.schemas.get(name).filter(|_| *schema == Oid::HEAD),
            self.names.get(schema).and_then(|names| names.get(name)),
            self.types.get(&(*schema, name.clone())),
        ];
        others.into_iter().flatten().chain(routines).collect()
    }
}
