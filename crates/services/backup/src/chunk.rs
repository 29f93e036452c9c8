//! A few megabytes of rows in one file: a list of pages, compressed with LZ4.

use bytes::Bytes;
use rookery_kv::{IndexId, Pair};
use rookery_runtime::format;
use rookery_transaction::TRANSACTIONS;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::manifest::{Checksum, checksum};

/// Before compression, and give or take a page. A backup holds about three times this in memory.
pub(crate) const CHUNK_BYTES: usize = 8 << 20;
/// What a row takes in memory besides its bytes.
const ROW_OVERHEAD_BYTES: usize = 64;

/// Rows of one index, as one read gave them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub index: IndexId,
    rows: Vec<(ByteBuf, ByteBuf)>,
}

/// What the manifest says of a chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Whose rows they are, among the manifest's parts. `None` for those that every partition has.
    pub part: Option<usize>,
    pub pages: u64,
    pub bytes: u64,
    pub checksum: Checksum,
}

impl Page {
    pub fn new(index: IndexId, rows: Vec<Pair>) -> Page {
        Page { index, rows: rows.into_iter().map(|(key, row)| (key.into(), row.into())).collect() }
    }

    pub fn size_bytes(&self) -> usize {
        self.rows.iter().map(|(key, row)| key.len() + row.len() + ROW_OVERHEAD_BYTES).sum()
    }

    pub fn into_rows(self) -> (IndexId, Vec<Pair>) {
        let rows = self.rows.into_iter().map(|(key, row)| (key.into_vec(), row.into_vec()));
        (self.index, rows.collect())
    }
}

impl Chunk {
    pub fn name(number: usize) -> String {
        format!("{number:06}.rows")
    }

    /// This and [`Chunk::unpack`] compute for some tens of milliseconds.
    pub fn pack(part: Option<usize>, pages: Vec<Page>) -> (Chunk, Bytes) {
        let file = lz4_flex::compress_prepend_size(&format::encode(&pages));
        let (pages, bytes) = (pages.len() as u64, file.len() as u64);
        (Chunk { part, pages, bytes, checksum: checksum(&file) }, file.into())
    }

    /// Earlier builds wrote a row whole, however large.
    pub fn is_oversized(&self, file: Option<&[u8]>) -> bool {
        let unpacked = file.and_then(|file| lz4_flex::block::uncompressed_size(file).ok());
        unpacked.map_or(self.bytes as usize, |(bytes, _)| bytes) > 2 * CHUNK_BYTES
    }

    /// `None` if the file is not the one that was packed (K2).
    pub fn unpack(&self, file: Bytes) -> Option<Vec<Page>> {
        let file = Some(file).filter(|file| checksum(file) == self.checksum)?;
        let encoded = lz4_flex::decompress_size_prepended(&file).ok()?;
        drop(file);
        let pages: Vec<Page> = format::decode(&encoded).ok()?;
        let is_sound = pages.len() as u64 == self.pages
            && pages.iter().all(|it| it.index.is_content() || it.index == TRANSACTIONS);
        is_sound.then_some(pages)
    }
}
