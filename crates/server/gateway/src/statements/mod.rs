//! Parsing, preparing and running a session's statements.

pub mod block;
pub mod by_name;
pub mod command;
mod commit;
pub mod extended;
pub mod held;
pub mod parsing;
pub mod pipeline;
pub mod portal;
pub mod prepared;
