//! The rows of those subtables that a run needs, one subtable after another or merged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_value::{Result, Value};
use smallvec::SmallVec;

use super::sort::Ranked;
use super::{Appetite, Cursor, Frame, Operator};
use crate::catalog::Oid;
use crate::context::Context;
use crate::expr::Slot;
use crate::plan::{Arrangement, Positions, SortKey, Subtables};

pub(super) struct Visiting {
    plan: Arc<Subtables>,
    appetite: Appetite,
    /// Those that have yet to be opened, the next last. `None` until the first row is asked for.
    ahead: Option<Positions>,
    open: Option<Arm>,
    merge: Option<Box<Merge>>,
}

struct Arm {
    table: Oid,
    cursor: Cursor,
}

struct Merge {
    arms: Vec<Arm>,
    /// The next row of each arm, but for those that are `due` to be read.
    heads: BinaryHeap<Reverse<Head>>,
    due: std::ops::Range<usize>,
}

/// A row's keys, its arm, and its values.
type Head = (Vec<Ranked>, usize, Vec<Value>);

impl Visiting {
    pub fn new(plan: &Arc<Subtables>, appetite: Appetite) -> Visiting {
        Visiting { plan: plan.clone(), appetite, ahead: None, open: None, merge: None }
    }

    fn open(&self, position: usize) -> Arm {
        let plan = self.plan.arms[position].as_ref().expect("it is needed");
        let table = self.plan.partitioning().subtables()[position].oid;
        Arm { table, cursor: plan.open_for(self.appetite) }
    }

    async fn start(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let mut values = SmallVec::<[_; 2]>::new();
        for expr in self.plan.sieve.values.iter().take_while(|_| self.plan.plans().next().is_some())
        {
            // A subquery or a function cannot be run on after an error.
            values.push(match expr.value(context, frame).await {
                Err(error) if error.state.class() != "22" || !expr.is_pure() => return Err(error),
                value => value,
            });
        }
        let is_empty = values.len() < self.plan.sieve.values.len();
        let mut needed = if is_empty { Positions::new() } else { self.plan.needed(values) };
        match self.plan.arrangement {
            Arrangement::Merged { .. } if needed.len() > 1 => {
                let arms = Vec::from_iter(needed.drain(..).map(|it| self.open(it)));
                let due = 0..arms.len();
                self.merge = Some(Box::new(Merge { arms, heads: BinaryHeap::new(), due }));
            }
            Arrangement::Backward => {}
            _ => needed.reverse(),
        }
        self.ahead = Some(needed);
        Ok(())
    }

    /// The arm that is being read, unless all have ended.
    fn arm(&mut self, frame: &mut Frame) -> Option<&mut Cursor> {
        if self.open.is_none() {
            let next = self.ahead.as_mut()?.pop()?;
            self.open = Some(self.open(next));
        }
        let arm = self.open.as_mut()?;
        frame[self.plan.origin] = arm.table.into();
        Some(&mut arm.cursor)
    }
}

impl Merge {
    async fn next(
        &mut self,
        (order, carried, origin): (&[SortKey], &[Slot], Slot),
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<bool> {
        for at in self.due.clone() {
            frame[origin] = self.arms[at].table.into();
            if self.arms[at].cursor.next(context, frame).await? {
                let keys =
                    order.iter().map(|key| Ok(Ranked(key.expr.eval(context, frame)?, key.order)));
                self.heads.push(Reverse((keys.collect::<Result<_>>()?, at, frame.save(carried))));
            }
        }
        let Some(Reverse((_, at, row))) = self.heads.pop() else { return Ok(false) };
        self.due = at..at + 1;
        frame.fill(carried, row);
        Ok(true)
    }
}

impl Operator for Visiting {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if self.ahead.is_none() {
                self.start(context, frame).await?;
            }
            if let (Some(merge), Arrangement::Merged { order, carried }) =
                (&mut self.merge, &self.plan.arrangement)
            {
                return merge.next((order, carried, self.plan.origin), context, frame).await;
            }
            while let Some(cursor) = self.arm(frame) {
                if cursor.next(context, frame).await? {
                    return Ok(true);
                }
                self.open = None;
            }
            Ok(false)
        })
    }

    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        if self.ahead.is_none() || self.merge.is_some() {
            return Ok(None);
        }
        while let Some(cursor) = self.arm(frame) {
            match cursor.ready(context, frame)? {
                Some(false) => self.open = None,
                other => return Ok(other),
            }
        }
        Ok(Some(false))
    }

    fn states(&self) -> &[Value] {
        self.open.as_ref().map_or(&[], |arm| arm.cursor.operator.states())
    }
}
