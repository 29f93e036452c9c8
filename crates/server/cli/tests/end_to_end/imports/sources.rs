//! Schemas, settings and changes of a source that an import must carry over, or refuse, and never harm.

use std::process::Stdio;

use super::{LEFT_BEHIND, allow_replication, follow, follow_once, source};
use crate::harness::{Cluster, connect, eventually, open_write, sql, try_sql};
use crate::reference::Postgres;

const MEMBERS: &str = "CREATE TABLE t (org int NOT NULL, email text, folded text NOT NULL GENERATED ALWAYS AS (lower(email)) STORED, n int);
    INSERT INTO t (org, email) VALUES (1, 'Ann'), (1, 'Bob'), (1, 'Cy')";
const RENAME: &str =
    "UPDATE t SET email = 'Rob', n = 1 WHERE email = 'Bob'; DELETE FROM t WHERE email = 'Cy'";
/// Each schema has a table `t`, and comes with what happens to it during the import.
const FOLLOWED: [(&str, &str); 10] = [
    ("$MEMBERS", RENAME),
    ("$MEMBERS; ALTER TABLE t ADD PRIMARY KEY (org, email)", RENAME),
    ("$MEMBERS; ALTER TABLE t ADD PRIMARY KEY (org, folded)", RENAME),
    ("$MEMBERS; ALTER TABLE t ADD PRIMARY KEY (folded)", RENAME),
    (
        "$MEMBERS; CREATE UNIQUE INDEX u ON t (folded); ALTER TABLE t REPLICA IDENTITY USING INDEX u",
        RENAME,
    ),
    ("$MEMBERS; ALTER TABLE t ADD PRIMARY KEY (email), REPLICA IDENTITY NOTHING", RENAME),
    (
        "CREATE TYPE p AS (x int, y int); CREATE TABLE t (a p); INSERT INTO t VALUES ('(,)'), (NULL)",
        "DELETE FROM t WHERE a::text IS NULL",
    ),
    (
        "CREATE TABLE t (a bpchar); INSERT INTO t VALUES ('a'), ('a ')",
        "DELETE FROM t WHERE octet_length(a) = 2",
    ),
    (
        "CREATE TABLE t (id int PRIMARY KEY, during int4range, EXCLUDE USING gist (during WITH &&) DEFERRABLE)",
        "INSERT INTO t VALUES (1, '[1,2]'); COMMIT; TRUNCATE t; INSERT INTO t VALUES (2, '[1,2]')",
    ),
    (
        r"CREATE TABLE t (phone text, digits text GENERATED ALWAYS AS (regexp_replace(phone, '\D', '', 'g')) STORED);
          ALTER DATABASE $NAME SET standard_conforming_strings = off",
        "INSERT INTO t VALUES ('555-01')",
    ),
];
const ROWS: &str = "SELECT t::text FROM t ORDER BY 1";
const IDENTITY: &str = "SELECT relreplident FROM pg_class WHERE relname = 't'";
const KEYLESS: &str = "CREATE TABLE t (n int); INSERT INTO t VALUES (1)";

pub fn start(schema: &str) -> (Cluster, Postgres, String, String) {
    let (cluster, (postgres, old)) = (Cluster::start(), source());
    allow_replication(&postgres);
    sql(&old, schema);
    let import = format!("db import shop --from {old}");
    (cluster, postgres, old, import)
}

