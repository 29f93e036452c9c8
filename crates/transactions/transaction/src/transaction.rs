//! One transaction at one leader.
//!
//! One that has only read may lose its locks, which is to *give way*. It then reads one view, and
//! if it goes on to write, it locks its reads again and checks that they have not changed.
//!
//! GIVE-WAY-1. The view is taken while the locks still stand, so it agrees with all that was read.
//! GIVE-WAY-2. A transaction gives way once. The locks that it loses then, and those that it would have
//!             taken since, are the only record of its reads.
//! GIVE-WAY-3. Only the columns that a lock names are checked. So a read must name every column that it
//!             uses, even one that nobody changes without deleting the row.
//! GIVE-WAY-4. The parts of a transaction across partitions give way together or not at all.

mod carried;
mod contents;
mod fenced_off;
mod stand_in;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_kv::{
    self as kv, Access, Advice, ColumnSet, IndexId, IndexSize, KeyRange, PackedRows, Pair,
    Savepoint, Scan, SchemaVersion, Sees, SequenceId, SequenceRule, SequenceState, Transaction,
    TransactionId, TransactionStatus, Wait, cells,
};
use rookery_layout::{Account, LayoutVersion};
use rookery_multiraft::{Command, State, Tally, View};
use rookery_runtime::format;
use rookery_runtime::{Moment, NodeId};
use tokio::sync::oneshot;

pub use self::contents::{Contents, ReadLocks};
pub(crate) use self::stand_in::StandIns;
use crate::commit::clock::trace_timestamp;
use crate::commit::early_release::{CommitDependencies, LENDER_BYTES_MAX};
use crate::commit::prepared::STUCK_AFTER;
use crate::contention::conditional::Conditional;
use crate::contention::idle::{IDLE_NOTICE_INTERVAL, REFUSE_AFTER};
use crate::contention::soft_locks::{self, SoftLockRequest};
use crate::leader::{Hold, OnApply, RetainedSnapshot, Shared, uphold};
use crate::locks::{GlobalTxnId, LockRequest, Position, Role, Standing, Summary};
use crate::reading::ahead::ReadAhead;
use crate::reading::local_view::ViewVerdict;
use crate::reading::read::{BATCH_ROWS_MAX, Reader, UnlockedRead};
use crate::transfer::forwarded::{ForwardedCall, LockManner};
use crate::transfer::forwarding::{Until, is_remote};
use crate::transfer::venue::{HANDED_OVER, Venue, unless_moved};
use crate::usage::waits::WaitKind;
use crate::writing::buffer::{Buffer, Pending};
use crate::writing::overflow::{INLINE_ROW_BYTES_MAX, may_overflow};
use crate::writing::staging::{Absence, Staging};
use crate::{AnchorGuard, CommitRecord, Leader, ReadyCommit, SoftWait, YieldRequest, sequence};

/// A writer waits this long for a transaction that has only read, which then gives way.
const WRITER_PATIENCE: Duration = Duration::from_millis(10);
/// It looks again ever less often, or a long queue would slow the holder that it waits for.
const WRITER_PATIENCE_MAX: Duration = Duration::from_millis(50);
/// The same across partitions, where giving way takes a while itself.
const TETHERED_PATIENCE: Duration = Duration::from_millis(5);
/// A transaction that has only read waits this long for a writer, and then reads around it. It is
/// the longer of the two because one that goes on to write does better to have waited.
const READER_PATIENCE: Duration = Duration::from_millis(100);
/// One that would not wait for a lock waits this long for a holder that is on its way out.
const PASSING_MAX: Duration = Duration::from_millis(500);
/// A transaction that reads more than this after giving way can no longer go on to write.
pub(crate) const UNLOCKED_READS_MAX: usize = 4096;
const UPDATE_LOCKS_MAX: usize = 256;
const CALLS_BETWEEN_YIELDS: usize = 256;

/// Dropping it rolls it back.
pub struct LocalTransaction {
    pub(crate) leader: Arc<Leader>,
    /// `None` once a commit has taken it over.
    pub(crate) hold: Option<Hold>,
    owner: GlobalTxnId,
    /// When it began, if a move was under way, which may slow it.
    began_in_move: Option<Moment>,
    /// Kept here if this is all of the transaction, and otherwise by whoever coordinates it.
    anchor_guard: Option<AnchorGuard>,
    /// Whether it is one part of a transaction across partitions.
    enlisted: bool,
    commits_alone: bool,
    /// The layout that it was begun for, if it has no anchorage here to keep that from changing.
    pub(crate) layout_version: Option<LayoutVersion>,
    /// The view that it will keep if the snapshot now being taken succeeds.
    pub(crate) candidate: Option<Arc<View>>,
    pub(crate) account: Option<Account>,
    /// The state as of the last read.
    pub(crate) state: Arc<State>,
    /// The tenant's size, worked out at the first write that adds to it.
    used_bytes: Option<u64>,
    mode: Mode,
    /// FENCE-3. It has gone on in a view, and can never write.
    is_fenced_off: bool,
    may_hold_advisory_lock: bool,
    pub(crate) buffer: Buffer,
    pub(crate) dependencies: CommitDependencies,
    pub(crate) staging: Staging,
    /// The last lock that it took to write. A row is mostly written right after it was read so.
    pub(crate) last_claim: Option<LockRequest>,
    pub(crate) conditional: Conditional,
    /// It has locked keys for writing that it may only have searched, so its writes are listed.
    pub(crate) lists_writes: bool,
    /// The number of the last savepoint that was made or rolled back to.
    savepoints: usize,
    unlocked_read: Option<UnlockedRead>,
    pub(crate) ahead: Option<Box<ReadAhead>>,
    lock_timeout: Option<Duration>,
    advice: Advice,
    /// How many it has asked for.
    update_locks: usize,
    /// In the present statement.
    waited_for_update_locks: Duration,
    /// It takes no more update locks on a mere guess.
    has_stopped_guessing: bool,
    has_waited: bool,
    pub(crate) waited_for_searches: Duration,
    /// See [`kv::Meanwhile::claimed`].
    pub(crate) claimed_at_watch: Vec<(KeyRange, Access)>,
    pub(crate) reservations_at_watch: Option<u64>,
    /// FIRST-1. What it has read as one that is read-only, if that matters.
    viewed: Option<Box<Summary>>,
    /// The last statement behind which it gave up waiting.
    held_up_by: Option<kv::QueryId>,
    /// Where it stood in the queue then. A reader across partitions comes straight back, unless it must give way.
    place_in_queue: Option<Position>,
    /// A search of this statement has waited for an idle writer for as long as any query does.
    was_held_up: bool,
    confirmed: bool,
    /// Any later round of confirmation serves this transaction too.
    began_at_round: u64,
    /// When it last set out to use a sequence, unless [`LocalTransaction::confirm_sequences`] has seen to that.
    sequence_round: Option<u64>,
    /// The successor's, for the present statement.
    forwarded_ids: std::ops::Range<u64>,
    /// STAND-IN-3. The latest in which it may do anything without asking.
    own_ranges: Vec<LockRequest>,
    /// The catalog's version in its stand-in's `candidate`.
    pub(crate) forwarded_candidate: Option<SchemaVersion>,
    calls: usize,
    /// How many it has written for the change stream, undone ones too.
    pub(crate) fragments: u64,
}

enum Mode {
    /// It has only read so far, under locks, and will give way.
    Reading,
    Writing,
    GaveWay(RetainedSnapshot),
    /// It has promised not to write, and reads one view without locks.
    ReadOnly(Arc<View>),
}

/// Ends a wait for a lock whose future is dropped.
struct Waiting<'a>(&'a Leader, GlobalTxnId);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Ok(mut shared) = self.0.lock()
            && shared.waiting.remove(&self.1).is_some()
        {
            shared.locks.cancel_wait(self.1);
            self.0.announce(&mut shared);
        }
    }
}

impl LocalTransaction {
    /// Has a rollback to `savepoint`, or to a later one, leave the present locks as they are.
    pub fn keep_locks(&mut self, savepoint: Savepoint) {
        let locks = &mut self.leader.shared().locks;
        (savepoint.0..=self.savepoints)
            .for_each(|it| locks.set_savepoint(self.owner, Savepoint(it)));
    }

