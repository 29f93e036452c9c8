//! The partition ids that a directory draws. A tenant has the id of its home.
//!
//! A directory can lose its latest commits, to a salvage or to old disks, and it cannot always tell.
//! So what it has stored is never all that keeps an id from being drawn again:
//!
//! ID-1. Each leader takes *blocks* of ids at random, and counts through them in memory.
//! ID-2. A block is recorded before any id of it is used, and one that is on record is not taken.
//!     So only a block whose record was lost can be taken again, with a chance of one in 2^31.
//! ID-3. The leader that a cluster is founded with counts from one, since nothing came before it.
//!     So did all leaders in format 1, with a new range after each salvage. No block lies among those.

use std::ops::Range;
use std::sync::Arc;

use rookery_kv::{IndexId, SequenceId, SequenceRule};
use rookery_layout::PartitionId;
use rookery_transaction::Leader;

use super::DirectoryLeader;
use super::authority::Authority;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS, Single};
use crate::cells::birthplace;
use crate::{Error, Result};

/// From the first id of a block to how often the directory had lost commits when it was taken.
const BLOCKS: IndexId = IndexId(SUBJECTS.0 + 50);
const BLOCK_IDS: u64 = 256;
/// Blocks lie in the upper half of a cell's ids.
const IN_A_BLOCK: u64 = 1 << (PartitionId::SERIAL_BITS - 1);

/// A partition is born in term one, and elects its first leader in the next.
const FOUNDING_TERM: u64 = 2;
const COUNTED_IDS: SequenceId = SequenceId(1);
const COUNTED_BITS: u32 = 32;
const FROM_ONE: SequenceRule =
    SequenceRule { start: 1, increment: 1, min: 1, max: (1 << COUNTED_BITS) - 1, cycle: false };

/// What is left of the block that this node took last.
#[derive(Default)]
pub struct Block {
    term: u64,
    ids: Range<u64>,
}

/// What a directory is, and has been through.
#[derive(Clone, Copy)]
pub struct IdRange {
    directory: PartitionId,
    salvages: u64,
}

impl IdRange {
    pub fn of(leader: &Leader) -> IdRange {
        IdRange { directory: leader.partition(), salvages: leader.state().applied.salvages() }
    }
}

impl DirectoryLeader {
    pub(super) async fn draw_partition_id(&self) -> Result<PartitionId> {
        let (directory, term) = (self.leader.partition(), self.leader.term());
        // Not in a later cell, whose own id a root that has lost commits may have drawn again.
        if directory == PartitionId::ROOT && term == FOUNDING_TERM {
            let id = self.leader.sequence_next(COUNTED_IDS, &FROM_ONE).await?;
            let id = id.ok_or_else(|| Error::Refused("partition ids have run out".into()))?;
            return Ok(PartitionId(id.unsigned_abs()));
        }
        let mut block = self.directory.block.lock().await;
        if block.term != term || block.ids.is_empty() {
            *block = Block { term, ids: self.take_block().await? };
        }
        Ok(PartitionId(block.ids.next().expect("a block that is empty was replaced")))
    }

    async fn take_block(&self) -> Result<Range<u64>> {
        let directory = self.leader.partition();
        // It is no part of the order that needs an id, and must not count as that order's commit.
        let mut rows = Rows::locking(&Authority::own(Arc::clone(&self.leader))).await?;
        loop {
            let chance = self.cluster().env().random_u64() % IN_A_BLOCK;
            let first = block_of(directory.0 + IN_A_BLOCK + chance);
            if rows.get::<u64>(BLOCKS, &first.to_be_bytes(), EXCLUSIVE).await?.is_none() {
                let losses = rows.losses().await?;
                rows.set(BLOCKS, &first.to_be_bytes(), Some(&losses)).await?;
                return rows.commit().await.map(|()| first..first + BLOCK_IDS);
            }
        }
    }
}

impl Rows {
    /// Whether the directory may have recorded `partition`, and lost the record.
    pub async fn may_have_lost(&mut self, partition: PartitionId) -> Result<bool> {
        let (directory, losses) = (self.id_range().directory, self.losses().await?);
        if birthplace(partition) != birthplace(directory) {
            return Ok(losses > 0);
        }
        let losses_then = if partition.0 & IN_A_BLOCK == 0 {
            Some((partition.0 - directory.0) >> COUNTED_BITS)
        } else {
            self.get(BLOCKS, &block_of(partition.0).to_be_bytes(), SHARED).await?
        };
        Ok(losses_then != Some(losses))
    }

    /// From now on, a partition that was made before is erased only on a record of its removal (P3).
    pub async fn count_loss(&mut self) -> Result<()> {
        self.replace_single(Single::Losses, |count: Option<u64>| count.unwrap_or_default() + 1)
            .await
    }

    /// How often the directory knows that it may have lost commits.
    async fn losses(&mut self) -> Result<u64> {
        let shown: u64 = self.single(Single::Losses).await?.unwrap_or_default();
        Ok(self.id_range().salvages + shown)
    }
}

fn block_of(id: u64) -> u64 {
    id - id % BLOCK_IDS
}
