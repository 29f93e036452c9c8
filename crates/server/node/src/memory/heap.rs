//! The process's allocator, jemalloc, and all that a node asks of it. See `journal/allocator.md`.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char};
use std::ptr::null_mut;
use std::time::Duration;

use tikv_jemallocator::Jemalloc;

/// The global allocator of a process that runs a node. Its jemalloc also stands in for `malloc`, so
/// RocksDB uses it too.
pub type Allocator = rookery_budget::Allocator<Jemalloc>;
pub const ALLOCATOR: Allocator = rookery_budget::Allocator(Jemalloc);

/// Freed pages go back to the kernel within this time, even if the node has gone idle since.
pub const USUAL_DECAY: Duration = Duration::from_secs(1);
/// Blocks of over 8 MiB have one more, which keeps no freed pages.
const ARENAS: u32 = 8;

/// jemalloc reads its options here, before `main`. They repeat the two constants above.
#[used]
#[unsafe(export_name = "malloc_conf")]
// SAFETY: the literal is never freed.
static OPTIONS: &c_char = unsafe {
    &*c"background_thread:true,max_background_threads:1,dirty_decay_ms:1000,muzzy_decay_ms:0,narenas:8".as_ptr()
};

/// For a worker, which frees a batch's blocks and soon wants as many again. A thread's cache is otherwise
/// emptied into its arena beyond twenty of the larger ones.
pub fn cache_more_blocks() {
    // SAFETY: this setting is a pointer to a string.
    unsafe { set(c"thread.tcache.ncached_max.write", c"1-512:1000|513-14336:100".as_ptr()) };
}

pub fn keep_freed_pages_for(decay: Duration) {
    for arena in 0..ARENAS {
        let name = CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("it has no zero");
        // SAFETY: this setting is an `ssize_t`.
        unsafe { set(&name, decay.as_millis() as isize) };
    }
}

pub fn return_freed_pages() {
    // The number stands for all arenas.
    let command = c"arena.4096.purge".as_ptr();
    // SAFETY: this command neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(command, null_mut(), null_mut(), null_mut(), 0) };
}

/// # Safety
/// `T` is the type of that setting.
unsafe fn set<T>(name: &CStr, mut value: T) {
    let (value, bytes) = ((&raw mut value).cast(), size_of::<T>());
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value, bytes) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get<T: Default>(name: &CStr) -> T {
        let (mut value, mut bytes) = (T::default(), size_of::<T>());
        let place = (&raw mut value).cast();
        // SAFETY: it writes no more than `bytes`, and any will do for a number.
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), place, &raw mut bytes, null_mut(), 0) };
        value
    }

    #[test]
    fn the_options_are_in_the_binary() {
        assert_eq!(get::<u32>(c"opt.narenas"), ARENAS);
        assert_eq!(get::<isize>(c"opt.dirty_decay_ms"), USUAL_DECAY.as_millis() as isize);
    }
}
