//! Removing the log and the store that a node gave up for damage, once they may hold purged rows.
//!
//! They may not open, so nothing tells whose rows they have, and no database can be taken out of them.
//!
//! FORMER-1. They stay for the operator until any cell has purged a database.
//! FORMER-2. They then go, once their disk has left the roster and every node of the cell is up. So all
//!     that they held has been rebuilt.
//! FORMER-3. But every partition must have gone on without that disk by proof: some node has barred it as replaced,
//!     and none as forgotten. If not, they may have the last copy of some commits, and an alert says so.
//! FORMER-4. While they are there, an alert names them, and so does the answer to each purge.

use std::time::Duration;

use rookery_cluster::Quarantine;
use rookery_runtime::NodeId;
use serde::de::DeserializeOwned;

use crate::Control;
use crate::directory::{self, DropRequest};
use crate::node::agent::{Agent, Report, Request};
use crate::node::node_sync::PATIENCE;

/// Only the alerts about such files have these words, in every release.
const KEEPS: &str = "keeps the files of a former disk in";
const NEEDED: &str = "They may have rows of purged databases, but also the last copy of some commits. \
                      Delete them if nothing is missing";
const UNJUDGED: &str =
    "They are damaged, and go once they have been rebuilt and any database has been purged";
const REMOVAL_ATTEMPTS_MAX: usize = 5;
const REMOVAL_PAUSE: Duration = Duration::from_secs(1);

/// A directory of the node's with the log and the store of an earlier identity.
#[derive(Clone)]
pub struct FormerFiles {
    pub name: String,
    /// `None` if the identity cannot be read.
    pub disk: Option<NodeId>,
}

impl Control {
    /// FORMER-4, of the nodes that answer. Files that may be about to go are given a moment.
    pub async fn remains_of_purges(&self) -> Vec<String> {
        let mut remains = self.alerts().await;
        for _ in 0..REMOVAL_ATTEMPTS_MAX {
            if remains.iter().any(|it| it.ends_with(UNJUDGED)) {
                self.cluster.env().sleep(REMOVAL_PAUSE).await;
                self.tell_all(Request::Sweep).await;
                remains = self.alerts().await;
            }
        }
        remains.retain(|it| it.contains(KEEPS));
        remains
    }
}

impl Agent {
    /// What has to wait is looked at again with the next audit.
    pub async fn dispose_of_former_files(&self) {
        let mut all = self.machine.former_files();
        all.retain(|it| !self.needed_files.lock().contains(&it.name));
        if all.is_empty() || !self.has_any_cell_purged().await {
            return;
        }
        for FormerFiles { name, disk } in all {
            match self.is_superfluous(disk).await {
                Some(true) => self.remove_former_files(name).await,
                Some(false) => _ = self.needed_files.lock().insert(name),
                None => {}
            }
        }
    }

    pub fn former_files_alerts(&self) -> Vec<String> {
        let (all, node) = (self.machine.former_files(), self.me().name);
        let alert = |FormerFiles { name, .. }| {
            let fate = if self.needed_files.lock().contains(&name) { NEEDED } else { UNJUDGED };
            format!("Node {node} {KEEPS} {name}. {fate}")
        };
        all.into_iter().map(alert).collect()
    }

    /// FORMER-1.
    async fn has_any_cell_purged(&self) -> bool {
        let request = directory::Request::Drops(DropRequest::HasPurged);
        let ask = |cell| self.ask_directory(cell, &request, PATIENCE);
        futures::future::join_all(self.cells().into_iter().map(ask)).await.contains(&Ok(true))
    }

    /// FORMER-2, FORMER-3. `None` if it is too early to say.
    async fn is_superfluous(&self, disk: Option<NodeId>) -> Option<bool> {
        let Some(disk) = disk else { return Some(false) };
        self.roster().iter().all(|it| it.id != disk).then_some(())?;
        let reports: Vec<Report> = self.ask_every_node(&Request::Report).await?;
        reports.iter().all(|it| it.waiting_for.is_none()).then_some(())?;
        let bars: Vec<Option<Quarantine>> = self.ask_every_node(&Request::Bar(disk)).await?;
        Some(bars.into_iter().flatten().max() == Some(Quarantine::Replaced))
    }

    /// `None` unless all of the cell answer that are not forgotten.
    async fn ask_every_node<T: DeserializeOwned>(&self, request: &Request) -> Option<Vec<T>> {
        let (mut silent, answers) = (self.unforgotten(), self.ask_all(request, PATIENCE).await);
        silent.retain(|member| answers.iter().all(|(node, _)| node.name != member.name));
        silent.is_empty().then_some(())?;
        answers.into_iter().map(|(_, answer)| answer.ok()).collect()
    }

    async fn remove_former_files(&self, name: String) {
        let (machine, files) = (self.machine.clone(), name.clone());
        match self.cluster.env().offload(move || machine.remove_former_files(&files)).await {
            Err(error) => tracing::warn!(name, %error, "the files of a former disk stay for now"),
            Ok(()) => {
                let details = format!(
                    "the log and the store in {name} are removed, since they have been rebuilt, and \
                     may have had rows of a purged database"
                );
                self.note_in_audit_log("PURGE", &self.me().name, details).await;
            }
        }
    }
}
