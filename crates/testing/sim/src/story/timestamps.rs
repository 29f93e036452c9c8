//! Commit timestamps, and the snapshots that are taken by them.

use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{Access, IndexId, Sees, Transaction, cells};
use rookery_layout::PartitionId;
use rookery_transaction::{Leader, LocalTransaction, ReadyCommit, Tally};

use super::handovers::leader;
use super::inside::once;
use super::{HOME, spread};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::Place;

const INDEX: IndexId = IndexId(IndexId::FIRST_USER.0 + 99);
const SECOND: Duration = Duration::from_secs(1);

async fn writer(leader: &Arc<Leader>, key: &str) -> LocalTransaction {
    let mut writer = leader.begin(None).unwrap();
    writer.insert(INDEX, key.as_bytes(), cells::single(b"row")).await.unwrap();
    writer
}

async fn has(reader: &mut LocalTransaction, key: &str) -> bool {
    reader.get(INDEX, key.as_bytes(), Access::EXISTS, Sees::Everything).await.unwrap().is_some()
}

async fn fail_over(fleet: &Fleet, slot: usize) -> Arc<Leader> {
    let (machine, _) = fleet.leader_of(fleet.stack.partitions(0)[slot]).unwrap();
    fleet.crash(machine);
    let successor = leader(fleet, slot).await;
    fleet.start(machine);
    fleet.outside.sleep(3 * SECOND).await;
    successor
}

async fn clear(leader: &Arc<Leader>) {
    let mut writer = leader.begin(None).unwrap();
    writer.discard(INDEX);
    writer.commit(None).await.unwrap();
}

/// TIME-3. The first timestamp is far enough ahead to be logged, and the second is not.
#[test]
fn a_timestamp_outlasts_the_leader_of_a_partition_that_was_only_read() {
    once((Workload::Kv, 0), async |fleet| {
        spread(&fleet, Place::ByKey).await;
        for ahead in [3600 * SECOND, Duration::from_millis(50)] {
            let read = leader(&fleet, 1).await;
            let timestamp = read.state().timestamp + ahead;
            read.begin(None).unwrap().advance_clock(timestamp).await.unwrap();
            assert!(read.clock() >= timestamp);
            assert!(fail_over(&fleet, 1).await.clock() >= timestamp);
        }
    });
}

/// TIME-4, SNAPSHOT-1 and SNAPSHOT-3. The commit's other writer does not exist, so it stays in doubt.
#[test]
fn a_snapshot_waits_for_an_earlier_commit_while_later_ones_go_on() {
    once((Workload::Kv, 0), async |fleet| {
        let first = leader(&fleet, 0).await;
        let (earlier, timestamp) = (writer(&first, "earlier").await, first.clock() + 3600 * SECOND);
        let (owner, writers) = (earlier.owner(), vec![HOME, PartitionId(99)]);
        earlier
            .prepare(ReadyCommit::received(Some(timestamp), Tally::default(), None), writers)
            .await
            .unwrap();
        let leader = fail_over(&fleet, 0).await;

        let mut reader = leader.begin(None).unwrap();
        reader.enlist(Arc::new(|| {})).unwrap();
        assert_eq!(reader.begin_capture(fleet.outside.wall_clock().into(), SECOND), Ok(false));
        assert_eq!(reader.begin_capture(timestamp, SECOND), Ok(true));
        assert!(fleet.outside.timeout(SECOND, reader.seal_capture()).await.is_err());
        writer(&leader, "later").await.commit(None).await.unwrap();
        leader.decide(owner, true).await.unwrap();
        leader.forget(owner);
        assert_eq!(reader.seal_capture().await, Ok(true));
        assert_eq!(reader.complete_capture().await, Ok(true));
        reader.keep_view().unwrap();
        assert!(has(&mut reader, "earlier").await && !has(&mut reader, "later").await);
        clear(&leader).await;
        // Until the commit's record is deleted, a new leader would ask its other writer.
        fleet.outside.sleep(2 * SECOND).await;
    });
}

/// SNAPSHOT-2.
#[test]
fn a_later_commit_is_not_answered_until_the_snapshot_is_sealed_or_void() {
    once((Workload::Kv, 0), async |fleet| {
        let leader = leader(&fleet, 0).await;
        for (key, is_sealed) in [("sealed", true), ("void", false)] {
            let mut reader = leader.begin(None).unwrap();
            assert_eq!(reader.begin_capture(reader.timestamp_after(SECOND), 2 * SECOND), Ok(true));
            let mut commit = Box::pin(writer(&leader, key).await.commit(None));
            assert!(fleet.outside.timeout(SECOND, &mut commit).await.is_err());
            if is_sealed {
                assert_eq!(reader.seal_capture().await, Ok(true));
            }
            let patience = if is_sealed { SECOND / 1000 } else { 2 * SECOND };
            assert!(matches!(fleet.outside.timeout(patience, commit).await, Ok(Ok(()))));
            assert_eq!(reader.complete_capture().await, Ok(is_sealed));
        }
        clear(&leader).await;
    });
}
