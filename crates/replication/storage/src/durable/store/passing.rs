//! Lets a scan that may keep nothing in the cache leave its first blocks there for a moment.
//!
//! A short range that was preloaded is read again at once, and would otherwise wait for the disk's threads a second time.
//! RocksDB keeps all that a read fetches or none of it. So its cache is wrapped (`bindings.cc`), and asks the reading
//! thread about each block. See `journal/lasting-rate.md`.

#![allow(unsafe_code)]

use std::cell::Cell;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

/// Passing blocks take this part of the cache at most.
const CACHE_BYTES_PER_PASSING_BYTE: usize = 16;
/// Of one scan. It is enough for a short range in each file that may have some of it.
const PASSING_BLOCKS_MAX: usize = 16;

/// As in `bindings.cc`.
#[repr(u8)]
enum Stay {
    Lasting,
    /// It gives way to later ones of its kind, and so they displace no others.
    Passing,
    Refused,
}

thread_local! {
    /// While this thread reads in passing.
    static BLOCKS_LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

unsafe extern "C" {
    fn rookery_guard_cache(
        options: *mut ffi::rocksdb_options_t,
        judge: extern "C" fn() -> Stay,
        cache_bytes_per_passing_byte: usize,
    );
}

extern "C" fn judge() -> Stay {
    match BLOCKS_LEFT.replace(BLOCKS_LEFT.get().map(|left| left.saturating_sub(1))) {
        None => Stay::Lasting,
        Some(1..) => Stay::Passing,
        Some(0) => Stay::Refused,
    }
}

/// Call it once the options have their cache.
pub fn guard_cache(options: &mut Options) {
    // SAFETY: the options are borrowed for the call, and own what it gives them.
    unsafe { rookery_guard_cache(options.as_raw_ptr(), judge, CACHE_BYTES_PER_PASSING_BYTE) }
}

/// Until it is dropped, no block that this thread offers the cache lasts. It has what applied before, since scans can nest.
pub struct InPassing(Option<usize>);

impl InPassing {
    pub fn begin() -> InPassing {
        InPassing(BLOCKS_LEFT.replace(Some(PASSING_BLOCKS_MAX)))
    }
}

impl Drop for InPassing {
    fn drop(&mut self) {
        BLOCKS_LEFT.set(self.0);
    }
}
