//! Forgetting outcomes that are over a day old, in a way that a jumping clock cannot hurry.
//!
//! About once an hour a busy partition notes its current unique id as a *mark*. Outcomes are stamped
//! with unique ids too, and one is dropped when more than a day's marks have come after it. Between
//! two marks the wall clock must have moved on by an hour, and leaders must have *served* for an hour
//! by their steady clocks. Nobody vouches for the time in which a partition has no leader in memory,
//! so one that is seldom used keeps its outcomes for longer.
//!
//! The [`Horizon`] moves before any row goes, so a missing row is never mistaken for an abort.

use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{
    self as kv, Access, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees, Transaction,
};
use rookery_runtime::{Moment, UnixMicros};
use serde::{Deserialize, Serialize};

use crate::Leader;
use crate::commit::outcome::{IDEMPOTENCY_KEYS, LANES, Outcome, TRANSACTIONS, decode};
use crate::reading::read::Reader;

pub(crate) const HORIZON: IndexId = IndexId(4);

/// The time served since the last mark.
const SERVED: &[u8] = b"served";

const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(30);
const SWEEP_INTERVAL_MAX: Duration = Duration::from_secs(600);
const MARK_INTERVAL: Duration = Duration::from_secs(3600);
const MARKS_KEPT: u32 = 26;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Horizon {
    /// Outcomes stamped below this may be gone.
    pub stamps: u64,
    /// The outcomes of tickets issued up to this may be gone.
    pub tickets: UnixMicros,
    marks: Vec<u64>,
    marked_at: UnixMicros,
}

/// One leader's sweeps.
pub(crate) struct Sweeps {
    began: Moment,
    next: Moment,
    /// The time that it has served until then has been counted.
    counted_until: Moment,
}

impl Sweeps {
    pub fn new(now: Moment) -> Sweeps {
        Sweeps { began: now, next: now + FIRST_SWEEP_AFTER, counted_until: now }
    }

    /// They come ever less often, so that a short leadership has most of its time counted too.
    pub fn is_due(&mut self, now: Moment) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + (now - self.began).min(SWEEP_INTERVAL_MAX);
        }
        is_due
    }

    fn take_served(&mut self, now: Moment) -> Duration {
        now - std::mem::replace(&mut self.counted_until, now)
    }
}

impl Horizon {
    /// Adds the mark `id` if its time has come, and says whether outcomes have expired by that.
    fn mark(&mut self, id: u64, now: UnixMicros, served: &mut Duration) -> bool {
        if now < self.marked_at {
            self.marked_at = now;
        } else if self.marks.is_empty() || *served >= MARK_INTERVAL {
            self.marks.push(id);
            (self.marked_at, *served) = (now, Duration::ZERO);
        }
        let expiring = self.marks.len() > MARKS_KEPT as usize;
        if expiring {
            self.stamps = self.marks.remove(0);
        }
        expiring
    }

    pub fn expire_below(&mut self, stamps: u64) {
        self.marks.clear();
        self.stamps = stamps;
    }

    pub async fn read(reader: &Reader<'_>) -> kv::Result<Horizon> {
        reader.get(HORIZON, &[]).await?.map_or_else(|| Ok(Horizon::default()), |row| decode(&row))
    }
}

impl Leader {
    pub(crate) async fn horizon(&self) -> kv::Result<Horizon> {
        let view = self.view(&mut *self.lock()?);
        Horizon::read(&Reader::committed(self, &view)).await
    }

    pub(crate) async fn sweep(self: Arc<Self>) -> kv::Result<()> {
        let now = self.env.wall_clock();
        let mut transaction = self.begin(None)?;
        let mut horizon: Horizon = transaction.lock_record(HORIZON, &[]).await?.unwrap_or_default();
        if now - MARK_INTERVAL < horizon.marked_at && horizon.marked_at - MARK_INTERVAL < now {
            return Ok(());
        }
        let mut served: Duration =
            transaction.lock_record(HORIZON, SERVED).await?.unwrap_or_default();
        served += self.lock()?.sweeps.take_served(self.env.now());
        let expiring = horizon.mark(transaction.unique_id()?, now, &mut served);
        transaction.put_record(HORIZON, SERVED, &served);
        transaction.put_record(HORIZON, &[], &horizon);
        transaction.commit(None).await?;
        if expiring {
            for index in [LANES, TRANSACTIONS, IDEMPOTENCY_KEYS] {
                self.drop_expired(index, horizon.stamps).await?;
            }
        }
        Ok(())
    }

    async fn drop_expired(self: &Arc<Self>, index: IndexId, stamps: u64) -> kv::Result<()> {
        // A gateway whose clock was far ahead must not put the horizon beyond today's tickets.
        let issued_max = self.env.wall_clock() - MARK_INTERVAL * MARKS_KEPT;
        let expired = |it: &Outcome| {
            it.stamp < stamps && it.ticket.as_ref().is_none_or(|it| it.issued <= issued_max)
        };
        let (access, direction) = (Access::read(ColumnSet::ALL), Direction::Forward);
        let mut scan = Scan {
            index,
            range: KeyRange::ALL,
            direction,
            access,
            sees: Sees::Everything,
            limit: None,
        };
        while !scan.range.is_empty() {
            let mut finder = self.begin(None)?;
            finder.declare_read_only();
            let mut dropper = self.begin(None)?;
            let mut issued = None;
            for (key, row) in finder.scan(&mut scan).await? {
                if expired(&decode(&row)?)
                    && let Some(outcome) = dropper.lock_record(index, &key).await?.filter(expired)
                {
                    issued = issued.max(outcome.ticket.map(|ticket| ticket.issued));
                    dropper.delete(index, &key, &row).await?;
                }
            }
            if let Some(issued) = issued {
                let mut horizon: Horizon =
                    dropper.lock_record(HORIZON, &[]).await?.unwrap_or_default();
                horizon.tickets = horizon.tickets.max(issued);
                dropper.put_record(HORIZON, &[], &horizon);
            }
            dropper.commit(None).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outcomes_expire_after_a_day_of_service() {
        let (mut horizon, mut served) = (Horizon::default(), Duration::ZERO);
        let mut sweep = |half_hours: u32| {
            served += MARK_INTERVAL / 2;
            let now = UnixMicros(half_hours.into());
            horizon
                .mark(half_hours.into(), now, &mut served)
                .then_some((half_hours, horizon.stamps))
        };
        assert_eq!((1..100).find_map(&mut sweep), Some((1 + 2 * MARKS_KEPT, 1)));
    }
}
