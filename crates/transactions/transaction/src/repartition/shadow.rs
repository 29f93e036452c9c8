//! A partition's part in a move: its transactions' steps, and the batches that fill its shadows.
//!
//! Each such transaction first *enters* the move, which locks one record here. All rows are as they are
//! stored (OVERFLOW-3).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{self as kv, Access, IndexId, IndexSize, cells};
use rookery_multiraft::{
    Change, Command, FileStep, Fill, FillPart, ShadowStep, Shadowing, Space, View,
};
use rookery_runtime::format::{self, Format};
use rookery_storage::{self as storage, Reach};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

use crate::leader::OnApply;
use crate::locks::LockRequest;
use crate::reading::read::disk_error;
use crate::writing::buffer::Pending;
use crate::writing::overflow::size_of_stored;
use crate::{Leader, LocalTransaction};

const STEP: &[u8] = b"";
const PROGRESS: &[u8] = b"progress";
/// From format 12, at the home, like the next.
const BUILDER: &[u8] = b"builder";
const FENCES: &[u8] = b"fences";
/// Builds of formats 6 to 11 kept it at every partition of a move.
const TRANSITION: &[u8] = b"transition";
/// For the leader to hear of what its store has applied.
const OVERTAKEN_PAUSE: Duration = Duration::from_millis(100);
const LOOKUP_THREADS_MAX: usize = 8;
const LOOKUPS_PER_THREAD_MIN: usize = 512;

pub type IndexKey = (IndexId, ByteBuf);

impl Leader {
    /// Takes the next batch of a move, or one that it has taken already (FILL-1). If the batch `has_new_rows`, it
    /// says how they grow the shadows. Otherwise that is found out here, and what changes nothing is left out.
    pub async fn fill(&self, mut fill: Fill, has_new_rows: bool) -> kv::Result<()> {
        let at = fill.at;
        if let Some(view) = self.view_before(at).await? {
            if !has_new_rows {
                fill.parts = self.weigh_all(fill.parts, view).await.map_err(disk_error)?;
            }
            self.log_batch(format::encode_in(Format::TWELVE, &Command::Fill(fill))).await?;
        }
        self.check_taken(at).await
    }

    /// The same, for a step with a file.
    pub async fn fill_file(&self, at: Shadowing, step: FileStep) -> kv::Result<()> {
        if let Some(state) = self.view_before(at).await?.map(|it| it.state.clone()) {
            let mut assembled = None;
            if let FileStep::Ingest(file) = &step {
                let (file, store) = (file.at(self.partition(), &state), self.store.clone());
                // FILL-6. Its pieces are gone if an earlier call has got ahead of this one.
                match self.env.offload_bulk(move || store.assemble(&file)).await {
                    Ok(it) => assembled = Some(it),
                    Err(error) => {
                        self.env.sleep(OVERTAKEN_PAUSE).await;
                        return self.check_taken(at).await.map_err(|it| match it {
                            kv::Error::StaleLayout => kv::Error::Disk(error.to_string()),
                            it => it,
                        });
                    }
                }
            }
            let command = format::encode_in(Format::THIRTEEN, &Command::FillFile(at, step));
            self.log_batch(command).await?;
            drop(assembled);
        }
        self.check_taken(at).await
    }

    /// `None` unless that batch is the next.
    async fn view_before(&self, at: Shadowing) -> kv::Result<Option<Arc<View>>> {
        if !self.state().shadowing.is_some_and(|it| it.is_same_move(at)) {
            self.await_rows().await?;
        }
        self.await_store().await;
        Ok(Some(self.view(&mut *self.lock()?)).filter(|it| it.state.shadowing == Some(at)))
    }

    async fn log_batch(&self, command: Vec<u8>) -> kv::Result<()> {
        let applied = self.propose_locked(&mut *self.lock()?, command, OnApply::Nothing);
        applied.await.map_err(|_| kv::Error::LeaderLost)
    }

    async fn check_taken(&self, at: Shadowing) -> kv::Result<()> {
        match self.state().shadowing.is_some_and(|it| it.is_beyond(at)) {
            true => Ok(()),
            false => self.confirm().await.and(Err(kv::Error::StaleLayout)),
        }
    }

    /// Each of a few threads takes a share of the keys, since their rows may be on the disk.
    async fn weigh_all(
        &self,
        parts: Vec<FillPart>,
        view: Arc<View>,
    ) -> storage::Result<Vec<FillPart>> {
        let keys: usize = parts.iter().map(|it| it.changes.count()).sum();
        let (threads, parts) = (
            keys.div_ceil(LOOKUPS_PER_THREAD_MIN).clamp(1, LOOKUP_THREADS_MAX) as u64,
            Arc::new(parts),
        );
        let weigh_share = |thread| {
            let (parts, view) = (parts.clone(), view.clone());
            let is_own = move |key: &[u8]| xxh3_64(key) % threads == thread;
            self.env.offload(move || parts.iter().map(|it| weigh(it, is_own, &view)).collect())
        };
        let emptied = |it: &FillPart| FillPart { discards: it.discards, ..FillPart::new(it.index) };
        let mut weighed = Vec::from_iter(parts.iter().map(emptied));
        for share in Vec::from_iter((0..threads).map(weigh_share)) {
            let share: storage::Result<Vec<FillPart>> = share.await;
            weighed.iter_mut().zip(share?).for_each(|(all, part)| all.append(&part));
        }
        Ok(weighed)
    }
}

