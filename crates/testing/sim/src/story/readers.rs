//! Stories of readers that outlive their leaders, whichever way a planned handover comes about.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use rookery_cluster::Shape;
use rookery_kv::{Access, IndexId, Sees, Transaction, cells};
use rookery_layout::PartitionId;
use rookery_transaction::{GlobalTxnId, Leader, LocalTransaction, MovePriority};

use super::handovers::leader;
use super::inside::{create, once};
use super::unlocked::connect;
use super::{reshape, spread};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::Place;

/// It belongs to no tenant, so the audit does not mind its rows.
const APART: PartitionId = PartitionId(99);
const INDEX: IndexId = IndexId(99);
const READ: &str = "BEGIN; SELECT FROM items";

async fn begin(leader: &Arc<Leader>) -> LocalTransaction {
    let (mut transaction, anchor_guard) = leader.anchor(None).await.unwrap();
    transaction.pin_anchor(anchor_guard);
    transaction
}

/// Has another replica lead the tenant's partition in `slot`, and returns the machine that led it.
async fn hand_over(fleet: &Fleet, slot: usize) -> usize {
    let leader = leader(fleet, slot).await;
    let (former, _) = fleet.leader_of(leader.partition()).unwrap();
    let mut holders = leader.voters().into_iter().filter_map(|it| fleet.machine_of(it));
    reshape(fleet, leader.partition(), &[holders.find(|&it| it != former).unwrap()]).await;
    former
}

/// A writer keeps the leader from ending its own swap, and the next order wants that swap undone.
#[test]
fn a_leader_whose_move_is_given_another_goal_has_its_readers_give_way() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let (machine, leader) = fleet.leader_of(APART).unwrap();
        let mut writer = begin(&leader).await;
        writer.insert(INDEX, b"j", cells::single(b"row")).await.unwrap();
        let voters = (0..4).filter(|&it| it != machine).map(|it| fleet.id(it)).collect();
        let (insistence, zones) = (MovePriority::Firm, fleet.redundancy.zones());
        let shape = Shape { voters, lead: None, insistence, zones };
        let moving = fleet.on(machine, |node| async move {
            node.cluster.reshape(APART, &[], &shape, Duration::from_secs(2)).await
        });
        assert!(moving.await.unwrap().is_err());
        assert_eq!(leader.state().members.swap.map(|it| it.leaving), Some(fleet.id(machine)));
        drop(writer);
        let mut reader = begin(&leader).await;
        assert_eq!(reader.get(INDEX, b"k", Access::EXISTS, Sees::Everything).await, Ok(None));
        reshape(&fleet, APART, &[0, 1, 2]).await;
        assert!(leader.is_deposed());
        assert_eq!(reader.get(INDEX, b"j", Access::EXISTS, Sees::Everything).await, Ok(None));
        assert_eq!(reader.commit(None).await, Ok(()));
    });
}

/// Such a transaction passed the door before the drain began, and its task was slow to run.
#[test]
fn no_transaction_begins_or_joins_between_the_end_of_a_drain_and_its_handover() {
    const PATIENCE: Duration = Duration::from_secs(1);
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let guest = GlobalTxnId { id: 1, anchor: PartitionId(98) };
        let get_in = async || {
            let begins = fleet.outside.timeout(PATIENCE, leader.anchor(None)).await.is_ok();
            (begins, fleet.outside.timeout(PATIENCE, leader.join(guest, None, None)).await.is_ok())
        };
        let draining = leader.drain();
        assert_eq!(get_in().await, (true, true));
        assert!(draining.finish(PATIENCE).await);
        assert_eq!(get_in().await, (false, false));
        drop(draining);
        assert_eq!(get_in().await, (true, true));
    });
}

/// Others have written what this query finds, in no fixed order. So it is first run without locks.
#[test]
fn a_reader_that_is_expected_to_write_looks_ahead_at_former_leaders() {
    const BEGIN: &str = "BEGIN; SELECT FROM families";
    const LESSONS: usize = 30;
    let query = |one, other| {
        format!("SELECT (SELECT n FROM t WHERE id = {one}), (SELECT n FROM t WHERE id = {other})")
    };
    once((Workload::Sql, 0), async move |fleet| {
        spread(&fleet, Place::ByKey).await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0), (1)";
        let mut reader = connect(&fleet, 3, table).await;
        for one in (0..2).cycle().take(LESSONS) {
            let write = "UPDATE t SET n = 1 WHERE id IN (0, 1)";
            for statement in [BEGIN, &query(one, 1 - one), write, "COMMIT"] {
                reader.run_script(statement).await.unwrap();
            }
        }
        reader.run_script(BEGIN).await.unwrap();
        for slot in 0..3 {
            hand_over(&fleet, slot).await;
        }
        assert_eq!(reader.run_script(&query(1, 0)).await, Ok(()));
        assert_eq!(reader.run_script("COMMIT; DROP TABLE t").await, Ok(()));
    });
}

