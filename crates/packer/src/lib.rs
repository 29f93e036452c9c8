//! What partitions use, and which nodes should hold them.
//!
//! Everything here is a pure function of measurements. It knows nothing of the cluster.

mod profile;

pub use profile::{Load, Profile, RECENT_SLOTS, SLOTS, Second};
