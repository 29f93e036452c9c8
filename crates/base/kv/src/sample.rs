//! A few rows that stand for a whole index, for the planner. No answer may depend on them.

use serde::{Deserialize, Serialize};

/// A longer cell is sampled as one byte more than this, of no meaning.
pub const SAMPLED_CELL_BYTES_MAX: usize = 100;

#[derive(Default)]
pub struct Sample {
    pub runs: Vec<SampledRun>,
    /// Other partitions, which may have rows of the index, were not asked.
    pub is_partial: bool,
}

/// Rows that are neighbours, in order.
#[derive(Serialize, Deserialize)]
pub struct SampledRun {
    pub rows: Vec<Vec<u8>>,
    /// How many rows of the index they stand for.
    pub weight: f64,
}

/// Two keys as numbers: the length of the prefix that they share, and the 16 bytes of each that follow.
pub fn diverging(low: &[u8], high: &[u8]) -> (usize, u128, u128) {
    let shared = low.iter().zip(high).take_while(|(low, high)| low == high).count();
    let number = |key: &[u8]| {
        u128::from_be_bytes(std::array::from_fn(|at| key.get(shared + at).copied().unwrap_or(0)))
    };
    (shared, number(low), number(high))
}

/// The binary logarithm of how far apart two keys are, each read as a fraction in base 256.
pub fn log_distance(low: &[u8], high: &[u8]) -> f64 {
    let (shared, low, high) = diverging(low, high);
    (high.saturating_sub(low).max(1) as f64).log2() - 8.0 * (shared + 16) as f64
}
