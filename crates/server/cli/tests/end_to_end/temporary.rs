//! What belongs to one session stays out of other sessions, and out of backups.

use crate::harness::{Cluster, connect, pinned_backup, sql, try_sql};

/// The backup in `tests/backups/dangling` was taken after these too.
const DEPENDENTS: &str = "CREATE TEMP TABLE staging (id serial, note text);
    CREATE TYPE pg_temp.mood AS ENUM ('sad', 'glad');
    CREATE TABLE copied (LIKE staging INCLUDING ALL);
    ALTER TABLE copied ALTER id DROP NOT NULL;
    CREATE TABLE typed (id int PRIMARY KEY, feeling mood UNIQUE, CHECK (id > 0 OR 'sad'::mood IS NULL));
    CREATE TABLE keyed (feeling mood PRIMARY KEY);
    CREATE VIEW feelings AS SELECT feeling FROM typed;
    INSERT INTO typed VALUES (1, 'sad');
    INSERT INTO keyed VALUES ('glad')";

fn assert_nothing_dangles(url: &str) {
    assert_eq!(sql(url, "INSERT INTO copied (note) VALUES ('x') RETURNING *"), "NULL|x");
    assert_eq!(sql(url, "INSERT INTO typed VALUES (-1); SELECT * FROM typed ORDER BY 1"), "-1\n1");
    assert_eq!(sql(url, "SELECT to_regclass('feelings')"), "NULL");
}

#[test]
fn a_backup_leaves_out_what_depends_on_temporary_objects() {
    let cluster = Cluster::start();
    let vault = tempfile::tempdir().unwrap();
    cluster.run(&format!("fleet backups --to {} --every never", vault.path().display()));
    for (name, url) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        let mut session = connect(&url).unwrap();
        session.batch_execute(DEPENDENTS).unwrap();
        let pair = "CREATE TABLE pair (n int, feeling mood, PRIMARY KEY (n, feeling));
            INSERT INTO pair SELECT generate_series(1, 2000), unnest FROM unnest(enum_range(NULL::mood))";
        session.batch_execute(pair).unwrap();
        cluster.run(&format!("db backup {name}"));
        let copy = cluster.run(&format!("db restore {name}-again --from {name}"));
        assert_nothing_dangles(&copy);
        assert_eq!(
            sql(&copy, "SELECT count(*), to_json(keyed)::text FROM keyed GROUP BY 2"),
            "1|{}"
        );
        assert_eq!(
            sql(&copy, "SELECT count(*), sum(n), min(t::text) FROM pair t"),
            "4000|4002000|(1)"
        );
        let left = "SELECT typname FROM pg_type WHERE typtype = 'e'
            UNION SELECT nspname FROM pg_namespace WHERE nspname LIKE 'pg\\_temp%'";
        assert_eq!(sql(&copy, left), "");
        assert_eq!(session.query("SELECT feeling::text FROM pair", &[]).unwrap().len(), 4000);
    }
}

/// To drop a key rewrites its table, with an index that cannot be built.
#[test]
fn a_backup_restores_though_a_temporary_type_cannot_be_dropped() {
    let cluster = Cluster::start();
    let vault = tempfile::tempdir().unwrap();
    cluster.run(&format!("fleet backups --to {} --every never", vault.path().display()));
    for (name, url) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        let _sessions = ["stuck", "free"].map(|table| {
            let mut session = connect(&url).unwrap();
            let statements = format!(
                "CREATE TEMP TABLE staging (); CREATE TYPE pg_temp.mood AS ENUM ('sad', 'glad');
            CREATE TABLE {table} (feeling mood PRIMARY KEY, n int);
            INSERT INTO {table} VALUES ('sad', 1), ('glad', 1)"
            );
            session.batch_execute(&statements).unwrap();
            session
        });
        // Its entries are too long once they end with a row's number instead of an enum.
        sql(&url, "CREATE INDEX wide ON stuck (repeat(n::text, 8185))");
        sql(&url, "CREATE SCHEMA restored_1");
        cluster.run(&format!("db backup {name}"));

        let copy = cluster.run(&format!("db restore {name}-again --from {name}"));
        assert_eq!(sql(&copy, "SELECT * FROM stuck ORDER BY feeling"), "sad|1\nglad|1");
        assert_eq!(sql(&copy, "TABLE free"), "1\n1");

        // Its clients take it for permanent, so the next backup must too.
        let schema =
            sql(&copy, "SELECT typnamespace::regnamespace FROM pg_type WHERE typtype = 'e'");
        sql(&copy, &format!("DROP INDEX wide; CREATE TABLE later (n int, feeling {schema}.mood)"));
        sql(&copy, "INSERT INTO later VALUES (2, 'glad')");
        cluster.run(&format!("db backup {name}-again"));
        let second = cluster.run(&format!("db restore {name}-later --from {name}-again"));
        assert_eq!(sql(&second, "TABLE later"), "2|glad");
        assert_eq!(sql(&second, "SELECT * FROM stuck ORDER BY feeling"), "sad|1\nglad|1");
        assert_eq!(schema, "restored_2");

        sql(&copy, &format!("DROP SCHEMA {schema} CASCADE"));
        assert_eq!(sql(&copy, "TABLE stuck"), "1\n1");
    }
}

