//! Nothing that is stored or sent changes by accident: see `docs/formats.md`.
//!
//! With `PIN_FORMAT` set, as `make formats` does, these first write what they then compare with.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rookery_runtime::format::Format;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Cluster, Ports, sql, success, text};

/// Their types are in no node's disk or links.
const OUTSIDERS: [&str; 6] = ["bench", "cli", "console", "gremlin", "checker", "sim"];
const ADVICE: &str =
    "a format has changed: add a new one, or if it is not sealed, run `make formats`";
const PINNED: [&str; 3] = ["answers.txt", "cluster.tar.gz", "shapes.txt"];
const DATABASES: [&str; 2] = ["whole", "split"];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

fn pinned(format: Format, name: &str) -> PathBuf {
    root().join(format!("tests/formats/{}/{name}", format.0))
}

fn script(name: &str) -> String {
    fs::read_to_string(root().join("tests/formats").join(name)).unwrap()
}

fn all_formats() -> impl Iterator<Item = Format> {
    (Format::FIRST.0..=Format::NEWEST.0).map(Format)
}

fn is_sealed(format: Format) -> bool {
    script("seals").contains(&format!(" {}/", format.0))
}

fn is_pinning() -> bool {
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

fn sources(directory: &Path) -> Vec<String> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => sources(&path),
        false => vec![fs::read_to_string(path).unwrap_or_default()],
    };
    paths.flat_map(read).collect()
}

/// Each declaration that decides what bytes mean, on one line. It relies on `cargo fmt`.
fn declarations(source: &str) -> Vec<String> {
    let source = source.split("\nmod tests {").next().unwrap();
    let code = source.lines().map(|line| line.split("//").next().unwrap().trim());
    let code = Vec::from_iter(
        code.flat_map(str::split_whitespace).filter(|it| *it != "pub" && !it.starts_with("pub(")),
    );
    let code = code.join(" ");
    let up_to_its_end = |rest: &str| {
        let mut depth = 0;
        let is_end = |c: char| {
            depth += i32::from("{[(".contains(c)) - i32::from("}])".contains(c));
            depth == 0 && "};".contains(c)
        };
        rest[..=rest.find(is_end).unwrap()].replace(", }", " }")
    };
    let derived = code.split("#[derive(").skip(1).filter_map(|rest| rest.split_once(")] "));
    let types =
        derived.filter(|(traits, _)| traits.contains("Serialize")).map(|it| up_to_its_end(it.1));
    let constants = code.split("const ").filter(|rest| rest.split(' ').nth(1) == Some("IndexId"));
    types.chain(constants.map(up_to_its_end)).collect()
}

/// Gives what has been renamed since the newest format was pinned its former name. Bytes carry no names.
fn with_pinned_names(shapes: BTreeSet<String>, pinned: &str) -> BTreeSet<String> {
    let is_in_word = |c: char| c.is_alphanumeric() || c == '_';
    let pairs = script("renamed");
    let former = BTreeMap::from_iter(pairs.lines().map(|line| line.split_once(' ').unwrap()));
    // Otherwise the list could hide two fields that change places.
    let reused = pinned.split(|c| !is_in_word(c)).find(|word| former.contains_key(word));
    assert_eq!(reused, None, "a new name is one that the pinned shapes have already");
    let restore = |piece: &str| {
        let word = piece.trim_end_matches(|c| !is_in_word(c));
        format!("{}{}", former.get(word).unwrap_or(&word), &piece[word.len()..])
    };
    shapes.iter().map(|it| it.split_inclusive(|c| !is_in_word(c)).map(restore).collect()).collect()
}

#[test]
fn no_type_that_is_stored_or_sent_has_changed_its_shape() {
    let mut shapes = BTreeSet::new();
    let list = |directory| fs::read_dir(directory).unwrap().map(Result::unwrap);
    for entry in list(root().join("crates")).flat_map(|layer| list(layer.path())) {
        let name = entry.file_name().into_string().unwrap();
        let sources = sources(&entry.path().join("src")).into_iter();
        let sources = sources.filter(|_| !OUTSIDERS.contains(&name.as_str()));
        shapes.extend(sources.flat_map(|it| declarations(&it)).map(|it| format!("{name}: {it}\n")));
    }
    let file = pinned(Format::NEWEST, "shapes.txt");
    if is_pinning() {
        fs::write(&file, String::from_iter(shapes.clone())).unwrap();
        fs::write(root().join("tests/formats/renamed"), "").unwrap();
    }
    let before = fs::read_to_string(file).expect(ADVICE);
    let shapes = with_pinned_names(shapes, &before);
    let before = BTreeSet::from_iter(before.split_inclusive('\n').map(String::from));
    let changed = String::from_iter(shapes.symmetric_difference(&before).cloned());
    assert!(changed.is_empty() && shapes.len() > 200, "{ADVICE}\n{changed}");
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
    cluster.run("local down");
    cluster.run("local up");
    urls.iter().for_each(|url| _ = sql(url, "UPDATE side.heap SET note = kind WHERE kind > 4"));
    cluster.run("db backup split");
    let answers = sql(&cluster.run("db restore copy --from split"), &script("questions.sql"));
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

#[test]
fn the_disks_and_the_backup_of_every_format_give_the_answers_that_they_did() {
    if is_pinning() {
        pin_sample();
    }
    // One that is still being made may have no sample yet.
    for format in all_formats().filter(|&it| is_sealed(it) || pinned(it, "cluster.tar.gz").exists())
    {
        let (dir, ports) = (TempDir::new().unwrap(), Ports::claim());
        success(
            Command::new("tar")
                .arg("-xzf")
                .arg(pinned(format, "cluster.tar.gz"))
                .arg("-C")
                .arg(dir.path()),
        );
        let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
        let (mut shape, logins): (Value, _) =
            (serde_json::from_str(&read("cluster.json")).unwrap(), read("logins"));
        shape["port"] = ports.first.into();
        fs::write(dir.path().join("cluster.json"), shape.to_string()).unwrap();

        let cluster = Cluster::start_on_copies(dir, ports);
        let address = text(&cluster.json("local status")["address"]);
        let copy = cluster.run(&format!(
            "db restore again --from {}/backups/split",
            cluster.dir.path().display()
        ));
        let urls =
            logins.lines().zip(DATABASES).map(|(login, name)| format!("{login}@{address}/{name}"));
        let answers = fs::read_to_string(pinned(format, "answers.txt")).unwrap();
        for url in urls.chain([copy]) {
            assert_eq!(sql(&url, &script("questions.sql")), answers.trim_end(), "{ADVICE}");
        }
        let required = format.max(Format::BASE).0;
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
        assert_eq!(manifest.unwrap()[b"rookery backup\n".len()], required, "they could restore it");
        assert!(
            (0..3).all(|node| !cluster.data_dir(node).join("set-aside-1").exists()),
            "{ADVICE}"
        );
    }
}
