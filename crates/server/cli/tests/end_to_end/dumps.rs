//! Moving in and out with pg_dump and pg_restore.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use crate::catalog::{assert_same, load, script};
use crate::harness::{Cluster, connect, eventually, sql, success, try_sql};
use crate::reference::{Postgres, program};

pub const ROWS: &str = r#"
    INSERT INTO customer (email, "Nick Name", tags, profile)
    SELECT n || '@example.com', E'tab\t, line\n, \\ and é', ARRAY['a b', NULL, '"'], to_jsonb(n)
    FROM generate_series(1, 500) n;
    INSERT INTO purchase (line, customer_id, price) SELECT 1, id, id / 7.0 FROM customer;
    INSERT INTO audit.event SELECT '2024-02-29', id, line, 1 / price::float8 FROM purchase;
    INSERT INTO review SELECT id, 'glad', '{sad,glad}', 'x', '10.0.0.1/8', '{"a": 1}' FROM customer;
    INSERT INTO visit (day, customer_id, page) SELECT date '2023-10-01' + id, id, email FROM customer;
    INSERT INTO click SELECT id, day, 'Link' FROM visit;
    REFRESH MATERIALIZED VIEW moods"#;

/// PostgreSQL's dump of a database, with the rows of each table in order.
pub fn contents(url: &str) -> String {
    let dump = success(program("pg_dump").arg(url));
    // Its first and last commands have a random key.
    let mut lines: Vec<_> = dump.lines().filter(|line| !line.contains("restrict ")).collect();
    let copies = lines.split_mut(|line| line.starts_with("COPY ") || *line == "\\.");
    copies.skip(1).step_by(2).for_each(<[_]>::sort_unstable);
    lines.join("\n") + &sql(url, "SELECT * FROM moods ORDER BY 1")
}

#[test]
fn a_database_moves_in_and_out_again_unchanged() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let carry = |from: &str, to: &str| {
        let archive = cluster.dir.path().join("archive");
        success(program("pg_dump").args(["--format=custom", from, "--file"]).arg(&archive));
        success(
            program("pg_restore").args(["--no-owner", "--jobs=4", "--dbname", to]).arg(&archive),
        );
    };
    let origin = postgres.create("origin");
    load(&origin, &script("schema.sql"));
    sql(&origin, ROWS);
    // PostgreSQL respells some expressions when it first restores them.
    let expected = postgres.create("expected");
    carry(&origin, &expected);
    for (name, tenant) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        let end = postgres.create(name);
        carry(&origin, &tenant);
        carry(&tenant, &end);
        assert_same(&contents(&end), &contents(&expected));
    }
}

/// A dump is restored with an empty search path, where a bare `=` compares `citext` as `text`.
#[test]
fn the_operators_of_extensions_mean_the_same_after_a_restore() {
    const CONDITIONS: &[&str] = &[
        "mail = 'ann'",
        "mail LIKE 'a%'",
        "mail IN ('ann', 'x')",
        "mail NOT IN (other, 'y')",
        "mail = ANY ('{ann}')",
        "mail BETWEEN 'a' AND 'az'",
        "(mail, id) = (other, 1)",
        "(mail, id) < (other, 1)",
        "(mail = 'ann') = (id = 1)",
        "mail IN (SELECT other FROM person WHERE other = 'ANN')",
        "ARRAY[mail] || other = ARRAY[other, mail]",
        "(tags || 'z=>1') ?& ARRAY['a', 'z']",
        "mail::text % 'anne'",
    ];
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (tenant, archive) = (cluster.create("whole"), cluster.dir.path().join("archive"));
    sql(
        &tenant,
        "CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm;
        CREATE TABLE person (id int, mail citext, other citext, tags hstore,
            CHECK (CASE WHEN id = 1 THEN mail = other END));
        INSERT INTO person VALUES (1, 'Ann', 'ann', 'a=>1'), (2, 'Bob', 'x', 'b=>2')",
    );
    for (n, condition) in CONDITIONS.iter().enumerate() {
        sql(&tenant, &format!("CREATE VIEW v{n} AS SELECT id FROM person WHERE {condition}"));
    }
    success(program("pg_dump").args(["--format=custom", &tenant, "--file"]).arg(&archive));
    for copy in [postgres.create("copy"), cluster.create("copy")] {
        success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&archive));
        for (n, condition) in CONDITIONS.iter().enumerate() {
            let query = format!("SELECT array_agg(id ORDER BY id) FROM v{n}");
            assert_eq!(sql(&copy, &query), sql(&tenant, &query), "{condition}");
        }
    }
}

