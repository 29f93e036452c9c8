//! Keeping the transactions of an application that never retries from aborting each other.
//!
//! Such an application reads a row, and some statements later writes it. Once two have read it, one must
//! fail, so the second must be kept from reading. That takes a prediction. The `accesses` of transactions
//! are recorded, a `model` learns from them what follows each statement, and before each statement a
//! [`Scheduling`] acts on that:
//!
//! - a read that is expected to be written takes an update lock;
//! - a transaction that is expected to write is slow to give way;
//! - one that would take update locks in no fixed order takes them in order, if one query finds them
//!   all (`reconnaissance`), and otherwise holds a serial lock on its tables until it has them;
//! - if such rows are seldom shared, it holds one of a number of slots instead, and only in a crowd;
//! - one that often comes near a deadlock in some other way (`near_miss`) holds one meanwhile, on a key
//!   if that is enough (`collisions`);
//! - one of which too little is known holds one to its end, on each table that it comes to. The very first
//!   of a kind also keeps out the first of any other, and takes an update lock on all that it reads.
//!
//! In a split tenant, a kind that keeps to its anchor takes its serial lock only there (`locality`).
//!
//! Those locks are soft (see `rookery_transaction`), so nothing here can change an answer. A lone
//! statement and a read-only transaction are left alone: the gateway retries the one, and the other
//! cannot fail. See `journal/avoiding-aborts.md` and `journal/serial-locks-by-key.md`.

mod accesses;
mod collisions;
mod locality;
mod model;
mod near_miss;
mod predictor;
mod reconnaissance;

use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Either, select};
use rookery_coordinator::{SerialLock, SerialReach};
use rookery_kv::{Access, Advice, ColumnSet, IndexId};
use rookery_layout::Layout;
use rookery_sql::Prepared;
use rookery_transaction::{GlobalTxnId, SerialKey, SerialScope, SoftLockRequest, SoftWait};
use rookery_value::{Result, Value};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use accesses::Accesses;
use collisions::{Arguments, table_set};
use model::{Context, Prediction};
pub(crate) use predictor::{Predictor, Surroundings};
pub(crate) use reconnaissance::Reconnaissance;

use crate::work::Worker;

/// Later kinds of statement no longer change a transaction's context.
const OUTLINES_MAX: usize = 128;
/// One that has queued this long for the serial lock keeps its anchor, since at another it would queue again.
const MOOR_AFTER: Duration = Duration::from_millis(500);

/// One transaction's dealings with its predictor. It is learned from when this is dropped.
pub(crate) struct Scheduling {
    predictor: Arc<Predictor>,
    surroundings: Surroundings,
    owner: GlobalTxnId,
    outlines: SmallVec<[u64; 8]>,
    patience: Duration,
    pub accesses: Option<Accesses>,
    /// Its last statement did not end well, so it may have had more to do.
    is_cut_short: bool,
    serial_lock: Option<SerialLock>,
    /// What that covers, if it was taken before all its tables were known.
    tables_so_far: Option<Access>,
    /// It is among the statements of its near misses. `span_before` is as of the last statement.
    span: Option<Span>,
    span_before: Option<Span>,
    is_unsure: bool,
    /// A wait for the serial lock has expired. It waits again only if it expects a conflict.
    has_given_up: bool,
    /// It expected a conflict in that wait, and so has already been as patient as that calls for.
    has_outwaited_conflict: bool,
    /// It has the serial lock only because it outwaited an idle holder on a guess.
    has_outlasted: bool,
    has_queued_long: bool,
    queued_as_new: Option<Context>,
    /// For the serial lock, in statements that then went on because nobody there used their indexes.
    waited_unrelated: Duration,
    /// It has made a plain query. Until then it takes its locks as it would in PostgreSQL.
    has_queried: bool,
    has_update_locks: bool,
    /// The tables in which it has taken some without a serial lock.
    entered_freely: ColumnSet,
    /// That of its present statement: see [`locality::Locality::divisions`].
    divisions: u16,
    /// It has read at another partition.
    has_crossed: bool,
    /// And has waited for a lock there.
    has_met: bool,
    /// The statement for which it took a serial lock only at its anchor.
    kept_local: Option<Context>,
    split_layout: Option<Arc<Layout>>,
}

