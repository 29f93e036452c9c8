//! Stories of two sessions, told with leaders moving after no line, after each one in turn, and after all.
//! No answer may change.
//!
//! A line is a session, its statements, and after `=>` their rows or their SQLSTATE.

use super::{Cut, Story, ask, play};

const SETUP: &str =
    "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 4), 0;
    CREATE TABLE log (n int); CREATE SEQUENCE ticket CACHE 20";
/// Stands for `WRITER`. It makes one at every partition.
const BEGIN: &str = "BEGIN; INSERT INTO log SELECT generate_series(1, 20)";

async fn tell(it: &Story, story: &str) {
    let (a, b) = (it.connect().await, it.connect().await);
    ask(&b, "SET lock_timeout = '1s'").await.unwrap();
    let lines = Vec::from_iter(story.lines().map(str::trim));
    let each = (0..lines.len() - 1).map(|line| line..line + 1);
    for moves in [0..0, 0..lines.len()].into_iter().chain(each) {
        ask(&a, SETUP).await.unwrap();
        for (number, line) in lines.iter().enumerate() {
            let (session, line) = line.split_once(": ").unwrap();
            let (sql, expected) = line.split_once(" => ").unwrap_or((line, ""));
            let answer =
                ask(if session == "a" { &a } else { &b }, &sql.replace("WRITER", BEGIN)).await;
            let answer = answer.map_or_else(|state| state, |rows| rows.join(" "));
            assert_eq!(answer, expected, "{sql}, with moves after lines {moves:?} of\n{story}");
            if moves.contains(&number) {
                it.move_leaders().await;
            }
        }
        ask(&a, "DROP TABLE t, log; DROP SEQUENCE ticket").await.unwrap();
    }
}

async fn tell_whole_and_split(it: Story, story: &str) {
    tell(&it, story).await;
    it.split_into(3, Cut::Hash).await;
    tell(&it, story).await;
}

macro_rules! stories {
    ($($name:ident: $story:literal)*) => {$(
        #[test]
        fn $name() {
            play(0, |it| tell_whole_and_split(it, $story));
        }
    )*};
}

