//! One node's copy of the directory, which follows the feed and survives restarts.
//!
//! One task waits at the directory for news, so an idle fleet exchanges a message every few
//! seconds. Another fetches changes, and it alone writes here. Whoever needs the present truth
//! asks that task to catch up and then reads the mirror; concurrent askers share one round.
//! While the directory is down, a mirror that is behind copies one that is further on.
//!
//! What is on the disk may be old, with passwords and tokens that have been withdrawn since. So nobody is
//! let in by it until this run has heard from the directory, or else from the mirrors of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLockReadGuard};
use rookery_auth::TokenId;
use rookery_backup::{Branches, Signing};
use rookery_cluster::Cluster;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::{Format, FormatError, Formats};
use rookery_runtime::{CellId, Moment, NodeId};
use tokio::sync::{Notify, mpsc, oneshot};

use crate::api::{AddressRange, RetirePolicy, Totals};
use crate::directory::{self, NEWS_WAIT, Page, Request, Terms};
use crate::names::Label;
use crate::node::agent;
use crate::node::local_state::{Keyspace, LocalState, Writes};
use crate::node::nested_lock::NestedLock;
use crate::record::{
    CUSTOMER_QUOTA_DEFAULT, CellRecord, Change, FleetSettings, LoginKey, Member, Subject,
    Succession, TenantRecord, TokenRecord, Version,
};
use crate::{Error, Machine, Result};

/// Callers that can wait for one round. Further ones wait to get in.
const WAITERS_MAX: usize = 1024;
const FETCH_PATIENCE: Duration = Duration::from_secs(2);
/// The pause between rounds that nobody waits for, so that a burst of changes comes as one page.
const FOLLOW_PAUSE: Duration = Duration::from_millis(50);
/// It is longer in a large cell, so that the directory answers about as many rounds as in a small one.
const FOLLOW_PAUSE_PER_MEMBER: Duration = Duration::from_millis(5);
/// A round that brings so many changes is part of a burst. Then even those who wait share the next.
const BURST_CHANGES: usize = 8;
const BURST_PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);
/// The directory would have answered a request for news by then, if it had any.
const NEWS_TRAVEL_MAX: Duration = Duration::from_millis(20);
/// How long a change to a tenant may stay unflushed. Every few flushes cause a compaction.
const FLUSH_DELAY: Duration = Duration::from_secs(5);
const SURVEY_PAUSE_PER_TENANT: Duration = Duration::from_micros(100);
/// At a former root only the token of `rookery init` can revoke, so no customer pushes these out.
const REVOKED_TOKENS_MAX: usize = 1024;
const TENANT_GENERATIONS: usize = 64;

pub struct Mirror {
    pub terms: Terms,
    cluster: Arc<Cluster>,
    local_state: LocalState,
    owner: Owner,
    state: NestedLock<State>,
    /// The latest first.
    revoked_tokens: Mutex<Vec<TokenRecord>>,
    generation: AtomicU64,
    /// Each is shared by many tenants.
    tenant_generations: [AtomicU64; TENANT_GENERATIONS],
    has_caught_up: AtomicBool,
    is_following: AtomicBool,
    /// Since when it has been waiting at the directory for news, if it is.
    quiet_since: Mutex<Option<Moment>>,
    /// Whether it may still be just what this run found on the disk.
    is_unchecked: AtomicBool,
    waiters: mpsc::Sender<oneshot::Sender<Result<()>>>,
    unflushed: Notify,
    losses_of_logins: Notify,
}

