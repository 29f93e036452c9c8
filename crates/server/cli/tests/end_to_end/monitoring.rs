//! Seeing a database's sessions, locks and statements from any node, and stopping a session.

use std::thread::{self, JoinHandle};

use postgres::Client;
use rustix::process::Signal;

use crate::cells::through;
use crate::harness::{Cluster, connect, eventually, sql};
use crate::wire::Wire;

/// A session at one node, and its process id.
fn session(cluster: &Cluster, url: &str, node: usize, name: &str) -> (Client, i32) {
    let mut client = connect(&cluster.url_at(url, node)).unwrap();
    client.batch_execute(&format!("SET application_name = '{name}'")).unwrap();
    let pid = client.query_one("SELECT pg_backend_pid()", &[]).unwrap().get(0);
    (client, pid)
}

/// Gives the session back, with the statement's SQLSTATE if it failed.
fn start(mut client: Client, statement: &'static str) -> JoinHandle<(Client, Option<String>)> {
    thread::spawn(move || {
        let error = client.batch_execute(statement).err();
        (client, error.map(|error| error.code().map_or("closed", |it| it.code()).to_owned()))
    })
}

fn await_rows(url: &str, query: &str, expected: &str) {
    eventually(&format!("{expected:?} from {query}"), || {
        let rows = sql(url, query);
        (rows == expected).then_some(()).or_else(|| {
            println!("{rows:?}");
            None
        })
    });
}

const WHO_BLOCKS_WHOM: &str = "
    SELECT waiter.application_name, waiter.wait_event, holder.application_name, holder.state
    FROM pg_stat_activity waiter
    JOIN pg_stat_activity holder ON holder.pid = ANY(pg_blocking_pids(waiter.pid))
    WHERE waiter.wait_event_type = 'Lock' ORDER BY 1";

/// A session on node 0 holds rows that one on node 1 waits for. Node `observer` finds and ends it.
fn find_and_end_a_blocker(cluster: &Cluster, url: &str, observer: usize) {
    let observer = &cluster.url_at(url, observer);
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, n int)");
    sql(url, "INSERT INTO t SELECT id, 0 FROM generate_series(1, 30) id");
    let ((mut holder, _), (waiter, waiter_pid)) =
        (session(cluster, url, 0, "holder"), session(cluster, url, 1, "waiter"));
    holder.batch_execute("BEGIN; UPDATE t SET n = 1").unwrap();
    let waiting = start(waiter, "UPDATE t SET n = n + 2 WHERE id = 7");
    await_rows(observer, WHO_BLOCKS_WHOM, "waiter|tuple|holder|idle in transaction");
    await_rows(
        observer,
        "SELECT application_name, granted, waitstart IS NULL, host(client_addr), query
         FROM pg_locks JOIN pg_stat_activity USING (pid)
         WHERE relation = 't'::regclass AND mode = 'RowExclusiveLock' AND xact_start IS NOT NULL
         ORDER BY 1",
        "holder|t|t|127.0.0.1|BEGIN; UPDATE t SET n = 1\n\
         waiter|f|f|127.0.0.1|UPDATE t SET n = n + 2 WHERE id = 7",
    );

    assert_eq!(sql(observer, &format!("SELECT pg_cancel_backend({waiter_pid})")), "t");
    let (waiter, error) = waiting.join().unwrap();
    assert_eq!(error.as_deref(), Some("57014"));

    let waiting = start(waiter, "UPDATE t SET n = n + 2 WHERE id = 7");
    let end_the_idle = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                        WHERE pid <> pg_backend_pid() AND state = 'idle in transaction'";
    assert_eq!(sql(observer, end_the_idle), "t");
    assert_eq!(waiting.join().unwrap().1, None);
    assert!(holder.batch_execute("COMMIT").is_err());
    assert_eq!(sql(observer, "SELECT sum(n) FROM t"), "2");
}

