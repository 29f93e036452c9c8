//! Starting a local cluster's nodes, and asking how they are.

use std::env;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use rookery_control::api::NodeStatus;

use super::home::Home;
use super::process::Process;
use crate::client::Client;

const POLL_PAUSE: Duration = Duration::from_millis(20);
/// A node that takes longer to say how it is counts as not up.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough to recover a large log.
const START_PATIENCE: Duration = Duration::from_secs(120);

/// The guard of a node that was killed keeps its SQL port until it next runs.
const GUARD_PATIENCE: Duration = Duration::from_secs(15);

/// How far a node has to get.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It has its directory and its ports, and answers.
    Running,
    Up,
}

impl Home {
    pub fn process(&self, index: u16) -> Option<Process> {
        Process::recorded(&self.pid_file(index))
    }

    pub fn processes(&self, indexes: Range<u16>) -> Vec<Process> {
        indexes.filter_map(|index| self.process(index)).collect()
    }

    pub fn client(&self, index: u16) -> Client {
        Client::new(&format!("https://{}", self.shape.node(index).api), &self.token)
    }

    /// What each node says of itself, if it answers.
    pub fn probe(&self, indexes: Range<u16>) -> Vec<Option<NodeStatus>> {
        let probe = |index| {
            self.process(index)?;
            self.client(index).probe(&["node"], PROBE_TIMEOUT).ok()
        };
        thread::scope(|scope| {
            let probes: Vec<_> = indexes.map(|index| scope.spawn(move || probe(index))).collect();
            probes.into_iter().map(|probe| probe.join().expect("a probe does not panic")).collect()
        })
    }

    pub fn check_ports(&self, indexes: Range<u16>) -> Result<()> {
        // Any node that runs holds these, and lends them to the others.
        if self.processes(self.shape.indexes()).is_empty() {
            check_port(self.shape.shared_sql())?;
            check_port(self.shape.shared_api())?;
            self.shape.shared_dns().into_iter().try_for_each(check_port)?;
        }
        let deadline = Instant::now() + GUARD_PATIENCE;
        for index in indexes {
            let (node, has_run) = (self.shape.node(index), self.pid_file(index).exists());
            while has_run && check_port(node.sql).is_err() && Instant::now() < deadline {
                sleep(POLL_PAUSE);
            }
            [node.peers, node.api, node.sql]
                .into_iter()
                .chain(node.dns)
                .try_for_each(check_port)?;
        }
        Ok(())
    }

    pub fn start(&self, indexes: Range<u16>) -> Result<()> {
        indexes.clone().try_for_each(|index| self.spawn(index))?;
        self.await_stage(indexes, Stage::Running)
    }

    pub fn await_stage(&self, indexes: Range<u16>, stage: Stage) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE;
        let mut asked = indexes.clone();
        loop {
            if let Some(index) = indexes.clone().find(|&index| self.process(index).is_none()) {
                return Err(self.last_words(index));
            }
            let mut statuses = asked.clone().zip(self.probe(asked.clone()));
            let laggard = statuses.find_map(|(index, status)| match status {
                // It runs, though it has no API until its peers let it start over.
                None if self.data_dir(index).join("halted").exists() => (stage == Stage::Up)
                    .then(|| (index, "peers that can rebuild its damaged disk".to_owned())),
                None => Some((index, "its own start".to_owned())),
                Some(status) => Some((index, status.waiting_for.filter(|_| stage == Stage::Up)?)),
            });
            let Some((index, awaited)) = laggard else {
                if asked == indexes {
                    return Ok(());
                }
                asked = indexes.clone();
                continue;
            };
            // Each probe costs a handshake, and hundreds of them at every turn would starve the nodes that are awaited.
            asked = index..index + 1;
            if Instant::now() > deadline {
                bail!(
                    "gave up on node {index}, which was waiting for {awaited}; `rookery local \
                     start` starts a node without waiting"
                );
            }
            sleep(POLL_PAUSE);
        }
    }

    fn spawn(&self, index: u16) -> Result<()> {
        let log = File::options().append(true).create(true).open(self.log_file(index));
        let log =
            log.with_context(|| format!("cannot write {}", self.log_file(index).display()))?;
        let mut command = self.command(index)?;
        command.current_dir("/").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot start node {index}"))?;
        let process = Process::find(child.id()).ok_or_else(|| self.last_words(index))?;
        process.record(&self.pid_file(index))
    }

    fn command(&self, index: u16) -> Result<Command> {
        let (shape, own) = (&self.shape, self.shape.node(index));
        let peers: Vec<String> =
            shape.seeds(index).into_iter().map(|it| shape.node(it).peers.to_string()).collect();
        let mut command = Command::new(env::current_exe()?);
        command.args(["node", "--detach"]);
        command.arg("--data-dir").arg(self.data_dir(index));
        command.arg("--secret-file").arg(self.secret_file());
        command
            .arg("--shared")
            .args([shape.shared_sql(), shape.shared_api()].map(|it| it.to_string()));
        command.args(shape.shared_dns().map(|it| it.to_string()));
        command.args(["--sharers", &shape.nodes.to_string()]);
        let options = [
            ("--name", Some(index.to_string())),
            ("--zone", shape.zone(index)),
            ("--cell-nodes", shape.cell_nodes.map(|nodes| nodes.to_string())),
            ("--listen", Some(own.peers.to_string())),
            ("--advertise", Some(own.peers.to_string())),
            ("--join", Some(peers.join(","))),
            ("--sql-listen", Some(own.sql.to_string())),
            ("--api-listen", Some(own.api.to_string())),
            ("--public-address", Some(shape.shared_sql().to_string())),
            ("--dns-zone", shape.dns_zone.clone()),
            ("--dns-listen", own.dns.map(|dns| dns.to_string())),
            ("--sql-advertise", own.dns.map(|_| own.sql.ip().to_string())),
            (
                "--backup-key-file",
                shape.backup_key_file.as_ref().map(|it| it.display().to_string()),
            ),
            ("--disk", shape.disk.clone()),
            ("--rtt", shape.round_trip.map(|time| format!("{}ns", time.as_nanos()))),
            ("--zone-rtt", shape.zone_round_trip.map(|time| format!("{}ns", time.as_nanos()))),
            ("--cores", shape.node_cores.map(|cores| cores.to_string())),
            ("--memory", shape.node_memory_bytes.map(|bytes| format!("{bytes}B"))),
            ("--fair-shares", shape.fair_shares.clone()),
            ("--tracing", shape.tracing.clone()),
        ];
        for (option, value) in options {
            command.args(value.iter().flat_map(|value| [option, value]));
        }
        Ok(command)
    }

    fn last_words(&self, index: u16) -> anyhow::Error {
        let log = fs::read(self.log_file(index)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let last_line = log.lines().next_back().unwrap_or("its log is empty");
        anyhow!("node {index} stopped: {}", last_line.trim_start_matches("error: "))
    }
}

fn check_port(address: SocketAddr) -> Result<()> {
    match TcpListener::bind(address) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => {
            bail!("port {} is already in use; free it, or choose another --port", address.port())
        }
        bound => bound.map(drop).with_context(|| format!("cannot listen on {address}")),
    }
}
