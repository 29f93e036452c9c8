//! The process's allocator, jemalloc, and all that a node asks of it. See `journal/allocator.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, CString, c_char};
use std::ptr::null_mut;
use std::time::Duration;

use tikv_jemallocator::Jemalloc;

/// The global allocator of a process that runs a node. Its jemalloc also stands in for `malloc`, so
/// RocksDB uses it too.
pub type Allocator = rookery_budget::Allocator<Heap>;
pub const ALLOCATOR: Allocator = rookery_budget::Allocator(Heap);

/// Freed pages go back to the kernel within this time, even if the node has gone idle since.
pub const USUAL_DECAY: Duration = Duration::from_secs(1);
/// Huge blocks have one more.
const ARENAS: u32 = 8;
const HUGE_BYTES_MIN: usize = 8 << 20;

/// jemalloc reads its options here, before `main`. They repeat the two constants above.
#[used]
#[unsafe(export_name = "malloc_conf")]
// SAFETY: the literal is never freed.
static OPTIONS: &c_char = unsafe {
    &*c"background_thread:true,max_background_threads:1,dirty_decay_ms:1000,muzzy_decay_ms:0,narenas:8".as_ptr()
};

/// A block of several times this is moved in such steps. It is a multiple of any size of page.
const MOVE_STEP_BYTES: usize = 4 << 20;

/// jemalloc, but a huge block that grows gives its old pages back as they are copied. No budget counts that
/// second copy, which can be half of a node's memory.
pub struct Heap;

// SAFETY: every block is jemalloc's. Only whole pages within one are given back, once they have been copied.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // One that grows by little may do so often, and mostly in place.
        if layout.size() < 8 * MOVE_STEP_BYTES || size < layout.size() + layout.size() / 4 {
            return unsafe { Jemalloc.realloc(block, layout, size) };
        }
        unsafe {
            let moved = Jemalloc.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                move_in_steps(block, moved, layout.size());
                Jemalloc.dealloc(block, layout);
            }
            moved
        }
    }
}

/// # Safety
/// Both are blocks of at least `bytes`, which is more than a step. What `from` holds afterwards is unspecified.
#[cold]
unsafe fn move_in_steps(from: *mut u8, to: *mut u8, bytes: usize) {
    let mut done = from.addr().next_multiple_of(MOVE_STEP_BYTES) - from.addr();
    unsafe {
        to.copy_from_nonoverlapping(from, done);
        while bytes - done >= MOVE_STEP_BYTES {
            to.add(done).copy_from_nonoverlapping(from.add(done), MOVE_STEP_BYTES);
            libc::madvise(from.add(done).cast(), MOVE_STEP_BYTES, libc::MADV_DONTNEED);
            done += MOVE_STEP_BYTES;
        }
        to.add(done).copy_from_nonoverlapping(from.add(done), bytes - done);
    }
}

/// For a worker, which frees a batch's blocks and soon wants as many again. A thread's cache is otherwise
/// emptied into its arena beyond twenty of the larger ones.
pub fn cache_more_blocks() {
    // SAFETY: this setting is a pointer to a string.
    unsafe { set(c"thread.tcache.ncached_max.write", c"1-512:1000|513-14336:100".as_ptr()) };
}

pub fn keep_freed_pages_for(decay: Duration) {
    (0..ARENAS).for_each(|arena| set_decay(arena, decay));
}

/// A budget is free to spend a block's bytes again at once, so they must have left the process by then.
pub fn keep_no_freed_huge_blocks() {
    let layout = Layout::new::<[u8; HUGE_BYTES_MIN]>();
    // SAFETY: it is freed with its layout. Their arena is made along with the first.
    unsafe { Jemalloc.dealloc(std::hint::black_box(Jemalloc.alloc(layout)), layout) };
    set_decay(ARENAS, Duration::ZERO);
}

fn set_decay(arena: u32, decay: Duration) {
    let name = CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("it has no zero");
    // SAFETY: this setting is an `ssize_t`.
    unsafe { set(&name, decay.as_millis() as isize) };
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
    fn a_huge_block_that_grows_keeps_its_bytes_and_is_never_there_twice() {
        let bytes = Vec::from_iter(1..=251_u8).repeat(150_000);
        let (layout, size) = (Layout::for_value(&bytes[..]), 2 * bytes.len());
        let (mut from, mut to) = (bytes.clone(), vec![0; bytes.len()]);
        // SAFETY: each block has that many bytes, and is freed with its layout.
        unsafe {
            let block = Heap.alloc(layout);
            block.copy_from(bytes.as_ptr(), bytes.len());
            let block = Heap.realloc(block, layout, size);
            assert!(std::slice::from_raw_parts(block, bytes.len()) == bytes);
            Heap.dealloc(block, Layout::array::<u8>(size).unwrap());
            move_in_steps(from.as_mut_ptr(), to.as_mut_ptr(), bytes.len());
        }
        // A page that was given back reads as zeros.
        assert!(to == bytes && from.iter().filter(|&&it| it != 0).count() < 2 * MOVE_STEP_BYTES);
    }

    #[test]
    fn a_huge_block_leaves_the_process_as_it_is_freed() {
        keep_no_freed_huge_blocks();
        let name = CString::new(format!("arena.{ARENAS}.dirty_decay_ms")).unwrap();
        assert_eq!(get::<isize>(&name), 0);
    }

    #[test]
    fn the_options_are_in_the_binary() {
        assert_eq!(get::<u32>(c"opt.narenas"), ARENAS);
        assert_eq!(get::<isize>(c"opt.dirty_decay_ms"), USUAL_DECAY.as_millis() as isize);
    }
}
