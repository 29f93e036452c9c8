//! SQL whose rows lie in several partitions, at rest and while they move.

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use rustix::process::Signal;

use crate::harness::{Cluster, connect, eventually, sql, try_sql};
use crate::wire::Wire;

/// Accounts 1, 2 and 3 are each in a partition of their own, and their orders go with them.
const SCHEMA: &str = "
    create table product (id int primary key, name text);
    create table account (id int primary key, email text unique, balance int not null);
    create table purchase (id serial primary key, account int references account on delete cascade,
                           product int references product);
    create index on purchase (account);
    insert into product values (1, 'egg');
    insert into account values (1, 'a', 100), (2, 'b', 100), (3, 'c', 100)";
const LAYOUT: &str = r#"{
    "maps": {"thirds": {"rule": {"ranges": [
        {"values": [], "partition": 0}, {"values": [2], "partition": 1}, {"values": [3], "partition": 2}
    ]}}},
    "tables": {
        "account": {"by": {"columns": ["id"], "map": "thirds"}},
        "purchase": {"with_parent": "account"},
        "product": "copied"
    }
}"#;

fn split_by_family(cluster: &Cluster) {
    let file = cluster.dir.path().join("layout.json");
    std::fs::write(&file, LAYOUT).unwrap();
    cluster.run(&format!("db split shop --partitions 3 --layout {} --wait", file.display()));
}

fn split_by_hash(cluster: &Cluster, partitions: usize) {
    cluster.run(&format!("db split shop --partitions {partitions} --by hash --wait"));
}

fn split_shop() -> (Cluster, String) {
    let cluster = Cluster::start_with("--disk fsync=2ms");
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    split_by_family(&cluster);
    (cluster, url)
}

/// Runs statements, each written `text => what is heard`, less the closing ReadyForQuery.
fn converse(wire: &mut Wire, script: &str) {
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (text, expected) = line.split_once(" => ").unwrap();
        assert_eq!(brief(&wire.query(text)), expected, "{text}");
    }
}

fn brief(heard: &str) -> String {
    let dull = |part: &str| ["ready", "columns", "SELECT"].iter().any(|it| part.starts_with(it));
    heard.split(" | ").filter(|part| !dull(part)).collect::<Vec<_>>().join(" | ")
}

/// Everything that it does, it undoes.
const CONSTRAINTS: &str = "
    insert into account values (4, 'a', 0) => ERROR 23505
    update account set email = 'b' where id = 3 => ERROR 23505
    insert into account values (4, 'd', 0), (0, 'd', 0) => ERROR 23505
    insert into account values (1, 'x', 0), (5, 'y', null) => ERROR 23505
    insert into purchase values (-1, 9, 1) => ERROR 23503
    insert into purchase values (-1, 1, 1), (-2, 3, 9) => ERROR 23503
    insert into purchase values (-1, 1, 1), (-2, 3, 1) => INSERT 0 2
    insert into purchase values (-2, 2, 1) => ERROR 23505
    delete from product => ERROR 23503
    update purchase set account = 2 where id = -1 returning account => row 2 | UPDATE 1
    select id, account from purchase order by id => row -2,3 | row -1,2
    select id from purchase where account = 2 => row -1
    select count(*) from purchase where account = 1 => row 0
    update account set id = 0 where id = 3 => ERROR 23503
    update account set id = 7 where id = 1 => UPDATE 1
    select id from account where email = 'a' => row 7
    update account set id = 1 where email = 'a' => UPDATE 1
    delete from account where id > 1 => DELETE 2
    select count(*) from purchase => row 0
    insert into account values (2, 'b', 100), (3, 'c', 100) => INSERT 0 2";

