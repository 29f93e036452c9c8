//! What a log entry did to its tenant's rows, and doing that again at a partition that is being restored.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rookery_kv::{
    self as kv, IndexId, IndexSize, Pair, SequenceId, SequenceRule, SequenceState, Transaction,
    cells,
};
use rookery_layout::Layout;
use rookery_multiraft::{Change, Command, RunId, Timestamp, Write};
use rookery_runtime::format::{self, Format};
use rookery_storage::Entry;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::commit::outcome::{TRANSACTIONS, decode};
use crate::commit::prepared::layout_written;
use crate::leader::{COUNT_BITS, OnApply};
use crate::reading::read::Reader;
use crate::recovery::restore::{PAGES, RESTORED};
use crate::writing::buffer::Pending;
use crate::writing::overflow::{assembled_bytes, row_key_of_piece};
use crate::{Leader, sequence};

/// What a write takes in memory besides its bytes.
const WRITE_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    /// Of its entry.
    pub index: u64,
    pub effect: LogEffect,
    /// An encoded list of [`Write`].
    writes: ByteBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEffect {
    /// Its writes count only once a commit publishes the run.
    Stage(RunId),
    /// The runs come before its own writes, and the discards after them.
    Commit { timestamp: Timestamp, runs: Vec<RunId>, discards: Vec<IndexId> },
    /// Its one write shows that a transaction with an id has committed. It is no commit of rows, and follows
    /// its entry's other record if there is one. From format 9 on.
    Outcome(Timestamp),
}

/// Writes that one commit is to repeat, with one for each key, and the indexes that it then discards.
#[derive(Default)]
pub struct ReplayBatch {
    writes: BTreeMap<(IndexId, Vec<u8>), Pending>,
    bytes: usize,
    pub discards: Vec<IndexId>,
}

/// Each counts its batches in its own way, and so has its own record of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReplayKind {
    /// The partition takes the rows and the log of one other.
    InPlace,
    /// It takes its own keys out of all.
    AcrossMoves,
}

impl ReplayKind {
    fn key(self) -> &'static [u8] {
        match self {
            ReplayKind::InPlace => PAGES,
            ReplayKind::AcrossMoves => b"batches",
        }
    }
}

fn malformed(error: format::FormatError) -> kv::Error {
    kv::Error::Disk(error.to_string())
}

/// An id beyond all that a partition which has drawn `id` can draw in so many more terms.
pub fn id_after_terms(id: u64, terms: u64) -> u64 {
    id.saturating_add(terms << COUNT_BITS)
}

impl LogRecord {
    /// With the layout that the entry puts in force, if it does. There is no record of one that leaves the
    /// tenant as it was: a prepare, whose decision has its writes again, or a move's, or a restore's own.
    pub fn of(entry: &Entry) -> kv::Result<Option<(LogRecord, Option<Layout>)>> {
        let Some(command) = Command::of(entry).map_err(malformed)? else { return Ok(None) };
        let mut writes = Vec::from_iter(command.writes().iter().filter(|it| it.index.is_content()));
        let (effect, layout) = match (&command, command.commit()) {
            (Command::Stage { run, .. }, _) => (LogEffect::Stage(*run), None),
            (_, Some(commit)) if commit.writes.iter().all(|it| it.index != RESTORED) => {
                let discards =
                    Vec::from_iter(commit.discards.iter().copied().filter(|it| it.is_content()));
                let (runs, layout) = (commit.runs.clone(), layout_written(commit)?);
                // A small move's rows only change partitions.
                writes.retain(|_| layout.is_none());
                if writes.is_empty() && runs.is_empty() && discards.is_empty() && layout.is_none() {
                    return Ok(None);
                }
                let timestamp = Command::timestamp(&entry.data).unwrap_or_default();
                (LogEffect::Commit { timestamp, runs, discards }, layout)
            }
            _ => return Ok(None),
        };
        let record =
            LogRecord { index: entry.index, effect, writes: format::encode(&writes).into() };
        Ok(Some((record, layout.map(Arc::unwrap_or_clone))))
    }

    /// For writes that were staged in entries which are no longer at hand.
    pub fn staging(run: RunId, writes: &[Write<'_>]) -> LogRecord {
        LogRecord::new(0, LogEffect::Stage(run), writes)
    }

    /// For a log that is kept in another form than its entries.
    pub fn new(index: u64, effect: LogEffect, writes: &[Write<'_>]) -> LogRecord {
        LogRecord { index, effect, writes: format::encode(writes).into() }
    }

    /// The [`LogEffect::Outcome`] of an entry, if it has one.
    pub fn outcome_of(entry: &Entry) -> kv::Result<Option<LogRecord>> {
        let command = Command::of(entry).map_err(malformed)?;
        let writes = command.as_ref().and_then(Command::commit).map_or(&[][..], |it| &it.writes);
        let is_outcome =
            |it: &&Write| it.index == TRANSACTIONS && matches!(it.change, Change::Put(_));
        let outcome =
            writes.iter().find(is_outcome).filter(|_| writes.iter().all(|it| it.index != RESTORED));
        Ok(outcome.zip(Command::timestamp(&entry.data)).map(|(write, timestamp)| LogRecord {
            index: entry.index,
            effect: LogEffect::Outcome(timestamp),
            writes: format::encode(&vec![write]).into(),
        }))
    }

    /// What [`Leader::remark`] has put into an entry, if it has.
    pub fn remark_of(entry: &Entry) -> kv::Result<Option<&[u8]>> {
        Ok(match Command::of(entry).map_err(malformed)? {
            Some(Command::Remark(remark)) => Some(remark),
            _ => None,
        })
    }

    /// Zero for one that only stages.
    pub fn timestamp(&self) -> Timestamp {
        match self.effect {
            LogEffect::Stage(_) => Timestamp::ZERO,
            LogEffect::Commit { timestamp, .. } | LogEffect::Outcome(timestamp) => timestamp,
        }
    }

    /// Of its writes.
    pub fn size_bytes(&self) -> usize {
        self.writes.len()
    }

    pub fn writes(&self) -> kv::Result<Vec<Write<'_>>> {
        format::decode(&self.writes).map_err(malformed)
    }
}

impl ReplayBatch {
    /// The index and the key of the row that a write is to, or is to a piece of.
    pub fn row_of<'a>(write: &Write<'a>) -> (IndexId, &'a [u8]) {
        let key = if write.index.is_overflow() { row_key_of_piece(write.key) } else { write.key };
        (write.index.without_overflow(), key)
    }

