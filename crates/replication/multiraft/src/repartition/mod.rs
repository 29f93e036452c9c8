//! What a replica stores while its tenant's rows move between partitions.
//!
//! `fold` and `mark_pages` read and finish what builds before format 12 have stored.

pub mod files;
pub mod fill;
pub mod fold;
pub mod mark_pages;
pub mod shadow;
