//! Work for the disk. The host describes it, the shell runs it where it may block, and the result
//! comes back as an event. Jobs may run in any order and at once; the host starts only those that
//! can.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, format};
use rookery_storage::{
    self as storage, Entry, GroupId, Log, LogWrite, Order, Owner, Reach, SortedFile, Store,
    StoreBatch, StoreWrite,
};
use serde_bytes::ByteBuf;

use crate::messaging::message::Chunk;
use crate::record::{Record, Standing};
use crate::recovery::set_aside::set_aside;
use crate::rows::apply::Applier;
use crate::rows::state::{Generation, Prefix, decode};
use crate::{Command, CopiedFiles, Members, Position, State, Timestamp, View};

/// The most that one job reads from the log.
pub(crate) const READ_BYTES_MAX: usize = 1 << 20;
/// Commits share a link and a store with the chunks of a snapshot, and wait behind each.
const CHUNK_BYTES_MAX: usize = 256 << 10;
/// Each chunk takes a round trip, so a large snapshot has larger ones. They hardly touch the store.
const LARGE_CHUNK_BYTES_MAX: usize = 1 << 20;
const LARGE_SNAPSHOT_BYTES_MIN: u64 = 64 << 20;
/// A snapshot goes into sorted files once this much of it has come, so a small one makes no file.
const SORTED_FROM_BYTES: usize = 8 << 20;
/// A file's sync holds the log's up, and its ingestion all writes to the store.
const SORTED_FILE_BYTES: usize = 16 << 20;
/// Entries of this size in all take about as long to apply as one round of the scheduler.
const IN_PLACE_BYTES_MAX: usize = 8 << 10;

pub struct Job(pub(crate) Work);

pub struct Done(pub(crate) Outcome);

pub(crate) enum Work {
    WriteLog(Vec<LogWrite>),
    FlushStore {
        is_awaited: bool,
    },
    /// Small applications for many partitions, which share one write to the store.
    Apply(Vec<Application>),
    Load(PartitionId, Box<Record>),
    Erase(PartitionId),
    ReadEntries(PartitionId, Range<u64>),
    ReadChunk {
        view: View,
        start: ByteBuf,
        to: NodeId,
        purpose: Purpose,
    },
    Install(Box<Installation>),
    Adopt(PartitionId, Box<CopiedFiles>),
    /// Replicas as they are, and the members that each is to go on with.
    Salvage(Vec<(PartitionId, Record, Members)>),
    SetAside(PartitionId, Box<Record>),
}

pub(crate) enum Outcome {
    LogWritten,
    StoreFlushed {
        /// On the disk, or the most there is if that is not known.
        spare_bytes: u64,
        is_behind: bool,
    },
    Applied {
        /// For each partition, its new view and how many commands that includes.
        views: Vec<(View, usize)>,
        /// The view at each [`Command::Checksum`], with its id.
        to_checksum: Vec<(u64, View)>,
        /// The entries before which partitions have stopped (LOAD-3).
        lacking: Vec<(PartitionId, Position)>,
    },
    Loaded(PartitionId, Box<(State, Vec<Entry>)>),
    Erased(PartitionId),
    Salvaged(Vec<(PartitionId, Members)>),
    /// With the term of the last entry.
    SetAside(PartitionId, u64),
    /// With the reason. The replica is untouched, so the node can go on.
    NotSetAside(PartitionId, String),
    EntriesRead(PartitionId, Vec<Entry>),
    ChunkRead {
        partition: PartitionId,
        chunk: Box<Chunk>,
        to: NodeId,
    },
    /// The snapshot has no chunks.
    InFiles {
        partition: PartitionId,
        index: u64,
        to: NodeId,
    },
    Installed(PartitionId, Option<Box<State>>, Intake),
}

pub(crate) struct Application {
    pub partition: PartitionId,
    pub state: Arc<State>,
    pub through: u64,
    /// The next entries, or `None` if they must be read from the log.
    pub entries: Option<Vec<Entry>>,
}

impl Application {
    /// The size of its entries, if applying them only fills a batch (APPLY-4).
    fn plain_bytes(&self) -> Option<usize> {
        let is_plain =
            |it: &Entry| !Command::publishes(&it.data) && Command::checksum_id(it).is_none();
        self.entries.as_ref()?.iter().map(|it| is_plain(it).then_some(it.data.len())).sum()
    }
}

