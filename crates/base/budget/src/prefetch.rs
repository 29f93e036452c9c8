//! Software prefetching, of the many small blocks that make up a connection or a plan.
//!
//! A busy node has a thousand connections, so each has left the processor's caches by its next message.
//! Found by following pointers, its blocks are fetched one after another. A [`PrefetchList`] has their
//! addresses in one place, so they are fetched at once (Luk and Mowry's history pointers, ASPLOS 1996).
//! See `journal/prefetching.md`.
//!
//! A prefetch is a hint that reads nothing and cannot fault. So a list may outlive what it lists.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const LINE_BYTES: usize = 64;
/// Of one value.
const BYTES_MAX: usize = 12 << 10;
/// A recorded block that is larger is taken for a buffer, of which only the start is used.
const RECORDED_BYTES_MAX: usize = 1 << 10;
const BUFFER_START_BYTES: usize = 128;
/// A recording ends early if so many blocks are live at once.
const RECORDED_BLOCKS_MAX: usize = 192;

/// The cache lines that a value lies in: the number of the first, and in the lowest byte how many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lines(u64);

impl Lines {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Lines {
        Lines::at(value, size_of_val(value))
    }

    /// With its reference counts, which lie just before the value.
    #[inline]
    pub fn of_arc<T: ?Sized>(value: &Arc<T>) -> Lines {
        const COUNTS_BYTES: usize = 2 * size_of::<usize>();
        let counts = Arc::as_ptr(value).wrapping_byte_sub(COUNTS_BYTES);
        Lines::at(counts, COUNTS_BYTES + size_of_val(&**value))
    }

    /// The start of a buffer, though it be empty.
    #[inline]
    pub fn of_buffer(buffer: &[u8]) -> Lines {
        Lines::at(buffer, BUFFER_START_BYTES)
    }

    #[inline]
    pub fn at<T: ?Sized>(start: *const T, bytes: usize) -> Lines {
        let first = start.addr() / LINE_BYTES;
        let end = (start.addr() + bytes.min(BYTES_MAX)).div_ceil(LINE_BYTES);
        Lines(if bytes == 0 { 0 } else { (first as u64) << u8::BITS | (end - first) as u64 })
    }

    /// For what other cores are reading too.
    #[inline]
    pub fn prefetch(self) {
        self.addresses().for_each(hint::<false>);
    }

    /// Takes them from any other core that has them.
    #[inline]
    pub fn prefetch_to_write(self) {
        self.addresses().for_each(hint::<true>);
    }

    #[inline]
    fn addresses(self) -> impl Iterator<Item = usize> {
        let first = (self.0 >> u8::BITS) as usize;
        (first..first + usize::from(self.0 as u8)).map(|line| line * LINE_BYTES)
    }
}

#[inline(always)]
fn hint<const TO_WRITE: bool>(_address: usize) {
    macro_rules! on {
        ($architecture:literal, $to_read:literal, $to_write:literal) => {
            // SAFETY: these instructions change no register and no memory, and never fault.
            #[cfg(target_arch = $architecture)]
            unsafe {
                if TO_WRITE {
                    std::arch::asm!($to_write, in(reg) _address, options(nomem, nostack, preserves_flags));
                } else {
                    std::arch::asm!($to_read, in(reg) _address, options(nomem, nostack, preserves_flags));
                }
            }
        };
    }
    on!("x86_64", "prefetcht0 [{}]", "prefetchw [{}]");
    on!("aarch64", "prfm pldl1keep, [{}]", "prfm pstl1keep, [{}]");
}

/// Up to `N` values. It can be refilled from within the future that it is prefetched for.
pub struct PrefetchList<const N: usize>([AtomicU64; N]);

impl<const N: usize> Default for PrefetchList<N> {
    fn default() -> Self {
        PrefetchList([const { AtomicU64::new(0) }; N])
    }
}

