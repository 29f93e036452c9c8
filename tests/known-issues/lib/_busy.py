"""What the tests in this folder share: small nodes, each on cores of its own, and thousands of cheap clients."""
import asyncio, base64, collections, functools, hashlib, hmac, os, resource, signal, struct, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

os.environ["PSYCOPG_WAIT_FUNC"] = "wait_selector"  # `select` takes no socket beyond the 1,024th
from cluster import *
from psycopg.conninfo import conninfo_to_dict

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
CORES = sorted(os.sched_getaffinity(0))
SILENCE = ("heartbeats have stopped", "fell silent")


def mib(pid, field="VmHWM"):
    """Zero if the process has ended."""
    try:
        return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith(field))
    except (OSError, StopIteration):
        return 0


def outcome(connection, statement):
    """The first row or the tag, or else the error in one line."""
    try:
        result = connection.execute(statement)
        return str(result.fetchone() if result.description else result.statusmessage)[:100]
    except psycopg.Error as error:
        return f"{error.sqlstate} {' '.join(str(error)[:400].split())[:140]}"


def timed(url, statement, patience, timeout="1s"):
    """The outcome under a statement_timeout, or None if there is none after `patience` seconds."""
    answers, connection = [], connect(url)
    connection.execute(f"SET statement_timeout = '{timeout}'")
    thread = threading.Thread(target=lambda: (answers.append(outcome(connection, statement)), connection.close()), daemon=True)
    thread.start()
    thread.join(patience)
    return answers[0] if answers else None


