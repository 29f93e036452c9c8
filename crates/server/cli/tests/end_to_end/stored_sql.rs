//! Every holder of stored SQL against every change that could give it another meaning, before and after a dump.

use crate::harness::{Cluster, connect, pinned_backup, sql, success, try_sql};
use crate::reference::{Postgres, program};

/// An immutable `expression` of type text over `$x`, which is `'Ab'::varchar`, and a `change` to what it names.
struct Subject {
    name: &'static str,
    setup: &'static str,
    expression: &'static str,
    change: &'static str,
}

/// `$e` is the expression, with `x` for its `$x`. `$v` is its value, by a view.
struct Holder {
    x: &'static str,
    definition: &'static str,
    probe: &'static str,
}

const FUNCTION: &str =
    "CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'first ' || $1$$";
const ENUM: &str = "CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TYPE step AS (s state, n int);
    CREATE DOMAIN known AS state;
    CREATE FUNCTION shown(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::text; END'";
const RELABEL: &str = "ALTER TYPE state RENAME VALUE 'paid' TO 'it''s \"done\"'; ALTER TYPE state RENAME VALUE 'new' TO 'paid'";

const SUBJECTS: &[Subject] = &[
    Subject {
        name: "overloaded_built_in",
        setup: "",
        expression: "CASE WHEN true THEN lower($x) END || lower($x)",
        change: "CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$",
    },
    Subject {
        name: "overloaded_function",
        setup: FUNCTION,
        expression: "CASE WHEN true THEN f($x) END || f($x)",
        change: "CREATE FUNCTION f(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$",
    },
    Subject {
        name: "renamed_function",
        setup: FUNCTION,
        expression: "f($x)",
        change: "ALTER FUNCTION f RENAME TO g; CREATE FUNCTION f(text) RETURNS text IMMUTABLE RETURN 'other'",
    },
    Subject {
        name: "function_within_a_body",
        setup: "CREATE FUNCTION z(text) RETURNS text IMMUTABLE RETURN upper($1);
            CREATE FUNCTION f(text) RETURNS text IMMUTABLE RETURN z($1)",
        expression: "f($x)",
        change: "ALTER FUNCTION z RENAME TO y; CREATE FUNCTION z(text) RETURNS text IMMUTABLE RETURN 'other'",
    },
    Subject {
        name: "renamed_type",
        setup: ENUM,
        expression: "$x || shown('paid'::state > 'new')",
        change: "ALTER TYPE state RENAME TO phase; CREATE TYPE state AS ENUM ('paid', 'new')",
    },
    Subject {
        name: "type_named_as_a_cast",
        setup: "",
        expression: "$x || text(int4(1.5))",
        change: "CREATE TYPE int4 AS ENUM ('one')",
    },
    Subject {
        name: "label",
        setup: ENUM,
        expression: "$x || shown('paid'::state) || shown(greatest('new'::state, 'paid'))",
        change: RELABEL,
    },
    Subject {
        name: "label_within_a_value",
        setup: ENUM,
        expression: "$x || shown('{new,paid}'::state[]) || shown('paid'::known)",
        change: RELABEL,
    },
    Subject {
        name: "renamed_field",
        setup: "CREATE TABLE pair (a text, b text);
            CREATE FUNCTION f(text) RETURNS pair IMMUTABLE LANGUAGE sql AS $$SELECT $1, 'other'$$",
        expression: "(f($x)).a",
        change: "ALTER TABLE pair RENAME a TO c; ALTER TABLE pair RENAME b TO a",
    },
    Subject {
        name: "settings",
        setup: "SET DateStyle = 'ISO, DMY'; SET TIME ZONE 'Asia/Tokyo'; SET IntervalStyle = sql_standard",
        expression: "$x || ('03/04/2024'::date - '2024-01-01'::date)::text
            || extract(epoch FROM '2024-01-01'::timestamptz - '2024-01-01 00:00Z'::timestamptz + '-1 2:00:00'::interval)::text",
        change: "",
    },
];

const CONSTANT: &str = "'Ab'::varchar";

const HOLDERS: &[Holder] = &[
    Holder { x: "x", definition: "CREATE VIEW answer AS SELECT $e AS v FROM input", probe: "TABLE $s.answer" },
    Holder {
        x: "x",
        definition: "CREATE VIEW unnamed AS SELECT to_jsonb(q) FROM (SELECT $e FROM input) q",
        probe: "TABLE $s.unnamed",
    },
    Holder {
        x: "x",
        definition: "CREATE MATERIALIZED VIEW kept AS SELECT $e AS v FROM input",
        probe: "REFRESH MATERIALIZED VIEW $s.kept; TABLE $s.kept",
    },
    Holder {
        x: CONSTANT,
        definition: "CREATE TABLE defaulted (v text DEFAULT ($e))",
        probe: "INSERT INTO $s.defaulted DEFAULT VALUES RETURNING v",
    },
    Holder {
        x: "x",
        definition: "CREATE TABLE computed (x varchar, v text GENERATED ALWAYS AS ($e) STORED)",
        probe: "INSERT INTO $s.computed VALUES ('Ab') RETURNING v",
    },
    Holder {
        x: "x",
        definition: "CREATE TABLE checked (x varchar, v text, CHECK (v = $e))",
        probe: "INSERT INTO $s.checked VALUES ('Ab', $v) RETURNING v",
    },
    Holder {
        x: "x",
        definition: "CREATE TABLE retyped (x varchar, v text, CHECK (v = $e))",
        probe: "SET LOCAL search_path = $s; ALTER TABLE retyped ALTER v TYPE varchar;
            INSERT INTO retyped VALUES ('Ab', $v) RETURNING v",
    },
    Holder {
        x: "x",
        definition: "CREATE TABLE indexed (x varchar, v text); CREATE UNIQUE INDEX ON indexed (coalesce(v, $e))",
        probe: "INSERT INTO $s.indexed VALUES ('Ab', NULL), ('again', $v) ON CONFLICT DO NOTHING RETURNING x",
    },
    Holder {
        x: "x",
        definition: "CREATE TABLE partial (x varchar, v text); CREATE UNIQUE INDEX ON partial (x) WHERE v = $e",
        probe: "INSERT INTO $s.partial VALUES ('Ab', $v), ('Ab', $v) ON CONFLICT DO NOTHING RETURNING x",
    },
    Holder {
        x: "new.x",
        definition: "CREATE TABLE watched (x varchar, v text); CREATE TRIGGER mark BEFORE INSERT ON watched
            FOR EACH ROW WHEN (new.v = $e) EXECUTE FUNCTION public.mark()",
        probe: "INSERT INTO $s.watched VALUES ('Ab', $v) RETURNING x",
    },
    Holder {
        x: "x",
        definition: "CREATE TABLE guarded (x varchar, v text); CREATE POLICY own ON guarded USING (v = $e)",
        probe: "INSERT INTO $s.guarded VALUES ('Ab', $v), ('Ab', 'other');
            ALTER TABLE $s.guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; TABLE $s.guarded",
    },
    Holder {
        x: CONSTANT,
        definition: "CREATE DOMAIN usual AS text DEFAULT ($e); CREATE TABLE of_domain (v usual)",
        probe: "INSERT INTO $s.of_domain DEFAULT VALUES RETURNING v",
    },
    Holder { x: CONSTANT, definition: "CREATE DOMAIN only_that AS text CHECK (VALUE = $e)", probe: "SELECT $v::$s.only_that" },
    Holder {
        x: CONSTANT,
        definition: "CREATE FUNCTION given(v text DEFAULT $e) RETURNS text LANGUAGE sql AS 'SELECT v'",
        probe: "SELECT $s.given()",
    },
    Holder { x: "x", definition: "CREATE FUNCTION returned(x varchar) RETURNS text RETURN $e", probe: "SELECT $s.returned('Ab')" },
    Holder {
        x: "x",
        definition: "CREATE TABLE log (v text); CREATE PROCEDURE logged() BEGIN ATOMIC INSERT INTO log SELECT $e FROM input; END",
        probe: "CALL $s.logged(); TABLE $s.log",
    },
];

/// Runs each script in a session of its own on both, and expects PostgreSQL's answers to the probes: of the
/// tenant, and of its dump when that is restored to either.
fn assert_same_meaning(scripts: &[String], probes: &[String]) {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (tenant, reference) = (cluster.create("tenant"), postgres.create("reference"));
    for url in [&reference, &tenant] {
        scripts.iter().for_each(|script| _ = sql(url, script));
    }
    let probes = Vec::from_iter(probes.iter().map(|probe| format!("BEGIN; {probe}; ROLLBACK")));
    let expected = Vec::from_iter(probes.iter().map(|probe| sql(&reference, probe)));
    let check = |url: &str, place: &str| {
        let differing = probes.iter().zip(&expected).filter_map(|(probe, expected)| {
            let found = match try_sql(url, probe) {
                Err(error) if error.code().is_some_and(|it| it.code() == "40001") => {
                    sql(url, probe)
                }
                found => found.unwrap_or_else(|error| format!("{error:?}")),
            };
            (found != *expected)
                .then(|| format!("{probe}\n  gives {found}\n  and not {expected}\n"))
        });
        let differing = String::from_iter(differing);
        assert!(differing.is_empty(), "{place}:\n{differing}");
    };
    let archive = cluster.dir.path().join("archive");
    success(program("pg_dump").args(["--format=custom", &tenant, "--file"]).arg(&archive));
    check(&tenant, "in the tenant");
    for (copy, place) in
        [(postgres.create("copy"), "restored to PostgreSQL"), (cluster.create("copy"), "restored")]
    {
        success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
        check(&copy, place);
    }
}

#[test]
fn each_holder_keeps_its_meaning_through_each_change() {
    let mut scripts = vec![
        "CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN new.x = 'marked'; RETURN new; END$$".to_owned(),
    ];
    let mut probes = Vec::new();
    for Subject { name, setup, expression, change } in SUBJECTS {
        let definitions =
            HOLDERS.iter().map(|it| it.definition.replace("$e", &expression.replace("$x", it.x)));
        scripts.push(format!(
            "CREATE SCHEMA {name}; SET search_path = {name}; CREATE TABLE input AS SELECT {CONSTANT} AS x; {setup}; {}",
            Vec::from_iter(definitions).join("; ")
        ));
        scripts.push(format!("SET search_path = {name}; {change}"));
        for (holder, path) in HOLDERS.iter().flat_map(|it| [(it, *name), (it, "''")]) {
            let probe = holder.probe.replace("$v", "(TABLE $s.answer)").replace("$s", name);
            probes.push(format!("SET LOCAL search_path = {path}; {probe}"));
        }
    }
    assert_same_meaning(&scripts, &probes);
}

/// Each is a schema's definitions, and a probe.
const SCHEMAS: &[(&str, &str)] = &[
    (
        "CREATE TABLE t (id int, a int); INSERT INTO t VALUES (1, 2); CREATE TABLE other AS SELECT 1 AS k, 7 AS note;
        CREATE TABLE log (id int, a int, k int, note int, whole jsonb);
        CREATE PROCEDURE retire() BEGIN ATOMIC
            WITH changed AS (UPDATE t SET a = note FROM other WHERE k = id RETURNING *) INSERT INTO log TABLE changed;
            WITH gone AS (DELETE FROM t RETURNING t.*, to_jsonb(t) AS j) INSERT INTO log (a, whole) SELECT a, j FROM gone;
        END;
        ALTER TABLE t ADD note int DEFAULT 5; ALTER TABLE t RENAME a TO b",
        "CALL retire(); TABLE log ORDER BY 1",
    ),
    (
        "CREATE COLLATION de (provider = icu, locale = 'de'); CREATE TABLE t (a text CHECK (a COLLATE de < 'b'));
        INSERT INTO t VALUES ('ä'); CREATE VIEW v AS SELECT a COLLATE de < 'b' AS is_early FROM t",
        "TABLE v",
    ),
    (
        "CREATE SEQUENCE z; CREATE DOMAIN id AS bigint DEFAULT nextval('z'); CREATE TABLE a (id id, v text);
        INSERT INTO a (v) VALUES ('a'); CREATE FUNCTION label(id bigint DEFAULT nextval('z')) RETURNS bigint LANGUAGE sql AS 'SELECT id';
        CREATE TABLE y (); CREATE DOMAIN other AS oid CHECK (VALUE <> 'y'::regclass); CREATE TABLE b AS SELECT 1::other",
        "SELECT *, label() FROM a, b",
    ),
    (
        "SET DateStyle = 'ISO, DMY'; SET TIME ZONE 'Asia/Tokyo'; CREATE TYPE state AS ENUM ('new', 'paid');
        CREATE FUNCTION f(d date DEFAULT '03/04/2024', t timestamptz DEFAULT '2024-01-01', s state DEFAULT 'new')
            RETURNS text LANGUAGE sql AS 'SELECT concat(d, extract(epoch FROM t), s)';
        ALTER TYPE state RENAME VALUE 'new' TO 'open'",
        "SELECT f()",
    ),
    (
        "CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TYPE step AS (s state, n int); CREATE TABLE plain (s state[]);
        CREATE TABLE t (last step DEFAULT '(paid,1)', steps step[] DEFAULT '{\"(paid,2)\"}', p plain DEFAULT '({paid})');
        INSERT INTO t DEFAULT VALUES; CREATE MATERIALIZED VIEW m AS TABLE t; ALTER TYPE state RENAME VALUE 'paid' TO 'all, paid'",
        "TABLE m; DELETE FROM t RETURNING *; INSERT INTO t DEFAULT VALUES RETURNING *",
    ),
    (
        "CREATE FUNCTION rates() RETURNS TABLE (rate int) LANGUAGE sql AS 'SELECT 7';
        CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION loose() RETURNS SETOF record LANGUAGE sql AS 'SELECT 1, 2';
        CREATE VIEW a AS SELECT rates.rate, ids.ids, ordinality, loose.q FROM rates(), ids() WITH ORDINALITY, loose() AS (p int, q int);
        CREATE VIEW b AS SELECT rates.ids, r.ids AS again FROM ROWS FROM (rates(), ids()), ROWS FROM (rates(), ids()) r;
        CREATE VIEW c AS SELECT ids FROM (SELECT ids()::text ORDER BY ids) q;
        ALTER FUNCTION rates RENAME TO r; ALTER FUNCTION ids RENAME TO i; ALTER FUNCTION loose RENAME TO l",
        "SELECT * FROM a, b, c",
    ),
    (
        "CREATE TABLE doc AS SELECT generate_series(1, 3) AS org; CREATE TABLE member AS SELECT 2 AS org;
        CREATE FUNCTION org() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION mine() RETURNS SETOF member BEGIN ATOMIC SELECT * FROM member; END;
        CREATE POLICY called ON doc USING (org IN (SELECT org FROM org()));
        CREATE POLICY field ON doc USING (org IN (SELECT org FROM mine()));
        ALTER FUNCTION org RENAME TO my_orgs; ALTER TABLE member RENAME org TO org_id",
        "ALTER TABLE doc ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; TABLE doc ORDER BY 1",
    ),
    (
        "CREATE TABLE page AS SELECT generate_series(1, 3) AS id;
        CREATE FUNCTION is_there(p page) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN NOT p IS NULL; END';
        CREATE POLICY live ON page USING (id > 1 AND is_there(page.*) AND to_jsonb(page) ->> 'deleted' IS NULL);
        ALTER TABLE page ADD deleted bool; UPDATE page SET deleted = true WHERE id = 2;
        ALTER TABLE page RENAME id TO number; ALTER TABLE page RENAME TO leaf",
        "ALTER TABLE leaf ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; TABLE leaf ORDER BY 1",
    ),
    (
        "CREATE FUNCTION half(x numeric, VARIADIC y numeric[]) RETURNS numeric RETURN x / y[1];
        CREATE FUNCTION third(x numeric, y numeric) RETURNS numeric RETURN x / y;
        CREATE VIEW v AS SELECT half(a + 0, 2, 3), third(y => (ARRAY[3, 4])[1], x => a) FROM (SELECT 5 AS a) q;
        CREATE FUNCTION half(x int, VARIADIC y int[]) RETURNS numeric RETURN 0;
        CREATE FUNCTION third(x int, y int) RETURNS numeric RETURN 0",
        "TABLE v",
    ),
    (
        "CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 5); CREATE VIEW shelf AS TABLE stock;
        CREATE FUNCTION put(item int, more stock) RETURNS int BEGIN ATOMIC
            INSERT INTO stock (id, n) VALUES (item, more.n) ON CONFLICT (id) DO UPDATE SET n = stock.n + excluded.n;
            WITH doubled AS (UPDATE shelf s SET (n) = ROW(s.n * 2) WHERE id = put.item RETURNING n)
                INSERT INTO stock SELECT n, 0 FROM doubled;
            MERGE INTO stock USING shelf ON stock.id = shelf.n WHEN MATCHED THEN UPDATE SET n = shelf.id;
            DELETE FROM stock WHERE id = $1 RETURNING n;
        END;
        CREATE PROCEDURE seed() BEGIN ATOMIC INSERT INTO stock VALUES (1, 0) ON CONFLICT ON CONSTRAINT stock_pkey DO NOTHING; END;
        ALTER TABLE stock RENAME n TO quantity; ALTER TABLE stock RENAME id TO n; ALTER TABLE stock ADD item int;
        ALTER TABLE stock RENAME TO store; ALTER VIEW shelf RENAME n TO count; ALTER FUNCTION put RENAME TO shelve",
        "CALL seed(); SELECT shelve(1, '(9,2,9)'); TABLE store",
    ),
    (
        "CREATE TABLE t (id int CONSTRAINT k1 PRIMARY KEY, a int CONSTRAINT k2 UNIQUE, n int); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0);
        CREATE FUNCTION put() RETURNS int BEGIN ATOMIC
            INSERT INTO t VALUES (1, 2, 0) ON CONFLICT ON CONSTRAINT k1 DO UPDATE SET n = 7 RETURNING id;
        END;
        ALTER TABLE t RENAME CONSTRAINT k1 TO \"The key\"; ALTER INDEX \"The key\" RENAME TO k3; ALTER INDEX k2 RENAME TO k1",
        "SELECT put()",
    ),
    (
        "CREATE FUNCTION f(text, VARIADIC bigint[]) RETURNS text RETURN $1 || $2::text;
        CREATE VIEW v AS SELECT f(f('a', 1), 1, 2) AS spread, f('b', VARIADIC ARRAY[3]) AS whole, f('c', 4::bigint) AS one;
        CREATE FUNCTION f(text, bigint, bigint) RETURNS text RETURN 'two'; CREATE FUNCTION f(text, bigint) RETURNS text RETURN 'one'",
        "TABLE v",
    ),
    (
        "CREATE EXTENSION pg_trgm; CREATE TABLE t (a varchar CHECK (similarity(a, 'x') < 5)); INSERT INTO t VALUES ('x');
        CREATE VIEW v AS SELECT similarity(a, a) FROM t; CREATE FUNCTION similarity(varchar, varchar) RETURNS real IMMUTABLE RETURN 9",
        "TABLE v",
    ),
    (
        "CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE t (m mood DEFAULT mood('a')); CREATE VIEW v AS SELECT mood(mood('a')::text);
        CREATE FUNCTION mood(text) RETURNS mood RETURN 'b'::mood",
        "INSERT INTO t DEFAULT VALUES RETURNING m; SELECT mood FROM v",
    ),
    (
        "CREATE EXTENSION citext; CREATE TABLE t (id int, a citext, b citext, differ bool GENERATED ALWAYS AS (a IS DISTINCT FROM b) STORED,
            rest text GENERATED ALWAYS AS (NULLIF(a, 'ANN')) STORED, kind int GENERATED ALWAYS AS (CASE a WHEN b THEN 1 END) STORED);
        INSERT INTO t VALUES (1, 'Ann', 'ann'), (2, 'Bo', NULL), (3, NULL, NULL), (4, 'a', 'B');
        CREATE UNIQUE INDEX ON t (id, NULLIF(a, ''), (a IS DISTINCT FROM b), (CASE a WHEN b THEN 1 END));
        CREATE VIEW v AS SELECT id, a IS DISTINCT FROM 'ANN' AS c1, (id, a) IS NOT DISTINCT FROM (id, b) AS c2, NULLIF(NULLIF(a, b), 'BO'),
            CASE a WHEN b THEN 1 WHEN 'BO' THEN 2 ELSE id END AS c0, CASE a WHEN b::text THEN 1 WHEN 'BO' THEN 2 END AS c3,
            (a, id) IN (SELECT b, id FROM t) AS c4, (a, a::text) NOT IN (SELECT b, b FROM t WHERE id = 1) AS c5,
            (id, a) <> ALL (SELECT id, b FROM t) AS c6, (id, a) < (SELECT id, b) AS c7, (a, id) = (SELECT b, id) AS c8 FROM t",
        "TABLE t ORDER BY id; SELECT *, v.nullif FROM v ORDER BY 1",
    ),
];

