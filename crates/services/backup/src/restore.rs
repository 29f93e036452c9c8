//! Filling the partitions of a new tenant from a backup.
//!
//! The new tenant has as many partitions as the old one had, and each gets the same rows, so one that
//! is larger than any node comes back without a row being moved or an index being built. All load at
//! once, straight from the vault, and each goes on after a failure from the last page that it committed.
//! A large one gets most of its rows at once, as `files`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use rookery_kv::{IndexId, Pair};
use rookery_layout::{Layout, LayoutVersion};
use rookery_transaction::Leader;
use serde::{Deserialize, Serialize};
use tokio::sync::MutexGuard;

use crate::chunk::{Chunk, Page};
use crate::hold::holds;
use crate::manifest::{self, Checksum, Manifest, damaged};
use crate::marker::MARKER;
use crate::service::{Question, Task};
use crate::{Address, Backups, Error, Placed, Replay, Result};

/// Other tenants' commits wait behind this much in the log, give or take a page.
pub(crate) const COMMIT_BYTES: usize = 256 << 10;
/// A disk that is short of room has about half a minute to drop what is dead in its log and its store.
const ROOM_POLL: Duration = Duration::from_millis(250);
const ROOM_POLLS_MAX: usize = 120;

/// One backup, and no other that may be put in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub address: Address,
    pub(crate) checksum: Checksum,
}

/// The next try will see whether the file has gone, or its whole place was away.
fn vanished(folder: &Address, name: &str) -> Error {
    Error::BackupStore(format!("{} was there a moment ago", folder.join(name)))
}

pub(crate) fn wrong_checksum(folder: &Address, chunk: usize) -> Error {
    damaged(folder, format!("{} has the wrong checksum", Chunk::name(chunk)))
}

/// Takes out of a catalog what is temporary, and what dangles in a backup of format 1. Returns the indexes
/// that go with that.
pub(crate) fn remove_temporary(catalog: &mut Vec<Pair>) -> Result<BTreeSet<IndexId>> {
    rookery_sql::remove_temporary(catalog).map_err(refusal)
}

pub(crate) fn refusal(of_catalog: impl std::fmt::Display) -> Error {
    Error::Refused(format!("its catalog cannot be read: {of_catalog}"))
}

impl Backups {
    /// Refuses a backup that only some nodes see, for which a restore would wait for ever. One that
    /// lies under a marked root was seen by all when that was claimed.
    pub async fn check_shared(&self, source: &Source) -> Result<()> {
        if self.is_under_marker(&source.address).await? {
            return Ok(());
        }
        let question = Question::Has(source.address.clone());
        let nodes = self.cluster.network().linked();
        let answers = join_all(nodes.iter().map(|it| self.ask::<Result<bool>>(it.id, &question)));
        match nodes.iter().zip(answers.await).find(|(_, answer)| *answer == Some(Ok(false))) {
            Some((node, _)) => Err(Error::Refused(format!(
                "node {} does not see the backup {}; every node must",
                node.name, source.address
            ))),
            None => Ok(()),
        }
    }

    /// Returns once `partitions`, which are new and as many as the tenant had, hold the backup and any `replay`.
    /// From then on it needs the backup no more, even if it is called again.
    pub async fn restore(
        &self,
        source: &Source,
        replay: Option<&Replay>,
        partitions: &[Placed],
    ) -> Result<()> {
        let is_done = self.assign::<bool>(&partitions[0], &Task::IsRestored).await?;
        if !is_done {
            self.fill(source, replay, partitions).await?;
            self.assign::<()>(&partitions[0], &Task::NoteRestored).await?;
        }
        Ok(())
    }

    async fn fill(
        &self,
        source: &Source,
        replay: Option<&Replay>,
        partitions: &[Placed],
    ) -> Result<()> {
        let manifest = self.reopen(source).await?;
        if let Some(replay) = replay.cloned().or(manifest.own_replay(&source.address)) {
            return self.fill_by_replay(source, manifest, &replay, partitions).await;
        }
        let Manifest { layout, parts, .. } = manifest;
        let tasks = (0..parts.len()).map(|part| Task::Load(source.clone(), part));
        self.load_all(layout, tasks.collect(), partitions).await
    }

    /// Has each of `partitions` do its task, and then gives them the `layout`, in the places of those that it names.
    pub(crate) async fn load_all(
        &self,
        mut layout: Layout,
        tasks: Vec<Task>,
        partitions: &[Placed],
    ) -> Result<()> {
        assert_eq!(tasks.len(), partitions.len());
        let loads =
            partitions.iter().zip(&tasks).map(|(placed, task)| self.assign::<()>(placed, task));
        // All are waited for, or every new try would queue another behind each that is still loading.
        let failures = join_all(Vec::from_iter(loads)).await.into_iter().filter_map(Result::err);
        failures.max_by_key(|error| matches!(error, Error::Refused(_))).map_or(Ok(()), Err)?;

        layout.scheme.partitions = partitions.iter().map(|it| it.0).collect();
        // Orders are numbered by a directory, and this may be another.
        (layout.version, layout.order) = (LayoutVersion(1), 0);
        if !layout.is_whole() {
            self.assign::<()>(&partitions[0], &Task::Unite(layout)).await?;
        }
        Ok(())
    }

