//! What the sources have logged since they were pinned, kept in temporary files until it is replayed.
//!
//! SPOOL-1. The logs are read all along, so that a replica holds only moments of its own, however long the copy takes.
//! SPOOL-2. A run is kept apart until a commit publishes it, and only that commit's rounds read it. What it had
//!          when its partition was pinned is taken from the view.
//! SPOOL-3. A *round* has the commits up to a cut that no earlier round had.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_commits::Logs;
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, SharedEnv, format};
use rookery_storage::{SpillBlock, SpillSpace};
use rookery_transaction::{LogEffect, LogRecord, RunId, Shadowing, Timestamp, Write, disk_error};
use serde_bytes::ByteBuf;

use super::builder::Failure;
use super::leader_asks::BuilderAsk;
use super::replicas::{Excerpt, NodeCall, Pinned, Shelf};
use crate::Coordinator;
use crate::two_phase::participant::{Notice, Request};

/// A leader applies an entry that is not yet on its own disk.
const APPLIED_PAUSE: Duration = Duration::from_millis(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A block has one source's commits of a moment, which are often too few for a turn at another thread.
const READ_BYTES_MIN: usize = 32 << 10;

/// One source's.
pub(crate) struct Spool {
    coordinator: Arc<Coordinator>,
    at: Shadowing,
    pub partition: PartitionId,
    /// They hold their logs for it.
    readers: Vec<NodeId>,
    /// The index of the last entry that has been read, and of the last of them with a commit.
    through: u64,
    pub last_commit: u64,
    space: Arc<SpillSpace>,
    runs: BTreeMap<RunId, Vec<Block>>,
    commits: Vec<Commits>,
    /// Counts the commits that the move's spools have taken.
    spooled_bytes: Arc<AtomicU64>,
}

/// An encoded list of records.
#[derive(Clone)]
struct Block {
    stored: SpillBlock,
    records: u64,
    bytes: usize,
}

/// Those of some consecutive entries.
struct Commits {
    own: Block,
    runs: Vec<Block>,
    latest: Timestamp,
    /// The timestamp up to which rounds have had them, if any has.
    given: Option<Timestamp>,
}

/// SPOOL-3. Each partition's records are numbered from one, in place of their entries.
pub(crate) struct Round {
    env: SharedEnv,
    /// Each block with the number of its last record, and its [`Commits::given`].
    blocks: BTreeMap<PartitionId, Vec<(u64, Block, Option<Timestamp>)>>,
    pub up_to: Timestamp,
    pub bytes: usize,
}

impl Spool {
    pub async fn open(
        coordinator: &Arc<Coordinator>,
        at: Shadowing,
        source: &Pinned,
        spooled_bytes: Arc<AtomicU64>,
    ) -> kv::Result<Spool> {
        let mut spool = Spool {
            coordinator: coordinator.clone(),
            at,
            partition: source.partition(),
            readers: source.holders.clone(),
            through: source.contents.applied,
            last_commit: 0,
            space: Arc::default(),
            runs: BTreeMap::new(),
            commits: Vec::new(),
            spooled_bytes,
        };
        spool.hold_logs();
        for &shelf in &source.contents.shelves {
            let Shelf::Staged(run, index) = shelf else { continue };
            let mut next = Some(ByteBuf::new());
            while let Some(start) = next {
                let page;
                (page, next) = source.scan(shelf, start).await?;
                let writes = page.iter().map(|(key, change)| Write { index, key, change });
                spool.add(vec![LogRecord::staging(run, &Vec::from_iter(writes))]).await?; // SPOOL-2
            }
        }
        Ok(spool)
    }

    /// SPOOL-1.
    pub fn hold_logs(&self) {
        let notice = Notice::HoldLog(self.partition, self.at, self.through);
        self.readers.iter().for_each(|&node| self.coordinator.notify(node, &notice));
    }

    /// What is left to replay.
    pub fn bytes(&self) -> usize {
        self.commits.iter().flat_map(Commits::blocks).map(|it| it.bytes).sum()
    }

    pub fn latest(&self) -> Option<Timestamp> {
        self.commits.iter().map(|it| it.latest).max()
    }

    /// Reads what a follower has at hand, and says whether that may have more.
    pub async fn read_some(&mut self) -> kv::Result<bool> {
        match self.fetch(None).await? {
            Some(excerpt) => {
                let has_more = excerpt.through > self.through && excerpt.staged.is_none();
                self.take(excerpt).await.map(|()| has_more)
            }
            None => Ok(false),
        }
    }

    /// Reads up to an entry that has been applied, and no further.
    pub async fn read_through(&mut self, end: u64) -> kv::Result<()> {
        while self.through < end {
            match self.fetch(Some(end)).await? {
                Some(excerpt) if excerpt.through > self.through => self.take(excerpt).await?,
                Some(_) => self.coordinator.env.sleep(APPLIED_PAUSE).await,
                None => self.coordinator.env.sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    /// `None` if nobody answers. It fails if the entries are gone.
    async fn fetch(&self, through: Option<u64>) -> kv::Result<Option<Excerpt>> {
        let Spool { ref coordinator, at, partition, through: after, .. } = *self;
        let (call, mut behind) = (NodeCall::Log { at, partition, after, through }, None);
        for &node in &self.readers {
            match coordinator.call_node::<Option<Excerpt>>(node, &call).await {
                Ok(Some(it)) if it.through > after || through.is_none() => return Ok(Some(it)),
                Ok(Some(nothing)) => {
                    behind = Some(nothing);
                    break;
                }
                Err(kv::Error::StaleLayout) => return Err(kv::Error::StaleLayout),
                Ok(None) | Err(_) => {}
            }
        }
        let request = Request::Build(BuilderAsk::Log { at, after, through });
        match coordinator.ask::<Option<Excerpt>>(partition, &request).await {
            Ok(excerpt) => excerpt.or(behind).map(Some).ok_or(kv::Error::SnapshotTooOld),
            Err(kv::Error::StaleLayout) => Err(kv::Error::StaleLayout),
            Err(_) => Ok(None),
        }
    }

    async fn take(&mut self, Excerpt { records, through, staged }: Excerpt) -> kv::Result<()> {
        self.add(records).await?;
        self.through = through;
        // The others were rolled back.
        self.runs.retain(|run, _| staged.as_ref().is_none_or(|it| it.contains(run)));
        Ok(())
    }

    async fn add(&mut self, records: Vec<LogRecord>) -> kv::Result<()> {
        let (mut commits, mut published) = (Vec::new(), Vec::new());
        for record in records {
            match &record.effect {
                &LogEffect::Stage(run) => {
                    let block = self.store(vec![record]).await?;
                    self.runs.entry(run).or_default().push(block);
                }
                LogEffect::Commit { runs, .. } => {
                    for &run in runs {
                        // One that had none of the tenant's rows when it was pinned has no record.
                        published.extend(match self.runs.remove(&run) {
                            Some(blocks) => blocks,
                            None => vec![self.store(vec![LogRecord::staging(run, &[])]).await?],
                        });
                    }
                    self.last_commit = record.index;
                    commits.push(record);
                }
                LogEffect::Outcome(_) => {}
            }
        }
        if let Some(latest) = commits.iter().map(LogRecord::timestamp).max() {
            let own = self.store(commits).await?;
            let commits = Commits { own, runs: published, latest, given: None };
            self.spooled_bytes.fetch_add(commits.blocks().map(|it| it.bytes as u64).sum(), Relaxed);
            self.commits.push(commits);
        }
        Ok(())
    }

    async fn store(&self, list: Vec<LogRecord>) -> kv::Result<Block> {
        let (records, bytes) = (list.len() as u64, list.iter().map(LogRecord::size_bytes).sum());
        let (space, store) = (self.space.clone(), self.coordinator.cluster.store());
        let write = move || space.write(&*store, &format::encode(&list), u64::MAX);
        let stored = self.coordinator.env.offload(write).await.map_err(disk_error)?;
        Ok(Block { stored, records, bytes })
    }
}

impl Commits {
    fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.runs.iter().chain([&self.own])
    }
}

impl Round {
    /// Takes the commits up to a timestamp off the spools, which must have all of them.
    pub fn take(env: &SharedEnv, spools: &mut [Spool], up_to: Timestamp) -> Round {
        let mut round = Round { env: env.clone(), blocks: BTreeMap::new(), up_to, bytes: 0 };
        for spool in spools {
            let (blocks, mut last) = (round.blocks.entry(spool.partition).or_default(), 0);
            for commits in &mut spool.commits {
                for block in commits.blocks() {
                    (last, round.bytes) = (last + block.records, round.bytes + block.bytes);
                    blocks.push((last, block.clone(), commits.given));
                }
                commits.given = commits.given.max(Some(up_to));
            }
            spool.commits.retain(|it| it.latest > up_to);
        }
        round
    }

    pub fn entries(&self, partition: PartitionId) -> Range<u64> {
        0..self.blocks[&partition].last().map_or(0, |it| it.0)
    }
}

impl Logs for Round {
    type Error = Failure;

    fn read(
        &mut self,
        partition: PartitionId,
        entries: Range<u64>,
    ) -> BoxFuture<'_, Result<rookery_commits::Excerpt, Failure>> {
        let (all, mut blocks, mut bytes) = (&self.blocks[&partition], Vec::new(), 0);
        for it in &all[all.partition_point(|it| it.0 <= entries.start)..] {
            blocks.push(it.clone());
            bytes += it.1.bytes;
            if bytes >= READ_BYTES_MIN || it.0 >= entries.end {
                break;
            }
        }
        let read = self.env.offload(move || {
            let (mut records, mut through) = (Vec::new(), entries.start);
            for (last, block, given) in blocks {
                let bytes = block.stored.read().map_err(disk_error)?;
                let mut own: Vec<LogRecord> =
                    format::decode(&bytes).expect("its checksum was right");
                own.iter_mut().zip(last + 1 - block.records..).for_each(|it| it.0.index = it.1);
                records.extend(own.into_iter().filter(|it| {
                    let is_due =
                        matches!(it.effect, LogEffect::Stage(_)) || Some(it.timestamp()) > given;
                    is_due && entries.start < it.index && it.index <= entries.end
                }));
                through = last.min(entries.end);
            }
            Ok(rookery_commits::Excerpt { records, through })
        });
        Box::pin(read)
    }
}
