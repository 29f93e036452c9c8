//! The shell that makes a server of the other crates: threads, sockets, timers and a directory.
//!
//! It takes no protocol decisions. [`run`] supplies a real `Env`, `Network`, log and store to
//! [`Node::assemble`], and the simulator supplies its own to the same function.

#![allow(clippy::disallowed_methods, reason = "it supplies the world to the protocol code (R7)")]

mod audit;
mod backups;
mod config;
mod crash;
mod credentials;
mod cutter;
mod database_logs;
mod disk;
mod env;
mod gauges;
mod latency;
mod machine;
mod memory;
mod network;
mod node;
mod process;
mod rotated_files;
mod server;
mod sockets;
mod threads;

pub use config::{CertificateFiles, Config, Dns, Plaintext, SharedPorts};
pub use credentials::{read_secret, refuse_guessable};
pub use cutter::serve_cut;
pub use latency::ROUND_TRIP_MAX;
pub use memory::heap::{ALLOCATOR, Allocator};
pub use node::{Node, Parts};
pub use rookery_admission::Resources;
pub use rookery_storage::{DiskSpec, parse_size};
pub use server::run;
pub use sockets::guard::serve_guard;
