//! Filling a new tenant from a backup and the commits that followed it.
//!
//! Each partition does that by itself. If the layout did not change meanwhile, it takes the rows and the log
//! of the partition in whose place it stands. Otherwise it reads those of all, one layout after another,
//! and keeps the keys that are its own. No key says where a floating row was moved to, so those indexes are
//! then hashed, until the tenant is cut again.
//!
//! Under one layout a key is written at one partition, and so the logs can be read in any order. But a
//! floating row may be deleted at A and put at B. At the end at most one has it. So the writes of every
//! partition that *ends* by deleting the key are passed over, and one delete comes before all the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{IndexId, Pair, cells};
use rookery_layout::{Layout, PartitionId, TenantId};
use rookery_transaction::{
    Change, Leader, LogEffect, ReplayBatch, Timestamp, Write, id_after_terms,
};

use super::index::Index;
use super::plan::{Epoch, Replay, archive_of};
use super::reader::{Commits, damaged};
use crate::restore::COMMIT_BYTES;
use crate::resume::OWN_LOG;
use crate::service::Task;
use crate::{Address, Backups, Error, Manifest, Placed, Result, Source};

/// Of the keys that one partition keeps in memory, as deleted from floating indexes under one layout.
const DELETED_BYTES_MAX: usize = 1 << 30;
const KEY_OVERHEAD_BYTES: usize = 64;
/// Progress is counted in stages, each a chunk or a log, and in the batches of each.
const BATCH_BITS: u32 = 32;

type Keys = BTreeSet<(IndexId, Vec<u8>)>;

/// All that is read of the backup store before any row is.
pub(super) struct Outline {
    manifest: Manifest,
    pub index: Index,
    pub epochs: Vec<Epoch>,
    /// The new tenant's, but with the old one's partitions.
    layout: Layout,
}

/// One new partition's work.
struct Loader<'a> {
    backups: &'a Backups,
    leader: &'a Arc<Leader>,
    outline: &'a Outline,
    timestamp: Timestamp,
    /// The old tenant's partition in whose place it stands.
    own: PartitionId,
    /// It is written last, once it is known what is temporary.
    catalog: BTreeMap<Vec<u8>, Vec<u8>>,
    batch: ReplayBatch,
    /// The number of `batch`, and the one after the last that has been committed.
    number: u64,
    committed: u64,
}

impl Backups {
    /// It reads `archive`, which is the replay's own unless that has yet to be filled.
    pub(super) async fn outline(
        &self,
        manifest: Manifest,
        replay: &Replay,
        archive: &Address,
    ) -> Result<Outline> {
        self.outline_across(manifest, replay, None, archive).await
    }

    /// A replay may begin in the archive of its backup, and end in a later branch's.
    async fn outline_of(
        &self,
        source: &Source,
        manifest: Manifest,
        replay: &Replay,
    ) -> Result<Outline> {
        let archive = &replay.archive;
        let earlier =
            archive_of(&source.address).filter(|it| it != archive && archive.name() != OWN_LOG);
        self.outline_across(manifest, replay, earlier, archive).await
    }

    async fn outline_across(
        &self,
        manifest: Manifest,
        replay: &Replay,
        earlier: Option<Address>,
        archive: &Address,
    ) -> Result<Outline> {
        let tenant = TenantId(manifest.layout.home().0);
        let start =
            manifest.log_start.as_ref().ok_or_else(|| damaged("its backup has lost a file"))?;
        let is_wanted = |it, entries| start.needs(it, &entries);
        let mut index = self.read_index(archive, tenant, is_wanted).await?;
        if let Some(earlier) = earlier {
            for earlier in self.archives_between(&earlier, archive).into_iter().chain([earlier]) {
                index.join(self.read_index(&earlier, tenant, is_wanted).await?);
            }
        }
        let (mut start, mut cut) = (start.clone(), replay.cut.clone());
        // A backup's own cut may lie beyond a handover, but its snapshots do not. So its log ends there.
        if replay.archive.name() == OWN_LOG {
            (start.timestamp, cut.timestamp) = (Timestamp::ZERO, Timestamp::ZERO);
        }
        let Some(epochs) = index.epochs(&manifest.layout, &start, &cut) else {
            self.check_place(archive).await?;
            return Err(damaged("some of its files have gone"));
        };
        let mut layout = epochs[epochs.len() - 1].layout.clone();
        assert_eq!(
            layout.scheme.partitions.len(),
            replay.partitions,
            "some rows would have no partition"
        );
        layout.scheme.placements.retain(|_, it| epochs.len() == 1 || !it.floats());
        Ok(Outline { manifest, index, epochs, layout })
    }

