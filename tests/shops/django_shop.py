"""What the Django shops share: baskets, a history of old orders, and timing. See README.md."""

import json
import multiprocessing
import os
import random
import statistics
import sys
import time
from contextlib import contextmanager
from unittest import mock

from django.apps import apps
from django.db import connection, models, transaction

PRICES = [10 + n for n in range(50)]
# The history is made of copies of what so many real checkouts have written.
COPIED_CHECKOUTS = 20
COPIES_AT_ONCE = 100
PAGE_VISITS = 7


def basket(number):
    """The same on every run: one to three products, by Zipf's law, in no particular order."""
    dice = random.Random(number)
    return {int((len(PRICES) + 1) ** dice.random()) - 1: dice.randint(1, 3) for _ in range(dice.randint(1, 3))}


def with_sql_millis(action, *arguments):
    """Its result, and how long it waited for statements and commits."""
    seconds = []

    def timed(call, *arguments):
        began = time.perf_counter()
        try:
            return call(*arguments)
        finally:
            seconds.append(time.perf_counter() - began)

    commit = connection._commit
    with connection.execute_wrapper(timed), mock.patch.object(connection, "_commit", lambda: timed(commit)):
        return action(*arguments), 1000 * sum(seconds)


def last_ids():
    numbered = (it for it in apps.get_models(include_auto_created=True) if isinstance(it._meta.pk, models.AutoField))
    return {it: it._base_manager.aggregate(last=models.Max("pk"))["last"] or 0 for it in numbered if not it._meta.proxy}


@contextmanager
def copied(times):
    """Copies the rows that are added within, with new ids, earlier dates, and new texts where all were different."""
    before = last_ids()
    yield
    added = {model: (before[model], last) for model, last in last_ids().items() if last - before[model] >= COPIED_CHECKOUTS / 2}

    def copy_of(field):
        column = f'"{field.column}"'
        if ids := added.get(field.model if field.primary_key else field.related_model):
            return f"CASE WHEN {column} > {ids[0]} THEN {column} + copy * {ids[1] - ids[0]} ELSE {column} END"
        if isinstance(field, models.CharField):
            texts = [it for it in field.model._base_manager.values_list(field.name, flat=True) if it]
            if len(set(map(str, texts))) == len(texts) > 1:
                return f"left(copy || '.' || {column}, {field.max_length})"
        if isinstance(field, models.UUIDField):
            return f"md5(copy || {column}::text)::uuid"
        return f"{column} - ({times + 1} - copy) * interval '8 hours'" if isinstance(field, models.DateTimeField) else column

    def insertion(model):
        meta, (first, last) = model._meta, added[model]
        columns = ", ".join(f'"{it.column}"' for it in meta.local_concrete_fields)
        values = ", ".join(map(copy_of, meta.local_concrete_fields))
        rows = f'generate_series(%s::int, %s) copy, "{meta.db_table}" WHERE {meta.pk.column} BETWEEN {first + 1} AND {last}'
        return f'INSERT INTO "{meta.db_table}" ({columns}) SELECT {values} FROM {rows} ON CONFLICT DO NOTHING'

    insertions = list(map(insertion, added))
    with connection.cursor() as cursor:
        for done in range(0, times, COPIES_AT_ONCE):
            with transaction.atomic():
                for statement in insertions:
                    cursor.execute(statement, [done + 1, min(done + COPIES_AT_ONCE, times)])
        for model, (first, last) in added.items():
            sequence = f"pg_get_serial_sequence('{model._meta.db_table}', '{model._meta.pk.column}')"
            cursor.execute(f"SELECT setval({sequence}, {last + times * (last - first)})")
        cursor.execute("VACUUM ANALYZE")


def run(order_model, check_out, audit, pages):
    """`check_out` gives an order's id or None. `audit` takes the baskets that shoppers saw placed by their orders'
    ids, the baskets that were copied, and the last id of the history. `pages` gives pages by name, for an order's id."""
    shoppers, checkouts = map(int, sys.argv[1:])
    copies = int(os.environ.get("OLD_ORDERS", 0)) // COPIED_CHECKOUTS
    old = range(checkouts, checkouts + COPIED_CHECKOUTS) if copies else []
    with copied(copies):
        assert all(map(check_out, old))
    last_old_id = last_ids()[order_model]
    connection.close()
    with multiprocessing.get_context("fork").Pool(shoppers) as pool:
        began = time.monotonic()
        orders, millis = zip(*pool.starmap(with_sql_millis, [(check_out, it) for it in range(checkouts)], chunksize=1))
        seconds = time.monotonic() - began
    failed = [number for number, order in enumerate(orders) if order is None]
    placed = {order: basket(number) for number, order in enumerate(orders) if order is not None}
    sql_millis = {"a checkout": statistics.median(millis)}
    for name, visit in pages(max(placed)).items():
        sql_millis[name] = statistics.median(with_sql_millis(visit)[1] for _ in range(PAGE_VISITS))
    wrong = audit(placed, map(basket, old), last_old_id)
    print(json.dumps({"failed": failed, "seconds": seconds, "sql_millis": sql_millis, **wrong}))


def page(browser, url):
    def visit():
        response = browser.get(url)
        assert response.status_code == 200, f"{url} answered {response.status_code}"

    return visit
