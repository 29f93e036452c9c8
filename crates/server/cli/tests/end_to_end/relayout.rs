//! Moves of rows that are killed at each step, cancelled, left without room, or outrun, and those of large rows.

use std::fs::{self, File};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::budgets::peak_mib;
use crate::harness::{Cluster, connect, eventually, open_write, sql, text, try_sql};
use crate::splits::Stop;

const SCHEMA: &str = "
    CREATE TABLE team (id int PRIMARY KEY);
    CREATE TABLE project (id serial PRIMARY KEY, team int REFERENCES team);
    CREATE TABLE task (id serial PRIMARY KEY, project int REFERENCES project, tag int UNIQUE, body text);
    CREATE INDEX ON task (project);
    INSERT INTO team SELECT generate_series(1, 8);
    INSERT INTO project (team) SELECT 1 + n % 8 FROM generate_series(1, 50) n;
    INSERT INTO task (project, tag, body)
        SELECT 1 + n % 50, -n, repeat('x', 1000) FROM generate_series(1, 2000) n";
/// Through the table, and through each parent's list of children.
const COUNTS: &str = "SELECT (SELECT count(DISTINCT tag) FROM task),
    sum((SELECT count(*) FROM task WHERE task.project = project.id)) FROM project";
/// What the home's leader logs, in order.
const STEPS: [&str; 5] = [
    "a move begins",
    "a move catches up",
    "a move compares",
    "a move raises the fence",
    "a move hands over",
];

fn tracker(options: &str) -> (Cluster, String) {
    let cluster = Cluster::start_with(options);
    cluster.run("fleet autopilot off");
    let url = cluster.create("tracker");
    sql(&url, SCHEMA);
    (cluster, url)
}

fn order(cluster: &Cluster, partitions: usize) -> String {
    let layout = json!({"tables": {
        "team": {"by": {"columns": ["id"]}},
        "project": {"with_parent": "team"},
        "task": {"with_parent": "project"},
    }});
    let file = cluster.dir.path().join("layout.json");
    fs::write(&file, layout.to_string()).unwrap();
    format!("db split tracker --partitions {partitions} --layout {}", file.display())
}

fn partitions(cluster: &Cluster) -> usize {
    cluster.show("tracker")["partitions"].as_array().unwrap().len()
}

/// Kills every node as soon as one has logged `step`, once `order` has been given.
fn kill_all_after(cluster: &Cluster, order: &str, step: &str) {
    let nodes = [0, 1, 2].map(|node| cluster.node(node));
    let logged = || {
        let logs = nodes.iter().map(|node| fs::read_to_string(text(&node["log"])).unwrap());
        logs.map(|log| log.matches(step).count()).sum::<usize>()
    };
    let (before, give_up) = (logged(), Instant::now() + Duration::from_secs(60));
    cluster.run(order);
    while logged() == before {
        assert!(Instant::now() < give_up, "no node has logged that {step}");
        thread::sleep(Duration::from_millis(1));
    }
    for node in &nodes {
        let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, Signal::KILL).unwrap();
    }
    (0..3).for_each(|it| eventually("its death", || cluster.node(it)["pid"].as_null()));
}

#[test]
fn a_move_goes_on_and_loses_nothing_when_every_node_is_killed_after_any_of_its_steps() {
    let (cluster, url) = tracker("--disk fsync=10ms");
    let stop = AtomicBool::new(false);
    let acknowledged = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let add = |tag: &u32| {
                let project = "INSERT INTO project (team) VALUES (1) RETURNING id";
                let task = format!("INSERT INTO task (project, tag) SELECT id, {tag} FROM new");
                let added = try_sql(&url, &format!("WITH new AS ({project}) {task}"));
                added.inspect_err(|_| thread::sleep(Duration::from_millis(50))).is_ok()
            };
            Vec::from_iter((0..).take_while(|_| !stop.load(Ordering::Relaxed)).filter(add))
        });
        let _stop = Stop(&stop);
        for (done, (step, count)) in (1..).zip(STEPS.into_iter().zip([3, 2, 4, 3, 1])) {
            kill_all_after(&cluster, &order(&cluster, count), step);
            cluster.run("local up");
            eventually("the move", || {
                (cluster.show("tracker")["moves_done"] == done).then_some(())
            });
            let counts = eventually("the counts", || try_sql(&url, COUNTS).ok());
            let (tags, listed) = counts.split_once('|').unwrap();
            assert_eq!((partitions(&cluster), tags), (count, listed), "after {step}");
        }
        drop(_stop);
        writer.join().unwrap()
    });
    let found =
        format!("SELECT count(*) FROM task WHERE tag < 0 OR tag = ANY(ARRAY{acknowledged:?})");
    assert_eq!(sql(&url, &found), (2000 + acknowledged.len()).to_string());
}

