//! Stories of answers that no lock on a row protects: sequences, advisory locks and SKIP LOCKED.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rookery_checker::Failure;

use super::inside::once;
use super::{reshape, split, spread};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Cut, Place, SqlSession};

/// Longer than any answer takes, and shorter than it takes to replace a leader.
const MOMENT: Duration = Duration::from_millis(200);

pub async fn connect(fleet: &Arc<Fleet>, machine: usize, script: &str) -> SqlSession {
    let mut session = fleet.stack.operator().unwrap().connect(fleet, machine);
    session.run_script(script).await.unwrap();
    session
}

/// Whether it is answered while nothing from `leader` reaches `followers`. It then rolls back.
async fn is_answered(
    fleet: &Fleet,
    (leader, followers): (usize, &[usize]),
    mut session: SqlSession,
    statement: &str,
) -> bool {
    followers.iter().for_each(|&follower| fleet.wires.cut(leader, follower));
    let answer = fleet.outside.timeout(MOMENT, session.query(statement, false)).await;
    followers.iter().for_each(|&follower| fleet.wires.mend(leader, follower));
    session.run_script("ROLLBACK").await.ok();
    fleet.outside.sleep(Duration::from_secs(3)).await;
    answer.map(Result::unwrap).is_ok()
}

/// R1. The leader has been confirmed for the transaction, but may have an heir by now.
#[test]
fn an_open_transaction_gets_no_number_or_advisory_lock_from_a_leader_that_may_have_been_replaced() {
    const BEGIN: &str = "
        SELECT nextval('numbers'), nextval('witnesses_id_seq') FROM generate_series(1, 100);
        COMMIT; BEGIN; SELECT FROM items WHERE id = 0";
    for is_split in [false, true] {
        once((Workload::Sql, 0), async move |fleet| {
            if is_split {
                spread(&fleet, Place::ByKey).await;
            }
            let stories = [
                ("SELECT FROM items WHERE id = 0", true),
                ("INSERT INTO witnesses DEFAULT VALUES", true),
                ("INSERT INTO witnesses DEFAULT VALUES RETURNING id", false),
                ("INSERT INTO witnesses DEFAULT VALUES; SELECT lastval()", false),
                ("SELECT nextval('numbers')", false),
                ("SELECT last_value FROM numbers", false),
                ("SELECT pg_sequence_last_value('numbers')", false),
                ("SELECT count(pg_advisory_xact_lock(key)) FROM (VALUES (1)) one (key)", false),
            ];
            for (statement, is_safe) in stories {
                reshape(&fleet, fleet.stack.partitions(0)[0], &[0]).await;
                let session = connect(&fleet, 0, BEGIN).await;
                let is_answered = is_answered(&fleet, (0, &[1, 2, 3]), session, statement).await;
                assert_eq!(is_answered, is_safe, "{statement}");
            }
        });
    }
}

/// R1. A look without locks leaves nothing at a partition for the anchor to confirm later.
#[test]
fn skip_locked_does_not_look_at_a_leader_that_may_have_been_replaced() {
    once((Workload::Sql, 0), async |fleet| {
        spread(&fleet, Place::ByKey).await;
        let [home, other, _] = fleet.stack.partitions(0)[..] else { panic!("it has three") };
        let voters = fleet.stack.voters(&fleet, other).await.unwrap();
        let (holders, strangers): (Vec<_>, Vec<_>) =
            fleet.machines().partition(|&machine| voters.contains(&fleet.id(machine)));
        reshape(&fleet, home, &strangers).await;
        let session = connect(&fleet, strangers[0], "BEGIN; SELECT FROM items WHERE id = 0").await;
        let look = "SELECT FROM items WHERE id = 1 AND twin < 0 FOR UPDATE SKIP LOCKED";
        assert!(!is_answered(&fleet, (1, &holders), session, look).await);
    });
}

