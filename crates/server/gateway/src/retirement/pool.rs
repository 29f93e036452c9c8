//! When a pool's next connection may be retired.
//!
//! A *pool* is the sessions of one tenant at this node that came from one address, by the tenant's name.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rookery_budget::prefetch::Lines;
use rookery_control::{
    ANSWERS_KEPT_MAX, Connections, Entered, LastingPool, NAME_LIFETIME, Names, Tenant,
};
use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId, SharedEnv};

use crate::watch::Signal;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Until then, a client that connects again may be sent back here by any resolver's cache. A longer-lived one
/// matters only if the name has been looked up lately.
const STALE_ANSWERS_MAX: Duration = NAME_LIFETIME.saturating_add(Duration::from_millis(500));
/// A pool's connections are retired one by one, evenly over this time.
const TURNOVER: Duration = Duration::from_secs(3);
/// At a node that stops, a session that is left gets this much longer to come to a moment that suits it.
const STRAGGLING: Duration = Duration::from_secs(2);
/// While clients still arrive there, some cache outlasts what is expected, and the port stays open.
const ARRIVALS_OVER_AFTER: Duration = Duration::from_secs(1);
/// A client that has connected so lately may have kept the address, as Java does, and would come straight back.
const EVICTION_AGE_MIN: Duration = Duration::from_secs(32);
/// One pool is evicted at each review, or as many as get through all in so many. At once, their logins would delay others.
const EVICTION_REVIEWS_MAX: usize = 200;
/// A session that is younger may belong to a client that connects for each request.
const LIFETIME_MIN: Duration = Duration::from_secs(5);
/// The same while none of its pool has ended. The autopilot balances a new load after two seconds, and must know by then.
const FIRST_LIFETIME_MIN: Duration = Duration::from_millis(500);
/// How often a node compares its sessions of a busy split tenant with those of the other leaders.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
/// A pool whose surplus comes straight back is left alone twice as long each time, up to this long.
const RETURN_PAUSE_MAX: Duration = Duration::from_secs(600);
/// RETIRE-6. Name servers steer one session at a time, so all gateways together should rarely have two on the way.
const STEERING_PAUSE: Duration = Duration::from_millis(200);
/// A pool starts with credit for each of its sessions.
const CREDIT_PER_ARRIVAL: i32 = 3;
/// A pool whose sessions are finding their rows is not evened out for this long, or newcomers would be sent on.
const SETTLING: Duration = Duration::from_secs(60);

pub struct Pools {
    env: SharedEnv,
    pub names: Arc<Names>,
    connections: Arc<Connections>,
    last_arrival: Mutex<Option<Moment>>,
    /// By home. Each has a session, so there are no more of them than of those.
    all: Mutex<BTreeMap<(PartitionId, IpAddr), Arc<Pool>>>,
    /// By home, for the split tenants that were compared within the last interval.
    surpluses: Mutex<BTreeMap<PartitionId, Surplus>>,
}

struct Surplus {
    compared_at: Moment,
    /// How many more may be retired, of all its pools together.
    sessions: u32,
}

#[derive(Default)]
struct Pool {
    database: String,
    /// The name leads elsewhere. This and the next are all that a session reads while neither is so.
    is_misplaced: AtomicBool,
    /// The name leads here too, but this node has more than its share of the tenant's sessions.
    is_crowded: AtomicBool,
    is_cut_off: AtomicBool,
    /// The node is slow, and the ways that pools absorb have had their time.
    is_urgent: AtomicBool,
    /// RETIRE-8.
    is_evicted: AtomicBool,
    /// Its sessions that are not ended even then.
    refusals: AtomicU32,
    sessions_peak: AtomicU32,
    /// Of the longest-lived session that has ended, and at least one if any has.
    lifetime_seconds: AtomicU32,
    /// Since the last review.
    transactions: AtomicU32,
    transactions_pinned: AtomicU32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By process id.
    sessions: BTreeMap<i32, Arc<Signal>>,
    misplaced_at: Moment,
    arrived_at: Moment,
    next_turn: Moment,
    /// When a session was last retired as surplus, if none has arrived since.
    shed_at: Option<Moment>,
    /// When one last came straight back, and for how long that stops the shedding.
    returned: (Moment, Duration),
    /// The sessions that were steered, less the credit that arrivals have earned.
    steering_debt: i32,
    next_steering: Moment,
    settling_until: Moment,
}

