//! Reading a table: the one place where a query meets the transaction's rows.

mod read_around;
mod skip;

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::{self as kv, Access, IndexId, KeyRange, Pair, Read, Sees, Stretch, Wait};
use rookery_value::{Error, Result, SqlState, Value};

use super::morsels::Morsels;
use super::parallel::read_start;
use super::postings::Postings;
use super::pushdown::Packer;
use super::range::{self, Stretches};
use super::search::{Look, Search};
use super::{Appetite, Frame, Operator, Snapshot, Tested, all_hold, test_now};
use crate::catalog::{Table, row};
use crate::context::Context;
use crate::error::KvResult;
use crate::plan::{Consumer, Over, Scan, Sort};
use crate::tree;

/// A reader that has come back for this many rows is given the rest without a limit.
const LIMITED_BATCH_ROWS_MAX: usize = 4096;
const SKIPPED_BYTES_MAX: i64 = 1 << 20;
const POINTS_ANNOUNCED_MAX: usize = 512;
/// After this many rows, other partitions are asked for more at once, and for fewer of their columns.
const LONG_SCAN_ROWS: u64 = 256;
const MORSELS_AFTER_ROWS: u64 = 1024;

pub(super) struct Scanning {
    plan: Arc<Scan>,
    /// `None` until the first row is asked for.
    stretches: Option<Stretches>,
    open: Option<kv::Scan>,
    /// In place of stretches, if the index has terms.
    postings: Option<Box<Postings>>,
    batch: std::vec::IntoIter<Pair>,
    /// The rows that the first entries of the batch point to.
    rows: std::vec::IntoIter<Option<Vec<u8>>>,
    /// How many tests the frame's row has passed, if it awaits the others.
    passed: Option<usize>,
    may_sift: bool,
    batch_rows: Option<usize>,
    is_fetched: bool,
    snapshot: Option<Arc<Snapshot>>,
    /// The stretches at this many places from the end, and fewer, have not been announced.
    unannounced: usize,
    /// The sort that its rows go straight to, and how many of them will be read from there.
    pub best: Option<(Arc<Over<Sort>>, usize)>,
    /// It reads the open range for as long as it can.
    morsels: Option<Box<Morsels>>,
    /// The count of rows read at which that is tried for the open range.
    morsels_from: Option<u64>,
    /// The open range is new, and other partitions might group its rows from the first.
    folds_at_once: bool,
    /// What other partitions sift their rows with.
    fragment: Option<Vec<u8>>,
    /// Where it notes what it has seen, if it takes no locks.
    look: Option<Arc<Look>>,
    rows_read: u64,
    /// So many of the next rows will not be looked at.
    to_skip: usize,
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
            postings: None,
            morsels: None,
            morsels_from: None,
            folds_at_once: false,
            batch,
            rows: Default::default(),
            passed: None,
            may_sift: false,
            batch_rows,
            is_fetched: matches!(appetite, Appetite::Fetched),
            snapshot: None,
            unannounced: usize::MAX,
            best,
            fragment,
            look: None,
            rows_read: 0,
            to_skip: 0,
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

    /// Whether it may read a whole batch of rows before it looks at the first.
    fn is_plain(&self) -> bool {
        self.plan.is_plain && self.snapshot.is_none()
    }

    /// For the row that is in the frame.
    fn admits(&self, (entry_key, key): (&[u8], &[u8]), frame: &mut Frame) -> bool {
        self.look.as_ref().is_none_or(|look| look.see(entry_key, key, frame))
    }

    /// An entry's lock is enough to vouch that its row exists.
    fn follows_entries(&self) -> bool {
        self.plan.access != Access::EXISTS && self.plan.reads_entries()
    }

    pub fn kv_scan(&self, range: KeyRange) -> kv::Scan {
        let ((index, access), direction) = (self.index(), self.plan.path.direction);
        kv::Scan { index, range, direction, access, sees: Sees::EarlierStatements, limit: None }
    }

