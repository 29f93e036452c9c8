#!/usr/bin/python3
"""The secret is replaced as docs/deploying.md says, a token is revoked, a password retired, and a database made. Then the machine comes back on a snapshot from before,
with its /etc/rookery/secret. The directory passes over the archive's list. The revoked token and the retired password work again,
also once the present secret has been put back. Release 0.3.0 follows the list. The control has the same steps under one secret.

Promise (docs/going-back.md): "a directory on old disks takes from the list what it has missed: tokens, quotas, suspensions, and each database's passwords".
Cause: services/control/src/directory/signatures.rs `read_list` gives None for a list that no secret of the keyring has signed, so `draw_serial` (behind.rs) takes the disks for
current and writes a newer list. A later list that cannot be verified should raise an alert and be kept, so that it is followed once its secret is back.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from concurrent.futures import ThreadPoolExecutor
from _moments import refused
from _recovery import *


def revived(replaces, port):
    with Cluster(*SMALL, port=port) as c:
        (place := c.scratch / "backups").mkdir(), c("fleet", "backups", "--to", place)
        secret, following = c.dir / "secret", c.dir / "secret.next"

        def replace(text):
            if text != secret.read_text():
                following.write_text(text), following.chmod(0o600), time.sleep(4), os.rename(following, secret), time.sleep(4)
            c.env["ROOKERY_TOKEN"] = c("token", "--secret-file", secret)

        shop, token, old = c.create("shop", 20, "100MB"), c("token", "create", "--operator"), secret.read_text()
        time.sleep(6)
        disk = snapshot(c)
        replace(new := os.urandom(32).hex() + "\n" if replaces else old)
        c("token", "revoke", c.json("token", "list")[0]["id"])
        c("db", "password", "shop"), c("db", "password", "shop", "--retire"), time.sleep(8)
        assert not logs_in(shop)
        c.kill(0), secret.write_text(old), replace(old)
        time.sleep(1), shutil.rmtree(c.dir / "node-0"), os.rename(disk, c.dir / "node-0"), c.start(0)
        assert wait_for(lambda: c.all_up(1) or not c("fleet", "forget", 0, "--accept-loss", check=False), 60)
        time.sleep(10), replace(new)
        c.kill(0), c.start(0), c.all_up(), time.sleep(8)
        seen = {"the revoked token works": not refused(c("db", "list", "--token", token, check=False)), "the retired password logs in": logs_in(shop)}
        return [what for what, shows in seen.items() if shows]


control, found = ThreadPoolExecutor().map(revived, (False, True), (PORT, PORT + 20))
assert not control, f"the control fails: {control}"
verdict(bool(found), "; ".join(found) or "nothing came back")
