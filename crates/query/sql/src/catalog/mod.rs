//! A tenant's schema: what exists, what it is called, and how rows are laid out.
//!
//! Each schema, relation, type, function and extension is one [`Entry`], kept as one row of
//! [`IndexId::CATALOG`] under its oid, so a statement locks exactly what it uses. One more row,
//! the *head*, is written by every change of the schema as it commits, so whoever reads the whole
//! catalog need only lock that.
//!
//! A [`Catalog`] is all of that decoded. It is plain data: locking is in `crate::context`.

mod audit;
mod change_log;
mod collation;
mod corrections;
mod domain;
mod enumeration;
mod folding;
mod labels;
mod lookup;
mod narrowings;
mod object;
mod partitioning;
mod record;
mod relation;
mod replication;
mod revision;
mod role;
mod routine;
pub mod row;
mod security;
mod stale;
mod stored_settings;
mod stored_sql;
mod table;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use rookery_budget::checkpoint;
use rookery_kv::{IndexId, Pair, cells};
use rookery_runtime::format::{self, Format};
use rookery_value::{Error, ErrorKind, Result, SqlState};
use serde::{Deserialize, Serialize};

pub use audit::{Audit, Flaw};
pub use change_log::{ChangeLog, Logging};
pub use collation::{BYTE_COLLATIONS, DefinedCollation};
pub use domain::Domain;
pub use enumeration::Enumeration;
pub(crate) use enumeration::named_in;
pub use lookup::{Lookups, UNRECORDED};
pub(crate) use lookup::{MISSED_NAMES_MAX, Name, Reads};
use narrowings::Narrowings;
pub use object::Object;
pub use partitioning::{Attachment, Partitioning, RangeDatum, Strategy, Subtable, SubtableBound};
pub use relation::{Composite, Entry, Relation, Schema, Sequence, View, ViewColumn, ViewSource};
pub use replication::{Actions, Publication, Replication};
pub(crate) use revision::Revision;
use revision::Revisions;
pub use role::{DatabaseRole, RolePassword, Roles, is_owners_name};
pub use routine::{
    Aggregation, BoundBody, DeclaredType, InstalledExtension, Language, ParameterMode, Routine,
    RoutineParameter, Trigger, TriggerEvent,
};
pub use security::{Acl, AclItem, Privileges, RowPolicy, Securable, Security, privilege};
pub use stored_settings::{SettingList, SettingScope};
pub use stored_sql::{Form, StoredSql};
pub use table::{
    Action, Check, Column, ColumnDefault, ComparedColumns, Constraint, Exclusion, ForeignKey,
    Formula, Index, IndexPart, InertClauses, KeyConstraint, Materialized, Method, OnCommit,
    PartSource, ReplicaIdentity, Table, Timing, Tuning,
};

/// Names an object for as long as it lives, through renames and rewrites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Oid(pub u32);

impl Oid {
    /// The key of the head.
    pub const HEAD: Oid = Oid(0);
    pub const DEFAULT_COLLATION: Oid = Oid(100);
    pub const C_COLLATION: Oid = Oid(950);
    pub const PUBLIC: Oid = Oid(2200);
    pub const DATABASE: Oid = Oid(16382);
    /// As in PostgreSQL, whose clients take anything below it for a built-in.
    pub const FIRST_USER: Oid = Oid(16384);

    pub fn key(self) -> [u8; 4] {
        self.0.to_be_bytes()
    }
}

/// Ids are reserved this many at a time.
pub(crate) const BLOCK_IDS: u32 = 16;
/// Never reaches a client unless a statement cannot be started over.
const OUT_OF_IDS: &str = "the statement creates too many objects at once";

#[derive(Serialize, Deserialize)]
struct Head {
    changes: u64,
    /// The schema `public` has no row until it is changed, so that no two transactions add one.
    has_public: bool,
}

