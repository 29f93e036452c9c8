//! Keys of backups that other clusters have, or that the host has removed.

use std::fs;
use std::path::Path;

use tempfile::TempDir;

use crate::harness::{Cluster, eventually, sql, text, try_sql};

const KEYS: [&str; 2] = ["5b1e0c7f93ad4628e0f7c1b95d3a8642", "c84f20e6a1d79b3507fe6a2c918d43b0"];

fn start_with_keys(file: &Path, keys: &[&str]) -> Cluster {
    fs::write(file, keys.join("\n")).unwrap();
    Cluster::start_with(&format!("--nodes 1 --backup-key-file {}", file.display()))
}

fn address(cluster: &Cluster) -> String {
    text(&cluster.json("local status")["address"])
}

#[test]
fn clusters_with_different_keys_share_a_place_and_a_name() {
    let folder = TempDir::new().unwrap();
    let place = folder.path().join("place");
    let clusters = [0, 1].map(|it| start_with_keys(&folder.path().join(KEYS[it]), &[KEYS[it]]));
    let urls = clusters.each_ref().map(|cluster| {
        cluster.run(&format!("fleet backups --to {}", place.display()));
        cluster.create("shop")
    });
    for (number, (cluster, url)) in clusters.iter().zip(urls).enumerate() {
        sql(&url, &format!("CREATE TABLE t AS SELECT {number}"));
        cluster.run("db backup shop");
        let copy = cluster.run("db restore copy --from shop --at latest");
        assert_eq!(sql(&copy, "TABLE t"), number.to_string());
    }
}

#[test]
fn backups_and_the_archive_go_on_when_a_former_key_is_removed() {
    let folder = TempDir::new().unwrap();
    let [key_file, place] = ["keys", "place"].map(|it| folder.path().join(it));
    let cluster = start_with_keys(&key_file, &KEYS[..1]);
    cluster.run(&format!("fleet backups --to {}", place.display()));
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT 1");
    let former = cluster.run("db backup shop");
    cluster.run("db restore archived --from shop --at latest");
    cluster.run("db drop archived --purge");

    fs::write(&key_file, KEYS[1]).unwrap();
    cluster.kill(0);
    cluster.restart(0);
    assert_ne!(cluster.run("db backup shop"), former, "that one cannot be read");
    sql(&url, "INSERT INTO t VALUES (2)");
    let copy = cluster.run("db restore copy --from shop --at latest");
    assert_eq!(sql(&copy, "SELECT count(*) FROM t"), "2");
    cluster.refuses(&format!("db restore first --from {former}"), "is encrypted with the key");

    let new = start_with_keys(&folder.path().join("other"), &KEYS[1..]);
    let moved = url.replace(&address(&cluster), &address(&new));
    let count = eventually("a list under the new key", || {
        _ = new.command(&format!("fleet restore --from {}", place.display())).output();
        try_sql(&moved, "SELECT count(*) FROM t").ok()
    });
    assert_eq!(count, "2");

    fs::write(&key_file, [KEYS[1], KEYS[0]].join("\n")).unwrap();
    assert_eq!(sql(&cluster.run(&format!("db restore first --from {former}")), "TABLE t"), "1");
}
