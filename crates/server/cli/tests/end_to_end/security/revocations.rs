//! Each way to end a login, against each kind of open session.

use super::password;
use crate::harness::{Cluster, eventually, sql, try_sql};
use crate::wire::Wire;

const ENDED: &str = "FATAL 57P01 | closed";
const SCHEMA: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 0), (1, 0), (9, 0);
    GRANT ALL ON t TO PUBLIC; CREATE PUBLICATION everything FOR ALL TABLES;
    CREATE ROLE ann LOGIN REPLICATION PASSWORD 'hers'";

fn as_ann(url: &str) -> String {
    format!("postgres://ann:hers@{}", url.split_once('@').unwrap().1)
}

fn replicating(url: &str) -> Result<Wire, String> {
    Wire::open_with(url, &["replication", "database"])
}

fn having(mut wire: Wire, statement: &str) -> Wire {
    let heard = wire.query(statement);
    assert!(!heard.contains("ERROR") && heard.contains("ready"), "{statement}: {heard}");
    wire
}

/// None of these will send anything more.
fn streams(url: &str, key: usize) -> [Wire; 2] {
    let create = format!("CREATE_REPLICATION_SLOT s{key} LOGICAL pgoutput NOEXPORT_SNAPSHOT");
    let [idle, mut stream] =
        ["IDENTIFY_SYSTEM", &create].map(|it| having(replicating(url).unwrap(), it));
    stream.say(&[&format!(
        "query START_REPLICATION SLOT s{key} LOGICAL 0/0 (proto_version '1', publication_names 'everything')"
    )]);
    assert_eq!(stream.receive().unwrap().0, b'W');
    [idle, stream]
}

fn sessions(url: &str, key: usize, writes: bool) -> Vec<Wire> {
    let verb = if writes { "UPDATE t SET n = 1" } else { "SELECT FROM t" };
    let write = format!("BEGIN; {verb} WHERE id = {key}");
    let lock = format!("SELECT pg_advisory_lock({key})");
    let idle = ["SELECT 1", &write, &lock, "LISTEN news"].map(|it| having(Wire::open(url), it));
    let mut busy = Wire::open(url);
    busy.say(&["query DO $$ BEGIN PERFORM pg_sleep(3600); END $$"]);
    idle.into_iter().chain([busy]).collect()
}

/// It hears nothing more but keepalives.
fn await_end(mut wire: Wire, right: &str) {
    let heard = wire.hear();
    let told = Vec::from_iter(heard.split(" | ").filter(|it| !it.starts_with("data k")));
    assert!(told.join(" | ") == ENDED, "{right}: {heard}");
}

#[test]
fn every_kind_of_session_ends_with_every_kind_of_right_in_any_cell_and_frees_its_locks() {
    let cluster = Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB");
    let nodes = cluster.json("fleet status")["nodes"].take();
    let abroad = (0..6).find(|&it| nodes[it]["cell"] != nodes[0]["cell"]).unwrap();
    let end = |right: &str| {
        let mut url = cluster.create(right);
        sql(&url, SCHEMA);
        let login =
            if matches!(right, "role" | "replication") { as_ann(&url) } else { url.clone() };
        let doors = [0, abroad].map(|node| cluster.url_at(&login, node));
        let streams = Vec::from_iter((0..2).flat_map(|key| streams(&doors[key], key)));
        // DROP ROLE waits for a role's writers.
        let mut plain =
            Vec::from_iter((0..2).flat_map(|key| sessions(&doors[key], key, right != "role")));
        let after = |url: &str| sql(url, "NOTIFY news; UPDATE t SET n = 1 WHERE id = 9");
        match right {
            "password" => {
                url = url.replace(password(&url), password(&cluster.run("db password password")));
                cluster.run("db password password --retire");
                after(&url);
            }
            "suspension" => drop(cluster.run("db suspend suspension")),
            "address" => drop(cluster.run("db addresses address --allow 203.0.113.9")),
            "role" => drop((sql(&url, "DROP ROLE ann"), after(&url))),
            _ => drop((sql(&url, "ALTER ROLE ann NOREPLICATION"), after(&url))),
        }
        streams.into_iter().for_each(|it| await_end(it, right));
        if right == "replication" {
            assert_eq!(replicating(&login).err().as_deref(), Some("FATAL 42501"));
            return assert!(plain[0].query("SELECT 1").ends_with("SELECT 1 | ready I"));
        }
        plain.into_iter().for_each(|it| await_end(it, right));
        match right {
            "suspension" => {
                assert_eq!(
                    Wire::open_with(&as_ann(&url), &[]).err().as_deref(),
                    Some("FATAL 55000")
                );
                cluster.run("db resume suspension");
            }
            "address" => drop(cluster.run("db addresses address --allow-all")),
            _ => {}
        }
        let take =
            "UPDATE t SET n = n + 2 WHERE id < 2; SELECT pg_advisory_lock(0), pg_advisory_lock(1)";
        eventually("a login", || try_sql(&url, "SELECT 1").ok());
        sql(&url, take);
        assert_eq!(sql(&url, "SELECT n FROM t WHERE id < 2"), "2\n2", "{right}");
    };
    ["password", "suspension", "address", "role", "replication"].into_iter().for_each(end);
}
