//! What an operator can do about a customer that asks for too much.

use std::thread;

use postgres::error::SqlState;

use crate::harness::{Cluster, connect, eventually, sql, try_sql};

#[test]
fn a_customer_gets_no_more_than_its_quota_however_many_calls_it_makes_at_once() {
    let cluster = Cluster::start();
    let token = cluster.run("token create --customer eve");
    let eve = |words: &str| format!("{words} --token {token}");
    cluster.refuses(&eve("db create big --size 1GB --tps 20000"), "which is 10000 tps in all");
    cluster.refuses(&eve("quota --tps 20000"), "an operator's");
    cluster.refuses(&eve("quota --customer ann"), "an operator's");

    cluster.run("quota --databases 3");
    cluster.run("quota --customer eve --size 10GB");
    let create = |index| {
        let words = eve(&format!("db create eve{index} --size 2GB --tps 10"));
        cluster.command(&words).output().unwrap().status.success().then_some(index)
    };
    let created: Vec<_> = thread::scope(|scope| {
        let calls = Vec::from_iter((0..12).map(|index| scope.spawn(move || create(index))));
        calls.into_iter().filter_map(|call| call.join().unwrap()).collect()
    });
    assert_eq!(created.len(), 3);
    assert_eq!(cluster.json(&eve("quota"))["used"]["size_bytes"], 6_000_000_000_u64);

    let resize = |size: &str| format!("db resize eve{} --size {size}", created[0]);
    cluster.run(&eve(&resize("6GB")));
    cluster.refuses(&eve(&resize("7GB")), "which is 10.0 GB in all");
    cluster.run(&resize("20GB"));
    cluster.run(&eve(&resize("15GB")));
    cluster.run(&eve(&format!("db drop eve{}", created[0])));
    cluster.run(&eve("db create again --size 1GB --tps 10"));
}

#[test]
fn a_suspended_database_loses_its_sessions_and_their_locks_and_nothing_else() {
    let cluster = Cluster::start();
    let (url, neighbour) = (cluster.create("offender"), cluster.create("neighbour"));
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let mut bystander = connect(&cluster.url_at(&neighbour, 0)).unwrap();
    let mut idle = connect(&cluster.url_at(&url, 0)).unwrap();
    idle.batch_execute("BEGIN; DELETE FROM t").unwrap();
    let mut busy = connect(&cluster.url_at(&url, 1)).unwrap();
    let busy = thread::spawn(move || busy.batch_execute("SELECT pg_sleep(3600)").unwrap_err());

    cluster.run("db suspend offender");
    let ended = busy.join().unwrap();
    assert!(ended.is_closed() || ended.code() == Some(&SqlState::ADMIN_SHUTDOWN), "{ended:?}");
    assert_eq!(cluster.show("offender")["suspended"], true);
    cluster.kill(2);
    cluster.restart(2);
    cluster.await_up(2);
    for index in 0..3 {
        let refusal = connect(&cluster.url_at(&url, index)).err().unwrap();
        assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
    }

    cluster.run("db resume offender");
    let locked = eventually("a commit", || try_sql(&url, "SELECT id FROM t FOR UPDATE").ok());
    assert_eq!(locked, "1");
    assert!(idle.batch_execute("COMMIT").is_err());
    bystander.batch_execute("SELECT 1").unwrap();
}
