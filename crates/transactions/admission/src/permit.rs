//! One transaction's dealings with its tenant's share: to begin, and to go on.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use rookery_budget::Budget;
use rookery_kv as kv;
use rookery_memory::Allowance;
use rookery_runtime::{Env, Moment, NodeId};

use crate::buckets::{CREDIT_CPU, CREDIT_LOG_BYTES, Grant, Purchase};
use crate::budget::Resource;
use crate::throttle::note_time_at_leader;
use crate::{Line, Share, log_bytes};

/// How long a transaction waits to begin before it is refused.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// A step that has held a thread for this long takes turns.
const LONG_STEP: Duration = Duration::from_millis(4);
/// In a crowd, so does one that holds this much. It may be keeping the disk's threads busy instead.
const LARGE_STEP_BYTES: u64 = 8 << 20;
/// In a crowd, the further polls of a step that has held a thread for this long are deferred.
const DEFERRED_STEP: Duration = Duration::from_micros(100);
const TURN: Duration = Duration::from_millis(2);
/// A transaction that has used this many credits waits for more, though its steps be short.
const LONG_CREDITS: f64 = 8.0;
/// The head of a line looks at the purse this often.
const NAP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub enum RequestKind {
    Transaction,
    /// Preparing a statement. Many drivers do before each one that they run.
    Description,
    Login,
}

impl RequestKind {
    fn purchase(self) -> Purchase {
        Purchase::Beginning(match self {
            RequestKind::Transaction | RequestKind::Login => 1.0,
            RequestKind::Description => 0.1,
        })
    }
}

pub struct Permit {
    share: Arc<Share>,
    caller: NodeId,
    budget: Budget,
    /// The CPU that it has used, and how much of that is paid for.
    credits_spent: f64,
    credits_paid: f64,
}

