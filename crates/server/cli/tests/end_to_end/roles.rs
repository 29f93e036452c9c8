//! Roles that log in, and whatever else of roles, locales and encodings needs more than one session.

use std::io::Write;
use std::process::Stdio;

use crate::catalog::{assert_same, load, script};
use crate::harness::{Cluster, connect, sql, success, try_sql};
use crate::reference::{Postgres, program};

/// The URL with another `user:password`.
fn url_of(url: &str, credentials: &str) -> String {
    format!("postgres://{credentials}@{}", url.split_once('@').unwrap().1)
}

fn state<T>(outcome: Result<T, postgres::Error>) -> String {
    outcome.err().expect("it fails").code().expect("the server refused").code().to_owned()
}

const NOTES: &str = "CREATE ROLE ann LOGIN PASSWORD 'secret'; ALTER ROLE ann SET lock_timeout = '7s';
    CREATE TABLE note (id int PRIMARY KEY, author text); CREATE TABLE hidden (id int);
    INSERT INTO note VALUES (1, 'ann'), (2, 'bob'); GRANT SELECT ON note TO ann;
    ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING (author = current_user)";

#[test]
fn a_role_logs_in_to_its_own_database_and_no_other() {
    let cluster = Cluster::start();
    let other = cluster.create("other");
    sql(&other, "CREATE ROLE ann LOGIN PASSWORD 'another'");
    for owner in [cluster.create("whole"), cluster.create_split("split")] {
        sql(&owner, NOTES);
        let ann = url_of(&owner, "ann:secret");
        for node in 0..3 {
            let query = "SELECT session_user, current_setting('lock_timeout'), id FROM note";
            assert_eq!(sql(&cluster.url_at(&ann, node), query), "ann|7s|1");
        }
        for refused in [
            url_of(&owner, "ann:another"),
            url_of(&owner, "bob:secret"),
            url_of(&other, "ann:secret"),
        ] {
            assert_eq!(state(connect(&refused)), "28P01");
        }
        let name = sql(&owner, "SELECT current_user");
        for denied in [
            format!("SET ROLE {name}"),
            format!("SET SESSION AUTHORIZATION {name}"),
            format!("SELECT set_config('role', '{name}', false)"),
            "RESET ALL; RESET SESSION AUTHORIZATION; TABLE hidden".to_owned(),
            "COPY hidden TO STDOUT".to_owned(),
            "CREATE ROLE bob".to_owned(),
        ] {
            assert_eq!(state(try_sql(&ann, &denied)), "42501", "{denied}");
        }
        for setting in ["role", "session_authorization", "rookery.login"] {
            let url = format!("{ann}?options=-c{setting}%3D{name}");
            assert!(try_sql(&url, "TABLE hidden").is_err(), "{setting}");
            assert!(
                try_sql(&ann, &format!("SET {setting} = ''; TABLE hidden")).is_err(),
                "{setting}"
            );
        }
        sql(&owner, "ALTER ROLE ann VALID UNTIL '2001-01-01'");
        assert_eq!(state(connect(&ann)), "28P01");
        sql(&owner, "ALTER ROLE ann VALID UNTIL 'infinity' NOLOGIN");
        assert!(state(connect(&ann)).starts_with("28"));
    }
}

