//! Rows that come from neither a table nor another step.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_value::{Error, Result, Value};

use super::frame::Charge;
use super::{Cursor, Frame, Operator, SpillQueue};
use crate::context::Context;
use crate::plan::{Computed, Replay, Values};

pub(super) struct Listing {
    plan: Arc<Values>,
    position: usize,
}

impl Listing {
    pub fn new(plan: &Arc<Values>) -> Listing {
        Listing { plan: plan.clone(), position: 0 }
    }
}

impl Operator for Listing {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let Some(row) = self.plan.rows.get(self.position) else { return Ok(false) };
            self.position += 1;
            for (expr, &slot) in row.iter().zip(&self.plan.slots) {
                frame[slot] = expr.value(context, frame).await?;
            }
            Ok(true)
        })
    }
}

pub(super) struct Computing {
    plan: Arc<Computed>,
    position: u32,
    /// Those of its key that it has yet to look up.
    values: std::collections::BTreeSet<Value>,
    rows: std::vec::IntoIter<Vec<Value>>,
}

impl Computing {
    pub fn new(plan: &Arc<Computed>) -> Computing {
        Computing {
            plan: plan.clone(),
            position: 0,
            values: Default::default(),
            rows: Default::default(),
        }
    }
}

impl Operator for Computing {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            loop {
                if let Some(row) = self.rows.next() {
                    frame.fill(&self.plan.slots, row);
                    return Ok(true);
                }
                let batch = match &self.plan.key {
                    None => {
                        let then = context.show(frame.catalog.as_deref());
                        self.plan.rows.batch(then.context, &mut self.position).await?
                    }
                    Some((key, values)) => {
                        if std::mem::replace(&mut self.position, 1) == 0 {
                            self.values = match values.value(context, frame).await? {
                                Value::Array(array) => array.items.iter().cloned().collect(),
                                value => [value].into(),
                            };
                        }
                        let Some(value) = self.values.pop_first() else { return Ok(false) };
                        frame.take_turns(context).await;
                        let then = context.show(frame.catalog.as_deref());
                        Some(self.plan.rows.with(then.context, key, &value).await?)
                    }
                };
                match batch {
                    Some(rows) => self.rows = rows.into_iter(),
                    None => return Ok(false),
                }
            }
        })
    }
}

/// The rows of a WITH query that have been read so far.
#[derive(Default)]
pub(super) struct Kept {
    /// The first of them, if memory has run short: in batches, each with the count up to its end.
    spilled: Vec<(usize, SpillQueue)>,
    rows: Vec<Vec<Value>>,
    /// Where the rest come from. The mutex is never locked: it only lets a frame be `Sync`.
    rest: Mutex<Option<Cursor>>,
    charge: Charge,
}

impl Kept {
    pub fn complete(rows: Vec<Vec<Value>>, frame: &mut Frame) -> Result<Kept> {
        let mut charge = Charge::default();
        rows.iter().try_for_each(|row| charge.add_row(frame, row))?;
        Ok(Kept { rows, charge, ..Kept::default() })
    }

    pub fn count(&self) -> usize {
        self.spilled_count() + self.rows.len()
    }

    fn spilled_count(&self) -> usize {
        self.spilled.last().map_or(0, |(end, _)| *end)
    }

    pub async fn push(
        &mut self,
        row: Vec<Value>,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        if self.charge.should_spill() {
            Box::pin(self.spill(context)).await?;
        }
        self.charge.add_row(frame, &row)?;
        self.rows.push(row);
        Ok(())
    }

    async fn spill(&mut self, context: &mut Context<'_>) -> Result<()> {
        let (end, mut batch) = (self.count(), SpillQueue::default());
        for row in std::mem::take(&mut self.rows) {
            batch.push(&row, context).await?;
        }
        batch.flush(context).await?;
        self.spilled.push((end, batch));
        self.charge = Charge::default();
        Ok(())
    }
}

pub(super) struct Replaying {
    plan: Arc<Replay>,
    position: usize,
    /// What it has yet to read of a spilled batch, and the positions of those rows.
    batch: (Range<usize>, SpillQueue),
}

impl Replaying {
    pub fn new(plan: &Arc<Replay>) -> Replaying {
        Replaying { plan: plan.clone(), position: 0, batch: Default::default() }
    }

    /// Makes sure that the next row is kept, if there is one.
    async fn advance(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let Replay { cache, shared: Some(shared), .. } = &*self.plan else { return Ok(()) };
        let mut kept = match frame.recall::<Kept>(*cache, &shared.free) {
            Some(kept) if self.position < kept.count() => return Ok(()),
            Some(kept) => std::mem::take(kept),
            None => Kept { rest: Mutex::new(Some(shared.query.plan.open())), ..Kept::default() },
        };
        if let Some(cursor) = kept.rest.get_mut()
            && let Some(row) = shared.query.next_row(cursor, context, frame).await?
        {
            kept.push(row, context, frame).await?;
        }
        frame.keep(*cache, &shared.free, kept);
        Ok(())
    }

    async fn read_spilled(
        &mut self,
        spilled: &[(usize, SpillQueue)],
    ) -> Result<Option<Vec<Value>>> {
        if !self.batch.0.contains(&self.position) {
            let (before, rest) =
                spilled.split_at(spilled.partition_point(|it| it.0 <= self.position));
            let (start, (end, batch)) = (before.last().map_or(0, |it| it.0), &rest[0]);
            self.batch = (start..*end, batch.clone());
        }
        // It has read the first of them already, if they were still in memory then.
        let (positions, rows) = &mut self.batch;
        while positions.next().is_some_and(|position| position < self.position) {
            rows.pop::<Vec<Value>>().await?;
        }
        rows.pop().await
    }
}

impl Operator for Replaying {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            self.advance(context, frame).await?;
            let kept = frame.recall::<Kept>(self.plan.cache, &[]);
            let kept =
                kept.ok_or_else(|| Error::internal("a WITH query was read before it ran"))?;
            let row = match self.position.checked_sub(kept.spilled_count()) {
                Some(index) => kept.rows.get(index).cloned(),
                None => self.read_spilled(&kept.spilled).await?,
            };
            let Some(row) = row else { return Ok(false) };
            self.position += 1;
            frame.fill(&self.plan.slots, row);
            Ok(true)
        })
    }
}
