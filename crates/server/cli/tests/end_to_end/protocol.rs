//! The protocol, message by message.
//!
//! In a story, the lines that begin with `>` are sent in one write, and those that begin with `<`
//! are what must come back. Those answers were recorded from PostgreSQL 15.

use std::fs;
use std::io::Read;

use rustix::process::Signal;

use crate::harness::{Cluster, eventually, sql};
use crate::wire::{Wire, encode, frame, strings};

pub const CANCEL_REQUEST: u32 = 80_877_102;
const GSSENC_REQUEST: u32 = 80_877_104;

#[test]
fn stories_are_answered_as_postgresql_answers_them() {
    let cluster = Cluster::start();
    let mut differences = Vec::new();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/protocol")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_name().unwrap().to_str().unwrap();
        let mut wire = Wire::open(&cluster.create(name));
        let story = fs::read_to_string(&path).unwrap();
        let mut unsent = Vec::new();
        for (index, line) in story.lines().enumerate() {
            unsent.extend(line.strip_prefix("> "));
            let Some(expected) = line.strip_prefix("< ") else { continue };
            wire.say(&std::mem::take(&mut unsent));
            let heard = match expected.contains("ready") {
                true => wire.hear(),
                false => {
                    expected.split('|').map(|_| wire.hear_one()).collect::<Vec<_>>().join(" | ")
                }
            };
            if heard != expected {
                differences.push(format!(
                    "{name}:{}\n  expected {expected}\n     heard {heard}",
                    index + 1
                ));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn the_held_rows_of_a_fetch_are_not_sent_undescribed_by_another() {
    let cluster = Cluster::start();
    let mut wire = Wire::open(&cluster.create("shop"));
    wire.query("begin; declare c cursor for select generate_series(1, 3)");
    wire.say(&["parse - fetch all c", "bind held -", "execute held 1", "sync"]);
    assert_eq!(wire.hear(), "parsed | bound | row 1 | suspended | ready T");
    assert_eq!(wire.query("fetch 1 held"), "ERROR 0A000 | ready E");
}

#[test]
fn strangers_are_refused() {
    let cluster = Cluster::start();
    let (url, other) = (cluster.create("shop"), cluster.create("other"));
    let refusal = |url: &str, parameters: &[&str]| Wire::open_with(url, parameters).err().unwrap();
    assert_eq!(refusal(&url.replace('@', "x@"), &[]), "FATAL 28P01");
    assert_eq!(refusal(&url, &["user", "mallory"]), "FATAL 28P01");
    assert_eq!(refusal(&other, &["database", "shop"]), "FATAL 28P01");
    assert_eq!(refusal(&url, &["database", "nowhere"]), "FATAL 3D000");
    assert_eq!(refusal(&url, &["client_encoding", "SJIS"]), "FATAL 0A000");
    assert_eq!(refusal(&url, &["options", "-c no_such=1"]), "FATAL 42704");

    let mut wire =
        Wire::open_with(&url, &["options", r"-c search_path=a,\ b --lock-timeout=2000"]).unwrap();
    assert!(wire.query("set lock_timeout = 0; reset all; show lock_timeout").contains("row 2s"));
    assert!(wire.query("show search_path").contains("row a, b"));

    let mut wire = Wire::dial(&url);
    wire.send_opening(GSSENC_REQUEST, &[]);
    let mut answer = [0];
    wire.socket.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"N");
    wire.send_opening(3 << 16 | 2, &strings(&["user", "u", "database", "shop", "_pq_.x", "1", ""]));
    assert_eq!(wire.hear_one(), r"negotiate \x00\x03\x00\x00\x00\x00\x00\x01_pq_.x\x00");
    assert_eq!(wire.hear_one(), "authenticate 10");
    assert_eq!(wire.query("select 1"), "FATAL 08P01 | closed");

    let mut wire = Wire::open(&url);
    cluster.run("db drop shop");
    let ends = || Some(wire.query("select 1")).filter(|heard| !heard.contains("row 1"));
    assert_eq!(eventually("the session's end", ends), "FATAL 57P04 | closed");
}

#[test]
fn bad_input_ends_only_its_request_or_connection() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let mut bystander = Wire::open(&url);
    bystander.query("create table t (a int primary key); begin; insert into t values (1)");

    for opening in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0, 0, 0, 3], &[0, 0, 0, 8, 0, 3, 0, 0]] {
        let mut wire = Wire::dial(&url);
        wire.send_bytes(opening);
        assert_eq!(wire.hear(), "FATAL 08P01 | closed", "{opening:?}");
    }
    for header in
        [b"Q\x7f\xff\xff\xff", b"Q\xff\xff\xff\xff", b"Q\0\0\0\x03", b"S\0\x10\0\0", b"?\0\0\0\x04"]
    {
        let mut wire = Wire::open(&url);
        wire.send_bytes(header);
        assert_eq!(wire.hear(), "FATAL 08P01 | closed", "{header:?}");
    }

    let mut wire = Wire::open(&url);
    wire.send(b'Q', b"select '\xff'\0");
    assert_eq!(wire.hear(), "ERROR 22021 | ready I");
    wire.send_bytes(&[frame(b'P', b"\0select '\xff'\0\0\0"), encode("sync")].concat());
    assert_eq!(wire.hear(), "ERROR 22021 | ready I");
    assert!(wire.query(&format!("select 1{}", "+1".repeat(200_000))).starts_with("ERROR 54001"));
    // Every message, cut short and with each byte damaged in turn.
    for line in
        ["parse s select $1::int", "bind - s 7", "describe-portal -", "execute -", "close-portal -"]
    {
        let whole = encode(line);
        for at in 5..whole.len() {
            let mut damaged = whole[5..].to_vec();
            damaged[at - 5] ^= 0xff;
            for body in [&whole[5..at], &damaged] {
                wire.send_bytes(&[frame(whole[0], body), encode("sync")].concat());
                let heard = wire.hear();
                assert!(
                    heard.ends_with("ready I") && !heard.contains("XX000"),
                    "{body:?}: {heard}"
                );
            }
        }
        wire.say(&[line, "sync"]);
        wire.hear();
    }
    assert_eq!(bystander.query("commit"), "COMMIT | ready I");
    assert_eq!(sql(&url, "select a from t"), "1");
}

