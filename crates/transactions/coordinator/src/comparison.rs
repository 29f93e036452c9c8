//! Comparing a move's shadows with their sources, row by row, while the tenant goes on writing.
//!
//! It needs only that nothing writes the shadows meanwhile, and that they are meant to agree with their
//! sources but for the keys that were written in the open round. It knows nothing of how they were filled.
//!
//! COMPARE-1. The stores say which indexes there are, and each partition sends a hash of every row.
//!            Each row must be in the shadows of just the partitions that are to have it, and no other row.
//! COMPARE-2. A key is excused if the view that its source was read in has it noted in the open round.
//!            So a note that was lost shows as a difference, and no view is held for more than a page.
//!
//! Left out: what is written to a key after it was compared.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{PartitionId, Placement, Transition};
use rookery_transaction::{HashPage, IndexKey, Leader, Shadowing};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::participant::{Request, reply};

/// One call compares for about this long, so that its caller can record how far it has come.
const TURN: Duration = Duration::from_secs(5);
/// What a round trip counts for, in rows.
const ROUND_TRIP_ROWS: usize = 256;
/// Reading a byte costs a node much less than copying it.
const READ_BYTES_PER_COPIED_BYTE: usize = 4;

/// How far the comparison of one move has come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Comparison {
    alike: BTreeSet<IndexId>,
    /// The index that is under way, and its next key.
    next: Option<IndexKey>,
    pub differs: Option<IndexId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    Indexes(Shadowing),
    /// From this key on, with at most so many rows.
    Page(Shadowing, IndexKey, usize),
}

/// The rows of an index, or of its shadow, at one partition.
struct Stream {
    partition: PartitionId,
    index: IndexId,
    /// What has been fetched and not yet compared.
    page: HashPage,
}

/// What one stream has for a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Found {
    Written,
    Source(u64),
    Shadow(PartitionId, u64),
}

impl Comparison {
    /// For shadows that are filled anew.
    pub fn forget(&mut self, indexes: &BTreeSet<IndexId>) {
        self.alike.retain(|index| !indexes.contains(index));
        self.next.take_if(|(index, _)| indexes.contains(index));
    }
}

impl Coordinator {
    /// Goes on with a comparison for a few seconds, and says whether it has ended. It adds about how
    /// many rows it has read to `work`. It needs format 5.
    pub(crate) async fn compare(
        &self,
        transition: &Arc<Transition>,
        shadowing: Shadowing,
        comparison: &mut Comparison,
        work: &mut usize,
    ) -> kv::Result<bool> {
        let (all, request) = (transition.partitions(), Request::Compare(Ask::Indexes(shadowing)));
        let stored = all.iter().map(|&it| self.ask::<BTreeSet<IndexId>>(it, &request));
        let mut left = BTreeSet::from_iter(try_join_all(stored).await?.into_iter().flatten());
        left.retain(|&it| !comparison.alike.contains(&it) && !transition.targets(it).is_empty());
        let until = self.env.now() + TURN;
        loop {
            let first = || left.first().map(|&index| (index, ByteBuf::new()));
            let Some((index, start)) = comparison.next.clone().or_else(first) else {
                return Ok(true);
            };
            let mut streams = streams(transition, index, &start);
            let mut rows_max = self.batch_rows_max.load(Ordering::Relaxed);
            loop {
                *work += ROUND_TRIP_ROWS + self.refill(&mut streams, shadowing, rows_max).await?;
                rows_max = rows_max.saturating_mul(2);
                if streams.iter().any(|it| it.page.is_replaced) {
                    break;
                }
                let end = streams.iter().filter_map(|it| it.page.next.clone()).min();
                let found =
                    Vec::from_iter(streams.iter_mut().flat_map(|it| it.take_before(end.as_ref())));
                let transition = transition.clone();
                if !self.env.offload(move || are_alike(&transition, index, found)).await {
                    comparison.differs = Some(index);
                    return Ok(true);
                }
                let Some(end) = end else { break };
                comparison.next = Some((index, end));
                if self.env.now() >= until {
                    return Ok(false);
                }
            }
            left.remove(&index);
            comparison.alike.insert(index);
            comparison.next = None;
            if self.env.now() >= until {
                return Ok(left.is_empty());
            }
        }
    }

    /// Fetches the next page of each stream that has run out, and says how many rows they have.
    async fn refill(
        &self,
        streams: &mut [Stream],
        shadowing: Shadowing,
        rows_max: usize,
    ) -> kv::Result<usize> {
        let refill = async |stream: &mut Stream| {
            let is_used_up = stream.page.rows.is_empty() && stream.page.written.is_empty();
            let Some(start) = stream.page.next.take_if(|_| is_used_up) else { return Ok(0) };
            let request = Request::Compare(Ask::Page(shadowing, (stream.index, start), rows_max));
            stream.page = self.ask(stream.partition, &request).await?;
            kv::Result::Ok(stream.page.rows.len())
        };
        Ok(try_join_all(streams.iter_mut().map(&refill)).await?.into_iter().sum())
    }
}

