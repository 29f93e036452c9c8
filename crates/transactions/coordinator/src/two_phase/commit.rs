//! Committing at several partitions, or at none.
//!
//! The transaction has committed once every partition that it wrote has prepared. The anchor
//! always counts as one of them, because it keeps the gateway's ticket. The order matters:
//!
//! 1. Queued writes are sent, so that all locks are held, and readers that overtook it have ended.
//! 2. It passes the anchor's gate, and takes its timestamp (TIME-1).
//! 3. Partitions that it only read advance their clocks, prove that its locks still stand, and free them. This
//!    comes before any prepare, since whoever finds all the prepares will commit (hazard H3).
//! 4. The writers prepare, and the client is told.
//! 5. They apply the writes and free their locks. It leaves the gate, and they forget it.
//!
//! A commit for the change stream also reads the home's clock in step 1, and advances it in step 3 (TIME-6).
//!
//! If anything in steps 4 and 5 is lost, any writer can [`Coordinator::settle`] the rest.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_budget::Budget;
use rookery_cluster::RouteError;
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use rookery_transaction::{
    AnchorGuard, CommitRecord, GlobalTxnId, Leader, LocalTransaction, ReadyCommit, Standing, Tally,
    Timestamp, unless_moved,
};
use tokio::sync::oneshot;

use crate::two_phase::branches::{Branches, Mode};
use crate::two_phase::member::{Branch, Place};
use crate::two_phase::op::Op;
use crate::two_phase::participant::{Notice, Request, charge};
use crate::{Coordinator, SEARCH_MAX};

const SETTLE_RETRY: Duration = Duration::from_millis(50);

/// A commit from its first prepare on. It runs on a task of its own, which nothing cancels.
struct ParallelCommit {
    coordinator: Arc<Coordinator>,
    here: LocalTransaction,
    others: Vec<(PartitionId, NodeId)>,
    anchor_guard: Option<AnchorGuard>,
    ready: ReadyCommit,
    budget: Option<Budget>,
}

impl Branches {
    /// Steps 1 and 2, for a caller that may give up until they are done.
    pub async fn ready_to_commit(
        &mut self,
        receipt: Option<CommitRecord>,
    ) -> kv::Result<ReadyCommit> {
        let (anchor, writes) = (self.anchor(), self.members.values().any(|member| member.wrote));
        if writes {
            self.flush().await?;
            // With every write undone the anchor logs nothing, and then its commit proves nothing.
            let logs_nothing =
                self.members_that(|it, member| it != anchor && member.wrote).is_empty()
                    && !self.here()?.has_writes();
            // One that is no writer writes only its own id, on which nothing that it read depends.
            if logs_nothing || self.mode != Mode::Writing {
                self.confirm().await?;
            }
        }
        if let Some(home) = self.timekeeper()? {
            Box::pin(self.call(home, Op::Flush)).await?;
        }
        let tally = self.final_tally();
        let gate = (writes && self.mode == Mode::Writing)
            .then(|| self.anchor_guard.as_ref().expect("it is not doomed"));
        let heard = self.members.values().map(|member| member.clock).max();
        let heard = heard.filter(|_| writes);
        ReadyCommit::at_anchor(&self.terms.site.leader, gate, heard, tally, receipt).await
    }

    /// All five steps, for one that nobody can have overtaken.
    pub async fn commit(&mut self, receipt: Option<CommitRecord>) -> kv::Result<()> {
        let ready = self.ready_to_commit(receipt).await?;
        self.commit_ready(ready).await
    }

    /// Steps 3 to 5. Any error but [`kv::Error::OutcomeUnknown`] means that nothing was applied.
    pub async fn commit_ready(&mut self, ready: ReadyCommit) -> kv::Result<()> {
        let anchor = self.anchor();
        self.terms.site.leader.meter().count_crossings(ready.tally().cross_partition);
        if self.members.values().all(|member| !member.wrote) {
            self.confirm().await?;
            self.terms.site.leader.count(ready.tally());
            return Ok(());
        }
        if self.members.iter().all(|(&it, member)| it == anchor || !member.touched) {
            self.here()?.note_commit_is_alone();
        }
        if self.mode == Mode::Writing {
            let (timestamp, timekeeper) = (timestamp_of(&ready), self.timekeeper()?);
            let read = self.members_that(|it, member| {
                it != anchor && (member.touched || Some(it) == timekeeper) && !member.wrote
            });
            for (_, member) in self.members.iter_mut().filter(|(it, _)| read.contains(it)) {
                member.queue.push(Op::AdvanceClock(timestamp));
            }
            self.broadcast(&read, Op::Reconfirm).await?;
        }
        self.members_that(|it, member| it != anchor && !member.wrote)
            .into_iter()
            .for_each(|it| self.dismiss(it));
        let anchor_guard = self.anchor_guard.take().filter(|_| self.mode == Mode::Writing);
        self.doom = Some(kv::Error::LeaderLost);
        let (mut here, mut others) = (None, Vec::new());
        for (partition, Branch { place, .. }) in std::mem::take(&mut self.members) {
            match place {
                Place::Here(transaction) => here = Some(*transaction),
                Place::At(node) => others.push((partition, node)),
                Place::Unjoined => unreachable!("its writes were sent"),
            }
        }
        let mut here = here.expect("the anchor is a member");
        // A leader takes up a new layout only from a prepared commit, even with nobody else to ask.
        if others.is_empty() && self.terms.version.is_some() {
            anchor_guard.into_iter().for_each(|anchor_guard| here.pin_anchor(anchor_guard));
            return here.commit_ready(ready).await;
        }
        let (coordinator, (told, outcome)) = (self.terms.coordinator.clone(), oneshot::channel());
        let budget = Budget::current();
        let round = ParallelCommit { coordinator, here, others, anchor_guard, ready, budget };
        self.terms.coordinator.env.spawn(round.run(told));
        outcome.await.unwrap_or(Err(kv::Error::OutcomeUnknown))
    }

