//! What a tenant's home keeps so that its transactions do not abort each other: the serial locks, and
//! what was learned of them.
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

/// Dropping it frees the lock, or ends the wait for it.
pub struct SerialLock {
    owner: GlobalTxnId,
    anchor: Arc<Leader>,
    home: Home,
    may_hold: bool,
    /// So a further request only adds to it.
    was_answered: bool,
}

enum Home {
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
    pub fn serial_lock(self: &Arc<Self>, leader: &Arc<Leader>, owner: GlobalTxnId) -> SerialLock {
        let partition = leader.layout().home();
        self.anchored_here(owner).inspect(|it| it.signals.has_serial_lock.store(true, Relaxed));
        let home = match partition == leader.partition() {
            true => Home::Here(leader.clone(), self.clone()),
            false => Home::elsewhere(self, partition),
        };
        SerialLock { owner, anchor: leader.clone(), home, may_hold: true, was_answered: false }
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

impl Home {
    fn elsewhere(coordinator: &Arc<Coordinator>, partition: PartitionId) -> Home {
        let (coordinator, renewed_at) = (coordinator.clone(), coordinator.env.now());
        Home::Elsewhere {
            coordinator,
            partition,
            renewed_at,
            is_renewed: false,
            indexes: BTreeSet::new(),
        }
    }

    /// A leader that hands over passes the serial locks on.
    fn follow(&mut self) -> &mut Home {
        if let Home::Here(leader, coordinator) = self
            && leader.has_moved()
        {
            *self = Home::elsewhere(coordinator, leader.partition());
        }
        self
    }
}

impl SerialLock {
    /// For one that is about to use `indexes`. It replaces an earlier wait. One that is
    /// [`SoftWait::Unrelated`] has nothing to free, and a late word to do so could end its next wait.
    pub async fn take(
        &mut self,
        applicant: SoftLockRequest,
        scope: SerialScope,
        indexes: Vec<IndexId>,
    ) -> kv::Result<SoftWait> {
        let mut here = None;
        if let Home::Here(leader, _) = &self.home {
            here = Some(leader.take_serial_lock(applicant, scope, &indexes).await);
        }
        if here.as_ref().is_some_and(Result::is_err) {
            self.home.follow();
        }
        let wait = match &self.home {
            Home::Here(..) => here.expect("it was here before"),
            Home::Elsewhere { coordinator, partition, .. } => {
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

    /// For one whose wait was dropped, and may have been granted. The home has heard this before the next request.
    pub async fn give_back(&mut self) {
        match self.home.follow() {
            Home::Here(leader, _) => leader.free_serial_lock(self.owner),
            Home::Elsewhere { coordinator, partition, .. } => {
                _ = coordinator
                    .ask_briefly::<()>(*partition, Ask::FreeSerialLock(self.owner, false))
                    .await;
            }
        }
    }

    /// Says that its holder is not idle, and uses these indexes too.
    pub fn renew(&mut self, used: impl Iterator<Item = IndexId>) {
        match self.home.follow() {
            Home::Here(leader, _) => leader.renew_serial_lock(self.owner, used),
            Home::Elsewhere { coordinator, partition, renewed_at, is_renewed, indexes } => {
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

impl Drop for SerialLock {
    fn drop(&mut self) {
        match self.home.follow() {
            _ if !self.may_hold => {}
            Home::Here(leader, _) => leader.free_serial_lock(self.owner),
            Home::Elsewhere { coordinator, partition, is_renewed, .. } => {
                coordinator
                    .ask_in_background(*partition, Ask::FreeSerialLock(self.owner, *is_renewed));
            }
        }
    }
}
