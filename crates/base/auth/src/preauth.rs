//! Connections that have yet to prove whose they are, and so cannot be charged to a tenant.
//!
//! They are charged to their address instead, and only if they fail. An address that has failed too
//! often is *suspect*, and its connections take turns with those of all other suspects.
//!
//! L1. No failure is held against a database or a token, and no right credential is ever refused.
//! L2. Suspects get one connection or page between them every [`TURN`]. Nobody else waits.
//! L3. A full lobby shows its oldest the door: refusing newcomers would let anyone who opens sockets
//!     and says nothing keep everybody out. Suspects cannot take more than half of it from others.
//! L4. Failures are kept in a table of fixed size. Addresses that share a slot share their record.
//! L5. Clients may share their address with an attacker. So visits are grouped by their [`Purpose`]:
//!     the groups get turns in rotation, and the oldest that is evicted is one of the largest group.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{Moment, SharedEnv};
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many failures an address may have unforgiven, and not be suspect.
const FAILURES_MAX: u32 = 20;
/// One failure is forgiven this often.
const FORGIVENESS: Duration = Duration::from_secs(6);
/// What a page, a health check or a connection that tries nothing counts as, beside a failure's [`FORGIVENESS`].
const KNOCK_COST: Duration = Duration::from_millis(50);
const TURN: Duration = Duration::from_millis(2);
/// How long a suspect waits to hear that it has failed again.
const REBUKE_DELAY: Duration = Duration::from_secs(1);
/// Those who have named a database are evicted this much sooner than those who may yet name another.
const DATABASE_WEIGHT: usize = 32;
const SLOTS: u64 = 4096;

pub struct PreAuthLimiter {
    env: SharedEnv,
    capacity: usize,
    /// Keeps an attacker from choosing whose slot to share.
    seed: u64,
    state: Mutex<State>,
    next_turn: tokio::sync::Mutex<Moment>,
}

/// What a connection has said that it comes for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Unknown,
    Handshake,
    HealthCheck,
    /// One that exists, so that nobody can make up groups.
    Database(u64),
    Other,
}

#[derive(Default)]
struct State {
    strangers: Visits,
    suspects: Visits,
    arrivals: u64,
    /// By slot: when all its failures will have been forgiven.
    forgiven_at: BTreeMap<u64, Moment>,
}

#[derive(Default)]
struct Visits {
    groups: BTreeMap<Purpose, Group>,
    by_size: BTreeSet<(usize, Purpose)>,
    count: usize,
}

#[derive(Default)]
struct Group {
    /// By order of arrival, each with the means to evict it.
    members: BTreeMap<u64, Arc<Notify>>,
    /// Only its holder waits with the other groups for a turn.
    head: Arc<tokio::sync::Mutex<()>>,
}

impl Visits {
    fn change<T>(&mut self, purpose: Purpose, change: impl FnOnce(&mut Group) -> T) -> T {
        let group = self.groups.entry(purpose).or_default();
        let (before, outcome, after) = (group.members.len(), change(group), group.members.len());
        self.count = self.count + after - before;
        let weight = if matches!(purpose, Purpose::Database(_)) { DATABASE_WEIGHT } else { 1 };
        self.by_size.remove(&(before * weight, purpose));
        if after == 0 {
            self.groups.remove(&purpose);
        } else {
            self.by_size.insert((after * weight, purpose));
        }
        outcome
    }

    fn evict(&mut self) {
        let Some(&(_, largest)) = self.by_size.last() else { return };
        let oldest = self.change(largest, |group| group.members.pop_first());
        oldest.inspect(|(_, eviction)| eviction.notify_one());
    }
}

impl State {
    fn visits(&mut self, of_suspects: bool) -> &mut Visits {
        if of_suspects { &mut self.suspects } else { &mut self.strangers }
    }
}

/// One connection's stay. If it ends without a verdict, it has failed, or else only knocked.
pub struct PreAuthSlot {
    preauth: Arc<PreAuthLimiter>,
    slot: u64,
    arrival: u64,
    came_as_suspect: bool,
    purpose: Mutex<Purpose>,
    eviction: Arc<Notify>,
    has_waited: AtomicBool,
    has_tried: AtomicBool,
    has_verdict: AtomicBool,
}

impl PreAuthLimiter {
    pub fn new(env: SharedEnv, capacity: usize, seed: u64) -> Arc<PreAuthLimiter> {
        let (state, next_turn) = Default::default();
        Arc::new(PreAuthLimiter { env, capacity, seed, state, next_turn })
    }

