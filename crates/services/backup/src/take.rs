//! Taking a backup, unless the latest one will do.
//!
//! It will if every partition still has the *revision* that the manifest names. That is first asked
//! of the replicas' disks, which wakes nobody (R8). Every commit that a client has been told of is in
//! the logs of a majority, so if all replicas have applied their whole logs and have that revision,
//! there has been none since. If any is away or behind, the tenant is woken and its leaders are asked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use rookery_coordinator::{Export, Inventory};
use rookery_kv::{IndexId, KeyRange, Pair};
use rookery_layout::{Layout, PartitionId, Quota};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::Format;
use rookery_transaction::{Leader, TRANSACTIONS};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::chunk::{CHUNK_BYTES, Chunk, Page};
use crate::manifest::{self, Manifest};
use crate::restore::refusal;
use crate::resume::{Bookmark, PROGRESS, PROGRESS_INTERVAL};
use crate::series::{NAME_SUFFIX, Name, OWNER};
use crate::service::{Question, Task};
use crate::{Address, Backups, Error, Placed, Result, Series};

/// While the next chunk is read, and an earlier one written.
const PACKED_AT_ONCE: usize = 3;
/// In [`id_after`]. Far fewer than a term has, since a restore skips all terms up to its backup's id.
const IDS_PER_TERM: u64 = 1 << 24;
/// The archive does not continue the latest backup, and would not continue another either.
const UNCONTINUED: &str =
    "no moment after its backup can be restored until a large transaction has ended";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub series: Series,
    pub customer: Option<String>,
    pub quota: Quota,
    pub need: Need,
    /// How many backups stay however old they are. At least one.
    pub keep: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// One that has every commit so far, or else is younger than this and of the present partitions.
    Within(Duration),
    /// One that has every commit so far.
    Current,
    /// A new one, even if nothing has changed.
    Fresh,
    /// The same, unless an earlier attempt at the order with this number took the latest. From format 9 on.
    FreshFor(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The latest is young enough for this much longer.
    NotDue(Duration),
    Unchanged,
    Taken,
}

impl Need {
    /// A backup from the future is due, so that a clock that was wrong holds none up.
    fn not_due(self, latest: Option<&Manifest>, now: UnixMicros) -> Option<Outcome> {
        let Need::Within(period) = self else { return None };
        let age = Duration::from_micros(now.0.checked_sub(latest?.taken_at.0)?.try_into().ok()?);
        period.checked_sub(age).map(Outcome::NotDue)
    }
}

impl Manifest {
    /// One from before a split or a merge does not meet the schedule, since a replay across that is slow.
    fn is_of(&self, partitions: impl IntoIterator<Item = PartitionId>) -> bool {
        BTreeSet::from_iter(partitions) == self.parts.iter().map(|it| it.0).collect()
    }
}

impl Backups {
    /// Returns once a backup that meets the need is durable. `partitions` begin with the home.
    pub async fn back_up(&self, order: &Order, partitions: &[Placed]) -> Result<Outcome> {
        let (_, latest) = self.candidate(order).await?;
        let ids = partitions.iter().map(|it| it.0);
        let latest = latest.filter(|it| !self.lacks_log_start(order, it) && it.is_of(ids));
        Ok(match order.need.not_due(latest.as_ref(), self.now().await) {
            Some(not_due) => not_due,
            None if self.rests_as_in(latest, partitions).await => Outcome::Unchanged,
            None => self.assign(&partitions[0], &Task::Take(order.clone())).await?,
        })
    }

    /// The id of the latest backup, and its manifest if that might make another needless.
    async fn candidate(&self, order: &Order) -> Result<(u64, Option<Manifest>)> {
        self.check_marker(&order.series.root).await?;
        let (id, latest) = self.latest(&order.series).await?;
        // An earlier format's catalog lacks what is temporary, to which later commits may refer.
        let latest =
            latest.filter(|it| it.format >= Format::SIX || !self.lacks_log_start(order, it));
        let may_do = match order.need {
            Need::Within(_) | Need::Current => true,
            Need::Fresh => false,
            Need::FreshFor(number) => match self.folders_of(&order.series, id).await?.first() {
                Some(folder) => self.backup_store.get(&order_note(folder, number)).await?.is_some(),
                None => false,
            },
        };
        Ok((id, latest.filter(|it| may_do && it.quota == order.quota)))
    }

