"""What the tests about the archive share."""
import datetime, io, sys
from pathlib import Path

from cluster import *
import _bucket

SMALL = ("--node-cores", 2, "--node-memory", "1GiB")


class Ranges(_bucket.Handler):
    """The archive's reader asks for the start of a file."""

    def answer(self, status, body=b""):
        if status != 200 or "Range" not in self.headers:
            return super().answer(status, body)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        part = body[first:last + 1]
        self.send_response(206)
        for header in [("Content-Length", len(part)), ("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(body)}"),
                       ("ETag", '"0"'), ("Last-Modified", self.date_time_string())]:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(part)

    def do_PUT(self):
        """A request takes its time, and one that was cut short leaves nothing."""
        length, connection = int(self.headers.get("Content-Length", 0)), self.rfile
        body = connection.read(length)
        if len(body) < length:
            raise ConnectionError
        time.sleep(length / self.server.bytes_per_second)
        self.rfile = io.BytesIO(body)
        try:
            self.serve()
        finally:
            self.rfile = connection


class Bucket(_bucket.Bucket):
    def __init__(self, port=PORT + 180):
        super().__init__(port)
        self.RequestHandlerClass, self.bytes_per_second = Ranges, float("inf")

    @contextlib.contextmanager
    def away(self):
        self.hook = lambda method, key: 503
        yield
        self.hook = lambda method, key: None


def moment(seconds=None):
    return datetime.datetime.fromtimestamp(seconds or time.time(), datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def until(condition, seconds=60):
    end = time.time() + seconds
    while not (outcome := condition()):
        assert time.time() < end, "waited in vain"
        time.sleep(0.3)
    return outcome


def await_backup(c, name, count=1):
    until(lambda: len(c.json("db", "backups", name)) >= count)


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


TABLE = "CREATE TABLE t (id serial PRIMARY KEY, v text)"
HUNDRED = "INSERT INTO t (v) SELECT 'x' FROM generate_series(1, 100)"
COUNT = "SELECT count(*) FROM t"


def after_a_dump(source, target, schema, query):
    """What `query` gives at `target`, once `schema` has come there from `source` by pg_dump and pg_restore."""
    sql(source, schema)
    dump = subprocess.run(["pg_dump", "-Fc", "-d", source], capture_output=True, check=True).stdout
    subprocess.run(["pg_restore", "--no-owner", "-d", target], input=dump, capture_output=True)
    try:
        return sql(target, query)
    except psycopg.Error as error:
        return str(error).splitlines()[0]
