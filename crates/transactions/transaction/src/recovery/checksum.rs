//! A partition's part in comparing its replicas: the checksum of a slice, and the record of the checks.
//!
//! A checksum covers what a reader would find, and not where the store keeps it. It leaves out shadows
//! and staged runs, which are covered once they have become rows.

use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{self as kv, Direction, IndexId, KeyRange};
use rookery_layout::PartitionId;
use rookery_multiraft::{Command, Position, Space, View, index_at_rest};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{NodeId, UnixMicros};
use rookery_storage::{self as storage, Log, Reach, Store};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::commit::outcome::decode;
use crate::leader::OnApply;
use crate::{IndexKey, Leader};

/// Its one row is the [`Checks`].
const CHECKS: IndexId = IndexId(12);
/// What a row costs to read besides its bytes. Replicas must agree on it, so it belongs to the format.
const ROW_OVERHEAD_BYTES: usize = 64;
/// The term of a difference that the pass under way has yet to find again.
const UNCONFIRMED: u64 = 0;

/// How the checks of a partition stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checks {
    pub pass: Option<Pass>,
    /// When the last pass ended.
    pub ended_at: UnixMicros,
    /// The [`Leader::activity`] at the last slice.
    pub activity: u64,
    /// The latest for each set of replicas, and that of a move.
    pub differences: Vec<Difference>,
}

/// A check of all of a partition's rows that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub next: IndexKey,
    pub is_ordered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Difference {
    /// With those that the majority disagrees with, or all if there is no majority.
    Replicas { at: Position, nodes: Vec<NodeId> },
    /// What a move had copied was not what its source held.
    Copy { index: IndexId },
}

impl Checks {
    /// It blocks.
    pub fn read(view: &View) -> kv::Result<Checks> {
        let row = view.get(Space::Committed(CHECKS), &[], Reach::DiskInPassing);
        row.map_err(crate::reading::read::disk_error)?
            .map_or(Ok(Checks::default()), |row| decode(&row))
    }

    /// As they will be once the replica's log is applied, since a crash may have set its store back. It blocks.
    pub fn at_rest(partition: PartitionId, log: &dyn Log, store: &dyn Store) -> kv::Result<Checks> {
        let rows = index_at_rest(partition, CHECKS, log, store)
            .map_err(crate::reading::read::disk_error)?;
        rows.first().map_or(Ok(Checks::default()), |row| decode(row))
    }

    /// `None` if that would take the disk.
    pub fn in_memory(view: &View) -> Option<Checks> {
        let row = view.get(Space::Committed(CHECKS), &[], Reach::Memory).ok()?;
        row.map_or(Some(Checks::default()), |row| decode(&row).ok())
    }

    /// As the store has them. It blocks.
    pub fn stored(partition: PartitionId, store: &dyn Store) -> kv::Result<Checks> {
        let view = View::at_rest(partition, store).map_err(crate::reading::read::disk_error)?;
        view.as_ref().map_or(Ok(Checks::default()), Checks::read)
    }

    fn dissenters(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        self.differences.iter().filter_map(|it| match it {
            Difference::Replicas { nodes, .. } => Some(nodes),
            Difference::Copy { .. } => None,
        })
    }

    /// The nodes whose replicas were found to differ. A slice without a majority says less than one with.
    pub fn accused(&self) -> Vec<NodeId> {
        let fewest = self.dissenters().map(Vec::len).min();
        self.dissenters().filter(|it| Some(it.len()) == fewest).flatten().copied().collect()
    }

    /// Some replica is accused, and the others have yet to be compared to the end.
    pub fn is_urgent(&self) -> bool {
        self.pass.is_some() && self.dissenters().next().is_some()
    }

    /// An ordered pass goes on as one that is not, whose end no release takes for an acquittal.
    pub fn accuse(&mut self, at: Position, mut nodes: Vec<NodeId>, voters: &[NodeId]) {
        let is_first = self.pass.as_mut().is_some_and(|it| std::mem::take(&mut it.is_ordered));
        nodes.sort();
        self.differences.retain_mut(|it| {
            let Difference::Replicas { at, nodes: known } = it else { return true };
            if is_first {
                at.term = UNCONFIRMED;
            }
            *known != nodes && known.iter().all(|it| voters.contains(it))
        });
        self.differences.push(Difference::Replicas { at, nodes });
    }

    /// Once all its slices have been compared.
    pub fn end_pass(&mut self, now: UnixMicros) {
        let acquits_all = self.pass.take().is_some_and(|it| it.is_ordered);
        let is_unconfirmed = |it: &Difference| matches!(it, Difference::Replicas { at, .. } if at.term == UNCONFIRMED);
        self.differences.retain(|it| !acquits_all && !is_unconfirmed(it));
        self.ended_at = now;
    }

    pub fn note(&mut self, difference: Difference) {
        self.differences
            .retain(|it| std::mem::discriminant(it) != std::mem::discriminant(&difference));
        self.differences.push(difference);
    }
}

impl Pass {
    pub fn new(is_ordered: bool) -> Pass {
        Pass { next: (IndexId(0), Vec::new().into()), is_ordered }
    }
}

/// The checksum of one slice of a view, as far as it has been read.
pub struct Slice {
    view: View,
    hasher: Box<Xxh3Default>,
    next: Option<IndexKey>,
    bytes: usize,
    bytes_max: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub at: Position,
    pub hash: u128,
    /// Where the next slice begins, unless this was the last.
    pub next: Option<IndexKey>,
    pub bytes: usize,
}