#[test]
fn a_statement_that_waits_can_be_stopped_in_every_way() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let leader = cluster.leader("shop");
    let near = cluster.url_at(&url, (leader + 1) % 3);
    sql(&url, "create table t (a int primary key, b int); insert into t values (1, 0), (2, 0)");
    let mut holder = Wire::open(&url);
    holder.query("begin; update t set b = 1 where a = 1");
    let blocked = "update t set b = 2 where a = 1";

    let mut wire = Wire::open(&near);
    let limited = |setting| format!("set local {setting} = 50; {blocked}");
    assert_eq!(wire.query(&limited("lock_timeout")), "SET | ERROR 55P03 | ready I");
    assert_eq!(wire.query(&limited("statement_timeout")), "SET | ERROR 57014 | ready I");

    // A cancel that comes before its statement has no effect, so it is repeated.
    wire.say(&[&format!("query {blocked}")]);
    let (key, far) = (wire.key.clone(), cluster.url_at(&url, (leader + 2) % 3));
    let waiter = std::thread::spawn(move || (wire.hear(), wire));
    eventually("the cancellation", || {
        let mut canceller = Wire::dial(&far);
        canceller.send_opening(CANCEL_REQUEST, &key);
        assert_eq!(canceller.hear(), "closed");
        waiter.is_finished().then_some(())
    });
    let (heard, mut wire) = waiter.join().unwrap();
    assert_eq!(heard, "ERROR 57014 | ready I");

    // A client that leaves while it waits, or idles too long, frees what it held.
    let other_row = "update t set b = b + 1 where a = 2";
    wire.query(&format!("begin; {other_row}"));
    wire.say(&[&format!("query {blocked}")]);
    drop(wire);
    let mut idler = Wire::open(&near);
    idler.query(&format!("set idle_in_transaction_session_timeout = 50; begin; {other_row}"));
    assert_eq!(idler.hear(), "FATAL 25P03 | closed");
    assert_eq!(holder.query(&format!("{other_row}; commit")), "UPDATE 1 | COMMIT | ready I");
    assert_eq!(sql(&url, "select b from t order by a"), "1\n1");
}

