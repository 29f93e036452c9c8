//! The service at the directory's leader, and the way to call it.
//!
//! Every request is idempotent, so a caller that loses the leader simply asks the next one. Each
//! change is one transaction, so a crash at any step leaves all of it or nothing. One that is made
//! for a caller of the API is an order, and cannot come late (`orders.rs`).

mod access;
mod archive_checks;
mod archived;
mod authority;
mod autopilot;
mod backup_scheduler;
mod behind;
mod branches;
mod cancellation;
mod dropped;
mod ended_archives;
mod fates;
mod feed;
mod first_backups;
mod fleet_settings;
mod ids;
mod lists;
mod migration;
mod precedence;
mod provision;
mod purges;
mod quotas;
mod reconciler;
mod recovery;
mod recreation;
mod reservation;
mod retirement;
mod rewind;
mod roles;
mod room;
mod root;
mod root_sync;
mod roster;
mod rows;
mod scrubbing;
mod signatures;
mod split;
mod vouching;
mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_backup::Backups;
use rookery_cluster::{Cluster, LeaderService, Members};
use rookery_coordinator::Coordinator;
use rookery_layout::{PartitionId, Scheme, TenantId};
use rookery_runtime::format::Retired;
use rookery_runtime::{Caller, CellId, NodeId, NodeInfo, ServiceId, format};
use rookery_transaction::Leader;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use autopilot::{Eviction, PowerPlan};
pub use backup_scheduler::{Archive, ArchiveRequest, unpruned};
pub use dropped::{DropRequest, DroppedTenant};
pub use fates::{Fate, Stranger, Verdicts};
pub use feed::{NEWS_WAIT, Page};
pub use lists::{ArchivedDirectory, ArchivedTenant, List};
pub use migration::Destination;
pub use precedence::Terms;
pub use provision::{NewTenant, Restore};
pub use rewind::rewinding_name;
pub use root::{NameOwnership, RootRequest};
pub use watching::Question;

use crate::api::{ResizeDatabase, SetQuota};
use crate::calls::QuotaCheck;
use crate::cells::{birthplace, directory_of};
use crate::credentials::Verifier;
use crate::node::agent::Agent;
use crate::orders::Order;
use crate::placement::Fleet;
use crate::record::{
    Author, LoginKey, Member, Provenance, SettingsChange, TenantRecord, TokenRecord, Version,
};
use crate::{Error, Result};
use authority::Authority;
use autopilot::{Census, Monitor, Packing};
use backup_scheduler::Calendar;
use feed::Feed;
use reconciler::Reconciler;
use rows::Rows;
use watching::Watching;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const PASSING_PATIENCE: Duration = Duration::from_millis(500);

