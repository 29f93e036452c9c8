#!/usr/bin/python3
"""`ALTER TABLE ... DROP CONSTRAINT pkey CASCADE` gets 55006 while a child table has pending checks, in a case where PostgreSQL does it.

Promise (docs/promises.md): "Answers, types and SQLSTATEs are PostgreSQL's".

Cause: `admit` in crates/sql/src/ddl/editor.rs. No small case is known, so this runs the seed of `make compare` that found it.
A change to that generator changes what the seed does.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with postgres() as peer, Cluster() as c, tempfile.TemporaryDirectory() as reports:
    words = ["compare", "--dir", c.dir, "--records", reports, "--postgres", peer, "--seed", 715031, "--seeds", 1]
    done = subprocess.run([Path(BINARY).with_name("rookery-bench"), *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert not done.returncode or "55006" in done.stdout, done.stdout
    verdict(bool(done.returncode), "the seed gets 55006" if done.returncode else "the seed agrees")
