#!/usr/bin/python3
"""After the upgrade from 0.2.0, an SQL function's parameter named `tableoid` is taken for the new system column, so the function gives other answers in silence.
A PL/pgSQL function with such a parameter gets 42702. PostgreSQL has always read them so, but they were right on 0.2.0.

Promise: what followed 0.2.0's manual keeps working.
Cause: a body is bound anew at each use, and a hidden column comes before a parameter (query/sql/src/bind/scope.rs:287, bind/table.rs:221).
It passes if the answer stays, or if the call fails.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *
from _releases import Released

FUNCTION = "CREATE FUNCTION by_{0}({0} int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM audit WHERE relation = {0}'"
QUERY = "SELECT by_wanted(3), by_tableoid(3)"

with Released(*SMALL) as c:
    url = c.create("app")
    sql(url, f"CREATE TABLE audit (relation int); INSERT INTO audit VALUES (3); {FUNCTION.format('wanted')}; {FUNCTION.format('tableoid')}")
    assert sql(url, QUERY) == [(1, 1)]
    c.upgrade()
    assert sql(url, "SELECT by_wanted(3)") == [(1,)], "the control"
    answer = outcome(url, "SELECT by_tableoid(3)")
verdict(answer == [(0,)], f"a function that counted 1 row on 0.2.0 now gives {answer}")
