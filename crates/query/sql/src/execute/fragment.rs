//! The part of a query that runs at each partition of a split tenant. `pushdown` makes it.
//!
//! Sifting only saves sending rows: the query tests and sorts whatever arrives, so a fragment may
//! always let a row through, and does if it meets an error. Folding is exact, and reports its errors.

use std::pin::pin;

use futures::future::BoxFuture;
use rookery_budget::interruptible_polls;
use rookery_function::{Accumulator, Call};
use rookery_kv::{self as kv, ColumnId, ColumnSet, KeyRange, Pair, Scan, Transaction, cells};
use rookery_runtime::format;
use rookery_value::key::Order;
use rookery_value::{Error, Result, Settings, Type, Value, cell};
use serde::{Deserialize, Serialize};

use super::key_table::KeyTable;
use super::sort::Ranked;
use crate::expr::{Expr, NoSession, Portable, by_name};

/// What one call reads before it answers. The transaction cannot give way to a writer meanwhile.
const CALL_ROWS_MAX: usize = 4096;
const CALL_BYTES_MAX: usize = 1 << 20;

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
    Best { shown: ColumnSet, order: Vec<(Portable, Order)>, count: usize },
    /// Sends a `Result<Vec<Partial>>`, as one row.
    Fold { keys: Vec<Portable>, calls: Vec<FoldCall> },
}

#[derive(Serialize, Deserialize)]
pub(super) struct FoldCall {
    #[serde(with = "by_name")]
    pub aggregate: Call,
    pub arguments: Vec<Portable>,
    pub filter: Option<Portable>,
}

/// One group, as far as one call saw it.
#[derive(Serialize, Deserialize)]
pub(super) struct Partial<S = Value> {
    /// The columns of its first row.
    pub row: Vec<Value>,
    pub states: Vec<S>,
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
        let reader = Reader {
            columns,
            filter: exprs(filter),
            rows: 0,
            bytes: 0,
            session: NoSession::default(),
            range: scan.range.clone(),
        };
        match task {
            Task::Sift(shown) => sift(reader, shown, None, kv, scan).await,
            Task::Best { shown, order, count } => {
                let order = order.into_iter().map(|(key, order)| (key.into(), order)).collect();
                sift(reader, shown, Some((order, count)), kv, scan).await
            }
            Task::Fold { keys, calls } => {
                let partials = fold(reader, Folder::new(keys, calls), kv, scan).await?;
                Ok(vec![(Vec::new(), format::encode(&partials))])
            }
        }
    };
    Box::pin(async move {
        // The transaction's own code lies between here and its step, and must not be unwound.
        let too_large = |stop| kv::Error::TooLarge(Error::from(stop).message.clone());
        interruptible_polls(pin!(run)).await.map_err(too_large)?
    })
}

fn exprs(portables: impl IntoIterator<Item = Portable>) -> Vec<Expr> {
    portables.into_iter().map(Expr::from).collect()
}

pub(super) fn all_hold(tests: &[Expr], session: &mut NoSession, row: &[Value]) -> Result<bool> {
    for test in tests {
        if test.eval_alone(session, row)?.as_bool() != Some(true) {
            return Ok(false);
        }
    }
    Ok(true)
}

struct Reader {
    columns: Vec<(ColumnId, Type, Option<Vec<u8>>)>,
    filter: Vec<Expr>,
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

