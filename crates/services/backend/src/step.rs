//! One step of a transaction, from finding it to deciding its fate. Rules B1 to B7 are kept here.

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, poll_fn};
use rookery_admission::{Permit, RequestKind};
use rookery_budget::{Budget, Reservation, Stop, interruptible_polls, reserve};
use rookery_coordinator::Begun;
use rookery_kv as kv;
use rookery_layout::{Account, PartitionId};
use rookery_memory::Shortage;
use rookery_runtime::panic::Panicked;
use rookery_runtime::{Caller, Link, Moment};
use rookery_sql::{self as sql, kv_error};
use rookery_transaction::{CommitRecord, CommitToken, Leader, NOTE_BYTES_MAX};
use rookery_value::{Error, Result, SqlState};

use crate::Backend;
use crate::advisory::{AdvisoryLocks, Prolonged};
use crate::consent::Consent;
use crate::contention::Predictor;
use crate::owners::Listed;
use crate::protocol::{
    Effects, Need, PortalId, Progress, Reply, Step, StepId, Then, TxnOutcome, Work, withdrawn,
};
use crate::resend::{self, Repetition, Resent};
use crate::rows::{Portal, Stream};
use crate::session::Session;
use crate::trace::Traced;
use crate::work::Worker;

/// A step brings its tenant's size along. One that writes for longer than this leaves the commit to the
/// next step, which brings the size as it is then.
const COMMITTING_STEP_MAX: Duration = Duration::from_secs(1);
/// Enough for most replies, so that they are allocated once.
const REPLY_BYTES: usize = 256;
/// A larger request is charged to its tenant, though the link that it came over allocated it.
const UNCHARGED_REQUEST_BYTES_MAX: usize = 32 << 10;
const MEMORY_PAUSE: Duration = Duration::from_secs(1);
/// A step that is stopped waits this long to be confirmed, without which its transaction is lost.
const STOP_GRACE: Duration = Duration::from_secs(2);
/// A partition that is slower than this to hear of a rollback to a savepoint hears with the next step.
const UNDO_MAX: Duration = Duration::from_secs(1);

/// What a leader keeps for its tenant while it is busy.
#[derive(Default)]
pub(crate) struct Attachment {
    pub cache: sql::Cache,
    pub predictor: Arc<Predictor>,
}

pub(crate) struct Open {
    pub leader: Arc<Leader>,
    pub link: Link,
    /// Its session is at this node.
    is_local: bool,
    began: Moment,
    last_step: StepId,
    /// Unless it leaves the shelf before.
    pub report_idle_at: Moment,
    pub kv: Traced,
    _listed: Listed,
    /// `None` while a step runs.
    pub permit: Option<Permit>,
    pub budget: Budget,
    resent: Option<Resent>,
    pub attachment: Arc<Attachment>,
    pub state: sql::TransactionState,
    pub savepoints: Vec<Savepoint>,
    /// Not counting those that PostgreSQL would have committed at once.
    pub has_run_statement: bool,
    /// The gateway bounds their number.
    pub portals: BTreeMap<PortalId, Box<Portal>>,
    /// The statement that is midway, if one is.
    pub stream: Option<Stream>,
    pub prolonged: Prolonged,
    /// During its first step: see P4 in [`crate::replay_log`].
    pub has_writing_predecessor: bool,
}

pub(crate) struct Savepoint {
    pub sql: sql::Savepoint,
    pub prolonged_locks: usize,
}

impl Savepoint {
    pub fn free_prolonged(&self, prolonged: &mut Prolonged) {
        if prolonged.len() > self.prolonged_locks {
            prolonged.retain(|_, (.., earlier)| *earlier < self.prolonged_locks);
        }
    }
}

impl Open {
    /// For one that has failed, and whose messages follow the first `finished_bytes` of `wire`.
    fn abandon_statement(&mut self, wire: &mut Vec<u8>, finished_bytes: usize) {
        self.kv.abandon_statement();
        // A client that is asked for data will send it, and then a second Sync.
        if let Some(Stream::CopyIn(_)) = self.stream.take() {
            wire.truncate(finished_bytes);
        }
    }

    /// After a step that `is_relocatable` unless this finds otherwise. Returns the
    /// partition that the transaction has failed for want of.
    pub fn pin_anchor(
        &mut self,
        result: &Result<Progress>,
        is_relocatable: &mut bool,
    ) -> Option<PartitionId> {
        *is_relocatable = *is_relocatable
            && matches!(result, Ok(Progress::Done { .. }))
            && self.savepoints.is_empty()
            && self.portals.is_empty()
            && self.kv.drift()
            && self.kv.scheduling.as_mut().is_none_or(|it| it.let_drift());
        if *is_relocatable { None } else { self.kv.pin_anchor() }
    }
}