/// The directory as of `cursor`.
#[derive(Default)]
pub struct State {
    /// Those that this cell is responsible for.
    pub tenants: BTreeMap<Arc<str>, Arc<TenantRecord>>,
    /// Those of `tenants` that have been dropped, and are kept.
    dropped: BTreeMap<Arc<str>, Arc<TenantRecord>>,
    /// Those that are arriving, and those that are leaving and no longer among `tenants`.
    pub passages: BTreeMap<Arc<str>, Arc<TenantRecord>>,
    /// Of those that are or were among `passages`.
    pub migrants: super::whose::Whose,
    /// Those of `tenants` on which the steward has begun something.
    pub restless: BTreeMap<Arc<str>, Arc<TenantRecord>>,
    /// The names of `tenants`, if the fleet has a DNS zone.
    labels: BTreeMap<Label, Arc<str>>,
    /// Empty while there is only one.
    pub cells: BTreeMap<CellId, CellRecord>,
    pub members: BTreeMap<NodeId, Member>,
    pub tokens: BTreeMap<TokenId, TokenRecord>,
    /// How many replicas each node may hold. No entry is zero.
    pub load: BTreeMap<NodeId, usize>,
    /// The partitions that this node may hold, each with its tenant.
    pub own: BTreeMap<PartitionId, Arc<TenantRecord>>,
    /// The partitions of the tenants that have several, likewise.
    split: BTreeMap<PartitionId, Arc<TenantRecord>>,
    pub fleet_settings: FleetSettings,
    pub branches: Branches,
    pub signing: Option<Signing>,
    pub succession: Succession,
    pub quotas: BTreeMap<Option<Arc<str>>, Totals>,
    /// Of all cells.
    pub suspended: BTreeSet<TenantId>,
    /// Likewise, and only those that are not the default.
    pub retire_policies: BTreeMap<TenantId, RetirePolicy>,
    /// Likewise.
    pub allowed_addresses: BTreeMap<LoginKey, Arc<[AddressRange]>>,
    cursor: Version,
}

/// Whose a mirror is.
struct Owner {
    node: NodeId,
    machine: Arc<dyn Machine>,
    has_names: bool,
}

impl State {
    pub fn quota_of(&self, customer: Option<&str>) -> Totals {
        let recorded = self.quotas.get(&customer.map(Arc::from)).or(self.quotas.get(&None));
        recorded.copied().unwrap_or(CUSTOMER_QUOTA_DEFAULT)
    }

    fn remove_tenant(&mut self, name: &str) -> Option<Arc<TenantRecord>> {
        self.restless.remove(name);
        self.dropped.remove(name);
        let former = self.passages.remove(name).or(self.tenants.remove(name))?;
        if !self.labels.is_empty() {
            self.labels.remove(&Label::of(&former));
        }
        // The feed has only each name's latest record. So after a rewind, the former state's record under
        // its new name may come first.
        for index in [&mut self.own, &mut self.split] {
            for partition in &former.partitions {
                if index.get(&partition.id).is_some_and(|it| it.name == former.name) {
                    index.remove(&partition.id);
                }
            }
        }
        Some(former)
    }

    /// The one tenant that `change` is about, if it only replaces that one's record.
    fn amended_tenant(&self, change: &Change) -> Option<TenantId> {
        let Change::Tenant(record) = change else { return None };
        self.tenants.get(&record.name).map(|former| former.id).filter(|&id| id == record.id)
    }

    fn own_dropped(&self) -> impl Iterator<Item = PartitionId> {
        let dropped = self.dropped.values().chain(self.departures().filter(|it| it.is_dropped()));
        let partitions = dropped.flat_map(|record| &record.partitions).map(|it| it.id);
        partitions.filter(|id| self.own.contains_key(id))
    }

    fn departures(&self) -> impl Iterator<Item = &Arc<TenantRecord>> {
        self.passages.values().filter(|record| record.leaving_for().is_some())
    }

    /// Returns the record that it replaces, whose replicas are still counted.
    fn insert_tenant(&mut self, record: TenantRecord, owner: &Owner) -> Option<Arc<TenantRecord>> {
        record.holders().for_each(|node| *self.load.entry(node).or_default() += 1);
        // Removed first, so that the key shares its text with the new record.
        let former = self.remove_tenant(&record.name);
        let record = match owner.machine.commons() {
            Some(commons) => commons.share(record),
            None => Arc::new(record),
        };
        let own = record.partitions.iter().filter(|it| it.holders().any(|it| it == owner.node));
        self.own.extend(own.map(|it| (it.id, record.clone())));
        if record.migration.is_some() {
            self.migrants.note(&record);
            self.passages.insert(record.name.clone(), record.clone());
        }
        if record.leaving_for().is_none() {
            self.restless
                .extend(record.is_restless().then(|| (record.name.clone(), record.clone())));
            if record.is_dropped() {
                self.dropped.insert(record.name.clone(), record.clone());
            } else if owner.has_names {
                self.labels.insert(Label::of(&record), record.name.clone());
            }
            if record.partitions.len() > 1 {
                self.split.extend(record.partitions.iter().map(|it| (it.id, record.clone())));
            }
            self.tenants.insert(record.name.clone(), record);
        }
        former
    }

