//! The files of the replicas that this node has set aside.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_multiraft::SetAsideSurvey;
use rookery_runtime::Moment;
use rookery_runtime::panic::Mutex;
use rookery_transaction::{SetAsideReplica, SetAsideSource, SetAsideSummary};
use serde::{Deserialize, Serialize};

use crate::{Cluster, POLL_INTERVAL};

/// A file that is open takes as much room again, until it has not been read for this long.
const OPEN_IDLE_MAX: Duration = Duration::from_secs(30);
const SUMMARY_PATIENCE: Duration = Duration::from_secs(1);

type Summary = Result<SetAsideSummary, String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAsideFile {
    pub name: String,
    pub bytes: u64,
    /// Or why it cannot be read.
    pub summary: Result<SetAsideSummary, String>,
}

impl SetAsideFile {
    /// A partition that is purged along with its database: the home, if the file can be read.
    pub fn owner(&self) -> Option<PartitionId> {
        let home = self.summary.as_ref().ok().map(|it| it.partitions[0]);
        home.or(SetAsideSurvey::partition_in(&self.name))
    }
}

#[derive(Default)]
pub(crate) struct Files {
    /// Of the files as they were last listed. Each takes a pass over its whole file.
    summaries: Mutex<BTreeMap<String, (u64, Option<Summary>)>>,
    open: Mutex<BTreeMap<SetAsideSource, Open>>,
}

struct Open {
    read_at: Moment,
    /// `None` while it is being opened.
    replica: Option<kv::Result<Arc<SetAsideReplica>>>,
}

impl Cluster {
    /// Their names and sizes.
    pub async fn list_set_aside(&self) -> Result<BTreeMap<String, u64>, String> {
        let store = self.disk.store.clone();
        self.env.offload(move || store.list_set_aside()).await.map_err(|it| it.to_string())
    }

    /// It waits a moment for files that have yet to be read, and then says so.
    pub async fn set_aside_files(self: &Arc<Self>) -> Result<Vec<SetAsideFile>, String> {
        let (listed, summaries) = (self.list_set_aside().await?, &self.set_aside.summaries);
        let mut unread = listed.clone();
        {
            let mut known = summaries.lock();
            known.retain(|name, (bytes, _)| listed.get(name) == Some(bytes));
            unread.retain(|name, _| !known.contains_key(name));
            known.extend(unread.iter().map(|(name, &bytes)| (name.clone(), (bytes, None))));
        }
        if !unread.is_empty() {
            self.env.spawn(self.clone().summarize(unread.into_keys().collect()));
        }
        let deadline = self.env.now() + SUMMARY_PATIENCE;
        while self.env.now() < deadline && summaries.lock().values().any(|it| it.1.is_none()) {
            self.env.sleep(POLL_INTERVAL).await;
        }
        let file = |(name, (bytes, summary)): (String, (u64, Option<_>))| {
            let summary = summary.unwrap_or_else(|| Err("it is being read; try again".into()));
            SetAsideFile { name, bytes, summary }
        };
        Ok(summaries.lock().clone().into_iter().map(file).collect())
    }

    async fn summarize(self: Arc<Self>, names: Vec<String>) {
        for name in names {
            let (store, file) = (self.disk.store.clone(), name.clone());
            let summary = self.env.offload(move || SetAsideSummary::read(&*store, &file)).await;
            if let Some((_, known)) = self.set_aside.summaries.lock().get_mut(&name) {
                *known = Some(summary.map_err(|error| error.to_string()));
            }
        }
    }

    /// That there is none is no error.
    pub async fn remove_set_aside(&self, name: String) -> Result<(), String> {
        if !self.list_set_aside().await?.contains_key(&name) {
            return Ok(());
        }
        let store = self.disk.store.clone();
        self.env.offload(move || store.remove_set_aside(&name)).await.map_err(|it| it.to_string())
    }

    /// Opening goes on if the caller leaves, and is shared with the next.
    pub async fn open_set_aside(
        self: &Arc<Self>,
        source: &SetAsideSource,
    ) -> Result<Arc<SetAsideReplica>, String> {
        if !self.list_set_aside().await?.contains_key(&source.file) {
            return Err("it has been removed".into());
        }
        loop {
            let replica = {
                let (mut files, now) = (self.set_aside.open.lock(), self.env.now());
                let open = files.entry(source.clone()).or_insert_with(|| {
                    self.env.spawn(self.clone().keep_open(source.clone()));
                    Open { read_at: now, replica: None }
                });
                open.read_at = now;
                open.replica.clone()
            };
            match replica {
                Some(replica) => return replica.map_err(|error| error.to_string()),
                None => self.env.sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn keep_open(self: Arc<Self>, source: SetAsideSource) {
        let (store, file, chance) =
            (self.disk.store.clone(), source.clone(), self.env.random_u64());
        let replica = self.env.offload(move || SetAsideReplica::open(store, &file, chance)).await;
        let files = &self.set_aside.open;
        let open = Open { read_at: self.env.now(), replica: Some(replica.map(Arc::new)) };
        files.lock().insert(source.clone(), open);
        while self.env.now() - files.lock()[&source].read_at < OPEN_IDLE_MAX {
            self.env.sleep(OPEN_IDLE_MAX).await;
        }
        let closed = files.lock().remove(&source);
        self.env.offload(move || drop(closed)).await;
    }
}
