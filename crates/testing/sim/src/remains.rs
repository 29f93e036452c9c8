//! What a tenant's partitions hold once nothing is going on, seen from inside them.
//!
//! Clients cannot see a row that is stranded where nobody asks for it, a copy that differs at a
//! partition which they did not start at, or a lock on a key that they never use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{Access, Direction, IndexId, KeyRange, Pair, Scan, Sees, Transaction};
use rookery_layout::{Layout, PartitionId};
use rookery_transaction::Leader;

use crate::fleet::{Fleet, PROGRESS_MAX};

type Indexes = BTreeMap<IndexId, Vec<Pair>>;

/// How long the control plane keeps a partition that its tenant has left.
const RETIREMENT: Duration = Duration::from_secs(120);

/// Waits until the partitions that were merged away have left no replica and no key anywhere.
pub async fn await_erasure(fleet: &Fleet, tenants: usize) {
    let mut retired = BTreeSet::new();
    for machine in fleet.machines() {
        retired.extend(fleet.hosted(machine).await.expect("every node runs"));
        retired.extend(fleet.stored(machine));
    }
    retired.retain(|partition| !partition.is_directory());
    for tenant in 0..tenants {
        let home = fleet.stack.partitions(tenant)[0];
        fleet.insist("list a tenant's partitions", || fleet.stack.voters(fleet, home)).await;
        retired.retain(|partition| !fleet.stack.partitions(tenant).contains(partition));
    }
    let remains = async |machine| {
        let hosted = fleet.hosted(machine).await.expect("every node runs");
        hosted.into_iter().chain(fleet.stored(machine)).any(|it| retired.contains(&it))
    };
    let deadline = fleet.outside.now() + RETIREMENT + PROGRESS_MAX;
    for machine in fleet.machines() {
        while remains(machine).await {
            assert!(fleet.outside.now() < deadline, "machine {machine} keeps some of {retired:?}");
            fleet.outside.sleep(Duration::from_secs(1)).await;
        }
    }
}

/// Succeeds once nothing is open, prepared or locked. It then asserts that each row is with one of
/// its owners and nowhere else, and says how many each index has.
pub async fn count(fleet: &Fleet, tenant: usize) -> Option<BTreeMap<IndexId, usize>> {
    let (mut held, mut layout) = (BTreeMap::new(), None);
    for partition in fleet.stack.partitions(tenant) {
        fleet.stack.voters(fleet, partition).await?;
        let (machine, leader) = fleet.leader_of(partition)?;
        let (known, indexes) = fleet.on(machine, |_| read(leader.clone())).await??;
        // What moves have stored and no index has adopted, no reader can see.
        let rows = |index| leader.state().sizes.get(&index).map_or(0, |it| it.rows as usize);
        let is_adopted = |(index, keys): (IndexId, usize)| {
            index == IndexId::CATALOG || index.is_overflow() || keys <= rows(index)
        };
        fleet.moved_keys(machine, &leader).into_iter().all(is_adopted).then_some(())?;
        // The autopilot may be at work.
        let layout = layout.get_or_insert(known.clone());
        let agrees = !layout.partitions().contains(&partition) || known == *layout;
        agrees.then_some(())?;
        held.insert(partition, indexes);
    }
    let layout = layout.expect("a tenant has a home");
    layout.partitions().iter().all(|it| held.contains_key(it)).then_some(())?;
    check_parents(&layout, &held);
    let indexes = held.values().flat_map(BTreeMap::keys);
    Some(indexes.map(|&index| (index, check(&layout, index, &held))).collect())
}

async fn read(leader: Arc<Leader>) -> Option<(Arc<Layout>, Indexes)> {
    leader.open().await.ok()?;
    let (state, layout) = leader.settled_state().await.ok()?;
    (leader.is_at_rest() && state.shadowing.is_none()).then_some(())?;
    assert!(!state.sizes.keys().any(|it| it.is_shadow()), "a move has left shadows behind");
    let (mut transaction, mut indexes) = (leader.begin(None).ok()?, Indexes::new());
    transaction.declare_read_only();
    for (index, size) in state.index_sizes() {
        let (range, direction, sees) = (KeyRange::ALL, Direction::Forward, Sees::Everything);
        let mut scan =
            Scan { index, range, direction, access: Access::UNLOCKED, sees, limit: None };
        let rows = indexes.entry(index).or_default();
        while !scan.range.is_empty() {
            rows.extend(transaction.scan(&mut scan).await.ok()?);
        }
        let partition = leader.partition();
        assert_eq!(rows.len() as i64, size.rows, "{partition} has miscounted {index:?}");
    }
    Some((layout, indexes))
}

fn check(layout: &Layout, index: IndexId, held: &BTreeMap<PartitionId, Indexes>) -> usize {
    let mut holders: BTreeMap<&[u8], Vec<(PartitionId, &[u8])>> = BTreeMap::new();
    for (&partition, indexes) in held {
        for (key, row) in indexes.get(&index).into_iter().flatten() {
            let is_owner = layout.owners_of_key(index, key).contains(&partition);
            assert!(is_owner, "a row of {index:?} is stranded at {partition}");
            holders.entry(key).or_default().push((partition, row));
        }
    }
    let copies = if layout.is_copied(index) { layout.partitions().len() } else { 1 };
    for holders in holders.values() {
        assert_eq!(holders.len(), copies, "the partitions that hold a row of {index:?}");
        assert!(holders.iter().all(|it| it.1 == holders[0].1), "copies of {index:?} differ");
    }
    holders.len()
}

/// An entry that is not in its parent's partition would be missed by whoever lists the children.
fn check_parents(layout: &Layout, held: &BTreeMap<PartitionId, Indexes>) {
    for (partition, indexes) in held {
        let keys =
            indexes.iter().flat_map(|(&index, rows)| rows.iter().map(move |it| (index, &it.0)));
        for (parent, key) in keys.filter_map(|it| layout.scheme.placement(it.0).parent_of_key(it.1))
        {
            let has_it = |it: &Indexes| it.get(&parent).into_iter().flatten().any(|it| it.0 == key);
            let is_astray = !has_it(indexes) && held.values().any(has_it);
            assert!(!is_astray, "an entry at {partition} is apart from its parent in {parent:?}");
        }
    }
}