impl Ask {
    pub async fn answer(self, coordinator: &Coordinator, leader: &Arc<Leader>) -> Bytes {
        let (cluster, began) = (&coordinator.cluster, coordinator.env.now());
        match self {
            Ask::Indexes(shadowing) => reply(leader.stored_indexes(shadowing).await),
            Ask::Page(shadowing, (index, start), rows_max) => {
                let limits = (rows_max, cluster.pace().burst_bytes() * READ_BYTES_PER_COPIED_BYTE);
                let read = leader.hash_rows(shadowing, (index, start.into_vec()), limits).await;
                let bytes =
                    read.as_ref().map_or(0, |(_, bytes)| bytes / READ_BYTES_PER_COPIED_BYTE);
                cluster.rest_after_copying(began, bytes).await;
                reply(read.map(|(page, _)| page))
            }
        }
    }
}

fn streams(transition: &Transition, index: IndexId, start: &ByteBuf) -> Vec<Stream> {
    let sources = transition.sources(index).into_iter().map(|it| (it, index));
    let rebuilt = transition.to.partitions.iter().filter(|&&it| !transition.keeps(it, index));
    let stream = |(partition, index)| Stream {
        partition,
        index,
        page: HashPage { next: Some(start.clone()), ..HashPage::default() },
    };
    sources.chain(rebuilt.map(|&it| (it, index.shadow()))).map(stream).collect()
}

impl Stream {
    fn take_before(&mut self, end: Option<&ByteBuf>) -> Vec<(ByteBuf, Found)> {
        let (HashPage { rows, written, .. }, is_before) =
            (&mut self.page, |key: &ByteBuf| end.is_none_or(|end| key < end));
        let found = |(key, hash)| match self.index.is_shadow() {
            true => (key, Found::Shadow(self.partition, hash)),
            false => (key, Found::Source(hash)),
        };
        let counts =
            (rows.partition_point(|it| is_before(&it.0)), written.partition_point(is_before));
        let written = written.drain(..counts.1).map(|key| (key, Found::Written));
        rows.drain(..counts.0).map(found).chain(written).collect()
    }
}

/// COMPARE-1, COMPARE-2.
fn are_alike(transition: &Transition, index: IndexId, mut found: Vec<(ByteBuf, Found)>) -> bool {
    let (targets, is_copied) =
        (transition.targets(index), *transition.to.placement(index) == Placement::Copied);
    found.sort();
    found.chunk_by(|one, next| one.0 == next.0).all(|of_key| match of_key {
        [(_, Found::Written), ..] => true,
        [(_, Found::Source(hash)), shadows @ ..] if is_copied => {
            shadows.iter().map(|it| it.1).eq(targets.iter().map(|&it| Found::Shadow(it, *hash)))
        }
        [(key, Found::Source(hash)), (_, Found::Shadow(holder, copied))] => {
            copied == hash && transition.to.owner_of_key(index, key).is_none_or(|it| it == *holder)
        }
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use rookery_layout::Scheme;

    use super::*;

    #[test]
    fn a_row_must_be_where_it_belongs_and_nowhere_else() {
        use Found::{Shadow, Source, Written};
        let (table, key, all) =
            (IndexId::FIRST_USER, ByteBuf::from("key"), [1, 2, 3].map(PartitionId));
        let transition =
            Transition::new(Scheme::hashed(all[..1].into()), Scheme::hashed(all.into()));
        let agree = |index, found: &[Found]| {
            are_alike(&transition, index, found.iter().map(|&it| (key.clone(), it)).collect())
        };
        let owner = transition.to.owner_of_key(table, &key).unwrap();
        let other = all.into_iter().find(|&it| it != owner).unwrap();
        assert!(agree(table, &[Shadow(owner, 7), Source(7)]));
        for wrong in [
            &[Source(7)][..],
            &[Shadow(owner, 7)],
            &[Source(7), Shadow(owner, 8)],
            &[Source(7), Shadow(other, 7)],
            &[Source(7), Shadow(owner, 7), Shadow(other, 7)],
            &[Source(7), Source(7), Shadow(owner, 7)],
        ] {
            assert!(!agree(table, wrong) && agree(table, &[wrong, &[Written]].concat()));
        }
        assert!(agree(IndexId::CATALOG, &[Source(7), Shadow(all[1], 7), Shadow(all[2], 7)]));
        assert!(!agree(IndexId::CATALOG, &[Source(7), Shadow(all[1], 7)]));
    }
}
