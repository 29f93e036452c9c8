//! Writes that are too many for memory, on their way through the log into the store.
//!
//! STAGE-1. Staged entries are not waited for, so a statement makes its next rows while the last are
//!          logged and applied. Its commit or its rollback comes after them in the same log.
//! STAGE-2. A read of an index waits until the view has all that was staged for that index.
//! STAGE-3. Once a statement has begun to stage, rows that lie beyond all that it staged, or are known to be absent, go to
//!          the log without being buffered. No layer has a write in memory for any of their keys, so they overtake none.
//! STAGE-4. While the store is behind with its compactions, staging waits, so that commits need not.
//! STAGE-5. Staged writes stay on every replica's disk until their transaction ends, even those that it
//!          has overwritten since. So a partition's open transactions may stage only so much between
//!          them.
//! STAGE-6. While others commit, one batch of rows at a time is on its way, since each of their entries is applied after it.
//!          Where that is quick, the next is logged meanwhile.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, PackedRows, Transaction};
use rookery_layout::Account;
use rookery_memory::{Holding, STEP_BYTES};
use rookery_multiraft::{Change, Command, Commit, RunId, Space, Write};
use rookery_runtime::{Moment, format};
use tokio::sync::oneshot;

use crate::leader::OnApply;
use crate::locks::LockRequest;
use crate::reading::read::Reader;
use crate::transfer::venue::Venue;
use crate::writing::buffer::{Pending, Run, runs_near};
use crate::writing::overflow::INLINE_ROW_BYTES_MAX;
use crate::writing::staged_keys::StagedKeys;
use crate::{GlobalTxnId, Leader, LocalTransaction};

/// Writes beyond this are staged in the store, and no more than this is on its way there.
const MEMORY_BYTES_MAX: usize = 8 << 20;
/// Less among other tenants, or beside its own tenant's commits, which would wait behind so large a write to the log.
const CROWDED_MEMORY_BYTES_MAX: usize = 512 << 10;
/// It has company for so long after others have committed twice within a shorter time.
const COMPANY_LASTS: Duration = Duration::from_secs(2);
const COMPANY_PERIOD: Duration = Duration::from_millis(100);
/// STAGE-6. A commit may wait about twice this behind two batches.
const PROMPT_WAIT_MAX: Duration = Duration::from_millis(4);
const YIELDING_ROWS_MIN: usize = 32;
const STAGE_ENTRY_BYTES: usize = 256 << 10;
/// STAGE-5. So many times the tenant's size, which lets a migration rewrite all of it several times.
const STAGED_SIZES_MAX: u64 = 4;
const STAGED_BYTES_MAX_MIN: u64 = 64 << 20;
const STORE_PAUSE: Duration = Duration::from_millis(5);
/// For each entry, so that a store that is always behind starves no transaction.
const STORE_PAUSES_MAX: usize = 20;

/// Whether new rows must be looked for first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    Doubted,
    Known,
}

#[derive(Default)]
pub(crate) struct Staging {
    /// Entries that may not be in view yet, oldest first, with their sizes.
    in_flight: VecDeque<(oneshot::Receiver<()>, usize)>,
    pub in_flight_bytes: usize,
    /// Those entries write no index but these.
    indexes: Vec<IndexId>,
    /// Covers the buffer and those entries, once they are large enough to matter.
    holding: Option<Holding>,
    charges: BTreeMap<RunId, Charge>,
    keys: Option<Arc<StagedKeys>>,
    /// When it last counted the leader's commits, and their number then.
    counted: Option<(Moment, u64)>,
    has_company_until: Option<Moment>,
    /// Its last wait for a batch was short.
    is_prompt: bool,
}

/// One run's part of [`Leader::staged_bytes`], which it gives back when it is dropped.
struct Charge {
    total: Arc<AtomicU64>,
    bytes: u64,
    put_bytes: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        let total = self.total.fetch_sub(self.bytes, Relaxed);
        assert!(total >= self.bytes, "STAGE-5: more is given back than was staged");
    }
}

/// The size of all, and of those that are no deletes.
pub(crate) fn measure<'a>(writes: impl Iterator<Item = impl Borrow<Write<'a>>>) -> (u64, u64) {
    writes.fold((0, 0), |(bytes, put_bytes), write| {
        let size = write.borrow().size_bytes() as u64;
        (bytes + size, put_bytes + if write.borrow().change == Change::Delete { 0 } else { size })
    })
}

impl Staging {
    pub fn put_bytes(&self) -> u64 {
        self.charges.values().map(|charge| charge.put_bytes).sum()
    }

    pub fn delete_bytes(&self) -> u64 {
        self.charges.values().map(|charge| charge.bytes - charge.put_bytes).sum()
    }

