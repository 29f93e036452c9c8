//! The three nodes under siege, each on two cores of its own, and their tenants.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;

use super::neighbour;
use crate::database::Database;
use crate::local::{LocalCluster, Program, Status};

pub const NODE_MEMORY_BYTES: u64 = 1 << 30;
const NODE_CORES: usize = 2;
const NODES: usize = 3;

#[derive(clap::Args)]
pub struct Site {
    /// A new directory for the nodes' data, up to 20 GB. It is deleted afterwards.
    #[arg(long)]
    dir: PathBuf,
    /// The first of 20.
    #[arg(long, default_value_t = 6800)]
    port: u16,
    /// The first of the six cores that the nodes get. With too few, they share what there is.
    #[arg(long, default_value_t = 0)]
    first_core: usize,
    /// Copy the leader's log to this directory after each trial that does harm.
    #[arg(long)]
    keep_logs: Option<PathBuf>,
    /// Give each node a disk of this size, a tmpfs, and play only the attacks that fill it. It needs the
    /// right to mount, which `unshare --map-root-user --mount` gives.
    #[arg(long, value_name = "MEGABYTES")]
    pub disks: Option<u64>,
    #[command(flatten)]
    rookery: Program,
}

/// Node 0 leads every tenant. Dropping this kills the nodes, and deletes their data.
pub struct Cluster {
    local: LocalCluster,
    mounts: Vec<Mount>,
    pub status: Status,
    pub customer_token: String,
    keep_logs: Option<PathBuf>,
    tenants_made: AtomicUsize,
}

pub struct Tenant {
    pub name: String,
    pub database: Database,
}

/// A file system of its own, where a node will have its data.
struct Mount(PathBuf);

impl Mount {
    fn new(cluster: &Path, node: usize, megabytes: u64) -> Result<Mount> {
        let (path, options) = (cluster.join(format!("node-{node}")), format!("size={megabytes}m"));
        fs::create_dir(&path)?;
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", &options, "disk"]).arg(&path);
        ensure!(mount.status()?.success(), "cannot mount a disk at {}", path.display());
        Ok(Mount(path))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

impl Cluster {
    pub async fn start(site: &Site) -> Result<Cluster> {
        let Site { dir, port, first_core, keep_logs, disks, rookery } = site;
        fs::create_dir(dir).with_context(|| format!("create {}", dir.display()))?;
        let mounts =
            disks.iter().flat_map(|&size| (0..NODES).map(move |it| Mount::new(dir, it, size)));
        let mounts = mounts.collect::<Result<_>>()?;
        let local = LocalCluster { dir: dir.clone(), rookery: rookery.clone() };
        let up =
            format!("up --port {port} --node-cores {NODE_CORES} --node-memory {NODE_MEMORY_BYTES}");
        local.local(&Vec::from_iter(up.split(' '))).await?;
        let mut cluster = Cluster {
            status: local.status().await?,
            local,
            mounts,
            customer_token: String::new(),
            keep_logs: keep_logs.clone(),
            tenants_made: AtomicUsize::new(0),
        };
        cluster.pin(*first_core)?;
        // It would lead the tenants away from each other, which is no defence to count on.
        cluster.operate("fleet autopilot off").await?;
        fs::create_dir(dir.join("backups"))?;
        cluster
            .operate(&format!(
                "fleet backups --to {}/backups --every never",
                dir.canonicalize()?.display()
            ))
            .await?;
        let issued = cluster.operate("token create --customer offender").await?;
        cluster.customer_token = issued["token"].as_str().context("no token")?.to_owned();
        Ok(cluster)
    }

    fn pin(&self, first_core: usize) -> Result<()> {
        let cores = std::thread::available_parallelism()?.get();
        if first_core + NODE_CORES * self.status.nodes.len() > cores {
            return Ok(());
        }
        for node in &self.status.nodes {
            let first = first_core + NODE_CORES * node.index;
            let (cores, pid) = (format!("{first}-{}", first + NODE_CORES - 1), node.pid()?);
            let words = ["--all-tasks", "--cpu-list", "--pid", &cores, &pid.to_string()];
            // It fails if a thread ends meanwhile.
            let pin = || Command::new("taskset").args(words).output();
            ensure!((0..5).any(|_| pin().is_ok_and(|it| it.status.success())), "taskset fails");
        }
        Ok(())
    }

    pub async fn operate(&self, words: &str) -> Result<Value> {
        self.local.operate(&self.status, words).await
    }

    pub async fn create_neighbour(&self) -> Result<Tenant> {
        self.create("neighbour", &format!("--size 1GB --tps {}", neighbour::TPS), None).await
    }

    pub async fn create_churner(&self) -> Result<Tenant> {
        self.create("churner", "--size 1GB --tps 2000", None).await
    }

    pub async fn create_offender(&self, partitions: Option<usize>) -> Result<Tenant> {
        self.create("offender", "--size 2GB --tps 10 --customer offender", partitions).await
    }

    async fn create(&self, role: &str, plan: &str, partitions: Option<usize>) -> Result<Tenant> {
        let name = format!("{role}{}", self.tenants_made.fetch_add(1, Relaxed));
        let created = self.operate(&format!("db create {name} {plan}")).await?;
        if let Some(count) = partitions {
            self.operate(&format!("db split {name} --partitions {count} --by hash --wait")).await?;
        }
        let home = &self.operate(&format!("db show {name}")).await?["partitions"][0];
        if home["leader"] != 0 {
            let partition = &home["id"];
            self.operate(&format!("db move {name} --partition {partition} --to 0 --wait")).await?;
        }
        Ok(Tenant { name, database: created["url"].as_str().context("no URL")?.parse()? })
    }

    /// Fails if one of the offender's databases holds more than its quota counts.
    pub async fn check_sizes(&self) -> Result<()> {
        let listed = self.operate("db list").await?;
        let is_served = |it: &&Value| it["customer"] == "offender" && it["restoring"] == false;
        for database in listed.as_array().context("no list")?.iter().filter(is_served) {
            let name = database["name"].as_str().context("no name")?;
            let shown = self.operate(&format!("db show {name}")).await?;
            let bytes = |field: &str| shown[field].as_u64().with_context(|| format!("no {field}"));
            let (used_bytes, size_bytes) = (bytes("used_bytes")?, bytes("size_bytes")?);
            ensure!(used_bytes <= size_bytes, "{name} holds {used_bytes} bytes of {size_bytes}");
        }
        Ok(())
    }

    pub fn keep_log(&self, trial: &str) -> Result<()> {
        let Some(dir) = &self.keep_logs else { return Ok(()) };
        fs::create_dir_all(dir)?;
        Ok(fs::copy(&self.status.nodes[0].log, dir.join(format!("{trial}.log"))).map(drop)?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.status.nodes.iter().filter(|node| node.has_threads()) {
            _ = node.signal(Signal::KILL);
        }
        while self.status.nodes.iter().any(|node| node.has_threads()) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        self.mounts.clear();
        _ = fs::remove_dir_all(&self.local.dir);
    }
}
