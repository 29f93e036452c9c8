//! Turning committed entries into writes to the store.
//!
//! APPLY-1. Rows and the [`State`] that counts them go in one batch, so a crash leaves the store at an
//!          entry's edge, and the log replays from there.
//! APPLY-2. Publishing staged runs is the exception: it takes many batches, and the state comes last.
//!          A replay gives the same rows, since the runs are dropped only together with that last write,
//!          and nobody sees it half done, since views are taken only between jobs. But it may find an
//!          index emptied, so replicas need not agree on which runs they adopt, then or later.
//! APPLY-3. A run is not copied into an index that is empty. The index adopts it where it lies, so a
//!          bulk load, a new index or a rewritten table is written once and published at no cost.
//! APPLY-4. Applying an ordinary commit reads no row, so a follower's cache holds nothing for it.

use std::hash::{BuildHasher, Hash};
use std::ops::ControlFlow;

use rookery_kv::IndexId;
use rookery_layout::PartitionId;

use rookery_storage::{self as storage, Entry, Order, Reach, Store, StoreBatch, StoreWrite};
use rustc_hash::FxBuildHasher;

use crate::repartition::fold::write_through;
use crate::rows::backlog::kept_rows;
use crate::rows::state::{Prefix, decode};
use crate::{Change, Command, Commit, Position, RunId, State};

const PUBLISH_BATCH_BYTES: usize = 1 << 20;
/// Such entries go to the store one by one, since the commits of all partitions wait for each write.
const LARGE_ENTRY_BYTES: usize = 32 << 10;

pub(crate) struct Applier<'a> {
    pub partition: PartitionId,
    pub state: State,
    pub store: &'a dyn Store,
    pub batch: &'a mut StoreBatch,
}