    pub(crate) fn new(
        leader: Arc<Leader>,
        owner: GlobalTxnId,
        shared: &Shared,
        account: Option<Account>,
    ) -> LocalTransaction {
        LocalTransaction {
            began_at_round: leader.count.load(Ordering::SeqCst),
            began_in_move: shared.state.shadowing.map(|_| leader.env.now()),
            leader,
            hold: Some(Hold { owner, id: None }),
            owner,
            anchor_guard: None,
            enlisted: false,
            commits_alone: false,
            layout_version: None,
            candidate: None,
            account,
            state: shared.state.clone(),
            used_bytes: None,
            mode: Mode::Reading,
            is_fenced_off: false,
            may_hold_advisory_lock: false,
            buffer: Buffer::default(),
            dependencies: CommitDependencies::default(),
            staging: Staging::default(),
            last_claim: None,
            conditional: Conditional::default(),
            lists_writes: false,
            savepoints: 0,
            unlocked_read: None,
            ahead: None,
            lock_timeout: None,
            advice: Advice::default(),
            update_locks: 0,
            waited_for_update_locks: Duration::ZERO,
            has_stopped_guessing: false,
            has_waited: false,
            waited_for_searches: Duration::ZERO,
            claimed_at_watch: Vec::new(),
            reservations_at_watch: None,
            viewed: None,
            held_up_by: None,
            place_in_queue: None,
            was_held_up: false,
            confirmed: false,
            sequence_round: None,
            forwarded_candidate: None,
            forwarded_ids: 0..0,
            own_ranges: Vec::new(),
            calls: 0,
            fragments: 0,
        }
    }

    pub fn owner(&self) -> GlobalTxnId {
        self.owner
    }

    pub fn leader(&self) -> &Arc<Leader> {
        &self.leader
    }

    /// Makes this the whole of a transaction, in a tenant that has one partition.
    pub fn pin_anchor(&mut self, anchor_guard: AnchorGuard) {
        self.anchor_guard = Some(anchor_guard);
    }

    pub fn anchor_guard(&self) -> Option<&AnchorGuard> {
        self.anchor_guard.as_ref()
    }

    /// Makes this one part of a transaction across partitions. It then gives way only when told
    /// to, and while it has only read, a long wait for a lock ends in [`kv::Error::LockTimeout`].
    pub fn enlist(&mut self, nudge: YieldRequest) -> kv::Result<()> {
        let mut shared = self.leader.shared();
        shared.check_enlistable(self.owner)?;
        // GIVE-WAY-4. A fence or a drain may have come by since it was opened.
        if shared.readers.viewers.contains(&self.owner) {
            return Err(kv::Error::StaleLayout);
        }
        shared.transactions.open.entry(self.owner).and_modify(|it| it.nudge = Some(nudge));
        shared.locks.set_role(self.owner, Role::Enlisted);
        self.enlisted = true;
        Ok(())
    }

    /// Promises, before the first read, that the transaction will not write.
    pub fn declare_read_only(&mut self) {
        self.read_view(|_| true);
    }

    /// The same, for a tenant's queries, which can do with locks instead (FIRST-3).
    pub fn prefer_view(&mut self) {
        self.read_view(|shared| !shared.locks.is_sealed());
    }

    fn read_view(&mut self, may: impl FnOnce(&Shared) -> bool) {
        let leader = self.leader.clone();
        if let Ok(mut shared) = leader.lock_for(self.owner)
            && self.kept_view(&mut shared).is_none()
            && matches!(self.mode, Mode::Reading)
            && may(&shared)
        {
            self.mode = Mode::ReadOnly(self.current_view(&mut shared));
            shared.readers.viewers.insert(self.owner);
            leader.note_view(&mut shared, self.owner, true);
            self.viewed = shared.locks.is_onlooker(self.owner).then(Box::default);
            shared.end_youth(self.owner);
            if let Some(anchor_guard) = &mut self.anchor_guard {
                anchor_guard.leave_for_good(&mut shared);
            }
        }
        if self.reads_one_view() {
            self.anchor_guard = None;
        }
    }

    /// For the anchor's part of one that has read nothing, and will not write: see [`crate::reading::local_view`].
    /// Returns the catalog's version in that view, if it now reads it.
    pub fn read_local_view(&mut self) -> Option<SchemaVersion> {
        let leader = self.leader.clone();
        let mut shared = leader.lock().ok()?;
        let is_fresh = matches!(self.mode, Mode::Reading)
            && shared.locks.held_by(self.owner).is_empty()
            && shared.barriers.place_of(self.owner) == Some(false);
        if !is_fresh || shared.locks.is_sealed() {
            return None;
        }
        let view = self.current_view(&mut shared);
        self.mode =
            Mode::GaveWay(RetainedSnapshot { view, reads: Vec::new(), other_statement: None });
        shared.readers.viewers.insert(self.owner);
        leader.note_view(&mut shared, self.owner, true);
        shared.locks.watch_crossers(self.owner);
        Some(self.state.schema)
    }

    /// LOCAL-1. Goes on with locks, if all that it has read is still so. Otherwise it can only be dropped.
    pub async fn leave_local_view(&mut self) -> kv::Result<()> {
        let Mode::GaveWay(kept) = std::mem::replace(&mut self.mode, Mode::Reading) else {
            return Err(kv::Error::StaleRead(None));
        };
        {
            let mut shared = self.leader.lock()?;
            shared.readers.viewers.remove(&self.owner);
            shared.locks.unwatch_crossers(self.owner);
        }
        match kept.reads.len() <= UNLOCKED_READS_MAX {
            true => self.relock(&kept).await,
            false => Err(kv::Error::StaleRead(None)),
        }
    }

    /// LOCAL-2, once it has read all.
    pub fn judge_local_view(&self) -> ViewVerdict {
        match (&self.mode, self.leader.lock()) {
            (Mode::GaveWay(RetainedSnapshot { reads, .. }), Ok(shared)) => {
                shared.judge_local_view(self.leader.partition(), self.owner, reads)
            }
            _ => ViewVerdict::NeedsLocks,
        }
    }

    /// LOCAL-2, for the anchor's part of one that is about to commit, and has no other.
    pub fn note_commit_is_alone(&mut self) {
        self.commits_alone = true;
    }

    /// Notes the present view, while every gate is closed.
    pub fn open_view(&mut self) -> kv::Result<()> {
        let mut shared = self.leader.lock()?;
        self.candidate = Some(self.leader.view(&mut shared));
        self.leader.note_view(&mut shared, self.owner, false);
        Ok(())
    }

    pub fn noted_schema(&self) -> Option<SchemaVersion> {
        self.candidate.as_ref().map(|view| view.state.schema).or(self.forwarded_candidate)
    }

    /// Lets the locks go, and reads the view that was noted from now on.
    pub fn keep_view(&mut self) -> kv::Result<()> {
        let view = self.candidate.take().ok_or(kv::Error::LeaderLost)?;
        // After a handover the table still says what it had read by then, and it has read nothing since.
        let mut shared = self.leader.lock_unless_lost()?;
        shared.post(self.owner, ForwardedCall::ReleaseLocks);
        shared.check_unwounded(self.owner)?;
        assert!(self.enlisted && matches!(self.mode, Mode::Reading), "GIVE-WAY-2, GIVE-WAY-4");
        let other_statement = shared.locks.opposing_statement(self.owner).or(self.held_up_by);
        let reads = shared.locks.surrender(self.owner);
        // The view has more than its place in the log says.
        self.unlocked_read = None;
        self.mode = Mode::GaveWay(RetainedSnapshot { view, reads, other_statement });
        shared.readers.viewers.insert(self.owner);
        self.leader.note_view(&mut shared, self.owner, true);
        self.leader.announce(&mut shared);
        Ok(())
    }

    /// For the whole of a transaction that is declared read-only, and has read nothing.
    pub fn read_noted_view(&mut self) -> kv::Result<()> {
        let view =
            self.candidate.take().filter(|_| self.reads_one_view()).ok_or(kv::Error::LeaderLost)?;
        (self.state, self.mode) = (view.state.clone(), Mode::ReadOnly(view));
        Ok(())
    }

    /// The exporter has been confirmed, and whoever imports its view asks for no later one.
    pub(crate) fn read_exported_view(&mut self, view: Arc<View>) {
        (self.state, self.mode, self.confirmed) = (view.state.clone(), Mode::ReadOnly(view), true);
    }

    /// Whether it has taken up the one view that it reads from now on.
    pub fn reads_one_view(&self) -> bool {
        matches!(self.mode, Mode::GaveWay(_) | Mode::ReadOnly(_))
    }

    pub fn account(&self) -> Option<Account> {
        self.account
    }

