//! The views of a database's sessions, locks and statements, and the functions that go with them.
//!
//! They take no lock, not even on the catalog, since they are wanted most when everything waits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_kv::IndexId;
use rookery_runtime::UnixMicros;
use rookery_value::{Error, Notice, Result, Settings, SqlState, Timestamp, Type, Value, text};

use super::{Body, Sheet, SystemTable, values};
use crate::activity::{Interruption, Lock, SessionState};
use crate::catalog::{Catalog, Entry, Oid, Roles};
use crate::expr::Effect;
use crate::{AdvisoryLock, Context, advisory, ddl};

/// How often `pg_terminate_backend` looks whether the session has gone, if it is asked to wait.
const TERMINATION_PAUSE: Duration = Duration::from_millis(100);
const HIDDEN: &str = "<insufficient privilege>";
const NANOS_PER_MILLI: f64 = 1e6;

pub fn tables() -> Vec<SystemTable> {
    vec![
        SystemTable::new(
            12222,
            "pg_stat_activity",
            "datid oid, datname name, pid int4, leader_pid int4 = null, usesysid oid, usename name,
             application_name text, client_addr inet, client_hostname text = null,
             client_port int4 = null, backend_start timestamptz, xact_start timestamptz,
             query_start timestamptz, state_change timestamptz, wait_event_type text,
             wait_event text, state text, backend_xid oid = null, backend_xmin oid = null,
             query_id int8 = null, query text, backend_type text",
            Body::Live(|context, sheet| Box::pin(pg_stat_activity(context, sheet))),
        ),
        SystemTable::new(
            12073,
            "pg_locks",
            "locktype text, database oid, relation oid, page int4 = null, tuple int2 = null,
             virtualxid text = null, transactionid oid = null, classid oid, objid oid,
             objsubid int2, virtualtransaction text = null, pid int4, mode text, granted bool,
             fastpath bool = f, waitstart timestamptz",
            Body::Live(|context, sheet| Box::pin(pg_locks(context, sheet))),
        ),
        SystemTable::new(
            12900,
            "pg_stat_statements",
            "userid oid, dbid oid, toplevel bool = t, queryid int8, query text, plans int8 = 0,
             total_plan_time float8 = 0, min_plan_time float8 = 0, max_plan_time float8 = 0,
             mean_plan_time float8 = 0, stddev_plan_time float8 = 0, calls int8,
             total_exec_time float8, min_exec_time float8, max_exec_time float8,
             mean_exec_time float8, stddev_exec_time float8, rows int8, shared_blks_hit int8 = 0,
             shared_blks_read int8 = 0, shared_blks_dirtied int8 = 0, shared_blks_written int8 = 0,
             local_blks_hit int8 = 0, local_blks_read int8 = 0, local_blks_dirtied int8 = 0,
             local_blks_written int8 = 0, temp_blks_read int8 = 0, temp_blks_written int8 = 0,
             blk_read_time float8 = 0, blk_write_time float8 = 0, temp_blk_read_time float8 = 0,
             temp_blk_write_time float8 = 0, wal_records int8 = 0, wal_fpi int8 = 0,
             wal_bytes numeric = 0",
            Body::Live(|context, sheet| Box::pin(pg_stat_statements(context, sheet))),
        ),
    ]
}

pub fn functions() -> Vec<Effect> {
    vec![
        Effect::action("pg_blocking_pids(int4) -> _int4", |a, c| {
            Box::pin(blocking_pids(pid(a), c))
        }),
        Effect::action("pg_cancel_backend(int4) -> bool", |a, c| {
            Box::pin(async { interrupt(pid(a), Interruption::Cancel, c).await.map(Value::from) })
        }),
        Effect::action("pg_terminate_backend(int4) -> bool", |a, c| {
            Box::pin(terminate(pid(a), 0, c))
        }),
        Effect::action("pg_terminate_backend(int4, int8) -> bool", |a, c| {
            Box::pin(terminate(pid(a), a[1].as_int().unwrap_or_default(), c))
        }),
        Effect::action("pg_stat_statements_reset() -> void", |_, c| {
            Box::pin(async {
                if c.role() != crate::catalog::Roles::OWNER {
                    return Err(crate::role::denied(
                        "permission denied for function pg_stat_statements_reset",
                    ));
                }
                c.session.reset_statements().await.map(|()| Value::Void)
            })
        }),
        Effect::survey("pg_stat_get_numscans(oid) -> int8", |a, c| {
            Box::pin(async {
                if c.session.format() < rookery_runtime::format::Format::FOURTEEN {
                    return Ok(Value::Null);
                }
                Ok((c.session.scans(super::function::oid(&a[0])).await? as i64).into())
            })
        }),
        // Every statement takes a new one anyway.
        Effect::lookup("pg_stat_clear_snapshot() -> void", |_, _| Ok(Value::Void)),
    ]
}

