//! Transaction blocks and savepoints, as the client sees them.
//!
//! BEGIN, SAVEPOINT and RELEASE cost no round trip: the leader hears of them with the next statement.

use pgwire::messages::response::TransactionStatus;
use rookery_runtime::UnixMicros;
use rookery_syntax::{Class, TransactionControl};
use rookery_value::{Error, Notice, Result, SqlState};

use crate::outcome::is_retryable;
use crate::session::Session;
use crate::settings::Snapshot;
use crate::statements::commit::Committed;

const SAVEPOINTS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Block {
    state: State,
    /// When the transaction's first statement came.
    pub start: Option<UnixMicros>,
    /// From then on, the leader may have put it on a snapshot for good.
    pub has_queried: bool,
    /// PostgreSQL would have taken its snapshot, which fixes its other modes.
    pub has_snapshot: bool,
    /// As the leader last said.
    pub has_run_statement: bool,
    /// The same, of the statements that the gateway runs by itself.
    pub has_run_command: bool,
    /// The statement is one of several in a simple query.
    pub in_script: bool,
    /// The leader has rolled the transaction back, as a procedure asked.
    pub is_undone: bool,
    /// The transaction has the rest of a procedure, some of which has committed.
    follows_commit: bool,
    savepoints: Vec<(String, Snapshot)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    /// The transaction, if there is one, ends with the simple query or at Sync.
    #[default]
    Implicit,
    Explicit,
    Failed,
}

impl Block {
    pub fn status(&self) -> TransactionStatus {
        match self.state {
            State::Implicit => TransactionStatus::Idle,
            State::Explicit => TransactionStatus::Transaction,
            State::Failed => TransactionStatus::Error,
        }
    }

    pub fn is_explicit(&self) -> bool {
        self.state != State::Implicit
    }

    /// Whether other statements share the transaction, which for most purposes makes it a block.
    pub fn is_shared(&self) -> bool {
        self.is_explicit() || self.in_script
    }

    pub fn is_under_way(&self) -> bool {
        self.start.is_some()
    }

    /// A COMMIT that fails, or may have, ends the block all the same.
    pub fn end_in_failure(&mut self) {
        self.state = State::Implicit;
    }

