//! Dropped databases: bringing them back, and purging them.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::commands::http;
use crate::harness::{Cluster, connect, eventually, open_write, sql, text};

/// Rows are compressed, so it is looked for in parts, of which at least one stays as it is.
const SECRET: &str = "qZ7xK2vW9jR4mT6yB3nH8cF5dL1gP0sA";

fn holds_secret(path: &Path) -> bool {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().any(|entry| holds_secret(&entry.path()));
    }
    let bytes = fs::read(path).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    text.contains(&SECRET[..16]) || text.contains(&SECRET[16..])
}

fn restart_all(cluster: &Cluster) {
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.restart(node));
    (0..3).for_each(|node| cluster.await_up(node));
}

#[test]
fn dropped_databases_outlive_a_restart_of_all_nodes_and_purged_ones_are_in_no_file() {
    let cluster = Cluster::start();
    let bystander = cluster.create("bystander");
    sql(&bystander, "CREATE TABLE t AS SELECT generate_series(1, 100) AS id");
    let fill = format!(
        "CREATE TABLE t (id int PRIMARY KEY, note text);
         INSERT INTO t SELECT generate_series(1, 1000), '{SECRET}'"
    );
    let [whole, split] = ["whole", "split"].map(|name| cluster.create(name));
    sql(&whole, &fill);
    sql(&split, &fill);
    cluster.run("db split split --partitions 3 --wait");
    let mut writer = open_write(&whole, "DELETE FROM t");
    for name in ["whole", "split"] {
        assert_eq!(cluster.run(&format!("db drop {name}")), format!("dropped {name}"));
    }
    assert!(writer.batch_execute("COMMIT").is_err());

    restart_all(&cluster);
    for (name, url) in [("whole", &whole), ("split", &split)] {
        assert!(connect(url).is_err() && cluster.run("db list --dropped").contains(name));
        cluster.run(&format!("db undrop {name}"));
        assert_eq!(sql(url, &format!("SELECT count(*) FROM t WHERE note = '{SECRET}'")), "1000");
    }
    assert!((0..3).all(|node| holds_secret(&cluster.data_dir(node))));

    cluster.run("db drop whole --purge");
    cluster.run("db drop split");
    cluster.kill(2);
    cluster.run("db drop split --purge");
    cluster.restart(2);
    cluster.refuses("db undrop split", "purged");
    for node in 0..3 {
        eventually("the last byte", || (!holds_secret(&cluster.data_dir(node))).then_some(()));
    }
    restart_all(&cluster);
    assert_eq!(sql(&bystander, "SELECT count(*) FROM t"), "100");
}

#[test]
fn a_purge_leaves_nothing_but_at_the_nodes_that_it_names_and_those_erase_it_when_they_are_back() {
    let cluster = Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB");
    let url = cluster.create("shop");
    sql(&url, &format!("CREATE TABLE t AS SELECT generate_series(1, 1000), '{SECRET}' AS note"));
    for node in 0..6 {
        sql(&cluster.url_at(&url, node), &format!("CREATE TABLE \"{SECRET}{node}\" ()"));
    }
    cluster.run("db log shop");
    let away = cluster.replicas("shop").into_iter().find(|&it| it != 0).unwrap();
    assert!((0..6).all(|node| holds_secret(&cluster.data_dir(node).join("audit"))));
    cluster.kill(away);
    let said = cluster.run("db drop shop --purge");
    for node in (0..6).filter(|&node| holds_secret(&cluster.data_dir(node))) {
        assert!(said.contains(&format!("node {node}")), "node {node} has some of it: {said}");
    }
    cluster.restart(away);
    for node in 0..6 {
        eventually("the last byte", || (!holds_secret(&cluster.data_dir(node))).then_some(()));
    }
}

#[test]
fn a_node_may_stop_only_with_no_rows_in_its_files_and_then_holds_up_no_purge() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, &format!("CREATE TABLE t AS SELECT generate_series(1, 1000), '{SECRET}' AS note"));
    eventually("the rows", || holds_secret(&cluster.data_dir(2)).then_some(()));
    cluster.run("local add --nodes 1");
    cluster.run("fleet drain 2");
    let may_stop = || cluster.json("fleet status")["nodes"][2]["power"] == "may-stop";
    eventually("the node to be released", || may_stop().then_some(()));
    cluster.kill(2);
    assert!(!holds_secret(&cluster.data_dir(2)));
    cluster.run("db drop shop --purge");
    for node in 0..4 {
        eventually("the last byte", || (!holds_secret(&cluster.data_dir(node))).then_some(()));
    }
}

