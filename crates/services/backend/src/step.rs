//! One step of a transaction, from finding it to deciding its fate. Rules B1 to B8 are kept here.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use rookery_admission::{Permit, RequestKind};
use rookery_budget::prefetch::Lines;
use rookery_budget::{Budget, Reservation, Stop, reserve};
use rookery_coordinator::Begun;
use rookery_kv as kv;
use rookery_layout::{Account, PartitionId, TenantId};
use rookery_runtime::format::Format;
use rookery_runtime::panic::Panicked;
use rookery_runtime::{Caller, Link, Moment, boxed};
use rookery_sql::{self as sql, kv_error};
use rookery_transaction::{CommitRecord, GlobalTxnId, Leader, NOTE_BYTES_MAX, ReadyCommit};
use rookery_value::{Error, ErrorKind, Result, SqlState};

use crate::Backend;
use crate::adoption::Contents;
use crate::advisory::{AdvisoryLocks, Freeing, Prolonged};
use crate::consent::Consent;
use crate::contention::{History, Predictor};
use crate::local_views::{LocalViews, views_allowed};
use crate::owners::Listed;
use crate::protocol::{
    Effects, Need, PortalId, Progress, Reply, Step, StepId, Then, TxnOutcome, Work,
};
use crate::resend::{self, Repetition, Resent};
use crate::rights::{announce_loss, withdrawn};
use crate::rows::{Portal, Stream};
use crate::session::Session;
use crate::sizes::LatestSize;
use crate::supervision::STOP_GRACE;
use crate::trace::Traced;
use crate::work::Worker;

/// Enough for most replies, so that they are allocated once.
const REPLY_BYTES: usize = 256;
/// A larger request is charged to its tenant, though the link that it came over allocated it.
const UNCHARGED_REQUEST_BYTES_MAX: usize = 32 << 10;
const MEMORY_PAUSE: Duration = Duration::from_secs(1);
/// A partition that is slower than this to hear of a rollback to a savepoint hears with the next step.
const UNDO_MAX: Duration = Duration::from_secs(1);

/// The reply to a step that has taken its transaction with it. Unlike a statement's error, it says nothing about data.
type Failure = Box<Reply>;

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Box::new(error.into())
    }
}

/// A reply while its step runs.
struct Draft {
    reply: Reply,
    /// Becomes [`Reply::wire`].
    wire: Vec<u8>,
    began: Moment,
    is_committing: bool,
    /// FORWARD-4. If the transaction was carried, it resolves once its end has freed its locks.
    freed: OptionFuture<futures::future::BoxFuture<'static, ()>>,
    /// The same for its session's advisory locks.
    freeing: Freeing,
    /// See [`Open::views_left`].
    views_left: u8,
}

impl Draft {
    fn new(step: &Step<'_>, began: Moment) -> Draft {
        let (wire, effects) = Default::default();
        let reply =
            Reply { wire, result: Ok(Progress::BatchFull), fate: TxnOutcome::RolledBack, effects };
        let wire_bytes = if matches!(step.work, Work::Nothing) { 0 } else { REPLY_BYTES };
        Draft {
            reply,
            wire: Vec::with_capacity(wire_bytes),
            began,
            is_committing: false,
            freed: None.into(),
            freeing: Freeing::default(),
            views_left: views_allowed(step),
        }
    }

    /// What is to become of the transaction, now that the step's work is over.
    fn then(&self, step: &Step<'_>) -> Then {
        let Reply { result, effects, .. } = &self.reply;
        match effects.finished.len() == step.following.len() {
            _ if result.is_ok() && effects.rolls_back() => Then::Leave,
            true => step.then,
            false => Then::Stay,
        }
    }

    /// The encoded reply, if that fits a receipt.
    fn note(&self) -> Option<Vec<u8>> {
        let wire = Some(&self.wire).filter(|it| it.len() <= NOTE_BYTES_MAX)?;
        let mut note = Vec::with_capacity(wire.len() + REPLY_BYTES / 4);
        note.extend_from_slice(wire);
        self.reply.append_to(&mut note);
        Some(note).filter(|it| it.len() <= NOTE_BYTES_MAX)
    }
}