pub(crate) struct Installation {
    pub partition: PartitionId,
    pub generation: Generation,
    /// The replica has no rows, so whatever state the store holds for it is left from long ago.
    pub blank: bool,
    pub chunk: Chunk,
    pub purpose: Purpose,
    pub intake: Intake,
}

/// How much of a snapshot has been written, and the file that has the last of it.
#[derive(Default)]
pub(crate) struct Intake {
    pub bytes: usize,
    file: SortedFile,
}

impl Intake {
    fn write(&mut self, store: &dyn Store, rows: StoreBatch) -> storage::Result<()> {
        let before = self.bytes;
        self.bytes += rows.size_bytes();
        if before < SORTED_FROM_BYTES {
            store.write(rows)?;
            // No file may outlast a crash without the erasing that made room for it.
            return if self.bytes < SORTED_FROM_BYTES { Ok(()) } else { store.flush() };
        }
        store.write_sorted(&mut self.file, rows)?;
        let is_full = before / SORTED_FILE_BYTES < self.bytes / SORTED_FILE_BYTES;
        if is_full { store.ingest(std::mem::take(&mut self.file)) } else { Ok(()) }
    }
}

/// What a copy is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Move,
    /// The partition is short of a replica until it ends.
    Repair,
}

impl Job {
    /// About how much of a snapshot the job copies, if it is one that the shell may hold back.
    pub fn copied_bytes(&self) -> Option<(PartitionId, usize, Purpose)> {
        match &self.0 {
            Work::ReadChunk { view, purpose, .. } => {
                let bytes = chunk_bytes_max(view).min(view.state.stored_bytes() as usize);
                Some((view.partition, bytes, *purpose))
            }
            Work::Install(it) => Some((it.partition, it.chunk.size_bytes(), it.purpose)),
            _ => None,
        }
    }

    /// Whether it can wait for idle processors, since it is for a move and takes no lock that commits need.
    pub fn can_wait(&self) -> bool {
        matches!(self.0, Work::ReadChunk { purpose: Purpose::Move, .. })
    }

    pub fn writes_log(&self) -> bool {
        matches!(self.0, Work::WriteLog(_))
    }

    /// Whether [`Job::try_run`] is worth a try.
    pub fn is_brief(&self) -> bool {
        let Work::Apply(applications) = &self.0 else { return false };
        let bytes = applications.iter().map(Application::plain_bytes).sum::<Option<usize>>();
        bytes.is_some_and(|bytes| bytes <= IN_PLACE_BYTES_MAX)
    }

    /// Runs a job that is brief and need not wait, which saves waking a thread and being woken by it.
    /// `None` means that nothing was done. An error is as from [`Job::run`].
    pub fn try_run(&self, log: &dyn Log, store: &dyn Store) -> storage::Result<Option<Done>> {
        let (Work::Apply(applications), true) = (&self.0, self.is_brief()) else { return Ok(None) };
        let (batch, take_views) = apply(applications, log, store)?;
        Ok(store.try_write(&batch)?.then(take_views).map(Done))
    }

    /// An error means that the disk cannot be trusted, and the node must stop.
    pub fn run(self, log: &dyn Log, store: &dyn Store) -> storage::Result<Done> {
        Ok(Done(match self.0 {
            Work::WriteLog(writes) => log.write(writes).map(|()| Outcome::LogWritten)?,
            Work::FlushStore { is_awaited } => {
                if is_awaited { store.flush() } else { store.flush_gently() }?;
                log.reclaim()?;
                Outcome::StoreFlushed {
                    spare_bytes: spare_bytes(store),
                    is_behind: store.is_behind(),
                }
            }
            Work::Apply(applications) => {
                let (batch, take_views) = apply(&applications, log, store)?;
                store.write(batch)?;
                take_views()
            }
            Work::Load(partition, record) => {
                Outcome::Loaded(partition, Box::new(load(partition, &record, log, store)?))
            }
            Work::Erase(partition) => {
                let mut batch = StoreBatch::default();
                let prefix = Prefix::partition(partition);
                prefix.erase(&mut batch);
                store.write(batch)?;
                let tombstone = log.record(GroupId(partition.0));
                let tombstone = tombstone.and_then(|it| format::decode::<Record>(&it).ok());
                if tombstone.is_some_and(|it| it.standing == Standing::Dropped) {
                    store.shred(prefix.bytes()..&prefix.end());
                }
                Outcome::Erased(partition)
            }
            Work::ReadEntries(partition, indexes) => {
                // They may have been truncated meanwhile, and Raft will then ask for a snapshot.
                let entries = log.entries(GroupId(partition.0), indexes, READ_BYTES_MAX)?;
                Outcome::EntriesRead(partition, entries.unwrap_or_default())
            }
            Work::ReadChunk { view, start, to, .. }
                if start.is_empty() && store.has_own_files(Owner(view.partition.0)) =>
            {
                Outcome::InFiles { partition: view.partition, index: view.state.applied.index, to }
            }
            Work::ReadChunk { view, start, to, .. } => {
                let chunk = Box::new(read_chunk(&view, start)?);
                Outcome::ChunkRead { partition: view.partition, chunk, to }
            }
            Work::Salvage(replicas) => salvage(replicas, log, store)?,
            Work::SetAside(partition, record) => match set_aside(partition, &record, log, store) {
                Err(storage::Error::Io(reason)) => Outcome::NotSetAside(partition, reason),
                outcome => outcome?,
            },
            Work::Install(installation) => install(*installation, store)?,
            Work::Adopt(partition, files) => {
                forget_shredding(partition, store);
                // One that has lacked them counts as caught up from here on (FILES-4).
                store.adopt(files.rows).and_then(|()| store.flush())?;
                Outcome::Installed(partition, Some(files.state.into()), Intake::default())
            }
        }))
    }
}