pub fn failure(cluster: &Cluster, words: &str) -> String {
    let output = cluster.command(words).output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

pub fn is_read_only(url: &str) -> bool {
    sql(url, "SHOW transaction_read_only") == "on"
}

#[test]
fn each_change_reaches_the_row_that_it_was_made_to() {
    let (cluster, postgres, ..) = start("");
    for (number, (schema, change)) in FOLLOWED.into_iter().enumerate() {
        let name = format!("case{number}");
        let old = postgres.create(&name);
        sql(&old, &schema.replace("$MEMBERS", MEMBERS).replace("$NAME", &name));
        let import = format!("db import {name} --from {old} --without standard_conforming_strings");
        let identity = sql(&old, IDENTITY);
        follow_once(&cluster, &import);
        sql(&old, change);
        let new = cluster.run(&format!("{import} --finish"));
        assert_eq!((sql(&new, ROWS), sql(&old, IDENTITY)), (sql(&old, ROWS), identity), "{schema}");
    }
}

#[test]
fn the_new_database_has_the_locale_of_its_source() {
    let (cluster, postgres, ..) = start("");
    let create =
        "CREATE DATABASE en OWNER tenant LOCALE_PROVIDER icu ICU_LOCALE 'en-US' TEMPLATE template0";
    sql(&postgres.url("postgres", "postgres"), create);
    let old = postgres.url("tenant", "en");
    sql(
        &old,
        "CREATE TABLE t (name text PRIMARY KEY); INSERT INTO t VALUES ('adam'), ('Bob'), ('cy')",
    );
    let new = cluster.run(&format!("db import shop --from {old} --finish"));
    assert_eq!(sql(&new, "TABLE t ORDER BY 1"), "adam\nBob\ncy");
}

#[test]
fn letters_have_the_case_that_they_had_at_the_source() {
    let (cluster, postgres, ..) = start("");
    for (name, locale) in [("ascii", "C"), ("posix", "POSIX"), ("unicode", "C.UTF-8")] {
        let create =
            format!("CREATE DATABASE {name} OWNER tenant LC_CTYPE '{locale}' TEMPLATE template0");
        sql(&postgres.url("postgres", "postgres"), &create);
        let old = postgres.url("tenant", name);
        sql(
            &old,
            "CREATE TABLE t (a text, b text GENERATED ALWAYS AS (lower(a)) STORED,
                 words tsvector GENERATED ALWAYS AS (to_tsvector('english', a)) STORED);
             CREATE INDEX ON t (upper(a)); INSERT INTO t VALUES ('Été added');
             CREATE FUNCTION folded(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)'",
        );
        let import = format!("db import {name} --from {old} --finish");
        let mut search = "words @@ plainto_tsquery('english', a)";
        if locale != "C.UTF-8" {
            assert!(failure(&cluster, &import).contains("lose their case in text search"));
            sql(&old, "ALTER TABLE t DROP words");
            search = "true";
        }
        let new = cluster.run(&import);
        let query = &format!(
            r"SELECT b, lower('É'), upper(a), initcap(a), folded(a), a ILIKE 'é%', a ~* '^é', a ~ '^\w',
            regexp_replace(a, '\W', '', 'g'), {search} FROM t WHERE upper(a) = upper('Été added')"
        );
        assert_eq!(sql(&new, query), sql(&old, query), "{locale}");
    }
}

#[test]
fn a_materialized_view_that_is_not_populated_stays_so() {
    let (cluster, _postgres, old, import) = start(
        "CREATE TABLE t AS SELECT 0 AS n;
         CREATE MATERIALIZED VIEW \"Fails\" AS SELECT 1 / n FROM t WITH NO DATA;
         CREATE MATERIALIZED VIEW late AS TABLE t WITH NO DATA;
         CREATE MATERIALIZED VIEW emptied AS TABLE t; CREATE VIEW plain AS TABLE emptied;
         CREATE MATERIALIZED VIEW upon AS TABLE plain; REFRESH MATERIALIZED VIEW emptied WITH NO DATA",
    );
    follow_once(&cluster, &import);
    sql(&old, "REFRESH MATERIALIZED VIEW late");
    let new = cluster.run(&format!("{import} --finish"));
    let query = "SELECT relname, relispopulated FROM pg_class WHERE relkind = 'm' ORDER BY 1; TABLE upon; TABLE late";
    assert_eq!(sql(&new, query), sql(&old, query));
}

