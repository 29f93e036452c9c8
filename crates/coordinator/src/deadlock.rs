//! Deadlocks that no one partition can see.
//!
//! A leader at which somebody has waited a while gathers the waits of the tenant's other partitions
//! and looks for a cycle. Every leader picks the same wait in a cycle to break, and only the one that
//! has that wait breaks it. Locks are held to the end, so waits seen at different moments still make
//! a true cycle, unless somebody has given up meanwhile; the cost is then one needless retry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use rookery_transaction::{Leader, Owner, Reason, Wait};

use crate::Coordinator;
use crate::participant::Request;

const SUSPICION_AFTER: Duration = Duration::from_millis(15);
/// A partition that is slower than this to answer is left out of this look.
const GATHER_MAX: Duration = Duration::from_millis(200);

impl Coordinator {
    pub(crate) async fn break_deadlocks(&self, leader: &Leader) {
        let own = leader.waits(SUSPICION_AFTER);
        if own.is_empty() {
            return;
        }
        let others =
            leader.layout().partitions().into_iter().filter(|&it| it != leader.partition());
        let gathered =
            join_all(others.map(|it| {
                self.env.timeout(GATHER_MAX, self.ask::<Vec<Wait>>(it, &Request::Waits))
            }));
        let mut graph: BTreeMap<Owner, Vec<Wait>> = BTreeMap::new();
        for wait in
            gathered.await.into_iter().flatten().flatten().flatten().chain(own.iter().copied())
        {
            graph.entry(wait.waiter).or_default().push(wait);
        }
        for wait in own {
            let Some(cycle) = cycle_through(wait, &graph) else { continue };
            // A reader in it will give way by itself. Letting somebody jump a queue is free too.
            let chosen =
                cycle.iter().max_by_key(|it| (it.reason == Reason::QueuedEarlier, it.waiter));
            if chosen == Some(&wait)
                && (wait.reason == Reason::QueuedEarlier || cycle.iter().all(|it| it.writes))
            {
                leader.break_wait(wait, cycle.iter().all(|it| it.reason == Reason::BothWrite));
                graph.entry(wait.waiter).or_default().retain(|it| *it != wait);
            }
        }
    }
}

fn cycle_through(first: Wait, graph: &BTreeMap<Owner, Vec<Wait>>) -> Option<Vec<Wait>> {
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
