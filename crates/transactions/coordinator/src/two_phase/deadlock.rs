//! Deadlocks that no one partition can see.
//!
//! A leader at which somebody has waited a while gathers the waits of the tenant's other partitions
//! and looks for a cycle. Every leader picks the same wait in a cycle to break, and only the one that
//! has that wait breaks it. Locks are held to the end, so waits seen at different moments still make
//! a true cycle, unless somebody has given up meanwhile; the cost is then one needless retry.
//!
//! Most waits need no gathering. A cycle across partitions enters this one by a waiter that has a part elsewhere,
//! and leaves it by a transaction that waits elsewhere, so the one must lead to the other here (Obermarck,
//! "Distributed Deadlock Detection Algorithm", 1982). A queue for a hot row seldom has such a path.
//!
//! Nor can a lock table see that a session's advisory locks, each a transaction of its own, wait
//! whenever the session does, or that a change of the schema waits for its transaction apart (ONLINE-7). An [`AdvisoryWaitEdge`]
//! adds those waits to the graph. A leader that has handed over reports them to its successor, which has the locks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_runtime::Moment;
use rookery_transaction::{GlobalTxnId, Leader, Reason, Wait};

use crate::Coordinator;
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;

const SUSPICION_AFTER: Duration = Duration::from_millis(15);
/// A partition that is slower than this to answer is left out of this look.
const GATHER_MAX: Duration = Duration::from_millis(200);

type Graph = BTreeMap<GlobalTxnId, Vec<Wait>>;

/// The most that a transaction may be doing at other partitions.
#[derive(PartialEq, PartialOrd)]
enum Reach {
    Local,
    HoldsElsewhere,
    WaitsElsewhere,
}

/// While it lives, some transactions are taken to wait for another of their session.
pub struct AdvisoryWaitEdge(Arc<CoordinatorState>, Vec<(GlobalTxnId, GlobalTxnId)>);

impl Drop for AdvisoryWaitEdge {
    fn drop(&mut self) {
        let mut bonds = self.0.bonds.lock();
        self.1.iter().for_each(|pair| _ = bonds.remove(pair));
    }
}

impl CoordinatorState {
    /// Who waits for whom here, if anybody has waited for `age`.
    pub fn waits(&self, age: Duration) -> Vec<Wait> {
        let mut waits = self.leader.waits(age);
        if age.is_zero() || !waits.is_empty() {
            let reason = Reason::SameSession;
            let wait = |&(waiter, blocker): &(_, _)| Wait {
                waiter,
                blocker,
                reason,
                writes: true,
                may_overtake: false,
                averts_abort: true,
            };
            waits.extend(self.bonds.lock().iter().map(wait));
            waits.extend(self.carried_edges.lock().keys().map(wait));
        }
        waits
    }

    pub fn note_carried_edges(&self, edges: Vec<(GlobalTxnId, GlobalTxnId)>, now: Moment) {
        self.carried_edges.lock().extend(edges.into_iter().map(|edge| (edge, now)));
    }
}

impl Coordinator {
    /// Says that `idle` cannot end before `active` has done what it is doing. All are anchored here.
    pub fn bind(
        self: &Arc<Self>,
        leader: &Arc<Leader>,
        idle: Vec<GlobalTxnId>,
        active: GlobalTxnId,
    ) -> AdvisoryWaitEdge {
        let (site, pairs) =
            (self.site(leader), Vec::from_iter(idle.iter().map(|&it| (it, active))));
        site.bonds.lock().extend(&pairs);
        AdvisoryWaitEdge(site, pairs)
    }

    async fn tend_carried_edges(&self, site: &CoordinatorState) {
        site.carried_edges.lock().retain(|_, heard_at| self.env.now() - *heard_at < GATHER_MAX);
        if site.leader.has_moved() {
            let edges = Vec::from_iter(site.bonds.lock().iter().copied());
            if !edges.is_empty() {
                let (partition, request) = (site.leader.partition(), Request::SessionWaits(edges));
                _ = self.env.timeout(GATHER_MAX, self.ask::<()>(partition, &request)).await;
            }
        }
    }

