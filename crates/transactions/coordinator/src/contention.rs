//! What keeps a tenant's transactions from aborting each other: the serial locks, and what was learned of them.
//!
//! A transaction takes its serial lock at its anchor. One that may meet others at any partition takes it at
//! the tenant's home first. What was learned is stored at the home too.
//!
//! No answer depends on either, so they are no part of a transaction's party, and whoever cannot
//! reach the home goes on without them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::PartitionId;
use rookery_runtime::Moment;
use rookery_runtime::format::Retired;
use rookery_transaction::{GlobalTxnId, Leader, SerialScope, SoftLockRequest, SoftWait, WaitCount};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::two_phase::participant::{Request, reply};

const HOME_SEARCH_MAX: Duration = Duration::from_millis(100);
/// Well within the time for which a holder may be idle.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    TakeSerialLock(Retired),
    RenewSerialLock(GlobalTxnId, BTreeSet<IndexId>),
    /// With whether it has been renewed, since word of that may come later than this.
    FreeSerialLock(GlobalTxnId, bool),
    Predictions,
    StorePredictions {
        former: Option<ByteBuf>,
        bytes: ByteBuf,
    },
    TakeScopedSerialLock(SoftLockRequest, SerialScope, Vec<IndexId>),
    /// Of any partition.
    Waits,
}

impl Ask {
    pub async fn answer(self, leader: &Arc<Leader>) -> Bytes {
        match self {
            Ask::TakeScopedSerialLock(applicant, scope, indexes) => {
                reply(leader.take_serial_lock(applicant, scope, &indexes).await)
            }
            Ask::Waits => reply(Ok(leader.meter().waits.read())),
            Ask::RenewSerialLock(owner, indexes) => {
                leader.renew_serial_lock(owner, indexes.into_iter());
                reply(Ok(()))
            }
            Ask::FreeSerialLock(owner, is_renewed) => {
                if is_renewed {
                    leader.renew_serial_lock(owner, std::iter::empty());
                }
                leader.free_serial_lock(owner);
                reply(Ok(()))
            }
            Ask::Predictions => reply(leader.predictions().await),
            Ask::StorePredictions { former, bytes } => {
                reply(leader.store_predictions(former, bytes).await)
            }
        }
    }
}

/// Whom a serial lock keeps out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SerialReach {
    /// Those that have the same anchor.
    Anchor,
    /// Also those at any other that ask for as much.
    Tenant,
}

/// Dropping it frees the lock, or ends the wait for it.
pub struct SerialLock {
    at_home: Option<Part>,
    at_anchor: Part,
}

/// A serial lock at one partition.
struct Part {
    owner: GlobalTxnId,
    anchor: Arc<Leader>,
    keeper: Keeper,
    may_hold: bool,
    /// So a further request only adds to it.
    was_answered: bool,
}

/// The leader that has it.
enum Keeper {
    Here(Arc<Leader>, Arc<Coordinator>),
    Elsewhere {
        coordinator: Arc<Coordinator>,
        partition: PartitionId,
        renewed_at: Moment,
        is_renewed: bool,
        /// What the home has yet to hear that it uses.
        indexes: BTreeSet<IndexId>,
    },
}

impl Coordinator {
    /// For a transaction that is anchored at `leader`, and is about to [take](SerialLock::take) it.
    pub fn serial_lock(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        owner: GlobalTxnId,
        reach: SerialReach,
    ) -> SerialLock {
        let part = |keeper| Part {
            owner,
            anchor: leader.clone(),
            keeper,
            may_hold: false,
            was_answered: false,
        };
        let (home, is_for_tenant) = (leader.layout().home(), reach == SerialReach::Tenant);
        if let Some(cell) = self.anchored_here(owner).filter(|_| is_for_tenant) {
            cell.signals.has_serial_lock.store(true, Relaxed);
        }
        SerialLock {
            at_home: (is_for_tenant && home != leader.partition())
                .then(|| part(Keeper::elsewhere(self, home))),
            at_anchor: part(Keeper::Here(leader.clone(), self.clone())),
        }
    }

    /// Since the partition's leader began. There are none if it does not say.
    pub async fn waits_at(&self, partition: PartitionId) -> Vec<WaitCount> {
        self.ask_briefly(partition, Ask::Waits).await.unwrap_or_default()
    }

    pub async fn predictions(&self, leader: &Leader) -> kv::Result<Option<ByteBuf>> {
        match leader.layout().home() {
            home if home == leader.partition() => leader.predictions().await,
            home => self.ask_briefly(home, Ask::Predictions).await,
        }
    }

    /// See [`Leader::store_predictions`].
    pub async fn store_predictions(
        &self,
        leader: &Arc<Leader>,
        former: Option<ByteBuf>,
        bytes: Vec<u8>,
    ) -> kv::Result<bool> {
        let bytes = ByteBuf::from(bytes);
        match leader.layout().home() {
            home if home == leader.partition() => leader.store_predictions(former, bytes).await,
            home => {
                self.ask(home, &Request::Contention(Ask::StorePredictions { former, bytes })).await
            }
        }
    }

    async fn ask_briefly<T: DeserializeOwned>(&self, home: PartitionId, ask: Ask) -> kv::Result<T> {
        self.locate(home, &[], &Request::Contention(ask), HOME_SEARCH_MAX)
            .await
            .map_err(|_| kv::Error::LeaderLost)?
            .1
    }

