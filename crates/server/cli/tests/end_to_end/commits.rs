//! Each way to commit, against each reason for which a leader leaves a commit to a later step.

use std::thread::{scope, sleep};
use std::time::Duration;

use crate::harness::{Cluster, connect, eventually, open_write, sql};
use crate::wire::Wire;

/// What a deferred trigger does for the row with id 1.
const REASONS: [(&str, &str); 7] = [
    ("none", "NULL"),
    ("notices", "FOR i IN 1..100 LOOP RAISE NOTICE 'row % is in order', i; END LOOP"),
    ("unheard_notice", "RAISE DEBUG '%', repeat('x', 5000)"),
    ("setting", "PERFORM set_config('app.note', repeat('x', 5000), false)"),
    ("lock", "PERFORM pg_advisory_lock(pg_backend_pid())"),
    ("time", "PERFORM pg_sleep(1.1)"),
    ("notification", "RAISE LOG '%', repeat('x', 5000); NOTIFY news"),
];

/// Each inserts two rows. After a `wait`, the client hears all answers up to the one that it names.
const WAYS: [&str; 17] = [
    "query $INSERT",
    "query $INSERT RETURNING repeat('x', 600000)",
    "query SELECT 1; $INSERT",
    "query $INSERT; SET application_name = last",
    "query SELECT put()",
    "query DO 'BEGIN $INSERT; END'",
    "query PREPARE p AS $INSERT / wait ready / query EXECUTE p",
    "query BEGIN; $INSERT; COMMIT",
    "query BEGIN; $INSERT / wait ready / query COMMIT",
    "query BEGIN; SAVEPOINT s; $INSERT / wait ready / query COMMIT AND CHAIN / wait ready / query ROLLBACK",
    "parse - $INSERT / $RUN / sync",
    "parse - $INSERT / $RUN / flush / wait INSERT / sync",
    "parse - $INSERT RETURNING id / bind - - / execute - 1 / sync",
    "parse - $INSERT / $RUN / parse - SELECT 1 / $RUN / sync",
    "parse - BEGIN / $RUN / parse - $INSERT / $RUN / parse - COMMIT / $RUN / sync",
    r"query COPY t FROM STDIN / copy-data 1\n2\n / copy-done",
    r"parse - COPY t FROM STDIN / $RUN / sync / copy-data 1\n2\n / copy-done / sync",
];
const INSERT: &str = "INSERT INTO t VALUES (1), (2)";

fn commit(url: &str, schema: &str, way: &str) {
    let mut wire = Wire::open_with(url, &["search_path", schema]).unwrap();
    let way = way.replace("$INSERT", INSERT).replace("$RUN", "bind - - / execute -");
    let mut unsent = Vec::new();
    for line in way.split(" / ").chain(["wait ready"]) {
        let Some(awaited) = line.strip_prefix("wait ") else {
            unsent.push(line);
            continue;
        };
        wire.say(&std::mem::take(&mut unsent));
        let answers = std::iter::repeat_with(|| wire.hear_one());
        for heard in answers.take_while(|it| !it.starts_with(awaited)) {
            assert!(!heard.starts_with("ERROR") && heard != "closed", "{schema}: {way}: {heard}");
        }
    }
    let taken =
        format!("WITH gone AS (DELETE FROM {schema}.t RETURNING 1) SELECT count(*) FROM gone");
    assert_eq!(sql(url, &taken), "2", "{schema}: {way}");
}

fn await_no_locks(url: &str) {
    let others = "SELECT count(*) FROM pg_locks WHERE pid IS DISTINCT FROM pg_backend_pid()";
    eventually("the end of all locks", || (sql(url, others) == "0").then_some(()));
}

#[test]
fn what_is_acknowledged_is_committed_however_it_was_asked_for_and_put_off() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let urls = [cluster.create("whole"), cluster.create_split("split")];
    let cases = || urls.iter().flat_map(|url| REASONS.map(|reason| (url, reason)));
    for (url, (schema, action)) in cases() {
        sql(
            url,
            &format!(
                "CREATE SCHEMA by_{schema}; SET search_path = by_{schema}; CREATE TABLE t (id int PRIMARY KEY);
                 CREATE FUNCTION put() RETURNS void LANGUAGE sql AS '{INSERT}';
                 CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {action}; RETURN NULL; END$$;
                 CREATE CONSTRAINT TRIGGER act AFTER INSERT ON t INITIALLY DEFERRED
                     FOR EACH ROW WHEN (new.id = 1) EXECUTE FUNCTION act()"
            ),
        );
    }
    scope(|scope| {
        for (url, (schema, _)) in cases() {
            scope.spawn(move || WAYS.map(|way| commit(url, &format!("by_{schema}"), way)));
        }
    });
    urls.iter().for_each(|url| await_no_locks(url));
}

#[test]
fn a_session_that_is_slow_to_drop_its_temporary_tables_leaves_no_lock() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int)");
    let mut leaver = Wire::open(&url);
    leaver.query("CREATE TEMP TABLE scratch (id int)");
    let mut other = open_write(&url, "INSERT INTO t VALUES (1); SELECT count(*) FROM pg_class");
    drop(leaver);
    sleep(Duration::from_secs(2));
    other.batch_execute("COMMIT").unwrap();
    await_no_locks(&url);
    let left = "SELECT count(*) FROM pg_class WHERE relname = 'scratch'";
    eventually("the table's end", || (sql(&url, left) == "0").then_some(()));
    sql(&url, "CREATE TABLE later (id int)");
}

#[test]
fn deferred_triggers_heed_a_cancel_but_not_the_timeout_of_a_statement() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(
        &url,
        "CREATE TABLE t (seconds float);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(new.seconds); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()",
    );
    for node in 0..3 {
        let mut client = connect(&cluster.url_at(&url, node)).unwrap();
        let begin = |seconds| {
            format!("BEGIN; INSERT INTO t VALUES ({seconds}); SET LOCAL statement_timeout = '2s'")
        };
        client.batch_execute(&begin(3)).unwrap();
        client.batch_execute("COMMIT; SELECT").unwrap();

        client.batch_execute(&begin(600)).unwrap();
        let token = client.cancel_token();
        let commit = std::thread::spawn(move || client.batch_execute("COMMIT").unwrap_err());
        std::thread::sleep(std::time::Duration::from_secs(3));
        eventually("the cancel", || {
            token.cancel_query(postgres::NoTls).unwrap();
            commit.is_finished().then_some(())
        });
        let error = commit.join().unwrap();
        assert!(error.as_db_error().unwrap().message().ends_with("user request"), "{error:?}");
    }
    assert_eq!(sql(&url, "SELECT sum(seconds) FROM t"), "9");
}
