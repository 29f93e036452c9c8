#!/usr/bin/python3
"""`vector` loses the sign of -0, which pgvector keeps.

Cause: a vector is stored as bytes that compare as it does, and -0 equals 0. To keep the sign takes a new format, and 0A000 would refuse real embeddings.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *

with Cluster(*SMALL) as c:
    url = c.create("app")
    sql(url, "CREATE EXTENSION vector")
    assert sql(url, "SELECT '[-1]'::vector::text") == [("[-1]",)], "the control"
    shown = sql(url, "SELECT '[-0]'::vector::text")
verdict(shown != [("[-0]",)], f"[-0] is shown as {shown}")
