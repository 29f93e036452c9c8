//! UNION, INTERSECT, EXCEPT and recursion.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_value::{Result, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::frame::Charge;
use super::sort::{Ranked, Sorter};
use super::source::Kept;
use super::{Appetite, Cursor, Frame, Operator};
use crate::context::Context;
use crate::plan::{Append, Combine, Recursion};

const LEFT_ROWS_AHEAD_MAX: usize = 1 << 16;

pub(super) struct Appending {
    plan: Arc<Append>,
    appetite: Appetite,
    arm: usize,
    cursor: Option<Cursor>,
}

impl Appending {
    pub fn new(plan: &Arc<Append>, appetite: Appetite) -> Appending {
        Appending { plan: plan.clone(), appetite, arm: 0, cursor: None }
    }
}

impl Operator for Appending {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            while let Some(arm) = self.plan.arms.get(self.arm) {
                let cursor = self.cursor.get_or_insert_with(|| arm.plan.open_for(self.appetite));
                if let Some(row) = arm.next_row(cursor, context, frame).await? {
                    frame.fill(&self.plan.slots, row);
                    return Ok(true);
                }
                (self.arm, self.cursor) = (self.arm + 1, None);
            }
            Ok(false)
        })
    }
}

pub(super) struct Merging {
    plan: Arc<Append>,
    cursors: Vec<Cursor>,
    /// The next row of each arm, but for those that are `due` to be read.
    heads: BinaryHeap<Reverse<Head>>,
    due: Range<usize>,
}

/// A row's keys, its arm, and its values.
type Head = (Vec<Ranked>, usize, Vec<Value>);

impl Merging {
    pub fn new(plan: &Arc<Append>, appetite: Appetite) -> Merging {
        let cursors = plan.arms.iter().map(|arm| arm.plan.open_for(appetite)).collect();
        Merging { plan: plan.clone(), cursors, heads: BinaryHeap::new(), due: 0..plan.arms.len() }
    }
}

impl Operator for Merging {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let Append { arms, slots, order } = &*self.plan;
            for arm in self.due.clone() {
                let Some(row) = arms[arm].next_row(&mut self.cursors[arm], context, frame).await?
                else {
                    continue;
                };
                frame.fill(slots, row.iter().cloned());
                let keys =
                    order.iter().map(|key| Ok(Ranked(key.expr.eval(context, frame)?, key.order)));
                self.heads.push(Reverse((keys.collect::<Result<_>>()?, arm, row)));
            }
            let Some(Reverse((_, arm, row))) = self.heads.pop() else { return Ok(false) };
            self.due = arm..arm + 1;
            frame.fill(slots, row);
            Ok(true)
        })
    }
}

/// It reads both sides by turns. If the left ends first, no other rows of the right need be kept.
/// Once memory runs short it learns no more rows. The others, of both sides, are sorted and counted.
pub(super) struct Combining {
    plan: Arc<Combine>,
    left: Cursor,
    right: Cursor,
    /// The first rows of the left, and whether they are all.
    ahead: VecDeque<Vec<Value>>,
    knows_left: bool,
    /// How often each row came on the right and has not yet been paired with one on the left.
    unpaired: FxHashMap<Vec<Value>, usize>,
    charge: Charge,
    /// Each with whether it is from the left. Of equal rows, those from the right come out first.
    rest: Option<Box<Sorter>>,
    /// The same as in `unpaired`, for the rows that are coming out of `rest`.
    rest_unpaired: usize,
}

impl Combining {
    pub fn new(plan: &Arc<Combine>) -> Combining {
        let (left, right) = (plan.left.plan.open(), plan.right.plan.open());
        let (ahead, knows_left, unpaired, charge, rest, rest_unpaired) = Default::default();
        Combining {
            plan: plan.clone(),
            left,
            right,
            ahead,
            knows_left,
            unpaired,
            charge,
            rest,
            rest_unpaired,
        }
    }

    async fn read_ahead(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        let Some(row) = self.plan.left.next_row(&mut self.left, context, frame).await? else {
            self.knows_left = true;
            return Ok(());
        };
        self.charge.add_row(frame, &row)?;
        if !self.unpaired.contains_key(&row) {
            self.charge.add_row(frame, &row)?;
            self.unpaired.insert(row.clone(), 0);
        }
        self.ahead.push_back(row);
        Ok(())
    }

