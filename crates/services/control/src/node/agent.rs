//! What the control plane asks of one particular node. None of it needs the directory to be up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rookery_cluster::{Cluster, Quarantine, Status, UnprovedStarts};
use rookery_layout::PartitionId;
use rookery_runtime::format::Format;
use rookery_runtime::{
    Caller, CellId, Moment, NodeId, NodeInfo, Service, ServiceId, UnixMicros, format,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::api::{AuditEntry, AuditQuery, Consent, DatabaseLogQuery};
use crate::bootstrap::Bootstrapper;
use crate::cells::Joining;
use crate::clock::CellClock;
use crate::connections::{ConnectionCounts, Connections};
use crate::directory::reply;
use crate::node::isolation::Isolation;
use crate::node::local_state::{Keyspace, LocalState};
use crate::node::machine::{Briefing, Bulletin, LastReading, Machine};
use crate::node::mirror::Mirror;
use crate::node::node_sync::PATIENCE;
use crate::node::probes::Probes;
use crate::orders::Calls;
use crate::placement::{Health, REPLICAS};
use crate::record::LoginKey;
use crate::record::Version;
use crate::recovery::damage::Damage;
use crate::recovery::lost_disks::GivenUp;
use crate::recovery::remnants::{LogEnquiries, Purged};
use crate::{Error, Result};

/// Each is answered with an encoded [`Result`] of the type that its comment names.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// [`Report`]
    Report,
    /// `u64`: how many more bytes its disk can hold.
    Room,
    /// `Vec<NodeInfo>`: every node that this one has heard of or waits for.
    Acquaintances,
    /// `Vec<NodeId>`: the nodes that run on old disks, for which a partition here waits.
    Doubted,
    /// `Vec<String>`: the databases that may lose commits by it, once this node has durably given those up.
    Forget(GivenUp),
    /// `()`, once this node's mirror has caught up with the directory.
    CatchUp,
    /// `()`, once it has caught up and destroyed the replicas that the directory disowns.
    Sweep,
    /// `()`, once this node has founded the directory.
    Found,
    /// `Knowledge`
    Canvass,
    /// `()`, once this node will agree to no directory but one that is founded on those.
    Pledge(Vec<NodeId>),
    /// `Option<(Vec<Change>, Version)>`: this node's whole mirror, if it has come further.
    Mirror { beyond: Version },
    /// `Readings`
    Readings(Briefing),
    /// `Vec<AuditEntry>`
    Audited(AuditQuery),
    /// `bool`: whether this node has added another's entry to its audit log.
    AuditCopy(Box<AuditEntry>),
    /// `Formats`, once this node requires that one.
    Require(Format),
    /// `Vec<(PartitionId, Members)>`, for those of these that this node holds.
    Members(Vec<PartitionId>),
    /// The same, also for those that it has held.
    LastMembers(Vec<PartitionId>),
    /// `Vec<Claim>`: what this node has of each.
    Claims(Vec<PartitionId>),
    /// `UnixMicros`: its wall clock. With the cell's time, if the asker knows it.
    Clock(Option<UnixMicros>),
    /// `Vec<Size>`: of this node's replicas, none of which is woken.
    Sizes,
    /// `()`, at once.
    Probe,
    /// `Condition`, by a reading of its store that began within `age`.
    Condition { age: Duration },
    /// `Prospect`, of that disk, or else of those that the node `name` has had.
    Prospect { name: String, disk: Option<NodeId>, age: Duration },
    /// `Vec<String>`: what this node has found that may have cost data. Since format 5.
    Alerts,
    /// `Vec<SetAsideFile>`. From format 5 on, like the next.
    SetAside,
    /// `()`, once it has no such file.
    RemoveSetAside(String),
    /// `bool`: whether its disk is short of the room that purged rows still take. From format 9 on.
    AwaitsRoom,
    /// `Option<Quarantine>`: why this node has barred that disk, if it has. From format 10 on.
    Bar(NodeId),
    /// `Vec<String>`: the databases that may lose commits if those are given up. From format 12 on, like the next.
    Risks(GivenUp),
    /// As `Forget`, but it gives nothing up if there are any.
    ForgetIfSafe(GivenUp),
    /// `f32`: the cores that its leaders keep busy, after it has watched them for a moment. From format 12 on.
    Busyness,
    /// `(Readings, Supplement)`. From format 12 on.
    Census(Bulletin),
    /// `()`. The asker finds a peer slow, so the autopilot should not wait for its next round. From format 13 on.
    Alarm,
    /// `Vec<DatabaseEvent>`. From format 13 on, like the next.
    DatabaseLog(LoginKey, DatabaseLogQuery),
    /// `()`
    EraseDatabaseLog(LoginKey),
    /// `Remnant`, once it has swept. From format 15 on, like the next.
    Remnant(Purged),
    /// `bool`: whether it holds no replica, and its files have no rows of any.
    EmptyFiles,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// What keeps the node from being up.
    pub waiting_for: Option<String>,
    /// The nodes that keep a partition of this one from serving, until they return or are forgotten.
    pub blocked_by: Vec<String>,
    pub replicas: usize,
    pub leaders: usize,
    pub holds_directory: bool,
    pub connections: ConnectionCounts,
}

