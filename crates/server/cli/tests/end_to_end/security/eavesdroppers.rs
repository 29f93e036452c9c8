//! Somebody on the network listens, or answers in a node's place.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

use super::{holds, password, plain_http, psql};
use crate::harness::{eventually, refusal, sql, success};
use crate::machines::Machines;
use crate::wire::Wire;

/// Passes connections on, and keeps all that it sees.
struct Tap {
    address: String,
    seen: Arc<Mutex<Vec<u8>>>,
}

impl Tap {
    fn before(target: String) -> Tap {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let tap = Tap { address: listener.local_addr().unwrap().to_string(), seen: Arc::default() };
        let seen = tap.seen.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&target) else { continue };
                let ways = [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)];
                for (from, to) in ways {
                    let seen = seen.clone();
                    thread::spawn(move || copy(from, to, &seen));
                }
            }
        });
        tap
    }

    fn saw(&self, text: &str) -> bool {
        let seen = self.seen.lock().unwrap();
        assert!(!seen.is_empty(), "nothing came this way");
        holds(&seen, text)
    }
}

fn copy(mut from: TcpStream, mut to: TcpStream, seen: &Mutex<Vec<u8>>) {
    let mut bytes = [0; 1 << 16];
    _ = to.set_nodelay(true);
    while let Ok(length @ 1..) = from.read(&mut bytes) {
        seen.lock().unwrap().extend(&bytes[..length]);
        _ = to.write_all(&bytes[..length]);
    }
    _ = to.shutdown(Shutdown::Both);
}

#[test]
fn with_no_options_nothing_on_any_link_can_be_read() {
    let machines = Machines::new();
    let links = [0, 1].map(|index| Tap::before(machines.address(index, 0)));
    let (driver, api) = (Tap::before(machines.address(0, 1)), Tap::before(machines.address(0, 2)));
    let _nodes = [0, 1].map(|index| {
        let (own, other) = (&links[index].address, &links[1 - index].address);
        let options = format!(
            "--data-dir disk{index} --advertise {own} --join {other} --secret-file secret --public-address {}",
            driver.address
        );
        machines.start_with(index as u16, &options)
    });
    let run = |words| {
        success(&mut machines.operator(0, &format!("{words} --api http://{}", api.address)))
    };
    let token = run("init --secret-file secret");
    let url = run("db create shop --size 1GB --tps 10");
    psql(&url, "create table t (a text); insert into t values ('a private matter')").unwrap();

    for tap in [&links[0], &links[1], &driver, &api] {
        for private in ["a private matter", "shop", &token, password(&url), "horse battery"] {
            assert!(!tap.saw(private), "{private}");
        }
    }
    // On the node's own machine a driver may do without TLS. It shows its rows, and so that a tap works. Never its password.
    assert_eq!(sql(&url, "select a from t"), "a private matter");
    assert!(driver.saw("a private matter") && !driver.saw(password(&url)));
}

