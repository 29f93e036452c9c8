//! When a partition goes on without a disk, when it waits for a person, and what that person is told.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::faults::{rows, shop};
use crate::harness::{Cluster, connect, copy_dir, eventually, sql, text, try_sql};

fn copy_disk(cluster: &Cluster, node: usize) -> PathBuf {
    let (disk, copy) = (cluster.data_dir(node), cluster.dir.path().join(format!("copy-{node}")));
    cluster.signal(node, Signal::STOP);
    copy_dir(&disk, &copy);
    cluster.signal(node, Signal::CONT);
    copy
}

/// The message of the retryable error that a read through `node` must end in.
fn refusal(cluster: &Cluster, url: &str, node: usize) -> String {
    let error = try_sql(&cluster.url_at(url, node), "SELECT id FROM t").expect_err("it answered");
    let error = error.as_db_error().unwrap_or_else(|| panic!("{error:?}"));
    assert_eq!(error.code().code(), "40001", "{error}");
    error.message().to_owned()
}

/// A copy of a disk that has not been written to since is proved to be as good as the disk.
fn overtake_copies(cluster: &Cluster, url: &str) {
    for through in 0..3 {
        sql(&cluster.url_at(url, through), "INSERT INTO t VALUES (9); DELETE FROM t WHERE id = 9");
    }
}

/// Puts a dead node back to `copy` as a snapshot of its volume does: its directories keep their inodes.
fn roll_back(cluster: &Cluster, node: usize, copy: &Path) {
    for part in ["log", "store"] {
        let (from, to) = (copy.join(part), cluster.data_dir(node).join(part));
        let files = |directory: &Path| directory.read_dir().unwrap().map(Result::unwrap);
        files(&to).for_each(|file| fs::remove_file(file.path()).unwrap());
        files(&from).for_each(|file| _ = fs::copy(file.path(), to.join(file.file_name())).unwrap());
    }
}

/// Takes from a running node what its machine keeps in memory, and kills it.
fn cut_power(cluster: &Cluster, node: usize) {
    let pid = cluster.node(node)["pid"].to_string();
    let open = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let mut open = open.filter_map(|it| fs::read_link(it.path()).ok());
    let kept = open.find(|it| it.parent().unwrap_or(it).parent() == Some(Path::new("/dev/shm")));
    cluster.kill(node);
    fs::remove_file(kept.expect("it keeps its stamp")).unwrap();
}

/// Waits until `fleet status` gives the `reason` and the `command`, and sees that nothing is served meanwhile.
/// Mirrors are flushed lazily, so after a kill it may be the login that is refused.
fn await_advice(cluster: &Cluster, url: &str, reason: &str, command: &str) {
    eventually(reason, || {
        let status = cluster.run("fleet status");
        (status.contains(reason) && status.ends_with(&format!("run {command}."))).then_some(())
    });
    let error = try_sql(url, "SELECT id FROM t").expect_err("it answered");
    assert!(matches!(error.code().map(|it| it.code()), Some("40001" | "57P03")), "{error:?}");
}

/// A database that no mirror had flushed before the kill goes by its partition.
fn assert_both_are_at_risk(told: &str) {
    let (_, named) = told.split_once("These may have lost commits: ").expect(told);
    let has_shop = named.contains("shop") || named.contains("(partition ");
    assert!(has_shop && named.contains("(the directory)"), "{told}");
}

/// Sees first that it is refused without.
fn forget_with_consent(cluster: &Cluster, node: usize) -> String {
    cluster.refuses(&format!("fleet forget {node}"), "these may lose commits: ");
    cluster.run(&format!("fleet forget {node} --accept-loss"))
}

fn await_all_up(cluster: &Cluster) {
    (0..3).for_each(|node| cluster.await_up(node));
}