    /// The tenant may have been resized since the transaction began.
    pub fn set_size(&mut self, size_bytes: u64) {
        self.account.iter_mut().for_each(|account| account.quota.size_bytes = size_bytes);
    }

    pub fn set_lock_timeout(&mut self, limit: Option<Duration>) {
        (self.lock_timeout, self.advice.lock_timeout) = (limit, limit);
    }

    pub fn advise(&mut self, advice: Advice) {
        let patience = std::mem::replace(&mut self.advice, advice).patience;
        self.waited_for_update_locks = Duration::ZERO;
        let is_news = patience != advice.patience && matches!(self.mode, Mode::Reading);
        if (is_news || self.update_locks > 0)
            && let Ok(mut shared) = self.leader.lock()
        {
            shared.locks.set_patience(self.owner, advice.patience);
            shared.update_locks.renew(self.owner, self.leader.env.now());
        }
    }

    /// SOFT-4 holds for a statement at all of its partitions together.
    pub fn note_update_lock_waits(&mut self, waited: Duration) {
        self.waited_for_update_locks = self.waited_for_update_locks.max(waited);
    }

    /// Whether it has waited for a lock here, or has gone ahead of a query that does.
    pub fn has_waited(&self) -> bool {
        self.has_waited
    }

    /// OVERTAKE-2. Call it once all other locks are held, at every partition that was written.
    pub async fn certify(&mut self) -> kv::Result<()> {
        loop {
            match self.try_here_unless_aborted(|it| it.locks.bar_overtaking(self.owner))? {
                Venue::Here(Ok(())) => return Ok(()),
                Venue::Here(Err(marker)) => drop(self.take(marker).await?),
                Venue::StandIn(stand_in) => return stand_in.certify().await,
            }
        }
    }

    fn update_lock_for(&mut self, read: &LockRequest) -> Option<LockRequest> {
        let is_locking = matches!(self.mode, Mode::Reading | Mode::Writing);
        // Guesses leave room for the locks that are known to be needed.
        let guesses = self.advice.is_guess
            && !self.has_stopped_guessing
            && self.update_locks < UPDATE_LOCKS_MAX / 2;
        let lock = soft_locks::update_lock_for(read, &self.advice, guesses);
        let lock = lock.filter(|_| is_locking && self.update_locks < UPDATE_LOCKS_MAX)?;
        self.update_locks += 1;
        Some(lock)
    }

    async fn take_update_lock(&mut self, claim: LockRequest) {
        let is_predicted = self.advice.upgrades.iter().flatten().any(|it| it.index == claim.index);
        // SOFT-4. A statement has one limit, whichever locks it waits for.
        let waited = self.advice.queued + self.waited_for_update_locks;
        let applicant = SoftLockRequest {
            waited,
            ..SoftLockRequest::for_update_lock(self.owner, &self.advice)
        };
        let began = self.leader.env.now();
        let wait = self.leader.take_soft_lock(WaitKind::UpdateLock, applicant, claim, &[]).await;
        self.waited_for_update_locks += self.leader.env.now() - began;
        // SOFT-4. Or it could wait as long again for each row.
        match wait {
            Ok(SoftWait::Expired(_)) if is_predicted => self.update_locks = UPDATE_LOCKS_MAX,
            Ok(SoftWait::Expired(_)) => self.has_stopped_guessing = true,
            _ => {}
        }
        // If the leader is lost, a transaction that has given way meanwhile can still read.
        self.has_waited |= wait != Ok(SoftWait::None);
    }

    /// Must succeed before anything that the transaction has read reaches a client (R1, R3).
    ///
    /// Once is enough. It shows that this leader had every commit acknowledged before the
    /// transaction began, and whatever is read later comes from the same history.
    pub async fn confirm(&mut self) -> kv::Result<()> {
        if self.could_lose_a_lock_unnoticed() {
            Box::pin(self.reconfirm()).await?;
        }
        // It has no locks that must be seen to stand afterwards, and a busy leader's mutex is scarce.
        if !self.confirmed && matches!(self.mode, Mode::ReadOnly(_)) {
            self.confirmed = self.leader.confirm_since(self.began_at_round).await.is_ok();
        }
        if !self.confirmed
            && !matches!(self.try_here_unless_aborted(|it| it.log.confirmed_round)?, Venue::Here(round) if round > self.began_at_round)
        {
            self.reconfirm().await?;
        }
        self.repay_unvouched().await
    }

    /// Takes the `word` of `node` that it saw no term after this leader's when the transaction had begun.
    /// If the two make a majority, that is all that a round of confirmation would show.
    pub fn hear_witness(&mut self, node: NodeId, word: u64) {
        self.confirmed |= self.is_witnessed(node, word);
    }

    /// Says that its only request had arrived by `mark`, so that any confirmation since will do.
    pub fn backdate(&mut self, mark: crate::RoundMark) {
        self.began_at_round = self.leader.count_at(mark).unwrap_or(self.began_at_round);
    }

    /// Sequences are outside the transaction, so one confirmation at its start is not enough for
    /// them. If it has used one, this has the next [`LocalTransaction::confirm`] ask again, unless
    /// `witness` shows that this leader led when the present request was sent.
    pub fn confirm_sequences(&mut self, witness: Option<(NodeId, u64)>) {
        if let Some(round) = self.sequence_round.take()
            && !witness.is_some_and(|(node, term)| self.is_witnessed(node, term))
        {
            (self.confirmed, self.began_at_round) = (false, round);
        }
    }

    /// Whether its locks stand, and did when `node` gave its `word`.
    pub fn is_witnessed(&self, node: NodeId, word: u64) -> bool {
        let stands = |it: &Shared| {
            it.log.partners.contains(&(node, word)) && it.check_unwounded(self.owner).is_ok()
        };
        self.leader.lock().is_ok_and(|shared| stands(&shared))
    }

    /// Shows that the transaction's locks still stand (hazard H2).
    pub async fn reconfirm(&mut self) -> kv::Result<()> {
        let confirmed = self.leader.confirm().await;
        self.take_up_last_view();
        let stands = confirmed.and_then(|()| self.leader.lock()?.check_unwounded(self.owner));
        if let Venue::StandIn(stand_in) = self.venue_after(stands)? {
            Box::pin(self.leader.handed_over()).await?;
            let has_locks = self.leader.shared().readers.lock_holders.contains(&self.owner);
            if is_remote(&*self.peek()?) || has_locks {
                Box::pin(stand_in.reconfirm()).await?;
            }
        }
        self.confirmed = true;
        Ok(())
    }

    pub fn has_writes(&self) -> bool {
        self.id_if_assigned().is_some() || self.has_buffered_writes()
    }

    fn has_buffered_writes(&self) -> bool {
        self.buffer.layers.iter().any(|layer| !layer.is_empty())
    }

    /// The gate that its commit must pass, if it is the whole of a transaction.
    fn gate(&self) -> Option<&AnchorGuard> {
        self.anchor_guard.as_ref().filter(|_| self.is_whole_writer() && self.has_writes())
    }

    /// For the whole of a transaction.
    pub fn ready_to_commit(
        &mut self,
        receipt: Option<CommitRecord>,
    ) -> impl Future<Output = kv::Result<ReadyCommit>> {
        let tally = Tally { committed: u64::from(self.account.is_some()), ..Tally::default() };
        ReadyCommit::at_anchor(&self.leader, self.gate(), None, tally, receipt)
    }

    /// Both parts of a commit, for one that nobody can have overtaken.
    pub async fn commit(mut self, receipt: Option<CommitRecord>) -> kv::Result<()> {
        let ready = self.ready_to_commit(receipt).await?;
        self.commit_ready(ready).await
    }

    /// Any error but [`kv::Error::OutcomeUnknown`] means that nothing was applied. It can only be dropped afterwards.
    pub async fn commit_ready(&mut self, mut ready: ReadyCommit) -> kv::Result<()> {
        if !self.has_writes() {
            self.confirm().await?;
            let ended = self.leader.await_stand_in(self.owner, Until::Ended);
            self.end(ready.tally);
            ended.await;
            return Ok(());
        }
        self.check_not_fenced_off()?;
        let venue = match self.venue() {
            Venue::Here(()) => {
                let tried = self.propose_commit(&mut ready).await;
                self.venue_after(tried)?
            }
            Venue::StandIn(stand_in) => Venue::StandIn(stand_in),
        };
        match venue {
            Venue::Here(applied) => {
                self.buffer.layers.clear();
                applied.await.map_err(|_| kv::Error::OutcomeUnknown)
            }
            Venue::StandIn(stand_in) => Box::pin(self.forward_commit(stand_in, ready, None)).await,
        }
    }