impl Permit {
    pub(crate) fn new(share: Arc<Share>, caller: NodeId) -> Permit {
        let budget = Budget::open(&share.throttles.memory);
        Permit { share, caller, budget, credits_spent: 0.0, credits_paid: 1.0 }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn allowance(&self) -> &Arc<Allowance> {
        &self.share.allowance
    }

    /// Waits until the errand may begin. Call it before taking any lock (R10).
    pub async fn admit(&self, errand: RequestKind) -> kv::Result<()> {
        let purchase = errand.purchase();
        if self.buy(purchase) {
            return Ok(());
        }
        let waiting = self.env().timeout(WAIT_MAX, self.wait_to_buy(purchase));
        if Box::pin(waiting).await.is_err() {
            let (tps, millis) = (self.share.tps.load(Relaxed), CREDIT_CPU.as_millis());
            let is_short = self.share.grant(self.env().now(), self.caller).levels != [None; 2];
            let rest = match is_short {
                true => "or more than it lately did on a node that is now full; slow down",
                false => "and there is no more to lend; slow down, or resize it",
            };
            return Err(kv::Error::Overloaded(format!(
                "it is using more than its share of {tps} transactions a second, each of \
                 {millis} ms of CPU and {CREDIT_LOG_BYTES} bytes of log, {rest}"
            )));
        }
        // A leader that has begun to hand over meanwhile wants no new work.
        let is_leaving = self.share.leader.as_ref().is_some_and(|leader| leader.is_draining());
        if is_leaving { Err(kv::Error::LeaderLost) } else { Ok(()) }
    }

    /// Runs one step of the transaction, which buys more credits and takes turns if it goes on for
    /// long. The work is held up only where it would have let other tasks run anyway.
    pub async fn pace<T>(&mut self, mut work: Pin<&mut impl Future<Output = T>>) -> T {
        if self.credits_spent >= LONG_CREDITS.max(self.credits_paid + 1.0) {
            Box::pin(self.extend()).await;
        }
        let (outcome, busy) = self.pace_brief(work.as_mut()).await;
        self.credits_spent += busy.div_duration_f64(CREDIT_CPU);
        let Some(outcome) = outcome else { return Box::pin(self.pace_long(work)).await };
        if self.credits_spent > self.credits_paid && self.credits_spent < LONG_CREDITS {
            let overrun = Purchase::Overrun(self.take_bill());
            self.buy(overrun);
        }
        outcome
    }

    /// Runs one request of a transaction that began at another partition. It was admitted there,
    /// and here it pays for the CPU that it uses, without waiting unless it goes on for long.
    /// `budget` is that of all the transaction's requests here.
    pub async fn serve<T>(mut self, budget: &Budget, work: Pin<&mut impl Future<Output = T>>) -> T {
        (self.credits_paid, self.budget) = (0.0, budget.clone());
        budget.resume();
        self.pace(Pin::new(&mut budget.charge_polls(work))).await
    }

    /// Runs `work` until it ends or turns out to be long, and says how long it held a thread.
    async fn pace_brief<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> (Option<T>, Duration) {
        let (Share { shares, throttles, .. }, mut busy) = (&*self.share, Duration::ZERO);
        // Many tenants' long transactions can fill the threads with steps too short to run up a debt.
        let is_long = self.credits_spent >= LONG_CREDITS && shares.pool.is_crowded();
        loop {
            let (mut began, mut permits) = (shares.env.now(), None);
            if (busy >= DEFERRED_STEP || throttles.defers_steps(began)) && shares.defers_tasks() {
                shares.env.defer().await;
                began = shares.env.now();
            }
            if is_long || throttles.holds_steps_back(began) {
                permits = Some(Box::pin(throttles.admit_step(&self.budget)).await);
                began = shares.env.now();
            }
            let progress = futures::poll!(work.as_mut());
            drop(permits);
            let now = shares.env.now();
            let took = shares.env.running_time(now - began);
            throttles.note_step(now, took);
            busy += took;
            match progress {
                Poll::Ready(outcome) => return (Some(outcome), busy),
                Poll::Pending if self.takes_turns(busy) => return (None, busy),
                Poll::Pending => futures::pending!(),
            }
        }
    }

    fn takes_turns(&self, busy: Duration) -> bool {
        let shares = &self.share.shares;
        let is_large = || self.budget.held_bytes() >= LARGE_STEP_BYTES && shares.pool.is_crowded();
        (busy >= LONG_STEP || is_large()) && shares.resources.is_fair
    }

    async fn pace_long<T>(&mut self, mut work: Pin<&mut impl Future<Output = T>>) -> T {
        loop {
            // The work has just said that it is not ready, and will wake this task when it is.
            futures::pending!();
            self.extend().await;
            let (outcome, took) = self.take_turn(work.as_mut()).await;
            self.credits_spent += took.div_duration_f64(CREDIT_CPU);
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// In a crowd a turn lasts its whole time whatever the work is doing, so that what it hands
    /// to the disk's threads is counted and limited too. Alone, it ends when the work first waits.
    async fn take_turn<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> (Option<T>, Duration) {
        let (shares, env) = (&self.share.shares, self.env());
        let (_permits, length) = match shares.pool.is_crowded() {
            true => (shares.turns.take_in_a_crowd(&self.share.turns, &self.budget).await, TURN),
            false => (shares.turns.take_alone().await, Duration::ZERO),
        };
        let (began, mut timer) = (env.now(), None);
        let mut poll = |context: &mut Context<'_>| {
            let (began, progress) = (env.now(), work.as_mut().poll(context));
            note_time_at_leader(env.running_time(env.now() - began));
            progress
        };
        let turn = poll_fn(|context| match poll(context) {
            Poll::Ready(outcome) => Poll::Ready(Some(outcome)),
            Poll::Pending if env.now() - began >= length => Poll::Ready(None),
            Poll::Pending => {
                timer.get_or_insert_with(|| env.sleep(length)).poll_unpin(context).map(|()| None)
            }
        });
        (turn.await, env.now() - began)
    }

    /// Pays for the CPU that it has used, and waits for the log that its tenant owes.
    async fn extend(&mut self) {
        let extension = Purchase::Extension(self.take_bill());
        if !self.buy(extension) {
            self.wait_to_buy(extension).await;
        }
    }

    fn take_bill(&mut self) -> f64 {
        let bill = (self.credits_spent - self.credits_paid).max(0.0);
        self.credits_paid += bill;
        bill
    }

    /// How long a large transaction takes to commit says nothing about the node.
    pub fn is_small(&self) -> bool {
        self.credits_spent <= 1.0
    }

    /// Notes how long a small commit that wrote took.
    pub fn committed(&self, took: Duration) {
        self.share.shares.commits.note(took);
    }

    async fn wait_to_buy(&self, purchase: Purchase) {
        let _head = OptionFuture::from(self.line(purchase).map(Line::lock)).await;
        while !self.buy_in_turn(purchase) {
            self.env().sleep(NAP).await;
        }
    }

    /// Buys at once, unless that would be to jump a line.
    fn buy(&self, purchase: Purchase) -> bool {
        if !self.share.shares.is_rationed.load(Relaxed) {
            self.count(purchase);
            return true;
        }
        self.line(purchase).is_none_or(|line| line.try_lock().is_ok()) && self.buy_in_turn(purchase)
    }

    fn line(&self, purchase: Purchase) -> Option<&Line> {
        match purchase {
            Purchase::Beginning(_) => Some(&self.share.beginning),
            Purchase::Overrun(_) => None,
            Purchase::Extension(_) => Some(&self.share.extending),
        }
    }

    fn buy_in_turn(&self, purchase: Purchase) -> bool {
        let (share, now) = (&self.share, self.env().now());
        let grant = share.grant(now, self.caller);
        let (tps, log_bytes) = (share.tps.load(Relaxed).into(), log_bytes(share.leader.as_ref()));
        let mut buckets = share.buckets.lock();
        buckets.count_log(log_bytes);
        buckets.fill(now, tps, grant);
        let is_bought = buckets.buy(purchase) || grant == Grant::default();
        if is_bought {
            self.count(purchase);
        }
        is_bought
    }

    pub(crate) fn count_time(&self, time: Duration) {
        self.count(Purchase::Overrun(time.div_duration_f64(CREDIT_CPU)));
    }

    fn count(&self, purchase: Purchase) {
        let Share { shares, credits_used, tps, .. } = &*self.share;
        let before = credits_used.fetch_add((purchase.credits() * 100.0) as u64, Relaxed);
        if before / 100 >= tps.load(Relaxed).into() && !shares.is_one_hungry.load(Relaxed) {
            shares.is_one_hungry.store(true, Relaxed);
        }
    }

    fn env(&self) -> &dyn Env {
        &*self.share.shares.env
    }
}

impl Share {
    pub(crate) fn grant(&self, now: Moment, caller: NodeId) -> Grant {
        let state = self.leader.as_ref().map(|leader| leader.state());
        let voters = state.iter().flat_map(|state| &state.members.voters);
        let limits = self.shares.limits.read();
        let rations = voters.clone().chain([&caller]).filter_map(|node| limits.rations.get(node));
        let level = |resource| {
            // A gateway writes no log, and a login is no growth.
            let nodes = voters.clone().chain((resource == Resource::Processor).then_some(&caller));
            let budgets = nodes.filter_map(|&node| limits.budgets.get(&(node, resource)));
            budgets.filter_map(|it| it.level(now)).reduce(f64::min).filter(|_| state.is_some())
        };
        let multiple = rations.map(|ration| ration.at(now)).reduce(f64::min);
        Grant { multiple, levels: Resource::ALL.map(level) }
    }
}
