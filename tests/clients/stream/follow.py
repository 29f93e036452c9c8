"""See scripts/change-stream."""

import glob
import json
import os
import re
import signal
import struct
import subprocess
import sys
import threading
import time

import psycopg

HERE = os.path.dirname(os.path.abspath(__file__))
SOURCE, SCRATCH = os.environ["SOURCE"], os.environ["SCRATCH"]
RATE, PHASE = os.environ.get("RATE", "2000"), int(os.environ.get("PHASE", "10"))
# Each table's key, and its column of money.
TABLES = {"customer": (["id"], "spent"), "purchase": (["id"], "total"), "line": (["purchase", "number"], "amount"), "pulse": (["id"], None)}
BALANCE = "SELECT (SELECT sum(spent) FROM customer), (SELECT sum(total) FROM purchase), (SELECT sum(amount) FROM line)"
failures = []


def sql(url, text):
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(text)
        return cursor.description and [dict(zip([it.name for it in cursor.description], row)) for row in cursor]


def rookery(*arguments):
    return subprocess.run([os.environ["ROOKERY"], *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def background(work):
    def guarded():
        try:
            work()
        except Exception as error:
            failures.append(repr(error))

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def wait_for(condition, what):
    deadline = time.time() + 180
    while not condition():
        assert time.time() < deadline and not failures, failures or f"no {what}"
        time.sleep(0.005)


class Copy:
    """Rows as text, without their times, which each consumer writes in its own way."""

    def __init__(self):
        self.rows, self.sums, self.checks = {}, dict.fromkeys(TABLES, 0), 0

    def put(self, table, row):
        row = {name: str(value) for name, value in row.items() if name != "placed" and value is not None}
        key, money = (table, *[row[it] for it in TABLES[table][0]]), TABLES[table][1]
        self.sums[table] += int(row.get(money, 0)) - int(self.rows.get(key, {}).get(money, 0))
        self.rows[key] = row

    def read(self, url):
        for table in TABLES:
            for row in sql(url, f"TABLE {table}"):
                self.put(table, row)
        return self

    def check(self):
        assert self.sums["customer"] == self.sums["purchase"] == self.sums["line"], f"half an order: {self.sums}"
        self.checks += 1


class Program:
    """A consumer that prints the changes. It may repeat those that it has not confirmed."""

    process = None

    def __init__(self):
        self.copy, self.position = Copy(), 0

    def start(self):
        with open(f"{SCRATCH}/{type(self).__name__}.log", "a") as log:
            self.process = subprocess.Popen(self.command(), stdout=subprocess.PIPE, stderr=log)
        self.reader = background(lambda: self.read(self.process.stdout))

    def stop(self):
        if self.process:
            self.process.send_signal(self.STOP)
            self.process.wait()
            self.reader.join()

    def beat(self):
        return int(self.copy.rows.get(("pulse", "1"), {"beat": -1})["beat"])

    def result(self):
        return self.copy


class Recvlogical(Program):
    STOP = signal.SIGINT

    def __init__(self):
        super().__init__()
        subprocess.run(["pg_recvlogical", "-d", SOURCE, "--slot=plain", "--create-slot", "--plugin=pgoutput"], check=True)
        self.copy.read(SOURCE)

    def command(self):
        options = "--slot=plain --start -f - -s 1 -F 1 -o proto_version=1 -o publication_names=shop"
        return ["pg_recvlogical", "-d", SOURCE, *options.split()]

    def read(self, stream):
        def take(shape):
            return struct.unpack("!" + shape, stream.read(struct.calcsize("!" + shape)))

        def string():
            return b"".join(iter(lambda: stream.read(1), b"\0")).decode()

        def value():
            return stream.read(*take("I")).decode() if stream.read(1) == b"t" else None

        tables, changes = {}, []
        while tag := stream.read(1):
            if tag == b"B":
                changes, _ = [], take("QQI")
            elif tag == b"R":
                (oid,), _, name, (_, count) = take("I"), string(), string(), take("cH")
                tables[oid] = name, [(take("B"), string(), take("Ii"))[1] for _ in range(count)]
            elif tag in b"IU":
                table, columns = tables[take("IcH")[0]]
                changes.append((table, {name: value() for name in columns}))
            elif (end := take("BQQQ")[2]) > self.position:
                for change in changes:
                    self.copy.put(*change)
                self.copy.check()
                self.position = end
            assert stream.read(1) == b"\n"


class Debezium(Program):
    STOP, is_repeating = signal.SIGTERM, False

    def command(self):
        built = os.environ["DEBEZIUM"]
        return ["java", "-cp", f"{built}/classes:{built}/dependency/*", "Follow", SOURCE, f"{SCRATCH}/offsets"]

    def read(self, stream):
        for event in map(json.loads, stream):
            if "op" in event:
                position = event["source"]["lsn"] if event["op"] != "r" else None
                self.is_repeating = position is not None and position <= self.position
                if not self.is_repeating:
                    self.copy.put(event["source"]["table"], event["after"])
                    self.position = position or 0
            elif event["status"] == "END" and not self.is_repeating:
                self.copy.check()


class Subscriber:
    URL = os.environ["SUBSCRIBER"]

    def __init__(self):
        sql(self.URL, open(f"{HERE}/shop.sql").read() + "ALTER TABLE purchase ADD note text")
        self.copy, self.connection = Copy(), psycopg.connect(self.URL, autocommit=True)

    def start(self):
        if sql(self.URL, "TABLE pg_subscription"):
            return sql(self.URL, "ALTER SUBSCRIPTION shop ENABLE")
        sql(self.URL, f"CREATE SUBSCRIPTION shop CONNECTION '{SOURCE}' PUBLICATION shop")
        background(self.watch)

    def watch(self):
        wait_for(lambda: time.sleep(0.2) or not sql(self.URL, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r' LIMIT 1"), "first copy")
        with psycopg.connect(self.URL, autocommit=True) as connection:
            while True:
                self.copy.sums = dict(zip(TABLES, [it or 0 for it in connection.execute(BALANCE).fetchone()]))
                self.copy.check()
                time.sleep(0.5)

    def stop(self):
        sql(self.URL, "ALTER SUBSCRIPTION shop DISABLE")
        time.sleep(1)

    def beat(self):
        return self.connection.execute("SELECT coalesce(max(beat), -1) FROM pulse").fetchone()[0]

    def result(self):
        copy = Copy().read(self.URL)
        copy.checks = self.copy.checks
        return copy


def lags(consumers):
    """The seconds from a commit's answer until each has it."""
    beat, began, seen = sql(SOURCE, "UPDATE pulse SET beat = beat + 1 RETURNING beat")[0]["beat"], time.time(), {}

    def have_all():
        seen.update({name: time.time() - began for name, it in consumers.items() if name not in seen and it.beat() >= beat})
        return len(seen) == len(consumers)

    wait_for(have_all, "pulse at a consumer")
    return " ".join(f"{name} {seen[name]:.2f} s" for name in consumers)


def orders(title, event, consumers):
    """A client whose commit is left in doubt stops, so each phase has new ones."""
    options = f"-n -M prepared -c 32 -j 2 -R {RATE} -T {PHASE} --max-tries=100 -l --log-prefix={SCRATCH}/orders -f {HERE}/order.sql"
    bench = subprocess.Popen(["pgbench", *options.split(), SOURCE], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    time.sleep(PHASE / 5)
    event()
    stopped = len(re.findall("client .* aborted", bench.communicate()[1]))
    logs = glob.glob(f"{SCRATCH}/orders.{bench.pid}*")
    millis = sorted(int(it) / 1000 for log in logs for line in open(log) if (it := line.split()[2]).isdigit())
    rate, median, tail = len(millis) / PHASE, millis[len(millis) // 2], millis[len(millis) * 99 // 100]
    print(f"{title:<14}{rate:5.0f} a second, p50 {median:.1f} ms, p99 {tail:.1f} ms, {stopped} clients stopped. Then behind: {lags(consumers)}", flush=True)


def home():
    return json.loads(rookery("db", "show", "shop_whole", "--json"))["partitions"][0]


def move():
    partition = home()
    rookery("db", "move", "shop_whole", "--partition", partition["id"], "--to", (partition["leader"] + 1) % 3, "--wait")


def kill_leader():
    cluster, leader = ["--dir", f"{SCRATCH}/cluster"], home()["leader"]
    os.kill(json.loads(rookery("local", "status", *cluster, "--json"))["nodes"][leader]["pid"], signal.SIGKILL)
    time.sleep(3)
    rookery("local", "start", *cluster, "--node", leader)


def main(consumers):
    def split(partitions, *how):
        return lambda: rookery("db", "split", "shop_whole", "--partitions", partitions, *how, "--wait")

    events = {
        "snapshot": lambda: [it.start() for it in consumers.values()],
        "steady": lambda: None,
        "split": split(3, "--layout", f"{HERE}/layout.json"),
        "steady, split": lambda: None,
        "move": move,
        "killed leader": kill_leader,
        "restart": lambda: [(it.stop(), it.start()) for it in consumers.values()],
        "new column": lambda: sql(SOURCE, "ALTER TABLE purchase ADD note text; ALTER TABLE purchase ALTER note SET DEFAULT 'new'"),
        "merge": split(1),
    }
    for title, event in events.items():
        orders(title, event, consumers)
    for _ in range(3):
        time.sleep(2)
        print(f"at rest       {lags(consumers)}")
    source = Copy().read(SOURCE)
    for name, consumer in consumers.items():
        copy = consumer.result()
        assert copy.rows == source.rows and copy.checks and not failures, failures or f"the copy of {name} differs"
        print(f"{name} has all {len(copy.rows)} rows, and was whole each of {copy.checks} times")


sql(SOURCE, open(f"{HERE}/shop.sql").read() + "CREATE PUBLICATION shop FOR ALL TABLES; INSERT INTO pulse VALUES (1, 0)")
sql(SOURCE, "INSERT INTO customer SELECT n, 'Customer ' || n, 0 FROM generate_series(1, 10000) n")
chosen = {it.__name__.lower(): it() for it in [Recvlogical, Subscriber, Debezium] if it.__name__.lower() in sys.argv}
try:
    main(chosen)
except BaseException:
    os.system(f"grep -h -i -A3 error {SCRATCH}/*.log {SCRATCH}/postgres/log | tail -n 40")
    raise
finally:
    for consumer in chosen.values():
        consumer.stop()
