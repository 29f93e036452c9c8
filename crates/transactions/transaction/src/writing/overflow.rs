//! Keeps the large cells of a large row out of line, in pieces.
//!
//! All tenants share a node's log, its links and its store, and wait behind each entry and each
//! value. A row of 100 MB would hold them up for seconds, and be in memory several times over on
//! every replica. Pieces are instead ordinary small rows of the index's *overflow index*, so they
//! are staged, paced, rolled back and copied with a replica as any others are.
//!
//! OVERFLOW-1. In place of such a cell a row has a *pointer*: a NULL cell, and a second cell of the
//!             same column that holds the length. A patch of that column replaces both.
//! OVERFLOW-2. Pieces are written with their row, under its lock, and read in the same view. They
//!             have no locks of their own.
//! OVERFLOW-3. No statement sees a pointer or a piece. A backup and a move copy both as they are stored.
//! OVERFLOW-4. Writers of different columns do not wait for each other, but those that make a large row
//!             larger do, or together they could take it far past its limit.
//! OVERFLOW-5. A move sends a piece wherever it sends its row.

use rookery_kv::{self as kv, Access, ColumnId, IndexId, IndexSize, Sees, cells};
use rookery_multiraft::State;

use crate::LocalTransaction;
use crate::locks::LockRequest;
use crate::reading::read::{Batch, Reader};
use crate::writing::buffer::{Layer, Pending};

/// A write that leaves a larger row has its cells put out of line, all but the small ones.
pub(crate) const INLINE_ROW_BYTES_MAX: usize = 256 << 10;
const SMALL_CELL_BYTES_MAX: usize = 4 << 10;
/// This is a disk format.
const PIECE_BYTES: usize = 128 << 10;
const PIECES_BETWEEN_YIELDS: usize = 4;

fn piece_key(key: &[u8], column: ColumnId, number: usize) -> Vec<u8> {
    [key, &column.0.to_be_bytes(), &(number as u32).to_be_bytes()].concat()
}

pub fn row_key_of_piece(piece_key: &[u8]) -> &[u8] {
    &piece_key[..piece_key.len() - size_of::<ColumnId>() - size_of::<u32>()]
}

/// Whether any row of `index` may have a pointer.
fn has_overflow(state: &State, layers: &[Layer], index: IndexId) -> bool {
    let overflow = index.overflow();
    state.sizes.contains_key(&overflow) || layers.iter().any(|layer| layer.writes_to(overflow))
}

fn push_pointer(row: &mut Vec<u8>, column: ColumnId, length: usize) {
    cells::push(row, (column, None));
    cells::push(row, (column, Some(&(length as u64).to_le_bytes())));
}

/// What a stored row adds to its index's size. A piece's bytes count with its row's, and it only makes the
/// overflow index known.
pub fn size_of_stored(index: IndexId, key: &[u8], row: &[u8]) -> IndexSize {
    let bytes = || key.len() + assembled_bytes(row).unwrap_or(row.len());
    IndexSize { rows: 1, bytes: if index.is_overflow() { 0 } else { bytes() as i64 } }
}

/// The bytes in the cells of a row, stored or assembled, that `patch` leaves alone.
fn unpatched_bytes(row: &[u8], patch: &[u8]) -> usize {
    let patched = Vec::from_iter(cells::iter(patch).map(|(column, _)| column));
    let (mut bytes, mut cells) = (0, cells::iter(row).peekable());
    while let Some((column, inline)) = cells.next() {
        let pointer = cells.next_if(|next| next.0 == column).and_then(|next| next.1?.first_chunk());
        let pointed = pointer.map(|&length| u64::from_le_bytes(length) as usize);
        if patched.binary_search(&column).is_err() {
            bytes += pointed.or(inline.map(<[u8]>::len)).unwrap_or(0);
        }
    }
    bytes
}

impl LocalTransaction {
    /// OVERFLOW-4. Returns by how much the columns outside `patch` have grown since `old` was read.
    pub(crate) async fn lock_growth(
        &mut self,
        index: IndexId,
        key: &[u8],
        old: &[u8],
        patch: &[u8],
    ) -> kv::Result<isize> {
        self.staging.await_index(index).await?;
        let view = self.take(LockRequest::key(index.overflow(), key, Access::EXCLUSIVE)).await?;
        let row = self.reader(&view, Sees::Everything).get_inline(index, key).await?;
        let bytes = |row: &[u8]| unpatched_bytes(row, patch) as isize;
        Ok(row.map_or(0, |row| bytes(&row) - bytes(old)))
    }

    /// Writes the pieces for `write`, which takes `old` to a row of `new_bytes`, and deletes those
    /// that it leaves unused. Returns what to write in the row's own place.
    pub(crate) async fn write_overflow(
        &mut self,
        (index, key): (IndexId, &[u8]),
        old: &[u8],
        write: Pending,
        new_bytes: usize,
    ) -> kv::Result<Pending> {
        // A leader that has handed over does not hear of an index's first large value.
        if has_overflow(&self.state, &self.buffer.layers, index) || !self.venue().is_here() {
            let is_replaced = |column: ColumnId| match &write {
                Pending::Patch(patch) => cells::iter(patch).any(|cell| cell.0 == column),
                Pending::Put(_) | Pending::Delete => true,
            };
            // `old` does not say which of these were out of line, and a needless delete is harmless.
            for (column, bytes) in large_cells(old).filter(|cell| is_replaced(cell.0)) {
                for number in 0..bytes.len().div_ceil(PIECE_BYTES) {
                    self.write_piece(index, piece_key(key, column, number), Pending::Delete)
                        .await?;
                }
            }
        }
        Ok(match write {
            _ if new_bytes <= INLINE_ROW_BYTES_MAX => write,
            Pending::Put(row) => Pending::Put(self.put_out_of_line(index, key, &row).await?),
            Pending::Patch(patch) => {
                Pending::Patch(self.put_out_of_line(index, key, &patch).await?)
            }
            Pending::Delete => write,
        })
    }

