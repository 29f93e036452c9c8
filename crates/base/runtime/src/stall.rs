//! Saying what a statement waits for, once it has waited for long.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use crate::Env;

/// Work is reported after this long, and again whenever its age has doubled.
const STALL_MIN: Duration = Duration::from_secs(10);

/// Whose work it is. The same words at every node let its reports be put together.
#[derive(Clone, Copy, Debug)]
pub enum Waiter {
    /// A client's message, at its gateway.
    Session { tenant: u64, pid: i32 },
    /// That session's step, at a leader on another node.
    Step { tenant: u64, pid: i32 },
    /// A request of a transaction to one of its other partitions.
    Request { partition: u64 },
}

pub trait StallLog: Send + Sync {
    /// Calls `poll` once, and logs what that waits for.
    fn record(
        &self,
        waiter: Waiter,
        age: Duration,
        context: &mut Context<'_>,
        poll: &mut dyn FnMut(&mut Context<'_>),
    );
}

impl dyn Env {
    /// Runs `work`, and logs what it waits for if it takes long. Work that is ready sets no timer.
    pub fn log_if_stalled<F: Future>(
        &self,
        waiter: Waiter,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        let (mut timer, mut age) = (None, STALL_MIN);
        poll_fn(move |context| {
            let mut outcome = work.as_mut().poll(context);
            let Some(log) = outcome.is_pending().then(|| self.stall_log()).flatten() else {
                return outcome;
            };
            while outcome.is_pending() {
                let timer = timer.get_or_insert_with(|| self.sleep(STALL_MIN));
                if timer.as_mut().poll(context) == Poll::Pending {
                    break;
                }
                log.record(waiter, age, context, &mut |it| outcome = work.as_mut().poll(it));
                *timer = self.sleep(age);
                age = age.saturating_mul(2);
            }
            outcome
        })
    }
}
