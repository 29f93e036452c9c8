//! Passing a hot row's lock on before its commit is durable (hazard H5).
//!
//! A commit that has its place in the log keeps its locks until it is applied, as ever. But a writer
//! that asks for one row may pass them, and *borrows* what the commit changed there.
//!
//! LEND-1. Only a commit lends, never a prepare. The borrower's own entry comes later in the same log
//!         and term, so it commits only if the lender does.
//! LEND-2. Nothing reaches a client while a loan is open, except along with the borrower's own commit,
//!         or if SQL *vouches* that every version of the row would have given the same answer.
//! LEND-3. Any later read of what was borrowed, or made from it, waits for the lender.
//! LEND-4. Rows are never lent into or out of existence.
//! LEND-5. In a split tenant a transaction borrows only at its anchor, which always has a part in its
//!         commit. That part, a commit or a prepare, is the entry of LEND-1.

use bytes::Bytes;
use rookery_kv::{self as kv, Access, ColumnSet, IndexId, Sees, cells};
use rookery_multiraft::{Change, Command};
use rookery_runtime::format;

use crate::leader::Shared;
use crate::locks::{GlobalTxnId, LockRequest};
use crate::transfer::venue::{Venue, unless_moved};
use crate::{Leader, LocalTransaction};

/// Each borrower reads its lenders' entries, so a larger one does not lend.
pub(crate) const LENDER_BYTES_MAX: usize = 16 << 10;
const LOANS_MAX: usize = 16;

/// A commit on its way through the log, and its entry.
pub(crate) type EarlyReleaser = (GlobalTxnId, Bytes);

#[derive(Default)]
pub(crate) struct CommitDependencies {
    open: Vec<CommitDependency>,
    /// A call that may pass lenders is under way, or was cancelled and may have passed any.
    asking: bool,
    /// Whom that call has passed, in the order of the log.
    pub passed: Vec<EarlyReleaser>,
}

struct CommitDependency {
    /// The columns that were borrowed, or may be written from those.
    tainted: LockRequest,
    last_lender: GlobalTxnId,
    /// The row as it is if the log ends before each of the lenders. Empty once vouched for.
    rivals: Vec<Vec<u8>>,
}

impl CommitDependencies {
    pub fn rivals(&self, index: IndexId, key: &[u8]) -> &[Vec<u8>] {
        self.open
            .iter()
            .find(|early_release| early_release.tainted.is_key(index, key))
            .map_or(&[], |it| &it.rivals)
    }

    pub fn vouch(&mut self, index: IndexId, key: &[u8]) {
        if let Some(early_release) =
            self.open.iter_mut().find(|early_release| early_release.tainted.is_key(index, key))
        {
            early_release.rivals.clear();
        }
    }
}

impl LocalTransaction {
    /// Reads a row that is about to be updated, as it will be once the log has caught up.
    pub(crate) async fn borrow(
        &mut self,
        index: IndexId,
        key: &[u8],
        access: Access,
        sees: Sees,
    ) -> kv::Result<Option<Vec<u8>>> {
        assert!(self.owner().anchor == self.leader.partition(), "LEND-5: a guest borrows");
        // For all its columns, so that a row has one loan at most.
        self.repay_before(&LockRequest::key(index, key, Access::EXCLUSIVE)).await?;
        self.dependencies.asking = true;
        let view = self.take(LockRequest::key(index, key, access).seeing(sees).passing()).await?;
        let row = self.reader(&view, sees).get(index, key).await?;
        self.dependencies.asking = false;
        let passed = std::mem::take(&mut self.dependencies.passed);
        let Some(mut row) = row else { return Ok(None) };
        let (mut rivals, mut tainted, mut last_lender) = (Vec::new(), access.writes(), None);
        for (lender, entry) in &passed {
            let Some(patch) = patch_in(entry, index, key) else { continue };
            let columns: ColumnSet = cells::iter(patch).map(|(column, _)| column).collect();
            if columns.overlaps(access.reads()) {
                let newer = cells::merge(&row, patch);
                rivals.push(std::mem::replace(&mut row, newer));
                (tainted, last_lender) = (tainted | columns, Some(*lender));
            }
        }
        if let Some(last_lender) = last_lender {
            let is_second = self.dependencies.open.iter().any(|it| it.tainted.is_key(index, key));
            assert!(!is_second, "LEND-3: a row is read again before its lender has committed");
            let tainted = LockRequest::key(index, key, Access::new(ColumnSet::NONE, tainted));
            self.dependencies.open.push(CommitDependency { tainted, last_lender, rivals });
        }
        Ok(Some(row))
    }

    /// LEND-3.
    pub(crate) async fn repay_before(&mut self, read: &LockRequest) -> kv::Result<()> {
        if self.dependencies.asking {
            let last = match self.try_here(|shared| shared.lenders.back().map(|it| it.0))? {
                Venue::Here(last) => last,
                // Any will do, since the wait is then for the whole term.
                Venue::StandIn(_) => Some(self.owner()),
            };
            if let Some(lender) = last {
                Box::pin(self.leader.await_lender(lender)).await?;
            }
            self.dependencies = CommitDependencies::default();
        }
        if self.dependencies.open.is_empty() {
            return Ok(());
        }
        let crowded = self.dependencies.open.len() >= LOANS_MAX;
        Box::pin(self.repay(|early_release| crowded || early_release.tainted.conflicts_with(read)))
            .await
    }

    /// LEND-2.
    pub async fn repay_unvouched(&mut self) -> kv::Result<()> {
        if self.dependencies.open.iter().all(|early_release| early_release.rivals.is_empty()) {
            return Ok(());
        }
        Box::pin(self.repay(|early_release| !early_release.rivals.is_empty())).await
    }

    async fn repay(&mut self, is_due: impl Fn(&CommitDependency) -> bool) -> kv::Result<()> {
        while let Some(due) = self.dependencies.open.iter().position(&is_due) {
            self.leader.await_lender(self.dependencies.open[due].last_lender).await?;
            self.dependencies.open.remove(due);
        }
        Ok(())
    }
}

fn patch_in<'a>(entry: &'a [u8], index: IndexId, key: &[u8]) -> Option<&'a [u8]> {
    let Ok(Command::Commit(commit) | Command::CommitAt(_, commit)) = format::decode(entry) else {
        unreachable!("this leader encoded the entry from a commit");
    };
    let write = commit.writes.iter().find(|write| write.index == index && write.key == key)?;
    let Change::Patch(patch) = write.change else { unreachable!("LEND-4: a whole row is lent") };
    Some(patch)
}

impl Leader {
    async fn await_lender(&self, lender: GlobalTxnId) -> kv::Result<()> {
        let has_ended =
            |shared: &mut Shared| (!shared.transactions.open.contains_key(&lender)).then_some(());
        match unless_moved(self.until(has_ended).await)? {
            Some(()) => Ok(()),
            None => self.handed_over().await,
        }
    }
}

impl Shared {
    /// The lenders whose locks `owner` has passed to get `claim`.
    pub(crate) fn passed(&self, owner: GlobalTxnId, claim: &LockRequest) -> Vec<EarlyReleaser> {
        let holders = self.locks.passed(owner, claim);
        if holders.is_empty() {
            return Vec::new();
        }
        self.lenders.iter().filter(|(lender, _)| holders.contains(lender)).cloned().collect()
    }
}
