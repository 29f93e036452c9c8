//! Each node times empty calls to a few peers, so that the autopilot can tell which of them is slow.
//!
//! A probe waits for whatever a client's request would: the network, the kernel, a processor that is
//! taken away, and a free thread. It needs no traffic on the node, so it also shows when one that has
//! lost its leaders is well again. Nobody probes while the whole cell is idle.
//!
//! A late answer makes a node probe more often, and several from one peer raise an *alarm*, on which the autopilot
//! looks at once. So a node that is starved is found in two seconds, and one that is well costs no more for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_cluster::Cluster;
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, NodeId, NodeInfo};
use tokio::sync::Notify;

use crate::node::agent::{Request, ask};

/// The next ones in order of id. So each node has as many probers, however large the cell.
const PEERS: usize = 4;
/// The mean. Pauses are random, so that they fall in step with no periodic stall.
const PAUSE: Duration = Duration::from_millis(50);
/// A longer wait counts as this, so that one stall does not outweigh a round of quick answers.
const PATIENCE: Duration = Duration::from_millis(60);
/// Longer than between two requests for readings.
const RUN: Duration = Duration::from_secs(6);
/// An answer is late if it takes this much longer than that peer's quickest, which is forgotten by so much with each.
const LATENESS: Duration = Duration::from_millis(10);
const QUICKEST_DRIFT: Duration = Duration::from_micros(50);
/// After one that is late, pauses are so many times as short for this long.
const HASTE: (u32, Duration) = (5, Duration::from_secs(1));
/// Late answers of one peer since the last readings, from the first to the last of which is this long. One stall makes fewer.
const ALARM: (u32, Duration) = (5, Duration::from_millis(500));

#[derive(Default)]
pub struct Probes {
    state: Mutex<State>,
    /// Some node has raised an alarm with this one's autopilot.
    pub alarms: Notify,
}

#[derive(Default)]
struct State {
    peers: Vec<NodeInfo>,
    /// `Some` while the task runs.
    until: Option<Moment>,
    timed: BTreeMap<NodeId, Timed>,
    quickest: BTreeMap<NodeId, Duration>,
    hasty_until: Moment,
    /// The node that last asked for readings, until it has been alarmed, and those that it holds slow already.
    watcher: Option<(NodeId, Vec<NodeId>)>,
}

/// Of one peer, since the last readings.
#[derive(Default)]
struct Timed {
    count: u32,
    sum: Duration,
    /// How many were late, and when the first was.
    late: Option<(u32, Moment)>,
}

impl State {
    /// Returns the node to alarm, if the time has come.
    fn note(&mut self, now: Moment, peer: NodeId, took: Duration) -> Option<NodeId> {
        let (timed, quickest) =
            (self.timed.entry(peer).or_default(), self.quickest.entry(peer).or_insert(took));
        (timed.count, timed.sum) = (timed.count + 1, timed.sum + took);
        *quickest = took.min(*quickest + QUICKEST_DRIFT);
        if took < *quickest + LATENESS || self.watcher.as_ref()?.1.contains(&peer) {
            return None;
        }
        let (late, since) = timed.late.get_or_insert((0, now));
        *late += 1;
        let (late, is_due) = (*late, *late >= ALARM.0 && now - *since >= ALARM.1);
        // If most are late, this node is the slow one or all are overloaded, and more probes would only add to that.
        let alike = self.timed.values().filter(|it| it.late.is_some_and(|it| 2 * it.0 >= late));
        let is_alone = 2 * alike.count() <= self.quickest.len();
        self.hasty_until = if is_alone { now + HASTE.1 } else { now };
        self.watcher.take_if(|_| is_due && is_alone).map(|it| it.0)
    }
}

impl Probes {
    /// `mates` are in order of id, and include this node.
    pub fn continue_among(
        self: &Arc<Self>,
        cluster: &Arc<Cluster>,
        mut mates: Vec<NodeInfo>,
        watcher: NodeId,
        slow_nodes: Vec<NodeId>,
    ) {
        let position = mates.iter().position(|node| node.id == cluster.network().me());
        mates.rotate_left(position.unwrap_or(0));
        let mut state = self.state.lock();
        state.peers = mates.into_iter().skip(1).take(PEERS).collect();
        state.watcher = Some((watcher, slow_nodes));
        let State { peers, timed, quickest, .. } = &mut *state;
        quickest.retain(|id, _| peers.iter().any(|peer| peer.id == *id));
        timed.retain(|id, _| peers.iter().any(|peer| peer.id == *id));
        if state.until.replace(cluster.env().now() + RUN).is_none() {
            cluster.env().spawn(self.clone().run(cluster.clone()));
        }
    }

