//! How often this node has searched each index, and read each table without one, since it started.

use std::collections::BTreeMap;

use rookery_layout::TenantId;
use rookery_runtime::panic::Mutex;
use rookery_sql::catalog::Oid;
use rustc_hash::FxHashMap;

const SHARDS: usize = 32;
/// Beyond this, the tenant that has the most of a shard's counts begins again.
const COUNTS_PER_SHARD_MAX: usize = 1 << 15;

#[derive(Default)]
pub struct Scans([Shard; SHARDS]);

#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<FxHashMap<(TenantId, Oid), u64>>);

impl Scans {
    fn shard(&self, tenant: TenantId) -> &Shard {
        &self.0[tenant.0 as usize % SHARDS]
    }

    pub(crate) fn count(&self, tenant: TenantId, relation: Oid) {
        let mut counts = self.shard(tenant).0.lock();
        if let Some(count) = counts.get_mut(&(tenant, relation)) {
            *count += 1;
            return;
        }
        rookery_budget::uncharged(|| {
            if counts.len() == COUNTS_PER_SHARD_MAX {
                let mut held = BTreeMap::<_, usize>::new();
                counts.keys().for_each(|key| *held.entry(key.0).or_default() += 1);
                let largest = held.into_iter().max_by_key(|it| it.1).map(|it| it.0);
                counts.retain(|key, _| Some(key.0) != largest);
            }
            counts.insert((tenant, relation), 1);
        });
    }

    pub fn of(&self, tenant: TenantId) -> BTreeMap<Oid, u64> {
        let counts = self.shard(tenant).0.lock();
        counts.iter().filter(|it| it.0.0 == tenant).map(|(key, &count)| (key.1, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_endless_tables_costs_its_neighbour_no_count() {
        let (scans, quiet, busy) = (Scans::default(), TenantId(1), TenantId(1 + SHARDS as u64));
        scans.count(quiet, Oid(1));
        (0..2 * COUNTS_PER_SHARD_MAX as u32).for_each(|table| scans.count(busy, Oid(table)));
        scans.count(quiet, Oid(1));
        assert_eq!(scans.of(quiet), BTreeMap::from([(Oid(1), 2)]));
        assert!(scans.of(busy).len() < COUNTS_PER_SHARD_MAX);
    }
}
