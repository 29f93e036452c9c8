"""A consumer of the change stream, on libpq, and a copy that it keeps."""
import select, struct, sys, threading
from pathlib import Path

from cluster import *
from _postgres import Source, wait_for
from psycopg import pq


class Refused(Exception):
    def __init__(self, state, message):
        super().__init__(f"{state} {message}")
        self.state = state


def lsn(text):
    high, low = str(text).split("/")
    return int(high, 16) << 32 | int(low, 16)


def spelled(position):
    return f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"


def present(url):
    return lsn(sql(url, "SELECT pg_current_wal_lsn()::text")[0][0])


def slots(url):
    """Each slot's wal_status and safe_wal_size."""
    return {name: rest for name, *rest in sql(url, "SELECT slot_name::text, wal_status, safe_wal_size FROM pg_replication_slots")}


class Consumer:
    """A replication connection."""

    def __init__(self, url, **options):
        self.pq = pq.PGconn.connect(make_conninfo(url, replication="database", connect_timeout=20, **options).encode())
        if self.pq.status != pq.ConnStatus.OK:
            raise Refused("08001", self.pq.error_message.decode())
        self.tables, self.changes, self.position = {}, None, 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.pq.finish()

    def check(self, result):
        if result is None or result.status == pq.ExecStatus.FATAL_ERROR:
            state = result and result.error_field(pq.DiagnosticField.SQLSTATE)
            raise Refused(state.decode() if state else "08006", (result or self.pq).error_message.decode().strip())
        return result

    def __call__(self, command):
        result = self.check(self.pq.exec_(command.encode()))
        text = lambda value: None if value is None else value.decode()
        return [tuple(text(result.get_value(row, column)) for column in range(result.nfields)) for row in range(result.ntuples)]

    def start(self, slot, publications="everything", position=0, options=""):
        self.tables, self.changes = {}, None
        self(f"START_REPLICATION SLOT {slot} LOGICAL {spelled(position)} (proto_version '1', publication_names '{publications}'{options})")
        return self

    def confirm(self, position, wants_reply=False):
        self.pq.put_copy_data(struct.pack("!cQQQQ?", b"r", position, position, position, 0, wants_reply))
        self.pq.flush()

    def stop(self):
        self.pq.put_copy_end()
        while self.pq.get_copy_data(0)[0] > 0:
            pass
        while (result := self.pq.get_result()) is not None:
            self.check(result)

    def next(self, seconds=1):
        """The next transaction's changes, or None if there is none for so long, or a keepalive comes. `position` is how far it has come."""
        end = time.time() + seconds
        while True:
            length, data = self.pq.get_copy_data(1)
            if length < 0:
                self.check(self.pq.get_result())
                raise Refused("08006", "the stream has ended")
            if length == 0:
                if not select.select([self.pq.socket], [], [], max(0, end - time.time()))[0]:
                    return None
                self.pq.consume_input()
                continue
            data = bytes(data)
            if data[:1] == b"k":
                if data[17]:
                    self.confirm(0)
                if self.changes is None:
                    self.position = max(self.position, struct.unpack_from("!Q", data, 1)[0])
                    return None
            elif (changes := self.take(data)) is not None:
                return changes

    def until(self, position, seconds=60):
        """All transactions up to a position."""
        transactions, end = [], time.time() + seconds
        while self.position < position:
            if time.time() > end:
                raise TimeoutError(f"the stream is at {spelled(self.position)}, not {spelled(position)}")
            if (changes := self.next()) is not None:
                transactions.append(changes)
        return transactions

    def take(self, data):
        at = 26

        def take(shape):
            nonlocal at
            values = struct.unpack_from("!" + shape, data, at)
            at += struct.calcsize("!" + shape)
            return values

        def string():
            nonlocal at
            start, at = at, data.index(b"\0", at) + 1
            return data[start:at - 1].decode(errors="backslashreplace")

        def value():
            nonlocal at
            kind, = take("c")
            if kind in b"nu":
                return None if kind == b"n" else ...
            length, = take("I")
            at += length
            return data[at - length:at].decode(errors="backslashreplace") if kind == b"t" else data[at - length:at]

        tag = data[25:26].decode()
        if tag == "B":
            assert self.changes is None, "a transaction begins within another"
            self.changes = []
        elif tag == "C":
            changes, self.changes, self.position = self.changes, None, take("BQQ")[2]
            return changes
        elif tag == "R":
            (oid,), schema, name, (identity, count) = take("I"), string(), string(), take("cH")
            columns = [(take("B")[0], string(), *take("Ii")) for _ in range(count)]
            self.tables[oid] = name if schema == "public" else f"{schema}.{name}", identity.decode(), columns
        elif tag == "T":
            count, options = take("IB")
            self.changes.append(("T", sorted(self.tables[oid][0] for oid in take(f"{count}I")), options, None, None))
        elif tag in "IUD":
            (name, identity, columns), rows = self.tables[take("I")[0]], {}
            while at < len(data):
                kind, count = take("cH")
                assert count == len(columns), "a row does not fit its table's description"
                rows[kind == b"N"] = {column[1]: value() for column in columns}
            self.changes.append((tag, name, rows.get(False), rows.get(True), (identity, columns)))


def make_slot(url, name):
    sql(url, f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")


def megabyte_table(c, name, size):
    """A database whose one published table has a megabyte. `churn` rewrites it."""
    url = c.create(name, tps=500, size=size)
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 1000); CREATE PUBLICATION everything FOR ALL TABLES")
    return url


def churn(url):
    sql(url, "UPDATE t SET v = (SELECT string_agg(md5(random()::text || id || n), '') FROM generate_series(1, 32) n)")


def subscribe(pg, name, url, schema, options="", publication="everything"):
    """A database at PostgreSQL that has copied the tables, and follows them."""
    sql(pg.url("postgres", "postgres"), f"CREATE DATABASE {name}")
    copy = pg.url(name, "postgres")
    sql(copy, schema)
    sql(copy, f"CREATE SUBSCRIPTION {name} CONNECTION '{url}' PUBLICATION {publication} {options}")
    assert wait_for(lambda: not sql(copy, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'")), "the tables were not copied"
    return copy
