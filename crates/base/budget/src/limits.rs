//! How a node's memory is shared: who is refused more, and who is evicted.
//!
//! BUDGET-4. A tenant's share is seven times what is left free, and at least a sixteenth of the
//!           capacity, or an equal part if more tenants than that are large. Beyond it,
//!           those of its budgets that are large are refused when they grow.
//!           The small ones are not, so its ordinary work goes on.
//! BUDGET-5. While the node holds more than its capacity, the largest budget of the largest tenant
//!           is evicted, or refused if that will do. A tenant below the average is left alone.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32};
use std::sync::{Arc, Mutex, Weak};

use crate::slot::{EVICTED, STEP_BYTES, Slot, lock};
use crate::{Budget, Stop, current, uncharged};

/// BUDGET-4.
const HELD_PER_FREE: i64 = 7;
const CAPACITY_PER_SHARE_MIN: i64 = 16;
const SMALL_BYTES_MAX: i64 = 1 << 20;
/// A session that was refused can still run small statements, if only to give memory back.
const GRACE_BYTES: i64 = 2 * STEP_BYTES;
/// Evicting a smaller budget would gain too little.
const EVICTED_BYTES_MIN: i64 = 2 * STEP_BYTES;
const FREE_PER_CACHED_MIN: i64 = 8;

pub struct NodeMemory {
    capacity_bytes: AtomicI64,
    held_bytes: AtomicI64,
    peak_bytes: AtomicI64,
    /// Those that hold more than is small.
    large_tenants: AtomicI64,
    /// Whether a thread that is about to be stopped is going on beyond the capacity.
    is_overdrawn: AtomicBool,
    pub(crate) overruns: AtomicU32,
    tenants: Mutex<BTreeMap<u64, Weak<TenantMemory>>>,
}

/// It lasts as long as anything counts against it, so connecting anew does not clear it.
pub struct TenantMemory {
    pub(crate) node: Arc<NodeMemory>,
    pub(crate) id: u64,
    held_bytes: AtomicI64,
    pub(crate) overruns: AtomicU32,
}

impl NodeMemory {
    pub fn new(capacity_bytes: u64) -> Arc<NodeMemory> {
        let (held_bytes, peak_bytes, is_overdrawn, overruns, tenants) = Default::default();
        let capacity_bytes = AtomicI64::new(capacity_bytes as i64);
        Arc::new(NodeMemory {
            capacity_bytes,
            held_bytes,
            peak_bytes,
            large_tenants: AtomicI64::new(0),
            is_overdrawn,
            overruns,
            tenants,
        })
    }

    pub fn set_capacity(&self, bytes: u64) {
        self.capacity_bytes.store(bytes as i64, Relaxed);
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed).max(0) as u64
    }

    /// The most that was held since the last call.
    pub fn take_peak_bytes(&self) -> u64 {
        self.peak_bytes.swap(self.held_bytes.load(Relaxed), Relaxed).max(0) as u64
    }

    /// Whether any tenant [is](TenantMemory::is_overrunning).
    pub fn is_overrunning(&self) -> bool {
        self.overruns.load(Relaxed) > 0
    }

    fn free_bytes(&self) -> i64 {
        self.capacity_bytes.load(Relaxed) - self.held_bytes.load(Relaxed)
    }

    pub fn tenant(self: &Arc<Self>, id: u64) -> Arc<TenantMemory> {
        uncharged(|| {
            let mut tenants = lock(&self.tenants);
            tenants.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
                let (held_bytes, overruns) = Default::default();
                let tenant =
                    Arc::new(TenantMemory { node: self.clone(), id, held_bytes, overruns });
                tenants.insert(id, Arc::downgrade(&tenant));
                tenant
            })
        })
    }

    /// BUDGET-5. Those that were evicted before are taken to be gone already.
    pub fn evict_excess(self: &Arc<Self>) {
        if self.free_bytes() >= 0 {
            return;
        }
        let mut tenants = self.survey();
        let total_bytes: i64 = tenants.iter().map(|it| it.bytes).sum();
        let mut excess_bytes = total_bytes - self.capacity_bytes.load(Relaxed);
        let average_bytes = total_bytes / tenants.len().max(1) as i64;
        while excess_bytes > 0 {
            let candidates = tenants.iter_mut().filter(|it| !it.budgets.is_empty());
            let largest = candidates.max_by_key(|it| it.bytes);
            let Some(tenant) = largest.filter(|it| it.bytes >= average_bytes) else { return };
            let (bytes, budget) = tenant.budgets.remove(0);
            if !budget.0.refuse_if_running() {
                budget.evict();
            }
            (tenant.bytes, excess_bytes) = (tenant.bytes - bytes, excess_bytes - bytes);
        }
    }

    fn survey(self: &Arc<Self>) -> Vec<Holder> {
        let mut tenants = BTreeMap::<u64, Holder>::new();
        for slot in Slot::all() {
            let bytes = slot.bytes.load(Relaxed);
            if bytes < STEP_BYTES {
                continue;
            }
            let (budget, tenant) = (Budget::of(slot), slot.tenant());
            if Arc::ptr_eq(&tenant.node, self) && slot.alerts.load(Relaxed) & EVICTED == 0 {
                let holder = tenants.entry(tenant.id).or_default();
                holder.bytes += bytes;
                let budget = budget.filter(|_| bytes >= EVICTED_BYTES_MIN);
                holder.budgets.extend(budget.map(|budget| (bytes, budget)));
            }
        }
        tenants.values_mut().for_each(|it| it.budgets.sort_by_key(|(bytes, _)| Reverse(*bytes)));
        tenants.into_values().collect()
    }

    pub(crate) fn is_over_capacity(&self) -> bool {
        self.free_bytes() < 0
    }

    pub(crate) fn try_overdraw(&self) -> bool {
        !self.is_overdrawn.swap(true, Acquire)
    }

    pub(crate) fn end_overdraft(&self) {
        self.is_overdrawn.store(false, Release);
    }
}

