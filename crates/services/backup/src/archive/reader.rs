//! Reading a tenant's logs back from the archive, each record once, though sections overlap.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use rookery_commits::{Excerpt, Logs, MissingRun};
use rookery_layout::PartitionId;
use rookery_transaction::{LogEffect, LogRecord, Timestamp};

use super::file::{Section, body_in};
use super::index::{Body, Incoming, Index};
use super::plan::written;
use crate::{Backups, Error, Result};

/// So much of a file is fetched at once, or else one section.
const FETCH_BYTES: usize = 4 << 20;

/// The part of a file that was last fetched. It has fewer bytes if the file ends sooner.
pub(super) struct Fetched(Body, Bytes);

/// One partition's. It leaves out the commits after a timestamp.
struct LogReader<'a> {
    backups: &'a Backups,
    sections: &'a [(Section, Body)],
    /// For each of those, the last entry that it or an earlier one has.
    reach: Vec<u64>,
    up_to: Timestamp,
}

/// All of a tenant's, for a [`rookery_commits::Reader`].
pub(super) struct ArchivedLogs<'a> {
    logs: BTreeMap<PartitionId, LogReader<'a>>,
    fetched: Option<Fetched>,
}

/// The commits that one partition logged, in its log's order and without their runs.
pub(super) struct Commits<'a> {
    log: LogReader<'a>,
    fetched: Option<Fetched>,
    read: VecDeque<LogRecord>,
    unread: Range<u64>,
}

pub(super) fn damaged(what: impl std::fmt::Display) -> Error {
    Error::Refused(format!(
        "the archive is damaged: {what}; choose an earlier moment, or a later backup"
    ))
}

impl From<MissingRun> for Error {
    fn from(_: MissingRun) -> Error {
        damaged("a large commit lacks its rows")
    }
}

impl Backups {
    /// For one who goes on to the next sections of its file.
    pub(super) async fn body_of(
        &self,
        section: &Section,
        body: &Body,
        fetched: &mut Option<Fetched>,
    ) -> Result<Bytes> {
        self.body_with(section, body, body.1.start + FETCH_BYTES, fetched).await
    }

    /// If it has to be fetched, what follows it comes along up to `end`.
    async fn body_with(
        &self,
        section: &Section,
        body: &Body,
        end: usize,
        fetched: &mut Option<Fetched>,
    ) -> Result<Bytes> {
        if let Some(bytes) = self.fetch_body(body, end, fetched).await? {
            return Ok(bytes);
        }
        let archive = body.0.parent().and_then(|it| it.parent()).expect("it is in an archive");
        let may_have_it = |partition, entries: Range<u64>| {
            partition == section.partition
                && entries.start <= section.after
                && section.last.index <= entries.end
        };
        let sorted = self
            .read_index_after(&Incoming::default(), &archive, section.tenant, may_have_it)
            .await?;
        let vanished = || Error::BackupStore(format!("{} was there a moment ago", body.0));
        let mut sorted = sorted.sections(section.partition).iter();
        let (_, body) = sorted.find(|it| it.0.checksum == section.checksum).ok_or_else(vanished)?;
        self.fetch_body(body, body.1.end, fetched).await?.ok_or_else(vanished)
    }

    async fn fetch_body(
        &self,
        Body(address, range): &Body,
        end: usize,
        fetched: &mut Option<Fetched>,
    ) -> Result<Option<Bytes>> {
        let has_it = |Fetched(Body(file, held), _): &Fetched| {
            file == address && held.start <= range.start && range.end <= held.end
        };
        if !fetched.as_ref().is_some_and(has_it) {
            *fetched = None;
            let (start, end) = (range.start, range.end.max(end));
            let bytes = self.backup_store.get_range(address, start as u64..end as u64).await?;
            *fetched = bytes.map(|it| Fetched(Body(address.clone(), start..end), it));
        }
        Ok(fetched.as_ref().map(|Fetched(Body(_, held), bytes)| {
            bytes.slice_ref(body_in(bytes, range.start - held.start..range.end - held.start))
        }))
    }
}

impl<'a> LogReader<'a> {
    fn new(backups: &'a Backups, sections: &'a [(Section, Body)], up_to: Timestamp) -> Self {
        let reach = sections.iter().scan(0, |reach, (section, _)| {
            *reach = section.last.index.max(*reach);
            Some(*reach)
        });
        LogReader { backups, sections, reach: reach.collect(), up_to }
    }