#[test]
fn a_session_loses_what_is_taken_from_its_role() {
    let cluster = Cluster::start();
    for owner in [cluster.create("whole"), cluster.create_split("split")] {
        sql(&owner, NOTES);
        let mut watched = connect(&owner).unwrap();
        assert_eq!(watched.query("SELECT id FROM note", &[]).unwrap().len(), 2);
        watched.batch_execute("BEGIN; SELECT id AS private_name FROM hidden").unwrap();
        let mut ann = connect(&url_of(&owner, "ann:secret")).unwrap();
        for view in ["pg_stat_activity", "pg_stat_statements"] {
            let query = format!("SELECT 1 FROM {view} WHERE query LIKE $1");
            assert!(ann.query(&query, &[&"%private_name%"]).unwrap().is_empty(), "{view}");
        }
        watched.batch_execute("COMMIT").unwrap();
        ann.batch_execute("DISCARD ALL").unwrap();
        let read = ann.prepare("SELECT id FROM note").unwrap();
        assert_eq!(ann.query(&read, &[]).unwrap().len(), 1);
        let copy = ann.copy_out("COPY note TO STDOUT").unwrap();
        assert_eq!(std::io::read_to_string(copy).unwrap(), "1\tann\n");
        sql(&owner, "ALTER POLICY own ON note USING (false)");
        assert_eq!(ann.query(&read, &[]).unwrap().len(), 0);
        sql(&owner, "REVOKE SELECT ON note FROM ann");
        assert_eq!(state(ann.query(&read, &[])), "42501");
        sql(&owner, "DROP ROLE ann; CREATE ROLE ann; GRANT SELECT ON note TO ann");
        assert!(ann.query(&read, &[]).is_err());
    }
}

#[test]
fn grants_policies_collations_and_domains_move_in_and_out() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let carry = |from: &str, to: &str| {
        let file = cluster.dir.path().join("dump.sql");
        success(program("pg_dump").args(["--no-owner", from, "--file"]).arg(&file));
        load(to, &file);
    };
    let schema = |url: &str| {
        let dump = success(program("pg_dump").args(["--schema-only", url]));
        dump.lines().filter(|line| !line.contains("restrict ")).collect::<Vec<_>>().join("\n")
    };
    let (origin, expected) = (postgres.create("origin"), postgres.create("expected"));
    sql(&origin, "CREATE ROLE clerk ROLE tenant");
    load(&origin, &script("access.sql"));
    carry(&origin, &expected);
    for (name, tenant) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        let end = postgres.create(name);
        sql(&tenant, "CREATE ROLE clerk");
        carry(&origin, &tenant);
        carry(&tenant, &end);
        assert_same(&schema(&end), &schema(&expected));
        let probe = "SET ROLE clerk; SELECT name, shop.total() FROM shop.item ORDER BY name";
        [&tenant, &end].iter().for_each(|url| assert_eq!(sql(url, probe), sql(&origin, probe)));
    }
}

#[test]
fn a_database_with_a_locale_orders_by_it_with_an_index_and_without() {
    let cluster = Cluster::start();
    let url = cluster.run("db create swedish --size 1GB --tps 1000 --locale sv-SE");
    sql(
        &url,
        "CREATE TABLE word (id serial PRIMARY KEY, text text);
        INSERT INTO word (text) VALUES ('ö'), ('Z'), ('a'), ('B');
        INSERT INTO word (text) SELECT 'öö' || n FROM generate_series(1, 2000) n",
    );
    let first = "SELECT text FROM word ORDER BY text LIMIT 4";
    assert_eq!(sql(&url, first), "a\nB\nZ\nö");
    sql(&url, "CREATE INDEX ON word (text)");
    assert_eq!(sql(&url, first), "a\nB\nZ\nö");
    assert_eq!(sql(&url, "SELECT text FROM word WHERE text > 'a' AND text < 'c'"), "B");
    let plan = sql(&url, &format!("EXPLAIN {first}"));
    assert!(!plan.contains("Sort"), "{plan}");
}

#[test]
fn citext_is_refused_under_a_locale_that_folds_case_in_its_own_way() {
    let cluster = Cluster::start();
    let url = cluster.run("db create turkish --size 1GB --tps 1000 --locale tr-TR");
    assert_eq!(state(try_sql(&url, "CREATE EXTENSION citext")), "0A000");
    sql(&url, "ALTER DATABASE turkish SET rookery.locale = 'de'");
    sql(&url, "CREATE EXTENSION citext");
    assert_eq!(state(try_sql(&url, "ALTER DATABASE turkish SET rookery.locale = 'tr'")), "0A000");
}

