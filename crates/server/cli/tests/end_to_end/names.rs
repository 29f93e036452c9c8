//! Looking a name up is a read, whether it finds something or not, and whether the statement succeeds.

use crate::harness::{Cluster, connect, sql};

const SCHEMA: &str = "
    CREATE SCHEMA first; CREATE SCHEMA attic; CREATE TABLE log (id int);
    CREATE TABLE item (id int PRIMARY KEY); CREATE VIEW items AS SELECT id FROM item;
    CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE attic.box (mood mood); CREATE SEQUENCE numbers";
const PATH: &str = "SET search_path = absent, first, public";

/// Each statement with its SQLSTATE, and a change after which it would go otherwise.
const STORIES: &[(&str, &str, &str)] = &[
    ("SELECT FROM item", "", "CREATE TABLE first.item (id int)"),
    ("SELECT FROM item", "", "CREATE SCHEMA absent"),
    (
        "SELECT FROM items",
        "",
        "ALTER TABLE attic.box RENAME TO items; ALTER TABLE attic.items SET SCHEMA first",
    ),
    ("DELETE FROM item", "", "CREATE VIEW first.item AS SELECT 1"),
    ("SELECT FROM attic.box", "", "ALTER SCHEMA attic RENAME TO cellar"),
    ("SELECT NULL::mood", "", "CREATE TYPE first.mood AS ENUM ()"),
    ("SELECT nextval('numbers')", "", "CREATE SEQUENCE first.numbers"),
    ("SELECT 'item_pkey'::regclass::oid", "", "CREATE TABLE first.item_pkey ()"),
    ("LOCK item IN ACCESS SHARE MODE", "", "CREATE TABLE first.item ()"),
    ("ANALYZE item", "", "DROP TABLE item CASCADE"),
    ("GRANT ALL ON item TO public", "", "DROP TABLE item CASCADE"),
    ("COMMENT ON TABLE item IS 'ours'", "", "CREATE TABLE first.item ()"),
    ("CREATE TABLE new (id int)", "", "CREATE SCHEMA absent"),
    ("SET CONSTRAINTS item_pkey IMMEDIATE", "", "DROP TABLE item CASCADE"),
    ("SELECT FROM new", "42P01", "CREATE TABLE new ()"),
    ("INSERT INTO cellar.box VALUES (NULL)", "42P01", "ALTER SCHEMA attic RENAME TO cellar"),
    ("SELECT price FROM item", "42703", "ALTER TABLE item ADD price int"),
    ("SELECT NULL::colour", "42704", "CREATE TYPE colour AS ENUM ()"),
    ("INSERT INTO attic.box VALUES ('wild')", "22P02", "ALTER TYPE mood ADD VALUE 'wild'"),
    ("SELECT 'new'::regclass", "42P01", "CREATE SEQUENCE new"),
    ("SELECT 'cellar'::regnamespace", "3F000", "CREATE SCHEMA cellar"),
    ("SELECT 'abs(colour)'::text::regprocedure", "42704", "CREATE TYPE colour AS ENUM ()"),
    ("LOCK new", "42P01", "CREATE TABLE new ()"),
    ("DROP INDEX new", "42704", "CREATE INDEX new ON item (id)"),
    ("CREATE TABLE public.log ()", "42P07", "ALTER TABLE log RENAME TO old"),
    ("ALTER TABLE item DROP price", "42703", "ALTER TABLE item ADD price int"),
    ("DROP TABLE item", "2BP01", "DROP VIEW items"),
    ("SELECT FROM pg_class WHERE relname = 'new'", "", "CREATE TABLE attic.new ()"),
    ("SELECT FROM pg_class WHERE relname = 'new'", "", "ALTER INDEX item_pkey RENAME TO new"),
    ("SELECT FROM pg_class WHERE relname = 'item_pkey'", "", "DROP TABLE item CASCADE"),
    ("SELECT oid FROM pg_class WHERE relname = 'log'", "", "DROP TABLE log; CREATE TABLE log ()"),
    (
        "SELECT relnamespace FROM pg_class WHERE relname = 'log'",
        "",
        "ALTER TABLE log SET SCHEMA attic",
    ),
    ("SELECT relnatts FROM pg_class WHERE relname = 'log'", "", "ALTER TABLE log ADD price int"),
    ("SELECT FROM pg_class WHERE relname = 'log' OR relname = 'new'", "", "CREATE TABLE new ()"),
    (
        "SELECT FROM pg_namespace WHERE nspname = 'cellar'",
        "",
        "ALTER SCHEMA attic RENAME TO cellar",
    ),
    (
        "SELECT FROM information_schema.columns WHERE table_name = 'new'",
        "",
        "CREATE TABLE attic.new (a int)",
    ),
    (
        "SELECT FROM information_schema.columns WHERE table_name IN ('log', 'box')",
        "",
        "ALTER TABLE log ADD price int",
    ),
    (
        "SELECT udt_name FROM information_schema.columns WHERE table_name = 'box'",
        "",
        "ALTER TYPE mood RENAME TO temper",
    ),
    (
        "SELECT view_definition FROM information_schema.views WHERE table_name = 'items'",
        "",
        "ALTER TABLE item RENAME TO thing",
    ),
    (
        "SELECT view_definition FROM information_schema.views WHERE table_name = 'items'",
        "",
        "CREATE TABLE first.item ()",
    ),
    (
        "SELECT FROM information_schema.table_privileges WHERE table_name = 'log'",
        "",
        "GRANT SELECT ON log TO public",
    ),
    (
        "SELECT relhastriggers FROM pg_class WHERE relname = 'item'",
        "",
        "CREATE TABLE new (item int REFERENCES item)",
    ),
    (
        "SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname = 'log'",
        "",
        "ALTER TABLE log ADD price int",
    ),
    ("SELECT FROM pg_namespace WHERE nspname = 'first'", "", "DROP SCHEMA first"),
];

