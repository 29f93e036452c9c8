//! How a transaction at a leader that has handed over reaches its stand-in (`succession`).
//!
//! FORWARD-1. Its calls go one at a time and in order, also those that nobody waits for.
//! FORWARD-2. If one may have been lost, all later ones fail, so the two never disagree on what was done.
//! FORWARD-3. A stand-in is opened late only for one that holds no lock, and never by a commit (COMMIT-2).
//! FORWARD-4. A client hears that its locks are freed only once the stand-in has freed them, or is slow to answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, OptionFuture};
use rookery_kv::{self as kv, SchemaVersion};
use rookery_layout::PartitionId;
use rookery_multiraft::{Position, State, View};
use rookery_storage::{self as storage, Order, Reach, Snapshot, Visit};
use tokio::sync::{mpsc, oneshot};

use crate::leader::Shared;
use crate::transfer::forwarded::{
    Forwarded, ForwardedAnswer as Answer, ForwardedCall as Call, Returned, ReturnedKind,
    StandInAddress, SuccessorNews,
};
use crate::transfer::succession::OpenPart;
use crate::transfer::venue::HANDED_OVER;
use crate::{GlobalTxnId, Leader};

/// It is also how long a request to give way may take to reach an idle transaction.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// An interruption may overtake its call, so it is repeated.
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(10);
/// FORWARD-4.
const FREEING_MAX: Duration = Duration::from_secs(1);

pub(super) type Reply = oneshot::Receiver<kv::Result<Answer>>;

/// Dropping it ends the stand-in.
pub(crate) struct Forwarder {
    /// It holds one statement's calls at most, and staged writes are bounded before they get here.
    queue: mpsc::UnboundedSender<Queued>,
    /// Stands for the view that the stand-in has chosen. No other has the same, so it says whose a read is.
    pub view: Arc<View>,
    is_enlisted: bool,
    /// FORWARD-2.
    is_lost: bool,
}

enum Queued {
    Call(Call, Option<oneshot::Sender<kv::Result<Answer>>>),
    /// Leaves the stand-in to whoever is given its address.
    Detach(oneshot::Sender<StandInAddress>),
    /// The sender is dropped then.
    Await(Until, oneshot::Sender<()>),
}

/// How far a stand-in is waited for.
#[derive(Clone, Copy)]
pub enum Until {
    /// It has had all the calls so far.
    CaughtUp,
    Ended,
}

/// The task behind a [`Forwarder`].
struct Relay {
    leader: Arc<Leader>,
    owner: GlobalTxnId,
    part: OpenPart,
    address: StandInAddress,
    schema: SchemaVersion,
    has_stand_in: bool,
    /// It keeps the stand-in alive. If the transaction is a stand-in itself, its caller may do that instead.
    is_in_charge: bool,
    is_lost: bool,
}

struct Elsewhere;

impl Snapshot for Elsewhere {
    fn get(&self, _: &[u8], _: Reach) -> storage::Result<Option<Vec<u8>>> {
        Err(storage::Error::NotInMemory)
    }

    fn scan(&self, _: Range<&[u8]>, _: Order, _: Reach, _: &mut Visit<'_>) -> storage::Result<()> {
        Err(storage::Error::NotInMemory)
    }
}

/// It has no rows and no place in the log, and its sizes may be old.
pub(crate) fn remote_view(state: &State, partition: PartitionId) -> Arc<View> {
    let mut state = state.clone();
    state.applied = Position::default();
    Arc::new(View::new(partition, Arc::new(state), Arc::new(Elsewhere)))
}

pub(crate) fn is_remote(view: &View) -> bool {
    view.state.applied == Position::default()
}

impl Forwarder {
    pub fn start(
        leader: &Arc<Leader>,
        owner: GlobalTxnId,
        part: OpenPart,
        has_stand_in: bool,
        view: &View,
    ) -> Forwarder {
        let ((queue, calls), is_enlisted) = (mpsc::unbounded_channel(), part.nudge.is_some());
        let relay = Relay {
            leader: leader.clone(),
            owner,
            address: StandInAddress { leader: None, authority: leader.term() },
            schema: view.state.schema,
            has_stand_in,
            is_in_charge: has_stand_in && part.authority.is_none(),
            is_lost: false,
            part,
        };
        leader.env.spawn(relay.run(calls));
        Forwarder { queue, view: Arc::new(view.clone()), is_enlisted, is_lost: false }
    }
}

