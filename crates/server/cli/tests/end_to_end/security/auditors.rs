//! What a host's auditor asks for: allowed addresses, a log for each database, and encrypted backups.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use super::strangers::files_in;
use super::{holds, password, psql};
use crate::harness::{Cluster, connect, eventually, sql, success, text, try_sql};
use crate::machines::Machines;
use crate::wire::strings;

const KEYS: [&str; 2] = ["5b1e0c7f93ad4628e0f7c1b95d3a8642", "c84f20e6a1d79b3507fe6a2c918d43b0"];

fn is_barred(url: &str) -> bool {
    let refusal = connect(url).err();
    refusal.as_ref().and_then(|it| it.code()).is_some_and(|it| it.code() == "28000")
}

fn address(cluster: &Cluster) -> String {
    text(&cluster.json("local status")["address"])
}

/// The host and port of a URL.
fn host(url: &str) -> &str {
    url.split_once('@').unwrap().1.split_once('/').unwrap().0
}

#[test]
fn only_allowed_addresses_log_in_at_any_node_and_to_any_state_of_the_database() {
    let (cluster, place) = (
        Cluster::start_with("--nodes 6 --cell-nodes 3 --node-memory 1GB"),
        TempDir::new().unwrap(),
    );
    cluster.run(&format!("fleet backups --to {}", place.path().display()));
    let (url, other) = (cluster.create("shop"), cluster.create("other"));
    let mut session = connect(&url).unwrap();
    cluster.run("db backup shop");
    cluster.refuses("db addresses shop --allow 10.0.0.1/8", "write 10.0.0.0/8");
    cluster.run("db addresses shop --allow 203.0.113.0/24,2001:db8::1");
    assert!((0..6).all(|node| is_barred(&cluster.url_at(&url, node))));
    assert!(is_barred(&url.replace(password(&url), "guess")), "no password is tried");
    assert_eq!(sql(&other, "SELECT 1"), "1");
    assert!(session.batch_execute("SELECT 1").is_err());

    cluster.run("db rewind shop --to latest");
    assert!(is_barred(&url));
    let former = text(&cluster.json("db list --dropped")[0]["id"]);
    cluster.run(&format!("db drop shop --purge --id {former}"));
    cluster.run("db move shop --cell 1 --wait");
    assert!(is_barred(&url), "the list is not the former state's alone");

    cluster.run("db backup shop");
    let new = eventually("the rewound database to be archived", || {
        let new = Cluster::start_with("--nodes 1");
        _ = new.command(&format!("fleet restore --from {}", place.path().display())).output();
        is_barred(&url.replace(&address(&cluster), &address(&new))).then_some(new)
    });
    assert_eq!(new.json("db addresses shop"), cluster.json("db addresses shop"));

    cluster.run("db addresses shop --allow 127.0.0.0/8");
    assert_eq!(eventually("a login", || try_sql(&url, "SELECT 1").ok()), "1");
    cluster.run("db addresses shop --allow 203.0.113.9");
    cluster.run("db addresses shop --allow-all");
    assert_eq!(sql(&url, "SELECT 1"), "1");
}