#[test]
fn an_old_disk_that_remembers_a_forget_waits_for_the_node_that_came_back() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    cluster.kill(2);
    cluster.run("fleet forget 2");
    let copy = copy_disk(&cluster, 0);
    cluster.restart(2);
    await_all_up(&cluster);
    let (through_0, disk) = (cluster.url_at(&url, 0), cluster.data_dir(0));
    cluster.signal(1, Signal::STOP);
    sleep(Duration::from_secs(4));
    sql(&through_0, "INSERT INTO t VALUES (2)");

    [0, 2].into_iter().for_each(|node| cluster.kill(node));
    copy_dir(&copy, &disk);
    cluster.restart(0);
    cluster.signal(1, Signal::CONT);
    assert!(refusal(&cluster, &url, 1).contains("It waits for node 2."));
    cluster.restart(2);
    assert_eq!(rows(&url), "1 2");
}

#[test]
fn a_power_cut_that_takes_one_disk_needs_no_command_and_the_disk_may_turn_up() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    let (disk, former) = (cluster.data_dir(2), cluster.dir.path().join("former"));
    cluster.kill(1);
    sql(&url, "INSERT INTO t VALUES (2)");
    [0, 2].into_iter().for_each(|node| cluster.kill(node));
    fs::rename(&disk, &former).unwrap();

    cluster.run("local up");
    assert_eq!(rows(&url), "1 2");
    assert!(cluster.run("fleet audit barred").contains("node 2 is back with an empty disk"));
    sql(&url, "INSERT INTO t VALUES (3)");
    shop(&cluster, "late");

    (0..3).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&former, &disk).unwrap();
    cluster.run("local up");
    cluster.kill(0);
    assert_eq!(rows(&url), "1 2 3");
}

#[test]
fn an_empty_disk_beside_a_copy_waits_for_a_person_who_is_told_what_to_run() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    let copy = copy_disk(&cluster, 0);
    overtake_copies(&cluster, &url);
    cluster.run("local down");
    copy_dir(&copy, &cluster.data_dir(0));
    fs::remove_dir_all(cluster.data_dir(2)).unwrap();
    (0..3).for_each(|node| cluster.restart(node));

    let command = "run `rookery fleet forget 2`";
    let told = refusal(&cluster, &url, 1);
    assert!(told.contains("node 2's former disk") && told.contains(command), "{told}");
    let status = cluster.run("fleet status");
    assert!(status.contains("the files of node 0 are copies"), "{status}");
    assert!(status.lines().last().unwrap().contains(command), "{status}");
    let (_, metrics) = cluster.get(1, "/metrics", Some(&cluster.token));
    assert!(metrics.contains("rookery_blocked_by{peer=\"2\"} 1"), "{metrics}");

    forget_with_consent(&cluster, 2);
    await_all_up(&cluster);
    assert_eq!(rows(&url), "1");
    assert!(cluster.json("fleet status")["advice"].is_null());

    // Node 0 has caught up on those files, so they no longer count against it.
    (0..3).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    cluster.run("local up");
    assert_eq!(rows(&url), "1");
}

#[test]
fn an_empty_disk_after_a_power_cut_waits_until_it_is_forgotten_and_then_has_every_commit() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    cut_power(&cluster, 1);
    sql(&url, "INSERT INTO t VALUES (2)");
    [0, 2].into_iter().for_each(|node| cut_power(&cluster, node));
    fs::remove_dir_all(cluster.data_dir(2)).unwrap();
    (0..3).for_each(|node| cluster.restart(node));

    let reason = "nothing proves that node 0 and node 1 restarted";
    await_advice(&cluster, &url, reason, "`rookery fleet forget 2`");
    let told = forget_with_consent(&cluster, 2);
    assert_both_are_at_risk(&told);
    await_all_up(&cluster);
    assert_eq!(rows(&url), "1 2");
}

/// Nodes 0 and 1 commit a row while 2 is down. Then they are killed, and these are put back to snapshots.
fn lose_a_commit_from(cluster: &Cluster, nodes: &[usize]) -> String {
    let url = shop(cluster, "shop");
    overtake_copies(cluster, &url);
    let copies = Vec::from_iter(nodes.iter().map(|&node| copy_disk(cluster, node)));
    cluster.kill(2);
    sql(&cluster.url_at(&url, 0), "INSERT INTO t VALUES (2)");
    (0..2).for_each(|node| cluster.kill(node));
    nodes.iter().zip(copies).for_each(|(&node, copy)| roll_back(cluster, node, &copy));
    url
}

