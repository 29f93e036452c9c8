//! Reading a whole tenant as it was at one instant, for a backup.
//!
//! An [`Export`] is a transaction that gives way before it has read anything. So it holds no lock,
//! and reads one view at each partition for as long as it likes, whatever moves meanwhile. A tenant
//! with one partition just keeps a view. A split one takes a `snapshot`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rookery_kv::{self as kv, IndexId, IndexSize, KeyRange, Pair};
use rookery_layout::{Layout, PartitionId};
use rookery_runtime::Moment;
use rookery_transaction::{Leader, LocalTransaction, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Coordinator;
use crate::two_phase::branches::{Branches, Mode};
use crate::two_phase::op::{Answer, Op};
use crate::two_phase::snapshot::SharedBranches;

pub struct Export {
    cell: Arc<SharedBranches>,
    pub layout: Arc<Layout>,
    /// A unique id of the home, whose term is the latest that any id in the rows can have.
    pub id: u64,
}

/// What one partition's view holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub revision: u64,
    /// The tenant's tables and indexes that may have rows there, and their overflow indexes.
    pub indexes: Vec<IndexId>,
    pub used_bytes: u64,
    pub sizes: BTreeMap<IndexId, IndexSize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    Inventory,
    Rows(IndexId, KeyRange),
}

impl Coordinator {
    /// `home` must lead the tenant's home.
    pub async fn export(self: &Arc<Self>, home: &Arc<Leader>) -> kv::Result<Export> {
        // Or whatever is restored from it would skip those values.
        home.return_sequences().await;
        let cell =
            Branches::new(self.site(home), self.clone(), None, home.anchor(None).await?)?.enrol();
        let mut branches = cell.branches.lock().await;
        if branches.layout.is_whole() {
            branches.here()?.declare_read_only();
            branches.mode = Mode::Snapshot;
            branches.anchor_guard.iter().for_each(|anchor_guard| anchor_guard.leave());
            branches.here()?.confirm().await?;
        }
        branches.give_way().await?;
        let (layout, id) = (branches.layout.clone(), branches.terms.owner.id);
        drop(branches);
        Ok(Export { cell, layout, id })
    }

    /// The timestamp of a snapshot that nobody reads, and when it was taken. Whatever the clocks say, no commit
    /// up to it began after one beyond it was acknowledged (SNAPSHOT-2).
    pub async fn cut_cleanly(
        self: &Arc<Self>,
        home: &Arc<Leader>,
    ) -> kv::Result<Option<(Timestamp, Range<Moment>)>> {
        let cell = Branches::new(self.site(home), self.clone(), None, home.anchor_beside_fence()?)?
            .enrol();
        let mut branches = cell.branches.lock().await;
        let cut = branches.cut_cleanly().await?;
        // A handover up to that timestamp has been applied by now (SNAPSHOT-3), and may have brought other partitions.
        match home.layout().version == branches.layout.version {
            true => Ok(cut),
            false => Err(kv::Error::StaleLayout),
        }
    }
}

impl Export {
    pub async fn inventory(&self, partition: PartitionId) -> kv::Result<Inventory> {
        match self.ask(partition, Ask::Inventory).await? {
            Answer::Inventory(inventory) => Ok(*inventory),
            _ => unreachable!("that is what was asked for"),
        }
    }

    /// Takes the first rows off `range`, at the pace of the node that has them.
    pub async fn read(
        &self,
        partition: PartitionId,
        index: IndexId,
        range: &mut KeyRange,
    ) -> kv::Result<Vec<Pair>> {
        let rows;
        (rows, *range) = self.ask(partition, Ask::Rows(index, range.clone())).await?.into_rows();
        Ok(rows)
    }

    async fn ask(&self, partition: PartitionId, ask: Ask) -> kv::Result<Answer> {
        self.cell.branches.lock().await.call(partition, Op::Export(ask)).await
    }
}

impl Ask {
    pub async fn answer(
        self,
        at: &mut LocalTransaction,
        coordinator: &Coordinator,
    ) -> kv::Result<Answer> {
        let Ask::Rows(index, mut range) = self else {
            let state = at.viewed_state()?;
            let (revision, used_bytes) =
                (state.revision, state.used_bytes() - state.backlog_bytes());
            let sizes = state.index_sizes();
            let named = sizes.keys().flat_map(|&it| [it, it.overflow()]);
            let indexes = named.filter(|it| state.sizes.contains_key(it)).collect();
            let inventory = Inventory { revision, indexes, used_bytes, sizes };
            return Ok(Answer::Inventory(Box::new(inventory)));
        };
        let began = coordinator.env.now();
        let rows = at.export(index, &mut range, coordinator.cluster.pace().burst_bytes()).await?;
        let bytes = rows.iter().map(|(key, row)| key.len() + row.len()).sum();
        coordinator.cluster.rest_after_copying(began, bytes).await;
        Ok(Answer::Rows(rows, range))
    }
}
