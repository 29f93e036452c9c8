//! A few megabytes of rows in one file: a list of pages, compressed with LZ4.

use bytes::Bytes;
use rookery_kv::{IndexId, Pair};
use rookery_runtime::format;
use rookery_transaction::TRANSACTIONS;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::manifest::{Checksum, checksum};

/// Before compression, and give or take a read. A backup holds about six times this in memory.
pub(crate) const CHUNK_BYTES: usize = 8 << 20;
/// What a row takes in memory besides its bytes.
const ROW_OVERHEAD_BYTES: usize = 64;

/// A restore commits whole pages.
const PAGE_BYTES: usize = 256 << 10;

/// Rows of one index.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub index: IndexId,
    rows: Vec<(ByteBuf, ByteBuf)>,
}

/// The same, where it lies in an unpacked chunk.
#[derive(Deserialize)]
pub(crate) struct BorrowedPage<'a> {
    pub index: IndexId,
    #[serde(borrow)]
    pub rows: Vec<(&'a [u8], &'a [u8])>,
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

    pub fn divide(index: IndexId, rows: Vec<Pair>) -> impl Iterator<Item = Page> {
        let mut rows = rows.into_iter();
        std::iter::from_fn(move || {
            let (mut page, mut bytes) = (Page { index, rows: Vec::new() }, 0);
            while bytes < PAGE_BYTES
                && let Some((key, row)) = rows.next()
            {
                bytes += key.len() + row.len() + ROW_OVERHEAD_BYTES;
                page.rows.push((key.into(), row.into()));
            }
            (bytes > 0).then_some(page)
        })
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
        let own = |page: BorrowedPage<'_>| {
            let rows =
                page.rows.into_iter().map(|(key, row)| (ByteBuf::from(key), ByteBuf::from(row)));
            Page { index: page.index, rows: rows.collect() }
        };
        Some(self.decode(&self.decompress(file)?)?.into_iter().map(own).collect())
    }

    pub fn decompress(&self, file: Bytes) -> Option<Vec<u8>> {
        let file = Some(file).filter(|file| checksum(file) == self.checksum)?;
        lz4_flex::decompress_size_prepended(&file).ok()
    }

    pub fn decode<'a>(&self, decompressed: &'a [u8]) -> Option<Vec<BorrowedPage<'a>>> {
        let pages: Vec<BorrowedPage<'_>> = format::decode(decompressed).ok()?;
        let is_sound = pages.len() as u64 == self.pages
            && pages.iter().all(|it| it.index.is_content() || it.index == TRANSACTIONS);
        is_sound.then_some(pages)
    }
}
