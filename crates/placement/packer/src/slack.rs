//! How tightly the fleet may be packed, going by its machines' load and its tenants' latency.
//!
//! Ceilings say what a node's process should be able to carry. Only the whole machine says what that
//! takes, and only latency says whether it is enough.

use crate::Processor;

/// A tenant's 99th percentile, for its whole transactions.
pub const LIMIT_SECONDS: f32 = 0.050;
/// Packing aims no nearer to the limit than this.
const AIM_SECONDS: f32 = 0.8 * LIMIT_SECONDS;
/// Of what other work leaves of a machine, this much is kept idle however quick its tenants are.
const IDLE_SHARE_MIN: f32 = 0.35;
/// A node that loses more than this to other work is not full but slow, which its peers find out.
const BACKGROUND_MAX: f32 = 0.4;

/// One node that is in use.
#[derive(Clone, Copy, Debug)]
pub struct Busy {
    pub processor: Processor,
    /// The highest p99 among the tenants that it leads, as far as the node is the cause.
    pub tail_seconds: f32,
}

/// The fewest nodes on which every tenant is expected to stay clear of the limit, or `None` if one is
/// not clear of it now. As in any queue, waits are taken to grow with `1 / (1 - utilization)`.
///
/// Load is taken at its mean cost, and not at the lower marginal one. So this errs towards more nodes,
/// and may allow fewer once the fleet has been measured on those.
pub fn nodes_min(nodes: &[Busy]) -> Option<usize> {
    let tail_seconds = nodes.iter().map(|it| it.tail_seconds).fold(0.0, f32::max);
    let (count, machines) = (nodes.len().max(1) as f32, || nodes.iter().map(|it| it.processor));
    let tenants: f32 = machines().map(|it| it.attributable).sum();
    let background = machines().map(|it| (it.utilization - it.attributable).min(BACKGROUND_MAX));
    let free = 1.0 - background.sum::<f32>() / count;
    let idle_needed = (free - tenants / count) * tail_seconds / AIM_SECONDS;
    let usable = free - idle_needed.max(IDLE_SHARE_MIN * free);
    (tail_seconds < AIM_SECONDS).then(|| (tenants / usable).ceil() as usize)
}
