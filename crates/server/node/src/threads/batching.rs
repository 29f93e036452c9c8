//! How much latency a node spends on batches. See `journal/batching-by-load.md`.
//!
//! A *batch* is the tasks that one look at the sockets made ready, and all that those wake. The
//! larger it is, the more statements share each packet to a peer and each waking of a thread. A node
//! with time to spare spends nothing on that. A busier one lets a batch last longer before its worker
//! looks at the sockets again, so that what was begun is answered first.
//!
//! Only one that is nearly full also keeps packets for its peers waiting (`multiraft/src/messaging/outbox.rs`).
//! That costs a transaction milliseconds, and before then it would only leave the cores idle for longer.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// The share of the workers' time that ordinary tasks take. Each delay grows evenly over its range.
const LOOK_DELAY_LOAD: Range<f64> = 0.62..0.7;
const PACKET_DELAY_LOAD: Range<f64> = 0.85..0.95;
const LOOK_DELAY_MAX: Duration = Duration::from_micros(800);
/// Long enough that a burst is not taken for load.
const LOAD_PERIOD: Duration = Duration::from_millis(100);

/// In percent of the longest delays.
#[derive(Default)]
pub struct Batching {
    look_percent: AtomicU32,
    packet_percent: AtomicU32,
}

impl Batching {
    pub fn packet_percent(&self) -> u32 {
        self.packet_percent.load(Relaxed)
    }

    pub fn look_delay(&self) -> Duration {
        LOOK_DELAY_MAX / 100 * self.look_percent.load(Relaxed)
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
            let percent = |Range { start, end }: Range<f64>| {
                (((load - start) / (end - start)).clamp(0.0, 1.0) * 100.0).round() as u32
            };
            batching.look_percent.store(percent(LOOK_DELAY_LOAD), Relaxed);
            batching.packet_percent.store(percent(PACKET_DELAY_LOAD), Relaxed);
            *self = LoadMeter { read_at: now, busy };
        }
    }
}

/// What one of a worker's ordinary tasks has lately taken.
#[derive(Default)]
pub struct TaskTime(Duration);

impl TaskTime {
    pub fn note_round(&mut self, tasks: u32, took: Duration) {
        self.0 = took.checked_div(tasks).map_or(self.0, |mean| (self.0 * 15 + mean) / 16);
    }

    /// Whether so many tasks would. A lone one gains nothing from another thread.
    pub fn outlast(&self, tasks: usize, round: Duration) -> bool {
        tasks > 1 && self.0.saturating_mul(tasks as u32) > round
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lighter_tasks_have_been_the_more_of_them_a_worker_keeps_to_itself() {
        let (mut time, round) = (TaskTime::default(), Duration::from_micros(300));
        let mut kept_after = |tasks, rounds| {
            (0..rounds).for_each(|_| time.note_round(tasks, round));
            (1..).find(|&it| time.outlast(it + 1, round)).unwrap()
        };
        assert_eq!([kept_after(8, 200), kept_after(0, 200), kept_after(1, 1)], [8, 8, 5]);
        assert_eq!([kept_after(1, 200), kept_after(30, 200)], [1, 30]);
    }

    #[test]
    fn only_a_busy_node_delays_its_looks_and_only_one_that_is_nearly_full_its_packets() {
        let (batching, mut meter) = (Batching::default(), LoadMeter::default());
        let (mut now, mut busy) = (Duration::ZERO, Duration::ZERO);
        let mut after = |load: f64| {
            (now, busy) = (now + LOAD_PERIOD, busy + LOAD_PERIOD.mul_f64(load));
            meter.update(&batching, now, busy);
            (batching.look_delay(), batching.packet_percent())
        };
        let none = (Duration::ZERO, 0);
        assert_eq!(after(0.5), none);
        assert_eq!(after(0.66), (LOOK_DELAY_MAX / 2, 0));
        assert_eq!(after(0.8), (LOOK_DELAY_MAX, 0));
        assert_eq!(after(0.9), (LOOK_DELAY_MAX, 50));
        assert_eq!(after(1.0), (LOOK_DELAY_MAX, 100));
        assert_eq!(after(0.1), none);
    }
}
