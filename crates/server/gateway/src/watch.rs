//! The reasons to stop a statement: a cancel request, its time limit, its session's budget, or a
//! client that has left.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{pending, poll_fn};
use futures::task::AtomicWaker;
use rookery_budget::Budget;
use rookery_runtime::{Env, Moment};
use rookery_value::{Error, ErrorKind, Result, SqlState};

use crate::authentication::login::CheckState;
use crate::wire::client::Client;

/// A client may send its last statements and leave without waiting, and still expect them to run.
const HANG_UP_GRACE: Duration = Duration::from_millis(250);

/// How other tasks reach a session.
pub struct Signal {
    /// Reaches a session that is computing, and so is not polled.
    budget: Budget,
    cancelled: AtomicBool,
    closed: AtomicBool,
    termination: OnceLock<&'static str>,
    waker: AtomicWaker,
    pub login_check: CheckState,
}

impl Signal {
    pub fn new(budget: Budget) -> Signal {
        let (cancelled, closed, termination, waker, login_check) = Default::default();
        Signal { budget, cancelled, closed, termination, waker, login_check }
    }

    /// Says whether this is the first such request since the session's last statement began.
    pub fn cancel(&self) -> bool {
        let is_first = !self.cancelled.swap(true, Ordering::AcqRel);
        self.budget.cancel();
        self.waker.wake();
        is_first
    }

    /// A cancel request that found no statement running has no effect.
    pub fn forget_cancel(&self) {
        self.cancelled.store(false, Ordering::Release);
        self.budget.resume();
    }

    /// Ends the session, whether it computes, waits for a lock or waits for its client.
    pub fn terminate(&self, cause: &'static str) {
        self.termination.get_or_init(|| cause);
        self.budget.evict();
        self.cancel();
    }

    /// What to tell the client of a session that was terminated.
    pub fn termination(&self) -> Option<Error> {
        let message = format!("terminating connection {}", self.termination.get()?);
        Some(Error::new(SqlState::ADMIN_SHUTDOWN, message))
    }

    pub async fn terminated(&self) {
        poll_fn(|context| {
            self.waker.register(context.waker());
            self.termination.get().map_or(Poll::Pending, |_| Poll::Ready(()))
        })
        .await
    }

    pub fn close(&self) {
        self.closed.store(true, Ordering::Release);
        self.waker.wake();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Acquire)
    }

    /// Has a session that waits for its client look at its situation again.
    pub fn wake(&self) {
        self.waker.wake();
    }

    pub fn register(&self, context: &Context<'_>) {
        self.waker.register(context.waker());
    }

    pub fn poll_closed(&self, context: &Context<'_>) -> Poll<()> {
        self.poll(&self.closed, context)
    }

    fn poll(&self, flag: &AtomicBool, context: &Context<'_>) -> Poll<()> {
        self.waker.register(context.waker());
        if flag.load(Ordering::Acquire) { Poll::Ready(()) } else { Poll::Pending }
    }
}

#[derive(Clone, Copy)]
pub struct Watch<'a> {
    pub env: &'a dyn Env,
    pub signal: &'a Signal,
    pub deadline: Option<Moment>,
}

impl Watch<'_> {
    pub fn check(self) -> Result<()> {
        self.check_alarm()?;
        Ok(rookery_budget::check()?)
    }

    /// The same, but for its session's budget.
    pub fn check_alarm(self) -> Result<()> {
        if self.signal.cancelled.load(Ordering::Acquire) {
            return Err(cancelled("user request"));
        }
        if self.deadline.is_some_and(|deadline| self.env.now() >= deadline) {
            return Err(timed_out());
        }
        Ok(())
    }

    /// Resolves when the statement must stop, to the error that says why.
    pub async fn alarm(self) -> Error {
        let deadline = async {
            match self.deadline {
                Some(deadline) => self.env.sleep(deadline - self.env.now()).await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            () = poll_fn(|context| self.signal.poll(&self.signal.cancelled, context)) => {
                cancelled("user request")
            }
            () = deadline => timed_out(),
        }
    }

    /// The same, while nothing else reads from `client`.
    pub async fn alarm_or_hang_up(self, client: Option<&mut Client>) -> Error {
        let Some(client) = client else { return self.alarm().await };
        let left = async {
            // Most steps are over by their next poll. The check of its login sees to it that a long one has one.
            futures::pending!();
            let reason = poll_fn(|context| client.poll_hung_up(context)).await;
            self.env.sleep(HANG_UP_GRACE).await;
            reason
        };
        tokio::select! {
            biased;
            error = self.alarm() => error,
            reason = left => reason,
        }
    }
}

fn timed_out() -> Error {
    cancelled("statement timeout").with_kind(ErrorKind::StatementTimeout)
}

fn cancelled(cause: &str) -> Error {
    Error::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {cause}"))
}