const SCHEMA_CHANGES: &str = "
    create table note (id serial primary key, body text, account int) => CREATE TABLE
    insert into note (body, account) select 'n' || (i * 7 % 1000), 1 + i % 3 from generate_series(1, 1000) i => INSERT 0 1000
    insert into note (body) values ('n7') returning id => row 1001 | INSERT 0 1
    create unique index on note (body) => ERROR 23505
    delete from note where id = 1001 => DELETE 1
    create unique index on note (body) => CREATE INDEX
    alter table note add foreign key (account) references product => ERROR 23503
    alter table note add foreign key (account) references account => ALTER TABLE
    alter table note alter id type bigint, add column n int default 2 => ALTER TABLE
    select count(*), sum(id), sum(n) from note where body > '' => row 1000,500500,2000
    select sum(account) from note where id in (1, 2, 3, 4, 2000) => row 8
    truncate note restart identity => TRUNCATE TABLE
    insert into note (body) values ('again') returning id => row 1 | INSERT 0 1
    drop table note => DROP TABLE
    table note => ERROR 42P01 at 7";

#[test]
fn constraints_sequences_and_schema_changes_span_partitions() {
    let (cluster, url) = split_shop();
    let wire = &mut Wire::open(&url);
    converse(wire, CONSTRAINTS);
    converse(wire, SCHEMA_CHANGES);

    let client = &mut connect(&url).unwrap();
    let mut copy = client.copy_in("copy account from stdin").unwrap();
    copy.write_all(b"4\td\t0\n0\tc\t0\n5\te\tnone\n").unwrap();
    let error = copy.finish().unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!((error.code().code(), error.where_()), ("23505", Some("COPY account, line 2")));

    // The first statement anchors the transaction away from the home, where sequences live.
    converse(
        wire,
        "begin; select balance from account where id = 3 => BEGIN | row 100
         insert into purchase (account) select 1 + i % 3 from generate_series(1, 3000) i => INSERT 0 3000
         insert into purchase (account) values (2) returning id => row 3001 | INSERT 0 1
         select setval('purchase_id_seq', 5000), nextval('purchase_id_seq'); commit => row 5000,5001 | COMMIT",
    );
    split_by_hash(&cluster, 2);
    converse(
        wire,
        "select count(*), max(id), nextval('purchase_id_seq') from purchase => row 3001,3001,5002",
    );
}

#[test]
fn they_do_so_while_rows_move_too() {
    let (cluster, url) = split_shop();
    sql(&url, "create table ballast as select generate_series(1, 5000) n");
    let moving = AtomicBool::new(true);
    thread::scope(|scope| {
        let client = scope.spawn(|| {
            let wire = &mut Wire::open(&url);
            while moving.load(Ordering::Relaxed) {
                converse(wire, CONSTRAINTS);
                converse(wire, SCHEMA_CHANGES);
                converse(wire, "select count(*), sum(n) from ballast => row 5000,12502500");
            }
        });
        let _stop = Stop(&moving);
        split_by_hash(&cluster, 4);
        split_by_family(&cluster);
        split_by_hash(&cluster, 1);
        assert!(!client.is_finished());
    });
}

/// Lowers a flag however its scope ends, so that a failing test does not wait for its threads.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

#[test]
fn what_was_acknowledged_is_seen_without_locks_too() {
    let (_cluster, url) = split_shop();
    let (writer, reader) = (&mut Wire::open(&url), &mut Wire::open(&url));
    for round in 0..20 {
        converse(writer, &format!("create table t{round} (a int primary key) => CREATE TABLE"));
        converse(
            reader,
            &format!("insert into t{round} select generate_series(1, 9) => INSERT 0 9"),
        );
        let claimed = format!("(select from t{round} for update skip locked)");
        converse(writer, &format!("select count(*) from {claimed} it => row 9"));
        converse(writer, "update account set balance = 5 => UPDATE 3");
        converse(reader, "select balance from account where id = 2 for update nowait => row 5");
    }
    converse(reader, "begin; select sum(balance) from account => BEGIN | row 15");
    converse(writer, "select balance from account where id = 3 for update nowait => row 5");
}

