//! Copying a large replica as its store's own files. No row is decoded, and the leader need not take part.
//!
//! The taker has a voter export its files, fetches those that it lacks, verifies them, and gives them to its
//! host. Files are named by their contents, and most of them outlast hours of writes. So when the leader changes,
//! a link breaks or the sender restarts, the next export has few that are new. A replica that has
//! fallen behind the log begins with those that it has. See `journal/replicas-as-files.md`.
//!
//! Both ends keep to their copy throttles, and for a move read, write and verify on threads that yield to tenants.
//! Whatever is copied here counts for nothing until the host has adopted it.

mod load;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rookery_layout::PartitionId;
use rookery_multiraft::{CopiedFiles, Event, FilesWanted, Offered, Purpose, TICK, View};
use rookery_runtime::{Caller, Moment, NodeId, Service, ServiceId, format};
use rookery_storage::{self as storage, Bundle, Export, FileId, Owner, StoreFile};
use rookery_transaction::Checks;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::Cluster;

/// Larger replies share a link's lane for huge calls, which is paced.
const PIECE_BYTES_MAX: usize = 1 << 20;
/// Asked for and not yet written, of one file and of all on the node.
const FILE_PIECES_MAX: usize = 4;
const NODE_PIECES_MAX: usize = 16;
/// They are verified together, and only then outlast an interruption.
const FILES_PER_CHECK: usize = 4;
/// An export that is not read for this long is dropped, since it keeps dead files on the disk.
const EXPORT_IDLE_MAX: Duration = Duration::from_secs(30);
/// A copy that nobody wants is kept this long, since the next leader will soon want it again.
const UNWANTED_MAX: Duration = Duration::from_secs(30);
/// A follower applies its log a little after its leader.
const FOLLOWER_PATIENCE: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(500);

/// A partition, and the node that takes it.
type Transfer = (PartitionId, NodeId);

pub(crate) struct Files {
    copying: Mutex<BTreeSet<PartitionId>>,
    /// Each with its last use.
    exports: Mutex<BTreeMap<Transfer, (Arc<Export>, Moment)>>,
    pieces: Semaphore,
}

impl Default for Files {
    fn default() -> Files {
        let (copying, exports) = Default::default();
        Files { copying, exports, pieces: Semaphore::new(NODE_PIECES_MAX) }
    }
}

/// It is sent with its partition.
#[derive(Serialize, Deserialize)]
enum FilesRequest {
    /// Answered with an [`ExportReply`].
    Export(Offered),
    /// Answered with the bytes as they are, or with none.
    Read {
        file: FileId,
        offset: u64,
        bytes: usize,
        is_repair: bool,
    },
    /// Their copies are damaged, and so the sender's store may be.
    Check(Vec<StoreFile>),
    Release,
    /// From a leader: fetch these from me, and keep them under any tag. Answered with whether that is done.
    Take(Option<u64>, Vec<StoreFile>),
}

#[derive(Serialize, Deserialize)]
enum ExportReply {
    Files(Vec<StoreFile>),
    Behind,
    Unable,
}

pub(crate) struct Sender(pub Arc<Cluster>);

impl Service for Sender {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok((partition, request)) = format::decode(&request) else { return Bytes::new() };
            self.serve((partition, caller.node), request).await.unwrap_or_default()
        })
    }
}

impl Sender {
    async fn serve(&self, key: Transfer, request: FilesRequest) -> Option<Bytes> {
        let Cluster { env, files: Files { exports, .. }, disk, .. } = &*self.0;
        let held = || {
            let mut exports = exports.lock();
            let (export, used_at) = exports.get_mut(&key)?;
            *used_at = env.now();
            Some(export.clone())
        };
        match request {
            FilesRequest::Export(offered) => {
                let reply = self.export(key, offered).await.unwrap_or_else(|error| {
                    tracing::warn!(partition = %key.0, %error, "cannot export a replica's files");
                    ExportReply::Unable
                });
                Some(format::encode(&reply).into())
            }
            FilesRequest::Read { file, offset, bytes, is_repair } => {
                let export = held().filter(|_| bytes <= PIECE_BYTES_MAX)?;
                let purpose = if is_repair { Purpose::Repair } else { Purpose::Move };
                self.0.leader(key.0).inspect(|leader| leader.meter().count_copy(bytes));
                self.0.rest(env.now(), bytes, purpose).await;
                let read = move || export.bundle.read(file, offset, bytes);
                self.0.offload_for(purpose, read).await.ok().map(Bytes::from)
            }
            FilesRequest::Check(files) => {
                let export =
                    held().filter(|it| files.iter().all(|file| it.files.contains(file)))?;
                // One by one, so that only a file's own checksums count against it.
                let damage = env
                    .offload(move || files.chunks(1).try_for_each(|it| export.bundle.verify(it)))
                    .await
                    .err()?;
                disk.store.report_damage(damage);
                None
            }
            FilesRequest::Release => exports.lock().remove(&key).and(None),
            FilesRequest::Take(tag, files) => {
                let outcome = self.0.take_files(key, tag, files).await;
                let warn = |error: &_| tracing::warn!(partition = %key.0, %error, "cannot take a restore's files");
                Some(format::encode(&outcome.inspect_err(warn).ok()?).into())
            }
        }
    }