pub async fn ask<T: DeserializeOwned>(
    cluster: &Cluster,
    node: &NodeInfo,
    request: &Request,
    patience: Duration,
) -> Result<T> {
    let call = cluster.network().call(node.id, ServiceId::Agent, format::encode(request).into());
    match cluster.env().timeout(patience, call).await {
        Ok(Ok(reply)) => format::decode(&reply)?,
        _ => Err(Error::silent(node)),
    }
}

pub struct Agent {
    pub cluster: Arc<Cluster>,
    pub mirror: Arc<Mirror>,
    pub local_state: LocalState,
    pub founder: Bootstrapper,
    pub joining: Joining,
    pub machine: Arc<dyn Machine>,
    pub calls: Arc<Calls>,
    pub clock: CellClock,
    pub connections: Arc<Connections>,
    pub isolation: Isolation,
    pub damage: Damage,
    pub last_reading: Mutex<LastReading>,
    pub probes: Arc<Probes>,
    /// The nodes that the autopilot holds slow, and when it last said so.
    pub slow_nodes: Mutex<(Vec<NodeId>, Moment)>,
    /// The nodes that the autopilot last said are to be switched off.
    pub dismissed: Mutex<BTreeSet<NodeId>>,
    /// It has been told to stop, and is handing its leaderships over.
    pub is_stopping: AtomicBool,
    /// It may have salvaged a partition, in this run or the last, and not told the directory.
    pub may_hold_alone: AtomicBool,
    /// As they were last written.
    pub unproved_starts: tokio::sync::Mutex<UnprovedStarts>,
    /// The departed replicas that this run has asked its store to shred (END-7).
    pub shredding: Mutex<BTreeSet<PartitionId>>,
    pub log_enquiries: Mutex<LogEnquiries>,
    /// Its former disks that are no partition's members any more, whatever the records say.
    pub rebuilt: Mutex<BTreeSet<NodeId>>,
    /// The files of its former disks that may have the last copy of something (FORMER-3).
    pub needed_files: Mutex<BTreeSet<String>>,
    /// The nodes whose mirrors the directory waits for, which this node has salvaged (RECOVER-2).
    pub awaited_mirrors: Mutex<Vec<NodeId>>,
    /// Only for placing replicas. It comes from this node's disk, so it must end no wait (R6).
    forgotten: Mutex<BTreeSet<NodeId>>,
    /// Forgotten contacts that have answered since. Only a node that shares a partition with one sees it lift its bar.
    returners: Mutex<BTreeSet<NodeId>>,
    /// Held while `forgotten` or `returners` is changed and written, so that the disk gets the changes in order.
    forgetting: tokio::sync::Mutex<()>,
    /// Held from when an order without consent is judged until it is carried out (FORGET-3).
    judging: tokio::sync::Mutex<()>,
}