/// Debian's PostgreSQL has no `vector`.
#[test]
fn aggregates_paths_and_vectors_come_through_a_dump() {
    const COMMON: &str = "CREATE SCHEMA side; CREATE EXTENSION ltree SCHEMA side; SET search_path = public, side;
        CREATE TABLE shelf (path ltree PRIMARY KEY CHECK (nlevel(path) < 5), also ltree[], n int DEFAULT 2);
        CREATE INDEX ON shelf USING gist (path);
        INSERT INTO shelf VALUES ('a', '{x.y}'), ('a.b', NULL), ('c', '{x}');
        CREATE FUNCTION times(int, int) RETURNS int STRICT LANGUAGE sql AS 'SELECT $1 * $2';
        CREATE FUNCTION shown(int) RETURNS text LANGUAGE sql AS $$SELECT $1 || '!'$$;
        CREATE AGGREGATE side.product(n int) (sfunc = times, stype = int, initcond = 3, finalfunc = shown, combinefunc = times);
        CREATE AGGREGATE gathered(anycompatible) (sfunc = array_append, stype = anycompatiblearray, parallel = safe);
        COMMENT ON AGGREGATE product(int) IS 'thrice';
        CREATE VIEW report AS SELECT product(n) FILTER (WHERE path <@ 'a'), gathered(subpath(path, -1) ORDER BY path DESC)
            FROM shelf WHERE also ~ 'x.*' OR path ? '{*.b}' OR also || path = '{}'";
    const VECTORS: &str = "CREATE EXTENSION vector SCHEMA side; SET search_path = public, side;
        CREATE TABLE spot (v vector(2) DEFAULT '[0.1,-2]'); INSERT INTO spot VALUES (DEFAULT), ('[3,4]');
        CREATE INDEX ON spot USING hnsw (v vector_ip_ops) WITH (m = 4); CREATE INDEX ON spot USING ivfflat (v);
        CREATE VIEW near AS SELECT v, vector_norm(v) FROM spot ORDER BY v <-> '[3,3]' LIMIT 1";
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let archive = cluster.dir.path().join("archive");
    let copy = |from: &str, to: String| {
        success(program("pg_dump").args(["--format=custom", from, "--file"]).arg(&archive));
        success(program("pg_restore").args(["--no-owner", "--dbname", &to]).arg(&archive));
        assert_eq!(sql(&to, "TABLE report"), "12!|{c,b,a}");
        to
    };
    let original = cluster.create_split("original");
    sql(&original, COMMON);
    let back = copy(&copy(&original, postgres.create("copy")), cluster.create("back"));
    sql(&back, VECTORS);
    let again = copy(&back, cluster.create_split("again"));
    assert_eq!(sql(&again, "TABLE near"), "[3,4]|5");
    let definitions = "SELECT array_agg(indexdef ORDER BY indexname), obj_description('side.product'::regproc) FROM pg_indexes
        WHERE schemaname = 'public'";
    assert_eq!(sql(&again, definitions), sql(&back, definitions));
}