#[test]
fn a_table_that_loses_its_key_takes_updates_again() {
    let (cluster, _postgres, old, import) = start(
        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE c (id int NOT NULL);
         CREATE UNIQUE INDEX u ON c (id); ALTER TABLE c REPLICA IDENTITY USING INDEX u",
    );
    let mut follower = follow(&cluster, &import);
    sql(&old, "INSERT INTO a VALUES (0); ALTER TABLE a DROP CONSTRAINT a_pkey");
    eventually("an update", || try_sql(&old, "UPDATE a SET id = 1").ok());
    follower.kill().and_then(|()| follower.wait()).unwrap();
    sql(&old, "ALTER TABLE b REPLICA IDENTITY NOTHING; DROP INDEX u");
    cluster.refuses(&import, "schema has changed");
    sql(&old, "UPDATE b SET id = 1; DELETE FROM c");
    sql(&old, "ALTER TABLE a ADD PRIMARY KEY (id); CREATE UNIQUE INDEX u ON c (id)");
    assert_eq!(sql(&cluster.run(&format!("{import} --finish")), "TABLE a"), "1");
    assert_eq!(sql(&old, LEFT_BEHIND), "0");
}

#[test]
fn functions_and_views_are_run_with_the_search_path_and_the_zone_of_the_source() {
    let (cluster, _postgres, old, import) = start(
        "CREATE FUNCTION g(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
         CREATE FUNCTION f(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN g($1); END';
         CREATE TABLE t (v text CHECK (f(v) <> ''), at timestamptz DEFAULT '2026-12-31 21:00-05');
         CREATE INDEX ON t (f(v)); CREATE MATERIALIZED VIEW daily AS SELECT at::date, at::text AS written, f(v) FROM t;
         INSERT INTO t VALUES ('A'); ALTER DATABASE old SET TimeZone = 'America/New_York'",
    );
    follow_once(&cluster, &import);
    sql(&old, "INSERT INTO t VALUES ('B')");
    let new = cluster.run(&format!("{import} --finish"));
    let expected = sql(&old, "SELECT at::date, at::text, f(v) FROM t ORDER BY 3");
    assert_eq!(sql(&new, "TABLE daily ORDER BY 3"), expected);
}

#[test]
fn views_are_filled_under_the_sources_own_settings_and_after_those_that_their_functions_read() {
    let (cluster, postgres, old, import) = start(
        "CREATE MATERIALIZED VIEW z AS SELECT to_tsvector('The running dogs'), current_setting('app.' || 'vat', true),
             current_setting('shop.fee', true) AS fee;
         CREATE FUNCTION f() RETURNS text LANGUAGE sql AS 'SELECT z::text FROM public.z';
         CREATE MATERIALIZED VIEW a AS SELECT f()",
    );
    sql(
        &postgres.url("postgres", "old"),
        "ALTER DATABASE old SET default_text_search_config = 'simple'; ALTER DATABASE old SET app.vat = 19",
    );
    sql(&old, "SET shop.fee = 3; REFRESH MATERIALIZED VIEW z; REFRESH MATERIALIZED VIEW a");
    let import =
        import + "?options=-cshop.fee%3D3%20-cstandard_conforming_strings%3Don --locale C.UTF-8";
    assert_eq!(sql(&cluster.run(&format!("{import} --finish")), "TABLE a"), sql(&old, "TABLE a"));
}

/// They are dumped in the worst order, and one never settles.
#[test]
fn views_are_filled_after_those_that_their_functions_read_though_these_catch_every_error() {
    let (cluster, _postgres, old, import) = start(
        "CREATE MATERIALIZED VIEW z AS SELECT 1 AS n;
         CREATE FUNCTION f(name text) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
             EXECUTE 'SELECT n + 1 FROM public.' || name INTO n; RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -9; END$$;
         CREATE MATERIALIZED VIEW c AS SELECT f('z') AS n;
         CREATE MATERIALIZED VIEW b AS SELECT f('c') AS n, '{}'::json AS v;
         CREATE MATERIALIZED VIEW a AS SELECT f('b') AS n;
         CREATE MATERIALIZED VIEW \"Empty one\" AS SELECT WHERE false;
         CREATE MATERIALIZED VIEW dice AS SELECT random()",
    );
    let (new, all) = (cluster.run(&format!("{import} --finish")), "SELECT * FROM a, b, c, z");
    assert_eq!(sql(&new, all), sql(&old, all));
}

#[test]
fn a_function_that_gets_past_an_unfilled_view_is_found_however_it_is_reached() {
    let forgiving = |name: &str, view: &str| {
        format!(
            "CREATE FUNCTION {name}() RETURNS int LANGUAGE plpgsql AS
             'BEGIN RETURN (SELECT n FROM public.{view}); EXCEPTION WHEN OTHERS THEN RETURN -1; END';"
        )
    };
    let stamped = |view: &str, read: &str| {
        forgiving(&format!("of_{read}"), read)
            + &format!(
                "CREATE MATERIALIZED VIEW {view} AS SELECT of_{read}() n, clock_timestamp();"
            )
    };
    let plain = |view: &str, read: &str| stamped(view, read).replace(", clock_timestamp()", "");
    let asking = "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN
        IF (SELECT relispopulated FROM pg_class WHERE relname = 'z') THEN RETURN (TABLE public.z); END IF;
        RETURN -1; END$$; CREATE MATERIALIZED VIEW a AS SELECT f() n";
    let grouped = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'x');
        CREATE VIEW v AS SELECT id, v, f() n FROM t GROUP BY id; CREATE MATERIALIZED VIEW a AS SELECT n FROM v";
    let dotted = forgiving("\"x.y\".f", "z") + "CREATE MATERIALIZED VIEW a AS SELECT \"x.y\".f() n";
    for schema in [
        asking.to_owned(),
        forgiving("f", "z") + grouped,
        format!("CREATE SCHEMA \"x.y\"; {dotted}"),
        [stamped("c", "z"), stamped("b", "c"), stamped("a", "b")].concat(),
        stamped("c", "z") + &stamped("b", "c") + &plain("a", "b"),
        plain("d", "z") + &stamped("c", "d") + &stamped("b", "c") + &stamped("a", "b"),
    ] {
        let (cluster, _postgres, _old, import) =
            start(&format!("CREATE MATERIALIZED VIEW z AS SELECT 5 n; {schema}"));
        let new = cluster.run(&format!("{import} --finish"));
        assert_eq!(sql(&new, "SELECT n FROM a"), "5", "{schema}");
    }
}

