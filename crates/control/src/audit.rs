//! The audit log. Each node keeps that of the calls which it took, so none depends on the directory.

use std::time::Duration;

use crate::api::{AuditEntry, AuditLog, AuditQuery, NodeName};
use crate::{Control, agent};

const ENTRIES_DEFAULT: usize = 100;
const ENTRIES_MAX: usize = 10_000;
const PATIENCE: Duration = Duration::from_secs(10);

impl AuditQuery {
    pub fn entries_max(&self) -> usize {
        self.limit.unwrap_or(ENTRIES_DEFAULT).min(ENTRIES_MAX)
    }
}

impl Control {
    pub(crate) async fn audit(&self, entry: AuditEntry) {
        let machine = self.agent.machine.clone();
        self.cluster.env().offload(move || machine.audit(&entry)).await;
    }

    pub async fn audit_log(&self, query: AuditQuery) -> AuditLog {
        let (entries_max, request) = (query.entries_max(), agent::Request::Audited(query));
        let (mut entries, mut not_heard) = (Vec::new(), self.agent.roster());
        for (node, answer) in self.agent.ask_all::<Vec<AuditEntry>>(&request, PATIENCE).await {
            let Ok(answer) = answer else { continue };
            not_heard.retain(|member| member.id != node.id);
            entries.extend(answer);
        }
        entries.sort_by_key(|entry| entry.unix_micros);
        entries.drain(..entries.len().saturating_sub(entries_max));
        let not_heard = not_heard.iter().map(|node| NodeName::from(node.name.as_str()));
        AuditLog { entries, not_heard: not_heard.collect() }
    }
}
