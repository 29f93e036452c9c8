#!/usr/bin/python3
"""Small differences from PostgreSQL. Each is given in silence.

- `SET DateStyle = 'default'` gives the built-in style, and not the database's, so '02/03/2024' is then read as February. PostgreSQL gives the stored one.
- An HNSW index on `(v::vector(2))` admits a vector of three dimensions, and the search that it was made for then fails for everyone. pgvector refuses the row.
- `vector` loses the sign of -0, as docs/compatibility.md states.
- `JSON_VALUE($1, ...)` describes its parameter as jsonb, where PostgreSQL 18 says text. A driver that goes by that encodes a string of JSON twice.

Promise: "Answers, types and SQLSTATEs are PostgreSQL's" (docs/promises.md).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *

with Cluster(*SMALL) as c:
    url = c.create("app")
    sql(url, "ALTER DATABASE app SET DateStyle = 'ISO, DMY'; CREATE EXTENSION vector; CREATE TABLE e (v vector); CREATE INDEX ON e USING hnsw ((v::vector(2)) vector_l2_ops)")
    with connect(url) as session:
        month = lambda: session.execute("SELECT extract(month FROM '02/03/2024'::date)").fetchone()[0]
        assert month() == 3 and outcome(url, "INSERT INTO e VALUES ('[1,2]')") == "INSERT 0 1", "the controls"
        session.execute("SET DateStyle = 'default'")
        session.pgconn.prepare(b"value", b"SELECT JSON_VALUE($1, '$.a')")
        seen = {
            "DateStyle": month() != 3,
            "dimensions": outcome(url, "INSERT INTO e VALUES ('[1,2,3]')") == "INSERT 0 1",
            "-0": outcome(url, "SELECT '[-0]'::vector::text") == [("[0]",)],
            "JSON_VALUE": session.pgconn.describe_prepared(b"value").param_type(0) != 25,
        }
verdict(any(seen.values()), f"these differ: {[it for it in seen if seen[it]]}")
