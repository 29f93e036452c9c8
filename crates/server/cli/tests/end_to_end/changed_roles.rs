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
            ("REVOKE SELECT ON pay FROM other", true),
            ("CREATE TABLE later (); GRANT ALL ON pay TO clerk", true),
        ] {
            sql(&url, SCHEMA);
            let mut clerk = Wire::open(&as_clerk(&url));
            clerk.query("BEGIN; TABLE news");
            sql(&url, "UPDATE news SET n = 2");
            sql(&url, change);
            let heard = clerk.query("TABLE pay");
            assert_eq!(heard.contains("row 100"), still_reads, "{change}: {heard}");
        }
    }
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
