//! A partition's part in a commit across partitions.
//!
//! To *prepare* is to commit one row that holds the transaction's writes and the list of all its
//! writing partitions, and to keep its locks. The transaction has committed exactly when every one
//! of those partitions has prepared, so there is no decision to log first, and no coordinator to
//! lose: any of them can ask the rest and finish it.
//!
//! COMMIT-1. A new leader takes the write locks of every prepared row before it serves anyone.
//! COMMIT-2. A leader that says a transaction is absent has first made sure that it can never prepare.
//! COMMIT-3. A committed row is kept until all the partitions have committed, so that "absent" never
//!           reaches one that is still in doubt about a commit.
//! COMMIT-4. A client hears of a commit before it is applied. Whoever reads under a lock waits for that
//!           anyway, and whoever reads without one must wait for it too.

use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{
    self as kv, Access, ColumnId, ColumnSet, IndexId, KeyRange, TransactionId, cells,
};
use rookery_layout::{Layout, PartitionId};
use rookery_multiraft::{
    Change, Command, Commit, Part, Shadowing, Timestamp, Write, index_at_rest,
};
use rookery_runtime::{Moment, format};
use rookery_storage::{Log, Store};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::commit::anchor_guard::LAYOUT;
use crate::commit::clock::trace_timestamp;
use crate::commit::outcome::decode;
use crate::leader::{Hold, OnApply, Shared, uphold};
use crate::locks::LockRequest;
use crate::reading::read::Reader;
use crate::transfer::succession::OpenPart;
use crate::transfer::venue::Venue;
use crate::{GlobalTxnId, Leader, LocalTransaction, ReadyCommit};

pub(crate) const PREPARED: IndexId = IndexId(7);
/// A larger commit is taken to write everywhere.
const INSPECTED_BYTES_MAX: usize = 4 << 10;

/// A prepared transaction lingers only while one of its partitions is down. Those that wait for it
/// give up after this long, with an error that they can retry.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(10);

/// What a partition can say of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Prepared,
    Committed,
    /// It is not prepared and never will be, unless it committed everywhere and was forgotten.
    Absent,
}

#[derive(Serialize, Deserialize)]
struct Record {
    writers: Vec<PartitionId>,
    /// `None` once committed.
    intent: Option<Intent>,
}

#[derive(Serialize, Deserialize)]
struct Intent {
    id: Option<TransactionId>,
    /// What is written without being listed: staged rows, and indexes to discard.
    ranges: Vec<(IndexId, KeyRange)>,
    commit: ByteBuf,
}

pub(crate) struct Prepared {
    record: Arc<Record>,
    /// It is stored in a second cell of the record's row.
    timestamp: Option<Timestamp>,
    holds: [Option<Hold>; 2],
    /// It has yet to apply a change of the catalog.
    pub changes_schema: bool,
    /// An entry that changes the record is in flight.
    busy: bool,
    /// No [`crate::AnchorGuard`] here keeps it inside the gate, so its record does.
    pub holds_gate: bool,
    /// `None` if it was found in the rows after a failover, and so is nobody's business until somebody makes it.
    since: Option<Moment>,
}

impl Intent {
    fn commit(&self) -> kv::Result<Commit<'_>> {
        format::decode(&self.commit).map_err(|error| kv::Error::Disk(error.to_string()))
    }
}

pub(crate) fn layout_written(commit: &Commit<'_>) -> kv::Result<Option<Arc<Layout>>> {
    match commit.writes.iter().find(|write| write.index == LAYOUT) {
        Some(Write { change: Change::Put(row), .. }) => decode(row).map(Some),
        _ => Ok(None),
    }
}

fn timestamp_in(row: &[u8]) -> Option<Timestamp> {
    cells::iter(row).nth(1)?.1?.first_chunk::<8>().map(|&it| it.into())
}

type WritersAndCommand = (Vec<PartitionId>, Option<Vec<u8>>);

/// The writers in a row of [`PREPARED`], and the command that commits it, unless it has committed.
/// One that changes the layout counts as never prepared.
pub(crate) fn read_prepared(row: &[u8]) -> kv::Result<Option<WritersAndCommand>> {
    let Record { writers, intent } = decode(row)?;
    match intent.as_ref().map(Intent::commit).transpose()? {
        Some(commit) if layout_written(&commit)?.is_some() => Ok(None),
        commit => Ok(Some((writers, commit.map(|it| format::encode(&Command::Commit(it)))))),
    }
}