    fn new_run(&mut self, id: RunId) -> Run {
        if !self.charges.is_empty()
            && let Some(larger) = StagedKeys::after(self.keys.as_deref())
        {
            self.keys = Some(Arc::new(larger));
        }
        Run { id, bounds: BTreeMap::new(), keys: self.keys.clone() }
    }

    fn has_company(&mut self, leader: &Leader) -> bool {
        let (now, (here, elsewhere)) = (leader.env.now(), leader.meter().entered());
        let (since, earlier) = *self.counted.get_or_insert((now, here + elsewhere));
        let periods = (now - since).as_micros() / COMPANY_PERIOD.as_micros();
        if u128::from((here + elsewhere).saturating_sub(earlier)) >= 2 * periods.max(1) {
            (self.counted, self.has_company_until) = (None, Some(now + COMPANY_LASTS));
        } else if periods > 0 {
            self.counted = None;
        }
        self.has_company_until.is_some_and(|until| now < until)
    }

    /// Comes before any of the writes that were measured is sent.
    fn admit(leader: &Leader, account: Option<Account>, measured: (u64, u64)) -> kv::Result<()> {
        let (Some(Account { quota, .. }), (bytes, put_bytes)) = (account, measured) else {
            return Ok(());
        };
        // One that was resized below what it holds must still be able to delete that.
        let size_bytes = quota.size_bytes.max(leader.state().used_bytes());
        let limit = STAGED_BYTES_MAX_MIN.max(size_bytes.saturating_mul(STAGED_SIZES_MAX));
        if leader.staged_bytes.load(Relaxed) + bytes > limit {
            return Err(kv::Error::NoRoom(format!(
                "the database's open transactions have written over {limit} bytes; commit more often, \
                 or resize it"
            )));
        }
        leader.admit_deletes(bytes - put_bytes, 0)?;
        if put_bytes == 0 { Ok(()) } else { leader.admit_growth(put_bytes) }
    }

    fn send(
        &mut self,
        leader: &Leader,
        (owner, account): (GlobalTxnId, Option<Account>),
        run: RunId,
        writes: Vec<Write<'_>>,
    ) -> kv::Result<()> {
        let (bytes, put_bytes) = measure(writes.iter());
        let new = || Charge { total: leader.staged_bytes.clone(), bytes: 0, put_bytes: 0 };
        let charge = self.charges.entry(run).or_insert_with(new);
        (charge.bytes, charge.put_bytes) = (charge.bytes + bytes, charge.put_bytes + put_bytes);
        charge.total.fetch_add(bytes, Relaxed);
        let bytes = bytes as usize;
        for write in &writes {
            if !self.indexes.contains(&write.index) {
                self.indexes.push(write.index);
            }
        }
        leader.meter().bill(account, bytes);
        leader.meter().count_rows(writes.len());
        let applied = leader.stage(owner, run, format::encode(&Command::Stage { run, writes }))?;
        self.in_flight.push_back((applied, bytes));
        self.in_flight_bytes += bytes;
        Ok(())
    }

    /// Returns false if none was in flight.
    async fn await_oldest(&mut self) -> kv::Result<bool> {
        let Some((applied, bytes)) = self.in_flight.front_mut() else { return Ok(false) };
        if applied.is_terminated() || applied.await.is_err() {
            return Err(kv::Error::LeaderLost);
        }
        self.in_flight_bytes -= *bytes;
        self.in_flight.pop_front();
        Ok(true)
    }

    /// STAGE-6.
    async fn make_way(&mut self, leader: &Leader) -> kv::Result<()> {
        let began = leader.env.now();
        while self.in_flight.len() > usize::from(self.is_prompt) && self.await_oldest().await? {}
        self.is_prompt = leader.env.now() - began < PROMPT_WAIT_MAX;
        Ok(())
    }

    /// STAGE-2.
    pub async fn await_index(&mut self, index: IndexId) -> kv::Result<()> {
        if self.indexes.iter().any(|staged| staged.overflow() == index.overflow()) {
            while self.await_oldest().await? {}
            assert_eq!(self.in_flight_bytes, 0, "STAGE-2: staged writes are not yet in view");
            self.indexes.clear();
        }
        Ok(())
    }
}

impl Leader {
    /// Resolves once the entry is applied.
    pub(crate) fn stage(
        &self,
        owner: GlobalTxnId,
        run: RunId,
        entry: Vec<u8>,
    ) -> kv::Result<oneshot::Receiver<()>> {
        Ok(match self.venue_after(owner, self.lock())? {
            Venue::Here(mut shared) => {
                shared.transactions.runs.insert(run, owner);
                self.propose_locked(&mut shared, entry, OnApply::Nothing)
            }
            Venue::StandIn(stand_in) => stand_in.stage(run, entry),
        })
    }