fn state(outcome: Result<(), postgres::Error>) -> String {
    outcome.err().map_or(String::new(), |error| error.code().expect("a refusal").code().to_owned())
}

fn on_whole_and_split(test: impl Fn(&str)) {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        sql(&url, SCHEMA);
        test(&url);
    }
}

/// The looker has written, so it does not give way. It looks twice, the second time by a cached plan.
#[test]
fn what_a_statement_looked_up_stays_true_until_its_transaction_ends() {
    on_whole_and_split(|url| {
        let [mut looker, mut changer] = [(); 2].map(|()| connect(url).unwrap());
        looker.batch_execute(PATH).unwrap();
        changer.batch_execute("SET lock_timeout = '10ms'").unwrap();
        let mut unnoticed = Vec::new();
        for &(look, expected, change) in STORIES.iter().flat_map(|story| [story; 2]) {
            looker.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s").unwrap();
            assert_eq!(state(looker.batch_execute(look)), expected, "{look}");
            looker.batch_execute("ROLLBACK TO s").unwrap();
            // Whoever reads the whole catalog, or its tables, holds up only the commit of a change.
            let is_late = expected == "2BP01"
                || look.starts_with("SET")
                || look.contains("FROM pg_")
                || look.contains("FROM information_schema")
                || look.ends_with("regprocedure");
            let end = if is_late { "COMMIT" } else { "" };
            if state(changer.batch_execute(&format!("BEGIN; {change}; {end}"))) != "55P03" {
                unnoticed.push((look, change));
            }
            for client in [&mut changer, &mut looker] {
                client.batch_execute("ROLLBACK").unwrap();
            }
        }
        assert_eq!(unnoticed, []);
    });
}

