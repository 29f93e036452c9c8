//! The leader's side of its Raft log: entries that it has proposed and not yet seen applied, and rounds
//! in which a majority confirms that it still leads (Raft's ReadIndex).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use rookery_kv as kv;
use rookery_layout::{Layout, PartitionId};
use rookery_multiraft::{Command, Event, View};
use rookery_runtime::panic::MutexGuard;
use rookery_runtime::{NodeId, format};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::{Hold, Leader, Shared};
use crate::{AnchorGuard, GlobalTxnId};

#[derive(Default)]
pub(crate) struct Proposals {
    /// Each entry with the round that it confirms, since a majority takes it only from its leader.
    pub(super) in_flight: VecDeque<(u64, Bytes, OnApply, oneshot::Sender<()>)>,
    pub(super) confirming: VecDeque<(u64, oneshot::Sender<()>)>,
    /// A majority has confirmed this leader since its `count` was lower than this.
    pub confirmed_round: u64,
    /// The nodes that make a majority together with this one, each with its word for this term.
    pub partners: Vec<(NodeId, u64)>,
}

/// What happens once an entry has come into view.
pub(crate) enum OnApply {
    Nothing,
    Committed([Option<Hold>; 2], Option<AnchorGuard>),
    Prepared(GlobalTxnId),
    Decided { owner: GlobalTxnId, commits: bool, layout: Option<Arc<Layout>> },
}

impl Proposals {
    /// Returns those who are to be told.
    fn confirm_through(&mut self, round: u64) -> impl Iterator<Item = oneshot::Sender<()>> {
        self.confirmed_round = self.confirmed_round.max(round);
        let count = self.confirming.partition_point(|(asked, _)| *asked <= round);
        self.confirming.drain(..count).map(|(_, waiter)| waiter)
    }

    pub fn last_round(&self) -> u64 {
        self.in_flight.back().expect("an entry was proposed").0
    }

    pub fn last_proposed(&self) -> Bytes {
        self.in_flight.back().expect("an entry was proposed").1.clone()
    }
}

impl Shared {
    /// That of the next entry is greater only if the members are changing.
    pub fn next_index_min(&self) -> u64 {
        self.state.applied.index + self.log.in_flight.len() as u64 + 1
    }
}

/// A moment in one leader's term. Any round of confirmation that is asked for later shows that it led then.
#[derive(Clone, Copy)]
pub struct RoundMark {
    leader: (PartitionId, u64),
    count: u64,
}

impl Leader {
    pub fn round_mark(&self) -> RoundMark {
        RoundMark { leader: (self.partition, self.term), count: self.count.load(Ordering::SeqCst) }
    }

    /// `None` if it is another leader's.
    pub(crate) fn count_at(&self, mark: RoundMark) -> Option<u64> {
        (mark.leader == (self.partition, self.term)).then_some(mark.count)
    }

    /// Resolves once the command is applied, and fails if the leadership ends first.
    pub(crate) fn propose(
        &self,
        command: &Command<'_>,
        sequel: OnApply,
    ) -> kv::Result<oneshot::Receiver<()>> {
        self.meter.count_rows(command.writes().len());
        let command = format::encode(command);
        let mut shared = self.lock()?;
        Ok(self.propose_locked(&mut shared, command, sequel))
    }

    pub(crate) fn propose_locked(
        &self,
        shared: &mut Shared,
        mut command: Vec<u8>,
        sequel: OnApply,
    ) -> oneshot::Receiver<()> {
        let (applied, receiver) = oneshot::channel();
        self.stamp(shared, &mut command);
        let command = Bytes::from(command);
        self.meter.count_entry(command.len());
        self.view(shared);
        if let OnApply::Prepared(owner) | OnApply::Committed([Some(Hold { owner, .. }), _], _) =
            sequel
        {
            shared.transactions.open.entry(owner).and_modify(|it| it.is_logged = true);
        }
        shared.log.in_flight.push_back((self.next_round(), command.clone(), sequel, applied));
        // Sent under the mutex, so that the log's order is that of `in_flight`.
        self.tell(Event::Propose { partition: self.partition, term: self.term, command });
        receiver
    }

    /// Resolves once a majority has said, after this call, that no later leader exists (R1).
    pub async fn confirm(&self) -> kv::Result<()> {
        self.confirm_since(u64::MAX).await
    }

