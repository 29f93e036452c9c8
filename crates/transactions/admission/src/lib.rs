//! Each tenant's fair share of a node. docs/shares.md tells customers what this means for them.
//!
//! Use is counted in *credits*. One buys a transaction with a little CPU and a little log, and a
//! tenant's declared rate is so many credits a second. What it really uses, divided by that, is its
//! *appetite*. While all is well nothing is limited and nobody waits.
//!
//! A node's `watch` notices when it is strained while a glutton shares the cell with a more modest
//! tenant. It then declares a `ration`: the greatest appetite that it will serve, which only ever
//! binds the greediest. The ration holds for every tenant that has a replica or a connection on that
//! node, wherever it is led, and it grows back by itself. If that is not enough, the node cuts its `budget`
//! for the log or the processor. A rationed tenant's transactions wait at its `buckets` before they begin. Whatever the ration, long statements take `turns`, and a
//! tenant whose tasks hold threads without pausing meets a `throttle`.
//!
//! SHARE-1. A tenant within its declared rate waits to begin only while a node has less than its tenants are due.
//!          Then those within their recent use come first.
//! SHARE-2. A commit or a rollback never waits here (R10), but for its turn to free much memory.
//! SHARE-3. A tenant that is alone in its cell is never limited.
//! SHARE-4. A tenant that has been idle for a few seconds has no share, and an idle node no task (R8).
//!
//! This crate knows nothing of SQL or connections. No answer depends on it, only when one comes.

mod buckets;
mod budget;
mod permit;
mod ration;
mod throttle;
mod turns;
mod watch;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use rookery_budget::{Budget, NodeMemory};
use rookery_layout::{Account, PartitionId, TenantId};
use rookery_memory::{Allowance, Pool};
use rookery_runtime::format::Format;
use rookery_runtime::panic::{Mutex, RwLock};
use rookery_runtime::{NodeId, ServiceId, SharedEnv, SharedNetwork};
use rookery_transaction::Leader;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use buckets::TokenBuckets;
pub use budget::LogUse;
pub use permit::{Permit, RequestKind};
pub use throttle::SessionShare;
use throttle::{Permits, Throttles};
use turns::Turns;
use watch::{Limits, Watch};

/// The store's cache and memtables have most of the rest.
const POOL_PERCENT_OF_MEMORY: u64 = 20;
/// What all sessions and transactions may hold, the pool included, if the process has the room.
const BUDGETS_PERCENT_OF_MEMORY: u64 = 70;

/// Freeing this much in small pieces takes about a millisecond.
const FREED_AT_ONCE_BYTES_MAX: u64 = 2 << 20;

/// What a node has to share.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    pub cores: usize,
    pub memory_bytes: u64,
    /// The store's cache, which is a smaller part of a small memory.
    pub cache_bytes: u64,
    /// Without, nobody is rationed or takes turns. Memory is bounded all the same.
    pub is_fair: bool,
}

impl Resources {
    pub fn budgets_bytes_max(&self) -> u64 {
        self.memory_bytes / 100 * BUDGETS_PERCENT_OF_MEMORY
    }
}

/// What the rest of a node can tell its shares.
pub trait Gauges: Send + Sync {
    /// It is asked twenty times a second while tenants are active, and must not block.
    fn take_log_use(&self) -> LogUse;

    fn format_in_force(&self) -> Format;
}

/// All the shares of one node.
pub struct Shares {
    env: SharedEnv,
    network: SharedNetwork,
    resources: Resources,
    pool: Arc<Pool>,
    memory: Arc<NodeMemory>,
    /// Of the tenants that have a share or a session here.
    throttles: Mutex<BTreeMap<TenantId, Weak<Throttles>>>,
    active: RwLock<FxHashMap<Place, Arc<Share>>>,
    /// Empty unless `is_rationed`.
    limits: RwLock<Limits>,
    gauges: OnceLock<Box<dyn Gauges>>,
    is_rationed: AtomicBool,
    /// More than one tenant has throttles, for a session or a share.
    has_several_here: AtomicBool,
    /// A tenant has used a second's worth of its rate since the watch last looked.
    is_one_hungry: AtomicBool,
    turns: Turns,
    permits: Permits,
    /// Held by whoever is freeing much memory.
    freeing: Line,
    commits: watch::Commits,
    watch: Mutex<Watch>,
}

/// A tenant has a share at each partition that this node leads, and one for its logins.
type Place = (TenantId, Option<PartitionId>);

/// Those who wait for a credit, in order of arrival. The head holds the lock.
type Line = tokio::sync::Mutex<()>;

struct Share {
    shares: Arc<Shares>,
    leader: Option<Arc<Leader>>,
    allowance: Arc<Allowance>,
    throttles: Arc<Throttles>,
    tps: AtomicU32,
    /// In hundredths, since the watch last looked.
    credits_used: AtomicU64,
    buckets: Mutex<TokenBuckets>,
    beginning: Line,
    extending: Line,
    /// One tenant's statements queue here first, so that their number buys no more turns.
    turns: Semaphore,
}

