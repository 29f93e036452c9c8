//! jemalloc's own counts of what this thread has allocated and freed, the C parser's blocks too.

#![allow(unsafe_code)]

use std::ffi::CStr;
use std::ptr::null_mut;

thread_local! {
    static COUNTERS: [*const u64; 2] = [c"thread.allocatedp", c"thread.deallocatedp"].map(find);
}

fn find(name: &CStr) -> *const u64 {
    let (mut counter, mut size) = (std::ptr::null::<u64>(), size_of::<*const u64>());
    let place = (&raw mut counter).cast();
    // SAFETY: both of these names yield one pointer.
    let status =
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), place, &raw mut size, null_mut(), 0) };
    assert_eq!(status, 0);
    counter
}

#[inline]
pub fn net_bytes() -> i64 {
    // SAFETY: the counters live as long as the thread, which alone writes them.
    COUNTERS.with(|[allocated, freed]| unsafe {
        allocated.read_volatile().wrapping_sub(freed.read_volatile()) as i64
    })
}
