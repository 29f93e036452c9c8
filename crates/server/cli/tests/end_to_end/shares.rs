//! What a tenant is told at the end of its share, and that its neighbour is told nothing.
//! How long anybody waits is for `rookery-bench fleet` to say.

use std::io::Read;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use postgres::Client;
use postgres::error::DbError;

use crate::harness::{Cluster, connect, eventually, sql, text};

const NOTES: &str = "CREATE TABLE notes (id serial PRIMARY KEY, body text NOT NULL)";

/// Adds rows of a kilobyte each.
fn add_notes(count: usize) -> String {
    format!("INSERT INTO notes (body) SELECT repeat('x', 1000) FROM generate_series(1, {count})")
}

fn failure(client: &mut Client, statement: &str) -> Option<DbError> {
    let error = client.batch_execute(statement).err()?;
    Some(error.as_db_error().unwrap_or_else(|| panic!("{statement}: {error}")).clone())
}

fn state(client: &mut Client, statement: &str) -> String {
    failure(client, statement).map_or("ok".to_owned(), |error| error.code().code().to_owned())
}

/// Runs `story` while another tenant keeps adding rows, none of which may be refused or lost.
fn beside_a_neighbour(cluster: &Cluster, story: impl FnOnce()) {
    struct Ending<'a>(&'a AtomicBool);
    impl Drop for Ending<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (url, is_over) = (cluster.create("neighbour"), AtomicBool::new(false));
    sql(&url, NOTES);
    let mut client = connect(&url).unwrap();
    let added = scope(|scope| {
        let neighbour = scope.spawn(|| {
            let add = |_: &_| {
                sleep(Duration::from_millis(20));
                client.batch_execute(&add_notes(1)).unwrap();
            };
            (0..).take_while(|_| !is_over.load(Relaxed)).inspect(add).count()
        });
        let ending = Ending(&is_over);
        story();
        drop(ending);
        neighbour.join().unwrap()
    });
    assert_eq!(sql(&url, "SELECT count(*) FROM notes"), added.to_string());
}

#[test]
fn past_its_size_a_tenant_cannot_grow_but_reads_and_deletes_whole_or_split() {
    let cluster = Cluster::start();
    for (name, partitions) in [("whole", 1), ("split", 3)] {
        let url = cluster.run(&format!("db create {name} --size 1MB --tps 200"));
        let used_bytes =
            || cluster.json(&format!("db show {name}"))["used_bytes"].as_u64().unwrap();
        sql(&url, NOTES);
        if partitions > 1 {
            cluster.run(&format!("db split {name} --partitions {partitions} --by hash --wait"));
        }
        let [mut client, mut rival] = [(); 2].map(|()| connect(&url).unwrap());
        assert_eq!(state(&mut client, &add_notes(1500)), "53100", "{name}: in one statement");

        // Each of these fits, and both together do not.
        assert_eq!(state(&mut rival, &format!("BEGIN; {}", add_notes(700))), "ok");
        assert_eq!(state(&mut client, &add_notes(700)), "ok");
        eventually("the commit everywhere", || (used_bytes() > 700_000).then_some(()));
        assert_eq!(state(&mut rival, "COMMIT"), "53100", "{name}: in two transactions");
        assert!((700_000..800_000).contains(&used_bytes()), "{name}: {}", used_bytes());

        cluster.run(&format!("db resize {name} --size 500kB"));
        let refusal = eventually("a refusal", || failure(&mut client, &add_notes(1)));
        assert!(refusal.message().contains("its size of 500000 bytes"), "{refusal}");
        assert_eq!(state(&mut client, "UPDATE notes SET body = body || 'y'"), "53100");
        assert_eq!(state(&mut client, "UPDATE notes SET body = upper(body)"), "ok");
        assert_eq!(sql(&url, "SELECT min(length(body)) FROM notes"), "1000");
        assert_eq!(state(&mut client, "DELETE FROM notes WHERE id % 2 = 0"), "ok");
        eventually("room", || failure(&mut client, &add_notes(10)).is_none().then_some(()));

        assert_eq!(state(&mut client, &add_notes(1500)), "53100");
        cluster.run(&format!("db resize {name} --size 10MB"));
        eventually("room", || failure(&mut client, &add_notes(1500)).is_none().then_some(()));
        assert!(used_bytes() > 1_800_000);
    }
}