#[derive(Clone, Debug)]
pub struct Catalog {
    entries: BTreeMap<Oid, Entry>,
    schemas: BTreeMap<String, Oid>,
    /// For each schema, the entry that holds each relation.
    names: BTreeMap<Oid, BTreeMap<String, Oid>>,
    /// The enums, by schema and name.
    types: BTreeMap<(Oid, String), Oid>,
    /// The overloads of each name in a schema.
    routines: BTreeMap<(Oid, String), BTreeSet<Oid>>,
    extensions: BTreeMap<String, Oid>,
    collations: BTreeMap<String, Oid>,
    /// The table that holds each index and each constraint.
    holders: BTreeMap<Oid, Oid>,
    /// For new oids and index ids alike: the next, unless its block is used up,
    next_id: u32,
    /// and the starts of further blocks.
    id_blocks: VecDeque<u32>,
    /// How many transactions have changed the schema.
    changes: u64,
    narrowings: Narrowings,
    revisions: Revisions,
    /// The size of its rows.
    pub(crate) stored_bytes: usize,
    /// Spares all other tenants the search for one.
    may_have_stale_index: bool,
    pub(crate) may_have_triggers: bool,
    pub(crate) derived: crate::system::Derived,
}

impl Catalog {
    /// Decodes the catalog's rows. A tenant that has none yet has an empty schema `public`.
    pub fn decode(rows: &[Pair]) -> Result<Catalog> {
        let damaged = |error| Error::new(SqlState::DATA_CORRUPTED, format!("the catalog: {error}"));
        let mut catalog = Catalog::empty();
        let (mut has_public, mut presumed) = (true, Vec::new());
        for (key, row) in rows {
            catalog.stored_bytes += row.len();
            if *key == Oid::HEAD.key() {
                let bytes = cells::first(row);
                let head: Head;
                match Format::of(bytes).map_err(damaged)? >= Format::ELEVEN {
                    true => (head, catalog.narrowings) = format::decode(bytes).map_err(damaged)?,
                    false => head = format::decode(bytes).map_err(damaged)?,
                }
                (catalog.changes, has_public) = (head.changes, head.has_public);
            } else {
                let entry = record::decode(cells::first(row), &mut presumed).map_err(damaged)?;
                catalog.revisions.read(entry.oid(), cells::first(row));
                catalog.put(entry);
            }
        }
        if has_public && catalog.entry(Oid::PUBLIC).is_none() {
            let comment = Some("standard public schema".into());
            let public = Schema { oid: Oid::PUBLIC, name: "public".into(), comment };
            catalog.put(Entry::Schema(Arc::new(public)));
        }
        catalog.forget_orphaned_keys();
        catalog.doubt_by_routines(&presumed);
        Ok(catalog)
    }

    /// A database that was restored in format 1 may have a foreign key to a table that was left out.
    fn forget_orphaned_keys(&mut self) {
        let is_sound = |key: &ForeignKey| self.entries.contains_key(&key.parent);
        let orphans = self.tables().filter(|table| !table.foreign_keys.iter().all(is_sound));
        let mut orphans: Vec<_> = orphans.map(|table| Table::clone(table)).collect();
        orphans.iter_mut().for_each(|table| table.foreign_keys.retain(is_sound));
        orphans.into_iter().for_each(|table| self.put(Entry::Table(Arc::new(table))));
    }

    /// The row to keep under `oid`, if any. The head's counts one more change.
    pub fn encode(&self, oid: Oid) -> Option<Vec<u8>> {
        self.encode_with(oid, Revision::Kept)
    }

    pub(crate) fn encode_with(&self, oid: Oid, revision: Revision) -> Option<Vec<u8>> {
        let head =
            Head { changes: self.changes + 1, has_public: self.entry(Oid::PUBLIC).is_some() };
        let bytes = match oid {
            Oid::HEAD if self.narrowings.0.is_empty() => format::encode(&head),
            Oid::HEAD => format::encode_in(Format::ELEVEN, &(head, &self.narrowings)),
            _ => {
                let mut bytes = record::encode(self.entries.get(&oid)?);
                self.revisions.append(oid, revision, &mut bytes);
                bytes
            }
        };
        Some(cells::single(&bytes))
    }

    pub(crate) fn empty() -> Catalog {
        let (entries, schemas, names, types, holders) = Default::default();
        Catalog {
            entries,
            schemas,
            names,
            types,
            holders,
            next_id: 0,
            id_blocks: VecDeque::new(),
            changes: 0,
            narrowings: Narrowings::default(),
            revisions: Revisions::default(),
            stored_bytes: 0,
            may_have_stale_index: false,
            may_have_triggers: false,
            derived: Default::default(),
            routines: BTreeMap::new(),
            extensions: BTreeMap::new(),
            collations: BTreeMap::new(),
        }
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().inspect(|_| checkpoint())
    }

    pub fn entry(&self, oid: Oid) -> Option<&Entry> {
        checkpoint();
        self.entries.get(&oid)
    }