#[test]
fn an_empty_disk_beside_a_snapshot_waits_and_the_disk_that_was_given_up_is_set_aside() {
    let cluster = Cluster::start();
    let url = lose_a_commit_from(&cluster, &[0]);
    let (disk, former) = (cluster.data_dir(1), cluster.dir.path().join("former"));
    fs::rename(&disk, &former).unwrap();
    (0..3).for_each(|node| cluster.restart(node));
    await_advice(&cluster, &url, "the files of node 0 are copies", "`rookery fleet forget 1`");

    forget_with_consent(&cluster, 1);
    await_all_up(&cluster);
    sql(&url, "INSERT INTO t VALUES (3)");
    cluster.kill(1);
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&former, &disk).unwrap();
    cluster.restart(1);
    await_all_up(&cluster);
    assert_eq!(rows(&url), "1 3");
    let (_, metrics) = cluster.get(1, "/metrics", Some(&cluster.token));
    assert!(metrics.contains("\nrookery_replicas_set_aside 2"), "{metrics}");
    assert!(cluster.run("fleet status").contains("has set 2 replicas aside"));

    let files = || cluster.json("fleet set-aside list")["replicas"].as_array().unwrap().clone();
    let files = eventually("read the files", || {
        Some(files()).filter(|it| it.iter().all(|it| it["flaw"].is_null()))
    });
    let id = |name: &str| {
        files.iter().find(|it| it["database"] == name).unwrap()["id"].as_str().unwrap()
    };
    let again = cluster.run(&format!("fleet set-aside restore again --from {}", id("shop")));
    assert_eq!(rows(again.trim()), "1 2");
    cluster
        .refuses(&format!("fleet set-aside restore shop --from {}", id("shop")), "already exists");
    cluster.refuses("fleet set-aside restore other --from 1/none", "no replica");

    let folder = disk.join("replicas-set-aside");
    let whole = fs::read(folder.join(&id("shop")[2..])).unwrap();
    cluster.run(&format!("fleet set-aside remove {}", id("shop")));
    fs::write(folder.join(format!("{}-cut", &id("shop")[2..])), &whole[..whole.len() - 1]).unwrap();
    cluster.refuses(
        &format!("fleet set-aside restore other --from {}-cut", id("shop")),
        "cannot read",
    );
    assert_eq!(folder.read_dir().unwrap().count(), 2);
}

#[test]
fn three_empty_disks_serve_nothing_and_do_not_say_that_the_database_is_gone() {
    let cluster = Cluster::start();
    let url = lose_a_commit_from(&cluster, &[]);
    (0..3).for_each(|node| fs::remove_dir_all(cluster.data_dir(node)).unwrap());
    (0..3).for_each(|node| cluster.restart(node));
    for node in 0..3 {
        let refusal = eventually("an answer", || {
            let error = try_sql(&cluster.url_at(&url, node), "SELECT id FROM t");
            error.expect_err("it answered").as_db_error().cloned()
        });
        assert_eq!(refusal.code().code(), "57P03", "{refusal}");
    }
}

#[test]
fn two_old_disks_wait_for_a_person_who_is_told_which_databases_may_lose_commits() {
    let cluster = Cluster::start();
    let url = lose_a_commit_from(&cluster, &[0, 1]);
    (0..3).for_each(|node| cluster.restart(node));
    let command = "`rookery fleet forget 0` and `rookery fleet forget 1`";
    await_advice(&cluster, &url, "the latest disks of node 0 and node 1", command);

    cluster.refuses("fleet forget 2", "node 2 is running");
    let told = forget_with_consent(&cluster, 0);
    assert_both_are_at_risk(&told);
    await_all_up(&cluster);
    assert_eq!(rows(&url), "1");
}

