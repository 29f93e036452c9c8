//! Bad bits and bad sectors: a node gives its files up only once its peers can rebuild it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::faults::{rows, shop};
use crate::harness::{Cluster, eventually, sql, success, text, try_sql};

/// Fails every read of a file at the offset that `FILE.eio` holds.
const BAD_SECTOR: &str = r#"
    use std::ffi::{c_int, c_long, c_void};
    unsafe extern "C" {
        fn dlsym(handle: isize, name: *const std::ffi::c_char) -> *const c_void;
        fn __errno_location() -> *mut c_int;
    }
    type Read = unsafe extern "C" fn(c_int, *mut c_void, usize, c_long) -> isize;
    #[unsafe(no_mangle)]
    pub unsafe extern "C" fn pread(fd: c_int, to: *mut c_void, count: usize, at: c_long) -> isize {
        let file = std::fs::read_link(format!("/proc/self/fd/{fd}")).unwrap_or_default();
        let bad = std::fs::read_to_string(file.with_extension("eio")).ok();
        if bad.is_some_and(|it| (at..at + count as c_long).contains(&it.parse().unwrap())) {
            *__errno_location() = 5;
            return -1;
        }
        std::mem::transmute::<_, Read>(dlsym(-1, c"pread64".as_ptr()))(fd, to, count, at)
    }
"#;

/// Three nodes that have stopped, with a small database and a table of about `megabytes` in another.
fn stopped(options: &str, megabytes: u32) -> (Cluster, [String; 2], [PathBuf; 3]) {
    let cluster = Cluster::start_with(options);
    let (small, large) = (shop(&cluster, "small"), cluster.create("large"));
    let noise = "(SELECT string_agg(md5((n * 100 + m)::text), '') FROM generate_series(1, 32) m)";
    let count = megabytes * 1000;
    sql(
        &large,
        &format!("CREATE TABLE t AS SELECT {noise} AS v FROM generate_series(1, {count}) n"),
    );
    let disks = [0, 1, 2].map(|node| cluster.data_dir(node));
    cluster.run("local down");
    (cluster, [small, large], disks)
}

fn largest_table_file(disk: &Path) -> PathBuf {
    let files = fs::read_dir(disk.join("store")).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|file| file.extension().is_some_and(|it| it == "sst"));
    tables.max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

fn flip_a_bit(disk: &Path, percent: usize) {
    let file = largest_table_file(disk);
    let mut bytes = fs::read(&file).unwrap();
    let at = bytes.len() * percent / 100;
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn await_rebuilt(cluster: &Cluster, node: usize, disk: &Path) {
    eventually("a new start", || disk.join("set-aside-1").exists().then_some(()));
    cluster.await_up(node);
}

#[test]
fn nodes_that_are_all_damaged_keep_their_files_and_serve_the_rest() {
    let (cluster, [small, large], disks) = stopped("", 2);
    (0..3).for_each(|node| flip_a_bit(&disks[node], 20 + 25 * node));
    (0..3).for_each(|node| cluster.restart(node));
    for node in 0..3 {
        eventually("the node to say what it waits for", || {
            assert!(disks.iter().all(|disk| !disk.join("set-aside-1").exists()));
            let fleet = cluster.json("fleet status");
            fleet["nodes"][node]["waiting_for"].as_str()?.contains("away or damaged").then_some(())
        });
    }
    sql(&small, "INSERT INTO t VALUES (2)");
    assert_eq!(rows(&small), "1 2");
    eventually("the damage to be named", || {
        let error = try_sql(&large, "SELECT count(md5(v)) FROM t").unwrap_err();
        (error.code()?.code() == "58030").then_some(())
    });
}

#[test]
fn two_damaged_nodes_are_rebuilt_one_after_the_other() {
    let (cluster, [small, large], disks) = stopped("", 2);
    (0..2).for_each(|node| flip_a_bit(&disks[node], 20 + 25 * node));
    (0..3).for_each(|node| cluster.restart(node));
    (0..2).for_each(|node| await_rebuilt(&cluster, node, &disks[node]));
    assert_eq!([rows(&small), sql(&large, "SELECT count(md5(v)) FROM t")], ["1", "2000"]);
    assert!(disks[0].join("set-aside-1/store").exists(), "there was room for them");
}

#[test]
fn nodes_that_cannot_open_their_files_leave_them_for_when_they_can() {
    let (cluster, [small, _], disks) = stopped("", 1);
    let rename = |from, to| {
        disks[..2].iter().for_each(|disk| fs::rename(disk.join(from), disk.join(to)).unwrap());
    };
    rename("log", "unmounted");
    (0..3).for_each(|node| cluster.restart(node));
    let log = text(&cluster.node(0)["log"]);
    eventually("the node to say what it waits for", || {
        assert!(disks.iter().all(|disk| !disk.join("set-aside-1").exists()));
        fs::read_to_string(&log).unwrap().contains("away or damaged").then_some(())
    });
    // One at a time would let the first be rebuilt, and rightly.
    cluster.kill(2);
    rename("unmounted", "log");
    cluster.restart(2);
    cluster.await_up(2);
    assert_eq!(rows(&small), "1");
}

#[test]
fn a_node_that_cannot_open_its_files_is_rebuilt_if_its_peers_are_sound() {
    let (cluster, [small, _], disks) = stopped("", 1);
    fs::remove_file(disks[0].join("identity")).unwrap();
    (0..3).for_each(|node| cluster.restart(node));
    await_rebuilt(&cluster, 0, &disks[0]);
    assert_eq!(rows(&small), "1");
}

#[test]
fn a_node_with_an_unreadable_sector_is_rebuilt() {
    let (cluster, [_, large], disks) = stopped("", 2);
    let [source, library] = ["sector.rs", "sector.so"].map(|name| cluster.dir.path().join(name));
    fs::write(&source, BAD_SECTOR).unwrap();
    let options = ["--edition=2021", "--crate-type=cdylib", "-o"];
    success(Command::new("rustc").args(options).arg(&library).arg(&source));
    fs::write(largest_table_file(&disks[0]).with_extension("eio"), "100000").unwrap();
    success(cluster.command("local start --node 0").env("LD_PRELOAD", &library));
    (1..3).for_each(|node| cluster.restart(node));
    await_rebuilt(&cluster, 0, &disks[0]);
    assert_eq!(sql(&large, "SELECT count(md5(v)) FROM t"), "2000");
}

#[test]
fn files_that_the_peers_have_verified_make_way_for_a_rebuild_that_needs_their_room() {
    let (cluster, [_, large], disks) = stopped("--disk size=20GB", 2);
    cluster.run("local up");
    cluster.kill(0);
    // It takes no real room, and counts against the simulated disk.
    let ballast = fs::File::create(disks[0].join("store/ballast")).unwrap();
    ballast.set_len(12_000_000_000).unwrap();
    flip_a_bit(&disks[0], 30);
    cluster.restart(0);
    await_rebuilt(&cluster, 0, &disks[0]);
    assert!(!disks[0].join("set-aside-1/store").exists());
    assert_eq!(sql(&large, "SELECT count(md5(v)) FROM t"), "2000");
}
