//! Slowing a tenant's writers down to the rate at which its move catches up.
//!
//! THROTTLE-1. A transaction begins to write no sooner than the *delay* after it began. A tenant has
//!             only so many at once, so the delay bounds the rate of its writes, whatever their size.
//! THROTTLE-2. It waits at its anchor, and as one that has only read. So it keeps no reader waiting,
//!             and gives way to a writer or a fence. To its client it is a wait for a lock.
//! THROTTLE-3. The delay ends with the move, or soon after its mover stops renewing it. No answer
//!             depends on it.

use std::time::Duration;

use rookery_kv as kv;
use rookery_runtime::Moment;

use crate::Leader;
use crate::leader::Shared;

const LEASE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Throttle {
    delay: Duration,
    expires_at: Moment,
}

impl Leader {
    /// THROTTLE-3. Call it again well within three seconds.
    pub fn throttle(&self, delay: Duration) {
        self.shared().throttle = Throttle { delay, expires_at: self.env.now() + LEASE };
    }

    pub fn is_throttled(&self) -> bool {
        self.atomics.is_moving() && !self.delay(&self.shared()).is_zero()
    }

    /// THROTTLE-1.
    pub async fn await_throttle(
        &self,
        began: Moment,
        lock_timeout: Option<Duration>,
    ) -> kv::Result<()> {
        let give_up = lock_timeout.map(|limit| self.env.now() + limit);
        let admit = |shared: &mut Shared| {
            let now = self.env.now();
            if now >= began + self.delay(shared) {
                return Some(Ok(()));
            }
            give_up.is_some_and(|it| now >= it).then_some(Err(kv::Error::LockTimeout))
        };
        let (asked_at, is_delayed) = (self.env.now(), admit(&mut self.shared()).is_none());
        let admitted = self.until(admit).await;
        if is_delayed {
            self.count_wait(crate::WaitKind::Move, self.env.now() - asked_at);
        }
        match admitted {
            Err(kv::Error::LeaderMoved) => Ok(()),
            admitted => admitted?,
        }
    }

    pub(crate) fn delay(&self, Shared { state, throttle, .. }: &Shared) -> Duration {
        let is_in_force = state.shadowing.is_some() && self.env.now() < throttle.expires_at;
        if is_in_force { throttle.delay } else { Duration::ZERO }
    }
}