#[test]
fn a_restore_leaves_out_what_dangles_in_a_backup_of_format_1() {
    let cluster = Cluster::start();
    let from = pinned_backup(&cluster, "dangling");
    let url = cluster.run(&format!("db restore shop --from {}", from.display()));
    assert_nothing_dangles(&url);
    assert_eq!(sql(&url, "TABLE keyed"), "glad");
    assert_eq!(sql(&url, "INSERT INTO kept.child VALUES (7) RETURNING id"), "7");
}

#[test]
fn a_session_cannot_use_the_temporary_relations_of_another() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let mut owner = connect(&url).unwrap();
    let create = "CREATE TEMP TABLE secret (id serial PRIMARY KEY); INSERT INTO secret VALUES (1);
        CREATE VIEW shown AS SELECT * FROM secret";
    owner.batch_execute(create).unwrap();
    let schema =
        sql(&url, "SELECT relnamespace::regnamespace FROM pg_class WHERE relname = 'secret'");
    for (statement, state) in [
        ("SELECT * FROM @.secret", "0A000"),
        ("SELECT * FROM @.shown", "0A000"),
        ("DELETE FROM @.secret", "0A000"),
        ("DELETE FROM @.shown", "0A000"),
        ("COPY @.secret TO STDOUT", "0A000"),
        ("TRUNCATE @.secret", "0A000"),
        ("ALTER TABLE IF EXISTS @.secret ADD note text", "0A000"),
        ("SELECT nextval('@.secret_id_seq')", "0A000"),
        ("CREATE TEMP TABLE child (id int REFERENCES @.secret)", "0A000"),
        ("CREATE TABLE @.intruder (id int)", "42P16"),
        ("SET search_path = @; SELECT * FROM secret", "42P01"),
        ("ALTER SCHEMA @ RENAME TO kept", "42501"),
    ] {
        let refusal = try_sql(&url, &statement.replace('@', &schema)).expect_err(statement);
        assert_eq!(refusal.code().unwrap().code(), state, "{statement}");
    }
    assert_eq!(owner.execute(&format!("DELETE FROM {schema}.shown"), &[]).unwrap(), 1);
}

#[test]
fn a_moment_has_the_rows_of_what_depended_on_a_temporary_function_when_it_was_backed_up() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.run(&format!("fleet backups --to {}", cluster.dir.path().join("backups").display()));
    let mut migration = connect(&cluster.create("shop")).unwrap();
    let begin = "CREATE TABLE t AS SELECT 'U' || n AS email FROM generate_series(1, 99) n;
        CREATE FUNCTION pg_temp.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
        ALTER TABLE t ADD login text GENERATED ALWAYS AS (pg_temp.tidy(email)) STORED;
        CREATE UNIQUE INDEX ON t (login);
        CREATE VIEW v AS SELECT pg_temp.tidy(email) AS email FROM t; CREATE MATERIALIZED VIEW m AS TABLE v";
    migration.batch_execute(begin).unwrap();
    let backup = cluster.run("db backup shop");
    let end = "ALTER TABLE t ALTER login DROP EXPRESSION; CREATE OR REPLACE VIEW v AS SELECT login AS email FROM t";
    migration.batch_execute(end).unwrap();
    let copy = cluster.run("db restore copy --from shop --at latest");
    assert_eq!(sql(&copy, "SELECT count(*) FROM m"), "99");
    assert!(try_sql(&copy, "INSERT INTO t VALUES ('x', 'u8')").is_err());
    let then = cluster.run(&format!("db restore then --from {backup}"));
    assert_eq!(sql(&then, "SELECT count(*), to_regclass('m') FROM t"), "99|NULL");
}
