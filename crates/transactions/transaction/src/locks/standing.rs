//! Which locks PostgreSQL would hold too, and which of them it would wait for.
//!
//! It locks only rows that exist and were picked, and frees them at a rollback to a savepoint. A
//! deadlock through any other lock is a failure to serialize, which ends the whole transaction. So one
//! that is retried from a savepoint cannot come back for ever through the locks that it has kept.
//!
//! This decides how an abort is reported, and never who may hold what. In doubt, PostgreSQL would not wait.

use rookery_kv::{IndexId, Sees};

use super::{
    CLAIMS_SEARCHED_MAX, GlobalTxnId, LockRequest, LockTable, Position, Reason, Span, Waiter,
};

/// A key is written soon after it was locked, so only so many of the latest locks are looked at.
pub(super) const LATEST_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Standing {
    /// On a row that exists, or on what is no row.
    Firm,
    /// On a key that has no row.
    Absent,
    /// On a row that its holder has inserted, which only another insert would notice.
    Inserted,
    /// It was taken since a savepoint that has been rolled back to.
    Undone,
}

impl LockRequest {
    pub fn seeing(self, sees: Sees) -> LockRequest {
        LockRequest { is_query: sees == Sees::EarlierStatements, ..self }
    }
}

impl LockTable {
    /// For a key that `owner` has just read or written.
    pub fn set_standing(
        &mut self,
        owner: GlobalTxnId,
        index: IndexId,
        key: &[u8],
        standing: Standing,
    ) {
        let claims = self.holdings.get_mut(&owner).into_iter().flat_map(|it| &mut it.claims);
        let latest = claims.rev().take(LATEST_MAX).filter(|it| it.standing != Standing::Undone);
        latest.filter(|it| it.is_key(index, key)).for_each(|it| it.standing = standing);
    }

    /// A change of the schema that has read its table holds up writers whom PostgreSQL would let through, and then waits for them.
    /// Were it to lose, its next attempt would meet the next of them. So this gives such a writer, if `cycle` has both.
    pub(super) fn in_the_way_of_a_change<'a>(&self, cycle: &'a [Position]) -> Option<&'a Position> {
        let waiters = || cycle.iter().map(|it| (it, &self.waiters[*it]));
        let is_change = |it: &Waiter| it.claim.class() == (IndexId::CATALOG, true);
        let change = waiters().find(|it| is_change(it.1))?.1.owner;
        let is_held_up = |it: &Waiter| {
            it.blocker.owner == change
                && it.claim.index >= IndexId::FIRST_USER
                && it.claim.index != IndexId::ADVISORY_LOCKS
                && self.reason(it) != Reason::BothWrite
        };
        waiters().find(|it| is_held_up(it.1)).map(|it| it.0)
    }

    /// Why it waits. That is [`Reason::BothWrite`] only if it would in PostgreSQL.
    pub(super) fn reason(&self, Waiter { claim: wanted, blocker, .. }: &Waiter) -> Reason {
        if blocker.reason != Reason::BothWrite {
            return blocker.reason;
        }
        let is_query = wanted.is_query || matches!(wanted.span, Span::Range(_));
        let is_in_the_way = |held: &LockRequest| {
            (held.standing == Standing::Firm || held.standing == Standing::Inserted && !is_query)
                && matches!(held.span, Span::Key(_))
                && held.access.is_claim()
                && held.access.writes().overlaps(wanted.access.writes())
                && held.conflicts_with(wanted)
        };
        let Some(holdings) = self.holdings.get(&blocker.owner) else { return Reason::OneWrites };
        // What is left of an undone lock would outlast the next rollback too, though the row is claimed again.
        let remains = |held: &LockRequest| {
            holdings.has_undone && held.access.writes().is_empty() && held.conflicts_with(wanted)
        };
        let held = || holdings.claims.iter().take(CLAIMS_SEARCHED_MAX);
        let is_wanted = wanted.access.is_claim() && !wanted.access.is_conditional();
        match is_wanted && held().any(is_in_the_way) && !held().any(remains) {
            true => Reason::BothWrite,
            false => Reason::OneWrites,
        }
    }
}
