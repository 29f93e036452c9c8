#!/usr/bin/python3
"""Before `fleet upgrade`, this build takes SQL that 0.2.0 does not know into views, checks and bound bodies: `tableoid`, the new system views, a cast to `pg_lsn`,
`RETURNING old`, and a NULLIF that has its corrected type. Once the node is put back, or wherever one of 0.2.0 leads, the table takes no writes or the view fails,
and pg_dump of the whole database fails. It needs 0.2.0 in PREVIOUS_ROOKERY_BIN.

The controls are SQL that both know, which goes on working, and `uuidv7()`, which is refused as it should be.

Promise: U1 (any node can be put back until `fleet upgrade`) and U3 (what needs the new format is refused until then). fleet/node_that_is_put_back_cannot_write_or_dump
had this for the release before.
Cause: only functions (query/sql/src/bind/coerce.rs:444) and the types of columns (ddl/editor.rs:305) are held to the format in force. The hidden column (bind/table.rs),
the system tables that are new, casts, `old` and `new`, and `nullif_keeps_its_type` (bind/corrected.rs) are not.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from cluster import *
import cluster

OLD, NEW = str(Path(os.environ["PREVIOUS_ROOKERY_BIN"]).resolve()), cluster.BINARY
TABLE = "CREATE TABLE t (id int, v text, d date, s timestamp); "
CASES = {
    "control": ("CREATE VIEW w AS SELECT lower(v) FROM t", "TABLE w"),
    "uuidv7": ("ALTER TABLE t ALTER v SET DEFAULT uuidv7()", "INSERT INTO t VALUES (1)"),
    "tableoid": ("CREATE VIEW w AS SELECT tableoid::regclass, id FROM t", "TABLE w"),
    "zones": ("CREATE VIEW w AS SELECT name FROM pg_timezone_names", "TABLE w"),
    "lsn": ("ALTER TABLE t ADD CHECK (v::pg_lsn IS NOT NULL)", "INSERT INTO t VALUES (1, '0/1')"),
    "returning": ("CREATE FUNCTION f() RETURNS int LANGUAGE sql BEGIN ATOMIC UPDATE t SET id = id + 1 RETURNING old.id; END", "SELECT f()"),
    "nullif": ("CREATE VIEW w AS SELECT nullif(d, s) + 1 FROM t", "TABLE w"),
}


def state(url, statement):
    try:
        return sql(url, statement) and None or None
    except psycopg.Error as error:
        return error.sqlstate


def restart_on(build):
    c.signal(0, signal.SIGTERM)
    while c.node(0)["pid"]:
        time.sleep(0.1)
    cluster.BINARY = build
    c.start(0)
    assert c.all_up()


cluster.BINARY = OLD
with Cluster("--nodes", 1, "--node-cores", 2, "--node-memory", "1GiB") as c:
    restart_on(NEW)
    urls = {name: c.create(name, tps=10, size="50MB") for name in CASES}
    taken = [name for name, (schema, use) in CASES.items() if not state(urls[name], TABLE + schema) and not state(urls[name], use)]
    restart_on(OLD)
    dump_fails = lambda url: subprocess.run(["pg_dump", "-s", url], capture_output=True).returncode != 0
    broken = {name: (error, "no dump" if dump_fails(urls[name]) else "dump") for name in taken if (error := state(urls[name], CASES[name][1]))}
assert "control" in taken and "control" not in broken and "uuidv7" not in taken, "the controls"
verdict(broken, f"taken before `fleet upgrade`, and broken on 0.2.0: {broken}")
