//! One commit's writes, piece by piece, in an order in which they can be applied (READ-4, READ-5).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rookery_kv::IndexId;
use rookery_layout::{Layout, PartitionId};
use rookery_transaction::{Change, LogEffect, LogRecord, Timestamp, Write};

use crate::walk::{Source, Stretch, Walk};
use crate::{Deletions, Epoch, Logs, Span};

/// What each partition logged of a commit.
pub(crate) struct Parts {
    pub timestamp: Timestamp,
    pub stretches: Vec<Stretch>,
    /// A part may write a key several times. One entry never does, nor do commits that share a timestamp.
    pub may_rewrite: bool,
}

/// One transaction, or several whose order is not known (READ-3).
pub struct Commit<'a, L, D> {
    source: &'a mut Source<L>,
    deletions: &'a mut D,
    epoch: &'a Epoch,
    timestamp: Timestamp,
    may_rewrite: bool,
    /// A row may have moved between its parts, so it is gone through twice.
    puts_deletes_first: bool,
    deletes: Pass,
    rest: Pass,
    /// Those of which `deletions` has any key.
    noted: BTreeSet<(PartitionId, IndexId)>,
    record: Option<Arc<LogRecord>>,
}

#[derive(Clone, Default)]
struct Pass {
    walk: Walk,
    /// How many it has gone by.
    writes: u64,
    has_ended: bool,
}

/// No more than one log entry has. It may be empty.
pub struct Piece<'a> {
    /// Where it was logged.
    pub partition: PartitionId,
    /// As they are stored, so a large row comes with writes to its overflow index.
    pub writes: Vec<Write<'a>>,
    /// Indexes to remove after that. Each partition that had one names it.
    pub discards: &'a [IndexId],
}

impl Parts {
    /// All the commits of a span that these entries have.
    pub fn within(entries: &[(PartitionId, Range<u64>)], span: Span) -> Parts {
        let stretch = |(partition, entries)| Stretch::of_commits(partition, entries, span);
        let stretches = entries.iter().cloned().map(stretch).collect();
        Parts { timestamp: span.up_to, stretches, may_rewrite: true }
    }
}

impl Epoch {
    fn floats(&self, write: &Write) -> bool {
        self.layout.scheme.placement(write.index.without_overflow()).floats()
    }

    fn is_repeat(&self, partition: PartitionId, write: &Write) -> bool {
        partition != self.entries[0].0 && self.layout.is_copied(write.index.without_overflow())
    }
}

impl<'a, L: Logs, D: Deletions> Commit<'a, L, D> {
    pub(crate) fn new(
        source: &'a mut Source<L>,
        deletions: &'a mut D,
        epoch: &'a Epoch,
        Parts { timestamp, stretches, may_rewrite }: Parts,
    ) -> Self {
        deletions.clear();
        let puts_deletes_first =
            stretches.len() > 1 && epoch.layout.scheme.placements.values().any(|it| it.floats());
        let rest = Pass { walk: Walk::new(stretches), ..Pass::default() };
        let none = Pass { has_ended: true, ..Pass::default() };
        let deletes = if puts_deletes_first { rest.clone() } else { none };
        Commit {
            source,
            deletions,
            epoch,
            timestamp,
            may_rewrite,
            puts_deletes_first,
            deletes,
            rest,
            noted: BTreeSet::new(),
            record: None,
        }
    }

    /// If it stands for several, none of them is later.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// The one under which it was made.
    pub fn layout(&self) -> &'a Layout {
        &self.epoch.layout
    }

    /// It ends once the whole commit has been given.
    pub async fn next(&mut self) -> Result<Option<Piece<'_>>, L::Error> {
        if let Some(partition) = self.advance_deletes().await? {
            return self.deletes_of_record(partition).await.map(Some);
        }
        let Some((partition, record)) = self.rest.walk.next(self.source).await? else {
            let is_whole = !self.puts_deletes_first || self.rest.writes == self.deletes.writes;
            assert!(is_whole, "READ-4: a log has changed between two readings");
            return Ok(None);
        };
        let (record, mut writes) = (&**self.record.insert(record), Vec::new());
        for write in record.writes()? {
            self.rest.writes += 1;
            let is_given = self.puts_deletes_first
                && write.change == Change::Delete
                && self.epoch.floats(&write);
            if is_given
                || self.epoch.is_repeat(partition, &write)
                || self.noted.contains(&(partition, write.index))
                    && self.deletions.get(partition, &write).await? > Some(self.rest.writes)
            {
                continue;
            }
            writes.push(write);
        }
        let discards = match &record.effect {
            LogEffect::Commit { discards, .. } => &discards[..],
            LogEffect::Stage(_) | LogEffect::Outcome(_) => &[],
        };
        Ok(Some(Piece { partition, writes, discards }))
    }

    /// Like [`Commit::next`], but it ends after the deletes that come first.
    pub async fn next_deletes(&mut self) -> Result<Option<Piece<'_>>, L::Error> {
        let Some(partition) = self.advance_deletes().await? else { return Ok(None) };
        self.deletes_of_record(partition).await.map(Some)
    }

    /// For an overlap: whether those deletes had this partition's row with the key of `write`.
    pub async fn deletes(
        &mut self,
        partition: PartitionId,
        write: &Write<'_>,
    ) -> Result<bool, L::Error> {
        assert!(self.deletes.has_ended && self.may_rewrite, "READ-4: its deletes are not known");
        Ok(self.noted.contains(&(partition, write.index))
            && self.deletions.get(partition, write).await?.is_some())
    }

    async fn advance_deletes(&mut self) -> Result<Option<PartitionId>, L::Error> {
        let partition;
        (partition, self.record) = self.deletes.walk.next(self.source).await?.unzip();
        self.deletes.has_ended = partition.is_none();
        Ok(partition)
    }

    async fn deletes_of_record(&mut self, partition: PartitionId) -> Result<Piece<'_>, L::Error> {
        let mut writes = Vec::new();
        for write in self.record.as_ref().expect("it has advanced").writes()? {
            self.deletes.writes += 1;
            if write.change != Change::Delete || !self.epoch.floats(&write) {
                continue;
            }
            if self.may_rewrite {
                self.noted.insert((partition, write.index));
                self.deletions.put(partition, &write, self.deletes.writes).await?;
            }
            writes.push(write);
        }
        Ok(Piece { partition, writes, discards: &[] })
    }
}
