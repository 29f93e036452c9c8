//! What a log entry says.
//!
//! An ordinary commit is one entry that carries its writes, and an update carries only the columns
//! that changed. A transaction too large for that first *stages* its writes in runs that only it
//! can see, and its commit entry names the runs to publish.

use raft::eraftpb::EntryType;
use rookery_kv::{ColumnId, IndexId, IndexSize, cells};
use rookery_runtime::format;
use rookery_storage::Entry;
use serde::{Deserialize, Serialize};

use crate::{FileStep, Fill, Shadowing, Timestamp};

/// Where it lies in an encoded [`Command::CommitAt`], after the format and the variant.
const TIMESTAMP_BYTES: std::ops::Range<usize> = 2..10;
const COMMIT: u8 = 0;
const COMMIT_AT: u8 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub enum Command<'a> {
    #[serde(borrow)]
    Commit(Commit<'a>),
    Stage {
        run: RunId,
        writes: Vec<Write<'a>>,
    },
    /// From format 5. It changes nothing. Each replica keeps its view at this entry under this id,
    /// so that their checksums can be compared.
    Checksum(u64),
    /// From format 6. The prepares and decisions of one transaction all have the same timestamp.
    CommitAt(Timestamp, Commit<'a>),
    /// From format 6. Folds an index's overlay in, up to this key or to its end. It changes no content.
    Fold {
        index: IndexId,
        end: Option<&'a serde_bytes::Bytes>,
    },
    /// From format 11. It changes nothing, and is for whoever archives the log.
    Remark(&'a serde_bytes::Bytes),
    /// From format 12. A batch for the shadows of a move.
    Fill(Fill),
    /// From format 12. The files that are kept under this tag become the partition's rows, beneath those that it has.
    /// The commit counts them. It is no tenant's, and has no place in their order.
    Load {
        tag: u64,
        commit: Commit<'a>,
    },
    /// From format 13. Another kind of batch for the shadows of a move.
    FillFile(Shadowing, FileStep),
}

/// What an encoded [`Command::Fold`] starts with, and those that follow.
const FOLD_VARIANT: u32 = 4;
const FILL_VARIANT: u32 = 6;
const LOAD_VARIANT: u32 = 7;
const FILL_FILE_VARIANT: u32 = 8;

impl<'a> Command<'a> {
    pub fn new_commit(timestamp: Option<Timestamp>, commit: Commit<'a>) -> Command<'a> {
        match timestamp {
            Some(timestamp) => Command::CommitAt(timestamp, commit),
            None => Command::Commit(commit),
        }
    }

    /// `None` for an entry of Raft's own.
    pub fn of(entry: &'a Entry) -> Result<Option<Command<'a>>, format::FormatError> {
        let has_one = entry.entry_type == EntryType::EntryNormal && !entry.data.is_empty();
        has_one.then(|| format::decode(&entry.data)).transpose()
    }

    pub fn commit(&self) -> Option<&Commit<'a>> {
        match self {
            Command::Commit(commit) | Command::CommitAt(_, commit) => Some(commit),
            _ => None,
        }
    }

    /// Of an encoded command, without decoding the rest.
    pub fn timestamp(bytes: &[u8]) -> Option<Timestamp> {
        let field = bytes.get(TIMESTAMP_BYTES).filter(|_| bytes[1] == COMMIT_AT)?;
        field.first_chunk::<8>().map(|&it| it.into())
    }

    /// Replaces the one that an encoded command has.
    pub fn set_timestamp(bytes: &mut [u8], timestamp: Timestamp) {
        assert_eq!(bytes[1], COMMIT_AT);
        bytes[TIMESTAMP_BYTES].copy_from_slice(&<[u8; 8]>::from(timestamp));
    }

    pub fn writes(&self) -> &[Write<'_>] {
        match self {
            Command::Commit(commit) | Command::CommitAt(_, commit) => &commit.writes,
            Command::Stage { writes, .. } => writes,
            Command::Load { commit, .. } => &commit.writes,
            Command::Checksum(_)
            | Command::Fold { .. }
            | Command::Remark(_)
            | Command::Fill(_)
            | Command::FillFile(..) => &[],
        }
    }

    /// Whether an encoded command publishes staged runs, folds, fills or loads, which may take long however small it is.
    pub(crate) fn publishes(bytes: &[u8]) -> bool {
        Command::head(bytes).is_some_and(|(runs, _)| !runs.is_empty())
            || format::decode::<u32>(bytes).is_ok_and(|it| {
                [FOLD_VARIANT, FILL_VARIANT, LOAD_VARIANT, FILL_FILE_VARIANT].contains(&it)
            })
    }

    pub(crate) fn loads(entry: &Entry) -> bool {
        entry.entry_type == EntryType::EntryNormal
            && !entry.data.is_empty()
            && format::decode::<u32>(&entry.data).is_ok_and(|variant| variant == LOAD_VARIANT)
    }

    pub(crate) fn part(bytes: &[u8]) -> Part {
        Command::head(bytes).map_or(Part::Whole, |(_, part)| part)
    }

    /// The id in a [`Command::Checksum`], without decoding any other command.
    pub(crate) fn checksum_id(entry: &Entry) -> Option<u64> {
        let is_normal = entry.entry_type == EntryType::EntryNormal;
        format::decode::<u32>(&entry.data).ok().filter(|&variant| is_normal && variant == 2)?;
        format::decode::<(u32, _)>(&entry.data).ok().map(|(_, id)| id)
    }

    /// A commit's encoding starts with its variant, any timestamp, its runs and its part.
    fn head(bytes: &[u8]) -> Option<(Vec<RunId>, Part)> {
        match *bytes.get(1)? {
            COMMIT => format::decode::<(u32, _)>(bytes).ok().map(|(_, head)| head),
            COMMIT_AT => format::decode::<(u32, Timestamp, _)>(bytes).ok().map(|(.., head)| head),
            _ => None,
        }
    }
}

/// What an entry is to its transaction, from the most pressing to the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    #[default]
    Whole,
    /// Those of the transaction's other partitions reach the same logs at about the same time.
    Prepare,
    /// Its client has had its answer already.
    Decision,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Commit<'a> {
    /// Published first, in order.
    pub runs: Vec<RunId>,
    pub part: Part,
    #[serde(borrow)]
    pub writes: Vec<Write<'a>>,
    /// Worked out by the leader, which has read the old rows, so that followers need not.
    pub growth: Vec<(IndexId, IndexSize)>,
    /// Indexes to remove, last of all.
    pub discards: Vec<IndexId>,
    pub changes_schema: bool,
    /// What to add to the partition's counts.
    pub tally: Tally,
    /// Runs of a prepared transaction. A new term ends all others, and drops their runs.
    pub pins: Vec<RunId>,
    /// Runs that were rolled back.
    pub drops: Vec<RunId>,
}

impl Commit<'_> {
    /// A prepare counts, since its client may be told of the commit before the decision is logged.
    pub(crate) fn changes_content(&self) -> bool {
        self.part == Part::Prepare
            || !self.runs.is_empty()
            || !self.discards.is_empty()
            || self.streamed_bytes() > 0
            || self.writes.iter().any(|write| write.index.is_content())
    }
}

/// Counts of a tenant's transactions, kept by the partitions where they were anchored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub committed: u64,
    pub cross_partition: u64,
    pub cross_node: u64,
    pub lookups_fanned_out: u64,
    /// These two are kept where the waiting was done.
    pub lock_waits: u64,
    pub lock_wait_micros: u64,
}

