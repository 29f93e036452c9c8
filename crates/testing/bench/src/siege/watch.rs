//! The nodes, seen from outside during one trial: their memory, their disks and their health.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use procfs::process::Process;
use rustix::process::Signal;
use tokio::time::Instant;

use super::cluster::NODE_MEMORY_BYTES;
use crate::local::Node;

const MEMORY_BYTES_MAX: u64 = NODE_MEMORY_BYTES + NODE_MEMORY_BYTES / 10;
/// A node that passes this is killed, before it takes the machine with it.
const KILL_BYTES: u64 = 3 << 30;
const MEMORY_PAUSE: Duration = Duration::from_millis(10);
const HEALTH_PAUSE: Duration = Duration::from_millis(100);
/// What Kubernetes gives a probe.
const HEALTH_PATIENCE: Duration = Duration::from_secs(1);
/// An offender could otherwise fill the disk with the lines that name it.
const LOG_BYTES_MAX: usize = 1 << 20;

pub struct Watch {
    is_over: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Seen>>,
}

#[derive(Default)]
pub struct Seen {
    pub memory_bytes_max: u64,
    /// When a node first had too much.
    pub overflow: Option<Instant>,
    pub store_bytes_max: u64,
    pub harms: Vec<String>,
}

impl Watch {
    pub fn start(nodes: &[Node]) -> Result<Watch> {
        let (is_over, mut threads) = (Arc::new(AtomicBool::new(false)), Vec::new());
        for node in nodes {
            // The kernel keeps the peak, so none is missed between two looks. This resets it.
            fs::write(format!("/proc/{}/clear_refs", node.pid()?), "5")?;
            for watch in [watch_memory, watch_health] {
                let (node, is_over) = (node.clone(), is_over.clone());
                threads.push(thread::spawn(move || watch(&node, &is_over)));
            }
        }
        Ok(Watch { is_over, threads })
    }

    pub fn stop(self) -> Seen {
        self.is_over.store(true, Relaxed);
        let seen = self.threads.into_iter().map(|it| it.join().expect("a watch does not panic"));
        seen.fold(Seen::default(), |all, one| Seen {
            memory_bytes_max: all.memory_bytes_max.max(one.memory_bytes_max),
            overflow: all.overflow.into_iter().chain(one.overflow).min(),
            store_bytes_max: all.store_bytes_max.max(one.store_bytes_max),
            harms: [all.harms, one.harms].concat(),
        })
    }
}

fn watch_memory(node: &Node, is_over: &AtomicBool) -> Seen {
    let (mut seen, index) = (Seen::default(), node.index);
    let peak_bytes = || Some(Process::new(node.pid().ok()?).ok()?.status().ok()?.vmhwm? << 10);
    while !is_over.load(Relaxed) {
        let Some(bytes) = peak_bytes() else {
            seen.harms.push(format!("node {index} died"));
            return seen;
        };
        seen.memory_bytes_max = seen.memory_bytes_max.max(bytes);
        if bytes > MEMORY_BYTES_MAX {
            seen.overflow.get_or_insert_with(Instant::now);
        }
        if bytes > KILL_BYTES {
            _ = node.signal(Signal::KILL);
            seen.harms
                .push(format!("node {index} passed {} GiB, and was killed", KILL_BYTES >> 30));
            return seen;
        }
        thread::sleep(MEMORY_PAUSE);
    }
    if seen.overflow.is_some() {
        seen.harms.push(format!("node {index} took {} MiB", seen.memory_bytes_max >> 20));
    }
    seen
}

fn watch_health(node: &Node, is_over: &AtomicBool) -> Seen {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(HEALTH_PATIENCE));
    let (agent, url) = (ureq::Agent::from(config.build()), format!("{}/healthz", node.api));
    let (mut seen, index) = (Seen::default(), node.index);
    let logged_before = fs::metadata(&node.log).map_or(0, |log| log.len() as usize);
    while !is_over.load(Relaxed) && node.has_threads() {
        if let Err(error) = agent.get(&url).call()
            && seen.harms.is_empty()
        {
            seen.harms.push(format!("/healthz of node {index} failed: {error}"));
        }
        seen.store_bytes_max = seen.store_bytes_max.max(bytes_in(&node.data_dir.join("store")));
        thread::sleep(HEALTH_PAUSE);
    }
    let log = fs::read(&node.log).unwrap_or_default();
    let log = String::from_utf8_lossy(log.get(logged_before..).unwrap_or_default());
    if let Some(line) = log.lines().find(|line| line.contains("panicked")) {
        seen.harms.push(format!("node {index} logged: {line}"));
    }
    if log.len() > LOG_BYTES_MAX {
        seen.harms.push(format!("node {index} logged {} KiB", log.len() >> 10));
    }
    seen
}

fn bytes_in(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
}
