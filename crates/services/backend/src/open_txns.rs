//! Transactions between their steps, and steps that can be cancelled.
//!
//! A waiting transaction has no task or timer of its own. One sweeper, which runs only while the
//! shelf holds something, drops those that nobody will come back for, and reports those that are idle.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use rookery_budget::{Budget, Stop, TenantMemory};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Link, SharedEnv};
use rookery_transaction::{IDLE_AFTER, IDLE_NOTICE_INTERVAL};
use rustc_hash::FxHashMap;

use crate::advisory::{HeldLock, Holdings};
use crate::protocol::StepId;
use crate::step::Open;

const SHARDS: usize = 32;
/// For a whole node. Each belongs to a client's connection somewhere.
const OPEN_MAX: usize = 128 << 10;
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct OpenTransactions {
    env: SharedEnv,
    shards: [Mutex<Shard>; SHARDS],
    sweeping: AtomicBool,
}

#[derive(Default)]
#[repr(align(64))]
struct Shard {
    open: FxHashMap<StepId, Box<Open>>,
    /// By session.
    locks: FxHashMap<u64, Box<Holdings>>,
    /// Transactions that were dropped for their memory, until their gateways have been told.
    evicted: FxHashMap<StepId, Link>,
    running: FxHashMap<StepId, Budget>,
}

impl OpenTransactions {
    pub fn new(env: SharedEnv) -> Arc<OpenTransactions> {
        Arc::new(OpenTransactions {
            env,
            shards: Default::default(),
            sweeping: AtomicBool::new(false),
        })
    }

    fn shard(&self, session: u64) -> &Mutex<Shard> {
        &self.shards[session as usize % SHARDS]
    }

    pub fn take_locks(&self, session: u64) -> Option<Box<Holdings>> {
        self.shard(session).lock().locks.remove(&session)
    }

    pub fn moved_locks(&self, session: u64) -> Vec<HeldLock> {
        self.shard(session).lock().locks.get(&session).map_or(Vec::new(), |it| it.list_if_moved())
    }

    pub fn put_locks(self: &Arc<Self>, session: u64, holdings: Box<Holdings>) {
        self.shard(session).lock().locks.insert(session, holdings);
        self.keep_sweeping();
    }

    pub fn take(&self, transaction: StepId) -> Option<Box<Open>> {
        self.shard(transaction.session).lock().open.remove(&transaction)
    }

    pub fn take_if(&self, transaction: StepId, test: impl Fn(&Open) -> bool) -> Option<Box<Open>> {
        let open = &mut self.shard(transaction.session).lock().open;
        test(open.get(&transaction)?).then(|| open.remove(&transaction))?
    }

    /// Says so only once.
    pub fn was_evicted(&self, transaction: StepId) -> bool {
        self.shard(transaction.session).lock().evicted.remove(&transaction).is_some()
    }

    pub fn is_full(&self, transaction: StepId) -> bool {
        self.shard(transaction.session).lock().open.len() >= OPEN_MAX / SHARDS
    }

    pub fn put(self: &Arc<Self>, transaction: StepId, mut open: Box<Open>) {
        open.report_idle_at = self.env.now() + IDLE_AFTER;
        self.shard(transaction.session).lock().open.insert(transaction, open);
        self.keep_sweeping();
    }

    fn keep_sweeping(self: &Arc<Self>) {
        if !self.sweeping.load(Ordering::SeqCst) && !self.sweeping.swap(true, Ordering::SeqCst) {
            self.env.spawn(self.clone().sweep());
        }
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            self.env.next_tick(SWEEP_INTERVAL).await;
            // Cleared before looking, so that whatever is put behind our back starts a new sweeper.
            self.sweeping.store(false, Ordering::SeqCst);
            let (mut remaining, now) = (0, self.env.now());
            for shard in &self.shards {
                let mut shard = shard.lock();
                let is_orphan = |open: &Open| {
                    open.link.is_broken()
                        || open.leader.loses(open.kv.owner(), false).now_or_never().is_some()
                };
                let orphans: Vec<_> = shard.open.extract_if(|_, open| is_orphan(open)).collect();
                let locks: Vec<_> = shard.locks.extract_if(|_, locks| locks.is_orphan()).collect();
                let evicted: Vec<_> =
                    shard.open.extract_if(|_, open| open.budget.is_evicted()).collect();
                shard.evicted.extend(evicted.iter().map(|(id, open)| (*id, open.link.clone())));
                shard.evicted.retain(|_, link| !link.is_broken());
                let idle = shard.open.iter_mut().filter(|it| now >= it.1.report_idle_at);
                for (_, open) in idle {
                    open.report_idle_at = now + IDLE_NOTICE_INTERVAL;
                    open.kv.report_idle();
                }
                remaining += shard.open.len() + shard.locks.len() + shard.evicted.len();
                drop(shard);
                drop((orphans, locks, evicted));
            }
            if remaining == 0 || self.sweeping.swap(true, Ordering::SeqCst) {
                return;
            }
        }
    }

    /// Resolves once the step is cancelled or evicted. A step that never waits need never call this.
    pub async fn stopped(&self, step: StepId, budget: &Budget) -> Stop {
        struct Listed<'a>(&'a OpenTransactions, StepId);
        impl Drop for Listed<'_> {
            fn drop(&mut self) {
                self.0.shard(self.1.session).lock().running.remove(&self.1);
            }
        }
        self.shard(step.session).lock().running.insert(step, budget.clone());
        let _listed = Listed(self, step);
        poll_fn(|context| budget.poll_stop(context)).await
    }

    /// A step is not listed until it waits. If its first poll is long, the gateway's next try finds it.
    pub fn running(&self, step: StepId, tenant: &TenantMemory) -> Option<Budget> {
        let listed = self.shard(step.session).lock().running.get(&step).cloned();
        listed.or_else(|| tenant.overrunning(step.label()))
    }
}
