"""What these tests share."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import *

beside = ThreadPoolExecutor(32).submit


def outcome(session, statement):
    """Its rows, its tag, or its SQLSTATE."""
    try:
        result = session.execute(statement)
        return result.fetchall() if result.description else result.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def declare(c, name, partitions, tables):
    """Splits by a declared layout."""
    (layout := c.scratch / "layout.json").write_text(json.dumps({"tables": tables}))
    c("db", "split", name, "--partitions", partitions, "--layout", layout, "--wait")


def nodes_down(c):
    time.sleep(1)
    return sum(not node["pid"] for node in c.status()["nodes"])
