//! Telling the rows that a writer has changed from the keys that it has only searched.
//!
//! A statement that writes locks all that it searches for writing, and PostgreSQL locks only the rows
//! that it picks. A wait for the rest is one of those that `idle` bounds.
//!
//! This decides which waits may be refused, and never who may hold what. In doubt, a wait goes on.

use rookery_kv::{Advice, IndexId, KeyRange};

use super::standing::LATEST_MAX;
use super::{CLAIMS_SEARCHED_MAX, GlobalTxnId, Holdings, LockRequest, LockTable, Span, Standing};

impl LockRequest {
    /// See [`rookery_kv::Transaction::set_plain_read`].
    pub fn is_search(&self, advice: &Advice) -> bool {
        advice.is_plain_read
            && self.is_query
            && (self.access.is_conditional() || !self.access.writes().is_empty())
    }

    /// Whether a write under it could go without a lock of its own.
    pub fn is_search_to_write(&self) -> bool {
        let is_wide = matches!(self.span, Span::Range(_)) || self.access.is_in_passing();
        is_wide && !self.access.writes().is_empty()
    }

    /// Whether it is on rows or their entries, where LOCK's stands for the table, even an empty one.
    pub(super) fn is_on_rows(&self) -> bool {
        (IndexId::FIRST_USER..IndexId::FIRST_SHADOW).contains(&self.index)
            && self.index != IndexId::ADVISORY_LOCKS
            && !self.is_table_lock()
    }

    fn overlap(&self, other: &LockRequest) -> KeyRange {
        let (one, other) = (self.to_range(), other.to_range());
        let end = one.end.into_iter().chain(other.end).min();
        KeyRange { start: one.start.max(other.start), end }
    }
}

impl Holdings {
    /// Whether each key that it has written has a lock of its own.
    fn lists_writes(&self) -> bool {
        self.spanned.is_empty() && self.claims.len() < CLAIMS_SEARCHED_MAX
    }
}

impl LockTable {
    /// Gives a key that `owner` writes under the lock of a search a lock of its own, which keeps out
    /// nobody new. Returns false once it has too many for that.
    pub fn list_write(&mut self, owner: GlobalTxnId, write: LockRequest) -> bool {
        let Some(holdings) = self.holdings.get(&owner).filter(|it| it.lists_writes()) else {
            return false;
        };
        let is_listed = |it: &LockRequest| {
            it.is_at(&write)
                && it.access.is_claim()
                && matches!(it.standing, Standing::Firm | Standing::Inserted)
        };
        if !holdings.claims.iter().rev().take(LATEST_MAX).any(is_listed)
            && self.holds(owner, &write)
        {
            self.record(owner, write);
        }
        true
    }

    pub fn holders_before(&self, waiter: GlobalTxnId) -> impl Iterator<Item = GlobalTxnId> {
        let wanted = self.position(waiter).map(|it| &self.waiters[it].claim);
        wanted.into_iter().flat_map(move |it| self.conflicting(waiter, it)).map(|it| it.owner)
    }

    /// If `holder` holds `waiter` up where on PostgreSQL it would not, the keys at which that is so only
    /// as long as they have no committed row. Unless the tenant `is_whole`, a search may pick one elsewhere.
    pub fn needless_wait(
        &self,
        waiter: GlobalTxnId,
        holder: GlobalTxnId,
        is_whole: bool,
    ) -> Option<Vec<(IndexId, KeyRange)>> {
        let wanted = &self.waiters[self.position(waiter)?].claim;
        self.conflicting(waiter, wanted).find(|it| it.owner == holder)?;
        let (holdings, mut keys) = (&self.holdings[&holder], Vec::new());
        for held in holdings.claims.iter().filter(|it| it.conflicts_with(wanted)) {
            if held.only_guards_a_read() || wanted.only_guards_a_read() {
                continue;
            }
            if !(holdings.lists_writes() && held.is_on_rows() && wanted.is_on_rows()) {
                return None;
            }
            if !is_whole && matches!(wanted.span, Span::Range(_)) {
                return None;
            }
            if held.access.is_in_passing() {
                continue;
            }
            // A row that is being inserted holds up another insert, but no query.
            let may_be_inserted =
                matches!(held.span, Span::Key(_)) && held.standing != Standing::Absent;
            if may_be_inserted && !wanted.is_query {
                return None;
            }
            keys.push((held.index, held.overlap(wanted)));
        }
        Some(keys)
    }
}
