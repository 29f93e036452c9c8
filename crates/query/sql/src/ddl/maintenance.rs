//! Statements that name objects and change none: LOCK, VACUUM and SET CONSTRAINTS.

use std::collections::BTreeSet;
use std::ops::Range;

use rookery_kv::{Access, ColumnId, ColumnSet, KeyRange, Wait};
use rookery_syntax::ast;
use rookery_value::{Error, Notice, Result, SqlState};

use super::editor::find;
use crate::Context;
use crate::catalog::privilege::{DELETE, INSERT, SELECT, TRUNCATE, UPDATE};
use crate::catalog::{Catalog, Entry, Oid, Relation, Table, Timing, UNRECORDED};
use crate::error::KvResult;
use crate::system::{Class, Names};
use crate::tree::{self, each};

// PostgreSQL's lock modes, by number.
const ACCESS_SHARE: i32 = 1;
const ROW_SHARE: i32 = 2;
const ROW_EXCLUSIVE: i32 = 3;
const SHARE_UPDATE_EXCLUSIVE: i32 = 4;
const SHARE: i32 = 5;
const SHARE_ROW_EXCLUSIVE: i32 = 6;
const EXCLUSIVE: i32 = 7;
const ACCESS_EXCLUSIVE: i32 = 8;

/// The column of a table's entry that only `LOCK TABLE` uses.
const LOCK_COLUMN: ColumnSet = ColumnSet::of(ColumnId(1));
/// ROW SHARE reads it, and EXCLUSIVE writes it.
const ROW_SHARE_COLUMN: ColumnSet = ColumnSet::of(ColumnId(2));
/// ROW EXCLUSIVE and SHARE conflict with each other and neither with itself, which no one column can
/// say. So each holder of the first writes one of these, and the modes that keep it out read them all.
const ROW_EXCLUSIVE_COLUMNS: Range<u16> = 3..ColumnSet::COLUMNS;

const VACUUM_WORKERS_MAX: u32 = 1024;

