//! What a script on one connection cannot show: COPY, and writers and DDL that meet.

use std::io::{Read, Write};
use std::thread;

use postgres::Client;

use crate::harness::{Cluster, connect, sql};

fn copy_out(client: &mut Client, statement: &str) -> Vec<u8> {
    let mut data = Vec::new();
    client.copy_out(statement).unwrap().read_to_end(&mut data).unwrap();
    data
}

fn copy_in(client: &mut Client, statement: &str, data: &[u8]) -> Result<u64, postgres::Error> {
    let mut writer = client.copy_in(statement)?;
    writer.write_all(data).unwrap();
    writer.finish()
}

/// The SQLSTATE of a statement that must not be kept waiting, or `ok`.
fn attempt(client: &mut Client, statement: &str) -> String {
    client.batch_execute("SET lock_timeout = '300ms'").unwrap();
    let outcome = client.batch_execute(statement);
    outcome.map_or_else(|error| error.code().unwrap().code().to_owned(), |()| "ok".to_owned())
}

#[test]
fn copy_reads_back_what_it_wrote_in_every_format() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let client = &mut connect(&url).unwrap();
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, s text, n numeric(5, 2), b bytea)");
    let text = b"1\ta\\tb\\n\"c\",\\\\\t1.50\t\\\\x00ff\n2\t\t\\N\t\\N\n3\t\\N\t-2.00\t\\\\x\n";
    assert_eq!(copy_in(client, "COPY t FROM STDIN", text).unwrap(), 3);
    let csv = "id,s\n1,\"a\tb\n\"\"c\"\",\\\"\n2,\"\"\n3,\n";
    assert_eq!(copy_out(client, "COPY t (id, s) TO STDOUT CSV HEADER"), csv.as_bytes());
    for options in ["FORMAT csv, HEADER", "FORMAT binary", "DELIMITER ',', NULL 'none'"] {
        let data = copy_out(client, &format!("COPY (TABLE t) TO STDOUT ({options})"));
        sql(&url, "TRUNCATE t");
        copy_in(client, &format!("COPY t FROM STDIN ({options})"), &data).unwrap();
        assert_eq!(copy_out(client, "COPY t TO STDOUT"), text, "{options}");
    }
    for (data, state) in [("4\n1\n", "23505"), ("4\nx\n", "22P02"), ("4\n5\t6\n", "22P04")] {
        let error = copy_in(client, "COPY t (id) FROM STDIN", data.as_bytes()).unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code().code(), state);
        assert!(error.where_().unwrap().starts_with("COPY t, line 2"));
    }
    assert_eq!(sql(&url, "SELECT count(*) FROM t"), "3");
}

/// Enough rows to be parsed in pieces, staged, and locked as one range.
#[test]
fn a_large_copy_is_checked_read_back_and_undone_as_a_small_one_is() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let (client, other) = (&mut connect(&url).unwrap(), &mut connect(&url).unwrap());
    sql(
        &url,
        "CREATE TABLE t (id int PRIMARY KEY, boss int REFERENCES t, note text, pad char(99))",
    );
    sql(&url, "CREATE INDEX ON t (boss); INSERT INTO t VALUES (0), (170001)");
    let line = |id| format!("{},{},\"a\n{id}\",x\n", 2 * id, if id % 9000 == 0 { "2" } else { "" });
    let lines = |ids: std::ops::Range<i32>| ids.map(line).collect::<String>();
    let (statement, load) = ("COPY t FROM STDIN CSV", lines(1..90_001));
    let count = |client: &mut Client| -> [i64; 2] {
        let query = "SELECT count(note), (SELECT count(*) FROM t WHERE boss = 2) FROM t";
        client.query_one(query, &[]).map(|row| [row.get(0), row.get(1)]).unwrap()
    };

    client.batch_execute("BEGIN; SAVEPOINT start").unwrap();
    for (bad, state) in
        [(line(5), "23505"), ("170001,,,\n".into(), "23505"), ("3\n".into(), "22P04")]
    {
        let data = lines(1..85_001) + &bad + &lines(85_001..86_000) + "later\n";
        let error = copy_in(client, statement, data.as_bytes()).unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!((error.code().code(), error.where_()), (state, Some("COPY t, line 85001")));
        client.batch_execute("ROLLBACK TO start").unwrap();
    }
    let shuffled = (1..85_001).map(|id| line(id * 7919 % 85_001)).collect::<String>();
    let error = copy_in(client, statement, (shuffled + &line(7919)).as_bytes()).unwrap_err();
    assert_eq!(error.as_db_error().unwrap().where_(), Some("COPY t, line 85001"));
    client.batch_execute("ROLLBACK TO start").unwrap();
    let ended_early = format!("{load}\\.\n{load}");
    assert_eq!(copy_in(client, statement, ended_early.as_bytes()).unwrap(), 90_000);
    assert_eq!(attempt(other, "INSERT INTO t VALUES (179998)"), "55P03");
    assert_eq!(count(client), [90_000, 10]);
    client.batch_execute("COMMIT").unwrap();
    assert_eq!(count(other), [90_000, 10]);
    assert_eq!(attempt(other, "INSERT INTO t SELECT generate_series(-9000, 0)"), "23505");
    assert_eq!(attempt(other, "INSERT INTO t SELECT generate_series(-9000, -1)"), "ok");
    assert_eq!(sql(&url, "SELECT count(*) FROM t"), "99002");
}

