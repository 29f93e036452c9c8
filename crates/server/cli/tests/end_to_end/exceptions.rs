//! What an EXCEPTION block catches and undoes, whole and split.

use crate::harness::{Cluster, open_write, sql};
use crate::reference::Postgres;
use crate::wire::Wire;

const SCHEMA: &str = "
    CREATE TABLE page (id int PRIMARY KEY, url text CHECK (url <> '')); CREATE INDEX ON page (url);
    CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other SELECT generate_series(1, 20), 0;
    CREATE FUNCTION long(seed int) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT string_agg(md5((seed + g)::text), chr(32)) FROM generate_series(1, 400) g';
    CREATE FUNCTION peek(seed int) RETURNS text STABLE LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT count(*) + seed FROM other); EXCEPTION WHEN others THEN RETURN 'caught'; END $$";
/// Each is run for several values of `i`, so that its rows lie at several partitions.
const WRITES: [&str; 6] = [
    "INSERT INTO page VALUES (i, 'fine')",
    "INSERT INTO page VALUES (i, long(i)), (i + 100, 'behind')",
    "INSERT INTO page VALUES (i, 'short'); UPDATE page SET url = long(i) WHERE id = i",
    "INSERT INTO page VALUES (i, 'first'), (i + 100, '')",
    "INSERT INTO page VALUES (i, 'first'), (i, 'second')",
    "INSERT INTO page SELECT i + 100 * g, CASE g WHEN 0 THEN long(i) ELSE peek(g) END FROM generate_series(0, 2) g",
];
const PLACES: [&str; 7] = [
    "$WRITE; BEGIN $OTHER; $CATCH; END",
    "$WRITE; PERFORM peek(i)",
    "BEGIN $WRITE; RAISE WARNING 'written'; $CATCH; END",
    "$OTHER; BEGIN $WRITE; $OTHER; $CATCH; END; $OTHER",
    "BEGIN $WRITE; RAISE 'never mind'; EXCEPTION WHEN others THEN $OTHER; END",
    "BEGIN $WRITE; BEGIN $OTHER; $CATCH; END; EXCEPTION WHEN others THEN RAISE WARNING 'outer'; END",
    "BEGIN BEGIN RAISE 'never mind'; EXCEPTION WHEN others THEN $WRITE; END; $CATCH; END",
];
const STATE: &str = "SELECT id, left(url, 9) FROM page ORDER BY id;
    SELECT id FROM page WHERE url > '' ORDER BY url, id; SELECT sum(n) FROM other; DELETE FROM page";

#[test]
fn a_block_catches_the_errors_of_its_own_writes_and_of_no_others() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let urls = [postgres.create("peer"), cluster.create("whole"), cluster.create_split("split")];
    let mut wires = urls.map(|url| {
        sql(&url, SCHEMA);
        Wire::open(&url)
    });
    for (place, write) in PLACES.iter().flat_map(|place| WRITES.map(|write| (place, write))) {
        let body = place
            .replace("$WRITE", write)
            .replace("$OTHER", "UPDATE other SET n = n + 1")
            .replace("$CATCH", "EXCEPTION WHEN others THEN RAISE NOTICE USING ERRCODE = SQLSTATE");
        for i in 0..4 {
            let block = format!("DO $$ DECLARE i int := {i}; BEGIN {body}; END $$");
            let [peer, whole, split] =
                wires.each_mut().map(|it| (it.query(&block), it.query(STATE)));
            assert_eq!((&whole, &split), (&peer, &peer), "{block}");
        }
    }
}

#[test]
fn a_block_does_not_catch_the_lock_timeout_of_an_earlier_write() {
    let cluster = Cluster::start();
    let url = cluster.create_split("split");
    sql(&url, SCHEMA);
    let _reader =
        open_write(&url, "INSERT INTO page VALUES (-1, 'a'); SELECT FROM page WHERE url = 'held'");
    let mut wire = Wire::open_with(&url, &["lock_timeout", "50"]).unwrap();
    for id in 0..8 {
        let block = format!(
            "DO $$ BEGIN INSERT INTO page VALUES ({id}, 'held');
                 BEGIN UPDATE other SET n = 1; EXCEPTION WHEN lock_not_available THEN NULL; END; END $$"
        );
        assert_eq!(wire.query(&block), "ERROR 55P03 | ready I");
    }
}

#[test]
fn an_idempotency_key_is_kept_just_if_it_was_set_and_not_undone() {
    let cluster = Cluster::start();
    let set = "PERFORM set_config('rookery.idempotency_key', $KEY, true)";
    let (fail, catch) = ("RAISE 'never mind'", "EXCEPTION WHEN others THEN");
    let ways = [
        (format!("DO $$BEGIN {set}; END$$"), true),
        (format!("DO $$BEGIN {set}; {catch} NULL; END$$"), true),
        (format!("DO $$BEGIN {set}; {fail}; {catch} NULL; END$$"), false),
        (format!("DO $$BEGIN {fail}; {catch} {set}; END$$"), true),
        (format!("DO $$BEGIN {set}; BEGIN {fail}; {catch} NULL; END; END$$"), true),
        (format!("SAVEPOINT s; DO $$BEGIN {set}; END$$; ROLLBACK TO s"), false),
        ("INSERT INTO late VALUES ($KEY)".into(), true),
        ("INSERT INTO late VALUES ($KEY); SET CONSTRAINTS ALL IMMEDIATE".into(), true),
    ];
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        let schema = format!(
            "CREATE TABLE late (key text);
             CREATE FUNCTION use_key() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {set}; RETURN NULL; END$$;
             CREATE CONSTRAINT TRIGGER once AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION use_key()"
        );
        sql(&url, &schema.replace("$KEY", "new.key"));
        for (key, (way, is_kept)) in ways.iter().enumerate() {
            sql(&url, &format!("BEGIN; {}; COMMIT", way.replace("$KEY", &format!("'{key}'"))));
            let retry = format!("BEGIN; SET LOCAL rookery.idempotency_key = '{key}'; COMMIT");
            assert_eq!(Wire::open(&url).query(&retry).contains("RK001"), *is_kept, "{way}");
        }
    }
}

#[test]
fn a_lock_timeout_that_was_undone_does_not_govern_the_rest_of_a_pipeline() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, SCHEMA);
    let mut holder = open_write(&url, "UPDATE other SET n = 1 WHERE id = 1");
    let mut wire = Wire::open(&url);
    wire.say(&["query DO $$BEGIN SET LOCAL lock_timeout = 1; RAISE 'no'; EXCEPTION WHEN others THEN NULL; END$$;
        UPDATE other SET n = 2 WHERE id = 1"]);
    holder.batch_execute("SELECT pg_sleep(0.5); COMMIT").unwrap();
    assert_eq!(wire.hear(), "DO | UPDATE 1 | ready I");
}

#[test]
fn no_handler_hears_that_a_query_was_run_as_read_only() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(
        &url,
        "CREATE SEQUENCE ids; CREATE FUNCTION has_id() RETURNS text STABLE LANGUAGE plpgsql AS $$
             BEGIN RETURN nextval('ids') > 0; EXCEPTION WHEN others THEN RETURN 'caught'; END $$",
    );
    let heard = Wire::open(&url).query("SELECT has_id()");
    assert!(!heard.contains("caught"), "{heard}");
}