pub(crate) fn spare_bytes(store: &dyn Store) -> u64 {
    store.room().map_or(u64::MAX, |room| room.spare_bytes.try_into().unwrap_or(0))
}

/// Returns the last batch, and what takes the new views once that is written.
fn apply(
    applications: &[Application],
    log: &dyn Log,
    store: &dyn Store,
) -> storage::Result<(StoreBatch, impl FnOnce() -> Outcome)> {
    let (mut batch, mut to_checksum) = (StoreBatch::default(), Vec::new());
    let (mut applied, mut lacking) = (Vec::with_capacity(applications.len()), Vec::new());
    for &Application { partition, ref state, through, ref entries } in applications {
        let indexes = state.applied.index + 1..through + 1;
        let entries = match entries {
            Some(entries) => entries,
            None => &read_held(log, partition, indexes)?,
        };
        let state = State::clone(state);
        let mut applier = Applier { partition, state, store, batch: &mut batch };
        let (mut commands, mut rest) = (0, &entries[..]);
        while let Some((count, id)) =
            (1..).zip(rest).find_map(|(count, entry)| Some((count, Command::checksum_id(entry)?)))
        {
            commands += applier.apply(&rest[..count])?;
            if applier.state.applied.index < rest[count - 1].index {
                rest = &[];
                break;
            }
            store.write(std::mem::take(applier.batch))?;
            to_checksum
                .push((id, View::new(partition, applier.state.clone().into(), store.snapshot())));
            rest = &rest[count..];
        }
        commands += applier.apply(rest)?;
        if let Some(entry) = entries.last().filter(|it| it.index > applier.state.applied.index) {
            let next =
                &entries[entries.len() - (entry.index - applier.state.applied.index) as usize];
            lacking.push((partition, Position { term: next.term, index: next.index }));
        }
        applied.push((partition, Arc::new(applier.state), commands));
    }
    Ok((batch, move || {
        let snapshot = store.snapshot();
        let view = |(partition, state, commands)| {
            (View::new(partition, state, snapshot.clone()), commands)
        };
        Outcome::Applied { views: applied.into_iter().map(view).collect(), to_checksum, lacking }
    }))
}

/// The first of some entries that the replica's record says the log holds.
fn read_held(
    log: &dyn Log,
    partition: PartitionId,
    indexes: Range<u64>,
) -> storage::Result<Vec<Entry>> {
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let first = indexes.start;
    log.entries(GroupId(partition.0), indexes, READ_BYTES_MAX)?
        .ok_or_else(|| storage::Error::Damaged(format!("entry {first} of {partition} is missing")))
}

fn load(
    partition: PartitionId,
    record: &Record,
    log: &dyn Log,
    store: &dyn Store,
) -> storage::Result<(State, Vec<Entry>)> {
    let state = State::read(partition, &*store.snapshot())?;
    let mut entries = Vec::new();
    while let next = record.digested + 1 + entries.len() as u64
        && next <= record.last_index
    {
        entries.extend(read_held(log, partition, next..record.last_index + 1)?);
    }
    Ok((state.unwrap_or_else(|| State::initial(record)), entries))
}

