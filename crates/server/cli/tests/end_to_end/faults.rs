//! What the control plane promises while nodes die, pause, and come back on the wrong disk.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, connect, copy_dir, eventually, sql, text, try_sql};

const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

/// A database whose table `t` holds the one row 1.
pub fn shop(cluster: &Cluster, name: &str) -> String {
    let url = cluster.create(name);
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    url
}

pub fn rows(url: &str) -> String {
    sql(url, "SELECT id FROM t ORDER BY id").replace('\n', " ")
}

#[test]
fn everything_is_still_there_after_a_stop_and_after_every_node_is_killed() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    cluster.signal(1, Signal::STOP);
    assert_eq!(cluster.node(1)["up"], false);
    let stopped = cluster.json("local down");
    assert!(stopped["nodes"].as_array().unwrap().iter().all(|node| node["pid"].is_null()));
    cluster.run("local up");
    sql(&url, "INSERT INTO t VALUES (2)");
    let late = shop(&cluster, "late");

    (0..3).for_each(|node| cluster.kill(node));
    cluster.run("local up");
    assert_eq!([rows(&url), rows(&late)], ["1 2", "1"]);
    assert_eq!(cluster.json("db list").as_array().unwrap().len(), 2);
}

#[test]
fn a_large_copy_outlives_a_follower_and_leaves_nothing_if_its_leader_dies() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    let leader = cluster.leader("shop");
    let (follower, gateway) = ((leader + 1) % 3, cluster.url_at(&url, (leader + 2) % 3));
    sql(&url, "ALTER TABLE t ADD pad char(500)");
    // The sockets hold little, so the first half is mostly staged by the time that it has been sent.
    let copy_and_kill = |first: i32, victim| {
        let mut client = connect(&gateway).unwrap();
        let mut writer = client.copy_in("COPY t FROM STDIN").unwrap();
        for id in first..first + 80_000 {
            (id == first + 60_000).then(|| cluster.kill(victim));
            // A failure shows at the end.
            writeln!(writer, "{id}\t{id:0>300}").ok();
        }
        writer.finish().map_err(|error| error.code().unwrap().code().to_owned())
    };
    assert_eq!(copy_and_kill(100_000, follower), Ok(80_000));
    cluster.restart(follower);
    cluster.await_up(follower);
    assert_eq!(copy_and_kill(200_000, leader), Err("40001".to_owned()));
    let left =
        eventually("an answer", || try_sql(&gateway, "SELECT count(*), max(id) FROM t").ok());
    assert_eq!(left, "80001|179999");
}

#[test]
fn a_node_that_was_down_gains_the_new_databases_and_loses_the_dropped() {
    let cluster = Cluster::start();
    shop(&cluster, "old");
    shop(&cluster, "older");
    cluster.kill(0);
    cluster.run("db drop old --purge");
    cluster.run("db drop older --purge");
    let url = shop(&cluster, "new");
    assert_eq!(cluster.replicas("new"), [0, 1, 2]);

    cluster.restart(0);
    cluster.await_up(0);
    cluster.kill(1);
    sql(&url, "INSERT INTO t VALUES (2)");
    assert_eq!(rows(&url), "1 2");
    eventually("the dropped replicas to go", || (cluster.loads()[0] == 2).then_some(()));
}

#[test]
fn commands_get_past_a_paused_node() {
    let cluster = Cluster::start();
    for node in 0..3 {
        cluster.signal(node, Signal::STOP);
        cluster.create(&format!("without_{node}"));
        assert_eq!(cluster.json("fleet status")["nodes"][node]["up"], false);
        cluster.signal(node, Signal::CONT);
        (0..3).for_each(|node| cluster.await_up(node));
    }
}

#[test]
fn a_paused_node_takes_no_connections_from_the_shared_address() {
    let cluster = Cluster::start();
    let address = text(&cluster.json("local status")["address"]);
    // It has to get the port from the others.
    cluster.kill(1);
    cluster.restart(1);
    cluster.await_up(1);
    for node in [0, 1] {
        cluster.signal(node, Signal::STOP);
        for _ in 0..20 {
            let mut client = TcpStream::connect(&address).unwrap();
            client.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            client.write_all(&SSL_REQUEST).unwrap();
            client.read_exact(&mut [0]).expect("a node that runs has the connection");
        }
        cluster.signal(node, Signal::CONT);
    }
}

#[test]
fn creations_that_race_with_crashes_all_succeed_once_and_leave_no_orphans() {
    let cluster = Cluster::start_with("--disk fsync=2ms");
    let urls: BTreeMap<String, String> = thread::scope(|scope| {
        let crashes = scope.spawn(|| {
            for node in 0..3 {
                cluster.kill(node);
                cluster.restart(node);
                cluster.await_up(node);
            }
        });
        let names = (0..).take_while(|_| !crashes.is_finished()).map(|each| format!("db{each}"));
        names.map(|name| (name.clone(), cluster.create(&name))).collect()
    });
    let listed = cluster.json("db list");
    let listed = listed.as_array().unwrap().iter().map(|database| text(&database["name"]));
    assert!(listed.eq(urls.keys().cloned()));
    urls.values().for_each(|url| assert_eq!(sql(url, "SELECT 1"), "1"));
    let load = urls.len() as u64 + 1;
    eventually("one replica of each", || (cluster.loads() == [load; 3]).then_some(()));
}

