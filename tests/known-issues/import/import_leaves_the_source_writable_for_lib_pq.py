#!/usr/bin/python3
"""Go's lib/pq begins every transaction of database/sql with `BEGIN READ WRITE`. Such an application reconnects after step 4, and goes on committing at the source until it has
been pointed at the new URL. If it is quiet for the moments that steps 4 to 7 take, `--finish` exits 0 and removes its slot, and those commits are in no new database.
The application here sends just that, changes no setting, and has no special right. It commits before the switch, and three times in the second after it.

The control sends a plain BEGIN, and gets 25006.

Promise (docs/importing.md): `--finish` "makes the source read-only", and prints "the source is read-only". The one exception that the manual names is a session
that "turns default_transaction_read_only off", which an operator who searches the application for that will not find.
Cause: `refuse_writes` (server/cli/src/import/footprint.rs) only sets a default, which `READ WRITE` overrides. It could take CONNECT away, as the database's owner.
It passes if those commits are refused or arrive, or if the import fails.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _postgres import *


def commits(url, begin, key):
    try:
        with connect(url) as session:
            session.execute(begin), session.execute("INSERT INTO orders VALUES (%s)", [key]), session.execute("COMMIT")
        return True
    except psycopg.Error:
        return False


def lost(name, begin):
    source, app = pg.create(name, "CREATE TABLE orders (id int PRIMARY KEY); GRANT INSERT ON orders TO app"), pg.url(name, "app")
    assert pg.start_import(c, name, source).follows() and commits(app, begin, 0)
    run = pg.start_import(c, name, source, "--finish")
    if run.code() != 0:
        return []
    confirmed = [0] + [key for key in (1, 2, 3) if commits(app, begin, key)]
    return [key for key in confirmed if (key,) not in sql(run.new_url(), "TABLE orders")]


with Source() as pg, Cluster("--nodes", 1, "--node-cores", 2, "--node-memory", "1GiB") as c:
    assert not lost("control", "BEGIN"), "the control"
    keys = lost("shop", "BEGIN READ WRITE")
verdict(keys, f"the import succeeded, and the read-only source then confirmed the orders {keys}, which the new database lacks")
