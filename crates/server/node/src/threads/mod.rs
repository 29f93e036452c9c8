//! Which thread runs a task, and on which core.

pub mod batching;
pub mod cpu;
pub mod express;
pub mod priority;
pub mod scheduler;
pub mod spares;
pub mod stalls;
pub mod thread_clock;
pub mod watchdog;