/// What a transaction's statements so far mean for its predictions. One that adopts it goes on from there.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct History {
    outlines: Vec<u64>,
    patience: Duration,
    span: Option<Span>,
    is_unsure: bool,
    has_queried: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    key: Option<u64>,
}

#[derive(Clone, Copy)]
struct Statement<'a> {
    context: Context,
    prepared: &'a Prepared,
    arguments: &'a [Value],
}

impl Worker<'_, '_, '_> {
    /// Call it before each statement. One that `is_alone` is the whole of its transaction.
    pub async fn schedule(
        &mut self,
        prepared: &Arc<Prepared>,
        arguments: &[Value],
        is_alone: bool,
    ) -> Result<()> {
        let (statement, is_plain_read) = (Some(prepared.id()), prepared.is_pure_read());
        let lock_timeout = self.session.undoable.summary.lock_timeout;
        let mut advice = Advice { statement, is_plain_read, lock_timeout, ..Advice::default() };
        let mut to_sort = Vec::new();
        if !is_alone && !self.session.undoable.summary.is_read_only {
            let (owner, predictor) = (self.open.kv.owner(), &self.open.attachment.predictor);
            let is_first = self.begins && self.open.kv.scheduling.is_none();
            let layout = self.open.kv.split_layout().filter(|_| self.open.kv.scheduling.is_none());
            let layout = layout.cloned();
            let new = || {
                let surroundings = self.session.surroundings();
                Box::new(Scheduling::new(predictor.clone(), surroundings, owner, layout))
            };
            let scheduling = self.open.kv.scheduling.get_or_insert_with(new);
            if let Some(history) = self.open.adopted_history.take() {
                scheduling.go_on_from(*history);
            }
            // THROTTLE-5. It comes before any soft lock, which the wait would cost it.
            let leader = &self.open.leader;
            if is_first
                && leader.is_throttled()
                && scheduling.is_expected_to_write(prepared)
                && Box::pin(leader.hold_back(owner, lock_timeout)).await
            {
                return Err(crate::resend::lost(rookery_kv::Error::StaleLayout));
            }
            to_sort = scheduling.begin_statement(prepared, arguments, &mut advice).await;
            if scheduling.has_queued_long {
                self.open.kv.pin_anchor();
            }
        }
        self.open.kv.advise(advice);
        if !to_sort.is_empty() {
            Box::pin(self.reconnoitre(prepared, arguments, to_sort)).await?;
        }
        Ok(())
    }
}

impl Scheduling {
    fn new(
        predictor: Arc<Predictor>,
        surroundings: Surroundings,
        owner: GlobalTxnId,
        split_layout: Option<Arc<Layout>>,
    ) -> Scheduling {
        let now = surroundings.env.now();
        predictor.open.fetch_add(1, Relaxed);
        Scheduling {
            accesses: predictor.wants_sample(now).then(|| Accesses::new(now)),
            predictor,
            surroundings,
            owner,
            outlines: SmallVec::new(),
            patience: Duration::ZERO,
            is_cut_short: false,
            serial_lock: None,
            tables_so_far: None,
            span: None,
            span_before: None,
            is_unsure: false,
            has_given_up: false,
            has_outwaited_conflict: false,
            has_outlasted: false,
            has_queued_long: false,
            queued_as_new: None,
            waited_unrelated: Duration::ZERO,
            has_queried: false,
            has_update_locks: false,
            entered_freely: ColumnSet::NONE,
            divisions: 1,
            has_crossed: false,
            has_met: false,
            kept_local: None,
            split_layout,
        }
    }

