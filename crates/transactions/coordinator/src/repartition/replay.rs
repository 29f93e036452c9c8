//! Laying the commits that followed the cut over the copy, a round at a time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready, try_join_all};
use rookery_commits::{Deletions, DeletionsInMemory, Epoch, Piece, Reader, Span};
use rookery_kv as kv;
use rookery_layout::{Layout, PartitionId};
use rookery_transaction::{FillPart, Timestamp, Write};

use super::builder::{Attempt, Failure, Stretch};
use super::leader_asks::BuilderAsk;
use super::replicas::is_placed;
use super::shadows::{BATCH_BYTES, ROW_OVERHEAD_BYTES};
use super::spool::{Round, Spool};

/// READ-6.
const READER_BYTES: usize = 32 << 20;
/// Beyond this, the move begins again with a cut after that commit.
const DELETIONS_BYTES_MAX: usize = 64 << 20;
/// So many batches' worth is dealt at once, if there are as many targets.
const BATCHES_AT_ONCE_MAX: usize = 4;
/// See [`crate::Coordinator::limit_move_batches`].
const DEALS_PER_DOUBLING: u32 = 16;
/// About what a write takes in a record besides its bytes.
const FRAMING_BYTES: usize = 4;
const WRITES_BETWEEN_YIELDS: usize = 512;
/// A round is short if it takes no longer, has no more, or could not have been dealt in fewer steps.
const SHORT_ROUND: Duration = Duration::from_millis(40);
const NEGLIGIBLE_BYTES: usize = 16 << 10;

/// Of a round. The next can be replayed under the fence unless this one was long.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Length {
    Empty,
    Short,
    Long,
}

/// Up to where the sources are all to be read, so that they have whole commits and all before those.
pub(crate) type Ends = Vec<(PartitionId, u64)>;

#[derive(Default)]
struct BoundedDeletions(DeletionsInMemory, usize);

/// What has been read of a round, and not yet dealt.
#[derive(Default)]
struct Unsent {
    stretches: Vec<Stretch>,
    writes: usize,
    bytes: usize,
}

impl Deletions for BoundedDeletions {
    fn put<'a>(
        &'a mut self,
        partition: PartitionId,
        write: &'a Write<'a>,
        number: u64,
    ) -> BoxFuture<'a, kv::Result<()>> {
        self.1 += write.key.len() + ROW_OVERHEAD_BYTES;
        match self.1 <= DELETIONS_BYTES_MAX {
            true => self.0.put(partition, write, number),
            false => ready(Err(kv::Error::Interrupted)).boxed(),
        }
    }

    fn get<'a>(
        &'a mut self,
        partition: PartitionId,
        write: &'a Write<'a>,
    ) -> BoxFuture<'a, kv::Result<Option<u64>>> {
        self.0.get(partition, write)
    }

    fn clear(&mut self) {
        *self = BoundedDeletions::default();
    }
}

pub(crate) async fn read_through(spools: &mut [Spool], ends: &Ends) -> kv::Result<()> {
    let end = |partition| ends.iter().find(|it| it.0 == partition).expect("each has one").1;
    let reads = spools.iter_mut().map(|spool| spool.read_through(end(spool.partition)));
    try_join_all(Vec::from_iter(reads)).await.map(drop)
}

