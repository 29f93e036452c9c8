//! The time by which a cell keeps its bills: the median of its nodes' wall clocks.
//!
//! One node's clock may be wrong by years (R1), and hours once billed are not taken back. A minority
//! of wrong clocks cannot move the median. The directory's leader asks for them now and then, and
//! carries the result forward on its steady clock.
//!
//! An even number of clocks has two medians, as when one node of three is down. The previous result
//! decides between them. Each request carries it, so that the next leader has it too.

use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{Moment, UnixMicros};

use crate::node::agent::{Agent, Request};

const CLOCK_PATIENCE: Duration = Duration::from_secs(1);

/// The latest result, and when it held.
#[derive(Default)]
pub struct CellClock(Mutex<Option<(Moment, UnixMicros)>>);

impl CellClock {
    fn read(&self, now: Moment) -> Option<UnixMicros> {
        let (then, time) = (*self.0.lock())?;
        Some(UnixMicros(time.0.saturating_add((now - then).as_micros() as i64)))
    }

    fn set(&self, now: Moment, time: UnixMicros) {
        *self.0.lock() = Some((now, time));
    }
}

impl Agent {
    pub async fn cell_time(&self) -> UnixMicros {
        match self.clock.read(self.cluster.env().now()) {
            Some(time) => time,
            None => self.compare_clocks().await,
        }
    }

    /// Asks the cell's nodes for their clocks, and returns the cell's time.
    pub async fn compare_clocks(&self) -> UnixMicros {
        let env = self.cluster.env();
        let asked_at = env.now();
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
        cell_time.inspect(|&time| self.clock.set(env.now(), time));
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
