//! Runs tasks on as few threads as keep up with them.
//!
//! A statement is a handful of tasks of a few microseconds each. Waking a thread costs more than any
//! of them, and two threads that share light work send half as much with each system call. So a
//! worker goes in *rounds*: it looks at the sockets and timers, and then runs all that this made
//! ready, and all that those tasks wake, by itself. Others are woken only for two reasons:
//!
//! - A round has gone on for [`ROUND_MAX`] with tasks still waiting, or a look has found more than a round will take.
//!   Its worker calls for help.
//! - A worker is held up within one task. The *watch* notices, and calls for it.
//!
//! On a busy node, `batching` lets a worker go on for several rounds before it looks. The
//! watch still times each round, so a heavy task is noticed as soon.
//!
//! A transaction crosses to its followers several times, and each crossing passes the links and the replicas'
//! host at both ends. Those tasks are *urgent*: they run after each look, ahead of all that is queued, and so
//! do the tasks that they wake. They wait for that look so that they serve a whole round's sessions at once.
//! A task that is in a *hurry* has those that it wakes run next too. Or a busy row's lock would pass on only once in a backlog.
//! So does a new connection, by the `express` lane.
//!
//! If a tenant's task holds a worker up for longer still, the `watchdog` gives it a new thread. In a node that
//! is ending of a panic or a crash, any task does. Or the links might never get to warn its peers.
//!
//! A task that is likely to be heavy *defers* itself, and runs again when no other is ready. So a
//! small transaction never queues behind them, and some workers are kept from them altogether. When
//! ordinary tasks never let up, the deferred ones get a round after each [`PRECEDENCE_MAX`].
//!
//! A worker that finds nothing to do waits on the sockets if nobody else is about to look at them,
//! and otherwise sleeps. Sockets and timers are tokio's, in a runtime that has no thread of its own.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};
use std::{io, mem};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use crossbeam_deque::{Injector, Steal, Stealer, Worker};
use crossbeam_utils::CachePadded;
use futures::future::poll_fn;
use futures::task::AtomicWaker;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rookery_budget::STACK_BYTES;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::coop::has_budget_remaining;

use crate::crash::IS_ENDING;
use crate::memory::heap;
use crate::threads::batching::{Batching, LoadMeter, TaskTime};
use crate::threads::priority;
use crate::threads::spares::Spares;
use crate::threads::thread_clock;
use crate::threads::watchdog::{Thread, Watchdog};

/// Several times what it costs to wake a thread.
const ROUND_MAX: Duration = Duration::from_micros(300);
/// Urgent tasks that never let up still leave some of each round to the others.
const URGENT_MAX: Duration = Duration::from_micros(500);
/// So deferred tasks get at least a quarter of each thread.
const PRECEDENCE_MAX: Duration = Duration::from_micros(600);
/// One in so many workers, and at least one of several, is kept from deferred tasks.
const WORKERS_PER_KEPT: usize = 4;
const WATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Each look takes a core from a worker. So the watch looks less often while it finds nothing to do,
/// unless a round has lately outlasted even that interval.
const CALM_WATCH_INTERVAL: Duration = Duration::from_millis(3);
const WARY_PERIOD: Duration = Duration::from_millis(100);
/// How often a worker sees to it that no other is on its core.
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(2);
/// Threads for jobs that block are started as needed, and end after a few idle seconds.
const BLOCKING_THREADS_MAX: usize = 512;

thread_local! {
    static SEAT: Cell<Option<WorkerLocal>> = const { Cell::new(None) };
    static ON_YIELD: Cell<Option<Place>> = const { Cell::new(None) };
    static WAKES_FIRST: Cell<bool> = const { Cell::new(false) };
    static RUNS_URGENT: Cell<bool> = const { Cell::new(false) };
    static HURRIES: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy)]
enum Place {
    Next,
    Deferred,
}

/// Takes effect if the task yields at the end of this poll.
pub fn defer_present_task() {
    ON_YIELD.set(Some(Place::Deferred));
}

/// The same. Whichever of the two is called last holds.
pub fn resume_present_task_next() {
    ON_YIELD.set(Some(Place::Next));
}

/// The ordinary tasks that `work` wakes or spawns run next, on whichever thread it is.
pub fn waking_first<T>(work: impl FnOnce() -> T) -> T {
    let (former, outcome) = (WAKES_FIRST.replace(true), work());
    WAKES_FIRST.set(former);
    outcome
}

