//! Moving a tenant's rows between partitions while it is in use. It starts in `relayout`.

pub mod builder;
mod comparison;
mod copy;
mod exchange;
mod files;
mod first_places;
pub mod folding;
pub mod leader_asks;
mod placer;
pub mod relayout;
mod replay;
pub mod replicas;
mod shadows;
mod spool;
