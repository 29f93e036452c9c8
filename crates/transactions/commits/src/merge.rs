//! Sorting an epoch's records by timestamp, in bounded memory and with no temporary file.
//!
//! A decision can come any time after later commits, so no window is wide enough to sort a log in. Instead a
//! *survey* reads the logs once, cuts them into *pages*, and notes the earliest record of each. A page is read
//! again when that is due. The records wait in a buffer, which drops the latest when it is full. Their pages are
//! then due again. So a late decision costs one more reading of its page at most.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rookery_layout::PartitionId;
use rookery_transaction::{LogEffect, LogRecord, Timestamp};

use crate::walk::Source;
use crate::{Epoch, Logs, Span};

/// Up to so many logs are merged without dropping anything.
const PAGES_PER_BUFFER: usize = 32;
/// What a record takes in the buffer besides its writes.
const RECORD_OVERHEAD_BYTES: usize = 256;

/// Where a record comes in the merged order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    timestamp: Timestamp,
    /// The number of its log within the epoch.
    log: usize,
    index: u64,
    is_outcome: bool,
}

struct Page {
    partition: PartitionId,
    entries: Range<u64>,
    /// Its records from here on have not been given, and are not in the buffer.
    due: Option<Rank>,
}

pub(crate) struct Merge {
    /// For each log, the entries that have its commits from before the span.
    pub earlier: Vec<(PartitionId, Range<u64>)>,
    span: Span,
    pages: Vec<Page>,
    /// Each page that is due, by its number.
    due: BTreeSet<(Rank, usize)>,
    /// Each with the number of its page.
    buffer: BTreeMap<Rank, (usize, LogRecord)>,
    pub bytes: usize,
    bytes_max: usize,
    given: Option<Rank>,
}

pub(crate) fn bytes_of(record: &LogRecord) -> usize {
    record.size_bytes() + RECORD_OVERHEAD_BYTES
}

/// `None` unless it is a commit of the span.
fn rank_of(record: &LogRecord, log: usize, span: Span) -> Option<Rank> {
    let (timestamp, index) = (record.timestamp(), record.index);
    let is_outcome = matches!(record.effect, LogEffect::Outcome(_));
    let is_wanted = !matches!(record.effect, LogEffect::Stage(_)) && span.has(timestamp);
    is_wanted.then_some(Rank { timestamp, log, index, is_outcome })
}

impl Merge {
    /// `None` if a commit has no timestamp.
    pub async fn survey<L: Logs>(
        source: &mut Source<L>,
        epoch: &Epoch,
        span: Span,
        bytes_max: usize,
    ) -> Result<Option<Merge>, L::Error> {
        let (mut pages, mut due, mut earlier) = (Vec::new(), BTreeSet::new(), Vec::new());
        for (log, (partition, mut rest)) in epoch.entries.clone().into_iter().enumerate() {
            earlier.push((partition, rest.start..rest.start));
            while !rest.is_empty() {
                let (start, mut bytes, mut earliest) = (rest.start, 0, None::<Rank>);
                while !rest.is_empty() && bytes <= bytes_max / PAGES_PER_BUFFER {
                    for record in source.read(partition, &mut rest).await? {
                        bytes += bytes_of(&record);
                        if Timestamp::ZERO < record.timestamp() && record.timestamp() <= span.after
                        {
                            earlier[log].1.end = record.index;
                        }
                        earliest = earliest.into_iter().chain(rank_of(&record, log, span)).min();
                    }
                }
                let Some(rank) = earliest else { continue };
                if rank.timestamp == Timestamp::ZERO {
                    return Ok(None);
                }
                due.insert((rank, pages.len()));
                pages.push(Page { partition, entries: start..rest.start, due: earliest });
            }
        }
        let buffer = BTreeMap::new();
        Ok(Some(Merge { earlier, span, pages, due, buffer, bytes: 0, bytes_max, given: None }))
    }

    /// That of the next record.
    pub fn timestamp(&self) -> Option<Timestamp> {
        let ranks = [self.due.first().map(|it| &it.0), self.buffer.keys().next()];
        ranks.into_iter().flatten().min().map(|it| it.timestamp)
    }

    /// There must be one.
    pub async fn next<L: Logs>(
        &mut self,
        source: &mut Source<L>,
    ) -> Result<(PartitionId, LogRecord), L::Error> {
        while let Some(&(rank, page)) = self.due.first()
            && self.buffer.first_key_value().is_none_or(|it| rank < *it.0)
        {
            self.load(source, page, rank).await?;
            self.shed();
        }
        let (rank, (page, record)) =
            self.buffer.pop_first().expect("READ-1: a log has lost a record since its survey");
        assert!(self.given.replace(rank) < Some(rank), "READ-2: the timestamps go back");
        self.bytes -= bytes_of(&record);
        Ok((self.pages[page].partition, record))
    }

    async fn load<L: Logs>(
        &mut self,
        source: &mut Source<L>,
        page: usize,
        from: Rank,
    ) -> Result<(), L::Error> {
        self.set_due(page, None);
        let (partition, mut rest) = (self.pages[page].partition, self.pages[page].entries.clone());
        while !rest.is_empty() {
            for record in source.read(partition, &mut rest).await? {
                if let Some(rank) = rank_of(&record, from.log, self.span).filter(|&it| it >= from) {
                    self.bytes += bytes_of(&record);
                    let twin = self.buffer.insert(rank, (page, record));
                    assert!(twin.is_none(), "READ-1: a record is read twice");
                }
            }
        }
        Ok(())
    }

    /// READ-6.
    fn shed(&mut self) {
        while self.bytes > self.bytes_max && self.buffer.len() > 1 {
            let (rank, (page, record)) = self.buffer.pop_last().expect("it has several");
            self.bytes -= bytes_of(&record);
            self.set_due(page, Some(rank));
        }
    }

    fn set_due(&mut self, page: usize, rank: Option<Rank>) {
        if let Some(former) = std::mem::replace(&mut self.pages[page].due, rank) {
            assert!(rank < Some(former), "READ-1: a page's records are passed over");
            self.due.remove(&(former, page));
        }
        self.due.extend(rank.map(|it| (it, page)));
    }
}
