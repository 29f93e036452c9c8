//! Filling a new tenant from a backup and the commits that followed it.
//!
//! Each partition does that by itself. If the layout did not change meanwhile, it takes the rows and the log
//! of the partition in whose place it stands. Otherwise it reads those of all, one layout after another,
//! and keeps the keys that are its own. No key says where a floating row was moved to, so those indexes are
//! then hashed, until the tenant is cut again.
//!
//! The commits come from a [`Reader`], whose order follows a floating row from one partition to the next. A backup
//! has no exact place in the logs, so the first of them are an *overlap*, which it may have in part.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_commits::{Commit, DeletionsInMemory, Epoch, Piece, Reader, Span};
use rookery_kv::{IndexId, Pair, cells};
use rookery_layout::{Layout, PartitionId, TenantId};
use rookery_runtime::format::Format;
use rookery_transaction::{
    Change, Leader, ReplayBatch, ReplayKind, Timestamp, Write, id_after_terms,
};

use super::deletions::OwnDeletions;
use super::index::Index;
use super::plan::{Replay, archive_of};
use super::reader::{ArchivedLogs, Commits, damaged};
use crate::restore::COMMIT_BYTES;
use crate::resume::OWN_LOG;
use crate::service::Task;
use crate::{Address, Backups, Error, Manifest, Placed, Result, Source};

/// READ-6, for each partition that a node is restoring.
const READER_BYTES: usize = 32 << 20;
/// Progress is counted in stages, such as a chunk or all the logs, and in the batches of each.
const BATCH_BITS: u32 = 32;

type ArchivedCommit<'c, 'a> = Commit<'c, ArchivedLogs<'a>, OwnDeletions<'a>>;

/// All that is read of the backup store before any row is.
pub(super) struct Outline {
    manifest: Manifest,
    pub index: Index,
    pub epochs: Vec<Epoch>,
    /// The new tenant's, but with the old one's partitions.
    layout: Layout,
}

/// What one new partition takes.
#[derive(Clone, Copy)]
pub(super) struct Share<'a> {
    layout: &'a Layout,
    /// The old tenant's partition in whose place it stands.
    own: PartitionId,
    kind: ReplayKind,
}

/// One new partition's work.
struct Loader<'a> {
    backups: &'a Backups,
    leader: &'a Arc<Leader>,
    outline: &'a Outline,
    timestamp: Timestamp,
    share: Share<'a>,
    /// The chunks that it has already.
    in_files: BTreeSet<usize>,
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
            let illegible = index.illegible.into_values().next(); // KEY-2
            return Err(illegible.unwrap_or(damaged("some of its files have gone")));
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
        let Outline { manifest, epochs, layout, .. } = outline;
        let kind = if epochs.len() > 1 { ReplayKind::AcrossMoves } else { ReplayKind::InPlace };
        // Otherwise each row of the backup has to be looked at.
        let is_taken_whole =
            kind == ReplayKind::InPlace && !layout.scheme.placements.values().any(|it| it.floats());
        let own = layout.scheme.partitions[part];
        let in_files = match manifest.parts.iter().position(|it| it.0 == own && is_taken_whole) {
            Some(part) => {
                self.load_files(leader, (&source.address, manifest), part, &BTreeSet::new()).await?
            }
            None => BTreeSet::new(),
        };
        let first_catalog = self.catalog(source, manifest).await?;
        let mut loader = Loader {
            backups: self,
            leader,
            outline,
            timestamp: replay.cut.timestamp,
            share: Share { layout, own, kind },
            in_files,
            catalog: BTreeMap::from_iter(first_catalog.clone()),
            batch: ReplayBatch::default(),
            number: 0,
            committed: leader.batches_replayed(kind).await?,
        };
        loader.load_rows(source).await?;
        let catalog = loader.load_catalog().await?;
        if manifest.format < Format::FIFTEEN {
            check_none_was_left_out(first_catalog, &catalog)?;
        }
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
        let (home, up_to) = (outline.layout.home(), replay.cut.timestamp);
        let (logs, epochs) =
            (ArchivedLogs::new(self, &outline.index, up_to), outline.epochs_of(|it| it == home));
        let (deletions, span) =
            (DeletionsInMemory::default(), Span { after: Timestamp::ZERO, up_to });
        let mut reader = Reader::new(logs, deletions, &epochs, span, READER_BYTES);
        while let Some(mut commit) = reader.next_epoch() {
            while let Some(Piece { writes, .. }) = commit.next().await? {
                let writes = writes.into_iter().filter(|it| is_to_catalog(it));
                writes.for_each(|it| amend(&mut catalog, it));
            }
        }
        Ok((Vec::from_iter(catalog), outline.last_id()))
    }
}

impl Outline {
    fn epochs_of(&self, is_read: impl Fn(PartitionId) -> bool) -> Vec<Epoch> {
        let mut epochs = self.epochs.clone();
        epochs.iter_mut().for_each(|epoch| epoch.entries.retain(|it| is_read(it.0)));
        epochs
    }

    fn last_id(&self) -> u64 {
        let terms = self.index.sections(self.layout.home()).iter().map(|it| it.0.last.term).max();
        id_after_terms(self.manifest.last_id, terms.unwrap_or(0))
    }
}

/// Earlier builds backed up no rows of what depended on a temporary object, and it may have ceased to.
fn check_none_was_left_out(mut first: Vec<Pair>, last: &[Pair]) -> Result<()> {
    let left_out = crate::restore::remove_temporary(&mut first)?;
    if left_out.is_disjoint(&rookery_sql::stores(last).map_err(crate::restore::refusal)?) {
        return Ok(());
    }
    Err(Error::Refused(
        "its backup may lack an index or a materialized view, which then depended on a temporary object; \
         restore that backup by itself, or a moment after the next"
            .into(),
    ))
}