impl Attempt<'_> {
    /// Replays what the sources have committed so far.
    pub async fn replay_round(&self) -> Result<Length, Failure> {
        let (coordinator, began) = (self.coordinator, self.coordinator.env.now());
        let mut spools = self.spools.lock().await;
        let all = Vec::from_iter(spools.iter().map(|it| it.partition));
        // BUILD-2. One log is in a serial order, but several have none without timestamps.
        let mut up_to = Timestamp(u64::MAX);
        if all.len() > 1 {
            let ends = self.log_ends(&all).await?;
            read_through(&mut spools, &ends).await?;
            let Some(latest) = spools.iter().filter_map(Spool::latest).max() else {
                return Ok(Length::Empty);
            };
            up_to = latest;
            let closes =
                all.iter().map(|&it| coordinator.ask_patiently::<()>(it, BuilderAsk::Close(up_to)));
            try_join_all(Vec::from_iter(closes)).await?;
        }
        read_through(&mut spools, &self.log_ends(&all).await?).await?;
        let round = Round::take(&coordinator.env, &mut spools, up_to);
        drop(spools);
        let (bytes, deals) = (round.bytes, self.replay(round).await?);
        let took = coordinator.env.now() - began;
        tracing::trace!(bytes, deals, ?took, "a move has replayed a round");
        Ok(match bytes {
            0 => Length::Empty,
            _ if took <= SHORT_ROUND || deals <= 1 || bytes <= NEGLIGIBLE_BYTES => Length::Short,
            _ => Length::Long,
        })
    }

    async fn log_ends(&self, all: &[PartitionId]) -> kv::Result<Ends> {
        let ask =
            |&it| self.coordinator.ask_patiently::<u64>(it, BuilderAsk::LogEnd(self.build.at));
        let ends = try_join_all(Vec::from_iter(all.iter().map(ask))).await?;
        Ok(all.iter().copied().zip(ends).collect())
    }

    /// Returns in how many deals, once the targets have it all.
    pub async fn replay(&self, round: Round) -> Result<u32, Failure> {
        let transition = &self.placer.transition;
        let scheme = transition.from.clone();
        let entries = Vec::from_iter(scheme.partitions.iter().map(|&it| (it, round.entries(it))));
        let (is_one_log, layout) = (entries.len() == 1, Layout::whole(scheme.partitions[0]));
        let epochs = [Epoch { layout: Layout { scheme, ..layout }, entries }];
        let span = Span { after: Timestamp::ZERO, up_to: round.up_to };
        let mut reader =
            Reader::new(round, BoundedDeletions::default(), &epochs, span, READER_BYTES);
        let bytes_max = BATCH_BYTES * transition.to.partitions.len().min(BATCHES_AT_ONCE_MAX);
        let (mut unsent, mut deals) = (Unsent::default(), 0);
        while let Some(mut commit) =
            if is_one_log { reader.next_epoch() } else { reader.next().await? }
        {
            while let Some(Piece { partition, mut writes, discards }) = commit.next().await? {
                writes.retain(|it| is_placed(it.index));
                // Rows come before those that follow them.
                writes.sort_by_key(|it| {
                    (transition.rank(it.index.without_overflow()), it.index.is_overflow())
                });
                for Write { index, key, change } in writes {
                    unsent.part(partition, index).changes.push(key, change);
                    unsent.writes += 1;
                    unsent.bytes += Write { index, key, change }.size_bytes() + FRAMING_BYTES;
                    // A limit that is set for tests must not keep a move from ending.
                    let doublings = 2_usize.saturating_pow(deals / DEALS_PER_DOUBLING);
                    if unsent.bytes + unsent.writes * ROW_OVERHEAD_BYTES >= bytes_max
                        || unsent.writes
                            >= self.coordinator.batch_rows_max().saturating_mul(doublings)
                    {
                        deals += self.send(std::mem::take(&mut unsent)).await?;
                    } else if unsent.writes % WRITES_BETWEEN_YIELDS == 0 {
                        self.coordinator.env.yield_now().await;
                    }
                }
                for &index in discards.iter().filter(|&&it| is_placed(it)) {
                    let part = FillPart { discards: true, ..FillPart::new(index) };
                    unsent.stretches.push(Stretch { source: partition, part });
                }
            }
        }
        deals += self.send(unsent).await?;
        self.flush().await.map(|_| deals)
    }

    /// Says how many deals that took.
    async fn send(&self, Unsent { stretches, bytes, .. }: Unsent) -> Result<u32, Failure> {
        if stretches.is_empty() {
            return Ok(0);
        }
        self.indexes.lock().extend(stretches.iter().map(|it| it.part.index.without_overflow()));
        self.deal(self.sink, stretches, false).await?;
        self.build.replayed_bytes.fetch_add(bytes as u64, Relaxed);
        Ok(1)
    }
}

impl Unsent {
    fn part(&mut self, source: PartitionId, index: kv::IndexId) -> &mut FillPart {
        if self.stretches.last().is_none_or(|it| (it.source, it.part.index) != (source, index)) {
            self.stretches.push(Stretch { source, part: FillPart::new(index) });
        }
        &mut self.stretches.last_mut().expect("it has one").part
    }
}
