//! How few nodes the packer may aim for. Each step down is predicted, taken, and then checked.
//!
//! Utilization is concave in load, so its tangent at the present load lies above it. As in Newton's
//! method, a step goes as far as that tangent allows, and the next starts from what is then measured.
//! As in any queue, the part of a tenant's p99 that is waiting grows with `1 / (1 - utilization)`.
//!
//! Twelve nodes at 40%, with a marginal cost of half the mean, are expected to be 60% busy as six. A
//! p99 of 20 ms, of which 10 are waiting, is expected to become 25.
//!
//! A step after which tenants stay over the limit is taken back by half, and not tried again for a while.
//! One that holds shows what the marginal cost really was.

use std::collections::VecDeque;
use std::time::Duration;

use rookery_runtime::Moment;

use crate::Processor;

/// A tenant's 99th percentile, for its whole transactions.
pub const LIMIT_SECONDS: f32 = 0.050;
/// Packing aims no nearer to the limit than this.
const AIM_SECONDS: f32 = 0.9 * LIMIT_SECONDS;
/// Of what other work leaves of a machine, this much is kept idle however quick its tenants are.
const IDLE_SHARE_MIN: f32 = 0.15;
/// A node that loses more than this to other work is not full but slow, which its peers find out.
const BACKGROUND_MAX: f32 = 0.4;
/// The fleet is measured for this long, with no node being emptied, before and after a step.
const MEASURING: Duration = Duration::from_secs(20);
/// Trouble is put down to a step until this long after its last move.
const PROBATION: Duration = Duration::from_secs(300);
/// What failed is not tried again for this long, unless traffic falls by [`SAME_TPS_FACTOR`].
const RETRY_PAUSE: Duration = Duration::from_secs(1800);
const SAME_TPS_FACTOR: f32 = 1.25;
/// A step says nothing of costs unless it added this much load to machines that were this busy.
const TELLING_GROWTH: f32 = 1.15;
const TELLING_UTILIZATION: f32 = 0.15;

/// One node that is in use, and is to stay so.
#[derive(Clone, Copy, Debug)]
pub struct Busy {
    pub processor: Processor,
    pub tail: Tail,
}

/// The latency of a node's tenants, as far as the node is the cause.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tail {
    /// What a transaction takes that does not queue.
    pub median_seconds: f32,
    /// The highest of any tenant.
    pub p99_seconds: f32,
    /// It is over the limit, and has been for longer than one stall would explain.
    pub stays_over_limit: bool,
}

pub struct Round<'a> {
    pub now: Moment,
    pub tps: f32,
    pub nodes: &'a [Busy],
    /// How many more are being emptied.
    pub emptying: usize,
    /// The marginal cost of load, as a share of its mean cost.
    pub marginal_share: f32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    /// The last step went too far, by so many nodes.
    TooFar(usize),
    /// It multiplied each node's load by the first, and its utilization by the second.
    Cost { load_factor: f32, utilization_factor: f32 },
}

#[derive(Debug, Default)]
pub struct Descent {
    /// Since the nodes last changed, and for little longer than [`MEASURING`].
    measured: VecDeque<(Moment, Mean)>,
    step: Option<Step>,
    /// When a step failed, at what traffic, and the fewest nodes that may be tried since.
    floor: Option<(Moment, f32, usize)>,
}

/// The fleet, with utilizations of its mean node.
#[derive(Clone, Copy, Debug)]
struct Mean {
    nodes: usize,
    tps: f32,
    tenants: f32,
    background: f32,
}

#[derive(Debug)]
struct Step {
    before: Mean,
    nodes: usize,
    moved_at: Moment,
    is_costed: bool,
}

