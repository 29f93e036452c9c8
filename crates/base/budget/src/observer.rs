//! How a watchdog finds out whom a thread is working for.
//!
//! A session whose leader is on its own node runs its steps on its own task. So a thread may be
//! working for a transaction's budget within a session's, and the session is then its *caller*.
//!
//! The watchdog can also *pause* a thread that overruns. It then sleeps at its next checkpoint, where
//! it holds no lock that others need (BUDGET-2). One that the kernel preempts may hold any.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, Thread};
use std::time::Duration;

use crate::slot::{CANCELLED, EVICTED, OVERDUE, PAUSED, Slot};
use crate::{Budget, TenantMemory};

const NOBODY: usize = usize::MAX;

thread_local! {
    static PUBLISHED: Observer = Observer(Arc::new(Numbers {
        innermost: NOBODY.into(),
        outermost: NOBODY.into(),
        is_paused: false.into(),
        is_asleep: false.into(),
        thread: thread::current(),
    }));
}

/// Sees into one thread.
#[derive(Clone)]
pub struct Observer(Arc<Numbers>);

/// Of the slots that the thread is working for.
#[repr(align(64))]
struct Numbers {
    innermost: AtomicUsize,
    outermost: AtomicUsize,
    is_paused: AtomicBool,
    is_asleep: AtomicBool,
    thread: Thread,
}

/// A thread that has lost its place as a worker and is still at work, until this is dropped.
pub struct Overrun {
    tenant: Arc<TenantMemory>,
    observer: Observer,
}

pub(crate) struct Published {
    outer: usize,
}

#[inline]
pub(crate) fn publish(slot: &Slot) -> Published {
    PUBLISHED.with(|Observer(numbers)| {
        let outer = numbers.innermost.load(Relaxed);
        numbers.innermost.store(slot.number, Release);
        if outer == NOBODY {
            numbers.outermost.store(slot.number, Release);
        }
        Published { outer }
    })
}

impl Drop for Published {
    #[inline]
    fn drop(&mut self) {
        PUBLISHED.with(|Observer(numbers)| {
            numbers.innermost.store(self.outer, Release);
            if self.outer == NOBODY {
                numbers.outermost.store(NOBODY, Release);
            }
        });
    }
}

pub(crate) fn wait_while_paused() {
    PUBLISHED.with(|Observer(numbers)| {
        while numbers.is_paused.load(Acquire) {
            numbers.is_asleep.store(true, Relaxed);
            thread::park();
            numbers.is_asleep.store(false, Relaxed);
        }
    });
}

fn budget_in(published: &AtomicUsize) -> Option<Budget> {
    let number = published.load(Acquire);
    // By now the slot may have passed to someone else.
    Budget::of(Slot::numbered(number)?).filter(|_| published.load(Acquire) == number)
}

impl Observer {
    pub fn of_this_thread() -> Observer {
        PUBLISHED.with(Observer::clone)
    }

    /// `None` if the thread is working for no budget.
    pub fn overrun(&self) -> Option<Overrun> {
        let tenant = budget_in(&self.0.innermost)?.0.tenant();
        tenant.overruns.fetch_add(1, Relaxed);
        tenant.node.overruns.fetch_add(1, Relaxed);
        Some(Overrun { tenant, observer: self.clone() })
    }
}

impl Overrun {
    pub fn is_asleep(&self) -> bool {
        self.observer.0.is_asleep.load(Relaxed)
    }

    /// Does for the thread's task what it cannot do while it is not polled. Call it often. Without
    /// a turn the thread is paused. Says whether it has been told to stop.
    pub fn attend(&self, now: Duration, is_too_long: bool, has_turn: bool) -> bool {
        let numbers = &self.observer.0;
        let (Some(budget), Some(caller)) =
            (budget_in(&numbers.innermost), budget_in(&numbers.outermost))
        else {
            self.resume();
            return false;
        };
        budget.end_lease();
        caller.end_lease();
        let is_past =
            |nanos: &AtomicU64| (1..=now.as_nanos() as u64).contains(&nanos.load(Relaxed));
        let has_timed_out = is_past(&caller.0.deadline_nanos);
        if has_timed_out || caller.0.alerts.load(Relaxed) & (CANCELLED | EVICTED) != 0 {
            budget.cancel();
        } else if is_past(&budget.0.due_nanos) || is_too_long {
            budget.alert(OVERDUE);
        }
        if has_turn {
            self.resume();
        } else {
            numbers.is_paused.store(true, Release);
            budget.0.alerts.fetch_or(PAUSED, Release);
        }
        budget.0.alerts.load(Relaxed) & (CANCELLED | EVICTED | OVERDUE) != 0
    }

    fn resume(&self) {
        if self.observer.0.is_paused.swap(false, Release) {
            self.observer.0.thread.unpark();
        }
    }
}

impl Drop for Overrun {
    fn drop(&mut self) {
        self.resume();
        self.tenant.overruns.fetch_sub(1, Relaxed);
        self.tenant.node.overruns.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeMemory, Stop, check};

    #[test]
    fn only_a_clients_own_deadline_cancels_a_budget_that_has_no_caller() {
        let stop_after = |limit: fn(&Budget, Option<Duration>)| {
            let budget = Budget::open(&NodeMemory::new(1 << 30).tenant(1));
            limit(&budget, Some(Duration::from_secs(1)));
            budget.charge(|| {
                let overrun = Observer::of_this_thread().overrun().unwrap();
                assert!(overrun.attend(Duration::from_secs(2), false, true));
                check()
            })
        };
        assert_eq!(stop_after(Budget::set_deadline), Err(Stop::Cancelled));
        assert_eq!(stop_after(Budget::limit_time), Err(Stop::TooLong));
    }
}
