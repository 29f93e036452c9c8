//! Nothing that is stored or sent changes by accident: see `docs/formats.md`.
//!
//! With `PIN_FORMAT` set, as `make formats` does, these first write what they then compare with.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rookery_runtime::format::Format;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Cluster, Ports, finish, rookery, sql, success, text, try_sql};

pub const ADVICE: &str =
    "a format has changed: add a new one, or if it is not sealed, run `make formats`";
const PINNED: [&str; 3] = ["answers.txt", "cluster.tar.gz", "shapes.txt"];
const DATABASES: [&str; 2] = ["whole", "split"];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

pub fn pinned(format: Format, name: &str) -> PathBuf {
    root().join(format!("tests/formats/{}/{name}", format.0))
}

pub fn script(name: &str) -> String {
    fs::read_to_string(root().join("tests/formats").join(name)).unwrap()
}

/// Each paragraph is a transaction.
fn ask(url: &str) -> String {
    Vec::from_iter(script("questions.sql").split("\n\n").map(|it| sql(url, it))).join("\n")
}

fn all_formats() -> impl Iterator<Item = Format> {
    (Format::FIRST.0..=Format::NEWEST.0).map(Format)
}

fn is_sealed(format: Format) -> bool {
    script("seals").contains(&format!(" {}/", format.0))
}

pub fn is_pinning() -> bool {
    let is_pinning = std::env::var_os("PIN_FORMAT").is_some();
    if is_pinning {
        assert!(!is_sealed(Format::NEWEST), "{} is sealed; add a new one", Format::NEWEST);
        fs::create_dir_all(pinned(Format::NEWEST, "")).unwrap();
    }
    is_pinning
}

/// So no format lands unsealed, and none that has landed is pinned again.
#[test]
fn every_format_is_sealed_and_is_as_it_was_then() {
    let seals = script("seals");
    for format in all_formats() {
        assert!(is_sealed(format), "run `make formats` and `make seal-format` for {format}");
        for name in PINNED {
            let sum = success(Command::new("sha256sum").arg(pinned(format, name)));
            let line = format!("{}  {}/{name}", sum.split(' ').next().unwrap(), format.0);
            assert!(seals.lines().any(|it| it == line), "{name} of {format} was pinned again");
        }
    }
    assert_eq!(seals.lines().count(), all_formats().count() * PINNED.len(), "one was sealed twice");
}

fn read_format(data_dir: &Path) -> u8 {
    fs::read_to_string(data_dir.join("format")).unwrap().trim().parse().unwrap()
}

/// Part of it is in the nodes' stores, and the rest only in their logs.
fn pin_sample() {
    let cluster = Cluster::start();
    assert_eq!(cluster.json("fleet format")["in_force"], Format::NEWEST.0);
    cluster.run("fleet autopilot off");
    cluster
        .run(&format!("fleet backups --to {}/backups --every never", cluster.dir.path().display()));
    let urls = [cluster.create(DATABASES[0]), cluster.create_split(DATABASES[1])];
    urls.iter().for_each(|url| _ = sql(url, &script("sample.sql")));
    for (url, name) in urls.iter().zip(DATABASES) {
        let later = script("since-13.sql");
        let (tables, rows) = later.split_once("\n\n").unwrap();
        let slot = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')";
        [tables, slot, rows].into_iter().for_each(|it| _ = sql(url, it));
        sql(url, &script("since-14.sql"));
        cluster.run(&format!("db addresses {name} --allow 127.0.0.0/8,::1"));
    }
    cluster.run("local down");
    cluster.run("local up");
    urls.iter().for_each(|url| _ = sql(url, "UPDATE side.heap SET note = kind WHERE kind > 4"));
    cluster.run("db backup split");
    let answers = ask(&cluster.run("db restore copy --from split"));
    fs::write(pinned(Format::NEWEST, "answers.txt"), answers + "\n").unwrap();
    let logins = urls.map(|url| url.split_once('@').unwrap().0.to_owned());
    fs::write(cluster.dir.path().join("logins"), logins.join("\n")).unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    // These name the machine and the ports that it was made on.
    let left_out = ["*.log", "*.pid", "LOG*", "OPTIONS*", "peers", "audit*"]
        .map(|it| format!("--exclude={it}"));
    let mut tar = Command::new("tar");
    tar.args(["--owner=0", "--group=0", "-czf"]).arg(pinned(Format::NEWEST, "cluster.tar.gz"));
    success(tar.args(left_out).arg("-C").arg(cluster.dir.path()).arg("."));
}

