//! The state of one budget, at an address that stays valid for good.
//!
//! A block can outlive the session that it was allocated for, in a cache or on its way to the log,
//! and still points here. So slots are never freed. One is used again once it has no holder and
//! nothing counts against it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures::task::AtomicWaker;

use crate::{Stop, TenantMemory, uncharged};

/// A tenant's total changes in these steps, so most transactions never touch it.
pub const STEP_BYTES: i64 = 32 << 10;
/// How many closed slots are tried before a new one is made.
const REUSE_TRIES: usize = 3;

/// It has grown, and may be beyond a limit.
pub const GROWN: u8 = 1;
pub const CANCELLED: u8 = 2;
pub const OVERDUE: u8 = 4;
pub const EVICTED: u8 = 8;
/// Its thread is overrunning, and may have to wait for its turn.
pub const PAUSED: u8 = 16;
/// Each of its checkpoints is reported: see `gauge`.
pub const GAUGED: u8 = 32;

static ALL: Mutex<Vec<&'static Slot>> = Mutex::new(Vec::new());
static CLOSED: Mutex<VecDeque<&'static Slot>> = Mutex::new(VecDeque::new());

#[derive(Default)]
#[repr(C, align(64))]
pub struct Slot {
    // What every poll touches comes first, and shares a line of the cache.
    pub bytes: AtomicI64,
    pub alerts: AtomicU8,
    /// Whether a thread is working for it, as far as the last to begin or end can tell.
    pub is_running: AtomicBool,
    pub holders: AtomicU32,
    pub number: usize,
    /// See `Budget::label`.
    pub label: AtomicU64,
    pub is_untimed: AtomicBool,
    pub waker: AtomicWaker,
    /// The least that it has held since it was last refused.
    pub refused_at_bytes: AtomicI64,
    /// A limit of its own, or zero.
    pub bytes_max: AtomicI64,
    /// The allocator locks this, so nothing may be allocated or freed under it.
    tenant: Mutex<Option<Arc<TenantMemory>>>,
    /// On the steady clock, or zero. Past the first it is cancelled, and past the second overdue.
    pub deadline_nanos: AtomicU64,
    pub due_nanos: AtomicU64,
    pub lease: Mutex<Option<Box<dyn Send>>>,
}

/// These are the standard library's, since `parking_lot`'s allocate. None is held across a panic.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Slot {
    /// With one holder.
    pub fn open(tenant: &Arc<TenantMemory>) -> &'static Slot {
        let slot = Slot::reuse().unwrap_or_else(|| uncharged(Slot::create));
        let former = lock(&slot.tenant).replace(tenant.clone());
        drop(former);
        slot.alerts.store(0, Relaxed);
        slot.refused_at_bytes.store(0, Relaxed);
        slot.bytes_max.store(0, Relaxed);
        slot.deadline_nanos.store(0, Relaxed);
        slot.due_nanos.store(0, Relaxed);
        slot.is_untimed.store(false, Relaxed);
        slot.holders.store(1, Relaxed);
        slot
    }

    fn reuse() -> Option<&'static Slot> {
        let mut closed = lock(&CLOSED);
        for _ in 0..REUSE_TRIES {
            let slot = closed.pop_front()?;
            if slot.bytes.load(Acquire) == 0 {
                return Some(slot);
            }
            closed.push_back(slot);
        }
        None
    }

    fn create() -> &'static Slot {
        let mut all = lock(&ALL);
        let slot = Box::leak(Box::new(Slot { number: all.len(), ..Slot::default() }));
        all.push(slot);
        slot
    }

    pub fn numbered(number: usize) -> Option<&'static Slot> {
        lock(&ALL).get(number).copied()
    }

    pub fn all() -> Vec<&'static Slot> {
        lock(&ALL).clone()
    }

    /// Adds a holder, unless it is closed.
    pub fn hold(&self) -> bool {
        self.holders.fetch_update(AcqRel, Relaxed, |it| (it > 0).then(|| it + 1)).is_ok()
    }

    pub fn release(&'static self) {
        if self.holders.fetch_sub(1, AcqRel) == 1 {
            drop(self.waker.take());
            // One that is free is the next to be used, while it is in the processor's cache.
            let is_free = self.bytes.load(Relaxed) == 0;
            let push = if is_free { VecDeque::push_front } else { VecDeque::push_back };
            uncharged(|| push(&mut lock(&CLOSED), self));
        }
    }

    pub fn tenant(&self) -> Arc<TenantMemory> {
        lock(&self.tenant).clone().expect("it has been opened")
    }

    /// Counts `change` more bytes. The allocator calls this.
    pub fn add(&self, change: i64) {
        let mut before = self.bytes.load(Relaxed);
        while before / STEP_BYTES == (before + change) / STEP_BYTES {
            match self.bytes.compare_exchange_weak(before, before + change, AcqRel, Relaxed) {
                Ok(_) => return,
                Err(actual) => before = actual,
            }
        }
        // Locked first, since at zero the slot could pass to another tenant.
        let Some(tenant) = &*lock(&self.tenant) else { return };
        let before = self.bytes.fetch_add(change, AcqRel);
        tenant.add(((before + change) / STEP_BYTES - before / STEP_BYTES) * STEP_BYTES);
        if change > 0 {
            self.alerts.fetch_or(GROWN, Relaxed);
        } else {
            self.refused_at_bytes.fetch_min(before + change, Relaxed);
        }
    }

    /// Whether it may go on. Memory that was given back meanwhile is not held against it.
    pub fn verdict(&self) -> Result<(), Stop> {
        if self.alerts.load(Relaxed) == 0 {
            return Ok(());
        }
        let alerts = self.alerts.fetch_and(!(GROWN | PAUSED), Relaxed);
        if alerts & GAUGED != 0 {
            crate::gauge::report(0);
        }
        let reasons =
            [(EVICTED, Stop::Evicted), (CANCELLED, Stop::Cancelled), (OVERDUE, Stop::TooLong)];
        if let Some((_, stop)) = reasons.into_iter().find(|(alert, _)| alerts & alert != 0) {
            return Err(stop);
        }
        let Some(stop) = self.excess() else { return Ok(()) };
        self.refused_at_bytes.store(self.bytes.load(Relaxed), Relaxed);
        Err(stop)
    }

    /// Has it refused at its next checkpoint, if it is running and beyond its share. That is as
    /// quick as evicting it, and spares its session.
    pub fn refuse_if_running(&self) -> bool {
        if !self.is_running.load(Relaxed) {
            return false;
        }
        self.refused_at_bytes.store(0, Relaxed);
        self.alerts.fetch_or(GROWN, Relaxed);
        self.excess().is_some()
    }

    /// The allocator calls this too.
    pub fn excess(&self) -> Option<Stop> {
        let (bytes, bytes_max) = (self.bytes.load(Relaxed), self.bytes_max.load(Relaxed));
        if bytes_max > 0 && bytes > bytes_max {
            return Some(Stop::OutOfMemory { share_bytes: bytes_max as u64 });
        }
        lock(&self.tenant).as_ref()?.excess(bytes, self.refused_at_bytes.load(Relaxed))
    }
}
