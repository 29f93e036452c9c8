//! Stories of the instant at which a layout changes, and of keys that must stay unique through it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Scan, Sees, Transaction};
use rookery_transaction::{Difference, GlobalTxnId, Leader};

use super::differences::alerts;
use super::inside::once;
use super::unlocked::connect;
use super::{schedules, split, spread};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Cut, Place};
use crate::world::Process;

const SAVE: &str = "INSERT INTO witnesses (id, family, filler) VALUES (20, 1, 'saved')";
const SAVED: &str = "SELECT FROM witnesses WHERE filler = 'saved'";
/// The audit knows only the witnesses of attempts.
const CLEAR: &str = "DELETE FROM witnesses WHERE attempt IS NULL;
    ALTER SEQUENCE witnesses_id_seq NO MAXVALUE NO CYCLE RESTART 1000";

/// Witnesses float, and those of family `n` go to partition `n`.
fn by_family() -> Cut {
    let (rows, witnesses) =
        (Place::WithParent { changes: true }, Place::WithParent { changes: false });
    Cut { rows, witnesses, ..Cut::by_row(vec![0, 1, 2]) }
}

pub async fn leader(fleet: &Fleet, slot: usize) -> Arc<Leader> {
    let partition = fleet.stack.partitions(0)[slot];
    fleet.insist("find a leader", || fleet.stack.voters(fleet, partition)).await;
    fleet.leader_of(partition).unwrap().1
}

/// The row that [`SAVE`] made, to be put and taken behind the back of every rule.
struct Saved {
    index: IndexId,
    key: Vec<u8>,
    row: Vec<u8>,
}

impl Saved {
    async fn find(leader: &Arc<Leader>) -> Saved {
        leader.await_rows().await.unwrap();
        let (direction, access, sees) = (Direction::Forward, Access::UNLOCKED, Sees::Everything);
        for index in leader.state().index_sizes().into_keys() {
            let mut scan =
                Scan { index, range: KeyRange::ALL, direction, access, sees, limit: None };
            let rows = leader.begin(None).unwrap().scan(&mut scan).await.unwrap();
            if let Some((key, row)) = rows.into_iter().find(|it| it.1.ends_with(b"saved")) {
                return Saved { index, key, row };
            }
        }
        panic!("the row is elsewhere");
    }

    async fn put(&self, leader: &Arc<Leader>) {
        let mut writer = leader.begin(None).unwrap();
        writer.insert(self.index, &self.key, self.row.clone()).await.unwrap();
        writer.commit(None).await.unwrap();
    }

    async fn take(&self, leader: &Arc<Leader>) {
        let mut writer = leader.begin(None).unwrap();
        writer.delete(self.index, &self.key, &self.row).await.unwrap();
        writer.commit(None).await.unwrap();
    }
}

/// FRESH-5. Every id that the sequence gives is in use, in rows that leave the home.
#[test]
fn an_id_in_use_is_not_taken_for_fresh_at_a_handover() {
    const LOAD: &str = "INSERT INTO witnesses (id, family) SELECT generate_series(1, 50), 1
        ON CONFLICT DO NOTHING;
        ALTER SEQUENCE witnesses_id_seq MAXVALUE 50 CYCLE";
    const INSERT: &str = "INSERT INTO witnesses (family) VALUES (0)";
    for seed in schedules() {
        once((Workload::Sql, seed), async |fleet| {
            let mut session = connect(&fleet, 3, LOAD).await;
            let set_disks = |job_time_max| {
                let nodes = fleet.machines().filter_map(|machine| fleet.node(machine));
                nodes.for_each(|node| node.process.set_job_time_max(job_time_max));
            };
            set_disks(Duration::from_millis(20));
            let moving = split(&fleet, by_family()).shared();
            let inserters = fleet.machines().map(async |machine| {
                let mut session = connect(&fleet, machine, "SELECT").await;
                while moving.peek().is_none() {
                    assert!(session.query(INSERT, false).await.is_err(), "an id has two rows");
                    fleet.outside.sleep(Duration::from_millis(30)).await;
                }
            });
            join(moving.clone(), join_all(inserters)).await;
            set_disks(Process::JOB_TIME_USUAL);
            session.run_script(CLEAR).await.unwrap();
        });
    }
}

/// FRESH-6. The row is hidden from the survey.
#[test]
fn an_insert_that_was_taken_for_fresh_replaces_no_row() {
    // The first statement anchors it at the home.
    const INSERT: &str =
        "SELECT FROM families WHERE id = 0; INSERT INTO witnesses (family) VALUES (1)";
    once((Workload::Sql, 0), async |fleet| {
        split(&fleet, by_family()).await;
        let (mut session, holder) = (connect(&fleet, 3, SAVE).await, leader(&fleet, 1).await);
        let saved = Saved::find(&holder).await;
        saved.take(&holder).await;
        // Time enough for the ceilings that knew of the row to go.
        fleet.outside.sleep(Duration::from_secs(10)).await;
        for _ in 0..10 {
            session.query(INSERT, false).await.unwrap();
        }
        saved.put(&holder).await;
        for _ in 0..20 {
            drop(session.query(INSERT, false).await);
        }
        assert_eq!(session.query(SAVED, false).await.unwrap().len(), 1);
        session.run_script(CLEAR).await.unwrap();
    });
}

