//! A look at the store's manifest before RocksDB reads it.
//!
//! RocksDB reports most damage there. But it never returns from a record whose kind is one that only its
//! write-ahead log uses. The file is blocks of records, each with a checksum, a length and a kind.
//!
//! It also takes the last records for damage if a power cut has left some of their sectors unwritten. Those are cut
//! off. Should they have been flushed after all, the log finds the store too old, or the store misses a file.
//! By then RocksDB has deleted the files that only they named. So all have a second link until the log has agreed.

use std::ffi::OsString;
use std::fs;
use std::io::{self, Read};
use std::path::Path;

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

/// Of the one that is in use.
pub fn name(store: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(store.join("CURRENT"))?.trim_end().to_owned())
}

/// One at a time, since an earlier build let the file grow to a gigabyte.
fn blocks(file: &Path) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let mut file = fs::File::open(file).ok();
    std::iter::from_fn(move || {
        let mut block = Vec::with_capacity(BLOCK_BYTES);
        let read = file.as_mut()?.take(BLOCK_BYTES as u64).read_to_end(&mut block);
        file.take_if(|_| read.is_err());
        read.map(|bytes| (bytes > 0).then_some(block)).transpose()
    })
}

/// A file that cannot be read is left to RocksDB, which says why.
pub fn check(store: &Path) -> Result<()> {
    let name = name(store).unwrap_or_default();
    let path = store.join(&name);
    if let Ok(Some(end)) = torn_record(&path) {
        tracing::warn!(name, "the store's manifest ends in a torn record, which is cut off");
        keep_uncut(store)?;
        let draft = store.join("manifest.cut");
        let mut cut = fs::File::create(&draft)?;
        io::copy(&mut fs::File::open(&path)?.take(end as u64), &mut cut)?;
        cut.sync_all()?;
        fs::rename(draft, &path)?;
        sync_directory(store)?;
    }
    for block in blocks(&path).flatten() {
        let mut block = &block[..];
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
fn torn_record(file: &Path) -> io::Result<Option<usize>> {
    let is_blank = |part: &[u8]| !part.is_empty() && part.iter().all(|&it| it == 0);
    let mut first_bad = None;
    for (number, block) in blocks(file).enumerate() {
        let (block, mut at) = (block?, 0);
        if first_bad.is_none() {
            while let Some(end) = sound_record(&block, at) {
                at = end;
            }
            if BLOCK_BYTES - at < HEADER_BYTES {
                continue;
            }
            first_bad = Some(number * BLOCK_BYTES + at);
        }
        let rest = &block[at..];
        let (first, others) = rest.split_at(rest.len().min(SECTOR_BYTES - at % SECTOR_BYTES));
        if is_blank(first) || others.chunks(SECTOR_BYTES).any(is_blank) {
            return Ok(first_bad.filter(|&it| it > 0));
        }
    }
    Ok(None)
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