impl Descent {
    pub fn observe(&mut self, round: &Round<'_>) -> Option<Finding> {
        let &Round { now, tps, nodes, emptying, .. } = round;
        self.floor.take_if(|it| now - it.0 >= RETRY_PAUSE || tps * SAME_TPS_FACTOR <= it.1);
        self.step
            .take_if(|it| now - it.moved_at >= PROBATION || tps > it.before.tps * SAME_TPS_FACTOR);
        if let Some(before) = self.mean().filter(|it| emptying > 0 && it.nodes > nodes.len()) {
            self.step = Some(Step { before, nodes: nodes.len(), moved_at: now, is_costed: false });
        }
        self.measure(round);
        let (after, step) = (self.mean().filter(|_| self.is_informed()), self.step.as_mut()?);
        if emptying > 0 {
            step.moved_at = now;
        }
        if nodes.iter().any(|it| it.tail.stays_over_limit) {
            let emptied = step.before.nodes - step.nodes;
            self.fail(now);
            return Some(Finding::TooFar(emptied.div_ceil(2)));
        }
        let (before, after) = (step.before, after?);
        let load_factor = after.tps / before.tps * before.nodes as f32 / after.nodes as f32;
        let is_telling = load_factor >= TELLING_GROWTH && before.tenants >= TELLING_UTILIZATION;
        (!std::mem::replace(&mut step.is_costed, true) && is_telling).then(|| Finding::Cost {
            load_factor,
            utilization_factor: after.tenants / before.tenants,
        })
    }

    /// Tenants have suffered for want of nodes. If a step was lately taken, it is blamed.
    pub fn fail(&mut self, now: Moment) {
        self.floor = self.step.take().map(|it| (now, it.before.tps, it.nodes + 1)).or(self.floor);
    }

    /// The fewest nodes on which every tenant is expected to stay clear of the limit. `None` if one is
    /// not clear of it now, or the fleet has yet to be measured as it is.
    pub fn nodes_min(&self, round: &Round<'_>) -> Option<usize> {
        let mean = self.mean().filter(|it| it.tps == 0.0 || self.is_informed());
        let Mean { nodes, tenants, background, .. } = mean?;
        let free = 1.0 - background;
        let mut idle_needed = IDLE_SHARE_MIN * free;
        for Busy { tail, .. } in round.nodes {
            if tail.p99_seconds >= AIM_SECONDS {
                return None;
            }
            let fixed = tail.median_seconds.min(tail.p99_seconds);
            let share = (tail.p99_seconds - fixed) / (AIM_SECONDS - fixed);
            idle_needed = idle_needed.max((free - tenants) * share);
        }
        let headroom = (free - idle_needed - tenants).max(0.0);
        let load_factor = 1.0 + headroom / (round.marginal_share * tenants).max(f32::EPSILON);
        let predicted = (nodes as f32 / load_factor).ceil() as usize;
        // The prediction has been wrong, so what is left is halved as in any search.
        Some(predicted.max(self.floor.map_or(0, |(.., floor)| floor.max((floor + nodes) / 2))))
    }

    fn measure(&mut self, &Round { now, tps, nodes, emptying, .. }: &Round<'_>) {
        self.measured.retain(|(_, it)| emptying == 0 && it.nodes == nodes.len());
        while self.measured.get(1).is_some_and(|&(at, _)| now - at >= MEASURING) {
            self.measured.pop_front();
        }
        let mean = |of: fn(Processor) -> f32| {
            nodes.iter().map(|it| of(it.processor)).sum::<f32>() / nodes.len().max(1) as f32
        };
        let tenants = mean(|it| it.attributable);
        let background = mean(|it| (it.utilization - it.attributable).min(BACKGROUND_MAX));
        let mean = Mean { nodes: nodes.len(), tps, tenants, background };
        self.measured.extend((emptying == 0).then_some((now, mean)));
    }

    fn is_informed(&self) -> bool {
        let ends = self.measured.front().zip(self.measured.back());
        ends.is_some_and(|(first, last)| last.0 - first.0 >= MEASURING)
    }

    fn mean(&self) -> Option<Mean> {
        let mean = |of: fn(&Mean) -> f32| {
            self.measured.iter().map(|it| of(&it.1)).sum::<f32>() / self.measured.len() as f32
        };
        Some(Mean {
            nodes: self.measured.back()?.1.nodes,
            tps: mean(|it| it.tps),
            tenants: mean(|it| it.tenants),
            background: mean(|it| it.background),
        })
    }
}
