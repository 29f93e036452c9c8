//! A look at the store's manifest before RocksDB reads it.
//!
//! RocksDB reports most damage there. But it never returns from a record whose kind is one that only its
//! write-ahead log uses. The file is blocks of records, each with a checksum, a length and a kind.
//!
//! It also takes the last records for damage if a power cut has left some of their sectors unwritten. Those are cut
//! off. Should they have been flushed after all, the log finds the store too old, or the store misses a file.
//! By then RocksDB has deleted the files that only they named. So all have a second link until the log has agreed.

use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

use super::{damaged, sync_directory};
use crate::Result;

const BLOCK_BYTES: usize = 32 << 10;
/// Padding, a whole record, and the first, middle and last parts of one.
const KIND_MAX: u8 = 4;
const HEADER_BYTES: usize = 7;
const SECTOR_BYTES: usize = 512;
/// A folder in the store, with all its files as they were before a cut.
const UNCUT: &str = "uncut";
/// The same while it is made or removed.
const PARTLY_UNCUT: &str = "uncut.partly";

/// A file that cannot be read is left to RocksDB, which says why.
pub fn check(store: &Path) -> Result<()> {
    let name = fs::read_to_string(store.join("CURRENT")).unwrap_or_default();
    let name = name.trim_end();
    let mut bytes = fs::read(store.join(name)).unwrap_or_default();
    if let Some(end) = torn_record(&bytes) {
        tracing::warn!(name, "the store's manifest ends in a torn record, which is cut off");
        bytes.truncate(end);
        keep_uncut(store)?;
        let draft = store.join("manifest.cut");
        fs::write(&draft, &bytes)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, store.join(name))?;
        sync_directory(store)?;
    }
    for mut block in bytes.chunks(BLOCK_BYTES) {
        while let Some((&[_, _, _, _, low, high, kind], rest)) = block.split_first_chunk() {
            if kind > KIND_MAX {
                return damaged(format!("in the store: {name} has a record of kind {kind}"));
            }
            block = rest.get(u16::from_le_bytes([low, high]).into()..).unwrap_or_default();
        }
    }
    Ok(())
}

/// Those of a cut that a crash has left undecided stay.
fn keep_uncut(store: &Path) -> io::Result<()> {
    if store.join(UNCUT).try_exists()? {
        return Ok(());
    }
    forget_uncut(store)?;
    let draft = store.join(PARTLY_UNCUT);
    fs::create_dir(&draft)?;
    link_files(store, &draft)?;
    fs::rename(draft, store.join(UNCUT))?;
    sync_directory(store)
}

/// For a store that is closed, and has proved damaged. It can be begun again after a crash.
pub fn undo_cut(store: &Path) -> io::Result<()> {
    let uncut = store.join(UNCUT);
    if uncut.try_exists()? {
        file_names(store)?.iter().try_for_each(|name| fs::remove_file(store.join(name)))?;
        link_files(&uncut, store)?;
    }
    forget_uncut(store)
}

pub fn forget_uncut(store: &Path) -> io::Result<()> {
    let (uncut, draft) = (store.join(UNCUT), store.join(PARTLY_UNCUT));
    if uncut.try_exists()? {
        fs::rename(uncut, &draft)?;
        sync_directory(store)?;
    }
    if draft.try_exists()? { fs::remove_dir_all(draft) } else { Ok(()) }
}

fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    file_names(from)?.iter().try_for_each(|name| fs::hard_link(from.join(name), to.join(name)))?;
    sync_directory(to)
}

fn file_names(folder: &Path) -> io::Result<Vec<OsString>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        names.extend(entry.file_type()?.is_file().then(|| entry.file_name()));
    }
    Ok(names)
}

/// Where the first bad record begins, if some sector from there on is blank.
fn torn_record(bytes: &[u8]) -> Option<usize> {
    let mut at = 0;
    while let Some(end) = sound_record(bytes, at) {
        let next_block = end.next_multiple_of(BLOCK_BYTES);
        at = if next_block - end < HEADER_BYTES { next_block } else { end };
    }
    let rest = bytes.get(at..).filter(|_| at > 0)?;
    let (first, others) = rest.split_at(rest.len().min(SECTOR_BYTES - at % SECTOR_BYTES));
    let is_blank = |part: &[u8]| !part.is_empty() && part.iter().all(|&it| it == 0);
    let is_torn = is_blank(first) || others.chunks(SECTOR_BYTES).any(is_blank);
    is_torn.then_some(at)
}

/// Its end.
fn sound_record(bytes: &[u8], at: usize) -> Option<usize> {
    let &[a, b, c, d, low, high, 1..=KIND_MAX] = bytes.get(at..)?.first_chunk()? else {
        return None;
    };
    let end = at + HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
    let covered = bytes.get(at + HEADER_BYTES - 1..end)?;
    (checksum(covered) == u32::from_le_bytes([a, b, c, d])).then_some(end)
}

/// CRC-32C, masked as RocksDB stores it.
fn checksum(bytes: &[u8]) -> u32 {
    let shift = |sum: u32, _| (sum >> 1) ^ ((sum & 1) * 0x82f6_3b78);
    let sum = !bytes.iter().fold(!0, |sum, &byte| (0..8).fold(sum ^ u32::from(byte), shift));
    sum.rotate_right(15).wrapping_add(0xa282_ead8)
}
