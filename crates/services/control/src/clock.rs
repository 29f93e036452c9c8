//! The time by which a cell keeps its bills: the median of its nodes' wall clocks.
//!
//! One node's clock may be wrong by years (R1), and hours once billed are not taken back. A minority
//! of wrong clocks cannot move the median. The directory's leader asks for them now and then, and
//! each node carries the result forward at the pace of its wall clock. Where that jumps, its steady clock stands in.
//!
//! An even number of clocks has two medians, as when one node of three is down. The previous result
//! decides between them. Each request carries it, so that the next leader has it too.

use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{Moment, UnixMicros};

use crate::node::agent::{Agent, Request};

const CLOCK_PATIENCE: Duration = Duration::from_secs(1);
/// The two clocks are not read at quite one instant, so their paces are compared over at least this.
const STRIDE_MIN: Duration = Duration::from_secs(1);
/// A steady clock gains or loses less than one part in so many.
const PACE_OVER_DRIFT: u64 = 10;

/// A node's steady clock and its wall clock.
type Reading = (Moment, UnixMicros);

/// The latest result, and when it held.
#[derive(Default)]
pub struct CellClock(Mutex<Option<(Reading, UnixMicros)>>);

impl CellClock {
    fn read(&self, now: Reading) -> Option<UnixMicros> {
        let mut latest = self.0.lock();
        let (then, time) = (*latest)?;
        let (steady, wall) =
            ((now.0 - then.0).as_micros() as i64, now.1.0.saturating_sub(then.1.0));
        let has_jumped = wall.abs_diff(steady) > steady as u64 / PACE_OVER_DRIFT;
        let time = UnixMicros(time.0.saturating_add(if has_jumped { steady } else { wall }));
        if now.0 - then.0 >= STRIDE_MIN {
            *latest = Some((now, time));
        }
        Some(time)
    }

    fn set(&self, now: Reading, time: UnixMicros) {
        *self.0.lock() = Some((now, time));
    }
}

impl Agent {
    fn read_clocks(&self) -> Reading {
        (self.cluster.env().now(), self.cluster.env().wall_clock())
    }

    pub async fn cell_time(&self) -> UnixMicros {
        match self.clock.read(self.read_clocks()) {
            Some(time) => time,
            None => self.compare_clocks().await,
        }
    }

    /// Asks the cell's nodes for their clocks, and returns the cell's time.
    pub async fn compare_clocks(&self) -> UnixMicros {
        let env = self.cluster.env();
        let asked_at = self.read_clocks();
        let previous = self.clock.read(asked_at);
        let answers = self.ask_all(&Request::Clock(previous), CLOCK_PATIENCE).await;
        let clocks = answers.into_iter().filter_map(|(_, answer)| answer.ok()).collect();
        let time = median(clocks, previous).unwrap_or_else(|| env.wall_clock());
        self.clock.set(asked_at, time);
        time
    }

    /// Answers [`Request::Clock`].
    pub(crate) fn exchange_time(&self, cell_time: Option<UnixMicros>) -> UnixMicros {
        let env = self.cluster.env();
        cell_time.inspect(|&time| self.clock.set(self.read_clocks(), time));
        env.wall_clock()
    }
}

fn median(mut clocks: Vec<UnixMicros>, previous: Option<UnixMicros>) -> Option<UnixMicros> {
    clocks.sort();
    match (&clocks[..], previous) {
        ([], _) | ([_], Some(_)) => previous,
        _ => {
            let (low, high) = (clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
            Some(previous.map_or(low, |time| time.clamp(low, high)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_follows_neither_a_steady_clocks_drift_nor_a_wall_clocks_jump() {
        let at = |steady_ms, wall_ms: i64| {
            (Moment::default() + Duration::from_millis(steady_ms), UnixMicros(wall_ms * 1000))
        };
        let clock = CellClock::default();
        clock.set(at(0, 500), UnixMicros(0));
        assert_eq!(clock.read(at(21_000, 20_500)), Some(UnixMicros(20_000_000)));
        assert_eq!(clock.read(at(23_000, 23_000)), Some(UnixMicros(22_000_000)));
    }

    #[test]
    fn one_wrong_clock_does_not_move_the_time_however_few_nodes_answer() {
        let time = |clocks: &[i64], previous: Option<i64>| {
            median(clocks.iter().copied().map(UnixMicros).collect(), previous.map(UnixMicros))
        };
        assert_eq!(time(&[900, 50, 50], None), Some(UnixMicros(50)));
        assert_eq!(time(&[50, 1, 50], Some(7)), Some(UnixMicros(50)));
        for clocks in [&[900, 50][..], &[1, 50], &[900], &[]] {
            assert_eq!(time(clocks, Some(50)), Some(UnixMicros(50)));
        }
    }
}
