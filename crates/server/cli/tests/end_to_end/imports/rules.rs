//! The settings and the privileges of a source.

use super::sources::{failure, is_read_only, start};
use super::{LEFT_BEHIND, follow_once};
use crate::harness::{eventually, sql, try_sql};

const SETTINGS: &str = "SELECT '2026-01-01 23:30+00'::timestamptz::text, '01/02/2026'::date::text, interval '1 day'::text,
    current_setting('app.vat', true), current_setting('statement_timeout'), current_schemas(false),
    to_tsvector('running dogs'), current_setting('default_transaction_read_only')";

#[test]
fn sessions_begin_with_the_settings_that_they_had_at_the_source_when_it_was_left() {
    let (cluster, postgres, old, import) = start(
        "CREATE SCHEMA tenant; CREATE SCHEMA \"A, b\"; CREATE TABLE tenant.t AS SELECT 1 AS n;
         ALTER DATABASE old SET search_path = '$user', 'A, b'; ALTER DATABASE old SET TimeZone = 'Iran';
         ALTER DATABASE old SET statement_timeout = '1h'; ALTER DATABASE old SET extra_float_digits = 0;
         ALTER ROLE tenant SET IntervalStyle = iso_8601; ALTER DATABASE old SET IntervalStyle = sql_standard",
    );
    let root = postgres.url("postgres", "old");
    sql(&root, "ALTER SYSTEM SET DateStyle = 'ISO, DMY'");
    sql(&root, "ALTER SYSTEM SET default_text_search_config = simple");
    sql(&root, "SELECT pg_reload_conf(); ALTER DATABASE old SET log_statement = 'none'");
    eventually("the reload", || (sql(&old, "SHOW DateStyle") == "ISO, DMY").then_some(()));
    // The source's locale is C, under which there is no text search.
    let import = import + " --locale C.UTF-8";
    follow_once(&cluster, &import);
    sql(
        &root,
        "ALTER DATABASE old SET TimeZone = 'Asia/Tokyo'; ALTER ROLE tenant IN DATABASE old SET app.vat = 19;
         ALTER DATABASE old RESET extra_float_digits",
    );
    let query = format!("{SETTINGS}; SHOW extra_float_digits; TABLE t");
    let expected = sql(&old, &query);
    let new = cluster.run(&format!("{import} --finish"));
    assert_eq!(sql(&new, &query), expected);
    sql(&new, "CREATE ROLE ann LOGIN PASSWORD 'a-long-enough-word'");
    let ann = format!("postgres://ann:a-long-enough-word@{}", new.rsplit_once('@').unwrap().1);
    assert_eq!(sql(&ann, "SHOW IntervalStyle; SHOW TimeZone"), "sql_standard\nAsia/Tokyo");
}

