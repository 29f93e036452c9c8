//! One statement's changes to the catalog: see C2, C3 and C5 in `crate::context`.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{Access, IndexId, Sees, SequenceId, SequenceRule, Wait};
use rookery_syntax::ast;
use rookery_value::{Error, ErrorKind, Notice, Result, SqlState};

use super::dependency::computing_with;
use super::job::{Job, Pass};
use super::subtable::rebounded;
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{
    BLOCK_IDS, Catalog, Entry, Lookups, Name, Oid, Relation, Replication, Revision, Table,
};
use crate::context::{may_show_catalog, overtaken};
use crate::error::KvResult;
use crate::system::{Class, Names};

/// A tenant's whole schema is in its leader's memory, and is copied for every change.
const ENTRIES_MAX: usize = 20_000;
const CATALOG_BYTES_MAX: usize = 16 << 20;

/// Nothing here stands in their way, but PostgreSQL refuses these under a cursor, or while any check is pending.
const STRICT_COMMANDS: [&str; 7] = [
    "ALTER MATERIALIZED VIEW",
    "ALTER TABLE",
    "CREATE INDEX",
    "DROP MATERIALIZED VIEW",
    "DROP TABLE",
    "REFRESH MATERIALIZED VIEW",
    "TRUNCATE TABLE",
];

const IS_READ: &str = "is being used by active queries in this session";
const HAS_PENDING_CHECKS: &str = "has pending trigger events";

/// No sequence of a client's has so high a number.
const ID_COUNTER: SequenceId = SequenceId::CATALOG;
const ID_RULE: SequenceRule = SequenceRule {
    start: Oid::FIRST_USER.0 as i64,
    increment: BLOCK_IDS as i64,
    min: 0,
    max: (IndexId::FIRST_SHADOW.0 - 2 * BLOCK_IDS) as i64,
    cycle: false,
};

pub struct Editor<'a, 'c> {
    pub context: &'a mut Context<'c>,
    /// The catalog that the unsaved changes were made to.
    pub(super) base: Arc<Catalog>,
    pub catalog: Catalog,
    /// The entries that it reads, besides those that the changed ones rest on.
    pub sources: Vec<Oid>,
    /// To be done, in order, once the changes are saved.
    pub jobs: Vec<Job>,
    pub role: Oid,
    /// The entries that it may change without owning them.
    pub permitted: BTreeSet<Oid>,
    /// The types whose stored values its jobs bring up to date.
    pub conformed: BTreeSet<Oid>,
    pub command: &'static str,
    /// Whether it changes only what no pending check minds, such as names or comments.
    pub is_cosmetic: bool,
    /// A new index must be built while writers go on.
    pub is_concurrent: bool,
    /// It holds no lock yet, and its jobs may be done before it takes any: see `super::online`.
    pub may_go_online: bool,
    /// Earlier parts of its statement have yet to be saved.
    pub is_putting_off: bool,
    /// The tables that later parts of its statement will lock.
    pub foreseen: BTreeSet<Oid>,
    /// The statement names its table with ONLY, and so leaves the subtables alone.
    pub is_only: bool,
    pub(super) has_written: bool,
}

impl<'a, 'c> Editor<'a, 'c> {
    pub async fn open(context: &'a mut Context<'c>, command: &'static str) -> Result<Self> {
        context.refuse_if_read_only(command)?;
        context.session.refuse_if_reading_ahead()?;
        context.kv.intend_to_write().await.sql()?;
        context.refresh().await?;
        let base = context.catalog().clone();
        let (catalog, (sources, jobs, is_cosmetic, has_written)) =
            (Catalog::clone(&base), Default::default());
        let (role, permitted) = (context.try_role()?, BTreeSet::new());
        let mut editor = Editor {
            context,
            is_concurrent: false,
            is_only: false,
            may_go_online: false,
            is_putting_off: false,
            foreseen: BTreeSet::new(),
            conformed: BTreeSet::new(),
            role,
            permitted,
            base,
            catalog,
            sources,
            jobs,
            command,
            is_cosmetic,
            has_written,
        };
        editor.reserve_ids(BLOCK_IDS / 2).await.map(|()| editor)
    }

