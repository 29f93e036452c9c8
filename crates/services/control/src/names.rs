//! Which address a database's host name leads to (R15).
//!
//! A [`Label`] is looked up in the mirror, and the replicas of the tenant's home are asked whether they
//! lead it. That wakes none of them (R8). A label that the mirror lacks is put to a contact of every other
//! cell, so no directory is ever asked (R12). A label that no cell has gets a *decoy*: the live node that
//! wins a rendezvous hash, which is the same whoever is asked. It takes the same steps as a real answer.
//!
//! A split tenant's name leads to each of its leaders in turn, by how many sessions they have (`spread`).
//! Further `hosts` take a driver past an address that it has kept for too long.
//!
//! Each node gives its own address, and only while it can serve. Nothing here has to be right, since
//! any node serves any tenant.

mod hosts;
mod screening;
mod spread;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rookery_auth::{hash, hex, sign};
use rookery_layout::PartitionId;
use rookery_runtime::{CellId, Moment, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

pub(crate) use self::hosts::Host;
pub use self::hosts::Reception;
use self::screening::Screening;
use self::spread::Endpoint;
use crate::cells::CellRequest;
use crate::node::agent::Agent;
use crate::placement::REPLICAS;
use crate::record::{PartitionRecord, TenantRecord};
use crate::{Error, Result, Tenant};

/// How long a resolver may keep an answer, which is most of what a failover costs a new connection.
pub const NAME_LIFETIME: Duration = Duration::from_secs(2);
/// Some resolvers keep it longer all the same: CoreDNS, for five seconds from when it was given.
pub const ANSWERS_KEPT_MAX: Duration = Duration::from_millis(5500);
/// So do some clients: Java's, for 30 seconds. Their URLs have further hosts.
const CLIENT_CACHE_MAX: Duration = Duration::from_secs(40);
const NAMED_PARTITIONS_MAX: usize = 1 << 17;
/// However often a label is asked for, it is looked up once in this time.
const ANSWER_LIFETIME: Duration = Duration::from_millis(250);
/// A pool that takes longer to replace a connection gets whichever answer is next.
const STEERING_LIFETIME: Duration = Duration::from_millis(500);
const ANSWERS_MAX: usize = 16_384;
const FOREIGN_LABELS_MAX: usize = 1 << 17;
const ADDRESSES_MAX: usize = 4096;
/// Further labels that are not known to be real go to `screening`, and if they are not, get a decoy from memory.
const SEARCHES_PER_SECOND_MAX: u32 = 200;
const NODE_PATIENCE: Duration = Duration::from_millis(400);
const CELL_PATIENCE: Duration = Duration::from_millis(1500);

pub struct NameSettings {
    /// In lower case, with no dot at its end.
    pub zone: String,
    /// Where clients reach this node's SQL. The port is the same on all nodes.
    pub sql: SocketAddr,
}

/// The first part of a database's host name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label([u8; 16]);

impl Label {
    /// The salt is the one random thing that a tenant keeps for life, whatever becomes of its
    /// passwords, its cell and the cluster's secret.
    pub fn of(record: &TenantRecord) -> Label {
        let identity = format!("label {} {}", record.login_id(), record.name);
        Label::cut_from(sign(record.verifier.salt(), identity.as_bytes()))
    }

    /// Text that no tenant can have still makes a label, so that it gets a decoy.
    fn read(text: &[u8]) -> Label {
        let digits = str::from_utf8(text).ok().filter(|it| it.len() == 32 && !it.starts_with('+'));
        match digits.and_then(|digits| u128::from_str_radix(digits, 16).ok()) {
            Some(number) => Label(number.to_be_bytes()),
            None => Label::cut_from(hash(&text.to_ascii_lowercase())),
        }
    }

    fn cut_from(digest: [u8; 32]) -> Label {
        Label(*digest.first_chunk().expect("a digest is longer than a label"))
    }

    /// Outsiders know no node's id, so they cannot work out which decoy a label would get.
    fn affinity(self, node: NodeId) -> [u8; 32] {
        hash(&[&self.0[..], &node.0.to_be_bytes()].concat())
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex(&self.0))
    }
}

