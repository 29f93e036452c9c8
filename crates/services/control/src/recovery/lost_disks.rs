//! Disks that were replaced or copied: noticing them, and telling people what a wait is for.
//!
//! Replication decides when a partition may go on without a disk (`multiraft/src/recovery/rejoin.rs`). It knows
//! no names, so it is told from here when a second disk answers to a name. That needs only the mirror's
//! roster, and so works for the directory's own partition too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::{Lag, Quarantine, Status, UnprovedStarts};
use rookery_runtime::{NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

use crate::api::AuditEntry;
use crate::node::agent::{self, Agent, Report, Request};
use crate::node::local_state::Keyspace;
use crate::node::node_sync::PATIENCE;
use crate::orders::Call;
use crate::{Control, Error, Result};

const ROUND_PAUSE: Duration = Duration::from_millis(500);
const POLL_PAUSE: Duration = Duration::from_millis(10);
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(10);
const PEERS_ASKED_MAX: usize = 2;
const PEER_PATIENCE: Duration = Duration::from_millis(500);
/// Stands for the token in what a node adds to its audit log of its own accord.
const AUTHOR: &str = "rookery";
const MAY_BE_CUT_OFF: &str = "This node reaches no majority of its cell, so it may be the one that is \
    cut off: try another, and forget no node that still runs. If the others are really down:";

/// What an operator gives up by forgetting a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GivenUp {
    /// Its disks that do not answer.
    pub gone: Vec<NodeId>,
    /// Its disk that does, if partitions wait because that is old: no better one is to be expected.
    pub doubted: Vec<NodeId>,
    /// ORDER-2. A node that gets this late must not bar a disk that has come back since.
    pub call: Call,
}