    pub fn push(&mut self, write: Write<'_>) {
        self.bytes += write.size_bytes() + WRITE_OVERHEAD_BYTES;
        let (key, new) = ((write.index, write.key.to_vec()), Pending::from_change(write.change));
        let new = match (new, self.writes.remove(&key)) {
            (Pending::Patch(_), Some(Pending::Delete)) => Pending::Delete,
            (new, Some(older)) => new.over(&older),
            (new, None) => new,
        };
        self.writes.insert(key, new);
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.discards.is_empty()
    }
}

/// What a stored row adds to its index's size.
fn size_of_row(key: &[u8], row: Option<&[u8]>) -> IndexSize {
    let bytes = |row| (key.len() + assembled_bytes(row).unwrap_or(row.len())) as i64;
    row.map_or(IndexSize::default(), |row| IndexSize { rows: 1, bytes: bytes(row) })
}

impl Leader {
    /// Has the log keep this until it is archived. It needs format 11, and keeps no handover waiting.
    pub async fn remark(&self, remark: &[u8]) -> kv::Result<()> {
        if self.is_draining() {
            return Err(kv::Error::LeaderLost);
        }
        let command = Command::Remark(serde_bytes::Bytes::new(remark));
        let command = format::encode_in(Format::ELEVEN, &command);
        let applied = self.propose_locked(&mut *self.lock()?, command, OnApply::Nothing);
        applied.await.map_err(|_| kv::Error::LeaderLost)
    }

    pub async fn batches_replayed(self: &Arc<Self>, kind: ReplayKind) -> kv::Result<u64> {
        Ok(self.begin(None)?.lock_record(RESTORED, kind.key()).await?.unwrap_or_default())
    }

    /// Commits a batch, and takes [`Leader::batches_replayed`] from the start of `progress` to its end. The rows may
    /// be later than the batch, so a patch of one that is not there does nothing.
    pub async fn replay(
        self: &Arc<Self>,
        kind: ReplayKind,
        progress: Range<u64>,
        batch: ReplayBatch,
    ) -> kv::Result<()> {
        let mut transaction = self.begin(None)?;
        if transaction.lock_record(RESTORED, kind.key()).await?.unwrap_or(0) != progress.start {
            return Err(kv::Error::StaleRead(None));
        }
        transaction.put_record(RESTORED, kind.key(), &progress.end);
        if kind == ReplayKind::AcrossMoves {
            // Builds before format 12 count other batches there. They cannot read this, and so leave the rest to us.
            transaction.put_record(RESTORED, PAGES, &());
        }
        let view = transaction.peek()?;
        let reader = Reader::committed(self, &view);
        for ((index, key), write) in batch.writes {
            let layer = transaction.buffer.statement();
            if index.is_overflow() {
                // A piece's bytes count with its row's. This only makes the overflow index known.
                layer.grow(index, IndexSize { rows: 1, bytes: 0 });
                layer.write(index, key, write);
                continue;
            }
            let old = reader.get_inline(index, &key).await?;
            let new = match write {
                Pending::Put(row) => Some(row),
                Pending::Patch(patch) => old.as_ref().map(|old| cells::merge(old, &patch)),
                Pending::Delete => None,
            };
            if new == old {
                continue;
            }
            if index.is_charged() {
                let [from, to] = [&old, &new].map(|row| size_of_row(&key, row.as_deref()));
                layer.grow(
                    index,
                    IndexSize { rows: to.rows - from.rows, bytes: to.bytes - from.bytes },
                );
            }
            layer.write(index, key, new.map_or(Pending::Delete, Pending::Put));
        }
        batch.discards.into_iter().for_each(|index| transaction.discard(index));
        transaction.commit(None).await
    }

    /// Takes each of these sequences on to the furthest of its `rows`, if that is further than it is.
    pub async fn advance_sequences(
        self: &Arc<Self>,
        sequences: &[(SequenceId, SequenceRule)],
        rows: &[Pair],
    ) -> kv::Result<()> {
        for &(id, rule) in sequences {
            let own = rows.iter().filter(|(key, _)| *key == sequence::key(id));
            let states: kv::Result<Vec<SequenceState>> = own.map(|(_, row)| decode(row)).collect();
            let direction = i128::from(rule.increment.signum());
            let reach = |it: &SequenceState| (i128::from(it.last_value) * direction, it.is_called);
            if let Some(furthest) = states?.into_iter().max_by_key(reach)
                && self.sequence_state(id).await?.is_none_or(|it| reach(&it) < reach(&furthest))
            {
                self.sequence_set(id, furthest).await?;
            }
        }
        Ok(())
    }
}