    async fn propose_commit(
        &mut self,
        ready: &mut ReadyCommit,
    ) -> kv::Result<oneshot::Receiver<()>> {
        let token = ready.receipt.as_ref().map(|it| it.ticket);
        let mut lane = self.record_outcome(&mut ready.receipt).await?;
        self.check_disks()?;
        let has_gate = self.is_whole_writer();
        {
            let leader = self.leader.clone();
            let mut shared = leader.lock()?;
            if self.used_bytes.is_some() {
                // Others may have taken the room since it first wrote.
                self.used_bytes = Some(shared.state.used_bytes());
                self.check_room(self.buffer.net_bytes())?;
            }
            ready.tally += std::mem::take(&mut shared.uncounted);
        }
        let writes = self.buffer.flatten();
        let plain = writes.runs.is_empty()
            && writes.discards.is_empty()
            && !writes.changes_schema
            && writes.memory.last_key_value().is_none_or(|(index, _)| !index.is_overflow());
        let commit = writes.to_commit(ready.tally);
        self.leader.meter().count_rows(commit.writes.len());
        let entry = format::encode(&match self.enlisted {
            true => Command::new_commit(ready.timestamp, commit),
            false => self.leader.local_commit(commit),
        });
        self.leader.meter().bill(self.account, entry.len());
        let applied = {
            let shared = self.leader.lock_to_log(self.owner)?;
            let has_passed = !has_gate || shared.barriers.is_inside(self.owner);
            let mut shared = uphold(shared, has_passed, "H4: a commit has not passed the gate");
            if self.commits_alone {
                shared.transactions.open.entry(self.owner).and_modify(|it| it.commits_alone = true);
            }
            let lends = plain && entry.len() <= LENDER_BYTES_MAX && has_gate;
            let holds = [self.hold.take(), lane.as_mut().and_then(|lane| lane.hold.take())];
            let sequel = OnApply::Committed(holds, self.anchor_guard.take_if(|_| has_gate));
            let applied = self.leader.propose_locked(&mut shared, entry, sequel);
            trace_timestamp(&shared, token);
            if lends {
                let entry = shared.log.last_proposed();
                shared.lenders.push_back((self.owner, entry));
                shared.locks.lend(self.owner);
                self.leader.announce(&mut shared);
            }
            applied
        };
        Ok(applied)
    }

    /// Whether it is the whole of a transaction that writes, and so holds its locks to the end.
    pub(crate) fn is_whole_writer(&self) -> bool {
        self.anchor_guard.is_some() && matches!(self.mode, Mode::Writing)
    }

    /// Lets go of all that it holds, unless a commit has taken that over.
    fn end(&mut self, tally: Tally) {
        let Some(hold) = self.hold.take() else { return };
        let runs = self.buffer.layers.iter().flat_map(|layer| &layer.runs);
        self.unstage(runs.map(|run| run.id).collect());
        let leader = self.leader.clone();
        let mut shared = leader.shared();
        shared.uncounted += tally;
        if shared.locks.is_onlooker(self.owner) {
            self.end_view(&mut shared);
        }
        if let Some(anchor_guard) = &mut self.anchor_guard {
            anchor_guard.leave_for_good(&mut shared);
        }
        self.leader.end(&mut shared, hold);
    }

    /// FIRST-1.
    fn end_view(&mut self, shared: &mut Shared) {
        self.kept_view(shared);
        let reads = match &self.mode {
            Mode::Reading | Mode::Writing => Summary::default(),
            Mode::ReadOnly(_) => self.viewed.take().map_or(Summary::UNKNOWN, |it| *it),
            Mode::GaveWay(kept) if self.is_fenced_off || kept.reads.len() > UNLOCKED_READS_MAX => {
                Summary::UNKNOWN
            }
            Mode::GaveWay(kept) => kept.reads.iter().collect(),
        };
        shared.locks.end_view(self.owner, &reads);
        if shared.locks.is_sealed() {
            self.leader.changed();
        }
    }

    pub(crate) fn intends_to_write(&self) -> bool {
        matches!(self.mode, Mode::Writing)
    }

    fn mark_locks(&mut self, savepoint: Savepoint) {
        self.savepoints = savepoint.0;
        let mut shared = self.leader.shared();
        shared.locks.set_savepoint(self.owner, savepoint);
        shared.post(self.owner, ForwardedCall::Savepoint(savepoint));
    }

    /// The node's consensus waits for the leader's mutex, so that is let go between batches.
    fn undo_locks(&mut self, savepoint: Savepoint) {
        if !(1..=self.savepoints).contains(&savepoint.0) {
            return;
        }
        self.savepoints = savepoint.0;
        self.forget_claims();
        self.conditional.keep();
        let mut left = Some(usize::MAX);
        while let Some(count) = left {
            let mut shared = match self.leader.locked_venue(self.owner) {
                Venue::Here(shared) => shared,
                Venue::StandIn(stand_in) => return stand_in.undo_locks(savepoint),
            };
            left = shared.locks.undo_some(self.owner, savepoint, count);
            if left.is_none() {
                // The next rollback need not look at these again.
                shared.locks.set_savepoint(self.owner, savepoint);
                shared.locks.cancel_wait(self.owner);
                self.leader.announce(&mut shared);
            }
        }
    }

    /// Only at its anchor, where whoever coordinates it can see to its loans.
    fn may_borrow(&self) -> bool {
        self.anchor_guard.is_some()
            || self.enlisted
                && self.account.is_some()
                && self.owner.anchor == self.leader.partition()
    }

    /// Takes `claim`, and returns the view to read it in.
    pub(crate) async fn acquire(&mut self, claim: LockRequest) -> kv::Result<Arc<View>> {
        self.repay_before(&claim).await?;
        self.take(claim).await
    }

    /// The view may lack what this transaction has borrowed.
    pub(crate) async fn take(&mut self, mut claim: LockRequest) -> kv::Result<Arc<View>> {
        self.calls += 1;
        if self.calls.is_multiple_of(CALLS_BETWEEN_YIELDS) {
            self.yield_now().await;
        }
        let only_looks = matches!(self.mode, Mode::ReadOnly(_)) && claim.access.writes().is_empty();
        if only_looks || claim.access == Access::UNLOCKED {
            self.viewed.iter_mut().for_each(|it| it.add(&claim));
            return self.look().await;
        }
        if !claim.access.writes().is_empty() {
            self.intend_to_write().await?;
        }
        let leader = self.leader.clone();
        claim = claim.advised(&self.advice);
        if let Some(lock) = self.update_lock_for(&claim) {
            Box::pin(self.take_update_lock(lock)).await;
            claim = claim.for_update();
        }
        self.lists_writes |= claim.is_search_to_write();
        let to_write = (!claim.access.writes().is_empty()).then(|| claim.clone());
        let (is_search, mut is_noted) = (claim.is_search(&self.advice), false);
        let stand_in = loop {
            let (sender, verdict);
            {
                let mut shared = match self.enter(&leader)? {
                    Venue::Here(shared) => shared,
                    Venue::StandIn(stand_in) => break stand_in,
                };
                if let Some(view) = self.kept_view(&mut shared) {
                    to_write.iter().try_for_each(|_| self.check_not_fenced_off())?;
                    assert!(to_write.is_none(), "a write needs its lock");
                    if let Mode::GaveWay(RetainedSnapshot { reads, .. }) = &mut self.mode
                        && reads.len() <= UNLOCKED_READS_MAX
                    {
                        reads.push(claim);
                    }
                    return Ok(view);
                }
                if !std::mem::replace(&mut is_noted, true) {
                    self.conditional.note(&claim, true, || shared.locks.holds(self.owner, &claim));
                }
                let passing = (claim.passes() && !shared.lenders.is_empty()).then(|| claim.clone());
                claim = match shared.locks.try_acquire(self.owner, claim) {
                    Ok(()) => {
                        if let Some(claim) = passing {
                            self.dependencies.passed = shared.passed(self.owner, &claim);
                        }
                        self.last_claim = to_write.or(self.last_claim.take());
                        return Ok(self.current_view(&mut shared));
                    }
                    Err(claim) => claim,
                };
                (sender, verdict) = oneshot::channel();
                shared.waiting.insert(self.owner, (leader.env.now(), sender));
                match self.place_in_queue.take() {
                    Some(place) => shared.locks.wait_again(place, self.owner, claim.clone()),
                    None => shared.locks.wait(self.owner, claim.clone()),
                }
                leader.announce(&mut shared);
            }
            self.has_waited = true;
            let (began, waited) = (leader.env.now(), self.wait_for(verdict, is_search).await);
            if self.account.is_some() {
                leader.note_lock_wait(self.owner, leader.env.now() - began);
            }
            // A handover ends the wait, and the next round finds the stand-in.
            unless_moved(waited)?;
        };
        Box::pin(self.take_at(stand_in, claim, is_noted)).await
    }