/// The scan is slow, so rows move from where it has yet to look to where it has looked.
#[test]
fn skip_locked_skips_no_row_for_being_moved() {
    const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY);
        INSERT INTO jobs SELECT generate_series(1, 6000)";
    const TAKE: &str = "SELECT FROM jobs
        WHERE CASE WHEN id % 100 = 0 THEN pg_sleep(0.005)::text = '' WHEN id % 100 = 1 THEN true END
        FOR UPDATE SKIP LOCKED";
    once((Workload::Sql, 0), async |fleet| {
        let mut worker = connect(&fleet, 3, JOBS).await;
        for slots in [vec![0, 1, 2], vec![0, 1], vec![0]] {
            let moving = split(&fleet, Cut::by_row(slots)).shared();
            let working = async {
                loop {
                    match worker.query(TAKE, false).await {
                        Ok(rows) => assert_eq!(rows.len(), 120),
                        Err(failure) => assert!(matches!(failure, Failure::Refused(_))),
                    }
                    if moving.peek().is_some() {
                        break;
                    }
                }
            };
            futures::future::join(moving.clone(), working).await;
        }
        worker.run_script("DROP TABLE jobs").await.unwrap();
    });
}

/// The one table that moves has been drained, so there is nothing to copy before the fence.
#[test]
fn a_merge_keeps_the_first_rows_of_a_table_that_was_empty_when_it_began() {
    const JOBS: &str = "DROP TABLE IF EXISTS others; CREATE TABLE jobs (id int PRIMARY KEY);
        INSERT INTO jobs SELECT generate_series(1, 9); DELETE FROM jobs";
    once((Workload::Sql, 0), async |fleet| {
        split(&fleet, Cut { rows: Place::Whole, ..Cut::by_row(vec![0, 1, 2]) }).await;
        let (mut worker, home) = (connect(&fleet, 3, JOBS).await, fleet.stack.partitions(0)[0]);
        worker.run_script("BEGIN; INSERT INTO jobs SELECT generate_series(1, 9)").await.unwrap();
        let commit_under_the_fence = async {
            while fleet.leader_of(home).is_none_or(|it| it.1.state().shadowing.is_none()) {
                fleet.outside.sleep(Duration::from_millis(1)).await;
            }
            fleet.outside.sleep(Duration::from_millis(50)).await;
            worker.run_script("COMMIT").await.unwrap();
        };
        futures::future::join(split(&fleet, Cut::by_row(vec![0])), commit_under_the_fence).await;
        assert_eq!(worker.query("SELECT FROM jobs", false).await.unwrap().len(), 9);
        worker.run_script("DROP TABLE jobs").await.unwrap();
    });
}

/// The row floats, so its key may be at any partition. It is at each in turn.
#[test]
fn skip_locked_keeps_no_lock_on_a_row_that_it_has_skipped() {
    const HOLD: &str = "BEGIN; UPDATE witnesses SET filler = '' WHERE id = 20";
    const TAKE: &str = "SELECT FROM witnesses WHERE id = 20 FOR UPDATE SKIP LOCKED";
    once((Workload::Sql, 0), async |fleet| {
        let (rows, witnesses) =
            (Place::WithParent { changes: true }, Place::WithParent { changes: false });
        split(&fleet, Cut { rows, witnesses, ..Cut::by_row(vec![0, 1, 2]) }).await;
        for family in 0..3 {
            let insert = format!("INSERT INTO witnesses (id, family) VALUES (20, {family})");
            let mut last = connect(&fleet, 3, &insert).await;
            let mut holder = connect(&fleet, 3, HOLD).await;
            let mut skipper = connect(&fleet, 3, "BEGIN").await;
            assert_eq!(skipper.query(TAKE, false).await.unwrap().len(), 0);
            holder.run_script("ROLLBACK").await.unwrap();
            assert_eq!(last.query(TAKE, false).await.unwrap().len(), 1);
            skipper.run_script("ROLLBACK").await.unwrap();
            last.run_script("DELETE FROM witnesses WHERE id = 20").await.unwrap();
        }
    });
}