    async fn export(
        &self,
        key @ (partition, _): Transfer,
        offered: Offered,
    ) -> storage::Result<ExportReply> {
        let (cluster, store, owner) = (&self.0, self.0.disk.store.clone(), Owner(partition.0));
        let (me, leads) =
            (cluster.network.me(), cluster.ask(move |host| host.leads(partition)).await);
        // CHECKSUM-2. It leads only if no other can.
        let is_shunned = move |checks: Checks| !leads && checks.accused().contains(&me);
        let export = cluster.env.offload(move || match View::at_rest(partition, &*store)? {
            None => Ok(Err(ExportReply::Unable)),
            Some(view) if !offered.is_met_by(view.state.applied) => Ok(Err(ExportReply::Behind)),
            Some(view) if Checks::read(&view).ok().is_none_or(is_shunned) => {
                Ok(Err(ExportReply::Unable))
            }
            Some(view) => {
                let has_room =
                    |it: storage::Room| it.spare_bytes > view.state.stored_bytes() as i64;
                let export = match store.export(owner)? {
                    None if offered.needs_files() && store.room().is_none_or(has_room) => {
                        Export::of_rows(&*store, owner)?
                    }
                    export => export,
                };
                storage::Result::Ok(export.ok_or(ExportReply::Unable))
            }
        });
        Ok(export.await?.map_or_else(
            |refusal| refusal,
            |export| {
                let files = export.files.clone();
                cluster.files.exports.lock().insert(key, (export.into(), cluster.env.now()));
                ExportReply::Files(files)
            },
        ))
    }
}

#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error("no replica sends its files")]
    NoSender,
    #[error("the sender cannot read its files")]
    Unread,
    #[error("the files are no longer wanted")]
    Unwanted,
    #[error("the disk has no room for them")]
    NoRoom,
    #[error(transparent)]
    Disk(#[from] storage::Error),
}

/// The copy of one replica, through all attempts.
struct Taker {
    cluster: Arc<Cluster>,
    partition: PartitionId,
    bundle: Arc<dyn Bundle>,
    verified: BTreeSet<FileId>,
    /// Those of its own replica, which need only be verified. They are links, and must not be written.
    own: BTreeSet<FileId>,
    /// The last.
    sender: Option<NodeId>,
    /// It is asked last, since its files were damaged or unreadable.
    doubted: Option<NodeId>,
    /// Of files that no snapshot wants.
    fixed_purpose: Option<Purpose>,
}

impl Cluster {
    /// A repair waits neither for idle processors nor behind the steps of a split.
    async fn offload_for<T: Send + 'static>(
        &self,
        purpose: Purpose,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match purpose {
            Purpose::Move => self.env.offload_bulk(job).await,
            Purpose::Repair => self.env.offload(job).await,
        }
    }

    /// A disk that is nearly full keeps none that is idle, and a purge waits for those of its partitions.
    pub(crate) fn expire_exports(self: &Arc<Self>, now: Moment) {
        let is_full = self.room().is_some_and(|it| it.is_exhausted);
        let idle_max = if is_full { RETRY } else { EXPORT_IDLE_MAX };
        let mut exports = self.files.exports.lock();
        exports.retain(|_, (_, used_at)| now - *used_at < idle_max);
        let (partitions, cluster) = (Vec::from_iter(exports.keys().map(|it| it.0)), self.clone());
        if !partitions.is_empty() {
            self.env.spawn(async move {
                let dropped = cluster.dropped(partitions).await;
                cluster.files.exports.lock().retain(|key, _| !dropped.contains(&key.0));
            });
        }
    }

    /// Unless that is under way.
    pub(crate) fn copy_files(self: &Arc<Self>, partition: PartitionId) {
        if !self.files.copying.lock().insert(partition) {
            return;
        }
        let cluster = self.clone();
        self.env.spawn(async move {
            match Taker::new(cluster.clone(), partition).await {
                Ok(taker) => taker.run().await,
                Err(error) => tracing::warn!(%partition, %error, "cannot copy a replica's files"),
            }
            cluster.files.copying.lock().remove(&partition);
        });
    }
}

