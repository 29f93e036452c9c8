//! How far the flushes that have ended reach.
//!
//! RocksDB's wait for a flush of several trees pairs each with another's memtable, so it may end while a flush is
//! still running (TREE-7). Flushes take effect in order, and each has all trees. So one that has ended, and has a
//! write, proves that all earlier writes are durable.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

unsafe extern "C" {
    fn rookery_watch_flushes(
        options: *mut ffi::rocksdb_options_t,
        state: *mut c_void,
        has_flushed: unsafe extern "C" fn(*mut c_void, u64),
        release: unsafe extern "C" fn(*mut c_void),
    );
}

unsafe extern "C" fn has_flushed(state: *mut c_void, sequence: u64) {
    // SAFETY: it is the number below, which is released only after the last call.
    unsafe { &*state.cast::<AtomicU64>() }.fetch_max(sequence, Ordering::Release);
}

unsafe extern "C" fn release(state: *mut c_void) {
    // SAFETY: it came from `Arc::into_raw`, and is released once.
    drop(unsafe { Arc::from_raw(state.cast::<AtomicU64>()) });
}

/// Returns the greatest sequence number that a flush has made durable.
pub fn watch(options: &mut Options) -> Arc<AtomicU64> {
    let sequence = Arc::new(AtomicU64::new(0));
    let state = Arc::into_raw(sequence.clone()).cast_mut().cast();
    // SAFETY: the options are borrowed for the call, and own what it gives them.
    unsafe { rookery_watch_flushes(options.as_raw_ptr(), state, has_flushed, release) };
    sequence
}