    /// STAGE-4.
    pub(crate) async fn await_store(&self) {
        for _ in (0..STORE_PAUSES_MAX).take_while(|_| self.store.is_behind()) {
            self.env.sleep(STORE_PAUSE).await;
        }
    }
}

impl LocalTransaction {
    pub(crate) async fn insert_packed(
        &mut self,
        index: IndexId,
        rows: &PackedRows,
        absence: Absence,
    ) -> kv::Result<bool> {
        let fits = |&(key, row): &(&[u8], &[u8])| {
            key.len() <= kv::KEY_BYTES_MAX && row.len() <= INLINE_ROW_BYTES_MAX
        };
        let Some(sorted) = rows.sorted().filter(|rows| rows.iter().all(fits)) else {
            return Ok(false);
        };
        let keys: Vec<_> = sorted.iter().map(|&(key, _)| key).collect();
        let Some((first, last)) = keys.first().zip(keys.last()) else { return Ok(true) };
        let range = KeyRange { start: first.to_vec(), end: Some(KeyRange::successor(last)) };
        let runs = self.buffer.layers.iter().flat_map(|layer| &layer.runs);
        let near = runs.filter(|run| run.bounds.get(&index).is_some_and(|it| it.overlaps(&range)));
        let is_doubted = absence == Absence::Doubted;
        let near: BTreeSet<_> = near.filter(|_| is_doubted).map(|run| run.id).collect();
        if self.staging.has_company(&self.leader) {
            self.staging.make_way(&self.leader).await?;
        }
        if !self.claim_unbuffered(index, &keys, &range).await?
            || is_doubted && !self.are_absent(index, &keys, &range, &near).await?
        {
            return Ok(false);
        }
        // Their locks may have become a span, which takes a pass over all that it holds.
        if keys.len() >= YIELDING_ROWS_MIN {
            self.yield_now().await;
        }
        self.let_searches_end(index, (first, last)).await?;
        if near.is_empty() && !self.buffer.statement().runs.is_empty() {
            let bytes = rows.size().bytes as u64;
            Staging::admit(&self.leader, self.account, (bytes, bytes))?;
        }
        self.charge(rows.size().bytes)?;
        let (owner, layer) = (self.owner(), self.buffer.statement());
        layer.grow(index, rows.size());
        if let Some(run) = layer.runs.last_mut().filter(|_| near.is_empty()) {
            run.cover(index, range); // STAGE-3
            run.note(index, keys.iter().copied());
            let put = |(key, row)| Write { index, key, change: Change::Put(row) };
            let writes = sorted.into_iter().map(put).collect();
            self.staging.send(&self.leader, (owner, self.account), run.id, writes)?;
        } else {
            for (key, row) in sorted {
                layer.write(index, key.to_vec(), Pending::Put(row.to_vec()));
            }
        }
        self.keep_within_memory().await.map(|()| true)
    }

    /// Whether `keys`, which ascend through `range`, could be locked at once, and have no write in memory.
    async fn claim_unbuffered(
        &mut self,
        index: IndexId,
        keys: &[&[u8]],
        range: &KeyRange,
    ) -> kv::Result<bool> {
        self.intend_to_write().await?;
        self.repay_before(&LockRequest::range(index, range.clone(), Access::EXCLUSIVE)).await?;
        if self.buffer.layers.iter().any(|layer| layer.buffers_any(index, keys, range))
            || !self.lock_ascending(index, keys, range).await?
        {
            return Ok(false);
        }
        if self.lists_writes {
            let writes = Vec::from_iter(keys.iter().map(|key| LockRequest::insert(index, key)));
            self.lists_writes = self.list_writes(writes.into_iter()).await?;
        }
        Ok(true)
    }

    /// Whether they have neither a row nor a staged write. No runs reach their range but those that are `near`.
    async fn are_absent(
        &mut self,
        index: IndexId,
        keys: &[&[u8]],
        range: &KeyRange,
        near: &BTreeSet<RunId>,
    ) -> kv::Result<bool> {
        if !near.is_empty() {
            self.staging.await_index(index).await?;
        }
        let view = self.peek()?;
        let reader = Reader::committed(&self.leader, &view);
        let has_rows = !reader.scan(index, range, Direction::Forward, 1).await?.rows.is_empty();
        let runs = self.buffer.layers.iter().flat_map(|layer| &layer.runs);
        let (filtered, others): (Vec<_>, Vec<_>) =
            runs.filter(|run| near.contains(&run.id)).partition(|run| run.keys.is_some());
        let staged =
            |runs: &[&Run]| Vec::from_iter(runs.iter().map(|it| Space::Staged(it.id, index)));
        let mut spaces = staged(&others);
        spaces.extend(has_rows.then_some(Space::Committed(index)));
        let is_doubtful =
            |key: &&[u8]| runs_near(filtered.iter().copied(), index, key).next().is_some();
        let doubtful = Vec::from_iter(keys.iter().copied().filter(is_doubtful));
        Ok(!reader.finds_any(spaces, keys).await?
            && (doubtful.is_empty() || !reader.finds_any(staged(&filtered), &doubtful).await?))
    }