impl Taker {
    async fn new(cluster: Arc<Cluster>, partition: PartitionId) -> storage::Result<Taker> {
        let store = cluster.disk.store.clone();
        // Its own files only save it work.
        let begin = move || match store.export(Owner(partition.0)) {
            Ok(Some(Export { bundle, files })) => {
                Ok((bundle, files.iter().map(|it| it.id).collect()))
            }
            _ => store.new_bundle(Owner(partition.0)).map(|bundle| (bundle, BTreeSet::new())),
        };
        let (bundle, own) = cluster.env.offload(begin).await?;
        let (verified, sender, doubted, fixed_purpose) = Default::default();
        Ok(Taker { cluster, partition, bundle, verified, own, sender, doubted, fixed_purpose })
    }

    async fn run(mut self) {
        let (env, partition) = (self.cluster.env.clone(), self.partition);
        let mut kept_until = env.now() + UNWANTED_MAX;
        loop {
            match self.wanted().await {
                None if env.now() >= kept_until => break,
                None if !self.cluster.dropped(vec![partition]).await.is_empty() => break,
                None => {}
                Some(wanted) => {
                    let outcome = self.attempt(wanted).await;
                    kept_until =
                        env.now() + outcome.as_ref().map_or(UNWANTED_MAX, |()| Duration::ZERO);
                    match outcome {
                        Err(Interruption::Disk(error)) => {
                            tracing::warn!(%partition, %error, "a copy of files is interrupted");
                        }
                        outcome => {
                            tracing::debug!(%partition, ?outcome, "a copy of files has ended")
                        }
                    }
                }
            }
            env.sleep(RETRY).await;
        }
        if let Some(sender) = self.sender {
            self.call(sender, FilesRequest::Release).await;
        }
    }

    async fn wanted(&self) -> Option<FilesWanted> {
        let partition = self.partition;
        self.cluster.ask(move |host| host.files_wanted(partition)).await
    }

    async fn call(&self, node: NodeId, request: FilesRequest) -> Option<Bytes> {
        let request = format::encode(&(self.partition, request)).into();
        self.cluster.network.call(node, ServiceId::Files, request).await.ok()
    }

    async fn attempt(&mut self, wanted: FilesWanted) -> Result<(), Interruption> {
        let (env, began) = (self.cluster.env.clone(), self.cluster.env.now());
        let (sender, files) = self.find_sender(&wanted).await.ok_or(Interruption::NoSender)?;
        self.sender = Some(sender);
        let listed = BTreeSet::from_iter(files.iter().map(|it| it.id));
        self.verified.retain(|it| listed.contains(it));
        self.own.retain(|it| listed.contains(it));
        let (bundle, kept) = (self.bundle.clone(), Vec::from_iter(&self.verified | &self.own));
        env.offload(move || bundle.retain(&kept)).await?;

        let lacking =
            Vec::from_iter(files.iter().filter(|it| !self.verified.contains(&it.id)).cloned());
        let (mut verified, bytes) = (
            Vec::new(),
            lacking.iter().filter(|it| !self.own.contains(&it.id)).map(|it| it.bytes).sum::<u64>(),
        );
        let outcome = self.fetch_all(sender, lacking, wanted.purpose, &mut verified).await;
        self.verified.extend(verified);
        if let Err(Interruption::Disk(storage::Error::Damaged(_)) | Interruption::Unread) = outcome
        {
            (self.doubted, self.own) = (Some(sender), BTreeSet::new());
        }
        outcome?;
        if self.wanted().await.is_none_or(|it| it.offered != wanted.offered) {
            return Err(Interruption::Unwanted);
        }
        let (bundle, partition) = (self.bundle.clone(), self.partition);
        let files = env.offload(move || CopiedFiles::open(partition, &*bundle, &files)).await;
        if let Err(storage::Error::Damaged(_)) = files {
            (self.doubted, self.own, self.verified) =
                (Some(sender), BTreeSet::new(), BTreeSet::new());
        }
        let files = files?.ok_or(Interruption::NoSender)?.into();
        self.cluster.tell(Event::Files { partition, files });
        tracing::info!(%partition, %sender, bytes, took = ?(env.now() - began), "a replica's files are copied");
        Ok(())
    }

