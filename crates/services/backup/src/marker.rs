//! The file that shows a place to be the one that was meant, and not a directory that has lost its mount.
//!
//! Clusters with different keys may share it. So none writes it anew, and all only look whether it is there.

use futures::future::join_all;

use crate::service::Question;
use crate::{Address, Backups, Error, Result};

pub(crate) const MARKER: &str = "rookery-backups.txt";

fn unmarked(root: &Address) -> Error {
    Error::BackupStore(format!(
        "{root} lacks its file {MARKER}; every node must see the same place, which `rookery \
         fleet backups --to` sets up"
    ))
}

impl Backups {
    /// Marks a root as the place for backups, once every node that is up has read what this one writes there.
    pub async fn claim(&self, root: &Address) -> Result<()> {
        let nonce = self.cluster.env().random_u64();
        let text = format!("Rookery keeps backups here, and only while this file is. {nonce:x}\n");
        // No database has a dot in its name.
        let trial = root.join(&format!("trial.{nonce:x}"));
        self.backup_store.put(&trial.join(MARKER), text.clone().into()).await?;
        let outcome = self.check_all_read(&trial, &text).await;
        // A bucket may forbid removing.
        _ = self.backup_store.remove_folder(&trial).await;
        outcome?;
        if !self.backup_store.has(&root.join(MARKER)).await? {
            self.backup_store.put(&root.join(MARKER), text.into()).await?;
        }
        Ok(())
    }

    async fn check_all_read(&self, trial: &Address, text: &str) -> Result<()> {
        let (question, nodes) = (Question::Marker(trial.clone()), self.cluster.network().linked());
        let answers = join_all(nodes.iter().map(|it| self.ask::<Result<String>>(it.id, &question)));
        for (node, answer) in nodes.iter().zip(answers.await) {
            let fault = match answer {
                Some(Err(error)) => error.to_string(),
                Some(Ok(seen)) if seen != text => format!("{trial} is another folder; share one"),
                _ => continue,
            };
            return Err(Error::BackupStore(format!("at node {}, {fault}", node.name)));
        }
        Ok(())
    }

    pub(crate) async fn read_marker(&self, trial: &Address) -> Result<String> {
        let marker = self.backup_store.get(&trial.join(MARKER)).await?;
        Ok(String::from_utf8_lossy(&marker.ok_or_else(|| unmarked(trial))?).into_owned())
    }

    pub(crate) async fn check_marker(&self, root: &Address) -> Result<()> {
        self.backup_store.has(&root.join(MARKER)).await?.then_some(()).ok_or_else(|| unmarked(root))
    }
}
