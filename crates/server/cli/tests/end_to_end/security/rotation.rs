//! Passwords, tokens and the cluster's secret are replaced while clients go on.

use std::fs;
use std::net::TcpStream;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use postgres::error::SqlState;
use rustix::process::Signal;

use crate::cells::through;
use crate::harness::{Cluster, connect, eventually, refusal, sql, success, text, try_sql};
use crate::machines::{Machines, Node};
use crate::wire::Wire;

#[test]
fn an_old_password_works_until_it_is_retired_and_its_sessions_end_with_it() {
    let cluster = Cluster::start();
    let everywhere = |url: &str| [0, 1, 2].map(|node| connect(&cluster.url_at(url, node)).is_ok());
    let old = cluster.create("shop");
    let mut thief = connect(&old).unwrap();
    let new = cluster.run("db password shop");
    assert_eq!([everywhere(&old), everywhere(&new)], [[true; 3]; 2]);
    let mut client = connect(&new).unwrap();
    thief.batch_execute("create table t (a int)").unwrap();
    thief.batch_execute("begin; insert into t values (1)").unwrap();

    cluster.run("db password shop --retire");
    assert_eq!([everywhere(&old), everywhere(&new)], [[false; 3], [true; 3]]);
    assert!(thief.batch_execute("commit").is_err() && thief.batch_execute("select 1").is_err());
    assert!(client.query("select * from t", &[]).unwrap().is_empty());

    (0..3).for_each(|_| drop(cluster.run("db password shop")));
    cluster.refuses("db password shop", "retire the older ones");
    assert!(connect(&new).is_ok());
}

#[test]
fn a_customer_replaces_its_own_token() {
    let cluster = Cluster::start();
    let old = cluster.json("token create --customer ann --label laptop");
    let (id, old) = (text(&old["id"]), text(&old["token"]));
    cluster.run(&format!("db create shop --size 1GB --tps 1 --token {old}"));
    let new = cluster.run(&format!("token create --token {old}"));
    let at = |node: u16| format!("--api 127.0.0.1:{}", cluster.ports.first + 6 + 3 * node);
    for (node, token) in (0..3).flat_map(|node| [(node, &old), (node, &new)]) {
        cluster.run(&format!("db show shop --token {token} {}", at(node)));
    }
    cluster.run(&format!("token revoke {id} --token {new}"));
    for node in 0..3 {
        cluster.refuses(
            &format!("db show shop --token {old} {}", at(node)),
            "does not know this token",
        );
        cluster.run(&format!("db show shop --token {new} {}", at(node)));
    }
}

/// The node has the token on its disk, and is asked while it can reach nobody who knows better.
#[test]
fn a_revoked_token_changes_nothing_through_a_node_that_was_cut_off() {
    let cluster = Cluster::start();
    let issued = cluster.json("token create --customer ann");
    let (id, token) = (text(&issued["id"]), text(&issued["token"]));
    cluster.run(&format!("db create shop --size 1GB --tps 1 --token {token}"));
    cluster.run("local down");
    cluster.run("local up");
    cluster.kill(2);
    cluster.run(&format!("token revoke {id}"));
    (0..2).for_each(|node| cluster.signal(node, Signal::STOP));
    cluster.restart(2);
    let api = format!("127.0.0.1:{}", cluster.ports.first + 12);
    eventually("the node's API", || TcpStream::connect(&api).ok());
    assert_eq!(cluster.get(2, "/metrics", Some(&token)).0, 403, "it knows the token");
    thread::scope(|scope| {
        let drop = format!("db drop shop --token {token} --api {api}");
        let cluster = &cluster;
        scope.spawn(move || cluster.refuses(&drop, "token"));
        thread::sleep(Duration::from_millis(500));
        (0..2).for_each(|node| cluster.signal(node, Signal::CONT));
    });
    assert_eq!(cluster.json("db list").as_array().unwrap().len(), 1);
}

/// Adds to a counter over one connection until told to stop, and says how often that succeeded.
fn count(url: &str, is_over: &AtomicBool) -> u64 {
    let (mut client, mut added) = (connect(url).unwrap(), 0);
    while !is_over.load(Ordering::Relaxed) {
        match client.batch_execute("update counter set n = n + 1") {
            Ok(()) => added += 1,
            Err(error) => assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE)),
        }
        thread::sleep(Duration::from_millis(5));
    }
    added
}

