//! Holding the packing to what tenants' latency allows, now and at their latest peaks.

use std::cmp::Reverse;

use rookery_packer::{Arrivals, Busy, Descent, Finding, Level, Peaks, Round};
use rookery_runtime::Moment;

use super::Packing;
use crate::Result;
use crate::directory::roles::Autopilot;
use crate::directory::rows::{Rows, Single};

#[derive(Default)]
pub struct Limits {
    /// No node is chosen for emptying that would leave fewer.
    pub nodes_min: usize,
    pub descent: Descent,
    /// `None` until it has been read from the directory.
    peaks: Option<Peaks>,
    arrivals: Arrivals,
}

impl Autopilot {
    /// Checks the last step toward fewer nodes, and bounds the next. That is put off while a tenant is near the limit.
    pub(super) async fn set_nodes_min(&self, now: Moment) -> Result<()> {
        if self.packing().limits.peaks.is_none() {
            let peaks = Rows::snapshot(&self.leader)?.single(Single::Peaks).await?;
            self.packing().limits.peaks = Some(peaks.unwrap_or_default());
        }
        let (nodes, emptying) = (&self.nodes_that_stay(), self.being_emptied().len());
        let (tps, marginal_share) = {
            let mut census = self.directory.census.lock();
            census.is_emptying = emptying > 0;
            (census.lasting_tps(), census.processors.marginal_share())
        };
        let round = Round { now, tps, nodes, emptying, marginal_share };
        let finding = self.packing().limits.descent.observe(&round);
        tracing::debug!(tps, emptying, marginal_share, ?finding, ?nodes, "the fleet is measured");
        match finding {
            Some(Finding::TooFar(count)) => {
                let reason = format!("tenants are over the limit on {} nodes", nodes.len());
                self.stop_emptying(count, reason, now).await?;
            }
            Some(Finding::Cost { load_factor, utilization_factor }) => {
                self.directory.census.lock().processors.learn(load_factor, utilization_factor);
            }
            None => {}
        }
        let Some(peaks) = self.bound_next_step(&round) else { return Ok(()) };
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Peaks, |_| peaks).await?;
        rows.commit().await
    }

    /// Returns the peaks, if they are to be saved.
    fn bound_next_step(&self, round: &Round<'_>) -> Option<Peaks> {
        let &Round { now, tps, emptying, .. } = round;
        let second = self.directory.census.lock().now();
        let (in_use, declared_tps) = (round.nodes.len(), self.declared().1);
        let Packing { limits, calm, bounds, outlooks, .. } = &mut *self.packing();
        let Limits { nodes_min, descent, peaks, arrivals } = limits;
        let by_latency = descent.nodes_min(round);
        if by_latency.is_none() && emptying == 0 {
            calm.postpone(now);
        }
        let by_latency = by_latency.unwrap_or(in_use);
        let nodes = by_latency.max(bounds.map_or(0, |bounds| bounds.at_least)).min(in_use);
        let peaks = peaks.get_or_insert_default();
        let is_unsaved = peaks.observe(second, Level { tps, nodes });
        arrivals.observe(second, declared_tps);
        let cores_each = outlooks.values().map(|it| it.0.cores).fold(1.0, f32::max);
        let for_young = (arrivals.cores_min(tps) / cores_each) as usize;
        *nodes_min = by_latency.max(peaks.nodes_min(tps)).max(for_young);
        is_unsaved.then(|| peaks.clone())
    }

    pub(super) async fn stop_emptying_if_strained(&self, now: Moment) -> Result<()> {
        let nodes = self.agent().mates();
        let strained =
            nodes.iter().find(|node| self.monitor().health.has_long_been_strained(node.id));
        let Some(node) = strained else { return Ok(()) };
        let reason = format!("tenants of node {} are over the limit", node.name);
        self.stop_emptying(usize::MAX, reason, now).await
    }

    /// Gives up on so many of the nodes that are half emptied, so that they take load again like any other.
    async fn stop_emptying(&self, count: usize, reason: String, now: Moment) -> Result<()> {
        let mut nodes = self.being_emptied();
        let replicas = |node: &_| self.packing().outlooks.get(node).map(|it| it.1.replicas);
        nodes.sort_by_key(|node| Reverse(replicas(node)));
        nodes.truncate(count);
        if nodes.is_empty() {
            return Ok(());
        }
        self.take_back(&nodes).await?;
        self.packing().calm.regret(now);
        self.packing().limits.descent.fail(now);
        self.log_decision("stop emptying nodes".into(), reason).await
    }

    fn nodes_that_stay(&self) -> Vec<Busy> {
        let mut outlooks = self.packing().outlooks.clone();
        let leaving = self.being_emptied();
        outlooks.retain(|node, it| it.1.replicas > 0 && !leaving.contains(node));
        let busy = outlooks.into_keys().map(|node| {
            let processor = self.directory.census.lock().processors.latest_of(node);
            Busy { processor, tail: self.monitor().tails.of(node) }
        });
        busy.collect()
    }
}