#[test]
fn a_blocker_is_found_and_ended_from_another_node_and_a_paused_node_is_left_out() {
    let cluster = Cluster::start();
    let url = cluster.create("whole");
    find_and_end_a_blocker(&cluster, &url, 2);
    find_and_end_a_blocker(&cluster, &cluster.create_split("split"), 2);

    let (leader, paused) = (cluster.leader("whole"), (cluster.leader("whole") + 1) % 3);
    let _sessions =
        [session(&cluster, &url, leader, "up"), session(&cluster, &url, paused, "down")];
    let names =
        "SELECT application_name FROM pg_stat_activity WHERE application_name <> '' ORDER BY 1";
    let observer = cluster.url_at(&url, leader);
    await_rows(&observer, names, "down\nup");
    cluster.signal(paused, Signal::STOP);
    await_rows(&observer, names, "up");
    cluster.signal(paused, Signal::CONT);
    await_rows(&observer, names, "down\nup");
}

#[test]
fn sessions_are_seen_and_ended_across_cells() {
    let cluster = Cluster::start_with("--nodes 3 --zones 3 --cell-nodes 3");
    let url = cluster.create("shop");
    cluster.run("local add --nodes 3");
    cluster.run("db move shop --cell 1 --wait");
    find_and_end_a_blocker(&cluster, &url, 4);
}

#[test]
fn aborts_say_that_a_silent_node_is_left_out() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
    let (asked, token) = (cluster.leader("shop"), Some(&*cluster.token));
    let silent = (asked + 1) % 3;
    let mut reader = Wire::open(&cluster.url_at(&url, silent));
    reader.query("BEGIN; SELECT v FROM t WHERE id = 1");
    sql(&url, "UPDATE t SET v = 2 WHERE id = 1");
    assert!(reader.query("UPDATE t SET v = 3 WHERE id = 1; COMMIT").contains("ERROR 40001"));
    let mut explain = through(&cluster, asked, "db explain shop");
    let mut explanation = || {
        eventually("an explanation", || {
            let output = explain.output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        })
    };
    eventually("the abort", || {
        let said = explanation();
        (said.contains("ABORTS") && !said.contains("did not answer")).then_some(())
    });
    cluster.signal(silent, Signal::STOP);
    let said = explanation();
    assert!(said.contains("did not answer") && !said.contains("No client"), "{said}");
    let (_, listed) = cluster.get(asked, "/v1/databases/shop/aborts", token);
    assert!(listed.contains("not_heard"), "{listed}");
}

#[test]
fn sessions_are_not_complete_without_a_node_of_another_cell() {
    let cluster = Cluster::start_with("--nodes 3 --zones 3 --cell-nodes 3");
    cluster.create("shop");
    cluster.run("local add --nodes 3");
    let is_complete = || {
        let (_, shown) = cluster.get(0, "/v1/databases/shop/sessions", Some(&cluster.token));
        serde_json::from_str::<serde_json::Value>(&shown).unwrap()["complete"] == true
    };
    eventually("every node's answer", || is_complete().then_some(()));
    cluster.kill(5);
    // At first its cell may still take it for linked.
    assert!((0..10).all(|_| !is_complete()));
}

#[test]
fn a_node_that_cannot_know_whether_a_token_stands_shows_it_no_session() {
    let cluster = Cluster::start();
    cluster.run("db create shop --size 1GB --tps 10 --customer ann");
    let issued = cluster.run("token create --customer ann");
    let status = |token| cluster.get(0, "/v1/databases/shop/sessions", Some(token)).0;
    eventually("its sessions", || (status(&issued) == 200).then_some(()));
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    assert_eq!((status(&issued), status(&cluster.token)), (503, 200));
}

#[test]
fn advisory_and_table_locks_are_listed_and_a_terminated_session_is_told_why() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY)");
    let mut holder = Wire::open(&url);
    holder.query("SET application_name = holder; SELECT pg_advisory_lock(5)");
    holder.query("BEGIN; SELECT pg_advisory_xact_lock_shared(1, 2); LOCK TABLE t");
    let waiting = [("a", "SELECT pg_advisory_lock(5)"), ("b", "DROP TABLE t")]
        .map(|(name, statement)| start(session(&cluster, &url, 0, name).0, statement));
    await_rows(
        &url,
        WHO_BLOCKS_WHOM,
        "a|advisory|holder|idle in transaction\nb|relation|holder|idle in transaction",
    );
    await_rows(
        &url,
        "SELECT locktype, relation::regclass, classid, objid, objsubid, mode
         FROM pg_locks JOIN pg_stat_activity USING (pid)
         WHERE application_name = 'holder' AND mode <> 'AccessShareLock' ORDER BY 1, 3",
        "advisory|NULL|0|5|1|ExclusiveLock\nadvisory|NULL|1|2|2|ShareLock\n\
         relation|t|NULL|NULL|NULL|AccessExclusiveLock",
    );
    let end =
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'holder'";
    assert_eq!(sql(&url, end), "t");
    let heard = holder.hear();
    assert!(heard.contains("57P01"), "{heard}");
    assert_eq!(waiting.map(|it| it.join().unwrap().1), [None, None]);
}

