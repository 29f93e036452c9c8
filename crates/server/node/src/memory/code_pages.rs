//! The program's own code, which goes on huge pages along with the heap.
//!
//! A transaction runs through about a thousand pages of it. They are the file's, so they can be huge only where
//! addresses and offsets agree to 2 MiB. `scripts/build` links the program so, and nothing is done for any other.
//!
//! Huge pages of a file stay in the kernel's cache, and the next process that runs it is given them whole.
//! That would add tens of megabytes to a small node's resident size, so a node refuses them until it is busy.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::fs;
use std::ops::Range;
use std::ptr::without_provenance_mut;

use super::huge_pages::HUGE_BYTES;
use crate::process;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Code(Range<usize>);

impl Code {
    pub fn of_this_program() -> Code {
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        Code::around((Code::of_this_program as *const ()).addr(), &maps)
    }

    fn around(address: usize, maps: &str) -> Code {
        let code = |line: &str| {
            let [range, "r-xp", offset, _, _, _file, ..] =
                Vec::from_iter(line.split_whitespace())[..]
            else {
                return None;
            };
            let (start, end) = range.split_once('-')?;
            let [start, end, offset] = [start, end, offset].map(|it| usize::from_str_radix(it, 16));
            let range = start.ok()?..end.ok()?;
            let is_aligned = range.start % HUGE_BYTES == offset.ok()? % HUGE_BYTES;
            (is_aligned && range.contains(&address)).then_some(Code(range))
        };
        maps.lines().find_map(code).unwrap_or_default()
    }

    pub fn has(&self, address: usize) -> bool {
        self.0.contains(&address)
    }

    pub fn stretches(&self) -> impl Iterator<Item = usize> + use<> {
        (self.0.start.div_ceil(HUGE_BYTES)..self.0.end / HUGE_BYTES).map(|it| it * HUGE_BYTES)
    }

    pub fn accept_huge_pages(&self) {
        self.advise(libc::MADV_HUGEPAGE);
    }

    /// And gives up those that it has.
    pub fn refuse_huge_pages(&self) {
        self.advise(libc::MADV_NOHUGEPAGE);
        if process::listed_bytes("/proc/self/smaps_rollup", "FilePmdMapped:") > Some(0) {
            self.advise(libc::MADV_DONTNEED);
        }
    }

    fn advise(&self, advice: c_int) {
        // SAFETY: it is a file's, and is never written, so whatever is dropped is read again as it was.
        unsafe { libc::madvise(without_provenance_mut(self.0.start), self.0.len(), advice) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_code_that_lies_in_memory_as_it_does_in_its_file_is_listed() {
        let maps = "00339000-00a01000 r-xp 00139000 fe:00 77 /opt/our rookery
            01339000-01a01000 r-xp 00138000 fe:00 78 /usr/bin/rookery
            02000000-03000000 rw-p 00000000 fe:00 77 /opt/our rookery
            04000000-05000000 r-xp 00000000 00:00 0";
        let stretches = |address| Vec::from_iter(Code::around(address, maps).stretches());
        assert_eq!(stretches(0x34_0000), [0x40_0000, 0x60_0000, 0x80_0000]);
        assert!([0x134_0000, 0x200_0000, 0x400_0000].iter().all(|&it| stretches(it).is_empty()));
    }
}
