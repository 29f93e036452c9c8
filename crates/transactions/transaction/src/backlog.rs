//! A partition's part in its tenant's change stream: recording messages, and reading, trimming and taking over the
//! backlog that they make (`multiraft/src/rows/backlog.rs`). The rules are in `backend/src/stream`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rookery_kv::{self as kv, IndexId, IndexSize, KeyRange, Pair, Transaction};
use rookery_layout::{LayoutVersion, PartitionId};
use rookery_multiraft::{KeptKey, RunId, Timestamp, View, recorded_key};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::commit::outcome::decode;
use crate::reading::read::Reader;
use crate::writing::buffer::Pending;
use crate::{Leader, LocalTransaction};

const STREAM: IndexId = IndexId::STREAM;
/// Its row has the [`Extents`].
const EXTENTS: &[u8] = b"e";
/// At a home. What its row has is the backend's business.
const SLOTS: &[u8] = b"s";
/// Likewise, from format 15.
const SENDINGS: &[u8] = b"t";
const FRAGMENT_BYTES: usize = 128 << 10;
/// For one read, and one commit that trims or copies. Each ends with a whole entry.
const EXCERPT_BYTES: usize = 512 << 10;

/// A message is recorded in fragments, so that no write is large. The last byte of each says whether another follows.
pub struct Fragment<'a> {
    pub bytes: &'a [u8],
    pub is_last: bool,
}

impl Fragment<'_> {
    pub fn of(recorded: &[u8]) -> Option<Fragment<'_>> {
        recorded.split_last().map(|(&goes_on, bytes)| Fragment { bytes, is_last: goes_on == 0 })
    }
}

/// By the partition that logged the entries. It lacks this one's until that is first trimmed.
type Extents = BTreeMap<PartitionId, Extent>;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Extent {
    /// No row is left of the entries up to this.
    erased: u64,
    /// All that follow this are here,
    floor: u64,
    /// but of another partition's only those up to this.
    copied: u64,
}

/// How far a partition has come, and what it keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BacklogEnd {
    pub layout: LayoutVersion,
    pub timestamp: Timestamp,
    pub streamed_bytes: u64,
    pub backlog_bytes: u64,
    pub staged: Vec<RunId>,
    /// For each origin, the entries after the start, up to and including the end.
    pub entries: BTreeMap<PartitionId, Range<u64>>,
}

/// The kept rows of some consecutive entries.
#[derive(Serialize, Deserialize)]
pub struct BacklogExcerpt {
    pub rows: Vec<(ByteBuf, ByteBuf)>,
    pub through: u64,
}

fn size_of_rows<'a>(rows: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> i64 {
    rows.map(|(key, row)| (key.len() + row.len()) as i64).sum()
}

impl LocalTransaction {
    /// It takes no lock, and no size refuses it: a tenant that is full must still be able to delete.
    pub(crate) async fn record_message(&mut self, mut message: Vec<u8>) -> kv::Result<()> {
        self.intend_to_write().await?;
        if message.len() < FRAGMENT_BYTES {
            message.push(0);
            return self.record_fragment(message).await;
        }
        let mut rest = &message[..];
        while !rest.is_empty() {
            let bytes;
            (bytes, rest) = rest.split_at(rest.len().min(FRAGMENT_BYTES));
            Box::pin(self.record_fragment([bytes, &[u8::from(!rest.is_empty())]].concat())).await?;
        }
        Ok(())
    }

    async fn record_fragment(&mut self, fragment: Vec<u8>) -> kv::Result<()> {
        self.fragments += 1;
        let (key, layer) = (recorded_key(self.owner().id, self.fragments), self.buffer.statement());
        layer.grow(STREAM, IndexSize { rows: fragment.len() as i64, bytes: 0 });
        layer.write(STREAM, key, Pending::Put(fragment));
        self.keep_within_memory().await
    }

    /// They may have been rolled back.
    pub fn has_recorded_messages(&self) -> bool {
        self.fragments > 0
    }

    /// For the home's part in a handover: the count of a partition that leaves the tenant.
    pub fn inherit_streamed_bytes(&mut self, bytes: u64) {
        self.buffer.statement().grow(STREAM, IndexSize { rows: bytes as i64, bytes: 0 });
    }

    /// The record of a tenant's slots, which it keeps locked.
    pub async fn lock_slots<T: DeserializeOwned>(&mut self) -> kv::Result<Option<T>> {
        self.lock_record(STREAM, SLOTS).await
    }

    pub fn put_slots(&mut self, slots: &impl Serialize) {
        self.put_record(STREAM, SLOTS, slots);
    }

    /// The same for the record of what they have sent. The slots are locked first.
    pub async fn lock_sendings<T: DeserializeOwned>(&mut self) -> kv::Result<Option<T>> {
        self.lock_record(STREAM, SENDINGS).await
    }

    pub fn put_sendings(&mut self, sendings: &impl Serialize) {
        self.put_record(STREAM, SENDINGS, sendings);
    }
}

impl Leader {
    /// It takes no lock, and does not confirm the leader.
    pub async fn slots<T: DeserializeOwned>(&self) -> kv::Result<Option<T>> {
        let view = self.view(&mut *self.lock()?);
        let row = Reader::committed(self, &view).get(STREAM, SLOTS).await?;
        row.map(|row| decode(&row)).transpose()
    }