impl Pool {
    fn turn_interval(&self) -> Duration {
        TURNOVER / self.sessions_peak.load(Relaxed).max(1)
    }
}

impl State {
    fn note_arrival(&mut self, now: Moment) {
        // If the pool is misplaced, this shows that its client still has the old answer.
        self.next_turn = self.next_turn.max(now + STALE_ANSWERS_MAX);
        self.arrived_at = now;
        if self.shed_at.take().is_some_and(|at| now - at < LIFETIME_MIN) {
            let (at, pause) = self.returned;
            let pause = if now - at < 2 * RETURN_PAUSE_MAX { 2 * pause } else { Duration::ZERO };
            self.returned = (now, pause.clamp(STALE_ANSWERS_MAX, RETURN_PAUSE_MAX));
        }
    }

    fn may_shed(&self, now: Moment) -> bool {
        now >= self.next_turn.max(self.returned.0 + self.returned.1).max(self.settling_until)
    }
}

/// A session's place in its pool, until it is dropped.
pub struct Membership {
    pools: Arc<Pools>,
    pool: Arc<Pool>,
    key: (PartitionId, IpAddr),
    pid: i32,
    joined_at: Moment,
    refuses: AtomicBool,
}

impl Pools {
    pub fn start(env: SharedEnv, names: Arc<Names>, connections: Arc<Connections>) -> Arc<Pools> {
        let (last_arrival, all, surpluses) = Default::default();
        let pools = Pools { env: env.clone(), names, connections, last_arrival, all, surpluses };
        let pools = Arc::new(pools);
        env.spawn(pools.clone().keep_reviewing());
        pools
    }

    /// `None` for a session that the name cannot have brought here, and so would not take away.
    pub fn join(
        self: &Arc<Self>,
        tenant: &Tenant,
        address: IpAddr,
        server_name: Option<&str>,
        pid: i32,
        signal: Arc<Signal>,
    ) -> Option<Membership> {
        if !self.names.may_have_led_here(tenant, server_name) {
            return None;
        }
        let (key, mut all) = ((tenant.home, address), self.all.lock());
        let pool = all
            .entry(key)
            .or_insert_with(|| Arc::new(Pool { database: tenant.name.clone(), ..Pool::default() }));
        let mut state = pool.state.lock();
        state.sessions.insert(pid, signal);
        pool.sessions_peak.fetch_max(state.sessions.len() as u32, Relaxed);
        let joined_at = self.env.now();
        state.note_arrival(joined_at);
        *self.last_arrival.lock() = Some(joined_at);
        self.connections.count_arrival(tenant.home);
        Some(Membership {
            pools: self.clone(),
            pool: pool.clone(),
            key,
            pid,
            joined_at,
            refuses: false.into(),
        })
    }

    /// Until no resolver has this node's address, and its pools have had their time to leave.
    pub async fn await_gone(&self) {
        let forgotten_at = self.names.last_offered().map(|at| at + ANSWERS_KEPT_MAX);
        let last_begins = forgotten_at.unwrap_or_default().max(self.env.now() + STALE_ANSWERS_MAX);
        loop {
            let left_at =
                (!self.all.lock().is_empty()).then(|| last_begins + TURNOVER + STRAGGLING);
            let quiet_at = self.last_arrival.lock().map(|at| at + ARRIVALS_OVER_AFTER);
            if forgotten_at.max(left_at).max(quiet_at) <= Some(self.env.now()) {
                return;
            }
            self.env.sleep(REVIEW_INTERVAL).await;
        }
    }

    async fn keep_reviewing(self: Arc<Self>) {
        loop {
            self.env.next_tick(REVIEW_INTERVAL).await;
            let now = self.env.now();
            self.surpluses.lock().retain(|_, it| now - it.compared_at < COMPARISON_INTERVAL);
            let pools = Vec::from_iter(self.all.lock().iter().map(|(key, it)| (key.0, it.clone())));
            let mut evictions = pools.len().div_ceil(EVICTION_REVIEWS_MAX);
            let lasting = pools.iter().filter_map(|&(home, ref pool)| {
                let (is_overdue, refuses) =
                    (self.review(home, pool, &mut evictions), pool.refusals.load(Relaxed) > 0);
                (is_overdue || refuses).then_some(LastingPool { home, refuses })
            });
            self.connections.set_lasting_pools(lasting.collect());
            let routes =
                Vec::from_iter(pools.iter().map(|it| self.names.review_routes(&it.1.database)));
            _ = self.env.timeout(REVIEW_INTERVAL, join_all(routes)).await;
        }
    }

