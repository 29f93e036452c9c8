//! A leader's part in moving its tenant's rows between partitions.

pub mod folding;
pub mod shadow;
pub mod shadow_copy;
pub mod shadow_entry;
pub mod shadow_hashes;
pub mod shadow_notes;
pub mod throttle;
