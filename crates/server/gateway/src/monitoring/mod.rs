//! What `pg_stat_activity` and `pg_stat_statements` show.

pub mod events;
pub mod statistics;
pub mod status;
pub mod survey;
