//! The parts of one transaction, as its anchor sees them.
//!
//! An op that has no answer waits in its member's queue and leaves with the next that has. All
//! queues are emptied before a statement's result goes out, so an error never outlives its statement.
//!
//! QUEUE-1. No write is queued when a savepoint is made. A member skips all writes behind one that
//!          fails, and a rollback to the latest savepoint then undoes no less than was skipped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rookery_kv as kv;
use rookery_layout::{Account, Layout, Owners, PartitionId};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{AnchorGuard, LocalTransaction, OVERTAKE_AFTER, Tally};

use crate::Coordinator;
use crate::two_phase::member::{Branch, Called, Place, TermAttestation, Terms};
use crate::two_phase::op::{Answer, Mark, Op};
use crate::two_phase::participant::Notice;
use crate::two_phase::site::CoordinatorState;
use crate::two_phase::snapshot::{Signals, reluctance};

const QUEUE_BYTES_MAX: usize = 256 << 10;
/// A member that is asked nothing is still sent its savepoints, once it has missed this many.
const QUEUE_MARKS_MAX: usize = 1024;
/// A cancelled statement waits this long for its requests, and then takes its transaction along.
const RECALL_MAX: Duration = Duration::from_millis(500);
/// A transaction that has only read waits this long for a writer, and then reads around it.
const READER_PATIENCE: Duration = Duration::from_millis(100);
const UPDATE_LOCK_WAIT_MIN: Duration = Duration::from_millis(20);

pub(crate) struct Branches {
    pub terms: Terms,
    pub layout: Arc<Layout>,
    pub anchor_guard: Option<AnchorGuard>,
    pub members: BTreeMap<PartitionId, Branch>,
    pub mode: Mode,
    /// FENCE-3. It has taken its snapshot while it held advisory locks.
    pub has_kept_locks: bool,
    pub signals: Arc<Signals>,
    /// The savepoints and the setting that a new member must start with.
    savepoints: usize,
    lock_timeout: Option<Duration>,
    /// A member hears it only if it is asked something meanwhile.
    advice: kv::Advice,
    /// So is how long the statement has waited for update locks, as far as the anchor can tell.
    update_lock_waits: Duration,
    /// A call was dropped before all its answers were in.
    interrupted: bool,
    /// What to count when it commits.
    pub tally: Tally,
    /// Set when the members may no longer agree on what the transaction has done.
    pub doom: Option<kv::Error>,
    /// Its snapshot is only its anchor's view (LOCAL-1).
    pub local_view: Option<LocalView>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Reading,
    Writing,
    Snapshot,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LocalView {
    Kept,
    /// It has needed another partition, and has failed to go on with locks.
    Lost,
}

impl Branch {
    fn is_flush_due(&self) -> bool {
        self.queue.len() >= QUEUE_MARKS_MAX || self.has_queued_writes()
    }
}

impl Branches {
    pub fn new(
        site: Arc<CoordinatorState>,
        coordinator: Arc<Coordinator>,
        account: Option<Account>,
        anchored: (LocalTransaction, AnchorGuard),
    ) -> kv::Result<Branches> {
        let (mut transaction, anchor_guard) = anchored;
        let (owner, layout) = (transaction.owner(), anchor_guard.layout().clone());
        let signals = Arc::<Signals>::default();
        if !kv::Transaction::needs_no_locks(&transaction) {
            transaction.enlist(coordinator.nudge_at_anchor(owner, signals.clone()))?;
        }
        let (version, began) = (Some(layout.version), coordinator.env.now());
        let anchor = Branch::new(Place::Here(Box::new(transaction)));
        Ok(Branches {
            terms: Terms {
                coordinator,
                site,
                owner,
                account,
                version,
                began,
                wants_reports: false,
            },
            layout,
            anchor_guard: Some(anchor_guard),
            members: [(owner.anchor, anchor)].into(),
            mode: Mode::Reading,
            has_kept_locks: false,
            signals,
            savepoints: 0,
            lock_timeout: None,
            advice: kv::Advice::default(),
            update_lock_waits: Duration::ZERO,
            interrupted: false,
            tally: Tally { committed: u64::from(account.is_some()), ..Tally::default() },
            doom: None,
            local_view: None,
        })
    }

    pub fn anchor(&self) -> PartitionId {
        self.terms.owner.anchor
    }

    pub fn check(&self) -> kv::Result<()> {
        self.doom.clone().map_or(Ok(()), Err)
    }

