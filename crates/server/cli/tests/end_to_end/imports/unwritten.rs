//! What a source has beyond the text of its dump.

use super::follow_once;
use super::sources::{failure, is_read_only, start};
use crate::harness::{sql, try_sql};

#[test]
fn replica_identities_and_publications_come_as_they_were_before_the_import() {
    let (cluster, postgres, old, import) = start(
        "CREATE TABLE whole (id int PRIMARY KEY); ALTER TABLE whole REPLICA IDENTITY FULL; CREATE TABLE keyless (n int);
         CREATE TABLE codes (code int NOT NULL); CREATE UNIQUE INDEX code ON codes (code); ALTER TABLE codes REPLICA IDENTITY USING INDEX code;
         CREATE TABLE silent (id int PRIMARY KEY); ALTER TABLE silent REPLICA IDENTITY NOTHING;
         CREATE PUBLICATION \"Ware house\" FOR TABLE whole, codes WITH (publish = 'insert, update')",
    );
    sql(&postgres.url("postgres", "old"), "CREATE PUBLICATION everything FOR ALL TABLES");
    let query = "SELECT relname, relreplident FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' ORDER BY 1;
        SELECT pubname, tablename, pubdelete FROM pg_publication_tables JOIN pg_publication USING (pubname) ORDER BY 1, 2";
    let expected = sql(&old, query);
    follow_once(&cluster, &import);
    assert_eq!(sql(&cluster.run(&format!("{import} --finish")), query), expected);
}

#[test]
fn indexes_and_generated_columns_are_computed_under_the_sources_settings() {
    let (cluster, _postgres, old, import) = start("ALTER DATABASE old SET timezone = 'Asia/Tokyo'");
    sql(
        &old,
        "CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
         CREATE TABLE closing (at timestamptz PRIMARY KEY, day date GENERATED ALWAYS AS (day_of(at)) STORED);
         CREATE UNIQUE INDEX ON closing (day_of(at)); INSERT INTO closing VALUES ('2024-01-01 08:00');
         CREATE TABLE keyless AS SELECT now() AS at, 1 AS n; ALTER TABLE keyless REPLICA IDENTITY FULL",
    );
    follow_once(&cluster, &import);
    sql(&old, "INSERT INTO closing VALUES ('2024-01-03 08:00'); UPDATE keyless SET n = 2");
    let new = cluster.run(&format!("{import} --finish"));
    for day in [1, 3] {
        let twin = try_sql(&new, &format!("INSERT INTO closing VALUES ('2024-01-0{day} 12:00')"));
        assert_eq!(twin.unwrap_err().code().unwrap().code(), "23505");
    }
}

#[test]
fn what_would_answer_otherwise_or_never_run_is_listed_before_anything_is_copied() {
    let (cluster, postgres, _, import) = start(
        "CREATE SCHEMA tenant; CREATE TABLE p (id int PRIMARY KEY, written text); CREATE TABLE c (p int REFERENCES p);
         CREATE FUNCTION pinned() RETURNS bigint LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT count(*) FROM p';
         CREATE FUNCTION total() RETURNS numeric LANGUAGE sql AS $$ SELECT sum(to_number(written, '99')) FROM p $$;
         CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.written = xmlcomment(new.written); RETURN new; END $$;
         CREATE TRIGGER tidy BEFORE INSERT ON p FOR EACH ROW EXECUTE FUNCTION tidy()",
    );
    sql(&postgres.url("postgres", "old"), "ALTER TABLE tenant.c DISABLE TRIGGER ALL");
    let said = failure(&cluster, &import);
    for fault in
        ["pinned(): its search_path", "total(): ", "tidy() on tenant.p: ", "c_p_fkey of tenant.c: "]
    {
        assert!(said.contains(fault), "{fault}: {said}");
    }
}

#[test]
fn another_encoding_needs_consent_and_stays_that_of_the_clients() {
    let (cluster, postgres, ..) = start("SELECT");
    let create = "CREATE DATABASE latin OWNER tenant TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'";
    sql(&postgres.url("postgres", "postgres"), create);
    let import = format!("db import shop --from {}", postgres.url("tenant", "latin"));
    assert!(failure(&cluster, &import).contains("the encoding LATIN1: "));
    let output =
        cluster.command(&format!("{import} --without encoding --finish")).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("may not read pg_file_settings"));
    let new = String::from_utf8(output.stdout).unwrap();
    let stored = sql(new.trim(), "SELECT setconfig::text FROM pg_db_role_setting");
    assert!(stored.contains("client_encoding=LATIN1"), "{stored}");
}

#[test]
fn an_orphan_is_found_while_the_source_is_still_in_use() {
    let (cluster, postgres, old, import) =
        start("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p int REFERENCES p)");
    let load = "SET session_replication_role = replica; INSERT INTO c VALUES (9)";
    sql(&postgres.url("postgres", "old"), load);
    let said = failure(&cluster, &format!("{import} --finish"));
    assert!(said.contains("c_p_fkey") && !is_read_only(&old), "{said}");
    cluster.run(&format!("{import} --cancel"));
}

/// A dump leaves out an index that is not valid, though it may refuse twins. A build that fails late leaves such a one.
#[test]
fn a_difference_of_the_catalogs_is_refused_by_name_at_the_start_and_at_the_switch() {
    let (cluster, postgres, old, import) = start("CREATE TABLE t (a int, b int)");
    let build_halfway = |index: &str, name: &str| {
        let script = format!(
            "CREATE {index}; UPDATE pg_index SET indisvalid = false WHERE indexrelid = '{name}'::regclass"
        );
        sql(&postgres.url("postgres", "old"), &script)
    };
    build_halfway("INDEX harmless ON t (a)", "harmless");
    build_halfway("UNIQUE INDEX early ON t (a)", "early");
    let said = failure(&cluster, &format!("{import} --finish"));
    assert!(said.contains("index public.early: ") && said.contains(" 1 thing"), "{said}");

    let import = import + " --without early";
    follow_once(&cluster, &import);
    build_halfway("UNIQUE INDEX late ON t (b)", "late");
    let said = failure(&cluster, &format!("{import} --finish"));
    assert!(said.contains("--without late") && !is_read_only(&old), "{said}");
    cluster.run(&format!("{import} --without late --finish"));
}

/// Only PostgreSQL 18 has it. This one keeps the name where that would, and does not heed it.
#[test]
fn a_locale_with_full_case_mapping_needs_consent() {
    let (cluster, postgres, _, import) = start("SELECT");
    let rename = "UPDATE pg_database SET daticulocale = 'PG_UNICODE_FAST' WHERE datname = 'old'";
    sql(&postgres.url("postgres", "postgres"), rename);
    assert!(failure(&cluster, &import).contains("locale PG_UNICODE_FAST: "));
    cluster.run(&format!("{import} --locale C.UTF-8 --finish"));
}

#[test]
fn a_view_whose_types_are_described_more_loosely_here_is_imported() {
    let (cluster, _postgres, old, import) = start(
        "CREATE DOMAIN code AS text; CREATE TABLE t (a varchar(3), b code); INSERT INTO t VALUES ('a', 'b');
         CREATE VIEW v AS SELECT ARRAY[a] AS a, ARRAY[b] AS b, lag(b) OVER () FROM t; CREATE MATERIALIZED VIEW m AS TABLE v",
    );
    let query = "TABLE v; TABLE m";
    assert_eq!(sql(&cluster.run(&format!("{import} --finish")), query), sql(&old, query));
}
