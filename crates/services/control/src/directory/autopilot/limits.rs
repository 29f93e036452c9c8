//! Holding the packing to what tenants' latency allows, now and at their latest peaks.

use std::time::Duration;

use rookery_packer::{self as packer, Arrivals, Busy, Level, Peaks};
use rookery_runtime::Moment;

use crate::Result;
use crate::directory::DirectoryLeader;
use crate::directory::rows::{Rows, Single};

/// Once nodes are being emptied, no more are for this long, unless traffic falls to this share.
const STEP_PAUSE: Duration = Duration::from_secs(1800);
const STEP_TPS_SHARE: f32 = 0.8;

#[derive(Default)]
pub struct Limits {
    /// No node is chosen for emptying that would leave fewer.
    pub nodes_min: usize,
    /// `None` until it has been read from the directory.
    peaks: Option<Peaks>,
    arrivals: Arrivals,
    /// When nodes were last chosen for emptying, with the traffic and the `nodes_min` of then.
    step: Option<(Moment, Level)>,
}

impl DirectoryLeader {
    /// Puts packing off while a tenant is near the limit.
    pub(super) async fn set_nodes_min(&self, now: Moment) -> Result<()> {
        if self.packing().limits.peaks.is_none() {
            let peaks = Rows::snapshot(&self.leader)?.single(Single::Peaks).await?;
            self.packing().limits.peaks = Some(peaks.unwrap_or_default());
        }
        let (busy, declared_tps) = (self.nodes_in_use(), self.declared().1);
        let (second, tps) = {
            let census = self.directory.census.lock();
            (census.now(), census.lasting_tps())
        };
        let is_emptying = !self.being_emptied().is_empty();
        let unsaved = {
            let packing = &mut *self.packing();
            let by_latency = packer::nodes_min(&busy);
            if by_latency.is_none() {
                packing.calm.postpone(now);
            }
            let by_latency = by_latency.unwrap_or(busy.len());
            let by_ceilings = packing.bounds.map_or(0, |bounds| bounds.at_least);
            let cores_each = packing.outlooks.values().map(|it| it.0.cores).fold(1.0, f32::max);
            let Limits { nodes_min, peaks, arrivals, step } = &mut packing.limits;
            let (peaks, nodes) = (peaks.get_or_insert_default(), by_latency.max(by_ceilings));
            let is_unsaved = peaks.observe(second, Level { tps, nodes: nodes.min(busy.len()) });
            arrivals.observe(second, declared_tps);
            let for_young = (arrivals.cores_min(tps) / cores_each) as usize;
            step.take_if(|(at, then)| now - *at >= STEP_PAUSE || tps <= STEP_TPS_SHARE * then.tps);
            *step = step.or(is_emptying.then_some((now, Level { tps, nodes: *nodes_min })));
            let for_step = step.map_or(0, |(_, then)| then.nodes);
            *nodes_min = by_latency.max(peaks.nodes_min(tps)).max(for_young).max(for_step);
            is_unsaved.then(|| peaks.clone())
        };
        let Some(peaks) = unsaved else { return Ok(()) };
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Peaks, |_| peaks).await?;
        rows.commit().await
    }

    /// Gives up on nodes that are half emptied, so that they take load again like any other.
    pub(super) async fn stop_emptying_if_strained(&self, now: Moment) -> Result<()> {
        let (unfinished, nodes) = (self.being_emptied(), self.agent().mates());
        let strained =
            nodes.iter().find(|node| self.monitor().health.has_long_been_strained(node.id));
        let Some(node) = strained.filter(|_| !unfinished.is_empty()) else { return Ok(()) };
        self.take_back(&unfinished).await?;
        self.packing().calm.regret(now);
        let reason = format!("tenants of node {} are over the limit", node.name);
        self.log_decision("stop emptying nodes".into(), reason).await
    }

    fn nodes_in_use(&self) -> Vec<Busy> {
        let outlooks = self.packing().outlooks.clone().into_iter();
        let busy = outlooks.filter(|(_, it)| it.1.replicas > 0).map(|(node, _)| {
            let processor = self.directory.census.lock().processors.of(node);
            let monitor = self.monitor();
            let tail_seconds = monitor.latency.summary(node, monitor.usual_round_trip(node)).tail;
            Busy { processor, tail_seconds }
        });
        busy.collect()
    }
}