#[test]
fn views_that_never_settle_are_filled_once_or_if_one_calls_a_function_that_catches_every_error_thrice()
 {
    for (call, fills) in [("1", "1"), ("via()", "3")] {
        let idle = String::from_iter(
            (0..6).map(|it| format!("CREATE MATERIALIZED VIEW v{it} AS SELECT 1 AS brothers;")),
        );
        let (cluster, _postgres, _old, import) = start(&format!(
            "CREATE FUNCTION safe() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
             CREATE FUNCTION via() RETURNS int LANGUAGE sql AS 'SELECT public.safe()'; CREATE SEQUENCE s; {idle}
             CREATE MATERIALIZED VIEW stamp AS SELECT nextval('s') AS n, {call} AS other"
        ));
        assert_eq!(
            sql(&cluster.run(&format!("{import} --finish")), "SELECT n - 1 FROM stamp"),
            fills
        );
    }
}

/// The second is New York's.
#[test]
fn a_zone_that_is_only_a_file_of_the_source_fills_views_as_it_does_there() {
    let (cluster, _postgres, old, import) = start(
        "CREATE TABLE t AS SELECT timestamptz '2026-01-01 02:00Z' + n * interval '1 month' AS at FROM generate_series(0, 11) n;
         CREATE MATERIALIZED VIEW shown AS SELECT at::text FROM t",
    );
    for zone in ["localtime", "posixrules"] {
        sql(
            &old,
            &format!(
                "SET TRANSACTION READ WRITE; ALTER DATABASE old RESET ALL; ALTER DATABASE old SET TimeZone = '{zone}'"
            ),
        );
        let import = import.replacen(" --from", &format!("{zone} --from"), 1);
        let new = cluster.run(&format!("{import} --finish"));
        assert_eq!(
            sql(&new, "TABLE shown ORDER BY 1"),
            sql(&old, "SELECT at::text FROM t ORDER BY 1")
        );
    }
}