#[test]
fn savepoints_undo_writes_errors_and_cancellations_at_other_partitions() {
    let (_cluster, url) = split_shop();
    let (wire, other) = (&mut Wire::open(&url), &mut Wire::open(&url));
    converse(
        wire,
        "begin; update account set balance = 1 where id = 1; savepoint a => BEGIN | UPDATE 1 | SAVEPOINT
         update account set balance = 2 where id = 2; savepoint b => UPDATE 1 | SAVEPOINT
         insert into account values (4, 'd', 4), (5, 'a', 5) => ERROR 23505
         rollback to b; select sum(balance) from account => ROLLBACK | row 103
         insert into account values (4, repeat('long', 5000), 4) => ERROR 54000
         rollback to a; select sum(balance) from account => ROLLBACK | row 201
         insert into account values (4, 'd', 4); release a; commit => INSERT 0 1 | RELEASE | COMMIT",
    );
    // The range of index entries is in the way of a write that waits for no answer.
    converse(
        other,
        "begin; update account set balance = 3 where id = 3 => BEGIN | UPDATE 1
         delete from purchase where account = 2 => DELETE 0",
    );
    converse(
        wire,
        "set statement_timeout = '500ms' => SET
         begin; update account set balance = 9 where id = 1; savepoint a => BEGIN | UPDATE 1 | SAVEPOINT
         update account set balance = 9 where id = 3 => ERROR 57014
         rollback to a => ROLLBACK
         insert into purchase (account) values (2) => ERROR 57014
         rollback to a; set statement_timeout = 0; set lock_timeout = '50ms' => ROLLBACK | SET | SET
         insert into purchase (account) values (2) => ERROR 55P03
         rollback to a; set lock_timeout = 0 => ROLLBACK | SET",
    );
    wire.say(&["query delete from account where id = 3"]);
    let (key, waiting) = (wire.key.clone(), AtomicBool::new(true));
    thread::scope(|scope| {
        scope.spawn(|| {
            while waiting.load(Ordering::Relaxed) {
                let mut canceller = Wire::dial(&url);
                canceller.send_opening(80_877_102, &key);
                assert_eq!(canceller.hear(), "closed");
            }
        });
        let _stop = Stop(&waiting);
        assert_eq!(wire.hear(), "ERROR 57014 | ready E");
    });
    converse(other, "commit => COMMIT");
    converse(
        wire,
        "rollback to a; commit => ROLLBACK | COMMIT
         select balance from account order by id => row 9 | row 100 | row 3 | row 4
         select count(*) from purchase => row 0",
    );
}

#[test]
fn a_deadlock_across_partitions_costs_one_transaction() {
    let (_cluster, url) = split_shop();
    let mut wires = [1, 2, 3].map(|_| Wire::open(&url));
    let pay = |id: usize| format!("update account set balance = balance + 1 where id = {id}");
    for (at, wire) in wires.iter_mut().enumerate() {
        converse(wire, &format!("begin; {} => BEGIN | UPDATE 1", pay(at + 1)));
    }
    for (at, wire) in wires.iter_mut().enumerate() {
        wire.say(&[&format!("query {}; commit", pay((at + 1) % 3 + 1))]);
    }
    let mut heard = wires.each_mut().map(|wire| brief(&wire.hear()));
    heard.sort();
    assert_eq!(heard, ["ERROR 40P01", "UPDATE 1 | COMMIT", "UPDATE 1 | COMMIT"]);
    assert_eq!(sql(&url, "select sum(balance) from account"), "304");
}

