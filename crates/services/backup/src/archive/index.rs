//! What the archive has of one tenant, from the heads of its files.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rookery_layout::{LayoutVersion, PartitionId, TenantId};

use super::file::{ArchiveHead, LoggedLayout, Name, Section, body_in};
use super::resolved::{Cut, LogStart};
use super::{INCOMING, REQUESTS_AT_ONCE, tenant_folder};
use crate::{Address, Backups, Result};

#[derive(Default)]
pub(super) struct Index {
    pub logs: BTreeMap<PartitionId, ArchivedLog>,
    pub resolved: Vec<Cut>,
    /// One of the tenant's files whose head cannot be read.
    pub damaged: Option<Address>,
}

#[derive(Default)]
pub(super) struct ArchivedLog {
    /// In order of their first entries. They may overlap.
    pub sections: Vec<(Section, Body)>,
    /// Each unbroken run of entries, from the index before its first to that of its last.
    spans: Vec<Range<u64>>,
    handovers: BTreeMap<LayoutVersion, LoggedLayout>,
}

pub(super) enum Body {
    /// Its file is about to be sorted away.
    Fetched(Bytes),
    In(Address, Range<usize>),
}

impl ArchivedLog {
    /// Whether it has the entries after the start of `entries`, up to and including its end.
    pub fn covers(&self, entries: &Range<u64>) -> bool {
        self.spans.iter().any(|span| span.start <= entries.start && entries.end <= span.end)
    }

    fn arrange(&mut self) {
        self.sections.sort_by_key(|(it, _)| (it.after, it.last));
        for (section, _) in &self.sections {
            match self.spans.last_mut().filter(|span| section.after <= span.end) {
                Some(span) => span.end = span.end.max(section.last.index),
                None => self.spans.push(section.after..section.last.index),
            }
            self.handovers
                .extend(section.handovers.iter().map(|it| (it.layout.version, it.clone())));
        }
    }
}

impl Index {
    /// The entry with which a partition took up this version of the layout.
    pub fn handover(&self, partition: PartitionId, to: LayoutVersion) -> Option<&LoggedLayout> {
        self.logs.get(&partition)?.handovers.get(&to)
    }

    /// Whether it has commits that cannot be reached from a backup, for want of entries before them.
    pub fn has_gap(&self, start: &LogStart) -> bool {
        self.logs.iter().any(|(partition, log)| {
            let after = start.after.iter().find(|it| it.0 == *partition);
            let after = after.map_or(log.spans[0].start, |it| it.1);
            log.spans.iter().any(|span| span.start > after)
        })
    }

    pub fn sections(&self, partition: PartitionId) -> &[(Section, Body)] {
        self.logs.get(&partition).map_or(&[], |it| &it.sections)
    }

    fn add(&mut self, (sections, resolved): Found) {
        for (section, body) in sections {
            self.logs.entry(section.partition).or_default().sections.push((section, body));
        }
        self.resolved.extend(resolved);
    }
}

/// What one file has of a tenant.
type Found = (Vec<(Section, Body)>, Vec<Cut>);

fn found_in<const N: usize>(
    name: &str,
    head: ArchiveHead,
    tenant: TenantId,
    body: impl Fn(Range<usize>) -> Body,
) -> Found {
    let located = Name::<N>::parse(name).expect("its head was read").locate(head.sections);
    let own = located.into_iter().filter(|it| it.0.tenant == tenant);
    let resolved = head.resolved.into_iter().filter(|it| it.0 == tenant).map(|it| it.1);
    (own.map(|(section, range)| (section, body(range))).collect(), resolved.collect())
}

impl Backups {
    /// `None` if the file is gone, or its head is damaged.
    pub(super) async fn read_head<const N: usize>(
        &self,
        folder: &Address,
        text: &str,
    ) -> Result<Option<ArchiveHead>> {
        let Some(name) = Name::<N>::parse(text) else { return Ok(None) };
        let start = self.backup_store.get_start(&folder.join(text), name.head_bytes).await?;
        Ok(start.and_then(|it| name.head(&it)))
    }

    /// It passes over the sorted files unless `is_wanted` says yes to their partition and their range of indexes.
    pub(super) async fn read_index(
        &self,
        archive: &Address,
        tenant: TenantId,
        is_wanted: impl Fn(PartitionId, Range<u64>) -> bool,
    ) -> Result<Index> {
        let (mut index, incoming) = (Index::default(), &archive.join(INCOMING));
        let names = self.backup_store.list(incoming).await?.files.into_keys();
        let read = |name| self.read_incoming(incoming, name, tenant);
        let mut unsorted = stream::iter(names).map(read).buffered(REQUESTS_AT_ONCE);
        while let Some(found) = unsorted.try_next().await? {
            index.add(found);
        }

        let folder = &tenant_folder(archive, tenant);
        let mut files = self.backup_store.list(folder).await?.files;
        files.retain(|name, _| {
            let numbers = Name::parse(name).map(|it| it.numbers);
            numbers.is_some_and(|[partition, after, last]| {
                is_wanted(PartitionId(partition), after..last)
            })
        });
        let read = |(name, bytes): (String, u64)| async move {
            let head = if bytes > 0 { self.read_head::<3>(folder, &name).await? } else { None };
            Result::Ok((head, name))
        };
        let mut sorted = stream::iter(files).map(read).buffered(REQUESTS_AT_ONCE);
        while let Some((head, name)) = sorted.try_next().await? {
            let file = folder.join(&name);
            match head {
                Some(head) => {
                    index.add(found_in::<3>(&name, head, tenant, |it| Body::In(file.clone(), it)))
                }
                None => index.damaged = Some(file),
            }
        }
        index.logs.values_mut().for_each(ArchivedLog::arrange);
        Ok(index)
    }

    async fn read_incoming(
        &self,
        incoming: &Address,
        name: String,
        tenant: TenantId,
    ) -> Result<Found> {
        let Some(head) = self.read_head::<2>(incoming, &name).await? else {
            return Ok(Found::default());
        };
        let file = match head.sections.iter().any(|it| it.tenant == tenant) {
            true => self.backup_store.get(&incoming.join(&name)).await?,
            false => Some(Bytes::new()),
        };
        let Some(file) = file else { return Ok(Found::default()) };
        let copy = |range| Body::Fetched(Bytes::copy_from_slice(body_in(&file, range)));
        Ok(found_in::<2>(&name, head, tenant, copy))
    }
}
