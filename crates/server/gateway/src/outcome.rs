//! Taking a step at the leader, and telling the truth about it (R4).
//!
//! O1. Every step that may commit writes carries a ticket. One that seems only to read has none, so
//!     that its outcome is never in doubt. If it writes after all, the leader leaves it open, and the session's
//!     next run of that query has one.
//! O2. If such a step's reply is lost, the ticket is resolved at whoever leads next. That yields
//!     the lost reply, or bars the commit for good, and only then is the client told to retry.
//!     No leader is needed for that if the commit needs this gateway's consent, and has yet to ask.
//! O3. If no leader can be asked for half a minute, the client is told that the outcome is unknown,
//!     and the ticket's lane is never used again. A session that is terminated does not wait so long,
//!     nor does a statement that is cancelled, if it may never have begun to commit.
//! O4. A step without a ticket cannot have changed a row, so losing it is always a retryable error.
//! O5. The gateway retries only a transaction's first step. The client has then seen nothing of
//!     the transaction, so nothing that it has seen can change.
//!     One that was lost with its leader is sent again once, marked, and gets a small budget.
//!     One that panicked is not sent again, nor is one that may have done what no rollback undoes.
//!     Nor is one that was under way when a node said that a panic or a crash was ending it: it may be the cause.
//! O6. A request is never abandoned. To stop a step, the node that has it is asked to, though that may
//!     no longer lead, and its answer is awaited. One that has yet to leave this node is taken back.
//! O7. A node that is cut off from the replicas still tries once, since it may be mistaken, but then
//!     keeps nobody waiting: neither O3's half minute nor O5's retries apply.
//! O8. Once a connection has been reset for this node, no step of it is sent, and none gets consent.
//!     Its client may have sent the same elsewhere since.

mod adoption;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rookery_backend::adoption::Adoption;
use rookery_backend::protocol::{
    Action, Backlog, HeldLock, Need, Progress, Reply, Request, Step, StepId, Then, TxnOutcome,
    Verdict, Work,
};
use rookery_backend::replay_log::ReplayedStep;
use rookery_backend::resend::seems_lasting;
use rookery_backend::rights::Login;
use rookery_cluster::RouteError;
use rookery_control::api::RetirePolicy;
use rookery_control::{Edition, Tenant};
use rookery_layout::PartitionId;
use rookery_runtime::{MESSAGE_BYTES_MAX, Moment, NodeId, ServiceId, format};
use rookery_transaction::RoundMark;
use rookery_transaction::{CommitToken, GlobalTxnId, Timestamp};
use rookery_value::{AbortCause, Error, ErrorKind, Result, SqlState};

use crate::lanes::{WritingQueries, seems_to_write};
use crate::route_cache::Route;
use crate::watch::Watch;
use crate::wire::client::{Client, gone};
use crate::{Gateway, WasReset};

/// How long a first step is tried again, from its first failure.
pub const RETRY_LIMIT: Duration = Duration::from_secs(10);
const RESOLVE_LIMIT: Duration = Duration::from_secs(30);
/// A session that is terminated still gets this long to hear the truth.
const TERMINATED_RESOLVE_LIMIT: Duration = Duration::from_secs(2);
/// And a statement that is cancelled this long, which is enough for a failover.
const CANCELLED_RESOLVE_LIMIT: Duration = Duration::from_secs(5);
/// One search for a leader.
const SEARCH_LIMIT: Duration = Duration::from_secs(1);
/// The longest wait before anything is tried again.
const PAUSE_MAX: Duration = Duration::from_millis(50);
/// Enough for most requests, so that they are allocated once.
const REQUEST_BYTES: usize = 640;
/// What a link carries, less some room for an address.
const REQUEST_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 64;

/// How often a step that was abandoned is told to stop.
const ABANDON_ROUNDS: usize = 20;

/// A transaction that has read more than this stays where it began.
const PRELUDE_BYTES_MAX: usize = 8 << 10;

