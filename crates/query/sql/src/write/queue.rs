//! A queue that can be as long as a transaction is large, in bounded memory.
//!
//! What overflows is written to the transaction itself, as rows of a scratch index, and deleted
//! as it is read back. The transaction already knows how to spill, and how to undo.

use std::collections::VecDeque;

use rookery_kv::{Access, IndexId, Sees, Transaction, cells};
use rookery_runtime::format;
use rookery_value::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::KvResult;

/// No table has this id, since the catalog's start higher, and it is empty at every commit.
const SCRATCH: IndexId = IndexId::FIRST_USER;
const BATCH_BYTES_MAX: usize = 256 << 10;

/// Items are held encoded. They leave from `head`, then the `spilled` batches, then `tail`.
#[derive(Clone, Default)]
pub struct Queue {
    head: VecDeque<Vec<u8>>,
    spilled: VecDeque<u64>,
    tail: VecDeque<Vec<u8>>,
    tail_bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.head.is_empty() && self.spilled.is_empty() && self.tail.is_empty()
    }

    pub async fn push(&mut self, kv: &mut dyn Transaction, item: &impl Serialize) -> Result<()> {
        let item = format::encode(item);
        self.tail_bytes += item.capacity();
        self.tail.push_back(item);
        if self.tail_bytes >= BATCH_BYTES_MAX {
            let id = kv.unique_id().sql()?;
            let batch = cells::single(&format::encode(&self.take_tail()));
            kv.insert(SCRATCH, &id.to_be_bytes(), batch).await.sql()?;
            self.spilled.push_back(id);
        }
        Ok(())
    }

    pub async fn pop<T: DeserializeOwned>(
        &mut self,
        kv: &mut dyn Transaction,
    ) -> Result<Option<T>> {
        if self.head.is_empty() {
            self.head = match self.spilled.pop_front().map(u64::to_be_bytes) {
                None => self.take_tail(),
                Some(key) => {
                    let batch = kv.get(SCRATCH, &key, Access::EXCLUSIVE, Sees::Everything).await;
                    let batch = batch.sql()?.unwrap_or_default();
                    kv.delete(SCRATCH, &key, &batch).await.sql()?;
                    decode(cells::first(&batch))?
                }
            };
        }
        self.head.pop_front().map(|item| decode(&item)).transpose()
    }

    /// Some of the next items, as far as they are at hand.
    pub fn peek<T: DeserializeOwned>(&self, count_max: usize) -> Result<Vec<T>> {
        self.head.iter().take(count_max).map(|item| decode(item)).collect()
    }

    fn take_tail(&mut self) -> VecDeque<Vec<u8>> {
        self.tail_bytes = 0;
        std::mem::take(&mut self.tail)
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    format::decode(bytes).map_err(|error| Error::internal(format!("a queued check: {error}")))
}
