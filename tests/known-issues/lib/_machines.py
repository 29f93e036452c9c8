"""What the tests of this folder share."""
import socket, struct, sys
from pathlib import Path

from _disks import *
from psycopg.conninfo import conninfo_to_dict


def spoil_memory(c, node, sound, wrong):
    """Faulty memory: changes `sound` to `wrong` wherever that node's process has it. Returns how often."""
    pid, count = c.pid(node), 0
    c.pause(node), time.sleep(0.2)
    try:
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
                span, rights, _, _, inode = line.split()[:5]
                start, end = (int(it, 16) for it in span.split("-"))
                for at in range(start, end, 1 << 24) if rights == "rw-p" and inode == "0" else ():
                    chunk, found = os.pread(memory.fileno(), min(end - at, (1 << 24) + len(sound)), at), -1
                    while (found := chunk.find(sound, found + 1)) >= 0:
                        os.pwrite(memory.fileno(), wrong, at + found)
                        count += 1
    finally:
        c.resume(node)
    return count


def fleet(c):
    return c.json("fleet", "status")


def powers(c):
    return {node["id"]: node["power"] for node in fleet(c)["nodes"]}


def partition(c, name):
    return c.json("db", "show", name)["partitions"][0]


class Autoscaler:
    """`rookery fleet autoscale`, whose commands really start and end the nodes. A machine takes `stopping` seconds to go down."""

    def __init__(self, c, *options, stopping=0, signal_name="TERM"):
        self.c, self.log = c, c.scratch / "autoscale.log"
        start, stop = c.scratch / "start", c.scratch / "stop"
        start.write_text(f'#!/bin/sh\nexec {BINARY} local start --dir {c.dir} --node "$1" >/dev/null 2>&1\n')
        stop.write_text(f'#!/bin/sh\nread pid _ < {c.dir}/node-$1.pid\nsleep {stopping}\ngrep -q {c.dir} /proc/$pid/cmdline && kill -{signal_name} $pid\n')
        start.chmod(0o755), stop.chmod(0o755)
        with open(self.log, "w") as log:
            words = [BINARY, "fleet", "autoscale", "--start", start, "--stop", stop, *options]
            self.process = subprocess.Popen(list(map(str, words)), env=c.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill(), self.process.wait()

    def said(self, verb):
        """The nodes that it has been "starting" or "stopping"."""
        return [int(line.split()[2].rstrip(",")) for line in self.log.read_text().splitlines() if line.startswith(verb + " node")]


def look_up(c, url):
    """The address that the cluster's name server gives for a URL's host."""
    host, (server, port) = conninfo_to_dict(url)["host"], c.status()["dns"].split(":")
    name = b"".join(bytes([len(it)]) + it.encode() for it in host.split(".")) + b"\0"
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as asking:
        asking.settimeout(5), asking.sendto(struct.pack(">6H", 7, 0, 1, 0, 0, 0) + name + b"\0\1\0\1", (server, int(port)))
        return socket.inet_ntoa(asking.recv(512)[-4:])


@contextlib.contextmanager
def pgbouncer(c, url, mode, *settings):
    """PgBouncer, connected to the address that the database's name has now. Yields its URL."""
    it, folder, port = conninfo_to_dict(url), Path(tempfile.mkdtemp(prefix="bug-bouncer-")), c.port + 150
    folder.chmod(0o755)
    (folder / "ini").write_text("\n".join([
        "[databases]", f"shop = host={look_up(c, url)} port={it['port']} dbname={it['dbname']} user={it['user']} password={it['password']}",
        "[pgbouncer]", "listen_addr = 127.0.0.1", f"listen_port = {port}", "unix_socket_dir =", "auth_type = any", f"pool_mode = {mode}", *settings]))
    program = shutil.which("pgbouncer") or "/usr/sbin/pgbouncer"
    words = [program, *(["--user", "nobody"] if os.getuid() == 0 else []), folder / "ini"]
    process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        bounced = f"postgres://app@127.0.0.1:{port}/shop"
        must(bounced, "select 2", 10)
        yield bounced
    finally:
        process.kill(), process.wait(), shutil.rmtree(folder)
