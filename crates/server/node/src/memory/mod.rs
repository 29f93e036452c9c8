//! The allocator, its pages, and the limit on them.

pub mod heap;
pub mod huge_pages;
pub mod memory_limit;
