//! What a node finds on its disk when it starts.
//!
//! The log and the store are flushed apart, and a disk may be a copy that caught them at different
//! moments. The survey brings each replica's record into line with its rows, so that afterwards
//! the log always continues where the store ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_storage::{self as storage, Log, Order, Reach, Snapshot, Store, StoreBatch};

use crate::job::erase_if_used;
use crate::record::{Record, Standing};
use crate::recovery::quarantines::Quarantines;
use crate::recovery::rejoin::ForgottenByOperator;
use crate::recovery::runs::{KnownRuns, Stamp};
use crate::rows::load::load_without_files;
use crate::rows::state::{Prefix, decode};
use crate::{Change, Command, Position, State};

/// No partition has these ids. Their records in the log are about the node as a whole.
pub(crate) const BARS: PartitionId = PartitionId(u64::MAX);
pub(crate) const STAMP: PartitionId = PartitionId(u64::MAX - 1);
pub(crate) const SIGHTINGS: PartitionId = PartitionId(u64::MAX - 2);
pub(crate) const TOLD: PartitionId = PartitionId(u64::MAX - 3);

/// Whether a group of the log is a replica's.
pub fn is_partition(group: storage::GroupId) -> bool {
    group.0 < TOLD.0
}

/// Has the store take a partition's deleted rows out of its files.
pub fn shred(partition: PartitionId, store: &dyn Store) {
    let prefix = Prefix::partition(partition);
    store.shred(prefix.bytes()..&prefix.end());
}

pub fn has_shredded(partition: PartitionId, store: &dyn Store) -> bool {
    let prefix = Prefix::partition(partition);
    store.has_shredded(prefix.bytes()..&prefix.end())
}

#[derive(Default)]
pub struct StartupScan {
    pub(crate) records: Vec<(PartitionId, Record)>,
    /// The entries that are yet to be applied, and whose files are not here (FILES-4).
    pub(crate) doubted_loads: BTreeMap<PartitionId, Position>,
    pub(crate) quarantines: Quarantines,
    pub(crate) stamp: Stamp,
    pub(crate) sightings: KnownRuns,
    pub(crate) told: ForgottenByOperator,
}

impl StartupScan {
    pub fn take(log: &dyn Log, store: &dyn Store) -> storage::Result<StartupScan> {
        let snapshot = store.snapshot();
        let (mut records, mut repairs, mut leftovers) = (vec![], vec![], StoreBatch::default());
        let (mut survey, mut to_shred) = (StartupScan::default(), Vec::new());
        for group in log.groups() {
            let partition = PartitionId(group.0);
            let bytes = log.record(group).unwrap_or_default();
            if !is_partition(group) {
                survey.read_own(partition, &bytes)?;
                continue;
            }
            let mut record: Record = decode(&bytes, "the record", partition)?;
            let state = State::read(partition, &*snapshot)?;
            let is_empty = |it: &Record| it.standing != Standing::Member || it.is_blank();
            if !is_empty(&record)
                && let Some(repaired) = reconcile(&mut record, state.clone())
            {
                tracing::warn!(%partition, "the log and the store disagree; catching up from peers");
                repairs.extend(repaired.rewrite(partition));
                record = repaired;
            }
            let (prefix, erasures_before) = (Prefix::partition(partition), leftovers.size_bytes());
            if is_empty(&record) {
                // Half a snapshot, or rows that the log no longer continues from.
                erase_if_used(&prefix, store, &mut leftovers)?;
                store.discard_kept(storage::Owner(partition.0), u64::MAX)?;
            } else {
                let state = state.unwrap_or_else(|| State::initial(&record));
                let load = load_without_files(partition, (&record, &state), log, store);
                survey.doubted_loads.extend(load.map(|it| (partition, it)));
            }
            if record.standing == Standing::Dropped
                && (leftovers.size_bytes() > erasures_before || !has_shredded(partition, store))
            {
                to_shred.push(partition); // SHRED-2
            }
            records.push((partition, record));
        }
        let recorded: BTreeSet<_> = records.iter().map(|(partition, _)| *partition).collect();
        let mut from = PartitionId(0);
        while let Some(stored) = next_stored(&*snapshot, from)? {
            // The log is older than the store. Nothing else would ever erase these rows.
            if !recorded.contains(&stored) {
                Prefix::partition(stored).erase(&mut leftovers);
            }
            from = PartitionId(stored.0 + 1);
        }
        if !repairs.is_empty() {
            log.write(repairs)?;
        }
        if !leftovers.is_empty() {
            store.write(leftovers)?;
        }
        to_shred.iter().for_each(|&partition| shred(partition, store));
        Ok(StartupScan { records, ..survey })
    }

