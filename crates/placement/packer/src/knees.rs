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
    /// As shares of the usual ones, and since when.
    processors: BTreeMap<NodeId, (f32, Moment)>,
    misses_cost_at: Option<Moment>,
}

impl Knees {
    pub fn observe(&mut self, now: Moment, node: NodeId, seen: Experience) {
        self.processors.retain(|_, (_, at)| now - *at < MEMORY);
        self.misses_cost_at.take_if(|at| now - *at >= MEMORY);
        let knee = self.processor(node);
        if seen.is_late && seen.misses_per_transaction >= COSTLY_MISSES_PER_TRANSACTION {
            self.misses_cost_at = Some(now);
        }
        if seen.is_strained && seen.utilization >= FULL_UTILIZATION && seen.work < knee {
            let lower = (seen.work * KNEE_SHARE).max(KNEE_MIN);
            self.processors.insert(node, (lower, now));
        } else if seen.is_quick && seen.work > knee {
            self.processors.entry(node).and_modify(|it| it.0 = seen.work.min(1.0));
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
        self.processors.get(&node).map_or(1.0, |it| it.0)
    }
}
