//! How much each node can carry of processor time and of working sets, by what its tenants have felt.
//!
//! The processor's knee is the work at which they were kept waiting on a machine that was full, whatever filled it.
//! So a slower machine gets less, and so does one whose kernel or tunnel takes half of it.
//!
//! Working sets count only once misses have cost latency. Until then a node may take half as much again as it has.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_runtime::{Moment, NodeId};

use crate::{Amounts, Resource};

/// A node is not filled so far again for this long, and then finds out anew.
const MEMORY: Duration = Duration::from_secs(3600);
/// A knee that was met while so much time was stolen is the host's, and lasts only so much longer than the stealing.
const STOLEN_SPELL: (f32, Duration) = (0.05, Duration::from_secs(30));
const FULL_UTILIZATION: f32 = 0.7;
/// Of the work at which tenants suffered.
const KNEE_SHARE: f32 = 0.95;
const KNEE_MIN: f32 = 0.35;
pub const COSTLY_MISSES_PER_TRANSACTION: f32 = 0.1;
/// How full a node's cache counts as while its misses cost nothing.
const UNFELT_FULLNESS: f32 = 0.6;

/// One node, over the last few rounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Experience {
    /// What its partitions' work is priced at, as a share of the usual knee for its cores.
    pub work: f32,
    pub utilization: f32,
    /// The share of its processors' time that the hypervisor gave to others.
    pub stolen: f32,
    pub misses_per_transaction: f32,
    /// Tenants have stayed over the limit, for whatever reason.
    pub is_late: bool,
    /// And its own delays are to blame, though nothing is being copied.
    pub is_strained: bool,
    /// All its tenants are well within the limit.
    pub is_quick: bool,
}

#[derive(Debug, Default)]
pub struct Knees {
    processors: BTreeMap<NodeId, Knee>,
    misses_cost_at: Option<Moment>,
}

#[derive(Debug)]
struct Knee {
    /// Of the usual one.
    share: f32,
    met_at: Moment,
    /// If time was stolen then, when that was last so.
    stolen_at: Option<Moment>,
}

impl Knees {
    pub fn observe(&mut self, now: Moment, node: NodeId, seen: Experience) {
        let stolen_at = (seen.stolen >= STOLEN_SPELL.0).then_some(now);
        if let Some(knee) = self.processors.get_mut(&node).filter(|it| it.stolen_at.is_some()) {
            knee.stolen_at = knee.stolen_at.max(stolen_at);
        }
        self.processors.retain(|_, it| {
            now - it.met_at < MEMORY && it.stolen_at.is_none_or(|at| now - at < STOLEN_SPELL.1)
        });
        self.misses_cost_at.take_if(|at| now - *at >= MEMORY);
        let knee = self.processor(node);
        if seen.is_late && seen.misses_per_transaction >= COSTLY_MISSES_PER_TRANSACTION {
            self.misses_cost_at = Some(now);
        }
        if seen.is_strained && seen.utilization >= FULL_UTILIZATION && seen.work < knee {
            let share = (seen.work * KNEE_SHARE).max(KNEE_MIN);
            // Tenants' latency is over some rounds, and lags behind the end of a spell.
            let stolen_at = stolen_at.or(self.processors.get(&node).and_then(|it| it.stolen_at));
            self.processors.insert(node, Knee { share, met_at: now, stolen_at });
        } else if seen.is_quick && seen.work > knee {
            self.processors.entry(node).and_modify(|it| it.share = seen.work.min(1.0));
        }
    }

    /// Corrects the `ceilings` of a node that leads so many bytes of working sets.
    pub fn correct(&self, node: NodeId, ceilings: &mut Amounts, working_set_bytes: f32) {
        ceilings[Resource::Processor] *= self.processor(node);
        if self.misses_cost_at.is_none() {
            let cache = &mut ceilings[Resource::Cache];
            *cache = cache.max(working_set_bytes / UNFELT_FULLNESS);
        }
    }

    fn processor(&self, node: NodeId) -> f32 {
        self.processors.get(&node).map_or(1.0, |it| it.share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node is strained at half of its knee for a minute, and then quick for two.
    fn knee_after(stolen_meanwhile: f32, stolen_later: f32) -> f32 {
        let mut knees = Knees::default();
        for second in (0..180).step_by(2) {
            let is_strained = second < 60;
            let seen = Experience {
                work: if is_strained { 0.5 } else { 0.4 },
                utilization: if is_strained { 0.9 } else { 0.5 },
                stolen: if is_strained { stolen_meanwhile } else { stolen_later },
                is_strained,
                is_quick: !is_strained,
                ..Experience::default()
            };
            knees.observe(Moment(Duration::from_secs(second)), NodeId(1), seen);
        }
        knees.processor(NodeId(1))
    }

    #[test]
    fn a_spell_of_stolen_time_lowers_a_knee_only_while_it_lasts() {
        let knees = [knee_after(0.4, 0.0), knee_after(0.4, 0.4), knee_after(0.0, 0.0)];
        assert_eq!(knees, [1.0, 0.475, 0.475]);
    }
}
