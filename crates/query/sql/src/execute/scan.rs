//! Reading a table: the one place where a query meets the transaction's rows.

use std::sync::Arc;

use async_trait::async_trait;
use rookery_kv::{self as kv, Access, IndexId, KeyRange, Pair, Read, Sees, Stretch, Wait};
use rookery_value::{Error, Result, SqlState, Value};

use super::pushdown::Packer;
use super::range::{self, Stretches};
use super::search::{Look, Search};
use super::{Appetite, Frame, Operator, Snapshot, all_hold};
use crate::catalog::{Table, row};
use crate::context::Context;
use crate::error::KvResult;
use crate::plan::{Over, Scan, SortKey};
use crate::tree;

/// A reader that has come back for this many rows is given the rest without a limit.
const LIMITED_BATCH_ROWS_MAX: usize = 4096;
const POINTS_ANNOUNCED_MAX: usize = 512;

pub(super) struct Scanning {
    plan: Arc<Scan>,
    /// `None` until the first row is asked for.
    stretches: Option<Stretches>,
    open: Option<kv::Scan>,
    batch: std::vec::IntoIter<Pair>,
    batch_rows: Option<usize>,
    is_fetched: bool,
    snapshot: Option<Arc<Snapshot>>,
    /// The stretches at this many places from the end, and fewer, have not been announced.
    unannounced: usize,
    /// The sort that its rows go straight to, and how many of them will be read from there.
    pub best: Option<(Arc<Over<Vec<SortKey>>>, usize)>,
    /// What other partitions sift their rows with.
    fragment: Option<Vec<u8>>,
    /// Where it notes what it has seen, if it takes no locks.
    look: Option<Arc<Look>>,
    rows_read: u64,
}

impl Scanning {
    pub fn new(plan: &Arc<Scan>, appetite: Appetite) -> Scanning {
        let batch_rows = match appetite {
            Appetite::All => None,
            Appetite::Fetched => Some(1),
            Appetite::About(_) if plan.claims_rows() => Some(1),
            Appetite::AtMost(rows) | Appetite::About(rows) => Some(rows.max(1)),
        };
        let batch = Vec::new().into_iter();
        let (stretches, open, best, fragment) = Default::default();
        Scanning {
            plan: plan.clone(),
            stretches,
            open,
            batch,
            batch_rows,
            is_fetched: matches!(appetite, Appetite::Fetched),
            snapshot: None,
            unannounced: usize::MAX,
            best,
            fragment,
            look: None,
            rows_read: 0,
        }
    }

    /// For reading again the entries of stretches that have been worked out before.
    pub fn over(plan: &Arc<Scan>, stretches: Stretches) -> Scanning {
        let stretches = Some(stretches);
        Scanning { stretches, ..Scanning::new(plan, Appetite::All) }
    }

    /// The index that the path runs through, and the lock to take on it.
    fn index(&self) -> (IndexId, Access) {
        let plan = &*self.plan;
        (plan.index(), if plan.reads_entries() { plan.entry_access } else { plan.access })
    }

    fn kv_scan(&self, range: KeyRange) -> kv::Scan {
        let ((index, access), direction) = (self.index(), self.plan.path.direction);
        kv::Scan { index, range, direction, access, sees: Sees::EarlierStatements, limit: None }
    }

    /// Works out what to read, and says whether a range of it may be sifted at another partition.
    pub async fn start(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        self.snapshot.clone_from(&frame.snapshot);
        let is_ahead_of_fetches = frame.rows_to_fetch.is_some() && !self.is_fetched;
        if let Some(access) = self.plan.cursor_access.filter(|_| is_ahead_of_fetches) {
            Arc::make_mut(&mut self.plan).access = access;
        }
        let stretches = self.stretches.insert(range::stretches(&self.plan, context, frame).await?);
        if let Some(cache) = self.plan.search {
            let search = tree::given(Search::begun(cache, frame))?;
            self.look = Some(Box::pin(search.look(&self.plan, stretches, context, frame)).await?);
            // It must see every row that it could come to.
            self.best = None;
        }
        // The before-images are here.
        let spread = context.kv.spread().filter(|_| self.snapshot.is_none());
        let Some(spread) = spread else { return Ok(false) };
        let index = self.plan.index();
        Ok(stretches
            .iter()
            .any(|it| matches!(it, Stretch::Range(range) if spread.is_remote(index, range))))
    }

    pub fn push_down(&mut self, context: &mut Context<'_>, frame: &Frame) {
        let best = self.best.as_ref().map(|(sort, count)| (&sort.task[..], *count));
        self.fragment = Packer::new(&self.plan, context, frame).sift(best);
    }

