//! What a tenant's home keeps so that its transactions do not abort each other: the serial lock, and
//! what was learned of them.
//!
//! No answer depends on either, so they are no part of a transaction's party, and whoever cannot
//! reach the home goes on without them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_runtime::Moment;
use rookery_transaction::{Applicant, Leader, Owner, SoftWait};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::participant::{Request, reply};

const HOME_SEARCH_MAX: Duration = Duration::from_millis(100);
/// Well within the time for which a holder may be idle.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    TakeSerialLock(Applicant),
    RenewSerialLock(Owner),
    FreeSerialLock(Owner),
    Predictions,
    StorePredictions { former: Option<ByteBuf>, bytes: ByteBuf },
}

impl Ask {
    pub async fn answer(self, leader: &Arc<Leader>) -> Bytes {
        match self {
            Ask::TakeSerialLock(applicant) => reply(leader.take_serial_lock(applicant).await),
            Ask::RenewSerialLock(owner) => {
                leader.renew_serial_lock(owner);
                reply(Ok(()))
            }
            Ask::FreeSerialLock(owner) => {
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

/// Dropping it frees the lock.
pub struct SerialLock {
    owner: Owner,
    home: Home,
}

enum Home {
    Here(Arc<Leader>),
    Elsewhere { coordinator: Arc<Coordinator>, partition: PartitionId, renewed_at: Moment },
}

impl Coordinator {
    /// For a transaction that is anchored at `leader`.
    pub async fn take_serial_lock(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        applicant: Applicant,
    ) -> (SerialLock, kv::Result<SoftWait>) {
        let (partition, owner) = (leader.layout().home(), applicant.owner);
        if partition == leader.partition() {
            let lock = SerialLock { owner, home: Home::Here(leader.clone()) };
            return (lock, leader.take_serial_lock(applicant).await);
        }
        // Made first, so that if this future is dropped the wait is ended.
        let home =
            Home::Elsewhere { coordinator: self.clone(), partition, renewed_at: self.env.now() };
        let lock = SerialLock { owner, home };
        (lock, self.ask_briefly(partition, Ask::TakeSerialLock(applicant)).await)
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

impl SerialLock {
    /// Says that its holder is not idle.
    pub fn renew(&mut self) {
        match &mut self.home {
            Home::Here(leader) => leader.renew_serial_lock(self.owner),
            Home::Elsewhere { coordinator, partition, renewed_at } => {
                if coordinator.env.now() - *renewed_at >= RENEWAL_INTERVAL {
                    *renewed_at = coordinator.env.now();
                    coordinator.ask_in_background(*partition, Ask::RenewSerialLock(self.owner));
                }
            }
        }
    }
}

impl Drop for SerialLock {
    fn drop(&mut self) {
        match &self.home {
            Home::Here(leader) => leader.free_serial_lock(self.owner),
            Home::Elsewhere { coordinator, partition, .. } => {
                coordinator.ask_in_background(*partition, Ask::FreeSerialLock(self.owner));
            }
        }
    }
}