/// Whether a replica that does not run has, or has prepared, a layout that is [`Layout::HALF_MOVED`].
pub fn is_half_moved(partition: PartitionId, log: &dyn Log, store: &dyn Store) -> kv::Result<bool> {
    let rows = |index| {
        index_at_rest(partition, index, log, store).map_err(|it| kv::Error::Disk(it.to_string()))
    };
    let mut layouts = Vec::<Arc<Layout>>::new();
    for row in rows(LAYOUT)? {
        layouts.push(decode(&row)?);
    }
    for row in rows(PREPARED)? {
        if let Some(intent) = decode::<Record>(&row)?.intent {
            layouts.extend(layout_written(&intent.commit()?)?);
        }
    }
    Ok(layouts.iter().any(|layout| layout.half_moved_from.is_some()))
}

impl LocalTransaction {
    /// Any error but [`kv::Error::OutcomeUnknown`] means that this partition will never prepare.
    pub async fn prepare(
        mut self,
        ready: ReadyCommit,
        writers: Vec<PartitionId>,
    ) -> kv::Result<()> {
        self.prepare_in_place(ready, writers).await
    }

    pub(crate) async fn prepare_in_place(
        &mut self,
        mut ready: ReadyCommit,
        writers: Vec<PartitionId>,
    ) -> kv::Result<()> {
        let venue = match self.venue() {
            Venue::Here(()) => {
                let tried = self.prepare_here(&mut ready, &writers).await;
                self.venue_after(tried)?
            }
            elsewhere => elsewhere,
        };
        let Venue::StandIn(stand_in) = venue else { return Ok(()) };
        Box::pin(self.forward_commit(stand_in, ready, Some(writers))).await
    }

    async fn prepare_here(
        &mut self,
        ready: &mut ReadyCommit,
        writers: &[PartitionId],
    ) -> kv::Result<()> {
        let ReadyCommit { timestamp, tally, ref mut receipt } = *ready;
        let (leader, owner, id) =
            (self.leader.clone(), self.owner(), kv::Transaction::id_if_assigned(self));
        assert!(writers.contains(&leader.partition()), "COMMIT-3: a writer is not listed");
        let token = receipt.as_ref().map(|it| it.ticket);
        let mut lane = self.record_outcome(receipt).await?;
        self.check_disks()?;
        let all = self.buffer.flatten();
        let is_of_a_move = all.writes_to(Shadowing::RECORDS);
        let changes_layout = all.writes_to(LAYOUT);
        let staged = all.runs.iter().flat_map(|run| run.bounds.clone());
        let ranges =
            staged.chain(all.discards.iter().map(|&index| (index, KeyRange::ALL))).collect();
        let commit = all.to_commit(tally);
        if is_of_a_move && !changes_layout {
            let staged = all.runs.iter().flat_map(|run| run.bounds.keys());
            let mut written = all.memory.keys().chain(staged).chain(&all.discards);
            assert!(!written.any(|it| it.is_content()), "MOVE-4: a move writes the tenant's rows");
        }
        leader.meter().count_rows(commit.writes.len());
        let changes_schema = commit.changes_schema;
        let intent = Intent { id, ranges, commit: format::encode(&commit).into() };
        let record = Arc::new(Record { writers: writers.to_vec(), intent: Some(intent) });
        let (key, mut row) = (owner.key(), cells::single(&format::encode(&*record)));
        if let Some(timestamp) = timestamp {
            cells::push(&mut row, (ColumnId(1), Some(&<[u8; 8]>::from(timestamp))));
        }
        let write = Write { index: PREPARED, key: &key, change: Change::Put(&row) };
        let command = format::encode(&Command::new_commit(
            timestamp,
            Commit {
                writes: vec![write],
                pins: commit.runs,
                part: Part::Prepare,
                ..Commit::default()
            },
        ));
        // Its decision will log the writes again.
        leader.meter().bill(self.account(), 2 * command.len());
        let applied = {
            let shared = leader.lock_to_log(owner)?;
            let is_first = shared.transactions.open.contains_key(&owner)
                && !shared.prepared.contains_key(&owner);
            let is_fenced = !changes_layout || shared.barriers.is_drained_by(owner);
            let shared = uphold(shared, is_first, "COMMIT-2: what has ended or prepared, prepares");
            let mut shared =
                uphold(shared, is_fenced, "MOVE-3: the layout changes without a fence");
            let holds = [self.hold.take(), lane.as_mut().and_then(|lane| lane.hold.take())];
            let since = Some(leader.env.now());
            shared.prepared.insert(
                owner,
                Prepared {
                    record,
                    timestamp,
                    holds,
                    changes_schema,
                    busy: true,
                    holds_gate: false,
                    since,
                },
            );
            leader.atomics.post(&shared);
            let applied = leader.propose_locked(&mut shared, command, OnApply::Prepared(owner));
            trace_timestamp(&shared, token);
            applied
        };
        applied.await.map_err(|_| kv::Error::OutcomeUnknown)
    }
}