/// A mode that keeps writers out is a read lock on every row. One that conflicts with itself
/// also writes a column of the table's entry, which statements do not read. A view stands for all that it reads.
pub async fn lock(context: &mut Context<'_>, lock: &ast::LockStmt) -> Result<()> {
    if !context.in_block() {
        let message = "LOCK TABLE can only be used in transaction blocks";
        return Err(Error::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
    }
    // A read-only transaction may be on a snapshot, which no writer disturbs.
    let is_read_only = context.session.is_read_only();
    if is_read_only && lock.mode >= SHARE_UPDATE_EXCLUSIVE {
        return Err(Error::unsupported("LOCK TABLE in this mode in a read-only transaction"));
    }
    // Any other must keep its lock, and so cannot give way.
    let held_mode = Some(lock.mode).filter(|&mode| mode >= ROW_SHARE && !is_read_only);
    if held_mode.is_some() {
        context.kv.intend_to_write().await.sql()?;
    }
    // A reader waits only for a moment, and then reads around whoever is in its way.
    let wait = if lock.nowait && !is_read_only { Wait::No } else { Wait::Yes };
    // Any one of them will do.
    let privileges = match lock.mode {
        ACCESS_SHARE => SELECT,
        ROW_EXCLUSIVE => INSERT | UPDATE | DELETE | TRUNCATE,
        _ => UPDATE | DELETE | TRUNCATE,
    };
    for name in each!(RangeVar in lock.relations) {
        let refusal = || {
            let message = format!("could not obtain lock on relation \"{}\"", name.relname);
            Error::new(SqlState::LOCK_NOT_AVAILABLE, message)
        };
        // The name may stand for another table by the time that the lock is granted.
        let oid = loop {
            let names = Names { lookups: &UNRECORDED, ..context.names() };
            let guess = find(context, names, name).ok().map(Relation::entry);
            let may_lock = |it: &Context<'_>, oid| it.catalog().require(it.role(), oid, privileges);
            guess.iter().try_for_each(|&it| may_lock(context, it))?;
            if let Some(oid) = guess
                && !lock_entry(context, oid, held_mode, wait).await?
            {
                return Err(refusal());
            }
            let oid = context.look_up(|it, names| lockable(find(it, names, name)?)).await?;
            if guess == Some(oid) {
                may_lock(context, oid)?;
                break oid;
            }
        };
        let (mut beneath, mut seen) = (vec![(oid, name.inh)], BTreeSet::from([oid]));
        while let Some((oid, has_subtables)) = beneath.pop() {
            let tree = if has_subtables { context.catalog().tree_of(oid) } else { vec![oid] };
            for &table in &tree {
                if table != oid && !lock_entry(context, table, held_mode, wait).await?
                    || !lock_rows(context, table, lock.mode, wait).await?
                {
                    return Err(refusal());
                }
            }
            for (role, source) in read_by_view(context, oid)? {
                context.catalog().require(role, source, privileges)?;
                if seen.insert(source) {
                    if !lock_entry(context, source, held_mode, wait).await? {
                        return Err(refusal());
                    }
                    context.rely_on(&[source]).await?;
                    beneath.push((source, true));
                }
            }
        }
    }
    Ok(())
}

/// The tables and views that a view's query reads, each with the role that does so.
fn read_by_view(context: &Context<'_>, oid: Oid) -> Result<Vec<(Oid, Oid)>> {
    let catalog = context.catalog();
    let Some(Entry::View(view)) = catalog.entry(oid) else { return Ok(Vec::new()) };
    let security = catalog.security(oid);
    let role =
        if security.has_option("security_invoker") { context.role() } else { security.owner };
    // Its other sources are only named, by a `regclass`.
    let read = super::formula::relation_names(&rookery_syntax::parse(&view.sql)?.tree)?;
    let sources = view.sources.iter().filter(|source| read.iter().any(|it| it.1 == source.name));
    let relations = sources.filter_map(|it| lockable(catalog.relation(it.oid)?).ok());
    Ok(relations.map(|it| (role, it)).collect())
}

async fn lock_rows(context: &mut Context<'_>, oid: Oid, mode: i32, wait: Wait) -> Result<bool> {
    let Some(Entry::Table(table)) = context.catalog().entry(oid) else { return Ok(true) };
    let (stores, access) = match mode {
        SHARE..ACCESS_EXCLUSIVE => (vec![table.rows], Access::of_table(mode == EXCLUSIVE)),
        // A statement on its parent does not lock its entry (SUB-2).
        ACCESS_EXCLUSIVE if table.parent().is_some() => (table.stores(), Access::EXCLUSIVE),
        _ => return Ok(true),
    };
    for store in stores {
        if wait == Wait::Yes {
            context.kv.lock_range(store, &KeyRange::ALL, access).await.sql()?;
        } else if !context.kv.try_lock_range(store, &KeyRange::ALL, access).await.sql()? {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn lock_entry(
    context: &mut Context<'_>,
    oid: Oid,
    mode: Option<i32>,
    wait: Wait,
) -> Result<bool> {
    let writers = row_exclusive_columns();
    let access = match mode {
        Some(ROW_SHARE) => Access::read(ROW_SHARE_COLUMN),
        Some(ROW_EXCLUSIVE) => {
            let writing = |column| Access::new(ColumnSet::NONE, ColumnSet::of(ColumnId(column)));
            for column in ROW_EXCLUSIVE_COLUMNS {
                if context.lock_entry(oid, writing(column), Wait::No).await? {
                    return Ok(true);
                }
            }
            // Those who wait together should get the lock together.
            let spread = context.kv.unique_id().sql()? % ROW_EXCLUSIVE_COLUMNS.len() as u64;
            writing(ROW_EXCLUSIVE_COLUMNS.start + spread as u16)
        }
        Some(SHARE_UPDATE_EXCLUSIVE) => Access::new(ColumnSet::NONE, LOCK_COLUMN),
        Some(SHARE) => Access::read(LOCK_COLUMN | writers),
        Some(SHARE_ROW_EXCLUSIVE) => Access::new(writers, LOCK_COLUMN),
        Some(EXCLUSIVE) => Access::new(writers, LOCK_COLUMN | ROW_SHARE_COLUMN),
        Some(ACCESS_EXCLUSIVE) => Access::EXCLUSIVE,
        _ => Access::EXISTS,
    };
    context.lock_entry(oid, access, wait).await
}

/// What `pg_locks` calls a lock on a table's entry.
pub fn lock_mode_name(access: Access) -> &'static str {
    match access.writes() {
        ColumnSet::NONE if access.reads().overlaps(LOCK_COLUMN) => "ShareLock",
        ColumnSet::NONE if access.reads().overlaps(ROW_SHARE_COLUMN) => "RowShareLock",
        ColumnSet::NONE => "AccessShareLock",
        LOCK_COLUMN if access.reads().covers(row_exclusive_columns()) => "ShareRowExclusiveLock",
        LOCK_COLUMN => "ShareUpdateExclusiveLock",
        writes if writes == LOCK_COLUMN | ROW_SHARE_COLUMN => "ExclusiveLock",
        writes if row_exclusive_columns().covers(writes) => "RowExclusiveLock",
        _ => "AccessExclusiveLock",
    }
}

fn row_exclusive_columns() -> ColumnSet {
    ROW_EXCLUSIVE_COLUMNS.map(ColumnId).collect()
}

fn lockable(relation: Relation<'_>) -> Result<Oid> {
    match relation {
        Relation::Table(table) if table.materialized.is_none() => Ok(table.oid),
        Relation::View(view) => Ok(view.oid),
        other => Err(other.is_not("a table or a view")),
    }
}

/// The store reclaims space and counts rows by itself, so there is little but the checking to do.
/// ANALYZE has tables sampled again when they are next needed.
pub async fn vacuum(context: &mut Context<'_>, vacuum: &ast::VacuumStmt) -> Result<()> {
    if vacuum.is_vacuumcmd {
        refuse_in_block(context, "VACUUM")?;
    }
    for option in each!(DefElem in vacuum.options) {
        check_vacuum_option(option, vacuum.is_vacuumcmd)?;
    }
    let flag = |name| {
        each!(DefElem in vacuum.options)
            .find(|it| it.defname == name)
            .and_then(|it| tree::option_flag(it).ok())
    };
    if (flag("full"), flag("process_toast")) == (Some(true), Some(false)) {
        return Err(Error::unsupported("VACUUM FULL without PROCESS_TOAST"));
    }
    for target in each!(VacuumRelation in vacuum.rels) {
        let (name, columns) =
            (tree::given(target.relation.as_ref())?, tree::names(&target.va_cols));
        if !columns.is_empty() && vacuum.is_vacuumcmd && flag("analyze") != Some(true) {
            return Err(Error::unsupported("a list of columns without ANALYZE"));
        }
        if BTreeSet::from_iter(&columns).len() < columns.len() {
            let message =
                format!("a column of relation \"{}\" appears more than once", name.relname);
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let check = |context: &Context<'_>, names: Names<'_, '_>| {
            if let Ok(Class::System(_)) = names.resolve(&name.schemaname, &name.relname) {
                return Ok(());
            }
            let Relation::Table(table) = find(context, names, name)? else { return Ok(()) };
            columns.iter().try_for_each(|column| table.require(column).map(drop))
        };
        context.look_up(check).await?;
    }
    if !vacuum.is_vacuumcmd || flag("analyze") == Some(true) {
        context.cache.forget_statistics();
    }
    Ok(())
}

fn check_vacuum_option(option: &ast::DefElem, is_vacuum: bool) -> Result<()> {
    let (name, value) = (option.defname.as_str(), tree::option_text(option).unwrap_or_default());
    let refuse = |message: String| Err(Error::new(SqlState::SYNTAX_ERROR, message));
    match name {
        "verbose" | "skip_locked" => tree::option_flag(option).map(drop),
        _ if !is_vacuum => refuse(format!("unrecognized ANALYZE option \"{name}\"")),
        "index_cleanup" if value.eq_ignore_ascii_case("auto") => Ok(()),
        "analyze"
        | "freeze"
        | "full"
        | "disable_page_skipping"
        | "index_cleanup"
        | "process_toast"
        | "truncate" => tree::option_flag(option).map(drop),
        "parallel" if value.parse().is_ok_and(|it: u32| it <= VACUUM_WORKERS_MAX) => Ok(()),
        "parallel" => refuse(format!(
            "parallel workers for vacuum must be between 0 and {VACUUM_WORKERS_MAX}"
        )),
        _ => refuse(format!("unrecognized VACUUM option \"{name}\"")),
    }
}

pub async fn set_constraints(
    context: &mut Context<'_>,
    set: &ast::ConstraintsSetStmt,
) -> Result<()> {
    if !context.in_block() {
        let message = "SET CONSTRAINTS can only be used in transaction blocks";
        context.session.notify(Notice::warning(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
    }
    let mut chosen = Vec::new();
    for name in each!(RangeVar in set.constraints) {
        // Any table may have a constraint of that name, or come to have one.
        context.rely_on(&[Oid::HEAD]).await?;
        let found = constraints_named(context, name);
        let name = &name.relname;
        if found.is_empty() {
            let message = format!("constraint \"{name}\" does not exist");
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        }
        if set.deferred && found.iter().any(|&(_, timing)| timing == Timing::NotDeferrable) {
            let message = format!("constraint \"{name}\" is not deferrable");
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        chosen.extend(found.iter().flat_map(|&(oid, _)| with_heirs(context.catalog(), oid)));
    }
    context.set_constraints(Some(&chosen[..]).filter(|some| !some.is_empty()), set.deferred).await
}

/// A constraint or a constraint trigger, and those that subtables have for it.
fn with_heirs(catalog: &Catalog, oid: Oid) -> Vec<Oid> {
    let own = catalog.constraint(oid).map(|(table, it)| (table.oid, it.part()));
    let own = own.or_else(|| Some((catalog.trigger(oid)?.0.oid, oid)));
    let heirs = own.into_iter().flat_map(|(table, part)| catalog.all_heirs(table, part));
    let named = |(table, part)| {
        catalog
            .table(table)
            .index(part)
            .and_then(|it| it.constraint.as_ref())
            .map_or(part, |it| it.oid)
    };
    heirs.map(named).chain([oid]).collect()
}

/// All of that name in the first schema that has any.
fn constraints_named(context: &Context<'_>, name: &ast::RangeVar) -> Vec<(Oid, Timing)> {
    let catalog = context.catalog();
    let path = match name.schemaname.as_str() {
        "" => context.search_path(),
        _ => std::slice::from_ref(&name.schemaname),
    };
    let mut by_schema =
        path.iter().filter_map(|schema| context.names().schema_named(schema)).map(|schema| {
            let tables = catalog.tables().filter(|table| table.schema == schema);
            tables.filter_map(|table| timing_of(table, &name.relname)).collect::<Vec<_>>()
        });
    by_schema.find(|found| !found.is_empty()).unwrap_or_default()
}

fn timing_of(table: &Table, name: &str) -> Option<(Oid, Timing)> {
    let index = table.indexes.iter().find(|index| index.name == name);
    let check = table.checks.iter().find(|check| check.name == name);
    let key = table.foreign_keys.iter().find(|key| key.name == name);
    (index.and_then(|index| index.constraint.as_ref()).map(|key| (key.oid, key.timing)))
        .or(check.map(|check| (check.oid, Timing::NotDeferrable)))
        .or(key.map(|key| (key.oid, key.timing)))
        .or(table
            .triggers
            .iter()
            .find(|it| it.name == name)
            .and_then(|it| Some((it.oid, it.timing?))))
}

pub fn refuse_in_block(context: &mut Context<'_>, command: &'static str) -> Result<()> {
    if context.in_block() {
        let message = format!("{command} cannot run inside a transaction block");
        return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
    }
    context.state.stands_alone = Some(command);
    Ok(())
}
