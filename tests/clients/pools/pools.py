"""pools.py KIND: see README.md."""

import asyncio
import os
import random
import sys
import threading
import time
from urllib.parse import parse_qsl, urlsplit

URL = os.environ["DATABASE_URL"]
PAUSE_SECONDS = int(os.environ["PAUSE_MS"]) / 1000
WORKERS = 8
READ = "SELECT balance FROM account WHERE id = %s"
DEPOSIT = "UPDATE account SET balance = balance + 1 WHERE id = %s"
WITHDRAW = "UPDATE account SET balance = balance - 1 WHERE id = %s"


def psycopg_pool(checks):
    from psycopg_pool import ConnectionPool

    pool = ConnectionPool(URL, min_size=WORKERS, open=True, check=ConnectionPool.check_connection if checks else None)

    def request(write, reads, worker):
        with pool.connection() as connection:
            if write:
                with connection.transaction():
                    connection.execute(write, [worker])
            if reads:
                connection.execute(READ, [worker]).fetchone()

    return request


def sqlalchemy(checks):
    from sqlalchemy import create_engine

    engine = create_engine(URL.replace("postgres:", "postgresql:"), pool_size=WORKERS, pool_pre_ping=checks)

    def request(write, reads, worker):
        with engine.connect() as connection:
            if write:
                connection.exec_driver_sql(write, (worker,))
                connection.commit()
            if reads:
                connection.exec_driver_sql(READ, (worker,)).one()

    return request


def django(checks):
    from django.conf import settings
    from django.db import close_old_connections, connection, transaction

    url = urlsplit(URL)
    database = {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": url.path[1:],
        "USER": url.username,
        "PASSWORD": url.password,
        "HOST": url.hostname,
        "PORT": url.port,
        "OPTIONS": dict(parse_qsl(url.query)),
        "CONN_MAX_AGE": None,
        "CONN_HEALTH_CHECKS": checks,
    }
    settings.configure(DATABASES={"default": database})

    def request(write, reads, worker):
        # As Django does when a request starts and finishes.
        close_old_connections()
        try:
            if write:
                with transaction.atomic(), connection.cursor() as cursor:
                    cursor.execute(write, [worker])
            if reads:
                with connection.cursor() as cursor:
                    cursor.execute(READ, [worker])
        finally:
            close_old_connections()

    return request


def asyncpg(_checks):
    import asyncpg

    loop = asyncio.new_event_loop()
    pool = loop.run_until_complete(asyncpg.create_pool(URL, min_size=WORKERS, max_size=WORKERS, loop=loop))
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def request(write, reads, worker):
        async with pool.acquire() as connection:
            if write:
                async with connection.transaction():
                    await connection.execute(write % "$1", worker)
            if reads:
                await connection.fetchval(READ % "$1", worker)

    return lambda *arguments: asyncio.run_coroutine_threadsafe(request(*arguments), loop).result()


def work(request, worker):
    while True:
        time.sleep(random.uniform(0, 2 * PAUSE_SECONDS))
        try:
            request(*random.choice([(None, True), (DEPOSIT, False), (WITHDRAW, True)]), worker)
            sys.stdout.write("ok\n")
        except Exception as error:
            sys.stdout.write(f"error {error!r}\n")


kind, _, checked = sys.argv[1].partition("+")
request = globals()[kind](bool(checked))
for worker in range(1, WORKERS):
    threading.Thread(target=work, args=(request, worker)).start()
work(request, 0)
