//! Which panics a node outlives (R10, R14).
//!
//! Work that is done for a tenant runs in [`contain`]. A panic there drops what the work owns, and so
//! rolls its transaction back. That is enough unless it was changing state that others share. All
//! such state lies behind this module's [`Mutex`] and [`RwLock`], and a panic that unwinds past one
//! of their guards is not contained: it ends the node, which is then replaced like any that dies.
//! A server does not even unwind then, and first sends [`FATAL_PANIC`].
//!
//! Any other panic ends the node too, on whichever thread: with a part missing it would go on looking alive.
//!
//! Statistics, traces and hints need not use these locks, since no answer depends on them.

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::task::Poll;
use std::thread;

use bytes::Bytes;

/// What a node that is ending of a panic or a crash tells every gateway, lest one send the cause to the next leader.
pub static FATAL_PANIC: Bytes = Bytes::from_static(b"fatal panic");

thread_local! {
    /// The guards that this thread holds, and those that a panic has taken from it. Those that
    /// destructors take while it unwinds are not counted.
    static GUARDS: Cell<usize> = const { Cell::new(0) };
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// The work has been dropped, and shared state is whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Panicked;

/// Protocol code calls this through its [`crate::Env`].
pub fn contain<F: Future>(
    mut work: Pin<&mut F>,
) -> impl Future<Output = Result<F::Output, Panicked>> + Unpin {
    poll_fn(move |context| match contain_call(|| work.as_mut().poll(context)) {
        Ok(progress) => progress.map(Ok),
        Err(Panicked) => Poll::Ready(Err(Panicked)),
    })
}

/// [`contain`], for work that never waits.
#[inline]
pub fn contain_call<T>(work: impl FnOnce() -> T) -> Result<T, Panicked> {
    let (guards_before, was_contained) = (GUARDS.get(), IS_CONTAINED.replace(true));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    match outcome {
        Ok(done) => {
            // In case it has caught an unwinding itself, as it does when it is interrupted.
            GUARDS.set(guards_before);
            Ok(done)
        }
        Err(_) if GUARDS.get() == guards_before => Err(Panicked),
        Err(panic) => resume_unwind(panic),
    }
}

/// Whether this thread is within [`contain`].
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

/// Whether a panic on this thread would now end the node, even within [`contain`].
pub fn is_changing_shared_state() -> bool {
    GUARDS.get() > 0
}

#[derive(Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

#[derive(Default)]
pub struct RwLock<T>(parking_lot::RwLock<T>);

pub type MutexGuard<'a, T> = Guard<parking_lot::MutexGuard<'a, T>>;

pub struct Guard<G>(G);

impl<T> Mutex<T> {
    pub const fn new(value: T) -> Mutex<T> {
        Mutex(parking_lot::Mutex::new(value))
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        Guard::new(self.0.lock())
    }

    #[inline]
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock().map(Guard::new)
    }
}

impl<T> RwLock<T> {
    pub const fn new(value: T) -> RwLock<T> {
        RwLock(parking_lot::RwLock::new(value))
    }

    #[inline]
    pub fn read(&self) -> parking_lot::RwLockReadGuard<'_, T> {
        self.0.read()
    }

    #[inline]
    pub fn write(&self) -> Guard<parking_lot::RwLockWriteGuard<'_, T>> {
        Guard::new(self.0.write())
    }
}

impl<G> Guard<G> {
    #[inline]
    fn new(guard: G) -> Guard<G> {
        GUARDS.set(GUARDS.get() + usize::from(!thread::panicking()));
        Guard(guard)
    }
}

impl<G> Drop for Guard<G> {
    #[inline]
    fn drop(&mut self) {
        GUARDS.set(GUARDS.get() - usize::from(!thread::panicking()));
    }
}

impl<G: Deref> Deref for Guard<G> {
    type Target = G::Target;

    #[inline]
    fn deref(&self) -> &G::Target {
        &self.0
    }
}

impl<G: DerefMut> DerefMut for Guard<G> {
    #[inline]
    fn deref_mut(&mut self) -> &mut G::Target {
        &mut self.0
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    fn is_contained(work: impl FnOnce()) -> bool {
        let run = || contain(pin!(async { work() })).now_or_never();
        let outcome = catch_unwind(AssertUnwindSafe(run));
        outcome.inspect(|outcome| assert_eq!(*outcome, Some(Err(Panicked)))).is_ok()
    }

    #[test]
    fn a_panic_is_contained_unless_shared_state_was_being_changed() {
        struct RollsBack<'a>(&'a Mutex<u32>);
        impl Drop for RollsBack<'_> {
            fn drop(&mut self) {
                *self.0.lock() -= 1;
            }
        }
        let (mutex, table) = (Mutex::new(0), RwLock::new(0));
        assert!(is_contained(|| {
            *mutex.lock() += 1;
            let _held = (RollsBack(&mutex), table.read());
            panic!("between two changes");
        }));
        assert!(!is_contained(|| {
            let _held = (RollsBack(&mutex), table.write());
            *mutex.lock() += 1;
            panic!("in the middle of a change");
        }));
        assert!(!is_contained(|| {
            let inner = pin!(async {
                let _guard = mutex.lock();
                panic!("in the middle of a change");
            });
            contain(inner).now_or_never();
        }));
    }
}
