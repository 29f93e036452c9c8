"""Gives a node a file system of its own: a tmpfs, in a mount namespace of the script's own."""
import os, sys
from pathlib import Path

if "ROOKERY_BUG_UNSHARED" not in os.environ:
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "ROOKERY_BUG_UNSHARED": "1"})
from _disks import *


def give_disk(stack, c, index, megabytes):
    """`stack` must end after the cluster does."""
    c.kill(index)
    files = c.take_out(index, f"files-{index}")
    c.disk(index).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "none", c.disk(index)], check=True)
    stack.callback(lambda: (subprocess.run(["umount", "-l", c.disk(index)]), shutil.rmtree(c.scratch, ignore_errors=True)))
    shutil.copytree(files, c.disk(index), dirs_exist_ok=True)
    c.start(index)
    assert c.all_up()


def free(c, index):
    return shutil.disk_usage(c.disk(index)).free >> 20


def load(url, table, megabytes, seconds=150):
    """Rows that do not compress, in small transactions."""
    end, left = time.time() + seconds, 2 * megabytes
    with connect(url) as connection:
        while left:
            assert time.time() < end, f"{left // 2} MB were not taken"
            try:
                with connection.cursor().copy(f"copy {table} from stdin (format binary)") as copy:
                    for _ in range(100):
                        copy.write_row([os.urandom(5000)])
                left -= 1
            except psycopg.errors.DiskFull:
                time.sleep(1)
