//! Moving a tenant's rows between partitions while it is in use. It starts in `relayout`.

pub mod bulk_copy;
pub mod catch_up;
pub mod comparison;
pub mod folding;
pub mod relayout;