#[test]
fn a_tenant_s_memory_and_connections_end_at_its_share_and_leave_room_for_others() {
    let cluster = Cluster::start_with("--node-memory 64MiB");
    let [hog, other] = ["hog", "other"].map(|name| {
        let url = cluster.create(name);
        cluster.run(&format!("db move {name} --partition {} --to 0 --wait", home(&cluster, name)));
        cluster.url_at(&url, 0)
    });
    // What a recursive UNION has seen cannot spill.
    let holding = |mebibytes: usize| {
        let rows = mebibytes * 1750;
        format!(
            "WITH RECURSIVE r (n, wide) AS (VALUES (0, '') UNION SELECT n + 1, repeat('x', 480) FROM r WHERE n < {rows})
            SELECT n FROM r OFFSET {rows}")
    };
    let [mut first, mut second] = [(); 2].map(|()| connect(&hog).unwrap());
    assert_eq!(state(&mut first, &holding(20)), "53200");
    let hold = format!("BEGIN; DECLARE held CURSOR FOR {}; FETCH 1 FROM held", holding(7));
    assert_eq!(state(&mut first, &hold), "ok");
    let refusal = failure(&mut second, &format!("BEGIN; SELECT 1; {}", holding(4))).unwrap();
    assert_eq!(refusal.code().code(), "40001");
    assert!(refusal.message().contains("its share of the node's memory"), "{refusal}");
    assert_eq!(state(&mut connect(&other).unwrap(), &holding(2)), "ok");
    assert_eq!(state(&mut first, "COMMIT"), "ok");
    assert_eq!(state(&mut second, &format!("ROLLBACK; {}", holding(7))), "ok");

    let mut held = Vec::new();
    let refusal = loop {
        match connect(&hog) {
            Ok(client) => held.push(client),
            Err(error) => break error,
        }
    };
    assert_eq!(refusal.code().unwrap().code(), "53300");
    assert!((100..200).contains(&held.len()), "{}", held.len());
    let address = text(&cluster.node(0)["sql"]);
    let mut silent: Vec<_> = (0..300).map(|_| TcpStream::connect(&address).unwrap()).collect();
    assert_eq!(sql(&other, "SELECT 1"), "1");
    let mut told = Vec::new();
    silent[0].read_to_end(&mut told).unwrap();
    assert!(String::from_utf8_lossy(&told).contains("C53300"), "the evicted are told why");
}

/// The cache holds 25 MB. One tenant has read its 4 MB, and then another reads 60 MB, row by row.
/// The compactions that follow their loads may end at any time in between.
#[test]
fn a_tenant_that_reads_more_than_the_cache_holds_leaves_its_neighbours_rows_in_it() {
    let cluster = Cluster::start_with("--node-memory 216MiB");
    let [modest, hog] = [("modest", 1000), ("hog", 15_000)].map(|it| Reader::load(&cluster, it));
    beside_a_neighbour(&cluster, || {
        (0..3).for_each(|_| modest.read_each(1));
        let misses = modest.misses();
        assert!(misses > 990, "the rows were on the disk, and only {misses} were missed");
        (0..2).for_each(|_| hog.read_each(1));
        modest.read_each(1);
    });
    let evicted = modest.misses().saturating_sub(1000);
    println!("of 1000 rows, {evicted} had left the cache");
    assert!(evicted < 50, "{evicted}");
    assert!(hog.misses() > 18_000, "the cache held too much of it");
}

/// It reads each row four times in a row, and so misses again only what it may not keep.
#[test]
fn among_neighbours_a_tenant_keeps_only_some_of_what_it_reads() {
    let misses = |fair_shares| {
        let options = format!("--node-memory 216MiB --fair-shares {fair_shares}");
        let cluster = Cluster::start_with(&options);
        let hog = Reader::load(&cluster, ("hog", 15_000));
        beside_a_neighbour(&cluster, || hog.read_each(4));
        hog.misses()
    };
    let [with, without] = scope(|scope| {
        ["on", "off"].map(|switch| scope.spawn(move || misses(switch))).map(|it| it.join().unwrap())
    });
    assert!(with > 20_000 && without < 16_000, "{with} with shares, and {without} without");
}

/// A tenant that the first node leads, with rows of 4 kB.
struct Reader<'a> {
    cluster: &'a Cluster,
    name: &'a str,
    url: String,
    rows: usize,
}