/// A session's transaction at the leader.
pub struct RemoteTransaction {
    gateway: Arc<Gateway>,
    tenant: Tenant,
    edition: Option<Edition>,
    /// The session has found its login to hold in this edition.
    pub is_login_checked: bool,
    /// Where the transaction runs, or the last one ran.
    anchor: PartitionId,
    /// The last before that which another node led.
    last_remote_anchor: Option<PartitionId>,
    /// Where the session's advisory locks are, and so where all its transactions must run.
    locks_at: Option<PartitionId>,
    /// The node that has them.
    locks_node: Option<NodeId>,
    /// The node that has the snapshot which the next step imports, and may no longer lead.
    exporter: Option<NodeId>,
    last_step: StepId,
    /// Where the last step is running, if anywhere. It changes while a leader is searched for.
    asked: Mutex<Option<NodeId>>,
    /// That of the leader of its last step, by TIME-5 in `rookery_transaction`.
    clock: Mutex<Timestamp>,
    /// If its last step was a lone description: so many of the client's bytes had arrived by then.
    arrival: Option<(u64, RoundMark)>,
    state: State,
    /// Some step of the transaction has seemed to write.
    may_write: bool,
    writing_queries: WritingQueries,
    /// A step was sent to the partition of a row that it named.
    was_routed: bool,
    /// All the steps of a transaction that is adrift, and otherwise none.
    replay_log: Vec<ReplayedStep>,
    /// That of the last reply.
    adoption: Option<Box<Adoption>>,
    pub backlog: Backlog,
    /// The transaction of a step whose reply has yet to be acted on.
    in_flight: Option<StepId>,
    /// A ticket has gone out since the client was last answered in full.
    may_owe_outcome: bool,
    /// The number of the last step before that answer.
    answered_step: u64,
    /// By `transaction_timeout`.
    pub transaction_deadline: Option<Moment>,
    /// O8.
    pub was_reset: Option<WasReset>,
    /// `None` once its client has gone, and only tidying is left.
    pub login: Option<Login>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unbegun,
    Open {
        node: NodeId,
        transaction: StepId,
    },
    /// It was rolled back at the leader, and the client has yet to end it.
    Lost,
}

/// What is to become of the transaction if a step succeeds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Stay,
    /// Stay if it was begun already or has a savepoint, because the step only reads the catalog.
    AsFound,
    Commit,
}

impl RemoteTransaction {
    pub fn new(gateway: Arc<Gateway>, tenant: Tenant, login: Login) -> RemoteTransaction {
        let last_step = StepId { session: gateway.env.random_u64(), number: 0 };
        let (state, backlog) = (State::Unbegun, Backlog::default());
        RemoteTransaction {
            gateway,
            anchor: tenant.home,
            last_remote_anchor: None,
            locks_at: None,
            locks_node: None,
            exporter: None,
            tenant,
            edition: None,
            is_login_checked: false,
            last_step,
            asked: Mutex::default(),
            clock: Mutex::default(),
            arrival: None,
            state,
            may_write: false,
            writing_queries: WritingQueries::default(),
            was_routed: false,
            replay_log: Vec::new(),
            adoption: None,
            backlog,
            in_flight: None,
            may_owe_outcome: false,
            answered_step: 0,
            transaction_deadline: None,
            was_reset: None,
            login: Some(login),
        }
    }

    /// As it was last heard of, even if it has been dropped since.
    pub async fn tenant(&mut self) -> &Tenant {
        let tenants = &self.gateway.tenants;
        if !self.edition.is_some_and(|edition| tenants.is_current(edition)) {
            Box::pin(tenants.await_news(&self.tenant, self.edition)).await;
            _ = self.follow_tenant();
        }
        &self.tenant
    }

    /// As the last step found it.
    pub fn last_tenant(&self) -> &Tenant {
        &self.tenant
    }

    pub fn retire_policy(&self) -> RetirePolicy {
        self.tenant.retire_policy
    }

    /// Where the last transaction ran, if its rows decided that and this has not been asked since.
    pub fn take_node_of_rows(&mut self) -> Option<NodeId> {
        std::mem::take(&mut self.was_routed).then(|| *self.asked.get_mut())?
    }

    pub fn is_begun(&self) -> bool {
        self.state != State::Unbegun
    }

    pub fn holds_locks(&self) -> bool {
        self.locks_at.is_some()
    }

    pub fn may_owe_outcome(&self) -> bool {
        self.may_owe_outcome
    }

    fn is_reset(&self) -> bool {
        self.was_reset.as_ref().is_some_and(|it| it())
    }

    pub fn note_ready(&mut self) {
        (self.may_owe_outcome, self.answered_step) = (false, self.last_step.number);
    }

    /// Every step confirms them. None has been taken since the client was last answered, so nothing has committed.
    pub fn are_locks_unconfirmed(&self) -> bool {
        self.holds_locks() && self.answered_step == self.last_step.number
    }

    /// Lets steps be taken beside a transaction that is lost, until it is put back. `None` if it is not lost.
    pub fn set_lost_aside(&mut self) -> Option<Backlog> {
        (self.state == State::Lost).then(|| {
            self.state = State::Unbegun;
            std::mem::take(&mut self.backlog)
        })
    }

    pub fn put_lost_back(&mut self, backlog: Backlog) {
        (self.state, self.backlog) = (State::Lost, backlog);
    }

    /// Frees the session's advisory locks. Call it between transactions.
    pub async fn unlock(&mut self) {
        if let Some(partition) = self.locks_at.take() {
            self.anchor = partition;
            let unlock = Action::Unlock { session: self.last_step.session };
            Box::pin(self.tell(self.locks_node, unlock)).await;
        }
    }