/// The entries come in no order, and take the places of committed, staged and buffered ones that were deleted.
#[test]
fn a_large_copy_fills_each_kind_of_index_as_single_inserts_would() {
    const ROWS: i64 = 40_000;
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let (client, statement) = (&mut connect(&url).unwrap(), "COPY t FROM STDIN CSV");
    sql(
        &url,
        "CREATE TABLE t (id bigint PRIMARY KEY, kind bigint, code bigint UNIQUE, pad char(200) DEFAULT '');
         CREATE INDEX ON t (kind, pad); CREATE INDEX ON t (code) WHERE kind = 3; CREATE INDEX ON t ((code + 1))",
    );
    let code =
        |id: i64| if id % 10 == 0 { String::new() } else { (id * 7919 % 40_009).to_string() };
    let line = |id: i64| format!("{id},{},{},x\n", id * 31 % 100, code(id));
    let load = |client: &mut Client, lines: String| copy_in(client, statement, lines.as_bytes());
    let lines = || (0..ROWS).map(line).collect::<String>();
    let counts = |client: &mut Client| {
        ["kind = 7", "kind = 3 AND code >= 0", "code = 7919", "code + 1 = 7920", "code IS NULL"]
            .map(|test| {
                let query = format!("SELECT count(*) FROM t WHERE {test}");
                client.query_one(&query, &[]).unwrap().get::<_, i64>(0)
            })
    };
    let expected = [ROWS / 100, ROWS / 100, 1, 1, ROWS / 10];

    let error =
        load(client, lines() + &format!("{ROWS},0,{},x\n", code(7)) + &line(5)).unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(
        (error.constraint(), error.where_()),
        (Some("t_code_key"), Some("COPY t, line 40001"))
    );
    load(client, lines()).unwrap();
    assert_eq!(counts(client), expected);
    client.batch_execute("BEGIN; DELETE FROM t; SAVEPOINT emptied").unwrap();
    load(client, lines()).unwrap();
    assert_eq!(counts(client), expected);
    client.batch_execute("ROLLBACK TO emptied").unwrap();
    assert_eq!(counts(client), [0; 5]);
    load(client, lines()).unwrap();
    client.batch_execute("DELETE FROM t WHERE id >= 39000").unwrap();
    load(client, (39_000..ROWS).map(line).collect()).unwrap();
    client.batch_execute("COMMIT").unwrap();
    assert_eq!(counts(client), expected);
}

#[test]
fn writers_wait_only_for_the_columns_that_they_share() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let (first, second) = (&mut connect(&url).unwrap(), &mut connect(&url).unwrap());
    sql(
        &url,
        "CREATE TABLE p (id int PRIMARY KEY, low int, high int, free int, CHECK (low < high));
         CREATE TABLE c (p int REFERENCES p);
         INSERT INTO p VALUES (1, 1, 10, 0), (2, 1, 10, 0)",
    );
    first.batch_execute("BEGIN; UPDATE p SET low = 8 WHERE id = 1").unwrap();
    first.batch_execute("INSERT INTO c VALUES (2)").unwrap();
    assert_eq!(attempt(second, "UPDATE p SET free = 5 WHERE id = 1"), "ok");
    assert_eq!(attempt(second, "INSERT INTO c VALUES (1)"), "ok");
    assert_eq!(attempt(second, "INSERT INTO p VALUES (2) ON CONFLICT DO NOTHING"), "ok");
    assert_eq!(attempt(second, "UPDATE p SET high = 5 WHERE id = 1"), "55P03");
    assert_eq!(attempt(second, "UPDATE p SET id = 2 WHERE id = 2"), "ok");
    assert_eq!(attempt(second, "UPDATE p SET id = 3 WHERE id = 2"), "55P03");
    assert_eq!(attempt(second, "DELETE FROM p WHERE id = 2"), "55P03");
    assert_eq!(attempt(second, "ALTER TABLE c ADD COLUMN n int"), "55P03");
    assert_eq!(attempt(second, "ALTER TABLE p ALTER id TYPE bigint"), "55P03");
    first.batch_execute("COMMIT").unwrap();
    assert_eq!(attempt(second, "UPDATE p SET high = 5 WHERE id = 1"), "23514");
    assert_eq!(sql(&url, "SELECT * FROM p WHERE id = 1"), "1|8|10|5");
}