    fn ask_in_background(self: &Arc<Self>, home: PartitionId, ask: Ask) {
        let coordinator = self.clone();
        self.env.spawn(async move { drop(coordinator.ask_briefly::<()>(home, ask).await) });
    }
}

impl Keeper {
    fn elsewhere(coordinator: &Arc<Coordinator>, partition: PartitionId) -> Keeper {
        let (coordinator, renewed_at) = (coordinator.clone(), coordinator.env.now());
        Keeper::Elsewhere {
            coordinator,
            partition,
            renewed_at,
            is_renewed: false,
            indexes: BTreeSet::new(),
        }
    }

    fn now(&self) -> Moment {
        let (Keeper::Here(_, coordinator) | Keeper::Elsewhere { coordinator, .. }) = self;
        coordinator.env.now()
    }

    /// A leader that hands over passes the serial locks on.
    fn follow(&mut self) -> &mut Keeper {
        if let Keeper::Here(leader, coordinator) = self
            && leader.has_moved()
        {
            *self = Keeper::elsewhere(coordinator, leader.partition());
        }
        self
    }
}

impl SerialLock {
    /// For one that is about to use `indexes`. It replaces an earlier wait.
    pub async fn take(
        &mut self,
        mut applicant: SoftLockRequest,
        scope: SerialScope,
        indexes: Vec<IndexId>,
    ) -> kv::Result<SoftWait> {
        let Some(at_home) = &mut self.at_home else {
            return self.at_anchor.take(applicant, scope, indexes).await;
        };
        let began = at_home.keeper.now();
        let first = at_home.take(applicant, scope, indexes.clone()).await?;
        if matches!(first, SoftWait::Skipped | SoftWait::Expired(_) | SoftWait::Unrelated) {
            return Ok(first);
        }
        applicant.waited += at_home.keeper.now() - began;
        let second = self.at_anchor.take(applicant, scope, indexes).await?;
        Ok(if matches!(second, SoftWait::None | SoftWait::Queued(_)) { first } else { second })
    }

    /// For one whose wait was dropped, and may have been granted. The home has heard this before the next request.
    pub async fn give_back(&mut self) {
        self.at_anchor.give_back().await;
        if let Some(at_home) = &mut self.at_home {
            at_home.give_back().await;
        }
    }

    /// Says that its holder is not idle, and uses these indexes too.
    pub fn renew(&mut self, used: impl Iterator<Item = IndexId>) {
        let Some(at_home) = &mut self.at_home else { return self.at_anchor.renew(used) };
        let used = Vec::from_iter(used);
        at_home.renew(used.iter().copied());
        self.at_anchor.renew(used.into_iter());
    }
}

impl Part {
    /// One that is [`SoftWait::Unrelated`] has nothing to free, and a late word to do so could end its next wait.
    async fn take(
        &mut self,
        applicant: SoftLockRequest,
        scope: SerialScope,
        indexes: Vec<IndexId>,
    ) -> kv::Result<SoftWait> {
        let mut here = None;
        self.may_hold = true;
        if let Keeper::Here(leader, _) = &self.keeper {
            here = Some(leader.take_serial_lock(applicant, scope, &indexes).await);
        }
        if here.as_ref().is_some_and(Result::is_err) {
            self.keeper.follow();
        }
        let wait = match &self.keeper {
            Keeper::Here(..) => here.expect("it was here before"),
            Keeper::Elsewhere { coordinator, partition, .. } => {
                let ask = Ask::TakeScopedSerialLock(applicant, scope, indexes);
                Box::pin(
                    self.anchor.queue_at_home(self.owner, coordinator.ask_briefly(*partition, ask)),
                )
                .await
            }
        };
        self.may_hold =
            std::mem::replace(&mut self.was_answered, true) || wait != Ok(SoftWait::Unrelated);
        wait
    }

    async fn give_back(&mut self) {
        match self.keeper.follow() {
            Keeper::Here(leader, _) => leader.free_serial_lock(self.owner),
            Keeper::Elsewhere { coordinator, partition, .. } => {
                _ = coordinator
                    .ask_briefly::<()>(*partition, Ask::FreeSerialLock(self.owner, false))
                    .await;
            }
        }
    }

    fn renew(&mut self, used: impl Iterator<Item = IndexId>) {
        match self.keeper.follow() {
            Keeper::Here(leader, _) => leader.renew_serial_lock(self.owner, used),
            Keeper::Elsewhere { coordinator, partition, renewed_at, is_renewed, indexes } => {
                indexes.extend(used);
                if coordinator.env.now() - *renewed_at >= RENEWAL_INTERVAL {
                    (*renewed_at, *is_renewed) = (coordinator.env.now(), true);
                    let ask = Ask::RenewSerialLock(self.owner, std::mem::take(indexes));
                    coordinator.ask_in_background(*partition, ask);
                }
            }
        }
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        match self.keeper.follow() {
            _ if !self.may_hold => {}
            Keeper::Here(leader, _) => leader.free_serial_lock(self.owner),
            Keeper::Elsewhere { coordinator, partition, is_renewed, .. } => {
                coordinator
                    .ask_in_background(*partition, Ask::FreeSerialLock(self.owner, *is_renewed));
            }
        }
    }
}