    /// Takes the session's advisory locks to the home's leader, if their own has gone (A5 and A6 in the backend).
    /// Says whether it has. Call it between transactions.
    pub async fn follow_locks(&mut self, pid: i32) -> bool {
        let (Some(partition), Some(former)) = (self.locks_at, self.locks_node) else {
            return false;
        };
        let (session, cluster) = (self.last_step.session, &self.gateway.cluster);
        let list = self.encode(Action::ListMovedLocks { session });
        let listed = cluster.call_at(former, partition, ServiceId::Backend, list).await;
        let locks = listed.ok().and_then(|it| format::decode::<Vec<HeldLock>>(&it).ok());
        let Some(locks) = locks.filter(|it| !it.is_empty()) else { return false };
        _ = self.follow_tenant();
        self.anchor = self.tenant.home;
        let adopted = self
            .call_leader(self.encode(Action::AdoptLocks { session, pid, locks }), |_| true)
            .await;
        let Some((node, _)) = adopted.ok().filter(|it| format::decode(&it.1) == Ok(true)) else {
            return false;
        };
        (self.locks_at, self.locks_node) = (Some(self.anchor), Some(node));
        if node != former {
            let unlock = self.encode(Action::Unlock { session });
            _ = self.gateway.cluster.call_at(former, partition, ServiceId::Backend, unlock).await;
        }
        true
    }

    fn check_not_lost(&self) -> Result<()> {
        if self.state == State::Lost {
            let message = "the transaction was aborted";
            Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Roll it back, and begin it again."))
        } else {
            Ok(())
        }
    }

    /// Completes a [`Step::new`], and takes it.
    pub async fn step(
        &mut self,
        step: &mut Step<'_>,
        ending: Ending,
        watch: Watch<'_>,
        mut client: Option<&mut Client>,
    ) -> Result<Reply> {
        let transaction = match self.state {
            State::Open { transaction, .. } => Some(transaction),
            _ => self.check_not_lost().map(|()| None)?,
        };
        self.frame(step, ending, client.as_deref());
        let Route { mut partition, is_guess, unsighted, layout, .. } =
            self.route(&step.work, transaction.is_none());
        if let Some(row) = unsighted {
            partition = Box::pin(self.gateway.find_row(*row, partition)).await;
        }
        let is_sent_once = (transaction.is_none() || !self.replay_log.is_empty())
            && step.works().any(seems_lasting);
        // O1.
        self.may_write = self.is_begun() && self.may_write
            || step.works().any(|it| self.writing_queries.has(it) || seems_to_write(it));
        (step.transaction, step.layout, step.is_sent_once) = (transaction, layout, is_sent_once);
        step.loose = !self.holds_locks() && !is_sent_once;
        if transaction.is_none() {
            self.anchor = self.locks_at.unwrap_or(partition);
            if let Some(id) = step.work.snapshot_to_import().filter(|_| !self.holds_locks()) {
                Box::pin(self.find_exporter(id)).await;
            }
        } else if (partition != self.anchor || is_guess) && !is_sent_once {
            // Even where it is already, since only a beginning can be sent on to the right place.
            let shift = self.shift(partition, step, ending, watch, client.as_deref_mut());
            if let Some(reply) = Box::pin(shift).await? {
                return Ok(reply);
            }
        }
        let (mut give_up, mut pause) = (None, Duration::ZERO);
        let fatal_panics = self.gateway.registry.fatal_panics();
        loop {
            self.follow_tenant()?;
            let mut reply = self.attempt(step, ending, watch, client.as_deref_mut()).await;
            self.exporter = None;
            self.learn(step, &mut reply);
            let kind = reply.result.as_ref().err().and_then(Error::kind);
            let may_retry = transaction.is_none()
                && !reply.effects.refused
                && fatal_panics == self.gateway.registry.fatal_panics();
            if may_retry
                && kind == Some(ErrorKind::LocksLost)
                && Box::pin(self.follow_locks(step.session.pid)).await
            {
                continue;
            }
            if !may_retry || !reply.result.as_ref().is_err_and(is_retryable) {
                self.extend_prelude(step, &reply);
                return Ok(reply);
            }
            if self.is_reset() {
                return Err(gone());
            }
            assert_repeatable(step, &reply);
            // After any other failure the home is the one partition that is sure to exist.
            let better = if let TxnOutcome::Elsewhere(it) = reply.fate { Some(it) } else { None };
            let next = better.or(self.locks_at);
            step.is_sent_once |= kind == Some(ErrorKind::SendOnce);
            self.anchor = next.unwrap_or(self.tenant.home);
            step.loose = next.is_none() && !step.is_sent_once;
            give_up.take_if(|_| kind == Some(ErrorKind::Requeue));
            let now = self.gateway.env.now();
            if now >= *give_up.get_or_insert(now + RETRY_LIMIT) || self.is_cut_off() {
                return Ok(reply);
            }
            if !pause.is_zero() {
                self.gateway.env.sleep(pause).await;
            }
            pause = (pause * 2).clamp(Duration::from_millis(1), PAUSE_MAX);
            watch.check()?;
        }
    }

    async fn find_exporter(&mut self, id: u128) {
        let (coordinator, anchor) =
            (self.gateway.backend.coordinator(), GlobalTxnId::of_snapshot(id).anchor);
        let replicas = Vec::from_iter(self.tenant.replicas.values().flatten().copied());
        self.exporter = coordinator.find_export(anchor, &replicas, id, self.tenant.account).await;
        if self.exporter.is_some() {
            self.anchor = anchor;
        }
    }

