//! PostgreSQL's own tools, unmodified, reading the catalog.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Cluster, connect, sql, success};
use crate::reference::{Postgres, program};

pub fn script(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/psql").join(name)
}

fn psql(url: &str, file: &Path) -> Command {
    let mut command = program("psql");
    command.args(["--no-psqlrc", "--quiet", "--no-align", url, "--file"]).arg(file);
    command
}

pub fn load(url: &str, file: &Path) {
    success(psql(url, file).arg("--set=ON_ERROR_STOP=1"));
}

/// What psql says of a database, errors included, with its owner's name taken out.
fn description(url: &str) -> String {
    let (mut said, writer) = std::io::pipe().unwrap();
    let mut command = psql(url, &script("describe.sql"));
    let mut child = command.stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap();
    drop(command);
    let mut text = String::new();
    said.read_to_string(&mut text).unwrap();
    assert!(child.wait().unwrap().success(), "{text}");
    text.replace(&format!("|{}", sql(url, "SELECT current_user")), "|owner")
}

pub fn assert_same(ours: &str, theirs: &str) {
    ours.lines().zip(theirs.lines()).for_each(|(ours, theirs)| assert_eq!(ours, theirs));
    assert_eq!(ours, theirs);
}

#[test]
fn psql_describes_a_schema_as_it_does_on_postgresql() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let [ours, split, theirs] =
        [cluster.create("shop"), cluster.create_split("split"), postgres.create("shop")].map(
            |url| {
                load(&url, &script("schema.sql"));
                description(&url)
            },
        );
    assert_same(&split, &theirs);
    assert!(theirs.contains("Referenced by:"));
    assert_same(&ours, &theirs);

    let url = cluster.create("other");
    let listed = success(program("psql").args(["--no-psqlrc", "-At", "--list", &url]));
    assert!(listed.starts_with("other|") && listed.lines().count() == 1, "{listed}");
}

#[test]
fn a_dump_restores_what_postgresqls_own_would() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let dump = |url: String, name: &str| {
        load(&url, &script("schema.sql"));
        sql(&url, "INSERT INTO customer (email) VALUES ('ann@example.com'), ('bo@example.com')");
        sql(&url, "INSERT INTO purchase (line, customer_id, price) VALUES (1, 2, 9.5)");
        let file = cluster.dir.path().join(name);
        success(program("pg_dump").args(["--no-owner", &url, "--file"]).arg(&file));
        file
    };
    let restore = |url: String, file: &Path| {
        load(&url, file);
        let rows = "SELECT email, tags, total, spent FROM customer, purchase, spending ORDER BY 1";
        let drawn = "SELECT nextval('customer_id_seq'), nextval('purchase_id_seq')";
        [description(&url), sql(&url, rows), sql(&url, drawn)].join("\n")
    };
    let ours = dump(cluster.create("source"), "ours.sql");
    let theirs = dump(postgres.create("source"), "theirs.sql");
    let expected = restore(postgres.create("reference"), &theirs);
    assert!(expected.ends_with("bo@example.com|{}|-8.50|9.50\n3|11"));
    assert_same(&restore(postgres.create("moved_out"), &ours), &expected);
    assert_same(&restore(cluster.create("moved_in"), &theirs), &expected);
    assert_same(&restore(cluster.create("copied"), &ours), &expected);
}