pub struct Scheduler {
    reactor: Runtime,
    /// Held by whoever is looking at the sockets.
    looking: Mutex<()>,
    /// Ends a wait on the sockets.
    bell: Arc<AtomicWaker>,
    /// Tasks that were woken by other threads than the workers.
    arrivals: Injector<Runnable>,
    urgent: Injector<Runnable>,
    /// Ordinary tasks that an urgent one has woken, or one in a hurry, and those in the express lane.
    resumed: Injector<Runnable>,
    deferred: Injector<Runnable>,
    desks: Box<[CachePadded<WorkerShared>]>,
    crew: Mutex<WorkerPool>,
    watch: Condvar,
    batching: Batching,
    started: Instant,
}

/// What the others see of a worker.
struct WorkerShared {
    tasks: Stealer<Runnable>,
    /// The other end of `tasks`. It is here so that a new thread can take it over.
    queue: Mutex<Worker<Runnable>>,
    thread: Mutex<Option<Arc<Thread>>>,
    /// Odd while it runs tasks. Whoever makes it even again, its thread or the watch, has the seat.
    round: AtomicU64,
    /// When its round began, or [`RESTING`].
    round_began_nanos: AtomicU64,
    /// The time of all its ordinary rounds.
    busy_nanos: AtomicU64,
    is_in_deferred_round: AtomicBool,
    /// Where its round began.
    core: AtomicUsize,
    call: Condvar,
}

const RESTING: u64 = u64::MAX;

/// What a thread needs to be a worker.
#[derive(Clone, Copy)]
struct WorkerLocal {
    scheduler: &'static Scheduler,
    number: usize,
    /// The desk's, unless another thread has taken over.
    round: u64,
}

#[derive(Default)]
struct WorkerPool {
    /// The workers that neither sleep nor wait on the sockets.
    awake: usize,
    /// The last to lie down is the first to be called, since its cache is the warmest.
    asleep: Vec<usize>,
    is_one_waiting: bool,
    /// Whether a worker has got up since the watch last looked.
    has_stirred: bool,
    is_watch_asleep: bool,
}

