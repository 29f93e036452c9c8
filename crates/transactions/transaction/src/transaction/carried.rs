//! What a transaction does differently once its leader has handed over (`succession`).

use std::sync::Arc;

use futures::future::OptionFuture;
use rookery_kv::{self as kv, Transaction};
use rookery_layout::PartitionId;
use rookery_multiraft::{Tally, Timestamp, View};
use rookery_runtime::format;

use crate::commit::outcome::{LANES, TRANSACTIONS};
use crate::locks::{CarriedLock, LockRequest, Span, Standing};
use crate::transfer::forwarded::{
    ForwardedAnswer as Answer, ForwardedCall as Call, ForwardedCommit, LockManner,
};
use crate::transfer::forwarding::{Until, is_remote};
use crate::{CommitRecord, GlobalTxnId, LocalTransaction};

/// Unique ids are fetched this many at a time, and again when half are used.
const IDS_FETCHED: u32 = 1 << 17;
const OWN_RANGES_MAX: usize = 8;

impl LocalTransaction {
    pub(crate) fn forward(&self, call: Call) -> impl Future<Output = kv::Result<Answer>> + use<> {
        self.leader.forward(self.owner, call)
    }

    /// Like [`LocalTransaction::peek`], but a stand-in is asked for its present view.
    pub(crate) fn look(&mut self) -> impl Future<Output = kv::Result<Arc<View>>> {
        self.choose_view(Call::Look)
    }

    async fn choose_view(&mut self, call: Call) -> kv::Result<Arc<View>> {
        let view = self.peek()?;
        if !is_remote(&view) {
            return Ok(view);
        }
        self.forward(call).await?;
        self.peek()
    }

    /// Call it before each statement if its leader is deposed, since that hears of no change of the catalog or of sizes.
    pub async fn catch_up(&mut self) -> kv::Result<()> {
        self.choose_view(Call::CatchUp).await.map(drop)
    }

    /// FORWARD-4, after a rollback to a savepoint.
    pub fn await_undoing(&self) -> impl Future<Output = Option<()>> + use<> {
        self.leader.await_stand_in(self.owner, Until::CaughtUp)
    }

    /// CARRY-4, for the anchor of a transaction that draws its id at another partition.
    pub async fn note_id_elsewhere(&mut self) -> kv::Result<()> {
        let noted = self.leader.lock().map(|mut shared| {
            shared.transactions.open.entry(self.owner).and_modify(|it| it.has_id_elsewhere = true);
        });
        match noted {
            // FORWARD-3. This opens its stand-in.
            Err(kv::Error::LeaderMoved) => self.forward(Call::Renew).await.map(drop),
            _ => Ok(()),
        }
    }

    /// COMMIT-4, before a read without a lock. No commit changes a snapshot.
    pub async fn await_rows(&mut self) -> kv::Result<()> {
        if self.reads_one_view() {
            return Ok(());
        }
        match self.leader.await_rows().await {
            // A stand-in waits whenever it is asked to look.
            Err(kv::Error::LeaderMoved) => Ok(()),
            awaited => awaited,
        }
    }

    /// The same, before a search is validated. No row that goes, or lies outside its range, can be a phantom.
    pub async fn await_new_rows(
        &mut self,
        index: kv::IndexId,
        range: &kv::KeyRange,
    ) -> kv::Result<()> {
        let is_current = !self.reads_one_view();
        match OptionFuture::from(is_current.then(|| self.leader.await_new_rows(index, range))).await
        {
            None | Some(Err(kv::Error::LeaderMoved)) => Ok(()),
            Some(awaited) => awaited,
        }
    }

    /// Those of its own leader would put its rows before all that were added since the handover.
    pub(super) async fn stock_ids(&mut self) -> kv::Result<()> {
        let left = self.forwarded_ids.end - self.forwarded_ids.start;
        if !self.enlisted && left < u64::from(IDS_FETCHED / 2) && self.leader.has_moved() {
            self.forwarded_ids = self.fetch_ids().await?;
        }
        Ok(())
    }

    pub(super) async fn fetch_ids(&self) -> kv::Result<std::ops::Range<u64>> {
        if !self.leader.has_moved() {
            return self.leader.reserve_ids(IDS_FETCHED);
        }
        match self.forward(Call::UniqueIds).await? {
            Answer::UniqueIds(ids) => Ok(ids),
            _ => unreachable!("they were asked for"),
        }
    }

    /// STAND-IN-3.
    pub(super) async fn forward_lock(
        &mut self,
        lock: LockRequest,
        manner: LockManner,
    ) -> kv::Result<bool> {
        // The stand-in may have waited.
        self.has_waited = true;
        let (advice, timeout) = (Box::new(self.advice), self.lock_timeout);
        let call = Call::Lock { lock: CarriedLock::new(&lock), manner, advice, timeout };
        let is_granted = self.forward(call).await?.is_true();
        if is_granted && !lock.access.writes().is_empty() {
            self.last_claim = Some(lock);
        }
        Ok(is_granted)
    }

    /// The rest of [`LocalTransaction::take`].
    pub(super) async fn take_at_stand_in(
        &mut self,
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
        self.forward_lock(claim.clone(), LockManner::Wait).await?;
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
        if let Some(shared) = self.leader.lock_unless_moved()? {
            return Ok(shared.locks.holds(self.owner, lock));
        }
        Ok(self.forward(Call::Holds(CarriedLock::new(lock))).await?.is_true())
    }

    /// See [`crate::locks::LockTable::list_write`].
    pub(crate) async fn list_writes(
        &mut self,
        mut writes: impl Iterator<Item = LockRequest>,
    ) -> kv::Result<bool> {
        if let Some(mut shared) = self.leader.lock_unless_moved()? {
            return Ok(writes.all(|write| shared.locks.list_write(self.owner, write)));
        }
        let writes = writes.map(|it| CarriedLock::new(&it)).collect();
        Ok(Box::pin(self.forward(Call::ListWrites(writes))).await?.is_true())
    }

    pub(super) fn set_standing(&self, index: kv::IndexId, key: &[u8], standing: Standing) {
        let mut shared = self.leader.shared();
        shared.locks.set_standing(self.owner, index, key, standing);
        let has_own_lock = || self.lists_writes || !self.is_in_own_range(index, key);
        if shared.deposed && has_own_lock() {
            shared.post(self.owner, Call::SetStanding(index, key.to_vec().into(), standing));
        }
    }

    /// With `writers`, it only prepares.
    pub(crate) async fn forward_commit(
        &mut self,
        writers: Option<Vec<PartitionId>>,
        receipt: Option<CommitRecord>,
        tally: Tally,
        timestamp: Option<Timestamp>,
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
        self.forward(Call::Commit(Box::new(commit))).await.map(drop)
    }

    /// Takes the locks that `former` has in `index` without waiting, in order to outlast it. Returns
    /// false if it has none here. Nothing may have been read or written under them.
    pub async fn share_locks(
        &mut self,
        former: GlobalTxnId,
        index: kv::IndexId,
    ) -> kv::Result<bool> {
        self.intend_to_write().await?;
        let shared = self
            .leader
            .lock_for(self.owner)
            .map(|mut it| it.locks.share(self.owner, former, index));
        match shared {
            Err(kv::Error::LeaderMoved) => {
                Ok(self.forward(Call::ShareLocks(former, index)).await?.is_true())
            }
            shared => shared,
        }
    }
}
