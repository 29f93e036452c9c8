#!/usr/bin/python3
"""A test bed on copies of a cluster's disks removes the original's backups, and a restore at the original gives the test bed's rows.

Promise: docs/backups.md: "A backup is removed only once `--keep` later ones of the same database are all there."

Trigger: the copy runs at other addresses and has no link to its original, but reaches the same directory or bucket. It inherits the schedule, so no command is needed.

Cause: a series is named by the policy's `cluster` number and the tenant (backup/src/series.rs), and both are copied with the disks. From inside, a copy is a cluster
that has moved, which must go on with its series. A fix needs the operator's word, or a new series for a cluster that went on from copies at new addresses.
"""
import secrets, sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

c, nodes = Cluster(), []
secret, vault = c.scratch / "secret", c.scratch / "vault"


def start(disk, port):
    words = [BINARY, "node", "--name", 0, "--data-dir", c.scratch / disk, "--secret-file", secret, "--cores", 1, "--listen", f"127.0.0.1:{port}", "--advertise", f"127.0.0.1:{port}"]
    nodes.append(subprocess.Popen(map(str, words), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    c.env["ROOKERY_API"] = f"http://127.0.0.1:{port + 2}"
    for _ in range(100):
        if not c("fleet", "status", check=False).startswith("[exit"):
            return
        time.sleep(0.2)


try:
    secret.write_text(secrets.token_hex(32)), secret.chmod(0o600), vault.mkdir()
    c.env["ROOKERY_TOKEN"] = c("token", "--secret-file", secret)
    start("original", PORT)
    c("init", "--secret-file", secret)
    url = c.create("shop")
    c("fleet", "backups", "--to", vault, "--every", "never", "--keep", 1)
    sql(url, "CREATE TABLE t AS SELECT 'original' AS whose")
    backup = Path(c("db", "backup", "shop"))
    nodes[0].terminate(), nodes[0].wait()
    shutil.copytree(c.scratch / "original", c.scratch / "copy")
    start("original", PORT)
    start("copy", PORT + 10)
    time.sleep(2)
    if "fleet forget" in c("fleet", "status", check=False):
        c("fleet", "forget", 0)
    sql(make_conninfo(url, port=PORT + 11), "UPDATE t SET whose = 'copy'")
    c("db", "backup", "shop", check=False)
    c.env["ROOKERY_API"] = f"http://127.0.0.1:{PORT + 2}"
    [(whose,)] = sql(c("db", "restore", "again", "--from", "shop"), "TABLE t")
    verdict(whose != "original" or not backup.exists(), f"the original's backup is still there: {backup.exists()}; its restore has the rows of the {whose}")
finally:
    for node in nodes:
        node.kill(), node.wait()
    shutil.rmtree(c.scratch, ignore_errors=True)
