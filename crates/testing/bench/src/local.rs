//! A running local cluster, as its operator sees it: the `rookery` command, the HTTP API, and kill.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::process::Command;

use crate::database::Database;
use crate::process::Processes;
use crate::resolver::Resolver;

const POLL_PAUSE: Duration = Duration::from_millis(20);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(120);
const STOP_PATIENCE: Duration = Duration::from_secs(90);
const API_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, clap::Args)]
pub struct Program {
    /// The `rookery` command [default: the one beside this program]
    #[arg(long = "rookery", env = "ROOKERY_BIN", value_name = "PATH")]
    path: Option<PathBuf>,
    #[arg(skip)]
    preloaded: Option<PathBuf>,
}

impl Program {
    /// Has a library that lies beside this program loaded into the nodes that are started from now.
    pub fn preload(&mut self, library: &str) -> Result<()> {
        let path = std::env::current_exe()?.with_file_name(library);
        ensure!(path.exists(), "{} is missing; run `make build`", path.display());
        self.preloaded = Some(path);
        Ok(())
    }

    pub fn path(&self) -> Result<PathBuf> {
        match &self.path {
            Some(path) => Ok(path.clone()),
            None => Ok(std::env::current_exe()?.with_file_name("rookery")),
        }
    }
}

#[derive(Clone, clap::Args)]
pub struct LocalCluster {
    /// The directory of a cluster that `rookery local up` started.
    #[arg(long)]
    pub dir: PathBuf,
    #[command(flatten)]
    pub rookery: Program,
}

impl LocalCluster {
    pub async fn status(&self) -> Result<Status> {
        Ok(serde_json::from_slice(&self.local(&["status", "--json"]).await?)?)
    }

    /// Starts the cluster again after [`LocalCluster::down`].
    pub async fn up(&self) -> Result<()> {
        self.local(&["up"]).await.map(drop)
    }

    pub async fn down(&self) -> Result<()> {
        self.local(&["down"]).await.map(drop)
    }

    /// Returns once the node's process runs, which is before it has caught up.
    pub async fn start(&self, node: usize) -> Result<()> {
        self.local(&["start", "--node", &node.to_string()]).await.map(drop)
    }

    /// Kills the nodes at the same moment, with no warning, and says when that was.
    pub async fn kill(&self, nodes: &[Node]) -> Result<Instant> {
        for node in nodes {
            node.signal(Signal::KILL)?;
        }
        let killed = Instant::now();
        while nodes.iter().any(Node::has_threads) {
            tokio::time::sleep(POLL_PAUSE).await;
        }
        Ok(killed)
    }

    /// Waits until every node runs and has caught up.
    pub async fn all_up(&self) -> Result<Status> {
        let deadline = Instant::now() + CATCH_UP_PATIENCE;
        loop {
            let (asked, status) = (Instant::now(), self.status().await?);
            match status.nodes.iter().find(|node| !node.up) {
                None => return Ok(status),
                Some(node) if Instant::now() > deadline => bail!("node {} is not up", node.index),
                // A status costs each node a handshake.
                Some(_) => tokio::time::sleep(POLL_PAUSE.max(asked.elapsed())).await,
            }
        }
    }

    /// What `rookery` prints as JSON, given these words and this cluster's API.
    pub async fn operate(&self, status: &Status, words: &str) -> Result<serde_json::Value> {
        let mut command = Command::new(self.rookery.path()?);
        command.env("ROOKERY_API", &status.api).env("ROOKERY_TOKEN", &status.token);
        let printed = output(command.args(words.split(' ')).arg("--json")).await;
        Ok(serde_json::from_slice(&printed.with_context(|| format!("rookery {words}"))?)?)
    }

    /// Gives a tenant a declared layout, and waits until its rows have moved.
    pub async fn split(
        &self,
        status: &Status,
        name: &str,
        partitions: usize,
        layout: &serde_json::Value,
    ) -> Result<serde_json::Value> {
        let file = tempfile::NamedTempFile::new()?;
        serde_json::to_writer(&file, layout)?;
        let how = format!("--partitions {partitions} --layout {}", file.path().display());
        self.operate(status, &format!("db split {name} {how} --wait")).await
    }

    /// What `rookery local` prints, given these arguments and this cluster's directory.
    pub async fn local(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let mut command = Command::new(self.rookery.path()?);
        command.envs(self.rookery.preloaded.iter().map(|library| ("LD_PRELOAD", library)));
        let printed =
            output(command.arg("local").args(arguments).arg("--dir").arg(&self.dir)).await;
        printed.with_context(|| format!("rookery local {}", arguments[0]))
    }
}

async fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.kill_on_drop(true).output().await;
    let output =
        output.with_context(|| format!("run {}", command.as_std().get_program().display()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}

#[derive(Deserialize)]
pub struct Status {
    pub api: String,
    pub token: String,
    /// If it was given one.
    pub round_trip_micros: Option<u64>,
    pub nodes: Vec<Node>,
}

impl Status {
    pub fn processes(&self) -> Result<Processes> {
        Ok(Processes::new(self.nodes.iter().map(Node::pid).collect::<Result<_>>()?))
    }

    /// The requests between partitions that all nodes have had, by kind.
    pub fn partition_requests(&self) -> Result<BTreeMap<String, f64>> {
        let (api, mut sums) = (self.api(), BTreeMap::new());
        for node in &self.nodes {
            let request = api.agent.get(format!("{}/metrics", node.api));
            let mut page = request.header("authorization", &api.authorization).call()?;
            for line in page.body_mut().read_to_string()?.lines() {
                let series = line.strip_prefix("rookery_partition_requests_total{kind=\"");
                if let Some((kind, count)) = series.and_then(|it| it.split_once("\"} ")) {
                    *sums.entry(kind.to_owned()).or_default() += count.parse::<f64>()?;
                }
            }
        }
        Ok(sums)
    }

    pub fn api(&self) -> Api {
        let name_servers = self.nodes.iter().filter_map(|node| node.dns).collect();
        Api::new(&self.api, &self.token).with_name_servers(name_servers)
    }
}

#[derive(Clone, Deserialize)]
pub struct Node {
    pub index: usize,
    pid: Option<i32>,
    pub up: bool,
    pub waiting_for: Option<String>,
    pub data_dir: PathBuf,
    /// Its own address, which serves every tenant.
    pub sql: String,
    /// Its name server, if the cluster has a zone.
    pub dns: Option<SocketAddr>,
    /// The URL of its own HTTP API.
    pub api: String,
    /// Where the other nodes reach it.
    pub peers: SocketAddr,
    pub zone: Option<String>,
    /// `None` while it does not answer.
    pub cell: Option<u16>,
    pub log: PathBuf,
}

impl Node {
    pub fn pid(&self) -> Result<i32> {
        self.pid.with_context(|| format!("node {} does not run", self.index))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid()?).context("a process id is positive")?;
        kill_process(pid, signal).with_context(|| format!("signal node {}", self.index))
    }

    /// Asks it to stop, and waits until it has.
    pub async fn terminate(&self) -> Result<()> {
        self.signal(Signal::TERM)?;
        let deadline = Instant::now() + STOP_PATIENCE;
        while self.has_threads() {
            ensure!(Instant::now() < deadline, "node {} does not stop", self.index);
            tokio::time::sleep(POLL_PAUSE).await;
        }
        Ok(())
    }

    /// A killed process holds its ports and locks until its last thread has gone.
    pub fn has_threads(&self) -> bool {
        let stat = self.pid.and_then(|pid| procfs::process::Process::new(pid).ok()?.stat().ok());
        stat.is_some_and(|stat| stat.state != 'Z' || stat.num_threads > 1)
    }
}

#[derive(PartialEq, Eq, Deserialize)]
pub struct Placement {
    pub id: u64,
    pub leader: usize,
    pub replicas: Vec<usize>,
}

/// The HTTP API. Its calls block, so make them from a workload's main task.
#[derive(Clone)]
pub struct Api {
    agent: ureq::Agent,
    databases: String,
    authorization: String,
    resolver: Option<Arc<Resolver>>,
}

const OBTAINING_KEY: &str = "rookery-bench";

#[derive(Deserialize)]
struct Created {
    url: String,
    #[serde(default)]
    urls: std::collections::BTreeMap<String, String>,
}

type Response = ureq::http::Response<ureq::Body>;

