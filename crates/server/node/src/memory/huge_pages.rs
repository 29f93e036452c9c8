//! Puts a busy node's heap on transparent huge pages, and takes it off them again. See `journal/huge-pages.md`.
//!
//! A transaction touches hundreds of small blocks, on as many pages, so it misses the TLB all the time. But
//! a worker that faults a huge page in can stall for milliseconds, and handing any freed page back splits one.
//! So the heap grows by ordinary pages, and a thread of its own *collapses* each stretch of 2 MiB that is mostly
//! in memory (`MADV_COLLAPSE`, Linux 6.1). Meanwhile the allocator keeps freed pages for longer.
//!
//! Once the node is quiet or short of memory, those go back, and the huge pages are split. From Linux 6.12, that
//! also frees what a collapse filled in and nobody has used.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::ptr::{null_mut, without_provenance_mut};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rookery_transaction::LatencyCounter;

use crate::memory::heap;
use crate::process;

const PAGE_BYTES: usize = 4 << 10;
const HUGE_BYTES: usize = 2 << 20;
const PAGES: usize = HUGE_BYTES / PAGE_BYTES;
const RESIDENT_PAGES_MIN: usize = PAGES / 2;
const MADV_COLLAPSE: c_int = 25;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_TRANSACTIONS_PER_SECOND: f64 = 1000.0;
/// So that a mere burst changes nothing.
const BUSY_AFTER: Duration = Duration::from_secs(2);
const QUIET_AFTER: Duration = Duration::from_secs(30);
const BUSY_DECAY: Duration = Duration::from_secs(600);
/// Huge pages take some 50 MiB more, which a smaller node cannot spare.
const MEMORY_BYTES_MIN: u64 = 1536 << 20;
/// Of the node's memory. Up to the first it begins, and beyond the second it gives up.
const RESIDENT_PERCENT: std::ops::Range<u64> = 65..80;
/// A collapse holds up whoever touches its stretch, so there is a pause of this many times as long.
const PAUSE_PER_COLLAPSE: u32 = 7;
/// A stretch that was split and has been filled again looks like a huge page, so each is collapsed again.
const RECOLLAPSE_AFTER: Duration = Duration::from_secs(120);
/// For stretches that have filled since.
const SEARCH_INTERVAL: Duration = Duration::from_secs(4);

pub fn start(commits: Arc<LatencyCounter>, memory_bytes: u64) -> io::Result<()> {
    // A collapse does not heed this setting by itself.
    let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if memory_bytes < MEMORY_BYTES_MIN
        || !setting.is_ok_and(|it| !it.contains("[never]"))
        || rustix::param::page_size() != PAGE_BYTES
    {
        return Ok(());
    }
    let tend = move || {
        let (mut demand, mut pages) = (Demand::default(), None);
        let (mut reviewed_at, mut counted) = (Instant::now(), 0);
        loop {
            thread::sleep(REVIEW_INTERVAL.saturating_sub(reviewed_at.elapsed()));
            let (now, count) = (Instant::now(), commits.read().transactions());
            demand.note(now - reviewed_at, count - counted);
            (reviewed_at, counted) = (now, count);
            let percent = || process::resident_bytes().unwrap_or(0) * 100 / memory_bytes;
            if demand.wants_huge_pages(pages.is_some(), percent) {
                pages.get_or_insert_with(HugePages::begin).tend(now);
            } else {
                pages = None;
            }
        }
    };
    thread::Builder::new().name("rookery-pages".into()).spawn(tend).map(drop)
}

#[derive(Default)]
struct Demand {
    busy_for: Duration,
    /// Until the node counts as quiet.
    time_left: Duration,
}

impl Demand {
    fn note(&mut self, period: Duration, transactions: u64) {
        let is_busy = transactions as f64 >= BUSY_TRANSACTIONS_PER_SECOND * period.as_secs_f64();
        self.busy_for = if is_busy { self.busy_for + period } else { Duration::ZERO };
        self.time_left = match self.busy_for >= BUSY_AFTER {
            true => QUIET_AFTER,
            false => self.time_left.saturating_sub(period),
        };
    }

    fn wants_huge_pages(&self, has_them: bool, resident_percent: impl FnOnce() -> u64) -> bool {
        let percent_max = if has_them { RESIDENT_PERCENT.end } else { RESIDENT_PERCENT.start };
        !self.time_left.is_zero() && resident_percent() <= percent_max
    }
}

/// Dropping it splits them.
struct HugePages {
    /// The start of each stretch that was collapsed, and when it last was.
    collapsed: BTreeMap<usize, Instant>,
    search_at: Option<Instant>,
}

impl HugePages {
    fn begin() -> HugePages {
        heap::keep_freed_pages_for(BUSY_DECAY);
        HugePages { collapsed: BTreeMap::new(), search_at: None }
    }

    /// Returns by about the next review.
    fn tend(&mut self, now: Instant) {
        if self.search_at.is_none_or(|it| now >= it) {
            let (maps, until) = (fs::read_to_string("/proc/self/maps"), now + REVIEW_INTERVAL);
            self.collapse(heap_stretches(&maps.unwrap_or_default()), until);
            self.search_at = (Instant::now() < until).then_some(now + SEARCH_INTERVAL);
        }
    }

