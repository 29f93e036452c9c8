//! What a host watches and bills by. `make console` tries the console itself, in a browser.

use std::collections::BTreeSet;
use std::process::Command;
use std::{fs, thread};

use serde_json::Value;

use crate::harness::{
    Cluster, connect, eventually, open_write, rookery, sql, success, text, try_sql,
};

const ALERTS: &str = include_str!("../../../../../deploy/alerts.yml");
const GUIDE: &str = include_str!("../../../../../docs/operating.md");

fn api(cluster: &Cluster, path: &str) -> Value {
    let (status, body) = cluster.get(0, path, Some(&cluster.token));
    assert_eq!(status, 200, "{path}: {body}");
    serde_json::from_str(&body).unwrap()
}

/// Every series of every node, without its value, once all three nodes have been weighed.
fn series(cluster: &Cluster) -> BTreeSet<String> {
    eventually("the fleet's metrics", || {
        let pages = [0, 1, 2].map(|node| cluster.get(node, "/metrics", Some(&cluster.token)).1);
        let lines = pages.iter().flat_map(|page| page.lines()).filter(|it| !it.starts_with('#'));
        let all: BTreeSet<_> = lines.map(|it| it.rsplit_once(' ').unwrap().0.to_owned()).collect();
        (all.iter().filter(|it| it.contains(r#"resource="cpu""#)).count() == 3).then_some(all)
    })
}

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with("rookery_")).collect()
}

#[test]
fn metrics_do_not_grow_with_tenants_and_are_those_that_the_alerts_and_the_guide_name() {
    let cluster = Cluster::start();
    let before = series(&cluster);
    (0..5).for_each(|tenant| _ = sql(&cluster.create(&format!("t{tenant}")), "CREATE TABLE t ()"));
    assert_eq!(series(&cluster), before);

    assert!(before.contains(r#"rookery_transaction_seconds_bucket{le="+Inf"}"#));
    let all = Vec::from_iter(before).join("\n");
    let (served, alerted) = (metrics_named_in(&all), metrics_named_in(ALERTS));
    assert!(alerted.len() > 10);
    assert_eq!(Vec::from_iter(alerted.difference(&served)), [&""; 0], "alerts on nothing");
    let tables = GUIDE.lines().filter(|line| line.starts_with('|'));
    assert_eq!(served, tables.flat_map(metrics_named_in).collect());
}

#[test]
fn every_described_call_is_served_and_needs_the_token_if_it_says_so() {
    let cluster = Cluster::start();
    cluster.create("shop");
    cluster.run(&format!("fleet backups --to {}/backups", cluster.dir.path().display()));
    let description: Value =
        serde_json::from_str(&cluster.get(0, "/openapi.json", None).1).unwrap();
    let paths = description["paths"].as_object().unwrap();
    assert!(paths["/v1/databases"]["post"]["requestBody"].to_string().contains("CreateDatabase"));
    let operations = paths.values().flat_map(|item| item.as_object().unwrap().values());
    let ids = Vec::from_iter(operations.filter_map(|operation| operation["operationId"].as_str()));
    assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "two routes have one summary");
    for (template, item) in paths {
        let declared = item["parameters"].as_array().map_or(0, Vec::len);
        assert_eq!(declared, template.matches('{').count(), "{template}");
        let (path, is_open) =
            (template.replace("{name}", "shop"), !item.to_string().contains("\"security\":"));
        assert_eq!(cluster.get(0, &path, None).0 == 401, !is_open, "{path}");
        if item["get"].is_object() && !path.contains('{') {
            let (status, body) = cluster.get(0, &path, Some(&cluster.token));
            assert!(status < 300, "{path}: {body}");
        }
    }
    let (status, page) = cluster.get(0, "/", None);
    assert!(status == 200 && page.contains("main.js"), "{page}");
}

#[test]
fn a_node_that_is_cut_off_is_healthy_but_not_ready() {
    let cluster = Cluster::start();
    let readiness = |wanted| (cluster.get(0, "/readyz", None).0 == wanted).then_some(());
    cluster.create("shop");
    eventually("readiness", || readiness(200));
    cluster.kill(1);
    assert_eq!(readiness(200), Some(()));
    cluster.kill(2);
    eventually("unreadiness", || readiness(503));
    assert!(cluster.get(0, "/readyz", None).1.contains("cut off"));
    assert_eq!(cluster.get(0, "/healthz", None).0, 200);
    assert!(cluster.get(0, "/metrics", Some(&cluster.token)).1.contains("\nrookery_ready 0\n"));
}

#[test]
fn usage_is_exact_through_a_split_a_merge_a_move_a_crash_of_every_node_and_a_drop() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let mut ids = 0..;
    let mut insert = |count| {
        let statements = ids.by_ref().take(count).map(|id| format!("INSERT INTO t VALUES ({id})"));
        statements.for_each(|statement| _ = sql(&url, &statement));
    };
    let usage = || cluster.json("db usage")["databases"][0].take();
    let await_count = |count: u64| {
        let counted = || usage()["usage"]["transactions"].as_u64().filter(|&it| it >= count);
        assert_eq!(eventually("the transactions to be booked", counted), count);
    };
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY)");
    cluster.run("db split shop --partitions 3 --by hash --wait");
    insert(9);
    await_count(10);
    insert(10);
    cluster.run("db split shop --partitions 1 --wait");
    let id = cluster.json("db show shop")["partitions"][0]["id"].take();
    let to = (cluster.leader("shop") + 1) % 3;
    cluster.run(&format!("db move shop --partition {id} --to {to} --wait"));
    insert(10);

    (0..3).for_each(|node| cluster.kill(node));
    cluster.run("local up");
    insert(1);
    await_count(31);
    cluster.run("db drop shop");
    let last = usage();
    assert_eq!(last["dropped"], true);
    for counted in ["log_bytes", "cpu_seconds", "used_byte_hours", "tps_hours"] {
        assert!(last["usage"][counted].as_f64() > Some(0.0), "{last}");
    }

    cluster.create("shop");
    assert_eq!(usage(), last);
    assert_eq!(cluster.json("db usage shop")["databases"][0]["usage"]["transactions"], 0);
    assert_eq!(cluster.json("db usage --month 1999-01")["databases"], serde_json::json!([]));
    cluster.refuses("db usage --month April", "written like");
}

