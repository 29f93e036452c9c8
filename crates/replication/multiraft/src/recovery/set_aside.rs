//! The file of a replica that was set aside: writing it, and reading it back. `host/aside.rs` says when.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::ops::ControlFlow;
use std::sync::Arc;

use protobuf::ProtobufEnum;
use raft::eraftpb::EntryType;
use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_runtime::format;
use rookery_storage::{
    self as storage, Entry, Export, GroupId, Log, NewFiles, Order, Owner, Reach, Store, StoreBatch,
    StoreWrite,
};
use serde::{Deserialize, Serialize};

use crate::job::{Outcome, READ_BYTES_MAX, spare_bytes};
use crate::record::Record;
use crate::rows::apply::Applier;
use crate::rows::state::{Prefix, decode, state_key};
use crate::{Change, Command, Position, State, View};

/// No partition has an id from here on. Rows that no log continues are erased when a node starts.
pub(crate) const SCRATCH_IDS: u64 = 0xfe << 56;
/// In a row's key, where others have their generation. The rest of it is that of a row that is kept (LOAD-1).
const KEPT_ROW: u8 = 0xfe;
/// Likewise. It follows those, and its value is their tag.
const KEPT_TAG: u8 = 0xfd;

/// What the file of a replica that was set aside consists of, each after its length in eight bytes.
#[derive(Serialize, Deserialize)]
enum SetAsideRecord<'a> {
    Record(Record),
    Entry {
        at: Position,
        kind: i32,
        #[serde(borrow)]
        data: &'a serde_bytes::Bytes,
    },
    Row {
        #[serde(borrow)]
        key: &'a serde_bytes::Bytes,
        #[serde(borrow)]
        value: &'a serde_bytes::Bytes,
    },
}