    /// Leaves the ranges for the caller to read, and keeps only the points.
    pub fn take_ranges(&mut self) -> Vec<kv::Scan> {
        let (mut points, mut scans) = (Stretches::new(), Vec::new());
        for stretch in self.stretches.take().unwrap_or_default() {
            match stretch {
                Stretch::Range(range) => scans.push(self.kv_scan(range)),
                point => points.push(point),
            }
        }
        self.stretches = Some(points);
        scans
    }

    /// The rows that the present batch of entries points to. A reader that may stop early must not
    /// have locked the rest against writing.
    fn fetches(&self) -> Vec<Read> {
        let (index, access) = (self.plan.row.table.rows, self.plan.access);
        if access == Access::EXISTS || !access.writes().is_empty() && self.batch_rows.is_some() {
            return Vec::new();
        }
        Scanning::reads(index, access, self.batch.as_slice().iter().map(|it| row::pointer(&it.1)))
    }

    /// The next of a list of keys. Write locks are left to be taken in its order, as clients expect.
    fn points(&self) -> Vec<Read> {
        let (index, access) = self.index();
        if !access.writes().is_empty() || self.batch_rows.is_some() {
            return Vec::new();
        }
        let next = self.stretches.iter().flatten().rev().take(POINTS_ANNOUNCED_MAX);
        let keys = next.filter_map(|stretch| match stretch {
            Stretch::Point(key) => Some(&key[..]),
            Stretch::Range(_) => None,
        });
        Scanning::reads(index, access, keys)
    }

    fn reads<'a>(
        index: IndexId,
        access: Access,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<Read> {
        let (sees, locks) = (Sees::EarlierStatements, access != Access::UNLOCKED);
        let read = |key: &[u8]| Read { index, key: key.to_vec(), access, sees, expects_row: true };
        if locks { keys.map(read).collect() } else { Vec::new() }
    }

    pub async fn next_entry(&mut self, context: &mut Context<'_>) -> Result<Option<Pair>> {
        let (index, access) = self.index();
        loop {
            if let Some(entry) = self.batch.next() {
                return Ok(Some(entry));
            }
            if let Some(scan) = self.open.as_mut().filter(|scan| !scan.range.is_empty()) {
                scan.limit = self.batch_rows;
                let batch = match self.fragment.as_ref().zip(context.kv.spread()) {
                    Some((fragment, spread)) => spread.sift(scan, fragment).await.sql(),
                    None => match &self.snapshot {
                        Some(snapshot) => Box::pin(snapshot.scan(context.kv, scan)).await,
                        None => context.kv.scan(scan).await.sql(),
                    },
                };
                self.batch = batch?.into_iter();
                if self.batch.len() > 1
                    && self.plan.reads_entries()
                    && context.kv.spread().is_some()
                {
                    Box::pin(context.prefetch_reads(self.fetches())).await?;
                }
                if self.batch.len() > 0 {
                    self.batch_rows = self.batch_rows.and_then(|rows| self.next_batch_rows(rows));
                    continue;
                }
            }
            self.open = None;
            let left = self.stretches.as_ref().map_or(0, Stretches::len);
            if left > 1 && left <= self.unannounced && context.kv.spread().is_some() {
                self.unannounced = left.saturating_sub(POINTS_ANNOUNCED_MAX);
                Box::pin(context.prefetch_reads(self.points())).await?;
            }
            match self.stretches.as_mut().and_then(Stretches::pop) {
                None => return Ok(None),
                Some(Stretch::Point(key)) => {
                    if let Some(entry) =
                        get(&self.plan, self.snapshot.as_deref(), (index, &key), access, context)
                            .await?
                    {
                        return Ok(Some((key, entry)));
                    }
                }
                Some(Stretch::Range(range)) => {
                    let may_overreach = self.may_overreach(&range, context);
                    let mut scan = self.kv_scan(range);
                    if self.plan.impatient || may_overreach {
                        Box::pin(self.narrow(&mut scan, context)).await?;
                    }
                    self.open = Some(scan);
                }
            }
        }
    }

    /// A row that was claimed ahead, and then not asked for, would be skipped by SKIP LOCKED.
    fn next_batch_rows(&self, rows: usize) -> Option<usize> {
        match self.plan.claims_rows() {
            true => Some(rows.saturating_sub(self.batch.len()).max(1)),
            false => Some(rows.saturating_mul(2)).filter(|&rows| rows <= LIMITED_BATCH_ROWS_MAX),
        }
    }