    fn route(&mut self, work: &Work<'_>, begins: bool) -> Route {
        let route = match work {
            Work::Execute(query, _)
                if begins || !self.replay_log.is_empty() || self.adoption.is_some() =>
            {
                let otherwise = if begins { self.default_anchor() } else { self.anchor };
                self.gateway.route_cache.consult(self.tenant.account.tenant, query, otherwise)
            }
            _ => Route::towards(self.anchor),
        };
        self.was_routed |= route.names_row;
        route
    }

    /// For a first statement that does not say where its rows are. A session that keeps to one partition begins
    /// there. Any other begins on this node if it can, where being wrong costs no round trip.
    fn default_anchor(&mut self) -> PartitionId {
        let (cluster, replicas) = (&self.gateway.cluster, &self.tenant.replicas);
        let is_led_here = |it: &PartitionId| {
            replicas.contains_key(it) && cluster.ready_leader(*it, false).is_some()
        };
        if replicas.len() == 1
            || is_led_here(&self.anchor)
            || self.last_remote_anchor.replace(self.anchor).is_none_or(|it| it == self.anchor)
        {
            return self.anchor;
        }
        // Not the directory's list, which has partitions that are still being filled, and have no catalog.
        let layout = self.gateway.route_cache.layout(self.tenant.account.tenant);
        let mut serving = layout.iter().flat_map(|it| it.partitions());
        serving.find(is_led_here).unwrap_or(self.anchor)
    }

    /// Begins a transaction that is adrift again at `anchor`, with this step. `None` if that came to
    /// nothing, and it must go on where it is: see [`rookery_backend::replay_log`].
    async fn shift(
        &mut self,
        anchor: PartitionId,
        step: &mut Step<'_>,
        ending: Ending,
        watch: Watch<'_>,
        mut client: Option<&mut Client>,
    ) -> Result<Option<Reply>> {
        if let Some(adoption) = self.adoption.take() {
            return self.adopt(anchor, adoption, step, ending, watch, client).await;
        }
        let former @ (State::Open { node, transaction }, former_anchor) = (self.state, self.anchor)
        else {
            return Ok(None);
        };
        self.follow_tenant()?;
        let fatal_panics = self.gateway.registry.fatal_panics();
        (self.state, self.anchor) = (State::Unbegun, anchor);
        (step.transaction, step.replay_log) = (None, std::mem::take(&mut self.replay_log));
        let mut reply = self.attempt(step, ending, watch, client.as_deref_mut()).await;
        self.learn(step, &mut reply);
        if let TxnOutcome::Elsewhere(better) = reply.fate {
            (self.anchor, step.loose) = (better, false);
            reply = self.attempt(step, ending, watch, client).await;
        }
        if reply.result.as_ref().is_err_and(is_retryable)
            && fatal_panics == self.gateway.registry.fatal_panics()
        {
            (self.state, self.anchor) = former;
            (step.transaction, step.replay_log) = (Some(transaction), Vec::new());
            return Ok(None);
        }
        // Its first reads have lost their locks, so no savepoint may take it further.
        if is_undone(&reply) {
            self.state = State::Lost;
        }
        self.roll_back_later(node, former_anchor, transaction);
        Ok(Some(reply))
    }

    fn roll_back_later(&self, node: NodeId, anchor: PartitionId, transaction: StepId) {
        let (cluster, request) =
            (self.gateway.cluster.clone(), self.encode(Action::Rollback(transaction)));
        self.gateway.env.spawn(async move {
            // If this fails, the link or the leader is gone, and has taken the transaction along.
            _ = cluster.call_at(node, anchor, ServiceId::Backend, request).await;
        });
    }

    fn learn(&self, step: &Step<'_>, reply: &mut Reply) {
        let hint = reply.effects.hint.take().map(|it| *it);
        if let Work::Execute(query, _) = step.last_begun(reply)
            && (hint.is_some()
                || matches!(reply.fate, TxnOutcome::Elsewhere(it) if it != self.anchor))
            && let Some((row, partition)) =
                self.gateway.route_cache.correct(self.tenant.account.tenant, query, hint)
        {
            self.gateway.note_row(row, partition);
        }
    }

    fn extend_prelude(&mut self, step: &mut Step<'_>, reply: &Reply) {
        let is_whole = step.transaction.is_none() || !self.replay_log.is_empty();
        if !(is_whole && reply.effects.is_relocatable && reply.fate == TxnOutcome::Open) {
            return self.replay_log.clear();
        }
        self.replay_log.push(ReplayedStep::new(step, reply));
        if self.replay_log.iter().map(ReplayedStep::size_bytes).sum::<usize>() > PRELUDE_BYTES_MAX {
            self.replay_log = Vec::new();
        }
    }

