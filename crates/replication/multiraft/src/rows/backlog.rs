//! The part of a log that a change stream needs, kept among the rows.
//!
//! A log is truncated, and a replica that is filled from a snapshot never had it. So where an entry has *recorded*
//! messages for the stream, applying it stores them under the entry's index. They then last as rows do.
//!
//! The size of [`IndexId::STREAM`] is unlike others. Its bytes are those of the kept rows. Its `rows` count
//! the bytes of all messages that were ever committed here, and never shrink.

use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_runtime::format::{self, Format};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::rows::apply::{Applier, push};
use crate::{Change, Command, Commit, RunId, Shadowing, State, Timestamp, Write};

const RECORDED: u8 = b'c';
const KEPT: u8 = b'k';
/// An entry with more is kept in several rows.
const ROW_BYTES: usize = 128 << 10;

/// From format 13. One row of a backlog.
#[derive(Serialize, Deserialize)]
pub struct Kept<'a> {
    /// All the rows of an entry have the same.
    pub effect: KeptEffect,
    #[serde(borrow)]
    pub fragments: Vec<&'a Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeptEffect {
    Stage(RunId),
    /// `bytes` are those of its fragments, in the runs too. A run that has none is not kept.
    Commit {
        timestamp: Timestamp,
        runs: Vec<RunId>,
        bytes: u64,
    },
}

#[derive(Clone, Copy)]
pub struct KeptKey {
    /// The partition that logged it. A home also keeps those of partitions that have left the tenant.
    pub origin: PartitionId,
    pub entry: u64,
    pub row: u16,
}

impl KeptKey {
    pub fn encode(self) -> Vec<u8> {
        let KeptKey { origin, entry, row } = self;
        [&[KEPT][..], &origin.0.to_be_bytes(), &entry.to_be_bytes(), &row.to_be_bytes()].concat()
    }

    /// The first after all that an entry has.
    pub fn after(origin: PartitionId, entry: u64) -> Vec<u8> {
        KeptKey { origin, entry: entry + 1, row: 0 }.encode()
    }

    pub fn entry_of(key: &[u8]) -> u64 {
        u64::from_be_bytes(*key[9..].first_chunk().expect("it is a kept row's key"))
    }
}

/// Under which a transaction writes one fragment of its messages. No row ever has this key.
pub fn recorded_key(transaction: u64, number: u64) -> Vec<u8> {
    [&[RECORDED][..], &transaction.to_be_bytes(), &number.to_be_bytes()[3..]].concat()
}

impl Write<'_> {
    pub(crate) fn is_recorded(&self) -> bool {
        self.index == IndexId::STREAM && self.key.first() == Some(&RECORDED)
    }
}

impl Commit<'_> {
    /// What it adds to [`State::streamed_bytes`].
    pub(crate) fn streamed_bytes(&self) -> u64 {
        self.growth.iter().find(|it| it.0 == IndexId::STREAM).map_or(0, |it| it.1.rows as u64)
    }
}

impl State {
    /// Of all the messages that were ever committed here, or at partitions whose backlogs it has taken over.
    pub fn streamed_bytes(&self) -> u64 {
        self.sizes.get(&IndexId::STREAM).map_or(0, |size| size.rows as u64)
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.sizes.get(&IndexId::STREAM).map_or(0, |size| size.bytes as u64)
    }
}

/// The rows to keep of an entry. Mostly there are none.
pub(crate) fn kept_rows(command: &Command<'_>) -> Vec<Vec<u8>> {
    let effect = match command {
        Command::Stage { run, writes } if writes.iter().any(Write::is_recorded) => {
            KeptEffect::Stage(*run)
        }
        // A handover only takes over the counts of the partitions that leave.
        Command::CommitAt(timestamp, commit)
            if commit.streamed_bytes() > 0
                && commit.writes.iter().all(|it| it.index != Shadowing::RECORDS) =>
        {
            let (runs, bytes) = (commit.runs.clone(), commit.streamed_bytes());
            KeptEffect::Commit { timestamp: *timestamp, runs, bytes }
        }
        _ => return Vec::new(),
    };
    let (mut rows, mut bytes) = (vec![Vec::new()], 0);
    for write in command.writes().iter().filter(|it| it.is_recorded()) {
        let Change::Put(fragment) = write.change else { unreachable!("a fragment is only put") };
        if bytes >= ROW_BYTES {
            rows.push(Vec::new());
            bytes = 0;
        }
        bytes += fragment.len();
        rows.last_mut().expect("there is one").push(Bytes::new(fragment));
    }
    let encode = |fragments| {
        format::encode_in(Format::THIRTEEN, &Kept { effect: effect.clone(), fragments })
    };
    rows.into_iter().map(encode).collect()
}

impl Applier<'_> {
    /// It comes after the entry's other writes, some of which may be repeated after a crash (APPLY-2).
    pub fn keep(&mut self, entry: u64, rows: Vec<Vec<u8>>) {
        for (row, value) in (0..).zip(rows) {
            let key = KeptKey { origin: self.partition, entry, row }.encode();
            let prefix = self.state.prefix(self.partition, IndexId::STREAM);
            push(self.batch, &prefix, &key, Change::Put(&value));
            self.state.sizes.entry(IndexId::STREAM).or_default().bytes +=
                (key.len() + value.len()) as i64;
        }
    }
}