    /// Of the backup with this id.
    async fn folders_of(&self, series: &Series, id: u64) -> Result<Vec<Address>> {
        let mut names = self.names(&series.folder(), None).await?;
        names.retain(|name| {
            Name::parse(name).is_some_and(|it| it.id == id && it.lineage == series.lineage())
        });
        Ok(names.iter().map(|it| series.folder().join(it)).collect())
    }

    /// The schedule sees to it that the archive continues every tenant's latest backup.
    fn lacks_log_start(&self, order: &Order, latest: &Manifest) -> bool {
        self.is_archiving() && matches!(order.need, Need::Within(_)) && latest.log_start.is_none()
    }

    /// Has the archive continue the backup with this id, which still holds what the tenant does.
    async fn continue_from(&self, series: &Series, id: u64, manifest: Manifest) -> Result<()> {
        for folder in self.folders_of(series, id).await? {
            let file = folder.join(manifest::CONTINUED);
            self.put_signed(&file, manifest.seal(), |it| self.backup_store.put(&file, it)).await?;
        }
        Ok(())
    }

    async fn rests_as_in(&self, latest: Option<Manifest>, partitions: &[Placed]) -> bool {
        let Some(Manifest { parts, .. }) = latest else { return false };
        let replicas = parts.iter().flat_map(|&(id, revision)| {
            let holders = partitions.iter().filter(move |it| it.0 == id).flat_map(|it| &it.1);
            holders.map(move |&node| (node, id, revision))
        });
        let answers = Vec::from_iter(replicas.map(|(node, id, revision)| async move {
            self.ask(node, &Question::Revision(id)).await == Some(Some(revision))
        }));
        parts.iter().all(|part| partitions.iter().any(|it| it.0 == part.0))
            && !join_all(answers).await.contains(&false)
    }

    /// At the home's leader.
    pub(crate) async fn take(&self, home: &Arc<Leader>, order: &Order) -> Result<Outcome> {
        self.archiver.policy.refresh().await;
        let (latest_id, latest) = self.candidate(order).await?;
        let taken_at = self.now().await;
        let ids = home.layout().scheme.partitions.clone();
        let whole = latest.as_ref().filter(|it| !self.lacks_log_start(order, it) && it.is_of(ids));
        if let Some(not_due) = order.need.not_due(whole, taken_at) {
            return Ok(not_due);
        }
        let log_positions = match order.series.is_of_old_disks() {
            true => None,
            false => self.log_positions(home).await?,
        };
        if log_positions.is_none() && order.need.not_due(latest.as_ref(), taken_at).is_some() {
            return Err(Error::Interrupted(UNCONTINUED.into()));
        }
        let (export, mut inventories) = (self.coordinator.export(home).await?, Vec::new());
        for &partition in &export.layout.scheme.partitions {
            inventories.push((partition, export.inventory(partition).await?));
        }
        let parts = Vec::from_iter(inventories.iter().map(|(id, it)| (*id, it.revision)));
        let log_start = match log_positions {
            Some(after) => Some(self.log_start(after, &export.layout.scheme.partitions).await?),
            None => None,
        };
        if let Some(latest) = latest.filter(|latest| latest.parts == parts) {
            if latest.log_start.is_none() && log_start.is_some() {
                self.continue_from(&order.series, latest_id, Manifest { log_start, ..latest })
                    .await?;
            }
            return Ok(Outcome::Unchanged);
        }
        let id = id_after(latest_id, export.id, home.term());
        let others = self.names(&order.series.folder(), None).await?;
        let name = order.series.name(taken_at, id, &others);
        let folder = order.series.folder().join(&name);
        self.label(&folder, order).await?;
        let mut manifest = Manifest {
            format: self.cluster.format(),
            database: order.series.database.clone(),
            quota: order.quota,
            taken_at,
            used_bytes: counted_bytes(&export.layout, &inventories),
            layout: (*export.layout).clone(),
            parts,
            last_id: id,
            chunks: Vec::new(),
            log_start,
            own_cut: None,
        };
        let unfinished = order.series.later_than(latest_id, &others);
        if let Err(error) =
            self.copy(&export, &inventories, &unfinished, &folder, &mut manifest).await
        {
            // The next attempt goes on from one that was interrupted. The next that succeeds clears either away.
            if !matches!(error, Error::Interrupted(_)) || manifest.log_start.is_none() {
                _ = self.discard(&folder).await;
            }
            return Err(error);
        }
        // It would be listed, push a sound backup out, and be refused when it was needed.
        if !manifest.is_sound() {
            _ = self.discard(&folder).await;
            return Err(manifest::damaged(&folder, "its layout makes no sense"));
        }
        let file = folder.join(manifest::NAME);
        self.put_signed(&file, manifest.seal(), |it| self.put_patiently(&file, it)).await?; // K1
        self.note_finished(&folder).await;
        let (tenant, bytes) = (order.series.tenant, manifest.stored_bytes());
        tracing::info!(%tenant, bytes, "a backup is durable");
        Ok(Outcome::Taken)
    }

