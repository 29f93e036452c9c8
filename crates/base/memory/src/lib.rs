//! One node's working memory, shared among its tenants.
//!
//! Whatever keeps rows in memory (a sort, a hash table, a transaction's writes) has a [`Holding`]
//! on its tenant's [`Allowance`] of the node's [`Pool`]. Nothing is reserved and nothing is taken
//! back. Two rules decide whether a holding may grow:
//!
//! M1. A tenant holds at most three times what is left free. Alone it gets three quarters of the
//!     pool, and however many grow at once, there is room for one more.
//! M2. A large holding grows only while its tenant's other holdings take at most half of that. So
//!     among rival sorts the smaller give up first, and the largest finishes.
//!
//! This crate counts bytes. It allocates nothing, and does not know what happens after a refusal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use parking_lot::Mutex;
use rookery_layout::TenantId;

/// Holdings change in these steps, and the first is free, so most statements never come here.
pub const STEP_BYTES: usize = 32 << 10;
/// M1.
const HELD_PER_FREE: usize = 3;
/// M2.
const SMALL_BYTES_MAX: usize = 1 << 20;
/// Whatever can spill to disk does so once its tenant holds this part of its share.
const TIGHT_PERCENT: usize = 25;

pub struct Pool {
    capacity_bytes: usize,
    is_crowded: AtomicBool,
    state: Mutex<State>,
}

struct State {
    free_bytes: usize,
    /// Only of the tenants that hold something.
    held_bytes: BTreeMap<TenantId, usize>,
}

/// What one tenant may take of a pool, and of the store's cache.
pub struct Allowance {
    pool: Arc<Pool>,
    tenant: TenantId,
    /// How much more its reads may push into the cache, in a crowd.
    cache_bytes: AtomicI64,
    /// The most that it may save up.
    cache_bytes_max: AtomicI64,
}

/// Memory that counts against an allowance until this is dropped.
pub struct Holding {
    allowance: Arc<Allowance>,
    bytes: usize,
    is_tight: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// There may be room once other work has ended.
    ForNow,
    /// No holding on this node can be larger than this.
    ForGood { bytes_max: usize },
}

impl Pool {
    pub fn new(capacity_bytes: usize) -> Arc<Pool> {
        let state = State { free_bytes: capacity_bytes, held_bytes: BTreeMap::new() };
        Arc::new(Pool { capacity_bytes, is_crowded: false.into(), state: Mutex::new(state) })
    }

    /// Whether more than one tenant has been active in the cell lately.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    pub fn set_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Relaxed);
    }

    pub fn allowance(self: &Arc<Self>, tenant: TenantId) -> Arc<Allowance> {
        let (cache_bytes, cache_bytes_max) = (i64::MAX.into(), 0.into());
        Arc::new(Allowance { pool: self.clone(), tenant, cache_bytes, cache_bytes_max })
    }
}

/// M1, for a tenant that may choose among `available_bytes`: its own and the free ones.
fn tenant_bytes_max(available_bytes: usize) -> usize {
    available_bytes / (HELD_PER_FREE + 1) * HELD_PER_FREE
}

impl Allowance {
    pub fn holding(self: &Arc<Self>) -> Holding {
        Holding { allowance: self.clone(), bytes: 0, is_tight: false }
    }

    pub fn is_crowded(&self) -> bool {
        self.pool.is_crowded()
    }

    /// Whether a read that missed the cache may leave `bytes` in it.
    pub fn may_cache(&self, bytes: usize) -> bool {
        let spend = |left: i64| (left > 0).then(|| left - bytes as i64);
        !self.is_crowded() || self.cache_bytes.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }

    /// Whether its reads need not be sparing with the cache.
    pub fn has_cache_to_spare(&self) -> bool {
        !self.is_crowded()
            || self.cache_bytes.load(Relaxed) > self.cache_bytes_max.load(Relaxed) / 2
    }