    /// Passes `error` on, unless the statement can do better from the start, and then prepares that.
    /// It keeps its locks, so the same change cannot overtake it twice.
    pub async fn start_over(&mut self, mut error: Error, attempt: u32) -> Result<()> {
        // These say that something depends on an object, which was found by going through them all.
        if [SqlState::DEPENDENT_OBJECTS_STILL_EXIST, SqlState::FEATURE_NOT_SUPPORTED]
            .contains(&error.state)
        {
            self.lookups().note_whole(&self.base);
        }
        if !self.has_written && may_show_catalog(&error) {
            error = self.secure(&BTreeSet::new()).await.err().unwrap_or(error);
        }
        let is_signal = error.is(ErrorKind::SchemaOvertaken) || error.is(ErrorKind::OutOfIds);
        if self.has_written || !is_signal {
            return Err(error);
        }
        self.context.refresh().await?;
        // The same catalog would lead to the same error, without end.
        if error.is(ErrorKind::SchemaOvertaken) && Arc::ptr_eq(self.context.catalog(), &self.base) {
            return Err(error);
        }
        self.context.state.lookups.take();
        self.rebase();
        (self.sources, self.jobs, self.permitted, self.conformed) = Default::default();
        self.role = self.context.try_role()?;
        let doublings = if error.is(ErrorKind::OutOfIds) { attempt.min(16) + 1 } else { 0 };
        self.reserve_ids(BLOCK_IDS << doublings).await
    }

    /// Locks entries that it is going to change. From here on it does what it could not start over.
    pub(super) async fn commit_to(&mut self, entries: &BTreeSet<Oid>) -> Result<()> {
        self.secure(entries).await.map(|_| self.has_written = true)
    }

    pub(super) fn rebase(&mut self) {
        self.base = self.context.catalog().clone();
        self.catalog = self.base.overlaid(&self.catalog, &BTreeSet::new());
    }

