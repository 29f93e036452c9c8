//! Statements within a statement.
//!
//! NEST-1. A statement does not see what its functions and triggers write. Theirs are ordinary
//!         statements to the transaction, so the outer one reads through before-images, as a cursor
//!         does (`crate::execute::Snapshot`).
//! NEST-2. A function that is not VOLATILE begins no statement, and reads through its caller's images.
//!         So it sees what its caller sees, or in a trigger, what the triggering statement does. It may not write.
//!         Nor may a VOLATILE one beneath it, unless the statement keeps images of all that is written (`reach`).
//! NEST-3. A row that a nested statement has changed is not then written from its older image. That is
//!         27000, as in PostgreSQL (`TableWriter::refuse_if_changed`).
//! NEST-4. Each statement settles its own checks and AFTER triggers, and no other's.
//! NEST-5. A table that a statement is using cannot be altered from within it.

use std::sync::{Arc, Weak};

use rookery_value::{Error, Result, SqlState};

use crate::Context;
use crate::catalog::Oid;
use crate::execute::Snapshot;
use crate::write::Due;

/// Calls within calls. Each takes some kilobytes of the stack while it is polled.
const DEPTH_MAX: u32 = 500;
/// What one call may do, with all that it calls. This is what ends an endless loop.
const WORK_MAX: u64 = 100_000_000;
/// What a unit of that work counts for, towards giving other tasks a turn.
const STEPS_PER_UNIT: usize = 512;

#[derive(Clone, Default)]
pub struct Nesting {
    depth: u32,
    pub trigger_depth: u32,
    pub assumed: Option<crate::assumed_role::AssumedRole>,
    /// NEST-2.
    pub is_read_only: bool,
    pub(crate) snapshot: Option<Arc<Snapshot>>,
    /// The images of the statement that is running, for its triggers.
    pub(crate) running: Option<Weak<Snapshot>>,
    /// The tables that a running DELETE, at that depth, leaves a stale index of untouched.
    unbuilt: Vec<(u32, Oid)>,
    /// It takes no lock, reads no table and gives no other task a turn.
    pub never_waits: bool,
    /// An error may be caught, so each statement's must come before the next begins.
    pub(super) has_handler: bool,
    /// The running statement is a CALL or a DO by a procedure that could commit.
    pub(super) callee_may_commit: bool,
    /// Among the transaction's statements that write, the number of the one that is running.
    pub statement: u64,
    /// Those of what the latest call returned, once any has returned a `record` whose fields have some.
    pub(super) returned: Option<super::Collations>,
}

/// What the calling statement has put aside.
pub(super) struct Outer(Nesting, Due);

impl Nesting {
    pub fn is_nested(&self) -> bool {
        self.depth > 0
    }

    pub(super) fn read_only_from(&mut self, snapshot: Option<Arc<Snapshot>>) {
        (self.is_read_only, self.snapshot) = (true, snapshot);
    }

    /// Whether a VOLATILE function that is called now runs statements of its own.
    pub(super) fn admits_writes(&self) -> bool {
        !self.is_read_only
            || !self.never_waits && self.snapshot.as_ref().is_some_and(|it| it.is_whole())
    }

    /// For a trigger's condition or function. It holds if the statement has foreseen that they might read.
    pub(super) fn see_as_statement(&mut self) {
        if let Some(images) =
            self.running.as_ref().and_then(Weak::upgrade).filter(|it| it.is_whole())
        {
            self.read_only_from(Some(images));
        }
    }

    /// As a statement begins.
    pub(crate) fn forget_unbuilt(&mut self) {
        self.unbuilt.retain(|it| it.0 < self.depth);
    }

    /// NEST-5. An index that was built under such a DELETE would keep the entries of its later rows.
    pub(crate) fn note_unbuilt(&mut self, spared: Option<Oid>, built: &[Oid]) -> Result<()> {
        if self.unbuilt.iter().any(|it| built.contains(&it.1)) {
            let message = "an index of a table that is in use must be built again";
            let error = Error::new(SqlState::OBJECT_IN_USE, message);
            return Err(error.with_hint("An earlier release filled it. REINDEX its table."));
        }
        self.unbuilt.extend(spared.map(|table| (self.depth, table)));
        Ok(())
    }

    pub(super) fn never_wait(&mut self) {
        (self.is_read_only, self.never_waits) = (true, true);
    }
}

impl Context<'_> {
    /// If the call is cancelled before [`Context::leave`], a rollback to a savepoint does as much.
    pub(super) fn enter(&mut self) -> Result<Outer> {
        rookery_budget::checkpoint();
        let state = &mut *self.state;
        match state.nesting.depth {
            0 => (state.routine_work, state.namings) = (0, Vec::new()),
            DEPTH_MAX.. => {
                return Err(Error::new(
                    SqlState::STATEMENT_TOO_COMPLEX,
                    "stack depth limit exceeded",
                )
                .with_hint(format!("Functions and triggers may be nested {DEPTH_MAX} deep.")));
            }
            _ => {}
        }
        let outer = Outer(state.nesting.clone(), std::mem::take(&mut state.duties.due));
        state.nesting.depth += 1;
        state.nesting.callee_may_commit = false;
        Ok(outer)
    }

    pub(super) fn leave(&mut self, Outer(nesting, due): Outer) {
        (self.state.nesting, self.state.duties.due) = (nesting, due);
        self.follow_search_path();
    }

    /// In a split tenant, a write's error may come only with a later call.
    pub(crate) async fn await_writes(&mut self) -> Result<()> {
        match self.kv.spread() {
            Some(spread) if !self.state.nesting.never_waits => {
                spread.flush_writes().await.map_err(crate::kv_error)
            }
            _ => Ok(()),
        }
    }

    /// Whether a nested statement has written since the running one began.
    pub(crate) fn has_nested_writes(&self) -> bool {
        self.state.nesting.statement != self.state.writing_statements
    }

    /// A function's statements are never alone in their transaction.
    pub(crate) fn in_block(&self) -> bool {
        self.session.in_block() || self.state.nesting.is_nested()
    }

    pub(super) fn is_out_of_work(&self) -> bool {
        self.state.routine_work > WORK_MAX
    }

    pub(super) async fn count_work(&mut self, units: u64) -> Result<()> {
        self.state.routine_work += units;
        if self.is_out_of_work() {
            return Err(Error::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "a function has run too many statements",
            )
            .with_hint("Look for a loop that never ends, or do the work in several calls."));
        }
        if self.state.nesting.never_waits {
            return self.session.effort().spend(STEPS_PER_UNIT);
        }
        self.take_turns(STEPS_PER_UNIT).await;
        Ok(())
    }
}
