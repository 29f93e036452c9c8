//! Waits that locks alone would not cause or end, and that spare transactions an abort.

pub mod claimants;
pub mod conditional;
pub mod idle;
pub mod reservations;
pub mod searched;
pub mod soft_locks;
mod watch;