#[test]
fn a_session_outlives_its_leader() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "create table t (a int primary key)");
    let leader = cluster.leader("shop");
    let near = cluster.url_at(&url, (leader + 1) % 3);
    let (mut idle, mut busy) = (Wire::open(&near), Wire::open(&near));
    idle.query("set application_name = 'kept'; prepare add as insert into t values ($1)");
    busy.query("begin; insert into t values (1); savepoint s");

    cluster.kill(leader);
    assert_eq!(idle.query("execute add(2)"), "INSERT 0 1 | ready I");
    assert!(idle.query("select current_setting('application_name')").contains("row kept"));
    assert_eq!(busy.query("insert into t values (3)"), "ERROR 40001 | ready E");
    assert_eq!(busy.query("rollback to s; select"), "ROLLBACK | ERROR 40001 | ready E");
    assert_eq!(busy.query("rollback to s; commit"), "ROLLBACK | ERROR 40001 | ready I");
    assert_eq!(sql(&near, "select a from t"), "2");
}

#[test]
fn a_commit_whose_reply_is_lost_happens_once_and_is_reported() {
    const CLIENTS: usize = 8;
    const AFTER_FAULT: usize = 20;
    let cluster = Cluster::start_with("--disk fsync=5ms");
    let url = cluster.create("shop");
    sql(&url, "create table t (a int primary key, b int)");
    sql(&url, &format!("insert into t select a, 0 from generate_series(1, {CLIENTS}) a"));
    for signal in [Signal::KILL, Signal::STOP] {
        let leader = cluster.leader("shop");
        let near = cluster.url_at(&url, (leader + 1) % 3);
        let struck = std::sync::atomic::AtomicBool::new(false);
        let count_up = |a: usize| {
            let mut wire = Wire::open(&near);
            let mut b: u64 = sql(&near, &format!("select b from t where a = {a}")).parse().unwrap();
            let mut since = 0;
            while since < AFTER_FAULT {
                since += usize::from(struck.load(std::sync::atomic::Ordering::SeqCst));
                b += 1;
                let heard =
                    wire.query(&format!("update t set b = b + 1 where a = {a} returning b"));
                assert_eq!(heard, format!("columns b:23 | row {b} | UPDATE 1 | ready I"));
            }
        };
        let least = || sql(&near, "select min(b) from t").parse::<u64>().unwrap();
        let before = sql(&near, "select max(b) from t").parse().unwrap();
        std::thread::scope(|scope| {
            (1..=CLIENTS).for_each(|a| drop(scope.spawn(move || count_up(a))));
            eventually("every client at work", || (least() > before).then_some(()));
            cluster.signal(leader, signal);
            struck.store(true, std::sync::atomic::Ordering::SeqCst);
        });
        if signal == Signal::KILL {
            cluster.restart(leader);
            cluster.await_up(leader);
        }
    }
}

#[test]
fn an_idempotency_key_commits_once() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "create table t (a int)");
    let (mut first, mut second) = (Wire::open(&url), Wire::open(&url));
    let keyed = "begin; set local rookery.idempotency_key = 'k'; insert into t values (1)";
    assert_eq!(
        first.query(&format!("{keyed}; rollback")),
        "BEGIN | SET | INSERT 0 1 | ROLLBACK | ready I"
    );
    assert_eq!(first.query(keyed), "BEGIN | SET | INSERT 0 1 | ready T");
    let by_function = "select set_config('rookery.idempotency_key', 'k', true)";
    second.say(&[&format!("query {keyed}; commit")]);
    assert_eq!(first.query("commit"), "COMMIT | ready I");
    assert_eq!(second.hear(), "BEGIN | ERROR RK001 | ready E");
    assert!(first.query(by_function).ends_with("ERROR 25P01 | ready I"));
    assert!(first.query(&format!("{by_function}; select 1")).ends_with("ERROR RK001 | ready I"));
    assert_eq!(first.query("set rookery.idempotency_key = 'j'"), "ERROR 22023 | ready I");
    assert_eq!(sql(&url, "select count(*) from t"), "1");
}