/// Each looks for the other's table, and makes its own if that is missing. No order of the two
/// makes both.
#[test]
fn reading_the_catalog_is_serializable_with_changing_it() {
    let cluster = Cluster::start();
    let looks = [
        "SELECT FROM pg_class WHERE relname = 'NAME'",
        "SELECT FROM information_schema.columns WHERE table_name = 'NAME'",
        "SELECT WHERE to_regclass('NAME') IS NOT NULL",
    ];
    for (number, look) in looks.iter().enumerate() {
        let url = cluster.create(&format!("race{number}"));
        let mut clients = [("left_t", "right_t"), ("right_t", "left_t")].map(|(own, other)| {
            let mut client = connect(&url).unwrap();
            client.batch_execute("BEGIN").unwrap();
            assert!(client.query(&look.replace("NAME", other), &[]).unwrap().is_empty());
            (client, format!("CREATE TABLE {own} (id int); COMMIT"))
        });
        let outcomes = std::thread::scope(|scope| {
            let racers =
                clients.each_mut().map(|(client, text)| scope.spawn(|| client.batch_execute(text)));
            racers.map(|racer| racer.join().unwrap())
        });
        let states = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()?.code());
        let states: Vec<_> = states.map(|state| state.code()).collect();
        assert_eq!(states, ["40001"], "{look}");
        assert_eq!(sql(&url, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"), "1");
    }
}

#[test]
fn what_a_statement_was_let_off_for_stays_true_until_its_transaction_ends() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE old (id int); CREATE INDEX by_id ON old (id); CREATE SCHEMA attic");
    sql(&url, "CREATE TYPE mood AS ENUM ('calm')");
    let stories = [
        ("CREATE TABLE IF NOT EXISTS old (id int)", "DROP TABLE old"),
        ("CREATE INDEX IF NOT EXISTS by_id ON old (id)", "DROP INDEX by_id"),
        ("CREATE SCHEMA IF NOT EXISTS attic", "DROP SCHEMA attic"),
        ("ALTER TABLE old ADD IF NOT EXISTS id int", "ALTER TABLE old DROP id"),
        ("ALTER TYPE mood ADD VALUE IF NOT EXISTS 'calm'", "DROP TYPE mood"),
        ("ALTER TABLE IF EXISTS new ADD more int", "ALTER TABLE old RENAME TO new"),
        ("DROP TABLE IF EXISTS new", "CREATE TABLE new (id int)"),
        ("DROP SCHEMA IF EXISTS cellar", "CREATE SCHEMA cellar"),
    ];
    let [mut idler, mut changer] = [(); 2].map(|()| connect(&url).unwrap());
    changer.batch_execute("SET lock_timeout = '20ms'").unwrap();
    for (nothing, change) in stories {
        idler.batch_execute(&format!("BEGIN; {nothing}")).unwrap();
        let refusal = changer.batch_execute(change).expect_err(nothing);
        assert_eq!(refusal.code().map(|state| state.code()), Some("55P03"), "{nothing}");
        idler.batch_execute("COMMIT").unwrap();
    }
}

/// The reader misses the change, so it comes first; the change misses its row, so it comes last.
#[test]
fn a_reader_that_gave_way_to_a_change_of_the_schema_cannot_then_write() {
    let cluster = Cluster::start();
    let stories = [
        ("SELECT FROM pg_class WHERE relname = 'new'", "CREATE TABLE new (id int)"),
        ("SELECT to_regclass('new')", "ALTER TABLE old RENAME TO new"),
        ("SELECT * FROM old", "ALTER TABLE old ADD more int"),
    ];
    for (number, (look, change)) in stories.iter().enumerate() {
        let url = cluster.create(&format!("story{number}"));
        sql(&url, "CREATE TABLE old (id int); CREATE TABLE log (id int)");
        let mut reader = connect(&url).unwrap();
        reader.batch_execute(&format!("BEGIN; {look}")).unwrap();
        assert_eq!(sql(&url, &format!("{change}; SELECT count(*) FROM log")), "0");
        let refusal = reader.batch_execute("INSERT INTO log VALUES (1); COMMIT").expect_err(look);
        assert_eq!(refusal.code().unwrap().code(), "40001");
    }
}

/// Format 5 must be in force at every node by the time that the cluster serves.
#[test]
fn a_new_cluster_keeps_a_columns_options_at_once() {
    let cluster = Cluster::start();
    let url = cluster.create("app");
    sql(&url, "CREATE TABLE t (n int); ALTER TABLE t ALTER n SET (n_distinct = 5)");
    let options = "SELECT attoptions FROM pg_attribute WHERE attrelid = 't'::regclass";
    assert_eq!(sql(&url, options), "{n_distinct=5}");
}

#[test]
fn every_system_table_can_be_read_and_has_the_columns_that_it_declares() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    load(&url, &script("schema.sql"));
    let mut client = connect(&url).unwrap();
    let declared = "SELECT c.oid::regclass::text, array_agg(atttypid ORDER BY attnum)
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE c.oid < 16384 AND has_table_privilege(c.oid, 'SELECT') GROUP BY 1";
    for row in client.query(declared, &[]).unwrap() {
        let name: String = row.get(0);
        let query = client.prepare(&format!("TABLE {name}")).expect(&name);
        let types = Vec::from_iter(query.columns().iter().map(|it| it.type_().oid()));
        assert_eq!(types, row.get::<_, Vec<u32>>(1), "{name}");
        client.execute(&query, &[]).expect(&name);
    }
}