    async fn next_of_left(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<Vec<Value>>> {
        match self.ahead.pop_front() {
            None => self.plan.left.next_row(&mut self.left, context, frame).await,
            row => Ok(row),
        }
    }

    /// Makes room for a row that is not in `unpaired`, or returns the sorter that must take it.
    fn admit(&mut self, row: &[Value], frame: &mut Frame) -> Result<Option<&mut Sorter>> {
        if self.rest.is_some() || self.charge.should_spill() {
            return Ok(Some(self.rest.get_or_insert_default()));
        }
        self.charge.add_row(frame, row).map(|()| None)
    }

    async fn next_of_rest(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let Some(rest) = &mut self.rest else { return Ok(false) };
        while let Some(entry) = rest.pop().await? {
            let is_left = entry.row == [true.into()];
            self.rest_unpaired += usize::from(!is_left);
            let is_wanted = is_left && self.plan.pair(&mut self.rest_unpaired);
            if !rest.is_next(&entry.key) {
                self.rest_unpaired = 0;
            }
            if is_wanted {
                frame.fill(&self.plan.slots, entry.into_key());
                return Ok(true);
            }
            frame.take_turns(context).await;
        }
        Ok(false)
    }
}

impl Combine {
    /// Whether a row from the left is given, when so many like it are `unpaired` on the right.
    fn pair(&self, unpaired: &mut usize) -> bool {
        let is_wanted = (*unpaired > 0) == self.intersect;
        *unpaired = match (self.all, self.intersect) {
            (true, _) => unpaired.saturating_sub(1),
            (false, true) => 0,
            // Its duplicates are now excepted too.
            (false, false) => 1,
        };
        is_wanted
    }
}

impl Operator for Combining {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let plan = self.plan.clone();
            while let Some(row) = plan.right.next_row(&mut self.right, context, frame).await? {
                if let Some(count) = self.unpaired.get_mut(&row) {
                    *count += 1;
                } else if self.knows_left {
                    continue;
                } else if let Some(rest) = self.admit(&row, frame)? {
                    Box::pin(rest.push_under(row, vec![false.into()], context, frame)).await?;
                } else {
                    self.unpaired.insert(row, 1);
                }
                let has_room = self.rest.is_none() && self.ahead.len() < LEFT_ROWS_AHEAD_MAX;
                if has_room && !self.knows_left && !self.charge.should_spill() {
                    self.read_ahead(context, frame).await?;
                }
            }
            while let Some(row) = self.next_of_left(context, frame).await? {
                let is_wanted = if let Some(count) = self.unpaired.get_mut(&row) {
                    plan.pair(count)
                } else if self.rest.is_none() && (plan.all || plan.intersect) {
                    !plan.intersect
                } else if let Some(rest) = self.admit(&row, frame)? {
                    Box::pin(rest.push_under(row, vec![true.into()], context, frame)).await?;
                    continue;
                } else {
                    plan.pair(self.unpaired.entry(row.clone()).or_default())
                };
                if is_wanted {
                    frame.fill(&plan.slots, row);
                    return Ok(true);
                }
            }
            self.next_of_rest(context, frame).await
        })
    }
}

pub(super) struct Recursing {
    plan: Arc<Recursion>,
    cursor: Cursor,
    is_initial: bool,
    /// The rows of this round, which the next one reads.
    found: Kept,
    seen: FxHashSet<Vec<Value>>,
    seen_charge: Charge,
}

impl Recursing {
    pub fn new(plan: &Arc<Recursion>) -> Recursing {
        let cursor = plan.initial.plan.open();
        let (found, seen, seen_charge) = Default::default();
        let plan = plan.clone();
        Recursing { plan, cursor, is_initial: true, found, seen, seen_charge }
    }
}

impl Operator for Recursing {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let plan = &*self.plan;
            loop {
                let query = if self.is_initial { &plan.initial } else { &plan.step };
                match query.next_row(&mut self.cursor, context, frame).await? {
                    Some(row) if plan.distinct && !self.seen.insert(row.clone()) => {}
                    Some(row) => {
                        if plan.distinct {
                            self.seen_charge.add_row(frame, &row)?;
                        }
                        frame.fill(&plan.slots, row.iter().cloned());
                        self.found.push(row, context, frame).await?;
                        return Ok(true);
                    }
                    None if self.found.count() == 0 => return Ok(false),
                    None => {
                        frame.keep(plan.work, &[], std::mem::take(&mut self.found));
                        frame[plan.round] = frame.new_round();
                        (self.cursor, self.is_initial) = (plan.step.plan.open(), false);
                    }
                }
            }
        })
    }
}