    pub(crate) async fn fill_by_replay(
        &self,
        source: &Source,
        manifest: Manifest,
        replay: &Replay,
        partitions: &[Placed],
    ) -> Result<()> {
        let Outline { layout, .. } = self.outline_of(source, manifest, replay).await?;
        let task = |part| Task::Replay(source.clone(), replay.clone(), part);
        self.load_all(layout, (0..replay.partitions).map(task).collect(), partitions).await
    }

    /// At the leader of the partition that takes `part`. After a failure it reads much again, and writes nothing twice.
    pub(crate) async fn replay(
        &self,
        leader: &Arc<Leader>,
        source: &Source,
        replay: &Replay,
        part: usize,
    ) -> Result<()> {
        let outline = &self.outline_of(source, self.reopen(source).await?, replay).await?;
        let mut loader = Loader {
            backups: self,
            leader,
            outline,
            timestamp: replay.cut.timestamp,
            own: outline.layout.scheme.partitions[part],
            catalog: BTreeMap::from_iter(self.catalog(source, &outline.manifest).await?),
            batch: ReplayBatch::default(),
            number: 0,
            committed: leader.pages_loaded().await?,
        };
        for (number, epoch) in outline.epochs.iter().enumerate() {
            let deleted = loader.find_deleted(epoch).await?;
            if number == 0 {
                loader.load_backup(source, &deleted).await?;
            } else {
                loader.delete(&deleted).await?;
            }
            loader.load_logs(epoch, &deleted).await?;
        }
        let catalog = loader.load_catalog().await?;
        if part == 0 {
            loader.advance_sequences(&catalog).await?;
            leader.skip_ids_through(outline.last_id()).await?;
        }
        Ok(())
    }

    /// The catalog that a replay would give, and an id beyond all that the tenant had drawn.
    pub(crate) async fn replay_catalog(
        &self,
        source: &Source,
        manifest: Manifest,
        replay: &Replay,
    ) -> Result<(Vec<Pair>, u64)> {
        let mut catalog = BTreeMap::from_iter(self.catalog(source, &manifest).await?);
        let outline = self.outline_of(source, manifest, replay).await?;
        for epoch in &outline.epochs {
            let (home, entries) = epoch.entries[0].clone();
            let mut commits =
                Commits::new(self, outline.index.sections(home), entries, replay.cut.timestamp);
            while let Some(record) = commits.next().await? {
                let is_to_catalog = |it: &Write| it.index.without_overflow() == IndexId::CATALOG;
                record
                    .writes()?
                    .into_iter()
                    .filter(is_to_catalog)
                    .for_each(|it| amend(&mut catalog, it));
            }
        }
        Ok((Vec::from_iter(catalog), outline.last_id()))
    }
}

impl Outline {
    fn last_id(&self) -> u64 {
        let terms = self.index.sections(self.layout.home()).iter().map(|it| it.0.last.term).max();
        id_after_terms(self.manifest.last_id, terms.unwrap_or(0))
    }
}

