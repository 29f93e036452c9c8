//! Settling the end of the log's files, for which no seal vouches, before the engine reads them.
//!
//! The engine checks the entries of a file's last batch alone, but a loss of power can tear any that
//! was not synced. A torn copy would then replace its sound original. And after a sync has failed,
//! the kernel still shows bytes that it will never write, unless they are written again.
//!
//! A file is a header and batches. A batch begins with its length and that of its first part, which
//! holds the entries and ends with their CRC-32. The engine itself checks the second part.

use std::fs;
use std::io::{Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{FileSystem, Handle, Permission};

use super::seal::{Extents, FileId};
use super::unreadable;
use crate::Result;

const FILE_HEADER_BYTES: usize = 69;
const BATCH_HEADER_BYTES: usize = 16;

/// Cuts each queue off at its first torn batch beyond `sealed`, and makes the rest durable.
pub fn settle<F: FileSystem>(directory: &Path, sealed: &Extents, file_system: &F) -> Result<()> {
    let files = FileId::list(directory)?;
    for (queue, extent) in sealed.iter().enumerate() {
        let unsealed = files.iter().filter(|it| it.queue == queue && it.number >= extent.last_file);
        for file in unsealed.rev() {
            let path = directory.join(file.name());
            let bytes = fs::read(&path).map_err(unreadable)?;
            let start = if file.number == extent.last_file { extent.last_file_bytes } else { 0 };
            let Some(end) = sound_end(&bytes, start as usize) else { break };
            let handle = Arc::new(file_system.open(&path, Permission::ReadWrite)?);
            handle.truncate(end)?;
            let mut writer = file_system.new_writer(handle.clone())?;
            writer.seek(SeekFrom::Start(start))?;
            writer.write_all(&bytes[start as usize..end])?;
            handle.sync()?;
            // Only a batch in this file shows that the one before it was closed.
            if bytes.len() > FILE_HEADER_BYTES {
                break;
            }
        }
    }
    Ok(())
}

/// Where the sound batches from `start` on end. `None` if no batch begins there, which is damage.
fn sound_end(file: &[u8], start: usize) -> Option<usize> {
    let mut at = FILE_HEADER_BYTES.min(file.len());
    while at < start {
        at = Some(at + batch(&file[at..])?.0).filter(|&next| next <= start)?;
    }
    while let Some((bytes, _)) = batch(&file[at..]).filter(|(_, entries)| is_sound(entries)) {
        at += bytes;
    }
    Some(at)
}

/// The length of the batch that `rest` begins with, and its entries.
fn batch(rest: &[u8]) -> Option<(usize, &[u8])> {
    let number = |at: usize| Some(u64::from_be_bytes(*rest.get(at..)?.first_chunk()?) as usize);
    let batch = rest.get(..number(0)? >> 8)?;
    Some((batch.len(), batch.get(BATCH_HEADER_BYTES..number(8)?)?))
}

fn is_sound(entries: &[u8]) -> bool {
    let matches = |(bytes, sum): (&[u8], &[u8; 4])| crc32fast::hash(bytes).to_le_bytes() == *sum;
    entries.is_empty() || entries.split_last_chunk().is_some_and(matches)
}
