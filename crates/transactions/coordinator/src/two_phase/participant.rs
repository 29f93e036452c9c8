//! What a partition's leader does for the tenant's other partitions.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use rookery_budget::Budget;
use rookery_cluster::LeaderService;
use rookery_kv::{self as kv, IndexId, SequenceId, SequenceRule, SequenceState, TransactionId};
use rookery_layout::{Account, LayoutVersion, PartitionId, Scheme};
use rookery_runtime::format::Retired;
use rookery_runtime::panic::Panicked;
use rookery_runtime::{Caller, NodeId, Service, format};
use rookery_transaction::{
    Counters, Drawn, Forwarded, GlobalTxnId, Leader, MovePriority, ReadyCommit, Returned,
    Shadowing, Tally, Timestamp, YieldRequest,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::repartition::leader_asks::{BuilderAsk, NEEDS_UPGRADE};
use crate::repartition::replicas::PinId;
use crate::route::fresh::Survey;
use crate::route::glance;
use crate::route::key_map::{KeyPlace, MapAsk};
use crate::route::router::lookup;
use crate::sequence::{Draw, Unconfirmed};
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::site::{CoordinatorState, charged_sizes};
use crate::{Coordinator, contention};

/// The retired variants of [`Request`] by which a build before format 12 moves rows. Such a move is called off.
const EARLIER_MOVES: [u32; 7] = [26, 27, 28, 29, 30, 31, 34];

/// Each is answered with a `kv::Result`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Work(Retired),
    Interrupt(GlobalTxnId),
    /// To a transaction's anchor.
    IsOpen(GlobalTxnId),
    IsWriter(GlobalTxnId),
    Prepare(Retired),
    Inquire(GlobalTxnId),
    Decide(GlobalTxnId, bool),
    Waits,
    IsSpared,
    Sizes,
    Report,
    Survey(Survey),
    /// Whether this key is here at the moment.
    Probe(IndexId, ByteBuf),
    /// The first bytes of those of these rows that are.
    Glance(Vec<(IndexId, ByteBuf)>),
    // These go to the tenant's home.
    ReserveIds(u32),
    /// With the spare values wanted, and the term that the sender's replica of the home can swear to.
    SequenceDraw(SequenceId, SequenceRule, u32, Option<u64>),
    SequenceGiveBack(SequenceId, Drawn),
    SequenceState(SequenceId),
    SequenceSet(SequenceId, SequenceState),
    StatusOf(TransactionId),
    /// From a build before format 12, which is refused.
    Relayout(Scheme, u64, MovePriority),
    RaiseCounters(Counters),
    /// `Revocations`: all that the partition has, with these.
    Withdraw(rookery_transaction::Revocations),
    Resized(Retired),
    Contention(contention::Ask),
    Abandon(u64),
    CopyEnd(Retired),
    CopyPieces(Retired),
    Copy(Retired),
    CopyCursor(Retired),
    ShadowsHave(Retired),
    AcceptCopy(Retired),
    /// To any partition: its next keys from this one on.
    Neighbours(IndexId, ByteBuf),
    /// From a mover, with the delay for the writers that are anchored here.
    Throttle(Duration),
    Compare(Retired),
    /// To any partition: at most so many runs of its rows.
    Sample(IndexId, u32),
    /// Answered with [`TimedWorked`].
    TimedWork(Work),
    PrepareAt(GlobalTxnId, Vec<PartitionId>, Timestamp),
    /// From a home that a build before format 12 leads.
    IsFolding,
    KeyMap(MapAsk),
    /// Several `SequenceDraw`s, with one witness. Each has a result of its own.
    SequenceDraws(Vec<Draw>, Option<u64>),
    ForgetCachedValues(SequenceId),
    /// From a former leader, for a transaction that it has carried.
    Forward(Forwarded),
    /// Several `IsOpen`s.
    AreOpen(Vec<GlobalTxnId>),
    /// From a former leader, with its [`crate::AdvisoryWaitEdge`]s.
    SessionWaits(Vec<(GlobalTxnId, GlobalTxnId)>),
    /// To the home, from a reader whose own leader no longer hears of changes.
    CatalogSince(kv::SchemaVersion),
    /// To any node, about an exported snapshot.
    HasExport(u128, Account),
    JoinExport(u128, GlobalTxnId, Account),
    /// These have waited this long for locks at the sender.
    WaitedElsewhere(Vec<GlobalTxnId>, Duration),
    /// From format 12: the sender's clock. It is answered with this partition's.
    ExchangeClocks(Timestamp),
    /// From 0.3.0, like the next: see [`crate::route::made_rows`].
    HasLocks(GlobalTxnId),
    Supersede(GlobalTxnId),
    /// From format 12, like the next. To the home.
    Rebuild(Scheme, u64, MovePriority),
    Build(BuilderAsk),
    /// From format 13.
    Backlog(crate::backlog::BacklogAsk),
    /// From format 13, to the home. The sender finds out itself whether this leader still leads, by the next if need be.
    UnconfirmedDraws(Vec<Draw>),
    ConfirmedTerm,
    /// From format 15. Like `Withdraw`, and it is answered with such a pair.
    WithdrawAlso(Box<crate::report::AllRevocations>),
}

