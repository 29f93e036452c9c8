//! Latencies, kept to three significant digits in bounded memory.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

const SIGNIFICANT_DIGITS: u8 = 3;
const LATENCY_MICROS_MAX: u64 = 3_600_000_000;

#[derive(Clone)]
pub struct Latencies {
    micros: Histogram<u64>,
}

impl Default for Latencies {
    fn default() -> Latencies {
        let micros = Histogram::new_with_max(LATENCY_MICROS_MAX, SIGNIFICANT_DIGITS);
        Latencies { micros: micros.expect("the bounds are valid") }
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.micros.saturating_record(latency.as_micros().try_into().unwrap_or(u64::MAX));
    }

    pub fn merge(&mut self, other: &Latencies) {
        self.micros.add(&other.micros).expect("all histograms have the same bounds");
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| self.micros.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles {
            count: self.micros.len(),
            p50_ms: at(0.5),
            p90_ms: at(0.9),
            p99_ms: at(0.99),
            p999_ms: at(0.999),
            max_ms: at(1.0),
        }
    }
}

impl FromIterator<Duration> for Latencies {
    fn from_iter<I: IntoIterator<Item = Duration>>(samples: I) -> Latencies {
        let mut latencies = Latencies::default();
        samples.into_iter().for_each(|latency| latencies.record(latency));
        latencies
    }
}

/// Displays as a row of a table whose heading is [`Percentiles::HEADING`].
#[derive(Clone, Copy, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Percentiles {
    pub const HEADING: &str = "    count   p50 ms   p90 ms   p99 ms p99.9 ms   max ms";
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>9}", self.count)?;
        [self.p50_ms, self.p90_ms, self.p99_ms, self.p999_ms, self.max_ms]
            .iter()
            .try_for_each(|ms| write!(f, "{ms:>9.2}"))
    }
}
