//! Reading rows from a view, and what views and large results may cost.

pub mod ahead;
pub mod exported;
pub mod get_many;
pub mod local_view;
pub mod old_views;
pub mod preload;
pub mod read;
pub mod sample;
pub mod spill;
