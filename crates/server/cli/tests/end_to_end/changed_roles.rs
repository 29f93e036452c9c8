//! What becomes of a role's open session when the role changes.

use crate::harness::{Cluster, sql};
use crate::wire::Wire;

fn as_clerk(url: &str) -> String {
    format!("postgres://clerk:a-long-enough-word@{}", url.rsplit_once('@').unwrap().1)
}

const SCHEMA: &str = "DROP TABLE IF EXISTS pay, news, later; DROP ROLE IF EXISTS clerk, staff, other;
    CREATE ROLE staff; CREATE ROLE other; CREATE ROLE clerk LOGIN PASSWORD 'a-long-enough-word' IN ROLE staff;
    CREATE TABLE pay AS SELECT 100 AS amount; CREATE TABLE news AS SELECT 1 AS n; GRANT SELECT ON pay, news TO staff, other";

#[test]
fn a_reader_on_an_older_snapshot_loses_what_is_revoked_and_nothing_else() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        for (change, still_reads) in [
            ("REVOKE staff FROM clerk", false),
            ("DROP ROLE clerk", false),
            ("ALTER ROLE clerk NOINHERIT", false),
            ("REVOKE SELECT ON pay FROM staff", false),
            ("ALTER TABLE pay ENABLE ROW LEVEL SECURITY", false),
            ("DROP TABLE pay", true),
            ("REVOKE SELECT ON pay FROM staff; DROP TABLE pay", false),
            ("REVOKE SELECT ON pay FROM staff; COMMIT; DROP TABLE pay; CREATE TABLE pay ()", false),
            ("REVOKE staff FROM clerk; GRANT SELECT ON news TO clerk; DROP TABLE pay", false),
            ("ALTER TABLE pay ENABLE ROW LEVEL SECURITY; DROP TABLE pay", false),
            ("REVOKE SELECT ON news FROM other; DROP TABLE pay", false),
            (
                "CREATE TEMP TABLE t (); GRANT ALL ON t TO other; REVOKE ALL ON t FROM other; DROP TABLE pay",
                true,
            ),
            ("CREATE POLICY own ON pay USING (false); DROP TABLE pay", true),
            (
                "GRANT UPDATE (amount) ON pay TO other; ALTER TABLE pay DROP amount; DROP TABLE pay",
                true,
            ),
            ("GRANT ALL ON pay TO other; ALTER TABLE pay RENAME TO later; DROP TABLE later", true),
            (
                "BEGIN; SAVEPOINT s; REVOKE SELECT ON pay FROM staff; ROLLBACK TO s; DROP TABLE pay; COMMIT",
                true,
            ),
            ("REVOKE SELECT ON pay FROM other", true),
            ("CREATE TABLE later (); GRANT ALL ON pay TO clerk", true),
        ] {
            sql(&url, SCHEMA);
            let mut clerk = Wire::open(&as_clerk(&url));
            clerk.query("BEGIN; TABLE news");
            sql(&url, "UPDATE news SET n = 2");
            sql(&url, change);
            // Its row is sent before it fails.
            let heard = clerk
                .query("TABLE pay UNION ALL SELECT length(repeat('x', 2000000000 + n)) FROM news");
            assert_eq!(heard.contains("row 100"), still_reads, "{change}: {heard}");
        }
    }
}

#[test]
fn a_reader_on_an_older_snapshot_ends_no_session_of_a_role_that_it_has_lost() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, &format!("{SCHEMA}; ALTER ROLE staff LOGIN PASSWORD 'a-long-enough-word'"));
    let mut staff = Wire::open(&as_clerk(&url).replace("clerk", "staff"));
    let mut clerk = Wire::open(&as_clerk(&url));
    clerk.query("BEGIN; TABLE news");
    sql(&url, "UPDATE news SET n = 2; REVOKE staff FROM clerk");
    let pid = sql(&url, "SELECT pid FROM pg_stat_activity WHERE usename = 'staff'");
    assert!(clerk.query(&format!("SELECT pg_terminate_backend({pid}, 5000)")).contains("40001"));
    assert!(staff.query("TABLE pay").contains("row 100"));
}

