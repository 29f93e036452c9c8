//! The replicas that have a restore's entry, and may not have its files (FILES-4).

use rookery_layout::PartitionId;

use super::Host;
use super::slots::{Input, Slot};

impl Host {
    /// The voters among them, in order.
    pub(super) fn lacking(&self) -> Vec<PartitionId> {
        let lacks = |(&partition, slot): (&PartitionId, &Slot)| {
            let lacks = match slot {
                Slot::Loaded(replica) => replica.lacks_rows(),
                _ => self.doubted_loads.contains_key(&partition),
            };
            (lacks && !slot.record().members.learners.contains(&self.out.me)).then_some(partition)
        };
        let mut lacking = Vec::from_iter(self.slots.iter().filter_map(lacks));
        lacking.sort_unstable();
        lacking
    }

    /// Nothing else would wake those of an idle tenant.
    pub(super) fn load_lacking(&mut self) {
        for partition in Vec::from_iter(self.doubted_loads.keys().copied()) {
            if let Some(Slot::Dormant(record)) = self.slots.get(&partition)
                && !self.rejoin.is_open(partition)
                && !self.is_being_set_aside(partition)
            {
                self.deliver_to_member(partition, Input::Members(record.members.clone()));
            }
        }
    }
}
