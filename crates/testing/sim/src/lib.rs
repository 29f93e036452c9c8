//! The seeded simulator (R7): real nodes in a made-up world, where everything goes wrong.
//!
//! A seed decides a `scenario`: how many machines and tenants, which kinds of fault, how busy the
//! clients are. The `fleet` starts the server's own code on the `world`'s clocks, wires and disks.
//! Each `client` runs random transactions through a `stack` while the `nemesis` does its worst, and
//! now and then lets the fleet recover, which it must. Last, the `history` is checked.
//! All along, no partition may lose `redundancy` by a change of its members.
//!
//! Nothing else decides anything, so a seed that fails does so again, step for step, with a `trace`.
//!
//! Left out: RocksDB, raft-engine, TCP and TLS, which have their own tests, and damaged bytes.

mod client;
mod fleet;
mod nemesis;
mod redundancy;
mod remains;
mod run;
mod scenario;
mod stack;
#[cfg(test)]
mod story;
mod trace;
mod world;

pub use run::{Report, run};
pub use scenario::Workload;
pub use stack::scale;