    pub fn entry_after(&self, oid: Oid) -> Option<&Entry> {
        self.entries.range((Bound::Excluded(oid), Bound::Unbounded)).next().map(|(_, entry)| entry)
    }

    pub fn schemas(&self) -> impl Iterator<Item = &Arc<Schema>> {
        self.schemas.values().map(|&oid| self.schema(oid))
    }

    pub fn relations(&self) -> impl Iterator<Item = Relation<'_>> {
        self.entries().flat_map(Entry::relations)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.entries().filter_map(|entry| match entry {
            Entry::Table(table) => Some(table),
            _ => None,
        })
    }

    /// Materialized ones too.
    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.entries().filter_map(|entry| entry.relations().next()?.view())
    }

    pub fn sequences(&self) -> impl Iterator<Item = &Arc<Sequence>> {
        self.entries().filter_map(|entry| match entry {
            Entry::Sequence(sequence) => Some(sequence),
            _ => None,
        })
    }

    /// For an oid that the catalog itself gave. Look up a client's with [`Catalog::relation`].
    pub fn table(&self, oid: Oid) -> &Arc<Table> {
        match self.entries.get(&oid) {
            Some(Entry::Table(table)) => table,
            _ => unreachable!("the catalog refers to live tables alone"),
        }
    }

    /// For an oid that the catalog itself gave.
    pub fn sequence(&self, oid: Oid) -> &Arc<Sequence> {
        match self.entries.get(&oid) {
            Some(Entry::Sequence(sequence)) => sequence,
            _ => unreachable!("the catalog refers to live sequences alone"),
        }
    }

    /// For an oid that the catalog itself gave.
    pub fn schema(&self, oid: Oid) -> &Arc<Schema> {
        match self.entries.get(&oid) {
            Some(Entry::Schema(schema)) => schema,
            _ => unreachable!("the catalog refers to live schemas alone"),
        }
    }

    pub fn relation(&self, oid: Oid) -> Option<Relation<'_>> {
        let entry = self.entries.get(self.holders.get(&oid).unwrap_or(&oid))?;
        entry.relations().find(|relation| relation.oid() == oid)
    }

    pub fn constraint(&self, oid: Oid) -> Option<(&Table, Constraint<'_>)> {
        let table = self.table(*self.holders.get(&oid)?);
        Some((table, table.constraints().find(|constraint| constraint.oid() == oid)?))
    }

    /// The foreign keys that point at `parent`, each with its table.
    pub fn references_to(&self, parent: Oid) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        let all = self.tables().flat_map(|t| t.foreign_keys.iter().map(move |key| (t, key)));
        all.filter(move |(_, key)| key.parent == parent)
    }

    /// The catalog to bind a view's query against: its sources alone, under the names and with
    /// the columns that they had when it was made. So renames and new columns cannot change it.
    pub fn as_seen_by(&self, view: &View) -> Catalog {
        let mut seen = Catalog::empty();
        for source in &view.sources {
            let schema = seen.schemas.get(&source.schema).copied().unwrap_or_else(|| {
                let oid = Oid(seen.schemas.len() as u32 + 1);
                let schema = Schema { oid, name: source.schema.clone(), comment: None };
                seen.put(Entry::Schema(Arc::new(schema)));
                oid
            });
            if let Some(entry) = self.entries.get(&source.oid) {
                seen.put(source.recall(entry, schema));
            }
        }
        // The views among the sources have sources of their own, which need no names here.
        let mut wanted: Vec<Oid> = view.sources.iter().map(|source| source.oid).collect();
        while let Some(oid) = wanted.pop() {
            let Some(Entry::View(inner)) = self.entries.get(&oid) else { continue };
            for source in &inner.sources {
                if let Some(entry) = self.entries.get(&source.oid)
                    && !seen.entries.contains_key(&source.oid)
                {
                    seen.entries.insert(source.oid, entry.clone());
                    wanted.push(source.oid);
                }
            }
        }
        seen
    }

    /// This with `edits` as they are in `edited`, and with the ids that `edited` has left.
    pub(crate) fn overlaid(&self, edited: &Catalog, edits: &BTreeSet<Oid>) -> Catalog {
        let (next_id, id_blocks) = (edited.next_id, edited.id_blocks.clone());
        let stored_bytes = self.stored_bytes.max(edited.stored_bytes);
        let mut catalog = Catalog { next_id, id_blocks, stored_bytes, ..self.clone() };
        // Two of them may have swapped names.
        edits.iter().for_each(|&oid| catalog.remove(oid));
        edits.iter().filter_map(|&oid| edited.entry(oid)).for_each(|it| catalog.put(it.clone()));
        catalog
    }

    pub(crate) fn ids_left(&self) -> u32 {
        self.next_id.wrapping_neg() % BLOCK_IDS + self.id_blocks.len() as u32 * BLOCK_IDS
    }

    pub(crate) fn add_ids(&mut self, block: u32) {
        self.id_blocks.push_back(block);
    }

    pub(crate) fn new_oid(&mut self) -> Result<Oid> {
        if self.next_id.is_multiple_of(BLOCK_IDS) {
            let out = || {
                Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, OUT_OF_IDS)
                    .with_kind(ErrorKind::OutOfIds)
            };
            self.next_id = self.id_blocks.pop_front().ok_or_else(out)?;
        }
        self.next_id += 1;
        Ok(Oid(self.next_id - 1))
    }

    /// An even one, with the next left free for the type's arrays.
    pub(crate) fn new_type_oid(&mut self) -> Result<Oid> {
        if self.next_id % 2 == 1 {
            self.new_oid()?;
        }
        let oid = self.new_oid()?;
        self.new_oid().map(|_| oid)
    }

    pub(crate) fn new_index_id(&mut self) -> Result<IndexId> {
        Ok(IndexId(self.new_oid()?.0))
    }

    /// Adds or replaces an entry. The caller has made sure that its names are free.
    pub fn put(&mut self, entry: Entry) {
        let oid = entry.oid();
        self.remove(oid);
        if let Entry::Schema(schema) = &entry {
            self.schemas.insert(schema.name.clone(), oid);
        }
        if let Entry::Domain(own) = &entry {
            self.types.insert((own.schema, own.name.clone()), oid);
        }
        if let Entry::Enumeration(own) = &entry {
            self.types.insert((own.schema, own.name.clone()), oid);
        }
        if let Entry::Routine(own) = &entry {
            self.routines.entry((own.schema, own.name.clone())).or_default().insert(oid);
        }
        if let Entry::Extension(own) = &entry {
            self.extensions.insert(own.name.clone(), oid);
        }
        if let Entry::Collation(own) = &entry {
            self.collations.insert(own.name.clone(), oid);
        }
        for relation in entry.relations() {
            self.names.entry(relation.schema()).or_default().insert(relation.name().into(), oid);
        }
        if let Entry::Table(table) = &entry {
            self.may_have_stale_index |= table.needs_building();
            self.may_have_triggers |= !table.triggers.is_empty();
            self.holders.extend(table.part_oids().map(|part| (part, oid)));
        }
        self.entries.insert(oid, entry);
    }

    pub(crate) fn remove(&mut self, oid: Oid) {
        self.derived = Default::default();
        let Some(entry) = self.entries.remove(&oid) else { return };
        if let Entry::Schema(schema) = &entry {
            self.schemas.remove(&schema.name);
        }
        if let Entry::Domain(own) = &entry {
            self.types.remove(&(own.schema, own.name.clone()));
        }
        if let Entry::Enumeration(own) = &entry {
            self.types.remove(&(own.schema, own.name.clone()));
        }
        if let Entry::Routine(own) = &entry {
            self.routines.entry((own.schema, own.name.clone())).or_default().remove(&oid);
        }
        if let Entry::Extension(own) = &entry {
            self.extensions.remove(&own.name);
        }
        if let Entry::Collation(own) = &entry {
            self.collations.remove(&own.name);
        }
        if let Entry::Table(table) = &entry {
            table.part_oids().for_each(|part| _ = self.holders.remove(&part));
        }
        for relation in entry.relations() {
            self.names.entry(relation.schema()).or_default().remove(relation.name());
        }
    }
}

/// A session's temporary relations are in a schema of its own, whose name starts so.
const TEMPORARY_PREFIX: &str = "pg_temp_";

pub fn is_temporary(schema: &str) -> bool {
    schema.starts_with(TEMPORARY_PREFIX)
}

/// `pg_temp` stands for the session's temporary schema, which is on its search path if it has one.
pub fn unaliased<'a>(search_path: &'a [String], schema: &'a str) -> &'a str {
    let own = || search_path.iter().find(|name| is_temporary(name));
    if schema == "pg_temp" { own().map_or(schema, String::as_str) } else { schema }
}
