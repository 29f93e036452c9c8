//! Disks that were replaced or copied: noticing them, and telling people what a wait is for.
//!
//! Replication decides when a partition may go on without a disk (`partition/src/recall.rs`). It knows
//! no names, so it is told from here when a second disk answers to a name. That needs only the mirror's
//! roster, and so works for the directory's own partition too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rookery_cluster::{Bar, Status};
use rookery_runtime::{NodeId, NodeInfo};

use crate::agent::{self, Agent, Report, Request};
use crate::api::AuditEntry;
use crate::upkeep::PATIENCE;
use crate::{Error, Result};

const ROUND_PAUSE: Duration = Duration::from_millis(500);
const POLL_PAUSE: Duration = Duration::from_millis(10);
const PEERS_ASKED_MAX: usize = 2;
const PEER_PATIENCE: Duration = Duration::from_millis(500);
/// Stands for the token in what a node adds to its audit log of its own accord.
const AUTHOR: &str = "rookery";
const MAY_BE_CUT_OFF: &str = "This node reaches no majority of its cell, so it may be the one that is \
    cut off: try another, and forget no node that still runs. If the others are really down:";

pub async fn watch(agent: Arc<Agent>) {
    loop {
        agent.cluster.env().sleep(ROUND_PAUSE).await;
        for former in agent.former_disks() {
            if agent.cluster.durable_bar(former.id).await.is_none() {
                agent.bar_former_disk(former).await;
            }
        }
        if agent.is_on_copy.load(Ordering::Relaxed) {
            // It adopts the files once the node is up, even if nobody asks whether it is.
            agent.report().await;
        }
    }
}

/// What a person can do about nodes that do not answer.
pub fn advice(names: &[impl AsRef<str>]) -> String {
    let commands = names.iter().map(|name| format!("`rookery fleet forget {}`", name.as_ref()));
    let commands = Vec::from_iter(commands).join(" and ");
    match names {
        [_] => format!("Bring it back, or if it is gone for good, run {commands}"),
        _ => format!("Bring them back, or if they are gone for good, run {commands}"),
    }
}

impl Agent {
    /// The disks that do not answer, while a peer does under the same name.
    fn former_disks(&self) -> Vec<NodeInfo> {
        let (linked, me) = (self.cluster.network().linked(), self.cluster.network().me());
        let is_replaced = |disk: &&NodeInfo| {
            linked.binary_search_by_key(&disk.id, |node| node.id).is_err()
                && linked.iter().any(|node| node.name == disk.name && node.id != me)
        };
        let (visitors, mirror) = (self.visitors(), self.mirror.read());
        let known = mirror.members.values().map(|member| &member.info).chain(&visitors);
        known.filter(is_replaced).cloned().collect()
    }

    /// The audit log comes first, since the bar spreads at once, and then no other node would write it.
    async fn bar_former_disk(&self, NodeInfo { id, name, .. }: NodeInfo) {
        let details = format!(
            "node {name} is back with an empty disk or another, so its former identity {id} is \
             barred. Each of its partitions goes on from the more up-to-date of the other two \
             logs, in a higher term, unless one of those is lost too or may be old"
        );
        self.note_in_audit_log("BAR", &name, details).await;
        self.cluster.note_replaced(id);
        if let Err(error) = self.await_bar(id, Bar::Replaced).await {
            tracing::warn!(%error, "a former disk is not barred yet");
        }
    }

    pub async fn note_in_audit_log(&self, action: &str, about: &str, details: String) {
        let entry = AuditEntry {
            unix_micros: self.cluster.env().wall_clock().0,
            node: self.me().name,
            address: "-".into(),
            token: Some(AUTHOR.into()),
            customer: None,
            method: action.into(),
            path: format!("/v1/fleet/{about}"),
            details,
            status: Some(200),
        };
        let machine = self.machine.clone();
        self.cluster.env().offload(move || machine.audit(&entry)).await;
    }

