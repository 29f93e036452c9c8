//! Passing a hot row's lock on before its commit is durable (hazard H5).
//!
//! A commit that has its place in the log keeps its locks until it is applied, as ever. But a writer
//! that asks for one row may pass them, and *borrows* what the commit changed there.
//!
//! L1. Only a commit lends, never a prepare. The borrower's own entry comes later in the same log
//!     and term, so it commits only if the lender does.
//! L2. Nothing reaches a client while a loan is open, except along with the borrower's own commit,
//!     or if SQL *vouches* that every version of the row would have given the same answer.
//! L3. Any later read of what was borrowed, or made from it, waits for the lender.
//! L4. Rows are never lent into or out of existence.
//! L5. In a split tenant a transaction borrows only at its anchor, which always has a part in its
//!     commit. That part, a commit or a prepare, is the entry of L1.

use bytes::Bytes;
use rookery_kv::{self as kv, Access, ColumnSet, IndexId, Sees, cells};
use rookery_partition::{Change, Command};
use rookery_runtime::format;

use crate::leader::Shared;
use crate::locks::{Claim, Owner};
use crate::{Leader, LocalTransaction};

/// Each borrower reads its lenders' entries, so a larger one does not lend.
pub(crate) const LENDER_BYTES_MAX: usize = 16 << 10;
const LOANS_MAX: usize = 16;

/// A commit on its way through the log, and its entry.
pub(crate) type Lender = (Owner, Bytes);

#[derive(Default)]
pub(crate) struct Loans {
    open: Vec<Loan>,
    /// A call that may pass lenders is under way, or was cancelled and may have passed any.
    asking: bool,
    /// Whom that call has passed, in the order of the log.
    pub passed: Vec<Lender>,
}

struct Loan {
    /// The columns that were borrowed, or may be written from those.
    tainted: Claim,
    last_lender: Owner,
    /// The row as it is if the log ends before each of the lenders. Empty once vouched for.
    rivals: Vec<Vec<u8>>,
}

impl Loans {
    pub fn rivals(&self, index: IndexId, key: &[u8]) -> &[Vec<u8>] {
        self.open.iter().find(|loan| loan.tainted.is_key(index, key)).map_or(&[], |it| &it.rivals)
    }

    pub fn vouch(&mut self, index: IndexId, key: &[u8]) {
        if let Some(loan) = self.open.iter_mut().find(|loan| loan.tainted.is_key(index, key)) {
            loan.rivals.clear();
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
        // For all its columns, so that a row has one loan at most.
        self.repay_before(&Claim::key(index, key, Access::EXCLUSIVE)).await?;
        self.loans.asking = true;
        let view = self.take(Claim::key(index, key, access).seeing(sees).passing()).await?;
        let row = self.reader(&view, sees).get(index, key).await?;
        self.loans.asking = false;
        let passed = std::mem::take(&mut self.loans.passed);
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
            let tainted = Claim::key(index, key, Access::new(ColumnSet::NONE, tainted));
            self.loans.open.push(Loan { tainted, last_lender, rivals });
        }
        Ok(Some(row))
    }

    /// L3.
    pub(crate) async fn repay_before(&mut self, read: &Claim) -> kv::Result<()> {
        if self.loans.asking {
            let last = self.leader.lock()?.lenders.back().map(|(lender, _)| *lender);
            if let Some(lender) = last {
                Box::pin(self.leader.await_lender(lender)).await?;
            }
            self.loans = Loans::default();
        }
        if self.loans.open.is_empty() {
            return Ok(());
        }
        let crowded = self.loans.open.len() >= LOANS_MAX;
        Box::pin(self.repay(|loan| crowded || loan.tainted.conflicts_with(read))).await
    }

    /// L2.
    pub async fn repay_unvouched(&mut self) -> kv::Result<()> {
        if self.loans.open.iter().all(|loan| loan.rivals.is_empty()) {
            return Ok(());
        }
        Box::pin(self.repay(|loan| !loan.rivals.is_empty())).await
    }

    async fn repay(&mut self, is_due: impl Fn(&Loan) -> bool) -> kv::Result<()> {
        while let Some(due) = self.loans.open.iter().position(&is_due) {
            self.leader.await_lender(self.loans.open[due].last_lender).await?;
            self.loans.open.remove(due);
        }
        Ok(())
    }
}

fn patch_in<'a>(entry: &'a [u8], index: IndexId, key: &[u8]) -> Option<&'a [u8]> {
    let Ok(Command::Commit(commit)) = format::decode(entry) else {
        unreachable!("this leader encoded the entry from a commit");
    };
    let write = commit.writes.iter().find(|write| write.index == index && write.key == key)?;
    let Change::Patch(patch) = write.change else { unreachable!("L4") };
    Some(patch)
}

impl Leader {
    async fn await_lender(&self, lender: Owner) -> kv::Result<()> {
        self.until(|shared| (!shared.open.contains_key(&lender)).then_some(())).await
    }
}

impl Shared {
    /// The lenders whose locks `owner` has passed to get `claim`.
    pub(crate) fn passed(&self, owner: Owner, claim: &Claim) -> Vec<Lender> {
        let holders = self.locks.passed(owner, claim);
        if holders.is_empty() {
            return Vec::new();
        }
        self.lenders.iter().filter(|(lender, _)| holders.contains(lender)).cloned().collect()
    }
}