#[test]
fn behind_a_balancer_a_client_is_allowed_by_its_own_address() {
    let machines = Machines::new();
    let (_node, url) = machines.start_alone("--plain-sql anyone --proxies 127.0.0.0/8");
    success(&mut machines.operator(0, "db addresses shop --allow 203.0.113.0/24"));
    let first_answer = |client: [u8; 4]| {
        let proxy =
            [b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c", &client[..], &[127, 0, 0, 1, 0, 1, 0, 1]];
        let words = strings(&["user", "ann", "database", "shop", ""]);
        let startup = [&(words.len() as u32 + 8).to_be_bytes()[..], &[0, 3, 0, 0], &words];
        let (mut socket, mut tag) = (TcpStream::connect(host(&url)).unwrap(), [0]);
        socket.write_all(&[proxy.concat(), startup.concat()].concat()).unwrap();
        socket.read_exact(&mut tag).unwrap();
        char::from(tag[0])
    };
    assert_eq!([[203, 0, 113, 9], [203, 0, 114, 9]].map(first_answer), ['R', 'E']);
    assert!(is_barred(&url), "the balancer's own address is not listed");
}

#[test]
fn a_customer_reads_who_logged_in_who_failed_to_and_what_ddl_they_ran() {
    let cluster = Cluster::start();
    let token = |name| text(&cluster.json(&format!("token create --customer {name}"))["token"]);
    let (ann, eve) = (token("ann"), token("eve"));
    let url = cluster.run(&format!("db create shop --size 1GB --tps 100 --token {ann}"));
    sql(
        &cluster.url_at(&url, 0),
        "CREATE TABLE t (a text DEFAULT 'hidden'); INSERT INTO t DEFAULT VALUES",
    );
    let mut session = connect(&cluster.url_at(&url, 1)).unwrap();
    session.execute("CREATE ROLE clerk LOGIN PASSWORD 'hidden'", &[]).unwrap();
    session.batch_execute("DROP TABLE absent").unwrap_err();
    drop(session);
    connect(&cluster.url_at(&url, 2).replace(password(&url), "guess")).err().unwrap();
    sql(&cluster.create("other"), "CREATE TABLE elsewhere ()");
    let events = |words: &str| {
        let log = cluster.json(&format!("db log shop --token {ann}{words}"));
        assert_eq!(log["not_heard"], Value::Array(Vec::new()));
        let event = |it: &Value| {
            assert_eq!(it["address"], "127.0.0.1");
            format!("{}: {}", text(&it["kind"]), text(&it["details"]))
        };
        Vec::from_iter(log["events"].as_array().unwrap().iter().map(event))
    };
    let all = [
        "login: ",
        "ddl: CREATE TABLE t (a text DEFAULT '...')",
        "login: ",
        "ddl: CREATE ROLE clerk LOGIN PASSWORD '...'",
        "failed-login: password authentication failed",
    ];
    assert_eq!(events(""), all);
    cluster.kill(1);
    cluster.restart(1);
    assert_eq!(events(" --kind ddl --limit 1"), [all[3]]);
    cluster.refuses(&format!("db log shop --token {eve}"), "no database");

    let metrics = |token| cluster.get(0, "/v1/databases/shop/metrics", Some(token));
    let page = eventually("a leader", || Some(metrics(&ann)).filter(|it| it.0 == 200)).1;
    assert!(page.contains("rookery_database_partitions{database=\"shop\"} 1\n"), "{page}");
    assert_eq!(metrics(&eve).0, 404);

    cluster.run("db drop shop --purge");
    let logs = (0..3).flat_map(|node| files_in(&cluster.data_dir(node).join("audit")));
    assert!(logs.map(|it| fs::read(it).unwrap()).all(|it| !holds(&it, "CREATE ROLE")));
}

fn is_in_a_file(folder: &Path, secret: &str) -> bool {
    files_in(folder).iter().any(|it| holds(&fs::read(it).unwrap_or_default(), secret))
}

#[test]
fn with_the_hosts_key_no_backup_or_archive_shows_a_row_and_only_that_key_restores_them() {
    let (folder, row) = (TempDir::new().unwrap(), "a8f3kq0zx71mw");
    let [key_file, open, closed] = ["keys", "open", "closed"].map(|it| folder.path().join(it));
    let with_key = format!("--nodes 1 --backup-key-file {}", key_file.display());
    let fill = |cluster: &Cluster, place: &Path| {
        cluster.run(&format!("fleet backups --to {}", place.display()));
        let url = cluster.create("shop");
        sql(
            &url,
            &format!(
                "CREATE TABLE t AS SELECT '{row}' a UNION SELECT md5(n::text) FROM generate_series(1, 999) n"
            ),
        );
        cluster.run("db backup shop");
        url
    };
    fill(&Cluster::start_with("--nodes 1"), &open);
    assert!(is_in_a_file(&open, row), "without a key the search finds it");

    fs::write(&key_file, format!("\u{feff}{}\r\n", KEYS[0])).unwrap();
    let cluster = Cluster::start_with(&with_key);
    let url = fill(&cluster, &closed);
    fs::write(&key_file, format!("{}\n\n{}\n", KEYS[1], KEYS[0])).unwrap();
    sql(&url, &format!("INSERT INTO t VALUES ('{row}')"));
    let count = |url: &str| try_sql(url, "SELECT count(*) FROM t").ok();
    let restore = format!("fleet restore --from {}", closed.display());
    let new = eventually("the last commit to be archived", || {
        let new = Cluster::start_with(&with_key);
        _ = new.command(&restore).output();
        count(&url.replace(&address(&cluster), &address(&new)))
            .filter(|it| it == "1001")
            .map(|_| new)
    });
    assert!(!is_in_a_file(&closed, row) && !is_in_a_file(&closed, "md5"));
    let earlier = new.run(&format!("db restore earlier --from {}/shop", open.display()));
    assert_eq!(count(&earlier).unwrap(), "1000");

    drop(cluster);
    let from_backup = format!("db restore again --from {}/shop", closed.display());
    Cluster::start_with("--nodes 1").refuses(&from_backup, "is encrypted with the key");
    fs::write(&key_file, KEYS[1]).unwrap();
    new.refuses(&from_backup, "is encrypted with the key");
    fs::write(&key_file, KEYS.join("\n")).unwrap();
    assert_eq!(count(&new.run(&from_backup)).unwrap(), "1000", "it was not taken for damaged");
}

#[test]
fn a_client_may_begin_with_its_tls_handshake_if_that_names_the_protocol() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    let answer = |protocol: &[&str]| {
        let mut client = Command::new("openssl");
        client.args(["s_client", "-quiet", "-connect", host(&url)]).args(protocol);
        let mut client = client
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let words = strings(&["user", "ann", "database", "absent", ""]);
        let startup = [&(words.len() as u32 + 8).to_be_bytes()[..], &[0, 3, 0, 0], &words];
        _ = client.stdin.take().unwrap().write_all(&startup.concat());
        client.wait_with_output().unwrap().stdout
    };
    assert!(holds(&answer(&["-alpn", "postgresql"]), "database \"absent\" does not exist"));
    assert!(answer(&[]).is_empty() && answer(&["-alpn", "http/1.1"]).is_empty());
}