    /// Inserts rows that nobody can be looking for until this transaction has committed.
    pub async fn insert_unlocked(&mut self, index: IndexId, rows: Vec<Pair>) -> kv::Result<()> {
        for (key, row) in rows {
            let growth = IndexSize { rows: 1, bytes: (key.len() + row.len()) as i64 };
            let claim = LockRequest::key(index, &key, Access::UNLOCKED);
            self.write(claim, (&key, &[]), Pending::Put(row), growth).await?;
        }
        Ok(())
    }

    /// Whether a row is here at the moment. It takes no lock, and makes the next read of it cheap.
    pub async fn has(&mut self, index: IndexId, key: &[u8], sees: Sees) -> kv::Result<bool> {
        self.staging.await_index(index).await?;
        let view = self.acquire(LockRequest::key(index, key, Access::UNLOCKED)).await?;
        self.unlocked_read = Some(self.reader(&view, sees).unlocked_read(index, key).await?);
        Ok(self.reader(&view, sees).get(index, key).await?.is_some())
    }

    /// No key of `range` beyond this is here, or is being put here. It takes no lock.
    pub async fn last_key(&mut self, index: IndexId, range: KeyRange) -> kv::Result<Vec<u8>> {
        self.staging.await_index(index).await?;
        // In this order, since a commit's rows appear as its locks go.
        let claimed = self.leader.lock()?.locks.last_claimed(index, &range);
        let view = self.peek()?;
        let reader = self.reader(&view, Sees::Everything);
        let last = reader.scan(index, &range, kv::Direction::Backward, 1).await?.rows.pop();
        Ok(claimed.max(last.map(|(key, _)| key)).unwrap_or_default())
    }

    /// The transactions whose locks stand in the way of this one, but for those that have prepared.
    pub fn holders(
        &self,
        index: IndexId,
        range: KeyRange,
        access: Access,
    ) -> kv::Result<BTreeSet<GlobalTxnId>> {
        self.leader.holders(self.owner, &LockRequest::range(index, range, access))
    }

    /// Takes a lock only if nobody, not even a reader, is in the way. If so, a read will not wait.
    pub async fn try_lock(
        &mut self,
        index: IndexId,
        key: &[u8],
        access: Access,
    ) -> kv::Result<bool> {
        self.lock_if_free(LockRequest::key(index, key, access)).await
    }

    async fn lock_if_free(&mut self, claim: LockRequest) -> kv::Result<bool> {
        if !claim.access.writes().is_empty() {
            self.intend_to_write().await?;
        }
        self.conditional.keep();
        let tried = self.lock_if_free_here(claim.clone());
        match self.venue_after(tried)? {
            Venue::Here(is_granted) => Ok(is_granted),
            Venue::StandIn(stand_in) => {
                Box::pin(self.lock_at(stand_in, claim, LockManner::IfFree)).await
            }
        }
    }

    fn lock_if_free_here(&mut self, claim: LockRequest) -> kv::Result<bool> {
        let (leader, claim) = (self.leader.clone(), claim.advised(&self.advice));
        let mut shared = leader.lock_for(self.owner)?;
        if let Some(lock) = self.update_lock_for(&claim) {
            let SoftLockRequest { owner, patience, .. } =
                SoftLockRequest::for_update_lock(self.owner, &self.advice);
            if shared.update_locks.try_acquire(owner, lock, patience, leader.env.now()).is_err() {
                return Ok(false);
            }
        }
        Ok(self.kept_view(&mut shared).is_some()
            || shared.locks.try_acquire(self.owner, claim).is_ok())
    }

    /// Takes a lock unless a running writer has it. SKIP LOCKED should notice neither a transaction
    /// that has only read nor one that has committed, so across partitions those are waited for.
    async fn lock_unless_taken(&mut self, claim: LockRequest) -> kv::Result<bool> {
        self.intend_to_write().await?;
        self.note_claim(&claim, false).await?;
        let tried = self.lock_unless_taken_here(claim.clone()).await;
        match self.venue_after(tried)? {
            Venue::Here(is_granted) => Ok(is_granted),
            Venue::StandIn(stand_in) => {
                Box::pin(self.lock_at(stand_in, claim, LockManner::UnlessTaken)).await
            }
        }
    }

    async fn lock_unless_taken_here(&mut self, claim: LockRequest) -> kv::Result<bool> {
        self.lists_writes |= claim.is_search_to_write();
        let (leader, owner, began) = (&self.leader, self.owner, self.leader.env.now());
        let is_whole = self.anchor_guard.is_some();
        // Whoever waits for a range has claimed none of its rows. But a claim that keeps out even
        // those who only count them could starve them, and has a weaker one to fall back on.
        let goes_first = claim.index >= IndexId::FIRST_USER
            && !claim.access.writes().overlaps(ColumnSet::EXISTENCE);
        let take = |shared: &mut Shared| match goes_first {
            true => shared.locks.try_acquire_first(owner, claim.clone()),
            false => shared.locks.try_acquire(owner, claim.clone()).is_ok(),
        };
        let attempt = |shared: &mut Shared| {
            if take(shared) {
                return Some(Ok(true));
            }
            shared.locks.clear_readers(owner, &claim, Duration::MAX);
            let granted = take(shared);
            leader.announce(shared);
            let leaving = |(holder, writes): (GlobalTxnId, bool)| {
                // After a merge, nobody here would ask its anchor whether it has just ended.
                let is_left_over = is_whole && holder.anchor != owner.anchor;
                !writes || is_left_over || shared.prepared.contains_key(&holder)
            };
            let mut holders = shared.locks.holders(owner, &claim).peekable();
            // With no holder in the way, it is someone who waits.
            let passing = holders.peek().is_some() && holders.all(leaving);
            if granted || !passing {
                return Some(Ok(granted));
            }
            let waited = leader.env.now() - began;
            // Its client may have been told of its commit, so it must not be taken to hold the lock.
            match shared.locks.holders(owner, &claim).any(|it| shared.prepared.contains_key(&it.0))
            {
                true => (waited >= STUCK_AFTER).then_some(Err(kv::Error::LeaderLost)),
                false => (waited >= PASSING_MAX).then_some(Ok(false)),
            }
        };
        let is_granted = leader.until(attempt).await??;
        // The query may have waited for long, and so overtake a transaction that is young.
        self.has_waited |= is_granted && leader.lock()?.locks.holds_up_a_query(&claim);
        Ok(is_granted)
    }

    async fn wait_for(
        &mut self,
        mut verdict: oneshot::Receiver<kv::Result<()>>,
        is_search: bool,
    ) -> kv::Result<()> {
        let (leader, env) = (&self.leader, &self.leader.env);
        let (_waiting, began) = (Waiting(leader, self.owner), env.now());
        env.hurry();
        let writing = matches!(self.mode, Mode::Writing);
        let mut may_be_refused_at = began + REFUSE_AFTER;
        loop {
            let patience = match (self.enlisted, writing) {
                (true, false) => TETHERED_PATIENCE.max(self.advice.patience),
                (true, true) => TETHERED_PATIENCE,
                (false, true) => WRITER_PATIENCE,
                (false, false) => READER_PATIENCE.max(self.advice.patience),
            };
            let backs_off = writing && self.lock_timeout.is_none();
            let backoff = ((env.now() - began) / 2).min(WRITER_PATIENCE_MAX);
            let patience = if backs_off { patience.max(backoff) } else { patience };
            if let Ok(verdict) = env.timeout(patience, &mut verdict).await {
                return verdict.unwrap_or(Err(kv::Error::LeaderLost));
            }
            let overdue = self.lock_timeout.is_some_and(|limit| env.now() - began >= limit);
            {
                let mut shared = leader.lock()?;
                if if writing { overdue } else { self.enlisted } {
                    self.held_up_by = shared.locks.opposing_statement(self.owner);
                    self.place_in_queue = shared.locks.position(self.owner).filter(|_| !writing);
                    return Err(kv::Error::LockTimeout);
                }
                if env.now() - began >= STUCK_AFTER && shared.waits_for_stuck(self.owner, env.now())
                {
                    return Err(kv::Error::LeaderLost);
                }
                if writing {
                    shared.locks.clear_readers_before(self.owner, env.now() - began);
                    let are_idle = || shared.are_idle_before(self.owner, env.now());
                    let has_waited_for_all = self.was_held_up && are_idle().all(|it| it);
                    if has_waited_for_all || shared.is_time_to_overtake(began, env.now()) {
                        if is_search && are_idle().any(|it| it) {
                            self.was_held_up = true;
                            return Err(kv::Error::SearchHeldUp);
                        }
                        shared.locks.overtake_all(self.owner);
                    }
                } else if shared.waiting.contains_key(&self.owner) {
                    shared.locks.ask_to_give_way(self.owner);
                }
                leader.announce(&mut shared);
            }
            if self.account.is_some() && env.now() >= may_be_refused_at {
                may_be_refused_at = env.now() + IDLE_NOTICE_INTERVAL;
                if Box::pin(leader.waits_in_vain(self.owner)).await? {
                    let other_statement = leader.lock()?.locks.opposing_statement(self.owner);
                    return Err(kv::Error::IdleHolder(other_statement));
                }
            }
        }
    }