impl Request {
    /// Whether a reader needs it outside its view. No drain waits for that, and it changes nothing,
    /// so it is asked again of the heir.
    pub fn is_of_a_reader(&self) -> bool {
        matches!(self, Request::SequenceState(_) | Request::StatusOf(_) | Request::CatalogSince(_))
    }
}

/// Ops for a transaction's part here.
///
/// Where the two nodes hold replicas of each other's partition, each is the other's *witness*: it
/// sends the latest term that its replica has seen. Two of three replicas are a majority, so that
/// shows what a round of confirmation would (hazard H2), at no cost.
#[derive(Serialize, Deserialize)]
pub(crate) struct Work {
    pub owner: GlobalTxnId,
    pub join: Option<Join>,
    pub queued: Vec<Op>,
    pub op: Op,
    pub witness: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Worked {
    pub answer: Answer,
    /// The transaction's locks here stood when the request was sent.
    pub witnessed: bool,
    /// Of the anchor, after the work was done.
    pub witness: Option<u64>,
    pub has_waited: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TimedWorked {
    pub worked: kv::Result<Worked>,
    /// After the work, even if that failed (TIME-1).
    pub clock: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub account: Option<Account>,
    pub version: Option<LayoutVersion>,
    /// How long ago the transaction began.
    pub age: Duration,
}

/// A notice may be lost. Each is either repeated or made up for by a site's watcher.
#[derive(Serialize, Deserialize)]
pub(crate) enum Notice {
    GiveWay(GlobalTxnId),
    /// From a partition that has heard nothing of a transaction for a while.
    StillThere(PartitionId, GlobalTxnId),
    End(PartitionId, GlobalTxnId),
    Forget(PartitionId, GlobalTxnId),
    /// From its anchor, while its client is silent.
    Idle(PartitionId, GlobalTxnId),
    /// To the registrar of these keys. One that is lost costs a search.
    KeyPlaces(PartitionId, Vec<KeyPlace>),
    /// From format 12: these two are from a move's builder.
    HoldLog(PartitionId, Shadowing, u64),
    Release(PinId),
}

pub(crate) fn reply(result: kv::Result<impl Serialize>) -> Bytes {
    format::encode(&result).into()
}

pub(crate) struct Services(pub Arc<Coordinator>);

impl LeaderService for Services {
    fn answer(&self, leader: Arc<Leader>, caller: Caller, encoded: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(request) = format::decode(&encoded) else {
                if format::decode(&encoded).is_ok_and(|it: u32| EARLIER_MOVES.contains(&it)) {
                    return reply(Err::<(), _>(kv::Error::TooLarge(NEEDS_UPGRADE.into())));
                }
                self.0.cluster.network().sever(caller.node);
                return Bytes::new();
            };
            // It may hold a very large row.
            drop(encoded);
            self.0.requests.count(&request);
            let site = match &request {
                Request::PrepareAt(owner, ..)
                | Request::TimedWork(Work { owner, join: None, .. }) => {
                    self.0.host_of(*owner, self.0.site(&leader))
                }
                _ => self.0.site(&leader),
            };
            let (guest, error) = match &request {
                Request::TimedWork(work) => (Some(work.owner), kv::Error::Panicked),
                // Its entry may be in the log already.
                Request::PrepareAt(..) | Request::Forward(_) => (None, kv::Error::OutcomeUnknown),
                // These change what the partition's transactions share, in several steps.
                Request::Inquire(_)
                | Request::Decide(..)
                | Request::Rebuild(..)
                | Request::Abandon(_) => {
                    return Box::pin(self.serve(&site, caller, request)).await;
                }
                _ => (None, kv::Error::Panicked),
            };
            let waiter = rookery_runtime::Waiter::Request { partition: leader.partition().0 };
            let answer = pin!(self.serve(&site, caller, request));
            let answer = self.0.env.contain(pin!(self.0.env.log_if_stalled(waiter, answer))).await;
            answer.unwrap_or_else(|Panicked| {
                drop(guest.and_then(|owner| site.take_guest(owner)));
                reply(Err::<(), _>(error))
            })
        })
    }

