//! A partition's part in the transactions that bring its tenant's shadows up to date.
//!
//! Each such transaction first *enters* the move, which locks one record here. That lock stands for
//! all the shadows, so their rows need none. The tenant's own rows are read without locks too: one
//! that changes afterwards is noted again (SHADOW-1). All rows here are as they are stored (OVERFLOW-5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{self as kv, Access, Direction, IndexId, IndexSize, KeyRange, Sees};
use rookery_multiraft::{ShadowStep, Shadowing, Space, View};
use rookery_storage::{self as storage, Reach};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::LocalTransaction;
use crate::buffer::Pending;
use crate::locks::LockRequest;
use crate::overflow::{assembled_bytes, has_pointers, piece_keys, whole_bytes};
use crate::read::{BATCH_ROWS_MAX, disk_error};

pub(crate) const STEP: &[u8] = b"";
const PROGRESS: &[u8] = b"progress";
/// No cursor has this key.
const COMPARISON: &[u8] = b"";

/// An answer with keys or rows ends once it has this much.
const ANSWER_BYTES_MAX: usize = 1 << 20;
const COUNTED_AT_ONCE_MAX: usize = 4096;
const LOOKUP_THREADS_MAX: usize = 8;
const LOOKUPS_PER_THREAD_MIN: usize = 512;

pub type IndexKey = (IndexId, ByteBuf);

/// What happened at one partition in one round.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    pub written: BTreeSet<IndexId>,
    pub replaced: BTreeSet<IndexId>,
    /// About how many rows each of the tenant's indexes has here now. One that was replaced has none
    /// only if the store says so.
    pub rows: BTreeMap<IndexId, u64>,
}

impl LocalTransaction {
    /// At the home: locks and reads what was last recorded of the tenant's latest move.
    pub async fn move_progress<T: DeserializeOwned>(&mut self) -> kv::Result<Option<T>> {
        self.lock_record(Shadowing::RECORDS, PROGRESS).await
    }

    pub fn set_move_progress(&mut self, progress: &impl Serialize) {
        self.put_record(Shadowing::RECORDS, PROGRESS, progress);
    }

    /// At the home: locks and reads how far the move's shadows have been compared. That ends with the move.
    pub async fn move_comparison<T: DeserializeOwned>(&mut self) -> kv::Result<Option<T>> {
        self.lock_record(Shadowing::CURSORS, COMPARISON).await
    }

    /// It needs format 5.
    pub fn set_move_comparison(&mut self, comparison: &impl Serialize) {
        self.put_record(Shadowing::CURSORS, COMPARISON, comparison);
    }

    /// The record is written even for no step, since a new leader takes only write locks again (COMMIT-1).
    pub async fn enter_move(&mut self) -> kv::Result<Option<Shadowing>> {
        let view =
            self.acquire(LockRequest::key(Shadowing::RECORDS, STEP, Access::EXCLUSIVE)).await?;
        self.set_shadow_step(&ShadowStep::Continue);
        Ok(view.state.shadowing)
    }

    pub fn set_shadow_step(&mut self, step: &ShadowStep) {
        self.put_record(Shadowing::RECORDS, STEP, step);
    }

    pub async fn changes(&mut self, round: u32) -> kv::Result<Changes> {
        let view = self.peek()?;
        let rows = view.state.index_sizes().into_iter().map(|it| (it.0, it.1.rows.max(0) as u64));
        let mut changes = Changes { rows: rows.collect(), ..Changes::default() };
        let list = move || {
            let mut rest = KeyRange::prefixed(&round.to_be_bytes());
            while let Some(key) = changed(&view, &rest, 1)?.0.pop() {
                let index = IndexId(u32::from_be_bytes(key[4..8].try_into().expect("four bytes")));
                match key == Shadowing::replacement_key(round, index) {
                    true => changes.replaced.insert(index),
                    false => changes.written.insert(index),
                };
                rest.start = Shadowing::replacement_key(round, IndexId(index.0 + 1)).into();
            }
            for &index in &changes.replaced {
                let (space, forward) = (Space::Committed(index), Direction::Forward);
                if changes.rows.get(&index).is_none_or(|&rows| rows == 0)
                    && !view.scan(space, &KeyRange::ALL, forward, 1, Reach::Disk)?.0.is_empty()
                {
                    changes.rows.insert(index, 1);
                }
            }
            Ok(changes)
        };
        self.leader.env.offload(list).await.map_err(disk_error)
    }

