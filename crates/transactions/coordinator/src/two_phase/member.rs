//! One part of a transaction, and the one request at a time that its anchor sends it.
//!
//! A request outlives the future that waits for it. When a statement is cancelled, the request is
//! interrupted and its answer awaited, so no later one can overtake it, and the transaction can go
//! on from a savepoint.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rookery_cluster::RouteError;
use rookery_kv as kv;
use rookery_layout::{Account, LayoutVersion, PartitionId};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::{GlobalTxnId, LocalTransaction, Timestamp};

use crate::route::watch::Watch;
use crate::two_phase::op::{Answer, Mark, Op};
use crate::two_phase::participant::{Join, Request, TimedWorked, Work, Worked};
use crate::two_phase::site::CoordinatorState;
use crate::{Coordinator, SEARCH_MAX};

/// An interruption may overtake its request, so it is repeated.
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(5);

/// What each member is told when it joins.
pub(crate) struct Terms {
    pub coordinator: Arc<Coordinator>,
    pub site: Arc<CoordinatorState>,
    pub owner: GlobalTxnId,
    pub account: Option<Account>,
    /// `None` for the transaction that changes the layout.
    pub version: Option<LayoutVersion>,
    pub began: Moment,
    /// WATCH-1.
    pub wants_reports: bool,
}

type Flight = BoxFuture<'static, Result<(NodeId, TimedWorked), RouteError>>;

/// What came of a call to a member that was not lost.
pub(crate) struct Called {
    pub answer: kv::Result<Answer>,
    /// It may have locked what it shows.
    pub read: bool,
    pub testimony: TermAttestation,
}

/// What witnesses said in the course of a call: see [`Work`].
#[derive(Clone, Copy, Default)]
pub(crate) struct TermAttestation {
    pub for_member: bool,
    pub for_anchor: Option<(NodeId, u64)>,
}

pub(crate) struct Branch {
    pub place: Place,
    pub queue: Vec<Op>,
    pub queue_bytes: usize,
    flight: Option<Flight>,
    /// The last that it was sent.
    pub advice: kv::Advice,
    pub update_lock_waits: Duration,
    /// The transaction depends on this partition. Reading a copy at the anchor does not count.
    pub touched: bool,
    /// The present statement has looked for rows there, or written some.
    pub visited: bool,
    pub wrote: bool,
    has_waited: bool,
    pub watch: Watch,
    /// As of its last answer.
    pub clock: Timestamp,
    /// It holds locks on something that was read. The anchor always does: on the layout.
    pub read: bool,
    /// It has shown that its locks stand, and no other member has read anything since.
    pub confirmed: bool,
}

pub(crate) enum Place {
    Here(Box<LocalTransaction>),
    Unjoined,
    At(NodeId),
}

impl Branch {
    pub fn new(place: Place) -> Branch {
        let (queue, queue_bytes, flight, touched, visited, wrote, confirmed) = Default::default();
        let read = matches!(place, Place::Here(_));
        let advice = kv::Advice::default();
        Branch {
            place,
            advice,
            update_lock_waits: Duration::ZERO,
            has_waited: false,
            watch: Watch::default(),
            clock: Timestamp::ZERO,
            queue,
            queue_bytes,
            flight,
            touched,
            visited,
            wrote,
            read,
            confirmed,
        }
    }

    /// Undoing a write counts as one: the member must hear of that too before it prepares.
    pub fn has_queued_writes(&self) -> bool {
        let undoes = |op: &Op| matches!(op, Op::Mark(Mark::RollbackTo(_)));
        self.queue_bytes > 0 || self.wrote && self.queue.iter().any(undoes)
    }

    pub fn has_waited(&self) -> bool {
        if let Place::Here(here) = &self.place { here.has_waited() } else { self.has_waited }
    }

    pub fn note(&mut self, op: &Op) {
        self.touched |= op.locks();
        self.visited |= op.locks() || op.finds();
        self.wrote |= op.writes();
        self.watch.has_new_locks |= op.locks() || op.finds() || matches!(op, Op::Certify);
    }

    /// An error here, unlike one in the answer, means that the member is lost.
    pub async fn call(
        &mut self,
        terms: &Terms,
        partition: PartitionId,
        op: Op,
    ) -> kv::Result<Called> {
        self.note(&op);
        let (reads, finds) = (op.reads(), op.finds());
        let mut queued = std::mem::take(&mut self.queue);
        self.queue_bytes = 0;
        let mut testimony = TermAttestation::default();
        let answer = match &mut self.place {
            Place::Here(at) => {
                Op::apply_all(queued, op, at, &terms.coordinator, &terms.site.ceilings).await
            }
            place => {
                let is_due = self.watch.has_new_locks && !matches!(op, Op::Meanwhile(_));
                queued.extend((terms.wants_reports && is_due).then_some(Op::ReportWatch));
                self.flight = Some(terms.send(place, partition, queued, op));
                self.land().await.map(|(answer, given)| {
                    testimony = given;
                    answer
                })
            }
        };
        self.conclude((reads, finds), answer, testimony)
    }

