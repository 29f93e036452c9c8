//! Sorting the files that nodes have uploaded by tenant, and removing what no backup needs.
//!
//! A file leaves `incoming` only once all of it is in tenants' folders. So whoever reads `incoming` first
//! and a tenant's folder next misses nothing, and two nodes that sort one file only write it twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;

use super::authorship::{Carried, Credit};
use super::file::{Contents, Draft, Name, Section, body_in};
use super::index::Index;
use super::upload::MARK_DELAY;
use super::{DAMAGED, INCOMING, REQUESTS_AT_ONCE, STRANGERS, tenant_folder};
use crate::signing::Named;
use crate::{Address, Backups, Error, Manifest, Placed, Replay, Result};

/// A busy tenant gets a file this often, and one that commits once a day gets one a day.
const INTERVAL: Duration = Duration::from_secs(120);
/// So much is sorted at once, and does not wait for the interval.
const BATCH_BYTES: usize = 32 << 20;
/// Another node's file that is this old has been left behind.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

/// What is to go into the folder of each tenant, for each of its partitions. Marks go into a file of their own,
/// so that they are not lost with what they tell of.
type Drafts = BTreeMap<(TenantId, PartitionId, bool), Draft>;

/// It keeps every resolved timestamp, since a cluster may be lost before all that the latest covers is archived.
fn sort_into(drafts: &mut Drafts, name: &Name<2>, head: Contents, file: &[u8]) {
    for (section, range) in name.locate(&head.sections) {
        let draft =
            drafts.entry((section.tenant, section.partition, section.is_mark())).or_default();
        draft.push(section.clone(), body_in(file, range));
    }
    for (tenant, cut) in head.resolved {
        let kept =
            &mut drafts.entry((tenant, PartitionId(tenant.0), false)).or_default().head.resolved;
        kept.push((tenant, cut));
    }
    for cut in head.clean_cuts {
        let home = (cut.tenant, PartitionId(cut.tenant.0), false);
        drafts.entry(home).or_default().head.clean_cuts.push(cut);
    }
}

/// Files that are sorted together.
#[derive(Default)]
struct Batch {
    drafts: Drafts,
    signatures: Carried,
    files: Vec<Address>,
    /// They are in a foreign archive. If its cluster has vouched for them, it may believe them only where they lie.
    may_be_vouched: bool,
    bytes: usize,
}

/// The partition, and the indexes between which all lies that the file says of it.
fn numbers_of(partition: PartitionId, draft: &Draft) -> [u64; 3] {
    let cuts =
        draft.head.resolved.iter().flat_map(|it| &it.1.through).filter(|it| it.0 == partition);
    let sections = draft.head.sections.iter().flat_map(|it| [it.after, it.last.index]);
    let clean_cuts = draft.head.clean_cuts.iter().map(|it| it.home_index);
    let indexes = sections.chain(cuts.map(|it| it.1)).chain(clean_cuts);
    [partition.0, indexes.clone().min().unwrap_or(0), indexes.max().unwrap_or(0)]
}

impl Backups {
    /// Runs for as long as the node does.
    pub(crate) async fn keep_sorting(self: Arc<Self>) {
        let (env, archiver) = (self.cluster.env(), &self.archiver);
        loop {
            archiver.uploaded.notified().await;
            let is_full = async {
                while *archiver.unsorted_bytes.lock() < BATCH_BYTES {
                    archiver.uploaded.notified().await;
                }
            };
            _ = env.timeout(INTERVAL, is_full).await;
            *archiver.unsorted_bytes.lock() = 0;
            if let Some(folder) = archiver.policy.folder().await
                && let Err(error) =
                    self.sort(&folder, Some(self.now().await - ABANDONED_AFTER)).await
            {
                tracing::warn!(%error, "the archive will be sorted later");
                archiver.uploaded.notify_one();
            }
        }
    }

    /// Its own cluster may still run, and lack this one's key. So files stay that would come under another,
    /// or would lose their vouchers.
    pub async fn sort_foreign(&self, archive: &Address) -> Result<()> {
        self.sort(archive, None).await
    }