/// SALVAGE-3, SALVAGE-4.
fn salvage(
    replicas: Vec<(PartitionId, Record, Members)>,
    log: &dyn Log,
    store: &dyn Store,
) -> storage::Result<Outcome> {
    let mut lists = Vec::new();
    for (partition, record, members) in replicas {
        let state = State::read(partition, &*store.snapshot())?;
        let (mut state, mut batch) =
            (state.unwrap_or_else(|| State::initial(&record)), StoreBatch::default());
        while state.applied.index < record.last_index {
            store.write(std::mem::take(&mut batch))?;
            let entries =
                read_held(log, partition, state.applied.index + 1..record.last_index + 1)?;
            let mut applier = Applier { partition, state, store, batch: &mut batch };
            applier.apply(&entries)?;
            state = applier.state;
            // LOAD-3. What follows is given up with the disks that had the files.
            if entries.last().is_some_and(|it| it.index > state.applied.index) {
                break;
            }
        }
        (state.applied, state.members) = (members.made_at(), members.clone());
        state.write(partition, &mut batch);
        store.write(batch)?;
        lists.push((partition, members));
    }
    store.flush().map(|()| Outcome::Salvaged(lists))
}

fn read_chunk(view: &View, start: ByteBuf) -> storage::Result<Chunk> {
    let prefix = Prefix::rows(view.partition, view.state.generation);
    let (first, end) = (prefix.clone().then(&start), prefix.end());
    let (mut rows, mut bytes, bytes_max) = (Vec::new(), 0, chunk_bytes_max(view));
    view.snapshot().scan(
        first.bytes()..&end,
        Order::Ascending,
        Reach::Disk,
        &mut |key, value| {
            rows.push((ByteBuf::from(&key[prefix.bytes().len()..]), ByteBuf::from(value)));
            bytes += key.len() + value.len();
            if bytes < bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        },
    )?;
    let state = (bytes < bytes_max).then(|| State::clone(&view.state));
    // It travels as a row with an empty key, which no other has.
    if state.is_some() && view.state.timestamp != Timestamp::ZERO {
        rows.push((ByteBuf::new(), format::encode(&view.state.timestamp).into()));
    }
    Ok(Chunk { index: view.state.applied.index, start, rows, state })
}

fn install(installation: Installation, store: &dyn Store) -> storage::Result<Outcome> {
    let Installation { partition, generation, blank, mut chunk, mut intake, .. } = installation;
    let timestamp = match chunk.rows.pop_if(|(key, _)| key.is_empty()) {
        Some((_, value)) => decode(&value, "the timestamp", partition)?,
        None => Timestamp::ZERO,
    };
    let prefix = Prefix::rows(partition, generation);
    let mut batch = StoreBatch::default();
    if chunk.start.is_empty() {
        intake = Intake::default();
        forget_shredding(partition, store);
        if blank {
            State::delete(partition, &mut batch);
        }
        erase_if_used(&prefix, store, &mut batch)?;
    }
    for (key, value) in &chunk.rows {
        batch.push(StoreWrite::Put { key: prefix.clone().then(key).bytes(), value });
    }
    let state = chunk.state.map(|state| Box::new(State { generation, timestamp, ..state }));
    match &state {
        Some(state) => {
            store.ingest(std::mem::take(&mut intake.file))?;
            state.write(partition, &mut batch);
            erase_if_used(&Prefix::rows(partition, generation.other()), store, &mut batch)?;
            store.write(batch)?;
        }
        None => intake.write(store, batch)?,
    }
    Ok(Outcome::Installed(partition, state, intake))
}

/// A replica that had left is coming back.
fn forget_shredding(partition: PartitionId, store: &dyn Store) {
    let prefix = Prefix::partition(partition);
    store.forget_shredded(prefix.bytes()..&prefix.end());
}

fn chunk_bytes_max(view: &View) -> usize {
    let is_large = view.state.stored_bytes() >= LARGE_SNAPSHOT_BYTES_MIN;
    if is_large { LARGE_CHUNK_BYTES_MAX } else { CHUNK_BYTES_MAX }
}

/// Range tombstones slow every read, and a node that is being filled would write thousands.
pub(crate) fn erase_if_used(
    prefix: &Prefix,
    store: &dyn Store,
    batch: &mut StoreBatch,
) -> storage::Result<()> {
    let keys = prefix.bytes()..&prefix.end();
    store.snapshot().scan(keys, Order::Ascending, Reach::Disk, &mut |_, _| {
        prefix.erase(batch);
        ControlFlow::Break(())
    })
}
