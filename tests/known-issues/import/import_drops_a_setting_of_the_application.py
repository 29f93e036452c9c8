#!/usr/bin/python3
"""An application keeps `app.vat` in postgresql.conf, and reads it in its queries. An import by a role with just the documented rights drops it,
and `current_setting('app.vat', true)` is NULL afterwards. So a total that falls back on no tax is another.

Promise: an import brings "the server's settings on which answers depend", and one that it cannot bring is a fault (docs/importing.md).
Cause: without the right to `pg_file_settings`, `initial` searches only the schema's text (server/cli/src/import/settings.rs:109).
It passes if the setting comes, or if the import refuses.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *


def imported(name, grants):
    source = pg.create(name, "CREATE TABLE t (id int PRIMARY KEY)")
    sql(pg.url(name, "postgres"), grants)
    first = pg.start_import(c, name, source)
    if not first.follows():
        return "refused"
    last = pg.start_import(c, name, source, "--finish")
    assert last.code() == 0, last.said
    return sql(last.new_url(), "SELECT current_setting('app.vat', true)")[0][0]


with Source(**{"app.vat": "0.19"}) as pg, Cluster(*SMALL) as c:
    assert imported("control", "GRANT SELECT ON pg_file_settings TO owner; GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO owner") == "0.19"
    value = imported("shop", "SELECT")
verdict(value is None, f"app.vat was 0.19 at the source, and after the import it is {value}")
