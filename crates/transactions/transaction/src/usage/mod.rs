//! What a partition uses, and how long its transactions take and wait.

pub mod counters;
pub mod latency;
pub mod meter;
pub mod waits;
pub mod working_set;
