import asyncio
import os
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from ipaddress import ip_address
from uuid import uuid4

import asyncpg
import pytest


def with_pool(test):
    async def run():
        async with asyncpg.create_pool(os.environ["DATABASE_URL"]) as pool:
            await test(pool)

    return lambda: asyncio.run(run())


@with_pool
async def test_values_come_back_as_they_went(pool):
    placed = datetime(2024, 2, 29, 23, 59, 1, 5, timezone.utc)
    sent = ("paid", ["new"], uuid4(), placed, timedelta(2, 3), ["a", None], b"\0\xff", ip_address("::1"), '{"a": 1}')
    names = "status, history, token, placed, lead_time, tags, receipt, origin, details"
    marks = ", ".join(f"${number + 1}" for number in range(len(sent)))
    insert = f"INSERT INTO purchase (customer_id, {names}) VALUES (1, {marks}) RETURNING {names}"
    assert tuple(await pool.fetchrow(insert, *sent)) == sent


@with_pool
async def test_concurrent_transfers_keep_the_total(pool):
    async def transfer():
        async with pool.acquire() as db, db.transaction():
            await db.execute("UPDATE customer SET balance = balance - $1 WHERE id = 1", Decimal("0.25"))
            await db.execute("UPDATE customer SET balance = balance + $1 WHERE id = 2", Decimal("0.25"))

    await asyncio.gather(*(transfer() for _ in range(100)))
    assert await pool.fetchval("SELECT array_agg(balance ORDER BY id) FROM customer") == [75, 125]
    with pytest.raises(asyncpg.CheckViolationError):
        await pool.execute("UPDATE customer SET balance = -1")


@with_pool
async def test_bulk_loading_and_a_cursor(pool):
    async with pool.acquire() as db, db.transaction():
        await db.execute("CREATE TEMP TABLE staged (id int, status status) ON COMMIT DROP")
        await db.copy_records_to_table("staged", records=[(number, "sent") for number in range(1000, 2000)])
        await db.executemany("INSERT INTO staged VALUES ($1, 'sent')", [[2000], [2001]])
        await db.execute("INSERT INTO purchase (id, status, customer_id) SELECT *, 2 FROM staged")
        cursor = db.cursor("SELECT id FROM purchase WHERE status = $1 ORDER BY id", "sent")
        assert [row["id"] async for row in cursor] == list(range(1000, 2002))


@with_pool
async def test_a_cached_statement_survives_a_change_of_its_table(pool):
    async with pool.acquire() as db:
        assert len(await db.fetchrow("SELECT * FROM customer")) == 3
        await db.execute("ALTER TABLE customer ADD nickname text")
        assert len(await db.fetchrow("SELECT * FROM customer")) == 4


@with_pool
async def test_a_connection_goes_back_to_its_pool_clean(pool):
    async with pool.acquire() as db:
        await db.execute("SELECT pg_advisory_lock(1)")
        assert not await pool.fetchval("SELECT pg_try_advisory_lock(1)")
        with pytest.raises(asyncio.TimeoutError):
            await db.execute("SELECT pg_sleep(60)", timeout=0.05)
        other = await pool.acquire()
    assert await other.fetchval("SELECT pg_try_advisory_lock(1)")
    await pool.release(other)
