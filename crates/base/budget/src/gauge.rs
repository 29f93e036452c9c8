//! Lets a test measure what is done between checkpoints.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use crate::Budget;
use crate::slot::GAUGED;

/// It is told how many bytes the checkpoint asks for beforehand.
type Gauge = Box<dyn FnMut(u64)>;

thread_local! {
    static GAUGE: Cell<Option<Gauge>> = const { Cell::new(None) };
}

impl Budget {
    /// [`Budget::charge`], which calls `gauge` wherever `work` asks whether it may go on.
    pub fn charge_gauged<T>(&self, gauge: Gauge, work: impl FnOnce() -> T) -> T {
        GAUGE.set(Some(gauge));
        self.0.alerts.fetch_or(GAUGED, Relaxed);
        let outcome = self.charge(work);
        self.0.alerts.fetch_and(!GAUGED, Relaxed);
        GAUGE.take();
        outcome
    }
}

#[cold]
pub(crate) fn report(asked_bytes: u64) {
    if let Some(mut gauge) = GAUGE.take() {
        gauge(asked_bytes);
        GAUGE.set(Some(gauge));
    }
}