    /// They are drawn outside the transaction, so that no other has to wait for them.
    pub async fn reserve_ids(&mut self, count: u32) -> Result<()> {
        while self.catalog.ids_left() < count {
            let block = self.context.kv.sequence_next(ID_COUNTER, &ID_RULE).await.sql()?;
            let message = "this database has run out of object ids";
            let block =
                block.ok_or_else(|| Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))?;
            self.catalog.add_ids(block as u32);
        }
        Ok(())
    }

    /// The entries that it must lock in order to change these.
    pub(super) fn held_for(&self, changed: &BTreeSet<Oid>) -> BTreeSet<Oid> {
        let (base, edited) = (&*self.base, &self.catalog);
        let mut held = &affected(base, edited, changed) | changed;
        held.extend(super::publication::recaptured(base, edited, changed));
        // SUB-2.
        held.extend(Vec::from_iter(
            held.iter().flat_map(|&oid| base.ancestors(oid)).map(|it| it.oid),
        ));
        held
    }

    /// Whether another change has altered one of the entries that it has `locked`, or has held one of the tables that it has `used`.
    /// One that it only locks may have been held, or changes of two subtables would overtake each other.
    pub(super) fn is_overtaken<'o>(
        &self,
        mut locked: impl Iterator<Item = &'o Oid>,
        mut used: impl Iterator<Item = &'o Oid>,
    ) -> bool {
        let (base, now) = (&*self.base, self.context.catalog());
        locked.any(|&oid| base.entry(oid) != now.entry(oid))
            || used.any(|&oid| base.is_revised_in(now, oid))
    }

    /// C2. Takes the locks, and then sees that nothing that they cover changed before it had them. Gives the entries that it holds.
    async fn secure(&mut self, changed: &BTreeSet<Oid>) -> Result<BTreeSet<Oid>> {
        let held = self.held_for(changed);
        if !held.is_empty() {
            let wanted = &held | &std::mem::take(&mut self.foreseen);
            if Box::pin(self.claim_large(&wanted)).await? && self.may_go_online && !self.has_written
            {
                Box::pin(self.lock_patiently(wanted)).await?;
            }
            self.may_go_online = false;
        }
        let (base, edited) = (&*self.base, &self.catalog);
        let entries = || changed.iter().filter_map(|&oid| edited.entry(oid));
        let had = |entry: &Entry| base.entry(entry.oid()).map(Entry::names).unwrap_or_default();
        let old_names: BTreeSet<_> = entries().flat_map(had).collect();
        let names: BTreeSet<_> = entries().flat_map(Entry::names).collect();
        let reads = self.context.state.lookups.take();
        for &(schema, name) in names.difference(&old_names) {
            let (key, access) = (Name::new(schema, name).key(), Access::EXCLUSIVE);
            self.context.kv.lock(IndexId::NAMES, &key, access, Wait::Yes).await.sql()?;
        }
        for &oid in &held {
            lock(self.context, oid).await?;
        }
        let sources = std::mem::take(&mut self.sources);
        let supports: Vec<_> = entries()
            .flat_map(|it| foundations(edited, it))
            .chain(sources.iter().copied())
            .collect();
        self.context.rely_on_both(&supports, &reads).await?;
        // After a pass it cannot start over, and has no plan that reads subtables. Then only what it must hold by now counts.
        let used =
            changed.iter().chain(&sources).chain(&reads.entries).filter(|_| !self.has_written);

        let now = self.context.catalog();
        let interferes = |entry: &Entry| {
            let keys = table_in(now, entry.oid()).into_iter().flat_map(|it| &it.foreign_keys);
            let stored = entry.stored_sql();
            let quoted = stored.iter().flat_map(|it| it.quoted_oids());
            keys.map(|key| key.parent)
                .chain(foundations(now, entry))
                .chain(quoted)
                .any(|oid| changed.contains(&oid))
                || entry.names().iter().any(|name| names.contains(name))
        };
        let mut newer = now.entries().filter(|entry| base.entry(entry.oid()) != Some(entry));
        if !Arc::ptr_eq(now, &self.base)
            && (self.is_overtaken(held.iter().chain(&supports), used)
                || !reads.agree(base, now)
                || newer.any(interferes)
                || !affected(now, edited, changed).is_subset(&held))
        {
            return Err(overtaken());
        }
        self.catalog = now.overlaid(edited, changed);
        Ok(held)
    }

    /// Saves, and gets ready for more of the same statement.
    pub async fn save_and_go_on(&mut self, table: Oid) -> Result<()> {
        self.save().await?;
        // Its later parts may call functions, which must see the rows that the earlier ones have written.
        self.context.kv.begin_statement();
        self.reserve_ids(BLOCK_IDS / 2 + self.catalog.table(table).indexes.len() as u32).await
    }

    /// Locks and writes what has changed since the last time, and then does the jobs.
    pub async fn save(&mut self) -> Result<()> {
        let before = self.base.clone();
        self.assign_owners(&before);
        self.catalog.forget_unpublished();
        self.derive_companions(&before).await?;
        let everything = before.entries().chain(self.catalog.entries()).map(Entry::oid);
        let mut changed: BTreeSet<Oid> =
            everything.filter(|&oid| before.entry(oid) != self.catalog.entry(oid)).collect();
        if changed.is_empty() && self.jobs.is_empty() {
            // That there was nothing to do is something that it has read.
            return self.secure(&changed).await.map(|_| self.rebase());
        }
        self.note_new_generations(&before, &changed);
        self.authorize(&before, &changed)?;
        self.admit(&before, &changed)?;
        self.sources.extend(self.jobs.iter().map(|job| job.table));
        let discarded = Box::pin(self.pass_online(&mut changed)).await?;
        Box::pin(self.heed_capture(&changed)).await?;
        let held = self.secure(&changed).await?;
        self.has_written = true;
        self.end_logs(&changed);
        let earlier_bytes = self.catalog.stored_bytes;
        for &oid in &changed {
            write(self.context, &mut self.catalog, oid, Revision::Raised).await?;
        }
        if self.catalog.stored_bytes > earlier_bytes.max(CATALOG_BYTES_MAX) {
            let message =
                format!("a database's schema can take at most {} MiB", CATALOG_BYTES_MAX >> 20);
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        // C5. What it has edited before has its new revision, and may be shown as it was (`super::former_table`).
        assert!(changed.is_subset(&held), "C2: an entry is changed without its lock");
        for &oid in held.difference(&changed) {
            if !self.context.has_edited(oid) {
                write(self.context, &mut self.catalog, oid, Revision::Raised).await?;
            }
        }
        self.context.adopt(self.catalog.clone(), &changed);
        if changed.contains(&Replication::ENTRY) {
            Box::pin(self.context.capture_farewells(&before)).await?;
        }
        for &oid in &changed {
            if let Some(Entry::Table(_)) = self.catalog.entry(oid) {
                // Its formulas may have stopped making sense.
                self.context.writer(oid)?;
            }
        }
        // Old rows can be read until the commit, and no longer count against the tenant's size.
        for &oid in &changed {
            let (old, new) = (before.entry(oid), self.catalog.entry(oid));
            discard_unused(self.context, old, new, &discarded).await?;
        }
        for job in std::mem::take(&mut self.jobs) {
            let writer = self.context.writer(job.table)?;
            job.run(self.context, &writer, &mut Pass::default()).await?;
        }
        for &oid in &changed {
            let Some((old, new)) = table_in(&before, oid).zip(table_in(&self.catalog, oid)) else {
                continue;
            };
            let built = new.secondary().filter(|it| !old.stores().contains(&it.entries));
            for index in built.filter(|_| old.rows == new.rows) {
                self.context.state.snapshots.note_build(new.rows, index.entries);
                // A STABLE function may read it next, and begins no statement.
                self.context.kv.begin_statement();
            }
        }
        self.rebase();
        Ok(())
    }

    fn admit(&self, before: &Catalog, changed: &BTreeSet<Oid>) -> Result<()> {
        if self.catalog.entries().filter_map(Entry::securable).count() > ENTRIES_MAX {
            let message = format!("a database can have at most {ENTRIES_MAX} relations");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.catalog.admit_folding(before)?;
        let is_temporary = |entry: &Entry| {
            let schemas = entry.names().into_iter().filter_map(|it| self.catalog.entry(it.0));
            schemas
                .chain([entry])
                .any(|it| matches!(it, Entry::Schema(it) if crate::catalog::is_temporary(&it.name)))
        };
        if changed.iter().filter_map(|&oid| self.catalog.entry(oid)).any(is_temporary) {
            self.context.refuse_if_restricted("create or change a temporary object")?;
        }
        let typed =
            changed.iter().filter_map(|&oid| self.catalog.entry(oid)).flat_map(Entry::typed_parts);
        if typed.into_iter().any(|(_, ty)| ty.element().unwrap_or(ty) == rookery_value::Type::PgLsn)
        {
            let format = rookery_runtime::format::Format::THIRTEEN;
            self.context.names().require_format(format, "the type pg_lsn")?;
        }
        self.admit_reshaped(before, changed)?;
        self.admit_inert_clauses(changed)?;
        // NEST-5, in `crate::routine`.
        let is_strict = |oid| {
            STRICT_COMMANDS.contains(&self.command)
                && !only_loses_parents(before, &self.catalog, oid)
        };
        let snapshots = &self.context.state.snapshots;
        let used = changed.iter().find(|&&oid| snapshots.any_uses(oid, is_strict(oid)));
        if let Some(&oid) = used.filter(|_| !self.is_cosmetic) {
            return Err(self.in_use(before.table(oid), IS_READ));
        }
        let duties = &self.context.state.duties;
        let is_pending = |oid| {
            duties.wait_on(oid) && !matches!(self.command, "DROP INDEX" | "REINDEX")
                || duties.have_passed_on(oid) && is_strict(oid)
        };
        let waiting = changed
            .iter()
            .copied()
            .find(|&oid| is_pending(oid) && !only_loses_parents(before, &self.catalog, oid));
        // A parent's pending check would go with the key.
        let keys =
            changed.iter().filter_map(|&oid| table_in(before, oid)).flat_map(|it| &it.foreign_keys);
        let dropped = keys.filter(|it| {
            self.command == "ALTER TABLE"
                && duties.wait_on(it.parent)
                && self.catalog.constraint(it.oid).is_none()
        });
        if let Some(oid) =
            waiting.or(dropped.map(|it| it.parent).next()).filter(|_| !self.is_cosmetic)
        {
            return Err(self.in_use(before.table(oid), HAS_PENDING_CHECKS));
        }
        Ok(())
    }

    /// For one of the [`STRICT_COMMANDS`], which is refused even if it would change nothing.
    pub(super) fn refuse_if_in_use(&self, table: &Table) -> Result<()> {
        let state = &self.context.state;
        if state.snapshots.any_uses(table.oid, true) {
            return Err(self.in_use(table, IS_READ));
        }
        if state.duties.wait_on(table.oid) || state.duties.have_passed_on(table.oid) {
            return Err(self.in_use(table, HAS_PENDING_CHECKS));
        }
        Ok(())
    }

    fn in_use(&self, table: &Table, reason: &str) -> Error {
        let message = format!("cannot {} \"{}\" because it {reason}", self.command, table.name);
        Error::new(SqlState::OBJECT_IN_USE, message)
    }

    pub fn binder(&self) -> Binder<'_> {
        Binder::new(self.names(), &[])
    }

    pub fn names(&self) -> Names<'_, '_> {
        Names { catalog: &self.catalog, ..self.context.names() }
    }

    pub fn lookups(&self) -> &Lookups {
        &self.context.state.lookups
    }

    /// Unlike [`Editor::names`], these four know only the tenant's own objects.
    pub fn schema_named(&self, name: &str) -> Option<Oid> {
        self.catalog.schema_named(name, self.lookups())
    }

    pub fn require_schema(&self, name: &str) -> Result<Oid> {
        self.catalog.require_schema(name, self.lookups())
    }

    pub fn relation_in(&self, schema: Oid, name: &str) -> Option<Relation<'_>> {
        self.catalog.relation_in(schema, name, self.lookups())
    }

    pub fn resolve(&self, schema: &str, name: &str) -> Option<Relation<'_>> {
        let usable =
            self.context.search_path().iter().filter(|it| self.names().require_usage(it).is_ok());
        self.catalog.resolve(&Vec::from_iter(usable.cloned()), schema, name, self.lookups()).ok()
    }

    pub fn table(&self, oid: Oid) -> Arc<Table> {
        self.catalog.table(oid).clone()
    }

    pub fn change_table<T>(&mut self, oid: Oid, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = Table::clone(self.catalog.table(oid));
        let outcome = change(&mut table);
        self.catalog.put(Entry::Table(Arc::new(table)));
        outcome
    }

    pub fn find(&self, name: &ast::RangeVar) -> Result<Relation<'_>> {
        let relation = find(self.context, self.names(), name)?;
        self.names().refuse_foreign(relation).map(|()| relation)
    }

    /// [`Editor::find`], for a statement that can say IF EXISTS.
    pub fn find_if(&mut self, name: &ast::RangeVar, missing_ok: bool) -> Result<Option<Oid>> {
        match self.find(name).map(Relation::oid) {
            Ok(oid) => Ok(Some(oid)),
            Err(mut error) if missing_ok && error.state != SqlState::FEATURE_NOT_SUPPORTED => {
                error.message = format!("relation \"{}\" does not exist", name.relname);
                self.skip(error).map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    pub fn relation(&self, oid: Oid) -> Relation<'_> {
        self.catalog.relation(oid).expect("it was found in this catalog")
    }

    pub fn find_table(&self, name: &ast::RangeVar) -> Result<Arc<Table>> {
        match self.find(name)? {
            Relation::Table(table) if table.materialized.is_none() => Ok(table.clone()),
            other => Err(other.is_not("a table")),
        }
    }

    /// Turns the error that IF EXISTS or IF NOT EXISTS excuses into a notice.
    pub fn skip(&mut self, error: Error) -> Result<()> {
        let is_duplicate = error.message.ends_with("already exists");
        let state = if is_duplicate { error.state } else { SqlState::SUCCESSFUL_COMPLETION };
        self.context.session.notify(Notice::new(state, format!("{}, skipping", error.message)));
        Ok(())
    }

    /// Fails with `error` unless it is `excused`.
    pub fn skip_if(&mut self, excused: bool, error: Error) -> Result<()> {
        if excused { self.skip(error) } else { Err(error) }
    }

    pub fn remark(&mut self, message: String) {
        self.context.session.notify(Notice::new(SqlState::SUCCESSFUL_COMPLETION, message));
    }
}

/// Looks a name up as DDL does, which unlike a query complains of a missing schema.
pub fn find<'a>(
    context: &Context<'_>,
    names: Names<'a, '_>,
    name: &ast::RangeVar,
) -> Result<Relation<'a>> {
    refuse_other_database(context, name)?;
    if !matches!(&*name.schemaname, "" | "pg_toast") {
        names.require_schema(&name.schemaname)?;
    }
    match names.resolve(&name.schemaname, &name.relname)? {
        Class::Own(relation) => Ok(relation),
        Class::System(table) => {
            let message = format!("must be owner of table {}", table.name);
            Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
        }
    }
}

