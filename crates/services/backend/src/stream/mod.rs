//! The change stream: a tenant's transactions, each whole, once and in a serial order.
//!
//! While a tenant has a *slot*, its writers *record* a message for each change of a published table, with whole rows
//! (`sql/src/write/capture.rs`). Those are part of their commit, at their anchor, which keeps them as its *backlog*
//! (`multiraft/src/rows/backlog.rs`). A `follower` has the reader of commits merge the backlogs, and `pgoutput`
//! puts the messages in PostgreSQL's words. The tenant's home has the `slots`, and sees to their `upkeep` and their `sendings`.
//!
//! STREAM-1. A transaction's messages commit with it or not at all, and last as rows do. A partition that leaves
//!           the tenant hands its backlog to the home before the handover commits.
//! STREAM-2. The order is that of the commits' timestamps, and then of their anchors. It is read only up to a *cut*:
//!           a timestamp that every partition has closed. So it is the same for all slots, and for ever. It is
//!           also that of real time (TIME-6).
//! STREAM-3. A *position* counts the bytes of all the messages before it in that order. Each partition counts those
//!           that it commits. Nothing of a round is sent unless the backlog that was read adds up to those counts.
//! STREAM-4. A slot begins at a snapshot that has just the commits up to a timestamp, and writers have begun to
//!           record before it is taken. They cease only if there is no slot, and none has been made meanwhile.
//! STREAM-5. A slot sends no transaction that ends at or before its *confirmed* position. That only grows, and only
//!           its one *holder* moves it.
//! STREAM-6. The backlog is trimmed only up to every slot's *checkpoint*, from which all that follows its confirmed
//!           position can be read. A slot that would keep too much is *lost* first, and says so.
//! STREAM-7. A change goes to a consumer that names one of its publications, as that was called then or is called now.

mod follower;
mod former_names;
mod lease;
mod pgoutput;
mod sendings;
mod slots;
mod upkeep;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_cluster::{Cluster, RouteError};
use rookery_coordinator::{Begun, StreamCut, StreamSnapshot};
use rookery_kv as kv;
use rookery_layout::{Account, PartitionId};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{NodeId, ServiceId};
use rookery_sql::catalog::Oid;
use rookery_sql::kv_error;
pub use rookery_sql::stream::{PLUGIN, admit_slot};
use rookery_sql::stream::{SlotStatus, Slots};
use rookery_transaction::{Leader, Timestamp};
use rookery_value::{Error, Lsn, Result, SqlState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Backend;
use crate::leftovers::is_passing;
use crate::protocol::{Action, Request};
use crate::rights::{Login, withdrawal_in};
use crate::session::Session;
pub use follower::{Batch, follow};
pub use lease::Lease;
pub use pgoutput::{Encoder, keepalive};
pub use sendings::Reach;
pub use slots::{Holder, Progress};
pub(crate) use upkeep::Upkeep;

/// Before the first message. Clients take zero for no position at all.
const FIRST_POSITION: u64 = 1 << 24;
const SEARCH_MAX: Duration = Duration::from_secs(2);
/// A request is repeated for so long, which outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A place from which the stream can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The commits up to this come before it, and no others.
    timestamp: Timestamp,
    pub position: Lsn,
    /// No later commit needs an origin's entries up to this. One that is not listed may need all that are kept.
    after: BTreeMap<PartitionId, u64>,
}

fn position_of(streamed_bytes: u64) -> Lsn {
    Lsn(FIRST_POSITION + streamed_bytes)
}

/// Each is answered with a `Result` of the type that its comment names, and can be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub enum StreamAsk {
    /// `()`, once writers record their changes. The slot has no position yet.
    Reserve { slot: String, holder: Holder, is_temporary: bool },
    /// `()`
    Start { slot: String, holder: Holder, snapshot: StreamSnapshot },
    /// [`Progress`]
    Acquire { slot: String, holder: Holder, publications: Vec<String> },
    /// `()`
    Renew { slot: String, holder: Holder, publications: Vec<String>, progress: Option<Progress> },
    /// `()`. It drops a slot that is temporary, or has not started.
    Release { slot: String, holder: Holder },
    /// `()`
    Drop { slot: String, holder: Holder },
    /// `Vec<SlotStatus>`
    List,
    /// [`StreamSnapshot`]
    Present,
    /// `Option<StreamCut>`, which is `None` if the stream seems to end at this position.
    Cut(Option<Lsn>),
    /// `Option<BacklogExcerpt>`
    Read(PartitionId, Range<u64>),
    /// `()`, from a writer, whose account has the tenant's present size.
    Tend,
    /// `Option<Reach>`, if the consumer may go on from this position. From format 15 on, like the next two.
    /// Without a slot's name, it says that a transaction block has been told the position.
    Resume { slot: String, holder: Holder, from: Lsn },
    /// `Vec<(String, Oid)>`: all publications. The slot may then send up to `reach`. [`Reach::NONE`] asks for their tables too.
    Announce { slot: String, holder: Holder, publications: Vec<String>, reach: Reach },
    /// `()`
    Doubt { slot: String, holder: Holder },
}