#[test]
fn a_session_keeps_its_role_when_another_takes_the_name() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE ROLE other");
    for way in [
        "SET ROLE clerk",
        "SET SESSION AUTHORIZATION clerk",
        "SELECT set_config('role', 'clerk', false)",
        "SET ROLE clerk; RESET ALL",
        "SET ROLE clerk; SET LOCAL ROLE other",
    ] {
        sql(&url, "DROP ROLE IF EXISTS clerk, former; CREATE ROLE clerk");
        let mut wire = Wire::open(&url);
        wire.query(way);
        sql(&url, "ALTER ROLE clerk RENAME TO former; CREATE ROLE clerk");
        assert!(wire.query("SELECT current_user").contains("row former"), "{way}");
        wire.query(way);
        assert!(wire.query("SELECT current_user").contains("row clerk"), "{way}");
    }
}

#[test]
fn a_session_is_listed_under_its_role_from_its_start() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    let _clerk = Wire::open_with(&as_clerk(&url), &["application_name", "till"]).unwrap();
    let listed = "SELECT application_name FROM pg_stat_activity WHERE usename = 'clerk'";
    assert_eq!(sql(&url, listed), "till");
}

const GUARDS: &str = "CREATE EXTENSION pgcrypto; GRANT CREATE ON SCHEMA public TO other; CREATE TABLE later AS TABLE pay; GRANT SELECT ON later TO other;
    CREATE VIEW shown AS TABLE later; ALTER VIEW shown OWNER TO other; GRANT SELECT ON shown TO staff;
    CREATE FUNCTION lent() RETURNS int SECURITY DEFINER STABLE LANGUAGE sql AS 'TABLE pay'; ALTER FUNCTION lent OWNER TO other;
    CREATE FUNCTION inmost() RETURNS bool STABLE RETURN true; CREATE FUNCTION allowed() RETURNS bool STABLE LANGUAGE sql AS 'SELECT inmost()';
    CREATE POLICY own ON pay USING (allowed()); ALTER TABLE pay ENABLE ROW LEVEL SECURITY";

#[test]
fn a_reader_on_an_older_snapshot_loses_what_its_views_functions_and_policies_do() {
    let cluster = Cluster::start();
    let cases = [
        ("DROP FUNCTION lent; REVOKE SELECT ON later FROM other", "TABLE shown", false),
        ("ALTER VIEW shown SET (security_invoker)", "TABLE shown", false),
        ("ALTER VIEW shown OWNER TO staff", "TABLE shown", false),
        ("REVOKE SELECT ON pay FROM other", "SELECT lent()", false),
        (
            "CREATE OR REPLACE FUNCTION allowed() RETURNS bool STABLE RETURN false",
            "TABLE pay",
            false,
        ),
        (
            "CREATE OR REPLACE FUNCTION inmost() RETURNS bool STABLE RETURN false",
            "TABLE pay",
            false,
        ),
        ("CREATE POLICY more ON pay AS RESTRICTIVE TO staff USING (false)", "TABLE pay", false),
        ("DROP POLICY own ON pay", "TABLE pay", false),
        ("REVOKE SELECT ON shown FROM staff; DROP VIEW shown", "TABLE shown", false),
        ("DROP POLICY own ON pay; DROP TABLE pay", "TABLE pay", false),
        (
            "DROP FUNCTION lent; ALTER ROLE clerk BYPASSRLS; ALTER ROLE staff BYPASSRLS; DROP POLICY own ON pay; DROP TABLE pay",
            "TABLE pay",
            false,
        ),
        ("DROP FUNCTION lent; DROP VIEW shown", "TABLE shown", true),
        ("DROP OWNED BY other; DROP ROLE other", "TABLE pay", false),
        ("REVOKE SELECT ON later FROM other; DROP VIEW shown", "TABLE shown", false),
        ("REVOKE SELECT ON pay FROM other; DROP FUNCTION lent", "SELECT lent()", false),
        (
            "REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC; DROP EXTENSION pgcrypto",
            "SELECT 84 + length(digest('a'::text, 'md5'))",
            false,
        ),
        ("DROP EXTENSION pgcrypto", "SELECT 84 + length(digest('a'::text, 'md5'))", true),
        (
            "DROP FUNCTION inmost; CREATE FUNCTION inmost() RETURNS bool RETURN false; DROP TABLE pay",
            "TABLE pay",
            false,
        ),
        (
            "DROP FUNCTION inmost; CREATE FUNCTION inmost() RETURNS bool RETURN false",
            "TABLE pay",
            false,
        ),
        (
            "CREATE OR REPLACE FUNCTION inmost() RETURNS bool RETURN false; DROP TABLE pay; DROP FUNCTION inmost",
            "TABLE pay",
            false,
        ),
        ("DROP SCHEMA public CASCADE", "TABLE pay", true),
        ("CREATE POLICY more ON pay AS RESTRICTIVE TO pg_monitor USING (false)", "TABLE pay", true),
        ("CREATE POLICY more ON pay AS RESTRICTIVE FOR DELETE USING (false)", "TABLE pay", true),
        (
            "CREATE POLICY more ON pay USING (false); COMMENT ON FUNCTION allowed IS 'all'",
            "TABLE pay",
            true,
        ),
    ];
    for (number, (change, query, still_reads)) in cases.into_iter().enumerate() {
        let url = cluster.create(&format!("shop{number}"));
        sql(&url, SCHEMA);
        sql(&url, GUARDS);
        let mut clerk = Wire::open(&as_clerk(&url));
        clerk.query("BEGIN; TABLE news");
        sql(&url, "UPDATE news SET n = 2");
        sql(&url, change);
        let heard = clerk.query(query);
        assert_eq!(heard.contains("row 100"), still_reads, "{change}: {heard}");
    }
}