pub fn refuse_other_database(context: &Context<'_>, name: &ast::RangeVar) -> Result<()> {
    context.names().refuse_other_database(&[&name.catalogname, &name.schemaname, &name.relname])
}

/// Shows those who read the whole catalog that it has changed. Call it last before the commit.
pub async fn write_head(context: &mut Context<'_>, has_narrowed: bool) -> Result<()> {
    lock(context, Oid::HEAD).await?;
    context.refresh().await?;
    let mut catalog = Catalog::clone(context.catalog());
    if has_narrowed {
        catalog.record_narrowing(context.session.format());
    }
    write(context, &mut catalog, Oid::HEAD, Revision::Kept).await
}

pub(super) async fn write(
    context: &mut Context<'_>,
    catalog: &mut Catalog,
    oid: Oid,
    revision: Revision,
) -> Result<()> {
    let (kv, key) = (&mut *context.kv, oid.key());
    let old = kv.get(IndexId::CATALOG, &key, Access::EXISTS, Sees::Everything).await.sql()?;
    let new = catalog.encode_with(oid, revision);
    let [old_bytes, new_bytes] = [&old, &new].map(|row| row.as_ref().map_or(0, Vec::len));
    catalog.stored_bytes = catalog.stored_bytes + new_bytes - old_bytes;
    match (old, new) {
        (None, Some(new)) => kv.insert(IndexId::CATALOG, &key, new).await.sql(),
        (Some(old), Some(new)) if old != new => {
            kv.update(IndexId::CATALOG, &key, &old, new).await.sql()
        }
        (Some(old), None) => kv.delete(IndexId::CATALOG, &key, &old).await.sql(),
        _ => Ok(()),
    }
}