#[test]
fn a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names() {
    let in_schema = |(number, (definitions, probe)): (usize, &(&str, &str))| {
        let path = format!("SET search_path = s{number}");
        (format!("CREATE SCHEMA s{number}; {path}; {definitions}"), format!("{path}; {probe}"))
    };
    let (scripts, probes): (Vec<_>, Vec<_>) = SCHEMAS.iter().enumerate().map(in_schema).unzip();
    assert_same_meaning(&scripts, &probes);
}

/// `tests/backups/README.md` says what the backup holds.
#[test]
fn what_an_earlier_release_stored_keeps_its_meaning_and_can_be_dumped() {
    const PROBE: &str = "SET DateStyle = 'ISO, DMY'; TABLE expired;
        INSERT INTO bill VALUES (3, DEFAULT), (4, '2024-04-01') RETURNING due";
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let url = cluster
        .run(&format!("db restore old --from {}", pinned_backup(&cluster, "worded").display()));
    let (archive, copy) = (cluster.dir.path().join("archive"), postgres.create("copy"));
    success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
    success(
        program("pg_restore")
            .env("PGDATESTYLE", "ISO, DMY")
            .args(["--no-owner", "--dbname", &copy])
            .arg(&archive),
    );
    for url in [url, copy] {
        assert_eq!(sql(&url, PROBE), "1\n2024-03-04\n2024-04-01");
    }
}