    async fn label(&self, folder: &Address, order: &Order) -> Result<()> {
        let name = folder.name();
        self.backup_store.put(&folder.join(&format!("{name}{NAME_SUFFIX}")), Bytes::new()).await?;
        if let Some(customer) = &order.customer {
            self.backup_store.put(&folder.join(OWNER), customer.clone().into()).await?;
        }
        if let Need::FreshFor(number) = order.need {
            self.backup_store.put(&order_note(folder, number), Bytes::new()).await?;
        }
        Ok(())
    }

    /// The backup is sound without this, and each pruning tries again.
    pub(crate) async fn note_finished(&self, backup: &Address) {
        let sign = backup.join(manifest::FINISHED);
        if self.backup_store.get(&sign).await == Ok(None) {
            _ = self.backup_store.put(&sign, Bytes::new()).await;
        }
    }

    async fn copy(
        &self,
        export: &Export,
        inventories: &[(PartitionId, Inventory)],
        unfinished: &[Address],
        folder: &Address,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let (env, mut reader) = (self.cluster.env(), Reader::new(export, inventories).await?);
        if let Some(bookmark) = self.resume(unfinished, folder, manifest).await {
            reader.skip_to(bookmark);
        }
        let (sender, receiver) = mpsc::channel(1);
        let packing = async move {
            let read = stream::try_unfold(reader, async |mut reader| {
                let chunk = reader.next_chunk().await?;
                Ok::<_, Error>(chunk.map(|chunk| ((chunk, reader.bookmark()), reader)))
            });
            let pack = |((part, pages), bookmark)| {
                env.offload(move || Ok((Chunk::pack(part, pages), bookmark)))
            };
            let mut packed = read.map_ok(pack).try_buffered(PACKED_AT_ONCE).boxed();
            while let Some(chunk) = packed.try_next().await? {
                _ = sender.send(chunk).await;
            }
            Ok(())
        };
        try_join(self.write_chunks(receiver, folder, manifest), packing).await.map(drop)
    }

    async fn write_chunks(
        &self,
        mut chunks: mpsc::Receiver<((Chunk, Bytes), Option<Bookmark>)>,
        folder: &Address,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let env = self.cluster.env();
        let mut noted_at = env.now();
        while let Some(((chunk, bytes), bookmark)) = chunks.recv().await {
            self.put_patiently(&folder.join(&Chunk::name(manifest.chunks.len())), bytes).await?;
            manifest.chunks.push(chunk);
            if let Some(bookmark) = bookmark.filter(|_| manifest.log_start.is_some())
                && env.now() - noted_at >= PROGRESS_INTERVAL
            {
                let file = folder.join(PROGRESS);
                _ = self.backup_store.put(&file, self.signed(&file, bookmark.seal(manifest))).await;
                noted_at = env.now();
            }
        }
        Ok(())
    }
}

fn order_note(backup: &Address, number: u64) -> Address {
    backup.join(&format!("{number:x}.order"))
}

/// A home's ids go back when its disks do. But the `latest` backup was there before the export that
/// has the id `drawn`, and so is older. Attempts that saw the same one still differ, and keep their order.
fn id_after(latest: u64, drawn: u64, term: u64) -> u64 {
    let step = term * IDS_PER_TERM + drawn % IDS_PER_TERM;
    if drawn > latest { drawn } else { latest.saturating_add(step) }
}

