//! One thread, one source of chance, and a clock that jumps to whatever is due next.
//!
//! Everything that happens is a task of some [`Process`]: a node's own tasks, its disk jobs, and
//! the messages on their way to it. So pausing a process is not polling its tasks, and crashing it
//! is dropping them. The next task to run is drawn at random from those that are ready, and now and
//! then one is held back for a moment, as a preempted thread would be.
//!
//! It leaves out races inside one poll: code between two awaits always runs as a unit.

mod dice;
mod network;
mod process;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::task::ArcWake;
use parking_lot::Mutex;
use rookery_budget::Budget;

pub use dice::Dice;
pub use network::{SEEDS, Weather, Wires};
pub use process::{Effort, Process};

/// What one poll costs, so that a task which only yields cannot stop the clock.
const POLL_MICROS: u64 = 1;
const PREEMPTION_ODDS: u32 = 200;
const PREEMPTION: std::ops::Range<Duration> = Duration::from_micros(1)..Duration::from_millis(20);
/// Ten times as many as the busiest runs take. More is a task that spins.
const POLLS_MAX: u64 = 40_000_000;

pub struct World {
    pub dice: Dice,
    /// So many polls share the time of one.
    processors: u64,
    /// No task is held back, and the clocks of new processes run true, so that delays can be counted.
    is_punctual: AtomicBool,
    now_micros: AtomicU64,
    /// Numbers tasks and timers.
    serial: AtomicU64,
    schedule: Mutex<Schedule>,
    /// Otherwise the nodes contain none.
    expects_panics: AtomicBool,
    fault: Mutex<fn(&Budget)>,
    /// Counts down to that fault, unless it is zero.
    readings_to_fault: AtomicU64,
}

/// When it is due, and its serial number.
type TimerKey = (u64, u64);

#[derive(Default)]
struct Schedule {
    tasks: BTreeMap<u64, Arc<Task>>,
    ready: Vec<Arc<Task>>,
    /// Ready, but their process is paused.
    parked: Vec<Arc<Task>>,
    timers: BTreeMap<TimerKey, Timer>,
    /// The serial number of the task that is being polled.
    running: u64,
    polls: u64,
    fingerprint: u64,
}

enum Timer {
    Wake(Waker),
    Call(Box<dyn FnOnce() + Send>),
}

enum Turn {
    Timer(Timer),
    Task(Arc<Task>),
    Passed,
}

struct Task {
    serial: u64,

    process: Arc<Process>,
    queued: AtomicBool,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl ArcWake for Task {
    fn wake_by_ref(task: &Arc<Self>) {
        if !task.queued.load(Relaxed) {
            task.queued.store(true, Relaxed);
            let world = &task.process.world;
            world.schedule.lock().ready.push(task.clone());
        }
    }
}

/// `SEED_OFFSET=N` tells every story under other seeds than its own.
fn seed_offset() -> u64 {
    std::env::var("SEED_OFFSET").map_or(0, |offset| offset.parse().expect("a number"))
}

impl World {
    pub fn new(seed: u64) -> Arc<World> {
        World::with_processors(seed, 1)
    }

    pub fn with_processors(seed: u64, processors: u64) -> Arc<World> {
        let (is_punctual, now_micros, serial, schedule) = Default::default();
        Arc::new(World {
            dice: Dice::new(seed.wrapping_add(seed_offset())),
            processors,
            is_punctual,
            now_micros,
            serial,
            schedule,
            expects_panics: AtomicBool::new(false),
            fault: Mutex::new(|_| {}),
            readings_to_fault: AtomicU64::new(0),
        })
    }

    #[cfg(test)]
    pub fn expect_panics(&self) {
        self.expects_panics.store(true, Relaxed);
    }

    /// Has `fault` befall a tenant's work when it reads a clock for this time, not counting where a
    /// panic would have to end its node.
    #[cfg(test)]
    pub fn strike_at(&self, reading: u64, fault: fn(&Budget)) {
        *self.fault.lock() = fault;
        self.readings_to_fault.store(reading, Relaxed);
    }

    /// Says whether it was still to come.
    #[cfg(test)]
    pub fn cancel_strike(&self) -> bool {
        self.readings_to_fault.swap(0, Relaxed) > 0
    }

    fn note_reading(&self) {
        if self.readings_to_fault.load(Relaxed) > 0
            && let Some(budget) = Budget::current()
            && !rookery_runtime::panic::is_changing_shared_state()
            && self.readings_to_fault.fetch_sub(1, Relaxed) == 1
        {
            let fault = *self.fault.lock();
            fault(&budget);
        }
    }

    #[cfg(test)]
    pub fn make_punctual(&self) {
        self.is_punctual.store(true, Relaxed);
    }

    pub fn now(&self) -> Duration {
        Duration::from_micros(self.now_micros.load(Relaxed))
    }

    /// A digest of which task ran when. Two runs that differ at all differ in it.
    pub fn fingerprint(&self) -> u64 {
        self.schedule.lock().fingerprint
    }

    /// The process whose task is being polled.
    pub fn running(&self) -> Option<Arc<Process>> {
        let schedule = self.schedule.lock();
        Some(schedule.tasks.get(&schedule.running)?.process.clone())
    }

    pub fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        Sleep { world: self.clone(), key: self.timer_key(duration), set: false }
    }

    /// Like a task that sleeps and then calls `act`, for a fraction of the cost.
    fn after(&self, duration: Duration, act: impl FnOnce() + Send + 'static) {
        let key = self.timer_key(duration + self.preemption().unwrap_or_default());
        self.schedule.lock().timers.insert(key, Timer::Call(Box::new(act)));
    }

