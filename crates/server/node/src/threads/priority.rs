//! How Linux shares the cores among a node's threads.
//!
//! Since 6.12, a thread that wakes takes the core at once only from one with a longer time slice. The
//! usual slice is from 0.7 to 3 ms, so on a busy node each flush of the log would wait that long for a worker.
//!
//! Weights count only among the threads of one core. If no core is idle, a thread wakes where it last ran, and
//! busy cores are balanced only every 16 ms for each core of the machine. So two workers can share a core for half a
//! second while a demoted thread has the other to itself, unless one of them [moves](move_off). See `journal/pacing-compactions.md`.

use std::time::Duration;

use rustix::process::{Pid, getpriority_process};
use rustix::thread::{gettid, sched_getaffinity, sched_setaffinity};

/// A tenth of a worker's weight. At less, a thread would hold a lock that others wait for too long.
pub const DEMOTED_NICENESS: i32 = 10;
const DEMOTED_SLICE: Duration = Duration::from_millis(4);
const PROMPT_SLICE: Duration = Duration::from_micros(300);

pub fn demote(thread: Pid, niceness: i32) {
    set(thread, niceness, DEMOTED_SLICE);
}

/// For a thread that runs briefly, and that others wait for. It gets no more time, but gets it sooner.
pub fn wake_promptly() {
    set(gettid(), getpriority_process(None).unwrap_or(0), PROMPT_SLICE);
}

/// Whether a thread has less weight than the calling one, and so is meant to wait.
pub fn is_demoted(thread: Pid) -> bool {
    getpriority_process(Some(thread)).ok() > getpriority_process(None).ok()
}

/// Takes the calling thread to a core that is not among these, if it may use one. It is not pinned there.
pub fn move_off(cores: impl Iterator<Item = usize>) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let mut others = allowed;
    cores.for_each(|core| others.unset(core));
    if others.count() > 0 && sched_setaffinity(None, &others).is_ok() {
        _ = sched_setaffinity(None, &allowed);
    }
}

/// If that is not allowed, the thread only competes on equal terms.
#[allow(unsafe_code)]
fn set(thread: Pid, niceness: i32, slice: Duration) {
    // SAFETY: all its fields are numbers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    attributes.size = size_of_val(&attributes) as u32;
    (attributes.sched_policy, attributes.sched_nice) = (libc::SCHED_OTHER as u32, niceness);
    attributes.sched_runtime = slice.as_nanos() as u64;
    let id = thread.as_raw_nonzero().get();
    // SAFETY: it only reads `attributes`, as far as their size says.
    unsafe { libc::syscall(libc::SYS_sched_setattr, id, &raw const attributes, 0) };
}
