//! The part of a query that runs at each partition of a split tenant. `pushdown` makes it.
//!
//! Sifting only saves sending rows: the query tests and sorts whatever arrives, so a fragment may
//! always let a row through, and does if it meets an error. Where their order does not matter,
//! the rows are sent as morsels instead, tested and perhaps grouped (`pipeline`).

use std::pin::pin;

use futures::future::BoxFuture;
use rookery_budget::interruptible_polls;
use rookery_kv::{
    self as kv, ColumnId, ColumnSet, IndexSize, KeyRange, PackedRows, Pair, Scan, Transaction,
    cells,
};
use rookery_runtime::format;
use rookery_runtime::format::Retired;
use rookery_value::key::Order;
use rookery_value::{Error, Result, Type, Value};
use serde::{Deserialize, Serialize};

use super::parallel::read_start;
use super::pipeline::{Morsel, Pipeline, Reduction, Until};
use super::sort::Ranked;
use crate::expr::{Expr, NoSession, Portable};
use crate::plan::Covered;

/// A fragment goes with every request of its scan.
const FRAGMENT_BYTES_MAX: usize = 64 << 10;
/// What one call reads before it answers. The transaction cannot give way to a writer meanwhile.
const CALL_ROWS_MAX: usize = 4096;
const CALL_BYTES_MAX: usize = 1 << 20;
/// Morsels are so much quicker to make that a call reads this many times as much, in as many turns.
const CALL_TURNS_MAX: usize = 4;
const KEYS_PER_TURN: usize = 128;
/// A scan of so many rows takes about as long as looking up so many keys.
const SCANNED_ROWS: usize = 256;
const SCANNED_KEYS_MIN: usize = 24;

#[derive(Serialize, Deserialize)]
pub(super) struct Fragment {
    /// In order of id, each with its type and the cell of rows that are older than it.
    pub columns: Vec<(ColumnId, Type, Option<Vec<u8>>)>,
    pub filter: Vec<Portable>,
    pub task: Task,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Task {
    /// Sends these cells of the rows that pass.
    Sift(ColumnSet),
    /// The same, but of no more rows than can be among the first `count` in an order.
    Best {
        shown: ColumnSet,
        order: Vec<(Portable, Order)>,
        count: usize,
    },
    Fold(Retired),
    /// Sends `Result<Morsel>`s, each as one row.
    Morsels {
        covered: Covered,
        reduction: Option<Reduction>,
        groups: bool,
    },
    /// From format 12. Sends the rows that have these keys, which ascend.
    Fetch(Vec<Vec<u8>>),
    /// From format 14. Sends these cells of all rows, as [`PackedRows`], each as one row.
    Pack(ColumnSet),
}

impl Fragment {
    /// Its bytes, unless they are too many.
    pub fn pack(&self) -> Option<Vec<u8>> {
        Some(format::encode(self)).filter(|bytes| bytes.len() <= FRAGMENT_BYTES_MAX)
    }
}

/// One of those to [`Task::Morsels`].
pub(super) fn read_answer(answer: &[u8]) -> Result<Morsel> {
    format::decode(answer).map_err(|error| Error::internal(error.to_string()))?
}

/// Runs a fragment: it is the [`kv::Evaluator`].
pub fn evaluate_fragment<'a>(
    kv: &'a mut dyn Transaction,
    scan: &'a mut Scan,
    fragment: &'a [u8],
) -> BoxFuture<'a, kv::Result<Vec<Pair>>> {
    let run = async move {
        // Only a newer node could have sent what this one cannot read, and this one is next to be upgraded.
        let unknown = |_| kv::Error::Overloaded("a node is being upgraded".into());
        let Fragment { columns, filter, task } = format::decode(fragment).map_err(unknown)?;
        let pipeline = |covered, reduction| Pipeline::new((columns, covered), filter, reduction);
        match task {
            Task::Sift(shown) => {
                sift(pipeline(Covered::default(), None), shown, None, kv, scan).await
            }
            Task::Best { shown, order, count } => {
                let order = order.into_iter().map(|(key, order)| (key.into(), order)).collect();
                sift(pipeline(Covered::default(), None), shown, Some((order, count)), kv, scan)
                    .await
            }
            Task::Fetch(keys) => fetch_some(&keys, kv, scan).await,
            Task::Pack(shown) => pack(shown, kv, scan).await,
            Task::Morsels { covered, reduction, groups } => {
                let pipeline = pipeline(covered, reduction);
                let run = |entries: &_| pipeline.run(entries, groups, Until::TurnEnds);
                morsels(run, kv, scan).await
            }
        }
    };
    Box::pin(async move {
        // The transaction's own code lies between here and its step, and must not be unwound.
        let too_large = |stop| kv::Error::TooLarge(Error::from(stop).message.clone());
        interruptible_polls(pin!(run)).await.map_err(too_large)?
    })
}