    /// Decodes a row into `row`, and says whether it passes the filter.
    fn admit(&mut self, stored: &[u8], row: &mut Vec<Value>) -> Result<bool> {
        row.clear();
        let mut cells = cells::iter(stored).peekable();
        for (id, ty, missing) in &self.columns {
            while cells.next_if(|cell| cell.0 < *id).is_some() {}
            let bytes =
                cells.next_if(|cell| cell.0 == *id).map_or(missing.as_deref(), |cell| cell.1);
            row.push(bytes.map(|bytes| cell::decode(bytes, *ty)).transpose()?.into());
        }
        all_hold(&self.filter, &mut self.session, row)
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
    mut reader: Reader,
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
    let (mut kept, mut rejected, mut row) = (Vec::new(), None, Vec::new());
    let wanted = scan.limit.unwrap_or(usize::MAX).max(1);
    while kept.len() < wanted
        && let Some(batch) = reader.batch(kv, scan).await?
    {
        for pair in batch {
            let ranked = match reader.admit(&pair.1, &mut row) {
                Ok(false) => None,
                admitted => Some(admitted.and_then(|_| rank(&mut reader.session, &row)).ok()),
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
    let strip = |(key, stored): Pair| {
        let mut stripped = Vec::new();
        let cells = cells::iter(&stored).filter(|cell| shown.overlaps(ColumnSet::of(cell.0)));
        cells.for_each(|cell| cells::push(&mut stripped, cell));
        (key, stripped)
    };
    Ok(kept.into_iter().map(|(.., pair)| pair).chain(placeholder).map(strip).collect())
}

#[derive(Default)]
pub(super) struct Folder {
    keys: Vec<Expr>,
    /// Each aggregate, with its arguments and its filter.
    calls: Vec<(Call, Vec<Expr>, Vec<Expr>)>,
    positions: KeyTable,
    groups: Vec<Partial<Box<dyn Accumulator>>>,
    scratch: Vec<Value>,
    settings: Settings,
}

async fn fold(
    mut reader: Reader,
    mut folder: Folder,
    kv: &mut dyn Transaction,
    scan: &mut Scan,
) -> kv::Result<Result<Vec<Partial>>> {
    let mut row = Vec::new();
    while let Some(batch) = reader.batch(kv, scan).await? {
        for (key, stored) in batch {
            let admitted = reader.admit(&stored, &mut row);
            if let Err(error) = admitted.and_then(|passes| {
                if passes { folder.add(&mut reader.session, &row) } else { Ok(()) }
            }) {
                return Ok(Err(error));
            }
            if reader.stops_at(&key, scan) {
                break;
            }
        }
    }
    Ok(Ok(folder.partials().collect()))
}

impl Folder {
    pub fn new(keys: Vec<Portable>, calls: Vec<FoldCall>) -> Folder {
        let calls =
            calls.into_iter().map(|it| (it.aggregate, exprs(it.arguments), exprs(it.filter)));
        Folder { keys: exprs(keys), calls: calls.collect(), ..Folder::default() }
    }

    /// Another that has no groups yet.
    pub fn anew(&self) -> Folder {
        Folder { keys: self.keys.clone(), calls: self.calls.clone(), ..Folder::default() }
    }

    /// In the order that their first rows came in.
    pub fn partials(self) -> impl Iterator<Item = Partial> {
        self.groups.into_iter().map(|Partial { row, states }| Partial {
            row,
            states: states.iter().map(|state| state.partial()).collect(),
        })
    }

    pub fn add(&mut self, session: &mut NoSession, row: &[Value]) -> Result<()> {
        let refill = |values: &mut Vec<Value>, exprs: &[Expr], session: &mut NoSession| {
            values.clear();
            exprs
                .iter()
                .try_for_each(|expr| expr.eval_alone(session, row).map(|value| values.push(value)))
        };
        refill(&mut self.scratch, &self.keys, session)?;
        let position = match self.positions.find(&self.scratch) {
            Ok(position) => position,
            Err(vacancy) => {
                let states = self.calls.iter().map(|(call, ..)| call.accumulator());
                self.groups
                    .push(Partial { row: row.to_vec(), states: states.collect::<Result<_>>()? });
                self.positions.insert(vacancy, &self.scratch)
            }
        };
        let group = &mut self.groups[position];
        for (state, (_, arguments, filter)) in group.states.iter_mut().zip(&self.calls) {
            if all_hold(filter, session, row)? {
                refill(&mut self.scratch, arguments, session)?;
                state.add(&self.scratch, &self.settings)?;
            }
        }
        Ok(())
    }
}