#[test]
fn a_snapshot_awaits_no_commit_and_so_needs_no_leader() {
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let (machine, leader) = fleet.leader_of(APART).unwrap();
        let mut reader = begin(&leader).await;
        assert_eq!(reader.get(INDEX, b"k", Access::EXISTS, Sees::Everything).await, Ok(None));
        assert!(leader.drain().finish(Duration::from_secs(1)).await);
        assert_eq!(reader.get(INDEX, b"j", Access::EXISTS, Sees::Everything).await, Ok(None));
        assert!(reader.reads_one_view());
        fleet.machines().for_each(|other| fleet.wires.cut(other, machine));
        assert!(leader.confirm().await.is_err() && leader.is_deposed());
        fleet.machines().for_each(|other| fleet.wires.mend(other, machine));
        assert_eq!(reader.await_rows().await, Ok(()));
    });
}

/// It belongs to no tenant, and so cannot be carried.
#[test]
fn a_first_drain_gives_up_on_a_slow_transaction_within_100_ms() {
    const GLANCE: Duration = Duration::from_millis(1);
    once((Workload::Kv, 0), async |fleet| {
        create(&fleet, APART).await;
        let (machine, leader) = fleet.leader_of(APART).unwrap();
        let mut writer = begin(&leader).await;
        writer.insert(INDEX, b"j", cells::single(b"row")).await.unwrap();
        let moment_of = async |is_draining| {
            while leader.is_draining() != is_draining {
                fleet.outside.sleep(GLANCE).await;
            }
            fleet.world.now()
        };
        let outlast = async {
            let (began, ended) = (moment_of(true).await, moment_of(false).await);
            assert!(ended - began < Duration::from_millis(100), "{:?}", ended - began);
            assert_eq!(writer.commit(None).await, Ok(()));
        };
        join(reshape(&fleet, APART, &[1, 2, 0].map(|it| (machine + it) % 3)), outlast).await;
    });
}

#[test]
fn a_reader_outlives_a_later_leadership_of_its_node_too() {
    once((Workload::Sql, 0), async |fleet| {
        let mut first = connect(&fleet, 3, READ).await;
        let former = hand_over(&fleet, 0).await;
        reshape(&fleet, fleet.stack.partitions(0)[0], &[former]).await;
        let mut second = connect(&fleet, 3, READ).await;
        hand_over(&fleet, 0).await;
        for reader in [&mut first, &mut second] {
            assert_eq!(reader.run_script("SELECT pg_sleep(0.1); COMMIT").await, Ok(()));
        }
    });
}

/// They are in no view, so it asks the present leader, whose drain knows nothing of it.
#[test]
fn a_reader_asks_about_sequences_and_outcomes_while_leaders_hand_over() {
    const HANDOVERS: usize = 12;
    for is_split in [false, true] {
        once((Workload::Sql, 0), async move |fleet| {
            if is_split {
                spread(&fleet, Place::ByKey).await;
            }
            let mut reader = connect(&fleet, 3, "SELECT").await;
            let ids = reader.query("SELECT pg_current_xact_id()", false).await.unwrap();
            let status = format!("SELECT pg_xact_status('{}')", ids[0][0].as_ref().unwrap());
            for question in ["SELECT last_value FROM numbers", &status] {
                reader.run_script(READ).await.unwrap();
                let moving = async {
                    for _ in 0..HANDOVERS {
                        hand_over(&fleet, 0).await;
                    }
                };
                let moving = moving.shared();
                let asking = async {
                    while moving.peek().is_none() {
                        assert_eq!(reader.run_script(question).await, Ok(()), "{question}");
                    }
                };
                join(moving.clone(), asking).await;
                reader.run_script("COMMIT").await.unwrap();
            }
        });
    }
}