#[test]
fn what_would_fold_letters_beyond_ascii_is_refused_under_the_locale_c() {
    let cluster = Cluster::start();
    let url = cluster.create("plain");
    sql(&url, "ALTER DATABASE plain SET rookery.locale = 'C'");
    sql(
        &url,
        "CREATE TABLE t (body text); CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT to_tsquery(''É'')'; RETURN 1; END$$",
    );
    for statement in [
        "CREATE EXTENSION citext",
        "CREATE EXTENSION pg_trgm",
        "SELECT to_tsvector('simple', 'École')",
        "SELECT 'École' @@ 'école'::text",
        "SELECT ts_headline('École', 'a'::tsquery)",
        "SELECT f()",
        "ALTER TABLE t ADD words tsvector",
        "CREATE INDEX ON t USING gin (to_tsvector('simple', body))",
        "CREATE VIEW v AS SELECT websearch_to_tsquery('École')",
    ] {
        assert_eq!(state(try_sql(&url, statement)), "0A000", "{statement}");
    }
    let url = cluster.create("other");
    sql(&url, "CREATE EXTENSION pg_trgm");
    assert_eq!(state(try_sql(&url, "ALTER DATABASE other SET rookery.locale = 'C'")), "0A000");
}

#[test]
fn jsonb_is_ordered_by_the_locale_and_a_check_finds_words_by_it() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let creation = "CREATE DATABASE shop LOCALE_PROVIDER icu ICU_LOCALE 'en' TEMPLATE template0";
    try_sql(&postgres.url("postgres", "postgres"), creation).unwrap();
    let (url, reference) = (cluster.create("shop"), postgres.url("postgres", "shop"));
    sql(&url, "CREATE DOMAIN surname AS text CHECK (VALUE = initcap(VALUE))");
    sql(&url, "ALTER DATABASE shop SET rookery.locale = 'en'");
    assert_eq!(sql(&url, "SELECT 'O''neil'::surname || initcap(' o''neil')"), "O'neil O'neil");
    assert_eq!(state(try_sql(&url, "SELECT 'O''Neil'::surname")), "23514");
    for statement in [
        r#"CREATE TABLE t (j jsonb); CREATE INDEX ON t (j);
           INSERT INTO t VALUES ('"B"'), ('"a"'), ('["B"]'), ('["a"]'), ('{"B": 1}'), ('{"a": 2}'), ('{"a": "Z"}'), ('1'), ('[]')"#,
        "TABLE t ORDER BY j",
        "SELECT j FROM t ORDER BY t DESC",
        r#"SELECT j FROM t WHERE j > '"a"' AND j <= ANY (ARRAY['["a"]'::jsonb]) ORDER BY j"#,
        "SELECT jsonb_agg(DISTINCT j) FROM t",
    ] {
        assert_eq!(sql(&url, statement), sql(&reference, statement), "{statement}");
    }
}

