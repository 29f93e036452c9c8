//! What a replica keeps in the log beside its entries: everything it has promised, in few enough
//! bytes that a node can hold it for every replica without loading any.

use rookery_layout::PartitionId;
use rookery_runtime::format;
use rookery_storage::{GroupId, LogWrite};
use serde::{Deserialize, Serialize};

use crate::Members;
use crate::recovery::rejoin::TERM_JUMP;

/// A place in a log. The order is the one in which Raft compares logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where a new partition's log starts. A blank replica is at zero, before it, so it cannot be
    /// filled from the log alone and gets a snapshot, which tells it the members.
    pub const BIRTH: Position = Position { term: 1, index: 1 };
    /// SALVAGE-3. Transaction ids are drawn from terms, which have 25 bits. An index has plenty.
    pub(crate) const SALVAGE_LEAP: Position = Position { term: 1 << 14, index: 1 << 40 };

    /// How often the partition had been salvaged by this point of its log.
    pub fn salvages(self) -> u64 {
        self.index / Self::SALVAGE_LEAP.index
    }

    /// An index that no entry since the last of those precedes, and every earlier one does.
    pub fn last_leap(self) -> u64 {
        self.salvages() * Self::SALVAGE_LEAP.index
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    #[default]
    Member,
    /// The replica moved away. Its record stays, to point old disks at the members that followed.
    Removed,
    /// No database has the partition. Its record stays, so that no peer brings it back.
    Dropped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub standing: Standing,
    pub term: u64,
    pub vote: u64,
    pub members: Members,
    pub commit: u64,
    /// Raft has handed over the entries up to here as committed, and `members` reflects them.
    pub digested: u64,
    /// The last entry that the log no longer holds.
    pub truncated: Position,
    pub last_index: u64,
    /// The first entry of each term after that of `truncated`.
    term_starts: Vec<Position>,
}

/// What a record says of its partition, for a check from outside the node.
pub struct RecordSummary {
    pub members: Members,
    pub last: Position,
    /// The entry as of which those are the members. `None` until one has been committed.
    pub committed: Option<Position>,
}

impl RecordSummary {
    /// `None` unless the replica holds a log.
    pub fn decode(bytes: &[u8]) -> Option<RecordSummary> {
        let record: Record = format::decode(bytes).ok()?;
        record.is_whole().then(|| RecordSummary {
            last: record.last(),
            committed: record.position(record.digested).filter(|&it| it > Position::BIRTH),
            members: record.members,
        })
    }
}

impl Record {
    /// The record of a replica whose log is empty, and whose store is at `position`.
    pub fn at(position: Position, members: Members) -> Record {
        Record {
            term: position.term,
            members,
            commit: position.index,
            digested: position.index,
            truncated: position,
            last_index: position.index,
            ..Record::default()
        }
    }

    /// Like [`Record::at`], but the term and the vote stand.
    pub fn restarted_at(&self, position: Position, members: Members) -> Record {
        let term = self.term.max(position.term);
        let vote = if term == self.term { self.vote } else { 0 };
        Record { term, vote, ..Record::at(position, members) }
    }

    /// The record of a replica that holds nothing and awaits a snapshot.
    pub fn blanked(&self) -> Record {
        self.restarted_at(Position::default(), self.members.clone())
    }

    pub fn is_blank(&self) -> bool {
        self.last_index == 0
    }

    /// Whether it is a member's, and has a log.
    pub fn is_whole(&self) -> bool {
        self.standing == Standing::Member && !self.is_blank()
    }

    pub fn last(&self) -> Position {
        let term = self.term_starts.last().unwrap_or(&self.truncated).term;
        Position { term, index: self.last_index }
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        let start = self.term_starts.iter().rev().find(|start| start.index <= index);
        let term = start.unwrap_or(&self.truncated).term;
        (self.truncated.index..=self.last_index)
            .contains(&index)
            .then_some(Position { term, index })
    }

    /// Whether some other entry is known to be committed at the index of `entry`.
    pub fn has_committed_other_than(&self, entry: Position) -> bool {
        entry.index <= self.commit.max(self.digested)
            && match self.position(entry.index) {
                Some(own) => own != entry,
                None => entry.index < self.truncated.index && entry.term > self.truncated.term,
            }
    }

    /// Whether a log that has `entry` may lack commits that this one holds. The leap began from the
    /// terms of other replicas, which may have been behind this one's, so half of it is enough.
    pub fn may_hold_more_than(&self, entry: Position) -> bool {
        let has_leapt = entry.term >= self.last().term + TERM_JUMP / 2;
        self.has_committed_other_than(entry) || has_leapt && self.last() > Position::BIRTH
    }

    /// Whether `list` is later than this one's, from a log that has gone another way (P14).
    pub fn is_superseded_by(&self, list: &Members) -> bool {
        list.made_at() > self.members.made_at()
            && (self.has_committed_other_than(list.made_at())
                || list.voters != self.members.voters && self.may_hold_more_than(list.made_at()))
    }

    /// Notes an entry, which replaces any from its index on.
    pub fn append(&mut self, entry: Position) {
        assert!(self.digested < entry.index && entry.index <= self.last_index + 1);
        self.term_starts.retain(|start| start.index < entry.index);
        if self.last().term != entry.term {
            self.term_starts.push(entry);
        }
        self.last_index = entry.index;
    }

    pub fn truncate_through(&mut self, index: u64) {
        assert!(index <= self.digested);
        self.truncated = self.position(index).expect("only what the log holds is truncated");
        self.term_starts.retain(|start| start.index > index);
    }

    pub fn write(&self, partition: PartitionId) -> LogWrite {
        LogWrite::Record { group: GroupId(partition.0), record: format::encode(self) }
    }

    /// Writes this record in place of the replica's whole log.
    pub fn rewrite(&self, partition: PartitionId) -> [LogWrite; 2] {
        [LogWrite::Erase { group: GroupId(partition.0) }, self.write(partition)]
    }
}