    async fn put_out_of_line(
        &mut self,
        index: IndexId,
        key: &[u8],
        row: &[u8],
    ) -> kv::Result<Vec<u8>> {
        let mut inline = Vec::new();
        for (column, bytes) in cells::iter(row) {
            let Some(bytes) = bytes.filter(|bytes| bytes.len() > SMALL_CELL_BYTES_MAX) else {
                cells::push(&mut inline, (column, bytes));
                continue;
            };
            // Its bytes count with the row's. This only makes the overflow index known.
            self.buffer.statement().grow(index.overflow(), IndexSize { rows: 1, bytes: 0 });
            for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
                let piece = Pending::Put(cells::single(piece));
                self.write_piece(index, piece_key(key, column, number), piece).await?;
            }
            push_pointer(&mut inline, column, bytes.len());
        }
        Ok(inline)
    }

    pub(crate) async fn write_piece(
        &mut self,
        index: IndexId,
        key: Vec<u8>,
        write: Pending,
    ) -> kv::Result<()> {
        self.buffer.statement().write(index.overflow(), key, write);
        self.keep_within_memory().await
    }
}

/// Whether [`LocalTransaction::write_overflow`] can have anything to do.
pub(crate) fn may_overflow(index: IndexId, old: &[u8], new_bytes: usize) -> bool {
    (old.len() > SMALL_CELL_BYTES_MAX || new_bytes > INLINE_ROW_BYTES_MAX)
        && index.live() >= IndexId::FIRST_USER
}

/// The length that a row has once it is assembled, if it has a pointer.
pub(crate) fn assembled_bytes(row: &[u8]) -> Option<usize> {
    let (mut bytes, mut has_pointer) = (0, false);
    let (mut header, mut cells) = (Vec::new(), cells::iter(row).peekable());
    while let Some((column, inline)) = cells.next() {
        let pointer = cells.next_if(|next| next.0 == column).and_then(|next| next.1?.first_chunk());
        let pointed = pointer.map(|&length| u64::from_le_bytes(length) as usize);
        let length = pointed.or(inline.map(<[u8]>::len));
        header.clear();
        cells::push_header(&mut header, column, length);
        bytes += header.len() + length.unwrap_or(0);
        has_pointer |= pointer.is_some();
    }
    has_pointer.then_some(bytes)
}

fn large_cells(row: &[u8]) -> impl Iterator<Item = (ColumnId, &[u8])> {
    let cells = cells::iter(row).filter_map(|(column, bytes)| Some((column, bytes?)));
    cells.filter(|(_, bytes)| bytes.len() > SMALL_CELL_BYTES_MAX)
}

impl Reader<'_> {
    pub fn has_overflow(&self, index: IndexId) -> bool {
        has_overflow(&self.view.state, self.layers, index)
            || crate::transfer::forwarding::is_remote(self.view)
    }

    /// Makes the first rows of `batch` whole, and cuts it short once they are large.
    pub async fn assemble_batch(&self, index: IndexId, mut batch: Batch) -> kv::Result<Batch> {
        let mut bytes = 0;
        for position in 0..batch.rows.len() {
            if bytes > INLINE_ROW_BYTES_MAX {
                batch.rows.truncate(position);
                return Ok(Batch::new(batch.rows, false));
            }
            let (key, row) = &mut batch.rows[position];
            *row = self.assemble(index, key, row).await?;
            bytes += row.len();
        }
        Ok(batch)
    }

    /// `row`, with the cells in place of its pointers.
    pub async fn assemble(&self, index: IndexId, key: &[u8], row: &[u8]) -> kv::Result<Vec<u8>> {
        let (mut whole, mut cells) = (Vec::new(), cells::iter(row).peekable());
        while let Some((column, bytes)) = cells.next() {
            let Some((_, pointer)) = cells.next_if(|next| next.0 == column) else {
                cells::push(&mut whole, (column, bytes));
                continue;
            };
            let damaged = || kv::Error::Disk("a large value does not match its pieces".to_owned());
            let length = pointer.and_then(|it| it.try_into().ok()).ok_or_else(damaged)?;
            let length = u64::from_le_bytes(length) as usize;
            cells::push_header(&mut whole, column, Some(length));
            // With room for the cells after it, so that it is not moved again for them.
            whole.reserve_exact(length + row.len());
            let end = whole.len() + length;
            for number in 0..length.div_ceil(PIECE_BYTES) {
                let piece =
                    self.get_inline(index.overflow(), &piece_key(key, column, number)).await?;
                whole.extend_from_slice(cells::first(&piece.ok_or_else(damaged)?));
                if (number + 1).is_multiple_of(PIECES_BETWEEN_YIELDS) {
                    self.leader.env.yield_now().await;
                }
            }
            if whole.len() != end {
                return Err(damaged());
            }
        }
        Ok(whole)
    }
}