/// Each is answered with an encoded [`Result`] of the type that its comment names.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// [`Page`]
    Changes {
        after: Version,
    },
    /// `bool`: whether there may be changes. Waits up to [`NEWS_WAIT`] for some.
    AwaitNews {
        after: Version,
    },
    /// `TenantRecord`. A tenant that has this very verifier was made by this very request.
    Create(NewTenant),
    /// `TenantRecord`
    Resize {
        name: String,
        id: TenantId,
        resize: ResizeDatabase,
        check: Option<QuotaCheck>,
    },
    /// `true`. Only builds of format 4 send it, to ask whether a resize stands.
    KeepSize {
        name: String,
        id: TenantId,
        size_bytes: u64,
    },
    /// `()`, once it is purged. It names the id, so that a repeat cannot reach a successor of the same name.
    Drop {
        name: String,
        id: TenantId,
    },
    /// `TenantRecord`, once the move is recorded.
    Move {
        name: String,
        partition: PartitionId,
        leader: NodeId,
        to: String,
    },
    Orphans(Retired),
    /// `Vec<PartitionId>`: those of these that came from another cell, and were dropped in this one.
    Dropped(Vec<PartitionId>),
    /// `()`, once the record says that the partition has no other replica.
    Salvaged {
        name: String,
        partition: PartitionId,
        survivor: NodeId,
    },
    /// `()`. The partition was seen with those members, when its tenant had done that many moves.
    MoveBack {
        name: String,
        moves_done: u64,
        partition: PartitionId,
        members: Members,
    },
    /// `Members`: the directory's own.
    Members,
    /// `()`
    Register(NodeInfo),
    /// `()`
    Drain {
        node: String,
        draining: bool,
    },
    /// `TenantRecord`, once the split is recorded. The directory chooses the scheme's partitions.
    Split {
        name: String,
        id: TenantId,
        scheme: Scheme,
        provenance: Box<Provenance>,
    },
    /// `TenantRecord`, once it is recorded that the split is called off.
    CancelSplit {
        name: String,
        id: TenantId,
    },
    /// `SplitState`
    SplitState(TenantId),
    /// `Option<Provenance>`
    Provenance(TenantId),
    /// `Autopilot`, after switching it if `on` is given.
    Autopilot {
        on: Option<bool>,
    },
    /// `DatabaseProfile`
    Profile {
        name: String,
    },
    /// `FleetPlan`
    Plan,
    /// As the question says.
    Watch(Question),
    /// `()`
    AddPassword {
        name: String,
        id: TenantId,
        verifier: Verifier,
    },
    /// `()`
    RetirePasswords {
        name: String,
        id: TenantId,
        verifiers: Vec<Verifier>,
    },
    /// `()`
    IssueToken(TokenRecord),
    /// `()`
    RevokeToken(TokenRecord),
    /// `TenantRecord`, once this directory has given the tenant up.
    Leave {
        name: String,
        id: TenantId,
        to: Destination,
    },
    /// `()`, if this cell would take the tenant.
    Welcome {
        luggage: Box<migration::TenantRows>,
        by: Author,
    },
    /// `()`, once this directory has taken the tenant, now or before.
    Adopt(Box<migration::TenantRows>),
    /// `Progress`
    Enquire(migration::Enquiry),
    /// `()`, once this directory has all the fleet-wide records that the root had.
    Liaise,
    /// `()`, once it has these fleet-wide records, or later ones.
    Copy(root_sync::News),
    /// `Option<News>`: the fleet-wide records here, if they are later than those.
    News(root_sync::Edition),
    /// `Holdings`
    Holdings,
    /// Only format 4 sends it, for a cell that was given up. It is refused (LOSS-2).
    Reclaim {
        returner: CellId,
        tenants: BTreeSet<TenantId>,
    },
    /// Likewise.
    Surrender(Box<TenantRecord>),
    /// Likewise.
    IsOffered {
        name: String,
        offer: NameOwnership,
    },
    /// As the request says.
    Root(RootRequest),
    /// `FleetSettings`, as it is afterwards.
    Amend(SettingsChange),
    /// As the request says.
    Archive(ArchiveRequest),
    /// `Totals`: the quota, as it is afterwards.
    SetQuota(SetQuota),
    /// `()`
    Suspend {
        tenant: TenantId,
        is_suspended: bool,
    },
    /// `()`
    SetRetirePolicy {
        tenant: TenantId,
        policy: crate::api::RetirePolicy,
    },
    /// `BTreeMap<NodeId, NodeLoad>`
    Loads,
    /// `()`, if the call could change the tenant now. It changes nothing.
    Vouch {
        name: String,
        id: TenantId,
    },
    /// `Suspension`: how the tenant stands at the root.
    Suspension(TenantId),
    /// `()`, once the root goes on without that cell.
    GiveUpCell(CellId),
    /// `()`, once that cell, which is lost, is no longer the root.
    Succeed(CellId),
    /// Whatever this encoded request is answered with.
    Order {
        order: Box<Order>,
        request: Vec<u8>,
    },
    /// As the request says. Since format 5.
    Drops(DropRequest),
    /// [`Verdicts`]. From format 5 on.
    Fates(Vec<Stranger>),
    /// [`PowerPlan`]. From format 12 on.
    Power,
    /// `()`. From format 13 on, like the next.
    AllowAddresses(LoginKey, Option<Vec<crate::api::AddressRange>>),
    /// `bool`: whether some tenant of the cell has it, even one that is dropped or changing cells.
    HasLogin(LoginKey),
    /// `Whereabouts`: its list of addresses at the root. From format 15 on.
    Whereabouts(LoginKey),
}

