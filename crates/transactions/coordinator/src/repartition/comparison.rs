//! Comparing a move's shadows with their sources, row by row, while the tenant goes on writing.
//!
//! It needs only that nothing writes the shadows meanwhile, and that they are meant to agree with their
//! sources but for the keys that were written in the open round. It knows nothing of how they were filled.
//!
//! COMPARE-1. The stores say which indexes there are. A row that leaves must arrive unchanged at just one
//!            partition, which may have it, and no other row may arrive. No row may stay where nobody
//!            would look for it. The handover changes no other row, so none is hashed.
//! COMPARE-2. A key is excused if the view that its source was read in has it noted in the open round.
//!            So a note that was lost shows as a difference, and no view is held for more than a page.
//! COMPARE-3. Once the comparison has begun, the keys of each batch of catch-up are compared again, from
//!            the stores, when it has committed.
//!
//! Left out: the handover's own catch-up, and a write that comes after its key was compared and is never
//! caught up with, as one whose note is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{PartitionId, Transition};
use rookery_runtime::Moment;
use rookery_transaction::{HashPage, IndexKey, Leader, Presence, Shadowing};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

use crate::Coordinator;
use crate::repartition::catch_up::{self, Reply};
use crate::two_phase::branches::Branches;
use crate::two_phase::participant::{Request, reply};

/// One call compares for about this long, so that its caller can record how far it has come.
const TURN: Duration = Duration::from_secs(5);
/// What a round trip counts for, in rows.
const ROUND_TRIP_ROWS: usize = 256;
/// Reading a byte costs a node much less than copying it.
const READ_BYTES_PER_COPIED_BYTE: usize = 16;
const INDEXES_AT_ONCE: usize = 4;

/// How far the comparison of one move has come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Comparison {
    alike: BTreeSet<IndexId>,
    /// One index that is under way, and its next key.
    next: Option<IndexKey>,
    pub differs: Option<IndexId>,
    /// The others, which the next leader begins again.
    #[serde(skip)]
    others: BTreeMap<IndexId, ByteBuf>,
}

/// How a turn has left one index.
enum Outcome {
    Alike,
    Differs,
    GoesOnAt(ByteBuf),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    Indexes(Shadowing),
    /// From this key on, with at most so many rows.
    Page(Shadowing, IndexKey, usize),
}

/// The rows of an index and of its shadow, at one partition.
struct Stream {
    partition: PartitionId,
    /// What has been fetched and not yet compared.
    page: HashPage,
}

