//! Which of the rows under a span were claimed, so that SKIP LOCKED never skips another in silence.
//!
//! It cannot be given such a row, since the span keeps it out, so it is refused.
//!
//! This decides between a skip and an error, and never who may hold what. In doubt, it is the error.

use std::hash::BuildHasher;

use rookery_kv::{Access, ColumnSet, IndexId, KeyRange};
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{GlobalTxnId, LockRequest, LockTable, Serial, Span, Standing};

/// For one transaction, in at most 10 MiB. Its further claims are not noted.
const KEYS_MAX: usize = 1 << 19;
const RANGES_MAX: usize = 1 << 14;
const RANGE_BYTES_MAX: usize = 256;
/// So many take as much of a log entry as one lock.
const DIGESTS_PER_LOCK: usize = 4;

/// The claims of a transaction that has a span.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Claimed {
    /// Digests of index and key.
    keys: FxHashSet<u64>,
    ranges: Vec<(IndexId, KeyRange)>,
    /// None was made after this lock was granted.
    latest: Serial,
    /// The further spans that handovers have made of its claims.
    merged: Vec<(IndexId, KeyRange, Serial)>,
}

/// Whether a row that is locked like this may have to be skipped.
pub(super) fn may_be_skipped(access: Access) -> bool {
    access.is_claim() || access.reads().overlaps(ColumnSet::KEY_MARK)
}

impl Claimed {
    /// Nobody else sees a row that it has inserted, and so nobody asks.
    pub fn note(&mut self, claim: &LockRequest, serial: Serial) {
        if claim.standing != Standing::Firm || !may_be_skipped(claim.access) {
            return;
        }
        self.latest = self.latest.max(serial);
        let bytes = |range: &KeyRange| range.start.len() + range.end.as_ref().map_or(0, Vec::len);
        match &claim.span {
            Span::Key(key) if self.keys.len() < KEYS_MAX => {
                self.keys.insert(FxBuildHasher.hash_one((claim.index, &key[..])));
            }
            Span::Range(_) if self.merged.iter().any(|it| it.2 == claim.serial) => {}
            Span::Range(range)
                if self.ranges.len() < RANGES_MAX && bytes(range) <= RANGE_BYTES_MAX =>
            {
                self.ranges.push((claim.index, range.clone()));
            }
            _ => {}
        }
    }

    pub fn note_merged(&mut self, span: &LockRequest, claims: &[LockRequest]) {
        claims.iter().for_each(|it| self.note(it, it.serial));
        if may_be_skipped(span.access) {
            self.latest = self.latest.max(span.serial);
            self.merged.push((span.index, span.to_range(), span.serial));
        }
    }

    pub fn forget(&mut self) {
        (self.keys, self.ranges) = Default::default();
    }

    /// In locks.
    pub fn weight(&self) -> usize {
        self.keys.len() / DIGESTS_PER_LOCK + self.ranges.len()
    }

    fn has(&self, index: IndexId, key: &[u8]) -> bool {
        self.keys.contains(&FxBuildHasher.hash_one((index, key)))
            || self.ranges.iter().any(|it| it.0 == index && it.1.contains(key))
    }
}

impl LockTable {
    /// For a claim that a span may have absorbed. A conditional one may yet be given up unnoticed.
    #[inline]
    pub(super) fn note_absorbed(&mut self, owner: GlobalTxnId, claim: &LockRequest) {
        if let Some(claimed) = self.claimed.get_mut(&owner)
            && !claim.access.is_conditional()
        {
            claimed.note(claim, self.serial.advance());
        }
    }

    /// It cannot tell which of its claims a rollback undoes, so if that may be any it forgets them all.
    pub(super) fn forget_claims_since(&mut self, owner: GlobalTxnId, savepoint: Serial) {
        if let Some(claimed) = self.claimed.get_mut(&owner).filter(|it| it.latest > savepoint) {
            claimed.forget();
            claimed.merged.retain(|it| it.2 <= savepoint);
            claimed.latest = claimed.merged.iter().map(|it| it.2).max().unwrap_or_default();
        }
    }

    /// Whether the row lies in a span that would have it skipped, and nobody is known to have claimed it.
    /// Only the locks of those for whom `counts` holds are looked at.
    pub fn is_only_spanned(
        &self,
        index: IndexId,
        key: &[u8],
        counts: impl Fn(GlobalTxnId) -> bool,
    ) -> bool {
        let Some(locks) = self.indexes.get(&index).filter(|_| !self.claimed.is_empty()) else {
            return false;
        };
        let row = LockRequest::key(index, key, Access::EXCLUSIVE);
        let is_in_the_way =
            |it: &&LockRequest| may_be_skipped(it.access) && it.conflicts_with(&row);
        let (mut spans, mut is_claimed) = (0, false);
        for (&owner, claimed) in self.claimed.iter().filter(|it| counts(*it.0)) {
            let holdings = &self.holdings[&owner];
            spans += holdings.claims[..holdings.spanned.len()].iter().filter(is_in_the_way).count();
            spans += claimed.merged.iter().filter(|it| it.0 == index && it.1.contains(key)).count();
            is_claimed |= claimed.has(index, key);
        }
        let held = locks.overlapping(&row).filter(|&(holder, access)| {
            may_be_skipped(access) && counts(holder) && !self.stale.is_released(holder)
        });
        spans > 0 && !is_claimed && held.count() <= spans
    }
}

#[cfg(test)]
mod tests {
    use rookery_kv::Savepoint;
    use rookery_layout::PartitionId;

    use super::*;

    #[test]
    fn a_span_knows_which_of_its_rows_were_claimed() {
        const OWNER: GlobalTxnId = GlobalTxnId { id: 1, anchor: PartitionId(1) };
        const ROWS: IndexId = IndexId::FIRST_USER;
        for access in [Access::EXCLUSIVE, Access::REFERENCE] {
            let mut locks = LockTable::default();
            let claim = |locks: &mut LockTable, id: u32| {
                locks.try_acquire(OWNER, LockRequest::key(ROWS, &id.to_be_bytes(), access)).unwrap()
            };
            let is_refused = |locks: &LockTable, id: u32| {
                locks.is_only_spanned(ROWS, &id.to_be_bytes(), |_| true)
            };
            (0..70_000).for_each(|it| claim(&mut locks, 2 * it));
            assert!(
                (0..150_000)
                    .all(|it| is_refused(&locks, it)
                        == (it % 2 == 1 && (1024..139_998).contains(&it)))
            );
            locks.set_savepoint(OWNER, Savepoint(1));
            claim(&mut locks, 5001);
            assert!(!is_refused(&locks, 5001));
            locks.undo_some(OWNER, Savepoint(1), usize::MAX);
            assert!(is_refused(&locks, 5001));
        }
    }
}