/// Nodes 0 and 1 commit row 2 in a term that node 2 never sees, and come back on copies from before it.
/// Returns the URL, and where the latest disk of node 0 is.
fn lose_a_term_from_two_disks(cluster: &Cluster) -> (String, PathBuf) {
    cluster.run("fleet autopilot off");
    let url = shop(cluster, "shop");
    lead_shop_at(cluster, 2);
    overtake_copies(cluster, &url);
    let copies = [0, 1].map(|node| copy_disk(cluster, node));
    cluster.kill(2);
    sql(&cluster.url_at(&url, 0), "INSERT INTO t VALUES (2)");
    (0..2).for_each(|node| cluster.kill(node));
    let (disk, latest) = (cluster.data_dir(0), cluster.dir.path().join("latest"));
    fs::rename(&disk, &latest).unwrap();
    fs::rename(&copies[0], &disk).unwrap();
    roll_back(cluster, 1, &copies[1]);
    (0..3).for_each(|node| cluster.restart(node));
    let command = "`rookery fleet forget 0` and `rookery fleet forget 1`";
    await_advice(cluster, &url, "the latest disks of node 0 and node 1", command);
    (url, latest)
}

fn lead_shop_at(cluster: &Cluster, leader: usize) {
    let partition = cluster.show("shop")["partitions"][0]["id"].take();
    cluster.run(&format!("db move shop --partition {partition} --to {leader} --wait"));
}

fn restart_on(cluster: &Cluster, node: usize, disk: &Path) {
    cluster.kill(node);
    fs::remove_dir_all(cluster.data_dir(node)).unwrap();
    fs::rename(disk, cluster.data_dir(node)).unwrap();
    cluster.restart(node);
}

fn rows_at_each_leader(cluster: &Cluster, url: &str) -> [String; 3] {
    [1, 0, 2].map(|leader| {
        lead_shop_at(cluster, leader);
        rows(url)
    })
}

/// Its node has run on another disk meanwhile, and may have acknowledged commits there.
#[test]
fn a_disk_that_returns_in_place_of_an_old_one_proves_nothing_and_then_all_replicas_agree() {
    let cluster = Cluster::start();
    let (url, latest) = lose_a_term_from_two_disks(&cluster);
    restart_on(&cluster, 0, &latest);
    await_advice(&cluster, &url, "the latest disks of node 1,", "`rookery fleet forget 1`");

    forget_with_consent(&cluster, 1);
    await_all_up(&cluster);
    assert_eq!(rows_at_each_leader(&cluster, &url), ["1 2"; 3]);
}

/// Without a leap, rows 2 and 3 have the same term and index, and the two logs seem to match.
#[test]
fn a_disk_that_returns_after_two_old_ones_were_accepted_takes_up_their_history() {
    let cluster = Cluster::start();
    let (url, latest) = lose_a_term_from_two_disks(&cluster);
    forget_with_consent(&cluster, 0);
    await_all_up(&cluster);
    sql(&url, "INSERT INTO t VALUES (3)");
    sql(&url, "INSERT INTO t VALUES (4)");

    restart_on(&cluster, 0, &latest);
    await_all_up(&cluster);
    assert_eq!(rows_at_each_leader(&cluster, &url), ["1 3 4"; 3]);
}

#[test]
fn two_empty_disks_wait_until_both_are_forgotten_and_then_the_third_is_enough() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    cluster.run("local down");
    let (disk, former) = (cluster.data_dir(2), cluster.dir.path().join("former"));
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    fs::rename(&disk, &former).unwrap();
    (0..3).for_each(|node| cluster.restart(node));
    let told = refusal(&cluster, &url, 0);
    assert!(told.ends_with("run `rookery fleet forget 1` and `rookery fleet forget 2`"), "{told}");

    forget_with_consent(&cluster, 1);
    assert!(
        forget_with_consent(&cluster, 2).ends_with("may have lost commits: (the directory), shop")
    );
    sql(&url, "INSERT INTO t VALUES (2)");
    assert!(cluster.run("fleet audit SALVAGE").contains("2 partitions have lost all their other"));
    eventually("repair", || (cluster.loads() == [2; 3]).then_some(()));
    await_all_up(&cluster);

    cluster.kill(2);
    copy_dir(&former, &disk);
    cluster.restart(2);
    await_all_up(&cluster);
    cluster.kill(0);
    assert_eq!(rows(&url), "1 2");
}