/// ASIDE-1. The log is read first, so that whatever is truncated meanwhile is among the rows. So are
/// the rows that are kept for an entry of it, if that is applied meanwhile.
pub(crate) fn set_aside(
    partition: PartitionId,
    record: &Record,
    log: &dyn Log,
    store: &dyn Store,
) -> storage::Result<Outcome> {
    let Position { term, index } = record.last();
    let state = State::read(partition, &*store.snapshot())?;
    let state = state.unwrap_or_else(|| State::initial(record));
    if !may_have_content(partition, record, &state, log)? {
        return Ok(Outcome::SetAside(partition, term));
    }
    let (owner, mut bytes) = (Owner(partition.0), state.stored_bytes());
    store.scan_kept(owner, &mut |key, value| {
        bytes += (key.len() + value.len()) as u64;
        ControlFlow::Continue(())
    })?;
    if bytes >= spare_bytes(store) {
        return Ok(Outcome::NotSetAside(partition, format!("no room for {bytes} bytes")));
    }
    store.set_aside(&format!("{}-{term}-{index}", partition.0), &mut |file| {
        let mut keep = |remnant: SetAsideRecord| {
            let bytes = format::encode(&remnant);
            file.write_all(&(bytes.len() as u64).to_le_bytes())
                .and_then(|()| file.write_all(&bytes))
        };
        keep(SetAsideRecord::Record(record.clone()))?;
        let mut next = record.truncated.index + 1;
        while next <= index {
            let entries = log.entries(GroupId(partition.0), next..index + 1, READ_BYTES_MAX)?;
            next += entries.as_ref().map_or(1, |entries| entries.len() as u64);
            for entry in entries.iter().flatten() {
                let at = Position { term: entry.term, index: entry.index };
                keep(SetAsideRecord::Entry {
                    at,
                    kind: entry.entry_type as i32,
                    data: entry.data[..].into(),
                })?;
            }
        }
        let (prefix, mut kept) = (Prefix::partition(partition), Ok(()));
        let tag = store.scan_kept(owner, &mut |key, value| {
            let key = prefix.clone().then(&[KEPT_ROW]).then(&key[prefix.bytes().len()..]);
            kept = keep(SetAsideRecord::Row { key: key.bytes().into(), value: value.into() });
            if kept.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        std::mem::replace(&mut kept, Ok(()))?;
        if let Some(tag) = tag {
            let (key, value) = (prefix.clone().then(&[KEPT_TAG]), format::encode(&tag));
            keep(SetAsideRecord::Row { key: key.bytes().into(), value: value[..].into() })?;
        }
        let (keys, reach) = (prefix.bytes()..&prefix.end()[..], Reach::DiskInPassing);
        store.snapshot().scan(keys, Order::Ascending, reach, &mut |key, value| {
            kept = keep(SetAsideRecord::Row { key: key.into(), value: value.into() });
            if kept.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(kept?)
    })?;
    tracing::warn!(%partition, "a replica may hold the last copy of some commits, and is set aside");
    Ok(Outcome::SetAside(partition, term))
}

/// False if no tenant has written to it, as when its creation failed.
fn may_have_content(
    partition: PartitionId,
    record: &Record,
    state: &State,
    log: &dyn Log,
) -> storage::Result<bool> {
    if record.is_blank() {
        return Ok(false);
    } else if state.revision != 0 || state.stored_bytes() > 0 {
        return Ok(true);
    }
    for index in state.applied.index + 1..=record.last_index {
        let entries = log.entries(GroupId(partition.0), index..index + 1, 0)?;
        let Some(entry) = entries.and_then(|mut it| it.pop()) else { return Ok(true) };
        if entry.get_entry_type() == EntryType::EntryNormal && !entry.data.is_empty() {
            match decode(&entry.data, "an entry", partition)? {
                Command::Commit(commit) | Command::CommitAt(_, commit)
                    if !commit.changes_content() => {}
                _ => return Ok(true),
            }
        }
    }
    Ok(false)
}

/// What one pass over a file shows.
pub struct SetAsideSurvey {
    pub partition: PartitionId,
    pub last: Position,
    /// The row with the empty key of each index that was asked for, once the whole log is applied.
    pub rows: BTreeMap<IndexId, Vec<u8>>,
    record: Record,
    state: State,
}

/// A file's replica with its whole log applied, as a salvage would. It takes room in the store until it is dropped.
pub struct SetAsideView {
    pub view: View,
    rows: Scratch,
}

impl SetAsideView {
    /// Applies one more encoded [`Command`].
    pub fn apply(&mut self, command: Vec<u8>) -> storage::Result<()> {
        let (Scratch(partition, store), state) = (&self.rows, State::clone(&self.view.state));
        let (Position { term, index }, mut batch) = (state.applied, StoreBatch::default());
        let mut applier =
            Applier { partition: *partition, state, store: &**store, batch: &mut batch };
        applier.apply(&[Entry {
            term,
            index: index + 1,
            data: command.into(),
            ..Entry::default()
        }])?;
        let state = Arc::new(applier.state);
        store.write(batch)?;
        self.view = View::new(*partition, state, store.snapshot());
        Ok(())
    }
}

struct Scratch(PartitionId, Arc<dyn Store>);

impl Drop for Scratch {
    fn drop(&mut self) {
        let (prefix, mut batch) = (Prefix::partition(self.0), StoreBatch::default());
        prefix.erase(&mut batch);
        if self.1.write(batch).is_ok() {
            self.1.shred(prefix.bytes()..&prefix.end());
        }
    }
}

fn damaged(what: &str) -> storage::Error {
    storage::Error::Damaged(what.into())
}

fn for_each_record(
    store: &dyn Store,
    name: &str,
    mut visit: impl FnMut(SetAsideRecord) -> storage::Result<()>,
) -> storage::Result<()> {
    let (mut file, mut bytes) = (BufReader::new(store.read_set_aside(name)?), Vec::new());
    while !file.fill_buf()?.is_empty() {
        let mut length = [0; 8];
        file.read_exact(&mut length)?;
        let length = u64::from_le_bytes(length);
        bytes.clear();
        if length > i32::MAX as u64
            || file.by_ref().take(length).read_to_end(&mut bytes)? as u64 != length
        {
            return Err(damaged("the file is cut short"));
        }
        visit(format::decode(&bytes).map_err(|error| damaged(&error.to_string()))?)?;
    }
    Ok(())
}

impl SetAsideSurvey {
    pub fn partition_in(name: &str) -> Option<PartitionId> {
        name.split('-').next()?.parse().ok().filter(|&id| id < SCRATCH_IDS).map(PartitionId)
    }

    pub fn take(store: &dyn Store, name: &str, indexes: &[IndexId]) -> storage::Result<Self> {
        let partition = SetAsideSurvey::partition_in(name)
            .ok_or_else(|| damaged("its name must begin with a partition's id"))?;
        let (mut record, mut state, mut rows, mut stored) =
            (None, None, BTreeMap::new(), BTreeMap::new());
        let prefix_bytes = Prefix::rows(partition, Default::default()).bytes().len();
        for_each_record(store, name, |part| {
            match part {
                SetAsideRecord::Record(it) => record = Some(it),
                SetAsideRecord::Entry { kind, data, .. } => {
                    if kind == EntryType::EntryNormal.value() && !data.is_empty() {
                        let command: Command = decode(data, "an entry", partition)?;
                        for write in
                            command.writes().iter().filter(|it| indexes.contains(&it.index))
                        {
                            if let (Change::Put(row), []) = (write.change, write.key) {
                                rows.insert(write.index, row.to_vec());
                            }
                        }
                    }
                }
                SetAsideRecord::Row { key, .. }
                    if !key.starts_with(Prefix::partition(partition).bytes()) =>
                {
                    return Err(damaged("its rows are another partition's"));
                }
                SetAsideRecord::Row { key, value } if key[..] == state_key(partition) => {
                    state = Some(State::decode(partition, value)?);
                }
                SetAsideRecord::Row { key, value } => {
                    let rest = key.get(prefix_bytes..).unwrap_or_default();
                    if indexes.iter().any(|index| rest == index.0.to_be_bytes()) {
                        stored.insert(key.to_vec(), value.to_vec());
                    }
                }
            }
            Ok(())
        })?;
        let record = record.ok_or_else(|| damaged("the file is empty"))?;
        // The state is the last row, so rows without one were cut off from it.
        if state.is_none() && record.truncated > Position::BIRTH {
            return Err(damaged("the file is cut short"));
        }
        let state = state.unwrap_or_else(|| State::initial(&record));
        for &index in indexes {
            if let Some(row) = stored.remove(state.prefix(partition, index).bytes()) {
                rows.entry(index).or_insert(row);
            }
        }
        Ok(SetAsideSurvey { partition, last: record.last(), rows, record, state })
    }

    /// The highest term that the replica knew.
    pub fn term(&self) -> u64 {
        self.record.term
    }

    /// `chance` tells it from any other view that is open.
    pub fn open(
        &self,
        store: Arc<dyn Store>,
        name: &str,
        chance: u64,
    ) -> storage::Result<SetAsideView> {
        let bytes = store.list_set_aside()?.get(name).copied().unwrap_or_default();
        if bytes >= spare_bytes(&*store) {
            return Err(storage::Error::Io(format!("no room for {bytes} bytes")));
        }
        let partition = PartitionId(SCRATCH_IDS | chance >> 8);
        let (scratch, mut batch) = (Scratch(partition, store.clone()), StoreBatch::default());
        let prefix = Prefix::partition(partition);
        let (owner, mut kept) = (Owner(partition.0), None);
        for_each_record(&*store, name, |part| {
            let SetAsideRecord::Row { key, value } = part else { return Ok(()) };
            match key.get(prefix.bytes().len()..).unwrap_or_default() {
                [KEPT_ROW, key @ ..] => {
                    let files = match &mut kept {
                        Some(files) => files,
                        none => none.insert(NewFiles::new(store.new_bundle(owner)?)),
                    };
                    files.put(prefix.clone().then(key).bytes(), value)?;
                }
                [KEPT_TAG] => {
                    // After a crash, the survey finds only an id that has rows.
                    batch.push_under(prefix.bytes(), StoreWrite::Put { key: &[KEPT_TAG], value });
                    store.write(std::mem::take(&mut batch))?;
                    let export = kept.take().map(NewFiles::finish).transpose()?.flatten();
                    let Export { bundle, files } =
                        export.ok_or_else(|| damaged("some rows are missing"))?;
                    store.keep(
                        bundle.stage(owner, &files)?,
                        decode(value, "a tag", self.partition)?,
                    )?;
                }
                key => batch.push_under(prefix.bytes(), StoreWrite::Put { key, value }),
            }
            if batch.size_bytes() >= READ_BYTES_MAX {
                store.write(std::mem::take(&mut batch))?;
            }
            Ok(())
        })?;
        store.write(std::mem::take(&mut batch))?;
        let state = self.state.clone();
        let mut applier = Applier { partition, state, store: &*store, batch: &mut batch };
        for_each_record(&*store, name, |part| match part {
            SetAsideRecord::Entry { at, kind, data }
                if at.index == applier.state.applied.index + 1 =>
            {
                let entry_type =
                    EntryType::from_i32(kind).ok_or_else(|| damaged("an entry is of no kind"))?;
                let (Position { term, index }, data) = (at, data.to_vec().into());
                applier.apply(&[Entry { entry_type, term, index, data, ..Entry::default() }])?;
                store.write(std::mem::take(applier.batch))
            }
            _ => Ok(()),
        })?;
        if applier.state.applied.index < self.last.index {
            return Err(damaged("some of its log is missing"));
        }
        let view = View::new(partition, Arc::new(applier.state), store.snapshot());
        Ok(SetAsideView { view, rows: scratch })
    }
}
