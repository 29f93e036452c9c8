//! When a pool's next connection may be retired.
//!
//! A *pool* is the sessions of one tenant at this node that came from one address, by the tenant's name.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_control::{NAME_LIFETIME, Names, Tenant};
use rookery_layout::TenantId;
use rookery_runtime::{Moment, SharedEnv};

use crate::watch::Signal;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Until then, a client that connects again may be sent back here by its resolver's cache.
const STALE_ANSWERS_MAX: Duration = NAME_LIFETIME.saturating_add(Duration::from_millis(500));
/// A pool's connections are retired one by one, evenly over this time.
const TURNOVER: Duration = Duration::from_secs(3);

pub struct Pools {
    env: SharedEnv,
    names: Arc<Names>,
    /// Each has a session, so there are no more of them than of those.
    all: Mutex<BTreeMap<(TenantId, IpAddr), Arc<Pool>>>,
}

struct Pool {
    database: String,
    /// The name leads elsewhere. It is all that a session reads while that is not so.
    is_misplaced: AtomicBool,
    is_cut_off: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By process id.
    sessions: BTreeMap<i32, Arc<Signal>>,
    sessions_peak: u32,
    next_turn: Moment,
}

/// A session's place in its pool, until it is dropped.
pub struct Membership {
    pools: Arc<Pools>,
    pool: Arc<Pool>,
    key: (TenantId, IpAddr),
    pid: i32,
}

impl Pools {
    pub fn start(env: SharedEnv, names: Arc<Names>) -> Arc<Pools> {
        let pools = Arc::new(Pools { env: env.clone(), names, all: Mutex::default() });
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
        let (key, mut all) = ((tenant.account.tenant, address), self.all.lock());
        let pool = all.entry(key).or_insert_with(|| {
            let (is_misplaced, is_cut_off, state) = Default::default();
            Arc::new(Pool { database: tenant.name.clone(), is_misplaced, is_cut_off, state })
        });
        let mut state = pool.state.lock();
        state.sessions.insert(pid, signal);
        state.sessions_peak = state.sessions_peak.max(state.sessions.len() as u32);
        // If the pool is misplaced, this shows that its client still has the old answer.
        state.next_turn = self.env.now() + STALE_ANSWERS_MAX;
        Some(Membership { pools: self.clone(), pool: pool.clone(), key, pid })
    }

    async fn keep_reviewing(self: Arc<Self>) {
        loop {
            self.env.sleep(REVIEW_INTERVAL).await;
            let pools = Vec::from_iter(self.all.lock().values().cloned());
            pools.iter().for_each(|pool| self.review(pool));
        }
    }

    fn review(&self, pool: &Pool) {
        let is_cut_off = self.names.is_cut_off_from(&pool.database);
        pool.is_cut_off.store(is_cut_off, Relaxed);
        if !is_cut_off && self.names.leads_here(&pool.database) {
            return pool.is_misplaced.store(false, Relaxed);
        }
        let (mut state, now) = (pool.state.lock(), self.env.now());
        if !pool.is_misplaced.swap(true, Relaxed) {
            state.next_turn = now + STALE_ANSWERS_MAX;
        }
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
        self.pool.state.lock().sessions_peak > 1
    }

    /// Says whether this session may be the next to go, and if so makes the others wait.
    pub fn take_turn(&self) -> bool {
        let (mut state, now) = (self.pool.state.lock(), self.pools.env.now());
        let is_due = self.is_misplaced() && now >= state.next_turn;
        if is_due {
            state.next_turn = now + TURNOVER / state.sessions_peak;
        }
        is_due
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let (mut all, mut state) = (self.pools.all.lock(), self.pool.state.lock());
        state.sessions.remove(&self.pid);
        if state.sessions.is_empty() {
            all.remove(&self.key);
        }
    }
}
