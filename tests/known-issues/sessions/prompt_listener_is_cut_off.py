#!/usr/bin/python3
"""Promise: a listener loses its connection only if it is far behind. This one reads as fast as it can, at a node other than
the leader's. Cause: channels.rs answers each poll with 32 KiB, where it was 256 KiB or a whole transaction.
Control: the same at a low rate, and a listener at the leader's node."""
import sys
from pathlib import Path
sys.path[:0] = [str(Path(__file__).resolve().parent.parent)]
from cluster import *
from concurrent.futures import ThreadPoolExecutor
from wire import *

def hears_the_end(w):
    tail = b""
    while more := w.socket.recv(1 << 20):
        tail = (tail + more[-20:])[-20:]
        if tail.endswith(b"the end\0"):
            return True
    return False

def survives(url, listeners_url, mb_per_second):
    w = Wire(listeners_url)
    w.ask(Query("LISTEN a"))
    with ThreadPoolExecutor() as pool, connect(url) as sender:
        heard, start = pool.submit(hears_the_end, w), time.time()
        for sent in range(1, 4 * mb_per_second):
            sender.execute("SELECT count(pg_notify('a', n || repeat('x', 7000))) FROM generate_series(1, 143) n")
            time.sleep(max(0, start + sent / mb_per_second - time.time()))
        sender.execute("NOTIFY a, 'the end'")
    w.close()
    return heard.result()

with Cluster() as c:
    url = c.create("shop")
    outcome = {rate: [survives(url, c.through(url, node), rate) for node in range(3)] for rate in (10, 50, 150)}
    assert all(outcome[10])
    verdict(not all(map(all, outcome.values())), f"by MB/s, whether the listener at each node survived: {outcome}")
