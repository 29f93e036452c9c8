//! Tenants, partitions, and which partition owns a row.
//!
//! A tenant's [`Layout`] gives each of its indexes a [`Placement`]. Indexes are placed one by one,
//! and any layout is a correct one. A good one gives
//! the indexes of rows that are used together the same [`FamilyMap`].
//!
//! An index is of one of three kinds, by how a key's owner is found:
//!
//! - **Keyed**: the key says where it lives, so one partition is asked.
//! - **Copied**: every partition has it. Reads are local, and writes go everywhere.
//! - **Floating**: the *row* says where it should be put, and a key alone says nothing. A lookup
//!   asks until it finds the row, and has missed only when it has missed everywhere. An index may
//!   also be *under* a floating parent, and then whoever has found the parent knows where to ask.
//!
//! A [`Transition`] says which rows must move to get from one scheme to another.

mod buckets;
mod declaration;
mod family;
mod layout;
mod placement;
mod transition;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use declaration::{
    Declaration, DeclaredFamily, DeclaredMap, DeclaredPlacement, DeclaredRule, Literal,
};
pub use family::{Family, FamilyMap, KeyHash, Rule, Slot, Table};
pub use layout::{Destination, Layout, LayoutVersion, Owners, Scheme};
pub use placement::{Field, KeyColumn, Placement};
pub use transition::Transition;

/// One customer's database. Ids are never reused, though names are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantId(pub u64);

impl fmt::Display for TenantId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "t{}", self.0)
    }
}

/// Tells a tenant from all others, even from one that was given the same id by mistake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantNonce(pub [u8; 8]);

/// One Raft group and the rows that it owns. Ids are never reused.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionId(pub u64);

impl PartitionId {
    /// The first cell's directory, which also knows the other cells. It is replicated like any other.
    pub const ROOT: PartitionId = PartitionId(0);
    /// The bits above these are the cell that drew the id.
    pub const SERIAL_BITS: u32 = 40;

    /// Whether it lists a cell's tenants and nodes.
    pub fn is_directory(self) -> bool {
        self.0.trailing_zeros() >= Self::SERIAL_BITS
    }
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

/// What a customer asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// A ceiling: past it, the tenant can read and delete but not grow.
    pub size_bytes: u64,
    /// A floor: the rate that the tenant may count on.
    pub tps: u32,
}

/// Whom a request is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub tenant: TenantId,
    pub nonce: TenantNonce,
    pub quota: Quota,
}
