//! What one session or transaction holds, and the reasons to stop it.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Context, Poll};
use std::time::Duration;

use crate::prefetch::Lines;
use crate::slot::{CANCELLED, EVICTED, OVERDUE, Slot, lock};
use crate::{TenantMemory, current, observer};

/// Clones are the same budget.
pub struct Budget(pub(crate) &'static Slot);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Cancelled,
    /// It may go on with less.
    OutOfMemory {
        share_bytes: u64,
    },
    /// The node needs its memory back. It must drop all that it holds.
    Evicted,
    /// It has computed for too long without a pause.
    TooLong,
    /// Its thread is running out of stack.
    TooDeep,
}

/// See [`Budget::lease`].
pub struct Lease<'a>(&'a Budget);

impl Budget {
    pub fn open(tenant: &Arc<TenantMemory>) -> Budget {
        Budget(Slot::open(tenant))
    }

    /// The one that this thread is working for.
    pub fn current() -> Option<Budget> {
        current::slot().and_then(Budget::of)
    }

    pub(crate) fn of(slot: &'static Slot) -> Option<Budget> {
        slot.hold().then(|| Budget(slot))
    }

    /// Charges it for all that this thread allocates during `work`.
    #[inline]
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let _published = observer::publish(self.0);
        current::within(Some(self.0), work)
    }

    /// The same for each poll of `work`.
    pub fn charge_polls<F: Future>(
        &self,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> + Unpin {
        poll_fn(move |context| self.charge(|| work.as_mut().poll(context)))
    }

    pub fn lines(&self) -> Lines {
        Lines::of(self.0)
    }

    pub fn tenant_id(&self) -> u64 {
        self.0.tenant().id
    }

    pub fn held_bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed).max(0) as u64
    }

    /// Limits its memory, whatever its tenant's share.
    pub fn limit_memory(&self, bytes_max: Option<u64>) {
        self.0.bytes_max.store(bytes_max.unwrap_or(0) as i64, Relaxed);
    }

    /// When to cancel it if its thread is overrunning, since its task can then see no timer.
    pub fn set_deadline(&self, on_steady_clock: Option<Duration>) {
        self.0.deadline_nanos.store(on_steady_clock.map_or(0, |it| it.as_nanos() as u64), Relaxed);
    }

    /// The same for a limit that no client has asked for, which stops it with [`Stop::TooLong`].
    pub fn limit_time(&self, on_steady_clock: Option<Duration>) {
        self.0.due_nanos.store(on_steady_clock.map_or(0, |it| it.as_nanos() as u64), Relaxed);
    }

    /// Stops its work at the next checkpoint, until [`Budget::resume`].
    pub fn cancel(&self) {
        self.alert(CANCELLED);
    }

    /// The same, unless [`Budget::stop_clock`] was called.
    pub fn time_out(&self) {
        if !self.0.is_untimed.load(Relaxed) {
            self.cancel();
        }
    }

    pub fn stop_clock(&self) {
        self.0.is_untimed.store(true, Relaxed);
    }

    /// Names its present work, so that [`TenantMemory::overrunning`] can find it.
    pub fn label(&self, label: u64) {
        self.0.label.store(label, Relaxed);
    }

    /// Forgets what stopped its last statement, unless it was evicted.
    pub fn resume(&self) {
        if self.0.alerts.load(Relaxed) & (CANCELLED | OVERDUE) != 0 {
            self.0.alerts.fetch_and(!(CANCELLED | OVERDUE), Relaxed);
        }
    }

    /// Lets it grow by as little as if it had just been refused. This is for a session whose
    /// transaction was, since only a further statement of the session can give that memory back.
    pub fn note_refusal(&self) {
        self.0.refused_at_bytes.store(self.0.bytes.load(Relaxed), Relaxed);
    }

    pub(crate) fn alert(&self, alert: u8) {
        self.0.alerts.fetch_or(alert, SeqCst);
        self.0.waker.wake();
    }

    /// Has its owner drop all that it holds, whatever it is doing.
    pub fn evict(&self) {
        self.alert(EVICTED);
    }

    pub fn is_evicted(&self) -> bool {
        self.0.alerts.load(SeqCst) & EVICTED != 0
    }

    /// Says why its work must stop even while it waits, or wakes the task when that may be so.
    /// It is for one task at a time.
    pub fn poll_stop(&self, context: &Context<'_>) -> Poll<Stop> {
        self.0.waker.register(context.waker());
        match self.0.alerts.load(SeqCst) {
            alerts if alerts & EVICTED != 0 => Poll::Ready(Stop::Evicted),
            alerts if alerts & CANCELLED != 0 => Poll::Ready(Stop::Cancelled),
            _ => Poll::Pending,
        }
    }

    /// Keeps `permit` until the result is dropped, or until its thread overruns. It is for a
    /// permit to use a worker, which such a thread no longer is.
    pub fn lease(&self, permit: impl Send + 'static) -> Lease<'_> {
        let former = lock(&self.0.lease).replace(Box::new(permit));
        drop(former);
        Lease(self)
    }

    pub(crate) fn end_lease(&self) {
        let permit = lock(&self.0.lease).take();
        drop(permit);
    }
}

impl Clone for Budget {
    fn clone(&self) -> Budget {
        self.0.holders.fetch_add(1, Relaxed);
        Budget(self.0)
    }
}

impl PartialEq for Budget {
    fn eq(&self, other: &Budget) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.0.release();
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.0.end_lease();
    }
}