    /// Sorts this node's files, and all that were written by a time. An archive without one is foreign.
    async fn sort(&self, archive: &Address, abandoned_by: Option<UnixMicros>) -> Result<()> {
        let (incoming, me) = (archive.join(INCOMING), self.cluster.network().me());
        // While the place keeps one, more sorting would only add copies.
        let kept = self.archiver.unremoved.lock().clone();
        if let Some(kept) = kept.filter(|it| it.parent().as_ref() == Some(&incoming)) {
            self.backup_store.remove(&kept).await?;
            *self.archiver.unremoved.lock() = None;
        }
        // What keeps its signatures goes into other files than what has none.
        let mut batches: [Batch; 2] = Default::default();
        let may_be_vouched = abandoned_by.is_none();
        let vouched =
            if may_be_vouched { self.named_in(&incoming).await? } else { Named::default() };
        for text in self.backup_store.list(&incoming).await?.files.into_keys() {
            let is_ours = |it: &Name<2>| {
                abandoned_by.is_none_or(|by| it.numbers[0] <= by.0 as u64 || it.numbers[1] == me.0)
            };
            let (Some(name), address) = (Name::parse(&text).filter(is_ours), incoming.join(&text))
            else {
                continue;
            };
            if abandoned_by.is_none() && !self.backup_store.is_under_own_key(&address).await? {
                continue;
            }
            let file = match self.backup_store.get(&address).await {
                Ok(Some(file)) => file,
                Err(error) if !error.is_of_former_key() => return Err(error),
                _ => continue,
            };
            let found = name.head(&file);
            let credit = match &found {
                Some((head, signatures)) => self.credit(&address, head, signatures.as_ref()).await,
                None => Ok(Credit::Believed),
            };
            let credit = match credit {
                Ok(Credit::Unknown) => continue,
                Ok(credit) if credit == Credit::Believed || abandoned_by.is_some() => credit,
                Err(error) if !error.is_of_former_key() => return Err(error),
                _ => continue,
            };
            let keeps_signatures =
                abandoned_by.is_none() && found.as_ref().is_some_and(|it| it.1.is_some());
            if vouched.has(&address) {
                continue;
            }
            let batch = &mut batches[usize::from(keeps_signatures)];
            batch.may_be_vouched = may_be_vouched;
            if let Some((head, signatures)) = found.filter(|_| credit != Credit::Strangers) {
                let kept = signatures.filter(|_| keeps_signatures);
                batch.signatures.extend(kept.iter().flat_map(|it| it.carried(&head)));
                sort_into(&mut batch.drafts, &name, head, &file);
            } else {
                let (folder, flaw) = match credit {
                    Credit::Strangers => (STRANGERS, "not this cluster's"),
                    _ => (DAMAGED, "damaged"),
                };
                tracing::warn!(%address, "a file of the archive is {flaw}, and is put aside");
                self.backup_store.put(&archive.join(folder).join(&text), file.clone()).await?;
            }
            batch.files.push(address);
            batch.bytes += file.len();
            if batch.bytes >= BATCH_BYTES {
                self.file_batch(archive, std::mem::take(batch)).await?;
            }
        }
        for batch in batches {
            self.file_batch(archive, batch).await?;
        }
        Ok(())
    }

    async fn file(&self, archive: &Address, drafts: Drafts) -> Result<()> {
        self.file_batch(archive, Batch { drafts, ..Batch::default() }).await
    }

    async fn file_batch(&self, archive: &Address, batch: Batch) -> Result<()> {
        let (author, signatures) = (&self.author(archive), &batch.signatures);
        let put = |((tenant, partition, _), draft): (_, Draft)| async move {
            let signed = author.sign(&draft.head, signatures);
            let (name, bytes) = draft.seal(&numbers_of(partition, &draft), signed);
            self.backup_store.put(&tenant_folder(archive, tenant).join(&name), bytes).await
        };
        stream::iter(batch.drafts).map(put).buffered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        // What it has just written may have come too late for a voucher.
        if author.has_key() != self.author(archive).has_key() {
            return Err(Error::Interrupted("the archive is signed from now on".into()));
        }
        if batch.may_be_vouched {
            let vouched = self.named_in(&archive.join(INCOMING)).await?;
            if batch.files.iter().any(|it| vouched.has(it)) {
                return Ok(());
            }
        }
        let first = batch.files.first().cloned();
        self.remove_all(batch.files).await.inspect_err(|_| *self.archiver.unremoved.lock() = first)
    }

