//! Unmodified PostgreSQL clients.

use std::io::{Read, Write};
use std::net::IpAddr;
use std::process::Command;

use futures::future::join_all;
use postgres::NoTls;
use postgres::error::SqlState;
use postgres::types::Kind;
use rustix::process::Signal;

use crate::harness::{Cluster, connect, eventually, sql, success};
use crate::wire::Wire;

#[test]
fn pgbench_passes_every_script_in_every_mode_and_the_balances_agree() {
    let cluster = Cluster::start();
    let url = cluster.create("bench");
    let pgbench = |words: &str| success(Command::new("pgbench").args(words.split(' ')).arg(&url));
    pgbench("--initialize --quiet");
    for script in ["tpcb-like", "simple-update", "select-only"] {
        for mode in ["simple", "extended", "prepared"] {
            let report = pgbench(&format!("-n -c 8 -t 10 -b {script} -M {mode}"));
            assert!(report.contains("actually processed: 80/80"), "{report}");
        }
        if script == "tpcb-like" {
            let total = sql(&url, "select sum(delta) from pgbench_history");
            assert_eq!(sql(&url, "select sum(tbalance) from pgbench_tellers"), total);
            assert_eq!(sql(&url, "select sum(bbalance) from pgbench_branches"), total);
        }
    }
    let total = sql(&url, "select sum(abalance) from pgbench_accounts");
    assert_eq!(sql(&url, "select sum(delta), count(*) from pgbench_history"), total + "|480");
}

#[test]
fn psql_connects_over_tls() {
    let cluster = Cluster::start();
    let url = cluster.create("shop") + "?sslmode=require";
    let words = ["-XAt", "-c", r"\conninfo", "-c", "select current_database()"];
    let said = success(Command::new("psql").arg(url).args(words));
    assert!(said.contains("TLSv1.3") && said.ends_with("shop"), "{said}");
}

#[test]
fn a_driver_moves_more_rows_than_fit_a_batch_or_a_receipt() {
    const ROWS: i32 = 20_000;
    let cluster = Cluster::start();
    let mut client = connect(&cluster.create("shop")).unwrap();
    client.batch_execute("create table t (a int primary key, b text)").unwrap();
    let data: String = (0..ROWS).map(|a| format!("{a}\t{a:0>40}\n")).collect();
    let mut copy = client.copy_in("copy t from stdin").unwrap();
    copy.write_all(data.as_bytes()).unwrap();
    assert_eq!(copy.finish().unwrap(), ROWS as u64);
    let mut dump = String::new();
    let mut copy = client.copy_out("copy (select * from t order by a) to stdout").unwrap();
    copy.read_to_string(&mut dump).unwrap();
    drop(copy);
    assert!(dump == data);

    for count in [1, 1000, ROWS] {
        let returned =
            client.query("update t set b = b || 'x' where a < $1 returning b", &[&count]);
        assert_eq!(returned.unwrap().len(), count as usize);
    }
    let lengths = "select sum(length(b) - 40) from t";
    assert_eq!(client.query_one(lengths, &[]).unwrap().get::<_, i64>(0), i64::from(ROWS) + 1001);

    // An error after many rows have been sent.
    let error = client.query("select b, 1 / (a - $1) from t order by a", &[&(ROWS - 1)]);
    assert_eq!(error.unwrap_err().code(), Some(&SqlState::DIVISION_BY_ZERO));

    let mut transaction = client.transaction().unwrap();
    let portal = transaction.bind("select a, b from t order by a", &[]).unwrap();
    assert_eq!(transaction.query_portal(&portal, 15_000).unwrap().len(), 15_000);
    transaction.execute("delete from t", &[]).unwrap();
    let rest = transaction.query_portal(&portal, 0).unwrap();
    assert_eq!((rest.len(), rest[0].get(0)), (5000, 15_000));
}

#[test]
fn a_node_that_is_told_to_stop_lets_transactions_finish() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "create table t (a int)");
    let leader = cluster.leader("shop");
    let near = cluster.url_at(&url, leader);
    let (mut idle, mut busy) = (Wire::open(&near), Wire::open(&near));
    busy.query("begin; insert into t values (1)");

    cluster.signal(leader, Signal::TERM);
    assert_eq!(idle.hear(), "FATAL 57P01 | closed");
    assert_eq!(busy.query("insert into t values (2); commit"), "INSERT 0 1 | COMMIT | ready I");
    assert_eq!(busy.hear(), "FATAL 57P01 | closed");
    eventually("the node's end", || cluster.node(leader)["pid"].is_null().then_some(()));
    assert_eq!(sql(&url, "select count(*) from t"), "2");
}

#[test]
fn the_locks_of_a_dead_gateway_are_freed() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "create table t (a int primary key)");
    let leader = cluster.leader("shop");
    let mut orphan = Wire::open(&cluster.url_at(&url, (leader + 1) % 3));
    assert_eq!(orphan.query("begin; insert into t values (1)"), "BEGIN | INSERT 0 1 | ready T");

    cluster.signal((leader + 1) % 3, Signal::STOP);
    let mut heir = Wire::open(&cluster.url_at(&url, leader));
    assert_eq!(heir.query("insert into t values (1)"), "INSERT 0 1 | ready I");
    cluster.signal((leader + 1) % 3, Signal::CONT);
    assert_eq!(orphan.query("commit"), "ERROR 40001 | ready I");
}

#[test]
fn tokio_postgres_pipelines_statements_and_learns_a_type_from_the_catalog() {
    let cluster = Cluster::start();
    let story = async |url: String| {
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(include_str!("../../../../../tests/clients/shop.sql")).await.unwrap();
        let insert = "INSERT INTO purchase (customer_id, tags, origin) VALUES ($1, $2, $3) RETURNING origin, status";
        let insert = client.prepare(insert).await.unwrap();
        let labels = ["new", "paid", "sent"].map(String::from).into();
        assert_eq!(*insert.columns()[1].type_().kind(), Kind::Enum(labels));

        let buy = async |number: u8| {
            let origin = IpAddr::from([10, 0, 0, number]);
            let row =
                client.query_one(&insert, &[&i64::from(number % 3), &vec!["gift"], &origin]).await;
            row.map(|row| assert_eq!(row.get::<_, IpAddr>(0), origin))
                .map_err(|error| error.code().cloned())
        };
        for (number, outcome) in join_all((0..90).map(buy)).await.into_iter().enumerate() {
            assert_eq!(
                outcome.err().flatten(),
                (number % 3 == 0).then_some(SqlState::FOREIGN_KEY_VIOLATION)
            );
        }
        let count = client
            .query_one("SELECT count(*) FROM purchase WHERE $1 = ANY (tags)", &[&"gift"])
            .await;
        assert_eq!(count.unwrap().get::<_, i64>(0), 60);
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(story(cluster.create("whole")));
    runtime.block_on(story(cluster.create_split("split")));
}