/// What a leader keeps for its tenant while it is busy.
#[derive(Default)]
pub(crate) struct Attachment {
    pub cache: sql::Cache,
    pub predictor: Arc<Predictor>,
    pub local_views: LocalViews,
    size: LatestSize,
    /// One is running, or has failed and is not to be tried again for now.
    pub has_chore: std::sync::atomic::AtomicBool,
    pub stream: crate::stream::Upkeep,
}

pub(crate) struct Open {
    pub leader: Arc<Leader>,
    pub link: Link,
    /// Its session is at this node.
    is_local: bool,
    began: Moment,
    pub last_step: StepId,
    /// A step that only commits has done its deferred work, so the next has nothing to wait for.
    has_tried_to_commit: bool,
    /// Unless it leaves the shelf before.
    pub report_idle_at: Moment,
    pub kv: Traced,
    /// A lone query is listed only if it waits or takes locks.
    listed: Option<Listed>,
    /// `None` while a step runs.
    pub permit: Option<Permit>,
    pub budget: Budget,
    resent: Option<Resent>,
    pub attachment: Arc<Attachment>,
    pub state: sql::TransactionState,
    pub savepoints: Vec<Savepoint>,
    /// Not counting those that PostgreSQL would have committed at once.
    pub has_run_statement: bool,
    /// It was begun on the snapshot that its first step names.
    pub has_imported: bool,
    /// The gateway bounds their number.
    pub portals: BTreeMap<PortalId, Portal>,
    /// The statement that is midway, if one is.
    pub stream: Option<Stream>,
    pub prolonged: Prolonged,
    /// The statement that may be reading only its anchor's view.
    pub viewing: Option<kv::QueryId>,
    /// How many more views it may try, with this one.
    pub views_left: u8,
    /// Its last statement is of a kind after which it could be.
    pub may_be_adopted: bool,
    is_adoption_in_force: bool,
    /// From the end of such a statement until the step is answered.
    pub packed: Option<Box<Contents>>,
    /// Until its next statement is scheduled.
    pub adopted_history: Option<Box<History>>,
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
    fn begin_step(&mut self, size_bytes: u64, began: Moment, views_left: u8) {
        self.kv.set_size(size_bytes);
        self.attachment.size.hear(size_bytes, began);
        self.views_left = views_left;
    }

    /// For one that has failed, and whose messages follow the first `finished_bytes` of `wire`.
    fn abandon_statement(&mut self, wire: &mut Vec<u8>, finished_bytes: usize) {
        self.kv.abandon_statement();
        // A client that is asked for data will send it, and then a second Sync.
        if let Some(Stream::CopyIn(_)) = self.stream.take() {
            wire.truncate(finished_bytes);
        }
    }

    fn conclude_reply(&mut self, reply: &mut Reply, result: Result<Progress>) {
        reply.effects.lingers = self.kv.is_split() && result.is_ok();
        reply.effects.has_run_statement = self.has_run_statement;
        reply.result = result;
    }

    /// After a step that `is_relocatable` unless this finds otherwise. One that has written may be packed instead.
    /// Returns the partition that the transaction has failed for want of.
    pub fn pin_anchor(
        &mut self,
        result: &Result<Progress>,
        is_relocatable: &mut bool,
    ) -> Option<PartitionId> {
        let is_at_rest = matches!(result, Ok(Progress::Done { .. }))
            && self.savepoints.is_empty()
            && self.portals.is_empty();
        let may_pack = self.may_be_adopted && self.is_adoption_in_force && self.kv.has_writes();
        self.packed = if is_at_rest && may_pack { self.pack() } else { None };
        *is_relocatable = *is_relocatable
            && is_at_rest
            && self.kv.drift()
            && self.kv.scheduling.as_mut().is_none_or(|it| it.let_drift());
        if *is_relocatable || self.packed.is_some() { None } else { self.kv.pin_anchor() }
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
        let ended = open.kv.await_end();
        let mut freeing = Freeing::default();
        freeing.watch_prolonged(&open.prolonged);
        self.shares.free(&open.budget.clone(), || drop(open)).await;
        ended.await;
        freeing.wait().await;
    }

