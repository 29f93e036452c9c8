//! Filling the partitions of a new tenant from replicas that were set aside, as `restore` does from a backup.
//!
//! Each new partition's leader pulls the rows from the node that has the file. What every partition has
//! comes from the home's. A file always gives the same pages, so a new leader goes on where the last stopped.

use std::sync::Arc;

use futures::future::try_join_all;
use rookery_kv::{IndexId, KeyRange, Pair};
use rookery_runtime::NodeInfo;
use rookery_transaction::{Leader, SetAsideContents, SetAsideSource};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::chunk::Page;
use crate::service::{Question, Task};
use crate::{Backups, Error, Placed, Result};

/// The file of one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAsidePart {
    pub node: NodeInfo,
    pub file: String,
}

/// The same, once it is known what has committed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    node: NodeInfo,
    source: SetAsideSource,
}

impl Backups {
    /// Like [`Backups::restore`]. `parts` are in the order of their layout.
    pub async fn restore_set_aside(
        &self,
        parts: &[SetAsidePart],
        partitions: &[Placed],
    ) -> Result<()> {
        if self.assign::<bool>(&partitions[0], &Task::IsRestored).await? {
            return Ok(());
        }
        let part = |SetAsidePart { node, file }: SetAsidePart| Part {
            node,
            source: SetAsideSource { file, committed: Vec::new() },
        };
        let mut parts = Vec::from_iter(parts.iter().cloned().map(part));
        let all = try_join_all(parts.iter().map(|it| self.contents(it))).await?;
        // A client is told of a commit across partitions once all have prepared, and the last ones are what was lost.
        for (part, contents) in parts.iter_mut().zip(&all) {
            part.source.committed = contents.committed_among(&all);
        }
        let layout = all[0].layout.clone();
        if layout.scheme.partitions.len() != parts.len() {
            return Err(Error::Refused(format!("{} has been replaced", parts[0].source.file)));
        }
        let task = |part: &Part| Task::LoadSetAside(Box::new([parts[0].clone(), part.clone()]));
        self.load_all(layout, parts.iter().map(task).collect(), partitions).await?;
        self.assign(&partitions[0], &Task::NoteRestored).await
    }

    /// At the leader of the partition that takes `own`.
    pub(crate) async fn load_set_aside(
        &self,
        leader: &Arc<Leader>,
        [home, own]: &[Part; 2],
    ) -> Result<()> {
        let SetAsideContents { layout, indexes, last_id, .. } = self.contents(home).await?;
        let (mut catalog, mut start) = (Vec::new(), Vec::new());
        while let Some(rows) = self.next_rows(home, IndexId::CATALOG, &mut start).await? {
            catalog.extend(rows);
        }
        let mut passed_over = crate::restore::remove_temporary(&mut catalog)?;
        passed_over.insert(IndexId::CATALOG);
        let is_copied = |index: &IndexId| layout.is_copied(index.without_overflow());
        let at_home = IndexId::TENANTS_OWN.into_iter().chain(indexes);
        let mut sources =
            Vec::from_iter(at_home.filter(|it| own == home || is_copied(it)).map(|it| (home, it)));
        if own != home {
            let indexes = self.contents(own).await?.indexes.into_iter();
            sources.extend(indexes.filter(|it| !is_copied(it)).map(|it| (own, it)));
        }
        sources.retain(|(_, index)| !passed_over.contains(&index.without_overflow()));

        let (loaded, mut number) = (leader.pages_loaded().await?, 1);
        if loaded == 0 {
            self.commit(leader, 0, vec![Page::new(IndexId::CATALOG, catalog)]).await?;
        }
        for (part, index) in sources {
            let mut start = Vec::new();
            while let Some(rows) = self.next_rows(part, index, &mut start).await? {
                if number >= loaded {
                    self.commit(leader, number, vec![Page::new(index, rows)]).await?;
                }
                number += 1;
            }
        }
        if own == home {
            leader.skip_ids_through(last_id).await?;
        }
        Ok(())
    }

    async fn contents(&self, part: &Part) -> Result<SetAsideContents> {
        self.ask_holder(part, &Question::SetAsideContents(part.source.clone())).await
    }

    async fn next_rows(
        &self,
        part: &Part,
        index: IndexId,
        start: &mut Vec<u8>,
    ) -> Result<Option<Vec<Pair>>> {
        let question =
            Question::SetAsideRows { source: part.source.clone(), index, start: start.clone() };
        let (_, rows) = self.ask_holder::<Page>(part, &question).await?.into_rows();
        let Some((last, _)) = rows.last() else { return Ok(None) };
        *start = KeyRange::successor(last);
        Ok(Some(rows))
    }

    async fn ask_holder<T: DeserializeOwned>(
        &self,
        Part { node, source: SetAsideSource { file, .. } }: &Part,
        question: &Question,
    ) -> Result<T> {
        self.cluster.network().introduce(node);
        let answer: Option<std::result::Result<T, String>> = self.ask(node.id, question).await;
        let answer =
            answer.ok_or_else(|| Error::Interrupted(format!("node {} is silent", node.name)))?;
        answer.map_err(|flaw| Error::Refused(format!("cannot read {}/{file}: {flaw}", node.name)))
    }

    /// At the node that has the file.
    pub(crate) async fn set_aside_rows(
        &self,
        source: &SetAsideSource,
        index: IndexId,
        start: Vec<u8>,
    ) -> std::result::Result<Page, String> {
        let replica = self.cluster.open_set_aside(source).await?;
        let rows = self.cluster.env().offload(move || replica.rows(index, start)).await;
        Ok(Page::new(index, rows.map_err(|error| error.to_string())?))
    }
}