    fn serves_while_draining(&self) -> bool {
        true
    }
}

impl Services {
    #[allow(clippy::too_many_lines, reason = "one arm for each request")]
    async fn serve(&self, site: &Arc<CoordinatorState>, caller: Caller, request: Request) -> Bytes {
        let (coordinator, site, leader) = (&self.0, site.clone(), site.leader.clone());
        let is_open = |it| coordinator.anchored.lock().contains_key(&it) || leader.has_stand_in(it);
        match request {
            Request::TimedWork(work) => {
                let worked = coordinator.work(&site, caller, work).await;
                reply(Ok(TimedWorked { worked, clock: leader.clock() }))
            }
            Request::PrepareAt(owner, writers, timestamp) => {
                reply(prepare(&site, owner, writers, timestamp).await)
            }
            Request::Forward(request) => {
                reply(Box::pin(coordinator.answer_forwarded(&site, &request, &caller)).await)
            }
            Request::Interrupt(owner) => reply(leader.interrupt(owner)),
            Request::IsOpen(owner) => reply(Ok(is_open(owner))),
            Request::AreOpen(owners) => reply(Ok(Vec::from_iter(owners.into_iter().map(is_open)))),
            Request::HasLocks(_) => reply(Ok(false)),
            Request::Supersede(owner) => {
                leader.supersede(owner);
                reply(Ok(()))
            }
            Request::IsWriter(owner) => reply(Ok(leader.is_writer(owner))),
            Request::Inquire(owner) => reply(leader.inquire(owner).await),
            Request::Decide(owner, commits) => reply(leader.decide(owner, commits).await),
            Request::Waits => reply(Ok(site.waits(Duration::ZERO))),
            Request::SessionWaits(edges) => {
                site.note_carried_edges(edges, coordinator.env.now());
                reply(Ok(()))
            }
            Request::IsSpared => reply(Ok(leader.is_spared_by(MovePriority::Sparing))),
            Request::ExchangeClocks(clock) => {
                leader.hear_clock(clock);
                reply(Ok(leader.clock()))
            }
            Request::Sizes => {
                reply(leader.await_rows().await.map(|()| charged_sizes(&leader.state())))
            }
            Request::Report => reply(crate::report::own(&coordinator.cluster, &site).await),
            Request::Survey(survey) => reply(site.answer_survey(survey).await),
            Request::Probe(index, key) => reply(glance::probe(&leader, index, &key).await),
            Request::Neighbours(index, start) => {
                reply(glance::neighbours(&site, index, start.into_vec()).await)
            }
            Request::Sample(index, runs) => reply(leader.sample(index, runs as usize).await),
            Request::Glance(keys) => reply(glance::rows(&leader, keys).await),
            Request::ReserveIds(count) => reply(leader.reserve_ids(count)),
            Request::KeyMap(ask) => ask.answer(coordinator, &site).await,
            Request::SequenceDraw(..)
            | Request::SequenceDraws(..)
            | Request::UnconfirmedDraws(_)
            | Request::ConfirmedTerm
            | Request::SequenceGiveBack(..)
            | Request::SequenceState(_)
            | Request::SequenceSet(..)
            | Request::ForgetCachedValues(_) => serve_sequence(&site, caller, request).await,
            Request::StatusOf(id) => reply(Box::pin(status_of(coordinator, &leader, id)).await),
            Request::HasExport(id, account) => {
                reply(Ok(coordinator.exporter(leader.partition(), id, account).is_some()))
            }
            Request::JoinExport(id, owner, account) => {
                reply(coordinator.join_export(leader.partition(), caller, (id, owner, account)))
            }
            Request::WaitedElsewhere(waiters, waited) => {
                waiters.into_iter().for_each(|it| leader.discount_wait(it, waited));
                reply(Ok(()))
            }
            Request::CatalogSince(known) => reply(catalog_since(&leader, known).await),
            Request::Relayout(_, order, _) => {
                reply(coordinator.refuse_relayout(&leader, order).await)
            }
            Request::Build(ask) => Box::pin(ask.answer(coordinator, &site, caller.node)).await,
            Request::Rebuild(target, order, insistence) => {
                reply(coordinator.pursue(&site, target, order, insistence).await)
            }
            Request::Backlog(ask) => Box::pin(ask.answer(&leader)).await,
            Request::Withdraw(more) => reply(leader.withdraw(&more).await),
            Request::WithdrawAlso(more) => reply(crate::report::withdraw_at(&leader, *more).await),
            Request::RaiseCounters(known) => reply(leader.raise_counters(known).await),
            Request::Contention(ask) => ask.answer(&leader).await,
            Request::Throttle(delay) => {
                leader.throttle(delay);
                reply(Ok(()))
            }
            Request::IsFolding => {
                reply(leader.await_rows().await.map(|()| leader.state().is_folding()))
            }
            Request::Abandon(order) => reply(coordinator.abandon(&site, order).await),
        }
    }
}

