//! A long scan's next rows, read on another thread while its statement works on the last.
//!
//! The scan has locked all that it has yet to read, so what it may use of those rows is the same in
//! every later view. They are taken only if the transaction has written nothing in their index.

use std::sync::Arc;

use rookery_kv::{self as kv, Access, Pair, Scan};
use rookery_multiraft::{Space, View};
use rookery_storage::{self as storage, Reach};
use tokio::sync::oneshot;

use crate::LocalTransaction;
use crate::read::{BATCH_ROWS_MAX, Batch, disk_error};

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
        let Scan { index, direction, access, sees, .. } = *scan;
        let is_plain = !self.buffer.layers.iter().any(|layer| layer.writes_to(index));
        let ahead = self.ahead.take_if(|ahead| is_plain && ahead.scan == *scan);
        let reader = self.reader(&view, sees);
        let batch = match ahead {
            Some(ahead) => {
                let read = ahead.rows.await.map_err(|_| kv::Error::LeaderLost)?;
                let (rows, complete) = read.map_err(disk_error)?;
                rows.iter().for_each(|(key, row)| reader.touch(Space::Committed(index), key, row));
                Batch::new(rows, complete)
            }
            None => reader.scan(index, &scan.range, direction, BATCH_ROWS_MAX).await?,
        };
        batch.take_from(&mut scan.range, direction);
        // Among neighbours a statement keeps to its own turns.
        let may_look_ahead = !scan.range.is_empty()
            && is_plain
            && !reader.has_overflow(index)
            && access != Access::UNLOCKED
            && access.writes().is_empty()
            && self.leader.allowance.get().is_some_and(|it| !it.is_crowded());
        if may_look_ahead {
            let ((sender, rows), range) = (oneshot::channel(), scan.range.clone());
            self.leader.env.offload_boxed(Box::new(move || {
                let space = Space::Committed(index);
                drop(sender.send(view.scan(space, &range, direction, BATCH_ROWS_MAX, Reach::Disk)));
            }));
            self.ahead = Some(Box::new(ReadAhead { scan: scan.clone(), rows }));
        }
        Ok(batch.rows)
    }
}
