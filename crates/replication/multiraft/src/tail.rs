//! A replica's log as Raft sees it: the record, and the newest entries in memory.
//!
//! Raft calls this synchronously, so it never touches the disk. What it lacks it reports as not
//! yet available, and notes as a [`Need`] for the replica to fetch.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use raft::eraftpb::{Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use rookery_runtime::format;

use crate::record::Record;
use crate::{Members, Position, View};

/// Beyond these, for one replica and for all of a node's, digested entries are read back from the
/// log by whoever still needs them.
const CACHE_BYTES_MAX: usize = 32 << 20;
pub(crate) const NODE_CACHE_BYTES_MAX: usize = 48 << 20;

/// The bytes of the entries that all of a node's replicas have in memory.
pub(crate) type NodeCacheBytes = Arc<AtomicUsize>;

/// Bytes that count toward a node's until this is dropped.
struct Counted {
    bytes: usize,
    node: NodeCacheBytes,
}

impl Counted {
    fn add(&mut self, entry: &Entry) {
        self.bytes += entry.data.len();
        self.node.fetch_add(entry.data.len(), Relaxed);
    }

    fn remove(&mut self, entry: &Entry) {
        self.bytes -= entry.data.len();
        self.node.fetch_sub(entry.data.len(), Relaxed);
    }

    fn is_node_full(&self) -> bool {
        self.node.load(Relaxed) > NODE_CACHE_BYTES_MAX
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.node.fetch_sub(self.bytes, Relaxed);
    }
}

pub(crate) struct Tail {
    pub record: Record,
    /// The end of the log. It always includes every entry that is not yet digested.
    cache: VecDeque<Entry>,
    /// Of `cache` and `fetched`.
    held: Counted,
    /// Older entries, read from the disk for a follower that is behind.
    fetched: Vec<Entry>,
    /// The snapshot on offer to followers that are behind the log itself.
    pub offer: Option<View>,
    needs: RefCell<Vec<Need>>,
}

pub(crate) enum Need {
    Entries(Range<u64>),
    Snapshot,
}

impl Tail {
    pub fn new(record: Record, undigested: Vec<Entry>, node: &NodeCacheBytes) -> Tail {
        assert_eq!(undigested.len() as u64, record.last_index - record.digested);
        let mut held = Counted { bytes: 0, node: node.clone() };
        undigested.iter().for_each(|entry| held.add(entry));
        Tail {
            record,
            held,
            cache: undigested.into(),
            fetched: Vec::new(),
            offer: None,
            needs: RefCell::default(),
        }
    }

    pub fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            while let Some(replaced) = self.cache.pop_back_if(|last| last.index >= entry.index) {
                self.held.remove(&replaced);
            }
            self.record.append(Position { term: entry.term, index: entry.index });
            self.held.add(entry);
            self.cache.push_back(entry.clone());
        }
        // A store that has fallen behind applies too seldom to keep the bounds.
        self.shed(0);
    }

    /// Forgets digested entries: all up to `index`, and more while over a bound.
    pub fn shed(&mut self, index: u64) {
        if self.held.is_node_full() {
            self.replace_fetched(Vec::new());
        }
        while let Some(first) = self.cache.pop_front_if(|first| {
            first.index <= self.record.digested
                && (first.index <= index
                    || self.held.bytes > CACHE_BYTES_MAX
                    || self.held.is_node_full())
        }) {
            self.held.remove(&first);
        }
    }

    pub fn shrink(&mut self) {
        self.cache.shrink_to_fit();
        self.replace_fetched(Vec::new());
    }

    pub fn replace_fetched(&mut self, entries: Vec<Entry>) {
        entries.iter().for_each(|entry| self.held.add(entry));
        std::mem::replace(&mut self.fetched, entries).iter().for_each(|it| self.held.remove(it));
    }

    /// The first entries of `indexes`, if they are in memory.
    pub fn cached(&self, indexes: Range<u64>, bytes_max: u64) -> Option<Vec<Entry>> {
        let skipped = indexes.start.checked_sub(self.cache.front()?.index)?;
        Some(take(self.cache.iter().skip(skipped as usize), indexes.end, bytes_max))
    }

    /// How far the undigested entries go, up to `index`, before one changes the members.
    pub fn last_plain(&self, index: u64) -> u64 {
        let digested = self.record.digested;
        let undigested = self.cache.range(self.cache.partition_point(|it| it.index <= digested)..);
        let is_plain = |it: &&Entry| it.index <= index && it.entry_type == EntryType::EntryNormal;
        undigested.take_while(is_plain).last().map_or(digested, |entry| entry.index)
    }

    pub fn take_needs(&mut self) -> Vec<Need> {
        self.needs.take()
    }
}

/// At least one entry, and as many as come before `end` and fit.
fn take<'a>(entries: impl Iterator<Item = &'a Entry>, end: u64, bytes_max: u64) -> Vec<Entry> {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let room = bytes <= bytes_max;
        bytes += entry.data.len() as u64 + 16;
        room && entry.index < end
    };
    entries.take_while(fits).cloned().collect()
}

/// A snapshot's description. Its rows travel apart, in chunks.
pub(crate) fn describe_snapshot(position: Position, members: &Members) -> Snapshot {
    let data = format::encode(&(position, members)).into();
    let mut snapshot = Snapshot { data, ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (position.term, position.index);
    metadata.set_conf_state(members.to_raft());
    snapshot
}

impl raft::Storage for Tail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Record { term, vote, commit, ref members, .. } = self.record;
        // A blank replica is no voter, whatever it used to be.
        let members = if self.record.is_blank() { &Members::default() } else { members };
        let hard_state = HardState { term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard_state, members.to_raft()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let bytes_max = bytes_max.into().unwrap_or(u64::MAX);
        if low <= self.record.truncated.index {
            return Err(StorageError::Compacted.into());
        }
        if let Some(entries) = self.cached(low..high, bytes_max) {
            return Ok(entries);
        }
        assert!(context.can_async(), "only a follower's catching up reads digested entries");
        if let Some(start) = self.fetched.iter().position(|entry| entry.index == low) {
            return Ok(take(self.fetched[start..].iter(), high, bytes_max));
        }
        let end = self.cache.front().map_or(high, |first| first.index.min(high));
        self.needs.borrow_mut().push(Need::Entries(low..end));
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.record.position(index) {
            Some(position) => Ok(position.term),
            None if index < self.record.truncated.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.record.truncated.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.record.last_index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let oldest_useful = self.record.truncated.index.max(self.record.members.since);
        match &self.offer {
            Some(view) if view.state.applied.index >= oldest_useful => {
                Ok(describe_snapshot(view.state.applied, &self.record.members))
            }
            _ => {
                self.needs.borrow_mut().push(Need::Snapshot);
                Err(StorageError::SnapshotTemporarilyUnavailable.into())
            }
        }
    }
}