impl Backend {
    /// Takes a transaction that is not to go on.
    pub(crate) fn withdraw(&self, transaction: StepId) -> Option<Box<Open>> {
        let open = self.open_txns.take(transaction);
        if open.is_none() {
            self.open_txns.was_evicted(transaction);
        }
        open
    }

    pub(crate) async fn roll_back(&self, open: Box<Open>) {
        self.shares.free(&open.budget.clone(), || drop(open)).await;
    }

    /// [`crate::protocol::Action::Undo`].
    pub(crate) async fn undo(&self, transaction: StepId, last_step: StepId, depth: usize) {
        let Some(mut open) = self.open_txns.take(transaction) else { return };
        let budget = open.budget.clone();
        let is_timely = open.last_step.number <= last_step.number;
        if let Some(savepoint) = open.savepoints.get(depth).filter(|_| is_timely) {
            savepoint.free_prolonged(&mut open.prolonged);
            budget.charge(|| savepoint.sql.undo_locks_and_writes(open.kv.kv()));
            open.savepoints.truncate(depth + 1);
            // A transaction that this finds to be lost says so at its next step.
            self.env.timeout(UNDO_MAX, open.kv.send_marks()).await.ok();
        }
        self.open_txns.put(transaction, open);
    }

    /// The error is the reply to a step for which there is no room, and which ends its transaction.
    pub(crate) fn charge_request(
        &self,
        caller: &Caller,
        account: Account,
        step: &Step<'_>,
        request: &[u8],
    ) -> Result<Option<Reservation>, Bytes> {
        if request.len() <= UNCHARGED_REQUEST_BYTES_MAX || caller.node == self.network.me() {
            return Ok(None);
        }
        let budget = self.shares.budget(account.tenant);
        budget.charge(|| reserve(request.len())).map(Some).map_err(|stop| {
            drop(step.transaction.and_then(|transaction| self.withdraw(transaction)));
            encoded(&Reply::failure(stop.into())).into()
        })
    }

    pub(crate) async fn step(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        step: Step<'_>,
    ) -> Bytes {
        let session = step.id.session;
        let holdings =
            step.session.holds_locks.then(|| self.open_txns.take_locks(session)).flatten();
        let mut advisory_locks = AdvisoryLocks {
            backend: self,
            leader,
            caller,
            account,
            session,
            pid: step.session.pid,
            holdings,
            prolonged: Prolonged::new(),
            repetition: match step.transaction.is_some() || step.is_sent_once {
                true => Repetition::IfAllowed,
                false => Repetition::Unasked,
            },
            transaction: None,
        };
        let (transaction, mut is_committing) = (step.transaction.unwrap_or(step.id), false);
        let reply = self
            .env
            .contain(pin!(self.conclude(&mut advisory_locks, step, &mut is_committing)))
            .await;
        let reply = Bytes::from(reply.unwrap_or_else(|Panicked| {
            drop(self.withdraw(transaction));
            encoded(&panicked(is_committing))
        }));
        let reply =
            if advisory_locks.repetition == Repetition::Barred { refused(reply) } else { reply };
        let is_told =
            || Reply::decode(reply.clone()).is_ok_and(|it| it.effects.holds_locks.is_some());
        if let Some(holdings) =
            advisory_locks.holdings.and_then(|holdings| holdings.settle(is_told()))
        {
            self.open_txns.put_locks(session, holdings);
        }
        reply
    }

