//! The steps that pass rows on as they come.

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_function::Rows;
use rookery_value::{Error, Result, SqlState, Value};

use super::frame::Charge;
use super::key_table::KeyTable;
use super::sort::Sorter;
use super::{Appetite, Cursor, Frame, Operator, Tested, all_hold, refill, test_now, values};
use crate::context::Context;
use crate::expr::{Expr, Slot};
use crate::plan::{Expansion, Limit, Over};

pub(super) struct Filtering {
    plan: Arc<Over<Vec<Expr>>>,
    input: Cursor,
    /// How many tests the frame's row has passed, if it awaits the others.
    passed: Option<usize>,
}

impl Filtering {
    pub fn new(plan: &Arc<Over<Vec<Expr>>>, appetite: Appetite) -> Filtering {
        Filtering {
            plan: plan.clone(),
            input: plan.input.open_for(appetite.loosened()),
            passed: None,
        }
    }
}

impl Operator for Filtering {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            while self.passed.is_some() || self.input.next(context, frame).await? {
                if all_hold(&self.plan.task[self.passed.take().unwrap_or(0)..], context, frame)
                    .await?
                {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        while self.passed.is_none() {
            match self.input.ready(context, frame)? {
                Some(true) => {}
                other => return Ok(other),
            }
            match test_now(&self.plan.task, context, frame)? {
                Tested::All(true) => return Ok(Some(true)),
                Tested::All(false) => {}
                Tested::Some(passed) => self.passed = Some(passed),
            }
        }
        Ok(None)
    }

    fn states(&self) -> &[Value] {
        self.input.operator.states()
    }

    fn rewind(&mut self) -> bool {
        self.passed = None;
        self.input.rewind()
    }
}

pub(super) struct Projecting {
    plan: Arc<Over<Vec<(Slot, Expr)>>>,
    input: Cursor,
    /// How many values the frame's row has, if it awaits the others.
    computed: Option<usize>,
}

impl Projecting {
    pub fn new(plan: &Arc<Over<Vec<(Slot, Expr)>>>, appetite: Appetite) -> Projecting {
        Projecting { plan: plan.clone(), input: plan.input.open_for(appetite), computed: None }
    }
}

impl Operator for Projecting {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if self.computed.is_none() && !self.input.next(context, frame).await? {
                return Ok(false);
            }
            for (slot, expr) in &self.plan.task[self.computed.take().unwrap_or(0)..] {
                frame[*slot] = expr.value(context, frame).await?;
            }
            Ok(true)
        })
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        let found = if self.computed.is_none() { self.input.ready(context, frame)? } else { None };
        for (position, (slot, expr)) in
            self.plan.task.iter().enumerate().take_while(|_| found == Some(true))
        {
            let Some(value) = expr.value_now(context, frame)? else {
                self.computed = Some(position);
                return Ok(None);
            };
            frame[*slot] = value;
        }
        Ok(found)
    }
}

pub(super) struct Expanding {
    plan: Arc<Over<Expansion>>,
    input: Cursor,
    sets: Vec<std::iter::Fuse<Rows>>,
    ordinal: i64,
}

impl Expanding {
    pub fn new(plan: &Arc<Over<Expansion>>, appetite: Appetite) -> Expanding {
        let input = plan.input.open_for(appetite.loosened());
        Expanding { plan: plan.clone(), input, sets: Vec::new(), ordinal: 0 }
    }
}

impl Operator for Expanding {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let Expansion { calls, ordinality } = &self.plan.task;
            loop {
                let mut any = false;
                for (set, call) in self.sets.iter_mut().zip(calls) {
                    let item = set.next().transpose()?;
                    any |= item.is_some();
                    match (item, &call.slots[..]) {
                        (Some(Value::Record(fields, None)), &[slot])
                            if !call.function.columns().is_empty() =>
                        {
                            let names =
                                call.function.columns().iter().map(|column| column.0.into());
                            frame[slot] = Value::Record(fields, Some(Arc::new(names.collect())));
                        }
                        (Some(value), &[slot]) => frame[slot] = value,
                        (Some(Value::Record(fields, _)), slots) => {
                            frame.fill(slots, fields.iter().map(|(_, field)| field.clone()));
                        }
                        (_, slots) => frame.clear(slots),
                    }
                }
                if any {
                    self.ordinal += 1;
                    frame.fill(ordinality.as_slice(), [Value::Int(self.ordinal)]);
                    return Ok(true);
                }
                if !self.input.next(context, frame).await? {
                    return Ok(false);
                }
                self.sets.clear();
                self.ordinal = 0;
                for call in calls {
                    let arguments = values(&call.arguments, context, frame).await?;
                    self.sets.push(call.function.rows(&arguments, context.functions())?.fuse());
                }
            }
        })
    }
}

/// Once memory runs short it learns no more keys. Rows with other keys are then sorted to find the
/// first of each, and sorted back into the order that they came in.
pub(super) struct Deduplicating {
    plan: Arc<Over<Vec<Expr>>>,
    input: Cursor,
    seen: KeyTable,
    key: Vec<Value>,
    charge: Charge,
    /// All the remaining rows, once memory has run short.
    rest: Option<Box<Sorter>>,
}

