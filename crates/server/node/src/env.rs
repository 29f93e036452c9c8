//! The [`Env`] of a server: the scheduler's threads, tokio's timers, and the machine's clocks.

use std::panic::{AssertUnwindSafe, catch_unwind};

use std::task::{Context, Poll};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::{BoxFuture, poll_fn};
use rand::RngCore;
use rookery_budget::{Budget, uninterruptible};
use rookery_runtime::{Env, Moment, UnixMicros};

use crate::scheduler::Scheduler;

pub struct ServerEnv {
    scheduler: &'static Scheduler,
}

impl ServerEnv {
    pub fn start(cores: usize) -> std::io::Result<ServerEnv> {
        Ok(ServerEnv { scheduler: Scheduler::start(cores)? })
    }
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
        crate::thread_clock::running_time(elapsed)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn_boxed(&self, mut task: BoxFuture<'static, ()>) {
        self.scheduler.spawn(poll_fn(move |context| poll_vital(&mut task, context)));
    }

    fn offload_boxed(&self, job: Box<dyn FnOnce() + Send>) {
        let budget = Budget::current();
        self.scheduler.reactor().spawn_blocking(move || match budget {
            Some(budget) => budget.charge(|| vital(job)),
            None => vital(job),
        });
    }

    fn lower_priority(&self) {
        crate::scheduler::defer_present_task();
    }

    fn hurry(&self) {
        self.scheduler.hurry();
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        rand::rng().fill_bytes(bytes);
    }
}

/// Ends the process if `work` panics. A node with a part missing would go on looking alive to its
/// peers, whereas a dead one is replaced. A panic in a tenant's work is contained before it gets here.
fn vital<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| crate::process::exit_at_once(101))
}

pub fn poll_vital<T>(task: &mut BoxFuture<'_, T>, context: &mut Context<'_>) -> Poll<T> {
    // A call to this very node is polled from within its caller, which may be a statement.
    vital(|| uninterruptible(|| task.as_mut().poll(context)))
}