    /// Waits for the serial lock if the statement needs it, and adds what is predicted to `advice`.
    /// Returns the indexes in which its locks are to be taken in order.
    async fn begin_statement(
        &mut self,
        prepared: &Prepared,
        arguments: &[Value],
        advice: &mut Advice,
    ) -> Vec<IndexId> {
        self.is_cut_short = true;
        self.serial_lock.iter_mut().for_each(|it| it.renew(prepared.indexes()));
        advice.patience = self.patience;
        let Some(outline) = prepared.outline() else { return Vec::new() };
        if !self.predictor.is_loaded() {
            Box::pin(self.predictor.load(&self.surroundings)).await;
        }
        let context = self.enter(outline, !prepared.is_pure_read(), arguments);
        let statement = Statement { context, prepared, arguments };
        self.has_queried |= prepared.is_pure_read();
        self.consult_other_partitions(context).await;
        let mut prediction = self.predict(statement);
        if prepared.declines_to_wait() {
            advice.patience = self.patience;
            return Vec::new();
        }
        if self.serial_lock.is_none() && self.needs_serial_lock(&prediction, prepared) {
            let is_first = prediction.is_new && self.predictor.open.load(Relaxed) > 1;
            if is_first && self.queued_as_new.is_none() {
                self.queued_as_new = Some(statement.context);
                self.predictor.queued_as_new.lock().push(statement.context);
            }
            let taking = self.take_serial_lock(statement, prediction, advice.lock_timeout);
            advice.queued = Box::pin(taking).await;
            // Those who were ahead in the queue have been learned from.
            self.is_unsure = false;
            self.consult_other_partitions(context).await;
            prediction = self.predict(statement);
        }
        if !self.keeps_serial_lock(&prediction, prepared) {
            self.serial_lock = None;
        } else if self.tables_so_far.is_some() {
            advice.queued += Box::pin(self.widen_serial_lock(&prediction, prepared, advice)).await;
        }
        (advice.upgrades, advice.patience) = (prediction.upgrades, self.patience);
        // Those who were ahead may have shown that it will write what it reads, which is then no guess.
        let has_learned = prediction.has_own_upgrade && !self.has_outwaited_conflict;
        advice.is_guess = prepared.is_pure_read()
            && (prediction.is_new && prediction.is_unsure
                || self.has_given_up && !has_learned
                || prediction.is_warming_up && !prediction.has_own_upgrade);
        advice.was_guess = prepared.is_pure_read()
            && (self.has_given_up || self.has_outlasted)
            && !advice.is_guess;
        self.has_update_locks |= prediction.upgrades[0].is_some();
        if self.serial_lock.is_none() {
            self.entered_freely |= upgraded_tables(&prediction);
        }
        if prepared.is_pure_read() && !prediction.is_spread {
            prediction.hazards
        } else {
            Vec::new()
        }
    }

    /// The serial lock does not keep out those at a partition that knows `context`, and so has them
    /// take update locks instead.
    async fn consult_other_partitions(&self, context: Context) {
        let is_familiar = self.predictor.model.read().is_familiar(context);
        if !is_familiar && !self.surroundings.leader.layout().is_whole() {
            Box::pin(self.predictor.refresh(&self.surroundings)).await;
        }
    }

    fn needs_serial_lock(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        let may_conflict = self.is_unsure || self.has_unordered_hazard(prediction, prepared);
        may_conflict && !self.has_given_up || self.expects_conflict(prediction, prepared)
    }

    /// One that is not yet familiar keeps a lock that it has, but does not queue for hazards that nobody has seen.
    fn awaits_serial_lock(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        match prediction.is_familiar {
            true => self.keeps_serial_lock(prediction, prepared),
            false => self.needs_serial_lock(prediction, prepared),
        }
    }

    fn keeps_serial_lock(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        self.needs_serial_lock(prediction, prepared)
            || prediction.has_hazard_ahead
            || self.is_crowded(prediction.slots_ahead)
    }

