//! The [`Env`] of a server: tokio's threads and timers, and the machine's clocks.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::{BoxFuture, poll_fn};
use rand::RngCore;
use rookery_runtime::{Env, Moment, UnixMicros};
use tokio::runtime::{Builder, Handle, Runtime};

/// The SQL engine's limits on nesting are set for this.
const STACK_BYTES: usize = 8 << 20;
/// Threads for offloaded jobs are started as needed, and end after a few idle seconds.
const OFFLOAD_THREADS_MAX: usize = 512;

pub fn runtime(cores: usize) -> std::io::Result<Runtime> {
    rookery_function::step_aside_by(|work| tokio::task::block_in_place(work));
    Builder::new_multi_thread()
        .worker_threads(cores)
        .max_blocking_threads(OFFLOAD_THREADS_MAX)
        .thread_stack_size(STACK_BYTES)
        .thread_name("rookery")
        .enable_all()
        .build()
}

pub struct TokioEnv {
    runtime: Handle,
    started: Instant,
}

impl TokioEnv {
    pub fn current() -> TokioEnv {
        TokioEnv { runtime: Handle::current(), started: Instant::now() }
    }
}

impl Env for TokioEnv {
    fn now(&self) -> Moment {
        Moment(self.started.elapsed())
    }

    fn wall_clock(&self) -> UnixMicros {
        let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        UnixMicros(since_1970.as_micros() as i64)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn_boxed(&self, mut task: BoxFuture<'static, ()>) {
        self.runtime.spawn(poll_fn(move |context| poll_vital(&mut task, context)));
    }

    fn offload_boxed(&self, job: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(|| vital(job));
    }

    /// A task that woke itself would keep the thread from its sockets for 61 more turns.
    fn wake_later(&self, context: &mut Context<'_>) {
        let _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::rng().fill_bytes(bytes);
    }
}

/// Ends the process if `work` panics. A node with a part missing would go on looking alive to its
/// peers, whereas a dead one is replaced. The backend catches a statement's panic before this does.
fn vital<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| crate::process::exit_at_once(101))
}

pub fn poll_vital<T>(task: &mut BoxFuture<'_, T>, context: &mut Context<'_>) -> Poll<T> {
    vital(|| task.as_mut().poll(context))
}