#[test]
fn no_quoted_text_is_taken_for_a_line_of_the_dump() {
    let text = "x\nALTER TABLE ONLY t REPLICA IDENTITY FULL;\n--\n-- Name: f\n--\n\nSET default_tablespace = 1;\n";
    let (cluster, _postgres, old, import) = start(&format!(
        "CREATE FUNCTION f() RETURNS text LANGUAGE sql AS $$SELECT '{text}'$$;
         CREATE VIEW v AS SELECT '{text}' AS a; COMMENT ON VIEW v IS '{text}'"
    ));
    let new = cluster.run(&format!("{import} --finish"));
    let query = "SELECT f(), a, obj_description('v'::regclass, 'pg_class') FROM v";
    assert_eq!(sql(&new, query), sql(&old, query));
}

#[test]
fn no_timeout_of_the_source_limits_an_import() {
    let (cluster, postgres, old, import) = start(KEYLESS);
    sql(
        &postgres.url("postgres", "old"),
        "CREATE FUNCTION pg_catalog.watch() RETURNS event_trigger LANGUAGE plpgsql AS
             $$BEGIN ASSERT current_setting('idle_session_timeout') = '0', 'a timeout is in force'; END$$;
         CREATE EVENT TRIGGER watch ON ddl_command_start EXECUTE FUNCTION pg_catalog.watch();
         ALTER EXTENSION plpgsql ADD EVENT TRIGGER watch; ALTER DATABASE old SET idle_session_timeout = '1h'",
    );
    assert_eq!(sql(&cluster.run(&format!("{import} --finish")), ROWS), sql(&old, ROWS));
}

#[test]
fn forced_row_security_is_carried_over_by_a_role_that_sees_all_rows() {
    let (cluster, postgres, old, import) = start(
        "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t); INSERT INTO t VALUES (1, 2), (2, 1);
         CREATE POLICY own ON t USING (id = 1); ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
    );
    assert!(failure(&cluster, &import).contains("BYPASSRLS"));
    assert_eq!(sql(&old, LEFT_BEHIND), "0");
    let new =
        cluster.run(&format!("db import shop --finish --from {}", postgres.url("postgres", "old")));
    let counts =
        "SELECT count(*) FROM t; ALTER TABLE t NO FORCE ROW LEVEL SECURITY; SELECT count(*) FROM t";
    assert_eq!(sql(&new, counts), "1\n2");
}

#[test]
fn no_client_is_sent_to_a_table_that_was_rewritten_meanwhile() {
    let (cluster, _postgres, old, import) = start(KEYLESS);
    for (change, reason) in [
        (&*format!("DROP TABLE t; {KEYLESS}"), "schema has changed"),
        ("ALTER TABLE t ALTER n TYPE int USING n * 100", "not as the source has them"),
        ("SELECT lo_create(0)", "large objects"),
    ] {
        follow_once(&cluster, &import);
        sql(&old, change);
        cluster.refuses(&format!("{import} --finish"), reason);
        assert!(!is_read_only(&old));
        cluster.run(&format!("{import} --cancel"));
        assert_eq!(sql(&old, LEFT_BEHIND), "0");
    }
}

