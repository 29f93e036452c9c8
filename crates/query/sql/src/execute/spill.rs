//! Rows on disk. The session writes and reads the blocks, so there is no I/O here.

use std::collections::VecDeque;
use std::sync::Arc;

use rookery_kv::Spilled;
use rookery_runtime::format;
use rookery_value::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::context::Context;
use crate::error::KvResult;

/// A block ends with the row that takes it past this.
pub(super) const BLOCK_BYTES: usize = 64 << 10;
const LENGTH_BYTES: usize = size_of::<u64>();

/// Rows come out in the order that they went in. It keeps at most two blocks in memory, and frees
/// each block on disk once it has been read. A clone reads the same rows again.
#[derive(Clone, Default)]
pub struct SpillQueue {
    /// The block that is being read, and how far.
    head: (Vec<u8>, usize),
    blocks: VecDeque<Arc<dyn Spilled>>,
    tail: Vec<u8>,
}

impl SpillQueue {
    pub async fn push(&mut self, row: &impl Serialize, context: &mut Context<'_>) -> Result<()> {
        let start = self.tail.len() + LENGTH_BYTES;
        self.tail.resize(start, 0);
        format::append(&mut self.tail, row);
        let length = self.tail.len() - start;
        self.tail[start - LENGTH_BYTES..start].copy_from_slice(&(length as u64).to_le_bytes());
        if self.tail.len() >= BLOCK_BYTES { self.flush(context).await } else { Ok(()) }
    }

    /// Puts the last rows on disk too.
    pub(super) async fn flush(&mut self, context: &mut Context<'_>) -> Result<()> {
        if !self.tail.is_empty() {
            let block = context.session.spill(std::mem::take(&mut self.tail));
            self.blocks.push_back(block.await.sql()?);
        }
        Ok(())
    }

    pub async fn pop<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        if self.head.0.is_empty() {
            self.head.0 = match self.blocks.pop_front() {
                Some(block) => block.read().await.sql()?,
                None => std::mem::take(&mut self.tail),
            };
        }
        let (block, position) = &mut self.head;
        let Some((length, rest)) = block[*position..].split_first_chunk() else { return Ok(None) };
        let length = u64::from_le_bytes(*length) as usize;
        let row = format::decode(&rest[..length]);
        *position += LENGTH_BYTES + length;
        if *position == block.len() {
            self.head = Default::default();
        }
        row.map(Some).map_err(|error| Error::internal(error.to_string()))
    }
}
