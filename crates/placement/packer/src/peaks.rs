//! How many nodes the fleet is kept at for load that it does not have now.
//!
//! A profile forgets a busy minute after 90 s, but for its share of the hour's mean. Yet a load that
//! has paused is likely to come back at once, and it takes far longer to spread tenants out under load
//! than to leave them spread. So the fleet remembers what its busy minutes needed. And tenants that
//! are new have shown nothing yet, so while nothing at all is running they count by what they declared.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Second;

/// Any minute has a whole one in it.
const PERIOD_SECONDS: f64 = 30.0;
const PERIODS_KEPT: u32 = 90;
/// A period with less traffic than this is no peak.
const PEAK_TPS_MIN: f32 = 100.0;
/// A period that was not this much busier than the present says no more than the present does.
const PEAK_FACTOR: f32 = 1.3;
const YOUTH_SECONDS: f64 = 600.0;
/// Young tenants keep a core for so much of their declared rates, of which most will use little.
const DECLARED_TPS_PER_CORE: f32 = 10_000.0;

/// The traffic that lasts, and the nodes that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Level {
    pub tps: f32,
    pub nodes: usize,
}

/// The least level of each of the latest busy periods, by its number since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Peaks(Vec<(u32, Level)>);

impl Peaks {
    /// Returns whether a busy period has just ended, and so is worth saving.
    pub fn observe(&mut self, now: Second, level: Level) -> bool {
        let period = (now.0 / PERIOD_SECONDS) as u32;
        if let Some((_, least)) = self.0.last_mut().filter(|(last, _)| *last == period) {
            *least = Level { tps: least.tps.min(level.tps), nodes: least.nodes.min(level.nodes) };
            return false;
        }
        let was_busy = self.0.last().is_some_and(|(_, least)| least.tps >= PEAK_TPS_MIN);
        self.0.retain(|&(then, least)| {
            least.tps >= PEAK_TPS_MIN && (1..=PERIODS_KEPT).contains(&period.wrapping_sub(then))
        });
        self.0.push((period, level));
        was_busy
    }

    /// The most nodes that any period needed which was clearly busier than `tps`.
    pub fn nodes_min(&self, tps: f32) -> usize {
        let busier = self.0.iter().filter(|(_, it)| it.tps > PEAK_FACTOR * tps);
        busier.map(|(_, it)| it.nodes).max().unwrap_or(0)
    }
}

/// The sum of all tenants' declared rates, each time that it has lately changed.
#[derive(Debug, Default)]
pub struct Arrivals(VecDeque<(Second, u64)>);

impl Arrivals {
    pub fn observe(&mut self, now: Second, declared_tps: u64) {
        if self.0.back().is_none_or(|&(_, last)| last != declared_tps) {
            self.0.push_back((now, declared_tps));
        }
        while self.0.get(1).is_some_and(|(at, _)| !(0.0..YOUTH_SECONDS).contains(&(now.0 - at.0))) {
            self.0.pop_front();
        }
    }

    /// The cores to keep for young tenants, in a fleet that has `tps` of lasting traffic.
    pub fn cores_min(&self, tps: f32) -> f32 {
        let ends = self.0.front().zip(self.0.back()).filter(|_| tps == 0.0);
        ends.map_or(0, |(first, last)| last.1.saturating_sub(first.1)) as f32
            / DECLARED_TPS_PER_CORE
    }
}