/// What one stream has for a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Found {
    Written,
    Row(Presence, PartitionId, u64),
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
    /// many rows it has read to `work`.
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
        let (until, mut starts) = (self.env.now() + TURN, comparison.others.clone());
        starts.extend(comparison.next.clone());
        let turns = left.iter().map(|&index| {
            let start = starts.remove(&index).unwrap_or_default();
            self.compare_index(transition, shadowing, (index, start), until)
        });
        let mut turns =
            futures::stream::iter(Vec::from_iter(turns)).buffer_unordered(INDEXES_AT_ONCE);
        let mut unfinished = BTreeMap::new();
        while let Some(turn) = turns.next().await {
            let (index, outcome, rows) = turn?;
            *work += rows;
            match outcome {
                Outcome::Alike => _ = comparison.alike.insert(index),
                Outcome::Differs => comparison.differs = Some(index),
                Outcome::GoesOnAt(next) => _ = unfinished.insert(index, next),
            }
        }
        (comparison.next, comparison.others) = (unfinished.pop_first(), unfinished);
        Ok(comparison.next.is_none() || comparison.differs.is_some())
    }

    /// Also says about how many rows it has read.
    async fn compare_index(
        &self,
        transition: &Arc<Transition>,
        shadowing: Shadowing,
        (index, start): IndexKey,
        until: Moment,
    ) -> kv::Result<(IndexId, Outcome, usize)> {
        if self.env.now() >= until {
            return Ok((index, Outcome::GoesOnAt(start), 0));
        }
        let open = |partition| {
            let (sender, pages) = mpsc::channel(1);
            let page = HashPage { next: Some(start.clone()), ..HashPage::default() };
            let fetching = self.fetch_pages(partition, shadowing, (index, start.clone()), sender);
            (fetching, (Stream { partition, page }, pages))
        };
        let (fetching, (streams, pages)): (Vec<_>, _) =
            transition.shadowed_at(index).into_iter().map(open).unzip();
        tokio::select! {
            biased;
            Err(error) = try_join_all(fetching) => Err(error),
            turn = self.compare_pages(transition, (index, start), streams, pages, until) => turn,
        }
    }

    /// All partitions read at once, and ahead of what is being compared.
    async fn fetch_pages(
        &self,
        partition: PartitionId,
        shadowing: Shadowing,
        (index, start): IndexKey,
        pages: mpsc::Sender<HashPage>,
    ) -> kv::Result<()> {
        let (mut next, mut rows_max) = (Some(start), self.batch_rows_max.load(Ordering::Relaxed));
        while let Some(start) = next {
            let request = Request::Compare(Ask::Page(shadowing, (index, start), rows_max));
            let page: HashPage = self.ask(partition, &request).await?;
            (next, rows_max) = (page.next.clone(), rows_max.saturating_mul(2));
            pages.send(page).await.map_err(|_| kv::Error::Interrupted)?;
        }
        Ok(())
    }

    async fn compare_pages(
        &self,
        transition: &Arc<Transition>,
        (index, mut start): IndexKey,
        mut streams: Vec<Stream>,
        mut pages: Vec<mpsc::Receiver<HashPage>>,
        until: Moment,
    ) -> kv::Result<(IndexId, Outcome, usize)> {
        let mut rows = 0;
        while self.env.now() < until {
            rows += ROUND_TRIP_ROWS;
            for (Stream { page, .. }, pages) in streams.iter_mut().zip(&mut pages) {
                if page.rows.is_empty() && page.written.is_empty() && page.next.is_some() {
                    *page = pages.recv().await.ok_or(kv::Error::Interrupted)?;
                    rows += page.rows.len();
                }
            }
            if streams.iter().any(|it| it.page.is_replaced) {
                return Ok((index, Outcome::Alike, rows));
            }
            let end = streams.iter().filter_map(|it| it.page.next.clone()).min();
            let found =
                Vec::from_iter(streams.iter_mut().flat_map(|it| it.take_before(end.as_ref())));
            let transition = transition.clone();
            match (self.env.offload(move || are_alike(&transition, index, found)).await, end) {
                (false, _) => return Ok((index, Outcome::Differs, rows)),
                (true, None) => return Ok((index, Outcome::Alike, rows)),
                (true, Some(end)) => start = end,
            }
        }
        Ok((index, Outcome::GoesOnAt(start), rows))
    }
}