#[test]
fn no_drop_beside_a_revocation_fails_the_owners_reader_nor_does_that_of_a_temporary_table_fail_a_roles()
 {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    sql(&url, &format!("CREATE ROLE admin IN ROLE {}", sql(&url, "SELECT current_user")));
    let mut changer = Wire::open(&url);
    changer.query("CREATE TEMP TABLE scratch ()");
    let [mut clerk, mut owner, mut admin] = [&as_clerk(&url), &url, &url].map(|it| Wire::open(it));
    admin.query("SET ROLE admin");
    for reader in [&mut clerk, &mut owner, &mut admin] {
        reader.query("BEGIN; TABLE news");
    }
    changer.query("UPDATE news SET n = 2; REVOKE SELECT ON pay FROM other; DROP TABLE scratch");
    assert!(clerk.query("TABLE pay").contains("row 100"));
    changer.query("DROP TABLE pay");
    assert!(clerk.query("TABLE pay").contains("40001"));
    assert!([owner, admin].iter_mut().all(|it| it.query("TABLE pay").contains("row 100")));
}

#[test]
fn a_renamed_role_keeps_its_session_and_gets_the_schema_of_its_new_name() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    sql(&url, "GRANT other TO clerk; CREATE SCHEMA clerk; CREATE SCHEMA former; GRANT USAGE ON SCHEMA clerk, former TO PUBLIC;
        CREATE FUNCTION f() RETURNS int SET role other LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'");
    let mut sessions = [&as_clerk(&url), &url, &url].map(|url| Wire::open(url));
    sessions[1].query("SET ROLE clerk");
    sessions[2].query("SET SESSION AUTHORIZATION clerk");
    sql(&url, "ALTER ROLE clerk RENAME TO former; CREATE ROLE clerk");
    for session in &mut sessions {
        for first in ["SELECT 1", "BEGIN; SELECT f()", "SELECT 1", "COMMIT; SELECT 1"] {
            let heard = session.query(&format!("{first} || current_user || current_schema"));
            assert!(heard.contains("row 1formerformer"), "{first}: {heard}");
        }
    }
    assert!(sessions[2].query("SET ROLE clerk").contains("42501"));
}