    pub fn enter(self: &Arc<Self>, address: IpAddr) -> PreAuthSlot {
        let network = match address.to_canonical() {
            IpAddr::V4(address) => u64::from(address.to_bits()),
            // Whoever has one of these has all that begin like it.
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        };
        let slot = xxh3_64_with_seed(&network.to_be_bytes(), self.seed) % SLOTS;
        let (came_as_suspect, eviction) = (self.suspects(slot), Arc::<Notify>::default());
        let mut state = self.state.lock();
        let (strangers, suspects) = (state.strangers.count, state.suspects.count);
        if strangers + suspects >= self.capacity {
            state.visits(suspects > strangers).evict();
        }
        state.arrivals += 1;
        let (arrival, visits) = (state.arrivals, state.visits(came_as_suspect));
        visits.change(Purpose::Unknown, |group| group.members.insert(arrival, eviction.clone()));
        PreAuthSlot {
            preauth: self.clone(),
            slot,
            arrival,
            came_as_suspect,
            purpose: Mutex::new(Purpose::Unknown),
            eviction,
            has_waited: AtomicBool::new(false),
            has_tried: AtomicBool::new(false),
            has_verdict: AtomicBool::new(false),
        }
    }

    fn suspects(&self, slot: u64) -> bool {
        let limit = self.env.now() + FORGIVENESS * FAILURES_MAX;
        self.state.lock().forgiven_at.get(&slot).is_some_and(|&at| at > limit)
    }

    fn blame(&self, slot: u64, cost: Duration) {
        let (now, state) = (self.env.now(), &mut *self.state.lock());
        let at = state.forgiven_at.entry(slot).or_default();
        // However much it has failed, an address is clear two minutes after it stops.
        *at = ((*at).max(now) + cost).min(now + FORGIVENESS * FAILURES_MAX * 2);
    }
}

impl PreAuthSlot {
    /// Runs the connection, unless it is evicted first.
    pub async fn host<T>(&self, connection: impl Future<Output = T>) -> Option<T> {
        let connection = async {
            self.wait_if_suspect().await;
            connection.await
        };
        self.host_at_once(connection).await
    }

    /// The same for a connection that will first [`PreAuthSlot::declare`] its purpose, and then wait.
    pub async fn host_at_once<T>(&self, connection: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = connection => Some(outcome),
            () = self.eviction.notified() => {
                if !self.has_verdict.swap(true, Relaxed) {
                    self.preauth.blame(self.slot, FORGIVENESS);
                }
                None
            }
        }
    }

    pub fn declare(&self, purpose: Purpose) {
        let mut state = self.preauth.state.lock();
        let visits = state.visits(self.came_as_suspect);
        let former = std::mem::replace(&mut *self.purpose.lock(), purpose);
        if let Some(eviction) = visits.change(former, |it| it.members.remove(&self.arrival)) {
            visits.change(purpose, |group| group.members.insert(self.arrival, eviction));
        }
    }

    /// Comes before anything costly, and before any credential is looked at. It waits only once.
    pub async fn take_turn(&self) {
        self.has_tried.store(true, Relaxed);
        self.await_turn().await;
    }

    /// The same for one that may try nothing, or is about to be refused and would come back at once.
    pub async fn await_turn(&self) {
        if !self.has_waited.load(Relaxed) {
            self.wait_if_suspect().await;
        }
    }

    /// Comes before each request that needs no credential. A few are no failure, but a flood is.
    pub async fn browse(&self) {
        self.preauth.blame(self.slot, KNOCK_COST);
        self.wait_if_suspect().await;
    }

    async fn wait_if_suspect(&self) {
        let PreAuthLimiter { env, next_turn, state, .. } = &*self.preauth;
        if self.preauth.suspects(self.slot) {
            let purpose = *self.purpose.lock();
            let head =
                state.lock().visits(self.came_as_suspect).change(purpose, |it| it.head.clone());
            let _head = head.lock().await;
            let mut next_turn = next_turn.lock().await;
            let turn = env.now().max(*next_turn);
            env.sleep(turn - env.now().min(turn)).await;
            *next_turn = turn + TURN;
            self.has_waited.store(true, Relaxed);
        }
    }

    pub fn welcome(&self) {
        self.has_verdict.store(true, Relaxed);
    }

    /// For a wrong credential. Says whether the address has failed too often, after a delay if so.
    /// The connection must not be given another try.
    pub async fn rebuke(&self) -> bool {
        self.has_verdict.store(true, Relaxed);
        self.preauth.blame(self.slot, FORGIVENESS);
        let is_suspect = self.preauth.suspects(self.slot);
        if is_suspect {
            self.preauth.env.sleep(REBUKE_DELAY).await;
        }
        is_suspect
    }
}