#[test]
fn a_formula_gets_no_other_order_of_jsonb_from_a_function_that_does_not_name_the_type() {
    let cluster = Cluster::start();
    let url = cluster.run("db create shop --size 1GB --tps 1000 --locale en");
    sql(&url, "CREATE TYPE wrapped AS (j jsonb)");
    for (parameters, body, arguments) in [
        ("t text", "RETURN to_jsonb(t) < to_jsonb(text 'P')", "t"),
        ("a anyelement, b anyelement", "RETURN a < b", r#"j, '"P"'"#),
        ("w wrapped", r#"RETURN w.j < '"P"'"#, "ROW(j)::wrapped"),
        ("t text", r#"DECLARE w wrapped; BEGIN w.j = '"o"'; RETURN w.j < '"P"'; END"#, "t"),
    ] {
        let script = format!(
            r#"CREATE FUNCTION f({parameters}) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN {body}; END$$;
            CREATE TABLE t (t text, j jsonb, is_early bool GENERATED ALWAYS AS (f({arguments})) STORED)"#
        );
        sql(&url, &script);
        assert_eq!(state(try_sql(&url, r#"INSERT INTO t VALUES ('o', '"o"')"#)), "0A000", "{body}");
        sql(&url, "DROP TABLE t; DROP FUNCTION f");
    }
}

#[test]
fn a_column_ordered_by_bytes_stays_so_in_rows_and_functions_under_a_locale() {
    let cluster = Cluster::start();
    let url = cluster.run("db create german --size 1GB --tps 1000 --locale de");
    sql(&url, "CREATE TABLE t (code text COLLATE \"C\", word text); INSERT INTO t VALUES ('a', 'a'), ('Z', 'Z');
        CREATE FUNCTION early(x text) RETURNS bool LANGUAGE sql AS $$ SELECT x < 'B' $$");
    assert_eq!(sql(&url, "SELECT code FROM t ORDER BY (code, word)"), "Z\na");
    assert_eq!(sql(&url, "SELECT code FROM t ORDER BY (word, code)"), "a\nZ");
    assert_eq!(sql(&url, "SELECT code FROM t WHERE early(word) AND NOT early(code)"), "a");
}

#[test]
fn a_client_in_another_encoding_is_answered_as_by_postgres() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let urls = [cluster.create("shop"), postgres.create("shop")];
    for encoding in ["LATIN1", "WIN1252"] {
        let [ours, theirs] = urls.each_ref().map(|url| {
            let mut psql = program("psql");
            psql.args(["-XAq", url]).env("PGCLIENTENCODING", encoding);
            let mut psql = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
            let script = b"CREATE TEMP TABLE t (caf\xe9 text); INSERT INTO t VALUES ('\x80\xfc');
                COPY t FROM STDIN;\n\xe5\n\\.\nSELECT *, ascii(caf\xe9) FROM t ORDER BY 2;
                COPY t FROM STDIN (ENCODING 'UTF8');\n\xc3\xb6\n\\.\nCOPY (TABLE t ORDER BY 1) TO STDOUT (ENCODING 'UTF8');
                COPY (TABLE t ORDER BY 1) TO STDOUT;\nSELECT chr(1046);\n\\echo :SQLSTATE\nSELECT 1;\n";
            psql.stdin.take().unwrap().write_all(script).unwrap();
            psql.wait_with_output().unwrap().stdout.escape_ascii().to_string()
        });
        assert!(theirs.contains("22P05"), "{theirs}");
        assert_eq!(ours, theirs);
    }
}

#[test]
fn each_server_decrypts_what_the_other_encrypted() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (ours, theirs) = (cluster.create("shop"), postgres.create("shop"));
    [&ours, &theirs].iter().for_each(|url| _ = sql(url, "CREATE EXTENSION pgcrypto"));
    for (from, to) in [(&ours, &theirs), (&theirs, &ours)] {
        for options in ["", "cipher-algo=aes256"] {
            let sealed = sql(
                from,
                &format!("SELECT pgp_sym_encrypt(repeat('é', 20000), 'key', '{options}')"),
            );
            assert_eq!(
                sql(to, &format!("SELECT pgp_sym_decrypt('{sealed}', 'key') = repeat('é', 20000)")),
                "t"
            );
        }
    }
}

#[test]
fn a_restored_copy_keeps_locale_and_policies_but_no_roles_password() {
    let cluster = Cluster::start();
    let url = cluster.run("db create shop --size 1GB --tps 1000 --locale sv");
    sql(&url, &format!("CREATE ROLE clerk; {NOTES}"));
    load(&url, &script("access.sql"));
    cluster
        .run(&format!("fleet backups --to {}/backups --every never", cluster.dir.path().display()));
    cluster.run("db backup shop");
    let copy = cluster.run("db restore copy --from shop");
    let probe = "SET ROLE clerk; SELECT name, 'a' < 'B' FROM shop.item ORDER BY name";
    assert_eq!(sql(&copy, probe), "Äpfel|t\nbirne|t\nZaun|t");
    assert_eq!(state(connect(&url_of(&copy, "ann:secret"))), "28P01");
}
