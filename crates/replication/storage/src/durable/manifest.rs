//! A look at the store's manifest before RocksDB reads it.
//!
//! RocksDB reports most damage there. But it never returns from a record whose kind is one that only its
//! write-ahead log uses. The file is blocks of records, each with a checksum, a length and a kind.

use std::fs;
use std::path::Path;

use super::damaged;
use crate::Result;

const BLOCK_BYTES: usize = 32 << 10;
/// Padding, a whole record, and the first, middle and last parts of one.
const KIND_MAX: u8 = 4;

/// A file that cannot be read is left to RocksDB, which says why.
pub fn check(store: &Path) -> Result<()> {
    let name = fs::read_to_string(store.join("CURRENT")).unwrap_or_default();
    let name = name.trim_end();
    for mut block in fs::read(store.join(name)).unwrap_or_default().chunks(BLOCK_BYTES) {
        while let Some((&[_, _, _, _, low, high, kind], rest)) = block.split_first_chunk() {
            if kind > KIND_MAX {
                return damaged(format!("in the store: {name} has a record of kind {kind}"));
            }
            block = rest.get(u16::from_le_bytes([low, high]).into()..).unwrap_or_default();
        }
    }
    Ok(())
}