impl Service for Agent {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            match format::decode(&request) {
                Err(error) => reply::<()>(Err(error.into())),
                Ok(Request::Report) => reply(Ok(self.report().await)),
                Ok(Request::Busyness) => reply(Ok(self.busy_cores().await.values().sum::<f32>())),
                Ok(Request::Alerts) => reply(Ok(self.alerts().await)),
                Ok(Request::Room) => {
                    let machine = self.machine.clone();
                    let free_bytes = self.cluster.env().offload(move || machine.room_bytes()).await;
                    let spare_bytes = self.cluster.room().map(|it| it.spare_bytes.max(0) as u64);
                    reply(Ok(spare_bytes.map_or(free_bytes, |it| it.min(free_bytes))))
                }
                Ok(Request::Acquaintances) => reply(Ok(self.acquaintances().await)),
                Ok(Request::Doubted) => reply(Ok(self.cluster.status().await.doubted)),
                Ok(Request::Risks(disks)) => reply(Ok(self.databases_at_risk(&disks).await)),
                Ok(Request::Forget(disks)) => reply(self.forget(disks, Consent::GIVEN).await),
                Ok(Request::ForgetIfSafe(disks)) => {
                    reply(self.forget(disks, Consent::WITHHELD).await)
                }
                Ok(Request::LastMembers(ids)) => reply(Ok(self.cluster.last_members(ids).await)),
                Ok(Request::Claims(ids)) => reply(Ok(self.cluster.claims(ids).await)),
                Ok(Request::CatchUp) => reply(self.mirror.catch_up(PATIENCE).await),
                Ok(Request::AwaitsRoom) => reply(Ok(self.cluster.awaits_room())),
                Ok(Request::Bar(disk)) => reply(Ok(self.cluster.durable_bar(disk).await)),
                Ok(Request::Sweep) => reply(self.sweep().await),
                Ok(Request::Members(partitions)) => {
                    reply(Ok(self.cluster.members(partitions).await))
                }
                Ok(Request::Found) => reply(self.found().await),
                Ok(Request::Require(format)) => reply(self.answer_require(format).await),
                Ok(Request::Canvass) => reply(Ok(self.knowledge().await)),
                Ok(Request::Mirror { beyond }) => reply(Ok(self.mirror.copy(beyond))),
                Ok(Request::Clock(cell_time)) => reply(Ok(self.exchange_time(cell_time))),
                Ok(Request::Readings(briefing)) => {
                    reply(Ok(self.readings(caller.node, briefing).await))
                }
                Ok(Request::Census(bulletin)) => {
                    reply(Ok(self.census(caller.node, bulletin).await))
                }
                Ok(Request::Sizes) => reply(Ok(self.sizes().await)),
                Ok(Request::SetAside) => {
                    reply(self.cluster.set_aside_files().await.map_err(Error::Refused))
                }
                Ok(Request::RemoveSetAside(file)) => {
                    reply(self.cluster.remove_set_aside(file).await.map_err(Error::Refused))
                }
                Ok(Request::Probe) => reply(Ok(())),
                Ok(Request::Alarm) => {
                    self.probes.alarms.notify_one();
                    reply(Ok(()))
                }
                Ok(Request::Condition { age }) => reply(Ok(self.condition(age).await)),
                Ok(Request::Prospect { name, disk, age }) => {
                    reply(Ok(self.prospect(&name, disk, age).await))
                }
                Ok(Request::Audited(query)) => self.at_machine(move |it| it.audited(&query)).await,
                Ok(Request::AuditCopy(entry)) => {
                    self.at_machine(move |it| it.audit_copy(&entry).is_ok()).await
                }
                Ok(Request::DatabaseLog(login, query)) => {
                    self.at_machine(move |it| it.database_log(login, &query)).await
                }
                Ok(Request::EraseDatabaseLog(login)) => {
                    self.at_machine(move |it| it.erase_database_log(login)).await
                }
                Ok(Request::Remnant(purged)) => reply(Box::pin(self.remnant(purged)).await),
                Ok(Request::EmptyFiles) => reply(Ok(self.empty_files().await)),
                Ok(Request::Pledge(voters)) => reply(self.pledge(voters).await),
            }
        })
    }
}