#[test]
fn a_name_and_a_label_that_an_earlier_release_left_behind_are_found_and_dumped() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let backup = pinned_backup(&cluster, "unpinned");
    let url = cluster.run(&format!("db restore old --from {}", backup.display()));
    let (archive, copy) = (cluster.dir.path().join("archive"), postgres.create("copy"));
    success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
    success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
    for url in [url, copy] {
        assert_eq!(sql(&url, "SELECT target()"), "audit");
        assert_eq!(sql(&url, "SELECT * FROM job WHERE last::text LIKE '%draft%'"), "(draft,1)");
        assert_eq!(
            sql(&url, "ALTER TYPE state RENAME VALUE 'draft' TO 'open'; TABLE job"),
            "(open,1)"
        );
    }
}

#[test]
fn a_backup_keeps_the_rows_whose_key_or_type_rests_on_a_temporary_object() {
    let (cluster, vault) = (Cluster::start(), tempfile::tempdir().unwrap());
    cluster.run(&format!("fleet backups --to {} --every never", vault.path().display()));
    let mut session = connect(&cluster.create("shop")).unwrap();
    let definitions = "CREATE TEMP SEQUENCE s; CREATE DOMAIN id AS int DEFAULT nextval('s');
        CREATE TABLE drawn (a int, k id PRIMARY KEY); INSERT INTO drawn VALUES (1);
        CREATE FUNCTION pg_temp.f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        CREATE TABLE computed (a int, k int GENERATED ALWAYS AS (pg_temp.f(a)) STORED PRIMARY KEY);
        INSERT INTO computed VALUES (2); CREATE DOMAIN positive AS int CHECK (pg_temp.f(VALUE) > 0);
        CREATE TYPE pg_temp.kind AS ENUM ('home'); CREATE TYPE address AS (kind pg_temp.kind, street text);
        CREATE TABLE typed AS SELECT 3::positive, '(home,High)'::address";
    session.batch_execute(definitions).unwrap();
    cluster.run("db backup shop");
    let copy = cluster.run("db restore copy --from shop");
    let rows =
        sql(&copy, "INSERT INTO computed VALUES (2); TABLE drawn; TABLE computed; TABLE typed");
    assert_eq!(rows, "1\n2\n2\n3|(High)");
}