    /// Those of which it has a replica with rows.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.records.iter().filter(|it| it.1.is_whole()).map(|it| it.0)
    }

    fn read_own(&mut self, id: PartitionId, bytes: &[u8]) -> storage::Result<()> {
        match id {
            BARS => self.quarantines = decode(bytes, "the bars", id)?,
            STAMP => self.stamp = decode(bytes, "the stamp", id)?,
            SIGHTINGS => self.sightings = decode(bytes, "the runs of peers", id)?,
            _ => self.told = decode(bytes, "the forgotten nodes", id)?,
        }
        Ok(())
    }
}

/// A replica's [`State`], read from the disk without waking it. `None` unless it has applied
/// its whole log, since the rest may hold a commit.
pub fn state_at_rest(
    partition: PartitionId,
    log: &dyn Log,
    store: &dyn Store,
) -> storage::Result<Option<State>> {
    let Some(bytes) = log.record(storage::GroupId(partition.0)) else { return Ok(None) };
    let record: Record = decode(&bytes, "the record", partition)?;
    let state = State::read(partition, &*store.snapshot())?;
    let is_whole =
        |state: &State| record.standing == Standing::Member && state.applied == record.last();
    Ok(state.filter(is_whole))
}

/// The rows of one of a replica's own small indexes, as they will be once its whole log is applied.
pub fn index_at_rest(
    partition: PartitionId,
    index: IndexId,
    log: &dyn Log,
    store: &dyn Store,
) -> storage::Result<Vec<Vec<u8>>> {
    let (group, snapshot) = (storage::GroupId(partition.0), store.snapshot());
    let Some(bytes) = log.record(group) else { return Ok(Vec::new()) };
    let record: Record = decode(&bytes, "the record", partition)?;
    let state = State::read(partition, &*snapshot)?.unwrap_or_else(|| State::initial(&record));
    let (prefix, mut rows) = (state.prefix(partition, index), BTreeMap::new());
    snapshot.scan(
        prefix.bytes()..&prefix.end(),
        Order::Ascending,
        Reach::Disk,
        &mut |key, row| {
            rows.insert(key[prefix.bytes().len()..].to_vec(), row.to_vec());
            ControlFlow::Continue(())
        },
    )?;
    for at in state.applied.index + 1..=record.last_index {
        let entry = log.entries(group, at..at + 1, 0)?.and_then(|mut entries| entries.pop());
        let Some(entry) = entry else { break };
        if entry.get_entry_type() != raft::eraftpb::EntryType::EntryNormal || entry.data.is_empty()
        {
            continue;
        }
        let command: Command = decode(&entry.data, "an entry", partition)?;
        for write in command.writes().iter().filter(|write| write.index == index) {
            match write.change {
                Change::Put(row) => rows.insert(write.key.to_vec(), row.to_vec()),
                Change::Delete => rows.remove(write.key),
                Change::Patch(_) => None,
            };
        }
    }
    Ok(rows.into_values().collect())
}

/// The first partition from `from` on that has rows. Keys from `0xff` on are the control plane's.
fn next_stored(store: &dyn Snapshot, from: PartitionId) -> storage::Result<Option<PartitionId>> {
    let (start, mut found) = (Prefix::partition(from), None);
    store.scan(start.bytes()..&[0xff][..], Order::Ascending, Reach::Disk, &mut |key, _| {
        found = key.first_chunk().map(|id| PartitionId(u64::from_be_bytes(*id)));
        ControlFlow::Break(())
    })?;
    Ok(found)
}

/// Returns a record to replace the whole log, if the log does not continue from the store.
fn reconcile(record: &mut Record, state: Option<State>) -> Option<Record> {
    let State { applied, members, .. } = state.unwrap_or_else(|| State::initial(record));
    if members.made_at() > record.members.made_at() {
        record.members = members;
    }
    if applied.index < record.truncated.index {
        return Some(record.blanked());
    }
    if record.position(applied.index) != Some(applied) {
        return Some(record.restarted_at(applied, record.members.clone()));
    }
    record.digested = record.digested.max(applied.index);
    record.commit = record.commit.max(applied.index);
    None
}

#[cfg(test)]
mod tests {
    use rookery_storage::{MemoryLog, MemoryStore, Storage, StorageOptions, StoreWrite};

    use super::*;