    async fn conclude(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: Step<'_>,
        is_committing: &mut bool,
    ) -> Vec<u8> {
        let mut wire = Vec::with_capacity(REPLY_BYTES);
        let (id, transaction, then) = (step.id, step.transaction.unwrap_or(step.id), step.then);
        let following = step.following.len();
        let ends_block = matches!(step.following.last(), Some(Work::Nothing));
        let may_commit_work =
            matches!(then, Then::Commit(Some(_))) && !matches!(step.work, Work::Nothing);
        let began = may_commit_work.then(|| self.env.now());
        let (mut open, mut reply) =
            match self.run_if_logged_in(advisory_locks, step, &mut wire).await {
                Ok(ran) => ran,
                Err(reply) => return encoded(&reply),
            };
        reply.effects.has_run_statement = open.has_run_statement;
        let budget = open.budget.clone();
        let then = if reply.effects.finished.len() == following { then } else { Then::Stay };
        if let (Then::Commit(ticket), Ok(Progress::Done { .. } | Progress::Suspended { .. })) =
            (then, &reply.result)
        {
            let wire_bytes = wire.len();
            reply.fate = TxnOutcome::Committed;
            reply.append_to(&mut wire);
            // The gateway may have no room for a large reply, and must not fail after a COMMIT.
            let fits = wire.len() <= NOTE_BYTES_MAX;
            let writes = open.kv.has_writes();
            let is_slow = began.is_some_and(|it| self.env.now() - it > COMMITTING_STEP_MAX);
            let commits = match writes {
                true => ticket.is_some() && fits && !is_slow && !advisory_locks.has_news(),
                false => fits || !ends_block,
            };
            if commits {
                if writes && let Err(error) = self.pass_gate(id, &mut open).await {
                    Box::pin(self.roll_back(open)).await;
                    return encoded(&Reply::failure(error));
                }
                *is_committing = true;
                // Boxed, since it would otherwise be most of the future of every step.
                let mut commit = Box::pin(self.commit(open, ticket.filter(|_| writes), wire));
                let commit = budget.charge_polls(commit.as_mut());
                if writes {
                    return commit.await;
                }
                let reply = self.unless_stopped(id, &budget, STOP_GRACE, commit).await;
                return reply.unwrap_or_else(|error| encoded(&error.into()));
            }
            wire.truncate(wire_bytes);
        }
        let confirmed = {
            let confirm = pin!(open.kv.confirm());
            self.unless_stopped(id, &budget, STOP_GRACE, budget.charge_polls(confirm)).await
        };
        if let Err(error) = confirmed.and_then(|it| it.map_err(kv_error)) {
            return encoded(&Reply::failure(error));
        }
        let stays = match reply.result {
            Ok(_) => !matches!(then, Then::Leave),
            Err(_) => matches!(then, Then::Stay) && !open.savepoints.is_empty(),
        };
        reply.fate = if stays { TxnOutcome::Open } else { TxnOutcome::RolledBack };
        if stays {
            reply.pack_draws(&open);
            self.open_txns.put(transaction, open);
        } else if reply.result.is_err() {
            Box::pin(self.roll_back(open)).await;
        }
        reply.append_to(&mut wire);
        wire
    }

    /// B5. A snapshot may keep the gate closed for seconds, and until then nothing is committed.
    async fn pass_gate(&self, step: StepId, open: &mut Open) -> Result<()> {
        let Open { kv, budget, .. } = open;
        let passing = pin!(kv.pass_gate());
        let passing = budget.charge_polls(passing);
        self.unless_stopped(step, budget, Duration::ZERO, passing).await?.map_err(kv_error)
    }

    /// B6.
    async fn run_if_logged_in(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: Step<'_>,
        wire: &mut Vec<u8>,
    ) -> Result<(Box<Open>, Reply), Reply> {
        let password = step.session.password;
        let leader = advisory_locks.leader;
        let withdrawal = || password.and_then(|it| leader.withdrawal(it));
        let (open, withdrawal) = match withdrawal() {
            Some(withdrawal) => (step.transaction.and_then(|it| self.withdraw(it)), withdrawal),
            None => {
                let (open, reply) = self.run_with_consent(advisory_locks, step, wire).await?;
                let Some(withdrawal) = withdrawal() else { return Ok((open, reply)) };
                (Some(open), withdrawal)
            }
        };
        if let Some(open) = open {
            Box::pin(self.roll_back(open)).await;
        }
        Err(withdrawn(withdrawal).into())
    }

    /// B7.
    async fn run_with_consent(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: Step<'_>,
        wire: &mut Vec<u8>,
    ) -> Result<(Box<Open>, Reply), Reply> {
        let (id, gateway) = (step.id, advisory_locks.caller.node);
        let ticket = if let Then::Commit(ticket) = step.then { ticket } else { None };
        let mut consent = Consent { gateway, ticket, need: step.needs_consent };
        let (open, reply) = tokio::select! {
            biased;
            ran = self.run(advisory_locks, step, wire) => ran?,
            never = consent.require_if_long(self) => match never {},
        };
        if consent.need == Need::Always && reply.result.is_ok() && open.kv.has_writes() {
            let (asking, budget) = (Box::pin(consent.obtain(self)), open.budget.clone());
            let given = self.unless_stopped(id, &budget, Duration::ZERO, asking).await;
            if let Err(error) = given.flatten() {
                Box::pin(self.roll_back(open)).await;
                return Err(error.into());
            }
        }
        Ok((open, reply))
    }