    /// It does not confirm the leader.
    pub async fn backlog_end(&self) -> kv::Result<BacklogEnd> {
        let (view, layout) = {
            let mut shared = self.lock()?;
            (self.view(&mut shared), shared.layout.version)
        };
        Ok(BacklogEnd {
            layout,
            timestamp: view.state.timestamp,
            streamed_bytes: view.state.streamed_bytes(),
            backlog_bytes: view.state.backlog_bytes(),
            staged: view.state.staged_runs().collect(),
            entries: self.kept_entries(&view).await?,
        })
    }

    async fn kept_entries(
        &self,
        view: &Arc<View>,
    ) -> kv::Result<BTreeMap<PartitionId, Range<u64>>> {
        let row = Reader::committed(self, view).get(STREAM, EXTENTS).await?;
        let mut extents: Extents = row.map(|row| decode(&row)).transpose()?.unwrap_or_default();
        extents.entry(self.partition()).or_default().copied = view.state.applied.index;
        Ok(extents.into_iter().map(|(origin, it)| (origin, it.floor..it.copied)).collect())
    }

    /// The first few of `entries`, unless some of them are not here.
    pub async fn read_backlog(
        &self,
        origin: PartitionId,
        entries: Range<u64>,
    ) -> kv::Result<Option<BacklogExcerpt>> {
        let view = self.view(&mut *self.lock()?);
        let kept = self.kept_entries(&view).await?.remove(&origin);
        if kept.is_none_or(|it| entries.start < it.start || it.end < entries.end) {
            return Ok(None);
        }
        let (rows, through) = self.scan_backlog(&view, origin, entries).await?;
        let rows = rows.into_iter().map(|(key, row)| (key.into(), row.into())).collect();
        Ok(Some(BacklogExcerpt { rows, through }))
    }

    async fn scan_backlog(
        &self,
        view: &Arc<View>,
        origin: PartitionId,
        entries: Range<u64>,
    ) -> kv::Result<(Vec<Pair>, u64)> {
        let [start, end] = [entries.start, entries.end].map(|it| KeptKey::after(origin, it));
        let (reader, range) = (Reader::committed(self, view), KeyRange { start, end: Some(end) });
        let mut batch = reader.scan_in_bulk(STREAM, &range, EXCERPT_BYTES).await?;
        let Some(last) = batch.through else { return Ok((batch.rows, entries.end)) };
        let through = KeptKey::entry_of(&last);
        let end = Some(KeptKey::after(origin, through));
        let mut rest = KeyRange { start: KeyRange::successor(&last), end };
        while !rest.is_empty() {
            let more = reader.scan_in_bulk(STREAM, &rest, EXCERPT_BYTES).await?;
            more.take_from(&mut rest, kv::Direction::Forward);
            batch.rows.extend(more.rows);
        }
        Ok((batch.rows, through))
    }

    /// Erases what it keeps of an origin's entries up to `through`.
    pub async fn trim_backlog(
        self: &Arc<Self>,
        origin: PartitionId,
        through: u64,
    ) -> kv::Result<()> {
        loop {
            let mut transaction = self.begin(None)?;
            let mut extents: Extents =
                transaction.lock_record(STREAM, EXTENTS).await?.unwrap_or_default();
            let (view, is_own) = (transaction.peek()?, origin == self.partition());
            let mut extent = extents.remove(&origin).unwrap_or_default();
            let end = through.min(if is_own { view.state.applied.index } else { extent.copied });
            let (rows, erased) = match extent.erased < end {
                true => self.scan_backlog(&view, origin, extent.erased..end).await?,
                false => (Vec::new(), extent.erased),
            };
            let is_spent =
                !is_own && erased >= extent.copied && !self.layout().may_have_rows_in(origin);
            if rows.is_empty() && !is_spent {
                return Ok(());
            }
            (extent.erased, extent.floor) = (erased, extent.floor.max(erased));
            extents.extend((!is_spent).then_some((origin, extent)));
            transaction.put_record(STREAM, EXTENTS, &extents);
            let layer = transaction.buffer.statement();
            let bytes = -size_of_rows(rows.iter().map(|(key, row)| (&key[..], &row[..])));
            layer.grow(STREAM, IndexSize { rows: 0, bytes });
            rows.into_iter().for_each(|(key, _)| layer.write(STREAM, key, Pending::Delete));
            transaction.commit(None).await?;
            if erased >= end {
                return Ok(());
            }
        }
    }

    /// For a home. Keeps a copy of another partition's entries that follow `after`. Those between the last copy and
    /// them have been trimmed there.
    pub async fn copy_backlog(
        self: &Arc<Self>,
        origin: PartitionId,
        after: u64,
        excerpt: BacklogExcerpt,
    ) -> kv::Result<()> {
        let mut transaction = self.begin(None)?;
        let mut extents: Extents =
            transaction.lock_record(STREAM, EXTENTS).await?.unwrap_or_default();
        let extent = extents.entry(origin).or_default();
        if after < extent.copied {
            return Err(kv::Error::StaleRead(None));
        } else if after > extent.copied {
            extent.floor = after;
        }
        extent.copied = excerpt.through;
        transaction.put_record(STREAM, EXTENTS, &extents);
        let layer = transaction.buffer.statement();
        let bytes = size_of_rows(excerpt.rows.iter().map(|(key, row)| (&key[..], &row[..])));
        layer.grow(STREAM, IndexSize { rows: 0, bytes });
        for (key, row) in excerpt.rows {
            layer.write(STREAM, key.into_vec(), Pending::Put(row.into_vec()));
        }
        transaction.commit(None).await
    }
}
