//! Running other programs, and what server processes cost, as /proc tells it.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::{Process, Stat, all_processes};

use crate::database::Database;
use crate::local::{LocalCluster, Program};

pub fn pinned(cores: &str, program: &Path) -> Command {
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", cores]).arg(program);
    command
}

/// Runs it to its end. If it fails, the error is what it complained of.
pub fn printed(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("run {:?}", command.get_program()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}

/// Which processes to charge for a workload.
#[derive(clap::Args)]
pub struct Servers {
    /// Measure these processes. Their children's CPU counts as theirs.
    #[arg(long, value_delimiter = ',', value_name = "PID,...", conflicts_with = "dir")]
    pids: Vec<i32>,
    /// Measure the nodes of the local cluster in this directory.
    #[arg(long)]
    dir: Option<std::path::PathBuf>,
    #[command(flatten)]
    rookery: Program,
}

impl Servers {
    /// Has the database's host looked up at the local cluster's name servers, if it has any.
    pub async fn name(&self, database: Database) -> Result<Database> {
        let Some(dir) = self.dir.clone() else { return Ok(database) };
        let status = LocalCluster { dir, rookery: self.rookery.clone() }.status().await?;
        Ok(status.api().resolving(database))
    }

    pub async fn find(&self) -> Result<Processes> {
        match self.dir.clone() {
            Some(dir) => {
                LocalCluster { dir, rookery: self.rookery.clone() }.status().await?.processes()
            }
            None => Ok(Processes::new(self.pids.clone())),
        }
    }
}

#[derive(Clone)]
pub struct Processes {
    pids: Vec<i32>,
}

impl Processes {
    pub fn new(pids: Vec<i32>) -> Processes {
        Processes { pids }
    }

    pub fn myself() -> Processes {
        Processes::new(vec![rustix::process::getpid().as_raw_pid()])
    }

    pub fn is_empty(&self) -> bool {
        self.pids.is_empty()
    }

    pub fn cpu(&self) -> Result<Duration> {
        Ok(self.cpu_of_each()?.iter().sum())
    }

    /// User and system time so far, with that of children, live or dead: PostgreSQL's work is all
    /// done by the postmaster's. A process that has gone counts for nothing.
    pub fn cpu_of_each(&self) -> Result<Vec<Duration>> {
        let stats: Vec<Stat> = all_processes()?.flatten().flat_map(|one| one.stat()).collect();
        let cpu_of = |&pid: &i32| {
            let family = stats.iter().filter(|stat| stat.pid == pid || stat.ppid == pid);
            let ticks: u64 = family
                .map(|stat| stat.utime + stat.stime + (stat.cutime + stat.cstime).unsigned_abs())
                .sum();
            Duration::from_secs_f64(ticks as f64 / procfs::ticks_per_second() as f64)
        };
        Ok(self.pids.iter().map(cpu_of).collect())
    }

    /// To files and pipes, and by `writev` to sockets. A process that has gone counts for nothing.
    pub fn written_bytes(&self) -> u64 {
        self.pids.iter().flat_map(|&pid| Process::new(pid)?.io()).map(|io| io.wchar).sum()
    }

    /// What the kernel's cache did not have, with children's, live or dead.
    pub fn bytes_from_disk(&self) -> Result<u64> {
        let is_ours = |stat: Stat| self.pids.contains(&stat.pid) || self.pids.contains(&stat.ppid);
        let family = all_processes()?.flatten().filter(|it| it.stat().is_ok_and(is_ours));
        Ok(family.flat_map(|it| it.io()).map(|io| io.read_bytes).sum())
    }

    /// Resident, and of no file.
    pub fn anonymous_bytes(&self) -> Result<u64> {
        let of = |&pid: &i32| Ok(Process::new(pid)?.status()?.rssanon.unwrap_or(0) << 10);
        self.pids.iter().map(of).sum()
    }

    pub fn resident_bytes_of_each(&self) -> Result<Vec<u64>> {
        let resident_bytes_of = |&pid: &i32| {
            let memory = Process::new(pid).and_then(|process| process.statm());
            let pages = memory.with_context(|| format!("process {pid} is gone"))?.resident;
            Ok(pages * procfs::page_size())
        };
        self.pids.iter().map(resident_bytes_of).collect()
    }
}
