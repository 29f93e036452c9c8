//! What a tenant's partitions are expected to use while its rows are dealt out anew, and after.
//!
//! Their profiles would mislead. A new partition has none, an old one has the load of rows that have
//! left it, and both have the work of the move. So the tenant's whole past is noted when the order is
//! given. New partitions are placed by their share of that, and count for it while they fill. When
//! the rows have moved, each partition starts again from its share.

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_packer::{Amounts, Demand, PooledProfile, Profile, Second};

use super::Census;
use crate::directory::roles::Autopilot;
use crate::placement::Fleet;
use crate::record::{PartitionRecord, TenantRecord};

/// A partition that will take less of a node than this is placed by the count of replicas.
const STRAIN_MIN: f32 = 0.03;
/// Added for each new follower. A tenant is split so that it can grow, and by its present load alone
/// the two idlest nodes would follow every partition.
const FOLLOWER_GROWTH: f32 = 0.1;

pub struct Division {
    estate: PooledProfile,
    partitions: usize,
    begun: Second,
    pub newborn: Vec<PartitionRecord>,
}

impl Division {
    fn share(&self) -> f32 {
        1.0 / self.partitions as f32
    }

    fn demand(&self) -> Option<Demand> {
        let mut profile = Profile::default();
        profile.inherit(&self.estate, self.share(), self.begun);
        Demand::measured(&profile, self.begun, u32::MAX)
    }

    pub(super) fn is_older_than(&self, now: Second, age: Duration) -> bool {
        now.0 - self.begun.0 > age.as_secs_f64()
    }

    pub(super) fn provide_for_newborn(&self, census: &mut Census) {
        self.newborn.iter().for_each(|it| census.bequeath(it.id, &self.estate, self.share()));
    }
}

impl Autopilot {
    /// For a tenant that is to have this many partitions.
    pub(in crate::directory) fn divide(
        &self,
        record: &TenantRecord,
        partitions: usize,
    ) -> Division {
        let census = self.directory.census.lock();
        let interrupted = census.divisions.get(&record.id).map(|it| it.estate.clone());
        let estate = interrupted.unwrap_or_else(|| {
            let mut estate = PooledProfile::default();
            for profile in record.serving().filter_map(|it| census.profile(it.id)) {
                estate.add(profile, census.present(profile));
            }
            estate
        });
        Division { estate, partitions, begun: census.now(), newborn: Vec::new() }
    }

    /// Has the nodes compared by what they use, with the partitions born so far. Among thousands of
    /// idle tenants, the three nodes with the fewest replicas would get every one of them.
    pub(in crate::directory) fn weigh_for(&self, division: &Division, fleet: &mut Fleet) {
        let (Some(demand), packing) = (division.demand(), self.packing()) else { return };
        let strain = |node, amounts: Amounts| {
            let ceilings = packing.outlooks.get(&node)?.1.ceilings?;
            Some(amounts.zip(ceilings, |amount, ceiling| amount / ceiling).greatest().1)
        };
        if !fleet.nodes().any(|it| strain(it.id(), demand.peak(true)) >= Some(STRAIN_MIN)) {
            return;
        }
        for node in fleet.nodes_mut() {
            let id = node.id();
            let seats = division.newborn.iter().filter(|it| it.replicas.contains(&id));
            let in_use = packing.outlooks.get(&id).map(|it| it.1.in_use).unwrap_or_default();
            let followers = seats.clone().filter(|it| it.replicas[0] != id).count();
            let all = seats.fold(in_use, |sum, it| {
                sum.zip(demand.peak(it.replicas[0] == id), |sum, more| sum + more)
            });
            node.strain = ((strain(id, all).unwrap_or(1.0) + FOLLOWER_GROWTH * followers as f32)
                * 1000.0) as usize;
        }
    }

    pub(in crate::directory) fn begin_division(&self, record: &TenantRecord, division: Division) {
        self.directory.census.lock().divisions.insert(record.id, division);
    }

    /// If the directory changed its leader meanwhile, the profiles mend themselves in time.
    pub(in crate::directory) fn end_division(&self, record: &TenantRecord, heirs: &[PartitionId]) {
        let mut census = self.directory.census.lock();
        let Some(division) = census.divisions.remove(&record.id) else { return };
        for PartitionRecord { id, .. } in &record.partitions {
            let share = if heirs.contains(id) { division.share() } else { 0.0 };
            census.bequeath(*id, &division.estate, share);
        }
    }
}