#[test]
fn every_disk_is_replaced_by_an_empty_one_in_turn() {
    let cluster = Cluster::start();
    let urls: Vec<String> = (0..20).map(|each| shop(&cluster, &format!("db{each}"))).collect();
    for node in 0..3 {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        cluster.restart(node);
        cluster.await_up(node);
        assert_eq!(cluster.loads()[node], 21);
    }
    urls.iter().for_each(|url| assert_eq!(rows(url), "1"));
    assert_eq!(cluster.replicas("db0"), [0, 1, 2]);
}

#[test]
fn a_disk_is_lost_again_at_every_stage_of_being_rebuilt() {
    let cluster = Cluster::start_with("--disk fsync=20ms");
    let url = shop(&cluster, "shop");
    let wipe = || {
        cluster.kill(2);
        fs::remove_dir_all(cluster.data_dir(2)).unwrap();
        cluster.restart(2);
    };
    for delay_ms in (0..400).step_by(50) {
        wipe();
        eventually("the rebuilding to begin", || (cluster.loads()[2] > 0).then_some(()));
        thread::sleep(Duration::from_millis(delay_ms));
    }
    cluster.await_up(2);
    cluster.kill(0);
    assert_eq!(rows(&url), "1");
}

#[test]
fn a_node_on_an_old_copy_of_its_disk_is_up_only_once_it_has_what_it_missed() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    let (disk, copy) = (cluster.data_dir(0), cluster.dir.path().join("copy"));
    cluster.signal(0, Signal::STOP);
    copy_dir(&disk, &copy);
    cluster.signal(0, Signal::CONT);
    sql(&url, "INSERT INTO t VALUES (2)");
    let late = shop(&cluster, "late");

    cluster.kill(0);
    copy_dir(&copy, &disk);
    cluster.restart(0);
    cluster.await_up(0);
    cluster.kill(1);
    assert_eq!([rows(&cluster.url_at(&url, 0)), rows(&cluster.url_at(&late, 0))], ["1 2", "1"]);
    assert_eq!(cluster.json("db list").as_array().unwrap().len(), 2);
}

#[test]
fn a_disk_that_was_replaced_comes_back_in_place_of_its_successor() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    let (disk, shelved) = (cluster.data_dir(0), cluster.dir.path().join("shelved"));
    cluster.kill(0);
    fs::rename(&disk, &shelved).unwrap();
    cluster.restart(0);
    cluster.await_up(0);
    sql(&url, "INSERT INTO t VALUES (2)");

    cluster.kill(0);
    copy_dir(&shelved, &disk);
    cluster.restart(0);
    cluster.await_up(0);
    cluster.kill(1);
    assert_eq!(rows(&url), "1 2");
}

#[test]
fn a_restarted_node_waits_for_a_dead_one_until_that_is_forgotten() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    cluster.kill(2);
    cluster.kill(1);
    cluster.restart(1);
    cluster.refuses("db show shop", "on nodes 0, 1, 2, has no leader at the moment");
    assert_eq!(cluster.node(1)["up"], false);

    assert_eq!(cluster.json("fleet forget 2")["told"], json!([0, 1]));
    cluster.await_up(1);
    assert_eq!(rows(&url), "1");

    // Its peer remembers.
    cluster.kill(1);
    cluster.restart(1);
    cluster.await_up(1);
    cluster.run("local add --nodes 1");
    eventually("repair", || (cluster.replicas("shop") == [0, 1, 3]).then_some(()));
}

#[test]
fn databases_serve_new_connections_while_the_directory_is_down() {
    let cluster = Cluster::start();
    cluster.run("local add --nodes 3");
    // The first three nodes hold the directory, so the database goes to the others.
    let url = shop(&cluster, "shop");
    assert_eq!(cluster.replicas("shop"), [3, 4, 5]);
    // Every node's mirror is brought up to date by a resize.
    cluster.run("db resize shop --tps 7");

    (0..3).for_each(|node| cluster.kill(node));
    for node in 3..6 {
        sql(&cluster.url_at(&url, node), &format!("INSERT INTO t VALUES ({node})"));
    }
    assert_eq!(try_sql(&url, "SELECT count(*) FROM t").unwrap(), "4");
    // A node that forgets the database learns of it again from its peers.
    cluster.kill(5);
    fs::remove_dir_all(cluster.data_dir(5)).unwrap();
    cluster.restart(5);
    assert_eq!(rows(&cluster.url_at(&url, 5)), "1 3 4 5");
    let shown = cluster.show("shop");
    assert_eq!([&shown["tps"], &shown["moves_done"]], [7, 0]);
    assert_eq!(cluster.json("fleet status")["nodes"].as_array().unwrap().len(), 6);
}
