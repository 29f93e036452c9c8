//! Connections that came by a database's name are retired when its leader moves, if nothing is lost by that.

use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::dns::{ZONE, host_of, ip_of, resolve};
use crate::harness::{Cluster, eventually, finish, open_write, sql, text, try_sql};
use crate::wire::Wire;

const RETIRED: &str = "FATAL 57P01 | closed";
const CHECKED: &str = "empty | ready I";
const ORDER: &str = "UPDATE account SET balance = balance + 1";
const READ: &str = "SELECT FROM account";

struct Shop {
    cluster: Cluster,
    url: String,
}

impl Shop {
    fn open() -> Shop {
        let cluster = Cluster::start_with(&format!("--dns-zone {ZONE}"));
        cluster.run("fleet autopilot off");
        let shop = Shop { url: cluster.create("shop"), cluster };
        sql(&shop.by_name(), "CREATE TABLE account AS SELECT 0 AS balance");
        shop
    }

    fn by_name(&self) -> String {
        let server = text(&self.cluster.json("local status")["dns"]);
        self.at(&eventually("an address", || resolve(&server, host_of(&self.url))))
    }

    fn at(&self, address: &str) -> String {
        self.url.replace(host_of(&self.url), address)
    }

    fn move_leader(&self, to: usize) {
        let partition = self.cluster.show("shop")["partitions"][0]["id"].take();
        self.cluster.run(&format!("db move shop --partition {partition} --to {to} --wait"));
    }
}

/// A session that has begun its work, by a statement with that name.
fn session(url: &str, statement: &str) -> Wire {
    let mut wire = Wire::open(url);
    wire.say(&[
        &format!("parse {statement} {READ}"),
        &format!("bind - {statement}"),
        "execute -",
        "sync",
    ]);
    assert!(wire.hear().ends_with("SELECT 1 | ready I"));
    wire
}

fn order(wire: &mut Wire) -> String {
    ["BEGIN", ORDER, "COMMIT"].map(|statement| wire.query(statement))[2].clone()
}

#[test]
fn each_kind_of_pool_loses_a_misplaced_connection_in_the_way_that_it_absorbs_and_others_stay() {
    let shop = Shop::open();
    let (url, former) = (shop.by_name(), shop.cluster.leader("shop"));
    let [mut checked, mut plain, mut pgx] = ["-", "-", "stmtcache_1"].map(|it| session(&url, it));
    let [mut tokio, mut going_on] = ["s0", "s1"].map(|it| session(&url, it));
    let states = [
        "SET statement_timeout = '1h'",
        "CREATE TEMP TABLE scratch ()",
        "PREPARE mine AS SELECT 2",
        "DECLARE rest CURSOR WITH HOLD FOR SELECT 2",
        "BEGIN",
    ];
    let mut staying = Vec::from(states.map(|state| {
        let mut wire = session(&url, "-");
        assert!(!wire.query(state).contains("ERROR"));
        wire
    }));
    for first in [
        format!("BEGIN; DECLARE c CURSOR FOR {READ}; FETCH c; COMMIT"),
        format!("SELECT set_config('app.request', '7', true) FROM ({READ}) it"),
    ] {
        let mut wire = Wire::open(&url);
        assert!([first.as_str(), states[0]].iter().all(|it| !wire.query(it).contains("ERROR")));
        staying.push(wire);
    }
    staying.push(Wire::open_with(&url, &["rookery.retire_connection", "off"]).unwrap());
    for address in ["127.0.0.1".to_owned(), ip_of(&shop.cluster, (former + 2) % 3)] {
        staying.extend([(); 2].map(|()| session(&shop.at(&address), "-")));
    }

    shop.move_leader((former + 1) % 3);
    staying.push(session(&url, "-"));
    assert!(!staying.last_mut().unwrap().query("SELECT pg_advisory_lock(1)").contains("ERROR"));
    let mut work_on = || {
        staying.iter_mut().for_each(|wire| assert!(wire.query("").starts_with("empty | ready")));
        assert_eq!(order(&mut plain), "COMMIT | ready I");
        assert_eq!(order(&mut pgx), "COMMIT | ready I");
        assert_eq!(order(&mut going_on), "COMMIT | ready I");
        assert!(going_on.query(READ).ends_with("ready I"), "it goes on after each commit");
    };
    assert_eq!(checked.query(""), CHECKED, "resolvers may still have the old answer");
    assert_eq!(order(&mut tokio), "COMMIT | ready I");
    let answer = eventually("a check that fails", || {
        work_on();
        tokio.query(READ);
        Some(checked.query("")).filter(|answer| answer != CHECKED)
    });
    assert_eq!(answer, RETIRED);
    eventually("a closing behind a commit", || {
        work_on();
        let answer = tokio.query("BEGIN");
        if answer != RETIRED {
            tokio.query(ORDER);
            assert_eq!(tokio.query("COMMIT"), "COMMIT | ready I");
        }
        (answer == RETIRED).then_some(())
    });
    for _ in 0..10 {
        work_on();
        sleep(Duration::from_millis(100));
    }

    let fleet = shop.cluster.json("fleet status");
    assert_eq!(fleet["nodes"][former]["sessions_retired"], 2);
    assert!(fleet["nodes"][former]["entered_elsewhere"].as_u64() > Some(20));
    sql(&shop.by_name(), ORDER);
    let partition = shop.cluster.show("shop")["partitions"][0].take();
    assert_eq!(partition["entered_at_leader"], 1);
    assert!(partition["entered_elsewhere"].as_u64() > Some(20));
}

