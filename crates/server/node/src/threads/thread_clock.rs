//! The processor time that a thread has used.
//!
//! Reading it is a system call, too dear for every poll. So a worker notes it at most once a
//! millisecond, between tasks, and it is read again only after a poll that has seemed long.

use std::cell::Cell;
use std::time::Duration;

use rustix::process::Pid;
use rustix::time::{ClockId, clock_gettime};

const NOTE_INTERVAL: Duration = Duration::from_millis(1);
const LONG_POLL: Duration = Duration::from_millis(1);

thread_local! {
    /// When, on the steady clock, and what it was then.
    static NOTED: Cell<Option<(Duration, Duration)>> = const { Cell::new(None) };
}

pub fn note(now: Duration) {
    if NOTED.get().is_none_or(|(at, _)| now >= at + NOTE_INTERVAL) {
        NOTED.set(Some((now, of_this_thread())));
    }
}

/// At most how long this thread ran for, in a poll that has just taken `elapsed`.
#[inline]
pub fn running_time(elapsed: Duration) -> Duration {
    match NOTED.get().filter(|_| elapsed >= LONG_POLL) {
        Some((_, before)) => elapsed.min(of_this_thread().saturating_sub(before)),
        None => elapsed,
    }
}

fn of_this_thread() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Zero if it has ended.
#[allow(unsafe_code)]
pub fn of_thread(id: Pid) -> Duration {
    // Linux's number for the clock of one thread, as `pthread_getcpuclockid` makes it.
    let clock = !id.as_raw_nonzero().get() << 3 | 6;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes to `time` alone, and for a thread that is gone it only fails.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
