//! Holding a split tenant to its size, which no one partition knows.
//!
//! A transaction adds up what it writes, and the anchor has a census of the other partitions that is
//! about a second old. That is enough to let most transactions through. One that comes near the limit
//! has the partitions counted afresh before it commits, and none is refused on an old count.
//!
//! No one partition knows what the transaction needs of a disk either. Once it has added much, they are asked (DISK-7).

use std::sync::Arc;

use rookery_kv::{self as kv, IndexId, Savepoint};

use crate::Coordinator;
use crate::two_phase::branches::Branches;
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::site::CoordinatorState;

/// More than a tenant is likely to grow between one census and the next.
const NEAR_BYTES: i64 = 64 << 20;
/// A transaction that adds less commits without asking. It is a small part of the least reserve.
const DISK_CHECK_BYTES_MIN: i64 = 128 << 10;
/// One that goes on asks whenever it has added this much more.
const DISK_CHECK_INTERVAL_BYTES: i64 = 2 << 20;

/// What one transaction adds to its tenant.
pub(crate) struct Growth {
    /// `None` for Rookery's own work, which is never refused.
    size_bytes: Option<u64>,
    bytes: i64,
    /// `bytes` as it was at each savepoint.
    saved: Vec<i64>,
    /// What the tenant had room for when that was last worked out.
    room_bytes: Option<i64>,
    /// Added since the disks were checked, whatever was freed.
    unchecked_bytes: i64,
}

impl Growth {
    pub fn new(size_bytes: Option<u64>) -> Growth {
        Growth { size_bytes, bytes: 0, saved: Vec::new(), room_bytes: None, unchecked_bytes: 0 }
    }

    /// Whether [`Branches::check_disks`] is to be called now.
    pub fn take_disk_check(&mut self, commits: bool) -> bool {
        let is_due = self.unchecked_bytes >= DISK_CHECK_INTERVAL_BYTES || commits;
        if is_due {
            self.unchecked_bytes = 0;
        }
        is_due && self.size_bytes.is_some() && self.bytes >= DISK_CHECK_BYTES_MIN
    }

    pub fn set_size(&mut self, size_bytes: u64) {
        if self.size_bytes.is_some_and(|it| it != size_bytes) {
            (self.size_bytes, self.room_bytes) = (Some(size_bytes), None);
        }
    }

    pub fn free(&mut self, index: IndexId, bytes: i64) {
        if index >= IndexId::FIRST_USER {
            self.bytes -= bytes;
        }
    }

    /// An idempotency key is judged at the commit, since deletes may yet make up for it.
    pub fn add_key(&mut self, bytes: i64) {
        self.bytes += bytes;
    }

    /// Counts a write, unless there is no room for it.
    pub async fn add(
        &mut self,
        index: IndexId,
        bytes: i64,
        (coordinator, site): (&Arc<Coordinator>, &Arc<CoordinatorState>),
    ) -> kv::Result<()> {
        let total = self.bytes + bytes;
        if index >= IndexId::FIRST_USER && bytes > 0 && total > 0 && total > self.room(site) {
            Box::pin(self.recount(total, coordinator, site)).await?;
        }
        self.free(index, -bytes);
        self.unchecked_bytes += bytes.max(0);
        Ok(())
    }

    /// Others may have taken the room while the transaction was open.
    pub async fn check(
        &mut self,
        coordinator: &Arc<Coordinator>,
        site: &Arc<CoordinatorState>,
    ) -> kv::Result<()> {
        self.room_bytes = None;
        if self.bytes > 0
            && self.size_bytes.is_some()
            && (!site.has_census() || self.bytes + NEAR_BYTES > self.room(site))
        {
            self.recount(self.bytes, coordinator, site).await?;
        }
        Ok(())
    }

    fn room(&mut self, site: &CoordinatorState) -> i64 {
        let size_bytes = self.size_bytes.and_then(|it| it.try_into().ok()).unwrap_or(i64::MAX);
        *self.room_bytes.get_or_insert_with(|| size_bytes - site.used_bytes())
    }

    async fn recount(
        &mut self,
        wanted_bytes: i64,
        coordinator: &Arc<Coordinator>,
        site: &Arc<CoordinatorState>,
    ) -> kv::Result<()> {
        site.recount(coordinator).await;
        self.room_bytes = None;
        let fits = wanted_bytes <= self.room(site);
        match self.size_bytes {
            Some(size_bytes) if !fits => Err(kv::Error::Full { size_bytes }),
            _ => Ok(()),
        }
    }

    pub fn save(&mut self, savepoint: Savepoint) {
        self.saved.truncate(savepoint.0 - 1);
        self.saved.push(self.bytes);
    }

    pub fn restore(&mut self, savepoint: Savepoint) {
        self.bytes = self.saved[savepoint.0 - 1];
    }
}

impl Branches {
    /// DISK-7.
    pub async fn check_disks(&mut self, commits: bool) -> kv::Result<()> {
        let writers = self.members_that(|_, member| member.wrote);
        if writers.len() < 2 {
            return Ok(());
        }
        let need = |answer| match answer {
            Answer::DiskNeed(need) => need,
            _ => unreachable!("it was asked for"),
        };
        let answers = self.broadcast(&writers, Op::DiskNeed { commits }).await?;
        self.terms.site.leader.check_disks_for(&Vec::from_iter(answers.into_iter().map(need)))
    }
}
