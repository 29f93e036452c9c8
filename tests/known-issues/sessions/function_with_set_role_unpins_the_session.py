#!/usr/bin/python3
"""Promise: a session keeps its role when another takes the name. After a call of a function with a SET role clause, the rest of
the statement runs as the new holder of the name. Cause: setting role drops its pin, and only the name is put back.
Control: the same statement without the call."""
import sys
from pathlib import Path
sys.path[:0] = [str(Path(__file__).resolve().parent.parent)]
from cluster import *

with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE ROLE other; CREATE ROLE clerk; CREATE FUNCTION f() RETURNS int SET role other LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
    session = connect(url)
    session.execute("SET ROLE clerk")
    sql(url, "ALTER ROLE clerk RENAME TO former; CREATE ROLE clerk")
    assert session.execute("SELECT 1, current_user").fetchone()[1] == "former"
    who = session.execute("SELECT f(), current_user").fetchone()[1]
    verdict(who != "former", f"after the call the statement runs as {who}")
