//! What operators and customers see of packing. The simulator has what takes minutes.

use std::fs;

use serde_json::Value;

use crate::faults::shop;
use crate::harness::{Cluster, eventually, sql, try_sql};
use crate::machines::Node;

/// The plan, once every node has probed its disk.
fn plan(cluster: &Cluster) -> Value {
    eventually("every node's capacity", || {
        let plan = cluster.json("fleet plan");
        plan["nodes"].as_array()?.iter().all(|node| !node["capacity"].is_null()).then_some(plan)
    })
}

#[test]
fn a_plan_empties_nodes_on_paper_only_and_spares_what_an_operator_placed() {
    let cluster = Cluster::start_with("--nodes 6 --node-memory 1GB");
    assert_eq!(cluster.json("fleet autopilot")["on"], true);
    cluster.run("fleet autopilot off");
    let url = shop(&cluster, "busy");
    cluster.create("idle");
    eventually("the profile to show the writes", || {
        sql(&url, "INSERT INTO t SELECT max(id) + 1 FROM t");
        let profile = cluster.json("fleet profile busy")["partitions"].get_mut(0)?.take();
        let shows = |rate| profile["now"][rate].as_f64() > Some(0.0);
        (shows("log_bytes") && shows("rows_written") && profile["stored_bytes"] != 0).then_some(())
    });

    // On a busy machine, starting and those writes may have been slow enough to hold packing back.
    eventually("slack", || (plan(&cluster)["nodes_min"].as_u64()? == 4).then_some(()));
    let (loads, first) = (cluster.loads(), plan(&cluster));
    assert_eq!([&first["nodes_in_use"], &first["nodes_planned"]], [6, 3]);
    assert_eq!(first["nodes"][0]["capacity"]["cores"], 2.0);
    assert_eq!(first["nodes"][0]["capacity"]["cache_bytes"], 400_000_000);
    assert!(cluster.run("fleet plan").contains("since 3 nodes are enough"));
    assert_eq!(cluster.loads(), loads);

    for name in ["busy", "idle"] {
        let (id, to) = (
            cluster.json(&format!("db show {name}"))["partitions"][0]["id"].take(),
            cluster.leader(name),
        );
        cluster.run(&format!("db move {name} --partition {id} --to {to} --wait"));
    }
    assert_eq!(plan(&cluster)["moves_planned"], 0);
}

#[test]
fn the_autoscaler_stops_a_node_that_is_not_needed_and_starts_it_when_another_is_lost() {
    let cluster = Cluster::start_with("--nodes 5 --node-memory 1GB");
    let (url, orders) = (shop(&cluster, "shop"), cluster.dir.path().join("orders"));
    cluster.refuses("fleet autoscale --start true --stop true --keep db9", "no node");
    let mut command = cluster.command("fleet autoscale");
    for verb in ["start", "stop"] {
        command.arg(format!("--{verb}")).arg(format!("echo >>{} {verb}", orders.display()));
    }
    let _autoscaler = Node(command.spawn().unwrap());
    let order = |at: usize, verb: &str| {
        let orders = fs::read_to_string(&orders).ok()?;
        orders.lines().nth(at)?.strip_prefix(verb).expect(&orders).trim().parse::<usize>().ok()
    };
    let calm = || cluster.json("fleet plan")["calm_in_seconds"].as_u64();
    plan(&cluster);
    eventually("calm", || (calm()? < 10).then_some(()));
    let spare = eventually("a node to stop", || order(0, "stop"));
    cluster.kill(spare);
    let status = eventually("it to be off", || {
        Some(cluster.json("fleet status")).filter(|it| it["nodes"][spare]["power"] == "off")
    });
    assert_eq!((&status["nodes_wanted"], &status["advice"]), (&4.into(), &Value::Null));
    cluster.run("fleet upgrade");

    cluster.kill(cluster.replicas("shop").into_iter().find(|&it| it != 0).unwrap());
    assert_eq!(eventually("a node to start", || order(1, "start")), spare);
    eventually("a write", || try_sql(&url, "INSERT INTO t SELECT max(id) + 1 FROM t").ok());
}

#[test]
fn a_fleet_with_no_room_names_what_is_short_but_reserves_nothing() {
    let cluster = Cluster::start_with("--disk mib=20,size=2GB");
    plan(&cluster);
    eventually("the fleet to be weighed", || {
        let created = cluster.command("db create huge --size 1TB --tps 1").output().unwrap();
        created.status.success().then(|| cluster.run("db drop huge")).is_none().then_some(())
    });
    cluster.refuses("db create huge --size 1TB --tps 1", "short of disk space");
    cluster.refuses("db create fast --size 1GB --tps 1000000", "short of CPU");
    (0..30).for_each(|tenant| _ = cluster.create(&format!("tenant{tenant}")));
    cluster.refuses("db resize tenant0 --size 1TB", "short of disk space");
    cluster.run("db resize tenant0 --size 20GB --tps 1000");
}