impl Deduplicating {
    pub fn new(plan: &Arc<Over<Vec<Expr>>>, appetite: Appetite) -> Deduplicating {
        let (seen, key, charge, rest) = Default::default();
        let input = plan.input.open_for(appetite.loosened());
        Deduplicating { plan: plan.clone(), input, seen, key, charge, rest }
    }

    async fn sort_rest(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let (mut by_key, mut by_place, mut place) = (Sorter::default(), Sorter::default(), 0);
        while self.input.next(context, frame).await? {
            let key = values(&self.plan.task, context, frame).await?;
            if self.seen.find(&key).is_err() {
                let mut row = frame.save(&self.plan.carried);
                place += 1;
                row.push(Value::Int(place));
                by_key.push_under(key, row, context, frame).await?;
            }
        }
        (self.seen, self.charge) = Default::default();
        let mut is_first = true;
        while let Some(mut entry) = by_key.pop().await? {
            if std::mem::replace(&mut is_first, !by_key.is_next(&entry.key)) {
                let place = Vec::from_iter(entry.row.pop());
                by_place.push_under(place, entry.row, context, frame).await?;
            }
            frame.take_turns(context).await;
        }
        self.rest = Some(Box::new(by_place));
        Ok(())
    }
}

impl Operator for Deduplicating {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if self.charge.should_spill() {
                Box::pin(self.sort_rest(context, frame)).await?;
            }
            if let Some(rest) = &mut self.rest {
                let entry = rest.pop().await?;
                return Ok(entry.map(|entry| frame.fill(&self.plan.carried, entry.row)).is_some());
            }
            while self.input.next(context, frame).await? {
                refill(&mut self.key, &self.plan.task, context, frame).await?;
                if let Err(vacancy) = self.seen.find(&self.key) {
                    self.charge.add_row(frame, &self.key)?;
                    self.seen.insert(vacancy, &self.key);
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }
}

pub(super) struct Limiting {
    plan: Arc<Over<Limit>>,
    appetite: Appetite,
    /// Opened once the limit is known, so that it can be told.
    input: Option<Cursor>,
    to_skip: usize,
    to_give: usize,
    last_ties: Option<Vec<Value>>,
}

impl Limiting {
    pub fn new(plan: &Arc<Over<Limit>>, appetite: Appetite) -> Limiting {
        Limiting {
            plan: plan.clone(),
            appetite,
            input: None,
            to_skip: 0,
            to_give: 0,
            last_ties: None,
        }
    }

    async fn start(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Cursor> {
        let Limit { offset, count, ties } = &self.plan.task;
        let negative = SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;
        self.to_skip = row_count(offset, "OFFSET", negative, context, frame).await?.unwrap_or(0);
        let negative = SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE;
        let count = row_count(count, "LIMIT", negative, context, frame).await?;
        self.to_give = count.unwrap_or(usize::MAX);
        let appetite = match self.appetite {
            Appetite::Fetched => Appetite::Fetched,
            // Its own reader may stop short of the limit.
            Appetite::AtMost(_) | Appetite::About(_) if self.plan.input.claims_ahead() => {
                Appetite::About(1)
            }
            _ => count.map_or(Appetite::All, |count| Appetite::AtMost(count + self.to_skip)),
        };
        Ok(self.plan.input.open_for(if ties.is_empty() { appetite } else { appetite.loosened() }))
    }
}

impl Operator for Limiting {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let input = match &mut self.input {
                Some(input) => input,
                None => {
                    let input = self.start(context, frame).await?;
                    self.input.insert(input)
                }
            };
            if let (Appetite::Fetched, Some(rows)) = (self.appetite, &mut frame.rows_to_fetch) {
                *rows = self.to_give.min(*rows);
            }
            let ties = &self.plan.task.ties;
            if self.to_give == 0 {
                let Some(last) = &self.last_ties else { return Ok(false) };
                return Ok(input.next(context, frame).await?
                    && values(ties, context, frame).await? == *last);
            }
            if self.to_skip > 0 {
                let skipped = input.operator.skip(self.to_skip, context, frame).await?;
                frame.count_rows(input.step, skipped as u64);
                self.to_skip -= skipped;
            }
            while self.to_skip > 0 && input.next(context, frame).await? {
                self.to_skip -= 1;
            }
            let found = input.next(context, frame).await?;
            self.to_give -= 1;
            if found && self.to_give == 0 && !ties.is_empty() {
                self.last_ties = Some(values(ties, context, frame).await?);
            }
            Ok(found)
        })
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        let is_plain = self.to_skip == 0 && self.plan.task.ties.is_empty();
        let Some(input) = self.input.as_mut().filter(|_| is_plain) else { return Ok(None) };
        if self.to_give == 0 {
            return Ok(Some(false));
        }
        Ok(input.ready(context, frame)?.inspect(|_| self.to_give -= 1))
    }
}

async fn row_count(
    expr: &Option<Expr>,
    clause: &str,
    negative: SqlState,
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<Option<usize>> {
    let Some(expr) = expr else { return Ok(None) };
    let count = expr.value(context, frame).await?.as_int().map(usize::try_from);
    count.transpose().map_err(|_| Error::new(negative, format!("{clause} must not be negative")))
}
