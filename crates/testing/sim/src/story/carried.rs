//! Transactions and advisory locks that are open while their leaders are moved.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rookery_checker::Failure;
use rookery_kv::KeyRange;

use super::handovers::leader;
use super::inside::once;
use super::unlocked::connect;
use super::{schedules, spread};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Place, SqlSession};

const SECOND: Duration = Duration::from_secs(1);
const SETUP: &str = "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE log (id serial PRIMARY KEY, note text);
    INSERT INTO t SELECT generate_series(1, 9), 0";

/// Whole and split. No client's node is one that stops.
fn on_tables<F: Future<Output = ()> + 'static>(
    seeds: impl Iterator<Item = u64>,
    act: fn(Arc<Fleet>) -> F,
) {
    for seed in seeds {
        once((Workload::Sql, seed), async move |fleet| {
            if seed % 2 == 1 {
                spread(&fleet, Place::ByKey).await;
            }
            connect(&fleet, 3, SETUP).await;
            act(fleet.clone()).await;
            connect(&fleet, 3, "DROP TABLE t, log").await;
        });
    }
}

/// Gives each partition's lead to its next replica.
async fn move_leaders(fleet: &Fleet) {
    for slot in 0..fleet.stack.partitions(0).len() {
        let leader = leader(fleet, slot).await;
        let (partition, mut voters) = (leader.partition(), leader.voters());
        voters.sort();
        let former = fleet.id(fleet.leader_of(partition).unwrap().0);
        let next = voters.iter().copied().find(|&it| it > former).unwrap_or(voters[0]);
        fleet
            .insist("move", || fleet.stack.reshape(fleet, partition, voters.clone(), Some(next)))
            .await;
        assert!(leader.is_deposed());
    }
}

async fn holds(session: &mut SqlSession, condition: &str) -> bool {
    session.query(&format!("SELECT WHERE {condition}"), false).await.unwrap().len() == 1
}

#[test]
fn a_writer_keeps_its_locks_savepoints_and_staged_rows_through_moves() {
    const BEFORE: &str = "BEGIN; UPDATE t SET v = 1 WHERE id = 1; SELECT pg_current_xact_id();
        INSERT INTO log (note) SELECT repeat('x', 1000) FROM generate_series(1, 10000);
        SAVEPOINT s; UPDATE t SET v = 2 WHERE id = 2; SELECT pg_advisory_xact_lock(7)";
    const AFTER: &str = "INSERT INTO log (note) SELECT note FROM log LIMIT 100; UPDATE t SET v = 3 WHERE id = 3; ALTER TABLE log ADD more int";
    on_tables(0..2, |fleet| async move {
        let (mut writer, mut other) =
            (connect(&fleet, 3, BEFORE).await, connect(&fleet, 3, "SELECT").await);
        let mut waiter = connect(&fleet, 3, "BEGIN; UPDATE t SET v = 4 WHERE id = 4").await;
        let writing = async {
            move_leaders(&fleet).await;
            fleet.outside.sleep(5 * SECOND).await;
            move_leaders(&fleet).await;
            assert!(!holds(&mut other, "pg_try_advisory_xact_lock(7)").await);
            writer.run_script("ROLLBACK TO s").await.unwrap();
            writer.run_script(AFTER).await.unwrap();
            assert!(holds(&mut other, "pg_try_advisory_xact_lock(7)").await);
            move_leaders(&fleet).await;
            writer.run_script("COMMIT").await.unwrap();
        };
        let (waited, ()) =
            join(waiter.run_script("UPDATE t SET v = v + 10 WHERE id = 1; COMMIT"), writing).await;
        waited.unwrap();
        assert!(
            holds(&mut other, "array(SELECT v FROM t WHERE id < 5 ORDER BY id) = '{11,0,3,4}'")
                .await
        );
        assert!(holds(&mut other, "(SELECT count(*) FROM log WHERE more IS NULL) = 10100").await);
    });
}

