//! What a replica knows about its rows, and where the store keeps them.
//!
//! ```text
//! partition (8) | generation (1) | index (4)                        | key  ->  row
//! partition (8) | generation (1) | ff ff ff ff | run (8) | index (4) | key  ->  staged change
//! partition (8) | ff                                                       ->  State
//! ```
//!
//! A replica is one range of the store, so it is copied by one scan and erased by one tombstone.
//! So is an index, and so is a family, which is a key prefix within an index. A snapshot is
//! received into the generation not in use, and one write of the [`State`] switches over.

use std::collections::BTreeMap;

use rookery_kv::{IndexId, IndexSize, SchemaVersion};
use rookery_layout::PartitionId;
use rookery_runtime::format;
use rookery_storage::{self as storage, Reach, Snapshot, StoreBatch, StoreWrite};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::{Members, Position, RunId, Shadowing, Tally, Timestamp};

/// Written in the same batch as the rows that it describes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub applied: Position,
    pub members: Members,
    pub schema: SchemaVersion,
    /// Is another after every entry that changes what a backup would hold, or prepares to.
    pub revision: u64,
    pub tally: Tally,
    pub sizes: BTreeMap<IndexId, IndexSize>,
    /// The runs that are staged, and whether each is pinned.
    pub(crate) staged: BTreeMap<RunId, bool>,
    /// Indexes that were empty when a run was published to them, and so simply took it over.
    /// From format 6 it also lists overlays: see [`State::overlay`].
    pub(crate) adopted: BTreeMap<IndexId, RunId>,
    pub(crate) generation: Generation,
    /// It comes last, and older records end before it: see [`State::read`].
    pub shadowing: Option<Shadowing>,
    /// The greatest that has been applied. It is stored after the rest, and sent beside it.
    #[serde(skip)]
    pub timestamp: Timestamp,
}

impl State {
    /// What counts against the tenant's size.
    pub fn used_bytes(&self) -> u64 {
        self.sizes.range(..IndexId::FIRST_SHADOW).map(|(_, size)| size.bytes.max(0) as u64).sum()
    }

    /// Shadows included.
    pub fn stored_bytes(&self) -> u64 {
        self.sizes.values().map(|size| size.bytes.max(0) as u64).sum()
    }

    /// Of the indexes that transactions can name.
    pub fn index_sizes(&self) -> BTreeMap<IndexId, IndexSize> {
        let named = self.sizes.range(IndexId::FIRST_USER..IndexId::FIRST_SHADOW);
        named.map(|(&index, &size)| (index, size)).collect()
    }

    /// Whether a large transaction has written here, and has yet to end.
    pub fn is_staging(&self) -> bool {
        !self.staged.is_empty()
    }

    pub fn staged_runs(&self) -> impl Iterator<Item = RunId> {
        self.staged.keys().copied()
    }

    /// Those that outlast a term.
    pub fn pinned_runs(&self) -> impl Iterator<Item = RunId> {
        self.staged.iter().filter(|(_, is_pinned)| **is_pinned).map(|(&run, _)| run)
    }

    /// What all replicas have alike at one entry, encoded. Where rows lie may differ after a replay
    /// (APPLY-2), and an earlier build gave other revisions.
    pub fn replicated_part(&self) -> Vec<u8> {
        format::encode(&(self.schema, self.tally, &self.sizes, &self.staged, self.shadowing))
    }

    /// Where an index's rows are.
    pub(crate) fn prefix(&self, partition: PartitionId, index: IndexId) -> Prefix {
        let rows = Prefix::rows(partition, self.generation);
        if index.is_shadow() {
            let run = self.shadowing.map_or(RunId(u64::MAX), |it| it.run);
            return rows.run(run).index(index.live());
        }
        match self.adopted.get(&index) {
            Some(&run) => rows.run(run).index(index),
            None => rows.index(index),
        }
    }

    /// The state of a replica that has applied nothing yet.
    pub(crate) fn initial(record: &Record) -> State {
        let applied = if record.is_blank() { Position::default() } else { Position::BIRTH };
        State { applied, members: record.members.clone(), ..State::default() }
    }

    pub(crate) fn read(
        partition: PartitionId,
        store: &dyn Snapshot,
    ) -> storage::Result<Option<State>> {
        let bytes = store.get(&state_key(partition), Reach::Disk)?;
        bytes.map(|bytes| State::decode(partition, &bytes)).transpose()
    }

    pub(crate) fn decode(partition: PartitionId, bytes: &[u8]) -> storage::Result<State> {
        // A zero after a record that lacks the last field reads as `None`, and is otherwise ignored.
        let state: State = decode(&[bytes, &[0]].concat(), "the state", partition)?;
        let rest = bytes.get(format::encode(&state).len()..).and_then(|it| it.first_chunk::<8>());
        let timestamp = rest.map_or(Timestamp::ZERO, |&it| it.into());
        Ok(State { timestamp, ..state })
    }

    pub(crate) fn write(&self, partition: PartitionId, batch: &mut StoreBatch) {
        let value = match self.timestamp {
            Timestamp::ZERO => format::encode(self),
            timestamp => format::encode(&(self, timestamp)),
        };
        batch.push(StoreWrite::Put { key: &state_key(partition), value: &value });
    }

    pub(crate) fn delete(partition: PartitionId, batch: &mut StoreBatch) {
        batch.push(StoreWrite::Delete { key: &state_key(partition) });
    }
}

/// A newer format is not damage: the disk must be left as it is, for a newer build.
pub(crate) fn decode<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    what: &str,
    partition: PartitionId,
) -> storage::Result<T> {
    format::decode(bytes).map_err(|error| {
        let message = format!("{what} of {partition}: {error}");
        match error {
            format::FormatError::Newer(_) => storage::Error::Newer(message),
            format::FormatError::Malformed => storage::Error::Damaged(message),
        }
    })
}

pub(crate) fn state_key(partition: PartitionId) -> [u8; 9] {
    let mut key = [0xff; 9];
    key[..8].copy_from_slice(&partition.0.to_be_bytes());
    key
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Generation(bool);

impl Generation {
    pub fn other(self) -> Generation {
        Generation(!self.0)
    }
}

/// The start of a range of the store's keys.
#[derive(Clone, Debug)]
pub(crate) struct Prefix(smallvec::SmallVec<[u8; 64]>);

impl Prefix {
    pub fn partition(partition: PartitionId) -> Prefix {
        Prefix(partition.0.to_be_bytes()[..].into())
    }

    pub fn rows(partition: PartitionId, generation: Generation) -> Prefix {
        Prefix::partition(partition).then(&[u8::from(generation.0)])
    }

    pub fn index(self, index: IndexId) -> Prefix {
        self.then(&index.0.to_be_bytes())
    }

    pub fn run(self, run: RunId) -> Prefix {
        self.index(IndexId(u32::MAX)).then(&run.0.to_be_bytes())
    }

    pub fn then(mut self, bytes: &[u8]) -> Prefix {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// The first key after all that have this prefix.
    pub fn end(&self) -> Vec<u8> {
        rookery_kv::KeyRange::prefixed(&self.0).end.expect("partition ids are not all ones")
    }

    pub fn erase(&self, batch: &mut StoreBatch) {
        batch.push(StoreWrite::DeleteRange { start: &self.0, end: &self.end() });
    }
}
