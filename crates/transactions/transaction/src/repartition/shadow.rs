//! A partition's part in the transactions that bring its tenant's shadows up to date.
//!
//! Each such transaction first *enters* the move, which locks one record here. That lock stands for
//! all the shadows, so their rows need none. The tenant's own rows are read without locks too: one
//! that changes afterwards is noted again (SHADOW-1). All rows here are as they are stored (OVERFLOW-5).

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{self as kv, Access, IndexId, IndexSize, Sees};
use rookery_layout::Transition;
use rookery_multiraft::{Lookahead, ShadowStep, Shadowing, Space, View};
use rookery_storage::{self as storage, Reach};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::commit::outcome::decode;
use crate::locks::LockRequest;
use crate::reading::read::{Reader, disk_error};
use crate::repartition::shadow_entry::{growth, marked_for};
use crate::writing::buffer::Pending;
use crate::writing::overflow::{has_pointers, piece_keys, whole_bytes};
use crate::{Leader, LocalTransaction, Presence, mark};

pub(crate) const STEP: &[u8] = b"";
const PROGRESS: &[u8] = b"progress";
/// From format 6, at every partition of a move.
const TRANSITION: &[u8] = b"transition";
/// No cursor has this key.
const COMPARISON: &[u8] = b"";

/// An answer with keys or rows ends once it has this much.
pub(crate) const ANSWER_BYTES_MAX: usize = 1 << 20;
const LOOKUP_THREADS_MAX: usize = 8;
const LOOKUPS_PER_THREAD_MIN: usize = 128;

pub type IndexKey = (IndexId, ByteBuf);

/// What a leader has in memory of the move that it takes part in.
#[derive(Default)]
pub(crate) struct MoveMemory {
    transition: Option<(Shadowing, Arc<Transition>)>,
    /// How much of each index its latest bulk copy has read here.
    pub read: BTreeMap<IndexId, (Shadowing, IndexSize)>,
}

impl Leader {
    /// That of the move which is under way in `view`.
    pub(crate) async fn transition(&self, view: &Arc<View>) -> kv::Result<Arc<Transition>> {
        let shadowing = view.state.shadowing.filter(|it| it.is_incremental());
        let shadowing = shadowing.ok_or(kv::Error::StaleLayout)?;
        let known = self.shared().moving.transition.clone();
        if let Some((_, transition)) = known.filter(|it| it.0.is_same_move(shadowing)) {
            return Ok(transition);
        }
        let row = Reader::committed(self, view).get(Shadowing::RECORDS, TRANSITION).await?;
        let transition: Arc<Transition> = decode(&row.ok_or(kv::Error::StaleLayout)?)?;
        self.shared().moving.transition = Some((shadowing, transition.clone()));
        Ok(transition)
    }
}

