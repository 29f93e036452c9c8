//! The shapes of all that is stored or sent are those that were pinned: see `docs/formats.md`.
//!
//! A shape is one line, `CRATE: DECLARATION` from the source or `decoded: TYPE` from the binary.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use rookery_runtime::format::Format;

use crate::formats::{ADVICE, is_pinning, pinned, root};

/// Their types are in no node's disk or links.
const OUTSIDERS: [&str; 6] = ["bench", "checker", "cli", "console", "gremlin", "sim"];

type Shapes = BTreeSet<String>;

fn is_in_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c| !is_in_word(c)).filter(|it| !it.is_empty())
}

/// Up to the `}` or `;` that ends the item which this begins with.
fn item(code: &str) -> String {
    let mut depth = 0;
    let is_end = |c: char| {
        depth += i32::from("{[(".contains(c)) - i32::from("}])".contains(c));
        depth == 0 && "};".contains(c)
    };
    code[..=code.find(is_end).unwrap()].replace(", }", " }")
}

/// A field that serde skips is in no bytes.
fn without_skipped(shape: &str) -> String {
    let Some((before, field)) = shape.split_once(", #[serde(skip)] ") else { return shape.into() };
    let mut depth = 0;
    let end = field.find(|c| {
        depth += i32::from("<[(".contains(c)) - i32::from(">])".contains(c));
        depth == 0 && ",}".contains(c)
    });
    let after = &field[field[..end.unwrap()].trim_end().len()..];
    without_skipped(&format!("{before}{after}"))
}

/// Nor is the module of a type: `crate::one::Two` becomes `crate::Two`.
fn without_modules(shape: &str) -> String {
    let shorten = |rest: &str| {
        let path = rest.split(|c| !is_in_word(c) && c != ':').next().unwrap();
        rest[path.rfind(':').map_or(0, |at| at + 1)..].to_owned()
    };
    let mut parts = shape.split("crate::");
    let first = parts.next().map(str::to_owned);
    Vec::from_iter(first.into_iter().chain(parts.map(shorten))).join("crate::")
}

fn normalized(shape: &str) -> String {
    without_modules(&without_skipped(shape))
}

/// One file's code, on one line and without comments, visibilities and tests. It relies on `cargo fmt`.
struct Source {
    package: String,
    code: String,
    aliases: BTreeMap<String, String>,
}

impl Source {
    fn parse(package: &str, text: &str) -> Source {
        let text = text.split("\nmod tests {").next().unwrap();
        let flatten = |text: &str| {
            let code = text.lines().map(|line| line.split("//").next().unwrap());
            let is_kept = |it: &&str| *it != "pub" && !it.starts_with("pub(");
            Vec::from_iter(code.flat_map(str::split_whitespace).filter(is_kept)).join(" ")
        };
        // Those that are indented belong to traits.
        let lines = text.match_indices('\n').map(|(at, _)| &text[at + 1..]);
        let outer = lines.filter(|rest| rest.starts_with("pub") || rest.starts_with("type "));
        let aliases =
            outer.filter(|rest| flatten(rest.lines().next().unwrap()).starts_with("type "));
        let aliases = aliases.map(|rest| item(&flatten(rest)));
        let aliases = aliases.map(|it| (words(&it).nth(1).unwrap().to_owned(), it.clone()));
        Source { package: package.into(), code: flatten(text), aliases: aliases.collect() }
    }

    fn read_all(package: &str, path: &Path) -> Vec<Source> {
        let Ok(entries) = fs::read_dir(path) else {
            return vec![Source::parse(package, &fs::read_to_string(path).unwrap_or_default())];
        };
        entries.flat_map(|it| Source::read_all(package, &it.unwrap().path())).collect()
    }

    /// Each that decides what bytes mean.
    fn declarations(&self) -> impl Iterator<Item = String> {
        let derived = self.code.split("#[derive(").skip(1).filter_map(|it| it.split_once(")] "));
        let types = derived.filter(|(traits, _)| traits.contains("Serialize")).map(|it| it.1);
        let constants = self.code.split("const ");
        types.chain(constants.filter(|rest| rest.split(' ').nth(1) == Some("IndexId"))).map(item)
    }

    /// Whether a name here can mean the alias that another file declares.
    fn imports(&self, name: &str, from: &Source) -> bool {
        let (crate_name, is_near) =
            (format!("rookery_{}", from.package), from.package == self.package);
        let mut imports = self.code.split("use ").skip(1).filter_map(|it| it.split_once(';'));
        self.code.contains(&format!("{}::{name}", from.package))
            || imports.any(|(path, _)| {
                let is_within =
                    |it| it == crate_name || is_near && ["crate", "super"].contains(&it);
                words(path).next().is_some_and(is_within) && words(path).any(|it| it == name)
            })
    }
}