#[test]
fn an_idle_reader_gives_way_and_keeps_its_view_through_a_move() {
    let (cluster, url) = split_shop();
    let [reader, lucky, unlucky, writer] = &mut [(); 4].map(|()| Wire::open(&url));
    for wire in [&mut *reader, &mut *unlucky] {
        converse(wire, "begin; select balance from account where id = 2 => BEGIN | row 100");
    }
    converse(
        writer,
        "update account set balance = balance + 10 * (2 * id - 5) where id > 1 => UPDATE 2",
    );
    converse(reader, "select balance from account order by id => row 100 | row 100 | row 100");
    converse(unlucky, "update account set balance = 0 where id = 1 => ERROR 40001");

    converse(lucky, "begin; select balance from account where id = 1 => BEGIN | row 100");
    converse(writer, "update account set balance = 7 where id = 1 => UPDATE 1");
    converse(writer, "update account set balance = 100 where id = 1 => UPDATE 1");
    converse(lucky, "update account set balance = 0 where id = 3; commit => UPDATE 1 | COMMIT");

    split_by_hash(&cluster, 2);
    converse(writer, "alter table account drop column email => ALTER TABLE");
    converse(
        reader,
        "select sum(balance), max(email) from account; commit => row 300,c | COMMIT
         table account order by id => row 1,100 | row 2,90 | row 3,0",
    );
}

#[test]
fn outcomes_and_idempotency_keys_hold_wherever_a_transaction_starts() {
    let (cluster, url) = split_shop();
    let wire = &mut Wire::open(&url);
    let status = |id: &str| sql(&url, &format!("select pg_xact_status('{id}')"));
    let mut run = |ending: &str| {
        converse(wire, "begin; update account set balance = 0 where id = 3 => BEGIN | UPDATE 1");
        let id = brief(&wire.query("select pg_current_xact_id()")).replace("row ", "");
        assert_eq!(status(&id), "in progress");
        wire.query(ending);
        id
    };
    let (aborted, committed) = (run("rollback"), run("commit"));
    assert_eq!([status(&committed), status(&aborted)], ["committed", "aborted"]);

    let keyed = |id: usize| {
        let pay = format!("update account set balance = balance + 1 where id = {id}");
        let text = format!("begin; {pay}; set local rookery.idempotency_key = 'k'; commit");
        try_sql(&url, &text).map_err(|error| error.code().unwrap().code().to_owned())
    };
    assert_eq!([keyed(2), keyed(3)], [Ok(String::new()), Err("RK001".to_owned())]);
    split_by_hash(&cluster, 1);
    assert_eq!(keyed(1), Err("RK001".to_owned()));
    assert_eq!([status(&committed), status(&aborted)], ["committed", "aborted"]);
    assert_eq!(sql(&url, "select sum(balance) from account"), "201");
}

#[test]
fn a_node_that_is_told_to_stop_finishes_transactions_across_partitions() {
    let (cluster, url) = split_shop();
    let leader = |partition: usize| {
        let leader = || cluster.show("shop")["partitions"][partition]["leader"].as_u64();
        eventually("a leader", leader) as usize
    };
    let stopping = leader(1);
    let far = cluster.url_at(&url, (stopping + 1) % 3);
    let (running, acknowledged) = (AtomicBool::new(true), AtomicU64::new(0));
    thread::scope(|scope| {
        for first in 1..=2 {
            let (far, running, acknowledged) = (&far, &running, &acknowledged);
            scope.spawn(move || {
                let wire = &mut Wire::open(far);
                let pay = |id| format!("update account set balance = balance + 1 where id = {id}");
                let (one, other) = (pay(first), pay(first + 1));
                while running.load(Ordering::Relaxed) {
                    converse(wire, &format!("begin; {one} => BEGIN | UPDATE 1"));
                    converse(wire, &format!("{other}; commit => UPDATE 1 | COMMIT"));
                    acknowledged.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        let _stop = Stop(&running);
        let await_commits = || {
            let before = acknowledged.load(Ordering::Relaxed);
            eventually("commits", || {
                (acknowledged.load(Ordering::Relaxed) > before + 20).then_some(())
            });
        };
        await_commits();
        cluster.signal(stopping, Signal::TERM);
        eventually("the node's end", || cluster.node(stopping)["pid"].is_null().then_some(()));
        await_commits();
    });
    let total = 300 + 2 * acknowledged.into_inner();
    assert_eq!(sql(&far, "select sum(balance) from account"), total.to_string());
}