impl Drop for PreAuthSlot {
    fn drop(&mut self) {
        if !*self.has_verdict.get_mut() {
            let cost = if *self.has_tried.get_mut() { FORGIVENESS } else { KNOCK_COST };
            self.preauth.blame(self.slot, cost);
        }
        let mut state = self.preauth.state.lock();
        let visits = state.visits(self.came_as_suspect);
        visits.change(*self.purpose.get_mut(), |group| group.members.remove(&self.arrival));
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use futures::future::BoxFuture;
    use rookery_runtime::{Env, UnixMicros};

    use super::*;

    /// Sleeping moves it on at once.
    #[derive(Default)]
    struct Clock(Mutex<Duration>);

    impl Env for Clock {
        fn now(&self) -> Moment {
            Moment(*self.0.lock())
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            *self.0.lock() += duration;
            Box::pin(ready(()))
        }

        fn wall_clock(&self) -> UnixMicros {
            UnixMicros::default()
        }

        fn spawn_boxed(&self, _: BoxFuture<'static, ()>) {}
        fn offload_boxed(&self, _: Box<dyn FnOnce() + Send>) {}
        fn fill_random(&self, _: &mut [u8]) {}
    }

    const ATTACKER: [u8; 4] = [203, 0, 113, 9];
    const CLIENT: [u8; 4] = [198, 51, 100, 7];

    fn preauth() -> Arc<PreAuthLimiter> {
        PreAuthLimiter::new(Arc::new(Clock::default()), 100, 1)
    }

    /// How long it takes an address to have a thousand turns.
    fn turns(
        preauth: &Arc<PreAuthLimiter>,
        address: [u8; 4],
        ending: fn(&PreAuthSlot),
    ) -> Duration {
        let start = preauth.env.now();
        for _ in 0..1000 {
            let visit = preauth.enter(address.into());
            visit.take_turn().now_or_never().unwrap();
            ending(&visit);
        }
        preauth.env.now() - start
    }

    #[test]
    fn an_address_that_keeps_failing_is_paced_and_no_other_is() {
        let preauth = preauth();
        assert_eq!(turns(&preauth, ATTACKER, |_| {}), TURN * (1000 - FAILURES_MAX - 2));
        assert_eq!(turns(&preauth, CLIENT, PreAuthSlot::welcome), Duration::ZERO);
        assert_eq!(turns(&preauth, ATTACKER, PreAuthSlot::welcome), TURN * 1000);
        preauth.env.sleep(FORGIVENESS * FAILURES_MAX).now_or_never();
        assert_eq!(turns(&preauth, ATTACKER, PreAuthSlot::welcome), Duration::ZERO);
    }

    #[test]
    fn health_checks_are_free_and_a_flood_of_them_is_paced() {
        let preauth = preauth();
        let browse = |visit: &PreAuthSlot| visit.browse().now_or_never().unwrap();
        let (balancer, attacker) = (preauth.enter(CLIENT.into()), preauth.enter(ATTACKER.into()));
        for _ in 0..10_000 {
            browse(&balancer);
            preauth.env.sleep(KNOCK_COST).now_or_never();
        }
        assert!(!preauth.suspects(balancer.slot));
        let start = preauth.env.now();
        (0..10_000).for_each(|_| browse(&attacker));
        assert!(preauth.env.now() - start > TURN * 7000);
    }

    #[test]
    fn a_flood_from_a_suspect_evicts_only_its_own() {
        let preauth = preauth();
        turns(&preauth, ATTACKER, |_| {});
        let client = preauth.enter(CLIENT.into());
        let flood = Vec::from_iter((0..1000).map(|_| preauth.enter(ATTACKER.into())));
        let is_inside = |visit: &PreAuthSlot| visit.host(pending::<()>()).now_or_never().is_none();
        assert!(is_inside(&client));
        assert_eq!(flood.iter().filter(|visit| is_inside(visit)).count(), 99);
    }

    #[test]
    fn a_flood_from_a_clients_own_address_neither_evicts_it_nor_takes_its_turn() {
        for flood_purpose in [Purpose::Unknown, Purpose::Handshake, Purpose::Database(2)] {
            let preauth = preauth();
            turns(&preauth, ATTACKER, |_| {});
            let enter = |purpose| {
                let visit = preauth.enter(ATTACKER.into());
                visit.declare(purpose);
                visit
            };
            let client = enter(Purpose::Database(1));
            let flood = Vec::from_iter((0..1000).map(|_| enter(flood_purpose)));
            assert!(client.host_at_once(pending::<()>()).now_or_never().is_none());

            let present_turn = preauth.next_turn.try_lock().unwrap();
            let line = flood[950..].iter().chain([&client]);
            let mut line = Vec::from_iter(line.map(|visit| Box::pin(visit.take_turn())));
            assert!(line.iter_mut().all(|turn| turn.now_or_never().is_none()));
            drop(present_turn);
            assert!([0, 50].iter().all(|&place| (&mut line[place]).now_or_never().is_some()));
        }
    }

    #[test]
    fn failures_from_any_number_of_addresses_take_bounded_memory() {
        let preauth = preauth();
        for address in 0..100_000_u32 {
            preauth.enter(address.to_be_bytes().into()).take_turn().now_or_never();
        }
        let state = preauth.state.lock();
        assert_eq!(state.forgiven_at.len() as u64, SLOTS);
        assert!(state.strangers.groups.is_empty() && state.suspects.groups.is_empty());
    }
}