    /// The last sender has most in common with what is here. Otherwise a follower has less to do than the leader.
    async fn find_sender(&self, wanted: &FilesWanted) -> Option<(NodeId, Vec<StoreFile>)> {
        let (env, mut nodes) = (&self.cluster.env, wanted.senders.clone());
        nodes.sort_by_key(|&it| (Some(it) == self.doubted, Some(it) != self.sender));
        let deadline = env.now() + FOLLOWER_PATIENCE;
        for node in nodes {
            while let Some(reply) = self.call(node, FilesRequest::Export(wanted.offered)).await {
                match format::decode(&reply) {
                    Ok(ExportReply::Files(files)) => return Some((node, files)),
                    Ok(ExportReply::Behind) if env.now() < deadline => env.sleep(TICK).await,
                    _ => break,
                }
            }
        }
        None
    }

    /// Some are verified while the next are fetched.
    async fn fetch_all(
        &self,
        sender: NodeId,
        files: Vec<StoreFile>,
        purpose: Purpose,
        verified: &mut Vec<FileId>,
    ) -> Result<(), Interruption> {
        let fetched = stream::iter(files).map(|it| self.fetch(sender, it)).buffered(2).boxed();
        let groups = fetched.try_chunks(FILES_PER_CHECK).map_err(|it| it.1);
        let mut checked =
            pin!(groups.map_ok(|it| self.verify(sender, it, purpose)).try_buffered(2).boxed());
        while let Some(files) = checked.try_next().await? {
            verified.extend(files.iter().map(|it| it.id));
        }
        Ok(())
    }

    async fn verify(
        &self,
        sender: NodeId,
        files: Vec<StoreFile>,
        purpose: Purpose,
    ) -> Result<Vec<StoreFile>, Interruption> {
        let (bundle, copies) = (self.bundle.clone(), files.clone());
        let outcome = self.cluster.offload_for(purpose, move || bundle.verify(&copies)).await;
        if let Err(storage::Error::Damaged(_)) = outcome {
            self.call(sender, FilesRequest::Check(files.clone())).await;
        }
        Ok(outcome.map(|()| files)?)
    }

    async fn fetch(&self, sender: NodeId, file: StoreFile) -> Result<StoreFile, Interruption> {
        if self.own.contains(&file.id) {
            return Ok(file);
        }
        let purpose = match self.fixed_purpose {
            Some(purpose) => purpose,
            None => self.wanted().await.ok_or(Interruption::Unwanted)?.purpose,
        };
        let (mut offset, id, file_bytes) = (0, file.id, file.bytes);
        let pieces = std::iter::from_fn(move || {
            let bytes = self.cluster.pace.burst_bytes().min(PIECE_BYTES_MAX) as u64;
            let end = file_bytes.min(offset + bytes);
            Some(std::mem::replace(&mut offset, end)..end).filter(|it| !it.is_empty())
        });
        let fetch = move |it| self.fetch_piece(sender, id, it, purpose);
        let pieces = stream::iter(pieces).map(fetch).buffer_unordered(FILE_PIECES_MAX).boxed();
        pieces.try_collect::<()>().await.map(|()| file)
    }

    async fn fetch_piece(
        &self,
        sender: NodeId,
        file: FileId,
        std::ops::Range { start: offset, end }: std::ops::Range<u64>,
        purpose: Purpose,
    ) -> Result<(), Interruption> {
        let (cluster, bytes) = (&self.cluster, (end - offset) as usize);
        if let Some(room) = cluster.room().filter(|it| it.is_short()) {
            cluster.tell(Event::ShortOfRoomForFiles { partition: self.partition });
            room.suffices_for_sorted_files().then_some(()).ok_or(Interruption::NoRoom)?;
        }
        cluster.rest(cluster.env.now(), bytes, purpose).await;
        let _turn = cluster.files.pieces.acquire().await;
        let request =
            FilesRequest::Read { file, offset, bytes, is_repair: purpose == Purpose::Repair };
        let piece = self.call(sender, request).await.ok_or(Interruption::NoSender)?;
        let piece = Some(piece).filter(|it| it.len() == bytes).ok_or(Interruption::Unread)?;
        let bundle = self.bundle.clone();
        Ok(cluster.offload_for(purpose, move || bundle.write(file, offset, &piece)).await?)
    }
}
