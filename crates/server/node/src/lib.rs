//! The shell that makes a server of the other crates: threads, sockets, timers and a directory.
//!
//! It takes no protocol decisions. [`run`] supplies a real `Env`, `Network`, log and store to
//! [`Node::assemble`], and the simulator supplies its own to the same function.

#![allow(clippy::disallowed_methods, reason = "it supplies the world to the protocol code (R7)")]

mod api;
mod audit;
mod backup_store;
mod batching;
mod cluster_identity;
mod config;
mod cpu;
mod credentials;
mod cutter;
mod damage;
mod data_dir;
mod direct;
mod dns;
mod env;
mod gauges;
mod heap;
mod huge_pages;
mod latency;
mod listeners;
mod machine;
mod memory_limit;
mod network;
mod node;
mod port;
mod priority;
mod process;
mod proof;
mod scheduler;
mod server;
mod shared_ports;
mod spares;
mod thread_clock;
mod watchdog;

pub use config::{CertificateFiles, Config, Dns, Plaintext, SharedPorts};
pub use credentials::read_secret;
pub use cutter::serve_cut;
pub use heap::{ALLOCATOR, Allocator};
pub use latency::ROUND_TRIP_MAX;
pub use node::{Node, Parts};
pub use rookery_admission::Resources;
pub use rookery_storage::{DiskSpec, parse_size};
pub use server::run;
