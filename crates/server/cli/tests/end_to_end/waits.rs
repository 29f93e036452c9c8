//! Statements that wait for a node that is gone, or for their turn on a link.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};

use crate::harness::{Cluster, connect, deliver, eventually, pid, sql};
use crate::wire::Wire;

const SENDERS: usize = 12;
const LENGTH: &str = "SELECT length($1::bytea)";

#[test]
fn a_lone_write_that_waits_for_a_lock_heeds_its_timeout_without_a_leader() {
    let cluster = Cluster::start_with("--nodes 5");
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
    let (leader, replicas) = (cluster.leader("shop"), cluster.replicas("shop"));
    let follower = *replicas.iter().find(|&&node| node != leader).unwrap();
    let doomed = [leader, follower].map(|node| pid(&cluster.node(node)).unwrap());
    let url = cluster.url_at(&url, (0..5).find(|node| !replicas.contains(node)).unwrap());
    let (mut holder, mut waiter) = (Wire::open(&url), Wire::open(&url));
    holder.query("BEGIN; UPDATE t SET v = 2");
    waiter.query("SET statement_timeout = '5s'");
    waiter.say(&["query UPDATE t SET v = 3"]);
    thread::sleep(Duration::from_secs(2));
    doomed.into_iter().for_each(|node| kill_process(node, Signal::KILL).unwrap());
    let killed = Instant::now();
    let heard = waiter.hear();
    // It gets the second if it is sent again to the other node as that dies.
    assert!(["ERROR 57014 | ready I", "ERROR 40001 | ready I"].contains(&&*heard), "{heard}");
    assert!(killed.elapsed() < Duration::from_secs(10));
}

/// Only in a simple query does a COPY commit along with its last piece.
#[test]
fn a_copy_that_loses_its_leader_before_its_last_piece_has_no_unknown_outcome() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int)");
    let leader = cluster.leader("shop");
    let doomed = [leader, (leader + 1) % 3].map(|node| pid(&cluster.node(node)).unwrap());
    let mut wire = Wire::open(&cluster.url_at(&url, (leader + 2) % 3));
    wire.say(&["query COPY t FROM STDIN"]);
    assert_eq!(wire.hear_one(), "copy in");
    doomed.into_iter().for_each(|node| deliver(node, Signal::STOP));
    wire.send(b'd', &b"1\n".repeat(300_000));
    assert_eq!(wire.hear(), "ERROR 40001 | ready I");
}

/// Two databases that have the same leader, by way of another node.
fn neighbours(cluster: &Cluster) -> [String; 2] {
    cluster.run("fleet autopilot off");
    ["noisy", "quiet"].map(|name| {
        let url = cluster.create(name);
        let partition = &cluster.show(name)["partitions"][0]["id"];
        cluster.run(&format!("db move {name} --partition {partition} --to 0 --wait"));
        cluster.url_at(&url, 1)
    })
}

/// It counts the statements that pass meanwhile, since their time depends on the machine.
#[test]
fn a_large_statement_neither_waits_for_all_of_a_neighbours_nor_past_its_timeout() {
    let cluster = Cluster::start();
    let [noisy, quiet] = neighbours(&cluster);
    let (large, small) = (vec![0u8; 40 << 20], vec![0u8; 3 << 20]);
    let (sent, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let keep_sending = || {
        while !is_over.load(SeqCst) {
            let Ok(mut client) = connect(&noisy) else { continue };
            while !is_over.load(SeqCst) && client.execute(LENGTH, &[&large]).is_ok() {
                sent.fetch_add(1, SeqCst);
            }
        }
    };
    // Returns how many of the large ones were sent meanwhile, as a median.
    let passed_by = |url: &str, timeout: &str| {
        let mut client = connect(url).unwrap();
        let length = client.prepare(LENGTH).unwrap();
        let mut counts = [(); 7].map(|()| {
            let begin = format!("BEGIN; SELECT; SAVEPOINT s; SET statement_timeout = '{timeout}'");
            let is_begun = client.batch_execute(&begin).is_ok();
            let before = sent.load(SeqCst);
            _ = client.execute(&length, &[&small]);
            let count = sent.load(SeqCst) - before;
            let is_kept = is_begun && client.batch_execute("ROLLBACK TO s; SELECT").is_ok();
            client.batch_execute("ROLLBACK").unwrap();
            if is_kept { count } else { usize::MAX }
        });
        counts.sort();
        counts[counts.len() / 2]
    };
    let most_passed_by = |url: &str| {
        let (mut client, began, mut most) = (connect(url).unwrap(), Instant::now(), 0);
        let length = client.prepare(LENGTH).unwrap();
        client.batch_execute("SET statement_timeout = '100ms'").unwrap();
        while began.elapsed() < Duration::from_secs(20) {
            let before = sent.load(SeqCst);
            _ = client.execute(&length, &[&small]);
            most = most.max(sent.load(SeqCst) - before);
        }
        most
    };
    let counts = thread::scope(|scope| {
        (0..SENDERS).for_each(|_| drop(scope.spawn(keep_sending)));
        let counts = scope.spawn(|| {
            eventually("a queue", || (sent.load(SeqCst) >= SENDERS).then_some(()));
            [
                passed_by(&quiet, "0"),
                passed_by(&quiet, "100ms"),
                passed_by(&noisy, "100ms"),
                most_passed_by(&quiet),
            ]
        });
        let counts = counts.join();
        is_over.store(true, SeqCst);
        counts.unwrap()
    });
    assert!(counts.iter().all(|&count| count < SENDERS / 2), "{counts:?}");
}

#[test]
fn a_statement_that_no_link_can_carry_is_not_to_be_retried_and_leaves_no_lock() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
    cluster.run("fleet autopilot off");
    let mut client = connect(&cluster.url_at(&url, (cluster.leader("shop") + 1) % 3)).unwrap();
    let padded = client.prepare(&format!("{LENGTH} /* {} */", "x".repeat(20 << 20))).unwrap();
    client.batch_execute("BEGIN; UPDATE t SET v = 2").unwrap();
    let error = client.execute(&padded, &[&vec![0u8; 238 << 20]]).unwrap_err();
    let error = error.as_db_error().unwrap();
    assert!(error.code().code() == "54000" && error.message().contains("the leader"), "{error}");
    assert_eq!(sql(&url, "UPDATE t SET v = v + 10 RETURNING v"), "11");
}
