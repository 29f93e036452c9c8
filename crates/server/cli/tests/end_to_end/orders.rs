//! What becomes of an order, and what its caller is told.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use rustix::process::Signal;

use crate::cells::{nodes_in, through};
use crate::harness::{Cluster, connect, eventually, sql, success, text};

/// The caller stays connected, as a proxy does whose own client has left.
#[test]
fn a_drop_that_waited_in_a_paused_nodes_socket_spares_the_next_database_of_that_name() {
    let mut cluster = Cluster::start_with("--nodes 4");
    cluster.create("shop");
    let (paused, other) = (cluster.node(3), cluster.node(0));
    cluster.api = text(&other["api"]);
    cluster.signal(3, Signal::STOP);
    let mut socket = TcpStream::connect(text(&paused["api"]).replace("http://", "")).unwrap();
    let head = format!("Host: db\r\nConnection: close\r\nAuthorization: Bearer {}", cluster.token);
    write!(socket, "DELETE /v1/databases/shop HTTP/1.1\r\n{head}\r\nIf-Match: *\r\n\r\n").unwrap();
    eventually("the pause to be noticed", || {
        (cluster.json("fleet status")["nodes"][3]["answers"] == false).then_some(())
    });
    cluster.run("db drop shop");
    let url = cluster.create("shop");
    cluster.signal(3, Signal::CONT);

    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("retry-after"), "{answer}");
    assert_eq!(sql(&url, "SELECT 1"), "1");
    success(&mut through(&cluster, 3, "db drop shop"));
}

#[test]
fn a_drop_that_was_relayed_to_a_paused_node_spares_the_next_database_of_that_name() {
    let mut cluster = Cluster::start_with("--nodes 6 --cell-nodes 3");
    cluster.run("fleet autopilot off");
    cluster.api = text(&cluster.node(nodes_in(&cluster, 0)[0])["api"]);
    let succeeds = |words: &str| cluster.command(words).output().unwrap().status.success();
    // So that the other cell is the emptier, and is given each new database.
    for name in ["a", "b", "c"] {
        cluster.create(name);
        cluster.run(&format!("db move {name} --cell 0 --wait"));
    }
    cluster.create("shop");
    for paused in nodes_in(&cluster, 1) {
        cluster.run("db move shop --cell 1 --wait");
        cluster.signal(paused, Signal::STOP);
        eventually("the drop", || {
            let was_dropped = succeeds("db drop shop");
            (was_dropped || !cluster.run("db list").contains("shop")).then_some(())
        });
        let url = cluster.create("shop");
        cluster.signal(paused, Signal::CONT);
        cluster.await_up(paused);
        assert_eq!(sql(&url, "SELECT 1"), "1");
        assert!(cluster.run("db list").contains("shop"));
    }
}

/// A replica moves meanwhile, which counts among the database's moves too.
#[test]
fn a_split_that_is_called_off_is_not_reported_as_done() {
    let cluster = Cluster::start_with("--nodes 4");
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n");
    let spare = (0..4).find(|node| !cluster.replicas("shop").contains(node)).unwrap();
    // The handover waits some seconds for it.
    let mut writer = connect(&url).unwrap();
    writer.batch_execute("BEGIN; DELETE FROM t WHERE n <= 20").unwrap();
    let mut split = cluster.command("db split shop --partitions 2 --wait");
    let mut split = split.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let listed = || cluster.json("db list")[0].take();
    eventually("the split to begin", || {
        let listed = listed();
        (listed["moves_running"] != 0 || listed["moves_done"] != 0).then_some(())
    });
    cluster.run(&format!("fleet drain {spare} --no-wait"));
    eventually("a move", || (listed()["moves_done"] != 0).then_some(()));
    cluster.command("db split shop --cancel").output().unwrap();
    drop(writer);
    let is_done = eventually("the command to end", || split.try_wait().unwrap()).success();
    let partitions = cluster.show("shop")["partitions"].as_array().unwrap().len();
    assert_eq!(partitions, if is_done { 2 } else { 1 });
}

