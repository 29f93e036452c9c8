#!/usr/bin/python3
"""While the directory is down, an issued token is refused a call that the token of `rookery init` is granted.

Promise (docs/security.md): credentials are checked by any node then. Cause: such a node cannot know that the token has not been revoked.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    c.env["ROOKERY_API"] = c.node(0)["api"]
    issued = c("token", "create", "--operator")
    time.sleep(3), c.kill(1, 2), time.sleep(3)
    c("fleet", "status")
    c.env["ROOKERY_TOKEN"] = issued
    answer = c("fleet", "status", check=False, timeout=45)
verdict(answer.startswith("[exit"), answer.split("\n")[0])