#[test]
fn no_ping_of_pgx_fails_or_is_told_of_a_transaction_after_a_move() {
    let shop = Shop::open();
    let (url, former) = (shop.by_name(), shop.cluster.leader("shop"));
    let kinds = [("stmtcache_1", "-- ping"), ("stmtcache_1", ";"), ("-", "-- ping")];
    let mut staying = Vec::from(kinds.map(|(statement, ping)| (session(&url, statement), ping)));
    let mut checked = Vec::from([(); 2].map(|()| session(&url, "-")));
    shop.move_leader((former + 1) % 3);
    eventually("the turns of the others", || {
        staying.iter_mut().for_each(|(wire, ping)| assert_eq!(wire.query(ping), CHECKED, "{ping}"));
        checked.retain_mut(|wire| wire.query("") != RETIRED);
        checked.is_empty().then_some(())
    });
}

/// Writes as asyncpg's pool does, until the connection ends. Returns how many were made.
fn write_and_reset(mut wire: Wire, writes_per_checkout: usize) -> usize {
    const RESET: &str = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;";
    let began = Instant::now();
    for made in 0.. {
        assert!(began.elapsed() < Duration::from_secs(60), "the connection stays");
        match &*wire.query(ORDER) {
            "UPDATE 1 | ready I" => {}
            "closed" => return made,
            // One that came unasked would cost that pool a place.
            RETIRED if writes_per_checkout > 1 => return made,
            other => panic!("{other}"),
        }
        if made % writes_per_checkout == 0 {
            assert!(wire.query(RESET).ends_with("RESET | ready I"), "a write's reset has failed");
        }
    }
    unreachable!()
}

#[test]
fn no_connection_is_ended_between_a_write_and_the_reset_that_follows_it() {
    let shop = Shop::open();
    let (url, former) = (shop.by_name(), shop.cluster.leader("shop"));
    shop.cluster.run("db connections shop --retire always");
    let write_during = |url: &str, change: &dyn Fn()| {
        let writers = [1, 1, 1, usize::MAX].map(|writes| {
            let wire = session(url, "-");
            std::thread::spawn(move || write_and_reset(wire, writes))
        });
        change();
        writers.map(|it| it.join().unwrap()).iter().sum::<usize>()
    };
    let mut made = write_during(&url, &|| shop.move_leader((former + 1) % 3));
    let other = (former + 2) % 3;
    let stop = || shop.cluster.signal(other, Signal::TERM);
    made += write_during(&shop.at(&ip_of(&shop.cluster, other)), &stop);
    assert_eq!(sql(&url, "TABLE account"), made.to_string());
}

#[test]
fn a_connection_that_only_reads_after_a_write_is_retired_whether_or_not_it_has_ever_reset() {
    let shop = Shop::open();
    let (url, former) = (shop.by_name(), shop.cluster.leader("shop"));
    shop.cluster.run("db connections shop --retire always");
    let mut staying = Vec::from([READ, "RESET ALL"].map(|first| {
        let mut wire = Wire::open(&url);
        assert!([first, ORDER].iter().all(|it| wire.query(it).ends_with("ready I")));
        wire
    }));
    shop.move_leader((former + 1) % 3);
    eventually("their ends", || {
        staying.retain_mut(|wire| wire.query(READ) != RETIRED);
        staying.is_empty().then_some(())
    });
}