impl Shared {
    pub fn forwarder(&self, owner: GlobalTxnId) -> Option<&Forwarder> {
        self.succession.as_ref()?.forwarders.get(&owner)
    }

    /// For a view that [`is_remote`].
    pub fn owner_of(&self, view: &Arc<View>) -> Option<GlobalTxnId> {
        let mut all = self.succession.iter().flat_map(|it| &it.forwarders);
        all.find(|(_, it)| Arc::ptr_eq(&it.view, view)).map(|it| *it.0)
    }

    /// One that was carried before it was enlisted has a stand-in that would give way by itself.
    pub fn check_enlistable(&self, owner: GlobalTxnId) -> kv::Result<()> {
        let is_barred = self.deposed && !self.forwarder(owner).is_some_and(|it| it.is_enlisted);
        if is_barred { Err(self.refusal()) } else { Ok(()) }
    }

    /// Whether it was carried, and its stand-in is not known to be lost.
    pub fn is_carried(&self, owner: GlobalTxnId) -> bool {
        self.forwarder(owner).is_some_and(|it| !it.is_lost)
    }

    /// Sends a call that has no answer, if `owner` was carried. It is for what is done both here and there.
    pub fn post(&self, owner: GlobalTxnId, call: Call) {
        if let Some(forwarder) = self.forwarder(owner) {
            _ = forwarder.queue.send(Queued::Call(call, None));
        }
    }

    pub(super) fn send(&self, owner: GlobalTxnId, call: Call) -> kv::Result<Reply> {
        self.check_unwounded(owner)?; // CARRY-5
        let (forwarder, (sender, reply)) = (self.forwarder(owner), oneshot::channel());
        _ = forwarder.ok_or_else(|| self.refusal())?.queue.send(Queued::Call(call, Some(sender)));
        Ok(reply)
    }

    pub fn stop_forwarding(&mut self, owner: GlobalTxnId) -> Option<Forwarder> {
        self.succession.as_mut()?.forwarders.remove(&owner)
    }
}

impl Leader {
    /// FORWARD-4. `None` unless `owner` was carried. Call it before that is dropped.
    pub fn await_stand_in(
        &self,
        owner: GlobalTxnId,
        until: Until,
    ) -> OptionFuture<BoxFuture<'static, ()>> {
        let wait = || {
            let (env, (sender, reached)) = (self.env.clone(), oneshot::channel());
            _ = self.shared().forwarder(owner)?.queue.send(Queued::Await(until, sender));
            Some(async move { _ = env.timeout(FREEING_MAX, reached).await }.boxed())
        };
        self.is_deposed().then(wait).flatten().into()
    }

    /// For a stand-in that was carried on. Returns where its own stand-in is, unless that is lost.
    pub(crate) async fn detach(&self, owner: GlobalTxnId) -> Option<StandInAddress> {
        let (sender, address) = oneshot::channel();
        _ = self.shared().stop_forwarding(owner)?.queue.send(Queued::Detach(sender));
        address.await.ok()
    }
}

impl Relay {
    async fn run(mut self, mut calls: mpsc::UnboundedReceiver<Queued>) {
        self.is_lost = self.leader.handed_over().await.is_err();
        let mut awaiting_end = Vec::new();
        loop {
            let next = match self.is_in_charge && !self.is_lost {
                true => self.leader.env.timeout(RENEWAL_INTERVAL, calls.recv()).await,
                false => Ok(calls.recv().await),
            };
            match next.unwrap_or(Some(Queued::Call(Call::Renew, None))) {
                None => break,
                Some(Queued::Await(Until::CaughtUp, _)) => {}
                Some(Queued::Await(Until::Ended, sender)) => {
                    awaiting_end.push(sender);
                    awaiting_end.retain(|it| !it.is_closed());
                }
                Some(Queued::Detach(_)) if self.is_lost || !self.has_stand_in => break,
                Some(Queued::Detach(asker)) => {
                    _ = asker.send(self.address);
                    return;
                }
                Some(Queued::Call(_, None)) if !self.has_stand_in => {}
                Some(Queued::Call(call, None)) => drop(self.call(call).await),
                Some(Queued::Call(call, Some(mut asker))) => {
                    let answer = self.answer(call, &mut asker).await;
                    _ = asker.send(answer);
                }
            }
        }
        if self.is_in_charge {
            self.is_lost = false;
            _ = self.call(Call::End).await;
        }
    }

