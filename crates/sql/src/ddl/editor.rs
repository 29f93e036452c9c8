//! One statement's changes to the catalog: see C2 and C3 in `crate::context`.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{Access, IndexId, Sees, Wait};
use rookery_syntax::ast;
use rookery_value::{Error, Notice, Result, SqlState};

use super::job::Job;
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{Catalog, Entry, Oid, Relation, Table};
use crate::error::KvResult;
use crate::system::{Class, Names};

/// A tenant's whole schema is in its leader's memory, and is copied for every change.
const ENTRIES_MAX: usize = 20_000;
const CATALOG_BYTES_MAX: usize = 16 << 20;

pub struct Editor<'a, 'c> {
    pub context: &'a mut Context<'c>,
    pub catalog: Catalog,
    /// To be done, in order, once the changes are saved.
    pub jobs: Vec<Job>,
    pub command: &'static str,
}

impl<'a, 'c> Editor<'a, 'c> {
    pub async fn open(context: &'a mut Context<'c>, command: &'static str) -> Result<Self> {
        context.refuse_if_read_only(command)?;
        context.kv.intend_to_write().await.sql()?;
        lock(context, Oid::HEAD).await?;
        context.refresh().await?;
        let catalog = Catalog::clone(context.catalog());
        Ok(Editor { context, catalog, jobs: Vec::new(), command })
    }

    /// Locks and writes what has changed since the last time, and then does the jobs.
    pub async fn save(&mut self) -> Result<()> {
        let before = self.context.catalog().clone();
        let everything = before.entries().chain(self.catalog.entries()).map(Entry::oid);
        let changed: BTreeSet<Oid> =
            everything.filter(|&oid| before.entry(oid) != self.catalog.entry(oid)).collect();
        if changed.is_empty() && self.jobs.is_empty() {
            return Ok(());
        }
        self.admit(&before, &changed)?;
        let neighbours = changed.iter().flat_map(|&oid| neighbours(&before, &self.catalog, oid));
        for oid in neighbours.chain(changed.iter().copied()).collect::<BTreeSet<_>>() {
            lock(self.context, oid).await?;
        }
        // Those who read the whole catalog rely on the head, so every change must show in it.
        self.catalog.new_oid()?;
        // The first rows to be written must include the schema that an empty catalog implies.
        for oid in changed.iter().copied().chain([Oid::HEAD, Oid::PUBLIC]) {
            self.write(oid).await?;
        }
        self.context.adopt(self.catalog.clone());
        for &oid in &changed {
            if let Some(Entry::Table(_)) = self.catalog.entry(oid) {
                // Its formulas may have stopped making sense.
                self.context.generation().writer(oid)?;
            }
        }
        // Old rows can be read until the commit, and no longer count against the tenant's size.
        for &oid in &changed {
            discard_unused(self.context, before.entry(oid), self.catalog.entry(oid)).await?;
        }
        for job in std::mem::take(&mut self.jobs) {
            job.run(self.context).await?;
        }
        Ok(())
    }

