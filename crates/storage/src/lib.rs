//! A node's two durable things, each shared by all its tenants: the [`Log`] and the [`Store`].
//!
//! Both block, and neither knows what its bytes mean.

mod log;
mod memory;
mod store;

pub use log::{Entry, GroupId, Log, LogWrite};
pub use memory::{MemoryLog, MemoryStore};
pub use store::{Merge, Order, Reach, Snapshot, Store, StoreBatch, StoreWrite, Visit};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A read limited to [`Reach::Memory`] needs the disk.
    #[error("the data is not in memory")]
    NotInMemory,
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    #[error("the disk failed: {0}")]
    Io(String),
}
