//! A map that may outgrow memory, for a restore's own use.
//!
//! It is the writes of a transaction that never commits. So they are staged in the store once they are many, and
//! they go when it is dropped or its leader fails.

use std::sync::Arc;

use rookery_kv::{self as kv, Transaction};

use crate::commit::outcome::decode;
use crate::reading::read::Reader;
use crate::recovery::restore::RESTORED;
use crate::{Leader, LocalTransaction};

/// No key of the restore's own records begins with this.
const PREFIX: &[u8] = &[0];

pub struct Scratch(LocalTransaction);

impl Scratch {
    pub fn new(leader: &Arc<Leader>) -> kv::Result<Scratch> {
        leader.begin(None).map(Scratch)
    }

    pub async fn put(&mut self, key: &[u8], value: u64) -> kv::Result<()> {
        self.0.intend_to_write().await?;
        self.0.put_record(RESTORED, &[PREFIX, key].concat(), &value);
        self.0.keep_within_memory().await
    }

    pub async fn get(&mut self, key: &[u8]) -> kv::Result<Option<u64>> {
        self.0.staging.await_index(RESTORED).await?;
        let view = self.0.peek()?;
        let (leader, layers) = (&self.0.leader, &self.0.buffer.layers[..]);
        let reader = Reader { layers, ..Reader::committed(leader, &view) };
        let row = reader.get_inline(RESTORED, &[PREFIX, key].concat()).await?;
        row.map(|row| decode(&row)).transpose()
    }
}
