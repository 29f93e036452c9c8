//! The short transactions that give a table a change log, and take one away that is left over.

use std::sync::Arc;

use rookery_kv::{Access, Wait};
use rookery_value::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::await_writers;
use super::locking::{Attempts, claim};
use crate::Context;
use crate::catalog::{Catalog, ChangeLog, Entry, Logging, Oid, Revision, Table};
use crate::context::overtaken;
use crate::ddl::editor::{lock, table_in, write};
use crate::error::KvResult;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LogStep {
    /// It fails if the log that this one closes is not the open one.
    Set(Oid, ChangeLog),
    /// ONLINE-4.
    Abandon(Oid),
}

impl LogStep {
    pub(crate) fn due_for(table: &Table) -> Option<LogStep> {
        table.logging.0.map(|_| LogStep::Abandon(table.oid))
    }

    /// No system table shows a log, so this leaves the catalog's head alone, which the pass itself may hold.
    /// Nor does it raise a revision: a log matters only to writers, and those have their locks before they plan.
    pub(crate) async fn run(self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        context.kv.intend_to_write().await.sql()?;
        context.kv.change_lock_timeout(Some(Attempts::patience(failures)));
        context.refresh().await?;
        let (oid, new) = match self {
            LogStep::Set(table, log) => (table, Some(log)),
            LogStep::Abandon(table) => (table, None),
        };
        if new.is_none() {
            if table_in(context.catalog(), oid).is_none_or(|it| it.logging.0.is_none()) {
                return Ok(());
            }
            if !claim(context, oid, Access::EXISTS, Wait::No).await? {
                return Err(Error::new(SqlState::OBJECT_IN_USE, "the table's log is in use"));
            }
        }
        lock(context, oid).await?;
        context.refresh().await?;
        let mut catalog = Catalog::clone(context.catalog());
        let Some(table) = table_in(&catalog, oid).cloned() else {
            return new.map_or(Ok(()), |_| Err(overtaken()));
        };
        let old = table.logging.0;
        if old == new {
            return Ok(());
        }
        let closed = new.and_then(|it| it.closed);
        if closed.is_some() && closed != old.map(|it| it.open) {
            return Err(overtaken());
        }
        await_writers(context, table.rows).await?;
        for store in old.into_iter().flat_map(ChangeLog::stores).filter(|&it| Some(it) != closed) {
            context.kv.discard(store);
        }
        catalog.put(Entry::Table(Arc::new(Table { logging: Logging(new), ..table })));
        write(context, &mut catalog, oid, Revision::Kept).await
    }
}