    /// SOFT-3. Tells the tenant's other partitions who has been waiting here for the last `period`, and so is not idle there.
    pub(crate) fn report_waiters(self: &Arc<Self>, site: &CoordinatorState, period: Duration) {
        let (here, waits) = (site.leader.partition(), site.leader.waits(period));
        let waiters = waits.iter().map(|it| it.waiter);
        let waiters = Vec::from_iter(waiters.filter(|&it| self.reach(here, it) > Reach::Local));
        if waiters.is_empty() {
            return;
        }
        let (coordinator, request) = (self.clone(), Request::WaitedElsewhere(waiters, period));
        let mut others = site.leader.layout().partitions();
        others.retain(|it| *it != here);
        self.env.spawn(async move {
            let telling = join_all(others.iter().map(|&it| coordinator.ask::<()>(it, &request)));
            _ = coordinator.env.timeout(period, telling).await;
        });
    }

    fn has_path_through(&self, partition: PartitionId, waits: &[Wait]) -> bool {
        let graph = by_waiter(waits.iter().copied());
        let enters = |it: &&Wait| self.reach(partition, it.waiter) >= Reach::HoldsElsewhere;
        let (mut open, mut seen) = (Vec::from_iter(waits.iter().filter(enters)), BTreeSet::new());
        while let Some(&Wait { blocker, .. }) = open.pop() {
            if seen.insert(blocker) {
                open.extend(graph.get(&blocker).into_iter().flatten());
            }
        }
        seen.into_iter().any(|it| self.reach(partition, it) == Reach::WaitsElsewhere)
    }

    fn reach(&self, partition: PartitionId, owner: GlobalTxnId) -> Reach {
        let Some(cell) = self.anchored_here(owner).filter(|_| owner.anchor == partition) else {
            return Reach::WaitsElsewhere;
        };
        if cell.signals.has_serial_lock.load(Relaxed) {
            Reach::WaitsElsewhere
        } else if !cell.signals.has_remote_branch.load(Relaxed) {
            Reach::Local
        } else if cell.branches.try_lock().is_ok() {
            Reach::HoldsElsewhere
        } else {
            Reach::WaitsElsewhere
        }
    }

    pub(crate) async fn break_deadlocks(&self, site: &CoordinatorState) {
        self.tend_carried_edges(site).await;
        let (leader, own) = (&site.leader, site.waits(SUSPICION_AFTER));
        if own.is_empty() {
            return;
        }
        let may_cross = self.has_path_through(leader.partition(), &own);
        let mut others = leader.layout().partitions();
        others.retain(|it| may_cross && *it != leader.partition());
        let gathered =
            join_all(others.into_iter().map(|it| {
                self.env.timeout(GATHER_MAX, self.ask::<Vec<Wait>>(it, &Request::Waits))
            }));
        let gathered = gathered.await.into_iter().flatten().flatten().flatten();
        let mut graph = by_waiter(gathered.chain(own.iter().copied()));
        let is_for_lock = |wait: &Wait| wait.reason != Reason::SameSession;
        for wait in own.into_iter().filter(is_for_lock) {
            let Some(mut cycle) = cycle_through(wait, &mut graph) else { continue };
            cycle.retain(is_for_lock);
            // A reader in it will give way by itself, so nobody need be aborted for it.
            let chosen = cycle
                .iter()
                .min_by_key(|it| (it.cost_of_ending().unwrap_or(u8::MAX), Reverse(it.waiter)));
            if chosen == Some(&wait)
                && (wait.cost_of_ending().is_some() || cycle.iter().all(|it| it.writes))
            {
                leader.break_wait(wait, cycle.iter().all(|it| it.reason == Reason::BothWrite));
                graph.entry(wait.waiter).or_default().retain(|it| *it != wait);
            }
        }
    }
}

fn by_waiter(waits: impl Iterator<Item = Wait>) -> Graph {
    let mut graph = Graph::new();
    waits.for_each(|wait| graph.entry(wait.waiter).or_default().push(wait));
    graph
}

/// It removes the waiters that lead to no cycle at all, so that a long queue is walked once.
fn cycle_through(first: Wait, graph: &mut Graph) -> Option<Vec<Wait>> {
    let (mut path, mut seen) = (vec![first], BTreeSet::from([first.blocker]));
    while let Some(&last) = path.last() {
        if last.blocker == first.waiter {
            return Some(path);
        }
        match graph.get(&last.blocker).into_iter().flatten().find(|next| seen.insert(next.blocker))
        {
            Some(&next) => path.push(next),
            None => {
                let mut onward = graph.get(&last.blocker).into_iter().flatten();
                if !onward.any(|it| graph.contains_key(&it.blocker)) {
                    graph.remove(&last.blocker);
                }
                path.pop();
            }
        }
    }
    None
}
