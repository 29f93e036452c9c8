//! What a statement has put on disk for lack of memory.

use futures::future::BoxFuture;

use crate::Result;

/// One block of bytes. Dropping it frees its room.
pub trait Spilled: Send + Sync {
    fn read(&self) -> BoxFuture<'_, Result<Vec<u8>>>;
}
