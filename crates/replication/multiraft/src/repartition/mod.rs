//! What a replica stores while its tenant's rows move between partitions.

pub mod fold;
pub mod lookahead;
pub mod mark_pages;
pub mod shadow;