    /// The one view that the transaction reads, if it no longer reads under locks.
    fn kept_view(&mut self, shared: &mut Shared) -> Option<Arc<View>> {
        if matches!(self.mode, Mode::Reading)
            && let Some(kept) = shared.readers.gave_way.remove(&self.owner)
        {
            self.mode = Mode::GaveWay(kept);
        }
        let view = match &self.mode {
            Mode::Reading | Mode::Writing => return None,
            Mode::GaveWay(kept) => &kept.view,
            Mode::ReadOnly(view) => view,
        };
        self.state = view.state.clone();
        Some(view.clone())
    }

    fn current_view(&mut self, shared: &mut Shared) -> Arc<View> {
        if !Arc::ptr_eq(&self.state, &shared.state) {
            self.state = shared.state.clone();
        }
        self.leader.view(shared)
    }

    /// The view that a read would use now. Without a lock, what it shows may change.
    pub(crate) fn peek(&mut self) -> kv::Result<Arc<View>> {
        if let Mode::ReadOnly(view) = &self.mode {
            return Ok(view.clone());
        }
        let leader = self.leader.clone();
        let mut shared = match self.enter(&leader)? {
            Venue::Here(shared) => shared,
            Venue::StandIn(stand_in) => {
                return stand_in.view().inspect(|view| self.state = view.state.clone());
            }
        };
        if let Some(view) = self.kept_view(&mut shared) {
            return Ok(view);
        }
        // R5. A part outlives the layout if its anchor was lost, and this read leaves no lock
        // whose confirmation would show that.
        if self.layout_version.is_some_and(|version| version != shared.layout.version) {
            return Err(kv::Error::StaleLayout);
        }
        Ok(self.current_view(&mut shared))
    }

    pub(crate) fn reader<'a>(&'a self, view: &'a Arc<View>, sees: Sees) -> Reader<'a> {
        let (layers, unlocked_read) = (self.buffer.visible(sees), self.unlocked_read.as_ref());
        Reader { leader: &self.leader, view, layers, unlocked_read }
    }

    /// Locks again what was read before and since giving way, and checks that it has not changed.
    async fn relock(&mut self, kept: &RetainedSnapshot) -> kv::Result<()> {
        if let Some(anchor_guard) = &self.anchor_guard {
            anchor_guard.rejoin().await?;
        }
        for claim in &kept.reads {
            let view = Box::pin(self.acquire(claim.clone())).await?;
            let (then, now) =
                (self.reader(&kept.view, Sees::Everything), self.reader(&view, Sees::Everything));
            if !then.agrees_with(&now, claim).await? {
                return Err(kv::Error::StaleRead(kept.other_statement));
            }
        }
        // Its locks now stand for all that it has read.
        self.leader.shared().locks.end_view(self.owner, &Summary::default());
        Ok(())
    }

    /// The next step of a scan that locks only as far as it reads.
    async fn scan_locking_behind(
        &mut self,
        scan: &mut Scan,
        rows_max: usize,
    ) -> kv::Result<Vec<Pair>> {
        let Scan { index, direction, access, sees, .. } = *scan;
        let unlocked = self.look().await?;
        let mut batch =
            self.reader(&unlocked, sees).scan(index, &scan.range, direction, rows_max).await?;
        let passed = batch.take_from(&mut scan.range.clone(), direction);
        let view =
            self.acquire(LockRequest::range(index, passed.clone(), access).seeing(sees)).await?;
        if access != Access::UNLOCKED
            && (view.state.applied != unlocked.state.applied || is_remote(&view))
        {
            let through = batch.through.take();
            batch = self.reader(&view, sees).scan(index, &passed, direction, rows_max).await?;
            batch.through = batch.through.or(through);
        }
        batch.take_from(&mut scan.range, direction);
        Ok(batch.rows)
    }

    pub(crate) async fn write(
        &mut self,
        claim: LockRequest,
        (key, old): (&[u8], &[u8]),
        mut write: Pending,
        growth: IndexSize,
    ) -> kv::Result<()> {
        let index = claim.index;
        if key.len() > kv::KEY_BYTES_MAX {
            let (bytes, limit) = (key.len(), kv::KEY_BYTES_MAX);
            return Err(kv::Error::TooLarge(format!(
                "index row requires {bytes} bytes, maximum size is {limit}"
            )));
        }
        self.conditional.keep();
        let covers =
            |last: &LockRequest| last.is_key(index, key) && last.access.covers(claim.access);
        let to_list = (self.lists_writes && index >= IndexId::FIRST_USER).then(|| claim.clone());
        if !self.may_write_unasked(&claim, growth)
            && !self.last_claim.take().is_some_and(|last| covers(&last))
        {
            self.take(claim).await?;
        }
        if let Some(write) = to_list.filter(|it| it.access != Access::UNLOCKED) {
            self.lists_writes = self.list_writes(std::iter::once(write)).await?;
        }
        if index >= IndexId::FIRST_USER && growth.rows > 0 {
            self.set_standing(index, key, Standing::Inserted);
            self.let_searches_end(index, (key, key)).await?;
        }
        if index == IndexId::IDEMPOTENCY_KEYS && self.buffer.net_bytes() <= 0 {
            // A key is set before the deletes that make up for it, so it is judged at the commit.
            self.used_bytes.get_or_insert_with(|| self.state.used_bytes());
            self.buffer.statement().net_bytes += growth.bytes;
            self.buffer.statement().grow(index, growth);
        } else if index.is_charged() {
            self.charge(growth.bytes)?;
            self.buffer.statement().grow(index, growth);
        }
        let new_bytes = match &write {
            Pending::Patch(_) => old.len().saturating_add_signed(growth.bytes as isize),
            whole => whole.size_bytes(),
        };
        if may_overflow(index, old, new_bytes) {
            write = Box::pin(self.write_overflow((index, key), old, write, new_bytes)).await?;
        }
        self.buffer.statement().write(index, key.to_vec(), write);
        self.keep_within_memory().await
    }

    pub(crate) fn claims_here(
        &self,
        index: IndexId,
        range: &KeyRange,
        delay: Duration,
    ) -> kv::Result<Vec<(KeyRange, Access)>> {
        let mut shared = self.leader.lock()?;
        shared.locks.note_search(Some(self.owner), index);
        if !delay.is_zero() {
            shared.searched.add(self.owner, index, range.clone(), self.leader.env.now(), delay);
        }
        // One that has prepared may have been answered already, and a search waits for its rows.
        let counts = |holder| holder != self.owner && !shared.prepared.contains_key(&holder);
        if shared.locks.is_only_spanned(index, &range.start, counts)
            && *range == KeyRange::only(&range.start)
        {
            let message = "cannot skip locked rows, because another transaction has locked too many rows of this table to keep them apart from the rest";
            return Err(kv::Error::TooLarge(message.into()));
        }
        Ok(shared.locks.written(index, range, counts))
    }

    pub(crate) fn charge(&mut self, bytes: i64) -> kv::Result<()> {
        if bytes > 0 {
            self.check_room(self.buffer.net_bytes() + bytes)?;
        }
        self.buffer.statement().net_bytes += bytes;
        Ok(())
    }

