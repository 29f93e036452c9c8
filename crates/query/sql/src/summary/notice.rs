//! Posting, meeting and withdrawing the notices of summaries: SUMMARY-3 to SUMMARY-5.

use std::time::Duration;

use rookery_kv::{Access, IndexId, Wait};
use rookery_value::{Error, ErrorKind, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{SummaryMode, Writes};
use crate::catalog::{Catalog, Name, Oid, Reads, SummaryNotice};
use crate::context::overtaken;
use crate::ddl::{Attempts, lock_entry, write_entry, write_head};
use crate::error::KvResult;
use crate::{Context, DdlContinuation};

/// At the locks of those who are reading the catalog.
const POSTING_ATTEMPTS: u32 = 20;
/// A summary that is committing may be waiting for the very reader that wants to withdraw it.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(2);

/// Each is a short transaction, apart from the statement that takes it. From format 13.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NoticeStep {
    Post(SummaryNotice),
    /// It gets 40001 if the summary may have committed, and 55006 if that is running and is to be spared.
    Withdraw {
        id: u64,
        spares: bool,
    },
}

/// A summary holds its *claim* to its end. So a notice whose claim is free is left over.
async fn claim(context: &mut Context<'_>, id: u64, access: Access) -> Result<bool> {
    context.kv.lock(IndexId::NAMES, &Name::summary(id).key(), access, Wait::No).await.sql()
}

/// Locks the notices, and gives a catalog in which to change them.
async fn lock_notices(context: &mut Context<'_>) -> Result<Catalog> {
    lock_entry(context, Oid::SUMMARIES).await?;
    context.refresh().await?;
    Ok(Catalog::clone(context.catalog()))
}

impl NoticeStep {
    pub(crate) async fn run(self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        context.kv.intend_to_write().await.sql()?;
        context.refresh().await?;
        let mut catalog;
        match self {
            NoticeStep::Post(notice) => {
                context.kv.change_lock_timeout(Some(Attempts::patience(failures)));
                if !notice.names.is_empty() {
                    context.lock_names(&notice.names[1..]).await?;
                    write_head(context, false).await?;
                }
                catalog = lock_notices(context).await?;
                for id in Vec::from_iter(catalog.summaries.running.iter().map(|it| it.id)) {
                    if claim(context, id, Access::EXISTS).await? {
                        catalog.summaries.withdraw(id);
                    }
                }
                catalog.summaries.running.push(notice);
            }
            NoticeStep::Withdraw { id, spares } => {
                context.kv.change_lock_timeout(Some(WITHDRAWAL_PATIENCE));
                if spares && !claim(context, id, Access::EXISTS).await? {
                    return Err(Error::new(SqlState::OBJECT_IN_USE, "the summary is running"));
                }
                catalog = lock_notices(context).await?;
                catalog.summaries.withdraw(id);
                if !catalog.summaries.is_withdrawn(id) {
                    return Err(overtaken());
                }
            }
        }
        write_entry(context, &mut catalog, Oid::SUMMARIES).await
    }
}

impl Context<'_> {
    /// Gives its id.
    pub(super) async fn post_notice(&mut self, target: Oid, writes: Writes) -> Result<u64> {
        let (id, mut attempts) = (self.kv.unique_id().sql()?, Attempts::default());
        let mut names = Vec::new();
        if writes == Writes::Definition {
            let table = self.catalog().table(target);
            names.push(Name::new(table.schema, &table.name));
            names.extend(self.changed_names());
        }
        let step = DdlContinuation::Notice(NoticeStep::Post(SummaryNotice { id, target, names }));
        let is_claimed = claim(self, id, Access::EXCLUSIVE).await?;
        self.await_writes().await?;
        while is_claimed && attempts.failures < POSTING_ATTEMPTS {
            match self.session.run_apart(step.clone(), attempts.failures).await {
                Ok(()) => {
                    self.state.summaries.notice = Some(id);
                    self.state.summaries.passed.push(id);
                    return Ok(id);
                }
                Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    attempts.pause(self, error).await?;
                }
                Err(error) if error.state.as_str().starts_with("40") => return Err(overtaken()),
                Err(_) => break,
            }
        }
        Err(self.begin_again(SummaryMode::Locks))
    }

    /// SUMMARY-3. Call it after the head is locked, whose holders may want to withdraw the notice.
    pub(crate) async fn remove_notice(&mut self) -> Result<()> {
        let Some(id) = self.state.summaries.notice.take() else { return Ok(()) };
        let mut catalog = lock_notices(self).await?;
        match catalog.summaries.remove(id) {
            true => write_entry(self, &mut catalog, Oid::SUMMARIES).await,
            false => Err(self.begin_again(SummaryMode::Locks)),
        }
    }

    pub(crate) fn has_notice(&self) -> bool {
        self.state.summaries.notice.is_some()
    }

    /// SUMMARY-4. Afterwards no summary of any of these commits in this transaction's past.
    pub(crate) async fn heed_notices(&mut self, entries: &[Oid], reads: &Reads) -> Result<()> {
        let catalog = self.catalog().clone();
        let is_read = |oid| entries.contains(&oid) || reads.entries.contains(&oid);
        let is_met = |it: &&SummaryNotice| {
            is_read(it.target)
                || is_read(Oid::HEAD) && !it.names.is_empty()
                || it.names.iter().any(|name| reads.missed.contains(name))
        };
        for &SummaryNotice { id, .. } in catalog.summaries.running.iter().filter(is_met) {
            if self.state.summaries.passed.contains(&id) {
                continue;
            }
            let spares = self.state.summaries.may_begin_again;
            let step = DdlContinuation::Notice(NoticeStep::Withdraw { id, spares });
            match self.session.run_apart(step, 0).await {
                Ok(()) => self.state.summaries.passed.push(id),
                Err(error) if error.state == SqlState::OBJECT_IN_USE => {
                    return Err(self.wait_for_summary());
                }
                Err(_) => return Err(missed_summary()),
            }
        }
        Ok(())
    }

    fn wait_for_summary(&self) -> Error {
        let waited = self.session.wall_clock().0 - self.session.statement_start().0;
        match self.session.lock_timeout().is_some_and(|it| waited >= it.as_micros() as i64) {
            true => crate::kv_error(rookery_kv::Error::LockTimeout),
            false => missed_summary().with_kind(ErrorKind::Requeue),
        }
    }
}

fn missed_summary() -> Error {
    let message = "could not serialize access to a table that was being computed when this transaction took its snapshot";
    Error::aborted(rookery_value::AbortCause::StaleRead, message)
}
