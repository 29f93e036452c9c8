//! The log and the store in memory, for the simulator.
//!
//! They keep exactly the promises of their traits and no more, use no threads, clocks or chance,
//! and can be copied in constant time. A crash is `copy` on the log, which is always durable, and
//! `after_power_loss` on the store. Both return a new disk, so a job left over from before the
//! crash cannot write to it.

mod bundle;
mod log;
mod store;

pub use log::MemoryLog;
pub use store::MemoryStore;
