//! What 0.3.0 may have left wrong in a table is found, and mended or reported. `tests/backups/README.md` says what the backup holds.

use std::sync::{Arc, Mutex};

use postgres::{Config, NoTls};

use crate::harness::{Cluster, eventually, pinned_backup, sql, try_sql};
use crate::held_entries::state;

/// Those that a statement on `table` gets.
fn warnings(url: &str, table: &str) -> String {
    let (all, mut config) = (Arc::new(Mutex::new(String::new())), url.parse::<Config>().unwrap());
    let heard = all.clone();
    config.notice_callback(move |notice| heard.lock().unwrap().push_str(notice.message()));
    _ = config.connect(NoTls).unwrap().batch_execute(&format!("select from {table} limit 1"));
    all.lock().unwrap().clone()
}

#[test]
fn the_flaws_of_an_earlier_releases_tables_are_mended_or_reported() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "raced");
    let url = &cluster.run(&format!("db restore raced --from {}", backup.display()));
    // One statement on a sound table starts it all.
    sql(url, "table shops");
    let invalid = "select conname from pg_constraint where not convalidated order by 1";
    eventually("the broken constraints", || (sql(url, invalid) == "billed\nsettled").then_some(()));
    for (query, answer) in [
        ("select shop from indexed where note = 'moved'", "11"),
        ("select count(*) from tally", "5009"),
        ("select distinct status::text, (address).city from people", "paid|Leeds"),
    ] {
        eventually(query, || (sql(url, query) == answer).then_some(()));
    }
    for (table, flaw) in [
        ("keyed", "may repeat a key of once"),
        ("checked", "break constraint settled, and that have nulls in column due"),
        ("rest", "belong in another partition"),
        ("lines", "break constraint billed"),
    ] {
        eventually(flaw, || warnings(url, table).ends_with(flaw).then_some(()));
    }
    let write = "insert into orders values (11, 'new')";
    assert_eq!(state(try_sql(url, write)).as_deref(), Some("23505"));

    for mending in [
        "delete from keyed where shop = 12",
        "delete from lines where bill = 0; alter table lines validate constraint billed",
        "update orders set note = shop, due = 'today', shop = shop",
        "alter table checked validate constraint settled",
        "reindex table orders",
        write,
    ] {
        sql(url, mending);
    }
    assert_eq!(sql(url, "select count(*) from orders where shop = 14 or note = 'new'"), "2");
    for table in ["orders", "lines", "people", "tally", "shops"] {
        assert_eq!(warnings(url, table), "", "{table}");
    }
}

/// One index does lack an entry. Its table is the largest, and so the last to be read.
#[test]
fn a_table_whose_functions_follow_a_setting_is_not_condemned() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "settled");
    let url = &cluster.run(&format!("db restore settled --from {}", backup.display()));
    let storage = "select string_agg(relfilenode::text, ' ' order by oid) from pg_class where relname ~ '_idx$'";
    let (before, found) =
        (sql(url, storage), "select count(*) from indexed where louder(note) = 'MOVED'");
    sql(url, "table visit");
    eventually("the missing entry", || (sql(url, found) == "1").then_some(()));
    sql(url, "update visit set id = id where false");
    assert_eq!((sql(url, storage), warnings(url, "visit")), (before, String::new()));
}

#[test]
fn results_that_have_been_corrected_are_trusted_in_no_index_column_or_check() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "stemmed");
    let url = &cluster.run(&format!("db restore stemmed --from {}", backup.display()));
    let finds_each = || {
        for found in [
            "note where to_tsvector('french', body) @@ to_tsquery('french', 'aigu')",
            "offer where JSON_EXISTS(doc, '$[*].double()') = true",
            "offer where 'Eve' like pattern",
        ] {
            assert_eq!(sql(url, &format!("select id from {found}")), "1", "{found}");
        }
    };
    finds_each();
    let stored = "select id from note where words @@ to_tsquery('french', 'aigu')";
    eventually("the generated column", || warnings(url, "note").contains("words").then_some(()));
    assert_eq!(sql(url, &format!("update note set words = default; {stored}")), "1");
    let invalid = "select conname from pg_constraint where not convalidated";
    eventually("the broken check", || (sql(url, invalid) == "unpriced").then_some(()));
    finds_each();
    let plan = "explain select id from note where to_tsvector('french', body) @@ 'aigu'";
    eventually("the index", || sql(url, plan).contains("note_to_tsvector_idx").then_some(()));
    finds_each();
}