    /// The keys that were written in a round, index by index, from `start` in the first of them.
    /// Also says whether those are all.
    pub async fn changed_keys(
        &mut self,
        round: u32,
        indexes: Vec<IndexId>,
        mut start: Vec<u8>,
        keys_max: usize,
    ) -> kv::Result<(Vec<IndexKey>, bool)> {
        let view = self.peek()?;
        let list = move || {
            let (mut keys, mut bytes) = (Vec::new(), 0);
            for index in indexes {
                let (start, keys_max) = (std::mem::take(&mut start), keys_max - keys.len());
                let (found, is_complete) = written(&view, (round, index), start, keys_max)?;
                bytes += found.iter().map(Vec::len).sum::<usize>();
                keys.extend(found.into_iter().map(|key| (index, ByteBuf::from(key))));
                if !is_complete || bytes >= ANSWER_BYTES_MAX {
                    return Ok((keys, false));
                }
            }
            Ok((keys, true))
        };
        self.leader.env.offload(list).await.map_err(disk_error)
    }

    /// How many keys have been written in a round, in each of `indexes`.
    pub async fn count_changed_keys(
        &mut self,
        round: u32,
        indexes: Vec<IndexId>,
    ) -> kv::Result<Vec<usize>> {
        let view = self.peek()?;
        let count = move |index| {
            let mut rest = KeyRange::prefixed(&Shadowing::changed_keys_prefix(round, index));
            let mut count = 0;
            loop {
                let (found, is_complete) = changed(&view, &rest, COUNTED_AT_ONCE_MAX)?;
                count += found.len();
                match found.last().filter(|_| !is_complete) {
                    Some(last) => rest.start = KeyRange::successor(last),
                    None => return storage::Result::Ok(count),
                }
            }
        };
        let count_all = move || indexes.into_iter().map(count).collect::<storage::Result<_>>();
        self.leader.env.offload(count_all).await.map_err(disk_error)
    }

    /// The rows of the first of `keys`, as many as fit in an answer. One that is larger than an
    /// answer by itself is read only if it is the first, and that `is_needed`.
    pub async fn read_rows(
        &mut self,
        keys: &[IndexKey],
        is_needed: bool,
    ) -> kv::Result<Vec<Option<Vec<u8>>>> {
        let stored = self.look_up(keys, Some, |row| row.as_ref().map_or(0, Vec::len)).await?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for ((index, key), row) in keys.iter().zip(stored) {
            let row = match row {
                Some(row) => row,
                None => self.get_unlocked(*index, key).await?,
            };
            let row_bytes = row.as_deref().map_or(0, whole_bytes);
            if row_bytes >= ANSWER_BYTES_MAX && !(is_needed && rows.is_empty()) {
                break;
            }
            bytes += row_bytes;
            rows.push(row);
            if bytes >= ANSWER_BYTES_MAX {
                break;
            }
        }
        Ok(rows)
    }

    pub async fn read_pieces(&mut self, keys: &[IndexKey]) -> kv::Result<Vec<Option<ByteBuf>>> {
        let mut pieces = Vec::with_capacity(keys.len());
        for (index, key) in keys {
            pieces.push(self.get_unlocked(*index, key).await?.map(ByteBuf::from));
        }
        Ok(pieces)
    }

    /// Which of `keys` have rows.
    pub async fn has_rows(&mut self, keys: &[IndexKey]) -> kv::Result<Vec<bool>> {
        let stored = self.look_up(keys, |_| true, |_| 0).await?;
        let mut has = Vec::with_capacity(keys.len());
        for ((index, key), found) in keys.iter().zip(stored) {
            has.push(match found {
                Some(found) => found,
                None => self.get_unlocked(*index, key).await?.is_some(),
            });
        }
        Ok(has)
    }

