#!/usr/bin/python3
"""A statement under which the leader crashed is sent to the next leader, if its gateway stood still for a moment at the crash.

About one try in ten shows it, so this often passes.
Likely cause, from reading: gateway/src/outcome.rs reads `fatal_panics` once, as the attempt fails, and a gateway that wakes can take the
link for lost before it reads the crashed node's warning. When the warning is heard, the statement gets 40001.
"""
import resource, sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
CLUSTERS, END = 3, time.time() + 35
heard = []


def query(connection):
    began = time.time()
    with connection:
        try:  # when did the run that answered begin?
            ran = connection.execute("SELECT extract(epoch FROM clock_timestamp())::float8, pg_sleep(2) FROM t").fetchone()[0]
            assert ran - began > 0.5, "the leader did not crash"
            return "run again"
        except psycopg.Error as error:
            return error.sqlstate


def crash(c, url):
    pids, leader = [node["pid"] for node in c.status()["nodes"]], c.leader("app")
    gateway = (leader + 1) % 3
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(query, connect(c.through(url, gateway)))
        time.sleep(0.5)
        os.kill(pids[gateway], signal.SIGSTOP), os.kill(pids[leader], signal.SIGABRT)
        time.sleep(0.9)
        os.kill(pids[gateway], signal.SIGCONT)
        heard.append(answer.result())
    time.sleep(1), c.start(leader), c.all_up(10), time.sleep(2)


def tries(number):
    with Cluster(port=PORT + 60 * number) as c:
        c("fleet", "autopilot", "off")
        url = c.create("app")
        sql(url, "CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        while time.time() < END and "run again" not in heard:
            crash(c, url)


with ThreadPoolExecutor(CLUSTERS) as clusters:
    list(clusters.map(tries, range(CLUSTERS)))
verdict("run again" in heard, f"{heard.count('run again')} of {len(heard)} statements were run again")