    async fn attempt(
        &mut self,
        step: &mut Step<'_>,
        ending: Ending,
        watch: Watch<'_>,
        client: Option<&mut Client>,
    ) -> Reply {
        self.last_step.number += 1;
        step.id = self.last_step;
        step.witness = self.gateway.cluster.witness(self.anchor);
        let (mut ticket, is_bare) = (None, matches!(step.work, Work::Nothing));
        if ending == Ending::Commit {
            // O1. A step that does nothing is the last chance to commit, and so must not rest on a guess.
            let has_ticket = self.may_write || is_bare;
            // The next node may have died along with the last, and never say that the step is long.
            let must_not_wait = watch.deadline.is_some() || step.is_resent;
            let must_ask = if is_bare { !self.may_write } else { has_ticket && must_not_wait };
            step.needs_consent = if must_ask { Need::Always } else { Need::IfLong };
            let (lanes, was_reset) = (&self.gateway.lanes, &self.was_reset);
            ticket = has_ticket
                .then(|| lanes.issue(watch.env.wall_clock(), must_ask, was_reset.clone()));
            step.then = Then::Commit(ticket);
        }

        self.may_owe_outcome |= ticket.is_some();
        self.in_flight = Some(step.transaction.unwrap_or(step.id));

        let (mut alarm, mut was_withdrawn, mut is_too_large) = (None, false, false);
        let answer = tokio::select! {
            biased;
            answer = self.take_step(step, watch, &mut is_too_large) => answer,
            never = async {
                let mut client = client;
                let alarm = alarm.insert(watch.alarm_or_hang_up(client.as_deref_mut()).await);
                Box::pin(self.stop_step(alarm, watch, client, &mut was_withdrawn)).await
            } => match never {},
        };
        if let Some(alarm) = alarm.take_if(|_| was_withdrawn && self.is_begun()) {
            // The leader has seen nothing of the step, so a savepoint can still be returned to.
            let reply = Reply { fate: TxnOutcome::Open, ..Reply::failure(alarm) };
            ticket.inspect(|&ticket| self.gateway.lanes.settle(ticket, &reply));
            self.in_flight = None;
            return reply;
        }
        let was_lost = matches!(answer, Err(RouteError::Lost));
        let (node, mut reply) = self.read_answer(answer, step, is_too_large);
        reply.tie_writes_to_anchor();
        self.adoption = reply.take_adoption();
        if reply.fate == TxnOutcome::Unknown {
            let if_aborted = match reply.result {
                Err(error) if reply.effects.refused => {
                    Reply { effects: reply.effects, ..error.into() }
                }
                _ => failed_over(),
            };
            // Unless it is a COMMIT, or has asked, it may never have begun to commit.
            let heeds_cancel = !is_bare && step.needs_consent == Need::IfLong;
            reply = match ticket.filter(|&it| !self.gateway.lanes.refuse_consent(it)) {
                Some(ticket) => {
                    Box::pin(self.resolve(ticket, if_aborted, watch, heeds_cancel)).await
                }
                None => if_aborted,
            };
            reply.effects.refused |= step.is_sent_once;
            reply.effects.refused |= was_lost && std::mem::replace(&mut step.is_resent, true);
        }
        if let Some(ticket) = ticket {
            self.gateway.lanes.settle(ticket, &reply);
        }
        if let Err(error) = &mut reply.result {
            explain(error, alarm, watch);
        }
        assert_truthful(&reply, ending, ticket);
        if reply.fate == TxnOutcome::Committed && self.tenant.replicas.len() == 1 {
            self.gateway
                .connections
                .count_commit(node == Some(self.gateway.cluster.network().me()));
        }
        self.follow_reply(step, &reply, node);
        reply
    }

    /// Returns the node that answered, if one did, and its reply or what stands in for that.
    fn read_answer(
        &mut self,
        answer: Result<(NodeId, Reply), RouteError>,
        step: &Step<'_>,
        is_too_large: bool,
    ) -> (Option<NodeId>, Reply) {
        if matches!(answer, Err(RouteError::Gone | RouteError::Unavailable)) {
            self.gateway.route_cache.forget(self.tenant.account.tenant);
        }
        if matches!(answer, Err(RouteError::Gone)) {
            // So have any locks, as the home will say.
            self.locks_at = self.locks_at.map(|_| self.tenant.home);
        }
        let was_lost = matches!(answer, Err(RouteError::Lost));
        // The link may be sound, if the request or its reply was too large for it.
        if (was_lost || answer.is_err() && self.is_begun())
            && let Some(node) = *self.asked.get_mut()
        {
            self.roll_back_later(node, self.anchor, step.transaction.unwrap_or(step.id));
        }
        match answer {
            Ok((node, reply)) => (Some(node), reply),
            Err(RouteError::Lost) => (None, unknown()),
            Err(RouteError::Gone) if self.anchor != self.tenant.home => (None, failed_over()),
            Err(RouteError::Gone) => (None, Reply::failure(self.dropped())),
            Err(RouteError::Unavailable) if is_too_large => (None, too_large()),
            Err(RouteError::Unavailable) if self.is_begun() => (None, failed_over()),
            Err(RouteError::Unavailable) => (None, Reply::failure(self.leaderless())),
        }
    }

