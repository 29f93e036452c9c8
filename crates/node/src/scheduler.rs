//! Runs tasks on as few threads as keep up with them.
//!
//! A statement is a handful of tasks of a few microseconds each, and waking a thread costs more than
//! any of them. Tokio wakes one whenever two tasks are ready. Here tasks wait in one queue for the
//! *lead*, which is the thread that also watches sockets and timers, and a *helper* is woken only
//! once a task has waited longer than the waking would take.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use async_task::Runnable;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

const WAIT_MAX: Duration = Duration::from_micros(100);
/// How long the lead runs tasks before it looks at the sockets again.
const TURN_MAX: Duration = Duration::from_micros(100);

thread_local! {
    static IS_HELPER: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    help: Condvar,
}

#[derive(Default)]
struct State {
    ready: VecDeque<(Runnable, Instant)>,
    resting_lead: Option<Waker>,
    helper_called: bool,
}

impl Scheduler {
    pub fn start(runtime: &Handle, helpers: usize, stack_bytes: usize) -> Arc<Scheduler> {
        let scheduler = Arc::new(Scheduler::default());
        runtime.spawn(scheduler.clone().lead());
        for _ in 0..helpers {
            let (scheduler, runtime) = (scheduler.clone(), runtime.clone());
            let thread = std::thread::Builder::new().name("rookery".into()).stack_size(stack_bytes);
            thread.spawn(move || scheduler.help(&runtime)).expect("a thread can be started");
        }
        scheduler
    }

    pub fn spawn(self: &Arc<Self>, task: BoxFuture<'static, ()>) {
        let scheduler = self.clone();
        let (runnable, task) = async_task::spawn(task, move |ready| scheduler.queue(ready));
        task.detach();
        runnable.schedule();
    }

    fn queue(&self, runnable: Runnable) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.ready.push_back((runnable, now));
        if IS_HELPER.get() && state.ready.len() == 1 {
            return;
        }
        let lead = state.resting_lead.take();
        drop(state);
        lead.into_iter().for_each(Waker::wake);
    }

    fn take(&self, state: &mut State) -> Option<Runnable> {
        let (runnable, since) = state.ready.pop_front()?;
        if state.ready.len() > 1 && !state.helper_called && since.elapsed() > WAIT_MAX {
            state.helper_called = self.help.notify_one();
        }
        Some(runnable)
    }

    async fn lead(self: Arc<Self>) {
        loop {
            let mut began = None;
            poll_fn(|context| {
                began = None;
                loop {
                    let mut state = self.state.lock();
                    let Some(runnable) = self.take(&mut state) else {
                        state.resting_lead = Some(context.waker().clone());
                        return Poll::Pending;
                    };
                    drop(state);
                    let began = *began.get_or_insert_with(Instant::now);
                    runnable.run();
                    if began.elapsed() > TURN_MAX || !tokio::task::coop::has_budget_remaining() {
                        return Poll::Ready(());
                    }
                }
            })
            .await;
            tokio::task::yield_now().await;
        }
    }

    fn help(&self, runtime: &Handle) {
        let _entered = runtime.enter();
        IS_HELPER.set(true);
        let mut state = self.state.lock();
        loop {
            while let Some(runnable) = self.take(&mut state) {
                MutexGuard::unlocked(&mut state, || runnable.run());
            }
            self.help.wait(&mut state);
            state.helper_called = false;
        }
    }
}
