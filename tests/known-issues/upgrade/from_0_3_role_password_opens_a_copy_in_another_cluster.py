#!/usr/bin/python3
"""A role's password that was set under 0.3.0 opens a restored copy in another cluster, if the copy's owner has the same name there.

Each new cluster counts its owners from `t1`. The control sets the password again after `fleet upgrade`.

Promise (docs/roles.md): a role's password does not open a restored copy of its database.
Cause: before format 15 a password is bound to its database by the owner's name alone, and the upgrade does not bind it further.
"""
import os, sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _recovery import *

os.environ["PREVIOUS_ROOKERY_BIN"] = os.environ["ROOKERY_0_3_BIN"]
from _releases import Released


def opens(url, role):
    try:
        return bool(sql(make_conninfo(url, user=role, password="of production"), "SELECT 1"))
    except psycopg.OperationalError as error:
        assert "password" in str(error), error
        return False


with tempfile.TemporaryDirectory(prefix="bug-") as place, Released(*SMALL) as c:
    c("fleet", "backups", "--to", place)
    url = c.create("shop", 100, "100MB")
    sql(url, "CREATE ROLE app LOGIN PASSWORD 'of production'; CREATE ROLE control LOGIN PASSWORD 'of production'")
    c.upgrade()
    sql(url, "ALTER ROLE control PASSWORD 'of production'")
    backup = c("db", "backup", "shop")
    assert opens(url, "app") and opens(url, "control")
    with Cluster("--nodes", 1, port=PORT + 100) as staging:
        copy = staging("db", "restore", "rehearsal", "--from", backup)
        assert not opens(copy, "control"), "the control fails"
        is_open = opens(copy, "app")
verdict(is_open, f"the password of production opens the copy in the other cluster: {is_open}")
