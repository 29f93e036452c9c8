//! Which address a database's host name leads to (R15).
//!
//! A [`Label`] is looked up in the mirror, and the replicas of the tenant's home are asked whether they
//! lead it. That wakes none of them (R8). A label that the mirror lacks is put to a contact of every other
//! cell, so no directory is ever asked (R12). A label that no cell has gets a *decoy*: the live node that
//! wins a rendezvous hash, which is the same whoever is asked. It takes the same steps as a real answer.
//!
//! Each node gives its own address, and only while it can serve. Nothing here has to be right, since
//! any node serves any tenant.

use std::cmp::Reverse;
use std::collections::BTreeMap;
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

use crate::agent::Agent;
use crate::cells::CellRequest;
use crate::placement::REPLICAS;
use crate::record::TenantRecord;
use crate::{Error, Result, Tenant};

/// How long a resolver may keep an answer, which is most of what a failover costs a new connection.
pub const NAME_LIFETIME: Duration = Duration::from_secs(2);
/// Some clients keep it longer all the same: Java's, for 30 seconds.
const CLIENT_CACHE_MAX: Duration = Duration::from_secs(40);
const NAMED_PARTITIONS_MAX: usize = 1 << 17;
/// However often a label is asked for, it is looked up once in this time.
const ANSWER_LIFETIME: Duration = Duration::from_millis(250);
const ANSWERS_MAX: usize = 16_384;
const FOREIGN_LABELS_MAX: usize = 1 << 17;
const ADDRESSES_MAX: usize = 4096;
/// Further labels that are not known to be real get a decoy for which no message is sent.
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
        let identity = format!("label {} {}", record.id, record.name);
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
    /// It is held slow, so it should not be elected.
    Slow,
    Other,
    /// Its gateway asks its own replica first, which is then elected if the group has no leader.
    AsksItselfFirst,
    Leader {
        term: u64,
    },
}

/// One cell's answer for a label.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Resolution {
    address: IpAddr,
    /// For a decoy, its affinity to the label.
    decoy: Option<[u8; 32]>,
}

/// Locked during a lookup, so that all who want the same label share one.
type CachedAnswer = Arc<tokio::sync::Mutex<Option<(Moment, Option<IpAddr>)>>>;

pub struct Names {
    agent: Arc<Agent>,
    settings: NameSettings,
    is_withdrawn: AtomicBool,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    answers: BTreeMap<Label, CachedAnswer>,
    /// Where the tenants of other cells were last found.
    foreign: BTreeMap<Label, CellId>,
    /// Of the nodes that answered when they were last asked.
    addresses: BTreeMap<NodeId, IpAddr>,
    /// When this node was last offered as the answer for each home.
    named_at: BTreeMap<PartitionId, Moment>,
    searches_paid_until: Moment,
}