impl Api {
    pub fn new(url: &str, token: &str) -> Api {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(API_PATIENCE));
        Api {
            agent: config.build().into(),
            databases: format!("{}/v1/databases", url.trim_end_matches('/')),
            authorization: format!("Bearer {token}"),
            resolver: None,
        }
    }

    /// Has the hosts of its databases looked up at these, if there are any.
    pub fn with_name_servers(self, servers: Vec<SocketAddr>) -> Api {
        if servers.is_empty() { self } else { self.with_resolver(Resolver::new(servers)) }
    }

    pub fn with_resolver(self, resolver: Resolver) -> Api {
        Api { resolver: Some(Arc::new(resolver)), ..self }
    }

    pub fn resolving(&self, database: Database) -> Database {
        database.resolved_by(self.resolver.clone())
    }

    pub fn resolver(&self) -> Option<&Resolver> {
        self.resolver.as_deref()
    }

    fn database(&self, url: &str) -> Result<Database> {
        Ok(self.resolving(url.parse()?))
    }

    pub fn create(&self, name: &str, size_bytes: u64, tps: u32) -> Result<Database> {
        let key = rand::random::<u128>().to_string();
        self.database(&self.create_under(&key, name, size_bytes, tps)?.url)
    }

    /// With so many calls at once. Returns each database, and how long its call took.
    pub fn create_many(
        &self,
        names: &[String],
        size_bytes: u64,
        tps: u32,
        callers: usize,
    ) -> Result<Vec<(Database, Duration)>> {
        let create = |name: &String| {
            let started = Instant::now();
            Ok((self.create(name, size_bytes, tps)?, started.elapsed()))
        };
        let share = |first| {
            names.iter().skip(first).step_by(callers).map(create).collect::<Result<Vec<_>>>()
        };
        let shares = std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..callers).map(|first| scope.spawn(move || share(first))));
            threads
                .into_iter()
                .map(|it| it.join().expect("a caller does not panic"))
                .collect::<Result<Vec<_>>>()
        })?;
        Ok((0..names.len()).map(|at| shares[at % callers][at / callers].clone()).collect())
    }

    /// Creates the database, or finds the one that an earlier call made.
    pub fn obtain(&self, name: &str, size_bytes: u64, tps: u32) -> Result<Database> {
        let Created { url, urls } = self.create_under(OBTAINING_KEY, name, size_bytes, tps)?;
        let for_pools = urls.get("libpq").map(|it| it.parse()).transpose()?;
        Ok(self.database(&url)?.with_url_for_pools(for_pools))
    }

    pub fn obtain_url(&self, name: &str, size_bytes: u64, tps: u32) -> Result<String> {
        Ok(self.create_under(OBTAINING_KEY, name, size_bytes, tps)?.url)
    }

    fn create_under(&self, key: &str, name: &str, size_bytes: u64, tps: u32) -> Result<Created> {
        let order = json!({ "name": name, "size_bytes": size_bytes, "tps": tps }).to_string();
        let deadline = Instant::now() + API_PATIENCE;
        loop {
            let request =
                self.agent.post(&self.databases).header("authorization", &self.authorization);
            let request = request.header("idempotency-key", key).content_type("application/json");
            let response = request.send(&order)?;
            // That answer asks for a retry, which the key makes safe.
            if response.status() != 503 || Instant::now() >= deadline {
                return decode(response).with_context(|| format!("create database {name}"));
            }
            std::thread::sleep(POLL_PAUSE);
        }
    }

    pub fn start_split(&self, name: &str, order: &serde_json::Value) -> Result<()> {
        let request = self.agent.post(format!("{}/{name}/splits", self.databases));
        let started = request.header("authorization", &self.authorization).send(order.to_string());
        decode::<serde_json::Value>(started?).with_context(|| format!("split as {order}")).map(drop)
    }

    /// Returns once the rows have moved.
    pub fn split(&self, name: &str, order: &serde_json::Value) -> Result<()> {
        self.start_split(name, order)?;
        self.await_rest(name, POLL_PAUSE).with_context(|| format!("split as {order}"))
    }

    /// Returns once the partition is led by that node.
    pub fn move_partition(
        &self,
        name: &str,
        partition: u64,
        to: usize,
        pause: Duration,
    ) -> Result<()> {
        let request = self.agent.post(format!("{}/{name}/moves", self.databases));
        let order = json!({ "partition": partition, "to": to }).to_string();
        decode::<serde_json::Value>(
            request.header("authorization", &self.authorization).send(order)?,
        )?;
        self.await_rest(name, pause)
    }

    fn await_rest(&self, name: &str, pause: Duration) -> Result<()> {
        let deadline = Instant::now() + API_PATIENCE;
        while self.show(name)?["moves_running"] != 0 {
            ensure!(Instant::now() < deadline, "a move of {name} does not end");
            std::thread::sleep(pause);
        }
        Ok(())
    }

    /// Of the tenant's first partition.
    pub fn placement(&self, name: &str) -> Result<Placement> {
        Ok(serde_json::from_value(self.show(name)?["partitions"][0].take())?)
    }

    /// For good, so that a long run leaves nothing on the disks.
    pub fn drop_database(&self, name: &str) -> Result<()> {
        let state = self.show(&format!("{name}/state"))?;
        let request = self.agent.delete(format!("{}/{name}?purge=true", self.databases));
        let request = request.header("if-match", state["id"].as_str().unwrap_or_default());
        decode::<serde_json::Value>(request.header("authorization", &self.authorization).call()?)
            .map(drop)
    }

    pub fn show(&self, name: &str) -> Result<serde_json::Value> {
        let request = self.agent.get(format!("{}/{name}", self.databases));
        decode(request.header("authorization", &self.authorization).call()?)
    }

    /// What any cluster calls the node that leads the tenant's first partition, if one does.
    pub fn leader_name(&self, name: &str) -> Result<Option<String>> {
        let leader = self.show(name)?["partitions"][0]["leader"].take();
        Ok((!leader.is_null()).then(|| leader.to_string().trim_matches('"').to_owned()))
    }

    /// The index of the node that leads the tenant's first partition.
    pub fn leader(&self, name: &str) -> Result<usize> {
        let leader = self.show(name)?["partitions"][0]["leader"].as_u64();
        Ok(leader.with_context(|| format!("database {name} has no leader"))?.try_into()?)
    }
}

fn decode<T: DeserializeOwned>(mut response: Response) -> Result<T> {
    let body = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "the API answered {}: {body}", response.status());
    Ok(serde_json::from_str(&body)?)
}