fn is_to_catalog(write: &Write) -> bool {
    write.index.without_overflow() == IndexId::CATALOG
}

fn amend(catalog: &mut BTreeMap<Vec<u8>, Vec<u8>>, Write { key, change, .. }: Write) {
    let new = match (change, catalog.remove(key)) {
        (Change::Put(row), _) => Some(row.to_vec()),
        (Change::Patch(patch), old) => old.map(|old| cells::merge(&old, patch)),
        (Change::Delete, _) => None,
    };
    catalog.extend(new.map(|row| (key.to_vec(), row)));
}

impl Share<'_> {
    fn reads(self, partition: PartitionId) -> bool {
        self.kind == ReplayKind::AcrossMoves || partition == self.own
    }

    /// Of a key that comes from a partition which it reads.
    pub fn has(self, write: &Write) -> bool {
        let (index, key) = ReplayBatch::row_of(write);
        self.kind == ReplayKind::InPlace
            || match index < IndexId::FIRST_USER {
                true => self.own == self.layout.home(),
                false => self.layout.owners_of_key(index, key).contains(&self.own),
            }
    }
}

impl<'a> Loader<'a> {
    /// The backup's, and the logs'.
    async fn load_rows(&mut self, source: &Source) -> Result<()> {
        let (Loader { backups, leader, outline, share, timestamp: up_to, .. }, manifest) =
            (&*self, &self.outline.manifest);
        let (up_to, kind, epochs) = (*up_to, share.kind, outline.epochs_of(|it| share.reads(it)));
        // Before format 12, a floating key could be put anew with a timestamp below that of its delete elsewhere.
        let is_ordered = manifest.format >= Format::TWELVE;
        let after = match &manifest.log_start {
            Some(start) if is_ordered && epochs[0].entries.len() > 1 => start.timestamp,
            _ => up_to,
        };
        let (logs, deletions) =
            (ArchivedLogs::new(backups, &outline.index, up_to), OwnDeletions::new(leader, *share));
        let mut reader = Reader::new(logs, deletions, &epochs, Span { after, up_to }, READER_BYTES);

        let mut overlap = reader.overlap().await?;
        if kind == ReplayKind::AcrossMoves {
            while let Some(piece) = overlap.next_deletes().await? {
                self.load_piece(piece).await?;
            }
            self.end_stage().await?;
        }
        self.load_backup(source, &mut overlap).await?;
        self.load_commit(overlap).await?;
        while let Some(commit) = if is_ordered { reader.next().await? } else { reader.next_epoch() }
        {
            self.load_commit(commit).await?;
        }
        self.end_stage().await
    }

    async fn load_backup(
        &mut self,
        source: &Source,
        overlap: &mut ArchivedCommit<'_, 'a>,
    ) -> Result<()> {
        let (backups, manifest) = (self.backups, &self.outline.manifest);
        for (number, chunk) in manifest.chunks.iter().enumerate() {
            let partition = chunk.part.map(|part| manifest.parts[part].0);
            let is_done = self.number >> BATCH_BITS < self.committed >> BATCH_BITS
                || self.in_files.contains(&number);
            if !is_done && partition.is_none_or(|it| self.share.reads(it)) {
                let (pages, _turn) = backups.fetch(&source.address, number, chunk.clone()).await?;
                for page in pages {
                    let (index, rows) = page.into_rows();
                    for (key, row) in if index == IndexId::CATALOG { &[] } else { &rows[..] } {
                        let write = Write { index, key, change: Change::Put(row) };
                        match partition {
                            Some(partition) if overlap.deletes(partition, &write).await? => {}
                            _ => self.take(write).await?,
                        }
                    }
                }
            }
            self.end_stage().await?;
        }
        Ok(())
    }

    async fn load_commit(&mut self, mut commit: ArchivedCommit<'_, 'a>) -> Result<()> {
        while let Some(piece) = commit.next().await? {
            self.load_piece(piece).await?;
        }
        Ok(())
    }

    async fn load_piece(&mut self, Piece { writes, discards, .. }: Piece<'_>) -> Result<()> {
        for write in writes {
            match is_to_catalog(&write) {
                true => amend(&mut self.catalog, write),
                false => self.take(write).await?,
            }
        }
        if !discards.is_empty() {
            self.batch.discards = discards.to_vec();
            self.commit().await?;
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
        let ((home, entries), mut reserved) = (last.entries[0].clone(), Vec::new());
        let sections = self.outline.index.sections(home);
        let mut commits = Commits::new(self.backups, sections, entries, Timestamp(u64::MAX));
        while let Some(record) = commits.next_after(self.timestamp).await? {
            for write in record.writes()? {
                if let Write { index: IndexId::SEQUENCES, key, change: Change::Put(row) } = write {
                    reserved.push((key.to_vec(), row.to_vec()));
                }
            }
        }
        Ok(self.leader.advance_sequences(&rules, &reserved).await?)
    }

    async fn take(&mut self, write: Write<'_>) -> Result<()> {
        if self.share.has(&write) {
            self.batch.push(write);
        }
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
        self.leader.replay(self.share.kind, self.committed..self.number, batch).await?;
        self.committed = self.number;
        cluster.rest_after_copying(began, bytes).await;
        Ok(())
    }
}