/// One change for each key, with their growth. A patch or a delete of a row that is not here is for another
/// partition. It blocks.
fn weigh(
    part: &FillPart,
    is_own: impl Fn(&[u8]) -> bool,
    view: &View,
) -> storage::Result<FillPart> {
    let mut writes = BTreeMap::<&[u8], Pending>::new();
    for (key, change) in part.changes.iter().filter(|it| is_own(it.0)) {
        let write = match (Pending::from_change(change), writes.remove(key)) {
            (Pending::Patch(_), Some(Pending::Delete)) => Pending::Delete,
            (write, Some(older)) => write.over(&older),
            (write, None) => write,
        };
        writes.insert(key, write);
    }
    let index = part.index;
    let mut weighed = FillPart::new(index);
    for (key, write) in writes {
        let old = match part.discards {
            true => None,
            false => view.get(Space::Committed(index.shadow()), key, Reach::Disk)?,
        };
        let size = |row: &[u8]| size_of_stored(index, key, row);
        let after = match (&write, &old) {
            (Pending::Put(row), _) => size(row),
            (_, None) => continue,
            (Pending::Patch(patch), Some(old)) => size(&cells::merge(old, patch)),
            (Pending::Delete, Some(_)) => IndexSize::default(),
        };
        weighed.grow(after);
        weighed.grow(old.as_deref().map(|old| less(index, size(old))).unwrap_or_default());
        weighed.changes.push(key, write.as_change());
    }
    Ok(weighed)
}

/// The growth by which a row goes. An overflow index's count only makes it known, and never falls.
fn less(index: IndexId, IndexSize { rows, bytes }: IndexSize) -> IndexSize {
    if index.is_overflow() {
        IndexSize::default()
    } else {
        IndexSize { rows: -rows, bytes: -bytes }
    }
}

/// Each row of these parts, which have only puts.
fn rows(parts: &[FillPart]) -> impl Iterator<Item = (IndexId, &[u8], &[u8])> {
    parts.iter().flat_map(|part| {
        part.changes.iter().map(|(key, change)| match change {
            Change::Put(row) => (part.index, key, row),
            _ => unreachable!("a small move has whole rows"),
        })
    })
}

impl LocalTransaction {
    /// At the home: locks and reads what was last recorded of the tenant's latest move.
    pub async fn move_progress<T: DeserializeOwned>(&mut self) -> kv::Result<Option<T>> {
        self.lock_record(Shadowing::RECORDS, PROGRESS).await
    }

    pub fn set_move_progress(&mut self, progress: &impl Serialize) {
        self.put_record(Shadowing::RECORDS, PROGRESS, progress);
    }

    /// At the home: the node that was last told to build a move.
    pub async fn move_builder(&mut self) -> kv::Result<Option<rookery_runtime::NodeId>> {
        self.lock_record(Shadowing::RECORDS, BUILDER).await
    }

    pub fn set_move_builder(&mut self, node: rookery_runtime::NodeId) {
        self.put_record(Shadowing::RECORDS, BUILDER, &node);
    }

    /// At the home: how often the fence has been raised in vain for this order, under any leader.
    pub async fn move_fences(&mut self, order: u64) -> kv::Result<u32> {
        let record: Option<(u64, u32)> = self.lock_record(Shadowing::RECORDS, FENCES).await?;
        Ok(record.filter(|it| it.0 == order).map_or(0, |it| it.1))
    }

    pub fn set_move_fences(&mut self, order: u64, count: u32) {
        self.put_record(Shadowing::RECORDS, FENCES, &(order, count));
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
        if *step != ShadowStep::Continue {
            self.buffer.statement().write(Shadowing::RECORDS, TRANSITION.into(), Pending::Delete);
        }
    }

    /// Under the fence, deletes the rows that are `leaving` and puts those that are `arriving`. If one is not
    /// as it should be, it writes nothing and names its index.
    pub async fn exchange_rows(
        &mut self,
        leaving: Vec<FillPart>,
        arriving: Vec<FillPart>,
    ) -> kv::Result<Option<IndexId>> {
        let view = self.peek()?;
        let check = move || {
            let expected = rows(&leaving).map(|(index, key, row)| (index, key, Some(row)));
            let mut differs = None;
            for (index, key, row) in expected.chain(rows(&arriving).map(|it| (it.0, it.1, None))) {
                if view.get(Space::Committed(index), key, Reach::Disk)?.as_deref() != row {
                    differs = Some(index);
                }
            }
            Ok((differs, leaving, arriving))
        };
        let (differs, leaving, arriving) =
            self.leader.env.offload(check).await.map_err(disk_error)?;
        if differs.is_none() {
            let layer = self.buffer.statement();
            for (index, key, row) in rows(&leaving) {
                layer.grow(index, less(index, size_of_stored(index, key, row)));
                layer.write(index, key.into(), Pending::Delete);
            }
            for (index, key, row) in rows(&arriving) {
                layer.grow(index, size_of_stored(index, key, row));
                layer.write(index, key.into(), Pending::Put(row.into()));
            }
        }
        Ok(differs)
    }
}