    /// Does the step's work. An error here, unlike one in the reply, takes the transaction with it,
    /// and says nothing about data.
    async fn run(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: Step<'_>,
        wire: &mut Vec<u8>,
    ) -> Result<(Box<Open>, Reply), Reply> {
        let (caller, holds_locks) = (advisory_locks.caller, step.session.holds_locks);
        if holds_locks {
            advisory_locks.require()?;
        }
        let lost = || kv_error(kv::Error::LeaderLost);
        let begins = step.transaction.is_none();
        let mut open = match step.transaction {
            Some(transaction) => self.take(transaction, &step)?,
            None => self.begin(advisory_locks, &step).await?,
        };
        open.kv.set_size(advisory_locks.account.quota.size_bytes);
        // Not the leader that let this step in: the node may have led again since a reader began.
        let (leader, owner) = (open.leader.clone(), open.kv.owner());
        advisory_locks.prolonged = std::mem::take(&mut open.prolonged);
        let _bond = advisory_locks.attend(owner);
        let mut session = Session::new(&*self.env, step.session, advisory_locks)?;
        // A step that only ends the transaction is never held up (R10).
        let mut permit = open.permit.take_if(|_| !matches!(step.work, Work::Nothing));
        let (budget, mut resent) = (open.budget.clone(), open.resent.take());
        let (witness, known_layout) = (step.witness.map(|term| (caller.node, term)), step.layout);
        let mut worker =
            Worker { open: &mut open, session: &mut session, wire, begins, witness, known_layout };
        budget.charge(|| worker.catch_up(step.backlog))?;
        let work = async {
            let work = pin!(worker.work_through(step.work, step.following, step.then));
            self.supervise(work, &budget, permit.as_mut(), resent.as_mut()).await
        };
        let result = {
            let work = pin!(OptionFuture::from(Some(work)));
            tokio::select! {
                biased;
                result = self.until_stopped(step.id, &budget, work) => result,
                () = caller.link.broken() => return Err(lost().into()),
                () = leader.loses(owner) => return Err(lost().into()),
            }
        };
        let finished_bytes = session.effects.finished.iter().map(|it| it.wire_bytes).sum();
        let result = settle(result, resent.is_some(), wire, finished_bytes)
            .map_err(|it| failure(it, true))?;
        open.resent = resent;
        open.permit = open.permit.take().or(permit);
        if let Some(partition) = open.pin_anchor(&result, &mut session.effects.is_relocatable) {
            let effects = Effects { hint: session.into_effects().hint, ..Effects::default() };
            return Err(Reply { effects, ..Reply::elsewhere(partition) });
        }
        match open.yield_to_predecessor(result) {
            Err(error) if begins && is_short_of_memory(&error) => {
                Box::pin(self.make_room(step.id, open)).await?;
                Err(error.into())
            }
            // These are cured only by starting over. A gateway does that itself at the first step.
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => Err(error.into()),
            // Starting over frees no advisory lock, so a deadlock through one would only come back.
            Err(error) if error.state == SqlState::DEADLOCK_DETECTED && begins => {
                Err(failure(error, holds_locks))
            }
            result => {
                if result.is_err() {
                    open.abandon_statement(wire, finished_bytes);
                }
                let (fate, mut effects) = (TxnOutcome::RolledBack, session.into_effects());
                if holds_locks || !advisory_locks.prolonged.is_empty() {
                    let confirm = Box::pin(advisory_locks.confirm(holds_locks));
                    self.unless_stopped(step.id, &budget, STOP_GRACE, confirm).await??;
                }
                open.prolonged = std::mem::take(&mut advisory_locks.prolonged);
                effects.holds_locks = advisory_locks.holds_any();
                effects.lingers = open.kv.is_split() && result.is_ok();
                Ok((open, Reply { wire: Default::default(), result, fate, effects }))
            }
        }
    }

    /// The gateway will try again. Without a pause, rival sorts would do nothing else.
    async fn make_room(&self, step: StepId, open: Box<Open>) -> Result<()> {
        let budget = open.budget.clone();
        drop(open);
        self.unless_stopped(step, &budget, Duration::ZERO, self.env.sleep(MEMORY_PAUSE)).await
    }