    async fn answer(
        &mut self,
        call: Call,
        asker: &mut oneshot::Sender<kv::Result<Answer>>,
    ) -> kv::Result<Answer> {
        let commits = matches!(call, Call::Commit(_));
        if !self.has_stand_in {
            let terms = self.part.terms().filter(|_| !commits).ok_or(HANDED_OVER)?;
            self.call(Call::Open(terms)).await?;
            self.has_stand_in = true;
        }
        let asker = call.may_wait_for_locks().then_some(asker);
        let answer = self.call_for(call, asker).await;
        if commits && answer.is_ok() {
            (self.is_in_charge, self.is_lost) = (false, true);
        }
        answer
    }

    async fn call(&mut self, call: Call) -> kv::Result<Answer> {
        self.call_for(call, None).await
    }

    /// The call is interrupted if its `asker` stops waiting.
    async fn call_for(
        &mut self,
        call: Call,
        mut asker: Option<&mut oneshot::Sender<kv::Result<Answer>>>,
    ) -> kv::Result<Answer> {
        let (leader, call) = (self.leader.clone(), Arc::new(call));
        let leaders = leader.present_leaders().ok_or(kv::Error::LeaderLost)?;
        while !self.is_lost {
            self.is_in_charge = true;
            let Relay { owner, address, schema, .. } = *self;
            let send = |call| {
                leaders.forward(leader.partition(), Forwarded { owner, address, schema, call })
            };
            let interrupt = async {
                let Some(asker) = &mut asker else { return std::future::pending().await };
                asker.closed().await;
                loop {
                    _ = send(Arc::new(Call::Interrupt)).await;
                    leader.env.sleep(INTERRUPT_INTERVAL).await;
                }
            };
            let returned = tokio::select! {
                biased;
                returned = send(call.clone()) => returned,
                never = interrupt => never,
            };
            match returned {
                Ok((node, Returned(ReturnedKind::Answered(answer, news)))) => {
                    self.address.leader = Some((node, news.term));
                    tracing::trace!(?owner, error = ?answer.as_ref().err(), "a stand-in answers");
                    self.hear(*news);
                    return answer;
                }
                Ok((_, Returned(ReturnedKind::Moved(address)))) => self.address = address,
                Err(kv::Error::OutcomeUnknown) => {
                    self.is_lost = true;
                    if matches!(*call, Call::Commit(_)) {
                        return Err(kv::Error::OutcomeUnknown);
                    }
                }
                // That node may have handed over and stopped.
                _ => self.is_lost = self.address.leader.take().is_none(),
            }
        }
        if let Some(succession) = &mut leader.shared().succession {
            succession.forwarders.entry(self.owner).and_modify(|it| it.is_lost = true);
        }
        Err(kv::Error::LeaderLost)
    }

    fn hear(&mut self, news: SuccessorNews) {
        let leader = &self.leader;
        leader.clock.advance(news.clock);
        leader.atomics.advance_schema(news.schema);
        news.revocations.inspect(|it| leader.withdrawn.merge(it));
        if let Some(state) = news.state {
            self.schema = state.schema;
            let view = remote_view(&state, leader.partition());
            if let Some(succession) = &mut leader.shared().succession {
                succession.forwarders.entry(self.owner).and_modify(|it| it.view = view);
            }
        }
        self.part.nudge.iter().filter(|_| news.is_nudged).for_each(|nudge| nudge());
    }
}