async fn serve_sequence(site: &CoordinatorState, caller: Caller, request: Request) -> Bytes {
    let leader = &site.leader;
    match request {
        Request::SequenceDraw(id, rule, spare, witness) => {
            let drawn = leader.sequence_draw(id, rule, spare).await;
            reply(confirm(leader, caller.node, witness).await.and(drawn))
        }
        Request::SequenceDraws(draws, witness) => {
            let all = draw_each(leader, draws).await;
            reply(confirm(leader, caller.node, witness).await.map(|()| all))
        }
        Request::UnconfirmedDraws(draws) => {
            let (outcomes, term) = (draw_each(leader, draws).await, leader.term());
            reply(leader.partners().map(|partners| Unconfirmed { outcomes, term, partners }))
        }
        Request::ConfirmedTerm => {
            reply(confirm(leader, caller.node, None).await.map(|()| leader.term()))
        }
        Request::ForgetCachedValues(id) => {
            site.draws.forget(id);
            reply(Ok(()))
        }
        Request::SequenceGiveBack(id, drawn) => {
            leader.sequence_give_back(id, drawn).await;
            reply(Ok(()))
        }
        Request::SequenceState(id) => {
            let state = leader.sequence_state(id).await;
            reply(leader.confirm().await.and(state))
        }
        Request::SequenceSet(id, state) => reply(leader.sequence_set(id, state).await),
        _ => unreachable!("it is about a sequence"),
    }
}

async fn draw_each(leader: &Arc<Leader>, draws: Vec<Draw>) -> Vec<kv::Result<Option<Drawn>>> {
    let mut all = Vec::new();
    for Draw { id, rule, spare } in draws {
        all.push(leader.sequence_draw(id, rule, spare).await);
    }
    all
}

async fn catalog_since(
    leader: &Arc<Leader>,
    known: kv::SchemaVersion,
) -> kv::Result<Option<(kv::SchemaVersion, Vec<kv::Pair>)>> {
    leader.confirm().await?;
    leader.await_schema().await?;
    if leader.schema_version() == known {
        return Ok(None);
    }
    kv::Transaction::read_catalog(&mut leader.begin(None)?).await.map(Some)
}

