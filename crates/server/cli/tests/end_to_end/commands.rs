//! The commands and the HTTP API on a healthy cluster, with good input and bad.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Cluster, Ports, connect, copy_dir, eventually, refusal, rookery, sql, text};

/// Returns the status and the body.
pub fn http(cluster: &Cluster, call: &str, headers: &[(&str, &str)], body: &str) -> (u16, Value) {
    let (method, path) = call.split_once(' ').unwrap();
    let mut request = ureq::http::Request::builder().method(method).uri(cluster.api.clone() + path);
    for &(name, value) in headers {
        request = request.header(name, value);
    }
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
    let mut reply = config.new_agent().run(request.body(body).unwrap()).unwrap();
    let body = reply.body_mut().read_to_string().unwrap();
    (reply.status().as_u16(), serde_json::from_str(&body).unwrap())
}

#[test]
fn a_database_is_created_used_resized_and_dropped() {
    let cluster = Cluster::start();
    let url = cluster.run("db create shop --size 10GB --tps 200");
    assert!(url.ends_with(&format!("@127.0.0.1:{}/shop", cluster.ports.first)), "{url}");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");

    let shown = cluster.json("db show shop");
    assert_eq!([&shown["size_bytes"], &shown["tps"]], [10_000_000_000_u64, 200]);
    assert_eq!(shown["partitions"][0]["replicas"], json!([0, 1, 2]));
    assert!(shown["partitions"][0]["leader"].is_u64(), "{shown}");
    assert!(shown["used_bytes"].as_u64() > Some(0) && shown["committed"].as_u64() > Some(0));
    assert!(cluster.run("db show shop").contains("0, 1, 2"));

    cluster.run("db resize shop --size 2GiB");
    cluster.run("db resize shop --tps 50");
    let listed = cluster.json("db list");
    assert_eq!([&listed[0]["size_bytes"], &listed[0]["tps"]], [2_u64 << 30, 50]);
    assert_eq!(cluster.loads(), [2, 2, 2]);

    cluster.run("db drop shop --purge");
    assert_eq!(cluster.json("db list"), json!([]));
    assert_eq!(cluster.loads(), [1, 1, 1]);
    assert!(connect(&url).is_err());
}

#[test]
fn a_name_that_is_created_again_works_at_once_through_every_node() {
    let cluster = Cluster::start();
    for round in 0..6 {
        let url = cluster.create("shop");
        for node in 0..3 {
            sql(
                &cluster.url_at(&url, (round + node) % 3),
                &format!("CREATE TABLE t{node} (a int)"),
            );
        }
        cluster.run("db drop shop");
    }
}

#[test]
fn concurrent_creations_spread_over_nodes_and_zones_and_one_name_has_one_winner() {
    let cluster = Cluster::start_with("--nodes 6 --zones 3");
    let winners = thread::scope(|scope| {
        let cluster = &cluster;
        let racers = [0, 1, 2, 3, 4, 5].map(|racer| {
            scope.spawn(move || {
                (0..5).for_each(|each| drop(cluster.create(&format!("db_{racer}_{each}"))));
                let mut create = cluster.command("db create prize --size 1GB --tps 1");
                create.output().unwrap().status.success()
            })
        });
        racers.map(|racer| racer.join().unwrap())
    });
    assert_eq!(winners.iter().filter(|&&won| won).count(), 1);
    let databases = cluster.json("db list");
    assert_eq!(databases.as_array().unwrap().len(), 31);
    for database in databases.as_array().unwrap() {
        let replicas = cluster.replicas(&text(&database["name"]));
        let mut zones: Vec<usize> = replicas.iter().map(|node| node % 3).collect();
        zones.sort();
        assert_eq!(zones, [0, 1, 2]);
    }
    assert!(cluster.loads().iter().all(|load| (10..=22).contains(load)), "{:?}", cluster.loads());
}