    /// Runs the world until `main`, a task of `process`, is done.
    pub fn block_on<T: Send + 'static>(
        &self,
        process: &Arc<Process>,
        main: impl Future<Output = T> + 'static,
    ) -> T {
        let mut result = process.run(main);
        while result.is_empty() {
            self.step(|_| ());
        }
        result.try_recv().expect("it is not empty")
    }

    /// Drops every task. They hold the world, so nothing is freed until this is called.
    pub fn end(&self) {
        loop {
            let task = self.schedule.lock().tasks.first_key_value().map(|(_, task)| task.clone());
            let Some(task) = task else { break };
            task.process.kill();
        }
        let schedule = std::mem::take(&mut *self.schedule.lock());
        drop(schedule);
    }

    /// Polls at most one task, and then shows its process to `look`.
    pub fn step<T>(&self, look: impl FnOnce(&Arc<Process>) -> T) -> Option<T> {
        match self.next_turn() {
            Turn::Timer(Timer::Wake(waker)) => waker.wake(),
            Turn::Timer(Timer::Call(act)) => act(),
            Turn::Passed => {}
            Turn::Task(task) => {
                let mut future = task.future.lock().take()?;
                let waker = futures::task::waker_ref(&task);
                if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
                    *task.future.lock() = Some(future);
                } else {
                    task.queued.store(true, Relaxed);
                    self.schedule.lock().tasks.remove(&task.serial);
                }
                return Some(look(&task.process));
            }
        }
        None
    }

    /// A timer that has run out, or else a task. If there is neither, time passes until there is.
    fn next_turn(&self) -> Turn {
        let (schedule, now) = (&mut *self.schedule.lock(), self.now_micros.load(Relaxed));
        if let Some(timer) = schedule.timers.first_entry()
            && (timer.key().0 <= now || schedule.ready.is_empty())
        {
            self.now_micros.store(now.max(timer.key().0), Relaxed);
            return Turn::Timer(timer.remove());
        }
        assert!(!schedule.ready.is_empty(), "every task waits, and no timer is set");
        let task = schedule.ready.swap_remove(self.dice.below(schedule.ready.len()));
        if task.process.is_paused() {
            schedule.parked.push(task);
            return Turn::Passed;
        }
        task.queued.store(false, Relaxed);
        if let Some(delay) = self.preemption() {
            schedule.timers.insert(self.timer_key(delay), Timer::Wake(futures::task::waker(task)));
            return Turn::Passed;
        }
        if schedule.polls.is_multiple_of(self.processors) {
            self.now_micros.store(now + POLL_MICROS, Relaxed);
        }
        (schedule.running, schedule.polls) = (task.serial, schedule.polls + 1);
        assert!(schedule.polls < POLLS_MAX * self.processors, "no progress: tasks spin");
        let event = task.serial ^ now.rotate_left(32);
        schedule.fingerprint =
            (schedule.fingerprint.rotate_left(5) ^ event).wrapping_mul(0x0100_0000_01b3);
        Turn::Task(task)
    }

    fn is_punctual(&self) -> bool {
        self.is_punctual.load(Relaxed)
    }

    fn preemption(&self) -> Option<Duration> {
        let is_preempted = !self.is_punctual() && self.dice.one_in(PREEMPTION_ODDS);
        is_preempted.then(|| self.dice.spread(PREEMPTION))
    }

    fn next_serial(&self) -> u64 {
        let serial = self.serial.load(Relaxed) + 1;
        self.serial.store(serial, Relaxed);
        serial
    }

    fn timer_key(&self, duration: Duration) -> TimerKey {
        let micros = u64::try_from(duration.as_nanos().div_ceil(1000)).unwrap_or(u64::MAX);
        (self.now_micros.load(Relaxed).saturating_add(micros), self.next_serial())
    }

    fn spawn(&self, process: Arc<Process>, future: BoxFuture<'static, ()>) {
        let task = Arc::new(Task {
            serial: self.next_serial(),

            process,
            queued: AtomicBool::new(true),
            future: Mutex::new(Some(future)),
        });
        let mut schedule = self.schedule.lock();
        schedule.tasks.insert(task.serial, task.clone());
        schedule.ready.push(task);
    }

    fn unpark(&self) {
        let schedule = &mut *self.schedule.lock();
        schedule.ready.append(&mut schedule.parked);
    }

    fn drop_tasks_of(&self, process: &Arc<Process>) {
        let doomed = |_: &u64, task: &mut Arc<Task>| Arc::ptr_eq(&task.process, process);
        let tasks: Vec<_> = self.schedule.lock().tasks.extract_if(.., doomed).collect();
        // Outside the lock, since destructors wake tasks and cancel timers.
        for (_, task) in tasks {
            // It is never queued again, or it would keep the world that it was queued in.
            task.queued.store(true, Relaxed);
            let future = task.future.lock().take();
            drop(future);
        }
    }
}

pub struct Sleep {
    world: Arc<World>,
    key: TimerKey,
    /// Its timer may be in the schedule.
    set: bool,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.world.now_micros.load(Relaxed) >= self.key.0 {
            return Poll::Ready(());
        }
        self.set = true;
        self.world.schedule.lock().timers.insert(self.key, Timer::Wake(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let timer = self.set.then(|| self.world.schedule.lock().timers.remove(&self.key));
        drop(timer);
    }
}
