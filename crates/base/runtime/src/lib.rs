//! Everything that protocol code may ask of the world outside it.
//!
//! Protocol code does no I/O, reads no clock and draws no global randomness. It is handed an
//! [`Env`] and a [`Network`] instead. The server implements them with tokio and sockets, the
//! simulator with one seeded event loop, and both then run the same code.
//!
//! To stay replayable, code above this crate uses only the runtime-free parts of tokio (`Mutex`,
//! `Notify`, `Semaphore`, `mpsc`, `oneshot`, and `select!` with `biased`), and never iterates over
//! a randomly seeded hash map.

mod cluster_id;
mod env;
pub mod format;
mod future;
mod network;
pub mod panic;
mod stall;

pub use cluster_id::ClusterId;
pub use env::{Elapsed, Env, Lane, Moment, SharedEnv, UnixMicros};
pub use future::boxed;
pub use network::{
    CallError, Caller, CellId, FAR_IDLE_MAX, Link, MESSAGE_BYTES_MAX, Network, NodeId, NodeInfo,
    Service, ServiceId, SharedNetwork, heartbeat_interval,
};
pub use stall::{StallLog, Waiter};