/// What a node that can serve says of itself and of one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Candidacy {
    address: IpAddr,
    role: Role,
}

/// Later ones make better answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Role {
    /// It is held slow or has just restarted, so it should not be elected.
    Slow,
    Other,
    /// Its gateway asks its own replica first, which is then elected if the group has no leader.
    AsksItselfFirst,
    Leader {
        term: u64,
    },
}

/// What a node that can serve says of a split tenant.
#[derive(Debug, Serialize, Deserialize)]
pub struct Candidacies {
    endpoint: Endpoint,
    is_slow: bool,
    /// For each partition that it was asked about.
    roles: Vec<(PartitionId, Role)>,
}

/// One cell's answer for a label.
#[derive(Debug, Serialize, Deserialize)]
pub struct Endpoints {
    /// Never empty.
    all: Vec<Endpoint>,
    /// For a decoy, its affinity to the label.
    decoy: Option<[u8; 32]>,
}

/// What a resolver is told.
#[derive(Clone, Copy, Debug)]
pub struct NameAnswer {
    pub address: IpAddr,
    /// Zero if the next connection should go elsewhere. A pool opens all of its own at once.
    pub lifetime: Duration,
}

/// Locked during a lookup, so that all who want the same label share one.
type CachedAnswer = Arc<tokio::sync::Mutex<Option<(Moment, Vec<Endpoint>)>>>;

pub struct Names {
    agent: Arc<Agent>,
    settings: NameSettings,
    is_withdrawn: AtomicBool,
    cache: Mutex<Cache>,
    screening: Screening,
}

#[derive(Default)]
struct Cache {
    answers: BTreeMap<Label, CachedAnswer>,
    /// Where the tenants of other cells were last found.
    foreign: BTreeMap<Label, CellId>,
    /// Of the nodes that answered when they were last asked.
    addresses: BTreeMap<NodeId, IpAddr>,
    /// When this node was last offered as the answer for each partition.
    named_at: BTreeMap<PartitionId, Moment>,
    offered_at: Option<Moment>,
    /// The node that the next answer is to name, and when that was asked for.
    steered: BTreeMap<Label, (NodeId, Moment)>,
    searches_paid_until: Moment,
}

impl Cache {
    fn take_steered(&mut self, label: Label, now: Moment) -> Option<IpAddr> {
        let (node, _) = self.steered.remove(&label).filter(|it| now - it.1 < STEERING_LIFETIME)?;
        self.addresses.get(&node).copied()
    }

    fn admits_search(&mut self, now: Moment) -> bool {
        let second = Duration::from_secs(1);
        let paid_until = self.searches_paid_until.max(now) + second / SEARCHES_PER_SECOND_MAX;
        let is_admitted = paid_until <= now + second;
        if is_admitted {
            self.searches_paid_until = paid_until;
        }
        is_admitted
    }
}

impl Names {
    pub(crate) fn new(agent: Arc<Agent>, settings: NameSettings) -> Names {
        Names {
            agent,
            settings,
            is_withdrawn: false.into(),
            cache: Mutex::default(),
            screening: Screening::new(),
        }
    }

    /// The `host:port` of a tenant's URL.
    pub(crate) fn authority(&self, record: &TenantRecord, suffix: &str) -> String {
        let NameSettings { zone, sql } = &self.settings;
        format!("{}{suffix}.{zone}:{}", Label::of(record), sql.port())
    }

