//! How long a peer takes to answer, measured on whatever envelopes pass anyway.
//!
//! Each envelope bears its sender's clock, and gives back the last reading that it was sent, advanced
//! by the time that it was kept. So the figure includes both nodes' queues, and no two clocks are
//! compared. It is smoothed as TCP's is (RFC 6298), and decides whom to ask and when to ask another.

use std::time::Duration;

use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};

/// What an answer may take on top of the network: it waits in two outboxes.
const PATIENCE_MIN: Duration = Duration::from_millis(4);
/// One pause of a process must not count against it for long.
const SAMPLE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timestamps {
    sent_micros: u64,
    echo_micros: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct RoundTrip {
    /// The peer's last reading and when it came, until it has been given back.
    unechoed: Option<(u64, Moment)>,
    /// Zero until it has been measured.
    smoothed: Duration,
    deviation: Duration,
}

impl RoundTrip {
    pub fn stamp(&mut self, now: Moment) -> Timestamps {
        let echo = |(micros, came): (u64, Moment)| micros.saturating_add(micros_of(now - came));
        Timestamps { sent_micros: micros_of(now.0), echo_micros: self.unechoed.take().map(echo) }
    }

    pub fn hear(&mut self, timestamps: Timestamps, now: Moment) {
        self.unechoed = Some((timestamps.sent_micros, now));
        if let Some(micros) = timestamps.echo_micros {
            self.add_sample(now - Moment(Duration::from_micros(micros)));
        }
    }

    pub fn add_sample(&mut self, sample: Duration) {
        let sample = sample.min(SAMPLE_MAX);
        if self.smoothed.is_zero() {
            self.smoothed = sample;
        }
        self.deviation = (self.deviation * 3 + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }

    pub fn typical(&self) -> Duration {
        self.smoothed
    }

    /// An answer that takes longer than this is late.
    pub fn patience(&self) -> Duration {
        self.smoothed + self.deviation * 2 + PATIENCE_MIN
    }
}

fn micros_of(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_other_clock_nor_the_wait_for_an_envelope_back_is_counted() {
        let at = |millis| Moment(Duration::from_millis(millis));
        let (mut ours, mut theirs) = (RoundTrip::default(), RoundTrip::default());
        theirs.hear(ours.stamp(at(10)), at(70_001));
        ours.hear(theirs.stamp(at(70_151)), at(163));
        assert_eq!(ours.typical(), Duration::from_millis(3));
    }
}
