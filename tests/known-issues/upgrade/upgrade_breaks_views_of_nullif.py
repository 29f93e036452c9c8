#!/usr/bin/python3
"""After the upgrade from 0.2.0, a materialized view of NULLIF(date, timestamp) can never be refreshed (42804), a view on a view of it cannot be read (42725),
and `pg_dump` of the database fails.

Promise: "Every build reads the disks and backups of every earlier format" (docs/promises.md). CHANGELOG.md says only that such a NULLIF "has its first operand's
type, also in an existing view".
Cause: stored text is bound anew with the corrected type, though the materialized view's column and the outer view were made for the former one.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *
from _releases import Released

SCHEMA = """CREATE TABLE t (due {}, paid timestamp); INSERT INTO t VALUES ('2024-01-01', '2024-01-02');
    CREATE MATERIALIZED VIEW kept AS SELECT NULLIF(due, paid) AS due FROM t; CREATE VIEW open AS SELECT NULLIF(due, paid) AS due FROM t;
    CREATE VIEW reminder AS SELECT due + '7 days' AS at FROM open"""


def errors(url):
    return [it for it in (outcome(url, "REFRESH MATERIALIZED VIEW kept"), outcome(url, "SELECT * FROM reminder")) if str(it)[0].isdigit()]


with Released(*SMALL) as c:
    control, url = c.create("control"), c.create("app")
    sql(control, SCHEMA.format("timestamp")), sql(url, SCHEMA.format("date"))
    assert not errors(url)
    c.upgrade()
    assert not errors(control), "the control"
    seen = errors(url)
verdict(bool(seen), f"after the upgrade: {seen}")
