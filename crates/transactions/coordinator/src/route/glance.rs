//! Looking for rows outside any transaction. What is seen is a hint, and never part of an answer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use rookery_kv::sample::{Sample, SampledRun};
use rookery_kv::{
    self as kv, Access, Direction, IndexId, KeyRange, Scan, Sees, Transaction, cells,
};
use rookery_layout::{KeyHash, Layout, Owners, PartitionId};
use rookery_transaction::{Leader, SAMPLE_RUNS, Tally};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::two_phase::branches::Branches;
use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;

const KEYS_PER_REQUEST: usize = 1024;
/// A gateway would forget the keys of a larger index before it met them again.
const SIGHTED_ROWS_MAX: i64 = 2 << 20;
/// Reading this many costs about as much as a detour.
const NEIGHBOURS_MAX: usize = 512;
/// Longer cells are no keys, and are left out, as is all that follows so many bytes of others.
const CELL_BYTES_MAX: usize = 64;
const ROW_BYTES_MAX: usize = 512;
/// Partitions share the runs of one sample, but each needs some to find where its rows lie.
const PARTITION_RUNS_MIN: usize = 16;
const SAMPLED_PARTITIONS_MAX: usize = 8;
const SAMPLE_WAIT_MAX: Duration = Duration::from_millis(500);

impl Coordinator {
    /// See [`Transaction::sample`]. With `everywhere` it also brings the sizes up to date.
    pub(crate) async fn sample(
        self: &Arc<Self>,
        site: &Arc<CoordinatorState>,
        layout: &Layout,
        index: IndexId,
        everywhere: bool,
    ) -> Sample {
        let is_copied = layout.is_copied(index);
        if is_copied || !everywhere {
            let runs = site.leader.sample_for_a_plan(index).await;
            return Sample { runs, is_partial: !is_copied };
        }
        let owners = layout.owners_of_range(index, &KeyRange::ALL);
        let asked = owners.iter().step_by(owners.len().div_ceil(SAMPLED_PARTITIONS_MAX));
        let runs = (SAMPLE_RUNS / owners.len()).max(PARTITION_RUNS_MIN);
        let asks = Vec::from_iter(asked.map(|&it| self.sample_at(it, index, runs)));
        let (answers, ()) = join(join_all(asks), site.recount(self)).await;
        Sample { runs: answers.into_iter().flatten().flatten().collect(), is_partial: false }
    }

    pub(crate) async fn sample_at(
        &self,
        partition: PartitionId,
        index: IndexId,
        runs: usize,
    ) -> kv::Result<Vec<SampledRun>> {
        let request = Request::Sample(index, runs as u32);
        let answer = self.env.timeout(SAMPLE_WAIT_MAX, self.ask(partition, &request)).await;
        answer.unwrap_or(Err(kv::Error::LeaderLost))
    }

    /// For a gateway: the keys that follow a floating row in its partition.
    pub async fn neighbours(
        &self,
        partition: PartitionId,
        index: IndexId,
        key: Vec<u8>,
    ) -> Vec<KeyHash> {
        self.ask(partition, &Request::Neighbours(index, key.into())).await.unwrap_or_default()
    }

    /// The short cells of each of these rows, or none for one that was not found.
    pub async fn glance(
        &self,
        layout: &Layout,
        keys: &[(IndexId, ByteBuf)],
    ) -> kv::Result<Vec<ByteBuf>> {
        let mut rows = vec![ByteBuf::new(); keys.len()];
        for (keys, rows) in keys.chunks(KEYS_PER_REQUEST).zip(rows.chunks_mut(KEYS_PER_REQUEST)) {
            let request = Request::Glance(keys.to_vec());
            let asks =
                layout.partitions().into_iter().map(|it| self.ask::<Vec<ByteBuf>>(it, &request));
            for answer in try_join_all(asks).await? {
                rows.iter_mut()
                    .zip(answer)
                    .filter(|it| !it.1.is_empty())
                    .for_each(|it| *it.0 = it.1);
            }
        }
        Ok(rows)
    }
}

impl Branches {
    /// Where a floating row is likely to be, found without joining any partition.
    pub async fn probe(&mut self, index: IndexId, key: &[u8]) -> kv::Result<Option<PartitionId>> {
        if self.here()?.has(index, key, Sees::Everything).await? {
            return Ok(Some(self.anchor()));
        }
        if let Some(holder) = self.guess_holder(index, key).await {
            return Ok(Some(holder));
        }
        self.probe_others(index, key).await
    }

    /// Which of the other partitions has a floating row at the moment.
    pub async fn probe_others(
        &mut self,
        index: IndexId,
        key: &[u8],
    ) -> kv::Result<Option<PartitionId>> {
        let (request, partitions) =
            (Request::Probe(index, key.to_vec().into()), &self.layout.scheme.partitions);
        let others: Owners = partitions.iter().copied().filter(|&it| it != self.anchor()).collect();
        let lookups_fanned_out = u64::from(others.len() > 1);
        self.terms.site.leader.count(Tally { lookups_fanned_out, ..Tally::default() });
        let asks = others.iter().map(|&it| self.terms.coordinator.ask::<bool>(it, &request));
        let answers = join_all(asks).await;
        let holder = others.into_iter().zip(answers).find(|it| it.1 == Ok(true)).map(|it| it.0);
        Ok(holder
            .inspect(|&it| self.terms.site.ceilings.maps.report(&self.layout, (index, key), it)))
    }
}

pub(crate) async fn probe(leader: &Arc<Leader>, index: IndexId, key: &[u8]) -> kv::Result<bool> {
    leader.begin(None)?.has(index, key, Sees::Everything).await
}

pub(crate) async fn neighbours(
    site: &CoordinatorState,
    index: IndexId,
    start: Vec<u8>,
) -> kv::Result<Vec<KeyHash>> {
    if site.size(index).rows > SIGHTED_ROWS_MAX {
        return Ok(Vec::new());
    }
    let mut scan = Scan {
        index,
        range: KeyRange { start, end: None },
        direction: Direction::Forward,
        access: Access::UNLOCKED,
        sees: Sees::Everything,
        limit: Some(NEIGHBOURS_MAX),
    };
    let rows = site.leader.begin(None)?.scan(&mut scan).await?;
    Ok(rows.iter().map(|(key, _)| KeyHash::of(key)).collect())
}

pub(crate) async fn rows(
    leader: &Arc<Leader>,
    keys: Vec<(IndexId, ByteBuf)>,
) -> kv::Result<Vec<ByteBuf>> {
    let (mut transaction, mut rows) = (leader.begin(None)?, Vec::new());
    for (index, key) in keys {
        let row = transaction.get(index, &key, Access::UNLOCKED, Sees::Everything).await?;
        let mut short = Vec::new();
        for cell in cells::iter(row.as_deref().unwrap_or_default()) {
            if short.len() < ROW_BYTES_MAX && cell.1.is_some_and(|it| it.len() <= CELL_BYTES_MAX) {
                cells::push(&mut short, cell);
            }
        }
        rows.push(short.into());
    }
    Ok(rows)
}