    /// The tenant's other partitions are taken to have as many transactions as this one.
    fn is_crowded(&self, slots: Option<u16>) -> bool {
        slots.is_some_and(|slots| {
            let partitions = self.surroundings.leader.layout().partitions().len();
            self.predictor.open.load(Relaxed) as usize * partitions > slots.into()
        })
    }

    fn knows_its_tables(&self, prediction: &Prediction) -> bool {
        prediction.is_familiar && !self.is_unsure
    }

    fn tables(&self, prediction: &Prediction, prepared: &Prepared) -> Access {
        let may_write = prepared.indexes().take_while(|_| !self.knows_its_tables(prediction));
        let seen = prediction.collisions.tables.unwrap_or(Access::EXISTS);
        seen | Access::new(ColumnSet::NONE, table_set(may_write))
    }

    fn reach(&self, prediction: &Prediction) -> SerialReach {
        match self.divisions > 1 && self.knows_its_tables(prediction) {
            true => SerialReach::Anchor,
            false => SerialReach::Tenant,
        }
    }

    /// To widen it could deadlock, so it covers all that is expected to follow.
    fn scope(&self, prediction: &Prediction, prepared: &Prepared) -> SerialScope {
        let tables = self.tables(prediction, prepared);
        if !self.knows_its_tables(prediction) {
            let is_first = prediction.is_new && prediction.is_unsure;
            return SerialScope {
                tables: if is_first { tables | SerialScope::NEW_KIND } else { tables },
                key: None,
            };
        }
        let has_hazard =
            prediction.has_hazard_ahead || self.has_unordered_hazard(prediction, prepared);
        let slot = |slots: u16| {
            let slots = u64::from(slots.div_ceil(self.divisions));
            SerialKey::Slot((FxBuildHasher.hash_one(self.owner) % slots) as u16)
        };
        let key = match self.span {
            _ if has_hazard => None,
            Some(span) => span.key.map(SerialKey::Family),
            None => prediction.slots.into_iter().chain(prediction.slots_ahead).min().map(slot),
        };
        SerialScope { tables, key }
    }

    /// By what was seen in its own context.
    fn expects_conflict(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        self.span.is_some()
            || self.needs_slot(prediction)
            || prediction.has_own_hazard && self.has_unordered_hazard(prediction, prepared)
    }

    /// One that came before the crowd has rows that the holders of slots will wait for, so it must not queue behind them.
    fn needs_slot(&self, prediction: &Prediction) -> bool {
        self.has_queried
            && self.is_crowded(prediction.slots)
            && !self.entered_freely.covers(upgraded_tables(prediction))
    }

    /// A query that takes all of its transaction's hazardous locks can take them in order instead.
    fn has_unordered_hazard(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        let can_sort =
            prepared.is_pure_read() && !prediction.is_spread && !prediction.has_hazard_ahead;
        self.has_queried && !prediction.hazards.is_empty() && !can_sort
    }

    pub fn end_statement(&mut self, has_crossed: bool, has_met: bool) {
        (self.is_cut_short, self.has_crossed, self.has_met) = (false, has_crossed, has_met);
        self.serial_lock.iter_mut().for_each(|it| it.renew(std::iter::empty()));
    }

    /// For a transaction that may be begun again elsewhere, and would then wait for itself. Returns
    /// whether it now holds no soft lock.
    pub fn let_drift(&mut self) -> bool {
        if !self.has_update_locks {
            self.serial_lock = None;
        }
        !self.has_update_locks
    }

    pub fn history(&self) -> History {
        let Scheduling { ref outlines, patience, span, is_unsure, has_queried, .. } = *self;
        History { outlines: outlines.to_vec(), patience, span, is_unsure, has_queried }
    }

