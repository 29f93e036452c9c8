//! What a transaction needs only at a stand-in, or does there in another way (`venue`).

use std::sync::Arc;

use rookery_kv::{self as kv, Transaction};
use rookery_layout::PartitionId;
use rookery_multiraft::View;
use rookery_runtime::format;

use crate::commit::outcome::{LANES, TRANSACTIONS};
use crate::leader::Shared;
use crate::locks::{CarriedLock, LockRequest, Span, Standing};
use crate::transfer::forwarded::{ForwardedCommit, LockManner};
use crate::transfer::forwarding::Until;
use crate::transfer::proxy::StandInProxy;
use crate::transfer::venue::{Venue, unless_moved};
use crate::{GlobalTxnId, LocalTransaction, ReadyCommit};

/// Unique ids are fetched this many at a time, and again when half are used.
const IDS_FETCHED: u32 = 1 << 17;
const OWN_RANGES_MAX: usize = 8;

impl LocalTransaction {
    /// Like [`LocalTransaction::peek`], but a stand-in is asked for its present view.
    pub(crate) async fn look(&mut self) -> kv::Result<Arc<View>> {
        let view = self.peek()?;
        let Venue::StandIn(stand_in) = self.venue_of(&view) else { return Ok(view) };
        Box::pin(stand_in.look()).await?;
        self.peek()
    }

    /// Call it before each statement. A leader that has handed over hears of no change of the catalog or of sizes.
    pub async fn catch_up(&mut self) -> kv::Result<()> {
        if self.venue().is_here() {
            return Ok(());
        }
        let view = self.peek()?;
        if let Venue::StandIn(stand_in) = self.venue_of(&view) {
            Box::pin(stand_in.catch_up()).await?;
            self.peek()?;
        }
        Ok(())
    }

    /// FORWARD-4, after a rollback to a savepoint.
    pub fn await_undoing(&self) -> impl Future<Output = Option<()>> + use<> {
        self.leader.await_stand_in(self.owner, Until::CaughtUp)
    }

    /// CARRY-4, for the anchor of a transaction that draws its id at another partition.
    pub async fn note_id_elsewhere(&mut self) -> kv::Result<()> {
        let note = |shared: &mut Shared| {
            shared.transactions.open.entry(self.owner).and_modify(|it| it.has_id_elsewhere = true);
        };
        match self.try_here(note) {
            Ok(Venue::StandIn(stand_in)) => stand_in.renew().await,
            _ => Ok(()),
        }
    }

    /// COMMIT-4, before a read without a lock. No commit changes a snapshot, and a stand-in waits whenever
    /// it is asked to look.
    pub async fn await_rows(&mut self) -> kv::Result<()> {
        if self.reads_one_view() {
            return Ok(());
        }
        unless_moved(self.leader.await_rows().await).map(drop)
    }

    /// The same, before a search is validated. No row that goes, or lies outside its range, can be a phantom.
    pub async fn await_new_rows(
        &mut self,
        index: kv::IndexId,
        range: &kv::KeyRange,
    ) -> kv::Result<()> {
        if !self.reads_one_view() {
            unless_moved(self.leader.await_new_rows(index, range).await)?;
        }
        Ok(())
    }

    /// Those of its own leader would put its rows before all that were added since the handover.
    pub(super) async fn stock_ids(&mut self) -> kv::Result<()> {
        let left = self.forwarded_ids.end - self.forwarded_ids.start;
        if self.leader.has_moved() && !self.enlisted && left < u64::from(IDS_FETCHED / 2) {
            self.forwarded_ids = Box::pin(self.fetch_ids()).await?;
        }
        Ok(())
    }

    pub(super) async fn fetch_ids(&self) -> kv::Result<std::ops::Range<u64>> {
        match self.venue() {
            Venue::StandIn(stand_in) if self.leader.has_moved() => stand_in.unique_ids().await,
            _ => self.leader.reserve_ids(IDS_FETCHED),
        }
    }

    /// STAND-IN-3. Whether a write adds no row, and lies within the range that was just locked for it.
    pub(super) fn may_write_unasked(&self, claim: &LockRequest, growth: kv::IndexSize) -> bool {
        growth.rows <= 0
            && !self.venue().is_here()
            && self.last_claim.as_ref().is_some_and(|it| it.spans(claim))
    }

    /// STAND-IN-3.
    pub(super) async fn lock_at(
        &mut self,
        stand_in: StandInProxy,
        lock: LockRequest,
        manner: LockManner,
    ) -> kv::Result<bool> {
        // The stand-in may have waited.
        self.has_waited = true;
        let is_granted = stand_in.lock(&lock, manner, self.advice, self.lock_timeout).await?;
        if is_granted && !lock.access.writes().is_empty() {
            self.last_claim = Some(lock);
        }
        Ok(is_granted)
    }

