//! Keeps a tenant whose tasks hold threads for long from filling a node's queues with them.
//!
//! Turns bind a statement once it has been seen to be long, and rations a tenant once it has spent.
//! Neither helps against a hundred sessions whose very first poll takes milliseconds, or whose
//! work never reaches a leader. So every poll is timed, and a tenant's long ones run up a *debt*,
//! which time pays off. While it is in debt, or one of its threads is overrunning, each of its
//! polls needs a permit, of which all such tenants together have fewer than there are workers.
//! Its other tasks then wait here, and not in front of its neighbours'.
//!
//! Many tenants can each start with a few long polls before any is in debt. So from its first long
//! poll on, a tenant's polls are *deferred* for a while, behind all ordinary tasks. While any
//! tenant's steps are, so are those of *newcomers*, which have yet to run a few short ones.
//! Nothing is deferred at a node where no other tenant has a session or a share.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use rookery_budget::prefetch::Lines;
use rookery_budget::{Budget, Lease, TenantMemory, uncharged};
use rookery_layout::{Account, TenantId};
use rookery_runtime::Moment;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Shares;
use crate::buckets::CREDIT_CPU;

const LONG_POLL: Duration = Duration::from_millis(1);
/// So a tenant is in debt once its long polls take a quarter of a thread.
const DEBT_PER_LONG_POLL_TIME: u32 = 4;
const DEBT_IGNORED_MAX: Duration = Duration::from_millis(20);
/// The parser cannot be paused, and may take tens of milliseconds for this much.
const HUGE_PARSE_BYTES: usize = 64 << 10;
const NEWCOMER_POLLS: u32 = 16;
const DEBT_MAX: Duration = Duration::from_secs(1);

thread_local! {
    /// Time that a session's poll has spent in a step at this very node, where it was paid for.
    static TIME_AT_LEADER: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// One tenant's, on one node. Its sessions have their own, so that they can always cancel.
pub(crate) struct Throttles {
    shares: Arc<Shares>,
    tenant: TenantId,
    pub memory: Arc<TenantMemory>,
    at_gateway: Throttle,
    at_leader: Throttle,
    /// Of its steps. It stops counting at [`NEWCOMER_POLLS`].
    short_polls: AtomicU32,
    /// Bounds the threads that its steps overrun on.
    threads: Semaphore,
    /// The same for its sessions.
    long_parses: Semaphore,
}

/// The permits of a whole node. A session may be running a step, so the two kinds are kept apart.
pub(crate) struct Permits {
    at_gateway: Arc<Semaphore>,
    at_leader: Arc<Semaphore>,
    huge_parses: Semaphore,
    newcomers: Deferral,
}

impl Permits {
    pub fn new(workers: usize) -> Permits {
        let [at_gateway, at_leader] = [(); 2].map(|()| Semaphore::new(workers).into());
        let (huge_parses, newcomers) = (Semaphore::new(workers), Deferral::default());
        Permits { at_gateway, at_leader, huge_parses, newcomers }
    }
}

#[derive(Default)]
struct Deferral {
    until_nanos: AtomicU64,
}

impl Deferral {
    fn is_on(&self, now: Moment) -> bool {
        self.until_nanos.load(Relaxed) > nanos(now)
    }

    fn note_long_poll(&self, now: Moment, took: Duration) {
        let until = now + DEBT_MAX.min(took * DEBT_PER_LONG_POLL_TIME);
        self.until_nanos.fetch_max(nanos(until), Relaxed);
    }
}

struct Throttle {
    debt_paid_at_nanos: AtomicU64,
    deferral: Deferral,
    /// One tenant's tasks queue here first, so that their number buys no more permits.
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
}

impl Throttle {
    fn new(workers: usize, shared: &Arc<Semaphore>) -> Throttle {
        let (own, shared) = (Semaphore::new(workers).into(), shared.clone());
        let (debt_paid_at_nanos, deferral) = Default::default();
        Throttle { debt_paid_at_nanos, deferral, own, shared }
    }

    fn is_in_debt(&self, now: Moment) -> bool {
        self.debt_paid_at_nanos.load(Relaxed) > nanos(now + DEBT_IGNORED_MAX)
    }

    fn owe(&self, now: Moment, debt: Duration) {
        let later = |paid_at: u64| {
            Some((paid_at.max(nanos(now)) + debt.as_nanos() as u64).min(nanos(now + DEBT_MAX)))
        };
        let _ = self.debt_paid_at_nanos.fetch_update(Relaxed, Relaxed, later);
    }

    /// It goes to the back of the queue even if a permit is free, so that the rest come here too.
    async fn take_worker<'a>(&self, shares: &Shares, budget: &'a Budget) -> Lease<'a> {
        let is_free = self.own.available_permits() > 0 && self.shared.available_permits() > 0;
        let own = self.own.clone().acquire_owned().await;
        let lease = budget.lease((own, self.shared.clone().acquire_owned().await));
        if shares.memory.is_overrunning() {
            // The cores are short, so it must not keep one from a worker that wakes.
            shares.env.defer().await;
        } else if is_free {
            shares.env.yield_now().await;
        }
        lease
    }
}

fn nanos(moment: Moment) -> u64 {
    moment.0.as_nanos() as u64
}