#[test]
fn libpq_logs_in_with_whatever_password_was_set() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    let odd = [
        "\u{ad}",
        "a\u{a0}b\u{ad}",
        "\u{2168}e\u{301}",
        "\u{1f130}x",
        "\u{340}\u{aa}",
        "\u{fb1d}",
        "\u{5d0}\u{2122}\u{5d0}",
        "\u{5d0}\u{aa}",
        "\u{1f600}\u{aa}",
    ];
    sql(&url, "CREATE ROLE clerk LOGIN");
    for password in odd {
        sql(&url, &format!("ALTER ROLE clerk PASSWORD '{password}'"));
        let escaped = String::from_iter(password.bytes().map(|it| format!("%{it:02x}")));
        let own = format!("postgres://clerk:{escaped}@{}/shop", host(&url));
        assert_eq!(psql(&own, "SELECT 1").as_deref(), Ok("1"), "{password:?}");
    }
}

#[test]
fn a_spreadsheets_file_is_copied_in_its_encoding_or_refused_with_the_cause() {
    let cluster = Cluster::start_with("--nodes 1");
    let mut session = connect(&cluster.create("shop")).unwrap();
    session.batch_execute("CREATE TABLE t (n int, name text)").unwrap();
    let mut copy = |options: &str, data: &[u8]| {
        let mut writer =
            session.copy_in(&format!("COPY t FROM STDIN (FORMAT csv{options})")).unwrap();
        writer.write_all(data).unwrap();
        writer.finish().map_err(|it| it.as_db_error().unwrap().hint().unwrap().to_owned())
    };
    assert_eq!(copy(", ENCODING 'WIN1250'", b"1,\xa3\xf3d\x9f\r\n"), Ok(1));
    assert_eq!(copy(", HEADER", "\u{feff}n,name\n2,é\n".as_bytes()), Ok(1));
    assert!(copy("", b"3,caf\xe9\n").unwrap_err().contains("ENCODING"));
    assert!(copy("", "\u{feff}3,a\n".as_bytes()).unwrap_err().contains("byte order mark"));
    assert!(copy("", b"\xff\xfe3\0,\0a\0\n\0").unwrap_err().contains("UTF-16"));
    let mut dump = Vec::new();
    let copy_out = "COPY (SELECT name FROM t ORDER BY n) TO STDOUT (ENCODING 'LATIN2')";
    session.copy_out(copy_out).unwrap().read_to_end(&mut dump).unwrap();
    assert_eq!(dump, b"\xa3\xf3d\xbc\n\xe9\n");
}
