"""The jobs of scripts/tenfold. Each prepares, does its work inside `run.measured()`, and checks the outcome.

Its work is in proportion to `run.n`. A new feature gets a job here.
"""
import shutil, subprocess, time
from pathlib import Path

from cluster import connect, postgres

JOBS = {}
CUSTOMERS = "CREATE TABLE customer (id bigint PRIMARY KEY); INSERT INTO customer SELECT generate_series(0, {n} / 10)"
ORDERS = "CREATE TABLE orders (id bigint PRIMARY KEY, customer bigint, total int, ref text); CREATE INDEX ON orders (customer)"
# Keys come in no order, as random ones do. The multiplier is a prime, so each id below n comes once.
ROWS = "SELECT id, id / 10 AS customer, 1 AS total, 'r' || id AS ref FROM (SELECT i * 7919 % {n} AS id FROM generate_series(0::bigint, {n} - 1) i) ids"
FILLED = f"{ORDERS}; INSERT INTO orders {ROWS}"
INTACT = "SELECT count(*) = {n} AND sum(id) = {n}::bigint * ({n} - 1) / 2 AND sum(total) = {n} FROM orders"
TARGET = "CREATE TABLE target (id bigint PRIMARY KEY, customer bigint, total int, ref text)"
IN_TARGET = INTACT.replace("orders", "target")


def job(function):
    JOBS[function.__name__] = function


def execute(run, *texts, url=None):
    """Runs each statement by itself, and gives the rows of the last."""
    with connect(url or run.url) as session:
        for statement in "; ".join(texts).format(n=run.n).split("; "):
            result = session.execute(statement)
        return result.description and result.fetchall()


def check(run, query=INTACT, url=None):
    assert execute(run, query, url=url) == [(True,)], f"this is not true: {query}"


def in_sql(name, prepare, work, outcome=INTACT):
    def function(run):
        execute(run, prepare)
        with run.measured():
            answer = execute(run, work)
        assert answer in (None, [(True,)]), f"this is not true: {work}"
        check(run, outcome)
    JOBS[name] = function


def call(*words, **options):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, **options)
    assert done.returncode == 0, f"{words[0]}: {done.stderr[-300:]}"
    return done.stdout


# Large statements
in_sql("insert", ORDERS, f"INSERT INTO orders {ROWS}")
in_sql("insert_among_rows", f"{FILLED}; DELETE FROM orders WHERE id % 10 > 0", f"INSERT INTO orders SELECT * FROM ({ROWS}) new WHERE id % 10 > 0")
in_sql("insert_select", f"{FILLED}; {TARGET}", "INSERT INTO target TABLE orders", IN_TARGET)
in_sql("create_table_as", FILLED, "CREATE TABLE target AS TABLE orders", IN_TARGET)
in_sql("refresh_view", f"{FILLED}; CREATE MATERIALIZED VIEW target AS TABLE orders WITH NO DATA", "REFRESH MATERIALIZED VIEW target", IN_TARGET)
in_sql("update", FILLED, "UPDATE orders SET customer = customer + 1, total = 2", "SELECT sum(total) = 2 * {n} FROM orders WHERE customer > 0")
in_sql("delete", FILLED, "DELETE FROM orders WHERE total = 1", "SELECT count(*) = 0 FROM orders")
in_sql("delete_cascade", f"{FILLED}; {CUSTOMERS}; ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customer ON DELETE CASCADE",
       "DELETE FROM customer", "SELECT count(*) = 0 FROM orders")
in_sql("upsert", FILLED, f"INSERT INTO orders {ROWS} ON CONFLICT (id) DO UPDATE SET total = 2", "SELECT sum(total) = 2 * {n} FROM orders")
in_sql("merge_statement", f"{FILLED}; {TARGET}; INSERT INTO target SELECT id, 0, 0 FROM orders WHERE id % 2 = 0",
       "MERGE INTO target t USING orders o ON t.id = o.id WHEN MATCHED THEN UPDATE SET total = 1 WHEN NOT MATCHED THEN INSERT VALUES (o.id, 0, 1)", IN_TARGET)