    /// TIME-6. The home, if the commit is for the change stream and is anchored elsewhere.
    fn timekeeper(&mut self) -> kv::Result<Option<PartitionId>> {
        let home = self.layout.home();
        let is_elsewhere = self.mode == Mode::Writing && home != self.anchor();
        Ok((is_elsewhere && self.here()?.has_recorded_messages()).then_some(home))
    }

    fn final_tally(&self) -> Tally {
        let touched = self.members.values().filter(|member| member.touched);
        let node = |member: &Branch| match member.place {
            Place::At(node) => Some(node),
            Place::Here(_) => Some(self.terms.coordinator.me()),
            Place::Unjoined => None,
        };
        let (mut tally, counted) = (self.tally, self.terms.account.is_some());
        tally.cross_partition += u64::from(counted && touched.clone().count() > 1);
        tally.cross_node +=
            u64::from(counted && touched.map(node).collect::<BTreeSet<_>>().len() > 1);
        tally
    }
}

fn timestamp_of(ready: &ReadyCommit) -> Timestamp {
    ready.timestamp().expect("TIME-1: a commit across partitions has no timestamp")
}

impl ParallelCommit {
    async fn run(self, told: oneshot::Sender<kv::Result<()>>) {
        let ParallelCommit { coordinator, here, others, anchor_guard, ready, budget } = self;
        let (leader, owner) = (here.leader().clone(), here.owner());
        let writers: Vec<_> = others.iter().map(|it| it.0).chain([owner.anchor]).collect();
        let request = Request::PrepareAt(owner, writers.clone(), timestamp_of(&ready));
        let remote = join_all(others.iter().map(async |&(partition, node)| {
            match coordinator.ask_at(node, partition, &request).await {
                Ok(prepared) => prepared,
                Err(RouteError::Lost) => Err(kv::Error::OutcomeUnknown),
                Err(RouteError::Unavailable | RouteError::Gone) => Err(kv::Error::LeaderLost),
            }
        }));
        let local = pin!(here.prepare(ready, writers.clone()));
        let local = pin!(charge(budget, local));
        let (remote, local) = futures::join!(remote, coordinator.env.contain(local));
        let local = local.unwrap_or(Err(kv::Error::OutcomeUnknown));
        let failures: Vec<_> = remote.into_iter().chain([local]).filter_map(Result::err).collect();
        // One refusal is a prepare that will never be. Short of that, a failure may yet commit.
        let refusal = failures.iter().find(|&error| *error != kv::Error::OutcomeUnknown);
        let _ = told.send(refusal.or(failures.first()).cloned().map_or(Ok(()), Err));
        if !failures.is_empty()
            || coordinator.conclude(&leader, owner, &writers, true).await.is_err()
        {
            while coordinator.settle(&leader, owner, &writers).await.is_err()
                && !leader.is_deposed()
            {
                coordinator.env.sleep(SETTLE_RETRY).await;
            }
        }
        drop(anchor_guard);
    }
}

impl Coordinator {
    /// Finds out what became of a transaction, and has all its writers act on that. Any number of
    /// them may do this at once: they all see the same prepares, and so decide alike.
    pub(crate) async fn settle(
        &self,
        leader: &Leader,
        owner: GlobalTxnId,
        writers: &[PartitionId],
    ) -> kv::Result<()> {
        let request = Request::Inquire(owner);
        let standings = join_all(writers.iter().map(async |&partition| {
            match self.locate(partition, &[], &request, SEARCH_MAX).await {
                Ok((_, standing)) => standing.map(Some),
                Err(RouteError::Gone) => Ok(None),
                Err(_) => Err(kv::Error::LeaderLost),
            }
        }));
        let standings = standings.await;
        // A partition that committed may have forgotten, but only after all had committed, and
        // then no decision finds anything left to do.
        let any = |standing| standings.contains(&Ok(standing));
        let commits = any(Some(Standing::Committed))
            || !any(Some(Standing::Absent)) && {
                // One that was destroyed may have committed first, which only the rest can tell.
                standings.iter().cloned().try_for_each(|it| it.map(drop))?;
                !any(None)
            };
        self.conclude(leader, owner, writers, commits).await
    }

    async fn conclude(
        &self,
        leader: &Leader,
        owner: GlobalTxnId,
        writers: &[PartitionId],
        commits: bool,
    ) -> kv::Result<()> {
        let request = Request::Decide(owner, commits);
        let decided = join_all(writers.iter().map(async |&partition| {
            if partition == leader.partition()
                && unless_moved(leader.decide(owner, commits).await)?.is_some()
            {
                return Ok(None);
            }
            match self.locate(partition, &[], &request, SEARCH_MAX).await {
                Ok((node, decided)) => decided.map(|()| Some((partition, node))),
                Err(RouteError::Gone) => Ok(None),
                Err(_) => Err(kv::Error::LeaderLost),
            }
        }));
        let others = decided.await.into_iter().collect::<kv::Result<Vec<_>>>()?;
        leader.forget(owner);
        for (partition, node) in others.into_iter().flatten() {
            self.notify(node, &Notice::Forget(partition, owner));
        }
        Ok(())
    }
}