impl Scheduler {
    /// It lasts as long as the process.
    pub fn start(workers: usize) -> io::Result<&'static Scheduler> {
        let bell = Arc::new(AtomicWaker::new());
        let ringer = bell.clone();
        let reactor = Builder::new_current_thread()
            .max_blocking_threads(BLOCKING_THREADS_MAX)
            .thread_stack_size(STACK_BYTES)
            .thread_name("rookery-disk")
            .on_thread_start(priority::wake_promptly)
            .on_thread_unpark(move || ringer.wake())
            .enable_all()
            .build()?;
        let desk = |_| {
            let (queue, round_began_nanos) = (Worker::new_fifo(), RESTING.into());
            let (tasks, (thread, round, busy_nanos, is_in_deferred_round, call)) =
                (queue.stealer(), Default::default());
            let queue = Mutex::new(queue);
            CachePadded::new(WorkerShared {
                tasks,
                queue,
                thread,
                round,
                round_began_nanos,
                busy_nanos,
                is_in_deferred_round,
                core: AtomicUsize::new(0),
                call,
            })
        };
        let scheduler: &Scheduler = Box::leak(Box::new(Scheduler {
            reactor,
            looking: Mutex::default(),
            bell,
            arrivals: Injector::new(),
            urgent: Injector::new(),
            resumed: Injector::new(),
            deferred: Injector::new(),
            desks: (0..workers).map(desk).collect(),
            crew: Mutex::new(WorkerPool { awake: workers, ..WorkerPool::default() }),
            watch: Condvar::new(),
            batching: Batching::default(),
            started: Instant::now(),
        }));
        let spares = Spares::start(STACK_BYTES, WorkerLocal::work)?;
        (0..workers).for_each(|number| spares.give(WorkerLocal { scheduler, number, round: 0 }));
        thread::Builder::new()
            .name("rookery-watch".into())
            .spawn(move || scheduler.keep_watch(&spares))?;
        Ok(scheduler)
    }

    pub fn reactor(&self) -> &Handle {
        self.reactor.handle()
    }

    /// The node's steady clock.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// When the steady clock will next show one, that is not too soon.
    pub fn next_multiple_of(&self, period: Duration) -> Instant {
        let nanos = (self.now() + period / 2).as_nanos().next_multiple_of(period.as_nanos());
        self.started + Duration::from_nanos(nanos as u64)
    }

    pub fn hurry(&self) {
        HURRIES.set(true);
    }

    pub fn batching_percent(&self) -> u32 {
        self.batching.packet_percent()
    }

    pub fn spawn(&'static self, task: impl Future<Output = ()> + Send + 'static) {
        let queue = |ready, info: ScheduleInfo| self.queue(ready, info.woken_while_running);
        let (runnable, task) = async_task::spawn(task, WithInfo(queue));
        task.detach();
        // New work takes its turn, whoever brings it.
        let (runs_urgent, hurries) = (RUNS_URGENT.take(), HURRIES.take());
        runnable.schedule();
        RUNS_URGENT.set(runs_urgent);
        HURRIES.set(hurries);
    }

    pub fn spawn_urgently(&'static self, task: impl Future<Output = ()> + Send + 'static) {
        let (runnable, task) = async_task::spawn(task, |ready| {
            self.urgent.push(ready);
            if self.seat().is_none() {
                self.call_unless_attended();
            }
        });
        task.detach();
        runnable.schedule();
    }

    fn seat(&self) -> Option<WorkerLocal> {
        SEAT.get().filter(|seat| std::ptr::eq(seat.scheduler, self) && seat.is_held())
    }

    fn queue(&self, task: Runnable, has_yielded: bool) {
        let place =
            if has_yielded { ON_YIELD.take() } else { WAKES_FIRST.get().then_some(Place::Next) };
        match (self.seat(), place) {
            (Some(_), Some(Place::Deferred)) => self.deferred.push(task),
            (Some(_), Some(Place::Next)) => self.resumed.push(task),
            (Some(_), None) if RUNS_URGENT.get() || HURRIES.get() && !has_yielded => {
                self.resumed.push(task)
            }
            (Some(seat), None) => seat.desk().queue.lock().push(task),
            (None, place) => {
                let is_next = matches!(place, Some(Place::Next));
                if is_next { &self.resumed } else { &self.arrivals }.push(task);
                self.call_unless_attended();
            }
        }
    }

    fn call_unless_attended(&self) {
        let mut crew = self.crew.lock();
        if crew.is_one_waiting || crew.awake == 0 {
            self.call(&mut crew);
        }
    }

    /// Whether any task waits that is for whichever worker comes first.
    fn has_common_tasks(&self) -> bool {
        !(self.arrivals.is_empty() && self.urgent.is_empty() && self.resumed.is_empty())
    }

    /// Gets one more worker up, if one is resting.
    fn call(&self, crew: &mut WorkerPool) -> bool {
        if crew.is_one_waiting {
            self.bell.wake();
        } else if let Some(number) = crew.asleep.pop() {
            self.stir(crew);
            self.desks[number].call.notify_one();
        } else {
            return false;
        }
        true
    }

    fn stir(&self, crew: &mut WorkerPool) {
        (crew.awake, crew.has_stirred) = (crew.awake + 1, true);
        if mem::take(&mut crew.is_watch_asleep) {
            self.watch.notify_one();
        }
    }

    fn keep_watch(&'static self, spares: &Spares<WorkerLocal>) {
        priority::wake_promptly();
        let mut watchdog = Watchdog::new(self.desks.len());
        let mut load = LoadMeter::default();
        let (mut is_calm, mut wary_until) = (true, Duration::ZERO);
        loop {
            thread::sleep(if is_calm { CALM_WATCH_INTERVAL } else { WATCH_INTERVAL });
            let longest_round = self.longest_round();
            if longest_round >= CALM_WATCH_INTERVAL || !watchdog.is_idle() {
                wary_until = self.now() + WARY_PERIOD;
            }
            is_calm = longest_round < WATCH_INTERVAL
                && self.deferred.is_empty()
                && self.now() >= wary_until;
            load.update(&self.batching, self.now(), self.mean_busy_time());
            self.replace_overrunning(&mut watchdog, spares);
            let mut crew = self.crew.lock();
            let is_unattended = (!crew.is_one_waiting || self.has_common_tasks())
                && !self.is_anyone_within(WATCH_INTERVAL);
            let holds_up = |desk: &CachePadded<WorkerShared>| {
                !desk.tasks.is_empty() && !self.is_within(desk, WATCH_INTERVAL)
            };
            if is_unattended || self.desks.iter().any(holds_up) || self.may_run_deferred() {
                self.call(&mut crew);
            }
            if !mem::take(&mut crew.has_stirred) && crew.awake == 0 && watchdog.is_idle() {
                crew.is_watch_asleep = true;
                self.watch.wait(&mut crew);
                crew.has_stirred = false;
            }
        }
    }

    fn replace_overrunning(&'static self, watchdog: &mut Watchdog, spares: &Spares<WorkerLocal>) {
        for (number, desk) in self.desks.iter().enumerate() {
            let seat = WorkerLocal { scheduler: self, number, round: desk.round.load(Acquire) };
            if seat.round % 2 == 1 && !self.is_within(desk, WATCH_INTERVAL) {
                let thread = desk.thread.lock().clone().expect("it has begun a round");
                let replace = || seat.end_round().map(|seat| spares.give(seat)).is_some();
                match IS_ENDING.load(SeqCst) {
                    true => drop(replace()),
                    false => watchdog.inspect((number, seat.round), thread, self.now(), replace),
                }
            }
        }
        watchdog.attend(self.now());
    }

    fn may_run_deferred(&self) -> bool {
        !self.deferred.is_empty() && {
            let busy = self.desks.iter().filter(|it| it.is_in_deferred_round.load(SeqCst)).count();
            busy == 0 || busy < self.desks.len() - self.desks.len().div_ceil(WORKERS_PER_KEPT)
        }
    }

    fn mean_busy_time(&self) -> Duration {
        let times = self.desks.iter().map(|it| Duration::from_nanos(it.busy_nanos.load(Relaxed)));
        times.sum::<Duration>() / self.desks.len() as u32
    }

    fn now_nanos(&self) -> u64 {
        self.now().as_nanos() as u64
    }

    /// Whether this worker began a round less than `age` ago.
    fn is_within(&self, desk: &WorkerShared, age: Duration) -> bool {
        let began = desk.round_began_nanos.load(Relaxed);
        began != RESTING && self.now_nanos() < began + age.as_nanos() as u64
    }

    /// Of those under way.
    fn longest_round(&self) -> Duration {
        let began = self.desks.iter().map(|desk| desk.round_began_nanos.load(Relaxed)).min();
        Duration::from_nanos(self.now_nanos().saturating_sub(began.unwrap_or(RESTING)))
    }

    fn is_anyone_within(&self, age: Duration) -> bool {
        self.desks.iter().any(|desk| self.is_within(desk, age))
    }

    /// Wakes the tasks whose sockets and timers are ready, which puts them in this thread's queue.
    /// `waits` is asked, once the bell is in place, whether to wait until there are some.
    fn look(&self, _turn: MutexGuard<'_, ()>, waits: impl FnOnce() -> bool) {
        let mut waits = Some(waits);
        self.reactor.block_on(poll_fn(|context| {
            let Some(waits) = waits.take() else { return Poll::Ready(()) };
            self.bell.register(context.waker());
            if !waits() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        }));
    }
}

