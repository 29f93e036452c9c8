//! Getting files that a leader's node has written to all of a partition's replicas, ahead of the entry
//! that makes them its rows (`multiraft/src/rows/load.rs`).

use std::sync::Arc;

use futures::future::{join, join_all};
use rookery_layout::PartitionId;
use rookery_multiraft::Purpose;
use rookery_runtime::{ServiceId, format};
use rookery_storage::{self as storage, Bundle, Export, Owner, StoreFile};
use rookery_transaction::Leader;

use super::{FilesRequest, Interruption, RETRY, Taker, Transfer};
use crate::Cluster;

/// Of a follower's, after a broken link or a file that was damaged on its way.
const ATTEMPTS_MAX: usize = 3;

impl Cluster {
    /// For rows that take about so much in a store. `None` if they are better written as commits.
    pub async fn bundle_for(&self, partition: PartitionId, bytes: u64) -> Option<Arc<dyn Bundle>> {
        let store = self.disk.store.clone();
        self.env
            .offload(move || {
                store.gives_own_files(bytes).then(|| store.new_bundle(Owner(partition.0)).ok())?
            })
            .await
    }

    /// Has the followers fetch the files that have been written so far. Nothing depends on that.
    pub async fn send_files_ahead(&self, leader: &Leader, export: Export) {
        let (export, members) = (Arc::new(export), leader.state().members.clone());
        let followers = members.all().filter(|&it| it != self.network.me());
        join_all(followers.map(|it| self.send_files((leader.partition(), it), None, &export)))
            .await;
    }

    async fn send_files(&self, key: Transfer, tag: Option<u64>, export: &Arc<Export>) -> bool {
        let request = format::encode(&(key.0, FilesRequest::Take(tag, export.files.clone())));
        self.files.exports.lock().insert(key, (export.clone(), self.env.now()));
        let reply = self.network.call(key.1, ServiceId::Files, request.into()).await;
        self.files.exports.lock().remove(&key);
        reply.is_ok_and(|it| format::decode(&it) == Ok(true))
    }

    /// LOAD-1. Returns whether this node and a majority now keep the files, and so does every member that is alive.
    pub async fn spread_files(&self, leader: &Leader, tag: u64, export: Export) -> bool {
        let (partition, me, export) = (leader.partition(), self.network.me(), Arc::new(export));
        let members = leader.state().members.clone();
        let send = async |node| {
            for _ in 0..ATTEMPTS_MAX {
                if self.send_files((partition, node), Some(tag), &export).await {
                    return Some(node);
                }
                self.env.sleep(RETRY).await;
            }
            None
        };
        let sending = join_all(members.all().filter(|&it| it != me).map(&send));
        let keeping = self.keep(partition, tag, export.bundle.clone(), export.files.clone());
        let (keepers, kept) = join(sending, keeping).await;
        let keeps = move |node| node == me || keepers.contains(&Some(node));
        // Those that have joined meanwhile count too.
        let members = leader.state().members.clone();
        kept == Ok(true)
            && members.majority(&keeps)
            && self.ask(move |host| members.all().all(|it| keeps(it) || !host.is_alive(it))).await
    }

    /// Returns whether they are kept, durably.
    async fn keep(
        &self,
        partition: PartitionId,
        tag: u64,
        bundle: Arc<dyn Bundle>,
        files: Vec<StoreFile>,
    ) -> storage::Result<bool> {
        let (store, owner) = (self.disk.store.clone(), Owner(partition.0));
        let keep = move || {
            store.keep(bundle.stage(owner, &files)?, tag)?;
            store.flush().map(|()| store.kept_tag(owner) == Some(tag))
        };
        let is_kept = self.env.offload(keep).await?;
        // Nothing would remove the files of a replica that was erased first. A blank one loses them at a restart.
        let is_here = self.ask(move |host| host.is_whole(partition)).await;
        if !is_here {
            let store = self.disk.store.clone();
            self.env.offload(move || store.discard_kept(owner, tag + 1)).await?;
        }
        Ok(is_kept && is_here)
    }

    /// At a follower. Without a tag it holds them for a while, as it would an export.
    pub(super) async fn take_files(
        self: &Arc<Self>,
        key @ (partition, leader): Transfer,
        tag: Option<u64>,
        files: Vec<StoreFile>,
    ) -> Result<bool, Interruption> {
        let (mut taker, mut lacking) = (Taker::new(self.clone(), partition).await?, files.clone());
        taker.fixed_purpose = Some(Purpose::Move);
        let held = self.files.exports.lock().remove(&key);
        if let Some((held, _)) = held.filter(|it| files.starts_with(&it.0.files)) {
            (taker.bundle, taker.own) = (held.bundle.clone(), Default::default());
            lacking.drain(..held.files.len());
        }
        taker.fetch_all(leader, lacking, Purpose::Move, &mut Vec::new()).await?;
        let Some(tag) = tag else {
            let held = Arc::new(Export { bundle: taker.bundle, files });
            self.files.exports.lock().insert(key, (held, self.env.now()));
            return Ok(true);
        };
        Ok(self.keep(partition, tag, taker.bundle, files).await?)
    }
}
