//! What a statement has put on disk for lack of memory.

use async_trait::async_trait;

use crate::Result;

/// One block of bytes. Dropping it frees its room.
#[async_trait]
pub trait Spilled: Send + Sync {
    async fn read(&self) -> Result<Vec<u8>>;
}