#[test]
fn upserts_lose_nothing_while_the_table_is_rebuilt_beneath_them() {
    const WRITERS: i64 = 4;
    const UPSERTS: i32 = 200;
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE tally (key int UNIQUE, n int)");
    let upsert = "INSERT INTO tally (key, n) VALUES ($1, 1)
                  ON CONFLICT (key) DO UPDATE SET n = tally.n + 1";
    let changes = [
        "CREATE INDEX by_n ON tally (n)",
        "ALTER TABLE tally ADD COLUMN id serial PRIMARY KEY",
        "ALTER TABLE tally ALTER n TYPE bigint",
        "ALTER TABLE tally DROP COLUMN id",
    ];
    thread::scope(|scope| {
        for writer in 0..WRITERS {
            let url = &url;
            scope.spawn(move || {
                let client = &mut connect(url).unwrap();
                let upsert = client.prepare(upsert).unwrap();
                for key in 0..UPSERTS {
                    assert_eq!(client.execute(&upsert, &[&key]).unwrap(), 1);
                    if writer == 0 && key % 50 == 25 {
                        client.batch_execute(changes[key as usize / 50]).unwrap();
                    }
                }
            });
        }
    });
    let expected = UPSERTS.to_string();
    assert_eq!(sql(&url, "SELECT count(*) FROM tally"), expected);
    assert_eq!(sql(&url, &format!("SELECT count(*) FROM tally WHERE n = {WRITERS}")), expected);
}

/// This driver reports success as soon as it reads a COPY's completion, and drops any error after that.
#[test]
fn a_copy_is_not_reported_complete_before_it_has_committed() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t INITIALLY DEFERRED)");
    let mut client = connect(&url).unwrap();
    let mut writer = client.copy_in("COPY t FROM STDIN").unwrap();
    writer.write_all(b"1\t2\n").unwrap();
    assert_eq!(writer.finish().unwrap_err().code().unwrap().code(), "23503");
}

/// The before-images of the large COPY go to disk while it runs.
#[test]
fn a_cursor_outlasts_a_small_copy_and_sees_nothing_of_a_large_one() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        let client = &mut connect(&url).unwrap();
        sql(
            &url,
            "CREATE TABLE job (id int PRIMARY KEY, parent int REFERENCES job, name text UNIQUE)",
        );
        sql(&url, "INSERT INTO job SELECT generate_series(1, 20)");
        let given =
            || sql(&url, "SELECT count(*) FROM (SELECT FROM job FOR UPDATE SKIP LOCKED) it");
        let large =
            String::from_iter((100..=20_000).map(|id| format!("{id}\t20000\t{id:0>900}\n")));
        let stories = [
            ("FOR UPDATE", "100\t1\tone\n", "19"),
            ("WHERE pg_try_advisory_lock(id)", "100\t\\N\tone\n", "20"),
            ("FOR UPDATE", &large, "19"),
        ];
        for (clause, data, expected) in stories {
            let declare = format!("BEGIN; DECLARE c CURSOR FOR SELECT FROM job {clause}; FETCH c");
            client.batch_execute(&declare).unwrap();
            copy_in(client, "COPY job FROM STDIN", data.as_bytes()).unwrap();
            assert_eq!(given(), expected, "{clause}");
            assert_eq!(client.execute("MOVE ALL c", &[]).unwrap(), 19);
            client.batch_execute("ROLLBACK").unwrap();
        }
    }
}

fn count_unclaimed(url: &str) -> String {
    sql(url, "SELECT count(*) FROM (SELECT FROM job FOR UPDATE SKIP LOCKED) it")
}