impl Branches {
    /// COMPARE-3. Returns an index that differs, if any does. The keys of an index come together.
    pub async fn compare_keys(
        &mut self,
        transition: &Transition,
        round: u32,
        keys: Vec<IndexKey>,
    ) -> kv::Result<Option<IndexId>> {
        let mut found = Vec::from_iter(
            keys.chunk_by(|one, next| one.0 == next.0).map(|it| (it[0].0, Vec::new())),
        );
        let all = transition.partitions();
        let replies = self.ask_all(&all, catch_up::Ask::Hashes(round, keys)).await?;
        for (partition, reply) in all.into_iter().zip(replies) {
            let Reply::Hashes(pages) = reply else { unreachable!("they were asked for") };
            for (&mut (index, ref mut found), page) in found.iter_mut().zip(pages) {
                if transition.shadowed_at(index).contains(&partition) {
                    found.extend(Stream { partition, page }.take_before(None));
                }
            }
        }
        Ok(found
            .into_iter()
            .find_map(|(index, found)| (!are_alike(transition, index, found)).then_some(index)))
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

impl Stream {
    fn take_before(&mut self, end: Option<&ByteBuf>) -> Vec<(ByteBuf, Found)> {
        let (HashPage { rows, written, .. }, is_before) =
            (&mut self.page, |key: &ByteBuf| end.is_none_or(|end| key < end));
        let found = |(key, packed)| {
            let (presence, hash) = HashPage::unpack(packed);
            (key, Found::Row(presence, self.partition, hash))
        };
        let counts =
            (rows.partition_point(|it| is_before(&it.0)), written.partition_point(is_before));
        let written = written.drain(..counts.1).map(|key| (key, Found::Written));
        rows.drain(..counts.0).map(found).chain(written).collect()
    }
}

/// COMPARE-1, COMPARE-2.
fn are_alike(transition: &Transition, index: IndexId, mut found: Vec<(ByteBuf, Found)>) -> bool {
    let (all, copied) = (transition.shadowed_at(index), transition.is_copied(index));
    let holders = [0, 1]
        .map(|when| Vec::from_iter(all.iter().filter(|&&it| transition.holds(it, index)[when])));
    let copies = [0, 1].map(|when| if copied[when] { holders[when].len() } else { 1 });
    found.sort();
    found.chunk_by(|one, next| one.0 == next.0).all(|of_key| {
        let (key, Found::Row(_, _, first_hash)) = &of_key[0] else { return true };
        let (owner, mut counts) = (transition.to.owner_of_key(index, key), [0, 0]);
        let is_right = of_key.iter().all(|&(_, found)| {
            let Found::Row(presence, at, hash) = found else { unreachable!("a note sorts first") };
            let (before, after) = (presence != Presence::Arrives, presence != Presence::Leaves);
            counts = [counts[0] + usize::from(before), counts[1] + usize::from(after)];
            let may_be_told = match presence {
                Presence::Absent => false,
                Presence::Stays => copied != [false; 2],
                Presence::Leaves | Presence::Arrives => true,
            };
            let may_have_it = holders[1].contains(&&at) && owner.is_none_or(|it| it == at);
            may_be_told && hash == *first_hash && (may_have_it || !after)
        });
        is_right && counts == copies
    })
}

#[cfg(test)]
mod tests {
    use rookery_layout::Scheme;

    use super::*;

    #[test]
    fn a_row_must_be_where_it_belongs_and_nowhere_else() {
        use Found::{Row, Written};
        use Presence::{Absent, Arrives, Leaves, Stays};
        let (table, key, all) =
            (IndexId::FIRST_USER, ByteBuf::from("key"), [1, 2, 3, 4].map(PartitionId));
        let transition =
            Transition::new(Scheme::hashed(all[..3].into()), Scheme::hashed(all.into()));
        let agree = |index, found: &[Found]| {
            are_alike(&transition, index, found.iter().map(|&it| (key.clone(), it)).collect())
        };
        let owner = transition.to.owner_of_key(table, &key).unwrap();
        let other = all.into_iter().find(|&it| it != owner).unwrap();
        let (leaves, arrives) = (Row(Leaves, other, 7), Row(Arrives, owner, 7));
        assert!(agree(table, &[arrives, leaves]));
        for wrong in [
            &[leaves][..],
            &[arrives],
            &[Row(Stays, other, 7)],
            &[Row(Stays, other, 7), arrives],
            &[Row(Absent, owner, 7)],
            &[leaves, Row(Arrives, owner, 8)],
            &[leaves, Row(Arrives, other, 7)],
            &[leaves, arrives, Row(Arrives, other, 7)],
            &[leaves, leaves, arrives],
        ] {
            assert!(!agree(table, wrong) && agree(table, &[wrong, &[Written]].concat()));
        }
        assert!(agree(IndexId::CATALOG, &[Row(Stays, all[0], 7), Row(Arrives, all[3], 7)]));
        assert!(!agree(IndexId::CATALOG, &[Row(Stays, all[0], 7)]));
    }
}
