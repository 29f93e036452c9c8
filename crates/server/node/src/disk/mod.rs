//! A node's data directory: whose it is, and whether it can be trusted.

pub mod cluster_identity;
pub mod damage;
pub mod data_dir;
pub mod proof;