impl WorkerLocal {
    /// Returns only if another thread has taken over.
    fn work(mut self) {
        let (scheduler, desk, thread) = (self.scheduler, self.desk(), Thread::current());
        heap::cache_more_blocks();
        *desk.thread.lock() = Some(thread.clone());
        desk.is_in_deferred_round.store(false, SeqCst);
        let (mut deferred_due, mut batch_began) = (Duration::ZERO, Duration::ZERO);
        let (mut placement_due, mut task_time) = (Duration::ZERO, TaskTime::default());
        loop {
            SEAT.set(Some(self));
            let has_looked = !self.continues_batch(batch_began);
            if has_looked {
                self.find_tasks();
                if task_time.outlast(self.waiting(), ROUND_MAX) {
                    scheduler.call(&mut scheduler.crew.lock());
                }
                batch_began = scheduler.now();
            }
            self.round += 1;
            SEAT.set(Some(self));
            desk.round.store(self.round, Release);
            let began = scheduler.now();
            thread_clock::note(began);
            desk.core.store(rustix::thread::sched_getcpu(), Relaxed);
            if began >= placement_due {
                placement_due = began + PLACEMENT_INTERVAL;
                self.avoid_other_workers();
            }
            let is_deferred_round = scheduler.may_run_deferred()
                && (began >= deferred_due || self.waiting() == 0 && scheduler.urgent.is_empty());
            if is_deferred_round {
                desk.is_in_deferred_round.store(true, SeqCst);
            }
            let next = || match is_deferred_round {
                true => scheduler.deferred.steal().success(),
                false => scheduler.resumed.steal().success().or_else(|| desk.queue.lock().pop()),
            };
            let (mut ordinary_since, mut tasks) = (began, 0);
            if has_looked && !is_deferred_round && !scheduler.urgent.is_empty() {
                self.run_urgent(began);
                batch_began = scheduler.now();
                ordinary_since = batch_began;
            }
            // Within this, tokio makes a task yield whose socket or channel is always ready.
            scheduler.reactor().block_on(async {
                while let Some(task) = self.is_held().then(next).flatten() {
                    task.run();
                    HURRIES.set(false);
                    tasks += 1;
                    if scheduler.now() >= ordinary_since + ROUND_MAX || !has_budget_remaining() {
                        break;
                    }
                }
            });
            let Some(seat) = self.end_round() else { break };
            if is_deferred_round {
                // Linux lets a thread finish its slice, though one that has just woken waits for it.
                if desk.tasks.len() <= 1 {
                    thread::yield_now();
                }
                desk.is_in_deferred_round.store(false, SeqCst);
                deferred_due = scheduler.now() + PRECEDENCE_MAX;
                batch_began = Duration::ZERO;
            } else {
                // One heavy task is no load that batches could lighten.
                let ended = scheduler.now();
                task_time.note_round(tasks, (ended - ordinary_since).min(ROUND_MAX));
                let busy = (ended - began).min(URGENT_MAX + 2 * ROUND_MAX);
                desk.busy_nanos.fetch_add(busy.as_nanos() as u64, Relaxed);
            }
            self = seat;
        }
        thread.end();
        // It may have queued a task just as it lost the seat.
        scheduler.call(&mut scheduler.crew.lock());
    }

