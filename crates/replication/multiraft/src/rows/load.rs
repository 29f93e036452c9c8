//! Filling a partition that is still all but empty with files that were written elsewhere, by one small entry.
//!
//! The leader has its replicas *keep* the files under a tag (`cluster/src/files/load.rs`), and then logs a
//! [`Command::Load`] with that tag. Each lays the rows that it has over the files, and adopts those.
//!
//! LOAD-1. The entry is proposed only once the leader and a majority have flushed the files, and in the term that
//!         drew the tag. So it is as durable as any (R2).
//! LOAD-2. A replica gives kept files up only for a greater tag, or once it has applied an entry of a later term.
//!         A leader draws another tag only while no earlier one can still be committed.
//! LOAD-3. A replica that lacks the files applies nothing from that entry on. It keeps its log, and its vote,
//!         and copies the files of a replica that has applied it (`replica/transfer/files.rs`). Until then its node
//!         has not caught up, and it leaves the lead to others (`replica/yielding.rs`).

use std::ops::ControlFlow;

use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_runtime::format;
use rookery_storage::{
    self as storage, Bundle, Entry, FileWriter, GroupId, Log, Order, Owner, Reach, Store,
    StoreFile, StoreWrite,
};

use crate::job::READ_BYTES_MAX;
use crate::record::Record;
use crate::rows::apply::{Applier, revision_after};
use crate::rows::state::{Generation, Prefix, decode};
use crate::{Command, Position, Shadowing, State};

/// Writes one file of a partition's rows, in the order of their indexes and keys. It blocks.
pub struct RowWriter {
    rows: Prefix,
    file: Box<dyn FileWriter>,
}

impl RowWriter {
    pub fn new(partition: PartitionId, bundle: &dyn Bundle) -> storage::Result<RowWriter> {
        Ok(RowWriter {
            rows: Prefix::rows(partition, Generation::default()),
            file: bundle.writer()?,
        })
    }

    /// For the shadows of a move.
    pub fn shadowing(self, at: Shadowing) -> RowWriter {
        RowWriter { rows: self.rows.run(at.run), ..self }
    }

    pub fn put(&mut self, index: IndexId, key: &[u8], row: &[u8]) -> storage::Result<()> {
        self.file.put(self.rows.clone().index(index).then(key).bytes(), row)
    }

    /// It must have a row.
    pub fn finish(self) -> storage::Result<StoreFile> {
        self.file.finish()
    }
}

/// Files come before any of a backup's rows, so a replica with more has none to load.
const UNLOADED_BYTES_MAX: u64 = 1 << 20;
/// A tag is a term, and then a count of so many bits.
const TAG_COUNT_BITS: u32 = 32;

/// The tag that a leader draws for its attempt with this number.
pub fn load_tag(term: u64, attempt: u32) -> u64 {
    term << TAG_COUNT_BITS | u64::from(attempt)
}

/// The last entry that is yet to be applied and loads files, unless those are kept here. A log that cannot be read
/// is left to whoever applies it.
pub(crate) fn load_without_files(
    partition: PartitionId,
    (record, state): (&Record, &State),
    log: &dyn Log,
    store: &dyn Store,
) -> Option<Position> {
    let (mut next, mut load) = (state.applied.index + 1, None);
    while next <= record.last_index && state.stored_bytes() <= UNLOADED_BYTES_MAX {
        let entries =
            log.entries(GroupId(partition.0), next..record.last_index + 1, READ_BYTES_MAX);
        let Some(entries) = entries.ok().flatten().filter(|it| !it.is_empty()) else { break };
        next += entries.len() as u64;
        load = entries.into_iter().rfind(Command::loads).or(load);
    }
    let (load, kept) = (load?, store.kept_tag(Owner(partition.0)));
    let is_kept =
        matches!(format::decode(&load.data), Ok(Command::Load { tag, .. }) if Some(tag) == kept);
    (!is_kept).then_some(Position { term: load.term, index: load.index })
}

impl Applier<'_> {
    /// LOAD-2.
    pub(crate) fn discard_files_before(&self, term: u64) -> storage::Result<()> {
        self.store.discard_kept(Owner(self.partition.0), load_tag(term, 0))
    }

    /// Applies a [`Command::Load`], or returns false if its files are not here.
    pub(crate) fn load(&mut self, entry: &Entry) -> storage::Result<bool> {
        let Command::Load { tag, commit } = decode(&entry.data, "an entry", self.partition)? else {
            unreachable!("its variant was looked at")
        };
        let owner = Owner(self.partition.0);
        if self.store.kept_tag(owner) != Some(tag) {
            return Ok(false); // LOAD-3
        }
        self.write_out()?;
        let former = self.rows();
        self.state.generation = Generation::default();
        let (keys, rows) = (former.bytes()..&former.end()[..], self.rows());
        self.store.snapshot().scan(keys, Order::Ascending, Reach::Disk, &mut |key, value| {
            let key = &key[former.bytes().len()..];
            self.batch.push_under(rows.bytes(), StoreWrite::Put { key, value });
            ControlFlow::Continue(())
        })?;
        self.command(Command::Commit(commit))?;
        self.state.revision = revision_after((entry.term, entry.index), &entry.data);
        self.state.applied = Position { term: entry.term, index: entry.index };
        self.state.write(self.partition, self.batch);
        self.store.adopt_kept(owner, std::mem::take(self.batch)).map(|()| true)
    }
}
