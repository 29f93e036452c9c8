//! One run of one program: the simulator's [`Env`].

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_runtime::{Env, Moment, UnixMicros};
use tokio::sync::{Notify, oneshot};

use super::World;

/// 2030-01-01, when every world begins.
const WALL_CLOCK_START_MICROS: i64 = 1_893_456_000_000_000;
const JOB_TIME_MIN: Duration = Duration::from_micros(20);

pub struct Process {
    pub name: String,
    pub world: Arc<World>,
    me: Weak<Process>,
    /// Steady clocks agree on nothing: each starts somewhere else and runs at its own rate.
    steady_start: Duration,
    steady_percent: u32,
    job_finished: Notify,
    state: Mutex<State>,
}

struct State {
    alive: bool,
    paused: bool,
    frozen: bool,
    job_time_max: Duration,
    wall_clock_error_micros: i64,
    /// How long the steady clock has stood still.
    frozen_for: Duration,
}

impl Process {
    pub const JOB_TIME_USUAL: Duration = Duration::from_millis(5);

    pub fn new(world: &Arc<World>, name: String) -> Arc<Process> {
        let job_time_max = Process::JOB_TIME_USUAL;
        let state = State {
            alive: true,
            paused: false,
            frozen: false,
            job_time_max,
            wall_clock_error_micros: 0,
            frozen_for: Duration::ZERO,
        };
        Arc::new_cyclic(|me| Process {
            name,
            world: world.clone(),
            me: me.clone(),
            steady_start: world.dice.spread(Duration::from_micros(1)..Duration::from_secs(1000)),
            steady_percent: 95 + world.dice.below(11) as u32,
            job_finished: Notify::new(),
            state: Mutex::new(state),
        })
    }

    /// Starts `work` here. Its result fails to come if the process is killed first.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_boxed(Box::pin(async move { drop(sender.send(work.await)) }));
        receiver
    }

    pub fn is_alive(&self) -> bool {
        self.state.lock().alive
    }

    pub fn is_paused(&self) -> bool {
        let state = self.state.lock();
        state.paused || state.frozen
    }

    pub fn set_paused(&self, paused: bool) {
        self.state.lock().paused = paused;
        self.world.unpark();
    }

    /// A pause that the process cannot notice, as when its virtual machine is suspended.
    pub async fn freeze(&self, duration: Duration) {
        if !std::mem::replace(&mut self.state.lock().frozen, true) {
            self.world.sleep(duration).await;
            let mut state = self.state.lock();
            (state.frozen, state.frozen_for) = (false, state.frozen_for + duration);
        }
        self.world.unpark();
    }

    /// Ends its tasks, and the disk jobs that have not yet run.
    pub fn kill(self: &Arc<Self>) {
        self.state.lock().alive = false;
        self.world.drop_tasks_of(self);
    }

    pub fn set_job_time_max(&self, limit: Duration) {
        self.state.lock().job_time_max = limit;
    }

    pub fn set_wall_clock_error(&self, micros: i64) {
        self.state.lock().wall_clock_error_micros = micros;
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
    fn now(&self) -> Moment {
        Moment(
            self.steady_start
                + (self.world.now() - self.state.lock().frozen_for) * self.steady_percent / 100,
        )
    }

    fn wall_clock(&self) -> UnixMicros {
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
            job();
            process.job_finished.notify_waiters();
        }));
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.world.dice.fill(bytes);
    }
}