impl Leader {
    /// Takes over from earlier leaders (COMMIT-1). It must have succeeded before any other call.
    pub async fn open(&self) -> kv::Result<()> {
        self.opened.get_or_try_init(|| self.inherit()).await.copied()
    }

    pub fn is_open(&self) -> bool {
        self.opened.initialized()
    }

    async fn inherit(&self) -> kv::Result<()> {
        let view = self.view(&mut *self.lock()?);
        let reader = Reader::committed(self, &view);
        let layout = reader.get(LAYOUT, &[]).await?.map(|row| decode(&row)).transpose()?;
        self.recall_skipped_ids(&reader).await?;
        self.recall_tenant(&reader).await?;
        self.recall_withdrawals(&reader).await?;
        let (rows, carried) = (reader.all(PREPARED).await?, Leader::read_carried(&reader).await?);
        // After a handover their coordinators are still at work, and an inquiry could abort them.
        let handed_over_at =
            carried.as_ref().filter(|it| it.list.is_for(self)).map(|_| self.env.now());
        let mut prepared_runs = Vec::new();
        if let Some(layout) = layout {
            self.lock()?.layout = layout;
        }
        if handed_over_at.is_none() {
            self.clock.inherit(&*self.lock()?);
            let lead = self.successors_lead(&*self.lock()?);
            if !lead.is_zero() {
                self.env.sleep(lead).await;
            }
        }
        let mut shared = self.lock()?;
        for (key, row) in rows {
            let timestamp = timestamp_in(&row);
            let (owner, record) = (GlobalTxnId::from_key(&key), Arc::<Record>::new(decode(&row)?));
            let hold = record.intent.as_ref().map(|it| shared.relock(owner, it)).transpose()?;
            shared.barriers.anchor(owner, true);
            let commit = record.intent.as_ref().map(Intent::commit).transpose()?;
            prepared_runs.extend(commit.iter().flat_map(|it| &it.runs));
            let since = handed_over_at.filter(|_| commit.is_some());
            let (holds, changes_schema) =
                ([hold, None], commit.is_some_and(|it| it.changes_schema));
            shared.prepared.insert(
                owner,
                Prepared {
                    record,
                    timestamp,
                    holds,
                    changes_schema,
                    busy: false,
                    holds_gate: true,
                    since,
                },
            );
        }
        self.take_up(&mut shared, carried, &prepared_runs);
        self.atomics.post(&shared);
        Ok(())
    }

    /// The transactions that have lain here for `age` or were inherited, and their writers.
    pub fn unfinished(&self, age: Duration) -> Vec<(GlobalTxnId, Vec<PartitionId>)> {
        let (shared, now) = (self.shared(), self.env.now());
        let old = shared
            .prepared
            .iter()
            .filter(|(_, it)| it.since.is_none_or(|since| now - since >= age));
        old.map(|(&owner, it)| (owner, it.record.writers.clone())).collect()
    }

    /// Waits until the view has every commit that a client may have been told of (COMMIT-4).
    pub async fn await_rows(&self) -> kv::Result<()> {
        self.await_decided(|_| true).await
    }

    /// The same, for the commits that change the catalog.
    pub async fn await_schema(&self) -> kv::Result<()> {
        if !self.atomics.is_schema_due() && !self.is_deposed() {
            return Ok(());
        }
        Box::pin(self.await_decided(|prepared| prepared.changes_schema)).await
    }