#[test]
fn the_clusters_secret_is_replaced_under_load_and_the_old_one_then_opens_nothing() {
    let machines = Machines::new();
    let (old, new) = (machines.path("secret"), machines.path("wrong"));
    let all = [0, 1, 2].map(|it| machines.address(it, 0)).join(",");
    let start = |index: u16| {
        let own = machines.address(index, 0);
        machines.start_with(
            index,
            &format!(
                "--data-dir disk{index} --advertise {own} --join {all} --secret-file secret{index}"
            ),
        )
    };
    let file = |index: u16, ending: &str| machines.path(&format!("secret{index}{ending}"));
    (0..3).for_each(|index| _ = fs::copy(&old, file(index, "")).unwrap());
    let mut nodes = Vec::from_iter((0..3).map(start));
    let old_token = success(&mut machines.command(0, "init --secret-file secret"));
    let new_token = success(&mut machines.command(0, "token --secret-file wrong"));
    let anns = success(&mut machines.operator(0, "token create --customer ann"));
    let url = success(
        &mut machines.command(0, &format!("db create shop --size 1GB --tps 1000 --token {anns}")),
    );
    sql(&url, "create table counter (n int); insert into counter values (0)");
    let takes = |index, token: &str| {
        machines
            .command(index, &format!("fleet status --token {token}"))
            .output()
            .unwrap()
            .status
            .success()
    };

    let is_over = AtomicBool::new(false);
    let added = thread::scope(|scope| {
        let counting = scope.spawn(|| count(&url, &is_over));
        let replacing = scope.spawn(|| {
            (0..3).for_each(|index| _ = fs::copy(&new, file(index, ".next")).unwrap());
            (0..3).for_each(|index| {
                eventually("both secrets", || takes(index, &new_token).then_some(()))
            });
            for index in 0..3 {
                assert!(takes(index, &old_token));
                fs::rename(file(index, ".next"), file(index, "")).unwrap();
                eventually("only the new secret", || (!takes(index, &old_token)).then_some(()));
            }
        });
        let replaced = replacing.join();
        is_over.store(true, Ordering::Relaxed);
        replaced.and(counting.join()).unwrap()
    });
    assert_eq!(sql(&url, "select n from counter"), added.to_string());
    success(&mut machines.command(1, &format!("db show shop --token {anns}")));

    // A node restarts on the directory that it made under the old secret.
    fs::copy(&new, &old).unwrap();
    nodes.pop();
    nodes.push(start(2));
    let is_whole = || {
        success(&mut machines.operator(2, "fleet status --json")).matches(r#""up":true"#).count()
            == 3
    };
    eventually("three nodes up", || is_whole().then_some(()));
    refusal(&mut machines.command(2, &format!("db list --token {old_token}")), "token");
}

#[test]
fn a_node_that_was_away_while_the_secret_was_replaced_is_let_in_only_with_the_new_one() {
    let machines = Machines::new();
    let mut nodes =
        Vec::from_iter((0..3).map(|index| machines.start(index, &format!("disk{index}"))));
    success(&mut machines.command(0, "init --secret-file secret"));
    let url = success(&mut machines.operator(0, "db create shop --size 1GB --tps 1000"));
    let at = |index| {
        url.replace(
            &url[url.find('@').unwrap() + 1..url.rfind('/').unwrap()],
            &machines.address(index, 1),
        )
    };
    sql(&at(0), "create table counter (n int); insert into counter values (0)");
    let add =
        |index| eventually("a commit", || try_sql(&at(index), "update counter set n = n + 1").ok());
    let status = |index, token: &str| {
        let output =
            machines.command(index, &format!("fleet status --json --token {token}")).output();
        Some(output.unwrap())
            .filter(|it| it.status.success())
            .map(|it| String::from_utf8(it.stdout).unwrap())
    };
    let up = |token: &str| status(0, token).map(|it| it.matches(r#""up":true"#).count());
    let old_token = machines.token();
    let new_token = success(&mut machines.command(0, "token --secret-file wrong"));
    fs::copy(machines.path("secret"), machines.path("stale")).unwrap();

    nodes.pop();
    fs::copy(machines.path("wrong"), machines.path("secret.next")).unwrap();
    (0..2).for_each(|index| _ = eventually("both secrets", || status(index, &new_token)));
    fs::rename(machines.path("secret.next"), machines.path("secret")).unwrap();
    (0..2).for_each(|index| {
        eventually("only the new", || status(index, &old_token).is_none().then_some(()))
    });
    add(0);

    // With the old secret alone it is shut out, and holds nobody up.
    let (own, all) =
        (machines.address(2, 0), [0, 1, 2].map(|it| machines.address(it, 0)).join(","));
    let start = format!(
        "node --listen {own} --zone zone2 --data-dir disk2 --advertise {own} --join {all} --secret-file stale"
    );
    let _node = Node(machines.command(2, &start).stderr(Stdio::null()).spawn().unwrap());
    eventually("the node's API", || status(2, &old_token));
    thread::sleep(Duration::from_secs(2));
    assert_eq!(up(&new_token), Some(2));
    add(1);

    fs::copy(machines.path("secret"), machines.path("stale.next")).unwrap();
    eventually("three nodes up", || (up(&new_token) == Some(3)).then_some(()));
    nodes.pop();
    assert_eq!(eventually("an answer", || try_sql(&at(2), "select n from counter").ok()), "2");
}

#[test]
fn what_was_sent_or_begun_before_a_password_was_retired_stops_with_it() {
    let cluster = Cluster::start();
    let old = cluster.create("shop");
    let new = cluster.run("db password shop");
    sql(&new, "create table t (a int)");
    let queries = [
        "select pg_sleep(0.1); commit;".repeat(300) + "insert into t values (1)",
        "insert into t select 2 from pg_sleep(30)".to_owned(),
        "copy t from stdin".to_owned(),
    ];
    let mut thieves = queries.map(|query| {
        let mut wire = Wire::open(&old);
        wire.say(&[&format!("query {query}")]);
        wire
    });
    assert_eq!(thieves[2].hear_one(), "copy in");
    cluster.run("db password shop --retire");
    assert!(connect(&old).is_err());
    thieves[2].say(&["copy-data 3\\n", "copy-done"]);
    for mut thief in thieves {
        let heard = thief.hear();
        assert!(heard.ends_with("FATAL 57P01 | closed"), "{heard}");
    }
    assert_eq!(sql(&new, "select count(*) from t"), "0");
}

#[test]
fn nodes_that_missed_a_revocation_and_reach_no_directory_show_that_token_no_fleet() {
    let cluster = Cluster::start_with("--nodes 5");
    cluster.run("fleet autopilot off");
    let fleet = cluster.json("fleet status");
    let (directory, others): (Vec<usize>, Vec<usize>) =
        (0..5).partition(|&node| fleet["nodes"][node]["holds_directory"] == true);
    let issued = cluster.json("token create --operator");
    // Until the mirrors are flushed.
    thread::sleep(Duration::from_secs(6));
    others.iter().for_each(|&node| cluster.kill(node));
    success(&mut through(&cluster, directory[0], &format!("token revoke {}", text(&issued["id"]))));
    directory.iter().for_each(|&node| cluster.kill(node));
    others.iter().for_each(|&node| cluster.restart(node));
    thread::sleep(Duration::from_secs(8));
    let status = || through(&cluster, others[0], "fleet status");
    eventually("the first token", || status().output().unwrap().status.success().then_some(()));
    refusal(status().env("ROOKERY_TOKEN", text(&issued["token"])), "token");
}

#[test]
fn a_guessable_secret_is_refused_unless_it_is_being_replaced() {
    let machines = Machines::new();
    let options = "--data-dir disk --advertise 127.0.0.1 --secret-file secret";
    let start =
        || machines.command(0, &format!("node --listen {} {options}", machines.address(0, 0)));
    fs::rename(machines.path("secret"), machines.path("good")).unwrap();
    fs::write(machines.path("secret"), "hunter2").unwrap();
    refusal(&mut machines.command(0, "init --secret-file secret"), "easy to guess");
    refusal(&mut start(), "put a new one in secret.next");
    fs::write(machines.path("secret.next"), "a".repeat(64)).unwrap();
    refusal(&mut start(), "secret.next is easy to guess");

    // Its directory is made under the guessable secret, as an earlier release's would be.
    fs::copy(machines.path("good"), machines.path("secret.next")).unwrap();
    let node = machines.start_with(0, options);
    success(&mut machines.command(0, "init --secret-file good"));
    let url = success(&mut machines.operator(0, "db create shop --size 1GB --tps 10"));
    sql(&url, "CREATE TABLE t AS SELECT 7");
    drop(node);
    fs::rename(machines.path("secret.next"), machines.path("secret")).unwrap();
    let _node = machines.start_with(0, options);
    assert_eq!(eventually("the row", || try_sql(&url, "TABLE t").ok()), "7");
}
