//! Workloads that measure a database from outside, and check every answer.
//!
//! This crate knows only what a customer or an operator knows: PostgreSQL URLs, the HTTP API and
//! the `rookery` command. It links no part of the server, so that a workload which needs only a
//! URL runs unchanged against PostgreSQL itself.
//!
//! A workload is a module with its `Options` and a `run` that returns a [`report::Report`]. The
//! report lists the wrong answers that were seen, and any one of them fails the command. Figures
//! never do, since they depend on the machine.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

pub mod cells;
pub mod chaos;
pub mod commits;
pub mod compare;
pub mod copies;
pub mod cuts;
pub mod database;
pub mod disk;
pub mod driver;
pub mod failover;
pub mod fleet;
pub mod fuzz;
pub mod handovers;
pub mod laps;
pub mod latency;
pub mod local;
pub mod migrations;
pub mod moves;
pub mod pgbench;
pub mod postgres;
pub mod process;
pub mod queries;
pub mod race;
pub mod regress;
pub mod repetition;
pub mod report;
pub mod resolver;
pub mod round_trip;
pub mod scatter;
pub mod schema;
pub mod shops;
pub mod siege;
pub mod split;
pub mod tenants;
pub mod tpcc;
pub mod trips;
pub mod wire;
