import os
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from enum import Enum
from ipaddress import ip_address
from uuid import uuid4

import psycopg
import pytest
from psycopg.types.enum import EnumInfo, register_enum
from psycopg.types.json import Jsonb

Status = Enum("Status", "new paid sent")


@pytest.fixture
def db():
    with psycopg.connect(os.environ["DATABASE_URL"]) as connection:
        yield connection
        connection.rollback()


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_values_come_back_as_they_went(db, mark):
    register_enum(EnumInfo.fetch(db, "status"), db, Status)
    placed = datetime(2024, 2, 29, 23, 59, 1, 5, timezone.utc)
    sent = (Status.paid, [Status.new], uuid4(), placed, timedelta(2, 3), ["a", None], b"\0\xff", ip_address("::1"))
    names = "status, history, token, placed, lead_time, tags, receipt, origin, details"
    insert = f"INSERT INTO purchase (customer_id, {names}) VALUES (1{f', {mark}' * 9}) RETURNING {names}"
    back = db.execute(insert, (*sent, Jsonb({"a": [1.5]})), binary=mark == "%b").fetchone()
    assert back == (*sent, {"a": [1.5]})


def test_an_error_names_its_constraint_and_a_savepoint_undoes_it(db):
    db.execute("UPDATE customer SET balance = 1 WHERE id = 1")
    with pytest.raises(psycopg.errors.UniqueViolation) as raised, db.transaction():
        db.execute("INSERT INTO customer (email) VALUES (%s)", ["ann@example.com"])
    assert raised.value.diag.constraint_name == "customer_email_key"
    assert db.execute("SELECT sum(balance) FROM customer").fetchone() == (Decimal("101.00"),)


def test_a_pipeline_of_prepared_statements(db):
    cursor = db.cursor()
    emails = [[f"{number}@example.com"] for number in range(300)]
    cursor.executemany("INSERT INTO customer (email) VALUES (%s)", emails)
    assert cursor.rowcount == 300
    with db.pipeline():
        found = [db.execute("SELECT email FROM customer WHERE email = %s", one) for one in emails]
    assert [list(cursor.fetchone()) for cursor in found] == emails


@pytest.mark.parametrize("form", ["text", "binary"])
def test_copy_and_a_server_side_cursor(db, form):
    with db.cursor().copy(f"COPY purchase (id, customer_id, status) FROM STDIN (FORMAT {form})") as copy:
        copy.set_types(["int4", "int8", "text"])
        for number in range(1000, 3000):
            copy.write_row((number, 2, "sent"))
    with db.cursor("sent") as cursor:
        cursor.execute("SELECT id FROM purchase WHERE status = %s ORDER BY id", ["sent"])
        assert [number for (number,) in cursor] == list(range(1000, 3000))


def test_a_statement_times_out(db):
    db.execute("SET statement_timeout = 50")
    with pytest.raises(psycopg.errors.QueryCanceled):
        db.execute("SELECT pg_sleep(60)")


def test_workers_share_a_queue_without_retrying(db):
    db.execute("CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 200)")
    db.commit()
    take = "DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"

    def work(_):
        with psycopg.connect(os.environ["DATABASE_URL"], autocommit=True) as own:
            return [number for (number,) in iter(lambda: own.execute(take).fetchone(), None)]

    with ThreadPoolExecutor(4) as pool:
        assert sorted(sum(pool.map(work, range(4)), [])) == list(range(1, 201))