/// The way to a tenant's home.
#[derive(Clone)]
pub struct Route {
    pub cluster: Arc<Cluster>,
    pub account: Account,
    pub home: PartitionId,
    pub hints: Vec<NodeId>,
    /// That of a replication connection. What a statement asks is covered by its step's.
    pub login: Option<Login>,
}

impl Route {
    async fn ask<T: DeserializeOwned>(&self, ask: StreamAsk) -> Result<T> {
        let Route { cluster, account, home, hints, login } = self;
        if cluster.format() < Format::THIRTEEN {
            let what = "before the cluster's upgrade is finished, logical replication";
            return Err(Error::unsupported(what)
                .with_hint("Its operator finishes it with `rookery fleet upgrade`."));
        }
        let action = Action::<()>::Stream(ask).on_behalf_of(*login, cluster.format());
        let request = Bytes::from(format::encode(&Request { account: *account, action }));
        let mut give_up = None;
        loop {
            let call = cluster.call(*home, hints, ServiceId::Backend, request.clone(), SEARCH_MAX);
            let error = match call.await.map(|(_, reply)| format::decode::<Result<T>>(&reply)) {
                Ok(Ok(Err(error)))
                    if is_passing(error.state) && withdrawal_in(&error).is_none() =>
                {
                    error
                }
                Ok(Ok(answer)) => return answer,
                Err(RouteError::Gone) => {
                    return Err(Error::new(
                        SqlState::DATABASE_DROPPED,
                        "the database has been dropped",
                    ));
                }
                _ => kv_error(kv::Error::LeaderLost),
            };
            let now = cluster.env().now();
            if now >= *give_up.get_or_insert(now + PATIENCE) {
                return Err(error);
            }
            cluster.env().sleep(RETRY_PAUSE).await;
        }
    }

    /// A snapshot of this moment, which nobody reads.
    pub async fn present(&self) -> Result<StreamSnapshot> {
        self.ask(StreamAsk::Present).await
    }

    pub async fn present_position(&self) -> Result<Lsn> {
        Ok(position_of(self.present().await?.streamed_bytes))
    }

    /// `pid` and `role` are those of the session that asks.
    pub fn holder(&self, pid: i32, role: Oid) -> Holder {
        Holder { id: self.cluster.env().random_u64(), pid, role }
    }

    pub async fn drop_slot(&self, slot: &str, holder: Holder) -> Result<()> {
        self.ask(StreamAsk::Drop { slot: slot.to_owned(), holder }).await
    }
}

impl Backend {
    /// For one who is at any of the tenant's partitions.
    pub(crate) fn route_from(&self, leader: &Leader, account: Account) -> Route {
        let (cluster, home) = (self.cluster.clone(), leader.layout().home());
        Route { cluster, account, home, hints: leader.voters(), login: None }
    }

    pub(crate) async fn answer_for_stream(
        &self,
        home: &Arc<Leader>,
        account: Account,
        ask: StreamAsk,
    ) -> Vec<u8> {
        let mut answer = Box::pin(self.carry_out(home, account, ask));
        let answer = self.examine(account, answer.as_mut()).await.map_err(Error::internal);
        answer.flatten().unwrap_or_else(|error| format::encode(&Result::<()>::Err(error)))
    }

