//! Until the upgrade is finished, the catalog gets only what the release of the format in force can read.

use std::sync::Arc;
use std::time::Duration;

use rookery_runtime::format::Format;

use super::{SqlSession, SqlStack};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 3;
const KNOWN: &str = "
    CREATE TABLE t (id serial PRIMARY KEY, a text CHECK (length(a) < 20), at timestamptz DEFAULT now());
    CREATE INDEX ON t (lower(a)) WHERE id BETWEEN 1 AND 9;
    CREATE VIEW v AS WITH w AS (SELECT * FROM t) SELECT (ARRAY[a])[1], rank() OVER (ORDER BY id) FROM w";
const UNKNOWN: [&str; 9] = [
    "CREATE TABLE booking (during tstzrange)",
    "ALTER TABLE t ADD spans int4range[]",
    "CREATE TABLE flags AS SELECT B'101' AS bits",
    "CREATE VIEW spanned AS SELECT '[1,2)'::int4range::text",
    "CREATE VIEW flagged AS SELECT B'101' IS NULL",
    "ALTER TABLE t ADD CHECK (length(convert_to(a, 'WIN1252')) < 20)",
    "ALTER TABLE t ADD guarded bool DEFAULT row_security_active('pg_class')",
    "CREATE INDEX ON t (((ROW(id, 1)).f1))",
    "CREATE VIEW offered AS SELECT name FROM pg_available_extensions",
];

async fn define(fleet: Arc<Fleet>, stack: SqlStack, known: &str, unknown: Vec<&str>) {
    run::start(&fleet).await;
    fleet.stack.found(&fleet).await;
    let mut session = SqlSession::new(&fleet, &stack.listing, 0);
    session.run_script(known).await.unwrap();
    for definition in &unknown {
        assert_eq!(session.state_after(definition).await, "0A000", "{definition}");
    }
    upgrade(&fleet, &stack).await;
    let mut session = SqlSession::new(&fleet, &stack.listing, 0);
    for definition in &unknown {
        assert_eq!(session.state_after(definition).await, "ok", "{definition}");
    }
}

async fn upgrade(fleet: &Arc<Fleet>, stack: &SqlStack) {
    for machine in fleet.machines() {
        fleet.crash(machine);
        stack.listing.machines.lock()[&machine].formats.lock().newest = Format::NEWEST;
        fleet.start(machine);
        fleet.outside.sleep(Duration::from_secs(10)).await;
    }
    let upgrade = async || stack.control(fleet, |it| async move { it.upgrade().await }).await;
    fleet.insist("reach a node", &upgrade).await.unwrap();
}

/// The earlier release fills this index through `s.lower`, which is beside its table.
const OVERLOADED: &str = "
    CREATE SCHEMA s; CREATE TABLE s.t (a varchar);
    CREATE FUNCTION s.lower(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT pg_catalog.lower(btrim($1))';
    CREATE UNIQUE INDEX ON s.t (lower(a)); CREATE INDEX ON s.t (upper(a));
    INSERT INTO s.t SELECT ' a' || g FROM generate_series(1, 200) g";

async fn overload(fleet: Arc<Fleet>, stack: SqlStack) {
    const FIRST: &str = "s.t WHERE lower(a) = ' a1'";
    const ANOTHER: &str = "CREATE FUNCTION s.upper(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim($1)'";
    run::start(&fleet).await;
    fleet.stack.found(&fleet).await;
    let mut session = SqlSession::new(&fleet, &stack.listing, 0);
    session.run_script(OVERLOADED).await.unwrap();
    assert_eq!(session.count(FIRST).await, Some(1));
    assert_eq!(session.state_after("INSERT INTO s.t VALUES (' a1')").await, "23505");
    assert_eq!(session.state_after("INSERT INTO s.t VALUES ('a1')").await, "23505");
    assert_eq!(session.state_after("DROP FUNCTION s.lower(varchar)").await, "0A000");
    assert_eq!(session.state_after(ANOTHER).await, "0A000");
    upgrade(&fleet, &stack).await;
    let mut session = SqlSession::new(&fleet, &stack.listing, 0);
    assert_eq!(session.state_after(ANOTHER).await, "ok");
    assert_eq!(session.count(FIRST).await, Some(1));
    assert_eq!(session.state_after("INSERT INTO s.t VALUES (' a1')").await, "23505");
    assert_eq!(session.state_after("INSERT INTO s.t VALUES ('a1')").await, "ok");
}

fn before_the_upgrade<F: Future<Output = ()> + Send + 'static>(
    format: Format,
    test: fn(Arc<Fleet>, SqlStack) -> F,
) {
    let (world, stack) = (World::new(0), SqlStack::new(1, MACHINES).in_format(format, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    world.block_on(&outside, test(fleet.clone(), stack));
    run::end(&fleet);
}

#[test]
fn what_the_earlier_release_may_not_read_is_refused_until_the_upgrade() {
    before_the_upgrade(Format::BASE, |fleet, stack| define(fleet, stack, KNOWN, UNKNOWN.into()));
}

#[test]
fn an_index_keeps_the_overload_that_filled_it_until_the_upgrade() {
    before_the_upgrade(Format(7), overload);
}

const BASIS: &str = "
    CREATE EXTENSION hstore; CREATE DOMAIN d AS int; CREATE TABLE t (a text, c regclass);
    CREATE FUNCTION same(a anyelement DEFAULT 1) RETURNS anyelement LANGUAGE sql AS 'SELECT a'";
const SINCE_EIGHT: &[&str] = &[
    "CREATE VIEW populated AS SELECT (t #= 'a=>1')::text FROM t",
    "CREATE VIEW defaulted AS SELECT same()",
    "CREATE FUNCTION f(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'DECLARE r ALIAS FOR $0; BEGIN RETURN r; END'",
];
const SINCE_NINE: &[&str] = &[
    "CREATE VIEW typed AS SELECT pg_typeof(1::d)::text",
    "CREATE VIEW named AS SELECT '(a,public.t)'::t::text",
    r#"CREATE VIEW collated AS SELECT 'a' COLLATE "en-x-icu" < ANY (SELECT 'b' COLLATE "C")"#,
    "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC",
];

#[test]
fn the_same_holds_from_formats_7_and_8() {
    before_the_upgrade(Format::SEVEN, |fleet, stack| {
        define(fleet, stack, BASIS, [SINCE_EIGHT, SINCE_NINE].concat())
    });
    before_the_upgrade(Format::EIGHT, |fleet, stack| {
        define(fleet, stack, BASIS, SINCE_NINE.into())
    });
}