fn pid(arguments: &[Value]) -> i32 {
    arguments[0].as_int().unwrap_or_default() as i32
}

fn may_watch(context: &Context<'_>, other: Oid) -> bool {
    [other, Roles::READ_ALL_STATS]
        .into_iter()
        .any(|it| context.catalog().roles().has_privileges_of(context.role(), it))
}

async fn require_signalling(pid: i32, context: &mut Context<'_>) -> Result<bool> {
    let (role, catalog) = (context.role(), context.catalog().clone());
    let has = |other| catalog.roles().has_privileges_of(role, other);
    if has(Roles::OWNER) {
        return Ok(true);
    }
    match context
        .session
        .activity()
        .await?
        .sessions
        .iter()
        .find(|it| it.pid == pid)
        .map(|it| it.role())
    {
        Some(other) if has(other) || has(Roles::SIGNAL_BACKEND) && other != Roles::OWNER => {
            Ok(true)
        }
        Some(_) => Err(crate::role::denied(
            "must be a member of the role whose process is being signalled or member of pg_signal_backend",
        )),
        None => Ok(false),
    }
}

fn timestamp(time: UnixMicros) -> Timestamp {
    Timestamp::from_unix_micros(time.0)
}

async fn pg_stat_activity(context: &mut Context<'_>, sheet: &mut Sheet) -> Result<()> {
    let activity = context.session.activity().await?;
    for status in &activity.sessions {
        context.take_turns(sheet.table.columns.len()).await;
        let wait = match activity.waits.get(&status.pid).map(|wait| wait.index) {
            _ if status.state != SessionState::Active => Some(("Client", "ClientRead")),
            Some(advisory::LOCKS) => Some(("Lock", "advisory")),
            Some(IndexId::CATALOG) => Some(("Lock", "relation")),
            Some(index) if index < IndexId::FIRST_USER => Some(("Lock", "object")),
            Some(_) => Some(("Lock", "tuple")),
            None => None,
        };
        let is_shown = may_watch(context, status.role());
        let (wait, time) = (wait.filter(|_| is_shown), |it: Option<UnixMicros>| {
            it.filter(|_| is_shown).map(timestamp)
        });
        sheet.push(values![
            super::SHOWN_DATABASE,
            context.session.database(),
            status.pid,
            status.role(),
            context.role_name(status.role()),
            status.application(),
            Some(text::parse(
                &status.client_address.to_string(),
                Type::Inet,
                &Settings::default()
            )?)
            .filter(|_| is_shown),
            time(Some(status.session_start)),
            time(status.transaction_start),
            time(status.query_start),
            time(Some(status.state_change)),
            wait.map(|wait| wait.0),
            wait.map(|wait| wait.1),
            is_shown.then_some(status.state.name()),
            if is_shown { &status.query } else { HIDDEN },
            is_shown.then_some("client backend"),
        ]);
    }
    Ok(())
}

/// What a row of `pg_locks` is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Locked {
    Relation(Oid),
    Advisory((bool, i64)),
    /// A schema, a type, a name or the like, or a table that the reader cannot see yet.
    Object,
}

async fn pg_locks(context: &mut Context<'_>, sheet: &mut Sheet) -> Result<()> {
    let (activity, catalog) = (context.session.activity().await?, context.catalog().clone());
    let mut tables = BTreeMap::new();
    for table in catalog.tables() {
        context.take_turns(1).await;
        let indexes = table.indexes.iter().map(|index| index.entries).chain([table.rows]);
        tables.extend(indexes.map(|index| (index, table.oid)));
    }
    let mut shown = BTreeSet::new();
    for lock in &activity.locks {
        context.take_turns(sheet.table.columns.len()).await;
        let (locked, mode) = describe(lock, &catalog, &tables);
        let is_granted = lock.awaited_since.is_none();
        if locked == Locked::Object && is_granted
            || !shown.insert((lock.pid, locked, mode, is_granted))
        {
            continue;
        }
        let (kind, relation, key) = match locked {
            Locked::Relation(oid) => ("relation", Some(oid), None),
            Locked::Advisory(key) => ("advisory", None, Some(key)),
            Locked::Object => ("object", None, None),
        };
        sheet.push(values![
            kind,
            super::SHOWN_DATABASE,
            relation,
            key.map(|(_, bits)| (bits >> 32) as u32),
            key.map(|(_, bits)| bits as u32),
            key.map(|(is_pair, _)| 1 + i16::from(is_pair)),
            lock.pid,
            mode,
            is_granted,
            lock.awaited_since.map(timestamp),
        ]);
    }
    Ok(())
}

