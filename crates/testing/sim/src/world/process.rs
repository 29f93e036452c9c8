//! One run of one program: the simulator's [`Env`].

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_runtime::{Env, Moment, UnixMicros};
use send_wrapper::SendWrapper;
use tokio::sync::{Notify, oneshot};

use super::World;

/// 2030-01-01, when every world begins.
const WALL_CLOCK_START_MICROS: i64 = 1_893_456_000_000_000;
const JOB_TIME_MIN: Duration = Duration::from_micros(20);

pub struct Process {
    pub name: String,
    pub world: Arc<World>,
    /// Since it was last taken.
    pub effort: Mutex<Effort>,
    me: Weak<Process>,
    /// Steady clocks agree on nothing: each starts somewhere else and runs at its own rate.
    steady_start: Duration,
    steady_percent: u32,
    job_finished: Notify,
    alive: AtomicBool,
    paused: AtomicBool,
    frozen: AtomicBool,
    /// How long the steady clock has stood still.
    frozen_micros: AtomicU64,
    state: Mutex<State>,
}

/// What a process has sent to others, and how long this computer took to run its tasks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub messages: u64,
    pub bytes: u64,
    pub busy: Duration,
}

struct State {
    job_time_max: Duration,
    are_jobs_held: bool,
    wall_clock_error_micros: i64,

    jobs_finished: u64,
}

impl Process {
    pub const JOB_TIME_USUAL: Duration = Duration::from_millis(5);

    pub fn new(world: &Arc<World>, name: String) -> Arc<Process> {
        let job_time_max = Process::JOB_TIME_USUAL;
        let state = State {
            job_time_max,
            are_jobs_held: false,
            wall_clock_error_micros: 0,
            jobs_finished: 0,
        };
        Arc::new_cyclic(|me| Process {
            name,
            world: world.clone(),
            effort: Mutex::default(),
            me: me.clone(),
            steady_start: world.dice.spread(Duration::from_micros(1)..Duration::from_secs(1000)),
            steady_percent: if world.is_punctual() {
                100
            } else {
                95 + world.dice.below(11) as u32
            },
            job_finished: Notify::new(),
            alive: true.into(),
            paused: false.into(),
            frozen: false.into(),
            frozen_micros: 0.into(),
            state: Mutex::new(state),
        })
    }

    /// Starts `work` here. Its result fails to come if the process is killed first.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        // A world stays on one thread. Proving each story `Send` took the compiler minutes.
        let task = SendWrapper::new(async move { drop(sender.send(work.await)) });
        self.spawn_boxed(Box::pin(task));
        receiver
    }

    pub fn is_alive(&self) -> bool {
        self.alive.load(Relaxed)
    }

    pub fn is_paused(&self) -> bool {
        self.paused.load(Relaxed) || self.frozen.load(Relaxed)
    }

    pub fn set_paused(&self, paused: bool) {
        self.paused.store(paused, Relaxed);
        self.world.unpark();
    }

    /// A pause that the process cannot notice, as when its virtual machine is suspended.
    pub async fn freeze(&self, duration: Duration) {
        if !self.frozen.swap(true, Relaxed) {
            self.world.sleep(duration).await;
            self.frozen_micros.fetch_add(duration.as_micros() as u64, Relaxed);
            self.frozen.store(false, Relaxed);
        }
        self.world.unpark();
    }

    /// Ends its tasks, and the disk jobs that have not yet run.
    pub fn kill(self: &Arc<Self>) {
        self.alive.store(false, Relaxed);
        self.world.drop_tasks_of(self);
    }

    pub fn job_time_max(&self) -> Duration {
        self.state.lock().job_time_max
    }

    pub fn set_job_time_max(&self, limit: Duration) {
        self.state.lock().job_time_max = limit;
    }

    /// While they are held, no disk job runs, not even one that was started before.
    #[cfg(test)]
    pub fn set_jobs_held(&self, are_held: bool) {
        self.state.lock().are_jobs_held = are_held;
    }

    pub fn set_wall_clock_error(&self, micros: i64) {
        self.state.lock().wall_clock_error_micros = micros;
    }

    #[cfg(test)]
    pub fn jobs_finished(&self) -> u64 {
        self.state.lock().jobs_finished
    }

    /// Resolves when a disk job has just run, which is when a crash is most telling.
    pub async fn next_job_finished(&self) {
        self.job_finished.notified().await;
    }

    fn me(&self) -> Arc<Process> {
        self.me.upgrade().expect("a process is only ever used through its Arc")
    }
}

impl Env for Process {
    fn contains_panics(&self) -> bool {
        self.world.expects_panics.load(Relaxed)
    }

    /// Its work takes no time, but its envelopes are to wait in a burst, as on a node that is filling up.
    fn batching_percent(&self) -> u32 {
        50
    }

    fn now(&self) -> Moment {
        self.world.note_reading();
        let micros = self.world.now_micros.load(Relaxed) - self.frozen_micros.load(Relaxed);
        Moment(
            self.steady_start + Duration::from_nanos(micros * 10 * u64::from(self.steady_percent)),
        )
    }

    fn wall_clock(&self) -> UnixMicros {
        self.world.note_reading();
        let true_micros = WALL_CLOCK_START_MICROS + self.world.now().as_micros() as i64;
        UnixMicros(true_micros + self.state.lock().wall_clock_error_micros)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.world.sleep(duration.saturating_mul(100) / self.steady_percent))
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        if self.is_alive() {
            self.world.spawn(self.me(), task);
        }
    }

    fn offload_boxed(&self, job: Box<dyn FnOnce() + Send>) {
        let limit = self.state.lock().job_time_max;
        let delay = self.world.sleep(self.world.dice.spread((limit / 64).max(JOB_TIME_MIN)..limit));
        let process = self.me();
        self.spawn_boxed(Box::pin(async move {
            delay.await;
            while process.state.lock().are_jobs_held {
                process.world.sleep(Process::JOB_TIME_USUAL).await;
            }
            job();
            process.state.lock().jobs_finished += 1;
            process.job_finished.notify_waiters();
        }));
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.world.dice.fill(bytes);
    }
}