#[test]
fn a_drop_or_a_rewind_that_says_not_which_database_it_means_changes_nothing() {
    let cluster = Cluster::start_with("--nodes 1");
    let bearer = format!("Bearer {}", cluster.token);
    let token = [("Authorization", bearer.as_str())];
    cluster.create("shop");
    cluster.run(&format!("fleet backups --to {}", cluster.dir.path().join("backups").display()));
    cluster.run("db backup shop");
    let before = cluster.json("db list");
    let described = http(&cluster, "GET /openapi.json", &[], "").1;
    for (method, path) in [("DELETE", ""), ("POST", "/rewind")] {
        let body = if path.is_empty() { "" } else { r#"{"to": "latest"}"# };
        let call = format!("{method} /v1/databases/shop{path}");
        assert_eq!(http(&cluster, &call, &token, body).0, 428, "{call}");
        let call = &described["paths"][format!("/v1/databases/{{name}}{path}")];
        let mut parameters = call[method.to_lowercase()]["parameters"].as_array().unwrap().iter();
        assert!(parameters.any(|it| it["name"] == "If-Match" && it["required"] == true), "{call}");
    }
    assert_eq!(cluster.json("db list"), before);
}

#[test]
fn a_delete_that_a_proxy_held_back_can_be_undone_and_a_purge_needs_the_id() {
    let cluster = Cluster::start_with("--nodes 1");
    let bearer = format!("Bearer {}", cluster.token);
    let call = |call, id| {
        http(&cluster, call, &[("Authorization", bearer.as_str()), ("If-Match", id)], "").0
    };
    cluster.create("shop");
    let first = text(&cluster.show("shop")["id"]);
    cluster.run("db drop shop");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT 7");
    cluster.refuses("db undrop shop", "has been taken");

    assert_eq!(call("DELETE /v1/databases/shop?purge=true", "*"), 428);
    assert_eq!(call("DELETE /v1/databases/shop?purge=true", "t0"), 412);
    assert_eq!(call("DELETE /v1/databases/shop", "*"), 200);
    cluster.refuses("db drop shop --purge", "give --id");
    let eve = cluster.run("token create --customer eve");
    cluster.refuses(&format!("db undrop shop --token {eve}"), "is not yours");
    cluster.refuses(&format!("db drop shop --purge --id {first} --token {eve}"), "no database");
    assert_eq!(cluster.json(&format!("db list --dropped --token {eve}")), json!([]));

    assert_eq!(call("POST /v1/databases/shop/undrop", "*"), 200);
    assert_eq!(call("DELETE /v1/databases/shop?purge=true", &first), 200);
    assert_eq!(cluster.json("db list --dropped"), json!([]));
    assert_eq!(sql(&url, "TABLE t"), "7");
}

#[test]
fn a_purge_reaches_the_files_of_a_node_that_its_replica_had_left() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(
        &url,
        &format!("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id, '{SECRET}' AS note"),
    );
    eventually("the rows", || holds_secret(&cluster.data_dir(2)).then_some(()));
    cluster.run("local add --nodes 1");
    cluster.run("fleet drain 2");
    // Nor does a file that was set aside escape by being damaged.
    let partition = &cluster.json("db show shop")["partitions"][0]["id"];
    let aside = cluster.data_dir(2).join("replicas-set-aside");
    fs::create_dir_all(&aside).unwrap();
    fs::write(aside.join(format!("{partition}-2-9")), SECRET).unwrap();

    cluster.run("db drop shop --purge");
    for node in 0..4 {
        eventually("the last byte", || (!holds_secret(&cluster.data_dir(node))).then_some(()));
    }
}

#[test]
fn a_purge_reaches_the_files_of_a_damaged_node_unless_they_may_have_a_last_copy() {
    for is_forgotten in [false, true] {
        let cluster = Cluster::start();
        let (disk, kept) = (cluster.data_dir(2), cluster.create("kept"));
        sql(&kept, "CREATE TABLE t AS SELECT 7");
        sql(&cluster.create("shop"), &format!("CREATE TABLE t AS SELECT '{SECRET}' AS note"));
        eventually("the rows", || holds_secret(&disk.join("log")).then_some(()));
        cluster.kill(2);
        fs::remove_dir_all(disk.join("store")).unwrap();
        if is_forgotten {
            let forget = || cluster.command("fleet forget 2").output().unwrap().status.success();
            eventually("the node to be forgotten", || forget().then_some(()));
        }
        cluster.restart(2);
        let aside = disk.join("set-aside-1");
        eventually("a new start", || holds_secret(&aside).then_some(()));
        cluster.await_up(2);
        assert!(holds_secret(&aside));

        let is_alerted = || cluster.run("fleet status").contains("set-aside-1");
        if is_forgotten {
            let remains = "Node 2 keeps the files of a former disk in set-aside-1";
            cluster.refuses("db drop shop --purge", remains);
            cluster.refuses("db undrop shop", "purged");
            assert!(is_alerted() && holds_secret(&aside));
            fs::remove_dir_all(aside).unwrap();
        } else {
            let purge = cluster.command("db drop shop --purge").output().unwrap();
            // The purge may come before the disk has left the roster.
            let is_named = String::from_utf8_lossy(&purge.stderr).contains("set-aside-1");
            assert!(is_named || purge.status.success() && !holds_secret(&aside), "{purge:?}");
        }
        eventually("the last byte", || (!holds_secret(&disk)).then_some(()));
        assert!(!is_alerted());
        assert_eq!(sql(&kept, "TABLE t"), "7");
    }
}