    fn go_on_from(&mut self, history: History) {
        let History { outlines, patience, span, is_unsure, has_queried } = history;
        (self.outlines, self.patience, self.span) = (outlines.into(), patience, span);
        (self.is_unsure, self.has_queried) = (is_unsure, has_queried);
    }

    /// For a transaction whose next statement is this query.
    fn is_expected_to_write(&self, prepared: &Prepared) -> bool {
        prepared.outline().filter(|_| prepared.is_pure_read()).is_some_and(|outline| {
            let model = self.predictor.model.read();
            !model.predict(self.context_of(outline), std::iter::empty()).patience.is_zero()
        })
    }

    fn context_of(&self, outline: u64) -> Context {
        let history = self.outlines.iter().fold(0, |sum: u64, it| sum.wrapping_add(*it));
        Context(FxBuildHasher.hash_one((history, outline)))
    }

    fn enter(&mut self, outline: u64, writes: bool, arguments: &[Value]) -> Context {
        self.span_before = self.span;
        let context = self.context_of(outline);
        if self.outlines.len() < OUTLINES_MAX && !self.outlines.contains(&outline) {
            self.outlines.push(outline);
        }
        self.accesses.iter_mut().for_each(|it| it.begin_statement(context, writes, arguments));
        context
    }

    fn predict(&mut self, Statement { context, prepared, arguments }: Statement) -> Prediction {
        let suspects = prepared.indexes().filter(|_| self.has_queried);
        let prediction = self.predictor.model.read().predict(context, suspects);
        if let Some(layout) = &self.split_layout {
            self.divisions = self.predictor.model.read().locality.divisions(context, layout);
        }
        if prediction.is_new || prediction.collisions.is_on_trial {
            self.predictor.watch_closely();
        }
        let begin = |chosen| Span { key: Arguments::new(arguments).key(chosen) };
        let continued = self.span_before.filter(|_| prediction.collisions.keeps);
        self.span = continued.or_else(|| prediction.collisions.takes.map(begin));
        if prediction.is_familiar || prediction.patience > self.patience {
            self.patience = prediction.patience;
        }
        // Writes that nothing was read for take their locks as they would in PostgreSQL.
        self.is_unsure |= prediction.is_unsure && prepared.is_pure_read();
        // A young kind is not let go before it has been compared with one that came beside it.
        self.is_unsure |= prepared.is_pure_read()
            && prediction.is_warming_up
            && !prediction.patience.is_zero()
            && self.has_stranger_queued(context);
        prediction
    }

    fn has_stranger_queued(&self, own: Context) -> bool {
        let is_unseen = |it| self.predictor.model.read().predict(it, std::iter::empty()).is_new;
        self.predictor.queued_as_new.lock().iter().any(|&it| it != own && is_unseen(it))
    }

    fn guess(&self, waited: Duration, lock_timeout: Option<Duration>) -> SoftLockRequest {
        let Scheduling { owner, patience, .. } = *self;
        SoftLockRequest { owner, patience, is_guess: true, was_guess: false, waited, lock_timeout }
    }

    /// Returns how long that took. After one wait that has expired, it is left as it is.
    async fn widen_serial_lock(
        &mut self,
        prediction: &Prediction,
        prepared: &Prepared,
        advice: &Advice,
    ) -> Duration {
        let (tables, began) = (self.tables(prediction, prepared), self.surroundings.env.now());
        let request = self.guess(advice.queued, advice.lock_timeout);
        if let Some((lock, held)) = self.serial_lock.as_mut().zip(self.tables_so_far)
            && !held.covers(tables)
        {
            let scope = SerialScope { tables, key: None };
            let wait = lock.take(request, scope, prepared.indexes().collect()).await;
            self.tables_so_far =
                (!matches!(wait, Ok(SoftWait::Expired(_)))).then_some(held | tables);
        }
        self.surroundings.env.now() - began
    }

