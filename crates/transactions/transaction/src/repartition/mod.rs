//! A leader's part in moving its tenant's rows between partitions.

pub mod folding;
pub mod shadow;
pub mod throttle;
