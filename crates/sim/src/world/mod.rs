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
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;

pub use dice::Dice;
pub use network::{Weather, Wires};
pub use process::Process;

/// What one poll costs, so that a task which only yields cannot stop the clock.
const POLL_TIME: Duration = Duration::from_micros(1);
const PREEMPTION_ODDS: u32 = 200;
const PREEMPTION_MAX: Duration = Duration::from_millis(20);

pub struct World {
    pub dice: Dice,
    schedule: Mutex<Schedule>,
}

#[derive(Default)]
struct Schedule {
    now: Duration,
    /// Numbers tasks and timers.
    serial: u64,
    tasks: BTreeMap<u64, Arc<Task>>,
    ready: Vec<Arc<Task>>,
    /// Ready, but their process is paused.
    parked: Vec<Arc<Task>>,
    timers: BTreeMap<(Duration, u64), Waker>,
    running: Option<Arc<Process>>,
    fingerprint: u64,
}

struct Task {
    serial: u64,
    world: Weak<World>,
    process: Arc<Process>,
    queued: AtomicBool,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Ordering::Relaxed)
            && let Some(world) = self.world.upgrade()
        {
            world.schedule.lock().ready.push(self);
        }
    }
}

impl World {
    pub fn new(seed: u64) -> Arc<World> {
        Arc::new(World { dice: Dice::new(seed), schedule: Mutex::default() })
    }

    pub fn now(&self) -> Duration {
        self.schedule.lock().now
    }

    /// A digest of which task ran when. Two runs that differ at all differ in it.
    pub fn fingerprint(&self) -> u64 {
        self.schedule.lock().fingerprint
    }

    /// The process whose task is being polled.
    pub fn running(&self) -> Option<Arc<Process>> {
        self.schedule.lock().running.clone()
    }

    pub fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        let mut schedule = self.schedule.lock();
        schedule.serial += 1;
        Sleep { world: self.clone(), key: (schedule.now.saturating_add(duration), schedule.serial) }
    }

    /// Runs the world until `main`, a task of `process`, is done.
    pub fn block_on<T: Send + 'static>(
        &self,
        process: &Arc<Process>,
        main: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut result = process.run(main);
        loop {
            self.step();
            if let Ok(result) = result.try_recv() {
                return result;
            }
        }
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

    fn step(&self) {
        while let Some(waker) = self.next_due() {
            waker.wake();
        }
        let Some(task) = self.next_ready() else { return };
        let Some(mut future) = task.future.lock().take() else { return };
        let waker = Waker::from(task.clone());
        if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            *task.future.lock() = Some(future);
        } else {
            self.schedule.lock().tasks.remove(&task.serial);
        }
    }

    /// A timer that has run out, after waiting for one if there is nothing else to do.
    fn next_due(&self) -> Option<Waker> {
        let schedule = &mut *self.schedule.lock();
        let timer = schedule.timers.first_entry()?;
        if schedule.ready.is_empty() {
            schedule.now = schedule.now.max(timer.key().0);
        }
        (timer.key().0 <= schedule.now).then(|| timer.remove())
    }

    fn next_ready(&self) -> Option<Arc<Task>> {
        let schedule = &mut *self.schedule.lock();
        assert!(!schedule.ready.is_empty(), "every task waits, and no timer is set");
        let task = schedule.ready.swap_remove(self.dice.below(schedule.ready.len()));
        if task.process.is_paused() {
            schedule.parked.push(task);
            return None;
        }
        task.queued.store(false, Ordering::Relaxed);
        if self.dice.one_in(PREEMPTION_ODDS) {
            schedule.serial += 1;
            let until = schedule.now + self.dice.spread(POLL_TIME..PREEMPTION_MAX);
            schedule.timers.insert((until, schedule.serial), task.into());
            return None;
        }
        schedule.now += POLL_TIME;
        schedule.running = Some(task.process.clone());
        let event = task.serial ^ (schedule.now.as_micros() as u64).rotate_left(32);
        schedule.fingerprint =
            (schedule.fingerprint.rotate_left(5) ^ event).wrapping_mul(0x0100_0000_01b3);
        Some(task)
    }

    fn spawn(self: &Arc<Self>, process: Arc<Process>, future: BoxFuture<'static, ()>) {
        let mut schedule = self.schedule.lock();
        schedule.serial += 1;
        let task = Arc::new(Task {
            serial: schedule.serial,
            world: Arc::downgrade(self),
            process,
            queued: AtomicBool::new(true),
            future: Mutex::new(Some(future)),
        });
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
            let future = task.future.lock().take();
            drop(future);
        }
    }
}

pub struct Sleep {
    world: Arc<World>,
    key: (Duration, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut schedule = self.world.schedule.lock();
        if schedule.now >= self.key.0 {
            return Poll::Ready(());
        }
        schedule.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let waker = self.world.schedule.lock().timers.remove(&self.key);
        drop(waker);
    }
}
