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
            && stretches[0].len() < STRETCHES_MAX
        {
            match self.input.next(context, frame).await {
                Ok(true) => self.rows += 1,
                // Only an error in a value leaves the transaction fit to go on.
                Err(error) if !["21", "22"].contains(&&error.state.to_string()[..2]) => {
                    return Err(error);
                }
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
                // The lookup itself will meet the error.
                let own = range::stretches(&lookup.scan, context, frame).await.unwrap_or_default();
                let own = own
                    .into_iter()
                    .take(STRETCHES_MAX)
                    .filter(|it| it.start().len() <= kv::KEY_BYTES_MAX);
                stretches.extend(own.inspect(|stretch| bytes += 2 * stretch.start().len()));
            }
        }
        self.values.extend(frame.copies(carried));
        self.batch_rows = (2 * self.batch_rows).min(BATCH_ROWS_MAX);
        for (lookup, stretches) in lookups.iter().zip(stretches).filter(|it| it.1.len() > 1) {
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