/// CARRY-4.
#[test]
fn a_reader_that_gave_way_before_or_after_a_move_may_write_unless_its_reads_have_changed() {
    on_tables(0..2, |fleet| async move {
        for (gives_way_first, change) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
            let mut reader = connect(&fleet, 3, "BEGIN; SELECT v FROM t WHERE id = 1").await;
            if !gives_way_first {
                move_leaders(&fleet).await;
            }
            connect(&fleet, 3, &format!("UPDATE t SET v = {change}")).await;
            move_leaders(&fleet).await;
            assert!(holds(&mut reader, "(SELECT sum(v) FROM t) = 0").await);
            let written = reader.run_script("UPDATE t SET v = 0 WHERE id = 2; COMMIT").await;
            assert_eq!(written.is_ok(), change == 0, "{written:?}");
            reader.run_script("ROLLBACK; UPDATE t SET v = 0").await.unwrap();
        }
    });
}

/// A5.
#[test]
fn an_idle_sessions_advisory_lock_outlasts_moves_and_the_former_leaders_node() {
    on_tables(0..2, |fleet| async move {
        let mut holder =
            connect(&fleet, 3, "SELECT pg_advisory_lock(1); BEGIN; UPDATE t SET v = 1").await;
        let mut rival = connect(&fleet, 3, "SELECT").await;
        move_leaders(&fleet).await;
        holder.run_script("SELECT pg_advisory_lock(2); COMMIT").await.unwrap();
        for _ in 0..2 {
            let (former, _) = fleet.leader_of(leader(&fleet, 0).await.partition()).unwrap();
            move_leaders(&fleet).await;
            fleet.outside.sleep(SECOND).await;
            if former != 3 {
                fleet.crash(former);
                fleet.start(former);
            }
            fleet.outside.sleep(10 * SECOND).await;
            assert!(
                !holds(&mut rival, "pg_try_advisory_xact_lock(1) OR pg_try_advisory_xact_lock(2)")
                    .await
            );
        }
        move_leaders(&fleet).await;
        assert!(holds(&mut holder, "pg_advisory_unlock(1) AND pg_advisory_unlock(2)").await);
        rival
            .run_script("SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)")
            .await
            .unwrap();
    });
}

/// CARRY-2 and STAND-IN-2.
#[test]
fn a_carried_transaction_is_lost_with_either_of_its_nodes_and_frees_its_locks() {
    on_tables(0..2, |fleet| async move {
        for loses_former in [true, false] {
            let leading = async || fleet.leader_of(leader(&fleet, 0).await.partition()).unwrap().0;
            let former = leading().await;
            let gateway = (former + usize::from(loses_former)) % 4;
            let mut writer = connect(&fleet, gateway, "BEGIN; UPDATE t SET v = 1").await;
            move_leaders(&fleet).await;
            let lost = if loses_former { former } else { leading().await };
            fleet.crash(lost);
            fleet.start(lost);
            fleet.outside.sleep(5 * SECOND).await;
            let mut other = connect(&fleet, 3, "UPDATE t SET v = v").await;
            let commit = writer.run_script("COMMIT").await;
            assert!(matches!(commit, Err(Failure::Refused(_))), "{commit:?}");
            assert!(holds(&mut other, "(SELECT sum(v) FROM t) = 0").await);
        }
    });
}

#[test]
fn clients_that_never_retry_notice_no_move() {
    on_tables(schedules(), |fleet| async move {
        let moving = async {
            for _ in 0..6 {
                move_leaders(&fleet).await;
            }
        };
        let moving = moving.shared();
        let clients = (0..6).map(async |client| {
            let (mut session, mut count) = (connect(&fleet, client % 4, "SELECT").await, 0);
            while moving.peek().is_none() {
                let row = 1 + fleet.dice().below(9);
                let steps = [
                    &format!("BEGIN; SELECT v FROM t WHERE id = {row}"),
                    &format!("UPDATE t SET v = v + 1 WHERE id = {row}"),
                    "INSERT INTO log (note) VALUES ('visit')",
                    "COMMIT",
                ];
                for step in steps {
                    session.run_script(step).await.unwrap();
                    fleet.outside.sleep(fleet.dice().spread(SECOND / 10_000..SECOND / 10)).await;
                }
                count += 1;
            }
            count
        });
        let total: usize =
            join(moving.clone(), join_all(Vec::from_iter(clients))).await.1.into_iter().sum();
        let adds_up =
            format!("(SELECT sum(v) FROM t) = {total} AND (SELECT count(*) FROM log) = {total}");
        assert!(holds(&mut connect(&fleet, 3, "SELECT").await, &adds_up).await);
    });
}