    fn collapse(&mut self, stretches: Vec<usize>, until: Instant) {
        for start in stretches.into_iter().take_while(|_| Instant::now() < until) {
            let is_recent =
                self.collapsed.get(&start).is_some_and(|it| it.elapsed() < RECOLLAPSE_AFTER);
            if !is_recent && resident_pages(start) >= RESIDENT_PAGES_MIN {
                let began = Instant::now();
                touch_a_free_huge_page();
                advise(start, HUGE_BYTES, MADV_COLLAPSE);
                self.collapsed.insert(start, began);
                thread::sleep(REVIEW_INTERVAL.min(began.elapsed() * PAUSE_PER_COLLAPSE));
            }
        }
    }
}

impl Drop for HugePages {
    fn drop(&mut self) {
        // Advice about part of a huge page splits it.
        let halves = self.collapsed.keys().flat_map(|&start| [start, start + HUGE_BYTES / 2]);
        halves.for_each(|start| advise(start, HUGE_BYTES / 2, libc::MADV_COLD));
        heap::keep_freed_pages_for(heap::USUAL_DECAY);
        // The allocator's own thread may sleep on for as long as it had meant to.
        heap::return_freed_pages();
    }
}

/// Of all memory that is private and no file's. The highest come first, since Linux maps downward, and
/// what was allocated first is used most.
fn heap_stretches(maps: &str) -> Vec<usize> {
    let stretches = |line: &str| {
        let [range, "rw-p", _, _, "0"] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        Some((start?.div_ceil(HUGE_BYTES)..end? / HUGE_BYTES).map(|it| it * HUGE_BYTES))
    };
    maps.lines().filter_map(stretches).flatten().rev().collect()
}

fn resident_pages(start: usize) -> usize {
    let mut flags = [0_u8; PAGES];
    // SAFETY: it writes a byte for each page, and only fails where nothing is mapped.
    unsafe { libc::mincore(without_provenance_mut(start), HUGE_BYTES, flags.as_mut_ptr()) };
    flags.iter().filter(|&&flag| flag & 1 == 1).count()
}

/// It may fail, as for want of a free huge page, and then changes nothing.
fn advise(start: usize, bytes: usize, advice: c_int) {
    assert!([MADV_COLLAPSE, libc::MADV_COLD, libc::MADV_HUGEPAGE].contains(&advice));
    // SAFETY: none of these changes what memory holds, whoever has it by now.
    unsafe { libc::madvise(without_provenance_mut(start), bytes, advice) };
}

/// A virtual machine's host may take milliseconds to supply the memory behind one. The next collapse is
/// likely to be given this one, so the wait falls here, where it holds nobody up.
fn touch_a_free_huge_page() {
    let (access, kind) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the mapping is new, and the byte that is written lies within it.
    unsafe {
        let mapping = libc::mmap(null_mut(), 2 * HUGE_BYTES, access, kind, -1, 0);
        if mapping != libc::MAP_FAILED {
            advise(mapping.addr(), 2 * HUGE_BYTES, libc::MADV_HUGEPAGE);
            mapping.map_addr(|it| it.next_multiple_of(HUGE_BYTES)).cast::<u8>().write_volatile(1);
            libc::munmap(mapping, 2 * HUGE_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_is_busy_and_has_room_wants_huge_pages() {
        let (mut demand, mut has_them) = (Demand::default(), false);
        let mut after = |seconds, rate, resident_percent| {
            (0..seconds).for_each(|_| demand.note(Duration::from_secs(1), rate));
            has_them = demand.wants_huge_pages(has_them, || resident_percent);
            has_them
        };
        assert!(!after(100, 500, 10) && !after(1, 50_000, 10) && !after(1, 0, 10));
        assert!(after(2, 5000, 10) && after(20, 0, 10) && !after(10, 0, 10));
        assert!(after(2, 5000, 60) && after(1, 5000, 75) && !after(1, 5000, 85));
        assert!(!after(1, 5000, 75) && after(1, 5000, 60));
    }

    #[test]
    fn only_whole_stretches_of_anonymous_memory_are_listed() {
        let maps = "00200000-00800000 rw-p 00000000 fe:00 77 /usr/bin/rookery
            00801000-00e01000 rw-p 00000000 00:00 0
            01000000-02000000 ---p 00000000 00:00 0
            02000000-03000000 rw-p 00000000 00:00 0 [stack]";
        assert_eq!(heap_stretches(maps), [0xc0_0000, 0xa0_0000]);
    }

    /// Whether the kernel has a huge page to give is not up to the test.
    #[test]
    fn only_what_is_mostly_in_memory_is_collapsed_and_nothing_in_it_changes() {
        let mut block = vec![0_u8; 16 * HUGE_BYTES];
        let offset = block.as_ptr().align_offset(HUGE_BYTES) + HUGE_BYTES;
        let [dense, unused] = [0, 4].map(|it| block.as_ptr().addr() + offset + it * HUGE_BYTES);
        block[offset..][..HUGE_BYTES * 3 / 4].fill(7);
        std::hint::black_box(&mut block);
        // SAFETY: those bytes are this test's, and stay zeros.
        unsafe { libc::madvise(without_provenance_mut(unused), HUGE_BYTES, libc::MADV_DONTNEED) };

        let mut pages = HugePages::begin();
        pages.collapse(vec![unused, dense], Instant::now() + Duration::from_secs(3600));
        assert_eq!(Vec::from_iter(pages.collapsed.keys()), [&dense]);
        drop(pages);
        assert_eq!(block.iter().map(|&it| usize::from(it)).sum::<usize>(), 7 * HUGE_BYTES * 3 / 4);
    }
}