in_sql("deferred_foreign_key", f"{CUSTOMERS}; {ORDERS}; ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customer INITIALLY DEFERRED",
       f"INSERT INTO orders {ROWS}")
in_sql("trigger", f"{ORDERS}; {TARGET}; CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO target VALUES (NEW.*);RETURN NULL;END'; "
       "CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()", f"INSERT INTO orders {ROWS}", IN_TARGET)
in_sql("serial_and_uuid", "CREATE TABLE t (id bigserial PRIMARY KEY, key uuid UNIQUE DEFAULT gen_random_uuid(), n int)",
       "INSERT INTO t (n) SELECT generate_series(1, {n})", "SELECT count(DISTINCT id) = {n} FROM t")
in_sql("lock_all_rows", FILLED, "SELECT count(*) = {n} FROM (SELECT id FROM orders WHERE total = 1 FOR UPDATE) locked")
in_sql("temporary_table", FILLED, f"CREATE TEMPORARY TABLE target AS TABLE orders; {IN_TARGET}")

# Queries
in_sql("sort", FILLED, "SELECT count(*) = {n} - 1 FROM (SELECT * FROM orders ORDER BY ref, md5(ref) OFFSET 1) sorted")
in_sql("group", FILLED, "SELECT count(DISTINCT ref) = {n} FROM (SELECT ref, sum(total) FROM orders GROUP BY ref) groups")
in_sql("join", FILLED, "SELECT count(*) = {n} FROM orders a JOIN orders b USING (ref)")
in_sql("window", FILLED, "SELECT max(running) = {n} FROM (SELECT sum(total) OVER (ORDER BY ref) AS running FROM orders) sums")
in_sql("lookups", FILLED, "SELECT count(*) = {n} / 10 FROM generate_series(0, {n} / 10 - 1) i WHERE (SELECT sum(total) FROM orders WHERE customer = i) = 10")

# Changes of tables
in_sql("create_index", FILLED, "CREATE UNIQUE INDEX ON orders (ref)", "SELECT count(*) = {n} FROM orders WHERE ref > ''")
in_sql("create_gin_index", FILLED, "CREATE INDEX CONCURRENTLY ON orders USING gin ((ARRAY[customer, total]))")
in_sql("add_foreign_key", f"{FILLED}; {CUSTOMERS}", "ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customer")
in_sql("add_check", FILLED, "ALTER TABLE orders ADD CHECK (total > 0), ALTER ref SET NOT NULL")
in_sql("change_type", FILLED, "ALTER TABLE orders ALTER customer TYPE numeric")
in_sql("add_serial", FILLED, "ALTER TABLE orders ADD position serial", "SELECT count(DISTINCT position) = {n} FROM orders")

# Partitioned tables
PARTITIONED = "CREATE TABLE target (id bigint PRIMARY KEY, customer bigint, total int, ref text) PARTITION BY RANGE (id)"
in_sql("attach_subtable", f"{FILLED}; {PARTITIONED}", "ALTER TABLE target ATTACH PARTITION orders FOR VALUES FROM (0) TO ({n})", IN_TARGET)


@job
def many_subtables(run):
    execute(run, PARTITIONED)
    with run.measured():
        execute(run, *(f"CREATE TABLE t{low} PARTITION OF target FOR VALUES FROM ({low}) TO ({low + 2000})" for low in range(0, run.n, 2000)),
                f"INSERT INTO target {ROWS}")
    check(run, IN_TARGET)