pub async fn watch(agent: Arc<Agent>) {
    let mut log_at = agent.cluster.env().now() + WAIT_LOG_INTERVAL;
    loop {
        agent.cluster.env().next_tick(ROUND_PAUSE).await;
        for former in agent.former_disks() {
            if agent.cluster.durable_bar(former.id).await.is_none() {
                agent.bar_former_disk(former).await;
            }
        }
        if let Err(error) = agent.keep_unproved_starts().await {
            tracing::warn!(%error, "could not record that this node went on without proof");
        }
        if !agent.cluster.is_current().await {
            // The disk is adopted once the node is up, even if nobody asks whether it is.
            let (Report { waiting_for, .. }, now) =
                (agent.report().await, agent.cluster.env().now());
            if let Some(waiting_for) = waiting_for.filter(|_| now >= log_at) {
                tracing::info!("this node is not up yet, and waits for {waiting_for}");
                log_at = now + WAIT_LOG_INTERVAL;
            }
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

impl Control {
    /// For a node that is told to stop, which is how an operator clears the alert about an old disk. A crash does not.
    pub async fn clear_old_disk_alert(&self) {
        let (kept, none) = (self.agent.unproved_starts.lock().await, UnprovedStarts::default());
        if kept.is_refuted
            && let Err(error) = self.agent.local_state.keep(Keyspace::UnprovedStarts, &none).await
        {
            tracing::warn!(%error, "could not clear the alert about an old disk");
        }
    }
}

impl Agent {
    /// The disks that do not answer, while a peer does under the same name.
    fn former_disks(&self) -> Vec<NodeInfo> {
        if self.reaches_all() {
            return Vec::new();
        }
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
             logs, in a higher term, if both are proved to be current"
        );
        self.note_in_audit_log("BAR", &name, details).await;
        self.cluster.note_replaced(id);
        if let Err(error) = self.await_bar(id, Quarantine::Replaced).await {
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

    pub async fn await_bar(&self, node: NodeId, bar: Quarantine) -> Result<()> {
        let durable = async {
            while self.cluster.durable_bar(node).await < Some(bar) {
                self.cluster.env().sleep(POLL_PAUSE).await;
            }
        };
        self.cluster.env().timeout(PATIENCE, durable).await.map_err(|_| {
            Error::Unavailable(format!("{node} is back, or this node's disk is slow; try again"))
        })
    }

    /// P15. The peer that knows better may be away for longer than this process runs.
    async fn keep_unproved_starts(&self) -> Result<()> {
        let mut kept = self.unproved_starts.lock().await;
        let starts = self.cluster.unproved_starts().await;
        if starts != *kept {
            self.local_state.keep(Keyspace::UnprovedStarts, &starts).await?;
            *kept = starts;
        }
        Ok(())
    }

    /// For a node that is otherwise up: whatever its disk began as, it is now as good as any. Returns
    /// what that still waits for.
    pub async fn adopt_disk(&self, status: &Status) -> Option<String> {
        if status.is_current {
            return None;
        }
        if let Err(error) = self.keep_unproved_starts().await {
            return Some(format!("its disk: {error}"));
        }
        let machine = self.machine.clone();
        if let Err(error) = self.cluster.env().offload(move || machine.adopt_files()).await {
            return Some(format!("its disk: {error}"));
        }
        self.cluster.note_caught_up();
        let noted = async {
            while !self.cluster.is_current().await {
                self.cluster.env().sleep(POLL_PAUSE).await;
            }
        };
        let noted = self.cluster.env().timeout(PEER_PATIENCE, noted).await;
        noted.err().map(|_| "its disk, to note that it has caught up".into())
    }

    /// The names of the nodes without which, or without whose former disks, some partition here cannot serve.
    pub fn blockers(&self, status: &Status) -> Vec<String> {
        let mirrors = self.awaited_mirrors.lock().clone();
        let absent = self.absent(&[&status.awaited[..], &status.missed, &mirrors].concat());
        self.names(absent.into_iter().chain(status.doubted.iter().copied()))
    }

    /// What the node's replicas are waiting for, if anything.
    pub fn explain_wait(&self, status: &Status) -> Option<String> {
        let names = |nodes: &[NodeId]| self.names(nodes.iter().copied());
        if !status.doubted.is_empty() {
            let doubted = names(&status.doubted);
            return Some(format!(
                "the latest disks of node {}, since those that run are old, and no majority is proved to have every commit. {}",
                doubted.join(" and node "),
                self.advise(&doubted)
            ));
        }
        if let count @ 1.. = status.waiting_for_room {
            return Some(format!(
                "room on its disk, to set aside {count} replicas that may hold commits which the others lack"
            ));
        }
        if let [partition, ..] = status.lacking[..] {
            return Some(format!(
                "the rows of {} replicas that were restored while it was away, such as {partition}",
                status.lacking.len()
            ));
        }
        // A node that hears no majority cannot know how far behind it is.
        let awaited = if status.caught_up { &status.missed } else { &status.awaited };
        if awaited.is_empty() {
            return (!status.caught_up).then(|| self.explain_lags(&status.lags));
        }
        let mut text = format!("word from {}", self.describe(awaited));
        let absent = self.absent(awaited);
        if absent.is_empty() {
            return Some(text);
        }
        if !status.copies.is_empty() {
            let copies = names(&status.copies).join(" and node ");
            text += &format!(", since the files of node {copies} are copies, and may be old");
        } else if !status.unproved.is_empty() {
            let unproved = names(&status.unproved).join(" and node ");
            text += &format!(
                ", since nothing proves that node {unproved} restarted on its latest disk"
            );
        }
        Some(format!("{text}. {}", self.advise(&self.names(absent))))
    }

    fn explain_lags(&self, lags: &[Lag]) -> String {
        let Some(Lag { partition, last, holder, owed }) = lags.first() else {
            return "its replicas to catch up".into();
        };
        let (count, holder) = (lags.len(), self.name_of(*holder));
        format!(
            "its replicas to catch up. {count} are behind, such as {partition}, which has entry {} of term {}, \
             while node {holder} has entry {} of term {}",
            last.index, last.term, owed.index, owed.term
        )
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