/// The fragment that reads the first of `keys`, and how many those are.
pub fn fetching(keys: &[Vec<u8>]) -> (Vec<u8>, usize) {
    let mut bytes = 0;
    let fits = |key: &&Vec<u8>| {
        bytes += key.len() + 2;
        bytes < FRAGMENT_BYTES_MAX
    };
    let first = Vec::from_iter(keys.iter().take_while(fits).cloned());
    let (count, task) = (first.len(), Task::Fetch(first));
    (format::encode(&Fragment { columns: Vec::new(), filter: Vec::new(), task }), count)
}

/// Reads the rows that have some of `keys`, which ascend, without locks. It moves `scan` past those that it has looked for.
///
/// Keys that lie close together are found by a scan. That is quicker, above all for a transaction that was carried.
pub async fn fetch_some(
    keys: &[Vec<u8>],
    kv: &mut dyn Transaction,
    scan: &mut Scan,
) -> kv::Result<Vec<Pair>> {
    let (mut rows, mut bytes) = (Vec::new(), 0);
    let (mut keys, mut left_to_get) =
        (&keys[keys.partition_point(|it| *it < scan.range.start)..], 0);
    while let Some((first, last)) = keys.first().zip(keys.last()) {
        if bytes > CALL_BYTES_MAX {
            scan.range.start.clone_from(first);
            return Ok(rows);
        }
        if left_to_get % KEYS_PER_TURN == 0 {
            kv.yield_now().await;
        }
        let (earlier, mut count) = (rows.len(), 1);
        if left_to_get > 0 || keys.len() < SCANNED_KEYS_MIN {
            let row = kv.get(scan.index, first, scan.access, scan.sees).await?;
            rows.extend(row.map(|row| (first.clone(), row)));
            left_to_get = left_to_get.checked_sub(1).unwrap_or(SCANNED_KEYS_MIN);
        } else {
            let range = KeyRange { start: first.clone(), end: Some(KeyRange::successor(last)) };
            let mut part = Scan { range, limit: Some(SCANNED_ROWS), ..scan.clone() };
            let scanned = kv.scan(&mut part).await?;
            rows.extend(scanned.into_iter().filter(|it| keys.binary_search(&it.0).is_ok()));
            count = keys.partition_point(|it| part.range.is_empty() || *it < part.range.start);
            left_to_get = if count < SCANNED_KEYS_MIN { 2 * SCANNED_ROWS } else { 0 };
        }
        bytes += rows[earlier..].iter().map(|it| it.1.len()).sum::<usize>();
        keys = &keys[count..];
    }
    scan.range = KeyRange::EMPTY;
    Ok(rows)
}

/// The fragment that reads these columns of every row. [`read_pack`] takes its answers.
pub fn packing(shown: ColumnSet) -> Vec<u8> {
    format::encode(&Fragment { columns: Vec::new(), filter: Vec::new(), task: Task::Pack(shown) })
}

pub fn read_pack(answer: &[u8]) -> Result<PackedRows> {
    format::decode(answer).map_err(|error| Error::internal(error.to_string()))
}

async fn pack(
    shown: ColumnSet,
    kv: &mut dyn Transaction,
    scan: &mut Scan,
) -> kv::Result<Vec<Pair>> {
    let (mut answers, mut bytes, mut row) = (Vec::new(), 0, Vec::new());
    while !scan.range.is_empty() && answers.len() < CALL_TURNS_MAX && bytes < CALL_BYTES_MAX {
        kv.yield_now().await;
        let mut rows = PackedRows::default();
        for (key, stored) in read_packed(kv, scan).await?.iter() {
            row.clear();
            strip(stored, shown, &mut row);
            rows.push(key, &row);
        }
        bytes += rows.size().bytes as usize;
        answers.push((Vec::new(), format::encode(&rows)));
    }
    Ok(answers)
}

fn strip(stored: &[u8], shown: ColumnSet, stripped: &mut Vec<u8>) {
    let cells = cells::iter(stored).filter(|cell| shown.overlaps(ColumnSet::of(cell.0)));
    cells.for_each(|cell| cells::push(stripped, cell));
}

