//! A real PostgreSQL server to compare with, which is stopped and removed however the test ends.

use std::fs;
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::harness::{Ports, connect, eventually, success, try_sql};

/// The user and the group `nobody`. PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Postgres {
    server: Child,
    ports: Ports,
    _dir: TempDir,
}

impl Postgres {
    /// With the C locale and UTC, as a Rookery database has.
    pub fn start() -> Postgres {
        Postgres::start_with(&[])
    }

    pub fn start_with(settings: &[&str]) -> Postgres {
        let (dir, ports) = (TempDir::new().unwrap(), Ports::claim());
        if geteuid().is_root() {
            chown(dir.path(), Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let options = "--no-sync --auth=trust --username=postgres --locale=C --encoding=UTF8";
        success(on_data("initdb", dir.path()).args(options.split(' ')));
        let mut server = on_data("postgres", dir.path());
        server.arg(format!("--port={}", ports.first)).stderr(Stdio::null());
        server.args(["--listen_addresses=127.0.0.1", "--unix_socket_directories="]);
        server.args(["--fsync=off", "--timezone=UTC", "--max_connections=300"]).args(settings);
        let postgres = Postgres { server: server.spawn().unwrap(), ports, _dir: dir };
        let url = postgres.url("postgres", "postgres");
        eventually("PostgreSQL", || connect(&url).ok());
        try_sql(&url, "CREATE USER tenant CREATEROLE").unwrap();
        postgres
    }

    /// Creates a database, and returns the URL of its owner, who is no superuser.
    pub fn create(&self, name: &str) -> String {
        let statement = format!("CREATE DATABASE {name} OWNER tenant");
        try_sql(&self.url("postgres", "postgres"), &statement).unwrap();
        self.url("tenant", name)
    }

    pub fn url(&self, user: &str, database: &str) -> String {
        format!("postgres://{user}@127.0.0.1:{}/{database}", self.ports.first)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.server), Signal::QUIT);
        _ = self.server.wait();
    }
}

/// One of PostgreSQL's programs, from `$REFERENCE_BIN` or the oldest version that Debian has installed.
pub fn program(name: &str) -> Command {
    if let Some(dir) = std::env::var_os("REFERENCE_BIN") {
        return Command::new(Path::new(&dir).join(name));
    }
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let paths = versions.map(|version| version.path().join("bin").join(name));
    Command::new(paths.filter(|path| path.exists()).min().unwrap_or(PathBuf::from(name)))
}

fn on_data(name: &str, dir: &Path) -> Command {
    let mut command = program(name);
    command.current_dir(dir).arg("-D").arg(dir.join("data")).stdin(Stdio::null());
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command
}