#[test]
fn a_carried_transaction_finds_its_locks_under_its_own_pid() {
    const LOCK: &str = "SELECT pg_advisory_lock(1); BEGIN; SELECT pg_advisory_xact_lock(2)";
    const ARE_LISTED: &str = "'{1,2}' = array(SELECT objid::int FROM pg_locks
        WHERE locktype = 'advisory' AND pid = pg_backend_pid() ORDER BY 1)";
    on_tables(0..2, |fleet| async move {
        let mut holder = connect(&fleet, 3, LOCK).await;
        move_leaders(&fleet).await;
        assert!(holds(&mut holder, ARE_LISTED).await);
        holder.run_script("COMMIT; SELECT pg_advisory_unlock_all()").await.unwrap();
    });
}

#[test]
fn a_deadlock_through_a_sessions_advisory_lock_is_found_across_moves() {
    const WRITE: &str = "UPDATE t SET v = 1 WHERE id = 1";
    on_tables(0..2, |fleet| async move {
        for (function, moves_again) in [("lock", false), ("lock", true), ("xact_lock", false)] {
            let mut keyholder = connect(&fleet, 3, "SELECT pg_advisory_lock(1)").await;
            keyholder.run_script("BEGIN; UPDATE t SET v = 1 WHERE id = 2").await.unwrap();
            move_leaders(&fleet).await;
            let mut writer = connect(&fleet, 3, &format!("BEGIN; {WRITE}")).await;
            if moves_again {
                move_leaders(&fleet).await;
            }
            let race = async |session: &mut SqlSession, script: &str| {
                let ended = session.run_script(script).await;
                session.run_script("ROLLBACK; SELECT pg_advisory_unlock_all()").await.unwrap();
                ended.is_ok()
            };
            let lock = format!("SELECT pg_advisory_{function}(1)");
            let both = join(race(&mut keyholder, WRITE), race(&mut writer, &lock));
            let ended = fleet.outside.timeout(2 * SECOND, both).await.expect("they hang");
            assert_ne!(ended.0, ended.1);
        }
    });
}

/// The lead comes back to the holder's node, which then has several former leaders of one partition.
#[test]
fn a_deadlock_through_a_sessions_advisory_lock_is_found_after_any_number_of_moves() {
    const WRITE: &str = "UPDATE t SET v = 1 WHERE id = 1";
    on_tables(0..2, |fleet| async move {
        let move_times = async |times| {
            for _ in 0..times {
                move_leaders(&fleet).await;
            }
        };
        for (early, late, waiting) in (0..32).map(|it| (it % 4, it / 4 % 4, it / 16)) {
            let mut keyholder = connect(&fleet, 3, "BEGIN; SELECT pg_advisory_lock(1)").await;
            move_times(early).await;
            let mut writer = connect(&fleet, 3, &format!("BEGIN; {WRITE}")).await;
            move_times(late).await;
            let race = async |session: &mut SqlSession, script: &str| {
                let ended = fleet.outside.timeout(8 * SECOND, session.run_script(script)).await;
                let ended =
                    ended.unwrap_or_else(|_| panic!("{early}, {late}, {waiting}: they hang"));
                session.run_script("ROLLBACK; SELECT pg_advisory_unlock_all()").await.unwrap();
                ended.is_ok()
            };
            let close_the_cycle = async {
                fleet.outside.sleep(SECOND / 2).await;
                move_times(waiting).await;
                fleet.outside.sleep(SECOND / 2).await;
                race(&mut writer, "SELECT pg_advisory_lock(1)").await
            };
            let ended = join(race(&mut keyholder, WRITE), close_the_cycle).await;
            assert_ne!(ended.0, ended.1, "{early}, {late}, {waiting}");
        }
    });
}

