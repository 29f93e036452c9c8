//! Waits for a writer that may never go on.
//!
//! A transaction that has written keeps all its locks. Its application may be waiting for a pooled
//! connection, while all of those wait here for locks that PostgreSQL does not take. No lock table
//! sees that cycle, so such waits are bounded: a query overtakes, so does a search that picks none of the
//! writer's rows, and anything else is refused.
//!
//! IDLE-1. No holder loses a lock. So whatever the clocks say, they only choose who waits or fails.

use std::time::Duration;

use rookery_kv::{self as kv, Access, Direction, IndexId, Sees};
use rookery_runtime::Moment;

use crate::leader::Shared;
use crate::reading::read::Reader;
use crate::transfer::forwarded::ForwardedCall;
use crate::{GlobalTxnId, Leader, LocalTransaction};

/// A query that cannot give way waits at least this long for writers before it overtakes them. It is
/// long, since one that goes on to write what they have locked fails if it has not waited.
pub const OVERTAKE_AFTER: Duration = Duration::from_secs(15);
/// The same if no writer here is idle. They may yet be waiting for one that is idle elsewhere.
const OVERTAKE_BUSY_AFTER: Duration = Duration::from_secs(60);
/// A wait for an idle transaction may be refused after this long.
pub(crate) const REFUSE_AFTER: Duration = Duration::from_secs(20);
/// A transaction is idle once its client has sent nothing for this long.
pub const IDLE_AFTER: Duration = Duration::from_secs(15);
/// Its anchor then says so this often, and is believed for twice as long.
pub const IDLE_NOTICE_INTERVAL: Duration = Duration::from_secs(1);

impl Leader {
    pub fn note_idle(&self, owner: GlobalTxnId) {
        let mut shared = self.shared();
        shared.post(owner, ForwardedCall::Idle);
        if shared.transactions.open.contains_key(&owner) && shared.locks.is_writer(owner) {
            shared.transactions.idle.insert(owner, self.env.now());
        }
    }

    /// Whether an idle transaction holds `waiter` up, where on PostgreSQL it would not.
    pub(crate) async fn waits_in_vain(&self, waiter: GlobalTxnId) -> kv::Result<bool> {
        let (waits, view) = {
            let mut shared = self.lock()?;
            let (idle, is_whole) = (shared.idle_writers(self.env.now()), shared.layout.is_whole());
            let waits = Vec::from_iter(
                idle.filter_map(|it| shared.locks.needless_wait(waiter, it, is_whole)),
            );
            (waits, self.view(&mut shared))
        };
        let reader = Reader::committed(self, &view);
        'holders: for keys in waits {
            for (index, range) in keys {
                if !reader.scan_inline(index, &range, Direction::Forward, 1).await?.rows.is_empty()
                {
                    continue 'holders;
                }
            }
            return Ok(self.lock()?.waiting.contains_key(&waiter));
        }
        Ok(false)
    }
}

impl LocalTransaction {
    /// A statement that finds no row under a key needs only that none appears there. Says whether it has that.
    pub(crate) async fn lock_absence(&mut self, index: IndexId, key: &[u8]) -> kv::Result<bool> {
        Ok(self.try_lock(index, key, Access::EXISTS).await?
            && !self.has(index, key, Sees::EarlierStatements).await?)
    }
}

impl Shared {
    /// For each lock that is in the way of `waiter`, whether its holder is idle.
    pub(crate) fn are_idle_before(
        &self,
        waiter: GlobalTxnId,
        now: Moment,
    ) -> impl Iterator<Item = bool> {
        self.locks
            .holders_before(waiter)
            .map(move |holder| self.idle_writers(now).any(|it| it == holder))
    }

    fn idle_writers(&self, now: Moment) -> impl Iterator<Item = GlobalTxnId> {
        self.transactions
            .idle
            .iter()
            .filter(move |it| now - *it.1 < 2 * IDLE_NOTICE_INTERVAL)
            .map(|it| *it.0)
    }

    /// For a query that `began` to wait then. Any idle writer will do, since the query may wait
    /// for it through others.
    pub(crate) fn is_time_to_overtake(&self, began: Moment, now: Moment) -> bool {
        let is_any_idle = self.idle_writers(now).next().is_some();
        now - began >= if is_any_idle { OVERTAKE_AFTER } else { OVERTAKE_BUSY_AFTER }
    }
}