/// What counts against the tenant's size, in which a copied index is only once.
fn counted_bytes(layout: &Layout, inventories: &[(PartitionId, Inventory)]) -> u64 {
    let others = inventories.iter().filter(|(partition, _)| *partition != layout.home());
    let copies = others.flat_map(|(_, it)| &it.sizes).filter(|it| layout.is_copied(*it.0));
    let copied_bytes: u64 = copies.map(|(_, size)| size.bytes.max(0) as u64).sum();
    inventories.iter().map(|(_, it)| it.used_bytes).sum::<u64>() - copied_bytes
}

/// What is left to read of one index at one partition.
struct Stretch {
    /// As in [`Chunk`].
    part: Option<usize>,
    partition: PartitionId,
    index: IndexId,
    rest: KeyRange,
}

/// Goes through an export: first what every partition has, and then each partition's own.
struct Reader<'a> {
    export: &'a Export,
    /// Read ahead, since it says what to leave out.
    catalog: Option<Vec<Pair>>,
    /// The next is last.
    stretches: Vec<Stretch>,
}

impl<'a> Reader<'a> {
    async fn new(export: &'a Export, inventories: &[(PartitionId, Inventory)]) -> Result<Self> {
        let (home, mut catalog, mut rest) = (export.layout.home(), Vec::new(), KeyRange::ALL);
        while !rest.is_empty() {
            catalog.extend(export.read(home, IndexId::CATALOG, &mut rest).await?);
        }
        // The catalog itself stays whole, since later commits may refer to any of it.
        let mut passed_over = rookery_sql::temporary_stores(&catalog).map_err(refusal)?;
        passed_over.insert(IndexId::CATALOG);
        let mut stretches = Vec::new();
        for (part, (partition, inventory)) in inventories.iter().enumerate() {
            let homes_own =
                IndexId::TENANTS_OWN.iter().chain([&TRANSACTIONS]).filter(|_| *partition == home);
            for &index in homes_own
                .chain(&inventory.indexes)
                .filter(|it| !passed_over.contains(&it.without_overflow()))
            {
                let part = (!export.layout.is_copied(index.without_overflow())).then_some(part);
                if part.is_some() || *partition == home {
                    stretches.push(Stretch {
                        part,
                        partition: *partition,
                        index,
                        rest: KeyRange::ALL,
                    });
                }
            }
        }
        stretches.sort_by_key(|it| std::cmp::Reverse((it.part, it.index)));
        Ok(Reader { export, catalog: Some(catalog), stretches })
    }

    fn bookmark(&self) -> Option<Bookmark> {
        let &Stretch { part, index, ref rest, .. } = self.stretches.last()?;
        Some(Bookmark { part, index, rest: rest.clone() })
    }

    fn skip_to(&mut self, Bookmark { part, index, rest }: Bookmark) {
        self.catalog = None;
        self.stretches.retain(|it| (it.part, it.index) >= (part, index));
        if let Some(next) =
            self.stretches.last_mut().filter(|it| (it.part, it.index) == (part, index))
        {
            next.rest = rest;
        }
    }

    async fn next_chunk(&mut self) -> Result<Option<(Option<usize>, Vec<Page>)>> {
        if let Some(catalog) = self.catalog.take().filter(|rows| !rows.is_empty()) {
            return Ok(Some((None, vec![Page::new(IndexId::CATALOG, catalog)])));
        }
        let (mut part, mut pages, mut bytes) = (None, Vec::new(), 0);
        while let Some(stretch) = self.stretches.last_mut()
            && (pages.is_empty() || stretch.part == part && bytes < CHUNK_BYTES)
        {
            let rows =
                self.export.read(stretch.partition, stretch.index, &mut stretch.rest).await?;
            for page in Page::divide(stretch.index, rows) {
                (part, bytes) = (stretch.part, bytes + page.size_bytes());
                pages.push(page);
            }
            self.stretches.pop_if(|stretch| stretch.rest.is_empty());
        }
        Ok((!pages.is_empty()).then_some((part, pages)))
    }
}
