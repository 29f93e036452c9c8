//! PostgreSQL servers to compare with: primaries with quorum commit, and their standbys, on a disk
//! as slow as Rookery's simulated one. Only tenants that come by TLS need a password.

mod delay;

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process};

use crate::disk::{Caps, Disk};
use crate::process::{pinned, printed};
pub use delay::delayed;

/// A primary commits once it and either of these have flushed.
pub const STANDBYS: [&str; 2] = ["first", "second"];
const START_PATIENCE: Duration = Duration::from_secs(120);
const START_POLL_PAUSE: Duration = Duration::from_millis(50);

const SETTINGS: &str = "
unix_socket_directories = ''
max_connections = 600
shared_buffers = 4GB
effective_cache_size = 16GB
maintenance_work_mem = 512MB
wal_buffers = 64MB
wal_compression = lz4
wal_sync_method = fdatasync
min_wal_size = 1GB
max_wal_size = 4GB
checkpoint_timeout = 15min
random_page_cost = 1.1
jit = off
update_process_title = off
# These three spare serializable transactions needless aborts.
max_pred_locks_per_transaction = 512
max_pred_locks_per_page = 32
enable_seqscan = off
log_min_messages = fatal
";

/// The servers of one machine, each in a folder of its own. Dropping it stops them.
pub struct Servers {
    dir: PathBuf,
    programs: PathBuf,
    cores: Option<String>,
    /// PostgreSQL refuses to run as root.
    owner: Option<(u32, u32)>,
    host: String,
    disk: Disk,
    settings: String,
    running: Vec<Child>,
}

impl Servers {
    /// Creates `dir`. The `settings` are lines of postgresql.conf, and override the usual ones.
    pub fn new(dir: PathBuf, cores: Option<String>, caps: Caps, settings: &str) -> Result<Servers> {
        let owner = geteuid().is_root().then(|| fs::metadata("/var/lib/postgresql")).transpose()?;
        let owner = owner.map(|home| (home.uid(), home.gid()));
        fs::create_dir(&dir).with_context(|| format!("create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        owner.map(|(user, group)| chown(&dir, Some(user), Some(group))).transpose()?;
        let versions = fs::read_dir("/usr/lib/postgresql").context("install postgresql")?;
        let newest = versions.flatten().map(|version| version.path()).max();
        let programs = newest.context("install postgresql")?.join("bin");

        let (host, disk) = ("127.0.0.1".to_owned(), Disk::create(&dir, caps)?);
        let settings = format!("{SETTINGS}{settings}\n");
        Ok(Servers { dir, programs, cores, owner, host, disk, settings, running: Vec::new() })
    }

    /// Has the servers that start from now on listen at this address alone.
    pub fn listen_at(&mut self, host: String) {
        self.set(&format!("listen_addresses = '{host}'"));
        self.host = host;
    }

    /// Adds lines of postgresql.conf, for the servers that start from now on.
    pub fn set(&mut self, settings: &str) {
        self.settings += &format!("{settings}\n");
    }

    /// Has the servers that start from now on offer TLS. Both are in PEM.
    pub fn offer_tls(&mut self, certificate: &str, key: &str) -> Result<()> {
        for (setting, pem) in [("ssl_cert_file", certificate), ("ssl_key_file", key)] {
            let path = self.dir.join(setting);
            fs::write(&path, pem)?;
            fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
            self.owner.map(|(user, group)| chown(&path, Some(user), Some(group))).transpose()?;
            self.set(&format!("ssl = on\n{setting} = '{}'", path.display()));
        }
        Ok(())
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }

    pub fn start_primary(&mut self, port: u16) -> Result<()> {
        let initdb = "-D primary -U postgres -A trust -E UTF8 --locale=C --no-sync";
        printed(self.command(&self.programs.join("initdb")).args(initdb.split(' ')))?;
        let access = "host all postgres all trust\nhostssl all all all scram-sha-256\n\
            host all all all trust\nhost replication all all trust\n";
        fs::write(self.dir.join("primary/pg_hba.conf"), access)?;
        self.serve("primary", port, &format!("synchronous_standby_names = '{}'", quorum()))
    }

    /// Waits for the primary, at `HOST:PORT`, and copies it. The name is one of [`STANDBYS`].
    pub fn start_standby(&mut self, name: &str, primary: &str, port: u16) -> Result<()> {
        await_server(primary)?;
        let mut copy = self.command(&self.programs.join("pg_basebackup"));
        copy.args(["-D", name, "-c", "fast", "--no-sync", "-R", "-C", "-S", name, "-d"]);
        printed(copy.arg(format!("{}?application_name={name}", url(primary, "postgres"))))?;
        self.serve(name, port, "")
    }

    pub fn pids(&self) -> impl Iterator<Item = i32> {
        self.running.iter().map(|server| Pid::from_child(server).as_raw_pid())
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// In their directory, on their cores, and as their user.
    pub fn command(&self, program: &Path) -> Command {
        let mut command = match &self.cores {
            Some(cores) => pinned(cores, program),
            None => Command::new(program),
        };
        command.current_dir(&self.dir);
        if let Some((user, group)) = self.owner {
            command.uid(user).gid(group);
        }
        command
    }

    fn serve(&mut self, name: &str, port: u16, setting: &str) -> Result<()> {
        let settings = format!("{}port = {port}\n{setting}\n", self.settings);
        fs::write(self.dir.join(name).join("postgresql.conf"), settings)?;
        let mut server = self.command(&self.programs.join("postgres"));
        self.disk.impose_on(server.args(["-D", name]));
        self.running.push(server.stderr(Stdio::null()).spawn()?);
        await_server(&format!("{}:{port}", self.host))
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        // The data is not used again, so nothing need be written out.
        for server in self.running.iter_mut().rev() {
            let _ = kill_process(Pid::from_child(server), Signal::QUIT);
            let _ = server.wait();
        }
    }
}

/// The value of `synchronous_standby_names`.
pub fn quorum() -> String {
    format!("ANY 1 ({})", STANDBYS.map(|name| format!("\"{name}\"")).join(","))
}

pub fn url(address: &str, database: &str) -> String {
    format!("postgres://postgres@{address}/{database}")
}

pub fn execute(address: &str, statement: &str) -> Result<()> {
    printed(Command::new("psql").args(["-X", &url(address, "postgres"), "-c", statement])).map(drop)
}

pub fn await_server(address: &str) -> Result<()> {
    let deadline = Instant::now() + START_PATIENCE;
    while let Err(error) = execute(address, "SELECT") {
        ensure!(Instant::now() < deadline, "nothing serves {address}: {error}");
        std::thread::sleep(START_POLL_PAUSE);
    }
    Ok(())
}
