"""A PostgreSQL to import from, and `db import` run against it. PGBIN names PostgreSQL's programs."""
import pwd, sys, threading
from pathlib import Path

from cluster import *

PGBIN = Path(os.environ.get("PGBIN", "/usr/lib/postgresql/15/bin"))


def wait_for(condition, seconds=60):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.02)
    return True


class Source:
    """`with Source(setting=value) as pg:`. The role `owner` has just what docs/importing.md asks for, and `app` is another."""

    def __init__(self, port=PORT + 190, programs=PGBIN, **settings):
        self.port, self.programs, self.imports = port, Path(programs), []
        self.settings = {"wal_level": "logical", "listen_addresses": "127.0.0.1", "unix_socket_directories": "", "port": port, **settings}
        self.scratch = Path(tempfile.mkdtemp(prefix="bug-pg-"))
        self.dir, self.user = self.scratch / "data", {}
        if os.geteuid() == 0:
            user = pwd.getpwnam("postgres")
            os.chown(self.scratch, user.pw_uid, user.pw_gid)
            self.user = dict(user=user.pw_uid, group=user.pw_gid, extra_groups=[])

    def run(self, program, *words, check=True):
        subprocess.run([self.programs / program, *map(str, words)], cwd="/", stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                       stderr=None if check else subprocess.DEVNULL, check=check, **self.user)

    def start(self):
        self.run("pg_ctl", "start", "-w", "-D", self.dir, "-l", self.scratch / "log")

    def stop(self, mode="immediate"):
        self.run("pg_ctl", "stop", "-w", "-D", self.dir, "-m", mode, check=False)

    def __enter__(self):
        try:
            self.run("initdb", "-D", self.dir, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C.UTF-8", "--no-sync")
            with open(self.dir / "postgresql.conf", "a") as file:
                file.writelines(f"{name} = '{value}'\n" for name, value in self.settings.items())
            self.start()
            sql(self.url("postgres", "postgres"), "CREATE ROLE owner LOGIN REPLICATION IN ROLE pg_signal_backend; CREATE ROLE app LOGIN")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for it in self.imports:
            it.kill()
        self.stop()
        shutil.rmtree(self.scratch, ignore_errors=True)

    def url(self, database, role="owner"):
        return f"postgres://{role}@127.0.0.1:{self.port}/{database}"

    def create(self, database, script, options=""):
        sql(self.url("postgres", "postgres"), f"CREATE DATABASE {database} OWNER owner {options}")
        sql(self.url(database), script)
        return self.url(database)

    def start_import(self, cluster, name, url, *options, **environment):
        self.imports.append(Import(cluster, self, name, url, options, environment))
        return self.imports[-1]

    def leftovers(self, url):
        """The publications, slots and replica identities that this database has."""
        return [row[0] for row in sql(url, """SELECT 'a publication' FROM pg_publication
            UNION ALL SELECT 'a slot' FROM pg_replication_slots WHERE database = current_database()
            UNION ALL SELECT 'REPLICA IDENTITY FULL on ' || relname FROM pg_class WHERE relreplident = 'f'""")]


class Import:
    """One run of `rookery db import`."""

    def __init__(self, cluster, source, name, url, options, environment):
        self.log = Path(tempfile.mkstemp(dir=source.scratch)[1])
        environment = {**cluster.env, "PATH": f"{source.programs}:{os.environ['PATH']}", **environment}
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([BINARY, "db", "import", name, "--from", url, *options], env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    @property
    def said(self):
        return self.log.read_text().strip()

    @property
    def last_words(self):
        return self.said.rpartition("\n")[2]

    def says(self, words, seconds=60):
        wait_for(lambda: words in self.said or self.process.poll() is not None, seconds)
        return words in self.said

    def follows(self):
        return self.says("and follows it")

    def new_url(self, seconds=60):
        """That of step 6, or None."""
        return self.said.split("can now use ")[1].split()[0] if self.says("can now use ", seconds) else None

    def code(self, seconds=60):
        """Its exit status, or None if it still runs."""
        wait_for(lambda: self.process.poll() is not None, seconds)
        return self.process.poll()

    def kill(self):
        self.process.kill()
        self.process.wait()
