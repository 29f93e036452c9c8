//! Rows that come from neither a table nor another step.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use rookery_value::{Error, Result, Value};

use super::frame::Charge;
use super::{Cursor, Frame, Operator};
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

#[async_trait]
impl Operator for Listing {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let Some(row) = self.plan.rows.get(self.position) else { return Ok(false) };
        self.position += 1;
        for (expr, &slot) in row.iter().zip(&self.plan.slots) {
            frame[slot] = expr.value(context, frame).await?;
        }
        Ok(true)
    }
}

pub(super) struct Computing {
    plan: Arc<Computed>,
    position: u32,
    rows: std::vec::IntoIter<Vec<Value>>,
}

impl Computing {
    pub fn new(plan: &Arc<Computed>) -> Computing {
        Computing { plan: plan.clone(), position: 0, rows: Default::default() }
    }
}

#[async_trait]
impl Operator for Computing {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        loop {
            if let Some(row) = self.rows.next() {
                frame.fill(&self.plan.slots, row);
                return Ok(true);
            }
            match self.plan.rows.batch(context, &mut self.position).await? {
                Some(rows) => self.rows = rows.into_iter(),
                None => return Ok(false),
            }
        }
    }
}

/// The rows of a WITH query that have been read so far.
#[derive(Default)]
pub(super) struct Kept {
    rows: Vec<Vec<Value>>,
    /// Where the rest come from. The mutex is never locked: it only lets a frame be `Sync`.
    rest: Mutex<Option<Cursor>>,
    charge: Charge,
}

impl Kept {
    pub fn complete(rows: Vec<Vec<Value>>, frame: &mut Frame) -> Result<Kept> {
        let mut charge = Charge::default();
        rows.iter().try_for_each(|row| charge.add_row(frame, row))?;
        Ok(Kept { rows, rest: Mutex::new(None), charge })
    }
}

pub(super) struct Replaying {
    plan: Arc<Replay>,
    position: usize,
}

impl Replaying {
    pub fn new(plan: &Arc<Replay>) -> Replaying {
        Replaying { plan: plan.clone(), position: 0 }
    }

    /// Makes sure that the next row is kept, if there is one.
    async fn advance(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let Replay { cache, shared: Some(shared), .. } = &*self.plan else { return Ok(()) };
        let mut kept = match frame.recall::<Kept>(*cache, &shared.free) {
            Some(kept) if self.position < kept.rows.len() => return Ok(()),
            Some(kept) => std::mem::take(kept),
            None => Kept { rest: Mutex::new(Some(shared.query.plan.open())), ..Kept::default() },
        };
        if let Some(cursor) = kept.rest.get_mut()
            && let Some(row) = shared.query.next_row(cursor, context, frame).await?
        {
            kept.charge.add_row(frame, &row)?;
            kept.rows.push(row);
        }
        frame.keep(*cache, &shared.free, kept);
        Ok(())
    }
}

#[async_trait]
impl Operator for Replaying {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        self.advance(context, frame).await?;
        let kept = frame.recall::<Kept>(self.plan.cache, &[]);
        let kept = kept.ok_or_else(|| Error::internal("a WITH query was read before it ran"))?;
        let Some(row) = kept.rows.get(self.position).cloned() else { return Ok(false) };
        self.position += 1;
        frame.fill(&self.plan.slots, row);
        Ok(true)
    }
}