/// The types that derive `Serialize`, and the aliases that they are made of.
fn declared(sources: &[Source]) -> Shapes {
    let mut shapes = Shapes::new();
    let mut pending =
        Vec::from_iter(sources.iter().flat_map(|it| it.declarations().map(move |text| (it, text))));
    let aliases =
        Vec::from_iter(sources.iter().flat_map(|it| it.aliases.iter().map(move |one| (it, one))));
    while let Some((source, text)) = pending.pop() {
        if shapes.insert(normalized(&format!("{}: {text}", source.package))) {
            let used = aliases.iter().filter(|(home, (name, _))| {
                words(&text).any(|it| it == *name)
                    && (std::ptr::eq(*home, source) || source.imports(name, home))
            });
            pending.extend(used.map(|&(home, (_, alias))| (home, alias.clone())));
        }
    }
    shapes
}

/// Every type that `format::decode` is compiled for, without the paths of modules.
fn decoded(binary: &[u8]) -> Shapes {
    let binary = String::from_utf8_lossy(binary);
    let name = |rest: &str| {
        let mut depth = 1;
        let end = rest.find(|c| {
            depth += i32::from(c == '<') - i32::from(c == '>');
            depth == 0
        });
        let pieces = rest[..end.unwrap()].split_inclusive(|c| !is_in_word(c));
        let name = String::from_iter(pieces.filter(|it| !it.ends_with(':')));
        format!("decoded: {}", name.replace("<'_>", "").replace("'_, ", ""))
    };
    binary.split("rookery_runtime::format::Decoded<").skip(1).map(name).collect()
}

fn present() -> Shapes {
    let list = |directory| fs::read_dir(directory).unwrap().map(Result::unwrap);
    let crates = list(root().join("crates")).flat_map(|layer| list(layer.path()));
    let crates = crates.map(|it| (it.file_name().into_string().unwrap(), it.path().join("src")));
    let crates = crates.filter(|(name, _)| !OUTSIDERS.contains(&name.as_str()));
    let sources = Vec::from_iter(crates.flat_map(|(name, path)| Source::read_all(&name, &path)));
    let (declared, decoded) =
        (declared(&sources), decoded(&fs::read(env!("CARGO_BIN_EXE_rookery")).unwrap()));
    assert!(declared.len() > 200 && decoded.len() > 50, "the shapes were not found");
    &declared | &decoded
}

fn read_pin(format: Format) -> Shapes {
    let pin = fs::read_to_string(pinned(format, "shapes.txt")).expect(ADVICE);
    pin.lines().map(normalized).collect()
}

/// Gives what has been renamed since a format was pinned the name that it had then. Bytes carry no names.
fn named_as_in(format: Format, shapes: &Shapes) -> Shapes {
    let pairs = root().join(format!("tests/formats/renamed-since-{}", format.0));
    let pairs = fs::read_to_string(pairs).unwrap_or_default();
    let former = BTreeMap::from_iter(pairs.lines().map(|line| line.split_once(' ').unwrap()));
    // Otherwise the list could hide two fields that change places.
    let pin = read_pin(format);
    let reused = pin.iter().flat_map(|it| words(it)).find(|it| former.contains_key(it));
    assert_eq!(reused, None, "a new name is one that the pinned shapes have already");
    let restore = |piece: &str| {
        let word = piece.trim_end_matches(|c| !is_in_word(c));
        format!("{}{}", former.get(word).unwrap_or(&word), &piece[word.len()..])
    };
    shapes.iter().map(|it| it.split_inclusive(|c| !is_in_word(c)).map(restore).collect()).collect()
}

#[test]
fn no_type_that_is_stored_or_sent_has_changed_its_shape() {
    let shapes = present();
    if is_pinning() {
        let lines = String::from_iter(shapes.iter().map(|it| format!("{it}\n")));
        fs::write(pinned(Format::NEWEST, "shapes.txt"), lines).unwrap();
    }
    let (before, now) = (read_pin(Format::NEWEST), named_as_in(Format::NEWEST, &shapes));
    let changed = Vec::from_iter(&before ^ &now).join("\n");
    assert!(changed.is_empty(), "{ADVICE}\n{changed}");
}

