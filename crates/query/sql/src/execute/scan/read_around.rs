//! A search for rows to change or lock, when an idle writer holds it up (L8).
//!
//! Say one transaction has run `UPDATE t SET x = 1 WHERE id = 1`, and is idle. `DELETE FROM t WHERE x = 2` must
//! read that row. PostgreSQL judges it by its committed version, and waits only if that matches. So does this:
//! it looks without locks, and waits for the rows that it would pick. If none is held, it goes on under a
//! query's locks, which overtake the writer, and so is ordered before it whatever that has made of the row.
//!
//! No answer depends on the look. The rows that are picked are read again under locks, and then claimed.

use std::sync::Arc;

use rookery_kv::{self as kv, Access, ColumnSet, Pair, Wait};
use rookery_value::{Error, ErrorKind, Result, Value};

use super::Scanning;
use crate::context::Context;
use crate::error::KvResult;
use crate::execute::{Appetite, Frame, Operator};
use crate::plan::{AtIdleWriter, Scan};

/// These say whether they have called [`kv::Transaction::set_plain_read`], which the caller must then undo.
impl Scan {
    pub(super) fn begin_range_search(
        &self,
        scan: &mut kv::Scan,
        context: &mut Context<'_>,
    ) -> bool {
        if self.at_idle_writer == AtIdleWriter::Looks && scan.access.writes().is_empty() {
            scan.access = scan.access.conditional();
        }
        let is_search = self.at_idle_writer != AtIdleWriter::AsEver;
        is_search.then(|| context.kv.set_plain_read(true)).is_some()
    }

    pub(super) fn begin_key_search(&self, access: Access, context: &mut Context<'_>) -> bool {
        let is_search = match self.at_idle_writer {
            AtIdleWriter::AsEver => false,
            AtIdleWriter::Looks => !access.writes().is_empty(),
            AtIdleWriter::ReadsAround(_) => true,
        };
        is_search.then(|| context.kv.set_plain_read(true)).is_some()
    }
}

impl Scan {
    /// For one that meets its claim, and has picked this row. Says whether the row is to be given (L7).
    pub(super) async fn claim_picked(
        &self,
        key: &[u8],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        let rows = self.row.table.rows;
        if let AtIdleWriter::ReadsAround(claim) = self.at_idle_writer {
            context.kv.lock(rows, key, claim, Wait::Yes).await.sql()?;
        }
        Ok(!super::is_outdated((rows, key), context, frame).await?)
    }
}

impl Scanning {
    /// Returns `error`, unless the read can be tried again. That was of the row of `entry`, if there is one.
    pub(super) async fn recover(
        &mut self,
        error: Error,
        entry: Option<Pair>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        if !error.is(ErrorKind::SearchHeldUp) {
            return Err(error);
        }
        self.batch = Vec::from_iter(entry.into_iter().chain(&mut self.batch)).into_iter();
        match Box::pin(self.wait_for_picked_rows(context, frame)).await {
            Ok(true) => return Ok(()),
            // An error that shows rows must not come from rows that were not locked (R3).
            Err(error) if !crate::may_show_catalog(&error) => return Err(error),
            _ => {}
        }
        let plan = Arc::make_mut(&mut self.plan);
        plan.at_idle_writer = AtIdleWriter::ReadsAround(plan.access);
        for access in [&mut plan.access, &mut plan.entry_access]
            .into_iter()
            .chain(self.open.as_mut().map(|it| &mut it.access))
        {
            *access = Access::read(access.reads() & ColumnSet::UNMARKED);
        }
        Ok(())
    }

    /// Says whether it had to wait. The writer has then ended, so the scan's own locks are worth another try.
    async fn wait_for_picked_rows(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        let mut look = Scan::clone(&self.plan);
        look.filter.retain(|it| !it.is_volatile());
        (look.access, look.entry_access) = (Access::UNLOCKED, Access::UNLOCKED);
        (look.cursor_access, look.at_idle_writer) = (None, AtIdleWriter::AsEver);
        // With the mark, two that wait for one row take turns at it.
        let writes = self.plan.access.writes() | ColumnSet::PROBE_MARK;
        let (access, row) = (Access::in_passing(ColumnSet::UNMARKED, writes), &self.plan.row);
        let mut picked = Scanning::new(&Arc::new(look), Appetite::All);
        while picked.next(context, frame).await? {
            let Value::Bytea(key) = &frame[row.key()] else { continue };
            if !context.kv.lock(row.table.rows, key, access, Wait::No).await.sql()? {
                return context.kv.lock(row.table.rows, key, access, Wait::Yes).await.sql();
            }
        }
        Ok(false)
    }
}
