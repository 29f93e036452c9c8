//! Replicas that move while their database is in use.

use std::collections::BTreeSet;
use std::thread;

use crate::faults::{rows, shop};
use crate::harness::{Cluster, connect, eventually, open_write, sql};

fn move_command(cluster: &Cluster, name: &str, to: usize) -> String {
    let partition = cluster.json(&format!("db show {name}"))["partitions"][0]["id"].take();
    format!("db move {name} --partition {partition} --to {to}")
}

fn spare_node(cluster: &Cluster, name: &str) -> usize {
    let replicas = cluster.replicas(name);
    (0..).find(|node| !replicas.contains(node)).unwrap()
}

#[test]
fn a_database_visits_every_node_and_keeps_each_write_once() {
    let cluster = Cluster::start_with("--nodes 4");
    let url = shop(&cluster, "shop");
    let last = thread::scope(|scope| {
        let tour = scope.spawn(|| {
            for _ in 0..4 {
                let to = spare_node(&cluster, "shop");
                cluster.run(&(move_command(&cluster, "shop", to) + " --wait"));
                assert_eq!((cluster.leader("shop"), cluster.replicas("shop").len()), (to, 3));
            }
        });
        let ids = (2..).take_while(|_| !tour.is_finished());
        ids.inspect(|id| drop(sql(&url, &format!("INSERT INTO t VALUES ({id})")))).max().unwrap()
    });
    assert_eq!(sql(&url, "SELECT count(*), max(id) FROM t"), format!("{last}|{last}"));
    let shown = cluster.json("db show shop");
    assert_eq!([&shown["moves_running"], &shown["moves_done"]], [0, 4]);
    eventually("old replicas to go", || (cluster.loads().iter().sum::<u64>() == 6).then_some(()));
}

#[test]
fn a_move_that_cannot_work_is_refused_and_one_that_is_interrupted_finishes() {
    let cluster = Cluster::start_with("--nodes 4 --disk fsync=50ms");
    let url = shop(&cluster, "shop");
    let (before, spare) = (cluster.replicas("shop"), spare_node(&cluster, "shop"));
    cluster.refuses("db move nothing --partition 1 --to 0", "no database");
    cluster.refuses("db move shop --partition 999999 --to 0", "no partition");
    cluster.refuses(&move_command(&cluster, "shop", 9), "no node");
    let (to_spare, elsewhere) =
        (move_command(&cluster, "shop", spare), move_command(&cluster, "shop", before[0]));
    cluster.kill(spare);
    cluster.refuses(&to_spare, "is down");
    assert_eq!(cluster.replicas("shop"), before);
    cluster.restart(spare);
    cluster.await_up(spare);

    let _writer = open_write(&cluster.url_at(&url, before[0]), "INSERT INTO t VALUES (2)");
    cluster.run(&to_spare);
    cluster.kill(spare);
    cluster.refuses(&elsewhere, "already moving");
    before.iter().for_each(|&node| cluster.kill(node));
    cluster.run("local up");
    eventually("the move", || (cluster.show("shop")["moves_done"] == 1).then_some(()));
    assert!(cluster.replicas("shop").contains(&spare));
    assert_eq!(rows(&url), "1");
}

#[test]
fn readers_keep_their_view_and_a_slow_writer_its_locks_while_their_replicas_leave() {
    let cluster = Cluster::start_with("--nodes 4");
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT 1 AS n FROM generate_series(1, 10)");
    let sum = |client: &mut postgres::Client| -> i64 {
        client.query_one("SELECT sum(n) FROM t", &[]).unwrap().get(0)
    };
    for (partitions, before) in [(1, 10), (3, 20)] {
        cluster.run(&format!("db split shop --partitions {partitions} --by hash --wait"));
        let mut readers = ["BEGIN", "BEGIN READ ONLY"].map(|begin| {
            let mut reader = connect(&url).unwrap();
            reader.batch_execute(begin).unwrap();
            assert_eq!(sum(&mut reader), before);
            reader
        });
        let (leader, mut writer) = (cluster.leader("shop"), connect(&url).unwrap());
        writer.batch_execute("BEGIN; UPDATE t SET n = n + 1").unwrap();
        cluster.run(&format!("fleet drain {leader} --no-wait"));
        writer.batch_execute("SELECT pg_sleep(1.5); COMMIT").unwrap();
        cluster.run(&format!("fleet drain {leader}"));
        for reader in &mut readers {
            assert_eq!(sum(reader), before);
            reader.batch_execute("COMMIT").unwrap();
            assert_eq!(sum(reader), before + 10);
        }
        cluster.run(&format!("fleet drain {leader} --undo"));
    }
}

#[test]
fn a_reader_outlives_leaders_that_leave_and_come_back() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.url_at(&cluster.create("shop"), 2);
    sql(&url, "CREATE TABLE t AS SELECT 1 AS n FROM generate_series(1, 100)");
    let count = |client: &mut postgres::Client| -> i64 {
        client.query_one("SELECT count(n) FROM t", &[]).unwrap().get(0)
    };
    let reader = || {
        let mut reader = connect(&url).unwrap();
        reader.batch_execute("BEGIN READ ONLY").unwrap();
        assert_eq!(count(&mut reader), 100);
        reader
    };
    let lead_from = |node: usize| {
        for partition in cluster.show("shop")["partitions"].as_array().unwrap() {
            cluster
                .run(&format!("db move shop --partition {} --to {node} --wait", partition["id"]));
        }
    };
    for partitions in [1, 2] {
        cluster.run(&format!("db split shop --partitions {partitions} --by hash --wait"));
        lead_from(0);
        let mut first = reader();
        lead_from(1);
        lead_from(0);
        assert_eq!(count(&mut first), 100);
        let mut second = reader();
        lead_from(1);
        second.batch_execute("COMMIT").unwrap();
        // Long enough for the leader that had only the second reader to be dropped.
        thread::sleep(std::time::Duration::from_secs(3));
        assert_eq!(count(&mut first), 100);
    }
}