    /// Takes this node out of all answers, because it is about to stop.
    pub fn withdraw(&self) {
        self.is_withdrawn.store(true, Ordering::Relaxed);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Ordering::Relaxed)
    }

    /// False while this node is cut off from all its peers, or is in no cluster yet.
    pub fn can_answer(&self) -> bool {
        let network = self.agent.cluster.network();
        let (linked, mirror) = (network.linked_ids(), self.agent.mirror.read());
        let is_company = |node: &NodeId| *node != network.me() && mirror.members.contains_key(node);
        mirror.members.len() == 1 || linked.iter().any(is_company)
    }

    /// Whether the database's name leads to this node, or to one that would serve it no better.
    /// It sends no message.
    pub fn leads_here(&self, database: &str) -> bool {
        let (cluster, me) = (&self.agent.cluster, self.agent.cluster.network().me());
        self.agent.mirror.tenant(database).filter(|_| !self.is_withdrawn()).is_some_and(|record| {
            record.serving().any(|it| {
                cluster.leader(it.id).is_some()
                    || cluster.asks_itself_first(it.id) && it.holders().any(|node| node == me)
            })
        })
    }

    /// A node otherwise learns that its successor leads only from a statement, and a session may send none.
    pub async fn review_routes(&self, database: &str) {
        let Some(record) = self.agent.mirror.tenant(database) else { return };
        for partition in Vec::from_iter(record.serving().map(|it| it.id)) {
            self.agent.cluster.review_route(partition).await;
        }
    }

    /// Whether the database's name may lead to several nodes.
    pub fn is_spread(&self, database: &str) -> bool {
        self.agent.mirror.tenant(database).is_some_and(|record| record.is_split())
    }

    /// How many of a split database's sessions this node should now pass on to its other leaders.
    pub async fn surplus(&self, database: &str) -> u32 {
        let Some(record) = self.agent.mirror.tenant(database) else { return 0 };
        let found = self.resolve_here(Label::of(&record)).await;
        found.map_or(0, |found| spread::surplus(&found.all, self.settings.sql.ip()))
    }

    /// Has each name server of the cell name `node` in its next answer, for a session that is being retired.
    /// Any of them may be asked, and by any client, so this only makes it likely that the session arrives there.
    pub fn steer(&self, database: &str, node: NodeId) {
        let Some(record) = self.agent.mirror.tenant(database) else { return };
        let label = Label::of(&record);
        for server in self.agent.mates() {
            let agent = self.agent.clone();
            self.agent.cluster.env().spawn(async move {
                let cell_rpc = CellRequest::Steer(label, node);
                _ = agent.send_errand::<()>(&server, &cell_rpc, NODE_PATIENCE).await;
            });
        }
    }

    pub(crate) fn expect(&self, label: Label, node: NodeId) {
        let now = self.agent.cluster.env().now();
        insert_bounded(&mut self.cache.lock().steered, ANSWERS_MAX, label, (node, now));
    }

    /// Whether the autopilot is taking leaders off this node.
    pub fn is_slow(&self) -> bool {
        self.agent.is_slow(self.agent.cluster.network().me())
    }

    pub fn is_cut_off_from(&self, database: &str) -> bool {
        let replicas = || self.agent.mirror.tenant(database).map(|it| it.home().replicas.clone());
        self.agent.is_cut_off_from(|| replicas().unwrap_or_default())
    }

    /// Whether a client that has just logged in may have found this node by the tenant's name.
    /// `server_name` is the host that it asked for, if it said.
    pub fn may_have_led_here(&self, tenant: &Tenant, server_name: Option<&str>) -> bool {
        let is_in_zone =
            |host: &str| host.split_once('.').is_some_and(|it| it.1 == self.settings.zone);
        let is_recent = |at| self.agent.cluster.env().now() - at < CLIENT_CACHE_MAX;
        let named_at = self.last_named(&tenant.name, tenant.home);
        server_name.is_none_or(is_in_zone)
            && (named_at.is_some_and(|at| is_recent(at) || self.leads_here(&tenant.name))
                || server_name.is_some_and(|it| Host::split_name(it).1 == Host::Spare))
    }

    /// When this node was last offered as the answer for a tenant.
    pub fn last_named(&self, database: &str, home: PartitionId) -> Option<Moment> {
        let (record, cache) = (self.agent.mirror.tenant(database), self.cache.lock());
        let partitions = record.iter().flat_map(|it| &it.partitions).map(|it| it.id);
        partitions.chain([home]).filter_map(|it| cache.named_at.get(&it).copied()).max()
    }

    /// The same for any name at all.
    pub fn last_offered(&self) -> Option<Moment> {
        self.cache.lock().offered_at
    }

    /// `None` if this node cannot tell, and another name server should be asked.
    /// An address counts as given out only if it `is_wanted`, since clients ask for both families.
    pub async fn resolve(
        &self,
        text: &[u8],
        is_wanted: impl Fn(IpAddr) -> bool,
    ) -> Option<NameAnswer> {
        let (label, host) = Host::split(text);
        let label = Label::read(label);
        let answer =
            self.resolve_label(label, host, |it| host != Host::Spare && is_wanted(it)).await?;
        Some(match host {
            Host::Spare => {
                NameAnswer { address: self.spare(label, answer.address).await, ..answer }
            }
            _ => answer,
        })
    }

    /// A node other than the one at `address`, and in another zone if that is known.
    async fn spare(&self, label: Label, address: IpAddr) -> IpAddr {
        let (mut nodes, now) = (self.decoy_order(label), self.agent.cluster.env().now());
        let known = |node: &NodeInfo| self.cache.lock().addresses.get(&node.id).copied();
        let zone = nodes.iter().find(|it| known(it) == Some(address)).map(|it| it.zone.clone());
        nodes.retain(|it| known(it) != Some(address));
        nodes.sort_by_key(|it| Some(&it.zone) == zone.as_ref());
        nodes.truncate(REPLICAS);
        if self.cache.lock().admits_search(now) {
            self.poll(&nodes, None).await;
        }
        nodes.iter().filter_map(known).find(|&it| it != address).unwrap_or(address)
    }

    async fn resolve_label(
        &self,
        label: Label,
        host: Host,
        is_wanted: impl Fn(IpAddr) -> bool,
    ) -> Option<NameAnswer> {
        if !self.can_answer() {
            return None;
        }
        let env = self.agent.cluster.env();
        let is_here = self.agent.mirror.labelled(label).is_some();
        let is_real = is_here || self.cache.lock().foreign.contains_key(&label);
        if !is_real && self.withholds_decoy(label) {
            return None;
        }
        if !is_real && !self.cache.lock().admits_search(env.now()) {
            let Some(cell) = self.screening.cell_of(label, &self.agent).await else {
                let address = self.remembered_decoy(label);
                return Some(NameAnswer { address, lifetime: NAME_LIFETIME });
            };
            insert_bounded(&mut self.cache.lock().foreign, FOREIGN_LABELS_MAX, label, cell);
        }
        let cached = {
            let mut cache = self.cache.lock();
            if cache.answers.len() >= ANSWERS_MAX {
                cache.answers.clear();
            }
            cache.answers.entry(label).or_default().clone()
        };
        let mut cached = cached.lock().await;
        if cached.as_ref().is_none_or(|(at, _)| env.now() - *at >= ANSWER_LIFETIME) {
            let found = if is_here {
                self.resolve_here(label).await.ok()
            } else {
                self.search(label).await
            };
            *cached = Some((env.now(), found.map(|found| found.all).unwrap_or_default()));
        }
        let (_, endpoints) = cached.as_mut()?;
        if let [Endpoint { address, .. }] = endpoints[..] {
            return Some(NameAnswer { address, lifetime: NAME_LIFETIME });
        }
        let is_counted = endpoints.iter().any(|it| is_wanted(it.address));
        let steered =
            is_counted.then(|| self.cache.lock().take_steered(label, env.now())).flatten();
        let chosen = match endpoints.iter().position(|it| Some(it.address) == steered) {
            Some(place) => &mut endpoints[place],
            None => spread::emptiest(host.share_of(endpoints), env.random_u64())?,
        };
        chosen.sessions += u32::from(is_wanted(chosen.address));
        Some(NameAnswer { address: chosen.address, lifetime: Duration::ZERO })
    }

    async fn search(&self, label: Label) -> Option<Endpoints> {
        let ask = async |cell| {
            let found = self
                .agent
                .ask_cell::<Endpoints>(cell, &CellRequest::Endpoints(label), CELL_PATIENCE)
                .await;
            (cell, found.ok())
        };
        let last_cell = self.cache.lock().foreign.get(&label).copied();
        if let Some(cell) = last_cell {
            match ask(cell).await.1 {
                Some(found) if found.decoy.is_none() => return Some(found),
                _ => drop(self.cache.lock().foreign.remove(&label)),
            }
        }
        let mut answers: FuturesUnordered<_> = self.agent.cells().into_iter().map(&ask).collect();
        let mut decoys = Vec::new();
        while let Some((cell, answer)) = answers.next().await {
            if answer.as_ref().is_some_and(|found| found.decoy.is_none()) {
                insert_bounded(&mut self.cache.lock().foreign, FOREIGN_LABELS_MAX, label, cell);
                return answer;
            }
            decoys.extend(answer);
        }
        decoys.into_iter().max_by_key(|found| found.decoy)
    }

    pub(crate) async fn resolve_here(&self, label: Label) -> Result<Endpoints> {
        self.can_answer().then_some(()).ok_or_else(beyond_reach)?;
        if self.agent.mirror.labelled(label).is_none() {
            // It may be new, and a pool that is given a decoy may keep its connections there for hours.
            self.agent.mirror.catch_up_if_behind(NODE_PATIENCE).await;
        }
        let Some(record) = self.agent.mirror.labelled(label) else {
            return Ok(self.decoy(label).await);
        };
        let all = if record.is_split() {
            self.find_leaders(&record).await?
        } else {
            Vec::from_iter(self.find_home(&record).await?)
        };
        if all.is_empty() {
            return Ok(Endpoints { decoy: None, ..self.decoy(label).await });
        }
        Ok(Endpoints { all, decoy: None })
    }

    async fn find_home(&self, record: &TenantRecord) -> Result<Option<Endpoint>> {
        let home = record.home();
        let candidates = self.poll(&self.reachable(record, home.holders()), Some(home.id)).await;
        self.check_reach(home, candidates.len())?;
        let best = self.choose(home.id, candidates.iter().map(|(node, it)| (node, it.role, it)));
        Ok(best.map(|it| Endpoint { address: it.address, sessions: 0 }))
    }

    /// One message to each node that holds any of its partitions.
    async fn find_leaders(&self, record: &TenantRecord) -> Result<Vec<Endpoint>> {
        let holders = BTreeSet::from_iter(record.serving().flat_map(PartitionRecord::holders));
        let ask = async |node: NodeInfo| {
            let held = record.serving().filter(|it| it.holders().any(|id| id == node.id));
            let cell_rpc =
                CellRequest::Candidacies(record.home().id, held.map(|it| it.id).collect());
            let answer = self.agent.send_errand::<Candidacies>(&node, &cell_rpc, NODE_PATIENCE);
            let answer = answer.await.ok()?;
            Some((node.id, (node, answer)))
        };
        let answers = join_all(self.reachable(record, holders).into_iter().map(&ask)).await;
        let answers = BTreeMap::from_iter(answers.into_iter().flatten());
        for (&id, (_, answer)) in &answers {
            insert_bounded(
                &mut self.cache.lock().addresses,
                ADDRESSES_MAX,
                id,
                answer.endpoint.address,
            );
        }
        let home = record.home();
        self.check_reach(home, home.holders().filter(|it| answers.contains_key(it)).count())?;
        let leaders = record.serving().filter_map(|partition| {
            let candidates = partition.holders().filter_map(|id| {
                let (node, answer) = answers.get(&id)?;
                Some((node, answer.roles.iter().find(|it| it.0 == partition.id)?.1, id))
            });
            self.choose(partition.id, candidates)
        });
        let mut leaders = BTreeSet::from_iter(leaders);
        let is_fit = |id: &NodeId| {
            let is_draining =
                self.agent.mirror.read().members.get(id).is_some_and(|it| it.draining);
            !answers[id].1.is_slow && !is_draining
        };
        if leaders.iter().any(is_fit) {
            leaders.retain(is_fit);
        }
        Ok(leaders.iter().map(|id| answers[id].1.endpoint).collect())
    }

    fn reachable(
        &self,
        record: &TenantRecord,
        ids: impl IntoIterator<Item = NodeId>,
    ) -> Vec<NodeInfo> {
        let mates = self.agent.mates();
        let find = |id| mates.iter().chain(record.visitors()).find(|node| node.id == id);
        ids.into_iter().filter_map(find).cloned().collect()
    }

    fn check_reach(&self, home: &PartitionRecord, answered: usize) -> Result<()> {
        let is_beyond = answered * 2 <= home.replicas.len() && self.agent.is_in_minority();
        if is_beyond { Err(beyond_reach()) } else { Ok(()) }
    }

    /// The candidate that leads the partition, or that will once a client wakes it.
    fn choose<'a, T>(
        &self,
        partition: PartitionId,
        candidates: impl Iterator<Item = (&'a NodeInfo, Role, T)>,
    ) -> Option<T> {
        // Of equals this takes the first, as a gateway would.
        let (node, role, best) = candidates.min_by_key(|it| Reverse(it.1))?;
        if role == Role::Other {
            let (agent, node) = (self.agent.clone(), node.clone());
            self.agent.cluster.env().spawn(async move {
                let cell_rpc = CellRequest::ExpectClients(partition);
                _ = agent.send_errand::<()>(&node, &cell_rpc, NODE_PATIENCE).await;
            });
        }
        Some(best)
    }

    pub(crate) fn candidacy(&self, partition: Option<PartitionId>) -> Result<Candidacy> {
        self.stand_as_candidate()?;
        let role = partition.map_or(Role::Other, |partition| self.offer(partition));
        Ok(Candidacy { address: self.settings.sql.ip(), role })
    }

    pub(crate) fn candidacies(
        &self,
        home: PartitionId,
        partitions: Vec<PartitionId>,
    ) -> Result<Candidacies> {
        self.stand_as_candidate()?;
        let sessions = self.agent.connections.sessions_by_name(home);
        Ok(Candidacies {
            endpoint: Endpoint { address: self.settings.sql.ip(), sessions },
            is_slow: self.is_slow(),
            roles: partitions.into_iter().map(|it| (it, self.offer(it))).collect(),
        })
    }

    fn offer(&self, partition: PartitionId) -> Role {
        let cluster = &self.agent.cluster;
        let role = match cluster.leader(partition) {
            Some(leader) => Role::Leader { term: leader.term() },
            None if self.is_slow() || cluster.is_cold() => Role::Slow,
            None if cluster.asks_itself_first(partition) => Role::AsksItselfFirst,
            None => Role::Other,
        };
        if role != Role::Other {
            self.note_named(partition);
        }
        role
    }

    /// The partition has no leader, and its name now leads here.
    pub(crate) fn expect_clients(&self, partition: PartitionId) {
        self.agent.cluster.ask_itself_first(partition);
        self.note_named(partition);
    }

    fn note_named(&self, partition: PartitionId) {
        let now = self.agent.cluster.env().now();
        insert_bounded(&mut self.cache.lock().named_at, NAMED_PARTITIONS_MAX, partition, now);
    }

    fn stand_as_candidate(&self) -> Result<()> {
        if !self.can_answer() || self.is_withdrawn() {
            return Err(Error::Unavailable("the node is cut off, or stopping".into()));
        }
        self.cache.lock().offered_at = Some(self.agent.cluster.env().now());
        Ok(())
    }

    /// Those of `nodes` that answer, in the same order. Once most have, a leader among them, the rest are not waited for.
    async fn poll(
        &self,
        nodes: &[NodeInfo],
        partition: Option<PartitionId>,
    ) -> Vec<(NodeInfo, Candidacy)> {
        let cell_rpc = CellRequest::Candidacy(partition);
        let (mut answers, mut candidates) = (FuturesUnordered::new(), Vec::new());
        for node in nodes {
            let answer = self.agent.send_errand::<Candidacy>(node, &cell_rpc, NODE_PATIENCE);
            answers.push(async move { (node, answer.await) });
        }
        while let Some((node, answer)) = answers.next().await {
            let addresses = &mut self.cache.lock().addresses;
            addresses.remove(&node.id);
            if let Ok(candidacy) = answer {
                insert_bounded(addresses, ADDRESSES_MAX, node.id, candidacy.address);
                candidates.push((node.clone(), candidacy));
            }
            let has_leader =
                candidates.iter().any(|(_, it)| matches!(it.role, Role::Leader { .. }));
            if has_leader && 2 * candidates.len() > nodes.len() {
                break;
            }
        }
        candidates.sort_by_key(|(node, _)| nodes.iter().position(|it| it.id == node.id));
        candidates
    }

    async fn decoy(&self, label: Label) -> Endpoints {
        let mut nodes = self.decoy_order(label);
        nodes.truncate(REPLICAS);
        let (node, address) = match self.poll(&nodes, None).await.first() {
            Some((node, candidacy)) => (node.id, candidacy.address),
            None => (self.agent.cluster.network().me(), self.settings.sql.ip()),
        };
        Endpoints {
            all: vec![Endpoint { address, sessions: 0 }],
            decoy: Some(label.affinity(node)),
        }
    }

    /// In a minority, real names fail if their replicas are out of reach. So must others, or that
    /// would show which are real.
    fn withholds_decoy(&self, label: Label) -> bool {
        self.agent.is_in_minority() && {
            let mut members = Vec::from_iter(self.agent.mirror.read().members.keys().copied());
            members.sort_by_cached_key(|&node| Reverse(label.affinity(node)));
            members.truncate(REPLICAS);
            self.agent.misses_most_of(&members)
        }
    }

    fn remembered_decoy(&self, label: Label) -> IpAddr {
        let (nodes, cache) = (self.decoy_order(label), self.cache.lock());
        let address = nodes.iter().find_map(|node| cache.addresses.get(&node.id).copied());
        address.unwrap_or(self.settings.sql.ip())
    }

    /// A drained node leads nothing, so its address would give a decoy away.
    fn decoy_order(&self, label: Label) -> Vec<NodeInfo> {
        let (mut nodes, mirror) = (self.agent.mates(), self.agent.mirror.read());
        nodes.retain(|node| mirror.members.get(&node.id).is_some_and(|member| !member.draining));
        drop(mirror);
        nodes.sort_by_cached_key(|node| Reverse(label.affinity(node.id)));
        nodes
    }
}

fn beyond_reach() -> Error {
    Error::Unavailable("the database may be beyond a network partition".into())
}

/// The keys are random, so the first is as good to lose as any.
fn insert_bounded<K: Ord, V>(map: &mut BTreeMap<K, V>, len_max: usize, key: K, value: V) {
    if map.len() >= len_max {
        map.pop_first();
    }
    map.insert(key, value);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_allowed_a_fixed_number_of_searches_each_second() {
        let mut cache = Cache::default();
        let mut admitted = |seconds| {
            let now = Moment(Duration::from_secs(seconds));
            (0..10_000).filter(|_| cache.admits_search(now)).count() as u32
        };
        assert_eq!([5, 5, 6].map(&mut admitted), [1, 0, 1].map(|it| it * SEARCHES_PER_SECOND_MAX));
    }
}