impl Request {
    /// Whether it is sent only inside [`Request::Order`]. Any other request must change nothing, or
    /// carry what makes a late copy harmless.
    pub fn is_order(&self) -> bool {
        match self {
            Request::Archive(request) => request.is_order(),
            Request::Create(_)
            | Request::Resize { .. }
            | Request::KeepSize { .. }
            | Request::Drop { .. }
            | Request::Move { .. }
            | Request::Drain { .. }
            | Request::Split { .. }
            | Request::CancelSplit { .. }
            | Request::Autopilot { on: Some(_) }
            | Request::AddPassword { .. }
            | Request::RetirePasswords { .. }
            | Request::IssueToken(_)
            | Request::RevokeToken(_)
            | Request::Leave { .. }
            | Request::Amend(_)
            | Request::SetQuota(_)
            | Request::Suspend { .. }
            | Request::SetRetirePolicy { .. }
            | Request::AllowAddresses(..)
            | Request::Vouch { .. }
            | Request::GiveUpCell(_)
            | Request::Succeed(_)
            | Request::Root(RootRequest::Return { .. })
            | Request::Salvaged { .. } => true,
            Request::Drops(request) => request.is_order(),
            Request::Changes { .. }
            | Request::AwaitNews { .. }
            | Request::Orphans(_)
            | Request::Dropped(_)
            | Request::Fates(_)
            | Request::MoveBack { .. }
            | Request::Members
            | Request::Register(_)
            | Request::SplitState(_)
            | Request::Provenance(_)
            | Request::Autopilot { on: None }
            | Request::Profile { .. }
            | Request::Plan
            | Request::Watch(_)
            | Request::Welcome { .. }
            | Request::Adopt(_)
            | Request::Enquire(_)
            | Request::Liaise
            | Request::Copy(_)
            | Request::News(_)
            | Request::Holdings
            | Request::Reclaim { .. }
            | Request::Surrender(_)
            | Request::IsOffered { .. }
            | Request::Root(_)
            | Request::Loads
            | Request::Power
            | Request::HasLogin(_)
            | Request::Whereabouts(_)
            | Request::Suspension(_)
            | Request::Order { .. } => false,
        }
    }

    /// A former root must refuse these, since its next copy would undo them.
    fn is_for_root(&self) -> bool {
        matches!(
            self,
            Request::Root(_)
                | Request::IssueToken(_)
                | Request::RevokeToken(_)
                | Request::Amend(_)
                | Request::Archive(
                    ArchiveRequest::BeginBranch(_)
                        | ArchiveRequest::AdoptBackups(_)
                        | ArchiveRequest::RestoreOnce(_)
                        | ArchiveRequest::NoteForebear(_)
                )
                | Request::SetQuota(_)
                | Request::Suspend { .. }
                | Request::Suspension(_)
                | Request::SetRetirePolicy { .. }
                | Request::AllowAddresses(..)
                | Request::Whereabouts(_)
                | Request::GiveUpCell(_)
        )
    }
}

/// Asks the leader of this cell's directory, whoever that is or becomes within `patience`.
pub async fn ask<T: DeserializeOwned>(
    cluster: &Cluster,
    request: &Request,
    patience: Duration,
) -> Result<T> {
    persist(cluster, request, patience, || cluster.network().cell(), &[]).await
}

/// The same, of a directory that has just been founded on `voters`.
pub async fn ask_of<T: DeserializeOwned>(
    cluster: &Cluster,
    cell: CellId,
    voters: &[NodeId],
    request: &Request,
    patience: Duration,
) -> Result<T> {
    persist(cluster, request, patience, || Some(cell), voters).await
}

