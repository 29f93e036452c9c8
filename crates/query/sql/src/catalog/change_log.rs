//! Where writers note the rows that they change, while a change of the schema passes over their table (`crate::ddl::online`).

use rookery_kv::{ColumnSet, IndexId};
use serde::{Deserialize, Serialize};

/// From format 12.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLog {
    pub open: IndexId,
    /// The one before it, which nobody writes any more.
    pub closed: Option<IndexId>,
    /// The columns whose former values are noted too. From format 13, if there are any, an update of none of them is not noted.
    pub recorded: ColumnSet,
}

impl ChangeLog {
    pub fn stores(self) -> impl Iterator<Item = IndexId> {
        self.closed.into_iter().chain([self.open])
    }
}

/// It is no part of a table's definition, so no two tables differ by it.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Logging(pub Option<ChangeLog>);

impl PartialEq for Logging {
    fn eq(&self, _: &Logging) -> bool {
        true
    }
}