    /// Works out what to read, and says whether a range of it may be sifted at another partition.
    async fn start(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        self.snapshot.clone_from(&frame.snapshot);
        let is_ahead_of_fetches = frame.rows_to_fetch.is_some() && !self.is_fetched;
        if let Some(access) = self.plan.cursor_access.filter(|_| is_ahead_of_fetches) {
            Arc::make_mut(&mut self.plan).access = access;
        }
        // As in PostgreSQL, a condition on outer rows alone may be there to keep a key from being computed.
        for guard in &self.plan.guards {
            let holds = match guard.holds(context, frame).await {
                // It is in the filter too, which fails if there is a row. A subquery or a function cannot be run on after an error.
                Err(error) if error.state.class() == "22" && guard.is_pure() => break,
                holds => holds?,
            };
            if !holds {
                self.stretches = Some(Stretches::new());
                return Ok(false);
            }
        }
        if !self.plan.path.terms.is_empty() {
            let like = self.kv_scan(KeyRange::EMPTY);
            self.postings =
                Some(Box::new(Box::pin(Postings::open(&self.plan, &like, context, frame)).await?));
        }
        let mut stretches = range::stretches(&self.plan, context, frame).await?;
        let (table, index) = (&self.plan.row.table, self.plan.path.index);
        context.session.count_scan(index.map_or(table.oid, |at| table.indexes[at].oid));
        if self.plan.path.skips() {
            stretches = Box::pin(self.under_each_value(stretches, context, frame)).await?;
        }
        let stretches = self.stretches.insert(stretches);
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

    /// Its transaction may have written since the scan began. What is at hand was read before that.
    fn follow_cursor(&mut self, frame: &Frame) {
        if self.snapshot.is_none() && frame.snapshot.is_some() {
            self.snapshot.clone_from(&frame.snapshot);
            (self.rows, self.fragment, self.may_sift) = Default::default();
            (self.morsels_from, self.folds_at_once) = (None, false);
        }
        if let Some(rows) = frame.rows_to_fetch.filter(|_| self.is_fetched) {
            self.batch_rows = Some(rows.clamp(1, LIMITED_BATCH_ROWS_MAX));
        }
    }

    fn push_down(&mut self, context: &mut Context<'_>, frame: &Frame) {
        let best = self.best.as_ref().map(|(sort, count)| (&sort.task.keys[..], *count));
        let is_long = self.rows_read >= LONG_SCAN_ROWS;
        self.fragment = Packer::new(&self.plan, context, frame).sift(best, is_long);
        self.may_sift = self.fragment.is_none() && !is_long && self.plan.is_plain;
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

    async fn fetch_rows(&mut self, context: &mut Context<'_>) -> Result<()> {
        let entries = self.batch.as_slice().iter().take(POINTS_ANNOUNCED_MAX);
        let keys = Vec::from_iter(entries.map(|entry| row::pointer(&entry.1)));
        let rows = context.kv.get_many(self.plan.row.table.rows, &keys, self.plan.access);
        self.rows = rows.await.sql()?.into_iter();
        Ok(())
    }

    /// Reads the next of a list of whole keys together, if there are several.
    async fn fetch_points(&mut self, context: &mut Context<'_>) -> Result<bool> {
        let ((index, access), stretches) = (self.index(), self.stretches.get_or_insert_default());
        let next = stretches.iter().rev().take(POINTS_ANNOUNCED_MAX);
        let keys = Vec::from_iter(next.map_while(|stretch| match stretch {
            Stretch::Point(key) if key.len() <= kv::KEY_BYTES_MAX => Some(&key[..]),
            _ => None,
        }));
        if keys.len() < 2 {
            return Ok(false);
        }
        let rows = context.kv.get_many(index, &keys, access).await.sql()?;
        let found = rows.into_iter().filter_map(|row| match stretches.pop()? {
            Stretch::Point(key) => Some((key, row?)),
            Stretch::Range(_) => None,
        });
        self.batch = Vec::from_iter(found).into_iter();
        if self.plan.reads_entries() && context.gains_by_announcing() {
            context.prefetch_reads(self.fetches()).await?;
        }
        Ok(true)
    }

    async fn fetch_postings(&mut self, context: &mut Context<'_>) -> Result<()> {
        let Some(mut postings) = self.postings.take() else { return Ok(()) };
        self.batch =
            postings.batch(self.batch_rows, self.snapshot.as_deref(), context).await?.into_iter();
        self.postings = Some(postings).filter(|_| self.batch.len() > 0);
        self.batch_rows = self.batch_rows.and_then(|rows| self.next_batch_rows(rows));
        if context.gains_by_announcing() {
            context.prefetch_reads(self.fetches()).await
        } else {
            Ok(())
        }
    }

    fn push_down_if_long(&mut self, context: &mut Context<'_>, frame: &Frame) {
        if self.may_sift && self.rows_read >= LONG_SCAN_ROWS {
            self.push_down(context, frame);
        }
    }

    fn reads_morsels(&self) -> bool {
        let is_long =
            self.batch_rows.is_none() && self.morsels_from.is_some_and(|it| self.rows_read >= it);
        is_long || self.folds_at_once || self.morsels.is_some()
    }

    /// False if the rest of the open range is not to be read so.
    async fn next_of_morsels(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        if let (Some(scan), None) = (&self.open, &self.morsels)
            && !scan.range.is_empty()
        {
            let best = self.best.as_ref().map(|(sort, count)| (&sort.task.keys[..], *count));
            let is_long = self.morsels_from.is_some_and(|it| self.rows_read >= it);
            self.morsels = Morsels::open(&self.plan, &scan.range, (best, is_long), context, frame);
            if std::mem::take(&mut self.folds_at_once) && self.morsels.is_none() {
                return Ok(false);
            }
        }
        while let (Some(scan), Some(morsels)) = (&mut self.open, &mut self.morsels) {
            while let Some(passed) = morsels.give(frame) {
                if all_hold(&self.plan.filter[passed..], context, frame).await? {
                    return Ok(true);
                }
                frame.take_turns(context).await;
            }
            if self.snapshot.is_some() {
                assert!(morsels.are_in_order(), "the rest of a cursor's scan is one range");
                break;
            }
            let Some(rows) = morsels.advance(scan, context).await? else { break };
            self.count_entries(rows as u64, context, frame);
        }
        self.folds_at_once = false;
        (self.morsels, self.morsels_from) = (None, None);
        Ok(false)
    }

    /// Passes over a turn's rows of the open range without copying each, if many are to be skipped.
    async fn skip_many(&mut self, context: &mut Context<'_>) -> Result<Option<usize>> {
        let is_due = self.batch_rows.is_none()
            && self.batch.len() == 0
            && !context.state.nesting.never_waits;
        let is_open =
            |it: &&mut kv::Scan| it.direction == kv::Direction::Forward && !it.range.is_empty();
        let Some(scan) = self.open.as_mut().filter(|it| is_due && is_open(it)) else {
            return Ok(None);
        };
        let Some(reader) = context.kv.share(scan).await.sql()? else { return Ok(None) };
        let size_max = kv::IndexSize {
            rows: self.to_skip.min(LIMITED_BATCH_ROWS_MAX) as i64,
            bytes: SKIPPED_BYTES_MAX,
        };
        let (entries, next) = read_start(&reader, scan.range.clone(), size_max).await.sql()?;
        scan.range =
            next.map_or(KeyRange::EMPTY, |start| KeyRange { start, end: scan.range.end.take() });
        context.kv.yield_now().await;
        Ok(Some(entries.size().rows as usize))
    }

    /// Puts the next row in the frame if it is at hand, and says how many tests it has passed.
    #[inline]
    fn load(&mut self, context: &Context<'_>, frame: &mut Frame) -> Result<Option<usize>> {
        if let Some(morsels) = &mut self.morsels {
            return Ok(morsels.give(frame));
        }
        while self.is_plain()
            && (self.rows.len() > 0 || !self.follows_entries())
            && let Some((entry_key, entry)) = self.batch.next()
        {
            self.count_entries(1, context, frame);
            let key = if self.plan.reads_entries() { row::pointer(&entry) } else { &entry_key };
            if let Some(stored) = self.rows.next().as_ref().map_or(Some(&entry), Option::as_ref) {
                return self.plan.decode(&entry_key, (key, stored), frame).map(|()| Some(0));
            }
        }
        Ok(None)
    }

    #[inline]
    fn count_entries(&mut self, count: u64, context: &Context<'_>, frame: &mut Frame) {
        self.rows_read += count;
        frame.count_rows(Arc::as_ptr(&self.plan).addr(), count);
        if let Some(watch) = &self.plan.watch {
            watch.note(count, self.rows_read, context.cache);
        }
    }

    /// The next of a list of stretches. Write locks are left to be taken in its order, as clients expect.
    async fn announce(&mut self, context: &mut Context<'_>) -> Result<()> {
        let (index, access) = self.index();
        let next =
            self.stretches.as_deref().unwrap_or_default().iter().rev().take(POINTS_ANNOUNCED_MAX);
        if context.kv.is_cold() {
            let first = next.clone().take(self.batch_rows.unwrap_or(usize::MAX)).cloned();
            context.kv.preload(self.plan.preloads(first, self.batch_rows).collect()).await;
        }
        if !access.writes().is_empty() || self.batch_rows.is_some() || context.kv.spread().is_none()
        {
            return Ok(());
        }
        if self.plan.is_plain {
            return self.plan.announce(next.cloned().collect(), None, context).await;
        }
        let keys = next.filter(|stretch| matches!(stretch, Stretch::Point(_))).map(Stretch::start);
        let reads = Scanning::reads(index, access, keys);
        context.prefetch_reads(reads).await
    }

    pub fn reads<'a>(
        index: IndexId,
        access: Access,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<Read> {
        let (sees, locks) = (Sees::EarlierStatements, access != Access::UNLOCKED);
        let read = |key: &[u8]| Read { index, key: key.to_vec(), access, sees, expects_row: true };
        if locks { keys.map(read).collect() } else { Vec::new() }
    }

    /// `None` at the end, and also for a scan under an aggregate that has come to a range which it can fold.
    pub async fn next_entry(&mut self, context: &mut Context<'_>) -> Result<Option<Pair>> {
        loop {
            if let Some(entry) = self.batch.next() {
                return Ok(Some(entry));
            }
            if let Some(scan) = self.open.as_mut().filter(|scan| !scan.range.is_empty()) {
                let is_first = self.morsels_from == Some(self.rows_read + 1);
                scan.limit =
                    self.batch_rows.or(self.plan.morsel_rows.filter(|_| is_first).map(|_| 1));
                let is_search =
                    self.snapshot.is_none() && self.plan.begin_range_search(scan, context);
                let batch = match self.fragment.as_ref().zip(context.kv.spread()) {
                    Some((fragment, spread)) => {
                        spread.sift(scan, fragment).await.map_err(crate::error::read_error)
                    }
                    None => match &self.snapshot {
                        Some(snapshot) => Box::pin(snapshot.scan(context.kv, scan)).await,
                        None => context.kv.scan(scan).await.sql(),
                    },
                };
                if is_search {
                    context.kv.set_plain_read(false);
                }
                self.batch = batch?.into_iter();
                if self.batch.len() > self.to_skip.max(1)
                    && self.plan.reads_entries()
                    && context.gains_by_announcing()
                {
                    Box::pin(context.prefetch_reads(self.fetches())).await?;
                }
                if self.batch.len() > 0 {
                    self.batch_rows = self.batch_rows.and_then(|rows| self.next_batch_rows(rows));
                    continue;
                }
            }
            if self.postings.is_some() {
                Box::pin(self.fetch_postings(context)).await?;
                continue;
            }
            self.open = None;
            let left = self.stretches.as_ref().map_or(0, Stretches::len);
            if left > 1 && left <= self.unannounced && context.gains_by_announcing() {
                self.unannounced = left.saturating_sub(POINTS_ANNOUNCED_MAX);
                Box::pin(self.announce(context)).await?;
            }
            let is_listed = left > 1 && self.is_plain() && self.batch_rows.is_none();
            if is_listed && Box::pin(self.fetch_points(context)).await? {
                continue;
            }
            match self.stretches.as_mut().and_then(Stretches::pop) {
                None => return Ok(None),
                Some(Stretch::Point(key)) => {
                    if let Some(entry) = self.read_point(key, context).await? {
                        return Ok(Some(entry));
                    }
                }
                Some(Stretch::Range(range)) => self.open_range(range, context).await?,
            }
            if self.folds_at_once {
                return Ok(None);
            }
        }
    }

    /// After an error the key is still to be read.
    async fn read_point(
        &mut self,
        key: Vec<u8>,
        context: &mut Context<'_>,
    ) -> Result<Option<Pair>> {
        let (index, access) = self.index();
        match get(&self.plan, self.snapshot.as_deref(), (index, &key), access, context).await {
            Ok(entry) => Ok(entry.map(|entry| (key, entry))),
            Err(error) => {
                self.stretches.get_or_insert_default().push(Stretch::Point(key));
                Err(error)
            }
        }
    }

    async fn open_range(&mut self, range: KeyRange, context: &mut Context<'_>) -> Result<()> {
        let may_overreach = self.may_overreach(&range, context);
        let mut scan = self.kv_scan(range);
        if self.plan.impatient || may_overreach {
            Box::pin(self.narrow(&mut scan, context)).await?;
        }
        let may_share = self.is_plain()
            && !(self.plan.keeps_key || self.follows_entries())
            && scan.direction == kv::Direction::Forward;
        let serial_rows = self.plan.morsel_rows.map_or(MORSELS_AFTER_ROWS, |_| 1);
        self.morsels_from = may_share.then_some(self.rows_read + serial_rows);
        let is_remote = self.is_plain()
            && context.kv.spread().is_some_and(|it| it.is_remote(scan.index, &scan.range));
        self.folds_at_once = may_share && is_remote && self.plan.consumer == Consumer::Aggregate;
        if is_remote && self.follows_entries() && self.to_skip == 0 {
            // Each partition then follows its own entries, which saves asking where their rows are.
            let range = vec![Stretch::Range(scan.range.clone())];
            Box::pin(self.plan.announce(range, self.batch_rows, context)).await?;
        }
        self.open = Some(scan);
        Ok(())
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

impl Operator for Scanning {
    #[expect(clippy::too_many_lines, reason = "one loop, which reads in order")]
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if self.stretches.is_none() && self.start(context, frame).await? {
                self.push_down(context, frame);
            }
            self.follow_cursor(frame);
            loop {
                if let Some(passed) = self.passed.take()
                    && all_hold(&self.plan.filter[passed..], context, frame).await?
                {
                    return Ok(true);
                }
                if self.is_plain() && self.batch.len() > 0 {
                    if self.follows_entries() && self.rows.len() == 0 {
                        Box::pin(self.fetch_rows(context)).await?;
                    }
                    frame.take_turns(context).await;
                    match self.ready(context, frame)? {
                        Some(found) => return Ok(found),
                        None => continue,
                    }
                }
                if self.reads_morsels() && Box::pin(self.next_of_morsels(context, frame)).await? {
                    return Ok(true);
                }
                self.push_down_if_long(context, frame);
                let (entry_key, entry) = match self.next_entry(context).await {
                    Ok(Some(entry)) => entry,
                    Ok(None) if self.folds_at_once => continue,
                    Ok(None) => break,
                    Err(error) => {
                        self.recover(error, None, context, frame).await?;
                        continue;
                    }
                };
                self.count_entries(1, context, frame);
                let plan = &*self.plan;
                let (table, mut key, mut stored) = (&plan.row.table, &entry_key[..], &entry[..]);
                let fetched;
                if plan.reads_entries() {
                    key = row::pointer(&entry);
                    if self.follows_entries() {
                        // Only a look without locks can find an entry whose row has gone.
                        let (snapshot, row) = (self.snapshot.as_deref(), (table.rows, key));
                        fetched = match get(plan, snapshot, row, plan.access, context).await {
                            Ok(Some(row)) => row,
                            Ok(None) => continue,
                            Err(error) => {
                                self.recover(error, Some((entry_key, entry)), context, frame)
                                    .await?;
                                continue;
                            }
                        };
                        stored = &fetched;
                    }
                }
                plan.decode(&entry_key, (key, stored), frame)?;
                let is_new = self.admits((&entry_key, key), frame);
                if is_new && all_hold(&plan.filter, context, frame).await? {
                    if plan.meets_claim() && !plan.claim_picked(key, context, frame).await? {
                        continue;
                    }
                    plan.keep_stored(stored, frame);
                    return Ok(true);
                }
                if plan.access.is_conditional() {
                    context.kv.unclaim(table.rows, key).await.sql()?;
                }
                frame.take_turns(context).await;
            }
            self.look.iter().for_each(|look| look.end());
            Ok(false)
        })
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        if self.passed.is_some() {
            return Ok(None);
        }
        while let Some(passed) = self.load(context, frame)? {
            match test_now(&self.plan.filter[passed..], context, frame)? {
                Tested::All(true) => return Ok(Some(true)),
                Tested::All(false) if !frame.is_turn_over(context) => continue,
                Tested::All(false) => {}
                Tested::Some(more) => self.passed = Some(passed + more),
            }
            return Ok(None);
        }
        let has_ended = self.batch.len() == 0
            && self.look.is_none()
            && self.postings.is_none()
            && self.open.as_ref().is_none_or(|scan| scan.range.is_empty())
            && self.stretches.as_ref().is_some_and(Stretches::is_empty);
        Ok(has_ended.then_some(false))
    }

    /// An entry's lock is enough to vouch that its row exists, so no row is fetched.
    fn skip<'a>(
        &'a mut self,
        count: usize,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<usize>> {
        Box::pin(async move {
            if !self.plan.is_plain
                || !self.plan.filter.is_empty()
                || self.stretches.is_some()
                || self.is_fetched
            {
                return Ok(0);
            }
            if self.start(context, frame).await? {
                self.push_down(context, frame);
            }
            let mut skipped = 0;
            while skipped < count && self.is_plain() {
                self.to_skip = count - skipped;
                skipped += match self.skip_many(context).await? {
                    Some(rows) => rows,
                    None if self.next_entry(context).await?.is_some() => 1,
                    None => break,
                };
                frame.take_turns(context).await;
            }
            self.to_skip = 0;
            self.count_entries(skipped as u64, context, frame);
            Ok(skipped)
        })
    }

    fn states(&self) -> &[Value] {
        self.morsels.as_ref().map_or(&[], |morsels| &morsels.states)
    }
}

impl Scan {
    fn keep_stored(&self, stored: &[u8], frame: &mut Frame) {
        if self.keeps_stored {
            frame[self.row.stored()] = Value::from(stored);
        }
    }

