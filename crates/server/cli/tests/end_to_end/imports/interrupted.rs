//! An import that is interrupted after each of its statements, on either side.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;

use super::{LEFT_BEHIND, allow_replication, follow_once, source};
use crate::harness::{Cluster, sql, text, try_sql};

const SCHEMA: &str =
    "CREATE TABLE parent (id serial PRIMARY KEY); INSERT INTO parent DEFAULT VALUES;
    CREATE TABLE keyless (parent int REFERENCES parent, n int); CREATE INDEX ON keyless (n);
    INSERT INTO keyless VALUES (1, 0)";
const WRITE: &str = "UPDATE keyless SET n = n + 1";

/// Stands between the command and both sides. A statement that is new to it is run, but gets no answer.
#[derive(Default)]
struct Saboteur {
    /// Each with the statement before it, and without its numbers.
    seen: Mutex<BTreeSet<[Vec<u8>; 2]>>,
    has_struck: AtomicBool,
}

/// Passes on what `edit` leaves of each piece, until that says to hang up.
fn pump(
    mut from: TcpStream,
    mut to: TcpStream,
    mut edit: impl FnMut(&mut [u8]) -> bool + Send + 'static,
) {
    thread::spawn(move || {
        let mut piece = vec![0; 64 << 10];
        _ = to.set_nodelay(true);
        while let Ok(length @ 1..) = from.read(&mut piece)
            && edit(&mut piece[..length])
            && to.write_all(&piece[..length]).is_ok()
        {}
        _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
    });
}

/// Returns an address whose connections `join` gets, each with one to `address`, twice over.
fn proxy(address: &str, join: impl Fn([TcpStream; 2], [TcpStream; 2]) + Send + 'static) -> String {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), address.to_owned());
    let own = listener.local_addr().unwrap().to_string();
    let twice = |stream: TcpStream| [stream.try_clone().unwrap(), stream];
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            _ = TcpStream::connect(&address).map(|server| join(twice(client), twice(server)));
        }
    });
    own
}

impl Saboteur {
    fn before(self: &Arc<Self>, address: &str) -> String {
        let saboteur = self.clone();
        proxy(address, move |[requests, to_client], [answers, to_server]| {
            let (judge, striker) = (saboteur.clone(), saboteur.clone());
            let is_doomed = Arc::new(AtomicBool::new(false));
            let (doom, mut last, mut is_new) = (is_doomed.clone(), Vec::new(), false);
            let mut is_dump = false;
            pump(requests, to_server, move |request| {
                // It changes nothing, and has a hundred statements.
                is_dump |= request.windows(8).any(|it| it == b"pg_dump\0");
                let mut rest = if is_dump { &[] } else { &*request };
                while let [tag @ b'A'..=b'Z', a, b, c, d, ..] = *rest
                    && let Some(message) =
                        rest.split_off(..=u32::from_be_bytes([a, b, c, d]) as usize)
                {
                    if let b'Q' | b'P' = tag {
                        let letters = message[5..].iter().copied().filter(u8::is_ascii_alphabetic);
                        let before = std::mem::replace(&mut last, letters.collect());
                        is_new = judge.seen.lock().unwrap().insert([before, last.clone()]);
                    }
                    doom.fetch_or(is_new && matches!(tag, b'Q' | b'E'), SeqCst);
                }
                true
            });
            pump(answers, to_client, move |_| {
                let strikes = is_doomed.load(SeqCst);
                striker.has_struck.fetch_or(strikes, SeqCst);
                !strikes
            });
        })
    }
}

