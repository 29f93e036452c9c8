//! Clients that override the default of a source which has been made read-only.

use super::sources::{failure, start, switch_and_fail};
use super::{DROP_GUARDS, REOPEN, follow_once};
use crate::harness::{connect, eventually, sql, try_sql};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE VIEW v AS TABLE t;
    CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE sub PARTITION OF p DEFAULT;
    CREATE TABLE plain (n int); REVOKE TRIGGER ON plain FROM tenant; CREATE SEQUENCE s";
const WRITES: [&str; 10] = [
    "INSERT INTO t VALUES (2)",
    "UPDATE v SET id = id + 10",
    "DELETE FROM t",
    "TRUNCATE t",
    "MERGE INTO t USING (SELECT 3 AS n) it ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n)",
    "WITH gone AS (DELETE FROM t RETURNING id) TABLE gone",
    "INSERT INTO p VALUES (1)",
    "INSERT INTO sub VALUES (2)",
    "TRUNCATE p",
    "INSERT INTO plain VALUES (1)",
];
const GUARDS: &str =
    "SELECT (SELECT count(*) FROM pg_trigger) + (SELECT count(*) FROM pg_event_trigger)
    + (SELECT count(*) FROM pg_namespace WHERE nspname ~ 'rookery')";

/// The SQLSTATE, if it is refused.
fn write(url: &str, statement: &str) -> Option<String> {
    let error = try_sql(url, &format!("BEGIN READ WRITE; {statement}; COMMIT")).err()?;
    Some(error.code().unwrap().code().into())
}

#[test]
fn no_client_writes_a_row_at_the_source_until_it_is_reopened() {
    let (cluster, postgres, old, import) = start(SCHEMA);
    let (root, import) = (postgres.url("postgres", "old"), import + " --without plain --finish");
    let new = cluster.run(&import);
    for statement in WRITES {
        let as_replica = format!("SET session_replication_role = replica; {statement}");
        for refusal in [write(&old, statement), write(&root, &as_replica)] {
            assert_eq!(refusal.as_deref(), Some("25006"), "{statement}");
        }
    }
    assert_eq!(sql(&old, "TABLE t; SELECT has_table_privilege('plain', 'TRIGGER')"), "1\nf");
    assert_eq!(sql(&new, GUARDS), "0");

    sql(&old, REOPEN);
    WRITES.into_iter().for_each(|it| drop(sql(&old, it)));
    sql(&old, "CREATE TABLE later (n int)");
    let again = cluster.run(&import.replace("shop", "again"));
    assert_eq!((&*sql(&again, "TABLE plain"), &*sql(&again, GUARDS)), ("1", "0"));
    assert_eq!(write(&old, "INSERT INTO later VALUES (1)").as_deref(), Some("25006"));
    sql(&old, &format!("{REOPEN}; {DROP_GUARDS}"));
    assert_eq!(sql(&old, GUARDS), "0");
}

#[test]
fn an_import_by_a_superuser_guards_the_schema_too() {
    let (cluster, postgres, old, _) = start(SCHEMA);
    let root = postgres.url("postgres", "old");
    cluster.run(&format!("db import shop --from {root} --without plain --finish"));
    for url in [&old, &root] {
        for statement in ["CREATE TABLE u AS TABLE t", "ALTER TABLE t DISABLE TRIGGER USER"] {
            assert_eq!(write(url, statement).as_deref(), Some("25006"), "{statement}");
        }
    }
    sql(&old, &format!("{REOPEN}; CREATE TABLE u AS TABLE t"));
}

#[test]
fn all_that_a_client_which_keeps_coming_back_has_committed_is_imported() {
    let (cluster, _postgres, old, import) = start("CREATE TABLE t (id int)");
    follow_once(&cluster, &import);
    let (new, confirmed) = std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            let mut confirmed = 0;
            eventually("a refusal", || {
                let insert =
                    "BEGIN READ WRITE; INSERT INTO t VALUES (1); SELECT pg_sleep(0.05); COMMIT";
                let outcome = connect(&old).and_then(|mut it| it.batch_execute(insert));
                confirmed += usize::from(outcome.is_ok());
                (outcome.err()?.code()?.code() == "25006").then_some(confirmed)
            })
        });
        (cluster.run(&format!("{import} --finish")), client.join().unwrap())
    });
    let [ours, theirs] = [&new, &old].map(|it| sql(it, "SELECT count(*) FROM t"));
    assert!(ours == theirs && ours.parse::<usize>().unwrap() >= confirmed);
}

#[test]
fn a_switch_that_fails_takes_its_guards_away_and_leaves_those_of_an_earlier_import() {
    let (cluster, _postgres, old, import) = start("CREATE TABLE t (id int)");
    let fail = |import: &str| {
        follow_once(&cluster, import);
        assert_eq!(write(&old, "SELECT lo_create(7)"), None);
        cluster.refuses(&format!("{import} --finish"), "large objects");
        assert_eq!(write(&old, "SELECT lo_unlink(7)"), None);
        write(&old, "INSERT INTO t VALUES (1)")
    };
    sql(&old, "ALTER DATABASE old SET default_transaction_read_only = on");
    assert_eq!((fail(&import), &*sql(&old, GUARDS)), (None, "0"));
    cluster.run(&format!("{import} --finish"));
    assert_eq!(fail(&import.replace("shop", "again")).as_deref(), Some("25006"));
}

#[test]
fn the_last_comparison_finds_what_no_guard_refuses() {
    let (cluster, postgres, old, import) = start("CREATE SEQUENCE s");
    switch_and_fail(&cluster, &postgres, &import);
    for (change, said) in [
        ("SELECT nextval('s')", "sequences public.s have moved"),
        ("CREATE VIEW v AS SELECT 1", "schema differs"),
    ] {
        assert_eq!(write(&old, change), None);
        assert!(failure(&cluster, &format!("{import} --finish")).contains(said));
    }
}
