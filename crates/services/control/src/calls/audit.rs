//! The audit log. Each node keeps that of the calls which it took, so none depends on the directory.
//! Its peers keep copies of the changes, so that those outlive its disk.

use std::future::ready;
use std::time::Duration;

use axum::http::Method;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::de::DeserializeOwned;

use crate::Control;
use crate::api::{AuditEntry, AuditLog, AuditQuery, NodeName};
use crate::cells::CellRequest;
use crate::node::agent;

const ENTRIES_DEFAULT: usize = 100;
const ENTRIES_MAX: usize = 10_000;
const PATIENCE: Duration = Duration::from_secs(10);
const COPIES_MAX: usize = 2;
/// A node that is alone must still take calls, such as to forget the others.
const COPY_PATIENCE: Duration = Duration::from_secs(1);

impl AuditQuery {
    pub fn entries_max(&self) -> usize {
        self.limit.unwrap_or(ENTRIES_DEFAULT).min(ENTRIES_MAX)
    }
}

impl AuditEntry {
    pub fn is_read(&self) -> bool {
        self.method.parse::<Method>().is_ok_and(|it| it.is_safe())
    }

    /// Whether it may have changed something. A token that may only read makes no such entry.
    pub fn is_change(&self) -> bool {
        self.token.is_some() && !self.is_read() && !matches!(self.status, Some(401 | 403 | 429))
    }
}

impl Control {
    pub(crate) async fn audit(&self, entry: AuditEntry) {
        let copy = entry.is_change().then(|| self.copy_to_peers(entry.clone()));
        let machine = self.agent.machine.clone();
        let own = self.cluster.env().offload(move || machine.audit(&entry));
        futures::join!(own, futures::future::OptionFuture::from(copy));
    }

    /// Returns once one of them has it. Those of other zones come first.
    async fn copy_to_peers(&self, entry: AuditEntry) {
        let (me, mut peers) = (self.agent.me(), self.agent.mates());
        peers.retain(|peer| peer.id != me.id);
        peers.sort_by_key(|peer| (peer.zone == me.zone, peer.id.0.wrapping_sub(me.id.0)));
        let request = agent::Request::AuditCopy(Box::new(entry));
        let ask = |peer| agent::ask::<bool>(&self.cluster, peer, &request, COPY_PATIENCE);
        let answers: FuturesUnordered<_> = peers.iter().take(COPIES_MAX).map(ask).collect();
        answers.any(|answer| ready(answer == Ok(true))).await;
    }

    pub async fn audit_log(&self, query: AuditQuery) -> AuditLog {
        let (entries_max, cell_rpc) = (query.entries_max(), CellRequest::Audit(query));
        let (mut entries, mut not_heard) = (Vec::<AuditEntry>::new(), Vec::new());
        for (cell, answer) in
            self.agent.ask_cells(self.agent.cells(), &cell_rpc, PATIENCE * 2).await
        {
            let contacts = || self.agent.contacts(cell).into_iter().map(|node| node.name).collect();
            let (theirs, silent): (Vec<_>, Vec<_>) =
                answer.unwrap_or_else(|_| (Vec::new(), contacts()));
            entries.extend(theirs);
            not_heard.extend(silent.iter().map(|name: &String| NodeName::from(name.as_str())));
        }
        AuditLog { entries: latest(entries, entries_max), not_heard }
    }

    pub(crate) async fn audited_here(&self, query: AuditQuery) -> (Vec<AuditEntry>, Vec<String>) {
        let (entries_max, request) = (query.entries_max(), agent::Request::Audited(query));
        let (entries, not_heard) = self.gather(&request, PATIENCE).await;
        (latest(entries, entries_max), not_heard)
    }

    /// What all nodes of the cell answer, and the names of those that do not.
    pub(super) async fn gather<T: DeserializeOwned>(
        &self,
        request: &agent::Request,
        patience: Duration,
    ) -> (Vec<T>, Vec<String>) {
        let (mut entries, mut not_heard) = (Vec::new(), self.agent.roster());
        for (node, answer) in self.agent.ask_all::<Vec<T>>(request, patience).await {
            let Ok(answer) = answer else { continue };
            not_heard.retain(|member| member.id != node.id);
            entries.extend(answer);
        }
        (entries, not_heard.into_iter().map(|node| node.name).collect())
    }
}

fn latest(mut entries: Vec<AuditEntry>, count: usize) -> Vec<AuditEntry> {
    let call =
        |it: &AuditEntry| (it.unix_micros, it.node.clone(), it.path.clone(), it.details.clone());
    // Of one call's copies, one that tells of its end is kept.
    entries.sort_by_cached_key(|entry| (call(entry), entry.status.is_none()));
    entries.dedup_by_key(|entry| call(entry));
    entries.split_off(entries.len().saturating_sub(count))
}
