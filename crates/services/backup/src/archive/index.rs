//! What the archive has of one tenant, from the heads of its files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rookery_layout::{LayoutVersion, PartitionId, TenantId};
use rookery_runtime::UnixMicros;

use super::authorship::Credit;
use super::clean_cuts::CleanCut;
use super::file::{Contents, LoggedLayout, Name, Section};
use super::resolved::Cut;
use super::{DAMAGED, INCOMING, REQUESTS_AT_ONCE, tenant_folder};
use crate::{Address, Backups, Error, Result};

#[derive(Default)]
pub(super) struct Index {
    pub logs: BTreeMap<PartitionId, ArchivedLog>,
    pub resolved: Vec<Cut>,
    /// In order of time.
    pub clean_cuts: Vec<CleanCut>,
    /// The tenant's files whose heads cannot be read, each with its partition and its last entry.
    pub damaged: Vec<(PartitionId, u64, Address)>,
    /// As in [`Incoming`].
    pub damaged_unsorted: Option<(UnixMicros, Address)>,
    /// Which of all those are only under a former key, and what reading them gave (KEY-2).
    pub illegible: BTreeMap<Address, Error>,
    /// Of those in the tenant's folder.
    pub files_read: usize,
}

/// The heads of the files that have not been sorted by tenant.
#[derive(Clone, Default)]
pub struct Incoming {
    heads: BTreeMap<Address, Arc<Contents>>,
    /// The latest whose head cannot be read, and when it was written. It may be any tenant's.
    damaged: Option<(UnixMicros, Address)>,
    illegible: BTreeMap<Address, Error>,
}

pub(super) enum Head {
    Sound(Contents),
    Damaged,
    Illegible(Error),
    /// Or it is a stranger's.
    Gone,
}

#[derive(Default)]
pub(super) struct ArchivedLog {
    /// In order of their first entries. They may overlap.
    pub sections: Vec<(Section, Body)>,
    /// Each unbroken run of entries, from the index before its first to that of its last.
    pub spans: Vec<Range<u64>>,
    handovers: BTreeMap<LayoutVersion, LoggedLayout>,
}

/// Where a section's records lie. If that is an unsorted file, they may since have been sorted away.
pub(super) struct Body(pub Address, pub Range<usize>);

impl ArchivedLog {
    /// Whether it has the entries after the start of `entries`, up to and including its end.
    pub fn covers(&self, entries: &Range<u64>) -> bool {
        self.spans.iter().any(|span| span.start <= entries.start && entries.end <= span.end)
    }

    /// Whether it has come past an entry after this one, and lacks that.
    pub fn has_gap_after(&self, index: u64) -> bool {
        self.spans.iter().any(|span| span.start > index)
    }

    pub fn arrange(&mut self) {
        self.spans.clear();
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

    pub fn sections(&self, partition: PartitionId) -> &[(Section, Body)] {
        self.logs.get(&partition).map_or(&[], |it| &it.sections)
    }

    pub fn all_sections(&self) -> impl Iterator<Item = &Section> {
        self.logs.values().flat_map(|log| &log.sections).map(|it| &it.0)
    }

    /// Takes in the archive that this one goes on from.
    pub fn join(&mut self, earlier: Index) {
        for (partition, log) in earlier.logs {
            self.logs.entry(partition).or_default().sections.extend(log.sections);
        }
        self.illegible.extend(earlier.illegible);
        self.resolved.extend(earlier.resolved);
        self.clean_cuts.extend(earlier.clean_cuts);
        self.arrange();
    }

    fn arrange(&mut self) {
        self.logs.values_mut().for_each(ArchivedLog::arrange);
        self.clean_cuts.sort_by_key(|it| it.time);
    }

    /// Takes in what a file has of the tenant.
    fn add<const N: usize>(&mut self, file: &Address, head: &Contents, tenant: TenantId) {
        let name = Name::<N>::parse(file.name()).expect("its head was read");
        for (section, range) in name.locate(&head.sections).filter(|it| it.0.tenant == tenant) {
            let log = self.logs.entry(section.partition).or_default();
            log.sections.push((section.clone(), Body(file.clone(), range)));
        }
        self.resolved
            .extend(head.resolved.iter().filter(|it| it.0 == tenant).map(|it| it.1.clone()));
        self.clean_cuts.extend(head.clean_cuts.iter().filter(|it| it.tenant == tenant));
    }
}

impl Head {
    pub fn sound(self) -> Option<Contents> {
        if let Head::Sound(head) = self { Some(head) } else { None }
    }
}

impl Backups {
    /// Of a file that has been listed with this size.
    pub(super) async fn read_head<const N: usize>(
        &self,
        file: &Address,
        bytes: u64,
    ) -> Result<Head> {
        let Some(name) = Name::<N>::parse(file.name()) else { return Ok(Head::Gone) };
        if bytes < name.head_bytes {
            return Ok(Head::Damaged);
        }
        let start = match self.backup_store.get_range(file, 0..name.head_bytes).await {
            Err(error) if error.is_of_former_key() => return Ok(Head::Illegible(error)),
            start => start?,
        };
        let Some(start) = start else { return Ok(Head::Gone) };
        let Some((head, signatures)) = name.head(&start) else { return Ok(Head::Damaged) };
        match self.credit(file, &head, signatures.as_ref()).await {
            Ok(Credit::Believed | Credit::Vouched) => Ok(Head::Sound(head)),
            Ok(Credit::Strangers) => Ok(Head::Gone),
            Ok(Credit::Unknown) => Ok(Head::Damaged),
            Err(error) if error.is_of_former_key() => Ok(Head::Illegible(error)),
            Err(error) => Err(error),
        }
    }

