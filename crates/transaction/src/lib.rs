//! Strictly serializable transactions at a partition's leader.