#[test]
fn a_database_can_have_all_its_connections_retired_or_none() {
    let shop = Shop::open();
    let (url, former) = (shop.by_name(), shop.cluster.leader("shop"));
    let [mut checked, mut plain] = [(); 2].map(|()| session(&url, "-"));
    let mut insisting = Wire::open_with(&url, &["rookery.retire_connection", "always"]).unwrap();
    shop.cluster.run("db connections shop --retire off");
    assert_eq!(shop.cluster.show("shop")["retire_connections"], "off");
    shop.move_leader((former + 1) % 3);
    eventually("a closing though the database says no", || {
        assert_eq!(checked.query(""), CHECKED);
        (insisting.query(READ) == RETIRED).then_some(())
    });
    sleep(Duration::from_millis(1200));
    assert_eq!(checked.query(""), CHECKED);
    shop.cluster.run("db connections shop --retire always");
    eventually("a closing", || (plain.query(READ) == RETIRED).then_some(()));
}

#[test]
fn a_node_that_is_told_to_stop_serves_until_its_address_has_been_forgotten() {
    let shop = Shop::open();
    let (stale, leader) = (shop.by_name(), shop.cluster.leader("shop"));
    let [mut checked, _sibling] = [(); 2].map(|()| session(&stale, "-"));
    shop.cluster.signal(leader, Signal::TERM);
    eventually("another address", || (shop.by_name() != stale).then_some(()));
    sql(&stale, ORDER);
    assert_eq!(checked.query(""), CHECKED);
    let answer = eventually("a closing", || Some(checked.query("")).filter(|it| it != CHECKED));
    assert_eq!(answer, RETIRED);
}

#[test]
fn a_node_that_is_told_to_stop_answers_lookups_and_lets_clients_in_while_they_keep_coming() {
    let shop = Shop::open();
    let (stale, leader) = (shop.by_name(), shop.cluster.leader("shop"));
    let (server, own) = (text(&shop.cluster.node(leader)["dns"]), ip_of(&shop.cluster, leader));
    let _keeps_it_waiting = session(&stale, "-");
    shop.cluster.signal(leader, Signal::TERM);
    let began = Instant::now();
    eventually("another address", || resolve(&server, host_of(&shop.url)).filter(|it| *it != own));
    // CoreDNS keeps an answer for five seconds.
    while began.elapsed() < Duration::from_secs(6) {
        sql(&stale, ORDER);
    }
}

#[test]
fn a_node_that_stops_ends_a_session_that_has_opted_out_together_with_an_answer() {
    let shop = Shop::open();
    let (url, leader) = (shop.by_name(), shop.cluster.leader("shop"));
    let mut wire = Wire::open_with(&url, &["rookery.retire_connection", "off"]).unwrap();
    let (address, mut staying) = (wire.socket.peer_addr().unwrap(), session(&url, "-"));
    staying.query("BEGIN");
    shop.cluster.signal(leader, Signal::TERM);
    loop {
        assert_eq!(wire.query(ORDER), "UPDATE 1 | ready I");
        sleep(Duration::from_millis(50));
        wire.socket.set_nonblocking(true).unwrap();
        let has_heard = wire.socket.peek(&mut [0]).is_ok();
        wire.socket.set_nonblocking(false).unwrap();
        if has_heard {
            break;
        }
    }
    assert_eq!(wire.hear(), RETIRED);
    assert!(std::net::TcpStream::connect(address).is_ok(), "it lasted until the port was closed");
}

#[test]
fn a_client_with_further_hosts_is_passed_on_from_a_node_that_does_not_lead() {
    let shop = Shop::open();
    let (leader, label) = (shop.cluster.leader("shop"), &host_of(&shop.url)[..32]);
    let enter = |suffix: &str, node: usize| {
        let url = shop.url.replace(label, &format!("{label}{suffix}"));
        let url = format!("{url}?sslmode=require&hostaddr={}", ip_of(&shop.cluster, node));
        let said = finish(Command::new("psql").args([&url, "-XAtc", "SELECT 1"]));
        String::from_utf8([said.stdout, said.stderr].concat()).unwrap()
    };
    for suffix in ["-1", "-2"] {
        assert_eq!(enter(suffix, leader), "1\n");
        assert!(enter(suffix, (leader + 1) % 3).contains("the next host of the URL"));
    }
    // The last is another label, to which nothing must show where the database is led.
    for suffix in ["", "-3", "-4", "0-1"] {
        assert_eq!(enter(suffix, (leader + 1) % 3), "1\n");
    }
}

