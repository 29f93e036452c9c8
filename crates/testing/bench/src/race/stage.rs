//! The cores, ports and directory on which a benchmark starts servers of its own.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::peer::Peer;
use crate::local::{LocalCluster, Program, Status};
use crate::process::{Processes, pinned, printed};
use crate::round_trip::RoundTrip;

const QUIET_PERIOD: Duration = Duration::from_millis(250);
const QUIET_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Stage {
    /// A new directory for all data, up to 25 GB. It is deleted afterwards.
    #[arg(long)]
    pub dir: PathBuf,
    /// The first of 100.
    #[arg(long, default_value_t = 6700)]
    port: u16,
    /// All three copies share these.
    #[arg(long, default_value = "0-7")]
    pub server_cores: String,
    #[arg(long, default_value = "8-15")]
    pub client_cores: String,
    /// The least time that a flush takes.
    #[arg(long, default_value_t = 2000)]
    pub flush_micros: u32,
    #[command(flatten)]
    pub round_trip: RoundTrip,
    #[command(flatten)]
    rookery: Program,
}

impl Stage {
    /// Starts three nodes with these further flags, and removes them however `work` ends.
    pub async fn with_cluster<T>(
        &self,
        flags: &[&str],
        work: impl AsyncFnOnce(Status) -> Result<T>,
    ) -> Result<T> {
        let Stage { dir, port, server_cores, flush_micros, rookery, .. } = self;
        fs::create_dir(dir).with_context(|| format!("create {}", dir.display()))?;
        let cluster = self.cluster();
        let outcome = async {
            let words = format!("local up --port {port} --disk fsync={flush_micros}us --dir");
            let mut up = pinned(server_cores, &rookery.path()?);
            up.args(words.split(' ')).arg(&cluster.dir).args(flags);
            // Older builds, which it is also run on, do not know the option.
            if let micros @ 1.. = self.round_trip.time().as_micros() {
                up.arg(format!("--rtt={micros}us"));
            }
            printed(&mut up)?;
            work(cluster.status().await?).await
        };
        let outcome = outcome.await;
        let stopped = cluster.down().await;
        fs::remove_dir_all(dir)?;
        outcome.and_then(|outcome| stopped.map(|()| outcome))
    }

    pub fn cluster(&self) -> LocalCluster {
        LocalCluster { dir: self.dir.join("rookery"), rookery: self.rookery.clone() }
    }

    /// The first of ten.
    pub fn peer_port(&self) -> u16 {
        self.port + 90
    }

    pub fn start_peer(&self, pools: bool) -> Result<Peer> {
        Peer::start(self, self.peer_port(), pools)
    }

    /// For a benchmark that is its own client.
    pub fn move_to_client_cores(&self) -> Result<()> {
        let words = ["--all-tasks", "--cpu-list", "--pid", &self.client_cores];
        printed(Command::new("taskset").args(words).arg(std::process::id().to_string())).map(drop)
    }
}

/// Waits for compaction, vacuum and standbys, so that the next run does not pay for them.
pub fn await_quiet(servers: &Processes) -> Result<()> {
    let deadline = Instant::now() + QUIET_PATIENCE;
    loop {
        let before = servers.cpu()?;
        std::thread::sleep(QUIET_PERIOD);
        if servers.cpu()?.saturating_sub(before) < QUIET_PERIOD / 4 || Instant::now() > deadline {
            return Ok(());
        }
    }
}