impl Shares {
    /// Serves [`ServiceId::Share`].
    pub fn start(env: SharedEnv, network: SharedNetwork, resources: Resources) -> Arc<Shares> {
        let pool_bytes = resources.memory_bytes / 100 * POOL_PERCENT_OF_MEMORY;
        let turns = Turns::new(resources.cores);
        let shares = Arc::new(Shares {
            env,
            network: network.clone(),
            resources,
            pool: Pool::new(pool_bytes.try_into().unwrap_or(usize::MAX)),
            memory: NodeMemory::new(resources.budgets_bytes_max()),
            throttles: Mutex::default(),
            active: RwLock::default(),
            limits: RwLock::default(),
            gauges: OnceLock::new(),
            is_rationed: AtomicBool::new(false),
            has_several_here: AtomicBool::new(false),
            is_one_hungry: AtomicBool::new(false),
            permits: Permits::new(turns.in_a_crowd()),
            freeing: Line::default(),
            turns,
            commits: watch::Commits::default(),
            watch: Mutex::default(),
        });
        network.serve(ServiceId::Share, Arc::new(watch::LoadReceiver(shares.clone())));
        shares
    }

    /// Whether deferring a task could let another tenant's go first. It leaves a worker idle, so it is not done for nobody.
    pub fn defers_tasks(&self) -> bool {
        self.pool.is_crowded() && self.has_several_here.load(Relaxed)
    }

    /// Without them the log has no budget, and other nodes are not told of the processor's.
    pub fn connect(&self, gauges: Box<dyn Gauges>) {
        _ = self.gauges.set(gauges);
    }

    pub fn resources(&self) -> Resources {
        self.resources
    }

    /// Whether this node, or one that it has heard from, is holding its greediest tenants back.
    pub fn is_rationed(&self) -> bool {
        self.is_rationed.load(Relaxed)
    }

    /// Whether this node has cut a budget so far that tenants may be held back within their rates.
    pub fn is_short(&self) -> bool {
        let (limits, me, now) = (self.limits.read(), self.network.me(), self.env.now());
        let mut levels =
            limits.budgets.iter().filter(|it| it.0.0 == me).filter_map(|it| it.1.level(now));
        levels.any(|level| level < budget::FLOORS_LEVEL)
    }

    pub fn memory(&self) -> &Arc<NodeMemory> {
        &self.memory
    }

    /// For memory that is a tenant's, and belongs to none of its sessions or transactions.
    pub fn budget(&self, tenant: TenantId) -> Budget {
        Budget::open(&self.memory.tenant(tenant.0))
    }

    /// Runs `free`, which drops what `budget` holds. That cannot pause, and many sessions may end
    /// at once, so in a crowd the large ones go one at a time, where the watchdog sees them.
    pub async fn free(&self, budget: &Budget, free: impl FnOnce()) {
        if budget.held_bytes() <= FREED_AT_ONCE_BYTES_MAX || !self.pool.is_crowded() {
            return free();
        }
        let _head = self.freeing.lock().await;
        self.env.defer().await;
        budget.charge(free);
    }

    pub fn allowance(&self, tenant: TenantId) -> Arc<Allowance> {
        self.pool.allowance(tenant)
    }

    /// Opens a tab for work at `leader`, or without one, for a login. `caller` is the node that
    /// the work comes through.
    pub fn permit(
        self: &Arc<Self>,
        account: Account,
        leader: Option<&Arc<Leader>>,
        caller: NodeId,
    ) -> Permit {
        let place = (account.tenant, leader.map(|leader| leader.partition()));
        let is_current =
            |share: &&Arc<Share>| share.leader.as_ref().map(Arc::as_ptr) == leader.map(Arc::as_ptr);
        let found = self.active.read().get(&place).filter(is_current).cloned();
        let share = found.unwrap_or_else(|| self.activate(place, account, leader));
        if share.tps.load(Relaxed) != account.quota.tps {
            share.tps.store(account.quota.tps, Relaxed);
        }
        Permit::new(share, caller)
    }

    fn activate(
        self: &Arc<Self>,
        place: Place,
        account: Account,
        leader: Option<&Arc<Leader>>,
    ) -> Arc<Share> {
        let fresh = || self.allowance(account.tenant);
        let share = Arc::new(Share {
            shares: self.clone(),
            leader: leader.cloned(),
            allowance: leader.map_or_else(fresh, |it| it.allowance.get_or_init(fresh).clone()),
            throttles: Throttles::of(self, account.tenant),
            tps: AtomicU32::new(account.quota.tps),
            credits_used: AtomicU64::new(0),
            buckets: Mutex::new(TokenBuckets::new(self.env.now(), log_bytes(leader))),
            beginning: Line::default(),
            extending: Line::default(),
            turns: Semaphore::new(self.turns.in_a_crowd()),
        });
        // Of two that raced here, one serves a single transaction and is forgotten.
        let mut active = self.active.write();
        active.insert(place, share.clone());
        // Its first statements come before the watch next looks, and may be many and long.
        if self.resources.is_fair && active.keys().any(|place| place.0 != account.tenant) {
            self.pool.set_crowded(true);
        }
        drop(active);
        self.rouse();
        share
    }
}

fn log_bytes(leader: Option<&Arc<Leader>>) -> u64 {
    leader.map_or(0, |leader| leader.meter().billed_bytes())
}