#[test]
fn the_clients_of_a_stopped_process_are_told_and_what_they_had_sent_is_never_run() {
    let shop = Shop::open();
    let (url, leader) = (shop.by_name(), shop.cluster.leader("shop"));
    let mut waiting = session(&url, "-");
    let address = waiting.socket.peer_addr().unwrap();
    shop.cluster.signal(leader, Signal::STOP);
    eventually("a refusal", || std::net::TcpStream::connect(address).err());
    assert_eq!(waiting.query(ORDER), "closed");
    shop.cluster.signal(leader, Signal::CONT);
    let mut again = eventually("the port", || {
        std::net::TcpStream::connect(address).ok().and_then(|_| Wire::open_with(&url, &[]).ok())
    });
    assert!(again.query("SELECT FROM account WHERE balance = 0").ends_with("SELECT 1 | ready I"));
}

#[test]
fn what_a_stopped_process_had_read_from_its_clients_is_never_run() {
    let shop = Shop::open();
    let leader = shop.cluster.leader("shop");
    let [near, far] = [0, 1].map(|step| shop.at(&ip_of(&shop.cluster, (leader + step) % 3)));
    let (holder, mut waiting) = (open_write(&near, "DELETE FROM account"), session(&far, "-"));
    waiting.say(&[&format!("query {ORDER}")]);
    let waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    eventually("its wait", || (sql(&near, waits) == "1").then_some(()));
    shop.cluster.signal((leader + 1) % 3, Signal::STOP);
    assert_eq!(waiting.hear(), "closed");
    drop(holder);
    assert_eq!(sql(&near, "TABLE account"), "0");
    shop.cluster.signal((leader + 1) % 3, Signal::CONT);
    let sessions = format!("SELECT count(*) FROM pg_stat_activity WHERE query = '{ORDER}'");
    eventually("its end", || (try_sql(&far, &sessions).ok()? == "0").then_some(()));
    assert_eq!(sql(&near, "TABLE account"), "0");
}

#[test]
fn the_guard_has_no_file_of_its_node() {
    let shop = Shop::open();
    let (node, data) = (shop.cluster.node(0), shop.cluster.data_dir(0));
    let threads = std::fs::read_dir(format!("/proc/{}/task", node["pid"])).unwrap().flatten();
    let children: String =
        threads.flat_map(|it| std::fs::read_to_string(it.path().join("children"))).collect();
    let guard = children.split_whitespace().next().expect("it has a guard");
    eventually("no file but its output", || {
        let files = std::fs::read_dir(format!("/proc/{guard}/fd")).unwrap().flatten();
        let mut files =
            files.filter(|it| it.file_name() != "2").flat_map(|it| it.path().read_link());
        (!files.any(|it| it.starts_with(&data))).then_some(())
    });
}

#[test]
fn a_node_that_is_cut_off_ends_a_busy_session_that_has_reset() {
    let shop = Shop::open();
    let (mut busy, leader) = (Wire::open(&shop.by_name()), shop.cluster.leader("shop"));
    assert!(["RESET ALL", ORDER].iter().all(|it| busy.query(it).ends_with("ready I")));
    [1, 2].into_iter().for_each(|step| shop.cluster.signal((leader + step) % 3, Signal::STOP));
    eventually("its end", || (busy.query("SHOW timezone") == RETIRED).then_some(()));
}

#[test]
fn a_node_that_is_cut_off_ends_the_sessions_that_came_by_the_name() {
    let shop = Shop::open();
    let (url, leader) = (shop.by_name(), shop.cluster.leader("shop"));
    let mut idle = session(&url, "-");
    let signal_others =
        |signal| [1, 2].map(|step| shop.cluster.signal((leader + step) % 3, signal));
    signal_others(Signal::STOP);
    assert_eq!(idle.hear(), RETIRED);
    assert_eq!(Wire::open_with(&url, &[]).err().as_deref(), Some("FATAL 57P03"));
    signal_others(Signal::CONT);
    eventually("a login", || Wire::open_with(&url, &[]).ok());
}