/// Runs `db import` with this option until it ends by itself. After each run, `check` gets what it has said.
fn interrupt(
    (cluster, old): (&Cluster, &str),
    option: &str,
    kills: bool,
    mut check: impl FnMut(&str),
) -> Output {
    let saboteur = Arc::new(Saboteur::default());
    let source = old.split(['@', '/']).nth(3).unwrap();
    let from = old.replace(source, &saboteur.before(source));
    let target = text(&cluster.json("local status")["address"]);
    let stand_in = saboteur.before(&target);
    let api = cluster.api.trim_start_matches("http://");
    let api = proxy(api, move |[requests, to_client], [answers, to_server]| {
        let (target, stand_in) = (target.clone(), stand_in.clone());
        pump(requests, to_server, |_| true);
        pump(answers, to_client, move |answer| {
            while let Some(at) = answer.windows(target.len()).position(|it| it == target.as_bytes())
            {
                answer[at..][..target.len()].copy_from_slice(stand_in.as_bytes());
            }
            true
        });
    });
    loop {
        let mut command = cluster.command(&format!("db import shop --from {from} {option}"));
        command.env("ROOKERY_API", format!("http://{api}"));
        let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        while run.try_wait().unwrap().is_none() {
            if kills && saboteur.has_struck.swap(false, SeqCst) {
                run.kill().unwrap();
            }
            thread::sleep(std::time::Duration::from_millis(5));
        }
        let output = run.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        check(&said);
        // Its very first connection is not tried again, since the URL may be wrong.
        if output.status.code().is_some() && !said.contains("cannot connect to the source") {
            assert!(saboteur.seen.lock().unwrap().len() > 10, "{output:?}");
            return output;
        }
    }
}

/// The application writes after each run, to whichever side it has last been sent.
fn finish(kills: bool) {
    let (cluster, (postgres, old)) = (Cluster::start(), source());
    allow_replication(&postgres);
    sql(&old, SCHEMA);
    let address = text(&cluster.json("local status")["address"]);
    let (mut new, mut writes) = (None, 0);
    let ended = interrupt((&cluster, &old), "--finish", kills, |said| {
        if let Some((_, rest)) = said.split_once("can now use ") {
            let url = rest.lines().next().unwrap();
            new = Some(url.replace(url.split(['@', '/']).nth(3).unwrap(), &address));
        }
        match (try_sql(&old, WRITE), &new) {
            (Ok(_), None) => writes += 1,
            (Ok(_), Some(_)) => panic!("both sides take writes"),
            (Err(error), _) => assert_eq!(error.code().unwrap().code(), "25006"),
        }
        if let Some(new) = &new {
            sql(new, WRITE);
            writes += 1;
        }
    });
    // The last run that was killed had nothing left to do but to say so.
    let has_just_ended = String::from_utf8_lossy(&ended.stderr).contains("has just ended");
    assert!(ended.status.success() || kills && has_just_ended, "{ended:?}");
    let new = new.unwrap();
    assert_eq!(sql(&new, "SELECT n FROM keyless"), writes.to_string());
    assert_eq!(sql(&new, "INSERT INTO parent DEFAULT VALUES RETURNING id"), "2");
    assert_eq!(sql(&new, "SELECT convalidated FROM pg_constraint WHERE contype = 'f'"), "t");
    assert_eq!(sql(&new, "SELECT count(*) FROM pg_namespace WHERE nspname ~ 'import'"), "0");
    assert_eq!(sql(&old, LEFT_BEHIND), "0");
}

#[test]
fn an_import_ends_right_though_its_command_is_killed_after_each_statement() {
    finish(true);
}

#[test]
fn an_import_ends_right_though_the_answer_to_each_statement_is_lost() {
    finish(false);
}

#[test]
fn an_import_is_called_off_though_that_is_killed_after_each_statement() {
    let (cluster, (postgres, old)) = (Cluster::start(), source());
    allow_replication(&postgres);
    sql(&old, SCHEMA);
    follow_once(&cluster, &format!("db import shop --from {old}"));
    interrupt((&cluster, &old), "--cancel", true, |_| drop(sql(&old, WRITE)));
    assert_eq!((sql(&old, LEFT_BEHIND), cluster.run("db list --json")), ("0".into(), "[]".into()));
}