#[test]
fn calling_an_import_off_stops_no_statement_at_the_source() {
    let (cluster, _postgres, old, import) = start(KEYLESS);
    let rehearsal = import.replace("shop", "trial");
    follow_once(&cluster, &rehearsal);
    follow_once(&cluster, &import);
    cluster.run(&format!("{rehearsal} --cancel"));
    let write = "SET statement_timeout = '30s'; UPDATE t SET n = n + 1";
    sql(&old, write);

    let reader = open_write(&old, "TABLE t");
    let mut cancel = cluster.command(&format!("{import} --cancel")).spawn().unwrap();
    eventually("the command to wait", || {
        (sql(&old, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "0").then_some(())
    });
    sql(&old, write);
    drop(reader);
    assert!(cancel.wait().unwrap().success());
    assert_eq!(sql(&old, LEFT_BEHIND), "0");
}

/// Switches over, and fails when it first writes to the source after that. Returns the new URL.
pub fn switch_and_fail(cluster: &Cluster, postgres: &Postgres, import: &str) -> String {
    let url = postgres.url("postgres", "old") + "?options=-cdefault_transaction_read_only%3Doff";
    sql(
        &url,
        "CREATE FUNCTION pg_catalog.fail() RETURNS event_trigger LANGUAGE plpgsql AS $$
             BEGIN ASSERT current_query() !~ '^SET.*is_finished.:true'; END $$;
         CREATE EVENT TRIGGER fail ON ddl_command_end EXECUTE FUNCTION fail();
         ALTER EXTENSION plpgsql ADD EVENT TRIGGER fail",
    );
    let said = failure(cluster, &format!("{import} --finish"));
    sql(&url, "ALTER EVENT TRIGGER fail DISABLE");
    said.split_once("can now use ").expect(&said).1.lines().next().unwrap().into()
}

#[test]
fn after_the_switch_no_command_drops_the_new_database_or_reopens_the_old() {
    let (cluster, postgres, old, import) = start(KEYLESS);
    let new = switch_and_fail(&cluster, &postgres, &import);
    sql(&new, "INSERT INTO t VALUES (2)");
    let cancel = format!("{import} --cancel");
    cluster.refuses(&cancel, "in use already");
    let stranger =
        cluster.command(&cancel).env("ROOKERY_TOKEN", "wrong").stderr(Stdio::null()).status();
    assert!(!stranger.unwrap().success());
    // As if the import had ended, and the source had then lost its last commits.
    sql(&new, "DROP SCHEMA rookery_import CASCADE");
    for option in ["", "--finish", "--cancel"] {
        cluster.refuses(&format!("{import} {option}"), "may be in use");
    }
    cluster.run("db password shop");
    cluster.refuses(&cancel, "cannot tell");
    cluster.run(&format!("{import} --detach"));
    assert_eq!((&*sql(&new, ROWS), &*sql(&old, LEFT_BEHIND)), ("(1)\n(2)", "0"));
    assert!(is_read_only(&old));
}

#[test]
fn a_write_at_the_source_after_the_switch_is_reported_by_every_finish() {
    let (cluster, postgres, old, import) = start(KEYLESS);
    let new = switch_and_fail(&cluster, &postgres, &import);
    try_sql(&new, "INSERT INTO t VALUES (2)").unwrap();
    let write =
        |it: &str| connect(&old).unwrap().batch_execute(&format!("BEGIN READ WRITE; {it}; COMMIT"));
    let unguarded = "ALTER TABLE t DISABLE TRIGGER USER";
    write(&format!("{unguarded}; INSERT INTO t VALUES (3)")).unwrap();
    for _ in 0..2 {
        assert!(failure(&cluster, &format!("{import} --finish")).contains("public.t differ"));
    }
    write(&format!("{unguarded}; DELETE FROM t WHERE n = 3")).unwrap();
    write("ALTER DATABASE old RESET default_transaction_read_only").unwrap();
    assert_eq!(cluster.run(&format!("{import} --finish")), new);
    assert!(is_read_only(&old));
}

#[test]
fn an_identity_is_taken_away_beside_a_publication_of_the_sources_own() {
    let (cluster, _postgres, old, import) =
        start(&format!("{KEYLESS}; CREATE PUBLICATION own FOR TABLE t"));
    follow_once(&cluster, &import);
    cluster.run(&format!("{import} --cancel"));
    assert_eq!(sql(&old, IDENTITY), "d");
}

#[test]
fn a_source_that_was_reopened_after_the_switch_is_closed_again() {
    let (cluster, postgres, old, import) = start(KEYLESS);
    switch_and_fail(&cluster, &postgres, &import);
    sql(&old, "BEGIN READ WRITE; ALTER DATABASE old RESET default_transaction_read_only; COMMIT");
    sql(&old, "INSERT INTO t VALUES (2)");
    let said = failure(&cluster, &format!("{import} --finish"));
    assert!(said.contains("public.t differ") && !said.contains("can now use"), "{said}");
    assert!(is_read_only(&old));
}

#[test]
fn a_switch_that_fails_on_a_late_fault_leaves_no_session_read_only() {
    let (cluster, postgres, old, import) = start(KEYLESS);
    follow_once(&cluster, &import);
    sql(&old, "SELECT lo_create(0)");
    // Holds the command up just after it has ended the source's sessions.
    let root = postgres.url("postgres", "old");
    sql(
        &root,
        "CREATE FUNCTION pg_catalog.await_pool() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
             WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7) LOOP
                 PERFORM pg_sleep(0.01);
             END LOOP;
             RETURN NULL;
         END $$;
         SET allow_system_table_mods = on; DROP VIEW pg_prepared_xacts;
         CREATE VIEW pg_catalog.pg_prepared_xacts AS SELECT gid, current_database() AS database FROM await_pool() gid WHERE gid <> '';
         GRANT SELECT ON pg_prepared_xacts TO PUBLIC",
    );
    let mut pooled = std::thread::scope(|scope| {
        scope.spawn(|| cluster.refuses(&format!("{import} --finish"), "large objects"));
        let is_held = "SELECT count(*) FROM pg_stat_activity WHERE query ~ '^SELECT gid'";
        let elsewhere = postgres.url("postgres", "postgres");
        eventually("the pause", || (sql(&elsewhere, is_held) == "1").then_some(()));
        let mut pooled = connect(&old).unwrap();
        _ = pooled.batch_execute("SELECT pg_advisory_lock(7)");
        pooled
    });
    assert!(pooled.batch_execute("SELECT").is_err(), "it would refuse writes for good");
    sql(&old, "INSERT INTO t VALUES (2)");
}