    /// Returns whether it has stayed behind, though the ways that pools absorb have had their time.
    /// So many more `evictions` may begin now.
    fn review(self: &Arc<Self>, home: PartitionId, pool: &Pool, evictions: &mut usize) -> bool {
        let [transactions, pinned] =
            [&pool.transactions, &pool.transactions_pinned].map(|it| it.swap(0, Relaxed));
        self.connections.add(home, Entered { transactions, pinned });
        let is_cut_off = self.names.is_cut_off_from(&pool.database);
        pool.is_cut_off.store(is_cut_off, Relaxed);
        if !is_cut_off && self.names.leads_here(&pool.database) {
            pool.is_misplaced.store(false, Relaxed);
            pool.is_urgent.store(false, Relaxed);
            pool.is_evicted.store(false, Relaxed);
            self.review_share(home, pool, transactions > 0);
            return false;
        }
        pool.is_crowded.store(false, Relaxed);
        let (mut state, now) = (pool.state.lock(), self.env.now());
        if !pool.is_misplaced.swap(true, Relaxed) {
            let named_at = self.names.last_named(&pool.database, home);
            let forgotten_at = named_at.map_or(now, |at| at + ANSWERS_KEPT_MAX);
            // Or the first sessions of all pools would log in at once.
            let phase = pool.turn_interval() * (self.env.random_u64() % 100) as u32 / 100;
            state.misplaced_at = now;
            state.next_turn = forgotten_at.max(now + STALE_ANSWERS_MAX) + phase;
        }
        let is_overdue = now - state.misplaced_at >= STALE_ANSWERS_MAX + TURNOVER;
        pool.is_urgent.store(is_overdue && self.names.is_slow(), Relaxed);
        let is_lasting = is_overdue && now - state.arrived_at >= EVICTION_AGE_MIN;
        let was_evicted = pool.is_evicted.load(Relaxed);
        let is_evicted =
            is_lasting && (was_evicted || *evictions > 0) && self.connections.is_evicted(home, now);
        *evictions -= usize::from(is_evicted && !was_evicted);
        pool.is_evicted.store(is_evicted, Relaxed);
        if is_cut_off || now >= state.next_turn {
            state.sessions.values().for_each(|signal| signal.wake());
        }
        is_lasting
    }

    /// An idle tenant is not compared, and so sends no message (R8).
    fn review_share(self: &Arc<Self>, home: PartitionId, pool: &Pool, is_busy: bool) {
        let now = self.env.now();
        let surplus = self.surpluses.lock().get(&home).map(|it| it.sessions);
        if surplus.is_none() && is_busy && self.names.is_spread(&pool.database) {
            self.surpluses.lock().insert(home, Surplus { compared_at: now, sessions: 0 });
            let (pools, database) = (self.clone(), pool.database.clone());
            self.env.spawn(async move {
                let sessions = pools.names.surplus(&database).await;
                pools.surpluses.lock().entry(home).and_modify(|it| it.sessions = sessions);
            });
        }
        let is_crowded = surplus > Some(0) && pool.state.lock().may_shed(now);
        pool.is_crowded.store(is_crowded, Relaxed);
        if is_crowded {
            pool.state.lock().sessions.values().for_each(|signal| signal.wake());
        }
    }

    fn take_surplus(&self, home: PartitionId) -> bool {
        let mut surpluses = self.surpluses.lock();
        surpluses.get_mut(&home).filter(|it| it.sessions > 0).map(|it| it.sessions -= 1).is_some()
    }
}

impl Membership {
    pub fn lines(&self) -> Lines {
        Lines::of(&self.pool.is_misplaced)
    }

    /// Whether a session of this pool would be better off at another node.
    pub fn is_misplaced(&self) -> bool {
        self.is_left_behind() || self.is_crowded()
    }

