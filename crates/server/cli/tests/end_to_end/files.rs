//! A database that is large for its nodes, and so has files of its own.

use std::fs;

use crate::harness::{Cluster, eventually, sql, text};

const SUMS: &str = "SELECT count(*), sum(id), sum(length(body)), md5(string_agg(left(body, 4), '' ORDER BY id)) FROM t";

fn logs(cluster: &Cluster, node: usize, words: &str) -> bool {
    fs::read_to_string(text(&cluster.node(node)["log"])).unwrap().contains(words)
}

fn table_bytes(cluster: &Cluster, node: usize) -> u64 {
    let files = cluster.data_dir(node).join("store").read_dir().unwrap().flatten();
    let tables = files.filter(|it| it.path().extension().is_some_and(|it| it == "sst"));
    tables.flat_map(|it| it.metadata()).map(|it| it.len()).sum()
}

#[test]
fn it_moves_and_is_restored_as_files_and_outlasts_kills() {
    let cluster = Cluster::start_with("--nodes 4 --node-memory 256MiB");
    cluster.run("fleet autopilot off");
    let url = cluster.create("large");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, body text)");
    let body = "(SELECT string_agg(md5(n || '-' || i), '') FROM generate_series(1, 128) i)";
    sql(&url, &format!("INSERT INTO t SELECT n, {body} FROM generate_series(1, 10000) n"));
    let replicas = cluster.replicas("large");
    for &node in &replicas {
        eventually("files of its own", || {
            logs(&cluster, node, "has files of its own").then_some(())
        });
    }
    sql(&url, "DELETE FROM t WHERE id % 100 = 0; UPDATE t SET body = 'short' WHERE id % 100 = 1");
    let (sums, spare) = (sql(&url, SUMS), (0..).find(|it| !replicas.contains(it)).unwrap());

    let partition = cluster.json("db show large")["partitions"][0]["id"].take();
    cluster.run(&format!("db move large --partition {partition} --to {spare} --wait"));
    assert!(logs(&cluster, spare, "files are copied"));
    assert_eq!(sql(&url, SUMS), sums);
    let left = replicas.into_iter().find(|it| !cluster.replicas("large").contains(it)).unwrap();
    eventually("the old files to go", || (table_bytes(&cluster, left) < 4 << 20).then_some(()));

    let place = tempfile::tempdir().unwrap();
    cluster.run(&format!("fleet backups --to {} --every never", place.path().display()));
    cluster.run("db backup large");
    let copy = text(&cluster.json("db restore copy --from large")["url"]);
    assert!(logs(&cluster, cluster.leader("copy"), "restored from files"));
    (0..4).for_each(|node| cluster.kill(node));
    cluster.run("local up");
    assert_eq!([sql(&url, SUMS), sql(&copy, SUMS)], [sums.clone(), sums]);
    assert_eq!(
        cluster.json("db show copy")["used_bytes"],
        cluster.json("db show large")["used_bytes"]
    );
}