#[test]
fn a_cursor_is_not_read_ahead_of_a_bulk_write() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let client = &mut connect(&url).unwrap();
    sql(
        &url,
        "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 20)",
    );
    let data = String::from_iter((100..200_100).map(|id| format!("{id}\n")));
    for (clause, expected) in [("FOR UPDATE", "19"), ("WHERE pg_try_advisory_lock(id)", "20")] {
        for is_copy in [true, false] {
            let declare = format!("BEGIN; DECLARE c CURSOR FOR SELECT FROM job {clause}; FETCH c");
            client.batch_execute(&declare).unwrap();
            let written = match is_copy {
                true => copy_in(client, "COPY job FROM STDIN", data.as_bytes()),
                false => client.execute("INSERT INTO job SELECT generate_series(100, 200099)", &[]),
            };
            assert_eq!(written.unwrap(), 200_000);
            assert_eq!(count_unclaimed(&url), expected, "{clause}");
            assert_eq!(client.execute("FETCH ALL c", &[]).unwrap(), 19);
            client.batch_execute("ROLLBACK").unwrap();
        }
    }
}

/// A row's before-images lie in several runs on disk, and in memory.
#[test]
fn a_cursor_shows_the_rows_as_they_were_though_its_images_are_on_disk() {
    const WRITES: &str = "UPDATE job SET body = 'first', n = n + 1 WHERE id % 5 <> 0;
        SAVEPOINT s; DELETE FROM job WHERE id > 500; ROLLBACK TO s;
        UPDATE job SET n = -n, body = repeat('y', 20000) WHERE id % 3 <> 0;
        DELETE FROM job WHERE id % 4 <> 0; UPDATE job SET id = id + 5000 WHERE id % 8 = 0;
        INSERT INTO job SELECT id, id, 'new' FROM generate_series(1, 1500, 2) id";
    const QUERIES: [&str; 7] = [
        "WHERE pg_try_advisory_lock(id % 10) ORDER BY id",
        "WHERE random() < 1 ORDER BY id DESC",
        "WHERE random() < 1 AND n BETWEEN 100 AND 140 ORDER BY n",
        "WHERE random() < 1 AND id IN (0, 1, 5, 8, 15, 600, 1200, 1201, 5008) ORDER BY id",
        "ORDER BY id DESC FOR UPDATE",
        "WHERE n BETWEEN 160 AND 200 ORDER BY n FOR UPDATE SKIP LOCKED",
        "WHERE id IN (0, 1, 5, 8, 15, 60, 600, 1200, 1201, 5008) ORDER BY id FOR SHARE",
    ];
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE job (id int PRIMARY KEY, n int, body text); CREATE INDEX ON job (n)");
    sql(
        &url,
        "INSERT INTO job SELECT id, id, rpad(id::text, 20000) FROM generate_series(1, 1200) id",
    );
    let client = &mut connect(&url).unwrap();
    let mut rows = |statement: &str| -> Vec<(i32, i32, String)> {
        let rows = client.query(statement, &[]).unwrap();
        rows.iter().map(|row| (row.get(0), row.get(1), row.get(2))).collect()
    };
    let queries = QUERIES.map(|it| format!("SELECT id, n, md5(body) FROM job {it}"));
    // As in PostgreSQL, one that locks leaves out the rows that are changed.
    let expected = queries.each_ref().map(|query| {
        let all = rows(query).into_iter();
        Vec::from_iter(all.filter(|row| !query.contains(" FOR ") || row.0 % 120 == 60))
    });
    rows("BEGIN");
    for (number, query) in queries.iter().enumerate() {
        rows(&format!("DECLARE c{number} CURSOR FOR {query}"));
    }
    WRITES.split(';').for_each(|write| drop(rows(write)));
    for (number, expected) in expected.iter().enumerate() {
        let fetched = ["1", "3", "ALL"].map(|count| rows(&format!("FETCH {count} c{number}")));
        assert!(fetched.concat() == *expected, "{}", QUERIES[number]);
    }
}

#[test]
fn a_rollback_to_a_savepoint_undoes_a_span_of_locks_however_many_came_before() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE job (id int PRIMARY KEY)");
    sql(&url, "INSERT INTO job SELECT generate_series(1, 14400)");
    let [kept, undone] = [1..=4800, 4801..=14400].map(lock_as_ranges);
    let mut client = connect(&url).unwrap();
    client.batch_execute(&format!("BEGIN; {kept} SAVEPOINT s")).unwrap();
    client.batch_execute(&format!("{undone} ROLLBACK TO s")).unwrap();
    assert_eq!(count_unclaimed(&url), "9600");
}

