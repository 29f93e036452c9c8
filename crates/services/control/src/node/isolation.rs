//! Whether this node is on the small side of a network partition.
//!
//! That alone stops nothing, since it may be among the survivors of a large failure. It is *cut off*
//! from a partition if it also reaches too few of its replicas. Another node may then do better.
//!
//! A node that was cut off or stood still may have missed a suspension or the end of a password. Once it
//! is back, its sessions wait until the mirror has caught up, or has tried for a while (R12).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rookery_runtime::{Moment, NodeId, NodeInfo};
use tokio::sync::Notify;

use crate::Tenants;
use crate::node::agent::{self, Agent, Request};
use crate::orders::STALL_MIN;
use crate::placement::Health;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// Links that were given up are made again sooner than this if the peers are there. It is counted in
/// reviews and not read off a clock, so that a node which was paused gets the same chance.
const REVIEWS_IN_MINORITY_MIN: u32 = 4;
/// Long enough for the mirror to give up on the directory, and copy a peer's.
const NEWS_PATIENCE: Duration = Duration::from_secs(3);
const POLL_PAUSE: Duration = Duration::from_millis(10);
const PROBE_PATIENCE: Duration = Duration::from_millis(1200);
const FAR_NODES_PROBED_MAX: usize = 256;

#[derive(Default)]
pub struct Isolation {
    is_lasting: AtomicBool,
    /// In microseconds of the steady clock.
    reviewed_at: AtomicU64,
    /// The reviews that found this node in a minority or late, and how many the mirror has made up for.
    absences: AtomicU64,
    absences_made_up: AtomicU64,
    absence: Notify,
    /// While it is in a minority: whether the nodes of other cells that it uses answer.
    far: Mutex<BTreeMap<NodeId, bool>>,
}

impl Isolation {
    fn review_is_late(&self, Moment(now): Moment) -> bool {
        now >= Duration::from_micros(self.reviewed_at.load(Ordering::Acquire)) + STALL_MIN
    }

    fn note_review(&self, now: Moment, was_absent: bool) {
        if was_absent {
            self.absences.fetch_add(1, Ordering::AcqRel);
            self.absence.notify_one();
        }
        self.reviewed_at.store(now.0.as_micros() as u64, Ordering::Release);
    }
}

/// A node that has just started has yet to dial its peers, so it counts only once it has had a majority.
pub async fn watch(agent: Arc<Agent>) {
    let mut reviews_in_minority = None;
    agent.isolation.note_review(agent.cluster.env().now(), false);
    loop {
        agent.cluster.env().next_tick(REVIEW_INTERVAL).await;
        let now = agent.cluster.env().now();
        agent.calls.look(now);
        reviews_in_minority = match agent.is_in_minority() {
            true => reviews_in_minority.map(|reviews: u32| reviews.saturating_add(1)),
            false => (!agent.mirror.read().members.is_empty()).then_some(0),
        };
        let was_absent = reviews_in_minority > Some(0) || agent.isolation.review_is_late(now);
        agent.isolation.note_review(now, was_absent);
        let is_lasting = reviews_in_minority >= Some(REVIEWS_IN_MINORITY_MIN);
        if agent.isolation.is_lasting.swap(is_lasting, Ordering::Relaxed) != is_lasting {
            match is_lasting {
                true => tracing::warn!("this node reaches no majority of its cell"),
                false => {
                    agent.calls.doubt_open_calls();
                    tracing::info!("this node reaches a majority of its cell again");
                }
            }
        }
    }
}