    fn run_urgent(&self, began: Duration) {
        let scheduler = self.scheduler;
        RUNS_URGENT.set(true);
        scheduler.reactor().block_on(async {
            while let Some(task) = scheduler.urgent.steal().success() {
                task.run();
                if scheduler.now() >= began + URGENT_MAX || !has_budget_remaining() {
                    break;
                }
            }
        });
        RUNS_URGENT.set(false);
        HURRIES.set(false);
    }

    /// The ordinary tasks that it would run next.
    fn waiting(&self) -> usize {
        self.desk().tasks.len() + self.scheduler.resumed.len()
    }

    fn avoid_other_workers(&self) {
        let desks = self.scheduler.desks.iter().filter(|&desk| !std::ptr::eq(&**desk, self.desk()));
        let awake = desks.filter(|desk| desk.round_began_nanos.load(Relaxed) != RESTING);
        let taken = awake.map(|desk| desk.core.load(Relaxed));
        if taken.clone().any(|core| core == self.desk().core.load(Relaxed)) {
            priority::move_off(taken);
            self.desk().core.store(rustix::thread::sched_getcpu(), Relaxed);
        }
    }

    /// `None` if someone else has ended it.
    fn end_round(self) -> Option<WorkerLocal> {
        let round = self.round + 1;
        self.desk().round.compare_exchange(self.round, round, AcqRel, Relaxed).ok()?;
        Some(WorkerLocal { round, ..self })
    }

    fn is_held(&self) -> bool {
        self.desk().round.load(Relaxed) == self.round
    }

    /// Whether its next round is to be of the tasks that it has, with no look at the sockets.
    fn continues_batch(&self, began: Duration) -> bool {
        let (scheduler, waiting) = (self.scheduler, self.waiting());
        // A lone task gains nothing from another thread.
        if waiting > 1 && scheduler.call(&mut scheduler.crew.lock()) {
            return true;
        }
        let continues = waiting > 0 && scheduler.now() < began + scheduler.batching.look_delay();
        if continues {
            self.begin_round();
        }
        continues
    }

    fn find_tasks(&self) {
        let scheduler = self.scheduler;
        self.begin_round();
        if let Some(turn) = scheduler.looking.try_lock() {
            // The host goes behind the links, and so takes what they bring along with the sessions' events.
            let earlier = scheduler.urgent.steal().success();
            scheduler.look(turn, || false);
            earlier.into_iter().for_each(|task| scheduler.urgent.push(task));
        }
        if self.waiting() == 0
            && scheduler.urgent.is_empty()
            && !self.steal()
            && !scheduler.may_run_deferred()
        {
            self.rest();
        }
    }