/// CARRY-4. Some of the rows anchor it away from the home, where its id is.
#[test]
fn a_reader_of_a_snapshot_that_has_only_drawn_its_id_commits_after_a_move() {
    const ID: &str = "SELECT pg_current_xact_id()";
    on_tables(1..2, |fleet| async move {
        for order in ["sim", "smi", "msim", "smim"] {
            let mut readers = Vec::new();
            for id in 1..=6 {
                readers.push(
                    connect(&fleet, 3, &format!("BEGIN; SELECT v FROM t WHERE id = {id}")).await,
                );
            }
            for event in order.chars() {
                match event {
                    's' => drop(connect(&fleet, 3, "UPDATE t SET v = v + 1").await),
                    'm' => move_leaders(&fleet).await,
                    _ => join_all(readers.iter_mut().map(|it| it.run_script(ID)))
                        .await
                        .into_iter()
                        .for_each(Result::unwrap),
                }
            }
            for reader in &mut readers {
                reader.run_script("COMMIT").await.expect(order);
            }
        }
    });
}

/// CARRY-3.
#[test]
fn the_staged_rows_of_a_carried_transaction_go_with_the_successor_that_fails() {
    const LOAD: &str =
        "BEGIN; INSERT INTO log (note) SELECT repeat('x', 1000) FROM generate_series(1, 10000)";
    on_tables(0..1, |fleet| async move {
        let mut writer = connect(&fleet, 3, LOAD).await;
        move_leaders(&fleet).await;
        fleet.outside.sleep(SECOND).await;
        let (successor, leading) = fleet.leader_of(leader(&fleet, 0).await.partition()).unwrap();
        assert!(leading.state().is_staging());
        drop(leading);
        fleet.crash(successor);
        fleet.start(successor);
        fleet.outside.sleep(5 * SECOND).await;
        writer.run_script("COMMIT").await.unwrap_err();
        connect(&fleet, 3, "UPDATE t SET v = 1").await;
        assert!(!leader(&fleet, 0).await.state().is_staging());
    });
}

#[test]
fn a_carried_transaction_deletes_the_pieces_of_a_large_value_that_came_after_the_move() {
    on_tables(0..1, |fleet| async move {
        let mut writer = connect(&fleet, 3, "BEGIN; UPDATE t SET v = 1").await;
        move_leaders(&fleet).await;
        let mut other =
            connect(&fleet, 3, "BEGIN; INSERT INTO log (note) VALUES (repeat('x', 300000))").await;
        let commit = async {
            fleet.outside.sleep(SECOND).await;
            other.run_script("COMMIT").await.unwrap();
        };
        join(writer.run_script("DELETE FROM log; COMMIT"), commit).await.0.unwrap();
        let (machine, leader) = fleet.leader_of(leader(&fleet, 0).await.partition()).unwrap();
        let last_piece = fleet.on(machine, |_| async move {
            let index = *leader.state().sizes.keys().rfind(|it| it.is_overflow()).unwrap();
            leader.begin(None).unwrap().last_key(index, KeyRange::ALL).await
        });
        assert_eq!(last_piece.await, Some(Ok(Vec::new())));
    });
}

#[test]
fn a_request_that_waits_for_a_stopping_nodes_drain_has_no_other_leader_elected() {
    on_tables(0..1, |fleet| async move {
        let (stopping, _) = fleet.leader_of(leader(&fleet, 0).await.partition()).unwrap();
        let gateway = (stopping + 1) % 4;
        let mut holder = connect(&fleet, gateway, "SELECT pg_advisory_lock(1)").await;
        let mut rival = connect(&fleet, gateway, "SELECT FROM t").await;
        let takes_the_lock = async {
            fleet.outside.sleep(SECOND / 10).await;
            holds(&mut rival, "pg_try_advisory_xact_lock(1)").await
        };
        assert!(!join(fleet.stack.retire(&fleet, stopping), takes_the_lock).await.1);
        fleet.crash(stopping);
        fleet.start(stopping);
        fleet.outside.sleep(5 * SECOND).await;
        assert!(holds(&mut holder, "pg_advisory_unlock(1)").await);
    });
}