    /// Returns how long that took. It leaves the queue, or asks for another, as soon as what is learned
    /// meanwhile allows, so that no queue outlasts its reason.
    async fn take_serial_lock(
        &mut self,
        statement: Statement<'_>,
        mut prediction: Prediction,
        lock_timeout: Option<Duration>,
    ) -> Duration {
        let Surroundings { coordinator, leader, env } = self.surroundings.clone();
        let (predictor, prepared, began) = (self.predictor.clone(), statement.prepared, env.now());
        let reach = self.reach(&prediction);
        self.kept_local = (reach == SerialReach::Anchor).then_some(statement.context);
        let mut lock = coordinator.serial_lock(&leader, self.owner, reach);
        let mut is_guess = !self.expects_conflict(&prediction, prepared);
        let wait = 'asking: loop {
            is_guess &= !(prediction.is_familiar && self.expects_conflict(&prediction, prepared));
            let waited = self.waited_unrelated + (env.now() - began);
            let request = SoftLockRequest { is_guess, ..self.guess(waited, lock_timeout) };
            let asked = self.scope(&prediction, prepared);
            self.tables_so_far = (!self.knows_its_tables(&prediction)).then_some(asked.tables);
            {
                let mut taking = pin!(lock.take(request, asked, prepared.indexes().collect()));
                while asked.key.is_some() || self.scope(&prediction, prepared) == asked {
                    let news = pin!(predictor.new_verdict.notified());
                    if let Either::Right((wait, _)) = select(news, taking.as_mut()).await {
                        break 'asking Some(wait);
                    }
                    self.is_unsure = false;
                    prediction = self.predict(statement);
                    if !self.awaits_serial_lock(&prediction, prepared) {
                        break 'asking None;
                    }
                }
            }
            lock.give_back().await;
        };
        let queued = env.now() - began;
        self.has_queued_long |= queued >= MOOR_AFTER && reach == SerialReach::Tenant;
        if wait == Some(Ok(SoftWait::Unrelated)) {
            self.waited_unrelated += queued;
            return queued;
        }
        let has_expired = matches!(wait, Some(Ok(SoftWait::Expired(_))));
        self.has_given_up |= has_expired;
        self.has_outlasted |= is_guess && wait == Some(Ok(SoftWait::Outlasted));
        self.has_outwaited_conflict |= has_expired && !is_guess;
        // One that expected a conflict goes on as if it had the lock, so as not to wait twice for that.
        self.serial_lock = (wait.is_some() && !(has_expired && is_guess)).then_some(lock);
        queued
    }
}

fn upgraded_tables(prediction: &Prediction) -> ColumnSet {
    table_set(prediction.upgrades.iter().flatten().map(|it| it.index))
}

impl Drop for Scheduling {
    fn drop(&mut self) {
        let open = self.predictor.open.fetch_sub(1, Relaxed);
        if let Some(context) = self.queued_as_new {
            let mut queued = self.predictor.queued_as_new.lock();
            let at = queued.iter().position(|&it| it == context).expect("it was added");
            queued.swap_remove(at);
        }
        // It may have been a deadlock's victim, of a kind that the samples have missed.
        if self.is_cut_short && self.has_queried && !self.patience.is_zero() {
            self.predictor.watch_closely();
        }
        if let Some(context) = self.kept_local.filter(|_| self.has_crossed) {
            self.predictor.model.write().locality.count_outing(context, self.has_met);
        }
        let Some(accesses) = self.accesses.take() else { return };
        let mut observation = accesses.into_observation(self.surroundings.env.now());
        if observation.writes() || !self.is_cut_short {
            let mut model = self.predictor.model.write();
            if let Some(layout) = self.split_layout.as_ref().filter(|_| !self.is_cut_short) {
                observation.divisions =
                    model.locality.count(&observation.statements, self.has_crossed, layout);
            }
            let news = model.count_turn(open).max(model.learn(observation));
            drop(model);
            self.predictor.hear(news, &self.surroundings);
        }
    }
}
