//! `ALTER DATABASE ... SET` and `ALTER ROLE ... SET`, against PostgreSQL.

use crate::harness::{Cluster, eventually, sql, success, try_sql};
use crate::reference::{Postgres, program};
use crate::wire::Wire;

const ANN: &str = "CREATE ROLE ann LOGIN PASSWORD 'a-long-enough-word'";
const CHANGES: [&str; 19] = [
    "ALTER ROLE ann IN DATABASE shop SET lock_timeout = 4000",
    "ALTER ROLE ann SET lock_timeout = '3s'",
    "ALTER DATABASE shop SET lock_timeout = '2s'",
    "ALTER ROLE ALL SET lock_timeout = '1s'",
    "ALTER DATABASE shop SET timezone = 'asia/tokyo'; ALTER DATABASE shop SET app.vat = 19",
    "ALTER DATABASE shop SET search_path = 'A b', public; ALTER DATABASE shop SET datestyle = 'ISO, DMY'",
    "ALTER ROLE CURRENT_USER SET TIME ZONE 'Europe/Oslo'; ALTER DATABASE shop SET timezone = 'Asia/Seoul'",
    "ALTER ROLE ann IN DATABASE shop RESET lock_timeout",
    "ALTER ROLE ann SET lock_timeout TO DEFAULT",
    "BEGIN; ALTER DATABASE shop RESET ALL; ROLLBACK",
    "BEGIN; SAVEPOINT s; ALTER DATABASE shop SET app.vat = 7; ROLLBACK TO s; COMMIT",
    "SET search_path = x, \"Y\"; ALTER ROLE ALL IN DATABASE shop SET search_path FROM CURRENT",
    "DO $$BEGIN EXECUTE format('ALTER DATABASE %I RESET lock_timeout', current_database()); END$$",
    "ALTER DATABASE shop SET lock_timeout = 'soon'",
    "ALTER DATABASE shop SET no_such = 1",
    "ALTER DATABASE other SET lock_timeout = 1",
    "SET ROLE ann; ALTER DATABASE shop SET lock_timeout = 1",
    "SET ROLE ann; ALTER ROLE ALL SET lock_timeout = 1",
    "ALTER DATABASE shop RESET ALL; ALTER ROLE CURRENT_USER RESET ALL",
];
const SHOWN: &str = "SELECT current_setting('lock_timeout'), current_setting('TimeZone'), current_setting('search_path'),
    current_setting('app.vat', true), '01/02/2026'::date::text";
const LISTED: &str = "SELECT setdatabase <> 0, setrole = 0, setrole = 'ann'::regrole, setconfig FROM pg_db_role_setting ORDER BY 1, 2, 3;
    SELECT rolconfig FROM pg_roles WHERE rolname = 'ann'";

fn as_ann(url: &str) -> String {
    format!("postgres://ann:a-long-enough-word@{}", url.rsplit_once('@').unwrap().1)
}

fn with_options(url: &str, options: &str) -> String {
    format!("{url}{}options={options}", if url.contains('?') { '&' } else { '?' })
}

fn seen_after(change: &str, url: &str) -> Vec<String> {
    let state = try_sql(url, change).err().map(|it| it.code().unwrap().code().to_owned());
    let mut seen = vec![state.unwrap_or_default(), sql(url, LISTED)];
    for url in [url, &as_ann(url)] {
        seen.push(sql(url, &format!("SHOW lock_timeout; {SHOWN}")));
        seen.push(sql(url, &format!("SET lock_timeout = 9; RESET lock_timeout; {SHOWN}")));
        let asking = with_options(url, "-clock_timeout%3D5s%20-cDateStyle%3DISO");
        seen.push(sql(&asking, &format!("SET TimeZone = 'Iran'; RESET ALL; {SHOWN}")));
    }
    seen
}

#[test]
fn stored_settings_override_each_other_as_in_postgresql() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start_with(&["--timezone=UTC"]));
    postgres.create("shop");
    let urls = [cluster.create_split("shop"), postgres.url("postgres", "shop")];
    urls.iter().for_each(|url| drop(sql(url, ANN)));
    for change in CHANGES {
        let [ours, theirs] = urls.each_ref().map(|url| seen_after(change, url));
        assert_eq!(ours, theirs, "{change}");
    }
}

