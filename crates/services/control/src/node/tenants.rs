//! Finding a tenant by name, for gateways. It works while any directory is down (R12).
//!
//! This cell's tenants are in the mirror. Another cell's is searched for at each login, and the
//! sighting is kept. While its sessions are busy they have it renewed, and do not wait for that. One
//! that has been idle waits a moment, or it could use a password that was retired long ago.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_coordinator::Coordinator;
use rookery_layout::{Account, PartitionId, TenantId};
use rookery_runtime::{CellId, Moment, NodeId, NodeInfo};

use crate::api::{AddressRange, DatabaseEvent, RetirePolicy};
use crate::calls::CHANGE_PATIENCE;
use crate::cells::Sighting;
use crate::directory::rewinding_name;
use crate::node::agent::Agent;
use crate::node::whose::Whose;
use crate::record::LoginKey;
use crate::record::TenantRecord;
use crate::revocations::Withdrawer;
use crate::{Error, Result};

/// Long enough for the directory to elect a new leader.
const DIRECTORY_PATIENCE: Duration = Duration::from_secs(5);
const SIGHTINGS_MAX: usize = 16_384;
const DROPPED_MAX: usize = 4096;
/// A change to another cell's tenant reaches its busy sessions about this soon.
const SIGHTING_LIFETIME: Duration = Duration::from_secs(1);
const RENEWAL_PATIENCE: Duration = Duration::from_millis(500);
/// How often a session looks whether there is a newer sighting.
const GLANCE_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenant {
    pub name: String,
    pub account: Account,
    pub home: PartitionId,
    /// Where to look for each partition. Only hints.
    pub replicas: BTreeMap<PartitionId, Vec<NodeId>>,
    pub user: String,
    pub login: LoginKey,
    /// One for each valid password, all with one salt, as PostgreSQL writes them:
    /// `SCRAM-SHA-256$iterations:salt$stored_key:server_key`.
    pub verifiers: Vec<String>,
    pub is_suspended: bool,
    pub retire_policy: RetirePolicy,
    /// Unless it takes logins from anywhere.
    pub allowed_addresses: Option<Arc<[AddressRange]>>,
}

impl Tenant {
    pub fn admits(&self, address: std::net::IpAddr) -> bool {
        self.allowed_addresses.as_ref().is_none_or(|all| all.iter().any(|it| it.contains(address)))
    }
}

/// How long what a session knows of its tenant is good for.
#[derive(Clone, Copy)]
pub struct Edition {
    id: TenantId,
    generation: u64,
    /// Only for a tenant of another cell.
    until: Option<Moment>,
}

pub struct Tenants {
    agent: Arc<Agent>,
    coordinator: Arc<Coordinator>,
    abroad: Mutex<RemoteTenants>,
    /// Those whose suspension is being reviewed.
    reviewed: Mutex<BTreeSet<TenantId>>,
}

/// What this node has used of other cells.
#[derive(Default)]
struct RemoteTenants {
    sightings: BTreeMap<String, (Moment, Arc<Sighting>)>,
    sighted: Whose,
    renewing: BTreeSet<TenantId>,
    /// Each with the name under which it was missed. It may be found again, or under another.
    dropped: BTreeMap<TenantId, String>,
}

impl Tenants {
    pub(crate) fn new(agent: Arc<Agent>, coordinator: Arc<Coordinator>) -> Tenants {
        Tenants { agent, coordinator, abroad: Mutex::default(), reviewed: Mutex::default() }
    }

    pub fn log(&self, login: LoginKey, event: &DatabaseEvent) {
        self.agent.machine.log_for_database(login, event);
    }

    /// The tenant called `name`, if `user` is its owner, or may be one of its roles. Only a miss asks a directory.
    pub async fn lookup(self: &Arc<Self>, name: &str, user: &str) -> Result<Option<Tenant>> {
        match self.find(name, user).await {
            Err(error) => Err(self.agent.with_blockers(error).await),
            found => found,
        }
    }

