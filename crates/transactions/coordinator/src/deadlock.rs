//! Deadlocks that no one partition can see.
//!
//! A leader at which somebody has waited a while gathers the waits of the tenant's other partitions
//! and looks for a cycle. Every leader picks the same wait in a cycle to break, and only the one that
//! has that wait breaks it. Locks are held to the end, so waits seen at different moments still make
//! a true cycle, unless somebody has given up meanwhile; the cost is then one needless retry.
//!
//! Nor can a lock table see that a session's advisory locks, each a transaction of its own, wait
//! whenever the session does. A [`AdvisoryWaitEdge`] adds those waits to the graph.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_transaction::{GlobalTxnId, Leader, Reason, Wait};

use crate::Coordinator;
use crate::participant::Request;
use crate::site::CoordinatorState;

const SUSPICION_AFTER: Duration = Duration::from_millis(15);
/// A partition that is slower than this to answer is left out of this look.
const GATHER_MAX: Duration = Duration::from_millis(200);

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
            let wait = |&(waiter, blocker)| Wait {
                waiter,
                blocker,
                reason,
                writes: true,
                may_overtake: false,
                averts_abort: true,
            };
            waits.extend(self.bonds.lock().iter().map(wait));
        }
        waits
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

    pub(crate) async fn break_deadlocks(&self, site: &CoordinatorState) {
        let (leader, own) = (&site.leader, site.waits(SUSPICION_AFTER));
        if own.is_empty() {
            return;
        }
        let others =
            leader.layout().partitions().into_iter().filter(|&it| it != leader.partition());
        let gathered =
            join_all(others.map(|it| {
                self.env.timeout(GATHER_MAX, self.ask::<Vec<Wait>>(it, &Request::Waits))
            }));
        let mut graph: BTreeMap<GlobalTxnId, Vec<Wait>> = BTreeMap::new();
        for wait in
            gathered.await.into_iter().flatten().flatten().flatten().chain(own.iter().copied())
        {
            graph.entry(wait.waiter).or_default().push(wait);
        }
        let is_for_lock = |wait: &Wait| wait.reason != Reason::SameSession;
        for wait in own.into_iter().filter(is_for_lock) {
            let Some(mut cycle) = cycle_through(wait, &graph) else { continue };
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

fn cycle_through(first: Wait, graph: &BTreeMap<GlobalTxnId, Vec<Wait>>) -> Option<Vec<Wait>> {
    let (mut path, mut seen) = (vec![first], BTreeSet::from([first.blocker]));
    while let Some(last) = path.last() {
        if last.blocker == first.waiter {
            return Some(path);
        }
        match graph.get(&last.blocker).into_iter().flatten().find(|next| seen.insert(next.blocker))
        {
            Some(&next) => path.push(next),
            None => drop(path.pop()),
        }
    }
    None
}