async fn persist<T: DeserializeOwned>(
    cluster: &Cluster,
    request: &Request,
    patience: Duration,
    cell: impl Fn() -> Option<CellId>,
    hints: &[NodeId],
) -> Result<T> {
    assert!(!request.is_order(), "an order is issued before it is sent");
    let request = Bytes::from(format::encode(request));
    let mut last_error = Error::no_directory();
    let attempts = async {
        loop {
            if let Some(partition) = cell().map(directory_of)
                && let Ok((_, reply)) = cluster
                    .call(partition, hints, ServiceId::Directory, request.clone(), patience)
                    .await
                && let Ok(answer) = format::decode(&reply)
            {
                match answer {
                    Err(error @ Error::Unavailable(_)) => last_error = error,
                    answer => return answer,
                }
            }
            cluster.env().sleep(RETRY_PAUSE).await;
        }
    };
    let answer = cluster.env().timeout(patience, attempts).await;
    answer.unwrap_or(Err(last_error))
}

/// Makes one attempt at another cell's request, which that cell repeats if need be.
pub async fn pass_on(agent: &Agent, request: Vec<u8>) -> Bytes {
    let failure = || reply::<()>(Err(Error::no_directory()));
    let Some(partition) = agent.cell().map(directory_of) else { return failure() };
    let (cluster, request) = (&agent.cluster, Bytes::from(request));
    let call =
        cluster.call(partition, &[], ServiceId::Directory, request.clone(), PASSING_PATIENCE);
    if let Ok((_, reply)) = call.await {
        return reply;
    }
    // HEIR-5. The root must not depend on another cell's directory.
    let Ok(Request::News(edition)) = format::decode(&request) else { return failure() };
    match edition.as_last_of() {
        Some(succession) => reply(agent.deny_heirs(succession).await),
        None => failure(),
    }
}

/// What one node keeps in memory for the times when it leads the directory.
pub struct Directory {
    agent: Arc<Agent>,
    coordinator: Arc<Coordinator>,
    backups: Arc<Backups>,
    keyring: rookery_auth::Keyring,
    calendar: Calendar,
    retentions: dropped::Retentions,
    conclusions: ended_archives::Conclusions,
    sites_checked: branches::Checked,
    feed: Feed,
    reconciler: Reconciler,
    /// Of the present term.
    census: Mutex<Census>,
    packing: Mutex<Packing>,
    monitor: Mutex<Monitor>,
    watching: Watching,
    root: Mutex<root::Root>,
    /// The latest term in which it has made good whatever it may have lost.
    recovered_in: tokio::sync::Mutex<u64>,
    /// Held while fleet-wide records are copied.
    copying: tokio::sync::Mutex<()>,
    /// Held for the whole of an order to drain, so that orders take effect as they arrived.
    drain_order: tokio::sync::Mutex<()>,
    /// Replicas that were just placed on each node, and that the mirror may not count yet.
    reserved: Mutex<BTreeMap<NodeId, usize>>,
    block: tokio::sync::Mutex<ids::Block>,
    last_roster: Mutex<roster::LastRead>,
}

/// The directory during one term of leadership.
#[derive(Clone)]
struct DirectoryLeader {
    directory: Arc<Directory>,
    leader: Authority,
}

struct Service(Arc<Directory>);

impl Directory {
    pub fn service(
        agent: Arc<Agent>,
        coordinator: Arc<Coordinator>,
        backups: Arc<Backups>,
        keyring: rookery_auth::Keyring,
    ) -> Arc<dyn LeaderService> {
        let (reconciler, census, packing, reserved) = Default::default();
        let feed = Feed::new(agent.clone());
        Arc::new(Service(Arc::new(Directory {
            agent,
            coordinator,
            backups,
            keyring,
            calendar: Calendar::default(),
            retentions: Default::default(),
            conclusions: Default::default(),
            sites_checked: Default::default(),
            feed,
            reconciler,
            census,
            packing,
            monitor: Mutex::default(),
            watching: Watching::default(),
            root: Mutex::default(),
            recovered_in: Default::default(),
            copying: Default::default(),
            drain_order: Default::default(),
            reserved,
            block: Default::default(),
            last_roster: Mutex::default(),
        })))
    }
}

