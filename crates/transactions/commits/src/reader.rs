//! Which records make up the next commit.

use std::sync::Arc;

use rookery_transaction::{LogEffect, Timestamp};

use crate::commit::{Commit, Parts};
use crate::merge::{Merge, bytes_of};
use crate::walk::{Source, Stretch};
use crate::{Deletions, Epoch, Logs, Span};

/// The commit that is being given may hold one part in so many of the memory. The merge has the rest.
const COMMIT_PARTS: usize = 4;

/// After an error, or a call that was dropped midway, it is of no more use.
pub struct Reader<'a, L, D> {
    source: Source<L>,
    deletions: D,
    /// The present one comes first.
    epochs: &'a [Epoch],
    /// Of the present epoch.
    span: Span,
    stage: Stage,
    memory_bytes: usize,
}

/// How far the present epoch has been read.
enum Stage {
    Unread,
    Merging(Merge),
    Given,
}

impl<'a, L: Logs, D: Deletions> Reader<'a, L, D> {
    pub fn new(
        logs: L,
        deletions: D,
        epochs: &'a [Epoch],
        span: Span,
        memory_bytes: usize,
    ) -> Self {
        let (source, stage) = (Source::new(logs), Stage::Unread);
        Reader { source, deletions, epochs, span, stage, memory_bytes }
    }

    /// The next commit, which need not be read to its end.
    pub async fn next(&mut self) -> Result<Option<Commit<'_, L, D>>, L::Error> {
        while self.has_epoch() {
            if matches!(self.stage, Stage::Unread) && !self.survey().await? {
                return Ok(Some(self.all_of_epoch(self.span)));
            }
            if let Some(parts) = self.gather().await? {
                return Ok(Some(self.commit(parts)));
            }
            self.stage = Stage::Given;
        }
        Ok(None)
    }

    /// In place of [`Reader::next`]: all commits of the next epoch, as one. That relies on no order among them
    /// but each log's own, and needs no survey.
    pub fn next_epoch(&mut self) -> Option<Commit<'_, L, D>> {
        self.has_epoch().then(|| {
            assert!(matches!(self.stage, Stage::Unread), "READ-1: some have been given already");
            self.all_of_epoch(self.span)
        })
    }

    /// For a copy whose cut is not known: it has all that comes before the entries, and nothing that the span
    /// has. This gives the commits in between, as one, and must be called first. Load the copy after
    /// [`Commit::next_deletes`] has ended, without the rows for which [`Commit::deletes`] holds.
    pub async fn overlap(&mut self) -> Result<Commit<'_, L, D>, L::Error> {
        assert!(matches!(self.stage, Stage::Unread), "READ-2: the overlap comes first");
        let Span { after, up_to } = self.span;
        if after >= up_to || !self.survey().await? {
            return Ok(self.all_of_epoch(Span { after: Timestamp::ZERO, up_to }));
        }
        let Stage::Merging(merge) = &self.stage else { unreachable!("it was surveyed") };
        let parts = Parts::within(&merge.earlier, Span { after: Timestamp::ZERO, up_to: after });
        Ok(self.commit(parts))
    }

    #[cfg(test)]
    pub(crate) fn buffered_bytes(&self) -> usize {
        if let Stage::Merging(merge) = &self.stage { merge.bytes } else { 0 }
    }

    /// Goes on to the next if all of the present one has been given.
    fn has_epoch(&mut self) -> bool {
        if matches!(self.stage, Stage::Given) {
            (self.epochs, self.stage) = (&self.epochs[1..], Stage::Unread);
            self.span.after = Timestamp::ZERO;
            self.source.end_epoch();
        }
        !self.epochs.is_empty()
    }

    /// Says whether the epoch's commits all have timestamps.
    async fn survey(&mut self) -> Result<bool, L::Error> {
        let bytes = self.memory_bytes - self.memory_bytes / COMMIT_PARTS;
        let merge = Merge::survey(&mut self.source, &self.epochs[0], self.span, bytes).await?;
        Ok(merge.map(|it| self.stage = Stage::Merging(it)).is_some())
    }

    /// Takes all records with the next timestamp. Of those that do not fit, it notes where they are.
    async fn gather(&mut self) -> Result<Option<Parts>, L::Error> {
        let Stage::Merging(merge) = &mut self.stage else { unreachable!("it was surveyed") };
        let Some(timestamp) = merge.timestamp() else { return Ok(None) };
        let span = Span { after: Timestamp(timestamp.0 - 1), up_to: timestamp };
        let (mut stretches, mut bytes, mut may_rewrite) = (Vec::<Stretch>::new(), 0, false);
        while merge.timestamp() == Some(timestamp) {
            let (partition, record) = merge.next(&mut self.source).await?;
            if stretches.last().is_none_or(|it| it.partition != partition) {
                stretches.push(Stretch::of_commits(partition, record.index - 1..0, span));
            }
            may_rewrite |=
                matches!(&record.effect, LogEffect::Commit { runs, .. } if !runs.is_empty());
            bytes += bytes_of(&record);
            let part = stretches.last_mut().expect("it has been added");
            if bytes <= self.memory_bytes / COMMIT_PARTS {
                part.read.push_back(Arc::new(record));
            } else {
                (part.read, part.unread.end) = (Default::default(), record.index);
            }
        }
        Ok(Some(Parts { timestamp, stretches, may_rewrite }))
    }

    fn all_of_epoch(&mut self, span: Span) -> Commit<'_, L, D> {
        self.stage = Stage::Given;
        self.commit(Parts::within(&self.epochs[0].entries, span))
    }

    fn commit(&mut self, parts: Parts) -> Commit<'_, L, D> {
        Commit::new(&mut self.source, &mut self.deletions, &self.epochs[0], parts)
    }
}
