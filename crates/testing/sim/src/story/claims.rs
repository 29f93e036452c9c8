//! Stories of what counts as a claim on a row: for SKIP LOCKED, and for a deadlock to be PostgreSQL's.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use rookery_checker::Failure;

use super::inside::once;
use super::split;
use super::unlocked::connect;
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Cut, SqlSession};
use crate::world::Process;

const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY, state text, is_due bool, n int);
    INSERT INTO jobs SELECT generate_series(1, 20), 'held', false, 0";
const RESET: &str = "DELETE FROM jobs;
    INSERT INTO jobs SELECT generate_series(1, 20), 'held', false, 0";
/// Longer than any answer takes.
const MOMENT: Duration = Duration::from_millis(700);
/// With disks this slow, a client's next statement comes before the decision of its last commit.
const SLOW_JOB_MAX: Duration = Duration::from_millis(50);

/// Tells a story to a whole tenant, and to one whose jobs are dealt out by their keys.
fn whole_and_split<F>(story: impl Fn(Arc<Fleet>) -> F + Copy + Send + 'static)
where
    F: Future<Output = ()>,
{
    for is_split in [false, true] {
        once((Workload::Sql, 0), async move |fleet| {
            let mut owner = connect(&fleet, 3, JOBS).await;
            if is_split {
                split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
            }
            story(fleet.clone()).await;
            owner.run_script("DROP TABLE jobs").await.unwrap();
        });
    }
}

fn search(state: &str) -> String {
    format!("SELECT FROM jobs WHERE state = '{state}' AND is_due FOR UPDATE SKIP LOCKED")
}

fn is_phantom(outcome: &Result<(), Failure>) -> bool {
    matches!(outcome, Err(Failure::Refused(why)) if why.contains("SKIP LOCKED missed"))
}

/// In each, the worker's first search finds nothing, and would have found job 1 after the producer.
#[test]
fn a_workers_own_lock_or_write_hides_no_phantom() {
    whole_and_split(async |fleet| {
        let one = search("held");
        let five = ["held", "a", "b", "c", "d"].map(search).join("; ");
        let stories = [
            (format!("UPDATE jobs SET state = 'new' WHERE id = 1; {}", search("new")), "COMMIT"),
            (five.clone(), "DELETE FROM jobs WHERE id = 1; COMMIT"),
            (five.clone(), "SELECT FROM jobs WHERE id = 1 FOR UPDATE; COMMIT"),
            (five.clone(), "TRUNCATE jobs; COMMIT"),
            (five, "SELECT is_due FROM jobs WHERE id = 1"),
            ([&one[..]; 6].join("; "), "UPDATE jobs SET is_due = false WHERE id = 1; COMMIT"),
        ];
        for (before, after) in stories {
            let mut producer = connect(&fleet, 3, RESET).await;
            let mut worker = connect(&fleet, 3, &format!("BEGIN; {before}")).await;
            producer.run_script("UPDATE jobs SET is_due = true WHERE id = 1").await.unwrap();
            assert!(is_phantom(&worker.run_script(after).await), "{before}; {after}");
            worker.run_script("ROLLBACK").await.unwrap();
        }
    });
}

/// The phantom comes while the worker's statement waits for the producer.
#[test]
fn a_phantom_is_found_that_comes_while_its_worker_waits_to_write_it() {
    whole_and_split(async |fleet| {
        for after in ["DELETE FROM jobs WHERE id = 1; COMMIT", "TRUNCATE jobs; COMMIT"] {
            let mut producer = connect(&fleet, 3, RESET).await;
            let mut worker = connect(&fleet, 3, &format!("BEGIN; {}", search("held"))).await;
            producer.run_script("BEGIN; UPDATE jobs SET is_due = true WHERE id = 1").await.unwrap();
            let commit = async {
                fleet.outside.sleep(MOMENT).await;
                producer.run_script("COMMIT").await.unwrap();
            };
            assert!(is_phantom(&join(worker.run_script(after), commit).await.0), "{after}");
            worker.run_script("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_workers_own_writes_are_no_phantoms_even_if_they_are_undone() {
    whole_and_split(async |fleet| {
        const TAKE: &str = "UPDATE jobs SET state = 'done' WHERE id =
            (SELECT id FROM jobs WHERE state = 'held' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)";
        let all = "SELECT FROM jobs WHERE state = 'held' FOR UPDATE SKIP LOCKED";
        let stories = [
            format!("SAVEPOINT s; UPDATE jobs SET state = 'x' WHERE id = 1; {all}; ROLLBACK TO s"),
            format!("SAVEPOINT s; DELETE FROM jobs WHERE id = 1; {all}; ROLLBACK TO s"),
            format!("SAVEPOINT s; {}; ROLLBACK TO s", [TAKE; 8].join("; ")),
            format!("{}; UPDATE jobs SET is_due = true", search("held")),
            format!("{all}; UPDATE jobs SET id = id + 100; INSERT INTO jobs VALUES (1, 'held')"),
            format!("WITH new AS (INSERT INTO jobs VALUES (0, 'held')) {all}"),
        ];
        for story in stories {
            let mut worker = connect(&fleet, 3, RESET).await;
            let script = format!("BEGIN; {story}; UPDATE jobs SET n = 1 WHERE id = 9; COMMIT");
            assert_eq!(worker.run_script(&script).await, Ok(()), "{story}");
        }
    });
}

async fn given(fleet: &Fleet, worker: &mut SqlSession, table: &str) -> Option<usize> {
    let take = format!("SELECT id FROM {table} FOR UPDATE SKIP LOCKED");
    let rows = fleet.outside.timeout(MOMENT, worker.query(&take, false)).await;
    rows.ok().map(|rows| rows.unwrap().len())
}

#[test]
fn skip_locked_gives_a_row_that_another_has_locked_and_not_picked() {
    whole_and_split(async |fleet| {
        let stories = [
            ("UPDATE jobs SET state = 'x' WHERE id = 1 AND state = 'other'", 20),
            ("DELETE FROM jobs WHERE id IN (1, 2, 3) AND id + n = 2", 19),
            ("SELECT FROM jobs WHERE id = 1 AND is_due FOR UPDATE NOWAIT", 20),
            ("SELECT FROM jobs WHERE id = 1 AND is_due FOR SHARE", 20),
            ("SELECT FROM jobs WHERE id = 1 AND n = 0 FOR UPDATE", 19),
            (
                "SELECT FROM jobs WHERE id = 1 AND n = 0 FOR UPDATE;
              SELECT FROM jobs WHERE id = 1 AND n = 1 FOR UPDATE",
                19,
            ),
            ("SELECT FROM jobs ORDER BY id DESC LIMIT 1 FOR UPDATE", 19),
            ("SELECT FROM jobs ORDER BY id LIMIT 2 FOR SHARE", 18),
            (
                "SELECT FROM (SELECT n, id FROM jobs FOR UPDATE) it
                 WHERE id + n + (random() * 0)::int = 4 LIMIT 1",
                16,
            ),
        ];
        for (holding, expected) in stories {
            let mut holder = connect(&fleet, 3, &format!("BEGIN; {holding}")).await;
            let mut worker = connect(&fleet, 3, "SELECT").await;
            assert_eq!(given(&fleet, &mut worker, "jobs").await, Some(expected), "{holding}");
            holder.run_script("ROLLBACK").await.unwrap();
        }
    });
}

/// The counts are PostgreSQL's.
async fn assert_given(fleet: &Arc<Fleet>, stories: &[(&str, usize)]) {
    for &(holding, expected) in stories {
        let mut worker = connect(fleet, 3, RESET).await;
        let mut holder = connect(fleet, 3, "BEGIN").await;
        let state = if holding.ends_with("/ 0") { "22012" } else { "ok" };
        assert_eq!(holder.state_after(holding).await, state, "{holding}");
        assert_eq!(given(fleet, &mut worker, "jobs").await, Some(expected), "{holding}");
        holder.run_script("ROLLBACK").await.unwrap();
    }
}

#[test]
fn skip_locked_gives_a_row_whose_claim_was_undone() {
    whole_and_split(async |fleet| {
        let stories = [
            ("SAVEPOINT s; SELECT FROM jobs WHERE id = 1 FOR UPDATE; ROLLBACK TO s", 20),
            ("SAVEPOINT s; SELECT FROM jobs FOR SHARE; ROLLBACK TO s", 20),
            ("SAVEPOINT s; SELECT FROM jobs FOR UPDATE SKIP LOCKED; ROLLBACK TO s", 20),
            ("SAVEPOINT s; DELETE FROM jobs WHERE n = 0; ROLLBACK TO s", 20),
            ("SAVEPOINT s; LOCK jobs; ROLLBACK TO s", 20),
            ("SAVEPOINT s; LOCK jobs IN EXCLUSIVE MODE; SELECT FROM jobs; ROLLBACK TO s", 20),
            ("SAVEPOINT s; ALTER TABLE jobs ADD more int; ROLLBACK TO s", 20),
            ("SAVEPOINT s; UPDATE jobs SET n = 1; SELECT 1 / 0", 20),
            ("DELETE FROM jobs WHERE id = 1; SAVEPOINT s; DELETE FROM jobs; ROLLBACK TO s", 19),
            ("SAVEPOINT s; DELETE FROM jobs WHERE id = 1; SAVEPOINT t; SELECT 1 / 0", 19),
            ("SAVEPOINT s; DELETE FROM jobs; ROLLBACK TO s; DELETE FROM jobs WHERE id < 3", 18),
            (
                "SAVEPOINT s; DELETE FROM jobs WHERE id = 1; RELEASE s;
                 SAVEPOINT t; DELETE FROM jobs WHERE id = 2; SAVEPOINT u;
                 DELETE FROM jobs WHERE id = 3; RELEASE u; ROLLBACK TO t",
                19,
            ),
        ];
        assert_given(&fleet, &stories).await;
    });
}

/// Whether `script` runs at once, in a transaction of its own.
async fn is_free(fleet: &Arc<Fleet>, script: &str) -> bool {
    let mut other = connect(fleet, 3, "BEGIN; SET LOCAL lock_timeout = '100ms'").await;
    let state = other.state_after(script).await;
    other.run_script("ROLLBACK").await.unwrap();
    assert!(state == "ok" || state == "55P03", "{script}: {state}");
    state == "ok"
}

#[test]
fn a_rollback_to_a_savepoint_frees_all_but_what_was_read() {
    const WRITE: &str = "UPDATE jobs SET n = 1 WHERE id = 1";
    const SHARE: &str = "LOCK jobs IN SHARE MODE";
    const ADVISORY: &str = "SELECT pg_advisory_xact_lock(1)";
    whole_and_split(async |fleet| {
        let stories = [
            ("", WRITE, "SELECT FROM jobs WHERE id = 1 FOR UPDATE NOWAIT", true),
            ("", "DELETE FROM jobs", "SELECT FROM jobs FOR UPDATE NOWAIT", true),
            ("", "DELETE FROM jobs", "SELECT FROM jobs WHERE n = 0 FOR NO KEY UPDATE NOWAIT", true),
            ("", "DELETE FROM jobs", SHARE, true),
            ("", SHARE, WRITE, true),
            ("", "LOCK jobs IN EXCLUSIVE MODE", "LOCK jobs IN EXCLUSIVE MODE NOWAIT", true),
            ("", "LOCK jobs", WRITE, true),
            ("", ADVISORY, ADVISORY, true),
            ("SET TRANSACTION READ ONLY; SELECT FROM jobs", ADVISORY, ADVISORY, true),
            (ADVISORY, ADVISORY, ADVISORY, false),
            (SHARE, "LOCK jobs IN EXCLUSIVE MODE", WRITE, false),
            ("", "SELECT n FROM jobs WHERE id = 1 FOR UPDATE", WRITE, false),
            ("", "UPDATE jobs SET n = n + 1 RETURNING n", WRITE, false),
            ("", "DELETE FROM jobs WHERE id = 21", "INSERT INTO jobs VALUES (21)", false),
            ("", "LOCK jobs IN SHARE MODE; SELECT sum(n) FROM jobs", WRITE, false),
            ("", "LOCK jobs; SELECT FROM jobs LIMIT 0", "ALTER TABLE jobs ADD more int", false),
        ];
        for (kept, undone, other, expected) in stories {
            let script = format!("BEGIN; {kept}; SAVEPOINT s; {undone}; ROLLBACK TO s");
            let mut holder = connect(&fleet, 3, &script).await;
            assert_eq!(is_free(&fleet, other).await, expected, "{script}, and then {other}");
            holder.run_script("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn nowait_goes_past_a_read_but_not_past_a_foreign_key() {
    const TAKE: &str = "SELECT FROM jobs WHERE id = 1 FOR UPDATE NOWAIT";
    whole_and_split(async |fleet| {
        let mut holder = connect(&fleet, 3, "CREATE TABLE steps (job int REFERENCES jobs)").await;
        holder.run_script("BEGIN; INSERT INTO steps VALUES (2); TABLE jobs").await.unwrap();
        assert!(is_free(&fleet, TAKE).await);
        holder.run_script("INSERT INTO steps VALUES (1)").await.unwrap();
        assert!(!is_free(&fleet, TAKE).await);
        assert!(is_free(&fleet, &TAKE.replace("FOR", "FOR NO KEY")).await);
        holder.run_script("ROLLBACK; DROP TABLE steps").await.unwrap();
    });
}

#[test]
fn a_cursor_claims_only_the_rows_that_it_has_fetched() {
    whole_and_split(async |fleet| {
        let stories = [
            ("FOR UPDATE", "FETCH c", 19),
            ("FOR SHARE", "FETCH 3 c; MOVE 2 c", 15),
            ("ORDER BY id DESC LIMIT 10 OFFSET 1 FOR UPDATE", "FETCH 2 c", 17),
            ("ORDER BY id LIMIT 3 FOR UPDATE", "FETCH ALL c", 17),
            ("WHERE n = 0 FOR UPDATE", "FETCH 2 c", 18),
            ("ORDER BY n, -id FOR UPDATE", "FETCH 2 c", 18),
            ("ORDER BY id FOR UPDATE", "FETCH c; DELETE FROM jobs WHERE id = 1; FETCH c", 18),
            ("FOR UPDATE SKIP LOCKED", "FETCH c; INSERT INTO jobs VALUES (21); FETCH c", 18),
            ("FOR UPDATE", "FETCH c; SAVEPOINT s; FETCH 5 c; ROLLBACK TO s; FETCH c", 18),
        ];
        for (clauses, fetches, expected) in stories {
            let holding = format!("DECLARE c CURSOR FOR SELECT FROM jobs {clauses}; {fetches}");
            assert_given(&fleet, &[(&holding, expected)]).await;
        }
        let unfinished = "SELECT EXISTS (SELECT FROM (SELECT FROM jobs LIMIT 9 FOR UPDATE) it)";
        assert_given(&fleet, &[(unfinished, 19)]).await;
    });
}

#[test]
fn a_cursor_on_the_catalog_claims_only_what_it_fetches_after_ddl() {
    const DECLARE: &str = "DECLARE c CURSOR FOR SELECT FROM jobs WHERE EXISTS (TABLE pg_class) FOR UPDATE SKIP LOCKED";
    const UNDONE: &str = "CREATE TABLE other (); ROLLBACK TO s";
    whole_and_split(async |fleet| {
        let stories = [
            (format!("{DECLARE}; SAVEPOINT s; {UNDONE}; FETCH ALL c"), 0),
            (format!("SAVEPOINT r; {DECLARE}; RELEASE r; SAVEPOINT s; {UNDONE}; FETCH ALL c"), 0),
            (format!("SAVEPOINT s; {DECLARE}; SAVEPOINT t; {UNDONE}"), 20),
            (format!("{DECLARE}; FETCH c; CREATE TABLE other (); FETCH c"), 18),
        ];
        for (holding, expected) in stories {
            assert_given(&fleet, &[(&holding, expected)]).await;
        }
    });
}

#[test]
fn skip_locked_gives_the_rows_of_a_span_that_was_undone() {
    whole_and_split(async |fleet| {
        let lock = |first: i32, last: i32| {
            format!(
                "SELECT FROM generate_series({first}, {last}) it,
                LATERAL (SELECT FROM jobs WHERE id >= it AND id < it + 1 FOR UPDATE) one;"
            )
        };
        // A span has neither the first 512 locks nor those after the 8,192nd, so the jobs must also come between.
        for first in [2, 4500] {
            let locks = lock(first, 9000) + &lock(2, first - 1);
            let holding =
                format!("DELETE FROM jobs WHERE id = 1; SAVEPOINT s; {locks} ROLLBACK TO s");
            assert_given(&fleet, &[(&holding, 19)]).await;
        }
    });
}

/// With `random()`, it is not read to its end before the writes. As in PostgreSQL, one that locks leaves out the rows that they change.
#[test]
fn a_cursor_that_reads_on_after_a_write_shows_the_rows_as_they_were() {
    const WRITES: &str = "UPDATE jobs SET n = n + 1, state = NULL WHERE id % 2 = 0;
        UPDATE jobs SET n = -n, is_due = true WHERE id % 3 = 0; DELETE FROM jobs WHERE id % 4 = 0;
        SAVEPOINT s; DELETE FROM jobs WHERE id > 10; ROLLBACK TO s;
        INSERT INTO jobs VALUES (8, 'new', true, 3), (0, 'new', true, 0), (30, 'new', true, 30);
        UPDATE jobs SET id = id + 100 WHERE id % 5 = 0";
    whole_and_split(async |fleet| {
        let setup = "UPDATE jobs SET n = id; CREATE INDEX ON jobs (n)";
        let mut session = connect(&fleet, 3, setup).await;
        let queries = [
            "SELECT id, n FROM jobs WHERE random() < 1 AND state = 'held' ORDER BY id",
            "SELECT id, n FROM jobs WHERE NOT is_due ORDER BY id DESC FOR UPDATE",
            "SELECT id, n FROM jobs WHERE n BETWEEN 2 AND 16 ORDER BY n FOR UPDATE SKIP LOCKED",
            "SELECT id, n FROM jobs WHERE id IN (0, 1, 4, 5, 6, 8, 105) ORDER BY id FOR SHARE",
            "SELECT id, (SELECT sum(n) FROM jobs other WHERE other.id <= jobs.id)
             FROM jobs WHERE random() < 1 ORDER BY id",
        ];
        for (query, first) in queries.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
            let mut expected = session.query(query, false).await.unwrap();
            if query.contains(" FOR ") {
                let kept = format!("SELECT * FROM ({query}) it WHERE gcd(id, 30) = 1");
                let kept = session.query(&kept, false).await.unwrap();
                let unfetched = expected.split_off(first);
                expected.extend(unfetched.into_iter().filter(|row| kept.contains(row)));
            }
            session.run_script(&format!("BEGIN; DECLARE c CURSOR FOR {query}")).await.unwrap();
            let mut rows = Vec::new();
            for _ in 0..first {
                rows.extend(session.query("FETCH c", false).await.unwrap());
            }
            session.run_script(WRITES).await.unwrap();
            // One that locks rows would leave out those that are deleted.
            let delete = format!("DELETE FROM jobs WHERE {}", !query.contains(" FOR "));
            for fetch in ["FETCH c", "FETCH 3 c", &delete, "REINDEX TABLE jobs", "FETCH ALL c"] {
                rows.extend(session.query(fetch, false).await.unwrap());
            }
            assert_eq!(rows, expected, "{query}");
            session.run_script("COMMIT; DELETE FROM jobs").await.unwrap();
            session.run_script(&format!("{RESET}; UPDATE jobs SET n = id")).await.unwrap();
        }
    });
}

#[test]
fn a_cursor_has_its_effects_as_it_is_fetched_after_a_write() {
    whole_and_split(async |fleet| {
        let mut session = connect(&fleet, 3, "CREATE SEQUENCE turn").await;
        let stories = [
            (
                "id FROM jobs WHERE pg_try_advisory_lock(id)",
                "count(*) FROM pg_locks WHERE locktype = 'advisory'",
            ),
            (
                "setval('turn', (SELECT max(id) FROM jobs other WHERE other.id <= jobs.id)) FROM jobs",
                "last_value FROM turn",
            ),
            ("set_config('app.job', id::text, true) FROM jobs", "current_setting('app.job')::int8"),
        ];
        let three = session.query("SELECT 3::int8", false).await;
        for (query, effect) in stories {
            let script = format!(
                "BEGIN; DECLARE c CURSOR FOR SELECT {query} ORDER BY id; DELETE FROM jobs; MOVE 3 c"
            );
            session.run_script(&script).await.unwrap();
            assert_eq!(session.query(&format!("SELECT {effect}"), false).await, three, "{query}");
            session
                .run_script("MOVE ALL c; ROLLBACK; SELECT pg_advisory_unlock_all()")
                .await
                .unwrap();
        }
        session.run_script("DROP SEQUENCE turn").await.unwrap();
    });
}

#[test]
fn a_read_only_transaction_takes_an_idempotency_key_only_before_its_first_query() {
    whole_and_split(async |fleet| {
        const KEY: &str = "SET LOCAL rookery.idempotency_key = 'report'";
        let mut session = connect(&fleet, 3, "BEGIN READ ONLY; TABLE jobs").await;
        assert_eq!(session.state_after(KEY).await, "25006");
        let script = format!("ROLLBACK; BEGIN READ ONLY; {KEY}; TABLE jobs; COMMIT");
        assert_eq!(session.run_script(&script).await, Ok(()));
        assert_eq!(session.state_after(&script).await, "RK001");
        session.run_script("ROLLBACK").await.unwrap();
    });
}

#[test]
fn skip_locked_tells_a_read_from_a_claim_in_a_table_of_any_width() {
    once((Workload::Sql, 0), async |fleet| {
        let columns = Vec::from_iter((0..130).map(|n| format!("c{n} int"))).join(", ");
        let wide = format!("CREATE TABLE wide (id int PRIMARY KEY, {columns})");
        let mut worker = connect(&fleet, 3, &wide).await;
        worker.run_script("INSERT INTO wide VALUES (1), (2), (3)").await.unwrap();
        let holding = "BEGIN; SELECT FROM wide WHERE id = 1 FOR SHARE; SELECT * FROM wide";
        let mut holder = connect(&fleet, 3, holding).await;
        assert_eq!(given(&fleet, &mut worker, "wide").await, Some(2));
        holder.run_script("DROP TABLE wide; COMMIT").await.unwrap();
    });
}

/// Each of two runs `first` and then `second`, with its own row for `<a>` and the other's for `<b>`. Returns the one error.
async fn deadlock(fleet: &Arc<Fleet>, first: &str, second: &str) -> String {
    connect(fleet, 3, RESET).await;
    let with = |sql: &str, own: &str, other: &str| sql.replace("<a>", own).replace("<b>", other);
    let mut one = connect(fleet, 3, &format!("BEGIN; {}", with(first, "1", "2"))).await;
    let mut two = connect(fleet, 3, &format!("BEGIN; {}", with(first, "2", "1"))).await;
    let end = async |session: &mut SqlSession, sql: String| {
        let outcome = session.run_script(&sql).await;
        session.run_script("ROLLBACK").await.unwrap();
        outcome
    };
    match join(end(&mut one, with(second, "1", "2")), end(&mut two, with(second, "2", "1"))).await {
        (Err(Failure::Refused(why)), Ok(())) | (Ok(()), Err(Failure::Refused(why))) => why,
        outcomes => panic!("{first}; {second}: {outcomes:?}"),
    }
}

#[test]
fn only_a_deadlock_that_postgresql_has_too_is_called_one() {
    const OWN: &str = "UPDATE jobs SET n = 1 WHERE id = <a>";
    const OTHER: &str = "UPDATE jobs SET n = 1 WHERE id = <b>";
    const ADD: &str = "INSERT INTO jobs VALUES (10<a>)";
    whole_and_split(async |fleet| {
        let stories = [
            (OWN, OTHER, true),
            ("SELECT FROM jobs WHERE id = <a> FOR UPDATE", "DELETE FROM jobs WHERE id = <b>", true),
            ("UPDATE jobs SET n = 1 WHERE id = <a> AND NOT is_due", OTHER, true),
            (
                "SAVEPOINT s; UPDATE jobs SET n = 1 WHERE id = <a>; RELEASE s; SAVEPOINT t; ROLLBACK TO t",
                OTHER,
                true,
            ),
            (ADD, "INSERT INTO jobs VALUES (10<b>)", true),
            (ADD, "DELETE FROM jobs WHERE id = 10<b>", false),
            (ADD, "DELETE FROM jobs WHERE n = <a>", false),
            (OWN, "UPDATE jobs SET n = 1 WHERE id = <b> AND is_due", false),
            (
                "UPDATE jobs SET n = 1 WHERE id = -<a>",
                "UPDATE jobs SET n = 1 WHERE id = -<b>",
                false,
            ),
            (
                "DELETE FROM jobs WHERE id / 10 = 99 AND id BETWEEN <a>00 AND <a>99",
                "INSERT INTO jobs VALUES (<b>50)",
                false,
            ),
            (
                "INSERT INTO jobs VALUES (<a>) ON CONFLICT DO NOTHING",
                "INSERT INTO jobs VALUES (<b>) ON CONFLICT DO NOTHING",
                false,
            ),
            ("SAVEPOINT s; UPDATE jobs SET n = 1 WHERE id = <a>; ROLLBACK TO s", OTHER, false),
            (
                "SAVEPOINT s; SELECT FROM jobs WHERE id = <a> FOR UPDATE; ROLLBACK TO s",
                OTHER,
                false,
            ),
        ];
        for (first, second, is_postgresqls) in stories {
            let why = deadlock(&fleet, first, second).await;
            assert_eq!(why == "deadlock detected", is_postgresqls, "{first}; {second}: {why}");
        }
    });
}

#[test]
fn a_deadlock_that_is_retried_from_a_savepoint_does_not_come_back_for_ever() {
    whole_and_split(async |fleet| {
        let work = async |own: u8, other: u8| {
            let update = |id| format!("UPDATE jobs SET n = 1 WHERE id = {id}");
            let begin = format!("BEGIN; SAVEPOINT block; {}", update(own));
            let mut session = connect(&fleet, 3, &begin).await;
            fleet.outside.sleep(MOMENT).await;
            let (mut block, mut deadlocks) = (update(other), 0);
            while session.query(&block, false).await
                == Err(Failure::Refused("deadlock detected".into()))
            {
                deadlocks += 1;
                assert_eq!(deadlocks, 1);
                block = format!("ROLLBACK TO block; {}; {}", update(own), update(other));
            }
            session.run_script("ROLLBACK").await.unwrap();
            deadlocks
        };
        let (one, two) = join(work(1, 2), work(2, 1)).await;
        assert_eq!(one + two, 1);
    });
}

/// The block has also queried its row. That lock on a range is all that is left after a rollback.
#[test]
fn a_deadlock_does_not_come_back_for_ever_through_a_row_that_is_claimed_again() {
    const ONE: &str = "UPDATE jobs SET n = 1 WHERE id = 1";
    const TWO: &str = "UPDATE jobs SET n = 1 WHERE id = 2";
    once((Workload::Sql, 0), async |fleet| {
        connect(&fleet, 3, JOBS).await;
        let mut other = connect(&fleet, 3, &format!("BEGIN; {TWO}")).await;
        let begin = format!("BEGIN; SAVEPOINT block; {ONE}; SELECT * FROM jobs WHERE id < 2");
        let mut nested = connect(&fleet, 3, &begin).await;
        let retry = async {
            fleet.outside.sleep(MOMENT).await;
            assert_eq!(nested.state_after(TWO).await, "40P01");
            let again = format!("ROLLBACK TO block; {ONE}; {TWO}");
            assert_eq!(nested.state_after(&again).await, "40001");
            nested.run_script("ROLLBACK").await.unwrap();
        };
        assert_eq!(join(other.run_script(ONE), retry).await.0, Ok(()));
        other.run_script("DROP TABLE jobs; COMMIT").await.unwrap();
    });
}

/// A commit across partitions is answered once it is prepared, and keeps its locks until its decision
/// is on the disks. Here they stall in between.
#[test]
fn nowait_does_not_fail_for_a_commit_that_has_been_answered() {
    const STALL: Duration = Duration::from_secs(2);
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, JOBS).await;
        split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
        let processes = Vec::from_iter(fleet.machines().map(|it| fleet.node(it).unwrap().process));
        for query in [
            "SELECT FROM jobs FOR KEY SHARE NOWAIT",
            "SELECT FROM jobs WHERE id IN (1, 2, 3, 4, 5, 6) FOR UPDATE NOWAIT",
            "BEGIN; LOCK jobs IN SHARE MODE NOWAIT; COMMIT",
        ] {
            processes.iter().for_each(|it| it.set_job_time_max(SLOW_JOB_MAX));
            session.run_script(RESET).await.unwrap();
            processes.iter().for_each(|it| it.set_jobs_held(true));
            let resume = async {
                fleet.outside.sleep(STALL).await;
                processes.iter().for_each(|it| it.set_job_time_max(Process::JOB_TIME_USUAL));
                processes.iter().for_each(|it| it.set_jobs_held(false));
            };
            assert_eq!(join(session.run_script(query), resume).await.0, Ok(()), "{query}");
            fleet.outside.sleep(STALL).await;
        }
        session.run_script("DROP TABLE jobs").await.unwrap();
    });
}

#[test]
fn the_lock_of_a_commit_that_has_been_answered_excuses_no_phantom() {
    once((Workload::Sql, 0), async |fleet| {
        let mut producer = connect(&fleet, 3, JOBS).await;
        let mut worker = connect(&fleet, 3, "SELECT").await;
        split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
        let processes = Vec::from_iter(fleet.machines().map(|it| fleet.node(it).unwrap().process));
        processes.iter().for_each(|it| it.set_job_time_max(SLOW_JOB_MAX));
        for id in 1..=6 {
            let defer = "UPDATE jobs SET is_due = false WHERE id IN (1, 2, 3, 4, 5, 6)";
            worker.run_script(defer).await.unwrap();
            worker.run_script(&format!("BEGIN; {}", search("held"))).await.unwrap();
            let make_due = format!("UPDATE jobs SET is_due = true WHERE id = {id}");
            producer.run_script(&make_due).await.unwrap();
            let close = "UPDATE jobs SET n = 1 WHERE id = 20; COMMIT";
            assert!(is_phantom(&worker.run_script(close).await), "{id}");
            worker.run_script("ROLLBACK").await.unwrap();
        }
        processes.iter().for_each(|it| it.set_job_time_max(Process::JOB_TIME_USUAL));
        worker.run_script("DROP TABLE jobs").await.unwrap();
    });
}
