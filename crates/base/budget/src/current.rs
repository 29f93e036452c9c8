//! The budget that this thread is working for, and the points at which that work can be stopped.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{ptr, thread};

use crate::slot::{GAUGED, STEP_BYTES, Slot};
use crate::{Budget, Stop, observer};

/// The stack of every thread that works for tenants. Only what is touched takes memory.
///
/// What recurses with no checkpoint, such as a parser or dropping a tree, has a bound of its own that
/// keeps it within 8 MiB. It may begin at the deepest checkpoint, and still has thrice that.
pub const STACK_BYTES: usize = 32 << 20;
/// A checkpoint stops work that has taken more than this.
const STACK_BYTES_MAX: usize = 7 << 20;
/// An allocation of this size may have to wait: see `wait_for_room`.
const LARGE_BYTES_MIN: i64 = 1 << 20;
const WAIT_INTERVAL: Duration = Duration::from_millis(2);
/// The waiting thread may hold a lock that is needed to make room, so it does not wait for ever.
const WAITS_MAX: usize = 1000;

struct Current {
    slot: Cell<Option<&'static Slot>>,
    /// What has yet to be added to the slot.
    unsettled_bytes: Cell<i64>,
    /// The lowest address that the stack may reach, or zero if the work is not interruptible.
    stack_floor: Cell<usize>,
    /// The highest address at which interruptible work has begun. Work within work gets no more stack.
    stack_top: Cell<usize>,
    is_overdrawing: Cell<bool>,
    is_pausable: Cell<bool>,
}

thread_local! {
    // With no destructor and no lazy start, so that the allocator can use it at any time.
    static CURRENT: Current = const {
        Current {
            slot: Cell::new(None),
            unsettled_bytes: Cell::new(0),
            stack_floor: Cell::new(0),
            stack_top: Cell::new(0),
            is_overdrawing: Cell::new(false),
            is_pausable: Cell::new(false),
        }
    };
}

#[inline]
pub(crate) fn slot() -> Option<&'static Slot> {
    CURRENT.with(|current| current.slot.get())
}

/// The allocator calls this, so it neither allocates nor unwinds.
#[inline]
pub(crate) fn charge(owner: &'static Slot, change_bytes: i64) {
    CURRENT.with(|current| {
        if !current.slot.get().is_some_and(|slot| ptr::eq(slot, owner)) {
            return owner.add(change_bytes);
        }
        let unsettled_bytes = current.unsettled_bytes.get() + change_bytes;
        current.unsettled_bytes.set(unsettled_bytes);
        if unsettled_bytes.abs() >= STEP_BYTES {
            current.settle_after(owner, change_bytes);
        }
    });
}

impl Current {
    #[inline]
    fn settle(&self) {
        match (self.slot.get(), self.unsettled_bytes.take()) {
            (None, _) | (_, 0) => {}
            (Some(slot), bytes) => slot.add(bytes),
        }
    }

    #[cold]
    fn settle_after(&self, slot: &Slot, change_bytes: i64) {
        self.settle();
        if self.is_pausable.get() {
            observer::wait_while_paused();
        }
        if change_bytes >= LARGE_BYTES_MIN && self.stack_floor.get() != 0 {
            self.wait_for_room(slot);
        }
    }

    /// A thread that will be stopped at its next checkpoint may fill a large block before it gets
    /// there. Beyond the node's capacity, only one at a time does.
    #[allow(clippy::disallowed_methods, reason = "an allocator cannot await")]
    fn wait_for_room(&self, slot: &Slot) {
        for _ in 0..WAITS_MAX {
            let node = &slot.tenant().node;
            if self.is_overdrawing.get() || !node.is_over_capacity() || slot.excess().is_none() {
                return;
            }
            if node.try_overdraw() {
                return self.is_overdrawing.set(true);
            }
            thread::sleep(WAIT_INTERVAL);
        }
    }
}