@job
def many_tables(run):
    with run.measured():
        execute(run, *(f"CREATE TABLE t{i} (id serial PRIMARY KEY, name text UNIQUE)" for i in range(run.n // 1000)))
        assert call("pg_dump", "--schema-only", run.url).count("CREATE TABLE") == run.n // 1000


# The protocol
def copy_in(run, count, width):
    execute(run, ORDERS)
    with run.measured(), connect(run.url) as session, session.cursor().copy("COPY orders FROM STDIN") as copy:
        for i in range(count):
            copy.write(f"{i * 7919 % count}\t{i // 10}\t1\t{i:x<{width}}\n")
    check(run, f"SELECT count(*) = {count} AND sum(length(ref)) = {count * width} FROM orders")


JOBS["copy_narrow_rows"] = lambda run: copy_in(run, run.n, 10)
JOBS["copy_wide_rows"] = lambda run: copy_in(run, run.n // 100, 30_000)


@job
def cursor(run):
    execute(run, FILLED)
    with run.measured(), connect(run.url, autocommit=False) as session, session.cursor("walk") as rows:
        rows.itersize = 1000
        assert sum(1 for _ in rows.execute("SELECT * FROM orders ORDER BY customer")) == run.n


def in_one_transaction(name, prepare, statements, outcome):
    """A fiftieth of the size in rounds, in a pipeline."""
    def function(run):
        execute(run, ORDERS, prepare)
        with run.measured(), connect(run.url, autocommit=False) as session, session.pipeline():
            for i in range(run.n // 50):
                for statement in statements:
                    session.execute(statement.format(i=i))
        check(run, outcome)
    JOBS[name] = function


INSERT, ALL_INSERTED = "INSERT INTO orders VALUES ({i}, 0, 1)", "SELECT count(*) = {n} / 50 FROM orders"
in_one_transaction("many_statements", TARGET, [INSERT, "SELECT total FROM orders WHERE id = {i}"], ALL_INSERTED)
in_one_transaction("many_savepoints", TARGET, ["SAVEPOINT s", INSERT, "SAVEPOINT t", "DELETE FROM orders WHERE id = {i}", "ROLLBACK TO t"], ALL_INSERTED)
in_one_transaction("one_key_many_times", TARGET, ["DELETE FROM orders WHERE customer = 0", INSERT], "SELECT count(*) = 1 FROM orders")
in_one_transaction("many_advisory_locks", TARGET, ["SELECT pg_advisory_xact_lock({i})", INSERT], ALL_INSERTED)
in_sql("procedure_that_commits", f"{ORDERS}; CREATE PROCEDURE fill() LANGUAGE plpgsql AS "
       "'BEGIN FOR i IN 0..{n} / 100 - 1 LOOP INSERT INTO orders SELECT i * 100 + j, i, 1 FROM generate_series(0, 99) j;COMMIT;END LOOP;END'", "CALL fill()")


@job
def queue(run):
    execute(run, ORDERS, "INSERT INTO orders SELECT generate_series(1, {n} / 10)")
    claim, taken = "DELETE FROM orders WHERE id IN (SELECT id FROM orders ORDER BY id LIMIT 20 FOR UPDATE SKIP LOCKED)", 0
    with run.measured(), connect(run.url) as session:
        while count := session.execute(claim).rowcount:
            taken += count
    assert taken == run.n // 10


@job
def notifications(run):
    with run.measured(), connect(run.url) as listener:
        heard = []
        listener.add_notify_handler(lambda notice: heard.append(int(notice.payload)))
        listener.execute("LISTEN news")
        execute(run, "SELECT count(pg_notify('news', i::text)) FROM generate_series(1, {n} / 10) i")
        while len(heard) < run.n // 10:
            listener.execute("SELECT 1")
    assert heard == list(range(1, run.n // 10 + 1))


@job
def many_sessions(run):
    execute(run, ORDERS)
    with run.measured():
        sessions = [connect(run.url, autocommit=False) for _ in range(run.n // 2000)]
        for i, session in enumerate(sessions):
            session.execute(INSERT.format(i=i))
        for session in sessions:
            session.commit()
    check(run, "SELECT count(*) = {n} / 2000 FROM orders")


@job
def many_databases(run):
    with run.measured():
        for i in range(run.n // 2000):
            execute(run, ORDERS, url=run.c.create(f"tenant{i}", tps=10, size="10MB"))
        assert len(run.c.json("db", "list")) == 2 + run.n // 2000


@job
def change_stream(run):
    execute(run, ORDERS, "CREATE PUBLICATION everything FOR ALL TABLES", "SELECT pg_create_logical_replication_slot('copy', 'pgoutput')")
    with run.measured():
        (end,), = execute(run, f"INSERT INTO orders {ROWS}", "SELECT pg_current_wal_lsn()::text")
        call("pg_recvlogical", "--dbname", run.url, "--slot=copy", "--start", "--no-loop", "--endpos", end, "--option=proto_version=1",
             "--option=publication_names=everything", "--file", run.c.scratch / "changes", "--fsync-interval=0")
    assert (run.c.scratch / "changes").read_bytes().count(b"t\0\0\0\x011t\0\0\0") >= run.n  # each row's total, before its ref


# Moving in and out, and going back
@job
def dump_and_restore(run):
    execute(run, FILLED)
    copy, dump = run.c.create("copy", tps=100_000, size="10GB"), run.c.scratch / "dump"
    with run.measured():
        call("pg_dump", "--format=directory", "--jobs=2", "--file", dump, run.url)
        call("pg_restore", "--no-owner", "--jobs=2", "--dbname", copy, dump)
    check(run, url=copy)


@job
def import_from_postgresql(run):
    with postgres(run.spare_port, "--wal_level=logical") as source:
        execute(run, FILLED, CUSTOMERS, "ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customer", url=source)
        with run.measured():
            url = run.c("db", "import", "copy", "--from", source, "--tps", 100_000, "--finish", timeout=None).split()[-1]
    check(run, url=url)


def archive(run):
    run.c("fleet", "backups", "--to", run.c.scratch / "backups")


@job
def backup_and_restore(run):
    execute(run, FILLED)
    archive(run)
    with run.measured():
        url = run.c("db", "restore", "copy", "--from", run.c("db", "backup", "shop", "--force", timeout=None), timeout=None)
    check(run, url=url)


def restore_from_archive(run, then=lambda: None):
    archive(run)
    run.c("db", "backup", "shop")
    execute(run, FILLED)
    then()
    with run.measured():
        url = run.c("db", "restore", "copy", "--from", "shop", "--at", "latest", timeout=None)
    check(run, url=url)


JOBS["restore_from_archive"] = restore_from_archive
JOBS["restore_across_a_split"] = lambda run: restore_from_archive(run, lambda: run.c.split("shop", 2))


@job
def rewind(run):
    execute(run, FILLED)
    archive(run)
    run.c("db", "backup", "shop", timeout=None)
    time.sleep(2)
    (moment,), = execute(run, "SELECT now()")
    time.sleep(2)
    execute(run, "UPDATE orders SET total = 0 WHERE id % 10 = 0")
    with run.measured():
        run.c("db", "rewind", "shop", "--to", moment.isoformat(), timeout=None)
    check(run)


# What operators do
def operation(function):
    def filled_and_checked(run):
        execute(run, FILLED)
        with run.measured():
            function(run.c)
        check(run)
    JOBS[function.__name__] = filled_and_checked


@operation
def split_by_hash(c):
    c("db", "split", "shop", "--partitions", 4, "--by", "hash", "--wait", timeout=None)


@operation
def split_and_merge(c):
    for partitions in 2, 1:
        c("db", "split", "shop", "--partitions", partitions, "--by", "hash", "--wait", timeout=None)


@operation
def drain(c):
    c("local", "add", "--dir", c.dir, "--nodes", 1)
    c("fleet", "drain", 2, timeout=None)


@operation
def restart(c):
    c.kill(2), c.start(2)
    assert c.all_up(float("inf"))


@operation
def rebuild_empty_disk(c):
    disk = Path(c.node(2)["data_dir"])
    c.kill(2), shutil.rmtree(disk), disk.mkdir(0o700), c.start(2)
    assert c.all_up(float("inf"))


@job
def purge(run):
    execute(run, FILLED)
    with run.measured():
        run.c("db", "drop", "shop", "--purge", timeout=None)
    assert [database["name"] for database in run.c.json("db", "list")] == ["neighbour"]