impl<const N: usize> PrefetchList<N> {
    /// Keeps the first that fit.
    pub fn fill(&self, values: impl IntoIterator<Item = Lines>) {
        let mut values = values.into_iter().map(|it| it.0).filter(|&it| it != 0).fuse();
        self.0.iter().for_each(|place| place.store(values.next().unwrap_or(0), Relaxed));
    }

    #[inline(never)]
    pub fn prefetch(&self) {
        self.values().for_each(Lines::prefetch);
    }

    #[inline(never)]
    pub fn prefetch_to_write(&self) {
        self.values().for_each(Lines::prefetch_to_write);
    }

    fn values(&self) -> impl Iterator<Item = Lines> {
        self.0.iter().map(|it| Lines(it.load(Relaxed))).take_while(|it| it.0 != 0)
    }
}

thread_local! {
    static RECORDING: Cell<*mut Recording> = const { Cell::new(null_mut()) };
}

/// The blocks that some work has allocated and not freed. That finds the parts of a structure without
/// knowing its types, which may be a library's.
pub struct Recording {
    /// Addresses and sizes, the oldest first. It never grows, since the allocator adds to it.
    blocks: Vec<(usize, usize)>,
}

impl Default for Recording {
    fn default() -> Recording {
        Recording { blocks: Vec::with_capacity(RECORDED_BLOCKS_MAX) }
    }
}

impl Recording {
    pub fn during<T>(&mut self, work: impl FnOnce() -> T) -> T {
        struct Outer(*mut Recording);
        impl Drop for Outer {
            fn drop(&mut self) {
                RECORDING.set(self.0);
            }
        }
        let _outer = Outer(RECORDING.replace(self));
        work()
    }

    pub fn lines(&self) -> impl Iterator<Item = Lines> {
        self.blocks.iter().map(|&(address, bytes)| {
            let bytes = if bytes > RECORDED_BYTES_MAX { BUFFER_START_BYTES } else { bytes };
            Lines::at(std::ptr::without_provenance::<u8>(address), bytes)
        })
    }
}

/// The allocator calls this with the size of a new block, or with none for one that is freed.
#[inline]
pub(crate) fn note_block(block: *mut u8, bytes: Option<usize>) {
    #[cold]
    fn record(Recording { blocks }: &mut Recording, address: usize, bytes: Option<usize>) {
        match bytes {
            Some(_) if blocks.len() == blocks.capacity() => RECORDING.set(null_mut()),
            Some(bytes) => blocks.push((address, bytes)),
            None => _ = blocks.iter().rposition(|it| it.0 == address).map(|it| blocks.remove(it)),
        }
    }
    // SAFETY: it is set only while `Recording::during` has the recording borrowed on this thread, and leaves it alone.
    if let Some(recording) = unsafe { RECORDING.get().as_mut() } {
        record(recording, block.addr(), bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout, System};

    use super::*;
    use crate::Allocator;

    #[test]
    fn a_value_has_every_line_that_it_touches() {
        let lines = |start, bytes| {
            Vec::from_iter(Lines::at(std::ptr::without_provenance::<u8>(start), bytes).addresses())
        };
        assert_eq!(lines(640, 64), [640]);
        assert_eq!(lines(700, 8), [640, 704]);
        assert_eq!(lines(700, 0), [0; 0]);
        assert_eq!(lines(640, 1 << 30).len(), BYTES_MAX / LINE_BYTES);
    }

    #[test]
    fn a_recording_has_the_blocks_that_outlive_it() {
        let (allocator, layout) = (Allocator(System), Layout::new::<[u64; 4]>());
        let mut recording = Recording::default();
        // SAFETY: each block is freed once, with the layout that it has.
        unsafe {
            let kept = recording.during(|| {
                let (freed, grown) = (allocator.alloc(layout), allocator.alloc(layout));
                allocator.dealloc(freed, layout);
                allocator.realloc(grown, layout, 200)
            });
            assert_eq!(Vec::from_iter(recording.lines()), [Lines::at(kept, 200)]);
            allocator.dealloc(kept, Layout::new::<[u64; 25]>());
        }
    }
}
