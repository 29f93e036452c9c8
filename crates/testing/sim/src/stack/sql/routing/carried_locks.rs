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
}
