//! The ordered, transactional map that SQL runs on: its vocabulary, and nothing that keeps it.
//!
//! A tenant's data is a set of *indexes*, each an ordered map from key bytes to a row. A table is
//! one index that holds its rows, plus one for each secondary index. A row is a list of
//! [`cells`], one for each column, so that columns can be locked, logged and merged on their own
//! by code that knows nothing of SQL types.
//!
//! [`Transaction`] is the whole interface between the SQL engine above and the partitions below.

mod advice;
pub mod cells;
mod columns;
mod error;
mod packed;
mod preload;
mod range;
pub mod sample;
mod spill;
mod spread;
mod transaction;

use serde::{Deserialize, Serialize};

pub use advice::{Advice, QueryId, Upgrade};
pub use columns::{Access, ColumnId, ColumnSet};
pub use error::{Error, Result};
pub use packed::PackedRows;
pub use preload::{Pointer, Preload};
pub use range::{Direction, KeyRange};
pub use spill::Spilled;
pub use spread::{Evaluator, Read, Spread, Stretch};
pub use transaction::{
    GOT_BYTES_MAX, IndexSize, Meanwhile, Pair, RangeReader, RangeStart, Savepoint, Scan, Sees,
    SequenceId, SequenceRule, SequenceState, Transaction, TransactionId, TransactionStatus, Wait,
    get_each,
};

/// The longest key, and the largest row, that an index takes.
pub const KEY_BYTES_MAX: usize = 8 << 10;
pub const ROW_BYTES_MAX: usize = 120 << 20;

/// One ordered map within a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexId(pub u32);

impl IndexId {
    /// The tenant's schema. A commit that writes here advances the [`SchemaVersion`].
    pub const CATALOG: IndexId = IndexId(0);
    pub const IDEMPOTENCY_KEYS: IndexId = IndexId(3);
    pub const SEQUENCES: IndexId = IndexId(5);
    /// It has no rows. Its keys are locked for the names in the catalog, so what was read under
    /// such a lock is known to be unchanged only while the [`SchemaVersion`] is.
    pub const NAMES: IndexId = IndexId(10);
    /// From format 13: the change stream's backlog and slots. No statement reads it.
    pub const STREAM: IndexId = IndexId(11);
    /// Its one row, at a tenant's home, has what was learned of how the tenant's transactions go on.
    /// Its keys are also locked for transactions whose commits must wait for a reader.
    pub const CONTENTION: IndexId = IndexId(14);
    /// The ids between the catalog and this one hold the partition's own records, which do not
    /// count against the tenant's size, but for its idempotency keys.
    pub const FIRST_USER: IndexId = IndexId(16);
    /// It has no rows. Its keys are locked by `pg_advisory_lock` and its kin.
    pub const ADVISORY_LOCKS: IndexId = IndexId(IndexId::FIRST_USER.0 + 1);
    /// Those below [`IndexId::FIRST_USER`] that belong to the tenant, and not to one partition's life.
    pub const TENANTS_OWN: [IndexId; 3] =
        [IndexId::CATALOG, IndexId::IDEMPOTENCY_KEYS, IndexId::SEQUENCES];

    /// This id and those beyond it are for shadows, and for overflow indexes.
    pub const FIRST_SHADOW: IndexId = IndexId(1 << 30);
    /// This id and those beyond it are for overflow indexes.
    pub const FIRST_OVERFLOW: IndexId = IndexId(1 << 31);

    /// Where a partition keeps the pieces of this index's large rows. No transaction names it.
    pub fn overflow(self) -> IndexId {
        IndexId(self.0 | IndexId::FIRST_OVERFLOW.0)
    }

    pub fn is_overflow(self) -> bool {
        self >= IndexId::FIRST_OVERFLOW
    }

    /// The index whose pieces this one has, or else this one.
    pub fn without_overflow(self) -> IndexId {
        IndexId(self.0 & !IndexId::FIRST_OVERFLOW.0)
    }

    /// Where a partition builds what this index will hold under the tenant's next layout.
    pub const fn shadow(self) -> IndexId {
        IndexId(self.0 | IndexId::FIRST_SHADOW.0)
    }

    pub fn is_shadow(self) -> bool {
        self == self.shadow()
    }

    /// The index that this is the shadow of, or else this one.
    pub fn live(self) -> IndexId {
        IndexId(self.0 & !IndexId::FIRST_SHADOW.0)
    }

    /// Whether its rows are counted in the partition's sizes.
    pub fn is_charged(self) -> bool {
        self >= IndexId::FIRST_USER || self == IndexId::IDEMPOTENCY_KEYS
    }

    /// Whether a backup holds it.
    pub fn is_content(self) -> bool {
        self >= IndexId::FIRST_USER && !self.is_shadow() || IndexId::TENANTS_OWN.contains(&self)
    }
}

/// Grows with every commit that changes the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SchemaVersion(pub u64);