impl Agent {
    pub fn new(
        cluster: Arc<Cluster>,
        mirror: Arc<Mirror>,
        local_state: LocalState,
        joining: Joining,
        absent_seeds: Box<dyn Fn() -> Vec<String> + Send + Sync>,
        machine: Arc<dyn Machine>,
    ) -> rookery_storage::Result<Arc<Agent>> {
        let forgotten: BTreeSet<NodeId> =
            local_state.load(Keyspace::Forgotten)?.pop().unwrap_or_default();
        forgotten.iter().for_each(|&node| cluster.note_forgotten_earlier(node));
        let unproved_starts: UnprovedStarts =
            local_state.load(Keyspace::UnprovedStarts)?.pop().unwrap_or_default();
        cluster.note_unproved_starts(unproved_starts.clone());
        let returners =
            Mutex::new(local_state.load(Keyspace::Returners)?.pop().unwrap_or_default());
        let founder = Bootstrapper::new(&local_state, absent_seeds)?;
        let (forgotten, forgetting) = (Mutex::new(forgotten), Default::default());
        let last_reading =
            Mutex::new(LastReading { at: cluster.env().now(), cpu_time: machine.cpu_time() });
        Ok(Arc::new(Agent {
            calls: Calls::new(cluster.env().now()),
            cluster,
            mirror,
            local_state,
            founder,
            joining,
            machine,
            clock: CellClock::default(),
            connections: Arc::default(),
            isolation: Isolation::default(),
            damage: Damage::default(),
            last_reading,
            probes: Arc::default(),
            slow_nodes: Mutex::default(),
            dismissed: Mutex::default(),
            is_stopping: false.into(),
            may_hold_alone: true.into(),
            unproved_starts: unproved_starts.into(),
            shredding: Mutex::default(),
            log_enquiries: Mutex::default(),
            rebuilt: Mutex::default(),
            needed_files: Mutex::default(),
            awaited_mirrors: Mutex::default(),
            forgotten,
            returners,
            forgetting,
            judging: Default::default(),
        }))
    }

