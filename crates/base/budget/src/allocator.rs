//! A global allocator that remembers, for each block, which budget it counts against.
//!
//! The owner is written in a *header*, just before the block. Most of a node's memory has no owner,
//! and should not pay for one. So the inner allocator is always asked for 16-byte alignment, and a
//! block that needs at most 8 has a header exactly if its address is 8 more than a multiple of 16.
//! The few blocks that need more alignment always have one.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;

use crate::current;
use crate::prefetch::note_block;
use crate::slot::Slot;

type Owner = Option<&'static Slot>;

const HEADER_BYTES: usize = 8;
const INNER_ALIGNMENT: usize = 2 * HEADER_BYTES;
/// A smaller block is resized by moving it. The inner allocator would first look its size up, in memory that is cold.
const MOVED_BYTES_MAX: usize = 8 << 10;
const _: () = assert!(size_of::<Owner>() <= HEADER_BYTES);

pub struct Allocator<A>(pub A);

/// How far into its inner block a block begins.
#[inline]
fn offset(layout: Layout, is_owned: bool) -> usize {
    if is_owned || layout.align() > HEADER_BYTES { layout.align().max(HEADER_BYTES) } else { 0 }
}

#[inline]
fn inner_layout(size: usize, align: usize, offset: usize) -> Option<Layout> {
    let size = size.checked_add(offset)?.max(INNER_ALIGNMENT);
    Layout::from_size_align(size, align.max(INNER_ALIGNMENT)).ok()
}

/// Makes a block of an inner one, and charges its owner.
///
/// # Safety
/// `inner` is null, or has the `inner_layout` for `offset`.
#[inline]
unsafe fn issue(inner: *mut u8, layout: Layout, offset: usize, owner: Owner) -> *mut u8 {
    if inner.is_null() || offset == 0 {
        return inner;
    }
    if let Some(owner) = owner {
        current::charge(owner, layout.size() as i64);
    }
    // SAFETY: `offset` is a multiple of 8 and at least 8, so the header is aligned and within.
    unsafe {
        let block = inner.add(offset);
        block.sub(HEADER_BYTES).cast::<Owner>().write(owner);
        block
    }
}

/// A block's offset and owner.
///
/// # Safety
/// `block` came from `issue`, with the alignment of `layout`, and has not been freed.
#[inline]
unsafe fn inspect(block: *mut u8, layout: Layout) -> (usize, Owner) {
    match offset(layout, block.addr() & HEADER_BYTES != 0) {
        0 => (0, None),
        // SAFETY: `issue` has written a header for every block that has an offset.
        offset => (offset, unsafe { block.sub(HEADER_BYTES).cast::<Owner>().read() }),
    }
}

impl<A> Allocator<A> {
    /// `allocate` must return null or a block of the layout that it is given.
    #[inline]
    unsafe fn make(layout: Layout, allocate: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
        let owner = current::slot();
        let offset = offset(layout, owner.is_some());
        let inner = inner_layout(layout.size(), layout.align(), offset);
        // SAFETY: as `allocate` promises.
        let block = unsafe { issue(inner.map_or(null_mut(), allocate), layout, offset, owner) };
        note_block(block, Some(layout.size()));
        block
    }
}

// SAFETY: a block lies within an inner one, at a multiple of its alignment. `inspect` finds that
// offset again, so the inner allocator always gets back the pointer and the layout that it gave.
// Charging neither allocates nor unwinds.
//
// Inlined, these would be copied into everything that drops a value, and fill the instruction cache.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Allocator<A> {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::make(layout, |inner| self.0.alloc(inner)) }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::make(layout, |inner| self.0.alloc_zeroed(inner)) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        note_block(block, None);
        unsafe {
            let (offset, owner) = inspect(block, layout);
            let inner = inner_layout(layout.size(), layout.align(), offset).unwrap_unchecked();
            self.0.dealloc(block.sub(offset), inner);
            if let Some(owner) = owner {
                current::charge(owner, -(layout.size() as i64));
            }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            let resized = Layout::from_size_align_unchecked(size, layout.align());
            let (offset, former) = inspect(block, layout);
            let owner = current::slot().or(former);
            let lacks_header = offset == 0 && owner.is_some();
            let is_as_if_new = current::slot().is_some() || former.is_none();
            if lacks_header || size <= MOVED_BYTES_MAX && is_as_if_new {
                let moved = self.alloc(resized);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                return moved;
            }
            let old = inner_layout(layout.size(), layout.align(), offset).unwrap_unchecked();
            let Some(new) = inner_layout(size, layout.align(), offset) else { return null_mut() };
            note_block(block, None);
            let inner = self.0.realloc(block.sub(offset), old, new.size());
            if let Some(former) = former.filter(|_| !inner.is_null()) {
                current::charge(former, -(layout.size() as i64));
            }
            issue(inner, resized, offset, owner)
        }
    }
}