/// Far nodes have no standing link, so only calling them shows whether this node is cut off from them too.
pub async fn make_up_for_absences(agent: Arc<Agent>, tenants: Arc<Tenants>) {
    let (env, isolation) = (agent.cluster.env(), &agent.isolation);
    let probe = async |node: NodeInfo| {
        agent.cluster.network().introduce(&node);
        let answer = agent::ask::<()>(&agent.cluster, &node, &Request::Probe, PROBE_PATIENCE).await;
        isolation.far.lock().insert(node.id, answer.is_ok());
    };
    let probe_far_nodes = async || loop {
        let nodes = tenants.sighted_nodes(FAR_NODES_PROBED_MAX);
        isolation.far.lock().retain(|id, _| nodes.iter().any(|node| node.id == *id));
        join_all(nodes.into_iter().map(&probe)).await;
        env.next_tick(REVIEW_INTERVAL).await;
    };
    let await_majority = async || {
        while agent.is_in_minority() {
            env.sleep(POLL_PAUSE).await;
        }
    };
    loop {
        isolation.absence.notified().await;
        tokio::select! {
            biased;
            () = await_majority() => isolation.far.lock().clear(),
            () = probe_far_nodes() => {}
        }
        let absences = isolation.absences.load(Ordering::Acquire);
        _ = agent.mirror.catch_up(NEWS_PATIENCE).await;
        isolation.absences_made_up.store(absences, Ordering::Release);
    }
}

impl Agent {
    /// A node that has just woken has yet to review how it stands, so the clock is read too.
    pub fn may_have_missed_news(&self) -> bool {
        let Isolation { absences, absences_made_up, .. } = &self.isolation;
        self.isolation.review_is_late(self.cluster.env().now())
            || absences.load(Ordering::Acquire) > absences_made_up.load(Ordering::Acquire)
    }

    /// A node that stays in a minority does not wait. It may be all that is left of its cell (R12).
    pub async fn await_missed_news(&self) {
        let (env, is_lasting) = (self.cluster.env(), &self.isolation.is_lasting);
        let give_up = env.now() + NEWS_PATIENCE;
        while self.may_have_missed_news()
            && env.now() < give_up
            && !(is_lasting.load(Ordering::Relaxed) && self.is_in_minority())
        {
            env.sleep(POLL_PAUSE).await;
        }
    }

    /// At this moment.
    pub fn is_in_minority(&self) -> bool {
        if self.reaches_all() {
            return false;
        }
        let mut members = Vec::from_iter(self.mirror.read().members.keys().copied());
        members.retain(|&node| !self.is_off(node));
        let (reached, missed) = self.count_reached(&members);
        missed > 0 && reached <= missed
    }

    /// Whether it is linked to every node on the roster.
    pub fn reaches_all(&self) -> bool {
        let linked = self.cluster.network().linked_ids();
        self.mirror.read().members.keys().all(|id| linked.binary_search(id).is_ok())
    }

    pub fn cell_mates(&self) -> Vec<NodeId> {
        let mut members = Vec::from_iter(self.mirror.read().members.keys().copied());
        let (health, network) = (self.health(Default::default()), self.cluster.network());
        members.retain(|&node| !network.is_foreign(node) && health(node) != Health::Forgotten);
        members.retain(|&node| !self.is_off(node));
        members
    }

    /// For longer than a hiccup. While the node is well it costs one atomic load.
    pub fn is_cut_off_from(&self, replicas: impl FnOnce() -> Vec<NodeId>) -> bool {
        self.isolation.is_lasting.load(Ordering::Relaxed) && self.misses_most_of(&replicas())
    }

    pub fn misses_most_of(&self, nodes: &[NodeId]) -> bool {
        let (reached, missed) = self.count_reached(nodes);
        reached < missed
    }

    /// And those that are missed. Nobody waits for a forgotten node, and a far one counts once it is probed.
    fn count_reached(&self, nodes: &[NodeId]) -> (usize, usize) {
        let (health, network) = (self.health(Default::default()), self.cluster.network());
        let far = self.isolation.far.lock();
        let answers = |node: &NodeId| match health(*node) {
            _ if network.is_foreign(*node) => far.get(node).copied(),
            Health::Alive => Some(true),
            Health::Silent => Some(false),
            Health::Lost | Health::Forgotten => None,
        };
        let count = |wanted| nodes.iter().filter(|node| answers(node) == Some(wanted)).count();
        (count(true), count(false))
    }
}
