//! Two-phase locking and two-phase commit across partitions.

pub mod branches;
pub mod commit;
pub mod deadlock;
pub mod member;
pub mod op;
pub mod participant;
pub mod site;
pub mod snapshot;