    fn apply(&mut self, change: Change, owner: &Owner) {
        let former = match change {
            Change::Tenant(record) => self.insert_tenant(record, owner),
            Change::Removed { subject: Subject::Tenant(name), .. } => self.remove_tenant(&name),
            Change::Cell(cell) => return drop(self.cells.insert(cell.id, cell)),
            Change::Removed { subject: Subject::Cell(id), .. } => {
                return drop(self.cells.remove(&id));
            }
            Change::Token(record) => return drop(self.tokens.insert(record.hash.id(), record)),
            Change::Removed { subject: Subject::Token { id, .. }, .. } => {
                return drop(self.tokens.remove(&id));
            }
            Change::FleetSettings(fleet_settings) => return self.fleet_settings = fleet_settings,
            Change::Branches(branches) => return self.branches = branches,
            Change::Signing(signing) => return self.signing = Some(signing),
            Change::Succession(succession) => return self.succession = succession,
            Change::Removed {
                subject:
                    Subject::FleetSettings | Subject::Branches | Subject::Succession | Subject::Signing,
                ..
            } => {
                unreachable!("it is only amended")
            }
            Change::Quota { customer, limit } => {
                self.quotas.insert(customer, limit);
                None
            }
            Change::Removed { subject: Subject::Quota(customer), .. } => {
                self.quotas.remove(&customer);
                None
            }
            Change::Suspension(tenant) => {
                self.suspended.insert(tenant);
                None
            }
            Change::Removed { subject: Subject::Suspension(tenant), .. } => {
                self.suspended.remove(&tenant);
                None
            }
            Change::RetirePolicy(tenant, policy) => {
                self.retire_policies.insert(tenant, policy);
                None
            }
            Change::Removed { subject: Subject::RetirePolicy(tenant), .. } => {
                self.retire_policies.remove(&tenant);
                None
            }
            Change::AllowedAddresses(login, ranges) => {
                return drop(self.allowed_addresses.insert(login, ranges));
            }
            Change::Removed { subject: Subject::AllowedAddresses(login), .. } => {
                return drop(self.allowed_addresses.remove(&login));
            }
            Change::Member(member) => return drop(self.members.insert(member.info.id, member)),
            Change::Removed { subject: Subject::Member(id), .. } => {
                return drop(self.members.remove(&id));
            }
        };
        for node in former.iter().flat_map(|record| record.holders()) {
            let load = self.load.get_mut(&node).expect("every holder was counted");
            *load -= 1;
            if *load == 0 {
                self.load.remove(&node);
            }
        }
    }
}

fn generation_place(tenant: TenantId) -> usize {
    tenant.0 as usize % TENANT_GENERATIONS
}

impl Mirror {
    pub fn start(
        cluster: Arc<Cluster>,
        local_state: LocalState,
        machine: Arc<dyn Machine>,
        has_names: bool,
    ) -> rookery_storage::Result<Arc<Mirror>> {
        let cursor = local_state.load(Keyspace::Cursor)?.pop().unwrap_or_default();
        let owner = Owner { node: cluster.network().me(), machine, has_names };
        let mut state = State { cursor, ..State::default() };
        local_state
            .load(Keyspace::Mirror)?
            .into_iter()
            .for_each(|change| state.apply(change, &owner));
        if state.fleet_settings.format <= owner.machine.formats().required {
            cluster.take_up_format(state.fleet_settings.format);
        }
        cluster.refuse_sessions(state.own_dropped().collect());
        if state.fleet_settings.backups.is_some() {
            cluster.hold_logs(true);
        }
        let (waiters, queue) = mpsc::channel(WAITERS_MAX);
        let env = cluster.env().clone();
        let mirror = Arc::new(Mirror {
            terms: Terms::default(),
            revoked_tokens: Mutex::new(
                local_state.load(Keyspace::RevokedTokens)?.pop().unwrap_or_default(),
            ),
            cluster,
            local_state,
            owner,
            state: NestedLock::new(state),
            generation: AtomicU64::new(0),
            tenant_generations: [const { AtomicU64::new(0) }; TENANT_GENERATIONS],
            has_caught_up: AtomicBool::new(false),
            is_following: AtomicBool::new(false),
            quiet_since: Mutex::default(),
            is_unchecked: AtomicBool::new(cursor != Version::default()),
            waiters,
            unflushed: Notify::new(),
            losses_of_logins: Notify::new(),
        });
        env.spawn(mirror.clone().serve_waiters(queue));
        env.spawn(mirror.clone().follow());
        env.spawn(mirror.clone().flush_lazily());
        Ok(mirror)
    }

