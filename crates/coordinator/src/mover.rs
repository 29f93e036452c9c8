//! Carrying one batch of rows from a partition to where they belong.
//!
//! A batch is an ordinary transaction that deletes here and inserts there, so at every instant a
//! row has one owner (R5), and there is nothing to catch up on or clean up afterwards. It takes only
//! the locks that are free, so it can be in no deadlock. A row that is in use is then waited for by
//! itself, with nothing else held.
//!
//! *Strays* are looked for without locks. Where the key of a row that stays shows that a whole family
//! or range stays with it, the search jumps over that, so it reads little more than what moves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rookery_kv::{self as kv, Access, Direction, IndexId, KeyRange, Pair, Scan, Sees, Transaction};
use rookery_layout::{Destination, LayoutVersion, Owners, PartitionId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::op::{Answer, Mark, Op};
use crate::party::Party;
use crate::site::Site;

/// A batch holds its locks for about one commit, so it is kept to what is quick to write.
const BATCH_BYTES: usize = 256 << 10;
/// What carrying a row costs besides its bytes, and what it costs to read one that stays.
const ROW_OVERHEAD_BYTES: usize = 256;
const ROW_READ_BYTES: usize = 32;
/// Rows are read a page at a time. Pages are small where there is much to jump over.
const PAGE_ROWS: std::ops::Range<usize> = 2..128;
/// A busy row is waited for this long at the source, where the wait holds up those behind it.
const SOURCE_WAIT_MAX: Duration = Duration::from_millis(100);
/// And this long at its destination, which ends a deadlock before a tenant's transaction pays for it.
const DESTINATION_WAIT_MAX: Duration = Duration::from_millis(10);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Moved {
    pub rows_read: u64,
    pub strays: u64,
    /// No row before this is out of place here. `None` means none at all.
    pub resume_at: Option<Vec<u8>>,
}

/// The strays of one page, in order, each with its destination.
type Page = Vec<(Pair, PartitionId)>;

#[derive(Default)]
struct Batch {
    moved: Moved,
    pages: Vec<Page>,
    cost_bytes: usize,
}

impl Coordinator {
    pub(crate) async fn move_batch(
        self: &Arc<Self>,
        site: &Arc<Site>,
        version: LayoutVersion,
        index: IndexId,
        start: Vec<u8>,
    ) -> kv::Result<Moved> {
        let began = self.env.now();
        let begin = async || {
            let party = self.own_party(site).await?;
            if party.layout.version == version {
                Ok(party.enrol())
            } else {
                Err(kv::Error::StaleLayout)
            }
        };
        let (mut moved, cost_bytes, busy) = {
            let cell = begin().await?;
            let mut party = cell.party.lock().await;
            let Batch { moved, pages, cost_bytes } = party.find_strays(index, start).await?;
            (moved, cost_bytes, party.move_free_rows(index, pages).await?)
        };
        // One lock may be in the way of them all, so the rest get another chance to go together.
        if let Some(key) = busy.first() {
            let carried = begin().await?.party.lock().await.move_busy_row(index, key).await;
            moved.resume_at = busy.get(usize::from(carried.is_ok())).cloned().or(moved.resume_at);
        }
        self.cluster.rest_after_copying(began, cost_bytes).await;
        Ok(moved)
    }
}

impl Party {
    async fn find_strays(&mut self, index: IndexId, start: Vec<u8>) -> kv::Result<Batch> {
        let (mut batch, mut rest) = (Batch::default(), KeyRange { start, end: None });
        let (layout, here, mut page_rows) = (self.layout.clone(), self.anchor(), PAGE_ROWS.start);
        while !rest.is_empty() && batch.cost_bytes < BATCH_BYTES {
            let rows = self.glance(index, &mut rest, page_rows).await?;
            let destinations = self.destinations(index, &rows).await?;
            batch.moved.rows_read += rows.len() as u64;
            batch.cost_bytes += rows.len() * ROW_READ_BYTES;
            page_rows = (page_rows * 2).min(PAGE_ROWS.end);
            if !rest.is_empty()
                && destinations.last() == Some(&here)
                && let Some(staying) = layout.scheme.stretch(index, &rows[rows.len() - 1].0)
            {
                if staying.contains(&rows[(rows.len() - 1) / 2].0) {
                    page_rows = PAGE_ROWS.start;
                }
                rest = staying.end.map_or(KeyRange::EMPTY, |start| KeyRange { start, end: None });
            }
            let page: Page = rows.into_iter().zip(destinations).filter(|it| it.1 != here).collect();
            let cost = |((key, row), _): &(Pair, _)| key.len() + row.len() + ROW_OVERHEAD_BYTES;
            batch.cost_bytes += page.iter().map(cost).sum::<usize>();
            batch.moved.strays += page.len() as u64;
            batch.pages.extend((!page.is_empty()).then_some(page));
        }
        batch.moved.resume_at = (!rest.is_empty()).then_some(rest.start);
        Ok(batch)
    }

    /// Takes the first rows off `range`, as they are now.
    async fn glance(
        &mut self,
        index: IndexId,
        range: &mut KeyRange,
        rows_max: usize,
    ) -> kv::Result<Vec<Pair>> {
        let (direction, access, sees) = (Direction::Forward, Access::UNLOCKED, Sees::Everything);
        let limit = Some(rows_max);
        let mut scan = Scan { index, range: range.clone(), direction, access, sees, limit };
        let rows = self.here()?.scan(&mut scan).await?;
        *range = scan.range;
        Ok(rows)
    }

    /// Where each of the rows belongs. Their floating parents are looked for together.
    async fn destinations(
        &mut self,
        index: IndexId,
        rows: &[Pair],
    ) -> kv::Result<Vec<PartitionId>> {
        let layout = self.layout.clone();
        let wanted = rows.iter().map(|(key, row)| layout.scheme.destination(index, key, row));
        let wanted: Vec<_> = wanted.collect();
        let floating = |destination: &Destination| match destination {
            Destination::Beside(parent, key) if layout.scheme.placement(*parent).floats() => {
                Some((*parent, ByteBuf::from(&key[..])))
            }
            _ => None,
        };
        let holders = self.holders(wanted.iter().filter_map(floating).collect()).await?;
        let mut partitions = Vec::new();
        for destination in wanted {
            partitions.push(match floating(&destination) {
                Some(parent) => self.first_staying(holders.get(&parent).copied()),
                None => self.destination(destination).await?[0],
            });
        }
        Ok(partitions)
    }

    /// The partitions that have these keys at the moment. This one is asked first, and then the rest.
    async fn holders(
        &mut self,
        mut keys: BTreeSet<(IndexId, ByteBuf)>,
    ) -> kv::Result<BTreeMap<(IndexId, ByteBuf), PartitionId>> {
        let (own, others): (Owners, Owners) =
            self.layout.partitions().into_iter().partition(|&it| it == self.anchor());
        let mut holders = BTreeMap::new();
        for asked in [own, others] {
            keys.retain(|key| !holders.contains_key(key));
            if keys.is_empty() {
                break;
            }
            let answers = self.broadcast(&asked, Op::Which(keys.iter().cloned().collect())).await?;
            for (partition, answer) in asked.into_iter().zip(answers) {
                let Answer::Flags(has) = answer else { unreachable!("it says which it has") };
                let found = keys.iter().zip(has).filter(|it| it.1);
                holders.extend(found.map(|(key, _)| (key.clone(), partition)));
            }
        }
        Ok(holders)
    }

    /// Commits, and returns the keys of the strays that could not be had, in order.
    async fn move_free_rows(
        &mut self,
        index: IndexId,
        pages: Vec<Page>,
    ) -> kv::Result<Vec<Vec<u8>>> {
        let (mut loads, mut busy) = (BTreeMap::<PartitionId, Vec<Pair>>::new(), Vec::new());
        for page in pages {
            let held = self.hold(index, &page).await?;
            for ((pair, destination), held) in page.into_iter().zip(held) {
                match held {
                    true => loads.entry(destination).or_default().push(pair),
                    false => busy.push(pair.0),
                }
            }
        }
        let ops =
            loads.iter().map(|(&partition, rows)| (partition, Op::Adopt(index, rows.clone())));
        let answers = self.call_each(ops.collect()).await?;
        for (rows, answer) in loads.into_values().zip(answers) {
            let Answer::Flags(adopted) = answer else { unreachable!("it says which it adopted") };
            for ((key, row), adopted) in rows.into_iter().zip(adopted) {
                match adopted {
                    true => self.remove(index, key, row).await?,
                    false => busy.push(key),
                }
            }
        }
        self.commit(None).await?;
        busy.sort_unstable();
        Ok(busy)
    }

    /// Locks those of a page's strays that are free, and says which of them are still as they were.
    async fn hold(&mut self, index: IndexId, page: &Page) -> kv::Result<Vec<bool>> {
        let mut held = Vec::new();
        for ((key, _), _) in page {
            held.push(self.here()?.try_lock(index, key, Access::EXCLUSIVE).await?);
        }
        // A parent may have been deleted and inserted elsewhere. Now that would wait for these locks.
        if self.layout.scheme.placement(index).parent().is_some() {
            let rows: Vec<_> = page.iter().map(|it| it.0.clone()).collect();
            let again = self.destinations(index, &rows).await?;
            held.iter_mut()
                .zip(page.iter().zip(again))
                .for_each(|(held, it)| *held &= it.0.1 == it.1);
        }
        let end = Some(KeyRange::successor(&page[page.len() - 1].0.0));
        let (mut span, mut now) = (KeyRange { start: page[0].0.0.clone(), end }, Vec::new());
        // Rows that were put between them meanwhile may crowd some out. Those count as busy.
        while !span.is_empty() && now.len() <= PAGE_ROWS.end {
            now.extend(self.glance(index, &mut span, 2 * PAGE_ROWS.end).await?);
        }
        let is_unchanged = |pair| now.binary_search(pair).is_ok();
        Ok(page.iter().zip(held).map(|((pair, _), held)| held && is_unchanged(pair)).collect())
    }

    async fn move_busy_row(&mut self, index: IndexId, key: &[u8]) -> kv::Result<()> {
        self.mark(Mark::LockTimeout(Some(SOURCE_WAIT_MAX)));
        let row = self.here()?.get(index, key, Access::EXCLUSIVE, Sees::Everything).await?;
        if let Some(row) = row
            && let pair = [(key.to_vec(), row)]
            && let destination = self.destinations(index, &pair).await?[0]
            && destination != self.anchor()
        {
            let [(key, row)] = pair;
            self.mark(Mark::LockTimeout(Some(DESTINATION_WAIT_MAX)));
            let insert = Op::Insert { index, key: key.clone().into(), row: row.clone().into() };
            self.call(destination, insert).await?;
            self.remove(index, key, row).await?;
        }
        self.commit(None).await
    }

    async fn remove(&mut self, index: IndexId, key: Vec<u8>, row: Vec<u8>) -> kv::Result<()> {
        self.post(self.anchor(), Op::Delete { index, key: key.into(), old: row.into() }).await
    }
}
