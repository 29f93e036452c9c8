//! How much latency a node spends on batches. See `journal/batching-by-load.md`.
//!
//! A *batch* is the tasks that one look at the sockets made ready, and all that those wake. The
//! larger it is, the more statements share each packet to a peer and each waking of a thread. A node
//! with time to spare spends nothing on that. A busier one lets a batch last longer:
//!
//! - before its worker looks at the sockets again, so that what was begun is answered first;
//! - before it calls for help. That leaves a core idle while tasks wait, so it is not done while
//!   anybody is in a hurry.
//!
//! It also sends its peers fewer packets (`multiraft/src/messaging/outbox.rs`).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The share of the workers' time that ordinary tasks take. Batches grow evenly over this range.
const LOAD: std::ops::Range<f64> = 0.62..0.7;
const LOOK_DELAY_MAX: Duration = Duration::from_micros(800);
const HELP_DELAY_MAX: Duration = Duration::from_millis(1);
/// Long enough that a burst is not taken for load.
const LOAD_PERIOD: Duration = Duration::from_millis(100);
/// Longer than the gaps between a transaction's exchanges.
const HURRY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Batching {
    /// Of the longest delays.
    percent: AtomicU64,
    hurried_until_nanos: AtomicU64,
}

impl Batching {
    pub fn hurry(&self, now: Duration) {
        self.hurried_until_nanos.store((now + HURRY).as_nanos() as u64, Relaxed);
    }

    pub fn percent(&self) -> u32 {
        self.percent.load(Relaxed) as u32
    }

    pub fn look_delay(&self) -> Duration {
        self.share_of(LOOK_DELAY_MAX)
    }

    pub fn help_delay(&self, now: Duration) -> Duration {
        let is_hurried = now < Duration::from_nanos(self.hurried_until_nanos.load(Relaxed));
        if is_hurried { Duration::ZERO } else { self.share_of(HELP_DELAY_MAX) }
    }

    fn share_of(&self, longest: Duration) -> Duration {
        longest / 100 * self.percent()
    }
}

/// Sets a [`Batching`] by the load of the last period.
#[derive(Default)]
pub struct LoadMeter {
    read_at: Duration,
    busy: Duration,
}

impl LoadMeter {
    /// `busy` is how long the mean worker has spent on ordinary tasks, ever.
    pub fn update(&mut self, batching: &Batching, now: Duration, busy: Duration) {
        if now >= self.read_at + LOAD_PERIOD {
            let load = (busy - self.busy).div_duration_f64(now - self.read_at);
            let share = ((load - LOAD.start) / (LOAD.end - LOAD.start)).clamp(0.0, 1.0);
            batching.percent.store((share * 100.0).round() as u64, Relaxed);
            *self = LoadMeter { read_at: now, busy };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_node_delays_anything_and_it_calls_for_help_at_once_in_a_hurry() {
        let (batching, mut meter) = (Batching::default(), LoadMeter::default());
        let (mut now, mut busy) = (Duration::ZERO, Duration::ZERO);
        let mut after = |load: f64, is_hurried: bool| {
            (now, busy) = (now + LOAD_PERIOD, busy + LOAD_PERIOD.mul_f64(load));
            meter.update(&batching, now, busy);
            if is_hurried {
                batching.hurry(now);
            }
            (batching.look_delay(), batching.help_delay(now))
        };
        let none = (Duration::ZERO, Duration::ZERO);
        assert_eq!(after(0.5, false), none);
        assert_eq!(after(0.9, true), (LOOK_DELAY_MAX, Duration::ZERO));
        assert_eq!(after(0.9, false), (LOOK_DELAY_MAX, HELP_DELAY_MAX));
        assert_eq!(after(LOAD.start.midpoint(LOAD.end), false).0, LOOK_DELAY_MAX / 2);
        assert_eq!(after(0.1, false), none);
    }
}