    #[inline]
    pub(super) fn decode_into(
        &self,
        entry_key: &[u8],
        (key, stored): (&[u8], &[u8]),
        values: &mut [Value],
    ) -> Result<()> {
        match self.decoded.is_empty() {
            true => self.covered.decode(entry_key, key, values),
            false => row::decode(&self.row.table, stored, self.decoded, values),
        }
    }

    #[inline]
    fn decode(
        &self,
        entry_key: &[u8],
        (key, stored): (&[u8], &[u8]),
        frame: &mut Frame,
    ) -> Result<()> {
        self.decode_into(entry_key, (key, stored), frame.row_mut(&self.row))?;
        if self.keeps_key {
            frame[self.row.key()] = Value::from(key);
        }
        Ok(())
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
    let is_search = snapshot.is_none() && plan.begin_key_search(access, context);
    let row = context.get_in(snapshot, (index, key), access).await;
    if is_search {
        context.kv.set_plain_read(false);
    }
    row
}

/// Whether a query leaves out a row that it would claim (L7).
pub(super) fn is_outdated<'a, 'c>(
    row: (IndexId, &'a [u8]),
    context: &'a mut Context<'c>,
    frame: &'a Frame,
) -> impl Future<Output = Result<bool>> + use<'a, 'c> {
    let snapshot = frame.snapshot.as_deref().filter(|_| frame.skips_changed_rows);
    async move { Ok(snapshot.is_some() && !Box::pin(context.is_unchanged(snapshot, row)).await?) }
}

pub(super) fn row_is_locked(table: &Table) -> Error {
    let message = format!("could not obtain lock on row in relation \"{}\"", table.name);
    Error::new(SqlState::LOCK_NOT_AVAILABLE, message)
}