    async fn find(self: &Arc<Self>, name: &str, user: &str) -> Result<Option<Tenant>> {
        self.agent.mirror.await_checked(DIRECTORY_PATIENCE).await?;
        self.agent.await_missed_news().await;
        self.agent.refuse_if_expelled()?;
        let is_role = !rookery_backend::logins::is_owners_name(user);
        let is_theirs = |tenant: &Tenant| tenant.user == user || is_role;
        let mirrored = || self.mirrored(name).filter(is_theirs);
        if let Some(tenant) = mirrored() {
            return Ok(Some(tenant));
        }
        if self.agent.is_alone() {
            // Even if the directory is down, a peer's mirror may have supplied the tenant meanwhile.
            let caught_up = self.agent.mirror.catch_up(DIRECTORY_PATIENCE).await;
            if self.agent.is_alone() {
                return mirrored().map_or(caught_up.map(|()| None), |tenant| Ok(Some(tenant)));
            }
        }
        let id = user.strip_prefix('t').and_then(|id| id.parse().ok()).map(TenantId);
        let search = Box::pin(self.search(name, id, DIRECTORY_PATIENCE));
        let abroad = self.sighting(name).filter(|(_, seen)| Some(seen.cell) != self.agent.cell());
        let abroad = abroad.and_then(|(_, seen)| self.describe_sighted(&seen));
        let seen = match abroad.filter(|it| self.is_cut_off_from(it, it.home)) {
            Some(known) => {
                // It may only have moved on, to nodes that answer and take longer to find.
                self.renew(known.name, known.account.tenant);
                let cut_off = |_| Error::Unavailable("this node is cut off; connect again".into());
                self.agent
                    .cluster
                    .env()
                    .timeout(RENEWAL_PATIENCE, search)
                    .await
                    .map_err(cut_off)??
            }
            None => search.await?,
        };
        Ok(seen.and_then(|seen| self.describe_sighted(&seen)).filter(is_theirs))
    }

    /// The tenant as this node last heard of it.
    pub fn get(&self, name: &str) -> Option<Tenant> {
        let sighted = || self.sighting(name).and_then(|(_, it)| self.describe_sighted(&it));
        self.mirrored(name).or_else(sighted)
    }

    /// Where to look for a partition. If its tenant is in another cell, a later call may know better.
    pub(crate) fn holders_of(self: &Arc<Self>, partition: PartitionId) -> Vec<NodeId> {
        let migrant = self.agent.mirror.read().migrants.get(partition);
        let Some((name, id)) = migrant.or_else(|| self.abroad.lock().sighted.get(partition)) else {
            return self.agent.mirror.holders_of(partition);
        };
        let tenant = self.mirrored(&name).or_else(|| self.last_sighted(&name, id));
        tenant
            .and_then(|mut it| it.replicas.remove(&partition))
            .unwrap_or_else(|| self.agent.mirror.holders_of(partition))
    }

    /// It has the sighting renewed if that is old.
    fn last_sighted(self: &Arc<Self>, name: &str, id: TenantId) -> Option<Tenant> {
        let now = self.agent.cluster.env().now();
        let seen = self.sighting(name).filter(|(_, seen)| seen.record.id == id);
        let is_dropped = || self.abroad.lock().dropped.get(&id).is_some_and(|it| it == name);
        if seen.as_ref().is_none_or(|(at, _)| now - *at >= SIGHTING_LIFETIME) && !is_dropped() {
            self.renew(name.into(), id);
        }
        self.describe_sighted(&seen?.1)
    }

    /// For a tenant of this cell, it costs a few atomic loads and a look at the clock.
    pub fn is_current(&self, edition: Edition) -> bool {
        edition.generation == self.agent.mirror.generation_of(edition.id)
            && !self.agent.may_have_missed_news()
            && edition.until.is_none_or(|until| self.agent.cluster.env().now() < until)
    }

    /// For a session whose `edition` is no longer current, before it follows its tenant.
    pub async fn await_news(&self, known: &Tenant, edition: Option<Edition>) {
        self.agent.await_missed_news().await;
        let env = self.agent.cluster.env();
        let is_old = |at: Moment| env.now() - at >= SIGHTING_LIFETIME * 2;
        let was_busy = edition.and_then(|it| it.until).is_some_and(|until| !is_old(until));
        let is_here = self.agent.is_alone() || self.agent.mirror.tenant(&known.name).is_some();
        if !was_busy && !is_here && self.sighting(&known.name).is_none_or(|(at, _)| is_old(at)) {
            let search = self.search(&known.name, Some(known.account.tenant), Duration::ZERO);
            _ = env.timeout(RENEWAL_PATIENCE, Box::pin(search)).await;
        }
    }