/// Runs `work` for `slot`, not interruptibly.
#[inline]
pub(crate) fn within<T>(slot: Option<&'static Slot>, work: impl FnOnce() -> T) -> T {
    struct Outer(Option<&'static Slot>, usize);
    impl Drop for Outer {
        #[inline]
        fn drop(&mut self) {
            switch(self.0, self.1);
        }
    }
    #[inline]
    fn switch(slot: Option<&'static Slot>, stack_floor: usize) -> (Option<&'static Slot>, usize) {
        CURRENT.with(|current| {
            current.settle();
            current.slot.get().inspect(|former| former.is_running.store(false, Relaxed));
            slot.inspect(|next| next.is_running.store(true, Relaxed));
            (current.slot.replace(slot), current.stack_floor.replace(stack_floor))
        })
    }
    let (slot, stack_floor) = switch(slot, 0);
    let _outer = Outer(slot, stack_floor);
    work()
}

/// Runs `work` for the node itself: it is charged to nobody, and cannot be interrupted. This is for
/// filling what all tenants share and what has a bound of its own.
#[inline]
pub fn uncharged<T>(work: impl FnOnce() -> T) -> T {
    within(None, work)
}

/// Runs `work` with no checkpoints, for code that shares state and calls code that has some.
#[inline]
pub fn uninterruptible<T>(work: impl FnOnce() -> T) -> T {
    struct Outer(usize);
    impl Drop for Outer {
        #[inline]
        fn drop(&mut self) {
            CURRENT.with(|current| current.stack_floor.set(self.0));
        }
    }
    let _outer = Outer(CURRENT.with(|current| current.stack_floor.take()));
    work()
}

/// Runs a library's code, which has no checkpoint and must take no lock. If its thread overruns, it
/// can be paused where it allocates.
pub fn pausable<T>(work: impl FnOnce() -> T) -> T {
    struct Outer(bool);
    impl Drop for Outer {
        fn drop(&mut self) {
            CURRENT.with(|current| current.is_pausable.set(self.0));
        }
    }
    let _outer = Outer(CURRENT.with(|current| current.is_pausable.replace(true)));
    work()
}

/// Runs `work`, and unwinds it at a [`checkpoint`] if this thread's budget must stop.
#[inline]
pub fn interruptible<T>(work: impl FnOnce() -> T) -> Result<T, Stop> {
    let outer_floor = CURRENT.with(|current| current.stack_floor.get());
    if outer_floor == 0 {
        CURRENT.with(|current| {
            current.stack_top.set(current.stack_top.get().max(stack_address()));
            current.stack_floor.set(current.stack_top.get().saturating_sub(STACK_BYTES_MAX).max(1));
        });
    }
    let outcome = catch_unwind(AssertUnwindSafe(work));
    CURRENT.with(|current| {
        current.stack_floor.set(outer_floor);
        if let Some(slot) = current.slot.get().filter(|_| current.is_overdrawing.take()) {
            slot.tenant().node.end_overdraft();
        }
    });
    outcome.map_err(|payload| *payload.downcast().unwrap_or_else(|panic| resume_unwind(panic)))
}

/// The same for each poll of `work`, which is also stopped wherever it waits, and at its end.
pub fn interruptible_polls<F: Future>(
    mut work: Pin<&mut F>,
) -> impl Future<Output = Result<F::Output, Stop>> + Unpin {
    poll_fn(move |context| {
        let progress = interruptible(|| work.as_mut().poll(context))?;
        check()?;
        progress.map(Ok)
    })
}

#[inline(always)]
fn stack_address() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

/// Unwinds to the nearest [`interruptible`], if there is one and the work must stop. It takes
/// about a nanosecond. BUDGET-2 says where it must not be called.
#[inline]
pub fn checkpoint() {
    let (slot, stack_floor) = CURRENT.with(|it| (it.slot.get(), it.stack_floor.get()));
    if slot.is_some_and(|slot| slot.alerts.load(Relaxed) != 0) || stack_address() < stack_floor {
        stop_if_due(stack_floor);
    }
}

/// Comes before `bytes` are filled in one go. If they are many, it is a [`checkpoint`] that counts them already.
#[inline]
pub fn checkpoint_before(bytes: usize) {
    if bytes >= STEP_BYTES as usize && CURRENT.with(|it| it.stack_floor.get()) != 0 {
        match reserve(bytes) {
            Err(stop) if !thread::panicking() => stop.unwind(),
            _ => {}
        }
    }
}

#[cold]
fn stop_if_due(stack_floor: usize) {
    if stack_floor != 0 && !thread::panicking() {
        observer::wait_while_paused();
        let is_too_deep = stack_address() < stack_floor;
        if let Err(stop) = if is_too_deep { Err(Stop::TooDeep) } else { check() } {
            stop.unwind();
        }
    }
}

impl Stop {
    /// Goes on unwinding what was interrupted on another thread.
    pub fn unwind(self) -> ! {
        resume_unwind(Box::new(self))
    }
}

/// Whether this thread's budget may go on, for code that must not be unwound.
#[inline]
pub fn check() -> Result<(), Stop> {
    slot().map_or(Ok(()), Slot::verdict)
}

/// Counts against a budget until it is dropped.
pub struct Reservation(Option<(Budget, i64)>);

/// Charges this thread's budget for memory that the allocator will not see, such as a C library's.
/// Dropped at once, it asks whether there is room for a large block before that is filled.
#[inline]
pub fn reserve(bytes: usize) -> Result<Reservation, Stop> {
    let bytes = bytes.min(1 << 48) as i64;
    let Some(budget) = (bytes >= STEP_BYTES).then(Budget::current).flatten() else {
        return Ok(Reservation(None));
    };
    if budget.0.alerts.load(Relaxed) & GAUGED != 0 {
        crate::gauge::report(bytes as u64);
    }
    budget.0.add(bytes);
    let reservation = Reservation(Some((budget, bytes)));
    check().map(|()| reservation)
}

impl Drop for Reservation {
    #[inline]
    fn drop(&mut self) {
        if let Some((budget, bytes)) = &self.0 {
            budget.0.add(-bytes);
        }
    }
}