    fn begin_round(&self) {
        self.note_round();
        while !self.scheduler.arrivals.steal_batch(&self.desk().queue.lock()).is_empty() {}
    }

    fn note_round(&self) {
        self.desk().round_began_nanos.store(self.scheduler.now_nanos(), Relaxed);
    }

    fn steal(&self) -> bool {
        let others = self.scheduler.desks.iter().filter(|desk| !desk.tasks.is_empty());
        others
            .map(|desk| desk.tasks.steal_batch(&self.desk().queue.lock()))
            .any(|it| it != Steal::Empty)
    }

    fn rest(&self) {
        let scheduler = self.scheduler;
        let mut crew = scheduler.crew.lock();
        if scheduler.has_common_tasks() {
            return;
        }
        self.desk().round_began_nanos.store(RESTING, Relaxed);
        crew.awake -= 1;
        if crew.is_one_waiting || scheduler.is_anyone_within(ROUND_MAX) {
            crew.asleep.push(self.number);
            return self.desk().call.wait(&mut crew);
        }
        crew.is_one_waiting = true;
        MutexGuard::unlocked(&mut crew, || {
            scheduler.look(scheduler.looking.lock(), || !scheduler.has_common_tasks());
        });
        crew.is_one_waiting = false;
        self.note_round();
        scheduler.stir(&mut crew);
    }

    fn desk(&self) -> &'static WorkerShared {
        &self.scheduler.desks[self.number]
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use rookery_budget::{Budget, NodeMemory, checkpoint, interruptible};
    use tokio::sync::{Semaphore, oneshot};

    use super::*;

    /// Only so that a failure is not a hang.
    const PATIENCE: Duration = Duration::from_secs(60);