    /// What has become of a session's tenant. `None` if it has been dropped.
    pub fn follow(self: &Arc<Self>, known: &Tenant) -> Option<(Tenant, Edition)> {
        let id = known.account.tenant;
        let generation = self.agent.mirror.generation_of(id);
        let is_dropped = || self.abroad.lock().dropped.get(&id) == Some(&known.name);
        if let Some(tenant) = self.mirrored(&known.name).filter(|it| it.account.tenant == id) {
            return Some((tenant, Edition { id, generation, until: None }));
        } else if self.agent.is_alone() || is_dropped() {
            return None;
        }
        let now = self.agent.cluster.env().now();
        let tenant = self.last_sighted(&known.name, id);
        Some((
            tenant.unwrap_or_else(|| known.clone()),
            Edition { id, generation, until: Some(now + GLANCE_PAUSE) },
        ))
    }

    /// Waits until a login may have ended, and returns the tenants that are suspended. It is for one caller.
    pub async fn await_loss_of_logins(&self) -> BTreeSet<TenantId> {
        self.agent.mirror.await_loss_of_logins().await;
        self.agent.mirror.read().suspended.clone()
    }

    /// For a tenant that is suspended, or bars an address, by a partition's word and not by the mirror's. The partition
    /// may be the one that is behind, if a call to lift that failed halfway, or a rewind was called off.
    pub fn review_revocations(self: &Arc<Self>, name: &str) {
        let sighted = || self.sighting(name).map(|(_, seen)| Arc::new(seen.record.clone()));
        let record = self.agent.mirror.tenant(name).or_else(sighted);
        let Some(record) = record.filter(|it| self.reviewed.lock().insert(it.id)) else { return };
        let tenants = self.clone();
        self.agent.cluster.env().spawn(async move {
            let Tenants { agent, coordinator, reviewed, .. } = &*tenants;
            let withdrawer = Withdrawer { agent, coordinator };
            if let Ok(present) = withdrawer.ask_root(&record).await
                && tenants.keeps_its_place(&record).await == Ok(true)
            {
                _ = withdrawer.spread(&record, present).await;
            }
            reviewed.lock().remove(&record.id);
        });
    }

    /// WITHDRAW-3. A rewind that ends between the two looks is seen by the second.
    async fn keeps_its_place(&self, record: &TenantRecord) -> Result<bool> {
        let rewind = self.search(&rewinding_name(&record.name), None, CHANGE_PATIENCE).await?;
        // No tenant has this id, so only a mirror that has caught up answers.
        let holder = self.search(&record.name, Some(TenantId(0)), CHANGE_PATIENCE).await?;
        Ok(rewind.is_none_or(|it| !it.record.has_chore_to_do())
            && holder.is_some_and(|it| it.record.id == record.id))
    }

    /// Whom a partition with these replicas may be waiting for, and what can be done about it.
    pub fn explain_outage(&self, replicas: &[NodeId]) -> String {
        self.agent.explain_outage(replicas)
    }

    /// Whether this node is on the small side of a network partition, and most of the replicas are not.
    pub fn is_cut_off_from(&self, tenant: &Tenant, partition: PartitionId) -> bool {
        self.agent.is_cut_off_from(|| tenant.replicas.get(&partition).cloned().unwrap_or_default())
    }

    /// The nodes of the other cells' tenants that were used last, at most so many.
    pub(crate) fn sighted_nodes(&self, count_max: usize) -> Vec<NodeInfo> {
        let mut sightings = Vec::from_iter(self.abroad.lock().sightings.values().cloned());
        sightings.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
        let (nodes, mut taken) =
            (sightings.iter().flat_map(|(_, seen)| &seen.nodes), BTreeSet::new());
        nodes.filter(|node| taken.insert(node.id)).take(count_max).cloned().collect()
    }

    /// The nodes of this cell that may be running, whether or not this one can reach them.
    pub fn cell_mates(&self) -> Vec<NodeId> {
        self.agent.cell_mates()
    }

