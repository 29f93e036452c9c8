//! `rookery db import`, from a real PostgreSQL. `scripts/import-under-load` does it at scale.

mod guards;
mod interrupted;
mod rules;
mod sources;
mod unwritten;

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use crate::catalog::{assert_same, load, script};
use crate::dumps::{ROWS, contents};
use crate::harness::{Cluster, connect, eventually, sql, success, try_sql};
use crate::reference::{Postgres, program};
use crate::splits::Stop;

const BUSY: &str = "
    CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) STORED, large text);
    CREATE TABLE child (id serial PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE \"No key\" (n int, flag bool, doc json);
    CREATE TABLE emptied (n int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.notes VALUES (NEW.id); RETURN NEW; END';
    CREATE TABLE notes (child int PRIMARY KEY);
    CREATE TRIGGER noted AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION note()";
const CHANGES: [&str; 8] = [
    "INSERT INTO visit (day, page) VALUES ('2023-01-01', 'new'); UPDATE visit SET day = day + 300 WHERE page = 'new'; DELETE FROM visit WHERE day > '2027-01-01'",
    "INSERT INTO parent (n, large) SELECT 0, string_agg(md5(random()::text), chr(39) || chr(92) || chr(10)) FROM generate_series(1, 300)",
    "INSERT INTO child (parent) SELECT max(id) FROM parent; UPDATE parent SET n = n + 1 WHERE id % 3 = 0",
    "UPDATE parent SET id = DEFAULT WHERE id = (SELECT min(id) FROM parent); DELETE FROM parent WHERE n > 3",
    "INSERT INTO \"No key\" VALUES (1, true, '{\"a\":  1}'), (1, true, '{\"a\":  1}'), (1, NULL, NULL)",
    "UPDATE \"No key\" SET n = n + 1 WHERE ctid = (SELECT min(ctid) FROM \"No key\")",
    "DELETE FROM \"No key\" WHERE ctid IN (SELECT ctid FROM \"No key\" LIMIT 2); INSERT INTO emptied VALUES (1)",
    "TRUNCATE emptied; INSERT INTO emptied VALUES (2)",
];
const LEFT_BEHIND: &str =
    "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)
    + (SELECT count(*) FROM pg_class WHERE relreplident = 'f')";
/// As docs/importing.md has it.
const REOPEN: &str = "SET default_transaction_read_only = off; COMMIT; ALTER DATABASE old RESET default_transaction_read_only";
const DROP_GUARDS: &str = "DROP SCHEMA rookery_read_only CASCADE";

fn source() -> (Postgres, String) {
    let postgres = Postgres::start_with(&["--wal_level=logical"]);
    let url = postgres.create("old");
    (postgres, url)
}

fn allow_replication(postgres: &Postgres) {
    sql(&postgres.url("postgres", "postgres"), "ALTER ROLE tenant REPLICATION");
}

/// Returns once it has caught up.
fn follow(cluster: &Cluster, import: &str) -> Child {
    let mut importer =
        cluster.command(import).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(importer.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| {
        println!("{line}");
        line.contains("follows it")
    }));
    importer
}

/// Kills it once it has caught up.
fn follow_once(cluster: &Cluster, import: &str) {
    let mut importer = follow(cluster, import);
    importer.kill().and_then(|()| importer.wait()).unwrap();
}

#[test]
fn a_database_is_imported_while_it_changes_and_the_importer_and_a_node_are_killed() {
    let (cluster, (postgres, old)) = (Cluster::start(), source());
    allow_replication(&postgres);
    load(&old, &script("schema.sql"));
    sql(&old, &format!("{ROWS}; {BUSY}"));
    let (import, stop, rounds) =
        (format!("db import shop --from {old}"), AtomicBool::new(false), AtomicUsize::new(0));
    let new = thread::scope(|scope| {
        let _stop = Stop(&stop);
        scope.spawn(|| {
            let mut client = connect(&old).unwrap();
            while !stop.load(SeqCst) && CHANGES.iter().all(|it| client.batch_execute(it).is_ok()) {
                rounds.fetch_add(1, SeqCst);
                thread::sleep(std::time::Duration::from_millis(20 + rounds.load(SeqCst) as u64));
            }
        });
        let await_changes = || {
            let before = rounds.load(SeqCst);
            eventually("changes", || (rounds.load(SeqCst) > before + 5).then_some(()));
        };
        await_changes();
        follow_once(&cluster, &import);
        await_changes();
        let (mut follower, leader) = (follow(&cluster, &import), cluster.leader("shop"));
        cluster.kill(leader);
        await_changes();
        let new = cluster.run(&format!("{import} --finish"));
        follower.kill().and_then(|()| follower.wait()).unwrap();
        new
    });
    // PostgreSQL respells some expressions when it first restores them.
    let respelt = |name: &str, url: &str| {
        let copy = postgres.create(name);
        let archive = cluster.dir.path().join(name);
        success(program("pg_dump").args(["--format=custom", url, "--file"]).arg(&archive));
        success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
        contents(&copy)
    };
    assert_eq!(try_sql(&old, CHANGES[0]).unwrap_err().code().unwrap().code(), "25006");
    sql(&old, &format!("{REOPEN}; {DROP_GUARDS}"));
    assert_same(&respelt("found", &new), &respelt("expected", &old));
    assert_eq!(sql(&old, LEFT_BEHIND), "0");
    assert_eq!(
        try_sql(&new, "INSERT INTO child (parent) VALUES (-1)").unwrap_err().code().unwrap().code(),
        "23503"
    );
}

#[test]
fn an_import_that_cannot_work_says_why_and_leaves_nothing() {
    let (cluster, (postgres, old), plain) = (Cluster::start(), source(), Postgres::start());
    let import = format!("db import shop --from {old}");
    let faults = || {
        let output = cluster.command(&import).output().unwrap();
        assert!(!output.status.success());
        assert_eq!(
            (sql(&old, LEFT_BEHIND), cluster.run("db list --json")),
            ("0".into(), "[]".into())
        );
        String::from_utf8(output.stderr).unwrap()
    };
    cluster.refuses("db import shop --from old.example.com", "looks like postgres://");
    cluster
        .refuses(&format!("db import shop --from {}", plain.create("old")), "wal_level = logical");
    sql(&old, "CREATE TABLE t (n int)");
    assert!(faults().contains("ALTER ROLE ... REPLICATION"));
    allow_replication(&postgres);
    sql(&old, "CREATE UNLOGGED TABLE cache (n int); CREATE TABLE shapes (outline polygon)");
    let said = faults();
    assert!(
        said.contains("table public.cache: it is unlogged")
            && said.contains("table public.shapes: "),
        "{said}"
    );

    sql(&old, "DROP TABLE cache, shapes");
    follow_once(&cluster, &import);
    sql(&old, "CREATE TABLE later (n int)");
    cluster.refuses(&format!("{import} --finish"), "schema has changed");
    cluster.run(&format!("{import} --cancel"));
    sql(&old, "INSERT INTO later VALUES (1)");
    assert_eq!((sql(&old, LEFT_BEHIND), cluster.run("db list --json")), ("0".into(), "[]".into()));
}