#[test]
fn identities_are_restored_whatever_else_the_source_has() {
    let (cluster, postgres, old, import) = start(&format!(
        "{MEMBERS}; CREATE UNIQUE INDEX u ON t (folded); ALTER TABLE t REPLICA IDENTITY USING INDEX u;
         CREATE TABLE early (n int); CREATE TABLE late (n int); CREATE PUBLICATION own FOR TABLE early"
    ));
    follow_once(&cluster, &import);
    sql(&old, "ALTER INDEX u RENAME TO v; ALTER PUBLICATION own ADD TABLE late");
    let root = postgres.url("postgres", "postgres");
    sql(&root, "ALTER DATABASE old SET synchronous_commit = local");
    sql(&root, "ALTER SYSTEM SET synchronous_standby_names = 'away'");
    sql(&root, "SELECT pg_reload_conf()");
    let mut cancel = cluster.command(&format!("{import} --cancel")).spawn().unwrap();
    eventually("the command to end", || cancel.try_wait().unwrap());
    assert!(cancel.wait().unwrap().success());
    let identities = "SELECT relreplident FROM pg_class WHERE relname IN ('early', 'late', 't') ORDER BY relname";
    assert_eq!(sql(&old, identities), "d\nf\ni");
}

#[test]
fn sessions_that_begin_once_the_source_is_read_only_are_left_alone() {
    let (cluster, postgres, _, import) = start(KEYLESS);
    // Another role's session whose start is hidden, and which is a new one at each look.
    sql(
        &postgres.url("postgres", "old"),
        "SET allow_system_table_mods = on; DROP VIEW pg_stat_activity;
         CREATE VIEW pg_catalog.pg_stat_activity AS SELECT (1e9 + random() * 1e9)::int AS pid, current_database() AS datname,
             1::oid AS usesysid, NULL::text AS backend_type, NULL::timestamptz AS backend_start;
         GRANT SELECT ON pg_stat_activity TO PUBLIC",
    );
    let mut finish = cluster.command(&format!("{import} --finish")).spawn().unwrap();
    eventually("the command to end", || finish.try_wait().unwrap());
    assert!(finish.wait().unwrap().success());
}