    pub(crate) async fn lock_ascending(
        &mut self,
        index: IndexId,
        keys: &[&[u8]],
        range: &KeyRange,
    ) -> kv::Result<bool> {
        let owner = self.owner();
        match self.try_here_unless_aborted(|it| {
            it.locks.try_acquire_ascending(owner, index, keys, range)
        })? {
            Venue::Here(is_granted) => Ok(is_granted),
            Venue::StandIn(stand_in) => stand_in.lock_ascending(index, keys, range).await,
        }
    }

    /// Follows every write.
    pub(crate) async fn keep_within_memory(&mut self) -> kv::Result<()> {
        let buffered_bytes = self.buffer.memory_bytes();
        if buffered_bytes + self.staging.in_flight_bytes < STEP_BYTES {
            return Ok(());
        }
        let allowance = self.leader.allowance.get().cloned();
        let is_crowded = allowance.as_ref().is_some_and(|it| it.is_crowded())
            || self.staging.has_company(&self.leader);
        // Each sealed layer would be an entry and a run of its own.
        let is_crowded = is_crowded && !self.buffer.has_sealed();
        let bytes_max = if is_crowded { CROWDED_MEMORY_BYTES_MAX } else { MEMORY_BYTES_MAX };
        loop {
            let buffered_bytes = self.buffer.memory_bytes();
            let Staging { holding, in_flight_bytes, .. } = &mut self.staging;
            let is_allowed = allowance.as_ref().is_none_or(|allowance| {
                let holding = holding.get_or_insert_with(|| allowance.holding());
                holding.resize(buffered_bytes + *in_flight_bytes).is_ok()
            });
            if is_allowed && buffered_bytes.max(*in_flight_bytes) <= bytes_max {
                return Ok(());
            }
            self.leader.await_store().await;
            if !self.staging.await_oldest().await? {
                self.stage()?;
            }
        }
    }

    /// Sends layers from memory to the store, from the bottom up, until little is left.
    fn stage(&mut self) -> kv::Result<()> {
        self.buffer.unseal();
        let mut left_bytes = self.buffer.memory_bytes();
        let (owner, little_bytes) = (self.owner(), left_bytes / 4);
        for level in 0..self.buffer.layers.len() {
            if left_bytes < little_bytes {
                break;
            }
            let layer = &mut self.buffer.layers[level];
            if layer.memory.is_empty() {
                continue;
            }
            Staging::admit(&self.leader, self.account, measure(layer.writes()))?;
            if layer.runs.is_empty() {
                layer.runs.push(self.staging.new_run(RunId(self.leader.unique_id()?)));
            }
            let run = layer.runs[layer.runs.len() - 1].id;
            let mut rest = layer.writes().peekable();
            while rest.peek().is_some() {
                let mut bytes = 0;
                let mut fits = |write: &Write<'_>| {
                    let room = bytes < STAGE_ENTRY_BYTES;
                    bytes += write.size_bytes();
                    room
                };
                let writes = std::iter::from_fn(|| rest.next_if(&mut fits)).collect();
                self.staging.send(&self.leader, (owner, self.account), run, writes)?;
            }
            drop(rest);
            left_bytes -= layer.memory_bytes;
            layer.staged();
        }
        Ok(())
    }

    pub(crate) fn unstage(&mut self, runs: Vec<RunId>) {
        runs.iter().for_each(|run| drop(self.staging.charges.remove(run)));
        if runs.is_empty() {
            return;
        }
        let mut shared = match self.leader.locked_venue(self.owner()) {
            Venue::Here(shared) => shared,
            // After a failover, the next term drops them.
            Venue::StandIn(stand_in) => return stand_in.unstage(runs),
        };
        shared.transactions.runs.retain(|run, _| !runs.contains(run));
        let command = self.leader.local_commit(Commit { drops: runs, ..Commit::default() });
        drop(self.leader.propose_locked(&mut shared, format::encode(&command), OnApply::Nothing));
    }
}