    /// Runs `hog`, which ends when it is told to, just ahead of a task that needs a timer to tell it.
    fn beside<F>(workers: usize, hog: impl FnOnce(mpsc::Receiver<()>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let scheduler = Scheduler::start(workers).unwrap();
        let ((stop, stopping), (end, ended)) = (mpsc::channel(), mpsc::channel());
        let hog = hog(stopping);
        scheduler.spawn(async move {
            scheduler.spawn(hog.map(move |()| end.send(()).unwrap()));
            scheduler.spawn(async move {
                tokio::time::sleep(Duration::from_millis(5)).await;
                stop.send(()).unwrap();
            });
        });
        ended.recv_timeout(PATIENCE).unwrap();
    }

    #[test]
    fn a_task_that_blocks_its_worker_is_left_to_it() {
        beside(2, |stopping| async move { stopping.recv().unwrap() });
    }

    #[test]
    fn the_only_worker_is_taken_from_a_tenant_that_never_pauses() {
        let budget = Budget::open(&NodeMemory::new(1 << 30).tenant(1));
        let spin = |stopping: mpsc::Receiver<()>| while stopping.try_recv().is_err() {};
        beside(1, |stopping| async move { budget.charge(|| spin(stopping)) });
    }

    #[test]
    fn threads_that_overrun_take_turns() {
        const HOGS: usize = 16;
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        static HAVE_SLEPT: AtomicU64 = AtomicU64::new(0);
        let (scheduler, (end, ended)) = (Scheduler::start(1).unwrap(), mpsc::channel());
        let sleeps = || {
            let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
            let count = status.split("\nvoluntary_ctxt_switches:").nth(1).unwrap();
            count.split_whitespace().next().unwrap().parse::<u64>().unwrap()
        };
        let hog = move || {
            BEGUN.fetch_add(1, SeqCst);
            while BEGUN.load(SeqCst) < HOGS as u64 {
                checkpoint();
            }
            // Nothing here blocks, so it sleeps again and again only if it is paused and resumed.
            let enough = sleeps() + 10;
            while sleeps() < enough {
                (0..100_000).for_each(|_| checkpoint());
            }
            HAVE_SLEPT.fetch_add(1, SeqCst);
            while HAVE_SLEPT.load(SeqCst) < HOGS as u64 {
                checkpoint();
            }
        };
        for end in vec![end; HOGS] {
            let budget = Budget::open(&NodeMemory::new(1 << 30).tenant(1));
            scheduler.spawn(async move { end.send(budget.charge(|| interruptible(hog))).unwrap() });
        }
        (0..HOGS).for_each(|_| ended.recv_timeout(PATIENCE).unwrap().unwrap());
    }

    #[test]
    fn a_task_that_never_has_to_wait_still_takes_turns() {
        beside(1, |stopping| async move {
            let open = Semaphore::new(1);
            while stopping.try_recv().is_err() {
                drop(open.acquire().await);
            }
        });
    }

    #[test]
    fn deferred_tasks_run_after_those_that_come_later_and_are_not_starved() {
        let (scheduler, (order, ran)) = (Scheduler::start(1).unwrap(), mpsc::channel());
        let yield_now = || {
            let mut has_yielded = false;
            poll_fn(move |context| match mem::replace(&mut has_yielded, true) {
                true => Poll::Ready(()),
                false => {
                    context.waker().wake_by_ref();
                    Poll::Pending
                }
            })
        };
        scheduler.spawn(async move {
            for order in vec![order.clone(); 100] {
                scheduler.spawn(async move {
                    defer_present_task();
                    yield_now().await;
                    thread::sleep(ROUND_MAX);
                    order.send("deferred").unwrap();
                });
            }
            yield_now().await;
            yield_now().await;
            order.send("ordinary").unwrap();
            while order.send("busy").is_ok() {
                yield_now().await;
            }
        });
        let order = ran.iter().filter(|it| *it != "busy").take(101);
        assert_eq!(Vec::from_iter(order).last(), Some(&"deferred"));
    }

    #[test]
    fn an_urgent_task_and_the_one_that_it_wakes_go_ahead_of_a_backlog() {
        let (scheduler, (order, ran)) = (Scheduler::start(1).unwrap(), mpsc::channel());
        let ((wake, woken), resumed) = (oneshot::channel(), order.clone());
        scheduler.spawn(woken.map(move |_| resumed.send("resumed").unwrap()));
        scheduler.spawn(async move {
            for order in vec![order.clone(); 100] {
                scheduler.spawn(async move {
                    thread::sleep(ROUND_MAX);
                    order.send("ordinary").unwrap();
                });
            }
            scheduler.spawn_urgently(async move { wake.send(()).unwrap() });
        });
        assert!(ran.iter().position(|it| it == "resumed").unwrap() < 20);
    }

    #[test]
    fn only_a_task_that_is_woken_in_a_hurry_goes_ahead_of_a_backlog() {
        let (scheduler, (order, ran)) = (Scheduler::start(1).unwrap(), mpsc::channel());
        let [calmly, hurriedly] = ["calm", "hurried"].map(|name| {
            let ((wake, woken), order) = (oneshot::channel(), order.clone());
            scheduler.spawn(woken.map(move |_| order.send(name).unwrap()));
            wake
        });
        scheduler.spawn(async move {
            for order in vec![order.clone(); 100] {
                scheduler.spawn(async move { order.send("ordinary").unwrap() });
            }
            calmly.send(()).unwrap();
            scheduler.hurry();
            hurriedly.send(()).unwrap();
        });
        let ran = Vec::from_iter(ran.iter());
        assert_eq!([ran[0], ran[101]], ["hurried", "calm"]);
    }

    #[test]
    fn urgent_tasks_that_never_let_up_starve_no_other() {
        let (scheduler, (end, ended)) = (Scheduler::start(1).unwrap(), mpsc::channel());
        let stop = Arc::new(AtomicBool::new(false));
        let stopping = stop.clone();
        let spin = poll_fn(move |context| {
            context.waker().wake_by_ref();
            if stopping.load(SeqCst) { Poll::Ready(end.send(())) } else { Poll::Pending }
        });
        scheduler.spawn_urgently(spin.map(Result::unwrap));
        scheduler.spawn(async move {
            tokio::time::sleep(Duration::from_millis(5)).await;
            stop.store(true, SeqCst);
        });
        ended.recv_timeout(PATIENCE).unwrap();
    }

    #[test]
    fn no_waking_from_another_thread_is_lost() {
        for workers in [1, 3] {
            let scheduler = Scheduler::start(workers).unwrap();
            let (done, finished) = mpsc::channel();
            for is_urgent in [false, true].repeat(5000) {
                let ((wake, woken), done) = (oneshot::channel(), done.clone());
                let task = woken.map(move |_| done.send(()).unwrap());
                if is_urgent {
                    scheduler.spawn_urgently(task)
                } else {
                    scheduler.spawn(task)
                }
                wake.send(()).unwrap();
                finished.recv_timeout(PATIENCE).unwrap();
            }
        }
    }
}
