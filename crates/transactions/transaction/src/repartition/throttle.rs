//! Slowing a tenant's writers down to the rate at which its move catches up.
//!
//! THROTTLE-1. A transaction begins to write no sooner than the *delay* after it began. A tenant has
//!             only so many at once, so the delay bounds the rate of its writes, whatever their size.
//! THROTTLE-2. It waits at its anchor, and as one that has only read. So it keeps no reader waiting,
//!             and gives way to a writer. To its client it is a wait for a lock.
//! THROTTLE-3. The delay ends with the move, or soon after its mover stops renewing it. No answer
//!             depends on it.
//! THROTTLE-4. A fence waits for one that is young, so that goes on at once. It is not young if it can begin
//!             again unnoticed.
//! THROTTLE-5. What those write may keep every handover from ending. So at the longest delay, a transaction that is
//!             expected to write waits before its first statement, when it can still begin again.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_kv as kv;
use rookery_runtime::Moment;

use crate::leader::Shared;
use crate::transfer::venue::unless_moved;
use crate::{GlobalTxnId, Leader, YOUTH};

const LEASE: Duration = Duration::from_secs(3);
/// THROTTLE-4. By then, one that can begin again has said so.
const RELEASE_AFTER: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Throttle {
    delay: Duration,
    expires_at: Moment,
    pub waiters: BTreeSet<GlobalTxnId>,
}

struct Waiting<'a>(&'a Leader, GlobalTxnId);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.shared().throttle.waiters.remove(&self.1);
    }
}

impl Leader {
    /// THROTTLE-3. Call it again well within three seconds.
    pub fn throttle(&self, delay: Duration) {
        let throttle = &mut self.shared().throttle;
        (throttle.delay, throttle.expires_at) = (delay, self.env.now() + LEASE);
    }

    pub fn is_throttled(&self) -> bool {
        self.atomics.is_moving() && !self.delay(&self.shared()).is_zero()
    }

    /// THROTTLE-1.
    pub async fn await_throttle(
        &self,
        owner: GlobalTxnId,
        began: Moment,
        lock_timeout: Option<Duration>,
    ) -> kv::Result<()> {
        let (asked_at, mut fenced_at) = (self.env.now(), None);
        let _waiting = {
            let mut shared = self.shared();
            if asked_at >= began + self.delay(&shared) {
                return Ok(());
            }
            shared.throttle.waiters.insert(owner);
            Waiting(self, owner)
        };
        let give_up = lock_timeout.map(|limit| asked_at + limit);
        let admit = |shared: &mut Shared| {
            let (now, delay) = (self.env.now(), self.delay(shared));
            fenced_at = shared.barriers.fence.map(|_| fenced_at.unwrap_or(now));
            match fenced_at {
                None if now >= began + delay => {
                    shared.renew_youth(owner, now);
                    return Some(Ok(()));
                }
                Some(since) if shared.is_young(owner) && now - since >= RELEASE_AFTER => {
                    shared.prolong_youth(owner, now - asked_at);
                    return Some(Ok(()));
                }
                _ => {}
            }
            give_up.is_some_and(|it| now >= it).then_some(Err(kv::Error::LockTimeout))
        };
        let admitted = self.until(admit).await;
        self.count_wait(crate::WaitKind::Move, self.env.now() - asked_at);
        unless_moved(admitted)?.unwrap_or(Ok(()))
    }

    /// THROTTLE-5. Says whether a fence has come, behind which the transaction should begin again.
    pub async fn hold_back(&self, owner: GlobalTxnId, lock_timeout: Option<Duration>) -> bool {
        let began = self.env.now();
        let end = began + lock_timeout.map_or(YOUTH, |it| it.min(YOUTH));
        let admit = |shared: &mut Shared| {
            let (now, is_longest) = (self.env.now(), self.delay(shared) >= YOUTH);
            if is_longest && shared.barriers.fence.is_some() {
                return Some(true);
            }
            (!is_longest || now >= end)
                .then(|| shared.prolong_youth(owner, now - began))
                .map(|()| false)
        };
        self.until(admit).await.unwrap_or(false)
    }

    fn delay(&self, Shared { state, throttle, .. }: &Shared) -> Duration {
        let is_in_force = state.shadowing.is_some() && self.env.now() < throttle.expires_at;
        if is_in_force { throttle.delay } else { Duration::ZERO }
    }
}
