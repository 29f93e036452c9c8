//! UNION, INTERSECT, EXCEPT and recursion.

use std::sync::Arc;

use async_trait::async_trait;
use rookery_value::{Result, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::frame::Charge;
use super::source::Kept;
use super::{Appetite, Cursor, Frame, Operator};
use crate::context::Context;
use crate::plan::{Append, Combine, Recursion};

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

#[async_trait]
impl Operator for Appending {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        while let Some(arm) = self.plan.arms.get(self.arm) {
            let cursor = self.cursor.get_or_insert_with(|| arm.plan.open_for(self.appetite));
            if let Some(row) = arm.next_row(cursor, context, frame).await? {
                frame.fill(&self.plan.slots, row);
                return Ok(true);
            }
            (self.arm, self.cursor) = (self.arm + 1, None);
        }
        Ok(false)
    }
}

pub(super) struct Combining {
    plan: Arc<Combine>,
    left: Cursor,
    right: Cursor,
    /// How often each row came on the right and has not yet been paired with one on the left.
    unpaired: FxHashMap<Vec<Value>, usize>,
    charge: Charge,
}

impl Combining {
    pub fn new(plan: &Arc<Combine>) -> Combining {
        let (left, right) = (plan.left.plan.open(), plan.right.plan.open());
        let (unpaired, charge) = Default::default();
        Combining { plan: plan.clone(), left, right, unpaired, charge }
    }
}

#[async_trait]
impl Operator for Combining {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let plan = &*self.plan;
        while let Some(row) = plan.right.next_row(&mut self.right, context, frame).await? {
            if !self.unpaired.contains_key(&row) {
                self.charge.add_row(frame, &row)?;
            }
            *self.unpaired.entry(row).or_default() += 1;
        }
        while let Some(row) = plan.left.next_row(&mut self.left, context, frame).await? {
            let partner = self.unpaired.get_mut(&row).filter(|count| **count > 0);
            let wanted = partner.is_some() == plan.intersect;
            match (partner, plan.all, plan.intersect) {
                (Some(count), true, _) => *count -= 1,
                (Some(count), false, true) => *count = 0,
                // Its duplicates are now excepted too.
                (None, false, false) => {
                    self.charge.add_row(frame, &row)?;
                    self.unpaired.insert(row.clone(), 1);
                }
                _ => {}
            }
            if wanted {
                frame.fill(&plan.slots, row);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(super) struct Recursing {
    plan: Arc<Recursion>,
    cursor: Cursor,
    is_initial: bool,
    /// The rows of this round, which the next one reads.
    found: Vec<Vec<Value>>,
    found_charge: Charge,
    seen: FxHashSet<Vec<Value>>,
    seen_charge: Charge,
}

impl Recursing {
    pub fn new(plan: &Arc<Recursion>) -> Recursing {
        let cursor = plan.initial.plan.open();
        let (found, found_charge, seen, seen_charge) = Default::default();
        let plan = plan.clone();
        Recursing { plan, cursor, is_initial: true, found, found_charge, seen, seen_charge }
    }
}

#[async_trait]
impl Operator for Recursing {
    async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        let plan = &*self.plan;
        loop {
            let query = if self.is_initial { &plan.initial } else { &plan.step };
            match query.next_row(&mut self.cursor, context, frame).await? {
                Some(row) if plan.distinct && !self.seen.insert(row.clone()) => {}
                Some(row) => {
                    if plan.distinct {
                        self.seen_charge.add_row(frame, &row)?;
                    }
                    self.found_charge.add_row(frame, &row)?;
                    frame.fill(&plan.slots, row.iter().cloned());
                    self.found.push(row);
                    return Ok(true);
                }
                None if self.found.is_empty() => return Ok(false),
                None => {
                    self.found_charge = Charge::default();
                    let work = Kept::complete(std::mem::take(&mut self.found), frame)?;
                    frame.keep(plan.work, &[], work);
                    frame[plan.round] = frame.new_round();
                    (self.cursor, self.is_initial) = (plan.step.plan.open(), false);
                }
            }
        }
    }
}