    /// Lets its reads cache `bytes` more, saving up no more than `bytes_max`.
    pub fn grant_cache(&self, bytes: i64, bytes_max: i64) {
        self.cache_bytes_max.store(bytes_max, Relaxed);
        let grant = |left: i64| Some(left.saturating_add(bytes).min(bytes_max));
        let _ = self.cache_bytes.fetch_update(Relaxed, Relaxed, grant);
    }
}

impl Holding {
    /// Makes it cover `bytes`. Shrinking never fails, and after a failure it is as it was.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Shortage> {
        let bytes = bytes / STEP_BYTES * STEP_BYTES;
        if bytes == self.bytes {
            return Ok(());
        }
        let Allowance { pool, tenant, .. } = &*self.allowance;
        let mut state = pool.state.lock();
        let held_bytes = state.held_bytes.get(tenant).copied().unwrap_or(0);
        let (others_bytes, available_bytes) =
            (held_bytes - self.bytes, state.free_bytes + held_bytes);
        if bytes > self.bytes {
            let bytes_max = tenant_bytes_max(pool.capacity_bytes);
            if bytes > bytes_max {
                return Err(Shortage::ForGood { bytes_max });
            }
            let share_bytes = tenant_bytes_max(available_bytes);
            let is_outdone = bytes > SMALL_BYTES_MAX && others_bytes > share_bytes / 2;
            if others_bytes + bytes > share_bytes || is_outdone {
                return Err(Shortage::ForNow);
            }
        }
        state.free_bytes = available_bytes - others_bytes - bytes;
        match others_bytes + bytes {
            0 => state.held_bytes.remove(tenant),
            held_bytes => state.held_bytes.insert(*tenant, held_bytes),
        };
        self.bytes = bytes;
        self.is_tight =
            others_bytes + bytes > tenant_bytes_max(available_bytes) / 100 * TIGHT_PERCENT;
        Ok(())
    }

    /// Whether its tenant was running short when it last changed.
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.resize(bytes.min(self.bytes)).expect("shrinking never fails");
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Grows a mebibyte at a time, and says how far it came.
    fn grab(holding: &mut Holding) -> usize {
        (1..).take_while(|mebibytes| holding.resize(mebibytes * MIB).is_ok()).count()
    }

    #[test]
    fn each_glutton_leaves_room_for_the_next_and_gives_all_back() {
        let pool = Pool::new(256 * MIB);
        let mut holdings = [1, 2, 3].map(|tenant| pool.allowance(TenantId(tenant)).holding());
        assert_eq!(holdings.each_mut().map(grab), [192, 48, 12]);
        assert_eq!(holdings[0].resize(193 * MIB), Err(Shortage::ForGood { bytes_max: 192 * MIB }));
        assert_eq!(holdings[1].resize(49 * MIB), Err(Shortage::ForNow));
        drop(holdings);
        assert!(pool.state.lock().held_bytes.is_empty());
        assert_eq!(grab(&mut pool.allowance(TenantId(2)).holding()), 192);
    }

    #[test]
    fn a_tenant_in_a_crowd_has_cache_to_spare_until_it_has_spent_half_of_its_savings() {
        let pool = Pool::new(MIB);
        let allowance = pool.allowance(TenantId(1));
        pool.set_crowded(true);
        allowance.grant_cache(0, 1000);
        let after = |bytes| (allowance.may_cache(bytes), allowance.has_cache_to_spare());
        assert_eq!(
            [400, 200, 400, 1].map(after),
            [(true, true), (true, false), (true, false), (false, false)]
        );
        pool.set_crowded(false);
        assert_eq!(after(1), (true, true));
    }

    #[test]
    fn of_rival_sorts_the_smaller_gives_up_and_small_statements_go_on() {
        let allowance = Pool::new(256 * MIB).allowance(TenantId(1));
        let [mut large, mut smaller, mut small] = [(); 3].map(|()| allowance.holding());
        smaller.resize(60 * MIB).unwrap();
        large.resize(100 * MIB).unwrap();
        assert_eq!(smaller.resize(61 * MIB), Err(Shortage::ForNow));
        large.resize(120 * MIB).unwrap();
        small.resize(MIB).unwrap();
    }
}
