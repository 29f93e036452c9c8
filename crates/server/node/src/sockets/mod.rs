//! The ports that clients and operators connect to.

pub mod api;
mod descriptors;
pub mod direct;
pub mod dns;
pub mod guard;
pub mod listeners;
pub mod port;
pub mod shared_ports;
