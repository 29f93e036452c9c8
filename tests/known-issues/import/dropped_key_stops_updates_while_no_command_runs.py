#!/usr/bin/python3
"""If a table loses its primary key while an import is begun and no command runs, the source refuses its updates until one does.

Cause: the table is still in the import's publication, which needs a replica identity. Only the command gives it another
(cli/src/import/lookout.rs). See journal/bugs/dropped-key-stopped-updates-at-the-source.md.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _source import source

with Cluster("--nodes", 1) as c, source() as url:
    sql(url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    while not sql(url, "TABLE pg_publication_rel"):
        c("db", "import", "shop", "--from", url, check=False, timeout=5)
    sql(url, "ALTER TABLE t DROP CONSTRAINT t_pkey")
    try:
        sql(url, "UPDATE t SET id = 2")
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        verdict(True, str(error).splitlines()[0])
    verdict(False, "the source took the update")
