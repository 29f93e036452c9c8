//! Starting on a disk that may be old, empty or given up.

pub mod quarantines;
pub mod rejoin;
pub mod runs;
pub mod set_aside;
pub mod survey;
pub mod unproved;