    /// The numbers of the sections that have any of these entries.
    fn sections_of(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = usize> {
        let section = |number: &usize| &self.sections[*number].0;
        (self.reach.partition_point(|&it| it <= start)..self.sections.len())
            .take_while(move |it| section(it).after < end)
            .filter(move |it| section(it).last.index > start && !section(it).is_mark())
    }

    /// As many of `entries` as one section has. One that is damaged is passed over if another has them too.
    async fn read(&self, entries: Range<u64>, fetched: &mut Option<Fetched>) -> Result<Excerpt> {
        let mut choices = Vec::from_iter(self.sections_of(entries.start..entries.start + 1));
        choices.sort_by_key(|&it| Reverse(self.sections[it].0.last.index));
        for &number in &choices {
            if let Some(records) = self.unpack(number, &entries, fetched).await? {
                let (section, _) = &self.sections[number];
                let through = section.last.index.min(entries.end);
                self.compare(section, entries.start..through, &records).await?;
                return Ok(Excerpt { records, through });
            }
        }
        let (section, Body(file, _)) =
            &self.sections[*choices.last().expect("ARCHIVE-4: entries are missing from a cut")];
        let time = written(section.applied_by, false);
        Err(damaged(format!("{file} has the wrong checksum, in the commits just before {time}")))
    }

    /// What a section has of `entries`, unless it is damaged.
    async fn unpack(
        &self,
        number: usize,
        entries: &Range<u64>,
        fetched: &mut Option<Fetched>,
    ) -> Result<Option<Vec<LogRecord>>> {
        let (section, body) = &self.sections[number];
        let comes_along = |(next, Body(file, range)): &&(Section, Body)| {
            next.after < entries.end && *file == body.0 && range.end <= body.1.start + FETCH_BYTES
        };
        let ends = self.sections[number..].iter().take_while(comes_along).map(|it| it.1.1.end);
        let end = ends.max().unwrap_or(body.1.end);
        let (bytes, packed) =
            (self.backups.body_with(section, body, end, fetched).await?, section.clone());
        let records = self.backups.cluster.env().offload(move || packed.unpack(&bytes)).await;
        let is_wanted = |it: &LogRecord| {
            entries.start < it.index && it.index <= entries.end && it.timestamp() <= self.up_to
        };
        Ok(records.map(|all| all.into_iter().filter(is_wanted).collect()))
    }

    /// Replicas that went on from old disks have logged other commits at the same indexes.
    async fn compare(
        &self,
        own: &Section,
        entries: Range<u64>,
        records: &[LogRecord],
    ) -> Result<()> {
        for number in Vec::from_iter(self.sections_of(entries.clone())) {
            let (other, _) = &self.sections[number];
            if (other.after, other.last, other.checksum) == (own.after, own.last, own.checksum) {
                continue;
            }
            let shared = other.after.max(entries.start)..other.last.index.min(entries.end);
            let Some(others) = self.unpack(number, &shared, &mut None).await? else { continue };
            let is_shared = |it: &&LogRecord| {
                (shared.start + 1..=shared.end).contains(&it.index)
                    && !matches!(it.effect, LogEffect::Outcome(_))
            };
            if !records.iter().filter(is_shared).eq(others.iter().filter(is_shared)) {
                return Err(Error::Refused(
                    "the archive has two histories of that time, since the database went on from older \
                     disks; choose an earlier moment, or a later backup"
                        .into(),
                ));
            }
        }
        Ok(())
    }
}

impl<'a> ArchivedLogs<'a> {
    pub fn new(backups: &'a Backups, index: &'a Index, up_to: Timestamp) -> Self {
        let reader = |&it| (it, LogReader::new(backups, index.sections(it), up_to));
        ArchivedLogs { logs: index.logs.keys().map(reader).collect(), fetched: None }
    }
}

impl Logs for ArchivedLogs<'_> {
    type Error = Error;

    fn read(
        &mut self,
        partition: PartitionId,
        entries: Range<u64>,
    ) -> BoxFuture<'_, Result<Excerpt>> {
        let log = self.logs.get(&partition).expect("ARCHIVE-4: a log is missing from a cut");
        log.read(entries, &mut self.fetched).boxed()
    }
}

impl<'a> Commits<'a> {
    /// `sections` must cover `entries`.
    pub fn new(
        backups: &'a Backups,
        sections: &'a [(Section, Body)],
        entries: Range<u64>,
        timestamp: Timestamp,
    ) -> Self {
        let log = LogReader::new(backups, sections, timestamp);
        Commits { log, fetched: None, read: VecDeque::new(), unread: entries }
    }

    pub async fn any_after(mut self, least: Timestamp) -> Result<bool> {
        Ok(self.next_after(least).await?.is_some())
    }

    pub async fn equal(mut self, mut other: Self) -> Result<bool> {
        loop {
            let own = self.next_after(Timestamp::ZERO).await?;
            let is_same = own == other.next_after(Timestamp::ZERO).await?;
            if !is_same || own.is_none() {
                return Ok(is_same);
            }
        }
    }

    /// The next with a later timestamp.
    pub async fn next_after(&mut self, least: Timestamp) -> Result<Option<LogRecord>> {
        loop {
            while let Some(record) = self.read.pop_front() {
                if matches!(record.effect, LogEffect::Commit { timestamp, .. } if timestamp > least)
                {
                    return Ok(Some(record));
                }
            }
            if self.unread.is_empty() {
                return Ok(None);
            }
            let Excerpt { records, through } =
                self.log.read(self.unread.clone(), &mut self.fetched).await?;
            (self.read, self.unread.start) = (records.into(), through);
        }
    }
}
