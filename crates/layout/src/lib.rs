//! Tenants, partitions, and which partition owns a row.
//!
//! A tenant's rows are divided among partitions by its [`Layout`]. Every request names the version
//! of the layout that its sender believed in, and the partition checks it, so a layout cached
//! anywhere else is only a hint. Today a layout has one partition, which owns every row.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One customer's database. Ids are never reused, though names are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantId(pub u64);

impl fmt::Display for TenantId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "t{}", self.0)
    }
}

/// One Raft group and the rows that it owns. Ids are never reused.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionId(pub u64);

impl PartitionId {
    /// The partition that lists all tenants and nodes. It is replicated like any other.
    pub const DIRECTORY: PartitionId = PartitionId(0);
}

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}", self.0)
    }
}

impl fmt::Debug for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Grows by one each time rows change owners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutVersion(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub version: LayoutVersion,
    /// The partition that a tenant starts with. It holds the catalog.
    pub home: PartitionId,
}

impl Layout {
    /// The layout of a new tenant.
    pub fn whole(home: PartitionId) -> Layout {
        Layout { version: LayoutVersion::default(), home }
    }
}

/// What a customer asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// A ceiling: past it, the tenant can read and delete but not grow.
    pub size_bytes: u64,
    /// A floor: the rate that the tenant may count on.
    pub tps: u32,
}

/// Whom a request is charged to, and what its sender believes about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub tenant: TenantId,
    pub quota: Quota,
    pub layout: LayoutVersion,
}