impl Tally {
    /// The greater of each count.
    pub fn max(self, other: Tally) -> Tally {
        Tally {
            committed: self.committed.max(other.committed),
            cross_partition: self.cross_partition.max(other.cross_partition),
            cross_node: self.cross_node.max(other.cross_node),
            lookups_fanned_out: self.lookups_fanned_out.max(other.lookups_fanned_out),
            lock_waits: self.lock_waits.max(other.lock_waits),
            lock_wait_micros: self.lock_wait_micros.max(other.lock_wait_micros),
        }
    }
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.committed += other.committed;
        self.cross_partition += other.cross_partition;
        self.cross_node += other.cross_node;
        self.lookups_fanned_out += other.lookups_fanned_out;
        self.lock_waits += other.lock_waits;
        self.lock_wait_micros += other.lock_wait_micros;
    }
}

/// A set of staged writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub struct Write<'a> {
    pub index: IndexId,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    #[serde(borrow)]
    pub change: Change<'a>,
}

impl Write<'_> {
    pub fn size_bytes(&self) -> usize {
        match self.change {
            Change::Put(bytes) | Change::Patch(bytes) => self.key.len() + bytes.len(),
            Change::Delete => self.key.len(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<'a> {
    Put(#[serde(with = "serde_bytes")] &'a [u8]),
    Patch(#[serde(with = "serde_bytes")] &'a [u8]),
    Delete,
}

/// A staged put or delete ends with a cell in this column, which no table has. A staged patch has
/// no such cell, so the store's ordinary merge folds it into whatever was staged before it.
const MARK: ColumnId = ColumnId(u16::MAX);
pub(crate) const PUT_MARK: &[u8] = &[0xff, 0xff, 0x03, 0x01];
pub(crate) const DELETE_MARK: &[u8] = &[0xff, 0xff, 0x03, 0x00];

impl<'a> Change<'a> {
    /// Reads a value from a staged run.
    pub fn from_staged(value: &'a [u8]) -> Change<'a> {
        if !value.ends_with(PUT_MARK) && !value.ends_with(DELETE_MARK) {
            return Change::Patch(value);
        }
        match cells::iter(value).last() {
            Some((MARK, Some(_))) => Change::Put(&value[..value.len() - PUT_MARK.len()]),
            Some((MARK, None)) => Change::Delete,
            _ => Change::Patch(value),
        }
    }

    /// The write that stages this change.
    pub(crate) fn to_staged(self, buffer: &'a mut Vec<u8>) -> Change<'a> {
        let (row, mark) = match self {
            Change::Put(row) => (row, PUT_MARK),
            Change::Delete => (&[][..], DELETE_MARK),
            Change::Patch(_) => return self,
        };
        buffer.clear();
        buffer.extend_from_slice(row);
        buffer.extend_from_slice(mark);
        Change::Put(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn staged(change: Change<'_>) -> Vec<u8> {
        match change.to_staged(&mut Vec::new()) {
            Change::Put(value) | Change::Patch(value) => value.to_vec(),
            Change::Delete => panic!("a staged delete is a value"),
        }
    }

    #[test]
    fn a_fold_is_known_by_its_start() {
        assert!(Command::publishes(&format::encode(&Command::Fold {
            index: IndexId(16),
            end: None
        })));
    }

    #[test]
    fn a_fill_is_known_by_its_start() {
        let fill = Fill { at: crate::Shadowing::new(1), parts: Vec::new() };
        let file = Command::FillFile(fill.at, FileStep::Expect(0));
        assert!(Command::publishes(&format::encode(&file)));
        assert!(Command::publishes(&format::encode(&Command::Fill(fill))));
    }

    #[test]
    fn a_load_is_known_by_its_start() {
        let data = format::encode(&Command::Load { tag: 1, commit: Commit::default() }).into();
        let entry = Entry { data, ..Entry::default() };
        assert!(Command::loads(&entry) && Command::publishes(&entry.data));
    }

    #[test]
    fn a_timestamp_is_read_and_set_in_an_encoded_command() {
        let commit = || Commit { part: Part::Decision, ..Commit::default() };
        assert_eq!(Command::timestamp(&format::encode(&Command::Commit(commit()))), None);
        let mut bytes = format::encode(&Command::CommitAt(Timestamp::ZERO, commit()));
        Command::set_timestamp(&mut bytes, Timestamp(u64::MAX));
        assert_eq!(Command::timestamp(&bytes), Some(Timestamp(u64::MAX)));
        assert_eq!(Command::part(&bytes), Part::Decision);
        assert!(matches!(format::decode(&bytes), Ok(Command::CommitAt(Timestamp(u64::MAX), _))));
    }

    #[test]
    fn staged_changes_read_back_and_merge() {
        let (old, new) = (cells::single(b"old"), cells::single(b"new"));
        for change in [Change::Put(&old), Change::Put(&[]), Change::Patch(&old), Change::Delete] {
            assert_eq!(Change::from_staged(&staged(change)), change);
        }
        let merged = cells::merge(&staged(Change::Put(&old)), &staged(Change::Patch(&new)));
        assert_eq!(Change::from_staged(&merged), Change::Put(&new));
    }
}