impl Cache {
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
        Names { agent, settings, is_withdrawn: false.into(), cache: Mutex::default() }
    }

    /// The `host:port` of a tenant's URL.
    pub(crate) fn authority(&self, record: &TenantRecord) -> String {
        format!("{}.{}:{}", Label::of(record), self.settings.zone, self.settings.sql.port())
    }

    /// Takes this node out of all answers, because it is about to stop.
    pub fn withdraw(&self) {
        self.is_withdrawn.store(true, Ordering::Relaxed);
    }

    /// False while this node is cut off from all its peers, is in no cluster yet, or is stopping.
    pub fn can_serve(&self) -> bool {
        let members = self.agent.mirror.read().members.len();
        let has_company = members == 1 || (members > 1 && self.agent.mates().len() > 1);
        has_company && !self.is_withdrawn.load(Ordering::Relaxed)
    }

    /// Whether the database's name leads to this node, or to one that would serve it no better.
    /// It sends no message.
    pub fn leads_here(&self, database: &str) -> bool {
        let (cluster, me) = (&self.agent.cluster, self.agent.cluster.network().me());
        let is_withdrawn = self.is_withdrawn.load(Ordering::Relaxed);
        self.agent.mirror.tenant(database).filter(|_| !is_withdrawn).is_some_and(|record| {
            let home = record.home();
            record.serving().any(|partition| cluster.leader(partition.id).is_some())
                || cluster.asks_itself_first(home.id) && home.holders().any(|node| node == me)
        })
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
        let named_at = self.cache.lock().named_at.get(&tenant.home).copied();
        let is_recent = |at| self.agent.cluster.env().now() - at < CLIENT_CACHE_MAX;
        server_name.is_none_or(is_in_zone)
            && named_at.is_some_and(|at| is_recent(at) || self.leads_here(&tenant.name))
    }

    /// `None` if this node cannot tell, and another name server should be asked.
    pub async fn resolve(&self, label: &[u8]) -> Option<IpAddr> {
        if !self.can_serve() {
            return None;
        }
        let (env, label) = (self.agent.cluster.env(), Label::read(label));
        let is_here = self.agent.mirror.labelled(label).is_some();
        let is_real = is_here || self.cache.lock().foreign.contains_key(&label);
        if !is_real && self.withholds_decoy(label) {
            return None;
        }
        let cached = {
            let mut cache = self.cache.lock();
            if cache.answers.len() >= ANSWERS_MAX {
                cache.answers.clear();
            }
            (is_real || cache.admits_search(env.now()))
                .then(|| cache.answers.entry(label).or_default().clone())
        };
        let Some(cached) = cached else { return Some(self.remembered_decoy(label)) };
        let mut cached = cached.lock().await;
        if cached.is_none_or(|(at, _)| env.now() - at >= ANSWER_LIFETIME) {
            let found = if is_here {
                self.resolve_here(label).await.ok()
            } else {
                self.search(label).await
            };
            *cached = Some((env.now(), found.map(|found| found.address)));
        }
        cached.and_then(|(_, address)| address)
    }

    async fn search(&self, label: Label) -> Option<Resolution> {
        let cell_rpc = CellRequest::Resolve(label);
        let ask = async |cell| {
            (cell, self.agent.ask_cell::<Resolution>(cell, &cell_rpc, CELL_PATIENCE).await.ok())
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
            if answer.is_some_and(|found| found.decoy.is_none()) {
                insert_bounded(&mut self.cache.lock().foreign, FOREIGN_LABELS_MAX, label, cell);
                return answer;
            }
            decoys.extend(answer);
        }
        decoys.into_iter().max_by_key(|found| found.decoy)
    }

    pub(crate) async fn resolve_here(&self, label: Label) -> Result<Resolution> {
        self.check_serving()?;
        let Some(record) = self.agent.mirror.labelled(label) else {
            return Ok(self.decoy(label).await);
        };
        let (home, mates) = (record.home(), self.agent.mates());
        let reachable = |id| mates.iter().chain(record.visitors()).find(|node| node.id == id);
        let holders: Vec<NodeInfo> = home.holders().filter_map(reachable).cloned().collect();
        let candidates = self.poll(&holders, Some(home.id)).await;
        if candidates.len() * 2 <= home.replicas.len() && self.agent.is_in_minority() {
            return Err(beyond_reach());
        }
        // Of equals this takes the first, as a gateway would.
        let Some((node, best)) = candidates.into_iter().min_by_key(|it| Reverse(it.1.role)) else {
            return Ok(Resolution { decoy: None, ..self.decoy(label).await });
        };
        if best.role == Role::Other {
            let (agent, cell_rpc) = (self.agent.clone(), CellRequest::ExpectClients(home.id));
            self.agent.cluster.env().spawn(async move {
                _ = agent.send_errand::<()>(&node, &cell_rpc, NODE_PATIENCE).await;
            });
        }
        Ok(Resolution { address: best.address, decoy: None })
    }

    pub(crate) fn candidacy(&self, partition: Option<PartitionId>) -> Result<Candidacy> {
        self.check_serving()?;
        let cluster = &self.agent.cluster;
        let role = partition.map_or(Role::Other, |partition| match cluster.leader(partition) {
            Some(leader) => Role::Leader { term: leader.term() },
            None if self.agent.is_slow(cluster.network().me()) => Role::Slow,
            None if cluster.asks_itself_first(partition) => Role::AsksItselfFirst,
            None => Role::Other,
        });
        if let Some(partition) = partition.filter(|_| role != Role::Other) {
            self.note_named(partition);
        }
        Ok(Candidacy { address: self.settings.sql.ip(), role })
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

    fn check_serving(&self) -> Result<()> {
        let refusal = || Error::Unavailable("the node is cut off, or stopping".into());
        self.can_serve().then_some(()).ok_or_else(refusal)
    }

    /// Those of `nodes` that answer, in the same order.
    async fn poll(
        &self,
        nodes: &[NodeInfo],
        partition: Option<PartitionId>,
    ) -> Vec<(NodeInfo, Candidacy)> {
        let cell_rpc = CellRequest::Candidacy(partition);
        let ask = |node| self.agent.send_errand::<Candidacy>(node, &cell_rpc, NODE_PATIENCE);
        let answers = join_all(nodes.iter().map(ask)).await;
        let (addresses, mut candidates) = (&mut self.cache.lock().addresses, Vec::new());
        for (node, answer) in nodes.iter().zip(answers) {
            addresses.remove(&node.id);
            if let Ok(candidacy) = answer {
                insert_bounded(addresses, ADDRESSES_MAX, node.id, candidacy.address);
                candidates.push((node.clone(), candidacy));
            }
        }
        candidates
    }

    async fn decoy(&self, label: Label) -> Resolution {
        let mut nodes = self.decoy_order(label);
        nodes.truncate(REPLICAS);
        let (node, address) = match self.poll(&nodes, None).await.first() {
            Some((node, candidacy)) => (node.id, candidacy.address),
            None => (self.agent.cluster.network().me(), self.settings.sql.ip()),
        };
        Resolution { address, decoy: Some(label.affinity(node)) }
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