    /// The name no longer leads to this node.
    pub fn is_left_behind(&self) -> bool {
        self.pool.is_misplaced.load(Relaxed)
    }

    /// Its node is stopping, so the session must end one way or another.
    pub fn must_leave(&self) -> bool {
        self.is_left_behind() && self.pools.names.is_withdrawn()
    }

    pub fn is_crowded(&self) -> bool {
        self.pool.is_crowded.load(Relaxed)
    }

    pub fn is_cut_off(&self) -> bool {
        self.pool.is_cut_off.load(Relaxed)
    }

    /// Whether its client has had other connections at the same time.
    pub fn has_siblings(&self) -> bool {
        self.pool.sessions_peak.load(Relaxed) > 1
    }

    pub fn is_evicted(&self) -> bool {
        self.pool.is_evicted.load(Relaxed)
    }

    /// Notes whether this session would stay even if its pool were evicted.
    pub fn set_refusal(&self, refuses: bool) {
        if self.refuses.load(Relaxed) != refuses {
            self.refuses.store(refuses, Relaxed);
            self.pool.refusals.fetch_add(if refuses { 1 } else { u32::MAX }, Relaxed);
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.pool.is_urgent.load(Relaxed)
    }

    /// Whether it is older than its pool has been seen to let a connection get.
    pub fn has_outlived_pool(&self, now: Moment) -> bool {
        let lifetime = Duration::from_secs(self.pool.lifetime_seconds.load(Relaxed).into());
        let least = if lifetime.is_zero() { FIRST_LIFETIME_MIN } else { LIFETIME_MIN };
        now - self.joined_at > least + lifetime + lifetime / 4
    }

    pub fn count_transaction(&self, is_pinned: bool) {
        self.pool.transactions.fetch_add(1, Relaxed);
        self.pool.transactions_pinned.fetch_add(is_pinned.into(), Relaxed);
    }

    pub fn note_session_at_its_rows(&self) {
        let (mut state, peak) = (self.pool.state.lock(), self.pool.sessions_peak.load(Relaxed));
        state.steering_debt = (state.steering_debt - CREDIT_PER_ARRIVAL).max(-2 * peak as i32);
        state.settling_until = self.pools.env.now() + SETTLING;
    }

    /// RETIRE-6.
    fn steer_to(&self, node: NodeId) -> bool {
        let Pools { env, names, .. } = &*self.pools;
        let (mut state, now) = (self.pool.state.lock(), env.now());
        if state.steering_debt >= self.pool.sessions_peak.load(Relaxed) as i32
            || now < state.next_steering
        {
            return false;
        }
        state.steering_debt += 1;
        state.next_steering = now + STEERING_PAUSE * (50 + (env.random_u64() % 100) as u32) / 100;
        drop(state);
        names
            .is_spread(&self.pool.database)
            .then(|| names.steer(&self.pool.database, node))
            .is_some()
    }

    /// Says whether this session may be the next to go, and if so makes the others wait.
    pub fn take_turn(&self, better_at: Option<NodeId>, is_at_its_rows: bool) -> bool {
        if !self.pool.is_misplaced.load(Relaxed) && better_at.is_some_and(|it| self.steer_to(it)) {
            return true;
        }
        let (mut state, now) = (self.pool.state.lock(), self.pools.env.now());
        let is_due = if self.pool.is_misplaced.load(Relaxed) {
            now >= state.next_turn
        } else {
            let is_surplus =
                !is_at_its_rows && state.may_shed(now) && self.pools.take_surplus(self.key.0);
            state.shed_at = is_surplus.then_some(now).or(state.shed_at);
            is_surplus
        };
        if is_due {
            // A session may be slow to take its turn, and a node that stops cannot wait the longer for that.
            let from = if self.must_leave() { state.next_turn } else { now };
            state.next_turn = from + self.pool.turn_interval();
        }
        is_due
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.set_refusal(false);
        let (mut all, mut state) = (self.pools.all.lock(), self.pool.state.lock());
        state.sessions.remove(&self.pid);
        self.pools.connections.count_departure(self.key.0);
        let lifetime = self.pools.env.now() - self.joined_at;
        self.pool.lifetime_seconds.fetch_max(lifetime.as_secs().max(1) as u32, Relaxed);
        if state.sessions.is_empty() {
            all.remove(&self.key);
        }
    }
}