#[test]
fn a_dump_has_the_privileges_on_the_functions_of_extensions() {
    const PROBE: &str = "SELECT has_function_privilege('pg_monitor', it, 'EXECUTE') FROM unnest('{akeys(hstore), avals(hstore)}'::text[]) it";
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (url, archive) = (cluster.create("shop"), cluster.dir.path().join("archive"));
    for extension in ["citext", "hstore", "pg_trgm", "pgcrypto", "unaccent", "uuid-ossp"] {
        sql(&url, &format!("CREATE EXTENSION \"{extension}\""));
    }
    sql(
        &url,
        "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC; GRANT ALL ON FUNCTION akeys TO pg_monitor",
    );
    success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
    postgres.create("copy");
    for copy in [postgres.url("postgres", "copy"), cluster.create("copy")] {
        success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
        assert_eq!(sql(&copy, PROBE), "t\nf");
    }
}

#[test]
fn indexes_and_views_of_format_8_are_right_under_corrected_zones_and_defaults() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "historic");
    let url = cluster.run(&format!("db restore old --from {}", backup.display()));
    let noon = "SELECT id FROM birth WHERE at AT TIME ZONE 'Europe/Oslo' = '1960-07-01 14:00'";
    assert_eq!(sql(&url, noon), "0");
    let twin = try_sql(&url, "INSERT INTO birth VALUES (-1, '1960-07-01 12:00+00')").unwrap_err();
    assert_eq!(twin.code().unwrap().code(), "23505");
    assert_eq!(sql(&url, noon), "0");
    assert_eq!(sql(&url, "SELECT id FROM birth WHERE gross(id) = (TABLE billed)"), "100");
    success(program("pg_dump").arg(&url));
}

