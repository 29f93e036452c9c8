//! Sequences are outside transactions, so an old transaction must not find them as they once were.

use crate::harness::{Cluster, connect, eventually, sql};
use crate::wire::Wire;

const DRAWN_FROM: &str = "CREATE TABLE item (id serial, shelf int);
    INSERT INTO item (shelf) SELECT 1 FROM generate_series(1, 5000)";

#[test]
fn a_reader_that_outlasts_its_leader_draws_nothing_there() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, DRAWN_FROM);
    let mut reader = connect(&url).unwrap();
    reader.batch_execute("BEGIN; SELECT count(*) FROM item").unwrap();
    let home = cluster.show("shop")["partitions"][0]["id"].take();
    let heir = (cluster.leader("shop") + 1) % 3;
    sql(&url, "SELECT nextval('item_id_seq')");
    cluster.run(&format!("db move shop --partition {home} --to {heir} --wait"));
    eventually("the new leader", || (cluster.leader("shop") == heir).then_some(()));
    sql(&url, "SELECT setval('item_id_seq', 1000000)");
    match reader.query_one("SELECT nextval('item_id_seq')", &[]) {
        Ok(row) => assert_eq!(row.get::<_, i64>(0), 1_000_001),
        Err(error) => assert_eq!(error.code().unwrap().code(), "40001"),
    }
}

/// ALTER SEQUENCE replaces the counter, and a snapshot still names the old one.
#[test]
fn a_reader_that_gave_way_to_a_change_of_a_sequence_repeats_no_value() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        sql(&url, DRAWN_FROM);
        let mut reader = connect(&url).unwrap();
        reader.batch_execute("BEGIN; SELECT last_value FROM item_id_seq").unwrap();
        sql(&url, "ALTER SEQUENCE item_id_seq MAXVALUE 1000000");
        assert_eq!(sql(&url, "SELECT nextval('item_id_seq')"), "5001");
        let refusal = reader.query_one("SELECT nextval('item_id_seq')", &[]).unwrap_err();
        assert_eq!(refusal.code().unwrap().code(), "40001");
    }
}

/// As for a dump, which would otherwise restore its rows beside a sequence that starts again.
#[test]
fn a_snapshot_finds_a_sequence_that_has_since_been_restarted_no_further_back_than_its_rows() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        sql(&url, "CREATE TABLE item (id serial); INSERT INTO item VALUES (7)");
        sql(&url, "SELECT setval('item_id_seq', 7)");
        let mut reader = connect(&url).unwrap();
        reader.batch_execute("BEGIN READ ONLY; SELECT count(*) FROM item").unwrap();
        sql(&url, "TRUNCATE item RESTART IDENTITY");
        let row = reader.query_one("SELECT last_value FROM item_id_seq", &[]).unwrap();
        assert_eq!(row.get::<_, i64>(0), 7);
    }
}

#[test]
fn setval_is_not_sent_again_after_a_failover_even_if_a_view_hides_it() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let leader = cluster.leader("shop");
    let far = cluster.url_at(&url, (leader + 1) % 3);
    sql(&far, "CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE VIEW v AS SELECT setval('b', 100)");
    let statements =
        ["SELECT setval('a', 100); SELECT pg_sleep(60)", "TABLE v; SELECT pg_sleep(60)"];
    let setters = statements.map(|statement| {
        let mut wire = Wire::open(&far);
        wire.say(&[&format!("query {statement}")]);
        wire
    });
    let values = "SELECT last_value FROM a UNION ALL SELECT last_value FROM b";
    eventually("both calls", || (sql(&far, values) == "100\n100").then_some(()));
    cluster.kill(leader);
    for mut setter in setters {
        let heard = setter.hear();
        assert!(heard.ends_with("ERROR 40001 | ready I"), "{heard}");
    }
}