/// A balancer on the node's own machine says who its client is.
#[test]
fn sql_from_another_machine_needs_tls_unless_the_operator_allows_otherwise() {
    const AUTHENTICATION: u8 = b'R';
    let machines = Machines::new();
    let answer_to = |client: [u8; 4]| {
        let addresses = [&client[..], &[127, 0, 0, 1, 0, 1, 0, 1]].concat();
        let startup = b"\0\0\0\x21\0\x03\0\0user\0shop\0database\0shop\0\0";
        let mut socket = TcpStream::connect(machines.address(0, 1)).unwrap();
        let opening = [b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c", &addresses[..], startup].concat();
        socket.write_all(&opening).unwrap();
        let mut answer = vec![0];
        socket.read_exact(&mut answer).unwrap();
        if answer[0] != AUTHENTICATION {
            _ = socket.read_to_end(&mut answer);
        }
        answer
    };
    let options = "--proxies 127.0.0.1 --public-address db.example.com:5432";
    let (node, url) = machines.start_alone(options);
    assert!(url.ends_with("/shop?sslmode=require"), "{url}");
    for client in [[10, 0, 0, 1], [192, 168, 0, 1], [203, 0, 113, 9]] {
        assert!(holds(&answer_to(client), "no connections without TLS"), "{client:?}");
    }
    assert_eq!(answer_to([127, 0, 0, 1]), [AUTHENTICATION]);

    drop(node);
    let own = "--data-dir disk --advertise 127.0.0.1 --secret-file secret";
    let _node = machines.start_with(0, &format!("{own} {options} --plain-sql private"));
    eventually("a login", || (answer_to([10, 0, 0, 1]) == [AUTHENTICATION]).then_some(()));
    assert!(holds(&answer_to([203, 0, 113, 9]), "no connections without TLS"));
}

#[test]
fn the_command_gives_its_token_to_no_impostor() {
    let (ours, theirs) = (Machines::new(), Machines::new());
    fs::copy(theirs.path("wrong"), theirs.path("secret")).unwrap();
    let _impostor = theirs.start_alone("");
    let misled = format!("db list --api http://{}", theirs.address(0, 2));
    refusal(&mut ours.operator(0, &misled), "does not know this token, so it was not sent");

    // Nor to one who makes out that there is no TLS.
    let plain = TcpListener::bind("127.0.0.1:0").unwrap();
    let tap = Tap::before(plain.local_addr().unwrap().to_string());
    thread::spawn(move || {
        for mut caller in plain.incoming().flatten() {
            _ = caller.read(&mut [0; 4096]);
            _ = caller.write_all(b"HTTP/1.1 204 No Content\r\n\r\n");
        }
    });
    refusal(
        &mut ours.operator(0, &format!("db list --api http://{}", tap.address)),
        "cannot reach",
    );
    assert!(!tap.saw(&ours.token()) && !tap.saw("GET"));
}

#[test]
fn plaintext_from_outside_the_circle_is_refused_before_any_credential_is_looked_at() {
    let machines = Machines::new();
    let (_node, url) = machines.start_alone("--plain-sql nobody --plain-api nobody");
    let bare = url.strip_suffix("?sslmode=require").unwrap();
    assert_eq!(Wire::open_with(bare, &[]).err().unwrap(), "FATAL 28000");
    assert_eq!(psql(&format!("{url}&channel_binding=require"), "select 1").unwrap(), "1");

    let api = machines.address(0, 2);
    let refused = plain_http(&api, "DELETE /v1/databases/shop", Some(&machines.token()));
    assert!(refused.starts_with("HTTP/1.1 403") && refused.contains("needs TLS"), "{refused}");
    assert!(
        plain_http(&api, "GET /v1/fleet", None)
            .contains(&format!("location: https://{api}/v1/fleet"))
    );
    assert!(plain_http(&api, "GET /ping", None).starts_with("HTTP/1.1 204"));
    assert_eq!(psql(&url, "select 2").unwrap(), "2");
}

#[test]
fn an_operators_certificate_is_shown_and_is_replaced_while_sessions_go_on() {
    let machines = Machines::new();
    let certify = |name: &str, kind: &str| {
        let words = format!(
            "req -x509 -nodes -days 1 -subj /CN={name} -addext subjectAltName=IP:127.0.0.1 \
             -newkey {kind} -keyout {name}.key -out {name}.pem"
        );
        success(
            Command::new("openssl").args(words.split_whitespace()).current_dir(machines.dir.path()),
        );
    };
    let install = |name: &str, part: &str| {
        fs::copy(machines.path(&format!("{name}.{part}")), machines.path(part)).unwrap();
    };
    certify("first", "rsa:2048");
    certify("second", "ec -pkeyopt ec_paramgen_curve:P-384 -sha384");
    ["pem", "key"].into_iter().for_each(|part| install("first", part));
    let (_node, url) = machines.start_alone("--tls-chain pem --tls-key key");
    let trusting = |name: &str| {
        let root = machines.path(&format!("{name}.pem"));
        format!("{url}&sslmode=verify-full&channel_binding=require&sslrootcert={}", root.display())
    };
    let api_is = |name: &str| {
        let words = format!(
            "s_client -connect {} -verify_return_error -CAfile {name}.pem",
            machines.address(0, 2)
        );
        let mut check = Command::new("openssl");
        check
            .args(words.split(' '))
            .current_dir(machines.dir.path())
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(psql(&trusting("first"), "select 1").is_ok() && api_is("first"));
    assert!(psql(&trusting("second"), "select 1").is_err() && !api_is("second"));

    let piped = std::process::Stdio::piped;
    let mut session = Command::new("psql");
    let mut session =
        session.args([&trusting("first"), "-XAt"]).stdin(piped()).stdout(piped()).spawn().unwrap();
    let mut ask = || {
        let mut answer = [0; 2];
        session.stdin.as_mut().unwrap().write_all(b"select 7;\n").unwrap();
        session.stdout.as_mut().unwrap().read_exact(&mut answer).unwrap();
        assert_eq!(&answer, b"7\n");
    };
    ask();
    install("second", "pem");
    let log = || fs::read_to_string(machines.path("log0")).unwrap();
    eventually("a complaint", || log().contains("keeping the credentials").then_some(()));
    assert!(psql(&trusting("first"), "select 1").is_ok(), "half a renewal changes nothing");
    install("second", "key");
    eventually("the renewal", || psql(&trusting("second"), "select 1").ok());
    assert!(api_is("second"));
    ask();
    session.wait().unwrap();
}