class Host(Cluster):
    """A node that passes `killed_at` MiB is killed, as the kernel would have much sooner. Given enough cores, each node has its own."""

    def __init__(self, *options, nodes=3, cores=1, memory=512, autopilot=False, killed_at=None, port=PORT):
        super().__init__("--nodes", nodes, "--node-cores", cores, "--node-memory", f"{memory}MiB", *options, port=port)
        self.cores, self.memory, self.autopilot, self.killed_at = cores, memory, autopilot, killed_at or 4 * memory

    def __enter__(self):
        os.sched_setaffinity(0, CORES)
        super().__enter__()
        try:
            self.autopilot or self("fleet", "autopilot", "off")
            self.pin()
            self.peaks, self.killed, self.is_over = [0] * len(self.nodes), [], False
            threading.Thread(target=self._follow, daemon=True).start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_over = True
        super().__exit__()

    def pin(self):
        self.nodes = self.status()["nodes"]
        taken = len(self.nodes) * self.cores
        if len(CORES) > taken:
            for index, node in enumerate(self.nodes):
                for thread in os.listdir(f"/proc/{node['pid']}/task") if node["pid"] else []:
                    with contextlib.suppress(OSError):
                        os.sched_setaffinity(int(thread), CORES[index * self.cores:][:self.cores])
            os.sched_setaffinity(0, CORES[taken:])

    def _follow(self):
        while not self.is_over:
            for index, node in enumerate(self.nodes):
                peak = mib(node["pid"])
                self.peaks[index] = max(self.peaks[index], peak)
                if peak > self.killed_at:
                    self.killed.append(index)
                    os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.02)

    def move(self, name, to, partition=0, **options):
        return self("db", "move", name, "--partition", self.json("db", "show", name)["partitions"][partition]["id"], "--to", to, "--wait", **options)

    def tenant(self, name, leader=0, gateway=1, tps=2000, size="1GB"):
        url = self.create(name, tps=tps, size=size)
        self.move(name, leader)
        return self.through(url, gateway)

    def ended(self):
        """The nodes that ended by themselves."""
        return [index for index, node in enumerate(self.nodes) if not mib(node["pid"]) and index not in self.killed]

    def logged(self, *words):
        return [f"{index}: {line.strip()}" for index, node in enumerate(self.nodes) for line in open(node["log"], errors="replace") if any(it in line for it in words)]

    def cores_in_use(self, seconds=2):
        def used():
            return [sum(map(int, open(f"/proc/{node['pid']}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK") for node in self.nodes]

        before = used()
        time.sleep(seconds)
        return [round((now - then) / seconds, 2) for now, then in zip(used(), before)]


class Neighbour:
    """Another database on the same leader. It updates a row all the time, and keeps a transaction open, which only a failover ends."""

    def __init__(self, cluster, leader=0, gateway=2, name="neighbour"):
        self.url = cluster.tenant(name, leader, gateway)
        sql(self.url, "CREATE TABLE n (id int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0), (2, 0)")
        self.longest, self.since, self.errors, self.cluster = 0, time.time(), collections.Counter(), cluster
        self.begin()
        threading.Thread(target=self._beat, daemon=True).start()

    def begin(self):
        self.open = connect(self.url)
        self.open.execute("BEGIN; UPDATE n SET v = v + 1 WHERE id = 2")

    def commit(self):
        """How its open transaction ends."""
        with contextlib.closing(self.open):
            answer = outcome(self.open, "UPDATE n SET v = v + 1 WHERE id = 2")
            return outcome(self.open, "COMMIT") if answer == "UPDATE 1" else answer

    def _beat(self):
        connection = connect(self.url)
        while not connection.broken and not self.cluster.is_over:
            self.since = time.time()
            answer = outcome(connection, "UPDATE n SET v = v + 1 WHERE id = 1")
            self.errors.update([answer][answer == "UPDATE 1":])
            self.longest = max(self.longest, time.time() - self.since)
            time.sleep(0.02)

    def worst(self):
        """The longest wait since it was last asked."""
        worst, self.longest = max(self.longest, time.time() - self.since), 0
        return round(worst, 2)


class Refusal(Exception):
    """Its text is the SQLSTATE and the message."""


salted = functools.cache(lambda password, salt, rounds: hashlib.pbkdf2_hmac("sha256", password.encode(), salt, rounds))


class Client:
    """The simple protocol under asyncio. `await client(text)` gives the rows, or raises a Refusal."""

    @classmethod
    async def open(cls, url):
        self, it = cls(), conninfo_to_dict(url)
        self.reader, self.writer = await asyncio.open_connection(it["host"], int(it["port"]))
        self.send(b"", struct.pack("!I", 196608) + f"user\0{it['user']}\0database\0{it['dbname']}\0\0".encode())
        await self.read(b"R")
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first)
        challenge = (await self.read(b"R"))[4:]
        fields = dict(field.split(b"=", 1) for field in challenge.split(b","))
        key = hmac.digest(salted(it["password"], base64.b64decode(fields[b"s"]), int(fields[b"i"])), b"Client Key", "sha256")
        last = b"c=biws,r=" + fields[b"r"]
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, challenge, last]), "sha256")
        self.send(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))))
        await self.read(b"Z")
        return self

    def send(self, tag, body):
        self.writer.write(tag + struct.pack("!I", len(body) + 4) + body)

    async def read(self, until):
        self.rows, error = [], None
        while True:
            try:
                head = await self.reader.readexactly(5)
                tag, body = head[:1], await self.reader.readexactly(int.from_bytes(head[1:], "big") - 4)
            except (OSError, asyncio.IncompleteReadError):
                self.close()
                raise Refusal(error or "08006 the connection was lost") from None
            if tag == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0") if field}
                error = f"{fields[b'C']} {fields[b'M']}"[:130]
            elif tag == b"C":
                self.tag = body[:-1].decode()
            elif tag == b"D":
                row, at = [], 2
                while at < len(body):
                    length = int.from_bytes(body[at:at + 4], "big", signed=True)
                    row.append(None if length < 0 else body[at + 4:at + 4 + length].decode())
                    at += 4 + max(length, 0)
                self.rows.append(row)
            elif tag == until:
                if error:
                    raise Refusal(error)
                return body

    async def __call__(self, text):
        self.send(b"Q", text.encode() + b"\0")
        await self.read(b"Z")
        return self.rows

    async def outcome(self, text):
        """The last tag, or the error."""
        try:
            await self(text)
            return self.tag
        except Refusal as error:
            return str(error)

    def close(self):
        self.writer.close()


async def crowd(urls, count):
    """So many clients, dealt out over `urls`."""
    urls, door = [urls] if isinstance(urls, str) else urls, asyncio.Semaphore(50)

    async def enter(number):
        async with door:
            for attempts_left in reversed(range(20)):
                try:
                    return await Client.open(urls[number % len(urls)])
                except Refusal:
                    if not attempts_left:
                        raise
                    await asyncio.sleep(0.5)

    return await asyncio.gather(*map(enter, range(count)))


async def tally(answers, patience=90):
    """Counts the answers by their text."""
    tasks = [asyncio.ensure_future(it) for it in answers]
    await asyncio.wait(tasks, timeout=patience)
    return dict(collections.Counter(it.result() if it.done() else "NO ANSWER" for it in tasks))
