//! The audit log. Each node keeps that of the calls which it took, so none depends on the directory.

use std::time::Duration;

use crate::api::{AuditEntry, AuditLog, AuditQuery, NodeName};
use crate::cells::Errand;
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
        let (entries_max, errand) = (query.entries_max(), Errand::Audit(query));
        let (mut entries, mut not_heard) = (Vec::<AuditEntry>::new(), Vec::new());
        for (cell, answer) in self.agent.ask_cells(self.agent.cells(), &errand, PATIENCE * 2).await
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
        let (mut entries, mut not_heard) = (Vec::new(), self.agent.roster());
        for (node, answer) in self.agent.ask_all::<Vec<AuditEntry>>(&request, PATIENCE).await {
            let Ok(answer) = answer else { continue };
            not_heard.retain(|member| member.id != node.id);
            entries.extend(answer);
        }
        (latest(entries, entries_max), not_heard.into_iter().map(|node| node.name).collect())
    }
}

fn latest(mut entries: Vec<AuditEntry>, count: usize) -> Vec<AuditEntry> {
    entries.sort_by_key(|entry| entry.unix_micros);
    entries.split_off(entries.len().saturating_sub(count))
}
