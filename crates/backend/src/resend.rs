//! The small, fixed budget of a statement that was running when its leader was lost.
//!
//! It may be what killed that leader, by a fault that no budget caught. If it killed the next one
//! too, the majority would be gone. So it is sent again only once, and only to do little.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use rookery_budget::{Budget, Stop};
use rookery_runtime::Env;
use rookery_value::{AbortCause, Error};

const MEMORY_BYTES_MAX: u64 = 16 << 20;
/// Of holding a thread. Waiting for locks or the disk is free.
const TIME_MAX: Duration = Duration::from_millis(500);

/// What is left of it, until the statement has sent its last batch.
pub(crate) struct Resent {
    time_left: Duration,
}

impl Resent {
    pub fn new() -> Resent {
        Resent { time_left: TIME_MAX }
    }

    pub async fn limit<T>(
        &mut self,
        env: &dyn Env,
        budget: &Budget,
        mut work: Pin<&mut impl Future<Output = Result<T, Stop>>>,
    ) -> Result<T, Stop> {
        poll_fn(|context| {
            let began = env.now();
            budget.limit_memory(Some(MEMORY_BYTES_MAX));
            budget.set_deadline(Some((began + self.time_left).0));
            let progress = work.as_mut().poll(context);
            budget.limit_memory(None);
            budget.set_deadline(None);
            self.time_left = self.time_left.saturating_sub(env.running_time(env.now() - began));
            match progress {
                Poll::Pending if self.time_left.is_zero() => Poll::Ready(Err(Stop::TooLong)),
                progress => progress,
            }
        })
        .await
    }
}

pub(crate) fn too_large() -> Error {
    let message = "the statement was lost in a failover, and is too large to be run again unasked";
    Error::aborted(AbortCause::Failover, message).with_routine("resent_statement")
}
