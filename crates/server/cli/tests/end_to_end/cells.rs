//! A fleet of several cells, which customers and operators see as one.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::faults::shop;
use crate::harness::{Cluster, connect, deliver, eventually, pid, refusal, sql, success, text};
use crate::protocol::CANCEL_REQUEST;
use crate::wire::Wire;

pub fn nodes_in(cluster: &Cluster, cell: u64) -> Vec<usize> {
    let fleet = cluster.json("fleet status");
    let nodes = fleet["nodes"].as_array().unwrap().iter().filter(|node| node["cell"] == cell);
    nodes.map(|node| node["id"].as_u64().unwrap() as usize).collect()
}

fn cell_of(cluster: &Cluster, name: &str) -> u64 {
    cluster.json(&format!("db show {name}"))["cell"].as_u64().unwrap()
}

fn all_replicas(shown: &Value) -> BTreeSet<usize> {
    let partitions = shown["partitions"].as_array().unwrap().iter();
    partitions
        .flat_map(|it| serde_json::from_value::<Vec<usize>>(it["replicas"].clone()).unwrap())
        .collect()
}

/// A command that is sent to one node's own address.
pub fn through(cluster: &Cluster, node: usize, words: &str) -> std::process::Command {
    let mut command = cluster.command(words);
    command.env("ROOKERY_API", text(&cluster.node(node)["api"]));
    command
}

#[test]
fn a_split_database_changes_cells_under_load_and_every_node_serves_it() {
    let cluster = Cluster::start_with("--nodes 3 --zones 3 --cell-nodes 3");
    let url = shop(&cluster, "shop");
    cluster.run("db split shop --partitions 3 --by hash --wait");
    cluster.run("local add --nodes 3");
    assert_eq!((nodes_in(&cluster, 0), nodes_in(&cluster, 1)), (vec![0, 1, 2], vec![3, 4, 5]));
    cluster.refuses("db move shop --cell 7", "no cell 7");

    // A session in each cell lives through both moves, and they take turns to write.
    let mut sessions = [0, 3].map(|node| connect(&cluster.url_at(&url, node)).unwrap());
    let last = thread::scope(|scope| {
        let tour = scope.spawn(|| {
            cluster.run("db move shop --cell 1 --wait");
            assert_eq!(all_replicas(&cluster.json("db show shop")), [3, 4, 5].into());
            cluster.run("db move shop --partition 1 --to 2 --wait");
            eventually("the way back", || {
                (cluster.json("db show shop")["moves_running"] == 0).then_some(())
            });
        });
        let insert = |&id: &usize| {
            while let Err(error) =
                sessions[id % 2].batch_execute(&format!("INSERT INTO t VALUES ({id})"))
            {
                assert_eq!(error.code().map(|state| state.code()), Some("40001"), "{error:?}");
            }
        };
        (2..).take_while(|_| !tour.is_finished()).inspect(insert).max().unwrap()
    });
    assert_eq!((cell_of(&cluster, "shop"), cluster.leader("shop")), (0, 2));
    for node in 0..6 {
        let counted = sql(&cluster.url_at(&url, node), "SELECT count(*), max(id) FROM t");
        assert_eq!(counted, format!("{last}|{last}"));
    }
    eventually("old replicas to go", || (cluster.loads() == [4, 4, 4, 1, 1, 1]).then_some(()));

    let token = text(&cluster.json("token create --operator")["token"]);
    success(through(&cluster, 5, "db usage shop").env("ROOKERY_TOKEN", token));
    refusal(&mut through(&cluster, 4, "db create shop --size 1GB --tps 1"), "already exists");
    success(&mut through(&cluster, 4, "db resize shop --tps 300"));
    assert!(success(&mut through(&cluster, 5, "db list")).contains("300"));
    let mut thief = connect(&cluster.url_at(&url, 4)).unwrap();
    let url = success(&mut through(&cluster, 4, "db password shop"));
    success(&mut through(&cluster, 4, "db password shop --retire"));
    thread::sleep(Duration::from_secs(3));
    assert!(thief.batch_execute("SELECT 1").is_err(), "an idle session outlived its password");

    let mut session = connect(&cluster.url_at(&url, 3)).unwrap();
    success(&mut through(&cluster, 3, "db drop shop"));
    assert!(session.batch_execute("SELECT 1 FROM t").is_err());
    refusal(&mut through(&cluster, 3, "db show shop"), "no database");
}

