//! Parsing, preparing and running a session's statements.

pub mod block;
pub mod by_name;
pub mod command;
pub mod extended;
pub mod held;
pub mod parsing;
pub mod pipeline;
pub mod portal;
pub mod prepared;