async fn morsels(
    run: impl Fn(&PackedRows) -> Result<Morsel>,
    kv: &mut dyn Transaction,
    scan: &mut Scan,
) -> kv::Result<Vec<Pair>> {
    let (mut answers, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while !scan.range.is_empty()
        && rows < CALL_TURNS_MAX * CALL_ROWS_MAX
        && bytes < CALL_TURNS_MAX * CALL_BYTES_MAX
    {
        // Also before the first, so that an anchor's requests to the other partitions go out.
        kv.yield_now().await;
        let mut unread = scan.range.clone();
        let entries = read_packed(kv, scan).await?;
        let morsel = run(&entries);
        let rows_read = morsel.as_ref().map_or(0, |it| it.rows_read);
        let answer = format::encode(&morsel);
        rows += rows_read;
        bytes += (entries.size().bytes as usize).max(CALL_TURNS_MAX * answer.len());
        answers.push((Vec::new(), answer));
        if entries.key(rows_read).is_some() {
            let last = rows_read.checked_sub(1).and_then(|at| entries.key(at));
            last.map(|key| unread.take_through(key, scan.direction));
            scan.range = unread;
            break;
        }
    }
    Ok(answers)
}

/// The next rows of a scan, for one turn.
pub async fn read_packed(kv: &mut dyn Transaction, scan: &mut Scan) -> kv::Result<PackedRows> {
    let size_max = IndexSize { rows: CALL_ROWS_MAX as i64, bytes: CALL_BYTES_MAX as i64 };
    if scan.direction == kv::Direction::Forward
        && let Some(reader) = kv.share(scan).await?
    {
        let (entries, next) = read_start(&reader, scan.range.clone(), size_max).await?;
        scan.range =
            next.map_or(KeyRange::EMPTY, |start| KeyRange { start, end: scan.range.end.take() });
        return Ok(entries);
    }
    let mut entries = PackedRows::default();
    while !scan.range.is_empty()
        && entries.size().rows < size_max.rows
        && entries.size().bytes < size_max.bytes
    {
        kv.scan(scan).await?.into_iter().for_each(|(key, row)| entries.push(&key, &row));
    }
    Ok(entries)
}

struct Reader {
    rows: usize,
    bytes: usize,
    session: NoSession,
    /// All that the call was asked to read.
    range: KeyRange,
}

impl Reader {
    /// The next rows, unless the scan is over or this call has read enough.
    async fn batch(
        &mut self,
        kv: &mut dyn Transaction,
        scan: &mut Scan,
    ) -> kv::Result<Option<Vec<Pair>>> {
        if self.rows >= CALL_ROWS_MAX || self.bytes >= CALL_BYTES_MAX || self.is_tired() {
            return Ok(None);
        }
        let batch = kv.scan(scan).await?;
        self.rows += batch.len();
        self.bytes += batch.iter().map(|(key, row)| key.len() + row.len()).sum::<usize>();
        scan.limit = scan.limit.map(|rows| rows.saturating_mul(2));
        Ok(Some(batch).filter(|batch| !batch.is_empty()))
    }

    fn is_tired(&self) -> bool {
        self.session.effort.is_turn_over()
    }

    /// If the rows have cost a whole turn, leaves those after `key` to the next call, and says so.
    fn stops_at(&self, key: &[u8], scan: &mut Scan) -> bool {
        if self.is_tired() {
            scan.range = self.range.clone();
            scan.range.take_through(key, scan.direction);
        }
        self.is_tired()
    }
}

async fn sift(
    pipeline: Pipeline,
    shown: ColumnSet,
    best: Option<(Vec<(Expr, Order)>, usize)>,
    kv: &mut dyn Transaction,
    scan: &mut Scan,
) -> kv::Result<Vec<Pair>> {
    let (order, count) = best.unwrap_or((Vec::new(), usize::MAX));
    let rank = |session: &mut NoSession, row: &[Value]| -> Result<Vec<Ranked>> {
        order.iter().map(|(key, order)| Ok(Ranked(key.eval_alone(session, row)?, *order))).collect()
    };
    // A row that met an error has no rank, so it comes first, and the query meets the error too.
    let (mut kept, mut rejected, mut row) = (Vec::new(), None, pipeline.new_row());
    let mut reader =
        Reader { rows: 0, bytes: 0, session: NoSession::default(), range: scan.range.clone() };
    let wanted = scan.limit.unwrap_or(usize::MAX).max(1);
    while kept.len() < wanted
        && let Some(batch) = reader.batch(kv, scan).await?
    {
        for pair in batch {
            let ranked = match pipeline.admit((&pair.0, &pair.1), &mut row, &mut reader.session) {
                Ok(false) => None,
                Ok(true) if order.is_empty() => Some(Some(Vec::new())),
                admitted => {
                    let completed = admitted.and_then(|_| pipeline.complete(&pair.1, &mut row));
                    Some(completed.and_then(|()| rank(&mut reader.session, &row)).ok())
                }
            };
            let stops = reader.stops_at(&pair.0, scan);
            match ranked {
                Some(ranked) => kept.push((ranked, kept.len(), pair)),
                None => rejected = Some(pair),
            }
            if stops {
                break;
            }
        }
    }
    if kept.len() > count {
        kept.select_nth_unstable(count);
        kept.truncate(count);
        kept.sort_unstable_by_key(|(_, arrival, _)| *arrival);
    }
    // An empty answer would say that the scan is over.
    let placeholder = rejected.filter(|_| kept.is_empty() && !scan.range.is_empty());
    let stripped = |(key, stored): Pair| {
        let mut stripped = Vec::new();
        strip(&stored, shown, &mut stripped);
        (key, stripped)
    };
    Ok(kept.into_iter().map(|(.., pair)| pair).chain(placeholder).map(stripped).collect())
}