#[test]
fn a_bound_portal_keeps_the_schema_of_the_role_that_bound_it() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    for role in ["ann", "bo"] {
        sql(
            &url,
            &format!(
                "CREATE ROLE {role}; CREATE SCHEMA {role}; CREATE TABLE {role}.t (n int);
            GRANT USAGE ON SCHEMA {role} TO PUBLIC; GRANT INSERT ON {role}.t TO PUBLIC"
            ),
        );
    }
    let mut wire = Wire::open(&url);
    wire.query("BEGIN; SET ROLE ann");
    wire.say(&["parse s INSERT INTO t VALUES (1)", "bind p s", "sync"]);
    wire.hear();
    wire.query("SET ROLE bo");
    wire.say(&["execute p", "sync"]);
    wire.hear();
    wire.query("COMMIT");
    assert_eq!(sql(&url, "TABLE ann.t"), "1");
}

#[test]
fn a_login_does_without_a_role_that_it_may_no_longer_become() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, &format!("{SCHEMA}; ALTER ROLE clerk SET role = staff"));
    assert_eq!(sql(&as_clerk(&url), "SELECT current_user"), "staff");
    sql(&url, "REVOKE staff FROM clerk");
    assert_eq!(sql(&as_clerk(&url), "SELECT current_user"), "clerk");
}

#[test]
fn a_reader_on_an_older_snapshot_loses_what_was_put_out_of_its_reach() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let schema = "CREATE SCHEMA s; CREATE SCHEMA vault; GRANT USAGE ON SCHEMA s TO staff;
        CREATE TABLE s.wages (amount int) PARTITION BY LIST (amount); CREATE TABLE s.board PARTITION OF s.wages DEFAULT PARTITION BY LIST (amount);
        CREATE TABLE s.chair PARTITION OF s.board DEFAULT; INSERT INTO s.wages VALUES (100);
        CREATE VIEW s.inmost AS TABLE s.wages; CREATE VIEW s.shown AS TABLE s.inmost; GRANT SELECT ON s.wages, s.shown TO staff;
        CREATE FUNCTION s.report() RETURNS SETOF int SECURITY DEFINER STABLE LANGUAGE sql AS 'TABLE s.wages'";
    let narrow =
        |view| format!("CREATE OR REPLACE VIEW s.{view} AS SELECT * FROM s.wages WHERE false");
    for (change, query, still_reads) in [
        (&*narrow("shown"), "TABLE s.shown", false),
        (&narrow("inmost"), "TABLE s.shown", false),
        (&(narrow("shown") + "; DROP VIEW s.shown"), "TABLE s.shown", false),
        (
            "CREATE OR REPLACE FUNCTION s.report() RETURNS SETOF int SECURITY DEFINER STABLE LANGUAGE sql AS 'SELECT 0'",
            "SELECT s.report()",
            false,
        ),
        ("ALTER TABLE s.wages SET SCHEMA vault", "TABLE s.wages", false),
        (
            "ALTER TABLE s.wages SET SCHEMA vault; DROP TABLE vault.wages CASCADE",
            "TABLE s.wages",
            false,
        ),
        ("ALTER TABLE s.board DETACH PARTITION s.chair", "TABLE s.wages", false),
        (
            "ALTER TABLE s.board DETACH PARTITION s.chair; DROP TABLE s.chair",
            "TABLE s.wages",
            false,
        ),
        ("DROP TABLE s.chair", "TABLE s.wages", true),
        ("ALTER TABLE s.wages SET SCHEMA public", "TABLE s.wages", true),
    ] {
        sql(&url, "DROP SCHEMA IF EXISTS s, vault CASCADE; DROP TABLE IF EXISTS wages");
        sql(&url, &format!("{SCHEMA}; {schema}"));
        let mut clerk = Wire::open(&as_clerk(&url));
        clerk.query("BEGIN; TABLE news");
        sql(&url, "UPDATE news SET n = 2");
        sql(&url, change);
        let heard = clerk.query(query);
        assert!(heard.contains(if still_reads { "row 100" } else { "40001" }), "{change}: {heard}");
    }
}