#[test]
fn with_the_root_down_a_node_finds_a_database_that_it_has_never_seen() {
    let cluster = Cluster::start_with("--nodes 9 --zones 3 --cell-nodes 3");
    let url = shop(&cluster, "shop");
    // It ends up in neither the cell that it was made in nor the root's.
    let home = if cell_of(&cluster, "shop") == 1 { 2 } else { 1 };
    cluster.run(&format!("db move shop --cell {home} --wait"));
    let (stranger, host) = (nodes_in(&cluster, 3 - home)[0], nodes_in(&cluster, home)[0]);
    let far_url = cluster.url_at(&url, stranger);
    cluster.kill(stranger);
    cluster.restart(stranger);
    cluster.await_up(stranger);
    (0..3).for_each(|node| cluster.kill(node));

    assert_eq!(sql(&far_url, "INSERT INTO t VALUES (2); SELECT count(*) FROM t"), "2");
    let fleet: Value =
        serde_json::from_str(&success(&mut through(&cluster, host, "fleet status --json")))
            .unwrap();
    let up = fleet["nodes"].as_array().unwrap().iter().map(|node| node["up"] == true);
    assert_eq!(Vec::from_iter(up), [false, false, false, true, true, true, true, true, true]);

    // A cancellation may land in another cell than its session.
    let mut wire = Wire::open(&cluster.url_at(&url, host));
    wire.say(&["query select pg_sleep(600)"]);
    let key = wire.key.clone();
    let sleeper = thread::spawn(move || wire.hear());
    eventually("the cancellation", || {
        let mut canceller = Wire::dial(&far_url);
        canceller.send_opening(CANCEL_REQUEST, &key);
        canceller.hear();
        sleeper.is_finished().then_some(())
    });
    assert!(sleeper.join().unwrap().contains("ERROR 57014"));
}

#[test]
fn a_database_is_not_sent_to_a_cell_that_lacks_one_of_its_zones() {
    let cluster = Cluster::start_with("--nodes 6 --zones 3 --cell-nodes 6");
    shop(&cluster, "shop");
    cluster.run("local add --nodes 6");
    let fleet = cluster.json("fleet status");
    let nodes = fleet["nodes"].as_array().unwrap();
    let lost = nodes.iter().filter(|node| node["cell"] == 1 && node["zone"] == nodes[0]["zone"]);
    let lost = Vec::from_iter(lost.map(|node| node["id"].as_u64().unwrap() as usize));
    assert_eq!(lost.len(), 2);
    lost.iter().for_each(|&node| cluster.kill(node));
    eventually("the zone to be missed", || {
        let fleet = cluster.json("fleet status");
        let down = fleet["nodes"].as_array()?.iter().filter(|node| node["up"] == false);
        (down.count() == lost.len()).then_some(())
    });
    cluster.refuses("db move shop --cell 1", "in as many zones");
}

