//! Finding damage to the store before it matters.
//!
//! A damaged node is rebuilt from its peers, who then read all that they share with it. If rot were
//! left to be found by use, that is when a second node would find its own, with the first one gone.
//! So the whole store is read slowly after every start, and again each day.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use parking_lot::Mutex;

use super::store::DurableStore;
use crate::Error;

const SLICE_BYTES: usize = 1 << 20;
/// After each slice, which makes about a terabyte a day.
const SLICE_PAUSE: Duration = Duration::from_millis(80);
const PASS_PAUSE: Duration = Duration::from_secs(24 * 3600);

pub struct Scrubber {
    pub(super) store: Arc<DurableStore>,
    /// From any read that fails a checksum, the scrubber's own included, or a flush that fails.
    pub(super) reports: Mutex<Receiver<Error>>,
}

impl Scrubber {
    /// Blocks until the store is known to be damaged, or to have failed.
    pub fn await_damage(self) -> Error {
        let mut next = Vec::new();
        loop {
            let mut bytes = 0;
            let start = std::mem::take(&mut next);
            let read = self.store.verify(&start, &mut |key, value| {
                bytes += key.len() + value.len();
                if bytes <= SLICE_BYTES || key == start {
                    return ControlFlow::Continue(());
                }
                next = key.to_vec();
                ControlFlow::Break(())
            });
            if let Err(error) = read {
                tracing::warn!(%error, "could not verify the store");
            }
            let pause = if next.is_empty() { PASS_PAUSE } else { SLICE_PAUSE };
            if let Ok(damage) = self.reports.lock().recv_timeout(pause) {
                return damage;
            }
        }
    }
}
