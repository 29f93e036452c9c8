//! What hosts say to each other. Everything bound for one node at one moment shares an envelope.

use std::time::Duration;

use bytes::Bytes;
use protobuf::ProtobufEnum;
use raft::eraftpb::{self, Entry, EntryType, MessageType};
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::messaging::peers::Incarnation;
use crate::messaging::round_trip::Timestamps;
use crate::record::Record;
use crate::recovery::quarantines::{Digest, Quarantines};
use crate::recovery::rejoin::{Disk, ReplicaReport};
use crate::recovery::runs::{KnownRun, Run};
use crate::{Members, Position, State};

#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) from: Run,
    /// What was said to an earlier run of a node assumes a disk that it may no longer have.
    pub(crate) to: Incarnation,
    /// The sender's, unless the receiver is known to have the same (BAR-2).
    pub(crate) quarantines: Option<Quarantines>,
    pub(crate) timestamps: Timestamps,
    pub(crate) messages: Vec<Message>,
}

/// A message with more than this of a tenant's entries is catching a replica up, or is a bulk write.
const BULK_BYTES_MIN: usize = 64 << 10;

impl Envelope {
    /// Loses what a disk that is short of room should not take. It is sent again, as any lost message is.
    /// Returns the partitions whose snapshots that holds up.
    ///
    /// Until the disk is exhausted, it takes a message that cannot wait, by its partition and size, the entries that a commit
    /// may wait for, and a snapshot's first chunk, which erases what an earlier one has left.
    pub fn shed_bulk(
        &mut self,
        is_exhausted: bool,
        mut can_wait: impl FnMut(PartitionId, usize) -> bool,
    ) -> Vec<PartitionId> {
        let mut held_up = Vec::new();
        self.messages.retain(|message| match message {
            Message::Replica(partition, _) if partition.is_directory() => true,
            Message::Replica(partition, ReplicaMessage::Chunk(chunk)) => {
                let (is_first, bytes) = (chunk.start.is_empty(), chunk.size_bytes());
                let is_kept = match is_exhausted {
                    true => is_first && bytes < BULK_BYTES_MIN,
                    false => is_first || !can_wait(*partition, bytes),
                };
                held_up.extend((!is_kept).then_some(partition));
                is_kept
            }
            Message::Replica(
                partition,
                ReplicaMessage::Raft(RaftMessage { log, commit, entries, .. }),
            ) => {
                let is_awaited = log.index + entries.len() as u64 > commit.index;
                let bytes = entries.iter().map(|(.., data)| data.len()).sum();
                bytes < BULK_BYTES_MIN
                    || !is_exhausted && (is_awaited || !can_wait(*partition, bytes))
            }
            _ => true,
        });
        held_up
    }

    fn raft_messages(&self) -> impl Iterator<Item = (PartitionId, &RaftMessage)> {
        self.messages.iter().filter_map(|message| match message {
            Message::Replica(partition, ReplicaMessage::Raft(it)) => Some((*partition, it)),
            _ => None,
        })
    }

    /// Where each of its appends ends.
    pub(crate) fn log_ends(&self) -> impl Iterator<Item = (PartitionId, Position)> {
        self.raft_messages().filter_map(|(partition, it)| Some((partition, it.appended().last()?)))
    }

    pub(crate) fn snapshots(&self) -> impl Iterator<Item = (PartitionId, Position)> {
        self.raft_messages()
            .filter_map(|(partition, it)| Some((partition, it.snapshot.as_ref()?.0)))
    }