/// Its peers are paused, so that the calls come before it has heard from any.
#[test]
fn a_node_on_an_empty_disk_denies_no_database_of_another_cell() {
    let cluster = Cluster::start_with("--nodes 6 --zones 3 --cell-nodes 3");
    cluster.create("far");
    cluster.run("db move far --cell 1 --wait");
    let (node, peers) =
        (cluster.node(0), Vec::from_iter((1..6).map(|it| pid(&cluster.node(it)).unwrap())));
    let signal_peers = |signal| peers.iter().for_each(|&peer| kill_process(peer, signal).unwrap());
    cluster.kill(0);
    std::fs::remove_dir_all(text(&node["data_dir"])).unwrap();
    signal_peers(Signal::STOP);
    cluster.restart(0);
    let address = text(&node["api"]).replace("http://", "");
    let calls = ["/v1/databases/far", "/v1/usage"].map(|path| {
        let mut socket = eventually("the API", || TcpStream::connect(&address).ok());
        let head =
            format!("Host: db\r\nConnection: close\r\nAuthorization: Bearer {}", cluster.token);
        write!(socket, "GET {path} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        socket
    });
    thread::sleep(Duration::from_secs(1));
    signal_peers(Signal::CONT);
    for socket in calls {
        let answer = std::io::read_to_string(socket).unwrap();
        let has_it = answer.starts_with("HTTP/1.1 200") && answer.contains("\"far\"");
        assert!(has_it || answer.starts_with("HTTP/1.1 503"), "{answer}");
    }
}

#[test]
fn a_read_of_another_cell_goes_on_when_its_contact_falls_silent() {
    let cluster = Cluster::start_with("--nodes 6 --zones 3 --cell-nodes 3");
    let (near, far) = (nodes_in(&cluster, 0)[0], nodes_in(&cluster, 1));
    let ask = || cluster.get(near, "/v1/node?cell=1", Some(&cluster.token));
    let answerer = |(status, body): (u16, String)| {
        assert_eq!(status, 200, "{body}");
        serde_json::from_str::<Value>(&body).unwrap()["id"].as_u64().unwrap() as usize
    };
    // That leaves a link, on which the next call is sent.
    let contact = answerer(ask());
    let paused = pid(&cluster.node(contact)).unwrap();
    deliver(paused, Signal::STOP);
    let answer = ask();
    deliver(paused, Signal::CONT);
    let next = answerer(answer);
    assert!(next != contact && far.contains(&next));
}

#[test]
fn a_drain_does_not_end_because_its_cell_falls_silent() {
    let cluster = Cluster::start_with("--nodes 7 --cell-nodes 3 --disk mib=4");
    let mut cells = [0, 1].map(|cell| (cell, nodes_in(&cluster, cell)));
    cells.sort_by_key(|(_, nodes)| nodes.len());
    let [(_, small), (cell, large)] = cells;
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    cluster.run(&format!("db move shop --cell {cell} --wait"));
    let noise = "SELECT string_agg(md5((n * 99 + m)::text), '') FROM generate_series(1, 30) m";
    sql(&url, &format!("CREATE TABLE t AS SELECT n, ({noise}) FROM generate_series(1, 8000) n"));
    let drained = cluster.replicas("shop")[0];
    let pids = Vec::from_iter(large.iter().map(|&node| pid(&cluster.node(node)).unwrap()));
    let status = || cluster.json("fleet status")["nodes"][drained].take();
    let mut drain = through(&cluster, small[0], &format!("fleet drain {drained}"));
    thread::scope(|scope| {
        let drain = scope.spawn(move || success(&mut drain));
        eventually("the drain to begin", || (status()["draining"] == true).then_some(()));
        pids.iter().for_each(|&node| kill_process(node, Signal::STOP).unwrap());
        thread::sleep(Duration::from_secs(5));
        pids.iter().for_each(|&node| kill_process(node, Signal::CONT).unwrap());
        drain.join().unwrap();
    });
    assert!(!cluster.replicas("shop").contains(&drained));
}

#[test]
fn a_suspension_stops_a_statement_that_came_through_another_cell() {
    let cluster = Cluster::start_with("--nodes 3 --zones 3 --cell-nodes 3");
    let url = cluster.create("shop");
    cluster.run("local add --nodes 3");
    let far = cluster.url_at(&url, nodes_in(&cluster, 1)[0]);
    let mut wire = eventually("a login", || Wire::open_with(&far, &[]).ok());
    wire.say(&["query SELECT pg_sleep(30)"]);
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(30)'";
    eventually("the statement", || (sql(&url, sleepers) == "1").then_some(()));
    cluster.run("db suspend shop");
    let heard = wire.hear();
    assert!(heard.ends_with("FATAL 57P01 | closed") && !heard.contains("SELECT 1"), "{heard}");
}

/// All at once, through `node`.
pub fn forget_all(cluster: &Cluster, node: usize, lost: &[usize]) {
    let commands =
        lost.iter().map(|it| through(cluster, node, &format!("fleet forget {it} --accept-loss")));
    thread::scope(|scope| {
        for mut command in Vec::from_iter(commands) {
            scope.spawn(move || command.output().unwrap());
        }
    });
}

#[test]
fn databases_are_created_and_listed_once_the_first_cell_is_lost_and_forgotten() {
    let cluster = Cluster::start_with("--nodes 6 --cell-nodes 3");
    let (first, survivor) = (nodes_in(&cluster, 0), nodes_in(&cluster, 1)[0]);
    first.iter().for_each(|&node| cluster.kill(node));
    forget_all(&cluster, survivor, &first);
    let url = success(&mut through(&cluster, survivor, "db create new --size 1GB --tps 1"));
    assert_eq!(sql(&cluster.url_at(&url, survivor), "SELECT 1"), "1");
    assert!(success(&mut through(&cluster, survivor, "db list")).contains("new"));
    success(&mut through(&cluster, survivor, "db usage new"));
}

#[test]
fn the_machines_of_a_forgotten_cell_return_as_new_nodes_and_its_database_is_restored_from_them() {
    let cluster = Cluster::start_with("--nodes 3 --cell-nodes 3");
    sql(&cluster.create("shop"), "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n");
    let id = text(&cluster.json("db show shop")["id"]);
    cluster.run("local add --nodes 3");
    let (first, heir) = ([0, 1, 2], 3);
    let ask = |words: &str| {
        let output = through(&cluster, heir, &format!("{words} --json")).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).ok()
    };
    first.iter().for_each(|&node| cluster.kill(node));
    eventually("an heir", || {
        forget_all(&cluster, heir, &first);
        ask("token list")
    });

    first.iter().for_each(|&node| cluster.restart(node));
    eventually("a new cell", || {
        let nodes = ask("fleet status")?["nodes"].as_array()?.clone();
        let is_new = |node: &&Value| node["cell"].as_u64() > Some(1) && node["up"] == true;
        (nodes.iter().filter(is_new).count() == 3).then_some(())
    });
    assert_eq!(eventually("the list", || ask("db list")), Value::Array(Vec::new()));
    assert!(first.iter().all(|&node| cluster.data_dir(node).join("set-aside-1/store").exists()));
    eventually("its name", || {
        ask("fleet audit shop")?
            .to_string()
            .contains(&format!("{id} was database shop"))
            .then_some(())
    });
    let file = eventually("its files", || {
        let files = ask("fleet set-aside list")?["replicas"].as_array()?.clone();
        files.into_iter().find(|file| file["database_id"] == *id)
    });
    let restore = format!("fleet set-aside restore shop --from {}", text(&file["id"]));
    let url = success(&mut through(&cluster, heir, &restore));
    assert_eq!(sql(&cluster.url_at(&url, first[0]), "SELECT count(*) FROM t"), "1000");
}

