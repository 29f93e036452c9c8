//! The parts of one transaction, as its anchor sees them.
//!
//! An op that has no answer waits in its member's queue and leaves with the next that has. All
//! queues are emptied before a statement's result goes out, so an error never outlives its statement.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_kv as kv;
use rookery_layout::{Account, Layout, LayoutVersion, PartitionId};
use rookery_runtime::NodeId;
use rookery_transaction::{Anchorage, LocalTransaction, Owner, Tally};

use crate::op::{Answer, Mark, Op};
use crate::participant::{Join, Notice, Request};
use crate::site::Site;
use crate::snapshot::Signals;
use crate::{Coordinator, SEARCH_MAX};

const QUEUE_BYTES_MAX: usize = 256 << 10;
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
    /// Something has been locked since the members last showed that their locks stand.
    unconfirmed: bool,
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
}

pub(crate) enum Place {
    Here(Box<LocalTransaction>),
    Unjoined,
    At(NodeId),
}

impl Member {
    fn new(place: Place) -> Member {
        Member { place, queue: Vec::new(), queue_bytes: 0, touched: false, wrote: false }
    }

    pub fn has_queued_writes(&self) -> bool {
        self.queue_bytes > 0
    }

    fn note(&mut self, op: &Op) {
        self.touched |= op.locks();
        self.wrote |= op.writes();
    }

    /// The outer error means that the member is lost.
    async fn call(
        &mut self,
        terms: &Terms,
        partition: PartitionId,
        op: Op,
    ) -> kv::Result<kv::Result<Answer>> {
        self.note(&op);
        let (owner, queued, finds) =
            (terms.owner, std::mem::take(&mut self.queue), matches!(op, Op::Find(_)));
        self.queue_bytes = 0;
        let answer = match &mut self.place {
            Place::Here(transaction) => Ok(Op::apply_all(queued, op, transaction).await),
            Place::At(node) => {
                let request = Request::Work { owner, join: None, queued, op };
                terms.coordinator.ask_at(*node, partition, &request).await
            }
            Place::Unjoined => {
                let account = terms.account.map(|account| terms.site.share(account, partition));
                let join = Some(Join { account, version: terms.version });
                let request = Request::Work { owner, join, queued, op };
                let joined = terms.coordinator.locate(partition, &[], &request, SEARCH_MAX).await;
                joined.map(|(node, answer)| {
                    self.place = Place::At(node);
                    answer
                })
            }
        };
        self.touched |= finds && !matches!(answer, Ok(Ok(Answer::Flag(false))));
        match answer.unwrap_or(Err(kv::Error::LeaderLost)) {
            Err(lost @ (kv::Error::LeaderLost | kv::Error::StaleLayout)) => Err(lost),
            answer => Ok(answer.map_err(|error| terms.restate(error))),
        }
    }
}

impl Terms {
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
        Ok(Party {
            terms: Terms { coordinator, site, owner, account, version: Some(layout.version) },
            layout,
            anchorage: Some(anchorage),
            members: [(owner.anchor, Member::new(Place::Here(Box::new(transaction))))].into(),
            mode: Mode::Reading,
            signals: Arc::default(),
            savepoints: 0,
            lock_timeout: None,
            unconfirmed: true,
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
        self.unconfirmed = true;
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
        for (partition, op) in &ops {
            self.unconfirmed |= op.locks() || matches!(op, Op::Find(_));
            self.member(*partition);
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
        answers.inspect_err(|lost| self.disband(lost.clone()))?.into_iter().collect()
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
            Mode::Snapshot => Box::pin(self.leave_snapshot()).await,
        }
    }

    pub fn members_that(&self, test: impl Fn(PartitionId, &Member) -> bool) -> Vec<PartitionId> {
        self.members.iter().filter(|&(&it, member)| test(it, member)).map(|(&it, _)| it).collect()
    }

    /// Shows that all that has been read is from one state: at one moment after the last read,
    /// every partition still had its leader, and so the transaction's locks (hazard H2).
    pub async fn confirm(&mut self) -> kv::Result<()> {
        let anchor = self.anchor();
        let depended = self.members_that(|partition, member| member.touched || partition == anchor);
        if self.mode == Mode::Snapshot || depended.len() == 1 {
            return self.here()?.confirm().await;
        }
        // Queued writes take their locks first, but what they find is not shown to anyone.
        if self.unconfirmed {
            self.broadcast(&depended, Op::Reconfirm).await?;
            self.unconfirmed = false;
        }
        self.check()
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