    /// The rest of [`LocalTransaction::take`].
    pub(super) async fn take_at(
        &mut self,
        stand_in: StandInProxy,
        claim: LockRequest,
        is_noted: bool,
    ) -> kv::Result<Arc<View>> {
        if self.own_ranges.iter().any(|it| it.spans(&claim)) {
            self.conditional.keep();
            return self.peek();
        }
        if !is_noted {
            self.note_claim(&claim, true).await?;
        }
        self.lock_at(stand_in, claim.clone(), LockManner::Wait).await?;
        if matches!(claim.span, Span::Range(_))
            && claim.access.covers(kv::Access::EXCLUSIVE)
            && !self.leader.layout().scheme.placement(claim.index).floats()
        {
            self.own_ranges.truncate(OWN_RANGES_MAX - 1);
            if !self
                .own_ranges
                .iter()
                .any(|it| it.index == claim.index && it.to_range().covers(&claim.to_range()))
            {
                self.own_ranges.insert(0, claim);
            }
        }
        self.peek()
    }

    pub(super) fn is_in_own_range(&self, index: kv::IndexId, key: &[u8]) -> bool {
        self.own_ranges
            .iter()
            .any(|it| it.spans(&LockRequest::key(index, key, kv::Access::EXCLUSIVE)))
    }

    /// For when it may no longer hold them.
    pub(crate) fn forget_claims(&mut self) {
        self.last_claim = None;
        self.own_ranges.clear();
    }

    pub(crate) async fn holds(&mut self, lock: &LockRequest) -> kv::Result<bool> {
        match self.try_here(|shared| shared.locks.holds(self.owner, lock))? {
            Venue::Here(holds) => Ok(holds),
            Venue::StandIn(stand_in) => Box::pin(stand_in.holds(lock)).await,
        }
    }

    /// See [`crate::locks::LockTable::list_write`].
    pub(crate) async fn list_writes(
        &mut self,
        mut writes: impl Iterator<Item = LockRequest>,
    ) -> kv::Result<bool> {
        let list = |shared: &mut Shared| writes.all(|it| shared.locks.list_write(self.owner, it));
        match self.try_here(list)? {
            Venue::Here(are_listed) => Ok(are_listed),
            Venue::StandIn(stand_in) => {
                stand_in.list_writes(writes.map(|it| CarriedLock::new(&it)).collect()).await
            }
        }
    }

    pub(super) fn set_standing(&self, index: kv::IndexId, key: &[u8], standing: Standing) {
        let venue = {
            let mut shared = self.leader.shared();
            shared.locks.set_standing(self.owner, index, key, standing);
            self.venue()
        };
        if let Venue::StandIn(stand_in) = venue
            && (self.lists_writes || !self.is_in_own_range(index, key))
        {
            stand_in.set_standing(index, key, standing);
        }
    }

    /// With `writers`, it only prepares.
    pub(crate) async fn forward_commit(
        &mut self,
        stand_in: StandInProxy,
        ReadyCommit { timestamp, tally, receipt }: ReadyCommit,
        writers: Option<Vec<PartitionId>>,
    ) -> kv::Result<()> {
        let size_bytes = self.used_bytes.and(self.account).map(|it| it.quota.size_bytes);
        let room = size_bytes.map(|size_bytes| (self.buffer.net_bytes(), size_bytes));
        // From here on the stand-in answers for its runs.
        let mut buffer = std::mem::take(&mut self.buffer);
        // These are made again, under the successor's locks.
        for layer in &mut buffer.layers {
            layer.memory.retain(|index, _| ![LANES, TRANSACTIONS].contains(index));
        }
        let all = buffer.flatten();
        let writes = format::encode(&all.to_commit(tally)).into();
        let bounds = all.runs.iter().map(|run| Vec::from_iter(run.bounds.clone())).collect();
        let commit = ForwardedCommit { writes, bounds, room, receipt, timestamp, writers };
        stand_in.commit(Box::new(commit)).await
    }

    /// Takes the locks that `former` has in `index` without waiting, in order to outlast it. Returns
    /// false if it has none here. Nothing may have been read or written under them.
    pub async fn share_locks(
        &mut self,
        former: GlobalTxnId,
        index: kv::IndexId,
    ) -> kv::Result<bool> {
        self.intend_to_write().await?;
        match self.try_here_unless_aborted(|it| it.locks.share(self.owner, former, index))? {
            Venue::Here(has_any) => Ok(has_any),
            Venue::StandIn(stand_in) => stand_in.share_locks(former, index).await,
        }
    }
}