    /// R4. An error that invites a retry says that nothing was applied, so every error passes here on its way to the client.
    pub fn truthful(&self, error: Error) -> Error {
        if !(self.follows_commit && is_retryable(&error)) {
            return error;
        }
        let message = "the procedure stopped after some of its commits";
        Error::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message).with_detail(&error.message)
    }

    /// How many savepoints there are.
    pub fn depth(&self) -> usize {
        self.savepoints.len()
    }

    /// A failed block takes only what ends it or undoes its failure. PREPARE TRANSACTION would end it,
    /// so what is unsupported is left to say so itself.
    pub fn admit(&self, class: &Class) -> Result<()> {
        use TransactionControl::{Commit, Rollback, RollbackTo};
        let ends =
            matches!(class, Class::Transaction(Commit { .. } | Rollback { .. } | RollbackTo(_)));
        if self.state == State::Failed
            && !ends
            && !matches!(class, Class::Empty | Class::Unsupported(_))
        {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(SqlState::IN_FAILED_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    pub fn note_query(&mut self, text: &str) {
        self.has_queried = true;
        self.has_snapshot = self.has_snapshot || rookery_syntax::takes_snapshot(text);
    }

    pub fn require_shared(&self, what: &str) -> Result<()> {
        if self.in_script { Ok(()) } else { self.require(what) }
    }

    fn require(&self, what: &str) -> Result<()> {
        if self.is_explicit() {
            return Ok(());
        }
        let message = format!("{what} can only be used in transaction blocks");
        Err(Error::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message))
    }

    fn find(&self, savepoint: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|(name, _)| name == savepoint).ok_or_else(|| {
            let message = format!("savepoint \"{savepoint}\" does not exist");
            Error::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }
}

impl Session {
    /// Returns the command's tag.
    pub async fn control(&mut self, control: &TransactionControl) -> Result<&'static str> {
        match control {
            TransactionControl::Begin { modes, tag } => {
                if self.block.is_explicit() {
                    let message = "there is already a transaction in progress";
                    self.notice(&Notice::warning(SqlState::ACTIVE_SQL_TRANSACTION, message));
                }
                self.block.state = State::Explicit;
                self.set_modes(*modes, "transaction", true).map(|()| *tag)
            }
            TransactionControl::Commit { chain } | TransactionControl::Rollback { chain } => {
                let asked = matches!(control, TransactionControl::Commit { .. });
                let commits = asked && self.block.state != State::Failed;
                let tag = if commits { "COMMIT" } else { "ROLLBACK" };
                self.end_block(commits, *chain, tag).await.map(|()| tag)
            }
            TransactionControl::Savepoint(name) => self.savepoint(name).map(|()| "SAVEPOINT"),
            TransactionControl::Release(name) => self.release(name).map(|()| "RELEASE"),
            TransactionControl::RollbackTo(name) => {
                self.rollback_to(name).await.map(|()| "ROLLBACK")
            }
        }
    }

    async fn end_block(&mut self, commits: bool, chain: bool, tag: &str) -> Result<()> {
        if chain {
            self.block.require(&format!("{tag} AND CHAIN"))?;
        } else if !self.block.is_explicit() {
            let message = "there is no transaction in progress";
            self.notice(&Notice::warning(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        let modes = chain.then(|| self.settings.current().clone());
        // A commit releases the savepoints before it fires the deferred triggers.
        if let Some((_, outermost)) = self.block.savepoints.first().filter(|_| commits) {
            self.settings.release(outermost)?;
        }
        // If the commit fails, the block is over all the same.
        self.block.state = State::Implicit;
        if commits {
            self.end_implicit().await?;
        } else {
            self.forget_transaction(None).await;
        }
        if let Some(modes) = modes {
            self.block = Block { state: State::Explicit, ..Block::default() };
            self.block.start = Some(self.gateway.env.wall_clock());
            self.settings.keep_modes(&modes)?;
        }
        Ok(())
    }

    /// Commits, unless a block is open.
    pub async fn end_implicit(&mut self) -> Result<()> {
        if self.block.is_explicit() {
            return Ok(());
        }
        if self.remote.is_begun() {
            // The last statement's limits ended with it.
            self.start_statement();
        }
        let committed = self.commit().await?;
        self.forget_transaction(Some(committed)).await;
        Ok(())
    }

    /// At a procedure's COMMIT or ROLLBACK, which is in the middle of a statement and outside a block.
    pub async fn begin_anew(&mut self) -> Result<()> {
        let committed = if self.block.is_undone { None } else { Some(self.commit().await?) };
        let follows_commit = self.block.follows_commit || committed.is_some();
        self.has_applied_part |= committed.is_some();
        self.forget_transaction(committed).await;
        self.block.follows_commit = follows_commit;
        self.block.start = Some(self.gateway.env.wall_clock());
        Ok(())
    }

    /// After an error. Locks are freed at once, as far back as the last savepoint.
    pub async fn abort(&mut self) {
        if !self.block.is_explicit() {
            return self.forget_transaction(None).await;
        }
        self.block.state = State::Failed;
        match self.block.depth().checked_sub(1) {
            None => self.remote.reset().await,
            Some(innermost) => self.remote.roll_back_to(innermost).await,
        }
    }

    /// Rolls it back, unless it has committed.
    async fn forget_transaction(&mut self, committed: Option<Committed>) {
        let committed = committed.is_some();
        self.remote.reset().await;
        self.block = Block::default();
        self.portals.end_transaction(committed);
        self.settings.end_transaction(committed);
        if self.listening.is_some() {
            Box::pin(self.settle_channels(committed)).await;
        }
    }

    fn savepoint(&mut self, name: &str) -> Result<()> {
        self.block.require("SAVEPOINT")?;
        if self.block.depth() == SAVEPOINTS_MAX {
            let message = format!("a transaction may hold at most {SAVEPOINTS_MAX} savepoints");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.block.savepoints.push((name.to_owned(), self.settings.snapshot()));
        self.remote.backlog.savepoints += 1;
        Ok(())
    }

    fn release(&mut self, name: &str) -> Result<()> {
        self.block.require("RELEASE SAVEPOINT")?;
        let depth = self.block.find(name)?;
        self.settings.release(&self.block.savepoints[depth].1)?;
        self.keep_savepoints(depth);
        self.portals.release(self.block.depth());
        Ok(())
    }

    async fn rollback_to(&mut self, name: &str) -> Result<()> {
        self.block.require("ROLLBACK TO SAVEPOINT")?;
        let depth = self.block.find(name)?;
        // This succeeds even if the transaction was lost, whose next statement or commit then fails.
        // An ORM that cannot return to its savepoint may never roll back, and so lose its connection.
        self.remote.roll_back_to(depth).await;
        self.listening.iter_mut().for_each(|it| it.roll_back_to(depth));
        self.keep_savepoints(depth + 1);
        self.settings.restore(&self.block.savepoints[depth].1);
        self.close_portals(|portal| portal.depth.is_some_and(|opened| opened > depth));
        self.block.state = State::Explicit;
        Ok(())
    }

    fn keep_savepoints(&mut self, count: usize) {
        self.block.savepoints.truncate(count);
        self.listening.iter_mut().for_each(|it| it.keep_savepoints(count));
        let backlog = &mut self.remote.backlog;
        backlog.savepoints = count;
        backlog.savepoints_kept = backlog.savepoints_kept.min(count);
    }
}
