"""Runs cases of SQL on PostgreSQL 18, whose programs are in PGBIN_18, and on a whole and a split database."""
from cluster import *
import _cases


@contextlib.contextmanager
def postgres_18(port=PORT + 190):
    scratch = Path(tempfile.mkdtemp(prefix="bug-pg-"))
    user = {"user": "postgres"} if os.geteuid() == 0 else {}
    user and shutil.chown(scratch, "postgres")

    def call(program, *words, check=True):
        subprocess.run([Path(os.environ["PGBIN_18"]) / program, "-D", scratch / "pg", *words], cwd=scratch, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=check, **user)

    try:
        call("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C.UTF-8", "--no-sync")
        call("pg_ctl", "-w", "-l", scratch / "log", "-o", f"-p {port} -c listen_addresses=127.0.0.1 -c unix_socket_directories=''", "start")
        yield f"postgres://postgres@127.0.0.1:{port}/postgres"
    finally:
        call("pg_ctl", "-m", "immediate", "stop", check=False)
        shutil.rmtree(scratch, ignore_errors=True)


def compare(text):
    _cases.compare(text, postgres_18)