    /// For each other cell that `is_wanted`, the nodes through which to reach it.
    pub fn ways_abroad(&self, is_wanted: impl Fn(CellId) -> bool) -> Vec<Vec<NodeInfo>> {
        let cells = self.agent.other_cells().into_iter().filter(|&cell| is_wanted(cell));
        cells.map(|cell| self.agent.ways_into(cell)).collect()
    }

    pub(crate) async fn search(
        &self,
        name: &str,
        id: Option<TenantId>,
        patience: Duration,
    ) -> Result<Option<Arc<Sighting>>> {
        let (began, last_seen) =
            (self.agent.cluster.env().now(), self.sighting(name).map(|(_, seen)| seen));
        let seen = self.agent.search(name, id, last_seen.as_deref(), patience).await?;
        let seen = seen.filter(|it| !it.record.is_dropped()).map(Arc::new);
        let RemoteTenants { sightings, sighted, dropped, .. } = &mut *self.abroad.lock();
        if sightings.get(name).is_some_and(|(at, _)| *at > began) {
            return Ok(seen);
        }
        sightings.remove(name);
        if let Some(seen) = &seen {
            dropped.remove(&seen.record.id);
            sighted.note(&seen.record);
            if sightings.len() >= SIGHTINGS_MAX {
                let mut times = Vec::from_iter(sightings.values().map(|(at, _)| *at));
                let median = *times.select_nth_unstable(SIGHTINGS_MAX / 2).1;
                sightings.retain(|_, (at, _)| *at > median);
            }
            sightings.insert(name.to_owned(), (began, seen.clone()));
        }
        Ok(seen)
    }

    fn renew(self: &Arc<Self>, name: String, id: TenantId) {
        if !self.abroad.lock().renewing.insert(id) {
            return;
        }
        let tenants = self.clone();
        self.agent.cluster.env().spawn(async move {
            let seen = tenants.search(&name, Some(id), Duration::ZERO).await;
            if seen.is_err() {
                tenants.agent.cluster.env().sleep(SIGHTING_LIFETIME).await;
            }
            let RemoteTenants { renewing, dropped, .. } = &mut *tenants.abroad.lock();
            renewing.remove(&id);
            if seen.is_ok_and(|seen| seen.is_none_or(|seen| seen.record.id != id)) {
                if dropped.len() >= DROPPED_MAX {
                    dropped.pop_first();
                }
                dropped.insert(id, name);
            }
        });
    }

    fn sighting(&self, name: &str) -> Option<(Moment, Arc<Sighting>)> {
        self.abroad.lock().sightings.get(name).cloned()
    }

    fn mirrored(&self, name: &str) -> Option<Tenant> {
        self.agent.mirror.tenant(name).and_then(|record| self.describe(&record, record.visitors()))
    }

    fn describe_sighted(&self, seen: &Sighting) -> Option<Tenant> {
        let tenant = self.describe(&seen.record, &seen.nodes)?;
        Some(Tenant { is_suspended: tenant.is_suspended || seen.is_suspended, ..tenant })
    }

    /// `nodes` are those that the tenant may be on, and that may be far. One that is half restored or dropped is not there.
    fn describe(&self, record: &TenantRecord, nodes: &[NodeInfo]) -> Option<Tenant> {
        nodes.iter().for_each(|node| self.agent.cluster.network().introduce(node));
        let verifiers = record.former_passwords().chain([&record.verifier]);
        (!record.is_dropped()).then_some(())?;
        let allowed_addresses =
            self.agent.mirror.read().allowed_addresses.get(&record.login_key()).cloned();
        (!record.is_restoring()).then(|| Tenant {
            name: record.name.to_string(),
            account: record.account(),
            home: record.home().id,
            replicas: record.partitions.iter().map(|it| (it.id, it.holders().collect())).collect(),
            user: record.user(),
            login: record.login_key(),
            verifiers: verifiers.map(ToString::to_string).collect(),
            allowed_addresses,
            retire_policy: self.agent.mirror.retire_policy(record.id),
            is_suspended: self.agent.mirror.read().suspended.contains(&record.id)
                || record.lacks_archived_commits(),
        })
    }
}