    /// Only a listing that shows something is believed about what it lacks.
    pub(crate) async fn reopen(&self, Source { address, checksum }: &Source) -> Result<Manifest> {
        let mut listing = self.backup_store.list(address).await?;
        if listing.is_empty() {
            self.check_place(address).await?;
            listing = self.backup_store.list(address).await?;
        }
        let is_listed = |name: &&str| listing.files.contains_key(*name);
        let names = [manifest::NAME].into_iter().filter(is_listed);
        for name in names.chain(holds(&listing).map(String::as_str)) {
            let opened = Manifest::read(self, address, &listing, name).await?;
            let (manifest, sum) = opened.ok_or_else(|| vanished(address, name))?;
            if sum == *checksum {
                return Ok(manifest);
            }
        }
        Err(Error::Refused(format!("the backup {address} is gone")))
    }

    /// Fails if nothing at all is where a backup was, as when a file system is not mounted.
    pub(crate) async fn check_place(&self, backup: &Address) -> Result<()> {
        let around = backup.parent().unwrap_or(backup.clone());
        if self.backup_store.list(&around).await?.is_empty()
            && !self.is_under_marker(backup).await?
        {
            return Err(Error::BackupStore(format!(
                "{around} is empty; it may have lost its mount"
            )));
        }
        Ok(())
    }

    async fn is_under_marker(&self, backup: &Address) -> Result<bool> {
        let Some(root) = backup.parent().and_then(|it| it.parent()) else { return Ok(false) };
        // Credentials may reach the backup and nothing above it.
        Ok(self.backup_store.has(&root.join(MARKER)).await == Ok(true))
    }

    /// At the leader of the partition that takes `part`.
    pub(crate) async fn load(
        &self,
        leader: &Arc<Leader>,
        source: &Source,
        part: usize,
    ) -> Result<()> {
        let manifest = self.reopen(source).await?;
        let mut catalog = self.catalog(source, &manifest).await?;
        let unused = remove_temporary(&mut catalog)?;
        let in_files = self.load_files(leader, (&source.address, &manifest), part, &unused).await?;
        let (loaded, mut first) = (leader.pages_loaded().await?, 0);
        for (number, chunk) in manifest.chunks.into_iter().enumerate() {
            let is_wanted = chunk.part.is_none_or(|it| it == part) && !in_files.contains(&number);
            let pages = if is_wanted { chunk.pages } else { 0 };
            let done = loaded.saturating_sub(first);
            if done < pages {
                let (mut rest, _turn) = self.fetch(&source.address, number, chunk).await?;
                rest.drain(..done as usize);
                for page in &mut rest {
                    match page.index {
                        IndexId::CATALOG => *page = Page::new(page.index, catalog.clone()),
                        index if unused.contains(&index.without_overflow()) => {
                            *page = Page::new(index, Vec::new())
                        }
                        _ => {}
                    }
                }
                self.commit(leader, first + done, rest).await?;
            }
            first += pages;
        }
        if part == 0 {
            leader.skip_ids_through(manifest.last_id).await?;
        }
        Ok(())
    }

    /// The catalog's rows, which are the first page if there are any.
    pub(crate) async fn catalog(&self, source: &Source, manifest: &Manifest) -> Result<Vec<Pair>> {
        let Some(chunk) = manifest.chunks.first() else { return Ok(Default::default()) };
        let pages = self.fetch(&source.address, 0, chunk.clone()).await?.0.into_iter();
        let catalog = pages.map(Page::into_rows).find(|page| page.0 == IndexId::CATALOG);
        Ok(catalog.map(|page| page.1).unwrap_or_default())
    }

    pub(crate) async fn fetch(
        &self,
        folder: &Address,
        number: usize,
        chunk: Chunk,
    ) -> Result<(Vec<Page>, Option<MutexGuard<'_, ()>>)> {
        let (file, turn) = self.download(folder, number, &chunk).await?;
        let pages = self.cluster.env().offload(move || chunk.unpack(file)).await;
        Ok((pages.ok_or_else(|| wrong_checksum(folder, number))?, turn))
    }

    pub(crate) async fn download(
        &self,
        folder: &Address,
        number: usize,
        chunk: &Chunk,
    ) -> Result<(Bytes, Option<MutexGuard<'_, ()>>)> {
        let name = Chunk::name(number);
        let take_turn =
            |is_needed: bool| OptionFuture::from(is_needed.then(|| self.turns.oversized.lock()));
        let early_turn = take_turn(chunk.is_oversized(None)).await;
        let file = self.backup_store.get(&folder.join(&name)).await?;
        let file = file.ok_or_else(|| vanished(folder, &name))?;
        let late_turn = take_turn(early_turn.is_none() && chunk.is_oversized(Some(&file))).await;
        Ok((file, early_turn.or(late_turn)))
    }

    pub(crate) async fn await_room(&self, leader: &Leader, bytes: usize) -> Result<()> {
        for _ in 0..ROOM_POLLS_MAX {
            if leader.admit_restored(bytes as u64) {
                return Ok(());
            }
            self.cluster.env().sleep(ROOM_POLL).await;
        }
        Err(Error::Refused("a node's disk has no room for it; add nodes, or free some room".into()))
    }

    pub(crate) async fn commit(
        &self,
        leader: &Arc<Leader>,
        mut first: u64,
        pages: Vec<Page>,
    ) -> Result<()> {
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() {
            if leader.is_draining() {
                return Err(Error::Interrupted("its leader is handing over".into()));
            }
            let (began, mut batch, mut bytes) = (self.cluster.env().now(), Vec::new(), 0);
            while let Some(page) = pages.next_if(|_| bytes < COMMIT_BYTES) {
                bytes += page.size_bytes();
                batch.push(page.into_rows());
            }
            let count = batch.len() as u64;
            self.await_room(leader, bytes).await?;
            leader.load(first, batch).await?;
            first += count;
            self.cluster.rest_after_copying(began, bytes).await;
        }
        Ok(())
    }
}