/// A client is told of its rollback before the other partitions are, and may then ask at once.
async fn status_of(
    coordinator: &Coordinator,
    leader: &Arc<Leader>,
    id: TransactionId,
) -> kv::Result<kv::TransactionStatus> {
    const PATIENCE: Duration = Duration::from_secs(1);
    const PAUSE: Duration = Duration::from_millis(1);
    if let Some(owner) = leader.runner_of(id).filter(|it| it.anchor != leader.partition()) {
        let dismissal = async {
            let is_open = coordinator.ask(owner.anchor, &Request::IsOpen(owner)).await;
            while is_open == Ok(false) && leader.runner_of(id).is_some() {
                coordinator.env.sleep(PAUSE).await;
            }
        };
        _ = coordinator.env.timeout(PATIENCE, dismissal).await;
    }
    leader.status_of(id).await
}

async fn prepare(
    site: &CoordinatorState,
    owner: GlobalTxnId,
    writers: Vec<PartitionId>,
    timestamp: Timestamp,
) -> kv::Result<()> {
    let budget = site.budget_of(owner);
    let transaction = site.take_guest(owner).ok_or(kv::Error::LeaderLost)?;
    let ready = ReadyCommit::received(Some(timestamp), Tally::default(), None);
    charge(budget, pin!(transaction.prepare(ready, writers))).await
}

pub(crate) async fn charge<F: Future>(budget: Option<Budget>, work: Pin<&mut F>) -> F::Output {
    match budget {
        Some(budget) => budget.charge_polls(work).await,
        None => work.await,
    }
}

/// R1, for an answer that is no part of the asker's transaction here, which would confirm it.
async fn confirm(leader: &Arc<Leader>, asker: NodeId, witness: Option<u64>) -> kv::Result<()> {
    let mut reader = leader.begin(None)?;
    witness.inspect(|&term| reader.hear_witness(asker, term));
    reader.confirm().await
}

impl Service for Services {
    fn answer(&self, caller: Caller, call: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(call) = format::decode(&call) else { return Bytes::new() };
            self.0.answer_node_call(caller.node, call).await
        })
    }

    fn receive(&self, from: NodeId, notice: Bytes) {
        match format::decode(&notice) {
            Ok(Notice::GiveWay(owner)) => self.0.nudged(owner),
            Ok(Notice::StillThere(partition, owner)) => {
                if !self.0.anchored.lock().contains_key(&owner) {
                    self.0.notify(from, &Notice::End(partition, owner));
                }
            }
            Ok(Notice::End(partition, owner)) => {
                self.0.sites_of(partition).iter().for_each(|it| it.end_guest(owner))
            }
            Ok(Notice::Forget(partition, owner)) => {
                self.0.sites_of(partition).iter().for_each(|it| it.leader.forget(owner))
            }
            Ok(Notice::Idle(partition, owner)) => {
                self.0.sites_of(partition).iter().for_each(|it| it.leader.note_idle(owner))
            }
            Ok(Notice::KeyPlaces(partition, places)) => self
                .0
                .sites_of(partition)
                .iter()
                .for_each(|it| it.ceilings.maps.note_places(&places)),
            Ok(Notice::HoldLog(partition, at, after)) => {
                self.0.cluster.hold_for_move(partition, at, after)
            }
            Ok(Notice::Release(pin)) => self.0.pins.release(pin),
            Err(error) => tracing::warn!(%from, %error, "dropped a notice from a peer"),
        }
    }
}

