//! Checking a partition's rows, and getting them back from backups and former replicas.

pub mod checksum;
pub mod replay;
pub mod restore;
pub(crate) mod scratch;
pub mod set_aside;