impl<'a> Reader<'a> {
    fn load(cluster: &'a Cluster, (name, rows): (&'a str, usize)) -> Reader<'a> {
        cluster.run("fleet autopilot off");
        let url = cluster.create(name);
        cluster.run(&format!("db move {name} --partition {} --to 0 --wait", home(cluster, name)));
        let each = format!("FROM generate_series(1, {rows})");
        sql(&url, &format!("{NOTES}; INSERT INTO notes (body) SELECT repeat('x', 4000) {each}"));
        Reader { cluster, name, url, rows }
    }

    fn read_each(&self, times: usize) {
        let reads = self.rows * times;
        let query = format!(
            "SELECT sum((SELECT length(body) + n - n FROM notes WHERE id = 1 + n / {times}))
            FROM generate_series(0, {reads} - 1) n"
        );
        assert_eq!(sql(&self.url, &query), (reads * 4000).to_string());
    }

    /// A profile's misses are as fresh as the size that it shows.
    fn misses(&self) -> u64 {
        let Reader { cluster, name, url, .. } = self;
        let used_bytes = cluster.json(&format!("db show {name}"))["used_bytes"].as_u64();
        sql(url, &add_notes(100));
        eventually("the profile", || {
            let mut profiles = cluster.json(&format!("fleet profile {name}"));
            let profile = profiles["partitions"].get_mut(0)?.take();
            let is_fresh = profile["stored_bytes"].as_u64()? >= used_bytes? + 100_000;
            profile["cache_misses"].as_u64().filter(|_| is_fresh)
        })
    }
}

fn home(cluster: &Cluster, name: &str) -> u64 {
    cluster.json(&format!("db show {name}"))["partitions"][0]["id"].as_u64().unwrap()
}

#[test]
fn a_glutton_on_a_strained_disk_is_refused_with_the_reason_and_loses_nothing() {
    let cluster = Cluster::start_with("--disk mib=2");
    let url = cluster.run("db create glutton --size 1GB --tps 1");
    sql(&url, NOTES);
    let gorge = "INSERT INTO notes (body) SELECT string_agg(md5(random()::text), '')
        FROM generate_series(1, 2000)";
    let mut clients = [(); 8].map(|()| connect(&url).unwrap());
    let mut added = 0;
    beside_a_neighbour(&cluster, || {
        let refusal = eventually("a refusal", || {
            let failures = scope(|scope| {
                let gorging = clients.each_mut().map(|it| scope.spawn(|| failure(it, gorge)));
                gorging.map(|thread| thread.join().unwrap())
            });
            added += failures.iter().filter(|failure| failure.is_none()).count();
            failures.into_iter().flatten().next()
        });
        assert_eq!(refusal.code().code(), "40001");
        assert!(refusal.message().contains("more than its share of 1 transactions"), "{refusal}");
    });
    assert_eq!(sql(&url, "SELECT count(*) FROM notes"), added.to_string());
}

/// A step and its call to a partition on the same node once waited for each other's turns.
#[test]
fn long_statements_of_a_split_tenant_take_turns_and_all_end() {
    let cluster = Cluster::start();
    let url = cluster.create("split");
    sql(&url, &format!("{NOTES}; {}", add_notes(3000)));
    cluster.run("db split split --partitions 6 --by hash --wait");
    let long = "SET statement_timeout = '50s';
        SELECT count(*) FROM notes WHERE md5(repeat(body, 5)) <> '' AND body !~ '(x|y)*z'";
    beside_a_neighbour(&cluster, || {
        scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(sql(&url, long), "3000"));
            }
        });
    });
}
