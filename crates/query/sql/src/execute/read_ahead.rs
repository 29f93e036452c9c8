//! Batched key access: the lookups of many outer rows share their round trips, or their wait for the disk.
//!
//! Each is then made as usual, and finds its answer at hand. So what is announced changes no answer.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::{self as kv, Access, Sees, Stretch};
use rookery_value::{Error, Result, Value};

use super::scan::Scanning;
use super::{Appetite, Cursor, Frame, Operator, range};
use crate::catalog::row;
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::Expr;
use crate::plan::{Lookup, Over, Scan};

const BATCH_ROWS_MAX: usize = 1024;
const BATCH_BYTES_MAX: usize = 1 << 20;
const STRETCHES_MAX: usize = 2 * BATCH_ROWS_MAX;

pub(super) struct ReadingAhead {
    plan: Arc<Over<Vec<Lookup>>>,
    input: Cursor,
    /// Zero if that would gain nothing.
    batch_rows: usize,
    has_begun: bool,
    /// All of its rows will be asked for, so whatever is computed for them early would be anyway.
    is_read_out: bool,
    rows: usize,
    /// Their carried values, one row after another, and then once more those that the input goes on from.
    values: VecDeque<Value>,
    /// The states of those rows, and of the one that was given last.
    states_ahead: VecDeque<Vec<Value>>,
    states: Vec<Value>,
    /// What came after those rows. The reader may not go that far.
    error: Option<Error>,
}

impl ReadingAhead {
    pub fn new(plan: &Arc<Over<Vec<Lookup>>>, appetite: Appetite) -> ReadingAhead {
        let batch_rows = match appetite {
            Appetite::All => BATCH_ROWS_MAX,
            Appetite::AtMost(rows) | Appetite::About(rows) => rows.clamp(1, BATCH_ROWS_MAX),
            Appetite::Fetched => 0,
        };
        let input = plan.input.open_for(appetite);
        ReadingAhead {
            plan: plan.clone(),
            input,
            batch_rows,
            has_begun: false,
            is_read_out: matches!(appetite, Appetite::All),
            rows: 0,
            values: VecDeque::new(),
            states_ahead: VecDeque::new(),
            states: Vec::new(),
            error: None,
        }
    }

    async fn read(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let Over { task: lookups, carried, .. } = &*self.plan;
        frame.fill(carried, self.values.drain(..));
        let (mut stretches, mut bytes) = (vec![Vec::new(); lookups.len()], 0);
        while self.rows < self.batch_rows
            && bytes < BATCH_BYTES_MAX
            && stretches.iter().all(|it: &Vec<_>| it.len() < STRETCHES_MAX)
        {
            match self.input.next(context, frame).await {
                Ok(true) => self.rows += 1,
                Err(error) if !is_in_a_value(&error) => return Err(error),
                ended => {
                    self.error = ended.err();
                    break;
                }
            }
            self.values
                .extend(frame.copies(carried).inspect(|value| bytes += value.memory_bytes()));
            let states = self.input.operator.states();
            bytes += states.iter().map(Value::memory_bytes).sum::<usize>();
            self.states_ahead.push_back(states.to_vec());
            for (lookup, stretches) in lookups.iter().zip(&mut stretches) {
                if lookup.unless.iter().all(Expr::is_pure) {
                    bytes += lookup.add_stretches(stretches, context, frame).await?;
                }
            }
        }
        self.values.extend(frame.copies(carried));
        self.batch_rows = (2 * self.batch_rows).min(BATCH_ROWS_MAX);
        for (lookup, mut stretches) in lookups.iter().zip(stretches) {
            // Its conditions make lookups themselves, which have been announced by now.
            let is_late = !lookup.unless.iter().all(Expr::is_pure);
            let (mut row, mut bytes) = (0, 0);
            while is_late
                && self.is_read_out
                && !lookup.is_only_preloaded
                && row < self.rows
                && stretches.len() < STRETCHES_MAX
                && bytes < BATCH_BYTES_MAX
            {
                let values = self.values.range(row * carried.len()..).take(carried.len());
                frame.fill(carried, values.cloned());
                bytes += lookup.add_stretches(&mut stretches, context, frame).await?;
                row += 1;
            }
            if stretches.len() <= 1 {
                continue;
            }
            let count =
                lookup.count.as_ref().and_then(|count| count.eval(context, frame).ok()?.as_int());
            let limit = count.map(|count| count.max(1) as usize);
            if context.kv.is_cold() {
                let wanted = lookup.scan.preloads(stretches.iter().cloned(), limit).collect();
                context.kv.preload(wanted).await;
            }
            if !lookup.is_only_preloaded && context.kv.spread().is_some() {
                lookup.scan.announce(stretches, limit, context).await?;
            }
        }
        Ok(())
    }
}

