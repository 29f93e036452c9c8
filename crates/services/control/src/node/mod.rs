//! The part of the control plane that runs on every node.

pub mod agent;
pub mod archiving;
pub mod isolation;
pub mod local_state;
pub mod machine;
pub mod mirror;
pub mod nested_lock;
pub mod node_sync;
pub mod probes;
pub mod stopping;
pub mod tenants;
mod whose;
