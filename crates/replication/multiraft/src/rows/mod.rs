//! The replicated state: a partition's rows, the commands that change them, and views of them.

pub mod apply;
pub mod backlog;
pub mod command;
pub mod load;
pub mod overlay;
pub mod state;
pub mod timestamp;
pub mod view;
