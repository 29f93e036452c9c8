//! Procedures that end their transactions, among the messages around them.

use crate::harness::{Cluster, eventually, sql};
use crate::wire::Wire;

const SCHEMA: &str = "CREATE TABLE steps (id int, step text);
    CREATE PROCEDURE work(id int) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO steps VALUES (id, 'begun'); COMMIT; INSERT INTO steps VALUES (id, 'done'); END $$;
    CREATE PROCEDURE undo() LANGUAGE plpgsql AS $$ BEGIN ROLLBACK; END $$";

fn send(wire: &mut Wire, statements: &[&str], last: &str) {
    let each = |it| [format!("parse - {it}"), "bind - -".into(), "execute -".into()];
    let lines = Vec::from_iter(statements.iter().flat_map(each).chain([last.to_owned()]));
    wire.say(&Vec::from_iter(lines.iter().map(String::as_str)));
}

#[test]
fn a_pipeline_goes_on_after_a_procedure_has_ended_its_transaction() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    let mut wire = Wire::open(&url);
    let many = ["CALL work(0)"; 300];
    for (statements, rows) in [
        (&["CALL work(1)", "SET app.step = 2"][..], "begun|1\ndone|1"),
        (&["CALL work(1)", "CALL undo()", "SHOW app.step"], "begun|1"),
        (&many, "begun|300\ndone|300"),
    ] {
        sql(&url, "TRUNCATE steps");
        send(&mut wire, statements, "sync");
        let heard = wire.hear();
        assert!(!heard.contains("ERROR") && heard.ends_with("ready I"), "{heard}");
        assert_eq!(sql(&url, "SELECT step, count(*) FROM steps GROUP BY 1 ORDER BY 1"), rows);
    }
}

#[test]
fn no_error_invites_a_retry_once_a_procedure_has_committed() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let (url, leader) = (cluster.create("shop"), cluster.leader("shop"));
    let url = cluster.url_at(&url, (leader + 1) % 3);
    sql(&url, SCHEMA);
    let cases = [
        ("CALL work(1)", &[][..], "40003"),
        ("CALL work(2)", &["TABLE steps"], "40003"),
        ("CALL work(3)", &["BEGIN", "COMMIT"], "40003"),
        ("DO $$ BEGIN ROLLBACK; INSERT INTO steps VALUES (4); END $$", &[], "40001"),
    ];
    let mut wires = cases.map(|(call, ..)| {
        let mut wire = Wire::open(&url);
        send(&mut wire, &[call], "flush");
        assert!(["CALL", "DO"].contains(&&*[(); 3].map(|()| wire.hear_one())[2]));
        wire
    });
    cluster.kill(leader);
    assert_eq!(sql(&url, "SELECT id FROM steps ORDER BY 1"), "1\n2\n3");
    for (wire, (call, rest, state)) in wires.iter_mut().zip(cases) {
        send(wire, rest, "sync");
        let heard = wire.hear();
        assert!(heard.ends_with(&format!("ERROR {state} | ready I")), "{call}: {heard}");
    }
}

#[test]
fn a_block_that_fails_after_a_commit_is_in_its_databases_log() {
    let cluster = Cluster::start_with("--nodes 1");
    let mut wire = Wire::open(&cluster.create("shop"));
    let block = "DO $$ BEGIN CREATE TABLE attempts (); COMMIT; RAISE 'late'; END $$";
    assert_eq!(wire.query(block), "ERROR P0001 | ready I");
    eventually("its line", || cluster.run("db log shop --kind ddl").contains("DO").then_some(()));
}

#[test]
fn each_statement_of_a_pipeline_is_read_and_answered_in_the_encoding_of_its_time() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (word text)");
    let mut wire = Wire::open(&url);
    let change = "SELECT set_config('client_encoding', 'LATIN1', false)";
    send(&mut wire, &["SELECT 1", change, "INSERT INTO t VALUES ('é')"], "sync");
    assert!(wire.hear().ends_with("ready I"));
    assert_eq!(sql(&url, "TABLE t"), "Ã©");
    let heard = wire.query("SELECT 1 AS \"я\"; SET client_encoding = UTF8");
    assert!(heard.starts_with(r"columns \xd1\x8f:23"), "{heard}");
}