    /// `node` is the one that answered.
    fn follow_reply(&mut self, step: &Step<'_>, reply: &Reply, node: Option<NodeId>) {
        if let (Then::Commit(None), TxnOutcome::Open, Ok(Progress::Done { .. })) =
            (step.then, reply.fate, &reply.result)
            && step.transaction.is_none()
            && step.following.is_empty()
        {
            self.writing_queries.note(&step.work);
        }
        if let Some(holds) = reply.effects.holds_locks {
            self.locks_at = holds.then_some(self.anchor);
            self.locks_node = node.or(self.locks_node);
        }
        self.state = match (reply.fate, node) {
            (TxnOutcome::Open, Some(node)) => {
                let Backlog { savepoints, .. } = self.backlog;
                self.backlog =
                    Backlog { savepoints, savepoints_kept: savepoints, ..Backlog::default() };
                State::Open { node, transaction: step.transaction.unwrap_or(step.id) }
            }
            (TxnOutcome::Committed, _) => State::Unbegun,
            _ if self.is_begun() => State::Lost,
            _ => State::Unbegun,
        };
        self.in_flight = None;
    }

    /// After a panic in the session, which may have dropped a request against O6. Ends what that
    /// has left at the leader, and returns what the client is to be told.
    pub async fn abandon(&mut self) -> Error {
        if let Some(transaction) = self.in_flight.take() {
            let node = *self.asked.get_mut();
            for _ in 0..ABANDON_ROUNDS {
                self.tell(node, Action::Cancel(self.last_step)).await;
                self.gateway.env.sleep(PAUSE_MAX).await;
                self.tell(node, Action::Rollback(transaction)).await;
            }
            if !self.holds_locks() {
                (self.locks_at, self.locks_node) = (Some(self.anchor), node);
            }
        }
        if self.may_owe_outcome {
            let message = "the session met a bug in Rookery, and its commit's outcome is not known";
            return Error::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message);
        }
        Error::internal("the session met a bug in Rookery")
    }

    /// A step may go on past its `statement_timeout`, and then be stopped for another `alarm`.
    async fn stop_step(
        &self,
        alarm: &mut Error,
        watch: Watch<'_>,
        client: Option<&mut Client>,
        was_withdrawn: &mut bool,
    ) -> Infallible {
        if alarm.is(ErrorKind::StatementTimeout) {
            let rest = Watch { deadline: self.transaction_deadline, ..watch };
            *alarm = tokio::select! {
                biased;
                other = rest.alarm_or_hang_up(client) => other,
                never = self.keep_telling(Action::TimeOut, was_withdrawn) => match never {},
            };
        }
        self.keep_telling(Action::Cancel, was_withdrawn).await
    }

    async fn keep_telling<'s>(
        &self,
        action: fn(StepId) -> Action<&'s Step<'s>>,
        was_withdrawn: &mut bool,
    ) -> Infallible {
        loop {
            let node = *self.asked.lock();
            *was_withdrawn |=
                node.is_some_and(|it| self.gateway.cluster.network().withdraw_calls(it));
            self.tell(node, action(self.last_step)).await;
            self.gateway.env.sleep(PAUSE_MAX).await;
        }
    }

    async fn resolve(
        &mut self,
        ticket: CommitToken,
        if_aborted: Reply,
        watch: Watch<'_>,
        heeds_cancel: bool,
    ) -> Reply {
        let env = self.gateway.env.clone();
        let ask = async {
            loop {
                // The replicas may be moving. If they were dropped, they say so themselves.
                _ = self.follow_tenant();
                match self.call_leader(self.encode(Action::Resolve(ticket)), |_| true).await {
                    Ok((_, bytes)) => match format::decode::<rookery_kv::Result<_>>(&bytes) {
                        Ok(Ok(Verdict::Committed(note))) => return Reply::decode(note).ok(),
                        Ok(Ok(Verdict::Aborted)) => return Some(if_aborted),
                        Ok(Ok(Verdict::Expired)) => return None,
                        Ok(Err(_)) | Err(_) => {}
                    },
                    // It was merged away, long enough ago that its tickets have gone with it.
                    Err(RouteError::Gone) if self.anchor != self.tenant.home => return None,
                    Err(RouteError::Gone) => return Some(Reply::failure(self.dropped())),
                    Err(RouteError::Unavailable) if self.is_cut_off() => return None,
                    Err(RouteError::Lost | RouteError::Unavailable) => {}
                }
                self.gateway.env.sleep(PAUSE_MAX).await;
            }
        };
        let terminated = async {
            watch.signal.terminated().await;
            env.sleep(TERMINATED_RESOLVE_LIMIT).await;
        };
        let cancelled = async {
            watch.alarm().await;
            env.sleep(CANCELLED_RESOLVE_LIMIT).await;
        };
        tokio::select! {
            biased;
            reply = env.timeout(RESOLVE_LIMIT, ask) => reply.ok().flatten().unwrap_or_else(unknown),
            () = terminated => unknown(),
            () = cancelled, if heeds_cancel => unknown(),
        }
    }

    /// Undoes what was done since the savepoint at `depth`. Others may be waiting for its locks, so
    /// the leader is told at once. If it has not heard of the savepoint, nothing was done under that.
    pub async fn roll_back_to(&mut self, depth: usize) {
        if depth < self.backlog.savepoints_kept
            && self.backlog.rollback_to.replace(depth) != Some(depth)
            && let State::Open { node, transaction } = self.state
        {
            let undo = Action::Undo { transaction, last_step: self.last_step, depth };
            Box::pin(self.tell(Some(node), undo)).await;
        }
    }

    /// Rolls back whatever is open, and makes ready for the next transaction.
    pub async fn reset(&mut self) {
        if let State::Open { node, transaction } = self.state {
            Box::pin(self.tell(Some(node), Action::Rollback(transaction))).await;
        }
        self.state = State::Unbegun;
        self.replay_log.clear();
        self.adoption = None;
        self.backlog = Backlog::default();
    }

    /// Adds what precedes and follows a step's work.
    fn frame(&mut self, step: &mut Step<'_>, ending: Ending, client: Option<&Client>) {
        step.address = self.login.map(|it| it.address);
        step.backlog.clone_from(&self.backlog);
        let is_open = matches!(self.state, State::Open { .. });
        let leaves = ending == Ending::AsFound && !is_open && self.backlog.savepoints == 0;
        step.then = if leaves { Then::Leave } else { Then::Stay };
        let describes = leaves && matches!(step.work, Work::Describe { .. });
        step.arrived_by = self.note_arrival(client.filter(|_| describes));
    }

    /// Statements that a client prepares together share the first one's confirmation, since all had been sent before it (R1).
    fn note_arrival(&mut self, describer: Option<&Client>) -> Option<RoundMark> {
        let (earlier, bytes) = (self.arrival.take(), describer?.bytes_read);
        let now =
            || Some((bytes, self.gateway.cluster.ready_leader(self.anchor, false)?.round_mark()));
        self.arrival = earlier.filter(|it| it.0 == bytes).or_else(now);
        self.arrival.map(|it| it.1)
    }

    /// By a plain call if its leader is on this node, and otherwise as a message.
    async fn take_step(
        &self,
        step: &Step<'_>,
        watch: Watch<'_>,
        is_too_large: &mut bool,
    ) -> Result<(NodeId, Reply), RouteError> {
        let Gateway { cluster, backend, .. } = &*self.gateway;
        if self.is_reset() {
            return Err(RouteError::Unavailable);
        }
        let me = cluster.network().me();
        let leader = match self.node() {
            Some(node) if node != me => None,
            node => cluster.ready_leader(self.anchor, node.is_some()),
        };
        let clock = *self.clock.lock();
        if let Some(leader) = leader {
            *self.asked.lock() = Some(me);
            leader.hear_clock(clock);
            let reply = backend.step_here(&leader, &self.tenant.account, step).await;
            *self.clock.lock() = leader.clock();
            return Ok((me, reply));
        }
        let is_timed = self.tenant.replicas.len() > 1 || step.adoption.is_some();
        let request = self.encode(match &step.adoption {
            Some(adoption) => Action::Adopt(adoption.clone(), clock, step),
            None if is_timed => Action::StepAfter(clock, step),
            None => Action::Step(step),
        });
        *is_too_large = request.len() > REQUEST_BYTES_MAX;
        let (node, mut bytes) = self.send_step(request, watch).await?;
        let clock = is_timed.then(|| Reply::take_clock(&mut bytes)).flatten();
        let reply = Reply::decode(bytes).inspect_err(|_| cluster.network().sever(node));
        // That of a reply which cannot be read may be anything, and every partition would take it up.
        if let Some(clock) = clock.filter(|_| reply.is_ok()) {
            *self.clock.lock() = clock;
        }
        Ok((node, reply.unwrap_or_else(|_| unknown())))
    }

    /// Where the next step must go, whoever leads.
    fn node(&self) -> Option<NodeId> {
        if let State::Open { node, .. } = self.state { Some(node) } else { self.exporter }
    }

    /// To the node that holds the transaction, or to the leader if none does.
    async fn send_step(
        &self,
        request: Bytes,
        watch: Watch<'_>,
    ) -> Result<(NodeId, Bytes), RouteError> {
        if let Some(node) = self.node() {
            *self.asked.lock() = Some(node);
            let reply =
                self.gateway.cluster.call_at(node, self.anchor, ServiceId::Backend, request);
            return Ok((node, reply.await?));
        }
        *self.asked.lock() = None;
        let may_ask = |node| {
            let is_first = self.asked.lock().replace(node).is_none();
            (is_first || watch.check_alarm().is_ok()) && !self.is_reset()
        };
        self.call_leader(request, may_ask).await
    }

    /// For an action that ends something at `node`, and so must get in while that hands over, and
    /// after. If this fails, the link or the leader is gone, and has taken that thing along.
    async fn tell(&self, node: Option<NodeId>, action: Action<&Step<'_>>) {
        let Some(node) = node else { return };
        let request = self.encode(action);
        _ = self.gateway.cluster.call_at(node, self.anchor, ServiceId::Backend, request).await;
    }

    async fn call_leader(
        &self,
        request: Bytes,
        may_ask: impl Fn(NodeId) -> bool,
    ) -> Result<(NodeId, Bytes), RouteError> {
        let hints = self.tenant.replicas.get(&self.anchor).map_or(&[][..], Vec::as_slice);
        let patience = if self.is_cut_off() { Duration::ZERO } else { SEARCH_LIMIT };
        let cluster = &self.gateway.cluster;
        cluster.call_while(self.anchor, hints, ServiceId::Backend, request, patience, may_ask).await
    }

    fn is_cut_off(&self) -> bool {
        self.gateway.tenants.is_cut_off_from(&self.tenant, self.anchor)
    }

    fn encode(&self, action: Action<&Step<'_>>) -> Bytes {
        let mut bytes = Vec::with_capacity(REQUEST_BYTES);
        let action = action.on_behalf_of(self.login, self.gateway.cluster.format());
        format::append(&mut bytes, &Request { account: self.tenant.account, action });
        bytes.into()
    }

    /// Takes up a new size, rate or layout, and notices that the database was dropped.
    pub fn follow_tenant(&mut self) -> Result<()> {
        let tenants = &self.gateway.tenants;
        if !self.edition.is_some_and(|edition| tenants.is_current(edition)) {
            let (tenant, edition) = tenants.follow(&self.tenant).ok_or_else(|| self.dropped())?;
            (self.tenant, self.edition) = (tenant, Some(edition));
            self.is_login_checked = false;
        }
        Ok(())
    }

    pub fn leaderless(&self) -> Error {
        let replicas = self.tenant.replicas.get(&self.anchor);
        let why = self.gateway.tenants.explain_outage(replicas.map_or(&[], Vec::as_slice));
        Error::aborted(AbortCause::Failover, format!("the database has no leader just now. {why}"))
    }

    fn dropped(&self) -> Error {
        let message = format!("database \"{}\" has been dropped", self.tenant.name);
        Error::new(SqlState::DATABASE_DROPPED, message)
    }
}