/// That format is still in force in it.
pub fn start_on_sample(format: Format) -> Cluster {
    let (dir, ports) = unpack_sample(format);
    Cluster::start_on_copies(dir, ports)
}

fn unpack_sample(format: Format) -> (TempDir, Ports) {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::claim());
    success(
        Command::new("tar")
            .arg("-xzf")
            .arg(pinned(format, "cluster.tar.gz"))
            .arg("-C")
            .arg(dir.path()),
    );
    let mut shape: Value =
        serde_json::from_slice(&fs::read(dir.path().join("cluster.json")).unwrap()).unwrap();
    shape["port"] = ports.first.into();
    fs::write(dir.path().join("cluster.json"), shape.to_string()).unwrap();
    (dir, ports)
}

#[test]
fn a_node_of_a_fleet_in_an_older_format_says_what_to_do_and_changes_nothing() {
    for format in all_formats().filter(|&it| it < Format::BASE) {
        let (dir, ports) = unpack_sample(format);
        let data_dir = dir.path().join("node-0");
        let digest = || {
            let script = "find . -type f ! -name lock | sort | xargs sha256sum";
            success(Command::new("sh").args(["-c", script]).current_dir(&data_dir))
        };
        let before = digest();
        let mut node = rookery("node --advertise 127.0.0.1");
        for (offset, option) in (0..).zip(["--listen", "--sql-listen", "--api-listen"]) {
            node.args([option, &format!("127.0.0.1:{}", ports.first + offset)]);
        }
        node.arg("--data-dir").arg(&data_dir).arg("--secret-file").arg(dir.path().join("secret"));
        let output = finish(&mut node);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && said.contains(&format!("it is in {format},")),
            "{said}"
        );
        assert!(said.contains("fleet upgrade") && said.contains("--all-stopped"), "{said}");
        assert_eq!(digest(), before);
    }
}

#[test]
fn the_disks_and_the_backup_of_every_format_give_the_answers_that_they_did() {
    if is_pinning() {
        pin_sample();
    }
    // One that is still being made may have no sample yet.
    for format in all_formats().filter(|&it| is_sealed(it) || pinned(it, "cluster.tar.gz").exists())
    {
        let cluster = start_on_sample(format);
        let logins = fs::read_to_string(cluster.dir.path().join("logins")).unwrap();
        let address = text(&cluster.json("local status")["address"]);
        let copy = cluster.run(&format!(
            "db restore again --from {}/backups/split",
            cluster.dir.path().display()
        ));
        let urls =
            logins.lines().zip(DATABASES).map(|(login, name)| format!("{login}@{address}/{name}"));
        let answers = fs::read_to_string(pinned(format, "answers.txt")).unwrap();
        for url in urls.chain([copy]) {
            assert_eq!(ask(&url), answers.trim_end(), "{ADVICE}");
        }
        let in_force = format.max(Format::BASE).0;
        let required = if format < Format::BASE { Format::NEWEST.0 } else { in_force };
        for node in 0..3 {
            assert_eq!(
                read_format(&cluster.data_dir(node)),
                required,
                "earlier builds could start"
            );
        }
        let place = cluster.dir.path().join("later");
        cluster.run(&format!("fleet backups --to {}", place.display()));
        let manifest = fs::read(Path::new(&cluster.run("db backup whole")).join("manifest"));
        assert_eq!(manifest.unwrap()[b"rookery backup\n".len()], in_force, "they could restore it");
        assert!(
            (0..3).all(|node| !cluster.data_dir(node).join("set-aside-1").exists()),
            "{ADVICE}"
        );
    }
}

