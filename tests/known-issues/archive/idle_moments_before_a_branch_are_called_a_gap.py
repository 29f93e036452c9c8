#!/usr/bin/python3
"""After a new branch or a `fleet restore`, every moment between an idle database's last commit and its next backup is refused as a gap, though nothing is missing.

The refusal names the last commit, which gives the same rows. The script shows the branch; after `fleet restore` it was seen once, and only on the new build.
Promise: docs/going-back.md (any moment since the oldest backup; moments from before the loss can be restored as usual).
Cause: `replay_to` (services/backup/src/archive/plan.rs) needs a cut at or after the moment. The former branch's archive has none after the last commit, and `plan_from`
asks the leaders only about the present archive.
Control: the same moment is asserted to restore before the branch.
"""
from _archive import *

with Cluster(*SMALL) as c:
    directory_place(c)
    url, disks = c.create("shop", tps=100), [node["data_dir"] for node in c.status()["nodes"]]
    await_backup(c, "shop"), sql(url, "CREATE TABLE t (v text)"), sql(url, HUNDRED), time.sleep(15)
    at = moment()
    time.sleep(25)
    assert restored(c, "shop", at, COUNT) == [(100,)]
    c.kill(0, 1, 2)
    for disk in disks:  # Every node moves to another disk, with all that it had.
        subprocess.run(["cp", "-a", disk, f"{disk}.copy"], check=True)
        shutil.rmtree(disk), os.rename(f"{disk}.copy", disk)
    c.start(0, 1, 2)
    if not c.all_up(10):
        for node in 1, 2:  # As `fleet status` advises.
            until(lambda: not refused(c("fleet", "forget", node, check=False)))
    assert c.all_up()
    await_backup(c, "shop", 2), time.sleep(10)
    found = restored(c, "shop", at, COUNT)
verdict(found != [(100,)], f"{at}, which gave 100 rows before, now gives {found}")
