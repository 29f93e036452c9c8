//! Passwords, tokens and the cluster's secret are replaced while clients go on.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use postgres::error::SqlState;

use crate::harness::{Cluster, connect, eventually, refusal, sql, success, text};
use crate::machines::Machines;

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

/// Adds to a counter over one connection until told to stop, and says how often that succeeded.
fn count(url: &str, is_over: &AtomicBool) -> u64 {
    let (mut client, mut added) = (connect(url).unwrap(), 0);
    while !is_over.load(Ordering::Relaxed) {
        match client.batch_execute("update counter set n = n + 1") {
            Ok(()) => added += 1,
            Err(error) => assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE)),
        }
        thread::sleep(std::time::Duration::from_millis(5));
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