#[test]
fn a_role_keeps_off_what_only_the_owner_gives() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, &format!("{SCHEMA}; ALTER ROLE clerk CREATEROLE; ALTER ROLE other REPLICATION"));
    sql(&url, "ALTER ROLE clerk SET app.shop = '1'; ALTER ROLE clerk SET lock_timeout = '9s'");
    let mut clerk = Wire::open(&as_clerk(&url));
    for refused in [
        "ALTER ROLE other PASSWORD 'taken'",
        "ALTER ROLE other LOGIN",
        "ALTER ROLE clerk SET app.shop = '2'",
        "ALTER ROLE clerk IN DATABASE shop SET app.shop = '2'",
        "ALTER ROLE clerk RESET app.shop",
        "ALTER ROLE staff SET app.shop = '2'",
    ] {
        assert!(clerk.query(refused).contains("42501"), "{refused}");
    }
    let by_way_of_it =
        "GRANT other TO clerk; SET LOCAL ROLE other; ALTER ROLE other PASSWORD 'taken'";
    assert!(clerk.query(by_way_of_it).contains("42501"));
    clerk.query("ALTER ROLE clerk RESET ALL");
    assert_eq!(sql(&url, "SELECT setconfig::text FROM pg_db_role_setting"), "{app.shop=1}");

    let mut owner = Wire::open(&url);
    for unsupported in [
        "REVOKE ALL ON SCHEMA information_schema FROM PUBLIC",
        "REVOKE SELECT ON ALL TABLES IN SCHEMA pg_catalog FROM PUBLIC",
        "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public, pg_catalog FROM clerk, PUBLIC",
    ] {
        assert!(owner.query(unsupported).contains("0A000"), "{unsupported}");
    }
    sql(&url, "GRANT SELECT ON ALL TABLES IN SCHEMA pg_catalog TO clerk");
}

#[test]
fn a_reader_whose_leader_has_moved_loses_what_is_revoked_whatever_its_partition_has_counted() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.create_split("shop");
    sql(
        &url,
        "CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO pay SELECT generate_series(0, 99);
         CREATE ROLE clerk LOGIN PASSWORD 'a-long-enough-word'; GRANT SELECT ON pay TO clerk",
    );
    let mut readers = Vec::from_iter((0..8).map(|_| Wire::open(&as_clerk(&url))));
    for (key, reader) in readers.iter_mut().enumerate() {
        reader.query("BEGIN READ ONLY");
        assert!(reader.query(&format!("SELECT FROM pay WHERE id = {key}")).ends_with("ready T"));
    }
    for it in cluster.show("shop")["partitions"].as_array().unwrap() {
        let to = (it["leader"].as_u64().unwrap() + 1) % 3;
        cluster.run(&format!("db move shop --partition {} --to {to} --wait", it["id"]));
    }
    sql(&url, "REVOKE SELECT ON pay FROM clerk");
    readers.iter_mut().for_each(|it| assert!(!it.query("TABLE pay").contains("row ")));
}

#[test]
fn a_role_sees_no_state_or_time_of_anothers_session() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    let _owner = Wire::open(&url);
    let seen = "SELECT DISTINCT usename = 'clerk', num_nonnulls(state, backend_start, state_change)
        FROM pg_stat_activity ORDER BY 1";
    assert_eq!(sql(&as_clerk(&url), seen), "f|0\nt|3");
}

#[test]
fn a_roles_password_opens_no_copy_in_another_cluster_though_its_owner_has_the_same_name() {
    let [cluster, staging] = [(); 2].map(|()| Cluster::start_with("--nodes 1"));
    cluster.run(&format!("fleet backups --to {}", cluster.dir.path().join("backups").display()));
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    let copy = staging.run(&format!("db restore copy --from {}", cluster.run("db backup shop")));
    assert_eq!(sql(&copy, "SELECT current_user"), sql(&url, "SELECT current_user"));
    assert!(Wire::open_with(&as_clerk(&url), &[]).is_ok());
    assert_eq!(Wire::open_with(&as_clerk(&copy), &[]).err().as_deref(), Some("FATAL 28P01"));
}
