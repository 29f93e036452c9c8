//! Takes a worker's place from a thread that goes on for a tenant without pausing.
//!
//! It needs no help from that thread, which may be in C or in a library. The thread is then said
//! to *overrun*. It finishes its poll at a low priority and ends, while a new one does its other
//! tasks. The tenant's throttle bounds their number. A thread that is stuck in the node's own work
//! is not replaced: such a node had better fall silent, so that its peers go on without it.
//!
//! Low priority alone is not enough for many such threads: one that is preempted inside the allocator
//! keeps its lock until all the others have run. So they take turns, as many at once as there are
//! workers, and the rest are paused at a checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rookery_budget::{Observer, Overrun};
use rustix::process::Pid;

use crate::threads::priority::{self, DEMOTED_NICENESS};
use crate::threads::thread_clock;

/// Of processor time, so that a busy machine takes nobody's place. A statement's turn is shorter.
const POLL_CPU_MAX: Duration = Duration::from_millis(4);
/// While some overrun already, a long poll is likely to be one more of them.
const REPEATED_POLL_CPU_MAX: Duration = Duration::from_millis(1);
/// A thread may also be waiting: for memory, or for a lock that an overrunning one holds.
const POLL_TIME_MAX: Duration = Duration::from_millis(20);
/// A lone one not at once, since it may be about to finish, and take a lock that others wait for.
const DEMOTED_AFTER_CPU: Duration = Duration::from_millis(10);
/// Three more halve a thread's weight, so that many together weigh no more than a few.
const NICENESS_PER_DOUBLING: i32 = 3;
const NICENESS_MAX: i32 = 19;
const TURN: Duration = Duration::from_millis(5);
const OVERRUN_CPU_MAX: Duration = Duration::from_secs(10);
/// For a whole node. Beyond it, a worker is left to its task.
const OVERRUNS_MAX: usize = 256;

/// What the watchdog knows of a worker's thread.
pub struct Thread {
    id: Pid,
    observer: Observer,
    has_ended: AtomicBool,
}

impl Thread {
    pub fn current() -> Arc<Thread> {
        let (id, observer) = (rustix::thread::gettid(), Observer::of_this_thread());
        Arc::new(Thread { id, observer, has_ended: AtomicBool::new(false) })
    }

    pub fn end(&self) {
        self.has_ended.store(true, Relaxed);
    }

    fn cpu_time(&self) -> Duration {
        thread_clock::of_thread(self.id)
    }
}

/// A round that has been seen to last, and the clocks when it first was.
#[derive(Clone, Copy)]
struct Sighting {
    round: u64,
    at: Duration,
    cpu_time: Duration,
}

struct Overrunning {
    thread: Arc<Thread>,
    overrun: Overrun,
    cpu_time_before: Duration,
    niceness: i32,
    is_stopping: bool,
}

pub struct Watchdog {
    /// By worker.
    sightings: Vec<Option<Sighting>>,
    /// The first have their turn, and so have the first of those that are to stop.
    overrunning: VecDeque<Overrunning>,
    turn_ends_at: Duration,
}

impl Watchdog {
    pub fn new(workers: usize) -> Watchdog {
        let (overrunning, turn_ends_at) = Default::default();
        Watchdog { sightings: vec![None; workers], overrunning, turn_ends_at }
    }

    pub fn is_idle(&self) -> bool {
        self.overrunning.is_empty()
    }

    /// Looks at a worker that is held up in `round`. If its thread overruns, it calls `replace`,
    /// which says whether the round was still going on.
    pub fn inspect(
        &mut self,
        (worker, round): (usize, u64),
        thread: Arc<Thread>,
        now: Duration,
        replace: impl FnOnce() -> bool,
    ) {
        let (sighting, cpu_time) = (&mut self.sightings[worker], thread.cpu_time());
        sighting.take_if(|it| it.round != round);
        let first = sighting.get_or_insert(Sighting { round, at: now, cpu_time });
        let cpu_max =
            if self.overrunning.is_empty() { POLL_CPU_MAX } else { REPEATED_POLL_CPU_MAX };
        let is_overdue = cpu_time >= first.cpu_time + cpu_max || now >= first.at + POLL_TIME_MAX;
        if is_overdue
            && self.overrunning.len() < OVERRUNS_MAX
            && let Some(overrun) = thread.observer.overrun()
            && replace()
        {
            let (cpu_time_before, niceness, is_stopping) = (cpu_time, 0, false);
            self.overrunning.push_back(Overrunning {
                thread,
                overrun,
                cpu_time_before,
                niceness,
                is_stopping,
            });
        }
    }

    pub fn attend(&mut self, now: Duration) {
        self.overrunning.retain(|it| !it.thread.has_ended.load(Relaxed));
        let (workers, count) = (self.sightings.len(), self.overrunning.len());
        let is_new_turn = now >= self.turn_ends_at;
        if is_new_turn {
            self.turn_ends_at = now + TURN;
            self.overrunning.rotate_left(workers.min(count));
        }
        let awake = self.overrunning.iter().filter(|it| !it.overrun.is_asleep()).count();
        let doublings = (awake / workers).max(1).ilog2() as i32;
        let demoted = NICENESS_MAX.min(DEMOTED_NICENESS + doublings * NICENESS_PER_DOUBLING);
        let grace = if count == 1 { DEMOTED_AFTER_CPU } else { Duration::ZERO };
        let mut stopping = 0;
        for (place, it) in self.overrunning.iter_mut().enumerate() {
            let has_turn = place < workers || it.is_stopping && stopping < workers;
            stopping += usize::from(it.is_stopping);
            if it.overrun.is_asleep() && !has_turn {
                it.is_stopping |= is_new_turn && it.overrun.attend(now, false, false);
                continue;
            }
            let cpu_time = it.thread.cpu_time().saturating_sub(it.cpu_time_before);
            it.is_stopping = it.overrun.attend(now, cpu_time >= OVERRUN_CPU_MAX, has_turn);
            if cpu_time >= grace && it.niceness < demoted {
                it.niceness = demoted;
                priority::demote(it.thread.id, demoted);
            }
        }
    }
}
