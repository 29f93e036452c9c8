//! A node's two durable things, each shared by all its tenants: the [`Log`] and the [`Store`].
//!
//! Both block, and neither knows what its bytes mean. A server gets them from [`Storage`], on a
//! real disk that a [`DiskSpec`] may slow down. The simulator has [`MemoryLog`] and
//! [`MemoryStore`], which pass the same tests.

mod disk;
mod durable;
mod files;
mod gauge;
mod log;
mod memory;
mod spill;
mod store;
#[cfg(test)]
mod tests;

pub use disk::{DiskSpec, DiskSpecError, parse_size};
pub use durable::{Reserve, Scrubber, Storage, StorageOptions};
pub use files::{
    Assembled, Bundle, Export, FileId, FileWriter, NewFiles, PiecedFile, Staged, StoreFile,
};
pub use gauge::{DiskActivity, DiskGauge, DiskProbe};
pub use log::{Entry, GroupId, Log, LogWrite};
pub use memory::{MemoryLog, MemoryStore};
pub use spill::{SpillBlock, SpillSpace, TemporaryFile};
pub use store::{
    Fill, Merge, Order, Owner, Reach, Room, Snapshot, SortedFile, Store, StoreBatch, StoreWrite,
    Visit,
};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A read limited to [`Reach::Memory`] needs the disk.
    #[error("the data is not in memory")]
    NotInMemory,
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    #[error("stored data cannot be read: {0}")]
    Newer(String),
    #[error("the disk failed: {0}")]
    Io(String),
    #[error("temporary files have reached their limit: {0}")]
    NoRoom(String),
    #[error("the snapshot was released, because it kept too many old rows on disk")]
    SnapshotReleased,
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        use std::io::ErrorKind::{InvalidData, NotFound};
        match error.kind() {
            InvalidData | NotFound => Error::Damaged(error.to_string()),
            _ => Error::Io(error.to_string()),
        }
    }
}
