//! What a session is told when it takes too much memory or time, and that its node goes on (R14).
//! `make siege` has many more attacks, and measures what they do to a neighbour.

use std::thread::{scope, sleep};
use std::time::Duration;

use postgres::types::ToSql;

use crate::harness::{Cluster, connect, eventually, sql, text};
use crate::wire::{Wire, frame, strings};

const CANCEL_REQUEST: u32 = 80_877_102;
const WORKS: &str = "columns ?column?:23 | row 1 | SELECT 1 | ready I";

/// A database's URLs at its leader and at another node.
fn two_ways(cluster: &Cluster, name: &str) -> [String; 2] {
    let (url, leader) = (cluster.create(name), cluster.leader(name));
    [leader, (leader + 1) % 3].map(|index| cluster.url_at(&url, index))
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((1..=count).map(item)).join(",")
}

/// It is planned in one poll, which would take minutes.
fn endless_planning() -> String {
    let (cube, rest) = (list(12, |n| format!("x+{n}")), list(1500, |n| format!("x-{n}")));
    format!("SELECT 1 FROM generate_series(1, 2) x GROUP BY CUBE({cube}), {rest}")
}

/// Repeats `messages`, with a new number for each `#`, until something else than `usual` is heard.
fn until_refused(wire: &mut Wire, messages: &[&str], usual: &str) -> String {
    let mut heard = (0..2000).map(|round| {
        let lines = Vec::from_iter(messages.iter().map(|it| it.replace('#', &round.to_string())));
        wire.say(&Vec::from_iter(lines.iter().map(String::as_str)));
        wire.hear()
    });
    heard.find(|heard| !heard.starts_with(usual)).expect("a refusal")
}

#[test]
fn a_row_that_there_is_no_room_to_send_is_not_sent_in_part() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 160MiB");
    let mut client = connect(&cluster.create("hog")).unwrap();
    // The first of them to fail has room for its value, and none for the copy that would be sent.
    let select = |megabytes: usize| {
        client.batch_execute(&format!("SELECT 1, repeat('x', {megabytes}000000)")).err()
    };
    let refusal = (30..120).step_by(10).find_map(select).unwrap();
    assert_eq!(refusal.code().map(|it| it.code()), Some("53200"), "{refusal}");
    client.batch_execute("SELECT 1").unwrap();
}

/// The most memory that a node's process has had.
pub fn peak_mib(cluster: &Cluster, index: usize) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node(index)["pid"]));
    let kib =
        status.unwrap().split_once("VmHWM:").unwrap().1.split_whitespace().next().map(str::parse);
    kib.unwrap().unwrap_or(usize::MAX) >> 10
}

#[test]
fn a_tree_that_fits_is_not_copied_where_its_copy_would_not() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 512MiB");
    let mut wire = Wire::open(&cluster.create("hog"));
    let query = format!("SELECT 1 WINDOW w AS (PARTITION BY {})", list(200_000, |_| "1".into()));
    let heard = wire.query(&format!("WITH RECURSIVE a AS ({query}), b AS (SELECT 1) SELECT 1"));
    assert_eq!(heard, "ERROR 53200 | ready I");
    assert!(peak_mib(&cluster, 0) < 563, "{} MiB", peak_mib(&cluster, 0));
}

#[test]
fn the_checks_that_a_leader_has_bound_give_way_when_memory_is_tight() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 160MiB");
    let url = cluster.create("hog");
    let row = format!("({})", list(100, |_| "a".into()));
    sql(&url, &format!("CREATE TABLE t (a int PRIMARY KEY CHECK ({row} <= {row}))"));
    let create =
        |n| format!("CREATE TABLE t{n} (LIKE t INCLUDING ALL, FOREIGN KEY (a) REFERENCES t);");
    sql(&url, &String::from_iter((0..900).map(create)));
    let mut wire = Wire::open(&url);
    for n in 0..900 {
        assert_eq!(wire.query(&format!("INSERT INTO t{n} VALUES (1)")), "ERROR 23503 | ready I");
    }
    assert!(peak_mib(&cluster, 0) < 240, "{} MiB", peak_mib(&cluster, 0));
}

