//! The parts of one transaction, as its anchor sees them.
//!
//! An op that has no answer waits in its member's queue and leaves with the next that has. All
//! queues are emptied before a statement's result goes out, so an error never outlives its statement.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::RouteError;
use rookery_kv as kv;
use rookery_layout::{Account, Layout, LayoutVersion, Owners, PartitionId};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{Anchorage, LocalTransaction, Owner, Tally};

use crate::op::{Answer, Mark, Op};
use crate::participant::{Join, Notice, Request};
use crate::site::Site;
use crate::snapshot::Signals;
use crate::{Coordinator, SEARCH_MAX};

const QUEUE_BYTES_MAX: usize = 256 << 10;
/// A member that is asked nothing is still sent its savepoints, once it has missed this many.
const QUEUE_MARKS_MAX: usize = 1024;
/// A transaction that has only read waits this long for a writer, and then reads around it.
const READER_PATIENCE: Duration = Duration::from_millis(100);

pub(crate) struct Party {
    pub terms: Terms,
    pub layout: Arc<Layout>,
    pub anchorage: Option<Anchorage>,
    pub members: BTreeMap<PartitionId, Member>,
    pub mode: Mode,
    pub signals: Arc<Signals>,
    /// The savepoints and the setting that a new member must start with.
    savepoints: usize,
    lock_timeout: Option<Duration>,
    /// What to count when it commits.
    pub tally: Tally,
    /// Set when the members may no longer agree on what the transaction has done.
    pub doom: Option<kv::Error>,
}

/// What each member is told when it joins.
pub(crate) struct Terms {
    pub coordinator: Arc<Coordinator>,
    pub site: Arc<Site>,
    pub owner: Owner,
    pub account: Option<Account>,
    /// `None` for the transaction that changes the layout.
    pub version: Option<LayoutVersion>,
    began: Moment,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Reading,
    Writing,
    Snapshot,
}

pub(crate) struct Member {
    pub place: Place,
    queue: Vec<Op>,
    queue_bytes: usize,
    /// The transaction depends on this partition. Reading a copy at the anchor does not count.
    pub touched: bool,
    pub wrote: bool,
    /// It holds locks on something that was read. The anchor always does: on the layout.
    read: bool,
    /// It has shown that its locks stand, and no other member has read anything since.
    confirmed: bool,
}

pub(crate) enum Place {
    Here(Box<LocalTransaction>),
    Unjoined,
    At(NodeId),
}

impl Member {
    fn new(place: Place) -> Member {
        let (queue, queue_bytes, touched, wrote, read, confirmed) = Default::default();
        Member { place, queue, queue_bytes, touched, wrote, read, confirmed }
    }

    pub fn has_queued_writes(&self) -> bool {
        self.queue_bytes > 0
    }

    fn note(&mut self, op: &Op) {
        self.touched |= op.locks();
        self.wrote |= op.writes();
    }

    /// Also says whether it read. The outer error means that the member is lost.
    async fn call(
        &mut self,
        terms: &Terms,
        partition: PartitionId,
        op: Op,
    ) -> kv::Result<(kv::Result<Answer>, bool)> {
        self.note(&op);
        let reads = op.reads();
        let (owner, queued, finds) = (
            terms.owner,
            std::mem::take(&mut self.queue),
            matches!(op, Op::Find(_) | Op::Look { .. }),
        );
        self.queue_bytes = 0;
        let answer = match &mut self.place {
            Place::Here(transaction) => {
                Ok(Op::apply_all(queued, op, transaction, &terms.coordinator).await)
            }
            Place::At(node) => {
                let request = Request::Work { owner, join: None, queued, op };
                terms.coordinator.ask_at(*node, partition, &request).await
            }
            Place::Unjoined => {
                let account = terms.account.map(|account| terms.site.share(account, partition));
                let age = terms.coordinator.env.now() - terms.began;
                let join = Some(Join { account, version: terms.version, age });
                let request = Request::Work { owner, join, queued, op };
                terms.join(partition, &request).await.map(|(node, answer)| {
                    self.place = Place::At(node);
                    answer
                })
            }
        };
        let reads = reads || finds && !matches!(&answer, Ok(Ok(answer)) if answer.is_miss());
        self.touched |= reads;
        self.read |= reads;
        match answer.unwrap_or(Err(kv::Error::LeaderLost)) {
            Err(lost @ (kv::Error::LeaderLost | kv::Error::StaleLayout)) => Err(lost),
            answer => Ok((answer.map_err(|error| terms.restate(error)), reads)),
        }
    }
}

