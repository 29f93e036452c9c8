//! Restoring the bulk of a large partition as sorted files, which pass neither a log nor a memtable.
//!
//! Chunks are sorted and disjoint, so runs of them become files side by side. The replicas fetch those, and one
//! entry makes them the partition's rows. It also lists the chunks that were left out: the catalog, copied tables
//! and the like. Those follow as commits, as all of a small partition's do. See `journal/restoring-from-files.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rookery_kv::{IndexId, IndexSize};
use rookery_runtime::format::Format;
use rookery_storage::{self as storage, Bundle, Export, StoreFile};
use rookery_transaction::{Leader, RowWriter, size_of_stored_row};

use crate::chunk::{BorrowedPage, Chunk};
use crate::restore::wrong_checksum;
use crate::{Address, Backups, Error, Manifest, Result};

/// On a node. Each holds a packed chunk, and unpacks it once a thread for bulk work is free.
pub(crate) const WRITERS_MAX: usize = 8;
const CHUNKS_PER_FILE: usize = 12;
const SENDING_POLL: Duration = Duration::from_millis(50);

/// What became of a run of chunks.
#[derive(Default)]
struct Written {
    writer: Option<RowWriter>,
    file: Option<StoreFile>,
    sizes: BTreeMap<IndexId, IndexSize>,
    left_out: Vec<usize>,
}

impl Written {
    /// Returns false, having written nothing, if it has more than the stored rows of tables and indexes.
    fn add(
        &mut self,
        pages: &[BorrowedPage<'_>],
        open: impl FnOnce() -> storage::Result<RowWriter>,
    ) -> storage::Result<bool> {
        let mut sizes = self.sizes.clone();
        for page in pages {
            for (key, row) in &page.rows {
                let Some(IndexSize { rows, bytes }) = size_of_stored_row(page.index, key, row)
                else {
                    return Ok(false);
                };
                let size = sizes.entry(page.index).or_default();
                (size.rows, size.bytes) = (size.rows + rows, size.bytes + bytes);
            }
        }
        if pages.iter().all(|it| it.rows.is_empty()) {
            return Ok(false);
        }
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none.insert(open()?),
        };
        for page in pages {
            page.rows.iter().try_for_each(|(key, row)| writer.put(page.index, key, row))?;
        }
        self.sizes = sizes;
        Ok(true)
    }
}

fn disk(error: storage::Error) -> Error {
    Error::Interrupted(error.to_string())
}

impl Backups {
    /// Gives a partition that has nothing yet the bulk of `part`, if that is large. Returns the numbers of the
    /// chunks that it has got so, now or earlier. None of those has rows of an index that is `unused`.
    pub(crate) async fn load_files(
        &self,
        leader: &Arc<Leader>,
        (folder, manifest): (&Address, &Manifest),
        part: usize,
        unused: &BTreeSet<IndexId>,
    ) -> Result<BTreeSet<usize>> {
        let chunks =
            manifest.chunks.iter().cloned().enumerate().filter(|it| it.1.part == Some(part));
        let chunks = Vec::from_iter(chunks);
        // Earlier builds backed temporary tables up.
        if manifest.format >= Format::ELEVEN
            && leader.takes_files().await?
            && let Some(bundle) = self
                .cluster
                .bundle_for(leader.partition(), chunks.iter().map(|it| it.1.bytes).sum())
                .await
        {
            let written = self.write_files(leader, (folder, unused), &chunks, &bundle).await?;
            let files = Vec::from_iter(written.iter().filter_map(|it| it.file.clone()));
            let tag = leader.draw_tag()?;
            // Otherwise commits will do it, or say what is wrong.
            if !files.is_empty()
                && self.cluster.spread_files(leader, tag, Export { bundle, files }).await
            {
                let growth = written.iter().flat_map(|it| it.sizes.clone()).collect();
                let left_out = written.iter().flat_map(|it| it.left_out.clone()).collect();
                leader.load_files(tag, growth, left_out).await?;
                tracing::info!(partition = %leader.partition(), "most of its rows are restored from files");
            }
        }
        let Some(left_out) = leader.left_out_of_files().await? else { return Ok(BTreeSet::new()) };
        Ok(chunks.iter().map(|it| it.0).filter(|it| !left_out.contains(it)).collect())
    }

    /// The followers fetch some while the next are written.
    async fn write_files(
        &self,
        leader: &Leader,
        source: (&Address, &BTreeSet<IndexId>),
        chunks: &[(usize, Chunk)],
        bundle: &Arc<dyn Bundle>,
    ) -> Result<Vec<Written>> {
        let (finished, has_ended) = (Mutex::new(Vec::new()), AtomicBool::new(false));
        let writing = async {
            let write = |chunks: Vec<_>| self.write_file(leader, source, chunks, bundle.clone());
            let runs = Vec::from_iter(chunks.chunks(CHUNKS_PER_FILE).map(<[_]>::to_vec));
            let written = stream::iter(runs).map(write).buffered(WRITERS_MAX);
            let written = written.inspect_ok(|it| finished.lock().extend(it.file.clone())).boxed();
            let outcome = written.try_collect().await;
            has_ended.store(true, Relaxed);
            outcome
        };
        let sending = async {
            let mut sent = 0;
            while !has_ended.load(Relaxed) {
                let files = finished.lock().clone();
                if std::mem::replace(&mut sent, files.len()) == files.len() {
                    self.cluster.env().sleep(SENDING_POLL).await;
                } else {
                    self.cluster
                        .send_files_ahead(leader, Export { bundle: bundle.clone(), files })
                        .await;
                }
            }
        };
        join(writing, sending).await.0
    }

    async fn write_file(
        &self,
        leader: &Leader,
        (folder, unused): (&Address, &BTreeSet<IndexId>),
        chunks: Vec<(usize, Chunk)>,
        bundle: Arc<dyn Bundle>,
    ) -> Result<Written> {
        let (env, partition, mut written) =
            (self.cluster.env(), leader.partition(), Written::default());
        let _turn = self.turns.writer_slots.acquire().await;
        for (number, chunk) in chunks {
            if leader.is_draining() || leader.is_deposed() {
                return Err(Error::Interrupted("its leader is handing over".into()));
            } else if self.cluster.room().is_some_and(|it| it.spare_bytes < 0) {
                return Err(Error::Interrupted("a node's disk is short of room".into()));
            }
            let (began, bytes, bundle) = (env.now(), chunk.bytes as usize, bundle.clone());
            let (file, _turn) = self.download(folder, number, &chunk).await?;
            let unused = unused.clone();
            let add = move || {
                let encoded = chunk.decompress(file)?;
                let pages = chunk.decode(&encoded)?;
                let added =
                    match pages.iter().any(|it| unused.contains(&it.index.without_overflow())) {
                        true => Ok(false),
                        false => written.add(&pages, || RowWriter::new(partition, &*bundle)),
                    };
                Some(added.map(|is_added| {
                    written.left_out.extend((!is_added).then_some(number));
                    written
                }))
            };
            written = env
                .offload_bulk(add)
                .await
                .ok_or_else(|| wrong_checksum(folder, number))?
                .map_err(disk)?;
            self.cluster.rest_after_copying(began, bytes).await;
        }
        let writer = written.writer.take();
        written.file =
            env.offload(move || writer.map(RowWriter::finish).transpose()).await.map_err(disk)?;
        Ok(written)
    }
}
