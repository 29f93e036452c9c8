//! All that a function may know besides its arguments.

use rookery_value::{Result, Settings, Timestamp, Value};

use crate::Effort;

/// The session that a statement runs in. Immutable functions do not depend on it.
pub trait Context {
    /// The time zone, and in `now` the start of the transaction.
    fn settings(&self) -> &Settings;

    fn effort(&mut self) -> &mut Effort;

    fn statement_start(&self) -> Timestamp;

    fn wall_clock(&self) -> Timestamp;

    /// Keys are made of these bytes, so they must not repeat from one session to the next.
    fn fill_random(&mut self, bytes: &mut [u8]);

    /// Where `uuidv7` keeps the time that it last used, at least for a statement.
    fn latest_tick(&mut self) -> Option<&mut i64> {
        None
    }

    fn database(&self) -> &str;

    /// The name of the database's owner.
    fn user(&self) -> &str;

    fn backend_pid(&self) -> i32;

    /// What SHOW would say, or `None` if there is no such setting. The name is in lower case.
    fn setting(&self, name: &str) -> Option<String>;

    /// SET [LOCAL]; `None` is RESET. The name is in lower case. Returns what SHOW now says.
    fn set_setting(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<String>;

    /// A partitioned table or index and all beneath it, for a context that has a catalog.
    fn tree_beneath(&self, _relation: u32) -> Vec<TreeMember> {
        Vec::new()
    }

    /// The same for a relation and all above it.
    fn ancestors_of(&self, _relation: u32) -> Vec<u32> {
        Vec::new()
    }

    /// The rows of `aclexplode` for one item.
    fn grants_in(&self, _item: &str) -> Result<Vec<Value>> {
        Ok(Vec::new())
    }

    fn published_tables(&self, _publication: &str) -> Result<Vec<u32>> {
        Ok(Vec::new())
    }
}

/// A row of `pg_partition_tree`.
pub struct TreeMember {
    pub oid: u32,
    pub parent: Option<u32>,
    pub is_leaf: bool,
    pub level: i32,
}