#[test]
fn memory_of_every_kind_is_refused_and_the_session_goes_on() {
    let cluster = Cluster::start_with("--node-memory 160MiB");
    let megabyte = "x".repeat(1 << 20);
    for url in two_ways(&cluster, "hog") {
        let mut wire = Wire::open(&url);
        let values = list(20, |n| format!("repeat('x', 19000000 + {n})"));
        let row = wire.query(&format!("SELECT num_nulls({values})"));
        assert!(row.ends_with("ERROR 53200 | ready I"), "{row}");
        let tree = format!("SELECT 1 FROM t WHERE x IN ({})", list(50_000, |n| format!("x+{n}")));
        assert_eq!(wire.query(&tree), "ERROR 53200 | ready I");
        wire.send(b'Q', &strings(&[&" ".repeat(100 << 20)]));
        assert_eq!(wire.hear(), "ERROR 53200 | ready I");
        assert_eq!(wire.query("SELECT 1"), WORKS);

        wire.say(&["query BEGIN; SAVEPOINT s", "parse p SELECT $1::text", "sync"]);
        assert!(wire.hear().ends_with("ready T") && wire.hear().ends_with("ready T"));
        let bind = format!("bind c# p {megabyte}");
        assert!(until_refused(&mut wire, &[&bind, "sync"], "bound").starts_with("ERROR 53200"));
        assert_eq!(wire.query("ROLLBACK TO s"), "ROLLBACK | ready T");
        let cursor = "query DECLARE c# CURSOR FOR SELECT y || n
            FROM (SELECT repeat('x', 2000000) y OFFSET 0) s, generate_series(1, 9) n; MOVE c#";
        let refusal = until_refused(&mut wire, &[cursor], "DECLARE CURSOR | MOVE 1");
        assert!(refusal.ends_with("ERROR 53200 | ready E"), "{refusal}");
        assert_eq!(wire.query("ROLLBACK TO s; COMMIT"), "ROLLBACK | COMMIT | ready I");
        assert_eq!(wire.query("SELECT 1"), WORKS);
    }
    let leader = cluster.leader("hog");
    let metrics = cluster.get(leader, "/metrics", Some(&cluster.token)).1;
    let series = r#"rookery_limit_strikes_total{database="hog",limit="memory_share"} 5"#;
    assert!(metrics.contains(series), "{metrics}");
    let log = std::fs::read_to_string(text(&cluster.node(leader)["log"])).unwrap();
    let lines = log.lines().filter(|line| line.contains("hog") && line.contains("memory_share"));
    assert!((1..5).contains(&lines.count()), "{log}");
}

#[test]
fn sessions_that_each_hold_little_are_ended_when_together_they_fill_the_node() {
    let cluster = Cluster::start_with("--node-memory 128MiB");
    let [hog, other] = ["hog", "other"].map(|name| cluster.url_at(&cluster.create(name), 0));
    let mut modest = Wire::open(&other);
    modest.say(&[&format!("parse p SELECT length('{}')", "x".repeat(300_000)), "sync"]);
    assert_eq!(modest.hear(), "parsed | ready I");
    let unfinished = frame(b'Q', &vec![b' '; 700_000]);
    let mut hogs = Vec::from_iter((0..150).map(|_| Wire::open(&hog)));
    hogs.iter_mut().for_each(|wire| wire.send_bytes(&unfinished[..699_000]));
    hogs.iter().for_each(|wire| wire.socket.set_nonblocking(true).unwrap());
    let ended = eventually("an eviction", || {
        hogs.iter().position(|wire| wire.socket.peek(&mut [0]).is_ok())
    });
    hogs[ended].socket.set_nonblocking(false).unwrap();
    assert_eq!(hogs[ended].hear(), "FATAL 53200 | closed");
    assert_eq!(modest.query("SELECT 1"), WORKS);
}

#[test]
fn planning_that_never_pauses_holds_up_nobody_and_can_be_stopped() {
    let cluster = Cluster::start();
    let urls = two_ways(&cluster, "hog");
    for url in &urls {
        let mut wire = Wire::open(url);
        wire.query("BEGIN; SET statement_timeout = 300; SAVEPOINT s");
        assert_eq!(wire.query(&endless_planning()), "ERROR 57014 | ready E");
        assert_eq!(wire.query("ROLLBACK TO s; COMMIT"), "ROLLBACK | COMMIT | ready I");
    }
    // As many as the leader has threads. Nothing but a cancel request ends them with 57014.
    let mut hogs = urls.each_ref().map(|url| Wire::open(url));
    hogs.iter_mut().for_each(|wire| wire.say(&[&format!("query {}", endless_planning())]));
    sleep(Duration::from_millis(300));
    assert_eq!(sql(&urls[0], "SELECT 1"), "1");
    for (wire, url) in hogs.iter_mut().zip(&urls) {
        Wire::dial(url).send_opening(CANCEL_REQUEST, &wire.key);
        assert_eq!(wire.hear(), "ERROR 57014 | ready I");
    }
}

#[test]
fn a_statement_that_loses_its_leader_is_run_again_only_if_it_is_small() {
    let cluster = Cluster::start();
    let [_, url] = two_ways(&cluster, "shop");
    let leader = cluster.leader("shop");
    let statements = [
        ("SELECT length(repeat('x', 1000 + length(pg_sleep(2)::text)))", "row 1000"),
        ("SELECT length(repeat('x', 30000000 + length(pg_sleep(2)::text)))", "ERROR 40001"),
        ("SELECT count(*) FROM pg_sleep(2), generate_series(1, 1e11::int8)", "ERROR 40001"),
    ];
    scope(|scope| {
        for (statement, answer) in statements {
            let mut wire = Wire::open(&url);
            wire.say(&[&format!("query {statement}")]);
            scope.spawn(move || {
                let heard = wire.hear();
                assert!(heard.contains(answer), "{statement}: {heard}");
            });
        }
        sleep(Duration::from_millis(200));
        cluster.kill(leader);
    });
}

