//! The ranges that SKIP LOCKED has just searched, in which an insert waits a little.
//!
//! Such a search takes no lock, and its transaction aborts if a row turns up that it should have found.
//! Most workers commit within moments, so a producer that lets them finish spares them that. It has
//! locked its key by then, so a later search knows the row for a claimed one. No answer depends on this.

use std::time::Duration;

use rookery_kv::{self as kv, IndexId, KeyRange};
use rookery_runtime::Moment;

use crate::locks::GlobalTxnId;
use crate::{LocalTransaction, WaitKind};

/// How long one transaction waits for searches in all.
const PATIENCE: Duration = Duration::from_millis(500);
const RANGES_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Searched {
    ranges: Vec<SearchedRange>,
}

struct SearchedRange {
    owner: GlobalTxnId,
    index: IndexId,
    range: KeyRange,
    until: Moment,
}

impl Searched {
    pub fn add(
        &mut self,
        owner: GlobalTxnId,
        index: IndexId,
        range: KeyRange,
        now: Moment,
        delay: Duration,
    ) {
        self.ranges.retain(|it| now < it.until);
        if self.ranges.len() < RANGES_MAX {
            self.ranges.push(SearchedRange { owner, index, range, until: now + delay });
        }
    }

    /// Says whether it had any.
    pub fn release(&mut self, owner: GlobalTxnId) -> bool {
        self.ranges.extract_if(.., |it| it.owner == owner).count() > 0
    }

    /// Those who have searched where `inserter` is adding rows. Searchers do not wait for each other.
    fn rivals(
        &self,
        inserter: GlobalTxnId,
        index: IndexId,
        keys: (&[u8], &[u8]),
    ) -> Vec<(GlobalTxnId, Moment)> {
        if self.ranges.iter().any(|it| it.owner == inserter) {
            return Vec::new();
        }
        let reaches = |range: &KeyRange| {
            *range.start <= *keys.1 && range.end.as_deref().is_none_or(|end| keys.0 < end)
        };
        let rivals = self.ranges.iter().filter(|it| it.index == index && reaches(&it.range));
        rivals.map(|it| (it.owner, it.until)).collect()
    }

    fn has(&self, owner: GlobalTxnId) -> bool {
        self.ranges.iter().any(|it| it.owner == owner)
    }
}

impl LocalTransaction {
    /// For one that has just locked new keys, from the first of `keys` to the second.
    pub(crate) async fn let_searches_end(
        &mut self,
        index: IndexId,
        keys: (&[u8], &[u8]),
    ) -> kv::Result<()> {
        let rivals = self.leader.shared().searched.rivals(self.owner(), index, keys);
        if rivals.is_empty() {
            return Ok(());
        }
        let (env, began) = (&self.leader.env, self.leader.env.now());
        let give_up = began + PATIENCE.saturating_sub(self.waited_for_searches);
        let waiting = self.leader.until(|shared| {
            // One that waits for a lock may be waiting for this transaction.
            let is_running = |&(owner, until): &(GlobalTxnId, Moment)| {
                env.now() < until.min(give_up)
                    && shared.searched.has(owner)
                    && !shared.waiting.contains_key(&owner)
            };
            (!rivals.iter().any(is_running)).then_some(())
        });
        // If the leader is gone, so is the reason to wait.
        _ = Box::pin(waiting).await;
        self.leader.count_wait(WaitKind::Lock, env.now() - began);
        self.waited_for_searches += env.now() - began;
        Ok(())
    }
}
