//! How tightly the fleet may be packed, going by the latency that its tenants have.
//!
//! Ceilings say what a node should be able to carry, and only latency says what it can. So there are
//! two corrections. Beforehand, [`nodes_min`] predicts what fewer nodes would do to the slowest
//! tenant. Afterwards, a [`Derating`] lowers all ceilings if tenants are over the limit below them.

use std::time::Duration;

use rookery_runtime::Moment;

/// A tenant's 99th percentile, for its whole transactions.
pub const LIMIT_SECONDS: f32 = 0.050;
/// Packing aims no nearer to the limit than this.
const AIM_SECONDS: f32 = 0.8 * LIMIT_SECONDS;

/// A node with less of its ceilings in use than this is not slow for want of capacity.
const DERATING_MIN: f32 = 0.4;
/// A node that is strained is made to count as this full, so that it is relieved.
const STRAINED_PRESSURE: f32 = 1.05;
/// Long enough for relief to show.
const LOWERING_PAUSE: Duration = Duration::from_secs(30);
const RAISING_PAUSE: Duration = Duration::from_secs(180);
const RAISING_FACTOR: f32 = 1.1;

/// One node that is in use.
#[derive(Clone, Copy, Debug)]
pub struct Busy {
    /// Shares of the machine. The first would follow its tenants to other nodes.
    pub tenants: f32,
    pub background: f32,
    /// The highest p99 among the tenants that it leads, as far as the node is the cause.
    pub tail_seconds: f32,
}

/// The fewest nodes on which every tenant is expected to stay clear of the limit, or `None` if one is
/// not clear of it now. As in any queue, waits are taken to grow with `1 / (1 - utilization)`.
pub fn nodes_min(nodes: &[Busy]) -> Option<usize> {
    let tail_seconds = nodes.iter().map(|it| it.tail_seconds).fold(0.0, f32::max);
    let count = nodes.len().max(1) as f32;
    let tenants: f32 = nodes.iter().map(|it| it.tenants).sum();
    let free = 1.0 - nodes.iter().map(|it| it.background).sum::<f32>() / count;
    let idle_needed = (free - tenants / count).max(0.0) * tail_seconds / AIM_SECONDS;
    (tail_seconds < AIM_SECONDS).then(|| (tenants / (free - idle_needed)).ceil() as usize)
}

/// The share of their ceilings, for processor and disk, that the fleet's nodes are held to.
#[derive(Clone, Copy, Debug)]
pub struct Derating {
    pub share: f32,
    lowered_at: Option<Moment>,
    /// When a node was last strained, or the share last raised.
    quiet_since: Moment,
}

impl Default for Derating {
    fn default() -> Derating {
        Derating { share: 1.0, lowered_at: None, quiet_since: Moment::default() }
    }
}

impl Derating {
    /// `strained` is how full the fullest node is of those that keep tenants over the limit, against
    /// ceilings that are already derated. Returns whether it lowered them.
    pub fn observe(&mut self, now: Moment, strained: Option<f32>) -> bool {
        let Some(pressure) = strained.filter(|pressure| pressure * self.share >= DERATING_MIN)
        else {
            if now - self.quiet_since >= RAISING_PAUSE {
                (self.share, self.quiet_since) = ((self.share * RAISING_FACTOR).min(1.0), now);
            }
            return false;
        };
        self.quiet_since = now;
        let lowers = pressure <= 1.0 && self.lowered_at.is_none_or(|at| now - at >= LOWERING_PAUSE);
        if lowers {
            (self.share, self.lowered_at) = (self.share * pressure / STRAINED_PRESSURE, Some(now));
        }
        lowers
    }
}