#[test]
fn later_samples_keep_their_partitioned_tables_their_backlogs_and_their_addresses() {
    for format in all_formats().filter(|&it| it >= Format::THIRTEEN && is_sealed(it)) {
        let cluster = start_on_sample(format);
        let logins = fs::read_to_string(cluster.dir.path().join("logins")).unwrap();
        let address = text(&cluster.json("local status")["address"]);
        for (login, name) in logins.lines().zip(DATABASES) {
            let url = format!("{login}@{address}/{name}");
            sql(&url, "INSERT INTO orders SELECT id, day + 1, region FROM orders");
            let places = "SELECT tableoid::regclass::text, id, count(*) FROM orders GROUP BY 1, 2 ORDER BY 1";
            assert_eq!(sql(&url, places), "even|1|2\nnorth|1|2\nodd|3|2\nothers|2|2");
            let mut consumer = Command::new("pg_recvlogical");
            consumer.args([
                "--start",
                "--no-loop",
                "-f-",
                "-Sfeed",
                "-oproto_version=1",
                "-opublication_names=feed",
            ]);
            consumer.args(["-d", &url, "-E", &sql(&url, "SELECT pg_current_wal_lsn()")]);
            let stream = finish(&mut consumer).stdout;
            assert_eq!(String::from_utf8_lossy(&stream).matches("backlog").count(), 2, "{ADVICE}");
            assert_eq!(cluster.json(&format!("db addresses {name}"))["allowed"][1], "::1");
        }
    }
}

#[test]
fn later_samples_keep_their_aggregates_their_paths_and_their_vectors() {
    for format in all_formats().filter(|&it| it >= Format::FOURTEEN && is_sealed(it)) {
        let cluster = start_on_sample(format);
        let logins = fs::read_to_string(cluster.dir.path().join("logins")).unwrap();
        let address = text(&cluster.json("local status")["address"]);
        for (login, name) in logins.lines().zip(DATABASES) {
            let url = format!("{login}@{address}/{name}");
            let all = "SELECT *, product(n) OVER (ORDER BY spot) FROM shelf ORDER BY path";
            assert_eq!(
                sql(&url, all),
                "a|a.*{1}|[1.5,0]|2|30\na.b|c|d@|[-2,0.001]|5|15",
                "{ADVICE}"
            );
            let by_keys = "SELECT (SELECT n FROM shelf WHERE path = 'a'), (SELECT n FROM shelf WHERE spot = '[-2,0.001]')";
            assert_eq!(sql(&url, by_keys), "2|5", "{ADVICE}");
        }
    }
}

#[test]
fn aggregates_paths_and_vectors_wait_for_the_upgrade() {
    const NEW: [&str; 3] = [
        "CREATE EXTENSION ltree",
        "CREATE EXTENSION vector",
        "CREATE AGGREGATE flat(int[]) (sfunc = array_cat, stype = int[])",
    ];
    let cluster = start_on_sample(Format::BASE);
    let url = cluster.create("new");
    for statement in NEW {
        let refusal = try_sql(&url, statement).unwrap_err();
        assert!(format!("{refusal:?}").contains("rookery fleet upgrade"), "{refusal:?}");
    }
    cluster.run("fleet upgrade");
    for statement in NEW {
        crate::harness::eventually("the upgrade", || try_sql(&url, statement).ok());
    }
}

#[test]
fn the_last_releases_databases_are_split_and_merged_only_after_the_upgrade() {
    let cluster = start_on_sample(Format::BASE);
    let logins = fs::read_to_string(cluster.dir.path().join("logins")).unwrap();
    let address = text(&cluster.json("local status")["address"]);
    let answers = fs::read_to_string(pinned(Format::BASE, "answers.txt")).unwrap();
    cluster.refuses("db split whole --partitions 2 --by hash", "rookery fleet upgrade");
    cluster.run("fleet upgrade");
    for ((login, name), partitions) in logins.lines().zip(DATABASES).zip([2, 1]) {
        cluster.run(&format!("db split {name} --partitions {partitions} --by hash --wait"));
        assert_eq!(ask(&format!("{login}@{address}/{name}")), answers.trim_end());
    }
}