#[test]
fn a_move_that_is_cancelled_or_runs_out_of_room_leaves_the_old_layout_serving() {
    let (cluster, url) = tracker("--disk fsync=30ms,size=1GB");
    let is_as_it_was = || {
        let shown = cluster.show("tracker");
        assert_eq!([&shown["moves_running"], &shown["moves_done"]], [0, 0]);
        assert_eq!((partitions(&cluster), sql(&url, COUNTS)), (1, "2000|2000".into()));
    };
    let write = "UPDATE task SET body = '' WHERE id = 1";
    cluster.refuses("db split tracker --cancel", "is not being split");
    let mut writer = open_write(&url, write);
    cluster.run(&order(&cluster, 3));
    eventually("a copy", || cluster.show("tracker")["split_rows"].as_u64().filter(|&it| it > 0));
    cluster.run("db split tracker --cancel");
    writer.batch_execute("COMMIT").unwrap();
    eventually("the end", || (cluster.show("tracker")["moves_running"] == 0).then_some(()));
    is_as_it_was();

    let (ballast, writer) = (cluster.data_dir(1).join("ballast"), open_write(&url, write));
    thread::scope(|scope| {
        let waiting = format!("{} --wait", order(&cluster, 3));
        let cluster = &cluster;
        scope.spawn(move || cluster.refuses(&waiting, "it had: there was no room on node 1"));
        eventually("the order", || (cluster.show("tracker")["moves_running"] == 1).then_some(()));
        File::create(&ballast).unwrap().set_len(1_000_000_000).unwrap();
    });
    drop(writer);
    is_as_it_was();

    fs::remove_file(ballast).unwrap();
    cluster.run(&format!("{} --wait", order(&cluster, 3)));
    assert_eq!((partitions(&cluster), sql(&url, COUNTS)), (3, "2000|2000".into()));
}

#[test]
fn a_table_that_is_copied_to_every_partition_counts_once_against_the_size() {
    let cluster = Cluster::start();
    let url = cluster.run("db create shop --size 10MB --tps 200");
    sql(&url, "CREATE TABLE product (id int PRIMARY KEY, description text)");
    let add = |first: u32| {
        let ids = format!("generate_series({first}, {first} + 3999)");
        try_sql(&url, &format!("INSERT INTO product SELECT {ids}, repeat('x', 1000)"))
    };
    add(0).unwrap();
    let before = cluster.show("shop")["used_bytes"].clone();
    let layout = json!({"tables": {"product": "copied"}});
    cluster.run(&cluster.split_command("shop", &layout));
    assert_eq!(cluster.show("shop")["used_bytes"], before);
    add(4000).unwrap();
    assert_eq!(add(8000).unwrap_err().code().unwrap().code(), "53100");
}