    /// The anchor's own part, for what needs no other and makes the transaction depend on none.
    pub fn here(&mut self) -> kv::Result<&mut LocalTransaction> {
        self.check()?;
        match self.members.get_mut(&self.terms.owner.anchor).map(|member| &mut member.place) {
            Some(Place::Here(transaction)) => Ok(transaction),
            _ => unreachable!("the anchor is a member until the party is doomed"),
        }
    }

    pub fn member(&mut self, partition: PartitionId) -> &mut Branch {
        let member = self.members.entry(partition).or_insert_with(|| {
            self.signals.has_remote_branch.store(true, Relaxed);
            let mut member = Branch::new(Place::Unjoined);
            member.queue.extend(std::iter::repeat_n(Op::Mark(Mark::Savepoint), self.savepoints));
            member.queue.extend(self.lock_timeout.map(|it| Op::Mark(Mark::LockTimeout(Some(it)))));
            member.queue.extend((self.mode == Mode::Writing).then_some(Op::IntendToWrite));
            member
        });
        if !matches!(member.place, Place::Here(_)) && member.advice != self.advice {
            member.advice = self.advice;
            member.queue.push(Op::Mark(Mark::Advise(self.advice)));
        }
        if member.update_lock_waits != self.update_lock_waits {
            member.update_lock_waits = self.update_lock_waits;
            let mark = Mark::WaitedForUpdateLocks(self.update_lock_waits);
            match &mut member.place {
                Place::Here(here) => mark.apply(here),
                _ => member.queue.push(Op::Mark(mark)),
            }
        }
        member
    }

    /// The present time, if the op may wait for an update lock.
    fn time_update_lock(&self, op: &Op) -> Option<Moment> {
        op.takes_update_lock(&self.advice).then(|| self.terms.coordinator.env.now())
    }

    /// A call that takes much longer than a round trip has waited.
    fn count_update_lock(&mut self, began: Option<Moment>) {
        let coordinator = &self.terms.coordinator;
        if let Some(took) = began.map(|it| coordinator.env.now() - it)
            && took >= UPDATE_LOCK_WAIT_MIN
        {
            self.update_lock_waits += took;
            let waits = self.update_lock_waits;
            _ = self.here().map(|here| here.note_update_lock_waits(waits));
        }
    }

    pub fn mark(&mut self, mark: Mark) {
        match mark {
            Mark::BeginStatement => {
                self.update_lock_waits = Duration::ZERO;
                self.members.values_mut().for_each(|it| it.visited = false);
            }
            Mark::Savepoint => {
                assert!(self.members.values().all(|it| it.queue_bytes == 0), "QUEUE-1");
                self.savepoints += 1;
            }
            Mark::RollbackTo(savepoint) => self.savepoints = savepoint.0,
            Mark::KeepLocks(_) | Mark::WaitedForUpdateLocks(_) => {}
            Mark::Release(savepoint) => self.savepoints = savepoint.0 - 1,
            Mark::LockTimeout(limit) if limit == self.lock_timeout => return,
            Mark::LockTimeout(limit) => {
                (self.lock_timeout, self.advice.lock_timeout) = (limit, limit)
            }
            Mark::PlainRead(is_plain_read) => {
                return self.mark(Mark::Advise(kv::Advice { is_plain_read, ..self.advice }));
            }
            Mark::Advise(advice) => {
                self.advice = advice;
                return drop(self.here().map(|here| here.advise(advice)));
            }
        }
        for member in self.members.values_mut() {
            let repeated = matches!(
                (member.queue.last(), mark),
                (Some(Op::Mark(Mark::BeginStatement)), Mark::BeginStatement)
            );
            match &mut member.place {
                Place::Here(transaction) => mark.apply(transaction),
                _ if repeated => {}
                _ => member.queue.push(Op::Mark(mark)),
            }
        }
    }

    /// Sends a write, though maybe not yet.
    pub async fn post(&mut self, partition: PartitionId, op: Op) -> kv::Result<()> {
        self.intend_to_write().await?;
        let member = self.member(partition);
        if matches!(member.place, Place::Here(_)) {
            return self.call(partition, op).await.map(drop);
        }
        member.note(&op);
        member.queue_bytes += op.size_bytes();
        member.queue.push(op);
        // All members get theirs, so that a load runs at all partitions at once.
        if member.queue_bytes >= QUEUE_BYTES_MAX { Box::pin(self.flush()).await } else { Ok(()) }
    }

