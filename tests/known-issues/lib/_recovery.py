"""What the tests of this folder share."""
from cluster import *
from _postgres import Source, wait_for

SMALL = ("--nodes", 1, "--node-cores", 2, "--node-memory", "1GiB")


def outcome(url, statement):
    try:
        return sql(url, statement)
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def last_url(said):
    return [word for word in said.split() if word.startswith("postgres")][-1]


def logs_in(url):
    return outcome(url, "SELECT 1") == [(1,)]


def snapshot(c):
    """A copy of the only node's directory from one instant."""
    pid = c.node(0)["pid"]
    os.kill(pid, signal.SIGSTOP), time.sleep(0.3)
    subprocess.run(["cp", "-a", c.dir / "node-0", c.scratch / "snapshot"], check=True)
    os.kill(pid, signal.SIGCONT)
    return c.scratch / "snapshot"


def reboot_on(c, disk):
    """Starts a cluster of one node on that copy, which begins a new branch of its archive."""
    c.kill(0), time.sleep(1)
    shutil.rmtree(c.dir / "node-0"), os.rename(disk, c.dir / "node-0")
    c.start(0)
    # This machine remembers the later disk, as one that was itself put back would not.
    assert wait_for(lambda: c.all_up(1) or not c("fleet", "forget", 0, "--accept-loss", check=False), 60)
