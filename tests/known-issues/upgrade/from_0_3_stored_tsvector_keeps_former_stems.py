#!/usr/bin/python3
"""With PostgreSQL's usual recipe for search, a generated tsvector, a row with ёлка is found on 0.3.0, and missed as soon as the nodes run the new build.
There is no warning until `fleet upgrade` and the table's comparison, and the row stays missed until someone recomputes the column. The control is a word without ё.

Cause: the stems of a query have been corrected, and query/sql/src/catalog/corrections.rs guards only indexes.
"""
import os, sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
os.environ["PREVIOUS_ROOKERY_BIN"] = os.environ["ROOKERY_0_3_BIN"]
from _recovery import *
from _releases import Released


def search(word):
    with connect(url) as k:
        warnings = []
        k.add_notice_handler(warnings.append)
        return k.execute("SELECT count(*) FROM d WHERE s @@ plainto_tsquery('russian', %s)", [word]).fetchone()[0], len(warnings)


with Released(*SMALL) as c:
    url = c.create("shop", 10, "100MB")
    sql(url, "CREATE TABLE d (v text PRIMARY KEY, s tsvector GENERATED ALWAYS AS (to_tsvector('russian', v)) STORED); INSERT INTO d VALUES ('ёлка'), ('сосна')")
    assert search("ёлка") == (1, 0)
    c.roll()
    seen = [(time.sleep(2), search("ёлка"))[1] for _ in range(3)]
    assert search("сосна")[0] == 1, "the control"
verdict(seen[-1] == (0, 0), f"rows and warnings: {seen}")
