//! The lists by which an unsupported name is told from a misspelt one are what PostgreSQL says they
//! are. To make one again: `psql -XAtf functions.sql > functions.txt`.
//!
//! A minor release now and then adds a name, and takes none away. So a server that is older than
//! the lists may lack only the names given here, and one that is newer may have more.

use std::collections::BTreeSet;
use std::fs;

use crate::harness::try_sql;
use crate::reference::Postgres;

/// The `server_version_num` that the lists were made from.
const LISTED_VERSION: u32 = 150_020;
/// How many names each had there. This finds a missing one even beside a newer server.
const LISTS: [(&str, usize); 3] = [("functions", 3605), ("types", 112), ("settings", 357)];
const ADDED_BY_MINOR_RELEASES: [&str; 4] = [
    "(_pg_lsn) binary_upgrade_set_next_attribute_versions",
    "composite_type_mismatch",
    "output_plugin_libraries",
    "restrict_nonsystem_relation_kind",
];

/// A function's name comes after its parameters.
fn names(list: &str) -> BTreeSet<String> {
    let lines = list.lines().map(|line| line.split_at(line.find(") ").map_or(0, |at| at + 2)));
    let names = lines.flat_map(|(parameters, names)| {
        names.split(' ').map(move |name| format!("{parameters}{name}"))
    });
    names.collect()
}

#[test]
fn the_lists_of_what_postgresql_has_built_in_are_true() {
    let postgres = Postgres::start();
    let url = postgres.url("postgres", "postgres");
    let version: u32 = try_sql(&url, "SHOW server_version_num").unwrap().parse().unwrap();
    for (list, count) in LISTS {
        let path = format!("{}/../../query/function/src/absent/{list}", env!("CARGO_MANIFEST_DIR"));
        let read = |extension| fs::read_to_string(format!("{path}.{extension}")).unwrap();
        let (built_in, listed) =
            (names(&try_sql(&url, &read("sql")).unwrap()), names(&read("txt")));
        for name in listed.difference(&built_in) {
            let is_later = version < LISTED_VERSION && ADDED_BY_MINOR_RELEASES.contains(&&**name);
            assert!(is_later, "{list}.txt has {name}, which PostgreSQL lacks");
        }
        let missing = Vec::from_iter(built_in.difference(&listed));
        assert!(missing.is_empty() || version > LISTED_VERSION, "{list}.txt lacks {missing:?}");
        assert_eq!(listed.len(), count, "the names in {list}.txt");
    }
}