    /// [`crate::protocol::Action::Undo`].
    pub(crate) async fn undo(&self, transaction: StepId, last_step: StepId, depth: usize) {
        let Some(mut open) = self.open_txns.take(transaction) else { return };
        let budget = open.budget.clone();
        let is_timely = open.last_step.number <= last_step.number;
        if let Some(savepoint) = open.savepoints.get(depth).filter(|_| is_timely) {
            let mut freeing = Freeing::default();
            freeing.watch_prolonged(&open.prolonged);
            savepoint.free_prolonged(&mut open.prolonged);
            budget.charge(|| savepoint.sql.undo_locks_and_writes(open.kv.kv()));
            open.savepoints.truncate(depth + 1);
            // A transaction that this finds to be lost says so at its next step.
            self.env.timeout(UNDO_MAX, open.kv.send_marks()).await.ok();
            freeing.wait().await;
        }
        self.open_txns.put(transaction, open);
    }

    /// A step for which there is no room ends its transaction.
    pub(crate) fn charge_request(
        &self,
        caller: &Caller,
        account: Account,
        step: &Step<'_>,
        request: &[u8],
    ) -> Result<Option<Reservation>> {
        if request.len() <= UNCHARGED_REQUEST_BYTES_MAX || caller.node == self.network.me() {
            return Ok(None);
        }
        let budget = self.shares.budget(account.tenant);
        budget.charge(|| reserve(request.len())).map(Some).map_err(|stop| {
            drop(step.transaction.and_then(|transaction| self.withdraw(transaction)));
            stop.into()
        })
    }