#[test]
fn an_earlier_view_that_leaves_out_a_default_of_another_type_is_dumped_with_it() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "mismatched");
    let url = cluster.run(&format!("db restore old --from {}", backup.display()));
    let (copy, archive) = (cluster.create("copy"), cluster.dir.path().join("archive"));
    success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
    success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
    assert_eq!(sql(&copy, "SELECT nz FROM amount"), "1.5");
    let definition = sql(&copy, "SELECT pg_get_viewdef('amount')");
    assert!(definition.contains("nz(1.5, 0::numeric)"), "{definition}");

    let backup = pinned_backup(&cluster, "relayed");
    let url = cluster.run(&format!("db restore relayed --from {}", backup.display()));
    let definition = sql(&url, "SELECT pg_get_viewdef('nested')");
    assert_eq!(sql(&url, &definition), "2.5");
}

#[test]
fn a_restored_index_that_compares_citext_is_still_an_arbiter() {
    const KEY: &str =
        "NULLIF(a, ''), (a IS DISTINCT FROM 'b'), (CASE a WHEN 'b' THEN 1 ELSE 2 END)";
    let cluster = Cluster::start();
    let (mut url, archive) = (cluster.create("shop"), cluster.dir.path().join("archive"));
    sql(
        &url,
        &format!(
            "CREATE EXTENSION citext; CREATE TABLE t AS SELECT 'a'::citext AS a; CREATE UNIQUE INDEX ON t ({KEY})"
        ),
    );
    for copy in ["first", "second"] {
        success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
        url = cluster.create(copy);
        success(program("pg_restore").args(["--no-owner", "--dbname", &url]).arg(&archive));
        assert_eq!(
            sql(
                &url,
                &format!("INSERT INTO t VALUES ('A') ON CONFLICT ({KEY}) DO NOTHING; TABLE t")
            ),
            "a"
        );
    }
}