#[test]
fn a_reader_whose_leader_has_moved_hears_of_sequences_and_outcomes_from_the_present_one() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES");
    let mut reader = connect(&url).unwrap();
    reader.batch_execute("BEGIN READ ONLY; SELECT count(*) FROM t").unwrap();
    cluster.run(&(move_command(&cluster, "shop", (cluster.leader("shop") + 1) % 3) + " --wait"));
    let id =
        sql(&url, "INSERT INTO t SELECT setval('t_id_seq', 77) RETURNING pg_current_xact_id()");
    let question = format!(
        "SELECT concat_ws(' ', last_value, pg_xact_status('{id}'), (SELECT count(*) FROM t)) FROM t_id_seq"
    );
    assert_eq!(reader.query_one(&question, &[]).unwrap().get::<_, &str>(0), "77 committed 1");
}

#[test]
fn orders_for_which_there_is_no_room_are_refused() {
    let cluster = Cluster::start_with("--nodes 4 --disk size=1MB");
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 2000)");
    let (before, spare) = (cluster.replicas("shop"), spare_node(&cluster, "shop"));
    cluster.refuses(&move_command(&cluster, "shop", spare), &format!("no room on node {spare}"));
    cluster.refuses("db split shop --partitions 2 --by hash", "no room");
    eventually("a measurement", || {
        let profile = cluster.json("fleet profile shop");
        (profile["partitions"][0]["stored_bytes"].as_u64() > Some(2_000_000)).then_some(())
    });
    cluster.refuses(&format!("fleet drain {}", before[0]), "no room");
    assert_eq!(cluster.loads().iter().sum::<u64>(), 6);
    // Handing the lead to a node that has a replica needs none.
    cluster.run(&(move_command(&cluster, "shop", before[1]) + " --wait"));
    assert_eq!(cluster.replicas("shop"), before);
}

#[test]
fn a_database_that_is_dropped_mid_move_leaves_nothing_behind() {
    let cluster = Cluster::start_with("--nodes 4 --disk fsync=20ms");
    shop(&cluster, "shop");
    cluster.run(&move_command(&cluster, "shop", spare_node(&cluster, "shop")));
    cluster.run("db drop shop --purge");
    eventually("the directory alone", || (cluster.loads().iter().sum::<u64>() == 3).then_some(()));
}

#[test]
fn the_founding_nodes_are_drained_and_switched_off() {
    let cluster = Cluster::start_with("--zones 3");
    let urls: Vec<String> = (0..8).map(|each| shop(&cluster, &format!("db{each}"))).collect();
    cluster.run("local add --nodes 1");
    cluster.refuses("fleet drain 1", "zones");
    cluster.run("local add --nodes 2");
    for node in 0..3 {
        cluster.run(&format!("fleet drain {node}"));
    }
    cluster.create("new");
    assert_eq!(cluster.loads(), [0, 0, 0, 10, 10, 10]);
    assert_eq!(cluster.json("fleet status")["nodes_in_use"], 3);
    cluster.refuses(&move_command(&cluster, "new", 0), "drained");
    cluster.run("fleet drain 0 --undo");
    cluster.run(&(move_command(&cluster, "new", 0) + " --wait"));
    assert_eq!(cluster.replicas("new"), [0, 4, 5]);

    (0..3).for_each(|node| cluster.kill(node));
    urls.iter().for_each(|url| assert_eq!(rows(url), "1"));
    cluster.run("db drop new");
}

#[test]
fn a_cluster_of_one_node_grows_to_three_replicas() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = shop(&cluster, "shop");
    cluster.run("local add --nodes 2");
    eventually("three replicas", || {
        let is_done = cluster.show("shop")["moves_running"] == 0;
        (is_done && cluster.replicas("shop") == [0, 1, 2]).then_some(())
    });
    assert_eq!(rows(&url), "1");
}

/// Node `n` is in zone `n % 3`, and the databases begin on the first three. Slow disks keep each
/// list of voters in force for long enough to be seen.
#[test]
fn drains_at_once_keep_a_replica_in_every_zone_and_one_that_could_not_is_refused() {
    let cluster = Cluster::start_with("--zones 3 --disk fsync=20ms");
    cluster.run("fleet autopilot off");
    let names = ["one", "two", "three"];
    let urls = names.map(|name| shop(&cluster, name));
    cluster.run("local add --nodes 3");
    let drain = |node| drop(cluster.run(&format!("fleet drain {node} --no-wait")));
    thread::scope(|scope| [0, 1, 2].map(|node| scope.spawn(move || drain(node))).map(drop));
    cluster.refuses("fleet drain 3", "too few nodes or zones");

    eventually("the drains", || {
        let is_moved = names.map(|name| {
            let replicas = cluster.replicas(name);
            let zones = BTreeSet::from_iter(replicas.iter().map(|node| node % 3));
            assert_eq!(zones.len(), 3, "{name} is on {replicas:?}");
            replicas == [3, 4, 5]
        });
        (is_moved == [true; 3]).then_some(())
    });
    cluster.refuses("fleet drain 4", "nowhere to go that is as safe");
    cluster.kill(3);
    urls.iter().for_each(|url| assert_eq!(rows(url), "1"));
}