    /// The same as of a request's sending, which its `witness` may show by itself.
    pub async fn confirm_by(
        &self,
        witness: Option<(rookery_runtime::NodeId, u64)>,
    ) -> kv::Result<()> {
        let is_witnessed =
            self.lock().map(|it| witness.is_some_and(|word| it.log.partners.contains(&word)))?;
        if is_witnessed { Ok(()) } else { self.confirm().await }
    }

    /// The same as [`Leader::confirm`], but any round after `count` will do.
    pub(crate) async fn confirm_since(&self, count: u64) -> kv::Result<()> {
        let (sender, confirmed) = oneshot::channel();
        let round = {
            let mut shared = self.lock()?;
            if shared.log.confirmed_round > count {
                return Ok(());
            }
            let round = self.next_round();
            shared.log.confirming.push_back((round, sender));
            round
        };
        self.tell(Event::Confirm { partition: self.partition, term: self.term, round });
        confirmed.await.map_err(|_| kv::Error::LeaderLost)
    }

    fn next_round(&self) -> u64 {
        self.count.fetch_add(1, Ordering::SeqCst) + 1
    }
}

/// What the node's driver calls, as the host reports on the partition.
impl Leader {
    pub fn on_applied(&self, view: View, commands: usize) {
        let mut shared = self.shared();
        if let Some(view) = self.unless_held(&mut shared, view, commands) {
            self.take_effect(shared, view, commands);
        }
    }

    pub(crate) fn take_effect(
        &self,
        mut shared: MutexGuard<'_, Shared>,
        view: View,
        commands: usize,
    ) {
        let (view, mut applied) = (Arc::new(view), Vec::with_capacity(commands));
        let (before, now) = (shared.state.applied, view.state.applied);
        let is_own = now.term == self.term && now.index >= before.index + commands as u64;
        assert!(is_own, "APPLY-1: a view lacks the commands that it is said to hold");
        let lenders = shared.lenders.len();
        assert!(lenders <= shared.log.in_flight.len(), "LEND-1: a lender has no entry in the log");
        let stale =
            (std::mem::replace(&mut shared.state, view.state.clone()), shared.view.replace(view));
        for _ in 0..commands {
            let (round, entry, mut sequel, waiter) =
                shared.log.in_flight.pop_front().expect("only we propose in our term");
            shared.log.confirm_through(round).for_each(|waiter| _ = waiter.send(()));
            shared.captures.note_applied(&entry);
            match &mut sequel {
                OnApply::Nothing => {}
                OnApply::Committed(holds, _) => {
                    for id in holds.iter().flatten().filter_map(|hold| hold.id) {
                        shared.transactions.running.remove(&id);
                    }
                }
                OnApply::Prepared(owner) => self.on_prepared(&mut shared, *owner),
                OnApply::Decided { owner, commits, layout } => {
                    if let Some(layout) = layout.take() {
                        shared.layout = layout;
                    }
                    self.on_decided(&mut shared, *owner, *commits);
                }
            }
            applied.push((sequel, waiter));
        }
        self.atomics.post(&shared);
        drop(shared);
        self.old_views.retire(stale.1);
        // One at a time, so that a large batch does not keep every statement waiting for the mutex.
        for (sequel, waiter) in applied {
            if let OnApply::Committed(holds, mut anchor_guard) = sequel {
                let mut shared = self.shared();
                holds.into_iter().flatten().for_each(|hold| self.end(&mut shared, hold));
                if let Some(anchor_guard) = &mut anchor_guard {
                    anchor_guard.leave_for_good(&mut shared);
                }
            }
            let _ = waiter.send(());
        }
        self.changed();
    }

    /// The nodes whose word shows that this leader leads, each with that word.
    pub fn partners(&self) -> kv::Result<Vec<(NodeId, u64)>> {
        Ok(self.lock()?.log.partners.clone())
    }

    pub fn on_partners(&self, partners: Vec<(NodeId, u64)>) {
        self.shared().log.partners = partners;
    }

    pub fn on_confirmed(&self, round: u64) {
        let waiters: SmallVec<[_; 8]> = self.shared().log.confirm_through(round).collect();
        waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
    }
}