#[test]
fn an_old_disk_brings_back_no_retired_password_and_no_revoked_token() {
    let cluster = Cluster::start();
    let old = cluster.url_at(&shop(&cluster, "shop"), 0);
    let token = cluster.json("token create --operator");
    let read = || cluster.get(0, "/v1/fleet", Some(&text(&token["token"]))).0;
    // A node that is told to stop flushes its mirror.
    cluster.run("local down");
    let (disk, copy) = (cluster.data_dir(0), cluster.dir.path().join("copy"));
    copy_dir(&disk, &copy);
    cluster.run("local up");
    let new = cluster.url_at(&cluster.run("db password shop"), 0);
    cluster.run("db password shop --retire");
    cluster.run(&format!("token revoke {}", text(&token["id"])));

    cluster.run("local down");
    copy_dir(&copy, &disk);
    cluster.restart(0);
    let login = |url| connect(url).err().map(|error| error.code().unwrap().code().to_owned());
    let alone = std::thread::scope(|scope| {
        let status = scope.spawn(read);
        (login(&old), status.join().unwrap())
    });
    assert_eq!(alone, (Some("57P03".into()), 503));

    // One peer is enough, with no directory.
    cluster.restart(1);
    eventually("a login", || login(&new).is_none().then_some(()));
    assert_eq!((login(&old), read()), (Some("28P01".into()), 401));
}

/// Mirrors are flushed lazily, so after the kill no node knows of the database but by the directory.
#[test]
fn a_database_that_no_mirror_remembers_is_told_whom_it_waits_for_and_goes_on_without_them() {
    let cluster = Cluster::start();
    let url = shop(&cluster, "shop");
    for through in 0..3 {
        // So that every replica holds the first row.
        sql(&cluster.url_at(&url, through), "INSERT INTO t VALUES (9); DELETE FROM t WHERE id = 9");
    }
    (0..3).for_each(|node| cluster.kill(node));
    (1..3).for_each(|node| fs::remove_dir_all(cluster.data_dir(node)).unwrap());
    (0..3).for_each(|node| cluster.restart(node));
    for through in [0, 1] {
        let error = try_sql(&cluster.url_at(&url, through), "SELECT 1 FROM t").unwrap_err();
        let told = error.as_db_error().unwrap().message();
        assert!(told.ends_with("`rookery fleet forget 1` and `rookery fleet forget 2`"), "{told}");
    }

    forget_with_consent(&cluster, 1);
    forget_with_consent(&cluster, 2);
    assert_eq!(eventually("the last replica", || try_sql(&url, "SELECT id FROM t").ok()), "1");
}

/// The simulator's story of this bounds the time.
#[test]
fn the_last_replica_goes_on_after_a_move_that_it_missed() {
    let cluster = Cluster::start_with("--nodes 6 --zones 3 --node-memory 1GiB");
    cluster.run("fleet autopilot off");
    let url = shop(&cluster, "shop");
    let (leader, mut others) = (cluster.leader("shop"), cluster.replicas("shop"));
    others.retain(|&node| node != leader);
    let (second, last, joiner) = (others[0], others[1], (leader + 3) % 6);
    let partition = cluster.show("shop")["partitions"][0]["id"].take();
    let api = |node| format!("--api {}", text(&cluster.node(node)["api"]));
    sleep(Duration::from_secs(3));
    cluster.kill(last);
    let at_leader = api(leader);
    cluster.run(&format!("db move shop --partition {partition} --to {joiner} --wait {at_leader}"));

    [second, joiner].into_iter().for_each(|node| cluster.kill(node));
    cluster.restart(last);
    let at_last = api(last);
    for node in [second, joiner] {
        let forget =
            || cluster.command(&format!("fleet forget {node} --accept-loss {at_last}")).output();
        eventually("the forget", || forget().unwrap().status.success().then_some(()));
    }
    let url = cluster.url_at(&url, last);
    assert_eq!(eventually("the last replica", || try_sql(&url, "SELECT id FROM t").ok()), "1");
}