    fn take(&self, transaction: StepId, step: &Step<'_>) -> Result<Box<Open>> {
        let mut open = self.open_txns.take(transaction).ok_or_else(|| {
            let was_evicted = self.open_txns.was_evicted(transaction);
            if was_evicted { Stop::Evicted.into() } else { kv_error(kv::Error::LeaderLost) }
        })?;
        open.budget.resume();
        open.last_step = step.id;
        open.resent.take_if(|_| !matches!(step.work, Work::Continue));
        Ok(open)
    }

    /// Runs `work` unless the step is cancelled or evicted first, and then frees what it held.
    async fn until_stopped<T>(
        &self,
        step: StepId,
        budget: &Budget,
        mut work: Pin<&mut OptionFuture<impl Future<Output = Result<T, Stop>>>>,
    ) -> Result<T, Stop> {
        budget.label(step.label());
        let (mut stopped, mut has_waited) = (pin!(self.open_txns.stopped(step, budget)), false);
        let outcome = poll_fn(|context| {
            if std::mem::replace(&mut has_waited, true)
                && let Poll::Ready(stop) = stopped.as_mut().poll(context)
            {
                return Poll::Ready(Err(stop));
            }
            match work.as_mut().poll(context) {
                Poll::Ready(Some(result)) => Poll::Ready(Ok(result)),
                _ => stopped.as_mut().poll(context).map(Err),
            }
        });
        let stop = match outcome.await {
            Ok(result) => return result,
            Err(stop) => stop,
        };
        Box::pin(self.shares.free(budget, || work.set(None.into()))).await;
        Err(stop)
    }

    /// B5, for the waits before and after a step's work. If this fails, its transaction must end.
    async fn unless_stopped<T>(
        &self,
        step: StepId,
        budget: &Budget,
        grace: Duration,
        wait: impl Future<Output = T>,
    ) -> Result<T> {
        let stopped = async {
            let stop = self.open_txns.stopped(step, budget).await;
            self.env.sleep(grace).await;
            stop
        };
        tokio::select! {
            biased;
            outcome = wait => Ok(outcome),
            stop = stopped => Err(stop.into()),
        }
    }

    /// B5.
    async fn supervise<T>(
        &self,
        work: Pin<&mut impl Future<Output = T>>,
        budget: &Budget,
        permit: Option<&mut Permit>,
        resent: Option<&mut Resent>,
    ) -> Result<T, Stop> {
        let work = pin!(interruptible_polls(work));
        let work = pin!(budget.charge_polls(work));
        let work = pin!(async {
            match resent {
                Some(resent) => resent.limit(&*self.env, budget, work).await,
                None => work.await,
            }
        });
        match permit {
            Some(permit) => permit.pace(work).await,
            None => work.await,
        }
    }

    async fn begin(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: &Step<'_>,
    ) -> Result<Box<Open>, Reply> {
        let &mut AdvisoryLocks { leader, caller, account, .. } = advisory_locks;
        if matches!(step.then, Then::Stay) && self.open_txns.is_full(step.id) {
            return Err(kv_error(kv::Error::Overloaded("too many open transactions".into())).into());
        }
        let began = self.env.now();
        let permit = self.admit(leader, caller, account, step).await?;
        let begun = {
            let begin = pin!(self.coordinator.begin(leader, account, step.loose));
            self.unless_stopped(step.id, permit.budget(), Duration::ZERO, begin).await?
        };
        let mut kv = match begun.map_err(kv_error)? {
            Begun::Here(transaction) => transaction,
            Begun::Elsewhere(home) => return Err(Reply::elsewhere(home)),
        };
        step.witness.inspect(|&term| kv.hear_witness(caller.node, term));
        let mut open = Box::new(Open {
            _listed: self.owners.list(kv.owner(), advisory_locks.pid, ()),
            kv: Traced::new(kv, self.traces.sample(account.tenant)),
            attachment: leader.attachment(),
            leader: leader.clone(),
            link: caller.link.clone(),
            is_local: caller.node == self.network.me(),
            began,
            last_step: step.id,
            state: sql::TransactionState::counted_against(permit.allowance().clone()),
            budget: permit.budget().clone(),
            resent: step.is_resent.then(Resent::new),
            permit: Some(permit),
            savepoints: Vec::new(),
            has_run_statement: false,
            report_idle_at: Moment::default(),
            portals: BTreeMap::new(),
            stream: None,
            prolonged: Prolonged::new(),
            has_writing_predecessor: false,
        });
        if !step.replay_log.is_empty() {
            Box::pin(self.replay(step, &mut open, advisory_locks)).await?;
        }
        Ok(open)
    }

