"""What the tests of backups and the archive share."""
import datetime, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SMALL = ("--node-cores", 2, "--node-memory", "1GiB")


def moment(seconds=None):
    return datetime.datetime.fromtimestamp(seconds or time.time(), datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def until(condition, seconds=60):
    end = time.time() + seconds
    while not (outcome := condition()):
        assert time.time() < end, "waited in vain"
        time.sleep(0.3)
    return outcome


def refused(answer):
    return isinstance(answer, str) and answer.startswith("[exit")


def restored(c, source, at, query):
    """What `query` gives in a restore of that moment, or the refusal."""
    url = c("db", "restore", f"{source}-copy", "--from", source, "--at", at, "--tps", 1, check=False, timeout=90)
    if refused(url):
        return url
    try:
        return sql(url, query)
    finally:
        c("db", "drop", f"{source}-copy", "--purge")


def moved(url, port):
    """The same login at another cluster."""
    return make_conninfo(url, port=port)


@contextlib.contextmanager
def successor(c, place):
    """Destroys the cluster. Yields a new one after `fleet restore`, with what that command said."""
    for node in c.status()["nodes"]:
        with contextlib.suppress(ProcessLookupError):
            node["pid"] and os.kill(node["pid"], signal.SIGKILL)
    with Cluster(*SMALL, port=c.port + 100) as new:
        yield new, new("fleet", "restore", "--from", place, check=False, timeout=90)


def count_at(new, url):
    """The rows of `t` in the new cluster, or None if the database is not there."""
    try:
        return sql(moved(url, new.port), "SELECT count(*) FROM t")[0][0]
    except psycopg.OperationalError:
        return None


def directory_place(c, *schedule, name="backups"):
    place = c.scratch / name
    place.mkdir(exist_ok=True)
    c("fleet", "backups", "--to", place, *schedule)
    return place


def snapshot(c, place):
    """A copy of the place as it is at one instant."""
    for index in range(3):
        c.signal(index, signal.SIGSTOP)
    copy = shutil.copytree(place, c.scratch / "copy")
    for index in range(3):
        c.signal(index, signal.SIGCONT)
    return copy


def restart_all(c):
    c.kill(0, 1, 2), until(lambda: not any(it["pid"] for it in c.status()["nodes"]))
    c.start(0, 1, 2)


TABLE = "CREATE TABLE t (id serial PRIMARY KEY, v text)"
HUNDRED = "INSERT INTO t (v) SELECT 'x' FROM generate_series(1, 100)"
COUNT = "SELECT count(*) FROM t"