fn is_undone(reply: &Reply) -> bool {
    matches!(reply.fate, TxnOutcome::RolledBack | TxnOutcome::Elsewhere(_))
}

fn assert_repeatable(step: &Step<'_>, reply: &Reply) {
    assert!(step.transaction.is_none(), "O5: a later step is run again");
    assert!(is_undone(reply), "O2, O5: a step that may have taken effect is run again");
}

/// For a reply that the session is about to act on.
fn assert_truthful(reply: &Reply, ending: Ending, ticket: Option<CommitToken>) {
    match reply.fate {
        TxnOutcome::Committed => {
            assert!(ending == Ending::Commit, "O1: a step has committed unasked");
            assert!(reply.result.is_ok(), "O2: a commit is reported as a failure");
        }
        TxnOutcome::Unknown => {
            assert!(ticket.is_some(), "O4: a step without a ticket is in doubt");
            let says_so = |it: &Error| it.state == SqlState::STATEMENT_COMPLETION_UNKNOWN;
            assert!(reply.result.as_ref().is_err_and(says_so), "O3: a doubt is kept quiet");
        }
        TxnOutcome::Open | TxnOutcome::RolledBack | TxnOutcome::Elsewhere(_) => {}
    }
}

/// Puts the reason for stopping a step in place of the error that doing so has led to.
fn explain(error: &mut Error, alarm: Option<Error>, watch: Watch<'_>) {
    let is_cancelled = error.state == SqlState::QUERY_CANCELED;
    // A step that runs on this very task is stopped before the task can see an alarm.
    let alarm = alarm.or_else(|| is_cancelled.then(|| watch.check().err()).flatten());
    if let Some(alarm) = alarm.filter(|_| is_cancelled || is_retryable(error)) {
        *error = alarm;
    }
}

pub fn is_retryable(error: &Error) -> bool {
    [SqlState::SERIALIZATION_FAILURE, SqlState::DEADLOCK_DETECTED].contains(&error.state)
}

fn failed_over() -> Reply {
    Reply::failure(Error::aborted(AbortCause::Failover, "the transaction was lost in a failover"))
}

fn too_large() -> Reply {
    let message = "the statement and its parameters are too large to be sent to the leader";
    Reply::failure(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

fn unknown() -> Reply {
    let message = "the leader was lost during the commit, and its outcome is not yet known";
    let error = Error::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_hint("Ask pg_xact_status(), or retry under the same rookery.idempotency_key.");
    Reply { fate: TxnOutcome::Unknown, ..Reply::failure(error) }
}
