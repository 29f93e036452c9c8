//! Layouts that are learnt from a tenant's transactions.

use std::collections::BTreeSet;
use std::fs;
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Cluster, connect, eventually, sql, text};

/// No foreign key is declared, and no name gives anything away.
const SCHEMA: &str = "
    create table a (id serial primary key, x int, email text unique, n int default 0);
    create table b (id serial primary key, y int, z int);
    create table c (id int primary key, price int);
    create index on b (y);
    insert into a (x, email) select n % 40, 'secret' || n from generate_series(0, 399) n;
    insert into c select n * 1000, n from generate_series(1, 9) n";

/// Each uses two rows of `a` that have the same `x`, and adds a child to one.
fn work(url: &str, turns: std::ops::Range<usize>) {
    let mut client = connect(url).unwrap();
    for turn in turns {
        let one = turn * 37 % 400;
        let (other, item) = ((one + 40 * (1 + turn % 7)) % 400 + 1, (1 + turn % 9) * 1000);
        let statements = format!(
            "update a set n = n + 1 where email = 'secret{one}';
            select price from c where id = {item};
            insert into b (y, z) values ({other}, {item});
            update a set n = n - 1 where id = {other};
            select count(*) from b where y = {other}"
        );
        client.batch_execute(&statements).unwrap();
    }
}

fn placement(explained: &Value, table: &str) -> String {
    let mut tables = explained["tables"].as_array().unwrap().iter();
    text(&tables.find(|it| it["name"] == table).unwrap()["placement"])
}

#[test]
fn a_layout_is_learnt_and_explained_and_new_rows_join_their_families() {
    let cluster = Cluster::start();
    let url = cluster.create("app");
    sql(&url, SCHEMA);
    work(&url, 0..600);
    let said = cluster.run("db split app --partitions 4 --by workload --wait");
    assert!(said.contains("held back"), "{said}");
    work(&url, 600..780);
    for turn in 0..20 {
        sql(&url, &format!("select count(*) from a where n > {turn}"));
    }
    let explained = cluster.json("db explain app");
    assert!(placement(&explained, "a").starts_with("by x"), "{explained}");
    assert_eq!(placement(&explained, "b"), "with its parent in a, through y");
    assert_eq!(placement(&explained, "c"), "copied to every partition");
    assert_eq!(explained["predicted"]["cross_partition_share"], 0.0);
    assert_eq!(cluster.json("db show app")["committed_cross_partition"], 20);
    assert!(text(&explained["crossings"][0]["statement"]).contains("where n >"));
    assert_eq!(sql(&url, "select sum(n), (select count(*) from b) from a"), "0|780");

    let logs = (0..3).map(|node| fs::read_to_string(text(&cluster.node(node)["log"])).unwrap());
    let told: String = logs.chain([cluster.run("db explain app")]).collect();
    assert!(!told.contains("secret1"), "a key has leaked");
}

#[test]
fn the_subtables_of_a_table_are_placed_as_one() {
    let cluster = Cluster::start();
    let url = cluster.create("app");
    sql(&url, &SCHEMA.replace("z int);", "z int) partition by range (id);"));
    // The last has its columns in another order, and no rows yet.
    sql(
        &url,
        "create table b1 partition of b for values from (0) to (300);
        create table b2 partition of b for values from (300) to (600) partition by hash (id);
        create table b20 partition of b2 for values with (modulus 2, remainder 0);
        create table b21 partition of b2 for values with (modulus 2, remainder 1);
        create table b3 (z int, y int, id int not null);
        alter table b attach partition b3 default",
    );
    work(&url, 0..590);
    cluster.run("db split app --partitions 4 --by workload --wait");
    work(&url, 590..780);
    assert_eq!(placement(&cluster.json("db explain app"), "b"), "with its parent in a, through y");
    assert_eq!(cluster.json("db show app")["committed_cross_partition"], 0);
    assert_eq!(sql(&url, "select count(*), (select count(*) from b3) from b"), "780|181");
}

#[test]
fn no_trace_no_keys_a_cycle_or_a_huge_transaction_give_a_safe_layout_and_the_reason() {
    let cluster = Cluster::start();
    let url = cluster.create("app");
    assert!(cluster.run("db split app --partitions 2 --by workload --wait").contains("Only 0"));
    sql(
        &url,
        "create table hen (id int primary key, egg int);
        create table egg (id int primary key, hen int references hen);
        alter table hen add foreign key (egg) references egg deferrable initially deferred;
        create table diary (line text)",
    );
    sql(&url, "insert into diary select n::text from generate_series(1, 20000) n");
    assert!(cluster.run("db split app --partitions 3 --by workload --wait").contains("needs 100"));
    let mut client = connect(&url).unwrap();
    for n in 0..150 {
        let lay = format!("insert into hen values ({n}, -{n}); insert into egg values (-{n}, {n})");
        client.batch_execute(&format!("{lay}; insert into diary values ('laid')")).unwrap();
    }
    cluster.run("db split app --partitions 4 --by workload --wait");
    let counts = "select count(*), (select count(*) from diary) from hen join egg on egg.id = egg";
    assert_eq!(sql(&url, counts), "150|20150");
}

#[test]
fn a_crash_of_the_cutter_harms_no_node() {
    let cluster = Cluster::start();
    let url = cluster.create("app");
    sql(&url, SCHEMA);
    work(&url, 0..200);
    let pids = || [0, 1, 2].map(|node| cluster.node(node)["pid"].as_i64().unwrap());
    let nodes = pids();
    let mut seen = BTreeSet::new();
    let mut crash_children = || {
        let all = fs::read_dir("/proc")
            .unwrap()
            .filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
        for process in all.filter(|&it: &i32| seen.insert(it)) {
            let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
            if nodes.iter().any(|node| status.contains(&format!("PPid:\t{node}\n"))) {
                _ = kill_process(Pid::from_raw(process).unwrap(), Signal::ABORT);
            }
        }
    };
    // A child that was too quick to be caught has made its cut, and another is asked for.
    let refusal = eventually("both tries to crash", || {
        thread::scope(|scope| {
            let mut split = cluster.command("db split app --partitions 4 --by workload --wait");
            let split = scope.spawn(move || split.output().unwrap());
            while !split.is_finished() {
                crash_children();
            }
            Some(split.join().unwrap()).filter(|it| !it.status.success())
        })
    });
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("nothing changed"), "{refusal:?}");
    cluster.run("db split app --partitions 2 --by workload --wait");
    work(&url, 200..210);
    assert_eq!(pids(), nodes);
}
