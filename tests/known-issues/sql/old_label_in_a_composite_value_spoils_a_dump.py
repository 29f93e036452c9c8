#!/usr/bin/python3
"""If a release before format 8 renamed a label that a composite value holds, the rows of that table do not restore from a dump.

Cause: the value kept the old label, and only a new rename writes such values again (`conform_values`, in sql/src/ddl/reshape.rs).
tests/backups/README.md says what the backup holds.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    backup = shutil.copytree(Path(__file__).resolve().parents[2] / "backups/unpinned", c.scratch / "backup")
    dump = subprocess.check_output(["pg_dump", "--no-owner", c("db", "restore", "old", "--from", backup)], text=True)
    copy = c.create("copy")
    errors = subprocess.run(["psql", "-X", copy], input=dump, capture_output=True, text=True, check=True).stderr
    verdict(not sql(copy, "TABLE job"), f"the restore said {errors.splitlines()[:1]}")
