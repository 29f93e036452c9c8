//! When a pool's next connection may be retired.
//!
//! A *pool* is the sessions of one tenant at this node that came from one address, by the tenant's name.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_control::{Connections, Entered, NAME_LIFETIME, Names, Tenant};
use rookery_layout::PartitionId;
use rookery_runtime::{Moment, SharedEnv};

use crate::watch::Signal;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Until then, a client that connects again may be sent back here by its resolver's cache.
const STALE_ANSWERS_MAX: Duration = NAME_LIFETIME.saturating_add(Duration::from_millis(500));
/// A pool's connections are retired one by one, evenly over this time.
const TURNOVER: Duration = Duration::from_secs(3);
/// A session that is younger may belong to a client that connects for each request.
const LIFETIME_MIN: Duration = Duration::from_secs(5);

pub struct Pools {
    env: SharedEnv,
    names: Arc<Names>,
    connections: Arc<Connections>,
    /// By home. Each has a session, so there are no more of them than of those.
    all: Mutex<BTreeMap<(PartitionId, IpAddr), Arc<Pool>>>,
}

#[derive(Default)]
struct Pool {
    database: String,
    /// The name leads elsewhere. It is all that a session reads while that is not so.
    is_misplaced: AtomicBool,
    is_cut_off: AtomicBool,
    /// The node is slow, and the ways that pools absorb have had their time.
    is_urgent: AtomicBool,
    sessions_peak: AtomicU32,
    /// Of the longest-lived session that has ended.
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
    next_turn: Moment,
}

/// A session's place in its pool, until it is dropped.
pub struct Membership {
    pools: Arc<Pools>,
    pool: Arc<Pool>,
    key: (PartitionId, IpAddr),
    pid: i32,
    joined_at: Moment,
}

impl Pools {
    pub fn start(env: SharedEnv, names: Arc<Names>, connections: Arc<Connections>) -> Arc<Pools> {
        let pools = Arc::new(Pools { env: env.clone(), names, connections, all: Mutex::default() });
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
        // If the pool is misplaced, this shows that its client still has the old answer.
        state.next_turn = joined_at + STALE_ANSWERS_MAX;
        Some(Membership { pools: self.clone(), pool: pool.clone(), key, pid, joined_at })
    }

    pub async fn await_gone(&self) {
        self.env.sleep(STALE_ANSWERS_MAX).await;
        let deadline = self.env.now() + TURNOVER + 2 * REVIEW_INTERVAL;
        while !self.all.lock().is_empty() && self.env.now() < deadline {
            self.env.sleep(REVIEW_INTERVAL).await;
        }
    }

    async fn keep_reviewing(self: Arc<Self>) {
        loop {
            self.env.sleep(REVIEW_INTERVAL).await;
            let pools = Vec::from_iter(self.all.lock().iter().map(|(key, it)| (key.0, it.clone())));
            pools.iter().for_each(|(home, pool)| self.review(*home, pool));
        }
    }

    fn review(&self, home: PartitionId, pool: &Pool) {
        let [transactions, pinned] =
            [&pool.transactions, &pool.transactions_pinned].map(|it| it.swap(0, Relaxed));
        self.connections.add(home, Entered { transactions, pinned });
        let is_cut_off = self.names.is_cut_off_from(&pool.database);
        pool.is_cut_off.store(is_cut_off, Relaxed);
        if !is_cut_off && self.names.leads_here(&pool.database) {
            return pool.is_misplaced.store(false, Relaxed);
        }
        let (mut state, now) = (pool.state.lock(), self.env.now());
        if !pool.is_misplaced.swap(true, Relaxed) {
            (state.misplaced_at, state.next_turn) = (now, now + STALE_ANSWERS_MAX);
        }
        let is_overdue = now - state.misplaced_at >= STALE_ANSWERS_MAX + TURNOVER;
        pool.is_urgent.store(is_overdue && self.names.is_slow(), Relaxed);
        if is_cut_off || now >= state.next_turn {
            state.sessions.values().for_each(|signal| signal.wake());
        }
    }
}

impl Membership {
    pub fn is_misplaced(&self) -> bool {
        self.pool.is_misplaced.load(Relaxed)
    }

    pub fn is_cut_off(&self) -> bool {
        self.pool.is_cut_off.load(Relaxed)
    }

    /// Whether its client has had other connections at the same time.
    pub fn has_siblings(&self) -> bool {
        self.pool.sessions_peak.load(Relaxed) > 1
    }

    pub fn is_urgent(&self) -> bool {
        self.pool.is_urgent.load(Relaxed)
    }

    /// Whether it is older than its pool has been seen to let a connection get.
    pub fn has_outlived_pool(&self, now: Moment) -> bool {
        let lifetime = Duration::from_secs(self.pool.lifetime_seconds.load(Relaxed).into());
        now - self.joined_at > LIFETIME_MIN + lifetime + lifetime / 4
    }

    pub fn count_transaction(&self, is_pinned: bool) {
        self.pool.transactions.fetch_add(1, Relaxed);
        self.pool.transactions_pinned.fetch_add(is_pinned.into(), Relaxed);
    }

    /// Says whether this session may be the next to go, and if so makes the others wait.
    pub fn take_turn(&self) -> bool {
        let (mut state, now) = (self.pool.state.lock(), self.pools.env.now());
        let is_due = self.is_misplaced() && now >= state.next_turn;
        if is_due {
            state.next_turn = now + TURNOVER / self.pool.sessions_peak.load(Relaxed);
        }
        is_due
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let (mut all, mut state) = (self.pools.all.lock(), self.pool.state.lock());
        state.sessions.remove(&self.pid);
        let lifetime = self.pools.env.now() - self.joined_at;
        self.pool.lifetime_seconds.fetch_max(lifetime.as_secs() as u32, Relaxed);
        if state.sessions.is_empty() {
            all.remove(&self.key);
        }
    }
}