    pub async fn call(&mut self, partition: PartitionId, mut op: Op) -> kv::Result<Answer> {
        // All else is boxed, since this future is part of every read's and write's, and is copied.
        if partition == self.anchor() && !self.interrupted && op.is_by_key() {
            self.check()?;
            let began = self.time_update_lock(&op);
            let anchor = self.members.get_mut(&partition).expect("the anchor is a member");
            self.interrupted = true;
            let called = anchor.call_here(&self.terms, &mut op).await;
            self.count_update_lock(began);
            match self.hear(partition, called) {
                Err(kv::Error::LockTimeout) if self.mode == Mode::Reading => {
                    return Ok(Box::pin(self.call_each(vec![(partition, op)])).await?.remove(0));
                }
                answer => return answer,
            }
        }
        Box::pin(self.call_one(partition, op)).await
    }

    /// A call to one partition is worth making without the lists of a call to several.
    async fn call_one(&mut self, partition: PartitionId, op: Op) -> kv::Result<Answer> {
        let op = if self.interrupted || op.is_all_or_none() {
            op
        } else {
            let again = (self.mode == Mode::Reading).then(|| op.clone());
            match (self.attempt_one(partition, op).await, again) {
                (Err(kv::Error::LockTimeout), Some(op)) => op,
                (answer, _) => return answer,
            }
        };
        Ok(Box::pin(self.call_each(vec![(partition, op)])).await?.remove(0))
    }

    async fn attempt_one(&mut self, partition: PartitionId, op: Op) -> kv::Result<Answer> {
        self.check()?;
        if self.local_view.is_some() && partition != self.anchor() {
            return Ok(Box::pin(self.call_each(vec![(partition, op)])).await?.remove(0));
        }
        self.member(partition);
        let began = self.time_update_lock(&op);
        let member = self.members.get_mut(&partition).expect("it was just made");
        self.interrupted = true;
        let called = member.call(&self.terms, partition, op).await;
        self.count_update_lock(began);
        self.hear(partition, called)
    }

    fn hear(&mut self, partition: PartitionId, called: kv::Result<Called>) -> kv::Result<Answer> {
        self.interrupted = false;
        let Called { answer, read, testimony } =
            called.inspect_err(|lost| self.disband(lost.clone()))?;
        if read {
            self.note_lone_read(partition, testimony);
        }
        answer
    }

    /// The others must now show again that their locks stand, unless a witness has just done so.
    fn note_lone_read(&mut self, reader: PartitionId, testimony: TermAttestation) {
        for (&partition, member) in &mut self.members {
            member.confirmed = match (&member.place, testimony.for_anchor) {
                _ if partition == reader => member.confirmed || testimony.for_member,
                (Place::Here(here), Some((node, term))) => here.is_witnessed(node, term),
                _ => false,
            };
        }
    }

    /// Takes a gateway's word that the anchor still led when the transaction began.
    pub fn hear_witness(&mut self, node: NodeId, term: u64) {
        let witnessed = self.here().is_ok_and(|here| here.is_witnessed(node, term));
        self.members.entry(self.anchor()).and_modify(|anchor| anchor.confirmed = witnessed);
    }

    /// Has the next confirmation ask the anchor, unless `witness` shows that it still led.
    pub fn confirm_anchor_again(&mut self, witness: Option<(NodeId, u64)>) {
        let witnessed = witness
            .is_some_and(|(node, term)| self.here().is_ok_and(|it| it.is_witnessed(node, term)));
        self.members.entry(self.anchor()).and_modify(|anchor| anchor.confirmed &= witnessed);
    }

    /// Sends one op to several partitions at once. They are in order of id, and so are the answers.
    pub async fn broadcast(
        &mut self,
        partitions: &[PartitionId],
        op: Op,
    ) -> kv::Result<Vec<Answer>> {
        match *partitions {
            [] if !self.interrupted => self.check().map(|()| Vec::new()),
            [partition] => Ok(vec![self.call(partition, op).await?]),
            _ => {
                Box::pin(self.call_each(partitions.iter().map(|&it| (it, op.clone())).collect()))
                    .await
            }
        }
    }

    /// Like [`Branches::broadcast`]. A reader that is kept waiting gives way, and reads on from there.
    pub async fn call_each(&mut self, ops: Vec<(PartitionId, Op)>) -> kv::Result<Vec<Answer>> {
        if self.local_view.is_some() && ops.iter().any(|it| it.0 != self.anchor()) {
            Box::pin(self.leave_local_view()).await?;
        }
        if self.mode != Mode::Reading {
            return self.attempt_in_order(ops).await;
        }
        let began = self.terms.coordinator.env.now();
        loop {
            let waited = self.terms.coordinator.env.now() - began;
            let is_out_of_patience = waited >= READER_PATIENCE
                && waited >= READER_PATIENCE * reluctance(&self.terms.site.leader);
            if self.signals.is_nudged() || is_out_of_patience {
                Box::pin(self.give_way()).await?;
            }
            match self.attempt_in_order(ops.clone()).await {
                Err(kv::Error::LockTimeout) => {}
                answers => return answers,
            }
        }
    }