impl LeaderService for Service {
    fn answer(&self, leader: Arc<Leader>, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let controller =
                DirectoryLeader { directory: self.0.clone(), leader: Authority::own(leader) };
            if let Err(error) = controller.ensure_recovered().await {
                return reply::<()>(Err(error));
            }
            // Every node waits here for news, so a new leader is soon asked something.
            controller.ensure_steward();
            let (order, request) = match format::decode(&request) {
                Ok(Request::Order { order, request }) => (Some(order), format::decode(&request)),
                request => (None, request),
            };
            match (order, request) {
                (_, Err(error)) => reply::<()>(Err(error.into())),
                (None, Ok(request)) => Service::dispatch(controller, request).await,
                (Some(order), Ok(request)) => {
                    let creates = matches!(
                        request,
                        Request::Create(_)
                            | Request::Drops(DropRequest::Undrop { .. })
                            | Request::Archive(ArchiveRequest::Recreate { .. })
                    );
                    Service::dispatch(controller.under(*order, creates), request).await
                }
            }
        })
    }
}

impl Service {
    async fn dispatch(controller: DirectoryLeader, request: Request) -> Bytes {
        use Request::*;
        if request.is_for_root() {
            return Service::dispatch_at_root(controller, request).await;
        }
        match request {
            Order { .. } => unreachable!("an order is issued once"),
            Changes { after } => reply(controller.changes(after).await),
            AwaitNews { after } => reply(controller.await_news(after).await),
            Create(tenant) => reply(controller.create(tenant, Vec::new()).await),
            Resize { name, id, resize, check } => {
                reply(controller.resize(&name, id, resize, check).await)
            }
            KeepSize { .. } => reply(Ok(true)),
            Drop { name, id } => reply(controller.drop_tenant(&name, id).await),
            Drops(request) => Box::pin(controller.answer_about_drops(request)).await,
            Move { name, partition, leader, to } => {
                reply(controller.order_move(&name, partition, leader, &to).await)
            }
            Split { name, id, scheme, provenance } => {
                reply(controller.order_split(&name, id, scheme, &provenance).await)
            }
            CancelSplit { name, id } => {
                reply(controller.cancel_split(&name, id, None, "an operator cancelled it").await)
            }
            SplitState(id) => reply(controller.split_state(id).await),
            Provenance(id) => reply(controller.provenance(id).await),
            Autopilot { on } => reply(controller.autopilot().switch(on).await),
            Profile { name } => reply(controller.autopilot().profile(&name)),
            Archive(request) => controller.answer_as_archivist(request).await,
            Vouch { name, id } => reply(controller.vouch(&name, id).await),
            Plan => reply(controller.autopilot().fleet_plan().await),
            Loads => reply(Ok(controller.autopilot().loads())),
            HasLogin(login) => reply(controller.has_login(login).await),
            Power => reply(Ok(controller.autopilot().power())),
            Watch(question) => controller.monitoring().answer_watcher(question).await,
            AddPassword { name, id, verifier } => {
                reply(controller.add_password(&name, id, verifier).await)
            }
            RetirePasswords { name, id, verifiers } => {
                reply(controller.retire_passwords(&name, id, &verifiers).await)
            }
            Leave { name, id, to } => {
                reply(controller.order_passage(&name, id, to, Author::Operator).await)
            }
            Welcome { luggage, by } => reply(controller.welcome(&luggage, by)),
            Adopt(luggage) => reply(controller.adopt(*luggage).await),
            Enquire(enquiry) => reply(controller.enquire(enquiry).await),
            Liaise => reply(controller.report_to_root().await),
            Copy(news) => reply(controller.copy_from_root(news).await),
            News(copied) => reply(controller.news_since(copied).await),
            Holdings => reply(controller.as_root().holdings().await),
            Reclaim { .. } | Surrender(_) | IsOffered { .. } => {
                reply::<()>(Err(Error::Refused("upgrade the nodes of this cell too".into())))
            }
            Succeed(lost) => reply(controller.as_root().succeed(lost).await),
            Salvaged { name, partition, survivor } => {
                reply(controller.note_survivor(&name, partition, survivor).await)
            }
            MoveBack { name, moves_done, partition, members } => {
                reply(controller.move_back(&name, moves_done, partition, &members).await)
            }
            Members => reply(Ok(&controller.leader.state().members)),
            Fates(strangers) => reply(controller.fates(strangers).await),
            Dropped(partitions) => reply(controller.dropped(partitions).await),
            Register(info) => reply(controller.register(info).await),
            Drain { node, draining } => reply(controller.drain(&node, draining).await),
            other => unreachable!("{other:?} is for the root"),
        }
    }