#[test]
fn only_a_databases_own_customer_and_the_operator_see_or_reach_its_sessions() {
    let cluster = Cluster::start();
    let [ann, eve] = ["ann", "eve"].map(|name| {
        let url = cluster.run(&format!("db create {name} --size 1GB --tps 100 --customer {name}"));
        (url, cluster.run(&format!("token create --customer {name}")))
    });
    let (mut victim, pid) = session(&cluster, &ann.0, 1, "till");
    victim.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1) AS secret -- \x1b[2J").unwrap();

    let mut spy = Wire::open(&cluster.url_at(&eve.0, 1));
    for function in ["pg_cancel_backend", "pg_terminate_backend", "pg_blocking_pids"] {
        let [real, absent] = [pid, pid ^ 0x4000].map(|pid| {
            spy.query(&format!("SELECT {function}({pid})")).replace(&pid.to_string(), "PID")
        });
        assert!(real == absent && real.contains("SELECT 1"), "{real} and {absent}");
    }
    drop(spy);
    let seen = "SELECT (SELECT count(*) FROM pg_stat_activity), (SELECT count(*) FROM pg_locks),
                       (SELECT count(*) FROM pg_stat_statements WHERE query LIKE '%secret%')";
    await_rows(&eve.0, seen, "1|0|0");
    sql(&eve.0, "SELECT pg_stat_statements_reset()");
    await_rows(&ann.0, seen, "2|1|1");
    cluster.refuses(&format!("db sessions ann --token {}", eve.1), "ann");

    let shown = eventually("one session", || {
        Some(cluster.json("db sessions ann"))
            .filter(|it| it["sessions"].as_array().unwrap().len() == 1)
    });
    let session = &shown["sessions"][0];
    assert_eq!((&session["pid"], &session["node"]), (&pid.into(), &1.into()));
    assert_eq!(
        (&shown["complete"], &session["state"]),
        (&true.into(), &"idle in transaction".into())
    );
    let listed = cluster.run(&format!("db sessions ann --token {}", ann.1));
    assert!(listed.contains("till") && listed.contains("AS secret") && !listed.contains('\x1b'));
    victim.batch_execute("COMMIT").unwrap();
}

#[test]
fn statements_are_counted_across_nodes_whatever_their_constants_until_they_are_reset() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE EXTENSION pg_stat_statements; CREATE TABLE t (id int PRIMARY KEY, n int)");
    sql(&url, "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)");
    let mut clients = [0, 1, 2].map(|node| connect(&cluster.url_at(&url, node)).unwrap());
    clients[0].batch_execute("UPDATE t SET n = 5 WHERE id <= 1").unwrap();
    clients[1].batch_execute("UPDATE t SET n = 6 WHERE id <= 2;").unwrap();
    clients[2].execute("UPDATE t SET n = $1 WHERE id <= $2", &[&7, &3]).unwrap();
    clients[2].batch_execute("UPDATE t SET n = 1 / 0").unwrap_err();
    let updates = "SELECT query, calls, rows, 0 < min_exec_time AND min_exec_time <= mean_exec_time
                       AND mean_exec_time <= max_exec_time AND max_exec_time < total_exec_time
                   FROM pg_stat_statements WHERE query LIKE 'UPDATE%'";
    await_rows(&url, updates, "UPDATE t SET n = $1 WHERE id <= $2|3|6|t");

    sql(&url, "SELECT pg_stat_statements_reset()");
    clients[0].batch_execute("UPDATE t SET n = 5 WHERE id <= 2").unwrap();
    await_rows(&url, updates, "UPDATE t SET n = $1 WHERE id <= $2|1|2|f");
}
