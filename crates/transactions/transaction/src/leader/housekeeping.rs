//! What a leader does about once a second, and the caches that it drops when it is not used (R8).

use std::any::Any;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rookery_multiraft::Event;
use rookery_runtime::Moment;

use super::{Leader, Shared};

/// A leader without transactions for a while drops its caches (R8). Each time that they are soon
/// wanted again, it waits twice as long.
const REST_AFTER: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(24);
/// A replica that hears nothing leaves memory, though a transaction may be open and silent.
const REMINDER_INTERVAL: Duration = Duration::from_secs(11);

pub(super) struct Activity {
    attachment: Option<Arc<dyn Any + Send + Sync>>,
    /// Since the last housekeeping.
    pub used: bool,
    used_at: Option<Moment>,
    rests: bool,
    rest_after: Duration,
    remind_at: Moment,
    /// When the followers are next reminded, if a transaction is open.
    confirm_at: Moment,
}

impl Activity {
    pub fn new(now: Moment) -> Activity {
        let (attachment, used, used_at) = Default::default();
        Activity {
            attachment,
            used,
            used_at,
            rests: true,
            rest_after: REST_AFTER.start,
            remind_at: now,
            confirm_at: now + REMINDER_INTERVAL,
        }
    }

    fn note_use(&mut self, now: Moment) {
        let last_use = self.used_at.replace(now);
        if std::mem::take(&mut self.rests) {
            self.rest_after = match last_use.is_some_and(|it| now - it < REST_AFTER.end) {
                true => REST_AFTER.end.min(self.rest_after * 2),
                false => REST_AFTER.start,
            };
        }
    }

    fn begins_rest(&mut self, now: Moment) -> bool {
        self.used_at.is_some_and(|it| now - it >= self.rest_after)
            && !std::mem::replace(&mut self.rests, true)
    }
}

impl Leader {
    /// A cache that lives while this leader is busy. A leader has one, of one type.
    pub fn attachment<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut shared = self.shared();
        shared.activity.used = true;
        let attachment =
            shared.activity.attachment.get_or_insert_with(|| Arc::new(T::default())).clone();
        attachment.downcast().expect("one service uses a partition")
    }

    /// For as long as something waits here that is no transaction, and would be lost if the replica left memory.
    pub async fn keep_in_use(&self) -> Infallible {
        loop {
            self.env.next_tick(REMINDER_INTERVAL).await;
            self.shared().activity.used = true;
        }
    }

    /// A tenant can make it hundreds of megabytes of small pieces, so no task waits for that.
    pub(super) fn drop_attachment(&self, shared: &mut Shared) {
        if let Some(attachment) = shared.activity.attachment.take() {
            self.env.offload_boxed(Box::new(move || drop(attachment)));
        }
    }

    /// Housekeeping, about once a second.
    pub fn tend(self: &Arc<Self>, now: Moment) {
        let Ok(mut shared) = self.lock() else { return };
        if shared.log.in_flight.is_empty() {
            self.old_views.retire(shared.view.take());
        }
        self.flush_forgotten(&mut shared);
        self.announce(&mut shared);
        shared.serial_lock.expire(now);
        if std::mem::take(&mut shared.activity.used) || !shared.transactions.open.is_empty() {
            shared.activity.note_use(now);
            self.meter.working_set.age(now);
            if now >= shared.activity.remind_at {
                shared.activity.remind_at = now + REMINDER_INTERVAL;
                self.tell(Event::Want { partition: self.partition });
            }
            if shared.transactions.open.is_empty() {
                // Those that have ended have reached the followers.
                shared.activity.confirm_at = now + REMINDER_INTERVAL;
            } else if now >= shared.activity.confirm_at {
                shared.activity.confirm_at = now + REMINDER_INTERVAL;
                // Followers that have left memory know no leader, and two of them would elect another.
                let leader = self.clone();
                self.env.spawn(async move { drop(leader.confirm().await) });
            }
            if shared.sweeps.is_due(now) {
                let leader = self.clone();
                self.env.spawn(async move { drop(leader.sweep().await) });
            }
        } else if shared.activity.begins_rest(now) {
            self.drop_attachment(&mut shared);
            self.meter.working_set.rest();
            shared.locks.shrink();
            shared.update_locks.shrink();
            shared.serial_lock.shrink();
            shared.log.in_flight.shrink_to_fit();
            shared.lenders.shrink_to_fit();
            shared.log.confirming.shrink_to_fit();
        }
    }

    /// Zero until it rests.
    pub fn unused_for(&self, now: Moment) -> Duration {
        let shared = self.shared();
        let since = shared.activity.used_at.unwrap_or(shared.activity.remind_at);
        if shared.activity.rests && !shared.activity.used { now - since } else { Duration::ZERO }
    }
}