    #[test]
    fn rows_of_which_an_older_log_knows_nothing_are_erased() {
        let (log, store) = (MemoryLog::default(), MemoryStore::new(rookery_kv::cells::merge));
        let (orphan, mut rows) =
            (Prefix::partition(PartitionId(7)).then(b"\0row"), StoreBatch::default());
        let keys = [orphan.bytes(), b"\xffthe mirror's"];
        keys.iter().for_each(|key| rows.push(StoreWrite::Put { key, value: b"" }));
        store.write(rows).unwrap();
        StartupScan::take(&log, &store).unwrap();
        let is_kept = |key| store.snapshot().get(key, Reach::Disk).unwrap().is_some();
        assert_eq!(keys.map(is_kept), [false, true]);
    }

    #[test]
    fn half_a_snapshot_of_a_dropped_partition_does_not_outlive_a_restart() {
        let (log, store) = (MemoryLog::default(), MemoryStore::new(rookery_kv::cells::merge));
        let (partition, mut chunk) = (PartitionId(7), StoreBatch::default());
        let key = Prefix::partition(partition).then(b"\0row");
        chunk.push(StoreWrite::Put { key: key.bytes(), value: b"" });
        store.write(chunk).unwrap();
        let mut tombstone = Record::default();
        tombstone.standing = Standing::Dropped;
        log.write(tombstone.rewrite(partition).into()).unwrap();
        StartupScan::take(&log, &store).unwrap();
        assert_eq!(store.snapshot().get(key.bytes(), Reach::Disk).unwrap(), None);
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "it looks at the real disk (R7)")]
    fn a_purge_is_finished_after_a_crash_at_any_of_its_steps() {
        let (merge, disk, partition) =
            (rookery_kv::cells::merge, Default::default(), PartitionId(7));
        let options =
            StorageOptions { merge, salt: [9; 16], disk, memory_bytes: 64 << 20, cores: 1 };
        for steps in 0..3 {
            let directory = tempfile::tempdir().unwrap();
            let disk = Storage::create(directory.path(), options).unwrap();
            let (key, mut rows) =
                (Prefix::partition(partition).then(b"\0row"), StoreBatch::default());
            rows.push(StoreWrite::Put { key: key.bytes(), value: b"a secret" });
            disk.store.write(rows).and_then(|()| disk.store.flush()).unwrap();
            let mut tombstone = Record::default();
            tombstone.standing = Standing::Dropped;
            disk.log.write(tombstone.rewrite(partition).into()).unwrap();
            if steps > 0 {
                crate::Job(crate::job::Work::Erase(partition))
                    .run(&*disk.log, &*disk.store)
                    .unwrap();
            }
            if steps > 1 {
                disk.store.flush().unwrap();
                std::fs::remove_file(directory.path().join("store/to-shred")).unwrap();
            }
            let crashed = tempfile::tempdir().unwrap();
            let files =
                |of: &tempfile::TempDir, part| of.path().join(part).read_dir().unwrap().flatten();
            for part in ["log", "store"] {
                let copy = crashed.path().join(part);
                std::fs::create_dir(&copy).unwrap();
                files(&directory, part)
                    .for_each(|it| _ = std::fs::copy(it.path(), copy.join(it.file_name())));
            }
            let disk = Storage::open(crashed.path(), options).unwrap();
            disk.reserve.shred().unwrap();
            StartupScan::take(&*disk.log, &*disk.store).unwrap();
            disk.reserve.shred().unwrap();
            drop(disk);
            for bytes in files(&crashed, "store").flat_map(|it| std::fs::read(it.path())) {
                assert!(!String::from_utf8_lossy(&bytes).contains("secret"), "after {steps} steps");
            }
        }
    }

    /// The replica may have moved away since, and then no snapshot would ever replace them.
    #[test]
    fn rows_that_are_older_than_the_log_reaches_are_erased() {
        let (log, store) = (MemoryLog::default(), MemoryStore::new(rookery_kv::cells::merge));
        let (partition, mut rows) = (PartitionId(7), StoreBatch::default());
        let key = Prefix::partition(partition).then(b"\0row");
        rows.push(StoreWrite::Put { key: key.bytes(), value: b"" });
        store.write(rows).unwrap();
        let truncated = Record::at(crate::Position { term: 2, index: 9 }, Default::default());
        log.write(truncated.rewrite(partition).into()).unwrap();
        assert!(StartupScan::take(&log, &store).unwrap().records[0].1.is_blank());
        assert_eq!(store.snapshot().get(key.bytes(), Reach::Disk).unwrap(), None);
    }
}