    fn check_room(&mut self, net_bytes: i64) -> kv::Result<()> {
        if let Some(Account { quota, .. }) = self.account.filter(|_| net_bytes > 0) {
            let used_bytes = *self.used_bytes.get_or_insert_with(|| self.state.used_bytes());
            if used_bytes + net_bytes as u64 > quota.size_bytes {
                return Err(kv::Error::Full { size_bytes: quota.size_bytes });
            }
        }
        Ok(())
    }
}

impl Drop for LocalTransaction {
    fn drop(&mut self) {
        self.end(Tally::default());
    }
}

fn check_row_size(bytes: usize) -> kv::Result<()> {
    if bytes > kv::ROW_BYTES_MAX {
        let limit = kv::ROW_BYTES_MAX;
        return Err(kv::Error::TooLarge(format!(
            "row is too big: size {bytes}, maximum size {limit}"
        )));
    }
    Ok(())
}

/// Puts a transaction back as it was if locking its reads again fails or is cancelled, since after
/// a rollback to a savepoint it may go on reading.
struct Relocking<'a> {
    transaction: &'a mut LocalTransaction,
    kept: Option<RetainedSnapshot>,
}

impl Drop for Relocking<'_> {
    fn drop(&mut self) {
        let Some(kept) = self.kept.take() else { return };
        self.transaction.forget_claims();
        let LocalTransaction { leader, owner, mode, .. } = self.transaction;
        *mode = Mode::GaveWay(kept);
        let mut shared = leader.shared();
        shared.readers.viewers.insert(*owner);
        leader.release_locks(&mut shared, *owner);
    }
}

impl Transaction for LocalTransaction {
    fn change_lock_timeout(&mut self, limit: Option<Duration>) {
        self.set_lock_timeout(limit);
    }

    fn set_plain_read(&mut self, is_plain: bool) {
        self.advice.is_plain_read = is_plain;
    }

    fn begin_statement(&mut self) {
        self.conditional.keep();
        self.buffer.begin_statement();
        (self.forwarded_ids, self.was_held_up, self.place_in_queue) = (0..0, false, None);
    }