    async fn dispatch_at_root(controller: DirectoryLeader, request: Request) -> Bytes {
        use Request::*;
        if !controller.is_root() {
            return reply::<()>(Err(Error::Unavailable("this directory is not the root".into())));
        }
        match request {
            Root(request) => controller.as_root().answer_as_root(request).await,
            IssueToken(record) => reply(controller.issue_token(record).await),
            RevokeToken(record) => reply(controller.revoke_token(record).await),
            Amend(amendment) => reply(controller.amend(amendment).await),
            SetQuota(order) => reply(controller.set_quota(order).await),
            Suspend { tenant, is_suspended } => {
                reply(controller.set_suspended(tenant, is_suspended).await)
            }
            Suspension(tenant) => reply(controller.suspension(tenant).await),
            Whereabouts(login) => reply(controller.whereabouts(login).await),
            SetRetirePolicy { tenant, policy } => {
                reply(controller.set_retire_policy(tenant, policy).await)
            }
            AllowAddresses(login, ranges) => reply(controller.allow_addresses(login, ranges).await),
            GiveUpCell(cell) => reply(controller.as_root().give_up_cell(cell).await),
            Archive(request) => controller.answer_as_archivist(request).await,
            other => unreachable!("{other:?} is not for the root"),
        }
    }
}

pub fn reply<T: Serialize>(answer: Result<T>) -> Bytes {
    format::encode(&answer).into()
}

impl DirectoryLeader {
    fn agent(&self) -> &Agent {
        &self.directory.agent
    }

    fn cluster(&self) -> &Arc<Cluster> {
        &self.directory.agent.cluster
    }

    fn cell(&self) -> CellId {
        birthplace(self.leader.partition())
    }

    /// Begins a change to the tenant of this name, if there is one and it `is_meant`.
    async fn lock_tenant(
        &self,
        name: &str,
        is_meant: impl FnOnce(&TenantRecord) -> bool,
    ) -> Result<(Rows, TenantRecord)> {
        let mut rows = Rows::locking(&self.leader).await?;
        match rows.tenant(name).await?.filter(is_meant) {
            Some(record) => Ok((rows, record)),
            None => rows.conclude(Err(Error::no_database(name))).await,
        }
    }

    fn mirrored_fleet(&self) -> Fleet {
        self.fleet(self.mirrored_members())
    }

    fn mirrored_members(&self) -> Vec<Member> {
        self.agent().mirror.read().members.values().cloned().collect()
    }

    /// The picture that placement works from. Only `members` need be exact.
    fn fleet(&self, members: Vec<impl Into<Arc<Member>>>) -> Fleet {
        self.fleet_with(members, &self.agent().visitors())
    }

    /// Visitors are being drained, so they are given nothing and relieved of what they have.
    fn fleet_with(&self, members: Vec<impl Into<Arc<Member>>>, visitors: &[NodeInfo]) -> Fleet {
        let visitors =
            visitors.iter().map(|it| Member { info: it.clone(), arrival: 0, draining: true });
        let members = members.into_iter().map(Into::into).chain(visitors.map(Arc::new)).collect();
        let mut load = self.agent().mirror.read().load.clone();
        for (&node, reserved) in self.directory.reserved.lock().iter() {
            *load.entry(node).or_default() += reserved;
        }
        self.leader.state().members.all().for_each(|node| *load.entry(node).or_default() += 1);
        let health = self.agent().health(self.directory.reconciler.lost());
        let mut fleet =
            Fleet::new(members, health, |node| load.get(&node).copied().unwrap_or_default());
        self.autopilot().weigh(&mut fleet, &Default::default());
        fleet
    }
}