    /// The future is large and little of it is touched, so it has a block of its own, and no session keeps that.
    pub(crate) fn step<'a>(
        &'a self,
        leader: &'a Arc<Leader>,
        caller: &'a Caller,
        account: &'a Account,
        step: &'a Step<'_>,
    ) -> BoxFuture<'a, Reply> {
        boxed(|| self.answer_step(leader, caller, account, step, None))
    }

    pub(crate) async fn answer_step(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        &account: &Account,
        step: &Step<'_>,
        awaited_by: Option<GlobalTxnId>,
    ) -> Reply {
        let began = self.env.now();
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
            awaited_by,
        };
        let mut draft = Draft::new(step, began);
        let ending = {
            let conclusion = pin!(self.conclude(&mut advisory_locks, step, &mut draft));
            self.env.contain(conclusion).await
        };
        let Draft { mut reply, wire, is_committing, freed, mut freeing, .. } = draft;
        match ending {
            Ok(Ok(())) => reply.wire = wire.into(),
            Ok(Err(failure)) => reply = *failure,
            Err(Panicked) => {
                drop(self.withdraw(step.transaction.unwrap_or(step.id)));
                reply = panicked(is_committing);
            }
        }
        if reply.fate != TxnOutcome::Open {
            freed.await;
        }
        reply.effects.refused |= advisory_locks.repetition == Repetition::Barred;
        let is_told = reply.effects.holds_locks.is_some();
        advisory_locks.holdings.iter().for_each(|it| freeing.watch_held(it));
        if let Some(holdings) = advisory_locks.holdings.and_then(|it| it.settle(is_told)) {
            self.open_txns.put_locks(session, holdings);
        }
        drop(advisory_locks.prolonged);
        freeing.wait().await;
        // Or the writers that wait for a copy would slow it down.
        if !leader.is_throttled() {
            self.pace.observe(self.env.now() - began);
        }
        reply
    }

    /// Runs the step, and then commits its transaction, shelves it or ends it.
    async fn conclude(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: &Step<'_>,
        draft: &mut Draft,
    ) -> Result<(), Failure> {
        let (id, leader) = (step.id, advisory_locks.leader);
        if let Err(error) = self.admit_step(leader, advisory_locks.account, step).await {
            let open = step.transaction.and_then(|it| self.withdraw(it));
            return Err(Box::pin(self.abort(open, error)).await);
        }
        let (mut consent, mut permission) = (Consent::to(step, advisory_locks.caller.node), Ok(()));
        let mut open = loop {
            tokio::select! {
                biased;
                open = self.run(advisory_locks, step, draft) => if let Some(open) = open? { break open },
                never = consent.require_if_long(self) => match never {},
            }
        };
        let (budget, writes, is_local) = (open.budget.clone(), open.kv.has_writes(), open.is_local);
        if writes && draft.reply.result.is_ok() && consent.is_needed(self.env.now() - draft.began) {
            let asking = Box::pin(consent.obtain(self));
            permission = self.unless_stopped(id, &budget, Duration::ZERO, asking).await.flatten();
        }
        if let Err(error) = permission.and_then(|()| check_login(leader, step)) {
            return Err(Box::pin(self.abort(Some(open), error)).await);
        }

        let then = draft.then(step);
        if let Some(receipt) = self.decide_to_commit(then, step, &mut open, advisory_locks, draft) {
            let (mut open, ready) = self.get_ready(id, open, receipt).await?;
            let mut announcement = None;
            if !open.state.notifications.is_empty() {
                let (account, all) = (advisory_locks.account, open.state.notifications.take());
                let mut announce = Box::pin(self.hubs.announce(leader, account, step, all));
                announcement = Some(budget.charge_polls(announce.as_mut()).await?);
            }
            self.note_backlog(&open, advisory_locks.account);
            draft.is_committing = true;
            let commit = pin!(self.commit(open, ready, advisory_locks.account.tenant));
            let commit = budget.charge_polls(commit);
            let outcome = match writes {
                true => commit.await,
                false => self
                    .await_confirmation(id, &budget, is_local, commit)
                    .await
                    .unwrap_or_else(|error| Err(error.into())),
            };
            if let Some(announcement) = announcement {
                announcement
                    .settle(outcome.as_ref().map_or_else(|it| it.fate, |()| TxnOutcome::Committed));
            }
            // Its stand-in has made the commit.
            if writes && outcome.is_ok() {
                draft.freed = None.into();
            }
            return outcome;
        }
        let reply = &mut draft.reply;
        {
            let confirm = pin!(open.kv.confirm());
            let confirm = budget.charge_polls(confirm);
            self.await_confirmation(id, &budget, is_local, confirm).await?.map_err(kv_error)?;
        }
        let stays = match reply.result {
            Ok(_) => !matches!(then, Then::Leave),
            Err(_) => matches!(then, Then::Stay) && !open.savepoints.is_empty(),
        };
        reply.fate = if stays { TxnOutcome::Open } else { TxnOutcome::RolledBack };
        if stays {
            self.open_txns.put(step.transaction.unwrap_or(id), open);
        } else if reply.result.is_err() || reply.effects.rolls_back() {
            Box::pin(self.end_undone(open, advisory_locks, step, reply)).await?;
        }
        Ok(())
    }

    async fn end_undone(
        &self,
        open: Box<Open>,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: &Step<'_>,
        reply: &mut Reply,
    ) -> Result<(), Failure> {
        self.roll_back(open).await;
        // B8. A gateway of 0.3.0 would take one that it has open for lost, so it is given an empty one to commit.
        if let (Some(transaction), true) = (step.transaction, reply.result.is_ok())
            && self.cluster.format() < Format::FIFTEEN
        {
            self.open_txns
                .put(transaction, self.begin(advisory_locks, step, self.env.now()).await?);
            reply.fate = TxnOutcome::Open;
        }
        Ok(())
    }

    /// B6. A leader that has handed over, or whose partition a merge has left out, hears of no more revocations.
    async fn admit_step(&self, leader: &Leader, account: Account, step: &Step<'_>) -> Result<()> {
        check_login(leader, step)?;
        if step.transaction.is_none() {
            return Ok(());
        }
        let layout = leader.layout();
        let present = match layout.scheme.partitions.contains(&leader.partition()) {
            true if leader.has_moved() => leader.partition(),
            true => return Ok(()),
            false => layout.home(),
        };
        Box::pin(self.admit_at((present, &leader.voters()), account, step)).await
    }

    /// `None` leaves the commit to a later step. Otherwise it has the receipt, if the transaction `writes` (B2).
    fn decide_to_commit(
        &self,
        then: Then,
        step: &Step<'_>,
        open: &mut Open,
        advisory_locks: &AdvisoryLocks<'_>,
        draft: &mut Draft,
    ) -> Option<Option<CommitRecord>> {
        let (Then::Commit(ticket), Ok(Progress::Done { .. } | Progress::Suspended { .. })) =
            (then, &draft.reply.result)
        else {
            return None;
        };
        assert!(!draft.reply.effects.rolls_back(), "B8: a ROLLBACK is committed");
        draft.reply.fate = TxnOutcome::Committed;
        if !open.kv.has_writes() {
            // The gateway may have no room for a large reply, and must not fail after a COMMIT.
            let ends_block = matches!(step.following.last(), Some(Work::Nothing));
            return (!ends_block || draft.note().is_some()).then_some(None);
        }
        // The backend's own step has no next one, and nobody reads its receipt.
        if step.needs_consent == Need::Never {
            return Some(Some(CommitRecord { ticket: ticket?, note: Vec::new() }));
        }
        let may_be_put_off = !matches!(step.work, Work::Nothing)
            || !std::mem::replace(&mut open.has_tried_to_commit, true);
        let (size_bytes, now) = (advisory_locks.account.quota.size_bytes, self.env.now());
        let is_slow =
            may_be_put_off && open.attachment.size.may_have_changed(size_bytes, draft.began, now);
        let ticket = ticket.filter(|_| !advisory_locks.has_news() && !is_slow)?;
        Some(Some(CommitRecord { ticket, note: draft.note()? }))
    }

    async fn abort(&self, open: Option<Box<Open>>, error: Error) -> Failure {
        if let Some(open) = open {
            self.roll_back(open).await;
        }
        error.into()
    }

    /// B5. A snapshot may keep the gate closed for seconds, and until then nothing is committed.
    /// One that has only read waits for nothing, and gives `None`.
    async fn get_ready(
        &self,
        step: StepId,
        mut open: Box<Open>,
        receipt: Option<CommitRecord>,
    ) -> Result<(Box<Open>, Option<ReadyCommit>), Failure> {
        assert_eq!(receipt.is_some(), open.kv.has_writes(), "B2, O1: writes need a receipt");
        if receipt.is_none() {
            return Ok((open, None));
        }
        let ready = {
            let Open { kv, budget, .. } = &mut *open;
            let ready = pin!(kv.ready_to_commit(receipt));
            let ready = budget.charge_polls(ready);
            self.unless_stopped(step, budget, Duration::ZERO, ready).await
        };
        match ready.and_then(|it| it.map_err(kv_error)) {
            Ok(ready) => Ok((open, Some(ready))),
            Err(error) => Err(Box::pin(self.abort(Some(open), error)).await),
        }
    }

    /// Does the step's work, and drafts its reply. `None` is for a lone query that must begin again.
    async fn run(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: &Step<'_>,
        Draft { reply, wire, began, freed, freeing, views_left, .. }: &mut Draft,
    ) -> Result<Option<Box<Open>>, Failure> {
        let (caller, holds_locks) = (advisory_locks.caller, step.session.holds_locks);
        let begins = step.transaction.is_none();
        holds_locks.then(|| advisory_locks.require_for(begins)).transpose()?;
        let mut open = match (step.transaction, &step.adoption) {
            (Some(_), Some(it)) => Box::pin(self.adopt(advisory_locks, step, it, *began)).await?,
            (Some(transaction), None) => self.take(transaction, step)?,
            (None, _) => self.begin(advisory_locks, step, *began).await?,
        };
        open.begin_step(advisory_locks.account.quota.size_bytes, *began, *views_left);
        let budget = open.budget.clone();
        // Not the leader that let this step in: the node may have led again since a reader began.
        let (leader, owner) = (open.leader.clone(), open.kv.owner());
        *freed = open.kv.await_end();
        freeing.watch_prolonged(&open.prolonged);
        advisory_locks.prolonged = std::mem::take(&mut open.prolonged);
        let _bond = advisory_locks.attend(owner, leader.clone());
        let mut session = Session::new(&*self.env, &step.session, advisory_locks)?;
        // A step that only ends the transaction is never held up (R10).
        let mut permit = open.permit.take_if(|_| !matches!(step.work, Work::Nothing));
        let (mut resent, mut listed) = (open.resent.take(), open.listed.take());
        let list = || self.owners.list(owner, step.session.pid, ());
        let mut worker = Worker::new(&mut open, &mut session, wire, step, caller.node);
        budget.charge(|| worker.catch_up(&step.backlog))?;
        let work = async {
            let work = pin!(worker.work_through(&step.work, &step.following, step.then));
            self.supervise(work, &budget, permit.as_mut(), resent.as_mut()).await
        };
        let result = {
            let work = pin!(OptionFuture::from(Some(work)));
            let loss =
                await_loss(caller, &leader, owner, step, || _ = listed.get_or_insert_with(list));
            tokio::select! {
                biased;
                result = self.until_stopped(step.id, &budget, work) => result,
                error = loss => return Err(resend::lost(error).into()),
            }
        };
        let finished_bytes = session.effects.finished.iter().map(|it| it.wire_bytes).sum();
        let result = settle(result, resent.is_some(), wire, finished_bytes)
            .map_err(|it| failure(it, true))?;
        open.listed = listed.or_else(|| (!open.kv.kv_ref().needs_no_locks()).then(list));
        (open.resent, open.permit) = (resent, open.permit.take().or(permit));
        if let Some(rerun) = open.judge_local_view(&result) {
            *views_left = Box::pin(self.await_rerun(step.id, open, rerun, wire)).await?;
            return Ok(None);
        }
        if let Some(partition) = open.pin_anchor(&result, &mut session.effects.is_relocatable) {
            return Err(sent_on(partition, session.into_effects()));
        }
        match result {
            Err(error) if begins && error.is(ErrorKind::ShortOfMemory) => {
                Box::pin(self.make_room(step.id, open)).await?;
                Err(error.into())
            }
            // These are cured only by starting over. A gateway does that itself at the first step.
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => Err(error.into()),
            // Starting over frees no advisory lock, so a deadlock through one would only come back.
            Err(error) if begins && is_deadlock(&error) => Err(failure(error, holds_locks)),
            result => {
                result.is_err().then(|| open.abandon_statement(wire, finished_bytes));
                reply.effects = session.into_effects();
                if holds_locks || !advisory_locks.prolonged.is_empty() {
                    let confirm = Box::pin(advisory_locks.confirm(holds_locks));
                    self.unless_stopped(step.id, &budget, STOP_GRACE, confirm).await??;
                }
                open.prolonged = std::mem::take(&mut advisory_locks.prolonged);
                reply.effects.holds_locks = advisory_locks.holds_any();
                let result = result.map(|it| self.offer(&mut open, step, it));
                open.conclude_reply(reply, result);
                Ok(Some(open))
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
        Lines::of(&*open).prefetch_to_write();
        open.budget.resume();
        open.last_step = step.id;
        if !matches!(step.work, Work::Continue) {
            // It was lost while it tried another anchor.
            open.resent = step.is_resent.then(Resent::new);
        }
        Ok(open)
    }

    pub(crate) async fn begin(
        &self,
        advisory_locks: &mut AdvisoryLocks<'_>,
        step: &Step<'_>,
        began: Moment,
    ) -> Result<Box<Open>, Failure> {
        let &mut AdvisoryLocks { leader, caller, account, .. } = advisory_locks;
        if matches!(step.then, Then::Stay) && self.open_txns.is_full(step.id) {
            return Err(kv_error(kv::Error::Overloaded("too many open transactions".into())).into());
        }
        let permit = self.admit(leader, caller, account, step).await?;
        let imported = match step.work.snapshot_to_import() {
            Some(id) => {
                let begin =
                    Box::pin(self.coordinator.begin_on_export(leader.partition(), id, account));
                self.unless_stopped(step.id, permit.budget(), Duration::ZERO, begin).await?
            }
            None => Ok(None),
        };
        let has_imported = matches!(imported, Ok(Some(_)));
        let (leader, mut kv) = match imported.map_err(kv_error)? {
            Some(imported) => *imported,
            None => {
                let begin = pin!(self.coordinator.begin(leader, account, step.loose));
                let begun = match step.adoption {
                    // ADOPT-2.
                    Some(_) => begin.now_or_never().unwrap_or(Err(kv::Error::StaleLayout)),
                    None => {
                        self.unless_stopped(step.id, permit.budget(), Duration::ZERO, begin).await?
                    }
                };
                match begun.map_err(kv_error)? {
                    Begun::Here(transaction) => (leader.clone(), transaction),
                    Begun::Elsewhere(home) => return Err(Reply::elsewhere(home).into()),
                }
            }
        };
        step.witness.inspect(|&term| kv.hear_witness(caller.node, term));
        step.arrived_by.inspect(|&mark| kv.backdate(mark));
        let mut open = Box::new(Open {
            listed: (!matches!(step.then, Then::Commit(None)) || kv.is_split())
                .then(|| self.owners.list(kv.owner(), advisory_locks.pid, ())),
            kv: Traced::new(kv, self.traces.sample(account.tenant)),
            attachment: leader.attachment(),
            leader,
            has_imported,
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
            has_tried_to_commit: false,
            report_idle_at: Moment::default(),
            portals: BTreeMap::new(),
            stream: None,
            prolonged: Prolonged::new(),
            viewing: None,
            views_left: 0,
            may_be_adopted: false,
            is_adoption_in_force: self.cluster.format() >= Format::SIXTEEN,
            packed: None,
            adopted_history: None,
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
    ) -> Result<Permit, Failure> {
        let permit = self.shares.permit(account, Some(leader), caller.node);
        // One that began elsewhere has paid for that already.
        let has_paid = !step.replay_log.is_empty() || step.adoption.is_some();
        let errand = if matches!(step.then, Then::Leave) || has_paid {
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

    async fn commit(
        &self,
        mut open: Box<Open>,
        ready: Option<ReadyCommit>,
        tenant: TenantId,
    ) -> Result<(), Failure> {
        let open = &mut *open;
        let may_prepare = ready.is_some() && open.kv.is_split();
        let (permit, writes, began) =
            (open.permit.take().filter(Permit::is_small), ready.is_some(), self.env.now());
        let outcome = open.kv.commit(ready, &open.state).await;
        if open.state.demotes_roles() {
            announce_loss(&self.cluster, tenant);
        }
        Lines::of(&*open).prefetch_to_write();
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
            return Err(Box::new(Reply { fate, effects, ..Reply::failure(kv_error(error)) }));
        }
        open.leader.meter().latencies().count(now - open.began);
        open.leader.meter().count_commit(open.is_local);
        self.latencies.count(now - open.began);
        self.pace.observe_transaction(now - open.began);
        Ok(())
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

/// B3. It runs beside a step's work, and so calls `on_wait` only if that waits.
async fn await_loss(
    caller: &Caller,
    leader: &Leader,
    owner: GlobalTxnId,
    step: &Step<'_>,
    on_wait: impl FnOnce(),
) -> kv::Error {
    on_wait();
    let may_begin_again = step.transaction.is_none() && !step.is_sent_once;
    tokio::select! {
        biased;
        () = caller.link.broken() => kv::Error::LeaderLost,
        error = leader.loses(owner, may_begin_again) => error,
        // The gateway then begins it again.
        () = leader.queues_at_fence(owner), if may_begin_again => {
            kv::Error::StaleLayout
        }
    }
}

/// B6.
fn check_login(leader: &Leader, step: &Step<'_>) -> Result<()> {
    let password = step.session.password;
    password
        .and_then(|it| leader.withdrawal(it, step.address))
        .map_or(Ok(()), |it| Err(withdrawn(it)))
}

fn failure(error: Error, refused: bool) -> Failure {
    Box::new(Reply { effects: Effects { refused, ..Effects::default() }, ..error.into() })
}

fn sent_on(partition: PartitionId, Effects { hint, .. }: Effects) -> Failure {
    Box::new(Reply {
        effects: Effects { hint, ..Effects::default() },
        ..Reply::elsewhere(partition)
    })
}

fn is_deadlock(error: &Error) -> bool {
    error.state == SqlState::DEADLOCK_DETECTED
}

/// B4. The ticket of a commit that had begun tells the gateway whether this error is true.
fn panicked(was_committing: bool) -> Reply {
    tracing::error!(was_committing, "a step panicked, and its transaction was ended");
    let fate = if was_committing { TxnOutcome::Unknown } else { TxnOutcome::RolledBack };
    Reply { fate, ..*failure(kv_error(kv::Error::Panicked), true) }
}