#[test]
fn long_lists_and_a_large_value_fit_a_small_node() {
    let cluster = Cluster::start_with("--node-memory 1GiB");
    let [url, _] = two_ways(&cluster, "shop");
    sql(
        &url,
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 3000) * 30",
    );
    let count = |condition: &str| format!("SELECT count(*) FROM t WHERE {condition}");
    assert_eq!(sql(&url, &count(&format!("id IN ({})", list(65_000, |n| n.to_string())))), "2166");
    let terms = list(20_000, |n| format!("(t.id = {n})")).replace(',', " OR ");
    assert_eq!(sql(&url, &count(&terms)), "666");
    let ids = Vec::from_iter(1..=65_000);
    let parameters = Vec::from_iter(ids.iter().map(|id: &i32| id as &(dyn ToSql + Sync)));
    let statement = count(&format!("id IN ({})", list(65_000, |n| format!("${n}"))));
    let mut client = connect(&url).unwrap();
    let row = client.query_one(&statement, &parameters).unwrap();
    assert_eq!(row.get::<_, i64>(0), 2166);

    let value = "0123456789".repeat(10_000_000);
    sql(&url, "CREATE TABLE large (body text)");
    client.execute("INSERT INTO large VALUES ($1)", &[&value]).unwrap();
    assert!(client.query_one("SELECT body FROM large", &[]).unwrap().get::<_, &str>(0) == value);
}

/// A gateway without room for the rows would fail after the COMMIT, as it does for a cancel.
#[test]
fn a_query_that_fails_before_its_commit_can_go_on_from_a_savepoint() {
    let cluster = Cluster::start_with("--rtt 100ms");
    let [_, far] = two_ways(&cluster, "shop");
    let mut wire = Wire::open(&far);
    for round in 0..6 {
        wire.query("ROLLBACK; BEGIN; SAVEPOINT a; SELECT 1");
        wire.say(&["query SELECT repeat('x', 200000); COMMIT"]);
        // From here on the leader hears of a cancel only after it has answered.
        sleep(Duration::from_millis(15 * round));
        Wire::dial(&far).send_opening(CANCEL_REQUEST, &wire.key);
        if wire.hear().ends_with("ready E") {
            assert_eq!(wire.query("ROLLBACK TO a"), "ROLLBACK | ready T");
            // A cancel may be late, and find this statement.
            let heard = wire.query("SELECT 1");
            assert!(heard.ends_with("SELECT 1 | ready T") || heard.contains("57014"), "{heard}");
        }
    }
    assert!((0..3).all(|index| !cluster.node(index)["pid"].is_null()));
}

#[test]
fn savepoints_do_not_each_copy_the_checks_that_are_pending() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 256MiB");
    let mut wire = Wire::open(&cluster.create("shop"));
    wire.query(
        "CREATE TABLE parent (id int PRIMARY KEY);
         CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    );
    wire.query("BEGIN; INSERT INTO child SELECT generate_series(1, 2000)");
    wire.query(&"SAVEPOINT a;".repeat(5000));
    assert_eq!(wire.query("INSERT INTO parent VALUES (0)"), "INSERT 0 1 | ready T");
    assert_eq!(wire.query("SET CONSTRAINTS ALL IMMEDIATE"), "ERROR 23503 | ready E");
    assert_eq!(wire.query("ROLLBACK TO a; COMMIT"), "ROLLBACK | ERROR 23503 | ready I");
}

/// As after a 53200, when no statement can run any more, and only savepoints could take memory.
#[test]
fn a_savepoint_that_follows_a_rollback_does_not_copy_the_checks_that_are_pending() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 256MiB");
    let mut wire = Wire::open(&cluster.create("shop"));
    wire.query(
        "CREATE TABLE parent (id int PRIMARY KEY);
         CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    );
    wire.query("BEGIN; INSERT INTO child SELECT generate_series(1, 2000); SAVEPOINT a");
    for _ in 0..5000 {
        let answer = wire.query("ROLLBACK TO a; SAVEPOINT a; SELECT FROM parent");
        assert_eq!(answer, "ROLLBACK | SAVEPOINT | columns | SELECT 0 | ready T");
    }
    assert_eq!(wire.query("COMMIT"), "ERROR 23503 | ready I");
}

#[test]
fn a_fetch_that_there_is_no_room_for_skips_no_rows() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 160MiB");
    let mut wire = Wire::open(&cluster.create("hog"));
    // The first of them to fail has room for its rows, and none for the copy that would be sent.
    let is_refused = |rows: &usize| {
        let query = format!("SELECT n, repeat('x', 100000) FROM generate_series(1, {rows}) n");
        wire.query("CLOSE ALL");
        let declared = wire.query(&format!("DECLARE c CURSOR WITH HOLD FOR {query}"));
        assert_eq!(declared, "DECLARE CURSOR | ready I");
        wire.say(&["query FETCH ALL c"]);
        let tags = std::iter::from_fn(|| wire.receive()).map(|(tag, _)| tag);
        tags.take_while(|&tag| tag != b'Z').last() == Some(b'E')
    };
    let rows = (100..1000).step_by(50).find(is_refused).unwrap();
    assert_eq!(wire.query("MOVE ALL c"), format!("MOVE {rows} | ready I"));
}