    /// Update locks are taken in one order everywhere. Two that each got some would deadlock, go on
    /// without the rest, and both read what only one of them can write.
    async fn attempt_in_order(&mut self, ops: Vec<(PartitionId, Op)>) -> kv::Result<Vec<Answer>> {
        let must_queue = ops.iter().any(|(_, op)| op.takes_update_lock(&self.advice));
        if !must_queue || self.mode == Mode::Snapshot {
            return self.attempt(ops).await;
        }
        let mut answers = Vec::with_capacity(ops.len());
        for op in ops {
            answers.extend(self.attempt(vec![op]).await?);
        }
        Ok(answers)
    }

    pub async fn attempt(&mut self, ops: Vec<(PartitionId, Op)>) -> kv::Result<Vec<Answer>> {
        self.recover().await?;
        assert!(self.local_view.is_none() || ops.iter().all(|it| it.0 == self.anchor()), "LOCAL-1");
        assert!(ops.is_sorted_by(|one, next| one.0 < next.0));
        let asked: Owners = ops.iter().map(|it| it.0).collect();
        for &partition in &asked {
            self.member(partition);
        }
        // What is left behind if this future is dropped.
        self.doom = ops.iter().any(|it| it.1.is_all_or_none()).then_some(kv::Error::Interrupted);
        self.interrupted = true;
        let began = ops.iter().find_map(|it| self.time_update_lock(&it.1));
        let mut ops = ops.into_iter().peekable();
        let calls = self.members.iter_mut().filter_map(|(&partition, member)| {
            let (_, op) = ops.next_if(|(addressed, _)| *addressed == partition)?;
            Some(member.call(&self.terms, partition, op))
        });
        let calls: Vec<_> = calls.collect();
        let answers = join_all(calls).await.into_iter().collect::<kv::Result<Vec<_>>>();
        (self.doom, self.interrupted) = (None, false);
        self.count_update_lock(began);
        let answers = answers.inspect_err(|lost| self.disband(lost.clone()))?;
        let mut readers = asked.into_iter().zip(&answers).filter(|(_, called)| called.read);
        match (readers.next(), readers.next()) {
            (Some((reader, called)), None) => self.note_lone_read(reader, called.testimony),
            (Some(_), Some(_)) => self.members.values_mut().for_each(|it| it.confirmed = false),
            (None, _) => {}
        }
        // A search goes on after this error, so it must not hide that of another member's queued write.
        let errors = answers.iter().filter_map(|called| called.answer.as_ref().err());
        match errors.min_by_key(|&it| *it == kv::Error::SearchHeldUp) {
            Some(error) => Err(error.clone()),
            None => answers.into_iter().map(|called| called.answer).collect(),
        }
    }

    /// Waits for the requests of a statement that was cancelled.
    async fn recover(&mut self) -> kv::Result<()> {
        self.check()?;
        if self.interrupted {
            let recalls = self.members.iter_mut().map(|(&partition, member)| {
                member.confirmed = false;
                member.recall(&self.terms, partition)
            });
            let recalled = self.terms.coordinator.env.timeout(RECALL_MAX, try_join_all(recalls));
            let recalled = Box::pin(recalled).await.unwrap_or(Err(kv::Error::Interrupted));
            recalled.inspect_err(|lost| self.disband(lost.clone()))?;
            self.interrupted = false;
        }
        Ok(())
    }

    pub async fn intend_to_write(&mut self) -> kv::Result<()> {
        self.signals.set_only_locks(false);
        match std::mem::replace(&mut self.mode, Mode::Writing) {
            Mode::Writing => Ok(()),
            Mode::Reading => {
                let remote =
                    self.members.values_mut().filter(|it| !matches!(it.place, Place::Here(_)));
                remote.for_each(|member| member.queue.push(Op::IntendToWrite));
                kv::Transaction::intend_to_write(self.here()?).await
            }
            Mode::Snapshot => {
                self.members.values_mut().for_each(|member| member.confirmed = false);
                Box::pin(self.leave_snapshot()).await
            }
        }
    }

