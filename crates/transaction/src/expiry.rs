//! Forgetting outcomes that are over a day old, in a way that a jumping clock cannot hurry.
//!
//! About once an hour a busy partition notes its current unique id as a *mark*. Outcomes are stamped
//! with unique ids too, and one is dropped when more than a day's marks have come after it. The
//! wall clock only spaces the marks, and however far it jumps, it adds one.
//!
//! The [`Horizon`] moves before any row goes, so a missing row is never mistaken for an abort.

use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{
    self as kv, Access, ColumnSet, Direction, IndexId, KeyRange, Scan, Sees, Transaction,
};
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use crate::Leader;
use crate::outcome::{IDEMPOTENCY_KEYS, LANES, Outcome, TRANSACTIONS, decode};
use crate::read::Reader;

pub(crate) const HORIZON: IndexId = IndexId(4);

pub(crate) const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(30);
pub(crate) const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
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

impl Horizon {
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
        if horizon.marked_at < now {
            horizon.marks.push(transaction.unique_id()?);
        }
        horizon.marked_at = now;
        let expiring = horizon.marks.len() > MARKS_KEPT as usize;
        if expiring {
            horizon.stamps = horizon.marks.remove(0);
        }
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