#[test]
fn a_materialized_view_whose_query_has_changed_its_types_is_not_refreshed() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "rounded");
    let url = cluster.run(&format!("db restore old --from {}", backup.display()));
    let refusal = try_sql(&url, "REFRESH MATERIALIZED VIEW prices").unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "42804");
    assert_eq!(sql(&url, "REFRESH MATERIALIZED VIEW nets; TABLE prices"), "100");
}

/// A dump has no way to say what these mean.
#[test]
fn two_meanings_change_in_a_dump_as_they_do_in_postgresql() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let schema = "CREATE EXTENSION citext;
        CREATE VIEW joined AS SELECT count(*) FROM (SELECT 'Ann'::citext AS n) a JOIN (SELECT 'ann'::citext AS n) b USING (n);
        CREATE FUNCTION f(anyelement) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE VIEW called AS SELECT f(0);
        CREATE FUNCTION f(int) RETURNS int RETURN 2";
    let (probe, archive) =
        ("SELECT concat(count, f) FROM joined, called", cluster.dir.path().join("archive"));
    for (url, copy) in [(cluster.create("shop"), "ours"), (postgres.create("shop"), "theirs")] {
        sql(&url, schema);
        let copy = postgres.create(copy);
        success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
        success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
        assert_eq!([sql(&url, probe), sql(&copy, probe)], ["11", "02"]);
    }
}

#[test]
fn views_that_were_made_for_a_wider_nullif_keep_it_and_a_parameter_is_no_system_column() {
    let cluster = Cluster::start();
    let backup = pinned_backup(&cluster, "widened");
    let url = cluster.run(&format!("db restore old --from {}", backup.display()));
    let (copy, archive) = (cluster.create("copy"), cluster.dir.path().join("archive"));
    success(program("pg_dump").args(["--format=custom", &url, "--file"]).arg(&archive));
    success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
    for url in [&url, &copy] {
        let all = sql(url, "REFRESH MATERIALIZED VIEW kept; TABLE kept; TABLE reminder");
        assert_eq!(all, "2024-01-01 00:00:00\n2024-01-08 00:00:00");
        assert_eq!(sql(url, "SELECT NULLIF(due, paid) FROM bill"), "2024-01-01");
        assert_eq!(try_sql(url, "SELECT by_day(1)").unwrap_err().code().unwrap().code(), "0A000");
    }
}