    async fn carry_out(
        &self,
        home: &Arc<Leader>,
        account: Account,
        ask: StreamAsk,
    ) -> Result<Vec<u8>> {
        fn done(answer: impl Serialize) -> Vec<u8> {
            format::encode(&Ok::<_, Error>(answer))
        }
        // It fails if the partition is another tenant's.
        drop(home.begin(Some(account)).map_err(kv_error)?);
        self.coordinator.attend(home);
        let slots =
            slots::Home { backend: self, leader: home, account, attachment: home.attachment() };
        match ask {
            StreamAsk::Reserve { slot, holder, is_temporary } => {
                slots.reserve(&slot, holder, is_temporary).await.map(done)
            }
            StreamAsk::Start { slot, holder, snapshot } => {
                slots.start(&slot, holder, snapshot).await.map(done)
            }
            StreamAsk::Acquire { slot, holder, publications } => {
                slots.acquire(&slot, holder, &publications).await.map(done)
            }
            StreamAsk::Renew { slot, holder, publications, progress } => {
                slots.renew(&slot, holder, &publications, progress).await.map(done)
            }
            StreamAsk::Release { slot, holder } => slots.release(&slot, holder).await.map(done),
            StreamAsk::Drop { slot, holder } => slots.drop_slot(&slot, holder).await.map(done),
            StreamAsk::List => slots.list().await.map(done),
            StreamAsk::Present => {
                let present = self.present(home, account).await.map_err(kv_error)?;
                slots.attachment.stream.note_given(position_of(present.streamed_bytes));
                Ok(done(present))
            }
            StreamAsk::Resume { slot, holder, from } if slot.is_empty() => {
                slots.attachment.stream.note_told(holder.role, from);
                Ok(done(None::<Reach>))
            }
            StreamAsk::Resume { slot, holder, from } => {
                slots.resume(&slot, holder, from).await.map(done)
            }
            StreamAsk::Announce { slot, holder, publications, reach } => {
                slots.announce(&slot, holder, &publications, reach).await.map(done)
            }
            StreamAsk::Doubt { slot, holder } => slots.doubt(&slot, holder).await.map(done),
            StreamAsk::Cut(known) => self.cut_stream(home, known).await.map(done).map_err(kv_error),
            StreamAsk::Read(origin, entries) => self
                .coordinator
                .read_stream(home, origin, entries)
                .await
                .map(done)
                .map_err(kv_error),
            StreamAsk::Tend => {
                slots.tend_soon(true);
                Ok(done(()))
            }
        }
    }

    async fn present(&self, home: &Arc<Leader>, account: Account) -> kv::Result<StreamSnapshot> {
        match self.coordinator.begin(home, account, false).await? {
            Begun::Here(mut transaction) => transaction.snapshot_for_stream().await,
            Begun::Elsewhere(_) => Err(kv::Error::StaleLayout),
        }
    }

    async fn cut_stream(&self, home: &Leader, known: Option<Lsn>) -> kv::Result<Option<StreamCut>> {
        let glance = self.coordinator.glance_at_stream(home).await?;
        if known.is_some_and(|it| position_of(glance.streamed_bytes) <= it) {
            return Ok(None);
        }
        self.coordinator.cut_stream(home, &glance).await.map(Some)
    }
}

impl Session<'_, '_> {
    fn as_holder(&self, role: Oid) -> (Route, Holder) {
        let route = self.stream_route();
        let holder = route.holder(rookery_function::Context::backend_pid(self), role);
        (route, holder)
    }
}

impl Slots for Session<'_, '_> {
    fn slots(&mut self) -> BoxFuture<'_, Result<Vec<SlotStatus>>> {
        let route = self.stream_route();
        Box::pin(async move {
            match route.cluster.format() < Format::THIRTEEN {
                true => Ok(Vec::new()),
                false => route.ask(StreamAsk::List).await,
            }
        })
    }

    fn create_slot<'a>(&'a mut self, name: &'a str, role: Oid) -> BoxFuture<'a, Result<Lsn>> {
        let (route, holder) = self.as_holder(role);
        Box::pin(async move {
            let lease = Lease::reserve(&route, name, holder, false).await?;
            let position = lease.start(route.present().await?).await?;
            lease.release().await.map(|()| position)
        })
    }

    fn drop_slot<'a>(&'a mut self, name: &'a str, role: Oid) -> BoxFuture<'a, Result<()>> {
        let (route, holder) = self.as_holder(role);
        Box::pin(async move { route.drop_slot(name, holder).await })
    }

    fn advance_slot<'a>(
        &'a mut self,
        name: &'a str,
        role: Oid,
        to: Lsn,
    ) -> BoxFuture<'a, Result<Lsn>> {
        let (route, holder) = self.as_holder(role);
        Box::pin(async move {
            let lease = Lease::new(&route, name, holder);
            let progress = lease.resume(Vec::new()).await?;
            if to < progress.confirmed {
                let message = format!(
                    "cannot advance replication slot to {to}, minimum is {}",
                    progress.confirmed
                );
                return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
            let to = to.min(route.present_position().await?);
            lease.offer(follower::pass_over(&route, progress.restart, to).await?);
            lease.confirm(to);
            lease.release().await.map(|()| to)
        })
    }

    fn present_position(&mut self, role: Oid) -> BoxFuture<'_, Result<Lsn>> {
        let ((route, holder), in_block) =
            (self.as_holder(role), rookery_sql::Session::in_block(self));
        Box::pin(async move {
            let from = route.present_position().await?;
            if in_block && route.cluster.format() >= Format::FIFTEEN {
                // SENT-2. If it is not noted, a consumer that starts there is refused.
                let told = StreamAsk::Resume { slot: String::new(), holder, from };
                _ = route.ask::<Option<Reach>>(told).await;
            }
            Ok(from)
        })
    }
}