impl Coordinator {
    async fn answer_forwarded(
        &self,
        site: &CoordinatorState,
        request: &Forwarded,
        caller: &Caller,
    ) -> kv::Result<Returned> {
        let leader = match request.address.leader {
            Some((_, term)) if term != site.leader.term() => self
                .cluster
                .former_leader(site.leader.partition(), term)
                .ok_or(kv::Error::LeaderLost)?,
            _ => site.leader.clone(),
        };
        let mut returned = leader.answer_forwarded(request, &caller.link).await;
        let refusers = request.refusers(&returned, &leader);
        if !refusers.is_empty() && self.end_if_over(&leader, refusers).await {
            returned = leader.answer_forwarded(request, &caller.link).await;
        }
        // FRESH-1, KEYS-2. The ceilings that its own op raises are those of a leader that has gone.
        if let Some((index, key, access)) = request.locked_key() {
            site.ceilings.note(&lookup(index, key, access, kv::Sees::Everything), false);
        }
        if let Some((index, access)) = request.locked_range() {
            site.ceilings.note_range(index, access);
        }
        Ok(returned)
    }

    /// A guest hears that its transaction writes only with its next request, which may never come.
    /// A drain waits for readers however long they take, so it asks the anchor which this is.
    fn nudge_guest(
        self: &Arc<Self>,
        host: &Arc<Leader>,
        node: NodeId,
        owner: GlobalTxnId,
    ) -> YieldRequest {
        let (coordinator, host, nudge) =
            (self.clone(), Arc::downgrade(host), self.nudge(node, owner));
        Arc::new(move || {
            nudge();
            let Some(host) = host.upgrade().filter(|host| host.is_draining()) else { return };
            let asker = coordinator.clone();
            coordinator.env.spawn(async move {
                if asker.ask(owner.anchor, &Request::IsWriter(owner)).await == Ok(true) {
                    host.note_writer_elsewhere(owner);
                }
            });
        })
    }

    /// A call from this node runs inside its anchor's step, which is paced already. Paced twice,
    /// the step could wait for a turn that had been given to this call, which only it can run.
    pub(crate) fn budget_for_guest(
        &self,
        from: NodeId,
        account: Option<Account>,
    ) -> Option<Budget> {
        let payer = self.shares.get().zip(account).filter(|_| from != self.me());
        payer.map(|(shares, account)| shares.budget(account.tenant))
    }

    async fn work(
        self: &Arc<Self>,
        site: &CoordinatorState,
        caller: Caller,
        Work { owner, join, queued, op, witness }: Work,
    ) -> kv::Result<Worked> {
        let node = caller.node;
        if let Some(Join { account, version, age }) = join {
            site.leader.await_wave(age).await;
            let joined = site.leader.join(owner, account, version).await.and_then(|mut part| {
                part.enlist(self.nudge_guest(&site.leader, node, owner)).map(|()| part)
            });
            if site.leader.is_deposed() {
                return Ok(Worked {
                    answer: Answer::Departed,
                    witnessed: false,
                    witness: None,
                    has_waited: false,
                });
            }
            let transaction = joined?;
            site.admit_guest(caller, transaction, self.budget_for_guest(node, account));
        }
        let budget = site.budget_of(owner);
        if budget.as_ref().is_some_and(Budget::is_evicted) {
            drop(site.take_guest(owner));
            return Err(kv::Error::Evicted);
        }
        let mut transaction = site.borrow_guest(owner).ok_or(kv::Error::LeaderLost)?;
        let witnessed = witness.is_some_and(|term| transaction.is_witnessed(node, term));
        if op.needs_confirming()
            && !witnessed
            && let Err(error) = transaction.confirm().await
        {
            site.return_guest(transaction, self.env.now());
            return Err(error);
        }
        let op = if witnessed && matches!(op, Op::Reconfirm) { Op::Flush } else { op };
        let payer = self.shares.get().zip(transaction.account()).zip(budget);
        let answer = {
            let work = pin!(Op::apply_all(queued, op, &mut transaction, self, &site.ceilings));
            match payer {
                Some(((shares, account), budget)) => {
                    shares.permit(account, Some(&site.leader), node).serve(&budget, work).await
                }
                None => work.await,
            }
        };
        let has_waited = transaction.has_waited();
        site.return_guest(transaction, self.env.now());
        Ok(Worked {
            answer: answer?,
            witnessed,
            witness: self.cluster.witness(owner.anchor),
            has_waited,
        })
    }
}
