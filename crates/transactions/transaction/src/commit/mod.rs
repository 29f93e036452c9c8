//! Committing, here and across partitions: its order, its outcome, and when its locks are freed.

pub mod anchor_guard;
pub mod capture;
pub mod clock;
pub mod early_release;
pub mod expiry;
pub mod outcome;
pub mod prepared;
pub mod ready;
