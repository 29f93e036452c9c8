//! The peer: PostgreSQL with two standbys and quorum commit, and PgBouncer in front of it.
//!
//! PgBouncer pools transactions, as a host would need, for the databases that pgbench runs on. Its
//! clients can then keep no prepared statements. It pools whole sessions for any other, which is
//! kinder to it.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process};

use super::{Stage, printed};

const BOUNCERS: usize = 4;
pub const POOLED_BY_TRANSACTION: [&str; 2] = ["bank", "till"];
const STANDBYS: [&str; 2] = ["first", "second"];
const START_PATIENCE: Duration = Duration::from_secs(60);

const SETTINGS: &str = "
listen_addresses = '127.0.0.1'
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

/// Dropping it stops every server.
pub struct Peer {
    dir: PathBuf,
    programs: PathBuf,
    cores: String,
    /// PostgreSQL refuses to run as root.
    owner: Option<(u32, u32)>,
    pooled_port: u16,
    servers: Vec<Child>,
}

impl Peer {
    /// Takes four ports from `port` on.
    pub fn start(stage: &Stage, port: u16, pools: bool) -> Result<Peer> {
        let owner = geteuid().is_root().then(|| fs::metadata("/var/lib/postgresql")).transpose()?;
        let owner = owner.map(|home| (home.uid(), home.gid()));
        let (dir, cores) = (stage.dir.join("peer"), stage.server_cores.clone());
        fs::create_dir(&dir)?;
        owner.map(|(user, group)| chown(&dir, Some(user), Some(group))).transpose()?;
        let versions = fs::read_dir("/usr/lib/postgresql").context("install postgresql")?;
        let newest = versions.flatten().map(|version| version.path()).max();
        let programs = newest.context("install postgresql")?.join("bin");
        let mut peer = Peer { dir, programs, cores, owner, pooled_port: port, servers: Vec::new() };
        peer.start_replicas(stage.flush_micros)?;
        if pools {
            peer.start_bouncers()?;
        }
        Ok(peer)
    }

    pub fn create(&self, name: &str) -> Result<()> {
        self.sql(self.pooled_port + 1, &format!("CREATE DATABASE {name}"))
    }

    pub fn url(&self, name: &str, pooled: bool) -> String {
        format!("postgres://postgres@127.0.0.1:{}/{name}", self.pooled_port + u16::from(!pooled))
    }

    pub fn pids(&self) -> Vec<i32> {
        self.servers.iter().map(|server| Pid::from_child(server).as_raw_pid()).collect()
    }

    fn start_replicas(&mut self, flush_micros: u32) -> Result<()> {
        let (source, shim) = (self.dir.join("slow_flush.c"), self.dir.join("slow_flush.so"));
        fs::write(&source, include_str!("slow_flush.c"))?;
        let compile = ["-O2", "-shared", "-fPIC", &format!("-DFLUSH_MICROS={flush_micros}"), "-o"];
        printed(Command::new("cc").args(compile).args([&shim, &source]))?;

        let primary = self.pooled_port + 1;
        let initdb = "-D primary -U postgres -A trust -E UTF8 --locale=C --no-sync";
        printed(self.command(&self.programs.join("initdb")).args(initdb.split(' ')))?;
        let quorum = format!("ANY 1 ({})", STANDBYS.map(|name| format!("\"{name}\"")).join(","));
        self.serve("primary", primary, &shim, &format!("synchronous_standby_names = '{quorum}'"))?;
        for (name, port) in STANDBYS.into_iter().zip(primary + 1..) {
            let source = format!("host=127.0.0.1 port={primary} user=postgres");
            let mut copy = self.command(&self.programs.join("pg_basebackup"));
            copy.args(["-D", name, "-c", "fast", "--no-sync", "-R", "-C", "-S", name, "-d"]);
            printed(copy.arg(format!("{source} application_name={name}")))?;
            self.serve(name, port, &shim, "")?;
        }
        Ok(())
    }

    fn serve(&mut self, name: &str, port: u16, shim: &Path, setting: &str) -> Result<()> {
        let settings = format!("{SETTINGS}port = {port}\n{setting}\n");
        fs::write(self.dir.join(name).join("postgresql.conf"), settings)?;
        let mut server = self.command(&self.programs.join("postgres"));
        server.args(["-D", name]).env("LD_PRELOAD", shim).stderr(Stdio::null());
        self.servers.push(server.spawn()?);
        self.await_port(port)
    }

    fn start_bouncers(&mut self) -> Result<()> {
        let (port, primary) = (self.pooled_port, self.pooled_port + 1);
        let server = format!("host=127.0.0.1 port={primary} user=postgres");
        let pool = |name| format!("{name} = {server} pool_mode=transaction pool_size=64\n");
        let pools = POOLED_BY_TRANSACTION.map(pool).concat();
        let settings = format!(
            "[databases]\n{pools}* = {server}\n[pgbouncer]\n\
             listen_addr = 127.0.0.1\nlisten_port = {port}\nso_reuseport = 1\nunix_socket_dir =\n\
             auth_type = any\npool_mode = session\ndefault_pool_size = 128\n\
             server_idle_timeout = 1\nmax_client_conn = 1000\n"
        );
        fs::write(self.dir.join("pgbouncer.ini"), settings)?;
        for _ in 0..BOUNCERS {
            let mut bouncer = self.command(Path::new("/usr/sbin/pgbouncer"));
            self.servers.push(bouncer.args(["--quiet", "pgbouncer.ini"]).spawn()?);
        }
        self.await_port(port).context("is pgbouncer installed?")
    }

    fn await_port(&self, port: u16) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE;
        while let Err(error) = self.sql(port, "SELECT") {
            ensure!(Instant::now() < deadline, "nothing serves port {port}: {error}");
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    fn sql(&self, port: u16, statement: &str) -> Result<()> {
        let url = format!("postgres://postgres@127.0.0.1:{port}/postgres");
        printed(Command::new("psql").args(["-X", &url, "-c", statement])).map(drop)
    }

    fn command(&self, program: &Path) -> Command {
        let mut command = super::pinned(&self.cores, program);
        command.current_dir(&self.dir);
        if let Some((user, group)) = self.owner {
            command.uid(user).gid(group);
        }
        command
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        // The data is about to be deleted, so nothing need be written out.
        // PgBouncer ignores QUIT if it descends from a shell's background job.
        for (place, server) in self.servers.iter_mut().enumerate().rev() {
            let signal = if place > STANDBYS.len() { Signal::TERM } else { Signal::QUIT };
            let _ = kill_process(Pid::from_child(server), signal);
            let _ = server.wait();
        }
    }
}
