//! Carrying one batch of rows from a partition to where they belong.
//!
//! A batch is an ordinary transaction that deletes here and inserts there, so at every instant a
//! row has one owner (R5), and there is nothing to catch up on or clean up afterwards. It takes only
//! the locks that are free, so it can be in no deadlock. A row that is in use is then waited for by
//! itself, with nothing else held.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Pair, Scan, Sees, Transaction};
use rookery_layout::{LayoutVersion, PartitionId};
use serde::{Deserialize, Serialize};

use crate::Coordinator;
use crate::op::{Answer, Mark, Op};
use crate::party::Party;
use crate::site::Site;

/// A batch holds its locks for about one commit, so it is kept to what is quick to write.
const BATCH_ROWS: usize = 400;
const BATCH_BYTES: usize = 200 << 10;
const ROWS_SEEN_MAX: u64 = 4096;
/// A busy row is waited for this long at the source, where the wait holds up those behind it.
const SOURCE_WAIT_MAX: Duration = Duration::from_millis(100);
/// And this long at its destination, which ends a deadlock before a tenant's transaction pays for it.
const DESTINATION_WAIT_MAX: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Moved {
    pub rows_seen: u64,
    /// No row before this is out of place here. `None` means none at all.
    pub resume_at: Option<Vec<u8>>,
}

impl Coordinator {
    pub(crate) async fn move_batch(
        self: &Arc<Self>,
        site: &Arc<Site>,
        version: LayoutVersion,
        index: IndexId,
        start: Vec<u8>,
    ) -> kv::Result<Moved> {
        let (began, in_use) = (self.env.now(), site.is_in_use());
        let begin = async || {
            let party = self.own_party(site).await?;
            if party.layout.version == version {
                Ok(party.enrol())
            } else {
                Err(kv::Error::StaleLayout)
            }
        };
        let (mut moved, busy) =
            begin().await?.party.lock().await.move_free_rows(index, start).await?;
        if let Some(key) = busy {
            begin().await?.party.lock().await.move_busy_row(index, &key).await?;
            moved.resume_at = Some(KeyRange::successor(&key));
        }
        // The tenant's own work gets the partition at least half of the time.
        if in_use {
            self.env.sleep(self.env.now() - began).await;
        }
        Ok(moved)
    }
}

impl Party {
    /// Also returns the first row that is out of place and could not be had.
    async fn move_free_rows(
        &mut self,
        index: IndexId,
        start: Vec<u8>,
    ) -> kv::Result<(Moved, Option<Vec<u8>>)> {
        let (moved, strays) = self.find_strays(index, start).await?;
        let (mut loads, mut busy) = (BTreeMap::<PartitionId, Vec<Pair>>::new(), Vec::new());
        for (key, seen, destination) in strays {
            let here = self.here()?;
            let free = here.try_lock(index, &key, Access::EXCLUSIVE).await?;
            if free
                && here.get(index, &key, Access::EXCLUSIVE, Sees::Everything).await?.as_ref()
                    == Some(&seen)
            {
                loads.entry(destination).or_default().push((key, seen));
            } else {
                busy.push(key);
            }
        }
        let ops =
            loads.iter().map(|(&partition, rows)| (partition, Op::Adopt(index, rows.clone())));
        for (rows, answer) in loads.values().zip(self.call_each(ops.collect()).await?) {
            let Answer::Flags(adopted) = answer else { unreachable!("it says which it adopted") };
            for ((key, row), adopted) in rows.iter().zip(adopted) {
                match adopted {
                    true => self.remove(index, key, row).await?,
                    false => busy.push(key.clone()),
                }
            }
        }
        self.commit(None).await?;
        Ok((moved, busy.into_iter().min()))
    }

    /// The next rows that are out of place, each with its key and its destination.
    async fn find_strays(
        &mut self,
        index: IndexId,
        start: Vec<u8>,
    ) -> kv::Result<(Moved, Vec<(Vec<u8>, Vec<u8>, PartitionId)>)> {
        let (range, access, sees) =
            (KeyRange { start, end: None }, Access::UNLOCKED, Sees::Everything);
        let mut scan =
            Scan { index, range, direction: Direction::Forward, access, sees, limit: None };
        let (mut strays, mut bytes, mut rows_seen) = (Vec::new(), 0, 0);
        while !scan.range.is_empty() {
            for (key, row) in self.here()?.scan(&mut scan).await? {
                if strays.len() >= BATCH_ROWS || bytes >= BATCH_BYTES || rows_seen >= ROWS_SEEN_MAX
                {
                    return Ok((Moved { rows_seen, resume_at: Some(key) }, strays));
                }
                rows_seen += 1;
                if let Some(destination) = self.stray_to(index, &key, &row).await? {
                    bytes += key.len() + row.len();
                    strays.push((key, row, destination));
                }
            }
        }
        Ok((Moved { rows_seen, resume_at: None }, strays))
    }

    async fn move_busy_row(&mut self, index: IndexId, key: &[u8]) -> kv::Result<()> {
        self.mark(Mark::LockTimeout(Some(SOURCE_WAIT_MAX)));
        let row = self.here()?.get(index, key, Access::EXCLUSIVE, Sees::Everything).await?;
        if let Some(row) = row
            && let Some(destination) = self.stray_to(index, key, &row).await?
        {
            self.mark(Mark::LockTimeout(Some(DESTINATION_WAIT_MAX)));
            self.call(
                destination,
                Op::Insert { index, key: key.to_vec().into(), row: row.clone().into() },
            )
            .await?;
            self.remove(index, key, &row).await?;
        }
        self.commit(None).await
    }

    /// Where a row belongs, if that is not here.
    async fn stray_to(
        &mut self,
        index: IndexId,
        key: &[u8],
        row: &[u8],
    ) -> kv::Result<Option<PartitionId>> {
        let destination = self.destination(self.layout.scheme.destination(index, key, row)).await?;
        Ok(Some(destination[0]).filter(|&partition| partition != self.anchor()))
    }

    async fn remove(&mut self, index: IndexId, key: &[u8], row: &[u8]) -> kv::Result<()> {
        self.post(
            self.anchor(),
            Op::Delete { index, key: key.to_vec().into(), old: row.to_vec().into() },
        )
        .await
    }
}