impl Slice {
    /// It ends with the row that takes it to `bytes_max`, so at the same row in views that are alike.
    pub fn new(view: View, start: IndexKey, bytes_max: usize) -> Slice {
        let mut hasher = Box::new(Xxh3Default::new());
        hasher.update(&view.state.replicated_part());
        Slice { view, hasher, next: Some(start), bytes: 0, bytes_max }
    }

    /// Reads about `step_bytes` more. It blocks.
    pub fn extend(&mut self, step_bytes: usize) -> storage::Result<()> {
        let until = self.bytes_max.min(self.bytes + step_bytes);
        while let Some((index, start)) = self.next.take_if(|_| self.bytes < until) {
            let (space, range) =
                (Space::Committed(index), KeyRange { start: start.into_vec(), end: None });
            self.view.visit(
                space,
                &range,
                Direction::Forward,
                Reach::DiskInPassing,
                |key, row| {
                    if self.bytes >= until {
                        self.next = Some((index, key.to_vec().into()));
                        return ControlFlow::Break(());
                    }
                    let header =
                        u128::from(index.0) << 96 | (key.len() as u128) << 64 | row.len() as u128;
                    [&header.to_le_bytes(), key, row]
                        .iter()
                        .for_each(|part| self.hasher.update(part));
                    self.bytes += key.len() + row.len() + ROW_OVERHEAD_BYTES;
                    ControlFlow::Continue(())
                },
            )?;
            if self.next.is_none() {
                self.next =
                    self.view.next_index(IndexId(index.0 + 1))?.map(|it| (it, Vec::new().into()));
            }
        }
        Ok(())
    }

    /// `None` until all of it has been read.
    pub fn checksum(&self) -> Option<Checksum> {
        let (at, hash) = (self.view.state.applied, self.hasher.digest128());
        let is_whole = self.next.is_none() || self.bytes >= self.bytes_max;
        is_whole.then(|| Checksum { at, hash, next: self.next.clone(), bytes: self.bytes })
    }
}

impl Leader {
    /// It changes whenever the tenant has written here, or has committed a transaction anchored here.
    pub fn activity(&self) -> u64 {
        self.state().revision.wrapping_add(self.tally().committed)
    }

    /// Those that no comparison has accused, or all if it has accused all.
    pub async fn sound_voters(&self) -> kv::Result<Vec<NodeId>> {
        let (partition, store) = (self.partition(), self.store.clone());
        let accused = match Checks::in_memory(&View::new(partition, self.state(), store.snapshot()))
        {
            Some(checks) => checks.accused(),
            None => self.env.offload(move || Checks::stored(partition, &*store)).await?.accused(),
        };
        let sound = Vec::from_iter(self.voters().into_iter().filter(|it| !accused.contains(it)));
        Ok(if sound.is_empty() { self.voters() } else { sound })
    }

    /// Has every replica keep its view at one entry, and returns that entry's id.
    pub async fn propose_checksum(&self) -> kv::Result<u64> {
        let id = self.unique_id()?;
        let command = format::encode_in(Format::FIVE, &Command::Checksum(id));
        let applied = self.propose_locked(&mut *self.lock()?, command, OnApply::Nothing);
        applied.await.map(|()| id).map_err(|_| kv::Error::LeaderLost)
    }

    pub async fn change_checks(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Checks),
    ) -> kv::Result<Checks> {
        let mut transaction = self.begin(None)?;
        let before: Checks = transaction.lock_record(CHECKS, &[]).await?.unwrap_or_default();
        let mut checks = before.clone();
        change(&mut checks);
        if checks != before {
            transaction.put_record(CHECKS, &[], &checks);
        }
        transaction.commit(None).await?;
        if checks.differences != before.differences {
            // A node looks for differences in the replicas that have applied such an entry.
            self.propose_checksum().await?;
        }
        Ok(checks)
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;
    use rookery_storage::{MemoryStore, Store, StoreBatch, StoreWrite};

    use super::*;

    /// The hash of each slice of a replica with these rows, if it is read in steps of this size.
    fn hashes(rows: &[(u32, &str, &str)], step_bytes: usize) -> Vec<u128> {
        let (store, mut batch) = (MemoryStore::new(kv::cells::merge), StoreBatch::default());
        let view =
            |store: &MemoryStore| View::new(PartitionId(1), Arc::default(), store.snapshot());
        for (index, key, row) in rows {
            let key =
                [&view(&store).keys().start[..], &index.to_be_bytes(), key.as_bytes()].concat();
            batch.push(StoreWrite::Put { key: &key, value: row.as_bytes() });
        }
        store.write(batch).unwrap();
        let (mut next, mut hashes) = (Some(Pass::new(true).next), Vec::new());
        while let Some(start) = next {
            let mut slice = Slice::new(view(&store), start, 2 * ROW_OVERHEAD_BYTES);
            while slice.checksum().is_none() {
                slice.extend(step_bytes).unwrap();
            }
            let checksum = slice.checksum().unwrap();
            hashes.push(checksum.hash);
            next = checksum.next;
        }
        hashes
    }

    #[test]
    fn slices_cover_every_row_and_do_not_depend_on_their_steps() {
        let overflow = IndexId(20).overflow().0;
        let rows =
            [(0, "", "a"), (20, "b", "c"), (20, "bb", ""), (20, "d", "e"), (overflow, "f", "g")];
        let whole = hashes(&rows, 1);
        assert_eq!((whole.len(), &whole), (3, &hashes(&rows, 1000)));
        for (at, (index, key, row)) in rows.into_iter().enumerate() {
            for other in
                [(index + 1, key, row), (index, "c", row), (index, key, "x"), (index, row, key)]
            {
                let mut rows = rows;
                rows[at] = other;
                assert_ne!(hashes(&rows, 1), whole, "{other:?}");
            }
        }
    }
}
