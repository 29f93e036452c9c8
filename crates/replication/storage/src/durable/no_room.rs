//! A compaction that runs out of room.
//!
//! It has changed nothing. But RocksDB would remember it, and refuse every later one that is not far smaller
//! than the free space, though one that only drops rows writes nothing. So it is made to forget. The bindings
//! have no listeners, so this uses the C interface.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_void};
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

/// Of RocksDB's `BackgroundErrorReason`.
const COMPACTION: u32 = 1;

/// Returns a flag that is raised each time.
pub fn forget_failures(options: &mut Options) -> Arc<AtomicBool> {
    let has_failed = Arc::new(AtomicBool::new(false));
    let state = Arc::into_raw(has_failed.clone()).cast_mut().cast();
    // SAFETY: the options take the listener over, and that frees its state once, after its last call.
    unsafe {
        let listener = ffi::rocksdb_eventlistener_create(
            state,
            Some(free),
            Some(ignore_of_db),
            Some(ignore_of_db),
            Some(ignore_of_db),
            Some(ignore_of_db),
            Some(ignore),
            Some(ignore),
            Some(ignore_of_db),
            Some(on_failure),
            Some(ignore),
            Some(ignore),
        );
        ffi::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
    }
    has_failed
}

unsafe extern "C" fn on_failure(
    state: *mut c_void,
    work: u32,
    status: *mut ffi::rocksdb_status_ptr_t,
) {
    let mut text = null_mut();
    // SAFETY: `state` is the flag, `status` lasts for this call, and its text is ours to free.
    unsafe {
        ffi::rocksdb_status_ptr_get_error(status, &raw mut text);
        if work == COMPACTION
            && !text.is_null()
            && CStr::from_ptr(text).to_bytes().starts_with(b"IO error: No space left on device")
        {
            ffi::rocksdb_reset_status(status);
            (*state.cast::<AtomicBool>()).store(true, Relaxed);
        }
        ffi::rocksdb_free(text.cast());
    }
}

unsafe extern "C" fn free(state: *mut c_void) {
    // SAFETY: it came from `Arc::into_raw`.
    drop(unsafe { Arc::from_raw(state.cast::<AtomicBool>()) });
}

extern "C" fn ignore<T>(_: *mut c_void, _: *const T) {}

extern "C" fn ignore_of_db<T>(_: *mut c_void, _: *mut ffi::rocksdb_t, _: *const T) {}
