//! A long scan's next rows, read on another thread while its statement works on the last.
//!
//! The scan has locked all that it has yet to read, so what it may use of those rows is the same in
//! every later view. They are taken only if the transaction has written nothing in their index.

use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{
    self as kv, Access, Direction, IndexId, IndexSize, KeyRange, PackedRows, Pair, RangeReader,
    Scan,
};
use rookery_multiraft::{Space, View};
use rookery_storage::{self as storage, Reach};
use tokio::sync::oneshot;

use crate::locks::LockRequest;
use crate::reading::read::{BATCH_ROWS_MAX, Batch, Reader};
use crate::{Leader, LocalTransaction};

pub(crate) struct ReadAhead {
    scan: Scan,
    rows: oneshot::Receiver<storage::Result<(Vec<Pair>, bool)>>,
}

impl LocalTransaction {
    /// The next step of a scan whose whole range is locked, and may be read in `view`.
    pub(crate) async fn scan_locked(
        &mut self,
        scan: &mut Scan,
        view: Arc<View>,
    ) -> kv::Result<Vec<Pair>> {
        let Scan { index, direction, sees, .. } = *scan;
        let is_plain = !self.buffer.layers.iter().any(|layer| layer.writes_to(index));
        let ahead = self.ahead.take_if(|ahead| is_plain && ahead.scan == *scan);
        let reader = self.reader(&view, sees);
        let batch = match ahead {
            Some(ahead) => {
                let read = ahead.rows.await.map_err(|_| kv::Error::LeaderLost)?;
                let (rows, complete) = read.map_err(|it| self.leader.read_error(it))?;
                rows.iter().for_each(|(key, row)| reader.touch(Space::Committed(index), key, row));
                Batch::new(rows, complete)
            }
            None => reader.scan(index, &scan.range, direction, BATCH_ROWS_MAX).await?,
        };
        batch.take_from(&mut scan.range, direction);
        if !scan.range.is_empty() && self.may_read_aside(scan, &view) && !is_crowded(&self.leader) {
            let ((sender, rows), range) = (oneshot::channel(), scan.range.clone());
            self.leader.env.offload_boxed(Box::new(move || {
                let space = Space::Committed(index);
                drop(sender.send(view.scan(space, &range, direction, BATCH_ROWS_MAX, Reach::Disk)));
            }));
            self.ahead = Some(Box::new(ReadAhead { scan: scan.clone(), rows }));
        }
        Ok(batch.rows)
    }

    fn may_read_aside(&self, &Scan { index, access, sees, .. }: &Scan, view: &Arc<View>) -> bool {
        !self.buffer.layers.iter().any(|layer| layer.writes_to(index))
            && !Reader::committed(&self.leader, view).has_overflow(index)
            // A change of the schema that reads without locks follows the table's changes by other means.
            && (access != Access::UNLOCKED || sees == kv::Sees::Everything && self.intends_to_write())
            && access.writes().is_empty()
    }

    pub(crate) async fn share_range(
        &mut self,
        scan: &Scan,
    ) -> kv::Result<Option<Arc<dyn RangeReader>>> {
        let (index, end) = (scan.index, scan.range.end.clone());
        let view = self.acquire(LockRequest::range(index, scan.range.clone(), scan.access)).await?;
        let (may_share, leader) = (self.may_read_aside(scan, &view), self.leader.clone());
        Ok(may_share.then(|| Arc::new(SharedRange { leader, view, index, end }) as _))
    }
}

/// Among neighbours a statement keeps to its own turns.
fn is_crowded(leader: &Leader) -> bool {
    leader.allowance.get().is_none_or(|it| it.is_crowded())
}

struct SharedRange {
    leader: Arc<Leader>,
    view: Arc<View>,
    index: IndexId,
    end: Option<Vec<u8>>,
}

impl RangeReader for SharedRange {
    fn is_among_neighbours(&self) -> bool {
        is_crowded(&self.leader)
    }

    fn read_aside(
        self: Arc<Self>,
        part: KeyRange,
        size_max: IndexSize,
    ) -> futures::future::BoxFuture<'static, kv::Result<kv::RangeStart>> {
        let env = self.leader.env.clone();
        Box::pin(async move { env.offload(move || self.read(&part, size_max, true)).await })
    }

    fn read(
        &self,
        part: &KeyRange,
        size_max: IndexSize,
        may_block: bool,
    ) -> kv::Result<kv::RangeStart> {
        let range = KeyRange { start: part.start.clone(), end: self.end.clone() };
        let (space, mut rows, mut next) =
            (Space::Committed(self.index), PackedRows::default(), None);
        let take = |key: &[u8], row: &[u8]| {
            let is_full = rows.size().rows >= size_max.rows || rows.size().bytes >= size_max.bytes;
            if is_full || part.end.as_deref().is_some_and(|end| key >= end) {
                next = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            rows.push(key, row);
            ControlFlow::Continue(())
        };
        let reader = Reader::committed(&self.leader, &self.view);
        let reach = match (may_block, self.is_among_neighbours()) {
            (false, _) => Reach::Memory,
            (true, true) if reader.reach_after_a_miss() != Reach::Disk => Reach::DiskInPassing,
            (true, _) => Reach::DiskEagerly,
        };
        match self.view.visit(space, &range, Direction::Forward, reach, take) {
            Err(storage::Error::NotInMemory) => {
                next = Some(
                    rows.iter().last().map_or(range.start, |last| KeyRange::successor(last.0)),
                );
            }
            visited => visited.map_err(|it| self.leader.read_error(it))?,
        }
        rows.iter().for_each(|(key, row)| reader.touch(space, key, row));
        Ok((rows, next))
    }
}