    fn intend_to_write(&mut self) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            match self.mode {
                Mode::Writing => return self.stock_ids().await,
                Mode::ReadOnly(_) => return Err(kv::Error::ReadOnly),
                Mode::Reading | Mode::GaveWay(_) => self.check_not_fenced_off()?,
            }
            // A part of a larger transaction has waited at its anchor.
            if let Some(began) = self.began_in_move.filter(|_| self.anchor_guard.is_some()) {
                Box::pin(self.leader.await_throttle(self.owner, began, self.lock_timeout)).await?;
            }
            let venue = {
                let leader = self.leader.clone();
                let mut shared = leader.lock_unless_lost()?;
                shared.check_unwounded(self.owner)?;
                self.kept_view(&mut shared);
                shared.readers.viewers.remove(&self.owner);
                shared.locks.set_role(self.owner, Role::Writer);
                if self.account.is_some() {
                    shared.locks.allow_overtaking(self.owner);
                }
                self.venue()
            };
            // Its stand-in may have given way, and so may fail to write, and go on reading.
            if let Venue::StandIn(stand_in) = &venue
                && !self.reads_one_view()
            {
                Box::pin(stand_in.intend_to_write()).await?;
            }
            let Mode::GaveWay(kept) = std::mem::replace(&mut self.mode, Mode::Writing) else {
                return self.stock_ids().await;
            };
            let mut relocking = Relocking { transaction: self, kept: Some(kept) };
            if let Venue::StandIn(stand_in) = &venue {
                Box::pin(stand_in.intend_to_write()).await?;
            }
            let kept =
                relocking.kept.as_ref().filter(|kept| kept.reads.len() <= UNLOCKED_READS_MAX);
            relocking.transaction.relock(kept.ok_or(kv::Error::StaleRead(None))?).await?;
            relocking.kept = None;
            relocking.transaction.stock_ids().await
        })
    }

    fn get<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        sees: Sees,
    ) -> BoxFuture<'a, kv::Result<Option<Vec<u8>>>> {
        Box::pin(async move {
            self.staging.await_index(index).await?;
            let updates =
                !access.writes().is_empty() && !access.writes().overlaps(ColumnSet::EXISTENCE);
            let row = if updates && self.may_borrow() && index >= IndexId::FIRST_USER {
                self.borrow(index, key, access, sees).await
            } else {
                match self.acquire(LockRequest::key(index, key, access).seeing(sees)).await {
                    Ok(view) => self.reader(&view, sees).get(index, key).await,
                    Err(error) => Err(error),
                }
            };
            if matches!((&row, sees), (Err(kv::Error::IdleHolder(_)), Sees::EarlierStatements))
                && Box::pin(self.lock_absence(index, key)).await?
            {
                return Ok(None);
            }
            let row = row?;
            let has_rows = index >= IndexId::FIRST_USER && index != IndexId::ADVISORY_LOCKS;
            if row.is_none() && has_rows && !access.writes().is_empty() {
                self.set_standing(index, key, Standing::Absent);
                self.lists_writes |= !self.is_in_own_range(index, key);
            }
            Ok(row)
        })
    }

    fn needs_no_locks(&self) -> bool {
        matches!(self.mode, Mode::ReadOnly(_))
    }

    fn is_cold(&self) -> bool {
        self.leader.is_cold()
    }

    fn preload(&mut self, wanted: Vec<kv::Preload>) -> BoxFuture<'_, ()> {
        Box::pin(self.leader.preload(wanted))
    }

    fn get_many<'a>(
        &'a mut self,
        index: IndexId,
        keys: &'a [&'a [u8]],
        access: Access,
    ) -> BoxFuture<'a, kv::Result<Vec<Option<Vec<u8>>>>> {
        Box::pin(async move { self.read_many(index, keys, access).await })
    }

    fn share<'a>(
        &'a mut self,
        scan: &'a Scan,
    ) -> BoxFuture<'a, kv::Result<Option<Arc<dyn kv::RangeReader>>>> {
        Box::pin(async move { self.share_range(scan).await })
    }

    fn rivals(&self, index: IndexId, key: &[u8]) -> &[Vec<u8>] {
        self.dependencies.rivals(index, key)
    }

    fn vouch(&mut self, index: IndexId, key: &[u8]) {
        self.dependencies.vouch(index, key);
    }

    fn scan<'a>(&'a mut self, scan: &'a mut Scan) -> BoxFuture<'a, kv::Result<Vec<Pair>>> {
        Box::pin(async move {
            let Scan { index, access, limit, .. } = *scan;
            self.staging.await_index(index).await?;
            while !scan.range.is_empty() {
                let rows = match limit {
                    Some(limit) => {
                        self.scan_locking_behind(scan, limit.clamp(1, BATCH_ROWS_MAX)).await?
                    }
                    None => {
                        let view = self
                            .acquire(LockRequest::range(index, scan.range.clone(), access))
                            .await?;
                        self.scan_locked(scan, view).await?
                    }
                };
                if rows.len() == BATCH_ROWS_MAX {
                    self.yield_now().await;
                }
                if !rows.is_empty() {
                    return Ok(rows);
                }
            }
            Ok(Vec::new())
        })
    }

    fn lock<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        wait: Wait,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move {
            if index == IndexId::ADVISORY_LOCKS {
                self.intend_to_write().await?;
                self.may_hold_advisory_lock = true;
            }
            let claim = LockRequest::key(index, key, access);
            if wait == Wait::Yes {
                return self.acquire(claim).await.map(|_| true);
            }
            self.lock_unless_taken(claim).await
        })
    }

    fn unclaim<'a>(&'a mut self, index: IndexId, key: &'a [u8]) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move { self.give_up_claim(index, key).await })
    }

    fn claims<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        delay: Duration,
    ) -> BoxFuture<'a, kv::Result<Vec<(KeyRange, Access)>>> {
        Box::pin(async move {
            match self.venue_after(self.claims_here(index, range, delay))? {
                Venue::Here(claims) => Ok(claims),
                Venue::StandIn(stand_in) => stand_in.claims(index, range, delay).await,
            }
        })
    }

    fn watch(&mut self, index: IndexId, range: &KeyRange) -> bool {
        self.begin_watch(index, range)
    }

    fn meanwhile<'a>(
        &'a mut self,
        tables: &'a [IndexId],
    ) -> BoxFuture<'a, kv::Result<kv::Meanwhile>> {
        Box::pin(self.since_watch(tables))
    }

    fn renew_watch(&mut self) {
        self.renew_own_watch();
    }

    fn come_first<'a>(&'a mut self, produced: &'a [IndexId]) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(self.seal(produced))
    }

    fn complete_locks(&mut self) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move { if self.has_writes() { self.certify().await } else { Ok(()) } })
    }

    fn lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            if !range.is_empty() {
                self.acquire(LockRequest::range(index, range.clone(), access)).await?;
            }
            Ok(())
        })
    }

    fn try_lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move {
            Ok(range.is_empty()
                || self.lock_unless_taken(LockRequest::range(index, range.clone(), access)).await?)
        })
    }

    fn insert<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        row: Vec<u8>,
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            check_row_size(row.len())?;
            let growth = IndexSize { rows: 1, bytes: (key.len() + row.len()) as i64 };
            let claim = LockRequest::key(index, key, Access::EXCLUSIVE);
            self.write(claim, (key, &[]), Pending::Put(row), growth).await
        })
    }

    fn insert_together<'a>(
        &'a mut self,
        index: IndexId,
        rows: &'a PackedRows,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move { self.insert_packed(index, rows, Absence::Doubted).await })
    }

    fn insert_absent_together<'a>(
        &'a mut self,
        index: IndexId,
        rows: &'a PackedRows,
    ) -> BoxFuture<'a, kv::Result<bool>> {
        Box::pin(async move { self.insert_packed(index, rows, Absence::Known).await })
    }

    fn update<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
        patch: Vec<u8>,
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            let columns: ColumnSet = cells::iter(&patch).map(|(column, _)| column).collect();
            let new_bytes = cells::merge(old, &patch).len();
            check_row_size(new_bytes)?;
            let growth = IndexSize { rows: 0, bytes: new_bytes as i64 - old.len() as i64 };
            let claim = LockRequest::key(index, key, Access::new(ColumnSet::NONE, columns));
            if patch.is_empty() {
                return Ok(());
            }
            if growth.bytes > 0 && new_bytes > INLINE_ROW_BYTES_MAX {
                let others_growth = Box::pin(self.lock_growth(index, key, old, &patch)).await?;
                check_row_size(new_bytes.saturating_add_signed(others_growth))?;
            }
            self.write(claim, (key, old), Pending::Patch(patch), growth).await
        })
    }

    fn delete<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
    ) -> BoxFuture<'a, kv::Result<()>> {
        Box::pin(async move {
            let growth = IndexSize { rows: -1, bytes: -((key.len() + old.len()) as i64) };
            self.write(
                LockRequest::key(index, key, Access::EXCLUSIVE),
                (key, old),
                Pending::Delete,
                growth,
            )
            .await
        })
    }

    fn record_change(&mut self, message: Vec<u8>) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(self.record_message(message))
    }

    fn discard(&mut self, index: IndexId) {
        let freed_bytes = self.size(index).bytes + self.buffer.growth_bytes(index);
        let layer = self.buffer.statement();
        layer.net_bytes -= freed_bytes;
        layer.discards.extend([index, index.overflow()]);
    }

    fn savepoint(&mut self) -> Savepoint {
        let savepoint = self.buffer.savepoint();
        assert!(savepoint.0 <= self.savepoints + 1, "each savepoint is made here");
        self.mark_locks(savepoint);
        savepoint
    }

    fn rollback_to(&mut self, savepoint: Savepoint) {
        let runs = self.buffer.rollback_to(savepoint);
        self.unstage(runs);
        self.undo_locks(savepoint);
    }

    fn release(&mut self, savepoint: Savepoint) {
        self.buffer.release(savepoint);
    }

    fn schema_version(&mut self) -> kv::Result<SchemaVersion> {
        // If the version has not changed since the last read, it is that of every view in between.
        let locking = matches!(self.mode, Mode::Reading | Mode::Writing);
        if locking && self.state.schema == self.leader.atomics.schema() {
            return Ok(self.state.schema);
        }
        Ok(self.peek()?.state.schema)
    }

    fn read_catalog(&mut self) -> BoxFuture<'_, kv::Result<(SchemaVersion, Vec<Pair>)>> {
        Box::pin(async move {
            let view = self.look().await?;
            let reader = Reader::committed(&self.leader, &view);
            Ok((view.state.schema, reader.all(IndexId::CATALOG).await?))
        })
    }

    fn size(&self, index: IndexId) -> IndexSize {
        self.state.sizes.get(&index).copied().unwrap_or_default()
    }

    fn sample(&mut self, index: IndexId, _everywhere: bool) -> BoxFuture<'_, kv::sample::Sample> {
        Box::pin(async move {
            let runs = self.leader.sample_for_a_plan(index).await;
            kv::sample::Sample { runs, is_partial: false }
        })
    }

    fn unique_id(&mut self) -> kv::Result<u64> {
        self.forwarded_ids.next().map_or_else(|| self.leader.unique_id(), Ok)
    }

    fn sequence_next<'a>(
        &'a mut self,
        id: SequenceId,
        rule: &'a SequenceRule,
    ) -> BoxFuture<'a, kv::Result<Option<i64>>> {
        Box::pin(async move {
            self.sequence_round = Some(self.leader.count.load(Ordering::SeqCst));
            self.leader.sequence_next(id, rule).await
        })
    }

    fn sequence_state(
        &mut self,
        id: SequenceId,
    ) -> BoxFuture<'_, kv::Result<Option<SequenceState>>> {
        Box::pin(async move {
            let state = if let Some(leaders) = self.leaders_for_a_viewer() {
                leaders.sequence_state(self.leader.partition(), id).await?
            } else {
                self.sequence_round = Some(self.leader.count.load(Ordering::SeqCst));
                let here = self
                    .leader
                    .sequence_state(id)
                    .await
                    .and_then(|it| self.leader.lock().map(|_| it));
                match self.leader.successors_after(&here) {
                    Some(leaders) => leaders.sequence_state(self.leader.partition(), id).await?,
                    None => here?,
                }
            };
            match state {
                None => self.sequence_in_view(id).await,
                state => Ok(state),
            }
        })
    }

    fn sequence_set(
        &mut self,
        id: SequenceId,
        state: SequenceState,
    ) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            if unless_moved(self.leader.sequence_set(id, state).await)?.is_none() {
                let leaders = self.leader.present_leaders().ok_or(HANDED_OVER)?;
                leaders.sequence_set(self.leader.partition(), id, state).await?;
            }
            Ok(())
        })
    }

    fn sequence_discard(&mut self, id: SequenceId) -> BoxFuture<'_, kv::Result<()>> {
        Box::pin(async move {
            // No lock, or after a rollback to a savepoint our own draws would wait for us.
            self.buffer.statement().write(
                sequence::SEQUENCES,
                sequence::key(id).to_vec(),
                Pending::Delete,
            );
            Ok(())
        })
    }

    fn id(&mut self) -> BoxFuture<'_, kv::Result<TransactionId>> {
        Box::pin(async move {
            if let Some(id) = self.id_if_assigned() {
                return Ok(id);
            }
            let here = self.leader.lock().and_then(|mut shared| {
                let id = TransactionId(self.leader.unique_id()?);
                shared.transactions.running.insert(id, self.owner);
                Ok(id)
            });
            let id = match self.venue_after(here)? {
                Venue::Here(id) => id,
                Venue::StandIn(stand_in) => stand_in.id().await?,
            };
            self.hold = Some(Hold { owner: self.owner, id: Some(id) });
            Ok(id)
        })
    }

    fn id_if_assigned(&self) -> Option<TransactionId> {
        self.hold?.id
    }

    fn has_writes(&self) -> bool {
        LocalTransaction::has_writes(self)
    }

    fn export_snapshot(&mut self) -> BoxFuture<'_, kv::Result<Option<u128>>> {
        Box::pin(async move {
            if matches!(self.mode, Mode::Writing) {
                return Ok(None);
            }
            self.export_view().await.map(|()| Some(self.owner.snapshot_id()))
        })
    }

    fn status_of(&mut self, id: TransactionId) -> BoxFuture<'_, kv::Result<TransactionStatus>> {
        Box::pin(async move {
            let here = self.leader.status_of(id).await;
            let leaders = self.leaders_for_a_viewer().or(self.leader.successors_after(&here));
            match (here, leaders) {
                (Err(error), Some(leaders))
                    if error.is_leader_gone() && self.leader.is_deposed() =>
                {
                    leaders.status_of(self.leader.partition(), id).await
                }
                (status, _) => status,
            }
        })
    }

    fn yield_now(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.leader.env.yield_now().await;
        })
    }
}
