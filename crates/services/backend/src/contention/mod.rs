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
//!   all (`reconnaissance`), and otherwise holds the serial lock until it has them;
//! - one that has often come near a deadlock in some other way holds it meanwhile (`near_miss`);
//! - one of which nothing is known yet holds the serial lock to its end. Since it waits only briefly for
//!   that, and soon loses it, it also takes an update lock on all that it reads.
//!
//! Those locks are soft (see `rookery_transaction`), so nothing here can change an answer. A lone
//! statement and a read-only transaction are left alone: the gateway retries the one, and the other
//! cannot fail. See `journal/avoiding-aborts.md`.

mod accesses;
mod model;
mod near_miss;
mod predictor;
mod reconnaissance;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use rookery_coordinator::SerialLock;
use rookery_kv::{Advice, IndexId};
use rookery_sql::Prepared;
use rookery_transaction::{GlobalTxnId, SoftLockRequest, SoftWait};
use rookery_value::{Result, Value};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

pub(crate) use accesses::Accesses;
use model::{Context, News, Prediction};
pub(crate) use predictor::{Predictor, Surroundings};
pub(crate) use reconnaissance::Reconnaissance;

use crate::work::Worker;

/// Later kinds of statement no longer change a transaction's context.
const OUTLINES_MAX: usize = 128;
/// One that has queued this long for the serial lock keeps its anchor, since at another it would queue again.
const MOOR_AFTER: Duration = Duration::from_secs(1);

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
    is_unsure: bool,
    /// A wait for the serial lock has expired. It waits again only if it expects a conflict.
    has_given_up: bool,
    /// It expected a conflict in that wait, and so has already been as patient as that calls for.
    has_outwaited_conflict: bool,
    has_queued_long: bool,
    /// For the serial lock, in statements that then went on because nobody there used their indexes.
    waited_unrelated: Duration,
    /// It has made a plain query. Until then it takes its locks as it would in PostgreSQL.
    has_queried: bool,
    has_update_locks: bool,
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
        let lock_timeout = self.session.settings().timeout("lock_timeout");
        let mut advice = Advice { statement, is_plain_read, lock_timeout, ..Advice::default() };
        let mut to_sort = Vec::new();
        if !is_alone && !self.session.settings().is_read_only() {
            let (owner, predictor) = (self.open.kv.owner(), &self.open.attachment.predictor);
            let new =
                || Box::new(Scheduling::new(predictor.clone(), self.session.surroundings(), owner));
            let scheduling = self.open.kv.scheduling.get_or_insert_with(new);
            to_sort = scheduling.begin_statement(prepared, &mut advice).await;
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
    ) -> Scheduling {
        let now = surroundings.env.now();
        Scheduling {
            accesses: predictor.wants_sample(now).then(|| Accesses::new(now)),
            predictor,
            surroundings,
            owner,
            outlines: SmallVec::new(),
            patience: Duration::ZERO,
            is_cut_short: false,
            serial_lock: None,
            is_unsure: false,
            has_given_up: false,
            has_outwaited_conflict: false,
            has_queued_long: false,
            waited_unrelated: Duration::ZERO,
            has_queried: false,
            has_update_locks: false,
        }
    }

    /// Waits for the serial lock if the statement needs it, and adds what is predicted to `advice`.
    /// Returns the indexes in which its locks are to be taken in order.
    async fn begin_statement(&mut self, prepared: &Prepared, advice: &mut Advice) -> Vec<IndexId> {
        self.is_cut_short = true;
        self.serial_lock.iter_mut().for_each(|it| it.renew(prepared.indexes()));
        advice.patience = self.patience;
        let Some(outline) = prepared.outline() else { return Vec::new() };
        if !self.predictor.is_loaded() {
            Box::pin(self.predictor.load(&self.surroundings)).await;
        }
        let context = self.enter(outline, !prepared.is_pure_read());
        self.has_queried |= prepared.is_pure_read();
        self.consult_other_partitions(context).await;
        let mut prediction = self.predict(context, prepared);
        if prepared.declines_to_wait() {
            advice.patience = self.patience;
            return Vec::new();
        }
        if self.serial_lock.is_none() && self.needs_serial_lock(&prediction, prepared) {
            let is_guess = !self.expects_conflict(&prediction, prepared);
            let taking = self.take_serial_lock(is_guess, prepared, advice.lock_timeout);
            advice.queued = Box::pin(taking).await;
            // Those who were ahead in the queue have been learned from.
            self.is_unsure = false;
            self.consult_other_partitions(context).await;
            prediction = self.predict(context, prepared);
        }
        if !(self.needs_serial_lock(&prediction, prepared) || prediction.has_hazard_ahead) {
            self.serial_lock = None;
        }
        (advice.upgrades, advice.patience) = (prediction.upgrades, self.patience);
        // Those who were ahead may have shown that it will write what it reads, which is then no guess.
        let has_learned = prediction.has_own_upgrade && !self.has_outwaited_conflict;
        advice.is_guess = prepared.is_pure_read()
            && (prediction.is_new && prediction.is_unsure || self.has_given_up && !has_learned);
        advice.was_guess = prepared.is_pure_read() && self.has_given_up && !advice.is_guess;
        self.has_update_locks |= prediction.upgrades[0].is_some();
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

    /// By what was seen in its own context.
    fn expects_conflict(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        prediction.collides
            || prediction.has_own_hazard && self.has_unordered_hazard(prediction, prepared)
    }

    /// A query that takes all of its transaction's hazardous locks can take them in order instead.
    fn has_unordered_hazard(&self, prediction: &Prediction, prepared: &Prepared) -> bool {
        let can_sort =
            prepared.is_pure_read() && !prediction.is_spread && !prediction.has_hazard_ahead;
        self.has_queried && !prediction.hazards.is_empty() && !can_sort
    }

    pub fn end_statement(&mut self) {
        self.is_cut_short = false;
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

    fn enter(&mut self, outline: u64, writes: bool) -> Context {
        let history = self.outlines.iter().fold(0, |sum: u64, it| sum.wrapping_add(*it));
        let context = Context(FxBuildHasher.hash_one((history, outline)));
        if self.outlines.len() < OUTLINES_MAX && !self.outlines.contains(&outline) {
            self.outlines.push(outline);
        }
        self.accesses.iter_mut().for_each(|it| it.begin_statement(context, writes));
        context
    }

    fn predict(&mut self, context: Context, prepared: &Prepared) -> Prediction {
        let suspects = prepared.indexes().filter(|_| self.has_queried);
        let prediction = self.predictor.model.read().predict(context, suspects);
        if prediction.is_new {
            self.predictor.meet_new_context();
        }
        if prediction.is_familiar || prediction.patience > self.patience {
            self.patience = prediction.patience;
        }
        // Writes that nothing was read for take their locks as they would in PostgreSQL.
        self.is_unsure |= prediction.is_unsure && prepared.is_pure_read();
        prediction
    }

    /// Returns how long that took.
    async fn take_serial_lock(
        &mut self,
        is_guess: bool,
        prepared: &Prepared,
        lock_timeout: Option<Duration>,
    ) -> Duration {
        let Surroundings { coordinator, leader, env, .. } = &self.surroundings;
        let began = env.now();
        let applicant = SoftLockRequest {
            owner: self.owner,
            patience: self.patience,
            is_guess,
            was_guess: false,
            waited: self.waited_unrelated,
            lock_timeout,
        };
        let indexes = prepared.indexes().collect();
        let (lock, wait) = coordinator.take_serial_lock(leader, applicant, indexes).await;
        let queued = env.now() - began;
        self.has_queued_long |= queued >= MOOR_AFTER;
        let Some(lock) = lock else {
            self.waited_unrelated += queued;
            return queued;
        };
        let has_expired = matches!(wait, Ok(SoftWait::Expired(_)));
        self.has_given_up |= has_expired;
        self.has_outwaited_conflict |= has_expired && !is_guess;
        // One that expected a conflict goes on as if it had the lock, so as not to wait twice for that.
        self.serial_lock = (!(has_expired && is_guess)).then_some(lock);
        if wait != Ok(SoftWait::None) && self.predictor.model.read().is_warming_up() {
            self.predictor.model.write().count_wait(wait.unwrap_or(SoftWait::Skipped));
            self.predictor.hear(News::Change, &self.surroundings);
        }
        queued
    }
}

impl Drop for Scheduling {
    fn drop(&mut self) {
        let Some(accesses) = self.accesses.take() else { return };
        let observation = accesses.into_observation(self.surroundings.env.now());
        if observation.writes() || !self.is_cut_short {
            let news = self.predictor.model.write().learn(observation);
            self.predictor.hear(news, &self.surroundings);
        }
    }
}