    /// In seconds, since the last call.
    pub fn take_means(&self) -> Vec<(NodeId, f32)> {
        let timed = std::mem::take(&mut self.state.lock().timed).into_iter();
        timed.map(|(node, it)| (node, (it.sum / it.count).as_secs_f32())).collect()
    }

    async fn run(self: Arc<Self>, cluster: Arc<Cluster>) {
        let env = cluster.env();
        for turn in 0_usize.. {
            let is_hasty = env.now() < self.state.lock().hasty_until;
            let pause = if is_hasty { PAUSE / HASTE.0 } else { PAUSE };
            env.sleep(pause.mul_f64(0.5 + env.random_u64() as f64 / u64::MAX as f64)).await;
            let state = &mut *self.state.lock();
            if state.until.take_if(|until| env.now() >= *until).is_some() {
                return;
            }
            if let Some(place) = turn.checked_rem(state.peers.len()) {
                env.spawn(self.clone().probe(cluster.clone(), state.peers[place].clone()));
            }
        }
    }

    async fn probe(self: Arc<Self>, cluster: Arc<Cluster>, peer: NodeInfo) {
        let began = cluster.env().now();
        let is_answered = ask::<()>(&cluster, &peer, &Request::Probe, PATIENCE).await.is_ok();
        let took = cluster.env().now() - began;
        // A call that fails at once is to a node that is dead, and not slow.
        if !is_answered && took < PATIENCE {
            return;
        }
        let watcher = self.state.lock().note(began + took, peer.id, took.min(PATIENCE));
        let watcher =
            watcher.and_then(|id| cluster.network().linked().into_iter().find(|it| it.id == id));
        if let Some(watcher) = watcher.filter(|_| cluster.format() >= Format::THIRTEEN) {
            _ = ask::<()>(&cluster, &watcher, &Request::Alarm, PATIENCE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which alarms are raised in two seconds, if each of four peers is probed every 40 ms.
    fn alarms(slow_nodes: Vec<NodeId>, millis: impl Fn(u64, u64) -> u64) -> Vec<u64> {
        let mut state = State { watcher: Some((NodeId(0), slow_nodes)), ..State::default() };
        let is_raised = |&at: &u64| {
            let (now, peer) = (Moment(Duration::from_millis(at)), 1 + at / 10 % 4);
            state.note(now, NodeId(peer), Duration::from_millis(millis(peer, at))).is_some()
        };
        (0..2000).step_by(10).filter(is_raised).collect()
    }

    #[test]
    fn a_node_probes_more_often_for_one_late_peer_and_not_when_all_are_late() {
        let is_hasty = |late_peers: u64| {
            let mut state = State { watcher: Some((NodeId(0), vec![])), ..State::default() };
            let now = Moment(Duration::from_secs(1));
            (1..=4).for_each(|peer| _ = state.note(now, NodeId(peer), Duration::from_millis(1)));
            (1..=late_peers).for_each(|peer| _ = state.note(now, NodeId(peer), PATIENCE));
            now < state.hasty_until
        };
        assert_eq!([0, 1, 4].map(is_hasty), [false, true, false]);
    }

    #[test]
    fn only_a_peer_that_keeps_being_late_raises_an_alarm_and_only_one() {
        let starved = |peer, at| if peer == 1 && at % 80 == 40 { 30 } else { 1 };
        assert_eq!(alarms(vec![], starved), [600]);
        assert_eq!(alarms(vec![NodeId(1)], starved), [0; 0], "that is known");
        let stall = |peer, at| if peer == 1 && (100..400).contains(&at) { 60 } else { 1 };
        assert_eq!(alarms(vec![], stall), [0; 0]);
        assert_eq!(
            alarms(vec![], |peer, _| if peer == 1 { 40 } else { 1 }),
            [0; 0],
            "it is far away"
        );
        assert_eq!(alarms(vec![], |_, at| if at % 80 >= 40 { 30 } else { 1 }), [0; 0]);
    }
}