#[test]
fn a_role_may_do_what_everybody_could_at_the_source_and_no_more() {
    let (cluster, postgres, old, import) = start(
        "CREATE TABLE t AS SELECT 1 AS shown, 2 AS hidden; GRANT SELECT (shown) ON t TO PUBLIC;
         CREATE FUNCTION secret() RETURNS int SECURITY DEFINER RETURN 1; REVOKE ALL ON FUNCTION secret FROM PUBLIC;
         CREATE FUNCTION late() RETURNS int RETURN 1; CREATE FUNCTION freed() RETURNS int RETURN 1;
         REVOKE ALL ON FUNCTION freed FROM PUBLIC; CREATE TYPE mood AS ENUM (); REVOKE ALL ON TYPE mood FROM PUBLIC;
         CREATE SCHEMA open; GRANT USAGE ON SCHEMA open TO PUBLIC; REVOKE ALL ON SCHEMA public FROM PUBLIC;
         REVOKE ALL ON DATABASE old FROM PUBLIC; CREATE EXTENSION pgcrypto; GRANT SELECT ON t TO pg_monitor;
         ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
         ALTER DEFAULT PRIVILEGES IN SCHEMA open GRANT SELECT ON TABLES TO PUBLIC",
    );
    let root = postgres.url("postgres", "old");
    sql(&root, "REVOKE ALL ON FUNCTION digest(text, text), pgp_key_id FROM PUBLIC");
    follow_once(&cluster, &import);
    sql(&old, "REVOKE ALL ON FUNCTION late FROM PUBLIC; GRANT ALL ON FUNCTION freed TO PUBLIC");
    let new = cluster.run(&format!("{import} --finish"));
    let query = "BEGIN READ WRITE; CREATE FUNCTION next() RETURNS int RETURN 1; CREATE TABLE open.next ();
        SELECT f, has_function_privilege('public', f, 'EXECUTE')
            FROM unnest(ARRAY['secret()', 'late()', 'freed()', 'next()', 'digest(text, text)', 'digest(bytea, text)']) f;
        SELECT has_column_privilege('public', 't', 'shown', 'SELECT'), has_column_privilege('public', 't', 'hidden', 'SELECT'),
            has_type_privilege('public', 'mood', 'USAGE'), has_table_privilege('public', 'open.next', 'SELECT'),
            has_schema_privilege('public', 'open', 'USAGE'), has_schema_privilege('public', 'public', 'USAGE'),
            has_database_privilege('public', current_database(), 'CONNECT, TEMPORARY, CREATE')";
    assert_eq!(sql(&new, query), sql(&old, query));
}

#[test]
fn what_cannot_be_brought_is_refused_by_name_unless_it_is_given_up() {
    let (cluster, postgres, old, import) = start(
        "CREATE TABLE audit (n int); REVOKE DELETE ON audit FROM tenant; ALTER DATABASE old SET array_nulls = off;
         CREATE FUNCTION lent() RETURNS int SECURITY DEFINER RETURN 1; CREATE VIEW shown AS TABLE audit;
         ALTER TABLE audit ENABLE ROW LEVEL SECURITY; CREATE EXTENSION pgcrypto",
    );
    let root = postgres.url("postgres", "old");
    sql(
        &root,
        "CREATE ROLE lowly; GRANT SELECT ON audit TO lowly; ALTER FUNCTION lent OWNER TO lowly;
         ALTER VIEW shown OWNER TO lowly; REVOKE ALL ON FUNCTION pg_sleep FROM PUBLIC; REVOKE ALL ON LANGUAGE sql FROM PUBLIC;
         REVOKE ALL ON information_schema.tables FROM PUBLIC; ALTER ROLE lowly SET TimeZone = 'Iran';
         REVOKE ALL ON FUNCTION gen_salt(text) FROM PUBLIC",
    );
    let (said, names) = (
        failure(&cluster, &import),
        ["audit", "array_nulls", "lent", "shown", "pg_sleep", "sql", "tables", "gen_salt"],
    );
    let without = names.map(|name| format!(" --without {name}"));
    assert!(without.iter().all(|it| said.contains(it)) && said.contains(" 8 thing"), "{said}");
    assert_eq!((sql(&old, LEFT_BEHIND), cluster.run("db list --json")), ("0".into(), "[]".into()));

    let import = import + &without.concat();
    follow_once(&cluster, &import);
    sql(&old, "ALTER ROLE tenant SET transform_null_equals = on");
    assert!(failure(&cluster, &format!("{import} --finish")).contains("transform_null_equals"));
    assert!(!is_read_only(&old));
    sql(&old, "ALTER ROLE tenant RESET ALL");
    try_sql(&cluster.run(&format!("{import} --finish")), "INSERT INTO audit VALUES (1)").unwrap();
}

#[test]
fn a_source_that_was_read_only_by_itself_gives_a_database_that_is() {
    let (cluster, _postgres, _old, import) =
        start("ALTER DATABASE old SET default_transaction_read_only = on");
    assert!(is_read_only(&cluster.run(&format!("{import} --finish"))));
}
