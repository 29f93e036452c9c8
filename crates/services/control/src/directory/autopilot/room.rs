//! Whether, and where, the fleet has room for a tenant that has no history.
//!
//! What a tenant declares is a quota and not a reservation, so the others count by what they are
//! measured to use, and the newcomer by the small share of its declaration that is to be expected.

use rookery_layout::Quota;
use rookery_packer::{Amounts, Demand, FILL, Resource};
use rookery_runtime::NodeId;

use crate::directory::roles::Autopilot;
use crate::placement::Fleet;
use crate::{Error, Result};

impl Autopilot {
    /// Marks the nodes that are spare, and those that `demand` would fill too far.
    pub(in crate::directory) fn weigh(&self, fleet: &mut Fleet, demand: &Demand) {
        let (packing, peak) = (self.packing(), demand.peak(true));
        for node in fleet.nodes_mut() {
            node.is_spare = packing.spare.contains(&node.id());
            node.is_full = packing.outlooks.get(&node.id()).is_some_and(|(_, outlook)| {
                outlook.ceilings.is_none_or(|ceilings| {
                    let more = peak.zip(ceilings, |amount, ceiling| amount / ceiling);
                    outlook.fullness.zip(more, |now, more| now + more).greatest().1 > FILL
                })
            });
        }
    }

    pub(in crate::directory) fn has_room_but_for_processor(&self, node: NodeId) -> bool {
        self.packing().outlooks.get(&node).is_some_and(|(_, outlook)| {
            let [_processor, others @ ..] = outlook.fullness.0;
            others.iter().all(|&share| share < FILL)
        })
    }

    /// Refuses to let a tenant grow from `former` to `quota` if the fleet as a whole could not carry
    /// that. It need not fit on one node, since it can be split.
    pub(in crate::directory) fn admit(&self, former: Option<Quota>, quota: Quota) -> Result<()> {
        let grown = Quota {
            size_bytes: quota.size_bytes.saturating_sub(former.map_or(0, |it| it.size_bytes)),
            tps: quota.tps.saturating_sub(former.map_or(0, |it| it.tps)),
        };
        let (demand, packing) = (Demand::expected(grown.size_bytes, grown.tps), self.packing());
        let add = |one: Amounts, other| one.zip(other, |one, other| one + other);
        let spare = packing
            .outlooks
            .values()
            .map(|(capacity, outlook)| capacity.spare(outlook.lasting_use));
        let Some(spare) = spare.reduce(add) else { return Ok(()) };
        let followers = (1..packing.outlooks.len().min(3)).map(|_| demand.peak(false));
        let needed = followers.fold(demand.peak(true), add);
        let is_short = |resource: &Resource| {
            (former.is_none() || *resource != Resource::Replicas)
                && needed.of(*resource) > spare.of(*resource)
        };
        let Some(resource) = Resource::ALL.into_iter().find(is_short) else { return Ok(()) };
        let less = if resource == Resource::Storage { "a smaller size" } else { "a lower rate" };
        Err(Error::Refused(format!(
            "the fleet has no room: it is short of {resource}; ask for {less}, or add nodes"
        )))
    }
}