pub async fn lock(context: &mut Context<'_>, entry: Oid) -> Result<()> {
    // SUB-2.
    if let Some(parent) = table_in(context.catalog(), entry).and_then(Table::parent) {
        Box::pin(lock(context, parent)).await?;
    }
    context.lock_entry(entry, Access::EXCLUSIVE, Wait::Yes).await?;
    Box::pin(context.conclude_searches_of(entry)).await
}

pub(super) fn table_in(catalog: &Catalog, oid: Oid) -> Option<&Table> {
    match catalog.entry(oid)? {
        Entry::Table(table) => Some(table),
        _ => None,
    }
}

/// The other entries whose users must not go on as if those were as `before`.
fn affected(before: &Catalog, after: &Catalog, changed: &BTreeSet<Oid>) -> BTreeSet<Oid> {
    let near =
        |&oid: &Oid| [neighbours(before, after, oid), rebounded(before, after, oid)].concat();
    changed.iter().flat_map(near).chain(computing_with(before, after, changed)).collect()
}

/// Its supports, and the types within those that it is declared with, since its values have their shapes too.
fn foundations(catalog: &Catalog, entry: &Entry) -> Vec<Oid> {
    let inner = entry.typed_parts().into_iter().flat_map(|it| catalog.types_within(it.1));
    entry.supports().into_iter().chain(inner).collect()
}