    async fn read_heads<const N: usize>(
        &self,
        files: Vec<(Address, u64)>,
    ) -> Result<Vec<(Address, Head)>> {
        let read = |(file, bytes): (Address, u64)| async move {
            self.read_head::<N>(&file, bytes).await.map(|head| (file, head))
        };
        stream::iter(files).map(read).buffered(REQUESTS_AT_ONCE).try_collect().await
    }

    async fn files_in(&self, folder: &Address) -> Result<Vec<(Address, u64)>> {
        let files = self.backup_store.list(folder).await?.files.into_iter();
        Ok(files.map(|(name, bytes)| (folder.join(&name), bytes)).collect())
    }

    /// It does not read again what is `known`.
    pub async fn read_incoming(&self, archive: &Address, known: &Incoming) -> Result<Incoming> {
        let (mut files, mut heads) =
            (self.files_in(&archive.join(INCOMING)).await?, known.heads.clone());
        let listed = BTreeSet::from_iter(files.iter().map(|it| it.0.clone()));
        heads.retain(|file, _| listed.contains(file));
        let mut illegible = known.illegible.clone();
        illegible.retain(|file, _| listed.contains(file));
        files.retain(|it| !heads.contains_key(&it.0) && !illegible.contains_key(&it.0));
        let mut damaged = Vec::new();
        for (file, head) in self.read_heads::<2>(files).await? {
            match head {
                Head::Sound(head) => drop(heads.insert(file, Arc::new(head))),
                Head::Damaged => damaged.push(file),
                Head::Illegible(error) => drop(illegible.insert(file, error)),
                Head::Gone => {}
            }
        }
        damaged.extend(self.files_in(&archive.join(DAMAGED)).await?.into_iter().map(|it| it.0));
        damaged.extend(illegible.keys().cloned());
        let dated = |file: Address| {
            Some((UnixMicros(Name::<2>::parse(file.name())?.numbers[0] as i64), file))
        };
        Ok(Incoming { heads, damaged: damaged.into_iter().filter_map(dated).max(), illegible })
    }

    /// It passes over the sorted files unless `is_wanted` says yes to their partition and their range of indexes.
    pub(super) async fn read_index(
        &self,
        archive: &Address,
        tenant: TenantId,
        is_wanted: impl Fn(PartitionId, Range<u64>) -> bool,
    ) -> Result<Index> {
        let incoming = self.read_incoming(archive, &Incoming::default()).await?;
        self.read_index_after(&incoming, archive, tenant, is_wanted).await
    }

    pub(super) async fn read_index_after(
        &self,
        incoming: &Incoming,
        archive: &Address,
        tenant: TenantId,
        is_wanted: impl Fn(PartitionId, Range<u64>) -> bool,
    ) -> Result<Index> {
        let numbers = |file: &Address| Name::<3>::parse(file.name()).map(|it| it.numbers);
        let mut files = self.files_in(&tenant_folder(archive, tenant)).await?;
        files.retain(|(file, _)| {
            numbers(file).is_some_and(|[partition, after, last]| {
                is_wanted(PartitionId(partition), after..last)
            })
        });
        let (damaged_unsorted, files_read) = (incoming.damaged.clone(), files.len());
        let mut index = Index { damaged_unsorted, files_read, ..Index::default() };
        index.illegible = incoming.illegible.clone();
        for (file, head) in self.read_heads::<3>(files).await? {
            let [partition, _, last] = numbers(&file).expect("it was wanted");
            match head {
                Head::Sound(head) => index.add::<3>(&file, &head, tenant),
                Head::Damaged => index.damaged.push((PartitionId(partition), last, file)),
                Head::Illegible(error) => {
                    index.illegible.insert(file.clone(), error);
                    index.damaged.push((PartitionId(partition), last, file));
                }
                Head::Gone => {}
            }
        }
        incoming.heads.iter().for_each(|(file, head)| index.add::<2>(file, head, tenant));
        index.arrange();
        Ok(index)
    }
}

impl Incoming {
    pub(super) fn sections(&self) -> impl Iterator<Item = &Section> {
        self.heads.values().flat_map(|it| &it.sections)
    }
}
