//! Ending a deadlock without an abort, by letting a read *overtake* a writer.
//!
//! Writes are buffered, so a row that is locked for writing still has its committed value. A query
//! that waits for that lock can as well read the value, and so come before the writer. This is
//! two-version locking, used only where the writer is waiting for the reader anyway, or has kept it
//! waiting for so long that its application may be (`idle`).
//!
//! OVERTAKE-1. The reader takes its read lock as ever, and one on the writer's *marker*.
//! OVERTAKE-2. A writer that was overtaken *certifies* before it frees any lock at any partition:
//!             it takes its marker for writing, and so outlasts those readers' locks.
//! OVERTAKE-3. A commit or a prepare of one that was overtaken, and has not certified, is refused.
//! OVERTAKE-4. Once it has certified, or is committing, it cannot be overtaken.
//! OVERTAKE-5. Only a plain query or subquery overtakes, only in a tenant's rows, and only a tenant's
//!             writer. Other locks may stand for more than the rows under them.

use rookery_kv::{Access, IndexId};

use super::{GlobalTxnId, LockRequest, LockTable, Reason, Waiter};

#[derive(Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) enum Overtaking {
    #[default]
    Barred,
    Allowed,
    Happened,
}

fn marker(writer: GlobalTxnId, access: Access) -> LockRequest {
    LockRequest::key(IndexId::CONTENTION, &writer.key(), access)
}

impl LockRequest {
    pub(super) fn is_marker(&self) -> bool {
        // The empty key is the row of what the tenant has learned.
        self.index == IndexId::CONTENTION && !self.is_key(IndexId::CONTENTION, &[])
    }
}

impl LockTable {
    pub fn allow_overtaking(&mut self, writer: GlobalTxnId) {
        self.holdings.entry(writer).or_default().overtaking = Overtaking::Allowed;
    }

    /// OVERTAKE-4. The error is the lock that `writer` must take first.
    pub fn bar_overtaking(&mut self, writer: GlobalTxnId) -> Result<(), LockRequest> {
        let Some(holdings) = self.holdings.get(&writer) else { return Ok(()) };
        if holdings.overtaking == Overtaking::Happened {
            let claim = marker(writer, Access::EXCLUSIVE);
            if !self.indexes.get(&claim.index).is_some_and(|locks| locks.holds(writer, &claim)) {
                return Err(claim);
            }
        }
        self.holdings.entry(writer).or_default().overtaking = Overtaking::Barred;
        Ok(())
    }

    /// One that is not expected to write does better to give way.
    pub(super) fn may_overtake(&self, Waiter { owner, claim, blocker, .. }: &Waiter) -> bool {
        let writer = self.holdings.get(&blocker.owner);
        claim.is_plain_read
            && blocker.reason == Reason::OneWrites
            && self.expects_to_write(*owner)
            && writer.is_some_and(|it| it.overtaking != Overtaking::Barred)
            && self.clashing(*owner, &marker(blocker.owner, Access::EXISTS)).next().is_none()
    }

    pub(super) fn overtake(&mut self, reader: GlobalTxnId, writer: GlobalTxnId) {
        self.record(reader, marker(writer, Access::EXISTS));
        self.holdings.entry(reader).or_default().overtaken.push(writer);
        self.holdings.entry(writer).or_default().overtaking = Overtaking::Happened;
    }

    /// If `reader` waits in a plain query, it jumps the queue and overtakes all whom it may. A writer
    /// that is already waiting to certify is left alone, or a stream of queries could starve it.
    pub fn overtake_all(&mut self, reader: GlobalTxnId) {
        while let Some(position) = self.position(reader) {
            let waiter @ Waiter { claim, blocker, .. } = &self.waiters[position];
            let certifies =
                self.position(blocker.owner).is_some_and(|it| self.waiters[it].claim.is_marker());
            let may_pass = match blocker.reason {
                Reason::QueuedEarlier => claim.is_plain_read,
                _ => self.may_overtake(waiter) && !certifies,
            };
            if !may_pass {
                return;
            }
            let unblocked = self.end_wait(position, false);
            self.reconsider(unblocked);
        }
    }

    pub fn holds_up_a_query(&self, claim: &LockRequest) -> bool {
        self.waiters.iter().any(|it| it.claim.is_plain_read && it.claim.conflicts_with(claim))
    }

    /// Whether it waits for a writer that it has overtaken, so that only one of the two can commit.
    pub(super) fn waits_for_overtaken(&self, Waiter { owner, blocker, .. }: &Waiter) -> bool {
        self.holdings.get(owner).is_some_and(|it| it.overtaken.contains(&blocker.owner))
    }

    /// Having come before `writer` once, `reader` does in all that it reads here.
    pub(super) fn has_overtaken(
        &self,
        reader: GlobalTxnId,
        claim: &LockRequest,
        writer: GlobalTxnId,
    ) -> bool {
        claim.is_plain_read
            && self.holdings.get(&reader).is_some_and(|it| it.overtaken.contains(&writer))
    }
}
