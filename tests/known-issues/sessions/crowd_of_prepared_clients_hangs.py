#!/usr/bin/python3
"""Tries for 25 s without a commit while 1,000 clients of `pgbench -M prepared` begin at once, on the nodes' own two cores.

It was seen once, and has not been reproduced: journal/open-faults-of-nodes-and-sessions.md. So this usually passes.
"""
import sys
import random
import resource
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

os.sched_setaffinity(0, random.sample(list(os.sched_getaffinity(0)), 2))
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)

with Cluster() as c:
    url = c.create("shop", tps=20000)
    subprocess.run(["pgbench", "--initialize", "--quiet", "--scale=2", url], check=True, capture_output=True)
    crowd = ["pgbench", "--protocol=prepared", "--client=1000", "--jobs=4", "--transactions=2", "--max-tries=100", "--no-vacuum", url]
    with connect(url) as watcher, open(c.scratch / "said", "w+") as said, subprocess.Popen(crowd, stdout=said, stderr=said) as pgbench:
        # Logging in takes pgbench long, and counts as getting on.
        progress = "SELECT (SELECT count(*) FROM pg_stat_activity), (SELECT count(*) FROM pgbench_history)"
        watcher.execute("SET default_transaction_read_only = on; SET statement_timeout = '10s'")
        seen, stall = None, 0
        began = changed = time.monotonic()
        try:
            while pgbench.poll() is None and stall < 25 and changed - began < 45:
                time.sleep(1)
                with contextlib.suppress(psycopg.OperationalError):
                    if seen != (seen := watcher.execute(progress).fetchone()):
                        changed = time.monotonic()
                stall = max(stall, time.monotonic() - changed)
            assert not pgbench.poll(), (c.scratch / "said").read_text()[-300:]
        finally:
            pgbench.kill()
verdict(stall >= 25, f"{seen[1]} of 2,000 transactions committed in {time.monotonic() - began:.0f} s, and the longest stall was {stall:.0f} s")