stories! {
    a_read_under_a_table_lock_outlasts_its_rollback:
        "a: WRITER
        a: SAVEPOINT s; LOCK t IN EXCLUSIVE MODE
        a: SELECT v FROM t WHERE id = 1 => 0
        a: ROLLBACK TO s
        b: UPDATE t SET v = 10 WHERE id = 1 => 55P03
        a: UPDATE t SET v = 1 WHERE id = 1; COMMIT"

    a_range_is_read_again_after_unrelated_ddl:
        "a: WRITER
        a: SELECT sum(v) FROM t => 0
        b: CREATE TABLE scratch (); DROP TABLE scratch
        a: SELECT sum(v) FROM t => 0
        a: COMMIT"

    a_table_lock_that_was_not_used_is_freed_by_a_rollback:
        "a: WRITER
        a: SAVEPOINT s; LOCK t IN SHARE MODE
        b: UPDATE t SET v = 1 WHERE id = 1 => 55P03
        a: ROLLBACK TO s
        b: UPDATE t SET v = 1 WHERE id = 1
        a: COMMIT"

    a_row_that_was_named_and_not_picked_is_not_skipped:
        "a: WRITER
        a: UPDATE t SET v = 1 WHERE id = 1 AND v = 7; UPDATE t SET v = 1 WHERE id = 4 AND v = 0
        a: SELECT id FROM t WHERE id = 2 AND v = 7 FOR UPDATE; UPDATE t SET v = 2 WHERE id = 4 AND v = 0
        a: SELECT id FROM t WHERE id = 3 AND v = 7 FOR UPDATE NOWAIT
        b: SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED => 1 2 3
        a: COMMIT"

    locks_are_free_once_their_client_has_heard_so:
        "a: WRITER; SELECT FROM t WHERE id < 3 FOR UPDATE; SAVEPOINT s; SELECT FROM pg_advisory_xact_lock(1)
        a: ROLLBACK TO s
        b: SELECT pg_try_advisory_xact_lock(1) => t
        a: ROLLBACK
        b: SELECT id FROM t ORDER BY id FOR UPDATE NOWAIT => 1 2 3 4
        b: WRITER
        a: BEGIN; SELECT FROM t FOR UPDATE
        a: COMMIT
        b: SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED; COMMIT => 1 2 3 4"

    a_sessions_locks_are_free_once_their_client_has_heard_so:
        "a: SELECT FROM generate_series(1, 4) n, pg_advisory_lock(n)
        a: SELECT pg_advisory_unlock(1) => t
        b: SELECT pg_try_advisory_xact_lock(1) => t
        a: BEGIN; SELECT FROM pg_advisory_xact_lock(2), pg_advisory_unlock(2)
        a: SAVEPOINT s; SELECT FROM pg_advisory_xact_lock(3), pg_advisory_unlock(3)
        a: ROLLBACK TO s
        b: SELECT pg_try_advisory_xact_lock(3) => t
        a: ROLLBACK
        b: SELECT pg_try_advisory_xact_lock(2) => t
        a: DISCARD ALL
        b: SELECT pg_try_advisory_xact_lock(4) => t"

    a_sequence_goes_on_from_where_it_was_set:
        "a: BEGIN; UPDATE t SET v = 1 WHERE id = 1; SELECT nextval('ticket') > 0 => t
        b: BEGIN; UPDATE t SET v = 1 WHERE id = 2; SELECT nextval('ticket') > 0 => t
        a: SELECT setval('ticket', 1000); SELECT nextval('ticket') > 1000; COMMIT => 1000 t
        b: SELECT setval('ticket', 2000); SELECT nextval('ticket') > 2000; COMMIT => 2000 t"

    a_reader_exports_its_snapshot:
        "a: BEGIN READ ONLY; SELECT sum(v) FROM t => 0
        b: BEGIN; SELECT sum(v) FROM t => 0
        a: SELECT pg_export_snapshot() IS NOT NULL => t
        b: SELECT pg_export_snapshot() IS NOT NULL => t
        a: COMMIT; UPDATE t SET v = 1
        b: SELECT sum(v) FROM t; COMMIT => 0"

    sizes_are_those_of_the_present:
        "a: WRITER
        b: INSERT INTO t SELECT generate_series(5, 100)
        a: SELECT count(*) FROM t => 100
        a: SELECT reltuples FROM pg_class WHERE relname = 't'; COMMIT => 100"

    an_idle_writer_is_waited_for_where_it_has_written_and_not_where_it_has_only_searched:
        "a: WRITER
        a: DELETE FROM t WHERE id > 5; INSERT INTO t VALUES (7); DELETE FROM t WHERE id = 0
        b: BEGIN; SET LOCAL lock_timeout = '25s'; INSERT INTO t VALUES (7) => 55P03
        b: ROLLBACK; WRITER; SET LOCAL lock_timeout = '25s'
        b: INSERT INTO t VALUES (0) => 40001
        b: ROLLBACK
        a: ROLLBACK"

    a_cursor_that_skips_locked_rows_sees_no_half_of_a_transaction:
        "a: BEGIN; DECLARE jobs CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED
        a: FETCH jobs => 1
        b: INSERT INTO t VALUES (0, 0), (9, 0)
        a: FETCH ALL jobs => 40001
        a: ROLLBACK"

    a_failing_cursor_that_skips_locked_rows_shows_no_half_of_a_transaction:
        "a: BEGIN; DECLARE jobs CURSOR FOR SELECT id / (9 - id) FROM t ORDER BY id FOR UPDATE SKIP LOCKED
        a: FETCH jobs => 0
        b: INSERT INTO t VALUES (0, 0), (9, 0)
        a: FETCH ALL jobs => 40001
        a: ROLLBACK
        a: SELECT id / (9 - id) FROM t ORDER BY id FOR UPDATE SKIP LOCKED => 22012"
}