#[test]
fn a_first_cell_that_was_forgotten_and_is_back_alone_obeys_no_revoked_token_and_issues_none() {
    let cluster = Cluster::start_with("--nodes 3 --cell-nodes 3");
    cluster.create("shop");
    cluster.run("local add --nodes 3");
    let (first, other) = ([0, 1, 2], [3, 4, 5]);
    let succeeds =
        |node, words: &str| through(&cluster, node, words).output().unwrap().status.success();
    let issued = cluster.json("token create --operator");
    eventually("the token to be obeyed in the other cell", || {
        let (status, _) = cluster.get(other[0], "/v1/tokens", issued["token"].as_str());
        (status == 200).then_some(())
    });
    let thief = || {
        let mut command = through(&cluster, first[0], "db drop shop");
        command.env("ROOKERY_TOKEN", text(&issued["token"])).output().unwrap()
    };
    first.iter().for_each(|&node| cluster.kill(node));
    eventually("an heir", || {
        forget_all(&cluster, other[0], &first);
        succeeds(other[0], "token list").then_some(())
    });
    success(&mut through(&cluster, other[0], &format!("token revoke {}", text(&issued["id"]))));
    other.iter().for_each(|&node| cluster.kill(node));
    first.iter().for_each(|&node| cluster.restart(node));
    eventually("its directory", || succeeds(first[0], "db show shop").then_some(()));
    thread::scope(|scope| {
        scope.spawn(|| assert!(!thief().status.success(), "a revoked token dropped a database"));
        assert!(!succeeds(first[0], "token create --operator"), "a token was issued");
    });
    eventually("the database", || succeeds(first[0], "db show shop").then_some(()));

    // It cannot tell that it has an heir, so it says whom a revocation has not reached.
    let revoke = format!("token revoke {}", text(&issued["id"]));
    let answer = success(&mut through(&cluster, first[0], &revoke));
    assert!(answer.contains("has yet to reach cell 1"), "{answer}");
}

/// The `lost` nodes, which are down, are forgotten through `heir`, and the token is revoked there.
fn revoke_at_heir(cluster: &Cluster, heir: usize, lost: &[&[usize]], issued: &Value) {
    eventually("an heir", || {
        lost.iter().for_each(|nodes| forget_all(cluster, heir, nodes));
        through(cluster, heir, "token list").output().unwrap().status.success().then_some(())
    });
    success(&mut through(cluster, heir, &format!("token revoke {}", text(&issued["id"]))));
}