    /// Answers with what `work` gives, which may block.
    async fn at_machine<T: Serialize + Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Machine) -> T + Send + 'static,
    ) -> Bytes {
        let machine = self.machine.clone();
        reply(Ok(self.cluster.env().offload(move || work(&*machine)).await))
    }

    /// Asks every linked node of this cell at once, this one too.
    pub async fn ask_all<T: DeserializeOwned>(
        &self,
        request: &Request,
        patience: Duration,
    ) -> Vec<(NodeInfo, Result<T>)> {
        let asks = self.mates().into_iter().map(|node| async {
            let answer = ask(&self.cluster, &node, request, patience).await;
            (node, answer)
        });
        join_all(asks).await
    }

    /// The linked nodes, but for those of other cells.
    pub fn mates(&self) -> Vec<NodeInfo> {
        let (mut nodes, cell) = (self.cluster.network().linked(), self.cell());
        nodes.retain(|node| CellId::are_near(node.cell, cell));
        nodes
    }

    pub fn me(&self) -> NodeInfo {
        let network = self.cluster.network();
        let me = network.linked().into_iter().find(|node| node.id == network.me());
        me.expect("a node is linked to itself")
    }

    pub fn linked(&self) -> BTreeSet<NodeId> {
        self.cluster.network().linked_ids().into_iter().collect()
    }

    /// How each node is doing at this moment, given those that have been silent for long.
    pub fn health(&self, lost: BTreeSet<NodeId>) -> impl Fn(NodeId) -> Health + use<> {
        let (linked, forgotten) = (self.linked(), self.forgotten.lock().clone());
        move |node| match () {
            () if linked.contains(&node) => Health::Alive,
            () if forgotten.contains(&node) => Health::Forgotten,
            () if lost.contains(&node) => Health::Lost,
            () => Health::Silent,
        }
    }

    pub fn roster(&self) -> Vec<NodeInfo> {
        self.mirror.read().members.values().map(|member| member.info.clone()).collect()
    }

    /// The roster, less the nodes that an operator has given up.
    pub fn unforgotten(&self) -> Vec<NodeInfo> {
        let (mut nodes, health) = (self.roster(), self.health(BTreeSet::new()));
        nodes.retain(|node| health(node.id) != Health::Forgotten);
        nodes
    }

    /// The old nodes of the tenants that are arriving from other cells.
    pub fn visitors(&self) -> Vec<NodeInfo> {
        self.mirror.read().passages.values().flat_map(|record| record.visitors()).cloned().collect()
    }

    /// A node may be awaited after it has left the roster, and then goes by its id.
    async fn acquaintances(&self) -> Vec<NodeInfo> {
        let Status { awaited, missed, .. } = self.cluster.status().await;
        let awaited = awaited.into_iter().chain(missed).map(|id| NodeInfo {
            id,
            name: self.name_of(id),
            zone: None,
            address: String::new(),
            cell: None,
        });
        awaited.chain(self.roster()).collect()
    }

    /// A node's name, or its id if this node has not heard of it.
    pub fn name_of(&self, id: NodeId) -> String {
        let known = self.mirror.read().members.get(&id).map(|member| member.info.clone());
        let known = known.or_else(|| self.visitors().into_iter().find(|node| node.id == id));
        let linked = || self.cluster.network().linked().into_iter().find(|node| node.id == id);
        known.or_else(linked).map_or_else(|| id.to_string(), |node| node.name)
    }

    pub async fn report(&self) -> Report {
        let status = self.cluster.status().await;
        let mut waiting_for = match self.explain_wait(&status) {
            None => self.unmet_duty().await,
            wait => wait,
        };
        waiting_for = self.explain_damage().or(waiting_for);
        if waiting_for.is_none() {
            waiting_for = self.adopt_disk(&status).await;
        }
        if let Some(text) = &mut waiting_for {
            for refusal in self.cluster.network().refusals() {
                *text += &format!(". It refuses {refusal}");
            }
        }
        let blocked_by = self.blockers(&status);
        let Status { replicas, leaders, holds_directory, .. } = status;
        let connections = self.connections.counts();
        Report { waiting_for, blocked_by, replicas, leaders, holds_directory, connections }
    }

    /// Each is a sentence for `fleet status`.
    pub async fn alerts(&self) -> Vec<String> {
        let (status, name, mut alerts) = (self.cluster.status().await, self.me().name, Vec::new());
        if status.served_from_old_disk {
            alerts.push(format!(
                "Node {name} started on an old disk, and its partitions went on before a peer could \
                 say so. If another of their disks was old too, commits are lost: check the databases \
                 that have a replica there. Restarting the node gracefully clears this alert"
            ));
        }
        alerts.extend(self.difference_alerts().await);
        alerts.extend(self.former_files_alerts());
        if let Ok(count @ 1..) = self.cluster.list_set_aside().await.map(|files| files.len()) {
            alerts.push(format!(
                "Node {name} has set {count} replicas aside, which may hold the last copy of some \
                 commits. See `rookery fleet set-aside list`"
            ));
        }
        alerts
    }

    /// What the directory counts on this node for, and its replicas cannot know of.
    async fn unmet_duty(&self) -> Option<String> {
        let (me, roster) = (self.me(), self.roster());
        if self.is_expelled() {
            return Some("a new start, since its cell was given up".into());
        } else if me.cell.is_none() && self.joining.is_queued() {
            return Some("more nodes, in other zones, to form a new cell with".into());
        } else if !self.mirror.has_caught_up() || !roster.contains(&me) {
            return Some("the directory".into());
        } else if !self.is_alone() && self.mirror.read().cells.is_empty() {
            return Some("word from the root".into());
        }
        if !self.unrebuilt_disks().is_empty() {
            return Some("the replicas of its former disk to be rebuilt".into());
        }
        if let crowded @ 1.. = self.count_crowded(&me, &roster).await {
            return Some(format!("{crowded} partitions to be spread from its zone over three"));
        }
        if let short @ 1.. = self.count_short().await {
            return Some(format!("{short} partitions to have three replicas again"));
        }
        let missing = self.audit().await.missing;
        (missing > 0).then(|| format!("{missing} replicas that were made while it was away"))
    }

    /// Its partitions that could not lose it, as after a salvage, if there are nodes enough to cure that.
    async fn count_short(&self) -> usize {
        let (linked, members) = (self.linked(), self.mirror.read().members.clone());
        let open = members.values().filter(|it| !it.draining && linked.contains(&it.info.id));
        if open.count() < REPLICAS {
            return 0;
        }
        self.count_stopped_without([self.cluster.network().me()].into()).await
    }

    /// Its partitions that could not lose its zone, if there are zones enough to cure that.
    async fn count_crowded(&self, me: &NodeInfo, roster: &[NodeInfo]) -> usize {
        let (linked, members) = (self.linked(), self.mirror.read().members.clone());
        let open = members.values().filter(|it| !it.draining && linked.contains(&it.info.id));
        let zones = BTreeSet::from_iter(open.filter_map(|it| it.info.zone.as_ref()));
        if me.zone.is_none() || zones.len() < REPLICAS {
            return 0;
        }
        let alike = roster.iter().filter(|node| node.zone == me.zone);
        self.count_stopped_without(alike.map(|node| node.id).collect()).await
    }

    /// No steward repairs a partition that no record lists, so those are not waited for.
    async fn count_stopped_without(&self, nodes: BTreeSet<NodeId>) -> usize {
        let mut stopped = self.cluster.stopped_without(nodes).await;
        if !stopped.is_empty() {
            let listed = self.listed_partitions();
            stopped.retain(|partition| listed.contains(partition));
        }
        stopped.len()
    }

    async fn forget(&self, disks: GivenUp, consent: Consent) -> Result<Vec<String>> {
        let _alone = if consent.accept_loss { None } else { Some(self.judging.lock().await) };
        let at_risk = self.databases_at_risk(&disks).await;
        if !consent.accept_loss && !at_risk.is_empty() {
            return Ok(at_risk);
        }
        let GivenUp { gone: nodes, doubted, call } = &disks;
        let asked_at = self.cluster.env().now();
        self.confirm(call, || None).await?;
        // No lock is held here, so an answer that has itself been held up says nothing.
        if self.cluster.env().now() - asked_at > PATIENCE {
            return Err(Error::silent(&call.node));
        }
        doubted.iter().for_each(|&node| self.cluster.accept(node));
        nodes.iter().for_each(|&node| self.cluster.forget(node));
        for &node in nodes {
            self.await_bar(node, Quarantine::Forgotten).await?;
        }
        self.change_forgotten(|forgotten| forgotten.extend(nodes)).await?;
        if nodes.iter().any(|node| self.returners.lock().contains(node)) {
            self.change_returners(|returners| returners.retain(|it| !nodes.contains(it))).await?;
        }
        self.salvage().await.map(|()| at_risk)
    }

    /// A node that is back after all may be given replicas again. It is back once it has lifted its
    /// bar: a link may only have yet to time out.
    /// The return of another cell's would go unseen, so it stays forgotten only while that matters.
    pub async fn remember_returners(&self) -> Result<()> {
        let mut forgotten = self.forgotten.lock().clone();
        let mut remembered = BTreeSet::new();
        for node in &forgotten & &self.linked() {
            remembered.extend((!self.cluster.is_barred(node).await).then_some(node));
        }
        if !forgotten.is_empty() && !self.is_alone() {
            let associates = self.cluster.associates().await;
            let known = [self.roster(), self.visitors()].concat();
            forgotten.retain(|id| !associates.contains(id) && known.iter().all(|it| it.id != *id));
            remembered.append(&mut forgotten);
        }
        if remembered.is_empty() {
            return Ok(());
        }
        self.change_forgotten(|forgotten| forgotten.retain(|id| !remembered.contains(id))).await
    }

    /// Whether an operator has forgotten a contact of another cell, and it has not answered since.
    pub async fn is_contact_forgotten(&self, contact: NodeId) -> bool {
        self.cluster.durable_bar(contact).await == Some(Quarantine::Forgotten)
            && !self.returners.lock().contains(&contact)
    }

    pub async fn change_returners(&self, change: impl FnOnce(&mut BTreeSet<NodeId>)) -> Result<()> {
        self.change_nodes(Keyspace::Returners, &self.returners, change).await
    }

    async fn change_forgotten(&self, change: impl FnOnce(&mut BTreeSet<NodeId>)) -> Result<()> {
        self.change_nodes(Keyspace::Forgotten, &self.forgotten, change).await
    }

    async fn change_nodes(
        &self,
        drawer: Keyspace,
        nodes: &Mutex<BTreeSet<NodeId>>,
        change: impl FnOnce(&mut BTreeSet<NodeId>),
    ) -> Result<()> {
        let _alone = self.forgetting.lock().await;
        let mut changed = nodes.lock().clone();
        change(&mut changed);
        self.local_state.keep(drawer, &changed).await?;
        *nodes.lock() = changed;
        Ok(())
    }
}