    fn admit(&self, before: &Catalog, changed: &BTreeSet<Oid>) -> Result<()> {
        if self.catalog.entries().count() > ENTRIES_MAX {
            let message = format!("a database can have at most {ENTRIES_MAX} relations");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let waiting = changed.iter().find(|&&oid| self.context.state.duties.wait_on(oid));
        if let Some(&oid) = waiting.filter(|_| self.command != "COMMENT") {
            let (command, name) = (self.command, &before.table(oid).name);
            let message =
                format!("cannot {command} \"{name}\" because it has pending trigger events");
            return Err(Error::new(SqlState::OBJECT_IN_USE, message));
        }
        Ok(())
    }

    async fn write(&mut self, oid: Oid) -> Result<()> {
        let (kv, key) = (&mut *self.context.kv, oid.key());
        let old = kv.get(IndexId::CATALOG, &key, Access::EXISTS, Sees::Everything).await.sql()?;
        let new = self.catalog.encode(oid);
        let [old_bytes, new_bytes] = [&old, &new].map(|row| row.as_ref().map_or(0, Vec::len));
        self.catalog.stored_bytes = self.catalog.stored_bytes + new_bytes - old_bytes;
        if new_bytes > old_bytes && self.catalog.stored_bytes > CATALOG_BYTES_MAX {
            let message =
                format!("a database's schema can take at most {} MiB", CATALOG_BYTES_MAX >> 20);
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        match (old, new) {
            (None, Some(new)) => kv.insert(IndexId::CATALOG, &key, new).await.sql(),
            (Some(old), Some(new)) if old != new => {
                kv.update(IndexId::CATALOG, &key, &old, new).await.sql()
            }
            (Some(old), None) => kv.delete(IndexId::CATALOG, &key, &old).await.sql(),
            _ => Ok(()),
        }
    }

    pub fn binder(&self) -> Binder<'_> {
        Binder::new(&self.catalog, self.context.search_path(), &[])
    }

    pub fn names(&self) -> Names<'_, '_> {
        Names { catalog: &self.catalog, search_path: self.context.search_path() }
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
        find(self.context, &self.catalog, name)
    }

    /// [`Editor::find`], for a statement that can say IF EXISTS.
    pub fn find_if(&mut self, name: &ast::RangeVar, missing_ok: bool) -> Result<Option<Oid>> {
        match self.find(name).map(Relation::oid) {
            Ok(oid) => Ok(Some(oid)),
            Err(mut error) if missing_ok => {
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
    catalog: &'a Catalog,
    name: &ast::RangeVar,
) -> Result<Relation<'a>> {
    refuse_other_database(context, name)?;
    let names = Names { catalog, search_path: context.search_path() };
    if !name.schemaname.is_empty() {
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
    if name.catalogname.is_empty() || name.catalogname == context.session.database() {
        return Ok(());
    }
    let ast::RangeVar { catalogname, schemaname, relname, .. } = name;
    let message = format!(
        "cross-database references are not implemented: \"{catalogname}.{schemaname}.{relname}\""
    );
    Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message))
}

pub async fn lock(context: &mut Context<'_>, oid: Oid) -> Result<()> {
    context
        .kv
        .lock(IndexId::CATALOG, &oid.key(), Access::EXCLUSIVE, Wait::Yes)
        .await
        .sql()
        .map(drop)
}

fn table_in(catalog: &Catalog, oid: Oid) -> Option<&Table> {
    match catalog.entry(oid)? {
        Entry::Table(table) => Some(table),
        _ => None,
    }
}

/// C3: the tables whose foreign keys are affected by what became of `oid`.
fn neighbours(before: &Catalog, after: &Catalog, oid: Oid) -> Vec<Oid> {
    let (old, new) = (table_in(before, oid), table_in(after, oid));
    let keys = |table: Option<&Table>| table.map(|t| t.foreign_keys.clone()).unwrap_or_default();
    let (old_keys, new_keys) = (keys(old), keys(new));
    let moved = old.is_some_and(|old| {
        let kept = new.map(stores).unwrap_or_default();
        stores(old).iter().any(|store| !kept.contains(store))
    });
    let is_settled = |key: &_| !moved && old_keys.contains(key) && new_keys.contains(key);
    let parents = old_keys.iter().chain(&new_keys).filter(|key| !is_settled(key));
    let children = before.references_to(oid).filter(|_| moved).map(|(child, _)| child.oid);
    parents.map(|key| key.parent).chain(children).collect()
}

fn stores(table: &Table) -> Vec<IndexId> {
    table.secondary().map(|index| index.entries).chain([table.rows]).collect()
}

async fn discard_unused(
    context: &mut Context<'_>,
    old: Option<&Entry>,
    new: Option<&Entry>,
) -> Result<()> {
    match (old, new) {
        (Some(Entry::Table(old)), new) => {
            let kept = if let Some(Entry::Table(new)) = new { stores(new) } else { Vec::new() };
            let unused = stores(old).into_iter().filter(|store| !kept.contains(store));
            unused.for_each(|store| context.kv.discard(store));
        }
        (Some(Entry::Sequence(old)), Some(Entry::Sequence(new))) if old.counter == new.counter => {}
        (Some(Entry::Sequence(old)), _) => context.kv.sequence_discard(old.counter).await.sql()?,
        _ => {}
    }
    Ok(())
}