    pub async fn await_bar(&self, node: NodeId, bar: Bar) -> Result<()> {
        let durable = async {
            while self.cluster.durable_bar(node).await < Some(bar) {
                self.cluster.env().sleep(POLL_PAUSE).await;
            }
        };
        self.cluster.env().timeout(PATIENCE, durable).await.map_err(|_| {
            Error::Unavailable(format!("{node} is back, or this node's disk is slow; try again"))
        })
    }

    /// For a node that is up. Files that began as copies are then as good as any.
    pub async fn adopt_files(&self) -> std::io::Result<()> {
        if self.is_on_copy.load(Ordering::Relaxed) {
            let machine = self.machine.clone();
            self.cluster.env().offload(move || machine.adopt_files()).await?;
            self.cluster.note_caught_up();
            self.is_on_copy.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The names of the nodes without which some partition here cannot serve.
    pub fn blockers(&self, status: &Status) -> Vec<String> {
        let mirrors = self.awaited_mirrors.lock().clone();
        self.names(self.absent(&[&status.awaited[..], &status.missed, &mirrors].concat()))
    }

    /// What a node that has not caught up is waiting for.
    pub fn explain_wait(&self, status: &Status) -> String {
        let mut text = format!("word from {}", self.describe(&status.awaited));
        let absent = self.absent(&status.awaited);
        if absent.is_empty() {
            return text;
        }
        let copies = self.names(status.copies.iter().copied());
        if !copies.is_empty() {
            let copies = copies.join(" and node ");
            text += &format!(", since the files of node {copies} are copies, and may be old");
        }
        format!("{text}. {}", self.advise(&self.names(absent)))
    }

    /// For a client of a partition that has no leader. Only this cell's nodes are known to be away.
    pub fn explain_outage(&self, replicas: &[NodeId]) -> String {
        let mut absent = self.absent(replicas);
        absent.retain(|&node| !self.cluster.network().is_foreign(node));
        if absent.is_empty() {
            return "If that lasts, `rookery fleet status` says what it waits for".into();
        }
        format!("It waits for {}. {}", self.describe(&absent), self.advise(&self.names(absent)))
    }

    /// A node cannot tell the loss of most others from being cut off from them.
    pub fn advise(&self, names: &[impl AsRef<str>]) -> String {
        match self.is_in_minority() {
            true => format!("{MAY_BE_CUT_OFF} {}", advice(names)),
            false => advice(names),
        }
    }

    /// Adds whom the cluster waits for to an error that says only that something does not answer. A
    /// node on an empty disk waits for nobody itself, so a few peers are asked too.
    pub async fn with_blockers(&self, error: Error) -> Error {
        let Error::Unavailable(_) = error else { return error };
        let mut names = BTreeSet::from_iter(self.blockers(&self.cluster.status().await));
        let (me, linked) = (self.cluster.network().me(), self.cluster.network().linked());
        for peer in linked.iter().filter(|it| it.id != me).take(PEERS_ASKED_MAX) {
            let report = agent::ask(&self.cluster, peer, &Request::Report, PEER_PATIENCE).await;
            names.extend(report.into_iter().flat_map(|it: Report| it.blocked_by));
        }
        if names.is_empty() {
            return error;
        }
        let names = Vec::from_iter(names);
        let (nodes, advice) = (names.join(" and node "), self.advise(&names));
        Error::Unavailable(format!(
            "the directory does not answer. It waits for node {nodes}. {advice}"
        ))
    }

    fn absent(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let linked = self.linked();
        nodes.iter().copied().filter(|node| !linked.contains(node)).collect()
    }

    fn names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
        Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().map(|node| self.name_of(node))))
    }

    fn describe(&self, nodes: &[NodeId]) -> String {
        let linked = self.cluster.network().linked();
        let describe = |&id: &NodeId| match self.name_of(id) {
            name if linked.iter().any(|node| node.name == name && node.id != id) => {
                format!("node {name}'s former disk")
            }
            name => format!("node {name}"),
        };
        Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(describe))).join(" and ")
    }
}