    /// Loses the messages with a tenant's rows that `sheds` chooses, by their partition and the most that they may store.
    pub(crate) fn shed_writes(&mut self, mut sheds: impl FnMut(PartitionId, u64) -> bool) {
        self.messages.retain(|message| match message {
            Message::Replica(partition, _) if partition.is_directory() => true,
            Message::Replica(partition, ReplicaMessage::Chunk(chunk)) => {
                chunk.start.is_empty() || !sheds(*partition, chunk.size_bytes() as u64)
            }
            Message::Replica(partition, ReplicaMessage::Raft(RaftMessage { entries, .. })) => {
                let commands = entries.iter().filter(|it| it.1 == EntryType::EntryNormal.value());
                let sizes = commands.map(|(.., data)| match crate::Command::publishes(data) {
                    true => u64::MAX,
                    false => data.len() as u64,
                });
                let bytes = sizes.fold(0, u64::saturating_add);
                bytes == 0 || !sheds(*partition, bytes)
            }
            _ => true,
        });
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    NodeHeartbeat {
        hears_you: bool,
        /// Whether the sender is able and willing to lead.
        fit: bool,
        /// Whether its log is quick just now, and it has caught up since its start.
        quick: bool,
        /// Of the bars on its disk, unless those are being changed.
        quarantines: Option<Digest>,
        /// The next pulse will be sent by then.
        next_within: Duration,
        /// Of this run's latest mark, or zero (RUN-6).
        write: u64,
    },
    /// The sender knows another run of the receiver's node, with this number (RUN-2).
    Succeeded {
        by: u64,
    },
    /// Asks for the receiver's promises for `partitions`, and with `inventory`, for all others of
    /// which the sender is a member.
    Rejoin {
        partitions: Vec<PartitionId>,
        inventory: bool,
        /// Of the sender's disk. If so, no earlier run that could still be heeded is alive (RUN-2).
        is_current: bool,
    },
    Recalled {
        promises: Vec<(PartitionId, ReplicaReport)>,
        inventory: bool,
        /// Of the bars on the sender's disk.
        quarantines: Digest,
        disk: Disk,
        /// Of the receiver, and of the members that the promises name.
        sightings: Vec<(NodeId, KnownRun)>,
    },
    /// From the first voter of a new partition to the others.
    Create {
        partition: PartitionId,
        members: Members,
    },
    /// A list that is committed, for a node that seems not to know of it.
    Members {
        partition: PartitionId,
        members: Members,
    },
    /// The sender has a tombstone. That is a reason to ask the directory, and no more (ASIDE-6).
    Dropped {
        partition: PartitionId,
        /// The last list that the sender knows of.
        members: Members,
    },
    Replica(PartitionId, ReplicaMessage),
    Seal(NodeId, PartitionId, ReplicaReport),
    Sealed(NodeId, PartitionId, ReplicaReport),
    Unseal,
    Unsealed,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaMessage {
    Raft(RaftMessage),
    /// Somebody needs a leader: show yourself if you are one, and otherwise find one.
    Wake,
    /// You credit me with entries that I do not have.
    Overrated,
    /// Have you heard of a term after this one?
    Confirm {
        term: u64,
        round: u64,
    },
    /// No.
    Confirmed {
        term: u64,
        round: u64,
    },
    /// Asks for the rows of the snapshot at `index` from `start` on.
    Fetch {
        index: u64,
        start: ByteBuf,
    },
    Chunk(Box<Chunk>),
    /// I am still taking the snapshot at `index`, but wait for my turn or my disk.
    Taking {
        index: u64,
    },
    /// The snapshot at `index` is no longer on offer.
    Withdrawn {
        index: u64,
    },
    /// From format 12. In place of its first chunk: the snapshot at `index` is to be copied as files.
    InFiles {
        index: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub index: u64,
    pub start: ByteBuf,
    /// Keys, less the partition and the generation, and their values.
    pub rows: Vec<(ByteBuf, ByteBuf)>,
    /// Comes with the last chunk.
    pub state: Option<State>,
}

/// The fields of a Raft message that we use, so that protobuf's decoder never meets the network.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: i32,
    term: u64,
    log: Position,
    commit: Position,
    reject_hint: Option<u64>,
    /// The term, the type and the data of each entry after `log`.
    entries: Vec<(u64, i32, Bytes)>,
    snapshot: Option<Box<(Position, Members)>>,
}

impl RaftMessage {
    pub fn new(mut message: eraftpb::Message) -> RaftMessage {
        let entries = message.take_entries().into_iter();
        let snapshot = message.snapshot.take().map(|snapshot| {
            rookery_runtime::format::decode(&snapshot.data).expect("the tail encoded it")
        });
        RaftMessage {
            kind: message.msg_type.value(),
            term: message.term,
            log: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject_hint: message.reject.then_some(message.reject_hint),
            entries: entries.map(|it| (it.term, it.entry_type.value(), it.data)).collect(),
            snapshot,
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Whether only a leader sends this.
    pub fn is_from_leader(&self) -> bool {
        [MessageType::MsgAppend, MessageType::MsgHeartbeat]
            .map(|it| it.value())
            .contains(&self.kind)
    }

    /// The places that an append shows the leader's log to have.
    fn appended(&self) -> impl Iterator<Item = Position> {
        let is_append = self.kind == MessageType::MsgAppend.value();
        let entries = self.entries.iter().zip(self.log.index.saturating_add(1)..=u64::MAX);
        let entries = entries.map(|(&(term, ..), index)| Position { term, index });
        is_append.then_some(self.log).into_iter().chain(entries)
    }

    /// Whether it would cost the replica of `record` what may be the last copy of a commit (ASIDE-1).
    pub fn displaces(&self, record: &Record) -> bool {
        let overwritten = self.appended().filter(|it| it.index <= record.last_index);
        let mut positions = overwritten.chain(self.snapshot.as_ref().map(|it| it.0));
        self.term >= record.term && positions.any(|it| record.may_hold_more_than(it))
    }

    /// Whether it shows that the leader's log lacks something that `record` has as committed (P12).
    pub fn contradicts(&self, record: &Record) -> bool {
        let mut positions = self.appended().chain(self.snapshot.as_ref().map(|it| it.0));
        self.term >= record.term && positions.any(|it| record.has_committed_other_than(it))
    }

    pub fn is_from_candidate(&self) -> bool {
        self.kind == MessageType::MsgRequestPreVote.value()
    }

    pub fn into_raft(self, from: u64, to: u64) -> Option<eraftpb::Message> {
        let entries = self.entries.into_iter().zip(self.log.index.checked_add(1)?..);
        let entries = entries.map(|((term, kind, data), index)| {
            let entry_type = EntryType::from_i32(kind)?;
            Some(Entry { entry_type, term, index, data, ..Entry::default() })
        });
        Some(eraftpb::Message {
            msg_type: MessageType::from_i32(self.kind)?,
            from,
            to,
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or_default(),
            entries: entries.collect::<Option<_>>()?,
            snapshot: self.snapshot.map(|it| crate::tail::describe_snapshot(it.0, &it.1)).into(),
            ..eraftpb::Message::default()
        })
    }
}

impl Chunk {
    pub fn size_bytes(&self) -> usize {
        self.rows.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}