impl Throttles {
    pub fn of(shares: &Arc<Shares>, tenant: TenantId) -> Arc<Throttles> {
        let (mut all, workers) = (shares.throttles.lock(), shares.turns.in_a_crowd());
        let create = || {
            Arc::new(Throttles {
                shares: shares.clone(),
                tenant,
                memory: shares.memory.tenant(tenant.0),
                at_gateway: Throttle::new(workers, &shares.permits.at_gateway),
                at_leader: Throttle::new(workers, &shares.permits.at_leader),
                short_polls: AtomicU32::new(0),
                threads: Semaphore::new(shares.resources.cores + 1),
                long_parses: Semaphore::new(workers),
            })
        };
        all.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let throttles = uncharged(create);
            uncharged(|| all.insert(tenant, Arc::downgrade(&throttles)));
            shares.has_several_here.store(all.len() > 1, Relaxed);
            throttles
        })
    }

    /// Whether a step must call [`Throttles::admit_step`] before its next poll.
    pub fn holds_steps_back(&self, now: Moment) -> bool {
        self.memory.is_overrunning() || self.at_leader.is_in_debt(now)
    }

    pub fn defers_steps(&self, now: Moment) -> bool {
        let Shares { permits, memory, .. } = &*self.shares;
        let is_newcomer = self.short_polls.load(Relaxed) < NEWCOMER_POLLS;
        self.at_leader.deferral.is_on(now)
            || is_newcomer && (permits.newcomers.is_on(now) || memory.is_overrunning())
    }

    pub async fn admit_step<'a>(
        &'a self,
        budget: &'a Budget,
    ) -> (Option<SemaphorePermit<'a>>, Option<Lease<'a>>) {
        let thread = self.threads.acquire().await.ok();
        if !self.shares.pool.is_crowded() {
            return (thread, None);
        }
        (thread, Some(self.at_leader.take_worker(&self.shares, budget).await))
    }

    /// Notes a poll of a step that does not take turns.
    pub fn note_step(&self, now: Moment, took: Duration) {
        note_time_at_leader(took);
        if took >= LONG_POLL {
            self.at_leader.deferral.note_long_poll(now, took);
            self.shares.permits.newcomers.note_long_poll(now, took);
            self.at_leader.owe(now, took * DEBT_PER_LONG_POLL_TIME);
        } else if self.short_polls.load(Relaxed) < NEWCOMER_POLLS {
            self.short_polls.fetch_add(1, Relaxed);
        }
    }
}

pub(crate) fn note_time_at_leader(took: Duration) {
    TIME_AT_LEADER.set(TIME_AT_LEADER.get().saturating_add(took));
}

impl Drop for Throttles {
    fn drop(&mut self) {
        let mut all = self.shares.throttles.lock();
        if all.get(&self.tenant).is_some_and(|it| it.strong_count() == 0) {
            all.remove(&self.tenant);
            self.shares.has_several_here.store(all.len() > 1, Relaxed);
        }
    }
}

/// One session's part of its tenant's share of a gateway. It costs nothing while it is idle (R8).
#[derive(Clone)]
pub struct SessionShare {
    throttles: Arc<Throttles>,
    account: Account,
    budget: Budget,
}

impl SessionShare {
    pub fn open(shares: &Arc<Shares>, account: Account) -> SessionShare {
        let throttles = Throttles::of(shares, account.tenant);
        SessionShare { budget: Budget::open(&throttles.memory), throttles, account }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Hold it while parsing a text that may overrun.
    pub async fn permit_long_parse(&self, text_bytes: usize) -> [Option<SemaphorePermit<'_>>; 2] {
        let Throttles { shares, long_parses, .. } = &*self.throttles;
        let mut permits = [long_parses.acquire().await.ok(), None];
        if text_bytes >= HUGE_PARSE_BYTES {
            permits[1] = shares.permits.huge_parses.acquire().await.ok();
        }
        if shares.pool.is_crowded() {
            shares.env.defer().await;
        }
        permits
    }

    /// Runs the whole session, and charges its tenant for the memory and the time.
    pub async fn run<T>(&self, session: Pin<&mut impl Future<Output = T>>) -> T {
        let Throttles { shares, at_gateway, .. } = &*self.throttles;
        let (mut session, mut unpaid) = (self.budget.charge_polls(session), Duration::ZERO);
        loop {
            Lines::of(&*self.throttles).prefetch();
            let (mut began, mut lease) = (shares.env.now(), None);
            if at_gateway.is_in_debt(began) && shares.pool.is_crowded() {
                lease = Some(Box::pin(at_gateway.take_worker(shares, &self.budget)).await);
                began = shares.env.now();
            } else if at_gateway.deferral.is_on(began) && shares.defers_tasks() {
                shares.env.defer().await;
                began = shares.env.now();
            }
            TIME_AT_LEADER.set(Duration::ZERO);
            let progress = futures::poll!(&mut session);
            drop(lease);
            let now = shares.env.now();
            let took = shares.env.running_time(now - began).saturating_sub(TIME_AT_LEADER.get());
            unpaid += took;
            if unpaid >= LONG_POLL {
                self.pay(now, std::mem::take(&mut unpaid), took >= LONG_POLL);
            }
            match progress {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => futures::pending!(),
            }
        }
    }

    /// Short polls run up a debt too, once they take more time than the tenant's rate buys.
    fn pay(&self, now: Moment, time: Duration, was_long: bool) {
        let Throttles { shares, at_gateway, .. } = &*self.throttles;
        let threads_bought = f64::from(self.account.quota.tps.max(1)) * CREDIT_CPU.as_secs_f64();
        let long_debt = if was_long { time * DEBT_PER_LONG_POLL_TIME } else { Duration::ZERO };
        if was_long {
            at_gateway.deferral.note_long_poll(now, time);
        }
        at_gateway.owe(now, long_debt.max(time.div_f64(threads_bought)));
        if at_gateway.is_in_debt(now) && !shares.pool.is_crowded() {
            // It is active, though it may never come to a leader, so there may be a crowd.
            shares.permit(self.account, None, shares.network.me()).count_time(time);
        }
    }
}
