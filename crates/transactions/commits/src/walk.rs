//! Going through stretches of logs, each in its own order, with every run just before the commit that publishes it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rookery_layout::PartitionId;
use rookery_transaction::{LogEffect, LogRecord, RunId};

use crate::{Excerpt, Logs, MissingRun, Span};

/// The logs, and where the runs lie that have been met in them.
pub(crate) struct Source<L> {
    logs: L,
    runs: BTreeMap<(PartitionId, RunId), Range<u64>>,
}

/// Some records of one log.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub partition: PartitionId,
    pub read: VecDeque<Arc<LogRecord>>,
    /// The entries that follow those.
    pub unread: Range<u64>,
    wanted: Wanted,
}

#[derive(Clone, Copy)]
enum Wanted {
    Commits(Span),
    Run(RunId),
    /// One commit, whose runs have been given.
    Publisher,
}

/// What is left to go through. The next is last.
#[derive(Clone, Default)]
pub(crate) struct Walk(Vec<Stretch>);

impl<L: Logs> Source<L> {
    pub fn new(logs: L) -> Self {
        Source { logs, runs: BTreeMap::new() }
    }

    /// No run outlasts a handover.
    pub fn end_epoch(&mut self) {
        self.runs.clear();
    }

    /// Takes the first few off `entries`.
    pub async fn read(
        &mut self,
        partition: PartitionId,
        entries: &mut Range<u64>,
    ) -> Result<Vec<LogRecord>, L::Error> {
        let Excerpt { records, through } = self.logs.read(partition, entries.clone()).await?;
        assert!(
            entries.start < through
                && through <= entries.end
                && records.is_sorted_by_key(|it| it.index)
                && records.iter().all(|it| entries.start < it.index && it.index <= through),
            "READ-1: a log has given other entries than those that it was asked for"
        );
        entries.start = through;
        for &LogRecord { index, ref effect, .. } in &records {
            if let LogEffect::Stage(run) = *effect {
                let known = self.runs.entry((partition, run)).or_insert(index - 1..index);
                known.end = known.end.max(index);
            }
        }
        Ok(records)
    }
}

impl Stretch {
    pub fn of_commits(partition: PartitionId, entries: Range<u64>, span: Span) -> Stretch {
        Stretch { partition, read: VecDeque::new(), unread: entries, wanted: Wanted::Commits(span) }
    }
}

impl Walk {
    pub fn new(mut stretches: Vec<Stretch>) -> Walk {
        stretches.reverse();
        Walk(stretches)
    }

    pub async fn next<L: Logs>(
        &mut self,
        source: &mut Source<L>,
    ) -> Result<Option<(PartitionId, Arc<LogRecord>)>, L::Error> {
        while let Some(&mut Stretch { partition, ref mut read, ref mut unread, wanted }) =
            self.0.last_mut()
        {
            let Some(record) = read.pop_front() else {
                if unread.is_empty() {
                    self.0.pop();
                } else {
                    read.extend(source.read(partition, unread).await?.into_iter().map(Arc::new));
                }
                continue;
            };
            match (&record.effect, wanted) {
                (LogEffect::Stage(run), Wanted::Run(wanted)) if *run == wanted => {}
                (LogEffect::Stage(_), _) | (_, Wanted::Run(_)) => continue,
                (_, Wanted::Commits(span)) if !span.has(record.timestamp()) => continue,
                (LogEffect::Commit { runs, .. }, Wanted::Commits(_)) if !runs.is_empty() => {
                    let (read, wanted) = ([record.clone()].into(), Wanted::Publisher);
                    self.0.push(Stretch { partition, read, unread: 0..0, wanted });
                    for &run in runs.iter().rev() {
                        let unread = source.runs.get(&(partition, run)).ok_or(MissingRun)?.clone();
                        let (read, wanted) = (VecDeque::new(), Wanted::Run(run));
                        self.0.push(Stretch { partition, read, unread, wanted });
                    }
                    continue;
                }
                _ => {}
            }
            return Ok(Some((partition, record)));
        }
        Ok(None)
    }
}
