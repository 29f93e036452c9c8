//! Rookery's side: `rookery node` with its default settings, and clients that come by name.

use std::fmt;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use super::network::address_of;
use super::rig::{Rig, ZONE};
use crate::database::Database;
use crate::disk::Disk;
use crate::fleet::roll::{Class, Tenant};
use crate::local::Api;
use crate::process::{pinned, printed};
use crate::resolver::Resolver;

/// The first node's. The operator is beside it, and no round trip away.
const API: &str = "http://127.0.0.1:7100";
const API_PORT: usize = 7100;
const CALLS_AT_ONCE: usize = 48;
const START_PATIENCE: Duration = Duration::from_secs(60);
/// Each status costs every node some work.
const POLL_PAUSE: Duration = Duration::from_millis(500);

pub struct Cluster {
    dir: PathBuf,
    pub program: PathBuf,
    token: String,
    nodes: Vec<Node>,
    resolver: Arc<Resolver>,
}

struct Node {
    process: Child,
    disk: Disk,
    log: PathBuf,
    is_killed: bool,
    _volume: Option<Volume>,
}

/// A file system of a set size, until it is dropped.
struct Volume(PathBuf);

impl Volume {
    fn mount(dir: &Path, mib: u32) -> Result<Volume> {
        let size = format!("size={mib}m");
        printed(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "node"]).arg(dir))?;
        Ok(Volume(dir.to_owned()))
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = printed(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

impl Node {
    fn kill(&mut self) {
        self.is_killed = true;
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

#[derive(Deserialize)]
pub struct Status {
    nodes: Vec<NodeStatus>,
    #[serde(default)]
    pub nodes_wanted: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Power {
    #[default]
    Needed,
    Emptying,
    MayStop,
    Off,
}

impl Status {
    pub fn nodes_that_are(&self, power: Power) -> impl Iterator<Item = usize> {
        self.nodes.iter().filter(move |it| it.power == power).flat_map(NodeStatus::index)
    }

    pub fn busiest(&self) -> Option<usize> {
        self.nodes.iter().max_by_key(|it| it.sessions)?.index()
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} wanted; replicas/sessions/demand/busy", self.nodes_wanted)?;
        let mut nodes = Vec::from_iter(&self.nodes);
        nodes.sort_by_key(|it| it.index());
        nodes.into_iter().try_for_each(|it| {
            let Load { demand, utilization } = it.load.unwrap_or_default();
            let [demand, busy] = [demand, utilization].map(|it| 100.0 * it);
            let figures = format!("{}/{}/{demand:.0}/{busy:.0}", it.replicas, it.sessions);
            match it.power {
                Power::Needed => write!(f, " {figures}"),
                Power::Emptying => write!(f, " ({figures})"),
                power => write!(f, " {power:?}"),
            }
        })
    }
}

#[derive(Deserialize)]
struct NodeStatus {
    id: serde_json::Value,
    up: bool,
    replicas: u64,
    sessions: u64,
    #[serde(default)]
    power: Power,
    load: Option<Load>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct Load {
    demand: f32,
    utilization: f32,
}

impl NodeStatus {
    fn index(&self) -> Option<usize> {
        self.id.as_str()?.strip_prefix("node")?.parse().ok()
    }
}

impl Cluster {
    pub fn start(rig: &Rig, dir: &Path, nodes: usize) -> Result<Cluster> {
        let secret = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
        for (name, text) in [("secret", &secret), ("chain", &rig.certificate), ("key", &rig.key)] {
            fs::write(dir.join(name), text)?;
        }
        let program =
            rig.shape.upgrade_from.clone().map_or_else(|| rig.shape.rookery.path(), Ok)?;
        let program = program.canonicalize().with_context(|| program.display().to_string())?;
        let resolver = Arc::new(Resolver::new(Vec::new()).keeping(rig.shape.addresses_kept));
        let mut cluster = Cluster {
            dir: dir.to_owned(),
            program,
            token: String::new(),
            nodes: Vec::new(),
            resolver,
        };
        (0..nodes).try_for_each(|_| cluster.start_node(rig))?;
        cluster.insist(|it| it.operate("init --secret-file secret"))?;
        let token = cluster.operate("token --secret-file secret")?;
        cluster.token = String::from_utf8(token)?.trim().to_owned();
        cluster.grow(rig, nodes)?;
        Ok(cluster)
    }

    /// Returns once so many are up.
    pub fn grow(&mut self, rig: &Rig, nodes: usize) -> Result<()> {
        (self.nodes.len()..nodes).try_for_each(|_| self.start_node(rig))?;
        self.insist(|it| {
            let up = it.status()?.iter().filter(|node| node.up).count();
            ensure!(up == nodes, "{up} of {nodes} nodes are up");
            Ok(())
        })?;
        self.delegate();
        Ok(())
    }

    /// A real resolver too soon stops asking a name server that is dead.
    fn delegate(&self) {
        let living = self.running().into_iter();
        self.resolver.set_servers(living.map(|it| SocketAddr::new(address_of(it), 53)).collect());
    }

    fn start_node(&mut self, rig: &Rig) -> Result<()> {
        let (index, shape) = (self.nodes.len(), &rig.shape);
        let home = self.dir.join(index.to_string());
        fs::create_dir(&home)?;
        let _volume = shape.node_disk_mib.map(|mib| Volume::mount(&home, mib)).transpose()?;
        let disk = Disk::create(&home, shape.disk)?;
        let logs = shape.logs.as_ref().unwrap_or(&self.dir);
        fs::create_dir_all(logs)?;
        let log = logs.join(format!("node{index}.log"));
        let process = self.spawn(rig, index, &disk, &log)?;
        self.nodes.push(Node { process, disk, log, is_killed: false, _volume });
        Ok(())
    }

    /// Starts the nodes that were killed or stopped, and returns once all are up.
    pub fn restart_dead(&mut self, rig: &Rig) -> Result<()> {
        (0..self.nodes.len()).try_for_each(|index| self.switch_on(rig, index))?;
        self.grow(rig, self.nodes.len())
    }

    pub fn signal(&self, index: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.nodes[index].process), signal)?)
    }

    /// It is not asked for names until the name servers next change.
    pub fn switch_on(&mut self, rig: &Rig, index: usize) -> Result<()> {
        if let Node { disk, log, is_killed: true, .. } = &self.nodes[index] {
            self.nodes[index].process = self.spawn(rig, index, disk, log)?;
            self.nodes[index].is_killed = false;
        }
        Ok(())
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_killed).collect()
    }

    /// As a service manager does.
    pub fn stop(&mut self, index: usize) -> Result<()> {
        self.signal(index, Signal::TERM)?;
        let status = self.nodes[index].process.wait()?;
        self.nodes[index].is_killed = true;
        self.delegate();
        ensure!(status.success(), "node {index} did not stop cleanly ({status})");
        Ok(())
    }

    fn spawn(&self, rig: &Rig, index: usize, disk: &Disk, log: &Path) -> Result<Child> {
        let (address, shape) = (address_of(index), &rig.shape);
        let seeds = [0, 1, 2].map(|node| address_of(node).to_string()).join(",");
        let (api_port, cores, mib) = (API_PORT + index, shape.node_cores, shape.node_mib);
        let words = format!(
            "node --data-dir {index}/data --name node{index} --advertise {address} --join {seeds}
            --listen {address}:7000 --api-listen 127.0.0.1:{api_port} --secret-file secret
            --dns-zone {ZONE} --dns-listen {address}:53 --tls-chain chain --tls-key key
            --cores {cores} --memory {mib}MiB"
        );
        let mut command = pinned(&rig.core_list_of(index), &self.program);
        command.args(words.split_whitespace()).current_dir(&self.dir);
        command.args(shape.has_zones.then(|| format!("--zone=zone{}", index % super::COPIES)));
        // Nothing in the caller's environment may tune it.
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        disk.impose_on(command.stderr(File::options().create(true).append(true).open(log)?));
        Ok(command.spawn()?)
    }

    fn insist<T>(&mut self, attempt: impl Fn(&Cluster) -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + START_PATIENCE;
        loop {
            self.check_running()?;
            match attempt(self) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_PAUSE),
                result => return result,
            }
        }
    }

    /// Fails if a node has ended by itself.
    pub fn check_running(&mut self) -> Result<()> {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if let Some(status) = node.process.try_wait()?.filter(|_| !node.is_killed) {
                let log = fs::read_to_string(&node.log)?;
                let last = log.lines().next_back().unwrap_or_default();
                anyhow::bail!("node {index} ended ({status}): {last}");
            }
        }
        Ok(())
    }

    pub fn operate(&self, words: &str) -> Result<Vec<u8>> {
        let mut command = Command::new(&self.program);
        command.args(words.split(' ')).current_dir(&self.dir);
        let living = self.nodes.iter().position(|node| !node.is_killed).unwrap_or(0);
        let api = format!("http://127.0.0.1:{}", API_PORT + living);
        printed(command.env("ROOKERY_API", api).env("ROOKERY_TOKEN", &self.token))
            .with_context(|| format!("rookery {words}"))
    }

    fn status(&self) -> Result<Vec<NodeStatus>> {
        Ok(self.fleet()?.nodes)
    }

    pub fn fleet(&self) -> Result<Status> {
        Ok(serde_json::from_slice(&self.operate("fleet status --json")?)?)
    }

    /// How many each node has, as a sign of how evenly they are loaded.
    pub fn sessions(&self) -> Result<Vec<u64>> {
        Ok(self.status()?.iter().map(|it| it.sessions).collect())
    }

    /// The autopilot's state and its last decisions, as an operator sees them.
    pub fn decisions(&self) -> Result<String> {
        Ok(String::from_utf8(self.operate("fleet autopilot")?)?)
    }

    pub fn create(&self, tenants: &[Tenant]) -> Result<Vec<Database>> {
        let api = Api::new(API, &self.token);
        let create = |it: &Tenant| {
            let database = api.obtain(&it.name, it.size_bytes, it.tps)?;
            anyhow::Ok(database.resolved_by(Some(self.resolver.clone())))
        };
        // The large ones come first and one by one, as they would have come over the years.
        let (large, small) =
            tenants.split_at(tenants.partition_point(|it| it.class == Class::Large));
        let mut databases = large.iter().map(create).collect::<Result<Vec<_>>>()?;
        std::thread::scope(|scope| {
            let shares = small.chunks(small.len().div_ceil(CALLS_AT_ONCE).max(1));
            let callers =
                shares.map(|share| scope.spawn(|| Result::from_iter(share.iter().map(create))));
            for caller in Vec::from_iter(callers) {
                databases.extend::<Vec<_>>(caller.join().expect("a caller does not panic")?);
            }
            Ok(databases)
        })
    }

    pub fn machines(&self) -> Vec<(Vec<i32>, &Disk)> {
        self.nodes.iter().map(|node| (vec![node.process.id() as i32], &node.disk)).collect()
    }

    pub fn kill(&mut self, node: usize) {
        self.nodes[node].kill();
        self.delegate();
    }

    /// The most that any living node has had resident.
    pub fn memory_bytes(&self) -> Result<u64> {
        let mut living = self.nodes.iter().filter(|node| !node.is_killed);
        living.try_fold(0, |most: u64, node| {
            let status = procfs::process::Process::new(node.process.id() as i32)?.status()?;
            Ok(most.max(status.vmhwm.unwrap_or(0) << 10))
        })
    }
}