impl Applier<'_> {
    /// Leaves the last writes in `batch`, and returns how many entries held a command. It stops before one
    /// whose files are not here (LOAD-3).
    pub fn apply(&mut self, entries: &[Entry]) -> storage::Result<usize> {
        let mut commands = 0;
        for entry in entries {
            if entry.data.len() >= LARGE_ENTRY_BYTES && self.batch.size_bytes() >= LARGE_ENTRY_BYTES
            {
                self.write_out()?;
            }
            let (Position { term, index }, partition) = (self.state.applied, self.partition);
            assert_eq!(entry.index, index + 1, "APPLY-1: a gap in {partition}");
            assert!(entry.term >= term, "APPLY-1: the terms of {partition} go back");
            if entry.term > self.state.applied.term {
                let orphans = self.state.staged.iter().filter(|(_, pinned)| !**pinned);
                self.unstage(&orphans.map(|(&run, _)| run).collect::<Vec<_>>());
                self.discard_files_before(entry.term)?;
            }
            if Command::loads(entry) {
                if !self.load(entry)? {
                    break;
                }
                commands += 1;
                continue;
            }
            self.state.members.follow(entry);
            let is_normal = entry.get_entry_type() == raft::eraftpb::EntryType::EntryNormal;
            if is_normal && !entry.data.is_empty() {
                let command: Command<'_> = decode(&entry.data, "an entry", self.partition)?;
                if command.commit().is_some_and(Commit::changes_content) {
                    self.state.revision = revision_after((entry.term, entry.index), &entry.data);
                }
                let kept = kept_rows(&command);
                self.command(command)?;
                self.keep(entry.index, kept);
                commands += 1;
            }
            self.state.applied = Position { term: entry.term, index: entry.index };
        }
        self.state.write(self.partition, self.batch);
        Ok(commands)
    }

    pub fn command(&mut self, command: Command<'_>) -> storage::Result<()> {
        match command {
            Command::Commit(commit) => self.commit(&commit)?,
            Command::CommitAt(timestamp, commit) => {
                self.commit(&commit)?;
                self.state.timestamp = self.state.timestamp.max(timestamp);
            }
            Command::Checksum(_) | Command::Remark(_) => {}
            Command::Load { .. } => unreachable!("it is applied with its entry"),
            Command::Fold { index, end } => self.fold(index, end.map(|end| &end[..]))?,
            Command::Fill(fill) => self.fill(&fill)?,
            Command::FillFile(at, step) => self.fill_file(at, &step)?,
            Command::Stage { run, writes } => {
                self.state.staged.insert(run, false);
                let mut buffer = Vec::new();
                for writes in writes.chunk_by(|one, next| one.index == next.index) {
                    let prefix = self.rows().run(run).index(writes[0].index);
                    for write in writes.iter().filter(|it| !it.is_recorded()) {
                        push(self.batch, &prefix, write.key, write.change.to_staged(&mut buffer));
                    }
                }
            }
        }
        Ok(())
    }

    /// Gives the store all earlier entries, for one that has to read it.
    pub fn write_out(&mut self) -> storage::Result<()> {
        self.state.write(self.partition, self.batch);
        self.store.write(std::mem::take(self.batch))
    }

    fn commit(&mut self, commit: &Commit<'_>) -> storage::Result<()> {
        if !commit.runs.is_empty() {
            self.write_out()?;
            commit.runs.iter().try_for_each(|&run| self.publish(run))?;
        }
        for write in commit.writes.iter().filter(|it| !it.is_recorded()) {
            let prefix = self.state.prefix(self.partition, write.index);
            push(self.batch, &prefix, write.key, write.change);
            if let Some(overlay) = self.overlay(write.index) {
                write_through(self.batch, &overlay, write.key, write.change);
            }
        }
        self.note_writes(&commit.writes);
        for &(index, growth) in &commit.growth {
            let size = self.state.sizes.entry(index).or_default();
            size.rows += growth.rows;
            size.bytes += growth.bytes;
            // Keys expire that an earlier build never counted.
            if index == IndexId::IDEMPOTENCY_KEYS {
                (size.rows, size.bytes) = (size.rows.max(0), size.bytes.max(0));
            }
        }
        for &index in &commit.discards {
            self.discard(index);
            self.note_replacement(index);
        }
        self.state.schema.0 += u64::from(commit.changes_schema);
        self.state.tally += commit.tally;
        self.state.staged.extend(commit.pins.iter().map(|&run| (run, true)));
        self.unstage(&commit.drops);
        self.take_shadow_step(&commit.writes)
    }

    pub fn discard(&mut self, index: IndexId) {
        let prefix = self.state.prefix(self.partition, index);
        // A shadow counts what arrives less what leaves, and rows that have left lie under an overlay.
        let size = self.state.sizes.remove(&index);
        let holds_rows =
            self.erase_overlay(index) || size.is_some_and(|it| it.rows != 0 || index.is_shadow());
        let was_adopted = !index.is_shadow() && self.state.adopted.remove(&index).is_some();
        // Range tombstones slow every read, so an index that is empty gets none.
        if was_adopted || holds_rows {
            prefix.erase(self.batch);
        }
        if let Some(shadowing) = self.state.noting().filter(|_| index.is_shadow() && holds_rows) {
            self.rows().pages(shadowing.run, index.live()).erase(self.batch); // PAGE-4
        }
    }

    fn publish(&mut self, run: RunId) -> storage::Result<()> {
        let whole = self.rows().run(run);
        let mut rest = whole.bytes().to_vec();
        while let Some(key) = self.first_key(&rest, &whole.end())? {
            let id =
                key[whole.bytes().len()..].first_chunk().expect("a staged key names its index");
            let index = IndexId(u32::from_be_bytes(*id));
            let (staged, committed) =
                (whole.clone().index(index), self.state.prefix(self.partition, index));
            let may_adopt = !index.is_shadow() && self.overlay(index).is_none(); // OVERLAY-4
            if may_adopt && self.first_key(committed.bytes(), &committed.end())?.is_none() {
                self.state.adopted.insert(index, run);
                self.note_replacement(index);
            } else {
                self.copy(&staged, &committed, index)?;
                staged.erase(self.batch);
            }
            rest = staged.end();
        }
        self.state.staged.remove(&run);
        Ok(())
    }

    fn first_key(&self, start: &[u8], end: &[u8]) -> storage::Result<Option<Vec<u8>>> {
        let mut first = None;
        self.store.snapshot().scan(start..end, Order::Ascending, Reach::Disk, &mut |key, _| {
            first = Some(key.to_vec());
            ControlFlow::Break(())
        })?;
        Ok(first)
    }

    fn copy(&self, staged: &Prefix, committed: &Prefix, index: IndexId) -> storage::Result<()> {
        let (changed, overlay) = (self.changed_keys(index), self.overlay(index));
        let (mut batch, mut written) = (StoreBatch::default(), Ok(()));
        let keys = staged.bytes()..&staged.end();
        self.store.snapshot().scan(keys, Order::Ascending, Reach::Disk, &mut |key, value| {
            let key = &key[staged.bytes().len()..];
            let change = Change::from_staged(value);
            push(&mut batch, committed, key, change);
            changed.iter().for_each(|changed| push(&mut batch, changed, key, self.note(change)));
            overlay.iter().for_each(|overlay| write_through(&mut batch, overlay, key, change));
            if batch.size_bytes() >= PUBLISH_BATCH_BYTES {
                written = self.store.write(std::mem::take(&mut batch));
            }
            if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        written?;
        self.store.write(batch)
    }

    fn unstage(&mut self, runs: &[RunId]) {
        for &run in runs {
            self.state.staged.remove(&run);
            self.rows().run(run).erase(self.batch);
        }
    }

    pub fn rows(&self) -> Prefix {
        Prefix::rows(self.partition, self.state.generation)
    }
}

/// A count would come round again once commits have been given up with a disk. So may an entry's place,
/// where all replicas were put back to snapshots, but hardly with the same contents.
pub(crate) fn revision_after(place: impl Hash, command: &[u8]) -> u64 {
    FxBuildHasher.hash_one((place, command))
}

pub(crate) fn push(batch: &mut StoreBatch, prefix: &Prefix, key: &[u8], change: Change<'_>) {
    batch.push_under(
        prefix.bytes(),
        match change {
            Change::Put(value) => StoreWrite::Put { key, value },
            Change::Patch(patch) => StoreWrite::Merge { key, patch },
            Change::Delete => StoreWrite::Delete { key },
        },
    );
}

#[cfg(test)]
mod tests {
    use rookery_runtime::format;
    use rookery_storage::MemoryStore;

    use super::*;
    use crate::Write;

    /// The revision after one commit at each of these terms and with each of these keys.
    fn revision(commits: &[(u64, &[u8])]) -> u64 {
        let (store, mut batch) = (MemoryStore::new(rookery_kv::cells::merge), Default::default());
        let (partition, state) = (PartitionId(1), State::default());
        let mut applier = Applier { partition, state, store: &store, batch: &mut batch };
        for (index, &(term, key)) in (1..).zip(commits) {
            let writes = vec![Write { index: IndexId::FIRST_USER, key, change: Change::Delete }];
            let data = format::encode(&Command::Commit(Commit { writes, ..Commit::default() }));
            applier.apply(&[Entry { term, index, data: data.into(), ..Entry::default() }]).unwrap();
        }
        applier.state.revision
    }

    #[test]
    fn a_commit_in_the_place_of_one_that_was_given_up_has_another_revision() {
        let given_up = revision(&[(1, b"first"), (1, b"before")]);
        assert_eq!(given_up, revision(&[(1, b"first"), (1, b"before")]));
        assert_ne!(given_up, revision(&[(1, b"first"), (9, b"before")]));
        assert_ne!(given_up, revision(&[(1, b"first"), (1, b"after")]));
    }

    /// APPLY-2.
    #[test]
    fn a_replay_adopts_a_run_that_has_emptied_its_index() {
        let (partition, index, run) = (PartitionId(1), IndexId::FIRST_USER, RunId(1));
        let writes = |change| vec![Write { index, key: b"key", change }];
        let commands = [
            Command::Commit(Commit { writes: writes(Change::Put(&[])), ..Commit::default() }),
            Command::Stage { run, writes: writes(Change::Delete) },
            Command::Commit(Commit { runs: vec![run], ..Commit::default() }),
        ];
        let entry = |(index, command)| Entry {
            term: 1,
            index,
            data: format::encode(command).into(),
            ..Entry::default()
        };
        let entries = Vec::from_iter((1..).zip(&commands).map(entry));
        let store = MemoryStore::new(rookery_kv::cells::merge);
        // The last batch is never written, as in a crash.
        let adopts = || {
            let state = State::read(partition, &*store.snapshot()).unwrap().unwrap_or_default();
            let (rest, mut batch) = (&entries[state.applied.index as usize..], Default::default());
            let mut applier = Applier { partition, state, store: &store, batch: &mut batch };
            applier.apply(rest).unwrap();
            applier.state.adopted.contains_key(&index)
        };
        assert_eq!([adopts(), adopts()], [false, true]);
    }
}
