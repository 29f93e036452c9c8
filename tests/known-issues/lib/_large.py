"""What the tests of this folder share: a database that is large enough to be split as files."""
from _disks import *

NODES = ("--node-cores", 2, "--node-memory", "512MiB")
NOISE = os.urandom(1 << 17)


def load(url, megabytes):
    """Makes a table t of rows of 1 KB, which compress to less than half."""
    must(url, "CREATE TABLE t (id bigint PRIMARY KEY, pad bytea)")
    for first in range(0, megabytes * 1000, 10000):
        sql(url, """INSERT INTO t SELECT g, substr(%s::bytea, (g * 7919 %% 100000)::int + 1, 400) || repeat('x', 600)::bytea
            FROM generate_series(%s::bigint, %s) g""", NOISE, first, first + 9999)


def lines(c, index, *words):
    return [line for line in (c.dir / f"node-{index}.log").read_text(errors="replace").splitlines() if any(it in line for it in words)]


def has_twins(c, index):
    """Whether two files of the node's store end alike. It only aims the faults."""
    ends = []
    for file in (c.disk(index) / "store").glob("*.sst"):
        with contextlib.suppress(OSError), open(file, "rb") as opened:
            opened.seek(max(0, file.stat().st_size - 16384))
            ends.append(opened.read())
    return len(set(ends)) < len(ends)


def _varint(data, at):
    value = shift = 0
    while not shift or data[at - 1] >= 128:
        value, at, shift = value | (data[at] & 127) << shift, at + 1, shift + 7
    return value, at


def _entries(block):
    """Of one of RocksDB's blocks that is not compressed."""
    found, key, at, end = {}, b"", 0, len(block) - 4 - 4 * int.from_bytes(block[-4:-2], "little")
    while at < end:
        shared, at = _varint(block, at)
        own, at = _varint(block, at)
        size, at = _varint(block, at)
        key = key[:shared] + block[at:at + own]
        found[key], at = block[at + own:at + own + size], at + own + size
    return found


def flip_bit(file, in_filter):
    """Changes one bit of a table's file: in its Bloom filter, which follows the rows, or else in its rows."""
    data = file.read_bytes()
    handle = _entries(data[-58 - int.from_bytes(data[-40:-36], "little"):-58])[b"rocksdb.properties"]
    start, at = _varint(handle, 0)
    rows_end = _varint(_entries(data[start:start + _varint(handle, at)[0]])[b"rocksdb.data.size"], 0)[0]
    at = rows_end + 1000 if in_filter else rows_end // 2
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), bytes([data[at] ^ 1]), at)
