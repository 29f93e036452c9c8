//! A purge that has succeeded has left nothing, whatever its database has been through.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::harness::{Cluster, connect, eventually, pid, sql, text};

const NODES: usize = 4;
const MARKER: &str = "marked-for-the-purge";
const TABLE: &str = "CREATE TABLE t (id text PRIMARY KEY, body bytea)";

/// Of about 2 kB that do not compress, with the marker in the key and in the body.
fn insert(rows: usize) -> String {
    let noise = "(SELECT decode(string_agg(md5(random() || '-' || n || i), ''), 'hex') FROM generate_series(1, 64) i)";
    format!(
        "INSERT INTO t SELECT md5(random()::text) || '{MARKER}', {noise} || '{MARKER}'::bytea || {noise}
         FROM generate_series(1, {rows}) n"
    )
}

/// A key has its text with 2 added to each byte.
fn is_marked(file: &Path) -> bool {
    let (bytes, in_key) =
        (fs::read(file).unwrap_or_default(), Vec::from_iter(MARKER.bytes().map(|it| it + 2)));
    bytes.windows(MARKER.len()).any(|it| {
        [MARKER.as_bytes(), &in_key].iter().any(|marker| it[0] == marker[0] && it == *marker)
    })
}

fn within(folder: &Path) -> Vec<PathBuf> {
    folder.read_dir().into_iter().flatten().flatten().map(|it| it.path()).collect()
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() {
        within(&path).into_iter().flat_map(files_under).collect()
    } else {
        vec![path]
    }
}

/// The files that a process and its children have open, also those that have no name any more.
fn open_files(process: &str) -> Vec<PathBuf> {
    let folder = Path::new("/proc").join(process);
    let mut files = within(&folder.join("fd"));
    files.retain(|it| it.is_file());
    for thread in within(&folder.join("task")) {
        let children = fs::read_to_string(thread.join("children")).unwrap_or_default();
        files.extend(children.split_whitespace().flat_map(open_files));
    }
    files
}

fn marked_files(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let process = pid(&cluster.node(node)).unwrap().as_raw_nonzero().to_string();
    let mut files = files_under(cluster.data_dir(node));
    files.extend(open_files(&process));
    files.retain(|it| is_marked(it));
    files.into_iter().map(|it| fs::read_link(&it).unwrap_or(it)).collect()
}

#[test]
fn no_file_or_descriptor_has_a_row_of_a_small_large_split_moved_or_restored_database() {
    let cluster = Cluster::start_with(&format!("--nodes {NODES} --node-memory 256MiB"));
    let place = tempfile::tempdir().unwrap();
    cluster.run("fleet autopilot off");
    cluster.run(&format!("fleet backups --to {} --every never", place.path().display()));
    let bystander = cluster.create("bystander");
    sql(&bystander, "CREATE TABLE t (note text)");
    let mut databases = Vec::new();
    for (name, rows) in [("small", 100), ("large", 8000), ("split", 2000)] {
        let url = cluster.create(name);
        sql(&url, TABLE);
        sql(&url, &insert(rows));
        databases.push((name, url));
    }
    let replicas = cluster.replicas("large");
    let logs =
        |node, words| fs::read_to_string(text(&cluster.node(node)["log"])).unwrap().contains(words);
    for &node in &replicas {
        eventually("files of its own", || logs(node, "has files of its own").then_some(()));
    }
    let spare = (0..NODES).find(|it| !replicas.contains(it)).unwrap();
    let partition = cluster.json("db show large")["partitions"][0]["id"].take();
    cluster.run(&format!("db move large --partition {partition} --to {spare} --wait"));
    cluster.run("db split split --partitions 3 --by hash --wait");
    cluster.run("db backup large");
    databases.push(("restored", text(&cluster.json("db restore restored --from large")["url"])));
    assert!((0..NODES).any(|node| logs(node, "restored from files")));
    assert!((0..NODES).all(|node| !marked_files(&cluster, node).is_empty()));

    let (has_ended, mut notes) = (AtomicBool::new(false), 0);
    std::thread::scope(|threads| {
        for (_, url) in &databases {
            let mut session = connect(url).unwrap();
            let has_ended = &has_ended;
            threads.spawn(move || {
                while !has_ended.load(Relaxed) && session.batch_execute(&insert(20)).is_ok() {}
            });
        }
        let purging = threads.spawn(|| {
            let purge = |(name, _): &(_, _)| cluster.run(&format!("db drop {name} --purge"));
            let answers = String::from_iter(databases.iter().map(purge));
            // A node that an answer names may take longer.
            let (slow, done): (Vec<_>, Vec<_>) =
                (0..NODES).partition(|it| answers.contains(&format!("node {it}")));
            let left = Vec::from_iter(done.into_iter().flat_map(|it| marked_files(&cluster, it)));
            for node in slow {
                eventually("the last byte", || {
                    marked_files(&cluster, node).is_empty().then_some(())
                });
            }
            left
        });
        while !purging.is_finished() {
            sql(&bystander, "INSERT INTO t VALUES ('kept')");
            notes += 1;
        }
        has_ended.store(true, Relaxed);
        assert_eq!(purging.join().unwrap(), [] as [PathBuf; 0]);
    });
    assert_eq!(sql(&bystander, "SELECT count(*) FROM t"), notes.to_string());
}
