//! Transactions that want the same rows: which of them fail, and what their customer is told.

use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Cluster, sql};
use crate::wire::Wire;

const STOCK: &str = "CREATE TABLE stock (id int PRIMARY KEY, n int NOT NULL);
                     INSERT INTO stock SELECT generate_series(1, 6), 0";

/// Each session begins with its first statement, and then both send their second at once.
fn collide(url: &str, scripts: [[&str; 2]; 2]) {
    let sessions = scripts.map(|[first, second]| {
        let mut wire = Wire::open(url);
        assert!(wire.query(&format!("BEGIN; {first}")).ends_with("ready T"));
        (wire, second)
    });
    thread::scope(|scope| {
        for (mut wire, second) in sessions {
            scope.spawn(move || wire.query(&format!("{second}; COMMIT")));
        }
    });
}

#[test]
fn a_customer_is_shown_the_cause_of_each_abort_and_the_statements_on_both_sides() {
    let cluster = Cluster::start();
    let url = cluster.run("db create shop --size 1GB --tps 100 --customer ann");
    sql(&url, STOCK);
    let [one, two] = [1, 2].map(|id| format!("UPDATE stock SET n = n + 77 WHERE id = {id}"));
    collide(&url, [[&one, &two], [&two, &one]]);
    let read = "DELETE FROM stock WHERE id = 0; SELECT n FROM stock WHERE id = 3";
    let other_read = "DELETE FROM stock WHERE id = 9; SELECT n FROM stock WHERE id = 3";
    let write = "UPDATE stock SET n = 77 WHERE id = 3";
    collide(&url, [[read, write], [other_read, write]]);

    let mut reader = Wire::open(&cluster.url_at(&url, (cluster.leader("shop") + 1) % 3));
    reader.query("BEGIN; SELECT * FROM stock WHERE id = 4");
    sql(&url, "DELETE FROM stock WHERE id = 4");
    assert_eq!(reader.query("INSERT INTO stock VALUES (77, 77)"), "ERROR 40001 | ready E");
    reader.query("ROLLBACK; BEGIN; INSERT INTO stock VALUES (77, 77)");

    let token = cluster.run("token create --customer ann");
    let aborts = || cluster.json(&format!("db explain shop --token {token}"))["aborts"].clone();
    let find = |cause: &str| -> Value {
        let aborts = aborts();
        let it = aborts.as_array().unwrap().iter().find(|it| it["cause"] == cause).expect(cause);
        json!([it["count"], it["statement"], it["other_statement"]])
    };
    let add = "UPDATE stock SET n = n + $1 WHERE id = $2";
    assert_eq!(find("order_deadlock"), json!([1, add, add]));
    let sides = ["UPDATE stock SET n = $1 WHERE id = $2", "SELECT n FROM stock WHERE id = $1"];
    assert_eq!(find("upgrade_deadlock"), json!([1, sides[0], sides[1]]));
    let sides = ["INSERT INTO stock VALUES ($1, $2)", "DELETE FROM stock WHERE id = $1"];
    assert_eq!(find("stale_read"), json!([1, sides[0], sides[1]]));
    assert_eq!(cluster.json("db explain shop")["aborts"], aborts());
    assert!(!cluster.run("db explain shop").contains("77"));
    let stranger = cluster.run("token create --customer eve");
    cluster.refuses(&format!("db explain shop --token {stranger}"), "shop");

    cluster.kill(cluster.leader("shop"));
    assert_eq!(reader.query("COMMIT"), "ERROR 40001 | ready I");
    assert_eq!(find("failover"), json!([1, "COMMIT", null]));
}

/// Each has added a row that the other's count would wait for. One counts without it, and goes first.
#[test]
fn two_that_each_add_a_row_and_then_store_the_count_both_commit() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        sql(&url, "CREATE TABLE board (id int PRIMARY KEY, posts bigint); INSERT INTO board VALUES (1, 0);
                   CREATE TABLE post (id int PRIMARY KEY, board int REFERENCES board)");
        let count =
            "UPDATE board SET posts = (SELECT count(*) FROM post WHERE board = 1) WHERE id = 1";
        let [one, two] = [1, 2].map(|id| format!("INSERT INTO post VALUES ({id}, 1)"));
        collide(&url, [[&one, count], [&two, count]]);
        assert_eq!(
            sql(&url, "SELECT posts || ' of ' || (SELECT count(*) FROM post) FROM board"),
            "2 of 2"
        );
    }
}

#[test]
fn a_writer_that_reads_its_row_back_does_not_abort_the_one_behind_it() {
    let cluster = Cluster::start();
    let url = cluster.run("db create shop --size 1GB --tps 2000");
    sql(&url, &format!("CREATE TABLE log (n int); {STOCK}"));
    let (read, write) =
        ("SELECT n FROM stock WHERE id = 1", "UPDATE stock SET n = n + 1 WHERE id = 1");
    let mut writer = Wire::open(&url);
    writer.query(&format!("BEGIN; {write}"));
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut other = Wire::open(&url);
            for statement in ["BEGIN", "INSERT INTO log VALUES (1)", read, write, "COMMIT"] {
                let answer = other.query(statement);
                assert!(!answer.contains("ERROR"), "{statement}: {answer}");
            }
        });
        thread::sleep(Duration::from_secs(1));
        assert!(writer.query(read).ends_with("ready T"));
        assert!(!writer.query("COMMIT").contains("ERROR"));
    });
}