    /// The same, for the commits that may add or change a row in this range.
    pub(crate) async fn await_new_rows(&self, index: IndexId, range: &KeyRange) -> kv::Result<()> {
        let is_news = |it: &Write| {
            it.index == index && !matches!(it.change, Change::Delete) && range.contains(it.key)
        };
        let matters = |intent: &Intent| {
            !intent.ranges.is_empty()
                || intent.commit.len() > INSPECTED_BYTES_MAX
                || intent.commit().ok().is_none_or(|it| it.writes.iter().any(is_news))
        };
        self.await_decided(|it| it.record.intent.as_ref().is_some_and(matters)).await
    }

    async fn await_decided(&self, matters: impl Fn(&Prepared) -> bool) -> kv::Result<()> {
        let mut awaited: Vec<GlobalTxnId> = {
            let shared = self.lock()?;
            shared.prepared.iter().filter(|(_, it)| matters(it)).map(|(&owner, _)| owner).collect()
        };
        if awaited.is_empty() {
            return Ok(());
        }
        let give_up = self.env.now() + STUCK_AFTER;
        let decided = |shared: &mut Shared| {
            awaited.retain(|owner| {
                shared.prepared.get(owner).is_some_and(|it| it.record.intent.is_some())
            });
            match awaited.is_empty() {
                true => Some(Ok(())),
                false => (self.env.now() >= give_up).then_some(Err(kv::Error::LeaderLost)),
            }
        };
        self.until(decided).await?
    }

    pub async fn inquire(&self, owner: GlobalTxnId) -> kv::Result<Standing> {
        assert!(self.opened.initialized(), "COMMIT-1: a leader answers before it has inherited");
        let standing = |shared: &mut Shared| match shared.prepared.get(&owner) {
            Some(Prepared { busy: true, .. }) => None,
            Some(Prepared { record, .. }) if record.intent.is_some() => Some(Standing::Prepared),
            Some(_) => Some(Standing::Committed),
            None => {
                self.wound_locked(shared, owner, kv::Error::LeaderLost);
                Some(Standing::Absent)
            }
        };
        let standing = self.until(standing).await?;
        // Only a leader that gave the transaction its locks can prepare it. Earlier ones have had
        // their say in our log, and this shows that there is no later one.
        self.confirm().await.map(|()| standing)
    }

    /// Applies or drops what `owner` prepared here, unless that is done already.
    pub async fn decide(&self, owner: GlobalTxnId, commits: bool) -> kv::Result<()> {
        let take = |shared: &mut Shared| match shared.prepared.get_mut(&owner) {
            Some(Prepared { busy: true, .. }) => None,
            Some(prepared) if prepared.record.intent.is_some() => {
                prepared.busy = true;
                let forgotten = std::mem::take(&mut shared.forgotten);
                Some(Some((prepared.record.clone(), prepared.timestamp, forgotten)))
            }
            _ => Some(None),
        };
        let Some((record, timestamp, forgotten)) = self.until(take).await? else {
            // A deposed leader may just never have heard of it.
            return self.confirm().await;
        };
        let mut commit = record.intent.as_ref().expect("it was checked").commit()?;
        let committed = Record { writers: record.writers.clone(), intent: None };
        let (key, row) = (owner.key(), cells::single(&format::encode(&committed)));
        let forgotten: Vec<_> = forgotten.into_iter().map(GlobalTxnId::key).collect();
        if !commits {
            commit = Commit { drops: commit.runs, ..Commit::default() };
        }
        if !self.lock()?.is_held_up_by(owner) {
            commit.part = Part::Decision;
        }
        let sequel = OnApply::Decided { owner, commits, layout: layout_written(&commit)? };
        let change = if commits { Change::Put(&row) } else { Change::Delete };
        commit.writes.push(Write { index: PREPARED, key: &key, change });
        commit.writes.extend(forgotten.iter().map(|key| Write {
            index: PREPARED,
            key,
            change: Change::Delete,
        }));
        let decision = Command::new_commit(timestamp, commit);
        self.propose(&decision, sequel)?.await.map_err(|_| kv::Error::LeaderLost)
    }

    /// Call it only when every writer has committed `owner` (COMMIT-3). Its row goes with a later entry.
    pub fn forget(&self, owner: GlobalTxnId) {
        let Ok(mut shared) = self.lock() else { return };
        if shared.prepared.get(&owner).is_some_and(|it| it.record.intent.is_none()) {
            shared.forgotten.push(owner);
            self.remove_prepared(&mut shared, owner);
        }
    }