/// Some 8,000 of them make a span.
fn lock_as_ranges(ids: impl Iterator<Item = i32>) -> String {
    ids.map(|id| format!("SELECT FROM job WHERE id >= {id} AND id < {id} + 1 FOR UPDATE;"))
        .collect()
}

#[test]
fn skip_locked_never_skips_the_rows_between_many_locks_in_silence() {
    const TAKE: &str =
        "SELECT count(*) FROM (SELECT FROM job WHERE <picked> FOR UPDATE SKIP LOCKED) it";
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        let (holder, worker) = (&mut connect(&url).unwrap(), &mut connect(&url).unwrap());
        sql(&url, "CREATE TABLE job (id int PRIMARY KEY)");
        sql(&url, "INSERT INTO job SELECT generate_series(1, 20000)");
        let mut take = |picked: &str| match worker.query_one(&TAKE.replace("<picked>", picked), &[])
        {
            Ok(row) => row.get::<_, i64>(0).to_string(),
            Err(error) => error.code().unwrap().code().to_owned(),
        };
        for mode in ["UPDATE", "SHARE"] {
            let locks = lock_as_ranges((1..2000).step_by(2)).replace("UPDATE", mode);
            holder.batch_execute(&format!("BEGIN; {locks}")).unwrap();
            assert_eq!(take("id <= 2000"), "1000", "{mode}");
            holder.batch_execute("ROLLBACK").unwrap();
        }
        holder.batch_execute(&format!("BEGIN; {}", lock_as_ranges((1..20000).step_by(2)))).unwrap();
        assert_eq!(take("id IN (1, 2, 4001, 12001, 19999)"), "1");
        assert_eq!(take("id = 4002"), "54000");
        holder.batch_execute("ROLLBACK").unwrap();
    }
}

#[test]
fn cursors_and_savepoints_claim_and_give_the_rows_that_postgresql_does() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let client = &mut connect(&url).unwrap();
    sql(&url, "CREATE TABLE job (id int PRIMARY KEY); CREATE SEQUENCE turn");
    sql(&url, "INSERT INTO job SELECT generate_series(0, 300)");
    let span = lock_as_ranges((301..4500).chain(1..=300).chain(-5000..0));
    for holding in [
        "DECLARE c CURSOR FOR SELECT FROM job FOR UPDATE; FETCH c",
        &format!("DELETE FROM job WHERE id = 0; SAVEPOINT s; {span} ROLLBACK TO s"),
    ] {
        client.batch_execute(&format!("BEGIN; {holding}")).unwrap();
        let given = sql(&url, "SELECT count(*) FROM (SELECT FROM job FOR UPDATE SKIP LOCKED) it");
        assert_eq!(given, "300");
        client.batch_execute("ROLLBACK").unwrap();
    }
    for query in [
        "id FROM job WHERE pg_try_advisory_lock(id)",
        "setval('turn', (SELECT max(id) FROM job other WHERE other.id <= job.id)) FROM job",
        "set_config('app.job', id::text, true) FROM job",
    ] {
        let few = "BEGIN; DELETE FROM job WHERE id NOT IN (1, 2, 3)";
        let script = format!("{few}; DECLARE c CURSOR FOR SELECT {query}; DELETE FROM job");
        client.batch_execute(&script).unwrap();
        assert_eq!(client.execute("FETCH ALL c", &[]).unwrap(), 3, "{query}");
        client.batch_execute("ROLLBACK; SELECT pg_advisory_unlock_all()").unwrap();
    }
}

/// One partition meets the key that is taken, when the others have inserted their shares.
#[test]
fn a_copy_into_all_partitions_at_once_names_the_line_whose_key_is_taken() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    cluster.run("db split shop --partitions 3 --by hash --wait");
    sql(&url, "CREATE TABLE t (id int PRIMARY KEY, twin int UNIQUE, boss int REFERENCES t)");
    let (client, statement) = (&mut connect(&url).unwrap(), "COPY t FROM STDIN CSV");
    let lines = String::from_iter((1..=3000).map(|id| format!("{id},{id},{}\n", 3001 - id)));
    for bad in ["2500,0,1\n", "7,0,1\n", "0,7,1\n"] {
        let error = copy_in(client, statement, (lines.clone() + bad).as_bytes()).unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!((error.code().code(), error.where_()), ("23505", Some("COPY t, line 3001")));
    }
    assert_eq!(copy_in(client, statement, lines.as_bytes()).unwrap(), 3000);
    assert_eq!(sql(&url, "SELECT count(*) FROM t WHERE twin = id"), "3000");
}