    /// Charges the tenant, and waits for its share, before the transaction has any lock (R10).
    async fn admit(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        step: &Step<'_>,
    ) -> Result<Permit, Reply> {
        let permit = self.shares.permit(account, Some(leader), caller.node);
        // One with a prelude has paid for its beginning already.
        let errand = if matches!(step.then, Then::Leave) || !step.replay_log.is_empty() {
            RequestKind::Description
        } else {
            RequestKind::Transaction
        };
        tokio::select! {
            biased;
            admitted = permit.admit(errand) => admitted.map_err(|error| {
                let refused = matches!(error, kv::Error::Overloaded(_));
                failure(kv_error(error), refused)
            })?,
            stop = self.open_txns.stopped(step.id, permit.budget()) => return Err(Error::from(stop).into()),
        }
        Ok(permit)
    }

    /// `reply` is what the gateway hears if the commit succeeds, from us or from the receipt.
    async fn commit(
        &self,
        open: Box<Open>,
        ticket: Option<CommitToken>,
        mut reply: Vec<u8>,
    ) -> Vec<u8> {
        assert_eq!(ticket.is_some(), open.kv.has_writes(), "B2");
        let receipt = ticket.map(|ticket| CommitRecord { ticket, note: reply.clone() });
        let may_prepare = receipt.is_some() && open.kv.is_split();
        let (permit, writes, began) =
            (open.permit.filter(Permit::is_small), receipt.is_some(), self.env.now());
        let outcome = open.kv.commit(receipt, &open.state).await;
        let now = self.env.now();
        if let Some(permit) = permit {
            self.delays.commits.count(now - began);
            writes.then(|| permit.committed(now - began));
        }
        if let Err(error) = outcome {
            let fate = if error == kv::Error::OutcomeUnknown {
                TxnOutcome::Unknown
            } else {
                TxnOutcome::RolledBack
            };
            let lingers = may_prepare && error == kv::Error::LeaderLost;
            let effects = Effects { lingers, ..Effects::default() };
            reply.clear();
            Reply { fate, effects, ..Reply::failure(kv_error(error)) }.append_to(&mut reply);
        } else {
            open.leader.meter().latencies().count(now - open.began);
            open.leader.meter().count_commit(open.is_local);
            self.latencies.count(now - open.began);
        }
        reply
    }
}

/// What becomes of a step that may have been interrupted. The outer error ends its transaction.
fn settle(
    outcome: Result<Result<Progress>, Stop>,
    is_resent: bool,
    wire: &mut Vec<u8>,
    finished_bytes: usize,
) -> Result<Result<Progress>> {
    let is_beyond_limit = match &outcome {
        Ok(result) => result.as_ref().is_err_and(|error| error.state == SqlState::OUT_OF_MEMORY),
        Err(stop) => matches!(stop, Stop::OutOfMemory { .. } | Stop::TooLong),
    };
    match outcome {
        _ if is_resent && is_beyond_limit => Err(resend::too_large()),
        Ok(result) => Ok(result),
        Err(Stop::Evicted) => Err(Stop::Evicted.into()),
        Err(stop) => {
            // The last message may be half written.
            *wire = wire[..finished_bytes].to_vec();
            Ok(Err(stop.into()))
        }
    }
}

fn failure(error: Error, refused: bool) -> Reply {
    Reply { effects: Effects { refused, ..Effects::default() }, ..error.into() }
}

/// The same reply, but that its step is not to be sent again.
fn refused(bytes: Bytes) -> Bytes {
    let mut reply = Reply::decode(bytes).expect("it was encoded just now");
    reply.effects.refused = true;
    let mut wire = reply.wire.to_vec();
    reply.append_to(&mut wire);
    wire.into()
}

fn encoded(reply: &Reply) -> Vec<u8> {
    let mut bytes = Vec::new();
    reply.append_to(&mut bytes);
    bytes
}

fn is_short_of_memory(error: &Error) -> bool {
    error.message == sql::memory_error(Shortage::ForNow).message
}

/// B4. The ticket of a commit that had begun tells the gateway whether this error is true.
fn panicked(was_committing: bool) -> Reply {
    tracing::error!(was_committing, "a step panicked, and its transaction was ended");
    let fate = if was_committing { TxnOutcome::Unknown } else { TxnOutcome::RolledBack };
    Reply { fate, ..failure(kv_error(kv::Error::Panicked), true) }
}