    /// Whether the first rows of each partition would be claimed, to give the first of them all.
    fn may_overreach(&self, range: &KeyRange, context: &mut Context<'_>) -> bool {
        let index = self.plan.index();
        self.batch_rows.is_some()
            && (self.plan.claims_rows() || self.is_fetched && self.plan.search.is_none())
            && context.kv.spread().is_some_and(|spread| {
                spread.partitions_for(index, &Stretch::Range(range.clone())).len() > 1
            })
    }

    /// Puts off the part of a scan's range that its next batch is not expected to reach. For NOWAIT
    /// it locks what is left, since the scan itself would wait.
    async fn narrow(&mut self, scan: &mut kv::Scan, context: &mut Context<'_>) -> Result<()> {
        let mut look =
            kv::Scan { access: Access::UNLOCKED, limit: self.batch_rows, ..scan.clone() };
        if look.limit.is_some()
            && let Some((last, _)) = context.kv.scan(&mut look).await.sql()?.pop()
        {
            let reached = scan.range.take_through(&last, scan.direction);
            let rest =
                Some(std::mem::replace(&mut scan.range, reached)).filter(|it| !it.is_empty());
            self.stretches.get_or_insert_default().extend(rest.map(Stretch::Range));
        }
        if self.plan.impatient
            && !context.kv.try_lock_range(scan.index, &scan.range, scan.access).await.sql()?
        {
            // L5.
            scan.access = scan.access.beside_readers();
            if !context.kv.try_lock_range(scan.index, &scan.range, scan.access).await.sql()? {
                return Err(row_is_locked(&self.plan.row.table));
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Operator for Scanning {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        if self.stretches.is_none() && self.start(context, frame).await? {
            self.push_down(context, frame);
        }
        if let Some(rows) = frame.rows_to_fetch.filter(|_| self.is_fetched) {
            self.batch_rows = Some(rows.clamp(1, LIMITED_BATCH_ROWS_MAX));
        }
        while let Some((entry_key, entry)) = self.next_entry(context).await? {
            let plan = &*self.plan;
            self.rows_read += 1;
            frame.count_row(Arc::as_ptr(&self.plan).addr());
            if let Some(watch) = &plan.watch {
                watch.note(self.rows_read, context.cache);
            }
            let (table, mut key, mut stored) = (&plan.row.table, &entry_key[..], &entry[..]);
            let fetched;
            if plan.reads_entries() {
                key = row::pointer(&entry);
                // The entry's lock is enough to vouch that its row exists.
                if plan.access != Access::EXISTS {
                    // Only a look without locks can find an entry whose row has gone.
                    let (snapshot, row) = (self.snapshot.as_deref(), (table.rows, key));
                    let Some(row) = get(plan, snapshot, row, plan.access, context).await? else {
                        continue;
                    };
                    fetched = row;
                    stored = &fetched;
                }
            }
            row::decode(table, stored, plan.decoded, frame.row_mut(&plan.row))?;
            if plan.keeps_key {
                frame[plan.row.key()] = Value::from(key);
            }
            let is_new = self.look.as_ref().is_none_or(|look| look.see(&entry_key, key, frame));
            if is_new && all_hold(&plan.filter, context, frame).await? {
                if plan.keeps_stored {
                    frame[plan.row.stored()] = Value::from(stored);
                }
                return Ok(true);
            }
            if plan.access.is_conditional() {
                context.kv.unclaim(table.rows, key).await.sql()?;
            }
            frame.take_turns(context).await;
        }
        self.look.iter().for_each(|look| look.end());
        Ok(false)
    }
}

async fn get(
    plan: &Scan,
    snapshot: Option<&Snapshot>,
    (index, key): (IndexId, &[u8]),
    mut access: Access,
    context: &mut Context<'_>,
) -> Result<Option<Vec<u8>>> {
    // A longer key cannot have been stored, so there is nothing to find or to lock.
    if key.len() > kv::KEY_BYTES_MAX {
        return Ok(None);
    }
    if plan.impatient && !context.kv.lock(index, key, access, Wait::No).await.sql()? {
        // L5.
        access = access.beside_readers();
        if !context.kv.lock(index, key, access, Wait::No).await.sql()? {
            return Err(row_is_locked(&plan.row.table));
        }
    }
    context.get_in(snapshot, (index, key), access).await
}

pub(super) fn row_is_locked(table: &Table) -> Error {
    let message = format!("could not obtain lock on row in relation \"{}\"", table.name);
    Error::new(SqlState::LOCK_NOT_AVAILABLE, message)
}