/// Those of an enum, and what stands before them.
fn variants(shape: &str) -> Option<(&str, Vec<&str>)> {
    let (head, body) = shape.strip_suffix(" }")?.split_once(" { ")?;
    let mut depth = 0;
    let is_between = move |c| {
        depth += i32::from("({<".contains(c)) - i32::from(")}>".contains(c));
        c == ',' && depth == 0
    };
    words(head)
        .any(|it| it == "enum")
        .then(|| (head, body.split(is_between).map(str::trim).collect()))
}

/// Those of `before` that are not among `now`, nor the beginning of an enum there, whose variants may have been retired.
fn outgrown<'a>(before: &'a Shapes, now: &Shapes) -> Vec<&'a str> {
    // What is borrowed has the bytes of what is owned.
    let owned = |shape: &str| shape.replace("&'a ", "").replace("#[serde(borrow)] ", "");
    let now = Shapes::from_iter(now.iter().map(|it| owned(it)));
    let is_extended = |old: &str| {
        let Some((head, before)) = variants(old) else { return false };
        let is_kept = |(old, new): (&&str, &&str)| {
            old == new
                || new.strip_suffix("(Retired)").is_some_and(|it| words(old).next() == Some(it))
        };
        now.iter().filter_map(|it| variants(it)).any(|(name, now)| {
            name == head && now.len() >= before.len() && before.iter().zip(&now).all(is_kept)
        })
    };
    let is_kept = |old: &str| now.contains(old) || is_extended(old);
    before.iter().map(String::as_str).filter(|it| !is_kept(&owned(it))).collect()
}

/// A build that can run beside this one must find its types as they were, but for variants at their ends.
#[test]
fn the_shapes_of_every_format_that_can_be_in_force_have_only_grown() {
    let mut shapes = present();
    for format in (Format::BASE.0..=Format::NEWEST.0).rev().map(Format) {
        if pinned(format, "shapes.txt").exists() {
            shapes = named_as_in(format, &shapes);
            let pin = read_pin(format);
            // These were only ever JSON, or are no longer stored or sent by any build that can link.
            let excused = root().join(format!("tests/formats/unneeded-since-{}", format.0));
            let excused = fs::read_to_string(excused).unwrap_or_default();
            let mut lost = outgrown(&pin, &shapes);
            lost.retain(|it| !excused.lines().any(|line| normalized(line) == *it));
            assert!(
                lost.is_empty(),
                "{format} has these, and this build has not:\n{}",
                lost.join("\n")
            );
        }
    }
}

#[test]
fn a_changed_alias_or_tuple_is_another_shape() {
    let of = |alias: &str| {
        let user = "\nuse crate::ids::Told;\n#[derive(Serialize)]\npub struct Record {\n    told: Told,\n}\n";
        let ids = format!("\npub type Told = Vec<Pair>;\ntype Pair = {alias};\ntype Other = u8;\n");
        declared(&[Source::parse("one", user), Source::parse("one", &ids)])
    };
    let all = [
        "one: struct Record { told: Told }",
        "one: type Pair = (u8, u16);",
        "one: type Told = Vec<Pair>;",
    ];
    assert_eq!(of("(u8, u16)"), Shapes::from(all.map(String::from)));
    assert_eq!(outgrown(&of("(u8, u16)"), &of("(u16, u8)")), [all[1]]);

    let binary =
        b"\0rookery_runtime::format::Decoded<(u32, alloc::vec::Vec<one::Two<'_>>)>other>text";
    assert_eq!(decoded(binary), Shapes::from(["decoded: (u32, Vec<Two>)".into()]));
}

#[test]
fn a_skipped_field_is_no_part_of_a_shape() {
    let shape = "struct S { a: u8, #[serde(skip)] b: Map<u8, u8>, c: u8, #[serde(skip)] d: bool }";
    assert_eq!(without_skipped(shape), "struct S { a: u8, c: u8 }");
}

#[test]
fn an_enum_may_grow_only_at_its_end() {
    let [old, longer, shifted] =
        ["A, B", "A, B, C", "A, C, B"].map(|it| Shapes::from([format!("one: enum E {{ {it} }}")]));
    assert!(outgrown(&old, &longer).is_empty());
    assert_eq!(outgrown(&old, &shifted).len(), 1);
    let [old, longer] =
        ["a: u8", "a: u8, b: u8"].map(|it| Shapes::from([format!("one: struct S {{ {it} }}")]));
    assert_eq!(outgrown(&old, &longer).len(), 1);
}
