//! Reading one partition's commits back from the archive, in the order of its log.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use rookery_transaction::{LogEffect, LogRecord, RunId, Timestamp};

use super::file::{Section, body_in};
use super::index::{Body, Incoming};
use super::plan::written;
use crate::{Address, Backups, Error, Result};

/// Gives each record once, though sections overlap. It leaves out the commits after a timestamp.
struct Records<'a> {
    backups: &'a Backups,
    sections: &'a [(Section, Body)],
    /// Those that are yet to be read come after its start, up to and including its end.
    entries: Range<u64>,
    timestamp: Timestamp,
    /// Of the section that has reached furthest, from the first entry that was wanted.
    records: Vec<LogRecord>,
    first_after: u64,
    given: usize,
    file: Option<(Address, Bytes)>,
    /// Of the last section that was passed over, in the hope that others have its entries too.
    damage: Option<Error>,
}

/// Gives what commits wrote. A staged run comes just before the commit that publishes it, or not at all.
pub(super) struct Commits<'a> {
    log: Records<'a>,
    sections: &'a [(Section, Body)],
    /// Where each run lies that has been staged, and not published so far.
    staged: BTreeMap<RunId, Range<u64>>,
    publishing: VecDeque<(RunId, Records<'a>)>,
    publisher: Option<LogRecord>,
}

pub(super) fn damaged(what: impl std::fmt::Display) -> Error {
    Error::Refused(format!(
        "the archive is damaged: {what}; choose an earlier moment, or a later backup"
    ))
}

impl Backups {
    /// `file` is the last that was fetched.
    pub(super) async fn body_of(
        &self,
        section: &Section,
        body: &Body,
        file: &mut Option<(Address, Bytes)>,
    ) -> Result<Bytes> {
        if let Some(bytes) = self.fetch_body(body, file).await? {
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
        self.fetch_body(body, file).await?.ok_or_else(vanished)
    }

    async fn fetch_body(
        &self,
        Body(address, range): &Body,
        file: &mut Option<(Address, Bytes)>,
    ) -> Result<Option<Bytes>> {
        if file.as_ref().is_none_or(|it| it.0 != *address) {
            let Some(bytes) = self.backup_store.get(address).await? else { return Ok(None) };
            *file = Some((address.clone(), bytes));
        }
        Ok(file.as_ref().map(|(_, bytes)| bytes.slice_ref(body_in(bytes, range.clone()))))
    }
}

impl<'a> Records<'a> {
    fn new(
        backups: &'a Backups,
        sections: &'a [(Section, Body)],
        entries: Range<u64>,
        timestamp: Timestamp,
    ) -> Self {
        let (records, first_after) = (Vec::new(), entries.start);
        Records {
            backups,
            sections,
            entries,
            timestamp,
            records,
            first_after,
            given: 0,
            file: None,
            damage: None,
        }
    }

    async fn next(&mut self) -> Result<Option<LogRecord>> {
        while self.given == self.records.len() {
            let Some((section, body)) = self.sections.split_off_first() else {
                return if self.entries.is_empty() { Ok(None) } else { Err(self.gap()) };
            };
            let is_wanted =
                section.last.index > self.first_after && section.after < self.entries.end;
            if is_wanted && !section.is_mark() {
                self.take_in(section, body).await?;
            }
        }
        self.given += 1;
        Ok(Some(self.records[self.given - 1].clone()))
    }

    fn gap(&mut self) -> Error {
        self.damage.take().expect("ARCHIVE-4: entries are missing from a cut")
    }

    async fn take_in(&mut self, section: &Section, body: &Body) -> Result<()> {
        if section.after > self.entries.start {
            return Err(self.gap());
        }
        let (bytes, packed) =
            (self.backups.body_of(section, body, &mut self.file).await?, section.clone());
        let records = self.backups.cluster.env().offload(move || packed.unpack(&bytes)).await;
        let Some(mut records) = records else {
            let (file, time) = (&body.0, written(section.applied_by, false));
            let what = format!("{file} has the wrong checksum, in the commits just before {time}");
            self.damage = Some(damaged(what));
            return Ok(());
        };
        let wanted = self.first_after + 1..=self.entries.end;
        records.retain(|it| wanted.contains(&it.index) && it.timestamp() <= self.timestamp);

        // Replicas that went on from old disks have logged other commits at the same indexes.
        let shared = section.after + 1..=section.last.index.min(self.entries.start);
        let is_shared = |it: &&LogRecord| {
            shared.contains(&it.index) && !matches!(it.effect, LogEffect::Outcome(_))
        };
        if !records.iter().filter(is_shared).eq(self.records.iter().filter(is_shared)) {
            return Err(Error::Refused(
                "the archive has two histories of that time, since the database went on from older \
                 disks; choose an earlier moment, or a later backup"
                    .into(),
            ));
        }
        let end = section.last.index.min(self.entries.end);
        if end > self.entries.start {
            self.given = records.partition_point(|it| it.index <= self.entries.start);
            (self.records, self.entries.start) = (records, end);
        }
        Ok(())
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
        let (staged, publishing, publisher) = Default::default();
        let log = Records::new(backups, sections, entries, timestamp);
        Commits { log, sections, staged, publishing, publisher }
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

    /// The next commit with a later timestamp, without its runs.
    async fn next_after(&mut self, least: Timestamp) -> Result<Option<LogRecord>> {
        while let Some(record) = self.log.next().await? {
            if matches!(record.effect, LogEffect::Commit { timestamp, .. } if timestamp > least) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    pub async fn next(&mut self) -> Result<Option<LogRecord>> {
        loop {
            while let Some((run, log)) = self.publishing.front_mut() {
                match log.next().await? {
                    Some(record) if record.effect == LogEffect::Stage(*run) => {
                        return Ok(Some(record));
                    }
                    Some(_) => {}
                    None => drop(self.publishing.pop_front()),
                }
            }
            if let Some(commit) = self.publisher.take() {
                return Ok(Some(commit));
            }
            let Some(record) = self.log.next().await? else { return Ok(None) };
            match &record.effect {
                LogEffect::Stage(run) => {
                    self.staged.entry(*run).or_insert(record.index - 1..record.index).end =
                        record.index
                }
                LogEffect::Outcome(_) => return Ok(Some(record)),
                LogEffect::Commit { runs, .. } => {
                    for run in runs {
                        let entries = self.staged.remove(run);
                        let entries =
                            entries.ok_or_else(|| damaged("a large commit lacks its rows"))?;
                        let Records { backups, timestamp, ref file, .. } = self.log;
                        let again = Records::new(backups, self.sections, entries, timestamp);
                        self.publishing.push_back((*run, Records { file: file.clone(), ..again }));
                    }
                    self.publisher = Some(record);
                }
            }
        }
    }
}