    async fn remove_all(&self, files: Vec<Address>) -> Result<()> {
        let remove = |file: Address| async move { self.backup_store.remove(&file).await };
        stream::iter(files).map(remove).buffered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Gives another archive all that `replay` needs.
    pub(crate) async fn copy_log(
        &self,
        backup: &Manifest,
        replay: &Replay,
        to: &Address,
    ) -> Result<()> {
        let own = Replay { archive: to.clone(), ..replay.clone() };
        let outline = self.outline(backup.clone(), &own, &replay.archive).await?;
        let (mut drafts, mut file) = (Drafts::new(), None);
        for (partition, entries) in Vec::from_iter(outline.epochs.iter().flat_map(|it| &it.entries))
        {
            for (section, body) in outline.index.sections(*partition) {
                if section.last.index <= entries.start || section.after >= entries.end {
                    continue;
                }
                let draft = drafts.entry((section.tenant, *partition, false)).or_default();
                draft.push(section.clone(), &self.body_of(section, body, &mut file).await?);
                if draft.size_bytes() >= BATCH_BYTES {
                    self.file(to, std::mem::take(&mut drafts)).await?;
                }
            }
        }
        self.file(to, drafts).await
    }

    /// Records that the archive has all of a tenant up to the present. It returns how far each log goes for that.
    pub async fn conclude_archive(&self, home: &Placed) -> Result<Vec<(PartitionId, u64)>> {
        let folder = if self.is_archiving() { self.archiver.policy.folder().await } else { None };
        let Some(folder) = folder else { return Ok(Vec::new()) };
        let (tenant, mut draft) = (TenantId(home.0.0), Draft::default());
        let present = self.archive_present(home).await?;
        draft.head.resolved.push((tenant, present.clone()));
        self.file(&folder, [((tenant, home.0, false), draft)].into()).await?;
        Ok(present.through)
    }

    /// ARCHIVE-6, for last commits whose uploader crashed before it marked them, or was an earlier build.
    pub(super) async fn add_marks(
        &self,
        archive: &Address,
        index: &Index,
        now: UnixMicros,
    ) -> Result<()> {
        let mut drafts = Drafts::new();
        for log in index.logs.values() {
            let sections = || log.sections.iter().map(|it| &it.0);
            let commits = sections().filter(|it| it.timestamp > Timestamp::ZERO);
            if let Some(last) = commits.max_by_key(|it| it.last.index)
                && last.applied_by < now - 3 * MARK_DELAY
                && !sections().any(|it| it.is_mark() && it.last.index >= last.last.index)
            {
                let (mark, body) = Section::mark(last.tenant, last.partition, last.last, now);
                drafts.entry((last.tenant, last.partition, true)).or_default().push(mark, &body);
            }
        }
        self.file(archive, drafts).await
    }

    /// Removes what comes before the `oldest` of a tenant's backups that the archive continues.
    pub(crate) async fn prune_archive(
        &self,
        archive: &Address,
        tenant: TenantId,
        oldest: Option<&Manifest>,
    ) -> Result<()> {
        let folder = tenant_folder(archive, tenant);
        let Some(oldest @ Manifest { log_start: Some(start), .. }) = oldest else {
            return self.backup_store.remove_folder(&folder).await;
        };
        let mut by_partition = BTreeMap::<u64, Vec<(u64, Address, u64)>>::new();
        for (text, bytes) in self.backup_store.list(&folder).await?.files {
            let Some(Name { numbers: [partition, _, last], .. }) = Name::parse(&text) else {
                continue;
            };
            by_partition.entry(partition).or_default().push((last, folder.join(&text), bytes));
        }
        let mut unneeded = Vec::new();
        for (partition, mut files) in by_partition {
            files.sort();
            let after = start.after.iter().find(|it| it.0.0 == partition);
            if after.zip(files.first()).is_some_and(|(after, first)| first.0 < after.1) {
                self.leave_out_witness(&mut files).await?;
            }
            for (last, file, bytes) in files {
                let is_older = match after {
                    Some(&(_, after)) => last < after,
                    // It was merged away before the backup, or was made since.
                    None => self.read_head::<3>(&file, bytes).await?.sound().is_some_and(|head| {
                        let time = oldest.taken_at;
                        head.sections
                            .iter()
                            .all(|it| it.timestamp <= start.timestamp && it.applied_by < time)
                    }),
                };
                if !is_older {
                    break;
                }
                unneeded.push(file);
            }
        }
        self.remove_all(unneeded).await
    }
}