/// Sends all of a call but the end of its body, and returns what sends the rest and reads the answer.
fn hold_up(cluster: &Cluster, call: &str, body: &str) -> impl FnOnce() -> String + use<> {
    let mut socket =
        TcpStream::connect(text(&cluster.node(2)["api"]).replace("http://", "")).unwrap();
    let head = format!("Host: db\r\nConnection: close\r\nAuthorization: Bearer {}", cluster.token);
    let head = head + "\r\nIf-Match: *";
    write!(socket, "{call} HTTP/1.1\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len() + 1)
        .unwrap();
    // So that the head has been read before anything else is ordered.
    success(&mut through(cluster, 2, "db list"));
    move || {
        let mut answer = String::new();
        socket.write_all(b" ").unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer
    }
}

/// No node stands still, so only the order in which the calls arrived tells them apart.
#[test]
fn a_call_that_was_held_up_undoes_no_call_that_arrived_later() {
    let cluster = Cluster::start_with("--nodes 3");
    let assert_refused = |answer: String| {
        assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("retry-after"), "{answer}")
    };
    cluster.create("shop");
    let late = ["DELETE /v1/databases/shop", "PUT /v1/databases/shop/suspension"];
    let late = late.map(|call| hold_up(&cluster, call, ""));
    cluster.run("db drop shop");
    let url = cluster.create("shop");
    late.into_iter().for_each(|release| assert_refused(release()));
    assert_eq!(sql(&url, "SELECT 1"), "1");

    for (call, body, later) in [
        ("PATCH /v1/databases/shop", r#"{"tps": 7}"#, "db resize shop --tps 8"),
        ("DELETE /v1/databases/shop/passwords", "", "db password shop"),
        ("PUT /v1/databases/shop/suspension", "", "db resume shop"),
        ("PUT /v1/fleet/autopilot", r#"{"on": true}"#, "fleet autopilot off"),
    ] {
        let release = hold_up(&cluster, call, body);
        cluster.run(later);
        assert_refused(release());
    }
    assert_eq!(cluster.show("shop")["tps"], 8);
    assert_eq!(sql(&url, "SELECT 1"), "1");

    let release = hold_up(&cluster, "DELETE /v1/databases/shop", "");
    cluster.create("other");
    let answer = release();
    assert!(answer.starts_with("HTTP/1.1 200") || answer.contains("retry-after"), "{answer}");
}

/// The proxy has sent nothing of it until the name has passed on.
#[test]
fn a_call_that_names_its_databases_id_spares_the_next_of_that_name() {
    let cluster = Cluster::start_with("--nodes 3");
    let drop = |id: &str| {
        let mut socket = TcpStream::connect(cluster.api.replace("http://", "")).unwrap();
        let head = format!("Connection: close\r\nAuthorization: Bearer {}", cluster.token);
        write!(
            socket,
            "DELETE /v1/databases/shop HTTP/1.1\r\n{head}\r\nIf-Match: \"{id}\"\r\n\r\n"
        )
        .unwrap();
        std::io::read_to_string(socket).unwrap()
    };
    cluster.create("shop");
    let former = text(&cluster.show("shop")["id"]);
    cluster.run("db drop shop");
    let url = cluster.create("shop");
    assert!(drop(&former).starts_with("HTTP/1.1 412"));
    assert_eq!(sql(&url, "SELECT 1"), "1");
    let present = text(&cluster.show("shop")["id"]);
    eventually("the drop", || drop(&present).starts_with("HTTP/1.1 200").then_some(()));
}

#[test]
fn the_record_of_a_change_outlives_the_disk_of_the_node_that_took_it() {
    let mut cluster = Cluster::start_with("--nodes 3");
    success(&mut through(&cluster, 2, "db create shop --size 1GB --tps 1"));
    cluster.api = text(&cluster.node(0)["api"]);
    cluster.signal(2, Signal::KILL);
    let log = cluster.json("fleet audit shop");
    let entries = log["entries"].as_array().unwrap();
    assert!(entries.len() == 1 && entries[0]["status"] == 200, "{log}");
}