/// Only such an error leaves the transaction fit to go on.
fn is_in_a_value(error: &Error) -> bool {
    ["21", "22"].iter().any(|class| error.state.as_str().starts_with(class))
}

impl Lookup {
    /// Adds what it will read for the row in `frame`, and gives the bytes of that. The row itself will meet an error in a value.
    async fn add_stretches(
        &self,
        stretches: &mut Vec<Stretch>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<usize> {
        for condition in &self.unless {
            match condition.holds(context, frame).await {
                Ok(false) => {}
                Err(error) if !(condition.is_pure() || is_in_a_value(&error)) => return Err(error),
                Ok(true) | Err(_) => return Ok(0),
            }
        }
        let own = range::stretches(&self.scan, context, frame).await.unwrap_or_default();
        let own =
            own.into_iter().take(STRETCHES_MAX).filter(|it| it.start().len() <= kv::KEY_BYTES_MAX);
        let mut bytes = 0;
        stretches.extend(own.inspect(|stretch| bytes += 2 * stretch.start().len()));
        Ok(bytes)
    }
}

impl Scan {
    /// Announces that it will read `stretches`, or the first `limit` rows of each.
    pub(super) async fn announce(
        self: &Arc<Scan>,
        stretches: Vec<Stretch>,
        limit: Option<usize>,
        context: &mut Context<'_>,
    ) -> Result<()> {
        let like =
            kv::Scan { limit, ..Scanning::new(self, Appetite::All).kv_scan(kv::KeyRange::EMPTY) };
        let (mut keys, mut scans) = (Vec::new(), Vec::new());
        for stretch in stretches {
            match stretch {
                Stretch::Point(key) => keys.push(key),
                Stretch::Range(range) => scans.push(kv::Scan { range, ..like }),
            }
        }
        let rows = (self.row.table.rows, self.access);
        let rows = Some(rows).filter(|rows| self.reads_entries() && rows.1 != Access::EXISTS);
        let mut entries = Vec::new();
        context
            .prefetch_reads(Scanning::reads(
                like.index,
                like.access,
                keys.iter().map(|key| &key[..]),
            ))
            .await?;
        for key in keys.iter().take_while(|_| rows.is_some()) {
            entries.extend(
                context
                    .kv
                    .get(like.index, key, like.access, Sees::EarlierStatements)
                    .await
                    .sql()?,
            );
        }
        if let Some(spread) = context.kv.spread().filter(|_| !scans.is_empty()) {
            entries.extend(spread.prefetch_scans(scans, rows).await.sql()?);
        }
        let Some((index, access)) = rows else { return Ok(()) };
        context
            .prefetch_reads(Scanning::reads(
                index,
                access,
                entries.iter().map(|it| row::pointer(it)),
            ))
            .await
    }
}

impl Operator for ReadingAhead {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if !std::mem::replace(&mut self.has_begun, true) {
                let may_announce = self.plan.task.iter().any(|it| !it.is_only_preloaded);
                if !(context.kv.is_cold() || may_announce && context.kv.spread().is_some()) {
                    self.batch_rows = 0;
                }
            }
            if self.batch_rows == 0 {
                return self.input.next(context, frame).await;
            }
            if self.rows == 0 && self.error.is_none() {
                Box::pin(self.read(context, frame)).await?;
            }
            match self.ready(context, frame)? {
                Some(found) => Ok(found),
                None => self.error.take().map_or(Ok(false), Err),
            }
        })
    }

    fn states(&self) -> &[Value] {
        if self.batch_rows == 0 { self.input.operator.states() } else { &self.states }
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        if self.batch_rows == 0 {
            return self.input.ready(context, frame);
        }
        let Some(rows) = self.rows.checked_sub(1) else { return Ok(None) };
        (self.rows, self.states) = (rows, self.states_ahead.pop_front().unwrap_or_default());
        frame.fill(&self.plan.carried, self.values.drain(..self.plan.carried.len()));
        Ok(Some(true))
    }
}