/// At each of `nodes` at once, when its directory and the former root are back.
fn check_no_drop(cluster: &Cluster, nodes: &[usize], issued: &Value) {
    let succeeds = |node, words| through(cluster, node, words).output().unwrap().status.success();
    for &node in nodes {
        eventually("the former root", || succeeds(node, "token list").then_some(()));
    }
    let thieves = Vec::from_iter(nodes.iter().map(|&node| through(cluster, node, "db drop shop")));
    thread::scope(|scope| {
        for mut thief in thieves {
            thief.env("ROOKERY_TOKEN", text(&issued["token"]));
            scope.spawn(move || assert!(!thief.output().unwrap().status.success(), "{thief:?}"));
        }
    });
    eventually("the database", || succeeds(nodes[0], "db show shop").then_some(()));
}

#[test]
fn a_revoked_token_drops_no_database_of_two_cells_that_were_forgotten_and_are_back_together() {
    let cluster = Cluster::start_with("--nodes 9 --zones 3 --cell-nodes 3");
    let [first, second, third] = [0, 1, 2].map(|cell| nodes_in(&cluster, cell));
    cluster.create("shop");
    cluster.run("db move shop --cell 0 --wait");
    let issued = cluster.json("token create --operator");
    eventually("the token to be obeyed in every cell", || {
        let status = |node| cluster.get(node, "/v1/tokens", issued["token"].as_str()).0;
        (status(second[0]) == 200 && status(third[0]) == 200).then_some(())
    });
    first.iter().chain(&second).for_each(|&node| cluster.kill(node));
    // The root is succeeded only once the other silent cell is forgotten.
    let lost = [&second[..], &first[1..]].concat();
    revoke_at_heir(&cluster, third[0], &[&lost, &first[..1]], &issued);
    third.iter().for_each(|&node| cluster.kill(node));
    first.iter().chain(&second).for_each(|&node| cluster.restart(node));
    check_no_drop(&cluster, &[first[0], second[0]], &issued);
}

#[test]
fn a_revoked_token_drops_no_database_of_a_former_root_that_meets_only_a_node_that_was_paused() {
    let cluster = Cluster::start_with("--nodes 3 --cell-nodes 3");
    cluster.create("shop");
    cluster.run("local add --nodes 3");
    let (first, absent, heirs) = ([0, 1, 2], 3, [4, 5]);
    let issued = cluster.json("token create --operator");
    // Two nodes are a majority only of a directory that has all its replicas.
    [absent, heirs[0], heirs[1]].into_iter().for_each(|node| cluster.await_up(node));
    eventually("the token to be obeyed in the other cell", || {
        (cluster.get(heirs[0], "/v1/tokens", issued["token"].as_str()).0 == 200).then_some(())
    });
    let paused = pid(&cluster.node(absent)).unwrap();
    first.iter().for_each(|&node| cluster.kill(node));
    deliver(paused, Signal::STOP);
    // Its links are given up, so that no news waits in them.
    thread::sleep(Duration::from_secs(3));
    revoke_at_heir(&cluster, heirs[0], &[&first], &issued);
    heirs.iter().for_each(|&node| cluster.kill(node));
    deliver(paused, Signal::CONT);
    first.iter().for_each(|&node| cluster.restart(node));
    check_no_drop(&cluster, &first[..1], &issued);
}

#[test]
fn a_database_that_was_on_its_way_to_a_lost_cell_can_be_dropped() {
    let cluster = Cluster::start_with("--nodes 6 --cell-nodes 3");
    let (survivor, far) = (nodes_in(&cluster, 0)[0], nodes_in(&cluster, 1));
    let url = cluster.create("shop");
    cluster.run("db move shop --cell 0 --wait");
    sql(&url, "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n");
    cluster.run("db move shop --cell 1");
    far.iter().for_each(|&node| cluster.kill(node));
    forget_all(&cluster, survivor, &far);
    // It is gone already if it had arrived.
    through(&cluster, survivor, "db drop shop").output().unwrap();
    assert!(!success(&mut through(&cluster, survivor, "db list")).contains("shop"));
}