/// Shares of some lookups, one for each thread.
pub(crate) fn in_parts<T>(keys: &[T]) -> impl Iterator<Item = &[T]> {
    keys.chunks(keys.len().div_ceil(LOOKUP_THREADS_MAX).max(LOOKUPS_PER_THREAD_MIN))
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
        if matches!(step, ShadowStep::Abandon | ShadowStep::HandOver { .. }) {
            self.buffer.statement().write(Shadowing::RECORDS, TRANSITION.into(), Pending::Delete);
            self.leader.shared().moving = MoveMemory::default();
        }
    }

    /// It goes with [`ShadowStep::Begin`].
    pub fn set_transition(&mut self, transition: &Transition) {
        self.put_record(Shadowing::RECORDS, TRANSITION, transition);
    }

    /// The rows of the first of `keys`, as many as fit in an answer. One that is larger than an
    /// answer by itself is read only if it is the first, and that `is_needed`.
    pub async fn read_rows(
        &mut self,
        keys: &[IndexKey],
        is_needed: bool,
    ) -> kv::Result<Vec<Option<Vec<u8>>>> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for row in self.first_rows(keys).await? {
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

    /// Those of the first key and of some more, within a few MiB.
    async fn first_rows(&mut self, keys: &[IndexKey]) -> kv::Result<Vec<Option<Vec<u8>>>> {
        self.look_up(keys, Some, |row| row.as_ref().map_or(0, Vec::len)).await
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
        self.look_up(keys, |_| true, |_| 0).await
    }

    /// How each of `keys` stands here, by its shadow and its index.
    pub async fn presences(&mut self, keys: &[IndexKey]) -> kv::Result<Vec<Presence>> {
        let shadows = Vec::from_iter(keys.iter().map(|(index, key)| (index.shadow(), key.clone())));
        let of_entry = |entry: Vec<u8>| {
            Some(if Shadowing::is_mark(&entry) { Presence::Leaves } else { Presence::Arrives })
        };
        let entries = self.look_up(&shadows, of_entry, |_| 0).await?;
        let others = keys.iter().zip(&entries).filter(|it| it.1.is_none());
        let others = Vec::from_iter(others.map(|it| it.0.clone()));
        let mut rows = self.look_up(&others, |_| Presence::Stays, |_| 0).await?.into_iter();
        Ok(entries.into_iter().filter_map(|entry| entry.or_else(|| rows.next())).collect())
    }

    /// What is kept of the rows of the first of `keys`. If that has no size, they are all.
    async fn look_up<T: Default + Send + 'static>(
        &mut self,
        keys: &[IndexKey],
        keep: fn(Vec<u8>) -> T,
        size_bytes: fn(&T) -> usize,
    ) -> kv::Result<Vec<T>> {
        let stored = self.look_up_stored(keys, keep, size_bytes).await?;
        let (mut kept, mut bytes) = (Vec::with_capacity(keys.len()), 0);
        for ((index, key), found) in keys.iter().zip(stored) {
            kept.push(match found {
                Some(found) => found,
                None => self.get_unlocked(*index, key).await?.map(keep).unwrap_or_default(),
            });
            bytes += kept.last().map_or(0, size_bytes);
            if bytes >= LOOKUP_THREADS_MAX * ANSWER_BYTES_MAX {
                break;
            }
        }
        Ok(kept)
    }

    /// Reads the store on other threads, until what is kept of the rows fills an answer. It gives
    /// `None` for a key that the store cannot answer alone, for this transaction's writes.
    async fn look_up_stored<T: Default + Send + 'static>(
        &mut self,
        keys: &[IndexKey],
        keep: fn(Vec<u8>) -> T,
        size_bytes: fn(&T) -> usize,
    ) -> kv::Result<Vec<Option<T>>> {
        let view = self.peek()?;
        let reader = self.reader(&view, Sees::Everything);
        let is_plain =
            |(index, key): &IndexKey| !reader.layers.iter().any(|it| it.may_write(*index, key));
        let look = |keys: &[IndexKey]| {
            let plain = keys.iter().map(|it| is_plain(it).then(|| it.clone()));
            let (view, keys) = (view.clone(), Vec::from_iter(plain));
            self.leader.env.offload(move || {
                let (mut found, mut bytes) = (Vec::new(), 0);
                let mut entries =
                    Lookahead::among(&view, keys.iter().flatten().map(|it| &it.1[..]));
                for key in keys {
                    let get = |(index, key): IndexKey| match index.is_shadow() {
                        true => Ok(entries.get(index, &key)?.map(Vec::from)),
                        false => view.get(Space::Committed(index), &key, Reach::Disk),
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
        let mut all = Vec::with_capacity(keys.len());
        for (asked, found) in Vec::from_iter(in_parts(keys).map(|part| (part.len(), look(part)))) {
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
        let row = self.reader(&view, Sees::Everything).get_inline(index, key).await?;
        Ok(row.filter(|row| row != Shadowing::VOID))
    }

    /// Gives each of some different keys of shadows this entry, or none. It deletes the pieces of the
    /// former entries. Those of a row that arrives must follow. A mark is made anew from the row here.
    pub async fn assign(
        &mut self,
        keys: &[IndexKey],
        rows: Vec<Option<ByteBuf>>,
    ) -> kv::Result<()> {
        let mut rows = Vec::from_iter(rows.into_iter().map(|row| row.map(ByteBuf::into_vec)));
        self.fill_in_marks(keys, &mut rows).await?;
        let (mut rest, mut rows) = (keys, rows.into_iter());
        while !rest.is_empty() {
            for old in self.first_rows(rest).await? {
                let (index, key) = rest.split_off_first().expect("it was asked for");
                let new = rows.next().expect("each key has one");
                for (_, piece) in piece_keys(*index, key, old.as_deref().unwrap_or_default()) {
                    self.write_piece(*index, piece.into_vec(), Pending::Delete).await?;
                }
                let marked = new.as_deref().filter(|new| Shadowing::is_mark(new));
                for (_, piece) in piece_keys(*index, key, marked.unwrap_or_default()) {
                    let mark = Pending::Put(Shadowing::MARK.into());
                    self.write_piece(*index, piece.into_vec(), mark).await?;
                }
                if old != new {
                    self.replace(*index, key, old.as_deref(), new).await?;
                }
            }
        }
        Ok(())
    }

    /// ENTRY-2, ENTRY-4.
    async fn fill_in_marks(
        &mut self,
        keys: &[IndexKey],
        entries: &mut [Option<Vec<u8>>],
    ) -> kv::Result<()> {
        let (mut leaving, mut marks) = (Vec::new(), Vec::new());
        for ((shadow, key), entry) in keys.iter().zip(entries) {
            if let Some(to) = entry.as_deref().and_then(marked_for) {
                leaving.push((shadow.live(), key.clone()));
                marks.push((entry, to));
            }
        }
        let mut done = 0;
        while done < leaving.len() {
            for row in self.first_rows(&leaving[done..]).await? {
                *marks[done].0 = Some(mark(row.as_deref(), marks[done].1));
                done += 1;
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
        let size = |entry: Option<&[u8]>| entry.map(|it| growth(key, it)).unwrap_or_default();
        let (before, after) = (size(old), size(new.as_deref()));
        let growth =
            IndexSize { rows: after.rows - before.rows, bytes: after.bytes - before.bytes };
        let (claim, old) =
            (LockRequest::key(index, key, Access::UNLOCKED), old.unwrap_or_default());
        let write = match new {
            Some(new) => Pending::Put(new),
            None if self.is_in_a_page(index, key).await? => Pending::Put(Shadowing::VOID.into()),
            None => Pending::Delete,
        };
        self.write(claim, (key, old), write, growth).await
    }

    /// PAGE-3. Its page has just been read, if there is one, so it is mostly in memory.
    async fn is_in_a_page(&mut self, shadow: IndexId, key: &[u8]) -> kv::Result<bool> {
        let (view, key) = (self.peek()?, key.to_vec());
        let look = move |reach| view.is_in_a_page(shadow, &key, reach);
        match look(Reach::Memory) {
            Ok(is_there) => Ok(is_there),
            Err(_) => self.leader.env.offload(move || look(Reach::Disk)).await.map_err(disk_error),
        }
    }
}
