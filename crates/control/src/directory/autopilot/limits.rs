//! Holding the packing to what tenants' latency allows, now and at their latest peaks.

use rookery_packer::{self as packer, Arrivals, Busy, Derating, Level, Peaks, Resource};
use rookery_runtime::{Moment, NodeId};

use crate::Result;
use crate::directory::Office;
use crate::directory::rows::{Rows, Single};

/// Lower ceilings help only if some node has no more than this share of the strained one's load.
const IDLER_SHARE_MAX: f32 = 0.5;

#[derive(Default)]
pub struct Limits {
    /// No node is chosen for emptying that would leave fewer.
    pub nodes_min: usize,
    pub derating: Derating,
    /// `None` until it has been read from the directory.
    peaks: Option<Peaks>,
    arrivals: Arrivals,
}

impl Office {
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
        let unsaved = {
            let packing = &mut *self.packing();
            let by_latency = packer::nodes_min(&busy);
            if by_latency.is_none() {
                packing.calm.postpone(now);
            }
            let by_latency = by_latency.unwrap_or(busy.len());
            let by_ceilings = packing.bounds.map_or(0, |bounds| bounds.at_least);
            let cores_each = packing.outlooks.values().map(|it| it.0.cores).fold(1.0, f32::max);
            let Limits { nodes_min, peaks, arrivals, .. } = &mut packing.limits;
            let (peaks, nodes) = (peaks.get_or_insert_default(), by_latency.max(by_ceilings));
            let is_unsaved = peaks.observe(second, Level { tps, nodes: nodes.min(busy.len()) });
            arrivals.observe(second, declared_tps);
            let for_young = (arrivals.cores_min(tps) / cores_each) as usize;
            *nodes_min = by_latency.max(peaks.nodes_min(tps)).max(for_young);
            is_unsaved.then(|| peaks.clone())
        };
        let Some(peaks) = unsaved else { return Ok(()) };
        let mut rows = Rows::locking(&self.leader).await?;
        rows.replace_single(Single::Peaks, |_| peaks).await?;
        rows.commit().await
    }

    /// Undoes some of the packing while tenants are over the limit for want of capacity.
    pub(super) async fn spread_if_strained(&self, now: Moment) -> Result<()> {
        let loads = self.present_loads();
        let strained = loads.iter().copied().filter(|it| self.monitor().health.is_strained(it.0));
        let strained = strained.max_by(|one, other| one.1.total_cmp(&other.1));
        let has_idler = |&load: &f32| loads.iter().any(|it| it.1 <= load * IDLER_SHARE_MAX);
        let (is_lowered, share) = {
            let derating = &mut self.packing().limits.derating;
            (derating.observe(now, strained.map(|it| it.1).filter(has_idler)), derating.share)
        };
        let Some((node, _)) = strained else { return Ok(()) };
        let reason = format!("tenants of node {} are over the limit", self.agent().name_of(node));
        let unfinished = self.being_emptied();
        if !unfinished.is_empty() {
            let mut spare = self.packing().spare.clone();
            spare.retain(|node| !unfinished.contains(node));
            self.keep_spare(spare).await?;
            self.packing().calm.regret(now);
            self.log_decision("stop emptying nodes".into(), reason.clone()).await?;
        }
        if is_lowered {
            let action = format!("hold nodes to {:.0}% of their ceilings", share * 100.0);
            self.log_decision(action, reason).await?;
        }
        Ok(())
    }

    /// Each node's share of its ceiling for processor or disk, whichever is greater.
    fn present_loads(&self) -> Vec<(NodeId, f32)> {
        let outlooks = &self.packing().outlooks;
        let loads = outlooks.iter().map(|(&node, (_, outlook))| {
            let of = |resource| outlook.present_fullness.of(resource);
            (node, of(Resource::Processor).max(of(Resource::DiskWrites)))
        });
        loads.collect()
    }

    fn nodes_in_use(&self) -> Vec<Busy> {
        let outlooks = self.packing().outlooks.clone().into_iter();
        let busy =
            outlooks.filter(|(_, it)| it.1.replicas > 0).map(|(node, (capacity, outlook))| {
                let processor = self.directory.census.lock().processor(node);
                let monitor = self.monitor();
                Busy {
                    tenants: outlook.in_use.of(Resource::Processor) * processor.price
                        / capacity.cores,
                    background: processor.background_cores / capacity.cores,
                    tail_seconds: monitor
                        .latency
                        .summary(node, monitor.usual_round_trip(node))
                        .tail,
                }
            });
        busy.collect()
    }
}