    /// Deletes the rows that no later entry has come to take along.
    pub(crate) fn flush_forgotten(&self, shared: &mut Shared) {
        let keys: Vec<_> =
            std::mem::take(&mut shared.forgotten).into_iter().map(GlobalTxnId::key).collect();
        if !keys.is_empty() {
            let writes =
                keys.iter().map(|key| Write { index: PREPARED, key, change: Change::Delete });
            let command =
                self.local_commit(Commit { writes: writes.collect(), ..Commit::default() });
            drop(self.propose_locked(shared, format::encode(&command), OnApply::Nothing));
        }
    }

    pub(crate) fn on_prepared(&self, shared: &mut Shared, owner: GlobalTxnId) {
        shared.prepared.get_mut(&owner).expect("a busy record stays").busy = false;
        self.changed();
    }

    pub(crate) fn on_decided(&self, shared: &mut Shared, owner: GlobalTxnId, commits: bool) {
        let prepared = shared.prepared.get_mut(&owner).expect("a busy record stays");
        assert!(prepared.record.intent.is_some(), "COMMIT-3: a transaction is decided twice");
        prepared.record =
            Arc::new(Record { writers: prepared.record.writers.clone(), intent: None });
        (prepared.busy, prepared.changes_schema) = (false, false);
        for hold in std::mem::take(&mut prepared.holds).into_iter().flatten() {
            self.let_go(shared, hold);
        }
        if !commits {
            self.remove_prepared(shared, owner);
        }
        self.changed();
    }

    fn remove_prepared(&self, shared: &mut Shared, owner: GlobalTxnId) {
        assert!(!shared.is_in_doubt(owner), "COMMIT-3: a transaction is forgotten undecided");
        if shared.prepared.remove(&owner).is_some_and(|it| it.holds_gate) {
            shared.barriers.leave(owner);
            self.changed();
        }
        self.atomics.post(shared);
    }
}

impl Shared {
    pub fn is_prepared(&self, id: TransactionId) -> bool {
        self.prepared
            .values()
            .filter_map(|it| it.record.intent.as_ref())
            .any(|it| it.id == Some(id))
    }

    /// Whether `owner` has prepared here, and no decision has been applied.
    pub fn is_in_doubt(&self, owner: GlobalTxnId) -> bool {
        self.prepared.get(&owner).is_some_and(|it| it.record.intent.is_some())
    }

    fn is_held_up_by(&self, owner: GlobalTxnId) -> bool {
        self.barriers.is_watched()
            || !self.captures.is_empty()
            || self.locks.waits().any(|wait| wait.blocker == owner)
    }

    /// Whether it waits for a commit that has long been prepared, or for the lane of that one's ticket.
    pub fn waits_for_stuck(&self, owner: GlobalTxnId, now: Moment) -> bool {
        let Some(wait) = self.locks.wait_of(owner) else { return false };
        let is_stuck = |it: &&Prepared| it.since.is_none_or(|since| now - since >= STUCK_AFTER);
        let mut holds = self.prepared.values().filter(is_stuck).flat_map(|it| &it.holds).flatten();
        holds.any(|hold| hold.owner == wait.blocker)
    }

    /// Read locks are not taken again: the transaction held all its locks at once before it
    /// prepared, and from then on only its writes need keeping from others.
    fn relock(&mut self, owner: GlobalTxnId, intent: &Intent) -> kv::Result<Hold> {
        let commit = intent.commit()?;
        let keys = commit.writes.iter().map(|Write { index, key, change }| match change {
            Change::Patch(patch) => {
                let columns = cells::iter(patch).map(|(column, _)| column).collect();
                LockRequest::key(*index, key, Access::new(ColumnSet::NONE, columns))
            }
            Change::Put(_) | Change::Delete => LockRequest::key(*index, key, Access::EXCLUSIVE),
        });
        let ranges = intent
            .ranges
            .iter()
            .map(|(index, it)| LockRequest::range(*index, it.clone(), Access::EXCLUSIVE));
        self.locks.restore(owner, keys.chain(ranges));
        self.transactions.open.insert(owner, OpenPart { is_logged: true, ..OpenPart::default() });
        self.transactions.running.extend(intent.id.map(|id| (id, owner)));
        if layout_written(&commit)?.is_some() {
            self.barriers.fence = Some(owner);
        }
        Ok(Hold { owner, id: intent.id })
    }
}
