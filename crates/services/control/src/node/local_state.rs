//! The corner of a node's store where the control plane keeps what must outlive a restart.

use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_runtime::{SharedEnv, format};
use rookery_storage::{Error, Order, Reach, Result, Store, StoreBatch, StoreWrite};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Partitions keep their keys below this byte.
const PREFIX: u8 = 0xFF;

#[derive(Clone, Copy)]
pub enum Keyspace {
    /// The mirror's records, by subject.
    Mirror = 1,
    /// How far down the feed those records reach.
    Cursor = 2,
    /// The nodes that an operator has given up for lost.
    Forgotten = 3,
    /// The nodes on which this one agreed that the directory be founded.
    Pledge = 4,
    /// This node's cell.
    CellAssignment = 9,
    /// The contacts of other cells that have answered since they were forgotten.
    Returners = 12,
    /// The contacts of the root that has said that this node's cell is given up.
    Expulsion = 16,
    // Disks of formats 7 and 8 may have a value under 23.
    /// From format 9: the starts that a peer may yet show to have been on an old disk.
    UnprovedStarts = 24,
    /// From format 9: the latest tokens that were revoked, in a fleet of several cells.
    RevokedTokens = 25,
}

impl Keyspace {
    fn key(self, rest: &[u8]) -> Vec<u8> {
        [&[PREFIX, self as u8], rest].concat()
    }

    fn end(self) -> [u8; 2] {
        [PREFIX, self as u8 + 1]
    }
}

/// Writes that are made together or not at all.
#[derive(Default)]
pub struct Writes(StoreBatch);

impl Writes {
    pub fn put(&mut self, drawer: Keyspace, key: &[u8], value: &impl Serialize) {
        self.0.push(StoreWrite::Put { key: &drawer.key(key), value: &format::encode(value) });
    }

    pub fn delete(&mut self, drawer: Keyspace, key: &[u8]) {
        self.0.push(StoreWrite::Delete { key: &drawer.key(key) });
    }

    pub fn empty(&mut self, drawer: Keyspace) {
        self.0.push(StoreWrite::DeleteRange { start: &drawer.key(&[]), end: &drawer.end() });
    }
}

#[derive(Clone)]
pub struct LocalState {
    env: SharedEnv,
    store: Arc<dyn Store>,
}

impl LocalState {
    pub fn new(env: SharedEnv, store: Arc<dyn Store>) -> LocalState {
        LocalState { env, store }
    }

    /// Everything in a drawer. It blocks, so it is for when the node starts.
    pub fn load<T: DeserializeOwned>(&self, drawer: Keyspace) -> Result<Vec<T>> {
        let mut values = Vec::new();
        let keys = &drawer.key(&[])[..]..&drawer.end()[..];
        self.store.snapshot().scan(keys, Order::Ascending, Reach::Disk, &mut |_, value| {
            values.push(format::decode(value).map_err(|error| Error::Damaged(error.to_string())));
            ControlFlow::Continue(())
        })?;
        values.into_iter().collect()
    }

    /// A crash may undo the latest writes, up to the last flush.
    pub async fn write(&self, writes: Writes) -> Result<()> {
        let store = self.store.clone();
        self.env.offload(move || store.write(writes.0)).await
    }

    pub async fn flush(&self) -> Result<()> {
        let store = self.store.clone();
        self.env.offload(move || store.flush()).await
    }

    /// Durably replaces the one value of a drawer.
    pub async fn keep(&self, drawer: Keyspace, value: &impl Serialize) -> Result<()> {
        let mut writes = Writes::default();
        writes.put(drawer, &[], value);
        self.write(writes).await?;
        self.flush().await
    }
}