    pub fn members_that(&self, test: impl Fn(PartitionId, &Branch) -> bool) -> Vec<PartitionId> {
        self.members.iter().filter(|&(&it, member)| test(it, member)).map(|(&it, _)| it).collect()
    }

    /// Sends the queued writes, so that all locks are held.
    pub async fn flush(&mut self) -> kv::Result<()> {
        self.broadcast(&self.members_that(|_, it| it.is_flush_due()), Op::Flush).await.map(drop)
    }

    /// OVERTAKE-2. Call it after [`Branches::flush`].
    ///
    /// It costs a round, which is spared if the transaction is too young to have been overtaken
    /// outside a deadlock, and has never waited. If that is wrong, OVERTAKE-3 refuses its commit.
    pub async fn certify(&mut self, session_has_waited: bool) -> kv::Result<()> {
        let has_waited = session_has_waited || self.members.values().any(Branch::has_waited);
        let is_old = self.terms.coordinator.env.now() - self.terms.began >= OVERTAKE_AFTER / 2;
        if !(has_waited || is_old) || self.members.values().all(|it| !it.wrote) {
            return Ok(());
        }
        // The anchor prepares even if it has only locked.
        let anchor = self.anchor();
        let preparing = self.members_that(|partition, it| it.wrote || partition == anchor);
        self.broadcast(&preparing, Op::Certify).await.map(drop)
    }

    /// Tells each member that the transaction's client has long been silent.
    pub fn report_idle(&self) {
        let Terms { coordinator, site, owner, .. } = &self.terms;
        for (&partition, member) in self.members.iter().filter(|_| self.mode == Mode::Writing) {
            match member.place {
                Place::Here(_) => site.leader.note_idle(*owner),
                Place::At(node) => coordinator.notify(node, &Notice::Idle(partition, *owner)),
                Place::Unjoined => {}
            }
        }
    }

    /// Drops the queued writes of a statement that has failed, which could only wait or fail too.
    pub fn abandon_writes(&mut self) {
        for member in self.members.values_mut().filter(|it| it.queue_bytes > 0) {
            member.queue.retain(|op| !op.writes());
            member.queue_bytes = 0;
        }
    }

    /// Asks every member whether its locks still stand.
    pub async fn reconfirm(&mut self) -> kv::Result<()> {
        self.members
            .values_mut()
            .for_each(|member| (member.read, member.confirmed) = (true, false));
        self.confirm().await
    }

    /// Sends the queued writes, and shows that all that has been read is from one state (hazard H2).
    ///
    /// For that, each member that has read must still have had its locks after the last read at any
    /// *other*. The one that read last may then be a deposed leader and not know it, but what it
    /// showed was true at a moment when all the rest were too. So a transaction that keeps to one
    /// partition asks it once, and one that only writes at a partition never does.
    pub async fn confirm(&mut self) -> kv::Result<()> {
        self.recover().await?;
        // A snapshot of all partitions has confirmed their leaders.
        let locking = self.mode != Mode::Snapshot || self.local_view.is_some();
        let ops = self.members.iter().filter_map(|(&partition, member)| {
            if if locking { member.read && !member.confirmed } else { self.has_kept_locks } {
                return Some((partition, Op::Reconfirm));
            }
            member.is_flush_due().then_some((partition, Op::Flush))
        });
        let ops: Vec<_> = ops.collect();
        if !ops.is_empty() {
            Box::pin(self.attempt(ops)).await?;
        }
        self.members.values_mut().for_each(|member| member.confirmed = locking && member.read);
        self.here()?.repay_unvouched().await
    }

    /// Ends the transaction at one partition.
    pub fn dismiss(&mut self, partition: PartitionId) {
        if let Some(Branch { place: Place::At(node), .. }) = self.members.remove(&partition) {
            self.terms.coordinator.notify(node, &Notice::End(partition, self.terms.owner));
        }
    }

    /// Ends it everywhere. From here on, every call fails with `doom`.
    pub fn disband(&mut self, doom: kv::Error) {
        if doom == kv::Error::StaleLayout {
            self.terms.site.ceilings.distrust();
        }
        self.members_that(|_, _| true).into_iter().for_each(|partition| self.dismiss(partition));
        (self.anchor_guard, self.doom) = (None, Some(doom));
    }
}

impl Drop for Branches {
    fn drop(&mut self) {
        self.disband(kv::Error::LeaderLost);
        self.terms.coordinator.anchored.lock().remove(&self.terms.owner);
    }
}