impl Terms {
    async fn join(
        &self,
        partition: PartitionId,
        request: &Request,
    ) -> Result<(NodeId, kv::Result<Answer>), RouteError> {
        loop {
            match self.coordinator.locate(partition, &[], request, SEARCH_MAX).await? {
                (_, Ok(Answer::Departed)) => {}
                joined => return Ok(joined),
            }
        }
    }

    /// Members are held to their share of the tenant's size, and the client hears of the whole.
    fn restate(&self, error: kv::Error) -> kv::Error {
        match (error, self.account) {
            (kv::Error::Full { .. }, Some(it)) => {
                kv::Error::Full { size_bytes: it.quota.size_bytes }
            }
            (error, _) => error,
        }
    }
}

impl Party {
    pub fn new(
        site: Arc<Site>,
        coordinator: Arc<Coordinator>,
        account: Option<Account>,
        anchored: (LocalTransaction, Anchorage),
    ) -> kv::Result<Party> {
        let (mut transaction, anchorage) = anchored;
        let (owner, layout) = (transaction.owner(), anchorage.layout().clone());
        transaction.tether(coordinator.nudge(coordinator.me(), owner))?;
        let (version, began) = (Some(layout.version), coordinator.env.now());
        let anchor = Member { read: true, ..Member::new(Place::Here(Box::new(transaction))) };
        Ok(Party {
            terms: Terms { coordinator, site, owner, account, version, began },
            layout,
            anchorage: Some(anchorage),
            members: [(owner.anchor, anchor)].into(),
            mode: Mode::Reading,
            signals: Arc::default(),
            savepoints: 0,
            lock_timeout: None,
            tally: Tally { committed: u64::from(account.is_some()), ..Tally::default() },
            doom: None,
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

    fn member(&mut self, partition: PartitionId) -> &mut Member {
        self.members.entry(partition).or_insert_with(|| {
            let mut member = Member::new(Place::Unjoined);
            member.queue.extend(std::iter::repeat_n(Op::Mark(Mark::Savepoint), self.savepoints));
            member.queue.extend(self.lock_timeout.map(|it| Op::Mark(Mark::LockTimeout(Some(it)))));
            member.queue.extend((self.mode == Mode::Writing).then_some(Op::IntendToWrite));
            member
        })
    }

    pub fn mark(&mut self, mark: Mark) {
        match mark {
            Mark::BeginStatement => {}
            Mark::Savepoint => self.savepoints += 1,
            Mark::RollbackTo(savepoint) => self.savepoints = savepoint.0,
            Mark::Release(savepoint) => self.savepoints = savepoint.0 - 1,
            Mark::LockTimeout(limit) if limit == self.lock_timeout => return,
            Mark::LockTimeout(limit) => self.lock_timeout = limit,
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
        if matches!(member.place, Place::Here(_)) || member.queue_bytes >= QUEUE_BYTES_MAX {
            return self.call(partition, op).await.map(drop);
        }
        member.note(&op);
        member.queue_bytes += op.size_bytes();
        member.queue.push(op);
        Ok(())
    }

    pub async fn call(&mut self, partition: PartitionId, op: Op) -> kv::Result<Answer> {
        Ok(self.call_each(vec![(partition, op)]).await?.remove(0))
    }

    /// Sends one op to several partitions at once. They are in order of id, and so are the answers.
    pub async fn broadcast(
        &mut self,
        partitions: &[PartitionId],
        op: Op,
    ) -> kv::Result<Vec<Answer>> {
        self.call_each(partitions.iter().map(|&partition| (partition, op.clone())).collect()).await
    }

    /// Like [`Party::broadcast`]. A reader that is kept waiting gives way, and reads on from there.
    pub async fn call_each(&mut self, ops: Vec<(PartitionId, Op)>) -> kv::Result<Vec<Answer>> {
        if self.mode != Mode::Reading {
            return self.attempt(ops).await;
        }
        let mut blocked_at = None;
        loop {
            match self.attempt(ops.clone()).await {
                Err(kv::Error::LockTimeout) => {}
                answers => return answers,
            }
            let now = self.terms.coordinator.env.now();
            if self.signals.is_nudged() || now - *blocked_at.get_or_insert(now) >= READER_PATIENCE {
                Box::pin(self.give_way()).await?;
            }
        }
    }

    pub async fn attempt(&mut self, ops: Vec<(PartitionId, Op)>) -> kv::Result<Vec<Answer>> {
        self.check()?;
        assert!(ops.is_sorted_by(|one, next| one.0 < next.0));
        let asked: Owners = ops.iter().map(|it| it.0).collect();
        for &partition in &asked {
            self.member(partition);
        }
        // If this future is dropped, a request may be left running that a later one would overtake.
        self.doom = ops.iter().any(|it| it.0 != self.anchor()).then_some(kv::Error::Interrupted);
        let mut ops = ops.into_iter().peekable();
        let calls = self.members.iter_mut().filter_map(|(&partition, member)| {
            let (_, op) = ops.next_if(|(addressed, _)| *addressed == partition)?;
            Some(member.call(&self.terms, partition, op))
        });
        let calls: Vec<_> = calls.collect();
        let answers = join_all(calls).await.into_iter().collect::<kv::Result<Vec<_>>>();
        self.doom = None;
        let answers = answers.inspect_err(|lost| self.disband(lost.clone()))?;
        let readers = asked.into_iter().zip(&answers).filter(|(_, (_, read))| *read);
        let readers: Owners = readers.map(|(partition, _)| partition).collect();
        for (partition, member) in &mut self.members {
            member.confirmed &= readers.iter().all(|reader| reader == partition);
        }
        answers.into_iter().map(|(answer, _)| answer).collect()
    }

    pub async fn intend_to_write(&mut self) -> kv::Result<()> {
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

    pub fn members_that(&self, test: impl Fn(PartitionId, &Member) -> bool) -> Vec<PartitionId> {
        self.members.iter().filter(|&(&it, member)| test(it, member)).map(|(&it, _)| it).collect()
    }

    /// Sends the queued writes, so that all locks are held.
    pub async fn flush(&mut self) -> kv::Result<()> {
        self.broadcast(&self.members_that(|_, it| it.has_queued_writes()), Op::Flush)
            .await
            .map(drop)
    }

    /// Drops the queued writes of a statement that has failed, which could only wait or fail too.
    pub fn abandon_writes(&mut self) {
        self.members.values_mut().for_each(|member| member.queue.retain(|op| !op.writes()));
    }

    /// Sends the queued writes, and shows that all that has been read is from one state (hazard H2).
    ///
    /// For that, each member that has read must still have had its locks after the last read at any
    /// *other*. The one that read last may then be a deposed leader and not know it, but what it
    /// showed was true at a moment when all the rest were too. So a transaction that keeps to one
    /// partition asks it once, and one that only writes at a partition never does.
    pub async fn confirm(&mut self) -> kv::Result<()> {
        let locking = self.mode != Mode::Snapshot;
        let ops = self.members.iter().filter_map(|(&partition, member)| {
            if locking && member.read && !member.confirmed {
                return Some((partition, Op::Reconfirm));
            }
            let due = member.has_queued_writes() || member.queue.len() >= QUEUE_MARKS_MAX;
            due.then_some((partition, Op::Flush))
        });
        self.attempt(ops.collect()).await?;
        self.members.values_mut().for_each(|member| member.confirmed = locking && member.read);
        Ok(())
    }

    /// Ends the transaction at one partition.
    pub fn dismiss(&mut self, partition: PartitionId) {
        if let Some(Member { place: Place::At(node), .. }) = self.members.remove(&partition) {
            self.terms.coordinator.notify(node, &Notice::End(partition, self.terms.owner));
        }
    }

    /// Ends it everywhere. From here on, every call fails with `doom`.
    pub fn disband(&mut self, doom: kv::Error) {
        self.members_that(|_, _| true).into_iter().for_each(|partition| self.dismiss(partition));
        (self.anchorage, self.doom) = (None, Some(doom));
    }
}

impl Drop for Party {
    fn drop(&mut self) {
        self.disband(kv::Error::LeaderLost);
        self.terms.coordinator.anchored.lock().remove(&self.terms.owner);
    }
}
