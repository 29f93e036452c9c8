//! Somebody with no credential at all knocks, guesses, and looks around the machine.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use super::{holds, password, plain_http, psql};
use crate::harness::{Cluster, connect, eventually, sql, success};
use crate::machines::Machines;
use crate::wire::Wire;

const CANCEL_REQUEST: u32 = 80_877_102;

#[test]
fn failed_logins_are_slowed_down_and_lock_nobody_out() {
    let machines = Machines::new();
    let (_node, url) = machines.start_alone("");
    let (api, guess) = (machines.address(0, 2), url.replace(password(&url), "guess"));
    let is_slowed = || {
        let refusal = connect(&guess).err().unwrap();
        refusal.as_db_error().unwrap().detail().is_some_and(|it| it.contains("Too many logins"))
    };
    let is_limited =
        || plain_http(&api, "GET /v1/fleet", Some("guess")).starts_with("HTTP/1.1 429");
    assert!(!is_slowed() && !is_limited());
    thread::scope(|scope| {
        // Far more than the tenant's ten transactions a second, and from its clients' own address.
        let attackers =
            Vec::from_iter((0..100).map(|_| scope.spawn(|| [is_slowed(), is_limited()])));
        while !attackers.iter().all(|attacker| attacker.is_finished()) {
            assert_eq!(sql(&url, "select 1"), "1");
            success(&mut machines.operator(0, "db show shop"));
        }
        let outcomes = Vec::from_iter(attackers.into_iter().map(|it| it.join().unwrap()));
        for door in 0..2 {
            assert!(outcomes.iter().filter(|it| it[door]).count() >= 70, "{outcomes:?}");
        }
    });
}

#[test]
fn only_a_named_proxy_is_believed_about_its_client() {
    let machines = Machines::new();
    let through_proxy = |client: [u8; 4], token: &str| {
        let header =
            [b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c", &client[..], &[127, 0, 0, 1, 0, 1, 0, 1]]
                .concat();
        let call = format!("POST /v1/tokens HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n");
        let (mut socket, mut answer) =
            (TcpStream::connect(machines.address(0, 2)).unwrap(), String::new());
        socket.write_all(&[header, call.into()].concat()).unwrap();
        _ = socket.read_to_string(&mut answer);
        answer.split(' ').nth(1).unwrap_or_default().to_owned()
    };
    let audited =
        |address: &str| success(&mut machines.operator(0, "fleet audit")).contains(address);
    let (node, _) = machines.start_alone("--plain-api private --proxies 127.0.0.1");
    assert_eq!(through_proxy([203, 0, 113, 9], &machines.token()), "403");
    assert!(audited("203.0.113.9"));
    eventually("the limit", || (through_proxy([10, 0, 0, 1], "guess") == "429").then_some(()));
    // Two addresses may share their record, but three hardly ever do.
    assert!([2, 3].iter().any(|&host| through_proxy([10, 0, 0, host], "guess") == "401"));

    drop(node);
    let _node =
        machines.start_with(0, "--data-dir disk --advertise 127.0.0.1 --secret-file secret");
    through_proxy([10, 0, 0, 4], "guess");
    assert!(!audited("10.0.0.4"));
}

#[test]
fn a_statement_is_cancelled_only_with_its_own_sessions_key() {
    let cluster = Cluster::start_with("--nodes 1");
    let (ann, eve) = (cluster.create("ann"), cluster.create("eve"));
    let (mut holder, mut victim, spy) = (Wire::open(&ann), Wire::open(&ann), Wire::open(&eve));
    let cancel = |key: &[u8]| {
        let mut wire = Wire::dial(&ann);
        wire.send_opening(CANCEL_REQUEST, key);
        assert_eq!(wire.hear_one(), "closed", "a right key and a wrong one are answered alike");
    };
    holder.query("select pg_advisory_lock(1)");
    victim.say(&["query select pg_advisory_lock(1)"]);
    let (pid, secret) = victim.key.split_at(4);
    let next_to_it = (u32::from_be_bytes(secret.try_into().unwrap()) ^ 1).to_be_bytes();
    for guess in [&spy.key[4..], &[0; 4], &next_to_it].repeat(20) {
        cancel(&[pid, guess].concat());
    }
    let pid = i32::from_be_bytes(pid.try_into().unwrap());
    for function in ["pg_cancel_backend", "pg_terminate_backend"] {
        _ = connect(&eve).unwrap().batch_execute(&format!("select {function}({pid})"));
    }
    holder.query("select pg_advisory_unlock(1)");
    assert!(victim.hear().ends_with("SELECT 1 | ready I"));
}

pub fn files_in(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

#[test]
fn no_credential_is_in_any_file_log_or_argument_and_the_files_are_private() {
    let machines = Machines::new();
    // Whoever made the directory beforehand left it open to all.
    fs::create_dir(machines.path("disk")).unwrap();
    let (mut node, first) = machines.start_alone("");
    let second = success(&mut machines.operator(0, "db password shop"));
    let issued = success(&mut machines.operator(0, "token create --customer ann"));
    psql(&second, "create table t (a text primary key); insert into t values ('private')").unwrap();
    psql(&second, "insert into t values ('private')").unwrap_err();
    psql(&second, "select 'private'::int").unwrap_err();
    // Slips of the hand: a password as the user's name, and a token in place of its id.
    psql(&format!("{first}?user={}", password(&first)), "select 1").unwrap_err();
    machines.operator(0, &format!("token revoke {issued}")).output().unwrap();
    let arguments = fs::read(format!("/proc/{}/cmdline", node.0.id())).unwrap();
    let pid = rustix::process::Pid::from_child(&node.0);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    node.0.wait().unwrap();

    let log = fs::read(machines.path("log0")).unwrap();
    assert!(holds(&log, "POST /v1/tokens") && !holds(&log, "private"));
    let files = files_in(&machines.path("disk"));
    let contents = files.iter().map(|file| fs::read(file).unwrap());
    for bytes in contents.chain([log, arguments]) {
        for secret in
            ["horse battery", &machines.token(), &issued, password(&first), password(&second)]
        {
            assert!(!holds(&bytes, secret), "{secret}");
        }
    }
    for file in files {
        assert_eq!(fs::metadata(&file).unwrap().mode() & 0o077, 0, "{}", file.display());
    }
}