    /// A caller may read again while it holds this, as looking up a node's name does.
    pub fn read(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
    }

    /// Never one that has been dropped, whatever `name` is.
    pub fn tenant(&self, name: &str) -> Option<Arc<TenantRecord>> {
        self.read().tenants.get(name).filter(|it| !it.is_dropped()).cloned()
    }

    /// The nodes that may hold a partition of a split tenant, beginning with the one that should lead it.
    pub fn holders_of(&self, id: PartitionId) -> Vec<NodeId> {
        let state = self.read();
        let partition = state.split.get(&id).and_then(|record| record.partition(id));
        partition.into_iter().flat_map(|it| it.holders()).collect()
    }

    pub fn labelled(&self, label: Label) -> Option<Arc<TenantRecord>> {
        let state = self.read();
        state.tenants.get(state.labels.get(&label)?).cloned()
    }

    /// Even of a tenant that is leaving, or is dropped.
    pub fn record(&self, name: &str) -> Option<Arc<TenantRecord>> {
        let state = self.read();
        state.tenants.get(name).or(state.passages.get(name)).cloned()
    }

    /// The least time between two passes over every tenant. It shows only in a very large cell.
    pub fn survey_pause(&self) -> Duration {
        SURVEY_PAUSE_PER_TENANT * self.read().tenants.len() as u32
    }

    pub fn departures(&self) -> Vec<Arc<TenantRecord>> {
        self.read().departures().cloned().collect()
    }

    /// Every tenant in order of name, to be gone through without holding up the gateways.
    pub fn tenants(&self) -> Vec<Arc<TenantRecord>> {
        self.read().tenants.values().cloned().collect()
    }

    /// The same without those that have been dropped, which only need their replicas looked after.
    pub fn served(&self) -> Vec<Arc<TenantRecord>> {
        self.read().tenants.values().filter(|it| !it.is_dropped()).cloned().collect()
    }

    /// Of the partitions of split tenants.
    pub fn homes(&self) -> BTreeMap<PartitionId, PartitionId> {
        self.read().split.iter().map(|(&id, record)| (id, record.home().id)).collect()
    }

    pub fn dropped(&self) -> Vec<Arc<TenantRecord>> {
        self.read().dropped.values().cloned().collect()
    }

    /// Everything here and how far it reaches, if that is past `beyond`.
    pub fn copy(&self, beyond: Version) -> Option<(Vec<Change>, Version)> {
        let state = Some(self.read()).filter(|state| state.cursor > beyond)?;
        let members = state.members.values().cloned().map(Change::Member);
        let members = members.chain(state.cells.values().cloned().map(Change::Cell));
        let tenants = state.tenants.values().chain(state.departures());
        let tenants = tenants.map(|record| Change::Tenant((**record).clone()));
        let branches = state.branches.last().map(|_| Change::Branches(state.branches.clone()));
        let fleet_settings =
            [Change::FleetSettings(state.fleet_settings.clone())].into_iter().chain(branches);
        let fleet_settings = fleet_settings.chain(state.signing.clone().map(Change::Signing));
        let succession = Some(state.succession).filter(|it| *it != Succession::default());
        let fleet_settings = fleet_settings.chain(succession.map(Change::Succession));
        let tokens = state.tokens.values().cloned().map(Change::Token);
        let quotas = state.quotas.clone().into_iter();
        let quotas = quotas.map(|(customer, limit)| Change::Quota { customer, limit });
        let limits = quotas.chain(state.suspended.iter().copied().map(Change::Suspension));
        let policies = state.retire_policies.iter().map(|(&id, &it)| Change::RetirePolicy(id, it));
        let addresses = state.allowed_addresses.clone().into_iter();
        let addresses = addresses.map(|(login, ranges)| Change::AllowedAddresses(login, ranges));
        let all = members
            .chain(fleet_settings)
            .chain(tenants)
            .chain(tokens)
            .chain(limits)
            .chain(policies)
            .chain(addresses);
        Some((all.collect(), state.cursor))
    }

    pub fn retire_policy(&self, tenant: TenantId) -> RetirePolicy {
        self.read().retire_policies.get(&tenant).copied().unwrap_or_default()
    }

    /// Returns once a login may have ended since the last call. It is for one caller.
    pub async fn await_loss_of_logins(&self) {
        self.losses_of_logins.notified().await;
    }

