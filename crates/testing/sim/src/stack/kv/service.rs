//! A small backend: it holds open transactions at a leader, and runs steps on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_checker::{Answer, Step};
use rookery_cluster::LeaderService;
use rookery_coordinator::{Begun, Coordinator};
use rookery_kv as kv;
use rookery_layout::{Account, PartitionId, Quota, TenantId};
use rookery_runtime::{Caller, NodeId, SharedEnv, format};
use rookery_transaction::{CommitRecord, CommitToken, Leader, Resolution};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::steps::Running;

/// Ends a transaction whose rollback overtook its first step.
const IDLE_MAX: Duration = Duration::from_secs(20);
const QUOTA: Quota = Quota { size_bytes: 1 << 40, tps: 100_000 };

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// `opening` comes with the first order of a transaction.
    Order {
        handle: u64,
        opening: Option<Opening>,
        order: Order,
    },
    RollBack {
        handle: u64,
    },
    Resolve(CommitToken),
    Voters,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Opening {
    pub read_only: bool,
    /// It would rather start where its first row is.
    pub loose: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub step: Option<Step>,
    pub commit: Option<CommitToken>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Answer(Answer),
    /// Nothing was done. Start there.
    Elsewhere(PartitionId),
    Aborted,
    Expired,
    Voters(Vec<NodeId>),
}

type Orders = mpsc::UnboundedReceiver<(Order, oneshot::Sender<kv::Result<Reply>>)>;

/// A transaction's task, which stops wherever it is when this is dropped.
struct Open {
    mailbox: mpsc::UnboundedSender<(Order, oneshot::Sender<kv::Result<Reply>>)>,
    _keep: oneshot::Sender<()>,
}

#[derive(Clone)]
pub struct KvService {
    env: SharedEnv,
    coordinator: Arc<Coordinator>,
    open: Arc<Mutex<BTreeMap<u64, Open>>>,
}

impl LeaderService for KvService {
    fn answer(&self, leader: Arc<Leader>, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            self.coordinator.attend(&leader);
            let reply = match format::decode(&request).expect("a session encoded it") {
                Request::Order { handle, opening, order } => {
                    opening.inspect(|&opening| self.open(handle, opening, leader, caller));
                    self.pass_on(handle, order).await
                }
                Request::RollBack { handle } => {
                    self.open.lock().remove(&handle);
                    Ok(Reply::Aborted)
                }
                Request::Resolve(ticket) => leader.resolve(ticket).await.map(|found| match found {
                    Resolution::Committed(note) => {
                        Reply::Answer(format::decode(&note).expect("our note"))
                    }
                    Resolution::Aborted => Reply::Aborted,
                    Resolution::Expired => Reply::Expired,
                }),
                Request::Voters => Ok(Reply::Voters(leader.voters())),
            };
            format::encode(&reply).into()
        })
    }
}

impl KvService {
    pub fn new(env: SharedEnv, coordinator: Arc<Coordinator>) -> KvService {
        KvService { env, coordinator, open: Arc::default() }
    }

    fn open(&self, handle: u64, opening: Opening, leader: Arc<Leader>, caller: Caller) {
        let ((mailbox, orders), (keep, dropped)) = (mpsc::unbounded_channel(), oneshot::channel());
        self.open.lock().insert(handle, Open { mailbox, _keep: keep });
        let service = self.clone();
        self.env.spawn(async move {
            let failed = async {
                leader.deposed().await;
                if leader.has_moved() {
                    std::future::pending::<()>().await;
                }
            };
            tokio::select! {
                biased;
                _ = service.serve(&leader, opening, orders) => {}
                _ = dropped => {}
                () = caller.link.broken() => {}
                () = failed => {}
            }
            service.open.lock().remove(&handle);
        });
    }

    async fn serve(
        &self,
        leader: &Arc<Leader>,
        opening: Opening,
        mut orders: Orders,
    ) -> Option<()> {
        let (mut order, mut reply) = orders.recv().await?;
        let account = Account {
            tenant: TenantId(leader.layout().home().0),
            nonce: Default::default(),
            quota: QUOTA,
        };
        let mut transaction = match self.coordinator.begin(leader, account, opening.loose).await {
            Ok(Begun::Here(transaction)) => transaction,
            Ok(Begun::Elsewhere(home)) => return reply.send(Ok(Reply::Elsewhere(home))).ok(),
            Err(error) => return reply.send(Err(error)).ok(),
        };
        if opening.read_only {
            transaction.declare_read_only();
        }
        let (mut running, mut only_reads) = (Some(Running { transaction, savepoint: None }), true);
        loop {
            only_reads &= order.step.as_ref().is_none_or(Step::only_reads);
            let result = obey(&mut running, order).await;
            let conflict =
                matches!(result, Err(kv::Error::Deadlock { .. } | kv::Error::StaleRead(_)));
            assert!(!(only_reads && conflict), "a reader was aborted by a conflict: {result:?}");
            drop(reply.send(result));
            running.as_ref()?;
            (order, reply) = self.env.timeout(IDLE_MAX, orders.recv()).await.ok()??;
        }
    }

    async fn pass_on(&self, handle: u64, order: Order) -> kv::Result<Reply> {
        let cut_short =
            if order.commit.is_some() { kv::Error::OutcomeUnknown } else { kv::Error::LeaderLost };
        let (reply, replied) = oneshot::channel();
        let mailbox = self.open.lock().get(&handle).map(|open| open.mailbox.clone());
        mailbox.and_then(|it| it.send((order, reply)).ok()).ok_or(kv::Error::LeaderLost)?;
        replied.await.unwrap_or(Err(cut_short))
    }
}

/// Leaves the transaction in `slot` if it can go on.
async fn obey(slot: &mut Option<Running>, order: Order) -> kv::Result<Reply> {
    let mut running = slot.take().expect("only a running transaction takes orders");
    let answer = match &order.step {
        Some(step) => running.run(step).await,
        None => Ok(Answer::Done),
    };
    if let Some(partition) = running.transaction.pin_anchor() {
        return Ok(Reply::Elsewhere(partition));
    }
    if answer == Err(kv::Error::AlreadyCommitted) {
        running.transaction.confirm().await?;
    }
    let answer = answer?;
    if let Some(ticket) = order.commit {
        running
            .transaction
            .commit(Some(CommitRecord { ticket, note: format::encode(&answer) }))
            .await?;
    } else {
        running.transaction.confirm().await?;
        *slot = Some(running);
    }
    Ok(Reply::Answer(answer))
}