    /// [`Branch::call`] for the anchor, and an op that [`Op::is_by_key`].
    pub async fn call_here(&mut self, terms: &Terms, op: &mut Op) -> kv::Result<Called> {
        self.note(op);
        let Place::Here(at) = &mut self.place else { unreachable!("it is the anchor") };
        let answer = op.apply_by_key(at, &terms.site.ceilings).await;
        self.conclude((op.reads(), op.finds()), answer, TermAttestation::default())
    }

    fn conclude(
        &mut self,
        (reads, finds): (bool, bool),
        answer: kv::Result<Answer>,
        testimony: TermAttestation,
    ) -> kv::Result<Called> {
        let reads = reads || finds && !answer.as_ref().is_ok_and(Answer::is_miss);
        self.touched |= reads;
        self.read |= reads;
        Ok(Called { answer: unless_lost(answer)?, read: reads, testimony })
    }

    /// Ends the request of a call that was dropped. It fails if the member is lost.
    pub async fn recall(&mut self, terms: &Terms, partition: PartitionId) -> kv::Result<()> {
        let Terms { coordinator, owner, .. } = terms;
        while self.flight.is_some() {
            match coordinator.env.timeout(INTERRUPT_INTERVAL, self.land()).await {
                Ok(answer) => drop(unless_lost(answer)?),
                Err(_) => coordinator.ask(partition, &Request::Interrupt(*owner)).await?,
            }
        }
        Ok(())
    }

    async fn land(&mut self) -> kv::Result<(Answer, TermAttestation)> {
        let landed = self.flight.as_mut().expect("a request was sent").await;
        self.flight = None;
        let (node, TimedWorked { worked, clock }) = landed.map_err(|_| kv::Error::LeaderLost)?;
        (self.place, self.clock) = (Place::At(node), self.clock.max(clock));
        // A request that failed may have waited, too.
        self.has_waited |= !worked.as_ref().is_ok_and(|worked| !worked.has_waited);
        let Worked { answer, witnessed, witness, .. } = worked?;
        let answer = match answer {
            Answer::Watched(both) => {
                self.watch.hear(both.1);
                both.0
            }
            answer => answer,
        };
        let for_anchor = witness.map(|term| (node, term));
        Ok((answer, TermAttestation { for_member: witnessed, for_anchor }))
    }
}

fn unless_lost<T>(answer: kv::Result<T>) -> kv::Result<kv::Result<T>> {
    use kv::Error::{Evicted, Panicked, StaleLayout};
    match answer {
        Err(lost) if lost.is_leader_gone() || matches!(lost, StaleLayout | Panicked | Evicted) => {
            Err(lost)
        }
        answer => Ok(answer),
    }
}

impl Terms {
    fn send(&self, place: &Place, partition: PartitionId, queued: Vec<Op>, op: Op) -> Flight {
        let (coordinator, owner) = (self.coordinator.clone(), self.owner);
        let witness = coordinator.cluster.witness(partition);
        let joined = if let Place::At(node) = *place { Some(node) } else { None };
        let (account, version) = (self.account, self.version);
        let join = || Join { account, version, age: coordinator.env.now() - self.began };
        let work = Work { owner, join: joined.is_none().then(join), queued, op, witness };
        fly((coordinator, partition, joined), Request::TimedWork(work)).boxed()
    }
}

/// Asks the node at which the transaction has `joined` the partition, or else whoever leads that.
async fn fly(
    (coordinator, partition, joined): (Arc<Coordinator>, PartitionId, Option<NodeId>),
    request: Request,
) -> Result<(NodeId, TimedWorked), RouteError> {
    let read = |answer: kv::Result<TimedWorked>| {
        answer.unwrap_or_else(|error| TimedWorked { worked: Err(error), clock: Timestamp::ZERO })
    };
    if let Some(node) = joined {
        return Ok((node, read(coordinator.ask_at(node, partition, &request).await?)));
    }
    loop {
        let (node, answer) = coordinator.locate(partition, &[], &request, SEARCH_MAX).await?;
        let answer = read(answer);
        if !matches!(answer.worked, Ok(Worked { answer: Answer::Departed, .. })) {
            return Ok((node, answer));
        }
    }
}