    /// Reads the store on other threads, until what is kept of the rows fills an answer. It gives
    /// `None` for a key that the store cannot answer alone, for this transaction's writes.
    async fn look_up<T: Default + Send + 'static>(
        &mut self,
        keys: &[IndexKey],
        keep: fn(Vec<u8>) -> T,
        size_bytes: fn(&T) -> usize,
    ) -> kv::Result<Vec<Option<T>>> {
        let view = self.peek()?;
        let reader = self.reader(&view, Sees::Everything);
        let is_plain = |index: IndexId| !reader.layers.iter().any(|it| it.writes_to(index));
        let look = |keys: &[IndexKey]| {
            let plain = keys.iter().map(|it| is_plain(it.0).then(|| it.clone()));
            let (view, keys) = (view.clone(), Vec::from_iter(plain));
            self.leader.env.offload(move || {
                let (mut found, mut bytes) = (Vec::new(), 0);
                for key in keys {
                    let get = |(index, key): IndexKey| {
                        view.get(Space::Committed(index), &key, Reach::Disk)
                    };
                    let kept = key.map(get).transpose()?.map(|it| it.map(keep).unwrap_or_default());
                    bytes += kept.as_ref().map_or(0, size_bytes);
                    found.push(kept);
                    if bytes >= ANSWER_BYTES_MAX {
                        break;
                    }
                }
                storage::Result::Ok(found)
            })
        };
        let parts =
            keys.chunks(keys.len().div_ceil(LOOKUP_THREADS_MAX).max(LOOKUPS_PER_THREAD_MIN));
        let mut all = Vec::with_capacity(keys.len());
        for (asked, found) in Vec::from_iter(parts.map(|part| (part.len(), look(part)))) {
            let found = found.await.map_err(disk_error)?;
            let is_cut_short = found.len() < asked;
            all.extend(found);
            if is_cut_short {
                break;
            }
        }
        Ok(all)
    }

    async fn get_unlocked(&mut self, index: IndexId, key: &[u8]) -> kv::Result<Option<Vec<u8>>> {
        self.staging.await_index(index).await?;
        let view = self.acquire(LockRequest::key(index, key, Access::UNLOCKED)).await?;
        self.reader(&view, Sees::Everything).get_inline(index, key).await
    }

    /// Gives each of some different keys of shadows this row, or none. It deletes the pieces of the
    /// former rows, and those of the new ones must follow.
    pub async fn assign(
        &mut self,
        keys: &[IndexKey],
        rows: Vec<Option<ByteBuf>>,
    ) -> kv::Result<()> {
        let (mut rest, mut rows) = (keys, rows.into_iter());
        while !rest.is_empty() {
            for old in self.read_rows(rest, true).await? {
                let (index, key) = rest.split_off_first().expect("it was asked for");
                let new = rows.next().expect("each key has one").map(ByteBuf::into_vec);
                for (_, piece) in piece_keys(*index, key, old.as_deref().unwrap_or_default()) {
                    self.write_piece(*index, piece.into_vec(), Pending::Delete).await?;
                }
                if old != new {
                    self.replace(*index, key, old.as_deref(), new).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives shadows these pieces, or deletes them.
    pub async fn assign_pieces(
        &mut self,
        pieces: impl Iterator<Item = (IndexKey, Option<ByteBuf>)>,
    ) -> kv::Result<()> {
        for ((index, key), piece) in pieces {
            let write = piece.map_or(Pending::Delete, |it| Pending::Put(it.into_vec()));
            self.write_piece(index.shadow(), key.into_vec(), write).await?;
        }
        Ok(())
    }

    /// It leaves alone the pieces that either row points to.
    pub(crate) async fn replace(
        &mut self,
        index: IndexId,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<Vec<u8>>,
    ) -> kv::Result<()> {
        if new.as_deref().is_some_and(has_pointers) {
            // Their bytes count with the row's. This only makes the overflow index known.
            self.buffer.statement().grow(index.overflow(), IndexSize { rows: 1, bytes: 0 });
        }
        let bytes = |row: Option<&[u8]>| {
            row.map_or(0, |it| key.len() + assembled_bytes(it).unwrap_or(it.len())) as i64
        };
        let rows = i64::from(new.is_some()) - i64::from(old.is_some());
        let growth = IndexSize { rows, bytes: bytes(new.as_deref()) - bytes(old) };
        let (claim, old) =
            (LockRequest::key(index, key, Access::UNLOCKED), old.unwrap_or_default());
        self.write(claim, (key, old), new.map_or(Pending::Delete, Pending::Put), growth).await
    }

    /// Deletes and returns rows of shadows whose keys start with one of `prefixes`, as many as fit
    /// in an answer, and about `rows_max` at most. The prefixes are in order, and it goes on `after` the
    /// last key that was taken, or each call would read through the deletes of all before it.
    /// Their pieces stay, for the caller to read and then delete.
    pub async fn take_prefixed(
        &mut self,
        prefixes: &[IndexKey],
        after: Option<IndexKey>,
        rows_max: usize,
    ) -> kv::Result<Vec<(IndexKey, ByteBuf)>> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        for &(index, ref prefix) in prefixes {
            let mut rest = KeyRange::prefixed(prefix);
            match &after {
                Some((last_index, _)) if index < *last_index => continue,
                Some((last_index, last)) if index == *last_index => {
                    rest.start = rest.start.max(KeyRange::successor(last));
                }
                _ => {}
            }
            while !rest.is_empty() && bytes < ANSWER_BYTES_MAX && taken.len() < rows_max {
                self.staging.await_index(index).await?;
                let view = self.acquire(LockRequest::key(index, prefix, Access::UNLOCKED)).await?;
                let reader = self.reader(&view, Sees::Everything);
                let batch =
                    reader.scan_inline(index, &rest, Direction::Forward, BATCH_ROWS_MAX).await?;
                batch.take_from(&mut rest, Direction::Forward);
                for (key, row) in batch.rows {
                    bytes += key.len() + whole_bytes(&row);
                    self.replace(index, &key, Some(&row), None).await?;
                    taken.push(((index, key.into()), row.into()));
                }
            }
        }
        Ok(taken)
    }
}

/// The first keys from `start` that a round may have written, and whether they are all. It blocks.
///
/// SHADOW-4: the leader that the mover first asked may have noted the keys of a run that this replica
/// adopted. They are among those of the index's rows, unless they have been noted since.
fn written(
    view: &Arc<View>,
    (round, index): (u32, IndexId),
    start: Vec<u8>,
    keys_max: usize,
) -> storage::Result<(Vec<Vec<u8>>, bool)> {
    let prefix = Shadowing::changed_keys_prefix(round, index);
    let mut range = KeyRange::prefixed(&prefix);
    range.start.extend(&start);
    let (mut keys, are_all_notes) = changed(view, &range, keys_max)?;
    keys.iter_mut().for_each(|key| _ = key.drain(..prefix.len()));
    let replacement = Shadowing::replacement_key(round, index);
    let note = view.get(Space::Committed(Shadowing::CHANGES), &replacement, Reach::Disk)?;
    if note.is_none() {
        return Ok((keys, are_all_notes));
    }
    let end = keys.last().filter(|_| !are_all_notes).map(|last| KeyRange::successor(last));
    let (space, range) = (Space::Committed(index), KeyRange { start, end });
    let (rows, are_all_rows) =
        view.scan(space, &range, Direction::Forward, keys_max, Reach::Disk)?;
    if let Some((last, _)) = rows.last().filter(|_| !are_all_rows) {
        keys.retain(|key| key <= last);
    }
    keys.extend(rows.into_iter().map(|(key, _)| key));
    keys.sort_unstable();
    keys.dedup();
    let is_complete = are_all_notes && are_all_rows && keys.len() < keys_max;
    keys.truncate(keys_max);
    Ok((keys, is_complete))
}

/// The first keys in a range of [`Shadowing::CHANGES`], and whether they are all. It blocks.
fn changed(
    view: &Arc<View>,
    range: &KeyRange,
    keys_max: usize,
) -> storage::Result<(Vec<Vec<u8>>, bool)> {
    let space = Space::Committed(Shadowing::CHANGES);
    let (rows, is_complete) = view.scan(space, range, Direction::Forward, keys_max, Reach::Disk)?;
    Ok((rows.into_iter().map(|(key, _)| key).collect(), is_complete))
}
