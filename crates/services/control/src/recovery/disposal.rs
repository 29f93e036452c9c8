//! Ending the replicas that no database has, and nothing else.
//!
//! END-1. A node asks only about *strangers*: partitions that it holds or recalls, though its mirror
//!     does not give them to it.
//! END-2. It erases one only on a directory's record of a purge or a retirement. One that was retired
//!     is first set aside if the others may have gone on without it (ASIDE-4, ASIDE-5).
//! END-3. It sets one aside, and ends it, if no cell knows it and all that are not forgotten have answered.
//! END-4. It believes no directory that is behind its own mirror. Forgotten nodes that were only cut off
//!     go on as such a one, since a directory that has gone on without them is in a far later term.
//! END-5. It clears its tombstone of a partition that its mirror and the directory both list. So
//!     what was purged at forgotten nodes is rebuilt on them when they return.
//! END-6. A record of a purge also removes the files that it has set aside of that database. A file
//!     names its database by the home in its layout, or if it cannot be read, by the partition in its name.
//! END-7. The rows of a replica that has left are only deleted. They are shredded once this cell no longer
//!     lists the partition, since it was purged, or may be where this node does not hear of it. So they are
//!     before the node is switched off (REMNANT-3).

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use rookery_cluster::{Disposal, Members};
use rookery_layout::PartitionId;

use crate::directory::{self, Fate, Request, Stranger, Verdicts};
use crate::node::agent::{self, Agent};
use crate::node::node_sync::{Audit, PARTITIONS_PER_REQUEST_MAX, PATIENCE};
use crate::recovery::strays::Lists;
use crate::{Error, Result};

impl Agent {
    /// Returns the strangers that are in use, though no record lists them.
    pub async fn dispose_of_strangers(&self) -> Result<Vec<PartitionId>> {
        let (Audit { strangers, mut absent, .. }, mut in_use) = (self.audit().await, Vec::new());
        for partitions in strangers.chunks(PARTITIONS_PER_REQUEST_MAX) {
            let (mut strangers, mut retired) = (Vec::new(), Vec::new());
            for &partition in partitions {
                match self.cluster.tenant_at_rest(partition).await {
                    Ok(nonce) => strangers.push((partition, nonce)),
                    Err(error) => tracing::warn!(%partition, %error, "a replica cannot be read"),
                }
            }
            for (partition, fate) in self.fates(&strangers).await? {
                match fate {
                    Fate::Listed => {}
                    Fate::InUse => in_use.push(partition),
                    Fate::Purged => self.cluster.dispose(partition, Disposal::Erase),
                    Fate::Retired => retired.push(partition),
                    Fate::Unknown => self.cluster.dispose(partition, Disposal::SetAside),
                }
            }
            self.retire(retired).await;
        }
        // Its tombstone would tell its own clients that the database is gone, even if it is to hold none of it.
        if self.cluster.was_ever_forgotten(self.cluster.network().me()).await {
            absent = Vec::from_iter(self.listed_partitions());
        }
        for dropped in self.cluster.dropped(absent).await.chunks(PARTITIONS_PER_REQUEST_MAX) {
            let fates = self.fates(&Vec::from_iter(dropped.iter().map(|&it| (it, None)))).await?;
            let listed = fates.into_iter().filter(|&(_, fate)| fate == Fate::Listed);
            listed.for_each(|(partition, _)| self.cluster.clear_tombstone(partition));
        }
        self.shred_departed(|| self.listed_partitions()).await;
        Box::pin(self.dispose_of_former_files()).await;
        // It needs every cell, and the rest must not wait for those.
        _ = self.cluster.env().timeout(PATIENCE / 2, Box::pin(self.erase_purged_logs())).await;
        self.remove_purged_files().await.map(|()| in_use)
    }

    /// END-7.
    pub async fn shred_departed(&self, spared: impl FnOnce() -> BTreeSet<PartitionId>) {
        let mut due = self.cluster.unshredded().await;
        self.shredding.lock().retain(|it| due.binary_search(it).is_ok());
        if !due.is_empty() {
            let (spared, mut asked) = (spared(), self.shredding.lock());
            due.retain(|it| !spared.contains(it) && asked.insert(*it));
        }
        if !due.is_empty() {
            self.cluster.shred(due).await;
        }
    }

    /// END-6.
    async fn remove_purged_files(&self) -> Result<()> {
        let files = self.cluster.set_aside_files().await.unwrap_or_default().into_iter();
        let mut files = Vec::from_iter(files.filter_map(|it| Some((it.owner()?, it.name))));
        files.retain(|(owner, _)| !owner.is_directory());
        for files in files.chunks(PARTITIONS_PER_REQUEST_MAX) {
            let fates = self.fates(&Vec::from_iter(files.iter().map(|it| (it.0, None)))).await?;
            for (_, name) in files.iter().filter(|it| fates.contains(&(it.0, Fate::Purged))) {
                if let Err(error) = self.cluster.remove_set_aside(name.clone()).await {
                    tracing::warn!(name, error, "a file of a purged database stays for now");
                }
            }
        }
        Ok(())
    }

    /// Those are left out of which a cell that is silent may know.
    pub async fn fates(&self, strangers: &[Stranger]) -> Result<Vec<(PartitionId, Fate)>> {
        let partitions = Vec::from_iter(strangers.iter().map(|it| it.0));
        let (cursor, request) = (self.mirror.cursor(), Request::Fates(strangers.to_vec()));
        let Verdicts { mut fates, as_of } =
            directory::ask(&self.cluster, &request, PATIENCE).await?;
        if as_of < cursor {
            return Err(Error::no_directory()); // END-4
        }
        let mut is_any_silent = false;
        if fates.iter().any(|&fate| fate < Fate::Purged) {
            let ask =
                async |cell| (cell, self.ask_directory::<Verdicts>(cell, &request, PATIENCE).await);
            let answers = join_all(self.other_cells().into_iter().map(&ask)).await;
            is_any_silent = self.first_awaited(&answers).await.is_some();
            for theirs in answers.into_iter().flat_map(|(_, answer)| answer) {
                fates
                    .iter_mut()
                    .zip(theirs.fates)
                    .for_each(|(fate, other)| *fate = other.max(*fate));
            }
        }
        let fates = partitions.into_iter().zip(fates);
        Ok(fates.filter(|&(_, fate)| fate != Fate::Unknown || !is_any_silent).collect())
    }

    /// A directory does not know whether the others went on without a replica, but the nodes that held
    /// the partition last do (ASIDE-4). One that has to wait for them is looked at again later.
    async fn retire(&self, partitions: Vec<PartitionId>) {
        let doubtful = self.cluster.maybe_given_up(partitions.clone()).await;
        let (mut lists, mut silent) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        if !doubtful.is_empty() {
            let (me, request) = (self.me(), agent::Request::LastMembers(doubtful.clone()));
            silent = self.unforgotten();
            for (node, answer) in self.ask_all::<Lists>(&request, PATIENCE).await {
                let Ok(answer) = answer else { continue };
                silent.retain(|member| member.name != node.name);
                for (partition, list) in answer.into_iter().filter(|_| node.id != me.id) {
                    lists.entry(partition).or_default().push((node.id, list));
                }
            }
        }
        for partition in partitions {
            let others = lists.remove(&partition).unwrap_or_default();
            let last = match doubtful.contains(&partition) {
                true => self.cluster.judge_drop(partition, others, !silent.is_empty()).await,
                false => Some(Members::default()),
            };
            if let Some(last) = last {
                self.cluster.dispose(partition, Disposal::Retire(Box::new(last)));
            }
        }
    }
}