fn amend(catalog: &mut BTreeMap<Vec<u8>, Vec<u8>>, Write { key, change, .. }: Write) {
    let new = match (change, catalog.remove(key)) {
        (Change::Put(row), _) => Some(row.to_vec()),
        (Change::Patch(patch), old) => old.map(|old| cells::merge(&old, patch)),
        (Change::Delete, _) => None,
    };
    catalog.extend(new.map(|row| (key.to_vec(), row)));
}

impl<'a> Loader<'a> {
    fn has_moved(&self) -> bool {
        self.outline.epochs.len() > 1
    }

    fn reads(&self, partition: PartitionId) -> bool {
        self.has_moved() || partition == self.own
    }

    /// Of a key that comes from a partition which it reads.
    fn owns(&self, write: &Write) -> bool {
        let (layout, (index, key)) = (&self.outline.layout, ReplayBatch::row_of(write));
        !self.has_moved()
            || match index < IndexId::FIRST_USER {
                true => self.own == layout.home(),
                false => layout.owners_of_key(index, key).contains(&self.own),
            }
    }

    fn commits(
        &self,
        (partition, entries): &(PartitionId, std::ops::Range<u64>),
        up_to: Timestamp,
    ) -> Commits<'a> {
        Commits::new(self.backups, self.outline.index.sections(*partition), entries.clone(), up_to)
    }

    /// The floating keys of its own that each partition ends by deleting.
    async fn find_deleted(&self, epoch: &Epoch) -> Result<BTreeMap<PartitionId, Keys>> {
        let (scheme, mut all, mut bytes) = (&epoch.layout.scheme, BTreeMap::<_, Keys>::new(), 0);
        if !self.has_moved() || !scheme.placements.values().any(|it| it.floats()) {
            return Ok(all);
        }
        for log in &epoch.entries {
            let (mut commits, deleted) =
                (self.commits(log, self.timestamp), all.entry(log.0).or_default());
            while let Some(record) = commits.next().await? {
                let floats = |it: &&Write| scheme.placement(it.index.without_overflow()).floats();
                for write in record.writes()?.iter().filter(floats).filter(|it| self.owns(it)) {
                    let (key, size) =
                        ((write.index, write.key.to_vec()), write.key.len() + KEY_OVERHEAD_BYTES);
                    match write.change {
                        Change::Delete => bytes += size * usize::from(deleted.insert(key)),
                        _ => bytes -= size * usize::from(deleted.remove(&key)),
                    }
                }
                if bytes > DELETED_BYTES_MAX {
                    return Err(Error::Refused(
                        "too many rows were deleted between the backup and a split that followed; choose a \
                         moment before that split, or after the next backup"
                            .into(),
                    ));
                }
            }
        }
        Ok(all)
    }

    async fn load_backup(
        &mut self,
        source: &Source,
        deleted: &BTreeMap<PartitionId, Keys>,
    ) -> Result<()> {
        let (backups, manifest) = (self.backups, &self.outline.manifest);
        for (number, chunk) in manifest.chunks.iter().enumerate() {
            let partition = chunk.part.map(|part| manifest.parts[part].0);
            let is_done = self.number >> BATCH_BITS < self.committed >> BATCH_BITS;
            if !is_done && partition.is_none_or(|it| self.reads(it)) {
                let (pages, _turn) = backups.fetch(&source.address, number, chunk.clone()).await?;
                for page in pages {
                    let (index, rows) = page.into_rows();
                    for (key, row) in if index == IndexId::CATALOG { &[] } else { &rows[..] } {
                        let write = Write { index, key, change: Change::Put(row) };
                        self.take(write, partition.and_then(|it| deleted.get(&it))).await?;
                    }
                }
            }
            self.end_stage().await?;
        }
        Ok(())
    }

    async fn delete(&mut self, deleted: &BTreeMap<PartitionId, Keys>) -> Result<()> {
        for keys in deleted.values() {
            for (index, key) in keys {
                self.push(Write { index: *index, key, change: Change::Delete }).await?;
            }
        }
        self.end_stage().await
    }

    async fn load_logs(
        &mut self,
        epoch: &Epoch,
        deleted: &BTreeMap<PartitionId, Keys>,
    ) -> Result<()> {
        // Every partition logs what is written to a copied index.
        let copies_from = if self.has_moved() { epoch.layout.home() } else { self.own };
        for log @ &(partition, _) in &epoch.entries {
            if !self.reads(partition) {
                continue;
            }
            let mut commits = self.commits(log, self.timestamp);
            while let Some(record) = commits.next().await? {
                for write in record.writes()? {
                    match write.index.without_overflow() {
                        index if partition != copies_from && epoch.layout.is_copied(index) => {}
                        IndexId::CATALOG => amend(&mut self.catalog, write),
                        _ => self.take(write, deleted.get(&partition)).await?,
                    }
                }
                if let LogEffect::Commit { discards, .. } = record.effect
                    && !discards.is_empty()
                {
                    self.batch.discards = discards;
                    self.commit().await?;
                }
            }
            self.end_stage().await?;
        }
        Ok(())
    }

    async fn load_catalog(&mut self) -> Result<Vec<Pair>> {
        let mut rows = Vec::from_iter(std::mem::take(&mut self.catalog));
        let unused = crate::restore::remove_temporary(&mut rows)?;
        for (key, row) in &rows {
            self.batch.push(Write { index: IndexId::CATALOG, key, change: Change::Put(row) });
        }
        self.batch.discards = Vec::from_iter(unused);
        self.end_stage().await.map(|()| rows)
    }

    /// A sequence's values are reserved outside the commits that use them. In a split tenant, a commit in the
    /// cut may thus have used one whose reservation has a later timestamp.
    async fn advance_sequences(&self, catalog: &[Pair]) -> Result<()> {
        let Some(last) = self.outline.epochs.last().filter(|it| !it.layout.is_whole()) else {
            return Ok(());
        };
        let rules = rookery_sql::sequence_rules(catalog)
            .map_err(|it| Error::Refused(it.message.to_string()))?;
        let (mut commits, mut reserved) =
            (self.commits(&last.entries[0], Timestamp(u64::MAX)), Vec::new());
        while let Some(record) = commits.next().await? {
            for write in
                if record.timestamp() > self.timestamp { record.writes()? } else { Vec::new() }
            {
                if let Write { index: IndexId::SEQUENCES, key, change: Change::Put(row) } = write {
                    reserved.push((key.to_vec(), row.to_vec()));
                }
            }
        }
        Ok(self.leader.advance_sequences(&rules, &reserved).await?)
    }

    async fn take(&mut self, write: Write<'_>, deleted: Option<&Keys>) -> Result<()> {
        let is_passed_over =
            || deleted.is_some_and(|it| it.contains(&(write.index, write.key.to_vec())));
        if self.owns(&write) && !is_passed_over() { self.push(write).await } else { Ok(()) }
    }

    async fn push(&mut self, write: Write<'_>) -> Result<()> {
        self.batch.push(write);
        if self.batch.size_bytes() >= COMMIT_BYTES { self.commit().await } else { Ok(()) }
    }

    async fn end_stage(&mut self) -> Result<()> {
        self.commit().await?;
        self.number = ((self.number >> BATCH_BITS) + 1) << BATCH_BITS;
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        let (batch, cluster) = (std::mem::take(&mut self.batch), &self.backups.cluster);
        self.number += 1;
        if self.number <= self.committed || batch.is_empty() {
            return Ok(());
        } else if self.leader.is_draining() {
            return Err(Error::Interrupted("its leader is handing over".into()));
        }
        let (began, bytes) = (cluster.env().now(), batch.size_bytes());
        self.backups.await_room(self.leader, bytes).await?;
        self.leader.replay(self.committed..self.number, batch).await?;
        self.committed = self.number;
        cluster.rest_after_copying(began, bytes).await;
        Ok(())
    }
}