#[test]
fn every_kind_of_reset_returns_to_what_the_session_began_with() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start_with(&["--timezone=UTC"]));
    postgres.create("shop");
    let urls = [cluster.create("shop"), postgres.url("postgres", "shop")];
    let setup = format!(
        "{ANN}; {}; {}; CREATE ROLE clerk ROLE ann; ALTER ROLE ann SET role = clerk;
         CREATE FUNCTION reset() RETURNS text LANGUAGE plpgsql AS
             'BEGIN RESET timezone; SET LOCAL datestyle TO DEFAULT; RESET search_path; RETURN to_timestamp(0); END'",
        CHANGES[4], CHANGES[5]
    );
    urls.iter().for_each(|url| drop(sql(url, &setup)));
    for reset in [
        "SET timezone = 'Iran'; SELECT reset(), current_setting('search_path')",
        "SET app.vat = 7; SELECT set_config('app.vat', NULL, true), set_config('app.asked', NULL, false)",
        "SET ROLE NONE; SELECT set_config('role', NULL, false), current_user",
        "SET ROLE NONE; SELECT set_config('session_authorization', NULL, false)",
        "SET ROLE NONE; SET SESSION AUTHORIZATION DEFAULT; RESET ALL; SELECT current_user",
    ] {
        let [ours, theirs] = urls.each_ref().map(|url| {
            sql(&with_options(&as_ann(url), "-capp.asked%3Dyes"), &format!("{reset}; {SHOWN}"))
        });
        assert_eq!(ours, theirs, "{reset}");
    }
}

#[test]
fn a_setting_holds_from_the_next_login_at_every_node() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let mut earlier = Wire::open(&url);
    assert!(earlier.query("SHOW TimeZone").contains("row UTC"));
    for (node, zone) in ["Asia/Tokyo", "Europe/Oslo", "Iran"].into_iter().enumerate() {
        let at_node = cluster.url_at(&url, node);
        sql(&url, &format!("ALTER DATABASE shop SET TimeZone = '{zone}'"));
        assert_eq!(sql(&at_node, "SHOW TimeZone"), zone);
    }
    assert!(earlier.query("DISCARD ALL").contains("DISCARD"));
    assert!(earlier.query("SHOW TimeZone").contains("row UTC"));
}

#[test]
fn no_setting_locks_the_owner_out() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let large = format!("ALTER DATABASE shop SET app.large = '{}'", "x".repeat(70_000));
    assert_eq!(try_sql(&url, &large).unwrap_err().code().unwrap().code(), "53400");
    sql(
        &url,
        "ALTER DATABASE shop SET role = nobody; ALTER DATABASE shop SET transaction_read_only = on;
         ALTER DATABASE shop SET default_transaction_read_only = on",
    );
    let reset = "ALTER DATABASE shop RESET ALL";
    assert_eq!(try_sql(&url, reset).unwrap_err().code().unwrap().code(), "25006");
    sql(&with_options(&url, "-cdefault_transaction_read_only%3Doff"), reset);
    sql(&url, "CREATE TABLE t ()");
}

#[test]
fn dumps_restores_and_rewinds_keep_the_settings() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, &format!("{ANN}; {}; {}", CHANGES[0], CHANGES[4]));
    let dump = success(program("pg_dump").args(["--create", &url]));
    let listed = success(program("psql").args(["-Atc", "\\drds", &url]));
    for (text, part) in [
        (&dump, "ALTER DATABASE shop SET \"TimeZone\" TO 'asia/tokyo';"),
        (&dump, "ALTER ROLE ann IN DATABASE shop SET lock_timeout TO '4000';"),
        (&listed, "ann|shop|lock_timeout=4000"),
    ] {
        assert!(text.contains(part), "{text}");
    }
    cluster.run(&format!("fleet backups --to {}/backups", cluster.dir.path().display()));
    cluster.run("db backup shop");
    assert_eq!(sql(&cluster.run("db restore copy --from shop"), "SHOW TimeZone"), "Asia/Tokyo");
    let moment = jiff::Timestamp::now();
    sql(&url, "SELECT pg_sleep(1.1); ALTER DATABASE shop RESET ALL");
    cluster.run(&format!("db rewind shop --to {moment}"));
    let zone = eventually("a login", || try_sql(&url, "SHOW TimeZone").ok());
    assert_eq!(zone, "Asia/Tokyo");
}

#[test]
fn the_default_style_of_dates_is_the_one_that_the_session_began_with() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "ALTER DATABASE shop SET DateStyle = 'ISO, DMY'");
    let shown = "SET DateStyle = 'YMD'; SET DateStyle = 'default'; SHOW DateStyle";
    assert_eq!(sql(&url, shown), "ISO, DMY");
}

/// The cluster chooses that name, and gives a restored copy another.
#[test]
fn a_schema_that_happens_to_have_the_owners_name_hides_no_table() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT 'public' AS place");
    sql(&url, "CREATE SCHEMA AUTHORIZATION CURRENT_USER");
    let owner = sql(&url, "SELECT current_user");
    sql(&url, &format!("CREATE TABLE {owner}.t AS SELECT 'customer' AS place"));
    assert_eq!(sql(&url, "TABLE t"), "public");
}
