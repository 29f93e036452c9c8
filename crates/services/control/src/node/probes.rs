//! Each node times empty calls to a few peers, so that the autopilot can tell which of them is slow.
//!
//! A probe waits for whatever a client's request would: the network, the kernel, a processor that is
//! taken away, and a free thread. It needs no traffic on the node, so it also shows when one that has
//! lost its leaders is well again. Nobody probes while the whole cell is idle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_cluster::Cluster;
use rookery_runtime::{Moment, NodeId, NodeInfo};

use crate::node::agent::{Request, ask};

/// The next ones in order of id. So each node has as many probers, however large the cell.
const PEERS: usize = 4;
/// The mean. Pauses are random, so that they fall in step with no periodic stall.
const PAUSE: Duration = Duration::from_millis(50);
/// A longer wait counts as this, so that one stall does not outweigh a round of quick answers.
const PATIENCE: Duration = Duration::from_millis(60);
/// Longer than between two requests for readings.
const RUN: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Probes(Mutex<State>);

#[derive(Default)]
struct State {
    peers: Vec<NodeInfo>,
    /// `Some` while the task runs.
    until: Option<Moment>,
    /// The count and the sum for each peer.
    timed: BTreeMap<NodeId, (u32, Duration)>,
}

impl Probes {
    /// `mates` are in order of id, and include this node.
    pub fn continue_among(self: &Arc<Self>, cluster: &Arc<Cluster>, mut mates: Vec<NodeInfo>) {
        let position = mates.iter().position(|node| node.id == cluster.network().me());
        mates.rotate_left(position.unwrap_or(0));
        let mut state = self.0.lock();
        state.peers = mates.into_iter().skip(1).take(PEERS).collect();
        let State { peers, timed, .. } = &mut *state;
        timed.retain(|id, _| peers.iter().any(|peer| peer.id == *id));
        if state.until.replace(cluster.env().now() + RUN).is_none() {
            cluster.env().spawn(self.clone().run(cluster.clone()));
        }
    }

    /// In seconds, since the last call.
    pub fn take_means(&self) -> Vec<(NodeId, f32)> {
        let timed = std::mem::take(&mut self.0.lock().timed).into_iter();
        timed.map(|(node, (count, sum))| (node, (sum / count).as_secs_f32())).collect()
    }

    async fn run(self: Arc<Self>, cluster: Arc<Cluster>) {
        let env = cluster.env();
        for turn in 0_usize.. {
            env.sleep(PAUSE.mul_f64(0.5 + env.random_u64() as f64 / u64::MAX as f64)).await;
            let state = &mut *self.0.lock();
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
        if is_answered || took >= PATIENCE {
            let state = &mut *self.0.lock();
            let (count, sum) = state.timed.entry(peer.id).or_default();
            (*count, *sum) = (*count + 1, *sum + took.min(PATIENCE));
        }
    }
}
