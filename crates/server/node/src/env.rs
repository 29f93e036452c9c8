//! The [`Env`] of a server: the scheduler's threads, tokio's timers, and the machine's clocks.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock, mpsc};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{io, thread};

use async_task::Runnable;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use rand::RngCore;
use rookery_budget::prefetch::Lines;
use rookery_budget::{Budget, STACK_BYTES, uninterruptible};
use rookery_runtime::{Env, Lane, Moment, StallLog, UnixMicros};
use rustix::thread::gettid;

use crate::threads::priority::{DEMOTED_NICENESS, demote, wake_promptly};
use crate::threads::scheduler::Scheduler;
use crate::threads::stalls::Stalls;

type Job = Box<dyn FnOnce() + Send>;

/// Some of them wait for the disk.
const BULK_THREADS_MIN: usize = 4;
const BULK_THREADS_MAX: usize = 16;

pub struct ServerEnv {
    scheduler: &'static Scheduler,
    log: mpsc::Sender<Job>,
    background: mpsc::Sender<Job>,
    background_tasks: mpsc::Sender<Job>,
    /// Its threads start with its first job.
    bulk: OnceLock<mpsc::Sender<Job>>,
    cores: usize,
    stalls: Stalls,
}

impl ServerEnv {
    pub fn start(cores: usize) -> io::Result<ServerEnv> {
        let background = start_lane("rookery-plan", || demote(gettid(), DEMOTED_NICENESS))?;
        Ok(ServerEnv {
            scheduler: Scheduler::start(cores)?,
            log: start_lane("rookery-log", wake_promptly)?,
            stalls: Stalls::new(background.clone()),
            background,
            bulk: OnceLock::new(),
            cores,
            // They take locks that workers want, and repairs wait for them.
            background_tasks: start_lane("rookery-control", || {
                demote(gettid(), DEMOTED_NICENESS / 2)
            })?,
        })
    }
}

fn start_lane(name: &str, set_priority: fn()) -> io::Result<mpsc::Sender<Job>> {
    let (lane, jobs) = mpsc::channel();
    thread::Builder::new().name(name.into()).stack_size(STACK_BYTES).spawn(move || {
        set_priority();
        jobs.into_iter().for_each(vital);
    })?;
    Ok(lane)
}

/// It fails only if no thread starts.
fn start_bulk_lane(cores: usize) -> io::Result<mpsc::Sender<Job>> {
    let (lane, jobs) = mpsc::channel::<Job>();
    let jobs = Arc::new(Mutex::new(jobs));
    let start = || {
        let jobs = jobs.clone();
        thread::Builder::new().name("rookery-bulk".into()).stack_size(STACK_BYTES).spawn(
            move || {
                demote(gettid(), DEMOTED_NICENESS);
                std::iter::from_fn(|| jobs.lock().recv().ok()).for_each(vital);
            },
        )
    };
    start()?;
    (1..cores.clamp(BULK_THREADS_MIN, BULK_THREADS_MAX)).for_each(|_| drop(start()));
    Ok(lane)
}

impl Env for ServerEnv {
    fn now(&self) -> Moment {
        Moment(self.scheduler.now())
    }

    fn wall_clock(&self) -> UnixMicros {
        let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        UnixMicros(since_1970.as_micros() as i64)
    }

    fn running_time(&self, elapsed: Duration) -> Duration {
        crate::threads::thread_clock::running_time(elapsed)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn next_tick(&self, period: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(self.scheduler.next_multiple_of(period).into()))
    }

    fn spawn_boxed(&self, mut task: BoxFuture<'static, ()>) {
        self.scheduler.spawn(poll_fn(move |context| poll_vital(&mut task, context)));
    }

    fn spawn_urgently(&self, mut task: BoxFuture<'static, ()>) {
        self.scheduler.spawn_urgently(poll_fn(move |context| poll_vital(&mut task, context)));
    }

    fn spawn_in_background(&self, mut task: BoxFuture<'static, ()>) {
        let (scheduler, lane) = (self.scheduler, self.background_tasks.clone());
        let task = poll_fn(move |context| {
            let _timers = scheduler.reactor().enter();
            poll_vital(&mut task, context)
        });
        let queue = move |ready: Runnable| _ = lane.send(Box::new(|| _ = ready.run()));
        let (ready, task) = async_task::spawn(task, queue);
        task.detach();
        ready.schedule();
    }

    fn offload_boxed(&self, job: Box<dyn FnOnce() + Send>) {
        let budget = Budget::current();
        self.scheduler.reactor().spawn_blocking(move || match budget {
            Some(budget) => budget.charge(|| vital(job)),
            None => vital(job),
        });
    }

    fn offload_boxed_to(&self, lane: Lane, job: Job) {
        _ = match lane {
            Lane::Log => self.log.send(job),
            Lane::Background => self.background.send(job),
            Lane::Bulk => {
                let start = || start_bulk_lane(self.cores).expect("a thread can be started");
                self.bulk.get_or_init(start).send(job)
            }
        };
    }

    fn lower_priority(&self) {
        crate::threads::scheduler::defer_present_task();
    }

    fn hurry(&self) {
        self.scheduler.hurry();
    }

    fn batching_percent(&self) -> u32 {
        self.scheduler.batching_percent()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::rng().fill_bytes(bytes);
    }

    fn stall_log(&self) -> Option<&dyn StallLog> {
        Some(&self.stalls)
    }
}

/// Ends the process if `work` panics. A node with a part missing would go on looking alive to its
/// peers, whereas a dead one is replaced. A panic in a tenant's work is contained before it gets here.
fn vital<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| crate::process::exit_at_once(101))
}

pub fn poll_vital<T>(task: &mut BoxFuture<'_, T>, context: &mut Context<'_>) -> Poll<T> {
    Lines::of(&**task).prefetch_to_write();
    // A call to this very node is polled from within its caller, which may be a statement.
    vital(|| uninterruptible(|| task.as_mut().poll(context)))
}
