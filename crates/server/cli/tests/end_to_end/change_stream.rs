//! PostgreSQL as a subscriber.

use crate::catalog::{assert_same, load, script};
use crate::harness::{Cluster, eventually, sql, try_sql};
use crate::reference::Postgres;

fn rows(url: &str) -> String {
    let tables = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p')
        AND NOT relispartition AND relname <> 'private' ORDER BY 1";
    let of = |table| {
        let query = format!("SELECT to_jsonb(t)::text COLLATE \"C\" FROM {table} t ORDER BY 1");
        format!("{table}\n{}\n", sql(url, &query))
    };
    sql(url, tables).lines().map(of).collect()
}

#[test]
fn a_subscriber_follows_every_way_of_writing() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    for (name, source, options) in [
        ("whole", cluster.create("whole"), "binary = false"),
        ("split", cluster.create_split("split"), "binary = true, streaming = on"),
    ] {
        postgres.create(name);
        let copy = postgres.url("postgres", name);
        for url in [&source, &copy] {
            load(url, &script("published.sql"));
        }
        sql(&copy, "TRUNCATE parent CASCADE; ALTER TABLE child ADD later int");
        sql(&copy, "DROP TABLE by_root; CREATE TABLE by_root (id int PRIMARY KEY, note text)");
        sql(
            &source,
            "CREATE PUBLICATION most FOR TABLE parent, child, keyless, by_index, by_leaf, kinds, pulse;
             CREATE PUBLICATION roots FOR TABLE by_root WITH (publish_via_partition_root)",
        );
        let subscribe = format!(
            "CREATE SUBSCRIPTION {name} CONNECTION '{source}' PUBLICATION most, roots WITH ({options})"
        );
        sql(&copy, &subscribe);
        let await_copy =
            |query, wanted: &str| eventually(query, || (sql(&copy, query) == wanted).then_some(()));
        await_copy("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel", "t");

        let changes = std::fs::read_to_string(script("published_changes.sql")).unwrap();
        for (beat, part) in changes.split("\n\n").enumerate() {
            let file = cluster.dir.path().join("part.sql");
            std::fs::write(&file, format!("{part}\nINSERT INTO pulse VALUES ({beat})")).unwrap();
            load(&source, &file);
            await_copy("SELECT max(beat) FROM pulse", &beat.to_string());
            let without_later = |url| rows(url).replace(", \"later\": null", "");
            assert_same(&without_later(&copy), &without_later(&source));
        }
        assert_eq!(sql(&copy, "TABLE private"), "");

        let in_use = try_sql(&source, &format!("SELECT pg_drop_replication_slot('{name}')"));
        assert_eq!(in_use.unwrap_err().code().unwrap().code(), "55006");
        sql(&copy, &format!("DROP SUBSCRIPTION {name}"));
        assert_eq!(sql(&source, "TABLE pg_replication_slots"), "");
    }
}

#[test]
fn only_a_role_with_replication_has_slots() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE ROLE clerk; CREATE ROLE feed REPLICATION");
    let create = |role| {
        let call = "SELECT slot_name FROM pg_create_logical_replication_slot('feed', 'pgoutput')";
        try_sql(&url, &format!("SET ROLE {role}; {call}"))
            .map_err(|it| it.code().unwrap().code().to_owned())
    };
    assert_eq!(create("clerk"), Err("42501".into()));
    assert_eq!(create("feed"), Ok("feed".into()));
    assert_eq!(create("feed"), Err("42710".into()));
}

#[test]
fn a_value_with_names_in_it_arrives_the_same_whatever_its_writers_settings() {
    let (cluster, postgres) = (Cluster::start_with("--nodes 1"), Postgres::start());
    postgres.create("shop");
    let (source, copy) = (cluster.create("shop"), postgres.url("postgres", "shop"));
    let schema = "CREATE SCHEMA sales; CREATE TABLE sales.orders (); CREATE TABLE orders ();
        CREATE TYPE stamp AS (source regclass, day date, share float8);
        CREATE TABLE audit (id int PRIMARY KEY, source regclass, stamp stamp)";
    sql(&copy, schema);
    sql(&source, &format!("{schema}; CREATE PUBLICATION audit FOR TABLE audit"));
    sql(
        &copy,
        &format!(
            "CREATE SUBSCRIPTION shop CONNECTION '{source}' PUBLICATION audit WITH (copy_data = false)"
        ),
    );
    sql(
        &source,
        "SET DateStyle = 'SQL, DMY'; SET extra_float_digits = -10; SET search_path = sales, public;
         INSERT INTO audit VALUES (1, NULL, ('public.orders', '2026-03-01', 1 / 3.0))",
    );
    let read = |url| sql(url, "SELECT audit::text FROM audit ORDER BY id");
    assert_eq!(
        eventually("a row", || Some(read(&copy)).filter(|it| !it.is_empty())),
        read(&source)
    );
    sql(&source, "SET search_path = sales, public; INSERT INTO audit VALUES (2, 'orders')");
    eventually("the next", || (read(&copy) == read(&source)).then_some(()));
}