/// Everything that must stay private has "canary" in it, or is a password or a token.
#[test]
fn the_fullest_log_is_json_and_like_the_graph_holds_no_secret_and_no_data() {
    let cluster = Cluster::start();
    cluster.run("local down");
    success(cluster.command("local up").env("ROOKERY_LOG", "trace"));
    let url = cluster.create("shop");
    let password = url.split([':', '@']).nth(2).unwrap();
    sql(&url, "CREATE TABLE t (id text PRIMARY KEY, canary_column text CHECK (id <> 'canary'))");
    sql(&url, "INSERT INTO t SELECT 'canary' || n, 'canary' FROM generate_series(0, 20) n");
    cluster.run("db split shop --partitions 2 --by hash --wait");
    let mut client = connect(&url).unwrap();
    let graph = eventually("a graph", || {
        for n in 0..20 {
            let update = "UPDATE t SET canary_column = $1 WHERE id IN ($1, 'canary20')";
            _ = client.execute(update, &[&format!("canary{n}")]);
        }
        let graph = api(&cluster, "/v1/databases/shop/explanation")["graph"].take();
        graph["edges"][0].is_array().then(|| graph.to_string())
    });
    assert!(graph.contains(r#""table":"t""#) && !graph.contains("canary"), "{graph}");
    for wrong in [
        "INSERT INTO t VALUES ('canary1')",
        "INSERT INTO t VALUES ('canary')",
        "SELECT 'canary'::int",
        "canary",
    ] {
        assert!(try_sql(&url, wrong).is_err());
    }
    assert!(connect(&url.replace(password, "canary")).is_err());
    assert!(connect(&url.replace("/shop", "/canary")).is_err());
    assert_eq!(cluster.get(0, "/v1/fleet", Some("canary")).0, 401);
    let nodes = cluster.json("local down")["nodes"].take();

    let secret = fs::read_to_string(cluster.dir.path().join("secret")).unwrap();
    let (in_hex, in_decimal) = ("63616e617279", "99, 97, 110, 97, 114, 121");
    let private = ["canary", in_hex, in_decimal, password, &cluster.token, secret.trim()];
    for node in nodes.as_array().unwrap() {
        let log = fs::read_to_string(text(&node["log"])).unwrap();
        assert!(log.contains(r#""level":"TRACE""#));
        for line in log.lines() {
            assert!(serde_json::from_str::<Value>(line).unwrap()["timestamp"].is_string());
            assert!(
                !private.iter().any(|it| line.to_lowercase().contains(&it.to_lowercase())),
                "{line}"
            );
        }
    }
}

#[test]
fn help_has_examples_and_bash_completes_commands() {
    assert!(success(&mut rookery("db create --help")).contains("rookery db create shop --size"));
    let script = success(&mut rookery("completions bash"));
    let press_tab =
        "COMP_WORDS=(rookery db res) COMP_CWORD=2; _rookery rookery res db; echo ${COMPREPLY[@]}";
    let (file, mut bash) = (tempfile::NamedTempFile::new().unwrap(), Command::new("bash"));
    fs::write(&file, format!("{script}\n{press_tab}")).unwrap();
    assert!(success(bash.arg(file.path())).split(' ').any(|word| word == "resize"));
}

#[test]
fn replicas_are_compared_on_command() {
    let cluster = Cluster::start();
    let url = cluster.create_split("shop");
    sql(
        &url,
        "CREATE TABLE notes AS SELECT id, repeat('x', 1000) FROM generate_series(1, 1000) id",
    );
    let (one, all) = (cluster.json("fleet verify shop"), cluster.json("fleet verify"));
    assert!(one["bytes"].as_u64().unwrap() > 1_000_000, "{one}");
    assert_eq!(all["databases"], 1);
    let alerts = cluster.json("fleet status")["alerts"].take();
    assert!(text(&alerts[0]).starts_with("No backups") && alerts[1].is_null(), "{alerts}");
    cluster.refuses("fleet verify nothing", "there is no database");
}

#[test]
fn a_statement_that_waits_for_long_is_logged_with_what_it_waits_for_and_goes_on() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    let leader = cluster.leader("shop");
    let gateway = (leader + 1) % 3;
    let mut holder = open_write(&url, "UPDATE t SET n = n + 1 WHERE id = 1");
    let mut waiter = connect(&cluster.url_at(&url, gateway)).unwrap();
    let pid: i32 = waiter.query_one("SELECT pg_backend_pid()", &[]).unwrap().get(0);
    let waiting = thread::spawn(move || waiter.execute("UPDATE t SET n = n + 1 WHERE id = 1", &[]));

    for (node, function) in [(gateway, "TcpNetwork::call"), (leader, "LocalTransaction::")] {
        eventually("a report", || {
            let log = fs::read_to_string(text(&cluster.node(node)["log"])).unwrap();
            let mut reports = log.lines().filter(|it| it.contains("a statement is still waiting"));
            reports
                .any(|it| it.contains(&format!("pid: {pid} ")) && it.contains(function))
                .then_some(())
        });
    }
    holder.batch_execute("COMMIT").unwrap();
    assert_eq!(waiting.join().unwrap().unwrap(), 1);
    assert_eq!(sql(&url, "SELECT n FROM t"), "2");
}

#[test]
fn a_fleet_says_so_while_no_backups_are_scheduled() {
    let cluster = Cluster::start_with("--nodes 1");
    let place = cluster.dir.path().join("backups");
    for (options, is_off) in
        [("", true), (&format!("--to {}", place.display()), false), ("--every never", true)]
    {
        cluster.run(&format!("fleet backups {options}"));
        assert_eq!(cluster.run("fleet status").contains("ALERT: No backups"), is_off, "{options}");
        let (_, metrics) = cluster.get(0, "/metrics", Some(&cluster.token));
        let series = format!("\nrookery_fleet_backups_off {}\n", u8::from(is_off));
        assert!(metrics.contains(&series), "{metrics}");
    }
}
