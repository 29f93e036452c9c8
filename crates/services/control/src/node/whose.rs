//! Which tenant a partition belongs to, for the tenants that this node has seen in another cell or between two.
//!
//! A transaction that was carried, a reader and a listener all outlast a migration, and know only partitions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rookery_layout::{PartitionId, TenantId};

use crate::record::TenantRecord;

const PARTITIONS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Whose {
    tenants: BTreeMap<PartitionId, (Arc<str>, TenantId)>,
    oldest_first: VecDeque<PartitionId>,
}

impl Whose {
    pub fn note(&mut self, record: &TenantRecord) {
        for partition in &record.partitions {
            if self.tenants.insert(partition.id, (record.name.clone(), record.id)).is_none() {
                self.oldest_first.push_back(partition.id);
            }
        }
        for oldest in self.oldest_first.drain(..self.tenants.len().saturating_sub(PARTITIONS_MAX)) {
            self.tenants.remove(&oldest);
        }
    }

    pub fn get(&self, partition: PartitionId) -> Option<(Arc<str>, TenantId)> {
        self.tenants.get(&partition).cloned()
    }
}