#[test]
fn a_bulk_copy_ends_or_slows_its_writers_though_rows_are_appended_at_full_speed() {
    const APPEND: &str = "INSERT INTO t (x) SELECT repeat('x', 400) FROM generate_series(1, 5000)";
    let cluster = Cluster::start_with("--node-memory 1GiB --node-cores 3");
    cluster.run("fleet autopilot off");
    let (url, stop) = (cluster.run("db create app --size 2GB --tps 5000"), AtomicBool::new(false));
    sql(&url, "CREATE TABLE t (id bigserial PRIMARY KEY, x text)");
    let logs = [0, 1, 2].map(|node| text(&cluster.node(node)["log"]));
    let has_logged = |it| logs.iter().any(|log| fs::read_to_string(log).unwrap().contains(it));
    thread::scope(|scope| {
        let _stop = Stop(&stop);
        for _ in 0..5 {
            scope.spawn(|| {
                let mut client = connect(&url).unwrap();
                while !stop.load(Ordering::Relaxed) {
                    if let Err(error) = client.batch_execute(APPEND) {
                        assert_eq!(error.code().map(|it| it.code()), Some("40001"), "{error}");
                    }
                }
            });
        }
        thread::sleep(Duration::from_secs(2));
        cluster.run("db split app --partitions 3");
        let began = Instant::now();
        eventually("the copy's end", || {
            let is_late = began.elapsed() >= Duration::from_secs(20);
            assert!(!is_late, "the copy goes on, and nobody is slowed");
            (has_logged("a move catches up") || has_logged("a move slows")).then_some(())
        });
    });
}

#[test]
fn a_split_holds_no_large_row_in_memory() {
    const MEMORY_MIB: usize = 640;
    const ROW_MIB: usize = 100;
    let cluster = Cluster::start_with(&format!("--node-memory {MEMORY_MIB}MiB"));
    cluster.run("fleet autopilot off");
    let url = cluster.run("db create app --size 5GB --tps 2000");
    for table in 0..4 {
        sql(&url, &format!("CREATE TABLE t{table} (id int PRIMARY KEY, doc text)"));
        for row in 0..2 {
            let doc = format!("repeat('abcdefgh', {})", ROW_MIB << 17);
            sql(&url, &format!("INSERT INTO t{table} VALUES ({row}, {doc})"));
        }
    }
    let peak = || (0..3).map(|node| peak_mib(&cluster, node)).max().unwrap();
    let loaded = peak();
    cluster.run("db split app --partitions 2 --wait");
    assert!(peak() <= MEMORY_MIB.min(loaded + ROW_MIB), "from {loaded} MiB to {}", peak());
}

/// OVERFLOW-5, PLACE-2.
#[test]
fn large_rows_that_change_or_follow_their_parents_during_moves_arrive_whole() {
    const SHELVES: &str = "
        CREATE TABLE shelf (id int PRIMARY KEY, room int);
        CREATE TABLE book (shelf int REFERENCES shelf, id int, doc text, sum text, PRIMARY KEY (shelf, id));
        INSERT INTO shelf SELECT id, id FROM generate_series(0, 3) id;
        INSERT INTO book SELECT id % 4, id, doc, md5(doc)
            FROM generate_series(0, 7) id, repeat(id::text, 1500000) doc";
    const WHOLE: &str = "SELECT (SELECT count(*) FROM book),
        sum((SELECT count(*) FROM book WHERE book.shelf = shelf.id AND md5(doc) = sum)) FROM shelf";
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let (url, stop) = (cluster.create("library"), AtomicBool::new(false));
    sql(&url, SHELVES);
    let layout = json!({"tables": {"shelf": {"by": {"columns": ["room"]}}, "book": {"with_parent": "shelf"}}});
    let split = cluster.split_command("library", &layout);
    for partitions in [3, 2, 4] {
        stop.store(false, Ordering::Relaxed);
        thread::scope(|scope| {
            let _stop = Stop(&stop);
            scope.spawn(|| {
                for turn in (0..200).take_while(|_| !stop.load(Ordering::Relaxed)) {
                    let (shelf, length) = (turn % 4, 10_000 + turn * 7919 % 50_000);
                    let change = format!(
                        "UPDATE shelf SET room = room + 1 WHERE id = {shelf};
                        UPDATE book SET doc = new, sum = md5(new) FROM repeat(md5('{turn}'), {length}) new
                            WHERE shelf = {shelf} AND id = 0"
                    );
                    if let Err(error) = try_sql(&url, &change) {
                        assert_eq!(error.code().map(|it| it.code()), Some("40001"), "{error}");
                    }
                }
            });
            cluster.run(&split.replace("--partitions 3", &format!("--partitions {partitions}")));
        });
        assert_eq!(sql(&url, WHOLE), "8|8");
    }
}
