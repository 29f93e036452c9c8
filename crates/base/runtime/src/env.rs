//! Time, tasks and chance.

use std::ops::{Add, Sub};
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, pending, poll_fn};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

/// One node's clocks, scheduler and source of randomness.
pub trait Env: Send + Sync + 'static {
    /// The steady clock. It may decide when to retry or give up, never what is true.
    fn now(&self) -> Moment;

    /// The wall clock, which may jump. It is data: SQL's `now()`, and the age of records.
    fn wall_clock(&self) -> UnixMicros;

    /// How much of a poll that has just taken `elapsed` this thread was really running for. On a
    /// busy machine that is far less, and a tenant must not pay for the difference.
    fn running_time(&self, elapsed: Duration) -> Duration {
        elapsed
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// For routine work: sleeps for `period`, give or take half, and ends together with other such sleeps.
    /// So an idle node wakes once for all of them.
    fn next_tick(&self, period: Duration) -> BoxFuture<'static, ()> {
        self.sleep(period)
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>);

    /// For a task that other nodes or many tenants wait for, and whose polls are brief. It goes ahead
    /// of ordinary tasks, and so do those that it wakes.
    fn spawn_urgently(&self, task: BoxFuture<'static, ()>) {
        self.spawn_boxed(task);
    }

    /// For a task that goes through all tenants without a pause. It holds up only others of its kind.
    fn spawn_in_background(&self, task: BoxFuture<'static, ()>) {
        self.spawn_boxed(task);
    }

    /// Runs a job that may block, such as a disk write, where it holds up no task.
    fn offload_boxed(&self, job: Box<dyn FnOnce() + Send>);

    /// The same, after the lane's earlier jobs.
    fn offload_boxed_to(&self, _: Lane, job: Box<dyn FnOnce() + Send>) {
        self.offload_boxed(job);
    }

    /// The task that is being polled is about to yield, and may then wait for all ordinary tasks.
    fn lower_priority(&self) {}

    /// The tasks that the present one wakes before it pauses run next.
    fn hurry(&self) {}

    /// How much latency this node is spending to send fewer packets: from 0, with time to spare, to 100.
    fn batching_percent(&self) -> u32 {
        0
    }

    /// Unpredictable on a server, so fit for passwords; drawn from the seed in the simulator.
    fn fill_random(&self, bytes: &mut [u8]);

    /// The simulator has none: it replays a stall instead.
    fn stall_log(&self) -> Option<&dyn StallLog> {
        None
    }

    /// The simulator says no, so that a failed assertion cannot pass for an error.
    fn contains_panics(&self) -> bool {
        true
    }
}

use crate::StallLog;
use crate::panic::{Panicked, contain};

pub type SharedEnv = Arc<dyn Env>;

/// A thread with a priority of its own, or a few. Each caller has one job there at a time.
#[derive(Clone, Copy)]
pub enum Lane {
    /// For the writes that every commit waits for.
    Log,
    /// For long computations that no client waits for.
    Background,
    /// For the steps of a copy, which may take every core that tenants leave. Its jobs run side by side.
    Bulk,
}

async fn result_of_job<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(result) => result,
        // A job is dropped unrun only when its node stops, which ends this task too.
        Err(_) => pending().await,
    }
}

impl dyn Env {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(Box::pin(task));
    }

    /// Starts `job` at once, off the tasks' threads. It runs to its end even if nobody waits.
    pub fn offload<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.offload_boxed(Box::new(move || drop(sender.send(job()))));
        result_of_job(receiver)
    }

    /// Runs `job` in [`Lane::Background`].
    pub async fn in_background<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.offload_boxed_to(Lane::Background, Box::new(move || drop(sender.send(job()))));
        result_of_job(receiver).await
    }

    /// As [`Self::offload`], in [`Lane::Bulk`].
    pub fn offload_bulk<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.offload_boxed_to(Lane::Bulk, Box::new(move || drop(sender.send(job()))));
        result_of_job(receiver)
    }

    /// Drops `future` if it takes longer than `limit`. A future that is ready sets no timer.
    pub async fn timeout<T>(
        &self,
        limit: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        tokio::select! {
            biased;
            result = future => Ok(result),
            () = async { self.sleep(limit).await } => Err(Elapsed),
        }
    }

    /// Runs work that is done for a tenant, and outlives a panic in it: see [`crate::panic`].
    pub async fn contain<F: Future>(&self, work: Pin<&mut F>) -> Result<F::Output, Panicked> {
        if self.contains_panics() { contain(work).await } else { Ok(work.await) }
    }

    /// Lets the other tasks on this thread run. Long computations call it every so often.
    pub async fn yield_now(&self) {
        let mut yielded = false;
        poll_fn(|context| {
            if std::mem::replace(&mut yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
    }

    /// Yields to the tasks that are ready and to those that become so, unless they never let up.
    pub async fn defer(&self) {
        self.lower_priority();
        self.yield_now().await;
    }

    pub fn random_u64(&self) -> u64 {
        let mut bytes = [0; 8];
        self.fill_random(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}

/// A time limit ran out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elapsed;

/// A reading of one node's steady clock. It means nothing on another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub Duration);

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(duration))
    }
}

impl Sub for Moment {
    type Output = Duration;

    fn sub(self, earlier: Moment) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// A reading of the wall clock: microseconds since 1970-01-01 UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixMicros(pub i64);

impl Sub<Duration> for UnixMicros {
    type Output = UnixMicros;

    fn sub(self, duration: Duration) -> UnixMicros {
        let micros = i64::try_from(duration.as_micros()).unwrap_or(i64::MAX);
        UnixMicros(self.0.saturating_sub(micros))
    }
}