#[test]
fn a_description_is_a_lookup_too() {
    on_whole_and_split(|url| {
        let [mut looker, mut changer] = [(); 2].map(|()| connect(url).unwrap());
        changer.batch_execute("SET lock_timeout = '10ms'").unwrap();
        looker.batch_execute("BEGIN; SAVEPOINT s").unwrap();
        looker.prepare("SELECT FROM new").unwrap_err();
        looker.batch_execute("ROLLBACK TO s; SELECT pg_advisory_xact_lock(1)").unwrap();
        looker.prepare("SELECT * FROM item").unwrap();
        for change in ["CREATE TABLE new ()", "ALTER TABLE item ADD more int"] {
            assert_eq!(state(changer.batch_execute(change)), "55P03", "{change}");
        }
        changer.batch_execute("CREATE TABLE first.unrelated ()").unwrap();
    });
}

#[test]
fn a_reader_that_gave_way_to_a_new_name_does_not_see_it_and_cannot_then_write() {
    on_whole_and_split(|url| {
        let mut reader = connect(url).unwrap();
        reader.batch_execute(&format!("{PATH}; BEGIN; SELECT FROM item")).unwrap();
        sql(url, "CREATE TABLE first.item (id int); INSERT INTO first.item VALUES (1)");
        assert!(reader.query("SELECT FROM item", &[]).unwrap().is_empty());
        assert_eq!(state(reader.batch_execute("INSERT INTO log VALUES (1); COMMIT")), "40001");
    });
}

/// As a migration tool does, which holds its lock and keeps its history on one connection.
#[test]
fn asking_the_catalog_for_one_name_holds_up_no_change_of_others() {
    const EXISTS: &str = "
        SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
                       WHERE n.nspname = $1::varchar AND c.relname = $2::varchar AND relkind = 'r')";
    on_whole_and_split(|url| {
        let [mut asker, mut changer] = [(); 2].map(|()| connect(url).unwrap());
        asker.batch_execute("BEGIN; INSERT INTO log VALUES (1)").unwrap();
        let mut exists =
            |name: &str| asker.query_one(EXISTS, &[&"public", &name]).unwrap().get::<_, bool>(0);
        assert_eq!([exists("item"), exists("box"), exists("new")], [true, false, false]);
        let change = "CREATE SCHEMA cellar; CREATE TABLE later (); ALTER TABLE item ADD price int";
        changer.batch_execute(&format!("SET lock_timeout = '5s'; {change}")).unwrap();
        assert_eq!([exists("later"), exists("new")], [true, false]);
        asker.batch_execute("COMMIT").unwrap();
    });
}

/// As dbt's threads do, each of which makes a table and then asks for its columns.
#[test]
fn describing_one_table_holds_up_no_change_of_others() {
    const QUESTIONS: [&str; 4] = [
        "SELECT count(*) FROM pg_class c JOIN pg_am m ON m.oid = relam WHERE relname = '#'",
        "SELECT count(*) FROM information_schema.columns WHERE table_name = '#'",
        "SELECT count(*) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname = '#' AND attnum > 0",
        "SELECT count(*) + 1 FROM pg_class c JOIN pg_index ON indrelid = c.oid WHERE relname IN ('#', 'log')",
    ];
    on_whole_and_split(|url| {
        let mut models = ["one", "two"].map(|name| (name, connect(url).unwrap()));
        for (name, client) in &mut models {
            let create =
                format!("BEGIN; SET lock_timeout = '5s'; CREATE TABLE {name} AS SELECT 1 AS n");
            client.batch_execute(&create).unwrap();
            for question in QUESTIONS {
                let count = client.query_one(&question.replace('#', name), &[]).unwrap();
                assert_eq!(count.get::<_, i64>(0), 1, "{question}");
            }
        }
        sql(
            url,
            "SET lock_timeout = '5s'; CREATE TEMP TABLE scratch (); ALTER TABLE item ADD price int",
        );
        models.iter_mut().for_each(|(_, client)| client.batch_execute("COMMIT").unwrap());
    });
}