#[test]
fn the_http_api_needs_its_token_and_recognizes_a_repeated_request() {
    let cluster = Cluster::start();
    let bearer = format!("Bearer {}", cluster.token);
    let token = ("Authorization", bearer.as_str());
    let order = r#"{"name": "shop", "size_bytes": 1000000, "tps": 5}"#;
    for headers in [&[][..], &[("Authorization", "Bearer wrong")], &[("Authorization", "Bearer ")]]
    {
        assert_eq!(http(&cluster, "POST /v1/databases", headers, order).0, 401);
        assert_eq!(http(&cluster, "GET /v1/fleet", headers, "").0, 401);
    }

    let keyed = [token, ("Idempotency-Key", "first")];
    let (status, created) = http(&cluster, "POST /v1/databases", &keyed, order);
    assert_eq!((status, sql(&text(&created["url"]), "SELECT 1").as_str()), (200, "1"));
    assert_eq!(http(&cluster, "POST /v1/databases", &keyed, order), (200, created));
    assert_eq!(http(&cluster, "POST /v1/databases", &[token], order).0, 409);
    for bad in ["", "{", "[]", r#"{"name": "a"}"#, r#"{"name": "a", "size_bytes": -1, "tps": 1}"#] {
        let (status, failure) = http(&cluster, "POST /v1/databases", &[token], bad);
        assert!(status == 400 && failure["error"].is_string(), "{bad}: {status} {failure}");
    }

    assert_eq!(http(&cluster, "PATCH /v1/databases/shop", &[token], r#"{"tps": 9}"#).0, 200);
    assert_eq!(http(&cluster, "GET /v1/databases/shop", &[token], "").1["tps"], 9);
    assert_eq!(http(&cluster, "GET /v1/databases", &[token], "").1[0]["name"], "shop");
    let any = [token, ("If-Match", "*")];
    assert_eq!(http(&cluster, "DELETE /v1/databases/shop", &any, "").0, 200);
    assert_eq!(http(&cluster, "GET /v1/databases/shop", &[token], "").0, 404);
}

#[test]
fn bad_requests_are_refused_in_one_line_and_change_nothing() {
    let cluster = Cluster::start();
    let (shop, other) = (cluster.create("shop"), cluster.create("other"));
    let before = cluster.json("db list");
    let long_name = format!("db create {} --size 1GB --tps 1", "n".repeat(64));
    for (command, reason) in [
        ("db create shop --size 1GB --tps 1", "already exists"),
        ("db create a/b --size 1GB --tps 1", "name"),
        (&long_name, "name"),
        ("db create new --size lots --tps 1", "10GB"),
        ("db create new --size -1GB --tps 1", "above zero"),
        ("db create new --size 9000PB --tps 1", "at most"),
        ("db create new --size 1GB --tps 0", "rate"),
        ("db create new --size 1GB", "--tps"),
        ("db resize shop", "size"),
        ("db resize nothing --tps 1", "no database"),
        ("db show nothing", "no database"),
        ("db show ../fleet", "no database"),
        ("db drop nothing", "no database"),
        ("db list --token wrong", "token"),
        ("db list --api ftp://here", "URL"),
        ("db list --api http://127.0.0.1:1", "cannot reach"),
        ("fleet drain 7", "no node"),
        ("fleet drain 0", "too few nodes"),
        ("fleet forget 7", "no node"),
        ("fleet forget 0", "is running"),
        ("local start --node 3", "no node"),
    ] {
        cluster.refuses(command, reason);
    }
    assert_eq!(cluster.json("db list"), before);

    assert!(connect(&shop.replace('@', "x@")).is_err(), "a wrong password");
    assert!(connect(&shop.replace("/shop", "/other")).is_err(), "another tenant's database");
    assert_eq!([sql(&shop, "SELECT 1"), sql(&other, "SELECT 2")], ["1", "2"]);
}

#[test]
fn a_node_starts_though_its_port_is_held_for_a_while_after_its_kill() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    let port = cluster.url_at(&url, 0).parse::<postgres::Config>().unwrap().get_ports()[0];
    cluster.kill(0);
    let holder = eventually("the guard to end", || TcpListener::bind(("127.0.0.1", port)).ok());
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.restart(0));
        std::thread::sleep(std::time::Duration::from_secs(2));
        drop(holder);
    });
    cluster.await_up(0);
    assert_eq!(sql(&url, "SELECT 1"), "1");
}

#[test]
fn a_busy_port_is_named_and_leaves_nothing_behind() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::claim());
    // The last to be checked comes first: a child that another test forks may keep a port a while.
    for busy in [ports.first + 10, ports.first + 1, ports.first] {
        let _holder = TcpListener::bind(("127.0.0.1", busy)).unwrap();
        let mut up = rookery(&format!("local up --port {} --dir", ports.first));
        refusal(up.arg(dir.path()), &format!("port {busy} is already in use"));
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
    refusal(rookery("local status --dir").arg(dir.path()), "no cluster");
    refusal(rookery("local up --disk fsync=soon --dir").arg(dir.path()), "--disk");
    refusal(rookery("local up --nodes 0 --dir").arg(dir.path()), "nodes");
}

#[test]
fn a_data_directory_that_is_in_use_or_another_clusters_is_refused() {
    let (ours, theirs) = (Cluster::start_with("--nodes 1"), Cluster::start_with("--nodes 1"));
    ours.refuses("local up", "in use");
    ours.refuses("local start --node 0", "already running");
    let spare = Ports::claim();
    let mut twin =
        rookery(&format!("node --advertise 127.0.0.1 --listen 127.0.0.1:{}", spare.first));
    twin.arg("--secret-file").arg(ours.dir.path().join("secret"));
    refusal(twin.arg("--data-dir").arg(ours.data_dir(0)), "in use");

    ours.run("local down");
    theirs.run("local down");
    copy_dir(&theirs.data_dir(0), &ours.data_dir(0));
    ours.refuses("local start --node 0", "another cluster");
    ours.refuses("local up", "another cluster");
    assert!(ours.data_dir(0).exists());
}

/// Only the least time is asserted, which a busy machine cannot upset.
#[test]
fn a_simulated_round_trip_lies_before_the_client_and_between_the_nodes() {
    let cluster = Cluster::start_with("--rtt 30ms");
    let url = cluster.url_at(&cluster.create("shop"), cluster.leader("shop"));
    let mut client = connect(&url).unwrap();
    client.batch_execute("CREATE TABLE t (id int)").unwrap();
    let began = Instant::now();
    client.batch_execute("INSERT INTO t VALUES (1)").unwrap();
    assert!(began.elapsed() >= Duration::from_millis(60));
    cluster.refuses("local up --rtt 5s", "write a time of up to 200ms");
}

#[test]
fn nodes_of_one_zone_have_a_round_trip_of_their_own() {
    let cluster = Cluster::start_with("--zones 1 --rtt 1ms --zone-rtt 40ms");
    let url = cluster.url_at(&cluster.create("shop"), cluster.leader("shop"));
    let mut client = connect(&url).unwrap();
    client.batch_execute("CREATE TABLE t (id int)").unwrap();
    let began = Instant::now();
    client.batch_execute("INSERT INTO t VALUES (1)").unwrap();
    assert!(began.elapsed() >= Duration::from_millis(40));
    cluster.refuses("local up --zone-rtt 1ms", "--rtt");
}
