//! A transaction's writes, until they are in the log.

pub mod buffer;
pub mod disks;
pub mod overflow;
pub mod staged_keys;
pub mod staging;