/// The dump is stopped midway, by not reading it, and the writers must go on all the same.
#[test]
fn a_dump_under_load_is_consistent_and_holds_no_writer_up() {
    const WRITERS: u64 = 4;
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    for (name, url) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        sql(&url, "CREATE TABLE account (id int PRIMARY KEY, balance int, filler text); CREATE TABLE ledger (amount int);
            INSERT INTO account SELECT n, 0, repeat('x', 1000) FROM generate_series(0, 1999) n");
        let (commits, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
        let await_commits = || {
            let wanted = commits.load(Ordering::Relaxed) + 100;
            eventually("the writers", || (commits.load(Ordering::Relaxed) > wanted).then_some(()));
        };
        let write = |writer: u64| {
            let mut client = connect(&url).unwrap();
            for id in (writer..2000)
                .step_by(WRITERS as usize * 31)
                .cycle()
                .take_while(|_| !is_over.load(Ordering::Relaxed))
            {
                let deposit = format!(
                    "UPDATE account SET balance = balance + 1 WHERE id = {id}; INSERT INTO ledger VALUES (1)"
                );
                client.batch_execute(&deposit).unwrap();
                commits.fetch_add(1, Ordering::Relaxed);
            }
        };
        let dump_slowly = || {
            await_commits();
            let mut child = program("pg_dump")
                .args(["--no-owner", &url])
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            let (mut output, mut dump) =
                (BufReader::new(child.stdout.take().unwrap()), String::new());
            while !dump.contains("COPY public.account") && output.read_line(&mut dump).unwrap() > 0
            {
            }
            await_commits();
            output.read_to_string(&mut dump).unwrap();
            assert!(child.wait().unwrap().success());
            dump
        };
        let dump = thread::scope(|scope| {
            (0..WRITERS).for_each(|writer| _ = scope.spawn(move || write(writer)));
            let dump = scope.spawn(dump_slowly).join();
            is_over.store(true, Ordering::Relaxed);
            dump.unwrap()
        });
        let (file, copy) = (cluster.dir.path().join("dump.sql"), postgres.create(name));
        std::fs::write(&file, dump).unwrap();
        load(&copy, &file);
        let deposits = sql(&copy, "SELECT sum(amount) FROM ledger");
        assert_eq!(
            sql(&copy, "SELECT count(*), sum(balance) FROM account"),
            format!("2000|{deposits}")
        );
        assert_ne!(sql(&url, "SELECT sum(amount) FROM ledger"), deposits);
    }
}

#[test]
fn what_a_dump_restates_means_what_it_did() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (ours, theirs) = (cluster.create("origin"), postgres.create("origin"));
    [&ours, &theirs].iter().for_each(|url| load(url, &script("restated.sql")));
    let dump = cluster.dir.path().join("dump.sql");
    success(program("pg_dump").args(["--no-owner", &ours, "--file"]).arg(&dump));
    let copies = [cluster.create("copy"), postgres.create("copy")];
    copies.iter().for_each(|url| load(url, &dump));
    let probes = std::fs::read_to_string(script("restated_probes.sql")).unwrap();
    let expected = sql(&theirs, &probes);
    copies.iter().chain([&ours]).for_each(|url| assert_same(&sql(url, &probes), &expected));
}

#[test]
fn the_workers_of_a_parallel_dump_read_one_snapshot() {
    let (cluster, postgres, dir) =
        (Cluster::start(), Postgres::start(), tempfile::TempDir::new().unwrap());
    for (name, url) in
        [("whole", cluster.create("whole")), ("split", cluster.create_split("split"))]
    {
        sql(&url, "CREATE TABLE a AS SELECT generate_series(1, 99) n; CREATE TABLE b AS TABLE a");
        let mut exporter = connect(&url).unwrap();
        exporter.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").unwrap();
        let id: String = exporter.query_one("SELECT pg_export_snapshot()", &[]).unwrap().get(0);
        sql(&url, "UPDATE a SET n = 1; DROP TABLE b");
        let import = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '{id}'"
        );
        let sums = format!("{import}; SELECT (SELECT sum(n) FROM a), (SELECT sum(n) FROM b)");
        for node in 0..3 {
            assert_eq!(sql(&cluster.url_at(&url, node), &sums), "4950|4950");
        }
        let state =
            |script: &str| try_sql(&url, script).unwrap_err().code().unwrap().code().to_owned();
        assert_eq!(state(&import.replace(";", "; SELECT 1;")), "25001");
        exporter.batch_execute("COMMIT").unwrap();
        eventually("the snapshot's end", || try_sql(&url, &import).err());
        assert_eq!(state(&import), "22023");

        load(&url, &script("schema.sql"));
        sql(&url, ROWS);
        let [serial, parallel] = ["1", "4"].map(|jobs| {
            let name = format!("{name}{jobs}");
            let (dump, copy) = (dir.path().join(&name), postgres.create(&name));
            success(
                program("pg_dump")
                    .args(["--jobs", jobs, "--format=directory", &url, "--file"])
                    .arg(&dump),
            );
            success(program("pg_restore").args(["--no-owner", "--dbname", &copy]).arg(&dump));
            contents(&copy)
        });
        assert_same(&parallel, &serial);
    }
}