/// What is locked, and PostgreSQL's nearest mode. `tables` has the table of each index.
fn describe(
    lock: &Lock,
    catalog: &Catalog,
    tables: &BTreeMap<IndexId, Oid>,
) -> (Locked, &'static str) {
    let (key, writes) = (lock.key.as_deref().unwrap_or_default(), !lock.access.writes().is_empty());
    let plain_mode = if writes { "ExclusiveLock" } else { "ShareLock" };
    let is_relation = |oid: &Oid| {
        matches!(catalog.entry(*oid), Some(Entry::Table(_) | Entry::View(_) | Entry::Sequence(_)))
    };
    let known = match lock.index {
        advisory::LOCKS => {
            AdvisoryLock::decode_key(key).map(|it| (Locked::Advisory(it), plain_mode))
        }
        IndexId::CATALOG => {
            let oid = key.try_into().ok().map(|key| Oid(u32::from_be_bytes(key)));
            oid.filter(is_relation)
                .map(|oid| (Locked::Relation(oid), ddl::lock_mode_name(lock.access)))
        }
        index => {
            let mode = if writes { "RowExclusiveLock" } else { "RowShareLock" };
            tables.get(&index).map(|&oid| (Locked::Relation(oid), mode))
        }
    };
    known.unwrap_or((Locked::Object, plain_mode))
}

async fn pg_stat_statements(context: &mut Context<'_>, sheet: &mut Sheet) -> Result<()> {
    for statement in context.session.statements().await?.iter() {
        context.take_turns(sheet.table.columns.len()).await;
        let (calls, total) = (statement.calls as f64, statement.total_nanos as f64);
        let variance = statement.sum_of_squared_nanos / calls - (total / calls).powi(2);
        sheet.push(values![
            Roles::OWNER,
            super::SHOWN_DATABASE,
            statement.id,
            if may_watch(context, Roles::OWNER) { &statement.query } else { HIDDEN },
            statement.calls as i64,
            total / NANOS_PER_MILLI,
            statement.min_nanos as f64 / NANOS_PER_MILLI,
            statement.max_nanos as f64 / NANOS_PER_MILLI,
            total / calls / NANOS_PER_MILLI,
            variance.max(0.0).sqrt() / NANOS_PER_MILLI,
            statement.rows as i64,
        ]);
    }
    Ok(())
}

async fn blocking_pids(pid: i32, context: &mut Context<'_>) -> Result<Value> {
    let activity = context.session.activity().await?;
    let blockers = activity.waits.get(&pid).into_iter().flat_map(|wait| &wait.blockers);
    Ok(Value::array(Type::Int4, blockers.map(|&blocker| blocker.into()).collect()))
}

async fn interrupt(pid: i32, how: Interruption, context: &mut Context<'_>) -> Result<bool> {
    // A signal to its own session might come only after the statement had committed.
    if pid == context.session.backend_pid() {
        return Err(match how {
            Interruption::Cancel => {
                Error::new(SqlState::QUERY_CANCELED, "canceling statement due to user request")
            }
            Interruption::Terminate => Error::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection due to administrator command",
            ),
        });
    }
    context.session.bar_repetition()?;
    let was_found =
        require_signalling(pid, context).await? && context.session.interrupt(pid, how).await?;
    if !was_found {
        let message = format!("PID {pid} is not a PostgreSQL backend process");
        context.session.notify(Notice::warning(SqlState::WARNING, message));
    }
    Ok(was_found)
}

async fn terminate(pid: i32, wait_millis: i64, context: &mut Context<'_>) -> Result<Value> {
    let Ok(mut left) = u64::try_from(wait_millis).map(Duration::from_millis) else {
        let message = "\"timeout\" must not be negative";
        return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    };
    let was_found = interrupt(pid, Interruption::Terminate, context).await?;
    if !was_found || left.is_zero() {
        return Ok(was_found.into());
    }
    while !left.is_zero() {
        context.session.sleep(left.min(TERMINATION_PAUSE)).await;
        left = left.saturating_sub(TERMINATION_PAUSE);
        if !context.session.interrupt(pid, Interruption::Terminate).await? {
            return Ok(true.into());
        }
    }
    let message =
        format!("backend with PID {pid} did not terminate within {wait_millis} milliseconds");
    context.session.notify(Notice::warning(SqlState::WARNING, message));
    Ok(false.into())
}