    pub fn cursor(&self) -> Version {
        self.read().cursor
    }

    /// Grows whenever anything in the mirror has changed.
    pub fn generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }

    /// The same, but most changes to the records of other tenants leave it as it is.
    pub fn generation_of(&self, tenant: TenantId) -> u64 {
        self.tenant_generations[generation_place(tenant)].load(Ordering::Acquire)
    }

    /// Whether this process has ever heard from the directory.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::Acquire)
    }

    /// Whether the directory answered when it was last asked for changes.
    pub fn is_following(&self) -> bool {
        self.is_following.load(Ordering::Acquire)
    }

    /// Returns once the mirror is as recent as the directory, or as those of the peers that answer.
    pub async fn await_checked(&self, patience: Duration) -> Result<()> {
        let (env, is_unchecked) =
            (self.cluster.env(), || self.is_unchecked.load(Ordering::Acquire));
        if !is_unchecked() {
            return Ok(());
        }
        let checked = async {
            while is_unchecked() {
                env.sleep(FOLLOW_PAUSE).await;
            }
        };
        env.timeout(patience, checked).await.map_err(|_| {
            Error::Unavailable(
                "this node has restarted, and has heard from no other yet; see `rookery fleet status`".into(),
            )
        })
    }

    /// Returns once the mirror holds every change that was committed before the call.
    pub async fn catch_up(&self, patience: Duration) -> Result<()> {
        let env = self.cluster.env();
        let rounds = async {
            while self.next_round().await.is_err() {
                env.sleep(FOLLOW_PAUSE).await;
            }
        };
        env.timeout(patience, rounds).await.map_err(|_| Error::no_directory())
    }

    /// The same for callers that anybody can make. They cost the directory nothing while it has no news, and
    /// otherwise share a few rounds a second.
    pub async fn catch_up_if_behind(&self, patience: Duration) {
        let (env, quiet_since) = (self.cluster.env(), *self.quiet_since.lock());
        if self.is_following() && quiet_since.is_none_or(|it| env.now() - it < NEWS_TRAVEL_MAX) {
            env.next_tick(FOLLOW_PAUSE).await;
            _ = env.timeout(patience, self.next_round()).await;
        }
    }

    fn for_each_member(&self, time: Duration) -> Duration {
        time * self.read().members.len() as u32
    }

    async fn next_round(&self) -> Result<()> {
        let (waiter, outcome) = oneshot::channel();
        self.waiters.send(waiter).await.map_err(|_| Error::no_directory())?;
        outcome.await.map_err(|_| Error::no_directory())?
    }

    async fn follow(self: Arc<Self>) {
        let mut news = true;
        loop {
            if news {
                news = self.next_round().await.is_err();
                let pause = FOLLOW_PAUSE.max(self.for_each_member(FOLLOW_PAUSE_PER_MEMBER));
                self.cluster.env().sleep(pause).await;
            } else {
                let request = Request::AwaitNews { after: self.read().cursor };
                *self.quiet_since.lock() = Some(self.cluster.env().now());
                news = directory::ask(&self.cluster, &request, NEWS_WAIT * 2).await.unwrap_or(true);
                *self.quiet_since.lock() = None;
            }
        }
    }

    async fn serve_waiters(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<oneshot::Sender<Result<()>>>,
    ) {
        let mut waiters = Vec::new();
        while queue.recv_many(&mut waiters, WAITERS_MAX).await > 0 {
            let (began, fetched) = (self.cluster.env().now(), self.fetch().await);
            let is_in_burst = fetched.as_ref().is_ok_and(|&changes| changes >= BURST_CHANGES);
            let outcome = fetched.map(drop);
            self.is_following.store(outcome.is_ok(), Ordering::Release);
            match outcome {
                Ok(()) => {
                    self.has_caught_up.store(true, Ordering::Release);
                    self.is_unchecked.store(false, Ordering::Release);
                }
                Err(_) => self.copy_from_peers().await,
            }
            waiters.drain(..).for_each(|waiter| drop(waiter.send(outcome.clone())));
            if is_in_burst {
                let (env, pause) =
                    (self.cluster.env(), self.for_each_member(BURST_PAUSE_PER_MEMBER));
                env.sleep(began + pause - env.now()).await;
            }
        }
    }

    /// Returns about how many changes there were.
    async fn fetch(&self) -> Result<usize> {
        loop {
            let cursor = self.read().cursor;
            let page = self.page(cursor).await?;
            // A mirror lacks no tenant that existed at its cursor, or a recovery would drop that.
            if cursor < page.floor || cursor == Version::default() && !page.is_last {
                return self.reload().await.map(|()| 0);
            }
            let is_urgent = page.is_exposed && page.changes.iter().any(|it| self.is_new_login(it));
            let changes = page.changes.len();
            self.take(page.changes, page.through, Base::Kept).await?;
            if is_urgent {
                self.local_state.flush().await?;
            }
            if page.is_last {
                return Ok(changes);
            }
        }
    }

    /// Whether it is of a new tenant or password, and this node is to hold some of that tenant.
    fn is_new_login(&self, change: &Change) -> bool {
        let Change::Tenant(record) = change else { return false };
        record.holders().any(|holder| holder == self.owner.node)
            && self.record(&record.name).is_none_or(|known| known.verifier != record.verifier)
    }

    fn may_end_logins(&self, change: &Change) -> bool {
        match change {
            Change::Suspension(_) | Change::AllowedAddresses(..) => true,
            Change::Tenant(new) => self.record(&new.name).is_some_and(|old| {
                old.verifier != new.verifier || old.former_passwords().ne(new.former_passwords())
            }),
            _ => false,
        }
    }

    /// Starts afresh, for a node that was away so long that the feed has forgotten some removals.
    async fn reload(&self) -> Result<()> {
        let mut all = self.page(Version::default()).await?;
        while !all.is_last {
            let mut page = self.page(all.through).await?;
            if page.floor != all.floor {
                return Err(Error::Unavailable("the feed was trimmed while it was read".into()));
            }
            all.changes.append(&mut page.changes);
            (all.through, all.is_last) = (page.through, page.is_last);
        }
        self.take(all.changes, all.through, Base::Discarded).await
    }

    /// A node that was killed has lost its latest changes, and one with a new disk has none.
    async fn copy_from_peers(&self) {
        let network = self.cluster.network();
        let is_mate =
            |peer: &rookery_runtime::NodeInfo| peer.cell.is_some() && peer.cell == network.cell();
        let mut has_compared = false;
        for peer in network.linked().into_iter().filter(is_mate) {
            let request = agent::Request::Mirror { beyond: self.read().cursor };
            let copy = agent::ask(&self.cluster, &peer, &request, FETCH_PATIENCE).await;
            has_compared |= copy.is_ok() && peer.id != network.me();
            if let Ok(Some((all, cursor))) = copy
                && let Err(error) = self.take(all, cursor, Base::Discarded).await
            {
                tracing::warn!(name = peer.name, %error, "could not copy a node's mirror");
                return;
            }
        }
        self.is_unchecked.fetch_and(!has_compared, Ordering::Release);
    }

    async fn page(&self, after: Version) -> Result<Page> {
        let page: Page =
            directory::ask(&self.cluster, &Request::Changes { after }, FETCH_PATIENCE).await?;
        self.terms.hear(page.sent_at, self.cluster.env().now());
        Ok(page)
    }

    /// EXPEL-4.
    fn note_revocations(&self, changes: &[Change], writes: &mut Writes) {
        let state = self.read();
        let revoked = Vec::from_iter(changes.iter().filter_map(|change| match change {
            Change::Removed { subject: Subject::Token { id, .. }, .. } => state.tokens.get(id),
            _ => None,
        }));
        if revoked.is_empty() || state.cells.is_empty() {
            return;
        }
        let mut latest = self.revoked_tokens.lock();
        latest.splice(..0, revoked.into_iter().cloned());
        latest.truncate(REVOKED_TOKENS_MAX);
        writes.put(Keyspace::RevokedTokens, &[], &*latest);
    }

    /// The latest, in a fleet of several cells.
    pub fn revoked_tokens(&self) -> Vec<TokenRecord> {
        self.revoked_tokens.lock().clone()
    }

    async fn take(&self, changes: Vec<Change>, cursor: Version, base: Base) -> Result<()> {
        if changes.is_empty() && base == Base::Kept {
            self.state.write().cursor = cursor;
            return Ok(());
        }
        // Before any tenant is found here, or a new node would serve it as in an older format.
        for change in &changes {
            if let Change::FleetSettings(settings) = change {
                self.follow_format(settings.format).await;
            }
        }
        let mut writes = writes_for(&changes, cursor, base);
        self.note_revocations(&changes, &mut writes);
        self.local_state.write(writes).await?;
        // `fleet forget` must be able to name a node after any crash, and nodes seldom change.
        if changes.iter().any(|change| {
            matches!(change.subject(), Subject::Member(_) | Subject::Cell(_) | Subject::Succession)
// A node that restarts must hold its logs from the first.
|| matches!(change, Change::FleetSettings(it) if it.backups.is_some())
        }) {
            self.local_state.flush().await?;
        } else if !changes.iter().all(|change| self.only_moves_leaders(change)) {
            self.unflushed.notify_one();
        }
        let ends_logins =
            base == Base::Discarded || changes.iter().any(|it| self.may_end_logins(it));
        let mut state = self.state.write();
        let archiving = |it: &FleetSettings| (it.backups.is_some(), it.archives_logs());
        let archived = archiving(&state.fleet_settings);
        if base == Base::Discarded {
            *state = State::default();
        }
        let mut is_affected = [base == Base::Discarded; TENANT_GENERATIONS];
        for change in changes {
            match state.amended_tenant(&change) {
                Some(tenant) => is_affected[generation_place(tenant)] = true,
                None => is_affected.fill(true),
            }
            state.apply(change, &self.owner);
        }
        state.cursor = cursor;
        if archiving(&state.fleet_settings) != archived {
            self.cluster.hold_logs(state.fleet_settings.backups.is_some());
        }
        self.cluster.refuse_sessions(state.own_dropped().collect());
        self.generation.fetch_add(1, Ordering::Release);
        for (generation, _) in self.tenant_generations.iter().zip(is_affected).filter(|it| it.1) {
            generation.fetch_add(1, Ordering::Release);
        }
        if ends_logins {
            self.losses_of_logins.notify_one();
        }
        Ok(())
    }

    /// Records on this node's disk that only builds which read `format` may open it.
    pub async fn require_format(&self, format: Format) -> Result<Formats> {
        let (machine, before) = (self.owner.machine.clone(), self.owner.machine.formats());
        if format > before.newest {
            return Err(FormatError::Newer(format).into());
        } else if format > before.required {
            let written = self.cluster.env().offload(move || machine.require_format(format)).await;
            written
                .map_err(|error| Error::Unavailable(format!("cannot record {format}: {error}")))?;
        }
        Ok(self.owner.machine.formats())
    }

    /// Has this node write the format that is in force.
    pub async fn follow_format(&self, format: Format) {
        match self.require_format(format).await {
            Ok(_) => self.cluster.take_up_format(format),
            Err(error) => tracing::error!(%error, "this node cannot follow the fleet"),
        }
    }

    /// The autopilot does that all day, and a node that forgets it loses only a hint.
    fn only_moves_leaders(&self, change: &Change) -> bool {
        let Change::Tenant(new) = change else { return false };
        let old = self.read().tenants.get(&new.name).cloned();
        old.is_some_and(|old| old.without_leaders() == new.without_leaders())
    }

    async fn flush_lazily(self: Arc<Self>) {
        loop {
            self.unflushed.notified().await;
            self.cluster.env().sleep(FLUSH_DELAY).await;
            if let Err(error) = self.local_state.flush().await {
                tracing::warn!(%error, "could not flush the mirror of the directory");
            }
        }
    }
}

/// What becomes of the mirror's present contents when changes are applied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Base {
    Kept,
    Discarded,
}

fn writes_for(changes: &[Change], cursor: Version, base: Base) -> Writes {
    let mut writes = Writes::default();
    if base == Base::Discarded {
        writes.empty(Keyspace::Mirror);
    }
    for change in changes {
        match change {
            Change::Removed { subject, .. } => writes.delete(Keyspace::Mirror, &subject.key()),
            _ => writes.put(Keyspace::Mirror, &change.subject().key(), change),
        }
    }
    writes.put(Keyspace::Cursor, &[], &cursor);
    writes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_is_replaced_leaves_the_partitions_that_another_name_has_by_then() {
        let [before, dropped] = ["shop", "shop.dropped"]
            .map(|name| Arc::new(TenantRecord::example(name, 1, NodeId(1))));
        let mut state = State {
            tenants: [(before.name.clone(), before)].into(),
            own: [(PartitionId(1), dropped)].into(),
            ..State::default()
        };
        assert!(state.remove_tenant("shop").is_some());
        assert!(state.own.contains_key(&PartitionId(1)));
    }
}
