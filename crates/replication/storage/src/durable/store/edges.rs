//! Ends a compaction's files where an index ends.
//!
//! A load appends to several indexes. A file with the end of one and the start of the next would overlap all that the
//! later one has at the levels beneath, and have that rewritten at each. See `journal/bulk-loads.md`.

#![allow(unsafe_code)]

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

use super::trees::Text;

/// Keys that begin with the same so many bytes are of one index, unless those end with ones. Then the name is longer.
pub const NAME_BYTES: usize = 13;
const LONG_NAME_BYTES: usize = 25;
const LONG_NAME_SIGN: [u8; 4] = [0xff; 4];
/// A replica's state differs from its rows within so many. It is written with every batch, so it shares no file with them.
const GENERATION_BYTES: usize = 9;
/// Small indexes share their files.
const FILE_BYTES_MIN: u64 = 512 << 10;

unsafe extern "C" {
    fn rookery_end_files(
        options: *mut ffi::rocksdb_options_t,
        ends_file: Option<unsafe extern "C" fn(Text, Text, u64) -> bool>,
    );
}

fn index_of(key: &[u8]) -> &[u8] {
    let first = |bytes: usize| &key[..bytes.min(key.len())];
    let name = first(NAME_BYTES);
    if name.ends_with(&LONG_NAME_SIGN) { first(LONG_NAME_BYTES) } else { name }
}

unsafe extern "C" fn ends_file(last: Text, next: Text, file_bytes: u64) -> bool {
    // SAFETY: both keys last for this call.
    let (last, next) = unsafe { (last.bytes(), next.bytes()) };
    last.first_chunk::<GENERATION_BYTES>() != next.first_chunk()
        || file_bytes >= FILE_BYTES_MIN && index_of(last) != index_of(next)
}

pub fn end_files_with_indexes(options: &mut Options) {
    // SAFETY: the options are borrowed for the call, and own what it gives them.
    unsafe { rookery_end_files(options.as_raw_ptr(), Some(ends_file)) }
}

/// As without it, but that being asked shows a compaction to be past its flush (`listings.rs`).
pub fn end_files_anywhere(options: &mut Options) {
    // SAFETY: likewise.
    unsafe { rookery_end_files(options.as_raw_ptr(), None) }
}