/// COMPARE-1. An earlier build could leave a table so.
#[test]
fn a_move_does_not_keep_one_of_two_rows_with_one_key() {
    merge_two_rows_with_one_key(usize::MAX);
}

/// They meet in a file, long before the comparison.
#[test]
fn a_file_does_not_keep_one_of_two_rows_with_one_key() {
    merge_two_rows_with_one_key(2);
}

fn merge_two_rows_with_one_key(batch_rows: usize) {
    once((Workload::Sql, 0), async move |fleet| {
        fleet.stack.limit_move_batches(batch_rows);
        split(&fleet, by_family()).await;
        let mut session = connect(&fleet, 3, SAVE).await;
        let saved = Saved::find(&leader(&fleet, 1).await).await;
        saved.put(&leader(&fleet, 0).await).await;
        let other = fleet.stack.partitions(0)[1];
        let merging = split(&fleet, Cut::by_row(vec![0])).shared();
        let merged = fleet.outside.timeout(Duration::from_secs(10), merging.clone()).await;
        assert!(merged.is_err(), "one of the rows is gone");
        assert!(matches!(alerts(&fleet, 0).await[..], [Difference::Copy { .. }]));
        assert_eq!(session.query(SAVED, false).await.unwrap().len(), 2);
        saved.take(&fleet.leader_of(other).unwrap().1).await;
        merging.await;
        assert_eq!(fleet.verify(fleet.stack.partitions(0)[0]).await, []);
        assert_eq!(session.query(SAVED, false).await.unwrap().len(), 1);
        session.run_script(CLEAR).await.unwrap();
    });
}

/// R5. Its anchor has been lost, so no fence has waited for it.
#[test]
fn a_part_of_a_transaction_reads_nothing_without_locks_once_the_layout_has_changed() {
    once((Workload::Kv, 0), async |fleet| {
        spread(&fleet, Place::ByKey).await;
        let leader = leader(&fleet, 1).await;
        let owner = GlobalTxnId { id: 1, anchor: fleet.stack.partitions(0)[0] };
        let mut part = leader.join(owner, None, Some(leader.layout().version)).await.unwrap();
        let mut look = async || part.has(IndexId::FIRST_USER, b"key", Sees::Everything).await;
        assert_eq!(look().await, Ok(false));
        split(&fleet, Cut::by_row(vec![0, 2, 1])).await;
        leader.await_rows().await.unwrap();
        assert_eq!(look().await, Err(kv::Error::StaleLayout));
    });
}

/// OVERFLOW-5. One target takes no batch for a while, so the others get only what is on its way already.
#[test]
fn a_builder_reads_large_rows_no_faster_than_its_slowest_target_takes_them() {
    hold_a_target_up(|fleet| fleet.stack.limit_move_batches(usize::MAX));
}

#[test]
fn a_builder_writes_files_no_faster_than_its_slowest_target_takes_them() {
    hold_a_target_up(super::moves::slow_moves);
}

fn hold_a_target_up(prepare: fn(&crate::fleet::Fleet)) {
    const ROW_BYTES: u64 = 4 << 20;
    once((Workload::Sql, 0), async move |fleet| {
        prepare(&fleet);
        let mut session = connect(&fleet, 3, "SELECT").await;
        for table in 0..4 {
            let fill = format!(
                "CREATE TABLE t{table} (id int PRIMARY KEY, doc text);
                INSERT INTO t{table} SELECT generate_series(1, 12), repeat('x', {ROW_BYTES})"
            );
            session.run_script(&fill).await.unwrap();
        }
        let home = leader(&fleet, 0).await;
        let pieces = |leader: &Leader| {
            let sizes = leader.state().sizes.clone().into_iter();
            sizes
                .filter(|it| it.0.is_shadow() && it.0.is_overflow())
                .map(|it| it.1.rows)
                .sum::<i64>()
        };
        let watching = async {
            while pieces(&home) == 0 {
                fleet.outside.sleep(Duration::from_micros(100)).await;
            }
            let leaders = fleet.machines().flat_map(|it| fleet.node(it).unwrap().cluster.leaders());
            let mut others = leaders.filter(|it| it.partition() != home.partition());
            let target = others.find(|it| it.state().shadowing.is_some()).unwrap();
            let lull = target.drain();
            fleet.outside.sleep(Duration::from_secs(5)).await;
            let held_up = [&home, &target].map(|it| pieces(it));
            fleet.outside.sleep(Duration::from_secs(1)).await;
            assert_eq!([&home, &target].map(|it| pieces(it)), held_up);
            assert!(held_up[0] < 4 * 12 * 32 / 4, "half of its share was read meanwhile");
            drop(lull);
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), watching).await;
        session.run_script("DROP TABLE t0, t1, t2, t3").await.unwrap();
    });
}