/// What one tenant holds, and its budgets that could be evicted, the largest first.
#[derive(Default)]
struct Holder {
    bytes: i64,
    budgets: Vec<(i64, Budget)>,
}

impl TenantMemory {
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed).max(0) as u64
    }

    /// Whether a thread has been taken off its other tasks for this tenant, and is still at work.
    pub fn is_overrunning(&self) -> bool {
        self.overruns.load(Relaxed) > 0
    }

    /// Its budget with that label, if a thread may be overrunning for it.
    pub fn overrunning(&self, label: u64) -> Option<Budget> {
        let has_label = |slot: &&Slot| slot.label.load(Relaxed) == label;
        let slots = self.is_overrunning().then(Slot::all)?.into_iter().filter(has_label);
        slots.filter_map(Budget::of).find(|it| std::ptr::eq(&*it.0.tenant(), self))
    }

    pub(crate) fn add(&self, change_bytes: i64) {
        let own_bytes = self.held_bytes.fetch_add(change_bytes, Relaxed);
        if (own_bytes > SMALL_BYTES_MAX) != (own_bytes + change_bytes > SMALL_BYTES_MAX) {
            self.node.large_tenants.fetch_add(change_bytes.signum(), Relaxed);
        }
        let held_bytes = self.node.held_bytes.fetch_add(change_bytes, Relaxed) + change_bytes;
        self.node.peak_bytes.fetch_max(held_bytes, Relaxed);
    }

    /// BUDGET-4, for one of its budgets that has grown to `bytes`.
    pub(crate) fn excess(&self, bytes: i64, refused_at_bytes: i64) -> Option<Stop> {
        let held_bytes = self.held_bytes.load(Relaxed);
        let available_bytes = self.node.free_bytes() + held_bytes;
        let parts = self.node.large_tenants.load(Relaxed).max(CAPACITY_PER_SHARE_MIN);
        let share_bytes = (available_bytes / (HELD_PER_FREE + 1) * HELD_PER_FREE)
            .max(self.node.capacity_bytes.load(Relaxed) / parts);
        (held_bytes > share_bytes && bytes > SMALL_BYTES_MAX.max(refused_at_bytes + GRACE_BYTES))
            .then_some(Stop::OutOfMemory { share_bytes: share_bytes as u64 })
    }
}

impl Drop for TenantMemory {
    fn drop(&mut self) {
        let mut tenants = lock(&self.node.tenants);
        if tenants.get(&self.id).is_some_and(|it| it.strong_count() == 0) {
            tenants.remove(&self.id);
        }
    }
}

/// Whether the tenant that this thread works for holds so much that its caches should give way.
pub fn is_memory_tight() -> bool {
    current::slot().map(Slot::tenant).is_some_and(|tenant| {
        tenant.held_bytes.load(Relaxed) * FREE_PER_CACHED_MIN > tenant.node.free_bytes().max(0)
    })
}
