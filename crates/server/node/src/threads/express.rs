//! A lane past the workers' queues, for a new connection and the lookup that leads to it.
//!
//! A login and its first transaction are a dozen exchanges in a row, and on a busy node each would wait its turn behind
//! every session that is ready. So a task with a [`Pass`] runs next whenever it is woken, even if it has deferred itself.
//!
//! Strangers have one too, so all its holders together get only a small share of one core that way.
//! Beyond that they take their turns as if they had none. See `journal/logins-in-a-busy-node.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::threads::scheduler::{resume_present_task_next, waking_first};

/// Enough for a login, a few statements that are prepared, and a short transaction.
const POLLS_MAX: u32 = 24;
/// Several times what those take. A heavy statement ends a pass.
const TIME_MAX: Duration = Duration::from_millis(8);
/// The lane has one part in so many of one core,
const PARTS: u32 = 8;
/// and may be this far ahead of that.
const BURST: Duration = Duration::from_millis(250);

/// The process's.
pub static LANE: Lane = Lane::new();

pub struct Lane {
    paid_until: Mutex<Option<Instant>>,
}

impl Lane {
    const fn new() -> Lane {
        Lane { paid_until: Mutex::new(None) }
    }

    /// The tasks that `work` wakes or spawns run next, if the lane is open. They must have passes, by which it is paid for.
    pub fn admit<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.is_open(Instant::now()) { waking_first(work) } else { work() }
    }

    pub fn pass(&'static self) -> Pass {
        Pass { lane: self, polls_left: POLLS_MAX, time_left: TIME_MAX }
    }

    fn is_open(&self, now: Instant) -> bool {
        self.paid_until.lock().is_none_or(|it| it <= now + BURST)
    }

    fn charge(&self, now: Instant, took: Duration) {
        let mut paid_until = self.paid_until.lock();
        *paid_until = Some(paid_until.map_or(now, |it| it.max(now)) + took.min(TIME_MAX) * PARTS);
    }
}

/// One task's right to the lane, for its first polls.
pub struct Pass {
    lane: &'static Lane,
    polls_left: u32,
    time_left: Duration,
}

impl Pass {
    #[inline]
    pub fn poll<T>(
        &mut self,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let turn = if self.polls_left == 0 { None } else { self.begin(context.waker()) };
        let waker = turn.as_ref().map_or(context.waker(), |it| &it.waker);
        let progress = poll(&mut Context::from_waker(waker));
        turn.into_iter().for_each(|turn| self.end(turn));
        progress
    }

    #[cold]
    fn begin(&mut self, task: &Waker) -> Option<Turn> {
        let began = Instant::now();
        self.polls_left = if self.lane.is_open(began) { self.polls_left - 1 } else { 0 };
        (self.polls_left > 0).then(|| {
            let call = Arc::new(Call { task: task.clone(), has_come: false.into() });
            Turn { began, waker: call.clone().into(), call }
        })
    }

    #[cold]
    fn end(&mut self, Turn { began, call, .. }: Turn) {
        let took = began.elapsed();
        self.lane.charge(began, took);
        self.time_left = self.time_left.saturating_sub(took);
        if self.time_left.is_zero() {
            self.polls_left = 0;
        } else if call.has_come.load(Relaxed) {
            resume_present_task_next();
        }
    }
}

struct Turn {
    began: Instant,
    call: Arc<Call>,
    waker: Waker,
}

struct Call {
    task: Waker,
    has_come: AtomicBool,
}

impl Wake for Call {
    /// Only once, since whoever has kept it may wake the task for as long as that lasts.
    fn wake(self: Arc<Self>) {
        match self.has_come.swap(true, Relaxed) {
            false => waking_first(|| self.task.wake_by_ref()),
            true => self.task.wake_by_ref(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use futures::future::poll_fn;
    use tokio::sync::oneshot;

    use super::*;
    use crate::threads::scheduler::{Scheduler, defer_present_task};

    const BACKLOG: usize = 100;

    /// How many of a backlog have run before a task that was woken behind it, and then deferred itself.
    fn place_of(mut pass: Pass) -> usize {
        let (scheduler, (order, ran)) = (Scheduler::start(1).unwrap(), mpsc::channel());
        let ((wake, woken), holder) = (oneshot::channel(), order.clone());
        let mut login = Box::pin(async move {
            woken.await.unwrap();
            let mut has_yielded = false;
            let defer = |context: &mut Context<'_>| {
                if std::mem::replace(&mut has_yielded, true) {
                    return Poll::Ready(());
                }
                defer_present_task();
                context.waker().wake_by_ref();
                Poll::Pending
            };
            poll_fn(defer).await;
            holder.send("holder").unwrap();
        });
        scheduler.spawn(poll_fn(move |context| pass.poll(context, |it| login.poll_unpin(it))));
        scheduler.spawn(async move {
            for order in vec![order; BACKLOG] {
                scheduler.spawn(async move { _ = order.send("other") });
            }
            wake.send(()).unwrap();
        });
        ran.iter().position(|it| it == "holder").unwrap()
    }

    #[test]
    fn a_task_goes_ahead_of_a_backlog_only_while_its_pass_lasts_and_the_lane_is_open() {
        let pass = || Pass { time_left: Duration::MAX, ..Box::leak(Box::new(Lane::new())).pass() };
        assert_eq!(place_of(pass()), 0);
        assert_eq!(place_of(Pass { polls_left: 1, ..pass() }), BACKLOG);
        let late = pass();
        late.lane.charge(Instant::now() + Duration::from_secs(3600), Duration::ZERO);
        assert_eq!(place_of(late), BACKLOG);
    }

    #[test]
    fn a_flood_gets_an_eighth_of_a_core() {
        let (lane, start, turn) = (Lane::new(), Instant::now(), Duration::from_millis(1));
        let takes = |&now: &Instant| lane.is_open(now).then(|| lane.charge(now, turn)).is_some();
        let taken = (0..8000).map(|it| start + turn * it).filter(takes).count() as u32;
        assert_eq!(taken, 1000 + BURST.div_duration_f64(turn * PARTS).ceil() as u32);
    }
}
