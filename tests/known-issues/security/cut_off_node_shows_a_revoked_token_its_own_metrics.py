#!/usr/bin/python3
"""A node that cannot learn of a revocation lets the token read that node's own metrics and status, and nothing else.

Promise: docs/security.md: a token works on no node once it is revoked.

Trigger: two nodes are down while the token is revoked, and start again when all the others are down.

Cause: these two go by the mirror (control/src/http/access.rs), since docs/promises.md also says that any node checks tokens while the directory is down.
"""
import sys, urllib.error, urllib.request
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 5, "--node-cores", 1) as c:
    c("fleet", "autopilot", "off")
    directory = [int(it["id"]) for it in c.json("fleet", "status")["nodes"] if it["holds_directory"]]
    others = [index for index in range(5) if index not in directory]
    c.env["ROOKERY_API"] = c.node(directory[0])["api"]
    token, api = c("token", "create", "--operator"), c.node(others[0])["api"]
    time.sleep(6)
    c.kill(*others)
    c("token", "revoke", c.json("token", "list")[0]["id"])
    c.kill(*directory)
    c.start(*others)
    time.sleep(8)
    request = urllib.request.Request(api + "/metrics", headers={"Authorization": f"Bearer {token}"})
    try:
        status = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).status
    except urllib.error.HTTPError as refusal:
        status = refusal.code
    verdict(status == 200, f"/metrics answered {status}")