/// Whether all that became of a table is that CASCADE took foreign keys of its along with the keys
/// that they referred to. PostgreSQL then drops the checks that were pending for them.
fn only_loses_parents(before: &Catalog, after: &Catalog, oid: Oid) -> bool {
    let (Some(old), Some(new)) = (table_in(before, oid), table_in(after, oid)) else {
        return false;
    };
    let mut rest = old.clone();
    rest.foreign_keys.retain(|key| {
        let mut indexes = table_in(after, key.parent).into_iter().flat_map(|it| &it.indexes);
        indexes.any(|index| index.oid == key.parent_index)
    });
    rest == *new
}

/// C3: the tables whose foreign keys are affected by what became of `oid`. Or the object whose grants it has,
/// or the tables whose values it describes.
fn neighbours(before: &Catalog, after: &Catalog, oid: Oid) -> Vec<Oid> {
    if after.domain(oid).is_some() {
        return before.columns_of_domain(oid).map(|it| it.0.oid).collect();
    }
    if let (Some(Entry::Enumeration(old)), Some(Entry::Enumeration(new))) =
        (before.entry(oid), after.entry(oid))
        && old.labels.iter().any(|label| !new.labels.contains(label))
    {
        let holds = |table: &&Arc<Table>| table.columns.iter().any(|it| before.holds(it.ty, oid));
        return before.tables().filter(holds).map(|table| table.oid).collect();
    }
    if let Some(Entry::Security(own)) = after.entry(oid) {
        return vec![if own.object == Oid::DATABASE {
            crate::catalog::Roles::ENTRY
        } else {
            own.object
        }];
    }
    let (old, new) = (table_in(before, oid), table_in(after, oid));
    let keys = |table: Option<&Table>| table.map(|t| t.foreign_keys.clone()).unwrap_or_default();
    let (old_keys, new_keys) = (keys(old), keys(new));
    let moved = old.is_some_and(|old| {
        let kept = new.map(Table::stores).unwrap_or_default();
        old.stores().iter().any(|store| !kept.contains(store))
    });
    let is_settled = |key: &_| !moved && old_keys.contains(key) && new_keys.contains(key);
    let parents = old_keys.iter().chain(&new_keys).filter(|key| !is_settled(key));
    let children = moved
        .then(|| before.references_to_rows_of(oid))
        .into_iter()
        .flatten()
        .map(|(child, _)| child.oid);
    parents.flat_map(|key| before.tree_of(key.parent)).chain(children).collect()
}

async fn discard_unused(
    context: &mut Context<'_>,
    old: Option<&Entry>,
    new: Option<&Entry>,
    discarded: &[IndexId],
) -> Result<()> {
    match (old, new) {
        (Some(Entry::Table(old)), new) => {
            let kept = if let Some(Entry::Table(new)) = new { new.stores() } else { Vec::new() };
            let unused =
                old.stores().into_iter().filter(|it| !kept.contains(it) && !discarded.contains(it));
            unused.for_each(|store| context.kv.discard(store));
        }
        (Some(Entry::Sequence(old)), Some(Entry::Sequence(new))) if old.counter == new.counter => {}
        (Some(Entry::Sequence(old)), _) => context.kv.sequence_discard(old.counter).await.sql()?,
        _ => {}
    }
    Ok(())
}
